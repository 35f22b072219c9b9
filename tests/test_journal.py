"""The journal's index is what its entries give."""

import runpy
from pathlib import Path

import pytest

JOURNAL = Path(__file__).parents[1] / "journal"
index = runpy.run_path(str(JOURNAL / "make_index.py"))["index"]


def test_the_index_is_current():
    written = (JOURNAL / "INDEX.md").read_text(encoding="utf-8")
    assert written.splitlines() == index(JOURNAL).splitlines(), "run `make journal`"


def test_entries_are_listed_by_subject_and_then_by_number(tmp_path):
    (tmp_path / "100-late.md").write_text("# Late\n\nSubject: Memory\n")
    (tmp_path / "09-early.md").write_text("# 09. Early\n\nSubject: Memory\n")
    (tmp_path / "20-middle.md").write_text("# Middle\n\nSubject: Memory\n")
    (tmp_path / "05-bare.md").write_text("# Bare\n")
    (tmp_path / "05-bare.patch").write_text("diff")
    assert index(tmp_path).partition("|---|---|\n")[2] == (
        "| [Memory](#memory) | 3 |\n"
        "| [No subject](#no-subject) | 1 |\n"
        "\n## Memory\n\n"
        "- 09 [Early](09-early.md)\n"
        "- 20 [Middle](20-middle.md)\n"
        "- 100 [Late](100-late.md)\n"
        "\n## No subject\n\n"
        "- 05 [Bare](05-bare.md)\n"
    )


@pytest.mark.parametrize(
    ("text", "error"),
    [("Text\n", "does not begin with a title"), ("# A\n\nSubject: Memroy\n", "has the subject")],
)
def test_a_bad_entry_is_named(tmp_path, text, error):
    (tmp_path / "01-bad.md").write_text(text)
    with pytest.raises(ValueError, match=f"01-bad.md {error}"):
        index(tmp_path)

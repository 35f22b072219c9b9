"""`run.py` runs each test once, and hides no failure."""

import os
import shutil
from pathlib import Path

import pytest

from support import ROOT, run_script


@pytest.fixture
def run(tmp_path):
    shutil.copy(ROOT / "tests/conftest.py", tmp_path)
    how = {"check": False, "env": {"PYTHONPATH": str(ROOT / "tests")}}
    return lambda *words: run_script(ROOT / "tests/run.py", tmp_path, *words, **how)


def test_shards_run_each_test_once_on_two_cores_in_a_folder_that_goes(run, write_script, tmp_path):
    source = f"""
        import os, pytest

        @pytest.mark.parametrize("number", range(7))
        def test_it(number):
            cores = len(os.sched_getaffinity(0))
            with open({str(tmp_path / "seen")!r}, "a") as seen:
                seen.write(f"{{number}} {{cores}} {{os.environ['TMPDIR']}}\\n")

        # Long enough for three shards. {"x" * 20_000}
    """
    write_script(source, "test_long.py")
    done = run()
    assert done.returncode == 0, done.stdout
    assert "7 passed; 3 of 3 processes succeeded" in done.stdout
    rows = map(str.split, (tmp_path / "seen").read_text().splitlines())
    numbers, cores, folders = zip(*rows, strict=True)
    assert sorted(numbers) == list("0123456")
    assert set(cores) == {str(min(2, len(os.sched_getaffinity(0))))}
    assert [Path(folder).exists() for folder in set(folders)] == [False] * 3


@pytest.mark.parametrize(
    ("source", "listed"),
    [
        ("def test_it(): assert 1 == 2", "test_bad.py::test_it"),
        ("import no_such_module", "    ERROR "),
        ("import os\ndef test_it(): os.kill(os.getpid(), 9)", "exited with -9"),
    ],
    ids=["assertion", "import", "crash"],
)
def test_a_failure_is_listed_at_the_end(run, write_script, source, listed):
    write_script(source, "test_bad.py")
    write_script("def test_it(): pass", "test_good.py")
    done = run()
    *_, failure, total = done.stdout.splitlines()
    assert done.returncode == 1
    assert listed in failure
    assert "1 of 2 processes succeeded" in total


def test_a_run_that_selects_no_test_fails(run, write_script):
    write_script("def test_it(): pass", "test_good.py")
    done = run("--", "-k", "other")
    assert (done.returncode, done.stdout.splitlines()[-1].split(";")[0]) == (1, "no tests")

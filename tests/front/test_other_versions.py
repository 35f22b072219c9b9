"""A breakpoint stops on the statement that the engineer sees, or says why it does not."""

import contextlib

import pytest
from front_support import Editor, assert_in_order, debug, gated_job

from support import line_of

TOLLS = """\
def toll(km):
    base = km * 120
    fuel = base // 10  # @fuel
    return base + fuel  # @total
"""
NIGHTLY = """
    import os, time, hopstep
    from freight.tolls import toll
    @hopstep.remote
    def gated(gate):
        while not os.path.exists(gate):
            toll(5)
            time.sleep(0.01)
        return "opened"
    print("result", hopstep.get(gated.remote(os.path.abspath("open"))))
"""


@pytest.fixture
def editor(shared_cluster):
    with contextlib.closing(Editor(shared_cluster)) as editor:
        yield editor


@pytest.fixture
def job(shared_cluster, write_script, tmp_path):
    write_script("", "deployed/freight/__init__.py")
    write_script("", "checkout/src/freight/__init__.py")
    write_script(TOLLS, "deployed/freight/tolls.py")
    with gated_job(shared_cluster, tmp_path, write_script(NIGHTLY, "deployed/nightly.py")) as job:
        yield job


def break_at(editor, file, *markers):
    return editor.break_at(file, *({"line": line_of(file, it)} for it in markers))


def test_an_attach_stops_in_a_checkout_with_a_src_folder(editor, job, write_script, tmp_path):
    mine = write_script(TOLLS, "checkout/src/freight/tolls.py")
    unused = write_script(TOLLS, "checkout/src/freight/ferries.py")
    namesake = write_script(TOLLS + "OLD = True\n", "checkout/old/freight/tolls.py")
    editor.start("attach", job=job, cwd=str(tmp_path / "checkout"))
    for file in unused, namesake:
        [point] = break_at(editor, file, "fuel")
        assert (point["verified"], point["reason"]) == (False, "pending")
    break_at(editor, mine, "total")
    stop = editor.stopped("breakpoint", mine, "total")
    assert stop["frames"][0]["source"]["path"] == str(mine)
    editor.ask("disconnect")


def test_an_editors_breakpoint_goes_by_its_statement(editor, job, write_script, tmp_path):
    text = "import os\n" + TOLLS.replace("base + fuel", "base - fuel")
    mine = write_script(text, "checkout/src/freight/tolls.py")
    editor.start("attach", job=job, cwd=str(tmp_path / "checkout"))
    shown = {it["id"]: it for it in break_at(editor, mine, "fuel", "total")}
    for _ in range(2):
        stop = editor.stopped("breakpoint", tmp_path / "deployed/freight/tolls.py", "fuel")
        editor.ask("continue", threadId=stop["threadId"])
    changes = [it["body"]["breakpoint"] for it in editor.unread if it.get("event") == "breakpoint"]
    moved, changed = (shown | {it["id"]: it for it in changes}).values()
    assert (moved["verified"], moved["line"]) == (True, line_of(mine, "fuel"))
    assert (changed["verified"], changed["reason"]) == (False, "failed")
    assert "differs from the file here" in changed["message"]
    editor.ask("disconnect")


def test_a_named_line_counts_here_and_a_bare_one_in_the_listing(shared_cluster, job, write_script):
    mine = write_script("import os\n" + TOLLS, "checkout/src/freight/tolls.py")
    typed = "break src/freight/tolls.py:4\ncontinue\nclear 1\nbreak 4\ncontinue\ndetach\n"
    assert_in_order(
        debug(shared_cluster, typed, "--attach", job, cwd=mine.parents[2]),
        "differs from the file here, .* on line 3",
        "Breakpoint 1 in toll",
        "fuel = base // 10",
        "Breakpoint 2 in toll",
        r"return base \+ fuel",
    )


@pytest.mark.parametrize(
    "saved",
    [
        TOLLS.rstrip().encode(),
        TOLLS.replace("\n", "\r").encode(),
        TOLLS.replace("\n", "\r\n").encode("utf-8-sig"),
        ("# coding: latin-1\n# Åland\n" + TOLLS).encode("latin-1"),
    ],
    ids=["no last newline", "CR", "BOM and CRLF", "Latin-1"],
)
def test_a_stop_is_in_the_engineers_file_however_it_was_saved(editor, write_script, saved):
    script = write_script(
        "import hopstep, tolls\nhopstep.get(hopstep.remote(tolls.toll).remote(1))\n"
    )
    module = script.with_name("tolls.py")
    module.write_bytes(saved)
    editor.start("launch", program=str(script))
    editor.break_at(module, {"line": len(saved.splitlines())})
    editor.ask("configurationDone")
    top = editor.stopped("breakpoint", module)["frames"][0]
    assert (top["source"].get("path"), top["line"]) == (str(module), len(saved.splitlines()))


def test_a_frozen_module_has_its_source(shared_cluster, write_script):
    script = write_script("import os\nname = os.path.splitext('north.csv')\n")
    shown = debug(shared_cluster, "next\nstep\nlonglist\ncontinue\n", script)
    assert "def splitext(" in shown

"""A stop shows the text that its code came from, whatever has become of the file."""

import pytest

from support import run_hopstep

pytestmark = pytest.mark.debugger

OLD = "def rate():\n    return 1\n"
NEW = "def rate():\n    base = (\n        100\n    )\n    return base * 2\n"
BEGINNING = f"""
import importlib, pathlib, hopstep, m
def edit():
    pathlib.Path(m.__file__).write_text({NEW!r})
def remotely():
    hopstep.get(hopstep.remote(m.rate).remote())
"""


@pytest.fixture
def stops(shared_cluster, write_script):
    def run(script, *commands):
        write_script(OLD, "m.py")
        typed = "\n".join([*commands, ""])
        path = write_script(BEGINNING + script)
        shown = run_hopstep("debug", path, cluster=shared_cluster, input=typed).stdout
        return [it.split("->")[1].strip() for it in shown.splitlines() if "->" in it][1:]

    return run


@pytest.mark.parametrize("call", ["m.rate()", "remotely()"])
def test_a_stop_after_a_reload_shows_the_new_line(stops, call):
    script = f"{call}; edit(); importlib.reload(m); {call}"
    assert stops(script, "break m.py:2", "c", "c", "c") == ["return 1", "base = ("]


def test_a_step_after_a_reload_goes_by_the_new_statements(stops):
    script = "m.rate(); edit(); importlib.reload(m).rate()"
    shown = stops(script, "break m.py:2", "c", "c", "next", "c")
    assert shown == ["return 1", "base = (", "return base * 2"]


def test_a_stop_after_an_edit_shows_the_line_that_runs(stops):
    assert stops("edit(); m.rate()", "break rate", "c", "c") == ["return 1"]

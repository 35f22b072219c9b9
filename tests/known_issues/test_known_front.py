"""An open bug: a script differs under a debugger."""

import pytest
from open_bugs import expect, known

from support import run_hopstep

pytestmark = pytest.mark.debugger


def debugged(script, cluster=None):
    """The script's lines that begin with `=`."""
    done = run_hopstep("debug", script, cluster=cluster, input="c\nc\n", check=False)
    assert "The script exited" in done.stdout
    return [line[2:] for line in done.stdout.splitlines() if line.startswith("= ")]


@known("a session stays on the cluster that it began on")
def test_a_debugged_script_can_choose_another_cluster(shared_cluster, write_script):
    script = write_script("import hopstep\nhopstep.init('local')\nprint('=', *hopstep.nodes())\n")
    expect(debugged(script, shared_cluster), ["n0"])


@known("a stop at a failure has only the frames of the last error")
def test_the_frames_of_a_wrapped_error_are_in_reach(shared_cluster, write_script):
    script = write_script("""
        import hopstep
        def rate(lane):
            table = {"north": 3}
            return table[lane]
        @hopstep.remote
        def price():
            try:
                return rate("west")
            except KeyError as error:
                raise RuntimeError("pricing failed") from error
        hopstep.get(price.remote())
    """)
    commands = "continue\nexceptions 0\np table\ncontinue\n"
    done = run_hopstep("debug", script, cluster=shared_cluster, input=commands, check=False)
    assert "in price" in done.stdout
    expect("{'north': 3}" in done.stdout, True)


@known("a file's text is kept for the whole of a job")
def test_a_stop_after_a_reload_shows_the_new_line(shared_cluster, write_script):
    write_script("def rate():\n    return 1\n", "m.py")
    script = """
        import importlib, pathlib, m
        m.rate()
        pathlib.Path(m.__file__).write_text("def rate():\\n    return 200")
        importlib.reload(m).rate()
    """
    typed = "break rate\ncontinue\ncontinue\ncontinue\n"
    shown = run_hopstep("debug", write_script(script), cluster=shared_cluster, input=typed).stdout
    assert shown.count("in rate") == 2
    expect("return 200" in shown, True)

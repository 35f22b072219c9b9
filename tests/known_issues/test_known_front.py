"""Open bugs: a script differs under a debugger, or a stop shows too little."""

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


@known("a live frame's expressions run on a thread of the debugger's")
def test_an_expression_in_a_live_frame_has_the_tasks_thread(shared_cluster, write_script):
    script = write_script("""
        import hopstep, threading
        @hopstep.remote
        def leg():
            return 1
        @hopstep.remote
        def route():
            own = threading.get_ident()
            return hopstep.get(leg.remote())
        hopstep.get(route.remote())
    """)
    typed = "break leg\ncontinue\nup\np own == threading.get_ident()\ncontinue\n"
    shown = run_hopstep("debug", script, cluster=shared_cluster, input=typed).stdout
    [answer] = {"True", "False"} & set(shown.splitlines())
    expect(answer, "True")


@known("old and new functions share their module's globals, by which the text is found")
def test_a_function_from_before_a_reload_shows_its_own_line(shared_cluster, write_script):
    write_script("def rate():\n    return 1\n", "m.py")
    script = """
        import importlib, pathlib, m
        from m import rate
        pathlib.Path(m.__file__).write_text("def rate():\\n    return 200")
        importlib.reload(m)
        rate()
    """
    typed = "break rate\ncontinue\ncontinue\n"
    shown = run_hopstep("debug", write_script(script), cluster=shared_cluster, input=typed).stdout
    assert "in rate" in shown
    expect("return 1" in shown, True)

"""Copies of live calls, from the terminal and from an editor."""

import contextlib
import socket

import pytest
from front_support import Editor, assert_in_order, debug

from support import run_script

TARIFF = """
    import socket
    import hopstep

    @hopstep.remote
    def fare(km, port):
        cents = km * {rate}  # @first
        socket.create_connection(("127.0.0.1", port)).close()  # @connect
        return cents
"""


@pytest.fixture
def service(write_script):
    """Its script, and the port that its task calls."""
    write_script(TARIFF.format(rate=100), "tariff.py")
    write_script(TARIFF.format(rate=10), "fix/tariff.py")
    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]
        calls = f"[tariff.fare.remote(km, {port}) for km in (5, 7)]"
        yield write_script(f"import hopstep, tariff\nprint(hopstep.get({calls}))"), port


def test_the_terminal_allows_a_copy_and_reruns_it(shared_cluster, service, write_script):
    script, port = service
    starter = f"import subprocess, sys\nsubprocess.run([sys.executable, {str(script)!r}])"
    commands = "catch fare copy if km == 7\nc\nn\nn\nrerun fix\nn\nn\nallow\nc\n"
    assert_in_order(
        debug(shared_cluster, commands, write_script(starter, "starter.py"), cwd=script.parent),
        r"Catch 1 for fare if km == 7, 1 to copy",
        r"Caught fare at .* in a copy of task ",
        r"Before an effect in fare",
        rf"about to connect to 127.0.0.1:{port}. `allow` lets it",
        r"Starting in fare",
        r"km \* 10 ",
        r"Before an effect in fare",
        r"return cents",
        r"the copy of fare returned 70; the original \(task .*\) returned 700",
    )


def test_an_editor_does_the_same(shared_cluster, service):
    script, port = service
    tariff = script.with_name("tariff.py")
    with contextlib.closing(Editor(shared_cluster)) as editor:
        editor.start("attach", catch="fare copy if km == 7")
        assert run_script(script, cluster=shared_cluster).stdout == "[500, 700]\n"
        editor.stopped("breakpoint", tariff, "first")
        editor.ask("evaluate", expression=f":rerun {script.parent / 'fix'}", context="repl")
        thread = {"threadId": editor.event("stopped")["threadId"], "singleThread": True}
        editor.ask("continue", **thread)
        assert editor.event("stopped")["description"] == f"About to connect to 127.0.0.1:{port}"
        editor.ask("evaluate", expression=":allow", context="repl")
        assert editor.event("stopped")["reason"] == "step"
        editor.ask("continue", **thread)
        editor.take(lambda it: "copy of fare returned 70;" in it.get("body", {}).get("output", ""))

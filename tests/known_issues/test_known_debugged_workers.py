"""Open bugs: debugging changes when a worker ends, or a catch misses a task."""

import socket
import subprocess
import sys

import pytest
from open_bugs import expect, known, new_session, outcome, result, says_that_a_task_passed

import hopstep
from support import PATIENCE
from support.processes import is_running
from traces import until

pytestmark = pytest.mark.debugger

SERVER = """
import socket
server = socket.create_server(("127.0.0.1", 0))
print(server.getsockname()[1], flush=True)
while True:
    server.accept()[0].send(b"42")
"""


@hopstep.remote(node="n0")
def serve():
    server = subprocess.Popen([sys.executable, "-c", SERVER], stdout=subprocess.PIPE)
    return server.pid, int(server.stdout.readline())


def answer(pid, port):
    """An unused worker lasts a minute, so its server outlasts this wait."""
    if until(lambda: not is_running(pid), PATIENCE):
        return "the server has ended"
    with socket.create_connection(("127.0.0.1", port)) as link:
        return link.recv(2)


@known("a detach ends the session's workers at once")
def test_a_marked_tasks_subprocess_outlasts_a_detach(make_cluster):
    make_cluster(1, 1)
    with new_session() as s, s.marking():
        server = result(serve.remote())
    expect(outcome(lambda: answer(*server), ConnectionError), b"42")


@known("a worker in which a running task is caught ends with that task")
def test_another_jobs_subprocess_outlasts_a_catch(make_cluster):
    @hopstep.remote(node="n0")
    def unrelated():
        return 1

    # With one slot, both tasks have the same worker.
    make_cluster(1, 1)
    server = result(serve.remote())
    with new_session() as s:
        s.catch("unrelated", returns=True)
        ref = unrelated.remote()
        s.wait(PATIENCE).resume()
        assert result(ref) == 1
        expect(outcome(lambda: answer(*server), ConnectionError), b"42")


@known("a node tests no catch on a task that another session has")
def test_a_catch_says_that_its_match_is_another_sessions(cluster):
    @hopstep.remote
    def leg():
        return 1

    with new_session() as first, new_session() as second:
        second.catch("leg")
        with first.marking():
            assert result(leg.remote()) == 1
        expect(until(lambda: says_that_a_task_passed(second), 5), True)

"""A subprocess that a task leaves running lasts as long as it does with no debugger."""

import os
import socket
import subprocess
import sys

import hopstep
from hopstep.debug import Session
from support import PATIENCE, eventually, is_running, launch

SERVER = """
import socket
server = socket.create_server(("127.0.0.1", 0))
print(server.getsockname()[1], flush=True)
while True:
    server.accept()[0].send(b"42")
"""


def result(ref):
    return hopstep.get(ref, timeout=PATIENCE)


@hopstep.remote
def serve():
    server = subprocess.Popen([sys.executable, "-c", SERVER], stdout=subprocess.PIPE)
    return os.getpid(), server.pid, int(server.stdout.readline())


@hopstep.remote
def own_pid():
    return os.getpid()


def assert_serves_until_the_client_leaves(worker, server, port):
    # A later worker with no subprocess shows that the first has had time to leave.
    with Session() as s:
        other = result(launch(s, own_pid))
    eventually(lambda: not is_running(other), PATIENCE)
    assert result(own_pid.remote()) != worker
    with socket.create_connection(("127.0.0.1", port)) as link:
        assert link.recv(2) == b"42"
    hopstep.shutdown()
    eventually(lambda: not is_running(server), PATIENCE)


def test_a_marked_tasks_subprocess_outlasts_a_detach(make_cluster):
    make_cluster(1, 1)
    with Session() as s:
        served = result(launch(s, serve))
    assert_serves_until_the_client_leaves(*served)


def test_another_jobs_subprocess_outlasts_a_catch(make_cluster):
    make_cluster(1, 1)
    result(own_pid.remote())
    served = result(serve.remote())
    with Session() as s:
        s.catch("own_pid", returns=True)
        ref = own_pid.remote()
        s.wait(PATIENCE).resume()
        assert result(ref) == served[0]
    assert_serves_until_the_client_leaves(*served)

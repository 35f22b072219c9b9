"""Subprocesses and threads that tasks leave running in a debugged worker."""

import os
import socket
import subprocess
import sys
import threading

import pytest
from debuggees import await_file
from debugging import event, kinds, result

import hopstep
from hopstep.debug import Session
from support import PATIENCE, environment, eventually, is_running, launch

SERVER = """
import socket
server = socket.create_server(("127.0.0.1", 0))
print(server.getsockname()[1], flush=True)
while True:
    server.accept()[0].send(b"42")
"""


def start_server():
    server = subprocess.Popen([sys.executable, "-c", SERVER], stdout=subprocess.PIPE)
    return os.getpid(), int(server.stdout.readline())


serve = hopstep.remote(start_server)


@hopstep.remote
def process():
    return os.getpid()


@pytest.fixture
def one_slot(make_cluster):
    return make_cluster(1, 1)


def ask_later(port):
    """Asks once another worker has started and ended, which gives the server's time to end."""
    with Session() as session:
        other = result(launch(session, process))
    eventually(lambda: not is_running(other))
    with socket.create_connection(("127.0.0.1", port)) as link:
        return link.recv(2)


def test_a_marked_tasks_subprocess_outlasts_a_detach(one_slot):
    with Session() as session:
        _, port = result(launch(session, serve))
    assert ask_later(port) == b"42"


@pytest.mark.parametrize("shares", [False, True])
def test_another_jobs_subprocess_outlasts_a_catch(one_slot, shares):
    @hopstep.remote(shares_process=shares)
    def serve_once(ports):
        return (os.getpid(), None) if os.getpid() in ports else start_server()

    ports = {}
    with Session() as session:
        # It takes the first job that finds an earlier one's server in its worker.
        session.catch("serve_once", "__return__[1] is None", returns=True)
        while True:
            ref = serve_once.remote(ports)
            eventually(lambda ref=ref: session.stops() or hopstep.wait([ref], timeout=0)[0])
            if session.stops():
                break
            ports.update([result(ref)])
        session.wait(PATIENCE).resume()
        worker, _ = result(ref)
    assert ask_later(ports[worker]) == b"42"
    assert result(serve_once.remote(ports))[0] != worker


def test_sessions_that_each_leave_a_subprocess_do_not_pile_up_workers(one_slot):
    workers = []
    for _ in range(8):
        with Session() as session:
            worker, port = result(launch(session, serve))
        workers.append(worker)
    eventually(lambda: not any(map(is_running, workers[:3])))
    assert ask_later(port) == b"42"


def test_a_subprocess_that_has_ended_keeps_no_worker(one_slot):
    @hopstep.remote
    def leave_a_zombie():
        child = os.posix_spawn(sys.executable, [sys.executable, "-c", ""], os.environ)
        os.waitid(os.P_PID, child, os.WEXITED | os.WNOWAIT)
        return os.getpid()

    with Session() as session:
        worker = result(launch(session, leave_a_zombie))
    eventually(lambda: not is_running(worker))


def test_a_worker_that_is_kept_for_its_subprocess_ends_with_its_client(one_slot, write_script):
    script = write_script("""
        import subprocess, hopstep
        from hopstep.debug import Session
        @hopstep.remote
        def start():
            return subprocess.Popen(["sleep", "600"]).pid
        with Session() as session, session.marking():
            print(hopstep.get(start.remote()))
    """)
    command = [sys.executable, script]
    child = int(subprocess.check_output(command, env=environment(one_slot), timeout=PATIENCE))
    eventually(lambda: not is_running(child))


def send_invoice():
    return None


@hopstep.remote
def book(gate, joins):
    thread = threading.Thread(target=send_invoice)
    thread.start()
    await_file(gate)
    if joins:
        thread.join()


def test_each_paused_thread_that_its_task_leaves_is_said_to_run_on(one_slot, tmp_path):
    with Session() as session:
        session.break_at("send_invoice")
        for count in (1, 2):
            ref = launch(session, book, tmp_path / str(count), False)
            session.wait(PATIENCE)
            (tmp_path / str(count)).touch()
            result(ref)
            eventually(lambda n=count: kinds(session).count("breakpoints_dropped") == n)
            eventually(lambda: not session.stops())
        assert "paused thread runs on" in event(session, "breakpoints_dropped").detail


def test_nothing_is_said_of_a_thread_that_was_resumed(one_slot, gate):
    with Session() as session:
        session.break_at("send_invoice")
        ref = launch(session, book, gate, True)
        gate.touch()
        session.wait(PATIENCE).resume()
        result(ref)
        assert "breakpoints_dropped" not in kinds(session)

"""A debug worker serves one session, and ends with it or with its client."""

import os
import subprocess
import sys
import threading

import pytest
from debuggees import await_file
from debugging import at, result

import hopstep
from hopstep.debug import Session
from support import PATIENCE, environment, eventually, is_running, launch, stop_in


@hopstep.remote
def process():
    pid = os.getpid()
    return pid  # @process


@pytest.fixture
def sessions(make_cluster):
    make_cluster(1, 1)
    with Session() as first, Session() as second:
        yield first, second


def test_an_empty_worker_serves_no_other_session(sessions):
    first, second = sessions
    pid = result(launch(first, process))
    assert pid not in (result(process.remote()), result(launch(second, process)))
    assert result(launch(first, process)) == pid


def test_a_worker_with_a_task_serves_no_other_session(sessions):
    first, second = sessions
    _, stop = stop_in(first, at("process", __file__), process)
    assert result(launch(second, process)) != int(stop.eval("pid"))


def test_an_edit_reaches_a_worker_that_was_empty(sessions):
    session, _ = sessions
    pid = result(launch(session, process))
    ref, stop = stop_in(session, at("process", __file__), process)
    stop.resume()
    assert result(ref) == result(launch(session, process)) == pid


def test_a_sessions_workers_end_with_it_and_the_others_stay(sessions):
    first, second = sessions
    kept = result(launch(second, process))
    ref, stop = stop_in(first, at("process", __file__), process)
    paused, empty = (
        int(stop.eval("pid")),
        result(launch(first, hopstep.remote(lambda: os.getpid()))),
    )
    first.detach()
    assert result(ref) == paused
    eventually(lambda: not is_running(paused) and not is_running(empty))
    assert result(launch(second, process)) == kept


LOCK = threading.Lock()


@hopstep.remote
def price_under_lock(boxed, folder):
    (folder / hopstep.current().job_id).touch()
    hopstep.get(boxed)
    with LOCK:
        return "priced"  # @locked


def test_a_pause_inside_a_lock_stalls_no_other_job(make_cluster, tmp_path):
    make_cluster(1, 2)
    (started := tmp_path / "started").mkdir()
    gate = hopstep.remote(await_file).remote(tmp_path / "go")
    mine = price_under_lock.remote([gate], started)
    job = eventually(lambda: next(started.iterdir(), None)).name
    others = [price_under_lock.remote([gate], started) for _ in range(4)]
    eventually(lambda: len([*started.iterdir()]) == 5)
    with Session() as session:
        session.break_at(at("locked", __file__))
        session.attach(job)
        (tmp_path / "go").touch()
        assert session.wait(timeout=20).job_id == job
        later = [price_under_lock.remote([], started) for _ in range(4)]
        assert result(others + later) == ["priced"] * 8
    assert result(mine) == "priced"


LOADS = """
import os, hopstep
@hopstep.remote
def load(path):
    os.rows = open(path, "a")
    os.rows.write("row")
hopstep.get(load.remote(__file__ + ".rows"))
"""


def test_a_caught_tasks_worker_ends_with_its_client_and_flushes_its_files(s, cluster, write_script):
    script = write_script(LOADS)
    s.catch("load")
    with subprocess.Popen([sys.executable, script], env=environment(cluster)) as client:
        try:
            stop = s.wait(PATIENCE)
            worker = int(stop.eval("__import__('os').getpid()"))
            stop.resume()
            assert client.wait(PATIENCE) == 0
        finally:
            client.kill()
    eventually(lambda: not is_running(worker), PATIENCE)
    assert script.with_suffix(".py.rows").read_text() == "row"

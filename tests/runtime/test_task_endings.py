"""How tasks and their processes end: interrupts, clean-up, subprocesses and files."""

import asyncio
import gzip
import logging
import os
import subprocess
import threading
import time

import pytest
from runtime_tasks import announce, echo

import hopstep
from hopstep.exceptions import TaskTimeoutError
from support import eventually, is_running, run_script

STUCK = {
    "asleep": lambda: time.sleep(600),
    "on an event": lambda: threading.Event().wait(),
    "on a lock": lambda: (lock := threading.Lock()).acquire() and lock.acquire(),
    "on a pipe": lambda: os.read(os.pipe()[0], 1),
    "in a shell": lambda: os.system("sleep 600; true"),
    "in a loop of its own": lambda: asyncio.run(asyncio.sleep(600)),
}


@pytest.mark.parametrize("stuck", STUCK)
def test_a_cancel_wakes_a_task_and_gives_its_finally_time(cluster, tmp_path, stuck):
    @hopstep.remote
    def task():
        try:
            (tmp_path / "pid").write_text(str(os.getpid()))
            STUCK[stuck]()
        finally:
            time.sleep(1)
            (tmp_path / "cleaned").touch()

    ref = task.remote()
    pid = int(eventually(lambda: (tmp_path / "pid").exists() and (tmp_path / "pid").read_text()))
    hopstep.cancel(ref)
    eventually((tmp_path / "cleaned").exists)
    eventually(lambda: not is_running(pid), what="the interrupted process to end")


def test_a_cancel_runs_an_async_tasks_finally(cluster, tmp_path):
    @hopstep.remote
    async def task():
        try:
            (tmp_path / "started").touch()
            await asyncio.sleep(600)
        finally:
            await asyncio.sleep(0.1)
            (tmp_path / "cleaned").touch()

    ref = task.remote()
    eventually((tmp_path / "started").exists)
    hopstep.cancel(ref)
    eventually((tmp_path / "cleaned").exists)


def test_a_task_that_swallows_its_interrupt_loses_its_process_all_the_same(make_cluster, tmp_path):
    make_cluster(1, 1)

    @hopstep.remote(timeout=0.2, max_retries=0)
    def stubborn(returns):
        (tmp_path / str(os.getpid())).touch()
        while True:
            try:
                time.sleep(600)
            except KeyboardInterrupt:
                if returns:
                    return

    for returns in (True, False):
        with pytest.raises(TaskTimeoutError):
            hopstep.get(stubborn.remote(returns))
    pids = [int(path.name) for path in tmp_path.iterdir()]
    assert hopstep.get(hopstep.remote(lambda: os.getpid()).remote()) not in pids
    eventually(lambda: not any(map(is_running, pids)))


def start_daemon():
    """Its parent ends at once, and it leaves the process group."""
    line = "setsid sleep 600 >/dev/null 2>&1 & echo $!"
    return int(subprocess.run(line, shell=True, stdout=subprocess.PIPE, check=True).stdout)


def test_subprocesses_end_with_their_worker_and_no_sooner(make_cluster, tmp_path):
    make_cluster(1, 2)

    @hopstep.remote
    def convert(name):
        pids = start_daemon(), subprocess.Popen(["sleep", "600"]).pid
        announce(tmp_path / name, " ".join(map(str, pids)))
        time.sleep(600)

    first, second = convert.remote("first"), convert.remote("second")
    eventually(lambda: (tmp_path / "first").exists() and (tmp_path / "second").exists())
    pids = {it: [*map(int, (tmp_path / it).read_text().split())] for it in ("first", "second")}
    hopstep.cancel(first)
    eventually(lambda: not any(map(is_running, pids["first"])))
    assert hopstep.get(echo.remote(1)) == 1 and all(map(is_running, pids["second"]))
    hopstep.cancel(second)
    eventually(lambda: not any(map(is_running, pids["second"])))


def test_subprocesses_end_with_a_node_that_is_killed(make_cluster):
    cluster = make_cluster(1, 1)
    daemon = hopstep.get(hopstep.remote(start_daemon).remote())
    os.kill(cluster.pid("n0"), 9)
    eventually(lambda: not is_running(daemon))


@pytest.mark.parametrize("is_embedded", [True, False])
def test_a_worker_flushes_its_files_and_runs_atexit(
    make_cluster, write_script, tmp_path, is_embedded
):
    cluster = None if is_embedded else make_cluster(1, 1, connect=False)
    write_script(
        """
        import atexit, functools, gzip, pathlib, hopstep
        @functools.cache
        def files(folder):
            atexit.register(pathlib.Path(folder, "exited").touch)
            return open(f"{folder}/plain", "a"), gzip.open(f"{folder}/packed", "at")
        @hopstep.remote
        def record(folder, n):
            for file in files(folder):
                print(n, file=file)
        """,
        "audit_log.py",
    )
    script = write_script("""
        import sys, audit_log, hopstep
        hopstep.init(num_cpus=1)
        for n in range(100):
            hopstep.get(audit_log.record.remote(sys.argv[1], n))
    """)
    run_script(script, tmp_path, cluster=cluster)
    lines = "".join(f"{n}\n" for n in range(100))
    if not is_embedded:
        cluster.down()
    assert (tmp_path / "exited").exists() and (tmp_path / "plain").read_text() == lines
    assert gzip.decompress((tmp_path / "packed").read_bytes()).decode() == lines


def test_an_interrupt_inside_a_lock_hangs_no_later_task(make_cluster):
    make_cluster(1, 1)

    @hopstep.remote(timeout=0.5, max_retries=0)
    def interrupted():
        # As if the interrupt had come between `logging`'s acquire and its `try`.
        logging.lock = threading.Lock()
        logging.lock.acquire()
        time.sleep(600)

    @hopstep.remote
    def later():
        with getattr(logging, "lock", threading.Lock()):
            return "logged"

    with pytest.raises(TaskTimeoutError):
        hopstep.get(interrupted.remote())
    assert hopstep.get([later.remote() for _ in range(3)], timeout=60) == ["logged"] * 3

"""An actor has a fresh process, and is over only when that has exited."""

import atexit
import fcntl
import os
import sys
import threading
import time

import pytest
from actor_classes import Ledger, await_file

import hopstep
from hopstep import get
from hopstep.exceptions import ActorDiedError, ActorUnavailableError
from hopstep.util.scheduling_strategies import NodeAffinitySchedulingStrategy
from support import PATIENCE, eventually, is_running, run_hopstep, run_script

# An interrupted task has 5 s.
LONGER_THAN_A_TASKS_CLEAN_UP = 5.5


@hopstep.remote
class Till:
    """It saves its total as it exits, and loads that as it starts."""

    def __init__(self, path, seconds=0.3):
        self.total = int(path.read_text()) if path.exists() else 0
        atexit.register(lambda: (time.sleep(seconds), path.write_text(str(self.total))))

    def add(self, amount):
        self.total += amount
        return self.total

    def apply(self, function, *args):
        return function(*args)


class AsyncTill(Till.__ray_actor_class__):
    async def rest(self):
        pass


def test_exit_handlers_have_their_time_however_it_ends(cluster, tmp_path):
    paths = [tmp_path / it for it in ("dropped", "exit_actor", "maker")]
    dropped, exiting = (Till.remote(it, LONGER_THAN_A_TASKS_CLEAN_UP) for it in paths[:2])
    maker = Ledger.remote()
    made = get(maker.apply.remote(lambda: Till.remote(paths[2])))
    assert get([it.add.remote(7) for it in (dropped, exiting, made)]) == [7, 7, 7]
    del dropped
    hopstep.kill(maker)
    with pytest.raises(ActorDiedError):
        get(exiting.apply.remote(hopstep.actor.exit_actor))
    eventually(lambda: all(it.exists() and it.read_text() == "7" for it in paths), PATIENCE)


@pytest.mark.parametrize("kind", ["plain", "threads", "async"])
def test_sys_exit_counts_as_a_crash_and_loses_nothing(cluster, tmp_path, kind):
    remote_class = hopstep.remote(AsyncTill) if kind == "async" else Till
    options = remote_class.options(max_restarts=1, max_concurrency=1 + (kind == "threads"))
    till = options.remote(tmp_path / "total")
    assert get(till.add.remote(5)) == 5
    with pytest.raises(ActorUnavailableError, match=r"SystemExit\(3\)"):
        get(till.apply.remote(sys.exit, 3))
    assert get(till.add.remote(1), timeout=PATIENCE) == 6


def test_a_drained_actors_successor_finds_what_it_saved(make_cluster, tmp_path):
    cluster = make_cluster(node="n0")
    till = Till.options(max_restarts=1, node="n2").remote(tmp_path / "total", 1)
    assert get(till.add.remote(5)) == 5
    run_hopstep("drain", "n2", cluster=cluster)
    assert get(till.add.remote(1), timeout=PATIENCE) == 6


def test_no_task_has_run_in_its_process(make_cluster):
    make_cluster(1, 1)
    for _ in range(3):
        used = get(hopstep.remote(os.getpid).remote())
        assert get(Ledger.remote().where.remote())[1] != used


def open_device(path):
    """Only the process's end frees the lock."""
    fcntl.flock(os.open(path, os.O_CREAT | os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB)
    atexit.register(time.sleep, 0.3)


def test_a_gpu_is_given_on_only_once_its_process_has_exited(tmp_path):
    with hopstep.init(num_gpus=1):
        for _ in range(2):
            get(hopstep.remote(num_gpus=1)(open_device).remote(tmp_path / "gpu"))
            get(Ledger.options(num_gpus=1).remote().apply.remote(open_device, tmp_path / "gpu"))


def fork(path, end):
    if (child := os.fork()) == 0:
        file = path.open("w")
        file.write("row")
        return end()
    return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]), path.read_text()


@pytest.mark.parametrize(
    ("end", "status"),
    [(sys.exit, 0), (lambda: sys.exit(3), 3), (lambda: 1 / 0, 1), (lambda: "an answer", 70)],
)
def test_a_forked_child_ends_by_itself_and_answers_nothing(cluster, tmp_path, end, status):
    ledger = Ledger.remote()
    calls = hopstep.remote(fork).remote, lambda *args: ledger.apply.remote(fork, *args)
    assert get([it(tmp_path / str(n), end) for n, it in enumerate(calls)]) == [(status, "row")] * 2
    assert get(ledger.read.remote(), timeout=PATIENCE) == []


def test_a_cancelled_task_can_call_an_actor_as_it_cleans_up(cluster, tmp_path):
    @hopstep.remote
    def work(seats):
        try:
            get(seats.add.remote("taken"))
            await_file(tmp_path / "never")
        finally:
            seats.add.remote("given back")

    seats = Ledger.remote()
    ref = work.remote(seats)
    eventually(lambda: get(seats.read.remote()))
    hopstep.cancel(ref)
    eventually(lambda: get(seats.read.remote()) == ["taken", "given back"])


def test_six_sixths_of_a_gpu_fit_in_one():
    with hopstep.init(num_gpus=1):
        ledgers = [Ledger.options(num_gpus=1 / 6).remote() for _ in range(6)]
        assert get([it.read.remote() for it in ledgers], timeout=PATIENCE) == [[]] * 6


def test_its_end_interrupts_the_methods_on_its_threads(cluster, tmp_path):
    ledger = Ledger.options(max_concurrency=2).remote()
    _, pid = get(ledger.where.remote())
    ledger.stall.remote(tmp_path)
    eventually((tmp_path / "began").exists)
    ledger.apply.remote(hopstep.actor.exit_actor)
    eventually(lambda: not is_running(pid), 30)


def test_a_thread_that_never_ends_keeps_back_no_exit_handler(cluster, tmp_path):
    till = Till.options(max_restarts=1).remote(tmp_path / "total")
    get([till.add.remote(5), till.apply.remote(lambda: threading.Timer(600, int).start())])
    hopstep.wait([till.apply.remote(sys.exit)])
    assert get(till.add.remote(1), timeout=45) == 6


def test_kill_ends_a_process_that_is_in_its_exit_handlers(cluster, tmp_path):
    till = Till.options(max_restarts=1).remote(tmp_path / "total", 600)
    pid = get(till.apply.remote(os.getpid))
    hopstep.wait([till.apply.remote(sys.exit)])
    hopstep.kill(till)
    eventually(lambda: not is_running(pid), 30)


@pytest.mark.parametrize("maker", ["this script", "a script that exits"])
def test_a_namesake_finds_what_it_saved(shared_cluster, write_script, tmp_path, maker):
    tills = Till.options(name=tmp_path.name, namespace="shop")
    source = f"""
        import atexit, pathlib, time, hopstep

        @hopstep.remote(name={tmp_path.name!r}, namespace="shop")
        class Till:
            def __init__(self, path):
                atexit.register(lambda: (time.sleep(3), path.write_text("5")))

        till = Till.remote(pathlib.Path({str(tmp_path / "total")!r}))
        hopstep.get(till.__ray_ready__.remote())
    """
    with hopstep.init(shared_cluster.file):
        if maker == "this script":
            get(tills.remote(tmp_path / "total", 1).add.remote(5))
        else:
            run_script(write_script(source), cluster=shared_cluster)
        # Until then the name is taken.
        eventually(lambda: is_free(tmp_path.name), PATIENCE)
        assert get(tills.remote(tmp_path / "total", 0).add.remote(1)) == 6


def is_free(name):
    try:
        return not hopstep.get_actor(name, namespace="shop")
    except ValueError:
        return True


def test_a_drain_ends_one_that_may_run_nowhere_else(make_cluster, tmp_path):
    cluster = make_cluster(node="n0")
    pin = NodeAffinitySchedulingStrategy("n2", soft=False)
    till = Till.options(scheduling_strategy=pin, max_restarts=3).remote(tmp_path / "total", 0)
    get(till.add.remote(5))
    busy = hopstep.remote(node="n2")(await_file).remote(tmp_path / "total")
    run_hopstep("drain", "n2", cluster=cluster)
    get(busy)
    with pytest.raises(ActorDiedError, match="soft=False"):
        get(till.add.remote(1), timeout=PATIENCE)

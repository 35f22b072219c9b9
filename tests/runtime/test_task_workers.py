"""Many tasks in one worker: slots, threads, isolation, printing and memory."""

import asyncio
import contextvars
import hashlib
import logging
import os
import random
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest
from runtime_tasks import echo, gated

import hopstep
from support import eventually

LOCAL = threading.local()
LOCK = threading.RLock()
VARIABLE = contextvars.ContextVar("variable", default="fresh")
SHARED_POOL = ThreadPoolExecutor(2)


@pytest.fixture
def one_slot(make_cluster):
    return make_cluster(nodes=1, workers=1)


def test_a_deep_recursion_finishes_on_one_slot(one_slot):
    @hopstep.remote
    def depth(n):
        return 1 + hopstep.get(depth.remote(n - 1)) if n else 0

    assert hopstep.get(depth.remote(1000)) == 1000


def test_blocked_parents_may_share_a_process_and_their_threads_end(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1, workers=2)

    @hopstep.remote(shares_process=True)
    def parent(index, boxed):
        (tmp_path / f"blocked-{index}").touch()
        hopstep.get(boxed)
        return os.getpid()

    gate = gated.remote(tmp_path / "go")
    refs = [parent.remote(index, [gate]) for index in range(1000)]
    eventually(lambda: len(list(tmp_path.glob("blocked-*"))) == 1000, 60)
    assert len(cluster.processes("n0")) < 10
    (tmp_path / "go").touch()
    for pid in set(hopstep.get(refs)):
        eventually(lambda pid=pid: psutil.Process(pid).num_threads() < 100)


@hopstep.remote(shares_process=True)
def inner():
    async def answer():
        return getattr(LOCAL, "owner", None), LOCK.acquire(blocking=False)

    return os.getpid(), asyncio.run(answer())


@hopstep.remote(shares_process=True)
def outer():
    async def ask():
        return hopstep.get(inner.remote())

    LOCAL.owner = "outer"
    with LOCK:
        return os.getpid(), asyncio.run(ask())


def test_live_tasks_share_no_thread_local_lock_or_event_loop(one_slot):
    outer_pid, (inner_pid, seen) = hopstep.get(outer.remote())
    assert inner_pid == outer_pid
    assert seen == (None, False)


def test_each_task_starts_with_fresh_context_variables(one_slot):
    assert hopstep.get([swap_variable.remote() for _ in range(5)]) == ["fresh"] * 5


@hopstep.remote
def swap_variable():
    before = VARIABLE.get()
    VARIABLE.set("used")
    return before


@hopstep.remote(shares_process=True)
def take_lock(then=None):
    with LOCK:
        return hopstep.get(then) if then else "taken"


def test_a_lock_held_across_a_get_does_not_deadlock(make_cluster, tmp_path):
    make_cluster(nodes=2, workers=1)
    gate = gated.options(node="n1").remote(tmp_path / "go", "opened")
    refs = [take_lock.options(node="n0").remote(then) for then in ([gate], None)]
    hopstep.wait(refs, num_returns=2, timeout=1)
    (tmp_path / "go").touch()
    assert hopstep.get(refs) == [["opened"], "taken"]


@hopstep.remote(shares_process=True)
def launch_under_lock(value):
    with LOCK:
        return hopstep.get(echo.options(shares_process=True).remote(value))


def test_a_child_runs_though_the_slot_is_waiting_for_its_parents_lock(one_slot):
    assert hopstep.get([launch_under_lock.remote(n) for n in range(6)]) == list(range(6))


@hopstep.remote
def use_threads(n, shares_pool):
    def work(value):
        return hopstep.current().task_id, hopstep.get(echo.remote(value))

    pool = SHARED_POOL if shares_pool else ThreadPoolExecutor(3)
    seen = list(pool.map(work, range(n)))
    thread = threading.Thread(target=lambda: seen.append(work(n)))
    thread.start()
    thread.join()
    return seen == [(hopstep.current().task_id, value) for value in range(n + 1)]


def test_a_tasks_threads_and_executor_jobs_belong_to_it_and_free_its_slot(one_slot):
    for shares_pool in (False, True):
        assert hopstep.get([use_threads.remote(3, shares_pool) for _ in range(3)]) == [True] * 3


def test_a_launch_gets_out_while_its_task_keeps_computing(make_cluster, tmp_path):
    make_cluster(nodes=2, workers=1)

    @hopstep.remote(node="n0")
    def busy(index):
        done = tmp_path / str(index)
        ref = hopstep.remote(done.touch).options(node="n1").remote()
        while not done.exists():
            pass
        return index

    assert hopstep.get([busy.remote(index) for index in range(20)]) == list(range(20))


def test_workers_draw_different_random_numbers(make_cluster, tmp_path):
    make_cluster(nodes=1, workers=1)

    @hopstep.remote
    def draw():
        with (tmp_path / "drawn").open("a") as file:
            print(random.random(), file=file)
        if hopstep.current().attempt < 3:
            os._exit(1)

    hopstep.get(draw.remote())
    assert len(set((tmp_path / "drawn").read_text().split())) == 3


def test_a_task_may_fork(cluster):
    @hopstep.remote(max_retries=0)
    def forks():
        ref = hopstep.put("mine")
        if (pid := os.fork()) == 0:
            del ref
            os._exit(7)
        return os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]), hopstep.get(ref)

    assert hopstep.get(forks.remote()) == (7, "mine")


def test_breakpoint_does_nothing_in_unmarked_work(cluster):
    @hopstep.remote
    def forgotten():
        breakpoint()
        return "ran on"

    assert hopstep.get(forgotten.remote()) == "ran on"


def test_printing_reaches_the_client_before_the_result(cluster, capsys):
    @hopstep.remote(node="n1")
    def child():
        print("from the child", "é" * 100_000)
        logging.getLogger("noisy").addHandler(logging.StreamHandler())
        logging.getLogger("noisy").warning("logged")

    @hopstep.remote(node="n2")
    def parent():
        hopstep.get(child.remote())
        sys.stdout.buffer.write(b"bytes\n")
        print("no newline", end="")

    hopstep.get(parent.remote())
    out, err = capsys.readouterr()
    assert out == f"from the child {'é' * 100_000}\nbytes\nno newline"
    assert err == "logged\n"


def test_a_value_of_100_mb_goes_every_way(cluster):
    @hopstep.remote
    def digest(data):
        return hashlib.sha256(data).digest()

    data = random.Random(1).randbytes(1 << 20) * 100
    made = echo.options(node="n1").remote(data)
    digests = [digest.options(node="n2").remote(ref) for ref in (made, hopstep.put(data))]
    assert hopstep.get(made) == data
    assert hopstep.get(digests) == [hashlib.sha256(data).digest()] * 2


def test_values_are_freed_with_their_last_ref(make_cluster):
    cluster = make_cluster(nodes=2, workers=1)
    size = 8 << 20

    @hopstep.remote(node="n0")
    def churn(boxed, fails):
        held = [hopstep.put(bytes(size)), echo.options(node="n1").remote(boxed[0])]
        hopstep.get(held)
        if fails:
            error = ValueError("a frame holds me")
            raise error
        return held

    def resident():
        pids = [os.getpid(), *cluster.processes("n0"), *cluster.processes("n1")]
        return sum(psutil.Process(pid).memory_info().rss for pid in pids)

    def rounds(count):
        for index in range(count):
            hopstep.wait([churn.remote([hopstep.put(bytes(size))], index % 2)])

    rounds(6)
    before = resident()
    rounds(50)
    # A leak of any one copy in half the rounds would be 25 times `size`.
    eventually(lambda: resident() - before < 20 * size)


def test_a_node_gives_back_the_memory_of_a_burst(make_cluster):
    cluster = make_cluster(nodes=1, workers=1)
    node = psutil.Process(cluster.pid("n0"))
    burst = 200 << 20

    @hopstep.remote
    def hoard(pid):
        values = [hopstep.put(bytes(20_000)) for _ in range(burst // 20_000)]
        hopstep.get(values[-1])
        # The values that stay keep `malloc` from shrinking the heap by itself.
        return psutil.Process(pid).memory_info().rss, values[::500] + values[-1:]

    before = node.memory_info().rss
    peak, kept = hopstep.get(hoard.remote(node.pid))
    assert peak - before > 0.9 * burst
    eventually(lambda: node.memory_info().rss - before < burst // 4)
    assert hopstep.get(kept) == [bytes(20_000)] * len(kept)

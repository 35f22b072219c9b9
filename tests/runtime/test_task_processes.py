"""A live task has a process to itself, and a process serves one client."""

import asyncio
import os
import queue
import random
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from logging.handlers import QueueListener

import pytest
from runtime_tasks import block_until, echo, gated

import hopstep
from hopstep.exceptions import RefusedError
from support import eventually, run_script

STATE = {}


@pytest.fixture
def one_slot(make_cluster):
    return make_cluster(nodes=1, workers=1)


@hopstep.remote
def keep_state(seed, folder, depth):
    random.seed(seed)
    os.chdir(folder)
    os.environ["ORDER"] = STATE["order"] = str(seed)
    if depth:
        children = [keep_state.remote(2 * seed + n, "/", depth - 1) for n in range(2)]
        assert all(hopstep.get(children))
    seen = random.random(), os.getcwd(), os.environ["ORDER"], STATE["order"]
    return seen == (random.Random(seed).random(), str(folder), str(seed), str(seed))


def test_process_wide_state_lasts_through_a_wait(cluster, tmp_path):
    assert all(hopstep.get([keep_state.remote(seed, tmp_path, 2) for seed in range(100)]))


@pytest.mark.parametrize("call", ["hopstep.get(rate.remote())", "hopstep.submit(rate).result()"])
def test_a_second_run_finds_none_of_the_first_ones_globals(make_cluster, write_script, call):
    cluster = make_cluster(1, 1, connect=False)
    script = write_script(f"""
        import sys, hopstep
        @hopstep.remote
        def rate():
            sys.runs = getattr(sys, "runs", 0) + 1
            return sys.runs
        print({call})
    """)
    assert [run_script(script, cluster=cluster).stdout for _ in range(2)] == ["1\n", "1\n"]


MONEY = """
    import decimal, sqlite3
    decimal.getcontext().rounding = decimal.ROUND_HALF_UP
    DATABASE = sqlite3.connect(":memory:")
    def cents(text):
        (text,) = DATABASE.execute("select ?", [text]).fetchone()
        return str(decimal.Decimal(text).quantize(decimal.Decimal("0.01")))
"""


@pytest.mark.parametrize("where", ["import money", "pass"], ids=["at the top", "in the task"])
def test_a_task_runs_in_the_context_that_its_imports_left(write_script, where):
    write_script(MONEY, "money.py")
    script = write_script(f"""
        import decimal, hopstep
        {where}
        @hopstep.remote
        def price(text, spoils):
            import money
            cents = money.cents(text)
            if spoils:
                decimal.getcontext().rounding = decimal.ROUND_DOWN
            return cents
        hopstep.init(num_cpus=1)
        print(*hopstep.get([price.remote("2.665", n > 0) for n in range(3)]))
    """)
    assert run_script(script).stdout == "2.67 2.67 2.67\n"


def test_a_task_is_on_the_main_thread_and_its_signal_handlers_run_while_it_waits(cluster, tmp_path):
    @hopstep.remote
    def alarmed():
        def ring(number, frame):
            raise LookupError

        before = signal.signal(signal.SIGALRM, ring)
        child = gated.remote(tmp_path / "go", "late")
        try:
            signal.setitimer(signal.ITIMER_REAL, 0.2)
            hopstep.get(child)
        except LookupError:
            (tmp_path / "go").touch()
            return threading.current_thread() is threading.main_thread(), hopstep.get(child)
        finally:
            signal.signal(signal.SIGALRM, before)

    assert hopstep.get(alarmed.remote()) == (True, "late")


def test_an_async_task_leaves_the_threads_event_loop_alone(one_slot):
    @hopstep.remote
    def set_loop():
        asyncio.set_event_loop(asyncio.new_event_loop())

    @hopstep.remote
    async def pause():
        await asyncio.sleep(0)

    @hopstep.remote
    def use_loop():
        return asyncio.get_event_loop().run_until_complete(asyncio.sleep(0, "done"))

    assert [hopstep.get(it.remote()) for it in (set_loop, pause, use_loop)][-1] == "done"


def test_gevents_patch_works(write_script):
    write_script(
        """
        from gevent import monkey
        monkey.patch_all()
        import threading, time, gevent, hopstep

        @hopstep.remote
        def double(n):
            return 2 * n

        def fetch(n):
            seen = []
            thread = threading.Thread(target=lambda: (time.sleep(0.01), seen.append(n)))
            thread.start()
            sleepers = [gevent.spawn(time.sleep, 0.01) for _ in range(3)]
            gevent.joinall(sleepers)
            thread.join()
            return hopstep.get(double.remote(seen[0]))
        """,
        "green.py",
    )
    script = write_script("""
        import hopstep
        @hopstep.remote
        def fetch(n):
            import green
            return green.fetch(n)
        hopstep.init(num_cpus=1)
        print(*hopstep.get([fetch.remote(n) for n in range(4)]))
    """)
    assert run_script(script).stdout == "0 2 4 6\n"


LEAVERS = {
    "thread": lambda work: threading.Thread(target=work).start(),
    "timer": lambda work: threading.Timer(0.05, work).start(),
    "job": lambda work: ThreadPoolExecutor(1).submit(work),
}


@pytest.mark.parametrize("leave", LEAVERS)
def test_a_thread_that_a_task_leaves_runs_on_and_meets_no_other_task(one_slot, tmp_path, leave):
    def meddle():
        block_until(tmp_path / "next")
        os.chdir("/")
        (tmp_path / "meddled").touch()

    @hopstep.remote
    def following():
        os.chdir(tmp_path)
        (tmp_path / "next").touch()
        block_until(tmp_path / "meddled")
        return os.getcwd()

    first = hopstep.remote(lambda: LEAVERS[leave](meddle) and None).remote()
    assert hopstep.get([first, following.remote()]) == [None, str(tmp_path)]


def test_a_librarys_thread_and_an_idle_pool_keep_their_process(one_slot):
    @hopstep.remote
    def use_pools():
        if "pools" not in STATE:
            STATE["pools"] = ThreadPoolExecutor(2), QueueListener(queue.Queue())
            STATE["pools"][1].start()
        return STATE["pools"][0].submit(lambda: os.getpid()).result()

    assert len({hopstep.get(use_pools.remote()) for _ in range(5)}) == 1


def test_a_crash_reruns_no_other_task(one_slot, tmp_path):
    @hopstep.remote
    def crash_once():
        if not (tmp_path / "crashed").exists():
            (tmp_path / "crashed").touch()
            os._exit(1)

    @hopstep.remote
    def parent():
        hopstep.get([crash_once.remote(), echo.remote(1)])
        return hopstep.current().attempt

    assert hopstep.get([parent.remote() for _ in range(5)]) == [1] * 5


def test_many_parents_need_few_processes(make_cluster):
    make_cluster(1, 2)

    @hopstep.remote
    def parent():
        return {os.getpid(), *hopstep.get([pid.remote() for _ in range(10)])}

    pid = hopstep.remote(lambda: os.getpid())
    assert len(set().union(*hopstep.get([parent.remote() for _ in range(500)]))) < 100


@hopstep.remote
def descend(n, **options):
    return 1 + hopstep.get(descend.options(**options).remote(n - 1, **options)) if n else 0


def test_a_chain_that_cannot_fit_is_refused_and_fits_in_shared_processes(make_cluster):
    make_cluster(1, 1, memory="300MB")
    with pytest.raises(RefusedError, match="shares_process=True"):
        hopstep.get(descend.remote(3000))
    shared = {"shares_process": True}
    assert hopstep.get(descend.options(**shared).remote(1000, **shared)) == 1000


def test_new_jobs_queue_unless_a_live_task_waits_on_them(make_cluster, tmp_path):
    cluster = make_cluster(2, 1)
    on_n0 = hopstep.remote(lambda boxed: hopstep.get(boxed[0])).options(node="n0")
    # It is the same function as its readers, and comes to its node after all of them.
    late = on_n0.remote(gated.options(node="n1").remote(tmp_path / "go", [hopstep.put("opened")]))
    readers = [on_n0.remote([late]) for _ in range(900)]
    eventually(lambda: len(cluster.processes("n0")) > 500, 60)
    assert hopstep.get(echo.options(node="n0").remote("served")) == "served"
    assert len(cluster.processes("n0")) < 700
    (tmp_path / "go").touch()
    assert hopstep.get(readers) == ["opened"] * 900


def test_num_cpus_sets_the_threads_of_numerical_libraries(make_cluster):
    make_cluster(1, 3)

    @hopstep.remote
    def count():
        import polars
        import pyarrow

        return pyarrow.cpu_count(), polars.thread_pool_size(), os.environ["OPENBLAS_NUM_THREADS"]

    counts = [hopstep.get(count.options(num_cpus=cpus).remote()) for cpus in (1, 3, 0.5)]
    assert counts == [(1, 1, "1"), (3, 3, "3"), (1, 1, "1")]


def test_env_vars_reach_their_task_and_its_children_alone(cluster):
    region = hopstep.remote(lambda: os.environ.get("REGION"))
    north = region.options(runtime_env={"env_vars": {"REGION": "north"}})
    assert hopstep.get([north.remote(), region.remote()]) == ["north", None]
    parent = hopstep.remote(lambda: hopstep.get(region.remote()))
    assert hopstep.get(parent.options(runtime_env={"env_vars": {"REGION": "x"}}).remote()) == "x"
    assert hopstep.get([region.remote() for _ in range(20)]) == [None] * 20


def test_max_calls_ends_a_process(one_slot):
    pid = hopstep.remote(lambda: os.getpid()).options(max_calls=2)
    pids = hopstep.get([pid.remote() for _ in range(20)])
    assert max(map(pids.count, pids)) <= 2

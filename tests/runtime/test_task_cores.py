"""A busy shared worker ties its threads to one core. What tasks start or ask has all the cores."""

import _thread
import os
import queue
import shlex
import subprocess
import sys
import threading
import time

import pytest
import runtime_tasks
from runtime_tasks import block_until

import hopstep
from support import eventually

CORES = os.sched_getaffinity(0)
HAS_ALL = (
    f"import os, sys; sys.exit(os.sched_getaffinity(0) != {CORES} or os.sched_getscheduler(0))"
)
CHECK = [sys.executable, "-S", "-c", HAS_ALL]
echo = runtime_tasks.echo.options(shares_process=True)

pytestmark = pytest.mark.skipif(len(CORES) < 2, reason="one core needs no tie")


@pytest.fixture(autouse=True)
def one_node(make_cluster):
    make_cluster(1, 2)


def is_tied():
    """Asks the kernel, as native code would."""
    return len(os.sched_getaffinity.__wrapped__(0)) < len(CORES)


def is_free():
    return not is_tied() and os.sched_getscheduler(0) == os.SCHED_OTHER


@hopstep.remote(shares_process=True)
def if_tied(action):
    hopstep.get(echo.remote(0))
    return [action()] if is_tied() else []


def when_tied(action):
    """Runs a stream of short tasks, and gives what `action` returns in those that are tied."""
    for _ in range(100):
        refs = [if_tied.remote(int if n < 100 else action) for n in range(103)]
        if results := [result for each in hopstep.get(refs)[100:] for result in each]:
            return results
    pytest.skip("this machine is too slow for a worker to be brisk")


def asks():
    return os.sched_getaffinity(0) == CORES


def runs_a_program():
    return subprocess.run(CHECK).returncode == 0


def runs_a_shell():
    return os.system(shlex.join(CHECK)) == 0


def spawns():
    return os.waitpid(os.posix_spawn(CHECK[0], CHECK, os.environ), 0)[1] == 0


def forks():
    if (child := os.fork()) == 0:
        os._exit(not is_free())
    return os.waitpid(child, 0)[1] == 0


def starts_a_thread():
    seen = queue.SimpleQueue()
    threading.Thread(target=lambda: seen.put(is_free())).start()
    return seen.get()


def runs_for_long():
    return eventually(is_free)


def starts_a_native_thread():
    seen = queue.SimpleQueue()
    _thread.start_new_thread(lambda: seen.put(eventually(is_free)), ())
    return seen.get(timeout=30)


@pytest.mark.parametrize(
    "action",
    [
        asks,
        runs_a_program,
        runs_a_shell,
        spawns,
        forks,
        starts_a_thread,
        runs_for_long,
        starts_a_native_thread,
    ],
)
def test_a_tied_task_has_every_core_when_it(action):
    assert all(when_tied(action))


def test_first_calls_and_tasks_for_many_cores_are_never_tied():
    @hopstep.remote(shares_process=True)
    def new():
        hopstep.get(echo.remote(0))
        return is_tied()

    when_tied(int)
    wide = if_tied.options(num_cpus=2)
    refs = [(if_tied.remote(int), wide.remote(int)) for _ in range(200)]
    assert not any(hopstep.get([new.remote() for _ in range(10)]))
    assert not any(hopstep.get([ref for _, ref in refs]))


def test_a_tasks_own_choice_of_core_stands():
    def chooses():
        core = min(os.sched_getaffinity.__wrapped__(0))
        os.sched_setaffinity(0, {core})
        hopstep.get([if_tied.remote(int) for _ in range(500)])
        time.sleep(0.1)
        kept = os.sched_getaffinity(0) == {core}
        os.sched_setaffinity(0, CORES)
        return kept

    assert all(when_tied(chooses))


def test_numeric_libraries_get_one_thread_unless_the_node_says_otherwise():
    names = ["OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS"]
    seen = hopstep.get(hopstep.remote(lambda: [os.environ[name] for name in names]).remote())
    assert seen == [os.environ.get(name, "1") for name in names]


@hopstep.remote(shares_process=True)
def parent(gate):
    if gate:
        block_until(gate)
    return hopstep.get(echo.remote(0))


@pytest.mark.parametrize("shares", [True, False])
def test_no_reply_waits_behind_a_long_call_of_a_function_that_used_to_block_at_once(
    tmp_path, shares
):
    launch = parent.options(shares_process=shares).remote
    for turn in range(10):
        gate = tmp_path / str(turn)
        refs = [launch(gate if n == 100 + 7 * turn else None) for n in range(300)]
        long = refs.pop(100 + 7 * turn)
        assert hopstep.get(refs, timeout=60) == [0] * 299
        gate.touch()
        assert hopstep.get(long) == 0


def test_tasks_of_a_busy_node_with_one_slot_have_every_core(make_cluster):
    hopstep.shutdown()
    make_cluster(1, 1)
    leaf = hopstep.remote(lambda: os.sched_getaffinity(0) == CORES)

    @hopstep.remote
    def parent():
        return (
            all(hopstep.get([leaf.remote() for _ in range(4)])) and os.sched_getaffinity(0) == CORES
        )

    assert all(hopstep.get([parent.remote() for _ in range(3000)]))

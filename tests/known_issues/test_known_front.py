"""Open bugs: a script differs under a debugger, or a breakpoint is passed in silence."""

import sys
import tracemalloc
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest
from open_bugs import expect, known, new_session, outcome, result

import hopstep
from hopstep.exceptions import WorkerCrashedError
from support import launch, run_hopstep

pytestmark = pytest.mark.debugger


def debugged(script, cluster=None):
    """The script's lines that begin with `=`."""
    done = run_hopstep("debug", script, cluster=cluster, input="c\nc\n", check=False)
    assert "The script exited" in done.stdout
    return [line[2:] for line in done.stdout.splitlines() if line.startswith("= ")]


@known("a session stays on the cluster that it began on")
def test_a_debugged_script_can_choose_another_cluster(shared_cluster, write_script):
    script = write_script("import hopstep\nhopstep.init('local')\nprint('=', *hopstep.nodes())\n")
    expect(debugged(script, shared_cluster), ["n0"])


def rate(km):
    return 2 * km


@pytest.mark.skipif(sys.version_info >= (3, 12), reason="every thread has events")
@known("on 3.11 a native thread has no events")
def test_a_breakpoint_is_reached_or_reported_on_a_native_thread(cluster):
    @hopstep.remote
    def price():
        import _thread
        import queue

        answers = queue.SimpleQueue()
        _thread.start_new_thread(lambda: answers.put(rate(21)), ())
        return answers.get()

    with new_session() as session:
        session.break_at("rate", log="reached")
        assert result(launch(session, price)) == 42
        kinds = {event.kind for event in session.events()}
        expect(bool(kinds & {"log", "breakpoints_dropped"}), True)


@pytest.mark.skipif(sys.version_info >= (3, 12), reason="every thread has events")
@known("on 3.11 a pool's thread has events only within a job")
def test_a_breakpoint_is_reached_in_a_pools_initializer(cluster):
    @hopstep.remote
    def price():
        with ThreadPoolExecutor(1, initializer=rate, initargs=(21,)) as pool:
            return pool.submit(int, 42).result()

    with new_session() as session:
        session.break_at("rate", log="reached")
        assert result(launch(session, price)) == 42
        expect("log" in {event.kind for event in session.events()}, True)


@pytest.mark.skipif(sys.version_info >= (3, 12), reason="seen only on 3.11")
@known("the debugger's threads allocate without Python's lock as they attach", always=False)
def test_a_breakpoint_edit_beside_tracemalloc_crashes_no_worker(cluster):
    @hopstep.remote(max_retries=0)
    def measure():
        for km in range(50):
            tracemalloc.start()
            sum([i * km for i in range(2000)])
            tracemalloc.stop()
        return "done"

    for _ in range(10):
        with new_session() as session:
            ref = launch(session, measure)
            while not hopstep.wait([ref], timeout=0.005)[0]:
                session.break_at("never_called").remove()
            expect(outcome(partial(result, ref), WorkerCrashedError), "done")

"""Open bugs in reserving memory, and in lending what paused work has reserved."""

import contextlib
import time

import pytest
from open_bugs import expect, known, new_session, outcome, result

import hopstep
from hopstep.exceptions import OutOfMemoryError
from support import PATIENCE, eventually, stop_in
from traces import lines, note, until


@pytest.mark.debugger
@known("a resume does not wait for the tasks that have borrowed the reservation")
def test_a_resumed_task_has_the_memory_that_it_reserved(make_cluster, tmp_path):
    def prepare():
        pass

    @hopstep.remote(memory=700 << 20, max_retries=0)
    def route():
        prepare()
        table = bytearray(b"x") * (650 << 20)
        note(tmp_path / "filled")
        time.sleep(6)
        return len(table) >> 20

    make_cluster(1, 2, memory="1G")
    with new_session() as session:
        ref, stop = stop_in(session, "prepare", route)
        production = route.remote()
        eventually(lambda: lines(tmp_path / "filled"), PATIENCE)
        stop.resume()
        expect(outcome(lambda: result([ref, production]), OutOfMemoryError), [650, 650])


@pytest.mark.debugger
@known("a task that is not blocked may fill its reservation at any moment, so it lends none")
def test_a_parent_that_polls_a_paused_child_lends_its_memory(make_cluster):
    @hopstep.remote
    def child():
        pass

    @hopstep.remote(memory=700 << 20)
    def parent():
        ref = child.remote()
        while not hopstep.wait([ref], timeout=0)[0]:
            time.sleep(0.05)

    make_cluster(1, 4, memory="1G")
    with new_session() as session:
        ref, stop = stop_in(session, "child", parent)
        production = hopstep.remote(memory=700 << 20)(abs).remote(-2)
        is_done = bool(hopstep.wait([production], timeout=4)[0])
        stop.resume()
        assert result([ref, production]) == [None, 2]
    expect(is_done, True)


@known("only tasks that wait for a slot are handed on", always=False)
def test_tasks_that_wait_for_memory_move_to_an_idle_node(make_cluster, tmp_path):
    @hopstep.remote(memory=700 << 20, node="n0")
    def long():
        note(tmp_path / "began")
        until((tmp_path / "over").exists)

    make_cluster(2, 4, memory="1G")
    holder = long.remote()
    eventually(lambda: lines(tmp_path / "began"), PATIENCE)
    # For the node to measure its memory.
    time.sleep(2)
    refs = [hopstep.remote(memory=700 << 20)(abs).remote(0) for _ in range(8)]
    done = len(hopstep.wait(refs, num_returns=8, timeout=5)[0])
    note(tmp_path / "over")
    result([holder, *refs])
    expect(done, 8)


@known("a task that waits may be waiting for the one that lacks memory", always=False)
def test_another_jobs_child_stays_out_of_a_waiting_tasks_memory(make_cluster, tmp_path):
    @hopstep.remote(memory=700 << 20, node="n0")
    def holder():
        note(tmp_path / "began")
        for _ in range(20):
            hopstep.get(hopstep.remote(time.sleep).options(node="n1").remote(0.3))
        note(tmp_path / "ended")

    @hopstep.remote(memory=700 << 20, node="n0")
    def child():
        return (tmp_path / "ended").exists()

    @hopstep.remote(node="n1")
    def parent():
        return hopstep.get(child.remote())

    make_cluster(2, 4, memory="1G")
    first = holder.remote()
    eventually(lambda: lines(tmp_path / "began"), PATIENCE)
    # For the node to measure its memory.
    time.sleep(2)
    expect(result([first, parent.remote()])[1], True)


@known("a task that polls is not blocked, so its job does not count as stalled", always=False)
def test_a_parent_that_polls_gets_a_child_that_does_not_fit_beside_it(make_cluster):
    @hopstep.remote(memory=600 << 20)
    def parent():
        # For the node to measure its memory.
        time.sleep(2)
        ref = hopstep.remote(memory=600 << 20)(abs).remote(-2)
        has_run = bool(until(lambda: hopstep.wait([ref], timeout=0)[0], 6))
        assert hopstep.get(ref) == 2
        return has_run

    make_cluster(1, 4, memory="1G")
    expect(result(parent.remote()), True)


@pytest.mark.debugger
@known("nothing is lent while a step waits, or borrowers would pass it for ever", always=False)
def test_production_borrows_memory_while_a_step_waits_for_some(make_cluster, tmp_path):
    from hopstep.debug import StillWaiting

    @hopstep.remote(memory=400 << 20)
    def parent():
        return hopstep.get(hopstep.remote(memory=700 << 20)(lambda: 1).remote())

    @hopstep.remote(memory=400 << 20)
    def long():
        note(tmp_path / "began")
        until((tmp_path / "over").exists)

    make_cluster(1, 4, memory="1G")
    with new_session() as session:
        ref, stop = stop_in(session, "parent", parent)
        holder = long.remote()
        eventually(lambda: lines(tmp_path / "began"), PATIENCE)
        # For the node to measure its memory.
        time.sleep(2)
        with contextlib.suppress(StillWaiting):
            stop.into(timeout=3)
        production = hopstep.remote(memory=300 << 20)(abs).remote(-2)
        is_done = bool(hopstep.wait([production], timeout=4)[0])
        note(tmp_path / "over")
    assert result([ref, holder, production]) == [1, None, 2]
    expect(is_done, True)

"""On a node that is short of memory, no task pays for its neighbour."""

import atexit
import json
import os
import sys
import threading
import time

import pytest

import hopstep
from hopstep.exceptions import OutOfMemoryError, WorkerCrashedError
from support import PATIENCE, eventually, run_hopstep
from traces import lines, note, until

MIB = 1 << 20


def result(refs):
    return hopstep.get(refs, timeout=PATIENCE)


@hopstep.remote(num_cpus=0, max_retries=0)
def keep_until(gate, mebibytes=0):
    table = b"x" * (mebibytes * MIB)
    until(gate.exists, 4 * PATIENCE)
    return len(table) // MIB


def await_use_of(cluster, mebibytes):
    def used():
        (node,) = json.loads(run_hopstep("top", "--json", cluster=cluster).stdout)["nodes"]
        return node["memory_used"] or 0

    eventually(lambda: used() > mebibytes * MIB, PATIENCE)


@pytest.mark.parametrize("is_one_job", [False, True])
def test_crashes_on_a_crowded_node_cost_neighbours_no_retry(make_cluster, tmp_path, is_one_job):
    @hopstep.remote(shares_process=True, max_retries=1)
    def wait(box):
        note(tmp_path / f"began{hopstep.current().attempt}")
        return hopstep.get(box[0])

    def run(box):
        refs = [wait.remote(box) for _ in range(20)]
        # Tasks that another waits for start on a crowded node too.
        total = hopstep.remote(lambda refs: sum(hopstep.get(refs))).remote(refs)
        eventually(lambda: len(lines(tmp_path / "began1")) == 20, PATIENCE)
        for _ in range(3):
            with pytest.raises(WorkerCrashedError):
                result(hopstep.remote(os._exit).options(shares_process=True).remote(1))
        note(tmp_path / "go")
        return result(total)

    cluster = make_cluster(1, 1, memory="1GiB")
    box = [keep_until.remote(tmp_path / "go", 770)]
    await_use_of(cluster, 770)
    in_task = hopstep.remote(run).options(max_retries=0, num_cpus=0)
    assert (result(in_task.remote(box)) if is_one_job else run(box)) == 20 * 770


def test_bystanders_processes_leave_another_task_its_memory(make_cluster, tmp_path):
    @hopstep.remote(shares_process=True, max_retries=1)
    def wait(box):
        note(tmp_path / "began")
        return hopstep.get(box[0])

    @hopstep.remote(num_cpus=0, max_retries=0)
    def run(box):
        refs = [wait.remote(box) for _ in range(20)]
        total = hopstep.remote(lambda refs: sum(hopstep.get(refs))).remote(refs)
        until(lambda: len(lines(tmp_path / "began")) >= 20)
        hopstep.wait([hopstep.remote(os._exit).options(shares_process=True).remote(1)])
        return hopstep.get(total)

    cluster = make_cluster(1, 1, memory="512MiB")
    kept = keep_until.remote(tmp_path / "go", 385)
    await_use_of(cluster, 385)
    job = run.remote([kept])
    assert until(lambda: len(lines(tmp_path / "began")) >= 40 or hopstep.wait([kept], timeout=0)[0])
    # For the node to measure them.
    hopstep.wait([kept], timeout=3)
    note(tmp_path / "go")
    assert result([kept, job]) == [385, 20 * 385]


def test_a_waiting_tasks_crash_costs_the_running_one_no_retry(make_cluster, tmp_path):
    @hopstep.remote(shares_process=True)
    def wait(box):
        if hopstep.current().attempt == 1:
            threading.Thread(
                target=lambda: until((tmp_path / "runs").exists) and os._exit(1)
            ).start()
        note(tmp_path / "waits")
        hopstep.get(box)

    @hopstep.remote(shares_process=True, max_retries=1)
    def run():
        note(tmp_path / "runs")
        if (attempt := hopstep.current().attempt) == 1:
            time.sleep(2 * PATIENCE)
        return os._exit(1) if attempt == 2 else attempt

    make_cluster(1, 1)
    _waiting = wait.remote([keep_until.remote(tmp_path / "never")])
    eventually((tmp_path / "waits").exists, PATIENCE)
    assert result(run.remote()) == 3


@pytest.fixture
def flushing(make_cluster, tmp_path):
    """A node of 512 MiB, and a process with 200 MiB that is in its exit handler."""

    def flush():
        note(tmp_path / "flushing")
        until((tmp_path / "flush").exists, 2 * PATIENCE)
        note(tmp_path / "rows")

    @hopstep.remote(max_calls=1)
    def add():
        sys.table = b"x" * (200 * MIB)
        atexit.register(flush)

    @hopstep.remote(max_retries=0)
    def fill(mebibytes):
        until((tmp_path / "flushing").exists, PATIENCE)
        # A process that waits for its threads would be killed after one second.
        return len((b"x" * (mebibytes * MIB), time.sleep(3))[0]) // MIB

    make_cluster(1, 2, memory="512MiB")
    result(add.remote())
    yield lambda mebibytes: result(fill.remote(mebibytes))
    note(tmp_path / "flush")
    eventually((tmp_path / "rows").exists, PATIENCE, "the handler's rows")


def test_a_slow_exit_handler_is_not_killed_for_memory(flushing):
    assert flushing(400) == 400


def test_a_slow_exit_handler_shields_no_task_that_is_over_the_limit(flushing):
    with pytest.raises(OutOfMemoryError):
        flushing(600)


def test_a_child_of_a_job_that_holds_nothing_stays_out_of_a_reservation(make_cluster, tmp_path):
    @hopstep.remote(memory=700 * MIB)
    def holder():
        note(tmp_path / "began")
        hopstep.get(keep_until.remote(tmp_path / "go"))
        note(tmp_path / "ended")

    @hopstep.remote
    def parent():
        ref = hopstep.remote((tmp_path / "ended").exists).options(memory=700 * MIB).remote()
        # A stalled job gets one more task within two seconds.
        hopstep.wait([ref], timeout=4)
        note(tmp_path / "go")
        return hopstep.get(ref)

    make_cluster(1, 2, memory="1GiB")
    first = holder.remote()
    eventually((tmp_path / "began").exists, PATIENCE)
    assert result([first, parent.remote()]) == [None, True]


def test_a_child_starts_in_the_reservation_of_a_task_that_waits_for_its_job(make_cluster, tmp_path):
    @hopstep.remote(memory=700 * MIB)
    def holder(box):
        note(tmp_path / "began")
        until((tmp_path / "launched").exists, PATIENCE)
        return hopstep.get(box[0])

    @hopstep.remote
    def parent(depth):
        if depth:
            return hopstep.get(parent.remote(depth - 1))
        until((tmp_path / "began").exists, PATIENCE)
        ref = hopstep.remote(abs).options(memory=700 * MIB).remote(-1)
        hopstep.wait([ref], timeout=0.1)
        note(tmp_path / "launched")
        return hopstep.get(ref)

    make_cluster(1, 2, memory="1GiB")
    assert result(holder.remote([parent.remote(2)])) == 1

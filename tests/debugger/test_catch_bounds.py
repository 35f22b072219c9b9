"""A catch debugs the task that it takes and what that launches, and holds up nothing else."""

import os
import subprocess
import sys
import time

import pytest
from debugging import assert_no_stop, result

import hopstep
from hopstep.debug import Session
from hopstep.exceptions import RefusedError
from support import PATIENCE, eventually, stop_in
from support.processes import environment
from traces import note, until


@hopstep.remote(num_cpus=0)
def price(lane):
    return 2 * lane


@hopstep.remote(num_cpus=0)
def invoice(order):
    breakpoint()
    return order


@hopstep.remote(num_cpus=0)
def dispatcher():
    return hopstep.submit(invoice, hopstep.get(price.remote(7))).result()


def test_a_job_that_a_caught_tasks_parent_submits_is_not_debugged(s):
    s.catch("price")
    ref = dispatcher.remote()
    s.wait(PATIENCE).resume()
    eventually(lambda: s.stops() or hopstep.wait([ref], timeout=0)[0])
    assert s.stops() == []
    assert result(ref) == 14


def test_a_job_that_a_caught_task_submits_is_debugged(s):
    s.catch("dispatcher")
    ref = dispatcher.remote()
    s.wait(PATIENCE).resume()
    stop = s.wait(PATIENCE)
    assert stop.function == "invoice"
    stop.resume()
    assert result(ref) == 14


@hopstep.remote(num_cpus=0)
def leg(before, index, after, folder):
    breakpoint()
    (folder / f"{index}-{hopstep.current().task_id}").touch()
    return index


@hopstep.remote(num_cpus=0)
def route(folder, size, by_ref):
    indices = [hopstep.put(index) if by_ref else index for index in range(4)]
    refs = [leg.remote("x" * size, index, "y" * size, folder) for index in indices]
    if hopstep.current().attempt == 1:
        eventually((folder / "crash").exists)
        os._exit(1)
    return hopstep.get(refs)


@pytest.mark.parametrize("size, by_ref", [(5000, False), (5, True)])
def test_a_retry_does_not_debug_the_siblings_of_a_caught_task(s, tmp_path, size, by_ref):
    s.catch("leg", "index == 2")
    ref = route.remote(tmp_path, size, by_ref)
    caught = s.wait(PATIENCE)
    eventually(lambda: len(list(tmp_path.glob("*-*"))) == 3)
    (tmp_path / "crash").touch()
    eventually(lambda: len(s.stops()) > 1 or len(list(tmp_path.glob("*-*"))) == 6)
    assert_no_stop(s)
    assert [stop.task_id for stop in s.stops()] == [caught.task_id]
    s.close()
    assert result(ref) == [0, 1, 2, 3]


DEBUGGER = """
import time
from hopstep.debug import Session
s = Session()
s.catch("price")
print("set", flush=True)
time.sleep(100)
"""


def test_a_dead_debuggers_catch_holds_only_its_first_match(make_cluster):
    cluster = make_cluster(3)
    # The calls that are timed below must not start workers.
    assert result([price.options(node=name).remote(1) for name in cluster.names]) == [2, 2, 2]
    command = [sys.executable, "-c", DEBUGGER]
    with subprocess.Popen(command, stdout=subprocess.PIPE, env=environment(cluster)) as debugger:
        assert debugger.stdout.readline() == b"set\n"
        debugger.kill()
    assert result(price.remote(2)) == 4
    began = time.monotonic()
    for lane in range(6):
        assert result(price.options(node=f"n{lane % 3}").remote(lane)) == 2 * lane
    # A match is held for 2 s, and two nodes have had none.
    assert time.monotonic() - began < 4


def test_a_paused_tasks_reservation_holds_up_no_production(make_cluster):
    make_cluster(2, 4, memory="4G")
    heavy = price.options(memory=2500 << 20)
    with Session() as s:
        ref, stop = stop_in(s, "price", heavy, 1)
        # They would start one a second at best.
        assert result([heavy.remote(lane) for lane in range(50)]) == list(range(0, 100, 2))
        stop.resume()
        assert result(ref) == 2


@pytest.mark.parametrize("is_queued", [False, True], ids=["sent in the pause", "queued before it"])
def test_production_waits_for_memory_that_a_paused_task_uses(make_cluster, tmp_path, is_queued):
    def filled():
        pass

    @hopstep.remote(memory=700 << 20, max_retries=0)
    def route():
        note(tmp_path / "began")
        until((tmp_path / "go").exists)
        table = bytearray(b"x") * (650 << 20)
        filled()
        time.sleep(0.5)
        return len(table) >> 20

    make_cluster(1, 2, memory="1G")
    eventually(
        lambda: is_refused(price.options(memory=1 << 50)), what="the node to know its memory"
    )
    with Session() as s:
        # A pause in the session's own job would be released.
        s.catch("route")
        ref = route.remote()
        entry = s.wait(PATIENCE)
        s.break_at("filled", temporary=True)
        entry.resume()
        eventually((tmp_path / "began").exists, PATIENCE)
        if is_queued:
            production = route.remote()
            # So the node counts as stalled from the moment of the stop.
            assert not hopstep.wait([production], timeout=1.5)[0]
        note(tmp_path / "go")
        stop = s.wait(PATIENCE)
        if not is_queued:
            production = route.remote()
        # Long enough for the node to count as stalled.
        time.sleep(5)
        assert not hopstep.wait([production], timeout=0)[0]
        stop.resume()
        assert result([ref, production]) == [650, 650]


def is_refused(task):
    try:
        result(task.remote(0))
    except RefusedError:
        return True
    return False

"""Sessions take turns on a node's debug workers."""

import os

import pytest
from debugging import at, result

import hopstep
from hopstep.debug import Session
from support import eventually, is_running, launch, stop_in

SPREAD = {"scheduling_strategy": "SPREAD"}


@hopstep.remote
def process():
    pid = os.getpid()
    return pid  # @process


@hopstep.remote
def launches():
    child = process.remote()  # @launches
    return hopstep.get(child)


@pytest.fixture
def sessions(make_cluster):
    make_cluster(1, 1)
    with Session() as first, Session() as second:
        yield first, second


def test_an_empty_worker_goes_to_another_session_without_its_breakpoints(sessions):
    first, second = sessions
    first.break_at(at("process", __file__))
    ref = launch(first, process)
    first.wait(timeout=20).resume()
    pid = result(ref)
    assert result(process.remote()) != pid
    assert result(launch(second, process)) == pid
    ref = launch(first, process)
    stop = first.wait(timeout=20)
    assert stop.eval("pid") == str(pid)
    stop.resume()
    assert result(ref) == pid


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


def test_the_end_of_a_session_leaves_a_worker_that_it_handed_on(sessions):
    first, second = sessions
    pid = result(launch(first, process))
    ref, stop = stop_in(second, at("process", __file__), process)
    first.detach()
    assert stop.eval("pid") == str(pid)
    stop.resume()
    assert result(ref) == pid


def test_an_ended_sessions_worker_serves_the_others_and_ends_with_the_last(sessions):
    first, second = sessions
    _, held = stop_in(second, at("launches", __file__), launches.options(**SPREAD))
    ref, stop = stop_in(first, at("process", __file__), process.options(**SPREAD))
    pid = int(stop.eval("pid"))
    first.detach()
    assert result(ref) == pid != result(process.remote())
    assert int(held.into().next().eval("pid")) == pid
    second.detach()
    eventually(lambda: not is_running(pid), what="the debug worker's end")


def test_the_last_empty_worker_of_a_busy_node_is_kept_for_a_step(sessions):
    first, second = sessions
    # A spread task's spare would be on another node, so here there is only the reserve.
    spread_process = process.options(**SPREAD)
    _, parent = stop_in(second, at("launches", __file__), launches.options(**SPREAD))
    stops = [stop_in(first, at("process", __file__), spread_process) for _ in range(5)]
    ref, stop = stops.pop()
    stop.resume()
    kept = result(ref)
    _, plain = stop_in(second, at("process", __file__), spread_process)
    assert int(plain.eval("pid")) != kept
    assert int(parent.into().next().eval("pid")) == kept

"""A catch whose match, or another part of its job, is on a machine that is silent or lost."""

import os
import time

import pytest
from debuggees import await_file, gated, note, noted, notes, relay
from debugging import at, event, kinds, result, running_task, within

import hopstep
from hopstep.debug import Session
from support import PATIENCE, eventually


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(5, node="n0")


@pytest.fixture
def s(cluster):
    with Session(node="n0") as session:
        yield session


@hopstep.remote
def launches_when_told(gate, log, sibling_on=None):
    refs = [gated.options(node=sibling_on).remote(gate, 0)] if sibling_on else []
    await_file(gate)
    refs.append(noted.options(node="n2").remote(log, 4))
    return sum(hopstep.get(refs))


def test_a_silent_machine_in_another_branch_does_not_keep_a_match_from_stopping(
    cluster, s, gate, log
):
    s.catch("noted")
    ref = launches_when_told.options(node="n1").remote(gate, log, "n4")
    running_task(s, "gated")
    cluster.freeze("n4")
    gate.touch()
    with within(2):
        stop = s.wait(PATIENCE)
    assert (stop.function, notes(log)) == ("noted", [])
    stop.resume()
    assert (result(ref), notes(log)) == (8, ["began", "ended"])


@pytest.mark.parametrize("comes_back", [True, False])
def test_a_match_below_a_silent_machine_waits_and_it_or_its_retry_stops(
    cluster, s, gate, log, comes_back
):
    s.catch("noted")
    ref = relay.options(node="n4").remote(["n1"], launches_when_told, gate, log)
    running_task(s, "launches_when_told")
    cluster.freeze("n4")
    gate.touch()
    if comes_back:
        time.sleep(2.3)
        cluster.thaw("n4")
    stop = s.wait(PATIENCE)
    assert (stop.reason, notes(log)) == ("catch", [])
    assert [frame.function for frame in stop.backtrace()[:3]] == [
        "noted",
        "launches_when_told",
        "relay",
    ]
    stop.resume()
    assert (result(ref), notes(log)) == (8, ["began", "ended"])


class StallsInDebugging:
    """A catch unpickles it for its test. The second time, as the caught task starts, it hangs."""

    def __init__(self, log):
        self.log = log

    def __setstate__(self, state):
        self.__dict__ = state
        note(self.log, os.getpid())
        while len(notes(self.log)) == 2:
            time.sleep(0.01)


@hopstep.remote
def takes(_argument):
    return hopstep.current().attempt


@pytest.mark.parametrize("lost", ["worker", "machine"])
def test_the_retry_of_a_caught_task_that_was_lost_before_its_stop_is_stopped(cluster, s, log, lost):
    s.catch("takes", "_argument is not None")
    ref = takes.options(node="n4").remote(StallsInDebugging(log))
    eventually(lambda: len(notes(log)) == 2)
    os.kill(int(notes(log)[1]), 9) if lost == "worker" else cluster.kill("n4")
    stop = s.wait(PATIENCE)
    assert (stop.reason, stop.attempt, s.catches()) == ("catch", 2, [])
    stop.resume()
    assert result(ref) == 2


@pytest.mark.parametrize("lost", [["n2"], ["n1", "n2"]])
def test_a_caught_task_that_is_lost_after_its_stop_keeps_the_breakpoints(cluster, s, log, lost):
    s.catch("noted")
    s.break_at(at("noted"))
    ref = relay.options(node="n0").remote(["n1", "n2"], noted, log, 4)
    assert s.wait(PATIENCE).reason == "catch"
    cluster.kill(*lost)
    event(s, "retrying")
    stop = s.wait(PATIENCE)
    assert (stop.reason, stop.function) == ("breakpoint", "noted")
    stop.resume()
    assert result(ref) == 8


@hopstep.remote
def gives_up_on_its_child(log, gate):
    ref = takes.options(node="n2").remote(StallsInDebugging(log))
    while len(notes(log)) < 2:
        time.sleep(0.01)
    hopstep.cancel(ref)
    await_file(gate)


@pytest.mark.parametrize("saved", [False, True])
def test_a_job_from_which_nothing_was_taken_is_given_back(s, log, gate, saved):
    s.catch("takes", "_argument is not None")
    args = (["n1"], gives_up_on_its_child, log, gate)
    _job = hopstep.submit(relay, *args) if saved else relay.remote(*args)
    eventually(lambda: len(notes(log)) == 2)
    task = running_task(s, "gives_up_on_its_child")
    assert "The catch stays set" in event(s, "breakpoints_dropped").detail
    with Session() as second:
        eventually(lambda: all(each.session is None for each in second.tasks(task.job_id)))
        second.attach(task.job_id)
    assert "attached" not in kinds(s)
    _ref = takes.remote(1)
    assert s.wait(PATIENCE).reason == "catch"

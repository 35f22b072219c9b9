"""Crashes are reported within 5 seconds."""

import os
import signal
import threading
import time

import pytest
from debuggees import double, gated, noted, notes, parent, relay
from debugging import assert_no_stop, at, event, kinds, line, result, within

import hopstep
from hopstep.debug import MachineLost, StillWaiting
from support import PATIENCE, eventually, launch, stop_in

both_ways = pytest.mark.parametrize("harm", ["kill", "freeze"])


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=5, node="n0")


@hopstep.remote
def tells_its_pid():
    pid = os.getpid()
    return "done"  # @tells_its_pid


@both_ways
def test_a_paused_tasks_machine_is_lost(s, cluster, harm):
    s.break_at("double")
    ref = launch(s, parent.options(node="n1"), 21, "n2")
    stop = s.wait(PATIENCE)
    with within(5):
        getattr(cluster, harm)("n2")
        lost = event(s, "machine_lost")
    assert (lost.task_id, lost.node) == (stop.task_id, "n2")
    for use in (stop.locals, stop.backtrace, stop.next, stop.into, stop.follow, stop.resume):
        with pytest.raises(MachineLost):
            use()

    retry = s.wait(PATIENCE)
    assert (retry.task_id, retry.attempt) == (stop.task_id, 2)
    assert kinds(s) == ["machine_lost", "retrying", "breakpoints_kept"]
    retry.resume()
    assert result(ref) == 43


@pytest.mark.parametrize("use", ["locals", "backtrace", "resume", "next"])
def test_using_a_stop_whose_machine_has_just_gone_silent(s, cluster, use):
    _, stop = stop_in(s, "double", double.options(node="n2"), 1)
    cluster.freeze("n2")
    with within(5), pytest.raises(MachineLost):
        getattr(stop, use)()


def test_a_paused_tasks_worker_dies(s):
    ref, stop = stop_in(s, at("tells_its_pid", __file__), tells_its_pid)
    os.kill(int(stop.eval("pid")), signal.SIGKILL)
    with within(5):
        event(s, "machine_lost")
    with pytest.raises(MachineLost):
        stop.next()
    assert result(ref) == "done"


def test_an_evicted_machine_never_runs_its_old_attempt(s, cluster, log):
    ref, stop = stop_in(s, at("noted"), noted.options(node="n2"), log, 4)
    cluster.freeze("n2")
    with pytest.raises(MachineLost):
        stop.resume()
    assert result(ref) == 8
    cluster.thaw("n2")
    time.sleep(1)
    s.detach()
    time.sleep(2)
    assert notes(log) == ["began", "began", "ended"]


def test_a_short_stall_is_not_a_death(s, cluster):
    ref, stop = stop_in(s, "double", double.options(node="n2"), 1)
    cluster.freeze("n2")
    time.sleep(0.5)
    cluster.thaw("n2")
    stop.resume()
    assert (result(ref), s.events()) == (2, [])


@both_ways
@pytest.mark.parametrize("timeout", [0.5, 5])
def test_the_childs_machine_is_lost_during_into(s, cluster, harm, timeout):
    ref, stop = stop_in(s, at("parent_launch"), parent.options(node="n1"), 21, "n2")
    cluster.freeze("n2")
    with within(5):
        if harm == "kill":
            threading.Timer(0.2, cluster.kill, ["n2"]).start()
        with pytest.raises(MachineLost, match="n2"):
            stop.into(timeout=timeout)
    assert result(ref) == 43
    assert_no_stop(s)


@hopstep.remote
def only_reader():
    """Its retry launches nothing, or that might adopt the child before the step begins."""
    if hopstep.current().attempt > 1:
        time.sleep(PATIENCE)
    return hopstep.get(double.options(node="n2").remote(21))


@pytest.mark.parametrize(
    ("harm", "reader", "args"),
    [("kill", only_reader, ()), ("freeze", parent, (21, "n2"))],
    ids=["kill", "freeze"],
)
def test_the_readers_machine_is_lost_during_follow(s, cluster, harm, reader, args):
    _, stop = stop_in(s, "double", reader.options(node="n1"), *args)
    with within(5), pytest.raises(MachineLost, match="n1"):
        getattr(cluster, harm)("n1")
        stop.follow()


def test_a_follow_that_races_an_adoption_fails_or_lands_in_the_retry(s, cluster):
    ref, stop = stop_in(s, "double", parent.options(node="n1"), 21, "n2")
    parent_id = stop.parent_id
    with within(5):
        cluster.kill("n1")
        try:
            reader = stop.follow()
        except MachineLost as error:
            assert "n1" in str(error)
        else:
            assert (reader.task_id, reader.attempt) == (parent_id, 2)
            assert reader.line == line("parent_get")
    s.detach()
    assert result(ref) == 43


@both_ways
def test_an_armed_step_fails_when_its_machine_is_lost(s, cluster, gate, harm):
    _, stop = stop_in(s, "gated", relay.options(node="n1"), ["n2"], gated, gate, 1)
    with pytest.raises(StillWaiting):
        stop.follow(timeout=0.1)
    with within(5), pytest.raises(MachineLost, match="n2"):
        getattr(cluster, harm)("n2")
        s.wait(timeout=1)


def test_errors_need_no_control_group(s, cluster):
    _, stop = stop_in(s, at("parent_launch"), parent.options(node="n1"), 21, "n2")
    cluster.freeze("n2", "n3", "n4")
    with within(5), pytest.raises(MachineLost):
        stop.into()


def test_stepping_goes_on_without_a_control_group(s, cluster):
    ref, stop = stop_in(s, at("parent_launch"), parent.options(node="n1"), 21, "n0")
    cluster.kill("n2", "n3", "n4")
    time.sleep(4)
    stop.into().follow().resume()
    assert result(ref) == 43


def test_detach_does_not_wait_for_a_silent_machine(s, cluster):
    ref, _ = stop_in(s, "double", double.options(node="n2"), 1)
    cluster.freeze("n2")
    with within(5):
        s.detach()
    assert result(ref) == 2


@both_ways
def test_the_sessions_own_node_is_the_paused_tasks(s, cluster, harm):
    s.break_at("double")
    ref = launch(s, parent.options(node="n1"), 21, "n0")
    stop = s.wait(PATIENCE)
    with within(5), pytest.raises(MachineLost):
        getattr(cluster, harm)("n0")
        stop.next()
    s.wait(PATIENCE).follow().resume()
    assert result(ref) == 43


@both_ways
def test_a_step_survives_the_loss_of_the_sessions_own_node(s, cluster, harm):
    ref, stop = stop_in(s, at("parent_launch"), parent.options(node="n1"), 21, "n2")
    getattr(cluster, harm)("n0")
    stop.into().follow().resume()
    assert (result(ref), s.events()) == (43, [])


def test_a_task_with_no_retries_left_drops_its_breakpoints(s, cluster):
    ref, _ = stop_in(s, "double", double.options(node="n2", max_retries=0), 1)
    cluster.kill("n2")
    event(s, "breakpoints_dropped")
    assert kinds(s) == ["machine_lost", "breakpoints_dropped"]
    with pytest.raises(hopstep.exceptions.WorkerCrashedError):
        result(ref)


def test_a_follow_names_the_readers_machine_that_was_lost_before_it(s, cluster):
    _, stop = stop_in(s, "double", parent.options(node="n1", max_retries=0), 21, "n2")
    cluster.kill("n1")
    eventually(lambda: "n1" not in hopstep.nodes())
    with pytest.raises(MachineLost, match="n1"):
        stop.follow()

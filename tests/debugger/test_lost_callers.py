"""What a paused task, or a step from it, makes of the loss of a task above it."""

import os
import signal

import pytest
from debugging import event, result

import hopstep
from hopstep.debug import MachineLost, StillWaiting, TaskFinished
from hopstep.exceptions import TaskCancelledError
from support import PATIENCE, eventually, launch, stop_in
from traces import lines, note, until


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(3, 2, node="n0")


def crash(pids):
    os.kill(int(lines(pids)[0]), signal.SIGKILL)
    eventually(lambda: len(lines(pids)) == 2, PATIENCE, "the retry")


@hopstep.remote(node="n0", num_cpus=0)
def write(folder):
    until((folder / "go").exists)
    note(folder / "rows")


def test_a_cancel_outlasts_the_parent_that_returned_the_ref(s, cluster, tmp_path):
    @hopstep.remote(node="n2")
    def charge():
        breakpoint()
        note(tmp_path / "charged")

    @hopstep.remote(node="n1")
    def order():
        ref = charge.remote()
        until((tmp_path / "go").exists)
        hopstep.cancel(ref)
        return ref

    top = launch(s, order)
    stop = s.wait(PATIENCE)
    note(tmp_path / "go")
    ref = result(top)
    event(s, "cancel_waits")
    cluster.kill("n1")
    event(s, "adopted")
    stop.resume()
    with pytest.raises(TaskCancelledError):
        result(ref)
    assert not (tmp_path / "charged").exists()


def test_a_step_that_reads_a_lost_ref_fails_once_the_retry_has_made_another_call(s, tmp_path):
    @hopstep.remote(node="n2")
    def report(writers, attempt):
        hopstep.get(writers)
        return attempt

    @hopstep.remote(node="n1")
    def top():
        note(tmp_path / "pids", os.getpid())
        return hopstep.get(report.remote([write.remote(tmp_path)], hopstep.current().attempt))

    ref, stop = stop_in(s, "report", top)
    crash(tmp_path / "pids")
    event(s, "relaunched")
    with pytest.raises(MachineLost):
        stop.next(timeout=10)
    note(tmp_path / "go")
    assert result(ref) == 2


def test_a_follow_fails_if_only_a_replaced_parents_result_has_the_ref(s, tmp_path):
    @hopstep.remote
    def leaf(attempt):
        return attempt

    @hopstep.remote
    def parent(attempt):
        ref = leaf.remote(attempt)
        until((tmp_path / "followed").exists)
        return ref

    @hopstep.remote
    def top():
        note(tmp_path / "pids", os.getpid())
        attempt = hopstep.current().attempt
        until(lambda: attempt == 1 or (tmp_path / "go").exists())
        return hopstep.get(hopstep.get(parent.remote(attempt)))

    ref, stop = stop_in(s, "leaf", top)
    crash(tmp_path / "pids")
    with pytest.raises(StillWaiting):
        stop.follow(timeout=0.5)
    note(tmp_path / "followed")
    with pytest.raises(MachineLost, match="no retry"):
        s.wait(10)
    note(tmp_path / "go")
    assert result(ref) == 2


def test_a_follow_fails_if_a_retry_adopts_the_result_after_the_tasks_end(s, tmp_path):
    @hopstep.remote
    def leaf():
        return hopstep.current().task_id

    @hopstep.remote
    def parent(attempt):
        ref = leaf.remote()
        hopstep.wait([ref])
        note(tmp_path / "ended")
        until(lambda: attempt > 1)
        return hopstep.get(ref)

    @hopstep.remote
    def top():
        note(tmp_path / "pids", os.getpid())
        return hopstep.get(parent.remote(hopstep.current().attempt))

    ref, stop = stop_in(s, "leaf", top)
    with pytest.raises(StillWaiting):
        stop.follow(timeout=0)
    assert until((tmp_path / "ended").exists)
    crash(tmp_path / "pids")
    with pytest.raises(MachineLost, match="taken the result over"):
        s.wait(PATIENCE)
    assert result(ref) == stop.task_id


def test_a_follow_does_not_wait_for_a_replaced_parent_that_reads_a_lost_ref(s, tmp_path):
    @hopstep.remote
    def leaf(attempt):
        return attempt

    @hopstep.remote
    def parent(refs, attempt):
        ref = leaf.remote(attempt)
        note(tmp_path / "parents")
        return hopstep.get(refs[0]) * hopstep.get(ref)

    @hopstep.remote
    def top():
        note(tmp_path / "pids", os.getpid())
        rate = hopstep.remote(num_cpus=0)(lambda: until((tmp_path / "go").exists)).remote()
        return hopstep.get(parent.remote([rate], hopstep.current().attempt))

    ref, stop = stop_in(s, "leaf", top)
    crash(tmp_path / "pids")
    assert until(lambda: len(lines(tmp_path / "parents")) == 2)
    note(tmp_path / "go")
    with pytest.raises((MachineLost, TaskFinished)):
        stop.follow(timeout=10)
    assert result(ref) == 2


def test_a_task_below_a_lost_parent_with_no_retries_is_an_orphan(s, tmp_path):
    @hopstep.remote
    def leaf():
        return 1

    @hopstep.remote(max_retries=0)
    def top():
        note(tmp_path / "pids", os.getpid())
        return hopstep.get(leaf.remote())

    _, stop = stop_in(s, "leaf", top)
    os.kill(int(lines(tmp_path / "pids")[0]), signal.SIGKILL)
    assert event(s, "orphaned").task_id == stop.task_id


def test_an_adopted_tasks_child_waits_for_the_retrys_ref(s, tmp_path):
    @hopstep.remote(node="n2")
    def count(writers):
        note(tmp_path / "waiting")
        hopstep.wait(writers)
        return (tmp_path / "rows").exists()

    @hopstep.remote(node="n2")
    def report(writers):
        ref = count.remote(writers)
        breakpoint()
        return hopstep.get(ref)

    @hopstep.remote(node="n1")
    def top():
        note(tmp_path / "pids", os.getpid())
        return hopstep.get(report.remote([write.remote(tmp_path)]))

    ref = launch(s, top)
    stop = s.wait(PATIENCE)
    assert until((tmp_path / "waiting").exists)
    crash(tmp_path / "pids")
    event(s, "adopted")
    note(tmp_path / "go")
    stop.resume()
    assert result(ref)

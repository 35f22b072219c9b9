"""Cancelling reaches a paused task whose parent is lost, and that no retry has adopted."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from debuggees import await_file, note, noted, notes, relay
from debugging import at, event, result

import hopstep
from hopstep.debug import Session
from hopstep.exceptions import TaskCancelledError, WorkerCrashedError
from support import PATIENCE, eventually, stop_in


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=4, node="n0")


@hopstep.remote
def never_relaunches(gate, log, nodes):
    if hopstep.current().attempt > 1:
        note(log, "retried")
        await_file(gate)
    note(gate.with_name("pid"), os.getpid())
    return hopstep.get(relay.options(node=nodes[0]).remote(nodes[1:], noted, log, 4))


@hopstep.remote
def outlives_its_child(gate, log):
    with pytest.raises(WorkerCrashedError):
        hopstep.get(relay.options(node="n1", max_retries=0).remote(["n3"], noted, log, 4))
    note(log, "retried")
    await_file(gate)


def assert_ends_at_the_resume(s, ref, stop, log):
    with pytest.raises(TaskCancelledError):
        result(ref)
    assert event(s, "cancel_waits").task_id == stop.task_id
    assert stop.eval("x") == "4"
    stop.resume()
    time.sleep(1)
    assert "ended" not in notes(log)


@pytest.mark.parametrize("loss", ["machine", "worker"])
def test_cancelling_a_retry_reaches_what_it_has_yet_to_adopt(s, cluster, gate, log, loss):
    top = never_relaunches.options(node="n1")
    ref, stop = stop_in(s, at("noted"), top, gate, log, ["n2", "n3"])
    if loss == "machine":
        cluster.kill("n1")
    else:
        os.kill(int(notes(gate.with_name("pid"))[0]), signal.SIGKILL)
    eventually(lambda: "retried" in notes(log))
    hopstep.cancel(ref)
    assert_ends_at_the_resume(s, ref, stop, log)


def test_a_cancellation_outlasts_the_silent_machine_that_it_was_sent_to(s, cluster, log):
    ref, stop = stop_in(s, at("noted"), relay.options(node="n1"), ["n3"], noted, log, 4)
    cluster.freeze("n1")
    hopstep.cancel(ref)
    assert_ends_at_the_resume(s, ref, stop, log)


def test_cancelling_a_job_reaches_a_task_whose_parent_has_failed_for_good(s, cluster, gate, log):
    ref, stop = stop_in(s, at("noted"), outlives_its_child.options(node="n2"), gate, log)
    cluster.kill("n1")
    eventually(lambda: "retried" in notes(log))
    hopstep.cancel(ref)
    assert_ends_at_the_resume(s, ref, stop, log)


def test_cancelling_a_paused_saved_job_outlasts_its_silent_owner(cluster, log):
    with Session(node="n3") as s:
        s.break_at(at("noted"))
        with s.marking():
            job = hopstep.submit(noted.options(node="n2"), log, 4)
        stop = s.wait(PATIENCE)
        cluster.freeze("n0")
        assert ThreadPoolExecutor().submit(job.cancel).result(PATIENCE)
        with pytest.raises(TaskCancelledError):
            job.result(PATIENCE)
        assert event(s, "cancel_waits").task_id == stop.task_id

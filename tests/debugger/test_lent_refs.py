"""A paused task that has passed on a ref with no value yet is adopted, and runs once."""

import os
import signal
import uuid

import pytest
from debuggees import await_file, note, notes
from debugging import at, event, result

import hopstep
from support import PATIENCE, launch


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=4, node="n0")


@hopstep.remote(node="n3", num_cpus=0)
def draws(gate):
    await_file(gate)
    return uuid.uuid4().hex


@hopstep.remote(node="n3", max_retries=0)
def takes(value):
    return value


@hopstep.remote(node="n3", max_retries=0)
def counts(boxed):
    return len(boxed)


@hopstep.remote(node="n3", max_retries=0)
def unboxes(boxed, depth=0):
    return hopstep.get(unboxes.remote(boxed, depth - 1) if depth else boxed[0])


# Each gives a ref to the value.
WAYS = {
    "unread": lambda boxed: hopstep.get(counts.remote(boxed)) and boxed[0],
    "argument": lambda boxed: takes.remote(takes.remote(boxed[0])),
    "in a list": lambda boxed: unboxes.remote(boxed),
    "grandchild": lambda boxed: unboxes.remote(boxed, 1),
}


@hopstep.remote(node="n2", max_retries=0)
def lends(log, boxed, way):
    note(log, "began")
    ref = WAYS[way](boxed)
    return hopstep.get(ref)  # @lends


@hopstep.remote(node="n1")
def compares(gate, log, pids, way):
    note(pids, os.getpid())
    drawn = draws.remote(gate)
    return hopstep.get([drawn, lends.remote(log, [drawn], way)])


def adopted(s, cluster, gate, log, way, lost):
    pids = log.with_name("pids")
    point = s.break_at(at("lends", __file__))
    ref = launch(s, compares, gate, log, pids, way)
    stop = s.wait(PATIENCE)
    point.remove()
    if lost == "machine":
        cluster.kill("n1")
    else:
        os.kill(int(notes(pids)[0]), signal.SIGKILL)
    event(s, "adopted")
    return ref, stop


@pytest.mark.parametrize("lost", ["machine", "worker"])
@pytest.mark.parametrize("way", WAYS)
def test_a_paused_task_that_passed_on_a_pending_ref_runs_once(s, cluster, gate, log, way, lost):
    ref, stop = adopted(s, cluster, gate, log, way, lost)
    s.detach() if lost == "worker" else stop.resume()
    gate.touch()
    mine, theirs = result(ref)
    assert (theirs, notes(log)) == (mine, ["began"])


def test_a_ref_that_an_adopted_task_only_passed_on_can_be_followed(s, cluster, gate, log):
    _, stop = adopted(s, cluster, gate, log, "unread", "worker")
    gate.touch()
    reader = stop.follow("ref", timeout=PATIENCE)
    assert (reader.task_id, reader.reason) == (stop.task_id, "follow")

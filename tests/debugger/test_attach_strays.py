"""Tasks whose parents have ended, which an attach finds by asking every node."""

import time

import pytest
from debuggees import (
    await_file,
    gated,
    gated_noted,
    nap,
    note,
    notes,
)
from debugging import at, result, running_task, within

import hopstep
from hopstep.debug import JobTaken, Session, TaskFinished
from support import PATIENCE, eventually, launch


@hopstep.remote
def leaves_a_child(gate):
    return [gated.options(node="n2").remote(gate, 1)]


def test_a_task_whose_parent_has_ended_is_listed_where_it_runs(s, gate):
    s.break_at("gated")
    _boxed = result(launch(s, leaves_a_child.options(node="n1"), gate))
    [task] = s.tasks(s.wait(PATIENCE).job_id)
    assert (task.function, task.node, task.state) == ("gated", "n2", "paused")


@hopstep.remote
def hands_on(how, task, *args):
    """Ends at once, and leaves `task` running on another node."""
    ref = task.options(node="n2").remote(*args)
    return [ref] if how == "returns" else None


@hopstep.remote
def outlives_its_child(how, gate, log):
    """Waits for its grandchild through a file, so only its place in the tree stops its timeout."""
    _kept = hopstep.get(hands_on.options(node="n1").remote(how, starts_and_leaves, gate, log))
    note(log, "returned")
    while "ended" not in notes(log):
        time.sleep(0.01)


@hopstep.remote
def starts_and_leaves(gate, log):
    _ref = gated_noted.options(node="n3").remote(gate, log, 1)
    while "ended" not in notes(log):
        time.sleep(0.01)


@pytest.mark.parametrize("how", ["returns", "drops"])
@pytest.mark.parametrize("marked", [False, True])
def test_a_task_whose_parent_has_ended_stops_and_holds_its_ancestors(s, gate, log, how, marked):
    # Four processes start in turn, which on a busy machine would use up the timeout.
    rehearsal = outlives_its_child.options(node="n0").remote(
        how, gate.parent, log.with_name("first")
    )
    result(rehearsal)
    top = outlives_its_child.options(node="n0", timeout=4, max_retries=0)
    ref = launch(s, top, how, gate, log) if marked else top.remote(how, gate, log)
    eventually(lambda: set(notes(log)) == {"began", "returned"})
    task = running_task(s, "gated_noted")
    if not marked:
        s.attach(task.job_id)
    s.break_at(at("gated_noted"))
    gate.touch()
    stop = s.wait(PATIENCE)
    assert stop.task_id == task.task_id
    time.sleep(4.5)
    stop.resume()
    assert result(ref) is None


@hopstep.remote
def races_when_told(gate, log):
    note(log, hopstep.current().job_id)
    await_file(gate)
    quick, slow = nap.remote(0.05, "quick"), nap.remote(2.0, "slow")  # @races
    (first,), _ = hopstep.wait([quick, slow])
    note(log, hopstep.get(first))


def test_a_job_lasts_until_its_last_task_ends(s, gate, log):
    result(hands_on.options(node="n1").remote("drops", races_when_told, gate, log))
    [job] = eventually(lambda: notes(log))
    assert [task.function for task in s.tasks(job)] == ["races_when_told"]
    s.attach(job)
    with Session() as second, pytest.raises(JobTaken, match=s.id):
        second.attach(job)
    s.break_at(at("nap"), "x == 'quick'")
    gate.touch()
    stop = s.wait(PATIENCE)
    time.sleep(3)
    stop.resume()
    eventually(lambda: notes(log)[1:])
    assert notes(log)[1:] == ["quick"]
    eventually(lambda: s.tasks(job) == [])
    with pytest.raises(TaskFinished):
        s.attach(job)


@hopstep.remote
def hops(gate, log, count):
    """Each task launches the next on another node, and ends."""
    if count == 0:
        note(log, hopstep.current().job_id)
    if not gate.exists():  # @hops
        hops.options(node=f"n{count % 4}").remote(gate, log, count + 1)


def test_attach_catches_up_with_a_job_that_hops_between_nodes(s, gate, log):
    hops.remote(gate, log, 0)
    [job] = eventually(lambda: notes(log))
    s.break_at(at("hops", __file__))
    s.attach(job)
    assert s.wait(PATIENCE).job_id == job


def test_a_frozen_node_does_not_hang_an_attach(make_cluster, gate, log):
    cluster = make_cluster(4, node="n0")
    result(hands_on.options(node="n1").remote("drops", races_when_told, gate, log))
    [job] = eventually(lambda: notes(log))
    with Session(node="n0") as s:
        s.break_at(at("races", __file__))
        cluster.freeze("n3")
        with within(5):
            s.attach(job)
        gate.touch()
        assert s.wait(PATIENCE).job_id == job

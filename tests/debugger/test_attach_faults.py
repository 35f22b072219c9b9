"""A task that is paused in an attached job is not run twice when its callers are lost."""

import threading

import pytest
from debuggees import await_file, double, note, notes, relay
from debugging import at, result, running_task, within

import hopstep
from hopstep.debug import MachineLost, Session
from support import PATIENCE, eventually, stop_in


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(5, node="n0")


@pytest.fixture
def s(cluster):
    with Session(node="n0") as session:
        yield session


@hopstep.remote
def draws(gate, log):
    """Equal calls of it give different results."""
    me = hopstep.current().task_id
    note(log, me)
    await_file(gate)
    return me  # @draws


@hopstep.remote
def hands_on(how, gate, log):
    ref = draws.options(node="n3").remote(gate, log)
    return ref if how == "returns" else None


@hopstep.remote
def collects(how, count, gate, log, done):
    refs = hopstep.get([hands_on.options(node="n2").remote(how, gate, log) for _ in range(count)])
    note(done, "handed")
    if how == "returns":
        return hopstep.get(refs)
    eventually(lambda: "go" in notes(done), 60)


@pytest.mark.parametrize(
    ("how", "count", "paused"),
    [("returns", 1, 1), ("returns", 2, 2), ("returns", 2, 1), ("drops", 1, 1)],
)
def test_a_task_whose_parent_ended_before_the_attach_is_adopted_once(
    cluster, s, gate, log, tmp_path, how, count, paused
):
    done = tmp_path / "done"
    ref = collects.options(node="n1").remote(how, count, gate, log, done)
    eventually(lambda: len(notes(log)) == count and notes(done))
    s.attach(running_task(s, "draws").job_id)
    point = s.break_at(at("draws", __file__), f"me in {notes(log)[:paused]}")
    gate.touch()
    stops = [s.wait(PATIENCE) for _ in range(paused)]
    point.remove()
    cluster.kill("n1")
    eventually(lambda: sum(each.kind == "adopted" for each in s.events()) == paused)
    s.resume_all()
    note(done, "go")
    values = result(ref)
    assert len(notes(log)) == 2 * count - paused
    if how == "returns":
        assert len(set(values)) == count and {stop.task_id for stop in stops} <= set(values)


@hopstep.remote
def reads(boxed, log):
    note(log, "began")
    return hopstep.get(boxed[0])


def test_follow_does_not_land_below_a_machine_that_is_lost_before_the_attach(cluster, s, log):
    ref, stop = stop_in(s, "double", double.options(node="n3"), 1)
    reader = relay.options(node="n4").remote(["n1", "n2"], reads, [ref], log)
    eventually(lambda: notes(log))
    cluster.freeze("n1")
    with within(5), pytest.raises(MachineLost, match="launched"):
        stop.follow(timeout=PATIENCE)
    assert s.stops() == []
    assert result(reader) == 2


def test_follow_lands_below_a_machine_that_was_only_silent(cluster, s, log):
    ref, stop = stop_in(s, "double", double.options(node="n3"), 1)
    reader = relay.options(node="n4").remote(["n1", "n2"], reads, [ref], log)
    eventually(lambda: notes(log))
    cluster.freeze("n1")
    thaw = threading.Timer(1.5, cluster.thaw, ["n1"])
    thaw.start()
    landing = stop.follow(timeout=PATIENCE)
    thaw.join()
    assert [frame.function for frame in landing.backtrace()[:2]] == ["reads", "relay"]
    landing.resume()
    assert (result(reader), notes(log)) == (2, ["began"])

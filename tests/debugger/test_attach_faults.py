"""A task that is paused in an attached job is not run twice when its callers are lost."""

import threading
import uuid

import pytest
from debuggees import await_file, double, note, notes, relay
from debugging import at, event, kinds, result, running_task, within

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


@hopstep.remote(node="n4")
def names(letter, is_random):
    return letter + (uuid.uuid4().hex if is_random else "")


@hopstep.remote(node="n4")
def unboxes(boxed):
    return hopstep.get(boxed[0])


@hopstep.remote(node="n3")
def uses(boxed, how, gate, log):
    value = hopstep.get(unboxes.remote(boxed) if how == "in a child" else boxed[0])
    note(log, value[0])
    await_file(gate)
    return value  # @uses


@hopstep.remote(node="n4")
def names_in_a_box(*args):
    return [hopstep.put(hopstep.get(names.remote(*args)))]


@hopstep.remote(node="n2")
def passes_on(boxed, *args):
    return hopstep.get(uses.remote(boxed, *args))


@hopstep.remote(node="n2")
def boxes(how, is_random, gate, log):
    """Its launches differ only in their refs, whose calls have ended."""
    if how == "a child's put":
        refs = [hopstep.get(names_in_a_box.remote(letter, is_random))[0] for letter in "ab"]
    else:
        refs = [names.remote(letter, is_random) for letter in "ab"]
    mine = hopstep.get(refs)
    user = passes_on if how == "passed on" else uses
    theirs = [user.remote([ref], how, gate, log) for ref in refs]
    return mine, theirs if how == "returned" else hopstep.get(theirs)


@hopstep.remote(node="n1")
def calls_boxes(how, *args):
    mine, theirs = hopstep.get(boxes.remote(how, *args))
    return mine, hopstep.get(theirs) if how == "returned" else theirs


@pytest.mark.parametrize("how", ["itself", "in a child", "passed on", "returned", "a child's put"])
@pytest.mark.parametrize("is_random", [False, True], ids=["fixed", "random"])
def test_a_task_that_got_a_ref_before_the_attach_is_adopted(cluster, s, gate, log, how, is_random):
    ref = calls_boxes.remote(how, is_random, gate, log)
    eventually(lambda: len(notes(log)) == 2)
    s.attach(running_task(s, "uses").job_id)
    point = s.break_at(at("uses", __file__), "value[0] == 'b'")
    gate.touch()
    stop = s.wait(PATIENCE)
    point.remove()
    cluster.kill("n1" if how == "returned" else "n2")
    fate = "relaunched" if is_random else "adopted"
    assert event(s, fate).task_id == stop.task_id
    assert notes(log).count("b") == 1
    stop.resume()
    mine, theirs = result(ref)
    assert mine == theirs
    assert notes(log).count("b") == (2 if is_random else 1)
    assert {"adopted", "orphaned", "relaunched"} & set(kinds(s)) == {fate}


@hopstep.remote(node="n2")
def hands_on_twice(gate, log):
    return hands_on.options(node="n4").remote("returns", gate, log)


@pytest.mark.parametrize("depth", [1, 2])
def test_a_task_that_a_saved_job_had_returned_outlives_the_jobs_owner(cluster, s, gate, log, depth):
    if depth == 1:
        job = hopstep.submit(hands_on.options(node="n2"), "returns", gate, log)
    else:
        job = hopstep.submit(hands_on_twice, gate, log)
    eventually(lambda: notes(log) and [task.function for task in s.tasks(job.id)] == ["draws"])
    s.attach(job.id)
    s.break_at(at("draws", __file__))
    gate.touch()
    stop = s.wait(PATIENCE)
    cluster.kill("n0")
    assert event(s, "adopted").task_id == stop.task_id
    stop.resume()
    value = job.result(timeout=PATIENCE)
    for _ in range(depth):
        value = result(value)
    assert [value] == notes(log) == [stop.task_id]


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

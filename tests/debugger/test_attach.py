"""Attaching to running jobs, catching live traffic, and listing what runs."""

import ctypes
import sys
import time

import pytest
from debuggees import (
    await_file,
    double,
    gated,
    note,
    notes,
    parent,
    relay,
    triple,
)
from debugging import assert_no_stop, at, event, line, result, running_task

import hopstep
from hopstep.debug import JobTaken, Session, TaskFinished
from support import PATIENCE, eventually, launch


@hopstep.remote
def reads_twice(gate, log):
    ref = double.remote(1)
    first = hopstep.get(ref)
    log.touch()
    await_file(gate)
    return first + hopstep.get(ref)  # @reads_twice


@hopstep.remote
def launches_late(gate):
    await_file(gate)
    return hopstep.get(parent.remote(1))


@hopstep.remote
def price(order):
    return hopstep.get(double.remote(order["km"]))


def test_attach_reaches_running_tasks_and_holds_their_callers(s, gate):
    top = relay.options(node="n0", timeout=4, max_retries=0)
    ref = top.remote(["n1", "n2"], gated, gate, 7, timeout=4, max_retries=0)
    task = running_task(s, "gated")
    s.attach(task.job_id)
    s.break_at(at("gated_return"))
    gate.touch()
    stop = s.wait()
    assert (stop.task_id, stop.line) == (task.task_id, line("gated_return"))
    hops = [(frame.function, frame.node) for frame in stop.backtrace()]
    assert hops[:3] == [("gated", "n2"), ("relay", "n1"), ("relay", "n0")]
    time.sleep(4.5)
    reader = stop.follow()
    assert (reader.node, reader.line) == ("n1", line("relay_get"))
    reader.resume()
    assert result(ref) == 7


def test_attach_covers_what_the_job_launches_later_and_no_other_job(s, gate):
    ref = launches_late.remote(gate)
    job_id = running_task(s, "launches_late").job_id
    s.break_at("double")
    s.attach(job_id)
    s.attach(job_id)
    assert result(parent.remote(5)) == 11
    gate.touch()
    stop = s.wait()
    assert stop.job_id == job_id
    stop.resume()
    assert result(ref) == 3


def test_a_result_that_was_read_before_the_attach_cannot_be_followed(s, gate, log):
    ref = reads_twice.remote(gate, log)
    eventually(log.exists)
    s.attach(running_task(s, "reads_twice").job_id)
    s.break_at(at("reads_twice", __file__))
    gate.touch()
    stop = s.wait()
    with pytest.raises(TaskFinished):
        stop.follow("ref")
    stop.resume()
    assert result(ref) == 4


def test_a_second_session_is_told_who_has_the_job_until_the_first_detaches(s, gate):
    ref = launch(s, gated, gate, 1)
    job_id = running_task(s, "gated").job_id
    with Session() as second:
        with pytest.raises(JobTaken, match=s.id):
            second.attach(job_id)
        s.detach()
        second.attach(job_id)
        second.break_at(at("gated_return"))
        gate.touch()
        assert second.wait().job_id == job_id
    assert result(ref) == 1


def test_attaching_to_a_job_that_has_ended(s, gate):
    ref = gated.remote(gate, 1)
    job_id = running_task(s, "gated").job_id
    gate.touch()
    result(ref)
    with pytest.raises(TaskFinished):
        s.attach(job_id)


def test_attaching_to_what_is_no_job(s):
    with pytest.raises(ValueError, match="not an id"):
        s.attach("order-17")
    for unknown in ["8000000000000001-1", "4000000000000001-1", "0000000000000001-1"]:
        with pytest.raises(TaskFinished):
            s.attach(unknown)


def test_attaches_to_a_saved_job(s, gate):
    job = hopstep.submit(launches_late, gate)
    s.break_at("double")
    s.attach(job.id)
    gate.touch()
    stop = s.wait(PATIENCE)
    assert stop.job_id == job.id
    stop.resume()
    assert job.result(PATIENCE) == 3
    with pytest.raises(TaskFinished):
        s.attach(job.id)


def test_a_saved_job_can_be_marked(s):
    s.break_at("double")
    with s.marking():
        job = hopstep.submit(parent, 1)
    assert s.wait(PATIENCE).follow().task_id == job.id
    s.detach()
    assert job.result(PATIENCE) == 3


def test_catch_takes_exactly_as_many_as_asked_with_what_they_launch(s):
    s.catch("price", "order['lane'] == 'X'", count=2)
    refs = [price.remote({"lane": "XY"[km % 2], "km": km}) for km in range(40)]
    stops = [s.wait(PATIENCE), s.wait(PATIENCE)]
    assert {(stop.reason, stop.eval("order['lane']")) for stop in stops} == {("catch", "'X'")}
    eventually(lambda: len(hopstep.wait(refs, num_returns=40, timeout=0)[0]) == 38)
    assert s.catches() == []
    assert_no_stop(s)

    assert stops[0].into().function == "double"
    s.resume_all()
    assert result(refs) == [2 * km for km in range(40)]


def test_a_match_that_one_catch_turns_down_goes_to_another(s):
    with Session() as second:
        for _ in range(5):
            s.catch("double", count=3)
            second.catch("double", count=3)
            refs = [double.remote(x) for x in range(6)]
            stops = [each.wait(PATIENCE) for each in (s, second) for _ in range(3)]
            for stop in stops:
                stop.resume()
            assert result(refs) == [2 * x for x in range(6)]


def test_the_callers_of_a_caught_task_wait_and_are_not_debugged(s):
    s.catch("double")
    s.break_at(at("parent_return"))
    ref = parent.options(timeout=2, max_retries=0).remote(1)
    stop = s.wait(PATIENCE)
    assert [frame.function for frame in stop.backtrace()[:2]] == ["double", "parent"]
    time.sleep(3)
    stop.resume()
    assert result(ref) == 3


def test_a_catch_expires_or_is_removed(s):
    s.catch("double", expires=0.1)
    s.catch("triple").remove()
    event(s, "catch_ended")
    assert result([double.remote(1), triple.remote(1)]) == [2, 3]


def test_a_catch_that_would_run_code_is_refused(s):
    with pytest.raises(ValueError, match="plain data"):
        s.catch("double", "__import__('os').getpid() > 0")


def test_lists_a_jobs_tree(s, gate):
    # The gate is no argument, as a long path would fill the listing.
    @hopstep.remote(name="gated")
    def gated(x):
        await_file(gate)

    ref = relay.options(node="n0").remote(["n1", "n2"], gated, 7)
    leaf = running_task(s, "gated")
    eventually(lambda: [task.state for task in s.tasks(leaf.job_id)].count("blocked") == 2)
    top, middle, _ = tasks = s.tasks(leaf.job_id)
    assert [(task.depth, task.node) for task in tasks] == [(0, "n0"), (1, "n1"), (2, "n2")]
    assert (top.waits_for, middle.parent_id) == ([middle.task_id], top.task_id)
    assert leaf.args == "7"
    assert [(job.job_id, job.state) for job in s.jobs()] == [(top.task_id, "blocked")]
    gate.touch()
    result(ref)
    assert s.tasks(leaf.job_id) == []


def test_a_session_is_listed_with_a_marked_job_that_has_not_stopped(s, gate):
    with s.marking():
        _ref = gated.remote(gate, 1)
    job = running_task(s, "gated").job_id
    assert [each.job_ids for each in s.sessions() if each.id == s.id] == [[job]]


def test_a_catch_with_a_misspelt_parameter_says_so_and_takes_nothing(s):
    s.catch("double", "xx == 2")
    assert result(double.remote(2)) == 4
    assert "double has no parameter xx" in event(s, "bad_condition").detail


def test_attaches_and_catches_are_logged_with_their_user(cluster, gate):
    _ref = gated.remote(gate, 1)
    log = cluster.data_dir("n1") / "node.log"
    with Session(node="n1") as s:
        job = running_task(s, "gated").job_id
        s.attach(job)
        s.catch("double")
        _caught = double.remote(1)
        s.wait(PATIENCE)
        for what in (f"attached to job {job}", "catch 1 took double"):
            entry = f'session {s.id} of "operator": "{what}'
            eventually(lambda entry=entry: entry in log.read_text())


@hopstep.remote
def touches(boxed, how, log):
    getattr(hopstep, how)(boxed)
    note(log, "touched")


@hopstep.remote
def waits_and_reads_later(boxed, gate, log):
    hopstep.wait(boxed)
    note(log, "waited")
    await_file(gate)
    (ref,) = boxed
    return hopstep.get(ref)  # @reads_later


@hopstep.remote
def shares(boxed, how, gate, log):
    """The value goes to two other nodes. One has given its copy up again before the attach."""
    boxed = boxed or [double.remote(1)]
    hopstep.get(touches.options(node="n3").remote(boxed, how, log))
    return hopstep.get(waits_and_reads_later.options(node="n2").remote(boxed, gate, log))


@pytest.mark.parametrize("owner", ["client", "node"])
@pytest.mark.parametrize("how", ["wait", "get"])
def test_a_wait_before_the_attach_is_not_a_read(s, gate, log, owner, how):
    boxed = [double.remote(1)] if owner == "client" else []
    ref = shares.options(node="n1").remote(boxed, how, gate, log)
    eventually(lambda: notes(log) == ["touched", "waited"])
    s.attach(running_task(s, "waits_and_reads_later").job_id)
    s.break_at(at("reads_later", __file__))
    gate.touch()
    stop = s.wait(PATIENCE)
    if how == "wait":
        assert stop.follow("ref").reason == "follow"
    else:
        with pytest.raises(TaskFinished, match="already been read"):
            stop.follow("ref")
    s.detach()
    assert result(ref) == 2


@hopstep.remote
def reads_a_copy(boxed, first, gate, log):
    first(boxed)
    note(log, "has a copy")
    await_file(gate)
    return hopstep.get(boxed[0])  # @reads_a_copy


@hopstep.remote
def lends(first, gate, log):
    ref = double.remote(1)
    reader = reads_a_copy.options(node="n2").remote([ref], first, gate, log)
    while "attached" not in notes(log):
        time.sleep(0.01)
    gate.touch()  # @lends
    return hopstep.get(reader)


@pytest.mark.parametrize("first", ["wait", "get"])
def test_follow_asks_those_who_got_a_copy_before_the_attach(s, gate, log, first):
    ref = lends.options(node="n1").remote(getattr(hopstep, first), gate, log)
    eventually(lambda: notes(log))
    s.attach(running_task(s, "lends").job_id)
    s.break_at(at("lends", __file__))
    note(log, "attached")
    stop = s.wait(PATIENCE)
    if first == "wait":
        reader = stop.follow("ref")
        assert (reader.node, reader.line) == ("n2", line("reads_a_copy", __file__))
    else:
        with pytest.raises(TaskFinished, match="already been read"):
            stop.follow("ref")
    s.detach()
    assert result(ref) == 2


@hopstep.remote
def hogs_the_lock(gate, log):
    """It keeps the interpreter's lock, so its tracer takes half a second over each message."""
    usual, access = sys.getswitchinterval(), ctypes.PyDLL(None).access
    sys.setswitchinterval(0.5)
    note(log, hopstep.current().job_id)
    while access(bytes(gate), 0):
        pass
    sys.setswitchinterval(usual)
    return 1  # @hogs_the_lock


def test_attach_returns_only_when_running_tasks_have_the_breakpoints(s, gate, log):
    s.break_at(at("hogs_the_lock", __file__))
    _ref = hogs_the_lock.remote(gate, log)
    [job] = eventually(lambda: notes(log))
    s.attach(job)
    gate.touch()
    assert s.wait(PATIENCE).job_id == job

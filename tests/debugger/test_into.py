"""Each rule of `into`."""

import asyncio
import os
import time
from dataclasses import dataclass, field
from typing import NamedTuple

import debuggees
import numpy as np
import pytest
from debuggees import await_file, double, fan, gated, noted, notes, parent, triple
from debugging import assert_no_stop, at, line, result

import hopstep
from hopstep.debug import AmbiguousTarget, Session, StillWaiting, TaskFinished
from support import PATIENCE, eventually, launch, stop_in


@hopstep.remote
def pair():
    refs = [double.remote(1), triple.remote(2)]  # @pair
    return hopstep.get(refs)  # @pair_get


def launch_and_wait(x):
    return hopstep.get(double.remote(x))


@hopstep.remote
def through_helper():
    return launch_and_wait(4)  # @through_helper


@hopstep.remote
def waits_between():
    return hopstep.get(triple.remote(launch_and_wait(1)))  # @waits_between


@hopstep.remote
def fan_noted(log):
    refs = [noted.remote(log, x) for x in range(3)]  # @fan_noted
    values = hopstep.get(refs)  # @fan_noted_get
    return values


@hopstep.remote
def has_earlier_child(gate, node=None):
    earlier = gated.options(node=node).remote(gate, 7)
    double_ref = double.remote(1)  # @has_earlier_child
    return hopstep.get([earlier, double_ref])


@hopstep.remote
def has_ended_child():
    ended = double.remote(1)
    hopstep.wait([ended])
    return hopstep.get(ended)  # @has_ended_child


@hopstep.remote
def shadows(gate):
    double = gated.remote(gate, 7)
    later = debuggees.double.remote(1)  # @shadows
    return hopstep.get([double, later])


@hopstep.remote
def slow_launcher(gate):
    return hopstep.get(double.remote(await_file(gate) or 5))  # @slow_launcher


@hopstep.remote
def lingers(gate):
    refs = [double.remote(1), await_file(gate), double.remote(2)]  # @lingers
    return hopstep.get(refs[::2])


@hopstep.remote
def slow_pair(gate):
    return hopstep.get([await_file(gate), double.remote(1), double.remote(2)][1:])  # @slow_pair


@hopstep.remote
def chains(gate):
    later = double.remote(gated.remote(gate, 7))
    return hopstep.get(later)  # @chains


@hopstep.remote(timeout=1.5, max_retries=0)
def hurried_pair():
    refs = [double.options(timeout=1.5, max_retries=0).remote(x) for x in (1, 2)]  # @hurried_pair
    return hopstep.get(refs, timeout=1.5)


def here(mark):
    return at(mark, __file__)


def test_lands_before_the_childs_first_statement_while_the_parent_runs_on(s):
    ref, stop = stop_in(s, at("parent_launch"), parent.options(node="n1"), 21, "n2")
    child = stop.into()
    assert (child.function, child.line, child.node) == ("double", line("double"), "n2")
    assert (child.reason, child.job_id, child.parent_id) == ("into", stop.job_id, stop.task_id)
    assert child.locals() == {"x": "21"}
    eventually(lambda: s.tasks(stop.job_id)[0].state == "blocked")
    child.resume()
    assert result(ref) == 43


@pytest.mark.parametrize(
    ("target", "function"),
    [("double", "double"), ("triple", "triple"), (0, "double"), (1, "triple")],
)
def test_picks_by_name_or_index(s, target, function):
    ref, stop = stop_in(s, here("pair"), pair)
    child = stop.into(target)
    assert child.function == function
    child.resume()
    assert result(ref) == [2, 6]
    assert_no_stop(s)


def test_finds_a_launch_in_a_called_function(s):
    ref, stop = stop_in(s, here("through_helper"), through_helper)
    child = stop.into()
    assert child.locals() == {"x": "4"}
    child.resume()
    assert result(ref) == 8


def test_goes_on_searching_after_the_line_waits_and_breakpoints_do_not_fire(s):
    ref, stop = stop_in(s, here("waits_between"), waits_between)
    s.break_at("launch_and_wait")
    child = stop.into("triple")
    assert child.locals() == {"x": "2"}
    child.resume()
    assert result(ref) == 6


def test_a_line_that_runs_for_a_second_settles_for_what_it_has_launched(s, gate):
    ref, stop = stop_in(s, here("lingers"), lingers, gate)
    child = stop.into("double", timeout=PATIENCE)
    assert child.locals() == {"x": "1"}
    child.resume()
    gate.touch()
    assert result(ref) == [2, 4]


@pytest.mark.parametrize("by", ["index", "task_id"])
def test_several_matches_stay_held_until_one_is_picked(s, log, by):
    ref, stop = stop_in(s, here("fan_noted"), fan_noted, str(log))
    with pytest.raises(AmbiguousTarget) as caught:
        stop.into("noted")
    candidates = caught.value.candidates
    assert [(c.index, c.function) for c in candidates] == [(i, "noted") for i in range(3)]
    assert stop.line == line("fan_noted_get", __file__)
    assert stop.eval("len(refs)") == "3"
    time.sleep(0.3)
    assert notes(log) == []

    child = stop.into(getattr(candidates[2], by))
    assert (child.task_id, child.eval("x")) == (candidates[2].task_id, "2")
    eventually(lambda: notes(log).count("ended") == 2)
    child.resume()
    assert result(ref) == [0, 2, 4]


def test_candidates_show_their_arguments(s):
    _, stop = stop_in(s, at("fan"), fan, 3)
    with pytest.raises(AmbiguousTarget, match=r"2: double\(.*2\)") as caught:
        stop.into()
    assert all(str(c.index) in c.args for c in caught.value.candidates)


@pytest.mark.parametrize("way_on", ["resume", "next"])
def test_any_other_step_or_a_resume_frees_the_candidates(s, way_on):
    ref, stop = stop_in(s, here("fan_noted"), fan_noted, os.devnull)
    with pytest.raises(AmbiguousTarget):
        stop.into()
    if way_on == "next":
        stop = stop.next()
        assert stop.eval("values") == "[0, 2, 4]"
    stop.resume()
    assert result(ref) == [0, 2, 4]


@pytest.mark.parametrize("target", ["no_such_task", 2])
def test_no_match_leaves_the_task_paused_after_the_line(s, target):
    ref, stop = stop_in(s, here("pair"), pair)
    with pytest.raises(AmbiguousTarget) as caught:
        stop.into(target)
    assert caught.value.candidates == []
    assert stop.line == line("pair_get", __file__)
    stop.resume()
    assert result(ref) == [2, 6]


def test_stops_an_earlier_child_that_is_running(s, gate):
    ref, stop = stop_in(s, here("has_earlier_child"), has_earlier_child, gate)
    eventually(lambda: stop.describe("earlier").state == "running")
    task_id = stop.describe("earlier").id
    child = stop.into("earlier")
    assert child.task_id == task_id
    assert "gated" in [frame.function for frame in child.backtrace()]
    gate.touch()
    child.resume()
    assert result(ref) == [7, 2]


def test_stops_an_earlier_child_that_is_queued(s, gate):
    blockers = [gated.options(node="n3").remote(gate, 0) for _ in range(2)]
    eventually(lambda: [job.state for job in s.jobs()].count("running") == 2)
    ref, stop = stop_in(
        s, here("has_earlier_child"), has_earlier_child.options(node="n1"), gate, "n3"
    )
    child = stop.into("earlier")
    assert child.node == "n3"
    gate.touch()
    child.resume()
    assert (result(ref), result(blockers)) == ([7, 2], [0, 0])


def test_an_earlier_child_that_has_ended_leaves_the_stop_usable(s):
    ref, stop = stop_in(s, here("has_ended_child"), has_ended_child)
    with pytest.raises(TaskFinished):
        stop.into("ended")
    assert "ended" in stop.locals()
    stop.resume()
    assert result(ref) == 2


def test_a_variable_is_tried_before_a_functions_name(s, gate):
    _, stop = stop_in(s, here("shadows"), shadows, gate)
    assert "gated" in [frame.function for frame in stop.into("double").backtrace()]


def test_says_what_it_waits_for_and_stays_armed(s, gate):
    ref, stop = stop_in(s, here("slow_launcher"), slow_launcher, gate)
    with pytest.raises(StillWaiting, match=r"launch|line"):
        stop.into(timeout=0.3)
    gate.touch()
    child = s.wait(PATIENCE)
    assert (child.function, child.reason) == ("double", "into")
    child.resume()
    assert result(ref) == 10


def test_a_cancelled_step_stops_nothing(s, gate):
    ref, stop = stop_in(s, here("slow_launcher"), slow_launcher, gate)
    with pytest.raises(StillWaiting):
        stop.into(timeout=0.1)
    s.cancel_step()
    gate.touch()
    assert result(ref) == 10
    assert_no_stop(s)


def test_returns_its_own_landing_while_other_stops_wait(s):
    _, stop = stop_in(s, at("parent_launch"), parent, 21)
    s.break_at("triple")
    launch(s, triple, 1)
    eventually(lambda: len(s.stops()) == 2)
    assert stop.into().function == "double"
    assert s.wait().function == "triple"


def test_an_ambiguity_that_comes_by_wait_moves_the_same_stop(s, gate):
    _, stop = stop_in(s, here("slow_pair"), slow_pair, gate)
    with pytest.raises(StillWaiting):
        stop.into(timeout=0.1)
    gate.touch()
    with pytest.raises(AmbiguousTarget):
        s.wait()
    assert stop.into(1).locals() == {"x": "2"}


@pytest.mark.parametrize("by", ["variable", "task id"])
def test_an_earlier_child_that_waits_for_its_arguments(s, gate, by):
    _, stop = stop_in(s, here("chains"), chains, gate)
    with pytest.raises(StillWaiting, match="arguments"):
        stop.into("later" if by == "variable" else stop.describe("later").id, timeout=0.3)
    gate.touch()
    child = s.wait()
    assert (child.line, child.locals()) == (line("double"), {"x": "7"})


def test_held_candidates_do_not_time_out(s):
    ref, stop = stop_in(s, here("hurried_pair"), hurried_pair)
    with pytest.raises(AmbiguousTarget):
        stop.into()
    time.sleep(2)
    child = stop.into(0)
    time.sleep(2)
    child.resume()
    assert result(ref) == [2, 4]


def test_a_breakpoint_in_the_child_does_not_stop_it_twice(s):
    ref, stop = stop_in(s, at("parent_launch"), parent, 21)
    s.break_at("double")
    stop.into().resume()
    assert result(ref) == 43


def test_an_earlier_child_that_has_just_been_offered_to_a_cold_worker(cluster, tmp_path):
    for attempt in range(30):
        gate = tmp_path / f"gate{attempt}"
        with Session() as s:
            launcher = has_earlier_child.options(node="n1")
            ref, stop = stop_in(s, here("has_earlier_child"), launcher, gate, "n3")
            try:
                assert stop.into("earlier").node == "n3"
            finally:
                gate.touch()
        assert result(ref) == [7, 2]


@hopstep.remote
async def gathers():
    values = await asyncio.gather(double.remote(1), triple.remote(2))  # @gathers
    return values


@hopstep.remote
async def sleeps_on_its_launches():
    refs = await asyncio.sleep(1.5, [double.remote(1), triple.remote(2)])  # @sleeps
    return hopstep.get(refs)


@pytest.mark.parametrize(
    ("task", "mark"), [(gathers, "gathers"), (sleeps_on_its_launches, "sleeps")]
)
def test_a_coroutine_that_awaits_is_paused_with_its_launches_held(s, task, mark):
    ref, stop = stop_in(s, at(mark, __file__), task)
    with pytest.raises(AmbiguousTarget) as raised:
        stop.into()
    assert [each.function for each in raised.value.candidates] == ["double", "triple"]
    assert stop.line == line(mark, __file__)
    child = stop.into(1)
    assert child.function == "triple"
    child.resume()
    assert result(ref) == [2, 6]


@dataclass
class Leg:
    km: object
    _secret: int = field(default=0, repr=False)


class Masked(Leg):
    def __repr__(self):
        raise AssertionError("user code ran")


class Hub(NamedTuple):
    name: str
    docks: int


@hopstep.remote
def take(value):
    return None


@hopstep.remote
def fan_objects():
    loop = Leg(None)
    loop.km = loop
    values = [Leg(np.int64(7)), Hub("Leeds", 3), np.float32(0.5), loop, object(), Masked(7)]
    return hopstep.get([take.remote(value) for value in values])  # @fan_objects


def test_candidates_and_stops_are_told_apart_by_their_objects_fields(s):
    _, stop = stop_in(s, at("fan_objects", __file__), fan_objects)
    with pytest.raises(AmbiguousTarget) as raised:
        stop.into()
    assert [each.args for each in raised.value.candidates] == [
        "Leg(km=7)",
        "Hub('Leeds', 3)",
        "0.5",
        "Leg(km=Leg(km=Leg(km=<Leg object>)))",
        "<object object>",
        "<Masked object>",
    ]
    assert stop.into(0).args == "value=Leg(km=7)"

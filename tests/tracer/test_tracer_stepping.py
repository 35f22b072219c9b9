"""Local steps, as tables of (action, the line that it lands on)."""

import random
from concurrent.futures import ThreadPoolExecutor

import pytest
import stepped
from tracing import marker_of, place, stop_at

import hopstep
from hopstep.debug import AmbiguousTarget
from support import eventually, launch

# Each: the task, its argument, where it first stops, the steps, and its result.
WALKS = {
    "next stays in the frame": (
        "calls", 1, "calls-1", [("next", "calls-2"), ("next", "calls-3")], 6,
    ),
    "step enters and leaves a helper": (
        "calls", 1, "calls-1",
        [("step", "double-1"), ("step", "double-2"), ("step", "calls-2")], 6,
    ),
    "finish lands on the calling line": (
        "calls", 1, "double-1", [("finish", "calls-1"), ("next", "calls-2")], 6,
    ),
    "next goes round a loop, and over loops on one line": (
        "loops", 2, "loops-2",
        [("next", f"loops-{line}") for line in (3, 2, 3, 2, 4, 5, 6, 7)], 5,
    ),
    "step passes through a comprehension": (
        "loops", 2, "loops-4",
        [("step", "double-1"), ("finish", "loops-4"), ("next", "loops-5")], 5,
    ),
    "next follows an exception to its handler": (
        "catches", 1, "fail-2", [("next", "catches-2"), ("next", "catches-3")], -1,
    ),
    "finish follows an exception to its handler": (
        "catches", 1, "fail-1", [("finish", "catches-2")], -1,
    ),
    "next is not fooled by recursion": (
        "recurses", 4, "factorial-2", [("next", "factorial-3")], 24,
    ),
    "next stays in a generator": (
        "generates", 1, "count-2", [("next", "count-3"), ("next", "count-1")], [1],
    ),
    "step leaves a generator at its yield": (
        "generates", 1, "count-2", [("step", "generates-2")], [1],
    ),
    "next goes over an await": (
        "awaits", 1, "awaits-1", [("next", "awaits-2"), ("next", "awaits-3")], 8,
    ),
    "step never shows the event loop": (
        "awaits", 1, "awaits-1",
        [("step", "fetch-1"), ("step", "fetch-2"), ("step", "awaits-2")], 8,
    ),
    "step never shows hopstep": (
        "launches", 1, "launches-1", [("step", "launches-2"), ("step", "launches-3")], 6,
    ),
}  # fmt: skip


@pytest.mark.parametrize("name", WALKS)
def test_walk(session, name):
    task, argument, start, steps, result = WALKS[name]
    stop, ref = stop_at(session, start, getattr(stepped, task), argument)
    walked = []
    for action, _ in steps:
        stop = getattr(stop, action)()
        walked.append((action, marker_of(stop)))
    assert walked == steps
    stop.resume()
    assert hopstep.get(ref, timeout=20) == result


@pytest.mark.parametrize(
    ("task", "marker", "action"),
    [
        ("calls", "calls-3", "next"),
        ("calls", "calls-1", "finish"),
        ("loops", "loops-7", "step"),
        ("awaits", "awaits-3", "step"),
        ("awaits", "awaits-1", "finish"),
        ("raises", "fail-2", "next"),
    ],
)
def test_a_step_off_the_end_of_a_task_lands_in_its_reader(session, task, marker, action):
    point = session.break_at(place(stepped.calls, marker))
    launch(session, stepped.read, getattr(stepped, task), 1)
    stop = session.wait(20)
    point.remove()
    assert marker_of(getattr(stop, action)()) == "read"


def test_a_landing_on_a_breakpoint_is_one_stop(session):
    session.break_at(place(stepped.calls, "calls-2"))
    stop, ref = stop_at(session, "calls-1", stepped.calls, 1)
    stop = stop.next()
    assert (marker_of(stop), stop.reason) == ("calls-2", "step")
    stop.resume()
    assert hopstep.get(ref, timeout=20) == 6


def test_a_breakpoint_ends_a_next(session):
    stop, _ = stop_at(session, "calls-1", stepped.calls, 1)
    session.break_at("double")
    stop = stop.next()
    assert (marker_of(stop), stop.reason) == ("double-1", "breakpoint")


def test_a_comprehension_is_shown_as_part_of_its_function(session):
    stop, ref = stop_at(session, "gathers-2", stepped.gathers, 3)
    stop = stop.follow("refs[1]")
    assert (stop.function, marker_of(stop)) == ("gathers", "gathers-2")
    assert (stop.eval("ref is refs[1]"), stop.eval("n")) == ("True", "3")
    stop = stop.next()
    assert marker_of(stop) == "gathers-3"
    stop.resume()
    assert hopstep.get(ref, timeout=20) == [2, 6, 10]


def test_into_lands_beneath_a_decorator_and_looks_past_breakpoint_calls(session):
    ref = launch(session, stepped.hardcoded, 1)
    stop = session.wait(20)
    assert marker_of(stop) == "hardcoded"
    child = stop.into()
    assert (child.function, marker_of(child)) == ("decorated", "decorated")
    child.resume()
    assert hopstep.get(ref, timeout=20) == 2


def test_into_on_a_last_line_that_launches_nothing_keeps_the_task(session):
    stop, ref = stop_at(session, "calls-3", stepped.calls, 1)
    with pytest.raises(AmbiguousTarget) as raised:
        stop.into()
    assert (raised.value.candidates, stop.function, stop.eval("b")) == ([], "calls", "3")
    stop.resume()
    assert hopstep.get(ref, timeout=20) == 6


def test_into_decides_while_the_line_still_runs(session, tmp_path):
    flag = tmp_path / "flag"
    stop, ref = stop_at(session, "lingers-1", stepped.lingers, 3, str(flag))
    with pytest.raises(AmbiguousTarget) as raised:
        stop.into()
    assert [candidate.args for candidate in raised.value.candidates] == ["0", "1", "2"]
    assert stop.function == "await_flag"
    child = stop.into(2)
    assert child.eval("x") == "2"
    flag.touch()
    child.resume()
    assert hopstep.get(ref, timeout=20) == [2, 6, 10]


def test_a_sleeping_task_is_paused_at_once_and_runs_no_further_line(session, tmp_path):
    started, after = tmp_path / "started", tmp_path / "after"
    ref = launch(session, stepped.sleeps, str(started), 3, str(after))
    stop = session.pause(eventually(lambda: started.exists() and started.read_text()))
    while marker_of(stop) not in ("sleeps-1", "sleeps-2"):
        stop = stop.next()
    assert stop.eval("[seconds for _ in 'a']") == "[3]"
    with pytest.raises(AssertionError):
        eventually(after.exists, timeout=3.5)
    stop.resume()
    assert hopstep.get(ref, timeout=20) == "done"


def test_tasks_that_share_a_process_step_independently(session):
    def walk(stop):
        dice, seen = random.Random(7), []
        for _ in range(150):
            is_outermost = stop.function == "wanders"
            action = dice.choice(["step", "step", "next", "step" if is_outermost else "finish"])
            task_id, stop = stop.task_id, getattr(stop, action)()
            assert stop.task_id == task_id
            seen.append((stop.function, stop.line, sorted(stop.locals())))
        stop.resume()
        return seen

    task = stepped.wanders.options(node="n1")
    point = session.break_at("wanders")
    refs = [launch(session, task, 100) for _ in range(4)]
    stops = [session.wait(20) for _ in refs]
    point.remove()
    alone = walk(stops.pop())
    with ThreadPoolExecutor() as threads:
        assert list(threads.map(walk, stops)) == [alone] * 3
    assert hopstep.get(refs, timeout=20) == [hopstep.get(task.remote(100), timeout=20)] * 4


def test_a_pause_lands_in_the_users_code_not_the_standard_library(session, tmp_path):
    started, flag = tmp_path / "started", tmp_path / "flag"
    ref = stepped.spins.remote(str(started), str(flag))
    task_id = eventually(lambda: started.exists() and started.read_text())
    for _ in range(10):
        stop = session.pause(task_id)
        assert stop.function == "spins"
        stop.resume()
    flag.touch()
    assert hopstep.get(ref, timeout=20) == "done"

"""Where breakpoints stop, and how often."""

import importlib
import sys
import time

import pytest
import stepped
from tracing import marker_of, place, stop_at

import hopstep
from support import PATIENCE, eventually, launch


def check_stops(session, ref, expected, expression="None"):
    """Resumes each stop. One too many would keep the result from coming."""
    seen = []
    for _ in expected:
        stop = session.wait(20)
        seen.append(marker_of(stop) if expression == "None" else stop.eval(expression))
        stop.resume()
    assert seen == expected
    return hopstep.get(ref, timeout=20)


@pytest.mark.parametrize(
    ("task", "marker", "expected"),
    [
        ("calls", "calls-2", ["calls-2"]),
        ("calls", "double-2", ["double-2"] * 2),
        ("calls", "calls-comment", ["calls-2"]),
        ("calls", "calls-def", ["calls-1"]),
        ("calls", "calls-doc", ["calls-1"]),
        ("loops", "loops-2", ["loops-2"] * 3),
        ("loops", "loops-3", ["loops-3"] * 2),
        ("loops", "loops-4", ["loops-4"]),
        ("loops", "loops-5", ["loops-5"]),
        ("loops", "loops-6", ["loops-6"]),
        ("spans_lines", "spans-1", ["spans-1"]),
        ("spans_lines", "spans-2", ["spans-2"]),
        ("spans_lines", "spans-3", ["spans-1"]),
        ("spans_lines", "spans-4", ["spans-4"]),
        ("generates", "count-2", ["count-2"] * 2),
        ("awaits", "fetch-1", ["fetch-1"] * 2),
        ("awaits", "awaits-2", ["awaits-2"]),
        ("starts_thread", "double-1", ["double-1"]),
    ],
)
def test_line_breakpoint(session, task, marker, expected):
    session.break_at(place(stepped.calls, marker))
    check_stops(session, launch(session, getattr(stepped, task), 2), expected)


@pytest.mark.parametrize(
    ("task", "function", "expected"),
    [
        ("calls", "calls", ["calls-1"]),
        ("recurses", "factorial", ["factorial-1"] * 2),
        ("generates", "count_to", ["count-1"]),
        ("awaits", "awaits", ["awaits-1"]),
        ("decorated", "decorated", ["decorated"]),
    ],
)
def test_function_breakpoint(session, task, function, expected):
    session.break_at(function)
    check_stops(session, launch(session, getattr(stepped, task), 2), expected)


def test_a_statement_of_several_lines_stops_before_any_of_it_runs(session):
    stop, _ = stop_at(session, "spans-1", stepped.spans_lines, 1)
    assert stop.eval("seen") == "[]"


def test_a_file_matches_by_whole_components(session):
    line = place(stepped.calls, "calls-2").rpartition(":")[2]
    session.break_at(f"tracer/stepped.py:{line}")
    session.break_at(f"epped.py:{int(line) + 1}")
    session.break_at(f"other/stepped.py:{int(line) + 1}")
    check_stops(session, launch(session, stepped.calls, 1), ["calls-2"])


def test_awkward_source_files(session, tmp_path, monkeypatch):
    folder = tmp_path / "é and spaces"
    folder.mkdir()
    source = "import hopstep\n@hopstep.remote\ndef accented():\n    é = 1\n\n    return é\n"
    (folder / "awkward.py").write_bytes(source.replace("\n", "\r\n").encode("utf-8-sig"))
    monkeypatch.syspath_prepend(folder)
    task = importlib.import_module("awkward").accented
    try:
        session.break_at(f"{folder}/awkward.py:5")
        launch(session, task)
        stop = session.wait(20)
    finally:
        del sys.modules["awkward"]
    assert (stop.line, stop.locals(), stop.source()) == (6, {"é": "1"}, source)


@pytest.mark.parametrize(
    ("condition", "expected"),
    [
        ("i == 3", ["3"]),
        ("i % 2 and total > 0", ["3"]),
        ("i in (1, 4)", ["1", "4"]),
        ("any(j == i for j in [2])", ["2"]),
        ("(total := 100) and False", []),
    ],
)
def test_condition(session, condition, expected):
    session.break_at(place(stepped.loops, "loops-3"), condition)
    assert check_stops(session, launch(session, stepped.loops, 5), expected, "i") == 50


def test_a_condition_cannot_change_the_job(session):
    session.break_at(place(stepped.generates, "generates-2"), "seen.append(9)")
    assert hopstep.get(launch(session, stepped.generates, 3), timeout=20) == [3, 2, 1]


def test_a_condition_that_raises_stops_and_says_why(session):
    session.break_at(place(stepped.calls, "calls-2"), "a / 0")
    check_stops(session, launch(session, stepped.calls, 1), ["calls-2"])
    assert any("ZeroDivisionError" in event.detail for event in session.events())


def test_a_logpoint_reports_and_runs_on(session):
    session.break_at(place(stepped.loops, "loops-3"), "i", log="{i}: {max({i, 2})} {nope}{")
    assert hopstep.get(launch(session, stepped.loops, 2), timeout=20) == 5
    logged = eventually(lambda: [event.detail for event in session.events() if event.kind == "log"])
    assert logged == ["1: 2 <NameError: name 'nope' is not defined>{"]


def test_edits_reach_a_task_that_is_running(session, tmp_path):
    started, flag = tmp_path / "started", tmp_path / "flag"
    ref = launch(session, stepped.polls, str(started), str(flag))
    eventually(started.exists)
    session.break_at("double")
    for marker in ("polls-2", "polls-1", "polls-2"):
        time.sleep(0.05)  # Lets the loop run with its other line switched off.
        point = session.break_at(place(stepped.polls, marker))
        stop = session.wait(20)
        assert marker_of(stop) == marker
        point.remove()
        stop.resume()
    flag.touch()
    assert hopstep.get(ref, timeout=20) == "done"


def test_unmarked_work_never_stops(session):
    session.break_at("calls")
    launch(session, stepped.calls, 1)
    session.wait(20)
    assert hopstep.get([stepped.calls.remote(1), stepped.hardcoded.remote(1)], timeout=20) == [6, 2]


def test_an_exception_stops_in_the_failed_frame_once(session):
    session.stop_on_raise()
    assert hopstep.get(launch(session, stepped.catches, 1), timeout=20) == -1
    ref = launch(session, stepped.read, stepped.raises, 1)
    stop = session.wait(20)
    assert (marker_of(stop), stop.exception) == ("fail-2", "ValueError: bad 2")
    assert stop.locals() == {"x": "1", "hidden": "2"}
    assert [frame.function for frame in stop.backtrace()][:2] == ["fail", "raises"]
    stop.resume()
    with pytest.raises(ValueError, match="bad 2"):
        hopstep.get(ref, timeout=20)


def test_a_detach_leaves_no_tracing_behind(session):
    session.break_at("double")
    stop, ref = stop_at(session, "left", stepped.tracing_left, 1)
    stop.step()
    session.detach()
    assert hopstep.get(ref, timeout=20) == []


@pytest.mark.parametrize(("passes", "condition"), [(1_000_000, "i < 0"), (300, "max(i, 0) < 0")])
def test_time_spent_on_conditions_fires_no_timeout(session, passes, condition):
    undebugged = hopstep.get(stepped.times_burning.remote(passes), timeout=60)
    session.break_at(place(stepped.burns, "burns"), condition)
    task = stepped.burns.options(timeout=max(0.5, 5 * undebugged))
    total = hopstep.get(launch(session, task, passes), timeout=100)
    assert total == sum(i % 3 for i in range(passes))


@pytest.mark.parametrize(
    ("condition", "caught"),
    [
        ("order['lane'] == 'Y'", 1),
        ("order.get('km', 0) * rate > 10", 2),
        ("len(extras) == 1 and not rush", 3),
        ("rush and order['lane'].startswith('X')", 4),
    ],
)
def test_a_catch_binds_parameters_as_the_call_would(session, condition, caught):
    calls = [
        (({},), {}),
        (({"lane": "Y"},), {}),
        ((), {"order": {"lane": "X", "km": 6}}),
        (({"lane": "X"}, 3, "extra"), {}),
        (({"lane": "X"}, 4), {"rush": True}),
    ]
    session.catch("priced", condition, count=len(calls))
    refs = [stepped.priced.remote(*args, **kwargs) for args, kwargs in calls]
    stop = session.wait(20)
    others = refs[:caught] + refs[caught + 1 :]
    assert len(hopstep.get(others, timeout=20)) == len(others)
    stop.resume()
    assert hopstep.get(refs, timeout=20) == [2, 2, 2, 3, 4]


def test_a_task_with_no_source_file_stops_and_steps(session):
    namespace = {"__name__": "__main__"}
    exec("def made(x):\n    y = x + 1\n    return y\n", namespace)
    session.break_at("made")
    ref = launch(session, hopstep.remote(namespace["made"]), 1)
    stop = session.wait(20).next()
    assert (stop.file, stop.line, stop.eval("y")) == ("<string>", 3, "2")
    stop.resume()
    assert hopstep.get(ref, timeout=20) == 2


@pytest.mark.parametrize("marker", ["generated", "listed", "keyed"])
def test_a_condition_inside_a_statements_expression_has_its_variables(session, marker):
    @hopstep.remote
    def total(rows):
        doubled = sum(
            row * 2  # @generated
            for row in rows
        )
        tripled = [
            row * 3  # @listed
            for row in rows
        ]
        least = min(
            rows,
            key=lambda row: (
                -row  # @keyed
            ),
        )
        return doubled, tripled, least

    session.break_at(place(total, marker), "row == 2")
    ref = launch(session, total, [1, 2, 3])
    stop = session.wait(PATIENCE)
    assert (marker_of(stop), stop.eval("row")) == (marker, "2")
    stop.resume()
    assert hopstep.get(ref, timeout=PATIENCE) == (12, [3, 6, 9], 3)
    assert [it.detail for it in session.events()] == []

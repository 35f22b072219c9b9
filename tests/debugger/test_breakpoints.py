"""Finding a task, and looking around in it."""

import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import debuggees
import pytest
from debuggees import double, fail, fan, gated, parent, relay
from debugging import assert_no_stop, at, event, kinds, line, result, running_task

import hopstep
from hopstep.debug import EvaluationError, NotPaused, Session, SessionClosed, StillWaiting
from support import PATIENCE, eventually, launch, line_of, run_script, stop_in


@hopstep.remote
def hardcoded():
    breakpoint()
    return "after"


@hopstep.remote
def spaced():
    first = 1
    # @comment
    return first  # @after_comment


@hopstep.remote
def changes_after_launch(wait):
    stage = "launching"
    ref = double.options(node="n2").remote(1)
    stage = "waiting"
    return hopstep.get(ref) if wait else ref


@hopstep.remote
def who_am_i():
    me = hopstep.current()
    return me.task_id, me.job_id, me.node, me.attempt


def test_a_stop_says_what_the_task_itself_does(s):
    ref, stop = stop_in(s, "who_am_i", who_am_i)
    assert (stop.function, stop.file, stop.reason) == ("who_am_i", __file__, "breakpoint")
    stop.resume()
    assert result(ref) == (stop.task_id, stop.job_id, stop.node, stop.attempt)


def test_only_marked_work_stops(s):
    s.break_at("double")
    with s.marking(), ThreadPoolExecutor(1) as other_thread:
        unmarked = other_thread.submit(parent.remote, 1).result()
    assert result([unmarked, parent.remote(2), hardcoded.remote()]) == [3, 5, "after"]
    assert_no_stop(s)


def test_breakpoint_in_the_code_stops_marked_work(s):
    launch(s, hardcoded)
    assert s.wait(PATIENCE).function == "hardcoded"


def test_a_new_breakpoint_stops_a_task_that_is_already_running(s, gate):
    launch(s, gated, gate, 1)
    running_task(s, "gated")
    s.break_at(f"debuggees.py:{line('gated_return')}")
    gate.touch()
    assert s.wait().line == line("gated_return")


def test_a_removed_or_disabled_breakpoint_stops_nothing(s):
    ref, stop = stop_in(s, "double", double, 1)
    stop.resume()
    point = s.break_at("parent")
    point.enable(False)
    assert result([ref, launch(s, parent, 1)]) == [2, 3]
    point.enable()
    launch(s, parent, 1)
    assert s.wait().function == "parent"


def test_a_condition_picks_one_child_of_fifty(s):
    s.break_at(at("double_return"), "doubled == 74")
    ref = launch(s, fan, 50)
    stop = s.wait(PATIENCE)
    assert stop.eval("x") == "37"
    stop.resume()
    assert result(ref) == 2450


def test_a_broken_condition_stops_and_says_why(s):
    s.break_at("double", "no_such_name")
    launch(s, double, 1)
    s.wait(PATIENCE)
    assert "no_such_name" in event(s, "bad_condition").detail


@pytest.mark.parametrize(("hits", "stops"), [(3, 1), (">=9", 2), ("%3", 3)])
def test_hits_are_counted_across_the_cluster(s, hits, stops):
    point = s.break_at("double", hits=hits)
    ref = launch(s, fan, 10)
    eventually(lambda: point.info().hit_count == 10)
    assert s.resume_all() == stops
    assert result(ref) == 90


def test_a_temporary_breakpoint_stops_once(s):
    point = s.break_at("double", temporary=True)
    ref = launch(s, fan, 10)
    s.wait(PATIENCE).resume()
    assert result(ref) == 90
    assert point.info() is None


def test_a_logpoint_reports_and_does_not_stop(s):
    s.break_at(at("double_return"), log="{x}->{doubled}")
    assert result(launch(s, fan, 3)) == 6
    eventually(lambda: kinds(s).count("log") == 3)
    assert sorted(e.detail for e in s.events() if e.kind == "log") == ["0->0", "1->2", "2->4"]


def test_a_breakpoint_on_a_comment_moves_and_says_so(s):
    point = s.break_at(at("comment", __file__))
    launch(s, spaced)
    assert s.wait(PATIENCE).line == point.info().line == line("after_comment", __file__)
    assert "breakpoint_moved" in kinds(s)


def test_a_breakpoint_that_matches_no_file_says_so(s):
    assert not s.break_at("debuggees.py:1").info().unmatched
    assert s.break_at("no_such_file.py:1").info().unmatched
    assert kinds(s) == ["breakpoint_unmatched"]


@pytest.mark.parametrize(
    "location", ["", "pricing.py", "pricing.py:0", "pricing.py:x", "a b", ":3"]
)
def test_a_bad_location_is_refused(s, location):
    with pytest.raises(ValueError, match="FILE:LINE"):
        s.break_at(location)


@pytest.mark.parametrize("timeout", [-1, float("nan")])
def test_a_bad_timeout_is_refused(s, timeout):
    with pytest.raises(ValueError, match="seconds"):
        s.wait(timeout)


def test_stops_where_a_task_raises_and_the_caller_gets_the_original_error(s):
    s.stop_on_raise()
    ref = launch(s, relay, ["n1", "n2"], fail, 1)
    stop = s.wait(PATIENCE)
    assert (stop.line, stop.reason, stop.eval("limit")) == (line("fail"), "exception", "10")
    assert "KeyError" in stop.exception
    stop.resume()
    with pytest.raises(KeyError, match="11"):
        result(ref)


@pytest.mark.parametrize("marked", [True, False])
def test_pauses_a_running_task_by_its_id(s, gate, marked):
    args = (["n2"], gated, gate, 1)
    ref = launch(s, relay, *args) if marked else relay.remote(*args)
    task = running_task(s, "gated")
    stop = s.pause(task.task_id)
    assert (stop.task_id, stop.reason) == (task.task_id, "pause")
    gate.touch()
    stop.resume()
    assert result(ref) == 1


def test_many_hits_of_one_breakpoint_are_one_group(s):
    s.break_at("double")
    ref = launch(s, fan, 30)
    eventually(lambda: len(s.stops()) == 30)
    (group,) = s.stop_groups()
    assert len({stop.args for stop in group}) == 30
    group[7].resume()
    assert s.resume_all() == 29
    assert result(ref) == 870


def test_hits_past_the_limit_are_counted_reported_and_run_on(s):
    point = s.break_at("double")
    ref = launch(s, fan, 1_020)
    eventually(lambda: point.info().hit_count == 1_020, 90)
    assert (len(s.stops()), point.info().passed) == (1_000, 20)
    assert "pause_limit" in kinds(s)
    s.resume_all()
    assert result(ref) == 1_019 * 1_020


def test_a_backtrace_crosses_machines(s):
    _, stop = stop_in(s, "double", parent.options(node="n1"), 1, "n2")
    child, launcher = stop.backtrace()
    assert (child.function, child.node, child.task_id) == ("double", "n2", stop.task_id)
    assert (launcher.function, launcher.node) == ("parent", "n1")
    assert (launcher.file, launcher.line) == (debuggees.__file__, line("parent_launch"))


@pytest.mark.parametrize(("wait", "stage"), [(True, "'waiting'"), (False, "'launching'")])
def test_a_launching_frame_is_live_or_as_it_was(s, wait, stage):
    ref, stop = stop_in(s, "double", changes_after_launch.options(node="n1"), wait)
    if wait:
        running_task(s, "changes_after_launch", "blocked")
    else:
        inner = result(ref)
    variables = stop.locals(frame=1)
    assert (variables["stage"], variables.live) == (stage, wait)
    assert stop.eval("stage", frame=1) == stage


def test_describes_a_ref_whose_task_is_paused(s):
    s.break_at("double")
    s.break_at(at("parent_get"))
    launch(s, parent, 1, "n2")
    stops = {stop.function: stop for stop in (s.wait(PATIENCE), s.wait(PATIENCE))}
    ref = stops["parent"].describe("ref")
    assert (ref.id, ref.function) == (stops["double"].task_id, "double")
    assert (ref.state, ref.node, ref.value) == ("paused", "n2", None)


def test_source_and_items_come_from_the_cluster(s):
    _, stop = stop_in(s, at("fan_get"), fan, 5)
    assert stop.source().splitlines()[stop.line - 1].endswith("# @fan_get")
    assert len(stop.children("refs", start=1, count=3)) == 3


def test_a_failed_expression_leaves_the_stop_usable(s):
    _, stop = stop_in(s, "double", double, 1)
    with pytest.raises(EvaluationError, match="ZeroDivisionError"):
        stop.eval("x / 0")
    with pytest.raises(ValueError, match="no frame"):
        stop.locals(frame=999)
    assert stop.eval("x") == "1"


def test_a_spent_stop_says_so(s):
    _, stop = stop_in(s, "double", double, 1)
    stop.next()
    with pytest.raises(NotPaused):
        stop.locals()


def test_threads_that_share_a_session_each_get_their_own_landing(s):
    s.break_at(at("parent_launch"))
    refs = [launch(s, parent, x) for x in range(8)]

    def debug_one(_):
        stop = s.wait(PATIENCE)
        x = stop.eval("x")
        child = stop.into(timeout=PATIENCE)
        assert child.eval("x") == x
        reader = child.follow(timeout=PATIENCE)
        assert reader.task_id == stop.task_id
        reader.resume()

    with ThreadPoolExecutor(8) as threads:
        list(threads.map(debug_one, refs))
    assert result(refs) == [2 * x + 1 for x in range(8)]


def test_detaching_ends_another_threads_wait(s):
    with pytest.raises(StillWaiting):
        s.wait(0)
    threading.Timer(0.1, s.detach).start()
    with pytest.raises(SessionClosed):
        s.wait(None)


def test_ctrl_c_ends_a_wait_and_leaves_the_step_armed(s, gate):
    # A shell starts its background jobs with this signal ignored.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    _, stop = stop_in(s, "gated", gated, gate, 1)
    threading.Timer(0.2, signal.raise_signal, [signal.SIGINT]).start()
    with pytest.raises(KeyboardInterrupt):
        stop.next(timeout=None)
    gate.touch()
    assert s.wait().line == line("gated_return")


def test_two_sessions_see_only_their_own_work(s):
    with Session() as other:
        for session, x in ((s, 1), (other, 2)):
            session.break_at("double")
            launch(session, parent.options(node="n1"), x, "n2")
        assert [session.wait(PATIENCE).eval("x") for session in (s, other)] == ["1", "2"]
    assert len(s.stops()) == 1


@pytest.mark.parametrize(
    ("place", "condition", "kind", "words"),
    [
        ("debuggees.py:9999", None, "breakpoint_unmatched", "past that file's last statement"),
        ("double", "x = 2", "bad_condition", "SyntaxError"),
    ],
)
def test_a_typing_mistake_is_told_before_anything_runs(s, place, condition, kind, words):
    s.break_at(place, condition)
    [notice] = s.events()
    assert notice.kind == kind and words in notice.detail


def test_a_misspelt_function_is_told_unless_the_program_has_no_file(shared_cluster, write_script):
    source = "import hopstep.debug as d; s = d.Session(); s.break_at('duoble'); print(s.events())"
    assert "matches no function" in run_script(write_script(source), cluster=shared_cluster).stdout
    assert run_script("-c", source, cluster=shared_cluster).stdout == "[]\n"


def test_a_logpoint_on_a_class_line_counts_once(s):
    @hopstep.remote
    def define():
        class Leg:  # @class
            km = 1  # @class_body

        return Leg.km  # @class_defined

    for place in "class", "class_body":
        s.break_at(f"{__file__}:{line_of(__file__, place)}", log=place)
    s.break_at(f"{__file__}:{line_of(__file__, 'class_defined')}")
    launch(s, define)
    s.wait(PATIENCE)
    assert [it.detail for it in s.events() if it.kind == "log"] == ["class", "class_body"]

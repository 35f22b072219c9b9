"""A pause is harmless: timers that depend on it stop, and no others do."""

import threading
import time
from functools import partial

import pytest
from debuggees import await_file, double, gated, nap, note, noted, notes, relay, triple
from debugging import at, event, result, running_task

import hopstep
from hopstep.debug import Session, StillWaiting
from hopstep.exceptions import GetTimeoutError, TaskCancelledError, TaskTimeoutError
from support import PATIENCE, eventually, launch, stop_in

LIMIT = 2.0
PAUSE = 3.0


@hopstep.remote
def impatient(boxed, how, log=None, gate=None):
    if gate:
        note(log, "began")
        await_file(gate)
    if how == "get":
        return hopstep.get(boxed[0], timeout=LIMIT)
    ready, _ = hopstep.wait(boxed, timeout=LIMIT)
    return hopstep.get(ready[0]) if ready else "gave up"


@hopstep.remote
def race(short=0.05, long=2.0):
    quick, slow = nap.remote(short, "quick"), nap.options(name="slow").remote(long, "slow")
    (first,), _ = hopstep.wait([quick, slow], num_returns=1)
    return hopstep.get(first)


@hopstep.remote(timeout=LIMIT, max_retries=0)
def overruns():
    time.sleep(0.1)  # @overruns
    time.sleep(60)


def resume_later(stop):
    threading.Timer(PAUSE, stop.resume).start()


def test_task_timeouts_stop_for_the_task_and_its_ancestors(s, log):
    top = relay.options(node="n0", timeout=LIMIT)
    ref, stop = stop_in(s, at("noted"), top, ["n1", "n2", "n3"], noted, log, 4, timeout=LIMIT)
    resume_later(stop)
    assert hopstep.get(ref, timeout=LIMIT) == 8
    assert notes(log) == ["began", "ended"]
    assert s.events() == []


def test_the_clients_wait_timeout_stops(s):
    ref, stop = stop_in(s, "double", double, 1)
    resume_later(stop)
    assert hopstep.wait([ref], timeout=LIMIT) == ([ref], [])


@pytest.mark.parametrize("how", ["get", "wait"])
def test_timeouts_stop_in_an_unmarked_task_that_waits_through_others(s, how, log, gate):
    ref, stop = stop_in(s, "double", double, 1)
    hasty = impatient.options(timeout=LIMIT, max_retries=0)
    waiter = hasty.remote([triple.remote(ref)], how, log, gate)
    # While its worker starts, nothing waits for the pause, so the client's time rightly runs.
    eventually(lambda: notes(log), PATIENCE)
    gate.touch()
    resume_later(stop)
    assert hopstep.get(waiter, timeout=LIMIT) == 6


@hopstep.remote
def floods(boxed, count, log):
    """Its children's arguments overload a node after 64 launches."""
    for _ in range(count):
        ignores.remote(boxed[0], bytes(8 << 20))
        note(log, "launched")
    return count


@hopstep.remote
def ignores(*_):
    pass


def test_timeouts_stop_for_a_task_that_is_blocked_by_its_held_children(make_cluster, log):
    make_cluster(2, 1)
    with Session() as s:
        ref, stop = stop_in(s, "double", double.options(node="n1"), 1)
        flooding = floods.options(node="n0").remote([ref], 80, log)
        eventually(lambda: len(notes(log)) >= 64, 60)
        waiter = impatient.options(node="n1", max_retries=0).remote([flooding], "wait")
        time.sleep(PAUSE)
        assert len(notes(log)) <= 68
        assert hopstep.wait([waiter], timeout=0)[0] == []
        stop.resume()


def test_held_tasks_take_no_room_from_others(make_cluster, gate, tmp_path):
    make_cluster(2, 2)
    held, moving = tmp_path / "held", tmp_path / "moving"
    with Session() as s:
        ref, _ = stop_in(s, "double", double.options(node="n1"), 1)
        floods.options(node="n0").remote([ref], 80, held)
        eventually(lambda: len(notes(held)) >= 64, 60)
        slow = gated.options(node="n1").remote(gate, 1)
        floods.options(node="n0").remote([slow], 8, moving)
        eventually(lambda: len(notes(moving)) == 8)


@pytest.mark.parametrize(("shares", "count"), [(True, 4096), (False, 600)])
def test_tasks_that_wait_on_a_pause_keep_no_job_from_starting(make_cluster, log, shares, count):
    """Either count is enough to crowd a node."""
    make_cluster(1, 2)
    with Session() as s:
        ref, _ = stop_in(s, "double", double, 1)
        reader = hopstep.remote(lambda boxed: (note(log, "began"), hopstep.get(boxed[0]))[1])
        readers = [reader.options(shares_process=shares).remote([ref]) for _ in range(count)]
        eventually(lambda: len(notes(log)) == len(readers), 60)
        assert result(triple.remote(1)) == 3
    assert set(result(readers)) == {2}


def test_other_timeouts_fire_as_usual(s, gate):
    ref, _ = stop_in(s, "double", double, 1)
    with pytest.raises(GetTimeoutError):
        hopstep.get(launch(s, gated, gate, 1), timeout=0.3)
    with pytest.raises(TaskTimeoutError):
        result(launch(s, gated.options(timeout=0.3, max_retries=0), gate, 1))
    with pytest.raises(GetTimeoutError):
        hopstep.get(ref, timeout=0)
    assert hopstep.wait([ref], timeout=0) == ([], [ref])


def test_a_timer_goes_on_after_the_resume(s):
    ref, stop = stop_in(s, at("overruns", __file__), overruns)
    time.sleep(PAUSE)
    assert stop.eval("1") == "1"
    stop.resume()
    resumed = time.monotonic()
    with pytest.raises(TaskTimeoutError):
        result(ref)
    assert time.monotonic() - resumed > LIMIT / 2


def test_a_neighbours_timeout_does_not_take_a_paused_task_down(s, log):
    ref, stop = stop_in(s, at("noted"), noted.options(node="n1"), log, 4)
    with pytest.raises(TaskTimeoutError):
        result(launch(s, nap.options(node="n1", timeout=0.2, max_retries=0), 60, 1))
    time.sleep(PAUSE)
    assert stop.eval("x") == "4"
    stop.resume()
    assert (result(ref), notes(log)) == (8, ["began", "ended"])


def test_a_paused_task_frees_its_slot(s):
    s.break_at("double")
    refs = [launch(s, double.options(node="n1"), x) for x in range(4)]
    stops = [s.wait(PATIENCE) for _ in refs]
    assert result(triple.options(node="n1").remote(1)) == 3
    assert {stop.node for stop in stops} == {"n1"}


def test_cancelling_waits_for_the_resume(s, gate):
    ref, stop = stop_in(s, "gated", gated, gate, 1)
    hopstep.cancel(ref)
    assert event(s, "cancel_waits").task_id == stop.task_id
    assert stop.eval("x") == "1"
    stop.resume()
    with pytest.raises(TaskCancelledError):
        result(ref)


def test_a_pause_does_not_decide_a_race(s):
    s.break_at(at("nap"), "x == 'quick'")
    ref = launch(s, race)
    stop = s.wait(PATIENCE)
    time.sleep(PAUSE)
    stop.resume()
    assert result(ref) == "quick"


def test_a_sleep_that_runs_out_during_a_pause_does_not_win_a_race(s):
    ref = launch(s, race, 2.0, 5.0)
    stop = s.pause(running_task(s, "slow").task_id)
    time.sleep(5.0)
    stop.resume()
    assert result(ref) == "quick"


def test_a_step_waits_behind_a_race_that_a_pause_leaves_open(s):
    s.break_at(at("nap"))
    ref = launch(s, race)
    stops = {stop.eval("x"): stop for stop in (s.wait(PATIENCE), s.wait(PATIENCE))}
    with pytest.raises(StillWaiting, match=stops["'quick'"].task_id):
        stops["'slow'"].follow(timeout=PAUSE + 1)
    s.detach()
    assert result(ref) == "quick"


@hopstep.remote
def calls_a_race(use):
    ref = relay.options(node="n1").remote(["n2"], race)
    other = double.remote(1)
    hopstep.wait([other])
    if use == "argument":
        return hopstep.get(triple.remote(ref))  # @takes_the_winner
    winner = hopstep.get(ref)  # @gets_the_winner
    return winner * hopstep.get(other)  # @reads_the_other


@pytest.mark.parametrize(
    ("use", "start", "step", "landing", "copies"),
    [
        ("get", "gets_the_winner", lambda stop: stop.next, "calls_a_race", 2),
        ("get", "gets_the_winner", lambda stop: partial(stop.follow, "ref"), "calls_a_race", 2),
        ("get", "gets_the_winner", lambda stop: partial(stop.follow, "other"), "calls_a_race", 2),
        ("argument", "takes_the_winner", lambda stop: stop.into, "triple", 3),
    ],
    ids=["next", "follow a pending result", "follow a ready result", "into"],
)
def test_a_step_waits_behind_a_race_further_down(s, use, start, step, landing, copies):
    s.break_at(at("nap"), "x == 'quick'")
    s.break_at(at(start, __file__))
    ref = launch(s, calls_a_race, use)
    stops = {stop.function: stop for stop in (s.wait(PATIENCE), s.wait(PATIENCE))}
    with pytest.raises(
        StillWaiting, match=rf"behind the pause of nap \(task {stops['nap'].task_id}\)"
    ):
        step(stops["calls_a_race"])(timeout=PAUSE + 1)
    stops["nap"].resume()
    assert s.wait(PATIENCE).function == landing
    s.detach()
    assert result(ref) == "quick" * copies


@hopstep.remote
def reads_when_told(gate, boxed):
    await_file(gate)
    return hopstep.get(boxed[0])


@hopstep.remote
def races_beside_a_reader(gate):
    other = double.remote(1)
    reader = reads_when_told.options(node="n2").remote(gate, [other])
    return hopstep.get([race.remote(), reader])  # @beside_a_reader


def test_a_step_that_can_land_without_it_leaves_a_race_in_order(s, gate):
    s.break_at(at("nap"), "x == 'quick'")
    s.break_at(at("beside_a_reader", __file__))
    ref = launch(s, races_beside_a_reader.options(node="n1"), gate)
    threading.Timer(PAUSE + LIMIT, gate.touch).start()
    assert s.wait(PATIENCE).follow("other", timeout=PATIENCE).function == "reads_when_told"
    s.detach()
    assert result(ref) == ["quick", 2]


def test_cancelling_a_caller_does_not_take_its_paused_child_down(s, log):
    ref, stop = stop_in(s, at("noted"), relay.options(node="n1"), ["n2"], noted, log, 4)
    hopstep.cancel(ref)
    time.sleep(1)
    assert stop.eval("x") == "4"
    stop.resume()
    with pytest.raises(TaskCancelledError):
        result(ref)

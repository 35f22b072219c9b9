"""A catch that never matches fails no task, however busy its line is."""

import dis
import functools
import sys
import time

import pytest
from debugging import event, result

import hopstep
from hopstep.exceptions import TaskTimeoutError
from support import eventually, location_of

# It takes milliseconds, so that the task's own time is next to nothing on any machine.
COSTLY = "any(each < 0 for each in kms)"


@hopstep.remote(max_retries=0)
def sums(count, rest=0):
    total, kms = 0, list(range(20_000))
    for km in range(count):
        total += kms[km]  # @sums
    time.sleep(rest)
    return total


@hopstep.remote(max_retries=0)
def asks_for_a_sum(count):
    return hopstep.get(sums.options(node=max(hopstep.nodes())).remote(count))


@pytest.mark.parametrize("task", [sums, asks_for_a_sum], ids=["own", "callers"])
def test_a_catch_that_never_matches_times_no_task_out(s, task):
    task = task.options(node=min(hopstep.nodes()))
    result(task.remote(1))
    s.catch(location_of(__file__, "sums"), COSTLY, pause=False)
    assert result(task.options(timeout=1).remote(20_000)) == sum(range(20_000))
    assert "ran unwatched" in event(s, "bad_condition").detail


def test_a_watched_task_that_is_late_by_itself_times_out(s):
    s.catch(location_of(__file__, "sums"), COSTLY, pause=False)
    with pytest.raises(TaskTimeoutError):
        result(sums.options(timeout=1).remote(50, 3600))


def passes_on(function):
    return functools.wraps(function)(lambda *args: function(*args))


@hopstep.remote
@passes_on
def spins(km, turns):
    for _ in range(turns):
        pass
    code = sys._getframe().f_code
    turn = next(it.offset for it in dis.get_instructions(code) if it.opname == "FOR_ITER")
    return dis.opname[code._co_code_adaptive[turn]] == "INSTRUMENTED_LINE"


@pytest.mark.skipif(sys.version_info < (3, 12), reason="3.11 does not instrument code")
def test_a_loop_on_the_first_line_sheds_its_events_until_the_next_task(s):
    task = spins.options(node=min(hopstep.nodes()))
    s.catch("spins", "km > 500", pause=False)
    assert result(task.remote(1, 3))
    assert not result(task.remote(1, 100_000))
    result(task.remote(900, 3))
    assert eventually(s.snapshots)[0].locals()["km"] == "900"


@hopstep.remote(max_retries=0)
def calls_until(gate):
    def nothing():
        pass

    while not gate.exists():
        for _ in range(100_000):
            nothing()


@pytest.mark.skipif(sys.version_info >= (3, 12), reason="only on 3.11 does a catch slow calls")
def test_calls_that_a_catch_slows_count_towards_its_bound(s, gate):
    s.catch(location_of(__file__, "sums"), COSTLY, pause=False)
    _ref = calls_until.remote(gate)
    assert "ran unwatched" in event(s, "bad_condition").detail


@hopstep.remote(timeout=2, max_retries=0)
def sums_cheaply(count):
    total = 0
    for km in range(count):
        total += km  # @cheaply
    return "done"


def test_millions_of_cheap_tests_time_no_task_out(s):
    s.catch(location_of(__file__, "cheaply"), "total < 0 or km < 0", pause=False)
    assert result(sums_cheaply.remote(3_000_000)) == "done"

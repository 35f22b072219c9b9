"""A catch that never matches fails no task, however busy its line is."""

import time

import pytest
from debugging import event, result

import hopstep
from hopstep.exceptions import TaskTimeoutError
from support import location_of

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

"""An open bug: a catch misses a task."""

import pytest
from open_bugs import expect, known, new_session, result, says_that_a_task_passed

import hopstep
from traces import until

pytestmark = pytest.mark.debugger


@known("a node tests no catch on a task that another session has")
def test_a_catch_says_that_its_match_is_another_sessions(cluster):
    @hopstep.remote
    def leg():
        return 1

    with new_session() as first, new_session() as second:
        second.catch("leg")
        with first.marking():
            assert result(leg.remote()) == 1
        expect(until(lambda: says_that_a_task_passed(second), 5), True)

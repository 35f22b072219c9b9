"""Open bugs: a catch misses a task, or changes when a worker ends."""

import os
import subprocess

import pytest
from open_bugs import expect, known, new_session, result

import hopstep
from support import PATIENCE, is_running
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
        said = until(lambda: any(it.kind == "breakpoints_dropped" for it in second.events()), 5)
        expect(said, True)


@known("a worker in which a running task was caught takes no other, and so ends as unused")
@pytest.mark.timeout(240)
def test_a_subprocess_in_steady_use_outlasts_a_catch_by_minutes(make_cluster):
    @hopstep.remote
    def use(children):
        pid = os.getpid()
        return pid, children.get(pid) or subprocess.Popen(["sleep", "600"]).pid

    def call_until_caught():
        ref = use.remote(children)
        assert until(lambda: s.stops() or hopstep.wait([ref], timeout=0)[0])
        is_caught = bool(s.stops())
        if is_caught:
            s.wait(PATIENCE).resume()
        children.update([result(ref)])
        return is_caught and result(ref)[1]

    def has_ended():
        children.update([result(use.remote(children))])
        return not is_running(child)

    make_cluster(1, 1)
    children = {}
    with new_session() as s:
        s.catch("use", "pid in children", returns=True)
        while not (child := call_until_caught()):
            pass
    expect(until(has_ended, 150), False)

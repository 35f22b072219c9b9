"""Open bugs: a pause stops a timeout that it has nothing to do with, or misses one."""

import concurrent.futures
import select
import time

import pytest
from open_bugs import expect, first_line, known, new_session, outcome, result

import hopstep
from hopstep.exceptions import GetTimeoutError
from support import PATIENCE, launch, pausing, stop_in
from traces import note, until

pytestmark = pytest.mark.debugger


@known("a task has one clock, which stops while any of its threads waits for a paused task")
def test_a_pause_stops_no_timeout_on_unrelated_work(cluster, tmp_path):
    paused, verdict = tmp_path / "paused", tmp_path / "verdict"

    @hopstep.remote
    def rate():
        pass

    @hopstep.remote
    def quote():
        with concurrent.futures.ThreadPoolExecutor(2) as pool:
            ref = rate.remote()
            pool.submit(hopstep.get, ref)
            until(paused.exists)
            work = pool.submit(select.select, [], [], [], 5)
            note(verdict, outcome(lambda: work.result(timeout=3) and "in time", TimeoutError))

    with new_session() as s:
        stop_in(s, "rate", quote)
        note(paused)
        expect(first_line(verdict), "TimeoutError")


@known(
    "a child's polls are left out only below a paused task that has a timeout or a deadline",
    always=False,
)
def test_a_child_that_polls_for_its_paused_parent_is_in_time_for_its_get(cluster, tmp_path):
    def write_rows():
        note(tmp_path / "rows")

    @hopstep.remote(num_cpus=0)
    def consumer():
        note(tmp_path / "began")
        return until((tmp_path / "rows").exists)

    @hopstep.remote(num_cpus=0)
    def producer():
        ref = consumer.remote()
        until((tmp_path / "began").exists)
        write_rows()
        return outcome(lambda: hopstep.get(ref, timeout=0.5), GetTimeoutError)

    with pausing("write_rows", 6) as s:
        expect(result(launch(s, producer)), True)


@known("its loop may be polling for the paused parent, whose own limit is shorter", always=False)
def test_a_childs_longer_timeout_passes_while_its_parent_is_paused(cluster, tmp_path):
    @hopstep.remote(num_cpus=0, timeout=6, max_retries=0)
    def child():
        while not (tmp_path / "up").exists():
            time.sleep(0.02)

    @hopstep.remote(num_cpus=0, timeout=5)
    def parent():
        ref = child.remote()
        breakpoint()
        return [ref]

    with new_session() as s:
        ref = launch(s, parent)
        s.wait(PATIENCE)
        time.sleep(9)
        (tmp_path / "up").touch()
    expect(type(result(ref)[0].future().exception()).__name__, "TaskTimeoutError")

"""Open bugs: a pause stops a timeout that it has nothing to do with, or misses one."""

import concurrent.futures
import select

import pytest
from open_bugs import expect, known, outcome, result

import hopstep
from hopstep.exceptions import GetTimeoutError, TaskTimeoutError
from support import launch, pausing
from traces import note, until

pytestmark = pytest.mark.debugger


@known(
    "a task has one clock, which stops while any of its threads waits for a paused task",
    always=False,
)
def test_a_pause_stops_no_timeout_on_unrelated_work(cluster):
    @hopstep.remote
    def rate():
        pass

    @hopstep.remote
    def quote():
        with concurrent.futures.ThreadPoolExecutor(2) as pool:
            ref = rate.remote()
            pool.submit(hopstep.get, ref)
            try:
                return pool.submit(select.select, [], [], [], 4).result(timeout=3) or "in time"
            except TimeoutError:
                return "late"

    with pausing("rate", 5) as s:
        expect(result(launch(s, quote)), "late")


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


@known("a paused child stops its parent's timeout, but not the waits for that error", always=False)
def test_a_wait_for_a_timeout_that_a_pause_puts_off_does_not_time_out(cluster):
    @hopstep.remote(num_cpus=0)
    def child():
        pass

    @hopstep.remote(num_cpus=0, timeout=1, max_retries=0)
    def hangs():
        child.remote()
        select.select([], [], [], 10)

    @hopstep.remote(num_cpus=0)
    def caller():
        return outcome(
            lambda: hopstep.get(hangs.remote(), timeout=2), GetTimeoutError, TaskTimeoutError
        )

    with pausing("child", 3) as s:
        expect(result(launch(s, caller)), "TaskTimeoutError")

"""Open bugs: debugging changes which timeout fires, or which task wins a race."""

import concurrent.futures
import select
import sys
import time

import pytest
from open_bugs import (
    expect,
    first_line,
    known,
    new_session,
    outcome,
    result,
)

import hopstep
from hopstep.exceptions import TaskTimeoutError
from support import PATIENCE, launch, pausing, stop_in
from traces import note, until

pytestmark = pytest.mark.debugger


@known("a task that starts in a paused task's slot is not charged the wait that it was spared")
def test_a_slot_that_a_pause_frees_decides_no_race(make_cluster, tmp_path):
    def compile_rates():
        time.sleep(4)

    @hopstep.remote(node="n1")
    def build():
        note(tmp_path / "building")
        compile_rates()

    @hopstep.remote
    def quote(seconds):
        time.sleep(seconds)

    @hopstep.remote(node="n0")
    def winner():
        built = build.remote()
        until((tmp_path / "building").exists)
        queued, far = quote.options(node="n1").remote(0), quote.options(node="n2").remote(2.5)
        return "far" if hopstep.wait([queued, far])[0] == [far] else "queued"

    make_cluster(3, 1)
    with pausing("compile_rates", 3) as s:
        got = result(launch(s, winner))
    expect(got, "far")


@pytest.mark.skipif(sys.version_info >= (3, 12), reason="only Python 3.11 traces every call")
@known("what tracing costs pure Python is estimated, and on the long side", always=False)
def test_a_breakpoint_that_is_never_hit_changes_no_timeout_of_pure_python(cluster, tmp_path):
    def never_called():
        pass

    def digest(record):
        return record

    @hopstep.remote(timeout=1.5, max_retries=0)
    def audit():
        note(tmp_path / "began")
        while not (tmp_path / "enough").exists():
            for _ in range(1000):
                digest(b"")
        return "audited"

    with new_session() as s:
        s.break_at("never_called")
        ref = launch(s, audit)
        first_line(tmp_path / "began")
        time.sleep(3.5)
        note(tmp_path / "enough")
        expect(outcome(lambda: result(ref), TaskTimeoutError), "TaskTimeoutError")


@known("own code beside a paused child may be polling the child, so it is not charged")
@pytest.mark.parametrize("pause", [3, 5.5], ids=["past the resume", "within the pause"])
def test_a_parent_that_works_beside_a_paused_child_times_out(cluster, pause):
    @hopstep.remote
    def child():
        return "in time"

    @hopstep.remote(timeout=3, max_retries=0)
    def parent():
        ref = child.remote()
        select.select([], [], [], 4)
        return hopstep.get(ref)

    with pausing("child", pause) as s:
        got = outcome(lambda: result(launch(s, parent)), TaskTimeoutError)
    expect(got, "TaskTimeoutError")


@known("a client that uses Session has no clock of its own, so it sees the pause")
def test_a_clients_races_leave_out_a_pause(cluster):
    @hopstep.remote
    def fast():
        return "fast"

    @hopstep.remote
    def slow():
        time.sleep(2)
        return "slow"

    with pausing("fast", 4) as s:
        futures = [launch(s, task).future() for task in (fast, slow)]
        got = next(concurrent.futures.as_completed(futures, PATIENCE)).result()
    expect(got, "fast")


@known("only refs' futures are put in order, and each thread's get ends by itself")
def test_a_pause_decides_no_race_between_a_pools_gets(cluster, tmp_path):
    @hopstep.remote(num_cpus=0)
    def quick():
        return "quick"

    @hopstep.remote(num_cpus=0)
    def slow():
        time.sleep(2)

    @hopstep.remote
    def first():
        with concurrent.futures.ThreadPoolExecutor(2) as pool:
            futures = [pool.submit(hopstep.get, child.remote()) for child in (quick, slow)]
            note(tmp_path / "winner", next(concurrent.futures.as_completed(futures)).result())

    with new_session() as s:
        stop_in(s, "quick", first)
        until((tmp_path / "winner").exists)
    expect(first_line(tmp_path / "winner"), "quick")

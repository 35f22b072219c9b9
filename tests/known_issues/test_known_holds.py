"""Open bugs: work that goes on through a pause is not always timed."""

import select
import subprocess
import sys
import time

import pytest
from open_bugs import expect, known, new_session, outcome, result

import hopstep
from hopstep.exceptions import GetTimeoutError
from support import PATIENCE, environment, launch, pausing, stop_in, suspend
from traces import note, until

pytestmark = pytest.mark.debugger


@known("nobody notes when another submitter's job ends")
def test_anothers_job_that_ends_during_a_pause_still_misses_a_deadline(cluster, tmp_path):
    @hopstep.remote(num_cpus=0)
    def slow():
        until((tmp_path / "paused").exists)
        time.sleep(6)

    def checked():
        pass

    @hopstep.remote(num_cpus=0)
    def reader(job_id):
        checked()
        return outcome(lambda: hopstep.job(job_id).result(timeout=5), GetTimeoutError)

    job = hopstep.submit(slow)
    with new_session() as s:
        ref, stop = stop_in(s, "checked", reader, job.id)
        note(tmp_path / "paused")
        job.result(timeout=PATIENCE)
        stop.resume()
        expect(result(ref), "GetTimeoutError")


@known("a task's clock stops with a future that has a callback, though it works on", always=False)
def test_work_after_giving_a_held_future_a_callback_counts_in_a_race(cluster):
    @hopstep.remote(num_cpus=0)
    def child():
        pass

    @hopstep.remote(num_cpus=0)
    def slow():
        future = child.remote().future()
        future.add_done_callback(id)
        select.select([], [], [], 4)
        future.result()

    @hopstep.remote(num_cpus=0)
    def winner():
        slower, quick = slow.remote(), hopstep.remote(num_cpus=0)(lambda: time.sleep(2.5)).remote()
        return "quick" if hopstep.wait([slower, quick])[0] == [quick] else "slow"

    with pausing("child", 4.5) as s:
        got = result(launch(s, winner))
    expect(got, "quick")


@known("a loop that may be polling for a paused child takes no time", always=False)
def test_a_loop_that_looks_like_a_poll_counts_in_a_race(cluster):
    @hopstep.remote(num_cpus=0)
    def child():
        pass

    @hopstep.remote(num_cpus=0)
    def slow():
        ref, rows = child.remote(), iter(range(1, 41))
        while next(rows, None):
            time.sleep(0.1)
        hopstep.get(ref)

    @hopstep.remote(num_cpus=0)
    def winner():
        slower, quick = slow.remote(), hopstep.remote(num_cpus=0)(lambda: time.sleep(2.5)).remote()
        return "quick" if hopstep.wait([slower, quick])[0] == [quick] else "slow"

    with pausing("child", 3.5) as s:
        got = result(launch(s, winner))
    expect(got, "quick")


DEBUGGER = """
from hopstep.debug import Session
with Session(node="n0") as s:
    s.catch("quote", hold=6)
    print("set", flush=True)
    s.wait(60)
    print("stopped", flush=True)
    input()
"""


@known("a retry's wait for a silent session is not counted as a pause")
def test_a_hold_bounds_a_retrys_wait_for_a_frozen_debugger(make_cluster, write_script):
    @hopstep.remote(node="n1")
    def quote():
        return 7

    cluster = make_cluster(2, node="n0")
    command, pipe = [sys.executable, write_script(DEBUGGER)], subprocess.PIPE
    with subprocess.Popen(command, env=environment(cluster), stdin=pipe, stdout=pipe) as debugger:
        try:
            assert debugger.stdout.readline() == b"set\n"
            ref = quote.remote()
            assert debugger.stdout.readline() == b"stopped\n"
            suspend(debugger)
            cluster.kill("n1")
            # The session expires after 15 s at the soonest.
            is_in_time = until(lambda: hopstep.wait([ref], timeout=0)[0], 9)
        finally:
            debugger.kill()
    expect(is_in_time, True)

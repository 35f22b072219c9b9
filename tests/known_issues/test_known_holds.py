"""Open bugs: work that goes on through a pause is not always timed."""

import select
import time

import pytest
from open_bugs import expect, known, new_session, outcome, result

import hopstep
from hopstep.exceptions import GetTimeoutError
from support import PATIENCE, launch, pausing, stop_in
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

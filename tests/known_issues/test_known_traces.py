"""Open bugs: a job can tell that it was debugged, or a catch misses it in silence."""

import os
import sys
import threading
import time

import pytest
from open_bugs import crash_first_attempt, expect, first_line, known, new_session, outcome, result

import hopstep
from hopstep.exceptions import GetTimeoutError
from support import PATIENCE, eventually, stop_in
from traces import lines, note, until

pytestmark = pytest.mark.debugger


def confirm(value):
    return value


def await_event(s, *kinds):
    eventually(lambda: set(kinds) & {e.kind for e in s.events()}, PATIENCE, f"one of {kinds}")


@known("a task that had launched anything before an attach may have passed its refs on")
def test_an_attached_task_that_has_launched_beside_a_pending_ref_runs_once(cluster, tmp_path):
    @hopstep.remote(num_cpus=0)
    def leg(waits):
        return waits and until((tmp_path / "go").exists)

    @hopstep.remote(num_cpus=0)
    def child(_refs):
        hopstep.get(leg.remote(False))
        note(tmp_path / "booked", hopstep.current().task_id)
        until((tmp_path / "go").exists)

    @hopstep.remote
    def parent():
        note(tmp_path / "pids", os.getpid())
        hopstep.get(child.remote([leg.remote(True)]))

    ref = parent.remote()
    with new_session() as s:
        s.pause(first_line(tmp_path / "booked"), timeout=PATIENCE)
        crash_first_attempt(tmp_path / "pids")
        await_event(s, "adopted", "relaunched")
        note(tmp_path / "go")
    result(ref)
    expect(len(lines(tmp_path / "booked")), 1)


@known("a job that a retry submits again may be as late as its reader")
def test_a_job_that_a_retry_submits_again_misses_its_deadline(cluster, tmp_path):
    @hopstep.remote
    def slow():
        until((tmp_path / "go").exists)
        time.sleep(2)
        return "in time"

    @hopstep.remote(retry_exceptions=True)
    def parent():
        if hopstep.current().attempt == 1:
            hopstep.submit(slow, key=str(tmp_path))
            raise OSError("the database hiccuped")
        confirm(None)
        job = hopstep.submit(slow, key=str(tmp_path))
        return outcome(lambda: job.result(timeout=0.5), GetTimeoutError)

    with new_session() as s:
        ref, stop = stop_in(s, "confirm", parent)
        note(tmp_path / "go")
        hopstep.submit(slow, key=str(tmp_path)).result()
        stop.resume()
        expect(result(ref), "GetTimeoutError")


@pytest.mark.skipif(
    sys.version_info >= (3, 12), reason="later versions have events for one function"
)
@known("on Python 3.11 a deep thread takes the frame evaluator from its whole process")
def test_a_catch_by_line_takes_a_task_beside_a_deep_thread(cluster):
    def recurses(depth, is_deep, is_over):
        if depth:
            return recurses(depth - 1, is_deep, is_over)
        is_deep.set()
        return is_over.wait()

    @hopstep.remote
    def quote():
        is_deep, is_over = threading.Event(), threading.Event()
        threading.Thread(target=recurses, args=(150, is_deep, is_over)).start()
        is_deep.wait()
        confirm(None)
        is_over.set()

    with new_session() as s:
        s.catch(f"{__file__}:{confirm.__code__.co_firstlineno + 1}", pause=False)
        result(quote.remote())
        expect(until(s.snapshots, 1), True)

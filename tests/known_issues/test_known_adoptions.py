"""Open bugs: a retry makes the same call as a paused task, and does not adopt it."""

import os
import time

import pytest
from open_bugs import crash_first_attempt, expect, known, new_session, result

import hopstep
from support import PATIENCE, eventually, stop_in
from traces import lines, note, until

pytestmark = pytest.mark.debugger


def shares_a_box(refs):
    return hopstep.get(hopstep.remote(lambda box: len(box)).remote(hopstep.put(refs)))


def takes_ids(refs):
    return len([ref.hex() for ref in refs])


@known("a pending ref that others may have read, or whose id was taken, is equal only to itself")
@pytest.mark.parametrize("use", [shares_a_box, takes_ids])
def test_a_paused_task_that_gave_away_a_pending_ref_runs_once(make_cluster, tmp_path, use):
    @hopstep.remote
    def leg():
        until((tmp_path / "go").exists)
        return 21

    def confirm(count):
        return count

    @hopstep.remote
    def child(refs):
        count = use(refs)
        note(tmp_path / "booked")
        return confirm(count)

    @hopstep.remote
    def parent():
        ref = child.remote([leg.remote()])
        note(tmp_path / "pids", os.getpid())
        return hopstep.get(ref)

    make_cluster(2, 4)
    with new_session() as s:
        ref, _ = stop_in(s, "confirm", parent)
        crash_first_attempt(tmp_path / "pids")
        verdicts = {"adopted", "relaunched"}
        eventually(lambda: verdicts & {e.kind for e in s.events()}, PATIENCE, "the verdict")
        (tmp_path / "go").touch()
    assert result(ref) == 1
    expect(len(lines(tmp_path / "booked")), 1)


@known("the submitter's loop is charged at the resume, for an unknown reason")
def test_a_submitters_timed_poll_costs_its_parent_no_time(cluster, tmp_path):
    @hopstep.remote
    def price():
        return 42

    @hopstep.remote
    def submits():
        job = hopstep.submit(price)
        eventually((tmp_path / "go").exists, PATIENCE)
        return job.result()

    @hopstep.remote(timeout=2, max_retries=0)
    def parent():
        return hopstep.get(submits.remote())

    with new_session() as s:
        ref, stop = stop_in(s, "price", parent)
        time.sleep(4)
        note(tmp_path / "go")
        stop.resume()
        expect(ref.future().exception(PATIENCE), None)

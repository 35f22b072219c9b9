"""Open bugs: after a fault, debugged work runs twice, or differs from its new caller's."""

import os
import time
import uuid

import pytest
from open_bugs import crash_first_attempt, expect, known, new_session, result

import hopstep
from support import PATIENCE, eventually, stop_in
from traces import lines, note

pytestmark = pytest.mark.debugger


def views_after_a_retry_in_another_order(folder, view):
    @hopstep.remote
    def leg(number):
        return number

    def confirm(seen):
        return seen

    @hopstep.remote
    def child(refs):
        note(folder / "booked")
        return confirm(view(refs))

    @hopstep.remote
    def parent():
        way = 1 if hopstep.current().attempt == 1 else -1
        refs = [leg.remote(number) for number in range(16)[::way]][::way]
        note(folder / "pids", os.getpid())
        return hopstep.get(child.remote(refs)), view(refs)

    with new_session() as s:
        ref, _ = stop_in(s, "confirm", parent)
        crash_first_attempt(folder / "pids")
        verdicts = {"adopted", "relaunched"}
        eventually(lambda: verdicts & {e.kind for e in s.events()}, PATIENCE, "the verdict")
    return result(ref)


@known("a ref's text goes by its launch's turn")
def test_a_task_that_kept_the_text_of_a_reordered_ref_runs_once(cluster, tmp_path):
    theirs, mine = views_after_a_retry_in_another_order(tmp_path, str)
    assert theirs == mine
    expect(len(lines(tmp_path / "booked")), 1)


@known("a ref's hash goes by its launch's turn")
def test_a_set_of_reordered_refs_has_one_order_in_an_adopted_task(cluster, tmp_path):
    expect(*views_after_a_retry_in_another_order(tmp_path, lambda it: hopstep.get(list(set(it)))))


@known("a job with another key and other arguments is taken for another job")
def test_a_retrys_job_with_a_new_key_and_time_waits_for_the_paused_one(cluster, tmp_path):
    @hopstep.remote(num_cpus=0)
    def book(city, at):
        note(tmp_path / "booked", city)

    @hopstep.remote
    def order():
        job = hopstep.submit(book, "Oslo", time.time(), key=uuid.uuid4().hex)
        note(tmp_path / "pids", os.getpid())
        job.result()

    with new_session() as s:
        s.catch("book")
        ref = order.remote()
        s.wait(PATIENCE)
        crash_first_attempt(tmp_path / "pids")
        eventually(
            lambda: lines(tmp_path / "booked") or "relaunched" in {e.kind for e in s.events()},
            PATIENCE,
        )
        booked = lines(tmp_path / "booked")
    result(ref)
    expect(booked, [])

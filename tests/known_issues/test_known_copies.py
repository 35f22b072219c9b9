"""Open bugs: after a fault, debugged work runs twice, or differs from its new caller's."""

import os

import pytest
from open_bugs import crash_first_attempt, expect, known, new_session, result

import hopstep
from support import PATIENCE, eventually, stop_in
from traces import lines, note, until

pytestmark = pytest.mark.debugger


def bookings_after_a_retry_in_another_order(folder, view):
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
    theirs, mine = result(ref)
    assert theirs == mine
    return len(lines(folder / "booked"))


@known("a retry's refs have other text, and their hashes go by their turns")
@pytest.mark.parametrize("view", [str, lambda it: hopstep.get(list(set(it)))], ids=["text", "set"])
def test_a_task_that_kept_a_refs_text_or_hashed_reordered_ones_runs_once(cluster, tmp_path, view):
    expect(bookings_after_a_retry_in_another_order(tmp_path, view), 1)


@known("a retry's closest saved job may be the paused one with a new key and time, so it waits")
def test_a_retrys_unrelated_job_is_not_held_by_a_pause(cluster, tmp_path):
    @hopstep.remote(num_cpus=0)
    def price(city):
        note(tmp_path / "priced", city)

    @hopstep.remote
    def dispatcher():
        # As if from a queue, so a retry goes on with the next order.
        city = "Oslo" if hopstep.current().attempt == 1 else "Lisbon"
        job = hopstep.submit(price, city, key=f"{tmp_path} {city}")
        note(tmp_path / "pids", os.getpid())
        job.result()

    with new_session() as s:
        s.catch("price", "city == 'Oslo'")
        ref = dispatcher.remote()
        s.wait(PATIENCE)
        crash_first_attempt(tmp_path / "pids")
        eventually(
            lambda: lines(tmp_path / "priced") or "relaunched" in {e.kind for e in s.events()},
            PATIENCE,
        )
        priced = lines(tmp_path / "priced")
    result(ref)
    expect(priced, ["Lisbon"])


@known("a job's origin does not say which branch a retry above its submitter has replaced")
def test_a_pause_holds_no_job_from_below_another_branchs_retry(cluster, tmp_path):
    @hopstep.remote(num_cpus=0)
    def price(city):
        note(tmp_path / "priced", city)

    @hopstep.remote(num_cpus=0)
    def submitter(city):
        hopstep.submit(price, city).result()

    @hopstep.remote(num_cpus=0, retry_exceptions=True)
    def branch(city):
        if city == "Lisbon":
            assert hopstep.current().attempt > 1
            until((tmp_path / "paused").exists, PATIENCE)
        hopstep.get(submitter.remote(city))

    with new_session() as s:
        s.catch("price", "city == 'Oslo'")
        top = hopstep.remote(lambda: hopstep.get([branch.remote("Oslo"), branch.remote("Lisbon")]))
        ref = top.remote()
        s.wait(PATIENCE)
        note(tmp_path / "paused")
        eventually(
            lambda: lines(tmp_path / "priced") or "relaunched" in {e.kind for e in s.events()},
            PATIENCE,
        )
        priced = lines(tmp_path / "priced")
    result(ref)
    expect(priced, ["Lisbon"])

"""Open bugs: after a fault, debugged work runs twice, or other work is taken for it."""

import os
import signal
import time

import pytest
from open_bugs import crash_first_attempt, expect, known, new_session, outcome, result

import hopstep
from support import PATIENCE, stop_in
from traces import lines, note, until

pytestmark = pytest.mark.debugger


@known("an adopted task keeps the ids of the attempt that launched it")
def test_an_adopted_task_has_the_ids_that_its_new_parent_has(make_cluster, tmp_path):
    @hopstep.remote
    def leg(number):
        return number

    @hopstep.remote
    def child(refs):
        return hopstep.current().task_id, hopstep.get(list(set(refs)))

    @hopstep.remote
    def parent():
        refs = [leg.remote(number) for number in range(8)]
        hopstep.wait(refs, num_returns=8)
        ref = child.remote(refs)
        note(tmp_path / "pids", os.getpid())
        task_id, order = hopstep.get(ref)
        return {
            "same id": int(task_id.split("-")[1], 16) == int(ref.hex()[16:], 16),
            "same order": order == hopstep.get(list(set(refs))),
        }

    make_cluster(2)
    with new_session() as s:
        ref, _ = stop_in(s, "child", parent)
        crash_first_attempt(tmp_path / "pids")
        assert until(lambda: "adopted" in [event.kind for event in s.events()], PATIENCE)
    expect(result(ref), {"same id": True, "same order": True})


@known("a ref's text has its id, which a retry changes, so a task that keeps it is not adopted")
def test_a_paused_task_that_kept_a_refs_text_runs_once(make_cluster, tmp_path):
    @hopstep.remote
    def leg():
        return 21

    def book():
        note(tmp_path / "booked")

    @hopstep.remote
    def child(refs):
        message = f"pricing {refs}"
        print(message)
        book()
        return 2 * hopstep.get(refs[0])

    @hopstep.remote
    def parent():
        refs = [leg.remote()]
        hopstep.wait(refs)
        ref = child.remote(refs)
        note(tmp_path / "pids", os.getpid())
        return hopstep.get(ref)

    make_cluster(2)
    with new_session() as s:
        ref, stop = stop_in(s, "book", parent)
        crash_first_attempt(tmp_path / "pids")
        time.sleep(2)
        stop.resume()
        assert result(ref) == 42
        expect(len(lines(tmp_path / "booked")), 1)


@known("a retry's closest saved job is held as the paused job's twin, however unlike it")
def test_a_retrys_unrelated_job_is_not_held_by_a_pause(make_cluster, tmp_path):
    @hopstep.remote
    def price(city):
        note(tmp_path / "priced", city)

    @hopstep.remote
    def dispatcher():
        # As if from a queue, so a retry goes on with the next orders.
        for city in ["Oslo"] if hopstep.current().attempt == 1 else ["Lisbon", "Prague"]:
            hopstep.submit(price, city, key=f"order-{city}")
        note(tmp_path / "pids", os.getpid())
        time.sleep(60)

    make_cluster(3)
    with new_session() as s:
        s.catch("price", "city == 'Oslo'")
        ref = dispatcher.remote()
        s.wait(PATIENCE)
        time.sleep(0.5)
        crash_first_attempt(tmp_path / "pids")
        until(lambda: len(lines(tmp_path / "priced")) == 2, 6)
        expect(sorted(lines(tmp_path / "priced")), ["Lisbon", "Prague"])

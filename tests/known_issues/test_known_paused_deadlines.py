"""Open bugs: a pause changes whether a task meets its `deadline=`, or a later timeout."""

import asyncio
import os
import time

import pytest
from open_bugs import crash_first_attempt, expect, known, new_session, outcome, result

import hopstep
from hopstep.exceptions import DeadlineExceededError, TaskTimeoutError
from support import PATIENCE, eventually, launch, stop_in
from traces import lines, note, until

pytestmark = pytest.mark.debugger

light = hopstep.remote(num_cpus=0)


def verdict(ref):
    try:
        return result(ref)
    except (DeadlineExceededError, TaskTimeoutError, TimeoutError):
        return "late"


def unless_late(probe, ref):
    """What `probe` comes to give. On a starved host a deadline can end `ref` first."""
    eventually(lambda: probe() or hopstep.wait([ref], timeout=0)[0], PATIENCE)
    return probe() or pytest.skip("the deadline passed before the scene was set")


@known("an adopted attempt keeps the deadline that it has missed", always=False)
def test_a_retry_does_not_get_the_answer_of_a_late_task(cluster, tmp_path):
    slow_once, paused = tmp_path / "slow once", tmp_path / "paused"

    def price():
        try:
            return hopstep.get(light(lambda: "live").remote())
        except DeadlineExceededError:
            return "fallback"

    @hopstep.remote(num_cpus=0, deadline=2)
    def quote():
        if not slow_once.exists():
            note(slow_once)
            time.sleep(3)
            breakpoint()
        return price()

    @hopstep.remote(num_cpus=0, retry_exceptions=True, max_retries=1)
    def request():
        try:
            return hopstep.get(quote.remote())
        except DeadlineExceededError:
            until(lambda: paused.exists() or not slow_once.exists())
            raise

    def has_launched_again():
        return {"adopted", "relaunched"} & {event.kind for event in s.events()}

    with new_session() as s:
        ref = launch(s, request)
        (stop,) = unless_late(s.stops, ref)
        note(paused)
        until(has_launched_again, 5)
        stop.resume()
        expect(verdict(ref), "live")


@known("the launch that adopts a task counts its deadline from the start", always=False)
def test_an_adopted_task_misses_the_deadline_that_it_would_miss(cluster, tmp_path):
    pids = tmp_path / "pids"

    @hopstep.remote(num_cpus=0, deadline=3)
    def work():
        time.sleep(1.5)
        breakpoint()
        time.sleep(2.2)
        return "in time"

    @light
    def parent():
        note(pids, os.getpid())
        ref = work.remote()
        until(lambda: len(lines(pids)) > 1)
        return hopstep.get(ref)

    with new_session() as s:
        ref = launch(s, parent)
        if not until(s.stops, 10):
            pytest.skip("the deadline passed before the task started")
        crash_first_attempt(pids)
        until(lambda: any(event.kind == "adopted" for event in s.events()), 5)
        s.detach()
        expect(verdict(ref), "late")


@known("a deadline is not charged for a wait on another task in a pause", always=False)
def test_a_slow_argument_beside_a_paused_one_misses_a_deadline(cluster):
    with new_session() as s:
        paused = launch(s, light(lambda: breakpoint()))
        stop = s.wait(PATIENCE)
        slow = launch(s, light(lambda: time.sleep(2.5)))
        ref = launch(s, light(lambda *_: "in time").options(deadline=1), paused, slow)
        result(slow)
        stop.resume()
        expect(verdict(ref), "late")


@known("a child's copy of its parent's deadline runs on while the parent is paused", always=False)
def test_a_pause_stops_the_deadline_that_a_child_has_inherited(cluster, tmp_path):
    rows = tmp_path / "rows"

    @hopstep.remote(num_cpus=0, deadline=2)
    def producer():
        consumer = light(lambda: until(rows.exists)).remote()
        breakpoint()
        note(rows)
        return hopstep.get(consumer)

    with new_session() as s:
        ref = launch(s, producer)
        (stop,) = unless_late(s.stops, ref)
        time.sleep(3)
        stop.resume()
        expect(verdict(ref), True)


@known("unmarked work records its ancestors with timeouts, but not deadlines", always=False)
def test_a_caught_task_whose_parent_has_ended_stops_a_deadline_above(make_cluster, tmp_path):
    make_cluster(1, 4)
    ended, done = tmp_path / "ended", tmp_path / "done"

    @light
    def leaf(_):
        note(done)

    @light
    def starter():
        leaf.remote(light(lambda: until(ended.exists)).remote())

    @hopstep.remote(num_cpus=0, deadline=3)
    def middle():
        hopstep.get(starter.remote())
        note(ended)
        return until(done.exists)

    with new_session() as s:
        s.catch("leaf")
        ref = light(lambda: hopstep.get(middle.remote())).remote()
        (stop,) = unless_late(s.stops, ref)
        time.sleep(3.5)
        stop.resume()
        expect(verdict(ref), True)


def resumed_late(s, read):
    """Gives `read` a ref that takes 2 s undebugged, and 4 s with its pause, which is now over."""

    @light
    def work():
        time.sleep(2)
        return "in time"

    paused, stop = stop_in(s, "work", work)
    reader = read(paused)
    time.sleep(2)
    stop.resume()
    time.sleep(0.3)
    return reader


@known("a future's timeout does not allow for a pause that has ended", always=False)
def test_a_futures_timeout_is_not_charged_for_an_earlier_pause(cluster, tmp_path):
    resumed = tmp_path / "resumed"

    @light
    def reader(refs):
        hopstep.wait(refs, timeout=0)
        until(resumed.exists)
        return refs[0].future().result(timeout=1)

    with new_session() as s:
        ref = resumed_late(s, lambda paused: launch(s, reader, [paused]))
        note(resumed)
        expect(verdict(ref), "in time")


@known("a poll does not allow for a pause that has ended", always=False)
def test_a_polling_tasks_timeout_is_not_charged_for_an_earlier_pause(cluster):
    @hopstep.remote(num_cpus=0, max_retries=0, timeout=3)
    def reader(refs):
        time.sleep(2.3)
        while not hopstep.wait(refs, timeout=0)[0]:
            time.sleep(0.05)
        return hopstep.get(refs[0])

    with new_session() as s:
        expect(verdict(resumed_late(s, lambda paused: launch(s, reader, [paused]))), "in time")


@known("an unmarked child is not timed by an argument whose pause has ended", always=False)
def test_an_unmarked_child_is_not_charged_for_its_arguments_earlier_pause(cluster, tmp_path):
    resumed = tmp_path / "resumed"

    @light
    def unmarked(refs):
        hopstep.wait(refs, timeout=0)
        until(resumed.exists)
        return hopstep.get(light(lambda value: value).remote(refs[0]), timeout=1)

    with new_session() as s:
        ref = resumed_late(s, lambda paused: unmarked.remote([paused]))
        note(resumed)
        expect(verdict(ref), "in time")


@known("a client's asyncio timeout stops only while the pause lasts", always=False)
def test_a_clients_await_is_not_charged_for_an_earlier_pause(cluster):
    with new_session() as s:
        ref = resumed_late(s, lambda paused: paused)
        expect(outcome(lambda: asyncio.run(asyncio.wait_for(ref, 1)), TimeoutError), "in time")

"""A pause does not change whether a task meets its `deadline=`, or a later timeout."""

import asyncio
import os
import select
import signal
import time

import pytest
from debugging import result

import hopstep
from hopstep.debug import Session
from hopstep.exceptions import DeadlineExceededError, TaskTimeoutError
from support import PATIENCE, eventually, launch, stop_in
from traces import lines, note, until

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

    with Session() as s:
        ref = launch(s, request)
        (stop,) = unless_late(s.stops, ref)
        note(paused)
        until(has_launched_again, 5)
        stop.resume()
        assert verdict(ref) == "live"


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

    with Session() as s:
        ref = launch(s, parent)
        if not until(s.stops, 10):
            pytest.skip("the deadline passed before the task started")
        os.kill(int(lines(pids)[0]), signal.SIGKILL)
        eventually(lambda: len(lines(pids)) > 1, PATIENCE)
        until(lambda: any(event.kind == "adopted" for event in s.events()), 5)
        s.detach()
        assert verdict(ref) == "late"


def test_a_deadline_is_charged_for_a_slow_task_beside_a_paused_one(s, log):
    paused = launch(s, light(lambda: breakpoint()))
    stop = s.wait(PATIENCE)
    slow = launch(s, light(lambda: until(log.exists) and time.sleep(2)))
    by_arguments, by_get = (
        light(lambda *_: "in time"),
        light(lambda refs: hopstep.get(refs) and "in time"),
    )
    refs = [
        launch(s, task.options(deadline=deadline), *args)
        for deadline in (1, PATIENCE)
        for task, *args in [(by_arguments, paused, slow), (by_get, [paused, slow])]
    ]
    note(log)
    result(slow)
    stop.resume()
    assert [*map(verdict, refs)] == ["late", "late", "in time", "in time"]


@pytest.mark.parametrize(
    ("limit", "error"), [("deadline", DeadlineExceededError), ("timeout", TaskTimeoutError)]
)
def test_a_wait_for_a_deadline_that_a_pause_puts_off_does_not_time_out(s, gate, limit, error):
    @hopstep.remote(num_cpus=0, max_retries=0, **{limit: 1.5})
    def hangs():
        light(lambda: breakpoint()).remote()
        while not gate.exists():
            select.select([], [], [], 0.05)

    @light
    def caller():
        with pytest.raises((error, TimeoutError)) as raised:
            hopstep.get(hangs.remote(), timeout=3)
        return raised.type

    ref = launch(s, caller)
    (stop,) = unless_late(s.stops, ref)
    time.sleep(3.5)
    stop.resume()
    assert issubclass(result(ref), error)


@pytest.mark.parametrize("limit", ["deadline", "timeout"])
@pytest.mark.parametrize("own", [None, 600], ids=["no limit", "a longer limit"])
def test_a_child_that_polls_for_its_paused_parent_uses_up_no_limit(cluster, tmp_path, limit, own):
    rows = tmp_path / "rows"

    @hopstep.remote(num_cpus=0, max_retries=0, **{limit: 2})
    def producer():
        consumer = light(lambda: until(rows.exists)).options(timeout=own).remote()
        breakpoint()
        note(rows)
        return hopstep.get(consumer)

    with Session() as s:
        ref = launch(s, producer)
        (stop,) = unless_late(s.stops, ref)
        time.sleep(3)
        stop.resume()
        assert verdict(ref) is True


def test_a_task_that_catches_its_own_deadlines_error_after_a_pause_is_late(cluster, gate, log):
    def waits_out_the_deadline():
        time.sleep(3)
        note(log)
        until(gate.exists)

    @hopstep.remote(num_cpus=0, deadline=2)
    def price():
        ref = light(waits_out_the_deadline).remote()
        breakpoint()
        try:
            return hopstep.get(ref)
        except DeadlineExceededError:
            return "fallback"

    with Session() as s:
        ref = launch(s, price)
        (stop,) = unless_late(s.stops, ref)
        unless_late(log.exists, ref)
        stop.resume()
        assert verdict(ref) == "late"
        gate.touch()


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

    with Session() as s:
        s.catch("leaf")
        ref = light(lambda: hopstep.get(middle.remote())).remote()
        (stop,) = unless_late(s.stops, ref)
        time.sleep(3.5)
        stop.resume()
        assert verdict(ref) is True


def test_a_timeout_is_charged_for_a_sleep_beside_a_paused_child_but_not_for_a_poll(s, tmp_path):
    @light
    def child(path):
        breakpoint()
        note(path)

    def polls(path):
        return path.exists() or time.sleep(0.1) or polls(path)

    @hopstep.remote(num_cpus=0, max_retries=0, timeout=2)
    def parent(work, path):
        ref = child.remote(path)
        work(path)
        return hopstep.get(ref) or "in time"

    refs = [
        launch(s, parent, it, tmp_path / it.__name__) for it in (polls, lambda _: time.sleep(2.5))
    ]
    for _ in refs:
        s.wait(PATIENCE)
    time.sleep(3)
    s.resume_all()
    assert [*map(verdict, refs)] == ["in time", "late"]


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


def test_a_futures_timeout_is_not_charged_for_an_earlier_pause(cluster, tmp_path):
    resumed = tmp_path / "resumed"

    @light
    def reader(refs):
        hopstep.wait(refs, timeout=0)
        until(resumed.exists)
        return refs[0].future().result(timeout=1)

    with Session() as s:
        ref = resumed_late(s, lambda paused: launch(s, reader, [paused]))
        note(resumed)
        assert verdict(ref) == "in time"


def test_a_polling_tasks_timeout_is_not_charged_for_an_earlier_pause(cluster):
    @hopstep.remote(num_cpus=0, max_retries=0, timeout=3)
    def reader(refs):
        time.sleep(2.3)
        while not hopstep.wait(refs, timeout=0)[0]:
            time.sleep(0.05)
        return hopstep.get(refs[0])

    with Session() as s:
        assert verdict(resumed_late(s, lambda paused: launch(s, reader, [paused]))) == "in time"


def test_an_unmarked_child_is_not_charged_for_its_arguments_earlier_pause(cluster, tmp_path):
    resumed = tmp_path / "resumed"

    @light
    def unmarked(refs):
        hopstep.wait(refs, timeout=0)
        until(resumed.exists)
        return hopstep.get(light(lambda value: value).remote(refs[0]), timeout=1)

    with Session() as s:
        ref = resumed_late(s, lambda paused: unmarked.remote([paused]))
        note(resumed)
        assert verdict(ref) == "in time"


def test_a_clients_await_is_not_charged_for_an_earlier_pause(cluster):
    with Session() as s:
        ref = resumed_late(s, lambda paused: paused)
        assert asyncio.run(asyncio.wait_for(ref, 1)) == "in time"

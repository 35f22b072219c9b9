"""A task's other threads go on through a pause, unless they wait for the task or for a ref."""

import asyncio
import itertools
import queue
import sched
import select
import signal
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor, as_completed

from debugging import result

import hopstep
from support import PATIENCE, eventually, stop_in
from traces import lines, note, until


@hopstep.remote(num_cpus=0)
def child():
    pass


def numbered(renew, done):
    for _ in itertools.count():
        renew()
        if done.wait(0.05):
            break


def by_a_sentinel(renew, done):
    for _ in iter(lambda: done.wait(0.05), True):
        renew()


def that_can_fail(renew, done):
    due = time.monotonic()
    while not done.wait(0.02):
        if time.monotonic() >= due:
            due += 0.05
            if renew():
                break


def scheduled(renew, done):
    def tick():
        renew()
        if not done.is_set():
            scheduler.enter(0.05, 0, tick)

    scheduler = sched.scheduler()
    tick()
    scheduler.run()


def through_a_task(renew, done):
    other = hopstep.remote(num_cpus=0)(lambda: None)
    that_can_fail(lambda: hopstep.get(other.remote()) or renew(), done)


async def beats(renew, done):
    while not done.is_set():
        renew()
        await asyncio.sleep(0.05)


def in_its_own_event_loop(renew, done):
    asyncio.run(beats(renew, done))


def test_a_heartbeat_of_any_shape_goes_on_through_a_pause(s, tmp_path):
    shapes = [numbered, by_a_sentinel, that_can_fail, scheduled, through_a_task]
    paths = {it: tmp_path / it.__name__ for it in [*shapes, in_its_own_event_loop]}

    @hopstep.remote
    def holds_leases():
        done = threading.Event()
        with ThreadPoolExecutor(len(paths)) as pool:
            for heartbeat, path in paths.items():
                pool.submit(heartbeat, lambda path=path: note(path), done)
            hopstep.get(child.remote())
            done.set()

    assert_they_grow_in_a_pause(s, holds_leases, paths.values())


def assert_they_grow_in_a_pause(s, task, paths):
    ref, stop = stop_in(s, "child", task)
    for path, before in [(path, len(lines(path))) for path in paths]:
        assert until(lambda path=path, before=before: len(lines(path)) > before + 10, 20), path.name
    stop.resume()
    result(ref)


def test_a_heartbeat_in_the_awaiting_loop_goes_on_through_a_pause(s, tmp_path):
    paths = [tmp_path / "until done", tmp_path / "for ever", tmp_path / "counted"]

    async def beats_for_ever():
        while True:
            await asyncio.sleep(0.05)
            note(paths[1])

    async def counts_its_beats():
        number = 0
        while True:
            number += 1
            if number > 1:
                note(paths[2])
            await asyncio.sleep(0.05)

    @hopstep.remote
    async def holds_leases():
        beating = asyncio.gather(
            beats(lambda: note(paths[0]), asyncio.Event()), beats_for_ever(), counts_its_beats()
        )
        await child.remote()
        beating.cancel()

    assert_they_grow_in_a_pause(s, holds_leases, paths)


def test_a_coroutine_that_counts_its_sleeps_does_not_give_up_in_a_pause(s, gate):
    @hopstep.remote
    async def watchdog():
        awaited, turns = asyncio.ensure_future(child.remote()), 0
        while not awaited.done():
            await asyncio.sleep(0.1)
            turns += gate.exists()
            if turns > 30:
                awaited.cancel()
        return awaited.cancelled()

    ref, stop = stop_in(s, "child", watchdog)
    gate.touch()
    time.sleep(5)
    stop.resume()
    assert result(ref) is False


def test_a_threads_timeout_on_what_the_task_will_do_outlasts_a_pause(s, gate, log):
    @hopstep.remote
    def feeds():
        box, done, futures = queue.Queue(), threading.Event(), [Future(), Future()]

        def in_the_pause(wait):
            until(gate.exists)
            note(log)
            return wait()

        def first_of_them():
            for future in as_completed(futures, 2):
                if future.done():
                    return True

        async def awaits():
            return not await asyncio.wait_for(asyncio.wrap_future(futures[0]), 2)

        waits = [
            first_of_them,
            lambda: asyncio.run(awaits()),
            lambda: [it.wait(2) for it in (done, done)] == [True, True],
            lambda: [box.get(timeout=2) for _ in range(2)] == [True, True],
            lambda: done.wait(2),
            lambda: time.sleep(2) or done.is_set(),
            lambda: len([*as_completed(futures, 2)]) == 2,
        ]
        with ThreadPoolExecutor(len(waits)) as pool:
            waited = pool.map(in_the_pause, waits)
            hopstep.get(child.remote())
            done.set()
            for future in futures:
                box.put(True)
                future.set_result(None)
                time.sleep(0.05)
            return [*waited]

    ref, stop = stop_in(s, "child", feeds)
    gate.touch()
    eventually(lambda: len(lines(log)) == 7, PATIENCE)
    time.sleep(2.5)
    stop.resume()
    assert result(ref) == [True] * 7


def test_an_alarm_that_is_set_in_a_pause_outlasts_it(s, gate, log):
    @hopstep.remote
    def waits():
        box = queue.SimpleQueue()
        child.remote().future().add_done_callback(lambda _: box.put(True))
        while not gate.exists():
            select.select([], [], [], 0.02)
        signal.signal(signal.SIGALRM, lambda *_: box.put(False))
        signal.alarm(2)
        note(log)
        try:
            return box.get()
        finally:
            signal.alarm(0)

    ref, stop = stop_in(s, "child", waits)
    gate.touch()
    eventually(log.exists, PATIENCE)
    time.sleep(2.5)
    stop.resume()
    assert result(ref)

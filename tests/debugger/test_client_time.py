"""A client's thread that waited out a pause has its next deadline where it would have been."""

import asyncio
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from debugging import result

import hopstep
from hopstep.exceptions import GetTimeoutError
from support import PATIENCE, launch


@hopstep.remote(num_cpus=0)
def fast():
    pass


@hopstep.remote(num_cpus=0)
def nap(seconds):
    time.sleep(seconds)


@contextmanager
def first_pause_lasts(s, seconds):
    s.break_at("fast", temporary=True)

    def engineer():
        stop = s.wait(PATIENCE)
        time.sleep(seconds)
        stop.resume()

    thread = threading.Thread(target=engineer)
    thread.start()
    yield
    thread.join()


def within(ref, timeout):
    try:
        return hopstep.get(ref, timeout=timeout) or "met"
    except GetTimeoutError:
        return "missed"


def on_another_thread(first, second):
    result(first)
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(within, second, 0.5).result()


def after_a_future(first, second):
    future = second.future()
    result(first)
    future.result()
    return within(second, 0.5)


def after_a_new_task(first, second):
    result(first)
    result(nap.remote(3))
    return within(second, 0.5)


def after_a_subprocess(first, second):
    with subprocess.Popen(["sleep", "3.5"]):
        result(first)
    return within(second, 0.5)


def after_a_threads_work(first, second):
    with ThreadPoolExecutor(1) as pool:
        work = pool.submit(time.sleep, 3.5)
        result(first)
        work.result()
        return within(second, 0.5)


def again_and_again(first, second):
    result(first)
    return [within(second, timeout) for timeout in (0.5, 0.5, 10, 0.5)]


READS = {
    "get": (lambda first, second: result(first) or within(second, 0.5), "missed"),
    "wait": (lambda first, second: result(first) or hopstep.wait([second], timeout=0.5)[0], []),
    "enough time": (lambda first, second: result(first) or within(second, 10), "met"),
    "again": (again_and_again, ["missed", "missed", "met", "met"]),
    "after a future": (after_a_future, "met"),
    "after a new task": (after_a_new_task, "met"),
    "after a subprocess": (after_a_subprocess, "met"),
    "after a thread's work": (after_a_threads_work, "met"),
    # That may serve a caller who has only just come.
    "another thread": (on_another_thread, "met"),
}


@pytest.mark.parametrize("how", READS)
def test_a_clients_next_deadline_leaves_out_the_pause(s, how):
    read, right = READS[how]
    with first_pause_lasts(s, 4):
        assert read(launch(s, fast), launch(s, nap, 3)) == right


def test_gets_in_turn_each_have_their_own_time(s):
    with first_pause_lasts(s, 5):
        refs = [launch(s, fast), *(launch(s, nap, seconds) for seconds in (1.5, 3, 4.5, 6))]
        assert [within(ref, 4) for ref in refs] == ["met"] * 5


async def awaited(ref):
    return await ref


async def in_a_group(ref):
    async with asyncio.timeout(2), asyncio.TaskGroup() as group:
        group.create_task(awaited(ref))


async def by_wait(ref):
    if (await asyncio.wait([asyncio.ensure_future(ref)], timeout=2))[1]:
        raise TimeoutError


AWAITS = {
    "wait_for": lambda ref: asyncio.wait_for(ref, 2),
    "gather": lambda ref: asyncio.wait_for(asyncio.gather(awaited(ref), awaited(ref)), 2),
    "shield": lambda ref: asyncio.wait_for(asyncio.shield(ref), 2),
    "group": in_a_group,
    "wait": by_wait,
    "late: unrelated": lambda _: asyncio.wait_for(asyncio.sleep(2), 1),
    "late: slow": lambda ref: asyncio.wait_for(asyncio.gather(ref, asyncio.sleep(PATIENCE)), 1),
}


def test_a_pause_stops_only_the_event_loops_timeouts_that_are_round_it(s):
    async def main(ref):
        calls = [call(ref) for call in AWAITS.values()]
        return await asyncio.gather(*calls, return_exceptions=True)

    with first_pause_lasts(s, 3.5):
        got = dict(zip(AWAITS, asyncio.run(main(launch(s, fast))), strict=True))
    errors = {how: type(it) for how, it in got.items() if isinstance(it, BaseException)}
    assert errors == {how: TimeoutError for how in AWAITS if how.startswith("late")}

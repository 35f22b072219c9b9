"""Open bugs: a task's clock gives a parent another answer after its child's pause."""

import asyncio
import contextlib
import itertools
import marshal
import sched
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from open_bugs import expect, known, new_session, outcome, result

import hopstep
from support import PATIENCE, launch, stop_in

pytestmark = pytest.mark.debugger

TIMEOUT, PAUSE = 2, 3


@hopstep.remote(num_cpus=0)
def child(up):
    up.touch()
    return time.monotonic()


def a_childs_reading(up):
    return time.monotonic() <= hopstep.get(child.remote(up)) <= time.monotonic()


def a_converted_deadline(up):
    time.monotonic()
    hopstep.get(child.remote(up))
    return int(time.monotonic()) + 1 - time.monotonic() <= 1


def a_serialised_reading(up):
    began = time.monotonic()
    hopstep.get(child.remote(up))
    return outcome(lambda: bool(marshal.dumps([began, time.monotonic()])), ValueError)


def a_serialised_rounding(up):
    time.monotonic()
    hopstep.get(child.remote(up))
    return outcome(lambda: bool(marshal.dumps(round(time.monotonic(), 3))), ValueError)


def a_heartbeat_that_rests_in_wait_for(up):
    beats = [time.time()]

    async def heartbeat():
        while not up.exists():
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(asyncio.Event().wait(), 0.1)
            beats.append(time.time())

    async def work():
        beating = asyncio.create_task(heartbeat())
        await child.remote(up)
        beating.cancel()

    asyncio.run(work())
    return all(b - a < TIMEOUT for a, b in itertools.pairwise([*beats, time.time()]))


def a_heartbeat_through_a_future(up):
    beats, done = [time.time()], threading.Event()
    renew = hopstep.remote(num_cpus=0)(lambda: time.sleep(0.2))

    def heartbeat():
        while not done.is_set():
            renew.remote().future().result()
            beats.append(time.time())

    with ThreadPoolExecutor() as pool:
        pool.submit(heartbeat)
        hopstep.get(child.remote(up))
        done.set()
    return all(b - a < TIMEOUT for a, b in itertools.pairwise([*beats, time.time()]))


def a_coroutine_that_polls(up):
    async def poll():
        while not up.exists():
            await asyncio.sleep(0.1)
        return True

    child.remote(up)
    return outcome(lambda: asyncio.run(asyncio.wait_for(poll(), TIMEOUT)), TimeoutError)


def a_thread_that_polls(up):
    def poll():
        deadline = time.monotonic() + TIMEOUT
        while not up.exists() and time.monotonic() < deadline:
            time.sleep(0.05)
        return up.exists()

    with ThreadPoolExecutor() as pool:
        polled = pool.submit(poll)
        hopstep.get(child.remote(up))
    return polled.result()


def a_scheduler_that_polls(up):
    began, events = time.monotonic(), sched.scheduler()

    def look():
        if not up.exists():
            events.enter(0.1, 1, look)

    child.remote(up)
    look()
    events.run()
    return time.monotonic() - began < TIMEOUT


def is_in_time(up, clock):
    began = clock()
    hopstep.get(child.remote(up))
    return clock() - began < TIMEOUT


def whole_seconds(up):
    return is_in_time(up, lambda: int(time.monotonic()))


def the_time_of_day(up):
    return is_in_time(up, time.time)


@hopstep.remote(num_cpus=0)
def is_before(deadline):
    return time.monotonic() < deadline


def a_deadline_that_is_passed_on(up):
    deadline = time.monotonic() + TIMEOUT
    hopstep.get(child.remote(up))
    return hopstep.get(is_before.remote(deadline))


def a_daemon_watchdog(up):
    fired = threading.Event()
    watchdog = threading.Timer(TIMEOUT, fired.set)
    watchdog.daemon = True
    watchdog.start()
    hopstep.get(child.remote(up))
    watchdog.cancel()
    return not fired.is_set()


def a_socket(up):
    near, far = socket.socketpair()
    near.settimeout(TIMEOUT)
    child.remote(up).future().add_done_callback(lambda _: far.close())
    return outcome(lambda: near.recv(1) == b"", TimeoutError)


@hopstep.remote(num_cpus=0)
def parent(program, folder):
    return program(folder / program.__name__)


def expect_true_after_a_pause(folder, program):
    with new_session() as s:
        ref, stop = stop_in(s, "child", parent, program, folder)
        time.sleep(PAUSE)
        stop.resume()
        expect(result(ref), True)


@known("a plain number that is compared with a reading is taken for a deadline from before")
@pytest.mark.parametrize("program", [a_childs_reading, a_converted_deadline])
def test_a_plain_time_from_after_a_pause_is_not_in_the_future(cluster, tmp_path, program):
    expect_true_after_a_pause(tmp_path, program)


@known("a reading is of a subclass of float once a pause has come between two of them")
@pytest.mark.parametrize("program", [a_serialised_reading, a_serialised_rounding])
def test_a_reading_can_be_serialised_after_a_pause(cluster, tmp_path, program):
    expect_true_after_a_pause(tmp_path, program)


@known("every `wait_for` in a loop that awaits a paused task goes by the task's clock")
def test_a_heartbeat_that_rests_in_wait_for_goes_on_through_a_pause(cluster, tmp_path):
    expect_true_after_a_pause(tmp_path, a_heartbeat_that_rests_in_wait_for)


@known("a task's futures are answered by its clock, whichever thread has made them")
def test_a_heartbeat_that_waits_for_futures_goes_on_through_a_pause(cluster, tmp_path):
    expect_true_after_a_pause(tmp_path, a_heartbeat_through_a_future)


@known("only some shapes of loop are taken for polls")
@pytest.mark.parametrize(
    "program", [a_coroutine_that_polls, a_thread_that_polls, a_scheduler_that_polls]
)
def test_a_poll_of_any_shape_outlasts_a_pause(cluster, tmp_path, program):
    expect_true_after_a_pause(tmp_path, program)


@known("these go by the real time")
@pytest.mark.parametrize(
    "program",
    [whole_seconds, the_time_of_day, a_deadline_that_is_passed_on, a_daemon_watchdog, a_socket],
)
def test_a_deadline_of_any_kind_outlasts_a_pause(cluster, tmp_path, program):
    expect_true_after_a_pause(tmp_path, program)


@known("a client that is not under `hopstep debug` has no clock")
def test_a_clients_wait_on_an_event_outlasts_a_pause(cluster, tmp_path):
    with new_session() as s:
        s.break_at("child")
        done = threading.Event()
        launch(s, child, tmp_path / "up").future().add_done_callback(lambda _: done.set())
        stop = s.wait(PATIENCE)
        with ThreadPoolExecutor() as pool:
            waited = pool.submit(done.wait, TIMEOUT)
            time.sleep(PAUSE)
            stop.resume()
    expect(waited.result(), True)

"""Open bugs: a task's clock gives a parent another answer after its child's pause."""

import asyncio
import copy
import itertools
import math
import queue
import sched
import signal
import socket
import subprocess
import threading
import time
import xmlrpc.client
from concurrent.futures import ThreadPoolExecutor

import pytest
from open_bugs import expect, known, new_session, outcome, result

import hopstep
from support import PATIENCE, launch

pytestmark = pytest.mark.debugger

TIMEOUT, PAUSE = 3, 5


@hopstep.remote(num_cpus=0)
def child(up):
    up.touch()
    return time.monotonic()


def a_childs_reading(up):
    return hopstep.get(child.remote(up)) <= time.monotonic()


def a_copied_reading(up):
    hopstep.get(child.remote(up))
    return copy.deepcopy(time.monotonic()) <= time.monotonic()


def a_rounded_deadline(up):
    hopstep.get(child.remote(up))
    return math.ceil(time.monotonic() + 1) - time.monotonic() <= 2


def a_serialised_reading(up):
    hopstep.get(child.remote(up))
    return outcome(lambda: "<double>" in xmlrpc.client.dumps((time.monotonic(),)), TypeError)


def goes_on(up, heartbeat):
    beats, done = [time.time()], threading.Event()
    with ThreadPoolExecutor() as pool:
        pool.submit(heartbeat, lambda: beats.append(time.time()) or True, done)
        hopstep.get(child.remote(up))
        done.set()
    return all(b - a < TIMEOUT for a, b in itertools.pairwise([*beats, time.time()]))


def a_numbered_heartbeat(up):
    def heartbeat(renew, done):
        for _ in itertools.count():
            renew()
            if done.wait(0.1):
                break

    return goes_on(up, heartbeat)


def a_heartbeat_that_can_fail(up):
    def heartbeat(renew, done):
        due = time.monotonic()
        while not done.wait(0.02):
            if time.monotonic() >= due:
                due += 0.1
                if not renew():
                    break

    return goes_on(up, heartbeat)


def a_scheduled_heartbeat(up):
    def heartbeat(renew, done):
        def tick():
            if renew() and not done.is_set():
                scheduler.enter(0.1, 0, tick)

        scheduler = sched.scheduler()
        tick()
        scheduler.run()

    return goes_on(up, heartbeat)


def a_heartbeat_in_the_awaiting_loop(up):
    beats = [time.time()]

    async def heartbeat():
        while True:
            await asyncio.sleep(0.1)
            beats.append(time.time())

    async def work():
        beating = asyncio.create_task(heartbeat())
        await child.remote(up)
        beating.cancel()

    asyncio.run(work())
    return all(b - a < TIMEOUT for a, b in itertools.pairwise([*beats, time.time()]))


def a_while_that_counts(up):
    child.remote(up)
    turns = 0
    while not up.exists() and turns < 20:
        turns += 1
        time.sleep(TIMEOUT / 20)
    return up.exists()


def turns_that_rest_on_an_event(up):
    child.remote(up)
    for _ in range(20):
        if up.exists():
            return True
        threading.Event().wait(TIMEOUT / 20)
    return False


def a_coroutine_that_polls(up):
    async def poll():
        while not up.exists():
            await asyncio.sleep(0.1)
        return True

    child.remote(up)
    return outcome(lambda: asyncio.run(asyncio.wait_for(poll(), TIMEOUT)), TimeoutError)


def is_in_time(up, clock):
    began = clock()
    hopstep.get(child.remote(up))
    return clock() - began < TIMEOUT


def whole_seconds(up):
    return is_in_time(up, lambda: time.monotonic_ns() // 10**9)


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


def an_alarm_that_is_set_in_the_pause(up):
    box = queue.SimpleQueue()
    child.remote(up).future().add_done_callback(lambda _: box.put(True))
    subprocess.run(["sleep", "1"], check=True)
    signal.signal(signal.SIGALRM, lambda *_: box.put(False))
    signal.alarm(TIMEOUT)
    try:
        return box.get()
    finally:
        signal.alarm(0)


@hopstep.remote(num_cpus=0)
def parent(program, folder):
    return program(folder / program.__name__)


def expect_true_after_a_pause(folder, *programs):
    with new_session() as s:
        s.break_at("child")
        refs = {it.__name__: launch(s, parent, it, folder) for it in programs}
        for _ in refs:
            s.wait(PATIENCE)
        time.sleep(PAUSE)
        s.resume_all()
        expect({name: result(ref) for name, ref in refs.items()}, dict.fromkeys(refs, True))


@known("a plain number counts as a reading from before the pause")
def test_a_plain_time_from_after_a_pause_is_not_in_the_future(cluster, tmp_path):
    expect_true_after_a_pause(tmp_path, a_childs_reading, a_copied_reading, a_rounded_deadline)


@known("a reading after a pause is of a subclass of float")
def test_a_reading_can_be_serialised_after_a_pause(cluster, tmp_path):
    expect_true_after_a_pause(tmp_path, a_serialised_reading)


@known("on a thread that is no daemon, only some shapes of loop are taken for heartbeats")
def test_a_heartbeat_of_any_shape_goes_on_through_a_pause(cluster, tmp_path):
    expect_true_after_a_pause(
        tmp_path, a_numbered_heartbeat, a_heartbeat_that_can_fail, a_scheduled_heartbeat
    )


@known("all the timers of a loop that awaits a ref go by the task's clock")
def test_a_heartbeat_in_the_awaiting_loop_goes_on_through_a_pause(cluster, tmp_path):
    expect_true_after_a_pause(tmp_path, a_heartbeat_in_the_awaiting_loop)


@known("only some shapes of loop are taken for polls")
def test_a_poll_of_any_shape_outlasts_a_pause(cluster, tmp_path):
    expect_true_after_a_pause(
        tmp_path, a_while_that_counts, turns_that_rest_on_an_event, a_coroutine_that_polls
    )


@known("these go by the real time")
def test_a_deadline_of_any_kind_outlasts_a_pause(cluster, tmp_path):
    expect_true_after_a_pause(
        tmp_path,
        whole_seconds,
        the_time_of_day,
        a_deadline_that_is_passed_on,
        a_daemon_watchdog,
        a_socket,
        an_alarm_that_is_set_in_the_pause,
    )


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

"""Open bugs: a task's clock gives a parent another answer after its child's pause."""

import asyncio
import itertools
import socket
import threading
import time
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


def a_reading_of_a_thread_that_ran_on(up):
    done = threading.Event()
    with ThreadPoolExecutor() as pool:
        reading = pool.submit(lambda: done.wait() and time.monotonic())
        hopstep.get(child.remote(up))
        done.set()
    return reading.result() <= time.monotonic()


def a_timer_that_starts_the_next(up):
    beats, done = [time.time()], threading.Event()

    def beat():
        beats.append(time.time())
        if not done.is_set():
            threading.Timer(TIMEOUT / 2, beat).start()

    beat()
    hopstep.get(child.remote(up))
    done.set()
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


def the_time_of_day(up):
    began = time.time()
    hopstep.get(child.remote(up))
    return time.time() - began < TIMEOUT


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


def expect_true_after_a_pause(folder, *programs):
    with new_session() as s:
        s.break_at("child")
        refs = {it.__name__: launch(s, parent, it, folder) for it in programs}
        for _ in refs:
            s.wait(PATIENCE)
        time.sleep(PAUSE)
        s.resume_all()
        expect({name: result(ref) for name, ref in refs.items()}, dict.fromkeys(refs, True))


@known("a thread that runs on in a pause stays ahead of its task's clock")
def test_a_threads_reading_is_not_in_the_future(cluster, tmp_path):
    expect_true_after_a_pause(tmp_path, a_reading_of_a_thread_that_ran_on)


@known("a Timer that no other has started is taken for a watchdog", always=False)
def test_the_first_timer_of_a_heartbeat_rings_in_a_pause(cluster, tmp_path):
    expect_true_after_a_pause(tmp_path, a_timer_that_starts_the_next)


@known("only some shapes of loop are taken for polls")
def test_a_poll_of_any_shape_outlasts_a_pause(cluster, tmp_path):
    expect_true_after_a_pause(
        tmp_path, a_while_that_counts, turns_that_rest_on_an_event, a_coroutine_that_polls
    )


@known("these go by the real time")
def test_a_deadline_of_any_kind_outlasts_a_pause(cluster, tmp_path):
    expect_true_after_a_pause(tmp_path, the_time_of_day, a_daemon_watchdog, a_socket)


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

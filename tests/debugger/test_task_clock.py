"""A timeout that may have waited on a pause is put off by it. Others fire, and heartbeats go on."""

import asyncio
import contextlib
import ctypes
import multiprocessing
import queue
import select
import signal
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from debugging import result

import hopstep
from support import PATIENCE, eventually, launch, stop_in
from traces import lines, note, until

TIMEOUT, PAUSE = 3, 4.5


@hopstep.remote(num_cpus=0)
def child(path, seconds):
    time.sleep(seconds)
    path.touch()


def is_ready(ref):
    return bool(hopstep.wait([ref], timeout=0)[0])


def within(is_up, clock=time.monotonic, second=1, rest=lambda: time.sleep(0.05)):
    deadline = clock() + TIMEOUT * second
    while not is_up():
        if clock() > deadline:
            return False
        rest()
    return True


def in_turns(is_up):
    for _ in range(20):
        if is_up():
            return True
        time.sleep(TIMEOUT / 20)
    return False


def while_counting(is_up):
    turns = 0
    while not is_up() and turns < 20:
        turns += 1
        time.sleep(TIMEOUT / 20)
    return is_up()


def resting_on_an_event(is_up):
    for _ in range(20):
        if is_up():
            return True
        threading.Event().wait(TIMEOUT / 20)
    return False


def by_lock(ref, lock):
    lock.acquire()
    ref.future().add_done_callback(lambda _: lock.release())
    return lock.acquire(timeout=TIMEOUT)


def by_simple_queue(ref, timeout, box):
    ref.future().add_done_callback(lambda _: box.put(True))
    with contextlib.suppress(queue.Empty):
        return box.get(timeout=timeout)
    return False


def by_timer(ref, _):
    box = queue.SimpleQueue()
    (timer := threading.Timer(TIMEOUT, box.put, [False])).start()
    try:
        return by_simple_queue(ref, None, box)
    finally:
        timer.cancel()


def by_alarm(ref, _):
    box = queue.SimpleQueue()
    signal.signal(signal.SIGALRM, lambda *_: box.put(False))
    signal.alarm(TIMEOUT)
    try:
        return by_simple_queue(ref, None, box)
    finally:
        signal.alarm(0)


async def by_event_loop(path):
    deadline = time.monotonic() + TIMEOUT
    while not path.exists() and time.monotonic() < deadline:
        await asyncio.sleep(0.05)
    return path.exists()


def on_a_thread(*call):
    with ThreadPoolExecutor() as pool:
        return pool.submit(*call).result()


WAITS = {
    "monotonic": lambda ref, _: within(lambda: is_ready(ref)),
    "turns": lambda ref, _: in_turns(lambda: is_ready(ref)),
    "future.done": lambda ref, _: within(ref.future().done),
    "Lock": lambda ref, _: by_lock(ref, threading.Lock()),
    "SimpleQueue": lambda ref, _: by_simple_queue(ref, TIMEOUT, queue.SimpleQueue()),
    "Timer": by_timer,
}
PARENTS_WAITS = WAITS | {
    "a file": lambda _, path: within(path.exists),
    "a file, in turns": lambda _, path: in_turns(path.exists),
    "a file, while counting": lambda _, path: while_counting(path.exists),
    "a file, resting on an event": lambda _, path: resting_on_an_event(path.exists),
    "a file, with no sleep": lambda _, path: within(
        path.exists, rest=lambda: threading.Event().wait(0.05)
    ),
    "a file, in an event loop": lambda _, path: asyncio.run(by_event_loop(path)),
    "perf_counter_ns": lambda _, path: within(path.exists, time.perf_counter_ns, 10**9),
    "a thread's poll": lambda ref, _: on_a_thread(within, lambda: is_ready(ref)),
    "a thread's Lock": lambda ref, _: on_a_thread(by_lock, ref, threading.Lock()),
    "multiprocessing": lambda ref, _: by_lock(ref, multiprocessing.get_context("fork").Lock()),
    "alarm": by_alarm,
}


@hopstep.remote(num_cpus=0)
def parent(folder, how, seconds):
    ref = child.remote(folder / how, seconds)
    # On a busy machine the child can take all of the timeout to start.
    until((folder / "paused").exists)
    try:
        return PARENTS_WAITS[how](ref, folder / how)
    finally:
        hopstep.cancel(ref)


@pytest.mark.parametrize("seconds", [0.2, TIMEOUT + 3], ids=["in time", "late"])
def test_a_parents_wait_ends_as_it_would_with_no_pause(s, tmp_path, seconds):
    s.break_at("child")
    refs = {how: launch(s, parent, tmp_path, how, seconds) for how in PARENTS_WAITS}
    for _ in refs:
        s.wait(PATIENCE)
    note(tmp_path / "paused")
    time.sleep(PAUSE)
    s.resume_all()
    assert {how: result(ref) for how, ref in refs.items()} == dict.fromkeys(refs, seconds < TIMEOUT)


def test_a_parents_wait_that_began_before_the_pause_outlasts_it(s, tmp_path, gate, log):
    def checked():
        pass

    @hopstep.remote(num_cpus=0)
    def source(how):
        note(log)
        until(gate.exists)
        until((tmp_path / f"{how} waits").exists)
        time.sleep(0.3)
        checked()
        (tmp_path / how).touch()

    @hopstep.remote(num_cpus=0)
    def waiter(how):
        ref = source.remote(how)
        until(gate.exists)
        note(tmp_path / f"{how} waits")
        return PARENTS_WAITS[how](ref, tmp_path / how)

    s.break_at("checked")
    refs = {how: launch(s, waiter, how) for how in PARENTS_WAITS}
    eventually(lambda: len(lines(log)) == len(refs), 2 * PATIENCE)
    gate.touch()
    for _ in refs:
        s.wait(PATIENCE)
    time.sleep(PAUSE)
    s.resume_all()
    assert {how: result(ref) for how, ref in refs.items()} == dict.fromkeys(refs, True)


def test_an_unmarked_tasks_wait_that_began_before_the_pause_outlasts_it(s, gate, log):
    def checked():
        pass

    @hopstep.remote(num_cpus=0)
    def source():
        until(gate.exists)
        checked()

    @hopstep.remote(num_cpus=0)
    def reader(how, refs):
        note(log)
        until(lambda: len(lines(log)) == len(WAITS))
        with ThreadPoolExecutor() as pool:
            native = pool.submit(ctypes.CDLL(None).usleep, 2_000_000)
            return WAITS[how](refs[0], None), native.result()

    s.break_at("checked")
    ref = launch(s, source)
    refs = {how: reader.remote(how, [ref]) for how in WAITS}
    eventually(lambda: len(lines(log)) == len(WAITS), PATIENCE)
    time.sleep(0.3)
    gate.touch()
    stop = s.wait(PATIENCE)
    time.sleep(PAUSE)
    stop.resume()
    assert {how: result(ref) for how, ref in refs.items()} == dict.fromkeys(refs, (True, 0))


def beats_by_sleep(path, done):
    while not done.is_set():
        note(path)
        time.sleep(0.05)


def beats_by_the_clock(path, done):
    due = time.monotonic()
    while not done.wait(0.01):
        if time.monotonic() >= due:
            note(path)
            due += 0.05


def beats_by_timers(path, done):
    if not done.is_set():
        note(path)
        threading.Timer(0.05, beats_by_timers, (path, done)).start()


def beats_in_an_event_loop(path, done):
    async def beat():
        while not done.is_set():
            note(path)
            await asyncio.sleep(0.05)

    asyncio.run(beat())


def test_heartbeats_go_on_through_a_pause(s, tmp_path):
    beats = [(it, True) for it in (beats_by_sleep, beats_by_the_clock, beats_by_timers)]
    beats += [(it, False) for it, _ in beats] + [(beats_in_an_event_loop, True)]
    paths = [tmp_path / f"{beat.__name__} {is_daemon}" for beat, is_daemon in beats]

    @hopstep.remote
    def holds_leases():
        done = threading.Event()
        for (beat, is_daemon), path in zip(beats, paths, strict=True):
            threading.Thread(target=beat, args=(path, done), daemon=is_daemon).start()
        until(lambda: all(len(lines(path)) > 1 for path in paths))
        hopstep.get(child.remote(tmp_path / "up", 0))
        done.set()

    ref, stop = stop_in(s, "child", holds_leases)
    for path, before in [(path, len(lines(path))) for path in paths]:
        assert until(lambda path=path, before=before: len(lines(path)) > before + 10, 20), path
    stop.resume()
    result(ref)


def test_a_poll_that_cannot_give_up_goes_on_through_a_pause(s, tmp_path, log):
    @hopstep.remote
    def supervises():
        ref = child.remote(tmp_path / "up", 0)
        while not is_ready(ref):
            note(log)
            time.sleep(0.05)

    ref, stop = stop_in(s, "child", supervises)
    before = len(lines(log))
    eventually(lambda: len(lines(log)) > before + 10, PATIENCE)
    stop.resume()
    result(ref)


def test_timeouts_on_sockets_and_subprocesses_fire_during_a_pause(s, tmp_path, gate, log):
    def asks_outside():
        while not gate.exists():
            select.select([], [], [], 0.02)
        near, _far = socket.socketpair()
        near.settimeout(0.2)
        with contextlib.suppress(TimeoutError):
            near.recv(1)
        with contextlib.suppress(subprocess.TimeoutExpired):
            subprocess.run(["sleep", "600"], timeout=0.2, check=True)
        note(log)

    @hopstep.remote
    def quote():
        threading.Thread(target=asks_outside).start()
        hopstep.get(child.remote(tmp_path / "up", 0))

    ref, stop = stop_in(s, "child", quote)
    gate.touch()
    eventually(log.exists, PATIENCE)
    stop.resume()
    result(ref)


def test_a_reading_keeps_its_real_value_and_a_difference_leaves_out_the_pause(s, tmp_path):
    @hopstep.remote
    def timed():
        began = time.monotonic()
        hopstep.get(child.remote(tmp_path / "up", 0))
        return began, time.monotonic(), time.monotonic() - began

    ref, stop = stop_in(s, "child", timed)
    time.sleep(1.5)
    resumed = time.monotonic()
    stop.resume()
    began, ended, took = result(ref)
    assert type(ended) is float
    assert resumed < ended < time.monotonic()
    assert 0 < took < ended - began - 1


def test_a_native_thread_can_call_python_as_it_exits(s):
    @hopstep.remote(max_retries=0)
    def closes_a_connection():
        libc, key, thread, closed = ctypes.CDLL(None), ctypes.c_uint(), ctypes.c_ulong(), []
        callback = ctypes.CFUNCTYPE(None, ctypes.c_void_p)
        run = callback(lambda _: libc.pthread_setspecific(key, ctypes.c_void_p(7)))
        close = callback(closed.append)
        libc.pthread_key_create(ctypes.byref(key), close)
        libc.pthread_create(ctypes.byref(thread), None, run, None)
        libc.pthread_join(thread, None)
        return closed

    assert result(launch(s, closes_a_connection)) == [7]

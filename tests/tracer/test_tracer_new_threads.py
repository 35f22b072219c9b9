"""Threads that no task has started: a native library's, a pool's, and the debugger's own."""

import _thread
import ctypes
import queue
import struct
import threading
import time
import tracemalloc
from concurrent.futures import ThreadPoolExecutor

import pytest

import hopstep
from hopstep.debug import Session
from support import PATIENCE, eventually, launch, run_hopstep

SIGEV_THREAD = 2


def test_marked_tasks_start_while_native_threads_call_back(make_cluster):
    def never_called():
        pass

    @hopstep.remote(max_retries=0)
    def price(number):
        if not hasattr(ctypes, "callback"):
            # Each expiry calls back on a new thread, whose state is made without Python's lock.
            ctypes.callback = ctypes.CFUNCTYPE(None, ctypes.c_void_p)(bool)
            address = ctypes.cast(ctypes.callback, ctypes.c_void_p).value
            event = struct.pack("PiiP", 0, 0, SIGEV_THREAD, address).ljust(64, b"\0")
            libc, timer = ctypes.CDLL("librt.so.1"), ctypes.c_void_p()
            assert libc.timer_create(time.CLOCK_MONOTONIC, event, ctypes.byref(timer)) == 0
            every = struct.pack("llll", 0, 500_000, 0, 500_000)
            assert libc.timer_settime(timer, 0, every, None) == 0
        return number

    make_cluster(1, 1)
    with Session() as session:
        session.break_at("never_called")
        with session.marking():
            refs = [price.remote(number) for number in range(8000)]
        assert hopstep.get(refs, timeout=PATIENCE) == list(range(8000))


def on_a_bare_thread(work):
    _thread.start_new_thread(work, ())


def on_a_native_thread(work):
    libc, thread = ctypes.CDLL(None), ctypes.c_ulong()
    start = ctypes.CFUNCTYPE(None, ctypes.c_void_p)(lambda _: work())
    assert libc.pthread_create(ctypes.byref(thread), None, start, None) == 0
    libc.pthread_join(thread, None)


def as_a_native_thread_ends(work):
    class Connection:
        def __del__(self):
            work()

    local = threading.local()
    on_a_native_thread(lambda: setattr(local, "connection", Connection()))


def in_an_initializer(work):
    with ThreadPoolExecutor(1, initializer=work) as pool:
        pool.submit(int)


def in_a_done_callback(work):
    with ThreadPoolExecutor(1) as pool:
        added = threading.Event()
        pool.submit(added.wait).add_done_callback(lambda _: work())
        added.set()


WAYS = [
    on_a_bare_thread,
    on_a_native_thread,
    as_a_native_thread_ends,
    in_an_initializer,
    in_a_done_callback,
]


def rate(km):
    return 2 * km


@hopstep.remote(max_retries=0)
def add_rates(way):
    rates, total = queue.SimpleQueue(), 0
    for km in range(3):
        way(lambda km=km: rates.put(rate(km)))
        total += rates.get()
    return total


@pytest.mark.parametrize("way", WAYS)
def test_a_breakpoint_stops_any_thread(session, way):
    session.break_at("rate")
    ref = launch(session, add_rates, way)
    for km in range(3):
        stop = session.wait(PATIENCE)
        assert (stop.function, stop.eval("km")) == ("rate", str(km))
        stop.resume()
    assert hopstep.get(ref, timeout=PATIENCE) == 6


@pytest.mark.parametrize("way", WAYS)
def test_a_shared_worker_says_that_a_thread_has_passed_one(session, way):
    session.break_at("rate")
    ref = launch(session, add_rates.options(shares_process=True, max_retries=1), way)
    assert hopstep.get(ref, timeout=PATIENCE) == 6
    [event] = eventually(session.events)
    assert event.kind == "breakpoints_dropped" and "shares_process" in event.detail


def test_a_breakpoint_stops_a_scripts_bare_thread(shared_cluster, write_script):
    script = write_script("""
        import _thread, queue

        def rate(km):
            rates.put(2 * km)

        rates = queue.SimpleQueue()
        _thread.start_new_thread(rate, (21,))
        rates.get()
    """)
    done = run_hopstep("debug", script, cluster=shared_cluster, input="b rate\nc\np km * 1001\nc\n")
    assert "21021" in done.stdout


def test_a_breakpoint_edit_beside_tracemalloc_crashes_no_worker(cluster):
    @hopstep.remote(max_retries=0)
    def measure():
        for km in range(50):
            tracemalloc.start()
            sum([i * km for i in range(2000)])
            tracemalloc.stop()
        return "done"

    for _ in range(10):
        with Session() as session:
            ref = launch(session, measure)
            while not hopstep.wait([ref], timeout=0.005)[0]:
                session.break_at("never_called").remove()
            assert hopstep.get(ref, timeout=PATIENCE) == "done"

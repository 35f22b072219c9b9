"""After a pause `time.monotonic()` gives plain numbers that agree in a job. Heartbeats go on."""

import copy
import itertools
import marshal
import math
import os
import queue
import sched
import select
import signal
import threading
import time
import xmlrpc.client
from concurrent.futures import ThreadPoolExecutor

import pytest
from debugging import result

import hopstep
from support import PATIENCE, eventually, launch, stop_in
from traces import lines, note

PAUSE = 6


@hopstep.remote(num_cpus=0)
def child():
    return time.monotonic()


@hopstep.remote(num_cpus=0)
def reads():
    return time.monotonic()


def is_not_a_pause_ahead(reading):
    return reading - time.monotonic() < PAUSE / 2


def the_paused_childs():
    sent = time.monotonic()
    reading = hopstep.get(child.remote())
    # The time that its worker took to start may count on one side only.
    return sent <= reading < time.clock_gettime(time.CLOCK_MONOTONIC) - PAUSE / 2


def a_later_childs():
    hopstep.get(child.remote())
    sent = time.monotonic()
    return sent <= hopstep.get(reads.remote())


def a_copy():
    hopstep.get(child.remote())
    return copy.deepcopy(time.monotonic()) <= float(time.monotonic()) <= time.monotonic()


def a_rounded_deadline():
    hopstep.get(child.remote())
    return math.ceil(time.monotonic() + 1) - time.monotonic() <= 2


def a_serialised_one():
    hopstep.get(child.remote())
    readings = time.monotonic(), time.perf_counter_ns()
    return marshal.loads(marshal.dumps(readings)) == readings and bool(
        xmlrpc.client.dumps(readings[:1])
    )


def a_later_threads():
    hopstep.get(child.remote())
    with ThreadPoolExecutor() as pool:
        return is_not_a_pause_ahead(pool.submit(time.monotonic).result())


def a_callbacks():
    box = queue.SimpleQueue()
    child.remote().future().add_done_callback(lambda _: box.put(time.monotonic()))
    return is_not_a_pause_ahead(box.get())


def leaves_out_the_pause(clock=time.monotonic):
    began, really_began = clock(), time.time()
    hopstep.get(child.remote())
    return 0 <= clock() - began < time.time() - really_began - PAUSE / 2


def whole_seconds():
    return leaves_out_the_pause(lambda: time.monotonic_ns() // 10**9)


def a_thread_that_waits():
    with ThreadPoolExecutor() as pool:
        return pool.submit(leaves_out_the_pause).result()


PROGRAMS = [
    the_paused_childs,
    a_later_childs,
    a_copy,
    a_rounded_deadline,
    a_serialised_one,
    a_later_threads,
    a_callbacks,
    leaves_out_the_pause,
    whole_seconds,
    a_thread_that_waits,
]


@hopstep.remote(num_cpus=0)
def runs(program, *args):
    return program(*args)


def test_readings_agree_after_a_pause(s):
    s.break_at("child")
    refs = {it.__name__: launch(s, runs, it) for it in PROGRAMS}
    for _ in refs:
        s.wait(PATIENCE)
    time.sleep(PAUSE)
    s.resume_all()
    assert {name: result(ref) for name, ref in refs.items()} == dict.fromkeys(refs, True)


def test_a_deadline_that_is_given_to_a_later_child_leaves_out_the_pause(s):
    def passes_it_on():
        began, really_began = time.monotonic(), time.time()
        hopstep.get(child.remote())
        return hopstep.get(reads.remote()) - began < time.time() - really_began - PAUSE / 2

    ref, stop = stop_in(s, "child", runs, passes_it_on)
    time.sleep(PAUSE)
    stop.resume()
    assert result(ref)


def test_no_reading_goes_back_in_a_worker_that_other_jobs_use_during_the_pause(s):
    def launches_later():
        hopstep.get(child.remote())
        return hopstep.get([stamps.remote() for _ in range(4)])

    @hopstep.remote(node="n1")
    def stamps():
        return os.getpid(), time.monotonic()

    ref, stop = stop_in(s, "child", runs.options(node="n0"), launches_later)
    time.sleep(1)
    earlier = dict(result(launch(s, stamps)) for _ in range(4))
    stop.resume()
    later = [(earlier[pid], reading) for pid, reading in result(ref) if pid in earlier]
    assert later
    assert all(first < second for first, second in later)


def test_with_no_pause_a_marked_task_reads_the_real_time(s):
    def calls():
        before = time.clock_gettime(time.CLOCK_MONOTONIC)
        return before, time.monotonic(), hopstep.get(reads.remote()), time.monotonic()

    before, first, childs, last = result(launch(s, runs, calls))
    assert before <= first <= min(childs, last)


def numbered(renew, done):
    for _ in itertools.count():
        renew()
        if done.wait(0.05):
            break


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
    while not done.wait(0.05):
        reads.remote().future().result()
        renew()


@pytest.mark.parametrize("heartbeat", [numbered, that_can_fail, scheduled, through_a_task])
def test_a_heartbeat_of_any_shape_goes_on_through_a_pause(s, log, heartbeat):
    def holds_a_lease():
        done = threading.Event()
        with ThreadPoolExecutor() as pool:
            pool.submit(heartbeat, lambda: note(log), done)
            hopstep.get(child.remote())
            done.set()

    ref, stop = stop_in(s, "child", runs, holds_a_lease)
    before = len(lines(log))
    eventually(lambda: len(lines(log)) > before + 10, PATIENCE)
    stop.resume()
    result(ref)


def test_an_alarm_that_is_set_in_a_pause_outlasts_it(s, gate, log):
    def waits():
        box = queue.SimpleQueue()
        child.remote().future().add_done_callback(lambda _: box.put(True))
        while not gate.exists():
            select.select([], [], [], 0.02)
        signal.signal(signal.SIGALRM, lambda *_: box.put(False))
        signal.alarm(PAUSE - 1)
        note(log)
        try:
            return box.get()
        finally:
            signal.alarm(0)

    ref, stop = stop_in(s, "child", runs, waits)
    gate.touch()
    eventually(log.exists, PATIENCE)
    time.sleep(PAUSE)
    stop.resume()
    assert result(ref)

"""After a pause, a program can do with `time.monotonic()` what it could with no debugger."""

import copy
import json
import marshal
import math
import queue
import statistics
import time
import xmlrpc.client
from concurrent.futures import ThreadPoolExecutor

from debugging import result

import hopstep
from support import PATIENCE, launch

PAUSE, WORK = 2, 0.05


@hopstep.remote(num_cpus=0)
def child():
    return time.monotonic()


@hopstep.remote(num_cpus=0)
def runs(program, *args):
    return program(*args)


def after_a_pause(s, function, *calls):
    s.break_at(function)
    refs = [launch(s, runs, *call) for call in calls]
    for _ in refs:
        s.wait(PATIENCE)
    time.sleep(PAUSE)
    s.resume_all()
    return result(refs)


# What each keeps as it starts, and the seconds that it gives as it stops.
STOPWATCHES = {
    "plain": (time.monotonic, lambda it: time.monotonic() - it),
    "negated": (lambda: -time.perf_counter(), lambda it: it + time.perf_counter()),
    "a total": (lambda: 1 - time.perf_counter(), lambda it: it + time.perf_counter() - 1),
    "scaled": (lambda: time.monotonic() * 1e3, lambda it: (1e3 * time.monotonic() - it) / 1e3),
    "divided": (lambda: time.monotonic_ns() / 1e9, lambda it: time.monotonic() - it),
    "whole": (
        lambda: time.monotonic_ns() // 10**6,
        lambda it: (time.monotonic_ns() // 10**6 - it) / 1e3,
    ),
    "rounded": (lambda: round(time.monotonic(), 3), lambda it: round(time.monotonic(), 3) - it),
    "copied": (lambda: copy.deepcopy(time.monotonic()), lambda it: -(it - time.monotonic())),
    "stored": (lambda: json.dumps(time.monotonic()), lambda it: -(float(it) - time.monotonic())),
    "printed": (lambda: f"{time.monotonic():.3f}", lambda it: time.monotonic() - float(it)),
}


def wrong_stopwatches(work, least, spared):
    began = time.time()
    kept = {name: start() for name, (start, _) in STOPWATCHES.items()}
    work()
    took = {name: stop(kept[name]) for name, (_, stop) in STOPWATCHES.items()}
    most = time.time() - began - spared
    return {name: it for name, it in took.items() if not least - 0.002 <= it <= most + 0.002}


def times_later_work(has_read):
    _earlier = has_read and time.monotonic()
    childs = hopstep.get(child.remote())
    time.sleep(0.2)
    first = time.monotonic()
    wrong = wrong_stopwatches(lambda: time.sleep(WORK), WORK, 0)
    last = time.monotonic()
    holds = {
        "middle": first <= (first + last) / 2 <= last,
        "mean": first <= statistics.mean([first, last]) <= last,
        "a child's": time.monotonic() - childs >= 0,
        "a rounded deadline": math.ceil(time.monotonic() + 1) - time.monotonic() <= 2,
        "xmlrpc": "<double>" in xmlrpc.client.dumps((time.monotonic(),)),
    }
    return wrong | {name: it for name, it in holds.items() if not it}


def times_the_pause():
    return wrong_stopwatches(lambda: hopstep.get(child.remote()), 0, PAUSE / 2)


def on_a_thread(program, *args):
    with ThreadPoolExecutor() as pool:
        return pool.submit(program, *args).result()


def times_a_wait_for_the_task():
    box = queue.SimpleQueue()
    with ThreadPoolExecutor() as pool:
        wrong = pool.submit(wrong_stopwatches, box.get, 0, PAUSE / 2)
        box.put(hopstep.get(child.remote()))
    return wrong.result()


def test_a_stopwatch_of_any_kind_is_right_after_a_pause(s):
    calls = [(times_later_work, False), (times_later_work, True), (times_the_pause,)]
    calls += [(on_a_thread, *call) for call in calls] + [(times_a_wait_for_the_task,)]
    assert after_a_pause(s, "child", *calls) == [{}] * len(calls)


def checked():
    pass


def test_readings_that_no_pause_comes_between_are_plain(s):
    def serialises(pause):
        earlier = pause()
        readings = time.monotonic(), time.perf_counter_ns()
        return marshal.loads(marshal.dumps(readings)) == readings and earlier <= readings[0]

    def in_a_child():
        return hopstep.get(runs.remote(lambda: checked() or time.monotonic()))

    calls = [(serialises, lambda: checked() or 0), (serialises, in_a_child)]
    assert after_a_pause(s, "checked", *calls) == [True, True]


def test_a_reading_that_a_task_was_given_is_from_before_its_pause(s):
    def leaves_it_out(stamps):
        checked()
        return time.monotonic() - stamps["monotonic"] < time.time() - stamps["day"] - PAUSE / 2

    stamps = {"monotonic": time.monotonic(), "day": time.time()}
    calls = [(leaves_it_out, stamps), (lambda: leaves_it_out(stamps),)]
    assert after_a_pause(s, "checked", *calls) == [True, True]


def meets_a_deadline_that_came_as_text():
    text = hopstep.get(runs.remote(lambda: json.dumps([time.monotonic(), time.time()])))
    checked()
    sent, day = json.loads(text)
    deadline = sent + time.time() - day - PAUSE / 2
    return time.monotonic() < deadline


def is_not_overdue():
    deadline, day = time.monotonic() + 1, time.time() + 1
    checked()
    return time.monotonic() - deadline < time.time() - day - 0.75 * PAUSE


def a_polling_thread_has_the_tasks_time():
    box, began, day = queue.Queue(), time.monotonic(), time.time()

    def writes():
        while time.time() < day + PATIENCE:
            time.sleep(0.02)
            if not box.empty():
                return time.monotonic() - began < time.time() - day - PAUSE / 2

    with ThreadPoolExecutor() as pool:
        writer = pool.submit(writes)
        box.put(checked())
    return writer.result()


def test_a_deadline_from_before_a_pause_leaves_it_out(s):
    calls = [
        (meets_a_deadline_that_came_as_text,),
        (is_not_overdue,),
        (a_polling_thread_has_the_tasks_time,),
    ]
    assert after_a_pause(s, "checked", *calls) == [True] * 3

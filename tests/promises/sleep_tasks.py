"""Tasks for `test_task_sleep.py`, and uses of `time.sleep` that also run outside a task."""

import os
import pickle
import sched
import signal
import time
from unittest import mock

import hopstep


class Zero:
    def __index__(self):
        return 0


class Napper:
    nap = time.sleep


def outcome(use, *args):
    try:
        return use(*args)
    except Exception as error:
        return type(error), str(error)


def patched():
    with mock.patch("time.sleep", autospec=True) as fake:
        time.sleep(1000)
    return fake.call_args.args


def interrupted():
    """Whether a signal's handler ends a sleep. Only a forked child has a main thread for one."""
    if child := os.fork():
        return os.waitpid(child, 0)[1] == 0
    try:
        signal.signal(signal.SIGALRM, lambda *_: os._exit(0))
        signal.setitimer(signal.ITIMER_REAL, 0.05)
        time.sleep(10)
    finally:
        os._exit(1)


def uses():
    lengths = [0, False, Zero(), -1, -1e-12, float("nan"), float("inf"), 10**30, "1", None]
    return {
        "lengths": [outcome(time.sleep, length) for length in lengths],
        "as a class's attribute": outcome(Napper().nap, 0),
        "pickled": outcome(pickle.dumps, time.sleep),
        "pickled from a default": outcome(pickle.dumps, sched.scheduler().delayfunc),
        "patched": outcome(patched),
        "interrupted": outcome(interrupted),
    }


uses_in_a_task = hopstep.remote(uses)


class Lazy:
    @property
    def value(self):
        time.sleep(0.001)
        return 3

    def __repr__(self):
        return f"Lazy({self.value})"


@hopstep.remote
def hold(lazy):
    return lazy.value

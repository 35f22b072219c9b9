"""Tasks that would notice a careless debugger."""

import os
import random
import resource
import sys
import threading
import time
import warnings

import hopstep


@hopstep.remote
def reads_pipe(path):
    os.mkfifo(path)
    pipe = os.open(path, os.O_RDWR | os.O_NONBLOCK)
    os.write(pipe, b"order")
    order = os.read(pipe, 5)  # @pipe
    os.close(pipe)
    return order


@hopstep.remote
def records_warnings():
    with warnings.catch_warnings(record=True) as seen:
        warnings.simplefilter("always")
        filters = list(warnings.filters)
        lane = "X"  # @warnings
        return lane, [str(warning.message) for warning in seen], filters == warnings.filters


@hopstep.remote
def recurses_freely():
    limit = sys.getrecursionlimit()
    sys.setrecursionlimit(10**8)
    x = 1  # @recurses
    sys.setrecursionlimit(limit)
    return x, hopstep.current().attempt


@hopstep.remote
def draws():
    random.seed(7)
    return random.random()  # @draws


class Guarded:
    def __init__(self):
        self.lock = threading.Lock()

    def __repr__(self):
        with self.lock:
            return "Guarded()"


@hopstep.remote
def locks_until_forked():
    def faults_of_ended_copies():
        return resource.getrusage(resource.RUSAGE_CHILDREN).ru_minflt

    def release():
        while faults_of_ended_copies() == before:
            time.sleep(0.001)
        guarded.lock.release()

    guarded, before = Guarded(), faults_of_ended_copies()
    guarded.lock.acquire()
    threading.Thread(target=release, daemon=True).start()
    return 1  # @briefly


@hopstep.remote
def keeps_a_lock():
    held, free = Guarded(), Guarded()
    with held.lock:
        return free.lock.locked()  # @locked


@hopstep.remote
def plain_data():
    number, big, real, text, data = 7, 10**30, -2.5, "Lane é", b"ab"
    items, pair, table = [1, "a", None], (0, 1.5), {"km": 12, 1: [2], (0, 1.5): None}
    kinds, nothing, span = {1}, None, range(3)
    return locals()  # @plain

"""Tasks for the tests of recording."""

import asyncio
import contextlib
import ctypes
import datetime
import functools
import os
import random
import secrets
import socket
import sqlite3
import subprocess
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from time import perf_counter

import hopstep
from hopstep.exceptions import GetTimeoutError


@hopstep.remote
def route(km):
    base = rate.options(node="n1").remote(km)  # @launch_rate
    tolls = [rate.options(node="n2").remote(it) for it in (1, 2)]  # @launch_tolls
    total = add.options(node="n1").remote(base, *tolls, fee=tolls[0])
    return hopstep.get(total)  # @route_return


@hopstep.remote
def rate(km):
    cents = km * 10  # @rate_first
    if km > 100:
        return cents * 100  # @rate_wrong
    return cents  # @rate_right


@hopstep.remote
def add(base, *tolls, fee):
    base += fee
    return base + sum(tolls)  # @add_return


@hopstep.remote
def divide(top, bottom):
    return top / bottom  # @divide


@hopstep.remote
def forgiving():
    ref = divide.remote(1, 0)
    with contextlib.suppress(ZeroDivisionError):
        hopstep.get(ref)
    return "fine"


@hopstep.remote
def call(function, *args):
    return function(*args)


def readings():
    return [
        *(time.time(), time.time_ns(), time.monotonic(), perf_counter(), time.process_time()),
        *(time.strftime("%c"), tuple(time.localtime()), time.clock_gettime(time.CLOCK_REALTIME)),
        *(datetime.datetime.now(datetime.UTC), datetime.datetime.now(), datetime.date.today()),
        *(random.random(), random.sample(range(99), 9), random.Random().random()),
        *(random.Random(5).random(), random.SystemRandom().random()),
        *(os.urandom(9), uuid.uuid4(), secrets.token_hex(), secrets.randbelow(10**9)),
        repr(hopstep.current()),
        hopstep.nodes(),
    ]


def numpy_readings():
    import numpy as np

    return np.random.rand(), np.random.normal(), np.random.default_rng().random()


def in_threads():
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(lambda: (hopstep.get(rate.remote(3)), time.time())).result()


def in_a_loop():
    async def main():
        await asyncio.sleep(0.01)
        return await asyncio.wait_for(rate.remote(4), 60), uuid.uuid4()

    return asyncio.run(main())


def submits():
    job = hopstep.submit(rate, 5)
    return job.id, job.result()


def write_natively(path):
    libc = ctypes.CDLL(None)
    return libc.close(libc.open(os.fsencode(path), os.O_CREAT | os.O_WRONLY, 0o600))


WRITES = {
    "write a file": lambda path, _: path.write_text("x"),
    "make a folder": lambda path, _: path.mkdir(),
    "make a table": lambda path, _: sqlite3.connect(path).execute("create table t (x)"),
}
EFFECTS = WRITES | {
    "run touch": lambda path, _: subprocess.run(["touch", path], check=True),
    "connect to 127": lambda _, port: socket.create_connection(("127.0.0.1", port)).close(),
}


@hopstep.remote
def affect(what, path, port):
    with contextlib.suppress(Exception):
        EFFECTS[what](path, port)
    return "done"


def with_a_first_argument(function):
    @functools.wraps(function)
    def wrapper(*args, **kwargs):
        return function(1000, *args, **kwargs)

    return wrapper


@hopstep.remote
@with_a_first_argument
def shifted(extra, value=None):
    return extra + value


@hopstep.remote
def countdown(n):
    below = countdown.__wrapped__(n - 1) if n else 0
    return below + n


@hopstep.remote
async def later(n):
    await asyncio.sleep(0)
    return n + 1


@hopstep.remote
def wander(seed, depth, *given):
    """What it does follows from the seed. What it learns does not, and is all in its result."""
    dice, seen, refs = random.Random(seed), [given], []
    for _ in range(dice.randrange(3, 9)):
        match dice.randrange(9):
            case 0 | 1 | 2 if depth:
                deps = dice.sample(refs, min(len(refs), dice.randrange(2)))
                spread = wander.options(scheduling_strategy="SPREAD")
                refs.append(spread.remote(dice.random(), depth - 1, time.time(), *deps))
            case 3:
                refs.append(hopstep.put({"id": uuid.uuid4(), "inner": refs[:1]}))
            case 4 if refs:
                seen.append(hopstep.wait(refs, timeout=dice.choice([0, 0.001, None])))
            case 5 | 6 if refs:
                try:
                    seen.append(hopstep.get(dice.choice(refs), timeout=dice.choice([0.001, None])))
                except (GetTimeoutError, LookupError) as error:
                    seen.append(type(error).__name__)
            case 7:
                seen.append(dice.choice(readings()))
            case _:
                seen.append([random.gauss(0, 1) for _ in range(random.randrange(4))])
    hopstep.wait(refs, num_returns=len(refs))
    if depth < 2 and dice.random() < 0.15:
        raise LookupError(random.random())
    return seen

"""Generated programs whose tasks set process-wide state, wait, and read it back.

    python stateful.py FOLDER SEED PROGRAMS

As a script it is one client. It works out each task's answer alone, in a fork of a process that no
task has touched, runs the same programs on the cluster, and prints the differences as JSON.
"""

import asyncio
import concurrent.futures
import contextlib
import contextvars
import decimal
import gc
import io
import json
import locale
import logging
import os
import pickle
import random
import resource
import signal
import socket
import sqlite3
import sys
import threading
import time
import types
import warnings
from dataclasses import dataclass
from unittest import mock

import numpy

import hopstep
from hopstep.exceptions import GetTimeoutError

SETTINGS = {}
CLIENTS = set()
"""Every client whose task has run in this process."""
LOCK = threading.Lock()
LOCAL = threading.local()
VARIABLE = contextvars.ContextVar("variable")
FROM_IMPORT = contextvars.ContextVar("from_import")
FROM_IMPORT.set("set by the import")
DATABASE = sqlite3.connect(":memory:")
DATABASE.execute("create table setting (value)")

STATES = {}


def state(generator):
    """Registers a context manager that sets some state from a number, and yields its reader."""
    STATES[generator.__name__] = contextlib.contextmanager(generator)
    return generator


@state
def random_seed(number, folder):
    random.seed(number)
    yield random.random


@state
def numpy_seed(number, folder):
    numpy.random.seed(number)
    yield numpy.random.random


@state
def numpy_printing(number, folder):
    numpy.set_printoptions(precision=number % 12)
    yield lambda: str(numpy.array([1 / 3]))


@state
def working_folder(number, folder):
    os.makedirs(f"{folder}/{number % 50}", exist_ok=True)
    os.chdir(f"{folder}/{number % 50}")
    yield lambda: os.path.basename(os.getcwd())


@state
def environment(number, folder):
    os.environ["TARIFF"] = str(number)
    yield lambda: os.environ["TARIFF"]


@state
def time_zone(number, folder):
    os.environ["TZ"] = f"XXX{number % 12}"
    time.tzset()
    yield lambda: time.localtime(0).tm_hour


@state
def module_global(number, folder):
    SETTINGS["rate"] = number
    yield lambda: SETTINGS["rate"]


@state
def class_attribute(number, folder):
    decimal.DefaultContext.Emax = number + 1
    yield lambda: decimal.Context().Emax


@state
def decimal_context(number, folder):
    decimal.getcontext().prec = 1 + number % 30
    yield lambda: str(decimal.Decimal(1) / 7)


@state
def signal_handler(number, folder):
    which, heard = (signal.SIGUSR1, signal.SIGUSR2, signal.SIGALRM)[number % 3], []

    def read():
        signal.raise_signal(which)
        return heard.copy()

    signal.signal(which, lambda *_: heard.append(number))
    yield read


@state
def umask(number, folder):
    os.umask(number % 0o100)
    yield lambda: oct(os.umask(number % 0o100))


@state
def character_type(number, folder):
    locale.setlocale(locale.LC_CTYPE, ("C", "C.UTF-8")[number % 2])
    yield lambda: locale.nl_langinfo(locale.CODESET)


@state
def logging_level(number, folder):
    logging.getLogger().setLevel(30 + number % 20)
    yield logging.getLogger("pricing").getEffectiveLevel


@state
def warning_filters(number, folder):
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", f"warning {number}")
        yield lambda: getattr(warnings.filters[0][1], "pattern", None)


@state
def recursion_limit(number, folder):
    sys.setrecursionlimit(2000 + number % 1000)
    yield sys.getrecursionlimit


@state
def socket_timeout(number, folder):
    socket.setdefaulttimeout(100 + number % 100)
    yield socket.getdefaulttimeout


@state
def collector(number, folder):
    gc.set_threshold(700 + number % 300)
    yield lambda: gc.get_threshold()[0]


@state
def open_files(number, folder):
    _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard - number % 100, hard))
    yield lambda: hard - resource.getrlimit(resource.RLIMIT_NOFILE)[0]


@state
def imported_module(number, folder):
    sys.modules["tariff_plugin"] = types.SimpleNamespace(rate=number)
    yield lambda: __import__("tariff_plugin").rate


@state
def patched_function(number, folder):
    with mock.patch("socket.gethostname", return_value=str(number)):
        yield lambda: socket.gethostname()


@state
def redirected_output(number, folder):
    with contextlib.redirect_stdout(io.StringIO()) as output:
        yield lambda: print(number) or output.getvalue()


@state
def held_lock(number, folder):
    free = LOCK.acquire(blocking=False)
    yield lambda: free
    if free:
        LOCK.release()


@state
def thread_local(number, folder):
    LOCAL.rate = number
    yield lambda: LOCAL.rate


@state
def context_variable(number, folder):
    VARIABLE.set(number)
    yield lambda: (VARIABLE.get(), FROM_IMPORT.get())


@state
def open_transaction(number, folder):
    DATABASE.execute("insert into setting values (?)", [number])
    yield lambda: DATABASE.execute("select * from setting").fetchall()
    DATABASE.rollback()


@state
def main_thread(number, folder):
    yield lambda: threading.current_thread() is threading.main_thread()


@dataclass(frozen=True)
class Plan:
    """One task: the states that it sets, and then each way of waiting with its children."""

    name: str
    client: str
    folder: str
    states: dict[str, int]
    waits: list[tuple[str, list["Plan"]]]
    options: dict[str, object]


def perform(plan, wait):
    """Gives this task's readings and its descendants', by task, moment and state."""
    answers = {}
    CLIENTS.add(plan.client)

    def attempt(action, *args):
        try:
            return action(*args)
        except Exception as error:
            return f"{type(error).__name__}: {error}"

    def read(moment):
        for name, reader in readers.items():
            answers[plan.name, moment, name] = attempt(reader) if callable(reader) else reader
        answers[plan.name, moment, "other clients"] = len(CLIENTS) - 1

    with contextlib.ExitStack() as stack:
        readers = {
            name: attempt(stack.enter_context, STATES[name](number, plan.folder))
            for name, number in plan.states.items()
        }
        read("0: start")
        for index, (how, children) in enumerate(plan.waits, 1):
            for theirs in wait(how, children):
                answers |= theirs
            read(f"{index}: {how}")
    return answers


def alone(plan):
    """The answers, with each task in a fresh process of its own and no cluster."""
    below = {child.name: alone(child) for _, children in plan.waits for child in children}
    reading, writing = os.pipe()
    if not (pid := os.fork()):
        try:
            answers = perform(plan, lambda _, children: [below[it.name] for it in children])
            with open(writing, "wb") as pipe:
                pickle.dump(answers, pipe)
        finally:
            os._exit(0)
    os.close(writing)
    with open(reading, "rb") as pipe:
        answers = pickle.load(pipe)
    os.waitpid(pid, 0)
    return answers


@hopstep.remote
def run(plan):
    return perform(plan, lambda how, children: WAITS[how](children))


@hopstep.remote
def gather(*values):
    return values


@hopstep.remote
def delegate(plan):
    return launch([plan])[0]


def launch(plans):
    return [run.options(**plan.options).remote(plan) for plan in plans]


def by_wait(plans):
    pending = launch(plans)
    while pending:
        ready, pending = hopstep.wait(pending)
        yield from hopstep.get(ready)


def by_timeouts(plans):
    refs = launch(plans)
    while True:
        with contextlib.suppress(GetTimeoutError):
            return hopstep.get(refs, timeout=0.002)


def by_futures(plans):
    futures = [ref.future() for ref in launch(plans)]
    return [future.result() for future in concurrent.futures.as_completed(futures)]


def by_asyncio(plans):
    async def main():
        return await asyncio.gather(*launch(plans))

    return asyncio.run(main())


def by_threads(plans):
    with concurrent.futures.ThreadPoolExecutor() as pool:
        return list(pool.map(lambda plan: hopstep.get(launch([plan]))[0], plans))


def by_sleeping(plans):
    refs = launch(plans)
    time.sleep(0.003)
    return [hopstep.get(ref) for ref in refs]


def by_saved_jobs(plans):
    return [job.result() for job in [hopstep.submit(run, plan) for plan in plans]]


WAITS = {
    "get": lambda plans: hopstep.get(launch(plans)),
    "argument": lambda plans: hopstep.get(gather.remote(*launch(plans))),
    "returned ref": lambda plans: hopstep.get(hopstep.get(list(map(delegate.remote, plans)))),
    "wait": by_wait,
    "timeouts": by_timeouts,
    "futures": by_futures,
    "asyncio": by_asyncio,
    "threads": by_threads,
    "sleep": by_sleeping,
    "saved jobs": by_saved_jobs,
}
OPTIONS = (
    *[{}] * 4,
    {"num_cpus": 0},
    {"num_cpus": 0.25},
    {"node": "n0"},
    {"scheduling_strategy": "SPREAD"},
    {"timeout": 600},
)


def generate(draw, name, client, folder, depth):
    states = {it: draw.randrange(10**6) for it in draw.sample(sorted(STATES), draw.randint(1, 9))}
    waits = []
    for turn in range(draw.randint(1, 2) if depth else 0):
        names = [f"{name}.{turn}{index}" for index in range(draw.randint(1, 3))]
        children = [generate(draw, it, client, folder, draw.randrange(depth)) for it in names]
        waits.append((draw.choice(sorted(WAITS)), children))
    return Plan(name, client, folder, states, waits, draw.choice(OPTIONS))


def compare(folder, seed, programs):
    draw, client = random.Random(seed), f"{seed} in process {os.getpid()}"
    plans = [generate(draw, str(index), client, folder, 3) for index in range(programs)]
    wanted = {key: value for plan in plans for key, value in alone(plan).items()}
    got = {key: value for answers in hopstep.get(launch(plans)) for key, value in answers.items()}
    assert got.keys() == wanted.keys()
    wrong = [[*key, repr(wanted[key]), repr(got[key])] for key in got if got[key] != wanted[key]]
    return {"tasks": len({key[0] for key in got}), "readings": len(got), "wrong": wrong}


if __name__ == "__main__":
    # The tasks belong to a module, as a script's own would each carry a copy of its globals.
    import stateful

    print(json.dumps(stateful.compare(sys.argv[1], *map(int, sys.argv[2:]))))

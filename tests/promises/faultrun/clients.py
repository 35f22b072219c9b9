"""Undebugged clients: plain jobs, saved jobs, a watch on the members, and the closing audit."""

import contextlib
import functools
import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor

import hopstep

from . import record, workload
from .workload import Job

THREADS = 4
SECONDS_A_KEY = 0.25


def plain(caller: record.Caller, draw: random.Random, nodes: tuple[str, ...]) -> None:
    """Runs jobs, holds their refs, and keeps reading old ones, directly and through tasks."""
    held = []

    def get(name, ref, answer):
        with contextlib.suppress(Exception):
            caller.call("get", lambda: hopstep.get(ref), ref=name, answer=answer)

    def play(thread):
        for number in itertools.takewhile(lambda _: caller.running(), itertools.count()):
            job = Job(str(caller.folder), f"{caller.actor}-{thread}-{number}", nodes)
            there = {"node": draw.choice(nodes)}
            answer = workload.serial(job)
            if number % 2:
                ref, put, witness = caller.call(
                    "bequeath",
                    lambda: hopstep.get(workload.bequeath.options(**there).remote(job)),  # noqa: B023
                    show=repr,
                )
                held.append((f"{job.label}-put", put, job.label))
                held.append((job.label, witness, answer))
            else:
                ref = workload.tree.options(**there).remote(job)
            held.append((job.label, ref, answer))
            # Left unread for now, a result has to survive the faults that come before its read.
            if number % 3:
                get(job.label, ref, answer)
            name, old, answer = draw.choice(held)
            get(name, workload.unbox.options(**there).remote([old]), answer)
            time.sleep(0.2)

    with ThreadPoolExecutor(THREADS) as pool:
        list(pool.map(play, range(THREADS)))
    for entry in held:
        get(*entry)


def steady(caller: record.Caller, draw: random.Random, nodes: tuple[str, ...]) -> None:
    """Launches unpinned tasks without waiting for earlier ones, so every silence meets backups."""

    def play(job):
        with contextlib.suppress(Exception):
            ref = workload.unpinned.remote(job, draw.random() < 0.2)
            for read in workload.unbox.remote([ref]), ref:
                get = functools.partial(hopstep.get, read)
                caller.call("get", get, lambda got: got[:2], ref=job.label, answer=job.label)

    with ThreadPoolExecutor(256) as pool:
        for number in itertools.takewhile(lambda _: caller.running(), itertools.count()):
            pool.submit(play, Job(str(caller.folder), f"{caller.actor}-{number}", nodes))
            time.sleep(0.04)


def saved(caller: record.Caller, draw: random.Random, nodes: tuple[str, ...]) -> None:
    """Submits the keys that the other savers submit at the same moment."""

    def play(job):
        answer = workload.serial(job)
        with contextlib.suppress(Exception):
            handle = caller.call(
                "submit",
                lambda: hopstep.submit(workload.tree, job, key=job.label),
                show=lambda handle: handle.id,
                key=job.label,
                answer=answer,
            )
            caller.call("result", handle.result, job=handle.id, answer=answer)

    with ThreadPoolExecutor(64) as pool:
        while caller.running():
            key = f"key-{int(time.monotonic() / SECONDS_A_KEY)}"
            pool.submit(play, Job(str(caller.folder), key, nodes))
            time.sleep(SECONDS_A_KEY * draw.uniform(0.5, 1.5))


def watch(caller: record.Caller, draw: random.Random, nodes: tuple[str, ...]) -> None:
    """Records each node that drops out of the cluster."""
    before = set()
    while caller.running():
        with contextlib.suppress(ConnectionError):
            live = set(hopstep.nodes())
            for node in before - live:
                caller.write("lost", node=node)
            before = live
        time.sleep(0.1)


def audit(caller: record.Caller, draw: random.Random, nodes: tuple[str, ...]) -> None:
    """Reads every job whose `submit` ever returned."""
    rows = record.read(caller.folder)
    submits = {row.call: row for row in rows if row.op == "submit"}
    jobs = {row.got: submits[row.call] for row in rows if row.got and row.call in submits}

    def read(job):
        with contextlib.suppress(Exception):
            caller.call(
                "audit", lambda: hopstep.job(job).result(), job=job, answer=jobs[job].answer
            )

    with ThreadPoolExecutor(128) as pool:
        list(pool.map(read, jobs))

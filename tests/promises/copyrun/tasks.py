"""What the clients run. Each write names its job and attempt, so a copy's would be recognised."""

import contextlib
import fcntl
import json
import random
import socket
import sqlite3
import time
import zlib
from pathlib import Path

from mixed_tasks import note

import hopstep

task = hopstep.remote(max_retries=20)


def signature(tag):
    me = hopstep.current()
    return {"tag": tag, "job": me.job_id, "task": me.task_id, "attempt": me.attempt}


def write(books, mark, when_locked=lambda: None):
    """To a file and a database. One that finds another job's rows destroys both."""
    line = json.dumps(mark)
    with (
        Path(f"{books}.ledger").open("a") as ledger,
        contextlib.closing(sqlite3.connect(f"{books}.db", timeout=100)) as database,
    ):
        fcntl.flock(ledger, fcntl.LOCK_EX)
        others = "SELECT 1 FROM marks WHERE tag = :tag AND job != :job"
        if database.execute(others, mark).fetchall():
            database.execute("DELETE FROM marks")
            ledger.truncate(0)
        database.execute("INSERT INTO marks VALUES (?, ?, ?)", (mark["tag"], mark["job"], line))
        print(line, file=ledger, flush=True)
        when_locked()
        database.commit()


def holding_both_locks():
    return None


def send(server, mark):
    with socket.create_connection(server, timeout=100) as connection:
        connection.sendall(json.dumps(mark).encode() + b"\n")
        connection.recv(1)


@task
def book_leg(books, server, tag):
    mark = signature(tag)
    write(books, mark)
    send(server, mark)
    return mark, hopstep.current().labels


@task
def book(books, server, tag, lane, pin):
    mark = signature(tag)
    write(books, mark, holding_both_locks)
    leg = book_leg.options(node=pin, labels={"leg": pin}).remote(books, server, tag)
    below = hopstep.get(leg)
    send(server, mark)
    return [(mark, hopstep.current().labels), below]


@task
def rate(log, tag, lane):
    note(log, "rated", tag=tag, node=hopstep.current().node, attempt=hopstep.current().attempt)
    return tag


@task
def quote(log, tag, lane, pin):
    return hopstep.get(rate.options(node=pin, timeout=1.5).remote(log, tag, lane))


@task
def charge(log, key):
    """Whether it fails follows from its job, so a retry may succeed."""
    me = hopstep.current()
    for _ in range(5):
        note(log, "charging", key=key, job=me.job_id, labels=me.labels)
        time.sleep(0.05)
    if zlib.crc32(me.job_id.encode()) % 3:
        raise ValueError(f"{me.job_id} was declined")
    return me.job_id, random.SystemRandom().random()


def cargo(size):
    return random.Random(size).randbytes(size)


@task
def turn(parcels, depth):
    """Reverses each parcel at each level."""
    turned = [parcel[::-1] for parcel in parcels]
    return hopstep.get(turn.remote(turned, depth - 1)) if depth else turned

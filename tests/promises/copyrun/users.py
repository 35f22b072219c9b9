"""The clients and engineers. Each function plays one turn, and notes what it sent and got."""

import contextlib
import json
import time
from dataclasses import dataclass
from pathlib import Path
from random import Random

from mixed_tasks import note

import hopstep
from hopstep.debug import DebugError, Session, StillWaiting, TaskFinished
from hopstep.exceptions import RefusedError
from support import run_hopstep

from . import tasks

NODES = [f"n{index}" for index in range(12)]
SPOTS = NODES[7:]
SERVER = ("198.18.0.1", 7000)
"""The router's own address, which no cut covers."""
PATIENCE = 90
HOLD = 3
RING = 256 << 10


def rows(folder):
    return [json.loads(line) for line in (folder / "record.jsonl").read_text().split("\n")[:-1]]


def outcome(read):
    try:
        return {"value": read()}
    except Exception as error:
        kinds = [each.__name__ for each in type(error).__mro__ if each.__name__.isidentifier()]
        return {"error": kinds[0], "text": str(error)[-300:]}


@dataclass
class Turn:
    folder: Path
    lane: int
    tag: str
    rng: Random

    @property
    def log(self):
        return str(self.folder / "record.jsonl")

    def note(self, what, **row):
        note(self.log, what, **{"tag": self.tag, "lane": self.lane} | row)

    def is_over(self):
        return (self.folder / "stop").exists()

    def latest(self, kind):
        """The last answer of this lane's production."""
        with contextlib.suppress(FileNotFoundError):
            return json.loads((self.folder / f"{kind}{self.lane}.latest").read_text() or "null")

    def wait_for_answer(self, kind, since):
        """Whether production has answered a call that it sent after that time."""
        end = time.time() + PATIENCE
        while time.time() < end:
            if (self.latest(kind) or {"sent": 0})["sent"] > since:
                return True
            time.sleep(0.05)
        return False

    def call(self, kind, function, *args, **row):
        sent = time.time()
        ref = function.remote(*args)
        row |= {"sent": sent, "job": hopstep.job(ref).id}
        row |= outcome(lambda: hopstep.get(ref, timeout=PATIENCE))
        self.note(kind, **row)
        (self.folder / f"{kind}{self.lane}.latest").write_text(json.dumps(row))
        time.sleep(0.2)


def books(turn):
    pin, path = turn.rng.choice(NODES), str(turn.folder / f"books{turn.lane}")
    book = tasks.book.options(node=turn.rng.choice(NODES), labels={"order": turn.tag}, record=True)
    turn.call("booked", book, path, SERVER, turn.tag, turn.lane, pin, pin=pin)


def quotes(turn):
    quote = tasks.quote.options(node=turn.rng.choice(NODES))
    turn.call("quoted", quote, turn.log, turn.tag, turn.lane, turn.rng.choice(NODES))


def parcels(turn):
    """Sizes at and about each power of two, up to 16 rings, in calls that follow closely."""
    rng, sent, calls = turn.rng, time.time(), []
    for _ in range(6):
        edges = rng.choices([*(1 << bits for bits in range(23)), *[RING] * 8], k=rng.randint(1, 3))
        sizes = [max(0, edge + rng.randint(-300, 20)) for edge in edges]
        calls.append((sizes, tasks.turn.remote([tasks.cargo(size) for size in sizes], 1)))
    for sizes, ref in calls:
        right = [tasks.cargo(size) for size in sizes]
        got = outcome(lambda: hopstep.get(ref, timeout=PATIENCE) == right)  # noqa: B023
        turn.note("parcels", sizes=sizes, sent=sent, **got)
    time.sleep(0.3)


def charges(turn):
    """Every thread of every client works on the same key for a while, so they race."""
    key, sent = f"order-{int(time.time() / 3)}", time.time()
    job = hopstep.submit(tasks.charge.options(labels={"order": key}), turn.log, key, key=key)
    turn.note("named", key=key, job=job.id, sent=sent)
    if turn.rng.random() < 0.1:
        job.cancel()
    while True:
        got = outcome(lambda: job.result(PATIENCE))  # noqa: B023
        turn.note("charged", key=key, job=job.id, **got)
        sent = time.time()
        try:
            old, job = job, job.retry()
        except RefusedError as error:
            turn.note("refused", key=key, job=job.id, sent=sent, text=str(error))
            return time.sleep(1)
        turn.note("retried", key=key, old=old.id, job=job.id, sent=sent)


def searches(turn):
    sent, booked = time.time(), turn.latest("booked")
    if booked and "value" in booked:
        order = booked["value"][0][0]["tag"]
        words = "jobs", "--finished", "--label", f"order={order}", "--json"
        done = run_hopstep(*words, cluster=turn.folder / "cluster/cluster.json", check=False)
        found = [row["job_id"] for row in json.loads(done.stdout or "{}").get("jobs", [])]
        turn.note("found", job=booked["job"], found=found, sent=min(sent, booked["sent"]))
    time.sleep(3)


def seen(turn, how, stop):
    fields = "task_id", "job_id", "parent_id", "node", "function", "reason", "labels", "copy_of"
    turn.note("stop", how=how, **{field: getattr(stop, field) for field in fields})
    return stop


def first_stop(turn, session):
    while not turn.is_over():
        with contextlib.suppress(StillWaiting):
            return session.wait(1)
    return None


def step(turn, session, how, command):
    """Gives the landing, after as long as the step says that it can still come."""
    try:
        return seen(turn, how, command())
    except StillWaiting:
        return seen(turn, how, session.wait(PATIENCE))


def run_on(turn, session, stop):
    stop.resume()
    return seen(turn, "resume", session.wait(PATIENCE))


@contextlib.contextmanager
def debugging(turn):
    sent = time.time()
    with Session() as session:
        turn.note("connected")
        try:
            yield session
        except DebugError as error:
            turn.note("failed", sent=sent, error=type(error).__name__, text=str(error))
        turn.note("left", sent=sent, events=[(it.kind, it.detail) for it in session.events()])


def explore(turn, session, stop, is_copy):
    """Sits where the run has every lock, and goes on to what it would send."""
    point = session.break_at("holding_both_locks")
    stop = run_on(turn, session, stop)
    point.remove()
    if stop.function != "holding_both_locks":
        return
    sent = time.time()
    went_on = turn.wait_for_answer("booked", sent) or turn.is_over()
    last = f"open({str(turn.folder / f'books{turn.lane}.ledger')!r}).readlines()[-1]"
    own = json.loads(stop.value(last))["task"] == stop.task_id
    turn.note("sat", sent=sent, went_on=went_on, sees_its_write=own)
    while stop.function != "book":
        stop = step(turn, session, "finish", stop.finish)
    if turn.rng.random() < 0.5:
        stop = step(turn, session, "next", stop.next)
        parent, stop = stop, step(turn, session, "into", stop.into)
        turn.note("landed", parent=parent.task_id, child=stop.parent_id, at=stop.function)
    if is_copy or turn.rng.random() < 0.7:
        stop = run_on(turn, session, stop)
    time.sleep(turn.rng.random())
    if turn.rng.random() < 0.5:
        # The refusal ends the task, and a record has no reader to go on to.
        ends_a_record = stop.reason == "effect" and not is_copy
        with contextlib.suppress(*[TaskFinished] * ends_a_record):
            step(turn, session, "refuse", stop.next)


def copies(turn):
    how = turn.rng.choice([{}, {}, {"returns": True}])
    with debugging(turn) as session:
        session.catch("book", f"lane == {turn.lane}", copy=True, **how)
        if stop := first_stop(turn, session):
            seen(turn, "copy", stop)
            if turn.rng.random() < 0.3:
                stop = step(turn, session, "rerun", stop.rerun)
            explore(turn, session, stop, True)


def records(turn):
    if not (booked := turn.latest("booked")):
        return time.sleep(1)
    turn.note("opening", sent=booked["sent"])
    with debugging(turn) as session:
        stop = step(turn, session, "open", lambda: session.open(booked["job"]))
        is_copy = turn.rng.random() < 0.4
        if is_copy:
            stop = step(turn, session, "rerun", stop.rerun)
        explore(turn, session, stop, is_copy)
    return time.sleep(0.5)


def holds(turn):
    """Never resumes."""
    with debugging(turn) as session:
        session.catch("rate", f"lane == {turn.lane}", hold=HOLD)
        if stop := first_stop(turn, session):
            since = time.time()
            turn.note("held", job=stop.job_id, node=stop.node, attempt=stop.attempt)
            turn.wait_for_answer("quoted", since)


OFFICE = [(books, 0), (books, 1), (books, 2), (quotes, 0), (parcels, 0), (charges, 0), (charges, 1)]
ROLES = {
    "office": OFFICE,
    "branch": [(quotes, 1), (parcels, 1), (charges, 2), (searches, 0)],
    "copier0": [(copies, 0)],
    "copier1": [(copies, 1)],
    "opener": [(records, 2)],
    "holder0": [(holds, 0)],
    "holder1": [(holds, 1)],
}
PRODUCTION = ["office", "branch"]
ENGINEERS = [role for role in ROLES if role not in PRODUCTION]

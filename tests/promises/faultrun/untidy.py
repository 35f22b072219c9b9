"""Debugged jobs that are written as real programs are: no two attempts make quite the same calls.

`quote` -> `price` -> three `fare`s. Each child echoes what it was given, so a parent that gets the
result of another call returns a wrong answer.
"""

import asyncio
import concurrent.futures
import datetime
import hashlib
import os
import random
import time
import uuid
from dataclasses import dataclass

import pydantic

import hopstep
from hopstep.exceptions import GetTimeoutError, TaskTimeoutError, WorkerCrashedError

from .workload import (
    GET_TIMEOUT,
    TABLE,
    Job,
    name_of,
    note,
    own_state,
    runner,
    stamped,
    task,
    wait_at_gate,
)

ANSWER = 10 + 20 + 30
CITIES = ("oslo", "rome", "bern", "riga", "nice", "cork", "graz", "lyon")
TASK_TIMEOUT = 4.0
DEADLINE, TOO_SLOW = 1.0, 3.0
noise = random.SystemRandom()


class Order(pydantic.BaseModel):
    label: str
    placed: datetime.datetime


def table():
    import pandas

    return pandas.DataFrame({"km": range(8)}, CITIES).sample(frac=1, random_state=seed())


def samples():
    import numpy

    return numpy.random.default_rng().random(4)


def rates(first: int):
    """Large enough for a node to share it between its tasks."""
    import numpy

    return numpy.arange(first, first + TABLE)


def is_large(given: object) -> bool:
    return getattr(given, "shape", None) == (TABLE,)


def seed():
    return noise.getrandbits(30)


@task
def mint():
    return seed()


ARGUMENTS = {
    "constant": lambda job: 1,
    "time": lambda job: time.time(),
    "uuid": lambda job: uuid.uuid4(),
    "lookalike": lambda job: noise.choice((0, 0.0, -0.0, False)),
    "dict order": lambda job: {city: len(city) for city in noise.sample(CITIES, 8)},
    "set": lambda job: set(noise.sample(CITIES, 8)),
    "list of a set": lambda job: list(set(CITIES)),
    "put": lambda job: [hopstep.put({"loaded": time.time()})],
    "ref": lambda job: mint.options(node=hopstep.current().node).remote(),
    "pydantic": lambda job: Order(label=job.label, placed=datetime.datetime.now()),
    "numpy": lambda job: samples(),
    "pandas": lambda job: table(),
    "closure": lambda job: seed(),
    "shared array": lambda job: hopstep.put(rates(0)),
    "new shared array": lambda job: hopstep.put(rates(seed())),
    "large array": lambda job: rates(0),
}
ORDERS = ("fixed", "shuffled", "completion")
LAUNCHES = ("remote", "remote", "submit", "returned", "threads")
WAITS = ("get", "wait", "future", "wait_for", "asyncio.timeout")
UNMARKED_WAITS = WAITS[:3]
"""The promise covers asyncio's timeouts only in marked work."""
FAILURES = (None, None, None, "route raises", "leg raises", "route exits", "leg exits")
RACES = ("wait", "as_completed", "first_completed", "asyncio")
DEADLINES = ("get", "wait", "through a child", "task timeout", "future")


@dataclass(frozen=True)
class Habits:
    argument: str
    """What `price` passes to each `fare`."""
    upper: str
    """What `quote` passes to `price`."""
    order: str
    launch: str
    wait: str
    failure: str | None
    pinned: bool
    """Whether `quote` and `price` are. If not, only the debugger keeps them from backups."""

    @classmethod
    def draw(cls, draw: random.Random, mode: str) -> "Habits":
        kinds = [*ARGUMENTS, "constant", "closure", "dict order"]
        return cls(
            draw.choice(kinds),
            draw.choice(("constant", "constant", "time", "dict order", "put", "shared array")),
            draw.choice(ORDERS),
            draw.choice(LAUNCHES),
            draw.choice(WAITS if mode == "marked" else UNMARKED_WAITS),
            draw.choice(FAILURES),
            mode == "attached" or draw.random() < 0.6,
        )

    @property
    def timeout(self) -> float | None:
        """A cold import of pandas can take any time."""
        return None if self.argument == "pandas" else TASK_TIMEOUT


def echo(given: object) -> str:
    if isinstance(given, list) and isinstance(given[0], hopstep.ObjectRef):
        given = given[0]
    if isinstance(given, hopstep.ObjectRef):
        given = hopstep.get(given)
    if is_large(given):
        return hashlib.sha256(given).hexdigest()
    return repr(sorted(given) if isinstance(given, set) else given)


def checked(result: dict, given: object) -> dict:
    return result if result["echo"] == echo(given) else result | {"value": -1000}


async def awaited(way, ref):
    if way == "wait_for":
        return await asyncio.wait_for(ref, GET_TIMEOUT)
    async with asyncio.timeout(GET_TIMEOUT):
        return await ref


def read_once(way: str, handle):
    if not isinstance(handle, hopstep.ObjectRef):
        return handle.result(timeout=GET_TIMEOUT)
    match way:
        case "get":
            return hopstep.get(handle, timeout=GET_TIMEOUT)
        case "wait":
            if not hopstep.wait([handle], timeout=GET_TIMEOUT)[0]:
                raise TimeoutError
            return hopstep.get(handle)
        case "future":
            return handle.future().result(timeout=GET_TIMEOUT)
    return asyncio.run(awaited(way, handle))


def read(job: Job, role: str, handle, leads_to_the_pause: bool = True):
    if leads_to_the_pause:
        note(job, role, "waits", "waits")
    while True:
        try:
            return read_once(job.habits.wait, handle)
        except (GetTimeoutError, TimeoutError):
            if leads_to_the_pause:
                note(job, role, "timeout")


def launched(job: Job, role: str, handle):
    name = name_of(handle) if isinstance(handle, hopstep.ObjectRef) else handle.id
    note(job, role, "launched", "launch", children=[name])
    return handle


def fail_once(job: Job, role: str) -> None:
    """Fails with no fault of any machine, most likely while a task below is paused."""
    who, _, how = (job.habits.failure or "").partition(" ")
    if who == role and hopstep.current().attempt == 1:
        time.sleep(1)
        note(job, role, how, "mishap")
        if how == "exits":
            os._exit(1)
        raise BrokenPipeError("the database hiccuped")


def options(job: Job, index: int) -> dict:
    pinned = job.habits.pinned or index > 1
    place = {"node": job.nodes[index]} if pinned else {"scheduling_strategy": "SPREAD"}
    return place | {"timeout": job.habits.timeout, "retry_exceptions": [BrokenPipeError]}


def placed(function, job: Job, index: int):
    return function.options(**options(job, index))


@task
def quote(job):
    note(job, "route", "start")
    with own_state(job, "route"):
        given = ARGUMENTS[job.habits.upper](job)
        ref = launched(job, "route", placed(price, job, 1).remote(job, given))
        fail_once(job, "route")
        result = checked(read(job, "route", ref), given)
    return [*stamped(result["value"]), result["run"]]


@task
def probe(index):
    time.sleep(noise.uniform(0, 0.05))
    return index


def in_order(job: Job):
    if job.habits.order != "completion":
        yield from noise.sample(range(3), 3) if job.habits.order == "shuffled" else range(3)
        return
    pending = [probe.options(node=job.nodes[1], num_cpus=0).remote(index) for index in range(3)]
    while pending:
        ready, pending = hopstep.wait(pending)
        yield hopstep.get(ready[0])


def closure_over(captured):
    @task
    def fare(job, index, given):
        return priced(job, index, captured)  # @closure

    return fare


def launch_fare(job: Job, role: str, index: int, given: object):
    function = fare
    if job.habits.argument == "closure":
        function, given = closure_over(given), None
    function = placed(function, job, 2 + index)
    if job.habits.launch == "submit":
        return launched(job, role, hopstep.submit(function, job, index, given))
    return launched(job, role, function.remote(job, index, given))


@task
def broker(job, index, given):
    return launch_fare(job, "broker", index, given)


@task
def price(job, upper):
    note(job, "leg", "start")
    wait_at_gate(job)
    givens = [ARGUMENTS[job.habits.argument](job) for _ in range(3)]

    def launch(index):
        if job.habits.launch != "returned":
            return index, launch_fare(job, "leg", index, givens[index])
        ref = broker.options(node=job.nodes[5]).remote(job, index, givens[index])
        return index, hopstep.get(launched(job, "leg", ref))

    with own_state(job, "leg"), concurrent.futures.ThreadPoolExecutor() as pool:
        handles = dict((pool.map if job.habits.launch == "threads" else map)(launch, in_order(job)))
        fail_once(job, "leg")
        fares = [checked(read(job, "leg", handles[i], i == 1), givens[i]) for i in (1, 0, 2)]
    return {"value": sum(it["value"] for it in fares), "echo": echo(upper), "run": fares[0]["run"]}


@task
def fare(job, index, given):
    return priced(job, index, given)  # @fare


def priced(job, index, given):
    note(job, f"rate{index}", "start")
    with own_state(job, f"rate{index}"):
        value = 10 * (index + 1)  # @priced
        note(job, f"rate{index}", "line")
    me, seen = hopstep.current(), echo(given)
    if is_large(given):
        given += 1  # No other reader may see this.
    return {"value": value, "echo": seen, "run": [me.task_id, me.attempt]}


def rivals(job: Job, seconds: float) -> list[hopstep.ObjectRef]:
    # They take no slot, so the slow one cannot win by being first in a queue.
    slow = runner.options(node=job.nodes[1], num_cpus=0).remote(job, "slow", seconds)
    return [slow, runner.options(node=job.nodes[2], num_cpus=0).remote(job, "fast", 0.05)]


def winner(way: str, refs: list[hopstep.ObjectRef]) -> float:
    async def first():
        return await next(asyncio.as_completed(refs))

    match way:
        case "wait":
            return hopstep.get(hopstep.wait(refs)[0][0])
        case "asyncio":
            return asyncio.run(first())
    futures = [ref.future() for ref in refs]
    if way == "as_completed":
        return next(concurrent.futures.as_completed(futures)).result()
    done, _ = concurrent.futures.wait(futures, return_when=concurrent.futures.FIRST_COMPLETED)
    return max(future.result() for future in done)


@task
def race(job):
    note(job, "race", "start")
    refs = [launched(job, "race", ref) for ref in rivals(job, 2)]
    return stamped(winner(job.reader, refs))


@task
def both(job):
    return hopstep.get([launched(job, "both", ref) for ref in rivals(job, TOO_SLOW)][::-1])


@task
def deadline(job):
    """The slow task misses the deadline, however long the fast one is paused."""
    note(job, "race", "start")
    child = both.options(node=job.nodes[0])
    try:
        match job.reader:
            case "get":
                hopstep.get(rivals(job, TOO_SLOW)[::-1], timeout=DEADLINE)
            case "wait":
                if hopstep.wait(rivals(job, TOO_SLOW), num_returns=2, timeout=DEADLINE)[1]:
                    raise TimeoutError
            case "through a child":
                hopstep.get(child.remote(job), timeout=DEADLINE)
            case "future":
                child.remote(job).future().result(timeout=DEADLINE)
            case "task timeout":
                hopstep.get(child.options(timeout=DEADLINE, max_retries=0).remote(job))
    except (GetTimeoutError, TaskTimeoutError, TimeoutError, WorkerCrashedError):
        return stamped("missed")
    return stamped("met")

"""The jobs of a fault run. Each task writes its progress to its own node's part of the record."""

import contextlib
import functools
import os
import random
import time
import uuid
from dataclasses import dataclass, field
from pathlib import Path

import hopstep
from hopstep.exceptions import GetTimeoutError, TaskTimeoutError, WorkerCrashedError

from . import record

TASK_TIMEOUT = 2.0
GET_TIMEOUT = 1.5
SHAPES = ("get", "argument", "nested", "returned", "put", "flaky", "raises", "wait")
SHAPES += ("unpinned", "unpinned", "once", "array", "dict", "stuck")
TABLE = 50_000
"""Numbers of eight bytes in a large value."""
SETTINGS = {}

# With no limit on retries, a fault can never excuse a failed job.
task = hopstep.remote(max_retries=-1)


@dataclass(frozen=True)
class Job:
    folder: str
    label: str
    nodes: tuple[str, ...]
    mode: str = "production"
    reader: str = "get"
    gate_opens: float = 0
    """When the job stops waiting for its engineer, at the latest."""
    habits: object = None
    client: int = field(default_factory=os.getpid)


def this_process() -> str:
    """With its start time, as a pid is used again."""
    return f"{os.getpid()}-{Path('/proc/self/stat').read_text().rpartition(')')[2].split()[19]}"


def note(job: Job, role: str, mark: str, kind: str = "task", **more: object) -> None:
    me = hopstep.current()
    os.makedirs(job.folder, exist_ok=True)
    record.write(
        job.folder,
        kind,
        me.node,
        label=job.label,
        mode=job.mode,
        role=role,
        mark=mark,
        task=me.task_id,
        attempt=me.attempt,
        node=me.node,
        process=f"{me.node}-{this_process()}",
        client=job.client,
        **more,
    )


@contextlib.contextmanager
def own_state(job: Job, role: str):
    """Sets process-wide state, and records whatever of it has changed by the end of the block."""
    token = uuid.uuid4().hex
    folder = f"{job.folder}/rooms/{token[0]}"
    os.makedirs(folder, exist_ok=True)
    os.chdir(folder)
    random.seed(token)
    os.environ["TARIFF"] = SETTINGS["tariff"] = token
    yield
    kept = {
        "working folder": os.path.samefile(".", folder),
        "seed": random.random() == random.Random(token).random(),
        "environment": os.environ["TARIFF"] == token,
        "module global": SETTINGS["tariff"] == token,
    }
    if changed := [name for name, same in kept.items() if not same]:
        note(job, role, "changed", "state", changed=changed)


def name_of(ref: hopstep.ObjectRef) -> str:
    """A ref's id, which is its task's."""
    digits = ref.hex()
    return f"{digits[:16]}-{int(digits[16:], 16):x}"


def note_launches(job: Job, role: str, *refs: hopstep.ObjectRef) -> None:
    """The parent has to say this. As an argument, its attempt would prevent an adoption."""
    note(job, role, "launched", "launch", children=list(map(name_of, refs)))


@task
def own_part(folder):
    part = Path(folder, f"{hopstep.current().node}.jsonl")
    return part.stem, part.read_text() if part.exists() else ""


def stamped(answer: object) -> list:
    """Differs on every execution, so that a value which was made again shows."""
    return [answer, uuid.uuid4().hex]


def plan(job: Job, path: str) -> tuple[int, list[tuple[str, str, str]]]:
    """A tree node's own number, and the shape, path and machine of each child."""
    draw = random.Random(job.label + path)
    count = 0 if len(path) == 2 else draw.randint(1, 3)
    shapes = draw.choices(SHAPES, [9] * (len(SHAPES) - 1) + [1], k=count)
    children = [(shape, f"{path}{i}", draw.choice(job.nodes)) for i, shape in enumerate(shapes)]
    return draw.randrange(10**9), children


def serial(job: Job, path: str = "") -> int:
    own, children = plan(job, path)
    return own + sum(3 * serial(job, child) for _, child, _ in children)


@task
def tree(job, path="", pinned=None):
    note(job, "tree", "start", pinned=pinned)
    own, children = plan(job, path)
    with own_state(job, "tree"):
        time.sleep(0.02)
        return stamped(own + sum(3 * solve(job, *child)[0] for child in children))


def solve(job, shape, path, node):
    launch = functools.partial(tree.options(node=node).remote, pinned=node)
    match shape:
        case "unpinned":  # These may get backups, and two readers must still agree.
            ref = tree.options(scheduling_strategy="SPREAD").remote(job, path)
            return compare(job, "tree", ref, hopstep.get(unbox.options(node=node).remote([ref])))
        case "array" | "dict":  # The same, of a large value that every reader writes to.
            table = tabulate.options(scheduling_strategy="SPREAD").remote(launch(job, path), shape)
            readers = [deface.options(node=it).remote(table) for it in (node, node, job.nodes[0])]
            seen = [*hopstep.get(readers), *(defaced(hopstep.get(table)) for _ in range(3))]
            for theirs in seen[1:]:
                note(job, "tree", "compared", "reads", ref=name_of(table), values=[seen[0], theirs])
            return seen[0]
        case "once":
            with contextlib.suppress(WorkerCrashedError):
                hopstep.get(once.remote(job))
        case "argument":
            return hopstep.get(same.remote(launch(job, path)))
        case "nested":
            return hopstep.get(
                unbox.options(scheduling_strategy="SPREAD").remote([launch(job, path)])
            )
        case "returned":
            ref, _, witness = hopstep.get(bequeath.options(node=node).remote(job, path))
            return compare(job, "tree", ref, hopstep.get(witness))
        case "put":
            padded = hopstep.put([*hopstep.get(launch(job, path)), bytes(200_000)])
            return hopstep.get(unbox.options(node=node).remote([padded]))
        case "flaky":
            return hopstep.get(flaky.options(retry_exceptions=True).remote(launch(job, path)))
        case "raises":
            try:
                hopstep.get(same.remote(fail.remote(launch(job, path))))
            except LookupError as error:
                return error.args[0]
        case "wait":
            return hopstep.get(hopstep.wait([launch(job, path)])[0])[0]
        case "stuck":
            try:
                return hopstep.get(nap.options(timeout=0.2, max_retries=0).remote(job, 600))
            except (TaskTimeoutError, WorkerCrashedError):
                pass
    return hopstep.get(launch(job, path))


@task
def same(value):
    return value


@task
def tabulate(result, shape):
    """Its last number differs on every execution."""
    import numpy

    numbers = [result[0]] * TABLE + [random.SystemRandom().getrandbits(60)]
    return numpy.array(numbers) if shape == "array" else dict(enumerate(numbers))


def defaced(table) -> list[int]:
    """Reads both ends of a table, and overwrites them."""
    seen = [int(table[0]), int(table[TABLE])]
    table[0] = table[TABLE] = -1
    return seen


@task
def deface(table):
    return defaced(table)


@task
def unbox(box):
    return hopstep.get(box[0])


@task
def bequeath(job, path=""):
    """Returns refs that must outlive this task's machine. The last is a reader of the first."""
    ref = tree.options(node=job.nodes[-1]).remote(job, path)
    witness = unbox.options(node=job.nodes[0]).remote([ref])
    return ref, hopstep.put(stamped(job.label)), witness


def compare(job, role, ref, theirs):
    """Reads a ref that another task has read."""
    mine = hopstep.get(ref)
    note(job, role, "compared", "reads", ref=name_of(ref), values=[mine, theirs])
    return mine


@task
def flaky(value):
    if hopstep.current().attempt == 1:
        raise OSError("the first attempt always fails")
    return value


@task
def fail(value):
    raise LookupError(value)


@hopstep.remote(max_retries=0, scheduling_strategy="SPREAD")
def once(job):
    note(job, "once", "start")
    time.sleep(0.05)


@hopstep.remote(max_retries=-1, num_cpus=0.25, scheduling_strategy="SPREAD")
def unpinned(job, is_large):
    note(job, "unpinned", "start")
    time.sleep(0.1)
    return [*stamped(job.label), bytes(8 * TABLE if is_large else 0)]


@task
def nap(job, seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        time.sleep(0.01)


# The debugged job: route -> leg -> three rates, which `leg` or `add` reads.
ROUTE_ANSWER = 1 + (10 + 20 + 30) + (1 + 2 + 3)


class Noisy:
    looks = 0

    def __repr__(self):
        self.looks += 1
        return "Noisy"


def placed(function, job, index):
    return function.options(node=job.nodes[index], timeout=TASK_TIMEOUT)


def read(job, role, refs):
    while True:
        try:
            return hopstep.get(refs, timeout=GET_TIMEOUT)  # @read
        except GetTimeoutError:
            note(job, role, "timeout")


@task
def open_gate(job):
    os.makedirs(f"{job.folder}/gates/{job.label}", exist_ok=True)


def wait_at_gate(job):
    while time.time() < job.gate_opens and not os.path.exists(f"{job.folder}/gates/{job.label}"):
        time.sleep(0.01)


@task
def route(job):
    note(job, "route", "start")
    priced = placed(leg, job, 1).remote(job)  # @route
    note_launches(job, "route", priced)
    note(job, "route", "line")
    return stamped(1 + read(job, "route", priced))


@task
def leg(job):
    note(job, "leg", "start")
    items, numbers, noisy = [1, 2, 3], iter(range(9)), Noisy()
    wait_at_gate(job)
    rates = [placed(rate, job, 2 + index).remote(job, index) for index in range(3)]  # @launch
    note_launches(job, "leg", *rates)
    note(job, "leg", "line")
    if job.reader == "argument":
        rates = [placed(add, job, 5).remote(job, *rates)]
        note_launches(job, "leg", *rates)
    total = sum(read(job, "leg", rates))
    return total + sum(items) + next(numbers) + noisy.looks


@task
def rate(job, index):
    note(job, f"rate{index}", "start")  # @rate
    value = 10 * (index + 1)  # @priced
    note(job, f"rate{index}", "line")
    return value


@task
def add(job, *rates):
    note(job, "add", "start")  # @add
    return sum(rates)


@task
def lend(job):
    """Shares a ref with a child. Its value differs each time that this task runs."""
    note(job, "route", "start")
    token = mint.options(node=job.nodes[2]).remote(job)
    borrowed = placed(borrow, job, 1).remote(job, [token])
    note_launches(job, "route", token, borrowed)
    return compare(job, "route", token, read(job, "route", borrowed))


@task
def mint(job):
    note(job, "rate0", "start")
    return stamped(ROUTE_ANSWER)


@task
def borrow(job, box):
    note(job, "leg", "start")
    early = hopstep.get(box[0]) if job.reader == "get" else None
    note(job, "leg", "line")  # @borrowed
    return early or hopstep.get(box[0])


@task
def runner(job, role, seconds):
    note(job, role, "start")  # @runner
    time.sleep(seconds)  # @run
    note(job, role, "line")
    return seconds


@task
def race(job):
    note(job, "race", "start")
    # They take no slot, so the slow one cannot win by being first in a queue.
    slow = runner.options(node=job.nodes[1], num_cpus=0).remote(job, "slow", 2)
    fast = runner.options(node=job.nodes[2], num_cpus=0).remote(job, "fast", 0.05)
    note_launches(job, "race", slow, fast)
    return stamped(hopstep.get(hopstep.wait([slow, fast])[0][0]))


@task
def clock():
    return time.time()

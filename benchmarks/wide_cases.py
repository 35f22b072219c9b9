"""The cases of wide.py. It runs one and prints each figure as a line of JSON, or lists them."""

import argparse
import asyncio
import collections
import contextlib
import dataclasses
import enum
import fractions
import itertools
import multiprocessing
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
import zlib
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from typing import Any, NamedTuple

import psutil
import wide_fronts
import wide_incidents
import wide_measures
import wide_seeing
from wide_measures import now, numbers, pss_mib, report, scaled, timed, whole_pss_mib

import hopstep


@hopstep.remote
def echo(value: Any) -> Any:
    return value


@hopstep.remote
def call(function: Callable[..., Any], *args: Any) -> Any:
    return function(*args)


@hopstep.remote
def add_one(value: Any) -> Any:
    return value + 1


@hopstep.remote
def descend(depth: int) -> int:
    return hopstep.get(descend.remote(depth - 1)) + 1 if depth else 0


def on_every_node(function: Callable[..., Any], *args: Any) -> list[Any]:
    return hopstep.get([call.options(node=n).remote(function, *args) for n in hopstep.nodes()])


def fan_out(values: list[Any]) -> None:
    assert hopstep.get([echo.remote(value) for value in values]) == values


def one_by_one(values: list[int]) -> None:
    rest, got = [echo.remote(value) for value in values], []
    while rest:
        ready, rest = hopstep.wait(rest)
        got.append(hopstep.get(ready[0]))
    assert sorted(got) == sorted(values)


def warm_up() -> None:
    on_every_node(abs, 0)
    fan_out(numbers(1000))


def start_up() -> None:
    program = "import time; t = time.perf_counter(); import hopstep; print(time.perf_counter() - t)"
    report("import, ms", float(subprocess.check_output([sys.executable, "-c", program])) * 1e3)
    hopstep.shutdown()
    with timed("embedded init"):
        hopstep.init("local", num_cpus=1)
    with timed("first task"):
        assert hopstep.get(echo.remote(7)) == 7
    fan_out(numbers(1000))
    time.sleep(2)
    report("idle node with one worker, MiB", pss_mib(psutil.Process().children()[0].pid))


def small_tasks() -> None:
    values = numbers(scaled(100_000))
    with timed("fan-out of 100,000 from a client"):
        with timed("submit", len(values)):
            refs = [echo.remote(value) for value in values]
        assert hopstep.get(refs) == values
    few = scaled(10_000)
    with timed("get of a ready ref", few):
        assert [hopstep.get(ref) for ref in refs[:few]] == values[:few]
    del refs
    with timed("fan-out of 100,000 from a task"):
        hopstep.get(call.remote(fan_out, values))
    few = scaled(2_000)
    with timed("one task at a time", few):
        assert [hopstep.get(echo.remote(value)) for value in values[:few]] == values[:few]


def launches() -> None:
    values, rates = numbers(scaled(10_000)), []
    for _ in range(15):
        began = now()
        refs = [echo.remote(value) for value in values]
        rates.append(len(values) / (now() - began))
        assert hopstep.get(refs) == values
        del refs
    report("launches in bursts of 10,000, a second", statistics.median(rates))


def children(parent: Any, depth: int, value: int) -> list[Any]:
    return [parent.remote(depth - 1, value) if depth else echo.remote(value) for _ in range(3)]


@hopstep.remote
def getting(depth: int, value: int) -> int:
    return sum(hopstep.get(children(getting, depth, value)))


@hopstep.remote
async def awaiting(depth: int, value: int) -> int:
    return sum([await ref for ref in children(awaiting, depth, value)])


@hopstep.remote
async def gathering(depth: int, value: int) -> int:
    return sum(await asyncio.gather(*children(gathering, depth, value)))


def closed_loop(parent: Any, values: list[int]) -> None:
    """Each job is 13 tasks, and four of those are parents."""
    depth, jobs = 4 * int(hopstep.cluster_resources()["CPU"]), collections.deque[Any]()
    got = []
    for value in values:
        jobs.append(parent.remote(1, value))
        if len(jobs) == depth:
            got.append(hopstep.get(jobs.popleft()))
    assert got + hopstep.get(list(jobs)) == [9 * value for value in values]


def parents() -> None:
    values = numbers(scaled(5_000))
    for name, parent in ("get", getting), ("await", awaiting), ("gather", gathering):
        closed_loop(parent, values[: len(values) // 2])
        with timed(f"nested tasks whose parents use {name}", 13 * len(values)):
            closed_loop(parent, values)


class Till:
    total = 0

    def add(self, amount: int) -> int:
        self.total += amount
        return self.total

    def weigh(self, parcel: bytes) -> int:
        return zlib.crc32(parcel)


def actors() -> None:
    remote: Any = hopstep.remote(Till)
    with timed("a new actor and its first call", count := scaled(50)):
        assert all(hopstep.get(remote.remote().add.remote(n)) == n for n in range(count))
    till, count = remote.remote(), scaled(2_000)
    with timed("an actor's calls, one at a time", count):
        assert all(hopstep.get(till.add.remote(1)) == n + 1 for n in range(count))
    till, values = remote.remote(), numbers(scaled(50_000))
    with timed("an actor's calls, 50,000 at once", len(values)):
        totals = hopstep.get([till.add.remote(value) for value in values])
    assert totals == list(itertools.accumulate(values))
    parcel = random.randbytes(scaled(100_000_000))
    with timed("100 MB, checksummed by an actor"):
        checksum = hopstep.get(till.weigh.remote(parcel))
    assert checksum == zlib.crc32(parcel)


def deadlines() -> None:
    from hopstep.exceptions import DeadlineExceededError

    values = numbers(scaled(50_000))
    for name, task in ("no deadline", echo), ("a deadline", echo.options(deadline=100)):
        with timed(f"tasks with {name}", len(values)):
            assert hopstep.get([task.remote(value) for value in values]) == values
    slow, task = call.remote(time.sleep, 60), echo.options(deadline=1)
    for size in 10, 50_000:
        refs = [task.remote(slow) for _ in range(scaled(size))]
        due = now() + 1
        hopstep.wait(refs, num_returns=len(refs))
        report(f"from their deadline until {size:,} tasks have failed, ms", (now() - due) * 1e3)
        for ref in refs:
            with contextlib.suppress(DeadlineExceededError):
                raise AssertionError(hopstep.get(ref))
    hopstep.cancel(slow)


def waits() -> None:
    values = numbers(scaled(10_000))
    with timed("launch 10,000 and wait for all"):
        refs = [echo.remote(value) for value in values]
        assert hopstep.wait(refs, num_returns=len(refs)) == (refs, [])
    with timed("wait for 100, one by one"):
        one_by_one(values[:100])
    with timed("wait for 10,000, one by one"):
        one_by_one(values)
    with timed("wait for 10,000, one by one, in a task"):
        hopstep.get(call.remote(one_by_one, values))


def chains() -> None:
    depth = scaled(1_000)
    with timed("chain of 1,000 arguments"):
        ref = hopstep.put(0)
        for _ in range(depth):
            ref = add_one.remote(ref)
        assert hopstep.get(ref) == depth
    with timed("recursion 1,000 deep"):
        assert hopstep.get(descend.remote(depth)) == depth


async def gather(values: list[int]) -> None:
    assert await asyncio.gather(*map(echo.remote, values)) == values


def idioms() -> None:
    values = numbers(scaled(10_000))
    with timed("asyncio.gather", len(values)):
        asyncio.run(gather(values))
    with timed("64 threads, each one task at a time", len(values)), ThreadPoolExecutor(64) as pool:
        assert list(pool.map(lambda value: hopstep.get(echo.remote(value)), values)) == values
    with timed("a lambda for each task", len(values)):
        assert hopstep.get([call.remote(lambda v=value: v) for value in values]) == values
    with timed("tasks that raise", len(values)):
        for ref in [call.remote(divmod, value, 0) for value in values]:
            with contextlib.suppress(ZeroDivisionError):
                raise AssertionError(hopstep.get(ref))
    with timed("refs that a task returns", len(values)):
        refs = hopstep.get(call.remote(lambda: list(map(echo.remote, values))))
        assert hopstep.get(refs) == values
    with timed("a task gets another's refs one by one", len(refs := refs[:2_000])):
        got = hopstep.get(call.remote(lambda boxed: list(map(hopstep.get, boxed)), refs))
    assert got == values[: len(refs)]


def large_values() -> None:
    import numpy

    generator = numpy.random.default_rng(random.getrandbits(32))
    on_every_node(lambda: numpy.__name__)
    array: Any = generator.random(scaled(12_500_000))
    for name, value in ("100 MB bytes", array.tobytes()), ("100 MB array", array):
        checksum = zlib.crc32(value)
        with timed(f"{name}, put and get"):
            got = hopstep.get(hopstep.put(value))
        assert zlib.crc32(got) == checksum
        with timed(f"{name}, checksummed by a task"):
            assert hopstep.get(call.remote(zlib.crc32, value)) == checksum
        with timed(f"{name}, echoed"):
            got = hopstep.get(echo.remote(value))
        assert zlib.crc32(got) == checksum
        with timed(f"{name}, checksummed on every node"):
            assert set(on_every_node(zlib.crc32, hopstep.put(value))) == {checksum}
    for name, items, count in ("1 MB", 125_000, scaled(200)), ("800 B", 100, scaled(10_000)):
        value = generator.random(items)
        with timed(f"{name} arrays, echoed", count):
            echoes = hopstep.get([echo.remote(value) for _ in range(count)])
        assert all(numpy.array_equal(got, value) for got in echoes)
    shared, count = hopstep.put(array[:1_250_000]), scaled(200)
    with timed("one 10 MB array, read by 200 tasks", count):
        lengths = hopstep.get([call.remote(len, shared) for _ in range(count)])
    assert set(lengths) == {len(array[:1_250_000])}


def sleepers() -> None:
    slots = int(hopstep.cluster_resources()["CPU"])
    with timed("100 rounds of 10 ms sleeps"):
        naps = [call.remote(time.sleep, 0.01) for _ in range(scaled(100) * slots)]
        assert not any(hopstep.get(naps))
    with timed("10 rounds of 100 ms sleeps, 10 to a slot"):
        naps = [
            call.options(num_cpus=0.1).remote(time.sleep, 0.1) for _ in range(scaled(100) * slots)
        ]
        assert not any(hopstep.get(naps))


def printing() -> None:
    def chatter(lines: int) -> None:
        for line in range(lines):
            print("line", line)

    lines = scaled(200_000)
    with tempfile.TemporaryFile("w+") as shown:
        with contextlib.redirect_stdout(shown), timed("printed lines", lines):
            hopstep.get(call.remote(chatter, lines))
        shown.seek(0)
        assert shown.read() == "".join(f"line {line}\n" for line in range(lines))


@dataclasses.dataclass
class Parcel:
    grams: int

    def postage(self) -> int:
        return 3 * self.grams


class Mode(enum.Enum):
    ROAD = 1


class Stop(NamedTuple):
    hub: int
    mode: Mode


def classes() -> None:
    parcels = [Parcel(grams) for grams in numbers(scaled(5_000))]
    with timed("instances of the script's class, echoed", len(parcels)):
        fan_out(parcels)
    stops = [Stop(hub, Mode.ROAD) for hub in numbers(scaled(5_000))]
    with timed("its named tuples that hold its enum, echoed", len(stops)):
        fan_out(stops)
    shares = [fractions.Fraction(part, 7) for part in numbers(scaled(100_000))]
    with timed("a list of 100,000 instances of a module's class, echoed"):
        fan_out([shares])


def module_state() -> None:
    import wide_rates as rates

    values = numbers(scaled(200))
    hopstep.get(rates.fare.remote(0))
    with timed("tasks that use a module's state, one at a time", len(values)):
        assert all(hopstep.get(rates.fare.remote(km)) == 120 * km for km in values)
    with timed("the same, if the client calls their decorated function too", len(values)):
        assert all(rates.per_km() * km == hopstep.get(rates.fare.remote(km)) for km in values)
    with timed("the same, if it changes a global that they read", len(values)):
        for rates.surcharge in values:
            assert hopstep.get(rates.fare.remote(0)) == rates.surcharge


def submit_from_threads(values: list[int], threads: int = 64) -> tuple[float, float]:
    """When the first job was submitted, and when the last result was read."""
    assert hopstep.submit(echo, 0).result() == 0
    shares = [values[first::threads] for first in range(threads)]
    began = time.monotonic()
    with ThreadPoolExecutor(threads) as pool:
        jobs = list(pool.map(lambda share: [hopstep.submit(echo, v) for v in share], shares))
        assert list(pool.map(lambda share: [job.result() for job in share], jobs)) == shares
    return began, time.monotonic()


def saved_jobs() -> None:
    count = scaled(300)
    with timed("saved job and its result, one at a time", count):
        assert all(hopstep.submit(echo, value).result() == value for value in numbers(count))
    count = scaled(10_000)
    for clients in 1, max(4, len(os.sched_getaffinity(0)) // 2):
        with ProcessPoolExecutor(clients, multiprocessing.get_context("spawn")) as pool:
            began, ended = zip(
                *pool.map(submit_from_threads, [numbers(count)] * clients), strict=True
            )
        report(
            f"saved jobs from {clients} x 64 threads, a second",
            clients * count / (max(ended) - min(began)),
        )


def fibonacci(n: int) -> int:
    return n if n < 2 else fibonacci(n - 1) + fibonacci(n - 2)


@hopstep.remote
def holds_a_list(count: int) -> int:
    items = list(range(count))
    breakpoint()
    return sum(items)


def debugging() -> None:
    import numpy

    from hopstep.debug import Session

    def uses_numpy() -> str:
        breakpoint()
        return numpy.__name__

    on_every_node(uses_numpy)
    with timed("fibonacci(30), unmarked"):
        assert hopstep.get(call.remote(fibonacci, 30)) == 832_040
    with Session() as session, session.marking():
        with timed("a session's first stop on a node, with numpy"):
            ref = call.remote(uses_numpy)
            stop = session.wait()
        stop.resume()
        assert hopstep.get(ref) == "numpy"
        session.break_at("descend")
        warm_up()
        with timed("fibonacci(30), marked"):
            assert hopstep.get(call.remote(fibonacci, 30)) == 832_040
        with timed("marked tasks", count := scaled(20_000)):
            fan_out(numbers(count))
        total = holds_a_list.remote(count := scaled(1_000_000))
        stop = session.wait()
        with timed("locals with a million-item list"):
            assert stop.locals()["items"].startswith("[0, 1")
        with timed("an expression beside it", 100):
            assert all(stop.eval(f"items.index({n % 2})") == str(n % 2) for n in range(100))
        stop.resume()
        assert hopstep.get(total) == sum(range(count))
    hopstep.get(ref := echo.remote(7))
    with timed("get of a ready ref, after the session", count := scaled(10_000)):
        assert all(hopstep.get(ref) == 7 for _ in range(count))


def long_run() -> None:
    values = numbers(1_000)
    for part in range(1, 6):
        for _ in range(rounds := scaled(100)):
            hopstep.get([call.remote(fan_out, values) for _ in range(4)])
        report(f"memory after {part * rounds * 0.004:g} million tasks, MiB", whole_pss_mib())


def overload() -> None:
    def spin(value: int) -> int:
        until = now() + 0.0002
        while now() < until:
            pass
        return value

    task, slots = hopstep.remote(spin), int(hopstep.cluster_resources()["CPU"])
    # Ten times what the slots can do is offered for a second, in steps of 10 ms.
    refs: list[Any] = []
    began, ids = now(), itertools.count()
    for step in range(scaled(100)):
        time.sleep(max(0, began + step / 100 - now()))
        refs += [task.remote(next(ids)) for _ in range(500 * slots)]
    report("memory at ten times overload, MiB", whole_pss_mib())
    assert hopstep.get(refs) == list(range(len(refs)))
    report("slots' time in tasks meanwhile, %", 100 * len(refs) * 0.0002 / slots / (now() - began))


def main() -> None:
    cases = {
        case.__name__: case
        for case in (
            *(start_up, small_tasks, waits, chains, sleepers, printing, classes, idioms),
            *(launches, parents, actors, deadlines, long_run, overload, large_values, debugging),
            *(wide_seeing.catches, wide_seeing.records, wide_seeing.operating, wide_seeing.web),
            *(wide_fronts.terminal, wide_fronts.editor, module_state, wide_incidents.labels),
            *(wide_incidents.copies, wide_incidents.holds, wide_incidents.retries, saved_jobs),
        )
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", nargs="?", choices=cases)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scale", type=float, default=1)
    args = parser.parse_args()
    if args.case is None:
        return print(*cases)
    random.seed(args.seed)
    wide_measures.scale = args.scale
    warm_up()
    cases[args.case]()


if __name__ == "__main__":
    main()

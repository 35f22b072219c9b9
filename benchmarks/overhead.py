"""What the debugger costs when nobody uses it: the builds with and without it, timed in turn.

The host is cut into tracks of a few cores, which run rounds side by side. A round starts a fresh
cluster for each series, and gives them short slices of the same seeded load in a shuffled order. So
drift and the luck of the draw meet every series alike, and rounds are independent samples.
"""

import argparse
import contextlib
import json
import math
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import builds
from costs import LOAD, cost, interval, table, verdict


class Size(NamedTuple):
    median_steps: int | None
    """Of Kestrel's simulation, at about 6,000 a millisecond. None is a tree of empty tasks."""
    jobs_per_core: int
    slice_s: float


SIZES = {"empty": Size(None, 16, 0.1), "short": Size(600, 4, 0.2), "typical": Size(6000, 2, 1.0)}
SERIES = {"plain": "plain", "control": "plain", "debugger": "debugger", "after": "debugger"}
"""Each one's build. In "after", a session has come and gone."""
CLIENT = Path(__file__).with_name("overhead_client.py")
NODES = 4
CORES_PER_GENERATOR = 4
LEAST_ROUNDS = 16
"""With fewer, one stall decides the result."""
WARM_UP_S = 0.3
RAMP = 0.2
"""Before each slice, the load runs for this share of its length, unmeasured."""
CLOSED_S, OPEN_S = 0.8, 2.4
"""How long a round measures each series."""

Generators = list[subprocess.Popen[str]]
Figures = dict[str, dict[str, float]]
"""By measure, and then by series."""


def cores() -> int:
    return len(os.sched_getaffinity(0))


def for_each(order: list[str], folder: str, *words: object) -> None:
    """Runs a `hopstep` command for all clusters at once."""

    def run(series: str) -> None:
        command = [builds.program(SERIES[series], "hopstep"), *words, "--dir", f"{folder}/{series}"]
        subprocess.run(list(map(str, command)), check=True, stdout=subprocess.DEVNULL)

    with ThreadPoolExecutor() as pool:
        list(pool.map(run, order))


def answers(generators: Generators) -> list[Any]:
    lines = [each.stdout.readline() for each in generators if each.stdout]
    if not all(lines):
        raise SystemExit("A generator has failed.")
    return list(map(json.loads, lines))


@contextlib.contextmanager
def fresh_clusters(size: Size, seed: int) -> Iterator[dict[str, Generators]]:
    order = random.Random(f"starts {seed}").sample(list(SERIES), len(SERIES))
    with contextlib.ExitStack() as stack:
        folder = stack.enter_context(tempfile.TemporaryDirectory(prefix="overhead-"))
        stack.callback(for_each, order, folder, "down")
        for_each(order, folder, "up", "--nodes", NODES, "--workers", max(1, cores() // NODES))
        count = math.ceil(cores() / CORES_PER_GENERATOR)

        def start(series: str, index: int) -> subprocess.Popen[str]:
            setup = {
                "cluster": f"{folder}/{series}/cluster.json",
                "node": f"n{index % NODES}",
                "share": [index, count],
                "seed": seed,
                "median_steps": size.median_steps,
                "session": series == "after",
            }
            command = [
                str(builds.program(SERIES[series], "python")),
                str(CLIENT),
                json.dumps(setup),
            ]
            pipe = subprocess.PIPE
            return stack.enter_context(
                subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True)
            )

        clusters = {series: [start(series, index) for index in range(count)] for series in order}
        for generators in clusters.values():
            answers(generators)
        yield clusters


def play(generators: Generators, seconds: float, load: dict[str, Any]) -> list[float]:
    """One slice. Gives the tasks a second, and then the time of each job."""
    starts = time.monotonic() + 0.002
    opens = starts + RAMP * seconds
    piece = json.dumps(load | {"starts": starts, "opens": opens, "closes": opens + seconds})
    for each in generators:
        print(piece, file=each.stdin, flush=True)
    parts = answers(generators)
    rate = sum(part["tasks"] for part in parts) / seconds
    return [rate, *(ms for part in parts for ms in part["times_ms"])]


def quantile(times: list[float], share: float) -> float:
    return sorted(times)[math.ceil(share * len(times)) - 1]


def play_round(size: Size, track: list[int], seed: int) -> Figures:
    # This pins only the calling thread, and all that it starts.
    os.sched_setaffinity(0, track)
    rng, depth = random.Random(seed), size.jobs_per_core * cores()
    with fresh_clusters(size, seed) as clusters:

        def in_turn(total_s: float, slice_s: float, rate: float | None) -> dict[str, list[Any]]:
            slices: dict[str, list[Any]] = {series: [] for series in SERIES}
            for _ in range(math.ceil(total_s / slice_s)):
                load = {"seed": rng.getrandbits(32), "rate": rate, "depth": depth}
                for series in rng.sample(list(SERIES), len(SERIES)):
                    slices[series].append(play(clusters[series], slice_s, load))
            return slices

        in_turn(WARM_UP_S, WARM_UP_S, None)
        closed = in_turn(CLOSED_S, size.slice_s, None)
        rates = {name: statistics.fmean(each[0] for each in closed[name]) for name in SERIES}
        opened = in_turn(OPEN_S, size.slice_s, LOAD * (rates["plain"] + rates["control"]) / 2)
    pooled = {name: [ms for each in opened[name] for ms in each[1:]] for name in SERIES}
    sliced = {name: [quantile(each[1:], 0.99) for each in opened[name]] for name in SERIES}
    return {
        "tasks/s at saturation": rates,
        "p99 of a round, ms": {name: quantile(pooled[name], 0.99) for name in SERIES},
        "p99 of a slice, ms": {name: statistics.geometric_mean(sliced[name]) for name in SERIES},
        "p50, ms": {name: quantile(pooled[name], 0.5) for name in SERIES},
    }


def row(measure: str, rounds: list[Figures]) -> list[object]:
    sign = -1 if "/s" in measure else 1
    badness = {name: [each[measure][name] ** sign for each in rounds] for name in SERIES}
    both = [math.sqrt(a * b) for a, b in zip(badness["plain"], badness["control"], strict=True)]
    control = cost(badness["control"], badness["plain"])
    costs = [cost(badness[name], both) for name in ("debugger", "after")]
    worse = {end: max(ends[end] for ends in costs) for end in ("low", "high")}
    without = f"{statistics.median(both) ** sign:,.1f}"
    return [measure, without, *map(interval, [*costs, control]), verdict(worse, control)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=160, help="of each size (default: 160)")
    parser.add_argument("--sizes", nargs="+", choices=SIZES, default=["empty", "short"])
    parser.add_argument("--cores", type=int, default=4, help="in each track (default: 4)")
    parser.add_argument("--record", type=Path, help="a file of earlier rounds, to count and add to")
    parser.add_argument("--no-build", action="store_true", help="reuse the last builds")
    args = parser.parse_args()
    if args.rounds < LEAST_ROUNDS or not 1 <= args.cores <= cores():
        parser.error(f"this needs {LEAST_ROUNDS} rounds or more, and 1 to {cores()} cores a track")
    if not args.no_build:
        builds.install()
    free = sorted(os.sched_getaffinity(0))
    tracks = [free[at * args.cores :][: args.cores] for at in range(cores() // args.cores)]
    record = json.loads(args.record.read_text()) if args.record and args.record.exists() else {}
    for size in args.sizes:
        rounds = record.setdefault(size, [])
        goal = len(rounds) + args.rounds
        # Tracks keep in step, so that none measures beside another's start-up.
        while len(rounds) < goal:
            print(f"{size}: {len(rounds)} of {goal} rounds", file=sys.stderr)
            with ThreadPoolExecutor(len(tracks)) as pool:
                seeds = range(len(rounds), goal)
                rounds += pool.map(partial(play_round, SIZES[size]), tracks, seeds)
            if args.record:
                args.record.write_text(json.dumps(record))
    heads = ["tasks", "rounds", "measure", "without", "cost (95% interval)", "after a session"]
    rows = [[size, len(it), *row(name, it)] for size, it in record.items() for name in it[0]]
    print(table([*heads, "control", "within 3%"], *rows))


if __name__ == "__main__":
    main()

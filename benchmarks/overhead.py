"""What the debugger costs when nobody uses it: the builds with and without it, timed in turn.

The host is cut into tracks of a few cores, which run rounds side by side. A round starts and warms
a cluster for each series, and gives them slices in turn. So rounds are independent samples.

Latency is too noisy to show 3% directly. So one cluster also gets 10% more load, which tells what
a cost in throughput does to latency.
"""

import argparse
import contextlib
import json
import math
import os
import random
import shutil
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import builds
import slices
from costs import LOAD, cost, interval, table, through, verdict
from slices import SIZES, Played, Player, Size, quantile

SERIES = {"plain": "plain", "control": "plain", "debugger": "debugger", "after": "debugger"}
"""Each one's build. In "after", a session has come and gone."""
DOSED, EXTRA_LOAD = "dosed", 0.1
"""The cluster of "plain" again, with that much more load."""
NODES = 4
CORES_PER_GENERATOR = 4
LEAST_ROUNDS = 8
"""With fewer, one stall decides the result."""
CLOSED_TURNS, OPEN_TURNS = 4, 3
SATURATION = "tasks/s at saturation"

Figures = dict[str, dict[str, float]]
"""By measure, and then by series."""


def cores() -> int:
    return len(os.sched_getaffinity(0))


def for_each(homes: list[Path], *words: object) -> None:
    """Runs a `hopstep` command for all clusters at once."""

    def run(home: Path) -> None:
        command = [home / "bin/python", "-m", "hopstep", *words, "--dir", home / "cluster"]
        subprocess.run(list(map(str, command)), check=True, stdout=subprocess.DEVNULL)

    with ThreadPoolExecutor() as pool:
        list(pool.map(run, homes))


@contextlib.contextmanager
def fresh_clusters(size: Size, seed: int) -> Iterator[dict[str, list[Player]]]:
    order = random.Random(f"starts {seed}").sample(list(SERIES), len(SERIES))
    with contextlib.ExitStack() as stack:
        folder = stack.enter_context(tempfile.TemporaryDirectory(prefix="overhead-"))
        # A new copy for each, under a like name. Otherwise a build's path and the places of its
        # pages are the same in every round, and no interval includes what they cost.
        homes = {series: Path(folder, str(at)) for at, series in enumerate(order)}
        for series, home in homes.items():
            shutil.copytree(builds.FOLDER / SERIES[series], home, symlinks=True)
        os.sync()
        stack.callback(for_each, [*homes.values()], "down")
        for_each([*homes.values()], "up", "--nodes", NODES, "--workers", max(1, cores() // NODES))
        count = math.ceil(cores() / CORES_PER_GENERATOR)

        def start(series: str, index: int) -> Player:
            return slices.hire(
                stack,
                homes[series] / "bin/python",
                "slice_generator.py",
                cluster=str(homes[series] / "cluster/cluster.json"),
                node=f"n{index % NODES}",
                share=[index, count],
                seed=seed,
                median_steps=size.median_steps,
                session=series == "after",
            )

        clusters = {series: [start(series, index) for index in range(count)] for series in order}
        for generators in clusters.values():
            slices.answers(generators)
        yield clusters


def play_round(size: Size, track: list[int], seed: int) -> Figures:
    # This pins only the calling thread, and all that it starts.
    os.sched_setaffinity(0, track)
    rng, depth = random.Random(seed), size.jobs_per_core * cores()
    with fresh_clusters(size, seed) as clusters:

        def in_turn(series: list[str], turns: int, rate: float | None) -> dict[str, list[Played]]:
            def play(name: str, seed: int) -> Played:
                its = rate and rate * (1 + EXTRA_LOAD * (name == DOSED))
                players = clusters["plain" if name == DOSED else name]
                return slices.play(players, seed=seed, rate=its, depth=depth)

            return slices.in_turn(series, turns, rng, play)

        in_turn([*SERIES], 1, None)
        closed = in_turn([*SERIES], CLOSED_TURNS, None)
        rates = {name: statistics.fmean(it.tasks_per_s for it in closed[name]) for name in SERIES}
        rate = LOAD * (rates["plain"] + rates["control"]) / 2
        opened = in_turn([*SERIES, DOSED], OPEN_TURNS, rate)
    return {
        SATURATION: rates,
        "p99 at 70%, ms": {name: quantile(each, 0.99) for name, each in opened.items()},
        "p50 at 70%, ms": {name: quantile(each, 0.5) for name, each in opened.items()},
    }


def costs(measure: str, rounds: list[Figures]) -> dict[str, dict[str, float]]:
    """Of each series. Those with the debugger are against both of the clusters without it."""
    sign = -1 if measure == SATURATION else 1
    badness = {name: [it[measure][name] ** sign for it in rounds] for name in rounds[0][measure]}
    both = [math.sqrt(a * b) for a, b in zip(badness["plain"], badness["control"], strict=True)]
    return {
        name: cost(each, both if SERIES.get(name) == "debugger" else badness["plain"])
        for name, each in badness.items()
    }


def row(measure: str, without: str, found: dict[str, dict[str, float]]) -> list[object]:
    worse = {end: max(found["debugger"][end], found["after"][end]) for end in ("low", "high")}
    ends = (interval(found[name]) for name in ("debugger", "after", "control"))
    return [measure, without, *ends, verdict(worse, found["control"])]


def rows(rounds: list[Figures]) -> Iterator[list[object]]:
    for measure in rounds[0]:
        found, without = costs(measure, rounds), (it[measure]["plain"] for it in rounds)
        yield row(measure, f"{statistics.median(without):,.1f}", found)
        if dosed := found.get(DOSED):
            loads = costs(SATURATION, rounds).items()
            derived = {name: through(load, dosed, EXTRA_LOAD) for name, load in loads}
            yield row("the same, from throughput", f"{interval(dosed)} for 10% of load", derived)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=48, help="of each size (default: 48)")
    parser.add_argument("--sizes", nargs="+", choices=SIZES, default=["empty", "short"])
    parser.add_argument("--cores", type=int, default=4, help="in each track (default: 4)")
    parser.add_argument("--record", type=Path, help="a file of earlier rounds, to count and add to")
    parser.add_argument("--seed", type=int, default=0, help="of the first round")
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
                seeds = range(args.seed + len(rounds), args.seed + goal)
                rounds += pool.map(partial(play_round, SIZES[size]), tracks, seeds)
            if args.record:
                args.record.write_text(json.dumps(record))
    heads = ["tasks", "rounds", "measure", "without", "cost (95% interval)", "after a session"]
    lines = [[size, len(it), *line] for size, it in record.items() for line in rows(it)]
    print(table([*heads, "control", "within 3%"], *lines))


if __name__ == "__main__":
    main()

"""What debugging sessions cost production, on one warm cluster.

At their own pace the cost is smaller than the noise. So the engineers work `--dose` times as fast,
and that root of the cost is taken. It errs high, as queues grow faster than load.

Cold starts are dosed in the same way, in a series of their own: sessions begin and end `--dose`
times as often as if each lasted `--session-length`. A pause that lasts costs the same at any pace,
so no root is taken of its series. Nor is one taken of the burst, in which all stop at once.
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
import time
from collections.abc import Callable, Iterator
from typing import Any

import slices
from apart import cluster_apart
from costs import LOAD, cost, interval, root, table, verdict
from slices import RAMP_S, SIZES, SLICE_S, Played, Player, quantile

from hopstep.kestrel.bench import cpu
from hopstep.kestrel.bench.report import COMMANDS
from hopstep.kestrel.bench.tally import Tally
from hopstep.kestrel.local import HOPSTEP, children, cores

SERIES = ("without", "control", "with", "starts", "paused", "burst")
"""In all but "with", the engineers' jobs run undebugged. In "starts", some play a round in a new
session too. In "paused" each has a stop from well before the slice until its last job has ended.
In "burst" each makes a stop and resumes it within the measured time."""
GAP_S = 0.25
"""No other cluster needs the cores."""
CORES_PER_GENERATOR = 4
SETTLE_S = 0.5
"""A fork that follows a stop is over by then."""

Slices = dict[str, list[Played]]


def cold_starts(cluster: str, engineers: list[Player], begins: str) -> list[object]:
    """The workers and the nodes' CPU time that each one's first round takes, one at a time."""
    status = subprocess.check_output([*HOPSTEP, "status", "--json", "--cluster", cluster])
    nodes = [node["pid"] for node in json.loads(status)["nodes"]]

    def measure(act: Callable[[], object]) -> tuple[int, float, float]:
        def look() -> tuple[set[int], float, float]:
            servers = [server for node in nodes for server in children(node)]
            workers = {worker for server in servers for worker in children(server)}
            return workers, sum(cpu.sample("", node).cpu_s for node in nodes), time.monotonic()

        before = look()
        act()
        time.sleep(SETTLE_S)
        after = look()
        return len(after[0] - before[0]), after[1] - before[1], after[2] - before[2]

    _, idle_s, seconds = measure(lambda: time.sleep(2))
    starts = [measure(lambda: slices.ask([it], begins=begins)) for it in engineers]  # noqa: B023
    workers = [count for count, _, _ in starts]
    spent = [used - took * idle_s / seconds for _, used, took in starts]
    return [
        f"{statistics.median(workers):g} ({min(workers)} to {max(workers)})",
        f"{statistics.median(spent):.3f} ({min(spent):.3f} to {max(spent):.3f})",
    ]


@contextlib.contextmanager
def standing_pauses(engineers: list[Player]) -> Iterator[None]:
    """Neither the stops nor the resumes fall in a slice."""
    slices.ask(engineers, pauses=True)
    time.sleep(SETTLE_S)
    yield
    slices.ask(engineers, pauses=False)


def starters(args: argparse.Namespace) -> int:
    """How many sessions begin in a slice of "starts", with its ramp."""
    wanted: float = args.dose * args.sessions * (RAMP_S + SLICE_S) / args.session_length
    return min(math.ceil(wanted), int(args.sessions))


def rows(
    measure: str, played: Slices, figure: Callable[[Played], float], args: argparse.Namespace
) -> list[Any]:
    sign = -1 if "/s" in measure else 1
    # Engineers who fall behind, as at saturation, give a smaller dose than was asked for.
    commands = engineers_tally(played["with"]).counts["commands"]
    dose = commands / (len(played["with"]) * SLICE_S * args.sessions)
    of_starts = starters(args) / (RAMP_S + SLICE_S) * args.session_length / args.sessions
    badness = {name: [figure(it) ** sign for it in each] for name, each in played.items()}
    both = [math.sqrt(a * b) for a, b in zip(badness["without"], badness["control"], strict=True)]

    def ratios(series: str, dose: float) -> list[float]:
        return [(a / b) ** (1 / dose) for a, b in zip(badness[series], both, strict=True)]

    parts = ratios("with", dose), ratios("starts", of_starts)
    # Turn by turn, as the parts have their baseline in common.
    dosed = [a * b for a, b in zip(*parts, strict=True)]
    ends = [cost(it, [1] * len(it)) for it in (*parts, dosed)]
    ends += [
        root(cost(badness["control"], badness["without"]), dose),
        cost(badness["paused"], both),
        cost(badness["burst"], both),
    ]
    without = f"{statistics.median(both) ** sign:,.1f}"
    verdicts = "; ".join(verdict(ends[index], ends[3]) for index in (2, 4, 5))
    return [measure, without, f"{dose:.1f}, {of_starts:.1f}", *map(interval, ends), verdicts]


def engineers_tally(played: list[Played]) -> Tally:
    total = Tally()
    for answer in (it for each in played for it in each.answers if "tally" in it):
        total.merge(Tally.from_json(answer["tally"]))
    return total


def compare(args: argparse.Namespace, cluster: str, size: str, engineers: list[Player]) -> str:
    rng, count = random.Random(args.seed), math.ceil(cores() / CORES_PER_GENERATOR)
    with contextlib.ExitStack() as stack:
        setup = {"cluster": cluster, "seed": args.seed, "session": False}
        setup["median_steps"] = SIZES[size].median_steps
        generators = [
            slices.hire(
                stack,
                sys.executable,
                "slice_generator.py",
                node=f"n{index % args.nodes}",
                share=[index, count],
                **setup,
            )
            for index in range(count)
        ]
        slices.answers(generators)

        def in_turn(turns: int, rate: float | None) -> Slices:
            print(f"{size}: {turns} turns at {rate or 'saturation'}", file=sys.stderr)
            load: Any = {"rate": rate, "depth": SIZES[size].jobs_per_core * cores()}
            load |= {"engineers": len(engineers), "starters": starters(args)}
            load |= {"gap_s": GAP_S, "pace": args.dose}

            def play(name: str, seed: int) -> Played:
                with standing_pauses(engineers) if name == "paused" else contextlib.nullcontext():
                    return slices.play(generators + engineers, series=name, seed=seed, **load)

            return slices.in_turn(SERIES, turns, rng, play)

        in_turn(2, None)
        closed = in_turn(args.turns // 2, None)
        rate = round(LOAD * statistics.median(it.tasks_per_s for it in closed["without"]))
        opened = in_turn(args.turns, rate)
    tally = engineers_tally(opened["with"])
    heads = ["without", "doses", "commands (95% interval)", "cold starts", "both", "control"]
    costs = table(
        [
            f"{size} tasks",
            *heads,
            "standing pauses",
            "burst of stops",
            "within 3%: both; pauses; burst",
        ],
        rows("tasks/s at saturation", closed, lambda it: it.tasks_per_s, args),
        rows("p99 of a slice at 70%, ms", opened, lambda it: quantile([it], 0.99), args),
        rows("p50 at 70%, ms", opened, lambda it: quantile([it], 0.5), args),
    )
    times = {name: tally.times[name] for name in COMMANDS}
    steps: Any = [
        [name, len(it), *map(it.quantile_ms, (0.5, 0.99, 1))] for name, it in times.items()
    ]
    return f"{costs}\n\n{table(['at 70%', 'count', 'p50, ms', 'p99, ms', 'most, ms'], *steps)}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sessions", type=int, default=60)
    parser.add_argument("--dose", type=float, default=6, help="commands a second (default: 6)")
    parser.add_argument("--turns", type=int, default=50, help="at least 6 (default: 50)")
    parser.add_argument("--session-length", type=float, default=60, help="seconds (default: 60)")
    parser.add_argument("--sizes", nargs="+", choices=SIZES, default=["short"])
    parser.add_argument("--nodes", type=int, default=max(1, cores() // 2))
    parser.add_argument("--seed", type=int, default=0)
    args = parser.parse_args()
    if args.turns < 6 or args.sessions < 2 or args.dose < 1 or len(os.sched_getaffinity(0)) < 2:
        parser.error("this needs 6 turns, 2 sessions, 2 cores and a dose of 1, or more")
    if args.session_length <= 0:
        parser.error("--session-length must be positive")
    with cluster_apart(args.nodes) as cluster, contextlib.ExitStack() as stack:
        engineers = [
            slices.hire(
                stack,
                sys.executable,
                "slice_engineer.py",
                cluster=cluster,
                node=f"n{index % args.nodes}",
                index=index,
            )
            for index in range(args.sessions)
        ]
        slices.answers(engineers)
        first = cold_starts(cluster, engineers[:1], "job")
        starts = [
            ["the first checkout's job, with the nodes' imports", *first],
            ["a checkout's first job, undebugged", *cold_starts(cluster, engineers[1:], "job")],
            ["a session's first round", *cold_starts(cluster, engineers, "session")],
        ]
        print(table(["cold start: median (range)", "workers", "core-seconds"], *starts), flush=True)
        for size in args.sizes:
            print(f"\n{compare(args, cluster, size, engineers)}", flush=True)


if __name__ == "__main__":
    main()

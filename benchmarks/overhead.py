"""What the debugger costs when nobody uses it.

Builds hopstep with and without the debugger, and alternates them under `hopstep bench`. A second
series of the debugger-free build is the control: it shows what noise alone does to a comparison.
"""

import argparse
import json
import math
import random
import statistics
import subprocess
import sys
from typing import Any

import builds

SERIES = {"plain": "plain", "debugger": "debugger", "control": "plain"}
LOAD = 0.7
PROMISE = 0.03
RESAMPLES = 10_000


def bench(build: str, options: list[object]) -> Any:
    """The report of one run, on a cluster of its own. A wrong answer ends the comparison."""
    command = [builds.program(build, "hopstep"), "bench", "--json", "--sessions", 0, *options]
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    if done.returncode:
        sys.exit(f"hopstep bench failed on the {build} build:\n{done.stderr}{done.stdout[:2000]}")
    return json.loads(done.stdout)


def alternate(rounds: int, options: list[object]) -> dict[str, list[Any]]:
    """Each round runs every series on one seed. The order rotates, so drift favours none."""
    names = list(SERIES)
    reports: dict[str, list[Any]] = {name: [] for name in names}
    for turn in range(rounds):
        print(f"Round {turn + 1} of {rounds}: {' '.join(map(str, options))}", file=sys.stderr)
        first = turn % len(names)
        for name in names[first:] + names[:first]:
            reports[name].append(bench(SERIES[name], [*options, "--seed", turn]))
    return reports


def cost(worse: list[float], better: list[float]) -> dict[str, float]:
    """By how much `worse` exceeds `better` round by round, with a 95% bootstrap interval."""
    logs = [math.log(a / b) for a, b in zip(worse, better, strict=True)]
    rng = random.Random(0)
    means = [statistics.fmean(rng.choices(logs, k=len(logs))) for _ in range(RESAMPLES)]
    low, *_, high = statistics.quantiles(means, n=40)
    ends = {"mean": statistics.fmean(logs), "low": low, "high": high}
    return {name: math.expm1(value) for name, value in ends.items()}


def row(size: str, measure: str, runs: dict[str, list[float]], sign: int) -> dict[str, Any]:
    """`sign` is 1 if more is worse, and -1 if less is."""
    badness = {name: [value**sign for value in values] for name, values in runs.items()}
    costs = {name: cost(badness[name], badness["plain"]) for name in ("debugger", "control")}
    return {"size": size, "measure": measure, "runs": runs, **costs}


def compare(size: str, rounds: int, shared: list[object]) -> list[dict[str, Any]]:
    options = [*shared, "--size", size]
    closed = alternate(rounds, [*options, "--closed"])
    rates = {name: [run["tasks_per_s"] for run in runs] for name, runs in closed.items()}
    rate = round(LOAD * statistics.median(rates["plain"]))
    opened = alternate(rounds, [*options, "--rate", rate])
    p99s = {name: [run["job"]["p99_ms"] for run in runs] for name, runs in opened.items()}
    return [row(size, "saturation, tasks/s", rates, -1), row(size, "p99 at 70%, ms", p99s, 1)]


def verdict(debugger: dict[str, float], control: dict[str, float]) -> str:
    """Nothing is shown by a comparison in which a build differs from itself."""
    if not control["low"] <= 0 <= control["high"]:
        return "too noisy"
    if debugger["high"] <= PROMISE:
        return "yes"
    return "no" if debugger["low"] > PROMISE else "unclear"


def render(rows: list[dict[str, Any]]) -> str:
    def interval(ends: dict[str, float]) -> str:
        return "{mean:+.1%} ({low:+.1%} to {high:+.1%})".format(**ends)

    lines = [
        "| tasks | measure | without | with | cost (95% interval) | control | within 3% |",
        "|---|---|---|---|---|---|---|",
    ]
    for each in rows:
        medians = (
            f"{statistics.median(each['runs'][name]):,.1f}" for name in ("plain", "debugger")
        )
        costs = each["debugger"], each["control"]
        cells = (each["size"], each["measure"], *medians, *map(interval, costs))
        lines.append(f"| {' | '.join(cells)} | {verdict(*costs)} |")
    return "\n".join(lines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=12, help="at least 3 (default: 12)")
    parser.add_argument("--sizes", nargs="+", default=["none", "short", "typical"])
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--duration", type=float, default=8, help="seconds in each run")
    parser.add_argument("--no-build", action="store_true", help="reuse the last builds")
    parser.add_argument("--json", action="store_true", help="print every run's figure too")
    args = parser.parse_args()
    if args.rounds < 3:
        parser.error("an interval needs at least 3 rounds")
    if not args.no_build:
        builds.install()
    # One calibration for all, so that both builds do exactly the same work.
    shared: list[object] = ["--nodes", args.nodes]
    speed = bench("plain", [*shared, "--closed", "--duration", 1])["steps_per_ms"]
    shared += ["--duration", args.duration, "--steps-per-ms", speed]
    rows = [each for size in args.sizes for each in compare(size, args.rounds, shared)]
    print(json.dumps(rows) if args.json else render(rows))


if __name__ == "__main__":
    main()

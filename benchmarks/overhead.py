"""What the debugger costs production, when nobody uses it or beside sessions.

By default it builds hopstep with and without the debugger, and alternates them under
`hopstep bench`. With --sessions it alternates the installed build with the same run --undebugged.
A second series of the baseline is the control: it shows what noise alone does to a comparison.
"""

import argparse
import json
import math
import random
import statistics
import subprocess
import sys
from collections.abc import Callable
from typing import Any

import builds

LOAD = 0.7
PROMISE = 0.03
RESAMPLES = 10_000

Series = dict[str, list[object]]
"""The command of "without", "with" and "control"."""
Reports = dict[str, list[Any]]


def series(sessions: int, control: bool) -> Series:
    options: list[object] = ["bench", "--json", "--sessions", sessions]
    costly: list[object] = [builds.program("debugger", "hopstep"), *options]
    baseline: list[object] = [builds.program("plain", "hopstep"), *options]
    if sessions:
        costly = [sys.executable, "-m", "hopstep", *options]
        baseline = [*costly, "--undebugged"]
    return {"without": baseline, "with": costly} | ({"control": baseline} if control else {})


def bench(command: list[object]) -> Any:
    """The report of one run, on a cluster of its own. A wrong answer ends the comparison."""
    words = list(map(str, command))
    done = subprocess.run(words, capture_output=True, text=True)
    if done.returncode:
        sys.exit(f"{' '.join(words)} failed:\n{done.stderr}{done.stdout[:2000]}")
    return json.loads(done.stdout)


def alternate(commands: Series, rounds: int, options: list[object]) -> Reports:
    """Each round runs every series on one seed. The order rotates, so drift favours none."""
    names = list(commands)
    reports: Reports = {name: [] for name in names}
    for turn in range(rounds):
        print(f"Round {turn + 1} of {rounds}: {' '.join(map(str, options))}", file=sys.stderr)
        first = turn % len(names)
        for name in names[first:] + names[:first]:
            reports[name].append(bench([*commands[name], *options, "--seed", turn]))
    return reports


def cost(worse: list[float], better: list[float]) -> dict[str, float]:
    """By how much `worse` exceeds `better` round by round, with a 95% bootstrap interval."""
    logs = [math.log(a / b) for a, b in zip(worse, better, strict=True)]
    rng = random.Random(0)
    means = [statistics.fmean(rng.choices(logs, k=len(logs))) for _ in range(RESAMPLES)]
    low, *_, high = statistics.quantiles(means, n=40)
    ends = {"mean": statistics.fmean(logs), "low": low, "high": high}
    return {name: math.expm1(value) for name, value in ends.items()}


def row(measure: str, reports: Reports, figure: Callable[[Any], float], sign: int) -> Any:
    """`sign` is 1 if more is worse, and -1 if less is."""
    runs = {name: list(map(figure, each)) for name, each in reports.items()}
    badness = {name: [value**sign for value in values] for name, values in runs.items()}
    baseline = badness.pop("without")
    costs = {name: cost(values, baseline) for name, values in badness.items()}
    return {"measure": measure, "runs": runs, **costs}


def steps(reports: list[Any]) -> Any:
    """The times of each command, over all of these runs."""
    from hopstep.kestrel.bench.report import COMMANDS
    from hopstep.kestrel.bench.tally import Tally

    total = Tally()
    for report in reports:
        total.merge(Tally.from_json(report["tally"]))
    return {
        name: [len(total.times[name]), *map(total.times[name].quantile_ms, (0.5, 0.99, 1))]
        for name in COMMANDS
    }


def compare(commands: Series, rounds: int, options: list[object]) -> Any:
    closed = alternate(commands, rounds, [*options, "--closed"])
    saturation = row("saturation, tasks/s", closed, lambda run: run["tasks_per_s"], -1)
    rate = round(LOAD * statistics.median(saturation["runs"]["without"]))
    opened = alternate(commands, rounds, [*options, "--rate", rate])
    rows = [
        saturation,
        row("p99 at 70%, ms", opened, lambda run: run["job"]["p99_ms"], 1),
        row("p50 at 70%, ms", opened, lambda run: run["job"]["p50_ms"], 1),
        row("cores used at 70%", opened, lambda run: run["cores_used"], 1),
    ]
    debugged = [run for run in opened["with"] if run["plan"]["sessions"]]
    return {"rows": rows, "steps": steps(debugged) if debugged else {}}


def verdict(costly: dict[str, float], control: dict[str, float] | None) -> str:
    """Nothing is shown by a comparison in which a build differs from itself."""
    if control and not control["low"] <= 0 <= control["high"]:
        return "too noisy"
    if costly["high"] <= PROMISE:
        return "yes"
    return "no" if costly["low"] > PROMISE else "unclear"


def table(*rows: list[object]) -> str:
    lines: list[list[object]] = [rows[0], ["---"] * len(rows[0]), *rows[1:]]
    return "\n".join(f"| {' | '.join(map(str, line))} |" for line in lines)


def render(sizes: dict[str, Any]) -> str:
    def interval(ends: dict[str, float] | None) -> str:
        return "{mean:+.1%} ({low:+.1%} to {high:+.1%})".format(**ends) if ends else ""

    costs: list[list[object]] = []
    times: list[list[object]] = []
    for size, result in sizes.items():
        for each in result["rows"]:
            medians = (f"{statistics.median(each['runs'][it]):,.1f}" for it in ("without", "with"))
            ends = each["with"], each.get("control")
            costs.append(
                [size, each["measure"], *medians, *(interval(it) for it in ends), verdict(*ends)]
            )
        times += [[size, name, *figures] for name, figures in result["steps"].items()]
    heads = ["tasks", "measure", "without", "with", "cost (95% interval)", "control", "within 3%"]
    tables = [table([*heads], *costs)]
    if times:
        tables.append(table(["tasks", "at 70%", "count", "p50, ms", "p99, ms", "most, ms"], *times))
    return "\n\n".join(tables)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sessions", type=int, default=0, help="measure what this many cost")
    parser.add_argument("--rounds", type=int, default=12, help="at least 3 (default: 12)")
    parser.add_argument("--sizes", nargs="+", default=["none", "short", "typical"])
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--duration", type=float, default=8, help="seconds in each run")
    parser.add_argument("--no-control", action="store_true", help="leave out the third series")
    parser.add_argument("--no-build", action="store_true", help="reuse the last builds")
    parser.add_argument("--json", action="store_true", help="print every run's figure too")
    args = parser.parse_args()
    if args.rounds < 3:
        parser.error("an interval needs at least 3 rounds")
    if not args.no_build and not args.sessions:
        builds.install()
    commands = series(args.sessions, control=not args.no_control)
    # One calibration for all, so that every series does exactly the same work.
    shared: list[object] = ["--nodes", args.nodes]
    speed = bench([*commands["without"], *shared, "--closed", "--duration", 1])["steps_per_ms"]
    shared += ["--duration", args.duration, "--steps-per-ms", speed]
    sizes = {size: compare(commands, args.rounds, [*shared, "--size", size]) for size in args.sizes}
    print(json.dumps(sizes) if args.json else render(sizes))


if __name__ == "__main__":
    main()

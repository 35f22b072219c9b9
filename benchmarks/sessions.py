"""What debugging sessions cost production.

Alternates `hopstep bench` with the same run --undebugged. A second series of the latter is the
control: it shows what noise alone does to a comparison.
"""

import argparse
import contextlib
import json
import statistics
import subprocess
import sys
from collections.abc import Callable
from typing import Any

from apart import cluster_apart
from costs import LOAD, cost, interval, table, verdict

Series = dict[str, list[object]]
"""The command of "without", "with" and "control"."""
Reports = dict[str, list[Any]]
APART = "--nodes-apart"
"""In a command, in place of `--nodes`: the cluster has cores of its own."""


def series(sessions: int, control: bool) -> Series:
    costly: list[object] = [
        sys.executable,
        "-m",
        "hopstep",
        "bench",
        "--json",
        "--sessions",
        sessions,
    ]
    baseline = [*costly, "--undebugged"]
    return {"without": baseline, "with": costly} | ({"control": baseline} if control else {})


def bench(command: list[object]) -> Any:
    """The report of one run, on a cluster of its own. A wrong answer ends the comparison."""
    words = list(map(str, command))
    with contextlib.ExitStack() as stack:
        if APART in words:
            at = words.index(APART)
            words[at : at + 2] = "--cluster", stack.enter_context(cluster_apart(int(words[at + 1])))
            # The nodes of a shared cluster have seen the checkouts' libraries.
            warm_up = [*words, "--undebugged", "--warmup", "0", "--duration", "3"]
            subprocess.run(warm_up, check=True, stdout=subprocess.DEVNULL)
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


def row(measure: str, reports: Reports, figure: Callable[[Any], float], sign: int) -> Any:
    """`sign` is 1 if more is worse, and -1 if less is."""
    runs = {name: list(map(figure, each)) for name, each in reports.items()}
    badness = {name: [value**sign for value in values] for name, values in runs.items()}
    baseline = badness.pop("without")
    costs = {name: cost(values, baseline) for name, values in badness.items()}
    return {"measure": measure, "runs": runs, **costs}


def steps(reports: list[Any]) -> Any:
    """The times of each command, over all of these runs."""
    from hopstep.kestrel.bench.report import COMMANDS, VISITS
    from hopstep.kestrel.bench.tally import Tally

    total = Tally()
    for report in reports:
        total.merge(Tally.from_json(report["tally"]))
    return {
        name: [len(total.times[name]), *map(total.times[name].quantile_ms, (0.5, 0.99, 1))]
        for name in (*COMMANDS, *VISITS)
    }


def cores_in_task_code(report: Any) -> float:
    """Throughput in a unit that does not drift with the speed of a shared machine's cores."""
    return float(report["cores_used"] * report["task_code_cpu_share"])


def compare(commands: Series, rounds: int, options: list[object]) -> Any:
    closed = alternate(commands, rounds, [*options, "--closed"])
    saturation = row("saturation, tasks/s", closed, lambda run: run["tasks_per_s"], -1)
    rate = round(LOAD * statistics.median(saturation["runs"]["without"]))
    opened = alternate(commands, rounds, [*options, "--rate", rate])
    rows = [saturation]
    if closed["without"][0]["plan"]["size"] != "none":
        rows.append(row("saturation, cores in task code", closed, cores_in_task_code, -1))
    rows += [
        row("p99 at 70%, ms", opened, lambda run: run["job"]["p99_ms"], 1),
        row("p50 at 70%, ms", opened, lambda run: run["job"]["p50_ms"], 1),
        row("cores used at 70%", opened, lambda run: run["cores_used"], 1),
    ]
    return {"rows": rows, "steps": steps(opened["with"])}


def render(sizes: dict[str, Any]) -> str:
    costs: list[list[object]] = []
    times: list[list[object]] = []
    for size, result in sizes.items():
        for each in result["rows"]:
            # The cost is the ratio of these two. That of two medians can be far from it.
            means = (statistics.geometric_mean(each["runs"][it]) for it in ("without", "with"))
            figures = (f"{mean:,.1f}" for mean in means)
            ends = each["with"], each.get("control")
            costs.append(
                [size, each["measure"], *figures, *(interval(it) for it in ends), verdict(*ends)]
            )
        times += [[size, name, *spread] for name, spread in result["steps"].items()]
    heads = ["tasks", "measure", "without", "with", "cost (95% interval)", "control", "within 3%"]
    tables = [table([*heads], *costs)]
    if times:
        tables.append(table(["tasks", "at 70%", "count", "p50, ms", "p99, ms", "most, ms"], *times))
    return "\n\n".join(tables)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sessions", type=int, default=60)
    parser.add_argument("--rounds", type=int, default=12, help="at least 3 (default: 12)")
    parser.add_argument("--sizes", nargs="+", default=["none", "short", "typical"])
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--duration", type=float, default=8, help="seconds in each run")
    parser.add_argument("--pace", type=float, default=1, help="each engineer's commands a second")
    parser.add_argument("--steps-per-ms", type=int, help="simulation speed (default: calibrate)")
    parser.add_argument(
        "--apart",
        action="store_true",
        help="each engineer has a process and a checkout, and the cluster has half of the cores",
    )
    parser.add_argument("--no-control", action="store_true", help="leave out the third series")
    parser.add_argument("--json", action="store_true", help="print every run's figure too")
    args = parser.parse_args()
    if args.rounds < 3:
        parser.error("an interval needs at least 3 rounds")
    commands = series(args.sessions, control=not args.no_control)
    # One calibration for all, so that every series does exactly the same work.
    shared: list[object] = (
        [APART, args.nodes, "--beside", "checkouts"] if args.apart else ["--nodes", args.nodes]
    )
    trial = [*commands["without"], *shared, "--closed", "--duration", 1]
    speed = args.steps_per_ms or bench(trial)["steps_per_ms"]
    shared += ["--pace", args.pace, "--duration", args.duration, "--steps-per-ms", speed]
    sizes = {size: compare(commands, args.rounds, [*shared, "--size", size]) for size in args.sizes}
    print(json.dumps(sizes) if args.json else render(sizes))


if __name__ == "__main__":
    main()

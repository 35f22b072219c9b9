"""What an empty task takes, under Callgrind: without the debugger, and with it in three states.

It counts user-space instructions, and misses in a simulated data cache of 32 KiB. Valgrind slows
the work but not the timers, so a loop wakes more often on a busier host. Cases are therefore
compared at equal wake-ups. The control shows what is left.
"""

import argparse
import shutil
import statistics
from concurrent.futures import ThreadPoolExecutor

import builds
import callgrind
import inlining
from callgrind import ROLES, Profile
from costs import table

PROFILES = builds.ROOT / "target" / "instructions"
CASES = {
    "plain": ["plain"],
    "control": [builds.CONTROL],
    "debugger": ["debugger"],
    "after-session": ["debugger", "--session"],
    "beside-pause": ["debugger", "--pause"],
}
TASKS_PER_JOB = 13
MEASURES = ("instructions", "data misses")
LIMITS = {"debugger": (2.6, 5), "after-session": (2.6, 6), "beside-pause": (4.8, 12)}
"""The most that each measure may cost, in percent. Only ever lower them: the aims are 0.7 and 3."""

Counts = dict[str, float]


def counts_in(profile: Profile) -> Counts:
    """For each task."""
    rows = profile.values()
    per_job = {
        "instructions": sum(it.runs for it in rows),
        "data misses": sum(it.data_misses for it in rows),
        "wake-ups": max((it.runs for it in rows if it.function == "epoll_wait"), default=0),
    }
    return {name: count / TASKS_PER_JOB for name, count in per_job.items()}


def at_equal_wake_ups(runs: dict[str, list[Counts]], measure: str) -> Counts:
    """Each case's mean at the plain build's wake-ups. What one costs is fitted within the cases."""

    def mean(case: str, name: str) -> float:
        return statistics.fmean(run[name] for run in runs[case])

    def spread(name: str) -> list[float]:
        return [run[name] - mean(case, name) for case in runs for run in runs[case]]

    usual, slope = mean("plain", "wake-ups"), 0.0
    if any(spread("wake-ups")):
        slope = statistics.linear_regression(spread("wake-ups"), spread(measure)).slope
        slope = min(max(slope, 0), mean("plain", measure) / usual)
    return {case: mean(case, measure) - slope * (mean(case, "wake-ups") - usual) for case in runs}


def compare(runs: dict[str, list[dict[str, Profile]]], index: int) -> tuple[str, list[str]]:
    """One measure's table, and what is over its limit."""
    measure, by_role = MEASURES[index], list[Counts]()
    for role in ROLES:
        counts = {case: [counts_in(run[role]) for run in each] for case, each in runs.items()}
        by_role.append(at_equal_wake_ups(counts, measure))
    rows, problems = list[list[object]](), []
    for case in runs:
        parts = [each[case] for each in by_role]
        cost = 100 * (sum(parts) / sum(each["plain"] for each in by_role) - 1)
        limit = f"{LIMITS[case][index]}%" if case in LIMITS else ""
        rows.append([case, *(f"{it:,.0f}" for it in [*parts, sum(parts)]), f"{cost:+.2f}%", limit])
        if limit and cost > LIMITS[case][index]:
            problems.append(f"{case} has {cost:.2f}% more {measure}, and the limit is {limit}")
    return table([measure, *ROLES, "total", "cost", "limit"], *rows), problems


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=200, help="of 13 tasks each (default: 200)")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--no-build", action="store_true", help="reuse this script's last builds")
    args = parser.parse_args()
    if args.jobs < 1 or args.runs < 2:
        parser.error("this needs at least one job and two runs")
    if not shutil.which("valgrind") or not shutil.which(inlining.SYMBOLIZER):
        parser.error(f"this needs Valgrind and {inlining.SYMBOLIZER}")
    if not args.no_build:
        # With no optimiser's profile, so that the limits do not depend on how recent that is.
        builds.install(RUSTC_WRAPPER="", RUSTFLAGS="-Cdebuginfo=line-tables-only -Cstrip=none")
    shutil.rmtree(PROFILES, ignore_errors=True)
    runs = {case: list[dict[str, Profile]]() for case in CASES}
    # The cases of a run go side by side, so that they meet the same load.
    with ThreadPoolExecutor(len(CASES)) as pool:
        for turn in range(args.runs):
            jobs = {
                case: pool.submit(
                    callgrind.record, PROFILES / f"{case}-{turn}", it, rest, args.jobs
                )
                for case, (it, *rest) in CASES.items()
            }
            for case, job in jobs.items():
                runs[case].append(job.result())
    reports = [compare(runs, index) for index in range(len(MEASURES))]
    reports.append(inlining.compare({build: runs[build][0] for build in builds.BUILDS}))
    print("\n\n".join(text for text, _ in reports))
    if problems := [problem for _, each in reports for problem in each]:
        raise SystemExit("\n".join(problems))


if __name__ == "__main__":
    main()

"""User-space instructions for each empty task: without the debugger, and with it in three states.

A client, its node and the workers run under Callgrind. Their counters are zeroed after a warm-up
and read after a fixed number of jobs, so start-up is not counted. Valgrind must know `pidfd_open`.

Valgrind slows the work but not the timers, so a node wakes more often on a busier host. That moves
a count by up to 10%, so costs are also given for equal wake-ups. The control shows what is left.
"""

import argparse
import os
import re
import shutil
import statistics
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import builds
import psutil
from costs import table

CLIENT = Path(__file__).with_name("instructions_client.py")
PROFILES = builds.ROOT / "target" / "instructions"
CASES = {
    "plain": ["plain"],
    "control": [builds.CONTROL],
    "debugger": ["debugger"],
    "after-session": ["debugger", "--session"],
    "beside-pause": ["debugger", "--pause"],
}
WARM_UP_JOBS = 100

Counts = dict[str, float]


def roles(client: int) -> dict[str, list[int]]:
    """The fork server and any debug worker count as workers."""
    [node] = psutil.Process(client).children()
    workers = [each.pid for each in node.children(recursive=True)]
    return {"client": [client], "node": [node.pid], "workers": workers}


def tell(processes: dict[str, list[int]], command: str) -> None:
    for pids in processes.values():
        for pid in pids:
            words = ["vgdb", f"--pid={pid}", *command.split()]
            subprocess.run(words, check=True, capture_output=True, timeout=60)


def dumped(profile: Path) -> int:
    [total] = re.findall(r"^totals: (\d+)", profile.read_text(), re.MULTILINE)
    return int(total)


def wake_ups(profile: Path) -> int:
    text = profile.read_text()
    [name] = re.findall(r"^c?fn=\((\d+)\) epoll_wait$", text, re.MULTILINE)
    return sum(map(int, re.findall(rf"^cfn=\({name}\).*\ncalls=(\d+)", text, re.MULTILINE)))


def count(case: str, turn: int, jobs: int) -> Counts:
    build, *options = CASES[case]
    folder = PROFILES / f"{case}-{turn}"
    folder.mkdir(parents=True)
    command = ["valgrind", "--tool=callgrind", "--trace-children=yes", "--instr-atstart=no"]
    command += [f"--callgrind-out-file={folder}/%p", f"--log-file={folder}/%p.log"]
    command += [str(builds.program(build, "python")), str(CLIENT), *options]
    env = os.environ | {"PYTHONHASHSEED": "0"}
    env.pop("HOPSTEP_CLUSTER", None)
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True, env=env) as client:

        def run(jobs: int) -> int:
            assert client.stdin and client.stdout
            print(jobs, file=client.stdin, flush=True)
            if tasks := client.stdout.readline():
                return int(tasks)
            raise SystemExit(f"The client has failed. Valgrind's logs are in {folder}.")

        run(WARM_UP_JOBS)
        processes = roles(client.pid)
        tell(processes, "instrumentation on")
        run(WARM_UP_JOBS)
        tell(processes, "zero")
        tasks = run(jobs)
        tell(processes, "dump")
        if roles(client.pid) != processes:
            raise SystemExit("A process started or ended during the count.")
    counts = {
        role: sum(dumped(folder / f"{pid}.1") for pid in pids) / tasks
        for role, pids in processes.items()
    }
    woken = wake_ups(folder / f"{processes['node'][0]}.1")
    return counts | {"total": sum(counts.values()), "wake-ups": woken}


def at_equal_wake_ups(runs: dict[str, list[Counts]]) -> Counts:
    """Each case's total at the fewest of any run. What one costs is fitted within the cases."""

    def mean(case: str, name: str) -> float:
        return statistics.fmean(run[name] for run in runs[case])

    def spread(name: str) -> list[float]:
        return [run[name] - mean(case, name) for case in runs for run in runs[case]]

    slope = statistics.linear_regression(spread("wake-ups"), spread("total")).slope
    fewest = min(run["wake-ups"] for each in runs.values() for run in each)
    return {case: mean(case, "total") - slope * (mean(case, "wake-ups") - fewest) for case in runs}


def render(runs: dict[str, list[Counts]]) -> str:
    """Medians, and then each run's cost against the plain build that ran beside it."""
    even, rows = at_equal_wake_ups(runs), list[list[object]]()
    for case, each in runs.items():
        medians = (f"{statistics.median(run[role] for run in each):,.0f}" for role in each[0])
        pairs = zip(each, runs["plain"], strict=True)
        costs = " / ".join(f"{run['total'] / plain['total'] - 1:+.1%}" for run, plain in pairs)
        ends = ["", ""] if case == "plain" else [costs, f"{even[case] / even['plain'] - 1:+.1%}"]
        rows.append([case, *medians, *ends])
    return table(["build", *runs["plain"][0], "cost in each run", "at equal wake-ups"], *rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=500, help="of 13 tasks each (default: 500)")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--no-build", action="store_true", help="reuse the last builds")
    args = parser.parse_args()
    if args.jobs < 1 or args.runs < 2:
        parser.error("this needs at least one job and two runs")
    if not shutil.which("valgrind"):
        parser.error("this needs Valgrind")
    if not args.no_build:
        builds.install()
    shutil.rmtree(PROFILES, ignore_errors=True)
    # The cases of a run go side by side, so that they meet the same load.
    with ThreadPoolExecutor(len(CASES)) as pool:
        runs = {case: list[Counts]() for case in CASES}
        for turn in range(args.runs):
            for case, job in [(case, pool.submit(count, case, turn, args.jobs)) for case in CASES]:
                runs[case].append(job.result())
    print(render(runs))


if __name__ == "__main__":
    main()

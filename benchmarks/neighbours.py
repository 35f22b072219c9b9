"""Production's job times beside one neighbour at a time: `python benchmarks/neighbours.py`.

Production is an open loop of small jobs, each a parent and four children. Each run has a fresh
cluster on half of the cores, and its clients on the other half. Every answer is checked.
"""

import argparse
import random
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from apart import cluster_apart
from costs import table

import hopstep

JOBS_PER_S = 50
WARMUP_S = 3
START = """
import os, subprocess, sys, time, hopstep
hopstep.init(sys.argv[1])
seconds = float(sys.argv[2])

def repeat(count, work):
    print(flush=True)
    input()
    began, done = time.monotonic(), 0
    while time.monotonic() < began + seconds:
        work()
        done += count
    print(done / (time.monotonic() - began))

def spin(seconds):
    end = time.thread_time() + seconds
    while time.thread_time() < end:
        pass
"""
BATCH = """
@hopstep.remote
def item(number):
    {work}
    return number

@hopstep.remote
def part(first):
    return sum(hopstep.get([item.remote(first + at) for at in range(100)]))

def flat():
    assert hopstep.get([item.remote(at) for at in range({count})]) == list(range({count}))

def nested():
    parts = [part.remote(at) for at in range(0, {count}, 100)]
    assert sum(hopstep.get(parts)) == sum(range({count}))

hopstep.get(item.remote(0))
repeat({count}, {shape})
"""
WAITERS = """
@hopstep.remote
def slow():
    time.sleep(4)
    return 1

@hopstep.remote
def waiter(box, number):
    return hopstep.get(box[0]) + number

def work():
    box = [slow.remote()]
    assert hopstep.get([waiter.remote(box, at) for at in range(9000)]) == list(range(1, 9001))

hopstep.get(waiter.remote([hopstep.put(1)], 0))
repeat(9000, work)
"""
EDITS = '''
SCRIPT = """
import sys, hopstep, pandas
@hopstep.remote
def fee(km):
    return int(pandas.Series([km, %d]).sum())
hopstep.init(sys.argv[1])
print(sum(hopstep.get([fee.remote(km) for km in range(64)])))
"""
versions = iter(range(10**6))

def work():
    version, script = next(versions), os.path.join(os.path.dirname(__file__), "edited.py")
    with open(script, "w") as file:
        file.write(SCRIPT % version)
    total = subprocess.check_output([sys.executable, script, sys.argv[1]])
    assert int(total) == 2016 + 64 * version

work()
repeat(64, work)
'''
CRASHES = """
@hopstep.remote
def crash():
    os._exit(1)

def work():
    for ref in [crash.remote() for _ in range(64)]:
        try:
            hopstep.get(ref)
        except hopstep.exceptions.WorkerCrashedError:
            continue
        sys.exit("a crash went unnoticed")

repeat(64, work)
"""
NEIGHBOURS = {
    "sleeping": BATCH.format(work="time.sleep(0.05)", count=3000, shape="flat"),
    "computing": BATCH.format(work="spin(0.05)", count=3000, shape="flat"),
    "nested": BATCH.format(work="spin(0.05)", count=3000, shape="nested"),
    "long": BATCH.format(work="spin(0.0002)", count=200_000, shape="flat"),
    "waiters": WAITERS,
    "edits": EDITS,
    "crashes": CRASHES,
}


@hopstep.remote
def leg(km: int) -> int:
    return 3 * km


@hopstep.remote
def route(km: int) -> int:
    return sum(hopstep.get([leg.remote(km + extra) for extra in range(4)]))


def job(km: int, due: float) -> float:
    if hopstep.get(route.remote(km)) != 12 * km + 18:
        raise SystemExit(f"job {km} has a wrong answer")
    return 1000 * (time.monotonic() - due)


def production(seconds: float) -> dict[str, float]:
    """A job is timed from when it was due."""
    arrivals, due, jobs = random.Random(1), time.monotonic(), []
    with ThreadPoolExecutor(500) as threads:
        for km in range(int(seconds * JOBS_PER_S)):
            due += arrivals.expovariate(JOBS_PER_S)
            time.sleep(max(0, due - time.monotonic()))
            jobs.append(threads.submit(job, km, due))
    times = sorted(each.result() for each in jobs)
    return {"p50": times[len(times) // 2], "p99": times[len(times) * 99 // 100], "max": times[-1]}


def measure(source: str, cluster: str, seconds: float) -> dict[str, Any]:
    with tempfile.TemporaryDirectory() as folder:
        script = Path(folder, "neighbour.py")
        script.write_text(START + source)
        command = [sys.executable, str(script), cluster, str(seconds)]
        pipe = subprocess.PIPE
        with subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True) as neighbour:
            assert neighbour.stdin and neighbour.stdout
            neighbour.stdout.readline()
            production(WARMUP_S)
            alone = production(seconds)
            print(file=neighbour.stdin, flush=True)
            beside = production(seconds)
            return {"alone": alone, "beside": beside, "rate": float(neighbour.stdout.readline())}


def row(name: str, run: dict[str, Any]) -> list[object]:
    alone, beside = run["alone"]["p99"], run["beside"]
    times = (f"{ms:.1f}" for ms in (alone, beside["p50"], beside["p99"], beside["max"]))
    return [name, *times, f"{run['rate']:,.0f}", "yes" if beside["p99"] <= 2 * alone + 5 else "no"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="NEIGHBOUR", help=", ".join(NEIGHBOURS))
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--seconds", type=float, default=8, help="alone, and then beside it")
    args = parser.parse_args()
    if unknown := set(args.names) - set(NEIGHBOURS):
        parser.error(f"there is no neighbour {min(unknown)!r}")
    rows = []
    for name in args.names or NEIGHBOURS:
        with cluster_apart(args.nodes) as cluster:
            hopstep.init(cluster)
            rows.append(row(name, measure(NEIGHBOURS[name], cluster, args.seconds)))
            hopstep.shutdown()
    heads = ["neighbour", "p99 alone, ms", "p50", "p99", "most", "its tasks/s", "within the aim"]
    print(table([*heads], *rows))


if __name__ == "__main__":
    main()

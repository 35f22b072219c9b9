"""Whether memory and latency stay flat under faults: `python benchmarks/soak.py FOLDER MINUTES`.

Six nodes serve recorded jobs that print, saved jobs, an actor, one long session, and a new client
with a session every few seconds. Four of the nodes are killed, wiped or frozen in turn. The other
two, and the long-lived clients, show any growth. With 0 minutes it reports on the folder again.
"""

import json
import os
import random
import shutil
import signal
import statistics
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import psutil

from hopstep.kestrel.local import HOPSTEP, signal_machine

SPARED, HARMED = ["n0", "n1"], ["n2", "n3", "n4", "n5"]
# With so little memory, records reach their limit in the first minutes.
NODES = ["--nodes=6", "--workers=1", "--memory=1GiB"]
PERIODS = 6


def hopstep(*words: object) -> str:
    return subprocess.check_output([*HOPSTEP, *map(str, words)], text=True)


def up(folder: Path) -> dict[str, Any]:
    hopstep("up", *NODES, "--dir", folder / "cluster")
    return {row["name"]: row for row in json.loads(hopstep("status", "--json"))["nodes"]}


def client(folder: Path, role: str) -> psutil.Popen:
    command = [sys.executable, Path(__file__).with_name("soak_traffic.py"), folder, role]
    return psutil.Popen(command, stdout=subprocess.DEVNULL)


def note(path: Path, **row: object) -> None:
    with path.open("a") as file:
        print(json.dumps(row | {"due": time.time()}), file=file)


def harm(folder: Path, end: float) -> None:
    rng = random.Random(1)
    while time.time() < end - 40:
        node = up(folder)[rng.choice(HARMED)]
        time.sleep(rng.uniform(15, 30))
        how = rng.choice(["kill", "wipe", "freeze", "stall"])
        note(folder / "faults.jsonl", how=how, node=node["name"])
        is_dead = how in {"kill", "wipe"}
        signal_machine(node["pid"], signal.SIGKILL if is_dead else signal.SIGSTOP)
        time.sleep(rng.uniform(0.5, 2) if how == "stall" else rng.uniform(4, 7))
        if how == "wipe":
            shutil.rmtree(node["data_dir"])
        if not is_dead:
            signal_machine(node["pid"], signal.SIGCONT)
    up(folder)


def visit(folder: Path, end: float) -> None:
    while time.time() < end:
        if code := client(folder, "visitor").wait():
            note(folder / "jobs.jsonl", kind="visitor", took=0, error=f"exit code {code}")
        time.sleep(3)


def watch(folder: Path, end: float, processes: dict[str, psutil.Process]) -> None:
    while time.time() < end:
        row = {}
        for name, process in processes.items():
            memory = process.memory_info()
            row[f"{name}, MiB"] = (memory.rss - memory.shared) / 2**20
            row[f"{name}, descriptors"] = process.num_fds()
        for name in SPARED:
            row[f"{name}, processes"] = len(processes[name].children(recursive=True))
        note(folder / "readings.jsonl", **row)
        time.sleep(5)


def run(folder: Path, seconds: float) -> None:
    folder.mkdir()
    os.environ["HOPSTEP_CLUSTER"] = str(folder / "cluster/cluster.json")
    nodes, end = up(folder), time.time() + seconds
    clients = {role: client(folder, role) for role in ("service", "engineer")}
    try:
        spared = {name: psutil.Process(nodes[name]["pid"]) for name in SPARED}
        with ThreadPoolExecutor() as pool:
            others = [pool.submit(part, folder, end) for part in (harm, visit)]
            watch(folder, end, spared | clients)
            for other in others:
                other.result()
        (folder / "stop").touch()
        assert not any(process.wait(120) for process in clients.values())
    finally:
        for process in clients.values():
            if process.poll() is None:
                process.kill()
        hopstep("down", "--dir", folder / "cluster")


def read(path: Path) -> list[dict[str, Any]]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def report(folder: Path) -> bool:
    jobs, readings = read(folder / "jobs.jsonl"), read(folder / "readings.jsonl")
    began, span = readings[0]["due"], (readings[-1]["due"] - readings[0]["due"]) / PERIODS

    def periods(rows: list[dict[str, Any]], key: str) -> list[list[float]]:
        return [
            sorted(row[key] for row in rows if (row["due"] - began) // span == index) or [0]
            for index in range(PERIODS)
        ]

    def show(name: str, cells: list[float]) -> None:
        print(f"| {name} |", *(f"{cell:.1f} |" for cell in cells))

    show("until minute", [span * (index + 1) / 60 for index in range(PERIODS)])
    for key in sorted(readings[0].keys() - {"due"}):
        show(key, [statistics.median(it) for it in periods(readings, key)])
    for kind, count in Counter(job["kind"] for job in jobs).most_common():
        times = periods([job for job in jobs if job["kind"] == kind], "took")
        for share in (50, 99):
            cells = [1000 * it[len(it) * share // 100] for it in times]
            show(f"{count} {kind}, p{share} in ms", cells)
    print("faults:", dict(Counter(row["how"] for row in read(folder / "faults.jsonl"))))
    errors = Counter((job["kind"], job["error"].split("(")[0]) for job in jobs if job["error"])
    print("errors:", dict(errors))
    # A step may be lost with its machine.
    return all(error == "MachineLost" for _, error in errors)


if __name__ == "__main__":
    where = Path(sys.argv[1]).resolve()
    if minutes := float(sys.argv[2]):
        run(where, 60 * minutes)
    sys.exit(not report(where))

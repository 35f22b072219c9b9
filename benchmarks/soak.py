"""Whether memory and latency stay flat under faults: `python benchmarks/soak.py FOLDER MINUTES`.

Twelve nodes serve recorded and labelled jobs that print, saved jobs, an actor, and one long session
that steps and takes copies. A new client comes every few seconds, with a script and a session of
its own, and one in five is killed. Eight nodes are killed, wiped, replaced or frozen in turn.
The other four, and the long-lived clients, show any growth. With 0 minutes it reports again.
"""

import contextlib
import ipaddress
import itertools
import json
import os
import random
import shutil
import signal
import statistics
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import psutil

from hopstep.kestrel.local import HOPSTEP, run_hopstep, signal_machine

NODES, VOTERS = 12, 5
SPARED = (0, 1, 10, 11)
# A loopback address of this run's own, so that a dead node's ports stay free.
HOST = ipaddress.ip_address("127.64.0.0") + os.getpid()
PORT, METRICS_PORT = 7400, 9400
# With so little memory and so short a retention, records and results reach their limits early.
OPTIONS = ["--workers=1", "--memory=512MiB", "--retention=60s"]
TRAFFIC = Path(__file__).with_name("soak_traffic.py")
PERIODS = 6


class Node:
    def __init__(self, folder: Path, index: int) -> None:
        self.folder, self.index, self.name = folder, index, f"n{index}"
        self.start(*["--found"] * (index == 0))

    def start(self, *options: str) -> None:
        command = [*HOPSTEP, "node", *OPTIONS, *options, *["--no-vote"] * (self.index >= VOTERS)]
        command += [f"--name={self.name}", f"--data-dir={self.data}", f"--zone=z{self.index % 3}"]
        command += [f"--listen={HOST}:{PORT + self.index}"]
        command += [f"--metrics={HOST}:{METRICS_PORT + self.index}"]
        self.process = psutil.Popen(command, stderr=subprocess.DEVNULL, start_new_session=True)

    @property
    def data(self) -> Path:
        return self.folder / "nodes" / self.name

    def ask(self, path: str) -> str:
        with urllib.request.urlopen(f"http://{HOST}:{METRICS_PORT + self.index}/{path}") as it:
            return str(it.read(), "utf-8")

    def await_ready(self) -> None:
        while self.process.poll() is None:
            with contextlib.suppress(OSError):
                self.ask("readyz")
                return
            time.sleep(0.2)
        raise RuntimeError(f"{self.name} has ended")

    def gauges(self) -> dict[str, float]:
        text = self.ask("metrics")
        rows = [line.split() for line in text.splitlines() if not line.startswith("#")]
        return {
            row[0].removeprefix("hopstep_"): float(row[-1])
            for row in rows
            if f"# TYPE {row[0]} gauge" in text
        }

    def kill(self) -> None:
        if self.process.poll() is None:
            signal_machine(self.process.pid, signal.SIGKILL)
            self.process.wait()


def client(folder: Path, role: str, script: Path = TRAFFIC) -> psutil.Popen:
    return psutil.Popen([sys.executable, script, folder, role], stdout=subprocess.DEVNULL)


def note(path: Path, **row: object) -> None:
    with path.open("a") as file:
        print(json.dumps(row | {"due": time.time()}), file=file)


def harm(folder: Path, end: float, nodes: list[Node]) -> None:
    rng = random.Random(1)
    for count in itertools.count():
        if time.time() > end - 40:
            return
        node = rng.choice(nodes)
        time.sleep(rng.uniform(15, 30))
        how = rng.choice(["kill", "wipe", "freeze", "stall"])
        # A spot machine comes back under a new name.
        how = "replace" if how == "wipe" and node.index >= VOTERS else how
        note(folder / "faults.jsonl", how=how, node=node.name)
        is_frozen = how in {"freeze", "stall"}
        signal_machine(node.process.pid, signal.SIGSTOP if is_frozen else signal.SIGKILL)
        time.sleep(rng.uniform(0.5, 2) if how == "stall" else rng.uniform(4, 7))
        if how in {"wipe", "replace"}:
            shutil.rmtree(node.data)
        if how == "replace":
            node.name = f"spot{count}"
        if is_frozen:
            signal_machine(node.process.pid, signal.SIGCONT)
        else:
            node.process.wait()
            node.start()
        node.await_ready()


def visit(folder: Path, end: float) -> None:
    """Each visitor has its own name and code, and so its own cell, bundle and workers."""
    for count in itertools.count():
        if time.time() > end:
            return
        script = folder / "visitors" / f"visitor_{count}.py"
        script.write_text(f"{TRAFFIC.read_text()}# {count}\n")
        is_doomed = count % 5 == 4
        code = client(folder, "doomed" if is_doomed else "visitor", script).wait()
        if code != (-signal.SIGKILL if is_doomed else 0):
            note(folder / "jobs.jsonl", kind="visitor", took=0, error=f"exit code {code}")
        script.unlink()
        time.sleep(3)


def heap(process: psutil.Process) -> float:
    memory = process.memory_info()
    return float(memory.rss - memory.shared) / 2**20


def usage(process: psutil.Process) -> dict[str, float]:
    return {
        "MiB": heap(process),
        "descriptors": process.num_fds(),
        "threads": process.num_threads(),
        "mappings": Path(f"/proc/{process.pid}/maps").read_text().count("\n"),
    }


def disk(folder: Path) -> dict[str, float]:
    sizes = []
    for parent, folders, files in os.walk(folder):
        for name in folders + files:
            with contextlib.suppress(OSError):
                sizes.append(Path(parent, name).lstat().st_blocks * 512)
    return {"disk MiB": sum(sizes) / 2**20, "files": len(sizes)}


def below(process: psutil.Process) -> dict[str, float]:
    heaps = []
    for child in process.children(recursive=True):
        with contextlib.suppress(psutil.Error):
            heaps.append(heap(child))
    return {"processes": len(heaps), "their largest MiB": max(heaps, default=0)}


def watch(folder: Path, end: float, nodes: list[Node], clients: dict[str, psutil.Popen]) -> None:
    while time.time() < end:
        parts = {role: usage(process) for role, process in clients.items()}
        parts["temporary"] = disk(folder / "tmp")
        for node in nodes:
            process = node.process
            parts[node.name] = usage(process) | below(process) | disk(node.data) | node.gauges()
        row = {f"{name}, {key}": it for name, part in parts.items() for key, it in part.items()}
        note(folder / "readings.jsonl", **row)
        time.sleep(5)


def run(folder: Path, seconds: float) -> None:
    for name in ("tmp", "visitors"):
        (folder / name).mkdir(parents=True)
    listed = [f"--node=n{index}={HOST}:{PORT + index}" for index in range(2)]
    run_hopstep("credentials", "create", "--dir", folder / "cluster", *listed)
    os.environ["HOPSTEP_CLUSTER"] = str(folder / "cluster/cluster.json")
    os.environ["TMPDIR"] = str(folder / "tmp")
    nodes = [Node(folder, index) for index in range(NODES)]
    clients: dict[str, psutil.Popen] = {}
    try:
        for node in nodes:
            node.await_ready()
        end = time.time() + seconds
        clients = {role: client(folder, role) for role in ("service", "engineer")}
        with ThreadPoolExecutor() as pool:
            harmed = [node for node in nodes if node.index not in SPARED]
            others = [pool.submit(harm, folder, end, harmed), pool.submit(visit, folder, end)]
            watch(folder, end, [nodes[index] for index in SPARED], clients)
            for other in others:
                other.result()
        (folder / "stop").touch()
        assert not any(process.wait(120) for process in clients.values())
    finally:
        for process in clients.values():
            if process.poll() is None:
                process.kill()
        for node in nodes:
            node.kill()


def read(path: Path) -> list[dict[str, Any]]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def report(folder: Path) -> bool:
    jobs, readings = read(folder / "jobs.jsonl"), read(folder / "readings.jsonl")
    began, span = readings[0]["due"], (readings[-1]["due"] - readings[0]["due"]) / PERIODS

    def periods(rows: list[dict[str, Any]], key: str) -> list[list[float]]:
        return [
            sorted(row.get(key, 0) for row in rows if (row["due"] - began) // span == index) or [0]
            for index in range(PERIODS)
        ]

    def show(name: str, cells: list[float]) -> None:
        print(f"| {name} |", *(f"{cell:.1f} |" for cell in cells))

    show("until minute", [span * (index + 1) / 60 for index in range(PERIODS)])
    for key in sorted(readings[-1].keys() - {"due"}):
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

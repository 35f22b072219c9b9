"""What each node and each task costs as a cluster on this host grows. One line of JSON a size.

It counts messages, links, memory and CPU time, which mean something on a crowded host. Latency
does not. Each cluster is measured at rest, and then under empty tasks at each rate for each node.
"""

import argparse
import contextlib
import json
import os
import random
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from metrics import scrape

from hopstep.kestrel.bench import cpu
from hopstep.kestrel.local import HOPSTEP, cores

PORT, METRICS_PORT = 7411, 9411
SETTLE_S = 15
VOTERS = 5

Reading = dict[str, float]


def _of_threads(pid: int, *files: str) -> list[list[str]]:
    """Those files of each thread. One that ends meanwhile is left out."""
    found = []
    for thread in Path(f"/proc/{pid}/task").glob("*"):
        with contextlib.suppress(OSError):
            found.append([(thread / file).read_text() for file in files])
    return found


def _pss_kib(pid: int) -> int:
    """Of a process and its descendants. Shared pages are divided among those who share them.

    psutil would read every process on the host to find the children of each node.
    """
    children = [child for [line] in _of_threads(pid, "children") for child in line.split()]
    with contextlib.suppress(OSError):
        own = Path(f"/proc/{pid}/smaps_rollup").read_text().partition("Pss:")[2].split()[0]
        return int(own) + sum(_pss_kib(int(child)) for child in children)
    return 0


def name_of(index: int) -> str:
    """The voters' names sort last, as the benchmark takes its gateways from the first."""
    return f"v{index}" if index < VOTERS else f"n{index}"


class Node:
    """On a loopback address of its own, so that every node can have the same two ports."""

    def __init__(self, folder: Path, index: int, host: str) -> None:
        self.host = host
        command = [*HOPSTEP, "node", "--name", name_of(index), "--workers", "1"]
        command += ["--data-dir", str(folder / f"n{index}"), "--listen", f"{host}:{PORT}"]
        command += ["--metrics", f"{host}:{METRICS_PORT}", *(["--found"] if index == 0 else [])]
        self.process = subprocess.Popen(command, stderr=subprocess.DEVNULL, start_new_session=True)

    def metrics(self) -> Reading:
        return scrape(self.host, METRICS_PORT, timeout=60)

    def wait(self) -> None:
        while self.process.poll() is None:
            with contextlib.suppress(ConnectionError):
                self.metrics()
                return
            time.sleep(0.05)
        raise SystemExit(f"the node at {self.host} has ended")

    def read(self) -> Reading:
        threads = _of_threads(self.process.pid, "comm", "schedstat")
        control_ns = sum(int(stat.split()[0]) for name, stat in threads if name == "control\n")
        spent = cpu.sample("", self.process.pid)
        ours = {"at": spent.at, "cpu_us": spent.cpu_s * 1e6, "control_us": control_ns / 1000}
        return ours | self.metrics()


@contextlib.contextmanager
def cluster(size: int) -> Iterator[list[Node]]:
    prefix, nodes = f"127.{random.randrange(1, 255)}", list[Node]()
    with tempfile.TemporaryDirectory(prefix="scaling-") as folder:
        seed = ["--dir", folder, "--node", f"{name_of(0)}={prefix}.0.1:{PORT}"]
        subprocess.run([*HOPSTEP, "credentials", "create", *seed], check=True, capture_output=True)
        os.environ["HOPSTEP_CLUSTER"] = f"{folder}/cluster.json"
        try:
            for index in range(size):
                nodes.append(
                    Node(Path(folder), index, f"{prefix}.{index // 250}.{index % 250 + 1}")
                )
                if index < VOTERS or index >= cores():
                    nodes[index if index < VOTERS else index - cores()].wait()
            for node in nodes:
                node.wait()
            yield nodes
        finally:
            for node in nodes:
                os.killpg(node.process.pid, signal.SIGKILL)
            for node in nodes:
                node.process.wait()


def observe(nodes: list[Node], seconds: float) -> dict[str, Any]:
    """Counters are for each second."""
    began = time.monotonic()
    before = [node.read() for node in nodes]
    time.sleep(max(0, began + seconds - time.monotonic()))
    after = [node.read() for node in nodes]

    def rates(name: str) -> list[float]:
        pairs = zip(before, after, strict=True)
        return [(new[name] - old[name]) / (new["at"] - old["at"]) for old, new in pairs]

    def spread(values: list[float]) -> dict[str, float]:
        middle, mean = statistics.median(values), statistics.fmean(values)
        return {"median": round(middle, 1), "mean": round(mean, 1), "max": round(max(values), 1)}

    counters = ("tasks_finished", "cpu_us", "messages_sent", "sent_bytes", "packets_relayed")
    leader = max(range(len(nodes)), key=lambda index: after[index]["control_leader"])
    voters = [index for index, reading in enumerate(after) if reading["control_voter"]]
    return {name: spread(rates(name)) for name in counters} | {
        "voters": {
            name: spread([rates(name)[index] for index in voters])
            for name in (*counters, "control_us")
        },
        "links": spread([reading["links"] for reading in after]),
        "leader_control_us": round(rates("control_us")[leader]),
        "memory_mib": spread([_pss_kib(node.process.pid) / 1024 for node in nodes]),
    }


def under_load(nodes: list[Node], rate: float, args: argparse.Namespace) -> dict[str, Any]:
    start = time.time() + 6 + len(nodes) / 100
    options = {
        "size": "none",
        "rate": rate * len(nodes),
        "sessions": args.sessions,
        "generators": len(nodes) // 100 + 1,
        "warmup": args.warmup,
        "duration": args.seconds + 4,
        "start-at": start,
    }
    command = [*HOPSTEP, "bench", "--json", *(f"--{name}={it}" for name, it in options.items())]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as bench:
        time.sleep(start + args.warmup + 1 - time.time())
        seen = observe(nodes, args.seconds)
        is_late = time.time() > start + args.warmup + options["duration"]
        report = json.loads(bench.communicate()[0])
    if is_late:
        raise SystemExit("The load ended before every node was read: give more --seconds.")
    if not report["correct"]:
        raise SystemExit(f"The load went wrong: {report['problems']}")
    return seen | {key: report[key] for key in ("job", "commands")}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, nargs="+", default=[8, 64, 256, 1000])
    parser.add_argument("--rates", type=float, nargs="+", default=[5, 10])
    parser.add_argument("--sessions", type=int, default=0)
    parser.add_argument("--warmup", type=float, default=8)
    parser.add_argument("--seconds", type=float, default=20)
    args = parser.parse_args()
    for size in args.nodes:
        with cluster(size) as nodes:
            time.sleep(SETTLE_S)
            result: dict[str, Any] = {"nodes": size, "at rest": observe(nodes, args.seconds)}
            for rate in args.rates:
                result[f"{rate:g} tasks/s"] = under_load(nodes, rate, args)
        print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()

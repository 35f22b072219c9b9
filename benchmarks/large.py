"""What large jobs and values cost the cluster: its nodes' threads, and memory.

Run as `python benchmarks/large.py CASE [SIZE]`. The figures are CPU time and proportional memory,
so they mean something on a busy host too.
"""

import argparse
import contextlib
import json
import multiprocessing
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import hopstep

MIB = 1 << 20
STEPS = 30


class Cluster:
    def __init__(self, folder: Path) -> None:
        self.file = folder / "cluster.json"
        status = json.loads(command("status", "--json", "--cluster", self.file))
        self.pids: list[int] = [node["pid"] for node in status["nodes"]]

    def processes(self) -> list[Path]:
        found = [Path("/proc/self")]
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if int((process / "stat").read_text().rpartition(")")[2].split()[3]) in self.pids:
                    found.append(process)
        return found

    def memory(self) -> int:
        """MiB in the client, the nodes and their workers. A file of a value counts once."""
        total, files = 0, {}
        for process in self.processes():
            with contextlib.suppress(OSError, IndexError):
                rollup = (process / "smaps_rollup").read_text()
                total += int(rollup.split("Pss_Anon:")[1].split()[0]) << 10
                for file in (process / "fd").iterdir():
                    if "hopstep-value" in str(file.readlink()):
                        files[file.stat().st_ino] = file.stat().st_size
        return (total + sum(files.values())) // MIB

    def cpu_seconds(self) -> float:
        ticks = 0
        for process in self.processes():
            with contextlib.suppress(OSError):
                ticks += sum(
                    map(int, (process / "stat").read_text().rpartition(")")[2].split()[11:15])
                )
        return ticks / 100


def command(*args: object) -> str:
    line = [sys.executable, "-m", "hopstep", *map(str, args)]
    return subprocess.run(line, check=True, capture_output=True, text=True).stdout


@contextlib.contextmanager
def cluster_of(nodes: int, slots: int) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as folder:
        command("up", "--nodes", nodes, "--workers", slots, "--dir", folder)
        try:
            cluster = Cluster(Path(folder))
            hopstep.init(cluster.file)
            hopstep.get([empty.options(node=name).remote() for name in hopstep.nodes()])
            yield cluster
        finally:
            hopstep.shutdown()
            command("down", "--dir", folder)


@hopstep.remote
def empty(value: object = None) -> None:
    pass


@hopstep.remote
def fan_out(count: int) -> int:
    return len(hopstep.get([empty.remote() for _ in range(count)]))


@hopstep.remote
def fan_out_and_stop(count: int) -> None:
    refs = [empty.remote() for _ in range(count)]
    breakpoint()
    for _ in range(STEPS):
        count += 1
    hopstep.get(refs)


@hopstep.remote
def pass_ints(count: int) -> None:
    for _ in range(20):
        hopstep.get(empty.remote(list(range(count))))


@hopstep.remote(shares_process=True, scheduling_strategy="SPREAD")
def chain(depth: int, ending: str) -> None:
    if depth:
        hopstep.get(chain.remote(depth - 1, ending))
    elif ending == "raise":
        raise KeyError(depth)
    else:
        Path(ending).touch()
        while Path(ending).exists():
            time.sleep(0.1)


def node_ms(pid: int) -> float:
    return int(Path(f"/proc/{pid}/task/{pid}/schedstat").read_text().split()[0]) / 1e6


def production(file: Path, pid: int, pipe: Any) -> None:
    """For each of its tasks: the CPU time of the node's thread meanwhile, and the wall time."""
    hopstep.init(file)
    task, waits = hopstep.remote(lambda: None), []
    pipe.send(hopstep.get(task.remote()))
    while not pipe.poll(0.002):
        began, before = time.monotonic(), node_ms(pid)
        hopstep.get(task.remote())
        waits.append((node_ms(pid) - before, (time.monotonic() - began) * 1e3))
    pipe.send(waits)


@contextlib.contextmanager
def marking(is_marked: bool = True) -> Iterator[None]:
    from hopstep.debug import Session

    with contextlib.ExitStack() as stack:
        if is_marked:
            stack.enter_context(stack.enter_context(Session()).marking())
        yield


def run(task: Any, size: int, is_marked: bool = False) -> None:
    with marking(is_marked):
        hopstep.get(task.remote(size))


def step_and_detach(size: int) -> None:
    from hopstep.debug import Session

    with Session() as session:
        with session.marking():
            ref = fan_out_and_stop.remote(size)
        stop = session.wait(timeout=None)
        for _ in range(STEPS):
            stop = stop.next(timeout=None)
            time.sleep(0.05)
    hopstep.get(ref)


def stalls(work: Callable[[], None]) -> dict[str, object]:
    with cluster_of(1, 2) as cluster:
        ours, theirs = multiprocessing.Pipe()
        arguments = (cluster.file, cluster.pids[0], theirs)
        spawn = multiprocessing.get_context("spawn")
        spawn.Process(target=production, args=arguments, daemon=True).start()
        ours.recv()
        work()
        ours.send(None)
        waits = ours.recv()
        found: dict[str, object] = {
            "node_cpu_ms": round(node_ms(cluster.pids[0])),
            "tasks": len(waits),
        }
    for index, name in enumerate(["node_ms", "wall_ms"]):
        times = sorted(round(wait[index], 1) for wait in waits)
        found[name] = {"p99": times[len(times) * 99 // 100], "worst": times[-3:]}
    return found


def catch(size: int) -> dict[str, object]:
    from hopstep.debug import Session

    def cost() -> float:
        before = cluster.cpu_seconds()
        hopstep.get([fan_out.remote(size // 20) for _ in range(20)])
        return round((cluster.cpu_seconds() - before) / size * 1e6, 1)

    found: dict[str, list[float]] = {"none": [], "other_function": [], "false_condition": []}
    with cluster_of(1, 2) as cluster:
        for _ in range(3):
            found["none"].append(cost())
            with Session() as session:
                session.catch("pass_ints")
                found["other_function"].append(cost())
            with Session() as session:
                session.catch("empty", condition="value == 7")
                found["false_condition"].append(cost())
    return {"cpu_us_per_task": found}


def growth(work: Callable[[Cluster], object], nodes: int = 4, slots: int = 4) -> dict[str, object]:
    with cluster_of(nodes, slots) as cluster:
        memory, cpu = cluster.memory(), cluster.cpu_seconds()
        peak = work(cluster)
        added = (peak if isinstance(peak, int) else cluster.memory()) - memory
        return {"added_mib": added, "cpu_seconds": round(cluster.cpu_seconds() - cpu, 1)}


def deep(cluster: Cluster, depth: int, is_marked: bool) -> int:
    bottom = cluster.file.with_name("bottom")
    with marking(is_marked):
        ref = chain.remote(depth, str(bottom))
        while not bottom.exists():
            time.sleep(0.1)
        peak = cluster.memory()
        bottom.unlink()
        hopstep.get(ref)
    return peak


def error(depth: int) -> None:
    with contextlib.suppress(KeyError):
        hopstep.get(chain.remote(depth, "raise"))


def closures(count: int) -> None:
    for index in range(count):
        held = index.to_bytes(5) * MIB
        hopstep.get(hopstep.remote(lambda held=held: len(held)).remote())


def debug_runs(count: int) -> None:
    for _ in range(count):
        with marking():
            hopstep.get(fan_out.remote(8))


def unread(count: int) -> object:
    make = hopstep.remote(lambda: bytes(10 * MIB))
    refs = [make.remote() for _ in range(count)]
    return hopstep.wait(refs, num_returns=count)


def table(cluster: Cluster, count: int) -> int:
    import numpy

    @hopstep.remote(scheduling_strategy="SPREAD")
    def look(rates: Any) -> None:
        rates.sum()
        time.sleep(1)

    hopstep.get([look.remote(numpy.zeros(1)) for _ in range(count)])
    rates = numpy.arange(100e6 // 8)
    before, ref = cluster.memory(), hopstep.put(rates)
    pending, peak = [look.remote(ref) for _ in range(count)], 0
    while pending := hopstep.wait(pending, num_returns=len(pending), timeout=0.1)[1]:
        peak = max(peak, cluster.memory())
    print(json.dumps({"peak_mib": peak - before, "settled_mib": cluster.memory() - before}))
    return peak


CASES: dict[str, tuple[int, Callable[[int], dict[str, object]]]] = {
    "job": (190_000, lambda size: stalls(lambda: run(fan_out, size))),
    "marked_job": (190_000, lambda size: stalls(lambda: run(fan_out, size, True))),
    "steps": (190_000, lambda size: stalls(lambda: step_and_detach(size))),
    "argument": (900_000, lambda size: stalls(lambda: run(pass_ints, size))),
    "marked_argument": (900_000, lambda size: stalls(lambda: run(pass_ints, size, True))),
    "catch": (100_000, catch),
    "chain": (3000, lambda size: growth(lambda it: deep(it, size, False))),
    "marked_chain": (3000, lambda size: growth(lambda it: deep(it, size, True))),
    "error": (3000, lambda size: growth(lambda _: error(size))),
    "closures": (200, lambda size: growth(lambda _: closures(size))),
    "debug_runs": (40, lambda size: growth(lambda _: debug_runs(size))),
    "unread": (200, lambda size: growth(lambda _: unread(size))),
    "table": (30, lambda size: growth(lambda it: table(it, size))),
}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("size", type=int, nargs="?")
    options = parser.parse_args()
    usual, measure = CASES[options.case]
    size = options.size or usual
    print(json.dumps({"case": options.case, "size": size, **measure(size)}))

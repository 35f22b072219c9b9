"""A cluster on this host that lasts as long as a `with` block."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from .errors import RunError

HOPSTEP = [sys.executable, "-m", "hopstep"]


def cores() -> int:
    return len(os.sched_getaffinity(0))


def children(pid: int) -> list[int]:
    """Empty if the process has ended."""
    found: list[int] = []
    with contextlib.suppress(OSError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(OSError):
                found += map(int, Path(f"/proc/{pid}/task/{thread}/children").read_text().split())
    return found


def signal_machine(pid: int, number: signal.Signals) -> None:
    """Signals a node's group and then each process below it, as workers have their own groups."""
    os.killpg(pid, number)
    unvisited = children(pid)
    while unvisited:
        child = unvisited.pop()
        with contextlib.suppress(ProcessLookupError):
            os.kill(child, number)
        unvisited += children(child)


def run_hopstep(*args: object) -> str:
    command = [*HOPSTEP, *map(str, args)]
    # In its own session, a Ctrl-C cannot cut a `down` short.
    done = subprocess.run(command, capture_output=True, text=True, start_new_session=True)
    if done.returncode:
        raise RunError(f"`hopstep {args[0]}` failed: {done.stderr.strip()}")
    return done.stdout


@dataclass(frozen=True)
class LocalCluster:
    folder: Path
    nodes: int
    workers: int
    zones: int | None

    @property
    def file(self) -> str:
        return str(self.folder / "cluster.json")

    def up(self) -> None:
        """Starts the nodes that are not running."""
        zones = ["--zones", self.zones] if self.zones else []
        size = "--nodes", self.nodes, "--workers", self.workers
        run_hopstep("up", *size, *zones, "--dir", self.folder)

    def pids(self, zone: str | None = None) -> dict[str, int]:
        rows = json.loads(run_hopstep("status", "--json", "--cluster", self.file))["nodes"]
        return {row["name"]: row["pid"] for row in rows if zone in (None, row["zone"])}


@contextlib.contextmanager
def local_cluster(nodes: int, workers: int, zones: int | None) -> Iterator[LocalCluster]:
    with tempfile.TemporaryDirectory(prefix="kestrel-") as folder:
        cluster = LocalCluster(Path(folder), nodes, workers, zones)
        try:
            cluster.up()
            yield cluster
        except BaseException:
            # The first failure says more than one from a cluster that never started.
            with contextlib.suppress(RunError):
                run_hopstep("down", "--dir", folder)
            raise
        run_hopstep("down", "--dir", folder)

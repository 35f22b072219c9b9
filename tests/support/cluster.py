"""A cluster of real processes, driven through the `hopstep` command."""

import contextlib
import json
import shutil
import signal
import subprocess
from dataclasses import dataclass
from pathlib import Path

import psutil

from .processes import HOPSTEP, in_session, is_running, run_hopstep, signal_machine
from .waiting import eventually


@dataclass(frozen=True)
class Node:
    """One row of `hopstep status --json`."""

    name: str
    address: str
    state: str
    pid: int
    data_dir: str


class Cluster:
    """Nodes `n0`.. under one folder. As a path, it is its `cluster.json`."""

    def __init__(
        self,
        folder: Path,
        nodes: int,
        workers: int,
        memory: str | None = None,
        zones: int | None = None,
    ) -> None:
        self.dir = folder
        self.file = str(folder / "cluster.json")
        self.names = [f"n{index}" for index in range(nodes)]
        self.workers = workers
        self._options = ["--memory", memory] if memory else []
        self._options += ["--zones", str(zones)] if zones else []
        self._started: dict[str, Node] = {}
        self._leaders: dict[str, psutil.Process] = {}
        # Its input ends when this process does, so even a killed test run leaves no cluster.
        self._janitor = subprocess.Popen(
            ["sh", "-c", 'read -r _; exec "$@"', "sh", *HOPSTEP, "down", "--dir", folder],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            start_new_session=True,
        )

    def __fspath__(self) -> str:
        return self.file

    def up(self) -> None:
        """Starts every node that is not running, and returns when they serve."""
        size = "--nodes", len(self.names), "--workers", self.workers
        run_hopstep("up", *size, "--dir", self.dir, *self._options)
        self._started = self.status()
        for name, node in self._started.items():
            with contextlib.suppress(psutil.NoSuchProcess):
                if node.pid:
                    self._leaders[name] = psutil.Process(node.pid)

    restart = up

    def down(self) -> None:
        run_hopstep("down", "--dir", self.dir)

    def status(self) -> dict[str, Node]:
        rows = json.loads(run_hopstep("status", "--json", cluster=self).stdout)["nodes"]
        return {row["name"]: Node(*(row[key] for key in Node.__annotations__)) for row in rows}

    def wait_for_state(self, name: str, state: str, timeout: float = 20.0) -> None:
        eventually(lambda: self.status()[name].state == state, timeout, f"{name} to be {state}")

    def pid(self, name: str) -> int:
        """The node's process, as of the last `up`. It leads a session that holds its workers."""
        return self._started[name].pid

    def data_dir(self, name: str) -> Path:
        return Path(self._started[name].data_dir)

    def processes(self, name: str) -> list[int]:
        """Every live process in the node's session, the node too."""
        return sorted(filter(is_running, in_session(self.pid(name))))

    def kill(self, *names: str) -> None:
        """Crashes the machines, and returns when their nodes are gone."""
        self._signal(names, signal.SIGKILL)
        pids = [self.pid(name) for name in names]
        eventually(lambda: not any(map(is_running, pids)), what=f"{names} to die")

    def freeze(self, *names: str) -> None:
        """Silences the machines. Their connections stay open."""
        self._signal(names, signal.SIGSTOP)

    def thaw(self, *names: str) -> None:
        self._signal(names, signal.SIGCONT)

    def wipe(self, *names: str) -> None:
        """Crashes the machines and empties their disks."""
        self.kill(*names)
        for name in names:
            shutil.rmtree(self.data_dir(name))

    def close(self) -> None:
        self._signal(tuple(self._leaders), signal.SIGKILL)
        self._janitor.communicate(timeout=60)

    def _signal(self, names: tuple[str, ...], number: signal.Signals) -> None:
        for name in names:
            leader = self._leaders[name]
            # `is_running` compares start times, so a reused pid is never signalled.
            if leader.is_running():
                signal_machine(leader.pid, number)

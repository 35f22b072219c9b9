"""The processes that use the cluster: clients, engineers and the benchmark."""

import contextlib
import itertools
import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

from support import HOPSTEP, environment, run_hopstep

from . import record
from .machines import DESK, OFFICE, send, spawn

PROMISES = Path(__file__).parents[1]
PATIENCE = 60
"""Seconds that the cluster has to heal, and its users to finish once it has."""
AWAKE, FREEZES = 10, (20, 4, 40)
"""Seconds for which the drowsy client runs, and is then frozen."""
BENCH = "--size short --sessions 0 --generators 1 --warmup 0 --duration 10 --json"
LIGHT, SATURATING = "--rate 200", "--closed --depth 48"


class Users:
    """They pin their tasks to `nodes`. `enter` gives the prefix of a command on their machine."""

    def __init__(
        self,
        folder: Path,
        cluster: Path,
        nodes: list[str],
        draw: random.Random,
        enter: Callable[[str], list[str]] = lambda machine: [],
    ) -> None:
        self.folder, self.cluster, self.nodes = folder, cluster, nodes
        self.draw, self.enter = draw, enter
        self.actors: dict[str, subprocess.Popen] = {}
        self.names: dict[str, str] = {}
        """Of the nodes, by address."""
        self.bench: subprocess.Popen | None = None
        self.bench_begun = 0.0

    def arrive(self, engineers: int, neighbours: int = 0) -> None:
        status = json.loads(run_hopstep("status", "--json", cluster=self.cluster).stdout)
        self.names = {node["address"]: node["name"] for node in status["nodes"]}
        record.write(self.folder, "names", names=self.names)
        threading.Thread(target=self._watch_load, daemon=True).start()
        crowd = {"plain": 2, "drowsy": 1, "steady": 1, "saved": 3, "engineer": engineers}
        for part, count in (crowd | {"neighbour": neighbours}).items():
            for index in range(count):
                self.start(f"{part}{index}")
        self.start("watch0", self.nodes[-1])
        threading.Thread(target=self._freeze_by_turns, args=["drowsy0"], daemon=True).start()

    def start(self, name: str, gateway: str | None = None) -> None:
        part = name.rstrip("0123456789")
        gateway = gateway or self.draw.choice(self.nodes)
        words = [self.folder, part, name, gateway, self.draw.random(), *self.nodes]
        command = [sys.executable, "-m", "faultrun.actor", *words]
        process = self._run(DESK if part == "engineer" else OFFICE, command, f"{name}.log")
        self.actors[name] = process
        record.write(self.folder, "actor", actor=name, process=process.pid)

    def gateways(self, engineer: str) -> list[str]:
        rows = [row for row in record.read(self.folder, "gateways") if row.actor == engineer]
        return [self.names[address] for row in rows[-1:] for address in row.addresses]

    def keep_benchmark_running(self, load: str) -> None:
        if self.bench is None or self.bench.poll() is not None:
            self._end_bench()
            (self.folder / "bench.log").unlink(missing_ok=True)
            command = [*HOPSTEP, "bench", *load.split(), *BENCH.split()]
            self.bench_begun = time.time()
            self.bench = self._run(OFFICE, command, "bench.log")

    def finish(self) -> None:
        (self.folder / "stop").touch()
        deadline = time.monotonic() + PATIENCE
        for process in self._processes():
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(max(0, deadline - time.monotonic()))
        self.kill()
        self._end_bench()

    def audit(self, gateways: list[str]) -> None:
        for index, gateway in enumerate(gateways):
            self.start(f"audit{index}", gateway)
        self.finish()

    def kill(self) -> None:
        for process in self._processes():
            send(process, signal.SIGKILL)

    def _processes(self) -> list[subprocess.Popen]:
        return list(filter(None, [*self.actors.values(), self.bench]))

    def _freeze_by_turns(self, name: str) -> None:
        """Freezes a client that holds refs and has jobs under way. That excuses nothing."""

        def wait(seconds: float) -> bool:
            end = time.monotonic() + seconds
            while not (over := (self.folder / "stop").exists()) and time.monotonic() < end:
                time.sleep(0.2)
            return not over

        for seconds in itertools.cycle(FREEZES):
            if not wait(AWAKE):
                return
            send(self.actors[name], signal.SIGSTOP)
            wait(seconds)
            send(self.actors[name], signal.SIGCONT)

    def _watch_load(self) -> None:
        """Records how late this thread wakes, so that starvation can be told from a fault."""
        while True:
            before = time.monotonic()
            time.sleep(0.5)
            late = time.monotonic() - before - 0.5
            record.write(self.folder, "load", load=os.getloadavg()[0], late=late)

    def _run(self, machine: str, command: list, log: str) -> subprocess.Popen:
        env = environment(self.cluster, PYTHONPATH=f"{PROMISES}:{PROMISES.parent}")
        return spawn([*self.enter(machine), *command], self.folder / log, env=env)

    def _end_bench(self) -> None:
        if self.bench:
            output = (self.folder / "bench.log").read_text()
            lines = [line for line in output.splitlines() if line.startswith("{")]
            report = json.loads(lines[-1]) if lines else {"problems": [output[-2000:]]}
            kept = {key: report.get(key) for key in ("checks", "problems")}
            record.write(self.folder, "bench", begun=self.bench_begun, **kept)
            self.bench = None

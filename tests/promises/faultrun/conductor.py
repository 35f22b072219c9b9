"""Starts the cluster and its users, and plays the faults."""

import contextlib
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

from support import HOPSTEP, environment, eventually

from . import record
from .machines import DESK, OFFICE, Machines, send, spawn
from .schedule import Episode, Fault

PROMISES = Path(__file__).parents[1]
CALM = 2.5
"""Seconds of health between episodes."""
PATIENCE = 60
"""Seconds that the cluster has to heal, and its users to finish once it has."""
BENCH = "--rate 200 --size short --sessions 0 --generators 1 --warmup 0 --duration 10 --json"


class Conductor:
    def __init__(self, machines: Machines, seed: int) -> None:
        self.machines, self.folder = machines, machines.folder
        self.draw = random.Random(seed)
        self.actors: dict[str, subprocess.Popen] = {}
        self.gateways: dict[str, str] = {}
        self.bench: subprocess.Popen | None = None

    def play(self, episodes: list[Episode], engineers: int) -> None:
        machines = self.machines
        threading.Thread(target=self._watch_load, daemon=True).start()
        try:
            for name in machines.names:
                machines.start(name, *(["--found"] if name == "n0" else []))
            self._heal()
            for name in machines.names:
                machines.signal([name], signal.SIGSTOP)
                machines.back_up(name)
                machines.signal([name], signal.SIGCONT)
            for part, count in ("plain", 2), ("saved", 3), ("engineer", engineers):
                for index in range(count):
                    self._start(f"{part}{index}")
            for episode in episodes:
                self._calm()
                self._strike(episode)
            (self.folder / "stop").touch()
            self._finish()
            self._strike(Episode((Fault("kill", "all"),), 0))
            for name in machines.names:
                self._start(f"audit{name[1:]}", name)
            self._finish()
        finally:
            for process in filter(None, [*self.actors.values(), self.bench]):
                send(process, signal.SIGKILL)
            machines.signal(list(machines.processes), signal.SIGKILL)

    def _watch_load(self) -> None:
        """Records how late this thread wakes, so that starvation can be told from a fault."""
        while True:
            before = time.monotonic()
            time.sleep(0.5)
            late = time.monotonic() - before - 0.5
            record.write(self.folder, "load", load=os.getloadavg()[0], late=late)

    def _run(self, machine: str, command: list, log: str) -> subprocess.Popen:
        env = environment(self.machines.file, PYTHONPATH=f"{PROMISES}:{PROMISES.parent}")
        return spawn([*self.machines.network.enter(machine), *command], self.folder / log, env=env)

    def _start(self, name: str, gateway: str | None = None) -> None:
        part, nodes = name.rstrip("0123456789"), self.machines.names
        self.gateways[name] = gateway or self.draw.choice(nodes)
        words = [self.folder, part, name, self.gateways[name], self.draw.random(), *nodes]
        command = [sys.executable, "-m", "faultrun.actor", *words]
        process = self._run(DESK if part == "engineer" else OFFICE, command, f"{name}.log")
        self.actors[name] = process
        record.write(self.folder, "actor", actor=name, process=process.pid)

    def _calm(self) -> None:
        """Keeps one benchmark running, and lets the users connect and get some work done."""
        if self.bench is None or self.bench.poll() is not None:
            self._end_bench()
            (self.folder / "bench.log").unlink(missing_ok=True)
            self.bench = self._run(OFFICE, [*HOPSTEP, "bench", *BENCH.split()], "bench.log")
        time.sleep(CALM)

    def _end_bench(self) -> None:
        if self.bench:
            output = (self.folder / "bench.log").read_text()
            lines = [line for line in output.splitlines() if line.startswith("{")]
            report = json.loads(lines[-1]) if lines else {"problems": [output[-2000:]]}
            kept = {key: report.get(key) for key in ("checks", "problems")}
            record.write(self.folder, "bench", **kept)
            send(self.bench, signal.SIGKILL)
            self.bench = None

    def _finish(self) -> None:
        deadline = time.monotonic() + PATIENCE
        for process in filter(None, [*self.actors.values(), self.bench]):
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(max(0, deadline - time.monotonic()))
            send(process, signal.SIGKILL)
        self._end_bench()

    def _heal(self) -> None:
        eventually(self.machines.whole, PATIENCE, "the cluster to be whole")

    def _strike(self, episode: Episode) -> None:
        targets, taken = [], set()
        for fault in episode.faults:
            names = [name for name in self._resolve(fault.whom) if name not in taken]
            names = names or [self.draw.choice(sorted(set(self.machines.names) - taken))]
            taken.update(names)
            targets.append((fault, names))
        begun = time.monotonic()
        cures = [self._harm(fault, names) for fault, names in targets]
        time.sleep(episode.seconds)
        undone = time.monotonic()
        for cure in cures:
            cure()
        try:
            self._heal()
        finally:
            for fault, names in targets:
                what = {"how": fault.how, "whom": fault.whom, "disk": fault.disk, "names": names}
                record.write(self.folder, "fault", begun=begun, undone=undone, **what)

    def _resolve(self, whom: str) -> list[str]:
        engineer = self.draw.choice([name for name in self.actors if name.startswith("engineer")])
        match whom:
            case "all":
                return self.machines.names
            case "leader":
                return [eventually(self.machines.leader, PATIENCE, "a leader")]
            case "gateway":
                return [self.gateways[engineer]]
            case "engineer":
                return [engineer]
        return [whom]

    def _harm(self, fault: Fault, names: list[str]) -> Callable[[], object]:
        """Does the harm, and returns its cure."""
        machines, name = self.machines, names[0]
        if fault.how in ("freeze", "stall"):
            group = [(machines.processes | self.actors)[name] for name in names]
            for process in group:
                send(process, signal.SIGSTOP)
            return lambda: [send(process, signal.SIGCONT) for process in group]
        if fault.how == "kill" and fault.whom == "engineer":
            record.write(self.folder, "killed", actor=name, process=self.actors[name].pid)
            send(self.actors[name], signal.SIGKILL)
            return lambda: self._start(name)
        if fault.how == "kill":
            machines.signal(names, signal.SIGSTOP)
            machines.signal(names, signal.SIGKILL)
            return lambda: [self._restart(name, fault.disk) for name in names]
        name = DESK if fault.whom == "engineer" else name
        other = self.draw.choice([node for node in machines.names if node != name])
        drops = {
            "cut": [(name, None), (None, name)],
            "mute": [(name, None)],
            "deaf": [(None, name)],
            "link": [(name, other), (other, name)],
        }[fault.how]
        for drop in drops:
            machines.network.drop("add", *drop)
        return lambda: [machines.network.drop("del", *drop) for drop in drops]

    def _restart(self, name: str, disk: str) -> None:
        self.machines.swap_disk(name, disk)
        if disk == "same" and self.draw.random() < 0.5:
            self.machines.back_up(name)
        self.machines.start(name)

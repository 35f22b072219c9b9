"""Starts the cluster and its users, and plays the faults."""

import contextlib
import random
import signal
import time
from collections.abc import Callable

from support import eventually

from . import record
from .machines import DESK, Machines, send
from .schedule import Episode, Fault
from .users import PATIENCE, Users

CALM = 2.5
"""Seconds of health between episodes."""
BACKOFF = 15
"""Seconds for which TCP can wait to send again, after the longest flaky spell."""
STRIKING = 2.5
"""Seconds after its start by which a fault counts as struck. A busy host has taken 2.3."""
LINGER = 100
"""Seconds for the nodes to drop what gone users left. An orphan may run on for 75."""


class Conductor:
    def __init__(self, machines: Machines, seed: int) -> None:
        self.machines, self.folder = machines, machines.folder
        self.draw = random.Random(seed)
        enter = machines.network.enter
        self.users = Users(self.folder, machines.file, machines.names, self.draw, enter)

    def play(self, episodes: list[Episode], engineers: int, neighbours: int, load: str) -> None:
        machines, users = self.machines, self.users
        try:
            for name in machines.names:
                machines.start(name, *(["--found"] if name == "n0" else []))
            self._heal()
            for name in machines.names:
                machines.signal([name], signal.SIGSTOP)
                machines.back_up(name)
                machines.signal([name], signal.SIGCONT)
            users.arrive(engineers, neighbours)
            for episode in episodes:
                users.keep_benchmark_running(load)
                time.sleep(CALM)
                self._strike(episode)
            users.finish()
            with contextlib.suppress(AssertionError):
                eventually(lambda: not machines.leftovers(), LINGER)
            record.write(self.folder, "leftovers", held=machines.leftovers())
            self._strike(Episode((Fault("kill", "all"),), 0))
            users.audit(machines.names)
        finally:
            users.kill()
            machines.signal(list(machines.processes), signal.SIGKILL)

    def _heal(self) -> None:
        eventually(self.machines.whole, PATIENCE, "the cluster to be whole")

    def _strike(self, episode: Episode) -> None:
        targets, taken = [], set()
        for fault in episode.faults:
            names = [name for name in self._resolve(fault.whom) if name not in taken]
            names = names or [self.draw.choice(sorted(set(self.machines.names) - taken))]
            taken.update(names)
            targets.append((fault, names))
        begun = time.time()
        # On a busy host, signalling a few machines can take seconds.
        cures, strikes = zip(
            *[(self._harm(*target), time.time()) for target in targets], strict=True
        )
        time.sleep(episode.seconds)
        undone = time.time()
        for cure in cures:
            cure()
        try:
            if any(fault.how == "flaky" for fault in episode.faults):
                # TCP backs off for seconds, and until it is done the machine is still silent.
                with contextlib.suppress(AssertionError):
                    eventually(lambda: not self.machines.network.resending(), BACKOFF)
            self._heal()
        finally:
            for (fault, names), struck in zip(targets, strikes, strict=True):
                times = {"begun": begun, "struck": min(struck, begun + STRIKING), "undone": undone}
                what = {"how": fault.how, "whom": fault.whom, "disk": fault.disk, "names": names}
                record.write(self.folder, "fault", **times, **what)

    def _resolve(self, whom: str) -> list[str]:
        engineers = [name for name in self.users.actors if name.startswith("engineer")]
        engineer = self.draw.choice(engineers)
        match whom:
            case "all":
                return self.machines.names
            case "leader":
                return [eventually(self.machines.leader, PATIENCE, "a leader")]
            case "gateway":
                return self.users.gateways(engineer)[:1]
            case "engineer":
                return [engineer]
        return [whom]

    def _harm(self, fault: Fault, names: list[str]) -> Callable[[], object]:
        """Does the harm, and returns its cure. A link's other end is added to `names`."""
        machines, name = self.machines, names[0]
        if fault.how == "crash":
            machines.kill_workers(name)
            return lambda: None
        if fault.how == "drain":
            record.write(self.folder, "drained", node=name, error=machines.drain(name, LINGER))
            return lambda: self._restart(name, fault.disk)
        if fault.how in ("freeze", "stall"):
            group = [(machines.processes | self.users.actors)[name] for name in names]
            for process in group:
                send(process, signal.SIGSTOP)
            return lambda: [send(process, signal.SIGCONT) for process in group]
        if fault.how == "kill" and fault.whom == "engineer":
            record.write(self.folder, "killed", actor=name, process=self.users.actors[name].pid)
            send(self.users.actors[name], signal.SIGKILL)
            return lambda: self.users.start(name)
        if fault.how == "kill":
            machines.signal(names, signal.SIGSTOP)
            machines.signal(names, signal.SIGKILL)
            return lambda: [self._restart(name, fault.disk) for name in names]
        name = DESK if fault.whom == "engineer" else name
        if fault.how == "reset":
            machines.network.reset(name)
            return lambda: None
        if fault.how == "flaky":
            machines.network.flake("add", name)
            return lambda: machines.network.flake("del", name)
        other = self.draw.choice([node for node in machines.names if node != name])
        if fault.how == "link":
            names.append(other)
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

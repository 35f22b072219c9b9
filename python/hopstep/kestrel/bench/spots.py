"""Spot machines: nodes with no vote, of which a fifth go at once and are replaced."""

import contextlib
import math
import random
import signal
import subprocess
import time
from collections.abc import Iterator

import hopstep

from ..errors import RunError
from ..local import HOPSTEP, LocalCluster, signal_machine
from .plan import Window, sleep_until
from .tally import Tally

SHARE_TAKEN = 0.2
JOIN_WITHIN_S = 120.0
PREFIX = "spot"


class Spots:
    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster
        self.nodes: dict[str, subprocess.Popen[bytes]] = {}

    def start(self) -> str:
        cluster, number = self._cluster, len(self.nodes)
        name = f"{PREFIX}{number}"
        words = ["node", "--no-vote", f"--name={name}", f"--data-dir={cluster.folder / name}"]
        words += ["--listen=127.0.0.1:0", f"--workers={cluster.workers}"]
        words += [f"--zone=z{number % cluster.zones}"] if cluster.zones else []
        self.nodes[name] = subprocess.Popen(
            [*HOPSTEP, *words, "--cluster", cluster.file],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            start_new_session=True,
        )
        return name

    def wait_until_joined(self) -> None:
        give_up = time.monotonic() + JOIN_WITHIN_S
        while missing := sorted(self.nodes.keys() - set(hopstep.nodes())):
            if time.monotonic() > give_up or self.nodes[missing[0]].poll() is not None:
                raise RunError(f"the spot machine {missing[0]} did not join")
            time.sleep(0.05)

    def replace_some(self, seed: int, window: Window, at: float) -> Tally:
        """They are stopped and not killed, as a machine that is off refuses no connection."""
        count, tally = math.ceil(len(self.nodes) * SHARE_TAKEN), Tally()
        taken = random.Random(f"spots {seed}").sample(sorted(self.nodes), count)
        sleep_until(window.opens + at)
        for name in taken:
            signal_machine(self.nodes[name].pid, signal.SIGSTOP)
        late, cold = time.monotonic() - window.opens, [self.start() for _ in taken]
        tally.events.append(f"{late:.1f} s: {', '.join(taken)} went, and {', '.join(cold)} started")
        return tally


@contextlib.contextmanager
def spot_machines(cluster: LocalCluster, count: int) -> Iterator[Spots]:
    """Gives them once they have joined. This process is connected to the cluster."""
    spots = Spots(cluster)
    try:
        for _ in range(count):
            spots.start()
        spots.wait_until_joined()
        yield spots
    finally:
        for node in spots.nodes.values():
            if node.poll() is None:
                signal_machine(node.pid, signal.SIGKILL)
            node.wait()

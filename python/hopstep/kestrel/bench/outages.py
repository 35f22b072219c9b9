"""Killing, silencing and slowing the nodes of a cluster that the benchmark started itself."""

import random
import signal
import time

from ..local import LocalCluster, signal_machine
from .plan import Fault, Window, sleep_until
from .tally import Tally

OUTAGE_S = 6.0
"""Long enough for the node to be declared lost."""


def _stutter(pids: list[int]) -> None:
    """For the length of an outage, lets these machines run for a tenth of the time."""
    end = time.monotonic() + OUTAGE_S
    while time.monotonic() < end:
        for seconds, number in (0.09, signal.SIGCONT), (0.01, signal.SIGSTOP):
            time.sleep(seconds)
            for pid in pids:
                signal_machine(pid, number)


def inflict(faults: list[Fault], cluster: LocalCluster, seed: int, window: Window) -> Tally:
    """Takes nodes out, and brings them back. Faults that are due together share one outage."""
    rng, tally = random.Random(f"faults {seed}"), Tally()
    for at in sorted({fault.at for fault in faults}):
        pids = cluster.pids()
        spare = rng.sample(sorted(pids), len(pids))
        kinds = {fault.node or spare.pop(): fault.kind for fault in faults if fault.at == at}
        sleep_until(window.opens + at)
        for node, kind in kinds.items():
            signal_machine(pids[node], signal.SIGKILL if kind == "kill" else signal.SIGSTOP)
            late = time.monotonic() - window.opens
            tally.events.append(f"{late:.1f} s: {kind} {node}, for {OUTAGE_S:g} s")
        _stutter([pids[node] for node, kind in kinds.items() if kind == "slow"])
        for node in (node for node, kind in kinds.items() if kind != "kill"):
            signal_machine(pids[node], signal.SIGCONT)
        cluster.up()
    return tally

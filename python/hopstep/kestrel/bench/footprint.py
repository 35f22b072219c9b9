"""What a run leaves on the nodes, as `hopstep top` counts it: reach, copies and new processes."""

import json
import time
from collections import defaultdict
from typing import Any

from ..local import run_hopstep
from .plan import Window, sleep_until
from .tally import Tally

COUNTERS = ("workers_started", "values_received", "values_received_again")
LOOK_EVERY_S = 40.0
"""`top` lists a client's nodes of the last minute."""
LOOK_AHEAD_S = 0.5
LEAST_REACH, REACH_PER_FILLED = 8, 4
"""A client should reach no more than the larger of these: nodes, and times those that it fills."""


class Footprint:
    """Counts from when it is made."""

    def __init__(self, cluster: str) -> None:
        self._cluster, self._tally = cluster, Tally()
        self._counters: dict[str, list[int]] = {}
        self._reached = defaultdict[str, set[str]](set)
        self._look()
        self._tally.counts.clear()
        self._reached.clear()

    def follow(self, window: Window, first_event: float | None) -> None:
        """Looks as seldom as it can until the window closes, as that takes CPU."""
        if first_event is not None:
            self._look_until(window.opens + first_event - LOOK_AHEAD_S)
            sleep_until(window.opens + first_event - LOOK_AHEAD_S)
            self._look()
            self._tally.counts["workers_before_events"] = self._tally.counts["workers_started"]
        self._look_until(window.closes)

    def finish(self) -> Tally:
        self._look()
        for client, nodes in self._reached.items():
            self._tally.counts[f"reached by {client}"] = len(nodes)
        return self._tally

    def _look_until(self, end: float) -> None:
        while time.monotonic() + LOOK_EVERY_S < end:
            time.sleep(LOOK_EVERY_S)
            self._look()

    def _look(self) -> None:
        top = json.loads(run_hopstep("top", "--json", "--cluster", self._cluster))
        nodes = [row for row in top["nodes"] if row["answered"]]
        for row in nodes:
            now, life = [row[name] for name in COUNTERS], row["life"]
            before = self._counters.get(life, [0] * len(COUNTERS))
            for name, old, count in zip(COUNTERS, before, now, strict=True):
                self._tally.counts[name] += count - old
            self._counters[life] = now
        for row in top["clients"]:
            self._reached[row["client"]].update(row["nodes"])
        if nodes:
            self._tally.counts["counted_nodes"] = len(nodes)
            self._tally.counts["counted_slots"] = sum(row["slots"] for row in nodes)


def summarise(tally: Tally) -> dict[str, Any] | None:
    """None if the tally has no such counts, as that of any shard but the first."""
    counts = tally.counts
    if not counts["counted_slots"]:
        return None
    node_ns = 1e9 * counts["counted_slots"] / counts["counted_nodes"]
    clients = []
    for key, work_ns in list(counts.items()):
        if (client := key.removeprefix("busiest second of ")) != key:
            filled = work_ns / node_ns
            allowed = max(LEAST_REACH, int(REACH_PER_FILLED * filled))
            reached = counts[f"reached by {client}"]
            clients.append({"reached": reached, "filled": round(filled, 2), "allowed": allowed})
    started, before = counts["workers_started"], counts.get("workers_before_events")
    return {
        "clients": sorted(clients, key=lambda it: -it["reached"] / it["allowed"]),
        "copies": counts["values_received"],
        "repeated_copies": counts["values_received_again"],
        "new_processes": started,
        "new_processes_since_event": None if before is None else started - before,
    }

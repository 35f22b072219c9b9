"""Says where the machines' time went in a run of `full_size.py`, from the records below FOLDER."""

import bisect
import itertools
import json
import sys
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

from machine_time import COLUMNS

Sample = dict[str, Any]
BULK = 8_000_000
"""More bytes in a second than a node's tasks bring."""
TIMES = ("user_s", "kernel_s", "stolen_s", "idle_s", "disk_s")


class Machine:
    def __init__(self, folder: Path) -> None:
        self.name = folder.name
        lines = (folder / "samples").read_text().splitlines()
        self.samples = [dict(zip(COLUMNS, json.loads(it), strict=True)) for it in lines]
        readings = map(json.loads, (folder / "readings").read_text().splitlines())
        faults = [
            json.loads(it) for f in folder.glob("faults") for it in f.read_text().splitlines()
        ]
        self.cut = next((it for it in faults if it["how"] == "cut"), None)
        self.readings = {name: (old, new) for name, old, new in readings}

    def between(self, start: float, end: float) -> list[Sample]:
        times = [it["at"] for it in self.samples]
        return self.samples[bisect.bisect(times, start) : bisect.bisect(times, end)]

    def first(self, since: float, holds: Callable[[Sample], object]) -> float | None:
        """Seconds until a sample for which it holds."""
        return next((it["at"] - since for it in self.between(since, 1e12) if holds(it)), None)

    def shares(self, phase: str, start: float, end: float) -> dict[str, float]:
        """Of the machine's time. Idle time goes by what the node had at each second's end."""
        found = dict.fromkeys(("busy", "stolen", "disk", "no task", "a result", "a start"), 0.0)
        for old, new in itertools.pairwise(self.between(start, end)):
            spent = {name: new[name] - old[name] for name in TIMES}
            waits_for = "a start" if new["tasks_queued"] else "a result"
            found[waits_for if new["tasks_queued"] or new["tasks_alive"] else "no task"] += spent[
                "idle_s"
            ]
            found["busy"] += spent["user_s"] + spent["kernel_s"]
            found["stolen"] += spent["stolen_s"]
            found["disk"] += spent["disk_s"]
        whole = sum(found.values()) or 1
        found = {name: it / whole for name, it in found.items()}
        old, new = self.readings.get(phase, ({}, {}))
        if "node_cpu_s" in old.keys() & new.keys() and old["pid"] == new["pid"]:
            node, both = (
                (new[name] - old[name]) / (new["at"] - old["at"])
                for name in ("node_cpu_s", "with_workers_cpu_s")
            )
            found |= {"node": node, "workers": both - node, "outside": found["busy"] - both}
        return found

    def has_tables(self, start: float, end: float) -> float | None:
        """Seconds until the last second in which a table's bytes came, if any did."""
        known = [it for it in self.between(start, end) if it["received_bytes"] is not None]
        pairs = itertools.pairwise(known)
        ends = [
            new["at"] for old, new in pairs if new["received_bytes"] - old["received_bytes"] > BULK
        ]
        return ends[-1] - start if ends else None

    def grown(self, name: str, start: float, end: float) -> float:
        counts = [it[name] for it in self.between(start, end) if it[name] is not None]
        return sum(max(0, new - old) for old, new in itertools.pairwise(counts))


def spread(values: Iterable[float | None], scale: float = 1) -> str:
    """Half, nine tenths, and the last."""
    given = list(values)
    known = sorted(it * scale for it in given if it is not None)
    marks = [f"{known[int(at * (len(known) - 1))]:.1f}" for at in (0.5, 0.9, 1) if known]
    return f"{'; '.join(marks)} of {len(known)}" + f" ({len(given) - len(known)} never)" * (
        len(known) < len(given)
    )


def phase(machines: list[Machine], name: str, start: float, end: float) -> None:
    shares = sorted(
        ((it.shares(name, start, end), it) for it in machines), key=lambda it: it[0]["busy"]
    )
    nine_tenths = int(0.9 * len(shares))
    print(f"{name}: busy, % {spread((it['busy'] for it, _ in shares), 100)}")
    for label, part in (("up to 90%", shares[:nine_tenths]), ("the rest", shares[nine_tenths:])):
        kinds = dict.fromkeys(kind for it, _ in part for kind in it)
        means = {kind: [it[kind] for it, _ in part if kind in it] for kind in kinds}
        print(f"  {label}:", *(f"{k} {100 * sum(v) / len(v):.1f}%," for k, v in means.items()))
    for count, scale in (("tasks_finished", 1), ("workers_started", 1), ("received_bytes", 1e-6)):
        each = [it.grown(count, start, end) for it in machines]
        print(f"  {count}: {spread(each, scale)}, in all {sum(each) * scale:.0f}")
    print("  busiest:", *(f"{it.name} {100 * share['busy']:.0f}%" for share, it in shares[-5:]))


def main() -> None:
    folders = [it.parent for it in Path(sys.argv[1]).rglob("readings")]
    machines = [Machine(it) for it in folders]
    began = min(it.samples[0]["at"] for it in machines)
    print("joined, s:", spread(it.first(began, lambda s: s["control_lease"]) for it in machines))
    for name, opens, seconds, warm_up_s in json.loads((folders[0] / "timetable").read_text()):
        phase(machines, name, opens, opens + seconds)
        arrivals = [it.has_tables(opens - warm_up_s, opens + seconds) for it in machines]
        if any(arrivals):
            print("  had their tables, s from the first job:", spread(filter(None, arrivals)))
    cuts = [(it, it.cut["undone"]) for it in machines if it.cut]
    if cuts:
        back = (it.first(healed, lambda s: s["control_lease"]) for it, healed in cuts)
        print("back after the cut, s:", spread(back))


if __name__ == "__main__":
    main()

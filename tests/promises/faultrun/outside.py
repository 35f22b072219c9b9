"""Records the use of a cluster that someone else runs and harms."""

import json
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import hopstep

from . import record, workload
from .record import Row
from .users import PATIENCE, Users

AUDITORS = 6
SKEW = 0.1
"""Seconds by which two machines' times may differ, once their offsets are taken out."""
CLOCK_READINGS = 5
SETTLING = 5.0
"""Seconds after its cure for which a fault still counts, as nobody watched the cluster heal."""
FOR_GOOD = 6.0
"""Seconds after which a node that never comes back must have stopped mattering."""


def play(
    folder: Path, cluster: Path, nodes: list[str] | None, seed: int, engineers: int, seconds: float
) -> None:
    """Uses the cluster for that long, or until a file named `stop` is in the folder."""
    folder.mkdir(parents=True)
    record.write(folder, "clocks", skew=SKEW)
    hopstep.init(cluster)
    users = Users(folder, cluster, nodes or hopstep.nodes(), random.Random(seed))
    end = time.monotonic() + seconds
    try:
        users.arrive(engineers)
        while time.monotonic() < end and not (folder / "stop").exists():
            time.sleep(0.2)
        users.finish()
        live = hopstep.nodes()
        users.audit(users.draw.sample(live, min(AUDITORS, len(live))))
        _gather(folder, live)
    finally:
        users.kill()


def _offset(node: str) -> float:
    """The least by which the node's clock must be ahead of this one, or behind it."""

    def reading() -> tuple[float, float]:
        asked = time.time()
        theirs = hopstep.get(workload.clock.options(node=node).remote(), timeout=PATIENCE)
        return theirs - time.time(), theirs - asked

    lows, highs = zip(*(reading() for _ in range(CLOCK_READINGS)), strict=True)
    return min(max(*lows, 0), *highs)


def _gather(folder: Path, nodes: list[str]) -> None:
    """Copies each live node's part of the record to `gathered/`, and measures its clock."""
    (folder / "gathered").mkdir()
    refs = [workload.own_part.options(node=node).remote(str(folder)) for node in nodes]
    parts = dict(hopstep.get(hopstep.wait(refs, num_returns=len(refs), timeout=PATIENCE)[0]))
    for node, text in parts.items():
        (folder / "gathered" / f"{node}.jsonl").write_text(text)
    with ThreadPoolExecutor(16) as threads:
        offsets = dict(zip(parts, threads.map(_offset, parts), strict=True))
    (folder / "offsets.json").write_text(json.dumps(offsets))


def faults(file: Path) -> list[Row]:
    """The rows for a JSON list of faults. The README has its fields."""
    rows = []
    for fault in json.loads(file.read_text()):
        if fault["how"] not in ("kill", "freeze", "stall", "cut", "mute", "deaf"):
            raise ValueError(f"unknown kind of fault: {fault}")
        struck = fault.get("struck", fault["begun"]) + SKEW
        undone = fault.get("undone", struck + FOR_GOOD)
        times = {"begun": fault["begun"] - SKEW, "struck": struck, "undone": undone}
        times["is_for_good"] = "undone" not in fault
        at = max(undone, struck) + SETTLING
        rows.append(Row(kind="fault", at=at, how=fault["how"], names=fault["names"], **times))
    return rows

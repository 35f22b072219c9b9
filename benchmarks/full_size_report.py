"""Adds up a run of `full_size.py`, whose machines' records are anywhere below FOLDER.

It writes `report.json` and `faults.json` there. The second is for the history checker.
"""

import json
import statistics
import sys
from collections import defaultdict
from pathlib import Path
from typing import Any

from full_size import phases

from hopstep.kestrel.bench.report import merge


def documents(folder: Path, name: str) -> list[Any]:
    files = sorted(folder.rglob(name))
    return [json.loads(line) for file in files for line in file.read_text().splitlines()]


def machines(readings: list[Any]) -> dict[str, float]:
    """A node that was restarted during the phase is left out."""
    whole = [
        (old, new)
        for old, new in readings
        if 0 <= old.get("sent_bytes", -1) <= new.get("sent_bytes", -1)
    ]

    def total(name: str) -> float:
        return sum(new[name] - old[name] for old, new in whole) or 1e-9

    def busy_share(old: Any, new: Any) -> float:
        idle: float = (new["idle_ticks"] - old["idle_ticks"]) / (new["ticks"] - old["ticks"])
        return round(1 - idle, 3)

    busy = 1 - total("idle_ticks") / total("ticks")
    return {
        "busy": round(busy, 3),
        "busiest": max(busy_share(*pair) for pair in whole),
        "busiest_voter": max(busy_share(old, new) for old, new in whole if new["control_voter"]),
        "us_a_task": round(busy * total("ticks") * 10_000 / total("tasks_finished")),
        "batches_a_task": round(total("batches_sent") / total("tasks_finished"), 2),
        "detours": round(total("detours")),
        "links": statistics.median(new["links"] for _, new in whole),
        "most_links": max(new["links"] for _, new in whole),
        "workers": statistics.median(new["workers"] for _, new in whole),
    }


def line(name: str, run: dict[str, Any]) -> str:
    def times(spread: dict[str, Any]) -> str:
        return f"{spread['p50_ms']:.0f}/{spread['p99_ms']:.1f}" if spread["count"] else "-"

    steps = " ".join(f"{step} {times(it)}" for step, it in run["commands"].items() if it["count"])
    whole = len(run["shards"]) == run["plan"]["shards"]
    notes = [*run["problems"][:3], *([] if whole else ["SHARDS ARE MISSING"])]
    figures = " ".join(f"{key}={value}" for key, value in run.get("load", {}).items())
    return f"{name}: {run['tasks_per_s']:.0f}/s job {times(run['job'])} {steps} {figures} {notes}"


def main() -> None:
    folder, readings = Path(sys.argv[1]), defaultdict(list)
    for name, *pair in documents(folder, "readings"):
        readings[name].append(pair)
    report: dict[str, Any] = {}
    for phase in phases():
        if shards := documents(folder, f"{phase.name}.json"):
            run = report[phase.name] = merge(shards)
            if readings[phase.name]:
                run["load"] = machines(readings[phase.name])
                spent_us = run["tally"]["counts"].get("node_cpu_us", 0)
                run["load"]["own_us"] = round(spent_us / max(1, run["tally"]["counts"]["tasks"]))
            print(line(phase.name, run))
    for drill in ("pause", "lose-paused", "lose-target"):
        report[drill] = documents(folder, f"{drill}.json")
        print(f"{drill}: {report[drill]}")
    faults = documents(folder, "faults")
    harmed = [fault["names"][0] for fault in faults]
    for file in sorted(folder.rglob("*.status"), key=lambda file: file.name):
        nodes = json.loads(file.read_text() or '{"nodes": []}')["nodes"]
        wronged = [
            node["name"]
            for node in nodes
            if node["incarnation"] - (node["state"] == "up") > harmed.count(node["name"])
        ]
        if wronged or not nodes:
            print(f"{file.name}: {len(nodes)} nodes; evicted unharmed: {wronged}")
    (folder / "faults.json").write_text(json.dumps(faults))
    (folder / "report.json").write_text(json.dumps(report))


if __name__ == "__main__":
    main()

"""Adds up a run of `full_size.py`, whose machines' records are anywhere below FOLDER.

It writes `report.json` there, and has the history checker judge the outages. It exits with 1
if an answer or a landing was wrong, a promise was broken, or a part of the record is missing.
"""

import json
import shutil
import statistics
import subprocess
import sys
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from full_size import FAULT_RUN

from hopstep.kestrel.bench.report import merge
from hopstep.kestrel.bench.tally import Histogram


def documents(folder: Path, name: str) -> list[Any]:
    files = sorted(folder.rglob(name))
    return [json.loads(line) for file in files for line in file.read_text().splitlines()]


def machines(readings: list[Any]) -> dict[str, float]:
    """A node that was restarted during the phase, or too busy to answer, is left out.

    Busy shares are of a whole machine. A node's cores are its own process's, without its workers.
    """
    whole = [
        (old, new)
        for old, new in readings
        if old["pid"] == new["pid"] and 0 <= old.get("sent_bytes", -1) <= new.get("sent_bytes", -1)
    ]

    def total(name: str) -> float:
        return sum(new.get(name, 0) - old.get(name, 0) for old, new in whole) or 1e-9

    def busy_share(old: Any, new: Any) -> float:
        idle: float = (new["idle_ticks"] - old["idle_ticks"]) / (new["ticks"] - old["ticks"])
        return round(1 - idle, 3)

    def node_cores(old: Any, new: Any) -> float:
        cores: float = (new["node_cpu_s"] - old["node_cpu_s"]) / (new["at"] - old["at"])
        return cores

    def median(values: list[float]) -> float:
        return round(statistics.median(values or [1]), 3)

    voters = [(old, new) for old, new in whole if new["control_voter"]]
    others = [(old, new) for old, new in whole if not new["control_voter"]]
    busy = 1 - total("idle_ticks") / total("ticks")
    return {
        "read": len(whole),
        "busy": round(busy, 3),
        "busiest": max(busy_share(*pair) for pair in whole),
        "median_other": median([busy_share(*pair) for pair in others]),
        "median_voter": median([busy_share(*pair) for pair in voters]),
        "busiest_voter": max((busy_share(*pair) for pair in voters), default=1),
        "other_node_cores": median([node_cores(*pair) for pair in others]),
        "voter_node_cores": median([node_cores(*pair) for pair in voters]),
        "voters_tasks": sum(new["tasks_finished"] - old["tasks_finished"] for old, new in voters),
        "voters_relayed": sum(
            new["packets_relayed"] - old["packets_relayed"] for old, new in voters
        ),
        "us_a_task": round(busy * total("ticks") * 10_000 / total("tasks_finished")),
        "batches_a_task": round(total("batches_sent") / total("tasks_finished"), 2),
        "backups_share": round(total("tasks_backed_up") / total("tasks_finished"), 6),
        "retries": round(total("tasks_retried")),
        "detours": round(total("detours")),
        "links": statistics.median(new["links"] for _, new in whole),
        "most_links": max(new["links"] for _, new in whole),
        "workers": statistics.median(new["workers"] for _, new in whole),
        "most_workers": max(new["workers"] for _, new in whole),
    }


def line(name: str, run: dict[str, Any]) -> str:
    """Times are p50/p99 in ms, and for jobs also p99.9 and the slowest."""

    def times(spread: dict[str, Any]) -> str:
        return f"{spread['p50_ms']:.0f}/{spread['p99_ms']:.1f}" if spread["count"] else "-"

    p999 = Histogram(run["tally"]["times"]["job"]).quantile_ms(0.999) or 0
    job = f"{times(run['job'])}/{p999:.0f}/{run['job']['max_ms'] or 0:.0f}"
    commands = run["commands"] | {"first_steps": run["first_steps"]}
    steps = " ".join(f"{step} {times(it)}" for step, it in commands.items() if it["count"])
    more = {"remote": run["remote_child_share"], "retried_jobs": run["retried_job"]["count"]}
    more |= {"per_core": round(run["tasks_per_s_per_core"]), "batch": run["batch_tasks_per_s"]}
    figures = " ".join(f"{key}={value}" for key, value in (more | run["load"]).items())
    return f"{name}: {run['tasks_per_s']:.0f}/s job {job} {steps} {figures} {run['problems'][:3]}"


def measured(folder: Path) -> dict[str, Any]:
    """Every phase of the benchmark that the machines played. One that no shard reported is None."""
    readings = defaultdict(list)
    for name, *pair in documents(folder, "readings"):
        readings[name].append(pair)
    readings.pop("table", None)
    runs: dict[str, Any] = {}
    for name in readings:
        shards = documents(folder, f"{name}.json")
        run = runs[name] = merge(shards) if shards else None
        if run:
            counts = run["tally"]["counts"]
            own_us = round(counts.get("node_cpu_us", 0) / max(1, counts.get("tasks", 0)))
            overran = len(list(folder.rglob(f"{name}.overran")))
            run["load"] = machines(readings[name]) | {"own_us": own_us, "overran": overran}
    return runs


def wrongly_evicted(folder: Path, faults: list[Any]) -> Iterator[str]:
    harmed = [fault["names"][0] for fault in faults]
    for file in sorted(folder.rglob("*.status"), key=lambda file: file.name):
        nodes = json.loads(file.read_text() or '{"nodes": []}')["nodes"]
        wronged = [
            node["name"]
            for node in nodes
            if node["incarnation"] - (node["state"] == "up") > harmed.count(node["name"])
        ]
        if wronged or not nodes:
            yield f"{file.name}: {len(nodes)} nodes; evicted unharmed: {wronged}"


def history_holds(folder: Path, faults: list[Any]) -> bool:
    archive = next(folder.rglob("history.tar.xz"), None)
    if archive is None:
        return False
    shutil.unpack_archive(archive, folder / "history")
    outages = [fault for fault in faults if fault["how"] != "drain"]
    (folder / "faults.json").write_text(json.dumps(outages))
    judge = ["--judge", str(folder / "history"), "--faults", str(folder / "faults.json")]
    sys.stdout.flush()
    return subprocess.call([sys.executable, FAULT_RUN, *judge]) == 0


def main() -> int:
    folder = Path(sys.argv[1])
    runs, faults = measured(folder), documents(folder, "faults")
    failed = list(wrongly_evicted(folder, faults))
    for name, run in runs.items():
        print(line(name, run) if run else f"{name}: no shard reported")
        if not (run and run["correct"] and len(run["shards"]) == run["plan"]["shards"]):
            failed.append(name)
    if runs.get("drain") and runs["drain"]["retried_job"]["count"]:
        failed.append("a drain reran a task")
    drills = [it for it in ("pause", "table", "saving") if any(folder.rglob(f"{it}.json"))]
    for drill in drills + ["lose-paused", "lose-target"] * ("outages" in runs):
        runs[drill] = documents(folder, f"{drill}.json")
        print(f"{drill}: {runs[drill]}")
        if not runs[drill] or runs[drill][0].get("problems"):
            failed.append(drill)
    (folder / "report.json").write_text(json.dumps(runs))
    if "outages" in runs and not any(folder.rglob("led")):
        failed.append("no leader was killed")
    if "zone" in runs and not any(fault["how"] == "cut" for fault in faults):
        failed.append("no zone was cut off")
    if runs.keys() & {"outages", "zone"} and not history_holds(folder, faults):
        failed.append("the history")
    print(f"FAILED: {failed}" if failed else "Every check passed.")
    return int(bool(failed))


if __name__ == "__main__":
    sys.exit(main())

"""A run's figures, and whether it counts."""

import math
from typing import Any

from . import footprint
from .neighbours import BATCH_TASK_S
from .plan import SETTLE_S
from .tally import Histogram, Tally

JOB_P99_LIMIT_MS = 100
STEP_P99_LIMIT_MS = 50
STEPS = ("into", "follow", "next")
COMMANDS = ("breakpoint", *STEPS, "eval")
VISITS = ("first_steps", "later_steps")
"""Each `into` and `follow` that landed, by whether its session had stopped on that node before."""
ERRORS = ("wrong_answers", "wrong_landings", "failed_jobs", "failed_drills", "failed_commands")

Report = dict[str, Any]


def _ratio(part: float, whole: float) -> float:
    return round(part / whole, 4) if whole else 0.0


def _spread(times: Histogram) -> dict[str, Any]:
    quantiles = {"p50_ms": 0.5, "p99_ms": 0.99, "max_ms": 1.0}
    return {"count": len(times)} | {key: times.quantile_ms(q) for key, q in quantiles.items()}


def _rush(plan: dict[str, Any], tally: Tally) -> dict[str, Any] | None:
    if not plan.get("rush"):
        return None
    counts, last_ms = tally.counts, tally.times["late after rush"].quantile_ms(1.0)
    capacity = counts["saturation"] * plan["rush"]["seconds"]
    return {
        "share_in_time": _ratio(counts["rush_tasks_in_time"], capacity),
        "late_jobs": counts["late_jobs"],
        "last_late_s": round((last_ms or 0) / 1000, 1),
    }


def _settled(seconds: list[Histogram], last_event: float | None) -> dict[str, Any] | None:
    """The worst second's job p99, once the cluster has had its time to settle."""
    if last_event is None:
        return None
    first = math.ceil(last_event + SETTLE_S)
    p99s = filter(None, (second.quantile_ms(0.99) for second in seconds[first:]))
    return {"from_second": first, "worst_p99_ms": max(p99s, default=None)}


def summarise(plan: dict[str, Any], shards: list[int], tally: Tally) -> Report:
    """`plan`, `shards` and `tally` are in the report too, so that reports can be merged."""
    raw, counts, duration = tally.to_json(), tally.counts, plan["duration"]
    cpu_s = (counts["node_cpu_us"] + counts["client_cpu_us"]) / 1e6
    seconds = [tally.times[f"second {second}"] for second in range(math.ceil(duration))]
    spared = [
        jobs.without(tally.times[f"retried in second {second}"])
        for second, jobs in enumerate(seconds)
    ]
    report = {
        "tasks_per_s_per_core": _ratio(counts["tasks"], cpu_s),
        "tasks_per_s": _ratio(counts["tasks"], duration),
        "jobs_per_s": _ratio(counts["jobs"], duration),
        "tasks_per_job": _ratio(counts["tasks"], counts["jobs"]),
        "remote_child_share": _ratio(counts["hops"], counts["tasks"] - counts["jobs"]),
        "job": _spread(tally.times["job"]),
        "job_p99_ms_by_second": [second.quantile_ms(0.99) for second in seconds],
        "retried_job": _spread(tally.times["retried job"]),
        "unretried_job": _spread(tally.times["job"].without(tally.times["retried job"])),
        "unretried_job_p99_ms_by_second": [second.quantile_ms(0.99) for second in spared],
        "cores_used": _ratio(cpu_s, duration),
        "client_cpu_share": _ratio(counts["client_cpu_us"] / 1e6, cpu_s),
        "task_code_cpu_share": _ratio(counts["work_ns"] / 1e9, cpu_s),
        "saturation_tasks_per_s": counts["saturation"] or None,
        "batch_tasks_per_s": _ratio(counts["batch_tasks"], duration),
        "batch_slot_share": _ratio(
            counts["batch_tasks"] * BATCH_TASK_S, counts["slots"] * duration
        ),
        "rush": _rush(plan, tally),
        "after_deploy": _settled(seconds, max(plan.get("restarts", ()), default=None)),
        "restart": _spread(tally.times["restart"]),
        "after_spot": _settled(seconds, plan.get("spot")),
        "footprint": footprint.summarise(tally),
        "nodes": counts["nodes"],
        "machines": len(tally.hosts),
        "commands": {
            name: _spread(tally.times[name])
            | {"misses": counts[f"{name}_misses"], "changed_node": counts[f"{name}_hops"]}
            for name in COMMANDS
        },
        **{name: _spread(tally.times[name]) for name in VISITS},
        "checks": {
            name: counts[name]
            for name in ("right_answers", "right_landings", "unchecked_landings", *ERRORS)
        },
        "events": tally.events,
        "problems": tally.problems,
        "plan": plan,
        "shards": shards,
    }
    report["correct"] = not any(counts[name] for name in ERRORS)
    report["shortfalls"] = _shortfalls(report, counts["unmeasured_nodes"])
    report["counts"] = not report["shortfalls"]
    return report | {"tally": raw}


def _shortfalls(report: Report, unmeasured_nodes: int) -> list[str]:
    plan, commands, job_p99 = report["plan"], report["commands"], report["job"]["p99_ms"]
    stepped = commands["into"]["count"] and commands["follow"]["count"]
    rules = [
        (report["correct"], "a check failed"),
        (len(report["shards"]) == plan["shards"], "it lacks some of the shards"),
        (plan["size"] != "none", "its tasks do no work"),
        (not unmeasured_nodes, f"the CPU of {unmeasured_nodes} node(s) is missing"),
        (report["remote_child_share"] >= 0.5, "under half of the children changed node"),
        (job_p99 and job_p99 < JOB_P99_LIMIT_MS, f"job p99 is not under {JOB_P99_LIMIT_MS} ms"),
        (stepped, "no session stepped"),
    ]
    for step in STEPS:
        in_time = (commands[step]["p99_ms"] or 0) <= STEP_P99_LIMIT_MS
        rules.append((in_time, f"{step} p99 is over {STEP_P99_LIMIT_MS} ms"))
    return [otherwise for holds, otherwise in rules if not holds]


def merge(reports: list[Report]) -> Report:
    """One report from those of a run's shards."""
    shards = sorted(shard for report in reports for shard in report["shards"])
    if any(report["plan"] != reports[0]["plan"] for report in reports):
        raise ValueError("the reports come from runs with different options")
    if len(set(shards)) < len(shards):
        raise ValueError("a shard is given twice")
    total = Tally()
    for report in reports:
        total.merge(Tally.from_json(report["tally"]))
    return summarise(reports[0]["plan"], shards, total)

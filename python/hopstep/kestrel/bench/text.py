"""A report for people."""

import textwrap
from collections.abc import Iterator
from typing import Any

from .report import ERRORS, VISITS, Report

WIDTH = 100


def _ms(value: float | None) -> str:
    return "-" if value is None else f"{value:,.1f}"


def _row(label: str, text: str) -> str:
    return textwrap.fill(text, WIDTH, initial_indent=f"{label:<12}", subsequent_indent=" " * 12)


def _setting(report: Report) -> Iterator[str]:
    plan, machines = report["plan"], report["machines"]
    where = "one host" if machines <= 1 else f"{machines} real machines"
    yield _row("Cluster", f"{report['nodes']} nodes on {where}")
    if plan["rate"] is None:
        loop = f"closed loop of {plan['depth']:,} jobs"
    else:
        loop = f"open loop at {plan['rate']:,.0f} tasks/s"
    if saturation := report["saturation_tasks_per_s"]:
        loop += f" ({plan['rate'] / saturation:.0%} of saturation, {saturation:,.0f})"
    size = "empty" if plan["size"] == "none" else plan["size"]
    entry = "saved jobs" if plan["entry"] == "saved" else "by .remote()"
    yield _row("Load", f"{size} tasks {entry}, {loop}, {plan['duration']:g} s, seed {plan['seed']}")
    neighbours = {
        "batch": f"a batch at {report['batch_tasks_per_s']:,.0f} tasks/s"
        f" ({report['batch_slot_share']:.0%} of the slots)",
        "checkouts": "a checkout with pandas for each engineer",
        "table": "a 100 MB table that every quote reads",
    }
    if plan["beside"]:
        yield _row("Beside", "; ".join(neighbours[name] for name in plan["beside"]))


def _production(report: Report) -> Iterator[str]:
    job = report["job"]
    yield _row(
        "Production",
        f"{report['tasks_per_s']:,.0f} tasks/s, {report['tasks_per_job']:.1f} tasks a job,"
        f" {report['remote_child_share']:.0%} of children on another node",
    )
    yield _row(
        "Job ms", f"p50 {_ms(job['p50_ms'])}, p99 {_ms(job['p99_ms'])}, max {_ms(job['max_ms'])}"
    )
    yield _row("p99 by sec", " ".join(map(_ms, report["job_p99_ms_by_second"])))
    if rush := report["rush"]:
        offered = report["plan"]["rush"]
        yield _row(
            "Rush",
            f"{offered['rate']:,.0f} tasks/s for {offered['seconds']:g} s:"
            f" {rush['share_in_time']:.0%} of saturation ended in time; {rush['late_jobs']:,} jobs"
            f" were late or dropped, the last {rush['last_late_s']:g} s after it",
        )
    if (retried := report["retried_job"])["count"]:
        yield _row(
            "Retries",
            f"{retried['count']:,} jobs had one, with p99 {_ms(retried['p99_ms'])} ms;"
            f" the others' p99 is {_ms(report['unretried_job']['p99_ms'])} ms",
        )
    yield _row(
        "CPU",
        f"{report['cores_used']:.2f} cores: {report['task_code_cpu_share']:.1%} in task code,"
        f" {report['client_cpu_share']:.1%} in generators and sessions",
    )


def _settling(settled: dict[str, Any]) -> str:
    worst = _ms(settled["worst_p99_ms"])
    return f"from second {settled['from_second']} on, the worst second's job p99 is {worst} ms"


def _events(report: Report) -> Iterator[str]:
    if settled := report["after_deploy"]:
        restarts, slowest = report["plan"]["restarts"], _ms(report["restart"]["max_ms"])
        yield _row(
            "Deploy",
            f"{len(restarts)} generator(s) restarted from {min(restarts):.1f} to"
            f" {max(restarts):.1f} s, the slowest in {slowest} ms; {_settling(settled)}",
        )
    if settled := report["after_spot"]:
        yield _row("Spot", f"machines went at {report['plan']['spot']:g} s; {_settling(settled)}")


def _footprint(report: Report) -> Iterator[str]:
    if not (counts := report["footprint"]):
        return
    if clients := counts["clients"]:
        widest, over = clients[0], sum(it["reached"] > it["allowed"] for it in clients)
        yield _row(
            "Reach",
            f"the widest generator ran on {widest['reached']} nodes, and its busiest second filled"
            f" {widest['filled']:g}; {over} of {len(clients)} reached more than the aim",
        )
    copies, repeats = counts["copies"], counts["repeated_copies"]
    yield _row("Copies", f"nodes received {copies:,} large values, {repeats:,} of them again")
    since = counts["new_processes_since_event"]
    later = "" if since is None else f", {since:,} of them since the first outage or restart"
    yield _row("Processes", f"{counts['new_processes']:,} new{later}")


def _engineers(report: Report) -> Iterator[str]:
    plan = report["plan"]
    if not plan["debugged"] or not plan["sessions"]:
        yield _row("Engineers", f"{plan['sessions']}, with no session")
        return
    heads = ("count", "p50 ms", "p99 ms", "max ms", "misses", "new node")
    yield _row("Engineers", f"{plan['sessions']} sessions" + ", stepping cold" * plan["cold_steps"])
    yield " " * 24 + "".join(f"{head:>10}" for head in heads)
    for name, row in report["commands"].items():
        times = (_ms(row[key]) for key in ("p50_ms", "p99_ms", "max_ms"))
        moved = row["changed_node"] if name in ("into", "follow") else ""
        cells = (row["count"], *times, row["misses"], moved)
        yield (f"{'':12}{name:<12}" + "".join(f"{cell:>10}" for cell in cells)).rstrip()
    first, later = (_ms(report[name]["p99_ms"]) for name in VISITS)
    yield _row(
        "", f"into and follow: p99 {first} ms if the session is new to the node, else {later}"
    )


def _verdict(report: Report) -> Iterator[str]:
    checks = report["checks"]
    found = [f"{checks['right_answers']:,} right answers"]
    found += [f"{checks['right_landings']:,} right landings"]
    others = [name for name in ("unchecked_landings", *ERRORS) if checks[name]]
    found += [f"{checks[name]:,} {name.replace('_', ' ')}" for name in others] or ["nothing wrong"]
    yield _row("Checks", ", ".join(found))
    yield from (_row("Event", event) for event in report["events"])
    yield from (_row("Problem", problem) for problem in report["problems"])
    yield ""
    yield (
        f"{report['tasks_per_s_per_core']:,.0f} checked tasks/s per core,"
        f" with job p99 {_ms(report['job']['p99_ms'])} ms."
    )
    if report["counts"]:
        yield "The run counts."
    else:
        yield textwrap.fill(f"The run does not count: {'; '.join(report['shortfalls'])}.", WIDTH)


def render(report: Report) -> str:
    parts = (_setting, _production, _events, _footprint, _engineers, _verdict)
    return "\n".join(line for part in parts for line in part(report))

"""What a run did and broke, and the timeline of one job, for a person to read."""

import os
import sys
from collections import Counter
from pathlib import Path

from . import outside, record, verdict
from .history import History
from .record import Row

SHOWN_OF_A_RULE = 5


def _label(history: History, case: object) -> str | None:
    """Of the debugged job that a broken case is about."""
    parts = case if isinstance(case, tuple) else [case]
    labels = (getattr(part, "label", None) for part in parts)
    return next((label for label in labels if label and history.of("sent", label)), None)


def _describe(history: History, label: str) -> str:
    visit = history.visit(label)
    drawn = {
        "story": visit.story,
        "mode": visit.mode,
        "way": visit.way,
        "saved": visit.saved or None,
    }
    drawn |= visit.habits or {}
    return ", ".join(f"{name}={value}" for name, value in drawn.items() if value is not None)


def _read(folder: Path, faults: Path | None) -> list[Row]:
    return record.read(folder) + (outside.faults(faults) if faults else [])


def timeline(folder: Path, label: str, faults: Path | None = None) -> None:
    """Prints one job's rows, and the faults among them, in seconds from its first."""
    rows = _read(folder, faults)
    calls = {row.call: row.op for row in rows if row.kind == "sent" and row.label == label}
    own = [row for row in rows if row.label == label or row.call in calls]
    if not own:
        labels = sorted({row.label for row in rows if row.kind == "sent" and row.label})
        like = f"; its labels are like {', '.join(labels[:3])}" if labels else ""
        sys.exit(f"{folder} has no job with the label {label!r}{like}")
    begun, ended = own[0].at, own[-1].at
    harms = [r for r in rows if r.kind == "fault" and r.begun < ended and r.at > begun - 10]
    lines = [(f.begun, f"FAULT {f.how} {f.names}, {f.undone - f.begun:.1f} s") for f in harms]
    lines += [(r.at, f"LOST {r.node}") for r in rows if r.kind == "lost" and begun < r.at < ended]
    dull = {"kind", "at", "pid", "label", "actor", "call", "client", "process", "part"}
    for row in own:
        fields = (f"{name}={value}" for name, value in vars(row).items() if name not in dull)
        answers = f" {calls[row.call]}" if row.kind == "back" else ""
        lines.append((row.at, f"{row.kind}{answers} {' '.join(fields)}"))
    for at, line in sorted(lines):
        print(f"{at - begun:7.2f} {line}")


def report(folder: Path, faults: Path | None = None) -> bool:
    """Prints what a run did and what it broke, and returns whether it kept every promise."""
    rows = _read(folder, faults)
    history, broken = History(rows), verdict.judge(rows)
    loads = history.rows["load"]
    print(f"{folder}: {rows[-1].at - rows[0].at:.0f} s, {len(history.rows['task'])} task rows")
    print(f"  load average up to {max(row.load for row in loads):.0f} on {os.cpu_count()} cores;")
    print(f"  a sleeping thread woke at most {max(row.late for row in loads):.2f} s late")
    for device, last in {row.device: row for row in history.rows["relay"] if row.packets}.items():
        late = max(row.late for row in history.rows["relay"] if row.device == device)
        print(
            f"  relay {device}: {last.packets} packets, {last.lost or 0} lost,"
            f" {last.reordered or 0} reordered, at most {late:.2f} s late"
        )
    if tails := [fault.at - fault.undone for fault in history.faults if fault.how == "flaky"]:
        print(f"  flaky machines took up to {max(tails):.1f} s to recover")
    print("  faults:", dict(Counter(fault.how for fault in history.faults)))
    print("  calls:", dict(Counter(call.op for call in history.calls)))
    print("  errors:", dict(Counter(call.error for call in history.calls if call.error)))
    print("  events:", dict(Counter(row.event for row in history.rows["event"])))
    print(f"  pauses: {len(history.pauses)}, of which {len(list(verdict.losses(history)))} lost")
    shared = sum(row.kind == "reads" for row in rows)
    print(f"  backups: about {len(list(verdict.backups(history)))}; values compared: {shared}")
    harmed = {name for fault in history.faults if fault.whom != "engineer" for name in fault.names}
    if missing := harmed - {part.stem for part in folder.rglob("*.jsonl")}:
        print("  harmed nodes whose part of the record is missing:", *sorted(missing))
    for name, cases in broken.items():
        print(f"  BROKEN {len(cases)} times: {name}")
        for label, count in Counter(_label(history, it) for it in cases).items():
            if label:
                print(f"     {count} in {label}: {_describe(history, label)}")
        for case in cases[:SHOWN_OF_A_RULE]:
            print("    ", case)
    return not broken

"""A record, arranged as calls, faults and pauses."""

import math
from collections import defaultdict
from collections.abc import Collection
from dataclasses import dataclass

from .record import Row

HARMLESS = ("stall", "reset", "drain")
LANDINGS = ("wait", "into", "follow")
MOVES = ("into", "follow", "candidates", "arm", "resume", "detach")
PLACES = {"route": 0, "leg": 1, "rate0": 2, "rate1": 3, "rate2": 4, "add": 5}
PLACES |= {"race": 0, "slow": 1, "fast": 2, "broker": 5}
"""The index in a job's `nodes` of each role's machine."""
ROLES = {"race": ("race", "slow", "fast"), "share": ("route", "leg", "rate0")}
ROLES |= dict.fromkeys(("contest", "overdue"), ROLES["race"])
"""The stories whose jobs use only some of those machines."""


@dataclass(frozen=True)
class Pause:
    """From when a session was given a stop until it next told that task to move."""

    label: str
    actor: str
    role: str
    task: str
    attempt: int
    node: str
    begun: float
    ended: float


class History:
    def __init__(self, rows: list[Row]) -> None:
        self.rows = defaultdict(list)
        self._labelled = defaultdict(list)
        for row in rows:
            self.rows[row.kind].append(row)
            self._labelled[row.kind, row.label].append(row)
        self.killed = {row.process: row.at for row in self.rows["killed"]}
        self.skew = max((row.skew for row in self.rows["clocks"]), default=0)
        self.lossy = any(row.device == "links" and row.lost for row in self.rows["relay"])
        """Whether every link lost packets all the time, so that any could stand still a while."""
        # A fault strikes at some time from `begun` to `struck`.
        self.faults = [Row(**{"struck": row.begun} | vars(row)) for row in self.rows["fault"]]
        self.calls = self._pair()
        for call in self.calls:
            self._labelled["call", call.label].append(call)
        self.pauses = [self._pause(call) for call in self.calls if call.op in LANDINGS and call.got]

    def _pair(self) -> list[Row]:
        """Each call as one row. One that never returned has `ended` at infinity."""
        backs = {row.call: row for row in self.rows["back"]}
        calls = []
        for sent in self.rows["sent"]:
            back = backs.get(sent.call, Row(at=math.inf))
            calls.append(
                Row(**vars(sent), ended=back.at, got=back.got, error=back.error, text=back.text)
            )
        return calls

    def _pause(self, call: Row) -> Pause:
        later = self.of("sent", call.label)
        moves = [row.at for row in later if row.op in MOVES and row.at > call.ended]
        ended = min(moves, default=self.killed.get(call.pid, math.inf))
        where = call.got["task"], call.got["attempt"], call.got["node"]
        span = call.ended + self.skew, ended - self.skew
        return Pause(call.label, call.actor, call.want["role"], *where, *span)

    def of(self, kind: str, label: str) -> list[Row]:
        return self._labelled[kind, label]

    def harms(self, begun: float, ended: float, nodes: Collection[str] | None = None) -> list[Row]:
        """Faults of these nodes, or of any, from their start until the cluster was whole again.

        A stall is no harm, and nor is a drain or a reset of connections.
        """
        return [
            fault
            for fault in self._overlapping(begun, ended)
            if fault.whom != "engineer"
            and (nodes is None or not set(nodes).isdisjoint(fault.names))
        ]

    def drains(self, begun: float, ended: float, node: str) -> list[Row]:
        drains = (fault for fault in self.faults if fault.how == "drain" and node in fault.names)
        return [fault for fault in drains if fault.begun <= ended and begun <= fault.at]

    def absences(self, begun: float, ended: float, actor: str) -> list[Row]:
        """Faults that took an engineer out of reach. They all share one machine."""
        return [
            fault
            for fault in self._overlapping(begun, ended)
            if fault.whom == "engineer" and (fault.how in ("cut", "flaky") or actor in fault.names)
        ]

    def _overlapping(self, begun: float, ended: float) -> list[Row]:
        faults = (fault for fault in self.faults if fault.how not in HARMLESS)
        return [fault for fault in faults if fault.begun <= ended and begun <= fault.at]

    def visit(self, label: str) -> Row:
        """The call that opened the session of a debugged job."""
        return self.of("sent", label)[0]

    def habit(self, label: str, name: str) -> object:
        return (self.visit(label).habits or {}).get(name)

    def mishaps(self, label: str, begun: float, ended: float, *roles: str) -> list[Row]:
        """What went wrong in a job on healthy machines: a task failed, or its client froze."""
        return [
            row
            for row in self.of("mishap", label)
            if (row.begun or row.at) <= ended and begun <= row.at
            if not roles or row.role in (*roles, "client")
        ]

    def gateways(self, label: str, until: float) -> set[str]:
        """The nodes that a job's engineer has been connected to since the session opened."""
        visit = self.visit(label)
        rows = [row for row in self.rows["gateways"] if row.pid == visit.pid and row.at < until]
        rows = rows[max(0, sum(row.at < visit.at for row in rows) - 1) :]
        rows += [row for row in self.of("gateways", label) if row.at < until]
        names = self.rows["names"][0].names
        return {names.get(address) for row in rows for address in row.addresses}

    def machines(self, label: str, *roles: str) -> set[str]:
        """Where a debugged job's tasks in those roles were sent, and where they ran."""
        pinned = {self.visit(label).nodes[PLACES[role]] for role in roles}
        return pinned | {row.node for row in self.of("task", label) if row.role in roles}

    def job_harms(self, label: str, begun: float, ended: float, *roles: str) -> list[Row]:
        """Faults in that time of a debugged job's gateways, and of these or all roles' machines."""
        visit = self.visit(label)
        roles = roles or ROLES.get(visit.story, PLACES)
        used = self.machines(label, *roles) | self.gateways(label, ended)
        if self.habit(label, "pinned") is False:  # It may have been queued anywhere.
            used |= set(self.rows["names"][0].names.values())
        # A saved job also depends on the voters, but not on their workers.
        saved = visit.saved or self.habit(label, "launch") == "submit"
        return [
            fault
            for fault in self.harms(max(begun, visit.at), ended)
            if not used.isdisjoint(fault.names) or (saved and fault.how != "crash")
        ]

    def troubles(self, label: str, until: float, since: float = 0) -> list[Row]:
        """The same, and faults of its engineer, since the session opened unless told otherwise."""
        visit = self.visit(label)
        since = max(since, visit.at)
        return self.job_harms(label, since, until) + self.absences(since, until, visit.actor)

    def lineage(self, label: str, task: str, attempt: int) -> dict[str, int]:
        """This attempt and those that led to it, by task, as far as they lived to record it."""
        for row in self.of("launch", label):
            if task in row.children:
                return {task: attempt} | self.lineage(label, row.task, row.attempt)
        return {task: attempt}

    def restarts(self, label: str) -> list[Row]:
        """Every start of a role in a debugged job but its first."""
        seen, again = set(), []
        for row in self.of("task", label):
            if row.mark == "start":
                again += [row] if row.role in seen else []
                seen.add(row.role)
        return again

"""A record, arranged as calls, faults and pauses."""

import math
from collections import defaultdict
from dataclasses import dataclass

from .record import Row

LANDINGS = ("wait", "into", "follow")
MOVES = ("into", "follow", "candidates", "arm", "resume", "detach")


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
        # A fault from outside strikes at some time from `begun` to `struck`.
        self.faults = [Row(**{"struck": row.begun} | vars(row)) for row in self.rows["fault"]]
        self.calls = self._pair()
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

    def harms(self, begun: float, ended: float, actor: str, node: str | None = None) -> list[Row]:
        """Faults, from their start until the cluster was whole again, that overlap the span.

        A stall is no harm. Nor is a fault of another engineer, or with `node`, of another node.
        """

        def concerns(fault):
            if fault.whom == "engineer":
                return fault.how == "cut" or actor in fault.names
            return fault.how != "stall" and (node is None or node in fault.names)

        return [f for f in self.faults if f.begun <= ended and begun <= f.at and concerns(f)]

    def opened(self, label: str) -> float:
        return self.of("sent", label)[0].at

    def restarts(self, label: str) -> list[Row]:
        """Every start of a role in a debugged job but its first."""
        seen, again = set(), []
        for row in self.of("task", label):
            if row.mark == "start":
                again += [row] if row.role in seen else []
                seen.add(row.role)
        return again

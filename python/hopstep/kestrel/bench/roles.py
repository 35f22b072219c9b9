"""What the benchmark's helper processes do. Each is a client of its own."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from typing import Protocol

from ..freight import pricing
from .engineers import Engineer
from .entries import Remote, Saved
from .neighbours import check_out, put_rate_table
from .plan import RUSH_DEADLINE_S, Plan, Window, sleep_until
from .tally import Tally
from .traffic import Traffic, draw_orders


class Role(Protocol):
    def run(self, window: Window) -> Tally: ...


def share(total: int, index: int, count: int) -> int:
    return len(range(index, total, count))


class Generator:
    def __init__(self, plan: Plan, index: int, steps_per_ms: int) -> None:
        self._plan, self._index, self._count = plan, index, plan.shards * plan.generators
        orders = draw_orders(plan.seed, index, plan.median_steps(steps_per_ms))
        table = put_rate_table() if "table" in plan.beside else None
        deadline = RUSH_DEADLINE_S if plan.rush else None
        entry = Saved() if plan.entry == "saved" else Remote(table, deadline)
        self._traffic = Traffic(plan.seed, index, self._count, orders, entry)

    def run(self, window: Window) -> Tally:
        plan, start = self._plan, window.opens - self._plan.warmup
        sleep_until(start)
        if plan.rate is None:
            self._traffic.closed_loop(share(plan.depth, self._index, self._count), window)
        elif plan.rush:
            rush = replace(plan.rush, rate=plan.rush.rate / self._count)
            self._traffic.open_loop(plan.rate / self._count, start, window, rush)
        else:
            self._traffic.open_loop(plan.rate / self._count, start, window)
        return self._traffic.tally


class Team:
    """Some of the engineers, on a thread each. One with a checkout of their own is alone."""

    def __init__(self, plan: Plan, indexes: range, checkouts: Path) -> None:
        self._plan, self._indexes = plan, indexes
        self._tasks = check_out(checkouts, indexes[0]) if "checkouts" in plan.beside else pricing

    def run(self, window: Window) -> Tally:
        engineers = [Engineer(self._plan, index, window, self._tasks) for index in self._indexes]
        total = Tally()
        with ThreadPoolExecutor(len(engineers)) as threads:
            for tally in threads.map(Engineer.work, engineers):
                total.merge(tally)
        return total


class Drill:
    """The long pause, or an attach, `at` seconds into the measured time."""

    def __init__(self, plan: Plan, kind: str, at: float) -> None:
        self._plan, self._kind, self._at = plan, kind, at

    def run(self, window: Window) -> Tally:
        from . import drills

        sleep_until(window.opens + self._at)
        try:
            if self._kind == "pause":
                return drills.long_pause(self._plan.pause, self._plan.seed, self._plan.harms_nodes)
            return drills.attach(self._plan, self._at)
        except Exception as error:
            tally = Tally()
            tally.problem("failed_drills", f"{self._kind}: {error!r}")
            return tally

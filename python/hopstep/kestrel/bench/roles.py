"""What the benchmark's helper processes do. Each is a client of its own."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from typing import Protocol

import hopstep
from hopstep import _core

from ..freight import pricing
from .engineers import Engineer
from .entries import Remote, Saved
from .neighbours import check_out, import_version, put_rate_table, rate_table
from .plan import RUSH_DEADLINE_S, Plan, Window, sleep_until
from .tally import Tally
from .traffic import Traffic, draw_orders


class Role(Protocol):
    def run(self, window: Window) -> Tally: ...


def share(total: int, index: int, count: int) -> int:
    return len(range(index, total, count))


class Generator:
    def __init__(self, plan: Plan, index: int, steps_per_ms: int) -> None:
        self._plan, self._index = plan, index
        orders = draw_orders(plan.seed, index, plan.median_steps(steps_per_ms))
        table = put_rate_table() if "table" in plan.beside else None
        deadline = RUSH_DEADLINE_S if plan.rush else None
        entry = Saved() if plan.entry == "saved" else Remote(table, deadline)
        self._traffic = Traffic(plan.seed, index, plan.shards * plan.generators, orders, entry)

    def run(self, window: Window) -> Tally:
        plan, start = self._plan, window.opens - self._plan.warmup
        if plan.restarts:
            self._traffic.ends = window.opens + plan.restarts[self._index]
        sleep_until(start)
        tally = _offer(self._traffic, plan, self._index, start, window)
        if plan.restarts:
            hopstep.shutdown()
        return tally


class Successor:
    """Takes over from a generator in a deploy, with new code and a new table.

    It has no client until then, and the jobs that are due while it connects wait for that.
    """

    def __init__(
        self, plan: Plan, index: int, steps_per_ms: int, folder: Path, connect: Callable[[], object]
    ) -> None:
        self._plan, self._index, self._connect = plan, index, connect
        self._stream = index + len(plan.restarts)
        self._orders = draw_orders(plan.seed, self._stream, plan.median_steps(steps_per_ms))
        self._tasks = import_version(folder / f"release-{index}", f"RELEASE = {self._stream}")
        self._table = rate_table(self._stream) if "table" in plan.beside else None

    def run(self, window: Window) -> Tally:
        plan, tasks = self._plan, self._tasks
        start = window.opens + plan.restarts[self._index]
        sleep_until(start)
        self._connect()
        table = None if self._table is None else hopstep.put(self._table)
        took, self._table = time.monotonic() - start, None
        entry = Saved(tasks) if plan.entry == "saved" else Remote(table, tasks=tasks)
        traffic = Traffic(plan.seed, self._stream, 2 * len(plan.restarts), self._orders, entry)
        traffic.tally.times["restart"].add(took)
        return _offer(traffic, plan, self._index, start, window)


def _offer(traffic: Traffic, plan: Plan, index: int, start: float, window: Window) -> Tally:
    count = plan.shards * plan.generators
    if plan.rate is None:
        traffic.closed_loop(share(plan.depth, index, count), window)
    else:
        rush = plan.rush and replace(plan.rush, rate=plan.rush.rate / count)
        traffic.open_loop(plan.rate / count, start, window, rush)
    busiest = max(traffic.work_ns.values(), default=0)
    traffic.tally.counts[f"busiest second of {_core.client_id():016x}"] = busiest
    return traffic.tally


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

"""Production: one generator's share of the jobs, each checked and timed."""

import itertools
import math
import random
import statistics
import time
from collections import Counter

from hopstep.exceptions import DeadlineExceededError

from ..freight.answers import Answer, answer
from ..freight.model import Order
from ..freight.orders import OrderBook
from .entries import PATIENCE_S, Entry, Job
from .plan import RUSH_DEADLINE_S, Rush, Window
from .tally import Tally

ORDERS = 2048
"""Drawn before the run and reused under new numbers, which change the right answer."""


def draw_orders(seed: int, index: int, median_steps: float) -> list[tuple[Order, Answer]]:
    book = OrderBook(f"orders {seed} {index}", median_steps)
    return [(order := book.order(), answer(order)) for _ in range(ORDERS)]


class Traffic:
    """Generator `index` of `count`. `tally` may be read while it runs."""

    def __init__(
        self, seed: int, index: int, count: int, orders: list[tuple[Order, Answer]], entry: Entry
    ) -> None:
        self._orders = orders
        self._tasks_per_job = statistics.fmean(right.tasks for _, right in self._orders)
        self._picks = random.Random(f"picks {seed} {index}")
        self._arrivals = random.Random(f"arrivals {seed} {index}")
        self._numbers = itertools.count(1 + index, count)
        self._entry = entry
        self._rush: Window | None = None
        self.tally = Tally()
        self.ends = math.inf
        """It launches no job that is due from then on, though the window is open."""
        self.work_ns = Counter[int]()
        """The CPU time in the tasks of the jobs that ended in each second."""

    def open_loop(
        self, tasks_per_s: float, start: float, window: Window, rush: Rush | None = None
    ) -> None:
        """Poisson arrivals. A job's time runs from when it was due, however late it is sent."""
        jobs_per_s = tasks_per_s / self._tasks_per_job
        self._rush = Window(window.opens, window.opens + rush.seconds) if rush else None
        due = start + self._arrivals.expovariate(jobs_per_s)
        end = min(window.closes, self.ends)
        while due < end:
            self._collect(max(0.0, due - time.monotonic()), window)
            now = min(time.monotonic(), end)
            while due <= now:
                self._launch(due)
                rate = rush.rate if rush and self._is_in_rush(due) else tasks_per_s
                due += self._arrivals.expovariate(rate / self._tasks_per_job)
        self._drain(window)

    def closed_loop(self, depth: int, window: Window) -> None:
        end = min(window.closes, self.ends)
        while (now := time.monotonic()) < end:
            for _ in range(depth - len(self._entry)):
                self._launch(now)
            self._collect(end - now, window)
        self._drain(window)

    def _is_in_rush(self, moment: float) -> bool:
        return self._rush is not None and moment in self._rush

    def _launch(self, due: float) -> None:
        order, right = self._picks.choice(self._orders)
        self._entry.launch(order, Job(next(self._numbers), due, right))

    def _drain(self, window: Window) -> None:
        give_up = time.monotonic() + PATIENCE_S
        while len(self._entry) and (left := give_up - time.monotonic()) > 0:
            self._collect(left, window)
        for _ in range(len(self._entry)):
            self.tally.problem("failed_jobs", f"no result {PATIENCE_S:.0f} s after the run")

    def _collect(self, timeout: float, window: Window) -> None:
        tally, counts = self.tally, self.tally.counts
        for job, price in self._entry.collect(timeout):
            now = time.monotonic()
            is_dropped = isinstance(price, DeadlineExceededError)
            if self._rush and job.due in window and (is_dropped or now > job.due + RUSH_DEADLINE_S):
                counts["late_jobs"] += 1
                tally.times["late after rush"].add(max(0.0, now - self._rush.closes))
            elif self._is_in_rush(job.due) and not isinstance(price, Exception):
                counts["rush_tasks_in_time"] += price["tasks"]
            if self._rush and is_dropped:
                continue
            if isinstance(price, Exception):
                tally.problem("failed_jobs", f"order {job.number}: {price!r}")
                continue
            if not job.answer.matches(price, job.number):
                tally.problem("wrong_answers", f"order {job.number}: {price['cents']} cents")
                continue
            counts["right_answers"] += 1
            self.work_ns[int(now)] += price["work_ns"]
            if now in window:
                counts["jobs"] += 1
                counts["tasks"] += price["tasks"]
                counts["hops"] += price["hops"]
                counts["work_ns"] += price["work_ns"]
            if job.due in window:
                tally.times["job"].add(now - job.due)
                second = f"second {int(job.due - window.opens)}"
                tally.times[second].add(now - job.due)
                if price["retries"]:
                    tally.times["retried job"].add(now - job.due)
                    tally.times[f"retried in {second}"].add(now - job.due)

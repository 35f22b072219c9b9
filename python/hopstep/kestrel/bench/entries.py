"""The two ways in for a job, each with a way to collect whichever jobs have ended."""

import queue
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from types import ModuleType
from typing import Any, NamedTuple, Protocol

import hopstep

from ..freight import pricing
from ..freight.answers import Answer
from ..freight.model import Order, Price
from ..freight.orders import docket

PATIENCE_S = 60.0
"""A job that has not ended this long after the last one was due has failed."""
MAX_SAVED_JOBS_IN_FLIGHT = 512


class Job(NamedTuple):
    number: int
    due: float
    answer: Answer


Ended = Iterator[tuple[Job, Price | Exception]]


def _outcome(read: Callable[[Any], Price], handle: object) -> Price | Exception:
    try:
        return read(handle)
    except Exception as error:
        return error


class Entry(Protocol):
    def launch(self, order: Order, job: Job) -> None: ...

    def collect(self, timeout: float) -> Ended:
        """The jobs that have ended, waiting up to `timeout` for the first."""

    def __len__(self) -> int:
        """Jobs launched and not yet collected."""


class Remote:
    """Jobs enter by `.remote()`, and one thread waits for them all."""

    def __init__(
        self, rate_table: object = None, deadline: float | None = None, tasks: ModuleType = pricing
    ) -> None:
        self._task = tasks.price_route.options(deadline=deadline) if deadline else tasks.price_route
        self._rate_table = rate_table
        self._jobs: dict[hopstep.ObjectRef[Price], Job] = {}

    def __len__(self) -> int:
        return len(self._jobs)

    def launch(self, order: Order, job: Job) -> None:
        papers = docket(job.number)
        if self._rate_table is not None:
            papers["rates"] = [self._rate_table]
        self._jobs[self._task.remote(order, papers)] = job

    def collect(self, timeout: float) -> Ended:
        if not self._jobs:
            time.sleep(timeout)
            return
        ready, rest = hopstep.wait(list(self._jobs), num_returns=1, timeout=timeout)
        if ready and rest:
            ready += hopstep.wait(rest, num_returns=len(rest), timeout=0)[0]
        for ref in ready:
            yield self._jobs.pop(ref), _outcome(hopstep.get, ref)


class Saved:
    """Jobs enter by `submit`. That and `result` both block, so each job in flight has a thread."""

    def __init__(self, tasks: ModuleType = pricing) -> None:
        self._task = tasks.price_route
        self._threads = ThreadPoolExecutor(MAX_SAVED_JOBS_IN_FLIGHT)
        self._ended: queue.SimpleQueue[Future[Price]] = queue.SimpleQueue()
        self._jobs: dict[Future[Price], Job] = {}

    def __len__(self) -> int:
        return len(self._jobs)

    def launch(self, order: Order, job: Job) -> None:
        future = self._threads.submit(self._price, order, job.number)
        self._jobs[future] = job
        future.add_done_callback(self._ended.put)

    def _price(self, order: Order, number: int) -> Price:
        price: Price = hopstep.submit(self._task, order, docket(number)).result(PATIENCE_S)
        return price

    def collect(self, timeout: float) -> Ended:
        try:
            future = self._ended.get(timeout=timeout)
        except queue.Empty:
            return
        yield self._jobs.pop(future), _outcome(Future.result, future)


ENTRIES: dict[str, type[Remote | Saved]] = {"remote": Remote, "saved": Saved}

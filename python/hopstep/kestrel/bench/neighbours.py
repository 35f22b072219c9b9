"""What else a shared cluster has: another client's batch, checkouts, and a rate table."""

import importlib
import itertools
import shutil
import sys
import time
from pathlib import Path
from types import ModuleType
from typing import Any

import hopstep

from ..freight import landmarks
from .plan import Plan, Window, sleep_until
from .tally import Tally

NEIGHBOURS = {"batch": None, "checkouts": "pandas", "table": "numpy"}
"""Each, and the library that it needs here and on the nodes."""
BATCH_TASK_S = 0.05
LEAST_BATCH_TASKS, BATCH_TASKS_PER_SLOT = 3000, 100
TOP_UP_EVERY_S = 0.25
TABLE_KMS, TABLE_RATES = 2000, 6250
"""At 8 bytes each, 100 MB."""


@hopstep.remote
def rerate(number: int) -> int:
    """It sleeps, so it takes production's slots and not its CPU."""
    time.sleep(BATCH_TASK_S)
    return 3 * number


class Batch:
    """A client that always has thousands of tasks waiting."""

    def __init__(self, plan: Plan) -> None:
        self._plan, self._slots = plan, round(hopstep.cluster_resources()["CPU"])

    def run(self, window: Window) -> Tally:
        size = max(LEAST_BATCH_TASKS, BATCH_TASKS_PER_SLOT * self._slots)
        tally, numbers = Tally(), itertools.count()
        pending: dict[hopstep.ObjectRef[int], int] = {}
        tally.counts["slots"] = self._slots
        sleep_until(window.opens - self._plan.warmup)
        # Each wait ends by the window's next edge, so a task counts only if it ended inside.
        for edge in (window.opens, window.closes):
            while (left := edge - time.monotonic()) > 0:
                for number in itertools.islice(numbers, size - len(pending)):
                    pending[rerate.remote(number)] = number
                ready, _ = hopstep.wait(list(pending), size, min(left, TOP_UP_EVERY_S))
                for ref in ready:
                    self._check(ref, pending.pop(ref), tally)
                tally.counts["batch_tasks"] += len(ready) if edge == window.closes else 0
        # Newest first, so that no cancelled task's slot goes to another of them.
        for ref in reversed(pending):
            hopstep.cancel(ref)
        return tally

    @staticmethod
    def _check(ref: "hopstep.ObjectRef[int]", number: int, tally: Tally) -> None:
        try:
            if hopstep.get(ref) != 3 * number:
                tally.problem("wrong_answers", f"the batch's task {number}")
        except Exception as error:
            tally.problem("failed_jobs", f"the batch's task {number}: {error!r}")


def check_out(folder: Path, engineer: int) -> ModuleType:
    """Gives this process its own version of the pricing tasks, which imports pandas."""
    more = f"import pandas\n\nCHECKOUT = pandas.Series([{engineer}])"
    return import_version(folder / f"engineer-{engineer}", more)


def import_version(folder: Path, more: str) -> ModuleType:
    """Imports a copy of the pricing tasks that has `more` source."""
    copy = folder / "freight"
    shutil.copytree(landmarks.FILE.parent, copy, ignore=shutil.ignore_patterns("__pycache__"))
    # At the end, so that the landmarks' lines stay where they are.
    with (copy / landmarks.FILE.name).open("a", encoding="utf-8") as source:
        source.write(f"\n\n{more}\n")
    sys.path.insert(0, str(copy.parent))
    return importlib.import_module("freight.pricing")


def rate_table(release: int = 0) -> Any:
    """The price of every distance at every rate. Releases differ where no quote looks."""
    import numpy

    kms, rates = (numpy.arange(count, dtype="int64") for count in (TABLE_KMS, TABLE_RATES))
    table = numpy.outer(kms, rates)
    table[0, 0] = release
    return table


def put_rate_table() -> "hopstep.ObjectRef[Any]":
    return hopstep.put(rate_table())

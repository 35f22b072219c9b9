"""The desk's front: it takes customers' orders, and labels each job with the order's number."""

import importlib
import itertools
import random
import secrets
import shutil
import sys
import threading
from pathlib import Path
from typing import Self

import hopstep

from ..bench.entries import PATIENCE_S

ORDERS_PER_S = 20
FIRST_ORDER = 40_200
FUEL_PERCENT = {"road": 12, "rail": 4, "ferry": 15}


def right_price(km: int, mode: str) -> int:
    """What the price list promises, in cents."""
    return km * 110 + round(km * 110 * FUEL_PERCENT[mode] / 100)


class Front:
    """Quotes road and rail orders on a thread, and checks them, while a `with` block lasts."""

    def __init__(self, checkout: Path, nodes: list[str]) -> None:
        # Only a program's own modules travel with its tasks, and so only those can be mended.
        self.file = Path(shutil.copy(Path(__file__).with_name("desk.py"), checkout))
        sys.path.insert(0, str(checkout))
        self._desk = importlib.import_module("desk")
        self._nodes = nodes
        self.shift = secrets.token_hex(2)
        """A label that tells this run's jobs from earlier ones on the same cluster."""
        self.right_quotes = 0
        self.problems: list[str] = []
        self._stop = threading.Event()
        self._thread = threading.Thread(target=self._serve, daemon=True)

    def __enter__(self) -> Self:
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stop.set()
        self._thread.join(timeout=5)

    def quote(self, order: str, km: int, mode: str) -> int:
        labels = {"order": order, "shift": self.shift}
        call = self._desk.quote_order.options(labels=labels, record=True, node=self._nodes[0])
        ref = call.remote({"id": order, "km": km, "mode": mode}, self._nodes)
        return int(hopstep.get(ref, timeout=PATIENCE_S))

    def book(self, order: str, km: int, mode: str) -> hopstep.Job:
        call = self._desk.book.options(labels={"order": order, "shift": self.shift})
        details = {"id": order, "km": km, "mode": mode}
        return hopstep.submit(call, details, self._nodes, key=self.key(order))

    def key(self, order: str) -> str:
        return f"{order}/{self.shift}"

    def _serve(self) -> None:
        dice = random.Random(17)
        for number in itertools.count(FIRST_ORDER):
            if self._stop.wait(dice.expovariate(ORDERS_PER_S)):
                return
            km, mode = dice.randrange(50, 900), dice.choice(["road", "rail"])
            try:
                cents: object = self.quote(f"O-{number}", km, mode)
            except Exception as error:
                cents = error
            if cents == right_price(km, mode):
                self.right_quotes += 1
            else:
                self.problems.append(f"order O-{number} was quoted {cents!r}")

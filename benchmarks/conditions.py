"""What a false condition, or a logpoint, adds to each pass of a line, and a catch to each task."""

import datetime
import statistics
import time
from decimal import Decimal
from typing import Any

import numpy
import pydantic

import hopstep
from hopstep.debug import Session

PASSES = 300
ROUNDS = 5
CONDITIONS = [
    "number < 0",
    "order.km > 500",
    "order.price > Decimal('100')",
    "order.due < datetime.date(2020, 1, 1)",
    "weight > 5",
    "isinstance(order, dict)",
    "max(order.km, number) > 10_000",
    "any(leg > 500 for leg in order.legs)",
    "order.doubled > 500",
]
LOG = "{order.km} {order.price} {order.due}"


class Order(pydantic.BaseModel):
    km: int
    price: Decimal
    due: datetime.date
    legs: list[int]

    @property
    def doubled(self) -> int:
        return 2 * self.km


def visit(order: Order, weight: Any, number: int) -> int:
    return number


@hopstep.remote
def seconds_a_pass(order: Order, weight: Any) -> float:
    began = time.perf_counter()
    for number in range(PASSES):
        visit(order, weight, number)
    return (time.perf_counter() - began) / PASSES


class Unpickled:
    """Arrives as the time at which it was unpickled."""

    def __reduce__(self) -> tuple[Any, ...]:
        return time.perf_counter, ()


@hopstep.remote
def seconds_to_start(order: Order, weight: Any, number: int, unpickled: float) -> float:
    return time.perf_counter() - unpickled


def at_breakpoint(values: tuple[Order, Any], **point: Any) -> float:
    with Session() as session, session.marking():
        session.break_at("visit", **point)
        rounds = [hopstep.get(seconds_a_pass.remote(*values)) for _ in range(ROUNDS)]
    return float(statistics.median(rounds))


def in_catch(values: tuple[Order, Any], condition: str | None) -> float:
    """The time from a task's last argument to its first line, in which a catch is tested."""
    with Session() as session:
        if condition:
            session.catch("seconds_to_start", condition)
        refs = [seconds_to_start.remote(*values, number, Unpickled()) for number in range(PASSES)]
        return float(statistics.median(hopstep.get(refs)))


def main() -> None:
    hopstep.init(num_cpus=1)
    order = Order(km=12, price=Decimal("9.5"), due=datetime.date(2026, 1, 2), legs=[1, 2, 3])
    values = order, numpy.float64(1.5)
    print("| µs | a breakpoint's hit | a catch's task, over one with no catch |\n|---|---|---|")
    for condition in CONDITIONS:
        try:
            costs = [in_catch(values, condition) - in_catch(values, None) for _ in range(ROUNDS)]
            caught = f"{statistics.median(costs) * 1e6:.1f}"
        except ValueError:
            caught = "refused"
        hit = at_breakpoint(values, condition=condition)
        print(f"| `{condition}` | {hit * 1e6:.1f} | {caught} |", flush=True)
    print(f"| logpoint `{LOG}` | {at_breakpoint(values, log=LOG) * 1e6:.1f} | |")


if __name__ == "__main__":
    main()

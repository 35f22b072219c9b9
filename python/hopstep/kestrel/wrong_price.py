"""The demo's second story: from a wrong invoice to the line that made it, with nothing paused."""

import random
import time
from collections.abc import Callable
from pathlib import Path

import hopstep
from hopstep.debug import Session, Stop

from .bench.entries import PATIENCE_S
from .freight.billing import CENTS_PER_KM, invoice
from .story import cast, print_value, type_command

ORDERS = 500


def _step(command: str, move: Callable[[], Stop]) -> Stop:
    type_command(command)
    started = time.monotonic()
    stop = move()
    took_ms = (time.monotonic() - started) * 1000
    print(f"In {stop.function} on {stop.node}, from its record ({took_ms:.0f} ms)")
    text = stop.source().splitlines()[stop.line - 1].strip()
    print(f"  {Path(stop.file).name}:{stop.line}  {text}")
    if stop.reason == "back":
        print(f"  Returning: {stop.retval}")
    return stop


def _wrong_job(nodes: list[str]) -> str:
    dice = random.Random(17)
    orders = [(dice.randrange(50, 900), dice.choice(["road", "rail"])) for _ in range(ORDERS)]
    orders[dice.randrange(ORDERS)] = 320, "ferry"
    refs = [invoice.options(node=nodes[0]).remote(km, mode, nodes) for km, mode in orders]
    prices = hopstep.get(refs, timeout=PATIENCE_S)
    number = next(at for at, (km, _) in enumerate(orders) if prices[at] > 2 * km * CENTS_PER_KM)
    job_id = hopstep.job(refs[number]).id
    print(
        f"\nBilling has sent {ORDERS} recorded invoices, and one customer complains:"
        f" EUR {prices[number] / 100:,.2f} for {orders[number][0]} km.\n"
        f"The log says that it was job {job_id}, which has ended."
    )
    return job_id


def play(nodes: list[str]) -> list[str]:
    """Tells the story, and returns what went wrong in it."""
    job_id = _wrong_job(list(cast(nodes).values()))
    with Session() as session:
        top = _step(f"open {job_id}", lambda: session.open(job_id, PATIENCE_S))
        last = _step(f"until {top.line + 3}", lambda: top.until(top.line + 3, PATIENCE_S))
        total = _step("back total", lambda: last.back("total", PATIENCE_S))
        print_value(total, "base, fuel")
        fuel = _step("back fuel", lambda: total.back("fuel", PATIENCE_S))
        print_value(fuel, "mode, rate")
        problems = [f"a run differs: {it.differs}" for it in (last, total, fuel) if it.differs]
        if float(fuel.eval("rate")) < 1:
            return [*problems, "`back` did not find the wrong rate"]
    print("\nThat rate was entered as a percentage. No production task was paused to find it.")
    return problems

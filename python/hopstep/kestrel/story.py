"""The demo's story: stop in a pricing task, step into its child, and follow the result."""

import time
from collections.abc import Callable

import hopstep
from hopstep.debug import Session, Stop

from .bench import probes
from .bench.entries import PATIENCE_S
from .bench.probes import Probe, Spot
from .bench.tally import Tally
from .errors import UsageError
from .freight import landmarks
from .freight.answers import answer
from .freight.orders import OrderBook, docket

READING_TIME_S = 0.7
CHOSEN_QUOTE = 1


def cast(nodes: list[str]) -> dict[str, str]:
    """Three different nodes for the story's tasks: n412 and n97, where the cluster has them."""
    if len(nodes) < 3:
        raise UsageError("the story needs three nodes")
    spare = sorted(set(nodes) - {"n412", "n97"})
    return {
        "price_leg": spare[0],
        "quote": "n412" if "n412" in nodes else spare[-1],
        "pick_carrier": "n97" if "n97" in nodes else spare[1],
    }


def type_command(command: str) -> None:
    time.sleep(READING_TIME_S)
    print(f"\n(hopstep) {command}", flush=True)


def _step(probe: Probe, command: str, move: Callable[[], Stop], spot: Spot) -> Stop:
    type_command(command)
    started = time.monotonic()
    stop = probe.landed(move(), spot)
    took_ms = (time.monotonic() - started) * 1000
    print(f"Stopped in {stop.function} on {stop.node}, task {stop.task_id} ({took_ms:.0f} ms)")
    print(f"  {landmarks.FILE.name}:{stop.line}  {landmarks.SOURCE[stop.line - 1].strip()}")
    return stop


def print_value(stop: Stop, expression: str) -> None:
    type_command(f"p {expression}")
    print(stop.eval(expression))


def _debug(session: Session, probe: Probe) -> None:
    def run() -> Stop:
        with session.marking():
            probe.launch()
        return probes.wait_for_landing(session)

    place = f"{landmarks.FILE.name}:{landmarks.LAUNCH_QUOTES}"
    type_command(f"break {place}")
    session.break_at(place)
    print("Production runs this line too, but only the engineer's own job will stop on it.")
    leg = _step(probe, "continue", run, probes.AT_QUOTES)
    print_value(leg, "[carrier['name'] for carrier in leg['carriers']]")

    child = probes.in_quote(probe.order, CHOSEN_QUOTE)
    quote = _step(probe, f"into {CHOSEN_QUOTE}", lambda: leg.into(CHOSEN_QUOTE, timeout=30), child)
    print_value(quote, "carrier['name'], leg['km'] * carrier['cents_per_km']")
    type_command("where")
    for frame in quote.backtrace():
        print(f"  {frame.node:<8}{frame.function}, line {frame.line}")

    reader = _step(probe, "follow", lambda: quote.follow(timeout=30), probes.QUOTES_READER)
    print_value(reader, "[each['cents'] for each in quotes]")
    type_command("continue")
    reader.resume()


def play(nodes: list[str], production: Tally) -> Tally:
    """Tells the story, and returns its checks."""
    pins = {function: {"node": node} for function, node in cast(nodes).items()}
    order = OrderBook("story", median_steps=0).order(legs=1, quotes=3)
    probe = Probe(order, docket(17, traced=True, options=pins))
    print(f"An engineer wonders how order 17, {order['lane']}, gets its price.")
    before = production.counts["right_answers"]
    with Session() as session:
        _debug(session, probe)
        price = hopstep.get(probe.ref, timeout=PATIENCE_S)
    checks = Tally()
    probe.check(price, checks)
    print(
        f"Order 17 costs EUR {price['cents'] / 100:,.2f};"
        f" the closed form gives EUR {answer(order).cents / 100:,.2f}.\n\n"
        f"{checks.counts['right_landings']} of {len(probe.landings)} stops were where"
        " the tasks themselves say that they ran.\n"
        f"Production finished {production.counts['right_answers'] - before:,} orders"
        " during the session, in the same functions."
    )
    return checks

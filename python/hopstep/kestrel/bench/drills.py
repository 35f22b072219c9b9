"""Two things that an engineer does once, on request: a long pause, and an attach."""

import time
from concurrent.futures import ThreadPoolExecutor

import hopstep
from hopstep.debug import Session, StillWaiting

from ..freight import landmarks, market
from ..freight.orders import OrderBook, docket
from ..freight.pricing import price_route
from . import probes
from .entries import PATIENCE_S
from .plan import Plan
from .probes import Probe
from .tally import Tally

CALLERS_TIMEOUT_S = 2.0
ATTACH_WITHIN_MS = 1500


def long_pause(seconds: float, seed: int, may_retry: bool, node: str | None = None) -> Tally:
    """Pauses a quote while it, its callers and their `get`s all have 2 s timeouts."""
    timeout: dict[str, object] = {"timeout": CALLERS_TIMEOUT_S}
    timed = {"price_route": timeout, "price_leg": timeout, "quote": timeout | {"node": node}}
    probe = Probe(
        OrderBook(f"pause {seed}", median_steps=0).order(legs=1, quotes=1),
        docket(1, traced=True, options=timed, patience=CALLERS_TIMEOUT_S),
    )
    tally = Tally()
    with ThreadPoolExecutor(1) as client, Session() as session:
        session.break_at(f"{landmarks.FILE}:{landmarks.IN_QUOTE}")
        with session.marking():
            probe.launch()
        stop = probe.landed(probes.wait_for_landing(session), probes.in_quote(probe.order, 0))
        waiting = client.submit(lambda: hopstep.get(probe.ref, timeout=CALLERS_TIMEOUT_S))
        # The breakpoint stays, so a second run of the quote would stop on it too.
        try:
            again = session.wait(timeout=seconds)
            notices = [f"{it.kind}: {it.detail}" for it in session.events()]
            tally.problem("failed_drills", f"{stop} was followed by {again}, after {notices}")
            return tally
        except StillWaiting:
            stop.resume()
        price = waiting.result(PATIENCE_S)
    probe.check(price, tally)
    retried = [role for role, (*_, attempt) in price["sightings"].items() if attempt > 1]
    if retried and not may_retry:
        tally.problem("failed_drills", f"retried during the pause: {', '.join(retried)}")
    else:
        tally.events.append(
            f"a quote on {stop.node} was paused for {seconds:g} s"
            f" under {CALLERS_TIMEOUT_S:g} s timeouts, and ran once"
        )
    return tally


def attach(plan: Plan, at: float) -> Tally:
    """Attaches to an unmarked job while its one slow quote runs, and stops in the reader."""
    order = OrderBook(f"attach {plan.seed} {at}", median_steps=0).order(legs=1, quotes=1)
    carrier = order["legs"][0]["carriers"][0]
    scenario, _, size = carrier["work"]
    carrier["work"] = scenario, ATTACH_WITHIN_MS * market.steps_per_ms(), size
    probe = Probe(order, docket(1, traced=True), plan.harms_nodes)
    tally = Tally()
    with Session() as session:
        session.break_at("pick_carrier")
        job = hopstep.submit(price_route, order, probe.docket)
        time.sleep(0.1)
        session.attach(job.id)
        stop = probe.landed(probes.wait_for_landing(session), probes.QUOTES_READER)
    probe.check(job.result(timeout=PATIENCE_S), tally)
    tally.events.append(f"{at:g} s: attached to a running job, and stopped it on {stop.node}")
    return tally

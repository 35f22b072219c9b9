"""The end of every pricing task: simulate the market, audit the parts, and write the price."""

import time
from collections.abc import Sequence

import hopstep

from . import market
from .model import Docket, Price, Work


def forward(docket: Docket) -> Docket:
    """The docket for the running task's children."""
    # A retry adopts a paused child only by an equal call, so a debugged job names no node.
    return docket if docket["traced"] else {**docket, "sent_from": hopstep.current().node}


def document(cents: int, size: int) -> bytes:
    """Stands for a quotation or a waybill. Its reader can tell whether it came whole."""
    return b"%09d;" % cents * (size // 10)


def is_intact(price: Price) -> bool:
    return price["document"] == document(price["cents"], len(price["document"]))


def settle(role: str, cents: int, work: Work, docket: Docket, parts: Sequence[Price] = ()) -> Price:
    """The price of `cents` plus the market's surcharge, resting on the prices in `parts`."""
    state, steps, size = work
    work_ns = 0
    if steps:
        started = time.thread_time_ns()
        state = market.simulate(state, steps)
        work_ns = time.thread_time_ns() - started
    cents += market.surcharge_cents(state)

    me = hopstep.current()
    audit, tasks = docket["number"] * (state + size), 1
    hops = int(docket["sent_from"] not in (None, me.node))
    retries = me.attempt - 1
    sightings = {role: (me.task_id, me.job_id, me.node, me.attempt)} if docket["traced"] else {}
    for part in parts:
        if not is_intact(part):
            raise ValueError(f"{role} got a damaged document")
        audit += part["audit"]
        tasks += part["tasks"]
        hops += part["hops"]
        retries += part["retries"]
        work_ns += part["work_ns"]
        sightings |= part["sightings"]
    return {
        "cents": cents,
        "audit": audit % market.MODULUS,
        "document": document(cents, size),
        "tasks": tasks,
        "hops": hops,
        "retries": retries,
        "work_ns": work_ns,
        "sightings": sightings,
    }

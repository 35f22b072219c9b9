"""Steps in one call of an async actor are mixed up with its other calls, which are other tasks.

Three calls come to one breakpoint. From the first, `finish` (off the end, so it should follow the result) returns a stop in
the second call. `follow` lands well, but the other two calls pass the breakpoint meanwhile, with no event.

A threaded actor passes such a breakpoint too, now and then. --control: the calls are tasks. Model-made.
"""
from _kit import *
import asyncio
import hopstep
from hopstep.debug import Session


@hopstep.remote
def price(order):
    return order


@hopstep.remote
def invoice(order):
    return order


@hopstep.remote
class AsyncDesk:
    async def quote(self, order):
        value = await price.remote(order)
        return value


@hopstep.remote
async def quote(order):
    value = await price.remote(order)
    return value


@hopstep.remote
def batch():
    desk = AsyncDesk.remote()
    return hopstep.get([invoice.remote((quote if CONTROL else desk.quote).remote(order)) for order in "abc"])


def visit(step):
    with Session() as s:
        s.break_at("quote")
        with s.marking():
            ref = batch.remote()
        stop = s.wait(20)
        order = stop.eval("order")
        landing = getattr(stop, step)()
        where, stops = (landing.function, landing.eval("order")), 1 + (landing.function == "quote")
        landing.resume()
        while not isinstance(later := outcome(lambda: s.wait(3)), str):
            later.resume()
            stops += 1
        events = kinds(s)
    need(hopstep.get(ref, timeout=20) == ["a", "b", "c"], "the job's result")
    return order, where, stops, events


def main():
    with cluster(3, 3):
        hopstep.init()
        order, where, _, _ = visit("finish")
        _, _, stops, events = visit("follow")
        hopstep.shutdown()
        ok = where == ("invoice", order) and (stops == 3 or "breakpoints_dropped" in events)
        return ok, f"finish from quote({order}) landed in {where}; beside a follow, {stops} of 3 calls stopped at the breakpoint, with events {events}"


run(main)

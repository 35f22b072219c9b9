"""The pricing tasks. Production and the engineers run these very functions.

price_route ── price_leg (1 to 8) ─┬─ look_up_tolls      read by `get`
                                   ├─ quote (1 to 64)    read as pick_carrier's arguments
                                   └─ pick_carrier       read by `get`
"""

from operator import itemgetter

import hopstep
from hopstep import ObjectRef, RemoteFunction

from . import tariffs
from .ledger import forward, settle
from .model import Carrier, Docket, Leg, Order, Price

task = hopstep.remote(scheduling_strategy="SPREAD")


@task
def price_route(order: Order, docket: Docket) -> Price:
    onward = forward(docket)
    pending = [launch(price_leg, onward, leg) for leg in order["legs"]]
    legs = hopstep.get(pending, timeout=docket["patience"])
    cents = tariffs.BOOKING_FEE_CENTS + sum(leg["cents"] for leg in legs)
    return settle("price_route", cents, order["work"], docket, legs)


@task
def price_leg(leg: Leg, docket: Docket) -> Price:
    onward = forward(docket)
    pending_tolls = launch(look_up_tolls, onward, leg)
    quotes = request_quotes(leg, onward)
    pending_offer = launch(pick_carrier, onward, leg, *quotes)
    tolls = hopstep.get(pending_tolls, timeout=docket["patience"])
    offer = hopstep.get(pending_offer, timeout=docket["patience"])
    cents = offer["cents"] + tolls["cents"] + tariffs.handling_cents(leg)
    return settle("price_leg", cents, leg["work"], docket, [tolls, offer])


@task
def look_up_tolls(leg: Leg, docket: Docket) -> Price:
    cents = tariffs.toll_cents(leg)
    return settle("look_up_tolls", cents, leg["tolls_work"], docket)


@task
def quote(leg: Leg, carrier: Carrier, *rates: object, docket: Docket) -> Price:
    cents = tariffs.freight_cents(leg, carrier, *rates)
    return settle(f"quote by {carrier['name']}", cents, carrier["work"], docket)


@task
def pick_carrier(leg: Leg, *quotes: Price, docket: Docket) -> Price:
    cheapest = min(quotes, key=itemgetter("cents"))
    return settle("pick_carrier", cheapest["cents"], leg["pick_work"], docket, quotes)


def request_quotes(leg: Leg, docket: Docket) -> list[ObjectRef[Price]]:
    # Carriers are not told who else is bidding.
    tender: Leg = {**leg, "carriers": []}
    rates = docket.get("rates", ())
    return [launch(quote, docket, tender, carrier, *rates) for carrier in leg["carriers"]]


def launch(function: RemoteFunction[Price], docket: Docket, *args: object) -> ObjectRef[Price]:
    """Launches a pricing task, with any options that the docket has for it."""
    options = docket["options"].get(function.__name__)
    return (function.options(**options) if options else function).remote(*args, docket=docket)

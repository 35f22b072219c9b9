"""Quotes and bookings, with a planted bug: one tariff is in percent, and is read as a share.

book ── quote_order ─┬─ haulage
                     ├─ fuel_surcharge     takes haulage's ref
                     └─ add_up             takes both refs
"""

from typing import TypedDict

import hopstep

CENTS_PER_KM = 110
CREDIT_LIMIT_CENTS = 150_000
FUEL = {"road": (0.12, "share"), "rail": (0.04, "share"), "ferry": (15, "percent")}


class Order(TypedDict):
    id: str
    km: int
    mode: str


@hopstep.remote
def book(order: Order, nodes: list[str]) -> int:
    cents = hopstep.get(quote_order.options(node=nodes[0]).remote(order, nodes))
    if cents > CREDIT_LIMIT_CENTS:
        raise ValueError("over the credit limit")
    return cents


@hopstep.remote
def quote_order(order: Order, nodes: list[str]) -> int:
    base = haulage.options(node=nodes[1]).remote(order["km"])
    fuel = fuel_surcharge.options(node=nodes[2]).remote(base, order["mode"])
    total = add_up.options(node=nodes[1]).remote(base, fuel)
    return hopstep.get(total)


@hopstep.remote
def haulage(km: int) -> int:
    return km * CENTS_PER_KM


@hopstep.remote
def fuel_surcharge(base: int, mode: str) -> int:
    rate, unit = FUEL[mode]
    return round(base * rate)


@hopstep.remote
def add_up(base: int, fuel: int) -> int:
    return base + fuel

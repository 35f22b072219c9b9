"""List prices, before the market has its say."""

from typing import Any

from .model import Carrier, Leg

CENTS_PER_TONNE_HANDLED = 450
BOOKING_FEE_CENTS = 2500


def freight_cents(leg: Leg, carrier: Carrier, rates: Any = None) -> int:
    if rates is not None:
        return int(rates[leg["km"], carrier["cents_per_km"]])
    return leg["km"] * carrier["cents_per_km"]


def toll_cents(leg: Leg) -> int:
    return leg["km"] * leg["cents_per_toll_km"]


def handling_cents(leg: Leg) -> int:
    return leg["kg"] * CENTS_PER_TONNE_HANDLED // 1000

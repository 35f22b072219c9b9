"""The closed form of a price. Checking one job takes a multiplication and a few comparisons."""

from typing import NamedTuple

from . import market, tariffs
from .ledger import is_intact
from .model import Leg, Order, Price, Work


class Answer(NamedTuple):
    cents: int
    audit_factor: int
    """The audit is linear in the order's number, so one answer serves every number."""
    tasks: int

    def matches(self, price: Price, number: int) -> bool:
        return (
            price["cents"] == self.cents
            and price["audit"] == number * self.audit_factor % market.MODULUS
            and price["tasks"] == self.tasks
            and is_intact(price)
        )


def _settled(cents: int, work: Work, *parts: Answer) -> Answer:
    scenario, steps, size = work
    state = market.predict(scenario, steps)
    return Answer(
        cents + market.surcharge_cents(state),
        (state + size + sum(part.audit_factor for part in parts)) % market.MODULUS,
        1 + sum(part.tasks for part in parts),
    )


def _leg_answer(leg: Leg) -> Answer:
    tolls = _settled(tariffs.toll_cents(leg), leg["tolls_work"])
    quotes = [_settled(tariffs.freight_cents(leg, each), each["work"]) for each in leg["carriers"]]
    offer = _settled(min(quotes).cents, leg["pick_work"], *quotes)
    cents = offer.cents + tolls.cents + tariffs.handling_cents(leg)
    return _settled(cents, leg["work"], tolls, offer)


def answer(order: Order) -> Answer:
    legs = [_leg_answer(leg) for leg in order["legs"]]
    cents = tariffs.BOOKING_FEE_CENTS + sum(leg.cents for leg in legs)
    return _settled(cents, order["work"], *legs)

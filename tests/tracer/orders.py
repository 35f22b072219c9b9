"""A small pricing service, with the kinds of values that real ones have."""

import collections
import datetime
import decimal
import enum
import functools
import gc
import sys
import time
import uuid
import warnings
import weakref
from decimal import Decimal

import numpy
import pydantic

import hopstep


class Status(enum.Enum):
    OPEN = "open"
    HELD = "held"


class Leg(pydantic.BaseModel):
    lane: str
    km: int


class Order(pydantic.BaseModel):
    model_config = pydantic.ConfigDict(extra="allow")

    number: int
    price: Decimal
    due: datetime.date
    placed: datetime.datetime
    status: Status
    key: uuid.UUID
    legs: list[Leg]

    @property
    def total_km(self):
        return sum(leg.km for leg in self.legs)


class RushOrder(Order):
    pass


Stop = collections.namedtuple("Stop", "port hours")


def order(number):
    """Only number 3 is special, in every way."""
    is_special = number == 3
    return (RushOrder if is_special else Order)(
        number=number,
        price="250.10" if is_special else "9.50",
        due=datetime.date(2026, 1, 1 + number),
        placed=f"2026-01-01T0{number}:00:00Z",
        status="held" if is_special else "open",
        key=uuid.UUID(int=number),
        legs=[{"lane": "HAM", "km": 10}, {"lane": "OSL", "km": 900 if is_special else 20}],
        note="fragile" if is_special else "",
    )


@hopstep.remote
def quote(order, weight, rates, stop):
    return order.number  # @quote


def call(number):
    weights = numpy.float32([0.5, 0.1 if number == 3 else 0.2])
    return order(number), weights[1], numpy.arange(number + 1), Stop("HAM", number)


@hopstep.remote
def watches_its_contexts():
    """Returns all that arithmetic in a condition might have disturbed."""
    decimal.getcontext().clear_flags()
    with warnings.catch_warnings(record=True) as seen:
        warnings.simplefilter("always")
        price, large = Decimal(1), numpy.int8(127)
        flags = decimal.getcontext().flags  # @contexts
    return [flag.__name__ for flag, is_set in flags.items() if is_set], len(seen), numpy.geterr()


@hopstep.remote
def grows():
    array = numpy.zeros(3)  # @grows
    array.resize(5)
    array.resize(6)
    return len(array), sys.getrefcount(array)


def numbers(held):
    yield 1  # @yields
    yield 2


@hopstep.remote
def abandons():
    gc.disable()
    try:
        held = Leg(lane="HAM", km=1)
        watcher, generator = weakref.ref(held), numbers(held)
        next(generator)
        del held, generator
        return watcher() is None
    finally:
        gc.enable()


def audited(function):
    @functools.wraps(function)
    def wrapper(*args, **kwargs):
        return function(*args, **kwargs)

    return wrapper


@hopstep.remote
@audited
def price_leg(leg):
    rate = 100 // leg.km  # @divides
    return rate


@hopstep.remote
def price_order(order):
    customer = f"customer {order.number}"
    refs = [price_leg.remote(leg) for leg in order.legs]
    return sum(hopstep.get(refs))  # @sums


def order_with_a_bad_leg(number):
    bad = order(number)
    bad.legs[1].km = 0
    return bad


@hopstep.remote
def fails_when_told(gate):
    (gate / "started").touch()
    while not (gate / "open").exists():
        time.sleep(0.01)
    raise LookupError("no rate")  # @told


def surcharge(km):
    fuel = km * 2  # @surcharge
    return Leg(lane="fuel", km=fuel)


@hopstep.remote
def totals(kms):
    total = 0
    for km in kms:
        total += surcharge(km).km  # @adds
    rounded = total + 1  # @after
    return {"total": rounded}  # @returns


@hopstep.remote
def reads_totals(kms):
    return hopstep.get(totals.remote(kms))


def timed(function):
    def wrapper(*args, **kwargs):
        return function(*args, **kwargs)

    return wrapper


@hopstep.remote
@timed
def insure(leg):
    return leg.km  # @insure


async def gather_legs(legs):
    return await price_leg.remote(legs[1])


@hopstep.remote
async def price_order_later(order):
    return await gather_legs(order.legs)

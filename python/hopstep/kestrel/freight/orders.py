"""Seeded orders with the shape of Kestrel's traffic."""

import itertools
import math
import random
from typing import Any

from . import market
from .model import Carrier, Docket, Leg, Order, Work

MEDIAN_TASK_MS = {"typical": 1.0, "short": 0.1, "none": 0.0}
LONGEST_TASK_IN_MEDIANS = 20
SMALLEST_VALUE_BYTES, LARGEST_VALUE_BYTES = 200, 10_000

CITIES = (
    *("Rotterdam", "Hamburg", "Antwerp", "Lyon", "Milan", "Munich", "Poznan", "Zaragoza"),
    *("Leeds", "Prague", "Vienna", "Basel", "Lille", "Gdansk", "Porto", "Malmo"),
)
LANES = [f"{start}-{end}" for start, end in itertools.permutations(CITIES, 2)]
CARRIERS = [
    f"{bird} {trade}"
    for trade in ("Haulage", "Cargo", "Express", "Lines", "Transit", "Freight", "Road", "Rail")
    for bird in ("Heron", "Osprey", "Plover", "Swift", "Tern", "Curlew", "Merlin", "Wren")
]


class PowerLaw:
    """Draws k from 1 to `most`, with a weight of 1 / k ** exponent."""

    def __init__(self, most: int, exponent: float) -> None:
        self._values = range(1, most + 1)
        self._weights = list(itertools.accumulate(k**-exponent for k in self._values))

    def draw(self, rng: random.Random) -> int:
        return rng.choices(self._values, cum_weights=self._weights)[0]


LANE_RANK = PowerLaw(len(LANES), 1.0)
# A job is 1 + legs * (3 + quotes) tasks: 17.2 on average.
LEGS = PowerLaw(8, 1.5)
QUOTES = PowerLaw(len(CARRIERS), 1.75)


class OrderBook:
    """An endless seeded supply of orders, whose tasks simulate for `median_steps` at the median."""

    def __init__(self, seed: str, median_steps: float) -> None:
        self._rng = random.Random(seed)
        self._median_steps = median_steps

    def order(self, legs: int | None = None, quotes: int | None = None) -> Order:
        """The next order. Its fan-outs are drawn unless they are given."""
        route = [self._leg(quotes) for _ in range(legs or LEGS.draw(self._rng))]
        return {
            "lane": route[0]["lane"],
            "legs": route,
            "manifest": self._rng.randbytes(self._size()),
            "work": self._work(),
        }

    def _leg(self, quotes: int | None) -> Leg:
        rank = LANE_RANK.draw(self._rng)
        names = self._rng.sample(CARRIERS, quotes or QUOTES.draw(self._rng))
        return {
            "lane": LANES[rank - 1],
            "km": 120 + rank * 389 % 1400,
            "kg": self._rng.randrange(200, 24_000),
            "cents_per_toll_km": rank % 5 * 6,
            "carriers": [self._carrier(name) for name in names],
            "work": self._work(),
            "tolls_work": self._work(),
            "pick_work": self._work(),
        }

    def _carrier(self, name: str) -> Carrier:
        return {"name": name, "cents_per_km": self._rng.randrange(95, 180), "work": self._work()}

    def _work(self) -> Work:
        medians = min(self._rng.lognormvariate(0, 1), LONGEST_TASK_IN_MEDIANS)
        scenario = self._rng.randrange(1, market.MODULUS)
        return scenario, round(medians * self._median_steps), self._size()

    def _size(self) -> int:
        exponent = self._rng.uniform(math.log(SMALLEST_VALUE_BYTES), math.log(LARGEST_VALUE_BYTES))
        return round(math.exp(exponent))


def docket(
    number: int,
    *,
    traced: bool = False,
    options: dict[str, dict[str, Any]] | None = None,
    patience: float | None = None,
) -> Docket:
    return {
        "number": number,
        "sent_from": None,
        "traced": traced,
        "options": options or {},
        "patience": patience,
    }

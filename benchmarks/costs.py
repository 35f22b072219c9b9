"""Costs from paired rounds, with their intervals and verdicts."""

import functools
import math
import random
import statistics

LOAD = 0.7
PROMISE = 0.03
DRAWS = 200_000


@functools.cache
def _t_quantile(freedom: int) -> float:
    """The 97.5th percentile of Student's t, which the standard library lacks, to about 1%."""
    rng = random.Random(0)
    draws = (
        rng.gauss() / math.sqrt(rng.gammavariate(freedom / 2, 2 / freedom)) for _ in range(DRAWS)
    )
    return statistics.quantiles(map(abs, draws), n=20)[-1]


def cost(worse: list[float], better: list[float]) -> dict[str, float]:
    """By how much `worse` exceeds `better` round by round, with a 95% interval.

    It is Student's. A bootstrap of seven rounds holds the truth only 88% of the time.
    """
    logs = [math.log(a / b) for a, b in zip(worse, better, strict=True)]
    mean = statistics.fmean(logs)
    margin = _t_quantile(len(logs) - 1) * statistics.stdev(logs) / math.sqrt(len(logs))
    ends = {"mean": mean, "low": mean - margin, "high": mean + margin}
    return {name: math.expm1(value) for name, value in ends.items()}


def root(ends: dict[str, float], dose: float) -> dict[str, float]:
    """The cost of one dose, from that of so many."""
    return {name: math.expm1(math.log1p(value) / dose) for name, value in ends.items()}


def through(load: dict[str, float], dosed: dict[str, float], extra_load: float) -> dict[str, float]:
    """What a cost in `load` comes to, given that `extra_load` costs `dosed`.

    Its interval takes the worst pair of ends, so it is wider than 95%.
    """

    def scaled(one: str, other: str) -> float:
        exponent = math.log1p(load[one]) * math.log1p(dosed[other]) / math.log1p(extra_load)
        # Intervals that show nothing would overflow.
        return math.expm1(min(exponent, 10))

    ends = [scaled(one, other) for one in ("low", "high") for other in ("low", "high")]
    return {"mean": scaled("mean", "mean"), "low": min(ends), "high": max(ends)}


def verdict(costly: dict[str, float], control: dict[str, float] | None) -> str:
    """Nothing is shown by a comparison in which a build differs from itself."""
    if control and not control["low"] <= 0 <= control["high"]:
        return "too noisy"
    if costly["high"] <= PROMISE:
        return "yes"
    return "no" if costly["low"] > PROMISE else "unclear"


def interval(ends: dict[str, float] | None) -> str:
    return "{mean:+.1%} ({low:+.1%} to {high:+.1%})".format(**ends) if ends else ""


def table(*rows: list[object]) -> str:
    lines: list[list[object]] = [rows[0], ["---"] * len(rows[0]), *rows[1:]]
    return "\n".join(f"| {' | '.join(map(str, line))} |" for line in lines)

"""Costs from paired rounds, with their intervals and verdicts."""

import math
import random
import statistics

LOAD = 0.7
PROMISE = 0.03
RESAMPLES = 10_000


def cost(worse: list[float], better: list[float]) -> dict[str, float]:
    """By how much `worse` exceeds `better` round by round, with a 95% bootstrap interval."""
    logs = [math.log(a / b) for a, b in zip(worse, better, strict=True)]
    rng = random.Random(0)
    means = [statistics.fmean(rng.choices(logs, k=len(logs))) for _ in range(RESAMPLES)]
    low, *_, high = statistics.quantiles(means, n=40)
    ends = {"mean": statistics.fmean(logs), "low": low, "high": high}
    return {name: math.expm1(value) for name, value in ends.items()}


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

"""The statistics behind the published costs."""

import math
import random
import runpy
from pathlib import Path

import pytest

costs = runpy.run_path(Path(__file__).parents[2] / "benchmarks" / "costs.py")
cost, root, through = costs["cost"], costs["root"], costs["through"]


@pytest.mark.parametrize("rounds", [3, 7, 30])
def test_an_interval_holds_the_truth_95_times_in_100(rounds):
    rng = random.Random(rounds)

    def trial():
        ends = cost([1.1 * math.exp(rng.gauss(0, 0.1)) for _ in range(rounds)], [1] * rounds)
        return ends["low"] <= 0.1 <= ends["high"]

    assert 935 <= sum(trial() for _ in range(2000)) / 2 <= 965


def test_a_multiplied_dose_resolves_a_cost_that_the_noise_hides():
    rng = random.Random(0)

    def trial(dose):
        dosed = [1.02**dose * math.exp(rng.gauss(0, 0.15)) for _ in range(50)]
        return root(cost(dosed, [1] * 50), dose)

    plain, dosed = ([trial(dose) for _ in range(400)] for dose in (1, 6))
    assert sum(it["low"] <= 0.02 <= it["high"] for it in dosed) >= 370
    assert all(it["high"] - it["low"] < 0.03 for it in dosed)
    assert all(it["high"] - it["low"] > 0.05 for it in plain)


def test_a_cost_in_load_is_carried_over_to_latency():
    load = {"mean": 0.1, "low": -0.1, "high": 1.1**2 - 1}
    ends = through(load, {"mean": 0.3, "low": 0.2, "high": 0.5}, 0.1)
    assert ends["mean"] == pytest.approx(0.3) and ends["high"] == pytest.approx(1.5**2 - 1)
    assert ends["low"] == pytest.approx(1.5 ** math.log(0.9, 1.1) - 1)

"""The statistics behind the published costs."""

import math
import random
import runpy
from pathlib import Path

import pytest

cost = runpy.run_path(Path(__file__).parents[2] / "benchmarks" / "costs.py")["cost"]


@pytest.mark.parametrize("rounds", [3, 7, 30])
def test_an_interval_holds_the_truth_95_times_in_100(rounds):
    rng = random.Random(rounds)

    def trial():
        ends = cost([1.1 * math.exp(rng.gauss(0, 0.1)) for _ in range(rounds)], [1] * rounds)
        return ends["low"] <= 0.1 <= ends["high"]

    assert 935 <= sum(trial() for _ in range(2000)) / 2 <= 965

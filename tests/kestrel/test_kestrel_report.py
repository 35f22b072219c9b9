"""Figures add up across shards, and a run counts only under the stated rules."""

import json
import random
from dataclasses import asdict
from types import SimpleNamespace

import pytest

from hopstep.kestrel.bench import probes, report
from hopstep.kestrel.bench.plan import Plan
from hopstep.kestrel.bench.tally import Histogram, Tally
from hopstep.kestrel.freight.orders import OrderBook, docket


def plan(**changes):
    usual = Plan(1, "short", "remote", 1000, 8, 0, 2, 60, True, 0, (), 1, 1)
    return asdict(usual) | changes


def good_tally():
    tally = Tally(hosts={"a"})
    tally.counts.update(tasks=1700, jobs=100, hops=1200, node_cpu_us=750_000, client_cpu_us=250_000)
    for name in ("job", "into", "follow"):
        tally.times[name].add(0.01)
    return tally


def test_quantiles_are_within_a_bucket_above_the_exact_ones():
    rng, histogram = random.Random(1), Histogram()
    times = sorted(rng.lognormvariate(-5, 1) for _ in range(10_000))
    for seconds in times:
        histogram.add(seconds)
    for share, exact in ((0.5, times[4999]), (0.99, times[9899]), (1.0, times[-1])):
        assert histogram.quantile_ms(share) == pytest.approx(exact * 1001, rel=0.0015)
    assert Histogram().quantile_ms(0.5) is None


def test_the_headline_counts_the_clients_cpu_too():
    result = report.summarise(plan(), [0], good_tally())
    assert (result["tasks_per_s"], result["tasks_per_s_per_core"]) == (850, 1700)
    assert result["counts"]


@pytest.mark.parametrize(
    ("spoil", "shortfall", "correct"),
    [
        (lambda t: t.problem("wrong_answers", ""), "a check failed", False),
        (lambda t: t.problem("wrong_landings", ""), "a check failed", False),
        (lambda t: t.times["job"].add(0.101), "job p99 is not under 100 ms", True),
        (lambda t: t.times["follow"].add(0.051), "follow p99 is over 50 ms", True),
        (lambda t: t.times.pop("into"), "no session stepped", True),
        (lambda t: t.counts.subtract(hops=401), "under half of the children changed node", True),
    ],
)
def test_a_run_that_breaks_a_rule_does_not_count(spoil, shortfall, correct):
    tally = good_tally()
    spoil(tally)
    result = report.summarise(plan(), [0], tally)
    assert (result["shortfalls"], result["correct"]) == ([shortfall], correct)


def test_shards_merge_through_json():
    far = good_tally()
    far.hosts = {"b"}
    far.times["job"].add(0.05)
    shards = [report.summarise(plan(shards=2), [i], t) for i, t in enumerate([good_tally(), far])]
    assert shards[0]["shortfalls"] == ["it lacks some of the shards"]
    merged = report.merge(json.loads(json.dumps(shards)))
    assert (merged["tasks_per_s"], merged["machines"], merged["job"]["count"]) == (1700, 2, 3)
    assert merged["job"]["max_ms"] == pytest.approx(50, rel=0.003)
    assert merged["counts"]
    with pytest.raises(ValueError, match="twice"):
        report.merge([shards[0], shards[0]])
    with pytest.raises(ValueError, match="different options"):
        report.merge([shards[0], report.summarise(plan(shards=2, seed=2), [1], far)])


@pytest.mark.parametrize(
    "fault", [{}, {"task_id": "other"}, {"node": "n9"}, {"attempt": 2}, {"line": 1}]
)
def test_a_landing_is_held_against_what_the_task_reports(fault):
    spot, tally = probes.IN_TOLLS, Tally()
    right = {"task_id": "t", "job_id": "j", "node": "n1", "attempt": 1, "line": spot.line}
    stop = SimpleNamespace(**right | fault, function=spot.function, locals=lambda: {"leg": "{}"})
    probe = probes.Probe(OrderBook("probe", 0).order(), docket(1))
    probe.landed(stop, spot)
    probe.check({"cents": 0, "sightings": {spot.role: ("t", "j", "n1", 1)}}, tally)
    assert tally.counts["wrong_landings"] == len(fault) == 1 - tally.counts["right_landings"]

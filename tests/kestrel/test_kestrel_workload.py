"""The orders have the promised shape, and the closed form agrees with the tasks' own code."""

import math
import pickle
import statistics
from collections import Counter
from types import SimpleNamespace

import pytest

import hopstep
from hopstep.kestrel.freight import market, pricing
from hopstep.kestrel.freight.answers import answer
from hopstep.kestrel.freight.orders import LANES, OrderBook, docket

MEDIAN_STEPS = 10_000


@pytest.fixture(scope="module")
def orders():
    book = OrderBook("shape", MEDIAN_STEPS)
    return [book.order() for _ in range(5000)]


@pytest.fixture
def serially(monkeypatch):
    """Prices an order with the tasks' own code, each launch being a plain call."""

    def call(function, docket, *args):
        return function.__wrapped__(*args, docket=docket)

    monkeypatch.setattr(pricing, "launch", call)
    monkeypatch.setattr(hopstep, "get", lambda value, timeout: value)
    monkeypatch.setattr(hopstep, "current", lambda: SimpleNamespace(node="here", attempt=1))
    return lambda order, number: call(pricing.price_route, docket(number), order)


def work_of(order):
    yield order["work"]
    for leg in order["legs"]:
        yield from (leg["work"], leg["tolls_work"], leg["pick_work"])
        yield from (carrier["work"] for carrier in leg["carriers"])


def test_the_closed_form_equals_a_serial_computation(serially):
    book = OrderBook("serial", median_steps=100)
    for number in range(1, 300):
        order = book.order()
        assert answer(order).matches(serially(order, number), number)


def test_the_check_notices_another_orders_price_and_a_damaged_document(serially):
    order = OrderBook("mixed up", median_steps=100).order()
    price = serially(order, 7)
    assert not answer(order).matches(price, 8)
    assert not answer(order).matches(price | {"document": price["document"][:-1] + b"?"}, 7)


def test_the_check_notices_one_step_of_work_skipped_by_a_losing_quote(serially):
    order = OrderBook("lazy", median_steps=100).order(legs=1, quotes=3)
    loser = order["legs"][0]["carriers"][0]
    loser["cents_per_km"] = 10_000
    right = answer(order)
    scenario, steps, size = loser["work"]
    loser["work"] = scenario, steps - 1, size
    price = serially(order, 7)
    assert price["cents"] == right.cents
    assert not right.matches(price, 7)


def test_the_market_has_a_closed_form():
    for steps in (0, 1, 12_345):
        assert market.simulate(99, steps) == market.predict(99, steps)


def test_a_seed_repeats_its_orders():
    assert OrderBook("a", 10).order() == OrderBook("a", 10).order() != OrderBook("b", 10).order()


def test_fan_out_is_heavy_tailed_with_about_17_tasks_a_job(orders):
    fan_outs = [len(leg["carriers"]) for order in orders for leg in order["legs"]]
    assert (min(fan_outs), max(fan_outs)) == (1, 64)
    assert statistics.median(fan_outs) <= 2
    assert 16 < statistics.fmean(answer(order).tasks for order in orders) < 18.5


def test_lanes_follow_zipfs_law(orders):
    seen = Counter(leg["lane"] for order in orders for leg in order["legs"])
    for rank in (2, 4, 8):
        assert seen[LANES[0]] / seen[LANES[rank - 1]] == pytest.approx(rank, rel=0.2)


def test_task_lengths_have_the_given_median_and_at_most_twenty_times_it(orders):
    steps = [steps for order in orders for _, steps, _ in work_of(order)]
    assert statistics.median(steps) == pytest.approx(MEDIAN_STEPS, rel=0.03)
    assert statistics.quantiles(steps, n=100)[-1] > 8 * MEDIAN_STEPS
    assert max(steps) == 20 * MEDIAN_STEPS


def test_results_are_from_a_fifth_of_a_kilobyte_to_ten(serially):
    book = OrderBook("sizes", median_steps=0)
    sizes = [len(pickle.dumps(serially(book.order(), 1))) for _ in range(500)]
    assert math.isclose(min(sizes), 300, abs_tol=100)
    assert math.isclose(max(sizes), 10_000, abs_tol=500)

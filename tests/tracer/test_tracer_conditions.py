"""Conditions on real values are judged in place, and those that cannot be say so."""

import contextlib

import orders
import pytest
from tracing import place, stop_at

import hopstep
from hopstep.debug import StillWaiting, TaskFinished
from support import PATIENCE, eventually, launch, run_script

SPECIAL = [
    "order.number == 3",
    "order.note == 'fragile'",
    "order.price > Decimal('100')",
    "round(order.price * 2 / 3, 1) > 100 and float(order.price) > 250",
    "order.due == date(2026, 1, 4) and order.due.weekday() == 6",
    "order.due - datetime.date(2026, 1, 1) == timedelta(days=3)",
    "order.placed.hour == 3 and order.placed < datetime.datetime.now(tz=datetime.UTC)",
    "order.status == Status.HELD and order.status.value == 'held'",
    "order.status not in {Status.OPEN}",
    "str(order.key).endswith('3')",
    "isinstance(order, RushOrder) and isinstance(order.price, int | Decimal)",
    "type(order).__name__ == 'RushOrder'",
    "max(leg.km for leg in order.legs) > 500",
    "any(leg.km > 500 for leg in order.legs if leg.lane == 'OSL')",
    "sum([leg.km for leg in order.legs[1:]]) == 900",
    "weight == 0.1 and not math.isnan(weight)",
    "len(rates) == 4 and rates[-1] * 2 == 6 and rates.shape[0] == 4",
    "stop.hours == 3 and stop[0] == 'HAM'",
    "getattr(order, 'missing', order.number) == 3",
]


def kinds(session):
    return [event.kind for event in session.events()]


def event(session, kind):
    return eventually(lambda: [each for each in session.events() if each.kind == kind])[0]


def takes_only_number_three(session, refs):
    stop = session.wait(PATIENCE)
    assert stop.eval("order.number") == "3"
    assert hopstep.get(refs[:3] + refs[4:], timeout=PATIENCE) == [0, 1, 2, 4]


@pytest.mark.parametrize("condition", SPECIAL)
def test_a_breakpoint_judges_it_without_a_fork(session, condition):
    session.break_at("quote", condition)
    takes_only_number_three(
        session, [launch(session, orders.quote, *orders.call(number)) for number in range(5)]
    )
    assert kinds(session) == []


@pytest.mark.parametrize("condition", SPECIAL)
def test_a_catch_judges_it(session, condition):
    session.catch("quote", condition, count=5)
    takes_only_number_three(
        session, [orders.quote.remote(*orders.call(number)) for number in range(5)]
    )
    assert "bad_condition" not in kinds(session)


def test_a_logpoint_shows_scalars_without_a_fork(session):
    session.break_at("quote", log="{order.price} {order.due} {order.status} {max(1, order.number)}")
    assert hopstep.get(launch(session, orders.quote, *orders.call(3)), timeout=PATIENCE) == 3
    expected = "Decimal('250.10') datetime.date(2026, 1, 4) <Status.HELD: 'held'> 3"
    assert event(session, "log").detail == expected
    assert kinds(session) == ["log"]


def test_a_condition_that_forks_says_so_once(session):
    session.break_at("quote", "order.total_km > 500")
    takes_only_number_three(
        session, [launch(session, orders.quote, *orders.call(number)) for number in range(5)]
    )
    assert kinds(session) == ["slow_condition"]
    assert "Order.total_km" in event(session, "slow_condition").detail


@pytest.mark.parametrize(
    ("condition", "why"),
    [
        (
            "order.total_km > 500",
            "cannot be judged, as it needs code to compute RushOrder.total_km",
        ),
        ("order.prize > 500", "AttributeError: 'RushOrder' object has no attribute 'prize'"),
        ("order.legs[7].km > 500", "IndexError"),
    ],
)
def test_a_catch_that_cannot_be_judged_says_so(session, condition, why):
    session.catch("quote", condition)
    assert hopstep.get(orders.quote.remote(*orders.call(3)), timeout=PATIENCE) == 3
    assert why in event(session, "bad_condition").detail


def test_arithmetic_in_a_condition_sets_no_flag_and_gives_no_warning(session):
    task = orders.watches_its_contexts
    undebugged = hopstep.get(task.remote(), timeout=PATIENCE)
    session.break_at(place(task, "contexts"), "price / 3 < 0.1 or large + large > 0")
    assert hopstep.get(launch(session, task), timeout=PATIENCE) == undebugged
    assert kinds(session) == []


def test_tracing_adds_no_reference_to_an_array(session):
    undebugged = hopstep.get(orders.grows.remote(), timeout=PATIENCE)
    session.break_at("numbers")
    assert hopstep.get(launch(session, orders.grows), timeout=PATIENCE) == undebugged
    stop, ref = stop_at(session, "grows", orders.grows)
    stop = stop.next()
    assert stop.eval("array.sum()") == "np.float64(0.0)"
    stop.next().next().resume()
    assert hopstep.get(ref, timeout=PATIENCE) == undebugged


def test_a_step_does_not_keep_a_dropped_generator_alive(session):
    stop, ref = stop_at(session, "yields", orders.abandons)
    with contextlib.suppress(StillWaiting, TaskFinished):
        stop.next(timeout=0.5)
    session.cancel_step()
    session.resume_all()
    assert hopstep.get(ref, timeout=PATIENCE) is True


SEA_AND_ROAD = """
import hopstep

class Rates:
    def price(self, km):
        return km

@hopstep.remote
def price(km):
    return Rates().price(km)
"""


def test_a_dotted_name_means_one_function(shared_cluster, write_script):
    folder = write_script(SEA_AND_ROAD, "freight/sea.py").parent.parent
    write_script(SEA_AND_ROAD, "freight/road.py")
    write_script("from .road import price", "freight/__init__.py")
    write_script(
        """
        import contextlib, hopstep, freight, freight.sea
        from hopstep.debug import Session

        def stops(arm, marked):
            with Session() as s:
                arm(s)
                for module in freight.road, freight.sea:
                    with s.marking() if marked else contextlib.nullcontext():
                        ref = module.price.remote(1)
                    while not hopstep.wait([ref], timeout=0)[0]:
                        for stop in s.stops():
                            yield f"{stop.file.rpartition('/')[2]}:{stop.line}"
                            stop.resume()

        for name in "sea.price", "freight.price", "sea.Rates.price", "Rates.price", "air.price":
            print(name, *stops(lambda s: s.break_at(name), True))
        print("catch", *stops(lambda s: s.catch("sea.price"), False))

        from freight import road as by_lorry

        @hopstep.remote
        def both():
            return hopstep.get([by_lorry.price.remote(1), freight.sea.price.remote(2)])

        for name in "sea.price", "by_lorry.price":
            with Session() as s:
                s.break_at("both")
                with s.marking():
                    ref = both.remote()
                print("into", s.wait(20).into(name, timeout=20).eval("km"))
        """
    )
    assert run_script(folder / "script.py", cluster=shared_cluster).stdout.splitlines() == [
        "sea.price sea.py:9",
        "freight.price road.py:9",
        "sea.Rates.price sea.py:5",
        "Rates.price road.py:5 sea.py:5",
        "air.price",
        "catch sea.py:9",
        "into 2",
        "into 1",
    ]


def weigh(kilos):
    return kilos


@hopstep.remote
def keeps_numpys_error_state():
    import numpy

    with numpy.errstate(all="raise"):
        weigh(numpy.float64(1))
        return set(numpy.geterr().values())


def test_a_condition_leaves_numpys_error_state_as_it_was(session):
    session.break_at("weigh", "kilos * 2 < 0")
    assert hopstep.get(launch(session, keeps_numpys_error_state), timeout=PATIENCE) == {"raise"}

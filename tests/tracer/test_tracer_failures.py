"""Catching production tasks as they raise, and looking at the tasks that launched them."""

import threading
from concurrent.futures import ThreadPoolExecutor

import orders
import pytest
from tracing import marker_of, stop_at

import hopstep
from hopstep.debug import Session
from support import PATIENCE, eventually


def test_only_a_task_that_raises_is_caught_in_its_failed_frame(session):
    session.catch("price_leg", raises=True)
    assert hopstep.get(orders.price_order.remote(orders.order(1)), timeout=PATIENCE) == 15
    bad = orders.price_order.remote(orders.order_with_a_bad_leg(2))
    stop = session.wait(PATIENCE)
    assert (stop.reason, marker_of(stop), stop.eval("leg.lane")) == (
        "exception",
        "divides",
        "'OSL'",
    )
    assert stop.exception.startswith("ZeroDivisionError")
    assert stop.eval("type(__exception__).__name__") == "'ZeroDivisionError'"
    assert session.catches() == []
    with pytest.raises(ZeroDivisionError):
        hopstep.get(orders.price_order.remote(orders.order_with_a_bad_leg(4)), timeout=PATIENCE)
    reader = stop.follow()
    assert marker_of(reader) == "sums"
    reader.resume()
    with pytest.raises(ZeroDivisionError):
        hopstep.get(bad, timeout=PATIENCE)


def test_of_many_failures_exactly_the_count_that_match_are_taken(session):
    session.catch("price_leg", "leg.lane != 'HAM'", raises=True, count=2)
    legs = [orders.Leg(lane=lane, km=0) for lane in ["HAM", "OSL"] * 10]
    refs = [orders.price_leg.remote(leg) for leg in legs]
    stops = [session.wait(PATIENCE), session.wait(PATIENCE)]
    assert [stop.eval("leg.lane") for stop in stops] == ["'OSL'"] * 2
    eventually(lambda: len(hopstep.wait(refs, num_returns=20, timeout=0)[0]) == 18)
    assert len(session.stops()) == 2
    session.detach()
    for ref in refs:
        with pytest.raises(ZeroDivisionError):
            hopstep.get(ref, timeout=PATIENCE)


def test_a_task_that_was_already_running_is_caught(session, tmp_path):
    ref = orders.fails_when_told.remote(tmp_path)
    eventually((tmp_path / "started").exists)
    session.catch("fails_when_told", raises=True)
    (tmp_path / "open").touch()
    assert marker_of(session.wait(PATIENCE)) == "told"
    session.resume_all()
    with pytest.raises(LookupError):
        hopstep.get(ref, timeout=PATIENCE)


def test_a_failure_after_the_session_has_gone_is_not_held(cluster, tmp_path):
    with Session() as session:
        session.catch("fails_when_told", raises=True)
        ref = orders.fails_when_told.remote(tmp_path)
        eventually((tmp_path / "started").exists)
    (tmp_path / "open").touch()
    with pytest.raises(LookupError):
        hopstep.get(ref, timeout=PATIENCE)


@pytest.mark.parametrize("raises", [False, True])
def test_a_caught_tasks_live_ancestors_show_their_variables(session, raises):
    session.catch("price_leg", "leg.km == 0", raises=raises)
    _ref = orders.price_order.remote(orders.order_with_a_bad_leg(2))
    stop = session.wait(PATIENCE)
    assert stop.locals(2)["customer"] == "'customer 2'" and stop.locals(2).live
    assert (stop.eval("order.number", 2), stop.eval("order.total_km", 2)) == ("2", "10")
    parent = stop.backtrace()[2]
    assert (parent.function, parent.file) == ("price_order", orders.__file__)


def test_an_ancestor_that_awaits_shows_its_variables(session):
    session.catch("price_leg")
    _ref = orders.price_order_later.remote(orders.order(2))
    stop = session.wait(PATIENCE)
    assert [frame.function for frame in stop.backtrace()[2:]] == [
        "gather_legs",
        "price_order_later",
    ]
    assert (stop.eval("len(legs)", 2), stop.eval("order.number", 3)) == ("2", "2")


def test_a_task_under_a_bare_decorator_goes_by_its_own_name(session):
    session.catch("orders.insure", "leg.km == 5")
    _ref = orders.insure.remote(orders.Leg(lane="HAM", km=5))
    stop = session.wait(PATIENCE)
    assert (marker_of(stop), stop.args) == ("insure", "leg=Leg(lane='HAM', km=5)")
    assert [task.function for task in session.tasks(stop.job_id)] == ["insure"]


def test_a_catch_of_a_function_that_no_node_has_seen_says_so(session):
    assert hopstep.get(orders.totals.remote([]), timeout=PATIENCE) == {"total": 1}
    session.catch("totals")
    session.catch("totalls")
    [event] = eventually(session.events)
    assert event.kind == "breakpoint_unmatched" and "totalls" in event.detail


@pytest.mark.parametrize("raises", [False, True])
def test_a_catch_of_another_modules_function_of_that_name_says_so(session, raises):
    stopped = threading.Event()

    def traffic():
        while not stopped.is_set():
            hopstep.get(orders.totals.remote([]), timeout=PATIENCE)

    def only_the_wrong_name_is_reported():
        before = len(session.events())
        right = session.catch("orders.totals", "False", raises=raises)
        wrong = session.catch("air.totals", raises=raises)
        eventually(lambda: any("air.totals" in it.detail for it in session.events()[before:]))
        right.remove()
        wrong.remove()
        return [it.kind for it in session.events()[before:]] == ["breakpoint_unmatched"]

    with ThreadPoolExecutor() as pool:
        running = pool.submit(traffic)
        try:
            # A second in which the traffic stalls rightly reports both.
            eventually(only_the_wrong_name_is_reported)
        finally:
            stopped.set()
        running.result()


def test_until_leaves_a_loop_or_goes_to_a_line(session):
    stop, _ = stop_at(session, "adds", orders.totals, [1, 2, 3])
    after = stop.until()
    assert (marker_of(after), after.eval("total")) == ("after", "12")
    line = after.line + 1
    stop, _ = stop_at(session, "adds", orders.totals, [1, 2, 3])
    assert marker_of(stop.until(line)) == "returns"


def test_finish_gives_the_value_of_a_function_and_of_a_task(session):
    stop, _ = stop_at(session, "surcharge", orders.reads_totals, [5])
    assert stop.retval is None
    stop = stop.finish()
    assert (stop.retval, stop.eval("__return__.km")) == ("Leg(lane='fuel', km=10)", "10")
    assert "__return__" not in stop.locals()
    reader = stop.finish()
    assert reader.function == "reads_totals"
    assert eventually(lambda: reader.retval) == "{'total': 11}"

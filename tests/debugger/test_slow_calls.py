"""`slower=` takes a call that is still running, wherever it is."""

import ctypes
import dataclasses
import re
import time

import pytest
from debuggees import gated
from debugging import kinds, result, running_task

import hopstep
from hopstep.debug import Session
from support import PATIENCE, eventually, line_of

ORDER = {"order": "O-7731"}


@dataclasses.dataclass
class Order:
    id: str
    card: str = dataclasses.field(repr=False, default="hunter2")


class Route:
    def __repr__(self):
        return "<Route A7>"


def kept(session, count=1):
    eventually(lambda: len(session.snapshots()) >= count, what="snapshots")
    return session.snapshots()


def wait_for(gate):
    while not gate.exists():
        time.sleep(0.01)


@hopstep.remote
def slow_quote(order, gate=None):
    if gate:
        wait_for(gate)  # @waits
    return order


@hopstep.remote
def check_postcode(order, route):
    return re.match(r"^(\d+\s?)+$", "1" * 60 + "X")  # @regex


@hopstep.remote
def keeps_the_lock(order, route, spent, default=1, *, km):
    del spent
    ctypes.PyDLL(None).sleep(3600)  # @native


@hopstep.remote
def price_order(order):
    checked = price_leg.options(labels={"leg": "1"}).remote(order)
    hopstep.get(slow_quote.remote("ended"))
    return hopstep.get(slow_quote.remote(checked, gate=None))


@hopstep.remote
def price_leg(order):
    return hopstep.get(check_postcode.remote(order, Route()))


@pytest.fixture
def stuck(cluster):
    """Launches a job that never ends by itself."""
    refs = []
    yield lambda task, *args, **kwargs: refs.append(task.remote(*args, **kwargs)) or refs[-1]
    for ref in refs:
        hopstep.cancel(ref, force=True)


def test_only_the_slow_call_that_matches_is_kept_and_it_runs_on(s, gate):
    s.catch("slow_quote", "__labels__.get('tier') == 'gold'", slower=0.3, pause=False, count=5)
    gold = slow_quote.options(labels={"tier": "gold"})
    other, slow = slow_quote.remote("other", gate), gold.remote("slow", gate)
    assert result([gold.remote(number) for number in range(20)]) == list(range(20))
    [it] = kept(s)
    assert (it.job_id, it.labels, it.children) == (hopstep.job(slow).id, {"tier": "gold"}, [])
    assert (it.function, it.line) == ("slow_quote", line_of(__file__, "waits"))
    assert it.locals()["order"] == "'slow'"
    assert "wait_for" in [frame.function for frame in it.backtrace()]
    gate.touch()
    assert result([other, slow]) == ["other", "slow"]
    assert len(s.snapshots()) == 1 and s.catches()[0].slower == 0.3 and "attached" not in kinds(s)


def test_a_task_that_is_already_stuck_shows_its_descendants(s, stuck):
    stuck(price_order.options(labels=ORDER), Order("O-7731"))
    running_task(s, "check_postcode")
    running_task(s, "slow_quote", "needs arguments")
    s.catch("price_order", slower=0.3, pause=False)
    [it] = kept(s)
    assert (it.locals()["order"], it.labels, it.missing) == ("Order(id='O-7731')", ORDER, None)
    leg, unstarted, regex = it.children
    assert (leg.function, leg.labels) == ("price_leg", ORDER | {"leg": "1"})
    assert (unstarted.function, unstarted.line) == ("slow_quote", 0)
    assert unstarted.locals() == {"args[0]": "<ref>", "gate": "None"}
    assert (regex.function, regex.line) == ("check_postcode", line_of(__file__, "regex"))
    assert regex.locals() == {"order": "Order(id='O-7731')", "route": "<Route A7>"}


def test_native_code_that_never_yields_is_read_from_outside(s, stuck):
    s.catch("keeps_the_lock", slower=0.3, pause=False)
    stuck(keeps_the_lock, {"id": "O-7731"}, hopstep.put(Order("O-1")), 12, km=3)
    [it] = kept(s)
    assert (it.function, it.line) == ("keeps_the_lock", line_of(__file__, "native"))
    assert it.locals() == {
        "order": "{'id': 'O-7731'}",
        "route": "<Order object>",
        "args[2]": "12",
        "km": "3",
    }


def test_a_slow_call_stops_where_it_is(s, gate):
    @hopstep.remote
    def front(order, gate):
        return hopstep.get(slow_quote.remote(order, gate))

    s.catch("slow_quote", slower=0.3)
    assert result(slow_quote.remote("quick")) == "quick"
    ref = front.options(labels=ORDER).remote("slow", gate)
    stop = s.wait(PATIENCE)
    assert (stop.reason, stop.labels, stop.job_id) == ("catch", ORDER, hopstep.job(ref).id)
    functions = [frame.function for frame in stop.backtrace()]
    assert functions[-2:] == ["slow_quote", "front"]
    assert stop.eval("order", frame=functions.index("slow_quote")) == "'slow'"
    gate.touch()
    stop.resume()
    assert result(ref) == "slow" and s.catches() == []


def test_loading_is_not_slowness_and_an_actors_call_can_be_slow(s, gate):
    class SlowToLoad:
        def __reduce__(self):
            return time.sleep, (1.5,)

    @hopstep.remote
    class Desk:
        def slow_quote(self, order, gate):
            wait_for(gate)

    s.catch("slow_quote", slower=1, pause=False)
    assert result(slow_quote.remote(SlowToLoad())) is None
    desk = Desk.remote()
    call = desk.slow_quote.options(labels=ORDER).remote("by an actor", gate)
    [it] = kept(s)
    assert (it.locals()["order"], it.labels) == ("'by an actor'", ORDER)
    gate.touch()
    result(call)


def test_bad_limits_are_refused(s):
    for wrong in [{"slower": -1}, {"slower": float("nan")}, {"slower": 1, "raises": True}]:
        with pytest.raises(ValueError, match="slower"):
            s.catch("slow_quote", **wrong)
    assert s.catches() == []


def test_the_retry_of_a_slow_call_whose_node_is_lost_is_caught_too(make_cluster, gate):
    cluster = make_cluster(3, node="n0")

    @hopstep.remote(node="n0")
    def front(gate):
        return hopstep.get(gated.options(node="n2").remote(gate, 7))

    with Session(node="n0") as s:
        ref = front.options(labels=ORDER).remote(gate)
        running_task(s, "gated")
        s.catch("front", slower=0.3, pause=False)
        assert [it.node for it in kept(s)[0].children] == ["n2"]
        s.catch("gated", "__labels__", slower=0.3, pause=False, count=2)
        kept(s, 2)
        cluster.kill("n2")
        first, retry = kept(s, 3)[1:]
        assert (first.task_id, first.node, retry.labels) == (retry.task_id, "n2", ORDER)
        gate.touch()
        assert result(ref) == 7

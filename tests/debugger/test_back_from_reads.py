"""`back` from a value that a `get` returned."""

import dataclasses
import decimal
import http
import weakref

import numpy
import pytest
from debugging import result
from test_records import ended

import hopstep
from hopstep.debug import AmbiguousTarget, MachineLost, Session
from support import PATIENCE, launch, line_of, location_of


@dataclasses.dataclass
class Quote:
    cents: int


@hopstep.remote
def echo(value):
    return value


@hopstep.remote
def invoice(node=None):
    make = echo.options(node=node).remote
    prices = hopstep.get([make(km * 110) for km in (100, 320, 320)])
    tolls = hopstep.get([make(0), make(0)])
    quote, legs = hopstep.get(make(Quote(5))), hopstep.get(make({"legs": [Quote(6)]}))
    quote.cents += 1
    rates = hopstep.get(make(numpy.arange(3))).copy(), hopstep.get(make(numpy.arange(4)))
    fee = hopstep.get(make(decimal.Decimal("1.5")))
    equal = int(str(prices[0]))
    return prices, tolls, quote, legs, rates, fee, equal  # @invoice


@hopstep.remote
def forgets():
    is_freed = weakref.ref(hopstep.get(echo.remote([Quote(1)]))[0])() is None
    read = {id(hopstep.get(echo.remote(n + 0.5))) for n in range(3)}
    others = [n + 0.25 for n in range(1000)]
    reused = next(it for it in others if id(it) in read)
    return is_freed, reused  # @forgets


@hopstep.remote
def counts():
    read = hopstep.get(echo.remote(3)), hopstep.get([echo.remote(http.HTTPStatus.OK)])
    letters, status = len("EUR"), http.HTTPStatus.OK
    return read, letters, status  # @counts


def last_line(s, job):
    return s.open(job, timeout=PATIENCE).until(line_of(__file__, "invoice"), PATIENCE)


def test_each_value_leads_to_the_task_that_made_it(s):
    job = ended(invoice)
    made = [it.task_id for it in s.tasks(job, all=True)[1:]]
    stop = last_line(s, job)
    landings = [stop.back(it, PATIENCE) for it in ("prices[1]", "prices[-1]", "quote", "legs")]
    landings += [stop.back(it, PATIENCE) for it in ("rates[1]", "fee")]
    assert [it.retval for it in landings] == [
        *("35200", "35200", "Quote(cents=5)", "{'legs': [Quote(cents=6)]}"),
        *("array([0, 1, 2, 3])", "Decimal('1.5')"),
    ]
    assert len({it.task_id for it in landings} & set(made)) == 6
    for other in ("equal", "rates[0]"):
        with pytest.raises(ValueError, match="nor a value as a get returned it"):
            stop.back(other, PATIENCE)

    with pytest.raises(AmbiguousTarget, match="2 reads gave tolls") as several:
        stop.back("tolls[0]", PATIENCE)
    first, second = several.value.candidates
    assert (first.function, first.args, second.index) == ("echo", "0", 1)
    assert stop.back(second.task_id, PATIENCE).task_id == second.task_id != first.task_id
    with pytest.raises(AmbiguousTarget) as several:
        stop.back("prices", PATIENCE)
    assert [it.args for it in several.value.candidates] == ["11000", "35200", "35200"]


def test_a_read_keeps_nothing_alive_and_its_address_misleads_nobody(s):
    s.break_at(location_of(__file__, "forgets"))
    ref = launch(s, forgets)
    stop = s.wait(PATIENCE)
    with pytest.raises(ValueError, match="nor a value"):
        stop.back("reused", PATIENCE)
    stop.resume()
    assert result(ref)[0] is True


def test_an_object_that_python_shares_only_names_a_candidate(s):
    s.break_at(location_of(__file__, "counts"))
    launch(s, counts)
    stop = s.wait(PATIENCE)
    for name, value in [("letters", "3"), ("status", "<HTTPStatus.OK: 200>")]:
        with pytest.raises(AmbiguousTarget, match="only one object") as refusal:
            stop.back(name, PATIENCE)
        [candidate] = refusal.value.candidates
        assert stop.back(candidate.task_id, PATIENCE).retval == value


def test_a_live_stop_outlasts_the_loss_of_the_makers_machine(make_cluster):
    cluster = make_cluster(3, node="n0")
    with Session(node="n0") as s:
        s.break_at(location_of(__file__, "invoice"))
        ref = launch(s, invoice.options(node="n1"), "n2")
        stop = s.wait(PATIENCE)
        assert stop.back("prices[0]", PATIENCE).retval == "11000"
        cluster.kill("n2")
        with pytest.raises(MachineLost, match="n2"):
            stop.back("fee", PATIENCE)
        stop.resume()
        assert result(ref)[0] == [11000, 35200, 35200]

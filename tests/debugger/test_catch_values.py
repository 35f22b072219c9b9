"""Catches by result and by line."""

import subprocess
import sys

import pytest
import quotes
from debugging import assert_no_stop, at, event, kinds, line, result
from quotes import basket, quote, total_of

import hopstep
from hopstep.debug import Session
from hopstep.exceptions import TaskCancelledError
from support import PATIENCE, environment, eventually

SURCHARGE = at("surcharge", quotes)
ORDERS = range(5, 10)
TOTALS = [total_of(order) for order in ORDERS]


def test_a_task_is_caught_by_its_result_before_anyone_has_it(s):
    s.catch("quote", "__return__.total > 2000 and order > 0", returns=True)
    refs = [basket.remote(order) for order in ORDERS]
    stop = s.wait(PATIENCE)
    assert (stop.reason, stop.function, stop.line) == ("catch", "quote", line("quoted", quotes))
    assert (stop.retval, stop.eval("__return__.total")) == ("Quote(total=2800)", "2800")
    assert stop.locals() == {"order": "7", "base": "700", "extra": "2100"}
    assert [frame.function for frame in stop.backtrace()] == ["quote", "basket"]
    assert hopstep.wait(refs, num_returns=4, timeout=PATIENCE)[1] == [refs[2]]
    stop.resume()
    assert result(refs) == TOTALS


@pytest.mark.parametrize("step", ["next", "follow"])
def test_a_step_from_a_caught_result_lands_in_its_reader(s, step):
    s.catch("quotes.quote", returns=True)
    ref = basket.remote(7)
    stop = getattr(s.wait(PATIENCE), step)(timeout=PATIENCE)
    assert (stop.function, stop.line) == ("basket", line("basket", quotes))
    stop.resume()
    assert result(ref) == 2800


def test_a_task_is_caught_on_a_line_of_a_helper_and_steps_on(s):
    s.catch(SURCHARGE, "amount > base")
    refs = [basket.remote(order) for order in ORDERS]
    stop = s.wait(PATIENCE)
    assert (stop.reason, stop.line) == ("catch", line("surcharge", quotes))
    assert (stop.locals(), stop.retval) == ({"base": "700", "amount": "2100"}, None)
    assert [frame.function for frame in stop.backtrace()] == ["surcharge", "quote", "basket"]
    stop = stop.next(PATIENCE)
    assert (stop.line, stop.eval("extra")) == (line("quoted", quotes), "2100")
    stop.resume()
    assert result(refs) == TOTALS


def test_into_works_from_a_caught_line(s):
    s.catch(at("basket", quotes))
    ref = basket.remote(7)
    stop = s.wait(PATIENCE).into(timeout=PATIENCE)
    assert stop.function == "quote"
    stop.resume()
    assert result(ref) == 2800


@pytest.mark.parametrize("name", ["decorated", "awaiting", "threaded", "sharing", "deep"])
@pytest.mark.parametrize("returns", [False, True])
def test_every_kind_of_task_is_caught(s, name, returns):
    s.catch(
        *((name, "__return__ > 2000") if returns else (SURCHARGE, "amount > base")), returns=returns
    )
    refs = [getattr(quotes, name).remote(order) for order in ORDERS]
    stop = s.wait(PATIENCE)
    assert stop.eval("order * 100" if returns else "base") == "700"
    stop.resume()
    assert result(refs) == TOTALS
    assert "bad_condition" not in kinds(s)


def test_a_line_is_caught_in_code_that_python_has_specialised(s):
    assert result(quotes.zones.options(node="n0").remote()) == 124750
    s.catch(at("tariff", quotes), "zone == 499")
    ref = quotes.zones.options(node="n0").remote()
    s.wait(PATIENCE).resume()
    assert result(ref) == 124750


def test_exactly_count_tasks_are_taken_out_of_a_crowd(s):
    s.catch(SURCHARGE, count=3)
    refs = [quote.options(num_cpus=1).remote(order) for order in range(300)]
    stops = [s.wait(PATIENCE) for _ in range(3)]
    assert len(hopstep.wait(refs, num_returns=297, timeout=PATIENCE)[0]) == 297
    assert_no_stop(s)
    for stop in stops:
        stop.resume()
    assert [it.total for it in result(refs)] == [total_of(order) for order in range(300)]


def test_calls_that_do_not_match_give_their_answers_and_are_not_debugged(s):
    s.break_at("surcharge")
    s.catch(SURCHARGE, "amount < 0")
    s.catch("failing", returns=True)
    s.catch("quote", "__return__.total < 0", returns=True)
    assert result([basket.remote(order) for order in ORDERS]) == TOTALS
    assert result(quotes.deep.remote(7, 200_000)) == 2800
    with pytest.raises(LookupError, match="no lane for 7"):
        result(quotes.failing.remote(7))
    assert s.stops() == [] and set(kinds(s)) <= {"breakpoint_unmatched"}


def test_a_watched_task_frees_its_arguments_as_soon_as_any_other(s):
    usual = result(quotes.passing_temporaries.remote())
    s.catch(at("freed", quotes), "spare == 2")
    assert result(quotes.passing_temporaries.remote()) == usual and all(usual)


def test_a_tasks_subprocess_passes_the_line(s):
    s.catch(SURCHARGE)
    assert result(quotes.forking.remote(7)) == 2800


def test_a_condition_cannot_change_the_task(s):
    with pytest.raises(ValueError, match="plain data"):
        s.catch(at("showing", quotes), "legs.pop()")
    s.catch(at("showing", quotes), "str(shy)")
    assert result(quotes.showing.remote(0))[1] == 0
    assert "runs no code in live traffic" in event(s, "bad_condition").detail


def test_sample_is_the_share_of_calls_that_are_watched(s):
    s.catch(SURCHARGE, "amount < 0", sample=0.25)
    s.catch("quote", returns=True, sample=0.25, pause=False, count=1000)
    result([quote.options(num_cpus=1).remote(order) for order in range(200)])
    # Each bound is over five standard deviations from 50.
    eventually(lambda: len(s.snapshots()) > 18)
    assert_no_stop(s)
    assert len(s.snapshots()) < 85


@pytest.mark.parametrize(
    "place, options, why",
    [
        ("quote", {"sample": 0}, "share of the calls"),
        ("quote", {"sample": 1.5}, "share of the calls"),
        ("quote", {"sample": float("nan")}, "share of the calls"),
        ("quote", {"raises": True, "returns": True}, "only one of"),
        ("quotes.py:3", {"returns": True}, "only one of"),
        ("quotes.py:0", {}, "FILE:LINE"),
    ],
)
def test_a_bad_catch_is_refused(s, place, options, why):
    with pytest.raises(ValueError, match=why):
        s.catch(place, **options)
    assert s.catches() == []


def test_a_line_that_no_task_has_is_reported(s):
    s.catch("qoutes.py:3")
    assert "no node has run the code at qoutes.py:3" in event(s, "breakpoint_unmatched").detail


@pytest.mark.parametrize("returns", [False, True])
def test_a_caught_task_can_be_cancelled(s, returns):
    s.catch("quote" if returns else SURCHARGE, returns=returns)
    ref = basket.remote(7)
    stop = s.wait(PATIENCE)
    hopstep.cancel(ref)
    event(s, "cancel_waits")
    stop.resume()
    with pytest.raises(TaskCancelledError):
        result(ref)
    assert result([basket.remote(order) for order in ORDERS]) == TOTALS


@pytest.mark.parametrize("ending", ["removed", "closed"])
def test_an_ended_catch_leaves_nothing_in_a_running_task(s, gate, ending):
    catch = s.catch(SURCHARGE)
    ref = quotes.outlasts_catch.remote(gate)
    eventually(gate.exists)
    catch.remove() if ending == "removed" else s.close()
    assert result(ref) == 2800


DEBUGGER = f"""
import time
from hopstep.debug import Session
s = Session()
s.catch({SURCHARGE!r})
s.catch("quote", returns=True, pause=False)
print("set", flush=True)
time.sleep(100)
"""


def test_a_dead_debugger_leaves_nothing_behind(make_cluster, gate):
    cluster = make_cluster(2)
    command = [sys.executable, "-c", DEBUGGER]
    with subprocess.Popen(command, stdout=subprocess.PIPE, env=environment(cluster)) as debugger:
        assert debugger.stdout.readline() == b"set\n"
        ref = quotes.outlasts_catch.remote(gate)
        eventually(gate.exists)
        debugger.kill()
    assert result([basket.remote(order) for order in ORDERS]) == TOTALS
    assert hopstep.get(ref, timeout=20 + PATIENCE) == 2800
    eventually(lambda: not any(result([quotes.watched.remote() for _ in range(20)])))


def test_a_caught_task_whose_machine_is_lost_is_retried(make_cluster):
    cluster = make_cluster(3)
    with Session() as s:
        s.catch("quote", returns=True)
        ref = quote.options(node="n2").remote(7)
        assert s.wait(PATIENCE).node == "n2"
        cluster.kill("n2")
        event(s, "machine_lost")
        assert result(ref).total == 2800

"""An expression gives what the task's own code would, or an error."""

import contextvars
import datetime
import decimal
import os
import subprocess
import tempfile
import threading

import pytest
from debugging import result

import hopstep
from hopstep.debug import EvaluationError
from support import PATIENCE, location_of, stop_in

CURRENCY = contextvars.ContextVar("currency", default="NOK")
DESK = threading.local()
rebate = 99


@hopstep.remote
def fare():
    pass


@hopstep.remote
def rounds_up(amount):
    with decimal.localcontext(rounding=decimal.ROUND_HALF_UP):
        hopstep.get(fare.remote())  # @rounds
        return round(amount, 2)


@pytest.mark.parametrize(("place", "frame"), [(location_of(__file__, "rounds"), 0), ("fare", 1)])
def test_an_expression_rounds_as_its_task_does(s, place, frame):
    ref, stop = stop_in(s, place, rounds_up, decimal.Decimal("10.345"))
    for in_place_or_in_a_copy in ("round(amount, 2)", "(lambda: round(amount, 2))()"):
        assert stop.eval(in_place_or_in_a_copy, frame) == "Decimal('10.35')"
    stop.resume()
    assert result(ref) == decimal.Decimal("10.35")


@hopstep.remote
def in_euros():
    token, DESK.name = CURRENCY.set("EUR"), "sea"
    hopstep.get(fare.remote())
    found = CURRENCY.get(), vars(DESK).pop("name")
    CURRENCY.reset(token)
    return found


@hopstep.remote
async def awaits_in_euros():
    CURRENCY.set("EUR")
    DESK.name = "sea"
    await fare.remote()
    return CURRENCY.get(), vars(DESK).pop("name")


@pytest.mark.parametrize("parent", [in_euros, awaits_in_euros], ids=["blocked", "awaiting"])
def test_a_live_frame_has_its_context_variables_and_thread_locals(s, parent):
    ref, stop = stop_in(s, "fare", parent)
    assert stop.eval("CURRENCY.get(), DESK.name", 1) == "('EUR', 'sea')"
    assert stop.eval("DESK.name", 1) == "'sea'"
    stop.resume()
    assert result(ref) == ("EUR", "sea")


@hopstep.remote
def has_a_thread():
    done = threading.Event()
    (thread := threading.Thread(target=done.wait, name="refresher")).start()
    done.set()  # @thread


def test_a_running_thread_is_shown_as_alive(s):
    _, stop = stop_in(s, location_of(__file__, "thread"), has_a_thread)
    assert stop.eval("thread.is_alive(), thread in threading.enumerate()") == "(True, True)"
    assert "refresher, started" in stop.locals()["thread"]


@hopstep.remote
def has_children():
    with (
        subprocess.Popen(["cat"], stdin=subprocess.PIPE) as running,
        subprocess.Popen(["true"]) as ended,
    ):
        os.waitid(os.P_PID, ended.pid, os.WEXITED | os.WNOWAIT)
        return running.poll(), ended.poll()  # @children


def test_a_subprocess_that_has_ended_is_not_shown_as_running(s):
    ref, stop = stop_in(s, location_of(__file__, "children"), has_children)
    assert stop.eval("running.poll()") == "None"
    with pytest.raises(EvaluationError, match="has ended"):
        stop.eval("ended.poll()")
    stop.resume()
    assert result(ref) == (None, 0)


@hopstep.remote
def writes():
    with tempfile.TemporaryFile(buffering=0) as file:
        size = file.write(b"rows")
        return size  # @written


def test_a_written_file_has_its_size(s):
    _, stop = stop_in(s, location_of(__file__, "written"), writes)
    assert stop.eval("os.fstat(file.fileno()).st_size") == "4"
    with pytest.raises(EvaluationError):
        stop.eval("file.write(b'more')")


@hopstep.remote
def hides_a_global():
    rebate = 5  # @unbound
    return rebate


@hopstep.remote
def hides_no_global():
    return [-rebate for rebate in range(2)]  # @global


@pytest.mark.parametrize("expression", ["rebate", "(lambda: rebate)()"])
def test_an_unbound_variable_is_not_the_global_of_its_name(s, expression):
    _, stop = stop_in(s, location_of(__file__, "unbound"), hides_a_global)
    with pytest.raises(EvaluationError, match="rebate"):
        stop.eval(expression)
    _, stop = stop_in(s, location_of(__file__, "global"), hides_no_global)
    assert stop.eval(expression) == "99"


@hopstep.remote
def holds_a_time():
    ref = hopstep.put(datetime.datetime(2026, 3, 4, 5, 6, 7, 800, datetime.UTC))
    return [ref]  # @time


def test_a_described_time_has_its_fraction_and_zone(s):
    _, stop = stop_in(s, location_of(__file__, "time"), holds_a_time)
    assert stop.describe("ref").value.startswith("datetime(2026, 3, 4, 5, 6, 7, 800, tzinfo=")


def test_locals_in_an_expression_has_only_the_frames_variables(s):
    @hopstep.remote
    def fare(km):
        return km

    s.break_at("fare")
    with s.marking():
        ref = fare.remote(5)
    assert s.wait(PATIENCE).eval("locals()") == "{'km': 5}"

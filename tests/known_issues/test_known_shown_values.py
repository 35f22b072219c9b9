"""Open bugs: a stop, a catch or a snapshot shows what the task does not have."""

import contextvars
import decimal
import functools
import threading

import pydantic
import pytest
from open_bugs import expect, known, new_session, outcome, result

import hopstep
from hopstep.exceptions import TaskTimeoutError
from support import PATIENCE, eventually, location_of, run_hopstep, stop_in

pytestmark = pytest.mark.debugger

CURRENCY = contextvars.ContextVar("currency", default="NOK")


def with_tariff(function):
    @functools.wraps(function)
    def wrapper(*args):
        return function("night", *args)

    return wrapper


@hopstep.remote
@with_tariff
def decorated_fare(tariff, km):
    pass


@hopstep.remote
def fare_with_extras(km, rebate=0, **extras):
    pass


class Parcel(pydantic.BaseModel, extra="allow"):
    kg: int


@hopstep.remote
def fare_of_parcel(parcel):
    pass


@hopstep.remote
def rounds_up(amount):
    with decimal.localcontext(rounding=decimal.ROUND_HALF_UP):
        return round(amount, 2)  # @rounds


@hopstep.remote
def sets_a_currency():
    CURRENCY.set("EUR")
    hopstep.get(fare_with_extras.remote(1))


@hopstep.remote
def has_a_thread():
    done = threading.Event()
    (thread := threading.Thread(target=done.wait)).start()
    done.set()  # @thread


@hopstep.remote(timeout=2, max_retries=0)
def sums(count):
    total = 0
    for km in range(count):
        total += km  # @sums
    return "done"


def snapshot_of(function, *args, **kwargs):
    with new_session() as s:
        s.catch(function.__name__, pause=False)
        result(function.remote(*args, **kwargs))
        return eventually(s.snapshots, PATIENCE)[0].locals()


def shown_at(location, expression, function, *args, frame=0):
    from hopstep.debug import EvaluationError

    with new_session() as s:
        ref, stop = stop_in(s, location, function, *args)
        shown = outcome(lambda: stop.eval(expression, frame), EvaluationError)
    result(ref)
    return shown


@known("the outer call's arguments are bound to the inner function")
def test_a_catch_binds_the_arguments_of_a_decorated_function(cluster):
    expect(snapshot_of(decorated_fare, 900).get("tariff"), "'night'", None)


@known("every keyword is put among the extras")
def test_a_catch_keeps_named_keywords_out_of_the_extras(cluster):
    expect(snapshot_of(fare_with_extras, 1, rebate=5)["extras"], "{}")


@known("only declared fields are read")
def test_a_snapshot_has_a_models_extra_fields(cluster):
    parcel = Parcel(kg=7, coupon="free")
    expect(snapshot_of(fare_of_parcel, parcel)["parcel"], repr(parcel))


@known("an expression has the context of the tracer's thread", always=False)
def test_an_expression_rounds_as_its_task_does(cluster):
    place, amount = location_of(__file__, "rounds"), decimal.Decimal("10.345")
    expect(shown_at(place, "round(amount, 2)", rounds_up, amount), "Decimal('10.35')")


@known("a live frame is copied from a thread of the tracer's", always=False)
def test_a_live_frame_has_its_context_variables(cluster):
    shown = shown_at("fare_with_extras", "CURRENCY.get()", sets_a_currency, frame=1)
    expect(shown, "'EUR'", "EvaluationError")


@known("an expression runs in a fork, where other threads have ended")
def test_a_running_thread_is_shown_as_alive(cluster):
    shown = shown_at(location_of(__file__, "thread"), "thread.is_alive()", has_a_thread)
    expect(shown, "True", "EvaluationError")


@known("the time that a catch takes to test a line counts towards timeouts", always=False)
def test_a_catch_that_never_matches_times_no_task_out(make_cluster):
    make_cluster(1)
    with new_session() as s:
        s.catch(location_of(__file__, "sums"), "total < 0 or km < 0", pause=False)
        expect(outcome(lambda: result(sums.remote(3_000_000)), TaskTimeoutError), "done")


TWO_FRAMES = """
    import hopstep

    def toll(km):
        fee = 2 * km
        return fee

    @hopstep.remote
    def route(km):
        total = toll(km)
        return total

    hopstep.get(route.remote(5))
"""


@known("`next`, `into` and `follow` all start from the innermost frame")
def test_a_step_starts_from_the_selected_frame(shared_cluster, write_script):
    script, typed = write_script(TWO_FRAMES), "break toll\ncontinue\nup\nnext\np total\ncontinue\n"
    done = run_hopstep("debug", script, input=typed, cluster=shared_cluster, check=False)
    expect("10" in done.stdout.splitlines(), True)

"""Where CPython or the kernel could let an expression reach the job, or give a wrong answer."""

import random
import warnings
from concurrent.futures import ThreadPoolExecutor

import bystanders
import pytest
from tracing import stop_at

import hopstep
from hopstep.debug import EvaluationError


def answer(stop, expression):
    """The repr, or the type of the error."""
    try:
        return stop.eval(expression)
    except EvaluationError as error:
        return str(error).partition(":")[0]


def test_an_expression_cannot_drain_a_named_pipe(session, tmp_path):
    stop, ref = stop_at(session, "pipe", bystanders.reads_pipe, str(tmp_path / "pipe"))
    for expression in ["open(path).read(1)", "os.read(os.open(path, os.O_RDONLY), 5)"]:
        with pytest.raises(EvaluationError, match=r"PermissionError: .* pipe or a device"):
            stop.eval(expression)
    stop.resume()
    assert hopstep.get(ref, timeout=20) == b"order"


def test_reading_an_expression_gives_the_job_no_warning(session):
    stop, ref = stop_at(session, "warnings", bystanders.records_warnings)
    assert stop.eval(r"'\d'") == repr(r"\d")
    stop.resume()
    assert hopstep.get(ref, timeout=20) == ("X", [], True)


@pytest.mark.parametrize("link", ["+x", ".x", "()", "**x", " if x else x"])
def test_the_longest_expression_cannot_overflow_the_jobs_stack(session, link):
    stop, ref = stop_at(session, "recurses", bystanders.recurses_freely)
    for length in [2000, 65_000]:
        answer(stop, "x" + link * (length // len(link)))
    stop.resume()
    assert hopstep.get(ref, timeout=20) == (1, 1)


def test_an_expression_draws_what_the_task_will(session):
    stop, ref = stop_at(session, "draws", bystanders.draws)
    foreseen = stop.eval("random.random()")
    stop.resume()
    assert foreseen == repr(hopstep.get(ref, timeout=20))


def test_a_lock_that_another_thread_held_at_the_fork_does_not_stop_an_expression(session):
    stop, _ = stop_at(session, "briefly", bystanders.locks_until_forked)
    assert stop.eval("repr(guarded)") == "'Guarded()'"


def test_a_lock_that_stays_held_hides_no_other_value(session):
    stop, _ = stop_at(session, "locked", bystanders.keeps_a_lock)
    shown = stop.locals()
    assert "takes too long" in shown["held"] and shown["free"] == "Guarded()"


def test_expressions_are_answered_while_the_worker_allocates_for_others(session):
    stop, _ = stop_at(session, "plain", bystanders.plain_data)
    with ThreadPoolExecutor() as pool:
        forked = pool.submit(lambda: {stop.eval("next(iter(span))") for _ in range(150)})
        while not forked.done():
            assert stop.eval("number" + " " * 3000) == "7"
    assert forked.result() == {"0"}


NAMES = bystanders.plain_data.__wrapped__()
ATOMS = [*NAMES, "0", "1", "-1", "2.0", "'km'", "True"]
OPERATORS = "+ - / // & | == != < <= > >= and or in"
FORMS = [
    *(f"{{}} {operator} {{}}" for operator in OPERATORS.split()),
    *[
        "({} not in {})",
        "({} < {} <= {})",
        "({} is None)",
        "(not {})",
        "-{}",
        "{}[{}]",
        "({}).real",
    ],
    *["({}, {})", "[{}]", "len({})", "abs({})", "table.get({}, {})", "({}).lower()"],
    *["text.startswith({})", "number % {}", "real * {}", "({}", "missing({})"],
]


def random_expression(dice, depth):
    if depth == 0 or dice.random() < 0.3:
        return dice.choice(ATOMS)
    return dice.choice(FORMS).format(*(random_expression(dice, depth - 1) for _ in range(3)))


def test_random_expressions_mean_what_they_do_to_python(session):
    stop, _ = stop_at(session, "plain", bystanders.plain_data)
    dice = random.Random(1)
    for expression in (random_expression(dice, 3) for _ in range(500)):
        try:
            with warnings.catch_warnings(action="ignore"):
                expected = repr(eval(expression, dict(NAMES)))
        except Exception as error:
            expected = type(error).__name__
        assert answer(stop, expression) == expected, expression

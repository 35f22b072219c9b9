"""With `pause=False`, a catch keeps a task's frames and lets it go on."""

import pytest
import quotes
from debugging import at, event, kinds, line, result
from quotes import basket, quote, total_of

import hopstep
from support import eventually


def kept(session, count=1):
    eventually(lambda: len(session.snapshots()) >= count, what="snapshots")
    return session.snapshots()


def test_a_line_is_kept_with_its_callers_and_no_job_is_attached(s):
    s.break_at(at("quoted", quotes))
    catch = s.catch(at("surcharge", quotes), "amount > base", pause=False)
    job = hopstep.submit(quote.options(node="n1"), 7)
    assert job.result().total == 2800
    [it] = kept(s)
    assert (it.catch_id, it.job_id, it.task_id, it.node) == (catch.id, job.id, job.id, "n1")
    assert (it.function, it.line) == ("surcharge", line("surcharge", quotes))
    assert it.file.endswith("quotes.py")
    assert it.locals() == {"base": "700", "amount": "2100"}
    assert [(frame.function, frame.line) for frame in it.backtrace()[1:]] == [
        ("quote", line("extra", quotes))
    ]
    assert it.locals(1) == {"order": "7", "base": "700"}
    with pytest.raises(ValueError, match="no frame 2"):
        it.locals(2)
    assert event(s, "snapshot").task_id == it.task_id
    assert s.stops() == s.catches() == [] and "attached" not in kinds(s)


def test_a_start_a_result_and_a_failure_are_kept(s):
    s.catch("quote", pause=False)
    s.catch("quote", returns=True, pause=False)
    s.catch("failing", raises=True, pause=False)
    assert result(basket.remote(7)) == 2800
    with pytest.raises(LookupError):
        result(quotes.failing.remote(3))
    start, end, failure = sorted(kept(s, 3), key=lambda it: it.catch_id)
    assert (start.line, start.locals()) == (line("base", quotes), {"order": "7"})
    assert (end.line, end.locals()["__return__"]) == (line("quoted", quotes), "Quote(total=2800)")
    assert failure.line == line("failing", quotes)
    assert failure.locals()["__exception__"] == "LookupError('no lane for 3')"


def test_values_are_shown_as_they_were_by_their_own_reprs_which_change_nothing(s):
    s.catch(at("showing", quotes), pause=False)
    assert result(quotes.showing.remote(0))[1] == 0
    variables = kept(s)[0].locals()
    assert (variables["shy"], variables["legs"]) == ("<Shy 0>", "[1]")
    assert "hunter2" not in str(variables)


def test_nobody_waits_for_a_slow_repr(s):
    s.catch(at("showing", quotes), pause=False, count=3)
    # Two variables are given 0.4 s each.
    assert min(result(quotes.showing.remote(60))[0] for _ in range(3)) < 0.4
    for it in kept(s, 3):
        assert it.locals()["legs"] == "[1]" and it.locals()["shy"].startswith("<Shy object")


def test_a_snapshot_outlives_a_worker_that_ends_before_its_reprs(s):
    @hopstep.remote(max_retries=0)
    def doomed(shy, order):
        import os

        os._exit(1)

    s.catch("doomed", pause=False)
    with pytest.raises(hopstep.exceptions.WorkerCrashedError):
        result(doomed.remote(quotes.Shy(60), 7))
    assert kept(s)[0].locals() == {"shy": "<Shy object>", "order": "7"}


def test_exactly_count_are_kept_out_of_a_crowd(s):
    s.catch("quote", returns=True, pause=False, count=5)
    answers = result([quote.options(num_cpus=1).remote(order) for order in range(2000)])
    assert [it.total for it in answers] == [total_of(order) for order in range(2000)]
    eventually(lambda: not s.catches())
    assert len({it.task_id for it in s.snapshots()}) == len(s.snapshots()) == 5
    for variables in (it.locals() for it in s.snapshots()):
        assert variables["__return__"] == f"Quote(total={total_of(int(variables['order']))})"


def test_a_huge_value_is_cut_short(s):
    @hopstep.remote
    def counted(items):
        return len(items)

    s.catch("counted", pause=False)
    assert result(counted.remote(list(range(10**6)))) == 10**6
    shown = kept(s)[0].locals()["items"]
    assert len(shown) < 2000 and shown.endswith("(length 1000000)")

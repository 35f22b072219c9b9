"""A ref that a module keeps gives no task the cancel or the deadline of another."""

import functools
import os

import pytest
from open_bugs import expect, known, outcome, result

import hopstep
from hopstep.exceptions import DeadlineExceededError, TaskCancelledError
from support import PATIENCE
from traces import lines, note, until

# Time for two calls to get the ref.
DEADLINE = 10


@hopstep.remote(node="n2")
def load_rate(folder):
    until((folder / "go").exists)
    return 120


@functools.cache
def kept_rate(folder):
    return load_rate.remote(folder)


@hopstep.remote(node="n1")
def price(folder, waits):
    rate = kept_rate(folder)
    note(folder / "callers", os.getpid())
    return hopstep.get(rate) if waits else None


@hopstep.remote(node="n0")
def branch(folder):
    hopstep.get(price.remote(folder, False))
    note(folder / "priced")
    until((folder / "go").exists)


@hopstep.remote(node="n0")
def route(folder, way):
    first = branch.options(**{"deadline": DEADLINE} if way == "deadline" else {}).remote(folder)
    until((folder / "priced").exists)
    second = price.remote(folder, True)
    until(lambda: len(lines(folder / "callers")) > 1)
    if way == "cancel":
        hopstep.cancel(first)
    hopstep.wait([first])
    # It ends, or is retried.
    until(lambda: hopstep.wait([second], timeout=0)[0] or len(lines(folder / "callers")) > 2)
    note(folder / "go")
    return hopstep.get(second)


def had_one_process(folder):
    first, second, *_ = lines(folder / "callers")
    return first == second


@functools.cache
def kept_rate_with_deadline(folder):
    return load_rate.options(deadline=3600).remote(folder)


@hopstep.remote(node="n1")
def price_in_time(folder, waits):
    rate = kept_rate_with_deadline(folder)
    return hopstep.get(rate) if waits else rate


@known("a kept ref that has a deadline of its own gives its readers any deadline's error")
def test_a_jobs_deadline_spares_a_kept_ref_that_has_a_later_one(make_cluster, tmp_path):
    make_cluster()
    rate = result(price_in_time.options(deadline=DEADLINE).remote(tmp_path, False))
    second = price_in_time.remote(tmp_path, True)
    assert hopstep.wait([rate], timeout=PATIENCE)[0]
    note(tmp_path / "go")
    expect(outcome(lambda: result(second), DeadlineExceededError), 120)


@known(
    "a kept ref's owner is not told which ancestor has ended, so readers in its job share that end"
)
@pytest.mark.parametrize("way", ["cancel", "deadline"])
def test_a_branchs_end_spares_another_that_has_its_kept_ref(make_cluster, tmp_path, way):
    make_cluster()
    answer = route.remote(tmp_path, way)
    got = outcome(lambda: result(answer), TaskCancelledError, DeadlineExceededError)
    assert had_one_process(tmp_path)
    expect(got, 120)

"""A task that is given a ref gets its deadline's error, though its parent has ended."""

import threading
import time

import pytest

import hopstep
from hopstep.exceptions import DeadlineExceededError
from support import PATIENCE, eventually
from traces import lines, note, until


@hopstep.remote(node="n1")
def slow_quote():
    threading.Event().wait(PATIENCE)


@hopstep.remote(node="n1", deadline=10)
def ask():
    return [slow_quote.remote()]


@hopstep.remote(node="n1")
def book(folder, quotes):
    note(folder / "began")
    try:
        price = hopstep.get(quotes[0])
    except DeadlineExceededError:
        price = "list price"
    note(folder / "booked", price)
    return price


@hopstep.remote(node="n1")
def order(folder, is_returned):
    booking = book.remote(folder, hopstep.get(ask.remote()))
    return booking if is_returned else "accepted"


@pytest.mark.parametrize("is_returned", [False, True])
def test_a_task_catches_the_deadline_of_a_given_ref(make_cluster, tmp_path, is_returned):
    make_cluster(2, 4, node="n0")
    _booking = hopstep.get(order.remote(tmp_path, is_returned), timeout=PATIENCE)
    assert eventually(lambda: lines(tmp_path / "booked"), PATIENCE, "the booking") == ["list price"]
    assert len(lines(tmp_path / "began")) == 1


@hopstep.remote(node="n0", num_cpus=0)
def await_file(path):
    until(path.exists)


@hopstep.remote(node="n1", deadline=10)
def ask_within(folder, options):
    return [await_file.options(**options).remote(folder / "never")]


@hopstep.remote(node="n1")
def book_if_approved(folder, quotes, _approval):
    try:
        hopstep.get(quotes[0])
    except DeadlineExceededError:
        note(folder / "booked", "list price")
    finally:
        note(folder / "ended")


@hopstep.remote(node="n1")
def order_with_approval(folder, options):
    quotes = hopstep.get(ask_within.remote(folder, options))
    book_if_approved.remote(folder, quotes, await_file.remote(folder / "approved"))


@hopstep.remote(node="n1")
def other_job():
    time.sleep(0.3)


def book_after_other_jobs(folder, **options):
    # With all in reach from the start, they have one state, and so the same processes.
    hopstep.put((order_with_approval, other_job))
    hopstep.get(order_with_approval.remote(folder, options), timeout=PATIENCE)
    hopstep.get([other_job.remote() for _ in range(4)], timeout=PATIENCE)
    note(folder / "approved")
    until(lambda: lines(folder / "ended"), PATIENCE)
    return lines(folder / "booked")


def test_another_jobs_turn_spares_the_reader_of_a_ref_with_its_own_deadline(make_cluster, tmp_path):
    make_cluster(2, 2, node="n0")
    assert book_after_other_jobs(tmp_path, deadline=3600) == ["list price"]


def test_another_jobs_turn_spares_the_reader_of_a_late_ref(make_cluster, tmp_path):
    make_cluster(2, 2, node="n0")
    assert book_after_other_jobs(tmp_path) == ["list price"]

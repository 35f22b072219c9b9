"""A key is never bound to an error that came of a passing condition."""

import os
import time

import pytest

import hopstep
from hopstep.exceptions import (
    DeadlineExceededError,
    ObjectLostError,
    TaskTimeoutError,
    WorkerCrashedError,
)
from support import PATIENCE, eventually
from support.by_hand import NodesByHand
from traces import lines, note

# No starved machine takes this long to start a task.
AMPLE = 6


@hopstep.remote(max_retries=0)
def hang(folder):
    note(folder / "began")
    time.sleep(600)


@hopstep.remote(max_retries=0)
def crash(_):
    os._exit(1)


@hopstep.remote
def book(price):
    return hopstep.get(price) if isinstance(price, list) else price


def assert_key_is_free():
    assert hopstep.submit(book, 5040, key="order").result(PATIENCE) == 5040


@pytest.mark.parametrize("wrap", [lambda ref: ref, lambda ref: [ref]], ids=["plain", "in a list"])
def test_a_late_submitter_leaves_its_key_free(make_cluster, tmp_path, wrap):
    @hopstep.remote(deadline=AMPLE)
    def request():
        try:
            note(tmp_path / "got", hopstep.submit(book, wrap(hang.remote(tmp_path)), key="order"))
        except DeadlineExceededError:
            note(tmp_path / "got", "late")

    make_cluster(1, 2)
    request.remote()
    assert eventually(lambda: lines(tmp_path / "got"), PATIENCE) == ["late"]
    assert_key_is_free()


@pytest.mark.parametrize(
    ("function", "options", "error"),
    [
        (hang, {"deadline": 0.2}, DeadlineExceededError),
        (hang, {"timeout": 0.2}, TaskTimeoutError),
        (crash, {}, WorkerCrashedError),
    ],
)
def test_an_argument_that_the_cluster_has_failed_leaves_the_key_free(
    make_cluster, tmp_path, function, options, error
):
    make_cluster(1, 2)
    with pytest.raises(error):
        hopstep.submit(book, function.options(**options).remote(tmp_path), key="order")
    assert_key_is_free()


@pytest.mark.parametrize("error", [WorkerCrashedError, LookupError], ids=["passed on", "wrapped"])
def test_a_crash_below_an_argument_leaves_the_key_free(make_cluster, error):
    @hopstep.remote
    def price():
        try:
            return hopstep.get(crash.remote(None))
        except WorkerCrashedError as crashed:
            if error is WorkerCrashedError:
                raise
            raise error("no price") from crashed

    make_cluster(1, 2)
    taxed = hopstep.remote(lambda: hopstep.get(price.remote()) * 1.2)
    for argument in (price, taxed):
        with pytest.raises(error):
            hopstep.submit(book, argument.remote(), key="order")
    assert_key_is_free()


def test_an_arguments_own_exception_is_the_jobs_result(make_cluster):
    make_cluster(1, 2)
    job = hopstep.submit(book, hopstep.remote(lambda: 1 / 0).remote(), key="order")
    with pytest.raises(ZeroDivisionError):
        job.result(PATIENCE)


def test_an_error_that_disowns_the_clusters_is_the_jobs_result(make_cluster):
    @hopstep.remote
    def price():
        try:
            return hopstep.get(hopstep.remote(time.sleep).remote(600), timeout=0.01)
        except TimeoutError:
            raise LookupError("no price") from None

    make_cluster(1, 2)
    job = hopstep.submit(book, price.remote(), key="order")
    with pytest.raises(LookupError):
        job.result(PATIENCE)


def test_a_key_gives_its_job_though_a_new_argument_has_crashed(make_cluster, tmp_path):
    def again(key):
        return hopstep.submit(book, crash.remote(None), key=key).id

    make_cluster(1, 3)
    done, running = hopstep.submit(book, 5040, key="a"), hopstep.submit(hang, tmp_path, key="b")
    assert done.result(PATIENCE) == 5040
    assert [again("a"), again("b")] == [done.id, running.id]
    assert hopstep.get(hopstep.remote(again).remote("a"), timeout=PATIENCE) == done.id


def test_a_late_job_that_runs_on_does_not_spoil_the_next_with_its_key(tmp_path):
    def has_expired():
        with pytest.raises((DeadlineExceededError, ObjectLostError)) as raised:
            hopstep.job(first.id).result(PATIENCE)
        return raised.type is ObjectLostError

    with NodesByHand(tmp_path, "n0") as nodes:
        nodes.start("n0", "--retention", "2s", "--workers", 2)
        hopstep.init(nodes.file)
        try:
            first = hopstep.submit(hang.options(deadline=AMPLE), tmp_path, key="order")
            eventually(has_expired, PATIENCE)
            assert lines(tmp_path / "began")
            assert_key_is_free()
        finally:
            hopstep.shutdown()

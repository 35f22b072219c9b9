"""An open bug in what a key is bound to."""

import os

from open_bugs import expect, known, outcome

import hopstep
from hopstep.exceptions import WorkerCrashedError
from support import PATIENCE


@known("an error that a task lets pass is that task's own exception, which `submit` stores")
def test_a_crash_below_an_argument_leaves_the_key_free(make_cluster):
    make_cluster(1, 2)
    book, crash = hopstep.remote(lambda price: price), hopstep.remote(lambda: os._exit(1))
    price = hopstep.remote(lambda: hopstep.get(crash.remote()))

    def order(price):
        return outcome(
            lambda: hopstep.submit(book, price, key="order").result(PATIENCE), WorkerCrashedError
        )

    assert order(price.remote()) == "WorkerCrashedError"
    expect(order(5040), 5040)


@known("`submit` raises an argument's error before it asks whether the key has a job")
def test_a_key_gives_its_job_though_a_new_argument_has_crashed(make_cluster):
    make_cluster(1, 2)
    book, crash = hopstep.remote(lambda price: price), hopstep.remote(lambda: os._exit(1))
    job = hopstep.submit(book, 5040, key="order").id
    again = outcome(
        lambda: hopstep.submit(book, crash.remote(), key="order").id, WorkerCrashedError
    )
    expect(again, job)

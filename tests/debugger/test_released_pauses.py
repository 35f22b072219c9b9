"""Whichever way a shared actor's calls have come to wait for a pause, that pause is released."""

import pytest
from debugging import event, kinds, result

import hopstep
from support import PATIENCE


@hopstep.remote
def quote(km):
    return km * 2


@hopstep.remote
def add_one(value):
    return value + 1


@hopstep.remote
def hand_on(km):
    return [quote.remote(km)]


@hopstep.remote
class Desk:
    def echo(self, value):
        return value

    def collect(self, job_id):
        return hopstep.job(job_id).result()

    def submit(self, box):
        return hopstep.submit(add_one, box[0]).result()


@pytest.fixture
def desk(s):
    desk = Desk.remote()
    result(desk.echo.remote(0))
    s.catch("quote")
    return desk


def test_an_actor_that_waits_for_a_paused_saved_job_releases_it(s, desk):
    job = hopstep.submit(quote, 21)
    s.wait(PATIENCE)
    collected = desk.collect.remote(job.id)
    event(s, "shared_actor")
    assert result(collected) == 42


def test_an_actor_releases_a_paused_task_in_a_saved_jobs_result(s, desk):
    job = hopstep.submit(hand_on, 21)
    s.wait(PATIENCE)
    collected = desk.collect.remote(job.id)
    event(s, "shared_actor")
    assert result(result(collected)[0]) == 42


def test_an_actor_that_submits_a_paused_ref_releases_it(s, desk):
    ref = quote.remote(21)
    s.wait(PATIENCE)
    submitted = desk.submit.remote([ref])
    event(s, "shared_actor")
    assert result(submitted) == 43


def test_a_clients_later_call_releases_a_paused_argument(s, desk):
    ref = quote.remote(21)
    stop = s.wait(PATIENCE)
    first = desk.echo.remote(ref)
    assert stop.eval("km") == "21"
    assert "shared_actor" not in kinds(s)
    second = desk.echo.remote("next")
    event(s, "shared_actor")
    assert result([first, second]) == [42, "next"]

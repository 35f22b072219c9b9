"""Whichever way a shared actor's calls have come to wait for a pause, that pause is released."""

import time

import pytest
from debugging import event, kinds, result

import hopstep
from hopstep.util.queue import Queue
from support import PATIENCE, eventually, stop_in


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

    def read(self, box):
        return hopstep.get(box[0])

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


def here():
    pass


def is_first(path):
    with path.open("a") as file:
        return file.write("x") == file.tell()


@hopstep.remote
def leaf(folder, stamp=0, queue=None):
    if is_first(folder / "leaf"):
        here()
    if queue is not None:
        queue.put(42)
    return 42


@hopstep.remote(retry_exceptions=True)
def fails_once(folder, way):
    attempt = hopstep.current().attempt
    child = hopstep.submit(leaf, folder) if way == "twin job" else leaf.remote(folder, attempt)
    if is_first(folder / "parent"):
        eventually((folder / "paused").exists, PATIENCE)
        raise ConnectionError
    return child.result() if way == "twin job" else hopstep.get(child)


@hopstep.remote
def order(folder, way):
    if way == "poll":
        ref = leaf.remote(folder)
        while not hopstep.wait([ref], timeout=0)[0]:
            time.sleep(0.02)
        return hopstep.get(ref)
    if way == "queue":
        queue = Queue()
        leaf.remote(folder, 0, queue)
        return queue.get()
    if way == "old job":
        job = fails_once.options(max_retries=0), folder, way
        with pytest.raises(ConnectionError):
            hopstep.submit(*job, key=folder.name).result()
        (folder / "failed").touch()
        return hopstep.submit(*job, key=folder.name, if_failed="retry").result()
    return hopstep.get(fails_once.remote(folder, way))


@pytest.mark.parametrize("way", ["poll", "queue", "twin", "twin job", "old job"])
def test_a_release_follows_any_kind_of_wait(s, desk, tmp_path, way):
    ref, _ = stop_in(s, "here", order, tmp_path, way)
    (tmp_path / "paused").touch()
    if way.startswith("twin"):
        event(s, "relaunched")
    elif way == "old job":
        eventually((tmp_path / "failed").exists, PATIENCE)
    assert result([desk.read.remote([ref]), desk.echo.remote(1)]) == [42, 1]
    event(s, "shared_actor")

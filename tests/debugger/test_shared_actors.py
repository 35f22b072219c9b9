"""An actor that others use never stops, and no unmarked call waits on a pause."""

import json
import time

import pytest

import hopstep
from hopstep.debug import NotPaused, Session, SharedActor, TaskFinished
from hopstep.exceptions import ActorDiedError
from support import PATIENCE, eventually, location_of, run_hopstep
from support.sessions import launch, stop_in


@hopstep.remote
class Meter:
    def read(self, unit="kWh"):
        breakpoint()
        return 7


@hopstep.remote
def bill(meter):
    # The search goes on past its first second.
    reading, _ = meter.read.remote("MJ"), time.sleep(1.1)
    return hopstep.get(reading)


def test_into_a_method_says_why_not_and_the_call_runs(cluster):
    with Session() as session:
        meter = launch(session, Meter)
        assert hopstep.get(meter.read.remote()) == 7
        ref, stop = stop_in(session, "bill", bill, meter)
        with pytest.raises(SharedActor) as raised:
            stop.into(timeout=60)
        assert raised.value.candidates == []
        (snapshot,) = eventually(session.snapshots, PATIENCE)
        assert snapshot.locals()["unit"] == "'MJ'"
        stop.resume()
        assert hopstep.get(ref) == 7


@hopstep.remote
def toll(depth):
    return hopstep.get(toll.remote(depth - 1)) if depth else 3


@hopstep.remote
class Booth:
    def __init__(self, rate=1):
        self.rate = rate

    def charge(self, depth):
        return hopstep.get(toll.remote(depth))

    def price(self, axles):
        due = 6 // axles * self.rate
        return due + 1  # @due

    def read(self, refs):
        return hopstep.get(refs)

    def pass_on(self, refs):
        self.reader = toll.remote(refs[0])


def result(ref):
    """A timeout would stand still if the call waited on a pause."""
    eventually(lambda: hopstep.wait([ref], timeout=0)[0], PATIENCE)
    return hopstep.get(ref)


def assert_released(session, stop):
    eventually(lambda: not session.stops(), PATIENCE)
    assert "shared_actor" in [event.kind for event in session.events()]
    with pytest.raises(NotPaused):
        stop.resume()


@pytest.mark.parametrize("place", ["Booth.__init__", "charge", "toll"])
def test_anothers_first_call_releases_the_pause_for_good(cluster, place):
    with Session() as session:
        session.break_at(place)
        session.break_at("price")
        booth = launch(session, Booth)
        ref = launch(session, booth.charge, 2)
        stop = session.wait(PATIENCE)
        other = hopstep.remote(lambda booth: hopstep.get(booth.price.remote(2))).remote(booth)
        assert (result(other), result(ref)) == (4, 3)
        assert_released(session, stop)
        assert result(launch(session, booth.price, 3)) == 3


def test_another_sessions_call_shares_the_actor_too(cluster):
    with Session() as session, Session() as other:
        booth = launch(session, Booth)
        _, stop = stop_in(session, "price", booth.price, 2)
        other.break_at("price")
        assert result(launch(other, booth.price, 3)) == 3
        assert_released(session, stop)


def test_an_actor_that_reads_a_paused_tasks_ref_serves_others(cluster):
    booth = Booth.remote()
    with Session() as session:
        session.break_at("toll", "depth == 0")
        ref = launch(session, toll, 2)
        stop = session.wait(PATIENCE)
        own = launch(session, booth.read, [ref])
        assert result(booth.price.remote(2)) == 4
        assert result(own) == [3]
        assert_released(session, stop)


def test_an_actor_that_is_made_from_a_paused_tasks_result_serves_others(cluster):
    with Session() as session:
        ref, stop = stop_in(session, "toll", toll, 0)
        assert result(Booth.remote(ref).price.remote(2)) == 10
        assert_released(session, stop)


@pytest.mark.parametrize("method", ["price", "read", "pass_on"])
def test_a_follow_into_an_actors_work_says_why_not(cluster, method):
    booth = Booth.remote()
    with Session() as session:
        ref, stop = stop_in(session, "toll", toll, 0)
        call = launch(session, getattr(booth, method), ref if method == "price" else [ref])
        with pytest.raises(SharedActor):
            stop.follow(timeout=PATIENCE)
        result(call)
        if method == "price":
            (snapshot,) = eventually(session.snapshots, PATIENCE)
            assert (snapshot.task_id, snapshot.locals()["axles"]) == (hopstep.job(call).id, "3")


def test_catches_keep_snapshots_of_methods_and_their_tasks(cluster):
    booth = Booth.remote(5)
    with Session() as session:
        session.catch("Booth.price", "axles == 1 and self.rate == 5", pause=False)
        session.catch(location_of(__file__, "due"), "due == 15", pause=False)
        session.catch("price", "__return__ == 11", returns=True, pause=False)
        session.catch("price", raises=True, pause=False)
        session.catch("toll", pause=False)
        refs = [booth.price.remote(axles) for axles in (6, 1, 2, 3, 0)]
        assert result(booth.charge.remote(0)) == 3
        with pytest.raises(ZeroDivisionError):
            hopstep.get(refs)
        eventually(lambda: len(session.snapshots()) == 5, PATIENCE)
        axles = {it.task_id: it.locals().get("axles") for it in session.snapshots()}
        assert [axles.get(hopstep.job(ref).id) for ref in refs] == [None, "1", "2", "3", "0"]


@pytest.mark.parametrize("depth", [0, 1])
def test_a_catch_passes_over_the_tasks_that_a_method_launches(cluster, depth):
    booth = Booth.remote()
    with Session() as session:
        session.catch("toll", "depth == 0")
        assert hopstep.get(booth.charge.remote(depth), timeout=PATIENCE) == 3
        ref = toll.remote(0)
        assert session.wait(PATIENCE).job_id == hopstep.job(ref).id


def test_a_replay_starts_no_actor(cluster):
    @hopstep.remote
    class Unbuildable:
        def __init__(self):
            raise KeyError

    with pytest.raises(ActorDiedError):
        hopstep.get(Unbuildable.remote().__ray_ready__.remote())
    rows = json.loads(run_hopstep("failures", "--json", cluster=cluster).stdout)["failures"]
    task = next(row["task_id"] for row in rows if row["function"] == "Unbuildable")
    with Session() as session, pytest.raises(TaskFinished):
        session.replay(task)

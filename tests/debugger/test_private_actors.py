"""An actor that only a session's own work uses stops as a task does."""

import asyncio
import concurrent.futures
import os
import signal
import time

import pytest

import hopstep
from hopstep.debug import AmbiguousTarget, MachineLost, Session, TaskFinished
from hopstep.exceptions import ActorUnavailableError
from support import PATIENCE, eventually, is_running, line_of, location_of
from support.sessions import launch, stop_in


class Base:
    def __init__(self, total=0):
        self.total = total  # @init

    def pid(self):
        return os.getpid()

    def refuse(self, why):
        raise ValueError(why)

    def read(self, refs, timeout):
        return hopstep.get(refs, timeout=timeout)  # @read


@hopstep.remote
class Till(Base):
    def add(self, amount):
        self.total += amount
        return self.total

    def charge(self, km):
        ref = fare.remote(km)
        return hopstep.get(ref)

    def idle(self, gate):
        gate.with_suffix(".begun").touch()
        while not gate.exists():
            time.sleep(0.01)


@hopstep.remote
class AsyncTill(Base):
    async def add(self, amount):
        self.total += amount
        return self.total

    async def charge(self, km):
        ref = fare.remote(km)
        return await ref

    async def idle(self, gate):
        gate.with_suffix(".begun").touch()
        while not gate.exists():
            await asyncio.sleep(0.01)


KINDS = {"serial": Till, "threaded": Till.options(max_concurrency=3), "async": AsyncTill}


@hopstep.remote
def fare(km):
    return 2 * km


@hopstep.remote
def sell(till, amount):
    ref = till.add.remote(amount)
    return hopstep.get(ref)  # @sold


@hopstep.remote
def open_shop():
    till = Till.remote(5)
    refs = [till.add.remote(1), till.add.remote(2), till.add.remote(3)]  # @three
    return hopstep.get(refs)


@pytest.fixture
def session(cluster):
    with Session() as session:
        yield session


@pytest.fixture(params=KINDS)
def till(request, session):
    return launch(session, KINDS[request.param], 10)


def result(ref):
    return hopstep.get(ref, timeout=PATIENCE)


def outlasts(stop, refs):
    """Reads the refs with a timeout that is shorter than the pause."""
    with concurrent.futures.ThreadPoolExecutor() as pool:
        reader = pool.submit(hopstep.get, refs, timeout=5)
        concurrent.futures.wait([reader], 5.5)
        stop.resume()
        return reader.result()


def test_a_breakpoint_stops_in_the_call(session, till):
    ref, stop = stop_in(session, "add", till.add, 3)
    assert (stop.function, stop.task_id, stop.job_id) == ("add", *[hopstep.job(ref).id] * 2)
    assert stop.eval("self.total, amount") == "(10, 3)"
    stop = stop.next(PATIENCE)
    stop.eval("self.add(5)")
    assert stop.eval("self.total") == "13"
    stop.resume()
    assert result(ref) == 13


@pytest.mark.parametrize("way_out", ["follow", "finish"])
def test_into_a_method_and_out_to_its_reader(session, till, way_out):
    ref, caller = stop_in(session, "sell", sell, till, 4)
    stop = caller.into(timeout=PATIENCE)
    assert (stop.reason, stop.parent_id) == ("into", caller.task_id)
    assert [frame.function for frame in stop.backtrace()] == ["add", "sell"]
    assert stop.eval("amount", frame=1) == "4"
    stop = getattr(stop, way_out)(timeout=PATIENCE)
    assert (stop.task_id, stop.line) == (caller.task_id, line_of(__file__, "sold"))
    stop.resume()
    assert result(ref) == 14


def test_into_a_methods_task_and_back(session, till):
    ref, method = stop_in(session, "charge", till.charge, 4)
    stop = method.into(timeout=PATIENCE)
    assert [frame.function for frame in stop.backtrace()] == ["fare", "charge"]
    stop = stop.follow(timeout=PATIENCE)
    assert (stop.function, stop.task_id) == ("charge", method.task_id)
    stop.resume()
    assert result(ref) == 8


def test_follow_lands_in_the_method_that_takes_the_result(session, till):
    ref, stop = stop_in(session, "fare", fare, 4)
    total = launch(session, till.add, ref)
    stop = stop.follow(timeout=PATIENCE)
    assert (stop.task_id, stop.eval("amount")) == (hopstep.job(total).id, "8")
    stop.resume()
    assert result(total) == 18


def test_into_picks_one_of_several_calls_and_keeps_their_order(session):
    ref, stop = stop_in(session, location_of(__file__, "three"), open_shop)
    with pytest.raises(AmbiguousTarget) as raised:
        stop.into(timeout=PATIENCE)
    stop = stop.into(1, timeout=PATIENCE)
    assert stop.task_id == raised.value.candidates[1].task_id
    assert stop.eval("self.total, amount") == "(6, 2)"
    stop.resume()
    assert result(ref) == [6, 8, 11]


def test_into_a_constructor(session):
    ref, stop = stop_in(session, "open_shop", open_shop)
    stop = stop.into(timeout=PATIENCE)
    assert (stop.line, stop.eval("total")) == (line_of(__file__, "init"), "5")
    with pytest.raises(ValueError, match="no result of its own"):
        stop.follow(timeout=PATIENCE)
    with pytest.raises(TaskFinished, match="constructor"):
        stop.next(PATIENCE)
    assert result(ref) == [6, 8, 11]


def test_pause_stops_the_call_that_it_names(session, till, tmp_path):
    gates = [tmp_path / "first", tmp_path / "second"]
    refs = [launch(session, till.idle, gate) for gate in gates]
    eventually((tmp_path / "first.begun").exists, PATIENCE)
    stop = session.pause(hopstep.job(refs[0]).id, PATIENCE)
    assert (stop.task_id, stop.eval("gate.name")) == (hopstep.job(refs[0]).id, "'first'")
    stop.resume()
    for gate in gates:
        gate.touch()
    result(refs)


def test_a_method_that_raises_stops_and_the_actor_goes_on(session, till):
    session.stop_on_raise()
    ref = launch(session, till.refuse, "closed")
    stop = session.wait(PATIENCE)
    assert (stop.reason, stop.task_id) == ("exception", hopstep.job(ref).id)
    stop.resume()
    with pytest.raises(ValueError, match="closed"):
        result(ref)
    assert result(launch(session, till.add, 1)) == 11


def test_calls_behind_a_paused_one_do_not_time_out(session):
    till = launch(session, Till)
    _, stop = stop_in(session, "add", till.add, 1)
    with session.marking():
        # The last is beyond what a mailbox takes.
        refs = [till.add.remote(1) for _ in range(1030)]
    assert outlasts(stop, refs[-1]) == 1031


def test_calls_do_not_time_out_while_the_constructor_is_paused(session):
    till, stop = stop_in(session, location_of(__file__, "init"), Till, 1)
    assert outlasts(stop, launch(session, sell, till, 2)) == 3


def test_a_call_behind_one_with_a_paused_argument_does_not_time_out(session):
    till = launch(session, Till)
    ref, stop = stop_in(session, "fare", fare, 4)
    launch(session, till.add, ref)
    assert outlasts(stop, launch(session, till.add, 1)) == 9


def test_an_earlier_pause_does_not_shorten_a_later_calls_timeout(session):
    till = launch(session, Till)
    ref, stop = stop_in(session, "add", till.add, 1)
    assert outlasts(stop, ref) == 1
    slow = launch(session, hopstep.remote(time.sleep), 0.2)
    assert result(launch(session, till.read, [slow], 5)) == [None]


def test_the_actor_keeps_its_state_after_a_detach(session, till):
    ref, _ = stop_in(session, "add", till.add, 3)
    session.break_at("add")
    session.detach()
    assert result(ref) == 13
    assert result(till.add.remote(1)) == 14


def test_a_crash_is_reported_and_the_restart_keeps_its_breakpoints(session):
    till = launch(session, Till.options(max_restarts=1), 10)
    pid = result(launch(session, till.pid))
    session.break_at("add")
    ref = launch(session, till.add, 1)
    session.wait(PATIENCE)
    os.kill(pid, signal.SIGKILL)
    with pytest.raises(ActorUnavailableError):
        result(ref)
    ref = launch(session, till.add, 2)
    stop = session.wait(PATIENCE)
    assert {"machine_lost", "breakpoints_kept"} <= {event.kind for event in session.events()}
    stop.resume()
    assert result(ref) == 12


def test_the_loss_of_a_callers_machine_leaves_the_actor_paused_and_whole(make_cluster):
    cluster = make_cluster(node="n0")
    with Session(node="n0") as session:
        till = launch(session, Till.options(node="n2"), 10)
        ref, stop = stop_in(session, "add", sell.options(node="n1"), till, 1)
        cluster.kill("n1")
        eventually(lambda: "retrying" in {event.kind for event in session.events()}, PATIENCE)
        stop = stop.next(PATIENCE)
        assert stop.eval("self.total") == "11"
        stop.resume()
        assert result(ref) == 12


def test_into_a_call_of_an_actor_that_has_crashed_says_so(session):
    till = launch(session, Till)
    pid = result(launch(session, till.pid))
    _, stop = stop_in(session, "sell", sell, till, 1)
    os.kill(pid, signal.SIGKILL)
    eventually(lambda: not is_running(pid), PATIENCE)
    with pytest.raises(MachineLost, match="has died"):
        stop.into(timeout=PATIENCE)


def test_a_call_does_not_bring_a_pause_back_into_the_actors_own_timers(session):
    @hopstep.remote
    class Watch:
        def start(self):
            self.began = time.monotonic(), time.time()
            return 0  # @started

        def left_out(self):
            return (time.time() - self.began[1]) - (time.monotonic() - self.began[0])

    watch = launch(session, Watch)
    ref, stop = stop_in(session, location_of(__file__, "started"), watch.start)
    time.sleep(2)
    stop.resume()
    result(ref)
    assert max(result(launch(session, watch.left_out)) for _ in range(3)) > 1

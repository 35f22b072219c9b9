"""Each call of an actor is a task of its own to a step, though others overlap it."""

import asyncio
import fcntl
import time

import pytest

import hopstep
from hopstep.debug import Session, TaskFinished
from support import PATIENCE, eventually, line_of, location_of
from support.sessions import launch, stop_in


@hopstep.remote
def fare(km):
    return 2 * km


@hopstep.remote
def invoice(amount):
    return amount


@hopstep.remote
class AsyncDesk:
    async def poll(self, gate):
        gate.with_suffix(".begun").touch()
        while not gate.exists():
            await asyncio.sleep(0.002)

    async def weigh(self, gate):
        await self.poll(gate)
        return gate.name

    async def doze(self, gate):
        gate.touch()
        await asyncio.sleep(600)

    async def total(self, refs):
        return sum(await asyncio.gather(*refs))

    async def quote(self, km, gate):
        await self.poll(gate)  # @held
        return km  # @quoted

    async def release(self, gate):
        gate.touch()  # @release

    async def hand_off(self, km):
        ref = await asyncio.to_thread(self.order, km)
        return await ref

    def order(self, km):
        time.sleep(0.05)
        return fare.remote(km)

    async def begin(self, gate):
        self.chore = asyncio.create_task(self.tidy(gate))
        await asyncio.sleep(0)

    async def tidy(self, gate):
        await self.poll(gate)  # @tidy
        return gate  # @tidied


@hopstep.remote(max_concurrency=4)
class ThreadedDesk:
    def poll(self, gate):
        gate.with_suffix(".begun").touch()
        while not gate.exists():
            time.sleep(0.002)

    def total(self, refs):
        return sum(ref.future().result() for ref in refs)

    def quote(self, km, gate):
        self.poll(gate)
        return km

    def release(self, gate):
        gate.touch()

    def keep(self, refs):
        self.kept = refs[0].future()

    def write(self, gate):
        with gate.with_suffix(".lock").open("w") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            gate.touch()
            time.sleep(0.1)
            fcntl.flock(file, fcntl.LOCK_UN)  # @unlocks
            time.sleep(0.1)

    def read(self, gate):
        eventually(gate.exists, PATIENCE)
        with gate.with_suffix(".lock").open() as file:
            fcntl.flock(file, fcntl.LOCK_SH)
        return "read"

    def quick(self):
        return "quick"

    def slow(self):
        time.sleep(4)
        return "slow"


@hopstep.remote
def race(how):
    desk = ThreadedDesk.remote()
    hopstep.get(desk.total.remote([]))
    refs = [desk.slow.remote(), desk.quick.remote()]
    if how == "wait":
        return hopstep.get(hopstep.wait(refs)[0][0])
    try:
        return hopstep.get(refs, timeout=0.7)
    except hopstep.exceptions.GetTimeoutError:
        return "timed out"


@hopstep.remote
def write_and_read(gate):
    desk = ThreadedDesk.remote()
    hopstep.get(desk.total.remote([]))
    _, read = desk.write.remote(gate), desk.read.remote(gate)
    return hopstep.get(read, timeout=6)


@hopstep.remote
def make(kind):
    desk = kind.remote()
    return hopstep.get(desk.total.remote([]))


@pytest.fixture
def session(cluster):
    with Session() as session:
        yield session


def result(ref):
    return hopstep.get(ref, timeout=PATIENCE)


def task_of(ref):
    return hopstep.job(ref).id


def polling(session, desk, gate):
    ref = launch(session, desk.poll, gate)
    eventually(gate.with_suffix(".begun").exists, PATIENCE)
    return ref


def once_polling(session, gate, method, *args):
    """Makes the call when the step, which is about to be taken, has come to its gate."""

    @hopstep.remote
    def begun():
        while not gate.with_suffix(".begun").exists():
            time.sleep(0.01)
        return gate

    return launch(session, method, *args, begun.remote())


def dropped(session):
    details = [it.detail for it in session.events() if it.kind == "breakpoints_dropped"]
    # A slow node sends these.
    return [it for it in details if "has not reached" not in it]


@pytest.mark.parametrize("kind", [AsyncDesk, ThreadedDesk], ids=["gather", "future"])
def test_follow_lands_in_the_call_that_reads_through_a_future(session, kind, gate):
    desk = launch(session, kind)
    polling(session, desk, gate)
    ref, stop = stop_in(session, "fare", fare, 4)
    total = launch(session, desk.total, [ref])
    stop = stop.follow(timeout=PATIENCE)
    assert (stop.task_id, stop.function, stop.reason) == (task_of(total), "total", "follow")
    stop.resume()
    assert result(total) == 8


def test_follow_says_so_if_a_future_reads_for_no_call(session):
    desk = launch(session, ThreadedDesk)
    ref, stop = stop_in(session, "fare", fare, 4)
    result(launch(session, desk.keep, [ref]))
    with pytest.raises(TaskFinished, match="outside any of its calls"):
        stop.follow(timeout=PATIENCE)


@pytest.mark.parametrize(
    ("step", "function"), [("next", "quote"), ("finish", "invoice"), ("follow", "invoice")]
)
def test_another_async_call_gives_way_to_a_step_with_an_event(session, gate, step, function):
    desk = launch(session, AsyncDesk)
    ref, stop = stop_in(session, location_of(__file__, "held"), desk.quote, 3, gate)
    billed = launch(session, invoice, ref)
    session.break_at(location_of(__file__, "release"))
    once_polling(session, gate, desk.release)
    stop = getattr(stop, step)(timeout=PATIENCE)
    assert (stop.function, stop.task_id) == (function, task_of(ref if step == "next" else billed))
    told = eventually(lambda: dropped(session), PATIENCE)
    assert ["has passed a breakpoint" in it for it in told] == [True]
    stop.resume()
    assert result(billed) == 3
    launch(session, desk.release, gate)
    assert session.wait(PATIENCE).function == "release"


def test_another_threads_call_stops_beside_a_follow(session, gate):
    desk = launch(session, ThreadedDesk)
    ref, stop = stop_in(session, "quote", desk.quote, 3, gate)
    launch(session, invoice, ref)
    session.break_at("release")
    released = once_polling(session, gate, desk.release)
    with pytest.raises(hopstep.debug.StillWaiting):
        stop.follow(timeout=0.2)
    other = session.wait(PATIENCE)
    assert (other.function, other.task_id) == ("release", task_of(released))
    other.resume()
    assert session.wait(PATIENCE).function == "invoice"


def test_step_stays_in_its_call_across_an_await(session, gate, tmp_path):
    desk = launch(session, AsyncDesk)
    polling(session, desk, tmp_path / "other")
    ref, stop = stop_in(session, location_of(__file__, "held"), desk.quote, 3, gate)
    for _ in range(8):
        stop = stop.step(timeout=PATIENCE)
        while stop.file != __file__:
            stop = stop.finish(timeout=PATIENCE)
        assert (stop.task_id, stop.eval("gate.name")) == (task_of(ref), "'gate'")


def test_pause_stops_a_call_that_awaits_beside_a_busy_one(session, gate, tmp_path):
    desk = launch(session, AsyncDesk)
    polling(session, desk, gate)
    ref = launch(session, desk.doze, tmp_path / "dozing")
    eventually((tmp_path / "dozing").exists, PATIENCE)
    stop = session.pause(task_of(ref), PATIENCE)
    assert (stop.task_id, stop.function, stop.eval("gate.name")) == (
        task_of(ref),
        "doze",
        "'dozing'",
    )


def test_into_finds_a_threads_launch_while_another_call_has_the_loop(session, gate):
    desk = launch(session, AsyncDesk)
    polling(session, desk, gate)
    ref, stop = stop_in(session, "hand_off", desk.hand_off, 4)
    stop = stop.into(timeout=PATIENCE)
    assert (stop.function, stop.eval("km")) == ("fare", "4")
    stop.resume()
    assert result(ref) == 8


def test_a_step_goes_on_in_a_coroutine_that_outlives_its_call(session, gate):
    desk = launch(session, AsyncDesk)
    ref, stop = stop_in(session, location_of(__file__, "tidy"), desk.begin, gate)
    launch(session, hopstep.remote(lambda _: gate.touch()), ref)
    stop = stop.next(timeout=PATIENCE)
    assert stop.line == line_of(__file__, "tidied")
    with pytest.raises(TaskFinished, match="belongs to no call"):
        stop.next(timeout=PATIENCE)


@pytest.mark.parametrize(("how", "undebugged"), [("wait", "quick"), ("get", "timed out")])
def test_a_call_that_ends_during_anothers_pause_keeps_its_length(session, how, undebugged):
    ref, stop = stop_in(session, "quick", race, how)
    time.sleep(5)
    stop.resume()
    assert result(ref) == undebugged


def test_a_call_that_waits_for_a_paused_calls_file_lock_is_not_charged(session, tmp_path):
    session.break_at(location_of(__file__, "unlocks"))
    refs = [launch(session, write_and_read, tmp_path / name) for name in "abcd"]
    stops = [session.wait(PATIENCE) for _ in refs]
    time.sleep(6.5)
    for index, stop in enumerate(stops):
        (stop.next(PATIENCE) if index % 2 else stop).resume()
    assert result(refs) == ["read"] * 4


def test_into_an_actor_with_no_constructor_says_so(session):
    ref, stop = stop_in(session, "make", make, AsyncDesk)
    with pytest.raises(TaskFinished, match="no constructor"):
        stop.into(timeout=PATIENCE)
    assert result(ref) == 0


def test_into_an_actor_that_exists_already_says_so(session, tmp_path):
    kind = ThreadedDesk.options(name=tmp_path.name, get_if_exists=True)
    existing = kind.remote()
    ref, stop = stop_in(session, "make", make, kind)
    with pytest.raises(TaskFinished):
        stop.into(timeout=PATIENCE)
    assert result(ref) == result(existing.total.remote([])) == 0


def test_a_catch_by_result_sees_each_overlapping_call_of_a_shared_actor(session, tmp_path):
    desk, gates = AsyncDesk.remote(), [tmp_path / name for name in "abc"]
    session.catch("weigh", "__return__ != 'c'", returns=True, pause=False, count=3)
    refs = [desk.weigh.remote(gate) for gate in gates]
    eventually(lambda: len([*tmp_path.glob("*.begun")]) == 3, PATIENCE)
    for gate, ref in zip(gates, refs, strict=True):
        gate.touch()
        assert result(ref) == gate.name
    eventually(lambda: len(session.snapshots()) == 2, PATIENCE)
    assert {it.task_id for it in session.snapshots()} == {*map(task_of, refs[:2])}

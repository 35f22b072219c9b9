"""However a marked task waits, a pause changes neither its timeouts nor who wins its races."""

import asyncio
import concurrent.futures as futures
import queue
import time

import pytest

import hopstep

pytestmark = pytest.mark.debugger
TIMEOUT, SLOW, PAUSE = 2, 3.5, 5


@hopstep.remote(num_cpus=0)
def quick():
    return "quick"


@hopstep.remote(num_cpus=0)
def slow():
    time.sleep(SLOW)
    return "slow"


@hopstep.remote(num_cpus=0)
def same(value):
    return value


@hopstep.remote(num_cpus=0)
def unbox(box):
    return hopstep.get(box[0])


@hopstep.remote(num_cpus=0)
def delegate():
    return quick.remote()


async def value_of(ref):
    return await ref


async def in_a_group(launch):
    async with asyncio.timeout(TIMEOUT), asyncio.TaskGroup() as group:
        task = group.create_task(value_of(launch()))
    return task.result()


async def first(*refs, timeout=None):
    tasks = [asyncio.ensure_future(value_of(ref)) for ref in refs]
    done, _ = await asyncio.wait(tasks, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
    return sorted(task.result() for task in done)


async def within(make):
    return await asyncio.wait_for(make(), TIMEOUT)


async def beside():
    """The timeout round the slow ref does not wait on the pause."""
    both = within(quick.remote), within(slow.remote)
    return [
        it if isinstance(it, str) else "late"
        for it in await asyncio.gather(*both, return_exceptions=True)
    ]


def by_callbacks():
    order = queue.Queue()
    for ref in slow.remote(), quick.remote():
        ref.future().add_done_callback(lambda future: order.put(future.result()))
    return [order.get(), order.get()]


def by_pool():
    with futures.ThreadPoolExecutor() as pool:
        return pool.submit(hopstep.get, quick.remote(), timeout=TIMEOUT).result()


def drain():
    pending, order = [slow.remote(), quick.remote()], []
    while pending:
        ready, pending = hopstep.wait(pending)
        order += hopstep.get(ready)
    return order


def one_after_another():
    late = slow.remote()
    hopstep.get(quick.remote())
    return hopstep.get(late, timeout=TIMEOUT)


def poll_afterwards():
    late = slow.remote()
    hopstep.get(quick.remote())
    return len(hopstep.wait([late], timeout=1)[0])


def winner(*refs):
    return hopstep.get(hopstep.wait(list(refs))[0][0])


WAYS = {
    "future": (lambda: quick.remote().future().result(TIMEOUT), "quick"),
    "future's exception": (lambda: quick.remote().future().exception(TIMEOUT), None),
    "future of a reader": (lambda: same.remote(quick.remote()).future().result(TIMEOUT), "quick"),
    "future of a box": (lambda: unbox.remote([quick.remote()]).future().result(TIMEOUT), "quick"),
    "returned ref": (lambda: hopstep.get(delegate.remote()).future().result(TIMEOUT), "quick"),
    "futures.wait": (lambda: len(futures.wait([quick.remote().future()], TIMEOUT).done), 1),
    "as_completed": (
        lambda: [it.result() for it in futures.as_completed([quick.remote().future()], TIMEOUT)],
        ["quick"],
    ),
    "saved job": (lambda: hopstep.submit(quick).result(TIMEOUT), "quick"),
    "a pool's thread": (by_pool, "quick"),
    "wait_for": (lambda: asyncio.run(within(quick.remote)), "quick"),
    "wait_for a coroutine": (
        lambda: asyncio.run(within(lambda: value_of(quick.remote()))),
        "quick",
    ),
    "wait_for gather": (
        lambda: asyncio.run(within(lambda: asyncio.gather(quick.remote()))),
        ["quick"],
    ),
    "wait_for shield": (
        lambda: asyncio.run(within(lambda: asyncio.shield(quick.remote()))),
        "quick",
    ),
    "wait_for wrap_future": (
        lambda: asyncio.run(within(lambda: asyncio.wrap_future(quick.remote().future()))),
        "quick",
    ),
    "wait_for to_thread": (
        lambda: asyncio.run(within(lambda: asyncio.to_thread(hopstep.get, quick.remote()))),
        "quick",
    ),
    "task group": (lambda: asyncio.run(in_a_group(quick.remote)), "quick"),
    "asyncio.wait": (lambda: asyncio.run(first(quick.remote(), timeout=TIMEOUT)), ["quick"]),
    "another timeout fires": (lambda: asyncio.run(beside()), ["quick", "late"]),
    "race of awaits": (lambda: asyncio.run(first(slow.remote(), quick.remote())), ["quick"]),
    "race of callbacks": (by_callbacks, ["quick", "slow"]),
    "race to the end": (drain, ["quick", "slow"]),
    "race of readers": (lambda: winner(slow.remote(), same.remote(quick.remote())), "quick"),
    "race of boxes": (lambda: winner(slow.remote(), unbox.remote([quick.remote()])), "quick"),
    "deadline after the pause": (one_after_another, "GetTimeoutError"),
    "wait after the pause": (poll_afterwards, 0),
    "deadline of a list": (
        lambda: hopstep.get([quick.remote(), slow.remote()], timeout=TIMEOUT),
        "GetTimeoutError",
    ),
    "deadline of gather": (
        lambda: asyncio.run(within(lambda: asyncio.gather(quick.remote(), slow.remote()))),
        "TimeoutError",
    ),
}


@hopstep.remote
def caller(way):
    try:
        return WAYS[way][0]()
    except Exception as error:
        return type(error).__name__


def check(refs):
    wrong = {way: got for way, ref in refs.items() if (got := hopstep.get(ref)) != WAYS[way][1]}
    assert not wrong, str(wrong)


@pytest.mark.parametrize("ending", ["resume", "detach"])
def test_every_way_of_waiting_gives_its_undebugged_answer(cluster, ending):
    from hopstep.debug import Session

    with Session() as session:
        session.break_at("quick")
        refs = {}
        for way in WAYS:
            with session.marking():
                refs[way] = caller.remote(way)
            session.wait(60)
        time.sleep(PAUSE)
        if ending == "resume":
            session.resume_all()
            hopstep.get(list(refs.values()))
    check(refs)

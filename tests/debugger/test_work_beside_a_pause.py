"""What a task does while its child is paused takes time. Polling for the child takes none."""

import asyncio
import concurrent.futures
import time

import pytest
from debugging import result

import hopstep
from hopstep.exceptions import GetTimeoutError, TaskTimeoutError
from support import PATIENCE, eventually, launch, stop_in
from traces import note, until


@hopstep.remote(num_cpus=0)
def child(folder):
    note(folder / "child began")
    return "in time"


@hopstep.remote(num_cpus=0)
def nap(seconds):
    time.sleep(seconds)


@hopstep.remote(num_cpus=0)
def holds_a_future(folder, how):
    future = child.remote(folder).future()
    time.sleep(4)
    note(folder / "worked")
    if how == "wait":
        concurrent.futures.wait([future])
    future.result()
    if how == "and launch":
        hopstep.get(nap.remote(3))


@hopstep.remote(num_cpus=0)
def race(folder, how, rivals_time):
    holder, rival = holds_a_future.remote(folder, how), nap.remote(rivals_time)
    return "holder" if hopstep.wait([holder, rival])[0] == [holder] else "rival"


@pytest.mark.parametrize(
    ("how", "rivals_time", "pause", "winner"),
    [
        ("result", 2, 5, "rival"),
        ("result", 2, 3.5, "rival"),
        ("wait", 2, 5, "rival"),
        ("and launch", 5.5, 5, "rival"),
        ("result", 7, 8, "holder"),
    ],
)
def test_work_beside_a_held_future_counts_in_a_race(s, tmp_path, how, rivals_time, pause, winner):
    ref, stop = stop_in(s, "child", race, tmp_path, how, rivals_time)
    time.sleep(pause)
    stop.resume()
    assert result(ref) == winner


async def awaited(ref, *others):
    await asyncio.gather(ref, *others)


def after_a_callback(ref):
    future = ref.future()
    future.add_done_callback(id)
    time.sleep(4)
    future.result()


def in_a_pool(*calls):
    pool = concurrent.futures.ThreadPoolExecutor()
    for future in [pool.submit(*call) for call in calls]:
        future.result()


def beside_a_pool(ref):
    future = concurrent.futures.ThreadPoolExecutor().submit(hopstep.get, ref)
    time.sleep(4)
    future.result()


READS = {
    "pool": lambda ref: in_a_pool((hopstep.get, ref)),
    "to_thread": lambda ref: asyncio.Runner().run(asyncio.to_thread(hopstep.get, ref)),
    "work beside a pool": beside_a_pool,
    "work in the pool": lambda ref: in_a_pool((hopstep.get, ref), (time.sleep, 4)),
    "work of a task": lambda ref: in_a_pool((hopstep.get, ref), (hopstep.get, nap.remote(4))),
    "future": lambda ref: ref.future().result(),
    "await": lambda ref: asyncio.run(asyncio.wait_for(awaited(ref), 60)),
    "as_completed": lambda ref: next(concurrent.futures.as_completed([ref.future()])),
    "work after a callback": after_a_callback,
    "work beside an await": lambda ref: asyncio.run(awaited(ref, asyncio.to_thread(time.sleep, 4))),
}


@hopstep.remote(num_cpus=0)
def reads_then_allows_a_second(folder, how):
    sibling = nap.remote(3)
    READS[how](child.remote(folder))
    try:
        return hopstep.get(sibling, timeout=1) or "met"
    except GetTimeoutError:
        return "missed"


@pytest.mark.parametrize("pause", [2.2, 5])
def test_a_deadline_after_a_wait_for_a_future_leaves_out_the_pause(s, tmp_path, pause):
    s.break_at("child")
    refs = {how: launch(s, reads_then_allows_a_second, tmp_path, how) for how in READS}
    for _ in READS:
        s.wait(PATIENCE)
    time.sleep(pause)
    s.resume_all()
    answers = {how: result(ref) for how, ref in refs.items()}
    assert answers == {how: "met" if how.startswith("work") else "missed" for how in READS}


@hopstep.remote(num_cpus=0, timeout=3, max_retries=0)
def works(folder, seconds, through):
    ref = through.remote(folder)
    time.sleep(seconds)
    note(folder / "worked")
    return hopstep.get(ref)


@hopstep.remote(num_cpus=0)
def relay(folder):
    return hopstep.get(child.remote(folder))


def test_a_parent_that_works_briefly_beside_a_paused_child_is_in_time(s, tmp_path):
    ref, stop = stop_in(s, "child", works, tmp_path, 0.5, child)
    time.sleep(4)
    stop.resume()
    assert result(ref) == "in time"


@hopstep.remote(num_cpus=0, timeout=3, max_retries=0)
def polls(folder, through):
    ref = through.remote(folder)
    until((folder / "child began").exists)
    note(folder / "saw it")
    return hopstep.get(ref)


@pytest.mark.parametrize("through", [child, relay])
def test_a_parent_that_polls_for_what_a_step_does_is_not_charged(s, tmp_path, through):
    ref, stop = stop_in(s, "child", polls, tmp_path, through)
    time.sleep(4)
    stop = stop.next()
    eventually((tmp_path / "saw it").exists, PATIENCE)
    time.sleep(1)
    stop.resume()
    assert result(ref) == "in time"


@hopstep.remote(num_cpus=0, timeout=3, max_retries=0)
def polls_for_a_while(folder, through, rest):
    ref = through.remote(folder)
    end = time.time() + 4
    while time.time() < end and not (folder / "child began").exists():
        if rest:
            time.sleep(rest)
    note(folder / "gave up")
    return hopstep.get(ref)


@pytest.mark.parametrize(("through", "rest"), [(child, 0.1), (relay, 0.1), (child, 0)])
def test_a_parent_whose_poll_gives_up_in_a_pause_is_not_charged(s, tmp_path, through, rest):
    ref, stop = stop_in(s, "child", polls_for_a_while, tmp_path, through, rest)
    eventually((tmp_path / "gave up").exists, PATIENCE)
    time.sleep(1)
    stop.resume()
    assert result(ref) == "in time"


@hopstep.remote(num_cpus=0, timeout=4, max_retries=0)
def reports_while_it_polls(folder, through, then):
    ref = through.remote(folder)
    for _ in range(25):
        if hopstep.wait([ref], timeout=0)[0]:
            break
        hopstep.get(nap.remote(0.2))
    hopstep.get(nap.remote(then))
    note(folder / "done")
    return hopstep.get(ref)


@pytest.mark.parametrize("through", [child, relay])
def test_a_poll_that_waits_for_a_task_at_each_turn_is_not_charged(s, tmp_path, through):
    ref, stop = stop_in(s, "child", reports_while_it_polls, tmp_path, through, 0)
    eventually((tmp_path / "done").exists, PATIENCE)
    stop.resume()
    assert result(ref) == "in time"


def test_a_wait_after_the_last_poll_is_charged(s, tmp_path):
    ref, stop = stop_in(s, "child", reports_while_it_polls, tmp_path, child, 4.5)
    eventually((tmp_path / "done").exists, PATIENCE)
    stop.resume()
    with pytest.raises(TaskTimeoutError):
        result(ref)


@hopstep.remote(num_cpus=0, timeout=3, max_retries=0)
def polls_another(folder):
    ref, other = child.remote(folder), nap.remote(PATIENCE)
    for _ in range(10):
        hopstep.wait([other], timeout=0)
        hopstep.get(nap.remote(0.5))
    hopstep.cancel(other)
    note(folder / "done")
    return hopstep.get(ref)


def test_a_poll_of_a_task_that_is_not_paused_is_charged(s, tmp_path):
    ref, stop = stop_in(s, "child", polls_another, tmp_path)
    eventually((tmp_path / "done").exists, PATIENCE)
    stop.resume()
    with pytest.raises(TaskTimeoutError):
        result(ref)

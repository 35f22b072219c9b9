"""Futures, awaits and deadlines go by the time that a job would have taken with no pause."""

import asyncio
import concurrent.futures
import os
import signal
import threading
import time

import pytest

import hopstep
from hopstep.debug import Session, StillWaiting
from hopstep.exceptions import GetTimeoutError, TaskCancelledError, TaskTimeoutError
from support import PATIENCE, eventually, launch

TIMEOUT, SLOW, PAUSE = 2.0, 3.5, 5.0


@hopstep.remote(num_cpus=0)
def quick():
    return "quick"


@hopstep.remote(num_cpus=0)
def sleep(name, seconds):
    time.sleep(seconds)
    return name


def slow():
    return sleep.remote("slow", SLOW)


@hopstep.remote(num_cpus=0)
def both():
    return hopstep.get([quick.remote(), slow()])


@hopstep.remote(num_cpus=0)
def take(*values):
    return values


def or_late(wait, *args, **kwargs):
    try:
        return wait(*args, **kwargs)
    except (GetTimeoutError, TaskTimeoutError, TimeoutError):
        return "late"


def future_in_time():
    return quick.remote().future().result(TIMEOUT)


def each_future():
    futures = [quick.remote().future(), slow().future()]
    return [or_late(future.result, TIMEOUT) for future in futures]


def futures_as_completed():
    futures = [slow().future(), sleep.remote("middle", TIMEOUT).future(), quick.remote().future()]
    return [future.result() for future in concurrent.futures.as_completed(futures, SLOW + TIMEOUT)]


def first_future():
    futures = [slow().future(), quick.remote().future()]
    done, _ = concurrent.futures.wait(futures, TIMEOUT, concurrent.futures.FIRST_COMPLETED)
    return [future.result() for future in done]


async def await_in_time():
    async with asyncio.timeout(TIMEOUT):
        return await quick.remote()


async def awaits_as_completed():
    return [await first for first in asyncio.as_completed([slow(), quick.remote()])]


async def awaits_within():
    tasks = map(asyncio.ensure_future, [slow(), quick.remote()])
    done, _ = await asyncio.wait(list(tasks), timeout=TIMEOUT)
    return [task.result() for task in done]


async def await_against_a_sleep():
    return await next(asyncio.as_completed([asyncio.sleep(TIMEOUT, "sleep"), quick.remote()]))


def deadline_of_a_child():
    return or_late(hopstep.get, both.remote(), timeout=TIMEOUT)


def deadline_of_arguments():
    return or_late(hopstep.get, take.remote(quick.remote(), slow()), timeout=TIMEOUT)


def deadline_of_a_saved_job():
    return or_late(hopstep.submit(both).result, timeout=TIMEOUT)


def timeout_of_a_child():
    return or_late(hopstep.get, both.options(timeout=TIMEOUT, max_retries=0).remote())


def beside_a_heartbeat():
    done = threading.Event()

    def beat():
        while not done.is_set():
            hopstep.get(sleep.remote("beat", 0.05))

    heart = threading.Thread(target=beat)
    heart.start()
    answer = hopstep.get(quick.remote())
    done.set()
    heart.join()
    return answer


def heartbeat_in_time():
    return hopstep.get(call.remote(beside_a_heartbeat), timeout=TIMEOUT)


ANSWERS = {
    future_in_time: "quick",
    each_future: ["quick", "late"],
    futures_as_completed: ["quick", "middle", "slow"],
    first_future: ["quick"],
    await_in_time: "quick",
    awaits_as_completed: ["quick", "slow"],
    awaits_within: ["quick"],
    await_against_a_sleep: "quick",
    deadline_of_a_child: "late",
    deadline_of_arguments: "late",
    deadline_of_a_saved_job: "late",
    timeout_of_a_child: "late",
    heartbeat_in_time: "quick",
}


@hopstep.remote(num_cpus=0)
def call(way):
    answer = way()
    return asyncio.run(answer) if asyncio.iscoroutine(answer) else answer


def outcomes(refs):
    return {way.__name__: or_late(hopstep.get, ref) for way, ref in refs.items()}


EXPECTED = {way.__name__: answer for way, answer in ANSWERS.items()}


@pytest.mark.parametrize("ending", ["resume", "detach"])
def test_a_pause_of_the_quick_task_changes_no_answer(s, ending):
    s.break_at("quick")
    refs = {}
    for way in ANSWERS:
        refs[way] = launch(s, call, way)
        s.wait(PATIENCE)
    time.sleep(PAUSE)
    s.resume_all() if ending == "resume" else s.close()
    assert outcomes(refs) == EXPECTED


@hopstep.remote(num_cpus=0)
def nest(depth):
    if depth:
        hopstep.get(nest.options(node=hopstep.current().node).remote(depth - 1))


def test_a_caught_task_changes_no_answer(cluster, s):
    # These tasks start as production's do. A new worker's import can outlast `TIMEOUT` on a busy
    # machine, with no session too, so each node has a worker for each task that may run at once.
    hopstep.get([nest.options(node=name).remote(11) for name in cluster.names])
    refs = {}
    for way in future_in_time, futures_as_completed, await_in_time, deadline_of_a_child:
        s.catch("quick")
        refs[way] = call.remote(way)
        s.wait(PATIENCE)
    time.sleep(PAUSE)
    s.close()
    assert outcomes(refs) == {way.__name__: ANSWERS[way] for way in refs}


@hopstep.remote(num_cpus=0)
async def pauses_itself():
    first = [slow().future(), sleep.remote("sooner", 0.5).future()]
    async with asyncio.timeout(TIMEOUT):
        breakpoint()
        await quick.remote()
    return [future.result() for future in concurrent.futures.as_completed(first)]


def test_a_tasks_own_pause_stops_its_loops_timers_and_its_futures(s):
    ref = launch(s, pauses_itself)
    stop = s.wait(PATIENCE)
    time.sleep(PAUSE)
    stop.resume()
    assert hopstep.get(ref) == ["sooner", "slow"]


@hopstep.remote(num_cpus=0)
async def times_out_beside_a_pause():
    ref = quick.remote()
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(asyncio.sleep(60), 0.5)
    return [ref]


def test_a_loop_that_awaits_no_paused_task_keeps_real_time(s):
    s.break_at("quick")
    ref = launch(s, times_out_beside_a_pause)
    s.wait(PATIENCE)
    assert len(hopstep.get(ref)) == 1


@hopstep.remote(num_cpus=0)
def dawdles():
    time.sleep(SLOW)
    return "in time"


@hopstep.remote(num_cpus=0)
def asks_when_it_should_be_done():
    ref = dawdles.remote()
    time.sleep(SLOW + 1)
    return hopstep.get(ref, timeout=1)


def test_a_pause_that_is_over_makes_no_later_get_time_out(s):
    s.break_at("dawdles")
    ref = launch(s, asks_when_it_should_be_done)
    stop = s.wait(PATIENCE)
    time.sleep(SLOW)
    stop.resume()
    assert hopstep.get(ref) == "in time"


def drain():
    pending, order = [slow(), sleep.remote("middle", TIMEOUT), quick.remote()], []
    while pending:
        ready, pending = hopstep.wait(pending)
        order += hopstep.get(ready)
    return order


def deadline_of_a_list():
    return or_late(hopstep.get, [quick.remote(), slow()], timeout=TIMEOUT)


@pytest.mark.parametrize(
    "way, answer",
    [(drain, ["quick", "middle", "slow"]), (future_in_time, "quick"), (deadline_of_a_list, "late")],
)
def test_a_client_does_not_see_that_its_task_was_caught(s, way, answer):
    s.catch("quick")
    with concurrent.futures.ThreadPoolExecutor() as pool:
        debugged = pool.submit(way)
        s.wait(PATIENCE)
        time.sleep(PAUSE)
        s.close()
        assert debugged.result() == answer


def test_the_thread_that_drives_a_session_does_not_wait_out_its_own_pause(s):
    s.break_at("quick")
    paused = launch(s, quick)
    s.wait(PATIENCE)
    other = sleep.remote("other", 0.5)
    assert hopstep.wait([paused, other]) == ([other], [paused])


@hopstep.remote(num_cpus=0)
async def awaits_the_slower_first():
    paused = asyncio.ensure_future(quick.remote())
    other = sleep.remote("other", 1.0)
    answer = await other
    return answer, await paused


def test_a_step_waits_behind_an_await_that_a_pause_holds_back(s):
    s.break_at("quick")
    s.break_at("sleep")
    ref = launch(s, awaits_the_slower_first)
    stops = {stop.function: stop for stop in (s.wait(PATIENCE), s.wait(PATIENCE))}
    time.sleep(0.5)
    with pytest.raises(StillWaiting, match=stops["quick"].task_id):
        stops["sleep"].follow(timeout=TIMEOUT + 1)
    stops["quick"].resume()
    assert s.wait(PATIENCE).function == "awaits_the_slower_first"
    s.close()
    assert hopstep.get(ref) == ("other", "quick")


@hopstep.remote(num_cpus=0)
def boxes():
    return [quick.remote()]


@hopstep.remote(num_cpus=0)
def submits_after_a_pause():
    breakpoint()
    return hopstep.get(hopstep.submit(boxes).result(TIMEOUT)[0], timeout=TIMEOUT)


def test_a_job_that_is_submitted_late_misses_no_deadline(s):
    ref = launch(s, submits_after_a_pause)
    stop = s.wait(PATIENCE)
    time.sleep(PAUSE)
    stop.resume()
    assert hopstep.get(ref) == "quick"


def test_a_second_handle_of_a_paused_job_waits_too(s):
    s.break_at("quick")
    with s.marking():
        job_id = hopstep.submit(quick).id
    stop = s.wait(PATIENCE)
    with pytest.raises(GetTimeoutError):
        hopstep.job(job_id).result(0)
    with concurrent.futures.ThreadPoolExecutor() as pool:
        time.sleep(0.5)
        answer = pool.submit(hopstep.job(job_id).result, TIMEOUT)
        time.sleep(TIMEOUT + 1)
        stop.resume()
        assert answer.result() == "quick"


@hopstep.remote(num_cpus=0)
def misses_a_deadline_when_retried():
    if hopstep.current().attempt == 1:
        breakpoint()
        os._exit(1)
    ref = slow()
    breakpoint()
    return or_late(hopstep.get, ref, timeout=1)


def test_a_retry_after_a_crash_misses_the_deadline_of_its_own_child(s):
    ref = launch(s, misses_a_deadline_when_retried)
    for _ in range(2):
        stop = s.wait(PATIENCE)
        time.sleep(PAUSE)
        stop.resume()
    assert hopstep.get(ref) == "late"


@hopstep.remote(timeout=TIMEOUT, max_retries=0)
def needs_a_slow_child(folder, ready):
    hopstep.get(ready)
    (folder / "middle").write_text(str(os.getpid()))
    return hopstep.get([sleep.remote("paused", 0), sleep.remote("slow", SLOW)])


@hopstep.remote
def reports_a_deadline(folder, ready):
    (folder / "top").write_text(str(os.getpid()))
    try:
        hopstep.get(needs_a_slow_child.remote(folder, ready))
    except TaskTimeoutError:
        return "missed"
    return "met"


@pytest.mark.parametrize("pause", [0.9, PAUSE])
@pytest.mark.parametrize("killed", [["top"], ["top", "middle"]], ids=" and ".join)
def test_an_adoption_excuses_no_slow_child(s, tmp_path, pause, killed):
    s.break_at("sleep", "name == 'paused'")
    ref = launch(s, reports_a_deadline, tmp_path, [hopstep.put(1)])
    stop = s.wait(PATIENCE)
    time.sleep(pause)
    for pid in [int((tmp_path / name).read_text()) for name in killed]:
        os.kill(pid, signal.SIGKILL)
    time.sleep(SLOW + 1)
    stop.resume()
    assert hopstep.get(ref) == "missed"


@hopstep.remote(num_cpus=0)
def pauses_after_a_submit(seconds):
    job = hopstep.submit(sleep, "in time", seconds)
    breakpoint()
    return or_late(job.result, timeout=TIMEOUT)


@pytest.mark.parametrize("pause", [SLOW - 1, PAUSE])
@pytest.mark.parametrize(("seconds", "answer"), [(SLOW, "late"), (0.1, "in time")])
def test_a_saved_jobs_time_counts_from_its_submit(s, pause, seconds, answer):
    ref = launch(s, pauses_after_a_submit, seconds)
    stop = s.wait(PATIENCE)
    time.sleep(pause)
    stop.resume()
    assert hopstep.get(ref) == answer


@hopstep.remote(num_cpus=0, timeout=TIMEOUT, max_retries=0)
def submits_and_then_waits(refs):
    hopstep.submit(take, refs[0])
    return hopstep.get(refs[1])


def test_an_unmarked_task_whose_submit_a_pause_held_back_keeps_its_lag(s):
    s.break_at("quick")
    paused = [(launch(s, quick), s.wait(PATIENCE)) for _ in range(2)]
    ref = submits_and_then_waits.remote([ref for ref, _ in paused])
    for _, stop in paused:
        time.sleep(TIMEOUT + 1)
        stop.resume()
    assert hopstep.get(ref) == "quick"


@hopstep.remote(num_cpus=0)
def waits_for_file(path):
    while not path.exists():
        time.sleep(0.01)


@hopstep.remote(num_cpus=0, shares_process=True, node="n1")
def races_in_a_shared_process(_gate):
    (first,), _ = hopstep.wait([sleep.remote("slow", 1), quick.remote()])
    return hopstep.get(first), os.getpid()


@hopstep.remote(num_cpus=0, shares_process=True, node="n1")
def holds_a_ref_beside_a_race(gate):
    followed, racer = take.remote(), races_in_a_shared_process.remote(waits_for_file.remote(gate))
    hopstep.get(sleep.remote("paused", 0))
    return hopstep.get([followed, racer])[1], os.getpid()


def test_a_follow_decides_no_race_of_a_task_that_only_shares_its_readers_process(
    make_cluster, tmp_path
):
    make_cluster(2, 1)
    with Session() as s:
        s.break_at("take")
        s.break_at("quick")
        s.break_at("sleep", "name == 'paused'")
        ref = launch(s, holds_a_ref_beside_a_race, tmp_path / "gate")
        stops = {stop.function: stop for stop in [s.wait(PATIENCE) for _ in range(2)]}
        # A process is shared only while its task waits, so the racer must not come sooner.
        eventually(lambda: s.tasks(stops["take"].job_id)[0].state == "blocked")
        (tmp_path / "gate").touch()
        assert s.wait(PATIENCE).function == "quick"
        with pytest.raises(StillWaiting):
            stops["take"].follow(timeout=PAUSE)
    raced, process = hopstep.get(ref)
    assert raced == ("quick", process)


def get_in_turn():
    return [hopstep.get(ref) for ref in [slow(), quick.remote()]]


async def await_in_turn():
    return [await ref for ref in [slow(), quick.remote()]]


def submit_with_both():
    return hopstep.submit(take, quick.remote(), slow()).id


@pytest.mark.parametrize("way", [get_in_turn, await_in_turn, submit_with_both])
def test_a_paused_child_does_not_hide_the_wait_for_its_slow_sibling(s, way):
    s.break_at("quick")
    ref = launch(s, call.options(timeout=TIMEOUT, max_retries=0), way)
    stop = s.wait(PATIENCE)
    time.sleep(PAUSE)
    assert hopstep.wait([ref], timeout=0) == ([], [ref])
    stop.resume()
    assert or_late(hopstep.get, ref) == "late"


def polls_its_child():
    ref = quick.remote()
    while not hopstep.wait([ref], timeout=0)[0]:
        time.sleep(0.05)
    return hopstep.get(ref)


def test_a_task_that_polls_its_paused_child_does_not_time_out(s):
    s.break_at("quick")
    ref = launch(s, call.options(timeout=TIMEOUT, max_retries=0), polls_its_child)
    stop = s.wait(PATIENCE)
    time.sleep(PAUSE)
    stop.resume()
    assert hopstep.get(ref) == "quick"


def pauses_after_a_future():
    quick.remote().future().result()
    ref = slow()
    breakpoint()
    return or_late(hopstep.get, ref, timeout=TIMEOUT)


def test_a_future_that_a_pause_held_earlier_lets_no_get_meet_its_deadline(s):
    s.break_at("quick")
    ref = launch(s, call, pauses_after_a_future)
    for _ in range(2):
        stop = s.wait(PATIENCE)
        time.sleep(PAUSE)
        stop.resume()
    assert hopstep.get(ref) == "late"


def leaves_its_child():
    return hopstep.get([quick.remote(), slow()][1])


def test_a_task_that_ends_before_its_child_is_resumed_still_misses_its_timeout(s):
    s.break_at("quick")
    ref = launch(s, call.options(timeout=TIMEOUT, max_retries=0), leaves_its_child)
    stop = s.wait(PATIENCE)
    assert or_late(hopstep.get, ref) == "late"
    assert stop.eval("1 + 1") == "2"


@hopstep.remote(num_cpus=0, timeout=3 * TIMEOUT / 2, max_retries=0)
def pauses_beside_a_failing_child(cancels):
    ref = sleep.options(timeout=SLOW + 0.5, max_retries=0).remote("never", 60)
    breakpoint()
    if cancels:
        hopstep.cancel(ref)
    try:
        hopstep.get(ref, timeout=TIMEOUT)
    except GetTimeoutError:
        return "late"
    except (TaskTimeoutError, TaskCancelledError):
        return "failed"


@pytest.mark.parametrize(("cancels", "answer"), [(False, "late"), (True, "failed")])
def test_a_failure_during_a_pause_comes_no_sooner_unless_it_is_cancelled(s, cancels, answer):
    ref = launch(s, pauses_beside_a_failing_child, cancels)
    stop = s.wait(PATIENCE)
    time.sleep(PAUSE)
    stop.resume()
    assert hopstep.get(ref) == answer

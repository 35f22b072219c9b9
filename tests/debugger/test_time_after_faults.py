"""A pause and a fault together give the answer that the fault gives alone."""

import asyncio
import os
import signal
import time

import pytest

import hopstep
from hopstep.debug import Session
from hopstep.exceptions import GetTimeoutError, TaskTimeoutError
from support import PATIENCE, eventually, launch
from traces import until

SLOW = 4.0


def sign_in(folder, name):
    (folder / "pid").with_suffix(f".{name}").write_text(str(os.getpid()))
    (folder / "pid").with_suffix(f".{name}").rename(folder / name)


def kill(folder, *names, after=0.0):
    """Kills these tasks' workers together, once the last has run for a while."""
    eventually(lambda: all((folder / name).exists() for name in names), PATIENCE)
    time.sleep(after)
    for pid in [int((folder / name).read_text()) for name in names]:
        os.kill(pid, signal.SIGKILL)


@hopstep.remote(num_cpus=0)
def quick():
    return "quick"


@hopstep.remote(num_cpus=0)
def slow(folder):
    sign_in(folder, "slow")
    time.sleep(SLOW)
    return "slow"


@hopstep.remote(num_cpus=0)
def relay(function, *args):
    return hopstep.get(function.remote(*args))


@hopstep.remote(num_cpus=0, max_retries=0)
def both(folder, source):
    ref = source[0] if isinstance(source, list) else source(folder)
    return hopstep.get([quick.remote(), ref])


def child(folder):
    return slow.remote(folder)


def grandchild(folder):
    return relay.remote(slow, folder)


@hopstep.remote(num_cpus=0)
def top(folder, source, timeout, between=None):
    sign_in(folder, "top")
    source = [slow.remote(folder)] if source == "lent by top" else source
    timed = both.options(timeout=timeout)
    try:
        hopstep.get(
            between.remote(timed, folder, source) if between else timed.remote(folder, source)
        )
    except TaskTimeoutError:
        return "missed"
    return "met"


@pytest.mark.parametrize("source", [child, grandchild])
@pytest.mark.parametrize(
    ("killed", "between", "answer"),
    [(["top", "slow"], None, "met"), (["top", "slow"], relay, "met"), (["slow"], None, "missed")],
    ids=["adopted", "below an adopted task", "not adopted"],
)
def test_only_a_fault_since_its_launch_counts_against_a_task(
    s, tmp_path, source, killed, between, answer
):
    s.break_at("quick")
    ref = launch(s, top, tmp_path, source, SLOW + 2.5, between)
    stop = s.wait(PATIENCE)
    kill(tmp_path, *killed, after=SLOW - 0.8)
    time.sleep(SLOW + 2)
    stop.resume()
    assert hopstep.get(ref) == answer


@pytest.mark.parametrize("source", ["lent by the client", "lent by top", child, grandchild])
@pytest.mark.parametrize("killed", [["top"], ["top", "slow"]], ids=" and ".join)
def test_an_adoption_excuses_no_result_that_is_slow_anyway(s, tmp_path, source, killed):
    s.break_at("quick")
    source = [launch(s, slow, tmp_path)] if source == "lent by the client" else source
    ref = launch(s, top, tmp_path, source, 1.0)
    stop = s.wait(PATIENCE)
    kill(tmp_path, *killed, after=0.5)
    time.sleep(SLOW + 2)
    stop.resume()
    assert hopstep.get(ref) == "missed"


def or_late(ref, timeout):
    try:
        return hopstep.get(ref, timeout=timeout)
    except GetTimeoutError:
        return "late"


@hopstep.remote(num_cpus=0)
def reader(folder, refs, timeout):
    sign_in(folder, "reader")
    if hopstep.current().attempt == 1:
        breakpoint()
    return or_late(refs[0], timeout)


def test_a_crash_in_a_pause_lets_no_retry_meet_a_deadline(s, tmp_path):
    lent = launch(s, slow, tmp_path)
    ref = launch(s, reader, tmp_path, [lent], 1.0)
    s.wait(PATIENCE)
    hopstep.get(lent)
    kill(tmp_path, "reader")
    assert hopstep.get(ref) == "late"


def test_a_retry_is_not_charged_for_a_crash_that_came_before_it(s, tmp_path):
    lent = launch(s, slow, tmp_path)
    ref = launch(s, reader, tmp_path, [lent], SLOW + 2.5)
    s.wait(PATIENCE)
    kill(tmp_path, "slow", after=SLOW - 0.8)
    hopstep.get(lent)
    kill(tmp_path, "reader")
    assert hopstep.get(ref) == "slow"


@hopstep.remote(num_cpus=0)
def pauses_at_its_end():
    time.sleep(SLOW)
    breakpoint()


@hopstep.remote(num_cpus=0)
def middle(folder):
    sign_in(folder, "middle")
    hopstep.get(pauses_at_its_end.remote())
    return "in time"


@hopstep.remote(num_cpus=0)
def hurried_when_retried(folder):
    sign_in(folder, "top")
    return or_late(middle.remote(folder), None if hopstep.current().attempt == 1 else SLOW - 1)


def test_an_adopted_task_takes_its_whole_time_however_soon_it_ends(s, tmp_path):
    ref = launch(s, hurried_when_retried, tmp_path)
    stop = s.wait(PATIENCE)
    kill(tmp_path, "top", "middle")
    eventually(lambda: any(event.kind == "adopted" for event in s.events()), PATIENCE)
    stop.resume()
    assert hopstep.get(ref) == "late"


@hopstep.remote(num_cpus=0, max_retries=1)
async def works_around_a_child(folder):
    sign_in(folder, "middle")
    time.sleep(2)
    await asyncio.sleep(0.1)
    await quick.remote()
    time.sleep(2)
    return "met"


@pytest.mark.parametrize(("timeout", "answer"), [(3.5, "missed"), (10, "met")])
def test_a_retry_is_charged_for_the_work_that_brings_it_back_to_its_paused_child(
    s, tmp_path, timeout, answer
):
    s.break_at("quick")
    ref = launch(s, works_around_a_child.options(timeout=timeout), tmp_path)
    stop = s.wait(PATIENCE)
    kill(tmp_path, "middle")
    eventually(lambda: any(event.kind == "adopted" for event in s.events()), PATIENCE)
    stop.resume()
    try:
        assert hopstep.get(ref) == answer
    except TaskTimeoutError:
        assert answer == "missed"


@hopstep.remote(num_cpus=0, timeout=SLOW - 1, max_retries=1)
def stalls(attempts):
    if hopstep.current().attempt <= attempts:
        time.sleep(PATIENCE)


@hopstep.remote(num_cpus=0)
def pauses_after_stalls(attempts):
    hopstep.wait([stalls.remote(attempts)])
    breakpoint()
    return "in time"


@hopstep.remote(num_cpus=0)
def impatient_when_retried(folder, attempts, timeout):
    sign_in(folder, "top")
    ref = pauses_after_stalls.remote(attempts)
    return or_late(ref, None if hopstep.current().attempt == 1 else timeout)


@pytest.mark.parametrize(
    ("attempts", "timeout", "answer"),
    [(1, SLOW - 1.5, "late"), (1, SLOW + 1, "in time"), (2, SLOW + 1, "late")],
)
def test_an_adopted_task_brings_along_its_childs_own_timeouts(
    s, tmp_path, attempts, timeout, answer
):
    ref = launch(s, impatient_when_retried, tmp_path, attempts, timeout)
    stop = s.wait(PATIENCE)
    kill(tmp_path, "top")
    eventually(lambda: any(event.kind == "adopted" for event in s.events()), PATIENCE)
    stop.resume()
    assert hopstep.get(ref) == answer


def test_a_job_that_changes_owner_in_a_pause_meets_its_readers_deadline(make_cluster, tmp_path):
    @hopstep.remote(node="n2")
    def price():
        breakpoint()
        return "in time"

    @hopstep.remote(node="n1")
    def quote():
        if hopstep.current().attempt > 1:
            until((tmp_path / "taken over").exists)
        job = hopstep.submit(price, key="order-17")
        sign_in(tmp_path, f"attempt{hopstep.current().attempt}")
        try:
            return job.result(timeout=2)
        except GetTimeoutError:
            return "late"

    cluster = make_cluster(4, node="n0")
    with Session(node="n0") as s:
        ref = launch(s, quote)
        stop = s.wait(PATIENCE)
        time.sleep(4)
        cluster.kill("n1")
        eventually(lambda: any(event.kind == "adopted" for event in s.events()), PATIENCE)
        (tmp_path / "taken over").touch()
        eventually((tmp_path / "attempt2").exists, PATIENCE)
        time.sleep(5)
        stop.resume()
        assert hopstep.get(ref) == "in time"


def test_it_brings_along_no_timeout_that_a_stall_caused(make_cluster, tmp_path):
    @hopstep.remote(node="n1", timeout=2)
    def lookup():
        sign_in(tmp_path, "lookup")
        if hopstep.current().attempt == 1:
            time.sleep(PATIENCE)

    @hopstep.remote(node="n0")
    def route():
        hopstep.get(lookup.remote())
        breakpoint()
        return "in time"

    @hopstep.remote(node="n0")
    def quote():
        sign_in(tmp_path, "top")
        return or_late(route.remote(), None if hopstep.current().attempt == 1 else 1.5)

    cluster = make_cluster(3, node="n0")
    with Session(node="n0") as s:
        ref = launch(s, quote)
        eventually((tmp_path / "lookup").exists, PATIENCE)
        cluster.freeze("n1")
        time.sleep(2.3)
        cluster.thaw("n1")
        stop = s.wait(PATIENCE)
        kill(tmp_path, "top")
        eventually(lambda: any(event.kind == "adopted" for event in s.events()), PATIENCE)
        stop.resume()
        assert hopstep.get(ref) == "in time"


@pytest.mark.parametrize(("timeout", "answer"), [(1.5, "late"), (PATIENCE, "in time")])
def test_it_brings_along_a_timeout_that_its_child_had_in_a_wait(s, tmp_path, timeout, answer):
    @hopstep.remote(num_cpus=0)
    def hangs():
        time.sleep(PATIENCE)

    @hopstep.remote(num_cpus=0, timeout=3, max_retries=1)
    def lookup():
        if hopstep.current().attempt == 1:
            hopstep.get(hangs.remote())

    @hopstep.remote(num_cpus=0)
    def route():
        hopstep.get(lookup.remote())
        breakpoint()
        return "in time"

    @hopstep.remote(num_cpus=0)
    def quote():
        sign_in(tmp_path, "top")
        return or_late(route.remote(), None if hopstep.current().attempt == 1 else timeout)

    ref = launch(s, quote)
    stop = s.wait(PATIENCE)
    kill(tmp_path, "top")
    eventually(lambda: any(event.kind == "adopted" for event in s.events()), PATIENCE)
    stop.resume()
    assert hopstep.get(ref) == answer


@pytest.mark.parametrize(("takes", "answer"), [(0, "priced"), (SLOW + 1, "late")])
def test_an_adopted_task_whose_ref_was_dropped_keeps_its_adopters_time(s, tmp_path, takes, answer):
    @hopstep.remote(num_cpus=0)
    def price():
        time.sleep(takes)
        return "priced"

    @hopstep.remote(num_cpus=0)
    def notify(refs):
        breakpoint()
        (tmp_path / "draft").write_text(or_late(refs[0], 2))
        (tmp_path / "draft").rename(tmp_path / "answer")

    @hopstep.remote(num_cpus=0)
    def quote():
        notify.remote([price.remote()])
        sign_in(tmp_path, "top")
        until((tmp_path / "answer").exists)

    ref = launch(s, quote)
    stop = s.wait(PATIENCE)
    kill(tmp_path, "top", after=SLOW)
    eventually(lambda: any(event.kind == "adopted" for event in s.events()), PATIENCE)
    stop.resume()
    hopstep.get(ref)
    assert (tmp_path / "answer").read_text() == answer


def test_a_stall_lets_no_adopted_sleeper_meet_a_deadline(make_cluster, tmp_path):
    @hopstep.remote(node="n1")
    def route():
        sign_in(tmp_path, "route")
        time.sleep(SLOW)
        breakpoint()
        return "in time"

    @hopstep.remote(node="n0")
    def quote():
        sign_in(tmp_path, "top")
        return or_late(route.remote(), None if hopstep.current().attempt == 1 else SLOW - 0.8)

    cluster = make_cluster(3, node="n0")
    with Session(node="n0") as s:
        ref = launch(s, quote)
        eventually((tmp_path / "route").exists, PATIENCE)
        cluster.freeze("n1")
        time.sleep(2.3)
        cluster.thaw("n1")
        stop = s.wait(PATIENCE)
        kill(tmp_path, "top")
        eventually(lambda: any(event.kind == "adopted" for event in s.events()), PATIENCE)
        stop.resume()
        assert hopstep.get(ref) == "late"

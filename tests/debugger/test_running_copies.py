"""A copy that another attempt had launched before the stop stands still during the pause."""

import socket
import sqlite3
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from debugging import at, event, result

import hopstep
from hopstep.debug import AmbiguousTarget
from support import PATIENCE, eventually, launch
from traces import lines, note, until


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=3, node="n0")


def mark(folder):
    return folder / f"turns of {hopstep.current().task_id}"


def beat(path, over):
    while not over.exists():
        note(path)
        time.sleep(0.005)


@hopstep.remote(node="n2", num_cpus=0.25)
def fare(folder, city):
    path = mark(folder)
    pulse = path.with_name(f"{path.name} heart"), folder / "over"
    threading.Thread(target=beat, args=pulse, daemon=True).start()
    note(folder / city, f"{hopstep.current().task_id} {hopstep.current().job_id}")
    beat(path, folder / "over")
    return city


@hopstep.remote(node="n1", num_cpus=0.25, retry_exceptions=True)
def route(folder, start):
    read = start(folder)
    if hopstep.current().attempt == 1:
        until(lambda: lines(folder / "Oslo") and not (folder / "stay").exists())
        raise OSError("the database hiccuped")
    return read()


def calls(folder):
    ref = fare.remote(folder, "Oslo")
    return lambda: hopstep.get(ref)


def submits(folder):
    return hopstep.submit(fare, folder, "Oslo").result


def submits_through_a_child(folder):
    return hopstep.remote(num_cpus=0)(lambda: submits(folder)()).remote().future().result


def submits_a_caller_with_a_time(folder):
    caller = hopstep.remote(num_cpus=0)(lambda _time: calls(folder)())
    return hopstep.submit(caller, time.time()).result


def both(folder, city="Oslo"):
    """The task and the job of each attempt's call."""
    eventually(lambda: len(lines(folder / city)) == 2, PATIENCE, "both calls to start")
    return [line.split() for line in lines(folder / city)]


def turns(folder, task):
    return len(lines(folder / f"turns of {task}"))


def await_turns(folder, task):
    before = turns(folder, task)
    eventually(lambda: turns(folder, task) > before + 20, PATIENCE, f"{task} to run on")


def assert_still(folder, task):
    """It may finish its line."""
    before = turns(folder, task)
    assert not until(lambda: turns(folder, task) > before + 1, 0.5)


@pytest.mark.parametrize("is_marked", [False, True], ids=["attached", "marked"])
@pytest.mark.parametrize("start", [calls, submits])
def test_a_running_copy_stands_still_until_the_resume(s, tmp_path, start, is_marked):
    ref = launch(s, route, tmp_path, start) if is_marked else route.remote(tmp_path, start)
    (copy, _), (own, _) = both(tmp_path)
    stop = s.pause(own, timeout=PATIENCE)
    assert_still(tmp_path, copy)
    await_turns(tmp_path, f"{copy} heart")
    stop.resume()
    await_turns(tmp_path, copy)
    s.pause(own, timeout=PATIENCE)
    assert_still(tmp_path, copy)
    s.detach()
    await_turns(tmp_path, copy)
    note(tmp_path / "over")
    assert result(ref) == "Oslo"


@pytest.mark.parametrize("start", [submits_through_a_child, submits_a_caller_with_a_time])
def test_a_copy_in_a_second_job_stands_still_below_a_retry_in_the_middle(s, tmp_path, start):
    ref = hopstep.remote(num_cpus=0)(lambda: hopstep.get(route.remote(tmp_path, start))).remote()
    (copy, _), (own, _) = both(tmp_path)
    stop = s.pause(own, timeout=PATIENCE)
    assert_still(tmp_path, copy)
    stop.resume()
    await_turns(tmp_path, copy)
    note(tmp_path / "over")
    assert result(ref) == "Oslo"


def test_a_task_whose_parent_has_ended_stops_beside_another_branchs_retry(s, tmp_path):
    @hopstep.remote(retry_exceptions=True)
    def fires(city):
        assert city == "Oslo" or hopstep.current().attempt > 1
        fare.remote(tmp_path, city)

    @hopstep.remote
    def top():
        hopstep.get([fires.remote("Oslo"), fires.remote("Bergen")])
        until((tmp_path / "over").exists, PATIENCE)

    ref = top.remote()
    first, retried = (
        eventually(lambda city=city: lines(tmp_path / city), PATIENCE)[0].split()[0]
        for city in ("Oslo", "Bergen")
    )
    for own, other in (first, retried), (retried, first):
        stop = s.pause(own, timeout=PATIENCE)
        assert stop.task_id == own
        await_turns(tmp_path, other)
        stop.resume()
    note(tmp_path / "over")
    result(ref)


def test_a_caught_tasks_copy_stands_still_and_its_sibling_runs_on(s, tmp_path):
    def calls_two(folder):
        refs = [fare.remote(folder, city) for city in ("Bergen", "Oslo")]
        until(lambda: lines(folder / "Bergen"))
        return lambda: hopstep.get(refs)

    note(tmp_path / "stay")
    ref = route.remote(tmp_path, calls_two)
    copy, _ = eventually(lambda: lines(tmp_path / "Oslo"), PATIENCE)[0].split()
    s.catch("fare", "city == 'Oslo'")
    (tmp_path / "stay").unlink()
    stop = s.wait(PATIENCE)
    assert_still(tmp_path, copy)
    assert copy in event(s, "relaunched").detail
    for sibling, _ in both(tmp_path, "Bergen"):
        await_turns(tmp_path, sibling)
    stop.resume()
    await_turns(tmp_path, copy)
    note(tmp_path / "over")
    assert result(ref) == ["Bergen", "Oslo"]


def test_a_second_job_that_stands_still_holds_its_readers_timeout(s, tmp_path):
    @hopstep.remote(num_cpus=0)
    def reads(job):
        note(tmp_path / "reading")
        return hopstep.job(job).result(timeout=2)

    ref = route.remote(tmp_path, submits)
    (_, job), (own, _) = both(tmp_path)
    stop = s.pause(own, timeout=PATIENCE)
    reader = reads.remote(job)
    assert until((tmp_path / "reading").exists)
    assert not until(lambda: hopstep.wait([reader], timeout=0)[0], 2.5)
    note(tmp_path / "over")
    stop.resume()
    assert (result(ref), result(reader)) == ("Oslo", "Oslo")


def test_a_job_that_stands_still_can_be_cancelled(s, tmp_path):
    route.remote(tmp_path, submits)
    (_, job), (own, _) = both(tmp_path)
    s.pause(own, timeout=PATIENCE)
    hopstep.job(job).cancel()
    with pytest.raises(hopstep.exceptions.TaskCancelledError):
        hopstep.job(job).result(timeout=PATIENCE)
    note(tmp_path / "over")


def test_productions_running_job_with_other_arguments_runs_on(s, tmp_path):
    def submits_the_next(folder):
        city = "Oslo" if hopstep.current().attempt == 1 else "Bergen"
        return hopstep.submit(fare, folder, city).result

    ref = route.remote(tmp_path, submits_the_next)
    own, _ = eventually(lambda: lines(tmp_path / "Bergen"), PATIENCE)[0].split()
    stop = s.pause(own, timeout=PATIENCE)
    await_turns(tmp_path, lines(tmp_path / "Oslo")[0].split()[0])
    note(tmp_path / "over")
    stop.resume()
    assert result(ref) == "Bergen"


def transaction(folder, _address):
    database = sqlite3.connect(folder / hopstep.current().task_id)
    database.execute("begin immediate")
    return database


def connection(_folder, address):
    return socket.create_connection(address)


@pytest.mark.parametrize("take", [transaction, connection])
def test_a_copy_stands_still_only_once_it_is_in_nobodys_way(s, tmp_path, take):
    @hopstep.remote(node="n2", num_cpus=0.25)
    def books(folder, address):
        held = take(folder, address)
        note(folder / "Oslo", hopstep.current().task_id)
        beat(mark(folder), folder / "close")
        held.close()
        note(folder / "closed")
        beat(mark(folder), folder / "over")

    with socket.create_server(("127.0.0.1", 0)) as server:
        address = server.getsockname()
        ref = route.remote(tmp_path, lambda folder: books.remote(folder, address).future().result)
        [copy], [own] = both(tmp_path)
        with pytest.raises(AmbiguousTarget, match=f"{copy} .* cannot stand still"):
            s.pause(own, timeout=PATIENCE)
        await_turns(tmp_path, copy)
        await_turns(tmp_path, own)
        note(tmp_path / "close")
        eventually(lambda: len(lines(tmp_path / "closed")) == 2, PATIENCE)
        stop = s.pause(own, timeout=PATIENCE)
        assert_still(tmp_path, copy)
        note(tmp_path / "over")
        stop.resume()
        result(ref)


def works(folder):
    note(folder / "Oslo", hopstep.current().task_id)
    beat(mark(folder), folder / "stop")
    return "Oslo"


@hopstep.remote(node="n2", num_cpus=0)
def in_a_pool(folder):
    with ThreadPoolExecutor() as pool:
        return pool.submit(works, folder).result()


@hopstep.remote(node="n2", num_cpus=0)
def in_a_subprocess(folder):
    loop = 'while [ ! -e "$1" ]; do echo >> "$2"; sleep 0.005; done'
    with subprocess.Popen(["sh", "-c", loop, "-", folder / "stop", mark(folder)]) as command:
        note(folder / "Oslo", hopstep.current().task_id)
        until(lambda: command.poll() is not None)
    return "Oslo"


shared = hopstep.remote(node="n2", num_cpus=0, shares_process=True)(works)


@pytest.mark.parametrize(
    "task", [in_a_pool, in_a_subprocess, shared], ids=["in a pool", "subprocess", "shared"]
)
@pytest.mark.parametrize("is_job", [False, True], ids=["call", "job"])
def test_no_stop_is_shown_beside_a_copy_that_runs_on(s, tmp_path, task, is_job):
    def start(folder):
        return (hopstep.submit(task, folder) if is_job else task.remote(folder).future()).result

    ref = route.remote(tmp_path, start)
    [copy], [own] = both(tmp_path)
    with pytest.raises(AmbiguousTarget, match=f"{copy} .* cannot stand still") as refusal:
        s.pause(own, timeout=PATIENCE)
    assert (refusal.value.candidates, s.stops()) == ([], [])
    note(tmp_path / "stop")
    assert result(ref) == "Oslo"


@pytest.mark.parametrize("ends", [False, True], ids=["runs on", "ends"])
def test_a_breakpoint_waits_briefly_for_the_end_of_such_a_copy(s, tmp_path, ends):
    @hopstep.remote(node="n2", num_cpus=0)
    def books(folder, address):
        with connection(folder, address):
            is_first = not lines(folder / "Oslo")
            note(folder / "Oslo", hopstep.current().task_id)
            if is_first:
                return until((folder / "over").exists)
            return "Oslo"  # @booked

    with socket.create_server(("127.0.0.1", 0)) as server:
        address = server.getsockname()
        s.break_at(at("booked", __file__))
        ref = launch(s, route, tmp_path, lambda it: books.remote(it, address).future().result)
        [copy], [own] = both(tmp_path)
        if ends:
            note(tmp_path / "over")
            stop = s.wait(PATIENCE)
            assert stop.task_id == own
            stop.resume()
        else:
            assert copy in event(s, "breakpoints_dropped").detail
        assert result(ref) == "Oslo"
        note(tmp_path / "over")


def test_a_step_gets_a_lock_that_the_copy_has(s, tmp_path):
    @hopstep.remote(node="n2", num_cpus=0.25)
    def books(folder):
        until(lambda: not (folder / "lock").exists())  # @lock
        note(folder / "lock")
        note(folder / "Oslo")
        until((folder / "over").exists)
        (folder / "lock").unlink()
        return True

    def start(folder):
        ref = books.remote(folder)
        return lambda: hopstep.get(ref)

    note(tmp_path / "stay")
    ref = launch(s, route, tmp_path, start)
    assert until((tmp_path / "Oslo").exists)
    s.break_at(at("lock", __file__), temporary=True)
    (tmp_path / "stay").unlink()
    stop = s.wait(PATIENCE)
    note(tmp_path / "over")
    landing = stop.next(timeout=PATIENCE)
    assert landing.line == stop.line + 1
    landing.resume()
    assert result(ref)

"""A caller that waited for a pause goes on waiting while the paused task's parent is retried."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager

import pytest
from debuggees import await_file, note, noted, notes
from debugging import at, event, running_task

import hopstep
from hopstep.exceptions import GetTimeoutError
from support import PATIENCE, eventually, stop_in

LIMIT = 3


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=5, node="n0")


@contextmanager
def caller_of(result, gate, stop):
    """The call must outlast its timeout after the block. Only then may the job go on."""
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(result, timeout=LIMIT)
        try:
            yield answer
            assert not wait([answer], timeout=LIMIT + 1).done
        finally:
            gate.touch()
            stop.resume()


@hopstep.remote
def slow_to_wait(log):
    ref = noted.options(node="n2").remote(log, 4)
    time.sleep(LIMIT + 1)
    return hopstep.get(ref)


@pytest.mark.parametrize("saved", [False, True], ids=["plain", "saved"])
def test_a_retry_has_adopted_the_task_and_has_yet_to_wait_for_it(s, cluster, gate, log, saved):
    s.break_at(at("noted"))
    parent = slow_to_wait.options(node="n1")
    with s.marking():
        work = hopstep.submit(parent, log) if saved else parent.remote(log).future()
    stop = s.wait(PATIENCE)
    running_task(s, "slow_to_wait", "blocked")
    with caller_of(work.result, gate, stop) as answer:
        cluster.kill("n1")
        event(s, "adopted")
    assert (answer.result(), notes(log)) == (8, ["began", "ended"])


@hopstep.remote
def slow_the_third_time(gate, log, pid):
    attempt = hopstep.current().attempt
    pid.write_text(str(os.getpid()))
    if attempt == 3:
        await_file(gate)
    return hopstep.get(noted.options(node="n2").remote(log, attempt))


def test_a_retry_is_lost_while_its_launch_waits_for_a_twin(s, gate, log, tmp_path):
    pid = tmp_path / "pid"
    ref, stop = stop_in(s, at("noted"), slow_the_third_time, gate, log, pid)
    running_task(s, "slow_the_third_time", "blocked")
    with caller_of(ref.future().result, gate, stop) as answer:
        os.kill(int(pid.read_text()), signal.SIGKILL)
        event(s, "relaunched")
        second = pid.read_text()
        os.kill(int(second), signal.SIGKILL)
        eventually(lambda: pid.read_text() != second)
    assert answer.result() == 6


@hopstep.remote
def naps_the_second_time(gate, log):
    if hopstep.current().attempt == 1:
        return hopstep.get(noted.options(node="n2").remote(log, 1))
    note(log, "retried")
    await_file(gate)
    began = time.time()
    time.sleep(0.5)
    return time.time() - began


def test_a_retrys_sleep_is_not_put_off_by_its_way_back_to_a_pause(s, cluster, gate, log):
    ref, stop = stop_in(s, at("noted"), naps_the_second_time.options(node="n1"), gate, log)
    running_task(s, "naps_the_second_time", "blocked")
    with caller_of(ref.future().result, gate, stop) as answer:
        cluster.kill("n1")
        eventually(lambda: "retried" in notes(log), PATIENCE)
    # It has spent `LIMIT + 1` at the gate.
    assert hopstep.get(ref, timeout=PATIENCE) < LIMIT
    assert answer.exception() is None


@hopstep.remote
def never_waits(gate, log):
    noted.options(node="n2").remote(log, 4)
    await_file(gate)


def test_a_caller_that_was_not_held_is_not_held_by_the_retry(s, cluster, gate, log):
    ref, _ = stop_in(s, at("noted"), never_waits.options(node="n1"), gate, log)
    cluster.kill("n1")
    event(s, "adopted")
    with pytest.raises(GetTimeoutError):
        hopstep.get(ref, timeout=0.5)

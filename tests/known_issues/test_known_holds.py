"""Open bugs: work that no session had marked is not timed, and not fenced."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from open_bugs import expect, known, outcome, pausing, result

import hopstep
from hopstep.exceptions import GetTimeoutError, TaskTimeoutError
from support import launch

pytestmark = pytest.mark.debugger


@known("nobody notes when another submitter's job ends", always=False)
def test_anothers_job_that_ends_during_a_pause_still_misses_a_deadline(cluster):
    @hopstep.remote(num_cpus=0)
    def slow():
        time.sleep(5)

    def checked():
        pass

    @hopstep.remote(num_cpus=0)
    def reader(job_id):
        checked()
        return outcome(lambda: hopstep.job(job_id).result(timeout=1), GetTimeoutError)

    with pausing("checked", 7) as s:
        expect(result(launch(s, reader, hopstep.submit(slow).id)), "GetTimeoutError")


@known("a task's clock stops with a future that has a callback, though it works on", always=False)
def test_work_after_giving_a_held_future_a_callback_counts_in_a_race(cluster):
    @hopstep.remote(num_cpus=0)
    def child():
        pass

    @hopstep.remote(num_cpus=0)
    def slow():
        future = child.remote().future()
        future.add_done_callback(id)
        time.sleep(4)
        future.result()

    @hopstep.remote(num_cpus=0)
    def winner():
        slower, quick = slow.remote(), hopstep.remote(num_cpus=0)(lambda: time.sleep(2.5)).remote()
        return "quick" if hopstep.wait([slower, quick])[0] == [quick] else "slow"

    with pausing("child", 4.5) as s:
        got = result(launch(s, winner))
    expect(got, "quick")


@known(
    "lag from a wait beside another thread is a guess, which makes no result too late", always=False
)
def test_a_deadline_after_two_threads_gets_leaves_out_the_pause(cluster):
    @hopstep.remote(num_cpus=0)
    def child():
        pass

    @hopstep.remote(num_cpus=0)
    def nap(seconds):
        time.sleep(seconds)

    @hopstep.remote(num_cpus=0)
    def reader():
        sibling = nap.remote(3)
        list(ThreadPoolExecutor(2).map(hopstep.get, [child.remote(), nap.remote(0.5)]))
        return outcome(lambda: hopstep.get(sibling, timeout=1), GetTimeoutError)

    with pausing("child", 4) as s:
        got = result(launch(s, reader))
    expect(got, "GetTimeoutError")


@known("outside work that ends during a pause seems to have taken no time", always=False)
def test_a_wait_for_a_subprocess_counts_before_the_next_deadline(cluster):
    @hopstep.remote(num_cpus=0)
    def child():
        pass

    @hopstep.remote(num_cpus=0)
    def slow():
        time.sleep(2)
        return "in time"

    @hopstep.remote(num_cpus=0)
    def reader():
        sibling = slow.remote()
        with subprocess.Popen(["sleep", "3"]):
            hopstep.get(child.remote())
        return outcome(lambda: hopstep.get(sibling, timeout=1), GetTimeoutError)

    with pausing("child", 4) as s:
        got = result(launch(s, reader))
    expect(got, "in time")


@known("a task that looks for what a paused child does passes for work", always=False)
def test_a_parent_that_polls_only_through_tasks_is_not_charged(cluster, tmp_path):
    @hopstep.remote(num_cpus=0)
    def child():
        (tmp_path / "up").touch()

    @hopstep.remote(num_cpus=0)
    def is_up():
        time.sleep(0.2)
        return (tmp_path / "up").exists()

    @hopstep.remote(num_cpus=0, timeout=3, max_retries=0)
    def parent():
        ref = child.remote()
        while not hopstep.get(is_up.remote()):
            pass
        return hopstep.get(ref) or "in time"

    with pausing("child", 5) as s:
        got = outcome(lambda: result(launch(s, parent)), TaskTimeoutError)
    expect(got, "in time")


@known("a subprocess returns a client to the real time", always=False)
def test_a_clients_deadline_after_a_subprocess_leaves_out_the_pause(cluster):
    @hopstep.remote(num_cpus=0)
    def child():
        pass

    @hopstep.remote(num_cpus=0)
    def slow():
        time.sleep(3)

    with pausing("child", 4) as s:
        first, second = launch(s, child), launch(s, slow)
        result(first)
        subprocess.run(["true"], check=True)
        got = outcome(lambda: hopstep.get(second, timeout=0.5), GetTimeoutError)
    expect(got, "GetTimeoutError")

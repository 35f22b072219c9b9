"""Open bugs: debugging changes which timeout fires, or which task wins a race."""

import asyncio
import concurrent.futures
import os
import queue
import sys
import threading
import time

import pytest
from open_bugs import (
    crash_first_attempt,
    expect,
    first_line,
    known,
    new_session,
    outcome,
    pausing,
    result,
)

import hopstep
from hopstep.exceptions import GetTimeoutError, TaskTimeoutError
from support import PATIENCE, launch, run_script
from traces import note, until

pytestmark = pytest.mark.debugger


@known("a task that starts in a paused task's slot is not charged the wait that it was spared")
def test_a_slot_that_a_pause_frees_decides_no_race(make_cluster, tmp_path):
    def compile_rates():
        time.sleep(4)

    @hopstep.remote(node="n1")
    def build():
        note(tmp_path / "building")
        compile_rates()

    @hopstep.remote
    def quote(seconds):
        time.sleep(seconds)

    @hopstep.remote(node="n0")
    def winner():
        built = build.remote()
        until((tmp_path / "building").exists)
        queued, far = quote.options(node="n1").remote(0), quote.options(node="n2").remote(2.5)
        return "far" if hopstep.wait([queued, far])[0] == [far] else "queued"

    make_cluster(3, 1)
    with pausing("compile_rates", 3) as s:
        got = result(launch(s, winner))
    expect(got, "far")


@pytest.mark.skipif(sys.version_info >= (3, 12), reason="only Python 3.11 traces every call")
@known("what tracing costs pure Python is estimated, and on the long side", always=False)
def test_a_breakpoint_that_is_never_hit_changes_no_timeout_of_pure_python(cluster, tmp_path):
    def never_called():
        pass

    def digest(record):
        return record

    @hopstep.remote(timeout=1.5, max_retries=0)
    def audit():
        note(tmp_path / "began")
        while not (tmp_path / "enough").exists():
            for _ in range(1000):
                digest(b"")
        return "audited"

    with new_session() as s:
        s.break_at("never_called")
        ref = launch(s, audit)
        first_line(tmp_path / "began")
        time.sleep(3.5)
        note(tmp_path / "enough")
        expect(outcome(lambda: result(ref), TaskTimeoutError), "TaskTimeoutError")


@known("own code beside a paused child may be polling the child, so it is not charged")
@pytest.mark.parametrize("pause", [3, 5.5], ids=["past the resume", "within the pause"])
def test_a_parent_that_works_beside_a_paused_child_times_out(cluster, pause):
    @hopstep.remote
    def child():
        return "in time"

    @hopstep.remote(timeout=3, max_retries=0)
    def parent():
        ref = child.remote()
        time.sleep(4)
        return hopstep.get(ref)

    with pausing("child", pause) as s:
        got = outcome(lambda: result(launch(s, parent)), TaskTimeoutError)
    expect(got, "TaskTimeoutError")


@known("a client that uses Session has no clock of its own, so it sees the pause")
@pytest.mark.parametrize("form", ["as_completed", "wait_for"])
def test_a_clients_races_and_deadlines_leave_out_a_pause(cluster, form):
    @hopstep.remote
    def fast():
        return "fast"

    @hopstep.remote
    def slow():
        time.sleep(2)
        return "slow"

    def read(first, second):
        if form == "as_completed":
            futures = first.future(), second.future()
            return next(concurrent.futures.as_completed(futures, PATIENCE)).result()
        return asyncio.run(asyncio.wait_for(first, 2))

    with pausing("fast", 4) as s:
        refs = launch(s, fast), launch(s, slow)
        got = outcome(lambda: read(*refs), TimeoutError)
    expect(got, "fast")


@known("loops that poll, compiled waits and other threads than the task's own run in real time")
def test_a_tasks_thread_timeouts_leave_out_a_pause(cluster):
    @hopstep.remote
    def child():
        return "live"

    @hopstep.remote
    def quote(form, refs):
        ref, box = refs[0], queue.SimpleQueue()
        if form == "poll":
            for _ in range(20):
                if hopstep.wait([ref], timeout=0)[0]:
                    return hopstep.get(ref)
                time.sleep(0.1)
            return "fallback"
        ref.future().add_done_callback(lambda future: box.put(future.result()))
        if form == "timer":
            threading.Timer(2, box.put, ["fallback"]).start()
        return outcome(lambda: box.get(timeout=2 if form == "compiled" else None), queue.Empty)

    forms = "poll", "timer", "compiled"
    with pausing("child", 5) as s:
        ref = launch(s, child)
        got = {form: launch(s, quote, form, [ref]) for form in forms}
        got = {form: result(each) for form, each in got.items()}
    expect(got, dict.fromkeys(forms, "live"))


@known("an adopted task is charged for a stall of its machine before the retry", always=False)
def test_an_adopted_task_is_not_charged_for_an_earlier_stall(make_cluster, tmp_path):
    def checked(value):
        return value

    @hopstep.remote(node="n1")
    def route():
        note(tmp_path / "began")
        until((tmp_path / "frozen").exists)
        return checked("live")

    @hopstep.remote(node="n0")
    def quote():
        note(tmp_path / "pids", os.getpid())
        ref = route.remote()
        try:
            return hopstep.get(ref, timeout=2)
        except GetTimeoutError:
            hopstep.wait([ref])
            return "fallback"

    cluster = make_cluster(3, node="n0")
    with new_session(node="n0") as s:
        s.break_at("checked", temporary=True)
        ref = launch(s, quote)
        first_line(tmp_path / "began")
        cluster.freeze("n1")
        note(tmp_path / "frozen")
        time.sleep(2.3)
        cluster.thaw("n1")
        s.wait(PATIENCE)
        crash_first_attempt(tmp_path / "pids")
        time.sleep(1)
        s.resume_all()
        expect(result(ref), "live")


@known("only a saved job's owner tells those who wait for it of a pause", always=False)
def test_a_client_does_not_time_out_in_a_pause_when_the_jobs_owner_is_lost(make_cluster, tmp_path):
    def checked():
        return 42

    @hopstep.remote(node="n2")
    def price():
        note(tmp_path / "began")
        until((tmp_path / "go").exists)
        return checked()

    cluster = make_cluster(5, node="n1")
    with concurrent.futures.ThreadPoolExecutor(1) as client, new_session(node="n2") as s:
        s.break_at("checked")
        with s.marking():
            job_id = hopstep.submit(price).id
        first_line(tmp_path / "began")
        hopstep.shutdown()
        hopstep.init(cluster.file, node="n3")
        job = hopstep.job(job_id)
        assert outcome(lambda: job.result(timeout=0.5), GetTimeoutError) == "GetTimeoutError"
        cluster.freeze("n1")
        note(tmp_path / "go")
        s.wait(PATIENCE)
        answer = client.submit(outcome, lambda: job.result(timeout=0.5), GetTimeoutError)
        concurrent.futures.wait([answer], 3)
        got = answer.result() if answer.done() else "still waiting"
        cluster.thaw("n1")
    expect(got, "still waiting")


@known("only refs' futures are put in order, and each thread's get ends by itself", always=False)
def test_a_pause_decides_no_race_between_a_pools_gets(cluster):
    @hopstep.remote(num_cpus=0)
    def quick():
        return "quick"

    @hopstep.remote(num_cpus=0)
    def slow():
        time.sleep(2)

    @hopstep.remote
    def first():
        with concurrent.futures.ThreadPoolExecutor(2) as pool:
            futures = [pool.submit(hopstep.get, child.remote()) for child in (quick, slow)]
            return next(concurrent.futures.as_completed(futures)).result()

    with pausing("quick", 4) as s:
        got = result(launch(s, first))
    expect(got, "quick")


@known("a module's thread returns to the real time as its task ends", always=False)
def test_a_timer_that_outlives_a_paused_task_is_not_early(make_cluster, write_script):
    uploads = """
        import asyncio, threading, time
        import hopstep

        LOOP = asyncio.new_event_loop()
        threading.Thread(target=LOOP.run_forever, daemon=True).start()

        async def upload(path):
            began = time.monotonic()
            timer = LOOP.create_task(asyncio.sleep(2))
            while not timer.done():
                await asyncio.sleep(0.05)
            path.with_suffix(".new").write_text(str(time.monotonic() - began > 1.5))
            path.with_suffix(".new").rename(path)

        @hopstep.remote
        def hand_over(path):
            asyncio.run_coroutine_threadsafe(upload(path), LOOP)
            time.sleep(0.2)
    """
    write_script(uploads, "uploads.py")
    script = write_script("""
        import pathlib, time, hopstep, uploads
        from hopstep.debug import Session
        path = pathlib.Path(__file__).with_name("sent")
        with Session() as session, session.marking():
            session.break_at("hand_over")
            ref = uploads.hand_over.remote(path)
            stop = session.wait(20)
            time.sleep(3)
            stop.resume()
            hopstep.get(ref)
            time.sleep(3)
            print(path.exists() and path.read_text())
    """)
    expect(run_script(script, cluster=make_cluster(1, 4, connect=False)).stdout, "True\n")

"""Timeouts that wait on a pause through a poll, a thread, an ended task or a fault."""

import concurrent.futures
import os
import queue
import select
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from debugging import result

import hopstep
from hopstep.debug import Session
from hopstep.exceptions import GetTimeoutError
from support import PATIENCE, eventually, launch, pausing, run_script
from traces import lines, note, until


def or_late(call):
    try:
        return call()
    except GetTimeoutError:
        return "late"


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
        return box.get(timeout=2 if form == "compiled" else None)

    forms = "poll", "timer", "compiled"
    with pausing("child", 5) as s:
        ref = launch(s, child)
        got = {form: launch(s, quote, form, [ref]) for form in forms}
        got = {form: result(each) for form, each in got.items()}
    assert got == dict.fromkeys(forms, "live")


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
    with Session(node="n0") as s:
        s.break_at("checked", temporary=True)
        ref = launch(s, quote)
        eventually(lambda: lines(tmp_path / "began"), PATIENCE)
        cluster.freeze("n1")
        note(tmp_path / "frozen")
        time.sleep(2.3)
        cluster.thaw("n1")
        s.wait(PATIENCE)
        os.kill(int(lines(tmp_path / "pids")[0]), signal.SIGKILL)
        eventually(lambda: len(lines(tmp_path / "pids")) > 1, PATIENCE, "the retry")
        time.sleep(1)
        s.resume_all()
        assert result(ref) == "live"


def test_a_client_does_not_time_out_in_a_pause_when_the_jobs_owner_is_lost(make_cluster, tmp_path):
    def checked():
        return 42

    @hopstep.remote(node="n2")
    def price():
        note(tmp_path / "began")
        until((tmp_path / "go").exists)
        return checked()

    cluster = make_cluster(5, node="n1")
    with concurrent.futures.ThreadPoolExecutor(1) as client, Session(node="n2") as s:
        s.break_at("checked")
        with s.marking():
            job_id = hopstep.submit(price).id
        eventually(lambda: lines(tmp_path / "began"), PATIENCE)
        hopstep.shutdown()
        hopstep.init(cluster.file, node="n3")
        job = hopstep.job(job_id)
        assert or_late(lambda: job.result(timeout=0.5)) == "late"
        cluster.freeze("n1")
        note(tmp_path / "go")
        s.wait(PATIENCE)
        answer = client.submit(or_late, lambda: job.result(timeout=0.5))
        concurrent.futures.wait([answer], 3)
        got = answer.result() if answer.done() else "still waiting"
        cluster.thaw("n1")
    assert got == "still waiting"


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
    assert run_script(script, cluster=make_cluster(1, 4, connect=False)).stdout == "True\n"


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
        return or_late(lambda: hopstep.get(sibling, timeout=1))

    with pausing("child", 4) as s:
        got = result(launch(s, reader))
    assert got == "late"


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
        return or_late(lambda: hopstep.get(sibling, timeout=1))

    with pausing("child", 4) as s:
        got = result(launch(s, reader))
    assert got == "in time"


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
        got = result(launch(s, parent))
    assert got == "in time"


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
        got = or_late(lambda: hopstep.get(second, timeout=0.5))
    assert got == "late"


def test_the_caller_of_a_parent_that_polls_a_paused_child_is_not_charged(cluster):
    @hopstep.remote(num_cpus=0)
    def child():
        pass

    @hopstep.remote(num_cpus=0)
    def parent():
        ref = child.remote()
        while not hopstep.wait([ref], timeout=0)[0]:
            time.sleep(0.02)

    @hopstep.remote(num_cpus=0, timeout=3, max_retries=0)
    def caller():
        return hopstep.get(parent.remote()) or "in time"

    with pausing("child", 5) as s:
        got = result(launch(s, caller))
    assert got == "in time"


def test_a_ninth_ancestor_of_a_caught_task_does_not_time_out(make_cluster, tmp_path):
    @hopstep.remote
    def gate():
        time.sleep(1)

    @hopstep.remote
    def export(_):
        note(tmp_path / "exported")

    @hopstep.remote(timeout=600)
    def relay(left):
        if left > 1:
            relay.remote(left - 1)
        else:
            export.remote(gate.remote())

    @hopstep.remote(timeout=15, max_retries=0)
    def batch():
        relay.remote(8)
        until((tmp_path / "exported").exists)
        return "exported"

    @hopstep.remote
    def top():
        return hopstep.get(batch.remote())

    make_cluster(1)
    with Session() as session:
        session.catch("export")
        ref = top.remote()
        session.wait(PATIENCE)
        time.sleep(17)
    assert result(ref) == "exported"


def test_a_deadline_after_a_join_counts_the_threads_work_and_not_the_pause(s):
    @hopstep.remote(num_cpus=0)
    def child():
        pass

    @hopstep.remote(num_cpus=0)
    def reader(work):
        sibling = hopstep.remote(num_cpus=0)(lambda: time.sleep(2.5)).remote()
        calls = (hopstep.get, [child.remote()]), (select.select, [[], [], [], work])
        threads = [threading.Thread(target=call, args=args) for call, args in calls]
        for act in threading.Thread.start, threading.Thread.join:
            list(map(act, threads))
        return or_late(lambda: hopstep.get(sibling, timeout=1) or "in time")

    s.break_at("child")
    refs = [launch(s, reader, work) for work in (0, 3)]
    for _ in refs:
        s.wait(PATIENCE)
    time.sleep(4)
    s.resume_all()
    assert list(map(result, refs)) == ["late", "in time"]

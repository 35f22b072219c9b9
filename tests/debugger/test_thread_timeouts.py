"""A task's own timeouts, of threads, queues, pools and uvloop, leave out a child's pause."""

import asyncio
import concurrent.futures
import multiprocessing
import queue
import threading
import time

import pytest
from debuggees import await_file

import hopstep
from support import PATIENCE, eventually, launch, run_script

uvloop = pytest.importorskip("uvloop")

TIMEOUT, PAUSE = 3, 4.5


@hopstep.remote(num_cpus=0)
def child(seconds):
    time.sleep(seconds)
    return "live"


def by_pool(refs):
    pool = concurrent.futures.ThreadPoolExecutor(1)
    return pool.submit(hopstep.get, refs[0]).result(TIMEOUT)


def by_join(refs):
    box = queue.Queue()
    (thread := threading.Thread(target=lambda: box.put(hopstep.get(refs[0])))).start()
    thread.join(TIMEOUT)
    return box.get_nowait()


def by_queue(refs):
    box = queue.Queue()
    refs[0].future().add_done_callback(lambda future: box.put(future.result()))
    return box.get(timeout=TIMEOUT)


def by_event(refs):
    future, done = refs[0].future(), threading.Event()
    future.add_done_callback(lambda _: done.set())
    return future.result() if done.wait(TIMEOUT) else "late"


def by_uvloop(refs):
    async def read():
        return await asyncio.wait_for(refs[0], TIMEOUT)

    return uvloop.run(read())


@hopstep.remote(num_cpus=0)
def quote(form, refs):
    try:
        return form(refs)
    except (TimeoutError, queue.Empty):
        return "late"


def test_each_timeout_ends_as_it_would_with_no_pause(s):
    forms = by_pool, by_join, by_queue, by_event, by_uvloop
    s.break_at("child")
    children = [launch(s, child, seconds) for seconds in (0, 60)]
    stops = [s.wait(PATIENCE) for _ in children]
    refs = [[launch(s, quote, form, [ref]) for form in forms] for ref in children]
    time.sleep(PAUSE)
    for stop in stops:
        stop.resume()
    got = [hopstep.get(each, timeout=PATIENCE) for each in refs]
    hopstep.cancel(children[1])
    assert got == [["live"] * len(forms), ["late"] * len(forms)]


def test_a_uvloop_that_the_task_imports_as_it_runs_leaves_out_a_pause(make_cluster, write_script):
    script = write_script(f"""
        import asyncio, sys, time, hopstep
        from hopstep.debug import Session

        @hopstep.remote
        def child():
            return "live"

        @hopstep.remote
        def quote():
            assert "uvloop" not in sys.modules
            import uvloop

            async def read():
                return await asyncio.wait_for(child.remote(), {TIMEOUT})

            return uvloop.run(read())

        with Session() as session, session.marking():
            session.break_at("child")
            ref = quote.remote()
            stop = session.wait({PATIENCE})
            time.sleep({PAUSE})
            stop.resume()
            assert hopstep.get(ref) == "live"
    """)
    run_script(script, cluster=make_cluster(1, connect=False))


def test_a_heartbeat_goes_on_through_a_pause(s, log):
    def paused():
        pass

    @hopstep.remote
    def holds_a_lease():
        def beat():
            while not done.wait(0.05):
                with log.open("a") as file:
                    file.write(".")

        done = threading.Event()
        threading.Thread(target=beat).start()
        paused()
        done.set()

    log.touch()
    s.break_at("paused")
    ref = launch(s, holds_a_lease)
    stop = s.wait(PATIENCE)
    before = log.stat().st_size
    eventually(lambda: log.stat().st_size > before + 10, PATIENCE)
    stop.resume()
    hopstep.get(ref, timeout=PATIENCE)


def test_uvloop_takes_a_callback_by_keyword(s):
    @hopstep.remote
    def ring():
        async def main():
            loop, later, at = asyncio.get_running_loop(), asyncio.Event(), asyncio.Event()
            loop.call_later(delay=0.01, callback=later.set)
            loop.call_at(when=loop.time(), callback=at.set)
            return await later.wait() and await at.wait()

        return uvloop.run(main())

    assert hopstep.get(launch(s, ring), timeout=PATIENCE) is True


def test_a_process_that_is_forked_during_a_pause_goes_by_the_real_time(s, gate, log):
    @hopstep.remote(num_cpus=0)
    def forks():
        (reader := threading.Thread(target=hopstep.get, args=(child.remote(0),))).start()
        await_file(gate)
        helper = multiprocessing.get_context("fork").Process(
            target=lambda: threading.Event().wait(0.3) or log.touch(), daemon=True
        )
        helper.start()
        reader.join()
        helper.kill()

    s.break_at("child")
    ref = launch(s, forks)
    stop = s.wait(PATIENCE)
    time.sleep(0.5)
    gate.touch()
    eventually(log.exists)
    stop.resume()
    hopstep.get(ref, timeout=PATIENCE)

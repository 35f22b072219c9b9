"""A stop is where it was asked for, and shows that call's values."""

import asyncio
import collections
import contextlib
import functools
import inspect
import os
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from tracing import marker_of, place, stop_at

import hopstep
from hopstep.debug import AmbiguousTarget
from support import PATIENCE, eventually, launch, run_script, stop_in


@hopstep.remote
def price_leg(lane):
    return len(lane)


def quote(lane):
    return hopstep.get(price_leg.remote(lane))


@hopstep.remote
def quote_on_threads(lanes):
    with ThreadPoolExecutor(len(lanes)) as pool:
        return list(pool.map(quote, lanes))


def test_a_launching_frame_is_that_of_the_call_that_launched(session):
    session.break_at("price_leg")
    launch(session, quote_on_threads, ["OSL", "RTM", "GOT"])
    for stop in [session.wait(PATIENCE) for _ in range(3)]:
        above = stop.locals(1)
        assert (above["lane"], above.live) == (stop.eval("lane"), True)


def start(lane, folder):
    if lane == "RTM":
        (folder / "reached").touch()
        eventually((folder / "open").exists)
    return price_leg.remote(lane)


@hopstep.remote
def start_in_turn(folder):
    return hopstep.get([start("OSL", folder), start("RTM", folder)])


def test_a_later_call_is_not_taken_for_the_launching_frame(session, tmp_path):
    _, stop = stop_in(session, "price_leg", start_in_turn, tmp_path)
    eventually((tmp_path / "reached").exists)
    above = stop.locals(1)
    (tmp_path / "open").touch()
    assert (above["lane"], above.live) == ("'OSL'", False)


async def lane_after(event):
    await event.wait()
    return "GOT"


async def launch_late(event):
    return await price_leg.remote(await lane_after(event))  # @late


async def launch_late_in_a_task(event):
    return await asyncio.gather(launch_late(event))  # @made


async def launch_early(event):
    await asyncio.sleep(0)
    ref = price_leg.remote("OSL")
    event.set()
    return await ref


@hopstep.remote
async def launch_both(late):
    event = asyncio.Event()
    return await asyncio.gather(late(event), launch_early(event))


@pytest.mark.parametrize(
    ("marker", "late"), [("late", launch_late), ("made", launch_late_in_a_task)]
)
def test_into_passes_over_the_launch_of_another_coroutine(session, marker, late):
    stop, _ = stop_at(session, marker, launch_both, late)
    assert stop.into(timeout=PATIENCE).eval("lane") == "'GOT'"


def lanes():
    yield "OSL"  # @yields
    yield "RTM"


@hopstep.remote
def consume():
    return [quote(lane) for lane in lanes()]


def test_into_passes_over_the_launch_of_a_generators_consumer(session):
    stop, _ = stop_at(session, "yields", consume)
    with pytest.raises(AmbiguousTarget) as raised:
        stop.into(timeout=PATIENCE)
    assert not raised.value.candidates


async def ask(lane):
    return await price_leg.remote(lane)


async def pages():
    yield await asyncio.gather(ask("OSL"))  # @asks
    yield None  # @asks_nothing
    yield None


@hopstep.remote
async def read_pages():
    return [await asyncio.gather(ask("RTM")) async for _ in pages()]


def test_into_lands_in_the_launch_of_an_async_generators_line(session):
    stop, _ = stop_at(session, "asks", read_pages)
    assert stop.into(timeout=PATIENCE).eval("lane") == "'OSL'"


def test_into_passes_over_the_launch_of_an_async_generators_consumer(session):
    stop, _ = stop_at(session, "asks_nothing", read_pages)
    with pytest.raises(AmbiguousTarget) as raised:
        stop.into(timeout=PATIENCE)
    assert not raised.value.candidates


# fmt: off
@hopstep.remote
def divide(km):
    audit = []
    try:
        return 30 / km
    finally:
        audit.append(  # @two_lines
            {"km": km})


@hopstep.remote
def divide_with(km):
    audit, lock = [], threading.Lock()
    with contextlib.suppress(ZeroDivisionError):
        try:
            return 30 / km
        finally:
            with lock:  # @with
                audit.append(km)
# fmt: on


@pytest.mark.parametrize("km", [100, 0])
@pytest.mark.parametrize(("task", "marker"), [(divide, "two_lines"), (divide_with, "with")])
def test_a_breakpoint_in_finally_stops_once_however_the_try_ends(session, task, marker, km):
    point = session.break_at(place(task, marker))
    ref = launch(session, task, km)
    stop = session.wait(PATIENCE)
    assert marker_of(stop) == marker
    stop.resume()
    eventually(lambda: hopstep.wait([ref], timeout=0)[0])
    assert point.info().hit_count == 1


def test_a_breakpoint_stops_on_a_modules_own_threads(shared_cluster, write_script):
    write_script(Path(__file__).with_name("standing.py").read_text(), "standing.py")
    script = write_script("""
        import hopstep, standing
        from hopstep.debug import Session
        with Session() as session, session.marking():
            session.break_at("rate")
            for task in standing.on_pool, standing.on_loop:
                ref = task.remote()
                stop = session.wait(10)
                print(stop.function, stop.eval("km"))
                stop.resume()
                print(hopstep.get(ref))
    """)
    assert run_script(script, cluster=shared_cluster).stdout == "rate 21\n42\n" * 2


def test_a_pause_on_a_modules_event_loop_times_nothing_out(shared_cluster, write_script):
    write_script(Path(__file__).with_name("standing.py").read_text(), "standing.py")
    script = write_script("""
        import time, hopstep, standing
        from hopstep.debug import Session
        with Session() as session, session.marking():
            session.break_at("rate")
            ref = standing.on_loop_in_time.remote()
            stop = session.wait(20)
            time.sleep(3.5)
            stop.resume()
            print(hopstep.get(ref))
    """)
    assert run_script(script, cluster=shared_cluster).stdout == "42\n"


def test_a_modules_event_loop_is_on_time_again_in_the_next_task(make_cluster, write_script):
    pricing = """
        import asyncio, threading, time
        import hopstep

        LOOP = asyncio.new_event_loop()
        threading.Thread(target=LOOP.run_forever, daemon=True).start()

        async def read_clock():
            return LOOP.time()

        @hopstep.remote
        def loops_lag():
            before = time.monotonic()
            return before - asyncio.run_coroutine_threadsafe(read_clock(), LOOP).result()
    """
    write_script(pricing, "pricing.py")
    script = write_script("""
        import time, hopstep, pricing
        from hopstep.debug import Session
        # Later workers then import the module before their first task.
        for _ in range(2):
            hopstep.get(pricing.loops_lag.remote())
        with Session() as session:
            session.break_at("read_clock", temporary=True)
            with session.marking():
                ref = pricing.loops_lag.remote()
                stop = session.wait(20)
                time.sleep(2)
                stop.resume()
                hopstep.get(ref)
                print(max(hopstep.get(pricing.loops_lag.remote()) for _ in range(3)))
    """)
    cluster = make_cluster(1, 1, connect=False)
    assert float(run_script(script, cluster=cluster).stdout) < 1


def test_so_is_a_loop_that_the_paused_tasks_own_import_started(make_cluster, write_script):
    pricing = """
        import asyncio, threading, time
        import hopstep

        LOOP = asyncio.new_event_loop()
        threading.Thread(target=LOOP.run_forever, daemon=True).start()

        async def read_clock():
            return LOOP.time()

        def here():
            pass

        @hopstep.remote
        def loops_lag(stops):
            if stops:
                here()
            before = time.monotonic()
            return before - asyncio.run_coroutine_threadsafe(read_clock(), LOOP).result()
    """
    write_script(pricing, "pricing.py")
    script = write_script("""
        import time, hopstep, pricing
        from hopstep.debug import Session
        with Session() as session, session.marking():
            session.break_at("here")
            ref = pricing.loops_lag.remote(True)
            stop = session.wait(20)
            time.sleep(2)
            stop.resume()
            hopstep.get(ref)
            print(max(hopstep.get([pricing.loops_lag.remote(False) for _ in range(8)])))
    """)
    cluster = make_cluster(1, 4, connect=False)
    assert float(run_script(script, cluster=cluster).stdout) < 1


def test_a_breakpoint_stops_on_a_thread_that_follows_a_modules_own(shared_cluster, write_script):
    pricing = """
        import threading, time
        from concurrent.futures import ThreadPoolExecutor
        import hopstep

        GO = threading.Semaphore(0)
        WARM_UPS = [threading.Thread(target=GO.acquire, daemon=True) for _ in range(8)]
        for thread in WARM_UPS:
            thread.start()

        def rate(km):
            return km * 2

        @hopstep.remote
        def quote():
            GO.release(8)
            for thread in WARM_UPS:
                thread.join()
            time.sleep(0.1)  # For their memory to be free, so that new threads get it.
            for _ in range(8):
                with ThreadPoolExecutor(1) as pool:
                    total = pool.submit(rate, 21).result()
            return total
    """
    write_script(pricing, "pricing.py")
    script = write_script("""
        import hopstep, pricing
        from hopstep.debug import Session
        with Session() as session, session.marking():
            session.break_at("rate")
            ref = pricing.quote.remote()
            for _ in range(8):
                stop = session.wait(20)
                print(stop.function)
                stop.resume()
            print(hopstep.get(ref))
    """)
    assert run_script(script, cluster=shared_cluster).stdout == "rate\n" * 8 + "42\n"


def rate(km):
    return km * 2


@hopstep.remote
def total_rate():
    total = sum(map(rate, [1, 2, 3]))  # @sums
    return total  # @summed


@pytest.mark.parametrize(("hits", "function", "count"), [(100, "total_rate", 3), (2, "rate", 2)])
def test_a_step_stops_only_at_a_hit_that_is_due(session, hits, function, count):
    stop, _ = stop_at(session, "sums", total_rate)
    point = session.break_at("rate", hits=hits)
    assert stop.next(timeout=PATIENCE).function == function
    assert point.info().hit_count == count


def on_a_thread(function):
    @functools.wraps(function)
    def wrapper(*args):
        with ThreadPoolExecutor(1) as pool:
            pool.submit(int).result()
            return pool.submit(function, *args).result()

    return wrapper


@hopstep.remote
@on_a_thread
def guarded(km):
    return km


@hopstep.remote
def call_guarded():
    return hopstep.get(guarded.remote(7))  # @guarded


def test_into_and_catch_land_in_a_function_that_its_decorator_runs_on_a_thread(session):
    stop, ref = stop_at(session, "guarded", call_guarded)
    child = stop.into(timeout=PATIENCE)
    assert (child.function, child.eval("km")) == ("guarded", "7")
    child.resume()
    assert hopstep.get(ref) == 7
    session.catch("guarded")
    ref = guarded.remote(8)
    assert session.wait(PATIENCE).eval("km") == "8"


@functools.singledispatch
def weigh(load):
    raise TypeError


@weigh.register
def weigh_text(load: str):
    return len(load)


@hopstep.remote
def call_weigh():
    return hopstep.get(hopstep.remote(weigh).remote("abc"))  # @dispatches


def test_into_lands_in_the_function_that_singledispatch_chooses(session):
    stop, _ = stop_at(session, "dispatches", call_weigh)
    assert stop.into(timeout=PATIENCE).function == "weigh_text"


@hopstep.remote
async def hang(file):
    asyncio.get_running_loop().call_soon(file.touch)
    await asyncio.sleep(600)  # @hangs


def test_pause_stops_a_task_that_hangs_in_an_await(session, tmp_path):
    ref = launch(session, hang, tmp_path / "hangs")
    eventually((tmp_path / "hangs").exists)
    (job,) = [job for job in session.jobs() if job.function == "hang"]
    assert marker_of(session.pause(job.task_id, timeout=PATIENCE)) == "hangs"
    hopstep.cancel(ref, force=True)


def test_a_breakpoint_stops_in_the_loop_of_a_modules_own_thread(shared_cluster, write_script):
    source = """
        import queue, threading, hopstep
        ASKED, ANSWERED = queue.Queue(), queue.Queue()
        def serve():
            while True:
                km = ASKED.get()
                ANSWERED.put(km * 2)
        threading.Thread(target=serve, daemon=True).start()
        @hopstep.remote
        def price():
            return [ASKED.put(km) or ANSWERED.get() for km in range(2)]
    """
    write_script(source, "serving.py")
    script = write_script("""
        import hopstep, serving
        from hopstep.debug import Session
        with Session() as session, session.marking():
            session.break_at(f"{serving.__file__}:6")
            ref = serving.price.remote()
            for _ in range(2):
                stop = session.wait(10)
                print(stop.function, stop.eval("km"))
                stop.resume()
            print(hopstep.get(ref))
    """)
    assert run_script(script, cluster=shared_cluster).stdout == "serve 0\nserve 1\n[0, 2]\n"


async def priced(lane):
    await asyncio.sleep(0)
    return len(lane) * 2  # @priced


async def by_gather():
    return await asyncio.gather(priced("OSL"), priced("GOT-HAM"))


async def by_task():
    tasks = asyncio.create_task(priced("OSL")), asyncio.create_task(priced("GOT-HAM"))
    return await tasks[0], await tasks[1]


async def by_wait():
    return len(await asyncio.wait([asyncio.create_task(priced(it)) for it in ("OSL", "GOT-HAM")]))


async def by_group():
    async with asyncio.TaskGroup() as group:
        group.create_task(priced("OSL"))
        group.create_task(priced("GOT-HAM"))


async def by_wait_for():
    return await asyncio.wait_for(priced("OSL"), None)


async def by_shield():
    return await asyncio.shield(priced("OSL"))


async def by_task_that_a_callback_holds():
    task = asyncio.create_task(priced("OSL"))
    task.add_done_callback(lambda _: task)
    return await task


async def by_async_generator():
    yield await asyncio.gather(priced("OSL"))


@hopstep.remote
async def run_async(way, is_gathered):
    if inspect.isasyncgenfunction(way):
        await anext(way())
    else:
        await (asyncio.gather(way()) if is_gathered else way())


@pytest.mark.parametrize(
    "way",
    [
        by_gather,
        by_task,
        by_wait,
        by_group,
        by_wait_for,
        by_shield,
        by_task_that_a_callback_holds,
        by_async_generator,
    ],
)
@pytest.mark.parametrize("is_gathered", [False, True])
def test_finish_in_a_coroutine_lands_in_the_one_that_awaits_it(session, way, is_gathered):
    session.break_at(place(run_async, "priced"), "lane == 'OSL'")
    ref = launch(session, run_async, way, is_gathered)
    stop = session.wait(PATIENCE).finish(timeout=PATIENCE)
    assert (stop.function, stop.retval) == (way.__name__, "6")
    stop.resume()
    assert hopstep.get(ref) is None


@hopstep.remote
def add_leg():
    legs = [100]
    legs.append(250)  # @adds
    return sum(legs)


def test_a_function_from_the_prompt_sees_the_frame_as_it_is_now(session):
    stop, _ = stop_at(session, "adds", add_leg)
    stop.exec("def distance(): return sum(legs)")
    assert stop.eval("distance()") == "100"
    assert stop.next(timeout=PATIENCE).eval("distance()") == "350"


Leg = collections.namedtuple("Leg", "km")


@hopstep.remote
def make_legs(pipe):
    legs = [21]
    # The first line after the wait is that of `Leg.__new__`, which is generated with no builtins.
    return legs, list(map(Leg, map(Path.read_text, [pipe])))


def test_expressions_work_when_a_paused_thread_goes_on_into_generated_code(session, tmp_path):
    os.mkfifo(tmp_path / "pipe")
    ref = launch(session, make_legs, tmp_path / "pipe")
    with open(tmp_path / "pipe", "w") as pipe:
        (job,) = [job for job in session.jobs() if job.function == "make_legs"]
        stop = session.pause(job.task_id, timeout=PATIENCE)
        pipe.write("7")
    for _ in range(10):
        assert stop.value("legs") == [21]
    stop.resume()
    assert hopstep.get(ref) == ([21], [("7",)])

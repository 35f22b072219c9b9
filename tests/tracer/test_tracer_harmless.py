"""Looking at a task costs it no signal, no cancel, no timeout and no more than a moment."""

import contextlib
import functools
import os
import pickle
import signal
import sys
import threading
import time
import weakref
from multiprocessing import shared_memory
from unittest import mock

import numpy as np
import pytest
from tracing import place, stop_at

import hopstep
from hopstep.debug import EvaluationError, Session
from support import PATIENCE, eventually, launch, location_of, run_script, stop_in


@hopstep.remote
def quote(count):
    rates = {f"lane-{number}": number % 1000 for number in range(count)}
    text, lines = "x" * 1_000_000, [""] * 2500
    return len(rates) + len(text) + len(lines)  # @quoted


def test_a_loop_of_lookups_is_not_quadratic(session):
    stop, _ = stop_at(session, "quoted", quote, 100_000)
    assert stop.eval("len([lane for lane in rates if rates[lane] >= 900])") == "10000"


def test_an_expression_that_needs_much_memory_runs_in_the_copy(session):
    stop, ref = stop_at(session, "quoted", quote, 0)
    with pytest.raises(EvaluationError, match=r"MemoryError|timed out"):
        stop.eval("len([text.upper() for line in lines])")
    stop.resume()
    assert hopstep.get(ref) == 1_002_500


@hopstep.remote
def count_lanes(lanes):
    return len(lanes)


def test_a_catch_gives_up_a_condition_that_takes_long_and_says_so(session):
    session.catch("count_lanes", "any(lane not in lanes for lane in lanes)")
    assert hopstep.get(count_lanes.remote(list(range(20_000))), timeout=PATIENCE) == 20_000
    (said,) = eventually(lambda: [it for it in session.events() if it.kind == "bad_condition"])
    assert "million steps" in said.detail


@hopstep.remote(max_retries=0)
def sum_shared():
    block = shared_memory.SharedMemory(create=True, size=8_000_000)
    prices = np.ndarray(1_000_000, dtype="f8", buffer=block.buf)[1:]
    total = float(prices.sum())
    block.close()
    block.unlink()
    return total  # @closed


def test_an_array_over_memory_that_has_gone_does_not_crash_its_task(session):
    stop, ref = stop_at(session, "closed", sum_shared)
    with pytest.raises(EvaluationError, match="crashed the copy"):
        stop.eval("prices[0]")
    stop.resume()
    assert hopstep.get(ref) == 0


@hopstep.remote
def first_price(prices):
    return prices[0]


@pytest.mark.parametrize("size", [10, 1_000_000])
def test_an_argument_that_is_an_array_is_still_read_in_place(session, size):
    session.catch("first_price", "prices[0] == 1")
    ref = first_price.remote(np.ones(size))
    session.wait(PATIENCE).resume()
    assert hopstep.get(ref) == 1


def out_of_time(*_):
    raise TimeoutError


def out_of_time_tidily(number, frame):
    del number, frame
    raise TimeoutError


@hopstep.remote
def nothing():
    pass


def search(launches):
    """Apart from the `try`, which on Python 3.14 can miss a loop's last jump."""
    route, costs, weights = list(range(200)), [1.5] * 50, [0.25] * 50
    signal.setitimer(signal.ITIMER_REAL, 0.01)
    while signal.getitimer(signal.ITIMER_REAL)[0]:
        route.reverse()  # @improves
        if launches:
            nothing.remote()
    time.sleep(0.1)
    return costs, weights


@hopstep.remote
def lost_alarms(handler, launches):
    signal.signal(signal.SIGALRM, handler)
    lost = 0
    for _ in range(20):
        try:
            search(launches)
            lost += 1
        except TimeoutError:
            pass
    return lost


@pytest.mark.parametrize("handler", [out_of_time, out_of_time_tidily])
@pytest.mark.parametrize(
    "look", [{"log": "{route}"}, {"condition": "any(str(it) == '' for it in route)"}, None]
)
def test_a_signal_handlers_exception_reaches_the_task(session, handler, look):
    if look:
        session.break_at(place(lost_alarms, "improves"), **look)
    assert hopstep.get(launch(session, lost_alarms, handler, not look), timeout=PATIENCE) == 0
    assert "bad_condition" not in [event.kind for event in session.events()]


def test_an_expression_swallows_no_signal_that_came_in_the_pause(shared_cluster, write_script):
    """The frame must have a variable that is not yet bound."""
    source = """
        import os, signal, time, hopstep
        class Late(Exception): pass
        def out_of_time(number, frame): raise Late
        @hopstep.remote
        def search(link):
            signal.signal(signal.SIGALRM, out_of_time)
            try:
                os.symlink(str(os.getpid()), link)
                seconds = 2
                time.sleep(seconds)
                return "ran on"
            except Late:
                return "gave up"
    """
    write_script(source, "searching.py")
    script = write_script("""
        import os, signal, time, hopstep, searching
        from hopstep.debug import Session
        with Session() as session, session.marking():
            session.break_at(f"{searching.__file__}:9")
            ref = searching.search.remote(link := f"{__file__}.pid")
            stop = session.wait(30)
            os.kill(int(os.readlink(link)), signal.SIGALRM)
            time.sleep(0.2)
            print(stop.eval("list(map(str, [3, 1]))"))
            stop.resume()
            print(hopstep.get(ref))
    """)
    assert run_script(script, cluster=shared_cluster).stdout == "['3', '1']\ngave up\n"


@hopstep.remote(max_retries=0)
def nightly(folder):
    table = b"y" * 100_000_000
    (folder / "began").touch()
    eventually((folder / "end").exists)
    return len(table)


def test_a_copy_that_fills_its_node_ends_no_task(make_cluster, tmp_path):
    make_cluster(1, 2, memory="700M")
    production = nightly.remote(tmp_path)
    eventually((tmp_path / "began").exists)
    with Session() as session:
        _, stop = stop_in(session, "nothing", nothing)
        with pytest.raises(EvaluationError) as raised:
            stop.eval("(b'x' * 800_000_000, __import__('time').sleep(2.5))[1]")
    (tmp_path / "end").touch()
    assert hopstep.get(production, timeout=PATIENCE) == 100_000_000
    assert "out of memory" in str(raised.value)


@hopstep.remote
def improve(lock):
    route = list(range(2000))
    try:
        lock.touch()
        while True:
            route.reverse()  # @for_ever
    finally:
        lock.unlink()


def test_a_cancel_reaches_a_task_at_a_log_point(session, tmp_path):
    session.break_at(place(improve, "for_ever"), log="{route}")
    for _ in range(5):
        ref = launch(session, improve, tmp_path / "lock")
        eventually((tmp_path / "lock").exists)
        hopstep.cancel(ref)
        eventually(lambda: not (tmp_path / "lock").exists())


@hopstep.remote(timeout=1.5, max_retries=0)
def scan():
    legs, began = [(number, 1.5) for number in range(30_000)], time.monotonic()
    leg = legs[-1]
    # Nearly all of this time is the condition's.
    while time.monotonic() - began < 3:
        os.getpid()  # @scans
    return leg


def test_a_slow_condition_is_not_charged_to_the_tasks_timeout(session):
    session.break_at(place(scan, "scans"), "leg not in legs")
    assert hopstep.get(launch(session, scan)) == (29_999, 1.5)
    assert "slow_condition" not in [event.kind for event in session.events()]


@hopstep.remote
def ids():
    own = os.getgid(), os.getegid(), os.getpid(), os.getppid(), os.getpgrp()
    return own  # @ids


def test_the_copy_shows_the_tasks_ids(session):
    stop, _ = stop_at(session, "ids", ids)
    assert stop.eval(
        "os.getgid(), os.getegid(), os.getpid(), os.getppid(), os.getpgrp()"
    ) == stop.eval("own")


@hopstep.remote
def keys_around_a_launch():
    rate = functools.partial(pow, 2)
    before = pickle.dumps(rate)
    nothing.remote()
    return before, pickle.dumps(rate)


def test_marking_does_not_change_the_pickle_of_a_variable(session):
    before, after = hopstep.get(launch(session, keys_around_a_launch))
    assert after == before


@pytest.mark.parametrize(
    "expression",
    ["__import__('os') and 1 + 1", "km", "km / 2", "legs", "f'{km}'", "km > 1", "price"],
)
def test_an_expression_runs_no_handler_of_a_paused_task(make_cluster, tmp_path, expression):
    @hopstep.remote
    def beats():
        signal.signal(signal.SIGALRM, lambda *_: (tmp_path / "beat").touch())
        (tmp_path / "pid").write_text(str(os.getpid()))
        km, legs = 21, {"north": [1.5, None, b"x"]}
        price = km * len(legs)  # @beats
        return price

    make_cluster(1)
    with Session() as s:
        s.break_at(location_of(__file__, "beats"))
        ref = launch(s, beats)
        stop = s.wait(PATIENCE)
        os.kill(int((tmp_path / "pid").read_text()), signal.SIGALRM)
        time.sleep(0.2)
        with contextlib.suppress(EvaluationError):
            stop.eval(expression)
        assert not (tmp_path / "beat").exists()
        stop.resume()
        assert hopstep.get(ref, timeout=PATIENCE) == 21
        assert (tmp_path / "beat").exists()


def test_a_marked_task_runs_none_of_hopsteps_python_as_its_clock_is_set(session):
    """A signal's handler could run there, and its exception would be dropped."""

    @hopstep.remote
    def launches():
        seen = []
        sys.setprofile(lambda frame, *_: seen.append(frame.f_code.co_filename))
        for _ in range(200):
            hopstep.get(nothing.remote())
        sys.setprofile(None)
        return [it for it in seen if it.endswith(("_paced.py", "_loops.py"))]

    assert hopstep.get(launch(session, launches), timeout=PATIENCE) == []


def test_an_expression_prints_nothing_for_a_fork_hook_that_frees_a_lock(make_cluster, capsys):
    @hopstep.remote
    def logs():
        lock = threading.Lock()
        os.register_at_fork(
            before=lock.acquire, after_in_parent=lock.release, after_in_child=lock.release
        )
        return lock.locked()  # @hooked

    make_cluster(1)
    with Session() as s:
        stop, ref = stop_at(s, "hooked", logs)
        assert stop.eval("(lambda: print('only this'))()") == "None"
        assert "".join(capsys.readouterr()) == "only this\n"
        stop.resume()
        assert hopstep.get(ref, timeout=PATIENCE) is False


def test_a_stop_where_it_is_raised_leaves_no_trace_in_an_error(session):
    @hopstep.remote
    def price():
        raise ValueError("no rate")

    @hopstep.remote
    def route():
        error = price.remote().future().exception()
        return {name: repr(it) for name, it in vars(error).items() if name != "traceback_str"}

    plain = hopstep.get(route.remote(), timeout=PATIENCE)
    session.stop_on_raise()
    ref = launch(session, route)
    session.wait(PATIENCE).resume()
    assert hopstep.get(ref, timeout=PATIENCE) == plain


def test_an_expression_does_not_call_the_tasks_own_import(make_cluster):
    @hopstep.remote
    def refuses():
        with mock.patch("builtins.__import__", side_effect=ImportError) as patched:
            km = 21  # @refusing
        return km, patched.call_count

    make_cluster(1)
    with Session() as s:
        stop, ref = stop_at(s, "refusing", refuses)
        assert stop.eval("(lambda: 1 + 1)()") == "2"
        stop.resume()
        assert hopstep.get(ref, timeout=PATIENCE) == (21, 0)


def test_a_marked_task_starts_safely_beside_a_modules_busy_threads(shared_cluster, write_script):
    pricing = """
        import gc, threading, time
        import hopstep

        def wait_at(depth):
            return wait_at(depth - 1) if depth else time.sleep(0.001)

        def refresh():
            while True:
                wait_at(900)
                time.sleep(0.001)

        def let_threads_run(phase, info):
            # As a finalizer does that closes a file.
            if phase == "start" and threading.current_thread() is threading.main_thread():
                time.sleep(0.003)

        for _ in range(3):
            threading.Thread(target=refresh, daemon=True).start()

        @hopstep.remote(max_retries=0)
        def quote(km):
            gc.callbacks[:] = [let_threads_run]
            return km
    """
    write_script(pricing, "pricing.py")
    script = write_script("""
        import hopstep, pricing
        from hopstep.debug import Session
        with Session() as session, session.marking():
            print(sum(hopstep.get([pricing.quote.remote(km) for km in range(50)])))
    """)
    assert run_script(script, cluster=shared_cluster).stdout == f"{sum(range(50))}\n"


def test_a_breakpoint_does_not_keep_the_code_of_every_eval(session):
    @hopstep.remote
    def evaluates():
        alive = weakref.WeakSet()
        for km in range(20_000):
            code = compile(f"{km} * 2", "rule", "eval")
            alive.add(code)
            eval(code)
        return len(alive)

    session.break_at("never_called")
    assert hopstep.get(launch(session, evaluates), timeout=PATIENCE) < 5000

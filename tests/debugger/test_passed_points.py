"""A breakpoint or a catch stops its task, or an event says that it has not."""

import asyncio
import sys
import threading

import pytest
from debugging import result

import hopstep
from hopstep.debug import Session
from support import PATIENCE, eventually, location_of
from support.sessions import launch, stop_in


def passes(session):
    """A slow node brings events of the same kind."""
    dropped = [it.detail for it in session.events() if it.kind == "breakpoints_dropped"]
    return [it for it in dropped if "has not reached" not in it]


class Order:
    def __getstate__(self):
        return 7

    def __setstate__(self, state):
        self.km = state  # @restores


def test_a_breakpoint_that_a_get_passes_is_reported_once(s):
    @hopstep.remote
    def read():
        return sum(it.km for it in hopstep.get(hopstep.put([Order(), Order()])))

    s.break_at(location_of(__file__, "restores"))
    assert result(launch(s, read)) == 14
    [said] = eventually(lambda: passes(s), PATIENCE)
    assert "in __setstate__ has been passed" in said


def test_a_catch_by_line_takes_a_futures_callback(s, gate):
    @hopstep.remote
    def notify():
        done = threading.Event()

        def callback(_):
            done.set()  # @callback

        # A future that is done already would call it on the task's own thread.
        child = hopstep.remote(lambda: eventually(gate.exists, PATIENCE)).remote()
        child.future().add_done_callback(callback)
        gate.touch()
        return done.wait()

    s.catch(location_of(__file__, "callback"))
    ref = notify.remote()
    stop = s.wait(PATIENCE)
    assert (stop.function, stop.task_id) == ("callback", hopstep.job(ref).id)
    stop.resume()
    assert result(ref)


def test_a_keyword_hides_no_built_in_that_a_catch_calls(s):
    class Rates:
        def price(self, **extras):
            return max(extras["km"], 0) > 500

    s.catch("price", "max(extras['km'], 0) > 500 and id == 3", pause=False)
    assert result(hopstep.remote(Rates().price).remote(km=900, max=1, id=3))
    [taken] = eventually(s.snapshots, PATIENCE)
    assert taken.locals()["extras"] == "{'km': 900, 'max': 1, 'id': 3}"


def confirm():
    return True  # @confirms


def recurse(depth, is_deep, is_over):
    if depth:
        return recurse(depth - 1, is_deep, is_over)
    is_deep.set()
    return is_over.wait()


def test_a_catch_takes_a_task_beside_a_deep_thread_or_says_why_not(s):
    @hopstep.remote
    def quote():
        is_deep, is_over = threading.Event(), threading.Event()
        threading.Thread(target=recurse, args=(150, is_deep, is_over)).start()
        is_deep.wait()
        confirm()
        is_over.set()

    s.catch(location_of(__file__, "confirms"), pause=False)
    result(quote.remote())
    if sys.version_info < (3, 12):
        assert "over 100 calls deep" in eventually(lambda: passes(s), PATIENCE)[0]
    else:
        eventually(s.snapshots, PATIENCE)


@pytest.mark.parametrize("depth", [3, 150])
def test_a_catch_has_nothing_to_say_of_a_lone_threads_depth(s, depth):
    def quote(depth):
        return quote(depth - 1) if depth else confirm()

    s.catch(location_of(__file__, "confirms"), pause=False)
    assert result(hopstep.remote(quote).remote(depth))
    eventually(s.snapshots, PATIENCE)
    assert passes(s) == []


def test_a_catch_says_that_its_match_is_another_sessions(s):
    leg = hopstep.remote(confirm)
    with Session() as other:
        other.catch("confirm")
        assert result([launch(s, leg), launch(s, leg)]) == [True, True]
        [said] = eventually(lambda: passes(other), PATIENCE)
        assert "another session is debugging them" in said


def test_a_logpoint_on_an_await_that_times_out_counts_once(s):
    @hopstep.remote
    async def wait():
        try:
            async with asyncio.timeout(0.1):
                await asyncio.sleep(60)  # @awaits
        except TimeoutError:
            confirm()

    s.break_at(location_of(__file__, "awaits"), log="waits")
    ref, stop = stop_in(s, "confirm", wait)
    assert [it.detail for it in s.events() if it.kind == "log"] == ["waits"]
    stop.resume()
    result(ref)

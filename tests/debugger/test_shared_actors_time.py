"""A shared actor keeps the real time, and no pause keeps it from others' calls."""

import time

from debugging import event, result

import hopstep
from hopstep.debug import Session
from support import PATIENCE, eventually
from support.sessions import launch, stop_in


@hopstep.remote
def price(km):
    return km * 2


@hopstep.remote
class Desk:
    def collect(self, refs, log):
        """Also gives how far its stopwatch has fallen behind the time of day."""
        log.touch()
        stopwatch, day = time.monotonic(), time.time()
        values = hopstep.get(refs)
        return values, (time.time() - day) - (time.monotonic() - stopwatch)

    def poll(self, refs):
        while not hopstep.wait(refs, timeout=0)[0]:
            time.sleep(0.01)
        return hopstep.get(refs)

    def ping(self):
        return "pong"


def test_its_clock_runs_through_a_pause_that_it_waits_for(s, log):
    desk = Desk.remote()
    ref, stop = stop_in(s, "price", price, 21)
    collected = launch(s, desk.collect, [ref], log)
    eventually(log.exists)
    time.sleep(1.5)
    stop.resume()
    values, behind = result(collected)
    assert (values, behind < 0.7) == ([42], True)


def test_it_releases_a_pause_that_it_polls(s):
    desk = Desk.remote()
    ref, _ = stop_in(s, "price", price, 21)
    polled = desk.poll.remote([ref])
    event(s, "shared_actor")
    assert result(polled) == [42]


def test_another_sessions_call_releases_a_pause(s, log):
    desk = Desk.remote()
    ref, _ = stop_in(s, "price", price, 21)
    collected = launch(s, desk.collect, [ref], log)
    eventually(log.exists, PATIENCE)
    with Session() as other:
        pinged = launch(other, desk.ping)
        event(s, "shared_actor")
        assert (result(pinged), result(collected)[0]) == ("pong", [42])

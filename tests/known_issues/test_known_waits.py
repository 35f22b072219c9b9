"""An open bug: a pause also stops a timeout that has nothing to do with it."""

import concurrent.futures
import select

import pytest
from open_bugs import expect, known, result

import hopstep
from support import launch, pausing

pytestmark = pytest.mark.debugger


@known(
    "a task has one clock, which stops while any of its threads waits for a paused task",
    always=False,
)
def test_a_pause_stops_no_timeout_on_unrelated_work(cluster):
    @hopstep.remote
    def rate():
        pass

    @hopstep.remote
    def quote():
        with concurrent.futures.ThreadPoolExecutor(2) as pool:
            ref = rate.remote()
            pool.submit(hopstep.get, ref)
            try:
                return pool.submit(select.select, [], [], [], 4).result(timeout=3) or "in time"
            except TimeoutError:
                return "late"

    with pausing("rate", 5) as s:
        expect(result(launch(s, quote)), "late")

"""An open bug: a pause changes whether a task meets its `deadline=`."""

import time

import pytest
from open_bugs import expect, known, new_session, result

import hopstep
from hopstep.exceptions import DeadlineExceededError, TaskTimeoutError
from support import PATIENCE, eventually, launch
from traces import note, until

pytestmark = pytest.mark.debugger

light = hopstep.remote(num_cpus=0)


def verdict(ref):
    try:
        return result(ref)
    except (DeadlineExceededError, TaskTimeoutError, TimeoutError):
        return "late"


def unless_late(probe, ref):
    """What `probe` comes to give. On a starved host a deadline can end `ref` first."""
    eventually(lambda: probe() or hopstep.wait([ref], timeout=0)[0], PATIENCE)
    return probe() or pytest.skip("the deadline passed before the scene was set")


@known("a child's copy of its parent's deadline runs on while the parent is paused", always=False)
def test_a_pause_stops_the_deadline_that_a_child_has_inherited(cluster, tmp_path):
    rows = tmp_path / "rows"

    @hopstep.remote(num_cpus=0, deadline=2)
    def producer():
        consumer = light(lambda: until(rows.exists)).remote()
        breakpoint()
        note(rows)
        return hopstep.get(consumer)

    with new_session() as s:
        ref = launch(s, producer)
        (stop,) = unless_late(s.stops, ref)
        time.sleep(3)
        stop.resume()
        expect(verdict(ref), True)



"""A step into a child whose worker is still getting ready."""

import sys
import time

from debuggees import gated
from debugging import result

import hopstep
from support import PATIENCE, eventually, location_of, stop_in


class SlowFinder:
    """As an argument, it delays the next import of the worker that loads it."""

    def __init__(self, sign):
        self.sign = sign

    def __setstate__(self, state):
        self.sign = state["sign"]
        # As in a worker that has not imported pytest. Recording needs it.
        sys.modules.pop("_datetime", None)
        sys.meta_path.insert(0, self)

    def find_spec(self, *_):
        if not self.sign.exists():
            self.sign.touch()
            time.sleep(1)


@hopstep.remote
def parent(gate, sign):
    child = gated.remote(gate, SlowFinder(sign))
    return len(hopstep.wait([child])[0])  # @waits


def test_it_lands_in_the_task_and_not_in_a_finder_that_serves_our_own_import(s, gate, tmp_path):
    ref, stop = stop_in(s, location_of(__file__, "waits"), parent, gate, tmp_path / "importing")
    eventually((tmp_path / "importing").exists, PATIENCE)
    landing = stop.into("child", timeout=PATIENCE)
    assert "gated" in [frame.function for frame in landing.backtrace()]
    gate.touch()
    s.resume_all()
    assert result(ref) == 1

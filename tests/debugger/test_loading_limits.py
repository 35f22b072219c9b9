"""The limit on loading a task's arguments holds under the debugger, and leaves out a pause."""

import time

import pytest

import hopstep
from hopstep.exceptions import TaskTimeoutError
from support import PATIENCE, eventually, stop_in


@hopstep.remote
def look_up():
    return "rates"


def fetch():
    return hopstep.get(look_up.remote())


class Loads:
    def __init__(self, *call):
        self.call = call

    def __reduce__(self):
        return self.call[0], self.call[1:]


def test_a_marked_task_times_out_in_loading_unless_a_pause_held_it(s):
    show = hopstep.remote(timeout=1, max_retries=0)(format)
    s.break_at("look_up")
    with s.marking():
        held = show.remote(Loads(fetch))
        stop = s.wait(PATIENCE)
        hung = show.remote(Loads(time.sleep, 3600))
    with pytest.raises(TaskTimeoutError, match="loaded"):
        hopstep.get(hung, timeout=2 * PATIENCE)
    stop.resume()
    assert hopstep.get(held, timeout=PATIENCE) == "rates"


def test_an_unmarked_task_that_waits_for_a_pause_in_loading_does_not_time_out(s, tmp_path):
    def read(ref):
        (tmp_path / "began").touch()
        return hopstep.get(ref)

    show = hopstep.remote(timeout=1, max_retries=0, num_cpus=0)(format)
    ref, stop = stop_in(s, "look_up", look_up)
    held = show.remote(Loads(read, ref))
    eventually((tmp_path / "began").exists, PATIENCE)
    # It begins later, so the limit has passed for both.
    with pytest.raises(TaskTimeoutError, match="loaded"):
        hopstep.get(show.remote(Loads(time.sleep, 3600)), timeout=2 * PATIENCE)
    stop.resume()
    assert hopstep.get(held, timeout=PATIENCE) == "rates"

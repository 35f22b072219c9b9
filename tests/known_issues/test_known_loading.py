"""An open bug: the limit on loading an unmarked task's arguments counts a pause."""

import time

import pytest
from open_bugs import expect, known, new_session, outcome, result

import hopstep
from hopstep.exceptions import TaskTimeoutError
from support import PATIENCE, eventually, stop_in


@pytest.mark.debugger
@known("only a marked task's loading is known to wait for a paused task")
def test_an_unmarked_task_that_waits_for_a_pause_in_loading_does_not_time_out(cluster, tmp_path):
    @hopstep.remote
    def look_up():
        return "rates"

    def read(ref):
        (tmp_path / "began").touch()
        return hopstep.get(ref)

    class Loads:
        def __init__(self, *call):
            self.call = call

        def __reduce__(self):
            return self.call[0], self.call[1:]

    show = hopstep.remote(timeout=1, max_retries=0, num_cpus=0)(format)
    with new_session() as session:
        ref, stop = stop_in(session, "look_up", look_up)
        held = show.remote(Loads(read, ref))
        eventually((tmp_path / "began").exists, PATIENCE)
        # It begins later, so the limit has passed for both.
        with pytest.raises(TaskTimeoutError, match="loaded"):
            hopstep.get(show.remote(Loads(time.sleep, 3600)), timeout=2 * PATIENCE)
        stop.resume()
        expect(outcome(lambda: result(held), TaskTimeoutError), "rates")

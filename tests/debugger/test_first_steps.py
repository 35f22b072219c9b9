"""A worker's first step, for which nothing has switched events on yet."""

import threading

from debugging import result

import hopstep
from hopstep.debug import Session
from support import PATIENCE, launch, line_of


@hopstep.remote
def stops_beside_busy_threads():
    def spin():
        while not done:
            pass

    done = False
    # They take Python's lock whenever the tracer gives it up.
    for _ in range(3):
        threading.Thread(target=spin).start()
    breakpoint()
    done = True  # @after
    breakpoint()


def test_a_step_from_a_written_breakpoint_passes_no_line(cluster):
    for _ in range(10):
        with Session() as s:
            ref = launch(s, stops_beside_busy_threads)
            line = s.wait(PATIENCE).next(timeout=PATIENCE).line
        result(ref)
        assert line == line_of(__file__, "after")

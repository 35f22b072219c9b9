"""What the debugger's tests do again and again."""

import time
from contextlib import contextmanager

import debuggees
import pytest

import hopstep
from hopstep.debug import StillWaiting
from support import PATIENCE, eventually, line_of, location_of


def at(mark, source=debuggees):
    return location_of(source, mark)


def line(mark, source=debuggees):
    return line_of(source, mark)


def result(ref):
    return hopstep.get(ref, timeout=PATIENCE)


def assert_no_stop(session, seconds=0.3):
    with pytest.raises(StillWaiting):
        session.wait(seconds)


def event(session, kind):
    return eventually(
        lambda: next((each for each in session.events() if each.kind == kind), None),
        what=f"a {kind} event",
    )


def kinds(session):
    return [each.kind for each in session.events()]


def running_task(session, function, state="running"):
    """The one live task of this function, among all jobs."""

    def find():
        tasks = [task for job in session.jobs() for task in session.tasks(job.job_id)]
        return next((t for t in tasks if (t.function, t.state) == (function, state)), None)

    return eventually(find, what=f"{function} to be {state}")


@contextmanager
def within(seconds):
    start = time.monotonic()
    yield
    assert time.monotonic() - start < seconds

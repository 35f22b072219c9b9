"""Getting a task under a debugging session."""

import contextlib
import threading

from .waiting import PATIENCE


def launch(session, task, *args, **kwargs):
    with session.marking():
        return task.remote(*args, **kwargs)


def stop_in(session, location, task, *args, **kwargs):
    """Launches `task`, and returns its ref and first stop, with the breakpoint removed."""
    point = session.break_at(location)
    ref = launch(session, task, *args, **kwargs)
    stop = session.wait(PATIENCE)
    point.remove()
    return ref, stop


@contextlib.contextmanager
def pausing(place, seconds):
    """A session in which the first task to reach `place` stands there for `seconds`."""
    # This file is also loaded in the build without the debugger.
    from hopstep.debug import Session

    stops, is_over = [], threading.Event()

    def engineer():
        stops.append(session.wait(PATIENCE))
        if not is_over.wait(seconds):
            stops[0].resume()

    with Session() as session:
        session.break_at(place, temporary=True)
        thread = threading.Thread(target=engineer)
        thread.start()
        try:
            yield session
        finally:
            is_over.set()
            thread.join()
    assert stops, f"nothing stopped in {place}"

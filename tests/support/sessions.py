"""Getting a task under a debugging session."""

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

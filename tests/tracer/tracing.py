"""What the tracer's tests share."""

import inspect

from support import line_of, stop_in


def marker_of(stop):
    """The `# @name` of the line that a stop is on, or else its text."""
    with open(stop.file, encoding="utf-8") as file:
        text = file.read().splitlines()[stop.line - 1]
    return text.rpartition("# @")[2].strip()


def place(task, marker):
    """A marked line in the file of `task`, as `break_at` takes it."""
    file = inspect.getfile(inspect.unwrap(task))
    return f"{file}:{line_of(file, marker)}"


def stop_at(session, marker, task, *args):
    """Runs `task` to a marked line. Returns the stop and the ref, and leaves no breakpoint."""
    ref, stop = stop_in(session, place(task, marker), task, *args)
    return stop, ref

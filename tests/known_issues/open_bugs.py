"""How a test says that it shows a bug which is still open."""

import os
import signal

import pytest

import hopstep
from support import PATIENCE, eventually
from traces import lines


class KnownBug(AssertionError):
    """The only failure that is expected, so a broken set-up is not taken for the bug."""


def known(reason, *, always=True):
    """Whoever mends the bug removes this mark. `always=False` is for one that load can hide."""
    return pytest.mark.xfail(reason=reason, raises=KnownBug, strict=always)


def expect(got, *right):
    """`got` must be one of `right`."""
    if got not in right:
        raise KnownBug(f"got {got!r}, not {' or '.join(map(repr, right))}")


def outcome(call, *errors):
    """The value, or the name of the error if it is one of these."""
    try:
        return call()
    except errors as error:
        return type(error).__name__


def result(ref):
    return hopstep.get(ref, timeout=PATIENCE)


def first_line(path):
    return eventually(lambda: lines(path), PATIENCE, f"a line in {path.name}")[0]


def crash_first_attempt(path):
    """Kills the worker of a task that notes its pid in `path`, and waits for the retry."""
    os.kill(int(first_line(path)), signal.SIGKILL)
    eventually(lambda: len(lines(path)) > 1, PATIENCE, "the retry")


def says_that_a_task_passed(session):
    """A slow node brings an event of the same kind, which names no task."""
    return any(it.kind == "breakpoints_dropped" and it.task_id for it in session.events())


def new_session(**options):
    """Imports late, as these files are also loaded in the build without the debugger."""
    from hopstep.debug import Session

    return Session(**options)

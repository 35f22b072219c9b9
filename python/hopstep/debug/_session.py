"""A debugging session, and what it sets."""

import contextlib
import inspect
import os
import sys
from collections.abc import Iterator
from typing import Any, Self

from hopstep import _core

from ._records import BreakpointInfo, CatchInfo, Event, SessionInfo, TaskInfo
from ._snapshot import Snapshot
from ._stop import Stop


class Catch:
    """Takes tasks out of live traffic until it has enough, expires or is removed."""

    def __init__(self, handle: _core.SessionHandle, id: int) -> None:
        self._handle = handle
        self.id = id

    def remove(self) -> None:
        self._handle.remove_point(self.id)


class Breakpoint:
    """Each edit returns once the nodes that run the session's work have it."""

    def __init__(self, handle: _core.SessionHandle, options: dict[str, object]) -> None:
        self._handle = handle
        self._options = options
        self.id: int = handle.set_point(None, options)

    def __repr__(self) -> str:
        return f"<Breakpoint {self.id} at {self._options['location']}>"

    def remove(self) -> None:
        """Tasks that are paused here stay paused."""
        self._handle.remove_point(self.id)

    def enable(self, enabled: bool = True) -> None:
        self._change(enabled=enabled)

    def set_condition(self, condition: str | None) -> None:
        self._change(condition=condition)

    def info(self) -> BreakpointInfo | None:
        """Its real line and its hits so far, or `None` once it has been removed."""
        rows = self._handle.points()
        return next((BreakpointInfo(**row) for row in rows if row["id"] == self.id), None)

    def _change(self, **changes: object) -> None:
        self._handle.set_point(self.id, self._options | changes)
        self._options |= changes


def _sources() -> list[str]:
    """The files that are imported and the script's folder, the likeliest to be debugged first."""
    # A plain getattr would load lazy modules.
    files = (inspect.getattr_static(each, "__file__", None) for each in list(sys.modules.values()))
    newest_first = [file for file in files if isinstance(file, str)][::-1]
    newest_first.sort(key=lambda file: file.startswith((sys.prefix, sys.base_prefix)))
    script = getattr(sys.modules.get("__main__"), "__file__", "<stdin>")
    return [script, *newest_first, os.path.abspath(sys.path[0])]


class Session:
    """Debugs the work that it marks or attaches to. Any thread may use it.

    `address` is the path of a `cluster.json`, by default that of this process's client. `node`
    names the node to connect through first. Leaving a `with` block detaches, as does exiting.
    """

    def __init__(
        self, address: str | os.PathLike[str] | None = None, node: str | None = None
    ) -> None:
        self._handle = _core.SessionHandle(address, node, _sources())
        self._address = address
        self.id: str = self._handle.id

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.detach()

    def detach(self) -> None:
        """Resumes everything and ends the session, within 5 seconds."""
        self._handle.detach()

    close = detach

    @contextlib.contextmanager
    def marking(self) -> Iterator[None]:
        """Work that this thread launches in the block, and all that it launches, is debugged."""
        outer = self._handle.mark()
        try:
            yield
        finally:
            outer.restore()

    def attach(self, job_id: str) -> None:
        """Debugs a job that is already running, its running tasks included."""
        self._handle.attach(job_id)

    def replay(
        self, task_id: str, code: str | os.PathLike[str] | None = None
    ) -> "_core.ObjectRef[Any]":
        """Runs a failed task's call again as marked work, which stops where it raises.

        It has the code and arguments that it had then. Its outside effects happen again, and the
        original's result does not change. `hopstep failures` lists the tasks. `code` names a
        folder whose modules take the place of those that it had.
        """
        if not _core.is_initialized():
            _core.init(self._address)
        return self._handle.replay(task_id, code)

    def open(self, id: str | os.PathLike[str], timeout: float | None = 30) -> Stop:
        """Runs a recorded task or job again, and stops before its first statement.

        `id` may be the path of a kept job, whose code this runs. The run launches nothing, and
        changes nothing outside. Its `get`s, clocks and random numbers give what they gave.
        """
        return Stop(self._handle.open(os.fspath(id), timeout))

    def break_at(
        self,
        location: str,
        condition: str | None = None,
        *,
        hits: int | str | None = None,
        log: str | None = None,
        temporary: bool = False,
    ) -> Breakpoint:
        """Stops marked work at `"file.py:42"`, or before the first statement of a function.

        `hits` picks hits, counted across the cluster: `5`, `">=5"` or `"%5"`. With `log`, that
        text becomes an event, each `{expression}` filled in, and nothing stops.
        """
        options: dict[str, object] = {
            "location": location,
            "condition": condition,
            "hits": None if hits is None else str(hits),
            "log": log,
            "temporary": temporary,
            "enabled": True,
        }
        return Breakpoint(self._handle, options)

    def breakpoints(self) -> list[BreakpointInfo]:
        return [BreakpointInfo(**row) for row in self._handle.points()]

    def stop_on_raise(self, on: bool = True) -> None:
        """Stops in the failed frame when an exception is about to end a marked task."""
        self._handle.stop_on_raise(on)

    def catch(
        self,
        function: str,
        condition: str | None = None,
        *,
        raises: bool = False,
        returns: bool = False,
        slower: float | None = None,
        pause: bool = True,
        copy: bool = False,
        hold: float | None = None,
        sample: float = 1.0,
        count: int = 1,
        expires: float = 600,
    ) -> Catch:
        """Stops the next `count` tasks in live traffic that match. It needs the oncall role.

        `function` is a task's name, or `FILE:LINE`. A task is taken before its first statement, on
        that line, as it `returns` (the condition sees `__return__`), where it `raises`, or once
        it is `slower` than so many seconds. The condition can read data, fields and `__labels__`,
        but runs none of your code. `sample` is the share of calls that are watched.
        After `hold` seconds of pauses in all, the task runs on and its job is detached.
        With `pause=False` nothing stops: see `snapshots`.

        With `copy=True` the call runs on, and `wait` gives a stop in a copy of it. What a copy
        writes reaches nobody, and it stops before any other effect: see `Stop.allow`.
        """
        options: dict[str, object] = {
            "function": function,
            "condition": condition,
            "raises": raises,
            "returns": returns,
            "slower": slower,
            "pause": pause,
            "copy": copy,
            "hold": hold,
            "sample": sample,
            "count": count,
            "expires": expires,
        }
        return Catch(self._handle, self._handle.catch(options))

    def snapshots(self) -> list[Snapshot]:
        """What catches with `pause=False` have kept so far, oldest first."""
        return [Snapshot(**row) for row in self._handle.snapshots()]

    def catches(self) -> list[CatchInfo]:
        return [CatchInfo(**row) for row in self._handle.catches()]

    def wait(self, timeout: float | None = 5) -> Stop:
        """The next stop, or the landing or error of an armed step; else `StillWaiting`."""
        return Stop(self._handle.wait(timeout))

    def pause(self, task_id: str, timeout: float | None = 5) -> Stop:
        """A step that stops a task at its next line, and attaches to its job."""
        return Stop(self._handle.pause(task_id, timeout))

    def cancel_step(self) -> None:
        """Disarms a step that raised `StillWaiting`. If it has landed since, that resumes."""
        self._handle.cancel_step()

    def stops(self) -> list[Stop]:
        """Every paused task, oldest first, whether or not `wait` has given it."""
        return [Stop(handle) for handle in self._handle.stops()]

    def stop_groups(self) -> list[list[Stop]]:
        """The same, with the many hits of one breakpoint as one group."""
        return [[Stop(handle) for handle in group] for group in self._handle.stop_groups()]

    def resume_all(self) -> int:
        """Resumes every paused task, and returns how many there were."""
        return self._handle.resume_all()

    def events(self) -> list[Event]:
        """All notices so far."""
        return [Event(**row) for row in self._handle.events()]

    def jobs(
        self, *, finished: bool = False, labels: dict[str, str] | None = None
    ) -> list[TaskInfo]:
        """Each job's top-level task, or its oldest other once that has ended. Oldest first.

        With `finished`, those of the recorded jobs that have ended, newest first. With `labels`,
        each job's outermost task that has them all.
        """
        if labels:
            terms = [f"{key}={value}" for key, value in labels.items()]
            rows = self._handle.find_jobs(terms, finished)
        else:
            rows = self._handle.finished_jobs() if finished else self._handle.jobs()
        return [TaskInfo(**row) for row in rows]

    def tasks(self, job_id: str, *, all: bool = False) -> list[TaskInfo]:
        """A job's live tasks, each followed by its children. `all` adds its recorded ones."""
        rows = self._handle.all_tasks(job_id) if all else self._handle.tasks(job_id)
        return [TaskInfo(**row) for row in rows]

    def sessions(self) -> list[SessionInfo]:
        """Every session on the cluster, and what it holds."""
        return [SessionInfo(**row) for row in self._handle.sessions()]

    def release(self, session_id: str) -> None:
        """Makes another session detach. It needs the operator role."""
        self._handle.release(session_id)

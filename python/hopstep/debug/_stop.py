"""A paused task."""

import os
import pickle
from typing import Any, Generic, TypeVar, cast

from hopstep import _core

from ._records import Frame, Locals, RefInfo, Variable

T = TypeVar("T")


class _Field(Generic[T]):
    """Read on each use, as an ambiguous `into` moves the stop."""

    def __set_name__(self, owner: type, name: str) -> None:
        self._name = name

    def __get__(self, stop: "Stop | None", owner: type | None = None) -> T:
        return cast(T, self if stop is None else stop._handle.fields()[self._name])


class Stop:
    """One pause of one task. It is spent once the task runs on.

    Every step returns its own landing. After `timeout` seconds (`None` for never) it raises
    `StillWaiting` and stays armed. `frame` is an index into `backtrace()`.
    """

    task_id = _Field[str]()
    job_id = _Field[str]()
    parent_id = _Field[str | None]()
    node = _Field[str]()
    attempt = _Field[int]()
    function = _Field[str]()
    file = _Field[str]()
    line = _Field[int]()
    args = _Field[str]()
    """The task's arguments, in short."""
    labels = _Field[dict[str, str]]()
    reason = _Field[str]()
    """`breakpoint`, `step`, `into`, `follow`, `pause`, `catch`, `exception` or `ambiguous`.
    In a copy or a record, also `entry` or `effect`, and in a record `back` or `up`."""
    detail = _Field[str | None]()
    """What the task is about to do, if the reason is `effect`."""
    copy_of = _Field[str | None]()
    """In a copy and all that it launches, the id of the task that was copied."""
    exception = _Field[str | None]()
    """The exception in short, if that is the reason."""

    def __init__(self, handle: "_core.StopHandle") -> None:
        self._handle = handle

    def __repr__(self) -> str:
        return (
            f"<Stop in {self.function} at {self.file}:{self.line}, "
            f"task {self.task_id} on {self.node} ({self.reason})>"
        )

    def next(self, timeout: float | None = 5) -> "Stop":
        """Runs to the next line. Off the end of the task, it follows the result."""
        return Stop(self._handle.next(timeout))

    def step(self, timeout: float | None = 5) -> "Stop":
        """Like `next`, but enters a function that the line calls."""
        return Stop(self._handle.step(timeout))

    def until(self, line: int | None = None, timeout: float | None = 5) -> "Stop":
        """Like `next`, but runs to a line past this one, as out of a loop, or at or past `line`."""
        return Stop(self._handle.until(line, timeout))

    @property
    def retval(self) -> str | None:
        """The repr of what was returned by the call that `finish` has left, or `back` is at."""
        return self._handle.retval()

    def finish(self, timeout: float | None = 5) -> "Stop":
        """Runs until this function returns. From the task's own, it follows the result."""
        return Stop(self._handle.finish(timeout))

    def into(self, target: str | int | None = None, timeout: float | None = 5) -> "Stop":
        """Lands before the first statement of a child, while this task runs on.

        `target` is a variable that holds an earlier child's ref, a task id, a function's name,
        or an index among this line's launches.
        """
        return Stop(self._handle.into(target, timeout))

    def follow(self, expr: str | None = None, timeout: float | None = 5) -> "Stop":
        """Lands in the first task that reads the ref `expr`, or else this task's own result."""
        return Stop(self._handle.follow(expr, timeout))

    def back(self, expr: str, timeout: float | None = 5, *, frame: int = 0) -> "Stop":
        """Lands on the `return` that made a value, in its ended task, run again from its record.

        `expr` is a ref, a parameter that was given as one, what a `get` returned, or a task's id.
        If several reads gave that value, `AmbiguousTarget` has them. This stop stays usable.
        """
        return Stop(self._handle.back(expr, frame, timeout))

    def up(self, timeout: float | None = 5) -> "Stop":
        """Lands on this task's launch, in its ended parent. This stop stays usable."""
        return Stop(self._handle.up(timeout))

    def allow(self, timeout: float | None = 5) -> "Stop":
        """Lets a copy's effect through, now and from now on, and then steps as `next` does.

        It really happens, and is audited. Any other step makes the call raise `PermissionError`.
        """
        return Stop(self._handle.allow(timeout))

    def rerun(
        self, code: str | os.PathLike[str] | None = None, timeout: float | None = 30
    ) -> "Stop":
        """Runs this task's call again as a new copy, and stops before its first statement.

        `code` names a folder whose modules take the place of the task's. The event `run_ended`
        gives the new result beside the old. This stop stays usable.
        """
        return Stop(self._handle.rerun(code, timeout))

    @property
    def differs(self) -> str | None:
        """The first way in which this run differs from its record. It waits for the comparison."""
        return self._handle.differs()

    def resume(self) -> None:
        """Lets the task run on. Before an effect, this ends the run."""
        self._handle.resume()

    def eval(self, expr: str, frame: int = 0) -> str:
        """The repr of an expression. It runs in a copy of the task, which it cannot change.

        What it prints is written to `sys.stdout` here.
        """
        return self._handle.eval(expr, frame)

    def exec(self, code: str, frame: int = 0) -> str | None:
        """Runs statements in such a copy, and gives the repr of the last if it is an expression.

        The names that they set or import last for the session, and any expression can use them.
        """
        return self._handle.exec(code, frame)

    def value(self, expr: str, frame: int = 0) -> Any:
        """A copy of an expression's value, in this process. It travels as a pickle."""
        return pickle.loads(self._handle.value(expr, frame))

    def locals(self, frame: int = 0) -> Locals:
        """The frame's variables, as `{name: repr}`."""
        pairs, live = self._handle.locals(frame)
        variables = Locals(pairs)
        variables.live = live
        return variables

    def children(
        self, expr: str, frame: int = 0, *, start: int = 0, count: int = 100
    ) -> list[Variable]:
        """A page of the items or attributes of what an expression gives."""
        return [Variable(**row) for row in self._handle.children(expr, frame, start, count)]

    def describe(self, expr: str, frame: int = 0) -> RefInfo:
        """The task, machine, state and value of the ref that `expr` gives. This is not a read."""
        return RefInfo(**self._handle.describe(expr, frame))

    def backtrace(self) -> list[Frame]:
        """This task's frames, then those of each task that launched it, innermost first."""
        return [Frame(**row) for row in self._handle.backtrace()]

    def exceptions(self, choose: int | None = None) -> list[str]:
        """A failure's chain of errors, oldest first. The backtrace becomes that of `choose`."""
        return self._handle.exceptions(choose)

    def source(self, file: str | None = None) -> str:
        """The text of this stop's file, or of another, as the task's code was loaded from it."""
        return self._handle.source(file)

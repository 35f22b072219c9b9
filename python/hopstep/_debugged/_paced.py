"""In a debugged process: readings of the monotonic clock, whose differences leave out pauses.

A reading keeps its real value, so it means the same in a log, another process or a heartbeat.
"""

import functools
import operator
import time
from collections.abc import Callable
from time import monotonic as clock
from typing import Any

from hopstep._workers import _patches

# A clock that stands still would otherwise have a short wait spin.
_LEAST = 0.001

# The clock that the calling thread goes by.
_own_clock: Callable[[], int | None]


def install(own_clock: Callable[[], int | None]) -> tuple[type, type]:
    """It imports nothing, as a paused thread may be in the middle of an import."""
    global _own_clock
    _own_clock = own_clock
    _patches.after_import("uvloop", _pace_uvloop)
    _patches.after_import("subprocess", _keep_real_time)
    return _readings(float), _readings(int)


def _keep_real_time(subprocess: Any) -> None:
    """Another process goes on through a pause."""
    subprocess._time = functools.partial(time.clock_gettime, time.CLOCK_MONOTONIC)


def _readings(plain: Any) -> type:
    """These are made only once a clock has lost time. So a plain number has lost none."""

    class Reading(plain):  # type: ignore[misc]
        # Whose clock it is from, and what that had lost by then.
        _tag: tuple[int | None, Any] = (-1, 0)
        __hash__ = plain.__hash__

        def __reduce__(self) -> tuple[object, ...]:
            return plain, (plain(self),)

        def __add__(self, other: Any) -> Any:
            if not is_number(other):
                return NotImplemented
            # A stopwatch subtracts one reading, and later adds another.
            if bare(other) < -plain(self) / 2:
                return paced(self) + other
            return moved(self, plain(self) + bare(other))

        __radd__ = __add__

        def __sub__(self, other: Any) -> Any:
            if not is_number(other):
                return NotImplemented
            # The clock counts from the boot, so a much smaller number is a length of time.
            if not hasattr(other, "_tag") and other < plain(self) / 2:
                return moved(self, plain(self) - other)
            return paced(self) - paced(other)

    def moved(reading: Reading, value: Any) -> Any:
        if not isinstance(value, plain):
            return value
        (value := Reading(value))._tag = reading._tag
        return value

    def relate(name: str, relation: Callable[[Any, Any], Any]) -> None:
        def method(self: Reading, other: Any) -> Any:
            return relation(paced(self), paced(other)) if is_number(other) else NotImplemented

        setattr(Reading, name, method)

    def is_number(value: object) -> bool:
        return isinstance(value, (int, float))

    def bare(value: Any) -> Any:
        return plain(value) if type(value) is Reading else value

    def paced(value: Any) -> Any:
        owner, lost = value._tag if type(value) is Reading else Reading._tag
        return bare(value) - (lost if owner == _own_clock() else 0)

    for name in "__lt__", "__le__", "__gt__", "__ge__":
        relate(name, getattr(operator, name))
    relate("__rsub__", lambda own, other: other - own)
    Reading.__name__ = Reading.__qualname__ = plain.__name__
    return Reading


def _pace_uvloop(uvloop: object) -> None:
    kind: Any = getattr(uvloop, "Loop", None)
    if not kind or "call_at" in vars(kind):
        return
    call_later = kind.call_later

    class Timer:
        def __init__(self, loop: Any, when: float, *call: Any, context: object = None) -> None:
            self._loop, self._when, self._call, self._context = loop, when, call, context
            self._set(when - clock())

        def _set(self, delay: float) -> None:
            self._handle = call_later(self._loop, delay, self._ring, context=self._context)

        def _ring(self) -> None:
            # uvloop rounds to milliseconds.
            if (left := self._when - clock()) > _LEAST:
                self._set(left)
            else:
                self._call[0](*self._call[1:])

        def when(self) -> float:
            return self._when

        def cancel(self) -> None:
            self._handle.cancel()

        def cancelled(self) -> bool:
            return bool(self._handle.cancelled())

    def call_at(loop: Any, when: float, callback: Any, *args: Any, context: object = None) -> Timer:
        return Timer(loop, when, callback, *args, context=context)

    def call_after(
        loop: Any, delay: float, callback: Any, *args: Any, context: object = None
    ) -> Timer:
        return Timer(loop, clock() + delay, callback, *args, context=context)

    kind.time, kind.call_at, kind.call_later = staticmethod(clock), call_at, call_after

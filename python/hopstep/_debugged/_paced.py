"""In a debugged process: which of the libraries' timers go by the task's clock."""

import functools
import time
from time import monotonic as clock
from typing import Any

from hopstep._debugged import _readings  # noqa: F401
from hopstep._workers import _patches

# A clock that stands still would otherwise have a short wait spin.
_LEAST = 0.001


def install() -> None:
    """It imports nothing, as a paused thread may be in the middle of an import."""
    _patches.after_import("uvloop", _pace_uvloop)
    _patches.after_import("subprocess", _keep_real_time)


def _keep_real_time(subprocess: Any) -> None:
    """Another process goes on through a pause."""
    subprocess._time = functools.partial(time.clock_gettime, time.CLOCK_MONOTONIC)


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

"""In a debugged process: timeouts of threads, queues, pools and uvloop go by the task's clock.

That leaves out pauses. A wait that ends in real time goes on for as long as the clock has lost.
The runtime also hears when the task blocks, as it may work on while a future is held.
"""

import _thread
import concurrent.futures
import queue
import selectors
import sys
import threading
import types
from collections.abc import Callable
from typing import Any, TypeVar

from hopstep import _patches

T = TypeVar("T")

# A clock that stands still would otherwise have a short wait spin.
_LEAST = 0.001

_clock: Callable[[], float]
_join: Callable[..., None]
_note_blocked: Callable[[bool, bool], None]
_select = selectors.EpollSelector.select


def install(
    clock: Callable[[], float],
    loops_clock: Callable[[], float],
    note_blocked: Callable[[bool, bool], None],
) -> None:
    """It imports nothing, as a paused thread may be in the middle of an import."""
    global _clock, _join, _note_blocked
    if "_clock" not in globals():
        _clock, _join, _note_blocked = clock, threading.Thread.join, note_blocked
        vars(threading).update(_allocate_lock=_pace_locks(vars(threading)), _time=clock)
        vars(queue).update(time=clock)
        vars(concurrent.futures._base).update(time=types.SimpleNamespace(monotonic=clock))
        threading.Thread.join = _paced_join  # type: ignore[method-assign]
        selectors.EpollSelector.select = _noted_select  # type: ignore[assignment]
    _patches.after_import("uvloop", lambda uvloop: _pace_uvloop(uvloop, loops_clock))


def _blocked(wait: Callable[[], T]) -> T:
    """`wait` gives something false if it times out."""
    has_timed_out = False
    _note_blocked(True, False)
    try:
        has_timed_out = not (outcome := wait())
        return outcome
    finally:
        _note_blocked(False, has_timed_out)


def _noted_select(self: selectors.EpollSelector, timeout: float | None = None) -> list[Any]:
    if timeout is not None and timeout <= 0:
        return _select(self, timeout)
    return _blocked(lambda: _select(self, timeout))


def _wait(attempt: Callable[[float], object], timeout: float) -> bool:
    deadline = _clock() + timeout
    while not (is_done := attempt(timeout)) and (timeout := deadline - _clock()) > 0:
        timeout = max(timeout, _LEAST)
    return bool(is_done)


def _paced_join(self: threading.Thread, timeout: float | None = None) -> None:
    def has_ended(timeout: float) -> bool:
        _join(self, timeout)
        return not self.is_alive()

    if timeout is None:
        _join(self)
    else:
        _wait(has_ended, timeout)


def _pace_locks(names: dict[str, Any]) -> Callable[[], object]:
    """A `Condition` waits on a new lock. Waiting on that same one again misses no `notify`."""
    allocate = names["_allocate_lock"]
    return lambda: _Lock(allocate()) if sys._getframe(1).f_code.co_name == "wait" else allocate()


class _Lock:
    def __init__(self, lock: _thread.LockType) -> None:
        self._acquire, self.release = lock.acquire, lock.release

    def acquire(self, blocking: bool = True, timeout: float = -1) -> bool:
        if (is_free := self._acquire(False)) or not blocking:
            return is_free
        if timeout < 0:
            return _blocked(self._acquire)
        return _blocked(lambda: _wait(lambda timeout: self._acquire(True, timeout), timeout))


def _pace_uvloop(uvloop: object, clock: Callable[[], float]) -> None:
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

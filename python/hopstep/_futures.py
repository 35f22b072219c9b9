"""Refs as awaitables and futures."""

import asyncio
import atexit
import builtins
import concurrent.futures
import contextlib
import functools
import gc
import os
import sys
import threading
import time
import weakref
from collections.abc import Callable, Coroutine
from contextvars import Context
from types import CellType, FunctionType, ModuleType
from typing import Any, TypeVar

from hopstep import _core
from hopstep._debugged import _held_awaits
from hopstep._files import writers
from hopstep.exceptions import DeadlineExceededError, ObjectLostError, TaskCancelledError

T = TypeVar("T")

# A module's semaphores and sessions keep to the first loop that uses them.
_loop: asyncio.AbstractEventLoop | None = None
# The futures that are being resolved, and the callbacks of finished ones.
_due: set[object] = set()
# A client's that have a callback, and no result yet.
_unresolved: set["Future[Any]"] = set()
# For each of a client's two waits at exit. A callback may wait for the script that has just ended.
_PATIENCE_SECONDS = 3
# What the end of one task can do to a ref that another has found in a module.
_ENDS = DeadlineExceededError, ObjectLostError, TaskCancelledError
_HOLDERS = dict, list, set, tuple, CellType, type(functools.cache(len))
_MOST_HELD = 20_000


def run(coroutine: Coroutine[Any, Any, T], context: Context) -> T:
    """Runs an `async def` task. `asyncio.run` would unset the loop that an import has made."""
    global _loop
    if _loop is None or _loop.is_closed():
        _loop = asyncio.new_event_loop()
        _sleep_on_ring(_loop)
    try:
        return _loop.run_until_complete(_loop.create_task(coroutine, context=context))
    finally:
        # Timers stay, as a module's cache or limiter may need them.
        if left := asyncio.all_tasks(_loop):
            asyncio.runners._cancel_all_tasks(_loop)  # type: ignore[attr-defined]
            if _is_any_kept({id(it) for it in left if it.cancelled()}):
                _core.leave_after_task()


def _is_any_kept(ids: set[int]) -> bool:
    """By the program's modules or script, where a later task would find it cancelled."""
    turn = _core.turn()
    scopes = [vars(it) for it in [*sys.modules.values()] if type(it) is ModuleType]
    own = [it for it in scopes if it.get("__file__") and writers.is_programs(str(it["__file__"]))]
    held: list[object] = [*own, turn and turn.script and turn.script.names]
    seen = set[int]()
    for it in held if ids else ():
        if id(it) in ids:
            return True
        is_open = issubclass(type(it), _HOLDERS) or _core.is_own(type(it))
        is_open = is_open or (issubclass(type(it), type | FunctionType) and _core.is_own(it))
        if is_open and id(it) not in seen and it is not vars(builtins) and len(held) < _MOST_HELD:
            seen.add(id(it))
            held += gc.get_referents(it)[:_MOST_HELD]
    return False


def run_in_thread(coroutine: Coroutine[Any, Any, T], context: Context) -> T:
    """The threads of a shared worker come and go."""
    with asyncio.Runner(loop_factory=asyncio.new_event_loop) as runner:
        return runner.run(coroutine, context=context)


def _sleep_on_ring(loop: Any) -> None:
    """Unless it is uvloop's, or gevent has patched it."""
    is_plain = type(loop) is asyncio.SelectorEventLoop
    if not is_plain or type(loop._selector).__module__ != "selectors":
        return
    selector, write_to_self = loop._selector, loop._write_to_self

    def select(timeout: float | None = None) -> list[Any]:
        has_slept = _core.sleep_in_loop(timeout, _has_sockets(loop))
        return [] if has_slept else type(selector).select(selector, timeout)

    def wake() -> None:
        _core.wake_loop()
        write_to_self()

    selector.select, loop._write_to_self, loop._sleeps_on_ring = select, wake, True


def _has_sockets(loop: Any) -> bool:
    """Besides its own, through which signals come."""
    return len(loop._selector._fd_to_key) + len(loop._signal_handlers) > 1


async def value_of(ref: "_core.ObjectRef[T]") -> T:
    loop = asyncio.get_running_loop()
    future: asyncio.Future[Callable[[], T] | None] = asyncio.Future(loop=loop)
    is_on_ring = hasattr(loop, "_sleeps_on_ring") and not _has_sockets(loop)
    if is_on_ring and (request := _core.ask_in_loop(ref, future)):
        try:
            read = await future
        except BaseException:
            _core.withdraw(ref, request)
            raise
        if read:
            return read()
    ready = asyncio.Event()

    def wake() -> None:
        with contextlib.suppress(RuntimeError):  # The loop has closed.
            loop.call_soon_threadsafe(ready.set)

    request = _core.when_ready(ref, wake)
    _held_awaits.begin(request)
    try:
        await ready.wait()
    finally:
        _held_awaits.end(request)
        _core.withdraw(ref, request)
    return _core.get(ref)


class _Waiters(list[Any]):
    """`wait` and `as_completed` of `concurrent.futures` add their waiter before it is used."""

    def __init__(self, future: "Future[Any]") -> None:
        self._future = weakref.proxy(future)

    def append(self, waiter: Any) -> None:
        self._future._look()
        super().append(waiter)


class Future(concurrent.futures.Future[T]):
    """The runtime keeps its timeouts, as it does those of `get`.

    A module may keep one, so each task that looks at it waits for the ref too. It fails for their
    ends only once all of them are over, and then begins again for the next.
    """

    _done_callbacks: "list[Callable[[Future[T]], object]]"

    def __init__(self, ref: "_core.ObjectRef[T]") -> None:
        super().__init__()
        self._ref: _core.ObjectRef[T] | None = ref
        self._waiters = _Waiters(self)
        self.set_running_or_notify_cancel()
        self._is_unseen = True
        reader = _core.reader_of(ref)
        self._readers = {reader}
        # While a later task could find another's end here, the process counts as keeping the ref.
        self._kept = None if reader is None else ref
        self._is_abandoned = False
        self._ask(ref, reader)

    def _ask(self, ref: "_core.ObjectRef[T]", reader: int | None) -> None:
        _core.note_future(ref, None)
        self._request = _core.when_ready(ref, _core.owned(functools.partial(self._resolve, reader)))

    def _add_reader(self, ref: "_core.ObjectRef[T]", reader: int) -> None:
        with self._condition:
            if self._is_abandoned:
                self._state, self._exception = "RUNNING", None
                self._ref, self._is_abandoned = ref, False
            elif self._ref is None or reader in self._readers:
                return
            self._readers.add(reader)
            self._is_unseen = True
        try:
            self._ask(ref, reader)
        except BaseException:  # It has been interrupted just now.
            self._resolve(reader)
            raise

    def _look(self) -> None:
        """Until then a debugged task cannot be waiting for it, so its pause stops no clock here."""
        if (kept := self._kept) is not None and (reader := _core.reader_of(kept)) is not None:
            self._add_reader(kept, reader)
        if self._is_unseen and (ref := self._ref) is not None:
            self._is_unseen = False
            _core.note_future(ref, self._request)

    def done(self) -> bool:
        self._look()
        return super().done()

    def running(self) -> bool:
        self._look()
        return super().running()

    def add_done_callback(self, fn: Callable[[concurrent.futures.Future[T]], object]) -> None:
        self._look()
        super().add_done_callback(fn)
        if not _core.note_done_callback():
            _unresolved.add(self)
        if self._ref is None:
            _unresolved.discard(self)

    def _resolve(self, reader: int | None) -> None:
        if (ref := self._ref) is None:
            return
        _due.add(self)
        try:
            value = _core.get(ref)
        except BaseException as error:
            self._fail(ref, reader, error)
        else:
            self._kept = None
            self.set_result(value)
            self._ref = None
        finally:
            _due.discard(self)
            _unresolved.discard(self)
            # An error's traceback holds this frame.
            del self, ref

    def _fail(self, ref: "_core.ObjectRef[T]", reader: int | None, error: BaseException) -> None:
        is_over = reader is not None and _core.reader_of(ref) is None
        with self._condition:
            self._readers.discard(reader)
            if (is_over and self._readers) or self._ref is None:
                return
            if not is_over and not isinstance(error, _ENDS):
                self._kept = None
            self.set_exception(error)
            self._ref, self._is_abandoned = None, is_over

    def _invoke_callbacks(self) -> None:
        """Not on the thread that resolves futures, as one may wait for another future."""
        callbacks, self._done_callbacks = self._done_callbacks, []
        if callbacks and self._ref is not None:
            _due.add(owned := _core.owned(functools.partial(self._call_each, callbacks)))
            _core.call_back(self._ref, functools.partial(_call, owned))

    def _call_each(self, callbacks: "list[Callable[[Future[T]], object]]") -> None:
        for callback in callbacks:
            try:
                callback(self)
            except Exception:
                log = concurrent.futures._base.LOGGER
                log.exception("exception calling callback for %r", self)

    def _await(self, timeout: float | None) -> float | None:
        """Waits out the timeout if the runtime can keep it, and gives what is left."""
        if timeout is None or timeout <= 0 or (ref := self._ref) is None:
            return timeout
        try:
            ready, _ = _core.wait([ref], timeout=timeout)
        except (RuntimeError, ConnectionError):  # The thread is no task's, or the client has gone.
            return timeout
        if ready:
            concurrent.futures.wait([self], timeout)
        return 0

    def result(self, timeout: float | None = None) -> T:
        # Before Python 3.13 its own takes an exception that is false for none.
        if (error := self.exception(timeout)) is None:
            return super().result()
        try:
            raise error
        finally:
            del error, self

    def exception(self, timeout: float | None = None) -> BaseException | None:
        self._look()
        try:
            return super().exception(self._await(timeout))
        finally:
            if neighbours := sys.modules.get("hopstep._pickles._neighbours"):
                neighbours.resume()


def future_of(ref: "_core.ObjectRef[T]") -> "concurrent.futures.Future[T]":
    return Future(ref)


def _call(callbacks: Callable[[], object]) -> None:
    try:
        callbacks()
    finally:
        _due.discard(callbacks)


def await_finished(seconds: float = _PATIENCE_SECONDS) -> None:
    """Until the futures with callbacks have caught up with their refs, which finish first."""
    deadline = time.monotonic() + seconds
    refs = {it: ref for it in _unresolved.copy() if (ref := it._ref) is not None}
    if not (distinct := [*{*refs.values()}]):
        return
    try:
        ready = {*_core.wait(distinct, len(distinct), 0)[0]}
    except (RuntimeError, ConnectionError, ValueError):  # Their client has gone.
        return
    for it in [it for it, ref in refs.items() if ref in ready]:
        while it in _unresolved and time.monotonic() < deadline:
            time.sleep(0.001)


def await_callbacks(spent: float = 0, is_last: bool = False) -> None:
    """As an executor does. Not for later ones, as each may launch the next."""
    deadline = time.monotonic() + _PATIENCE_SECONDS - spent
    try:
        await_finished(_PATIENCE_SECONDS - spent)
        # A future wakes its waiters before its callbacks are due.
        for _ in range(2):
            for it in _due.copy():
                while it in _due and time.monotonic() < deadline:
                    time.sleep(0.001)
    except BaseException:
        _forget()
        raise
    if is_last and _due and time.monotonic() >= deadline:
        print("hopstep: exiting before all done-callbacks have returned", file=sys.stderr)


def _forget() -> None:
    _due.clear()
    _unresolved.clear()


if "hopstep._worker" not in sys.orig_argv:
    os.register_at_fork(after_in_child=_forget)
    # Before the program's exit handlers, and again for its other threads' futures.
    with contextlib.suppress(RuntimeError):
        threading._register_atexit(await_callbacks)  # type: ignore[attr-defined]
    atexit.register(await_callbacks, is_last=True)

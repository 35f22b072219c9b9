"""The pickles of filters, formatters and handlers.

One that holds a lock or a context variable has only a spare, with new ones, and so has a handler.
That serves for records which may not reach the client.
"""

import contextlib
import contextvars
import copy
import io
import logging
import os
import pickle
import sys
import threading
import types
from typing import Any

import cloudpickle

from hopstep import _core

FIELDS = {"asctime", "message", *vars(logging.LogRecord("", 0, "", 0, "", None, None))}
# A spare begins with one of these.
NEW_LOCKS, NEW_VARIABLES = b"L", b"V"
_LOCKS = type(threading.Lock()), type(threading.RLock())
_OF_ANY = {"filters", "formatter", "handleError", "level", "lock"}
# Each saved job stores it.
_LARGEST_HANDLER = 64 << 10


def pickled(thing: object) -> bytes:
    """Empty if it has not even a spare."""
    return whole(thing) or _spare(thing, {})


def _spare(thing: object, more: dict[Any, Any]) -> bytes:
    locks = dict.fromkeys(_LOCKS, _new_lock) | more
    both = dict.fromkeys((contextvars.ContextVar, threading.local), _core.reduce_log_variable)
    return _dump(thing, locks, NEW_LOCKS) or _dump(thing, locks | both, NEW_VARIABLES)


def of_handler(handler: logging.Handler) -> bytes:
    """Its class and its own attributes. One that holds records has none: it would repeat them."""
    own = {k: it for k, it in vars(handler).copy().items() if k not in _OF_ANY}
    if listener := _listener_of(own.get("queue")):
        try:
            own |= {"queue": _without_thread(listener), "listener": None}
        except (AttributeError, OSError):  # A listener may have any object with `handle`.
            return b""
    socket = getattr(sys.modules.get("socket"), "socket", None)
    more = {io.TextIOWrapper: _same_stream, socket: lambda _: (type(None), ())}
    data = _spare((type(handler), own), more | {logging.LogRecord: None})
    return data if len(data) <= _LARGEST_HANDLER else b""


def _listener_of(queue: object) -> Any:
    kind = getattr(sys.modules.get("logging.handlers"), "QueueListener", ())
    runners = [getattr(vars(it).get("_target"), "__self__", None) for it in threading.enumerate()]
    return next((it for it in runners if isinstance(it, kind) and it.queue is queue), None)


def _without_thread(listener: Any) -> object:
    """In its queue's place: its handlers take each record at once."""
    listener = copy.copy(listener)
    vars(listener).update(queue=None, _thread=None, handlers=[*map(_appender, listener.handlers)])
    return types.SimpleNamespace(put_nowait=listener.handle)


def _appender(handler: logging.Handler) -> logging.Handler:
    """A copy that neither empties nor rotates its file."""
    with handler.lock or contextlib.nullcontext():
        is_closed = vars(handler).get("_closed")
        if isinstance(handler, logging.FileHandler) and not (handler.stream or is_closed):
            handler.stream = handler._open()
        it = copy.copy(handler)
    if isinstance(it, logging.FileHandler) and type(it).__module__ == "logging.handlers":
        it.__class__ = logging.FileHandler
    vars(it).update(handleError=pass_on)
    return it


def pass_on(record: object) -> None:
    """Most handlers catch what they raise, and print it."""
    raise


def whole(thing: object) -> bytes:
    return _dump(thing, {}, b"")


def load(data: bytes) -> Any:
    return pickle.loads(data.lstrip(NEW_LOCKS + NEW_VARIABLES))


def check(data: bytes, record: logging.LogRecord) -> None:
    """It raises if the client's own should have the record."""
    if data.startswith(pickle.PROTO):
        return
    is_exact, extra = data.startswith(NEW_LOCKS), vars(record).keys() - FIELDS
    is_unsendable = is_exact and extra and not whole([vars(record)[it] for it in extra])
    is_entered = data.startswith(NEW_VARIABLES) and _core.enter_log_variables(True)
    if not (data and (is_unsendable or is_entered or _core.needs_spare(is_exact))):
        raise LookupError("only the client has it")


def _dump(thing: object, reducers: dict[Any, Any], mark: bytes) -> bytes:
    class Pickler(cloudpickle.Pickler):  # type: ignore[misc]
        dispatch_table = cloudpickle.Pickler.dispatch_table.new_child(reducers)

    with contextlib.suppress(Exception):
        Pickler(file := io.BytesIO()).dump(thing)
        return mark + file.getvalue()
    return b""


def _new_lock(lock: object) -> object:
    return _lock, (type(lock) is type(threading.RLock()),)


def _lock(is_reentrant: bool) -> object:
    return threading.RLock() if is_reentrant else threading.Lock()


def _same_stream(stream: io.TextIOWrapper) -> object:
    if stream in (sys.stdout, sys.stderr):
        return getattr, (sys, "stdout" if stream is sys.stdout else "stderr")
    path = os.readlink(f"/proc/self/fd/{stream.fileno()}")
    return _appending, (stream.writable() and os.uname().nodename, path, stream.encoding)


def _appending(host: object, path: str, encoding: str) -> object:
    if host != os.uname().nodename or not os.path.isfile(path):
        raise LookupError("only the client has it")
    return open(path, "a", 1, encoding)

"""The pickles of filters and formatters.

One that holds a lock or a context variable has only a spare, with new ones. That serves for records
which may not reach the client.
"""

import contextlib
import contextvars
import functools
import io
import logging
import pickle
import threading
from typing import Any

import cloudpickle

from hopstep import _core

FIELDS = {"asctime", "message", *vars(logging.LogRecord("", 0, "", 0, "", None, None))}
# A spare begins with one of these.
NEW_LOCKS, NEW_VARIABLES = b"L", b"V"
_LOCKS = type(threading.Lock()), type(threading.RLock())


def pickled(thing: object) -> bytes:
    """Empty if it has not even a spare."""
    locks = dict.fromkeys(_LOCKS, _new_lock)
    both = {**locks, contextvars.ContextVar: _new_variable, threading.local: _new_local}
    return whole(thing) or _dump(thing, locks, NEW_LOCKS) or _dump(thing, both, NEW_VARIABLES)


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
    if not (data and (is_unsendable or _core.needs_spare(is_exact))):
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


def _new_local(_: object) -> object:
    return threading.local, ()


def _new_variable(variable: contextvars.ContextVar[Any]) -> object:
    default = {}
    with contextlib.suppress(LookupError):
        default["default"] = contextvars.Context().run(variable.get)
    return functools.partial(contextvars.ContextVar, **default), (variable.name,)

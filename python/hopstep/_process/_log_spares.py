"""Copies of filters and formatters with no pickle, for records that cannot reach the client."""

import contextlib
import contextvars
import functools
import io
import threading
from typing import Any

import cloudpickle

_LOCKS = type(threading.Lock()), type(threading.RLock())


def pickled(filters: list[Any], defaults: dict[str, Any], *formatter: object) -> bytes:
    """Empty if a filter holds a context variable, as a new one could change its verdict."""
    locks = dict.fromkeys(_LOCKS, _new_lock)
    both = {**locks, contextvars.ContextVar: _new_variable}
    return _dump(filters, locks) and _dump((filters, defaults, *formatter), both)


def _dump(thing: object, reducers: dict[Any, Any]) -> bytes:
    class Pickler(cloudpickle.Pickler):  # type: ignore[misc]
        dispatch_table = cloudpickle.Pickler.dispatch_table.new_child(reducers)

    with contextlib.suppress(Exception):
        Pickler(file := io.BytesIO()).dump(thing)
        return file.getvalue()
    return b""


def _new_lock(lock: object) -> object:
    return _lock, (type(lock) is type(threading.RLock()),)


def _lock(is_reentrant: bool) -> object:
    return threading.RLock() if is_reentrant else threading.Lock()


def _new_variable(variable: contextvars.ContextVar[Any]) -> object:
    default = {}
    with contextlib.suppress(LookupError):
        default["default"] = contextvars.Context().run(variable.get)
    return functools.partial(contextvars.ContextVar, **default), (variable.name,)

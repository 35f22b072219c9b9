"""What a call's arguments may change in an actor's copy of a script's class.

The class may hold the actor's state, and it may hold settings that the caller has changed. So an
attribute is replaced only if it has come different from last time, and the actor has left it alone.
"""

import contextlib
import functools
import gc
import io
import pickle
import threading
import weakref
from collections.abc import Iterator
from types import CodeType, FunctionType, ModuleType
from typing import Any

from cloudpickle import cloudpickle

from hopstep import _core
from hopstep._pickles import _constants

# The digest of each attribute as it last came.
_given: weakref.WeakKeyDictionary[type, dict[str, object]] = weakref.WeakKeyDictionary()
_this_thread = threading.local()
_MOST_PARTS = 2000
_CACHED = type(functools.cache(len))
_CODE = FunctionType, _CACHED, ModuleType, type, _core.RemoteFunction


class _Call:
    def __init__(self, task: str) -> None:
        self.task, self.renewed = task, weakref.WeakSet[type]()
        self.constants: _constants.Changes = {}


def _this_call() -> _Call:
    """The one whose arguments this thread is loading."""
    call, task = getattr(_this_thread, "call", None), _core.current().task_id
    if call is None or call.task != task:
        _this_thread.call = call = _Call(task)
    return call


def expect(constants: _constants.Changes) -> None:
    """Before the values of a call's refs, which may be older."""
    _this_call().constants = constants


def changed_since_refs(file: str | None) -> dict[str, object]:
    return _this_call().constants.get(file, {})


def is_code(value: object) -> bool:
    return isinstance(value, _CODE)


def digest(value: object) -> object:
    return _digest(value, set())


def note(cls: type, attributes: dict[str, Any]) -> None:
    _given[cls] = {name: _digest(it, set()) for name, it in attributes.items()}


def renew(cls: type, attributes: dict[str, Any]) -> None:
    """As in a task, the first pickle of it counts, with the client's newer numbers."""
    call, given = _this_call(), _given.setdefault(cls, {})
    if cls in call.renewed:
        return
    call.renewed.add(cls)
    newer = call.constants.get(cloudpickle._get_or_create_tracker_id(cls), {})
    for name, value in (attributes | {k: v for k, v in newer.items() if v is not ...}).items():
        if name == "__del__" or (name[:2] == "__" and type(value) is not FunctionType):
            continue
        now, before = digest(value), given.get(name, ...)
        if now == before:
            continue
        if before == (_digest(vars(cls)[name], set()) if name in vars(cls) else ...):
            setattr(cls, name, value)
            given[name] = now


def _digest(value: Any, seen: set[int]) -> object:
    """Of data, or of a script's function with its globals. `None` if there can be none."""
    if isinstance(value, staticmethod | classmethod):
        value = value.__func__
    elif type(value) is property:
        value = value.fget
    elif type(value) is _CACHED:
        added = {k: v for k, v in vars(value).items() if k[:2] != "__" and k != "cache_parameters"}
        return _digest(value.__wrapped__, seen), [_digest(it, seen) for it in added.values()]
    if isinstance(value, type | ModuleType):
        return id(value)
    if type(value) is not FunctionType:
        return _digest_data(value, seen)
    names = value.__globals__
    if id(value) in seen or names.get("__name__") != "__main__":
        return value.__code__
    seen.add(id(value))
    used = [_digest(names[it], seen) for it in names_in(value.__code__) if it in names]
    cells = [it for cell in value.__closure__ or () for it in gc.get_referents(cell)]
    own = value.__defaults__, value.__kwdefaults__, {**vars(value)}, *cells
    held = [_digest(it, seen) for it in own]
    return value.__code__, held, used


class _BuiltIn(pickle.Pickler):
    def reducer_override(self, value: object) -> Any:
        raise ValueError("it is not built-in data")


def _digest_data(value: object, seen: set[int]) -> object:
    pickler = _BuiltIn(file := io.BytesIO(), 5)
    # A memo would show which equal strings are one object.
    pickler.fast = True
    with contextlib.suppress(ValueError, RecursionError):
        pickler.dump(value)
        return hash(file.getvalue())
    from hopstep._modules._fingerprint import fingerprint

    # That knows a function only by its name and line.
    parts = [value]
    for part in parts:
        if not is_code(part) and len(parts) < _MOST_PARTS:
            parts += gc.get_referents(part)[:_MOST_PARTS]
    codes = [_digest(it, seen) for it in parts if type(it) in (FunctionType, _CACHED)]
    found = _core.load_apart(lambda: fingerprint(value))
    return found and (found, codes)


def names_in(code: CodeType) -> Iterator[str]:
    yield from code.co_names
    for constant in code.co_consts:
        if type(constant) is CodeType:
            yield from names_in(constant)

"""What a call's arguments may change in an actor's copy of a script's class.

The class may hold the actor's state, and it may hold settings that the caller has changed. So an
attribute is replaced only if it has come different from last time, and the actor has left it alone.
"""

import marshal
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
_globals: dict[str, object] = {}
_this_thread = threading.local()
_CODE = FunctionType, ModuleType, type, _core.RemoteFunction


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


def note_globals(names: dict[str, Any]) -> None:
    """The script's that came with the actor's class, before its constructor runs."""
    data = {k: v for k, v in names.items() if k[:2] != "__" and not isinstance(v, _CODE)}
    _globals.update({name: _digest(it, set()) for name, it in data.items()})


def share_globals(used: dict[str, Any], actors: dict[str, Any]) -> None:
    """A caller's function gets the actor's own, unless only the caller has changed it."""
    for name in used.keys() & _globals.keys() & actors.keys():
        first = _globals[name]
        if _digest(used[name], set()) == first or _digest(actors[name], set()) != first:
            used[name] = actors[name]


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
        digest, before = _digest(value, set()), given.get(name, ...)
        if digest == before:
            continue
        if before == (_digest(vars(cls)[name], set()) if name in vars(cls) else ...):
            setattr(cls, name, value)
            given[name] = digest


def _digest(value: Any, seen: set[int]) -> object:
    """Of data, or of a script's function with its globals. `None` if there can be none."""
    if isinstance(value, staticmethod | classmethod):
        value = value.__func__
    elif type(value) is property:
        value = value.fget
    if type(value) is not FunctionType:
        try:
            # Later versions depend on reference counts.
            return hash(marshal.dumps(value, 2))
        except ValueError:
            from hopstep._modules._fingerprint import fingerprint

            return _core.load_apart(lambda: fingerprint(value))
    names = value.__globals__
    if id(value) in seen or names.get("__name__") != "__main__":
        return None
    seen.add(id(value))
    used = [_digest(names[it], seen) for it in _names(value.__code__) if it in names]
    return value.__code__, _digest(value.__defaults__, seen), used


def _names(code: CodeType) -> Iterator[str]:
    yield from code.co_names
    for constant in code.co_consts:
        if type(constant) is CodeType:
            yield from _names(constant)

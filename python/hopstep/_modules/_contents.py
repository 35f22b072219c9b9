"""Reads all that an object holds itself, and makes another hold the same.

Both go past the methods of its class, which have had their effect already.
"""

import contextlib
import gc
import itertools
import queue
import sys
from collections import OrderedDict, defaultdict, deque
from collections.abc import Callable, Iterable
from contextvars import ContextVar
from types import MemberDescriptorType, ModuleType
from typing import Any, NamedTuple

from hopstep import _core
from hopstep._core import Shape

CONSTANTS = {str, int, float, bool, bytes, complex, type(None)}
_MOST_TRIES = 20
_CONTAINERS: tuple[Any, ...] = (OrderedDict, dict, list, set, deque)
_FIELDS = {
    int(Shape.FUNCTION): ("__code__", "__defaults__", "__kwdefaults__"),
    int(Shape.CELL): ("cell_contents",),
}


class Unset:
    """The value of an entry that is not there."""


class Left:
    """The value of an entry that stays as the worker has it."""


class Contents(NamedTuple):
    # A mapping has both, another container only `items`.
    keys: list[Any] | None
    items: list[Any] | None
    # Its `__dict__`, and the attributes that are elsewhere.
    variables: dict[str, Any]
    fields: dict[str, Any]


def base_of(kind: type) -> Any:
    """The built-in container that it derives from, if any."""
    return next((it for it in _CONTAINERS if issubclass(kind, it)), None)


def listed(items: Callable[[Any], Iterable[Any]], holder: object) -> list[Any]:
    """A key's `__hash__` or a finaliser can let another thread change it in the middle."""
    for _ in range(_MOST_TRIES):
        with contextlib.suppress(RuntimeError, KeyError):
            return list(items(holder))
    return list(items(holder))


def read(holder: Any) -> Contents:
    """Each container is copied in one step, as another thread may be changing it."""
    keys = items = None
    shape, base = _core.shape_of(holder), base_of(type(holder))
    if base in (dict, OrderedDict):
        pairs = listed(base.items, holder)
        keys, items = [key for key, _ in pairs], [item for _, item in pairs]
    elif base:
        # No bytecode runs between making the iterator and draining it, so no other thread does.
        items = list(itertools.chain.from_iterable(map(base.__iter__, [holder])))
    elif shape in (Shape.QUEUE, Shape.VARIABLE):
        items = _core.hidden_items(holder)
    fields = {name: _field(holder, name) for name in _field_names(holder, shape)}
    return Contents(keys, items, _variables(holder, shape), fields)


def write(holder: Any, contents: Contents) -> None:
    keys, items, variables, fields = contents
    if items is not None:
        write_items(holder, keys, items)
    now = _variables(holder, _core.shape_of(holder))
    set_variables(holder, dict.fromkeys(now, Unset) | variables)
    if not issubclass(type(holder), type | ModuleType) and list(now) != list(variables):
        _reorder(_dict_of(holder), list(variables))
    for name, value in fields.items():
        ours = _field(holder, name)
        if value is Left or value is ours or (name == "__code__" and value == ours):
            continue
        # A native base with a `__setattr__` of its own refuses that of `object`.
        found = (vars(it).get(name) for it in type(holder).__mro__)
        descriptor: Any = next(it for it in found if hasattr(type(it), "__set__"))
        descriptor.__delete__(holder) if value is Unset else descriptor.__set__(holder, value)


def set_variables(holder: Any, variables: dict[str, Any]) -> None:
    ours = _dict_of(holder)
    for name, value in variables.items():
        if value is Left or value is ours.get(name, Unset):
            continue
        if not issubclass(type(holder), type):
            dict.__delitem__(ours, name) if value is Unset else dict.__setitem__(ours, name, value)
        elif _is_hidden(holder, name):
            pass
        elif value is Unset:
            type.__delattr__(holder, name)
        else:
            type.__setattr__(holder, name, value)


def _is_hidden(cls: type, name: str) -> bool:
    """Whether its metaclass takes assignments to that name, so that the client made none either."""
    found = next((vars(it)[name] for it in type.mro(type(cls)) if name in vars(it)), None)
    return hasattr(type(found), "__set__") and name not in ("__doc__", "__abstractmethods__")


def _reorder(entries: dict[str, Any], names: list[str]) -> None:
    for name in filter(entries.__contains__, names):
        dict.__setitem__(entries, name, dict.pop(entries, name))


def write_items(holder: Any, keys: list[Any] | None, items: list[Any]) -> None:
    base = base_of(type(holder))
    if type(holder) is ContextVar:
        for item in items:
            holder.set(item)
    elif base is None:
        while not holder.empty():
            holder.get()
        for item in items:
            holder.put(item)
    elif keys is None:
        base.clear(holder)
        (set.update if base is set else base.extend)(holder, items)
    else:
        base.clear(holder)
        for key, item in zip(keys, items, strict=True):
            base.__setitem__(holder, key, item)


def _dict_of(holder: Any) -> Any:
    if issubclass(type(holder), type):
        return vars(holder)
    if _core.shape_of(holder) == Shape.LOCAL:
        return holder.__dict__
    return _core.variables_of(holder)


def _variables(holder: Any, shape: Shape) -> dict[str, Any]:
    ours = _dict_of(holder)
    everything = dict(
        list(ours.items()) if issubclass(type(holder), type) else list(dict.items(ours))
    )
    if shape == Shape.EVENT:
        return {name: everything[name] for name in ("_flag", "_value") if name in everything}
    if issubclass(type(holder), type | ModuleType):
        return {
            name: value
            for name, value in everything.items()
            if _core.is_program_global(name) and type(value) is not MemberDescriptorType
        }
    return everything


def _field_names(holder: Any, shape: Shape) -> tuple[str, ...]:
    if shape != Shape.RECORD:
        return _FIELDS.get(int(shape), ())
    slotted = [vars(it) for it in type(holder).__mro__ if "__slots__" in vars(it)]
    slots = [name for it in slotted for name in it if type(it[name]) is MemberDescriptorType]
    return (*slots, *["default_factory"] * issubclass(type(holder), defaultdict))


def _field(holder: Any, name: str) -> Any:
    try:
        return object.__getattribute__(holder, name)
    except (AttributeError, ValueError):
        return Unset


def queued(simple: "queue.SimpleQueue[object]") -> list[object]:
    """Its items, which stay in it. Before Python 3.13 they end a list of its own."""
    held = gc.get_referents(simple)
    if sys.version_info >= (3, 13):
        return held[:-1]
    items = next(it for it in held if type(it) is list)[:]
    return items[len(items) - simple.qsize() :]

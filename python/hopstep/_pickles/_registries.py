"""Takes back what hooks add to the program's registries as a worker copies a client's class.

The class was entered as the client defined it, and those registries come from the client.
"""

import collections
import contextlib
import functools
import sys
from collections.abc import Callable, Mapping
from types import FunctionType, ModuleType
from typing import Any

from hopstep import _core

_HOOKS = "__init_subclass__", "__prepare__", "__new__", "__init__"
_DICTS = dict, collections.defaultdict, collections.OrderedDict, collections.Counter
_CONSTANTS = str, int, float, bool, bytes, type(None)
# Anything longer is a table, which would be slow to copy for each class.
_LONGEST = 10_000


class Registries:
    """The numbers, containers and objects that these classes' hooks name."""

    def __init__(self, classes: set[type]) -> None:
        self._modules = len(sys.modules)
        self._seen: set[int] = set()
        self._numbers: list[tuple[Callable[[str, int], object], Mapping[str, Any], str, int]] = []
        self._containers: list[tuple[Any, Any]] = []
        for cls in classes:
            for hook in _HOOKS if issubclass(cls, type) else _HOOKS[:1]:
                self._note_code(vars(cls).get(hook), classes)

    def _note_code(self, value: Any, classes: set[type]) -> None:
        function = value.__func__ if type(value) in (classmethod, staticmethod) else value
        if type(function) is not FunctionType or id(function) in self._seen:
            return
        self._seen.add(id(function))
        if _is_installed(function.__globals__):
            return
        names, spaces = function.__code__.co_names, [function.__globals__]
        named = (function.__globals__.get(it) for it in names)
        spaces += [
            vars(it) for it in named if type(it) is ModuleType and not _is_installed(vars(it))
        ]
        for space in spaces:
            self._note_names(space, names, space.__setitem__)
        for cls in classes:
            self._note_names(vars(cls), names, functools.partial(type.__setattr__, cls))
        for cell in function.__closure__ or ():
            with contextlib.suppress(ValueError):
                self._note_container(cell.cell_contents)
        for holder in [*spaces, *map(vars, classes)]:
            for name in names:
                self._note_code(holder.get(name), classes)

    def _note_names(self, space: Mapping[str, Any], names: Any, assign: Any) -> None:
        for name in names:
            if type(value := space.get(name)) is int:
                self._numbers.append((assign, space, name, value))
            self._note_container(value)

    def _note_container(self, value: Any, depth: int = 2) -> None:
        if type(value) in _CONSTANTS or _core.shape_of(value) != _core.Shape.RECORD:
            return
        if type(value) not in (list, set, *_DICTS):
            try:
                value = object.__getattribute__(value, "__dict__")
            except AttributeError:
                return
        if len(value) <= _LONGEST and id(value) not in self._seen:
            self._seen.add(id(value))
            self._containers.append((value, before := value.copy()))
            for item in before.values() if depth and isinstance(before, dict) else ():
                self._note_container(item, depth - 1)

    def restore(self, made: type) -> None:
        # What an import has entered meanwhile must stay.
        if len(sys.modules) != self._modules:
            return
        for assign, space, name, number in self._numbers:
            if space.get(name) is not number:
                assign(name, number)
        for container, before in self._containers:
            if type(container) is list:
                if len(container) > len(before):
                    container[:] = before
            elif type(container) is set:
                container -= {it for it in container - before if _is_entry(it, made)}
            else:
                _restore_dict(container, before, made)


def _restore_dict(now: dict[Any, Any], before: dict[Any, Any], made: type) -> None:
    for key, value in list(now.items()):
        if before.get(key, now) is not value and _is_entry(key, made) and _is_entry(value, made):
            if key in before:
                now[key] = before[key]
            else:
                del now[key]


def _is_entry(value: Any, made: type) -> bool:
    """The client's cannot stand for a copy's `id`, nor for a lock that the hook has made."""
    if type(value) is tuple or type(value) is list:
        return all(_is_entry(it, made) for it in value)
    return value is made or (type(value) in _CONSTANTS and value != id(made))


def _is_installed(names: dict[str, Any]) -> bool:
    name, bundle = names.get("__name__", ""), _core.installed_bundle()
    return name != "__main__" and not (bundle and bundle.module(name))

"""What a call's arguments may change in an actor's copy of a script's class.

The class may hold the actor's state, and it may hold settings that the caller has changed. So an
attribute is replaced only if it has come different from last time, and the actor has left it alone.
"""

import marshal
import weakref
from collections.abc import Iterator
from types import CodeType, FunctionType
from typing import Any

# The digest of each attribute as it last came.
_given: weakref.WeakKeyDictionary[type, dict[str, object]] = weakref.WeakKeyDictionary()


def note(cls: type, attributes: dict[str, Any]) -> None:
    _given[cls] = {name: _digest(it, set()) for name, it in attributes.items()}


def renew(cls: type, attributes: dict[str, Any]) -> None:
    given = _given.setdefault(cls, {})
    for name, value in attributes.items():
        if name == "__del__" or (name[:2] == "__" and type(value) is not FunctionType):
            continue
        digest, before = _digest(value, set()), given.get(name, ...)
        if digest == before:
            continue
        if before == (_digest(vars(cls)[name], set()) if name in vars(cls) else ...):
            setattr(cls, name, value)
            given[name] = digest


def _digest(value: Any, seen: set[int]) -> object:
    """Of built-in data, or of a script's function with its globals. `None` for anything else."""
    if isinstance(value, staticmethod | classmethod):
        value = value.__func__
    elif type(value) is property:
        value = value.fget
    if type(value) is not FunctionType:
        try:
            # Later versions depend on reference counts.
            return hash(marshal.dumps(value, 2))
        except ValueError:
            return None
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

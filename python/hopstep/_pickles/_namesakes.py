"""A saved result may hold a class of an earlier run of the script that reads it.

A copy of that class would equal nothing of the reader's, and no `except` would catch it. So the
reader uses its own, if that has the same name and definition. An enum may have gained members.
"""

import enum
import hashlib
import os
import sys
import types
import weakref
from typing import Any

from hopstep._pickles import _annotations, _constants, _renewals
from hopstep.exceptions import StateError

_PLAIN = (str, float, bool, bytes, type(None))

# The run of the script that defined a class, and a digest of the definition.
Origin = tuple[bytes, bytes]

_RUN = os.urandom(8)
_origins: weakref.WeakKeyDictionary[type, Origin | None] = weakref.WeakKeyDictionary()


def origin(cls: type) -> Origin | None:
    """`None` unless the script has it under its name. A factory gives many classes one name."""
    if cls not in _origins and cls.__module__ == "__main__" and _named(cls.__qualname__) is cls:
        _origins[cls] = _RUN, _digest(cls, [*_members(cls)])
    return _origins.get(cls)


def _digest(cls: type, members: list[str]) -> bytes:
    """As if it had only those members, in that order."""
    text = ascii([_definition(it, members) for it in cls.__mro__]).encode()
    return hashlib.blake2b(text, digest_size=12).digest()


def note_copy(cls: type, of_original: Origin | None) -> None:
    _origins[cls] = of_original


def own(qualname: str, wanted: Origin, members: list[str]) -> type | None:
    """Within one run, a class that has been defined again is another class."""
    run, digest = wanted
    found = _named(qualname)
    if run == _RUN or not isinstance(found, type) or not (ours := origin(found)) or ours[0] != _RUN:
        return None
    has_grown = members and _members(found).keys() >= {*members}
    return found if digest == (_digest(found, members) if has_grown else ours[1]) else None


def is_of_another_run(copy: type, wanted: Origin) -> bool:
    run, digest = _origins.get(copy) or wanted
    return run != wanted[0] and digest == wanted[1]


def bar_differences(cls: type, others: dict[str, Any]) -> None:
    """It now stands for two runs' classes. A method whose globals differ would be wrong for one."""

    def barred(name: str) -> Any:
        def refuse(*args: object, **keywords: object) -> None:
            raise StateError(
                f"this task has read objects of {cls.__qualname__} from two runs of a script, and "
                f"its {name} uses globals that differ between them. Call it in the client, define "
                "the class in a module, or keep those values in its objects"
            )

        return refuse

    for name, other in others.items():
        own = vars(cls).get(name)
        # Loading the objects may need the special ones.
        is_needed = name in ("__new__", "__setstate__", "__hash__", "__eq__", "__setattr__")
        if _method(own) and not is_needed and _renewals.digest(own) != _renewals.digest(other):
            setattr(cls, name, property(barred(name)) if type(own) is property else barred(name))


def _named(qualname: str) -> Any:
    found: object = sys.modules.get("__main__")
    for name in qualname.split("."):
        found = getattr(found, "__dict__", {}).get(name)
    return found


def _members(cls: type) -> dict[str, Any]:
    return cls._member_map_ if isinstance(cls, enum.EnumType) else {}


def _definition(cls: type, members: list[str]) -> object:
    if cls.__module__ != "__main__":
        return cls.__module__, cls.__qualname__
    names = vars(cls).copy()
    fields = _annotations.of(cls) if _annotations.ARE_LAZY else names.get("__annotations__")
    values = {name: _constant(it._value_) for name, it in _members(cls).items()}
    methods = {name: _method(it) for name, it in names.items() if name != "__annotate_func__"}
    return (
        cls.__qualname__,
        isinstance(fields, dict) and list(fields),
        [(name, values[name]) for name in members if name in values],
        sorted((name, _constant(it)) for name, it in _constants.among(names).items()),
        sorted((name, code) for name, code in methods.items() if code),
    )


def _method(value: object) -> object:
    """It goes by `type`, as `isinstance` would wake a lazy proxy."""
    if type(value) is classmethod or type(value) is staticmethod:
        value = value.__func__
    elif type(value) is property:
        value = value.fget
    return type(value) is types.FunctionType and _constant(value.__code__)


def _constant(value: object) -> object:
    if type(value) is types.CodeType:
        return value.co_code, value.co_names, value.co_varnames, _constant(value.co_consts)
    if type(value) is tuple:
        return [_constant(it) for it in value]
    # Python refuses to write a very long number in decimal.
    if type(value) is int:
        return hex(value)
    return value if type(value) in _PLAIN else type(value).__name__

"""A saved result may hold a class of an earlier run of the script that reads it.

A copy of that class would equal nothing of the reader's, and no `except` would catch it. So the
reader uses its own, if that has the same name and definition.
"""

import enum
import hashlib
import os
import sys
import types
import weakref
from typing import Any

from hopstep._pickles import _annotations, _constants

_PLAIN = (str, float, bool, bytes, type(None))

# The run of the script that defined a class, and a digest of the definition.
Origin = tuple[bytes, bytes]

_RUN = os.urandom(8)
_origins: weakref.WeakKeyDictionary[type, Origin | None] = weakref.WeakKeyDictionary()


def origin(cls: type) -> Origin | None:
    """`None` unless the script has it under its name. A factory gives many classes one name."""
    if cls not in _origins and cls.__module__ == "__main__" and _named(cls.__qualname__) is cls:
        text = ascii([_definition(it) for it in cls.__mro__]).encode()
        _origins[cls] = _RUN, hashlib.blake2b(text, digest_size=12).digest()
    return _origins.get(cls)


def note_copy(cls: type, of_original: Origin | None) -> None:
    _origins[cls] = of_original


def own(qualname: str, wanted: Origin) -> type | None:
    """Within one run, a class that has been defined again is another class."""
    run, digest = wanted
    found = _named(qualname)
    is_same = run != _RUN and isinstance(found, type) and origin(found) == (_RUN, digest)
    return found if is_same else None


def is_of_another_run(copy: type, wanted: Origin) -> bool:
    run, digest = _origins.get(copy) or wanted
    return run != wanted[0] and digest == wanted[1]


def _named(qualname: str) -> Any:
    found: object = sys.modules.get("__main__")
    for name in qualname.split("."):
        found = getattr(found, "__dict__", {}).get(name)
    return found


def _definition(cls: type) -> object:
    if cls.__module__ != "__main__":
        return cls.__module__, cls.__qualname__
    names = vars(cls).copy()
    fields = _annotations.of(cls) if _annotations.ARE_LAZY else names.get("__annotations__")
    members = cls._member_map_ if isinstance(cls, enum.EnumType) else {}
    methods = {name: _method(it) for name, it in names.items() if name != "__annotate_func__"}
    return (
        cls.__qualname__,
        isinstance(fields, dict) and list(fields),
        [(name, _constant(it._value_)) for name, it in members.items()],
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

"""A saved result may hold a class of an earlier run of the script that reads it.

A copy of that class would equal nothing of the reader's, and no `except` would catch it. So the
reader uses its own, if that has the same name and definition.
"""

import enum
import hashlib
import sys
import types
import weakref

from hopstep import _annotations

_PLAIN = (str, float, bool, bytes, type(None))

_digests: weakref.WeakKeyDictionary[type, str | None] = weakref.WeakKeyDictionary()


def digest(cls: type) -> str | None:
    """`None` unless the script's top level defines it. Data is left out, as a run changes that."""
    if cls not in _digests:
        if cls.__module__ != "__main__" or "<locals>" in cls.__qualname__:
            return None
        text = ascii([_definition(it) for it in cls.__mro__]).encode()
        _digests[cls] = hashlib.blake2b(text, digest_size=12).hexdigest()
    return _digests[cls]


def note_copy(cls: type, of_original: str | None) -> None:
    _digests[cls] = of_original


def own(qualname: str, wanted: str) -> type | None:
    found: object = sys.modules.get("__main__")
    for name in qualname.split("."):
        found = getattr(found, "__dict__", {}).get(name)
    return found if isinstance(found, type) and digest(found) == wanted else None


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

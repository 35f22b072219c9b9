"""A digest of what an object's pickle says, which two processes with equal objects agree on."""

import gc
import hashlib
import pickle
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

from hopstep import _core
from hopstep._pickles import _pickler

_PLAIN = {str, int, float, bool, bytes, complex, type(None), tuple}
_CONTAINERS = {dict, list, set, frozenset}


class Fingerprint(NamedTuple):
    digest: bytes
    size: int
    # It is nothing but built-in data.
    is_plain: bool


class _Hash:
    def __init__(self) -> None:
        self.hash, self.size = hashlib.blake2b(digest_size=16), 0

    def write(self, data: bytes | pickle.PickleBuffer) -> None:
        view = data.raw() if isinstance(data, pickle.PickleBuffer) else data
        self.hash.update(view)
        self.size += len(view)


class _Pickler(_pickler.Pickler):
    """It has no memo, which would show which equal strings are one object."""

    def __init__(self, file: _Hash) -> None:
        super().__init__(file, 5)
        self.fast, self.is_plain = True, True
        self._seen: dict[int, tuple[int, object]] = {}

    def persistent_id(self, value: Any) -> object:
        kind = type(value)
        if kind in _PLAIN:
            return None
        self.is_plain &= kind in _CONTAINERS
        if issubclass(kind, ModuleType):
            return value.__name__
        if issubclass(kind, type):
            return value.__qualname__
        if is_an_unused_proxy(value):
            return kind.__qualname__
        if seen := self._seen.get(id(value)):
            return seen[0]
        self._seen[id(value)] = len(self._seen), value
        if kind is FunctionType:
            code = value.__code__
            cells = [it for cell in value.__closure__ or () for it in gc.get_referents(cell)]
            held = (value.__defaults__, *cells) if "<" in code.co_qualname else ()
            return code.co_qualname, code.co_firstlineno, *held
        if kind in (set, frozenset) and set(map(type, value)) <= _PLAIN:
            return kind.__name__, *sorted(map(repr, value))
        return None


class _PlainPickler(_Pickler):
    """It takes nothing else apart, as a seed that it held would seem to be the program's."""

    def persistent_id(self, value: Any) -> object:
        if type(value) not in _PLAIN and type(value) not in _CONTAINERS:
            raise TypeError("it is not built-in data")
        return super().persistent_id(value)


def is_an_unused_proxy(value: object) -> bool:
    """Whether it is a library's lazy object, as its import left it. A pickle would load it."""
    if not (origin := _core.origin_of(value)) or _core.shape_of(value) != _core.Shape.OPAQUE:
        return False
    is_proxy = any("__class__" in vars(it) for it in type(value).__mro__[:-1])
    return is_proxy and not origin.changes(value)


def is_small_data(value: Any, depth: int = 4) -> bool:
    """Whether it is built-in data of a setting's size."""
    if type(value) not in (dict, list, set, frozenset, tuple):
        return type(value) in _PLAIN
    if not depth or len(value) > 1000:
        return False
    held = [*value, *(value.values() if type(value) is dict else ())]
    return all(is_small_data(it, depth - 1) for it in held)


def fingerprint(value: object, must_be_plain: bool = False) -> Fingerprint | None:
    """`None` if it cannot be pickled."""
    pickler = (_PlainPickler if must_be_plain else _Pickler)(file := _Hash())
    try:
        pickler.dump(value)
    except Exception:
        return None
    return Fingerprint(file.hash.digest(), file.size, pickler.is_plain)

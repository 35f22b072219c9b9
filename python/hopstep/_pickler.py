"""cloudpickle, with two changes.

Code keeps its file's name, which tracebacks and breakpoints need.

A class that goes by value, as the script's own do, is a pickle of its own inside each value.
While the class is unchanged, a process neither makes nor loads that pickle again.
"""

import contextlib
import copyreg
import io
import pickle
import sys
import threading
from collections.abc import Callable, Mapping
from types import CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple, TypeVar

import cloudpickle

from hopstep._watch import Unwatchable, Watch, is_machinery

_MAX_KNOWN_CLASSES = 256
_PROTOCOL = 5

_File = TypeVar("_File")


def _reduce_code(code: CodeType) -> tuple[Callable[..., CodeType], tuple[object, ...]]:
    make, args = cloudpickle.Pickler.dispatch_table[CodeType](code)
    return _restore_code, (make, args, code.co_filename)


def _restore_code(make: type[CodeType], args: tuple[Any, ...], filename: str) -> CodeType:
    return make(*args).replace(co_filename=filename)


_REDUCERS = {**cloudpickle.Pickler.dispatch_table.maps[0], CodeType: _reduce_code}


class _Known(NamedTuple):
    cls: type
    watch: Watch
    # The arguments of `_restore_class`.
    packed: tuple[str, str, bytes]


# `None` is for a class that cannot be watched.
_by_class: dict[type, _Known | None] = {}
_by_identity: dict[str, _Known] = {}
_last_loader: int | None = None


class _Entangled(Exception):
    """A function follows a class that is in a pickle of its own."""


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    def __init__(self, file: object, packs_classes: bool) -> None:
        # It is asked about every object, and cloudpickle's own ChainMap answers in Python.
        self.dispatch_table = copyreg.dispatch_table | _REDUCERS
        self._packs_classes, self._has_packed = packs_classes, False
        super().__init__(file, _PROTOCOL)

    def reducer_override(self, value: Any) -> Any:
        if not issubclass(type(value), (type, FunctionType)) or value is _restore_class:
            return NotImplemented
        if isinstance(value, FunctionType):
            reduced = super().reducer_override(value)
            if reduced is not NotImplemented:
                # It shares its globals and its identity only with what is in the same pickle.
                if self._has_packed:
                    raise _Entangled
                self._packs_classes = False
            return reduced
        if not self._packs_classes:
            return super().reducer_override(value)
        known = _unchanged(value)
        if known is None:
            reduced = super().reducer_override(value)
            if not _is_by_value(reduced) or (known := _learn(value, ())) is None:
                return reduced
        self._has_packed = True
        return _restore_class, known.packed


class _ClassPickler(_Pickler):
    def __init__(self, file: object, others: Mapping[type, _Known]) -> None:
        super().__init__(file, packs_classes=False)
        self._others = others

    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, type) and value in self._others:
            return _restore_class, self._others[value].packed
        return super().reducer_override(value)


def _is_by_value(reduced: Any) -> bool:
    return reduced is not NotImplemented and len(reduced) > 2


def _reduced(definition: object) -> Any:
    return cloudpickle.Pickler(io.BytesIO()).reducer_override(definition)


def _goes_by_name(definition: Any) -> bool:
    if isinstance(definition, ModuleType):
        is_imported = sys.modules.get(definition.__name__) is definition
        return is_imported and not cloudpickle.list_registry_pickle_by_value()
    return not _is_by_value(_reduced(definition))


def _unchanged(cls: type) -> _Known | None:
    known = _by_class.get(cls)
    return known if known is not None and known.watch.holds() else None


def _learn(
    cls: type, outer: tuple[type, ...], packed: tuple[str, str, bytes] | None = None
) -> _Known | None:
    """Remembers a class as it is now. `outer` are the classes that have led to it."""
    if cls in outer or _by_class.get(cls, True) is None:
        return None
    others: dict[type, _Known] = {}

    def watch_of(other: type) -> Watch:
        known = _unchanged(other) or _learn(other, (*outer, cls))
        if known is None:
            raise Unwatchable
        others[other] = known
        return known.watch

    known = None
    # Whatever stops the walk, the class goes as cloudpickle sends it, which reports a real fault.
    with contextlib.suppress(Exception):
        watch = Watch(cls, _goes_by_name, watch_of)
        known = _Known(cls, watch, packed or _pack(cls, others))
    if len(_by_class) >= _MAX_KNOWN_CLASSES:
        _by_class.clear()
        _by_identity.clear()
    _by_class[cls] = known
    if known is not None:
        _by_identity[known.packed[0]] = known
    return known


def _pack(cls: type, others: Mapping[type, _Known]) -> tuple[str, str, bytes]:
    file = io.BytesIO()
    _ClassPickler(file, others).dump((cls, list(vars(cls))))
    # cloudpickle's own name for the class, which is the same in every process.
    *_, identity, _ = _reduced(cls)[1]
    return identity, cls.__name__, file.getvalue()


def _restore_class(identity: str, name: str, pickled: bytes) -> type:
    """The node compares and shows values by the first two arguments."""
    global _last_loader
    known = _by_identity.get(identity)
    if known is not None and known.packed[2] == pickled and known.watch.holds():
        return known.cls
    _last_loader = threading.get_ident()
    loaded: tuple[type, list[str]] = pickle.loads(pickled)
    cls, attributes = loaded
    # Loading sets attributes on a class that is here already, and removes none.
    if all(map(is_machinery, vars(cls).keys() - attributes)):
        _learn(cls, (), (identity, name, pickled))
    if _last_loader != threading.get_ident():
        # Another thread may have loaded another version meanwhile.
        _by_class.pop(cls, None)
        _by_identity.pop(identity, None)
        _last_loader = None
    return cls


def dump(value: object, new_file: Callable[[], _File]) -> _File:
    try:
        _Pickler(file := new_file(), packs_classes=True).dump(value)
        return file
    except _Entangled:
        pass
    _Pickler(file := new_file(), packs_classes=False).dump(value)
    return file


def dumps(value: object) -> bytes:
    return dump(value, io.BytesIO).getvalue()

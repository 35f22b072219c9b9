"""A cheap proof that a class would pickle as it did before.

One walk lists every object in the class that can change. After that, one call of
`gc.get_referents` shows whether each still holds the same objects.
"""

import abc
import dis
import enum
import functools
import gc
import itertools
import operator
import sys
import types
import typing
from collections.abc import Callable, Iterable
from typing import Any

_CONSTANTS = (
    *(type(None), type(...), bool, int, float, complex, str, bytes, range),
    *(types.WrapperDescriptorType, types.MethodDescriptorType),
    *(types.GetSetDescriptorType, types.MemberDescriptorType),
)
_MODULES_OF_CONSTANTS = {"_abc", "pathlib", "zoneinfo"}
# Named, so that their modules need not be imported. A logger goes by its name.
_OTHER_CONSTANTS = {"decimal.Decimal", "logging.Logger", "logging.RootLogger", "re.Pattern"}
# Stands after a holder, so that an item which moves to the next one is seen to.
_END = (object(),)
_HOLDERS = (property, classmethod, staticmethod, types.MappingProxyType, types.CellType)
_TUPLE_FIELD = type(vars(typing.NamedTuple("Pair", [("left", int)]))["left"])


class Unwatchable(Exception):
    """The class holds an object that a value may hold too, so they must be in one pickle."""


def is_machinery(name: str) -> bool:
    """Whether Python keeps what has this name, so that no value holds it."""
    return name[:1] == name[-1:] == "_" or name in ("_field_defaults", "repr_running")


@functools.lru_cache(maxsize=1024)
def _globals_read_by(code: types.CodeType) -> frozenset[str]:
    names: set[str] = set()
    for instruction in dis.get_instructions(code):
        if instruction.opname in ("STORE_GLOBAL", "DELETE_GLOBAL"):
            raise Unwatchable
        if instruction.opname.endswith(("LOAD_GLOBAL", "LOAD_NAME", "_OR_GLOBALS")):
            names.add(instruction.argval)
    inner = (each for each in code.co_consts if isinstance(each, types.CodeType))
    return frozenset(names.union(*map(_globals_read_by, inner)))


class Watch:
    """`goes_by_name` is the pickler's rule. `watch_of` gives the watch of another class."""

    def __init__(
        self, cls: type, goes_by_name: Callable[[Any], bool], watch_of: Callable[[type], "Watch"]
    ) -> None:
        self._goes_by_name, self._watch_of = goes_by_name, watch_of
        self._seen = {id(cls): cls}
        self._holders: list[object] = [cls, *gc.get_referents(vars(cls))]
        # The collector does not list a dict's keys if all are strings.
        self._keyed: list[Iterable[object]] = [vars(cls)]
        self._namespaces: list[dict[str, object]] = []
        self._names: list[str] = []
        self._visit_all((type(cls), *cls.__bases__))
        # cloudpickle leaves the second out.
        skipped = {*vars(cls).get("_member_map_", ()), "__annotate_func__"}
        self._visit_named(item for item in list(vars(cls).items()) if item[0] not in skipped)
        del self._goes_by_name, self._watch_of, self._seen
        self._held, self._era = self._look(), _era()

    def holds(self) -> bool:
        held = self._look()
        is_same = len(held) == len(self._held) and all(map(operator.is_, held, self._held))
        return is_same and self._era == _era()

    def _look(self) -> list[object]:
        held = gc.get_referents(*self._holders)
        held += itertools.chain.from_iterable(self._keyed)
        # A global that is missing stands for itself.
        held += map(dict.get, self._namespaces, self._names, self._names)
        return held

    def _visit_all(self, parts: Iterable[object], *, in_machinery: bool = False) -> None:
        for part in parts:
            self._visit(part, in_machinery)

    def _visit_named(self, parts: Iterable[tuple[str, object]]) -> None:
        for name, part in parts:
            self._visit(part, is_machinery(name))

    def _visit(self, part: Any, in_machinery: bool) -> None:
        kind = type(part)
        module = kind.__module__.partition(".")[0]
        if kind in (dict, list, set) and not in_machinery:
            raise Unwatchable
        if kind in _CONSTANTS or kind is _TUPLE_FIELD or id(part) in self._seen:
            return
        if kind in (tuple, frozenset):
            return self._visit_all(part, in_machinery=in_machinery)
        self._seen[id(part)] = part
        if issubclass(kind, (type, types.FunctionType, types.ModuleType)):
            if not self._goes_by_name(part):
                self._visit_definition(part)
        elif kind is types.BuiltinFunctionType:
            # A method such as `table.get` takes its object along.
            if not isinstance(part.__self__, types.ModuleType):
                self._visit(part.__self__, in_machinery=False)
        elif kind in (dict, list, set, *_HOLDERS) or module == "dataclasses":
            self._holders += (part, _END)
            self._keyed += [part] if kind is dict and part else []
            self._visit_all(gc.get_referents(part), in_machinery=True)
        elif issubclass(kind, enum.Enum):
            self._visit_all((kind, part.value))
        elif kind in (types.GenericAlias, types.UnionType) or module in ("typing", "annotationlib"):
            self._visit_all((typing.get_origin(part), *typing.get_args(part)), in_machinery=True)
            if kind is typing.TypeVar:
                self._visit_all((part.__bound__, part.__constraints__))
        elif module == "datetime":
            self._visit(getattr(part, "tzinfo", None), in_machinery=False)
        elif not (
            module in _MODULES_OF_CONSTANTS or f"{module}.{kind.__name__}" in _OTHER_CONSTANTS
        ):
            raise Unwatchable

    def _visit_definition(self, part: object) -> None:
        if isinstance(part, type):
            other = self._watch_of(part)
            self._holders += other._holders
            self._keyed += other._keyed
            self._namespaces += other._namespaces
            self._names += other._names
        elif isinstance(part, types.FunctionType):
            self._visit_function(part)
        else:
            raise Unwatchable

    def _visit_function(self, function: types.FunctionType) -> None:
        cells, keywords = function.__closure__ or (), function.__kwdefaults__ or {}
        self._holders += (function, vars(function), keywords, *cells)
        self._visit(function.__annotations__, in_machinery=True)
        self._visit_named(vars(function).items())
        self._visit_all((function.__defaults__, *keywords.values()))
        for name, cell in zip(function.__code__.co_freevars, cells, strict=True):
            self._visit_all(gc.get_referents(cell), in_machinery=is_machinery(name))
        for name in _globals_read_by(function.__code__):
            self._namespaces.append(function.__globals__)
            self._names.append(name)
            self._visit(function.__globals__.get(name), in_machinery=False)


def _era() -> object:
    """A pickle also names the submodules that are imported, and an ABC's virtual subclasses."""
    return len(sys.modules), abc.get_cache_token()

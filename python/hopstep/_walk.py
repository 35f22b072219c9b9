"""Follows code over the client's objects, without running any, to find what it reads and writes.

A value is the set of the things that it may be: the client's objects by id, and stand-ins for what
the code would make.
"""

import builtins
import contextlib
import dataclasses
import functools
import importlib.util
import inspect
import itertools
import queue
import re
import sys
from collections import Counter, defaultdict, deque
from collections.abc import Iterable, MutableMapping, MutableSequence, MutableSet
from types import (
    BuiltinFunctionType,
    CodeType,
    FunctionType,
    MemberDescriptorType,
    MethodType,
    ModuleType,
)
from typing import Any, NamedTuple

from hopstep import _bytecode, _caches, _contents, _core
from hopstep._bytecode import ANY, Step
from hopstep._contents import CONSTANTS, Unset
from hopstep._core import Shape

Value = frozenset[int]
# A holder's id, and an attribute's name, or `None` for its items.
Key = tuple[int, str | None]
Arguments = dict[int | str, Value]

# No object has these ids: an argument from outside, what is made from one, and anything else.
GIVEN, DERIVED, UNKNOWN = frozenset([1]), frozenset([2]), frozenset([3])
# What a library may have put in a place by itself.
MOCK = frozenset([4])
NOTHING: Value = frozenset()
FROM_OUTSIDE = GIVEN | DERIVED

_MOST_ITEMS, _MOST_CALLS, _DEEPEST = 1000, 16, 24
_BOXES = MutableMapping, MutableSequence, MutableSet, queue.Queue, queue.SimpleQueue
_PLAIN_BASES = "abc", "builtins", "collections", "collections.abc", "enum", "typing"
_ARITHMETIC = "add", "sub", "mul", "matmul", "truediv", "floordiv", "mod", "pow", "and", "or"
_READERS = "eq", "lt", "gt", "le", "ge", "hash", "bool", "len", "iter", "next", "getitem"
_READERS += "str", "repr", "format", "int", "float", "neg", "fspath", "array"  # type: ignore[assignment]
_OPERATORS = {f"__{it}__" for it in (*_READERS, *_ARITHMETIC, *(f"r{it}" for it in _ARITHMETIC))}
_SAME_ITEMS = iter, list, tuple, set, sorted, reversed


def isa(it: object, kinds: Any) -> bool:
    """`isinstance` would run a proxy's code."""
    return issubclass(type(it), kinds)


@dataclasses.dataclass(eq=False)
class New:
    """An object or a container that the code would make."""

    kind: type | None
    items: dict[object, Value] = dataclasses.field(default_factory=dict)


class _Bound(NamedTuple):
    function: Value
    first: tuple[Value, ...]


class _Unnamed(NamedTuple):
    """The code that a computed name may lead to. It counts only where the program calls it."""

    code: Value


class _Method(NamedTuple):
    """One that is not the program's."""

    holders: Value
    name: str


class _View(NamedTuple):
    """What `vars` or `super` gives."""

    of: Value
    above: CodeType | None


@dataclasses.dataclass(eq=False)
class _Function:
    code: CodeType
    space: dict[str, Any]
    cells: dict[str, Value]
    defaults: dict[str, Value]

    @property
    def home(self) -> str:
        return str(self.space.get("__name__"))


@dataclasses.dataclass(eq=False)
class _Frame:
    function: _Function
    given: dict[str, Value]
    caller: CodeType | None
    is_certain: bool
    result: Value = NOTHING
    turn: int = -1


class Write(NamedTuple):
    holder: Any
    name: str | None
    # "assigns", "adds", "removes" or "caches"; or "uses", if a library may change it.
    how: str
    value: Value
    key: Value
    code: CodeType
    step: Step
    caller: CodeType | None
    module: str
    is_certain: bool
    time: int

    @property
    def place(self) -> Key:
        return id(self.holder), self.name

    @property
    def where(self) -> str:
        name = "" if self.code.co_name == "<module>" else self.code.co_qualname.partition(".<")[0]
        if self.module == "__main__":
            return f"the script's {name}" if name else "the script"
        return f"{self.module}.{name}" if name else f"the import of {self.module}"

    @property
    def formula(self) -> object:
        return [it.formula() for it in self.step.inputs[0]]

    @property
    def is_clear(self) -> bool:
        return self.how == "removes" and any(it.name == "clear" for it in self.step.inputs[0])

    def replaces(self, place: Key) -> bool:
        """Whether it is sure to leave nothing of what was there."""
        is_whole = self.is_clear or (self.how == "assigns" and self.name is not None)
        return self.is_certain and is_whole and self.place == place


def _class_attribute(kind: type, name: str) -> Any:
    return next((vars(it)[name] for it in kind.__mro__ if name in vars(it)), Unset)


def _is_followed(it: Any) -> bool:
    """The program's functions, and the wrappers that libraries have made for them."""
    if type(it) is not FunctionType:
        return False
    is_wrapper = "<locals>" in it.__code__.co_qualname and _core.origin_of(it)
    return _core.is_own(it) or bool(is_wrapper)


class Walk:
    def __init__(self, classes: Iterable[type] = (), task: "Walk | None" = None) -> None:
        """Arguments may be of `classes`. With a `task`, this is a walk of the client's code."""
        self.things: dict[int, Any] = {}
        self.writes: dict[object, Write] = {}
        # When each was first read.
        self.reads: dict[Key, int] = {}
        # By id: where each object was found.
        self.found_in = defaultdict[int, set[Key]](set)
        # For each code that can run: what its steps call.
        self.calls: dict[CodeType, set[tuple[int, CodeType]]] = {}
        self.given = defaultdict[tuple[CodeType, str], Value](frozenset)
        # The code that looks into each container, with that one's id.
        self.readers: set[tuple[CodeType, int]] = set()
        # The calls of a library's own functions that are made only for their effect.
        self.effects: set[Step] = set()
        self.caches: dict[int, Any] = {}
        # Those, and cached properties: each one's holder, name and code.
        self.cached: dict[Key, tuple[Any, str | None, CodeType]] = {}
        self._sites = defaultdict[Key, set[object]](set)
        self.made_classes: set[type] = set()
        self._classes, self._task = list(classes), task
        self._stored = defaultdict[Key, Value](frozenset)
        self._interned: dict[object, Value] = {}
        self._frames: dict[object, _Frame] = {}
        self._counts = Counter[CodeType]()
        self._waiting = deque[_Frame]()
        self._clock, self._turn, self._depth = itertools.count(), 0, 0
        self._frame: Any = None
        self._step = Step("call", (), (), 0, True, range(0))

    def run(
        self,
        first: list[Any],
        others: list[Any],
        tops: Iterable[tuple[CodeType, dict[str, Any]]] = (),
    ) -> None:
        """`first` are sure to be called. It goes twice, as code may read what later code stores."""
        called = [*first, *others, *(_Function(code, space, {}, {}) for code, space in tops)]
        for self._turn in range(2):
            for at, it in enumerate(called):
                self._step.is_certain = at < len(first)
                self._call(self._of(it), {"*": UNKNOWN if self._task else GIVEN})
            while self._waiting:
                self._enter(self._waiting.popleft())

    def writes_to(self, place: Key) -> list[Write]:
        return [
            it for site in self._sites.get(place, ()) if (it := self.writes[site]).how != "uses"
        ]

    def each(self, value: Value) -> list[Any]:
        return [self.things[it] for it in value if it in self.things]

    def constants(self, value: Value) -> list[Any] | None:
        """`None` if it may be anything else."""
        found = self.each(value)
        is_known = len(found) == len(value - GIVEN) and {*map(type, found)} <= CONSTANTS
        return found if found and is_known else None

    def _of(self, *things: object) -> Value:
        self.things.update(found := {id(it): it for it in things if it is not Unset})
        return frozenset(found)

    def _one(self, thing: object, key: object = None) -> Value:
        """Equal stand-ins are one object."""
        key = type(thing), key or thing
        return self._interned.get(key) or self._interned.setdefault(key, self._of(thing))

    def _new(self, kind: type | None, items: dict[Any, Value], tag: object = None) -> Value:
        value = self._one(New(kind), (self._frame, self._step, id(kind), tag))
        held = self.each(value)[0].items
        held.update({key: held.get(key, NOTHING) | it for key, it in items.items()})
        return value

    def _found(self, holder: object, name: str | None, found: Iterable[object]) -> Value:
        value = self._of(*found)
        for it in value:
            self.found_in[it].add((id(holder), name))
        if not self._step.is_target:
            for key in (id(holder), name), *((it, None) for it in value):
                self.reads.setdefault(key, next(self._clock))
        return value | self._stored.get((id(holder), name), NOTHING)

    def _write(self, holder: Any, name: str | None, how: str, value: Value, key: Value) -> None:
        if type(holder) is New and name is None:
            for it in self.constants(key) or [ANY]:
                holder.items[it] = holder.items.get(it, NOTHING) | value
        elif type(holder) is New:
            self._stored[id(holder), name] |= value
        elif type(holder) not in CONSTANTS and (frame := self._frame):
            self._stored[id(holder), name] |= value - FROM_OUTSIDE
            where = frame.function.code, self._step, frame.caller, frame.function.home
            when = frame.is_certain and self._step.is_certain, next(self._clock)
            write = Write(holder, name, how, value, key, *where, *when)
            first = self.writes.get(site := (id(holder), name, frame, self._step), write)
            self._sites[write.place].add(site)
            self.writes[site] = write._replace(time=first.time)

    def _enter(self, frame: _Frame) -> None:
        outer, values = (self._frame, self._step, self._depth), dict[Step, Value]()
        self._frame, self._depth = frame, self._depth + 1
        for self._step in _bytecode.steps(frame.function.code):
            inputs = [
                NOTHING.union(*[values.get(it, NOTHING) for it in made])
                for made in self._step.inputs
            ]
            values[self._step] = self._take(self._step, frame, *inputs)
        self._frame, self._step, self._depth = outer

    def _take(self, step: Step, frame: _Frame, *inputs: Value) -> Value:
        name, function = step.name, frame.function
        match step.verb:
            case "local":
                return inputs[0]
            case "constant":
                return self._of(name)
            case "parameter":
                return frame.given.get(name, UNKNOWN)
            case "global":
                found = function.space.get(name, vars(builtins).get(name, Unset))
                return self._found(self._module(function.space), name, [found])
            case "cell":
                return self._attribute(self._cell(name), "cell_contents")
            case "attribute":
                return self._attribute(inputs[0], name)
            case "item":
                hooks = self._hook(inputs[0], "__getitem__", inputs[1])
                hooks |= self._hook(inputs[0], "__missing__", inputs[1])
                return hooks | self._items(*inputs) | (_derived(inputs[1]) - UNKNOWN)
            case "each":
                iterators = inputs[0] | self._hook(inputs[0], "__iter__")
                return self._items(iterators) | self._hook(iterators, "__next__")
            case "set global":
                self._assign(self._of(self._module(function.space)), name, inputs[0])
            case "set cell":
                self._assign(self._cell(name), "cell_contents", inputs[0])
            case "set attribute":
                self._hook(inputs[1], "__setattr__", self._of(name), inputs[0])
                self._assign(inputs[1], name, inputs[0])
            case "set item":
                self._store(inputs[1], inputs[2], inputs[0], self._how())
            case "in place":
                boxes = self._of(*(it for it in self.each(inputs[0]) if _changes_in_place(it)))
                self._store(boxes, NOTHING, self._items(inputs[1]), "adds")
                return boxes | _derived(*inputs)
            case "container":
                return self._new(None, dict(zip(name, inputs, strict=True))) | _taint(*inputs)
            case "merge":
                first, second = map(self._spread, inputs)
                shift = len(first) if name else 0
                first |= {k + shift if type(k) is int else k: it for k, it in second.items()}
                rest = {} if second else {ANY: self._items(inputs[1])}
                return self._new(None, {**first, **rest}) | _taint(*inputs)
            case "call":
                keys = [*range(len(inputs) - 1 - len(name)), *name]
                return self._call(inputs[0], dict(zip(keys, inputs[1:], strict=False)))
            case "spread":
                given = {k: it for each in inputs[1:] for k, it in self._spread(each).items()}
                return self._call(inputs[0], {"*": _taint(*inputs[1:])} | given)
            case "function":
                cells = {it: self._cell(it) for it in name.co_freevars}
                made = self._one(_Function(name, function.space, cells, {}), (frame, step))
                # Only text tells what these define, and any of that may be called.
                is_text = function.home == "__main__" or function.home not in sys.modules
                if is_text and not function.code.co_flags & inspect.CO_NEWLOCALS:
                    self._maybe_call(made, {"*": UNKNOWN})
                return made
            case "import":
                return self._import(function.space, *name)
            case "computed":
                self._operate(NOTHING.union(*inputs))
            case "contains":
                self.readers.update((function.code, it) for it in inputs[1])
                self._hook(inputs[1], "__contains__", inputs[0])
            case "return":
                frame.result |= inputs[0] | (self._new(None, {ANY: inputs[0]}) if name else NOTHING)
        return _derived(*inputs)

    def _how(self) -> str:
        made = self._step.inputs[0] if self._step.inputs else ()
        if not made:
            return "removes"
        return "adds" if any(it.verb == "in place" for it in made) else "assigns"

    def _module(self, space: dict[str, Any]) -> object:
        module = sys.modules.get(space.get("__name__", ""))
        is_real = _core.variables_of(module) is space
        return self.each(self._of(module) if is_real else self._one(New(None), id(space)))[0]

    def _cell(self, name: str) -> Value:
        cell: Value | None = self._frame.function.cells.get(name)
        return cell or self._one(New(None), (self._frame, name))

    def _import(self, space: dict[str, Any], name: str, level: int = 0, names: Any = True) -> Value:
        with contextlib.suppress(ImportError, TypeError):
            name = importlib.util.resolve_name("." * level + name, space.get("__package__"))
        found = self._of(sys.modules[name]) if name in sys.modules else self._unimported(name)
        for last in names if type(names) is tuple else ():
            for it in found:
                self._stored[it, last] |= self._import(space, f"{name}.{last}")
        if names or "." not in name:
            return found
        package, _, last = name.rpartition(".")
        self._import(space, package, 0, (last,))
        return self._import(space, package, 0, None)

    def _unimported(self, name: str) -> Value:
        """A module that only tasks import may call the set-ups of others."""
        if name not in self._interned:
            self._interned[name] = NOTHING
            if not self._task and (source := _core.shipped_source(name)):
                package = name if source[1] else name.rpartition(".")[0]
                space = {"__name__": name, "__package__": package}
                self._interned[name] = self._of(self._module(space))
                if code := _bytecode.compiled(source[0]):
                    self._maybe_call(self._of(_Function(code, space, {}, {})), {})
        return self._interned[name]

    def _attribute(self, holders: Value, name: str) -> Value:
        value, by_class = _taint(holders) | (holders & UNKNOWN), defaultdict[int, list[Any]](list)
        if holders & FROM_OUTSIDE or holders >= UNKNOWN:
            known = [it for it in self._classes if _class_attribute(it, name) is not Unset]
            holders = holders.union(*(self._one(New(it), id(it)) for it in known))
        for it in self.each(holders):
            kind = _kind(it)
            if kind in CONSTANTS or kind in (_Function, _Bound, _Unnamed):
                value |= UNKNOWN
            elif kind is FunctionType and name == "__name__":
                value |= self._of(it.__name__)
            elif kind is _View and it.above:
                value |= self._inherited(it, name)
            elif kind is _Method:
                value |= self._one(it._replace(name=name))
            elif kind in (_core.RemoteFunction, _core.WithOptions) or kind is _View:
                value |= self._one(_Method(self._of(it), name))
            elif name in ("__dict__", "__class__"):
                value |= self._one(_View(self._of(it), None)) if "d" in name else self._of(kind)
            elif isa(it, type) and (found := _class_attribute(it, name)) is not Unset:
                owner = next(each for each in it.__mro__ if name in vars(each))
                self._of(owner)
                held = self._found(it, name, []) | self._found(owner, name, [found])
                is_wrapped = type(found) in (classmethod, staticmethod)
                value |= self._bind(found, it, NOTHING, name) if is_wrapped else held
            else:
                own = Unset if type(it) is New else _contents.attribute(it, name)
                value |= self._found(it, name, [own])
                if own is Unset or _may_be_lazy(it, name):
                    by_class[min(self._of(kind))].append(it)
        for number, group in by_class.items():
            kind, receivers = self.things[number], self._of(*group)
            if (found := _class_attribute(kind, name)) is not Unset:
                value |= self._bind(found, kind, receivers, name)
            elif kind is ModuleType:
                getters = self._of(*(vars(it).get("__getattr__", Unset) for it in group))
                value |= self._call(getters, {0: self._of(name)}) if getters else NOTHING
            else:
                value |= self._hook(receivers, "__getattr__", self._of(name))
                value |= self._one(_Method(receivers, name))
        return value

    def _inherited(self, view: _View, name: str) -> Value:
        value = self._one(_Method(view.of, name))
        for it in self.each(view.of):
            kind = it if isa(it, type) else _kind(it)
            for found in [vars(each)[name] for each in kind.__mro__[1:] if name in vars(each)]:
                value |= self._bind(found, kind, self._of(it), name)
        return value

    def _bind(self, found: Any, kind: type, receivers: Value, name: str) -> Value:
        """What a class's attribute is to its objects."""
        if type(found) is staticmethod:
            return self._of(found.__func__)
        if type(found) is classmethod:
            return self._one(_Bound(self._of(found.__func__), (self._of(kind),)))
        if type(found) is property and _is_followed(found.fget):
            return self._call(self._of(found.fget), {0: receivers})
        if type(found) is property and type(found.fget) is _caches.CACHED:
            return self._call(self._of(found.fget), {0: receivers})
        if type(found) is functools.cached_property:
            value = self._maybe_call(self._of(found.func), {0: receivers})
            for it in self.each(receivers):
                self._write(it, name, "caches", value, NOTHING)
                self._note_cached(it, name, found.func)
            return value
        if _is_followed(found) or "__wrapped__" in _core.variables_of(found):
            return self._one(_Bound(self._of(found), (receivers,)))
        if type(found) is MemberDescriptorType:
            return NOTHING
        if _class_attribute(type(found), "__get__") is Unset:
            return self._attribute(self._of(kind), name)
        described = self._hook(self._of(found), "__get__", receivers, self._of(kind))
        for it in self.each(receivers) if _class_attribute(type(found), "__set__") is Unset else ():
            # It has put that there, as a cached property does.
            if type(it) is not New and name in _core.variables_of(it) and not callable(found):
                self._write(it, name, "caches", described, NOTHING)
        if not described and not callable(found):
            for held in filter(_is_followed, _core.variables_of(found).values()):
                described |= self._maybe_call(self._of(held), {0: receivers})
        return described or self._one(_Method(receivers, name))

    def _hook(self, holders: Value, name: str, *given: Value) -> Value:
        """Calls a special method, where that is the program's."""
        groups = defaultdict[FunctionType, list[object]](list)
        for it in self.each(holders):
            kind = _kind(it)
            if _is_followed(method := _class_attribute(kind, name)):
                groups[method].append(it)
        calls = [(self._of(it), (self._of(*group), *given)) for it, group in groups.items()]
        return NOTHING.union(*(self._maybe_call(it, dict(enumerate(args))) for it, args in calls))

    def _assign(self, holders: Value, name: str, value: Value) -> None:
        for it in self.each(holders):
            found = _class_attribute(_kind(it), name)
            if type(found) is property and _is_followed(found.fset):
                self._call(self._of(found.fset), {0: self._of(it), 1: value})
            elif type(it) is _Method:
                self._store(it.holders, NOTHING, value, "assigns")
            else:
                self._write(it, name, self._how(), value, NOTHING)

    def _items(self, holders: Value, key: Value = NOTHING) -> Value:
        value, keys = _taint(holders) | (holders & UNKNOWN), self.constants(key)
        for it in self.each(holders):
            if type(it) is New:
                wanted = [*keys, ANY] if keys and not _counts_back(keys) else it.items
                value = value.union(*(it.items.get(each, NOTHING) for each in wanted))
            elif type(it) is _View:
                value |= self._named(it.of, key)
            elif (items := _contents.some_items(it, keys, _MOST_ITEMS)) is not None:
                value |= self._found(it, None, items) | UNKNOWN
                self.readers.add((self._frame and self._frame.function.code, id(it)))
                if self._step.is_target and isa(it, defaultdict):
                    self._write(it, None, "adds", _derived(key), key)
                if isa(it, defaultdict) and _is_followed(it.default_factory):
                    value |= self._maybe_call(self._of(it.default_factory), {})
            else:
                value |= UNKNOWN
        return value

    def _named(self, holders: Value, name: Value) -> Value:
        """A computed name may be that of any function or method."""
        if names := self.constants(name):
            return UNKNOWN.union(*(self._attribute(holders, it) for it in names if type(it) is str))
        code = NOTHING
        for it in self.each(holders) if not self._task else ():
            spaces = [it] if isa(it, ModuleType) else (it if isa(it, type) else _kind(it)).__mro__
            pairs = [pair for each in spaces for pair in vars(each).copy().items()]
            for key in {key for key, each in pairs if _is_method(each) and key[:2] != "__"}:
                code |= self._attribute(self._of(it), key) if self._may_be_named(key) else NOTHING
        return UNKNOWN | (self._one(_Unnamed(code)) if code else NOTHING)

    def _may_be_named(self, name: str) -> bool:
        """Whether it has the constant parts of the step's computed name, as in `"do_" + verb`."""
        made = [it for each in self._step.inputs[1:3] for it in each if it.verb == "computed"]
        parts = [
            it.name for step in made for each in step.inputs for it in each if it.verb == "constant"
        ]
        return all(it in name for it in parts if type(it) is str and "%" not in it)

    def _store(self, holders: Value, key: Value, value: Value, how: str) -> None:
        for it in self.each(holders):
            method = "__delitem__" if how == "removes" else "__setitem__"
            if type(it) is _View:
                for name in self.constants(key) or ["*"]:
                    self._assign(it.of, str(name), value)
            elif type(it) is _Method:
                self._store(it.holders, NOTHING, value, how)
            elif _is_followed(_class_attribute(type(it), method)) and self._step.verb != "call":
                self._hook(self._of(it), method, key, value)
            else:
                self._write(it, None, how, value, key)

    def _spread(self, value: Value) -> Arguments:
        made = [it.items for it in self.each(value) if type(it) is New]
        return {k: it for items in made for k, it in items.items() if isinstance(k, int | str)}

    def _maybe_call(self, callee: Value, given: Arguments) -> Value:
        step = self._step
        # Steps are shared by all walks, and a site's stand-ins are told apart by its step.
        key = self._one(dataclasses.replace(step, is_certain=False), step)
        self._step = self.each(key)[0] if step.is_certain else step
        try:
            return self._call(callee, given)
        finally:
            self._step = step

    def _call(self, callee: Value, given: Arguments) -> Value:
        """`given` may have `*`, for all the parameters that it leaves out."""
        value, known = NOTHING, self.each(callee)
        if len(known) < len(callee) or not known:
            value = self._call_library(given) | _taint(callee)
        if self._depth > 2 * _DEEPEST:
            return value
        self._depth += 1
        for it in known:
            if type(it) is _Function:
                value |= self._call_function(it, given)
            elif _is_followed(it):
                value |= self._call_function(self._function(it), given)
                value |= NOTHING if _core.is_own(it) else self._call_wrapped(it, given)
            elif type(it) is _Unnamed:
                value |= self._maybe_call(it.code, given)
            elif type(it) is _Bound:
                value |= self._call(it.function, _after(it.first, given))
            elif type(it) is MethodType:
                value |= self._call(self._of(it.__func__), _after([self._of(it.__self__)], given))
            elif type(it) is functools.partial:
                more: Arguments = {name: self._of(each) for name, each in it.keywords.items()}
                value |= self._call(self._of(it.func), _after(map(self._of, it.args), more | given))
            elif type(it) is _Method:
                value |= self._call_method(it, given)
            elif type(it) is BuiltinFunctionType and isa(it.__self__, _BOXES):
                value |= self._call_method(_Method(self._of(it.__self__), it.__name__), given)
            elif type(it) is _caches.CACHED:
                self._note_cached(it, None, it.__wrapped__)
                value |= self._found(it, None, _caches.results(it)[:_MOST_ITEMS])
                value |= self._call_wrapped(it, given)
            elif _core.shape_of(it) == Shape.CLASS:
                value |= self._construct(it, given)
            elif _is_followed(_class_attribute(_kind(it), "__call__")):
                value |= self._call(self._attribute(self._of(it), "__call__"), given)
            elif type(it) not in CONSTANTS:
                if self._step.is_discarded and it is not print:
                    self.effects.add(self._step)
                wrapped = self._call_wrapped(it, given)
                value |= wrapped or self._call_builtin(it, given) or self._call_library(given)
        self._depth -= 1
        return value

    def _note_cached(self, holder: object, name: str | None, function: Any) -> None:
        if _is_followed(function) and type(holder) is not New:
            self.cached[id(holder), name] = holder, name, function.__code__
            self.caches |= {} if name else {id(holder): holder}

    def _call_wrapped(self, wrapper: object, given: Arguments) -> Value:
        wrapped = _core.variables_of(wrapper).get("__wrapped__")
        return NOTHING if wrapped is None else self._maybe_call(self._of(wrapped), given) | UNKNOWN

    def _function(self, it: FunctionType) -> Any:
        if (_Function, id(it)) not in self._interned:
            code = it.__code__
            cells = dict(zip(code.co_freevars, map(self._of, it.__closure__ or ()), strict=True))
            names = code.co_varnames[: code.co_argcount][::-1]
            usual = dict(zip(names, (it.__defaults__ or ())[::-1], strict=False))
            defaults = {k: self._of(v) for k, v in (usual | (it.__kwdefaults__ or {})).items()}
            self._one(_Function(code, it.__globals__, cells, defaults), id(it))
        return self.each(self._interned[_Function, id(it)])[0]

    def _call_function(self, function: _Function, given: Arguments) -> Value:
        code, caller = function.code, self._frame and self._frame.function.code
        names = _bytecode.parameters(code)
        plain, rest = names[: code.co_argcount + code.co_kwonlyargcount], dict(given)
        others, bound = rest.pop("*", NOTHING), {}
        for at, name in enumerate(plain):
            value = rest.pop(at if at in rest and at < code.co_argcount else name, None)
            if value is None:
                value = function.defaults.get(name, UNKNOWN) | others
            elif self._task and caller not in self._task.calls and name not in ("self", "cls"):
                value = self._from_client(value, self._task, code, name)
            bound[name] = value
            self.given[code, name] |= value
        if self._task and caller not in self._task.calls:
            rest = {key: it | GIVEN for key, it in rest.items()}
        for name in names[len(plain) :]:
            is_tuple = name == names[len(plain)] and code.co_flags & inspect.CO_VARARGS
            extra = {k - code.co_argcount: it for k, it in rest.items() if isinstance(k, int)}
            held = extra if is_tuple else {k: it for k, it in rest.items() if type(k) is str}
            bound[name] = self._new(None, held, name) | _taint(others, *held.values())
        self.calls.setdefault(code, set())
        if caller:
            self.calls[caller].add((self._step.offset, code))
        if (key := (function, caller, *bound.values())) not in self._frames:
            self._counts[code] += 1
            # Past that, calls differ only by the containers and the code that they are given.
            if self._counts[code] > _MOST_CALLS:
                is_spent = self._counts[code] > _MOST_CALLS**2
                bound = {k: _derived(v) if is_spent else self._gist(v) for k, v in bound.items()}
                key = function, None, *bound.values()
        is_certain = self._step.is_certain and (not self._frame or self._frame.is_certain)
        frame = self._frames.setdefault(key, _Frame(function, bound, caller, is_certain))
        if frame.turn != self._turn:
            frame.turn = self._turn
            self._enter(frame) if self._depth < _DEEPEST else self._waiting.append(frame)
        return frame.result | _taint(*given.values())

    def _gist(self, value: Value) -> Value:
        return _derived(value) | self._of(*filter(_core.origin_of, self.each(value)))

    def _from_client(self, value: Value, task: "Walk", code: CodeType, name: str) -> Value:
        """It counts as given, unless it is all that the task's code ever gives."""
        theirs, ours = task.given.get((code, name), NOTHING), value - GIVEN
        is_equal = (self.constants(ours) or 0) == task.constants(theirs)
        return ours if is_equal or (ours == theirs and not ours & UNKNOWN) else value | GIVEN

    def _construct(self, cls: type, given: Arguments) -> Value:
        self.made_classes.add(cls)
        made, first = self._new(cls, {}), [self._of(cls)]
        for maker in _class_attribute(type(cls), "__call__"), cls.__new__:
            if _is_followed(maker):
                made |= self._call(self._of(maker), _after(first, given)) - UNKNOWN
        self._call(self._attribute(made, "__init__"), given)
        self._hook(made, "__post_init__")
        self._call_unnamed(cls, made)
        if not _is_followed(_class_attribute(cls, "__init__")):
            for name, value in given.items():
                self._assign(self._new(cls, {}), str(name), value)
        return made | _taint(*given.values())

    def _call_method(self, method: _Method, given: Arguments) -> Value:
        holders, name = method
        first, last = given.get(0, NOTHING), given.get(1, NOTHING)
        value = _derived(holders, *given.values())
        for it in self.each(holders):
            one, is_box = self._of(it), isa(it, (_View, *_BOXES)) or _kind(it) is list
            if type(it) in (_core.RemoteFunction, _core.WithOptions):
                function = it if type(it) is _core.RemoteFunction else it.__reduce__()[1][0]
                value |= one if name == "options" else self._call_wrapped(function, given) & UNKNOWN
            elif name in ("__setattr__", "__enter__", "__aenter__"):
                self._call_builtin(setattr, _after([one], given)) if given else None
                value |= one
            elif name in _mutators(it, is_box):
                is_keyed = name in ("setdefault", "__setitem__")
                how = "removes" if name in (*_bytecode.REMOVING, "get", "get_nowait") else "adds"
                how = "assigns" if is_keyed or name in ("update", "set") else how
                stored = last if is_keyed else NOTHING.union(*given.values())
                if name in ("update", "extend"):
                    stored = self._items(stored) | (stored & GIVEN) | UNKNOWN
                self._store(one, first if is_keyed or name == "add" else NOTHING, stored, how)
                value |= NOTHING if self._step.is_discarded else self._items(one)
            elif is_box and name in ("get", "__getitem__"):
                value |= self._items(one, first) | last
            elif is_box and name in ("values", "items", "copy"):
                items = self._items(one)
                pairs = self._new(None, {0: UNKNOWN, 1: items}, name)
                value |= self._new(None, {ANY: pairs if name == "items" else items})
            else:
                self._use(it, _derived(*given.values()))
                self._call_library(given)
                self._call_back(it)
        return value

    def _call_back(self, it: Any) -> None:
        """A library's method may call the methods that override its own, and the code it holds."""
        line = _kind(it).__mro__[:-1]
        if _core.shape_of(_kind(it)) == Shape.CLASS:
            theirs = {k for each in line if _core.shape_of(each) != Shape.CLASS for k in vars(each)}
            for name in [each for each in theirs if not each.startswith("__")]:
                self._hook(self._of(it), name)
            self._call_unnamed(_kind(it), self._of(it))
        elif _core.shape_of(it) == Shape.CLASS:
            self._call_unnamed(it, self._new(it, {}))
        elif _core.shape_of(it) == Shape.OPAQUE and _core.origin_of(it) and not self._task:
            if (key := ("code", id(it))) not in self._interned:
                self._interned[key] = self._of(*filter(_is_followed, _core.code_in(it)))
            self._maybe_call(self._interned[key], {"*": DERIVED})

    def _call_unnamed(self, cls: type, receivers: Value) -> None:
        """A library's base class may call the methods that no code names, such as validators."""
        own = [it for it in cls.__mro__ if _core.shape_of(it) == Shape.CLASS]
        if any(it not in own and it.__module__ not in _PLAIN_BASES for it in cls.__mro__):
            for name, found in [it for each in own for it in vars(each).copy().items()]:
                if _is_method(found) and name[:2] != "__" and name not in self._named_attributes:
                    self._maybe_call(self._bind(found, cls, receivers, name), {"*": UNKNOWN})

    @functools.cached_property
    def _named_attributes(self) -> set[str]:
        return set().union(*map(_attributes_in, _core.imported_texts().values()))

    def _operate(self, operands: Value) -> None:
        """An operator or a library may call any special method that is meant only to read."""
        for it in self.each(operands):
            for kind in _kind(it).__mro__ if _core.shape_of(_kind(it)) == Shape.CLASS else ():
                for name in _OPERATORS.intersection(vars(kind)):
                    self._hook(self._of(it), name)

    def _call_builtin(self, it: object, given: Arguments) -> Value:
        first, second, third = (given.get(at, NOTHING) for at in range(3))
        if it is getattr or it is hasattr:
            return self._named(first, second) | third
        if it is setattr or it is delattr or it is object.__setattr__:
            self._store(self._one(_View(first, None)), second, third, "assigns")
            return UNKNOWN
        if (it is vars or it is globals) and self._frame:
            of = first or self._of(self._module(self._frame.function.space))
            return self._one(_View(of, None))
        if it is super and self._frame and self._frame.given:
            return self._one(
                _View(next(iter(self._frame.given.values())), self._frame.function.code)
            )
        if it is type:
            return self._of(*map(_kind, self.each(first)))
        if it is functools.partial:
            self._call_library(given)
            return self._one(_Bound(first, (*(v for k, v in given.items() if type(k) is int),)[1:]))
        if it is importlib.import_module:
            return UNKNOWN.union(*(self._import({}, str(k)) for k in self.constants(first) or ()))
        if it is next:
            return self._items(first) | self._hook(first, "__next__")
        if it is enumerate:
            return self._new(None, {ANY: self._new(None, {0: UNKNOWN, 1: self._items(first)}, it)})
        if any(it is each for each in _SAME_ITEMS):
            self._call_library(given)
            return self._new(None, {ANY: self._items(first)} if given else {}) | _taint(first)
        return NOTHING

    def _call_library(self, given: Arguments) -> Value:
        """It may call the code that it is given, with the rest."""
        value = _derived(*given.values())
        self._operate(NOTHING.union(*given.values()))
        for key, argument in given.items():
            for it in self.each(argument):
                if type(it) in _CODE or _is_followed(_class_attribute(_kind(it), "__call__")):
                    after = [v for k, v in given.items() if type(k) is type(key) is int and k > key]
                    rest = self._spread(given.get("args", NOTHING)) or _after(after, {})
                    self._maybe_call(self._of(it), {"*": value} | rest)
                elif type(it) is not str:
                    self._use(it, NOTHING)
                elif self._task:
                    self._patch(it, key, given)
        return value

    def _use(self, it: object, given: Value) -> None:
        """`given` is empty unless the call is of one of its own methods."""
        if self._step.is_discarded and _core.shape_of(it) in (Shape.RECORD, Shape.OPAQUE):
            self._write(it, None, "uses", given, NOTHING)

    def _patch(self, text: str, at: int | str, given: Arguments) -> None:
        """A library that is given a place's name may set it, as `mock.patch` does."""
        home, _, name = text.rpartition(".")
        holders = self._of(sys.modules.get(home, Unset)) if at == 0 else given.get(0, NOTHING)
        for it in self.each(holders) if at == (0 if home else 1) and name.isidentifier() else ():
            if type(it) is not New and _contents.attribute(it, name) is not Unset:
                self._write(it, name, "assigns", given.get(int(at) + 1, MOCK), NOTHING)


_CODE = FunctionType, MethodType, functools.partial, _caches.CACHED, _core.RemoteFunction
_CODE += _Function, _Bound  # type: ignore[assignment]


def _kind(it: Any) -> type:
    return (it.kind or list) if type(it) is New else type(it)


def _may_be_lazy(it: object, name: str) -> bool:
    """Whether a descriptor or `__getattr__` may have put that attribute there."""
    if (found := _class_attribute(type(it), name)) is not Unset:
        return type(found) is not FunctionType and hasattr(type(found), "__get__")
    hook = _core.variables_of(it).get("__getattr__") or _class_attribute(type(it), "__getattr__")
    origin = _core.origin_of(it) if _is_followed(hook) else None
    return bool(origin and origin.changes(it).get(f".{name}"))


def _mutators(it: object, is_box: bool) -> Iterable[str]:
    if isa(it, (queue.Queue, queue.SimpleQueue)):
        return "put", "put_nowait", "get", "get_nowait"
    if _core.shape_of(it) == Shape.EVENT:
        return "set", "clear"
    return _bytecode.MUTATORS if is_box else ()


def _changes_in_place(it: object) -> bool:
    return isa(it, (New, *_BOXES)) or _class_attribute(type(it), "__iadd__") is not Unset


def _is_method(it: Any) -> bool:
    return _is_followed(it.__func__ if type(it) in (classmethod, staticmethod) else it)


@functools.lru_cache(4096)
def _attributes_in(text: str) -> set[str]:
    return set(re.findall(r"\.(\w+)", text))


def _counts_back(keys: list[Any]) -> bool:
    return any(type(it) is int and it < 0 for it in keys)


def _taint(*values: Value) -> Value:
    return NOTHING if all(map(FROM_OUTSIDE.isdisjoint, values)) else DERIVED


def _derived(*values: Value) -> Value:
    return _taint(*values) or UNKNOWN


def _after(first: Iterable[Value], given: Arguments) -> Arguments:
    before: Arguments = dict(enumerate(first))
    return before | {k + len(before) if isinstance(k, int) else k: it for k, it in given.items()}

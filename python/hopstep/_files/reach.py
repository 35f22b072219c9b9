"""In a worker: the program's own data that an exit handler can get at.

It is the handler's arguments and closure and the globals that its code names, with all that they
hold, and the same for each of the program's functions among those.
"""

import ast
import functools
import io
import os
import sys
from collections.abc import Iterable, Iterator
from types import BuiltinFunctionType, CodeType, FunctionType, MethodType, ModuleType
from typing import Any, NamedTuple

from hopstep import _core
from hopstep._core import Shape
from hopstep._files import closers, set_ups
from hopstep._modules import _caches, _connections
from hopstep._modules._contents import CONSTANTS, base_of
from hopstep._modules._fingerprint import fingerprint

# Code with one of these may get data by no global's name.
_BYWAYS = (
    "__dict__ __globals__ __import__ __subclasses__ attrgetter eval exec gc getattr "
    "globals handlers import_module methodcaller modules vars"
)
# Python calls none of these on an object of which code only takes attributes.
_NEVER_CALLED = "__init__", "__new__", "__post_init__", "__del__", "__repr__", "__eq__"


@functools.cache
def names_of(code: CodeType) -> frozenset[str]:
    inner = (names_of(it) for it in code.co_consts if type(it) is CodeType)
    return frozenset(code.co_names).union(*inner)


@functools.cache
def _used_whole(code: CodeType) -> frozenset[str]:
    """The names that it does more with than to test them, or to take an attribute."""
    if not (nodes := [each for it in closers.bodies(code) for each in ast.walk(it)]):
        return names_of(code) | {*code.co_varnames, *code.co_freevars}
    parts = {it.value for it in nodes if type(it) is ast.Attribute}
    parts |= {it.test for it in nodes if type(it) is ast.If}
    used = [it for it in nodes if type(it) in (ast.Name, ast.Attribute) and it not in parts]
    return frozenset(vars(it).get("id") or vars(it)["attr"] for it in used)


@functools.cache
def _names_read(code: CodeType) -> tuple[frozenset[str], frozenset[str]]:
    """With those that it gives to `getattr` as constants, and then those alone."""
    nodes = [each for it in closers.bodies(code) for each in ast.walk(it)]
    uses = [it for it in nodes if type(it) is ast.Name and it.id == "getattr"]
    given = [it.args[1:2] for it in nodes if type(it) is ast.Call and it.func in uses]
    constants = [str(it[0].value) for it in given if it and type(it[0]) is ast.Constant]
    known = {"getattr"} if uses and len(uses) == len(constants) else set()
    return names_of(code) - known | {*constants}, frozenset(constants)


def _is_special(name: str) -> bool:
    return name[:2] == name[-2:] == "__"


def is_standard(module: object) -> bool:
    return str(module).partition(".")[0] in sys.stdlib_module_names


def _is_plain_object(value: object) -> bool:
    """One of the program's, which has nothing but its `__dict__`."""
    kinds = type(value).__mro__[:-1]
    is_plain = all(_core.is_own(it) and "__slots__" not in vars(it) for it in kinds)
    return is_plain and _core.shape_of(value) == Shape.RECORD


class Found(NamedTuple):
    # A change of this is data that a task has left.
    digest: list[object]
    # What mere use may change as well: flags, a getter's results and libraries' objects.
    doubtful: list[object]
    # The functions and classes of installed libraries that it names.
    libraries: list[object]


class Reach:
    def __init__(self, *roots: object, names: Iterable[str] = ()) -> None:
        self._roots = roots
        # The globals and attributes in its code.
        self.names = {*names}
        self._whole = {"", *names}
        self.functions: list[FunctionType] = []
        self.paths: set[str] = set()

    def has_byway(self) -> bool:
        return not self.names.isdisjoint(_BYWAYS.split())

    def read(self) -> Found:
        """A name that a function adds may lead further in an object that came before it."""
        while True:
            count, self.functions = len(self.names) + len(self._whole), []
            found, seen = Found([], [], []), dict[object, object]()
            due = [each for it in self._roots for each in self._opened("", it, found, seen)]
            while due:
                digest, others, paths = _core.held_data(due)
                found.digest.append(digest)
                self.paths.update(paths)
                others = [seen.setdefault(id(it), it) for it in others if id(it) not in seen]
                inside = [each for it in others for each in self._inside(it, found)]
                due = [each for name, it in inside for each in self._opened(name, it, found, seen)]
            if count == len(self.names) + len(self._whole):
                if not self.names.isdisjoint(("environ", "getenv")):
                    found.doubtful.append(os.environb.copy())
                return found

    def _opened(
        self, name: str, value: Any, found: Found, seen: dict[object, object]
    ) -> Iterator[object]:
        """An object of the program's is only those of its attributes that the code can read."""
        if type(value) is bool:
            found.doubtful.extend([name] * value)
        elif type(value) is MethodType and _is_plain_object(value.__self__):
            is_own = type(value.__func__) is FunctionType and _core.is_own(value.__func__)
            yield value.__func__
            yield from self._opened("." * is_own, value.__self__, found, seen)
        elif not _is_plain_object(value):
            is_code = issubclass(type(value), (type, BuiltinFunctionType)) and value.__module__
            if is_code and not (_core.is_own(value) or is_standard(value.__module__)):
                found.libraries.append(value)
            yield value
        elif name in self._whole or self._is_passed_on(type(value)):
            yield value
        elif (key := ("opened", id(value))) not in seen:
            seen[key] = value
            yield type(value)
            for attribute, it in self._named(_core.variables_of(value).copy()):
                yield from self._opened(attribute, it, found, seen)

    def _is_passed_on(self, kind: type) -> bool:
        """By one of its own methods, or to one that is wrapped or that Python calls."""
        for name, it in (each for base in kind.__mro__[:-1] for each in vars(base).items()):
            is_run = name in self.names or (_is_special(name) and name not in _NEVER_CALLED)
            if not (is_run and hasattr(type(it), "__get__")) or name in ("__dict__", "__weakref__"):
                continue
            method = it.fget if type(it) is property else it
            if type(method) is not FunctionType or not _core.is_own(method):
                return True
            code = set_ups.code_of(method)
            if not code.co_argcount or code.co_varnames[0] in _used_whole(code):
                return True
        return False

    def _inside(self, value: Any, found: Found) -> Iterable[tuple[str, object]]:
        """What it holds, each with its name if it has one."""
        shape, variables = _core.shape_of(value), _core.variables_of(value).copy()
        if issubclass(type(value), ModuleType):
            if is_standard(variables.get("__name__")):
                return ()
            getter = variables.get("__getattr__")
            return *self._named(variables), *[("", getter)] * bool(getter and _core.is_own(getter))
        if shape == Shape.FUNCTION and _core.is_own(value):
            return *self._of_function(value), *self._named(variables)
        if shape == Shape.CLASS:
            # A singleton's first use changes what its metaclass has.
            found.doubtful.extend([type(value)] * _core.is_own(type(value)))
            special = [it for name, it in variables.items() if _is_special(name) and callable(it)]
            return *self._named(variables), *(("", it) for it in (*special, *value.__bases__))
        if shape in (Shape.FUNCTION, Shape.WRAPPER):
            results = _caches.results(value) if type(value) is _caches.CACHED else ()
            held = [it for it in results if type(it) not in CONSTANTS]
            found.doubtful.extend(it for it in held if not base_of(type(it)))
            if shape == Shape.FUNCTION and not is_standard(value.__module__):
                found.libraries.append(value)
            wrapped = variables.get("__wrapped__"), *(it for it in held if base_of(type(it)))
            return *(("", it) for it in wrapped), *self._named(variables)
        if shape == Shape.LOCAL:
            return self._named(vars(value))
        if shape == Shape.VARIABLE:
            # What a task sets there ends with it.
            return [("", it) for it in [value.get(None)] if type(it) not in CONSTANTS]
        if shape == Shape.OPAQUE and (contents := _contents(value)) is not None:
            return (("", contents),)
        found.doubtful.append(value)
        return ()

    def _named(self, variables: dict[str, object]) -> list[tuple[str, object]]:
        names = sorted(self.names.intersection(variables))
        return [(it, variables[it]) for it in names if not _is_special(it)]

    def _of_function(self, function: FunctionType) -> Iterable[tuple[str, object]]:
        self.functions.append(function)
        code, space = set_ups.code_of(function), function.__globals__
        names, by_text = _names_read(code)
        self.names |= names
        self._whole |= _used_whole(code) | by_text
        named = {it: space.get(it, sys.modules.get(it)) for it in names}
        held = function.__closure__, function.__defaults__, function.__kwdefaults__
        # Any of those may be what a relative import names.
        parts = str(space.get("__package__") or "").split(".")
        near = [f"{'.'.join(parts[:at])}.{it}" for at in range(1, len(parts) + 1) for it in names]
        modules = filter(None, (sys.modules.get(it.rstrip(".")) for it in sorted(near)))
        return *self._named(named), *(("", it) for it in (*held, *modules))


def _contents(value: Any) -> object:
    """Of a library's object that is there to hold data, such as a table. Otherwise `None`."""
    kind = type(value)
    if _connections._pragma(value, "database_list") == "":
        return value.total_changes
    if issubclass(kind, io.IOBase) and not hasattr(kind, "getvalue"):
        is_scratch = not value.closed and value.readable() and value.writable()
        return value.tell() if is_scratch and value.seekable() else None
    # A proxy loads its object on first use.
    if any("__class__" in vars(it) for it in kind.__mro__[:-1]):
        return None
    is_holder = hasattr(kind, "__len__") or hasattr(kind, "getvalue") or _core.is_own(kind)
    return known.digest if is_holder and (known := fingerprint(value)) else None

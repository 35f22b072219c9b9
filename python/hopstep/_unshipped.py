"""What becomes of a client's values that cannot be pickled.

A connection that the tasks' code opens on first use is left out, and a worker opens its own.
Anything else gives way to a value that raises when it is used.
"""

import ast
import dis
import functools
import itertools
import threading
from collections import defaultdict
from types import CellType, CodeType, FunctionType, ModuleType
from typing import NoReturn

from hopstep import _core, _sources

_APPENDING = ("append", "appendleft", "extend", "add", "put", "put_nowait")
_FILLING = {*_APPENDING, "setdefault"} - {"extend"}


class Unshipped:
    def __init__(self, problem: str) -> None:
        vars(self)["problem"] = problem

    def __reduce__(self) -> tuple[type, tuple[str]]:
        return Unshipped, (vars(self)["problem"],)

    def __hash__(self) -> int:
        return id(self)

    def _fail(self, *args: object, **kwargs: object) -> NoReturn:
        raise RuntimeError(vars(self)["problem"])

    __getattr__ = __call__ = __bool__ = __enter__ = __exit__ = __iter__ = __len__ = _fail
    __getitem__ = __setitem__ = __str__ = __eq__ = __next__ = __instancecheck__ = _fail


def problem(path: list[str], error: Exception) -> str:
    return (
        f"the client has changed {''.join(path)} to something that cannot be sent to a task "
        f"({error}): make it in the task, or as its module is imported"
    )


def failure(path: list[str], error: Exception) -> str:
    return f"{''.join(path)} cannot be sent to a task ({error!r}): make it in the task"


def is_too_deep(error: Exception) -> bool:
    return isinstance(error.__cause__ or error, RecursionError)


def is_passing(error: Exception) -> bool:
    """Whether it says nothing of the value's kind: that is too deep, or a thread changed it."""
    return isinstance(error.__cause__ or error, RecursionError | MemoryError) or (
        type(error) is RuntimeError and "during iteration" in str(error)
    )


class Code:
    """The functions that tasks can call."""

    def __init__(self, functions: list[FunctionType], names: set[str], by_script: set[str]) -> None:
        self._all, self._names, self._read_by_script = functions, names, by_script
        self._functions = [it for it in functions if _is_called(it, names)]

    def set_on_first_use(self, holder: object, name: str) -> set[str]:
        """`name` and the flags that go with it, if one of them sets it."""
        if type(holder) is CellType:
            return {name} if any(_sets_cell(it, holder) for it in self._functions) else set()
        is_module, kind = issubclass(type(holder), ModuleType), type(holder)
        found: set[str] = set()
        for function in (it for it in self._functions if name in it.__code__.co_names):
            is_home = is_module and function.__globals__ is vars(holder)
            stored, loaded = _stored_and_loaded(function, "GLOBAL" if is_home else "ATTR")
            if name in stored and not self._is_told_more_by_client(function, name):
                flags = {it for it in stored if _core.variables_of(holder).get(it) is True}
                found |= {name} | (stored & loaded) | (flags & _set_to_true(function))
        is_cached = hasattr(getattr(kind, name, None), "attrname")
        # As a queue's event loop is.
        is_librarys = name.startswith("_") and _core.is_library(kind.__module__) and not is_module
        is_librarys &= not issubclass(type(holder), type | threading.local)
        return found or ({name} if is_cached or is_librarys else set())

    def _is_told_more_by_client(self, opener: FunctionType, stored: str) -> bool:
        """Whether only the client overrides its defaults, so that a task would open another."""
        *holders, name = opener.__code__.co_qualname.split(".")
        called = holders[-1] if holders and name in ("__new__", "__init__") else name
        # Any object may have a method of that name.
        if holders and called == name:
            return False
        # A launch or the script's task may give it the same.
        if called in self._read_by_script or not (opener.__defaults__ or opener.__kwdefaults__):
            return False
        callers = _sources.callers_with_arguments(called, opener, stored)
        of_tasks = {(it.__module__, it.__name__) for it in self._functions}
        return bool(callers) and callers.isdisjoint(of_tasks)

    def getter_of(self, holder: object, name: str) -> tuple[object, ...] | None:
        """One that sets it and gives it back, with all its arguments."""
        is_module = issubclass(type(holder), ModuleType)
        for function in (it for it in self._functions if name in it.__code__.co_names):
            stored, _ = _stored_and_loaded(function, "GLOBAL" if is_module else "ATTR")
            steps = itertools.pairwise(dis.get_instructions(function))
            given = {it.argval for it, then in steps if then.opname == "RETURN_VALUE"}
            needed = function.__code__.co_argcount - len(function.__defaults__ or ())
            member = vars(type(holder)).get(function.__name__)
            if name not in stored or {name} not in (given, _returned_names(function)):
                continue
            if not needed and (not is_module or function.__globals__ is vars(holder)):
                return (function,)
            if needed == 1 and function in (member, getattr(member, "fget", None)):
                return function, holder
        return None

    def run_once_by(self, holder: object, flag: str) -> list[FunctionType]:
        """Those that read this flag and set it, unless other code goes by it too."""
        is_module = issubclass(type(holder), ModuleType)
        users = [it for it in self._users.get(flag, ()) if _is_called(it, self._names)]
        uses = {it: _stored_and_loaded(it, "GLOBAL" if is_module else "ATTR") for it in users}
        found = [it for it in users if flag in _set_to_true(it) & uses[it][1]]
        # Such as a thread's loop.
        started = {name for it in found for name in it.__code__.co_names}
        others = [it for it in users if flag not in uses[it][0] and it.__name__ not in started]
        if others or flag in self._read_by_script:
            return []
        return [it for it in found if not is_module or it.__globals__ is vars(holder)]

    def set_beside(self, holder: object, name: str) -> set[str]:
        """What those that use this attribute set."""
        kind = "GLOBAL" if issubclass(type(holder), ModuleType) else "ATTR"
        users = [it for it in self._functions if name in it.__code__.co_names]
        return {stored for it in users for stored in _stored_and_loaded(it, kind)[0]}

    def only_counts(self, name: str) -> bool:
        """Whether those that use this number add to it, so that none keeps what it makes of it."""
        users = self._users.get(name, [])
        return name not in self._read_by_script and all(_counts(it, name) for it in users)

    def adds_to(self, name: str) -> bool:
        """Whether one of them appends to a container of this name."""
        return not self._methods_of(name).isdisjoint(_APPENDING)

    def only_feeds(self, name: str) -> bool:
        return self.adds_to(name) and self._methods_of(name).isdisjoint(("get", "get_nowait"))

    def _methods_of(self, name: str) -> set[str]:
        users = [it for it in self._users.get(name, ()) if _is_called(it, self._names)]
        steps = (step for it in users for step in dis.get_instructions(it))
        pairs = itertools.pairwise(steps)
        return {
            then.argval
            for it, then in pairs
            if it.argval == name and "LOAD_" in then.opname and type(then.argval) is str
        }

    @functools.cached_property
    def _users(self) -> dict[str, list[FunctionType]]:
        users = defaultdict(list)
        for function in self._all:
            for name in _names_in(function.__code__):
                users[name].append(function)
        return users

    def fills(self, path: list[str]) -> bool:
        """Whether one of them adds to the container at the end of this path."""
        names = {step[1:] for step in path if step.startswith(".")}
        is_closures = "cell_contents" in names
        return any(
            (it.__closure__ if is_closures else names & set(it.__code__.co_names))
            and (
                _FILLING & set(it.__code__.co_names)
                or any(step.opname == "STORE_SUBSCR" for step in dis.get_instructions(it))
            )
            for it in self._functions
        )


def _is_called(function: FunctionType, names: set[str]) -> bool:
    """A class is in reach with all its methods, though only the client may call one of them."""
    *holders, name = function.__code__.co_qualname.split(".")
    is_method = bool(holders) and holders[-1] != "<locals>"
    return not is_method or name in names or (name.startswith("__") and name != "__init__")


def _returned_names(function: FunctionType) -> set[str | None]:
    """By its text, as other steps come before a `return` in a `with` or a `try`."""
    values = [it.value for it in ast.walk(_sources.definition(function)) if type(it) is ast.Return]
    return {getattr(it, "attr", None) or getattr(it, "id", None) for it in values}


def _names_in(code: CodeType) -> set[str]:
    inner = [it for it in code.co_consts if type(it) is CodeType]
    return {*code.co_names, *(name for it in inner for name in _names_in(it))}


def _counts(function: FunctionType, name: str) -> bool:
    steps = list(dis.get_instructions(function))
    sums = [steps[at + 1 : at + 3] for at, it in enumerate(steps) if it.argrepr in ("+=", "-=")]
    return any(it.opname.startswith("STORE_") and it.argval == name for two in sums for it in two)


def _sets_cell(function: FunctionType, cell: object) -> bool:
    cells = zip(function.__code__.co_freevars, function.__closure__ or (), strict=True)
    return any(
        it is cell and name in _stored_and_loaded(function, "DEREF")[0] for name, it in cells
    )


def _set_to_true(function: FunctionType) -> set[str]:
    """The attributes and globals that it gives that constant."""
    steps = list(dis.get_instructions(function))
    after = [steps[at + 1 : at + 3] for at, it in enumerate(steps) if it.argval is True]
    return {it.argval for two in after for it in two if it.opname.startswith("STORE_")}


def _stored_and_loaded(function: FunctionType, kind: str) -> tuple[set[str], set[str]]:
    steps = list(dis.get_instructions(function))
    return (
        {it.argval for it in steps if it.opname == f"STORE_{kind}"},
        {it.argval for it in steps if it.opname == f"LOAD_{kind}"},
    )

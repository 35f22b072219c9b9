"""Whether a set-up that a cache or a flag has marked as done must run again in each worker.

What it did to a library stays with the client. What it did to the program's modules travels, and
must not be done twice.
"""

import ast
import logging
import queue
from collections.abc import Callable
from types import FunctionType, ModuleType
from typing import Any

from hopstep import _connections, _contents, _core, _sources
from hopstep._core import Shape

# A library's function that begins so leaves something in its process.
_PREPARING = ("add", "basicConfig", "config", "dictConfig", "init", "install", "register", "set")
_REPORTING = {"print", "debug", "info", "warning", "error", "exception"}


class _Effects:
    """Those of a function, and of the program's others that it calls."""

    def __init__(self, function: FunctionType) -> None:
        self.changed: list[object] = []
        self.fills_database = self.is_on_libraries = self.has_answer = False
        self.prepares_process = False
        # Those of a method's own object that it assigns, or calls something of.
        self.attributes: set[str] = set()
        self._stack, self._seen = [function], {function}
        while self._stack:
            self._read(it := self._stack.pop(), it is function)

    def _read(self, function: FunctionType, is_first: bool) -> None:
        nodes = list(ast.walk(_sources.definition(function)))
        self._globals = function.__globals__
        self._locals = {*function.__code__.co_varnames, *function.__code__.co_cellvars}
        self._has_database = any(map(_connections.in_memory, map(self._find, nodes)))
        # A getter may open it.
        self._has_database |= ":memory:" in _sources.text_of(function)
        self._has_thread = not {"Thread", "Timer"}.isdisjoint(function.__code__.co_names)
        for call in [it.func for it in nodes if isinstance(it, ast.Call)]:
            self._note_preparation(call)
        for node in nodes:
            match node:
                case ast.Call(called) if _is_own_function(found := self._find(called)):
                    self._stack += {found} - self._seen
                    self._seen.add(found)
                case ast.Expr(ast.Call(called)):
                    self._note_call(called)
                case ast.Global(names):
                    self.changed += map(self._globals.get, names)
                case ast.Attribute(it, ctx=ast.Store()) | ast.Subscript(it, ctx=ast.Store()):
                    self._note_change(it, node)
                case ast.Return(ast.Call() as call) if self._is_librarys(call):
                    self.is_on_libraries = True
                case ast.Return(value) if is_first and value is not None:
                    self.has_answer |= ast.unparse(value) not in ("None", "True")

    def _find(self, node: ast.AST) -> Any:
        """What a global's name stands for, by way of any modules."""
        match node:
            case ast.Name(name) if name not in self._locals:
                return self._globals.get(name)
            case ast.Attribute(holder, name) if issubclass(
                type(it := self._find(holder)), ModuleType
            ):
                found = vars(it).get(name)
                # A library's own list stays with the client, as all else in it does.
                return (
                    it if _is_of_a_library(it) and _core.shape_of(found) == Shape.RECORD else found
                )
        return None

    def _holder(self, node: ast.AST) -> object:
        """The last global on the way to this."""
        while (found := self._find(node)) is None and isinstance(
            node, ast.Attribute | ast.Subscript
        ):
            node = node.value
        return found

    def _is_librarys(self, call: ast.Call) -> bool:
        holder, text = self._holder(call.func), ast.unparse(call)
        is_code = callable(holder) or issubclass(type(holder), ModuleType)
        return is_code and not _is_own_function(holder) and "env" not in text

    def _note_preparation(self, called: ast.expr) -> None:
        name = getattr(called, "attr", None) or getattr(called, "id", "")
        holder = self._holder(called)
        is_librarys = _is_of_a_library(holder) and not _is_own_function(holder)
        self.prepares_process |= is_librarys and name.startswith(_PREPARING)
        self.prepares_process |= self._has_thread and name == "start"

    def _note_call(self, called: ast.expr) -> None:
        name = getattr(called, "attr", None) or getattr(called, "id", "")
        if name in _REPORTING or _is_own_function(self._find(called)):
            return
        if self._has_database and name.startswith("execute"):
            self.changed.append(None)
            self.fills_database = True
        elif _core.shape_of(self._holder(called)) == Shape.CLASS:
            # Its method may do anything.
            self.is_on_libraries = True
        else:
            self._note_change(called, called)

    def _note_change(self, holder: ast.expr, target: ast.expr) -> None:
        if _sources.root(target) in ("self", "cls"):
            self.attributes.add(getattr(target, "attr", ""))
        found = self._holder(holder)
        is_own_module = issubclass(type(found), ModuleType) and _core.origin_of(found)
        if is_own_module or _core.shape_of(found) == Shape.CLASS:
            self.changed.append(_core.variables_of(found).get(getattr(target, "attr", "")))
        elif issubclass(type(found), queue.Queue):
            # It feeds a thread, which is each process's own.
            self.is_on_libraries = True
        elif _core.shape_of(found) == Shape.RECORD and not _core.is_untouched(found):
            self.changed.append(_contents.read(found))
        else:
            self.is_on_libraries = True


def _is_own_function(value: object) -> bool:
    return type(value) is FunctionType and not _core.is_library(value.__module__ or "")


def _is_of_a_library(value: object) -> bool:
    if issubclass(type(value), ModuleType):
        return not _core.origin_of(value)
    return type(value) is FunctionType or issubclass(type(value), logging.Logger)


def is_a_logger(value: object) -> bool:
    """It goes by its name, without the handlers that its getter has given it."""
    return issubclass(type(value), logging.Logger | logging.LoggerAdapter)


def may_be_one(function: object, value: object) -> bool:
    """Whether a worker's own call would give the same."""
    if value is None or value is True:
        return True
    if type(function) is not FunctionType or type(value) not in (str, int):
        return False
    given = [it for it in ast.walk(_sources.definition(function)) if isinstance(it, ast.Return)]
    is_constant = len(given) == 1 and isinstance(given[0].value, ast.Constant)
    return is_constant and not _Effects(function).changed


def prepares_process(
    function: FunctionType, flag: str, error_of: Callable[[object], object]
) -> bool:
    """Whether it starts a thread or sets a library up, and sets only its flag."""
    effects = _Effects(function)
    travels = any(it is not True and not error_of(it) for it in effects.changed)
    return effects.prepares_process and not travels and effects.attributes <= {flag}


def must_run_again(function: object, error_of: Callable[[object], object]) -> bool:
    if type(function) is not FunctionType:
        return True
    effects = _Effects(function)
    # What it did to a library stays at home, as does a connection that it opened.
    if effects.prepares_process or any(map(error_of, effects.changed)):
        return True
    is_seen = effects.changed or effects.has_answer
    return not effects.fills_database and (effects.is_on_libraries or not is_seen)

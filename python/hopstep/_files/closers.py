"""What an exit handler does, by the names of what it calls.

One that only closes or logs finishes what is its own process's, so each worker must run it.
"""

import ast
import builtins
import enum
import functools
import inspect
import linecache
import re
import sys
from collections.abc import Iterator
from types import CodeType, FunctionType, MethodType, ModuleType
from typing import Any

from hopstep import _core
from hopstep._files import set_ups


class Does(enum.Flag):
    NOTHING = 0
    REMOVE = enum.auto()
    # It closes what a library keeps in its own globals, where no change can be seen.
    CLOSE_UNSEEN = enum.auto()
    MORE = enum.auto()


_CLOSING = re.compile(
    r"(?i).*(close|flush|shut_?down|dispose|stop|disconnect|terminate|cancel|release|drain).*"
    r"|join|wait|kill|quit|finish|rollback|set|notify(_all)?|put(_nowait)?|unregister"
)
_HARMLESS = re.compile(
    r"debug|info|warning|error|exception|critical|log|getLogger|print|run_until_complete"
    r"|is_?\w+|exists|[ir]?glob|iterdir|listdir|cache_info|cache_clear|poll|done|format|with_\w+"
    r"|get|items|keys|values|copy|pop|popleft|popitem|clear|discard|startswith|endswith"
)
_REMOVING = "cleanup", "remove", "rmdir", "rmtree", "unlink"
# Their functions change nothing outside the process.
_PURE = "asyncio builtins contextlib datetime genericpath glob logging pathlib posixpath time"


def deeds(handler: Any, has_arguments: bool, methods: list[FunctionType]) -> Does:
    """`methods` are the program's functions that it can reach."""
    return _Reader(methods).of_call(handler, "", has_arguments)


@functools.cache
def _definitions(file: str) -> list[Any]:
    nodes = ast.walk(_core.parse("".join(linecache.getlines(file)), "exec"))
    return [it for it in nodes if type(it) in (ast.FunctionDef, ast.AsyncFunctionDef, ast.Lambda)]


def bodies(code: CodeType) -> Iterator[ast.AST]:
    for it in _definitions(code.co_filename):
        first = min(each.lineno for each in (it, *getattr(it, "decorator_list", ())))
        if (first, getattr(it, "name", "<lambda>")) == (code.co_firstlineno, code.co_name):
            yield from it.body if type(it.body) is list else [it.body]


def _lookup(node: ast.expr, function: FunctionType) -> object:
    """What a global, or a name in a module, stands for."""
    if isinstance(node, ast.Name) and node.id not in set_ups.code_of(function).co_varnames:
        return function.__globals__.get(node.id, vars(builtins).get(node.id))
    if isinstance(node, ast.Name):
        return sys.modules.get(node.id) if node.id in function.__code__.co_names else None
    holder = isinstance(node, ast.Attribute) and _lookup(node.value, function)
    return vars(holder).get(vars(node)["attr"]) if isinstance(holder, ModuleType) else None


def _is_standard_stream(method: ast.expr, function: FunctionType) -> bool:
    stream = isinstance(method, ast.Attribute) and _lookup(method.value, function)
    return any(
        stream is it for it in (sys.stdout, sys.stderr, sys.__stdout__, sys.__stderr__) if it
    )


class _Reader:
    def __init__(self, methods: list[FunctionType]) -> None:
        self._methods, self._seen = methods, set[FunctionType]()

    def of_call(self, callee: Any, name: str, has_arguments: bool) -> Does:
        """`callee` is `None` for a method of an object that is not known."""
        if isinstance(callee, functools.partial):
            return self.of_call(callee.func, name, True)
        plain = callee and inspect.unwrap(callee.__func__ if type(callee) is MethodType else callee)
        if type(plain) is FunctionType and _core.is_own(plain):
            return self._of_function(plain)
        name = name or getattr(callee, "__name__", "")
        if callee is None and (own := [it for it in self._methods if it.__name__ == name]):
            return functools.reduce(Does.__or__, map(self._of_function, own))
        if name in _REMOVING:
            return Does.REMOVE
        is_method = not isinstance(getattr(callee, "__self__", sys), ModuleType)
        if callee is None or is_method:
            is_harmless = _CLOSING.fullmatch(name) or _HARMLESS.fullmatch(name)
            return Does.NOTHING if is_harmless else Does.MORE
        package = str(getattr(callee, "__module__", "")).partition(".")[0]
        is_closing = _CLOSING.fullmatch(name) or not (has_arguments or isinstance(callee, type))
        if package not in sys.stdlib_module_names:
            return Does.CLOSE_UNSEEN if is_closing else Does.MORE
        is_pure = package in _PURE.split() and name not in ("open", "exec", "eval")
        return Does.NOTHING if is_closing or is_pure or name == "listdir" else Does.MORE

    def _of_function(self, function: FunctionType) -> Does:
        if function in self._seen:
            return Does.NOTHING
        self._seen.add(function)
        due = [*bodies(set_ups.code_of(function))]
        found = Does.NOTHING if due else Does.MORE
        while due:
            due += ast.iter_child_nodes(node := due.pop())
            if isinstance(node, ast.Subscript) and not isinstance(node.ctx, ast.Load):
                found |= Does.MORE
            if not isinstance(node, ast.Call):
                continue
            name = getattr(node.func, "attr", getattr(node.func, "id", ""))
            is_to_file = name == "print" and any(it.arg == "file" for it in node.keywords)
            found |= Does.MORE if is_to_file and "std" not in ast.dump(node) else Does.NOTHING
            if name == "write" and _is_standard_stream(node.func, function):
                continue
            callee = _lookup(node.func, function)
            found |= self.of_call(callee, name, bool(node.args or node.keywords))
            # In `engine().dispose()`, the getter only finds what is to be closed.
            getter = getattr(node.func, "value", None)
            if _CLOSING.fullmatch(name) and isinstance(getter, ast.Call) and not getter.args:
                is_own = _core.is_own(inspect.unwrap(_lookup(getter.func, function) or len))  # type: ignore[arg-type]
                due = [it for it in due if not (is_own and it is node.func)]
        return found

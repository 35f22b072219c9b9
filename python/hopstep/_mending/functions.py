"""Gives each function that travels by value its new code, and its module's new globals."""

import ast
import builtins
import copy
import functools
import importlib
import importlib.util
import logging
import os
from collections import defaultdict
from collections.abc import Iterator
from inspect import CO_VARARGS
from pathlib import PurePath
from types import CodeType, FunctionType
from typing import Any

from cloudpickle import cloudpickle

from hopstep import _core
from hopstep._mending.graphs import digest
from hopstep._mending.orders import Order
from hopstep._modules._contents import CONSTANTS
from hopstep.exceptions import StateError

_FUNCTIONS = ast.FunctionDef, ast.AsyncFunctionDef, ast.Lambda
_RAISE = f"__import__({__name__!r}, fromlist=['refuse']).refuse"
order = Order({})
# The script's functions that use a global which their pickles lacked, each with its name.
lacking: list[tuple[FunctionType, str]] = []
# By id: each function that the fix has done away with, and the error for a job that holds it.
gone: dict[int, tuple[FunctionType, str]] = {}


class _File:
    def __init__(self, path: str, text: bytes) -> None:
        self.tree = ast.parse(text, path)
        self.codes = defaultdict[str, list[CodeType]](list)
        for code in _codes_in(compile(text, path, "exec", dont_inherit=True)):
            self.codes[code.co_qualname].append(code)

    def makers(self, code: CodeType) -> list[str]:
        """What decides its defaults and its closure: its header, and the functions round it."""
        names = [it for it in code.co_qualname.split(".") if it != "<locals>"]
        found, holders = [], list[ast.AST]([self.tree])
        for at, name in enumerate(names):
            holders = [it for holder in holders for it in _defined_in(holder, name)]
            for holder in [it for it in holders if isinstance(it, _FUNCTIONS)]:
                is_itself = at == len(names) - 1
                if is_itself or code.co_freevars:
                    found.append(_outline(holder, is_itself))
        return sorted(set(found))


def _codes_in(code: CodeType) -> Iterator[CodeType]:
    for inner in [it for it in code.co_consts if type(it) is CodeType]:
        yield inner
        yield from _codes_in(inner)


def _defined_in(holder: ast.AST, name: str) -> Iterator[ast.AST]:
    for node in ast.iter_child_nodes(holder):
        if not isinstance(node, (*_FUNCTIONS, ast.ClassDef)):
            yield from _defined_in(node, name)
        elif getattr(node, "name", "<lambda>") == name:
            yield node


def _outline(function: Any, is_only_header: bool) -> str:
    function = copy.deepcopy(function)
    if is_only_header:
        defaults = *function.args.defaults, *filter(None, function.args.kw_defaults)
        parts = *defaults, *getattr(function, "decorator_list", ())
        return " ".join(map(ast.dump, parts))
    for node in [it for it in ast.walk(function) if it is not function]:
        if isinstance(node, _FUNCTIONS):
            node.body = []
    return ast.dump(function)


def _body(code: CodeType) -> object:
    constants = [_body(it) if type(it) is CodeType else (type(it), it) for it in code.co_consts]
    return code.co_code, code.co_names, code.co_varnames, constants


@functools.cache
def _editions(filename: str) -> tuple[_File, _File] | None:
    """A script's code may have the path by which it was run."""
    bundle, name = _core.installed_bundle(), os.path.normpath(filename)
    assert bundle
    script = (bundle.module("__main__") or ("",))[0]
    path = script if not os.path.isabs(name) and script.endswith(os.sep + name) else filename
    path = next((it for it in order.texts if os.path.normpath(it) == os.path.normpath(path)), "")
    return (_File(path, order.texts[path]), _File(path, bundle.read(path) or b"")) if path else None


def renewed(code: CodeType) -> CodeType:
    if not (files := _editions(code.co_filename)):
        return code
    olds, news = (it.codes.get(code.co_qualname, []) for it in files)
    same = [it for it in olds if _body(it) == _body(code)]
    same = [it for it in same if it.co_firstlineno == code.co_firstlineno] or same
    equal = [it for it in news if _body(it) == _body(code)]
    if equal and not same:
        # A task has pickled it.
        return code
    if len(olds) == len(news) == 1:
        found = news
    elif same and len(olds) == len(news):
        # Namesakes go by their order, unless that has changed.
        paired = [news[at] for at, old in enumerate(olds) if any(old is it for it in same)]
        is_in_place = not equal or all(any(it is other for other in equal) for it in paired)
        found = paired if is_in_place else []
    else:
        found = equal
    name = f"{code.co_qualname} of {os.path.basename(code.co_filename)}"
    if not found or any(_body(it) != _body(found[0]) for it in found):
        raise StateError(f"the job holds the old {name}, and no one function has taken its place")
    if found[0].co_freevars != code.co_freevars or len({str(it.makers(code)) for it in files}) > 1:
        raise StateError(
            f"the job holds the old {name}, and the fix changes its defaults, its decorators or "
            "the function that made it"
        )
    return found[0]


def successor(function: FunctionType, code: CodeType) -> CodeType:
    """The job's state has all of a module's functions, though a task may never meet the old one."""
    try:
        return renewed(code)
    except StateError as error:
        gone[id(function)] = function, str(error)
    cells = "".join(f"_{at}, " for at, _ in enumerate(code.co_freevars))
    text = f"lambda {cells}: lambda *args, **kwargs: [{cells}{_RAISE}({gone[id(function)][1]!r})]"
    return next(it for it in _codes_in(compile(text, "<gone>", "eval")) if it.co_flags & CO_VARARGS)


def refuse(why: str) -> None:
    raise StateError(why)


def renew_globals(function: FunctionType, given: dict[str, Any]) -> None:
    """`given` are those that its pickle has."""
    home, bundle = function.__globals__.get("__name__", ""), _core.installed_bundle()
    if not (bundle and bundle.module(home) and order.plan):
        return
    code = function.__code__
    is_made_anew = code.co_qualname in order.plan.closures
    is_stale = home == "__main__" and code.co_qualname.replace(".<locals>", "") in order.reach.stale
    if is_made_anew or is_stale:
        raise StateError(f"the job holds a {code.co_qualname} that has the old code's values")
    for name in cloudpickle._extract_code_globals(code):
        source = _imports_of_script().get(name) if home == "__main__" else (home, name)
        if name in given and home == "__main__" and _is_stale(name, given[name]):
            raise StateError(f"the script has made its {name} with the old code")
        if name in given and source:
            given[name] = _newest(given[name], *source)
        elif name in given or name in function.__globals__:
            pass
        elif source and (found := _imported(*source)):
            given[name] = found[0]
        elif home == "__main__" and name in order.reach.newly_read and not hasattr(builtins, name):
            lacking.append((function, name))


def _is_stale(name: str, value: object) -> bool:
    # Neither travels with anything that a call has left in it.
    if isinstance(value, logging.Logger | _core.RemoteFunction):
        return False
    can_change = type(value) not in CONSTANTS and not isinstance(value, PurePath)
    return name in order.reach.stale or (can_change and name in order.reach.touched)


def _newest(value: object, module: str, name: str | None) -> object:
    assert order.plan
    olds = order.plan.moved.get((module, name or ""))
    if not olds or not (found := _imported(module, name)) or found[0] is value:
        return value
    if (its := digest(value)) in olds or its == digest(found[0]):
        return found[0]
    if its and name in order.reach.changed:
        raise StateError(f"the fix may change {module}.{name}, and the job has a value of its own")
    return value


def _imported(module: str, name: str | None) -> list[object]:
    """`None` is for the module itself."""
    found = importlib.import_module(module)
    if name and name not in vars(found) and hasattr(found, "__path__"):
        inner = f"{module}.{name}"
        return [importlib.import_module(inner)] if importlib.util.find_spec(inner) else []
    return [found] if name is None else [getattr(found, name)] if hasattr(found, name) else []


@functools.cache
def _script() -> ast.Module:
    bundle = _core.installed_bundle()
    found = bundle and bundle.module("__main__")
    return ast.parse((bundle and found and bundle.read(found[0])) or b"")


@functools.cache
def _imports_of_script() -> dict[str, tuple[str, str | None]]:
    """By the name that each binds: a module, and a name in it."""
    assert order.plan
    found: dict[str, tuple[str, str | None]] = {}
    for node in ast.walk(_script()):
        if isinstance(node, ast.Import):
            tops = {it: it.name.partition(".")[0] for it in node.names}
            found |= {
                k.asname or top: (k.name if k.asname else top, None) for k, top in tops.items()
            }
        elif isinstance(node, ast.ImportFrom) and (module := _module_of(node)):
            found |= {it.asname or it.name: (module, it.name) for it in node.names}
            if node.names[0].name == "*":
                found |= {it[1]: it for it in order.plan.moved if it[0] == module}
    return found


def _module_of(node: ast.ImportFrom) -> str | None:
    if not node.level:
        return node.module
    # The script was run with `-m`, so its folder is a package's.
    bundle = _core.installed_bundle()
    assert bundle
    folder = os.path.dirname((bundle.module("__main__") or ("",))[0])
    for root in [it for it in bundle.roots() if folder.startswith(it + os.sep)]:
        package = os.path.relpath(folder, root).replace(os.sep, ".")
        return importlib.util.resolve_name("." * node.level + (node.module or ""), package)
    return None

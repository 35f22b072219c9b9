"""Code that a task can run though no task's code names it."""

import ast
import functools
import sys
from collections.abc import Iterator
from types import ModuleType

from hopstep import _core
from hopstep._core import Shape
from hopstep._modules import _sources

# What these are given runs apart from any task, or gathers what the client itself does.
_APART = {"atexit", "signal", "Thread", "Timer", "finalize", "addHandler", "submit"}
_REGISTERING = ("register", "listens_for", "receiver")
_PLAIN = (str, int, float, bool, bytes, complex, type(None))


def handed_over(module: ModuleType, text: str) -> list[tuple[str | None, list[str]]]:
    """The names of the code that its import has given to a library, as to `create_function`.

    Each list comes after the name of the global that holds that code, if one does.
    """
    variables, found = vars(module).copy(), []
    for callee, given, in_lambdas in _calls(text):
        holder = variables.get(callee)
        names = in_lambdas | {it for it in given if _is_own(variables.get(it))}
        if names and not _is_own(holder) and type(holder) not in (dict, list):
            is_held = _core.shape_of(holder) in (Shape.OPAQUE, Shape.RECORD)
            found.append((callee if is_held else None, sorted(names)))
    return found


def _is_own(value: object) -> bool:
    is_code = _core.shape_of(value) in (Shape.FUNCTION, Shape.CLASS)
    return bool(_core.origin_of(value if is_code else type(value))) and (
        not is_code or not _core.is_library(value.__module__)
    )


@functools.lru_cache(4096)
def _calls(text: str) -> list[tuple[str, set[str], set[str]]]:
    """For each that is made for its effect: its first name, and the names in its arguments."""
    calls = []
    for node in _run_by_import(_sources.tree(text)):
        for decorator in getattr(node, "decorator_list", ()):
            words = _names(decorator)
            if words.isdisjoint(_APART) and any(it.startswith(_REGISTERING) for it in words):
                calls.append((_sources.root(decorator) or "", {node.name}, set[str]()))  # type: ignore[attr-defined]
        match node:
            case ast.Expr(ast.Call(ast.Attribute()) as call) if _names(call).isdisjoint(_APART):
                given = [*call.args, *call.keywords]
                lambdas = [it for it in ast.walk(call) if isinstance(it, ast.Lambda)]
                calls.append((_sources.root(call) or "", _names(*given), _names(*lambdas)))
    return calls


def _run_by_import(tree: ast.Module) -> Iterator[ast.AST]:
    """Its top level, and the functions that this calls as statements."""
    functions = {it.name: it.body for it in tree.body if isinstance(it, ast.FunctionDef)}
    stack = list(tree.body)
    while stack:
        yield (node := stack.pop())
        match node:
            case ast.If(test=ast.Compare(left=ast.Name(id="__name__"))):
                pass
            case ast.If() | ast.For() | ast.Try() | ast.With():
                stack += node.body + getattr(node, "orelse", [])
            case ast.Expr(ast.Call(ast.Name(id=name))):
                stack += functions.pop(name, [])


def _names(*roots: ast.AST) -> set[str]:
    nodes = [it for root in roots for it in ast.walk(root)]
    return {it.id for it in nodes if isinstance(it, ast.Name)} | {
        it.attr for it in nodes if isinstance(it, ast.Attribute)
    }


def settings(module: ModuleType, name: str, changed: list[str]) -> list[str]:
    """Those of its changed globals that travel for code that computes their names.

    A list of rows would be large, or change with each launch.
    """
    now = vars(module).copy()
    found = [it for it in changed if type(now.get(it)) in _PLAIN]
    # The function that writes such a flag has the worker's own, and any other raises.
    flags = _flags(_core.imported_texts().get(name, ""))
    return [it for it in found if it not in flags]


def of_frameworks(names: set[str], modules: set[str]) -> list[str]:
    """The modules whose upper-case globals Django or Flask may read in a task."""
    texts = _core.imported_texts()
    found = names & texts.keys() if "from_object" in names else set()
    loaded = _core.variables_of(sys.modules.get("django.conf")).get("settings")
    home = _core.variables_of(_core.variables_of(loaded).get("_wrapped")).get("SETTINGS_MODULE")
    if home in texts and any("django" in it or "django" in texts.get(it, "") for it in modules):
        found.add(home)
    return sorted(found)


@functools.lru_cache(4096)
def _flags(text: str) -> set[str]:
    """The globals that one function both tests and sets to `True`."""
    found = set[str]()
    for function in [it for it in ast.walk(_sources.tree(text)) if type(it) is ast.FunctionDef]:
        nodes = list(ast.walk(function))
        tested = _names(*(it.test for it in nodes if isinstance(it, ast.If)))
        for node in nodes:
            match node:
                case ast.Assign([ast.Name(name)], ast.Constant(True)) if name in tested:
                    found.add(name)
    return found

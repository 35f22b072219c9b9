"""What becomes of a client's changes that cannot be pickled.

A connection that a module opens on first use is left out, and a worker opens its own. Anything
else gives way to a value that raises when it is used.
"""

import dis
import inspect
import sys
import threading
import types
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any, NoReturn

if TYPE_CHECKING:
    from hopstep._state import Edit


class Unshipped:
    def __init__(self, problem: str) -> None:
        vars(self)["problem"] = problem

    def __reduce__(self) -> tuple[type, tuple[str]]:
        return Unshipped, (vars(self)["problem"],)

    def _fail(self, *args: object, **kwargs: object) -> NoReturn:
        raise RuntimeError(vars(self)["problem"])

    __getattr__ = __call__ = __bool__ = __enter__ = __exit__ = __iter__ = __len__ = _fail
    __getitem__ = __setitem__ = __str__ = __eq__ = __next__ = _fail


def without(edits: "list[Edit]", errors: dict[int, Exception], imported: list[str]) -> "list[Edit]":
    """`errors` has the index of each edit that cannot be pickled. `imported` names the modules."""
    kept, lazy = dict(enumerate(edits)), set()
    for index, error in errors.items():
        how, target, key, value, was_empty = edits[index]
        opened_with = _set_on_first_use(target, key) if how in ("var", "field") else set()
        if isinstance(target, threading.local):
            # Each thread opens its own, and any module may do that.
            modules = [sys.modules[name] for name in imported if name in sys.modules]
            functions = [it for module in modules for it in _functions(module)]
            opened_with = _set_with(functions, "ATTR", key)
            was_empty = True
        if was_empty and (opened_with or how not in ("var", "field")):
            del kept[index]
            lazy |= {(id(target), name) for name in opened_with}
            continue
        name = getattr(target, "__name__", type(target).__name__)
        stand_in = Unshipped(
            f"the client has changed {name}{f'.{key}' if key else ''} to something that cannot be "
            f"sent to a task ({error}): make it in the task, or as its module is imported"
        )
        if how == "contents":
            value = _replaced(value, stand_in)
        kept[index] = edits[index]._replace(value=value if how == "contents" else stand_in)
    return [edit for edit in kept.values() if (id(edit.target), edit.key) not in lazy]


def _replaced(contents: Any, stand_in: Unshipped) -> Any:
    return dict.fromkeys(contents, stand_in) if isinstance(contents, dict) else [stand_in]


def _set_on_first_use(target: object, name: str) -> set[str]:
    """`name` and the flags that go with it, if a function of the target's sets it."""
    kind = "GLOBAL" if isinstance(target, types.ModuleType) else "ATTR"
    found = _set_with([it for it in _functions(target) if it.__name__ != "__init__"], kind, name)
    # A `functools.cached_property`.
    return found or ({name} if hasattr(getattr(type(target), name, None), "attrname") else set())


def _set_with(functions: list[types.FunctionType], kind: str, name: str) -> set[str]:
    found = set()
    for function in functions:
        steps = list(dis.get_instructions(function))
        stored, loaded = (
            {s.argval for s in steps if s.opname == f"{op}_{kind}"} for op in ("STORE", "LOAD")
        )
        if name in stored:
            found |= {name} | (stored & loaded)
    return found


def _functions(target: object) -> Iterator[types.FunctionType]:
    if isinstance(target, types.ModuleType):
        own = (it for it in vars(target).values() if isinstance(it, type))
        holders = [target, *(it for it in own if it.__module__ == target.__name__)]
    else:
        holders = list((target if isinstance(target, type) else type(target)).__mro__)
    for value in [value for holder in holders for value in vars(holder).values()]:
        value = value.fget if isinstance(value, property) else value
        value = value.__func__ if isinstance(value, classmethod | staticmethod) else value
        if isinstance(value, types.FunctionType):
            yield from (it for it in [inspect.unwrap(value)] if isinstance(it, types.FunctionType))

"""An object that keeps its hash in an attribute. That of a string differs in each process.

The client finds the call of `hash` that gave it, and the worker makes that call again.
"""

import contextlib
import sys
from typing import Any, NamedTuple

from hopstep import _core
from hopstep._core import Shape
from hopstep._modules import _contents, _sources

# A smaller number is no string's hash.
_LEAST = 1 << 32


class Formula(NamedTuple):
    module: str
    call: str
    otherwise: int


def _names(holder: object, attributes: dict[str, Any]) -> list[str]:
    found = [name for name, it in attributes.items() if type(it) is int and abs(it) > _LEAST]
    if found and _core.shape_of(holder) == Shape.RECORD:
        with contextlib.suppress(Exception):
            return [it for it in found if attributes[it] == hash(holder)]
    return []


def is_by_value(kind: type) -> bool:
    # A mock's class makes a new mock for each look-up.
    method = next(vars(it)["__hash__"] for it in kind.__mro__ if "__hash__" in vars(it))
    return method is not None and method is not object.__hash__


def is_kept(holder: object) -> bool:
    if not is_by_value(type(holder)):
        return False
    _, _, variables, fields = _contents.read(holder)
    return bool(_names(holder, variables | fields))


def _evaluate(formula: Formula, holder: object) -> object:
    """A constructor's parameters are taken to have its attributes' names."""
    _, _, variables, fields = _contents.read(holder)
    scope = {name.lstrip("_"): it for name, it in (variables | fields).items()}
    scope |= {"self": holder, "cls": type(holder), "hash": hash}
    with contextlib.suppress(Exception):
        return eval(formula.call, vars(sys.modules[formula.module]) | scope)
    return None


# By class and attribute: the modules and calls that may have given it.
_calls: dict[tuple[str, str], list[tuple[str, str]]] = {}


def kept_in(holder: object, attributes: dict[str, Any]) -> dict[str, Formula]:
    """In a client."""
    found = {}
    for name in _names(holder, attributes):
        if (key := (repr(type(holder)), name)) not in _calls:
            modules = dict.fromkeys(it.__module__ for it in type(holder).__mro__)
            _calls[key] = [(it, call) for it in modules for call in _sources.hash_calls(it)]
        formulas = (Formula(*it, attributes[name]) for it in _calls[key])
        if formula := next((it for it in formulas if _evaluate(it, holder) == it.otherwise), None):
            found[name] = formula
    return found


def take(attributes: dict[str, Any]) -> dict[str, Formula]:
    """In a worker. Each gives way to the client's hash."""
    formulas = {name: it for name, it in attributes.items() if type(it) is Formula}
    attributes |= {name: it.otherwise for name, it in formulas.items()}
    return formulas


def compute(holder: object, formulas: dict[str, Formula]) -> None:
    for name, formula in formulas.items():
        if (value := _evaluate(formula, holder)) is not None:
            object.__setattr__(holder, name, value)

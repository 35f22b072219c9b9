"""A worker does not finalise its copy of a client's object, unless a task has changed it.

The `__del__` would release the lease that the client's own object still has.
"""

import copyreg
import functools
from collections.abc import Callable
from typing import Any

from hopstep import _core
from hopstep._modules import _leaving
from hopstep._pickles import _removals

# By id, so that no copy is kept alive: the ids of what each held when it came, and the files then.
_copies: dict[int, tuple[list[list[int]] | None, _removals.ClientsFiles]] = {}


def reduce(value: Any, is_clients: bool) -> object:
    """What a class's own `__reduce__` makes may be no copy, and is left alone."""
    kind: Any = type(value)
    is_plain = kind.__reduce_ex__ is object.__reduce_ex__ and kind.__reduce__ is object.__reduce__
    if not is_plain or kind in copyreg.dispatch_table:
        return NotImplemented
    if not (_leaving.has_finaliser(value) if is_clients else id(value) in _copies):
        return NotImplemented
    make, args, state, *items = value.__reduce_ex__(5)
    return make, args, (state,), *items, _set_state if hasattr(kind, "__setstate__") else _fill


def _fill(copy: object, given: tuple[Any]) -> None:
    variables, slots = given[0] if type(given[0]) is tuple else (given[0], None)
    if variables:
        vars(copy).update(variables)
    for name, value in (slots or {}).items():
        setattr(copy, name, value)
    if _guard(type(copy)):
        _copies[id(copy)] = _leaving.summary(copy), _removals.ClientsFiles(type(copy), given)


def _set_state(copy: Any, given: tuple[Any]) -> None:
    """It may give each copy something of its own to finish, so that is always finalised."""
    if _guard(type(copy)):
        _copies[id(copy)] = None, _removals.ClientsFiles(type(copy), given)
    if given[0] is not None:
        copy.__setstate__(given[0])


def _guard(kind: type) -> bool:
    """A script's class may still be empty, and gets its guard as it is filled."""
    owner = next((it for it in kind.__mro__ if "__del__" in vars(it)), None)
    if not _core.installed_bundle() or (owner and _core.shape_of(owner) != _core.Shape.CLASS):
        return False
    if owner:
        type.__setattr__(owner, "__del__", guarded(vars(owner)["__del__"]))
    return True


def guarded(finaliser: Any) -> object:
    return finaliser if type(finaliser) is _Guard else _Guard(finaliser)


class _Guard:
    def __init__(self, finaliser: Callable[[object], None]) -> None:
        self._finaliser = finaliser

    def __get__(self, value: object, owner: type | None = None) -> object:
        return self if value is None else functools.partial(self, value)

    def __call__(self, value: object) -> None:
        before, files = _copies.pop(id(value), (None, None))
        if files is None:
            self._finaliser(value)
        elif before != _leaving.summary(value):
            files.finalise(self._finaliser, value)

    def __reduce__(self) -> tuple[object, ...]:
        return _same, (self._finaliser,)


def _same(value: object) -> object:
    return value

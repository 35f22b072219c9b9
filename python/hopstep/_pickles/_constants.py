"""The script's numbers and strings that the client has assigned since it sent them.

A ref's value holds its classes and globals as its task left them, and also as the client gave them.
Where the client's now differ from those, the client has had the last word. Other data is not
renewed, so a task that would get it old beside a new number raises.
"""

import gc
import weakref
from collections import deque
from collections.abc import Mapping
from types import ModuleType
from typing import Any, NamedTuple

from cloudpickle import cloudpickle

from hopstep import _core
from hopstep.exceptions import StateError

# By a class's id, or for the globals by the script's file. `...` is for data that has changed.
Changes = dict[str | None, dict[str, object]]

_KINDS = {str, int, float, bool, bytes, type(None)}
# Each launch that is given a ref carries those that have changed.
_LONGEST = 1000
_MANY = object()
# Larger data is taken to have changed, as each launch that is given a ref would have to read it.
_MOST_PARTS = 2000
_CONTAINERS = list, tuple, dict, set, frozenset, deque
_REMEDY = "Make the value again, pass the numbers as arguments, or define its class in a module"

# In a client: the value that each was sent with, or `_MANY`.
_of_classes: weakref.WeakKeyDictionary[type, dict[str, object]] = weakref.WeakKeyDictionary()
_of_globals: dict[str, object] = {}


class _Data(NamedTuple):
    """In place of a value that is not a constant. It keeps nothing alive."""

    digest: int | None


def _is_data(name: str, value: object) -> bool:
    kind = type(value)
    is_code = issubclass(kind, (type, ModuleType)) or hasattr(kind, "__get__") or callable(value)
    return not (is_code or _is_constant(value) or name[:2] == "__" or name[0] == name[-1] == "_")


def _digest(value: object) -> int | None:
    """`None` if a change in it might not show."""
    parts: list[Any] = [value]
    for part in parts:
        kind = type(part)
        if base := next((it for it in _CONTAINERS if issubclass(kind, it)), None):
            if base.__len__(part) > _MOST_PARTS:
                return None
            parts += [*(dict.keys(part) if base is dict else ()), *gc.get_referents(part)]
        elif hasattr(kind, "__setitem__"):
            return None
        elif _core.shape_of(part) == _core.Shape.RECORD:
            parts += _core.variables_of(part).values()
        if len(parts) > _MOST_PARTS:
            return None
    return hash(tuple(it if type(it) in _KINDS else id(it) for it in parts))


def among(names: Mapping[str, Any]) -> dict[str, object]:
    return {name: it for name, it in names.items() if _is_constant(it) and name[:2] != "__"}


def _is_constant(value: Any) -> bool:
    kind = type(value)
    return kind in _KINDS and (kind not in (str, bytes) or len(value) <= _LONGEST)


def is_same(one: object, other: object) -> bool:
    return one is other or (type(one) is type(other) and one == other)


def note(cls: type | None, names: Mapping[str, object]) -> None:
    sent = _of_globals if cls is None else _of_classes.setdefault(cls, {})
    for name, value in among(names).items():
        if not is_same(sent.setdefault(name, value), value):
            sent[name] = _MANY
    for name in names.keys() - sent.keys():
        if _is_data(name, names[name]):
            sent[name] = _Data(_digest(names[name]))


def changes(script: dict[str, Any]) -> Changes:
    owners: list[tuple[Any, dict[str, object], Mapping[str, object]]]
    owners = [(None, _of_globals, script)]
    for reference in _of_classes.keyrefs():
        if (cls := reference()) is not None:
            owners.append((cls, _of_classes[cls], vars(cls)))
    constants = [_changed(sent, now) for _, sent, now in owners]
    found: Changes = {}
    for (cls, sent, now), changed in zip(owners, constants, strict=True) if any(constants) else ():
        if changed := changed | _changed_data(sent, now):
            owner = (
                script.get("__file__")
                if cls is None
                else cloudpickle._get_or_create_tracker_id(cls)
            )
            found[owner] = changed
    return found


def _changed_data(sent: dict[str, object], now: Mapping[str, object]) -> dict[str, object]:
    changed: dict[str, object] = {}
    for name, before in sent.copy().items():
        if now.get(name, before) is not before and _is_data(name, now[name]):
            digest = before.digest if type(before) is _Data else None
            if digest is None or digest != _digest(now[name]):
                changed[name], sent[name] = ..., _MANY
    return changed


def _changed(sent: dict[str, object], now: Mapping[str, object]) -> dict[str, object]:
    changed = {}
    for name, before in sent.copy().items():
        value = now.get(name, _MANY)
        if value is not before and _is_constant(value) and not is_same(value, before):
            changed[name], sent[name] = value, _MANY
    return changed


def newer(
    owner: str | None, sent: dict[str, object], held: Mapping[str, object]
) -> dict[str, object]:
    """In a task: those of its launch that differ from what a value was made with.

    `held` is what a ref's value has. It raises where the mixture would be no moment's.
    """
    if not (turn := _core.turn()) or not (changed := turn.constants.get(owner)):
        return {}
    found = {k: v for k, v in changed.items() if v is not ... and not is_same(sent.get(k, v), v)}
    for name, clients in found.items():
        numbers = sent[name], held.get(name), clients
        if all(type(it) in (int, float) for it in numbers) and len(set(numbers)) == 3:
            both = f"both the client and the task that made a ref's value have changed {name}"
            raise StateError(f"{both}. {_REMEDY}")
    turn.renewed = next(iter(found), turn.renewed)
    turn.outdated = next((it for it in held if changed.get(it) is ...), turn.outdated)
    if turn.renewed and turn.outdated:
        raise StateError(
            f"the client has changed {turn.renewed} since a ref's value was made, and may have "
            f"changed {turn.outdated}, which that value holds as it was. {_REMEDY}"
        )
    return found

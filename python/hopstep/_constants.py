"""The script's numbers and strings that the client has assigned since it sent them.

A ref's value holds its classes and globals as its task left them, and also as the client gave them.
Where the client's now differ from those, the client has had the last word.
"""

import weakref
from collections.abc import Mapping
from typing import Any

from cloudpickle import cloudpickle

from hopstep import _turns

# By a class's id, or for the globals by the script's file.
Changes = dict[str | None, dict[str, object]]

_KINDS = {str, int, float, bool, bytes, type(None)}
# Each launch that is given a ref carries those that have changed.
_LONGEST = 1000
_MANY = object()

# In a client: the value that each was sent with, or `_MANY`.
_of_classes: weakref.WeakKeyDictionary[type, dict[str, object]] = weakref.WeakKeyDictionary()
_of_globals: dict[str, object] = {}


def among(names: Mapping[str, Any]) -> dict[str, object]:
    return {name: it for name, it in names.items() if _is_constant(it) and name[:2] != "__"}


def _is_constant(value: Any) -> bool:
    kind = type(value)
    return kind in _KINDS and (kind not in (str, bytes) or len(value) <= _LONGEST)


def is_same(one: object, other: object) -> bool:
    return one is other or (type(one) is type(other) and one == other)


def note(cls: type | None, constants: dict[str, object]) -> None:
    if constants:
        sent = _of_globals if cls is None else _of_classes.setdefault(cls, {})
        for name, value in constants.items():
            if not is_same(sent.setdefault(name, value), value):
                sent[name] = _MANY


def changes(script: dict[str, Any]) -> Changes:
    found: Changes = {}
    if changed := _changed(_of_globals, script):
        found[script.get("__file__")] = changed
    for reference in _of_classes.keyrefs():
        if (cls := reference()) is not None and (changed := _changed(_of_classes[cls], vars(cls))):
            found[cloudpickle._get_or_create_tracker_id(cls)] = changed
    return found


def _changed(sent: dict[str, object], now: Mapping[str, object]) -> dict[str, object]:
    changed = {}
    for name, before in sent.copy().items():
        value = now.get(name, _MANY)
        if value is not before and _is_constant(value) and not is_same(value, before):
            changed[name], sent[name] = value, _MANY
    return changed


def newer(owner: str | None, sent: dict[str, object]) -> dict[str, object]:
    """In a task: those of its launch that differ from what a value was made with."""
    turn = _turns.current()
    changed = turn.constants.get(owner, {}) if turn else {}
    return {k: v for k, v in changed.items() if k in sent and not is_same(sent[k], v)}

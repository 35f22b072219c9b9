"""The entries of a module's cached functions that have parameters.

An entry may be from an earlier state, or have been changed since, so the worker cannot just
compute it again. But a new one that cannot change is no reason for a new state.
"""

import gc
import operator
import sys
from types import FunctionType
from typing import Any

from hopstep import _core
from hopstep._contents import Left
from hopstep._core import Shape

# A larger cache is taken for one that only saves time.
_MOST_ENTRIES = 256
_DEEPEST, _LONGEST = 6, 64 << 10
# In a larger one, a new entry is taken to be as the function made it.
_MOST_SETTINGS = 8

Arguments = tuple[tuple[Any, ...], tuple[tuple[str, Any], ...]]


def _table(cached: Any) -> tuple[dict[Any, Any], list[Any], object] | None:
    """Its dict; what a bounded one's links hold; and the mark before a key's keywords."""
    held, function = gc.get_referents(cached), getattr(cached, "__wrapped__", None)
    if not hasattr(type(cached), "cache_clear") or type(function) is not FunctionType:
        return None
    at = max((at for at, it in enumerate(held) if it is function), default=0)
    return (held[at - 1], held[1 : at - 1], held[at + 1]) if type(held[at - 1]) is dict else None


def _entries(cached: Any) -> dict[Arguments, Any] | None:
    if not (table := _table(cached)) or len(table[0]) > _MOST_ENTRIES:
        return None
    # Each link shows its key, its value and its type.
    pairs = zip(table[1][::3], table[1][1::3], strict=True) if table[1] else [*table[0].items()]
    is_typed = cached.cache_parameters()["typed"]
    return {_arguments(key, table[2], is_typed): value for key, value in pairs}


def _arguments(key: Any, mark: object, is_typed: bool) -> Arguments:
    if type(key) is not tuple:
        return (key,), ()
    count = next((at for at, it in enumerate(key) if it is mark), None)
    if count is None:
        return key[: len(key) // 2] if is_typed else key, ()
    rest = key[count + 1 :]
    rest = rest[: (len(rest) - count) // 3 * 2] if is_typed else rest
    return key[:count], tuple(zip(rest[::2], rest[1::2], strict=True))


def _is_data(value: object, depth: int = _DEEPEST) -> bool:
    """Anything else, such as a model or a class that was generated, is each worker's own."""
    if type(value) in (str, bytes):
        return len(value) <= _LONGEST  # type: ignore[arg-type]
    shape = _core.shape_of(value)
    if shape == Shape.VALUE or _core.origin_of(value) or _is_a_number(value):
        return True
    if not depth or not (shape == Shape.RECORD or issubclass(type(value), tuple | frozenset)):
        return False
    held = gc.get_referents(value)
    return len(held) <= 1000 and all(_is_data(it, depth - 1) for it in held)


def _is_a_number(value: object) -> bool:
    return issubclass(type(value), getattr(sys.modules.get("numpy"), "number", ()))


def changeable(cached: object) -> list[object]:
    values = (_entries(cached) or {}).values()
    return [it for it in values if _core.shape_of(it) != Shape.VALUE and _is_data(it)]


class _Watch:
    def __init__(self, cached: Any, table: dict[Any, Any]) -> None:
        self._cached, self._table, self._sent = cached, table, table.copy()
        self._changeable = {id(it): it for it in changeable(cached) if not _is_fixed(it)}
        self._misses = cached.cache_info().misses

    def holds(self) -> bool:
        info = self._cached.cache_info()
        now = map(self._table.get, self._sent)
        is_kept = all(map(operator.is_, now, self._sent.values()))
        # Entries give way in a full cache as it is used.
        if not is_kept and (info.currsize != info.maxsize or info.misses <= self._misses):
            return False
        if info.misses == self._misses:
            return True
        self._misses = info.misses
        self._sent = self._sent if is_kept else self._table.copy()
        if info.currsize > _MOST_SETTINGS:
            return True
        return all(id(it) in self._changeable or _is_fixed(it) for it in changeable(self._cached))


def _is_fixed(value: Any) -> bool:
    if issubclass(type(value), tuple | frozenset):
        return all(map(_is_fixed, value))
    return (
        _core.shape_of(value) == Shape.VALUE or _is_a_number(value) or bool(_core.origin_of(value))
    )


# In a client: those of its latest state, and how often one has changed.
watches: list[_Watch] = []
_changes = 0


def changes() -> int:
    global _changes
    if watches and not all(it.holds() for it in watches):
        watches.clear()
        _changes += 1
    return _changes


def describe(cached: object) -> list[tuple[Arguments, object]] | None:
    """`None` if the worker's own entries stand."""
    if not (table := _table(cached)) or len(table[0]) > _MOST_ENTRIES:
        return None
    watches.append(_Watch(cached, table[0]))
    entries = (_entries(cached) or {}).items()
    return [(key, it if _is_data(it) else Left) for key, it in entries if _is_fixed(key)]


def fill(cached: Any, entries: list[tuple[Arguments, object]]) -> None:
    ours = _entries(cached) or {}
    cached.cache_clear()
    # Only a call can fill it, and the function's own code has had its effect on the client.
    function = cached.__wrapped__
    code, defaults = function.__code__, function.__kwdefaults__
    giver = lambda *_, _hopstep_value, **__: _hopstep_value  # noqa: E731
    function.__code__ = giver.__code__.replace(co_freevars=code.co_freevars)
    try:
        for (args, keywords), value in entries:
            value = ours.get((args, keywords), Left) if value is Left else value
            if value is not Left:
                function.__kwdefaults__ = {"_hopstep_value": value}
                cached(*args, **dict(keywords))
    finally:
        function.__code__, function.__kwdefaults__ = code, defaults

"""The entries of a `functools` cache. They are each process's own, unless the program shares it."""

import functools
import gc
import weakref
from types import FunctionType
from typing import Any

from hopstep._modules._contents import Left

CACHED: Any = type(functools.cache(print))

Arguments = tuple[tuple[Any, ...], tuple[tuple[str, Any], ...]]
Entries = list[tuple[Arguments, object]]

shared: "weakref.WeakSet[Any]" = weakref.WeakSet()
# The script's may be named before they are defined.
shared_names: set[str] = set()


def is_shared(cached: Any) -> bool:
    name = f"{cached.__module__}.{getattr(cached, '__qualname__', '')}"
    return cached in shared or name in shared_names


def _insides(cached: Any) -> tuple[dict[Any, Any], list[tuple[Any, Any]], object]:
    """Its dict, its keys with their values, and the mark before a key's keywords."""
    held = gc.get_referents(cached)
    # The mark and the function come after all that it has stored.
    at = max(at for at, it in enumerate(held) if type(it) is object)
    table, links = held[at - 2], held[1 : at - 2]
    # Each link of a bounded one shows its key, its value and its type.
    pairs = zip(links[::3], links[1::3], strict=True) if links else table.copy().items()
    return table, list(pairs), held[at]


def table(cached: Any) -> dict[Any, Any]:
    return _insides(cached)[0]


def results(cached: Any) -> list[object]:
    return [value for _, value in _insides(cached)[1]]


def first_results(cached: Any) -> list[object]:
    return results(cached)[:1000]


def first_entries(cached: Any, most: int) -> list[tuple[Any, Any]]:
    """By the cache's own keys."""
    return _insides(cached)[1][:most]


def watched(cached: Any) -> list[object]:
    return [table(cached), *results(cached)] if is_shared(cached) else []


def entries(cached: Any) -> Entries:
    (_, pairs, mark), is_typed = _insides(cached), cached.cache_parameters()["typed"]
    return [(_arguments(key, mark, is_typed), value) for key, value in pairs]


def _arguments(key: Any, mark: object, is_typed: bool) -> Arguments:
    if type(key) is not tuple:
        return (key,), ()
    count = next((at for at, it in enumerate(key) if it is mark), None)
    if count is None:
        return key[: len(key) // 2] if is_typed else key, ()
    rest = key[count + 1 :]
    rest = rest[: (len(rest) - count) // 3 * 2] if is_typed else rest
    return key[:count], tuple(zip(rest[::2], rest[1::2], strict=True))


def fill(cached: Any, theirs: Entries) -> None:
    ours = dict(entries(cached))
    cached.cache_clear()
    # Only a call can fill it, and the function's own code has had its effect on the client.
    function: FunctionType = cached.__wrapped__
    code, defaults = function.__code__, function.__kwdefaults__
    giver = lambda *_, _hopstep_value, **__: _hopstep_value  # noqa: E731
    function.__code__ = giver.__code__.replace(co_freevars=code.co_freevars)
    try:
        for (args, keywords), value in theirs:
            value = ours.get((args, keywords), Left) if value is Left else value
            if value is not Left:
                function.__kwdefaults__ = {"_hopstep_value": value}
                cached(*args, **dict(keywords))
    finally:
        function.__code__, function.__kwdefaults__ = code, defaults

"""Tells apart remote functions that pickle alike, but are not one.

A worker loads each pickle once, and tasks change what it holds. After `SEEN = []`, or for a second
closure, they must not find what they did to the first.
"""

import collections
import functools
import gc
import itertools
import os
import weakref
from types import CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple

from hopstep import _core
from hopstep._files import writers

# A loop may make a function for each launch, and nodes keep each distinct pickle.
_LARGEST = 1 << 20
_FIXED = (str, bytes, int, float, type(None), FunctionType, type, ModuleType, _core.RemoteFunction)

_uses = functools.lru_cache(1024)(_core.Uses)
_count = itertools.count(1)
_numbers: weakref.WeakKeyDictionary[object, int] = weakref.WeakKeyDictionary()


class Edition(NamedTuple):
    number: int
    # It is all but certain that tasks change it, so it counts whatever the pickle's size.
    is_needed: bool


def _next() -> int:
    """All of a client's tasks launch into the same workers. A call's key leaves the numbers out."""
    return int.from_bytes(os.urandom(8)) if _core.installed_bundle() else next(_count)


def renew(remote: object) -> None:
    """Something that it holds has changed since it was last pickled."""
    _numbers[remote] = _next()


def of_remote(remote: object) -> list[Edition]:
    return [Edition(_numbers[remote], True)] if remote in _numbers else []


def of_function(function: FunctionType, variables: list[object]) -> list[Edition]:
    """One that is made for each launch, and has nothing of its own to change, has no number."""
    is_needed = False
    if "<" in function.__code__.co_qualname:
        own = *variables, *(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values()
        is_fixed = all(issubclass(type(it), _FIXED) for it in own)
        is_needed = any(map(_is_empty, own)) or _writes_its_own(function)
        is_needed = is_needed or (not is_fixed and any(map(_writes_given, _callees(function))))
        # Each run of a parent makes its closures again, and a new function is slow to start.
        if not is_needed and (is_fixed or _core.installed_bundle()):
            return []
    elif _core.installed_bundle():
        return []
    return [Edition(_numbers.get(function) or _numbers.setdefault(function, _next()), is_needed)]


def _is_empty(value: Any) -> bool:
    return any(
        issubclass(type(value), kind) and not kind.__len__(value)
        for kind in (list, dict, set, collections.deque)
    )


def _writes_its_own(function: FunctionType) -> bool:
    code, defaults = function.__code__, len(function.__defaults__ or ())
    given = code.co_varnames[code.co_argcount - defaults : code.co_argcount]
    names = (*code.co_freevars, *given, *(function.__kwdefaults__ or ()))
    return bool(names) and _writes(code, names)


def _callees(first: FunctionType) -> list[FunctionType]:
    """The program's functions that it may call by name, and so may hand its variables to."""
    found = [first]
    for function in found:
        names = _uses(function.__code__).names
        held = [it for cell in function.__closure__ or () for it in gc.get_referents(cell)]
        held += [*(function.__defaults__ or ()), *map(function.__globals__.get, names)]
        kinds = [it for each in held for it in type(each).__mro__[:-1] if _core.is_own(it)]
        holders = [*kinds, *(it for it in held if issubclass(type(it), type | ModuleType))]
        held += [vars(it).get(name) for it in holders for name in (*names, "__call__")]
        held = [it.__func__ if type(it) in (staticmethod, classmethod) else it for it in held]
        own = {it for it in held if type(it) is FunctionType and it not in found}
        found += [it for it in own if writers.is_programs(it.__code__.co_filename)]
    return found[1:]


def _writes_given(function: FunctionType) -> bool:
    code = function.__code__
    return _writes(code, code.co_varnames[: code.co_argcount + code.co_kwonlyargcount])


def _writes(code: CodeType, names: tuple[str, ...]) -> bool:
    return not _uses(code).variables_written.isdisjoint(names)


def append(file: Any, editions: list[Edition]) -> None:
    """After the pickle's end, where no loader reads."""
    if numbers := [it.number for it in editions if it.is_needed or file.tell() <= _LARGEST]:
        file.write(repr(numbers).encode())

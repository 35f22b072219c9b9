"""In a debugged process: readings of the monotonic clock, whose differences leave out pauses.

A reading keeps its real value, so it means the same in a log, another process or a heartbeat.
What is worked out from it is a reading too, until two are taken from each other.
"""

import gc
import itertools
import math
import operator
import time
from collections.abc import Callable
from types import FunctionType, ModuleType
from typing import Any

from hopstep._debugged import _loops

# A task and what it had lost, and the same of a thread.
Tag = tuple[int, float, int, float]

_DAY = 86_400
_MOST_OBJECTS = 10_000

_lost_by_caller: Callable[[Tag], float]
_tag_at: Callable[[float, bool], Tag | None]


def install(
    lost_by_caller: Callable[[Tag], float], tag_at: Callable[[float, bool], Tag | None]
) -> None:
    global _lost_by_caller, _tag_at
    _lost_by_caller, _tag_at = lost_by_caller, tag_at


def may_hold_one(*call: object) -> bool:
    """At a task's first reading: whether it may have been given an earlier one."""
    if _loops.compares_next():
        return True
    now, found = time.clock_gettime(time.CLOCK_MONOTONIC), list[Any](call)
    for it in found:
        if type(it) is float and max(now - _DAY, now / 2) < it < now + _DAY and it % 1:
            return True
        if type(it) is int and max(now - _DAY, 1) * 1e9 < it < (now + _DAY) * 1e9:
            return True
        found += itertools.islice(_parts(it), _MOST_OBJECTS - len(found))
    return False


def _parts(it: Any) -> Any:
    if type(it) is FunctionType:
        return [it.__closure__, it.__defaults__, *map(it.__globals__.get, it.__code__.co_names)]
    if type(it) in (list, tuple):
        return it
    return () if issubclass(type(it), type | ModuleType) else gc.get_referents(it)


class _LikePlain(type):
    """Serialisers look a value's type up in a table."""

    def __eq__(cls, other: object) -> bool:
        return other is cls or other is cls.__base__

    def __hash__(cls) -> int:
        return hash(cls.__base__)


def tagged(value: Any, tag: Tag | None, per_second: float) -> Any:
    """A second later it would be `per_second` more."""
    if (kind := _KINDS.get(type(value))) is None or tag is None or not per_second:
        return value
    reading = value.__new__(kind, value)
    reading._tag, reading._per_second = tag, per_second
    return reading


def _is_reading(value: object) -> bool:
    return type(type(value)) is _LikePlain


def _bare(value: Any) -> Any:
    return value.__getnewargs__()[0] if _is_reading(value) else value


def _lost_since(other: Any, reading: Any, may_be_deadline: bool = True) -> float:
    """A plain number may be a reading that has been stored, or has come from another task."""
    tag, per_second = None, reading._per_second
    if _is_reading(other):
        tag, per_second = other._tag, other._per_second
    elif abs(other) < 1e300:
        tag = _tag_at(other / per_second, may_be_deadline)
    lost: Any = (
        operator.itemgetter(1) if tag and _go_by_task(tag, reading._tag) else _lost_by_caller
    )
    return float(lost(reading._tag) * reading._per_second - (lost(tag) * per_second if tag else 0))


def _go_by_task(one: Tag, other: Tag) -> bool:
    """So does a deadline that one thread has given to another, unless that is a heartbeat."""
    is_shared = one[0] == other[0] and one[2] != other[2]
    has_run_on = one[1] != one[3] or other[1] != other[3]
    return is_shared and has_run_on and _loops.is_helper() and _loops.can_give_up()


def _like(lost: float, *values: Any) -> float:
    """Whole numbers stay whole, and the time between two of them is not made negative."""
    return int(lost) if math.isfinite(lost) and not any(it % 1 for it in values) else lost


def _add(reading: Any, other: Any) -> Any:
    own, others, per_second = _bare(reading), _bare(other), reading._per_second
    both = per_second + other._per_second if _is_reading(other) else per_second
    # The clock counts from the boot, so a much smaller number is a length of time.
    if not both or ((own < 0) != (others < 0) and abs(others) > abs(own) / 2):
        # The time since a number is asked of a stamp, and the time until it of a deadline.
        lost = _lost_since(-other, reading, may_be_deadline=own < 0)
        return own + others - _like(lost, own, others)
    task, tasks, thread, threads = reading._tag
    if _is_reading(other):
        share = other._per_second / both
        tasks += (other._tag[1] - tasks) * share
        threads += (other._tag[3] - threads) * share
    return tagged(own + others, (task, tasks, thread, threads), both)


def _scaling(scale: Callable[[Any, Any], Any], exactly: Callable[[Any, Any], Any]) -> Any:
    def method(reading: Any, by: Any) -> Any:
        value = scale(_bare(reading), _bare(by))
        per_second = 0 if _is_reading(by) else exactly(reading._per_second, by)
        return tagged(value, reading._tag, per_second)

    return method


def _relating(relation: Callable[[Any, Any], Any]) -> Any:
    def method(reading: Any, other: Any) -> Any:
        own, others = _bare(reading), _bare(other)
        lost = _lost_since(other, reading)
        return relation(own - _like(lost, own, others), others)

    return method


def _keeping(change: Callable[..., Any], sign: int = 1) -> Any:
    return lambda it, *args: tagged(change(_bare(it), *args), it._tag, sign * it._per_second)


def _with_number(method: Callable[[Any, Any], Any]) -> Any:
    return lambda it, other: method(it, other) if isinstance(other, int | float) else NotImplemented


def _kind(plain: Any, per_second: int) -> type:
    def new(_: type, *args: object) -> Any:
        """`statistics.mean` gives its answer the type of its data."""
        value = plain(*args)
        return tagged(value, _tag_at(value / per_second, False), per_second)

    binary = {
        "add": _add,
        "radd": _add,
        "sub": lambda it, other: _add(it, -other),
        "rsub": lambda it, other: _add(-it, other),
        "mul": _scaling(operator.mul, operator.mul),
        "rmul": _scaling(operator.mul, operator.mul),
        "truediv": _scaling(operator.truediv, operator.truediv),
        "floordiv": _scaling(operator.floordiv, operator.truediv),
        **{name: _relating(getattr(operator, name)) for name in ("lt", "le", "gt", "ge")},
    }
    methods = {
        **{name: _with_number(method) for name, method in binary.items()},
        **{it.__name__: _keeping(it) for it in (round, math.floor, math.ceil, math.trunc)},
        "pos": _keeping(operator.pos),
        "neg": _keeping(operator.neg, -1),
        "new": new,
        "reduce": lambda it: (plain, (_bare(it),)),
    }
    return _LikePlain(plain.__name__, (plain,), {f"__{name}__": it for name, it in methods.items()})


_KINDS = {float: _kind(float, 1), int: _kind(int, 10**9)}

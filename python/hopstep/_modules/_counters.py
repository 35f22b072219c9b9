"""The small things that a client moves on between launches: counts, draws and a request's context.

A new state, and so a new process, for each launch would cost too much. Once one has been seen to
move, it is no longer watched, and each launch carries its value with its function.
"""

import functools
import itertools
import pickle
import random
import re
import sys
import threading
from contextvars import ContextVar
from types import FunctionType
from typing import Any, NamedTuple

from hopstep import _core
from hopstep._modules import _contents, _sources
from hopstep._modules._contents import Unset
from hopstep._modules._fingerprint import is_small_data


class Slot(NamedTuple):
    holder: Any
    # That of a number in it, or `None` if it is the counter itself.
    name: str | None


def _is_numpys(holder: object) -> bool:
    return type(holder) is getattr(sys.modules.get("numpy.random"), "Generator", None)


def _read(slot: Slot) -> object:
    """`Unset` if it is no longer such a thing."""
    holder, name = slot
    if name is not None:
        number = _core.variables_of(holder).get(name)
        return number if type(number) in (int, float) else Unset
    if type(holder) is itertools.count:
        found = re.fullmatch(r"count\((\d{1,18})\)", repr(holder))
        return int(found[1]) if found else Unset
    if type(holder) is random.Random:
        return holder.getstate()
    if type(holder) is ContextVar:
        value = holder.get(Unset)
        return value if is_small_data(value, 0) else Unset
    return holder.bit_generator.state if _is_numpys(holder) else Unset


def _write(slot: Slot, value: Any) -> None:
    holder, name = slot
    if name is not None:
        _contents.set_variables(holder, {name: value})
    elif type(holder) is itertools.count:
        _core.set_count(holder, value)
    elif type(holder) is random.Random:
        holder.setstate(value)
    elif type(holder) is ContextVar:
        holder.set(value)
    elif _is_numpys(holder):
        holder.bit_generator.state = value


class Counts:
    def __init__(self, functions: list[FunctionType]) -> None:
        self._functions, self._of_script = functions, set(_core.pickled_names())

    @functools.cached_property
    def _not_counted(self) -> set[str]:
        return {name for it in self._functions for name in _core.Uses(it.__code__).not_counted}

    def only_counts(self, name: str) -> bool:
        """Whether all code in reach that uses this number adds to it, and so keeps none of it."""
        return name not in self._of_script and name not in self._not_counted


# In a client, by path: the pickle of each one's latest value, or `None` once that has changed.
_seen: dict[str, bytes | None] = {}


def has_moved(path: list[str], slot: Slot) -> bool:
    if (value := _read(slot)) is Unset:
        return False
    # Seeding a `Random` makes a new state by itself.
    if _is_numpys(slot.holder) and _sources.seeds_again():
        return False
    key, now = "".join((*path, f".{slot.name}")), pickle.dumps(value)
    if _seen.setdefault(key, now) != now:
        _seen[key] = None
    return _seen[key] is None


class _Values(NamedTuple):
    # A worker that has had these values before has had its tasks change them since.
    serial: int
    values: bytes

    def __reduce__(self) -> tuple[Any, ...]:
        return _arrive, tuple(self)


class Moving:
    """Those of one state."""

    def __init__(self, slots: list[Slot]) -> None:
        self.slots, self._serials = slots, itertools.count()
        self._latest = b"", b""

    def __call__(self) -> bytes | None:
        """A pickle that gives a worker their values. `None` if one needs a new state."""
        values = [_read(it) for it in self.slots]
        if any(it is Unset for it in values):
            return None
        latest, now = self._latest, pickle.dumps(values)
        if latest[0] != now:
            self._latest = latest = now, pickle.dumps(_Values(next(self._serials), now))
        return latest[1]


# In a worker: those of the modules that it has imported, by number, and its task's values.
_slots: dict[int, Slot] = {}
_values: list[object] = []
# In a shared worker, the values of this thread's task.
_this_thread = threading.local()


def _arrive(_serial: int, values: bytes) -> None:
    _values[:] = pickle.loads(values)
    for number, slot in list(_slots.items()):
        _write(slot, _values[number])


def enter_thread() -> None:
    _this_thread.values = _values[:]


def set_variables() -> None:
    """In a shared worker. Unlike a count, a context variable is each thread's own."""
    values = getattr(_this_thread, "values", ())
    for number, slot in list(_slots.items()) if values else ():
        if type(slot.holder) is ContextVar:
            _write(slot, values[number])


def register(slots: dict[int, Slot]) -> None:
    _slots.update(slots)
    for number, slot in slots.items() if _values else ():
        _write(slot, _values[number])
    set_variables()

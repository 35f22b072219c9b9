"""What imports and set-ups leave in context variables stays in the worker, as they run only once.

The rest ends with its task. See journal/3900-one-rule-for-context-variables.md.
"""

import contextlib
import functools
import inspect
import sys
import threading
from collections import deque
from contextvars import Context, ContextVar, copy_context
from types import FrameType
from typing import Any

import cloudpickle

from hopstep import _core
from hopstep._files import writers

_UNSET: Any = object()
# Stands for the variable of `decimal`, whose value is changed in place. Its value here is a dict.
_DECIMAL: Any = object()
_DECIMALS_NAMES = "decimal_context", "current_context"
_FIELDS = "prec", "rounding", "Emin", "Emax", "capitals", "clamp"
_CACHED = type(functools.cache(len))
_MOST_NOTES = 100

_Variables = dict[Any, Any]


def _thread() -> object:
    """Idents are used again, and so is the `Thread` of one that Python has not started."""
    return vars(_this_thread).setdefault("mark", object())


class _Change:
    """A variable's new value, or some new items of its dict."""

    def __init__(self, variable: Any, value: Any, is_whole: bool, is_held: bool = False) -> None:
        self.variable, self.value, self.is_whole = variable, value, is_whole
        # `is_held` says that this thread's own context has it already.
        self.thread, self.is_held = _thread(), is_held

    @functools.cached_property
    def _for_others(self) -> Any:
        if type(self.value) is not dict or self.variable is _DECIMAL:
            return self.value if _is_setting(self.value) else _UNSET
        items = {key: it for key, it in self.value.items() if _is_setting(it)}
        return self.value if len(items) == len(self.value) else items

    def apply(self) -> None:
        value = self.value if self.thread is _thread() else self._for_others
        if self.variable is _DECIMAL:
            # Copies of this context share the old one.
            decimal = sys.modules["_decimal"]
            decimal.setcontext(context := decimal.getcontext().copy())
            for key, it in value.items():
                if key in _FIELDS:
                    setattr(context, key, it)
                else:
                    context.traps[key] = it
        elif not self.is_whole:
            old = self.variable.get(None)
            self.variable.set((old if type(old) is dict else {}) | value)
        elif value is not _UNSET:
            self.variable.set(value)


def _is_setting(value: object) -> bool:
    """A connection or a buffer is in a context variable so that each thread has its own."""
    if isinstance(value, list | set | deque | bytearray):
        return False
    try:
        # numpy's settings are in a capsule.
        return type(value).__name__ == "PyCapsule" or bool(
            _core.load_apart(lambda: cloudpickle.dumps(value))
        )
    except Exception:
        return False


class _Task:
    """Or an actor's call. It has run an import or a set-up."""

    def __init__(self, first: Context, own: Context) -> None:
        self.first, self.own, self.thread = first, own, _thread()
        # Each variable's values before and after such code.
        self.notes: dict[Any, deque[tuple[Any, Any]]] = {}
        # The `decimal` context that a set-up has been given, and its fields at that time.
        self.lent: tuple[Any, _Variables] | None = None

    def add(self, variable: Any, before: Any, after: Any) -> None:
        notes = self.notes.setdefault(variable, deque(maxlen=_MOST_NOTES))
        if notes and _is_same(notes[-1][1], before):
            before = notes.pop()[0]
        notes.append((before, after))

    def note_lent(self) -> None:
        if lent := self.lent:
            self.lent = lent[0], (now := _fields(lent[0]))
            self.add(_DECIMAL, lent[1], now)

    def changes(self, is_held: bool = False) -> list[_Change]:
        self.note_lent()
        first, last, found = _read(self.first), _read(self.own), []
        for variable, notes in self.notes.copy().items():
            old, end = _value(first, variable), _value(last, variable)
            if variable is not _DECIMAL:
                whole = _outcome(old, [*notes], end)
                if whole is not old and whole is not _UNSET:
                    found.append(_Change(variable, whole, True, is_held))
                    old = whole
            if type(end) is dict and (items := _items_left(_dict(old), [*notes], end)):
                found.append(_Change(variable, items, False, is_held))
        for it in found:
            it.thread = self.thread
        return found


def _outcome(old: Any, notes: list[tuple[Any, Any]], end: Any) -> Any:
    """What stays of one value. One that is made from the task's own may hold some of that."""
    kept = old
    for before, after in notes if not _is_same(end, old) else ():
        is_last = _is_same(after, end) and type(after) is not dict
        if not _is_same(before, after) and (_is_same(before, kept) or is_last):
            kept = after
    return kept


def _items_left(old: _Variables, notes: list[tuple[Any, Any]], end: _Variables) -> _Variables:
    items = {}
    for key, value in end.items():
        pairs = [(_dict(one).get(key, _UNSET), _dict(two).get(key, _UNSET)) for one, two in notes]
        kept = _outcome(first := old.get(key, _UNSET), pairs, value)
        if kept is not first and kept is not _UNSET:
            items[key] = kept
    return items


def _dict(value: Any) -> _Variables:
    return value if type(value) is dict else {}


def _is_same(one: Any, other: Any) -> bool:
    """It runs none of the program's code."""
    if one is other or type(one) is not type(other):
        return one is other
    if type(one) is dict:
        return len(one) == len(other) and all(
            it is other.get(key, _UNSET) or (type(it) is not dict and _is_same(it, other.get(key)))
            for key, it in one.items()
        )
    return type(one) in (int, str) and one == other


def _decimal_in(context: Context) -> Any:
    kind = getattr(sys.modules.get("_decimal"), "Context", None)
    named = (it for variable, it in context.items() if variable.name in _DECIMALS_NAMES)
    return next((it for it in named if type(it) is kind), None)


def _fields(decimal: Any) -> _Variables:
    return {it: getattr(decimal, it) for it in _FIELDS} | decimal.traps.copy()  # type: ignore[no-any-return]


def _read(context: Context) -> _Variables:
    decimal = _decimal_in(context)
    found = {
        variable: it
        for variable, it in context.items()
        if not variable.name.startswith("hopstep_") and (decimal is None or it is not decimal)
    }
    return found | {_DECIMAL: _fields(decimal)} if decimal is not None else found


def _value(variables: _Variables, variable: Any) -> Any:
    if variable is _DECIMAL and variable not in variables:
        return _fields(sys.modules["_decimal"].Context())
    return variables.get(variable, _UNSET)


def variables() -> _Variables:
    return _read(copy_context())


_kept: list[_Change] = []
# By the id of the context that each began with.
_pending: dict[int, _Task] = {}
_this_thread = threading.local()
# An event loop's calls share a thread.
_call: ContextVar[list[Context] | None] = ContextVar("hopstep_contexts", default=None)
# This process's actor.
_instances: list[object] = []


def note(
    before: _Variables | None, task: list[Context] | None, is_side_thread: bool, lends_decimal: bool
) -> bool:
    """After an import, or one step of a set-up. It says whether any task has such notes."""
    task, before, after = _call.get() or task, before or {}, variables()
    pairs = {it: (_value(before, it), _value(after, it)) for it in before | after}
    pairs = {it: pair for it, pair in pairs.items() if not _is_same(*pair)}
    if task and (pairs or lends_decimal or id(task[0]) in _pending):
        own = _pending.setdefault(id(task[0]), _Task(*task))
        own.own = task[1]
        own.note_lent()
        for variable, pair in pairs.items():
            own.add(variable, *pair)
        decimal = _decimal_in(copy_context()) if lends_decimal else None
        own.lent = None if decimal is None else (decimal, _fields(decimal))
    # As in a script, what a helper's thread sets is its own.
    elif not task and not is_side_thread:
        for variable, (old, new) in pairs.items():
            is_whole = variable is not _DECIMAL
            new = new if is_whole else _items_left(old, [(old, new)], new)
            _kept.append(_Change(variable, new, is_whole, is_held=True))
    return bool(_pending)


def end(first: Context, is_held: bool = False) -> bool:
    if own := _pending.get(id(first)):
        _kept.extend(own.changes(is_held))
        del _pending[id(first)]
    return bool(_pending)


def apply_kept(start: int) -> int:
    """Gives the next start."""
    for it in (due := _kept[start:]):
        if not (it.is_held and it.thread is _thread()):
            it.apply()
    return start + len(due)


def take() -> int:
    """Gives the thread's own context what it lacks."""
    _this_thread.taken = taken = apply_kept(getattr(_this_thread, "taken", 0))
    return taken


def borrow() -> None:
    """As a task begins beside one whose import or set-up it will find done."""
    for own in [*_pending.values()]:
        for it in own.changes():
            it.apply()


def _own_decimal() -> None:
    """It is changed in place, so calls that overlap must not share one."""
    if hasattr(decimal := sys.modules.get("decimal"), "setcontext"):
        decimal.setcontext(decimal.getcontext().copy())  # type: ignore[union-attr]


def end_constructor(instance: object) -> list[_Change]:
    """Gives what it has left. Calls begin with that, so its notes are of no more use."""
    _pending.clear()
    _kept.clear()
    _this_thread.taken = 0
    _instances.append(instance)
    return [_Change(key, it, key is not _DECIMAL) for key, it in variables().items()]


def begin_call(own: Context) -> list[Context]:
    """Within `own`. `end_call` must follow."""
    call = [copy_context(), own]
    _own_decimal()
    if _pending:
        borrow()
    _call.set(call)
    return call


def end_call(call: list[Context], is_held: bool) -> None:
    if _pending and call:
        end(call[0], is_held)
    # It would be a cycle, and an asyncio task that outlives the call is no part of it.
    call.clear()


def runs_once(frame: FrameType) -> bool | None:
    """Whether all of its code does. `None` unless that is the program's."""
    code = frame.f_code
    if not writers.is_programs(code.co_filename):
        return None
    if code.co_name == "<module>":
        return not code.co_filename.startswith("<")
    first, *rest = code.co_qualname.split(".")
    found = frame.f_globals.get(first)
    for name in rest:
        found = inspect.getattr_static(found, name, None)
    if type(found) in (staticmethod, classmethod):
        found = found.__func__  # type: ignore[union-attr]
    if type(found) is not _CACHED:
        return False
    # One that must be given an argument is a memo.
    names = code.co_varnames[: code.co_argcount - len(found.__wrapped__.__defaults__ or ())]
    return all(it in ("self", "cls") for it in names)


def is_self_kept(frame: FrameType) -> bool:
    """Whether later tasks will find the object, and its flag."""
    own, caller = frame.f_locals.get("self"), frame
    scopes, held = {}, [*_instances]
    while caller:
        if writers.is_programs(caller.f_code.co_filename):
            scopes[id(caller.f_globals)] = caller.f_globals
        caller = caller.f_back  # type: ignore[assignment]
    for names in scopes.values():
        held += names.values()
    for module in [it for it in held if type(it) is type(sys)]:
        with contextlib.suppress(KeyError, AttributeError):
            held += vars(module).values() if writers.is_programs(vars(module)["__file__"]) else ()
    return any(it is own for it in held)

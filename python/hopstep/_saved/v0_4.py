"""Loads the state that 0.4.0 stored with a saved job: its client's changes since the imports.

Its pickles name `_enter` and `Unset`. Jobs of different states share a worker, so each is undone.
"""

import contextlib
import copy
import functools
import importlib
import io
import os
import pickle
import queue
import sys
import threading
from collections import OrderedDict, deque
from collections.abc import Iterator
from typing import Any, NamedTuple

from hopstep import _core
from hopstep._modules._contents import queued
from hopstep._modules._native import reader
from hopstep._process import _log_set_up, _logging, _variables


class Unset:
    """The value of an entry that is not there."""


class Edit(NamedTuple):
    # "var", "field" or "item" sets one entry. "contents" sets all of a container's, and "whole"
    # makes the target like a copy.
    how: str
    target: Any
    key: Any
    value: Any
    was_empty: bool = False


class _Unpickler(pickle.Unpickler):
    def persistent_load(self, origin: Any) -> object:
        if isinstance(origin, int):
            return _applied.refs[origin]
        name, *steps = origin
        found = sys.modules.get(name) or importlib.import_module(name)
        for how, key in steps:
            if (found := _read(how, found, key)) is Unset:
                return _Missing(f"{name}: {[key for _, key in steps]}")
        return found


class _Missing(NamedTuple):
    """What the client's import made and this worker's did not."""

    path: str


class _Applied:
    def __init__(self) -> None:
        self.pending: dict[str, tuple[bytes, bytes]] = {}
        self.imported: set[str] = set()
        self.refs: list[object] = []
        self.lists: list[list[object]] = []
        self.undo = contextlib.ExitStack()


_applied = _Applied()
# The entries that have been given the client's initial values. That happens once in a process.
_initialised: dict[tuple[int, object], object] = {}
_this_thread = threading.local()


def _enter(
    modules: dict[str, tuple[bytes, bytes]],
    imported: list[str],
    refs: list[object],
    loggers: _logging.Settings | None,
    variables: dict[str, str | None],
) -> None:
    _applied.pending, _applied.imported, _applied.refs = modules, set(imported), refs
    try:
        _clear_caches()
        _applied.undo.callback(_clear_caches)
        for name in variables.keys() - _variables.fixed:
            _applied.undo.callback(_write, "item", os.environ, name, os.environ.get(name, Unset))
            _write("item", os.environ, name, Unset if variables[name] is None else variables[name])
        if loggers:
            _log_set_up.apply(loggers, _applied.undo)
        with importing(None):
            pass
    except BaseException:
        undo()
        raise


@functools.cache
def _client_clears_caches() -> bool:
    bundle = _core.installed_bundle()
    return bool(bundle and bundle.mentions("cache_clear", True))


def _clear_caches() -> None:
    """A program that changes state and then calls `cache_clear` means the workers' caches too."""
    modules = [sys.modules[name] for name in _applied.imported if name in sys.modules]
    if modules and _client_clears_caches():
        for value in [value for module in modules for value in vars(module).values()]:
            if type(value) is type(_client_clears_caches):
                value.cache_clear()


def undo() -> None:
    global _applied
    try:
        _applied.undo.close()
    finally:
        _applied = _Applied()


@contextlib.contextmanager
def importing(name: str | None) -> Iterator[None]:
    """The client's state comes after all that its imports did, so it is applied as they end."""
    if getattr(_this_thread, "is_importing", False) or not (
        name is None or name in _applied.imported
    ):
        yield
        return
    _this_thread.is_importing = True
    try:
        # The client's lists already hold what this import adds to them.
        kept = [(target, target[:]) for target in _applied.lists]
        yield
        for target, items in kept:
            target[:] = items
        while ready := next((it for it in list(_applied.pending) if it in sys.modules), None):
            if pickles := _applied.pending.pop(ready, None):
                _apply(*(_Unpickler(io.BytesIO(it)).load() for it in pickles))
    finally:
        _this_thread.is_importing = False


def _apply(initial: list[Any], changes: list[Any]) -> None:
    for edit in (Edit(*it) for it in initial if not _variables.mentioned):
        if (id(edit.target), edit.key) not in _initialised:
            _initialised[id(edit.target), edit.key] = edit.target
            # The import may have made something else here, which has no such entry.
            with contextlib.suppress(Exception):
                _initialise(edit)
    for how, target, key, value, _ in changes:
        if missing := next((it for it in (target, value) if type(it) is _Missing), None):
            raise RuntimeError(
                f"the client has changed or moved an object that its import made ({missing.path}), "
                "but the import on this node made none: pass the value as an argument"
            )
        if how == "whole":
            value = pickle.loads(value)
        _applied.undo.callback(_write, how, target, key, _read(how, target, key))
        _write(how, target, key, value)
        if how == "contents" and isinstance(target, list):
            _applied.lists.append(target)


def _initialise(edit: Edit) -> None:
    ours = _read(edit.how, edit.target, edit.key)
    if not (type(ours) is type(edit.value) and ours == edit.value) and not _is_local(
        ours, edit.value
    ):
        _write(edit.how, edit.target, edit.key, edit.value)


def _is_local(ours: Any, theirs: Any) -> bool:
    """Whether ours names this process, this machine, or a path that is here while theirs is not."""
    if type(ours) in (int, str) and ours in (os.getpid(), str(os.getpid()), os.uname().nodename):
        return True
    if not all(isinstance(it, str | os.PathLike) and os.path.isabs(it) for it in (ours, theirs)):
        return False
    bundle = _core.installed_bundle()
    if bundle and os.fspath(ours).startswith(bundle.locate("")):
        return True
    return os.path.exists(ours) and not os.path.exists(theirs)


def _read(how: str, target: Any, key: Any) -> Any:
    if how == "whole":
        # A shallow copy of numpy's generators shares their state.
        return (copy.deepcopy if hasattr(target, "_bit_generator") else copy.copy)(target)
    if how == "contents" and isinstance(target, queue.SimpleQueue):
        return queued(target)
    if how == "contents":
        return dict(target) if isinstance(target, dict) else list(target)
    if how == "var":
        return getattr(target, "__dict__", {}).get(key, Unset)
    if how == "item" and isinstance(target, dict):
        return dict.get(target, key, Unset)
    try:
        return getattr(target, key) if how == "field" else target[key]
    except (AttributeError, LookupError, TypeError, ValueError):
        return Unset


def _write(how: str, target: Any, key: Any, value: Any) -> None:
    if how in ("contents", "whole"):
        _fill(target, value)
    elif value is Unset and _read(how, target, key) is Unset:
        pass
    elif how == "field" or (how == "var" and isinstance(target, type)):
        # Past any `__setattr__`, which has had its effect on the client.
        base: Any = type if isinstance(target, type) else object
        base.__delattr__(target, key) if value is Unset else base.__setattr__(target, key, value)
    elif value is Unset:
        del (vars(target) if how == "var" else target)[key]
    else:
        (vars(target) if how == "var" else target)[key] = value


def _fill(target: Any, value: Any) -> None:
    if isinstance(target, OrderedDict) and isinstance(value, list):
        for key in filter(target.__contains__, value):
            target.move_to_end(key)
    elif isinstance(target, dict | set):
        target.clear()
        target.update(value)
    elif isinstance(target, list | deque | bytearray):
        target.clear()
        target.extend(value)
    elif isinstance(target, queue.SimpleQueue):
        while not target.empty():
            target.get()
        for item in value:
            target.put(item)
    elif hasattr(target, "__setitem__") and hasattr(type(target), "__array_interface__"):
        is_writeable, target.flags.writeable = target.flags.writeable, True
        target[...] = value
        target.flags.writeable = is_writeable
    elif _restore_hidden(target, value):
        pass
    elif hasattr(target, "__dict__") and target is not value:
        vars(target).clear()
        vars(target).update(vars(value))
    elif hasattr(target, "__setitem__"):
        target[:] = value


def _restore_hidden(target: Any, copy: Any) -> bool:
    """Gives `target` the hidden state of `copy`. False if it has none."""
    if type(target).__module__.startswith("numpy.random."):
        ours, theirs = (getattr(it, "_bit_generator", it) for it in (target, copy))
        if hasattr(target, "set_state"):
            target.set_state(copy.get_state(legacy=False))
        elif hasattr(ours, "state"):
            ours.state = theirs.state
        return True
    if reader(type(target)) and hasattr(target, "__setstate__"):
        target.__setstate__(copy.__getstate__())
        return True
    return False

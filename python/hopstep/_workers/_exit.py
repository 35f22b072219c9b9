"""What the end of a script would do for a worker's threads, exit handlers and open files."""

import contextlib
import gc
import io
import os
import signal
import sys
import threading
import time
import traceback
from collections.abc import Iterable, Iterator
from types import FrameType, FunctionType, ModuleType
from typing import Any, NoReturn

from hopstep import _context
from hopstep._files import handlers, leaving, tables
from hopstep._modules import _leaving, _restore
from hopstep._pickles import _removals
from hopstep._workers import _importer

# An actor's thread often never ends. Its exit handlers and its successor must not wait for that.
_ACTORS_THREADS_SECONDS = 10
# Freeing one would finalise it again.
_finalised: list[object] = []


def await_threads() -> None:
    began = time.monotonic()
    _await_callbacks()
    # Both waits share one limit, as a node that is stopping must leave time for the exit handlers.
    spent = time.monotonic() - began
    with _limit(_ACTORS_THREADS_SECONDS) if _context.is_actor else contextlib.nullcontext():
        threading._shutdown()  # type: ignore[attr-defined]
    _await_callbacks(spent=spent, is_last=True)


@contextlib.contextmanager
def _limit(seconds: float) -> Iterator[None]:
    def give_up(*_: object) -> NoReturn:
        raise TimeoutError

    before = signal.signal(signal.SIGALRM, give_up)
    with contextlib.suppress(TimeoutError):
        signal.setitimer(signal.ITIMER_REAL, seconds)
        try:
            yield
        finally:
            signal.setitimer(signal.ITIMER_REAL, 0)
    signal.signal(signal.SIGALRM, before or signal.SIG_DFL)


def _await_callbacks(**options: object) -> None:
    if wait := getattr(sys.modules.get("hopstep._futures"), "await_callbacks", None):
        wait(**options)


def clean_up() -> None:
    with contextlib.suppress(Exception):
        handlers.settle()
    with leaving.exiting():
        _removals.pass_over_spared_files()
        tables.trace_all()
        # The tasks' own rows must be written, whatever becomes of the client's.
        with contextlib.suppress(Exception):
            _finalised.extend(_restore.leave())
        leaving.run_handlers()
        _finalise()
        # A thread that still runs must not find its globals gone.
        if threading.active_count() == 1:
            _drop_globals()
    for stream in sys.__stdout__, sys.__stderr__:
        with contextlib.suppress(Exception):
            stream.flush()  # type: ignore[union-attr]


def _is_file(value: object) -> bool:
    return io.IOBase.__base__ in type(value).__mro__


def _finalise() -> None:
    """Calls each `__del__`, a writer's before that of the file that it has yet to finish."""
    # The fork server's objects are frozen, so these are only the ones that tasks have made.
    objects = gc.get_objects()
    kinds = {id(type(it)): type(it) for it in objects}
    finalisers = {key for key, kind in kinds.items() if hasattr(kind, "__del__")}
    in_use = {id(it) for it in _held_last(_of_other_threads()) if not _is_file(it)}
    in_use |= set(map(id, _finalised))
    due = [it for it in objects if id(type(it)) in finalisers and id(it) not in in_use]
    ids = {id(it) for it in due if not gc.is_finalized(it)}
    # Where neither holds the other, the newer goes first, and files go last.
    for value in _held_last(sorted(due, key=lambda it: not _is_file(it))):
        if id(value) in ids:
            with contextlib.suppress(Exception):
                _leaving.finalise(value)
    _finalised.extend(due)


def _of_other_threads() -> list[object]:
    found: list[object] = []
    for thread, top in sys._current_frames().items():
        frame: FrameType | None = top
        while frame and thread != threading.get_ident():
            found += frame.f_locals.values()
            frame = frame.f_back
    return found


def _held_last(roots: Iterable[object]) -> list[Any]:
    """The data that they lead to, each object before those that it holds."""
    seen, done = set(), list[object]()
    stack = [(None, iter(roots))]
    while stack:
        for value in stack[-1][1]:
            is_code = issubclass(type(value), (type, FunctionType, ModuleType, FrameType))
            if gc.is_tracked(value) and not is_code and id(value) not in seen:
                seen.add(id(value))
                stack.append((value, iter(gc.get_referents(value))))  # type: ignore[arg-type]
                break
        else:
            done.append(stack.pop()[0])
    return done[-2::-1]


def _drop_globals() -> None:
    """A native object, such as an HDF5 file, has no `__del__`, and closes as it is freed."""
    for value in gc.get_objects():
        if type(value) is FunctionType and _is_programs(value.__globals__):
            value.__globals__.clear()
        elif type(value) is ModuleType and _is_programs(vars(value)):
            vars(value).clear()
    del value
    gc.collect()


def _is_programs(namespace: dict[str, Any]) -> bool:
    is_shipped = isinstance(namespace.get("__loader__"), _importer._Loader)
    return is_shipped or namespace.get("__name__") == "__main__"


def end_forked_child(error: BaseException) -> NoReturn:
    """As a script ends by this exception. The exit handlers are its parent's, so none runs."""
    code = error.code if isinstance(error, SystemExit) else 1
    if not isinstance(error, SystemExit):
        traceback.print_exception(error)
    elif not isinstance(code, int | None):
        print(code, file=sys.stderr)
    # This closes the files that its functions had open.
    traceback.clear_frames(error.__traceback__)
    for stream in sys.stdout, sys.stderr:
        with contextlib.suppress(Exception):
            stream.flush()
    os._exit(code if isinstance(code, int) else code is not None)

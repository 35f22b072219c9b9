"""A worker does not repeat the program's exit handlers, unless they only close or log.

The client runs them once, with its own data. So a task that leaves data for one raises.
See journal/3362-a-worker-withholds-exit-handlers.md.
"""

import atexit
import contextlib
import functools
import os
import shutil
import sys
import threading
import weakref
from collections.abc import Callable, Iterator
from typing import Any

from hopstep import _context, _core
from hopstep._files import closers, leaving, versions, worker, writers
from hopstep._files.closers import Does
from hopstep._files.reach import Digest, Reach
from hopstep._process import _variables
from hopstep.exceptions import StateError

# Code with one of these finds files that it was not told of.
_LISTING = {"glob", "iglob", "iterdir", "listdir", "rglob", "scandir", "walk"}

_register, _unregister, _finalize = atexit.register, atexit.unregister, weakref.finalize.__init__
_handlers: list["_Handler"] = []


class _Handler:
    def __init__(self, call: functools.partial[Any], function: Any) -> None:
        """`call` is what has been registered, and is changed in place to do otherwise."""
        self.call, self.function = call, function
        self._plain = functools.partial(call.func, *call.args, **call.keywords)
        self._reach = Reach(call.func, call.args, call.keywords)
        frames = writers.running()
        self._place = f"{frames[0].f_code.co_filename}:{frames[0].f_lineno}"
        self._modules = [str(it.f_globals.get("__name__")) for it in frames]
        self._imports = {writers.of_frame(it) for it in frames if writers.is_import(it)}
        home, name = (getattr(function, it, "<>") for it in ("__module__", "__qualname__"))
        is_named = "<" not in str(name) and _core.is_own(getattr(function, "__func__", function))
        # `per_worker` may name it, or all that its module registers.
        self._names = [f"{home}.{name}"] * is_named + [f"{self._modules[0]}.atexit"]
        self.finaliser: weakref.finalize[..., Any] | None = None
        self._does = Does.NOTHING
        self._digest: Digest | None = None
        # It has something to do that the client's will not; or else a task has been refused for it.
        self.is_due = self._is_refused = False
        self._has_changed = False
        self._read()
        self._imports_files: list[str] = []
        # The client's paths take their place later.
        self._own_paths = [it for it in self._reach.paths if versions.is_private(it)]

    def _read(self) -> Digest | None:
        try:
            return self._reach.digest()
        except Exception:
            self.is_due = True
            return None

    def take_note(self) -> None:
        """Of its data as the imports have left it."""
        if self._digest is None:
            self._imports_files = versions.written_by_task()
        self._digest, call = self._read(), self._plain
        try:
            has_arguments = bool(call.args or call.keywords)
            self._does = closers.deeds(call.func, has_arguments, self._reach.functions)
        except Exception:
            self._does = Does.NOTHING

    def has_changed(self) -> bool:
        if self._digest and not self._has_changed and (now := self._read()):
            self._has_changed = now.data != self._digest.data
            self.is_due |= now.doubtful != self._digest.doubtful
        return self._has_changed

    def is_withheld(self) -> bool:
        """An import that comes ahead of its task does not know yet."""
        written, names = worker._written, self._modules + self._names
        is_repeated = not self._imports or not self._imports.isdisjoint(written.unlisted)
        is_live = not self.finaliser or self.finaliser.atexit
        is_held = written.is_strict and all(map(worker.is_held, names))
        return is_repeated and is_live and is_held and not self._reach.has_thread

    def is_watched(self) -> bool:
        return Does.MORE in self._does and self.is_withheld()

    def _is_per_process(self) -> bool:
        return "getpid" in self._reach.names or any(map(versions.has_pid, self._reach.paths))

    def judge(self, has_returned: bool) -> None:
        """As a task ends."""
        written = [it for it in versions.written_by_task() if it not in self._imports_files]
        # The client's own call will not find what is on another machine, or in a worker's folder.
        hidden = (*self._own_paths,) if worker._is_beside_client() else ("/",)
        lists = hidden and not _LISTING.isdisjoint(self._reach.names)
        self.is_due |= bool(lists) or any(it.startswith(hidden) for it in written)
        # It lives as long as its data, so its handler runs if that has changed by its end.
        if _context.is_actor:
            return
        parts = [it for it in written if versions.has_pid(it) and os.path.isfile(it)]
        if not (self.has_changed() or (parts and self._is_per_process())):
            return
        # Its own error matters more, and in a shared process the data may be a neighbour's.
        if not has_returned or threading.current_thread() is not threading.main_thread():
            self.is_due, self._has_changed = True, False
            return self.take_note()
        self._is_refused = True
        raise StateError(
            f"the task has left data for the exit handler that {self._place} registers, and a "
            "worker does not run that, as the client does. Save the data in the task, or return "
            "it. If each worker is meant to run the handler too, call "
            f'hopstep.per_worker("{self._names[0]}")'
        )

    def settle(self) -> None:
        """As the worker ends."""
        if not (self._does & (Does.MORE | Does.REMOVE) and self.is_withheld()):
            return
        has_data = self.has_changed() or self.is_due or self._reach.is_partial
        if Does.MORE not in self._does:
            if not self._has_changed:
                self._replace(self._remove_own)
        elif self._is_refused or not (
            has_data or self._is_per_process() or Does.CLOSE_UNSEEN in self._does
        ):
            self._replace(self._remove_temporary)

    def _replace(self, function: Callable[[], None]) -> None:
        self.call.__setstate__((function, (), {}, None))  # type: ignore[attr-defined]

    def _remove_own(self) -> None:
        with leaving.without_work():
            self._plain()

    def _remove_temporary(self) -> None:
        tempfile = sys.modules.get("tempfile")
        for path in self._own_paths if tempfile and Does.REMOVE in self._does else ():
            if tempfile and os.path.dirname(path) == tempfile.gettempdir():
                with contextlib.suppress(OSError):
                    (shutil.rmtree if os.path.isdir(path) else os.remove)(path)


def _may_be_repeated() -> bool:
    """Whether the program's own code is registering it, in an import or in the client's set-up."""
    caller = next(writers.callers(), None)
    if leaving.is_exiting or not (caller and writers.is_programs(caller.f_code.co_filename)):
        return False
    return worker.is_importing() or bool(_variables.running_set_up(lambda it: it.may_seed))


def _add(function: Any, args: tuple[Any, ...], keywords: dict[str, Any]) -> _Handler:
    _handlers.append(handler := _Handler(functools.partial(function, *args, **keywords), function))
    if not worker.is_importing():
        handler.take_note()
    _core.settle_files_soon()
    return handler


@functools.wraps(_register)  # type: ignore[arg-type]
def _register_handler(function: Any, /, *args: Any, **keywords: Any) -> Any:
    if not (callable(function) and _may_be_repeated()):
        return _register(function, *args, **keywords)
    _register(_add(function, args, keywords).call)
    return function


@functools.wraps(_unregister)
def _unregister_handler(function: Any, /) -> None:
    _unregister(function)
    for it in [it for it in _handlers if not it.finaliser and it.function == function]:
        _unregister(it.call)
        _handlers.remove(it)


@functools.wraps(_finalize)
def _make_finaliser(
    self: Any, owner: object, function: Any, /, *args: Any, **keywords: Any
) -> None:
    _finalize(self, owner, function, *args, **keywords)
    if callable(function) and _may_be_repeated():
        _add(function, args, keywords).finaliser = self


def install() -> None:
    vars(atexit).update(register=_register_handler, unregister=_unregister_handler)
    weakref.finalize.__init__ = _make_finaliser  # type: ignore[method-assign]


@contextlib.contextmanager
def importing() -> Iterator[None]:
    """What an import changes is no task's data."""
    is_outermost = not worker.is_importing()
    for it in _handlers[:] if is_outermost else ():
        it.has_changed()
    try:
        yield
    finally:
        for it in _handlers[:] if is_outermost else ():
            it.take_note()


def end_task(has_returned: bool) -> None:
    for it in filter(_Handler.is_watched, _handlers[:]):
        _core.settle_files_soon()
        it.judge(has_returned)


def settle() -> None:
    """Before the client's values are taken back, which would count as a change."""
    for it in _handlers:
        it.settle()
        if info := vars(weakref.finalize)["_registry"].get(it.finaliser):
            info.func, info.args, info.kwargs = it.call, (), None

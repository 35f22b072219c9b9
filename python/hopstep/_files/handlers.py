"""A worker does not repeat an exit handler of the program's that it can see has nothing to do.

The client runs it once, with its own data. A task that is seen to leave it data raises, and in any
doubt it runs. See journal/3850-a-handler-is-withheld-only-on-evidence.md.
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
from typing import Any, NamedTuple

from hopstep import _context, _core
from hopstep._files import closers, leaving, postgres, versions, worker, writers
from hopstep._files.closers import Does
from hopstep._files.hidden import Hidden, OfLibraries
from hopstep._files.reach import Reach
from hopstep._process import _variables
from hopstep.exceptions import StateError

# Code with one of these finds files that it was not told of.
_LISTING = {"glob", "iglob", "iterdir", "listdir", "rglob", "scandir", "walk"}

_register, _unregister, _finalize = atexit.register, atexit.unregister, weakref.finalize.__init__
_handlers: list["_Handler"] = []


class _Note(NamedTuple):
    """All that a handler can reach, at some time."""

    data: list[object]
    objects: Hidden
    libraries: OfLibraries | None


class _Handler:
    def __init__(self, call: functools.partial[Any], function: Any) -> None:
        """`call` is what has been registered, and is changed in place to do otherwise."""
        self.call, self.function = call, function
        self._plain = functools.partial(call.func, *call.args, **call.keywords)
        self._reach = Reach(call.func, *call.args, *call.keywords.values())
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
        self._note: _Note | None = None
        # It may have work that the client's will not; or else a task has been refused for it.
        self.is_due = self._is_refused = False
        self._has_changed = self._have_libraries_changed = False
        # The imports that have changed what it reaches. Some may be ones that the client never has.
        self._changers: set[int] = set()
        self._look()
        self._imports_files: list[str] = []
        # The client's paths take their place later.
        self._own_paths = [it for it in self._reach.paths if versions.is_private(it)]

    def _look(self) -> _Note | None:
        try:
            found, names = self._reach.read(), self._reach.names
            objects = Hidden(found.doubtful, names)
            self._reach.paths |= objects.paths
            libraries = OfLibraries(found.libraries, names) if found.libraries else None
            return _Note(found.digest, objects, libraries)
        except Exception:
            self.is_due = True
            return None

    def take_note(self, changer: str | None = None) -> None:
        """Of its data as the imports have left it."""
        if not (before := self._note):
            self._imports_files = versions.written_by_task()
        self._note, call = self._look(), self._plain
        states = [(it.data, it.objects.digest) for it in (before, self._note) if it]
        if changer and states[:1] != states[-1:]:
            self._changers.add(writers.key(changer))
        try:
            has_arguments = bool(call.args or call.keywords)
            self._does = closers.deeds(call.func, has_arguments, self._reach.functions)
        except Exception:
            self._does = Does.NOTHING

    def has_changed(self) -> bool:
        """Whether tasks are seen to have left it data."""
        if self._note and not self._has_changed:
            try:
                has_counted = any(held.get(name) for held, name in self._note.objects.zeros)
                self._has_changed = has_counted or self._reach.read().digest != self._note.data
            except Exception:
                self.is_due = True
        return self._has_changed

    def compare(self) -> _Note | None:
        """Notes any change since it took note, and gives what it finds now."""
        if not (before := self._note) or self.has_changed() or not (now := self._look()):
            return None
        self.is_due |= now.objects.digest != before.objects.digest
        if before.libraries and now.libraries:
            self._have_libraries_changed |= now.libraries.digest != before.libraries.digest
        return now

    def is_withheld(self) -> bool:
        """An import that comes ahead of its task does not know yet."""
        written, names = worker._written, self._modules + self._names
        is_repeated = not self._imports or not self._imports.isdisjoint(written.unlisted)
        is_live = not self.finaliser or self.finaliser.atexit
        is_held = written.is_strict and all(map(worker.is_held, names))
        has_thread = self._note and self._note.objects.has_thread
        return is_repeated and is_live and is_held and not has_thread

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
        now = self.compare()
        if Does.MORE not in self._does:
            if not self._has_changed:
                self._replace(self._remove_own)
        elif self._is_refused:
            self._replace(self._remove_temporary)
        elif not now or self._may_have_work(now.objects):
            return
        elif self._have_libraries_changed or now.objects.has_native_code:
            self._replace(self._only_add)
        else:
            if now.libraries and now.libraries.is_partial:
                leaving.report(
                    f"the exit handler that {self._place} registers is left to the client. If "
                    "tasks leave it work within a library, call "
                    f'hopstep.per_worker("{self._names[0]}")'
                )
            self._replace(self._remove_temporary)

    def _may_have_work(self, objects: Hidden) -> bool:
        if self.is_due or objects.is_partial or objects.has_thread or self._reach.has_byway():
            return True
        if self._is_per_process() or Does.CLOSE_UNSEEN in self._does:
            return True
        if not self._changers.issubset(worker._written.unlisted):
            return True
        # The client's own call will not know of these.
        if any(versions.is_private(it) or versions.has_made(it) for it in objects.open_files):
            return True
        try:
            private = filter(versions.is_private, self._reach.paths)
            return any(map(_has_contents, private)) or any(map(postgres.has_rows, objects.servers))
        except Exception:
            return True

    def _replace(self, function: Callable[[], None]) -> None:
        self.call.__setstate__((function, (), {}, None))  # type: ignore[attr-defined]

    def _remove_own(self) -> None:
        with leaving.without_work():
            self._plain()

    def _only_add(self) -> None:
        """A library's own globals are mostly caches, and then all that it has is old rows."""
        is_fenced = _core.is_fenced()
        fence = (
            contextlib.nullcontext() if is_fenced else worker._fencing_handlers(self._modules[0])
        )
        with fence, leaving.only_adding():
            self._plain()

    def _remove_temporary(self) -> None:
        tempfile = sys.modules.get("tempfile")
        for path in self._own_paths if tempfile and Does.REMOVE in self._does else ():
            if tempfile and os.path.dirname(path) == tempfile.gettempdir():
                with contextlib.suppress(OSError):
                    (shutil.rmtree if os.path.isdir(path) else os.remove)(path)


def _has_contents(path: str) -> bool:
    if os.path.isdir(path):
        return any(files for _, _, files in os.walk(path))
    return os.path.isfile(path) and os.path.getsize(path) > 0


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
def importing(name: str) -> Iterator[None]:
    """What an import changes is no task's data."""
    is_outermost = not worker.is_importing()
    for it in _handlers[:] if is_outermost else ():
        it.compare()
    try:
        yield
    finally:
        for it in _handlers[:] if is_outermost else ():
            it.take_note(name)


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

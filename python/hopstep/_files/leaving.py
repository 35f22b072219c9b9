"""A worker's exit handlers and finalisers destroy nothing that another process has written.

The plain program runs them once, with all its data. Each worker runs them with its own old copy.
See journal/1370-a-workers-exit-overwrote-the-clients-file.md.
"""

import contextlib
import functools
import io
import os
import re
import shutil
import threading
from collections.abc import Callable, Iterator
from typing import Any

from hopstep import _core
from hopstep._files import appending, news, versions
from hopstep.exceptions import StateError

_MOST_REMEMBERED = 1024
# The one in `os` may have a wrapper that spares files.
_remove = os.remove
# An empty container, in JSON or a pickle.
_BLANK = re.compile(rb"\s*(\{\}|\[\])?\s*|\x80.[}\]](\x94|q\x00)\.")


class Spared(StateError):
    def __init__(self, path: str) -> None:
        super().__init__(f"another process has written {path}, so a worker's end leaves it alone")


is_exiting = False
# Whether tasks may have left something to save, and whether they have registered a handler.
has_data = has_handlers = True
# The files to which this worker's tasks have appended.
_added_to: set[str] = set()
_left_open: set[str] = set()
_read_again: set[str] = set()
_unsettled: list["_Rewrite"] = []
_this_thread = threading.local()


@contextlib.contextmanager
def exiting() -> Iterator[None]:
    global is_exiting, has_data, has_handlers
    with contextlib.suppress(Exception):
        has_data, has_handlers = news.has_data(), news.has_handlers()
        versions.settle()
        _left_open.update(versions.keep_open_files())
    is_exiting = versions.has_begun()
    try:
        yield
    finally:
        for it in _unsettled[:]:
            it.settle()


@contextlib.contextmanager
def finalising_copy(came_ns: int) -> Iterator[None]:
    """Of an object that came from the client at that time, with what it then knew."""
    outer, _this_thread.came_ns = getattr(_this_thread, "came_ns", None), came_ns
    try:
        yield
    finally:
        _this_thread.came_ns = outer


def is_under_way() -> bool:
    return is_exiting or bool(getattr(_this_thread, "came_ns", None))


def is_anothers(path: str) -> bool:
    came_ns, found = getattr(_this_thread, "came_ns", None), versions.stamp(path)
    if came_ns:
        return bool(found and found[0] >= came_ns and versions.is_recent(path))
    is_unseen = is_exiting and versions.is_unseen(path)
    # It may have waited for a lock on it, and read it only then.
    return is_unseen and not (path in _read_again and path in versions.open_files())


def note_rows(path: str) -> None:
    if len(_added_to) < _MOST_REMEMBERED:
        _added_to.add(path)


def check_removal(path: str, is_clients: bool) -> None:
    """Native code or a subprocess of this worker's may have written one that seems another's."""
    is_stale = not (has_data or has_handlers or path in _left_open)
    if versions.is_recent(path) and (is_clients or is_stale or versions.reader(path)):
        raise Spared(path)


def check_replacement(path: str, source: str) -> None:
    """Under `passing_over` it does the move itself, as another process may get in before that."""
    while is_under_way() and os.path.isfile(source):
        judged = versions.stamp(path)
        if is_anothers(path) and not _may_replace(path, source):
            if not versions.is_recent(source):
                _remove(source)
            raise Spared(path)
        if not getattr(_this_thread, "is_passing_over", False) or path == source:
            return
        if _replace_version(path, source, judged):
            versions.note_write(path, is_whole=True)
            raise Spared(path)


def _replace_version(path: str, source: str, judged: versions.Stamp | None) -> bool:
    """An `OSError` leaves the move to the program's own call."""
    try:
        _core.move_file(source, path, exchange=bool(judged))
    except FileExistsError:
        if not versions.stamp(path):
            raise
        return False
    if judged and versions.stamp(source) != judged:
        _core.move_file(source, path, exchange=True)
        return False
    if judged:
        _remove(source)
    return True


@contextlib.contextmanager
def passing_over(paths: tuple[Any, ...]) -> Iterator[None]:
    """Around a removal or a move, so that the handler goes on if that is not to be made."""
    outer = getattr(_this_thread, "is_passing_over", False)
    _this_thread.is_passing_over = bool(paths) and not any(map(os.path.islink, paths))
    try:
        with contextlib.suppress(Spared):
            yield
    finally:
        _this_thread.is_passing_over = outer


def _may_replace(path: str, ours: str) -> bool:
    """Only if the other process has changed no row. Otherwise ours is kept beside it."""
    if not (has_data or path in _added_to):
        return False
    if max(map(os.path.getsize, (path, ours))) <= versions.LARGEST_COMPARED:
        with io.FileIO(path) as old, io.FileIO(ours) as new:
            theirs, own = old.readall(), new.readall()
        if own == theirs or _BLANK.fullmatch(own) or versions.was_loaded(path, own):
            return False
        # That is a lock's note of its holder.
        if own.strip() == b"%d" % os.getpid():
            return False
        if (
            versions.was_loaded(path, theirs)
            if versions.is_loaded(path)
            else _BLANK.fullmatch(theirs)
        ):
            return True
    folder, name = os.path.split(path)
    shutil.copyfile(ours, aside := _private(f"{folder}/.{name}.{os.getpid()}.unsaved"))
    report(f"{Spared(path)}. What it would have saved is in {aside}")
    return False


def _private(path: str) -> str:
    os.close(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600))
    return path


def report(text: str) -> None:
    """No task is left to raise it, so it goes to the node's log."""
    with contextlib.suppress(OSError):
        os.write(2, f"hopstep: {text}\n".encode(errors="replace"))


def _may_lock() -> bool:
    bundle = _core.installed_bundle()
    return bool(bundle and any(bundle.mentions(it, True) for it in ("fcntl", "portalocker")))


class _Rewrite:
    """A file that is opened with `"w"`. Once another process writes it, ours goes to a scratch."""

    def __init__(self, path: str) -> None:
        self._path = path
        self._is_new, self._is_whole = not os.path.exists(path), True
        # The real one, which may hold a lock, and the scratch file.
        self._descriptors: list[int] = []
        # Our place in the file, and its stamp, after our last change.
        self._left: tuple[int, versions.Stamp | None] = 0, None

    def open(self, file: Any, flags: int) -> int:
        number = os.open(file, flags & ~os.O_TRUNC, 0o666)
        with versions.alone_with(number):
            if not (os.fstat(number).st_size if self._is_new else is_anothers(self._path)):
                os.ftruncate(number, 0)
                versions.note_write(self._path, is_whole=True)
                self._left = 0, versions.stamp(number)
        # A lock must be on the real file, so then that stays until the first write.
        if not self._left[1] and os.fstat(number).st_size and not _may_lock():
            self._divert(number, 0)
        return number

    def _divert(self, number: int, place: int) -> None:
        self._descriptors = [os.dup(number), appending.open_scratch()]
        os.dup2(self._descriptors[1], number, inheritable=False)
        os.lseek(number, place, os.SEEK_SET)
        # Otherwise the other has emptied the file of our start, as if we had come first.
        self._is_whole = not place
        _unsettled.append(self)

    def write(self, raw: io.FileIO, data: Any, /) -> int:
        number, place = raw.fileno(), raw.tell()
        if not self._descriptors:
            with versions.alone_with(number):
                # Writes that pass the file object move its place.
                if place != self._left[0] or versions.stamp(number) == self._left[1]:
                    count = io.FileIO.write(raw, data)
                    self._left = raw.tell(), versions.stamp(number)
                    return count
            self._divert(number, place)
        return io.FileIO.write(raw, data)

    def truncate(self, raw: io.FileIO, size: int | None = None, /) -> int:
        self.write(raw, b"")
        size = io.FileIO.truncate(raw, size)
        self._left = raw.tell(), versions.stamp(raw.fileno())
        return size

    def close(self, raw: io.FileIO) -> None:
        io.FileIO.close(raw)
        vars(raw).pop("close", None)
        if self in _unsettled:
            self.settle()

    def settle(self) -> None:
        _unsettled.remove(self)
        scratch = f"/proc/self/fd/{self._descriptors[1]}"
        _this_thread.is_settling = True
        try:
            with contextlib.suppress(OSError):
                if self._is_whole and _may_replace(self._path, scratch):
                    versions.note_write(self._path, is_whole=True)
                    shutil.copyfile(scratch, self._path)
        finally:
            _this_thread.is_settling = False
            for it in self._descriptors:
                os.close(it)


def note_read(file: Any) -> None:
    """A handler that reads the file again before it saves has the others' rows."""
    if (has_data or has_handlers) and not getattr(_this_thread, "is_settling", False):
        versions.note_seen(path := os.path.realpath(os.fsdecode(file)))
        _read_again.add(path)


def rewrite(plain_open: Callable[..., Any], file: Any, *args: Any, **options: Any) -> Any:
    """For `open` with `"w"`. `None` leaves it to the plain one."""
    path = os.path.realpath(name := os.fsdecode(file))
    if os.path.exists(name) and not os.path.isfile(path):
        return None
    guard = _Rewrite(path)
    opened = plain_open(file, *args, **options | {"opener": guard.open})
    if raw := appending.raw_of(opened):
        for it in guard.write, guard.truncate, guard.close:
            vars(raw)[it.__name__] = functools.partial(it, raw)
    return opened

"""A worker's exit handlers and finalisers destroy nothing that another process has written.

The plain program runs them once, with all its data. Each worker runs them with its own old copy.
Of two versions of a file one gets the place, and the other is kept aside unless it adds nothing.
See journal/1680-a-guess-never-drops-a-version.md.
"""

import atexit
import contextlib
import functools
import io
import os
import re
import shutil
import sys
import threading
import zlib
from collections.abc import Callable, Iterator
from typing import Any

from hopstep import _core
from hopstep._files import appending, news, versions, writers
from hopstep.exceptions import StateError

_MOST_REMEMBERED = 1024
_LARGEST_SEARCHED = 4 << 20
_LONGEST_PID = 16
_WORD = re.compile(rb"[\w.\x80-\xff-]+")
# The one in `os` may have a wrapper that spares files.
_remove = os.remove
# An empty container, in JSON or a pickle.
_BLANK = re.compile(rb"\s*(\{\}|\[\])?\s*|\x80.[}\]](\x94|q\x00)\.")


class Spared(StateError):
    def __init__(self, path: str) -> None:
        super().__init__(f"another process has written {path}, so a worker's end leaves it alone")


is_exiting = may_only_add = False
# Whether tasks have changed their modules' data, or registered a handler.
_has_work = True
# The frame of a handler that reaches no change. The client's own call does all that it could.
_idle: Any = None
# The files to which this worker's tasks have appended.
_added_to: set[str] = set()
_left_open: set[str] = set()
# The folders from which the node has yet to remove something.
_put_off: set[str] = set()
# What handlers have read of the files that this run has written.
_read_again: dict[str, versions.Stamp | None] = {}
_unsettled: list["_Rewrite | _Update"] = []
_this_thread = threading.local()


@contextlib.contextmanager
def exiting() -> Iterator[None]:
    global is_exiting, _has_work
    with contextlib.suppress(Exception):
        _has_work = _core.has_new_data() or news.has_handlers()
        versions.settle()
        _left_open.update(versions.keep_open_files())
    is_exiting = versions.has_begun()
    try:
        yield
    finally:
        for it in _unsettled[:]:
            it.settle()


def run_handlers() -> None:
    ours = sys._getframe()

    def note_handler(frame: Any, event: str, _: object) -> None:
        global _idle
        if event == "call" and frame.f_back is ours and getattr(_this_thread, "is_repeated", False):
            with contextlib.suppress(Exception):
                _idle = None if _core.may_reach_new_data(frame) else frame

    if _has_work and not sys.getprofile():
        sys.setprofile(note_handler)
    atexit._run_exitfuncs()
    sys.setprofile(None)


@contextlib.contextmanager
def repeating_import(fencing: contextlib.AbstractContextManager[None]) -> Iterator[None]:
    """The client has the handlers that this registers too. They run between these, last first."""

    def begin(has_handlers: bool) -> None:
        _this_thread.is_repeated = True
        # With tasks' data, what a refusal dropped might be the only copy.
        if has_handlers and not _has_work:
            stack.enter_context(fencing)

    (stack := contextlib.ExitStack()).callback(setattr, _this_thread, "is_repeated", False)
    atexit.register(stack.close)
    before = atexit._ncallbacks()
    try:
        yield
    finally:
        atexit.register(begin, atexit._ncallbacks() > before)


@contextlib.contextmanager
def without_work() -> Iterator[None]:
    """Round a handler that can reach nothing which tasks have left."""
    global _has_work
    before, _has_work = _has_work, False
    try:
        yield
    finally:
        _has_work = before


@contextlib.contextmanager
def only_adding() -> Iterator[None]:
    """Round one whose own data is old, whatever tasks have done with its database."""
    global may_only_add
    may_only_add = True
    try:
        with without_work():
            yield
    finally:
        may_only_add = False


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


def is_repeating() -> bool:
    """Whether the client has the running handler too."""
    return getattr(_this_thread, "is_repeated", False)


def is_anothers(path: str) -> bool:
    came_ns, found = getattr(_this_thread, "came_ns", None), versions.stamp(path)
    if came_ns:
        return bool(found and found[0] >= came_ns and versions.is_recent(path))
    return is_exiting and versions.is_unseen(path)


def _has_read(path: str) -> bool:
    # It may have waited for a lock on it, and read it only then.
    return path in _read_again and (
        _read_again[path] == versions.stamp(path) or path in versions.open_files()
    )


def _has_written(path: str) -> bool:
    return path in _added_to or versions.has_written(path)


def has_news(path: str) -> bool:
    """Whether a handler is seen to have anything for this file but an old copy."""
    has_work = _has_work and not (_idle and _idle in writers.callers())
    return has_work or path in _added_to or bool(_read_again.keys() - {path})


def may_empty(path: str) -> bool:
    return not is_anothers(path) or (_has_read(path) and has_news(path))


def note_rows(path: str) -> None:
    if len(_added_to) < _MOST_REMEMBERED:
        _added_to.add(path)


def check_removal(path: str, is_clients: bool) -> None:
    """Or a move. Native code or a subprocess may have written one that seems another's."""
    if not versions.is_recent(path):
        return
    if versions.reader(path):
        raise Spared(path)
    # Its rows have gone elsewhere, and would be doubled.
    if _has_read(path) and has_news(path):
        return
    is_left_to_client = getattr(_this_thread, "is_repeated", False) or not has_news(path)
    if is_clients or (is_left_to_client and not (path in _left_open or versions.is_private(path))):
        raise Spared(path)


def check_clean_up(path: str) -> None:
    """Beside a client that may yet read what tasks have made, and will clean up itself."""
    trees = [it.f_locals.get("path") for it in writers.callers() if it.f_code.co_name == "rmtree"]
    is_swept = any(not versions.has_made(os.path.realpath(os.fsdecode(it))) for it in trees if it)
    # The client's handler knows nothing of the names that tasks have noted here.
    if _has_work and not is_swept:
        return
    is_shared = os.path.exists(path) and not (versions.is_private(path) or path in _read_again)
    if is_shared and getattr(_this_thread, "is_repeated", False) and path not in _left_open:
        raise Spared(path)


def put_off_removal(path: str, client: int) -> None:
    """A handler that does nothing but remove a task's file waits for the client's end.

    One that does more may have moved the rows elsewhere, and another would do so again.
    """
    packages = set()
    for frame in writers.callers():
        if frame.f_code.co_filename.startswith(writers.HOPSTEP):
            break
        packages.add(str(frame.f_globals.get("__name__")).partition(".")[0])
    # Only runpy is left where `os.remove` itself is the handler.
    if packages - {"shutil", "pathlib", "runpy"} or path in _read_again:
        return
    is_tasks = os.path.isfile(path) and not (versions.is_scratch(path) or _may_be_lock(path))
    if (is_tasks or path in _put_off) and _core.remove_later(client, path):
        _put_off.add(os.path.dirname(path))
        raise Spared(path)


def _may_be_lock(path: str) -> bool:
    """The next worker would wait for it."""
    is_short = os.path.getsize(path) <= _LONGEST_PID
    return is_short and _contents(path).strip() in (b"", b"%d" % os.getpid())


def check_command(path: str) -> None:
    """It names a file of the client's, whose own handler will run it."""
    if getattr(_this_thread, "is_repeated", False) and not has_news(path) and os.path.getsize(path):
        raise Spared(path)


def check_replacement(path: str, source: str) -> None:
    """Under `passing_over` it does the move itself, as another process may get in before that."""
    while is_under_way() and os.path.isfile(source):
        judged = versions.stamp(path)
        if is_anothers(path) and not _may_replace(
            path, _contents(source), _contents(path), _has_read(path)
        ):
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
    outer = getattr(_this_thread, "is_passing_over", None)
    _this_thread.is_passing_over = bool(paths) and not any(map(os.path.islink, paths))
    try:
        with contextlib.suppress(Spared):
            yield
    finally:
        _this_thread.is_passing_over = outer


def _may_replace(path: str, own: bytes, theirs: bytes, has_read: bool) -> bool:
    """Contents alone show that a version can go. The rest only decides which gets the place."""
    is_old = bool(_BLANK.fullmatch(own)) or versions.was_loaded(path, own)
    # The second is a lock's note of its holder.
    if own == theirs or own.strip() == b"%d" % os.getpid():
        return False
    # A merge may come to an empty queue, or to what the import read.
    is_merge = has_read and (has_news(path) or _has_written(path))
    if is_old and not is_merge:
        return False
    is_merge |= has_read and _has_work
    if has_read and _holds(own, theirs):
        return True
    is_loaded = versions.is_loaded(path)
    is_unchanged = versions.was_loaded(path, theirs) if is_loaded else _BLANK.fullmatch(theirs)
    if (_has_work or has_news(path)) and is_unchanged:
        return True
    if is_merge:
        aside = _keep(theirs, path, "replaced")
        report(f"a worker's end has read and replaced {path}. What it held is in {aside}")
        return True
    aside = _keep(own, path, "unsaved")
    report(f"{Spared(path)}. What it would have saved is in {aside}")
    return False


@contextlib.contextmanager
def _settling() -> Iterator[None]:
    """Our own reads are not the handler's."""
    outer, _this_thread.is_settling = getattr(_this_thread, "is_settling", False), True
    try:
        yield
    finally:
        _this_thread.is_settling = outer


def _contents(path: str) -> bytes:
    with _settling(), io.FileIO(path) as file:
        return file.readall()


def _holds(whole: bytes, part: bytes) -> bool:
    """Whether it has each of the other's words and numbers, in their order."""
    if whole.startswith(part) and not part[-1:].isdigit():
        return True
    words = (it[0] for it in _WORD.finditer(whole))
    return len(whole) <= _LARGEST_SEARCHED and all(it[0] in words for it in _WORD.finditer(part))


def _keep(contents: bytes, path: str, ending: str) -> str:
    folder, name = os.path.split(path)
    # Workers that have only an old copy share one file.
    owner = f"{os.getpid()}-" if has_news(path) else ""
    aside = f"{folder}/.{name}.{owner}{zlib.crc32(contents):08x}.{ending}"
    with os.fdopen(os.open(aside, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
        file.write(contents)
    return aside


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
        # The version that the handler has read.
        self._read = versions.stamp(path) if _has_read(path) else None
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
        path, has_read = self._path, self._read == versions.stamp(self._path)
        try:
            with contextlib.suppress(OSError):
                if self._is_whole and _may_replace(
                    path, _contents(scratch), _contents(path), has_read
                ):
                    versions.note_write(path, is_whole=True)
                    shutil.copyfile(scratch, path)
        finally:
            for it in self._descriptors:
                os.close(it)


class _Update:
    """A file that is opened with `"r+"` or `"a+"`. Only its close shows if it is saved whole.

    It may hold a lock, so it is written in place, and the other's version is put back.
    """

    def __init__(self, path: str, raw: io.FileIO) -> None:
        self._path, self._raw = path, raw
        self._theirs: bytes | None = None
        self._has_read = False
        # How far it has been written from its start, and its stamp after our last change.
        self._reach = 0
        self._left: versions.Stamp | None = None

    def readinto(self, buffer: Any, /) -> int | None:
        self._note_read()
        return io.FileIO.readinto(self._raw, buffer)

    def readall(self) -> bytes:
        return self.read()

    def read(self, size: int = -1, /) -> bytes:
        self._note_read()
        return io.FileIO.read(self._raw, size)

    def _note_read(self) -> None:
        self._has_read = True
        note_read(self._path)

    def write(self, data: Any, /) -> int:
        with self._changing():
            count = io.FileIO.write(self._raw, data)
        if (place := self._raw.tell()) - count <= self._reach:
            self._reach = max(self._reach, place)
        return count

    def truncate(self, size: int | None = None, /) -> int:
        with self._changing():
            return io.FileIO.truncate(self._raw, size)

    @contextlib.contextmanager
    def _changing(self) -> Iterator[None]:
        if not self._left and is_anothers(self._path):
            self._theirs = self._contents()
            _unsettled.append(self)
        yield
        self._left = versions.stamp(self._raw.fileno())

    def _contents(self) -> bytes:
        return os.pread(number := self._raw.fileno(), os.fstat(number).st_size, 0)

    def close(self) -> None:
        if self in _unsettled:
            self.settle()
        io.FileIO.close(self._raw)

    def settle(self) -> None:
        _unsettled.remove(self)
        number, left, theirs = self._raw.fileno(), self._left, self._theirs
        if not (theirs and left and left == versions.stamp(number) and self._reach >= left[1]):
            return
        with contextlib.suppress(OSError):
            own = self._contents()
            if own != theirs and not _may_replace(self._path, own, theirs, self._has_read):
                io.FileIO.truncate(self._raw, 0)
                os.pwrite(number, theirs, 0)


def note_read(file: Any) -> None:
    """To copy a file gives the handler none of its rows."""
    is_copy = any(it.f_code.co_name == "copyfile" for it in writers.callers())
    path = os.path.realpath(os.fsdecode(file))
    is_ours = getattr(_this_thread, "is_settling", False)
    if versions.is_data(path) and versions.is_of_this_run(path) and not (is_copy or is_ours):
        _read_again[path] = versions.stamp(path)


def update(opened: Any) -> Any:
    if raw := appending.raw_of(opened):
        path = os.path.realpath(f"/proc/self/fd/{raw.fileno()}")
        if os.fstat(raw.fileno()).st_size > versions.LARGEST_COMPARED:
            note_read(path)
            return opened
        guard = _Update(path, raw)
        for name in "read", "readall", "readinto", "write", "truncate", "close":
            vars(raw)[name] = getattr(guard, name)
    return opened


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

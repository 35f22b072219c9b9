"""In a worker: what becomes of code that is about to destroy a file of the client's."""

import builtins
import contextlib
import dis
import filecmp
import functools
import gc
import io
import itertools
import marshal
import os
import re
import stat
import threading
import time
import weakref
from collections.abc import Iterator
from pathlib import Path, PurePath
from types import CodeType, FrameType, FunctionType, ModuleType
from typing import Any, Literal, NamedTuple

from hopstep import _context, _core
from hopstep._context import RuntimeContext
from hopstep._files import (
    appending,
    leaving,
    marks,
    news,
    rivals,
    rollovers,
    versions,
    writers,
)
from hopstep._files import folder as starting
from hopstep._process import _variables
from hopstep.exceptions import StateError

_REPEATED = (
    "Do that only in the client, or give tasks another path. To add rows, open the file with "
    '"a". To replace them on purpose, open it with "r+" and call truncate()'
)
_ARCHIVE = "Processes cannot share an archive: open it in a function that only the client calls"
_OFFSETS = 'To write at offsets, make the file in the client, and open it with "r+b"'
_COMMAND = "Run that command only in the client, or give it the file by <, >> or stdin="
_MOST_REMEMBERED = 1024
_MOST_SEARCHED = 100_000
_MAKE_ABSOLUTE = "absolute", "abspath", "cwd", "getcwd", "realpath", "resolve"
_STORES = "STORE_GLOBAL", "STORE_ATTR"


class _StandIn(NamedTuple):
    """A scratch file that the program has in place of the client's."""

    path: str
    raw: io.FileIO
    # Why the import may not leave it open.
    error: StateError | None


class _Repeat(NamedTuple):
    """What a set-up has written in place of the client's file. It must come to the same."""

    path: str
    raw: io.FileIO
    scratch: int | None
    error: StateError
    task: str | None


class _First(NamedTuple):
    """A file that this worker has opened with `"w"`, and the client has not."""

    path: str
    mark: bytes
    code: CodeType
    file: "weakref.ref[Any]"
    task: str | None
    is_log: bool
    rival: rivals.Rival | None
    # An actor keeps files open between its calls as any object may, and needs no set-up for that.
    is_actors: bool


plain_open = io.open
is_ahead_of_task = False
# Whether the job was saved by a release that let imports run any SQL. Nobody can edit its code.
is_older_job = False
_written = writers.Written("", 0, {}, [], [])
_all_writers: set[int] = set()
# The files and temporary folders that this worker has made.
_own: set[str] = set()
# Those that its imports and set-ups have opened to write.
_opened: set[str] = set()
# The empty files of unknown makers that those have removed, and not yet been judged for.
_removed: dict[str, StateError] = {}
_repeats: list[_Repeat] = []
# By path; and those whose tasks have yet to end.
_firsts: dict[str, _First] = {}
_unsettled: list[_First] = []
# By task.
_refusals: dict[str | None, StateError] = {}
_this_thread = threading.local()
# Not that of a process which a task has forked.
_workers_pid = 0


def learn(description: bytes) -> None:
    """Functions come in any order, so nothing is forgotten."""
    global is_older_job
    fields = marshal.loads(description)
    is_older_job = "natively_made" not in writers.Written._fields[: len(fields)]
    spare(writers.Written(*fields))


def spare(new: writers.Written) -> None:
    global _written, _workers_pid
    _workers_pid = os.getpid()
    for path, (inode, known) in _written.files.items():
        new.files[path] = inode, list({*known, *new.files.get(path, (0, []))[1]})
    _written = new._replace(
        unlisted=list({*new.unlisted, *_written.unlisted}),
        imported=list({*new.imported, *_written.imported}),
        natively_made=tuple({*new.natively_made, *_written.natively_made}),
        unfenced=None if new.unfenced is None else (*{*new.unfenced, *(_written.unfenced or ())},),
    )
    _all_writers.update(new.unlisted, *(known for _, known in new.files.values()))
    versions.begin(new.began_ns)
    news.begin()
    rollovers.guard(_is_rolled)
    rollovers.share()
    replace_open()


def replace_open() -> None:
    for holder in builtins, io:
        if holder.open is plain_open:
            holder.open = _core.open  # type: ignore[attr-defined]


def _may_repeat() -> bool:
    """False for an ordinary task, which so is spared the other checks."""
    return any(
        writers.is_import(it) or writers.of_frame(it) in _all_writers for it in writers.running()
    )


def is_clients(file: Any) -> bool:
    is_listed = bool(_written.files) and writers.key(os.path.realpath(file)) in _written.files
    return is_listed or _is_open_in_client(file)


def checks_seeds(path: str = "") -> bool:
    """A file of that name on another machine needs its own."""
    if not (path and _written.checks_seeds):
        return _written.checks_seeds
    inode, found = _written.files.get(writers.key(path), (0, []))[0], versions.stamp(path)
    return bool(found and found[2] == inode) or _is_open_in_client(path)


def _is_open_in_client(file: str) -> bool:
    """For writing. It may have opened it only after the launch."""
    if not (_written.pid and _written.host == os.uname().nodename and os.path.isfile(file)):
        return False
    return bool(_core.is_written_by(_written.pid, os.path.realpath(file)))


def _repeater(path: str) -> Literal["import", "set-up"] | None:
    """What is running, if it may be doing again what the client has done to this file of its."""
    if not (frames := writers.running()):
        return None
    theirs = _writers_of(path, frames)
    imports = [writers.of_frame(it) for it in frames if writers.is_import(it)]
    if theirs.intersection(imports) and hasattr(_this_thread, "stand_ins"):
        return "import"
    if (theirs or _is_open_in_client(path)) and any(_is_set_up(it.f_code) for it in frames):
        return "set-up"
    is_repeated = theirs.intersection(map(writers.of_frame, frames))
    return "set-up" if (theirs and imports) or (is_repeated and _may_run_once(frames[0])) else None


def _writers_of(path: str, frames: list[FrameType]) -> set[int]:
    inode, listed = _written.files.get(writers.key(path), (None, []))
    is_near = _written.host == os.uname().nodename
    unlisted = {*map(writers.of_frame, frames)}.intersection(_written.unlisted if is_near else ())
    if not (listed or unlisted):
        return set()
    try:
        found = os.stat(path)
    except OSError:
        _own.add(path)
        return set()
    if not stat.S_ISREG(found.st_mode):
        return set()
    is_own = not _own.isdisjoint([path, *map(str, PurePath(path).parents)])
    # What has come with an old date during an import, that import's command may have unpacked.
    until_ns = _this_thread.began_ns if is_importing() else 0
    has_come = _written.began_ns <= _core.arrival_ns(path) < until_ns
    is_recent = not is_own and (has_come or found.st_mtime_ns >= _written.began_ns)
    return {*(listed if is_near or found.st_ino == inode else ()), *(unlisted if is_recent else ())}


def _may_run_once(innermost: FrameType) -> bool:
    """False if nothing could have made the client's own call of the task leave this line out."""
    frame: FrameType | None = innermost
    while frame and not frame.f_code.co_filename.startswith(writers.HOPSTEP):
        if _may_skip(frame.f_code, frame.f_lasti):
            return True
        frame = frame.f_back
    return False


@functools.cache
def _may_skip(code: CodeType, offset: int) -> bool:
    # It may append from its second call on.
    if any(type(it) is str and it in ("a", "at", "ab", "a+") for it in code.co_consts):
        return True
    # Or it may choose its mode by what an earlier call has assigned.
    uses = {(it.opname, it.argrepr) for it in dis.get_instructions(code) if it.offset < offset}
    stores = (it for it in dis.get_instructions(code) if it.opname in _STORES)
    if any((it.opname.replace("STORE", "LOAD"), it.argrepr) in uses for it in stores):
        return True
    # From Python 3.12, each arm of `x if test else y` may have a copy of what follows it.
    steps = {it.offset: (it.opcode, it.positions) for it in dis.get_instructions(code)}
    ours = steps[max(it for it in steps if it <= offset)]
    copies = [at for at, it in steps.items() if it == ours]
    for it in dis.get_instructions(code):
        jumps_past = it.opcode in dis.hasjrel and it.opname != "FOR_ITER" and it.argval > copies[-1]
        if it.offset < copies[0] and (jumps_past or it.opname in ("RETURN_VALUE", "RETURN_CONST")):
            return True
    return _is_set_up(code)


@functools.cache
def _is_set_up(code: CodeType) -> bool:
    """Whether it is cached, or tests a global or an attribute that it assigns."""
    steps = [it for it in dis.get_instructions(code) if it.opname != "TO_BOOL"]
    stored = {
        it.argval for it in steps if it.opname in _STORES and not _is_actors_own(code, it, steps)
    }
    for it, then in itertools.pairwise(steps):
        is_tested = it.opname in ("LOAD_GLOBAL", "LOAD_ATTR") and then.opname.startswith("POP_JUMP")
        if is_tested and it.argval in stored:
            return True
    caches = (vars(it) for it in gc.get_objects() if type(it) is type(_may_skip))
    wrapped = [it.get("__wrapped__") for it in caches]
    # One that is fenced is wrapped twice.
    wrapped += [vars(it).get("__wrapped__") for it in wrapped if type(it) is FunctionType]
    is_cached = any(getattr(it, "__code__", None) is code for it in wrapped)
    return is_cached or code.co_name in ("__getattr__", "__missing__")


def _runs_set_up(frame: FrameType) -> bool:
    """An object that only an actor has is in no other process, to have been set up there."""
    if not _is_set_up(code := frame.f_code):
        return False
    if not (_context.is_actor and code.co_argcount and "." in code.co_qualname):
        return True
    steps = [*dis.get_instructions(code)]
    stores = [it for it in steps if it.opname in _STORES]
    if not (stores and all(_is_of_first_argument(code, it, steps) for it in stores)):
        return True
    return _is_in_a_module(frame.f_locals.get(code.co_varnames[0]))


def _is_in_a_module(value: object) -> bool:
    """Below the globals of the program's code that is running. True if those are too many."""
    spaces, seen = [it.f_globals for it in writers.running()], set[int]()
    due = [each for it in spaces for name, each in it.copy().items() if name[-2:] != "__"]
    while due and len(seen) < _MOST_SEARCHED and id(value) not in seen:
        is_code = issubclass(type(it := due.pop()), (type, FunctionType, ModuleType))
        if id(it) not in seen and (not is_code or _core.is_own(it)):
            seen.add(id(it))
            due += filter(gc.is_tracked, _held_by_code(it) if is_code else gc.get_referents(it))
    return bool(due) or id(value) in seen


def _held_by_code(code: object) -> list[object]:
    held = [it for name, it in _core.variables_of(code).copy().items() if name[-2:] != "__"]
    return [*held, code.__closure__, code.__defaults__] if type(code) is FunctionType else held


def _is_actors_own(code: CodeType, store: dis.Instruction, steps: list[dis.Instruction]) -> bool:
    """An attribute of the actor's instance, which is in no other process to have been set up."""
    kinds = _context.actors_class.__mro__ if _context.actors_class else ()
    is_method = code.co_qualname.rpartition(".")[0] in [it.__qualname__ for it in kinds]
    return is_method and _is_of_first_argument(code, store, steps)


def _is_of_first_argument(
    code: CodeType, store: dis.Instruction, steps: list[dis.Instruction]
) -> bool:
    if not (code.co_argcount and store.opname == "STORE_ATTR"):
        return False
    holder = steps[steps.index(store) - 1]
    # From Python 3.13, one instruction may load two variables.
    name = holder.argval[-1] if type(holder.argval) is tuple and holder.argval else holder.argval
    return holder.opname.startswith(("LOAD_FAST", "LOAD_DEREF")) and name == code.co_varnames[0]


def _error(path: str, remedy: str = _REPEATED) -> StateError:
    frame = writers.running()[0]
    place = f"{frame.f_code.co_filename}:{frame.f_lineno}"
    return StateError(
        f"the client has written {path}, and {place} would destroy that, as each worker runs "
        f"imports and set-ups again. {remedy}"
    )


def _real(file: Any, folder: int = -1) -> str:
    start = f"/proc/self/fd/{folder}" if folder >= 0 else ""
    return os.path.realpath(os.path.join(start, os.fsdecode(file)))


def note_read(file: Any) -> None:
    if leaving.is_under_way():
        leaving.note_read(file)
    else:
        versions.note_read(file, is_importing())


def note_if_new(file: Any, is_emptied: bool = False) -> None:
    versions.note_write(path := _real(file), is_emptied)
    _note_opening(path)
    if _may_repeat() and not os.path.exists(file):
        _own.add(path)


def check_database(name: Any) -> None:
    """Before SQLite opens it. SQLAlchemy has made a relative path absolute by then."""
    if not starting.is_elsewhere() or not _is_held_here():
        return
    file, _, options = os.fsdecode(name).removeprefix("file:").partition("?")
    is_read = "mode=ro" in options or "immutable=1" in options
    if file in ("", ":memory:") or "mode=memory" in options or is_read or checks_seeds(file):
        return
    if os.path.isabs(file):
        bundle, relative = _core.installed_bundle(), os.path.relpath(file)
        if relative.startswith("..") or writers.calling_package() != "sqlalchemy":
            return
        # The program may have made it absolute itself, here.
        may_be_made = bundle and any(bundle.mentions(it, True) for it in _MAKE_ABSOLUTE)
        is_likely = (may_be_made and os.sep not in relative) or _is_clients_twin(file)
        if not is_likely and os.path.isabs(_engines_path() or file):
            return
    _refuse_path(f"the database {os.path.relpath(file)} has a relative path")


def _engines_path() -> str | None:
    """As it is in the URL of the engine that is connecting."""
    owners = (
        it.f_locals["self"] for it in writers.callers() if it.f_code.co_name == "raw_connection"
    )
    return next((it.url.database for it in owners), None)


def _check_relative(file: Any) -> None:
    """Before a write. What an import writes and closes is the node's own affair."""
    if not starting.is_elsewhere() or os.path.isabs(file) or not _is_held_here():
        return
    if _is_clients_twin(file := os.fsdecode(file)) and not (is_importing() or checks_seeds(file)):
        _refuse_path(
            f"the client has written {file}, and a task writes to it by that relative path"
        )


def _is_clients_twin(file: str) -> bool:
    return writers.key(starting.clients_path(file)) in _written.files


def _is_held_here() -> bool:
    modules = {it.f_globals.get("__name__") for it in writers.running()}
    # A client that has no module and has written nothing says nothing of its files.
    is_lifted = _written.host and not all(map(is_held, modules))
    return bool(modules) and not (leaving.is_exiting or is_lifted)


def _refuse_path(what: str) -> None:
    (refuse_import if is_importing() else refuse)(error := starting.error(what))
    raise error


def note_touch(file: Any) -> None:
    _note_opening(_real(file))


def _note_opening(path: str) -> None:
    if len(_opened) < _MOST_REMEMBERED and _may_repeat():
        _opened.add(path)
    note_if_private(path)


def note_if_private(file: Any) -> None:
    """The client's import has come first, so what this one's still has to make is its own."""
    if os.path.exists(file):
        return
    is_tasks, path = not (is_importing() or leaving.is_exiting), _real(file)
    is_temporary = is_tasks and writers.calling_package() == "tempfile"
    (versions.note_made if is_tasks and not is_temporary else versions.note_private)(path)
    if is_temporary:
        versions.note_temporary(path)


def check(file: Any) -> None:
    """Before it is emptied in a way that has no stand-in."""
    if not leaving.may_empty(path := _real(file)) and os.path.getsize(path):
        raise leaving.Spared(path)
    if _is_repeat(path) and os.path.getsize(path):
        raise _error(path)
    _note_opening(path)
    versions.note_write(path, is_whole=True)


def check_removal(file: Any, folder: int) -> None:
    _check_departure(path := _real(file, folder))
    _check_socket(path)
    if leaving.is_exiting and _is_on_clients_disk(path):
        leaving.check_clean_up(path)
        is_link = stat.S_ISLNK(os.lstat(file, dir_fd=folder if folder >= 0 else None).st_mode)
        if is_held() and _is_beside_client() and not is_link:
            leaving.put_off_removal(path, _written.pid)


def _check_socket(path: str) -> None:
    """Code that clears the way for its own socket would take the client's callers."""
    if not Path(path).is_socket():
        return
    if is_ahead_of_task and writers.running():
        os._exit(0)
    is_clients = _written.host == os.uname().nodename and versions.is_from_before_worker(path)
    if not is_clients or versions.is_private(path) or not _is_held_now():
        return
    if leaving.is_repeating():
        raise leaving.Spared(path)
    if repeated_import() or _variables.running_set_up(lambda it: it.may_seed):
        error = _error(
            path, "Bind the socket only in the client, or give each process its own path"
        )
        (refuse_import if is_importing() else refuse)(error)
        raise error


def _is_held_now() -> bool:
    return _written.is_strict and all(
        is_held(it.f_globals.get("__name__")) for it in writers.running()
    )


def _is_on_clients_disk(path: str) -> bool:
    if _written.host == os.uname().nodename or not _written.script:
        return _is_beside_client()
    script, stamp = _written.script
    return versions.stamp(script) == stamp and os.stat(script).st_dev == os.stat(path).st_dev


def _is_beside_client() -> bool:
    is_here = _written.host == os.uname().nodename
    return is_here and _core.is_written_by(_written.pid, "/") is not None


def _check_departure(path: str) -> None:
    if leaving.is_under_way():
        # The client's later rows would go with it, even if the earlier ones have been copied.
        if _is_open_in_client(path):
            raise leaving.Spared(path)
        leaving.check_removal(path, is_clients(path))
    if _is_repeat(path):
        # An empty one that this same code makes is a lock, a flag or a test of the folder.
        makers = _written.files.get(writers.key(path), (0, []))[1]
        is_its_own = path in _opened or any(
            writers.of_frame(it) in makers for it in writers.running()
        )
        is_theirs = makers or any(it.f_code.co_name == "rmtree" for it in writers.callers())
        if os.path.getsize(path) or _is_open_in_client(path) or (is_theirs and not is_its_own):
            raise _error(path)
        if not is_its_own:
            _removed[path] = _error(path)
            _core.settle_files_soon()


def _put_back_removed() -> list[StateError]:
    """One that the same code has made again was its own flag."""
    due, errors = {it: _removed.pop(it) for it in [*_removed]}, []
    for path in due.keys() - _opened:
        with contextlib.suppress(OSError):
            os.mknod(path, 0o666)
            errors.append(due[path])
    return errors


def check_tree(folder: Any) -> None:
    """Before `rmtree` has removed any of it."""
    for it in _core.files_below(_real(folder)) if repeated_import() else ():
        if os.path.getsize(it) and not os.path.islink(folder):
            _check_departure(it)


def check_move(file: Any, to: Any, folder: int, to_folder: int) -> None:
    if to_folder < 0:
        _check_relative(to)
    _check_departure(source := _real(file, folder))
    is_shared = os.path.isdir(source) and not (os.path.islink(file) or versions.is_private(source))
    # A handler that publishes its tasks' work may go on to remove what is left behind.
    if is_shared and not (leaving.is_under_way() and leaving.has_news(source)):
        for it in _core.files_below(source) if leaving.is_under_way() or _may_repeat() else ():
            if is_clients(it) or not leaving.is_under_way():
                _check_departure(it)
    note_if_private(path := _real(to, to_folder))
    leaving.check_replacement(path, source)
    if _is_repeat(path) and (_is_open_in_client(path) or not filecmp.cmp(path, source, False)):
        raise _error(path)
    if os.path.isfile(source):
        versions.note_write(path, is_whole=True)


def _is_repeat(path: str) -> bool:
    if leaving.is_under_way() or not (is_ahead_of_task or _may_repeat() or is_clients(path)):
        return False
    if is_ahead_of_task and writers.running() and os.path.isfile(path):
        # Only a task brings word of the client's files. It will get another worker.
        os._exit(0)
    return bool(_repeater(path)) and not rollovers.is_for_a_record()


def _is_rolled(file: str) -> bool:
    """Whether another process has run the code that asks to roll this log over."""
    if repeated_import() and _written.host == os.uname().nodename:
        return True
    runs_once = any(writers.is_import(it) or _is_set_up(it.f_code) for it in writers.running())
    return bool(_repeater(path := _real(file))) or (runs_once and versions.is_recent(path))


def check_command(command: Any, folder: Any) -> None:
    """Nothing shows what a subprocess does, so one that is repeated may not name such a file."""
    starting.leave_if_removed()
    frames = writers.running() if _written.files else []
    is_handlers = leaving.is_exiting and _is_beside_client()
    codes = [it.f_code for it in frames if it.f_code.co_argcount == ("." in it.f_code.co_qualname)]
    if not (is_handlers or any(map(writers.is_import, frames)) or any(map(_is_set_up, codes))):
        return
    parts = list(map(os.fsdecode, command if type(command) is list else [command]))
    words = re.findall(r"""(>>|<)?\s*['"]?([^\s<>|;&=()'"]+)""", " ".join(parts))
    quoted = re.findall(r"""(?<![<>]) ['"](.+?)['"]""", " ".join(parts).replace(" > ", " "))
    rewritten = {it.path for it in getattr(_this_thread, "stand_ins", ())}
    for word in {*parts[1:], *quoted, *(it for spares, it in words if not spares)}:
        path = os.path.realpath(os.path.join(os.fsdecode(folder or ""), word))
        is_listed = path not in rewritten and is_clients(path) and not os.access(path, os.X_OK)
        if is_listed and is_handlers:
            leaving.check_command(path)
        elif is_listed and _repeater(path) and os.path.getsize(path):
            raise _error(path, _COMMAND)


def _open_first(file: Any, mode: str, *args: Any, **options: Any) -> Any:
    """It shows whether another worker's set-up has made the file, and may show that to others."""
    if is_ahead_of_task or not (frames := writers.running()):
        return None
    path, mark = os.path.abspath(os.fsdecode(file)), marks.of(frames[0])
    is_log, is_made = writers.calling_package() == "logging", marks.is_anothers(path, mark)
    if is_made and not is_log and os.path.getsize(path):
        raise marks.error(path)
    may_race = not is_log and "+" not in mode and _runs_set_up(frames[0])
    with rivals.in_turn(path) if may_race else contextlib.nullcontext():
        if may_race and versions.is_recent(_real(path)) and rivals.is_being_written(path):
            options["opener"] = _open_unemptied
        note_if_new(file, is_emptied=not (is_made and is_log))
        opened = plain_open(
            file, mode.replace("w", "a") if is_made and is_log else mode, *args, **options
        )
    if not (raw := appending.raw_of(opened)) or not os.path.isfile(path):
        return opened
    if is_log:
        marks.put(path, mark)
        appending.share(raw, is_at_end=True)
    if len(_firsts) >= _MOST_REMEMBERED:
        _firsts.clear()
    task = RuntimeContext().get_task_id()
    is_second, is_buffered = bool(options.get("opener")), opened is not raw
    # A rival would keep one with no buffer open, after the program has dropped it.
    has_rival = may_race and (is_buffered or is_second)
    rival = rivals.Rival(raw, is_second, is_buffered) if has_rival else None
    is_actors = _context.is_actor and not any(
        writers.is_import(it) or _runs_set_up(it) for it in frames
    )
    code, weak = frames[0].f_code, weakref.ref(opened)
    _firsts[path] = _First(path, mark, code, weak, task, is_log, rival, is_actors)
    _unsettled.append(_firsts[path])
    _core.settle_files_soon()
    return opened


def _note_rows(file: Any) -> None:
    """A set-up may write only a header, and leave the rows to code that appends."""
    if not is_importing():
        leaving.note_rows(_real(file))
    first = _firsts.pop(os.path.abspath(os.fsdecode(file)), None)
    if first and _is_set_up(first.code):
        if marks.is_anothers(first.path, first.mark):
            raise marks.error(first.path)
        marks.put(first.path, first.mark)


def _settle_firsts(has_returned: bool) -> None:
    """A file that outlives its task is a set-up's. An exception's frames may hold any."""
    task, due, _unsettled[:] = RuntimeContext().get_task_id(), _unsettled[:], []
    for first in due:
        if not (raw := appending.raw_of(file := first.file())):
            if first.is_log:
                marks.put(first.path, None)
        elif first.is_actors and not first.is_log:
            continue
        elif first.task not in (task, None):
            _unsettled.append(first)
            _core.settle_files_soon()
        elif first.rival and first.rival.give_up():
            refuse(marks.error(first.path))
        elif first.rival and first.rival.is_second:
            appending.share(raw, is_at_end=True)
        elif has_returned and not first.is_log:
            is_raced = marks.is_anothers(first.path, first.mark)
            marks.put(first.path, first.mark)
            if type(file) is io.TextIOWrapper and not raw.readable():
                appending.share(raw, is_raced)
            if is_raced and file and file.tell():
                refuse(marks.error(first.path))


def open_instead(file: Any, mode: str, *args: Any, **options: Any) -> Any:
    """For `open` with a mode that writes. `None` leaves it to the plain one."""
    if not isinstance(file, str | bytes | os.PathLike) or len(args) > 5 or options.get("opener"):
        return None
    _check_relative(file)
    rollovers.share()
    if "w" in mode and leaving.is_under_way():
        note_if_private(file)
        return leaving.rewrite(plain_open, file, mode, *args, **options)
    if "a" in mode and not ("+" in mode and leaving.is_under_way()):
        _note_rows(file)
    if "w" not in mode:
        note_if_new(file)
    if "+" in mode and leaving.is_under_way():
        return leaving.update(plain_open(file, mode, *args, **options))
    if "w" not in mode and "+" in mode:
        note_read(file)
    if "a" in mode and _core.is_fenced() and _is_librarys_call():
        # A set-up may append to what its fence has not seen opened, and a log is meant to grow.
        log = _core.unfenced(lambda: plain_open(file, mode, *args, **options))
        return _guard_truncation(log, False)
    if not (_may_repeat() or ("w" in mode and is_clients(os.fsdecode(file)))):
        return _open_first(file, mode, *args, **options) if "w" in mode else None
    if "w" not in mode:
        opened = _guard_truncation(plain_open(file, mode, *args, **options), "r" in mode)
        path, raw = os.path.realpath(os.fsdecode(file)), appending.raw_of(opened)
        if raw and "r" in mode and _repeater(path) == "import":
            _core.guard_updates(raw, str(_error(path)), opened is not raw)
        if "a" in mode and writers.calling_package() != "logging":
            _core.write_whole_lines(opened)
        return opened
    if not (repeater := _repeater(path := os.path.realpath(os.fsdecode(file)))):
        return _open_first(file, mode, *args, **options)
    _note_opening(path)
    package, is_empty = writers.calling_package(), not os.path.getsize(path)
    if repeater == "set-up" and package == "logging":
        return _core.unfenced(lambda: plain_open(file, mode.replace("w", "a"), *args, **options))
    # It may be mapped, and so outlive its descriptor.
    if "+" in mode or (repeater == "set-up" and not is_empty and not _will_be_judged()):
        raise _error(path)
    # An empty one has nothing to lose yet, and may be a lock.
    options["opener"] = _open_unemptied if is_empty else appending.open_scratch
    opened = plain_open(file, mode, *args, **options)
    raw = appending.raw_of(opened)
    assert raw
    if repeater == "set-up":
        scratch, task = None if is_empty else os.dup(raw.fileno()), RuntimeContext().get_task_id()
        _repeats.append(_Repeat(path, raw, scratch, _error(path), task))
        _core.settle_files_soon()
        return opened
    is_archive = "b" in mode and _is_librarys_call()
    remedy = _ARCHIVE if is_archive else _OFFSETS if appending.moves_descriptor(raw) else None
    _this_thread.stand_ins.append(_StandIn(path, raw, _error(path, remedy) if remedy else None))
    return opened


def _will_be_judged() -> bool:
    """Whether the end of a task or of a call is to come, and can raise for a scratch file."""
    return os.getpid() == _workers_pid and not _core.is_between_calls()


def _is_librarys_call() -> bool:
    is_librarys = not writers.is_programs(next(writers.callers()).f_code.co_filename)
    return is_librarys and writers.calling_package() not in ("pathlib", "codecs")


def _guard_truncation(opened: Any, is_deliberate: bool) -> Any:
    """No audit event tells of it. With `"r+"` it is the way to replace a file, but in an import."""
    if raw := appending.raw_of(opened):
        vars(raw)["truncate"] = functools.partial(_truncate, weakref.ref(raw), is_deliberate)
    return opened


def _truncate(raw: Any, is_deliberate: bool, size: int | None = None, /) -> int:
    if not is_deliberate or leaving.is_exiting or any(map(writers.is_import, writers.running())):
        check(f"/proc/self/fd/{raw().fileno()}")
    return io.FileIO.truncate(raw(), size)


def _truncate_shared(path: str, truncate: Any, size: int | None = None, /) -> int:
    """Others append to it, and an exit handler may have nothing to put in their rows' place."""
    if not leaving.has_news(path) and leaving.is_anothers(path) and os.path.getsize(path):
        raise leaving.Spared(path)
    return int(truncate(size))


def _open_unemptied(path: str, flags: int) -> int:
    return os.open(path, flags & ~os.O_TRUNC, 0o666)


def stands_for(number: int) -> str | None:
    """The client's file for which an import was given a scratch file with this descriptor."""
    return next((it.path for it in _open_stand_ins() if it.raw.fileno() == number), None)


def _open_stand_ins() -> list[_StandIn]:
    return [it for it in getattr(_this_thread, "stand_ins", ()) if not it.raw.closed]


@contextlib.contextmanager
def importing(name: str) -> Iterator[None]:
    is_outermost = not is_importing()
    _this_thread.is_importing = True
    if is_outermost:
        _this_thread.began_ns = time.time_ns()
        _core.note_native_uses(True)
    is_checked = is_outermost and _written.host == os.uname().nodename
    before = _core.BeforeImport(_written.natively_made if is_checked else ())
    is_repeated = is_outermost and writers.key(name) in _written.unlisted
    mark = leaving.repeating_import if is_repeated else contextlib.nullcontext
    try:
        with news.importing(name, is_outermost), mark(_fencing_handlers(name)), _standing_in(name):
            yield
    finally:
        rollovers.share()
        _core.note_native_uses(False)
        _this_thread.is_importing = not is_outermost
        for error in _put_back_removed() if is_outermost else ():
            refuse_import(error)
        before.check(name)
        # A library may have turned it into an error of its own, or the module have caught it.
        if refusal := vars(_this_thread).pop("refusal", None):
            raise refusal


def is_held(module: str | None = None) -> bool:
    """To the fence, and to the other checks that came with it."""
    lifted = _written.unfenced
    return lifted is not None and not (module and writers.key(module) in lifted)


def _shared_disk() -> int | None:
    script, stamp = _written.script or ("", None)
    return os.stat(script).st_dev if stamp and versions.stamp(script) == stamp else None


def _has_clients_script() -> bool:
    return _written.host == os.uname().nodename or _shared_disk() is not None


def has_fence(module: str) -> bool:
    """Another machine may share any of its disks with the client."""
    return is_held(module) and (_written.is_strict or _has_clients_script())


def new_fence(fenced: object, *own: str, any_disk: bool = True) -> _core.Fence:
    is_whole = _written.host == os.uname().nodename or (any_disk and _written.is_strict)
    disk = None if is_whole else _shared_disk()
    return _core.Fence(_written.began_ns, disk, [*_own, *own, *versions.private_paths()], fenced)


@contextlib.contextmanager
def _fencing_handlers(name: str) -> Iterator[None]:
    fence = new_fence(_written.pid, *versions.own_files(), any_disk=False)
    with fence if is_held(name) and _has_clients_script() else contextlib.nullcontext():
        yield
    if fence.refused:
        leaving.report(f"an exit handler of {name} may not {fence.refused}, as another wrote it")


@contextlib.contextmanager
def fencing(name: str) -> Iterator[None]:
    """Round a module's own code, within `importing`."""
    if not (is_ahead_of_task or (writers.key(name) in _written.unlisted and has_fence(name))):
        yield
        return
    imports = {*_written.unlisted}
    fence = new_fence([key for key, (_, known) in _written.files.items() if imports & {*known}])
    before = {*_opened}
    try:
        with fence:
            yield
            appending.flush_appending(_opened - before)
    finally:
        if is_ahead_of_task and (fence.refused or fence.has_left_out):
            os._exit(0)
        if fence.refused:
            error = StateError(
                f"the client has imported {name}, and a worker's import would {fence.refused}. "
                "Move that to a function which only the client calls, or call "
                f'hopstep.per_worker("{name}") if each worker is meant to do it'
            )
            refuse_import(error)


def is_importing() -> bool:
    return getattr(_this_thread, "is_importing", False)


def repeated_import() -> FrameType | None:
    """The innermost import under way that the client has had too."""
    imports = filter(writers.is_import, writers.running() if is_importing() else ())
    return next((it for it in imports if writers.of_frame(it) in _written.unlisted), None)


@contextlib.contextmanager
def _standing_in(name: str) -> Iterator[None]:
    """The client's import has written the same, such as a header. Tasks' rows are appended."""
    is_new = _written.imported and writers.key(name) not in _written.imported
    if is_new or hasattr(_this_thread, "stand_ins"):
        yield
        return
    _this_thread.stand_ins = []
    try:
        yield
    finally:
        stand_ins = _open_stand_ins()
        del _this_thread.stand_ins
        for file in appending.around(it.raw.fileno() for it in stand_ins):
            file.flush()
            _core.write_whole_lines(file)
        for path, raw, error in stand_ins:
            if error:
                raw.close()
                continue
            with plain_open(path, "ab") as real:
                os.dup2(real.fileno(), raw.fileno(), inheritable=False)
            appending.share(raw, is_at_end=True)
            vars(raw)["truncate"] = functools.partial(_truncate_shared, path, raw.truncate)
    for it in stand_ins:
        if it.error:
            raise it.error


def refuse(error: StateError) -> None:
    """The task raises it as it ends, whatever it has caught."""
    _refusals.setdefault(RuntimeContext().get_task_id(), error)
    _core.settle_files_soon()


def refuse_import(error: StateError) -> None:
    vars(_this_thread).setdefault("refusal", error)


def end_task(has_returned: bool) -> None:
    """An error from `close` could be lost, so a set-up's file is judged here."""
    appending.settle()
    versions.settle()
    _settle_firsts(has_returned)
    due, ours = _repeats[:], {RuntimeContext().get_task_id(), None}
    # Other calls of an actor, or other tasks of a shared worker, may be in the middle of theirs.
    is_alone = not _context.is_actor and threading.current_thread() is threading.main_thread()
    due = [it for it in due if is_alone or it.task in ours]
    for it in due:
        _repeats.remove(it)
    errors = [_refusals.pop(it) for it in ours & {*_refusals}]
    errors += [it.error for it in due if not _is_harmless(it)] + _put_back_removed()
    if _refusals or _repeats:
        _core.settle_files_soon()
    if errors:
        raise errors[0]


def _is_harmless(repeat: _Repeat) -> bool:
    was_closed = repeat.raw.closed
    repeat.raw.close()
    if repeat.scratch is None:
        return was_closed
    try:
        scratch = f"/proc/self/fd/{repeat.scratch}"
        filecmp.clear_cache()
        return (
            was_closed and os.path.exists(repeat.path) and filecmp.cmp(repeat.path, scratch, False)
        )
    finally:
        os.close(repeat.scratch)

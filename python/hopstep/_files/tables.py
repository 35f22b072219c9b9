"""In a worker: what it runs again, and the plain call would not, changes no table.

Each statement is judged as it reaches a driver, so it may be computed, or an ORM's.
"""

import contextlib
import functools
import inspect
import os
import re
import sys
import threading
import weakref
from collections.abc import Callable, Iterator
from types import FrameType
from typing import Any

from hopstep import _core
from hopstep._files import (
    import_threads,
    keys,
    leaving,
    postgres,
    statements,
    versions,
    worker,
    writers,
)
from hopstep._files.rehearsal import Rehearsal
from hopstep._process import _variables
from hopstep.exceptions import StateError

# By library: a module, a class, and its methods that are given a statement or empty a store.
_DRIVERS = {
    "asyncpg": ("asyncpg.connection", "Connection", "execute executemany fetch fetchrow fetchval"),
    "django": ("django.db.backends.utils", "CursorWrapper", "execute executemany"),
    "psycopg": ("psycopg", "Cursor", "execute executemany copy stream"),
    "psycopg.cursor_async": ("psycopg", "AsyncCursor", "execute executemany copy stream"),
    "psycopg2": (
        "psycopg2.extensions",
        "cursor",
        "execute executemany callproc copy_expert copy_from",
    ),
    "pymysql": ("pymysql.cursors", "Cursor", "execute"),
    "redis": ("redis.client", "Redis", "flushall flushdb"),
    "sqlalchemy": ("sqlalchemy", "Connection", "_exec_single_context _exec_insertmany_context"),
}
_OF_KEYS = "redis.client", "redis.asyncio.client"
LIBRARIES = frozenset({"shelve", "sqlite3", *_OF_KEYS, *(it[0] for it in _DRIVERS.values())})
# It stands for a file's path, as nothing here tells one server from another.
_SERVER = "a database on a server"

_MOST_REMEMBERED = 1024
_OURS = " /* hopstep */"
# Another worker's rehearsals keep the lock for longer than the program allows for.
_LOCK_WAIT_MS = 60_000

_wrapped: set[str] = set()
_used_by_tasks: set[str] = set()
# The files and tables in which this worker's imports have rows of their own.
_entered: set[tuple[str, str]] = set()
# Whether the client has run a set-up that tasks may run again.
_has_set_ups = False
# SQLite's connections that are traced only during imports and the exit, as that slows each row.
_traced = weakref.WeakKeyDictionary[Any, "_Tracer"]()
_this_thread = threading.local()


def libraries() -> list[str]:
    """In a client."""
    return [it for it in ("sqlite3", *_DRIVERS) if it in sys.modules]


def guard(used: list[str]) -> None:
    global _has_set_ups
    _has_set_ups = bool(used)
    if used:
        trace_all()


@contextlib.contextmanager
def importing() -> Iterator[None]:
    if getattr(_this_thread, "is_importing", False):
        yield
        return
    _this_thread.is_importing = True
    trace_all()
    try:
        with import_threads.importing():
            yield
    finally:
        _this_thread.is_importing = False
        trace_all(is_on=_has_set_ups or leaving.is_exiting)
        for it in vars(_this_thread).pop("rehearsals", ()):
            it.close()


def trace_all(is_on: bool = True) -> None:
    for it in LIBRARIES & sys.modules.keys():
        wrap(it)
    for tracer in list(_traced.values()):
        tracer.switch(is_on)


def wrap(name: str) -> None:
    """One of the `LIBRARIES`, which has been imported."""
    if name in _wrapped:
        return
    # Its import may have failed or be under way, and another version may have other names.
    with contextlib.suppress(AttributeError, KeyError):
        module = sys.modules[name]
        if name == "shelve":
            _core.guard_shelves(module)
        if name == "sqlite3":
            vars(module)["connect"] = module.dbapi2.connect = _tracing(module)
        if name in _OF_KEYS:
            keys.guard(module, _is_judging_keys, _pass)
        for _, kind, methods in [it for it in _DRIVERS.values() if it[0] == name]:
            cls = getattr(module, kind)
            for it in methods.split():
                _core.replace_method(cls, it, _checking(getattr(cls, it), name))
        _wrapped.add(name)


def _is_importing() -> bool:
    return worker.is_importing() or bool(import_threads.served())


def _is_watching() -> bool:
    return _has_set_ups or leaving.is_exiting or _is_importing()


def _is_held(*frames: FrameType | None) -> bool:
    """To the checks that came with 0.7.0, which `per_worker` lifts for a module."""
    modules = {it.f_globals.get("__name__") for it in (*frames, *writers.running()) if it}
    return all(map(worker.is_held, modules or [None]))


def _is_judging_keys() -> bool:
    _note_use_of_server()
    return _is_watching() and worker.is_held()


def _note_use_of_server() -> None:
    if _SERVER not in _used_by_tasks and not (leaving.is_exiting or _is_importing()):
        _used_by_tasks.add(_SERVER)


def _pass(command: str) -> None:
    if _is_held() and (error := _judge(command)):
        raise error


def _judge(
    text: str,
    rehearsal: Rehearsal | None = None,
    sows: Callable[[], bool] = bool,
    connection: object = None,
) -> StateError | None:
    """It also sees to it that the error is not lost. Only SQLite has a rehearsal."""
    if leaving.is_exiting:
        return _judge_at_exit(text, rehearsal, connection)
    set_up = _variables.running_set_up(lambda it: it.may_seed) if _has_set_ups else None
    served = import_threads.served()
    if not (set_up or served or (worker.is_importing() and not worker.is_older_job)):
        if rehearsal:
            rehearsal.close()
        return None
    if (frame := served and served.repeated()) and not _is_held(frame):
        frame = None
    # The fence sees a SQLite file's views.
    doubtful = list(statements.doubtful(text, rehearsal or connection, rehearsal or not _is_held()))
    # A handler may have to remove the row that this adds for its worker.
    if not rehearsal and statements.is_careful(text):
        _used_by_tasks.add(_SERVER)
    if doubtful and rehearsal and rehearsal.changes_nothing(text, doubtful[0]):
        return None
    if not (due := doubtful or (statements.seeds(text, rehearsal) if rehearsal else [])):
        return None
    is_repeated = (frame := frame or worker.repeated_import()) or set_up
    if not is_repeated or not (doubtful or _is_constant(text)):
        if due[0].startswith("insert"):
            _entered.add((rehearsal.path if rehearsal else _SERVER, statements.table_of(text)))
        return None
    if not (doubtful or sows()):
        return None
    again = f"a worker would run {statements.summary(due[0])} again"
    if frame:
        error = _imports_error(frame, again)
        if served:
            served.refusal = served.refusal or error
        else:
            worker.refuse_import(error)
        return error
    assert set_up
    error = StateError(
        f"the client has run the set-up in {set_up.function}, and {again}. Call "
        f'hopstep.share("{set_up.label}") so that tasks find it done, or '
        f'hopstep.per_worker("{set_up.label}") if each worker is meant to run it. If it holds a '
        "connection, move that step to code which only the client calls"
    )
    worker.refuse(error)
    return error


def _imports_error(frame: FrameType, again: str) -> StateError:
    return StateError(
        f"the client has imported {frame.f_globals['__name__']}, and {again}, at "
        f"{frame.f_code.co_filename}:{frame.f_lineno}. Move that to a function which only the "
        "client calls, or to a worker_process_setup_hook if each worker is meant to run it"
    )


def _connection_problem() -> str | None:
    """An import may have yet to set it as the client's did."""
    return None if _is_importing() or leaving.is_exiting else _core.connection_problem()


def _tried(cursor: Any, text: str, given: object, call: Callable[[], Any]) -> Any:
    """For a call of psycopg's that has passed. `given` are its arguments."""
    frame = worker._written.is_strict and _is_held() and worker.repeated_import()
    problem = _connection_problem()
    trial = (frame or problem) and postgres.trial(
        cursor, text, lambda: not frame or _is_constant(f"{text} {given}")
    )
    if not trial:
        return call()
    try:
        return trial.run(call, _plain_cursor(cursor))
    except postgres.Changes:
        summary = statements.summary(statements.split(text)[0])
    if not frame:
        raise StateError(problem)
    error = _imports_error(frame, f"a worker's {summary} would change what the server has now")
    worker.refuse_import(error)
    raise error


def _plain_cursor(cursor: object) -> Any:
    names = ("psycopg.Cursor", "psycopg2.extensions.cursor")
    return next(it for it in type(cursor).__mro__ if f"{it.__module__}.{it.__name__}" in names)


def _is_constant(text: str) -> bool:
    """A row with a computed value, such as a pid or a time, may be meant for each process."""
    bundle, values = _core.installed_bundle(), re.findall(r"'([^']*)'|(\d[\d.]*)", text)
    return bool(bundle and all(bundle.has_text(it[0] or it[1]) for it in values))


def _judge_at_exit(text: str, rehearsal: Rehearsal | None, connection: object) -> StateError | None:
    """If tasks have left nothing to save, a handler could only put old rows back."""
    path = rehearsal.path if rehearsal else _SERVER
    has_work = not leaving.may_only_add and (leaving.has_news(path) or path in _used_by_tasks)
    if has_work if rehearsal else not (leaving.is_repeating() and _is_held()):
        return None
    for it in statements.doubtful(text, rehearsal or connection, rehearsal):
        is_own = re.match("delete .* where ", it) and (path, statements.table_of(it)) in _entered
        # On a server nearly any worker may have work, which is no reason to empty a table.
        is_tasks = has_work and not statements.empties(it)
        if not (is_own or is_tasks or statements.only_adds(it)):
            error = leaving.Spared(path)
            leaving.report(f"{error}: {statements.summary(it)} is not run")
            return error
    return None


def _statement_of(
    owner: object, method: str, args: tuple[Any, ...], keywords: dict[str, Any]
) -> str | None:
    if method == "copy_from":
        return f'copy "{args[1] if args[1:] else keywords.get("table")}" from stdin'
    if method == "callproc":
        return f"select {args[0] if args else ''}()"
    named = keywords.get("query", keywords.get("sql", keywords.get("statement")))
    return _core.statement_of(owner, method, args or (named,))


def _checking(execute: Callable[..., Any], library: str) -> Callable[..., Any]:
    method, is_async = execute.__name__, inspect.iscoroutinefunction(execute)
    is_new = library.startswith(("psycopg2", "redis")) or is_async or method in ("copy", "stream")
    is_asyncpg = library.startswith("asyncpg")
    may_try = library.startswith("psycopg") and method in ("execute", "executemany", "callproc")

    def passed(self: Any, args: tuple[Any, ...], keywords: dict[str, Any]) -> str | None:
        """The statement, if it had to be judged."""
        _note_use_of_server()
        is_due = worker._written.is_strict if is_asyncpg else worker.checks_seeds() or not is_new
        is_checked = _is_watching() and is_due
        problem = _connection_problem()
        text = _statement_of(self, method, args, keywords) if is_checked or problem else None
        connection = text and (self if is_asyncpg else getattr(self, "connection", None))
        if text and problem and any(statements.doubtful(text, connection)):
            raise StateError(problem)
        if text and is_checked and (error := _judge(text, connection=connection)):
            raise error
        return text

    def checked(self: Any, /, *args: Any, **keywords: Any) -> Any:
        if not (text := passed(self, args, keywords)):
            return execute(self, *args, **keywords)
        call = functools.partial(execute, self, *args, **keywords)
        try:
            return _tried(self, text, (args[1:], keywords), call) if may_try else call()
        except Exception:
            statements.note_failure(text)
            raise

    async def awaited(self: Any, /, *args: Any, **keywords: Any) -> Any:
        text = passed(self, args, keywords)
        try:
            return await execute(self, *args, **keywords)
        except Exception:
            statements.note_failure(text or "")
            raise

    return functools.wraps(execute)(awaited if is_async else checked)


def _tracing(sqlite3: Any) -> Callable[..., Any]:
    connect, plain = sqlite3.connect, sqlite3.Connection

    def set_trace_callback(self: Any, trace_callback: Any) -> None:
        ours = _traced.pop(self, None)
        both = ours and trace_callback and functools.partial(_trace_both, trace_callback, ours)
        plain.set_trace_callback(self, both or ours or trace_callback)

    def backup(self: Any, target: Any, **options: Any) -> None:
        tracer = _traced.get(target) if type(target).__weakrefoffset__ else None
        if tracer and tracer.main and _is_watching():
            if worker.repeated_import() and not options and _is_same(self, target):
                return
            if error := _judge("backup()", tracer.main):
                raise error
        plain.backup(self, target, **options)

    def create_function(self: Any, name: str, narg: int, func: Any, **options: Any) -> None:
        plain.create_function(self, name, narg, func, **options)
        if (tracer := _traced.get(self)) and tracer.main and _is_importing():
            tracer.main.functions[name] = narg, func

    # The plain class has no weak references, and a cycle would keep a connection's locks.
    body = {it.__name__: it for it in (set_trace_callback, backup, create_function)}
    referable = type("Connection", (plain,), {"__module__": "sqlite3", **body})

    @functools.wraps(connect)
    def traced(database: Any, *args: Any, **keywords: Any) -> Any:
        path = _path_of(os.fsdecode(database))
        if leaving.is_exiting and os.path.realpath(path) in _used_by_tasks:
            leaving.note_read(path)
        is_tasks = not (leaving.is_exiting or _is_importing())
        if is_tasks and len(_used_by_tasks) < _MOST_REMEMBERED:
            _used_by_tasks.add(os.path.realpath(path))
        path, is_shared = os.path.realpath(path), _is_watching() and _is_shared(path)
        if len(args) > 4 or not (is_shared or (_is_watching() and _may_reach_others())):
            return connect(database, *args, **keywords)
        if keywords.get("factory", plain) is plain:
            keywords["factory"] = referable
        connection = connect(database, *args, **keywords)
        _traced[connection] = _Tracer(connection, Rehearsal(path) if is_shared else None)
        _traced[connection].switch(_is_watching())
        return connection

    return traced


def _trace_both(programs: Callable[[str], object], ours: "_Tracer", statement: str) -> None:
    try:
        if _OURS not in statement:
            programs(statement)
    finally:
        ours(statement)


def _path_of(name: str) -> str:
    if not name.startswith("file:"):
        return name
    from urllib.parse import unquote, urlsplit

    return unquote(urlsplit(name).path, errors="surrogateescape")


def _is_same(one: Any, other: Any) -> bool:
    """But for the header, which counts changes."""
    with contextlib.suppress(one.Error):
        return bool(one.serialize()[100:] == other.serialize()[100:])
    return False


def _is_shared(path: str) -> bool:
    return worker.is_clients(path) or versions.is_recent(os.path.realpath(path))


@functools.cache
def _may_reach_others() -> bool:
    bundle = _core.installed_bundle()
    return bool(bundle and any(bundle.mentions(it, True) for it in ("ATTACH", "backup")))


class _Tracer:
    """It cannot raise, so the import or the task does as it ends."""

    def __init__(self, connection: Any, main: Rehearsal | None) -> None:
        self._connection, self.main = weakref.ref(connection), main
        self._is_clients = functools.cache(worker.checks_seeds)
        # The latest statement if it was a careful insert, and the count of changes before it.
        self._seed: tuple[str, int] | None = None
        # By path, once it has attached any. `None` for one that is this worker's own.
        self._attached: dict[str, Rehearsal | None] | None = None

    def switch(self, is_on: bool) -> None:
        sqlite3, is_on = sys.modules["_sqlite3"], is_on and bool(self.main or _may_reach_others())
        # It may be gone, closed, or another thread's.
        with contextlib.suppress(sqlite3.Error, TypeError):
            sqlite3.Connection.set_trace_callback(self._connection(), self if is_on else None)

    def __call__(self, statement: str) -> None:
        connection: Any = self._connection()
        seed, self._seed = self._seed, None
        if seed and seed[1] != connection.total_changes and self._is_refused(seed[0], True):
            connection.rollback()
            connection.interrupt()
        # Until its commit, what it has done can be undone. That spares each row a trial.
        elif connection.in_transaction and _is_importing() and statements.is_careful(statement):
            self._seed = statement, connection.total_changes
        elif self._is_refused(statement, False):
            connection.interrupt()

    def _is_refused(self, text: str, has_added: bool) -> bool:
        connection: Any = self._connection()
        name, rehearsal, statement = self._of_table(text)
        if not rehearsal:
            return False
        lock = functools.partial(_lock, self._connection, name)
        rehearsal.follow(statement, connection.in_transaction, lock)
        if worker.is_importing():
            vars(_this_thread).setdefault("rehearsals", set()).add(rehearsal)

        def sows() -> bool:
            # A statement's text has only so many digits of a float.
            is_exact = has_added or not re.search(r"\d\.\d", text)
            is_checked = is_exact and self._is_clients(rehearsal.path)
            return is_checked and (has_added or _core.sows(connection, _OURS, text, lock))

        return bool(_judge(statement, rehearsal, sows))

    def _of_table(self, text: str) -> tuple[str, Rehearsal | None, str]:
        if named := re.match(r"(?i)\s*attach\b[^']*'([^']*)", text):
            self._attached = self._attached or {}
            worker.note_if_new(named[1])
            if not (leaving.is_exiting or _is_importing()):
                _used_by_tasks.add(os.path.realpath(named[1]))
        table = self._attached is not None and statements.table_of(text)
        name, path = (table and _core.database_of(self._connection(), table)) or ("main", "")
        if name == "main" or self._attached is None:
            return name, self.main, text
        if path not in self._attached:
            self._attached[path] = Rehearsal(os.path.realpath(path)) if _is_shared(path) else None
        text = re.sub(rf'(?i)"?\b{re.escape(name)}"?\.', "", text, count=1)
        return name, self._attached[path], text


def _lock(connection: Callable[[], Any], database: str) -> None:
    """Within a statement that writes, the lock lasts as long as that one's would."""
    cursor = sys.modules["_sqlite3"].Cursor(connection())
    [(wait_ms,)] = cursor.execute(f"pragma busy_timeout{_OURS}")
    cursor.execute(f"pragma busy_timeout = {max(wait_ms, _LOCK_WAIT_MS)}{_OURS}").fetchall()
    try:
        # It is a write that changes no row.
        cursor.execute(f'pragma "{database}".incremental_vacuum(1){_OURS}').fetchall()
    finally:
        cursor.execute(f"pragma busy_timeout = {wait_ms}{_OURS}").fetchall()

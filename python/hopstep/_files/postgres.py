"""Has PostgreSQL itself show whether a repeated import's statement changes anything.

A seed, a replaced view and a function's call are harmless only if the server is as they left it.
So each runs within a savepoint. See journal/3367-the-server-judges-an-imports-statement.md.
"""

import contextlib
import functools
import inspect
import re
from collections.abc import Callable
from typing import Any

from hopstep._files import statements

_IDLE, _IN_TRANSACTION = 0, 2
_IS_READ_ONLY, _IS_NESTED = "25006", "25001"
# Each gives what it is about, by number, and takes no lock. What is built in is below 16384.
_VIEWS = """select ev_class::int8,
    md5(case when {} then pg_get_viewdef(ev_class) else ev_action::text end)
    from pg_rewrite join pg_class c on c.oid = ev_class
    where relkind = 'v' and c.oid >= 16384 and relpersistence <> 't'"""
_TRIGGERS = """select tgrelid::int8, md5(concat_ws(' ', tgname, tgfoid, tgtype, tgattr, tgargs,
    regexp_replace(tgqual::text, ':location -?[0-9]+', '', 'g')))
    from pg_trigger join pg_class c on c.oid = tgrelid
    where not tgisinternal and relpersistence <> 't'"""
_FUNCTIONS = """select 0, md5(oid || prosrc) from pg_proc
    where oid >= 16384 and pronamespace::regnamespace::text not like 'pg_temp%'"""
# TRUNCATE gives a table a new file.
_TABLES = """select oid::int8, concat_ws(' ', relname, relfilenode, relnatts) from pg_class
    where oid >= 16384 and relpersistence <> 't'"""
# Within a transaction, the server goes on counting its own writes and reports nothing.
_COUNTS = """select {}, sum({})::text from pg_stat_xact_user_tables
    where schemaname not like 'pg_temp%'"""
_WRITTEN = "n_tup_ins + n_tup_upd + n_tup_del"
_ROWS, _WRITES = _COUNTS.format(-1, "n_tup_ins"), _COUNTS.format(-1, _WRITTEN)
_EVERYTHING = _VIEWS.format("false"), _TRIGGERS, _FUNCTIONS, _TABLES, _WRITES
# Other sessions change the catalogue too. This one can only have changed what it has locked.
_OURS = f"""select -1 union all select relation::int8 from pg_locks
        where pid = pg_backend_pid() and mode in ('AccessExclusiveLock', 'ShareRowExclusiveLock')
    union all select 0 from pg_stat_xact_sys_tables where relname = 'pg_proc' and {_WRITTEN} > 0"""
# These may find their work done. The server's message names the command, in any language.
_MAY_DO_NOTHING = re.compile(r"\b(?:CREATE|ALTER TABLE|INSERT|SELECT FOR)\b")


class Changes(Exception):
    """The statement has been undone."""


def can_ask(connection: Any) -> bool:
    """Whether it is a connection to PostgreSQL that can take a statement of ours."""
    status = getattr(getattr(connection, "info", None), "transaction_status", None)
    if status not in (_IDLE, _IN_TRANSACTION) or getattr(connection, "_pipeline", None):
        return False
    is_async = getattr(connection, "async_", 0) or inspect.iscoroutinefunction(connection.commit)
    # Redshift, which has no savepoints, gives its version as 8.
    return not is_async and connection.info.server_version >= 1e5


def has_rows(connection: Any) -> bool:
    """In a temporary table, or in its open transaction."""
    is_idle = connection.info.transaction_status == _IDLE
    with contextlib.closing(connection.cursor()) as cursor:
        ask = functools.partial(inspect.unwrap(type(cursor).execute), cursor)
        if not is_idle:
            ask("savepoint hopstep")
        try:
            ask("select 1 where pg_my_temp_schema() <> 0 or txid_current_if_assigned() > 0")
            return cursor.fetchone() is not None
        finally:
            connection.rollback() if is_idle else ask("rollback to hopstep; release hopstep")


def trial(cursor: Any, text: str, is_constant: Callable[[], bool]) -> "Trial | None":
    """`None` if it needs none, or the connection can take no statement of ours."""
    connection, parts = cursor.connection, statements.split(text)
    if getattr(cursor, "name", None) or not can_ask(connection):
        return None
    if any(re.match(r"(?:begin|start|commit|end|rollback|vacuum|set)\b", it) for it in parts):
        return None
    sows = bool(statements.seeds(text, connection)) and is_constant()
    replaces = any(it.startswith("create or replace") for it in parts)
    only_calls = all(
        re.match(r"select\b.*\w ?\((?!.*\bfor (?:update|share|no|key)\b)", it) for it in parts
    )
    if sows or replaces:
        # A view's stored form changes with its tables' columns, and its text needs locks on those.
        names = re.findall(r"\bview (?:\w+\.)*(\w+)", " ".join(parts))
        is_named = f"regexp_replace(lower(relname), '\\W', '_', 'g') = any('{{{','.join(names)}}}')"
        definitions = _VIEWS.format(is_named), _TRIGGERS, _FUNCTIONS
        return Trial(connection, definitions * replaces + (_ROWS,) * sows)
    if not (parts and only_calls):
        return None
    # It would find our own setting.
    reads_settings = any(re.search(r"\b(?:current_setting|pg_settings)\b", it) for it in parts)
    return Trial(connection, _EVERYTHING if reads_settings else ())


class Trial:
    def __init__(self, connection: Any, questions: tuple[str, ...]) -> None:
        """With no `questions` it runs read-only, which also guards what no rollback undoes."""
        self._connection, self._questions = connection, questions
        self._is_alone = connection.autocommit and connection.info.transaction_status == _IDLE

    def run(self, call: Callable[[], Any], kind: Any) -> Any:
        """`kind` is the driver's own class of cursors."""

        def ask(text: str) -> set[Any]:
            with contextlib.closing(kind(self._connection)) as cursor:
                inspect.unwrap(kind.execute)(cursor, text)
                if hasattr(cursor, "pgresult"):
                    # The connection may make its rows in another form.
                    cursor.row_factory = lambda _: tuple
                return set(cursor.fetchall() if cursor.description else ())

        def look() -> set[Any]:
            return ask(" union all ".join(self._questions)) if self._questions else set()

        undo = "rollback" if self._is_alone else "rollback to hopstep"
        try:
            ask("begin" if self._is_alone else "savepoint hopstep")
            before = look()
            if self._questions:
                # Two workers that each kept a lock on a view could not both replace it.
                ask("rollback; begin" if self._is_alone else undo)
            else:
                ask("set local transaction_read_only = on")
        except self._connection.Error:
            # Other servers speak PostgreSQL's protocol, and lack some of this.
            with contextlib.suppress(self._connection.Error):
                ask(undo)
            return call()
        try:
            result = call()
        except Exception as error:
            code = getattr(error, "sqlstate", getattr(error, "pgcode", None))
            if code == _IS_NESTED:
                # Such as `pg_export_snapshot()`, which no savepoint can hold.
                ask(undo if self._is_alone else f"{undo}; release hopstep")
                return call()
            writes = code == _IS_READ_ONLY
            # Any other error leaves the program's transaction as it would have.
            if (writes or self._is_alone) and not self._connection.closed:
                ask(undo)
            if self._questions or not writes:
                raise
            if not _MAY_DO_NOTHING.search(str(error).partition("\n")[0]):
                raise Changes from None
            return Trial(self._connection, _EVERYTHING).run(call, kind)
        changed = {it[:1] for it in look() ^ before}
        if changed and not changed.isdisjoint(ask(_OURS)):
            ask(undo)
            raise Changes
        ask("commit" if self._is_alone else "release hopstep")
        return result

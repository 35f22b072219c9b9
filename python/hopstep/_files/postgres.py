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
_IS_READ_ONLY = "25006"
# What is not built in has a number from 16384.
_DEFINITIONS = """select md5(string_agg(it, '' order by it)) from (
    select pg_get_viewdef(oid) from pg_class
        where relkind = 'v' and oid >= 16384 and relpersistence <> 't'
    union all select oid || prosrc from pg_proc
        where oid >= 16384 and pronamespace::regnamespace::text not like 'pg_temp%'
    union all select pg_get_triggerdef(t.oid) from pg_trigger t join pg_class c on c.oid = tgrelid
        where not tgisinternal and relpersistence <> 't') found (it)"""
# TRUNCATE gives a table a new file.
_TABLES = """select md5(string_agg(concat_ws(' ', oid, relname, relfilenode, relnatts), ' '
    order by oid)) from pg_class where oid >= 16384 and relpersistence <> 't'"""
# Within a transaction, the server goes on counting and reports nothing.
_COUNTS = "select sum({}) from pg_stat_xact_user_tables where schemaname not like 'pg_temp%'"
_ROWS, _WRITES = _COUNTS.format("n_tup_ins"), _COUNTS.format("n_tup_ins + n_tup_upd + n_tup_del")
_EVERYTHING = _DEFINITIONS, _TABLES, _WRITES
# These may find their work done. The server's message names the command, in any language.
_MAY_DO_NOTHING = re.compile(r"\b(?:CREATE|ALTER TABLE|INSERT)\b")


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
        return Trial(connection, (_DEFINITIONS,) * replaces + (_ROWS,) * sows)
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

        def ask(text: str) -> object:
            with contextlib.closing(kind(self._connection)) as cursor:
                inspect.unwrap(kind.execute)(cursor, text)
                return cursor.description and repr(cursor.fetchone())

        def look() -> object:
            return [ask(it) for it in self._questions]

        undo = "rollback" if self._is_alone else "rollback to hopstep"
        try:
            ask("begin" if self._is_alone else "savepoint hopstep")
            before = look()
            if not self._questions:
                ask("set local transaction_read_only = on")
        except self._connection.Error:
            # Other servers speak PostgreSQL's protocol, and lack some of this.
            with contextlib.suppress(self._connection.Error):
                ask(undo)
            return call()
        try:
            result = call()
        except Exception as error:
            writes = getattr(error, "sqlstate", getattr(error, "pgcode", None)) == _IS_READ_ONLY
            # Any other error leaves the program's transaction as it would have.
            if (writes or self._is_alone) and not self._connection.closed:
                ask(undo)
            if self._questions or not writes:
                raise
            if not _MAY_DO_NOTHING.search(str(error).partition("\n")[0]):
                raise Changes from None
            return Trial(self._connection, _EVERYTHING).run(call, kind)
        if look() != before:
            ask(undo)
            raise Changes
        ask("commit" if self._is_alone else "release hopstep")
        return result

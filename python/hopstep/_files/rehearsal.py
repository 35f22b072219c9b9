"""Tries statements on a copy of a SQLite database, to see whether they would change any row."""

import contextlib
import os
import re
import sys
import time
from collections import Counter
from collections.abc import Callable
from typing import Any

_LARGEST = 64 << 20
# The program's own commits look like another's, so for seeds a copy serves so many times its cost.
_KEPT_FOR = 4
_OF_ROWS = re.compile(r"(?:insert|replace|update|delete|with|drop table if exists)\b")
_SIDES = {"insert": ["new"], "delete": ["old"], "update": ["old", "new"]}


def _quoted(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


class Rehearsal:
    def __init__(self, path: str) -> None:
        self.path, self._sqlite3 = path, sys.modules["_sqlite3"]
        self._real: Any = None
        self._copy: Any = None
        self._version: object = None
        self._due = 0.0
        # What the program has given `create_function`.
        self.functions: dict[str, tuple[Any, ...]] = {}
        # The program's transaction has the lock, so nobody else can write, and we may not read.
        self._is_locked = False
        self._lock: Callable[[], object] = bool
        self._balance = Counter[tuple[object, ...]]()

    def follow(self, text: str, is_in_transaction: bool, lock: Callable[[], object]) -> None:
        """Before each of the program's statements. `lock` takes the write lock on its behalf."""
        self._lock = lock
        self._is_locked &= is_in_transaction
        if text[:32].lower().replace(";", " ").split()[:2] == ["begin", "exclusive"]:
            self._lock = bool
            self.changes_nothing("select 1", "with")

    def changes_nothing(self, text: str, statement: str) -> bool:
        """False if that cannot be shown."""
        if not _OF_ROWS.match(statement):
            return False
        with contextlib.suppress(self._sqlite3.Error, OSError):
            is_fresh = statement.startswith(("insert", "replace")) and time.monotonic() < self._due
            if not self._is_locked:
                self._lock()
            if not (self._is_locked or is_fresh):
                if os.path.getsize(self.path) > _LARGEST:
                    return False
                self._renew()
            self._is_locked = True
            return self._try(text)
        return False

    def _try(self, text: str) -> bool:
        self._balance.clear()
        for name, rest in self.functions.items():
            self._copy.create_function(name, *rest)
        before, schema = self._copy.total_changes, self._schema()
        self._copy.execute("begin")
        try:
            self._copy.execute(text).fetchall()
            # A virtual table has no triggers.
            is_seen = bool(self._balance) or self._copy.total_changes == before
            return is_seen and not any(self._balance.values()) and self._schema() == schema
        # The real one will refuse it too, but it may not enforce foreign keys.
        except self._sqlite3.IntegrityError as error:
            return "FOREIGN KEY" not in str(error) and self._copy.total_changes == before
        finally:
            self._copy.rollback()

    def _schema(self) -> object:
        return self._copy.execute("pragma schema_version").fetchall()

    def _renew(self) -> None:
        self._real = self._real or self._connect(self.path)
        self._real.execute("begin")
        try:
            # It takes the lock, for which a backup would wait for ever.
            query = "select name from sqlite_master where type = 'table' and rootpage"
            tables = [it for (it,) in self._real.execute(query) if not it.startswith("sqlite_")]
            if (version := self._real.execute("pragma data_version").fetchall()) != self._version:
                self._copy = self._copy or self._connect(":memory:")
                began = time.thread_time()
                self._real.backup(self._copy)
                self._due = time.monotonic() + _KEPT_FOR * (time.thread_time() - began)
                self._count_rows(tables)
                self._version = version
        finally:
            self._real.rollback()

    def _connect(self, path: str) -> Any:
        return self._sqlite3.Connection(path, isolation_level=None, check_same_thread=False)

    def _count_rows(self, tables: list[str]) -> None:
        self._copy.create_function("hopstep_count", -1, self._count)
        # Only so does a row that is replaced count as deleted.
        self._copy.executescript("pragma recursive_triggers = on; pragma foreign_keys = on")
        for at, table in enumerate(map(_quoted, tables)):
            names = [_quoted(it[1]) for it in self._copy.execute(f"pragma table_info({table})")]
            for verb, sides in _SIDES.items():
                rows = [f"'{it}', {at}, " + ", ".join(f"{it}.{n}" for n in names) for it in sides]
                body = "".join(f"select hopstep_count({it});" for it in rows)
                self._copy.execute(
                    f"create trigger hopstep_{verb}_{at} after {verb} on {table} begin {body} end"
                )

    def _count(self, side: str, *row: object) -> None:
        # A statement's text has only so many digits of its parameters.
        row = tuple(float(f"{it:.15g}") if type(it) is float else it for it in row)
        self._balance[row] += 1 if side == "new" else -1

    def close(self) -> None:
        for it in filter(None, (self._real, self._copy)):
            it.close()
        self._real = self._copy = self._version = None
        self._due, self._is_locked = 0.0, False

    __del__ = close

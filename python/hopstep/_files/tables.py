"""In a worker: a set-up that the client has run does not seed or empty a table again.

Each statement is judged as it reaches a driver, so it may be computed, or an ORM's.
"""

import contextlib
import functools
import importlib
import os
import re
import sys
import weakref
from collections.abc import Callable
from typing import Any

from hopstep._files import worker
from hopstep._process import _variables
from hopstep.exceptions import StateError

# By library: a module, a class, and its methods that are given a statement.
_DRIVERS = {
    "django": ("django.db.backends.utils", "CursorWrapper", "execute executemany"),
    "psycopg": ("psycopg", "Cursor", "execute executemany"),
    "pymysql": ("pymysql.cursors", "Cursor", "execute"),
    "sqlalchemy": ("sqlalchemy", "Connection", "_exec_single_context _exec_insertmany_context"),
}
_TABLE = r"\s+(?:if\s+exists\s+)?([^\s(;]+)"
_CHANGE = re.compile(
    rf"(?im)(?:^|;)\s*(insert\s+into|delete\s+from|drop\s+table|truncate(?:\s+table)?){_TABLE}([^;]*)"
)
_CAREFUL = re.compile(r"(?i)not\s+exists|on\s+conflict|on\s+duplicate")
_NEW = re.compile(rf"(?i)create\s+(?:temp\w*\s+table(?:\s+if\s+not\s+exists)?|table){_TABLE}")

# The tables that this worker's set-ups have made.
_own: set[str] = set()


def libraries() -> list[str]:
    """In a client."""
    return [it for it in ("sqlite3", *_DRIVERS) if it in sys.modules]


def guard(used: list[str]) -> None:
    for library in used:
        # The node may lack it, or have a version with other names.
        with contextlib.suppress(AttributeError, ImportError):
            if library == "sqlite3":
                sqlite3 = importlib.import_module(library)
                vars(sqlite3)["connect"] = sqlite3.dbapi2.connect = _tracing(sqlite3)
                continue
            module, name, methods = _DRIVERS[library]
            cls = getattr(importlib.import_module(module), name)
            for it in methods.split():
                setattr(cls, it, _checking(getattr(cls, it)))


def _judge(statements: str) -> StateError | None:
    changes, new = _CHANGE.findall(statements), _NEW.findall(statements)
    if not (changes or new) or not (set_up := _variables.running_set_up(lambda it: it.may_seed)):
        return None
    _own.update(new)
    for verb, table, rest in changes:
        if table not in _own and not (verb[0] in "iI" and _CAREFUL.search(rest)):
            return StateError(
                f"the client has run the set-up in {set_up.function}, and a worker would run "
                f'{verb} {table} again. Call hopstep.share("{set_up.label}") so that tasks find '
                f'it done, or hopstep.per_worker("{set_up.label}") if each worker is meant to run '
                "it. If it holds a connection, move that step to code which only the client calls"
            )
    return None


def _checking(execute: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(execute)
    def checked(self: Any, first: Any = None, /, *args: Any, **keywords: Any) -> Any:
        # SQLAlchemy gives its dialect and a context. SQLite's file is not known here.
        kind = getattr(first, "name", None) or getattr(getattr(self, "db", None), "vendor", None)
        text = getattr(args[0], "statement", first) if args else first
        if kind != "sqlite" and type(text) is str and (error := _judge(text)):
            worker.refuse(error)
            raise error
        return execute(self, *(() if first is None else (first,)), *args, **keywords)

    return checked


def _tracing(sqlite3: Any) -> Callable[..., Any]:
    connect = sqlite3.connect
    # The plain class has no weak references, and a cycle would keep a connection's locks.
    referable = type("Connection", (sqlite3.Connection,), {"__module__": "sqlite3"})

    @functools.wraps(connect)
    def traced(database: Any, *args: Any, **keywords: Any) -> Any:
        path = os.fsdecode(database).removeprefix("file:").partition("?")[0]
        if len(args) > 3 or not worker.is_clients(path):
            return connect(database, *args, **keywords)
        if keywords.get("factory", sqlite3.Connection) is sqlite3.Connection:
            keywords["factory"] = referable
        connection = connect(database, *args, **keywords)
        connection.set_trace_callback(functools.partial(_trace, weakref.ref(connection)))
        return connection

    return traced


def _trace(connection: Any, statement: str) -> None:
    """It cannot raise, so the task does as it ends."""
    if error := _judge(statement):
        worker.refuse(error)
        connection().interrupt()

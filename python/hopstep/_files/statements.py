"""Which SQL statements are known to be harmless when another process has run them already."""

import contextlib
import re
import weakref
from collections.abc import Iterator
from typing import Any

# Comments, and what is quoted.
_OPAQUE = re.compile(
    r"""--[^\n]*|/\*.*?\*/|\b[Ee]'(?:[^'\\]|\\.|'')*'|'[^']*'|"[^"]*"|`[^`]*`"""
    r"|(?<![\w\]])\[\w+\]|\$(\w*)\$.*?\$\1\$",
    re.S,
)
# Its statements are only stored.
_ROUTINE = re.compile(
    r"(create (?:\w+ ){0,2}(?:trigger|function|procedure) )[^;]*?\bbegin\b.*?; ?end\b"
)
_CHANGE = r"\b(?:insert|(?<!for )(?<!key )update|delete|into|setval)\b"
# In quotes, these are names.
_KEYWORD = re.compile(r"(?i)insert|update|delete|into|add|drop|rename|cascade|begin|end")
# MySQL's way is to set a column to itself.
_SEED = (
    r"insert (?:or )?ignore\b|"
    r"insert into(?!.*\bdo update).*(?:not exists|do nothing|key update (\S+) ?= ?\1$)"
)
_HARMLESS = re.compile(
    "|".join(
        [
            rf"[( ]*(?:select|with|values|table|explain)\b(?!.*{_CHANGE})",
            r"(?:begin|start|commit|end|rollback|savepoint|release|lock|unlock|declare|fetch)\b",
            r"(?:pragma|set|reset|show|describe|desc|use|attach|detach|(?:un)?listen|close|deallocate)\b",
            r"(?:analyze|vacuum|reindex|refresh|grant|comment|discard|prepare)\b",
            rf"copy\b(?!.*{_CHANGE}).*\bto stdout\b",
            r"create (?!or replace (?:table|database|schema))",
            r"drop (?:index|view|trigger|function|procedure)\b(?!.*\bcascade\b)",
            r"alter table (?!.*\b(?:drop|rename)\b).*?\badd\b",
            _SEED,
        ]
    )
)
_NAME = r"(?: if(?: not)? exists)? (?:temp\.|pg_temp\.)?([^ (]+)"
_TEMPORARY = r"(?:local |global )?temp\w* table|table(?=(?: if not exists)? (?:pg_)?temp\.)"
_NEW = re.compile(rf"create (?:unlogged )?table(?! if | pg_temp\.| temp\.){_NAME}")
_NEW_TEMPORARY = re.compile(rf"create (?:{_TEMPORARY}){_NAME}")
_DROPS_VIEW = re.compile(r"drop (?:materialized )?view\b")
_TARGET = re.compile(
    rf"(?:(?:insert(?: or \w+)?|replace|merge) into|delete from|(?:drop|alter) table"
    rf"|update(?: or \w+)?|truncate(?: table)?|copy){_NAME}"
)
_ADDITION = re.compile(r"insert into(?!.*\b(?:do|key) update\b)")

# The tables that this worker's imports and set-ups have made.
_own: set[str] = set()
# By connection, as any other finds a real table under such a name.
_temporary = weakref.WeakKeyDictionary[Any, set[str]]()


def _plain(quoted: re.Match[str]) -> str:
    if (text := quoted[0])[0] not in '"`[':
        return " " if text[0] in "-/" else "''"
    name = re.sub(r"\W", "_", text[1:-1])
    return f"{name}_" if _KEYWORD.fullmatch(name) else name


def split(text: str) -> list[str]:
    text = " ".join(_OPAQUE.sub(_plain, text).lower().split())
    return [it.strip() for it in _ROUTINE.sub(r"\1", text).split(";") if it.strip()]


def _temporary_of(connection: object) -> set[str]:
    with contextlib.suppress(TypeError):
        return _temporary.setdefault(connection, set())
    return set()


def doubtful(text: str, connection: object = None, may_drop_views: object = False) -> Iterator[str]:
    """The statements that are not known to be, in lower case and without their strings."""
    temporary = _temporary_of(connection)
    for statement in split(text):
        if new := _NEW_TEMPORARY.match(statement):
            temporary.add(new[1])
        elif new := _NEW.match(statement):
            _own.add(new[1])
        is_harmless = _HARMLESS.match(statement) and (
            may_drop_views or not _DROPS_VIEW.match(statement)
        )
        table = (target := _TARGET.match(statement)) and target[1]
        if not (is_harmless or table in _own or table in temporary):
            yield statement
        elif statement.startswith("drop table"):
            temporary.discard(table)


def is_careful(text: str) -> bool:
    return any(re.match(_SEED, it) for it in split(text))


def seeds(text: str, connection: object) -> list[str]:
    """Those that are harmless only while the database is as they first left it."""
    found = [it for it in split(text) if re.match(_SEED, it)]
    return [it for it in found if table_of(it) not in _own | _temporary_of(connection)]


def note_failure(text: str) -> None:
    """A table that could not be made is another's."""
    _own.difference_update(new[1] for it in split(text) if (new := _NEW.match(it)))


def only_adds(statement: str) -> bool:
    return bool(_ADDITION.match(statement))


def empties(statement: str) -> bool:
    return bool(re.match(r"truncate|drop|.*\bflush(?:db|all)|delete(?!.* where )", statement))


def table_of(text: str) -> str:
    return next((found[1] for it in split(text) if (found := _TARGET.search(it))), "")


def summary(statement: str) -> str:
    return target[0] if (target := _TARGET.match(statement)) else statement[:40]

"""What a program has set in a library's object that cannot be pickled.

The worker keeps its own object, and gives it these. All its attributes would bring the client's
pids and "connected" flags along.
"""

import contextlib
import functools
import gc
import io
import operator
import re
import sys
import threading
import weakref
from collections.abc import Callable, MutableMapping, Sequence
from types import GetSetDescriptorType, MemberDescriptorType
from typing import Any, NamedTuple

from hopstep import _core
from hopstep._modules import _insides, _sources
from hopstep._modules._contents import Left, Unset, base_of, listed
from hopstep._modules._fingerprint import fingerprint, is_small_data

# A query looks like a change, so a larger one would be sent for nothing.
_LARGEST_DATABASE = 64 << 20
_WEAK = (weakref.WeakSet, weakref.WeakKeyDictionary, weakref.WeakValueDictionary)

# What tells whether the worker's is the same, and what takes its place if not.
Entry = tuple[object, object]
# From a step and the value there: the value, a stand-in, or `Left`.
Screen = Callable[[str, object], object]

# In a worker. Whatever holds them in the client may not have travelled.
_weakly_held: list[object] = []
# Those that have the client's pages.
_databases: list[object] = []


class Changes(NamedTuple):
    settings: dict[str, dict[str, Entry]]
    # By their dotted names.
    attributes: dict[str, Entry]
    # Those of a weak container.
    items: list[object] | None
    # A SQLite database that is in memory.
    database: bytes | None
    # What has changed since the import, each with its steps and its last key.
    inside: Sequence[tuple[list[str], Any, Entry]] = ()
    has_foreign_keys: bool = False


def _summary(value: object) -> object:
    if known := fingerprint(value):
        return known.digest
    return type(value).__name__, *re.findall(r"\w+://[^\s>)'\"]*", repr(value))


def _settings(value: object) -> dict[str, MutableMapping[str, object]]:
    variables = _core.variables_of(value)
    found: dict[str, Any] = {
        it: variables.get(it, variables.get(f"_{it}")) for it in _insides.TABLES
    }
    return {
        name: mapping
        for name, mapping in found.items()
        if issubclass(type(mapping), MutableMapping) and all(type(it) is str for it in [*mapping])
    }


def _attribute(value: object, dotted: str) -> tuple[Any, str, object]:
    """Its holder, its last name and its value."""
    before, _, name = dotted.rpartition(".")
    holder: object = Unset
    with contextlib.suppress(Exception):
        holder = operator.attrgetter(before)(value) if before else value
        return holder, name, getattr(holder, name)
    return holder, name, Unset


def describe(value: Any, origin: _core.Origin, screen: Screen) -> Changes:
    settings = {
        name: {key: (_summary(it), screen(f"[{key!r}]", it)) for key, it in [*found.items()]}
        for name, found in _settings(value).items()
    }
    attributes = {}
    for dotted in _sources.assigned_below(origin.path[-1].strip(".[]'")) + _fields(value):
        _, name, now = _attribute(value, dotted)
        if now is not Unset:
            attributes[dotted] = _summary(now), screen(f".{name}", now)
    items = None
    # A closure's is a library's cache, as in `singledispatch`.
    if issubclass(type(value), _WEAK) and origin.path[-1] != ".cell_contents":
        items = listed(
            iter if issubclass(type(value), weakref.WeakSet) else type(value).items, value
        )
        items = items if screen("", items) is items else None
    connection = _connection_of(value)
    database = (
        in_memory(connection) if is_a_database(connection) and origin.changes(value) else None
    )
    inside = [it for it in _insides.settings(value, origin) if not it.is_by_library]
    # The first such query looks like a change, and so costs a process.
    is_named = is_a_database(connection) and "foreign_keys" in str(_sources.texts()).lower()
    has_keys = is_named and _pragma(connection, "foreign_keys") == 1
    return Changes(settings, attributes, items, database, _entries(inside, screen), has_keys)


def added(value: object, origin: _core.Origin, screen: Screen) -> Changes:
    """For one that can be pickled: the code that the program has given it, which that may omit."""
    found = [it for it in _insides.settings(value, origin) if callable(it.value)]
    return Changes({}, {}, None, None, _entries([it for it in found if not it.steps[1:]], screen))


def _entries(found: list[_insides.Setting], screen: Screen) -> list[tuple[list[str], Any, Entry]]:
    """They have changed, so only a stand-in gives way to a worker's own that looks the same."""
    sent = [(steps, key, it, screen("".join(steps), it)) for steps, key, it, _ in found]
    return [(steps, key, (it is not own and _summary(own), it)) for steps, key, own, it in sent]


def _fields(value: object) -> list[str]:
    """Those outside its `__dict__` that the program may have assigned, by any name for it."""
    if _insides.is_inward(value) or issubclass(type(value), type | io.IOBase):
        return []
    assigned, kinds = _sources.attributes()[0], (GetSetDescriptorType, MemberDescriptorType)
    found = [pair for it in type(value).__mro__ for pair in vars(it).copy().items()]
    return [name for name, it in found if type(it) in kinds and name in assigned and name[0] != "_"]


def is_a_database(value: object) -> bool:
    return issubclass(type(value), getattr(sys.modules.get("sqlite3"), "Connection", ()))


def _connection_of(value: Any) -> object:
    is_cursor = issubclass(type(value), getattr(sys.modules.get("sqlite3"), "Cursor", ()))
    return value.connection if is_cursor else value


def _pragma(connection: Any, name: str) -> object:
    if is_a_database(connection):
        # Threads that run one text share its cached statement, and take each other's rows.
        query, sqlite3 = f"PRAGMA {name} /* {threading.get_ident()} */", sys.modules["sqlite3"]
        # It may be closed or another thread's.
        with contextlib.suppress(sqlite3.Error, IndexError):
            return sqlite3.Cursor(connection).execute(query).fetchall()[0][-1]
    return None


def in_memory(connection: Any) -> bytes | None:
    """Its pages, if it is a SQLite database that has no file."""
    if (file := _pragma(connection, "database_list")) is not None:
        # It may be empty.
        with contextlib.suppress(connection.Error):
            pages = b"" if file else bytes(connection.serialize())
            return pages if len(pages) <= _LARGEST_DATABASE else None
    return None


def apply(ours: Any, changes: Changes) -> None:
    for name, mapping in _settings(ours).items():
        if (theirs := changes.settings.get(name)) is None:
            continue
        for key in [it for it in mapping if it not in theirs and is_small_data(mapping[it])]:
            del mapping[key]
        for key, entry in theirs.items():
            _update(mapping.get(key, Unset), entry, functools.partial(mapping.__setitem__, key))
    for dotted, entry in changes.attributes.items():
        holder, name, now = _attribute(ours, dotted)
        # The program may have meant another object of that name.
        with contextlib.suppress(AttributeError):
            if holder is not Unset:
                _update(now, entry, functools.partial(setattr, holder, name))
    if changes.items is not None:
        _weakly_held.append(changes.items)
        ours.clear()
        ours.update(changes.items)
    if changes.database:
        fill_database(_connection_of(ours), changes.database)
    if changes.has_foreign_keys:
        _pragma(_connection_of(ours), "foreign_keys = ON")


def apply_inside(ours: Any, changes: Changes) -> None:
    for (*above, last), key, entry in changes.inside:
        if (holder := functools.reduce(_follow, above, ours)) is Unset:
            continue
        if last[0] == ".":
            _update(getattr(holder, key, Unset), entry, functools.partial(setattr, holder, key))
        elif key is not Unset:
            _update(
                holder.get(key, Unset),
                entry,
                functools.partial(base_of(type(holder)).__setitem__, holder, key),
            )
        else:
            for gone in [it for it in holder if _core.item_step(it) == last]:
                base_of(type(holder)).__delitem__(holder, gone)


def _follow(holder: Any, step: str) -> Any:
    if step[0] == ".":
        return getattr(holder, step[1:], Unset)
    pairs = holder.items() if issubclass(type(holder), dict) else ()
    return next((it for key, it in pairs if _core.item_step(key) == step), Unset)


def fill_database(ours: Any, pages: bytes) -> None:
    """By a backup, as `deserialize` frees the pages under any statement that is under way."""
    # Another module's cursor may lead here after tasks have written.
    if ours in _databases:
        return
    _databases.append(ours)
    sqlite3 = sys.modules["sqlite3"]
    for cursor in [it for it in gc.get_referrers(ours) if issubclass(type(it), sqlite3.Cursor)]:
        # This ends its statement. It may be closed.
        with contextlib.suppress(sqlite3.Error):
            cursor.execute("")
    ours.rollback()
    with contextlib.closing(sqlite3.connect(":memory:")) as theirs:
        theirs.deserialize(pages)
        theirs.backup(ours)


def _update(ours: object, theirs: Entry, write: Callable[[object], object]) -> None:
    summary, value = theirs
    if value is not Left and (ours is Unset or _summary(ours) != summary):
        write(value)

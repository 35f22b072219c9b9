"""Which of the changes inside a library's object are settings, for one that cannot be pickled.

The rest are the library's own work, such as a socket or a "connected" flag.
See journal/1405-settings-inside-a-connection.md.
"""

from collections.abc import MutableMapping
from types import FunctionType
from typing import Any, NamedTuple

from hopstep import _core
from hopstep._core import Shape
from hopstep._modules import _sources
from hopstep._modules._contents import Unset
from hopstep._modules._fingerprint import fingerprint, is_small_data

# Where a library's object, such as a web application or an HTTP client, keeps its user's settings.
TABLES = ("config", "settings", "options", "headers", "kw")
# Their objects lead to nothing outside their process.
INWARD = {"_thread", "_weakrefset", "asyncio", "builtins", "concurrent", "logging"}
INWARD |= {"multiprocessing", "threading", "weakref"}

# A holder, a step, its name or key, and what is there now.
Hop = tuple[Any, str, Any, Any]


class Setting(NamedTuple):
    steps: list[str]
    # That of the last step.
    key: object
    value: object
    # A library's method has replaced a text, such as an address, and may have done more.
    is_by_library: bool


def is_inward(value: object) -> bool:
    return type(value).__module__.partition(".")[0] in INWARD


def settings(root: object, origin: _core.Origin) -> list[Setting]:
    changes = [] if is_inward(root) else origin.changes_inside(root)
    names = _sources.attributes() if changes else (set(), set())
    found = [*filter(None, (_setting(*it, *names) for it in changes))]
    others = {way[0][1] for way, was_blank in changes if not (way[1:] or was_blank)} - {
        it.steps[0] for it in found
    }
    # A library's method has set these together, and a part of its work would pass for all of it.
    if any(it[1] != "_" for it in others):
        found = [it for it in found if it.steps[1:] or it.is_by_library or it.key in names[0]]
    return [*{(*it.steps,): it for it in found}.values()]


def _setting(
    way: list[Hop], was_blank: bool, assigned: set[str], named: set[str]
) -> Setting | None:
    (holder, _, key, value), steps = way[-1], [_public(*it[:2]) for it in way]
    name, is_item = steps[-1].strip(".[]'"), steps[-1][0] == "["
    # `_connections` sends all of the object's own tables.
    if steps[0].lstrip("._") in TABLES and steps[1:] and isinstance(way[1][0], MutableMapping):
        return None
    is_in_table = is_item and len(steps) > 1 and steps[-2].lstrip("._") in TABLES
    is_meant, is_open = name in assigned and name[:1] != "_", True
    for at, ((each, *_), step) in enumerate(zip(way, steps, strict=True), 1):
        is_last = at == len(way)
        # A property's setter is given all that lies below it.
        if (
            is_open
            and _has_setter(each, step[1:])
            and (step[1:] in named or (is_last and not was_blank))
        ):
            whole = getattr(each, step[1:], Unset)
            is_whole = is_last or type(whole) is not dict
            if is_whole and (is_meant or isinstance(whole, MutableMapping) or fingerprint(whole)):
                return Setting(steps[:at], step[1:], whole, False)
        is_open &= is_last or step[0] == "[" or step[1:] in named or _is_option(each, step[1:])
    is_option = not is_item and _is_option(holder, name)
    if value is Unset and not is_item:
        return None
    if is_open and (is_in_table or (is_meant and is_option) or _is_mock(value)):
        return Setting(steps, key, value, False)
    has_options = not steps[1:] and issubclass(type(value), dict) and _is_option(holder, name[1:])
    if (is_meant or has_options or (is_open and (is_item or is_option))) and _is_plain(value):
        is_text = type(value) is str and not (was_blank or is_meant or steps[1:])
        return Setting(steps, key, value, is_text and is_option)
    is_code = callable(value) and _core.is_own(value)
    return Setting(steps, key, value, False) if is_open and is_code else None


def _public(holder: object, step: str) -> str:
    return f".{step[2:]}" if step[:2] == "._" and _has_setter(holder, step[2:]) else step


def _has_setter(holder: object, name: str) -> bool:
    found = [vars(it).get(name) for it in type(holder).__mro__]
    return any(type(it) is property and it.fset for it in found)


def _is_option(holder: object, name: str) -> bool:
    """Whether the library offers it to its users, as a constructor's parameter or a property."""
    makers = [vars(it).get("__init__") for it in type(holder).__mro__]
    makers = [_core.variables_of(it).get("__wrapped__", it) for it in makers]
    codes = [it.__code__ for it in makers if type(it) is FunctionType]
    counts = [
        it.co_argcount + it.co_kwonlyargcount + (it.co_flags & 12).bit_count() for it in codes
    ]
    is_taken = any(name in it.co_varnames[:count] for it, count in zip(codes, counts, strict=True))
    return name[:1] != "_" and (is_taken or name in TABLES or _has_setter(holder, name))


def _is_plain(value: Any, depth: int = 2) -> bool:
    """Whether it is data, or else the program's."""
    shape = _core.shape_of(value)
    if shape == Shape.VALUE or is_small_data(value):
        return True
    if depth and (type(value) is list or issubclass(type(value), dict)):
        held = dict.values(value) if issubclass(type(value), dict) else value
        return all(_is_plain(it, depth - 1) for it in [*held])
    if shape in (Shape.FUNCTION, Shape.CLASS):
        return _core.is_own(value)
    return _core.is_own(type(value)) or (shape == Shape.OPAQUE and bool(_core.origin_of(value)))


def _is_mock(value: object) -> bool:
    return any(it.__module__ == "unittest.mock" for it in type(value).__mro__)

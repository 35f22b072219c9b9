"""Settings that a program changes before it imports the module that reads them.

    settings.URL = "postgresql://live"
    import db

What `db` makes of the URL may be a connection, which cannot travel. So a worker's import must find
the same URL as the client's did.
"""

import os
import pickle
import re
import sys
from collections.abc import Iterator
from types import ModuleType
from typing import Any

from hopstep import _core
from hopstep._core import Shape
from hopstep._modules import _contents
from hopstep._modules._fingerprint import is_small_data
from hopstep._process import _settings

# A holder's path; the name of an attribute, or `None` for all of a container; and the value.
Change = tuple[list[str], str | None, bytes]

# In a client: what had changed as each module's import began, and whether the module names it.
before: dict[str, list[tuple[Change, bool]]] = {}


_launching: set[str] = set()


def launching(imported: list[str]) -> set[str]:
    """At a launch: the modules whose imports have made one."""
    _launching.update(before.keys() & sys.modules.keys() - set(imported))
    return _launching


def found_by(module: str, is_connecting: bool, left: set[str]) -> list[Change]:
    """A connection may be made from any, by way of a function. `left` are the worker's own."""
    found = [change for change, is_named in before.get(module, ()) if is_named or is_connecting]
    return [it for it in found if left.isdisjoint((at := "".join(it[0]), f"{at}.{it[1]}"))]


def note(name: str, file: str, earlier: list[tuple[str, ModuleType]]) -> None:
    _settings.note_import(name)
    with open(file, errors="replace") as text:
        words = set(re.findall(r"\w+", text.read()))
    named = [module for it, module in earlier if it != name and it.rpartition(".")[2] in words]
    changes = [change for module in named for change in _changes(module, True)]
    before[name] = [(it, (it[1] or it[0][-1][1:]) in words) for it in changes]


def _changes(holder: Any, is_module: bool) -> Iterator[Change]:
    if not (origin := _core.origin_of(holder)):
        return
    if type(holder) in (dict, list, set):
        if is_small_data(holder) and not _core.is_untouched(holder):
            yield origin.path, None, pickle.dumps(holder)
        return
    changes = origin.changes(holder)
    for name, value in _contents.read(holder).variables.items():
        if f".{name}" in changes:
            if is_small_data(value) or (
                issubclass(type(value), os.PathLike) and _core.shape_of(value) == Shape.VALUE
            ):
                yield origin.path, name, pickle.dumps(value)
        elif type(value) is dict or (
            is_module and _core.shape_of(value) in (Shape.RECORD, Shape.CLASS)
        ):
            yield from _changes(value, False)

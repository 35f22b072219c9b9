"""As a worker ends: takes back what is the client's to finish.

Exit handlers and finalisers would remove the client's files, and write its buffered rows again.
"""

import os
from collections import Counter
from collections.abc import Callable
from typing import Any

from hopstep import _core
from hopstep._core import Shape
from hopstep._modules import _contents
from hopstep._pickles import _removals

# The client's paths, each with the one that this worker's import made in its place.
_paths: dict[object, object] = {}
# Objects that have a finaliser, with the client's and the worker's values from their imports.
_owners: list[tuple[object, dict[str, tuple[object, object]]]] = []
# Each with what the client had in it.
_buffers: list[tuple[Any, _contents.Contents]] = []
_copies: list[tuple[object, list[list[object]]]] = []
# By a copy's id.
_files: dict[int, _removals.ClientsFiles] = {}


def has_finaliser(value: object) -> bool:
    own = (it for it in type(value).__mro__ if "__del__" in vars(it))
    return any(_core.shape_of(it) == Shape.CLASS for it in own)


def note_path(theirs: Any, ours: Any) -> None:
    if ours != theirs:
        _paths[theirs] = ours


def note_owner(ours: object, theirs: dict[str, object], changes: list[str]) -> None:
    _, _, variables, fields = _contents.read(ours)
    own = {name: it for name, it in (variables | fields).items() if f".{name}" not in changes}
    plain = [
        name for name, it in own.items() if type(it) is int or (type(it) is str and it[:1] != "/")
    ]
    _owners.append((ours, {it: (theirs[it], own[it]) for it in plain if it in theirs}))


def note(buffers: list[Any], copies: list[object]) -> None:
    _buffers.extend((it, _contents.read(it)) for it in buffers)
    _copies.extend((it, _held(it)) for it in copies)
    _files.update((id(it), _removals.ClientsFiles(type(it), it)) for it in copies)


def finalise(value: Any) -> None:
    if files := _files.get(id(value)):
        files.finalise(type(value).__del__, value)
    else:
        type(value).__del__(value)


def _held(copy: object) -> list[list[object]]:
    _, items, variables, fields = _contents.read(copy)
    values = [*(items or ()), *variables.values(), *fields.values()]
    inner = [it for it in values if _core.shape_of(it) in (Shape.RECORD, Shape.QUEUE)]
    return [values, *(_contents.read(it).items or [] for it in inner)]


def _ids(held: list[list[object]]) -> list[list[int]]:
    return [list(map(id, it)) for it in held]


def summary(copy: object) -> list[list[int]]:
    """It differs once a task has left something in the copy."""
    return _ids(_held(copy))


def unused_copies() -> list[object]:
    """Those of the client's objects in which no task has left anything to finish."""
    return [it for it, held in _copies if _ids(held) == _ids(_held(it))]


def take_back(holders: Callable[[], list[tuple[Any, _contents.Contents]]]) -> None:
    for holder, (keys, items, variables, fields) in holders() if _paths else ():
        named = {k: _paths[v] for k, v in (variables | fields).items() if _is_theirs(v)}
        _set(holder, named)
        if items and any(map(_is_theirs, items)):
            ours = [_paths[it] if _is_theirs(it) else it for it in items]
            _contents.write_items(holder, keys, ours)
    for holder, values in _owners:
        _, _, variables, fields = _contents.read(holder)
        now = variables | fields
        _set(holder, {name: ours for name, (it, ours) in values.items() if now.get(name) is it})
    for buffer, theirs in _buffers:
        _drop(buffer, theirs)


def _is_theirs(value: object) -> bool:
    return (
        issubclass(type(value), str | os.PathLike)
        and _core.shape_of(value) == Shape.VALUE
        and value in _paths
    )


def _set(holder: Any, values: dict[str, object]) -> None:
    fields = _contents.read(holder).fields if values else {}
    for name, value in values.items():
        if name in fields:
            object.__setattr__(holder, name, value)
        else:
            _contents.set_variables(holder, {name: value})


def _drop(buffer: Any, theirs: _contents.Contents) -> None:
    left, kept = Counter((key, id(it)) for key, it in _pairs(theirs)), []
    for key, item in _pairs(ours := _contents.read(buffer)):
        left[key, id(item)] -= 1
        if left[key, id(item)] < 0:
            kept.append((key, item))
    _contents.write_items(buffer, ours.keys and [it[0] for it in kept], [it[1] for it in kept])


def _pairs(contents: _contents.Contents) -> list[tuple[object, object]]:
    items = contents.items or []
    return list(zip(contents.keys or [None] * len(items), items, strict=True))

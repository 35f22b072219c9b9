"""In a worker: the paths that its imports have made into the node's copy of the code."""

import contextlib
import gc
import io
import os
import pickle
from collections.abc import Iterable, Iterator
from types import FunctionType, ModuleType
from typing import Any

from hopstep import _core

_MOST_SEARCHED = 10_000

# Those of the modules that this machine has only in the copy. Rows that go there are not kept.
folders: set[str] = set()


def is_in_use(path: str) -> bool:
    return any(f"{path}/".startswith(f"{it}/") for it in folders.copy())


class _Pickler(pickle.Pickler):
    def __init__(self, file: io.BytesIO, copy: str) -> None:
        super().__init__(file, 5)
        self._copy, self.has_path = copy.rstrip("/"), False

    def persistent_id(self, value: Any) -> str | None:
        if type(value) is not str or self._copy not in value:
            return None
        self.has_path = True
        return value.replace(self._copy, "")


class _Unpickler(pickle.Unpickler):
    def persistent_load(self, value: Any) -> object:
        return value


def as_clients(values: list[object]) -> list[object] | None:
    """Copies that have the client's paths for those. `None` if they have no such path."""
    if not (folders and (bundle := _core.installed_bundle())):
        return None
    pickler = _Pickler(file := io.BytesIO(), os.fspath(bundle.locate("")))
    with contextlib.suppress(Exception):
        pickler.dump(values)
        if pickler.has_path:
            return list(_Unpickler(io.BytesIO(file.getvalue())).load())
    return None


def _places(roots: Iterable[object]) -> Iterator[tuple[Any, object, str]]:
    """Each string below them that is in a dict or a list, with that and its key."""
    due, seen = [*roots], dict[int, object]()
    while due and len(seen) < _MOST_SEARCHED:
        it: Any = due.pop()
        if id(it) in seen or issubclass(type(it), (type, FunctionType, ModuleType)):
            continue
        seen[id(it)] = it
        if type(it) not in (dict, list):
            due += [*filter(None, [_core.variables_of(it)]), *gc.get_referents(it)]
        elif len(it) < _MOST_SEARCHED:
            items = [*(it.items() if type(it) is dict else enumerate(it))]
            yield from ((it, key, value) for key, value in items if type(value) is str)
            due += (value for _, value in items if type(value) is not str)


def lead_into_copy(theirs: Iterable[object], ours: Iterable[object]) -> None:
    """Gives the client's objects each such path that this worker's import has put in its own."""
    if not (folders and (bundle := _core.installed_bundle())):
        return
    copy = os.fspath(bundle.locate("")).rstrip("/")
    paths = {it.replace(copy, ""): it for _, _, it in _places(ours) if copy in it}
    for holder, key, value in [*_places(theirs)] if paths else ():
        if value in paths:
            holder[key] = paths[value]

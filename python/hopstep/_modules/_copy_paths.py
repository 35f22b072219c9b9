"""In a worker: the paths that its imports have made into the node's copy of the code."""

import contextlib
import io
import os
import pickle
from typing import Any

from hopstep import _core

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

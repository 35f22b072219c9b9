"""Turns numba's `cache=True` off for shipped functions.

numba goes by the file at the code's path. A node may lack that, or have another version. And
compiled code holds the globals that it read, which differ between one client's states.
"""

from collections.abc import Callable
from types import FunctionType
from typing import Any

from hopstep._workers import _patches

_is_shipped: Callable[[str], bool]


def _patch(caching: Any) -> None:
    def new(kind: type, function: FunctionType | None = None) -> object:
        if function is not None and _is_shipped(function.__code__.co_filename):
            return caching.NullCache()
        return object.__new__(kind)

    caching.Cache.__new__ = staticmethod(new)


def install(is_shipped: Callable[[str], bool]) -> None:
    """In a new worker, whose fork server may have imported numba."""
    global _is_shipped
    _is_shipped = is_shipped
    _patches.after_import("numba.core.caching", _patch)

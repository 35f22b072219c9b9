"""A task's process pools, whose processes cannot import the client's script.

Its functions go to them by value, and share one namespace in each, as they would share `__main__`.
"""

import gc
import io
import pickle
from multiprocessing.reduction import ForkingPickler
from types import FunctionType
from typing import Any

from cloudpickle import cloudpickle

from hopstep._pickles import _pickler

# By the address that the sender's has.
_namespaces: dict[int, dict[str, Any]] = {}
_new_namespace: dict[str, Any] = {}


class _Namespace:
    def __init__(self, address: int, names: dict[str, Any]) -> None:
        self._args = address, names

    def __reduce__(self) -> tuple[object, ...]:
        return _find_namespace, self._args


def _find_namespace(address: int, names: dict[str, Any]) -> dict[str, Any]:
    """A forked process has the sender's, where its initializer has run."""
    if address not in _namespaces:
        held = (it.__globals__ for it in gc.get_objects() if type(it) is FunctionType)
        inherited = (it for it in held if id(it) == address and it.get("__name__") == "__main__")
        _namespaces[address] = next(inherited, _new_namespace)
    return _add_missing(_namespaces[address], names)


def _add_missing(namespace: dict[str, Any], names: dict[str, Any]) -> dict[str, Any]:
    for name, value in names.items():
        namespace.setdefault(name, value)
    return namespace


def _fill_function(function: FunctionType, state: tuple[dict[str, Any], dict[str, Any]]) -> None:
    attributes, slots = state
    _add_missing(function.__globals__, slots["__globals__"])
    cloudpickle._function_setstate(function, (attributes, slots | {"__globals__": {}}))


class _Pickler(_pickler.Pickler):
    def reducer_override(self, value: object) -> object:
        reduced: Any = super().reducer_override(value)
        if type(value) is not FunctionType or reduced is NotImplemented:
            return reduced
        if value.__globals__.get("__name__") != "__main__":
            return reduced
        make, (code, names, *rest), state, *_ = reduced
        namespace = _Namespace(id(value.__globals__), names)
        return make, (code, namespace, *rest), state, None, None, _fill_function


def _reduce_for_pool(pickler: object, value: object) -> object:
    if not (
        isinstance(value, (FunctionType, type, _pickler.CACHED)) and value.__module__ == "__main__"
    ):
        return NotImplemented
    file = io.BytesIO()
    _Pickler(file, protocol=5).dump(value)
    return _load, (file.getvalue(),)


def _load(pickled: bytes) -> object:
    # A new interpreter may send such things back.
    install()
    return pickle.loads(pickled)


def install() -> None:
    ForkingPickler.reducer_override = _reduce_for_pool  # type: ignore[assignment, method-assign]

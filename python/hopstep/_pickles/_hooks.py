"""Makes a copy of a class, which runs its bases' `__init_subclass__` and its metaclass again.

They may fail this time: the class's keywords are gone, and it has no methods until it exists. Then
the program's own are left out. What they did before travels, in the class and in the state.
"""

import contextlib
import gc
import threading
import types
from collections.abc import Iterator
from typing import Any

from cloudpickle import cloudpickle

from hopstep import _core
from hopstep._pickles import _registries

_HOOK = "__init_subclass__"
_lock = threading.RLock()


def copy_clients_class(
    metaclass: Any, name: str, bases: tuple[object, ...], body: dict[str, Any]
) -> type:
    ancestors = {it for base in (metaclass, *types.resolve_bases(bases)) for it in base.__mro__}
    registries = _registries.Registries(set(filter(_is_programs, ancestors)))
    made = new_class(metaclass, name, bases, body)
    registries.restore(made)
    return made


def new_class(metaclass: Any, name: str, bases: tuple[object, ...], body: dict[str, Any]) -> type:
    def run_body(namespace: dict[str, Any]) -> None:
        for key, value in body.items():
            namespace[key] = value

    with contextlib.suppress(Exception):
        return types.new_class(name, bases, {"metaclass": metaclass}, run_body)
    # Or `__subclasses__` would list the one that failed.
    gc.collect()
    resolved = types.resolve_bases(bases)
    with _without_hooks({it for base in resolved for it in base.__mro__ if _is_programs(it)}):
        with contextlib.suppress(Exception):
            return types.new_class(name, bases, {"metaclass": metaclass}, run_body)
        gc.collect()
        maker = next(
            it for it in metaclass.__mro__ if issubclass(it, type) and not _is_programs(it)
        )
        run_body(namespace := maker.__prepare__(name, resolved))
        if resolved is not bases:
            namespace["__orig_bases__"] = bases
        made: type = maker.__new__(metaclass, name, resolved, namespace)
        maker.__init__(made, name, resolved, namespace)
        return made


def _is_programs(cls: type) -> bool:
    module, bundle = cls.__module__, _core.installed_bundle()
    if module == "builtins":
        return False
    is_shipped = bundle.module(module) if bundle else not _core.is_library(module)
    return bool(is_shipped) or not cloudpickle._should_pickle_by_reference(cls)


@contextlib.contextmanager
def _without_hooks(classes: set[type]) -> Iterator[None]:
    with _lock:
        hooks = {cls: vars(cls)[_HOOK] for cls in classes if _HOOK in vars(cls)}
        try:
            for cls, hook in hooks.items():
                type.__setattr__(cls, _HOOK, _passed_on_this_thread(cls, hook))
            yield
        finally:
            for cls, hook in hooks.items():
                type.__setattr__(cls, _HOOK, hook)


def _passed_on_this_thread(owner: Any, hook: Any) -> object:
    thread = threading.get_ident()

    def call(cls: Any, /, **keywords: object) -> None:
        is_ours = threading.get_ident() == thread
        (super(owner, cls).__init_subclass__ if is_ours else hook.__get__(None, cls))(**keywords)

    return classmethod(call)

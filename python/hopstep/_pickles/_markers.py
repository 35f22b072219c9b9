"""A module's `NOT_FOUND = object()` is compared by identity, so a task sends it by its name."""

import contextlib
import importlib
import sys

from hopstep import _core


def of_modules() -> dict[int, tuple[str, str]]:
    """In a worker: the shipped modules' bare objects, by id."""
    bundle, found = _core.installed_bundle(), dict[int, tuple[str, str]]()
    for name, module in sys.modules.copy().items():
        if bundle and bundle.module(name):
            names = dict(_core.variables_of(module))
            found |= {id(it): (name, key) for key, it in names.items() if type(it) is object}
    return found


def of_classes(kind: type) -> dict[int, str]:
    """In a client: a library's empty objects of this kind that its classes keep, by id."""
    home = vars(kind).get("__module__")
    is_bare = len(kind.__mro__) == 2 and "__dict__" in vars(kind)
    if not (is_bare and type(home) is str and home in sys.modules and _core.is_library(home)):
        return {}
    return {
        id(it): f"{home}:{name}.{key}"
        for name, cls in dict(_core.variables_of(sys.modules[home])).items()
        for key, it in (vars(cls).copy().items() if issubclass(type(cls), type) else ())
        if type(it) is kind and not hasattr(kind, "__get__") and not _core.variables_of(it)
    }


def find(module: str, name: str) -> object:
    """A saved result's reader may have other modules."""
    if (bundle := _core.installed_bundle()) and bundle.module(module):
        importlib.import_module(module)
    with contextlib.suppress(KeyError):
        if type(own := vars(sys.modules[module])[name]) is object:
            return own
    return object()

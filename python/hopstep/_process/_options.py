"""The options that a program sets in a library, by a known function or by assignment.

Only the program's text tells them from what the library sets itself, such as a cached pid.
A worker sets each as it imports the library, which it may never need.
"""

import contextlib
import functools
import operator
import os
import pickle
import sys
import threading
from collections.abc import Callable, Sequence
from importlib.machinery import ModuleSpec
from types import ModuleType
from typing import Any, NamedTuple

import cloudpickle

from hopstep import _core
from hopstep._core import Shape
from hopstep._modules import _sources
from hopstep._modules._contents import Unset
from hopstep._modules._fingerprint import is_small_data

# These have each process's own streams, handlers and folders, or travel in another way.
_OWN = {"hopstep", "logging", "multiprocessing", "sys", "threading"}

# A library's module, and the steps to what is assigned there. With none, it is one of `_KNOWN`.
Key = tuple[str, ...]
# Calls, each of which is given what the last gave; and what they gave, or `Unset` for an error.
Probe = tuple[list[Callable[..., Any]], object]


class _Known(NamedTuple):
    # A program that sets it has one of these.
    words: tuple[str, ...]
    read: Callable[[Any], Any]
    write: Callable[[Any, Any], object]
    # Like `read`, but native, or the library's own.
    look: Callable[[Any], Any]
    is_each_threads: bool = False


def _read_pandas(pandas: Any) -> dict[str, object]:
    """Some defaults depend on the machine."""
    config = pandas._config.config
    known = {name: it.defval for name, it in config._registered_options.items()}
    now = {it: functools.reduce(dict.get, it.split("."), config._global_config) for it in known}
    return {name: it for name, it in now.items() if it is not known[name]}


def _write_pandas(pandas: Any, options: dict[str, object]) -> None:
    known = pandas._config.config._registered_options
    defaults = {it: known[it].defval for it in _read_pandas(pandas)}
    for name, value in (defaults | options).items():
        # It may name a plotting library that only the client has.
        with contextlib.suppress(ImportError, LookupError, ValueError):
            pandas.set_option(name, value)


def _read_numpy(numpy: Any) -> dict[str, object]:
    return {name: it for name, it in numpy.get_printoptions().items() if name != "override_repr"}


_DECIMAL = operator.attrgetter("DefaultContext.prec", "DefaultContext.rounding")


def _write_decimal(decimal: Any, values: tuple[int, str]) -> None:
    # This thread's context is a setting of its own, and must not be made from the new default.
    decimal.getcontext()
    decimal.DefaultContext.prec, decimal.DefaultContext.rounding = values


_TYPES = operator.attrgetter("_db.types_map", "_db.types_map_inv")


def _write_types(mimetypes: Any, tables: Any) -> None:
    # It reads the machine's own at its first use.
    mimetypes.guess_type("")
    for ours, theirs in zip(sum(_TYPES(mimetypes), ()), sum(tables, ()), strict=True):
        ours.update(theirs)


def _pair(getter: str, setter: str) -> _Known:
    read = operator.methodcaller(getter)
    return _Known((setter,), read, lambda it, value: getattr(it, setter)(value), read)


_KNOWN = {
    "calendar": _pair("firstweekday", "setfirstweekday"),
    "csv": _pair("field_size_limit", "field_size_limit"),
    "decimal": _Known(("DefaultContext",), _DECIMAL, _write_decimal, _DECIMAL),
    "mimetypes": _Known(("add_type",), _TYPES, _write_types, operator.attrgetter("_db.types_map")),
    "numpy": _Known(
        ("printoptions",),
        _read_numpy,
        lambda it, value: it.set_printoptions(**value),
        operator.methodcaller("get_printoptions"),
        True,
    ),
    "pandas": _Known(
        ("set_option", "option_context", "pd.options.", "pandas.options."),
        _read_pandas,
        _write_pandas,
        operator.attrgetter("_config.config._global_config"),
    ),
    "sklearn": _Known(
        ("set_config", "config_context"),
        lambda it: it.get_config(),
        lambda it, value: it.set_config(**value),
        operator.methodcaller("get_config"),
        True,
    ),
    "socket": _pair("getdefaulttimeout", "setdefaulttimeout"),
    "sys": _pair("get_int_max_str_digits", "set_int_max_str_digits"),
}


def _holder(key: Key) -> Any:
    """`Unset` for a proxy, such as Flask's `g`, which is no place for an option."""
    holder: Any = sys.modules[key[0]]
    for step in key[1:-1]:
        holder = _step(holder, step)
    is_plain = not any("__setattr__" in vars(it) for it in type(holder).__mro__[:-1])
    return holder if is_plain or issubclass(type(holder), type | ModuleType) else Unset


def _step(holder: Any, step: str) -> Any:
    if step.startswith("["):
        return dict.get(holder, step[1:], Unset) if issubclass(type(holder), dict) else Unset
    # Its `__getattr__` may import.
    if issubclass(type(holder), ModuleType):
        return vars(holder).get(step, Unset)
    return getattr(holder, step, Unset)


def _read(key: Key) -> Any:
    """`Unset` if it is not there, or cannot travel."""
    try:
        if len(key) == 1:
            return _KNOWN[key[0]].read(sys.modules[key[0]])
        value = _step(_holder(key), key[-1])
    # The library may be half imported, or of another version.
    except Exception:
        return Unset
    is_value = _core.shape_of(value) == Shape.VALUE and not isinstance(value, type | ModuleType)
    return value if is_value or is_small_data(value) else Unset


def _write(key: Key, value: Any) -> None:
    if repr(_read(key)) == repr(value):
        return
    if len(key) == 1:
        # The client has had any warning.
        _core.quietly(lambda: _KNOWN[key[0]].write(sys.modules[key[0]], value))
    elif (holder := _holder(key)) is Unset or _is_elsewhere(key, value):
        pass
    elif key[-1].startswith("["):
        holder[key[-1][1:]] = value
    else:
        setattr(holder, key[-1], value)


def _is_elsewhere(key: Key, value: object) -> bool:
    """Whether it is a path in a folder that this machine lacks."""
    if not isinstance(value, str | os.PathLike) or not os.path.isabs(value):
        return False
    # Nothing makes that folder, and every temporary file needs it.
    return not os.path.isdir(value if key == ("tempfile", "tempdir") else os.path.dirname(value))


# In a client: what its text sets.
_set: list[Key] = []


def _search() -> None:
    global _set
    texts = _sources.texts()
    found = {
        (name,)
        for name, known in _KNOWN.items()
        if any(word in text for text in texts.values() for word in known.words)
    }
    assigned = set(map(_from_last_library, _sources.assigned_in_imported(texts)))
    assigned = {
        it for it in assigned if it[1:] and it[0] not in _OWN and it[:2] != ("os", "environ")
    }
    _set = sorted(it for it in found | assigned if _core.is_library(it[0]))


def of_imports(modules: set[str]) -> set[Key]:
    """Those that only the top levels of these modules assign."""
    every, others = (
        {
            _from_last_module(_from_last_library(it))
            for it in _sources.assigned_in_imported(_sources.texts(), repeated)
        }
        for repeated in ((), modules - {"__main__"})
    )
    return every - others


def _from_last_library(key: Key) -> Key:
    """`billing.Path.unlink` is `pathlib.Path.unlink`."""
    holder: Any = sys.modules.get(key[0])
    for at, step in enumerate([] if _core.is_library(key[0]) else key[1:-1], 2):
        holder = _core.variables_of(holder).get(step)
        if (found := _name_of(holder)) and _core.is_library(found[0]):
            return *found, *key[at:]
    return key


def _name_of(holder: Any) -> Key:
    if issubclass(type(holder), type):
        return holder.__module__, *holder.__qualname__.split(".")
    return (holder.__name__,) if type(holder) is ModuleType else ()


def places() -> list[tuple[object, str]]:
    """The modules and classes of libraries in which the program may put code, with each name."""
    found = []
    for key in [_from_last_module(it) for it in _set if it[1:] and it[0] in sys.modules]:
        with contextlib.suppress(Exception):
            if (holder := _holder(key)) is not Unset and _name_of(holder):
                found.append((holder, key[-1]))
    return found


def _current() -> dict[Key, Any]:
    keys = [_from_last_module(it) for it in _set if it[0] in sys.modules]
    return {key: value for key in keys if (value := _read(key)) is not Unset}


def _from_last_module(key: Key) -> Key:
    while len(key) > 2 and (name := f"{key[0]}.{key[1]}") in sys.modules:
        key = name, *key[2:]
    return key


def glance() -> str:
    return repr(_current()) if _set else "{}"


def probe(*calls: Callable[..., Any]) -> Probe:
    try:
        return [*calls], _copy(functools.reduce(lambda it, call: call(it), calls[1:], calls[0]()))
    except Exception:
        return [*calls], Unset


def _copy(value: Any, depth: int = 5) -> object:
    if type(value) is dict and depth:
        return {key: _copy(it, depth - 1) for key, it in value.copy().items()}
    is_container = type(value) in (list, set, tuple) and depth
    return type(value)(_copy(it, depth - 1) for it in [*value]) if is_container else value


def probes() -> list[Probe]:
    _search()
    found = []
    for key in [_from_last_module(it) for it in _set if it[0] in sys.modules]:
        holder: Any = sys.modules[key[0]]
        calls = [_KNOWN[key[0]].look] if len(key) == 1 else []
        with contextlib.suppress(Exception):
            for step in key[1:] if _holder(key) is not Unset else ():
                if issubclass(type(holder), ModuleType):
                    calls += vars, operator.itemgetter(step)
                elif step.startswith("["):
                    calls.append(operator.methodcaller("get", step[1:]))
                else:
                    calls.append(operator.attrgetter(step))
                holder = _step(holder, step)
        found.append(probe(functools.partial(sys.modules.get, key[0]), *calls))
    return found


def describe() -> dict[Key, bytes]:
    _search()
    options = {}
    for key, value in _current().items():
        # A formatter may hold what cannot travel.
        with contextlib.suppress(Exception):
            options[key] = cloudpickle.dumps(value)
    return options


# In a worker: the client's, and those of them that have been set.
_theirs: dict[Key, bytes] = {}
_given: set[Key] = set()
_this_thread = threading.local()


def _given_like(key: Key) -> set[Key]:
    if len(key) == 1 and _KNOWN[key[0]].is_each_threads:
        return vars(_this_thread).setdefault("given", set())  # type: ignore[no-any-return]
    return _given


def _give(library: str) -> None:
    """Once, as a task may have made its own set-up since."""
    for key in [it for it in _theirs if it[0] == library and it not in _given_like(it)]:
        _given_like(key).add(key)
        # The node's version may lack it.
        with contextlib.suppress(AttributeError, ImportError, TypeError, ValueError):
            _write(key, pickle.loads(_theirs[key]))


class _Finder:
    @staticmethod
    def find_spec(
        name: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        if not any(it[0] == name for it in _theirs):
            return None
        others = [it for it in sys.meta_path if it is not _Finder and hasattr(it, "find_spec")]
        spec = next(filter(None, (it.find_spec(name, path, target) for it in others)), None)
        if spec and spec.loader:
            spec.loader = _Loader(spec.loader)  # type: ignore[assignment]
        return spec


class _Loader:
    def __init__(self, loader: Any) -> None:
        self._loader = loader

    def __getattr__(self, name: str) -> Any:
        return getattr(self._loader, name)

    def exec_module(self, module: Any) -> None:
        name = module.__name__
        module.__loader__ = module.__spec__.loader = self._loader
        self._loader.exec_module(module)
        _give(name)


def install(options: dict[Key, bytes]) -> None:
    _theirs.update(options)
    sys.meta_path.insert(0, _Finder)
    apply()


def apply() -> None:
    for library in {it[0] for it in _theirs}:
        spec = getattr(sys.modules.get(library), "__spec__", None)
        if spec and not getattr(spec, "_initializing", False):
            _give(library)


def now() -> dict[Key, Any]:
    return {it: _read(it) for it in _theirs if it in _given_like(it)}


def put_back(before: dict[Key, Any]) -> None:
    """After an import whose effects the client's options have already."""
    for key in _theirs:
        if before.get(key, Unset) is Unset:
            _given_like(key).discard(key)
        else:
            _write(key, before[key])
    apply()

"""cloudpickle, but with classes of our own, and code that keeps its file's name for breakpoints."""

import copyreg
import dataclasses
import functools
import gc
import importlib
import io
import linecache
import operator
import pkgutil
import sys
import types
from collections.abc import Callable
from types import CodeType, FunctionType, ModuleType
from typing import Any

import cloudpickle

from hopstep import _core
from hopstep._modules import _caches
from hopstep._pickles import (
    _annotations,
    _classes,
    _constants,
    _editions,
    _exception_parts,
    _finalisers,
    _generators,
    _markers,
    _script_globals,
)

_CODE = (FunctionType, type, ModuleType)
CACHED: type = type(functools.cache(print))
_DISPATCHER: Any = functools.singledispatch(print)


def _reduce_cached(cached: Any) -> tuple[object, ...]:
    """Its own pickle is a name in the script. Its function comes second, as that may call it."""
    return _new_cache, (cached.cache_parameters(),), cached.__wrapped__, None, None, _fill_cache


def _new_cache(parameters: dict[str, Any]) -> object:
    def call(*args: object, **keywords: object) -> object:
        return cached.__wrapped__(*args, **keywords)

    cached: Any = functools.lru_cache(**parameters)(call)
    return cached


def _fill_cache(cached: Any, function: Callable[..., object]) -> None:
    functools.update_wrapper(cached, function)


def _reduce_shared(cached: Any) -> tuple[object, ...]:
    state = cached.__wrapped__, _caches.entries(cached)
    return _new_cache, (cached.cache_parameters(),), state, None, None, _fill_shared


def _fill_shared(cached: Any, state: tuple[Callable[..., object], _caches.Entries]) -> None:
    cached.__wrapped__ = lambda: None
    _caches.fill(cached, state[1])
    _fill_cache(cached, state[0])
    _caches.shared.add(cached)


def _reduce_dispatcher(dispatcher: Any) -> tuple[object, ...]:
    """`singledispatch` keeps a cache of weak references. Its functions come second, as above."""
    own = {k: v for k, v in vars(dispatcher).items() if k not in vars(_DISPATCHER)}
    state = dispatcher.__wrapped__, dict(dispatcher.registry), own
    return functools.singledispatch, (print,), state, None, None, _fill_dispatcher


def _fill_dispatcher(dispatcher: Any, state: tuple[Any, dict[type, Any], dict[str, Any]]) -> None:
    function, registry, own = state
    vars(functools.update_wrapper(dispatcher, function)).update(own)
    for kind, implementation in registry.items():
        dispatcher.register(kind, implementation)


def _reduce_code(code: CodeType) -> tuple[Callable[..., CodeType], tuple[object, ...]]:
    make, args = cloudpickle.Pickler.dispatch_table[CodeType](code)
    return _restore_code, (make, args, code.co_filename, *_cell_lines(code.co_filename))


def _cell_lines(filename: str) -> tuple[list[str], ...]:
    """A notebook keeps a cell's text only in linecache, with no time of change."""
    entry: Any = linecache.cache.get(filename, ())
    if len(entry) < 4 or entry[1] is not None:
        return ()
    bundle = _core.installed_bundle()
    return () if bundle and bundle.has(filename) else (entry[2],)


def _restore_code(
    make: type[CodeType], args: tuple[Any, ...], filename: str, lines: list[str] | None = None
) -> CodeType:
    if lines is not None:
        linecache.cache.setdefault(filename, (sum(map(len, lines)), None, lines, filename))
    return make(*args).replace(co_filename=filename)


def _reduce_cached_property(cached: "functools.cached_property[object]") -> tuple[object, ...]:
    """Python 3.11 keeps a lock in it."""
    state = {name: value for name, value in vars(cached).items() if name != "lock"}
    return functools.cached_property, (cached.func,), state


def _by_name(name: str) -> Callable[[object], tuple[object, ...]]:
    return lambda _: (pkgutil.resolve_name, (name,))


def _is_unnamed(kind: type) -> bool:
    """cloudpickle would send it by value, and then rewrite Python's own class."""
    if kind.__flags__ & _IS_HEAP_TYPE or kind.__module__ not in ("builtins", "sys"):
        return False
    is_known = kind in cloudpickle.cloudpickle._BUILTIN_TYPE_NAMES
    return not is_known and getattr(sys.modules[kind.__module__], kind.__name__, None) is not kind


def _native_class(module: str, name: str) -> type:
    """One of Python's own that no name leads to."""
    due: list[type] = [object]
    for kind in due:
        if (kind.__module__, kind.__name__) == (
            module,
            name,
        ) and not kind.__flags__ & _IS_HEAP_TYPE:
            return kind
        below: list[type] = type.__subclasses__(kind)
        due += [it for it in below if not it.__flags__ & _IS_HEAP_TYPE]
    raise TypeError(f"this process has no class {module}.{name}")


_IS_HEAP_TYPE = 1 << 9
_OF_SYS = "flags", "float_info", "hash_info", "int_info", "thread_info", "version_info"
_REDUCERS = {
    **cloudpickle.Pickler.dispatch_table.maps[0],
    **_annotations.REDUCERS,
    CodeType: _reduce_code,
    functools.cached_property: _reduce_cached_property,
    # On Python 3.14 its own pickle does not load.
    functools.partialmethod: lambda it: (object.__new__, (type(it),), vars(it)),
    **{type(getattr(sys, it)): _by_name(f"sys:{it}") for it in _OF_SYS},
    type(dataclasses.MISSING): _by_name("dataclasses:MISSING"),
    type(dataclasses.KW_ONLY): _by_name("dataclasses:KW_ONLY"),
}
if sys.version_info >= (3, 15):
    # A global that `lazy import` has bound, and that nothing has read yet, goes as what it names.
    _REDUCERS[types.LazyImportType] = lambda it: (operator.getitem, ((it.resolve(),), 0))


def _has_a_class_of_its_own(module: object) -> bool:
    """As mpmath has. cloudpickle knows only plain modules."""
    kind = type(module)
    if kind is ModuleType or not issubclass(kind, ModuleType) or kind in copyreg.dispatch_table:
        return False
    hooks = [name for it in kind.__mro__[:-1] for name in vars(it) if name.startswith("__reduce")]
    return not hooks and sys.modules.get(_core.variables_of(module).get("__name__", "")) is module


class _Global:
    def __init__(self, module: str, name: str) -> None:
        self._name = f"{module}:{name}"

    def __reduce__(self) -> tuple[object, ...]:
        return pkgutil.resolve_name, (self._name,)


class Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    # What it pickles is a module's, so every worker gets a copy.
    is_of_module = False

    def __init__(self, file: object, protocol: int, buffers: object = None) -> None:
        # It is asked about every object, and cloudpickle's own ChainMap answers in Python.
        self.dispatch_table = copyreg.dispatch_table | _REDUCERS
        super().__init__(file, protocol, buffers)
        # What the classes so far hold, by id.
        self._attributes: dict[int, tuple[object, type, str]] = {}
        self._generators = _generators.kinds()
        self._is_of_function = False
        # The ids of the globals, variables and defaults of the functions so far.
        self._held_by_functions: set[int] = set()
        self._script: _script_globals.Namespace | None = None
        self._is_clients = not _core.installed_bundle()
        # Only a ref's value has buffers beside it.
        self._is_stored = buffers is not None
        self._file, self._editions = file, list[_editions.Edition]()

    def dump(self, value: object) -> None:
        self._is_of_function = type(value) is _core.RemoteFunction
        super().dump(value)
        if self._is_of_function and type(self) in (Pickler, Careful):
            _editions.append(self._file, [*_editions.of_remote(value), *self._editions])

    @functools.cached_property
    def _markers(self) -> dict[int, tuple[str, str]]:
        return _markers.of_modules()

    def reducer_override(self, value: Any) -> object:
        kind = type(value)
        if issubclass(kind, _CODE):
            return self._reduce_code(value)
        if kind is CACHED and value.__module__ == "__main__":
            return _reduce_shared(value) if _caches.is_shared(value) else _reduce_cached(value)
        # A decorator's wrapper goes by its name, as a function does.
        is_wrapper = callable(value) and kind is not _core.RemoteFunction
        if is_wrapper and "__qualname__" in _core.variables_of(value):
            _core.note_pickled(value)
        if issubclass(kind, self._generators):
            is_held = id(value) in self._held_by_functions or id(value) in self._attributes
            is_held = is_held or self._is_of_function or self.is_of_module
            return _generators.reduce(value, is_held, not self._is_stored and type(self) is Pickler)
        if issubclass(kind, BaseException):
            return _exception_parts.reduce(value)
        if kind is object:
            if name := self._is_clients and not self.is_of_module and _core.name_of_global(value):
                return _Global(*name).__reduce__()
            reduced = _script_globals.reduce_marker(value)
            if reduced is not NotImplemented:
                return reduced
            if not self._is_clients and (name := self._markers.get(id(value))):
                return _markers.find, name
        if hasattr(kind, "__del__") and not self.is_of_module and type(self) is Pickler:
            return _finalisers.reduce(value, self._is_clients)
        attribute = self._attributes.get(id(value))
        return _classes.reduce_attribute(*attribute) if attribute else NotImplemented

    def _reduce_code(self, value: Any) -> object:
        _core.note_pickled(value)
        if isinstance(value, type) and _is_unnamed(value):
            return _native_class, (value.__module__, value.__name__)
        if isinstance(value, type) and _classes.is_by_value(value):
            self._attributes |= {
                id(it): (it, value, name) for name, it in vars(value).copy().items()
            }
            reduced = _classes.reduce(value)
            if self._is_clients and self._is_stored:
                _classes.note(value)
            return reduced
        if _has_a_class_of_its_own(value):
            return importlib.import_module, (value.__name__,)
        return super().reducer_override(value)

    def _dynamic_function_reduce(self, value: FunctionType) -> object:
        """cloudpickle calls this for a function that goes by value."""
        if value.__code__ is _DISPATCHER.__code__:
            return _reduce_dispatcher(value)
        reduced = super()._dynamic_function_reduce(_annotations.evaluated(value))
        held = [*reduced[2][1]["__globals__"].values(), *(value.__defaults__ or ())]
        cells = gc.get_referents(*value.__closure__ or ())
        self._held_by_functions.update(map(id, held + cells))
        if self._is_of_function:
            # After `from rates import TABLE`, the function's table is the module's.
            used = reduced[2][1]["__globals__"]
            used |= {
                k: _Global(*name) for k, v in used.items() if (name := _core.name_of_global(v))
            }
        if self._is_of_function:
            self._editions += _editions.of_function(value, cells)
        if self._is_stored and not self._is_clients:
            return _script_globals.reduce_for_result(value, reduced)
        if self.is_of_module or value.__globals__ is not _script_globals.of_this_process():
            return reduced
        make, (code, names, *rest), state, *_ = reduced
        _constants.note(None, state[1]["__globals__"])
        if self._is_stored:
            _script_globals.note(value, state[1]["__globals__"])
        self._script = self._script or _script_globals.Namespace(names, self._is_of_function)
        return make, (code, self._script, *rest), state, None, None, _script_globals.fill


class Careful(Pickler):
    """For a task's second try. A global that the task has made unfit to travel goes as it came."""

    def _dynamic_function_reduce(self, value: FunctionType) -> object:
        reduced: Any = super()._dynamic_function_reduce(value)
        if value.__code__ is not _DISPATCHER.__code__:
            used, first = reduced[2][1]["__globals__"], _script_globals.as_they_came(value)
            for name in used.keys() & first.keys():
                if used[name] is not first[name] and not _can_pickle(used[name]):
                    used[name] = first[name]
        return reduced


def _can_pickle(value: object) -> bool:
    try:
        _core.load_apart(lambda: Pickler(io.BytesIO(), 5).dump(value))
    except TypeError:
        return False
    return True


def dumps(value: object) -> bytes:
    try:
        Pickler(file := io.BytesIO(), protocol=5).dump(value)
    except TypeError:
        Careful(file := io.BytesIO(), protocol=5).dump(value)
    return file.getvalue()

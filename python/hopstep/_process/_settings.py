"""The settings of a client's process that change what code computes, and so travel."""

import abc
import contextlib
import functools
import os
import pickle
import re
import sys
import threading
import time
import warnings
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, NamedTuple

import cloudpickle

from hopstep import _core
from hopstep._files import folder as _starting
from hopstep._modules._unshipped import Unshipped
from hopstep._process import _locales, _logging, _options, _variables

_DEFAULT_DECIMAL = (28, "ROUND_HALF_EVEN", -999999, 999999, 1, 0)
_DEFAULT_TRAPS = ["DivisionByZero", "InvalidOperation", "Overflow"]
_DEFAULT_NUMPY = {"divide": "warn", "over": "warn", "under": "ignore", "invalid": "warn"}
_DEFAULT_PRECISION, _DEFAULT_RECURSION = _DEFAULT_DECIMAL[0], 1000

_store: dict[bytes, bytes] = vars(os.environ)["_data"]


def _folder() -> str | None:
    try:
        return os.getcwd()
    except FileNotFoundError:
        return None


def _read_inherited() -> dict[bytes, bytes]:
    """What the process was started with belongs to its machine."""
    started = {}
    # A process that has changed its user may not read it.
    with contextlib.suppress(PermissionError), open("/proc/self/environ", "rb") as file:
        started = dict(it.partition(b"=")[::2] for it in file.read().split(b"\0") if b"=" in it)
    # Setting the process's title wipes that. Python itself may set LC_CTYPE.
    return {
        name: value
        for name, value in _store.copy().items()
        if not started or started.get(name) == value or name == b"LC_CTYPE"
    }


_inherited = _read_inherited()
_first_folder = _folder()
_start = _starting.describe(_first_folder)
_folders: dict[str, str | None] = {}
_precisions: dict[str, int] = {}
_barred_before: dict[str, tuple[str, ...]] = {}
# By module: the variables that the program had set as its import began.
_set_before: dict[str, dict[bytes, bytes]] = {}
# By module: all the variables as its import ended.
_after: dict[str, dict[bytes, bytes]] = {}
# Imports have set these, and so will a worker's, even if the program has removed them since.
_ever_set: set[bytes] = set()
# Those with which its embedded node was started.
_given_to_node: set[bytes] = set()
# In a worker: where it would be but for the client's `chdir`, and what each thread has been given.
_home: str | None = None
_this_thread = threading.local()
# In a worker: what it had under each name that is barred now.
_set_aside: dict[str, object] = {}


def inherited() -> set[str]:
    """The variables that are still as the process found them."""
    return {os.fsdecode(name) for name, it in _inherited.items() if _store.get(name) is it}


def note_connection(is_embedded: bool) -> None:
    global _given_to_node
    _given_to_node = {it for it in _store.copy() if is_embedded and it[:8] != b"HOPSTEP_"}


def _is_chosen(folder: str | None) -> bool:
    return folder != _first_folder or _core.has_chosen_folder()


def _barred() -> tuple[str, ...]:
    return (*sorted(name for name, it in sys.modules.copy().items() if it is None),)


def note_import(name: str) -> None:
    _locales.note_import(name)
    _set_before[name] = {k: it for k, it in _store.copy().items() if it is not _inherited.get(k)}
    if _is_chosen(folder := _folder()):
        _folders[name] = folder
    if barred := _barred():
        _barred_before[name] = barred
    if (decimal := _decimal()) and decimal[0][0] != _DEFAULT_PRECISION:
        _precisions[name] = decimal[0][0]


def note_import_ended(name: str) -> None:
    # A reload has no note of its beginning.
    if name in _set_before and name not in _after:
        _ever_set.update(_store.copy().keys() - _set_before[name].keys())
    _after[name] = _store.copy()


def set_since(module: str, names: set[str]) -> dict[str, bool]:
    """Those that the program first changed after its import, and whether each was there before."""
    after, now = _after.get(module, _store), _store.copy()
    keys = [it for it in map(os.fsencode, sorted(names)) if after.get(it) is _inherited.get(it)]
    return {os.fsdecode(it): it in after for it in keys if after.get(it) != now.get(it)}


class Settings(NamedTuple):
    """Each is empty while it is as in a new process."""

    # `None` is for one that the program has removed.
    variables: dict[bytes, bytes | None]
    folder: str | None
    # That in which each module's import began, if it was not the first.
    folders: dict[str, str | None]
    recursion_limit: int | None
    # Each names its categories by module and name.
    warning_filters: list[Any]
    decimal: tuple[Any, ...] | None
    numpy_errors: dict[str, str] | None
    loggers: _logging.Settings | None
    locales: dict[str, _locales.Locale] | None = None
    options: dict[_options.Key, bytes] | None = None
    # By module: what its import found in the variables that the program has since set again.
    earlier_variables: dict[str, dict[bytes, bytes | None]] | None = None
    # Only a job that 0.5.0 saved has these.
    outputs: list[tuple[str, int]] | None = None
    # By module: `decimal`'s as its import began, if it was not the first.
    precisions: dict[str, int] | None = None
    late_variables: bytes = b""
    folder_since_init: str | None = None
    # The modules that `None` in `sys.modules` bars, and by module those barred as its import began.
    barred: tuple[str, ...] = ()
    barred_before: dict[str, tuple[str, ...]] | None = None
    # The pickle of what numpy's errors call.
    numpy_callback: bytes = b""
    start: _starting.Start | None = None
    # The variables that an embedded node has from the program, which has removed them since.
    withdrawn: tuple[bytes, ...] = ()

    def are_renewed(self) -> bool:
        """Whether `apply_to_thread` has any to set."""
        return bool(self.may_fail_imports() or self.recursion_limit or self.options)

    def may_fail_imports(self) -> bool:
        return bool(self.warning_filters or self.decimal or self.numpy_errors)


def stores() -> list[object]:
    """The dicts, lists and objects that change when a variable or a logger does."""
    return [_store, *_logging.watched()]


def glance() -> tuple[object, ...]:
    """It differs after a change to any of the rest."""
    limit, registrations = sys.getrecursionlimit(), abc.get_cache_token()
    of_libraries = _decimal(), _numpy_errors(), _locales.glance(), _options.glance()
    of_imports = _folder(), _core.has_chosen_folder(), _barred(), _numpy_callback()
    return of_imports, limit, registrations, warnings.filters[:], of_libraries, _logging.inputs()()


def probes() -> list[_options.Probe]:
    """While these and Rust's own checks hold, so would `glance`. They run none of our Python."""
    found = [_options.probe(abc.get_cache_token), _options.probe(_logging.inputs())]
    if _numpy_errors():
        # numpy 2 puts a new object there for each change.
        variable = getattr(sys.modules.get("numpy._core.umath"), "_extobj_contextvar", None)
        found.append(_options.probe(variable.get if variable else sys.modules["numpy"].geterr))
    return found + _options.probes()


def _decimal() -> tuple[Any, ...] | None:
    if not hasattr(decimal := sys.modules.get("decimal"), "getcontext"):
        return None
    it = decimal.getcontext()  # type: ignore[union-attr]
    return (it.prec, it.rounding, it.Emin, it.Emax, it.capitals, it.clamp), it.traps.copy()


def _numpy_errors() -> dict[str, str] | None:
    read = getattr(sys.modules.get("numpy"), "geterr", None)
    return read() if read else None


def _numpy_callback() -> object:
    read = getattr(sys.modules.get("numpy"), "geterrcall", None)
    return read() if read else None


def _pickled_numpy_callback(errors: dict[str, str] | None) -> bytes:
    if not (errors and {"call", "log"} & {*errors.values()} and (callback := _numpy_callback())):
        return b""
    try:
        return bytes(cloudpickle.dumps(callback))
    except Exception as error:
        return pickle.dumps(Unshipped(f"numpy's seterrcall cannot be sent to a task ({error})"))


class _NumpyCallback:
    """It is loaded at its first use, as it may need the program's modules."""

    def __init__(self, pickled: bytes) -> None:
        self._load = functools.cache(lambda: pickle.loads(pickled))

    def __call__(self, *args: object) -> object:
        return self._load()(*args)

    def write(self, text: str) -> object:
        return self._load().write(text)


def describe(connecting: Mapping[str, set[str]] = {}) -> Settings | None:
    """`connecting` has, by module, the variables from which its import makes connections."""
    now, folder, limit, errors = _store.copy(), _folder(), sys.getrecursionlimit(), _numpy_errors()
    variables = {
        name: now.get(name)
        for name in sorted(now.keys() | _inherited.keys() | _ever_set.copy())
        # By identity, which shows one that has been set to what it was.
        if name not in now or now[name] is not _inherited.get(name)
        if not name.startswith(b"HOPSTEP_")
    }
    filters = [
        (action, message, [(it.__module__, it.__qualname__) for it in _each(category)], *rest)
        for action, message, category, *rest in warnings.filters
    ]
    decimal = _portable(_decimal())
    earlier = {
        module: it for module, set_ in _set_before.copy().items() if (it := _since(set_, now))
    }
    for module, names in sorted(connecting.items()):
        for name in [it for it, was_there in set_since(module, names).items() if not was_there]:
            earlier.setdefault(module, {})[os.fsencode(name)] = None
    settings = Settings(
        variables,
        folder if _is_chosen(folder) else None,
        _folders.copy(),
        limit if limit != _DEFAULT_RECURSION else None,
        # Any other action only prints.
        filters if any(it[0] == "error" for it in filters) else [],
        decimal if decimal != (_DEFAULT_DECIMAL, _DEFAULT_TRAPS) else None,
        errors if errors != _DEFAULT_NUMPY else None,
        _logging.describe(),
        _locales.describe(),
        _options.describe(),
        earlier,
        None,
        _precisions.copy(),
        _core.describe_late_variables(variables, _inherited),
        folder if _core.has_moved_since_init() else None,
        _barred(),
        _barred_before.copy(),
        _pickled_numpy_callback(errors),
        _start,
        (*sorted(_given_to_node - now.keys() - variables.keys()),),
    )
    return settings if any(settings) else None


def _since(before: dict[bytes, bytes], now: dict[bytes, bytes]) -> dict[bytes, bytes | None]:
    changed = {name: it for name, it in before.items() if now.get(name) != it}
    return {name: it for name, it in changed.items() if not name.startswith(b"HOPSTEP_")}


def _each(category: Any) -> tuple[type, ...]:
    return category if isinstance(category, tuple) else (category,)


def apply_to_process(settings: Settings) -> None:
    """Before any of the client's modules is imported."""
    global _home
    if settings.late_variables:
        _core.expect_late_variables(settings.late_variables, _variables.fixed)
    _set_variables(settings.variables)
    bundle = _core.installed_bundle()
    if settings.start and bundle and bundle.working_dir is None:
        _starting.enter(settings.start, settings.folder)
    if (settings.folder or settings.folders) and bundle and bundle.working_dir is None:
        _home = _folder()
        _go_to(settings.folder)
    elif bundle and bundle.working_dir and (folder := settings.folder_since_init):
        _home = _folder()
        if f"{folder}/".startswith(f"{bundle.working_dir}/"):
            os.makedirs(folder := bundle.locate(folder), exist_ok=True)
        settings.folders.clear()
        _go_to(folder)
    if settings.locales:
        _locales.apply(settings.locales[""])
    if settings.options:
        _options.install(settings.options)
    _bar(settings.barred)


@contextlib.contextmanager
def barring(names: Iterable[str]) -> Iterator[None]:
    before = [*_set_aside]
    _bar(names)
    try:
        yield
    finally:
        _bar(before)


def _bar(names: Iterable[str]) -> None:
    """All others are let in again."""
    modules: dict[str, Any] = sys.modules
    for name in _set_aside.keys() - {*names}:
        if (module := _set_aside.pop(name)) is None:
            modules.pop(name, None)
        else:
            modules[name] = module
    for name in {*names} - _set_aside.keys():
        _set_aside[name], modules[name] = modules.get(name), None


def _set_variables(variables: dict[bytes, bytes | None]) -> None:
    variables = {k: it for k, it in variables.items() if os.fsdecode(k) not in _variables.fixed}
    _core.expect_variables(variables)
    for name, value in variables.items():
        if value == _store.get(name):
            continue
        if value is None:
            del os.environb[name]
        else:
            os.environb[name] = value
        if name == b"TZ":
            time.tzset()


def _go_to(folder: str | None) -> None:
    # Another machine may not have it.
    with contextlib.suppress(OSError):
        os.chdir(folder or _home or ".")


@contextlib.contextmanager
def of_import(settings: Settings | None, module: str) -> Iterator[None]:
    """A module is imported in the folder, the locale and the variables that the client's had."""
    with contextlib.ExitStack() as stack:
        if settings and _home:
            stack.enter_context(_in_folder_of(settings, module))
        if settings and settings.locales:
            stack.enter_context(_locales.of_import(settings.locales, module))
        if settings and (variables := (settings.earlier_variables or {}).get(module)):
            stack.enter_context(_with_variables(variables))
        if settings and (settings.barred or settings.barred_before):
            stack.enter_context(barring((settings.barred_before or {}).get(module, ())))
        if settings:
            stack.enter_context(lenient(settings, module))
        yield


def lenient(settings: Settings, module: str) -> contextlib.ExitStack:
    """Until it is closed. The client may have become strict only after its imports."""
    stack = contextlib.ExitStack()
    if settings.warning_filters:
        stack.enter_context(_without_warnings())
    if settings.numpy_errors and (errors := _numpy_errors()):
        stack.enter_context(_without_float_errors(errors))
    if settings.decimal and _decimal():
        stack.enter_context(_with_lenient_decimals((settings.precisions or {}).get(module)))
    return stack


@contextlib.contextmanager
def _without_warnings() -> Iterator[None]:
    """Unlike `catch_warnings`, it keeps the filters that are added meanwhile."""
    filters: Any = warnings.filters
    filters.insert(0, ours := ("ignore", None, Warning, re.compile(""), 0))
    try:
        yield
    finally:
        with contextlib.suppress(ValueError):
            filters.remove(ours)


@contextlib.contextmanager
def _without_float_errors(before: dict[str, str]) -> Iterator[None]:
    numpy, strict = sys.modules["numpy"], [it for it in before if before[it] in ("raise", "call")]
    numpy.seterr(**dict.fromkeys(strict, "ignore"))
    try:
        yield
    finally:
        numpy.seterr(**{it: before[it] for it in strict})


@contextlib.contextmanager
def _with_lenient_decimals(precision: int | None) -> Iterator[None]:
    context = sys.modules["decimal"].getcontext()
    added = [it for it, on in context.traps.items() if on and it.__name__ not in _DEFAULT_TRAPS]
    before = context.prec
    context.prec = during = precision or max(before, _DEFAULT_PRECISION)
    context.traps.update(dict.fromkeys(added, False))
    try:
        yield
    finally:
        context.traps.update(dict.fromkeys(added, True))
        if context.prec == during:
            context.prec = before


@contextlib.contextmanager
def _with_variables(variables: dict[bytes, bytes | None]) -> Iterator[None]:
    before = {it: _store.get(it) for it in variables}
    _set_variables(variables)
    try:
        yield
    finally:
        # The module that imports it goes on with those that it has set.
        _set_variables({k: it for k, it in before.items() if _store.get(k) == variables[k]})


@contextlib.contextmanager
def _in_folder_of(settings: Settings, module: str) -> Iterator[None]:
    before = _folder()
    _go_to(settings.folders.get(module))
    during = _folder()
    try:
        yield
    finally:
        # The module that imports it goes on where it has left off.
        if _folder() == during:
            _go_to(before)


@contextlib.contextmanager
def kept(settings: Settings | None) -> Iterator[None]:
    """Around an import whose effects the client's settings have already."""
    if not settings:
        yield
        return
    variables, folder = {it: _store.get(it) for it in settings.variables}, _folder()
    given, now = getattr(_this_thread, "given", {}), _of_thread()
    # The task has set these itself.
    its_own: dict[str, Any] = {name: None for name, it in now.items() if given.get(name) != it}
    locale, options, filters = _locales.now(), _options.now(), warnings.filters[:]
    try:
        yield
    finally:
        if not _variables.imports_differ():
            _set_variables(variables)
            _options.put_back(options)
            _keep_defaults(settings, now, filters)
            if settings.locales:
                _locales.choose(locale)
        if _home:
            _go_to(folder)
        if given:
            apply_to_thread(settings._replace(**its_own))
            _this_thread.given = _this_thread.given | {name: given[name] for name in its_own}


def _keep_defaults(settings: Settings, before: dict[str, Any], filters: Iterable[Any]) -> None:
    """What the client has at its default does not travel, so it has undone any import's change."""
    if not settings.recursion_limit:
        sys.setrecursionlimit(before["recursion_limit"])
    if not settings.decimal and _decimal() not in (None, before["decimal"]):
        _set_decimal(*_portable(before["decimal"]) or (_DEFAULT_DECIMAL, _DEFAULT_TRAPS))
    if not settings.numpy_errors and _numpy_errors() not in (None, before["numpy_errors"]):
        sys.modules["numpy"].seterr(**before["numpy_errors"] or _DEFAULT_NUMPY)
    added = [it for it in warnings.filters if it[0] == "error" and it not in filters]
    for it in () if settings.warning_filters else added:
        warnings.filters.remove(it)  # type: ignore[attr-defined]


def _portable(decimal: tuple[Any, ...] | None) -> tuple[Any, ...] | None:
    """With the names of its traps."""
    return decimal and (decimal[0], sorted(it.__name__ for it, on in decimal[1].items() if on))


def _set_decimal(numbers: tuple[Any, ...], traps: list[str]) -> None:
    import decimal

    arguments: Any = *numbers, [], [getattr(decimal, it) for it in traps]
    if repr(context := decimal.Context(*arguments)) != repr(decimal.getcontext()):
        decimal.setcontext(context)


def _of_thread() -> dict[str, object]:
    return {
        "recursion_limit": sys.getrecursionlimit(),
        "warning_filters": [it for it in warnings.filters if it[0] != "ignore" or not it[1]],
        "decimal": _decimal(),
        "numpy_errors": _numpy_errors(),
    }


def apply_to_thread(settings: Settings) -> None:
    """Before each task, and again after an import that the client has had before it set them."""
    _starting.check_set_ups()
    if settings.recursion_limit:
        sys.setrecursionlimit(settings.recursion_limit)
    if settings.decimal:
        _set_decimal(*settings.decimal)
    if settings.numpy_errors:
        with contextlib.suppress(ImportError):
            import numpy

            numpy.seterr(**settings.numpy_errors)  # type: ignore[arg-type]
            if settings.numpy_callback and not numpy.geterrcall():
                numpy.seterrcall(_NumpyCallback(settings.numpy_callback))
    if settings.options:
        _options.apply()
    # Last, as an import may add filters.
    if settings.warning_filters:
        warnings.resetwarnings()
        for action, message, categories, *rest in settings.warning_filters:
            # No warning can be of a class that has not been imported.
            found = [getattr(sys.modules.get(module), name, None) for module, name in categories]
            warnings.filters.extend((action, message, it, *rest) for it in found if it)  # type: ignore[attr-defined]
    if (
        settings.recursion_limit
        or settings.warning_filters
        or settings.decimal
        or settings.numpy_errors
    ):
        _this_thread.given = _of_thread()

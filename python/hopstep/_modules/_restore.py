"""In a worker: gives each of the client's modules what `_snapshot` packed, as it is imported.

A process serves one state, so nothing is ever undone. Saved jobs' pickles name these functions.
"""

import contextlib
import functools
import gc
import importlib
import io
import operator
import os
import pickle
import sys
import threading
from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from pathlib import PosixPath, PurePath
from types import CellType, CodeType, FunctionType, MappingProxyType, MethodType, ModuleType
from typing import Any, NamedTuple

from hopstep import _core
from hopstep._core import Shape
from hopstep._files import handlers, tables
from hopstep._files.worker import stands_for
from hopstep._modules import (
    _connections,
    _contents,
    _copy_paths,
    _early,
    _guards,
    _hashes,
    _leaving,
    _lent,
    _native,
    _sources,
)
from hopstep._modules._contents import Contents, Left, Unset
from hopstep._modules._fingerprint import fingerprint, is_small_data
from hopstep._modules._unshipped import LeftOut, Unshipped, of_old_base
from hopstep._pickles import _classes
from hopstep._process import _log_set_up, _settings, _variables
from hopstep._saved import v0_5
from hopstep.exceptions import StateError

Path = list[str]

# The section that is no module's.
PATCHES = "<patches>"
# A larger array is not copied to guard it.
_MOST_GUARDED = 8 << 20
_SIMPLY_HASHED = {str, int, float, bool, bytes, type(None), type}


class Island(NamedTuple):
    # Those of its objects that an import made.
    paths: list[Path]
    # `None` if the worker's own will not do.
    digest: bytes | None
    # `None` if it is too large to send.
    copy: bytes | None
    is_changed: bool
    neighbours: list[int]


class OwnElse(NamedTuple):
    """A dict's item that cannot travel, and what takes its place if the worker has none."""

    other: object


class _State:
    def __init__(self) -> None:
        self.sections: dict[str, bytes] = {}
        self.islands: list[Island] = []
        # By index: those that share something with each.
        self.ties = defaultdict[int, set[int]](set)
        self.refs: list[object] = []
        self.imported: set[str] = set()
        # The same, in the client's order.
        self.order: list[str] = []
        # The globals of each module that the client has changed, and has not sent.
        self.at_home: dict[str, list[str]] = {}
        self.early: dict[str, list[_early.Change]] = {}
        # For each module, the later ones that are imported before it is filled.
        self.declarers: dict[str, list[str]] = {}
        self.settings: _settings.Settings | None = None
        # A check of each variable that the client inherited, and its code names.
        self.inherited: dict[str, int] = {}
        # By id: the module and the name of those of the worker's own objects that are globals.
        self.names: dict[int, tuple[str, str]] = {}
        self.is_prepared = False
        # The libraries through which a set-up may change tables.
        self.databases: list[str] = []
        # The places that tasks write, if other threads may do so during an import.
        self.of_threads: list[tuple[Path, str | None]] = []
        # A job that 0.5.0 saved has none, and nobody to mend it if it were refused.
        self.has_rule = False
        # Why no task may run, and the pickle of a hook that has yet to.
        self.refusal: str | None = None
        self.hook: bytes | None = None
        # For each section that has been loaded, what later ones hold too.
        self.shared: dict[str, tuple[object, ...]] = {}
        self.parts: dict[int, tuple[object, ...]] = {}
        # The islands of which the worker's own will do.
        self.equal: set[int] = set()
        self.nodes: dict[int, Any] = {}
        # The ids of the worker's own objects that stand for one of the client's.
        self.taken: set[int] = set()
        self.filled: dict[int, Any] = {}
        # The names that were set in each module, by its id.
        self.globals: dict[int, list[str]] = {}
        # Each `TemporaryDirectory` that names the client's folder, with its own.
        self.folders: list[tuple[Any, str]] = []
        # Each is a library's class, a name, and what the client has there.
        self.patches: list[tuple[type, str, object]] = []
        self.classes = _classes.Held()
        # A load has failed, so some module may lack its state.
        self.is_behind = False
        # `begin_task` has nothing left to do.
        self.is_ready = False
        # By outermost import: the thread that is to fill that module, as others wait for its lock.
        self.importers: dict[str, int] = {}


_state = _State()
_this_thread = _guards.this_thread
_setting_up = threading.Lock()


def install(
    sections: dict[str, bytes],
    islands: list[Island],
    refs: list[object],
    imported: list[str],
    declarers: dict[str, list[str]],
    at_home: dict[str, list[str]],
    early: dict[str, list[_early.Change]],
    settings: _settings.Settings | None,
    _generation: int,
    inherited: dict[str, int] | None = None,
    set_ups: list[_variables.SetUp] | None = None,
    databases: list[str] | None = None,
    of_threads: list[tuple[Path, str | None]] | None = None,
    lent: list[_lent.Lent] | None = None,
) -> None:
    _lent.unchecked[:] = lent or []
    _state.databases, _state.of_threads = databases or [], of_threads or []
    _state.inherited = inherited or {}
    _state.has_rule = set_ups is not None
    _variables.guard(set_ups or [], _state.inherited)
    _state.sections, _state.islands, _state.refs = sections, islands, refs
    _state.imported, _state.at_home, _state.settings = set(imported), at_home, settings
    _state.early, _state.declarers, _state.order = early, declarers, imported
    if settings and settings.outputs:
        v0_5.spare(settings.outputs, imported)
    for index, island in enumerate(islands):
        for other in island.neighbours:
            _state.ties[index].add(other)
            _state.ties[other].add(index)


def refuse_tasks(why: str) -> None:
    _state.refusal = why


def expect_connections(described: list[Any]) -> None:
    _core.expect_connections(described)


def set_hook(pickled: bytes) -> None:
    _state.hook = pickled


def _run_hook() -> None:
    """If it raises, so does the task, and the next one tries again."""
    with _setting_up:
        if pickled := _state.hook:
            with handlers.importing("worker_process_setup_hook"):
                _core.load_apart(lambda: pickle.loads(pickled))()
            _state.hook = None


def _prepare() -> None:
    if not _state.is_prepared:
        _state.is_prepared = True
        if _state.settings:
            _settings.apply_to_process(_state.settings)
            if _state.settings.loggers:
                _log_set_up.apply(_state.settings.loggers, contextlib.ExitStack())
        tables.guard(_state.databases)
        _variables.keep_levels()


def begin_task() -> Callable[[str, bool], None] | None:
    """Gives what is to be told as each import begins and ends, if anything is."""
    if _state.refusal:
        raise StateError(_state.refusal)
    _prepare()
    if _state.is_behind or (PATCHES in _state.sections and PATCHES not in _state.shared):
        with _outermost():
            pass
    if _state.settings:
        _settings.apply_to_thread(_state.settings)
    if _state.hook:
        _run_hook()
    if _state.settings and _state.settings.withdrawn:
        _variables.withdraw(_state.settings.withdrawn)
    _state.is_ready = not (_state.is_behind or (_state.settings and _state.settings.are_renewed()))
    return _note_import if _state.settings and _state.settings.may_fail_imports() else None


def _note_import(name: str, is_beginning: bool) -> None:
    """The client has had its libraries' warnings too."""
    under_way = vars(_this_thread).setdefault("libraries", {})
    if not is_beginning:
        under_way.pop(name, contextlib.ExitStack()).close()
    elif _state.settings and not under_way and _guards.is_a_librarys(name):
        under_way[name] = _settings.lenient(_state.settings, name)


@contextlib.contextmanager
def importing(module: ModuleType, name: str) -> Iterator[None]:
    """The client's state comes after all that its imports did, so it is applied as they end."""
    _prepare()
    with contextlib.ExitStack() as stack:
        if name in _state.imported and not getattr(_this_thread, "is_importing", False):
            # The import may patch `get_ident`, as gevent does.
            _state.importers[name] = threading.get_native_id()
            stack.callback(_state.importers.pop, name, None)
            stack.enter_context(_outermost())
        elif name in _state.sections and getattr(_this_thread, "is_importing", False):
            _this_thread.unfilled.enter_context(_guards.held_back(module))
        if name in _state.imported and _needs_guard(module):
            stack.enter_context(_guarded())
        known = _state.settings if name in _state.imported else None
        for change in _state.early.get(name, ()):
            _change_early(*change)
        with _variables.noting_reads(), _settings.of_import(known, name):
            yield
        _core.note_made(name, module)
        _compare_islands(name)
        _guards.refuse(module, _state.at_home.get(name, []), _state.has_rule)


def _needs_guard(module: ModuleType) -> bool:
    """The guard cannot tell the import's changes from another thread's, so it is used sparingly."""
    if getattr(_this_thread, "is_guarded", False) or not _state.filled:
        return False
    loader: Any = module.__loader__
    own = frozenset(it.rpartition(".")[2] for it in _state.imported)
    text = loader.get_source(module.__name__)
    return _sources.imports_own_code(text, own) and _sources.runs_own_code(text, own)


def _change_early(path: Path, name: str | None, pickled: bytes) -> None:
    holder, value = _find(path), pickle.loads(pickled)
    # Tasks may be reading what has the client's latest contents.
    if id(holder) in _state.filled and name in _state.globals.get(id(holder), [name]):
        return
    if name is not None and holder is not Unset:
        _contents.set_variables(holder, {name: value})
    elif type(holder) is type(value):
        _contents.write(holder, _contents.read(value))


@contextlib.contextmanager
def _outermost() -> Iterator[None]:
    was_importing, _this_thread.is_importing = getattr(_this_thread, "is_importing", False), True
    _state.is_behind, _state.is_ready, levels = True, False, _log_set_up.before_import()
    _core.note_work_for_tasks()
    if not was_importing:
        _this_thread.unfilled = contextlib.ExitStack()
    try:
        with _settings.kept(_state.settings):
            yield
            while name := next(filter(_is_due, list(_state.declarers)), None):
                _import_declarers(name)
    finally:
        # If the import has failed, those within it may not have.
        try:
            while name := next(filter(_is_due, list(_state.sections)), None):
                _load(name)
            for patch in _state.patches:
                type.__setattr__(*patch)
            # A stand-in gives way to what a hook or a task puts there.
            _state.patches = [it for it in _state.patches if type(it[2]) is not Unshipped]
        finally:
            _this_thread.is_importing = was_importing
            if not was_importing:
                _this_thread.unfilled.close()
            _log_set_up.after_import(_state.settings.loggers if _state.settings else None, levels)
        _state.is_behind = False
        _core.pass_connections()


@contextlib.contextmanager
def _guarded() -> Iterator[None]:
    """What has the client's contents has the effects of this import already."""
    (before, arrays), own = _filled(), defaultdict[int, set[Any]](set)
    for path, name in _state.of_threads:
        own[id(_find(path) if _core.is_made(path[0]) else Unset)].add(name)
    _this_thread.is_guarded = True
    try:
        yield
    finally:
        _this_thread.is_guarded = False
    for array, data in arrays:
        is_guarded = id(array) not in own and array.flags.writeable
        if is_guarded and array.nbytes == len(data) and array.tobytes() != data:
            array.flat = sys.modules["numpy"].frombuffer(data, array.dtype)
    for holder, contents in [it for it in before if None not in own.get(id(it[0]), ())]:
        # What tasks write is the worker's own, so it keeps what any thread has made of it.
        if names_own := own.get(id(holder)):
            now = _contents.read(holder)
            for old, new in (contents.variables, now.variables), (contents.fields, now.fields):
                old.update({it: new.get(it, Unset) for it in names_own if it in old or it in new})
        if issubclass(type(holder), ModuleType):
            names = _state.globals[id(holder)]
            _contents.set_variables(holder, {it: contents.variables.get(it, Unset) for it in names})
        elif issubclass(type(holder), type):
            # What it has gained is a library's, such as an ORM's reverse relation.
            _contents.set_variables(holder, contents.variables)
        elif not _is_same(contents, _contents.read(holder)):
            _contents.write(holder, contents)


def _filled() -> tuple[list[tuple[Any, Contents]], list[tuple[Any, bytes]]]:
    """All that has had the client's contents, or has come with them; and the arrays in that."""
    holders, arrays = [], []
    stack, seen = list(_state.filled.values()), set()
    array = getattr(sys.modules.get("numpy"), "ndarray", None)
    while stack:
        if id(value := stack.pop()) in seen:
            continue
        seen.add(id(value))
        shape = _core.shape_of(value)
        if id(value) in _state.filled or shape in (Shape.RECORD, Shape.CELL):
            holders.append((value, contents := _contents.read(value)))
            names = _state.globals.get(id(value), contents.variables)
            held = (
                *(contents.items or ()),
                *map(contents.variables.get, names),
                *contents.fields.values(),
            )
            stack += [it for it in held if _core.shape_of(it) != Shape.VALUE]
        elif shape == Shape.FIXED:
            stack += gc.get_referents(value)
        elif shape == Shape.FUNCTION:
            stack += value.__closure__ or ()
        elif type(value) is array and value.nbytes <= _MOST_GUARDED and not value.dtype.hasobject:
            arrays.append((value, value.tobytes()))
    return holders, arrays


def _is_same(old: Contents, new: Contents) -> bool:
    def ids(it: Contents) -> list[list[int]]:
        lists = it.keys, it.items, it.variables, it.variables.values(), it.fields.values()
        return [list(map(id, each or ())) for each in lists]

    return ids(old) == ids(new)


def _is_due(name: str) -> bool:
    is_there = name == PATCHES or (_core.is_made(name) and name in sys.modules)
    is_ours = _state.importers.get(name) in (None, threading.get_native_id())
    return is_there and is_ours and name not in _state.shared


class _Unpickler(pickle.Unpickler):
    def persistent_load(self, value: Any) -> object:
        return value


def _load_all(pickles: bytes) -> Any:
    """Gives the last."""
    file, last = io.BytesIO(pickles), None
    unpickler, outer = _Unpickler(file), getattr(_this_thread, "hashed", None)
    _this_thread.hashed = hashed = list[tuple[object, Contents]]()
    try:
        # What holds a module may have got it before the client barred it.
        with _state.classes, _settings.barring(()):
            while file.tell() < len(pickles):
                last = _core.load_apart(unpickler.load)
    finally:
        _this_thread.hashed = outer
    for holder, contents in hashed:
        _contents.write(holder, contents)
    return last


def _import_declarers(name: str) -> None:
    """They must find it as the client's imports did, before it has what they made of it."""
    for later in _state.declarers.pop(name, ()):
        # Only the tasks that import it fail.
        with contextlib.suppress(Exception, SystemExit):
            importlib.import_module(later)


def _load(name: str) -> None:
    _import_declarers(name)
    _state.shared[name] = _load_all(_state.sections[name])


def _find(path: Path | None) -> Any:
    """The worker's own, or `Unset`."""
    if path is None:
        return Unset
    name, *steps = path
    found = _core.find_made(name, sys.modules.get(name) or importlib.import_module(name), steps)
    if found and len(steps) == 1:
        _state.names[id(found[0])] = name, steps[0][1:]
    return found[0] if found else Unset


def _missing(path: Path) -> Unshipped:
    return Unshipped(
        f"{''.join(path)} cannot be sent to a task, and the import on this node made no such "
        "object: make it in the task, or whenever its module is imported"
    )


def _too_large(path: Path) -> Unshipped:
    return Unshipped(
        f"the import on this node gave {''.join(path)} another value than the client's, and it is "
        "too large to send with each state: store it with hopstep.put and pass the ref"
    )


def shared(name: str, index: int) -> object:
    if name not in _state.shared:
        _find([name])
        _load(name)
    return _state.shared[name][index]


def leave() -> list[object]:
    """Before the exit handlers. Gives the objects that are not to be finalised."""
    for owner, name in _state.folders:
        owner.name = name
    unused = _leaving.unused_copies()
    _leaving.take_back(lambda: _filled()[0])
    return unused


def ref(index: int) -> object:
    return _state.refs[index]


def named(value: object, number: int, name: str | None) -> object:
    """One object for all sections, which is a library's own if that has it too."""
    library, _, key = (name or "").partition(":")
    ours = _core.variables_of(sys.modules.get(library)).get(key)
    is_equal = name and type(ours) is type(value) and repr(ours) == repr(value)
    return _state.nodes.setdefault(number, ours if is_equal else value)


def with_address(name: str, cls: type) -> str:
    return f"{name}:{id(cls)}"


def unpack(pickled: bytes, places: list[int], named: list[object]) -> object:
    keys, items = pickle.loads(pickled)
    for place, value in zip(places, named, strict=True):
        (items if place < len(items) else keys)[place % len(items)] = value
    return keys, items


def view(mapping: Any) -> object:
    return MappingProxyType(mapping)


def configure(ours: object, state: tuple[_connections.Changes, object]) -> None:
    if type(ours) is not Unshipped:
        if not _variables.imports_differ():
            _connections.apply(ours, state[0])
        _connections.apply_inside(ours, state[0])


def patch(library: str, name: str, value: object) -> None:
    with contextlib.suppress(ImportError):
        unpatched(library, name)
        setattr(importlib.import_module(library), name, value)


def patch_class(library: str, path: str, name: str, value: object) -> None:
    with contextlib.suppress(ImportError):
        cls = operator.attrgetter(path)(importlib.import_module(library))
        _state.patches.append((cls, name, value))


@functools.cache
def unpatched(library: str, name: str) -> object:
    return getattr(importlib.import_module(library), name, None)


def file_of(number: int) -> str | None:
    """The file that this process has open under that descriptor, beyond its standard streams."""
    with contextlib.suppress(OSError):
        file = os.readlink(f"/proc/self/fd/{number}") if 2 < number < 1 << 16 else ""
        return file if os.path.isfile(file) else None
    return None


def descriptor(path: Path, theirs: int, file: str) -> object:
    ours = _find(path)
    is_same = type(ours) is int and file in (file_of(ours), stands_for(ours))
    return ours if is_same else theirs


def module(name: str) -> object:
    try:
        return sys.modules.get(name) or importlib.import_module(name)
    except ImportError as error:
        return Unshipped(f"the client has imported {name}, and this node cannot ({error})")


def own(path: Path, kind: str, variables: dict[str, int]) -> object:
    ours = _find(path)
    if type(ours).__name__ != kind:
        return _missing(path)
    if names := ", ".join(_variables.differing(variables)):
        return Unshipped(
            f"this node's {''.join(path)} was made from the environment variable {names}, which "
            "is not the client's: put that in runtime_env's env_vars, or to use the node's, make "
            "the object in the task"
        )
    return ours


def own_hash(path: Path, check: int, is_changed: bool) -> object:
    ours, label = _find(path), "".join(path)
    if _native.check_of_hash(ours) == check or (_variables.imports_differ() and not is_changed):
        return ours
    return Unshipped(
        f"the client's {label} has other contents than a worker's, and cannot be sent to a task. "
        f'Pass its digest, or call hopstep.per_worker("{label}") to let each worker have its own'
    )


def wrapper(path: Path, wrapped: object) -> object:
    ours = _find(path)
    return ours if _is_like(getattr(ours, "__wrapped__", Unset), wrapped) else _missing(path)


def _is_like(ours: Any, theirs: Any) -> bool:
    """A bound method or a `partial` travels as a copy, and each part of it by itself."""
    if type(ours) is type(theirs) is MethodType:
        return _is_like(ours.__func__, theirs.__func__) and ours.__self__ is theirs.__self__
    if type(ours) is type(theirs) is functools.partial:
        mine, clients = (fingerprint((it.args, it.keywords)) for it in (ours, theirs))
        return _is_like(ours.func, theirs.func) and mine == clients
    return ours is theirs


def register(base: Any, virtual: list[type]) -> None:
    for cls in virtual:
        if isinstance(base, type) and isinstance(cls, type):
            type(base).register(base, cls)  # type: ignore[attr-defined]


def same(path: Path, digest: bytes) -> object:
    ours = _find(path)
    known = _variables.imports_differ() or fingerprint(ours)
    return ours if known is True or (known and known.digest == digest) else _too_large(path)


def local(
    path: Path, pickled: bytes, names_client: bool, exists: bool, is_temporary: bool
) -> object:
    """Ours, if it names this process or machine, or a file that the client has at another path."""
    ours, theirs = _find(path), pickle.loads(pickled)
    if type(ours) is not type(theirs):
        # One from `importlib.resources` is in the node's copy, which may be all that it has.
        is_resource = isinstance(ours, type(theirs)) and isinstance(ours, PurePath)
        return ours if is_resource and _copy_paths.is_in_use(os.fspath(ours)) else theirs
    if names_client:
        return ours if ours in (os.getpid(), str(os.getpid()), os.uname().nodename) else theirs
    bundle = _core.installed_bundle()
    if bundle and bundle.locate("") in os.fspath(ours):
        return ours
    if exists and os.path.exists(ours) and not os.path.exists(theirs):
        return ours
    if is_temporary:
        _leaving.note_path(theirs, ours)
        _share_folder(sys.modules[path[0]], os.fspath(ours), os.fspath(theirs))
    return theirs


def _share_folder(module: ModuleType, ours: str, theirs: str) -> None:
    """A `TemporaryDirectory` is the worker's own, and must agree with the paths made from it."""
    kind: Any = getattr(sys.modules.get("tempfile"), "TemporaryDirectory", None)
    for owner in [it for it in vars(module).copy().values() if type(it) is kind]:
        rest = ours.removeprefix(owner.name)
        if (
            rest != ours
            and theirs.endswith(rest)
            and os.path.isdir(name := theirs.removesuffix(rest))
        ):
            _state.folders.append((owner, owner.name))
            owner.name = name


def _take(ours: object) -> bool:
    """False if it stands for another of the client's objects already."""
    is_free = id(ours) not in _state.taken
    _state.taken.add(id(ours))
    return is_free


def node(number: int, path: Path | None, kind: Any, length: int | None) -> object:
    if number not in _state.nodes:
        ours = _find(path)
        # No name leads to the class of `S = S()`, so that is a copy.
        is_like = _variables.imports_differ() and type.__repr__(type(ours)) == type.__repr__(kind)
        fits = (type(ours) is kind or is_like) and (
            not issubclass(kind, deque) or ours.maxlen == length
        )
        _state.nodes[number] = ours if fits and _take(ours) else _blank(kind, length)
    return _state.nodes[number]


def _blank(kind: Any, length: int | None) -> object:
    """The program's own constructor has had its effect on the client."""
    if kind is ContextVar:
        return ContextVar("unnamed")
    native = next(it for it in kind.__mro__ if type(vars(it).get("__new__")) is type(len))
    made = (object if native.__name__ == "Generic" else native).__new__(kind)
    if issubclass(kind, deque):
        deque.__init__(made, (), length)
    if _core.shape_of(made) == Shape.EVENT:
        made.__init__()
    return made


def function(
    number: int,
    path: Path | None,
    names: tuple[str, str, str, str | None],
    code: CodeType,
    home: str | None,
    cells: tuple[CellType, ...] | None,
) -> object:
    if number not in _state.nodes:
        ours = _find(path)
        is_function = type(ours) is FunctionType
        if is_function and home is None:
            # A library has generated it, with globals of its own.
            space = ours.__globals__
        else:
            space = vars(sys.modules.get(home) or importlib.import_module(home)) if home else None
        fits = (
            is_function
            and ours.__globals__ is space
            and ours.__qualname__ == names[1]
            and list(map(id, ours.__closure__ or ())) == list(map(id, cells or ()))
        )
        if space is None:
            ours = _missing(path or [names[1]])
        elif not (fits and _take(ours)):
            ours = FunctionType(code, space, None, None, cells)
            ours.__name__, ours.__qualname__, ours.__module__, ours.__doc__ = names
        _state.nodes[number] = ours
    return _state.nodes[number]


def own_class(path: Path, home: str, name: str, parents: list[str], _own: Any, *old: type) -> Any:
    """`parents` are its metaclass and its bases. A reload has replaced the `old` ones since."""

    def fits(ours: Any) -> bool:
        return issubclass(type(ours), type) and ours.__qualname__ == name

    ours = _find(path)
    if not fits(ours):
        ours = _find([home, *(f".{it}" for it in name.split("."))])
    if not fits(ours):
        return _missing(path)
    found = [it.__qualname__ for it in (type(ours), *ours.__bases__)]
    # In a job that 0.7.0 saved, an actor's class had no metaclass of its own.
    if found != parents and (found[0], parents) != ("_Remote", ["type", *found[1:]]):
        return _missing(path)
    if bases := {repr(it): it for it in old}:
        try:
            ours.__bases__ = tuple(bases.get(repr(it), it) for it in ours.__bases__)
        except TypeError:
            return Unshipped(of_old_base(home, name))
    return ours


def member(path: Path, kind: Any, name: str) -> object:
    ours = kind._member_map_.get(name, Unset)
    ours = _find(path) if ours is Unset else ours
    return ours if type(ours) is kind and ours._name_ == name else _missing(path)


def _less_unchanged(attributes: dict[str, Any], changes: list[str]) -> dict[str, Any]:
    return {name: value if f".{name}" in changes else Left for name, value in attributes.items()}


def _only_changed(holder: object, keys: Any, items: Any, changes: set[str]) -> tuple[Any, Any]:
    """The client's items where it has changed them since its import, and else the worker's."""
    if items is None or all(it.startswith(".") for it in changes):
        return None, None
    ours = _contents.read(holder)
    if keys is None:
        own = (
            ours.items
            if ours.items and issubclass(type(holder), list) and "" not in changes
            else []
        )
        is_kept = [at < len(own) and f"[{at}]" not in changes for at in range(len(items))]
        return None, [own[at] if is_kept[at] else it for at, it in enumerate(items)]
    merged = dict(zip(keys, items, strict=True))
    if changes - {""}:
        pairs = zip(ours.keys or (), ours.items or (), strict=True)
        merged |= {k: it for k, it in pairs if (step := _core.item_step(k)) and step not in changes}
    return list(merged), list(merged.values())


def _differing_variables() -> set[str]:
    """Those that the client only inherited, and that an import has found otherwise here."""
    if differing := set(_variables.differing(_state.inherited)):
        bundled: dict[str, Any] = {
            it: vars(sys.modules[it]).get("__loader__") for it in _state.imported & {*sys.modules}
        }
        _sources.read_again(
            {
                name: it.get_source(name) or ""
                for name, it in bundled.items()
                if hasattr(it, "get_source")
            }
        )
    return differing


def _from_inherited(
    module: ModuleType, theirs: dict[str, Any], changes: list[str]
) -> dict[str, Any]:
    """Beside `env_vars`, what the import made from another variable is still the client's."""
    ours, found = vars(module), {}
    names = [it for it in theirs if f".{it}" not in changes and _differs(ours.get(it), theirs[it])]
    differing = _differing_variables() if names else set()
    for name in names if differing else ():
        behind = _sources.variables_behind(module.__name__, name)
        if behind & differing and behind.isdisjoint(_variables.fixed):
            found[name] = theirs[name]
        elif others := sorted(_sources.variables_within(module.__name__, name) & differing):
            found[name] = Unshipped(
                f"{module.__name__}.{name} is made from one of the env_vars and from "
                f"{', '.join(others)}, which is not the client's on this node: put that in "
                "env_vars too"
            )
    return found


def _steps_from_inherited(holder: object, theirs: Contents) -> list[str]:
    """The same for a global's entries and attributes. One made from both is the worker's."""
    if not (name := _state.names.get(id(holder))):
        return []
    if theirs.keys is None and _differs(_contents.read(holder).items, theirs.items):
        differing, used = _differing_variables(), _sources.variables_behind(*name)
        return [""] if used & differing and not used & _variables.fixed else []
    ours = _by_step(_contents.read(holder))
    steps = [step for step, it in _by_step(theirs).items() if _differs(ours.get(step), it)]
    differing = _differing_variables() if steps else set()
    behind = {it: _sources.variables_behind_step(*name, it) for it in steps if differing}
    return [step for step, it in behind.items() if it & differing and not it & _variables.fixed]


def _by_step(contents: Contents) -> dict[str, object]:
    pairs = zip(contents.keys or (), contents.items or (), strict=False)
    attributes = {f".{name}": it for name, it in (contents.variables | contents.fields).items()}
    return attributes | {f"[{key!r}]": it for key, it in pairs if type(key) is str}


def _differs(ours: object, theirs: object) -> bool:
    is_plain = all(is_small_data(it) or issubclass(type(it), PurePath) for it in (ours, theirs))
    return is_plain and ours != theirs


def fill_module(
    name: str, variables: dict[str, Any], changes: list[str], _subclasses: object
) -> None:
    module = sys.modules[name]
    if _variables.imports_differ():
        variables = _less_unchanged(variables, changes) | _from_inherited(
            module, variables, changes
        )
    _contents.set_variables(module, variables)
    _state.filled[id(module)], _state.globals[id(module)] = module, list(variables)


def _as_shipped(theirs: list[Any] | None, ours: Any) -> list[Any] | None:
    """No step leads to a key, so `local` cannot keep those that name the node's copy."""
    bundle = _core.installed_bundle()
    # The copy is written only once an import or a task needs it.
    if not (theirs and bundle and os.path.exists(bundle.locate(""))):
        return theirs
    copies = [type(it)(bundle.locate(os.fspath(it))) if _is_a_path(it) else Unset for it in theirs]
    return [copy if copy in ours else it for it, copy in zip(theirs, copies, strict=True)]


def _is_a_path(value: Any) -> bool:
    return type(value) in (str, PosixPath) and str(value).startswith("/")


def fill(holder: Any, filling: tuple[Any, ...]) -> None:
    if type(holder) is Unshipped:
        return
    (keys, items), variables, fields, changes = filling
    if _variables.imports_differ() and (
        id(holder) in _state.taken or issubclass(type(holder), type)
    ):
        changes = [
            *changes,
            *_steps_from_inherited(holder, Contents(keys, items, variables, fields)),
        ]
        variables, fields = _less_unchanged(variables, changes), _less_unchanged(fields, changes)
        keys, items = _only_changed(holder, keys, items, set(changes))
    if id(holder) in _state.taken and type(holder) in (dict, set) and holder:
        keys, items = (
            (_as_shipped(keys, holder), items) if keys else (keys, _as_shipped(items, holder))
        )
    if keys and items and OwnElse in set(map(type, items)):
        pairs = zip(keys, items, strict=True)
        pairs = [(k, dict.get(holder, k, v.other) if type(v) is OwnElse else v) for k, v in pairs]  # type: ignore[assignment]
        keys, items = ([pair[side] for pair in pairs if pair[1] is not Unset] for side in (0, 1))
    if id(holder) in _state.taken and _leaving.has_finaliser(holder):
        _leaving.note_owner(holder, variables | fields, changes)
    formulas = _hashes.take(variables) | _hashes.take(fields)
    contents = Contents(keys, items, variables, fields)
    if set(map(type, keys or (issubclass(type(holder), set) and items) or ())) <= _SIMPLY_HASHED:
        _contents.write(holder, contents)
    else:
        # A key that leads back here has yet to get its contents, and so its hash.
        _this_thread.hashed.append((holder, contents))
        with contextlib.suppress(Exception):
            _contents.write(holder, contents)
    _hashes.compute(holder, formulas)
    if type(holder) is FunctionType and {"dispatch", "_clear_cache"} <= vars(holder).keys():
        # A `singledispatch` function may have chosen during the import, from fewer.
        vars(holder)["_clear_cache"]()
    if type(holder) not in (FunctionType, CellType) or changes:
        _state.filled[id(holder)] = holder


def part(island: int, index: int, *_nodes: object) -> object:
    if island not in _state.parts:
        _load_islands(_tied_to(island))
    parts = _state.parts[island]
    return parts[min(index, len(parts) - 1)]


def _tied_to(first: int) -> list[int]:
    """It and all that share something with it. They are all the worker's own, or all copies."""
    tied, stack = {first}, [first]
    while stack:
        stack += (more := _state.ties[stack.pop()] - tied)
        tied |= more
    return sorted(tied)


def _load_islands(indexes: list[int]) -> None:
    islands = {index: _state.islands[index] for index in indexes}
    ours = {index: [_find(path) for path in it.paths] for index, it in islands.items()}
    is_there = all(it is not Unset for found in ours.values() for it in found)
    is_kept = is_there and _variables.imports_differ()
    if all(at in _state.equal or (is_kept and not it.is_changed) for at, it in islands.items()):
        _state.parts |= {index: tuple(it) for index, it in ours.items()}
        return
    for index, island in islands.items():
        _state.parts[index] = _copy(ours[index], island)


def _compare_islands(name: str) -> None:
    """Before anything is filled: native code may have copied what an island's nodes hold."""
    for index, island in enumerate(_state.islands):
        homes = {path[0] for path in island.paths}
        is_complete = name in homes and all(map(_core.is_made, homes))
        if is_complete and _will_do([_find(path) for path in island.paths], island):
            _state.equal.add(index)


def _will_do(ours: list[object], island: Island) -> bool:
    if island.digest is None or any(it is Unset for it in ours):
        return False
    known = fingerprint(ours)
    if known and known.digest != island.digest and known.size <= _MOST_GUARDED:
        known = fingerprint(it) if (it := _copy_paths.as_clients(ours)) else None
    return known is not None and known.digest == island.digest


def _copy(ours: list[Any], island: Island) -> tuple[object, ...]:
    if island.copy is None:
        return (_too_large(island.paths[0]),)
    try:
        parts: tuple[Any, ...] = _load_all(island.copy)
    except Exception as error:
        # Then it is as good as a connection.
        if not island.is_changed and all(it is not Unset for it in ours):
            return tuple(ours)
        name = "".join(island.paths[0])
        return (Unshipped(f"the client's {name} cannot be loaded in a task ({error!r})"),)
    _copy_paths.lead_into_copy(parts, ours)
    for own, copy in zip(ours, parts, strict=False):
        _mark_lost(own, copy, "".join(island.paths[0]))
    is_filled = len(parts) == 1 and (_fill_array(ours[0], *parts) or _fill_buffer(ours[0], *parts))
    return (ours[0],) if is_filled else parts


def _mark_lost(own: object, copy: object, label: str) -> None:
    """A library's pickle may leave out attributes that the program has given its object."""
    now = _core.variables_of(copy)
    lost = _core.variables_of(own).keys() - now.keys() if type(own) is type(copy) else set()
    bundle, lost = _core.installed_bundle(), lost - set(dir(type(own))) if lost else lost
    for name in [it for it in lost if it[0] != "_" and bundle and bundle.mentions(it, False)]:
        now[name] = LeftOut(
            f"a task has a copy of {label}, whose pickle leaves out its {name}. Set that in the "
            f'task, or call hopstep.per_worker("{label}") to let each worker have its own'
        )


def _fill_array(ours: Any, theirs: Any) -> bool:
    """In place, so that its views and all else that holds it see the change."""
    numpy = sys.modules.get("numpy")
    if not (numpy and type(ours) is type(theirs) is numpy.ndarray):
        return False
    if (ours.shape, ours.dtype) != (theirs.shape, theirs.dtype) or _core.is_mapped(ours):
        return False
    if 0 in ours.strides or not _take(ours):
        return False
    is_writeable = ours.flags.writeable
    try:
        ours.flags.writeable = True
    except ValueError:
        return False
    ours[...] = theirs
    ours.flags.writeable = is_writeable
    return True


def _fill_buffer(ours: Any, theirs: Any) -> bool:
    """In place, as a writer that cannot travel goes on writing to the worker's own."""
    is_buffer = type(ours) is type(theirs) and type(ours) in (io.StringIO, io.BytesIO)
    if not is_buffer or ours.closed or not _take(ours):
        return False
    try:
        ours.__setstate__(theirs.__getstate__())
    except BufferError:
        return False
    return True

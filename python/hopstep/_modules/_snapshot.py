"""In a client: pickles all of its modules' state that tasks can reach. `_restore` loads that.

Each module has a *section*, a pickle of its globals. What an import made is of three kinds:

- A *node* is a container, a function, a class or a plain object. All its contents travel, and are
  written over those of the worker's own, which so keeps its identity.
- An *island* is a library's object with all that it holds. It is never taken apart: the worker
  keeps its own if that is equal, and else takes a copy.
- What cannot be pickled, such as a lock or a connection, is the worker's own.

All else goes by value.
"""

import abc
import functools
import gc
import itertools
import pickle
import queue
import sys
from collections import defaultdict, deque
from contextvars import ContextVar
from types import CellType, FunctionType, ModuleType
from typing import Any

from hopstep import _core
from hopstep._core import Shape
from hopstep._files import tables
from hopstep._modules import (
    _caches,
    _contents,
    _counters,
    _declared,
    _early,
    _guards,
    _hashes,
    _restore,
    _sources,
    _unshipped,
)
from hopstep._modules._contents import CONSTANTS, Contents, Left, Unset
from hopstep._modules._fingerprint import Fingerprint, fingerprint
from hopstep._modules._rule import Verdict
from hopstep._modules._screening import MOST_SENT_UNCHANGED, Screen, TooDeep
from hopstep._modules._sections import (
    Call,
    Island,
    Section,
    held_by,
    is_a_relation,
    is_an_iterator,
    is_descriptor,
    may_be_a_marker,
    module_of,
    stays,
)
from hopstep._modules._unshipped import Unshipped
from hopstep._pickles import _markers
from hopstep._process import _options, _settings, _variables

# Unless the worker's is likely to differ. This is for all such together.
_MOST_SENT_DIFFERING = 96 << 20
# If smaller islands together take more than a state may, all but the smallest count as large.
_MOST_SENT_IN_PIECES, _SMALLEST_PIECE = 256 << 20, 16 << 10
# The lengths from which these may be that large.
_LEAST_LARGE: dict[type, int] = {str: 2 << 20, bytes: 8 << 20, tuple: 1000, frozenset: 1000}
# A name, the module, its globals that are in reach, and the others that have changed.
Module = tuple[str, ModuleType, list[str] | None, list[str]]
# A library's module or `module:Class`, a name, and what the program has put there.
Patch = tuple[str, str, object]


# By id: the fingerprints of containers that have not changed since their import.
_fingerprints: dict[tuple[int, str], Fingerprint | None] = {}


class Snapshot:
    def __init__(
        self,
        modules: list[Module],
        patches: list[Patch],
        objects: list[Any],
        names: set[str],
        verdict: Verdict,
        is_deep: bool,
    ) -> None:
        self.verdict, self.left = verdict, {it.key for it in verdict.left}
        self._left_in = defaultdict[int, list[str]](list)
        for holder, name in verdict.left:
            self._left_in[id(holder)] += [name] if name else []
        self.modules = {name for name, *_ in modules}
        # Then each of the program's objects is a node, which can wait its turn.
        self.is_deep = is_deep
        self.patches = {id(value) for _, _, value in patches}
        self.patched = {(library, name) for library, name, _ in patches}
        self._weighed: set[int] = set()
        self._room, self._most_sent = _MOST_SENT_DIFFERING, MOST_SENT_UNCHANGED
        self.refs: list[object] = []
        self.islands: list[Island] = []
        # The modules whose imports have made something that cannot travel, with its variables.
        self.connecting = defaultdict[str, set[str]](set)
        # Those that a later import may have changed.
        self.altered = {_home(it.holder) for it in verdict.left}
        # These are since the last section. A worker's exit handlers must not finish them.
        self.buffers: list[object] = []
        self.copies: list[object] = []
        # Nodes that the worker's own objects hold, and so no pickle leads to.
        self.along: list[object] = []
        self.counters: list[_counters.Slot] = []
        # These are by id.
        self.island_of: dict[int, Island] = {}
        self.section_of: dict[int, Section] = {}
        self.pinned: set[int] = set()
        # What a trial has pickled.
        self.sound: dict[int, object] = {}
        self.problems: dict[int, str | None] = {}
        self.large: dict[int, tuple[list[str], bytes]] = {}
        self._numbers: dict[int, int] = {}
        self._libraries = _core.LibraryGlobals()
        # By the id of their type.
        self._markers: dict[int, dict[int, str]] = {}
        self._classes = [it for it in objects if _core.shape_of(it) == Shape.CLASS]
        self.by_address = {str(id(it)): it for it in self._classes if _core.origin_of(it)}
        self._names, self._objects = names, {id(it): it for it in objects}
        self._counts = _counters.Counts([it for it in objects if type(it) is FunctionType])
        self.screen = Screen(self)
        self._buffer_names = _sources.buffers()
        self._pin()
        # The values that have a name, and so may be compared with `is`. Each stays one object.
        attributes = [it for cls in self._classes for it in vars(cls).copy().values()]
        globals_ = [vars(it).get(name) for _, it, wanted, _ in modules for name in wanted or ()]
        values = [it for it in globals_ + attributes if may_be_a_marker(it)]
        self._constants = {
            id(value): (home, name)
            for home, module, wanted, _ in reversed(modules if self.left else [])
            for name in wanted or ()
            if type(value := vars(module).get(name)) in CONSTANTS
        }
        self.named = {id(it): it for it in values + self._libraries.markers()}
        # What the program has put in one must be a part of it wherever else it is met.
        for value in [it for it in objects if _core.shape_of(it) == Shape.OPAQUE]:
            origin = _core.origin_of(value)
            if not origin or id(value) in self.pinned or is_descriptor(value):
                continue
            if origin.changes(value) and not self.library_name(value, Shape.OPAQUE, origin):
                self.island_for(value, origin)

    def origin_of(self, value: object) -> _core.Origin | None:
        """Lists and dicts are known by address, and one of ours may lie where an import's did."""
        origin = _core.origin_of(value)
        if origin and type(value) in (list, dict) and id(value) not in self._objects:
            is_known = (id(value), None) in self.left or id(value) in self._held_by_libraries
            return origin if is_known else None
        return origin

    @functools.cached_property
    def _held_by_libraries(self) -> dict[int, object]:
        """By id: all below the library objects in reach, which `objects` leaves out."""
        seen: dict[int, object] = {}
        stack = [it for it in self._objects.values() if _core.shape_of(it) == Shape.OPAQUE]
        while stack:
            found = held_by(stack.pop(), self, seen)
            stack += [it for it in found if _core.shape_of(it) == Shape.RECORD]
        return seen

    def names_of(self, value: object) -> tuple[int, str | None]:
        """Its number, and its name in a library or a module."""
        name = self._libraries.name_of(value) if type(value) in CONSTANTS else None
        name = name or self._constants.get(id(value))
        return self._numbers.setdefault(id(value), len(self._numbers)), name and ":".join(name)

    def _pin(self) -> None:
        """What a library ties to a class, as an ORM does its tables, cannot give way to a copy."""
        attributes = [it for cls in self._classes for it in vars(cls).copy().items()]
        seen: dict[int, object] = {}
        for name, value in attributes:
            if name.startswith("__") or _core.shape_of(value) != Shape.OPAQUE:
                continue
            if id(value) in self.pinned or not (origin := _core.origin_of(value)):
                continue
            if stays(value, origin) or not fingerprint(value):
                held = [
                    it for it in held_by(value, self, seen) if _core.shape_of(it) == Shape.OPAQUE
                ]
                self.pinned |= {id(it) for it in held if _is_entity(it)}

    def number_of_ref(self, ref: object) -> int:
        self.refs.append(ref)
        return len(self.refs) - 1

    def library_name(self, value: Any, shape: Shape, origin: _core.Origin | None) -> str | None:
        if id(value) in self.patches:
            return None
        if not (found := self._libraries.name_of(value)):
            return self._marker_name(value) if shape == Shape.OPAQUE else None
        if shape == Shape.FUNCTION:
            home = module_of(value)
            is_librarys = bool(home and _core.is_library(home)) and value.__module__ != "__main__"
            is_librarys &= not origin or _core.is_library(value.__module__ or "")
        elif shape == Shape.RECORD and _core.shape_of(type(value)) == Shape.VALUE:
            is_standard = found[0].partition(".")[0] in sys.stdlib_module_names
            is_librarys = is_standard or not origin or _core.is_untouched(value)
        else:
            is_librarys = _core.shape_of(type(value)) == Shape.VALUE
        return ":".join(found) if is_librarys else None

    def _marker_name(self, value: object) -> str | None:
        if id(kind := type(value)) not in self._markers:
            self._markers[id(kind)] = _markers.of_classes(kind)
        return self._markers[id(kind)].get(id(value))

    def island_for(self, value: object, origin: _core.Origin) -> Island | None:
        """`None` if it cannot travel."""
        if id(value) not in self.island_of and id(value) not in self.problems:
            try:
                island = Island(self, value, origin)
            except Exception as error:
                is_data = _unshipped.is_passing(error) or is_an_iterator(value)
                is_lost = is_data and origin.changes(value)
                self.problems[id(value)] = (
                    _unshipped.problem(origin.path, error) if is_lost else None
                )
            else:
                self.islands.append(island)
                self.altered |= {origin.path[0]} if island.is_changed else set()
                self.island_of |= {id(it): island for it in island.members + island.inner}
        return self.island_of.get(id(value))

    def shell(self, value: Any) -> Call:
        """The worker's own if it has one, or else a new one, with nothing in it yet."""
        number = self._numbers.setdefault(id(value), len(self._numbers))
        origin, shape = _core.origin_of(value), _core.shape_of(value)
        path = origin and origin.path
        if shape == Shape.CLASS:
            home, name = value.__module__, value.__qualname__
            parents = type(value), *value.__bases__
            own = [it for it in parents if _core.shape_of(it) == Shape.CLASS]
            labels = [it.__qualname__ for it in parents]
            old = [it for it in own if _core.is_from_before_reload(it)]
            # A library has built the worker's from the new one.
            if any(type(it) not in (type, abc.ABCMeta) for it in old):
                return Call(Unshipped, _unshipped.of_old_base(home, name))
            return Call(_restore.own_class, path, home, name, labels, own, *old)
        if shape == Shape.MEMBER:
            return Call(_restore.member, path, type(value), value._name_)
        if shape == Shape.FUNCTION:
            names = value.__name__, value.__qualname__, value.__module__, value.__doc__
            made_from = value.__code__, module_of(value), value.__closure__
            return Call(_restore.function, number, path, names, *made_from)
        length = value.maxlen if issubclass(type(value), deque) else None
        return Call(_restore.node, number, path, type(value), length)

    def globals(
        self, module: ModuleType, names: list[str]
    ) -> tuple[dict[str, Any], list[str], list[type]]:
        now, origin = vars(module).copy(), _core.origin_of(module)
        changes = origin.changes(module) if origin else {}
        gone = [it[1:] for it in changes if it[1:] in self._names and it[1:] not in now]
        variables = dict.fromkeys(gone, Unset) | {name: now[name] for name in names if name in now}
        variables = {k: it for k, it in variables.items() if (id(module), k) not in self.left}
        for name, value in list(variables.items()):
            is_module = issubclass(type(value), ModuleType)
            if (
                is_module
                and _core.variables_of(value).get("__name__") == f"{module.__name__}.{name}"
            ):
                del variables[name]
            if f".{name}" not in changes:
                self._note_if_large(value, [module.__name__, f".{name}"])
            if (
                type(value) is int
                and f".{name}" not in changes
                and (file := _restore.file_of(value))
            ):
                variables[name] = Call(
                    _restore.descriptor, [module.__name__, f".{name}"], value, file
                )
            elif f".{name}" not in changes and _is_an_address(module.__name__, name, value):
                variables[name] = Left
        if changes or module.__name__ not in _early.before:
            self.altered.add(module.__name__)
        self._note_counters(module, variables, [module.__name__], changes)
        self._note_buffers(variables)
        self.screen.attributes(module, variables, [module.__name__], changes)
        return variables, list(changes), self._subclasses(module)

    def note_counter(self, holder: object, path: list[str], name: str | None = None) -> None:
        if _counters.has_moved(path, slot := _counters.Slot(holder, name)):
            self.counters.append(slot)

    def _note_counters(
        self, holder: object, variables: dict[str, Any], path: list[str], changes: dict[str, bool]
    ) -> None:
        for name in [it[1:] for it in changes if type(variables.get(it[1:])) in (int, float)]:
            if self._counts.only_counts(name):
                self.note_counter(holder, path, name)

    def _note_buffers(self, attributes: dict[str, Any]) -> None:
        for value in [attributes[it] for it in self._buffer_names & attributes.keys()]:
            held = _core.variables_of(value).get("queue", value)
            if _core.shape_of(held) not in (Shape.RECORD, Shape.QUEUE) or _core.is_untouched(held):
                continue
            items = _contents.read(held).items
            if items and not any(map(callable, items)) and not self.screen.error_of(items):
                self.buffers.append(held)

    def patch(self, library: str, name: str, value: object) -> Call:
        patched = {name: value}
        self.screen.attributes(None, patched, [library.replace(":", ".")], {})
        home, _, path = library.partition(":")
        # Nothing shows whether the worker's import makes it too.
        if patched[name] is not value and type(value).__module__ == "functools":
            return Call(int)
        if type(patched[name]) is Unshipped is not type(value):
            label = f"{library.replace(':', '.')}.{name}"
            patched[name] = Unshipped(_unshipped.of_patch(label, self.screen.error_of(value)))
        if not path:
            return Call(_restore.patch, library, name, patched[name])
        # The worker's import may make its like.
        if patched[name] is not value and module_of(value) in self.modules:
            return Call(int)
        return Call(_restore.patch_class, home, path, name, patched[name])

    def _subclasses(self, module: ModuleType) -> list[type]:
        """Those of its classes, which the worker must have if any code asks for them."""
        if "__subclasses__" not in self._names:
            return []
        found = [it for it in self._classes if it.__module__ == module.__name__]
        for cls in found:
            found += [it for it in type.__subclasses__(cls) if not any(it is c for c in found)]
        return found

    def is_too_large(self, path: list[str], size: int) -> bool:
        """To send, for a value that is as its import left it."""
        if size <= self._most_sent:
            return False
        if size > self._room or not _sources.may_differ(path[0], path[1][1:]):
            return True
        self._room -= size
        return False

    def packed_islands(self) -> list[_restore.Island]:
        sizes = [it.file.tell() for it in self.islands]
        if sum(it for it in sizes if it <= MOST_SENT_UNCHANGED) > _MOST_SENT_IN_PIECES:
            self._most_sent = _SMALLEST_PIECE
        return [it.packed() for it in self.islands]

    def _note_if_large(self, value: Any, path: list[str]) -> None:
        kind = type(value)
        if kind in (dict, list, set):
            if not (origin := _core.origin_of(value)):
                return
            path = origin.path
        elif kind not in _LEAST_LARGE or len(value) < _LEAST_LARGE[kind]:
            return
        if id(value) in self._weighed:
            return
        self._weighed.add(id(value))
        if not _core.is_untouched(value):
            return
        key = id(value), f"{path} {_core.reloads()}"
        if key not in _fingerprints:
            _fingerprints[key] = fingerprint(value, must_be_plain=True)
        if (known := _fingerprints[key]) and known.is_plain and self.is_too_large(path, known.size):
            self.large[id(value)] = path, known.digest
            if kind in _LEAST_LARGE:
                self.named[id(value)] = value

    def filling(self, holder: Any) -> tuple[object, ...]:
        """Its contents, less what cannot travel, and the steps that have changed."""
        keys, items, variables, fields = _contents.read(holder)
        for name in self._left_in.get(id(holder), ()):
            (fields if name in fields else variables)[name] = Left
        origin = _core.origin_of(holder)
        changes = origin.changes(holder) if origin else {}
        path = origin.path if origin else [_name_of(holder)]
        # Nobody saw the end of an import that came before hopstep's.
        if origin and (changes or path[0] not in _early.before):
            self.altered.add(path[0])
        if origin and _core.shape_of(holder) in (Shape.RECORD, Shape.CLASS):
            self._note_counters(holder, variables, path, changes)
        elif origin and type(holder) is ContextVar:
            self.note_counter(holder, path)
            self.along += [it for it in gc.get_referents(holder) if _is_a_node(it)]
        self._note_buffers(variables | fields)
        if issubclass(type(holder), queue.Queue) and "unfinished_tasks" in variables:
            # The client's threads will never report to this copy.
            variables["unfinished_tasks"] = len(variables.get("queue", ()))
        if type(holder) is FunctionType and not origin:
            fields["__annotations__"] = _annotations(holder)
        if origin and not changes and _names_by_address(fields.get("__kwdefaults__")):
            fields |= {"__code__": Left, "__kwdefaults__": Left}
        if issubclass(type(holder), type):
            # An ORM adds these as its classes are first used, and so will the worker's.
            added = [name for name in variables if changes.get(f".{name}")]
            variables |= {name: Left for name in added if is_a_relation(variables[name])}
        for name, value in variables.items() if origin else ():
            if type(value) in (str, bytes) and f".{name}" not in changes:
                self._note_if_large(value, [*path, f".{name}"])
        for attributes in (variables, fields):
            self.screen.attributes(holder, attributes, path, changes)
            for name, formula in _hashes.kept_in(holder, attributes).items():
                attributes[name] = formula
        if origin and (addresses := keys or (type(holder) is set and items)):
            self._translate(addresses, path)
        packed: object = keys, items
        if items and len(items) > 100 and set(map(type, items + (keys or []))) <= CONSTANTS:
            values = items + (keys or [])
            is_named = map(self.named.__contains__, map(id, values))
            named = {at: values[at] for at in itertools.compress(itertools.count(), is_named)}
            packed = Call(_restore.unpack, pickle.dumps(packed, 5), [*named], [*named.values()])
        elif items and self.screen.error_of(packed):
            packed = self.screen.items(holder, Contents(keys, items, {}, {}), path, changes)
        return packed, variables, fields, list(changes)

    def _translate(self, keys: list[Any], path: list[str]) -> None:
        """A key that is the `id()` of an object in reach is that of the worker's, or raises."""
        if not self._addressed(keys[0]):
            return
        is_plain = type(keys[0]) is int and _sources.is_keyed_by_address(path[-1][1:])
        for at, key in enumerate(keys):
            if (found := self._addressed(key)) and is_plain and type(key) is int:
                keys[at] = Call(id, *found)
            elif found:
                keys[at] = Call(_guards.refuse_ids, key, found, "".join(path))

    def _addressed(self, key: Any) -> list[object]:
        if type(key) is tuple:
            return [each for it in key for each in self._addressed(it)]
        return [self._objects[key]] if type(key) is int and key in self._objects else []

    def entries(self, cached: object, path: list[str]) -> _caches.Entries:
        """Those of a cache that the program shares."""
        found = [(key, it, self.screen.error_of((key, it))) for key, it in _caches.entries(cached)]
        return [(k, Unshipped(_unshipped.failure(path, e)) if e else it) for k, it, e in found]


def _is_a_node(value: object) -> bool:
    return _core.shape_of(value) == Shape.RECORD and bool(_core.origin_of(value))


def _home(value: object) -> str:
    origin = _core.origin_of(value)
    return origin.path[0] if origin else ""


def _name_of(holder: Any) -> str:
    """An object's own `__getattr__` may raise, or add a key."""
    if type(holder) is CellType:
        return "a closure's variable"
    is_code = issubclass(type(holder), type | FunctionType)
    return holder.__qualname__ if is_code else f"a {type(holder).__name__}"


def _is_an_address(module: str, name: str, value: object) -> bool:
    if type(value) is not int or not 1 << 22 < value < 1 << 57 or "ctypes" not in sys.modules:
        return False
    if not _sources.is_from_native_code(module, name):
        return False
    with open("/proc/self/maps") as maps:
        ranges = [line.split()[0].split("-") for line in maps]
    return any(int(start, 16) <= value < int(end, 16) for start, end in ranges)


def _names_by_address(defaults: object) -> bool:
    """beartype's wrappers so name the classes that it makes, which no path finds in a worker."""
    values = list(defaults.values()) if type(defaults) is dict else []
    found = [(it, _core.origin_of(it)) for it in values if issubclass(type(it), type)]
    return any(origin and str(id(it)) in origin.path[-1] for it, origin in found)


def _is_entity(value: object) -> bool:
    kind = type(value)
    return kind is not object and kind.__hash__ is not None and hasattr(kind, "__weakref__")


def _annotations(function: FunctionType) -> object:
    try:
        return function.__annotations__
    except NameError:
        return Left


def pack(
    modules: list[Module],
    patches: list[Patch],
    objects: list[object],
    names: set[str],
    named: set[str],
    generation: int,
    verdict: Verdict,
) -> tuple[object, _counters.Moving]:
    """`modules` are all that the client has imported. `objects` are in reach, and its code mentions
    `names`, and leads by name to the modules `named`.
    `patches` are what the program has put in libraries, under names that are in reach."""
    if verdict.errors:
        return Call(_restore.refuse_tasks, verdict.errors[0]), _counters.Moving([])
    _sources.read_again(_core.imported_texts())
    snapshot, sections = None, list[Section]()
    is_deep, failures = False, dict[tuple[str, str], Exception]()
    while patches or any(it[2] is not None for it in modules):
        try:
            snapshot = Snapshot(modules, patches, objects, names, verdict, is_deep)
            sections = _write(snapshot, modules, patches, failures)
        except TooDeep:
            is_deep = True
        except _Failed as failed:
            failures[failed.args[0]] = failed.args[1]
        else:
            break
    connecting = dict(snapshot.connecting) if snapshot else {}
    settings = _settings.describe(connecting)
    at_home = {name: changed for name, _, _, changed in modules if changed}
    moving = _counters.Moving(snapshot.counters if snapshot else [])
    if not (snapshot or settings or at_home or verdict.set_ups):
        return of_hook(), moving
    order, reached = [it[0] for it in modules], [it[0] for it in modules if it[2] is not None]
    declarers = (
        _sources.declarers(
            snapshot.altered, sorted(named & {*reached}), order, _early.launching(order)
        )
        if snapshot
        else {}
    )
    imported = {*reached, *(it for later in declarers.values() for it in later)}
    if settings and settings.options:
        own = _options.of_imports(_sources.imported_by(imported))
        settings = settings._replace(
            options={k: v for k, v in settings.options.items() if k not in own}
        )
    left = {it.label for it in verdict.left}
    state = Call(
        _restore.install,
        {it.name: it.file.getvalue() for it in sections},
        snapshot.packed_islands() if snapshot else [],
        snapshot.refs if snapshot else [],
        order,
        declarers,
        at_home,
        {
            it: _early.found_by(it, it in connecting, left)
            for it in sorted({*imported, *connecting})
        },
        settings,
        generation,
        _variables.checks(_sources.variables() & _settings.inherited() if snapshot else ()),
        verdict.set_ups,
        tables.libraries() if any(it.may_seed for it in verdict.set_ups) else [],
        verdict.of_threads,
        verdict.lent,
    )
    return (state, of_hook()), moving


def with_connections(state: object, described: list[Any]) -> object:
    return (Call(_restore.expect_connections, described), state) if described else state


def of_hook() -> Call | None:
    """All the state that there is with `module_state="fresh"`."""
    return _declared.hook and Call(_restore.set_hook, _declared.hook[1])


class _Failed(Exception):
    """A global has spoilt its section. It has the module's name with the global's, and why."""


def _write(
    snapshot: Snapshot,
    modules: list[Module],
    patches: list[Patch],
    failures: dict[tuple[str, str], Exception],
) -> list[Section]:
    sections = []
    for name, module, wanted, _ in modules:
        if wanted is None:
            continue
        sections.append(section := Section(snapshot, name))
        variables, changes, subclasses = snapshot.globals(module, wanted)
        for key, value in variables.items():
            # Only the tasks that use it fail.
            if error := failures.get((name, key)):
                variables[key] = Unshipped(_unshipped.failure([name, f".{key}"], error))
            elif type(value) not in CONSTANTS:
                try:
                    section.dump(value)
                    section.finish()
                except Exception as error:
                    raise _Failed((name, key), error) from error
        snapshot.along += [it for it in snapshot.verdict.along if _home(it) == name]
        section.dump(Call(_restore.fill_module, name, variables, changes, subclasses))
        section.close()
    if patches:
        sections.append(section := Section(snapshot, _restore.PATCHES))
        section.dump([snapshot.patch(*it) for it in patches])
        section.close()
    for section in sections:
        section.dump(tuple(section.shared))
    return sections

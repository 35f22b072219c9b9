"""In a client: the picklers that write a `_snapshot`, and which kind each object is to them."""

import _thread
import abc
import gc
import io
import logging
import os
import pickle
import pkgutil
import sys
import threading
import weakref
from collections import deque
from collections.abc import Callable, Iterator
from functools import partial
from types import BuiltinFunctionType, CodeType, FunctionType, MappingProxyType, ModuleType
from typing import TYPE_CHECKING, Any

from hopstep import _core
from hopstep._core import Shape
from hopstep._modules import (
    _caches,
    _connections,
    _contents,
    _counters,
    _hashes,
    _insides,
    _leaving,
    _native,
    _reducers,
    _restore,
    _sources,
)
from hopstep._modules._contents import CONSTANTS
from hopstep._modules._fingerprint import fingerprint, is_an_unused_proxy
from hopstep._modules._unshipped import Unshipped
from hopstep._pickles import _generators, _pickler
from hopstep._process import _settings, _variables

if TYPE_CHECKING:
    from hopstep._modules._snapshot import Snapshot

_MOST_NESTED = 20
_NODES = (
    *(Shape.CLASS, Shape.FUNCTION, Shape.CELL, Shape.RECORD),
    *(Shape.MEMBER, Shape.LOCAL, Shape.EVENT, Shape.QUEUE, Shape.VARIABLE),
)
# An object that the client has made since the import can travel with a lock in it.
_NEW_LOCKS = {
    type(threading.Lock()): lambda _: (_thread.allocate_lock, ()),
    type(threading.RLock()): lambda _: (threading.RLock, ()),
}


class Call:
    """A persistent id, which pickles as a call. The loader takes its result for the object."""

    def __init__(self, function: Callable[..., object], *args: object) -> None:
        self.reduced: tuple[Any, ...] = function, args

    def then(self, function: Callable[..., object], state: object) -> "Call":
        """The result is known by then, so `state` may lead back to it."""
        self.reduced += state, None, None, function
        return self

    def __reduce__(self) -> tuple[Any, ...]:
        return self.reduced


class _Told(Call):
    """It tells when the pickler has come to it."""

    def __init__(self, tell: Callable[[], None], call: Call) -> None:
        self.reduced, self._tell = call.reduced, tell

    def __reduce__(self) -> tuple[Any, ...]:
        self._tell()
        return self.reduced


class _Pickler(_pickler.Pickler):
    is_of_module = True

    def __init__(self, snapshot: "Snapshot", has_locks: bool = True) -> None:
        self.file, self.snapshot = io.BytesIO(), snapshot
        super().__init__(self.file, 5)
        self.dispatch_table.update(_NEW_LOCKS if has_locks else {})
        # A view of a copy would not show later changes.
        self.dispatch_table[MappingProxyType] = lambda it: (_restore.view, (*gc.get_referents(it),))
        self.calls: dict[int, tuple[object, Call | None]] = {}
        # The id of the named value whose own pickle comes next.
        self._bare: int | None = None

    def persistent_id(self, value: Any) -> object:
        kind = type(value)
        if id(value) in self.snapshot.named:
            if id(value) == self._bare:
                self._bare = None
                return None
        elif kind in CONSTANTS:
            if kind is str and value[-6:].isdigit() and (call := self._with_address(value)):
                return call
            origin = _core.origin_of(value)
            return self.local(value, origin) if origin else None
        elif kind is Call or kind is tuple or kind is _Told:
            return None
        if id(value) not in self.calls:
            self.calls[id(value)] = value, self._call_for(value) or self._named(value)
        return self.calls[id(value)][1]

    def reducer_override(self, value: Any) -> object:
        kind = type(value)
        is_code = kind is FunctionType or kind is _pickler.CACHED
        is_ours = is_code and (
            value.__module__ is None or value.__module__ in self.snapshot.modules
        )
        # It may have taken the place of one of the module's, to which its name leads in a worker.
        if (is_ours or (is_code and id(value) in self.snapshot.patches)) and not _core.origin_of(
            value
        ):
            is_cached = kind is _pickler.CACHED
            return (_pickler._reduce_cached if is_cached else self._dynamic_function_reduce)(value)
        return _reducers.reduce(value) or super().reducer_override(value)

    def _with_address(self, text: str) -> Call | None:
        """pydantic names a class by its address, and tells its schemas apart by those names."""
        name, _, address = text.rpartition(":")
        cls = self.snapshot.by_address.get(address)
        return Call(_restore.with_address, name, cls) if name and cls is not None else None

    def _named(self, value: object) -> Call | None:
        if id(value) not in self.snapshot.named:
            return None
        if digest := self.snapshot.large.get(id(value)):
            return Call(_restore.same, *digest)
        call = Call(_restore.named, value, *self.snapshot.names_of(value))
        return _Told(lambda: setattr(self, "_bare", id(value)), call)

    def _call_for(self, value: Any) -> Call | None:
        if type(value) is _core.ObjectRef:
            _core.check_ref(value)
            return Call(_restore.ref, self.snapshot.number_of_ref(value))
        shape, origin = _core.shape_of(value), self.snapshot.origin_of(value)
        if shape == Shape.VALUE:
            # It is a module's, as `exec` leaves the built-ins' in the dict that it is given.
            if type(value) is dict:
                return Call(vars, sys.modules[value["__name__"]])
            if issubclass(type(value), ModuleType):
                return self._module(value)
            if origin and isinstance(value, type):
                return self.generated(value, origin)
            return self.local(value, origin) if origin else None
        place = (value.__module__, value.__name__) if type(value) is BuiltinFunctionType else None
        # Its name leads to the program's patch.
        if place and place in self.snapshot.patched:
            return Call(_restore.unpatched, *place)
        is_by_name = shape == Shape.FUNCTION and id(value) not in self.snapshot.patches
        if shape == Shape.FIXED or (is_by_name and _is_a_librarys(value)):
            return None
        if name := self.snapshot.library_name(value, shape, origin):
            return Call(pkgutil.resolve_name, name)
        if origin and type(value) is object:
            # What is the worker's own may hold this marker too, so no copy will do.
            return self.snapshot.shell(value)
        if origin and (id(value), None) in self.snapshot.left:
            return Call(_restore.own, origin.path, type(value).__name__, {})
        if (shape in _NODES and origin) or _needs_no_path(value, shape, self.snapshot.is_deep):
            return self.node(value)
        if shape == Shape.WRAPPER and origin:
            return self.wrapper(value, origin)
        return self.made(value, origin) if origin else self.other(value, shape)

    def _module(self, value: object) -> Call | None:
        name = _core.variables_of(value).get("__name__", "")
        if sys.modules.get(name) is not value:
            return None
        _core.note_pickled(value)
        return Call(_restore.module, name)

    def local(self, value: object, origin: _core.Origin) -> Call | None:
        return None

    def generated(self, value: type, origin: _core.Origin) -> Call:
        return Call(_restore.own, origin.path, type(value).__name__, {})

    def node(self, value: Any) -> Call | None:
        """For one that no path leads to, which is as much a part as any other."""
        keys, items, variables, fields = _contents.read(value)
        return self.snapshot.shell(value).then(
            _restore.fill, ((keys, items), variables, fields, [])
        )

    def wrapper(self, value: Any, origin: _core.Origin) -> Call | None:
        return Call(_restore.wrapper, origin.path, value.__wrapped__)

    def made(self, value: object, origin: _core.Origin) -> Call | None:
        """For a library's object that an import made."""
        raise NotImplementedError

    def other(self, value: object, shape: Shape) -> Call | None:
        if id(value) in self.snapshot.pinned:
            raise TypeError(
                f"its {type(value).__name__} is part of a class that a library has set up"
            )
        return None


class Trial(_Pickler):
    """Shows whether a value can be pickled, before a section is spoilt by it."""

    def __init__(self, snapshot: "Snapshot") -> None:
        super().__init__(snapshot)
        self._waiting: list[object] = []

    def attempt(self, value: object) -> None:
        self.dump(value)
        while self._waiting:
            self.dump(_contents.read(self._waiting.pop()))
        self.snapshot.sound |= self.calls

    def node(self, value: Any) -> Call | None:
        if not _core.origin_of(value) and id(value) not in self.snapshot.sound:
            self._waiting.append(value)
            return self.snapshot.shell(value)
        return Call(int)

    def made(self, value: object, origin: _core.Origin) -> Call:
        return Call(int)


class Island(_Pickler):
    def __init__(self, snapshot: "Snapshot", root: object, origin: _core.Origin) -> None:
        super().__init__(snapshot, has_locks=False)
        # Those that an import made; the rest that it holds; and those of them that others hold.
        self.members, self.paths = list[object](), list[list[str]]()
        self.inner, self.shared = list[object](), list[object]()
        self.nodes: list[object] = []
        # It holds parts of these, so it is a copy if they are.
        self.neighbours: list[Island] = []
        self.is_changed = self.must_copy = False
        self.dump(root)
        self.index = len(snapshot.islands)
        self.known = fingerprint(self.members)

    def node(self, value: Any) -> Call | None:
        if not _core.origin_of(value):
            return super().node(value)
        self.nodes.append(value)
        return self.snapshot.shell(value)

    def wrapper(self, value: Any, origin: _core.Origin) -> Call | None:
        self.nodes.append(value)
        return super().wrapper(value, origin)

    def made(self, value: object, origin: _core.Origin) -> Call | None:
        if stays(value, origin) or id(value) in self.snapshot.pinned:
            raise TypeError(f"{''.join(origin.path)} is each process's own")
        if id(value) in self.snapshot.island_of:
            return self.other(value, Shape.OPAQUE)
        self.members.append(value)
        self.paths.append(origin.path)
        self.is_changed |= bool(origin.changes(value))
        return None

    def other(self, value: object, shape: Shape) -> Call | None:
        if type(value) is weakref.finalize:
            raise TypeError("it owns something of this process's")
        if island := self.snapshot.island_of.get(id(value)):
            self.neighbours.append(island)
            return island.part(value)
        if _has_identity(value, shape):
            self.inner.append(value)
        return super().other(value, shape)

    def part(self, value: object, *nodes: object) -> Call:
        for index, member in enumerate(self.members):
            if member is value:
                return Call(_restore.part, self.index, index, *nodes)
        self.shared.append(value)
        return Call(_restore.part, self.index, len(self.members) + len(self.shared) - 1, *nodes)

    def packed(self) -> _restore.Island:
        is_large = self.snapshot.is_too_large(self.paths[0], self.file.tell())
        is_sent = not is_large or self.is_changed or self.must_copy or self.shared or not self.known
        self.dump((*self.members, *self.shared))
        return _restore.Island(
            self.paths,
            self.known.digest if self.known and not self.must_copy else None,
            self.file.getvalue() if is_sent else None,
            self.is_changed or self.must_copy,
            sorted({it.index for it in self.neighbours}),
        )


class Section(_Pickler):
    def __init__(self, snapshot: "Snapshot", name: str) -> None:
        super().__init__(snapshot)
        self.name = name
        # What later sections hold too.
        self.shared: list[object] = []
        # Code is filled last, as is what lies deep. That keeps the pickle shallow.
        self._unfilled: deque[object] = deque()
        self._islands: set[int] = set()
        self._held: dict[int, object] = {}
        self._depth, self._first_counter = 0, len(snapshot.counters)

    def finish(self) -> None:
        while self._unfilled:
            code = self._unfilled.popleft()
            self.dump(Call(_restore.fill, code, self.snapshot.filling(code)))
            if isinstance(code, abc.ABCMeta):
                virtual = [found for it in abc._get_dump(code)[0] if (found := it())]  # type: ignore[attr-defined]
                self.dump(Call(_restore.register, code, virtual))

    def close(self) -> None:
        self.finish()
        while self.snapshot.along:
            self.dump(self.snapshot.along.pop())
            self.finish()
        self.dump(Call(_leaving.note, self.snapshot.buffers, self.snapshot.copies))
        self.snapshot.buffers, self.snapshot.copies = [], []
        counters = dict([*enumerate(self.snapshot.counters)][self._first_counter :])
        self.dump(Call(_counters.register, counters))

    def _from_earlier(self, value: object) -> Call | None:
        owner = self.snapshot.section_of.setdefault(id(value), self)
        if owner is self:
            return None
        owner.shared.append(value)
        return Call(_restore.shared, owner.name, len(owner.shared) - 1)

    def local(self, value: Any, origin: _core.Origin) -> Call:
        is_ours = value in (os.getpid(), str(os.getpid()), os.uname().nodename)
        exists = not is_ours and os.path.exists(value)
        is_temporary = not is_ours and _sources.is_temporary(origin.path[0], origin.path[1][1:])
        return Call(_restore.local, origin.path, pickle.dumps(value), is_ours, exists, is_temporary)

    def generated(self, value: type, origin: _core.Origin) -> Call:
        changes = _connections.describe(
            value, origin, partial(self.snapshot.screen.setting, value, origin.path)
        )
        return super().generated(value, origin).then(_restore.configure, (changes, ()))

    def node(self, value: Any) -> Call | None:
        if call := self._from_earlier(value):
            return call
        self._note_if_copy(value, None)
        if digest := self.snapshot.large.get(id(value)):
            return Call(_restore.same, *digest)
        is_code = _core.shape_of(value) in (Shape.CLASS, Shape.FUNCTION, Shape.CELL)
        # One that is hashed by its contents may be in a tuple that is, and so needs them at once.
        can_wait = self._depth > _MOST_NESTED * (2 if _hashes.is_by_value(type(value)) else 1)
        if is_code or can_wait:
            self._unfilled.append(value)
            return self.snapshot.shell(value)
        self._depth += 1
        *filling, changes = self.snapshot.filling(value)
        last = _Told(self._leave, Call(list, changes))
        return self.snapshot.shell(value).then(_restore.fill, (*filling, last))

    def _leave(self) -> None:
        self._depth -= 1

    def wrapper(self, value: Any, origin: _core.Origin) -> Call | None:
        call = Call(_restore.wrapper, origin.path, value.__wrapped__)
        if not _caches.is_shared(value):
            return call
        entries = self.snapshot.entries(value, origin.path)
        return self._from_earlier(value) or call.then(_caches.fill, entries)

    def made(self, value: object, origin: _core.Origin) -> Call | None:
        screen = partial(self.snapshot.screen.setting, value, origin.path)
        if island := self.snapshot.island_for(value, origin):
            self.snapshot.note_counter(value, origin.path)
            part = island.part(value, *self._nodes_of(island))
            added = _connections.added(value, origin, screen)
            return part.then(_restore.configure, (added, ())) if added.inside else part
        if problem := self.snapshot.problems.get(id(value)):
            return Call(Unshipped, problem)
        if (check := _native.check_of_hash(value)) is not None:
            return Call(_restore.own_hash, origin.path, check, bool(origin.changes(value)))
        held = list(held_by(value, self.snapshot, self._held))
        nodes = [it for it in held if _core.origin_of(it) and _core.shape_of(it) != Shape.OPAQUE]
        home, step, *_ = origin.path
        variables = set[str]()
        if _is_a_connection(value, origin):
            variables = _sources.variables_behind(home, step[1:])
            self.snapshot.connecting[home] |= variables
        # An inherited value stays at home, so no worker's import can find it again.
        lost = [it for it, was_there in _settings.set_since(home, variables).items() if was_there]
        checks = _variables.checks(variables) | dict.fromkeys(
            _variables.checks(lost), _variables.LOST
        )
        changes = _connections.describe(value, origin, screen)
        call = Call(_restore.own, origin.path, type(value).__name__, checks)
        return call.then(_restore.configure, (changes, nodes))

    def other(self, value: object, shape: Shape) -> Call | None:
        if island := self.snapshot.island_of.get(id(value)):
            island.must_copy = True
            return island.part(value, *self._nodes_of(island))
        call = self._from_earlier(value) if _has_identity(value, shape) else None
        self._note_if_copy(value, call)
        return call

    def _note_if_copy(self, value: object, earlier: Call | None) -> None:
        is_new = (
            not earlier and _core.shape_of(value) == Shape.RECORD and not _core.origin_of(value)
        )
        if is_new and _leaving.has_finaliser(value):
            self.snapshot.copies.append(value)

    def _nodes_of(self, island: Island) -> list[object]:
        """They are filled before it is loaded."""
        if island.index in self._islands:
            return []
        self._islands.add(island.index)
        return island.nodes + [node for it in island.neighbours for node in self._nodes_of(it)]


def _is_a_librarys(function: FunctionType) -> bool:
    found: Any = sys.modules.get(function.__module__)
    for name in function.__qualname__.split("."):
        found = getattr(found, name, None)
    return found is function and _core.is_library(function.__module__)


def _needs_no_path(value: Any, shape: Shape, is_deep: bool) -> bool:
    """Whether it is a node though it is new, as a plain pickle would not be true to it."""
    if shape != Shape.RECORD:
        return shape == Shape.CELL or module_of(value) is not None
    if type(value) is deque:
        # Its own pickle fails if a thread changes it meanwhile.
        return True
    if type(value) in (dict, set):
        # A key that leads back here would be hashed before it had its attributes.
        kinds = set(map(type, value.copy())) - CONSTANTS
        return any(_core.shape_of(it) == Shape.CLASS and _hashes.is_by_value(it) for it in kinds)
    own = [it for it in type(value).__mro__ if _core.shape_of(it) == Shape.CLASS]
    hooks = {"__reduce__", "__reduce_ex__", "__getstate__", "__setstate__"}
    if not own or any(hooks & vars(it).keys() for it in own):
        return False
    # A pickle would put each item through the class's own methods again.
    return is_deep or bool(_contents.base_of(type(value))) or _hashes.is_kept(value)


def module_of(value: Any) -> str | None:
    """The module that has its globals, if it is a function and a worker can import that."""
    if type(value) is not FunctionType:
        return None
    name = value.__globals__.get("__name__")
    module = sys.modules.get(name) if isinstance(name, str) and name != "__main__" else None
    is_home = getattr(module, "__dict__", None) is value.__globals__
    return name if is_home and value.__globals__.get("__spec__") else None


def _has_identity(value: object, shape: Shape) -> bool:
    """Whether two that hold it would notice if each had a copy."""
    return shape != Shape.OPAQUE or not _hashes.is_by_value(type(value))


def may_be_a_marker(value: Any) -> bool:
    """Whether a copy of it would be another object, though it goes by value."""
    if type(value) in CONSTANTS:
        # The pickle of each that is has the name of the function that loads it.
        is_text = type(value) in (str, bytes) and value is not _restore.named.__qualname__
        return type(value) is float or (is_text and len(value) > 1)
    shape, is_code = _core.shape_of(value), issubclass(type(value), type | ModuleType | CodeType)
    return not is_code and (shape == Shape.VALUE or issubclass(type(value), tuple | frozenset))


def is_a_relation(value: object) -> bool:
    """Whether it is a library's descriptor that wraps none of the program's functions."""
    wraps = any(type(it) is FunctionType for it in _core.variables_of(value).values())
    return is_descriptor(value) and not wraps


def is_descriptor(value: object) -> bool:
    """Whether it is one of a library's."""
    return _core.shape_of(value) == Shape.OPAQUE and any(
        "__get__" in vars(it) for it in type(value).__mro__
    )


def stays(value: object, origin: _core.Origin) -> bool:
    """Whether a copy would be wrong, though one could be made."""
    return (
        is_descriptor(value)
        or is_an_unused_proxy(value)
        or issubclass(type(value), weakref.WeakSet)
        or _core.is_mapped(value)
        or (
            issubclass(type(value), _generators.kinds())
            and _generators.is_each_workers(value, bool(origin.changes(value)))
        )
    )


def _is_a_connection(value: object, origin: _core.Origin) -> bool:
    """For one that cannot travel: whether it may lead to something outside its process."""
    return not _insides.is_inward(value) and not stays(value, origin)


def is_an_iterator(value: object) -> bool:
    return hasattr(type(value), "__next__") and type(value).__module__ in ("builtins", "itertools")


def held_by(root: object, snapshot: "Snapshot", seen: dict[int, object]) -> Iterator[object]:
    """What a library's object holds, down to the nodes, and to what belongs to the library."""
    stack = [root]
    while stack:
        for value in gc.get_referents(stack.pop()):
            if type(value) in CONSTANTS or id(value) in seen:
                continue
            seen[id(value)] = value
            shape, origin = _core.shape_of(value), _core.origin_of(value)
            if shape == Shape.VALUE or issubclass(type(value), logging.Logger):
                continue
            if snapshot.library_name(value, shape, origin):
                continue
            yield value
            # Another launching thread would take a seed that is held here for the program's.
            if type(value).__name__ == "SeedSequence":
                continue
            if shape not in (Shape.FUNCTION, Shape.CLASS) and (shape == Shape.OPAQUE or not origin):
                stack.append(value)
            elif shape == Shape.FUNCTION and not origin and _core.is_own(value):
                stack.append((value.__closure__, value.__defaults__))

"""In a client: which places are the worker's own for one function's tasks.

They are those that its code writes, and those that the program has declared. All else travels.
See journal/830-one-rule-for-module-state.md.
"""

import ast
import contextlib
import functools
import re
import sys
import weakref
from collections.abc import Callable
from types import CodeType, FrameType, FunctionType, ModuleType
from typing import Any, NamedTuple

from hopstep import _core
from hopstep._core import Shape
from hopstep._files import folder
from hopstep._modules import _caches, _connections, _declared, _insides, _lent, _sources
from hopstep._modules._fingerprint import fingerprint
from hopstep._process import _settings, _variables
from hopstep._process._variables import SetUp


class Place(NamedTuple):
    """A global, an attribute, or the items of a container."""

    holder: Any
    # `None` for all that the holder has.
    name: str | None

    @property
    def label(self) -> str:
        origin = _core.origin_of(self.holder)
        path = origin.path if origin else ["__main__.", self.holder.__qualname__]
        return "".join(path) + (f".{self.name}" if self.name else "")

    @property
    def key(self) -> tuple[int, str | None]:
        return id(self.holder), self.name

    @property
    def is_cache(self) -> bool:
        return type(self.holder) is _caches.CACHED and self.name is None


# The ids of the objects that a function may reach short of some places, and the names in its code.
Reach = Callable[[list[Place]], tuple[set[int], set[str]]]

# The classes whose objects tasks may return, and so pass on.
_returned: "weakref.WeakValueDictionary[int, type]" = weakref.WeakValueDictionary()
# By path: the places that any task writes, and whether the client's was last kept at home.
_written: dict[tuple[tuple[str, ...], str | None], bool] = {}


class Verdict(NamedTuple):
    # Launches with equal keys can have one state.
    key: str
    # Those of the worker's own that are kept at home. The others are as their imports left them.
    left: list[Place]
    # Objects of the imports' in those, which have the client's contents as any others do.
    along: list[object]
    # A change to one of these calls for another verdict.
    watched: list[Place]
    # A change to one of these calls for new workers.
    reloaded: list[tuple[object, str | None, bool]]
    # The ids of the connections in which the task's code stores something.
    connections: set[int]
    set_ups: list[SetUp]
    # The paths of those that a task's other threads may write during a late import.
    of_threads: list[tuple[list[str], str | None]]
    errors: list[str]
    # By label: why each is the worker's own.
    reasons: dict[str, str]
    # What the task's code assigns in libraries' classes.
    patched: list[Place]
    lent: list[_lent.Lent]
    # No connection is compared behind what `per_worker` names, nor in what the task's code assigns.
    declared: list[Place]
    stored: list[Place]
    assigned: list[str]
    # The worker's own that the client has yet to change, as it would by running a set-up.
    untouched: list[Place]


def judge(function: object, passed: list[Any], reach: Reach) -> Verdict:
    """`passed` is the code that the client has sent as data, which any task may be given."""
    first = [*(_declared.hook or ())[:1], vars(function)["__wrapped__"]]
    if isinstance(first[-1], type):  # An actor runs its methods too.
        members = [it for kind in first[-1].__mro__[:-1] for it in vars(kind).values()]
        members = [
            it.__func__ if isinstance(it, staticmethod | classmethod) else it for it in members
        ]
        first += [it for it in members if isinstance(it, FunctionType)]
    shared, declared = _declarations()
    starts = [name + it for name, is_on in _declared.places.items() if is_on for it in ".["]
    passed = [*passed, *_returned.copy().values()]
    found = _core.find_own(first, passed, [*shared], starts, [*declared])
    _returned.update({id(it): it for it in found["returned"]})
    own, left, watched = ([Place(*it) for it in found[key]] for key in ("own", "left", "watched"))
    errors = found["errors"] + [
        f"{it.label} is shared, but a {type(it.holder).__name__} cannot be sent to a task"
        for it in shared
        if it.name is None and _core.origin_of(it.holder) and not is_data(it.holder)
    ]
    _note(own, left)

    at_home = left + _of_other_tasks(own, reach)
    along = [each for it in at_home for each in _imports_objects(it, only_code=False)]
    along += [each for it in declared for each in _imports_objects(it, only_code=True)]
    at_home = [it for it in at_home + declared if _core.origin_of(it.holder) and not it.is_cache]
    errors += _leaks(at_home, reach) + _redirected(own + declared, found["connections"], reach)
    watched += [it for it in own if it.is_cache and not _core.is_changed(it)]
    watched = [Place(_caches.table(it.holder), None) if it.is_cache else it for it in watched]
    set_ups = sorted({folder.with_reads(SetUp(*it)) for it in found["set_ups"]})
    errors += _variables.changed_since(set_ups, _sources.variables()) if set_ups else []
    # Only a worker can tell that one reads a variable which differs there, or changes a file.
    if set_ups and not _variables.checks(_sources.variables() & _settings.inherited()):
        set_ups = [it for it in set_ups if it.loggers or it.may_seed]
    origins = [(_core.origin_of(it.holder), it.name) for it in own if not it.is_cache]
    of_threads = [(it.path, name) for it, name in origins if it]
    of_threads = sorted(of_threads, key=repr) if of_threads and _sources.imports_late() else []
    reasons = {it.label: why for it, why in zip(own, found["reasons"], strict=True)}
    reasons |= {it: "per_worker says so" for it, is_on in _declared.places.items() if not is_on}
    labels, connections = sorted({it.label for it in at_home}), {*map(id, found["connections"])}
    set_apart = connections, set_ups, of_threads
    patched = [Place(*it) for it in found["patched"]]
    labels += sorted(f"{it.holder}.{it.name}" for it in patched)
    lent = sorted(filter(None, (_lent.describe(*it) for it in found["lent"])), key=repr)
    watched += [Place(it[2], None) for it in found["lent"] if lent]
    labels += map(repr, lent)
    key = repr((errors[:1], labels, sorted({*map(id, along)}), sorted(connections), set_apart[1:]))
    places = key, at_home, along, watched, found["reloaded"]
    stored = [Place(*it) for it in found["stored"]], found["assigned"]
    untouched = _untouched(own, left)
    return Verdict(
        *places, *set_apart, errors, reasons, patched, lent, declared, *stored, untouched
    )


def _untouched(own: list[Place], left: list[Place]) -> list[Place]:
    """Without large containers, as no set-up's flag is one, and each look would take long."""
    changed = {it.key for it in left}
    found = [
        it for it in own if it.key not in changed and not (it.is_cache and _core.is_changed(it))
    ]
    found = [Place(_caches.table(it.holder), None) if it.is_cache else it for it in found]
    return [it for it in found if type(it.holder) not in (dict, list, set) or len(it.holder) < 1000]


def is_data(value: object) -> bool:
    """Whether all that a change to it does is in it, as is not so for a connection or a logger."""
    if _core.shape_of(value) != Shape.OPAQUE:
        return True
    is_processes = any(it.__module__ in ("logging", "os") for it in type(value).__mro__)
    return not is_processes and bool(_connections.in_memory(value) or fingerprint(value))


def _declarations() -> tuple[list[Place], list[Place]]:
    """What is shared, and what is each worker's. That holds under any other name too."""
    sides = list[Place](), list[Place]()
    for label, is_shared in _declared.places.copy().items():
        if not (found := _declared.find(label)):
            continue
        holder, name, value = found
        places = [Place(holder, name)] if name else []
        if _core.shape_of(value) != Shape.VALUE:
            places += [Place(value, None), *_aliases(value)]
        if is_shared and type(value) is _caches.CACHED:
            _caches.shared.add(value)
        sides[not is_shared].extend(places)
    return sides


def _leaks(at_home: list[Place], reach: Reach) -> list[str]:
    """What the client has made since the import travels whole, so no part can stay at home."""
    labels = [it for it, is_shared in _declared.places.copy().items() if not is_shared]
    carriers = {it: Place(*found) for it in labels if (found := _declared.carrier(it))}
    objects, names = reach(at_home) if carriers else ((), ())
    kept = {it.key for it in at_home}
    return [
        f"{label} must stay with the client, but it is inside {it.label}, which travels whole. "
        f'Keep it in a global of its own, or call hopstep.per_worker("{it.label}")'
        for label, it in carriers.items()
        if kept.isdisjoint([it.key, (id(it.holder), None)])
        and (it.name in names if type(it.holder) is ModuleType else id(it.holder) in objects)
    ]


def _redirected(own: list[Place], lazy: list[object], reach: Reach) -> list[str]:
    """A worker's connection may be open already, so only the library's method could move it."""
    kept = {id(it) for it in lazy} | {id(it.holder) for it in own}
    moved = {
        id(it): ("".join(origin.path), setting.key)
        for it in _core.library_objects()
        if id(it) not in kept and (origin := _core.origin_of(it))
        for setting in _insides.settings(it, origin)
        if setting.is_by_library and not is_data(it)
    }
    objects = reach(own)[0] if moved else set()
    # An ORM's class leads to its database through one of those.
    holders = [it for it in _core.library_objects() if id(it) in objects]
    objects |= {id(each) for it in holders for each in _core.variables_of(it).copy().values()}
    return sorted(
        f"the client has changed the {name} of {label}, which cannot be sent to a task. Give it "
        "that as its module is imported. Or change it in the task or in a "
        f'worker_process_setup_hook, and call hopstep.per_worker("{label}")'
        for key, (label, name) in moved.items()
        if key in objects
    )


def _aliases(value: object) -> list[Place]:
    modules = [
        it for name in _core.imported_texts() if _core.origin_of(it := sys.modules.get(name))
    ]
    return [Place(it, k) for it in modules for k, v in vars(it).copy().items() if v is value]


def _note(own: list[Place], left: list[Place]) -> None:
    """Once the client has reset one, tasks must not meet what earlier ones have made of it."""
    changed = {it.key for it in left}
    for place in own:
        if origin := _core.origin_of(place.holder):
            path = tuple(origin.path), place.name
            if _written.get(path) and place.key not in changed:
                _core.note_reset(place.holder)
            _written[path] = place.key in changed


def _of_other_tasks(own: list[Place], reach: Reach) -> list[Place]:
    """Those that this one has no use for stay at home too, so that all can share workers."""
    places = [
        Place(found[0], name)
        for (home, *steps), name in _written.copy()
        if home in sys.modules and (found := _core.find_made(home, sys.modules[home], steps))
    ]
    ours = {it.key for it in own}
    places = [it for it in places if it.key not in ours and _core.origin_of(it.holder)]
    places = [it for it in places if not it.is_cache and _core.is_changed(it)]
    objects, names = reach(places + own) if places else ((), ())
    return [it for it in places if not (it.name in names if it.name else id(it.holder) in objects)]


def _imports_objects(place: Place, only_code: bool) -> list[object]:
    """A list or a dict is known only by its address, so it must be where the import put it."""
    origin = _core.origin_of(place.holder)
    if place.name or not origin:
        return []
    if place.is_cache:
        held = _caches.results(place.holder)
        is_as_imported = _core.hidden_items(place.holder) and not origin.changes(place.holder)
        held = [it for it in held if is_as_imported or type(it) not in (list, dict)]
    else:
        changes = origin.changes(place.holder)
        held = [it for step, it in _core.steps(place.holder) if step not in changes]
    held += [each for it in held if type(it) is tuple for each in it]
    made = [it for it in held if _core.origin_of(it) and _core.shape_of(it) != Shape.VALUE]
    if only_code:
        made = [it if callable(it) else type(it) for it in (*made, place.holder)]
    return [it for it in made if _core.origin_of(it) and it is not place.holder]


@functools.lru_cache(1024)
def compiled(text: str) -> CodeType | None:
    """A module's or a cell's, to be read and never run."""
    arguments = text.removeprefix("\ufeff"), "<text>", "exec", ast.PyCF_ALLOW_TOP_LEVEL_AWAIT, True
    with contextlib.suppress(SyntaxError, RecursionError, ValueError):
        return _core.quietly(lambda: compile(*arguments))  # type: ignore[no-any-return]
    return None


@functools.lru_cache(1024)
def self_replacing(text: str) -> list[tuple[str, CodeType]]:
    """The globals in which its import puts a function that assigns them, and those functions."""
    top = compiled(text) if re.search(r"\bglobal \w", text) else None
    named = {it.co_name: it for it in (top.co_consts if top else ()) if type(it) is CodeType}
    aliases = re.findall(r"(?m)^(\w+)(?::.*)? = (\w+) *(?:#.*)?$", text)
    named |= {alias: named[it] for alias, it in aliases if it in named}
    return [
        (name, it)
        for name, it in named.items()
        if name in it.co_names and name in _core.Uses(it).globals_written
    ]


def clients_code(of_task: set[str]) -> tuple[list[object], list[tuple[CodeType, dict[str, Any]]]]:
    """The functions that the client may have called, and the code that it has run or is running.

    A worker runs the top levels of the modules `of_task`, and of those that they import.
    """
    texts, running = _sources.texts(), dict[CodeType, dict[str, Any]]()
    frame: FrameType | None = sys._getframe()
    while frame := frame and frame.f_back:
        running |= (
            {frame.f_code: frame.f_globals} if frame.f_globals.get("__name__") in texts else {}
        )
    entries = {it["__name__"] for it in running.values()} | _sources.unimported()
    for name in sorted(texts.keys() - _sources.imported_by(of_task - {"__main__"})):
        module = sys.modules.get(name.partition(" ")[0])
        if module and (code := compiled(texts[name])):
            running[code] = _core.variables_of(module)
    return [it for name in sorted(entries) for it in _functions(name)], [*running.items()]


def _functions(home: str) -> list[object]:
    values = list(_core.variables_of(sys.modules.get(home)).values())
    classes = [it for it in values if _core.shape_of(it) == Shape.CLASS and it.__module__ == home]
    methods = [it for cls in classes for it in vars(cls).copy().values()]
    # The script's own text shows which of its functions it calls.
    values = methods if home == "__main__" else values + methods
    unwrapped = [_core.variables_of(it).get("__wrapped__", it) for it in values]
    return [it for it in unwrapped if type(it) is FunctionType and it.__module__ == home]

"""In a client: which places are the worker's own for one function's tasks.

They are those that its code writes, and those that the program has declared. All else travels.
See journal/830-one-rule-for-module-state.md.
"""

import sys
import weakref
from collections import defaultdict
from collections.abc import Callable
from typing import Any, NamedTuple

from hopstep import _caches, _core, _declared, _places
from hopstep._conflicts import Conflicts
from hopstep._core import Shape
from hopstep._places import Place
from hopstep._repeats import Repeats, set_ups_of
from hopstep._variables import SetUp
from hopstep._walk import Key, Walk, Write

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
    # The ids of the connections in which the task's code stores something.
    connections: set[int]
    set_ups: list[SetUp]
    errors: list[str]
    # By label: why each is the worker's own.
    reasons: dict[str, str]


def judge(function: object, passed: list[Any], reach: Reach) -> Verdict:
    """`passed` is the code that the client has sent as data, which any task may be given."""
    task = Walk([it for it in passed if isinstance(it, type)] + [*_returned.copy().values()])
    first = [*(_declared.hook or ())[:1], vars(function)["__wrapped__"]]
    task.run(first, [it for it in passed if not isinstance(it, type)])
    _returned.update({id(it): it for it in task.made_classes})

    shared, declared = _declarations()
    own, writes = _written_by(task)
    # A connection is the worker's own in any case, and is given the client's settings.
    connections = {id(it.holder) for it in own.values() if not _places.is_data(it.holder)}
    own = {key: it for key, it in own.items() if key[0] not in connections}
    own = {key: it for key, it in own.items() if key not in declared and not _is_in(it, shared)}
    changed = {key: it for key, it in own.items() if it.is_changed()}
    conflicts = Conflicts(task, writes)
    # An empty value that the client has given it is as good as the import's.
    left = {key: it for key, it in changed.items() if not conflicts.is_reset(it)}
    errors = [error for it in left.values() if (error := conflicts.check(it))]
    repeats = Repeats(task, left, declared, shared, conflicts)
    errors += repeats.errors()
    errors += [
        f"{it.label} is shared, but a {type(it.holder).__name__} cannot be sent to a task"
        for it in shared.values()
        if it.name is None and _core.origin_of(it.holder) and not _places.is_data(it.holder)
    ]
    _note(own, left)

    at_home = [*(left | declared | _of_other_tasks(own, reach)).values()]
    along = [each for it in at_home for each in _imports_objects(it, it.key in declared)]
    at_home = [it for it in at_home if _core.origin_of(it.holder) and not it.is_cache]
    empty = [Place(_caches.table(it.holder), None) for it in own.values() if _is_unused(it)]
    set_ups = repeats.set_ups()
    reasons = {it.label: _reason(writes.get(key)) for key, it in own.items()}
    reasons |= {it: "per_worker says so" for it, is_on in _declared.places.items() if not is_on}
    labels, watched = sorted(it.label for it in at_home), conflicts.watched + empty
    key = repr((errors[:1], labels, sorted(map(id, along)), sorted(connections), set_ups))
    return Verdict(key, at_home, along, watched, connections, set_ups, errors, reasons)


def _is_unused(place: Place) -> bool:
    return place.is_cache and _places.is_blank(place.holder)


def _reason(writes: list[Write] | None) -> str:
    return f"{writes[0].where} writes it" if writes else "it is a cache"


def _written_by(task: Walk) -> tuple[dict[Key, Place], dict[Key, list[Write]]]:
    own: dict[Key, Place] = {(key, None): Place(it, None) for key, it in task.caches.items()}
    writes = defaultdict[Key, list[Write]](list)
    # As `PARSER.read(path)` does.
    may_change = [it for it in task.writes.values() if it.how == "uses" and it.value]
    may_change = [it for it in may_change if _core.origin_of(it.holder)]
    set_ups = {it[1:]: it for it in set_ups_of(task)} if may_change else {}
    in_set_ups = {step for it in set_ups.values() for step in it.steps(task)}
    certain = [it for it in task.writes.values() if it.how != "uses"]
    for write in certain + [it for it in may_change if it.step in in_set_ups]:
        if write.name != "*":
            for place in _places.around(write, task, through_objects=False):
                own[place.key] = place
                writes[place.key].append(write)
    return own, writes


def _declarations() -> tuple[dict[Key, Place], dict[Key, Place]]:
    """What is shared, and what is each worker's. That holds under any other name too."""
    sides: tuple[dict[Key, Place], dict[Key, Place]] = {}, {}
    for label, is_shared in _declared.places.copy().items():
        if not (found := _declared.find(label)):
            continue
        holder, name, value = found
        places = [Place(holder, name)] if name else []
        if _core.shape_of(value) != Shape.VALUE:
            places += [Place(value, None), *_aliases(value)]
        if is_shared and type(value) is _caches.CACHED:
            _caches.shared.add(value)
        sides[not is_shared].update((it.key, it) for it in places)
    return sides


def _aliases(value: object) -> list[Place]:
    modules = [
        it for name in _core.imported_texts() if _core.origin_of(it := sys.modules.get(name))
    ]
    return [Place(it, k) for it in modules for k, v in vars(it).copy().items() if v is value]


def _is_in(place: Place, shared: dict[Key, Place]) -> bool:
    starts = [name + it for name, is_on in _declared.places.items() if is_on for it in ".["]
    is_named = place.key in shared or (id(place.holder), None) in shared
    return is_named or place.label.startswith(tuple(starts))


def _note(own: dict[Key, Place], left: dict[Key, Place]) -> None:
    """Once the client has reset one, tasks must not meet what earlier ones have made of it."""
    for key, place in own.items():
        if origin := _core.origin_of(place.holder):
            path = tuple(origin.path), place.name
            if _written.get(path) and key not in left:
                _core.note_reset(place.holder)
            _written[path] = key in left


def _of_other_tasks(own: dict[Key, Place], reach: Reach) -> dict[Key, Place]:
    """Those that this one has no use for stay at home too, so that all can share workers."""
    places = [
        Place(found[0], name)
        for (home, *steps), name in _written.copy()
        if home in sys.modules and (found := _core.find_made(home, sys.modules[home], steps))
    ]
    places = [it for it in places if it.key not in own and _core.origin_of(it.holder)]
    places = [it for it in places if not it.is_cache and it.is_changed()]
    objects, names = reach([*places, *own.values()]) if places else ((), ())
    return {
        it.key: it
        for it in places
        if not (it.name in names if it.name else id(it.holder) in objects)
    }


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

"""Classes that go by value, as a script's do: each pickle that names one holds all of it.

No load ever changes a class that was defined in this process. A copy takes its attributes from the
first pickle that holds it, anew in each task: the function's, else the arguments', else a value's.
A task passes its function on as it came, so the arguments that it gives a child come first there.
"""

import abc
import contextlib
import copyreg
import enum
import threading
import types
import typing
import weakref
from collections.abc import Callable
from typing import Any

from cloudpickle import cloudpickle

from hopstep import _context, _core
from hopstep._pickles import (
    _annotations,
    _constants,
    _finalisers,
    _hooks,
    _namesakes,
    _renewals,
    _script_globals,
    _turns,
)

# The attributes, each enum member's own, an ABC's virtual subclasses, and the client's constants.
Contents = tuple[dict[str, Any], dict[str, dict[str, Any]], list[type], dict[str, object]]

# What making a class or pickling its instances leaves in it.
_MADE = {
    *("__dict__", "__weakref__", "__slotnames__", "_abc_impl"),
    *("__annotate_func__", "__annotations_cache__"),
}
_MADE_IN_ENUM = {
    *("_member_names_", "_member_map_", "_member_type_", "_value2member_map_"),
    *("_hashable_values_", "_unhashable_values_", "_unhashable_values_map_"),
}
_MADE_IN_MEMBER = {"_name_", "_value_", "_sort_order_", "_inverted_", "__objclass__"}
_CONSTANTS = (str, int, float, bool, bytes, type(None))


class _Copy:
    turn = -1
    is_clients = False
    # It came with the task, and not in a value that the task has read.
    is_given = False
    # The constants that the client gave it.
    sent: dict[str, object] | None = None
    # Who gave it the attributes that it has.
    holder: "weakref.ref[Held] | None" = None


_copies: weakref.WeakKeyDictionary[type, _Copy] = weakref.WeakKeyDictionary()
_loading = threading.local()


class Held:
    """The classes and globals of a pickle that is loaded once, within `with`, for many tasks."""

    def __init__(self) -> None:
        self.contents: dict[type, Contents] = {}
        self.copies: dict[type, _Copy] = {}
        self.script: _turns.Script | None = None

    def __enter__(self) -> None:
        self._outer, _loading.held = getattr(_loading, "held", None), self
        self._outer_script = vars(_script_globals.loaded).pop("script", None)

    def __exit__(self, *error: object) -> None:
        _loading.held = self._outer
        self.script = vars(_script_globals.loaded).pop("script", None)
        _script_globals.loaded.script = self._outer_script
        _core.note_work_for_tasks()

    def take_back(self, cls: type) -> None:
        """As a task begins, if another pickle has given it its attributes."""
        _replace(cls, self.contents[cls], self)
        _copies[cls].is_given = True


def is_by_value(cls: type) -> bool:
    return cls.__module__ != "builtins" and not cloudpickle._should_pickle_by_reference(cls)


def reduce(cls: type) -> tuple[Any, ...]:
    # cloudpickle's id, so that a program's own use of it finds the same class.
    identity = cloudpickle._get_or_create_tracker_id(cls)
    make: Callable[..., dict[str, Any]] = dict
    body = {"__module__": cls.__module__}
    if isinstance(cls, enum.EnumType):
        members = {name: _parts_of_member(it) for name, it in cls._member_map_.items()}
        make, body = _body_of_enum, body | members  # type: ignore[assignment]
    elif "__slots__" in vars(cls) and not issubclass(cls, tuple):
        body["__slots__"] = vars(cls)["__slots__"]
    if isinstance(vars(cls).get("__dict__"), property):
        body["__dict__"] = vars(cls)["__dict__"]
    bases = vars(cls).get("__orig_bases__", cls.__bases__)
    if typing.is_typeddict(cls):
        # On Python 3.11 one that derives from another has no other trace of that than its keys.
        bases = tuple(it for it in bases if it is not dict)
    if type(cls) in (type, abc.ABCMeta) and not issubclass(cls, tuple):
        # For a base's `__init_subclass__`, which runs before the rest can be set.
        body |= {k: v for k, v in vars(cls).items() if type(v) in _CONSTANTS and k[:2] != "__"}
    is_clients = not _core.installed_bundle() or _copies.get(cls, _Copy).is_clients
    # Nodes show the second argument as its name.
    args = type(cls), cls.__name__, cls.__qualname__, identity, make, bases, body
    fill = _fill_from_task if _core.turns_begun() else _fill
    more = is_clients, _subscript(cls), _namesakes.origin(cls)
    return _find, (*args, *more), _contents(cls), None, None, fill


def _subscript(cls: type) -> tuple[Any, ...]:
    """The class that pydantic makes for `Page[int]` has no name. A process must have only one."""
    generic = vars(cls).get("__pydantic_generic_metadata__")
    # Only a copy has the attributes that the program has set on it.
    if not (generic and generic["origin"]) or not all(
        it.startswith(("_", "model_")) for it in vars(cls)
    ):
        return ()
    return generic["origin"], *generic["args"]


def _subscribe(origin: Any, *args: object) -> Any:
    """`None` in a cycle, where a class is still empty."""
    if not _are_filled((origin, *args)):
        return None
    with contextlib.suppress(Exception):
        return origin[args]


def _are_filled(kinds: tuple[Any, ...]) -> bool:
    copies = (_copies.get(it) for it in kinds if isinstance(it, type))
    is_filled = all(it is None or it.turn >= 0 for it in copies)
    return is_filled and all(_are_filled(typing.get_args(it)) for it in kinds)


def note(cls: type) -> None:
    """To watch one that a function defines would keep that function's variables alive."""
    if cls not in _copies and "<locals>" not in cls.__qualname__:
        _core.note_definition(_name(cls), cls)


def of_script(name: str) -> object:
    """A worker's `__main__.__getattr__`, so that `pickle` finds what the task has of the script."""
    turn = _core.turn()
    names = turn.script.names if turn and turn.script else {}
    if name in names and name[:2] != "__":
        return names[name]
    copies = (it for reference in _copies.keyrefs() if (it := reference()) is not None)
    named = [it for it in copies if (it.__module__, it.__qualname__) == ("__main__", name)]
    if not named:
        raise AttributeError(f"the script's {name} did not come with this task, which must name it")
    return max(named, key=lambda it: _copies[it].turn)


def _name(cls: type) -> str:
    return f"the class {cls.__qualname__}"


def _parts_of_member(member: Any) -> tuple[object, tuple[object, ...]]:
    """Its value, and what the type that its enum mixes in was made from."""
    mixed = member._member_type_
    if hasattr(mixed, "__getnewargs__"):
        return member._value_, mixed.__getnewargs__(member)
    is_plain = mixed.__reduce__ is object.__reduce__
    return member._value_, () if is_plain else mixed.__reduce__(member)[1]


def _contents(cls: type) -> Contents:
    members = cls._member_map_ if isinstance(cls, enum.EnumType) else {}
    made = _MADE | _MADE_IN_ENUM | members.keys() if isinstance(cls, enum.EnumType) else _MADE
    attributes = {
        name: value
        for name, value in vars(cls).copy().items()
        if name not in made
        and not (type(value) is types.MemberDescriptorType and value.__objclass__ is cls)
    }
    if _annotations.ARE_LAZY:
        attributes["__annotations__"] = _annotations.of(cls)
    of_members = {
        name: {key: value for key, value in vars(member).items() if key not in _MADE_IN_MEMBER}
        for name, member in members.items()
    }
    registry = abc._get_dump(cls)[0] if isinstance(cls, abc.ABCMeta) else ()  # type: ignore[attr-defined]
    if cls in _copies or _core.installed_bundle():
        sent = _copies.get(cls, _Copy).sent or {}
    else:
        _constants.note(cls, attributes)
        sent = _constants.among(attributes)
    return attributes, of_members, [found for it in registry if (found := it())], sent


def _find(
    metaclass: type,
    name: str,
    qualname: str,
    identity: str,
    make: Callable[..., dict[str, Any]],
    bases: tuple[object, ...],
    body: dict[str, Any],
    is_clients: bool = False,
    subscript: tuple[Any, ...] = (),
    origin: _namesakes.Origin | None = None,
) -> type:
    """It looks before it makes one, as that can run an `__init_subclass__`."""
    found: type | None = cloudpickle._DYNAMIC_CLASS_TRACKER_BY_ID.get(identity)
    if (
        origin
        and _copies
        and (found is None or _copies.get(found, _Copy).turn != _core.turns_begun())
    ):
        namesake = _namesake_in_task(qualname, origin)
        if namesake and not _copies[namesake].is_given:
            vars(_loading).setdefault("namesakes", set()).add(namesake)
        found = namesake or found
    if found is None and subscript:
        found = _subscribe(*subscript)
    if found is None and origin and not _core.installed_bundle():
        members = [it for it in body if it[:2] != "__"] if make is _body_of_enum else []
        found = _namesakes.own(qualname, origin, members)
    if found is None:
        is_entered = is_clients and _core.installed_bundle()
        new = _hooks.copy_clients_class if is_entered else _hooks.new_class
        made = new(metaclass, name, bases, make(body))
        type.__setattr__(made, "__qualname__", qualname)
        _copies[made] = _Copy()
        _copies[made].is_clients = is_clients
        _namesakes.note_copy(made, origin)
        found = cloudpickle._lookup_class_or_track(identity, made)
    return found


def _namesake_in_task(qualname: str, origin: _namesakes.Origin) -> type | None:
    copies = (it for reference in _copies.keyrefs() if (it := reference()) is not None)
    given = (it for it in copies if _core.turns_begun() and _copies[it].turn == _core.turns_begun())
    named = (it for it in given if it.__qualname__ == qualname)
    return next((it for it in named if _namesakes.is_of_another_run(it, origin)), None)


def _body_of_enum(body: dict[str, Any]) -> dict[str, Any]:
    """Not by the enum's own constructor, whose arguments are long gone."""

    def new_member(cls: Any, name: str | tuple[str]) -> object:
        value, args = body[name if isinstance(name, str) else name[0]]
        member = cls._member_type_.__new__(cls, *args)
        member._value_ = value
        return member

    own = {"__module__": body["__module__"], "__new__": new_member, "__init__": lambda *_: None}
    return {it: it for it in body} | own


def _fill(cls: type, contents: Contents) -> None:
    copy, held = _copies.get(cls), getattr(_loading, "held", None)
    if cls in getattr(_loading, "namesakes", ()):
        _loading.namesakes.remove(cls)
        _namesakes.bar_differences(cls, contents[0])
    if copy is not None and (
        cls not in held.contents if held else copy.turn != _core.turns_begun()
    ):
        if turn := _core.turn():
            turn.check(_name(cls))
        attributes, of_members, virtual_subclasses, sent, *_ = *contents, {}
        of_ref = {} if held or _core.is_loading_arguments() else attributes
        newer = _constants.newer(cloudpickle._get_or_create_tracker_id(cls), sent, of_ref)
        _replace(cls, (attributes | newer, of_members, virtual_subclasses, sent | newer), held)
        copy.turn = _core.turns_begun()
        copy.is_given = bool(held) or _core.is_loading_arguments()
        if _context.is_actor:
            _renewals.note(cls, attributes | newer)
        if _context.actors_class and _core.is_loading_arguments():
            _renewals.renew(cls, attributes | newer)
    elif copy is not None and _context.actors_class and _core.is_loading_arguments():
        _renewals.renew(cls, contents[0])


def _fill_from_task(cls: type, contents: Contents) -> None:
    if _core.is_loading_arguments() and cls in _copies and not _context.actors_class:
        _copies[cls].turn = -1
    _fill(cls, contents)


def _replace(cls: type, contents: Contents, holder: Held | None) -> None:
    copy, before = _copies[cls], _contents(cls)
    if earlier := copy.holder and copy.holder():
        earlier.contents[cls] = before
    copy.holder = None
    attributes, of_members, virtual_subclasses, copy.sent = contents
    for name in before[0].keys() - attributes.keys():
        # Another thread may be filling it too.
        with contextlib.suppress(AttributeError):
            delattr(cls, name)
    for name, value in attributes.items():
        if name not in vars(cls) or vars(cls)[name] is not value:
            # Copies that earlier tasks were given may have yet to be collected.
            setattr(cls, name, _finalisers.guarded(value) if name == "__del__" else value)
    if annotate := _annotations.annotator(attributes):
        type.__setattr__(cls, "__annotate__", annotate)
    for name, of_member in of_members.items():
        vars(cls._member_map_[name]).update(of_member)  # type: ignore[attr-defined]
    for subclass in virtual_subclasses:
        cls.register(subclass)  # type: ignore[attr-defined]
    if holder:
        holder.contents[cls], holder.copies[cls], copy.holder = contents, copy, weakref.ref(holder)


def reduce_attribute(value: object, cls: type, name: str) -> object:
    """A marker such as `Slot.EMPTY` or `Colour.RED` is compared by identity, so it has no copy."""
    kind = type(value)
    if kind is not object and (not is_by_value(kind) or hasattr(kind, "__setstate__")):
        return NotImplemented
    if kind.__reduce_ex__ is not object.__reduce_ex__ or kind.__reduce__ is not object.__reduce__:
        return NotImplemented
    reduced: Any = value.__reduce_ex__(5)
    state = reduced[2] or {}
    if reduced[:2] != (copyreg.__newobj__, (kind,)) or reduced[3:] != (None, None):  # type: ignore[attr-defined]
        return NotImplemented
    if type(state) is not dict or any(type(it) not in _CONSTANTS for it in state.values()):
        return NotImplemented
    return _attribute, (cls, name, kind, state)


def _attribute(cls: type, name: str, kind: Any, state: dict[str, object]) -> object:
    known = vars(cls).get(name)
    if type(known) is kind and repr(getattr(known, "__dict__", {})) == repr(state):
        return known
    made = kind.__new__(kind)
    if state:
        vars(made).update(state)
    return made

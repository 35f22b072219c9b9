"""A place is a global, an attribute, or the items of a container, in something that an import made.

A worker's import makes the same, so only a place can be the worker's own.
"""

import queue
from collections.abc import Iterator
from types import ModuleType
from typing import Any, NamedTuple

from hopstep import _caches, _connections, _contents, _core, _early
from hopstep._contents import CONSTANTS, Unset
from hopstep._core import Shape
from hopstep._fingerprint import fingerprint
from hopstep._walk import Key, Walk, Write, isa


class Place(NamedTuple):
    holder: Any
    # `None` for all that the holder has.
    name: str | None

    @property
    def key(self) -> Key:
        return id(self.holder), self.name

    @property
    def value(self) -> Any:
        return self.holder if self.name is None else _contents.attribute(self.holder, self.name)

    @property
    def label(self) -> str:
        origin = _core.origin_of(self.holder)
        own = getattr(self.holder, "__qualname__", "") if self.is_cache else ""
        path = origin.path if origin else ["__main__.", own]
        return "".join(path) + (f".{self.name}" if self.name else "")

    @property
    def is_cache(self) -> bool:
        return type(self.holder) is _caches.CACHED and self.name is None

    def is_changed(self) -> bool:
        """Since its import. Nobody saw the end of one that came before hopstep's."""
        origin = _core.origin_of(self.holder)
        if self.is_cache or not origin:
            return not is_blank(self.value)
        if origin.path[0] not in _early.before and not is_blank(self.value):
            return True
        if isa(self.holder, queue.Queue):
            return not _core.is_untouched(self.holder)
        changes = origin.changes(self.holder)
        return bool(changes) if self.name is None else f".{self.name}" in changes


def of(holder: object, name: str | None) -> Place:
    """A library's object is never taken apart."""
    is_whole = _core.shape_of(holder) in (Shape.OPAQUE, Shape.EVENT) or isa(holder, queue.Queue)
    return Place(holder, None if is_whole else name)


def is_blank(value: Any) -> bool:
    if type(value) is _caches.CACHED:
        return not value.cache_info().currsize
    if base := _contents.base_of(type(value)):
        return not base.__len__(value)
    return value is Unset or (type(value) in CONSTANTS and not value)


def is_data(value: object) -> bool:
    """Whether all that a change to it does is in it, as is not so for a connection or a logger."""
    if _core.shape_of(value) != Shape.OPAQUE:
        return True
    is_processes = any(it.__module__ in ("logging", "os") for it in type(value).__mro__)
    return not is_processes and bool(_connections.in_memory(value) or fingerprint(value))


def around(write: Write, walk: Walk, through_objects: bool) -> Iterator[Place]:
    """The places that it changes: its own, or those that lead to what it changes."""
    stack, seen = [(id(write.holder), write.name)], set[Key]()
    while stack:
        seen.add(key := stack.pop())
        holder = walk.things[key[0]]
        shape = _core.shape_of(holder)
        if _core.origin_of(holder) or type(holder) is _caches.CACHED:
            yield of(holder, key[1])
        elif isa(holder, ModuleType):
            # It is a library's, or the script.
            continue
        elif through_objects or key[1] is None or shape == Shape.OPAQUE:
            stack += walk.found_in.get(key[0], seen) - seen

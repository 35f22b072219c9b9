"""In a client: finds the values that cannot be pickled, and puts something in their place."""

import queue
import threading
from collections import deque
from types import CodeType
from typing import TYPE_CHECKING, Any

from hopstep import (
    _connections,
    _core,
    _restore,
    _set_ups,
    _sources,
    _unshipped,
)
from hopstep._contents import Contents, Left, Unset
from hopstep._core import Shape
from hopstep._fingerprint import fingerprint
from hopstep._sections import CONSTANTS, Call, Trial
from hopstep._unshipped import Unshipped

if TYPE_CHECKING:
    from hopstep._snapshot import Snapshot

# A larger value that is as its import left it is only compared with the worker's.
MOST_SENT_UNCHANGED = 8 << 20


class TooDeep(BaseException):
    """A plain pickle of some linked objects overflows the stack."""


class Screen:
    def __init__(self, snapshot: "Snapshot", code: _unshipped.Code) -> None:
        self._snapshot, self.code = snapshot, code

    def setting(self, path: list[str], holder: object, step: str, value: object) -> object:
        """For a value in a library's object that cannot travel."""
        if not (error := self.error_of(value)):
            known = None if _core.origin_of(value) else fingerprint(value)
            if not known or known.size <= MOST_SENT_UNCHANGED:
                return value
            error = ValueError("it is too large")
        code = self.code
        is_lazy = code.fills(path) if holder is None else code.set_on_first_use(holder, step[1:])
        return Left if is_lazy else Unshipped(_unshipped.problem([*path, step], error))

    def error_of(self, value: object) -> Exception | None:
        if type(value) in CONSTANTS or type(value) in (CodeType, Call):
            return None
        if self._snapshot.origin_of(value):
            return None
        for _ in range(3):
            try:
                Trial(self._snapshot).attempt(value)
            except Exception as error:
                if _unshipped.is_too_deep(error) and not self._snapshot.is_deep:
                    raise TooDeep from error
                if not _unshipped.is_passing(error):
                    return error
                passing = error
            else:
                return None
        return passing

    def attributes(
        self, holder: object, attributes: dict[str, Any], path: list[str], changes: dict[str, bool]
    ) -> None:
        self._leave_counts(holder, attributes, changes)
        for name in [it[1:] for it in changes if attributes.get(it[1:]) is True]:
            guarded = self.code.run_once_by(holder, name)
            if any(
                _set_ups.prepares_process(it, name, attributes, self.error_of) for it in guarded
            ):
                attributes[name] = Left
        for name in [name for name, it in attributes.items() if _is_a_queue(it)]:
            # What waits there is for the client's own thread.
            if (
                self.code.only_feeds(name)
                and _core.origin_of(attributes[name])
                and _sources.is_served(name)
            ):
                attributes[name] = Left
        for name, value in list(attributes.items()):
            if attributes[name] is Left or not (error := self.error_of(value)):
                continue
            was_empty, lazy = changes.get(f".{name}"), set()
            if _unshipped.is_passing(error):
                pass
            elif (
                was_empty is None
                and _core.origin_of(holder)
                and _core.shape_of(value) == Shape.FIXED
            ):
                lazy = {name}
            elif was_empty or issubclass(type(holder), threading.local):
                lazy = self.code.set_on_first_use(holder, name)
            if lazy and (pages := _connections.in_memory(value)):
                self._snapshot.note_database(self.code.getter_of(holder, name), pages)
            stand_in = Unshipped(_unshipped.problem([*path, f".{name}"], error))
            if name in ("__defaults__", "__kwdefaults__", "__annotations__") and not lazy:
                attributes[name] = self._with_stand_ins(value, stand_in)
                continue
            attributes |= (
                dict.fromkeys(lazy & attributes.keys(), Left) if lazy else {name: stand_in}
            )

    def _leave_counts(
        self, holder: object, attributes: dict[str, Any], changes: dict[str, bool]
    ) -> None:
        """A pool's connections stay at home, and so must its count of them."""
        counts = {it[1:] for it in changes if type(attributes.get(it[1:])) in (int, bool)}
        for name, value in list(attributes.items()) if counts else ():
            held = _core.variables_of(value).get("queue", value)
            if type(held) in (list, set, deque) and _core.origin_of(held):
                tied = counts & self.code.set_beside(holder, name)
                if tied and self.error_of(list(held)[:1]):
                    attributes |= dict.fromkeys(tied, Left)

    def _with_stand_ins(self, values: Any, stand_in: Unshipped) -> object:
        if isinstance(values, dict):
            return {name: stand_in if self.error_of(it) else it for name, it in values.items()}
        return tuple(stand_in if self.error_of(it) else it for it in values)

    def items(
        self, holder: object, contents: Contents, path: list[str], changes: dict[str, bool]
    ) -> object:
        keys, items = contents.keys, contents.items or []
        errors = [self.error_of(it) for it in (zip(keys, items, strict=True) if keys else items)]
        first = next(filter(None, errors), None)
        if first is None:
            return keys, items
        is_lazy = not _unshipped.is_passing(first) and self.code.fills(path)
        was_empty = all(changes.get(f"[{index}]") for index in range(len(items)))
        if not _unshipped.is_passing(first) and (
            not changes or (keys is None and is_lazy and was_empty)
        ):
            return None, None
        for index, error in enumerate(errors):
            if error is None:
                continue
            step = (keys and _core.item_step(keys[index])) or f"[{'#' * bool(keys)}{index}]"
            items[index] = Unshipped(_unshipped.problem([*path, step], error))
            if keys and changes.get(step, True) and not _unshipped.is_passing(error):
                # Another module's import may have added it, and so the worker's too.
                items[index] = _restore.OwnElse(Unset if is_lazy else items[index])
            if keys and self.error_of(keys[index]):
                keys[index] = object()
        return keys, items


def _is_a_queue(value: object) -> bool:
    return issubclass(type(value), queue.Queue | queue.SimpleQueue)

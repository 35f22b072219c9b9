"""In a client: finds the values that cannot be pickled, and puts something in their place."""

from types import CodeType
from typing import TYPE_CHECKING, Any

from hopstep import _core
from hopstep._core import Shape
from hopstep._modules import _restore, _unshipped
from hopstep._modules._contents import CONSTANTS, Contents, Left
from hopstep._modules._fingerprint import fingerprint
from hopstep._modules._sections import Call, Trial
from hopstep._modules._unshipped import Unshipped

if TYPE_CHECKING:
    from hopstep._modules._snapshot import Snapshot

# A larger value that is as its import left it is only compared with the worker's.
MOST_SENT_UNCHANGED = 8 << 20


class TooDeep(BaseException):
    """A plain pickle of some linked objects overflows the stack."""


class Screen:
    def __init__(self, snapshot: "Snapshot") -> None:
        self._snapshot = snapshot

    def setting(self, owner: object, path: list[str], step: str, value: object) -> object:
        """For a value in a library's object that cannot travel."""
        if not (error := self.error_of(value)):
            known = None if _core.origin_of(value) else fingerprint(value)
            if not known or known.size <= MOST_SENT_UNCHANGED:
                return value
            error = ValueError("it is too large")
        is_lazy = id(owner) in self._snapshot.verdict.connections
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
        for name, value in list(attributes.items()):
            if value is Left or not (error := self.error_of(value)):
                continue
            stand_in = Unshipped(_unshipped.problem([*path, f".{name}"], error))
            if not _unshipped.is_passing(error) and _is_made_there(holder, name, value, changes):
                attributes[name] = Left
            elif name in ("__defaults__", "__kwdefaults__", "__annotations__"):
                attributes[name] = self._with_stand_ins(value, stand_in)
            else:
                attributes[name] = stand_in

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
        if not _unshipped.is_passing(first) and not changes:
            return None, None
        for index, error in enumerate(errors):
            if error is None:
                continue
            step = (keys and _core.item_step(keys[index])) or f"[{'#' * bool(keys)}{index}]"
            items[index] = Unshipped(_unshipped.problem([*path, step], error))
            if keys and changes.get(step, True) and not _unshipped.is_passing(error):
                # Another module's import may have added it, and so the worker's too.
                items[index] = _restore.OwnElse(items[index])
            if keys and self.error_of(keys[index]):
                keys[index] = object()
        return keys, items


def _is_made_there(holder: object, name: str, value: object, changes: dict[str, bool]) -> bool:
    """By the worker's import; or by the holder's library, as a queue's event loop is."""
    if f".{name}" not in changes:
        return bool(_core.origin_of(holder)) and _core.shape_of(value) == Shape.FIXED
    is_librarys = _core.shape_of(holder) == Shape.RECORD and not _core.is_own(type(holder))
    return is_librarys and name.startswith("_") and changes[f".{name}"]

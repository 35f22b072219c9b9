"""The script's classes and globals that have changed since a ref's value was made.

They come with the arguments, so they are loaded first, and the value's old ones are not used.
"""

import io
import pickle
from typing import Any

from hopstep import _context, _core
from hopstep._pickles import _constants, _pickler, _renewals, _script_globals


class _Pickler(_pickler.Pickler):
    def __init__(self) -> None:
        self.file, self.refs = io.BytesIO(), list[object]()
        super().__init__(self.file, 5)

    def reducer_override(self, value: Any) -> object:
        if type(value) is _core.ObjectRef:
            self.refs.append(value)
        return super().reducer_override(value)


def new(changed: list[tuple[str, object]]) -> object:
    """In a client: what a launch that is given refs must carry, if anything."""
    constants = _constants.changes(_script_globals.of_this_process())
    if changed:
        return _New(dict(changed), constants)
    return _Given(b"", [], {}, constants) if constants else None


class _New:
    """One that cannot be pickled fails only a task that reads the value."""

    def __init__(self, changed: dict[str, object], constants: _constants.Changes) -> None:
        self._changed, self._constants = changed, constants

    def __reduce__(self) -> tuple[object, ...]:
        refusals = {}
        if isinstance(pickler := _dump(self._changed), Exception):
            for name, definition in self._changed.items():
                if isinstance(error := _dump(definition), Exception):
                    refusals[name] = (
                        f"{name} has changed since a ref's value was made with it, and cannot be "
                        f"pickled now: {error}. Keep what cannot travel out of it."
                    )
            (pickler := _Pickler()).dump([v for k, v in self._changed.items() if k not in refusals])
        return _load, (pickler.file.getvalue(), pickler.refs, refusals, self._constants)


def _dump(value: object) -> _Pickler | Exception:
    try:
        (pickler := _Pickler()).dump(value)
    # Any other kind may be a signal handler's.
    except (AttributeError, RuntimeError, TypeError, ValueError, pickle.PickleError) as error:
        return error
    return pickler


class _Given:
    def __init__(self, *parts: object) -> None:
        self._parts = parts

    def __reduce__(self) -> tuple[object, ...]:
        return _load, self._parts


def _load(
    pickled: bytes,
    refs: list[object],
    refusals: dict[str, str],
    constants: _constants.Changes | None = None,
) -> None:
    """A job that was saved earlier has no `constants`."""
    if _context.actors_class:
        _renewals.expect(constants or {})
        if pickled:
            pickle.loads(pickled)
    elif turn := _core.turn():
        if pickled:
            pickle.loads(pickled)
        turn.changes = _Given(pickled, refs, refusals, constants)
        turn.refusals, turn.constants = refusals, constants or {}

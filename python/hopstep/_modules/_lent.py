"""What a client's set-up has made, and the client has then let a library work on.

No reading of the code tells whether the library changed it. So a worker compares what its own
set-up has made. See journal/1407-a-library-changed-a-cached-object.md.
"""

import os
import sys
from collections.abc import Mapping
from typing import Any, NamedTuple

from hopstep import _core
from hopstep._modules import _caches
from hopstep._modules._fingerprint import fingerprint, is_small_data
from hopstep._process import _variables
from hopstep.exceptions import StateError

# Anything larger is a model or a table, and no setting.
_LARGEST = 64 << 10


class Lent(NamedTuple):
    label: str
    # The place that has it: a holder's path, and a name unless that is a cache.
    path: list[str]
    name: str | None
    # Those that the task reads. `None` is for all of a library's mapping.
    attributes: list[str] | None
    digest: bytes


def _held(holder: Any, name: str | None) -> list[object]:
    if name is None:
        return (type(holder) is _caches.CACHED and _core.hidden_items(holder)) or []
    return [it] if (it := _core.variables_of(holder).get(name)) is not None else []


def holds_a_path(holder: Any, name: str | None) -> bool:
    paths = [it for it in _held(holder, name) if isinstance(it, str | os.PathLike)]
    return any(os.path.isdir(os.path.dirname(it)) for it in paths)


def _digest(value: object, attributes: list[str] | None) -> bytes | None:
    variables = _core.variables_of(value)
    known = fingerprint(value if attributes is None else [*map(variables.get, attributes)])
    # It is too short to give a secret away.
    return known.digest[:3] if known and known.size <= _LARGEST else None


def describe(holder: Any, name: str | None, value: object, read: list[str] | None) -> Lent | None:
    """In a client."""
    origin, variables = _core.origin_of(holder), _core.variables_of(value)
    is_held = any(it is value for it in _held(holder, name))
    # Any other object of a library's may change as it is used, as a parser or a generator does.
    if not (origin and is_held) or (read is None and not issubclass(type(value), Mapping)):
        return None
    attributes = read and sorted(it for it in read if is_small_data(variables.get(it)))
    label = "".join(origin.path) + (f".{name}" if name else "")
    digest = _digest(value, attributes)
    return Lent(label, origin.path, name, attributes, digest) if digest else None


# In a worker: those that no task has set up yet.
unchecked: list[Lent] = []


def check() -> None:
    """As a task ends."""
    for it in [it for it in unchecked if _core.is_made(it.path[0])]:
        home, *steps = it.path
        (holder,) = _core.find_made(home, sys.modules.get(home), steps) or (None,)
        for value in _held(holder, it.name):
            is_same = _digest(value, it.attributes) in (it.digest, None)
            # With `env_vars`, it may be meant to differ.
            if not (is_same or _variables.mentioned):
                raise StateError(
                    f"the client's {it.label} is not what its set-up makes in a worker, so a "
                    f'library may have changed it. Call hopstep.share("{it.label}") to send the '
                    f'client\'s value, or hopstep.per_worker("{it.label}") to let each worker '
                    "have its own"
                )
            unchecked[:] = [each for each in unchecked if each is not it]

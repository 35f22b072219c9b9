"""A task raises if it takes a number from a module's `itertools.count`, as each worker has its own.

See journal/3368-workers-handed-out-the-same-numbers.md.
"""

import contextlib
import functools
import itertools
from collections.abc import Iterator
from types import MethodWrapperType, ModuleType
from typing import Any

from hopstep import _context, _core
from hopstep._core import Shape
from hopstep._files import worker
from hopstep._modules import _counters, _restore
from hopstep.exceptions import StateError

# By name: each, and where it stood as the imports ended.
_known: dict[str, tuple["itertools.count[int]", str]] = {}
_new: list[ModuleType] = []
_taken: set[str] = set()


def _count_behind(value: Any) -> "itertools.count[int] | None":
    """As in `count().__next__` and `partial(next, count())`."""
    if type(value) is staticmethod:
        value = value.__func__
    if type(value) is functools.partial:
        value = value.args[0] if value.func is next and value.args else value.func
    if type(value) is MethodWrapperType:
        value = value.__self__
    return value if type(value) is itertools.count else None


def _counts(module: ModuleType) -> Iterator[tuple[str, "itertools.count[int]"]]:
    """Its globals, and the attributes of the classes that it defines."""
    for name, value in vars(module).copy().items():
        is_class = _core.shape_of(value) == Shape.CLASS and value.__module__ == module.__name__
        inside = [(f"{name}.{key}", it) for key, it in vars(value).items()] if is_class else []
        for path, it in [(name, value), *inside]:
            if count := _count_behind(it):
                yield f"{module.__name__}.{path}", count


def _look() -> None:
    # Each launch brings the place of one that the client has moved on.
    slots, values = _counters._slots.copy(), _counters._values
    brought = {id(it.holder): f"count({values[at]})" for at, it in slots.items() if values}
    for name, (count, stood) in _known.copy().items():
        if repr(count) != brought.get(id(count), stood):
            _taken.add(name)


@contextlib.contextmanager
def importing(module: ModuleType) -> Iterator[None]:
    """The client's import has taken the same numbers, and goes on after them."""
    if is_outermost := not worker.is_importing():
        _look()
    yield
    _new.append(module)
    if is_outermost:
        found = {name: it for name, (it, _) in _known.items()}
        while _new:
            found.update(_counts(_new.pop()))
        _known.update((name, (it, repr(it))) for name, it in found.items())
        if _known:
            _core.settle_files_soon()


def end_task(has_returned: bool) -> None:
    if not (_known and worker._written.is_strict and _restore._state.has_rule) or _context.is_actor:
        return
    _look()
    _core.settle_files_soon()
    if not has_returned:
        _known.update((name, (it, repr(it))) for name, (it, _) in _known.copy().items())
        _taken.clear()
    allowed = [_known[it][0] for it in _taken if not worker.is_held(it)]
    for name in [it for it in sorted(_taken) if _known[it][0] not in allowed]:
        raise StateError(
            f"the task has taken a number from {name}, and each worker would give out the same "
            "ones. Pass the number to the task, or use uuid4 or a database's ids. If they need "
            f'not differ between workers, call hopstep.per_worker("{name}")'
        )

"""Carries a task's exception to its reader, where it is both its own type and a TaskError."""

import contextlib
import functools
import pickle
import sys
import traceback
import types
from collections.abc import Callable
from typing import Any

from hopstep import _pickler
from hopstep.exceptions import (
    TaskCancelledError,
    TaskError,
    TaskTimeoutError,
    WorkerCrashedError,
)

_NOT_SHIPPED = (
    "A client ships the modules that it imports or names in an import, with their packages, less "
    "runtime_env's excludes. Name any other in runtime_env's py_modules, or install it on the nodes"
)
_MAX_TEXT = 1 << 20
# Each task that passes an error on copies its text, which must not grow with the chain's depth.
_MAX_PASSED_ON_TEXT = 32 << 10
_SILENT = (SystemExit, KeyboardInterrupt, GeneratorExit, StopIteration, StopAsyncIteration)
_FROM_ANOTHER_TASK = (TaskError, TaskCancelledError, TaskTimeoutError, WorkerCrashedError)

Reduced = tuple[Callable[..., Any], tuple[Any, ...]]


class Packed:
    """Unpickles as the exception that the reader raises."""

    def __init__(self, error: BaseException, function: str, node: str) -> None:
        _explain_missing_module(error)
        earlier = _from_another_task(error)
        limit = _MAX_TEXT if earlier is None else _MAX_PASSED_ON_TEXT
        text = _shortened(_traceback_of(error, earlier), limit)
        self._is_passed_on = isinstance(error, _FROM_ANOTHER_TASK)
        self._text = f"Raised by {function} on {node}. {text.rstrip()}"
        self._function = function
        cause = error.cause if isinstance(error, TaskError) and error.cause is not None else error
        self._cause = cause
        self._type_name = type(cause).__name__
        self._message = _shortened(_safely(str, cause), limit)
        # A frame that holds its own exception would keep the task's refs until the next collection.
        traceback.clear_frames(error.__traceback__)

    def __reduce__(self) -> Reduced:
        # Nodes read these arguments too: see `hopstep_pickled::raised`.
        facts = (self._type_name, self._message, self._function, self._text)
        return _unpack, (*facts, _pickles_of(self._cause), self._is_passed_on)


def _explain_missing_module(error: BaseException) -> None:
    if type(error) is ModuleNotFoundError and error.name and _NOT_SHIPPED not in str(error):
        error.msg = f"{error.msg}. {_NOT_SHIPPED}"
        error.args = (error.msg,)


def _from_another_task(error: BaseException | None) -> TaskError | None:
    """The error itself, or the nearest that led to it, if `get` raised that."""
    seen = set()
    while error is not None and id(error) not in seen and not isinstance(error, TaskError):
        seen.add(id(error))
        error = error.__cause__ or error.__context__
    return error if isinstance(error, TaskError) else None


def _traceback_of(error: BaseException, earlier: TaskError | None) -> str:
    """The earlier tasks' text comes last, so that a cut in the middle keeps where it began."""
    if earlier is None:
        return "".join(traceback.format_exception(error))
    below = vars(earlier).pop("traceback_str", "")
    try:
        return "".join([*traceback.format_exception(error), "\n", below])
    finally:
        vars(earlier)["traceback_str"] = below


def _ends_silently(error: BaseException) -> bool:
    """Whether raising it would end the reader's program, loop or coroutine without a word."""
    asyncio = sys.modules.get("asyncio.exceptions")
    return isinstance(error, (*_SILENT, asyncio.CancelledError) if asyncio else _SILENT)


def _shortened(text: str, limit: int) -> str:
    half = limit // 2
    return text if len(text) <= limit else f"{text[:half]}\n[...]\n{text[-half:]}"


def _safely(show: Callable[[object], str], value: object) -> str:
    try:
        return show(value)
    except Exception:
        return f"<unprintable {type(value).__name__}>"


def _pickles_of(error: BaseException) -> list[bytes]:
    """Ways to restore `error`, best first. The reader may lack its class."""
    base = _builtin_base(type(error))
    ways: list[object] = [_Copy(type(error), error)]
    if type(error).__reduce__ is not base.__reduce__:
        ways.insert(0, error)
    if base is not type(error):
        ways.append(_Copy(base, error))
    pickles = []
    for way in ways:
        with contextlib.suppress(Exception):
            pickles.append(_pickler.dumps(way))
    return pickles


def _builtin_base(kind: type[BaseException]) -> type[BaseException]:
    bases = (base for base in kind.__mro__ if issubclass(base, BaseException))
    return next(base for base in bases if base.__module__ == "builtins")


def _parts(error: BaseException) -> tuple[tuple[Any, ...], dict[str, Any]]:
    """What the built-in base's constructor takes, and the attributes."""
    reduced: Any = _builtin_base(type(error)).__reduce__(error)
    args, state = reduced[1], {**(reduced[2] or {} if len(reduced) > 2 else {}), **vars(error)}
    if isinstance(error, BaseExceptionGroup):
        args = (error.message, error.exceptions)
    for kind in type(error).__mro__:
        if "__slots__" in vars(kind):
            slots = (n for n, v in vars(kind).items() if isinstance(v, types.MemberDescriptorType))
            state.update({name: getattr(error, name) for name in slots if hasattr(error, name)})
    return args, state


def _assemble(
    kind: type[BaseException], args: tuple[Any, ...], state: dict[str, Any]
) -> BaseException:
    """Makes an exception without its class's own constructor, whose signature can be anything."""
    base = _builtin_base(kind)
    error = base.__new__(kind, *args)
    base.__init__(error, *args)
    for name, value in state.items():
        with contextlib.suppress(AttributeError):
            object.__setattr__(error, name, value)
    return error


class _Copy:
    """Unpickles as a `kind` with the parts of `error`. One that has no pickle becomes its repr."""

    def __init__(self, kind: type[BaseException], error: BaseException) -> None:
        self._kind, self._error = kind, error

    def __reduce__(self) -> Reduced:
        args, state = _parts(self._error)
        state = {name: _picklable(value) for name, value in state.items()}
        return _assemble, (self._kind, tuple(map(_picklable, args)), state)


def _picklable(value: object) -> object:
    try:
        _pickler.dumps(value)
    except Exception:
        return _safely(repr, value)
    return value


def _unpack(
    name: str, message: str, function: str, text: str, pickles: list[bytes], *_: object
) -> TaskError:
    cause = None
    for way in pickles:
        with contextlib.suppress(Exception):
            cause = pickle.loads(way)
            break
    error = TaskError(f"{name}: {message}")
    if cause is not None and not _ends_silently(cause):
        # Some classes cannot be subclassed, or only made by their own constructor.
        with contextlib.suppress(Exception):
            kind: Any = type(cause)
            both: Any = _assemble(_also_task_error(kind), *_parts(cause))
            vars(both)["_remote_message"] = message
            error = both
    vars(error).update(cause=cause, function_name=function, traceback_str=text)
    return error


@functools.lru_cache(maxsize=256)
def _also_task_error(kind: type[BaseException]) -> type[BaseException]:
    def reduce(self: TaskError) -> Reduced:
        cause = self.cause or Exception()
        facts = (kind.__name__, _safely(str, cause), self.function_name, self.traceback_str)
        return _unpack, (*facts, _pickles_of(cause))

    bases = (kind, TaskError) if not issubclass(TaskError, kind) else (TaskError,)
    members = {"__str__": TaskError.__str__, "__reduce__": reduce, "__module__": kind.__module__}
    return type(kind.__name__, bases, members)

"""Carries a task's exception to its reader, where it is both its own type and a TaskError."""

import abc
import contextlib
import functools
import itertools
import pickle
import sys
import traceback
import types
import weakref
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from hopstep._pickles import _pickler
from hopstep._pickles._exception_parts import (
    assemble,
    assemble_native,
    builtin_base,
    fill,
    has_own_pickle,
    parts,
    server_fields,
)
from hopstep.exceptions import (
    DeadlineExceededError,
    HopstepError,
    StateError,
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
_MAX_CAUSES = 8
# What `_unpack` adds.
_ADDED = {"cause", "function_name", "traceback_str", "_original", "_remote_message"}
# By an error's id: the debugger's session in which it has had its stop. The tracer reads this.
shown: dict[int, int] = {}
_SILENT = (SystemExit, KeyboardInterrupt, GeneratorExit, StopIteration, StopAsyncIteration)
_FROM_ANOTHER_TASK = (
    TaskError,
    TaskCancelledError,
    TaskTimeoutError,
    DeadlineExceededError,
    WorkerCrashedError,
)

Reduced = tuple[Callable[..., Any], tuple[Any, ...]]


class Packed:
    """Unpickles as the exception that the reader raises."""

    def __init__(self, error: BaseException, function: str, node: str) -> None:
        _explain_missing_module(error)
        # The tracer leaves that after a stop in this task.
        self._shown_to = vars(error).pop("_shown_to", shown.get(id(error)))
        earlier = _from_another_task(error)
        limit = _MAX_TEXT if earlier is None else _MAX_PASSED_ON_TEXT
        text = _shortened(_traceback_of(error, earlier), limit)
        self._is_passed_on = isinstance(error, _FROM_ANOTHER_TASK) or earlier is error
        self._text = f"Raised by {function} on {node}. {text.rstrip()}"
        self._function = function
        self._condition = _condition_behind(error)
        self._cause = cause = _original_of(error)
        self._causes = [_original_of(it) for it in itertools.islice(_causes_of(error), _MAX_CAUSES)]
        self._type_name = type(cause).__name__
        self._message = _shortened(_safely(str, cause), limit)
        # A frame that holds its own exception would keep the task's refs until the next collection.
        traceback.clear_frames(error.__traceback__)

    def __reduce__(self) -> Reduced:
        # Nodes read these arguments too: see `hopstep_pickled::raised`.
        facts = (self._type_name, self._message, self._function, self._text)
        causes = [_pickles_of(it) for it in self._causes]
        pickles = _pickles_of(self._cause)
        rest = (self._is_passed_on, causes, self._shown_to, self._condition)
        return _unpack, (*facts, pickles, *rest)


def _condition_behind(error: BaseException | None) -> str:
    """The name of the cluster's own error that this one is or was raised from, if any."""
    for _ in range(_MAX_CAUSES):
        if error is None:
            break
        if (original := vars(error).get("_original")) is not None:
            error = original
        if isinstance(error, HopstepError) and not isinstance(error, TaskError | StateError):
            return type(error).__name__
        error = error.__cause__ if error.__suppress_context__ else error.__context__
    return ""


def _causes_of(error: BaseException) -> Iterator[BaseException]:
    while error.__cause__ is not None:
        yield (error := error.__cause__)


def _original_of(error: BaseException) -> BaseException:
    """What a task raised, with what has been done to it since `get` raised it as `error`."""
    original: BaseException | None = vars(error).get("_original")
    if original is None:
        return error
    state = {name: it for name, it in parts(error)[1].items() if name not in _ADDED}
    if vars(error)["cause"] is not original:
        state["cause"] = vars(error)["cause"]
    if notes := state.get("__notes__"):
        state["__notes__"] = [it for it in notes if it is not vars(error)["traceback_str"]]
    return fill(
        original, state | {"args": error.args} if isinstance(error, type(original)) else state
    )


def _explain_missing_module(error: BaseException) -> None:
    if type(error) is ModuleNotFoundError and error.name and _NOT_SHIPPED not in str(error):
        error.msg = f"{error.msg}. {_NOT_SHIPPED}"
        error.args = (error.msg,)


def _from_another_task(error: BaseException | None) -> BaseException | None:
    """The error itself, or the nearest that led to it, if `get` raised that."""
    seen = set()
    while error is not None and id(error) not in seen and "_original" not in vars(error):
        seen.add(id(error))
        error = error.__cause__ or error.__context__
    return None if id(error) in seen else error


def _traceback_of(error: BaseException, earlier: BaseException | None) -> str:
    """The earlier tasks' text comes last, so that a cut in the middle keeps where it began."""
    if earlier is None:
        return "".join(traceback.format_exception(error))
    below = vars(earlier).pop("traceback_str", "")
    notes = getattr(earlier, "__notes__", [])
    all_notes, notes[:] = notes[:], [it for it in notes if it is not below]
    try:
        return "".join([*traceback.format_exception(error), "\n", below])
    finally:
        notes[:] = all_notes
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
    base = builtin_base(type(error))
    ways: list[object] = [_Copy(type(error), error)]
    if has_own_pickle(type(error)):
        ways = [_OwnPickle(error), *ways, _Copy(type(error), error, assemble_native)]
    if base is not type(error):
        ways.append(_Copy(base, error))
    pickles = []
    for way in ways:
        with contextlib.suppress(Exception):
            pickles.append(_pickler.dumps(way))
    return pickles


def _restore(pickles: list[bytes]) -> BaseException | None:
    for way in pickles:
        with contextlib.suppress(Exception):
            error: BaseException = pickle.loads(way)
            return error
    return None


class _Copy:
    """Unpickles as a `kind` with the parts of `error`. One that has no pickle becomes its repr."""

    def __init__(
        self,
        kind: type[BaseException],
        error: BaseException,
        make: Callable[..., BaseException] = assemble,
    ) -> None:
        self._kind, self._error, self._make = kind, error, make

    def __reduce__(self) -> Reduced:
        args, state = parts(self._error)
        if isinstance(self._error, BaseExceptionGroup):
            args = self._error.message, [_Member(it) for it in self._error.exceptions]
        else:
            args = tuple(map(_picklable, args))
        return self._make, (self._kind, args, {name: _picklable(it) for name, it in state.items()})


class _Member:
    """Unpickles as well as it would outside its group."""

    def __init__(self, error: BaseException) -> None:
        self._error = error

    def __reduce__(self) -> Reduced:
        return _restore, (_pickles_of(self._error),)


class _OwnPickle:
    """Unpickles as its class says, and then gets the attributes, which that may leave out."""

    def __init__(self, error: BaseException) -> None:
        self._error = error

    def __reduce__(self) -> Reduced:
        state = {"args": self._error.args, **vars(self._error)}
        state = {name: it for name, it in state.items() if _picklable(it) is it}
        return fill, (self._error, state)


def _picklable(value: object) -> object:
    try:
        _pickler.dumps(value)
    except Exception:
        return _safely(repr, value)
    return value


# Saved jobs' errors have this name for it.
_assemble = assemble


def _unpack(
    name: str,
    message: str,
    function: str,
    text: str,
    pickles: list[bytes],
    is_passed_on: bool = False,
    causes: Sequence[list[bytes]] = (),
    shown_to: int | None = None,
    _condition: str = "",
) -> BaseException:
    original = _restore(pickles)
    chain = [original, *map(_restore, causes)]
    for effect, cause in itertools.pairwise(chain):
        if effect is not None:
            fill(effect, {"__cause__": cause})
    error: BaseException = TaskError(f"{name}: {message}")
    if original is not None and not _ends_silently(original):
        both = _as_task_error(original)
        error = _noted(pickles, text) if both is None else both
        if fields := server_fields(original):
            error.__setstate__(fields)
        vars(error)["_remote_message"] = message
        fill(error, {"__cause__": original.__cause__} if causes else {})
    # An attribute of its own keeps its name.
    vars(error).update({"cause": original, "function_name": function} | vars(error))
    vars(error).update(_original=original, traceback_str=text)
    # The program may look at its attributes. A built-in error takes no weak reference.
    if shown_to is not None and type(error).__weakrefoffset__:
        shown[id(error)] = shown_to
        weakref.finalize(error, shown.pop, id(error), None)
    return error


def _as_task_error(original: BaseException) -> BaseException | None:
    """A copy that is a TaskError too, unless its class can have no subclass."""
    kind: Any = type(original)
    with contextlib.suppress(Exception):
        return assemble(_also_task_error(kind), *parts(original))
    # A native class can be made only by its own constructor.
    with contextlib.suppress(Exception):
        both = _also_task_error(kind)
        make, args, *_ = kind.__reduce__(original)
        error = (both if make is kind else getattr(both, make.__name__))(*args)
        return fill(error, vars(original)) if type(error) is both else None
    # Unless a subclass has given it one with other arguments.
    with contextlib.suppress(Exception):
        if type(kind.__init__) is types.FunctionType:
            return assemble_native(_also_task_error(kind), *parts(original))
    return None


def _noted(pickles: list[bytes], text: str) -> BaseException:
    """A copy whose last note is the remote traceback."""
    error = _restore(pickles)
    assert error is not None
    error.add_note(text)
    return error


class _Unregistered:
    """Keeps the program's `__init_subclass__` from hearing of our subclass."""

    __slots__ = ()

    def __init_subclass__(cls) -> None:
        pass


@functools.lru_cache(maxsize=256)
def _also_task_error(kind: type[BaseException]) -> type[BaseException]:
    def reduce(self: TaskError) -> Reduced:
        original = _original_of(self)
        facts = (kind.__name__, _safely(str, original), self.function_name, self.traceback_str)
        return _unpack, (*facts, _pickles_of(original))

    bases = (kind, TaskError) if not issubclass(TaskError, kind) else (TaskError,)
    members = {"__str__": TaskError.__str__, "__reduce__": reduce, "__module__": kind.__module__}
    # Nor does its metaclass.
    make: Any = abc.ABCMeta if isinstance(kind, abc.ABCMeta) else type
    both: type[BaseException] = make.__new__(
        type(kind), kind.__name__, (_Unregistered, *bases), members
    )
    return both

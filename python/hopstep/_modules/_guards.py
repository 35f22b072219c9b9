"""In a worker: what is not as the client has it raises where it is used, or waits until it is."""

import contextlib
import importlib
import inspect
import opcode
import sys
import threading
import time
from collections.abc import Iterator
from importlib.machinery import ModuleSpec
from types import CodeType, FrameType, FunctionType, ModuleType
from typing import Any

from hopstep import _core
from hopstep._files import worker, writers
from hopstep._modules import _contents
from hopstep._modules._contents import Unset
from hopstep._modules._unshipped import Unshipped
from hopstep.exceptions import StateError

# It has `is_importing` during an import that the client has had, which found the first values.
this_thread = threading.local()
# For another thread's import that has stopped, and so may be waiting for this thread.
LONGEST_WAIT_SECONDS = 20.0
# By its id here: an object, and the table that has the client's id for it in a key.
_misplaced: dict[int, tuple[object, str]] = {}


def refuse_ids(key: object, objects: list[object], label: str) -> object:
    if not _misplaced:
        sys.addaudithook(_check_id)
    _misplaced.update({id(it): (it, label) for it in objects})
    return key


def _check_id(event: str, args: tuple[Any, ...]) -> None:
    if event == "builtins.id" and args[0] in _misplaced:
        is_programs = writers.is_programs(sys._getframe(1).f_code.co_filename)
        if is_programs and not getattr(this_thread, "is_importing", False):
            label = _misplaced[args[0]][1]
            raise StateError(
                f"a key of {label} has this object's id() in the client, and it has another in a "
                f'worker. Key the table by the objects, or call hopstep.per_worker("{label}")'
            )


class _Unfilled(ModuleSpec):
    """Each `import` of a module that is already there asks its spec whether to wait."""

    @property
    def _initializing(self) -> bool:
        count, deadline = 0, 0.0
        while type(self) is _Unfilled and not getattr(this_thread, "is_importing", False):
            if count != len(sys.modules):
                count, deadline = len(sys.modules), time.monotonic() + LONGEST_WAIT_SECONDS
            if time.monotonic() > deadline:
                problem = (
                    f"{self.name} gets the client's state as the import that began it ends, and "
                    "that may be waiting for this thread. Import it before starting threads"
                )
                worker.refuse(StateError(problem))
                break
            time.sleep(0.002)
        return bool(vars(self).get("_initializing"))

    @_initializing.setter
    def _initializing(self, value: bool) -> None:
        # The hook there tells the node that the import has ended.
        vars(ModuleSpec)["_initializing"].__set__(self, value)


@contextlib.contextmanager
def held_back(module: Any) -> Iterator[None]:
    """Other threads' imports of it wait, as it gets its state only as the outermost ends."""
    spec = module.__spec__
    kind, spec.__class__ = type(spec), _Unfilled
    try:
        yield
    finally:
        spec.__class__ = ModuleSpec if kind is _Unfilled else kind


def is_a_librarys(name: str) -> bool:
    return not ((bundle := _core.installed_bundle()) and bundle.module(name))


class _Unsent:
    """One such global, until a task sets it."""

    def __init__(self, module: ModuleType, name: str) -> None:
        self._variables, self._name = _core.variables_of(module), name
        self._ours, label = self._variables.get(name, Unset), f"{module.__name__}.{name}"
        self.problem = (
            f"the client has changed {label}, which was not sent, as no task's code mentions its "
            f'name. Call hopstep.share("{label}") to send it, or hopstep.per_worker("{label}") to '
            "let each worker have its own"
        )

    def is_stale(self) -> bool:
        is_first = self._variables.get(self._name, Unset) is self._ours
        return is_first and not getattr(this_thread, "is_importing", False)

    def __get__(self, module: Any, _: object = None) -> object:
        if module is None:
            return self
        if self.is_stale():
            if stand_in := _stand_in_for(sys._getframe().f_back):
                return stand_in(self.problem)
            raise StateError(self.problem)
        if self._name not in self._variables:
            raise AttributeError(f"module {module.__name__!r} has no attribute {self._name!r}")
        return self._variables[self._name]

    def __set__(self, _: object, value: object) -> None:
        self._variables[self._name], self._ours = value, object()

    def __delete__(self, module: object) -> None:
        _contents.set_variables(module, {self._name: Unset})


def refuse(module: ModuleType, names: list[str], in_functions: bool) -> None:
    if not (unsent := {it: _Unsent(module, it) for it in names if not it.startswith("__")}):
        return
    variables = _core.variables_of(module)

    def listed(_: object) -> dict[str, Any]:
        frame = sys._getframe().f_back
        if (
            frame
            and not _is_of_a_library(frame)
            and {"vars", "__dict__"} & {*frame.f_code.co_names}
        ):
            _check(list(unsent.values()))
        return variables

    classes = [it for it in variables.values() if issubclass(type(it), type) and _core.is_own(it)]
    held = [*variables.values(), *(it for cls in classes for it in vars(cls).values())]
    functions = {it for it in map(_innermost, held) if it and it.__globals__ is variables}
    reads = {it: _core.Uses(it.__code__).globals_read & unsent.keys() for it in functions}
    reads = {it: read - _written_below(it) for it, read in reads.items() if read and in_functions}
    for function, read in reads.items():
        _guard(function, [unsent[it] for it in sorted(read)])
    body = {"__reduce__": lambda it: (importlib.import_module, (it.__name__,)), **unsent}
    module.__class__ = type("module", (type(module),), body | {"__dict__": property(listed)})


def _written_below(first: FunctionType) -> set[str]:
    """By it, and by those of its module that it names. These are the worker's own."""
    found, space = [first], first.__globals__
    for function in found:
        named = {_innermost(space.get(it)) for it in _core.Uses(function.__code__).globals_read}
        found += [it for it in named if it and it.__globals__ is space and it not in found]
    return {name for it in found for name in _core.Uses(it.__code__).globals_written}


def _innermost(value: Any) -> FunctionType | None:
    value = value.fget if type(value) is property else value
    value = value.__func__ if type(value) in (classmethod, staticmethod) else value
    wrapped = _core.variables_of(value).get("__wrapped__")
    value = value if wrapped is None or wrapped is value else _innermost(wrapped)
    return value if type(value) is FunctionType else None


def _check(unsent: list[_Unsent]) -> None:
    """An exit handler, or a module's own thread, goes on with what the import made."""
    for it in filter(_Unsent.is_stale, unsent):
        try:
            _core.current()
        except RuntimeError:
            return
        raise StateError(it.problem)


class _Checked:
    def __init__(self, function: FunctionType, unsent: list[_Unsent]) -> None:
        self._function, self._unsent = function, unsent

    def run(self, args: tuple[object, ...], keywords: dict[str, object]) -> object:
        _check(self._unsent)
        return self._function(*args, **keywords)


def _guard(function: FunctionType, unsent: list[_Unsent]) -> None:
    """No task's code names it, yet a task may come to it. In place, as anything may hold it."""
    if not unsent:
        return
    code = function.__code__
    copy = FunctionType(
        code, function.__globals__, None, function.__defaults__, function.__closure__
    )
    copy.__kwdefaults__ = function.__kwdefaults__
    with contextlib.suppress(NameError):
        vars(function).setdefault("__signature__", inspect.signature(function))
    outer: CodeType = (lambda *args, **keywords: "it".run(args, keywords)).__code__  # type: ignore[attr-defined]
    function.__code__ = outer.replace(
        co_consts=tuple(_Checked(copy, unsent) if it == "it" else it for it in outer.co_consts),
        co_freevars=code.co_freevars,
    )


class _Listed(Unshipped):
    """Whoever lists a module may choose by type, and would pass a plain stand-in by in silence."""

    __class__ = property(Unshipped._fail)
    __reduce__ = Unshipped._fail


def _is_of_a_library(frame: FrameType) -> bool:
    home = frame.f_globals.get("__name__")
    return type(home) is str and home != "__main__" and home in sys.modules and is_a_librarys(home)


def _stand_in_for(frame: FrameType | None) -> type[Unshipped] | None:
    """If it is at an `import *`, or is a library's that goes through `dir`."""
    # A comprehension, or the like, is part of the function around it.
    while frame and frame.f_code.co_name.endswith(("comp>", "<genexpr>")):
        frame = frame.f_back
    if frame is None:
        return None
    if opcode.opname[frame.f_code.co_code[frame.f_lasti]] in ("IMPORT_STAR", "CALL_INTRINSIC_1"):
        return Unshipped
    if "dir" not in frame.f_code.co_names or not _is_of_a_library(frame):
        return None
    # The program's own test may go by `type`, which no stand-in can notice.
    tests = [it for it in frame.f_locals.values() if type(it) is FunctionType]
    return (
        None
        if any(_core.is_own(it) and "type" in it.__code__.co_names for it in tests)
        else _Listed
    )

"""Pickles for a module's values whose own would be untrue to them, or would fail."""

import ast
import contextlib
import copyreg
import io
import itertools
import sys
from types import ModuleType
from typing import Any, NoReturn

from hopstep import _core
from hopstep._core import Shape
from hopstep._modules import _contents
from hopstep.exceptions import StateError

_IMMUTABLE: tuple[Any, ...] = (tuple, frozenset, str, bytes, int, float)
_OF_MOCKS = ("_mock_return_value", "_mock_side_effect", "_mock_wraps", "_mock_name")


def reduce(value: Any) -> tuple[Any, ...] | None:
    kind = type(value)
    if kind is itertools.count:
        # Python 3.14 has none.
        with contextlib.suppress(ValueError):
            arguments = f"({repr(value)[len('count(') : -1]},)"
            return kind, ast.literal_eval(_core.parse(arguments, "eval"))
    if kind is io.TextIOWrapper and "+" in getattr(value, "mode", ""):
        return _reduce_writable(value)
    if issubclass(kind, _IMMUTABLE) and _core.shape_of(value) != Shape.MEMBER:
        return _reduce_immutable(value)
    if issubclass(kind, getattr(sys.modules.get("unittest.mock"), "NonCallableMock", ())):
        return _reduce_mock(value)
    if hasattr(kind, "__getattr__") and not issubclass(kind, type | ModuleType):
        return _reduce_delegating(value)
    return None


def _reduce_writable(file: io.TextIOWrapper) -> tuple[Any, ...]:
    """cloudpickle would copy its text, and what tasks write there would be lost."""
    file.flush()
    if not (origin := _core.origin_of(file)) or "a" in file.mode:
        raise TypeError("cannot pickle a file that is open for writing")
    position = file.tell()
    file.seek(0)
    text = file.read()
    file.seek(position)
    return _Text, (text, position, file.name, "".join(origin.path))


class _Text(io.StringIO):
    """A task's copy of such a file."""

    def __init__(self, text: str, position: int, name: str, label: str) -> None:
        super().__init__(text)
        self.seek(position)
        self.name, self._label = name, label

    def _refuse(self, *_: object) -> NoReturn:
        raise StateError(
            f"a task has a copy of {self._label}, so what it writes there would be lost. Open it "
            f'with "a", or call hopstep.per_worker("{self._label}") and seek before each write'
        )

    write = writelines = truncate = _refuse


def _reduce_delegating(value: Any) -> tuple[Any, ...] | None:
    """A plain load asks it for `__setstate__` while it is empty, and its `__getattr__` recurses."""
    names = {name for it in type(value).__mro__[:-1] for name in vars(it)}
    hooks = {"__reduce__", "__reduce_ex__", "__setstate__", "__class__"}
    if "__getattr__" not in names or names & hooks or type(value) in copyreg.dispatch_table:
        return None
    return *object.__reduce_ex__(value, 5), _set_state


def _set_state(value: object, state: Any) -> None:
    variables, fields = state if type(state) is tuple else (state, {})
    _contents.set_variables(value, variables or {})
    for name, it in fields.items():
        object.__setattr__(value, name, it)


def _reduce_immutable(value: Any) -> tuple[Any, ...] | None:
    """Its class's `__new__` has had its effect."""
    own = [it for it in type(value).__mro__ if _core.shape_of(it) == Shape.CLASS]
    hooks = {"__reduce__", "__reduce_ex__", "__getstate__", "__setstate__", "__slots__"}
    if not own or any(hooks & {name for name, it in vars(cls).items() if it} for cls in own):
        return None
    base = next(it for it in _IMMUTABLE if issubclass(type(value), it))
    plain = [*base.__iter__(value)] if base is frozenset else base.__getnewargs__(value)[0]
    variables = dict(_core.variables_of(value)) or None
    return _immutable, (base, type(value), plain), variables, None, None, _contents.set_variables


def _immutable(base: Any, kind: type, plain: object) -> object:
    return base.__new__(kind, plain)


def _reduce_mock(mock: Any) -> tuple[Any, ...]:
    """What it has been set to give. Each has a class of its own, whose base is the public one."""
    variables, kind = vars(mock), type(mock).__bases__[-1]
    private = ("_mock_", "_spec_", "method_calls")
    given = {name: it for name, it in variables.items() if not name.startswith(private)}
    given |= {name: it for name, it in variables["_mock_children"].items() if _is_mock(it)}
    given |= {name: variables[name] for name in _OF_MOCKS if name in variables}
    # A function that `autospec` has made holds these for its mock.
    given |= {"return_value": mock._mock_delegate.return_value} if mock._mock_delegate else {}
    return kind, (), given, None, None, _set_all


def _is_mock(value: object) -> bool:
    return issubclass(type(value), sys.modules["unittest.mock"].NonCallableMock)


def _set_all(mock: object, given: dict[str, object]) -> None:
    for name, value in given.items():
        if name in _OF_MOCKS:
            vars(mock)[name] = value
        else:
            setattr(mock, name, value)

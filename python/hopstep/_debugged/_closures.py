"""What a record notes of a nested function that its task launches."""

import pickle
from types import FunctionType

from hopstep import _core
from hopstep._core import Shape
from hopstep._modules._fingerprint import is_small_data


def as_arguments(function: FunctionType) -> bytes:
    """Its variables and defaults, as a call's pickle has arguments. It runs none of the program's
    code, and leaves out what need not be the same in two runs."""
    found = dict(function.__kwdefaults__ or {})
    names = function.__code__.co_varnames[: function.__code__.co_argcount]
    found |= zip(reversed(names), reversed(function.__defaults__ or ()), strict=False)
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
        try:
            found[name] = cell.cell_contents
        except ValueError:
            continue
    return pickle.dumps(((), _data_in(found), ()))


def _data_in(variables: dict[str, object], is_outermost: bool = True) -> dict[str, object]:
    found = dict[str, object]()
    for name, value in variables.items():
        home, shape = type(value).__module__, _core.shape_of(value)
        if is_small_data(value) or (shape == Shape.VALUE and home in ("datetime", "decimal")):
            found[name] = value
        elif is_outermost and shape == Shape.RECORD:
            found[name] = _data_in(_core.variables_of(value), False)
    return found

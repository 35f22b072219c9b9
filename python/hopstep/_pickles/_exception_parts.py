"""Takes an exception apart, and makes it again without its class's constructor."""

import builtins
import contextlib
import copyreg
import os
import sys
import types
from typing import Any


def builtin_base(kind: type[BaseException]) -> type[BaseException]:
    bases: list[type[BaseException]] = [it for it in kind.__mro__ if issubclass(it, BaseException)]
    return next(base for base in bases if id(getattr(builtins, base.__name__, None)) == id(base))


def parts(error: BaseException) -> tuple[tuple[Any, ...], dict[str, Any]]:
    """What the built-in base's constructor takes, and the attributes."""
    reduced: Any = builtin_base(type(error)).__reduce__(error)
    args, state = reduced[1], {**(reduced[2] or {} if len(reduced) > 2 else {}), **vars(error)}
    if isinstance(error, BaseExceptionGroup):
        args = (error.message, error.exceptions)
    # A subclass would take the count of written characters for a file's name.
    if isinstance(error, BlockingIOError) and vars(OSError)["filename"].__get__(error) is None:
        args = args[:2]
    for kind in type(error).__mro__:
        if "__slots__" in vars(kind):
            slots = (n for n, v in vars(kind).items() if isinstance(v, types.MemberDescriptorType))
            state.update({name: getattr(error, name) for name in slots if hasattr(error, name)})
    return args, _builtin_fields(error) | state


def _builtin_fields(error: BaseException) -> dict[str, Any]:
    """Such as `errno`, which may have been assigned and so be missing from the arguments."""
    members = (it for kind in builtin_base(type(error)).__mro__ for it in vars(kind).values())
    fields = {
        it.__name__: it.__get__(error) for it in members if type(it) is types.MemberDescriptorType
    }
    # An unset one reads as `None`, and the `obj` of an AttributeError can be anything.
    plain = {
        name: it
        for name, it in fields.items()
        if type(it) in (str, bytes, int) or isinstance(it, os.PathLike)
    }
    if isinstance(error, OSError):
        with contextlib.suppress(AttributeError):
            plain["characters_written"] = vars(OSError)["characters_written"].__get__(error)
    # Its constructor would take a third argument for a file's name.
    return plain | {"args": error.args} if isinstance(error, OSError) and error.args[2:] else plain


def assemble(
    kind: type[BaseException], args: tuple[Any, ...], state: dict[str, Any]
) -> BaseException:
    """Makes an exception without its class's own constructor, whose signature can be anything."""
    base = builtin_base(kind)
    error = base.__new__(kind, *args)
    base.__init__(error, *args)
    return fill(error, state)


def assemble_native(
    kind: type[BaseException], args: tuple[Any, ...], state: dict[str, Any]
) -> BaseException:
    """For a subclass of a native error, such as psycopg2's, which only that can allocate."""
    return fill(kind.__new__(kind, *args), state)


def fill(error: BaseException, state: dict[str, Any]) -> BaseException:
    for name, value in state.items():
        with contextlib.suppress(AttributeError):
            object.__setattr__(error, name, value)
    return error


def has_own_pickle(kind: type[BaseException]) -> bool:
    base = builtin_base(kind)
    return kind.__reduce__ is not base.__reduce__ or kind.__reduce_ex__ is not base.__reduce_ex__


def server_fields(error: BaseException) -> dict[str, object] | None:
    """psycopg2's own pickle leaves them out once anything has looked at the error's `__dict__`."""
    kind: Any = getattr(sys.modules.get("psycopg2._psycopg"), "Error", ())
    if isinstance(error, kind) and type(error).__setstate__ is kind.__setstate__:
        return {it: getattr(error, it) for it in ("pgcode", "pgerror")}
    return None


def reduce(error: BaseException) -> object:
    """For one inside a value. pickle would give a constructor of the program's its own message."""
    kind = type(error)
    if fields := server_fields(error):
        return *error.__reduce__()[:2], fields
    is_builtin = types.FunctionType not in (type(kind.__init__), type(kind.__new__))
    if is_builtin or has_own_pickle(kind) or kind in copyreg.dispatch_table:
        return NotImplemented
    args, state = parts(error)
    if kind.__setstate__ is not BaseException.__setstate__:
        return assemble, (kind, args, {}), state
    return assemble, (kind, args, {}), state, None, None, fill

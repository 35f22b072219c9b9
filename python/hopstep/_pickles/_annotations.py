"""Annotations and `type` statements, which newer Pythons evaluate only when they are asked for."""

import contextlib
import functools
import sys
import typing
from collections.abc import Callable
from types import FunctionType
from typing import Any

from cloudpickle import cloudpickle

ARE_LAZY = sys.version_info >= (3, 14)
_KEYWORDS = ["bound", "covariant", "contravariant"] + ["infer_variance"] * (
    sys.version_info >= (3, 12)
)
REDUCERS: dict[type, Callable[[Any], object]] = {}
# For `inspect.signature`.
UNEVALUATED: dict[str, object] = {}


def of(holder: object) -> dict[str, object]:
    """If they are lazy. A name that is imported only for type checkers stays a name."""
    annotationlib = sys.modules["annotationlib"]
    return dict(annotationlib.get_annotations(holder, format=annotationlib.Format.FORWARDREF))


def annotator(attributes: dict[str, Any]) -> object:
    """`functools.wraps` and a derived `TypedDict` read only `__annotate__`. Set it last."""
    annotations = ARE_LAZY and attributes.get("__annotations__")
    return functools.partial(_annotate, annotations) if annotations else None


def _annotate(annotations: dict[str, object], format: int) -> dict[str, object]:
    annotationlib = sys.modules["annotationlib"]
    is_text = format == annotationlib.Format.STRING
    return dict(annotationlib.annotations_to_string(annotations) if is_text else annotations)


def evaluated(function: FunctionType) -> FunctionType:
    """The function, or a twin whose `__annotations__` can be read."""
    with contextlib.suppress(Exception):
        _ = function.__annotations__
        return function
    parts = function.__code__, function.__globals__, None, function.__defaults__
    twin = FunctionType(*parts, function.__closure__)
    for name in "__name__", "__qualname__", "__module__", "__doc__", "__kwdefaults__", "__dict__":
        setattr(twin, name, getattr(function, name))
    twin.__annotations__ = of(function)
    return twin


def _reduce_forward(reference: Any) -> object:
    """It holds the whole namespace that it is from."""
    module, is_class = reference.__forward_module__, reference.__forward_is_class__
    make = functools.partial(typing.ForwardRef, module=module, is_class=is_class)
    return make, (reference.__forward_arg__,)


def _reduce_alias(alias: Any) -> object:
    """Its own pickle is a name in the script. Its value comes second, as that may hold it."""
    if alias.__module__ and cloudpickle._lookup_module_and_qualname(alias, alias.__name__):
        return alias.__name__
    if alias.__type_params__:
        kind: Any = type(alias)
        make = functools.partial(kind, type_params=alias.__type_params__)
        return make, (alias.__name__, alias.__value__)
    names = {"__name__": alias.__module__}
    try:
        state = names, alias.__value__
    except NameError:
        return _new_alias, (alias.__name__, names)
    return _new_alias, (alias.__name__, names), state, None, None, _fill_alias


def _new_alias(name: str, names: dict[str, object]) -> object:
    exec(f"type {name} = _value", names)
    return names[name]


def _fill_alias(alias: object, state: tuple[dict[str, object], object]) -> None:
    names, names["_value"] = state


def _reduce_named(value: Any) -> object:
    """A `NewType` or a type variable, whose own pickle is a name in the script."""
    if value.__module__ and cloudpickle._lookup_module_and_qualname(value, value.__name__):
        return value.__reduce__()
    kind, keywords = type(value), {}
    args = (
        (value.__supertype__,) if kind is typing.NewType else getattr(value, "__constraints__", ())
    )
    for key in _KEYWORDS:
        if (given := getattr(value, f"__{key}__", None)) is not None and given is not False:
            keywords[key] = given
    if sys.version_info >= (3, 13) and kind is not typing.NewType and value.has_default():
        keywords["default"] = value.__default__
    identity = cloudpickle._get_or_create_tracker_id(value)
    if keywords.keys() == {"bound", "infer_variance"} and _takes(keywords["bound"], value):
        names = {"__name__": value.__module__}
        state = names, keywords["bound"]
        return _new_bounded, (identity, value.__name__, names), state, None, None, _fill_alias
    return _new_named, (identity, value.__module__, kind, (value.__name__, *args), keywords)


def _takes(bound: object, variable: object) -> bool:
    """As in `class Tree[T: Tree]`, where the bound must come second."""
    held = *typing.get_args(bound), typing.get_origin(bound)
    parameters = vars(bound).get("__type_params__", ()) if isinstance(bound, type) else ()
    is_taken = any(it is variable for it in (bound, *parameters))
    return is_taken or any(_takes(it, variable) for it in held if it is not None)


def _new_bounded(identity: str, name: str, names: dict[str, Any]) -> object:
    exec(f"def _holder[{name}: _value](): pass", names)
    return cloudpickle._lookup_class_or_track(identity, *names["_holder"].__type_params__)


def _new_named(
    identity: str, module: str, kind: Any, args: tuple[object, ...], keywords: dict[str, object]
) -> object:
    made = kind(*args, **keywords)
    made.__module__ = module
    return cloudpickle._lookup_class_or_track(identity, made)


REDUCERS |= {
    **dict.fromkeys((typing.NewType, typing.ParamSpec, typing.TypeVarTuple), _reduce_named),
    typing.ParamSpecArgs: lambda it: (getattr, (it.__origin__, "args")),
    typing.ParamSpecKwargs: lambda it: (getattr, (it.__origin__, "kwargs")),
}
if sys.version_info >= (3, 12):
    REDUCERS[typing.TypeVar] = _reduce_named
    REDUCERS[typing.TypeAliasType] = _reduce_alias
if sys.version_info >= (3, 14):
    import annotationlib

    REDUCERS[annotationlib.ForwardRef] = _reduce_forward
    UNEVALUATED["annotation_format"] = annotationlib.Format.FORWARDREF

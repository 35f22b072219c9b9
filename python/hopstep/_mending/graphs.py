"""A picture of the modules' values that another process can compare with its own."""

import hashlib
from collections import deque
from collections.abc import Container
from pathlib import PurePath
from types import BuiltinMethodType, CodeType, FunctionType, MappingProxyType, ModuleType
from typing import Any, NamedTuple

from hopstep import _core
from hopstep._core import Shape
from hopstep._modules import _contents
from hopstep._modules._contents import CONSTANTS, Unset
from hopstep._modules._fingerprint import fingerprint
from hopstep._modules._unshipped import Unshipped

# The step to all the items of a sequence, or of a container that is too large to take apart.
ITEMS = "[]"
_MOST_ITEMS = 1000
_FILLED = (
    *(Shape.CLASS, Shape.FUNCTION, Shape.CELL, Shape.RECORD, Shape.MEMBER),
    *(Shape.LOCAL, Shape.EVENT, Shape.QUEUE, Shape.VARIABLE),
)
_HELD = ("__self__", "__func__", "func", "args", "keywords", "fget", "fset", "fdel")


class Node(NamedTuple):
    # Its type, and its value or name if it has one.
    label: object
    # The nodes that it holds.
    steps: dict[str, int]
    address: int
    # A worker's own gets the client's contents, and keeps its identity.
    is_filled: bool = False
    # A function or a class that its name identifies.
    is_named: bool = False
    # Only graphs of the same text can be compared by this.
    code: object = None


class _Items(list[Any]):
    """What `ITEMS` leads to."""


def step_of(key: Any) -> str:
    if type(key) in CONSTANTS:
        return f"[{key!r}]"
    if issubclass(type(key), tuple):
        return f"[{','.join(map(step_of, key))}]"
    if _core.shape_of(key) == Shape.MEMBER:
        return f"[{type(key).__qualname__}.{key._name_}]"
    if issubclass(type(key), type | FunctionType):
        return f"[{key.__module__}.{key.__qualname__}]"
    return f"[{type(key).__qualname__} {digest(key).hex()}]"


def digest(value: object) -> bytes:
    """Empty if it cannot be pickled."""
    known = None if issubclass(type(value), Unshipped) else fingerprint(value)
    return known.digest if known else b""


def held_by(value: Any) -> dict[str, Any]:
    """By step. It runs none of the program's code."""
    shape = _core.shape_of(value)
    if type(value) is _Items or issubclass(type(value), tuple):
        items = list(tuple.__iter__(value)) if issubclass(type(value), tuple) else value
        return {f"[{at}]": it for at, it in enumerate(items)} if len(items) <= _MOST_ITEMS else {}
    if type(value) in (frozenset, MappingProxyType):
        return {ITEMS: set(value) if type(value) is frozenset else dict(value)}
    if shape in (Shape.FIXED, Shape.WRAPPER):
        names = ("__wrapped__",) if shape == Shape.WRAPPER else _HELD
        held = {f".{it}": getattr(value, it) for it in names if hasattr(value, it)}
        # A bound method has its function's attributes too.
        return {k: it for k, it in held.items() if ".__func__" not in held or k[1] == "_"}
    if shape not in _FILLED and not issubclass(type(value), ModuleType):
        return {}
    keys, items, variables, fields = _contents.read(value)
    attributes = (variables | fields).items()
    held = {f".{name}": it for name, it in attributes if it is not Unset and name != "__code__"}
    if type(value) is FunctionType:
        cells = zip(value.__code__.co_freevars, value.__closure__ or (), strict=True)
        held |= {f"({name})": cell for name, cell in cells}
    if items is not None and not is_keyed(value, items):
        held[ITEMS] = _Items(items if keys is None else zip(keys, items, strict=True))
    elif items is not None:
        held |= dict(zip(map(step_of, items if keys is None else keys), items, strict=True))
    return held


def is_keyed(holder: object, items: list[Any]) -> bool:
    """Whether each of its items has a step."""
    return issubclass(type(holder), dict | set) and len(items) <= _MOST_ITEMS


class Graph:
    def __init__(self, modules: dict[str, ModuleType]) -> None:
        self.nodes: list[Node] = []
        # Kept, so that no address is used again.
        self.objects: list[Any] = []
        self._numbers: dict[int, int] = {}
        self._unread: deque[int] = deque()
        self.roots = {
            name: self._add(it, Node(name, {}, id(it), True), True) for name, it in modules.items()
        }
        while self._unread:
            number = self._unread.popleft()
            for step, value in held_by(self.objects[number]).items():
                self.nodes[number].steps[step] = self._number(value)

    def has(self, address: int) -> bool:
        return address in self._numbers

    def _add(self, value: object, node: Node, has_steps: bool) -> int:
        self.nodes.append(node)
        self.objects.append(value)
        self._unread.extend([len(self.nodes) - 1] * has_steps)
        return len(self.nodes) - 1

    def _number(self, value: Any) -> int:
        if id(value) not in self._numbers:
            self._numbers[id(value)] = self._add(value, *_describe(value))
        return self._numbers[id(value)]


def _describe(value: Any) -> tuple[Node, bool]:
    """With whether it is to be read further."""
    kind, shape, address = type(value), _core.shape_of(value), id(value)
    name = kind.__qualname__
    if kind is FunctionType:
        code = value.__code__
        label = value.__module__, value.__qualname__, code.co_qualname
        is_named = "<" not in code.co_qualname
        is_own = not is_named or _core.is_own(value)
        return Node(label, {}, address, is_own, is_named, _text_of(code)), is_own
    if issubclass(kind, type):
        label = value.__module__, value.__qualname__, name
        is_own = shape == Shape.CLASS
        return Node(label, {}, address, is_own, True), is_own
    if issubclass(kind, ModuleType):
        return Node(_core.variables_of(value).get("__name__"), {}, address), False
    if kind is _Items or issubclass(kind, tuple):
        is_small = len(value) <= _MOST_ITEMS
        return Node((name, is_small or digest(list(value))), {}, address), is_small
    if shape == Shape.MEMBER:
        return Node((name, value._name_), {}, address, True, True), True
    if shape in (*_FILLED, Shape.FIXED, Shape.WRAPPER):
        method = kind is BuiltinMethodType and value.__name__
        return Node((name, method), {}, address, shape in _FILLED), True
    if kind is CodeType or kind is dict:
        return Node(name, {}, address), False
    if (kind is str or issubclass(kind, PurePath)) and (bundle := _core.installed_bundle()):
        # Each probe has its own copy of the client's files.
        value = str(value).replace(bundle.locate("").rstrip("/"), "")
        name, kind = "path" if issubclass(kind, PurePath) else name, str
    is_short = kind in CONSTANTS and (kind not in (str, bytes) or len(value) < 100)
    return Node((name, value if is_short and value == value else digest(value)), {}, address), False


def _text_of(code: CodeType) -> bytes:
    constants = [it for it in code.co_consts if type(it) in CONSTANTS]
    return hashlib.blake2b(code.co_code + repr((code.co_names, constants)).encode()).digest()[:8]


class Place(NamedTuple):
    """A node of a graph. It has no number if the value is not there."""

    nodes: list[Node]
    number: int | None

    @property
    def node(self) -> Node | None:
        return None if self.number is None else self.nodes[self.number]

    @property
    def steps(self) -> dict[str, int]:
        return self.node.steps if self.node else {}

    def at(self, step: str) -> "Place":
        return Place(self.nodes, self.steps.get(step))


def are_alike(first: Node | None, second: Node | None, by_code: bool = False) -> bool:
    """Whether they are equal but for what they hold."""
    if first is None or second is None:
        return first is second
    has_steps = first.is_named or first.steps.keys() == second.steps.keys()
    return first.label == second.label and has_steps and (not by_code or first.code == second.code)


def are_equal(
    first: Place, second: Place, by_code: bool = False, but: Container[int | None] = ()
) -> bool:
    """It does not look into the first graph's nodes `but`."""
    stack, seen = [(first, second)], set()
    while stack:
        ours, theirs = stack.pop()
        if (ours.number, theirs.number) in seen:
            continue
        seen.add((ours.number, theirs.number))
        if ours.node and theirs.node and ours.number in but:
            if ours.node.label != theirs.node.label:
                return False
        elif not are_alike(ours.node, theirs.node, by_code):
            return False
        elif ours.node and not ours.node.is_named:
            stack += [(ours.at(it), theirs.at(it)) for it in ours.steps]
    return True

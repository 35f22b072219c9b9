"""A task's function shares its globals with the script's functions that the client sends it.

Each pickle has those that its code uses. The function's stay, and the others lend the rest.
"""

import itertools
import sys
import threading
import weakref
from collections import defaultdict
from collections.abc import Iterator
from types import FunctionType, ModuleType
from typing import Any

from cloudpickle import cloudpickle

from hopstep import _context, _core
from hopstep._pickles import _actor_globals, _annotations, _constants, _turns
from hopstep._pickles._actor_globals import is_empty

# The globals of the remote function that this thread has loaded last.
loaded = threading.local()
# The script's bare objects, by a name and by how many others have had it.
_markers: dict[tuple[str, int], object] = {}
_keys: dict[int, tuple[str, int]] = {}
_serials: defaultdict[str, Iterator[int]] = defaultdict(itertools.count)
# For a function that came in a task's result: the constants that the client gave that task.
_sent: weakref.WeakKeyDictionary[FunctionType, dict[str, object]] = weakref.WeakKeyDictionary()
_CONSTANTS = (str, int, float, bool, bytes, type(None))
_READER = (lambda: loaded).__code__


def of_this_process() -> dict[str, Any]:
    return vars(sys.modules["__main__"])


class Namespace:
    """Takes the place of the script's globals in a pickle. `names` has `__name__` and its like."""

    def __init__(self, names: dict[str, Any], is_of_function: bool) -> None:
        self._reduced = _keep if is_of_function else _find, (names,)

    def __reduce__(self) -> tuple[object, ...]:
        return self._reduced


def _keep(names: dict[str, Any]) -> dict[str, Any]:
    loaded.script = _turns.Script(names)
    return names


def _find(names: dict[str, Any]) -> dict[str, Any]:
    # In an actor each pickle begins with its own. See `_actor_globals`.
    if not (turn := _core.turn()) or _context.actors_class:
        return names
    turn.script = turn.script or _turns.Script(names)
    return turn.script.names


def fill(function: FunctionType, state: tuple[dict[str, Any], dict[str, Any]]) -> None:
    (attributes, slots), turn = state, _core.turn()
    if turn and (script := turn.script) and script.names is function.__globals__:
        for name, value in slots.pop("__globals__").items():
            turn.given.setdefault(name, value)
            if name not in script.names or script.lent.get(name, turn.number) != turn.number:
                turn.check(name_of_global(name))
                script.names[name], script.lent[name] = value, turn.number
                (script.empty.add if is_empty(value) else script.empty.discard)(name)
        slots["__globals__"] = {}
    elif (script := getattr(loaded, "script", None)) and script.names is function.__globals__:
        script.constants |= {k: v for k, v in slots["__globals__"].items() if type(v) in _CONSTANTS}
        script.empty |= {k for k, v in slots["__globals__"].items() if is_empty(v)}
    _set_state(function, attributes, slots)
    if _context.actors_class and not _core.is_loading_arguments():
        _actor_globals.adopt_stored(function)


def _set_state(function: FunctionType, attributes: dict[str, Any], slots: dict[str, Any]) -> None:
    if annotate := _annotations.annotator(slots):
        slots["__annotate__"] = annotate
    cloudpickle._function_setstate(function, (attributes, slots))


def _given_constants(function: FunctionType) -> dict[str, object]:
    """With `()` for a container that came empty."""
    turn = _core.turn()
    if turn and turn.script and turn.script.names is function.__globals__:
        return _constants.among(as_they_came(function)) | dict.fromkeys(turn.script.empty, ())
    return {}


def as_they_came(function: FunctionType) -> dict[str, object]:
    turn = _core.turn()
    if turn and turn.script and turn.script.names is function.__globals__:
        return turn.script.constants | turn.given
    return {}


def reduce_for_result(function: FunctionType, reduced: Any) -> object:
    """In a task. The reader takes its launch's constants where the client has changed them."""
    make, args, (attributes, slots), *_ = reduced
    sent = _sent.get(function) or _given_constants(function)
    sent = {name: it for name, it in sent.items() if name in slots["__globals__"]}
    if slots["__globals__"]:
        return make, args, (attributes, slots, sent), None, None, _fill_from_result
    return reduced


def _fill_from_result(function: FunctionType, state: tuple[Any, Any, dict[str, object]]) -> None:
    attributes, slots, sent = state
    newer = _constants.newer(function.__globals__.get("__file__"), sent, slots["__globals__"])
    slots["__globals__"] |= newer
    turn = _core.turn()
    ours = turn.script.names if turn and turn.script else {}
    if ours.get("__file__") == function.__globals__.get("__file__"):
        # The result's task has put nothing in it, so the reader's own is as good, and stays one.
        for name, value in slots["__globals__"].items():
            if sent.get(name) == () and is_empty(value) and type(ours.get(name)) is type(value):
                slots["__globals__"][name] = ours[name]
    _sent[function] = sent | newer
    _set_state(function, attributes, slots)


def note(function: FunctionType, used: dict[str, Any]) -> None:
    """For one in a stored value. Only its globals are watched, as that keeps no closure alive."""
    for name, value in used.items():
        if type(value) is not ModuleType:
            reader = _READER.replace(co_names=(name,))
            _core.note_definition(name_of_global(name), FunctionType(reader, function.__globals__))


def name_of_global(name: str) -> str:
    return f"the global {name}"


def reduce_marker(marker: object) -> object:
    """After `MISSING = object()`, it is compared by identity, so a process must have only one."""
    if id(marker) not in _keys and not _core.installed_bundle():
        for name in [name for name, it in of_this_process().copy().items() if it is marker][:1]:
            _enter((name, next(_serials[name])), marker)
    return (_marker, _keys[id(marker)]) if id(marker) in _keys else NotImplemented


def _marker(name: str, serial: int) -> object:
    # A saved result may come from an earlier run of the script.
    if type(own := of_this_process().get(name)) is object:
        reduce_marker(own)
    if (name, serial) not in _markers:
        _enter((name, serial), object())
    return _markers[name, serial]


def _enter(key: tuple[str, int], marker: object) -> None:
    if _markers.setdefault(key, marker) is marker:
        # Another thread may have sent it under an earlier serial.
        _keys.setdefault(id(marker), key)

"""An actor has one copy of a script's globals, which the functions that calls bring share with it.

A call's value replaces the actor's only if it has come different from last time. See
journal/3901-one-copy-of-a-script-in-an-actor.md.
"""

import functools
import threading
import weakref
from collections import Counter, defaultdict, deque
from types import FunctionType
from typing import Any

from cloudpickle import cloudpickle

from hopstep import _core
from hopstep._pickles import _renewals

_CONTAINERS = (list, dict, set, defaultdict, Counter, deque)
_CACHED = type(functools.cache(len))
_set_state = cloudpickle._function_setstate


class _Script:
    def __init__(self, names: dict[str, Any], client: str | None) -> None:
        # `None` stands for the client that made the actor.
        self.names, self.client = names, client
        # The digest of each global as it last came.
        self.given = {name: _renewals.digest(names[name]) for name in _globals_in(names)}
        # Those that came with the actor's class, and the containers that came empty.
        self.own = {name for name in self.given if not _renewals.is_code(names[name])}
        self.empty = {name for name in self.given if is_empty(names[name])}
        self.calls = weakref.WeakSet[Call]()

    def keeps(self, name: str, digest: object) -> bool:
        """Whether its value stands, though a call has brought this one."""
        if name not in self.given:
            # The actor's code has made it.
            return True
        if name in self.own:
            return digest == self.given[name] or self.is_changed(name)
        return digest is not None and digest == self.given[name]

    def is_untouched(self, name: str) -> bool:
        """It holds no state, so an equal one may take its place. A call's arguments may be that."""
        if name not in self.given or name in self.own or name in self.empty:
            return False
        value = self.names[name]
        return type(value) is not _CACHED and _renewals.digest(value) == self.given[name]

    def is_changed(self, name: str) -> bool:
        value = self.names[name]
        return not _renewals.is_code(value) and _renewals.digest(value) != self.given[name]


class Call:
    """It lives until its call is answered, and no other changes these globals meanwhile."""

    def __init__(self) -> None:
        self.names: set[str] = set()


class _Attributes(dict[str, Any]):
    """A function's. They keep its first globals alive for a frame that began during its load."""

    def __init__(self, attributes: dict[str, Any], first: dict[str, Any]) -> None:
        super().__init__(attributes)
        self.first = first

    def __reduce__(self) -> tuple[Any, ...]:
        return dict, ({**self},)


# By their files.
_scripts: dict[str | None, _Script] = {}
_lock = threading.RLock()
# By thread: the script's functions in the arguments that it is loading.
arrived: dict[int, list[FunctionType]] = {}


def is_empty(value: Any) -> bool:
    return type(value) in _CONTAINERS and not value


def _globals_in(names: dict[str, Any]) -> list[str]:
    return [it for it in names if not (it[:2] == it[-2:] == "__")]


def begin(names: dict[str, Any] | None) -> None:
    """Before the constructor runs, with the globals that came with its class and its arguments."""
    if names is not None:
        _scripts[names.get("__file__")] = _Script(names, None)
    # A task's pickles name it.
    cloudpickle._function_setstate = _note


# The pickles that the actor makes must still name cloudpickle's.
@functools.wraps(_set_state)
def _note(function: FunctionType, state: Any) -> None:
    _set_state(function, state)
    if function.__globals__.get("__name__") == "__main__" and _core.is_loading_arguments():
        arrived.setdefault(threading.get_ident(), []).append(function)


def adopt(client: str | None, is_loaded: bool) -> list[Call]:
    """Once a call's arguments are loaded. Each pickle among them has had globals of its own."""
    pickles: dict[int, list[FunctionType]] = {}
    for function in arrived.pop(threading.get_ident(), ()):
        pickles.setdefault(id(function.__globals__), []).append(function)
    calls = []
    with _lock:
        for functions in pickles.values() if is_loaded else ():
            came = functions[0].__globals__
            if (file := came.get("__file__")) not in _scripts:
                special = {it: came[it] for it in came.keys() - _globals_in(came)}
                _scripts[file] = _Script(special, client)
            calls.append(_join(_scripts[file], functions, _scripts[file].client == client))
    return calls


def adopt_stored(function: FunctionType) -> None:
    """One in a value that a method reads. That may be old, so it replaces nothing."""
    with _lock:
        if script := _scripts.get(function.__globals__.get("__file__")):
            _join(
                script, [function], is_owners=False, only={*_renewals.names_in(function.__code__)}
            )


def _join(
    script: _Script, functions: list[FunctionType], is_owners: bool, only: set[str] | None = None
) -> Call:
    came, call = functions[0].__globals__, Call()
    uses = {it: {*_renewals.names_in(it.__code__)} for it in functions}
    # A class has one copy, so its methods cannot keep apart.
    methods = {it for it in functions if is_owners and _is_method(it)}
    of_methods = {name for it in methods for name in uses[it]}
    busy = {name for it in script.calls for name in it.names} - of_methods
    # A ref's value may be older than what the client has changed since.
    outdated = _renewals.changed_since_refs(came.get("__file__")) if only is None else {}
    # First, as a function's digest has its globals'.
    names = _globals_in(came) if is_owners else []
    spare = {
        it for it in names if it in script.names and it not in busy and script.is_untouched(it)
    }
    apart = set()
    for name in [it for it in _globals_in(came) if only is None or it in only]:
        newer = outdated.get(name, ...)
        value = came[name] = came[name] if newer is ... else newer
        digest = _renewals.digest(value)
        if name not in script.names:
            script.empty |= {name} if is_empty(value) else set()
        elif name not in spare and script.keeps(name, digest):
            continue
        elif not is_owners or name in busy or (name in script.empty and script.is_changed(name)):
            apart.add(name)
            continue
        script.names[name], script.given[name] = value, digest
    staying = _users_of(apart, {it: uses[it] for it in functions if it not in methods}, came)
    for name in came.keys() & script.names.keys() - apart:
        if not any(came[name] is it for it in staying) and (only is None or name in only):
            came[name] = script.names[name]
    for function in uses.keys() - staying:
        call.names |= uses[function] & script.given.keys()
        function.__dict__ = _Attributes(vars(function), came)
        _core.set_globals(function, script.names)
    script.calls.add(call)
    return call


def _is_method(function: FunctionType) -> bool:
    holder = function.__code__.co_qualname.rpartition(".")[0]
    return bool(holder) and not holder.endswith(">")


def _users_of(
    names: set[str], uses: dict[FunctionType, set[str]], came: dict[str, Any]
) -> set[FunctionType]:
    """Those that name them, or name a function that does."""
    found: set[FunctionType] = set()
    while more := {it for it in uses.keys() - found if uses[it] & names}:
        found |= more
        names = {name for name, value in came.items() if any(value is it for it in more)}
    return found

"""The set-ups that a client has run since it made an actor. Each call of the actor lists them."""

import pickle
import sys

from hopstep import _core
from hopstep._files import tables
from hopstep._process import _variables


def describe(set_ups: list[_variables.SetUp]) -> bytes:
    """In a client. Empty if none of them could destroy anything."""
    due = [it for it in set_ups if it.may_seed]
    return pickle.dumps((due, tables.libraries())) if due else b""


def learn(described: bytes) -> None:
    from hopstep._files import set_ups
    from hopstep._modules import _restore
    from hopstep._workers import _importer

    theirs, libraries = pickle.loads(described)
    known = {it[:5] for it in _variables._set_ups}
    # One that the actor has run already will not run again, so its fence would never come down.
    new = [it for it in theirs if it[:5] not in known and not _has_run(set_ups._flag(it.label))]
    if not new:
        return
    _variables._set_ups.extend(new)
    _restore._state.databases = [*{*_restore._state.databases, *libraries}]
    tables.guard(_restore._state.databases)
    for module in sys.modules.copy().values():
        loader = _core.variables_of(module).get("__loader__")
        if type(loader) is _importer._Loader and loader._clients_path in {it.file for it in new}:
            set_ups.fence(module, loader._clients_path)


def _has_run(flag: tuple[object, int] | None) -> bool:
    """A container may hold the flags of several."""
    if flag is None or type(value := flag[0]) in (dict, list, set):
        return False
    return bool(value) if type(value) in (bool, int, str, type(None)) else type(value) is not object

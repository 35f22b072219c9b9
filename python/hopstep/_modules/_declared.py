"""What a client has said about its state: `share`, `per_worker`, and the options of `init`."""

import importlib.util
import re
import sys
from typing import Any

from hopstep import _core
from hopstep._files import client, writers
from hopstep._modules import _caches, _contents

_STEP = r"\.\w+|\[.+?\]"

# By name: whether each is shared, or else each worker's.
places: dict[str, bool] = {}
is_fresh = False
# `worker_process_setup_hook`, with its pickle.
hook: tuple[object, bytes] | None = None


def share(name: str) -> None:
    """Tasks get the client's value of this global or attribute, even if they write it too.

    `name` is as in `"billing.RATES"`, or as a `StateError` gives it. It may be a cached function's.
    """
    _declare(name, True)


def per_worker(name: str) -> None:
    """The client's value of this global or attribute, such as `"db.POOL"`, is never sent.

    Each worker has what its own import and its tasks have made.

    The name of a module says that each worker's import of it is meant to change files again.
    That of an exit handler says that each worker is meant to run it too, and `"db.atexit"`
    names all that the module registers.
    """
    if not (file := _file_of(name)):
        _declare(name, False)
        client.lift_fence(name)
    elif _core.installed_bundle():
        return
    elif writers.is_programs(file):
        client.lift_fence(name)
    else:
        raise ValueError(f"{name} is not one of the program's own modules")


def _file_of(name: object) -> str | None:
    """If it names a module, and nothing else in that one's package."""
    if type(name) is not str or name == "__main__" or not re.fullmatch(r"\w+(\.\w+)*", name):
        return None
    package, _, last = name.rpartition(".")
    around, module = _core.variables_of(sys.modules.get(package)), sys.modules.get(name)
    if around.get(last, module) is not module:
        return None
    if module:
        return getattr(module, "__file__", None)
    # To look in a package would import it.
    spec = importlib.util.find_spec(name) if not package or "__path__" in around else None
    return spec.origin if spec and spec.has_location else None


def _declare(name: str, is_shared: bool) -> None:
    if type(name) is not str:
        raise TypeError(f'give a name such as "billing.RATES", not a {type(name).__name__}')
    if not re.fullmatch(rf"\w+(?:{_STEP})+", name):
        raise ValueError(f'{name!r} is not a name such as "billing.RATES"')
    # A module may say this as it is imported.
    if _core.installed_bundle():
        return
    top, found = name.partition(".")[0], find(name)
    is_data = found and found[2] is not _contents.Unset and type(found[2]) is not _caches.CACHED
    if top == "__main__" and not is_shared and is_data:
        raise ValueError(
            f"workers do not run the script, so none has a {name}: move it to a module"
        )
    if (
        _core.is_library(top)
        if found
        else top not in sys.modules and not importlib.util.find_spec(top)
    ):
        raise ValueError(f"{name} is not in one of the program's own modules")
    last = name.rpartition(".")[2]
    if found and found[2] is _contents.Unset and not (_is_mentioned(last) or last == "atexit"):
        raise ValueError(f"there is no {name}, and no code of the program's makes it")
    if is_shared and is_fresh:
        raise ValueError(f'with module_state="fresh" nothing is sent: pass {name} as an argument')
    places[name] = is_shared
    (_caches.shared_names.add if is_shared else _caches.shared_names.discard)(name)
    if found and type(found[2]) is _caches.CACHED:
        (_caches.shared.add if is_shared else _caches.shared.discard)(found[2])
    _core.note_declaration(re.findall(r"\w+", name.partition("[")[0]) if is_shared else [])


def _is_mentioned(name: str) -> bool:
    return any(
        re.search(rf"(?<!\"|')\b{re.escape(name)}\b(?!\"|')", it)
        for it in _core.imported_texts().values()
    )


def _split(name: str) -> tuple[str, list[str]]:
    home, steps = name.partition(".")[0], re.findall(_STEP, name)
    while len(steps) > 1 and home + steps[0] in sys.modules:
        home += steps.pop(0)
    _core.notice_imports()
    return home, steps


def find(name: str) -> tuple[Any, str | None, Any] | None:
    """Its holder, its name there unless it is an item, and its value. `None` with no holder."""
    home, steps = _split(name)
    if home not in sys.modules or not (
        found := _core.find_made(home, sys.modules[home], steps[:-1])
    ):
        return None
    (value,) = _core.find_made(home, found[0], steps[-1:]) or (_contents.Unset,)
    return found[0], steps[-1][1:] if steps[-1][0] == "." else None, value


def carrier(name: str) -> tuple[Any, str | None] | None:
    """The holder and name of a place that has this inside a value which travels whole."""
    home, steps = _split(name)
    value, place = sys.modules.get(home), None
    for count, step in enumerate(steps, 1):
        origin, attribute = _core.origin_of(value), step[1:] if step[0] == "." else None
        is_inside = count < len(steps) or not attribute
        if not place and is_inside and origin and step in origin.changes(value):
            place = value, attribute
        if (value := dict(_core.steps(value)).get(step)) is None:
            return None
    return place


def checked(module_state: object, given: object) -> tuple[bool, tuple[object, bytes] | None]:
    """The arguments of `configure`, from those of `init`."""
    from hopstep._pickles import _pickler

    if module_state not in ("client", "fresh"):
        raise ValueError(f'module_state must be "client" or "fresh", not {module_state!r}')
    if module_state == "fresh" and (names := [it for it in places if places[it]]):
        raise ValueError(f'with module_state="fresh" nothing is sent, but {names[0]} is shared')
    is_named = type(given) is str and re.fullmatch(r"\w+([.:]\w+)+", given)
    if not (given is None or is_named or callable(given)):
        raise TypeError(
            "runtime_env's 'worker_process_setup_hook' must be a function, or its name, "
            f'as in "app.set_up", not {given!r}'
        )
    if is_named:
        import pkgutil

        given = pkgutil.resolve_name(str(given))
    return module_state == "fresh", (given, _pickler.dumps(given)) if given else None


def configure(fresh: bool, set_up: tuple[object, bytes] | None) -> None:
    global is_fresh, hook
    is_fresh, hook = fresh, set_up

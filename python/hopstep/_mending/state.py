"""In a worker with mended code: it imports first, and then gets only what its client has set."""

import contextlib
import functools
import importlib
import re
import sys
from collections.abc import Callable, Iterator
from types import FunctionType, ModuleType
from typing import Any

from hopstep import _core
from hopstep._mending import functions
from hopstep._mending.graphs import ITEMS, held_by, is_keyed, step_of
from hopstep._mending.orders import Needs, Order, Path, Plan
from hopstep._modules import _contents, _restore
from hopstep._modules._contents import Left, Unset
from hopstep._modules._unshipped import Unshipped

# By id: each holder in the plan, and the steps that are the client's.
_planned: dict[int, tuple[object, set[str]]] = {}
# The ids of the import's objects in whose places the client's go.
_replaced: set[int] = set()


def instead_of(owner: Any, name: str) -> Callable[[Callable[..., Any]], None]:
    """Pickles name these functions, so a worker with other code can have others under the names."""

    def replace(function: Callable[..., Any]) -> None:
        ordinary = getattr(owner, name)

        @functools.wraps(ordinary)
        def call(*args: Any) -> Any:
            return function(ordinary, *args)

        setattr(owner, name, call)

    return replace


def needed(needs: Needs) -> list[str]:
    """The modules that the job can come to import, and those whose imports write in them."""
    state, bundle = _restore._state, _core.installed_bundle()
    assert bundle
    known = [it for it in state.order or sorted(needs.imports) if it != "__main__"]

    def named_in(pickled: bytes) -> set[str]:
        return {it for it in known if it.rpartition(".")[2].encode() in pickled}

    found, words = set[str](), set[str]()
    more = needs.named | named_in(state.sections.get(_restore.PATCHES, b"") + (state.hook or b""))
    while more:
        found.add(name := more.pop())
        more |= {*needs.imports.get(name, ()), *state.declarers.get(name, ())}
        more |= named_in(state.sections.get(name, b"")) | {name.rpartition(".")[0] or name}
        text = bundle.read((bundle.module(name) or ("",))[0]) or b""
        words.update(re.findall(r"\w+", text.decode(errors="replace")), name.split("."))
        more |= {it for it in known if not words.isdisjoint(needs.plugins.get(it, ()))}
        more -= found
    return [it for it in known if it in found]


@contextlib.contextmanager
def imported(order: Order) -> Iterator[tuple[dict[str, ModuleType], dict[str, str]]]:
    """Gives the modules, and why others have failed. They get the client's state at the end."""
    bundle = _core.installed_bundle()
    assert bundle
    failed = {}
    with _restore._outermost():
        for name in filter(bundle.module, order.modules):
            try:
                importlib.import_module(name)
            except (Exception, SystemExit) as error:
                # Only the tasks that import it fail.
                failed[name] = f"{type(error).__name__}: {error}"
        loaded = sorted(sys.modules.items())
        yield (
            {name: it for name, it in loaded if name != "__main__" and bundle.module(name)},
            failed,
        )


def follow(plan: Plan, modules: dict[str, ModuleType]) -> None:
    """Before the modules get their state."""
    held: dict[Path, dict[str, Any]] = {(): modules}

    def steps_of(path: Path) -> dict[str, Any]:
        if path not in held:
            held[path] = held_by(steps_of(path[:-1]).get(path[-1]))
        return held[path]

    for path, steps in plan.holders.items():
        if (holder := steps_of(path[:-1]).get(path[-1])) is not None:
            _planned.setdefault(id(holder), (holder, set()))[1].update(steps)
            _replaced.update(id(it) for step, it in steps_of(path).items() if step in steps)


def install(order: Order) -> None:
    @instead_of(_restore, "fill_module")
    def fill_module(
        fill: Any, name: str, variables: dict[str, Any], changes: list[str], subclasses: object
    ) -> None:
        if planned := _planned.get(id(sys.modules[name])):
            variables = {k: it if f".{k}" in planned[1] else Left for k, it in variables.items()}
            changes = [f".{it}" for it in variables]
        fill(name, variables, changes, subclasses)

    @instead_of(_restore, "fill")
    def fill(fill: Any, holder: Any, filling: tuple[Any, ...]) -> None:
        fields = filling[2]
        if type(holder) is FunctionType and fields.get("__code__", Left) is not Left:
            is_own = id(holder) in _restore._state.taken
            fields["__code__"] = Left if is_own else functions.successor(holder, fields["__code__"])
        planned = _planned.get(id(holder))
        fill(holder, _merged(holder, planned[1], *filling[:3]) if planned else filling)

    @instead_of(_restore, "node")
    def node(find: Any, number: int, path: Path, kind: object, length: object) -> object:
        # The fix has done away with its class.
        return kind if type(kind) is Unshipped else find(number, path, kind, length)

    @instead_of(_restore, "member")
    def member(find: Any, path: Path, kind: object, name: str) -> object:
        _restore._take(ours := kind if type(kind) is Unshipped else find(path, kind, name))
        return ours

    @instead_of(_restore, "_load_islands")
    def load_islands(load: Any, indexes: list[int]) -> None:
        islands = _restore._state.islands
        for index in indexes:
            if any(id(_restore._find(path)) in _replaced for path in islands[index].paths):
                islands[index] = islands[index]._replace(is_changed=True)
        load(indexes)

    @instead_of(_restore, "_change_early")
    def change_early(change: Any, path: list[str], name: str | None, pickled: bytes) -> None:
        if (tuple(path), name, pickled) not in (order.plan.repeated if order.plan else ()):
            change(path, name, pickled)


def _merged(
    holder: Any, steps: set[str], contents: Any, variables: dict[str, Any], fields: dict[str, Any]
) -> tuple[Any, ...]:
    """A filling that has the client's values at these steps, and the worker's at all others."""
    ours, (keys, items) = _contents.read(holder), contents
    variables, fields = (
        dict.fromkeys(own, Left)
        | {it: theirs.get(it, Unset) for it in {**theirs, **own} if f".{it}" in steps}
        for own, theirs in ((ours.variables, variables), (ours.fields, fields))
    )
    variables = {name: it for name, it in variables.items() if it is not Unset}
    changes = [f".{it}" for it in (*variables, *fields)]
    if items is None or not any(it[0] == "[" for it in steps):
        return (None, None), variables, fields, changes
    if ITEMS not in steps and is_keyed(holder, items):
        own, theirs = _by_step(ours.keys, ours.items or []), _by_step(keys, items)
        pairs = [(theirs if it in steps else own).get(it) for it in own | theirs]
        items = [it[1] for it in pairs if it]
        keys = None if keys is None else [it[0] for it in pairs if it]
    # Each of the worker's keys counts as changed, so that none comes back.
    changes += ["", *filter(None, map(_core.item_step, ours.keys or ()))]
    return (keys, items), variables, fields, changes


def _by_step(keys: list[Any] | None, items: list[Any]) -> dict[str, tuple[Any, Any]]:
    pairs = zip(items if keys is None else keys, items, strict=True)
    return {step_of(key): (key, item) for key, item in pairs}

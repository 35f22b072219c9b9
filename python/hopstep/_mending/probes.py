"""In a probe's worker: what it finds as it imports, and as it gets the client's state."""

import os
import pickle
import sys
from collections.abc import Callable
from types import FrameType, FunctionType, ModuleType
from typing import Any, NamedTuple

from hopstep import _core
from hopstep._mending import functions, state
from hopstep._mending.graphs import Graph, Node, Place, digest
from hopstep._mending.judging import Judge
from hopstep._mending.merging import Merge, Roots
from hopstep._mending.orders import Inputs, Order, Plan, Report, digest_of_file
from hopstep._modules import _contents, _restore
from hopstep._process import _variables
from hopstep.exceptions import StateError

_INPUTS = {"socket.connect", "socket.getaddrinfo", "sqlite3.connect", "subprocess.Popen"}
_Picture = tuple[list[Node], dict[str, int]]
_Digests = dict[tuple[str, str], bytes]


class Found(NamedTuple):
    """By a probe of the old code. Each pair is from before and after it got the client's state."""

    graphs: tuple[_Picture, _Picture]
    digests: tuple[_Digests, _Digests]
    # By the address of each holder that the job has: the steps that the client saw change, and the
    # attributes that travelled.
    seen: dict[int, set[str]]
    sent: dict[int, set[str]]
    # For each change that came before an import: the digest of what it replaced, if that differs.
    early: dict[object, bytes | None]
    failed: set[str]


def _roots(nodes: list[Node], roots: dict[str, int]) -> Roots:
    return {name: Place(nodes, number) for name, number in roots.items()}


def _digests(modules: dict[str, ModuleType]) -> _Digests:
    """Of the globals that a pickle would copy."""
    return {
        (module, name): digest(value)
        for module, holder in modules.items()
        for name, value in _contents.read(holder).variables.items()
        if not issubclass(type(value), type | ModuleType | FunctionType | _core.RemoteFunction)
    }


def _before_early(path: list[str], name: str | None) -> object:
    holder = _restore._find(path)
    return holder if name is None else _core.variables_of(holder).get(name)


def _reporter(make: Callable[[], Report]) -> Callable[..., bytes]:
    return lambda *args, **kwargs: pickle.dumps(make())


def of_old_code(order: Order) -> Callable[..., bytes]:
    seen, early = dict[int, set[str]](), dict[object, bytes | None]()
    sent = dict[int, set[str]]()
    order = order._replace(modules=state.needed(order.needs)) if order.needs else order
    # It gets all of the client's values, whichever code it has.
    _variables.fixed.discard("HOPSTEP_MENDED")

    @state.instead_of(_restore, "fill_module")
    def fill_module(fill: Any, name: str, *rest: Any) -> None:
        seen[id(sys.modules[name])] = set(rest[1])
        sent[id(sys.modules[name])] = _sent(rest[0])
        fill(name, *rest)

    @state.instead_of(_restore, "fill")
    def fill(fill: Any, holder: object, filling: tuple[Any, ...]) -> None:
        seen[id(holder)] = set(filling[3])
        sent[id(holder)] = _sent(filling[1] | filling[2])
        fill(holder, filling)

    @state.instead_of(_restore, "_change_early")
    def change_early(change: Any, path: list[str], name: str | None, pickled: bytes) -> None:
        before = digest(_before_early(path, name))
        early[tuple(path), name, pickled] = (
            None if before == digest(pickle.loads(pickled)) else before
        )
        change(path, name, pickled)

    lines = _watch_inputs()
    with state.imported(order) as (modules, failed):
        differing = _variables.differing(_restore._state.inherited)
        inputs = Inputs({*lines}, {*differing}, {*_restore._state.order, *order.modules})
        old, before = Graph(modules), _digests(modules)
    clients = Graph(modules)
    graphs = (old.nodes, old.roots), (clients.nodes, clients.roots)
    found = pickle.dumps(Found(graphs, (before, _digests(modules)), seen, sent, early, {*failed}))
    return _reporter(lambda: Report(_core.current().node, failed, found, order.modules, inputs))


def _sent(attributes: dict[str, object]) -> set[str]:
    return {f".{name}" for name, it in attributes.items() if it is not _contents.Left}


def _watch_inputs() -> set[tuple[str, int]]:
    """It gains the lines at which a module reads what did not travel with the job."""
    lines, bundle = set[tuple[str, int]](), _core.installed_bundle()
    assert bundle
    shipped = bundle.locate(""), sys.prefix, sys.base_prefix, "/proc/", "/sys/", "/dev/"

    def note(event: str, args: tuple[Any, ...]) -> None:
        if event == "open":
            path, _, flags = args
            is_read = flags & os.O_ACCMODE != os.O_WRONLY and isinstance(path, str | os.PathLike)
            if not (is_read and os.path.isfile(path)) or os.path.abspath(path).startswith(shipped):
                return
        elif event not in _INPUTS:
            return
        frame: FrameType | None = sys._getframe(1)
        # What an import reads has nothing to do with the line that began that import.
        while frame and not frame.f_code.co_filename.startswith("<frozen importlib"):
            if bundle.module(name := frame.f_globals.get("__name__") or ""):
                return lines.add((name, frame.f_lineno))
            frame = frame.f_back

    sys.addaudithook(note)
    return lines


def of_new_code(order: Order) -> tuple[Callable[..., bytes], bool]:
    found: Found
    found, *again = map(pickle.loads, order.earlier)
    plan = Plan({}, {}, set(), {key for key, it in found.early.items() if it is None})
    order = functions.order = order._replace(plan=plan)
    problems = list[str]()

    @state.instead_of(_restore, "_change_early")
    def change_early(change: Any, path: list[str], name: str | None, pickled: bytes) -> None:
        before = found.early.get((tuple(path), name, pickled))
        if before and digest(_before_early(path, name)) != before:
            label = "".join(path) + (f".{name}" if name else "")
            problems.append(f"the fix changes {label}, and the client had a value of its own there")
        change(path, name, pickled)

    state.install(order)
    with state.imported(order) as (modules, failed):
        new = Graph(modules)
        old, clients = (_roots(*it) for it in found.graphs)
        other = _roots(*again[0].graphs[0]) if again else None
        judge = Judge(order, found.graphs[0], found.seen, found.sent)
        merge = Merge(old, clients, _roots(new.nodes, new.roots), other, judge)
        plan.holders.update(merge.holders)
        plan.closures.update(merge.closures)
        for key, now in _digests(modules).items():
            olds = {it[key] for it in found.digests if it.get(key)}
            if olds and (now != found.digests[0].get(key) or key[1] in order.reach.changed):
                plan.moved[key] = olds
        state.follow(plan, modules)
    merged = Graph(modules)
    merge.check(_roots(merged.nodes, merged.roots))
    broken = sorted(failed.keys() - found.failed)
    problems[:0] = [f"the fixed {it} cannot be imported ({failed[it]})" for it in broken]
    merge.problems.sort(key=lambda it: ".__" in it)
    problems += [why for at, (_, why) in functions.gone.items() if merged.has(at)]
    problems += merge.problems + _unsent(order, modules)
    problems += [
        f"{path} did not travel with the job, and the folder's differs from the one that tasks read"
        for path, theirs in order.at_home
        if os.path.isfile(path) and digest_of_file(path) != theirs
    ]

    def report() -> Report:
        for function, name in functions.lacking:
            if name not in function.__globals__:
                raise StateError(f"the fix uses the script's {name}, which the job does not have")
        return Report(
            _core.current().node, failed, b"", (), None, plan, (*merge.kept,), (*problems,)
        )

    return _reporter(report), order.loads and not problems


def _unsent(order: Order, modules: dict[str, ModuleType]) -> list[str]:
    """A job has only those of the client's values that its old code could reach."""
    problems, sent, at_home = [], _restore._state.globals, _restore._state.at_home
    for name, module in modules.items():
        unsure = order.reach.unsure & _core.variables_of(module).keys()
        changed = order.reach.newly_read & {*at_home.get(name, ())}
        for it in sorted((unsure | changed) - {*sent.get(id(module), ())}):
            problems.append(f"the fix uses {name}.{it}, and the job lacks the client's value of it")
    return problems

"""The start of a worker whose bundle has an `Order`."""

import ast
import pickle
from collections.abc import Callable
from types import CodeType, FunctionType
from typing import Any

from cloudpickle import cloudpickle

from hopstep import _core
from hopstep._mending import functions, probes, state
from hopstep._mending.orders import Order, Plan, Reach
from hopstep._modules import _restore
from hopstep._pickles import _script_globals
from hopstep._workers import _importer


def start(pickled: bytes) -> tuple[Callable[..., bytes] | None, bool]:
    """Gives what a probe calls in place of the task's function, and whether that is loaded."""
    order: Order = pickle.loads(pickled) if pickled else _of_0_7()
    if order.probe and order.skips:
        _skip_what_raises()
    if order.probe == "old":
        return probes.of_old_code(order), False
    functions.order = order
    _renew_functions()
    if order.probe:
        return probes.of_new_code(order)
    assert order.plan
    state.install(order)
    if not _restore._state.refusal:
        with state.imported(order) as (modules, _):
            state.follow(order.plan, modules)
    return None, True


def _of_0_7() -> Order:
    """That release kept only the script's new text, so its functions go by their names."""
    bundle = _core.installed_bundle()
    assert bundle
    path, _ = bundle.module("__main__") or ("", False)
    modules = [it for it in _restore._state.order if it in _restore._state.sections]
    return Order({path: bundle.read(path) or b""}, Reach(), modules, Plan({}, {}, set(), set()))


def _skip_what_raises() -> None:
    """What they would have made then counts as the client's, unless the fix feeds it."""

    @state.instead_of(_importer._Loader, "get_code")
    def get_code(_: Any, loader: Any, name: str) -> CodeType:
        tree = ast.parse(loader.get_data(loader.path), path := loader._clients_path)
        for at, statement in enumerate(tree.body):
            is_first = isinstance(statement, ast.ImportFrom) and statement.module == "__future__"
            if not is_first and not isinstance(getattr(statement, "value", None), ast.Constant):
                guard: Any = ast.parse("try: pass\nexcept (Exception, SystemExit): pass").body[0]
                guard.body, tree.body[at] = [statement], guard
        return compile(tree, path, "exec", dont_inherit=True)


def _renew_functions() -> None:
    @state.instead_of(cloudpickle, "_make_function")
    def make(make: Any, code: CodeType, *rest: Any) -> Any:
        return make(functions.renewed(code), *rest)

    def fill(fill: Any, function: FunctionType, contents: tuple[Any, dict[str, Any]]) -> None:
        functions.renew_globals(function, contents[1]["__globals__"])
        fill(function, contents)

    state.instead_of(cloudpickle, "_function_setstate")(fill)
    state.instead_of(_script_globals, "fill")(fill)

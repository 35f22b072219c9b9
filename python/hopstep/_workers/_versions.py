"""In a worker whose packages differ from its client's: no task may use one that is far off.

Only an import counts, so a package that the program uses just in the client fails no task.
"""

import dis
import functools
import sys
from importlib.machinery import ModuleSpec
from importlib.util import find_spec
from types import CodeType, ModuleType
from typing import Any, NoReturn

from hopstep.exceptions import TaskError, VersionMismatchError

# By module: how it differs.
_far: dict[str, str] = {}
_close: dict[str, str] = {}
_absent: dict[str, str] = {}
# What the fork server had imported of the far ones.
_hidden: list[ModuleType] = []
# A task may catch the error and take another way, so it is noted here too.
_refusals: list[VersionMismatchError] = []


class PackageMissingError(VersionMismatchError, ModuleNotFoundError):
    """The node has no version at all."""


def watch(module: str, name: str, theirs: str, ours: str | None, node: str, is_close: bool) -> None:
    said = f"the client has {name} {theirs}, and "
    wanted = f"the same {name}" if theirs.startswith("text-") else f"{name}=={theirs}"
    remedy = f"Install {wanted} on the nodes"
    if is_close:
        # The client shows each text once, so this names no node.
        _close[module] = f"hopstep: {said}its tasks use {ours}\n"
    elif ours is None:
        # Another package may provide the module, or the program may do without it.
        _absent[module] = f"{said}node {node} has none. {remedy}"
    else:
        allow = f'call hopstep.init(allow_versions=["{name}"])'
        # Several of the packages that it requires may differ.
        earlier = [_far[module]] if module in _far else []
        _far[module] = "\n".join([f"{said}node {node} has {ours}. {remedy}, or {allow}", *earlier])
        loaded = [it for it in sys.modules if f"{it}.".startswith(f"{module}.")]
        _hidden.extend(map(sys.modules.pop, loaded))
        if _Refuser not in sys.meta_path:
            sys.meta_path.insert(0, _Refuser)


def is_refused(module: str) -> bool:
    return any(f"{module}.".startswith(f"{it}.") for it in _far)


class _Refuser:
    """It raises as a loader, as a library may only be asking whether the package is there."""

    @staticmethod
    def find_spec(name: str, path: object = None, target: object = None) -> ModuleSpec | None:
        return ModuleSpec(name, _Refuser) if name in _far else None  # type: ignore[arg-type]

    @staticmethod
    def create_module(spec: ModuleSpec) -> NoReturn:
        _refuse(spec.name)

    exec_module = create_module


def _refuse(module: str) -> NoReturn:
    _refusals.append(error := VersionMismatchError(_far[module]))
    raise error


def check(function: object) -> None:
    """Its own imports are refused before it has begun, so that it can move without a retry."""
    if isinstance(code := getattr(function, "__code__", None), CodeType):
        for module in _far_imports(code):
            _refuse(module)
        for module in _sure_imports(code):
            if module in _absent and module not in sys.modules and not find_spec(module):
                raise ModuleNotFoundError(f"No module named {module!r}", name=module)


@functools.lru_cache(256)
def _sure_imports(code: CodeType) -> list[str]:
    """The top-level names that it imports before any branch or `try`."""
    bytecode: Any = dis.Bytecode(code)
    ends = [it.start for it in bytecode.exception_entries]
    ends += [it.offset for it in bytecode if it.opcode in dis.hasjrel]
    first = [it for it in bytecode if it.offset < min(ends, default=sys.maxsize)]
    return [it.argval.partition(".")[0] for it in first if it.opname == "IMPORT_NAME"]


@functools.lru_cache(256)
def _far_imports(code: CodeType) -> list[str]:
    names = [it.argval for it in dis.get_instructions(code) if it.opname == "IMPORT_NAME"]
    return [it for it in _far if any(f"{name}.".startswith(f"{it}.") for name in names)]


def judge(error: BaseException | None) -> tuple[BaseException, bool] | None:
    """As a task ends: why it needs another node, if so, and whether this process is spoilt."""
    if _refusals:
        # A module that has caught one is not as it is in the client.
        if error in _refusals:
            _refusals.remove(error)
            return error, bool(_refusals)
        return _refusals[0], True
    if isinstance(error, ModuleNotFoundError) and not isinstance(error, TaskError):
        for module, difference in _absent.items():
            if f"{module}.".startswith(f"{error.name}."):
                missing = PackageMissingError(f"{error}: {difference}", name=error.name)
                return missing.with_traceback(error.__traceback__), False
    return None


def notices() -> list[str]:
    return [text for it in list(_close) if it in sys.modules and (text := _close.pop(it, ""))]

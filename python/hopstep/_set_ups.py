"""Whether a set-up that a cache or a flag has marked as done must run again in each worker.

What it did to a library stays with the client. What it did to the program's modules travels, and
must not be done twice.
"""

import ast
import logging
import os
import queue
import re
import threading
from collections.abc import Callable
from types import FunctionType, ModuleType
from typing import Any, Literal

from hopstep import _connections, _contents, _core, _sources
from hopstep._core import Shape

# A library's function that begins so leaves something in its process.
_PREPARING = ("add", "basicConfig", "config", "dictConfig", "init", "install", "register", "set")
_REPORTING = {"print", "debug", "info", "warning", "error", "exception"}
# A task has the client's levels and format without these.
_OF_LOGGING = {"addHandler", "basicConfig", "dictConfig", "fileConfig", "setFormatter", "setLevel"}
_GROWING = {"append", "appendleft", "extend", "insert"}
_EMPTYING = {"rmtree", "write_bytes", "write_text"}
_DESTROYING = {"delete", "drop_all", "execute", "executemany", "executescript", "unlink"}
_QUERY = re.compile(r"""f?["']+(\s|\\n)*(select|pragma)\b""", re.IGNORECASE)
_WRITING = re.compile(r"""["']w[bt+]*["']""")

Need = Literal["must run", "may run", "must not run"]


class _Effects:
    """Those of a function, and of the program's others that it calls."""

    def __init__(self, function: FunctionType) -> None:
        self.changed: list[object] = []
        self.fills_database = self.is_on_libraries = self.has_answer = False
        self.prepares_process = self.prepares_more_than_logging = self.prepares_library = False
        self.overwrites = False
        self.empties_file = self.empties_log = self.starts_thread = False
        # Those of a method's own object that it assigns, or calls something of.
        self.attributes: set[str] = set()
        # The ids of the program's containers that it adds to, and of those that it clears or tests.
        self._grown, self._checked = set[int](), set[int]()
        self._stack, self._seen = (
            [(function, dict[str, object]())],
            set[tuple[object, ...]]({(function,)}),
        )
        while self._stack:
            it, given = self._stack.pop()
            self._read(it, given, it is function)

    def adds_rows(self) -> bool:
        """Whether a second run would add them again."""
        return bool(self._grown - self._checked)

    def _read(self, function: FunctionType, given: dict[str, object], is_first: bool) -> None:
        nodes = list(ast.walk(definition := _sources.definition(function)))
        self._globals, self._aliases = function.__globals__, given
        self._locals = {*function.__code__.co_varnames, *function.__code__.co_cellvars}
        self._has_database = any(map(_connections.in_memory, map(self._find, nodes)))
        # A getter may open it.
        self._has_database |= ":memory:" in _sources.text_of(function)
        self._has_thread = not {"Thread", "Timer"}.isdisjoint(function.__code__.co_names)
        self._joins = "join" in function.__code__.co_names
        # What another cached function gives has the client's changes already.
        given_by_caches = [
            it for it in nodes if isinstance(it, ast.Assign) and self._is_caches(it.value)
        ]
        self._borrowed = {_sources.root(each) for it in given_by_caches for each in it.targets}
        self._imported = {it.asname or it.name for it in nodes if isinstance(it, ast.alias)}
        # An inner function may be a thread's.
        inner = [it for it in nodes if isinstance(it, ast.FunctionDef) and it is not definition]
        later = {each for it in inner for each in ast.walk(it)}
        for node in nodes:
            self._note_container(node)
            self.overwrites |= self._overwrites(node)
            if isinstance(node, ast.Call):
                self._note_preparation(node.func)
                self.empties_file |= node not in later and _empties_file(node)
                self.empties_log |= _name(node.func) in _OF_LOGGING and _has_new_log(function)
        for node in nodes:
            match node:
                case ast.Call(called) if _is_own_function(found := self._find(called)):
                    self._follow(found, node)
                case ast.Expr(ast.Call(called)):
                    self._note_call(called)
                case ast.Global(names):
                    self.changed += map(self._globals.get, names)
                case ast.Attribute(it, ctx=ast.Store()) | ast.Subscript(it, ctx=ast.Store()):
                    self._note_change(it, node)
                case ast.Return(ast.Call() as call) if self._is_librarys(call):
                    self.is_on_libraries = True
                case ast.Return(value) if is_first and value is not None:
                    self.has_answer |= ast.unparse(value) not in ("None", "True")

    def _overwrites(self, node: ast.AST) -> bool:
        """Whether it may undo a setting that travels, or act outside its process."""
        match node:
            case ast.Attribute(ctx=ast.Store()) | ast.Subscript(ctx=ast.Store()):
                return _sources.root(node) not in self._locals - self._imported - self._borrowed
            case ast.Expr(ast.Call(ast.Attribute(it, name) as called, args)):
                if name == "execute" and args and _QUERY.match(ast.unparse(args[0])):
                    return False
                is_shared = _sources.root(it) in self._borrowed or self._is_caches(it)
                is_removal = name in _DESTROYING or ast.unparse(called) == "os.remove"
                return is_removal or (is_shared and name in _GROWING)
            case ast.Call(called, args, keywords) if _name(called) == "open":
                modes = [*args, *(it.value for it in keywords)]
                return any(ast.unparse(it) in ("'a'", "'ab'") for it in modes)
            case ast.Call(called):
                is_setter = _name(called).startswith("set") and _name(called) not in _OF_LOGGING
                is_setter &= _is_of_a_library(self._holder(called))
                return is_setter or _sources.root(called) == "atexit"
        return False

    def _is_caches(self, node: ast.AST) -> bool:
        """Whether it is a cached function's value, or a part of one."""
        while isinstance(node, ast.Attribute | ast.Subscript):
            node = node.value
        return isinstance(node, ast.Call) and hasattr(type(self._find(node.func)), "cache_clear")

    def _follow(self, function: FunctionType, call: ast.Call) -> None:
        pairs = [*zip(function.__code__.co_varnames, call.args, strict=False)]
        pairs += [(it.arg, it.value) for it in call.keywords if it.arg]
        given = {name: found for name, it in pairs if _is_a_record(found := self._find(it))}
        if (key := (function, *map(id, given.values()))) not in self._seen:
            self._seen.add(key)
            self._stack.append((function, given))

    def _note_container(self, node: ast.AST) -> None:
        match node:
            case ast.Assign([ast.Name(name)], value) if _is_a_record(found := self._find(value)):
                self._aliases[name] = found
            case ast.Call(ast.Attribute(it, name)) if name in _GROWING:
                self._grown |= self._container(it)
            case ast.AugAssign(it) if type(self._find(it)) is list:
                self._grown |= self._container(it)
            case (
                ast.Call(ast.Attribute(it, "clear"))
                | ast.Delete([it])
                | ast.Assign([ast.Name() as it])
                | ast.Compare(comparators=[it])
                | ast.If(ast.UnaryOp(operand=it) | (ast.Name() as it))
            ):
                self._checked |= self._container(it)

    def _container(self, node: ast.AST) -> set[int]:
        """The id of the program's global that this is or is in, if the client has changed that."""
        if (found := self._holder(node)) is None:
            found = self._find(ast.Name(_sources.root(node) or ""))
        is_changed = _is_a_record(found) and not _core.is_untouched(found)
        return {id(found)} if is_changed or _core.shape_of(found) == Shape.CLASS else set()

    def _find(self, node: ast.AST) -> Any:
        """What a global's name stands for, by way of any modules."""
        match node:
            case ast.Name(name):
                return (self._aliases if name in self._locals else self._globals).get(name)
            case ast.Attribute(holder, name) if issubclass(
                type(it := self._find(holder)), ModuleType
            ):
                found = vars(it).get(name)
                # A library's own list stays with the client, as all else in it does.
                return (
                    it if _is_of_a_library(it) and _core.shape_of(found) == Shape.RECORD else found
                )
        return None

    def _holder(self, node: ast.AST) -> object:
        """The last global on the way to this."""
        while (found := self._find(node)) is None and isinstance(
            node, ast.Attribute | ast.Subscript
        ):
            node = node.value
        return found

    def _is_librarys(self, call: ast.Call) -> bool:
        holder, text = self._holder(call.func), ast.unparse(call)
        is_code = callable(holder) or issubclass(type(holder), ModuleType)
        return is_code and not _is_own_function(holder) and "env" not in text

    def _note_preparation(self, called: ast.expr) -> None:
        name, holder = _name(called), self._holder(called)
        is_librarys = _is_of_a_library(holder) and not _is_own_function(holder)
        starts_thread = self._has_thread and name == "start"
        self.starts_thread |= starts_thread and not self._joins
        if (is_librarys and name.startswith(_PREPARING)) or starts_thread:
            self.prepares_process = True
            self.prepares_more_than_logging |= name not in _OF_LOGGING
            self.prepares_library |= name not in _OF_LOGGING and not starts_thread
        elif issubclass(type(holder), type) and _core.shape_of(holder) != Shape.CLASS:
            # As in `yaml.SafeLoader.add_constructor`.
            self.prepares_library |= name.startswith(("add_", "register"))

    def _note_call(self, called: ast.expr) -> None:
        name = _name(called)
        if name in _REPORTING or _is_own_function(self._find(called)):
            return
        if self._has_database and name.startswith("execute"):
            self.changed.append(None)
            self.fills_database = True
        elif _core.shape_of(self._holder(called)) == Shape.CLASS:
            # Its method may do anything.
            self.is_on_libraries = True
        else:
            self._note_change(called, called)

    def _note_change(self, holder: ast.expr, target: ast.expr) -> None:
        if _sources.root(target) in ("self", "cls"):
            self.attributes.add(_first_attribute(target))
        found = self._holder(holder)
        is_own_module = issubclass(type(found), ModuleType) and _core.origin_of(found)
        if is_own_module or _core.shape_of(found) == Shape.CLASS:
            self.changed.append(_core.variables_of(found).get(getattr(target, "attr", "")))
        elif issubclass(type(found), queue.Queue):
            # It feeds a thread, which is each process's own.
            self.is_on_libraries = True
        elif _core.shape_of(found) == Shape.RECORD and not _core.is_untouched(found):
            self.changed.append(_contents.read(found))
        else:
            self.is_on_libraries = True


def _name(node: ast.AST) -> str:
    return getattr(node, "attr", None) or getattr(node, "id", "")


def _first_attribute(node: ast.AST) -> str:
    """`thread`, for `self.thread.start`."""
    steps = [it for it in ast.walk(node) if isinstance(it, ast.Attribute)]
    return next((it.attr for it in steps if isinstance(it.value, ast.Name)), "")


def _empties_file(call: ast.Call) -> bool:
    modes = [*call.args, *(it.value for it in call.keywords)] if _name(call.func) == "open" else []
    return _name(call.func) in _EMPTYING or any(_WRITING.fullmatch(ast.unparse(it)) for it in modes)


def _has_new_log(function: FunctionType) -> bool:
    """Whether its module may have made a handler of the client's that empties its file."""
    handlers = [it() for it in vars(logging)["_handlerList"][:]]
    files = [it for it in handlers if isinstance(it, logging.FileHandler) and "w" in it.mode]
    is_open = any(os.path.isfile(it.baseFilename) for it in files)
    return is_open and bool(_WRITING.search(_sources.text_of(function)))


def _is_a_record(value: object) -> bool:
    return _core.shape_of(value) == Shape.RECORD


def _is_for_threads(value: Any) -> bool:
    """What a thread that has ended did is in the state already."""
    held = [*value] if type(value) in (list, set, tuple) else [value]
    is_running = (issubclass(type(it), threading.Thread) and it.is_alive() for it in held)
    return type(value) is threading.Event or (bool(held) and all(is_running))


def _is_own_function(value: object) -> bool:
    return type(value) is FunctionType and not _core.is_library(value.__module__ or "")


def _is_of_a_library(value: object) -> bool:
    if issubclass(type(value), ModuleType):
        return not _core.origin_of(value)
    return type(value) is FunctionType or issubclass(type(value), logging.Logger)


def is_a_logger(value: object) -> bool:
    """It goes by its name, without the handlers that its getter has given it."""
    return issubclass(type(value), logging.Logger | logging.LoggerAdapter)


def may_be_one(function: object, value: object) -> bool:
    """Whether a worker's own call would give the same."""
    if value is None or value is True:
        return True
    if type(function) is not FunctionType or type(value) not in (str, int):
        return False
    given = [it for it in ast.walk(_sources.definition(function)) if isinstance(it, ast.Return)]
    is_constant = len(given) == 1 and isinstance(given[0].value, ast.Constant)
    return is_constant and not _Effects(function).changed


def prepares_process(
    function: FunctionType,
    flag: str,
    attributes: dict[str, object],
    error_of: Callable[[object], object],
) -> bool:
    """Whether it starts a thread or sets a library up, and sets only its flag and its threads."""
    effects = _Effects(function)
    if effects.empties_file or effects.empties_log or not effects.prepares_more_than_logging:
        return False
    changed = [it for it in effects.changed if it is not True and not _is_for_threads(it)]
    own = [attributes.get(it) for it in effects.attributes - {flag}]
    return all(map(error_of, changed)) and all(map(_is_for_threads, own))


def must_run_again(function: object, error_of: Callable[[object], object]) -> bool:
    if type(function) is not FunctionType:
        return True
    effects = _Effects(function)
    # What it did to a library stays at home, as does a connection that it opened.
    if effects.prepares_more_than_logging or any(map(error_of, effects.changed)):
        return True
    if effects.prepares_process:
        return not effects.empties_log
    is_seen = effects.changed or effects.has_answer
    return not effects.fills_database and (effects.is_on_libraries or not is_seen)


def starts_a_thread(getter: FunctionType) -> bool:
    """One that would serve the client's value, and not its copy."""
    return _Effects(getter).starts_thread


def only_prepares_library(getter: FunctionType) -> bool:
    """Whether it sets one up, and a second run would change nothing else that can be seen."""
    effects = _Effects(getter)
    does_harm = (
        effects.changed or effects.adds_rows() or effects.empties_file or effects.empties_log
    )
    return effects.prepares_library and not does_harm and not effects.overwrites


def file_made_by(set_up: object) -> str | None:
    """The expression for a file's path, if writing that anew is all that it does."""
    if type(set_up) is not FunctionType:
        return None
    paths = []
    for step in getattr(_sources.definition(set_up), "body", ()):
        match step:
            case ast.With([ast.withitem(ast.Call(called, args) as call)]) if _empties_file(call):
                # A statement with no local in it has nothing to do with the file.
                own = set(set_up.__code__.co_varnames)
                if any(own.isdisjoint(map(_name, ast.walk(it))) for it in step.body):
                    return None
                paths += [called.value] if isinstance(called, ast.Attribute) else args[:1]
            case ast.Expr(ast.Call(ast.Attribute(path, "write_text" | "write_bytes"))):
                paths.append(path)
            case ast.Expr(ast.Call(called)) if _name(called) in ("mkdir", "makedirs", *_REPORTING):
                pass
            case ast.Expr(ast.Constant()) | ast.Return(ast.Constant()):
                pass
            case _:
                return None
    # It is evaluated, so it must have no effects.
    calls = {_name(it.func) for path in paths for it in ast.walk(path) if isinstance(it, ast.Call)}
    effects = _Effects(set_up)
    if len(paths) != 1 or calls - {"join", "Path"} or effects.changed or effects.prepares_process:
        return None
    return ast.unparse(paths[0])


def need_of(getter: FunctionType) -> Need:
    """For a script's getter whose value travels."""
    _sources.read_again(_core.imported_texts())
    effects = _Effects(getter)
    if effects.prepares_more_than_logging:
        return "must run"
    return "must not run" if effects.empties_log else "may run"

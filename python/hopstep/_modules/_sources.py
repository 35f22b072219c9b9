"""What the text of a client's program says of the objects that cannot travel."""

import ast
import builtins
import contextlib
import copy
import functools
import linecache
import re
from collections import defaultdict
from collections.abc import Callable, Container, Iterator
from typing import Any, NamedTuple, cast

from hopstep import _core

_BY_CHANCE = {"set", "frozenset", "hash", "random", "default_rng", "rand", "randn", "urandom"}
_BY_CHANCE |= {"uuid4", "secrets", "now", "today", "time", "environ", "getenv", "listdir", "glob"}
_TEMPORARY = {"mkdtemp", "mkstemp", "TemporaryDirectory", "NamedTemporaryFile", "uuid4", "getpid"}
_CONVERTING = {"getenv", "get", "int", "float", "bool", "str", "lower", "upper", "split", "strip"}
_JOINING = (ast.BinOp, ast.JoinedStr, ast.FormattedValue, ast.Compare)
_READING = (ast.Constant, ast.Name, ast.Attribute, ast.Subscript)
_TAKING = ("clear", "pop", "popleft", "popitem", "get_nowait")
_REMOVING = ("os.remove", "os.unlink", "os.rmdir", "shutil.rmtree", "rmtree")
_OPENS_OUTPUT = re.compile(
    r"""^(?!def |class )\S.*(?:open|File\w*)\(.*["']w[bt+]*["']""", re.MULTILINE
)
_PATCHES = re.compile(r"\b(patch(\.\w+)?|setattr|setitem)\(")
_SCRIPT = "__main__"
_VARIABLE = re.compile(r"[A-Za-z_]\w*")


def texts() -> dict[str, str]:
    """By module. A notebook's cells count as the script's."""
    cached = [it for it in list(linecache.cache.values()) if len(it) == 4]
    cells = {f"{_SCRIPT} {it[3]}": "".join(it[2]) for it in cached if it[1] is None}
    return _core.imported_texts() | cells


def assigned_below(name: str) -> list[str]:
    """The attributes that it assigns in anything of this name: `echo`, for `ENGINE.echo = True`."""
    naming = [it for it in texts().values() if f"{name}." in it]
    return sorted({it for text in naming for it in _assigned(text, name)})


@functools.lru_cache(1024)
def _assigned(text: str, name: str) -> list[str]:
    return re.findall(rf"\b{re.escape(name)}\.([\w.]+) *[-+*/|]?=(?!=)", text)


def attributes() -> tuple[set[str], set[str]]:
    """The names that it assigns in any object but `self`, and the public ones that it mentions."""
    return _attributes((*texts().values(),))


@functools.lru_cache(1)
def _attributes(texts: tuple[str, ...]) -> tuple[set[str], set[str]]:
    text = "\n".join(texts)
    assigned = re.findall(r"\.(?<!\bself\.)(\w+) *[-+*/|]?=(?!=)", text)
    by_name = re.findall(r"(?:setattr|patch\.object)\([^,\n]+, *[\"'](\w+)", text)
    return {*assigned, *by_name}, set(re.findall(r"\.([A-Za-z]\w*)", text))


def assigned_in_imported(
    texts: dict[str, str], repeated: Container[str] = ()
) -> set[tuple[str, ...]]:
    """What it assigns below an imported name, as steps from a top-level module. `[` marks a key.

    The top levels of the modules `repeated` do not count, as a worker runs those itself.
    """
    scripts = [text for name, text in texts.items() if name.startswith(_SCRIPT)]
    shared = {name: it for text in scripts for name, it in _assignments(text)[0].items()}
    found = set()
    for module, text in texts.items():
        if not module.startswith(_SCRIPT) and not _may_assign(text):
            continue
        imports, in_functions, at_top = _assignments(text)
        if module.startswith(_SCRIPT):
            imports = shared | imports
        targets = in_functions if module in repeated else in_functions | at_top
        found |= {(*imports[it[0]], *it[1:]) for it in targets if it[0] in imports}
    return found


@functools.lru_cache(4096)
def _may_assign(text: str) -> bool:
    """It saves parsing most modules."""
    before = " ".join(re.findall(r"^[^=\n]*=", text, re.MULTILINE))
    return bool(_PATCHES.search(text)) or not _imported(text).isdisjoint(
        re.findall(r"(?<![\w.])(\w+)[.[][^ (]* ?[-+*/|,=]", before)
    )


@functools.lru_cache(4096)
def _assignments(text: str) -> tuple[dict[str, list[str]], set[Any], set[Any]]:
    """What each imported name stands for, and the targets in its functions and outside them."""
    imports, targets = {"": list[str]()}, (set[Any](), set[Any]())
    stack: list[tuple[ast.AST, bool]] = [(tree(text), True)]
    skipped = () if _PATCHES.search(text) else ast.expr
    while stack:
        node, is_top = stack.pop()
        if isinstance(node, ast.Import):
            for it in node.names:
                steps = it.name.split(".")
                imports[it.asname or steps[0]] = steps if it.asname else steps[:1]
        elif isinstance(node, ast.ImportFrom) and node.module and not node.level:
            imports |= {
                it.asname or it.name: [*node.module.split("."), it.name] for it in node.names
            }
        elif isinstance(node, ast.Assign | ast.AugAssign):
            left = node.targets if isinstance(node, ast.Assign) else [node.target]
            paths = [_steps(it) for each in left for it in getattr(each, "elts", [each])]
            targets[is_top].update(it for it in paths if len(it) > 1)
        elif isinstance(node, ast.Call) and _PATCHES.search(".".join(_steps(node.func)) + "("):
            targets[is_top].update(it for it in _patched_by(node) if it)
        is_top &= not isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef)
        stack += [(it, is_top) for it in ast.iter_child_nodes(node) if not isinstance(it, skipped)]
    return imports, *targets


def _patched_by(call: ast.Call) -> list[tuple[str, ...]]:
    """A name that is given as text comes after an empty step."""
    holder: tuple[str, ...]
    match call.args:
        case [ast.Constant(str(dotted)), *_] if re.fullmatch(r"[\w.]+", dotted):
            holder = "", *dotted.split(".")
        case [first, ast.Constant(str(name)), *_] if _steps(first):
            return [(*_steps(first), "[" * (_last_name(call.func) == "setitem") + name)]
        case [first, *_] if _steps(first):
            holder = _steps(first)
        case _:
            return []
    is_multiple = _last_name(call.func) == "multiple"
    return [(*holder, it.arg) for it in call.keywords if it.arg] if is_multiple else [holder]


def _steps(node: ast.AST) -> tuple[str, ...]:
    """Empty if it is more than a name with attributes and constant keys."""
    match node:
        case ast.Name(id=name):
            return (name,)
        case ast.Attribute(value=holder, attr=name) if before := _steps(holder):
            return *before, name
        case ast.Subscript(holder, ast.Constant(str(key))) if before := _steps(holder):
            return *before, f"[{key}"
    return ()


class _Statement(NamedTuple):
    """One at a module's top level.

    `ALL.path` names an entry of a dict, `ALL.*` each, and `Config.**` each of an instance's.
    """

    binds: set[str]
    mentions: set[str]
    # Any that it may read from the environment.
    variables: set[str]
    # Whether all that it mentions goes into one plain value.
    is_formula: bool = False


def variables_behind(module: str, name: str) -> set[str]:
    """The environment variables that may have gone into a global, by way of any others."""
    return _program.variables_behind((module, f"{name}.*"))


def variables_within(module: str, name: str) -> set[str]:
    """Those of them that are certain to have."""
    return _program.variables_within((module, f"{name}.*"))


def variables_behind_step(module: str, name: str, step: str) -> set[str]:
    """The same, for one attribute or entry of it."""
    return _program.variables_behind((module, name + "." + step.strip(".[]'")))


def is_keyed_by_address(name: str) -> bool:
    """Whether it looks something up in a container of this name by `id()`, and in no other way.

    An address that it has kept elsewhere is still the client's.
    """
    naming = [it for it in _program.texts.values() if name in it]
    if not any(_looks_up(it, name) for it in naming if "id(" in it):
        return False
    return not any(_uses_keys(it, name) for it in naming)


def _looks_up(text: str, name: str) -> bool:
    name, key = re.escape(name), r"id\([\w.]+\)"
    ways = rf"\b{name}\[{key}\](?! *=[^=])|\b{name}\.get\({key}|\b{key} (not )?in [\w.]*\b{name}\b"
    return bool(re.search(ways, text))


@functools.lru_cache(1024)
def _uses_keys(text: str, name: str) -> bool:
    """Whether it may read them, or look up one that is not straight from `id()`."""
    nodes, harmless = list(ast.walk(tree(text))), set[ast.AST]()
    for node in nodes:
        match node:
            case (
                ast.Subscript(it, ast.Call(ast.Name("id")))
                | ast.Call(ast.Attribute(it), [ast.Call(ast.Name("id")), *_])
                | ast.Compare(ast.Call(ast.Name("id")), [ast.In() | ast.NotIn()], [it])
                | ast.Call(ast.Attribute(it, "values" | "clear"))
                | ast.Call(ast.Name("len"), [it])
                | ast.If(it)
                | ast.IfExp(it)
                | ast.UnaryOp(ast.Not(), it)
            ):
                harmless.add(it)
            # If that parameter is ever the table, its caller has used the name.
            case ast.FunctionDef() if name in [
                getattr(it, "arg", "") for it in ast.walk(node.args)
            ]:
                harmless |= {
                    it for line in node.body for it in ast.walk(line) if type(it) is ast.Name
                }
    read = [it for it in nodes if isinstance(getattr(it, "ctx", None), ast.Load)]
    return any(_last_name(it) == name and it not in harmless for it in read)


def variables() -> set[str]:
    """The environment variables that it may read."""
    return {it for text in texts().values() for it in _variables(text)}


@functools.lru_cache(4096)
def _variables(text: str) -> set[str]:
    reads = "environ" in text or "getenv" in text
    fields = [it.variables for it in _parse(text)] if "BaseSettings" in text else []
    return set(re.findall(r"[\"'](\w+)[\"']", text) if reads else ()).union(*fields)


def may_differ(module: str, name: str) -> bool:
    """Whether another process's import is likely to give a global another value or order."""
    return _program.leads_to(_BY_CHANCE, (module, f"{name}.*"))


def is_temporary(module: str, name: str) -> bool:
    """Whether a global may hold a path that each process makes for itself."""
    return _program.leads_to(_TEMPORARY, (module, f"{name}.*"))


def is_from_native_code(module: str, name: str) -> bool:
    return _program.leads_to({"ctypes", "addressof", "c_void_p"}, (module, f"{name}.*"))


def buffers() -> set[str]:
    """The names of the containers whose items it finishes, if it has anything to run at its exit.

    One that it saves whole is no buffer: without the client's items, that would lose them.
    """
    texts = _core.imported_texts().values()
    if not any(word in text for text in texts for word in ("atexit", "__del__", "finalize")):
        return set()
    return {name for text in texts for name in _buffers(text)}


@functools.lru_cache(4096)
def _buffers(text: str) -> set[str]:
    functions = [it for it in ast.walk(tree(text)) if isinstance(it, ast.FunctionDef | ast.Lambda)]
    return {name for it in functions for name in _finished_by(it)}


def _finished_by(function: ast.AST) -> set[str]:
    """What it reads, and then empties, or appends to a file, or removes from the disk."""
    read, emptied, is_final = list[object](), list[object](), False
    for node in ast.walk(function):
        match node:
            case ast.For(iter=it) | ast.comprehension(iter=it) | ast.While(test=it):
                read += ast.walk(it)
            case ast.Call(func=ast.Attribute(value=it, attr=method), args=[]) if method in _TAKING:
                emptied.append(it)
            case ast.Call(func=called, args=args) if _last_name(called) != "len":
                read += args
                modes = [it.value for it in args if isinstance(it, ast.Constant)]
                is_final |= _last_name(called) == "open" and ("a" in modes or "ab" in modes)
                is_final |= ast.unparse(called) in _REMOVING
            case ast.Delete(targets=[ast.Subscript(value=it, slice=ast.Slice())]):
                emptied.append(it)
            case ast.Assign(targets=[target], value=value):
                pairs = zip(
                    *(getattr(it, "elts", None) or [it] for it in (target, value)), strict=False
                )
                for left, right in pairs:
                    read.append(right)
                    is_empty = ast.unparse(right) in ("[]", "{}", "set()")
                    emptied += [left.value if isinstance(left, ast.Subscript) else left] * is_empty
    names = set(map(_last_name, read)) - {""}
    return names if is_final else names & set(map(_last_name, emptied))


def _last_name(node: object) -> str:
    return getattr(node, "id", None) or getattr(node, "attr", None) or ""


def seeds_again() -> bool:
    """Whether it may reset a generator in place, and with it what tasks have made of the draws."""
    return any(".state =" in text for text in _core.imported_texts().values())


def declarers(
    altered: set[str], reached: list[str], order: list[str], launching: set[str]
) -> dict[str, list[str]]:
    """For each of `altered`: those of the modules that `reached` import whose imports may have
    changed it. One that launches tasks is left out, as their workers would import it too.
    So is one that opens a file to write, which would empty the client's."""
    texts = _core.imported_texts() if altered else {}
    imports = _imports(texts, order)
    importers = {name: set[str]() for name in order}
    for name, imported in imports.items():
        for it in imported:
            importers[it].add(name)
    # A function's imports are in `reached` if a task can call it.
    certain = _imports(texts, order, "")
    writing = [it for it in order if _OPENS_OUTPUT.search(texts.get(it, ""))]
    needed = _closure(reached, certain) - _closure([*launching, *writing], importers)
    own = frozenset(it.rpartition(".")[2] for it in order)
    found = {name: _closure([name], importers) & needed - {name} for name in sorted(altered)}
    return {
        name: [it for it in order if it in later and runs_own_code(texts.get(it, ""), own)]
        for name, later in found.items()
    }


def imported_by(modules: set[str]) -> set[str]:
    """These, and those of the program's that their imports are sure to import."""
    found = _core.imported_texts()
    packages = {name[:at] for name in modules for at, it in enumerate(name) if it == "."}
    return _closure([*modules, *packages], _imports(found, list(found), ""))


def unimported() -> set[str]:
    """Those that only a library has imported, as a test runner does."""
    found = texts()
    return set(found).difference(*_imports(found, list(found)).values())


def _imports(
    texts: dict[str, str], order: list[str], indent: str = r"[ \t]*"
) -> dict[str, set[str]]:
    by_last = defaultdict(list)
    for name in order:
        by_last[name.rpartition(".")[2]].append(name)
    words = {name: _imported(texts.get(name, ""), indent) for name in order}
    return {name: {it for word in words[name] for it in by_last.get(word, ())} for name in order}


def _closure(names: list[str], edges: dict[str, set[str]]) -> set[str]:
    found, stack = set(names), list(names)
    while stack:
        stack += (more := edges.get(stack.pop(), set()) - found)
        found |= more
    return found


@functools.lru_cache(4096)
def _imported(text: str, indent: str = r"[ \t]*") -> set[str]:
    """Each word in its imports."""
    lines = re.findall(rf"^{indent}(?:from|import) [^\n(]*(?:\([^)]*)?", text, re.MULTILINE)
    return set(re.findall(r"\w+", " ".join(lines)))


def imports_late() -> bool:
    """Whether a function may import one of its modules beside other threads."""
    found = texts()
    own = {it.rpartition(".")[2] for it in found}
    return any(
        re.search(r"Thread|to_thread|run_in_executor|shares_process", it) for it in found.values()
    ) and any(own & _imported(it, r"[ \t]+") or "import_module" in it for it in found.values())


def imports_own_code(text: str, own: frozenset[str]) -> bool:
    ways = ("from .", "import_module", "__import__", "sys.modules")
    return not own.isdisjoint(_imported(text)) or any(it in text for it in ways)


@functools.lru_cache(4096)
def runs_own_code(text: str, own: frozenset[str]) -> bool:
    """Whether its import calls, derives from or changes anything of the program's."""
    others, defined, used = set(vars(builtins)), set[str](), list[ast.AST]()
    stack: list[ast.AST] = list(tree(text).body)
    while stack:
        node = stack.pop()
        if isinstance(node, ast.Import | ast.ImportFrom):
            words = re.findall(r"\w+", ast.unparse(node))
            is_own = getattr(node, "level", 0) or own.intersection(words)
            (defined if is_own else others).update(words)
        used += getattr(node, "decorator_list", []) + getattr(node, "bases", [])
        if isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef | ast.ClassDef):
            defined.add(node.name)
        if isinstance(node, ast.Call) or isinstance(getattr(node, "ctx", None), ast.Store):
            used += [] if isinstance(node, ast.Name) else [node]
        # `NAMES += [...]` changes what another module holds.
        used += [node.target] if isinstance(node, ast.AugAssign) else []
        if not isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef):
            stack += ast.iter_child_nodes(node)
    return not {it for it in map(root, used) if it} <= others - defined


def root(node: object) -> str | None:
    while isinstance(node, ast.Expr | ast.Attribute | ast.Subscript | ast.Call):
        node = node.func if isinstance(node, ast.Call) else node.value
    return node.id if isinstance(node, ast.Name) else None


def hash_calls(module: str) -> list[str]:
    return _hash_calls(_core.imported_texts().get(module, ""))


@functools.lru_cache(1024)
def _hash_calls(text: str) -> list[str]:
    calls = [it for it in ast.walk(tree(text)) if isinstance(it, ast.Call)]
    return [ast.unparse(it) for it in calls if getattr(it.func, "id", None) == "hash"]


Global = tuple[str, str]


class _Program:
    """Which globals are made from which. A large program asks for each of thousands."""

    def __init__(self, texts: dict[str, str]) -> None:
        self.texts, self._by_last = texts, defaultdict[str, list[str]](list)
        for name in texts:
            self._by_last[name.rpartition(".")[2]].append(name)
        self._binders = functools.cache(self._find_binders)
        self._sources = functools.cache(self._find_sources)
        self.variables_behind = functools.cache(self._find_variables)
        self._verdicts = defaultdict[frozenset[str], dict[Global, bool]](dict)

    def _find_binders(self, module: str) -> dict[str, list[_Statement]]:
        binders = defaultdict(list)
        for statement in _parse(self.texts.get(module, "")):
            for name in statement.binds:
                binders[name].append(statement)
        return binders

    def _statements(self, it: Global) -> list[_Statement]:
        return self._binders(it[0]).get(it[1], [])

    def _find_sources(self, it: Global) -> set[Global]:
        imported = _imported(self.texts.get(it[0], ""))
        homes = {it[0], *(home for word in imported for home in self._by_last.get(word, ()))}
        names = {name for statement in self._statements(it) for name in statement.mentions}
        holder, _, key = it[1].partition(".")
        # Another module may have made the holder.
        names |= {it[1], key} if key else set()
        for statement in self._statements((it[0], holder)) if key == "*" else ():
            names |= {f"{name}.**" for name in statement.mentions}
        return {(it[0], holder)} | {
            (home, name)
            for home in homes
            for name in names
            if name.partition(".")[0] in self._binders(home)
        }

    def _behind(self, first: Global, goes_on: Callable[[Global], bool]) -> Iterator[Global]:
        stack, seen = [first], {first}
        while stack:
            yield (it := stack.pop())
            if goes_on(it):
                stack += (more := self._sources(it) - seen)
                seen |= more

    def _find_variables(self, first: Global) -> set[str]:
        behind = self._behind(first, lambda _: True)
        return {name for it in behind for each in self._statements(it) for name in each.variables}

    def variables_within(self, first: Global) -> set[str]:
        behind = self._behind(first, lambda it: all(s.is_formula for s in self._statements(it)))
        statements = [each for it in behind for each in self._statements(it)]
        return {name for it in statements if it.is_formula for name in it.variables}

    def leads_to(self, words: set[str], first: Global) -> bool:
        verdicts, seen = self._verdicts[frozenset(words)], []
        for it in self._behind(first, lambda it: it not in verdicts):
            if verdicts.get(it) or any(each.mentions & words for each in self._statements(it)):
                verdicts[first] = True
                return True
            seen.append(it)
        verdicts |= dict.fromkeys(seen, False)
        return False


_program = _Program({})


def read_again(texts: dict[str, str]) -> None:
    """Before each state, or in a worker before a question."""
    global _program
    if texts != _program.texts:
        _program = _Program(texts)


@functools.lru_cache(1024)
def _parse(text: str) -> list[_Statement]:
    statements, records = [], {"dict", "SimpleNamespace", "Namespace"}
    for node in _with_loaders_inlined(tree(text).body):
        # Each of a class's settings stands alone.
        if isinstance(node, ast.ClassDef):
            records |= {node.name} if _is_a_record(node) else set()
            starts = _read(node).variables if "BaseSettings" in _read(node).mentions else set()
            for field in [it for it in node.body if isinstance(it, ast.Assign | ast.AnnAssign)]:
                node.body.remove(field)
                statements.append(it := _read(field))
                ends = tuple(name.upper() for name in it.binds)
                it.variables.update(name for name in starts if name.endswith(ends))
            statements += [_read_setting(node, it) for it in _take_settings(node)]
        statements += _take_entries(node, records)
        statements.append(_read(node))
    return statements


def _with_loaders_inlined(body: list[ast.stmt]) -> Iterator[ast.stmt]:
    """`ALL = load()` stands for what `load` returns, if that is all that it does."""
    returned: dict[str, ast.expr] = {}
    for node in body:
        for name in list(_bound(node)) if returned else ():
            returned.pop(name, None)
        match node:
            case ast.FunctionDef(name, given, [ast.Return(ast.Dict() | ast.Call() as value)], []):
                returned |= {name: value} if _are_constants(given.defaults) else {}
            case ast.Assign(value=ast.Call(ast.Name(name), args, [])) if name in returned:
                node.value = copy.deepcopy(returned[name]) if _are_constants(args) else node.value
        yield node


def _are_constants(nodes: list[ast.expr]) -> bool:
    return all(isinstance(it, ast.Constant) for it in nodes)


def _is_a_record(cls: ast.ClassDef) -> bool:
    """Whether each attribute of an instance is just the argument of that name."""
    kinds = [_last_name(getattr(it, "func", it)) for it in cls.decorator_list + cls.bases]
    methods = [it for it in cls.body if isinstance(it, ast.FunctionDef)]
    is_plain = not any(it.decorator_list or it.name.startswith("__") for it in methods)
    return is_plain and kinds in (["dataclass"], ["NamedTuple"])


def _take_settings(cls: ast.ClassDef) -> list[ast.Assign]:
    """Takes out what its constructor reads from the environment straight into an attribute."""
    taken = []
    for method in [it for it in cls.body if isinstance(it, ast.FunctionDef) and not cls.bases]:
        for it in [it for it in method.body if isinstance(it, ast.Assign)]:
            called = {_last_name(each.func) for each in ast.walk(it) if isinstance(each, ast.Call)}
            is_attribute = [type(each) for each in it.targets] == [ast.Attribute]
            if method.name == "__init__" and is_attribute and called <= _CONVERTING:
                method.body.remove(it)
                taken.append(it)
    return taken


def _read_setting(cls: ast.ClassDef, node: ast.Assign) -> _Statement:
    name = _last_name(node.targets[0])
    return _read(ast.Expr(node.value))._replace(binds={name, f"{cls.name}.**"})


def _take_entries(node: ast.stmt, records: set[str]) -> list[_Statement]:
    """Takes out those of a dict or a record that it spells out."""
    match node:
        case ast.Assign([ast.Name(name)], value) | ast.AnnAssign(ast.Name(name), _, value):
            pass
        case _:
            return []
    entries: list[tuple[object, ast.expr]] = []
    match value:
        case ast.Dict(keys, values) if all(isinstance(it, ast.Constant) for it in keys):
            entries = [(it.value, each) for it, each in zip(keys, values, strict=True)]  # type: ignore[union-attr]
            value.keys, value.values = [], []
        case ast.Call(made, [], given) if _last_name(made) in records:
            entries = [(it.arg, it.value) for it in given if it.arg]
            value.keywords = [it for it in given if not it.arg]
    return [
        _read(ast.Expr(it))._replace(binds={f"{name}.{key}", f"{name}.*"})
        for key, it in entries
        if not isinstance(it, ast.Constant) or type(it.value) is str
    ]


def _entries_read(nodes: list[ast.AST]) -> set[str]:
    """Whatever is not used by a constant key or an attribute is used whole."""
    keys, called = dict[ast.AST, object](), set[ast.AST]()
    for node in nodes:
        match node:
            case ast.Call(ast.Attribute(holder, "get"), [ast.Constant(key), *_]):
                keys[holder] = key
                called.add(node.func)
            case ast.Call(method):
                called.add(method)
            case ast.Subscript(holder, ast.Constant(key)):
                keys[holder] = key
            case ast.Attribute(holder, key) if node not in called and key != "__dict__":
                keys[holder] = key
    named = [it for it in nodes if isinstance(it, ast.Name | ast.Attribute)]
    whole = {f"{it.name}.*" for it in nodes if isinstance(it, ast.alias) and it.asname}
    stored = {it for it in named if isinstance(it.ctx, ast.Store)}
    return whole | {f"{_last_name(it)}.{keys.get(it, '*')}" for it in named if it not in stored}


def tree(text: str) -> ast.Module:
    with contextlib.suppress(SyntaxError, RecursionError):
        return cast(ast.Module, _core.parse(text.removeprefix("\ufeff"), "exec"))
    return ast.Module([], [])


def _read(statement: ast.stmt) -> _Statement:
    nodes = list(ast.walk(statement))
    mentions = {it.id for it in nodes if isinstance(it, ast.Name)}
    mentions |= {it.attr for it in nodes if isinstance(it, ast.Attribute)}
    mentions |= {it.name for it in nodes if isinstance(it, ast.alias)}
    mentions |= {"set" for it in nodes if isinstance(it, ast.Set | ast.SetComp)}
    mentions |= _entries_read(nodes)
    texts = {it.value for it in nodes if isinstance(it, ast.Constant) and type(it.value) is str}
    variables = {it for it in texts if isinstance(it, str) and _VARIABLE.fullmatch(it)}
    if "BaseSettings" in mentions:
        # pydantic reads each field from the variable of its name, after any prefix.
        fields = {ast.unparse(it.target) for it in nodes if isinstance(it, ast.AnnAssign)}
        variables |= {f"{start}{it}".upper() for start in ("", *variables) for it in fields}
    is_formula = isinstance(statement, ast.Assign | ast.AnnAssign | ast.Expr) and all(
        map(_hides_nothing, ast.walk(statement.value or statement))
    )
    return _Statement(set(_bound(statement)), mentions, variables, is_formula)


def _hides_nothing(node: ast.AST) -> bool:
    """Whether it makes no choice between its parts, and is no container of them."""
    if isinstance(node, ast.Call):
        defaults = node.args[1:] + [it.value for it in node.keywords]
        is_known = _last_name(node.func) in _CONVERTING | {"Path"}
        return is_known and all(isinstance(it, ast.Constant) for it in defaults)
    return not isinstance(node, ast.expr) or isinstance(node, _JOINING + _READING)


def _bound(node: ast.AST) -> Iterator[str]:
    """The globals that it sets, or changes."""
    if isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef | ast.ClassDef):
        yield node.name
        yield from (
            name for it in ast.walk(node) if isinstance(it, ast.Global) for name in it.names
        )
    elif isinstance(node, ast.alias):
        yield node.asname or node.name
    elif isinstance(node, ast.Expr) or isinstance(getattr(node, "ctx", None), ast.Store):
        names = [it.id for it in ast.walk(node) if isinstance(it, ast.Name)]
        yield from [first] if (first := root(node)) else names
    else:
        for child in ast.iter_child_nodes(node):
            yield from _bound(child)

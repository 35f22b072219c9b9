"""What an edit may affect, from the two texts alone. It goes by words, so it errs towards too much.

It decides only which modules the probes import, and which of the client's values cannot be trusted.
"""

import ast
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from hopstep._mending.orders import Reach

MAIN = "__main__"
_FUNCTIONS = ast.FunctionDef, ast.AsyncFunctionDef
_CONSTRUCTORS = {"__init__", "__new__", "__post_init__", "__init_subclass__"}
# A worker's import has another command line.
_OF_THE_PROCESS = {"argv", "parse_args", "parse_known_args"}


class _Code(NamedTuple):
    """A statement that an import runs, or a function's body."""

    module: str
    dump: str
    reads: frozenset[str]
    calls: frozenset[str]
    writes: frozenset[str]


class _Program:
    def __init__(self, trees: dict[str, ast.Module]) -> None:
        self.statements: list[_Code] = []
        self.functions = defaultdict[str, list[_Code]](list)
        self.assigned: set[str] = set()
        imports = [it for tree in trees.values() for it in ast.walk(tree) if type(it) is ast.Import]
        self._modules = {it.asname or it.name for line in imports for it in line.names}
        self._modules |= {part for it in (*self._modules, *trees) for part in it.split(".")}
        for module, tree in trees.items():
            self._add(module, tree.body, [], None)
            if module == MAIN:
                stores = [it for it in ast.walk(tree) if _is_store(it) and type(it) is not ast.Name]
                self.assigned = {word for it in stores if (word := _last_word(it))}

    def _add(self, module: str, body: list[ast.stmt], tests: list[ast.AST], of: str | None) -> None:
        for node in body:
            if isinstance(node, _FUNCTIONS):
                self._add_header(module, node, [*tests, node.args])
                names = [node.name, *([of] if of and node.name in _CONSTRUCTORS else [])]
                code = self._code(module, list(node.body), _locals(node))
                for name in names:
                    self.functions[name].append(code)
            elif isinstance(node, ast.ClassDef):
                self._add_header(module, node, [*tests, *node.bases, *node.keywords])
                self._add(module, node.body, [*tests, ast.Constant(node.name)], node.name)
            elif isinstance(node, ast.Import | ast.ImportFrom):
                for it in node.names:
                    source = ast.Constant(repr((getattr(node, "module", ""), it.name, it.asname)))
                    code = self._code(module, [*tests, source])
                    reads = code.reads | ({it.name} if type(node) is ast.ImportFrom else set())
                    self.statements.append(
                        code._replace(reads=reads, writes=frozenset([it.asname or it.name]))
                    )
            elif blocks := list(_blocks(node)):
                inner = {id(it) for block in blocks for it in block}
                head = [it for it in ast.iter_child_nodes(node) if id(it) not in inner]
                head = [it for it in head if not isinstance(it, ast.ExceptHandler | ast.match_case)]
                self.statements.append(self._code(module, [*tests, *head]))
                for block in blocks:
                    self._add(module, block, [*tests, *head], of)
            else:
                self.statements.append(self._code(module, [*tests, node]))

    def _add_header(
        self,
        module: str,
        node: ast.FunctionDef | ast.AsyncFunctionDef | ast.ClassDef,
        parts: list[ast.AST],
    ) -> None:
        applied = [ast.Call(it, [], []) for it in node.decorator_list]
        code = self._code(module, [*parts, *applied, ast.Constant(node.name)])
        self.statements.append(code._replace(writes=code.writes | {node.name}))

    def _code(self, module: str, parts: list[ast.AST], own: Iterable[str] = ()) -> _Code:
        reads, calls, writes = set[str | None](), set[str | None](), set[str | None]()
        hidden = set(own)

        def word(node: ast.AST) -> str | None:
            while isinstance(node, ast.Subscript):
                node = node.value
            return None if isinstance(node, ast.Name) and node.id in hidden else _last_word(node)

        nodes = [it for part in parts for it in ast.walk(part)]
        updated = [it.target for it in nodes if isinstance(it, ast.AugAssign)]
        reads.update(map(word, updated))
        # To put something in a table is not to read it.
        tables = {id(it.value) for it in nodes if isinstance(it, ast.Subscript) and _is_store(it)}
        for node in [it for it in nodes if id(it) not in tables or isinstance(it, ast.Call)]:
            if _is_store(node):
                writes.add(word(node))
            elif isinstance(node, ast.Name | ast.Attribute):
                reads.add(word(node))
            elif isinstance(node, ast.Call):
                calls.add(word(node.func))
            elif isinstance(node, ast.Constant) and isinstance(node.value, str):
                # It may name a data file.
                reads.add("/" + node.value.rpartition("/")[2])
            elif isinstance(node, ast.Expr) and isinstance(call := node.value, ast.Call):
                # A call whose result is not used is there to change something.
                receiver = word(call.func.value) if isinstance(call.func, ast.Attribute) else None
                writes.add(None if receiver in self._modules else receiver)
        words = (frozenset(filter(None, it)) for it in (reads, calls, writes))
        return _Code(module, " ".join(map(ast.dump, parts)), *words)

    def with_callees(self, code: _Code) -> list[_Code]:
        found, names = [code], set[str]()
        for caller in found:
            found += [it for name in caller.calls - names for it in self.functions.get(name, ())]
            names |= caller.calls
        return found


def _blocks(node: ast.stmt) -> Iterator[list[ast.stmt]]:
    for holder in node, *getattr(node, "handlers", ()), *getattr(node, "cases", ()):
        yield from filter(
            None, (getattr(holder, it, None) for it in ("body", "orelse", "finalbody"))
        )


def _is_store(node: ast.AST) -> bool:
    return isinstance(getattr(node, "ctx", None), ast.Store | ast.Del)


def _last_word(node: ast.AST) -> str | None:
    while isinstance(node, ast.Subscript | ast.Call):
        node = node.value if isinstance(node, ast.Subscript) else node.func
    return node.id if isinstance(node, ast.Name) else getattr(node, "attr", None)


def _locals(function: ast.AST) -> set[str]:
    nodes = list(ast.walk(function))
    names = {it.id for it in nodes if isinstance(it, ast.Name) and _is_store(it)}
    names |= {it.arg for it in nodes if isinstance(it, ast.arg)}
    return names - {name for it in nodes if isinstance(it, ast.Global) for name in it.names}


def _differing(old: list[_Code], new: list[_Code]) -> set[_Code]:
    before, after = Counter(old), Counter(new)
    return {*(before - after), *(after - before)}


def _spread(program: _Program, edited: set[_Code], words: set[str]) -> tuple[set[_Code], set[str]]:
    """The statements that may do something else, and the words whose values may then differ."""
    runs = {it: program.with_callees(it) for it in program.statements}
    found, words = set[_Code](), set(words)
    while more := {
        statement
        for statement, codes in runs.items()
        if statement not in found and any(it in edited or it.reads & words for it in codes)
    }:
        found |= more
        # The script's own variables reach no module's import.
        words |= {w for it in more if it.module != MAIN for code in runs[it] for w in code.writes}
    return found, words


def _parse(module: str, old: bytes, new: bytes) -> tuple[ast.Module, ast.Module] | None:
    """`None` for a broken file of a package, which nothing can have imported."""
    try:
        after = ast.parse(new, module)
    except SyntaxError as error:
        if old == new:
            return None
        raise ValueError(f"SyntaxError in line {error.lineno} of {module}: {error.msg}") from None
    try:
        return after if old == new else ast.parse(old, module), after
    except SyntaxError:
        return ast.parse(""), after


def reach(texts: dict[str, tuple[bytes, bytes]], data_files: list[str]) -> Reach:
    parsed = {name: trees for name, it in texts.items() if (trees := _parse(name, *it))}
    old, new = (_Program({name: it[side] for name, it in parsed.items()}) for side in (0, 1))
    before, after = ([it for all in p.functions.values() for it in all] for p in (old, new))
    functions = _differing(before, after)
    edited = functions | _differing(old.statements, new.statements)
    files = {"/" + it.rpartition("/")[2] for it in data_files}
    modules, written, reads = set[str](), set[str](), list[set[str]]()
    for program in old, new:
        statements, words = _spread(program, edited, files)
        imported = [it for it in statements if it.module != MAIN]
        modules |= {it.module for it in imported}
        written |= words
        codes = [it for each in imported for it in program.with_callees(each) if it in edited]
        reads.append({word for it in codes for word in it.reads})
    read, first_read = reads[0] | reads[1], reads[1] - reads[0]
    stale = _stale(old, functions, written)
    if names := sorted(read & _OF_THE_PROCESS):
        raise ValueError(
            f"the fix changes code that uses {names[0]} during an import, and the client's command "
            "line is not kept. Run the fixed program itself instead"
        )
    known = {word for it in functions.intersection(before) for word in it.reads}
    newly_read = {word for it in functions.intersection(after) for word in it.reads} - known
    unsure = newly_read & (_spread(new, set(), _OF_THE_PROCESS)[1] | old.assigned)
    return Reach(modules, written, read, first_read, stale, old.assigned, unsure, newly_read)


def _stale(old: _Program, edited: set[_Code], written: set[str]) -> set[str]:
    """What the client may have computed with the old code, outside the imports of its modules."""
    stale = set[str]()
    for name, codes in old.functions.items():
        for code in codes:
            is_affected = any(it in edited or it.reads & written for it in old.with_callees(code))
            # The script's own has most likely read a module's value only to launch the job.
            if is_affected and (code.module != MAIN or code in edited):
                stale |= code.writes if name not in _CONSTRUCTORS else set()
    own = [it for it in old.statements if it.module == MAIN]
    derived = set[str]()
    while more := {
        word
        for statement in own
        if any(it in edited or it.reads & (written | derived) for it in old.with_callees(statement))
        for word in statement.writes - derived
    }:
        derived |= more
    return stale | derived

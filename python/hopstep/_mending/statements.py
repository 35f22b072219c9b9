"""A module's text as a list of statements, each with the variables that it mentions and writes.

A module's global and an attribute are both `.name`, whoever has them. Other variables have their
scope in front, as in `__main__:job`.
"""

import ast
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

MAIN = "__main__"
FUNCTIONS = ast.FunctionDef, ast.AsyncFunctionDef
_CONSTRUCTORS = {"__init__", "__new__", "__post_init__"}


@dataclass(eq=False)
class Scope:
    """A module, or the body of a function or of a class."""

    module: str
    name: str
    outer: "Scope | None" = None
    node: ast.FunctionDef | ast.AsyncFunctionDef | ast.ClassDef | None = None
    # The names that are its own. One that only an import binds has the variable of its source.
    bound: dict[str, str] = field(default_factory=dict)

    @property
    def is_class(self) -> bool:
        return type(self.node) is ast.ClassDef

    @property
    def function(self) -> "Scope | None":
        """The one whose call runs its statements."""
        return self.outer.function if self.outer and self.is_class else self.outer and self

    @property
    def variable(self) -> str:
        """The one that its definition binds."""
        return self.outer.stored(self.node.name) if self.outer and self.node else ""

    @property
    def key(self) -> str:
        """What leads to its body. Every class has an `__init__`, so such go by their full names."""
        return self.name if self.variable[:3] == ".__" else self.variable

    @property
    def receiver(self) -> str | None:
        """A method's first parameter."""
        if not (isinstance(self.node, FUNCTIONS) and self.outer and self.outer.is_class):
            return None
        is_static = any(last_word(it) == "staticmethod" for it in self.node.decorator_list)
        named = [*self.node.args.posonlyargs, *self.node.args.args]
        return None if is_static or not named else self.stored(named[0].arg)

    @property
    def is_constructor(self) -> bool:
        return bool(self.receiver and self.node and self.node.name in _CONSTRUCTORS)

    def stored(self, name: str) -> str:
        return f".{name}" if self.is_class else self.loaded(name)

    def loaded(self, name: str) -> str:
        scope: Scope | None = self
        while scope and (name not in scope.bound or (scope.is_class and scope is not self)):
            scope = scope.outer
        return scope.bound[name] if scope else f".{name}"


@dataclass(eq=False)
class Statement:
    """A simple one, or the head of a compound one."""

    scope: Scope
    node: ast.AST
    # Its own expressions, without any body.
    parts: list[ast.AST]
    # Those that decide whether it runs: the heads round it, and an earlier way out.
    guards: list["Statement"]
    # What must be the same in the other text.
    text: str
    # For a definition.
    inner: Scope | None = None

    def nodes(self) -> Iterator[ast.AST]:
        return (node for part in self.parts for node in ast.walk(part))


def last_word(node: ast.AST) -> str:
    while isinstance(node, ast.Call):
        node = node.func
    return node.id if isinstance(node, ast.Name) else getattr(node, "attr", "")


def word_of(variable: str) -> str:
    return variable.rpartition(":")[2].removeprefix(".")


def read(module: str, tree: ast.Module) -> list[Statement]:
    found = list[Statement]()
    _read_scope(Scope(module, module), tree.body, found, [])
    return found


def _read_scope(
    scope: Scope, body: list[ast.stmt], found: list[Statement], guards: list[Statement]
) -> None:
    _bind_names(scope, body)
    ways_out = list[Statement]()

    def read_block(block: list[ast.stmt], guards: list[Statement], place: str) -> None:
        for node in block:
            if scope.module != MAIN and isinstance(node, ast.If) and _is_for_scripts(node.test):
                read_block(node.orelse, guards, place)
                continue
            if isinstance(node, ast.Expr) and isinstance(node.value, ast.Constant):
                continue
            for one in _apart(node):
                parts = _parts(one)
                text = " ".join([place, type(one).__name__, getattr(one, "name", "")])
                text = " ".join([text, *map(ast.dump, parts)])
                found.append(head := Statement(scope, one, parts, guards + ways_out[-1:], text))
            if isinstance(node, (*FUNCTIONS, ast.ClassDef)):
                head.inner = Scope(scope.module, f"{scope.name}.{node.name}", scope, node)
                _read_scope(head.inner, node.body, found, [head] * head.inner.is_class)
                continue
            if isinstance(node, ast.Return | ast.Break | ast.Continue):
                ways_out.append(head)
            heads, first = [head], len(found)
            for at, inner in enumerate(_blocks(node)):
                read_block(inner, heads, f"{place}/{at}")
                if at == 0 and isinstance(node, ast.Try | ast.TryStar) and node.handlers:
                    heads = [head, *found[first:]]

    read_block(body, guards, "")


def _is_for_scripts(test: ast.expr) -> bool:
    return ast.unparse(test) in ("__name__ == '__main__'", "'__main__' == __name__")


def _apart(node: ast.stmt) -> Iterator[ast.stmt]:
    """An edit to one name of an import, or to one entry of a table, leaves the others alone."""
    if isinstance(node, ast.Import):
        yield from (ast.copy_location(ast.Import([it]), node) for it in node.names)
    elif isinstance(node, ast.ImportFrom):
        lines = (ast.ImportFrom(node.module, [it], node.level) for it in node.names)
        yield from (ast.copy_location(it, node) for it in lines)
    elif isinstance(node, ast.Assign | ast.AnnAssign) and isinstance(table := node.value, ast.Dict):
        target, *others = node.targets if isinstance(node, ast.Assign) else [node.target]
        keys = [it for it in table.keys if isinstance(it, ast.Constant)]
        if others or len(keys) < len(table.keys) or not isinstance(target, ast.Name):
            yield node
            return
        yield ast.copy_location(ast.Assign([target], ast.Dict([], [])), node)
        for key, value in zip(keys, table.values, strict=True):
            entry = ast.Subscript(ast.Name(target.id, ast.Load()), key, ast.Store())
            yield ast.copy_location(ast.Assign([entry], value), value)
    else:
        yield node


def _parts(node: ast.stmt) -> list[ast.AST]:
    if isinstance(node, FUNCTIONS):
        given = node.args
        names = [*given.posonlyargs, *given.args, given.vararg, *given.kwonlyargs, given.kwarg]
        signature = ast.Constant(" ".join(it.arg for it in names if it))
        return [signature, *given.defaults, *filter(None, given.kw_defaults), *node.decorator_list]
    if isinstance(node, ast.ClassDef):
        return [*node.bases, *node.keywords, *node.decorator_list]
    if isinstance(node, ast.Match):
        cases = [it for case in node.cases for it in (case.pattern, case.guard) if it]
        return [node.subject, *cases]
    if isinstance(node, ast.Try | ast.TryStar):
        return [it.type for it in node.handlers if it.type]
    if not list(_blocks(node)):
        return [node]
    inner = ast.stmt | ast.ExceptHandler
    return [it for it in ast.iter_child_nodes(node) if not isinstance(it, inner)]


def _blocks(node: ast.stmt) -> Iterator[list[ast.stmt]]:
    for holder in node, *getattr(node, "handlers", ()), *getattr(node, "cases", ()):
        blocks = (getattr(holder, it, None) for it in ("body", "orelse", "finalbody"))
        yield from (it for it in blocks if it is not None)


def _within(nodes: Iterable[ast.AST]) -> Iterator[ast.AST]:
    """Without the bodies of definitions."""
    stack = list(nodes)
    while stack:
        yield (node := stack.pop())
        if not isinstance(node, (*FUNCTIONS, ast.ClassDef)):
            stack += ast.iter_child_nodes(node)


def _bind_names(scope: Scope, body: list[ast.stmt]) -> None:
    if not scope.outer and scope.module != MAIN:
        return
    own, declared, sources = set[str](), set[str](), dict[str, set[str]]()
    if isinstance(scope.node, FUNCTIONS):
        own |= {it.arg for it in ast.walk(scope.node.args) if isinstance(it, ast.arg)}
    for node in _within(body):
        if isinstance(node, ast.Name) and not isinstance(node.ctx, ast.Load):
            own.add(node.id)
        elif isinstance(node, ast.arg):
            own.add(node.arg)
        elif isinstance(node, (*FUNCTIONS, ast.ClassDef, ast.MatchAs, ast.MatchStar)):
            own.add(node.name or "")
        elif isinstance(node, ast.Global | ast.Nonlocal):
            declared |= {*node.names}
        elif isinstance(node, ast.Import | ast.ImportFrom):
            for name, source in map(bound_by, node.names):
                sources.setdefault(name, set()).add(source)
    if not scope.outer:
        lines = [it for part in body for it in ast.walk(part) if isinstance(it, ast.Global)]
        own, declared = own.union(*(it.names for it in lines)), set()
    for name in (own | {*sources}) - declared:
        is_imported = name not in own and len(sources[name]) == 1
        variable = min(sources[name]) if is_imported else f"{scope.name}:{name}"
        scope.bound[name] = f".{name}" if scope.is_class else variable


def bound_by(alias: ast.alias) -> tuple[str, str]:
    """The name that an import binds, and the variable of what that then is."""
    first, last = alias.name.partition(".")[0], alias.name.rpartition(".")[2]
    return (alias.asname, f".{last}") if alias.asname else (first, f".{first}")

"""Where values can go in a program. The old text and the new are read as one.

Whatever a statement mentions counts for all that it writes. So a value that no chain of mentions
links to an edit is independent of it, and only such a value of the client's is kept.
"""

import ast
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from hopstep._mending.graphs import step_of
from hopstep._mending.orders import ANY_ATTRIBUTE, ANY_ITEM, ONE_MORE, UNKNOWN
from hopstep._mending.statements import FUNCTIONS, Scope, Statement, bound_by, last_word, word_of

# What may differ about a variable: its value; only the code of a function that it holds; each of
# those for the result of its call; and each as a call brings it in. For a function, `ENTRY` is
# whether it is called.
VALUE, CODE, RESULT, RESULT_CODE, ENTRY, ENTRY_CODE = "v", "c", "rv", "rc", "ev", "ec"
# A statement is not what it was, so neither are its calls.
_ITSELF = "s"
Node = tuple[str, str | Statement]

# The step of an assignment to a closure's variable, or to one of the script's globals.
_ITS_VALUE = ".cell_contents"
# All of a call's arguments, as `*args` and `**kwargs` may get them.
_ANY_WAY = "**"
_CHANGES = {
    *("add", "append", "appendleft", "clear", "discard", "extend", "extendleft", "insert", "pop"),
    *("popitem", "popleft", "put", "put_nowait", "remove", "reverse", "rotate", "set", "sort"),
    *("setdefault", "update", "move_to_end", "subtract", "__setitem__", "__delitem__"),
    *("difference_update", "intersection_update", "symmetric_difference_update"),
}
# These give what their receiver or their argument holds, and no copy.
_VIEWS = {"get", "setdefault", "pop", "values", "items"}
_BUILTIN_VIEWS = {"getattr", "enumerate", "zip", "next", "iter", "list", "sorted", "reversed"}
_READERS = {"get", "getattr", "hasattr", "print"}
# These modules have functions that change their first argument.
_IN_PLACE = {"heapq", "bisect", "random", "operator", "numpy"}
_SETTERS = {
    "filterwarnings",
    "simplefilter",
    "field_size_limit",
    "add_type",
    "load_dotenv",
    "chdir",
}
# These keep a function, and do not call it.
_WRAPPERS = {".partial", ".update_wrapper", ".options"}


class Store(NamedTuple):
    statement: Statement
    # The variables of the object that it writes in, and of those on the way to that.
    owners: set[str]
    through: set[str]
    step: str
    # The one whose object it is, if any.
    library: str = ""


class _Call(NamedTuple):
    statement: Statement
    callees: set[str]
    # What decides whether it is made, and what each argument depends on: by its position, its
    # name, or `*` for any.
    causes: set[Node]
    arguments: dict[int | str, tuple[set[Node], set[Node]]]


class Flows:
    def __init__(self, statements: list[Statement], modules: Iterable[str]) -> None:
        self.stores: list[Store] = []
        self.mentions = defaultdict[Statement, set[str]](set)
        # Of those, the ones that it does more with than call.
        self.handed = defaultdict[Statement, set[str]](set)
        # The variables that it only writes in.
        self.addressed = defaultdict[Statement, set[str]](set)
        self._edges = defaultdict[Node, set[Node]](set)
        # What each variable may be another name for, or be a part of.
        self._holds = defaultdict[str, set[str]](set)
        self._aliases: dict[str, set[str]] = {}
        self._calls: list[_Call] = []
        self._results: dict[ast.Call, tuple[set[Node], set[Node]]] = {}
        # By variable: the functions that a call of it runs.
        self._functions = defaultdict[str, list[Scope]](list)
        self._heads_of = defaultdict[str, list[Statement]](list)
        for it in statements:
            self._heads_of[it.inner.name if it.inner else ""].append(it)
        self.defined = {it.inner.variable for it in statements if it.inner}
        # To read one is to store it.
        self._cached = {it.inner.variable for it in statements if it.inner and _is_cached(it)}
        imports = [it.node for it in statements if isinstance(it.node, ast.Import | ast.ImportFrom)]
        own = {f".{part}" for it in modules for part in it.split(".")}
        plain = [it.names[0] for it in imports if isinstance(it, ast.Import)]
        libraries = {bound_by(it)[1] for it in plain} - own
        renamed = [bound_by(it.names[0]) for it in imports]
        modules_ = own | libraries
        modules_ |= {f".{name}" for name, source in renamed if source in modules_}
        names = ((it, node) for it in statements for node in it.nodes() if type(node) is ast.Name)
        assigned = {it.scope.stored(node.id) for it, node in names if type(node.ctx) is ast.Store}
        # `rates.VAT` does not depend on all of `rates`, unless that name may be an object's too.
        sources = dict(renamed)
        assigned |= {f".{name}" for name, source in renamed if sources[name] != source}
        self.modules = modules_ - assigned - self.defined
        self._libraries = {
            variable: _package(it)
            for it, (name, source) in zip(imports, renamed, strict=True)
            for variable in {f".{name}", source} - assigned - self.defined - own
            if _package(it) and f".{_package(it)}" not in own
        }
        for statement in statements:
            self._add(statement)
        for store in self.stores:
            self._link_store(store)
        # A `getattr` that computes its name can give any function that no text names.
        unnamed = self.defined.difference(*self.mentions.values())
        for statement in [it for it in statements if any(map(_is_lookup, it.nodes()))]:
            self._link([(RESULT, it) for it in unnamed if it[-2:] != "__"], (VALUE, statement))

    def may_set_by_name(self, call: ast.Call) -> bool:
        word = last_word(call.func)
        return f".{word}" not in self.defined and word not in _READERS

    def link_calls(self, made: set[Statement]) -> None:
        """Those of these statements. One in a task sets off nothing that the client has."""
        for call in [it for it in self._calls if it.statement in made]:
            for name in self.aliases(call.callees):
                for function in self._functions.get(name, ()):
                    self._link(call.causes, (ENTRY, function.name))
                    for parameter, ways in _parameters(function):
                        for values, codes in filter(None, map(call.arguments.get, ways)):
                            self._link(values, (ENTRY, parameter))
                            self._link(codes, (ENTRY_CODE, parameter))

    def spread(self, sources: Iterable[Statement]) -> set[Node]:
        """All that may depend on these. An argument affects only the result of its own call."""
        stack: list[tuple[Node, bool]]
        stack = [((kind, it), False) for it in sources for kind in (VALUE, _ITSELF)]
        seen = set(stack)
        while stack:
            node, is_in_call = stack.pop()
            for after in self._edges.get(node, ()):
                kind, what = after
                if is_in_call and kind in (RESULT, RESULT_CODE):
                    continue
                is_shared = isinstance(what, str) and is_global(what)
                state = after, kind in (ENTRY, ENTRY_CODE) or (is_in_call and not is_shared)
                if state not in seen:
                    seen.add(state)
                    stack.append(state)
        return {node for node, _ in seen}

    def aliases(self, variables: Iterable[str]) -> set[str]:
        found = set[str]()
        for variable in variables:
            if variable not in self._aliases:
                self._aliases[variable], stack = {variable}, [variable]
                while stack:
                    stack += (more := self._holds.get(stack.pop(), set()) - self._aliases[variable])
                    self._aliases[variable] |= more
            found |= self._aliases[variable]
        return found

    def owners(self, store: Store, with_holders: bool = False) -> set[str]:
        if store.step == _ITS_VALUE or store.statement.scope.is_class:
            return {*store.owners}
        return self.aliases(store.owners | (store.through if with_holders else set()))

    def _link(self, sources: Iterable[Node], *targets: Node) -> None:
        for source in sources:
            self._edges[source].update(targets)

    def _pass(self, statement: Statement, variable: str, kinds: tuple[str, str]) -> None:
        for ours, theirs in zip((VALUE, CODE), kinds, strict=True):
            self._edges[ours, statement].add((theirs, variable))

    def _add(self, statement: Statement) -> None:
        scope, node = statement.scope, statement.node
        self._link([(VALUE, it) for it in statement.guards], (VALUE, statement))
        if function := scope.function:
            self._link([(ENTRY, function.name)], (VALUE, statement))
            if function.is_constructor and function.outer:
                self._link([(VALUE, statement)], (RESULT, function.outer.variable))
        if statement.inner:
            return self._add_definition(statement, statement.inner)
        if isinstance(node, ast.Import | ast.ImportFrom):
            name, source = bound_by(node.names[0])
            is_renamed = scope.stored(name) != source
            if is_renamed or (isinstance(node, ast.ImportFrom) and source not in self.modules):
                self._feed(statement, *self._mention(statement, source, False))
            if is_renamed or source not in self.modules:
                self._bind(statement, name, {source})
            return None
        for part in statement.parts:
            self._feed(statement, *self._sources(statement, part))
        for it in {node, *statement.nodes()}:
            self._add_writes(statement, it)
        return None

    def _feed(self, statement: Statement, values: set[Node], codes: set[Node]) -> None:
        self._link(values, (VALUE, statement))
        self._link(codes, (CODE, statement))

    def _add_definition(self, statement: Statement, inner: Scope) -> None:
        node, name = inner.node, inner.variable
        assert node
        for part in statement.parts:
            if part not in node.decorator_list:
                self._feed(statement, *self._sources(statement, part))
                continue
            given = [*part.args, *part.keywords] if isinstance(part, ast.Call) else []
            for it in given:
                self._feed(statement, *self._sources(statement, it))
            # A wrapper gets its new code, so only a call's result depends on that.
            self._link(set.union(*self._sources(statement, part)), (RESULT, name))
            decorator = part.func if isinstance(part, ast.Call) else part
            function: tuple[set[Node], set[Node]]
            function = {(VALUE, statement)}, {(RESULT, name), (RESULT_CODE, name)}
            heads = self._heads(statement.scope, decorator)
            if isinstance(decorator, ast.Attribute):
                # After `@cents.register`, a call of `cents` can run it.
                for holder in self._heads(statement.scope, decorator.value) & self.defined:
                    self._link([(RESULT, name)], (RESULT, holder))
            heads |= {f"{it}()" for it in heads}
            self._calls.append(
                _Call(
                    statement, heads, {(VALUE, statement)}, dict.fromkeys(("*", _ANY_WAY), function)
                )
            )
        self._bind(statement, node.name, set())
        self._link([(CODE, statement)], (RESULT, name))
        if isinstance(node, ast.ClassDef):
            self._holds[name] |= (
                bases := {it for base in node.bases for it in self._heads(inner, base)}
            )
            self._link([(RESULT, it) for it in bases], (RESULT, name))
            return
        owner = statement.scope.variable
        self._link([(VALUE, statement)], (ENTRY, inner.name))
        if inner.is_constructor:
            self._link([(VALUE, statement)], (RESULT, owner))
        elif inner.key != name and inner.receiver:
            # No text names it where it is called.
            self._link([(VALUE, statement), (RESULT, f"{inner.name}()")], (CODE, owner))
            self._functions[f"{owner}()"].append(inner)
        if inner.receiver and any(last_word(it).endswith("property") for it in node.decorator_list):
            self._link([(RESULT, name)], (VALUE, name))
        called = owner if inner.is_constructor else name
        self._functions[called].append(inner)
        for parameter, ways in _parameters(inner):
            self._holds[parameter] |= {f"{called}({it})" for it in ways}
            self._link([(ENTRY, parameter)], (VALUE, parameter))
            self._link([(ENTRY_CODE, parameter)], (CODE, parameter))

    def _mention(
        self, statement: Statement, name: str, is_handed: bool
    ) -> tuple[set[Node], set[Node]]:
        self.mentions[statement].add(name)
        self.handed[statement].update([name] * is_handed)
        scope = statement.scope
        # A closure keeps the variables of the function that made it.
        while (
            not is_global(name)
            and name[0] != "?"
            and scope.outer
            and not name.startswith(f"{scope.name}:")
        ):
            self._link([(VALUE, name)], *((VALUE, it) for it in self._heads_of[scope.name]))
            scope = scope.outer
        return {(VALUE, name)}, {(CODE, name), (RESULT, name), (RESULT_CODE, name)}

    def _sources(
        self, statement: Statement, node: ast.AST, is_called: bool = False
    ) -> tuple[set[Node], set[Node]]:
        """What its value depends on, and what the code of a function in it does."""
        values, codes, stack = set[Node](), set[Node](), [node]
        while stack:
            it, found = stack.pop(), None
            if isinstance(it, ast.Call):
                found = self._results[it] = self._results.get(it) or self._call(statement, it)
            elif isinstance(it, ast.Lambda):
                inside = set.union(*self._sources(statement, it.body))
                found = {each for each in inside if _is_local_value(each)}, inside
                stack.append(it.args)
            elif isinstance(it, ast.AugAssign) and isinstance(it.target, ast.Name | ast.Attribute):
                found = self._mention(statement, self._variable(statement.scope, it.target), False)
                stack += it.target, it.value
            elif isinstance(it, ast.AnnAssign):
                stack += filter(None, (it.target, it.value))
            elif isinstance(getattr(it, "ctx", None), ast.Store | ast.Del):
                stack += self._in_address(statement, it)
            elif isinstance(it, ast.Name | ast.Attribute):
                name = self._variable(statement.scope, it)
                found = self._mention(statement, name, not (is_called and it is node))
                if isinstance(it, ast.Attribute) and not self._is_module(statement.scope, it.value):
                    stack.append(it.value)
            else:
                stack += ast.iter_child_nodes(it)
            if found:
                values, codes = values | found[0], codes | found[1]
        return values, codes

    def _in_address(self, statement: Statement, node: ast.AST) -> Iterator[ast.AST]:
        """To write in an object is not to read it, but keys are read."""
        while isinstance(node, ast.Attribute | ast.Subscript):
            yield from [node.slice] if isinstance(node, ast.Subscript) else []
            node = node.value
        if not isinstance(node, ast.Name):
            yield from [node] if isinstance(node, ast.Call) else ast.iter_child_nodes(node)

    def _call(self, statement: Statement, call: ast.Call) -> tuple[set[Node], set[Node]]:
        scope, callee = statement.scope, call.func
        given = [self._sources(statement, it) for it in (*call.args, *call.keywords)]
        values, codes = (set[Node]().union(*(it[side] for it in given)) for side in (0, 1))
        name = self._variable(scope, callee) if isinstance(callee, ast.Name | ast.Attribute) else ""
        causes: set[Node] = {(_ITSELF, statement), *((VALUE, it) for it in statement.guards)}
        causes.update([(ENTRY, scope.function.name)] if scope.function else ())
        arguments = dict[int | str, tuple[set[Node], set[Node]]]()
        callees, is_shifted = self._heads(scope, callee), name == ".__init__"
        if is_shifted and isinstance(callee, ast.Attribute) and scope.outer:
            callees, name = self._heads(scope, callee.value) or {scope.outer.variable}, ""
        for (way, it), sources in zip(_ways(call, is_shifted), given, strict=True):
            earlier = arguments.get(way, (set(), set()))
            arguments[way] = earlier[0] | sources[0], earlier[1] | sources[1]
            for slot in [f"{each}({at})" for each in callees for at in (way, _ANY_WAY)]:
                self._holds[slot] |= self._heads(scope, it)
        arguments[_ANY_WAY] = values, codes
        if isinstance(callee, ast.Attribute) and not self._is_module(scope, callee.value):
            self._holds[f"{name}(-1)"] |= (receivers := self._heads(scope, callee.value))
            arguments[-1] = {(VALUE, it) for it in receivers}, set()
        self._calls.append(_Call(statement, callees, causes, arguments))
        if name not in self.defined and not is_shifted:
            handed = set[str]().union(*(self._heads(scope, it) for _, it in _ways(call, False)))
            anyhow = values, set[Node]()
            self._calls.append(_Call(statement, handed, causes, {"*": anyhow, _ANY_WAY: anyhow}))
        if isinstance(callee, ast.Attribute) and callee.attr in _CHANGES - _VIEWS:
            for it in self._in_address(statement, callee.value):
                values |= set.union(*self._sources(statement, it))
            if name not in self.defined and isinstance(statement.node, ast.Expr):
                return values, codes
        called = set.union(*self._sources(statement, callee, True))
        if is_shifted:
            called = {(RESULT, it) for it in callees}
        if name in _WRAPPERS or (name == ".remote" and self._library_of(scope, callee)):
            functions = {it for it in called if it[0] != VALUE}
            return values | called - functions, codes | functions
        if name not in self.defined:
            # A library may call what it is given.
            return values | codes | called, set()
        return values | called - {(RESULT_CODE, name)}, codes | {(RESULT_CODE, name)}

    def _variable(self, scope: Scope, node: ast.Name | ast.Attribute) -> str:
        if isinstance(node, ast.Name):
            return scope.loaded(node.id)
        is_namesake = f".{node.attr}" in self.defined and self._library_of(scope, node)
        return (
            f"?:{node.attr}"
            if is_namesake and self._is_module(scope, node.value)
            else f".{node.attr}"
        )

    def variables_in(self, scope: Scope, part: ast.AST) -> set[str]:
        nodes = [it for it in ast.walk(part) if isinstance(it, ast.Name | ast.Attribute)]
        return {self._variable(scope, it) for it in nodes}

    def _is_module(self, scope: Scope, node: ast.AST) -> bool:
        if isinstance(node, ast.Attribute):
            return f".{node.attr}" in self.modules and self._is_module(scope, node.value)
        return isinstance(node, ast.Name) and scope.loaded(node.id) in self.modules

    def _heads(self, scope: Scope, node: ast.AST | None, is_unpacked: bool = False) -> set[str]:
        """The variables of what its value may be, or be an item of."""
        inner: list[ast.AST] = []
        if isinstance(node, ast.Attribute) and node.attr == "__dict__":
            inner = [node.value]
        elif isinstance(node, ast.Name | ast.Attribute):
            return {self._variable(scope, node)}
        elif isinstance(node, ast.Subscript | ast.Starred | ast.Await | ast.NamedExpr):
            inner = [node.value]
        elif isinstance(node, ast.IfExp | ast.BoolOp):
            inner = [node.body, node.orelse] if isinstance(node, ast.IfExp) else [*node.values]
        elif isinstance(node, ast.Tuple | ast.List) and is_unpacked:
            inner = [*node.elts]
        elif isinstance(node, ast.Call):
            word = last_word(node.func)
            if word in ("globals", "vars") and not node.args:
                return {"." + scope.module.rpartition(".")[2]}
            if isinstance(node.func, ast.Attribute):
                inner = [node.func.value] * (word in _VIEWS)
            elif word in _BUILTIN_VIEWS or word == "vars":
                inner = [*node.args]
            results = {f"{it}()" for it in self._heads(scope, node.func) & self.defined}
            return results.union(*(self._heads(scope, it) for it in inner))
        return set[str]().union(*(self._heads(scope, it, is_unpacked) for it in inner))

    def _bind(self, statement: Statement, name: str, heads: set[str]) -> None:
        scope = statement.scope
        variable, home = scope.stored(name), "." + scope.module.rpartition(".")[2]
        self._holds[variable] |= heads - {variable}
        self._pass(statement, variable, (VALUE, CODE))
        if scope.is_class:
            if not statement.inner:
                self._pass(statement, scope.variable, (VALUE, CODE))
            self.stores.append(Store(statement, {scope.variable}, set(), f".{name}"))
        elif variable.startswith("."):
            # For one who takes the module as a whole, as `getattr` does.
            self._link([(VALUE, statement), (CODE, statement), (RESULT, variable)], (CODE, home))
            self.stores.append(Store(statement, {home}, set(), f".{name}"))
        elif is_global(variable) or name not in scope.bound:
            self.stores.append(Store(statement, {variable}, set(), _ITS_VALUE))

    def _add_writes(self, statement: Statement, node: ast.AST) -> None:
        scope = statement.scope
        if isinstance(node, ast.Name) and not isinstance(node.ctx, ast.Load):
            self._bind(statement, node.id, set())
        elif isinstance(node, ast.MatchAs | ast.MatchStar) and node.name:
            self._bind(statement, node.name, set())
        elif isinstance(node, ast.Attribute) and not isinstance(node.ctx, ast.Load):
            self._store(statement, node.value, f".{node.attr}")
        elif isinstance(node, ast.Attribute) and f".{node.attr}" in self._cached:
            self._store(statement, node.value, UNKNOWN)
        elif isinstance(node, ast.Subscript) and not isinstance(node.ctx, ast.Load):
            self._store(statement, node.value, _item(node.slice))
        elif isinstance(node, ast.Return | ast.Yield | ast.YieldFrom) and scope.function:
            function = scope.function
            for name in function.variable, f"{function.name}()":
                self._pass(statement, name, (RESULT, RESULT_CODE))
            self._holds[f"{function.variable}()"] |= self._heads(scope, node.value)
        elif isinstance(node, ast.Raise | ast.Assert) and scope.function:
            self._link([(VALUE, statement)], (RESULT, scope.function.variable))
        elif isinstance(node, ast.Call):
            self._add_changes(statement, node)
        elif isinstance(node, ast.AugAssign):
            self._store(statement, node.target, UNKNOWN)
        for target, value, is_unpacked in _assignments(node):
            heads = self._heads(scope, value, is_unpacked or isinstance(target, ast.Tuple))
            for it in self._heads(scope, target, True) if heads else ():
                self._holds[it] |= set() if isinstance(target, ast.Subscript) else heads - {it}

    def _add_changes(self, statement: Statement, call: ast.Call) -> None:
        word, first = last_word(call.func), next(iter(call.args), None)
        if word in ("setattr", "delattr", "__setattr__") and first and len(call.args) > 1:
            name = getattr(call.args[1], "value", None)
            self._store(statement, first, f".{name}" if type(name) is str else ANY_ATTRIBUTE)
        elif self._is_setter(statement.scope, call) and _is_for_effect(statement.node, call):
            library = self._library_of(statement.scope, call)
            self.stores.append(Store(statement, set(), set(), ANY_ATTRIBUTE, library))
        elif not isinstance(call.func, ast.Attribute):
            pass
        elif word == "setLevel":
            # Levels travel with the process's settings, whichever module has the logger.
            self.stores.append(Store(statement, set(), set(), ANY_ATTRIBUTE, "logging"))
        elif word in _CHANGES and not self._is_module(statement.scope, call.func.value):
            for step in _changed_by(word, call):
                self._store(statement, call.func.value, step)
        elif f".{word}" not in self.defined and _is_for_effect(statement.node, call):
            is_module = self._is_module(statement.scope, call.func.value)
            if not is_module or self._library_of(statement.scope, call) in _IN_PLACE:
                self._store(statement, first if is_module else call.func.value, UNKNOWN)

    def _is_setter(self, scope: Scope, call: ast.Call) -> bool:
        """Whether it is a library's function that makes a setting of the process."""
        word, holder = last_word(call.func), getattr(call.func, "value", None)
        is_function = not holder or self._is_module(scope, holder)
        is_setter = word.startswith("set") or word in _SETTERS
        return is_function and is_setter and bool(self._library_of(scope, call))

    def _store(self, statement: Statement, owner: ast.AST | None, step: str) -> None:
        scope, through = statement.scope, set[str]()
        if owner is None:
            return
        if step[0] == "[" and last_word(owner) in ("vars", "globals", "__dict__"):
            step = ANY_ATTRIBUTE if step == ANY_ITEM else "." + step[1:-1].strip("'")
        node = owner
        while isinstance(node, ast.Attribute | ast.Subscript):
            through |= self._heads(scope, node := node.value)
        owners, library = self._heads(scope, owner), self._library_of(scope, owner)
        self.stores.append(Store(statement, owners, through, step, library))
        # Its class may have a `__setitem__`, or a property.
        self.addressed[statement] |= owners | ({step} & self.defined)
        if step in self.defined:
            self._holds[f"{step}(-1)"] |= owners
        given: tuple[set[Node], set[Node]] = {(VALUE, statement)}, {(CODE, statement)}
        self._calls.append(_Call(statement, owners, set(), {"*": given}))

    def _library_of(self, scope: Scope, node: ast.AST) -> str:
        while isinstance(node, ast.Attribute | ast.Subscript | ast.Call):
            node = node.func if isinstance(node, ast.Call) else node.value
        return self._libraries.get(scope.loaded(node.id), "") if isinstance(node, ast.Name) else ""

    def is_fresh(self, store: Store) -> bool:
        """Whether it is a constructor's, in the object that is being made."""
        function = store.statement.scope.function
        return bool(function and function.is_constructor and store.owners == {function.receiver})

    def _link_store(self, store: Store) -> None:
        statement, scope = store.statement, store.statement.scope
        if self.is_fresh(store):
            return self._pass(statement, min(store.owners), (VALUE, CODE))
        if store.step[0] == "." and store.step not in (ANY_ATTRIBUTE, _ITS_VALUE):
            self._pass(statement, store.step, (VALUE, CODE))
        is_binding = store.owners in ({scope.variable}, {"." + scope.module.rpartition(".")[2]})
        if not is_binding or store.step[0] != ".":
            for it in self.owners(store, True) - self.modules - self.defined:
                self._pass(statement, it, (VALUE, CODE))
        return None


def is_global(variable: str) -> bool:
    return (variable[:1] == "." or variable.startswith("__main__:")) and variable[-1] != ")"


def _parameters(function: Scope) -> Iterator[tuple[str, list[int | str]]]:
    """Each with the ways in which a call can give it. A method's receiver is at -1."""
    assert isinstance(function.node, FUNCTIONS)
    given, first = function.node.args, -bool(function.receiver)
    for at, it in enumerate([*given.posonlyargs, *given.args, *given.kwonlyargs], first):
        yield function.stored(it.arg), [at] if at < 0 else [at, it.arg, "*"]
    for it in filter(None, (given.vararg, given.kwarg)):
        yield function.stored(it.arg), [_ANY_WAY]


def _ways(call: ast.Call, is_shifted: bool) -> Iterator[tuple[int | str, ast.AST]]:
    for at, it in enumerate(call.args):
        is_shifted |= isinstance(it, ast.Starred)
        yield "*" if is_shifted else at, it
    yield from ((it.arg or "*", it.value) for it in call.keywords)


def _is_lookup(node: ast.AST) -> bool:
    if not isinstance(node, ast.Call) or last_word(node.func) != "getattr":
        return False
    return not any(isinstance(it, ast.Constant) for it in node.args[1:2])


def _is_cached(definition: Statement) -> bool:
    return "cached_property" in map(last_word, definition.parts)


def _is_local_value(node: Node) -> bool:
    return node[0] == VALUE and isinstance(node[1], str) and not is_global(node[1])


def _package(line: ast.Import | ast.ImportFrom) -> str:
    """Empty for a relative import."""
    if isinstance(line, ast.ImportFrom):
        return "" if line.level else (line.module or "").partition(".")[0]
    return line.names[0].name.partition(".")[0]


def words_of(variables: Iterable[str]) -> frozenset[str]:
    return frozenset(word_of(it) for it in variables if is_global(it))


def _item(key: ast.AST | None) -> str:
    is_known = isinstance(key, ast.Constant) and type(key.value) is str
    return step_of(getattr(key, "value", None)) if is_known else ANY_ITEM


def _changed_by(method: str, call: ast.Call) -> list[str]:
    if method in ("setdefault", "pop", "add", "discard", "remove") and call.args:
        return [_item(call.args[0])]
    if method != "update":
        return [ONE_MORE if method.startswith(("append", "extend", "insert", "put")) else ANY_ITEM]
    keys = [key for it in call.args for key in (it.keys if isinstance(it, ast.Dict) else [None])]
    return [*map(_item, keys), *(step_of(it.arg) if it.arg else ANY_ITEM for it in call.keywords)]


def _is_for_effect(statement: ast.AST, call: ast.Call) -> bool:
    value = statement.value if isinstance(statement, ast.Expr) else None
    return call is (value.value if isinstance(value, ast.Await) else value)


def _assignments(node: ast.AST) -> Iterator[tuple[ast.AST, ast.AST | None, bool]]:
    """Each has a target, a value, and whether the target gets that value's items."""
    if isinstance(node, ast.Assign):
        yield from ((it, node.value, False) for it in node.targets)
    elif isinstance(node, ast.AnnAssign | ast.NamedExpr):
        yield node.target, node.value, False
    elif isinstance(node, ast.comprehension | ast.For | ast.AsyncFor):
        yield node.target, node.iter, True
    elif isinstance(node, ast.withitem) and node.optional_vars:
        yield node.optional_vars, node.context_expr, False

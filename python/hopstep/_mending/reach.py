"""What an edit may affect, from the two texts and from what a probe saw the old imports do."""

import ast
import difflib
import importlib.util
import sys
from collections import defaultdict
from collections.abc import Iterable

from hopstep._mending import statements
from hopstep._mending.flows import VALUE, Flows, Node, Store, words_of
from hopstep._mending.orders import (
    ANY_ITEM,
    CLIENT,
    IMPORT,
    MAYBE,
    UNKNOWN,
    Inputs,
    Needs,
    Reach,
    Write,
    plain,
)
from hopstep._mending.statements import (
    FUNCTIONS,
    MAIN,
    Scope,
    Statement,
    bound_by,
    last_word,
    word_of,
)

# A worker's import has another command line.
_COMMAND_LINE = {".argv", ".parse_args", ".parse_known_args"}
ADVICE = "Run the fixed program itself instead"
_ANY_MODULE = {".import_module", ".__import__"}


class Program:
    """`texts` have each module's path, its old text and its new one."""

    def __init__(self, texts: dict[str, tuple[str, bytes, bytes]], data_files: list[str]) -> None:
        self._texts, self._old, self._new, self._edited = texts, *(set[Statement]() for _ in "123")
        for module, (_, old, new) in texts.items():
            self._add(module, old, new)
        self._all = list(self._old | self._new)
        self._bodies = defaultdict[str, list[Statement]](list)
        for it in self._all:
            self._bodies[it.scope.function.key if it.scope.function else ""].append(it)
        self._flows = flows = Flows(self._all, texts)
        self._edited |= self._naming({it.rpartition("/")[2] for it in data_files})
        self._methods = defaultdict[str, set[str]](set)
        # Those that a call of the class, an operator or a library's base may run.
        for method in [it.inner for it in self._all if it.inner and it.scope.is_class]:
            assert method.outer
            if method.variable[:3] == ".__" or _has_bases(method.outer):
                self._methods[method.outer.variable].add(method.key)
                if method.variable[:3] == ".__" and not method.is_constructor:
                    self._methods[f"{method.outer.variable}()"].add(method.key)
        functions = (it.scope.function for it in self._edited if not _is_remote(it))
        self._edited_functions, self._near = {it.key for it in functions if it}, dict[str, bool]()
        self._callees: dict[str, set[str]] = {}
        self._remote = {it for it in self._all if _is_remote(it)}
        flows.link_calls(set[Statement]().union(*self._runners({*texts}).values()))
        self._affected = flows.spread(self._edited)

    def _runners(self, modules: set[str]) -> dict[str, set[Statement]]:
        """The statements that each may have run."""
        flows, present = (
            self._flows,
            {it for it in self._all if it.scope.module in {*modules, MAIN}},
        )
        script = [it for it in self._bodies[""] if it.scope.module == MAIN]
        imported = self._run_by(present.intersection(self._bodies[""]).difference(script))
        # What an import hands to a library, such as a request's handler, runs in the client.
        decorated = [
            it for it in present if isinstance(it.node, FUNCTIONS) and it.node.decorator_list
        ]
        handed = {it.inner.variable for it in decorated if it.inner and not it.scope.outer}
        makers = {f".{last_word(it)}" for it in _decorators(decorated) if isinstance(it, ast.Call)}
        for it in imported:
            is_decorator = isinstance(it.node, ast.Return) and it.scope.variable in makers
            handed |= set() if is_decorator or _is_declaration(it) else flows.handed[it]
        client = self._run_by([*script, *(it for name in handed for it in self._body(name))])
        unnamed = self._bodies.keys() - self._mentioned(present) - {""}
        bodies = (it for name in unnamed if name[-2:] != "__" for it in self._body(name))
        maybe = self._run_by(present.intersection(bodies))
        return {IMPORT: imported, CLIENT: client if script else client | maybe, MAYBE: maybe}

    def _add(self, module: str, old: bytes, new: bytes) -> None:
        try:
            after = statements.read(module, ast.parse(new, module))
        except SyntaxError as error:
            # A broken file of a package, which nothing can have imported.
            if old == new:
                return
            raise ValueError(
                f"SyntaxError in line {error.lineno} of {module}: {error.msg}"
            ) from None
        try:
            before = after if old == new else statements.read(module, ast.parse(old, module))
        except SyntaxError:
            before = []
        self._old.update(before)
        self._new.update(after)
        scopes = defaultdict[str, tuple[list[Statement], ...]](lambda: ([], []))
        for side, found in enumerate((before, after) if old != new else ()):
            for it in found:
                scopes[it.scope.name][side].append(it)
        for olds, news in scopes.values():
            matcher = difflib.SequenceMatcher(None, _texts_of(olds), _texts_of(news), False)
            for change, *ends in matcher.get_opcodes():
                moved = olds[ends[0] : ends[1]] + news[ends[2] : ends[3]]
                self._edited.update(moved if change != "equal" else ())
            # It makes no difference where these stand.
            same = {*_texts_of(olds)} & {*_texts_of(news)}
            self._edited -= {it for it in olds + news if it.text in same and _is_declaration(it)}

    def _naming(self, names: set[str]) -> set[Statement]:
        def texts(it: Statement) -> Iterable[str]:
            found = (node.value for node in it.nodes() if isinstance(node, ast.Constant))
            return (each.rpartition("/")[2] for each in found if type(each) is str)

        return {it for it in self._all if not names.isdisjoint(texts(it))} if names else set()

    def _mentioning(self, variables: set[str]) -> set[Statement]:
        return {it for it, found in self._flows.mentions.items() if found & variables}

    def _body(self, variable: str) -> list[Statement]:
        return [it for it in self._bodies.get(variable, ()) if it not in self._remote]

    def _run_by(self, first: Iterable[Statement]) -> set[Statement]:
        """These, and the statements of all the functions that they lead to, but for tasks'."""
        found = set(first)
        return found.union(*map(self._body, self._called_by(found)))

    def _called_by(self, some: Iterable[Statement]) -> set[str]:
        names = self._named_by(some)
        stack = list(names)
        while stack:
            if (name := stack.pop()) not in self._callees:
                self._callees[name] = self._named_by(self._body(name))
            stack += (more := self._callees[name] - names)
            names |= more
        return names

    def _named_by(self, some: Iterable[Statement]) -> set[str]:
        # To import a function is not to call it.
        lines = [it for it in some if not isinstance(it.node, ast.Import | ast.ImportFrom)]
        addressed = (self._flows.addressed[it] for it in lines)
        names = self._flows.aliases(self._mentioned(lines).union(*addressed))
        return names.union(*(self._methods.get(it, ()) for it in names)) & self._bodies.keys()

    def needs(self, pickles: list[bytes]) -> Needs:
        """`pickles` are the job's function and its arguments."""
        imports = defaultdict[str, set[str]](set)
        for it in self._all:
            imports[it.scope.module] |= self._imported_by(it)
        for it in self._mentioning(_ANY_MODULE):
            imports[it.scope.module] |= self._texts.keys()

        def is_named(word: str) -> bool:
            return any(word.encode() in it for it in pickles)

        named = {it for it in self._texts if is_named(it.rpartition(".")[2])}
        script = [it for it in self._all if it.scope.module == MAIN]
        parts = [(it.scope, part) for it in script if it in self._edited for part in it.parts]
        used = set[str]().union(*(self._flows.variables_in(*it) for it in parts))
        for it in script:
            if isinstance(it.node, ast.Import | ast.ImportFrom):
                name, source = bound_by(it.node.names[0])
                is_taken = name == "*" or ((VALUE, source) in self._affected and is_named(name))
                if is_taken or source in used or it in self._edited:
                    named |= self._imported_by(it)
        if any(is_named(word_of(it)) for it in _ANY_MODULE):
            named |= self._texts.keys()
        return Needs(named - {MAIN}, dict(imports), self._plugins())

    def _imported_by(self, statement: Statement) -> set[str]:
        node, module = statement.node, statement.scope.module
        if not isinstance(node, ast.Import | ast.ImportFrom):
            return set()
        name = node.names[0].name
        if isinstance(node, ast.ImportFrom):
            name = ".".join(filter(None, (node.module, name)))
            if node.level and module == MAIN:
                return {it for it in self._texts if it.rpartition(".")[2] in name.split(".")}
            is_package = self._texts[module][0].endswith("__init__.py")
            package = module if is_package else module.rpartition(".")[0]
            if node.level <= len(package.split(".")) and package:
                name = importlib.util.resolve_name("." * node.level + name, package)
        parts = name.split(".")
        return {".".join(parts[:at]) for at in range(1, len(parts) + 1)} & self._texts.keys()

    def _plugins(self) -> dict[str, set[str]]:
        """By module: where in other modules its import writes, if the edit has to do with that."""
        flows, found = self._flows, defaultdict[str, set[str]](set)
        # By module: the names that it assigns. By function, or by module: where that writes.
        own, written = defaultdict[str, set[str]](set), defaultdict[str, set[tuple[str, str]]](set)
        for store in [it for it in flows.stores if not it.statement.scope.outer]:
            module = store.statement.scope.module
            own[module].add(home := "." + module.rpartition(".")[2])
            own[module].update([store.step] if _is_binding(store, {home}) else ())
        for store in [it for it in flows.stores if it.step != UNKNOWN and not flows.is_fresh(it)]:
            scope, owners = store.statement.scope, flows.owners(store, True)
            if self._is_affected(store.statement) or any(
                map(self._is_affected, {store.step, *owners})
            ):
                runner = scope.function.key if scope.function else scope.module
                written[runner] |= {(scope.module, it) for it in owners}
        tops = defaultdict[str, list[Statement]](list)
        for it in self._bodies[""]:
            tops[it.scope.module].append(it)
        for module, top in tops.items():
            places = set().union(*(written.get(it, ()) for it in (module, *self._called_by(top))))
            found[module] |= words_of(it for at, it in places if at != module or it not in own[at])
        return {module: it for module, it in found.items() if it and module != MAIN}

    def _is_affected(self, what: Statement | str) -> bool:
        return (VALUE, what) in self._affected

    def reach(self, inputs: Inputs) -> Reach:
        flows, runners = self._flows, self._runners(inputs.modules)
        imported, client = runners[IMPORT], runners[CLIENT] | runners[MAYBE]
        self._check_settings(imported, runners[CLIENT])
        of_process = flows.spread(self._mentioning(_COMMAND_LINE) | self._naming(inputs.variables))
        outside = flows.spread(it for it in self._old if _is_at(it, inputs.lines))
        writes = [
            self._write(store, by, of_process, outside)
            for store in flows.stores
            for by, run in runners.items()
            if store.statement in run and not flows.is_fresh(store)
        ]
        affected = {it for it in imported if self._is_affected(it) and not it.scope.function}
        olds, news = (
            self._mentioned(self._run_by(affected & it) & it) for it in (self._old, self._new)
        )
        edited = {it for it in self._edited if it.scope.function}
        scopes = {it.scope.name for it in edited}
        known = self._mentioned(it for it in self._old if it.scope.name in scopes)
        newly_read = words_of(self._mentioned(edited & self._new) - known)
        unsure = _variables(of_process) | {it.step[1:] for it in writes if it.by == CLIENT}
        own = runners[CLIENT] - imported
        for store in [it for it in flows.stores if it.statement in own]:
            # The client has written in what a getter gives, which may be in that one's cache.
            if store.step != UNKNOWN and not flows.is_fresh(store):
                unsure |= words_of(it[:-2] for it in flows.owners(store, True) if it[-2:] == "()")
        made = [it.inner.name for it in client if it.inner and self._is_affected(it)]
        stale = {it.removeprefix(f"{MAIN}.") for it in made if it.startswith(f"{MAIN}.")}
        touched = set[str]()
        for store in flows.stores:
            if store.statement in client and self._is_affected(store.statement):
                owners = [] if flows.is_fresh(store) else flows.owners(store, True)
                names = {word_of(it) for it in owners if it.startswith(f"{MAIN}:")}
                (touched if store.step == UNKNOWN else stale).update(names)
        return Reach(
            writes,
            _variables(self._affected),
            words_of(olds | news),
            words_of(news - olds),
            stale,
            touched,
            newly_read & unsure,
            newly_read,
            *self._words(own),
        )

    def _words(self, client: set[Statement]) -> tuple[dict[str, str], dict[str, str]]:
        given, spelled = dict[str, str](), dict[str, str]()
        for statement in client:
            for node in statement.nodes():
                words = []
                if isinstance(node, ast.Call) and self._flows.may_set_by_name(node):
                    words = _strings(node.args)
                    given |= dict.fromkeys(map(plain, words), self._line(statement))
                    words += [it.arg for it in node.keywords if it.arg]
                    words += _strings(k for it in node.args for k in getattr(it, "keys", ()))
                elif isinstance(node, ast.Attribute) and isinstance(node.ctx, ast.Store):
                    words = [] if _is_in_constructor(statement) else [node.attr]
                elif isinstance(node, ast.Subscript) and isinstance(node.ctx, ast.Store):
                    words = _strings([node.slice])
                spelled |= dict.fromkeys(map(plain, words), self._line(statement))
        return given, spelled

    def _check_settings(self, imported: set[Statement], client: set[Statement]) -> None:
        """Those of the process travel apart from the modules' values, and cannot be merged."""
        if names := _COMMAND_LINE & self._mentioned(self._edited & imported):
            raise ValueError(
                f"the fix changes code that uses {min(names)[1:]} during an import, and the "
                f"client's command line is not kept. {ADVICE}"
            )
        stores = [it for it in self._flows.stores if it.library and it.step != UNKNOWN]
        # A worker's import overwrites these, and nothing else of the client's has.
        variables = [it for it in stores if ".environ" in it.owners and it.step != ANY_ITEM]
        renewed = {it.step for it in variables if self._is_assignment(it.statement)}
        renewed -= {it.step for it in variables if it.statement in client}
        for store in [it for it in stores if it.step not in renewed and ".path" not in it.owners]:
            line = store.statement
            # What a handler puts in a framework's object, such as a session, does not travel.
            may_travel = store.library in sys.stdlib_module_names or not line.scope.function
            if self._is_affected(line) and (line in imported or (may_travel and line in client)):
                raise ValueError(
                    f"the fix changes what {self._line(line)} sets in a library or the "
                    f"environment, and the job has the client's. {ADVICE}"
                )

    def _is_assignment(self, statement: Statement) -> bool:
        is_certain = not (statement.guards or statement.scope.outer)
        return is_certain and statement in self._new and isinstance(statement.node, ast.Assign)

    def check_options(self, function: str) -> None:
        """The job keeps those that its function had."""
        olds, news = (self._options(function, it) for it in (self._old, self._new))
        read = {name for _, names in olds | news for name in names}
        if olds != news or any(map(self._is_affected, read)):
            raise ValueError(
                f"the fix changes the options of {function}, and the job keeps its own. {ADVICE}"
            )

    def _options(self, function: str, side: set[Statement]) -> set[tuple[str, frozenset[str]]]:
        found = set()
        for it in [it for it in side if _defines(it, function)]:
            calls = [node for node in it.nodes() if isinstance(node, ast.Call)]
            for option in [
                k for call in calls if last_word(call) == "remote" for k in call.keywords
            ]:
                names = self._flows.variables_in(it.scope, option)
                found.add((ast.dump(option), frozenset(names)))
        return found

    def _mentioned(self, some: Iterable[Statement]) -> set[str]:
        return set[str]().union(*(self._flows.mentions[it] for it in some))

    def _write(self, store: Store, by: str, of_process: set[Node], outside: set[Node]) -> Write:
        flows, statement = self._flows, store.statement
        owners, node = flows.owners(store), (VALUE, statement)
        # A variable that a closure shares goes by its name too.
        scope = statement.scope
        free = {word_of(it) for it in store.owners if not it.startswith(f"{scope.name}:")}
        return Write(
            words_of(owners) | free,
            words_of(flows.aliases(store.through)),
            store.step,
            by,
            self._line(statement),
            node in self._affected,
            node in of_process,
            node in outside,
            by != IMPORT and self._is_near_edit(statement),
        )

    def _is_near_edit(self, statement: Statement) -> bool:
        """In the script, which also launches the job, only the statement itself counts."""
        function, node = statement.scope.function, statement.node
        # A handler's count of its calls must not bar a fix of what it calls.
        if isinstance(node, ast.AugAssign) and isinstance(node.value, ast.Constant):
            return False
        if not function or statement.scope.module == MAIN:
            return not self._edited_functions.isdisjoint(self._called_by([statement]))
        if (key := function.key) not in self._near:
            called = {key, *self._called_by(self._body(key))}
            self._near[key] = not self._edited_functions.isdisjoint(called)
        return self._near[key]

    def _line(self, statement: Statement) -> str:
        file = self._texts[statement.scope.module][0].rpartition("/")[2]
        return f"line {getattr(statement.node, 'lineno', 0)} of {file}"


def _decorators(definitions: list[Statement]) -> list[ast.expr]:
    return [it for each in definitions for it in getattr(each.node, "decorator_list", ())]


def _strings(nodes: Iterable[ast.AST]) -> list[str]:
    return [it.value for it in nodes if isinstance(it, ast.Constant) and type(it.value) is str]


def _is_in_constructor(statement: Statement) -> bool:
    return bool(statement.scope.function and statement.scope.function.is_constructor)


def _texts_of(some: list[Statement]) -> list[str]:
    return [it.text for it in some]


def _variables(nodes: set[Node]) -> frozenset[str]:
    return words_of(it for kind, it in nodes if kind == VALUE and isinstance(it, str))


def _defines(statement: Statement, function: str) -> bool:
    """As `@remote(...)` does, or `remote(...)(function)`."""
    if isinstance(statement.node, ast.Assign):
        return function in map(last_word, statement.nodes())
    return getattr(statement.node, "name", None) == function


def _is_declaration(statement: Statement) -> bool:
    return isinstance(statement.node, (*FUNCTIONS, ast.ClassDef, ast.Import, ast.ImportFrom))


def _is_binding(store: Store, module: set[str]) -> bool:
    is_import = isinstance(store.statement.node, ast.Import | ast.ImportFrom)
    return store.owners == module and not is_import


def _has_bases(scope: Scope) -> bool:
    """A library may then call any of its methods."""
    return bool(getattr(scope.node, "bases", None))


def _is_remote(statement: Statement) -> bool:
    scope = statement.scope
    while scope.outer and scope.node:
        if any(last_word(it) == "remote" for it in scope.node.decorator_list):
            return True
        scope = scope.outer
    return False


def _is_at(statement: Statement, lines: set[tuple[str, int]]) -> bool:
    found = (getattr(it, "lineno", 0) for it in statement.nodes() if isinstance(it, ast.Call))
    return any((statement.scope.module, it) in lines for it in found)

"""Turns a function's bytecode into steps that are the same on every version of Python."""

import ast
import contextlib
import dataclasses
import dis
import functools
import inspect
from types import CodeType
from typing import Any

from hopstep import _core

# The steps that may have made a value. There are several where branches meet.
Made = tuple["Step", ...]

ADDING = {"add", "append", "appendleft", "extend", "extendleft", "insert", "put", "put_nowait"}
REMOVING = {"clear", "discard", "pop", "popitem", "popleft", "remove", "difference_update"}
MUTATORS = ADDING | REMOVING | {"update", "setdefault", "sort", "reverse", "rotate", "subtract"}
MUTATORS |= {"move_to_end", "intersection_update", "symmetric_difference_update", "__setitem__"}
# A key that is not a constant.
ANY = ...

_COMPUTING = ("BINARY", "UNARY", "COMPARE", "IS", "FORMAT", "CONVERT", "BUILD")
_ENDING = ("RETURN_VALUE", "RETURN_CONST", "RAISE_VARARGS", "RERAISE", "JUMP_FORWARD")
_PLACES = {"GLOBAL": "global", "NAME": "global", "DEREF": "cell", "CLASSDEREF": "cell"}


@dataclasses.dataclass(eq=False, slots=True)
class Step:
    """A store's inputs are its value, and then any holder and key. A deletion's value is empty."""

    verb: str
    name: Any
    inputs: tuple[Made, ...]
    offset: int
    # No branch comes before it.
    is_certain: bool
    # The offsets of the innermost branch that it is in, or else of the whole function.
    block: range
    # It is loaded only to be added to, or stored in.
    is_target: bool = False
    is_discarded: bool = False

    def formula(self, depth: int = 6) -> object:
        """Equal for two that are written alike."""
        inputs = [it.formula(depth - 1) for made in self.inputs for it in made] if depth else []
        return self.verb, repr(self.name), *inputs


_NULL: Made = (Step("null", None, (), 0, True, range(0)),)


def parameters(code: CodeType) -> tuple[str, ...]:
    starred = bool(code.co_flags & inspect.CO_VARARGS) + bool(
        code.co_flags & inspect.CO_VARKEYWORDS
    )
    return code.co_varnames[: code.co_argcount + code.co_kwonlyargcount + starred]


def nested(code: CodeType) -> list[CodeType]:
    inner = [it for it in code.co_consts if type(it) is CodeType]
    return [code, *(each for it in inner for each in nested(it))]


@functools.lru_cache(1 << 14)
def steps(code: CodeType) -> list[Step]:
    return _Reader(code).steps


@functools.lru_cache(1024)
def compiled(text: str) -> CodeType | None:
    """A module's or a cell's, to be read and never run."""
    arguments = text.removeprefix("\ufeff"), "<text>", "exec", ast.PyCF_ALLOW_TOP_LEVEL_AWAIT, True
    with contextlib.suppress(SyntaxError, RecursionError, ValueError):
        return _core.quietly(lambda: compile(*arguments))  # type: ignore[no-any-return]
    return None


def globals_read(code: CodeType) -> set[str]:
    return {it.name for each in nested(code) for it in steps(each) if it.verb == "global"}


def globals_written(code: CodeType) -> set[str]:
    every = [it for each in nested(code) for it in steps(each)]
    holders = [it.inputs[1] for it in every if it.verb == "set item"]
    holders += [it.inputs[0] for it in every if it.verb == "attribute" and it.name in MUTATORS]
    written = {it.name for made in holders for it in made if it.verb == "global"}
    return written | {it.name for it in every if it.verb == "set global"}


def _mark_target(made: Made) -> None:
    for step in made:
        step.is_target = True
        if step.verb in ("attribute", "item"):
            _mark_target(step.inputs[0])


def _constant(made: Made) -> Any:
    return made[0].name if len(made) == 1 and made[0].verb == "constant" else ANY


class _Reader:
    """Goes through the code once, from top to bottom, with steps in place of values."""

    def __init__(self, code: CodeType) -> None:
        self.steps: list[Step] = []
        self._offset, self._is_certain, self._blocks = 0, True, [range(len(code.co_code))]
        self._is_class = not code.co_flags & inspect.CO_NEWLOCALS and code.co_name[0] != "<"
        self._stack: list[Made] = []
        self._locals = {it: self._add("parameter", it) for it in parameters(code)}
        self._keywords: tuple[str, ...] = ()
        self._constants = code.co_consts
        for name in self._locals.keys() & code.co_cellvars:
            self._add("set cell", name, self._locals[name])
        jumps: dict[int, list[tuple[list[Made], dict[str, Made]]]] = {}
        goes_on = True
        for op in dis.get_instructions(code):
            self._offset = op.offset
            self._blocks = [it for it in self._blocks if op.offset in it]
            self._join(jumps.pop(op.offset, []), goes_on)
            goes_on = op.opname not in _ENDING and not op.opname.startswith("JUMP_BACKWARD")
            is_jump = op.opcode in dis.hasjrel and op.argval > op.offset
            if is_jump:
                size = len(self._stack) + dis.stack_effect(op.opcode, op.arg, jump=True)
                stack = [*self._stack, ()][: max(size, 0)]
                jumps.setdefault(op.argval, []).append((stack, self._locals.copy()))
            self._read(op)
            if is_jump and goes_on and op.opname != "SEND":
                self._is_certain = False
                self._blocks.append(range(op.offset, op.argval))

    def _join(self, others: list[tuple[list[Made], dict[str, Made]]], goes_on: bool) -> None:
        if others and not goes_on:
            self._stack, self._locals = others.pop()
        for stack, variables in others:
            for at in range(-min(len(stack), len(self._stack)), 0):
                if stack[at] is not self._stack[at]:
                    self._stack[at] = (*dict.fromkeys(self._stack[at] + stack[at]),)
            for name, made in variables.items():
                if made is not (ours := self._locals.get(name, ())):
                    self._locals[name] = (*dict.fromkeys(ours + made),)

    def _add(self, verb: str, name: object, *inputs: Made) -> Made:
        self.steps.append(
            Step(verb, name, inputs, self._offset, self._is_certain, self._blocks[-1])
        )
        return (self.steps[-1],)

    def _push(self, verb: str, name: object, *inputs: Made) -> None:
        self._stack.append(self._add(verb, name, *inputs))

    def _pop(self, count: int) -> list[Made]:
        """An exception's handler has values that no instruction has pushed."""
        return [self._stack.pop() if self._stack else () for _ in range(count)][::-1]

    def _read(self, op: dis.Instruction) -> None:
        name, effect = op.opname, dis.stack_effect(op.opcode, op.arg, jump=False)
        if name in ("CALL", "CALL_KW", "CALL_FUNCTION_EX", "PRECALL", "KW_NAMES"):
            self._call(op, effect)
            return
        size = max(len(self._stack) + effect, 0)
        if "_FAST" in name:
            self._local(op)
        elif name.startswith(("STORE_", "DELETE_")):
            self._store(op)
        elif name.startswith("LOAD_"):
            # What is called may be an attribute or an item of the global, so that stays on top.
            self._stack += [_NULL] * (name == "LOAD_GLOBAL" and effect == 2)
            self._load(op)
        else:
            self._compute(op, effect)
        is_for_call = name in ("PUSH_NULL", "LOAD_METHOD", "LOAD_SPECIAL")
        filler = _NULL if is_for_call or name.endswith("_ATTR") else ()
        self._stack[size:] = []
        self._stack += [filler] * (size - len(self._stack))

    def _local(self, op: dis.Instruction) -> None:
        verbs = [it for it in op.opname.split("_") if it in ("LOAD", "STORE")]
        names = op.argval if type(op.argval) is tuple else (op.argval,)
        for verb, name in zip(verbs, names, strict=False):
            if verb == "LOAD":
                self._push("local", None, self._locals.get(name, ()))
            else:
                (self._locals[name],) = self._pop(1)

    def _load(self, op: dis.Instruction) -> None:
        what = op.opname.removeprefix("LOAD_")
        if what in ("CONST", "SMALL_INT"):
            self._push("function" if type(op.argval) is CodeType else "constant", op.argval)
        elif what in _PLACES:
            self._push(_PLACES[what], op.argval)
        elif what in ("ATTR", "METHOD"):
            self._push("attribute", op.argval, *self._pop(1))
        elif what == "SPECIAL":
            self._push("attribute", op.argrepr, *self._pop(1))
        elif what == "SUPER_ATTR":
            self._push("attribute", op.argval, self._add("call", (), self._pop(3)[0]))

    def _store(self, op: dis.Instruction) -> None:
        verb, _, what = op.opname.partition("_")
        where = self._pop({"ATTR": 1, "SUBSCR": 2, "SLICE": 3}.get(what, 0))
        (value,) = self._pop(1) if verb == "STORE" else [()]
        _mark_target(where[0] if where else ())
        for step in value:
            _mark_target(step.inputs[0] if step.verb == "in place" else ())
        if what == "ATTR":
            self._add("set attribute", op.argval, value, *where)
        elif where:
            self._add("set item", None, value, where[0], where[1] if what == "SUBSCR" else ())
        elif not (what == "NAME" and self._is_class):
            self._add(f"set {_PLACES[what]}", op.argval, value)

    def _call(self, op: dis.Instruction, effect: int) -> None:
        if op.opname == "KW_NAMES":
            self._keywords = self._constants[op.arg or 0]
        elif op.opname == "CALL_FUNCTION_EX":
            self._push("spread", None, *(it for it in self._pop(1 - effect) if it is not _NULL))
        elif op.opname != "PRECALL":
            keywords = _constant(*self._pop(1)) if op.opname == "CALL_KW" else self._keywords
            callee, *given = [it for it in self._pop(op.argval + 2) if it is not _NULL] or [()]
            self._push("call", keywords, callee, *given)
            self._keywords = ()

    def _compute(self, op: dis.Instruction, effect: int) -> None:
        name, top = op.opname, self._stack[-1] if self._stack else ()
        if name in ("COPY", "SWAP"):
            first, *rest = self._pop(op.argval)
            self._stack += [first, *rest, first] if name == "COPY" else [top, *rest[:-1], first]
        elif name == "POP_TOP":
            for step in [it for it in top if it.verb == "call" and it is self.steps[-1]]:
                step.is_discarded = True
                called = [it for it in step.inputs[0] if it.verb == "attribute"]
                _mark_target((*(it for it in called if it.name in MUTATORS),))
        elif name in ("RETURN_VALUE", "YIELD_VALUE"):
            self._add("return", name == "YIELD_VALUE", top)
        elif name == "RETURN_CONST":
            self._add("return", False, self._add("constant", op.argval))
        elif name == "BINARY_SUBSCR" or (name == "BINARY_OP" and op.argrepr == "[]"):
            self._push("item", None, *self._pop(2))
        elif name == "BINARY_OP" and op.argrepr.endswith("="):
            self._push("in place", None, *self._pop(2))
        elif name == "CONTAINS_OP":
            self._push("contains", None, *self._pop(2))
        elif name == "FOR_ITER":
            self._push("each", None, top)
        elif name == "UNPACK_SEQUENCE":
            keys = [self._add("constant", it) for it in reversed(range(op.argval))]
            self._stack[-1:] = [self._add("item", None, top, it) for it in keys]
        elif name in ("BEFORE_WITH", "BEFORE_ASYNC_WITH"):
            self._pop(1)
            for method in ("exit", "enter"):
                bound = self._add("attribute", f"__{'a' * ('ASYNC' in name)}{method}__", top)
                self._push("call", (), bound)
        elif name == "IMPORT_NAME":
            self._push("import", (op.argval, *map(_constant, self._pop(2))))
        elif name == "IMPORT_FROM":
            self._push("attribute", op.argval, top)
        elif name in ("MAKE_FUNCTION", "SET_FUNCTION_ATTRIBUTE"):
            self._stack.append(self._pop(1 - effect)[-1])
        elif name in ("BUILD_TUPLE", "BUILD_LIST", "BUILD_SET"):
            self._push("container", range(op.argval), *self._pop(op.argval))
        elif name == "BUILD_MAP":
            both = self._pop(1 - effect)
            self._push("container", [*map(_constant, both[::2])], *both[1::2])
        elif name == "BUILD_CONST_KEY_MAP":
            self._push("container", _constant(top), *self._pop(1 - effect)[:-1])
        elif name in ("LIST_EXTEND", "SET_UPDATE", "DICT_MERGE", "DICT_UPDATE"):
            self._push("merge", name == "LIST_EXTEND", *self._pop(2))
        elif name in ("LIST_APPEND", "SET_ADD", "MAP_ADD"):
            self._stack += (held := self._pop(op.argval - effect))
            self._add("set item", None, top, held[0], ())
        elif name.partition("_")[0] in _COMPUTING:
            self._push("computed", op.argrepr, *self._pop(1 - effect))

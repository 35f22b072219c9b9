"""In a worker: fences each set-up that the client has run, until it has run here too.

Until then its function is decorated in place, so that holds under any of its names, and no later
call pays. See journal/2421-set-ups-behind-the-fence.md.
"""

import dis
import functools
import gc
import inspect
import sys
from types import CodeType, FunctionType, ModuleType
from typing import Any

from hopstep import _core
from hopstep._files import worker
from hopstep._process import _variables
from hopstep.exceptions import StateError

_RUNS_LATER = inspect.CO_GENERATOR | inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR
# A function's new code needs as many free variables as its old.
_STAND_IN = """
def outer({free}):
    def set_up({parameters}):
        if False: {free}
        _hopstep_call = "caller".begin()
        _hopstep_outcome = _hopstep_call({arguments})
        pass
        pass
        return "caller".end(_hopstep_call, _hopstep_outcome)
"""
_CACHED = type(functools.cache(len))

# By id: those whose set-ups have yet to run.
_standing: dict[int, "_Fenced"] = {}


def fence(module: ModuleType, path: str) -> None:
    """As its import ends."""
    due = [it for it in _variables._set_ups if it.file == path and it.may_seed]
    # A closure may be pickled by value, with its code.
    due = [it for it in due if "<locals>" not in it.function]
    if not (due and worker.has_fence(module.__name__)):
        return
    for function in gc.get_objects():
        if type(function) is FunctionType and function.__globals__ is vars(module):
            code = function.__code__
            own = [it for it in due if it.function == code.co_qualname]
            if own and not (code.co_flags & _RUNS_LATER or hasattr(function, "__wrapped__")):
                fenced = _Fenced(function, own)
                fenced.put_up()
                _standing[id(fenced)] = fenced


def renew() -> None:
    """After functions have been given the client's contents, which include their code."""
    for it in [*_standing.values()]:
        it.put_up()


def code_of(function: FunctionType) -> CodeType:
    """Its own, though it may have a stand-in."""
    is_fenced = function.__code__.co_filename == __file__
    return (vars(function)["__wrapped__"] if is_fenced else function).__code__


def _is_all(code: CodeType, set_up: _variables.SetUp) -> bool:
    """Whether the function calls nothing beside it. Otherwise only its calls are fenced."""
    steps = [(it, it.positions and it.positions.lineno) for it in dis.get_instructions(code)]
    lines = {line for it, line in steps if set_up.has(code, it.offset)}
    # To take a lock, or to let it go, is a call too.
    lines |= {line for it, line in steps if it.opname == "WITH_EXCEPT_START"}
    return all(line in lines for it, line in steps if it.opname.startswith("CALL"))


def _flag(label: str) -> tuple[object, int] | None:
    """What the place holds that says whether a set-up has run. `None` if it cannot tell."""
    names = label.split(".")
    ends = [at for at in range(1, len(names)) if ".".join(names[:at]) in sys.modules]
    if not (ends and all(map(str.isidentifier, names))):
        return None
    value: Any = sys.modules[".".join(names[: ends[-1]])]
    for name in names[ends[-1] : -1]:
        if (value := _attribute(value, name)) is None:
            return None
    value = _attribute(value, names[-1])
    if type(value) is _CACHED:
        return None
    if _core.shape_of(value) == _core.Shape.LOCAL:
        return value, len(vars(value))
    return value, len(value) if type(value) in (dict, list, set) else 0


def _attribute(holder: object, name: str) -> object:
    if _core.shape_of(holder) == _core.Shape.LOCAL and name in vars(holder):
        return vars(holder)[name]
    return inspect.getattr_static(holder, name, None)


class _Fenced:
    def __init__(self, function: FunctionType, set_ups: list[_variables.SetUp]) -> None:
        self._function, self._set_ups = function, set_ups
        self._flags = [_flag(it.label) for it in set_ups]
        self._stand_in: CodeType | None = None

    def put_up(self) -> None:
        function, code = self._function, self._function.__code__
        if code is not self._stand_in:
            is_all = any(_is_all(code, it) for it in self._set_ups)
            self._spans = code, [] if is_all else [(it.start, it.end) for it in self._set_ups]
            self._plain = FunctionType(code, function.__globals__, closure=function.__closure__)
            self._stand_in = function.__code__ = _stand_in(code, self)
        self._plain.__defaults__ = function.__defaults__
        self._plain.__kwdefaults__ = function.__kwdefaults__
        vars(function)["__wrapped__"] = self._plain

    def begin(self) -> functools.partial[Any]:
        return functools.partial(_core.Fence.call, worker.new_fence(self._spans), self._plain)

    def end(self, call: functools.partial[Any], outcome: tuple[Any, BaseException | None]) -> Any:
        if refused := call.args[0].refused:
            raise self._refusal(refused)
        if outcome[1] is not None:
            raise outcome[1]
        if self._has_run() and _standing.pop(id(self), None) is self:
            self._function.__code__ = self._plain.__code__
            vars(self._function).pop("__wrapped__", None)
        return outcome[0]

    def _has_run(self) -> bool:
        """A call may return before its set-up, as for an empty batch."""
        pairs = zip(self._flags, (_flag(it.label) for it in self._set_ups), strict=True)
        return not any(old and new and old[0] is new[0] and old[1] == new[1] for old, new in pairs)

    def _refusal(self, what: str) -> StateError:
        function, label = self._set_ups[0].function, self._set_ups[0].label
        error = StateError(
            f"the client has run the set-up in {function}, and a worker's would "
            f'{what}. Call hopstep.share("{label}") so that tasks find it done, or '
            f'hopstep.per_worker("{label}") if each worker is meant to run it. If it holds a '
            "connection, move that step to code which only the client calls"
        )
        worker.refuse(error)
        return error


def _stand_in(code: CodeType, caller: _Fenced) -> CodeType:
    """It has the same parameters. Python hides a frame until its `RESUME`, so that comes after the
    call, and the function finds its own caller."""
    count, names = code.co_argcount, [*code.co_varnames]
    keywords = names[count : (rest := count + code.co_kwonlyargcount)]
    starred = [f"*{names.pop(rest)}"] if code.co_flags & inspect.CO_VARARGS else []
    mapped = [f"**{names.pop(rest)}"] if code.co_flags & inspect.CO_VARKEYWORDS else []
    parameters = [*names[:count], *(starred or ["*"] * bool(keywords)), *keywords, *mapped]
    if code.co_posonlyargcount:
        parameters.insert(code.co_posonlyargcount, "/")
    text = _STAND_IN.format(
        free="".join(f"_hopstep_{at}," for at in range(len(code.co_freevars))),
        parameters=", ".join(parameters),
        arguments=", ".join(
            [*names[:count], *starred, *(f"{it}={it}" for it in keywords), *mapped]
        ),
    )
    made = _inner(_inner(compile(text.replace("if False: \n", "\n"), __file__, "exec")))
    steps, data = [*dis.get_instructions(made)], bytearray(made.co_code)
    at = next(at for at, it in enumerate(steps) if it.opname == "RESUME")
    start, end = steps[at].offset, steps[at + 1].offset
    to = [it.offset for it in steps if it.opname == "NOP"][-2]
    data[start:end], data[to : to + end - start] = data[to : to + end - start], data[start:end]
    constants = [caller if it == "caller" else it for it in made.co_consts]
    return made.replace(co_code=bytes(data), co_consts=(*constants,))


def _inner(code: CodeType) -> CodeType:
    return next(it for it in code.co_consts if type(it) is CodeType)

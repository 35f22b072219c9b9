"""In a worker: fences the first call of each set-up that the client has run.

Until then the function is decorated in place, so that holds under any of its names, and no later
call pays. See journal/2421-set-ups-behind-the-fence.md.
"""

import dis
import gc
import inspect
from types import CodeType, FunctionType, ModuleType
from typing import Any

from hopstep._files import worker
from hopstep._process import _variables
from hopstep.exceptions import StateError

_RUNS_LATER = inspect.CO_GENERATOR | inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR
# A function's new code needs as many free variables as its old.
_STAND_IN = """
def outer({free}):
    def set_up(*args, **keywords):
        if False: {free}
        return "caller".call(args, keywords)
"""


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
                _FirstCall(function, own)


def _is_all(code: CodeType, set_up: _variables.SetUp) -> bool:
    """Whether the function calls nothing beside it. Otherwise only its calls are fenced."""
    steps = [(it, it.positions and it.positions.lineno) for it in dis.get_instructions(code)]
    lines = {line for it, line in steps if set_up.has(code, it.offset)}
    # To take a lock, or to let it go, is a call too.
    lines |= {line for it, line in steps if it.opname == "WITH_EXCEPT_START"}
    return all(line in lines for it, line in steps if it.opname.startswith("CALL"))


class _FirstCall:
    def __init__(self, function: FunctionType, set_ups: list[_variables.SetUp]) -> None:
        self._function, self._set_up, code = function, set_ups[0], function.__code__
        is_all = any(_is_all(code, it) for it in set_ups)
        self._fenced = code, [] if is_all else [(it.start, it.end) for it in set_ups]
        self._plain = FunctionType(
            code, function.__globals__, None, function.__defaults__, function.__closure__
        )
        self._plain.__kwdefaults__ = function.__kwdefaults__
        free = "".join(f"free{at}," for at in range(len(code.co_freevars)))
        text = _STAND_IN.format(free=free).replace("if False: \n", "\n")
        stand_in = _inner(_inner(compile(text, __file__, "exec")))
        constants = [self if it == "caller" else it for it in stand_in.co_consts]
        function.__code__ = stand_in.replace(co_consts=(*constants,))
        vars(function)["__wrapped__"] = self._plain

    def call(self, args: tuple[Any, ...], keywords: dict[str, Any]) -> Any:
        fence = worker.new_fence(self._fenced)
        try:
            with fence:
                result = self._plain(*args, **keywords)
        finally:
            if fence.refused:
                raise self._refusal(fence.refused)
        self._function.__code__ = self._plain.__code__
        vars(self._function).pop("__wrapped__", None)
        return result

    def _refusal(self, what: str) -> StateError:
        label = self._set_up.label
        error = StateError(
            f"the client has run the set-up in {self._set_up.function}, and a worker's would "
            f'{what}. Call hopstep.share("{label}") so that tasks find it done, or '
            f'hopstep.per_worker("{label}") if each worker is meant to run it. If it holds a '
            "connection, move that step to code which only the client calls"
        )
        worker.refuse(error)
        return error


def _inner(code: CodeType) -> CodeType:
    return next(it for it in code.co_consts if type(it) is CodeType)

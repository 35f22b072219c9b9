"""Whether the text that a task is making of a ref can go nowhere but its output.

A task that has computed with an id cannot be adopted, as a retry's refs have other ids. One that
has only printed or logged it can.
"""

import dis
import functools
import logging
import sys
from types import CodeType

from hopstep._workers._output import TaskStream

_FORMATTING = ("FORMAT_", "CONVERT_VALUE", "BUILD_STRING", "BUILD_TUPLE")
_PLUMBING = ("LOAD_", "PUSH_NULL", "PRECALL", "KW_NAMES", "EXTENDED_ARG")
_LEVELS = {"debug", "info", "warning", "error", "exception", "critical"}


def is_only_output() -> bool:
    """For the frame that has called `repr`."""
    frame = sys._getframe().f_back
    if frame is None:
        return False
    if frame.f_code is getattr(logging.LogRecord.getMessage, "__code__", None):
        return True
    match _receiver(frame.f_code, frame.f_lasti):
        case ("print",):
            return "print" not in frame.f_globals and type(sys.stdout) is TaskStream
        case (name, level) if level in _LEVELS:
            logger = frame.f_globals.get(name)
            return logger is logging or isinstance(logger, logging.Logger)
    return False


@functools.lru_cache(256)
def _receiver(code: CodeType, offset: int) -> tuple[str, ...]:
    """The dotted global name of the call that alone gets what the instruction makes, if any."""
    steps = list(dis.get_instructions(code))
    now = max(index for index, step in enumerate(steps) if step.offset <= offset)
    end = next(index for index in range(now, len(steps)) if not _only_formats(steps[index]))
    start = _start(steps[end])
    if steps[end].opname not in ("CALL", "CALL_KW") or None in start:
        return ()
    # What is called begins where the call does, and so do the names of its keywords.
    names: list[str] = []
    for index in reversed(range(end)):
        step = steps[index]
        if _start(step) != start or step.opname in ("PUSH_NULL", "PRECALL", "EXTENDED_ARG"):
            continue
        if step.opname in ("KW_NAMES", "LOAD_CONST"):
            if "file" in str(code.co_consts[step.arg or 0]):
                return ()
        elif step.opname in ("LOAD_ATTR", "LOAD_METHOD"):
            names.insert(0, step.argval)
        else:
            return (step.argval, *names) if step.opname == "LOAD_GLOBAL" and index < now else ()
    return ()


def _only_formats(step: dis.Instruction) -> bool:
    is_joining = step.opname == "BINARY_OP" and step.argrepr in ("%", "+")
    return is_joining or step.opname.startswith(_FORMATTING + _PLUMBING)


def _start(step: dis.Instruction) -> tuple[int | None, int | None]:
    return (step.positions.lineno, step.positions.col_offset) if step.positions else (None, None)

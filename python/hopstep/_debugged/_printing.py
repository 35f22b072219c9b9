"""Whether the text that a task is making of a ref can go nowhere but its output.

A task that has computed with an id cannot be adopted, as a retry's refs have other ids. One that
has only printed or logged it can. Whatever is not recognised here counts as computing.
"""

import dis
import functools
import inspect
import logging
import sys
from collections.abc import Callable
from types import CodeType, FrameType
from typing import NamedTuple

from hopstep._workers._output import TaskStream

_FORMATTING = ("FORMAT_", "CONVERT_VALUE", "BUILD_STRING", "BUILD_TUPLE")
_PLUMBING = ("LOAD_", "PUSH_NULL", "PRECALL", "KW_NAMES", "EXTENDED_ARG")
_LEVELS = {"debug", "info", "warning", "error", "exception", "critical", "log"}
_CONVERSIONS = {("str",), ("repr",), ("format",)}


class _Call(NamedTuple):
    names: tuple[str, ...]
    """The dotted name of what is called."""
    root: str
    """The instruction that loads the first name."""
    stream: str | None
    """The attribute of `sys` that its `file=` is, or would be by default."""


def is_only_output(variables: Callable[[FrameType], dict[str, object]]) -> bool:
    """For the frame that has called `repr` or `hex`. Reading `f_locals` would change that frame."""
    try:
        return _is_only_output(sys._getframe(1), variables)
    except Exception:
        # It is a guess, which must not fail the task.
        return False


def _is_only_output(frame: FrameType, variables: Callable[[FrameType], dict[str, object]]) -> bool:
    if frame.f_code is getattr(logging.LogRecord.getMessage, "__code__", None):
        return True
    call, builtins = _receiver(frame.f_code, frame.f_lasti)
    if call is None or not builtins.isdisjoint(frame.f_globals):
        return False
    is_global = call.root == "LOAD_GLOBAL"
    match call.names:
        case ("print",) if is_global and call.stream and "print" not in frame.f_globals:
            is_sys = frame.f_globals.get("sys", sys) is sys
            return is_sys and type(getattr(sys, call.stream)) is TaskStream
        case (name, *attributes, level) if level in _LEVELS and call.root != "LOAD_CONST":
            logger = (frame.f_globals if is_global else variables(frame)).get(name)
            for attribute in attributes:
                logger = inspect.getattr_static(logger, attribute, None)
            kinds = logging.Logger, logging.LoggerAdapter
            return logger is logging or issubclass(type(logger), kinds)
    return False


@functools.lru_cache(256)
def _receiver(code: CodeType, offset: int) -> tuple[_Call | None, frozenset[str]]:
    """The call that alone gets what the instruction makes, and the built-ins that it passes."""
    steps = [it for it in dis.get_instructions(code) if it.opname != "EXTENDED_ARG"]
    now = max(index for index, step in enumerate(steps) if step.offset <= offset)
    text, builtins = _span(steps[now]), frozenset[str]()
    for index, step in enumerate(steps[now:], now):
        span = _span(step)
        if text is None or span is None or step.opcode in dis.hasjrel:
            break
        # Only an expression around the text can use it.
        if not (span[0] <= text[0] and text[1] <= span[1]):
            continue
        if step.opname in ("CALL", "CALL_KW"):
            last = steps[index - 2 if steps[index - 1].opname == "PRECALL" else index - 1]
            if span == text and (last.argval, step.arg) == ("hex", 0):
                continue
            call = _call(steps[:index], span[0], code)
            if call is None:
                break
            if call.root == "LOAD_GLOBAL" and call.names in _CONVERSIONS:
                builtins |= {*call.names}
            elif (call.root, call.names[1:]) != ("LOAD_CONST", ("format",)):
                return call, builtins
        elif not (_only_formats(step) or (_is_subscript(step) and span[0] == text[0])):
            break
        if not step.opname.startswith(_PLUMBING):
            text = span
    return None, builtins


def _call(before: list[dis.Instruction], start: tuple[int, int], code: CodeType) -> _Call | None:
    """What is called begins where the call does, and so do the names of its keywords."""
    names: list[str] = []
    stream: str | None = "stdout"
    for index, step in reversed(list(enumerate(before))):
        span = _span(step)
        if span is None or span[0] != start or step.opname in ("PUSH_NULL", "PRECALL"):
            continue
        if step.opname in ("LOAD_ATTR", "LOAD_METHOD"):
            names.insert(0, step.argval)
        elif step.opname in ("KW_NAMES", "LOAD_CONST") and not names:
            keywords = code.co_consts[step.arg or 0]
            # A `with` block's exit and a text's first piece begin there too.
            if type(keywords) is tuple and "file" in keywords:
                stream = _stream(before[: index + 1], keywords[::-1].index("file"))
        elif step.opname.startswith(("LOAD_GLOBAL", "LOAD_FAST", "LOAD_DEREF", "LOAD_CONST")):
            is_name = isinstance(step.argval, str)
            return _Call((step.argval, *names), step.opname, stream) if is_name else None
        else:
            break
    return None


def _stream(steps: list[dis.Instruction], later: int) -> str | None:
    """For `file=sys.stderr`, if the `later` keywords are constants. The last step names them."""
    module, stream, *rest = steps[-later - 3 :]
    is_plain = all(it.opname in ("LOAD_CONST", "KW_NAMES") and not it.is_jump_target for it in rest)
    is_of_sys = (module.opname, module.argval, stream.opname) == ("LOAD_GLOBAL", "sys", "LOAD_ATTR")
    is_stream = stream.argval in ("stdout", "stderr") and not stream.is_jump_target
    return stream.argval if is_plain and is_of_sys and is_stream else None


def _only_formats(step: dis.Instruction) -> bool:
    is_joining = step.opname == "BINARY_OP" and step.argrepr in ("%", "+")
    return is_joining or step.opname.startswith(_FORMATTING + _PLUMBING)


def _is_subscript(step: dis.Instruction) -> bool:
    return step.opname in ("BINARY_SUBSCR", "BINARY_SLICE") or step.argrepr == "[]"


def _span(step: dis.Instruction) -> tuple[tuple[int, int], tuple[int, int]] | None:
    match step.positions:
        case (int(line), int(last_line), int(column), int(last_column)):
            return (line, column), (last_line, last_column)
    return None

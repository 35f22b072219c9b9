"""In a debugged process: whether a wait is in a loop that could end sooner with no pause.

It reads only the shape of the bytecode. A loop that no test can leave is no poll.
"""

import bisect
import dis
import enum
import functools
import heapq
import sys
import threading
import time
import traceback
from collections import ChainMap
from collections.abc import Iterable, Mapping
from itertools import pairwise, takewhile
from types import CodeType, FrameType, FunctionType, MethodType
from typing import Any

# The callbacks of `asyncio.timeout`, and of `wait` and Python 3.11's `wait_for`.
TIMEOUTS = ("_on_timeout", "_release_waiter")

_NOT_THE_PROGRAMS = sys.stdlib_module_names | {"hopstep"}
_NO_NEXT = ("RETURN_VALUE", "RETURN_CONST", "RAISE", "RERAISE", "JUMP_FORWARD", "JUMP_BACKWARD")
_ENDS_EXPRESSION = ("STORE_", "POP_", "JUMP_")
_HARMLESS = {"len", "time", "monotonic", "perf_counter"}


class Loop(enum.IntEnum):
    """The extension has the same list."""

    NONE = 0
    # A `for` that always makes all its turns.
    FIXED = 1
    # A `while` with at most one way out, so it cannot give up.
    PATIENT = 2
    # A `while` with more.
    LIMITED = 3
    # A `for` that can be left early, or a `while` that can also end on a counter.
    COUNTED = 4


def waits_once() -> bool:
    """Whether the timed wait of a task's other thread is a timeout, and no rest between beats."""
    if not is_helper():
        return False
    kind = around_caller()[0]
    # An `Event` gives a result as its time runs out, where a queue or a future raises.
    if _waits_for_event():
        steps = (dis.opname[it.f_code.co_code[it.f_lasti]] for it in _frames())
        return kind <= Loop.FIXED and "FOR_ITER" not in steps and not _is_in("scheduler.run")
    return kind not in (Loop.PATIENT, Loop.LIMITED) and not _is_in("scheduler.run")


def awaits_with_timeout() -> bool:
    timers = sys.modules["asyncio"].get_running_loop()._scheduled
    names = {getattr(it._callback, "__name__", None) for it in timers}
    return is_helper() and not names.isdisjoint(TIMEOUTS)


def compares_next() -> bool:
    """Whether the program goes on to compare or subtract before it reads the clock again."""
    for frame in filter(_is_programs, _frames()):
        for step in dis.get_instructions(frame.f_code):
            if step.offset <= frame.f_lasti:
                continue
            if step.opcode in dis.hasname and step.argval.startswith(("monotonic", "perf_counter")):
                return False
            if step.opname in ("COMPARE_OP", "BINARY_OP") and {*step.argrepr} & {*"<>-"}:
                return True
    return False


def counts_turns_on_event() -> bool:
    return _waits_for_event() and around_caller()[0] == Loop.COUNTED


def _frames() -> list[FrameType]:
    return [frame for frame, _ in traceback.walk_stack(sys._getframe(2))]


def _is_in(function: str) -> bool:
    return any(it.f_code.co_qualname == function for it in _frames())


def _waits_for_event() -> bool:
    calls = pairwise(_frames())
    return any(it.f_code.co_qualname == "Event.wait" and _is_programs(by) for it, by in calls)


def _is_programs(frame: FrameType) -> bool:
    return str(frame.f_globals.get("__name__")).partition(".")[0] not in _NOT_THE_PROGRAMS


def can_give_up() -> bool:
    return around_caller()[0] != Loop.PATIENT


def is_recursing() -> bool:
    calls = [frame.f_code for frame in _frames()]
    return len({*map(id, calls)}) < len(calls)


def wakes_heartbeats() -> bool:
    """For an event loop whose clock stands still: ends the sleeps between beats in real time."""
    asyncio, now = sys.modules["asyncio"], time.clock_gettime(time.CLOCK_MONOTONIC)
    timers = asyncio.get_running_loop()._scheduled
    due = [it for it in timers if float(it._when) <= now and _ends_a_rest(asyncio, it)]
    for timer in due:
        timer._when = 0.0
    heapq.heapify(timers)
    return bool(due)


def _ends_a_rest(asyncio: Any, timer: Any) -> bool:
    """Whether it is an `asyncio.sleep` in a loop that runs until something else stops it."""
    if timer._callback is not asyncio.futures._set_result_unless_cancelled:
        return False
    is_rest = False
    for wake, _ in timer._args[0]._callbacks or ():
        coroutine = wake.__self__.get_coro()
        while frame := getattr(coroutine, "cr_frame", None):
            kind, _, _, only_beats = _around(frame.f_code, frame.f_lasti)
            is_rest = is_rest if kind == Loop.NONE else only_beats
            coroutine = coroutine.cr_await
    return is_rest


def is_helper() -> bool:
    """Whether the calling thread is neither a daemon nor a `Timer` that may start the next one."""
    # `current_thread` would make an object for a native thread.
    thread = threading._active.get(threading.get_ident())  # type: ignore[attr-defined]
    if thread is None or thread.daemon:
        return False
    if not isinstance(thread, threading.Timer):
        return True
    ring: Any = getattr(thread.function, "func", thread.function)
    kinds = type(getattr(ring, "__self__", None)).__mro__
    near = ChainMap(*map(vars, kinds), getattr(ring, "__globals__", {}))  # type: ignore[arg-type]
    return not any("start" in _mentions(it) for it in (ring, *map(near.get, _mentions(ring))))


def _mentions(function: object) -> tuple[str, ...]:
    return function.__code__.co_names if isinstance(function, FunctionType | MethodType) else ()


def around_caller() -> tuple[Loop, bool, int]:
    """The innermost loop that is not fixed, whether each call here may be followed by a look at
    what another task has done, and a hash of the calls that lead to that loop."""
    frame: FrameType | None = sys._getframe().f_back
    if frame is not None and frame.f_globals.get("__name__") == "subprocess":
        return Loop.FIXED, False, 0
    found, looks_outside, path = Loop.NONE, False, []
    while frame is not None:
        if found > Loop.FIXED:
            path.append((id(frame.f_code), frame.f_lineno))
        elif _is_programs(frame):
            kind, looks, top, _ = _around(frame.f_code, frame.f_lasti)
            found, looks_outside = max(found, kind), looks and found == Loop.NONE
            path = [(id(frame.f_code), top)]
        frame = frame.f_back
    return found, looks_outside, hash(tuple(path))


@functools.lru_cache(1024)
def _around(code: CodeType, offset: int) -> tuple[Loop, bool, int, bool]:
    """The loop, whether it looks outside, where it begins, and whether more turns do no harm."""
    bytecode = dis.Bytecode(code)
    steps = {it.offset: it for it in bytecode}
    offsets = list(steps)
    # A coroutine that is suspended is just past its `SEND`.
    passed = reversed(offsets[: bisect.bisect(offsets, offset)])
    call = next((at for at in passed if steps[at].opname not in ("YIELD_VALUE", "RESUME")), 0)
    # Before Python 3.14 a `while` has its test twice, and only the second is in the loop.
    same = steps[call].opname, steps[call].positions
    call = max(at for at, it in steps.items() if (it.opname, it.positions) == same)
    plain: dict[int, list[int]] = {at: [] for at in steps}
    for at, following in pairwise(offsets):
        plain[at] += [] if steps[at].opname.startswith(_NO_NEXT) else [following]
    for at, step in steps.items():
        # An `await` jumps back to its `SEND`.
        if step.opcode in dis.hasjrel and steps[step.argval].opname != "SEND":
            plain[at].append(step.argval)
    edges = {at: list(targets) for at, targets in plain.items()}
    for entry in bytecode.exception_entries:  # type: ignore[attr-defined]
        for at in edges.keys() & range(entry.start, entry.end):
            edges[at].append(entry.target)

    def can_end_by(name: str, start: int) -> bool:
        return any(steps[it].opname.startswith(name) for it in _reached([start], plain))

    is_innermost = True
    for top in sorted({to for at in plain for to in plain[at] if to <= min(at, call)})[::-1]:
        body = _cycle(call, {at: to for at, to in edges.items() if at >= top})
        exits = [(at, to) for at in body for to in plain[at] if to not in body]
        tests = [(at, to) for at, to in exits if steps[at].opname != "FOR_ITER"]
        ways = {at for at, to in tests if can_end_by("RETURN", to)}
        inside = [steps[at] for at in sorted(body)]
        if body and len(tests) == len(exits):
            ways |= {at for at, to in tests if can_end_by("RAISE", to)}
            kind = Loop.LIMITED if len(ways) > 1 else Loop.PATIENT
            if kind == Loop.LIMITED and any(_is_by_counter(inside, at) for at in ways):
                kind = Loop.COUNTED
        elif ways:
            kind = Loop.COUNTED
        else:
            is_innermost &= not body
            continue
        looks = is_innermost and any(_looks_outside(inside, at) for at in ways)
        only_beats = kind == Loop.PATIENT and (looks or not ways) and not _cancels_at_count(inside)
        return kind, looks, top, only_beats
    return Loop.FIXED if _cycle(call, edges) else Loop.NONE, False, 0, False


def _test_at(body: list[dis.Instruction], way_out: int) -> list[dis.Instruction]:
    """Backwards from its jump."""
    *before, last = (it for it in body if it.offset <= way_out)
    return [last, *takewhile(lambda it: not it.opname.startswith(_ENDS_EXPRESSION), before[::-1])]


def _is_by_counter(body: list[dis.Instruction], way_out: int) -> bool:
    counters = {
        _names(it)[0]
        for earlier, it in pairwise(body)
        if it.opname.startswith("STORE_FAST") and earlier.argrepr in ("+=", "-=", "*=")
    }
    read = (it for it in _test_at(body, way_out) if it.opcode in dis.haslocal)
    return any(counters.intersection(_names(it)) for it in read)


def _cancels_at_count(body: list[dis.Instruction]) -> bool:
    counts = any("_IF_" in it.opname and _is_by_counter(body, it.offset) for it in body)
    return counts and any(it.opcode in dis.hasname and it.argval == "cancel" for it in body)


def _looks_outside(body: list[dis.Instruction], way_out: int) -> bool:
    """False for a test of nothing but the time, a counter or the loop's own list of work."""
    last, *test = _test_at(body, way_out)
    assigned = {
        name
        for earlier, it in pairwise(body)
        if it.opname.startswith("STORE_FAST") and earlier.opname != "BINARY_OP"
        for name in _names(it)
    }
    own = {name for it in test if it.opcode in dis.haslocal for name in _names(it)}
    others = [it.argval for it in test if it.opcode in (*dis.hasname, *dis.hasfree)]
    calls_its_own = sum(it.opname.startswith("CALL") for it in test) > len(others)
    return (
        "_IF_" not in last.opname or calls_its_own or bool(own & assigned or {*others} - _HARMLESS)
    )


def _names(step: dis.Instruction) -> tuple[str, ...]:
    return step.argval if isinstance(step.argval, tuple) else (step.argval,)


def _cycle(start: int, edges: Mapping[int, list[int]]) -> set[int]:
    """All that lies on some way from `start` back to it."""
    back: dict[int, list[int]] = {}
    for at, targets in edges.items():
        for target in targets:
            back.setdefault(target, []).append(at)
    return _reached(edges[start], edges) & _reached([start], back)


def _reached(starts: Iterable[int], edges: Mapping[int, list[int]]) -> set[int]:
    found, stack = set[int](), list(starts)
    while stack:
        if (at := stack.pop()) not in found:
            found.add(at)
            stack += edges.get(at, [])
    return found

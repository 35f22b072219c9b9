"""In a client: the timeouts round an `await` of a paused task stand still. Other timers go on."""

import asyncio
import contextlib
import heapq
from collections import Counter, deque
from collections.abc import Iterator
from typing import Any

from hopstep._debugged._loops import TIMEOUTS

# A timer is moved this far off and not removed, so that its owner can still cancel it.
_FAR = 1e9

# Each open `await`, by its request.
_awaits: dict[int, asyncio.Task[Any] | None] = {}
# Word of a hold can come before its request is listed.
_latest = deque[tuple[int, bool]](maxlen=16)
_held: dict[int, list[Any]] = {}
# By each stopped timer's id: how many awaits hold it, and since when.
_holders = Counter[int]()
_since: dict[int, float] = {}


def note_held(request: int, is_held: bool) -> None:
    _latest.append((request, is_held))
    if task := _awaits.get(request):
        task.get_loop().call_soon_threadsafe(_hold if is_held else _release, request)


def begin(request: int) -> None:
    _awaits[request] = asyncio.current_task()
    if _latest and dict(_latest).get(request):
        _hold(request)


def end(request: int) -> None:
    _awaits.pop(request, None)
    _release(request)


def _hold(request: int) -> None:
    if not (task := _awaits.get(request)):
        return
    above, new = set[Any](), {task}
    while new:
        above |= new
        calls = [call for future in new for call, _ in future._callbacks or ()]
        new = {future for call in calls for future in _futures_of(call)} - above
    for timer in getattr(loop := task.get_loop(), "_scheduled", ()):
        is_timeout = getattr(timer._callback, "__name__", None) in TIMEOUTS
        if is_timeout and above.intersection(_futures_of(timer._callback, *timer._args)):
            _held.setdefault(request, []).append(timer)
            _holders[id(timer)] += 1
    for timer in _held.get(request, ()):
        if id(timer) not in _since:
            _since[id(timer)] = loop.time()
            _move(timer, _FAR)


def _release(request: int) -> None:
    for timer in _held.pop(request, ()):
        _holders[id(timer)] -= 1
        if not _holders[id(timer)]:
            del _holders[id(timer)]
            _move(timer, timer._loop.time() - _since.pop(id(timer)) - _FAR)


def _move(timer: Any, by: float) -> None:
    timer._when += by
    heapq.heapify(timer._loop._scheduled)


def _futures_of(call: Any, *args: object) -> Iterator[Any]:
    """Those that a callback of asyncio's may wake, resolve or cancel."""
    owner = getattr(call, "__self__", None)
    parts = [owner, getattr(owner, "_task", None), getattr(owner, "_parent_task", None), *args]
    for cell in getattr(call, "__closure__", None) or ():
        with contextlib.suppress(ValueError):  # It is empty.
            parts.append(cell.cell_contents)
    return filter(asyncio.isfuture, [*parts, *getattr(call, "args", ())])

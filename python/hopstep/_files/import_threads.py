"""In a worker: the threads that work for an import, such as a pool's or a background event loop's.

They are those that began during it, and are no other task's. An earlier import's thread may be
writing a task's rows, so it counts only before any task has had it, or while the import waits.
"""

import contextlib
import os
import sys
from _thread import get_ident, get_native_id
from collections.abc import Iterator
from types import FrameType

from hopstep._context import RuntimeContext
from hopstep._files import worker, writers
from hopstep.exceptions import StateError

# The packages in which code hands work to another thread, and waits for it.
_WAITING = "asyncio", "concurrent", "multiprocessing", "queue", "threading"


class Import:
    """An outermost one."""

    def __init__(self) -> None:
        self.thread = get_ident()
        # A worker that imports ahead of its task would end if it were asked for one.
        self.task = None if worker.is_ahead_of_task else RuntimeContext().get_task_id()
        self.earlier = _threads()
        self.is_late = any(writers.is_programs(it.f_code.co_filename) for it in writers.callers())
        self.refusal: StateError | None = None

    def repeated(self) -> FrameType | None:
        """The innermost import under way that the client has had too."""
        frame = sys._current_frames().get(self.thread)
        while frame and not (writers.is_import(frame) and _is_clients(frame)):
            frame = frame.f_back
        return frame

    def has(self, thread: int) -> bool:
        if thread not in self.earlier:
            return True
        if not (starter := _of_imports.get(thread)):
            return False
        is_unused = starter.task in (None, self.task) and not self.is_late
        return is_unused or self._is_waiting()

    def _is_waiting(self) -> bool:
        frame = sys._current_frames().get(self.thread)
        return bool(frame and str(frame.f_globals.get("__name__")).partition(".")[0] in _WAITING)


under_way: list[Import] = []
# By thread: the one that started it.
_of_imports: dict[int, Import] = {}


def _threads() -> set[int]:
    return {*map(int, os.listdir("/proc/self/task"))}


def _is_clients(frame: FrameType) -> bool:
    return writers.of_frame(frame) in worker._written.unlisted


@contextlib.contextmanager
def importing() -> Iterator[None]:
    under_way.append(it := Import())
    try:
        yield
    finally:
        under_way.remove(it)
        _of_imports.update(dict.fromkeys(_threads() - it.earlier, it))
        # The thread may have kept it to itself.
        if it.refusal:
            raise it.refusal


def served() -> Import | None:
    """The import on another thread for which this one works."""
    if not under_way or worker.is_importing():
        return None
    thread, tasks = get_native_id(), (None, RuntimeContext().get_task_id())
    ours = (it for it in under_way[:] if not tasks[1] or it.task in tasks)
    return next((it for it in ours if it.has(thread)), None)

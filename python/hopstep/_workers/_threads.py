"""A thread, or an executor's job, belongs to the task that starts it.

A library's thread outlives that task, and then works for whichever has the process.
"""

import functools
import sys
import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from types import FrameType
from typing import Any

from hopstep import _core
from hopstep._workers import _importer

_start = threading.Thread.start
_submit = ThreadPoolExecutor.submit


def _is_tasks_work(function: Callable[..., Any]) -> bool:
    """False for a library's own thread, and for one that an import starts: those serve all."""
    frame: FrameType | None = sys._getframe()
    while frame and not frame.f_code.co_filename.startswith("<frozen importlib"):
        frame = frame.f_back
    while isinstance(function, functools.partial):
        function = function.func
    home = getattr(function, "__globals__", None)
    spec = home and home.get("__spec__")
    return not frame and (not spec or isinstance(spec.loader, _importer._Loader))


def _start_for_task(self: threading.Thread) -> None:
    # A `Timer` keeps its target under another name.
    target = getattr(self, "_target", None) or getattr(self, "function", None) or self.run
    is_tasks_work = _is_tasks_work(target)
    owned_run = _core.owned(self.run, is_tasks_work, not is_tasks_work)

    def run() -> None:
        del vars(self)["run"]
        owned_run()

    if self.ident is None:
        vars(self)["run"] = run
    _core.untie()
    _start(self)


def _submit_for_task(
    self: ThreadPoolExecutor, function: Callable[..., Any], /, *args: Any, **kwargs: Any
) -> "Future[Any]":
    """The executor's threads belong to no task."""
    # Python 3.14's pool of interpreters pickles its jobs.
    is_sent = any(it.__name__ == "InterpreterPoolExecutor" for it in type(self).__mro__)
    job = function if is_sent else _core.owned(function, _is_tasks_work(function))
    return _core.unowned(_submit, self, job, *args, **kwargs)


def install() -> None:
    threading.Thread.start = _start_for_task  # type: ignore[method-assign]
    ThreadPoolExecutor.submit = _submit_for_task  # type: ignore[method-assign, assignment]

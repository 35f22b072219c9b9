"""The fork server, which a node starts. All that is imported here is shared by its workers."""

import contextvars  # noqa: F401
import gc
import sys
import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

from hopstep import _core, _cores, _errors, _exit, _importer, _output, _preload  # noqa: F401

_start = threading.Thread.start
_submit = ThreadPoolExecutor.submit


def _start_for_task(self: threading.Thread) -> None:
    """A thread belongs to the task that starts it."""
    owned_run = _core.owned(self.run)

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
    """A job belongs to the task that submits it, and the executor's threads to none."""
    return _core.unowned(_submit, self, _core.owned(function), *args, **kwargs)


def _prepare_worker(is_shared: bool, env: dict[str, str]) -> None:
    _importer.set_variables(env)
    if is_shared:
        _cores.install()
    _preload.prepare_worker()
    sys.stdout, sys.stderr = _output.TaskStream(sys.stdout), _output.TaskStream(sys.stderr)


def main() -> None:
    _importer.install()
    _preload.install()
    sys.breakpointhook = _core.breakpoint
    threading.Thread.start = _start_for_task  # type: ignore[method-assign]
    ThreadPoolExecutor.submit = _submit_for_task  # type: ignore[method-assign, assignment]
    # A collection would write to every shared object, and so copy its page.
    gc.freeze()
    _core.serve(_prepare_worker)


if __name__ == "__main__":
    main()

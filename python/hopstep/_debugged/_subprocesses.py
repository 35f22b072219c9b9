"""In a debugged process: notices the subprocesses that can run the program's code."""

import functools
import os
from collections.abc import Callable
from typing import Any

from hopstep._workers import _patches


def watch(note: Callable[[], None]) -> None:
    def patch(process: Any) -> None:
        start = process.BaseProcess.start

        @functools.wraps(start)
        def noted(self: object) -> None:
            note()
            start(self)

        process.BaseProcess.start = noted

    os.register_at_fork(before=note)
    _patches.after_import("multiprocessing.process", patch)

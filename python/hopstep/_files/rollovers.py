"""In a worker: a log that the program rolls over once for each run is not rolled over again."""

import functools
import importlib
from collections.abc import Callable
from typing import Any

from hopstep import _core
from hopstep._files import writers


def is_for_a_record() -> bool:
    """Whether the log is full or old, as the plain call would find it too."""
    return any(it.f_code.co_qualname == "BaseRotatingHandler.emit" for it in writers.callers())


@functools.cache
def guard(is_repeated: Callable[[str], bool]) -> None:
    if (bundle := _core.installed_bundle()) and bundle.mentions("doRollover", True):
        handlers = importlib.import_module("logging.handlers")
        for kind in handlers.RotatingFileHandler, handlers.TimedRotatingFileHandler:
            kind.doRollover = _once(kind.doRollover, is_repeated)


def _once(roll: Callable[[Any], None], is_repeated: Callable[[str], bool]) -> Callable[[Any], None]:
    @functools.wraps(roll)
    def rolled(handler: Any) -> None:
        if is_for_a_record() or not is_repeated(handler.baseFilename):
            roll(handler)

    return rolled

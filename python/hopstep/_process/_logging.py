"""A client's logging, for its tasks. On its machine they append to its log files.

What else they log comes back as they print it.
"""

import contextlib
import fcntl
import logging
import os
import pickle
import re
import sys
from types import FunctionType
from typing import Any, NamedTuple

import cloudpickle

from hopstep import _core

# A handler's level, whether it writes to stdout, and its format, date format and style. If the
# format has fields of the program's, a pickle of the filters and the defaults that may give them.
Handler = tuple[Any, ...]
# What `logging.disable` was given, and each logger's level, `propagate` and handlers.
Settings = tuple[int, dict[str, tuple[int, bool, list[Handler]]]]

_FIELDS = {"asctime", "message", *vars(logging.LogRecord("", 0, "", 0, "", None, None))}
_STYLES = {logging.StrFormatStyle: "{", logging.StringTemplateStyle: "$"}


class File(NamedTuple):
    """It stands among a logger's handlers."""

    host: str
    path: str
    encoding: str | None
    level: int
    # Of its filters and its formatter.
    pickled: bytes
    # On another machine, its records come back as printing.
    is_printed: bool


def _loggers() -> dict[str, logging.Logger]:
    named = logging.root.manager.loggerDict.copy()
    return {"": logging.root} | {k: v for k, v in named.items() if isinstance(v, logging.Logger)}


def watched() -> list[object]:
    """A dict that any `setLevel` or `disable` empties, and the handlers that may travel."""
    cache: dict[str, bool] = vars(logging.root)["_cache"]
    cache["hopstep"] = True
    loggers = [it for name, it in _loggers().items() if it.level or not name]
    # Python 3.14's `removeHandler` gives its logger another list.
    return [cache, *(it.handlers for it in loggers), *(it for it in loggers if it.handlers)]


def callbacks() -> list[object]:
    """The code of its modules' own filters and formatters, which any task that logs may run."""
    loggers = list(_loggers().values())
    handlers = [it for logger in loggers for it in logger.handlers]
    found: list[Any] = [it for each in loggers + handlers for it in each.filters]
    found += [logging.getLogRecordFactory(), *(it.formatter for it in handlers)]
    code = [it if isinstance(it, type | FunctionType) else type(it) for it in found]
    return [it for it in code if _core.origin_of(it)]


def describe() -> Settings | None:
    described = {
        name: (logger.level, logger.propagate, _handlers(logger))
        for name, logger in sorted(_loggers().items())
        if logger.level != (logging.NOTSET if name else logging.WARNING)
        or (not name and _handlers(logger))
    }
    disabled = logging.root.manager.disable
    return (disabled, described) if disabled or described else None


def _handlers(logger: logging.Logger) -> list[Handler]:
    """Its files, and the one that writes to the terminal, or else the first."""
    handlers = [it for it in logger.handlers if not isinstance(it, logging.NullHandler)]
    if logger is logging.root and logger.level == logging.WARNING:
        handlers = [it for it in handlers if type(it) is logging.StreamHandler]
    printed = sorted(handlers, key=lambda it: type(it) is not logging.StreamHandler)[:1]
    files = [_file(it, it in printed) for it in logger.handlers]
    return [*filter(None, files), *map(_handler, printed)]


def _file(handler: Any, is_printed: bool) -> File | None:
    """`None` unless it is a plain one, to which other processes can append."""
    is_plain = type(handler).__module__ in ("logging", "logging.handlers")
    if is_plain and isinstance(handler, logging.FileHandler):
        path, stream = handler.baseFilename, handler.stream
        with contextlib.suppress(Exception):
            appends = fcntl.fcntl(stream, fcntl.F_GETFL) & os.O_APPEND if stream else False
            if appends and os.path.isfile(path) and not re.match("/proc/|/dev/(std|fd)", path):
                pickled = cloudpickle.dumps((handler.filters, handler.formatter))
                host = os.uname().nodename
                return File(host, path, handler.encoding, handler.level, pickled, is_printed)
    return None


def _handler(handler: logging.Handler) -> Handler:
    to_stdout = getattr(handler, "stream", None) is sys.stdout
    formatter = handler.formatter
    if formatter is None or type(formatter) is not logging.Formatter:
        return handler.level, to_stdout, None, None, "%"
    style = _STYLES.get(type(formatter._style), "%")
    described = handler.level, to_stdout, formatter._fmt, formatter.datefmt, style
    if _own_fields(formatter._fmt):
        with contextlib.suppress(Exception):
            defaults = getattr(formatter._style, "_defaults", None) or {}
            return *described, cloudpickle.dumps((handler.filters, defaults))
    return described


def _own_fields(text: str | None) -> set[str]:
    return set(re.findall(r"(?:%\(|\{|\$)(\w+)", text or "")) - _FIELDS


class _StandIn(logging.StreamHandler[Any]):
    """It is silent once the logger has another handler, which a shipped module's import may add."""

    def __init__(self, logger: logging.Logger, described: Handler) -> None:
        level, to_stdout, text, date_format, style, *pickles = described
        super().__init__(sys.stdout if to_stdout else sys.stderr)
        self.setLevel(level)
        self._theirs = logging.Filterer()
        self._pickles, self._defaults = pickles, dict.fromkeys(_own_fields(text), "-")
        self.setFormatter(
            logging.Formatter(text, date_format, style, validate=False, defaults=self._defaults)
        )
        self.addFilter(
            lambda _: not any(type(it) is logging.StreamHandler for it in logger.handlers)
        )

    def handle(self, record: logging.LogRecord) -> Any:
        # Loading imports the program's modules. A filter may need the client's web request.
        with contextlib.suppress(Exception):
            if self._pickles:
                self._theirs.filters, defaults = pickle.loads(self._pickles.pop())
                self._defaults |= defaults
            if not self._theirs.filter(record):
                return False
        return super().handle(record)


class _Appender(logging.FileHandler):
    """It is silent once the program's own set-up has given the logger that file."""

    def __init__(self, logger: logging.Logger, file: File) -> None:
        super().__init__(file.path, "a", file.encoding, delay=True)
        self.setLevel(file.level)
        self._logger, self._pickled = logger, file.pickled

    def handle(self, record: logging.LogRecord) -> Any:
        own = [it for it in self._logger.handlers if type(it) is not _Appender]
        if self.baseFilename in [getattr(it, "baseFilename", "") for it in own]:
            return False
        try:
            if self._pickled:
                (self.filters, self.formatter), self._pickled = pickle.loads(self._pickled), b""
            return super().handle(record)
        # A filter may need the client's web request.
        except Exception:
            return logging.StreamHandler().handle(record)

    def emit(self, record: logging.LogRecord) -> None:
        # Anew each time, as the client may have rotated it.
        with self._open() as file:
            file.write(self.format(record) + self.terminator)


def _stand_ins(logger: logging.Logger, handlers: list[Handler]) -> list[logging.Handler]:
    files = [it for it in handlers if type(it) is File and it.host == os.uname().nodename]
    files = [it for it in files if os.access(it.path, os.W_OK)]
    rest = (
        [] if any(it.is_printed for it in files) else [it for it in handlers if type(it) is tuple]
    )
    return [*(_Appender(logger, it) for it in files), *(_StandIn(logger, it) for it in rest)]


def apply(settings: Settings, undo: contextlib.ExitStack) -> None:
    disabled, loggers = settings
    undo.callback(logging.disable, logging.root.manager.disable)
    logging.disable(disabled)
    for name, (level, propagate, handlers) in loggers.items():
        logger = logging.getLogger(name)
        undo.callback(logger.setLevel, logger.level)
        undo.callback(setattr, logger, "propagate", logger.propagate)
        logger.setLevel(level)
        logger.propagate = propagate
        for handler in _stand_ins(logger, handlers):
            undo.callback(logger.removeHandler, handler)
            logger.addHandler(handler)

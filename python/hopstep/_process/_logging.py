"""A client's logging levels, for its tasks. What they log comes back as they print it."""

import contextlib
import logging
import pickle
import re
import sys
from types import FunctionType
from typing import Any

import cloudpickle

from hopstep import _core

# A handler's level, whether it writes to stdout, and its format, date format and style. If the
# format has fields of the program's, a pickle of the filters and the defaults that may give them.
Handler = tuple[Any, ...]
# What `logging.disable` was given, and each logger's level, `propagate` and handlers.
Settings = tuple[int, dict[str, tuple[int, bool, list[Handler]]]]

_FIELDS = {"asctime", "message", *vars(logging.LogRecord("", 0, "", 0, "", None, None))}
_STYLES = {logging.StrFormatStyle: "{", logging.StringTemplateStyle: "$"}


def watched() -> tuple[dict[str, bool], list[logging.Handler]]:
    """A dict that any `setLevel` or `disable` empties, and the root's handlers."""
    cache: dict[str, bool] = vars(logging.root)["_cache"]
    cache["hopstep"] = True
    return cache, logging.root.handlers


def callbacks() -> list[object]:
    """The code of its modules' own filters and formatters, which any task that logs may run."""
    named = logging.root.manager.loggerDict.copy().values()
    loggers = [logging.root, *(it for it in named if isinstance(it, logging.Logger))]
    handlers = [it for logger in loggers for it in logger.handlers]
    found: list[Any] = [it for each in loggers + handlers for it in each.filters]
    found += [logging.getLogRecordFactory(), *(it.formatter for it in handlers)]
    code = [it if isinstance(it, type | FunctionType) else type(it) for it in found]
    return [it for it in code if _core.origin_of(it)]


def describe() -> Settings | None:
    named = logging.root.manager.loggerDict.copy()
    loggers = {"": logging.root} | {k: v for k, v in named.items() if isinstance(v, logging.Logger)}
    described = {
        name: (logger.level, logger.propagate, _handlers(logger))
        for name, logger in sorted(loggers.items())
        if logger.level != (logging.NOTSET if name else logging.WARNING)
        or (not name and _handlers(logger))
    }
    disabled = logging.root.manager.disable
    return (disabled, described) if disabled or described else None


def _handlers(logger: logging.Logger) -> list[Handler]:
    """The one that writes to the terminal, or else the first: a task has only its streams."""
    handlers = [it for it in logger.handlers if not isinstance(it, logging.NullHandler)]
    if logger is logging.root and logger.level == logging.WARNING:
        handlers = [it for it in handlers if type(it) is logging.StreamHandler]
    handlers.sort(key=lambda it: type(it) is not logging.StreamHandler)
    return [_handler(it) for it in handlers[:1]]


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
        for handler in (_StandIn(logger, it) for it in handlers):
            undo.callback(logger.removeHandler, handler)
            logger.addHandler(handler)

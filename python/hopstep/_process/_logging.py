"""What a client tells its workers of its logging. Saved jobs' pickles name these classes."""

import contextlib
import fcntl
import logging
import os
import re
import sys
import time
from collections.abc import Callable
from types import FunctionType
from typing import Any, NamedTuple

from hopstep import _core
from hopstep._files import folder
from hopstep._process import _log_spares

# A `Spec`, or one of the marks below that stand among a logger's handlers.
Handler = tuple[Any, ...]
# What `logging.disable` was given, and each logger's level, `propagate` and handlers.
Settings = tuple[int, dict[str, tuple[int, bool, list[Handler]]]]
# Each filter's kind, and its pickle if it has one.
Filters = list[tuple[str, bytes]]
# A logger's name, a handler's `name_of`, and how many of the logger's handlers before it have that.
# The last resort has no name.
Place = tuple[str, str, int]

TERMINALS = "<stdout>", "<stderr>"
_OVERRIDES = {"emit", "filter", "format", "handle", "terminator"}
# A launch's records may arrive after the program has taken its handler off.
_described_last: dict[Place, logging.Handler] = {}
# A copy of that, which never changes. Each launch keeps the one of its time.
described: dict[Place, logging.Handler] = {}
_MOST_DESCRIBED = 256


class Spec(NamedTuple):
    """One of the client's handlers."""

    name: str
    kind: str
    level: int
    filters: Filters
    formatter: tuple[str, bytes]
    # All that it does is to write its formatter's text.
    is_plain: bool = True
    # Its `handle` is the usual one, so its filters can run apart from its `emit`.
    is_separable: bool = True
    # Its `emit` leaves the record as it is, for the handlers after it.
    is_stock: bool = True
    to_stdout: bool = False
    # The machine, the encoding and whether it rotates, if other processes can append to its file.
    file: tuple[str, str | None, bool] | None = None
    # Its class, if that is all that makes it differ from a plain one that prints.
    subclass: bytes = b""
    # Of one of the program's classes.
    has_own_formatter: bool = False


class Gate(NamedTuple):
    """What a logger keeps from all handlers. It stands among them."""

    is_disabled: bool
    filters: Filters


class Files(NamedTuple):
    """Among the root's handlers: the client's machine, and by logger and path, its log files."""

    host: str
    # Before format 8, a handler's filters were here.
    paths: dict[tuple[str, str], Filters]


class Factory(NamedTuple):
    """Among the root's handlers: what `setLogRecordFactory` was given."""

    pickled: bytes
    kind: str = ""


class Clock(NamedTuple):
    """Among the root's handlers: the `converter` of all formatters."""

    pickled: bytes


class Globals(NamedTuple):
    """Among the root's handlers: the rest of what the module holds. Each handler is described."""

    level_names: dict[int, str]
    captures_warnings: bool


class Others(NamedTuple):
    """Among the handlers of a logger with no level: some have no copy."""


class File(NamedTuple):
    """Only a job of a format before 8 has one."""

    host: str
    path: str
    encoding: str | None
    level: int
    # Of its filters and its formatter.
    pickled: bytes
    # A handler that prints follows, for other machines.
    is_printed: bool
    rotates: bool = False


class Formatted:
    """While a client's handler has a task's record, in the place of its formatter."""

    def __init__(self, formatter: logging.Formatter | None, record: object, text: str) -> None:
        self.replaced, self._fields, self._text = formatter, vars(record).copy(), text

    def format(self, record: logging.LogRecord) -> str:
        # The handler may have changed the record, as to redact it.
        now = vars(record)
        is_same = now.keys() == self._fields.keys()
        if is_same and all(now[name] is it for name, it in self._fields.items()):
            return self._text
        return (self.replaced or logging.Formatter()).format(record)

    def __getattr__(self, name: str) -> Any:
        return getattr(self.replaced or logging.Formatter(), name)


def _formatter_of(handler: logging.Handler) -> object:
    it: object = handler.formatter
    while type(it) is Formatted:
        it = it.replaced
    return it


def loggers() -> dict[str, logging.Logger]:
    named = logging.root.manager.loggerDict.copy()
    return {"": logging.root} | {k: v for k, v in named.items() if isinstance(v, logging.Logger)}


def _handlers_of(logger: logging.Logger) -> list[logging.Handler]:
    return [it for it in logger.handlers if type(it) is not logging.NullHandler]


def watched() -> list[object]:
    """A dict that any `setLevel` or `disable` empties, and all else that `describe` reads."""
    cache: dict[str, bool] = vars(logging.root)["_cache"]
    cache["hopstep"] = True
    every, made = list(loggers().values()), vars(logging)["_handlerList"]
    always = [cache, made, vars(logging), vars(logging)["_levelToName"]]
    is_configured = any(
        type(it) is not logging.NullHandler and it is not logging.lastResort
        for it in [it() for it in made]
    )
    if is_configured or any(it.filters for it in every):
        both = [it for logger in every for it in (logger, *logger.handlers)]
        lists = [it.filters for it in both] + [it.handlers for it in every]
        return [*always, logging.root.manager.loggerDict, *both, *lists]
    return always


def _callables() -> list[Any]:
    every = list(loggers().values())
    handlers = [it for logger in every for it in logger.handlers]
    filters = [it for each in every + handlers for it in each.filters]
    subclasses = [type(it) for it in handlers if _is_bare_subclass(it)]
    formatters = [*map(_formatter_of, handlers)]
    return [*filters, logging.getLogRecordFactory(), *formatters, *subclasses]


def inputs() -> Callable[[], int]:
    """What it gives differs after a change to what the script's filters and formatters read."""
    return _core.LogInputs(_callables()).digest


def callbacks() -> list[object]:
    """The code of its modules' own filters and formatters, which any task that logs may run."""
    code = [it if isinstance(it, type | FunctionType) else type(it) for it in _callables()]
    return [it for it in code if _core.origin_of(it)]


def describe() -> Settings | None:
    described = {
        name: (logger.level, logger.propagate, parts)
        for name, logger in sorted(loggers().items())
        if (parts := _handlers(logger) + _marks(logger))
        or logger.level != (logging.NOTSET if name else logging.WARNING)
    }
    disabled = logging.root.manager.disable
    return (disabled, described) if disabled or described else None


def kind_of(thing: Any) -> str:
    named = thing if hasattr(thing, "__qualname__") else type(thing)
    return f"{named.__module__}.{named.__qualname__}"


def is_stock(handler: logging.Handler) -> bool:
    is_patched = not _OVERRIDES.isdisjoint(vars(handler))
    return type(handler).__module__ in ("logging", "logging.handlers") and not is_patched


def is_file(handler: logging.Handler) -> bool:
    return is_stock(handler) and isinstance(handler, logging.FileHandler)


def is_plain(handler: logging.Handler) -> bool:
    return is_stock(handler) and isinstance(handler, logging.StreamHandler)


def is_separable(handler: logging.Handler) -> bool:
    steps = [getattr(getattr(handler, it), "__func__", None) for it in ("handle", "filter")]
    return steps == [logging.Handler.handle, logging.Filterer.filter]


def name_of(handler: Any) -> str:
    """It is the same for the handler that the same code makes in a worker."""
    if is_file(handler):
        return handler.baseFilename  # type: ignore[no-any-return]
    if is_plain(handler) and handler.stream in (sys.stdout, sys.stderr):
        return TERMINALS[handler.stream is not sys.stdout]
    if isinstance(target := vars(handler).get("target"), logging.Handler):
        return f"{kind_of(handler)} for {name_of(target)}"
    path = getattr(handler, "baseFilename", getattr(vars(handler).get("stream"), "name", ""))
    return f"{kind_of(handler)} {path if type(path) is str else ''}"


def _places(logger: logging.Logger) -> dict[Place, logging.Handler]:
    names = [name_of(it) for it in _handlers_of(logger)]
    places = [(logger.name, it, names[:at].count(it)) for at, it in enumerate(names)]
    return dict(zip(places, _handlers_of(logger), strict=False))


def handler_at(
    place: Place, of_launch: dict[Place, logging.Handler] | None = None
) -> logging.Handler | None:
    """A client that only awaits another's saved job may have none."""
    if not place[1]:
        return logging.lastResort
    if (own := (of_launch or {}).get(place)) and not getattr(own, "_closed", False):
        return own
    return _places(logging.getLogger(place[0])).get(place) or _described_last.get(place)


def copies() -> dict[Place, bytes]:
    """For a saved job: the pickles of the handlers that a worker does not stand in for exactly."""
    every = [pair for logger in loggers().values() for pair in _places(logger).items()]
    due = [(at, it) for at, it in every if not (at[1] in TERMINALS or _file(it))]
    return {at: data for at, it in due if (data := _log_spares.of_handler(it))}


def _marks(logger: logging.Logger) -> list[Handler]:
    """What stands among its handlers, and is none."""
    gate = Gate(logger.disabled, _described(logger.filters))
    marks: list[Handler] = [gate] if any(gate) or not logger.propagate else []
    if logger is not logging.root:
        return marks
    every = [(name, it) for name, each in sorted(loggers().items()) for it in _handlers_of(each)]
    paths = {(name, name_of(it)): Filters() for name, it in every if is_file(it)}
    marks += [Files(os.uname().nodename, paths)] if every else []
    if (factory := logging.getLogRecordFactory()) is not logging.LogRecord:
        _core.note_log_filters()
        marks.append(Factory(_log_spares.pickled(factory), kind_of(factory)))
    if (clock := vars(logging.Formatter)["converter"]) is not time.localtime:
        marks.append(Clock(_log_spares.whole(clock)))
    names = vars(logging)["_levelToName"].items()
    added = {level: it for level, it in names if vars(logging).get(it) != level}
    rest = Globals(added, vars(logging)["_warnings_showwarning"] is not None)
    return [*marks, rest] if every or any(rest) else marks


def _described(filters: list[Any]) -> Filters:
    if filters:
        _core.note_log_filters()
    return [(kind_of(it), _log_spares.pickled(it)) for it in filters]


def _handlers(logger: logging.Logger) -> list[Handler]:
    """In their order, as one's filter may change the record for the next."""
    global described
    places = _places(logger)
    is_news = any(described.get(place) is not it for place, it in places.items())
    for place, it in places.items():
        _described_last.pop(place, None)
        _described_last[place] = it
        if len(_described_last) > _MOST_DESCRIBED:
            del _described_last[next(iter(_described_last))]
    described = _described_last.copy() if is_news else described
    specs = [*map(_spec, places.values())]
    is_bare = logger is not logging.root and logger.propagate and not logger.level
    is_whole = all(it.file or it.name in TERMINALS for it in specs)
    return [*specs, Others()] if is_bare and not is_whole else [*specs]


def _spec(handler: logging.Handler) -> Spec:
    formatter = _formatter_of(handler)
    is_exact = name_of(handler) in TERMINALS or _file(handler)
    if not is_exact or type(formatter) not in (logging.Formatter, type(None)):
        _core.note_log_filters()
    return Spec(
        name_of(handler),
        kind_of(handler),
        handler.level,
        _described(handler.filters),
        (kind_of(formatter), _log_spares.pickled(formatter)),
        is_plain(handler),
        is_separable(handler),
        is_stock(handler),
        vars(handler).get("stream") is sys.stdout,
        _file(handler),
        _log_spares.whole(type(handler)) if _is_bare_subclass(handler) else b"",
        _core.is_own(type(formatter)),
    )


def _is_bare_subclass(handler: logging.Handler) -> bool:
    prints = vars(handler).get("stream") in (sys.stdout, sys.stderr)
    is_subclass = isinstance(handler, logging.StreamHandler) and not is_stock(handler)
    return (
        prints
        and is_subclass
        and vars(handler).keys() <= {"stream", "handleError", *vars(logging.lastResort)}
    )


def _file(handler: Any) -> tuple[str, str | None, bool] | None:
    if is_file(handler):
        path, stream = handler.baseFilename, handler.stream
        with contextlib.suppress(Exception):
            flags = fcntl.fcntl(stream, fcntl.F_GETFL) if stream else 0
            # With `delay`, it is opened for its first record.
            appends = flags & os.O_APPEND or (not stream and "a" in handler.mode)
            is_regular = os.path.isfile(path) or not (stream or os.path.exists(path))
            if appends and is_regular and not re.match("/proc/|/dev/(std|fd)", path):
                return host_of(path), handler.encoding, hasattr(handler, "doRollover")
    return None


def host_of(path: str) -> str:
    """The host's name, and then what tells a container or a clone that has that name from it."""
    start = folder.describe(os.path.dirname(os.path.realpath(path)))
    return f"{os.uname().nodename}\0{start and (start.place, start.boot)}"

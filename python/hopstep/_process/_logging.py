"""A client's logging, for its tasks. On its machine they append to its log files.

A record that a worker cannot filter or write goes to the client. What else they log is printed.
"""

import contextlib
import fcntl
import functools
import io
import itertools
import logging
import os
import pickle
import re
import sys
import time
from collections import Counter
from collections.abc import Callable
from types import FunctionType
from typing import Any, NamedTuple

from hopstep import _core
from hopstep._files import rollovers
from hopstep._process import _log_spares, _variables

# A handler's level, whether it writes to stdout (`None` if to no terminal), and its format, date
# format and style. If the format has fields of the program's, a pickle of the filters and the
# defaults that may give them, and of the formatter if that is of another class.
Handler = tuple[Any, ...]
# What `logging.disable` was given, and each logger's level, `propagate` and handlers.
Settings = tuple[int, dict[str, tuple[int, bool, list[Handler]]]]
# A logger, and unless it is that itself, a handler's path or its number among the printed ones.
Place = tuple[str, str | None]

_STYLES = {logging.StrFormatStyle: "{", logging.StringTemplateStyle: "$"}
_PLAIN = logging.Formatter()


class File(NamedTuple):
    """It stands among a logger's handlers."""

    # Empty if only the client can filter its records.
    host: str
    path: str
    encoding: str | None
    level: int
    # Of its filters and its formatter.
    pickled: bytes
    # On another machine, its records are printed too.
    is_printed: bool
    rotates: bool = False


class Gate(NamedTuple):
    """What a logger keeps from all handlers. It too stands among them."""

    is_disabled: bool
    # Each filter's kind, and its pickle if it has one.
    filters: list[tuple[str, bytes]]


class Files(NamedTuple):
    """Among the root's handlers: each logger's files, even those that tasks cannot append to."""

    host: str
    # By logger and path: the filters of its handler.
    paths: dict[tuple[str, str], list[tuple[str, bytes]]]


class Factory(NamedTuple):
    """Among the root's handlers: what `setLogRecordFactory` was given."""

    pickled: bytes


class Clock(NamedTuple):
    """Among the root's handlers: the `converter` of all formatters."""

    pickled: bytes


class Others(NamedTuple):
    """Among the handlers of a logger with no level: it has more, which cannot travel."""


class Found(NamedTuple):
    """A logger, before a worker's import."""

    level: int
    is_disabled: bool
    handlers: list[logging.Handler]


def _loggers() -> dict[str, logging.Logger]:
    named = logging.root.manager.loggerDict.copy()
    return {"": logging.root} | {k: v for k, v in named.items() if isinstance(v, logging.Logger)}


def watched() -> list[object]:
    """A dict that any `setLevel` or `disable` empties, and the handlers that may travel."""
    cache: dict[str, bool] = vars(logging.root)["_cache"]
    cache["hopstep"] = True
    if _is_configured():
        both = [it for logger in _loggers().values() for it in (logger, *logger.handlers)]
        lists = [it.filters for it in both] + [it.handlers for it in _loggers().values()]
        return [cache, vars(logging), logging.root.manager.loggerDict, *both, *lists]
    loggers = [it for name, it in _loggers().items() if it.level or not name]
    # Python 3.14's `removeHandler` gives its logger another list.
    return [cache, *(it.handlers for it in loggers), *(it for it in loggers if it.handlers)]


def _callables() -> list[Any]:
    loggers = list(_loggers().values())
    handlers = [it for logger in loggers for it in logger.handlers]
    filters = [it for each in loggers + handlers for it in each.filters]
    return [*filters, logging.getLogRecordFactory(), *(it.formatter for it in handlers)]


def inputs() -> Callable[[], int]:
    """What it gives differs after a change to what the script's filters and formatters read."""
    return _core.LogInputs(_callables()).digest


def callbacks() -> list[object]:
    """The code of its modules' own filters and formatters, which any task that logs may run."""
    code = [it if isinstance(it, type | FunctionType) else type(it) for it in _callables()]
    return [it for it in code if _core.origin_of(it)]


def describe() -> Settings | None:
    marks = {it: _marks(it) for it in _loggers().values()} if _is_configured() else {}
    described = {
        name: (logger.level, logger.propagate, _handlers(logger) + marks.get(logger, []))
        for name, logger in sorted(_loggers().items())
        if logger.level != (logging.NOTSET if name else logging.WARNING)
        or ((not name or logger.propagate) and _handlers(logger))
        or marks.get(logger)
    }
    disabled = logging.root.manager.disable
    return (disabled, described) if disabled or described else None


def _is_configured() -> bool:
    handlers = (it for logger in _loggers().values() for it in logger.handlers)
    return any(_is_file(it) or type(it) is logging.StreamHandler for it in handlers)


def _is_file(handler: logging.Handler) -> bool:
    is_plain = type(handler).__module__ in ("logging", "logging.handlers")
    return is_plain and isinstance(handler, logging.FileHandler)


def _path_of(handler: logging.Handler) -> str:
    if type(handler) is logging.StreamHandler and handler.stream in (sys.stdout, sys.stderr):
        return "<stdout>" if handler.stream is sys.stdout else "<stderr>"
    return getattr(handler, "baseFilename", "")


def take(place: Place, record: logging.LogRecord) -> None:
    """In a client. One that only awaits another's saved job may lack its filters."""
    logger, path = logging.getLogger(place[0]), place[1]
    takers: list[Any] = [it for it in logger.handlers if _path_of(it) == path]
    if path is None and logger.filters:
        takers = [logger]
    if path and path.isdigit():
        printed = [it for it in _printed(logger)[int(path) :][:1] if not _file(it, True)]
        takers = [it for it in printed if it.filters or _has_own_formatter(it)]
    for it in takers[:1]:
        it.handle(record)


def _marks(logger: logging.Logger) -> list[Handler]:
    """What stands among its handlers, and is none."""
    gate = Gate(logger.disabled, _described(logger.filters))
    marks: list[Handler] = [gate] if any(gate) or not logger.propagate else []
    if logger is logging.root:
        paths = {
            (name, _path_of(handler)): _described(handler.filters)
            for name, each in sorted(_loggers().items())
            for handler in each.handlers
            if _is_file(handler) or (handler.filters and _path_of(handler))
        }
        marks += [Files(os.uname().nodename, paths)] if logger.handlers or paths else []
        if (factory := logging.getLogRecordFactory()) is not logging.LogRecord:
            marks.append(Factory(_log_spares.pickled(factory)))
        if (clock := vars(logging.Formatter)["converter"]) is not time.localtime:
            marks.append(Clock(_log_spares.whole(clock)))
    return marks


def _described(filters: list[Any]) -> list[tuple[str, bytes]]:
    if filters:
        _core.note_log_filters()
    return [(_kind(it), _log_spares.pickled(it)) for it in filters]


def _kind(thing: Any) -> str:
    named = thing if hasattr(thing, "__qualname__") else type(thing)
    return f"{named.__module__}.{named.__qualname__}"


def _printed(logger: logging.Logger) -> list[logging.Handler]:
    """Those that write to the terminal, or else the first."""
    handlers = [it for it in logger.handlers if not isinstance(it, logging.NullHandler)]
    if logger is logging.root and logger.level == logging.WARNING:
        handlers = [it for it in handlers if type(it) is logging.StreamHandler or it.filters]
    elif logger is not logging.root and logger.propagate and not logger.level:
        handlers = [it for it in handlers if _is_terminals(it) or it.filters]
    first = sorted(handlers, key=lambda it: type(it) is not logging.StreamHandler)[:1]
    return [*filter(_is_terminals, handlers)] or first


def _is_terminals(handler: logging.Handler) -> bool:
    return _path_of(handler) in ("<stdout>", "<stderr>")


def _has_own_formatter(handler: logging.Handler) -> bool:
    """Whether its texts are not all that there is to it."""
    it = handler.formatter or _PLAIN
    return type(it) is not logging.Formatter or vars(it).keys() != vars(_PLAIN).keys()


def _handlers(logger: logging.Logger) -> list[Handler]:
    sent, printed, is_whole = list[Handler](), _printed(logger), True
    # In their order, as one's filter may change the record for the next.
    for it in logger.handlers:
        file, text = _file(it, it in printed), _handler(it) if it in printed else None
        is_whole &= bool(file) or _is_terminals(it) or type(it) is logging.NullHandler
        sent += filter(None, [file, text])
    is_bare = logger is not logging.root and logger.propagate and not logger.level
    return [*sent, Others()] if sent and is_bare and not is_whole else sent


def _file(handler: Any, is_printed: bool) -> File | None:
    """`None` unless it is a plain one, to which other processes can append."""
    if _is_file(handler):
        path, stream = handler.baseFilename, handler.stream
        with contextlib.suppress(Exception):
            flags = fcntl.fcntl(stream, fcntl.F_GETFL) if stream else 0
            # With `delay`, it is opened for its first record.
            appends = flags & os.O_APPEND or (not stream and "a" in handler.mode)
            is_plain = os.path.isfile(path) or not (stream or os.path.exists(path))
            if appends and is_plain and not re.match("/proc/|/dev/(std|fd)", path):
                pickled = _log_spares.pickled((handler.filters, handler.formatter))
                host = os.uname().nodename if pickled else ""
                file = File(host, path, handler.encoding, handler.level, pickled, is_printed)
                return file._replace(rotates=hasattr(handler, "doRollover"))
    return None


def _handler(handler: logging.Handler) -> Handler:
    stream = getattr(handler, "stream", None)
    to_stdout = stream is sys.stdout if stream in (sys.stdout, sys.stderr) else None
    formatter = handler.formatter
    if formatter is None or type(formatter) is not logging.Formatter:
        formatter = logging.Formatter()
    style = _STYLES.get(type(formatter._style), "%")
    described = handler.level, to_stdout, formatter._fmt, formatter.datefmt, style
    if _has_own_formatter(handler):
        _core.note_log_filters()
        return *described, _log_spares.pickled((handler.filters, {}, handler.formatter))
    if _own_fields(formatter._fmt) or handler.filters:
        defaults = getattr(formatter._style, "_defaults", None) or {}
        return *described, _log_spares.pickled((handler.filters, defaults))
    return described


def _own_fields(text: str | None) -> set[str]:
    return set(re.findall(r"(?:%\(|\{|\$)(\w+)", text or "")) - _log_spares.FIELDS


def _is_kept(stream: object) -> bool:
    name = str(getattr(stream, "name", ""))
    return isinstance(stream, io.StringIO) or (os.path.isfile(name) and name[:5] != "/dev/")


class _StandIn(logging.StreamHandler[Any]):
    """It is silent once the logger has its twin, which a shipped module's import may add."""

    def __init__(self, logger: logging.Logger, described: Handler, number: int) -> None:
        level, to_stdout, text, date_format, style, *pickles = described
        super().__init__(sys.stdout if to_stdout else sys.stderr)
        self.setLevel(level)
        self._level = level
        self._logger, self._number, self._theirs = logger, number, logging.Filterer()
        self._path = "<stdout>" if to_stdout else "<stderr>"
        self._is_terminals = to_stdout is not None
        # A job of format 6 has an empty one, and then a spare with no mark.
        self._pickles = [_log_spares.NEW_VARIABLES + it for it in pickles[1:]] or pickles
        self._is_loaded, self._defaults = not pickles, dict.fromkeys(_own_fields(text), "-")
        self.setFormatter(
            logging.Formatter(text, date_format, style, validate=False, defaults=self._defaults)
        )

    def handle(self, record: logging.LogRecord) -> Any:
        if self._own():
            return False
        fields = vars(record).copy()
        # A filter or a formatter may need the client's web request.
        try:
            for it in self._pickles:
                _log_spares.check(it, record)
            self._load()
            if not (passed := self._theirs.filter(record)):
                return False
            return super().handle(passed if isinstance(passed, logging.LogRecord) else record)
        except Exception:
            return _core.send_record((self._logger.name, str(self._number)), fields)

    def handleError(self, record: logging.LogRecord) -> None:
        if _has_own_formatter(self):
            raise
        super().handleError(record)

    def _load(self) -> None:
        """It imports the program's modules."""
        if not self._is_loaded:
            self._theirs.filters, defaults, *formatter = _log_spares.load(self._pickles[0])
            self._defaults |= defaults
            self.formatter = formatter[0] if formatter else self.formatter
            self._is_loaded = True

    def _own(self) -> logging.Handler | None:
        """The handler that the program has made here for the client's."""
        own = [it for it in self._logger.handlers if type(it) is logging.StreamHandler]
        ours = [it for it in self._logger.handlers if type(it) is _StandIn]
        at = sum(it._path == self._path and it._number < self._number for it in ours)
        twins = [it for it in own if _path_of(it) == self._path][at:]
        # One that only collects a task's records stands for none that prints.
        own = [it for it in own if not (self._is_terminals and _is_kept(it.stream))]
        return next(iter(twins or (own if len(own) >= len(ours) else ())), None)

    def pass_on_settings(self, new: list[logging.Handler]) -> None:
        if (own := self._own()) and own in new:
            is_same = _path_of(own) == self._path and not _variables.imports_differ()
            if is_same := is_same and self._is_terminals:
                own.setLevel(self._level)
            if not _has_own_formatter(own):
                self._load()
                if is_same or _has_own_formatter(self):
                    own.setFormatter(self.formatter)


class _Appender(logging.FileHandler):
    """It is silent once the program's own set-up has given the logger that file."""

    def __init__(self, logger: logging.Logger, file: File) -> None:
        super().__init__(file.path, "a", file.encoding, delay=True)
        self.setLevel(file.level)
        self._level, self._is_near, self._rotates = file.level, _is_near(file), file.rotates
        self._logger, self._pickled = logger, file.pickled
        self._is_loaded = self._has_passed_on = False

    def handle(self, record: logging.LogRecord) -> Any:
        if own := self._own():
            with contextlib.suppress(Exception):
                self._pass_on_filters(own)
            return False
        fields = vars(record).copy()
        # A filter may need the client's web request.
        with contextlib.suppress(Exception):
            if self._is_near:
                _log_spares.check(self._pickled, record)
                self._load()
                return super().handle(record)
        return _core.send_record((self._logger.name, self.baseFilename), fields)

    def _load(self) -> None:
        if self._pickled and not self._is_loaded:
            (self.filters, self.formatter), self._is_loaded = _log_spares.load(self._pickled), True

    def _own(self) -> logging.Handler | None:
        """The handler that the program has made here for the client's."""
        alike = [it for it in self._logger.handlers if _path_of(it) == self.baseFilename]
        own = [it for it in alike if type(it) is not _Appender]
        at = [*(it for it in alike if it not in own), self].index(self)
        return own[min(at, len(own) - 1)] if own else None

    def _pass_on_filters(self, own: logging.Handler) -> None:
        """The client may have added some since the set-up that has made this one."""
        if not self._has_passed_on:
            self._has_passed_on = True
            self._load()
            if self.filters and _Filters not in map(type, own.filters):
                own.addFilter(_Filters(self._logger, own, _described(self.filters)))

    def pass_on_settings(self, new: list[logging.Handler]) -> None:
        """After an import, so that a task's own changes come last."""
        if (own := self._own()) and own in new:
            own.setLevel(self._level)
            self._load()
            if (
                _kind(own.formatter) != _kind(self.formatter)
                or type(own.formatter) is logging.Formatter
            ):
                own.setFormatter(self.formatter)

    def emit(self, record: logging.LogRecord) -> None:
        text = self.format(record) + self.terminator
        hold: Any = rollovers.alone_with if self._rotates else contextlib.nullcontext
        # Anew each time, as the client may have rotated it.
        with hold(self.baseFilename), self._open() as file:
            file.write(text)


_OURS = _Appender, _StandIn


class _Filters:
    """The client's filters of a logger or a handler, less those that it has here too."""

    def __init__(
        self, logger: logging.Logger, handler: Any, described: list[tuple[str, bytes]]
    ) -> None:
        self._holder, self._described = handler or logger, described
        self._place = logger.name, handler and _path_of(handler)
        self._own, self._pickles = list[Any](), list[bytes]()
        self._theirs = logging.Filterer()

    def filter(self, record: logging.LogRecord) -> Any:
        fields = vars(record).copy()
        try:
            if self._own != self._holder.filters:
                self._load()
            for it in self._pickles:
                _log_spares.check(it, record)
            return self._theirs.filter(record)
        except Exception:
            return _core.send_record(self._place, fields)

    def _load(self) -> None:
        # Loading may import the module that adds one here.
        loaded = [(kind, it, it and _log_spares.load(it)) for kind, it in self._described]
        own, theirs = self._holder.filters[:], list[Any]()
        # One that has state differs from its twin, so only their kinds are compared.
        twins = Counter(map(_kind, own))
        for kind, *it in loaded:
            twins[kind] -= 1
            theirs += [it] if twins[kind] < 0 else []
        self._pickles, self._theirs.filters = [it[0] for it in theirs], [it[1] for it in theirs]
        self._own = own


class _Hidden(list[logging.Handler]):
    """A set-up that adds handlers only if there are none must add those that could not travel."""

    def __len__(self) -> int:
        return sum(type(it) not in _OURS for it in self)

    def copy(self) -> "_Hidden":
        return _Hidden(self)


class _Factory:
    """The client's, until an import sets its own here, which may call this one."""

    def __init__(self, pickled: bytes) -> None:
        self._load = functools.cache(functools.partial(_log_spares.load, pickled))

    def __call__(self, *args: Any, **keywords: Any) -> Any:
        # It may need the client's web request.
        with contextlib.suppress(Exception):
            if logging.getLogRecordFactory() is self:
                return self._load()(*args, **keywords)
        return logging.LogRecord(*args, **keywords)


def _clock(pickled: bytes) -> Any:
    kind = functools.cache(lambda: type("", (), {"converter": pickle.loads(pickled)}))
    return staticmethod(lambda seconds: kind()().converter(seconds)) if pickled else time.localtime


def _is_near(file: File) -> bool:
    path = file.path if os.path.exists(file.path) else os.path.dirname(file.path)
    return file.host == os.uname().nodename and os.access(path, os.W_OK)


def _stand_ins(logger: logging.Logger, handlers: list[Handler]) -> list[logging.Handler]:
    files = [it for it in handlers if type(it) is File]
    is_served = any(it.is_printed and _is_near(it) for it in files)
    made, numbers = list[logging.Handler](), itertools.count()
    for it in handlers:
        if type(it) is File:
            made.append(_Appender(logger, it))
        elif type(it) is tuple and not is_served:
            made.append(_StandIn(logger, it, next(numbers)))
    return made


def apply(settings: Settings, undo: contextlib.ExitStack) -> None:
    disabled, loggers = settings
    undo.callback(logging.disable, logging.root.manager.disable)
    logging.disable(disabled)
    _core.expect_forked_records()
    for name, (level, propagate, handlers) in loggers.items():
        logger = logging.getLogger(name)
        undo.callback(logger.setLevel, logger.level)
        undo.callback(setattr, logger, "propagate", logger.propagate)
        logger.setLevel(level)
        logger.propagate = propagate
        for it in handlers:
            if type(it) is Factory:
                logging.setLogRecordFactory(_Factory(it.pickled))
            elif type(it) is Clock:
                # Loading it may import the program's modules.
                logging.Formatter.converter = _clock(it.pickled)
            elif type(it) is Others:
                logger.handlers = _Hidden(logger.handlers)
            elif type(it) is Gate:
                logger.disabled = it.is_disabled
                logger.filters += [_Filters(logger, None, it.filters)] if it.filters else []
        for handler in _stand_ins(logger, handlers):
            undo.callback(logger.removeHandler, handler)
            logger.addHandler(handler)


def before_import() -> dict[logging.Logger, Found]:
    found = {it: Found(it.level, it.disabled, it.handlers[:]) for it in _loggers().values()}
    # An import that adds handlers only if there are none must add its own.
    for logger in [it for it in found if not it.level]:
        own = [it for it in logger.handlers if type(it) not in _OURS]
        logger.handlers = type(logger.handlers)(own)
    return found


def after_import(settings: Settings | None, before: dict[logging.Logger, Found]) -> None:
    """What the client has set comes after what an import, which it too has had, has just set."""
    described = settings[1] if settings else {}
    marks = described[""][2] if "" in described else []
    files = [it for it in marks if type(it) is Files and it.host == os.uname().nodename]
    # `env_vars` may be meant to give workers other files.
    files = [] if _variables.imports_differ() else files
    for name, logger in _loggers().items():
        found = before.get(logger, Found(0, False, []))
        if logger.level != found.level:
            default = logging.NOTSET if name else logging.WARNING
            logger.setLevel(described[name][0] if name in described else default)
        if files:
            logger.disabled = found.is_disabled
        if logger.handlers != found.handlers:
            _mend_handlers(name, logger, found, files[0] if files else None)


def _mend_handlers(name: str, logger: logging.Logger, found: Found, files: Files | None) -> None:
    new = [it for it in logger.handlers if files and _is_file(it) and it not in found.handlers]
    paths = files.paths if files else {}
    extra = [it for it in new if (name, _path_of(it)) not in paths]
    kinds = _OURS if extra or not found.level else (_Appender,) if files else ()
    lost = [it for it in found.handlers if type(it) in kinds]
    kept = [it for it in logger.handlers if it not in extra and it not in lost]
    logger.handlers = type(logger.handlers)(lost + kept)
    # Each comes right after its stand-in, and so in the client's order.
    order = [at for it in found.handlers for at in (it, isinstance(it, _OURS) and it._own())]
    logger.handlers = type(logger.handlers)(sorted(lost + kept, key=(order + kept).index))
    added = [it for it in logger.handlers if it not in found.handlers]
    for it in added:
        if filters := paths.get((name, _path_of(it))):
            it.addFilter(_Filters(logger, it, filters))
    for it in logger.handlers:
        if isinstance(it, _Appender | _StandIn):
            with contextlib.suppress(Exception):
                it.pass_on_settings(new if type(it) is _Appender else added)

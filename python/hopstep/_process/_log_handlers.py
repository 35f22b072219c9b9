"""In a worker: each of the client's handlers gets each record once.

A record's steps run here for as long as the worker can do just what the client would: they may read
the task's data. From the first step that it cannot, the client has the rest.
See journal/2430-records-reach-the-clients-handlers.md.
"""

import contextlib
import copy
import functools
import io
import logging
import os
import sys
import threading
import weakref
from collections import Counter
from collections.abc import Iterator
from typing import Any

from hopstep import _core
from hopstep._files import rollovers, writers
from hopstep._files.worker import is_held
from hopstep._process import _log_records, _log_spares, _variables
from hopstep._process._log_records import Delivery, Step
from hopstep._process._logging import (
    TERMINALS,
    Filters,
    Place,
    Spec,
    host_of,
    is_file,
    is_plain,
    kind_of,
    name_of,
)

_call_handlers, _format = logging.Logger.callHandlers, logging.Handler.format
# The handlers that were made by an import that the client has run too.
repeated = weakref.WeakSet[logging.Handler]()
# Records that the client's factory has yet to make, and those that the client has whole.
_unmade, _taken = weakref.WeakSet[logging.LogRecord](), weakref.WeakSet[logging.LogRecord]()


class _ThisThread(threading.local):
    imports = 0
    is_in_factory = False
    way: "_Way | None" = None


this_thread = _ThisThread()


class _ForTheClient(BaseException):
    """Not an `Exception`, for which a handler would print the record as it is."""


class _Copies:
    """The client's filters of a logger or a handler, less those that it has here too."""

    def __init__(self, holder: logging.Filterer, described: Filters) -> None:
        self._holder, self._described = holder, described
        self._own: list[Any] | None = None
        self._pickles, self._theirs = list[bytes](), logging.Filterer()

    def run(self, record: logging.LogRecord) -> Any:
        if self._own != self._holder.filters:
            self._load()
        for it in self._pickles:
            _log_spares.check(it, record)
        return self._theirs.filter(record)

    def _load(self) -> None:
        # Loading may import the module that adds one here.
        loaded = [(kind, it, it and _log_spares.load(it)) for kind, it in self._described]
        own, theirs = self._holder.filters[:], list[Any]()
        # One that has state differs from its twin, so only their kinds are compared.
        twins = Counter(map(kind_of, own))
        for kind, *it in loaded:
            twins[kind] -= 1
            theirs += [it] if twins[kind] < 0 else []
        self._pickles, self._theirs.filters = [it[0] for it in theirs], [it[1] for it in theirs]
        self._own = own


def added_filters(holder: logging.Filterer, described: Filters) -> logging.Filterer:
    """Those that the client lacks."""
    theirs, added = Counter(kind for kind, _ in described), logging.Filterer()
    for it in holder.filters:
        theirs[kind_of(it)] -= 1
        added.filters += [it] if theirs[kind_of(it)] < 0 and not isinstance(it, _Copies) else []
    return added


class LoggersFilters(_Copies):
    def filter(self, record: logging.LogRecord) -> Any:
        fields = vars(record).copy()
        if record in _unmade:
            self._hand_over(record, Step.FACTORY)
        try:
            return self.run(record)
        except Exception:
            _restore(record, fields)
        self._hand_over(record, Step.FILTERS)
        return False

    def _hand_over(self, record: logging.LogRecord, step: Step) -> None:
        assert isinstance(self._holder, logging.Logger)
        _hand_over(self._holder, record, step, added_filters(self._holder, self._described))


class _TwinsFilters(_Copies):
    def __init__(self, twin: logging.Handler, stand_in: "StandIn") -> None:
        super().__init__(twin, stand_in.spec.filters)
        self._place = stand_in.place

    def filter(self, record: logging.LogRecord) -> Any:
        if (way := this_thread.way) and way.handler is self._holder:
            return self.run(record)
        # Another handler has called this one.
        with contextlib.suppress(Exception):
            return self.run(record)
        _log_records.send(record, Step.HANDLERS, [Delivery(self._place)])
        return False


class StandIn(logging.StreamHandler[Any]):
    """It holds the place of one of the client's handlers. The program may make that one's twin."""

    def __init__(self, place: Place, spec: Spec) -> None:
        logging.StreamHandler.__init__(self, sys.stdout if spec.to_stdout else sys.stderr)
        self._stand_in_for(place, spec)

    def _stand_in_for(self, place: Place, spec: Spec) -> None:
        self.place, self.spec, self.level = place, spec, spec.level
        self.copies = _Copies(self, spec.filters)
        self.prints = spec.name in TERMINALS
        self.has_copy = self.prints or _is_near(spec)
        # It may be the client's machine after a reboot.
        self.is_namesake = not self.has_copy and _is_near(spec, by_name=True)
        self._copied = functools.cache(functools.partial(_log_spares.load, spec.formatter[1]))
        # The formatters in whose place the client's is used.
        self.outdated: dict[logging.Handler, object] = {self: None}
        # An import has made the client's handler here too, so to remove that one removes this.
        self.needs_twin = False

    def handle(self, record: logging.LogRecord) -> Any:
        """For a handler or a task that calls this one itself."""
        with _Way(record) as way:
            way.give(self, twins(logging.getLogger(self.place[0])).get(self, self))
        return True

    @functools.cached_property
    def of_subclass(self) -> logging.Handler:
        """For a job that may have no client."""
        return _made(_log_spares.load(self.spec.subclass), {"stream": self.stream})

    def renew_formatter(self, handler: logging.Handler, record: logging.LogRecord) -> None:
        if handler in self.outdated and handler.formatter is self.outdated[handler]:
            copied = self._copied()
            _log_spares.check(self.spec.formatter[1], record)
            handler.formatter = self.outdated[handler] = copied


def _made(kind: Any, attributes: dict[str, object]) -> logging.Handler:
    def give_up(record: logging.LogRecord) -> None:
        raise _ForTheClient

    logging.Handler.__init__(it := kind.__new__(kind))
    vars(it).update(attributes, handleError=give_up)
    return it  # type: ignore[no-any-return]


_copy_of = functools.lru_cache(64)(lambda data: _made(*_log_spares.load(data)))


def _copy_in_use(place: Place) -> bytes | None:
    """A silent submitter may come back. It is still sent what a copy might keep to itself."""
    if (data := _core.handler_for_unheard(place)) or not _core.is_submitter_silent():
        return data
    data = _core.without_client(lambda: _core.handler_for_unheard(place))
    stream = data and vars(_copy_of(data)).get("stream")
    return data if isinstance(stream, io.TextIOWrapper) else None


class Appender(StandIn, logging.FileHandler):
    def __init__(self, place: Place, spec: Spec) -> None:
        assert spec.file
        _, encoding, self._rotates = spec.file
        logging.FileHandler.__init__(self, spec.name, "a", encoding, delay=True)
        self._stand_in_for(place, spec)

    def emit(self, record: logging.LogRecord) -> None:
        text = self.format(record) + self.terminator
        hold: Any = rollovers.alone_with if self._rotates else contextlib.nullcontext
        # Anew each time, as the client may have rotated it.
        with hold(self.baseFilename), self._open() as file:
            file.write(text)


def _is_near(spec: Spec, by_name: bool = False) -> bool:
    """A job that 0.7.0 saved has only the host's name."""
    if not spec.file:
        return False
    host = spec.file[0].partition("\0")[0] if by_name else spec.file[0]
    if host not in (os.uname().nodename, host_of(spec.name)):
        return False
    path = spec.name if os.path.exists(spec.name) else os.path.dirname(spec.name)
    return os.access(path, os.W_OK)


def twins(logger: logging.Logger) -> dict[StandIn, logging.Handler]:
    """The handlers that the program has made here for the client's."""
    lacking = [it for it in logger.handlers if isinstance(it, StandIn)]
    free = [it for it in logger.handlers if not isinstance(it, StandIn) and _may_be_twin(it)]
    found = dict[StandIn, logging.Handler]()
    for is_like in (has_name_of, _is_of_kind) if free else ():
        for stand_in in [it for it in lacking if it not in found]:
            if twin := next((it for it in free if is_like(it, stand_in.spec)), None):
                found[stand_in] = free.pop(free.index(twin))
                if stand_in.spec.filters and _TwinsFilters not in map(type, twin.filters):
                    twin.addFilter(_TwinsFilters(twin, stand_in))
    return found


def _may_be_twin(handler: logging.Handler) -> bool:
    """One that only collects a task's records stands for none of the client's."""
    is_buffer = any(
        kind_of(it) == "logging.handlers.BufferingHandler" for it in type(handler).mro()
    )
    is_buffer = is_buffer and not vars(handler).get("target")
    collects = is_buffer or isinstance(vars(handler).get("stream"), io.StringIO)
    return handler in repeated or not collects


def has_name_of(handler: logging.Handler, spec: Spec) -> bool:
    return name_of(handler) == spec.name


def _is_of_kind(handler: logging.Handler, spec: Spec) -> bool:
    """Its stream may differ here, or its file be named by the time."""
    if kind_of(handler) != spec.kind or is_file(handler):
        return False
    both_print = spec.name.endswith(TERMINALS) and name_of(handler).endswith(TERMINALS)
    return handler in repeated or both_print


def _path(logger: logging.Logger, level: int) -> Iterator[tuple[StandIn | None, logging.Handler]]:
    """The handlers that a record meets, each with the stand-in of the client's that it is."""
    at: logging.Logger | None = logger
    while at:
        handlers = at.handlers[:]
        found = twins(at) if handlers[1:] else {}
        for it in handlers:
            handler = found.get(it, it) if isinstance(it, StandIn) else it
            is_removed = isinstance(handler, StandIn) and handler.needs_twin
            if level >= handler.level and it not in found.values() and not is_removed:
                yield it if isinstance(it, StandIn) else None, handler
        at = at.parent if at.propagate else None


def _has_handlers(logger: logging.Logger | None) -> bool:
    while logger and not [*logger.handlers]:
        logger = logger.parent if logger.propagate else None
    return logger is not None


def _restore(record: logging.LogRecord, fields: dict[str, Any]) -> None:
    vars(record).clear()
    vars(record).update(fields)


def _filtered(verdict: Any, record: logging.LogRecord) -> logging.LogRecord | None:
    return verdict if isinstance(verdict, logging.LogRecord) else record if verdict else None


class _Way:
    """One record's way through the client's handlers."""

    def __init__(self, record: logging.LogRecord, step: Step = Step.HANDLERS) -> None:
        self.record, self._step = record, step
        self.handler: logging.Handler | None = None
        self.text = ""
        self._is_handed_over = step != Step.HANDLERS
        self.places = list[Delivery]()
        # Those for which a copy could do all that is left.
        self._given = dict[StandIn, logging.Handler]()
        self._is_sent = self._is_printed = self._is_private = False

    def __enter__(self) -> "_Way":
        self._outer, this_thread.way = this_thread.way, self
        return self

    def __exit__(self, *error: object) -> None:
        this_thread.way = self._outer
        self._send(self.record)
        if not self._is_printed and (self._is_sent or self.text):
            text = "" if self._is_private else self.text
            _log_records.show(self.record, text, self._is_sent)

    def give(self, stand_in: StandIn, handler: logging.Handler) -> None:
        if not self._is_handed_over:
            self._given[stand_in] = handler
            fields, self.handler = vars(self.record).copy(), handler
            try:
                return self._serve(stand_in, handler)
            except (Exception, _ForTheClient):
                _restore(self.record, fields)
            finally:
                self.handler = None
            # With no client, the later handlers' copies are all that there is.
            self._is_handed_over, self._is_private = _core.has_client(), True
        verdict = added_filters(handler, stand_in.spec.filters).filter(self.record)
        if record := _filtered(verdict, self.record):
            self._add(stand_in, record, False)

    def _serve(self, stand_in: StandIn, handler: logging.Handler) -> None:
        spec, is_twin = stand_in.spec, handler is not stand_in
        is_here = stand_in.has_copy or (
            is_twin and not (handler in repeated and _core.has_client())
        )
        is_here = is_here or (stand_in.is_namesake and _core.is_unheard())
        is_bare = spec.subclass and spec.is_separable and not is_twin
        if is_bare and _core.is_in_task() and not _core.has_client():
            return self._serve_copy(stand_in, stand_in.of_subclass)
        if not is_here and (data := _copy_in_use(stand_in.place)):
            whole = _copy_of(data)
            _log_spares.check(data, self.record)
            return self._serve_copy(stand_in, whole)
        if is_here:
            stand_in.renew_formatter(handler, self.record)
        if not spec.is_separable:
            if not is_here:
                raise _ForTheClient
            handler.handle(self.record)
            return
        record = (
            self.record if is_twin else _filtered(stand_in.copies.run(self.record), self.record)
        )
        if not (record := record and _filtered(handler.filter(record), record)):
            self._is_private = True
        elif is_here:
            _log_records.emit(handler, record)
            self._is_printed |= stand_in.prints
            # Only the node's log has what is printed outside a task.
            if stand_in.prints and not _core.is_in_task():
                self._add(stand_in, record, True)
        else:
            self._is_handed_over = not spec.is_stock and _core.has_client()
            self._add(stand_in, record, True, self._text_for_client(stand_in, handler, record))

    def _serve_copy(self, stand_in: StandIn, whole: logging.Handler) -> None:
        stand_in.renew_formatter(stand_in, self.record)
        whole.formatter, whole.filters = stand_in.formatter, [stand_in.copies.run, stand_in]
        self.handler = whole
        if not whole.handle(self.record):
            self._is_private = True
        elif vars(whole).get("stream") in (sys.stdout, sys.stderr):
            self._is_printed = True
        else:
            self._is_sent = True

    def _text_for_client(
        self, stand_in: StandIn, handler: logging.Handler, record: logging.LogRecord
    ) -> str | None:
        """If its formatter may read the task's data, or is not the client's."""
        spec = stand_in.spec
        is_clients = stand_in.outdated.get(handler, self) is handler.formatter
        # A library's may ask for the exception that is being handled, as structlog's does.
        is_stock = spec.formatter[0] in ("", "logging.Formatter", kind_of(None))
        needs_task = spec.has_own_formatter or not is_clients
        needs_task |= not is_stock and sys.exc_info()[1] is not None
        with contextlib.suppress(Exception):
            if needs_task or spec.is_plain:
                stand_in.renew_formatter(handler, record)
                text = _format(handler, record if needs_task else copy.copy(record))
                self.text = text if spec.is_plain else self.text
                return text if needs_task else None
        return None

    def _add(
        self,
        stand_in: StandIn,
        record: logging.LogRecord,
        has_passed: bool,
        text: str | None = None,
    ) -> None:
        if record is not self.record:
            self._send(self.record)
        self.places.append(Delivery(stand_in.place, has_passed, text))
        if record is not self.record or not self._is_handed_over:
            self._send(record)

    def _send(self, record: logging.LogRecord) -> None:
        if self.places:
            _log_records.send(record, self._step, self.places)
            sent, self.places, self._is_sent = {it.place for it in self.places}, [], True
            with contextlib.suppress(Exception):
                if not _core.await_receipt():
                    _core.without_client(lambda: self._serve_unconfirmed(sent))

    def _serve_unconfirmed(self, sent: set[Place]) -> None:
        for stand_in in [it for it in self._given if it.place in sent]:
            handler, outer = self._given.pop(stand_in), self.handler
            if stand_in.is_namesake or _core.handler_for_unheard(stand_in.place):
                self.handler = handler
                with contextlib.suppress(Exception, _ForTheClient):
                    self._serve(stand_in, handler)
                self.handler = outer


def _hand_over(
    logger: logging.Logger, record: logging.LogRecord, step: Step, added: logging.Filterer
) -> None:
    """Before any handler. The task's own go on with the record that is here."""
    if record in _taken or _is_repeated():
        return
    _taken.add(record)
    record = copy.copy(record)
    if not (theirs := _filtered(added.filter(record), record)):
        return
    with _Way(theirs, step) as way:
        for stand_in, handler in _path(logger, record.levelno):
            if stand_in:
                way.give(stand_in, handler)
        if not _has_handlers(logger) and record.levelno >= logging.WARNING:
            way.places.append(Delivery((logger.name, "", 0)))


def is_in_repeated_import() -> bool:
    """Of a module that `per_worker` does not name."""
    if not this_thread.imports:
        return False
    frame = next(filter(writers.is_import, writers.running()), None)
    return is_held(frame.f_globals["__name__"] if frame else None)


def _is_repeated() -> bool:
    """The client's own import has logged it."""
    return is_in_repeated_import() and not _variables.imports_differ()


def call_handlers(logger: logging.Logger, record: logging.LogRecord) -> None:
    if _is_repeated():
        return
    if record in _unmade:
        _hand_over(logger, record, Step.FACTORY, logging.Filterer())
    is_taken = record in _taken
    if not (is_taken or _has_handlers(logger)):
        return _call_handlers(logger, record)
    with _Way(record) as way:
        for stand_in, handler in _path(logger, record.levelno):
            if not stand_in:
                handler.handle(record)
            elif not is_taken:
                way.give(stand_in, handler)


def formatted(handler: logging.StreamHandler[Any], record: logging.LogRecord) -> str:
    way = this_thread.way
    if not (way and way.handler is handler and (isinstance(handler, StandIn) or is_plain(handler))):
        return _format(handler, record)
    try:
        way.text = _format(handler, record)
    except Exception:
        raise _ForTheClient from None
    return way.text


class Factory:
    """The client's. An import or a set-up may make its twin, which may call this one."""

    def __init__(self, pickled: bytes, kind: str) -> None:
        self._load = functools.cache(functools.partial(_log_spares.load, pickled))
        self._needs_launch, self.kind = pickled.startswith(_log_spares.NEW_VARIABLES), kind

    def __call__(self, *args: Any, **keywords: Any) -> Any:
        now = logging.getLogRecordFactory()
        has_twin = kind_of(now) == self.kind if self.kind else now is not self
        if has_twin or this_thread.is_in_factory or this_thread.imports:
            return logging.LogRecord(*args, **keywords)
        this_thread.is_in_factory = True
        try:
            # It may need the client's web request.
            with contextlib.suppress(Exception):
                if not (self._needs_launch and _core.has_client()):
                    make, _ = self._load(), self._needs_launch and _core.enter_log_variables(False)
                    return make(*args, **keywords)
        finally:
            this_thread.is_in_factory = False
        record = logging.LogRecord(*args, **keywords)
        # An earlier format's job goes on as it was saved, with plain records.
        if self.kind:
            _unmade.add(record)
        return record

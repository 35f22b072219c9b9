"""Gives a worker its client's logging, and keeps that over the imports that it repeats."""

import contextlib
import functools
import logging
import os
import pickle
import time
from typing import Any, NamedTuple

from hopstep import _core
from hopstep._process import _log_handlers, _logging, _variables
from hopstep._process._log_handlers import Appender, StandIn, repeated, this_thread
from hopstep._process._logging import Files, Settings, Spec, kind_of, name_of
from hopstep._saved import v0_6_logs

_make_handler, _basic_config = logging.Handler.__init__, logging.basicConfig
# What an import has given `basicConfig`, which does nothing once the root has stand-ins.
_offered: list[logging.Handler] = []
# The client's factory, and the last that an import has set.
_factories: dict[str, Any] = {}


class Found(NamedTuple):
    """A logger, before a worker's import."""

    level: int
    is_disabled: bool
    handlers: list[logging.Handler]
    # Each handler's level and formatter.
    settings: list[tuple[int, object]]


class _Hidden(list[logging.Handler]):
    """A set-up that adds handlers only if there are none must add those that have no copy."""

    def __len__(self) -> int:
        return sum(not isinstance(it, StandIn) for it in self)

    def copy(self) -> "_Hidden":
        return _Hidden(self)


@functools.cache
def _install() -> None:
    @functools.wraps(_make_handler)
    def make(handler: logging.Handler, *args: Any, **keywords: Any) -> None:
        _make_handler(handler, *args, **keywords)
        if _log_handlers.is_in_repeated_import():
            repeated.add(handler)

    @functools.wraps(_basic_config)
    def configure(**options: Any) -> None:
        if this_thread.imports and options.get("handlers"):
            options["handlers"] = [*options["handlers"]]
            _offered.extend(options["handlers"])
        _basic_config(**options)

    hooks = {
        (logging.Handler, "__init__"): make,
        (logging, "basicConfig"): configure,
        (logging.Logger, "callHandlers"): _log_handlers.call_handlers,
        (logging.StreamHandler, "format"): _log_handlers.formatted,
    }
    for (holder, name), it in hooks.items():
        setattr(holder, name, it)
    _core.expect_forked_records()
    os.register_at_fork(after_in_parent=_core.watch_forked_records)


def _clock(pickled: bytes) -> Any:
    kind = functools.cache(lambda: type("", (), {"converter": pickle.loads(pickled)}))
    return staticmethod(lambda seconds: kind()().converter(seconds)) if pickled else time.localtime


def apply(settings: Settings, undo: contextlib.ExitStack) -> None:
    _install()
    disabled, loggers = settings
    undo.callback(logging.disable, logging.root.manager.disable)
    logging.disable(disabled)
    for name, (level, propagate, handlers) in loggers.items():
        logger = logging.getLogger(name)
        undo.callback(logger.setLevel, logger.level)
        undo.callback(setattr, logger, "propagate", logger.propagate)
        logger.setLevel(level)
        logger.propagate = propagate
        for it in handlers:
            _apply_mark(logger, it)
        specs = [it for it in handlers if type(it) is Spec] or v0_6_logs.specs(name, settings)
        for at, spec in enumerate(specs):
            place = logger.name, spec.name, [it.name for it in specs[:at]].count(spec.name)
            handler = (Appender if spec.file else StandIn)(place, spec)
            undo.callback(logger.removeHandler, handler)
            logger.addHandler(handler)


def _apply_mark(logger: logging.Logger, it: object) -> None:
    match it:
        case _logging.Factory(pickled, kind):
            _factories["client"] = _log_handlers.Factory(pickled, kind)
            logging.setLogRecordFactory(_factories["client"])
        case _logging.Clock(pickled):
            # Loading it may import the program's modules.
            logging.Formatter.converter = _clock(pickled)
        case _logging.Others():
            logger.handlers = _Hidden(logger.handlers)
        case _logging.Gate(is_disabled, filters):
            logger.disabled = is_disabled
            logger.filters[:0] = [_log_handlers.LoggersFilters(logger, filters)] if filters else []
        case _logging.Globals(level_names, captures_warnings):
            for level, name in level_names.items():
                logging.addLevelName(level, name)
            logging.captureWarnings(captures_warnings)


def _settings(handler: logging.Handler) -> tuple[int, object]:
    return handler.level, handler.formatter


def _give_clients_settings(stand_in: StandIn, handler: logging.Handler) -> None:
    if not _variables.imports_differ():
        handler.setLevel(stand_in.spec.level)
        # The import's own has the worker's data.
        kind = kind_of(handler.formatter)
        is_plain = kind in ("logging.Formatter", kind_of(None))
        if is_plain or kind != (stand_in.spec.formatter[0] or kind):
            stand_in.outdated[handler] = handler.formatter


def before_import() -> dict[logging.Logger, Found]:
    every = _logging.loggers().values()
    found = {
        it: Found(it.level, it.disabled, it.handlers[:], [*map(_settings, it.handlers)])
        for it in every
    }
    # An import that adds handlers only if there are none must add its own.
    for logger in [it for it in found if not it.level]:
        own = [it for it in logger.handlers if not isinstance(it, StandIn)]
        logger.handlers = type(logger.handlers)(own)
    # One that wraps the factory must find what the client's import found.
    if "import" in _factories and logging.getLogRecordFactory() is _factories["client"]:
        logging.setLogRecordFactory(_factories["import"])
    _factories["before"] = logging.getLogRecordFactory()
    this_thread.imports += 1
    return found


def after_import(settings: Settings | None, before: dict[logging.Logger, Found]) -> None:
    """What the client has set comes after what an import, which it too has had, has just set."""
    this_thread.imports -= 1
    described = settings[1] if settings else {}
    marks = described[""][2] if "" in described else []
    # `env_vars` may be meant to give workers other handlers.
    marks = [] if _variables.imports_differ() else marks
    files = [it for it in marks if type(it) is Files and it.host == os.uname().nodename]
    is_whole = _logging.Globals in map(type, marks)
    for name, logger in _logging.loggers().items():
        found = before.get(logger, Found(0, False, [], []))
        if logger.level != found.level:
            default = logging.NOTSET if name else logging.WARNING
            logger.setLevel(described[name][0] if name in described else default)
        if files or is_whole:
            logger.disabled = found.is_disabled
        if logger.handlers != found.handlers or (_offered and not name):
            _mend_handlers(name, logger, found, files[0] if files else None, is_whole)
        # It may have taken a stand-in for the handler that its `basicConfig` has made.
        for it, earlier in zip(found.handlers, found.settings, strict=False):
            if isinstance(it, StandIn) and _settings(it) != earlier:
                _give_clients_settings(it, it)
    _offered.clear()
    _mend_factory()


def _mend_factory() -> None:
    now, theirs = logging.getLogRecordFactory(), _factories.get("client")
    is_imports = now is not _factories["before"] or now is _factories.get("import")
    if theirs and theirs.kind and is_imports and kind_of(now) != theirs.kind:
        _factories["import"] = now
        logging.setLogRecordFactory(theirs)


def _mend_handlers(
    name: str, logger: logging.Logger, found: Found, files: Files | None, is_whole: bool
) -> None:
    """`is_whole` says that the client has no handlers but those that have stand-ins."""
    ours = [it for it in found.handlers if isinstance(it, StandIn)]
    ours = [it for it in ours if is_whole or files or not found.level or it in logger.handlers]
    own = [it for it in logger.handlers if not isinstance(it, StandIn)]
    offered = [it for it in _offered if not name and it not in own and _was_taken(it, ours)]
    logger.handlers = type(logger.handlers)([*ours, *own, *offered])
    twins = _log_handlers.twins(logger)

    def is_extra(it: logging.Handler) -> bool:
        if it in found.handlers or it in twins.values() or type(it) is logging.NullHandler:
            return False
        if _logging.is_file(it) and it not in offered:
            return bool(files and (name, name_of(it)) not in files.paths)
        return it in offered or (is_whole and it in repeated)

    logger.handlers = type(logger.handlers)(it for it in logger.handlers if not is_extra(it))
    for stand_in in ours:
        stand_in.needs_twin = twins.get(stand_in) in [*repeated]
    for stand_in, twin in twins.items():
        if twin not in found.handlers:
            _give_clients_settings(stand_in, twin)


def _was_taken(handler: logging.Handler, stand_ins: list[StandIn]) -> bool:
    """Whether the client's `basicConfig` seems to have added its own such handler."""
    specs = [it.spec for it in stand_ins if it.spec.kind == kind_of(handler)]
    return any(not _log_handlers.added_filters(handler, it.filters).filters for it in specs)

"""Formats before 8 describe only a client's files and terminals, each in its own way."""

import logging
import os
import pickle
import re
from collections.abc import Callable
from typing import Any

from hopstep._process import _log_spares
from hopstep._process._logging import TERMINALS, File, Files, Filters, Handler, Settings, Spec


def specs(name: str, settings: Settings) -> list[Spec]:
    """Of one logger."""
    handlers = settings[1][name][2]
    marks = settings[1][""][2] if "" in settings[1] else []
    paths = next((it.paths for it in marks if type(it) is Files), {})
    files = [it for it in handlers if type(it) is File]
    is_served = any(it.is_printed and it.host == os.uname().nodename for it in files)
    found = list[Spec]()
    for it in handlers:
        if type(it) is File:
            found.append(_file(it, paths.get((name, it.path))))
        elif type(it) is tuple and not is_served:
            found.append(_terminal(it, paths.get((name, TERMINALS[not it[1]]))))
    return found


def _file(it: File, filters: Filters | None) -> Spec:
    formatter = "", _later(it.pickled, _formatter, it.pickled)
    filters = filters or [("", _later(it.pickled, _filters, it.pickled))]
    file = it.host, it.encoding, it.rotates
    return Spec(it.path, "logging.FileHandler", it.level, filters, formatter, file=file)


def _terminal(described: Handler, filters: Filters | None) -> Spec:
    level, to_stdout, text, date_format, style, *pickles = described
    # A job of format 6 has an empty one, and then a spare with no mark.
    pickles = [_log_spares.NEW_VARIABLES + it for it in pickles[1:]] or pickles
    data = pickles[0] if pickles else pickle.dumps(([], {}))
    formatter = "", _later(data, _terminals_formatter, data, text, date_format, style)
    filters = filters or [("", _later(data, _filters, data))]
    name, kind = TERMINALS[not to_stdout], "logging.StreamHandler"
    return Spec(name, kind, level, filters, formatter, to_stdout=bool(to_stdout))


def _later(data: bytes, function: Callable[..., object], *args: object) -> bytes:
    """A pickle of the call's result, which is a spare if `data` is."""

    class Call:
        def __reduce__(self) -> tuple[Any, ...]:
            return function, args

    return data and data[: data.index(pickle.PROTO)] + pickle.dumps(Call())


def _filters(data: bytes) -> logging.Filterer:
    joined = logging.Filterer()
    joined.filters = _log_spares.load(data)[0]
    return joined


def _formatter(data: bytes) -> object:
    return _log_spares.load(data)[1]


def _terminals_formatter(data: bytes, text: str, date_format: str, style: Any) -> object:
    _, defaults, *own = _log_spares.load(data)
    fields = set(re.findall(r"(?:%\(|\{|\$)(\w+)", text or "")) - _log_spares.FIELDS
    defaults = dict.fromkeys(fields, "-") | defaults
    return own[0] if own else logging.Formatter(text, date_format, style, False, defaults=defaults)

"""A log record on its way from a task to its client's handlers."""

import contextlib
import contextvars
import enum
import functools
import io
import logging
import pickle
import sys
import threading
from collections import deque
from collections.abc import Iterator, Mapping
from typing import Any, NamedTuple

from hopstep import _core
from hopstep._process import _log_spares, _logging
from hopstep._process._logging import Place

_PLAIN = {str, int, float, bool, type(None)}
# Of a value's pickle. A larger one goes as its text.
_MOST_BYTES = 1 << 20
_MOST_ITEMS = 256
_MOST_WAITING = 10_000
_STAMPS = {"created", "msecs", "relativeCreated", "process", "processName"}
_STAMPS |= {"thread", "threadName", "taskName"}


class Step(enum.IntEnum):
    """The first that is left to the client."""

    FACTORY = 0
    FILTERS = 1
    HANDLERS = 2


class Delivery(NamedTuple):
    place: Place
    # The handler's filters have passed the record.
    has_passed: bool = False
    # What its formatter has made of it in the task.
    text: str | None = None


class _Waiting(NamedTuple):
    context: contextvars.Context
    handler: logging.Handler
    record: logging.LogRecord
    text: str | None


# They have failed on hopstep's thread. A handler may use a connection of the main thread's.
_for_main_thread = deque[_Waiting]()


class _Text(str):
    """In the place of a value that the client cannot have."""

    __repr__ = str.__str__


class _Limited(io.BytesIO):
    def write(self, data: Any) -> int:
        if self.tell() + memoryview(data).nbytes > _MOST_BYTES:
            raise pickle.PicklingError("too large")
        return super().write(data)


class _Pickler(pickle.Pickler):
    def reducer_override(self, it: object) -> Any:
        # A copy would be finalised, and a ref would be given away.
        if hasattr(type(it), "__del__") or type(it) is _core.ObjectRef:
            raise pickle.PicklingError("only the task may have it")
        return NotImplemented


def _pickled(value: object) -> bytes:
    with contextlib.suppress(Exception):
        _Pickler(file := _Limited()).dump(value)
        return file.getvalue()
    return b""


def _text(form: str, value: object) -> str:
    # By a record, as a ref's text that one makes is known to be only logged.
    with contextlib.suppress(Exception):
        record = logging.LogRecord.__new__(logging.LogRecord)
        record.msg, record.args = form, (value,)
        return record.getMessage()[:_MOST_BYTES]
    return f"<{type(value).__name__}>"


def _pack(value: Any, forms: list[str]) -> Any:
    """A plain value, or a tuple. `forms` make the texts of it, of its items, and so on.

    A container's other items outlast one that has no pickle.
    """
    kind, inner = type(value), forms[1:]
    if kind in _PLAIN:
        return value[:_MOST_BYTES] if kind is str else value
    if inner and kind in (dict, tuple, list) and len(value) <= _MOST_ITEMS:
        if kind is not dict:
            return kind, [_pack(it, inner) for it in value]
        if set(map(type, value)) <= _PLAIN:
            return dict, {key: _pack(it, inner) for key, it in value.items()}
    return _pickled(value), _text(forms[0], value)


def _unpack(packed: Any, as_text: bool = False) -> Any:
    if type(packed) is not tuple:
        return packed
    if packed[0] is dict:
        return {key: _unpack(it, as_text) for key, it in packed[1].items()}
    if packed[0] in (tuple, list):
        return packed[0](_unpack(it, as_text) for it in packed[1])
    with contextlib.suppress(Exception):
        if not as_text:
            return pickle.loads(packed[0])
    return _Text(packed[1])


def _message(record: logging.LogRecord) -> str | None:
    with contextlib.suppress(Exception):
        return record.getMessage()
    return None


def send(record: logging.LogRecord, step: Step, places: list[Delivery]) -> None:
    """In a worker."""
    fields, error, task = vars(record).copy(), None, None
    if info := fields.pop("exc_info", None):
        with contextlib.suppress(Exception):
            fields["exc_text"] = logging.Formatter().formatException(info)
            error = _core.pack_error(info[1], info[2])
    with contextlib.suppress(RuntimeError):
        task = _core.current()
    context = contextvars.copy_context().items()
    variables = {it.name: _pickled(value) for it, value in context if it.name[:7] != "hopstep"}
    of_args = ["%s", "%r" if type(record.msg) is str and "%r" in record.msg else "%s", "%r"]
    of_others = ["%s", "%r", "%r"]
    fields = {k: _pack(it, of_args if k == "args" else of_others) for k, it in fields.items()}
    sent = int(step), places, fields, _message(record), error, variables, task
    _core.send_record(pickle.dumps(sent))


def show(record: logging.LogRecord, text: str, is_sent: bool) -> None:
    """For `hopstep logs`: a plain handler's text of a record, or else only where it is from."""
    place = f"{record.levelname} from {record.pathname}:{record.lineno}"
    if text or is_sent:
        text = text or f"hopstep: a log record, {place}, is only for its client's handlers"
        _core.show_record(text + "\n", is_sent)


def emit(handler: logging.Handler, record: logging.LogRecord) -> None:
    """The rest of `handle`, after the filters."""
    with _locked(handler):
        handler.emit(record)


@contextlib.contextmanager
def _locked(handler: logging.Handler) -> Iterator[None]:
    handler.acquire()
    try:
        yield
    finally:
        handler.release()


def _record(packed: dict[str, Any], message: str | None, error: object) -> logging.LogRecord:
    record = logging.LogRecord.__new__(logging.LogRecord)
    vars(record).update({name: _unpack(it) for name, it in packed.items()}, exc_info=None)
    with contextlib.suppress(Exception):
        # A formatter would take that text in place of its own.
        record.exc_info, record.exc_text = _core.unpack_error(error), None
    # An argument's text may depend on the task's data.
    if message is not None and _message(record) != message:
        record.msg, record.args = (_unpack(packed[it], as_text=True) for it in ("msg", "args"))
        if _message(record) != message:
            record.msg, record.args = message, ()
    return record


def _remade(sent: logging.LogRecord) -> logging.LogRecord:
    args = (sent.args,) if isinstance(sent.args, Mapping) else sent.args
    where, rest = (sent.pathname, sent.lineno), (sent.exc_info, sent.funcName, sent.stack_info)
    record = logging.getLogRecordFactory()(sent.name, sent.levelno, *where, sent.msg, args, *rest)
    own = vars(record).keys() - _STAMPS
    vars(record).update({name: it for name, it in vars(sent).items() if name not in own})
    record.exc_text = record.exc_text or sent.exc_text
    return record


@functools.lru_cache(1024)
def _variables(name: str, modules: int) -> list[contextvars.ContextVar[Any]]:
    """Code may also look through its whole context, so one that no module has is made."""
    values = [it for home in [*sys.modules.values()] for it in [*_core.variables_of(home).values()]]
    found = {it for it in values if type(it) is contextvars.ContextVar and it.name == name}
    return [*found] or [contextvars.ContextVar(name)]


def _set_variables(pickles: dict[str, bytes]) -> None:
    of_launch = [*contextvars.copy_context()]
    for name, pickled in pickles.items():
        with contextlib.suppress(Exception):
            value, named = pickle.loads(pickled), [it for it in of_launch if it.name == name]
            for it in named or _variables(name, len(sys.modules)):
                it.set(value)


def take(data: bytes, drops_printing: bool, handlers: dict[Place, logging.Handler] | None) -> str:
    """In a client, in the context of the launch. Gives what is to be said of any failure."""
    step, places, fields, message, error, variables, task = pickle.loads(data)
    places = [it for it in places if not (drops_printing and _prints(it.place[1]))]
    _set_variables(variables)
    _core.stand_in_for_task(task)
    record: Any = _record(fields, message, error)
    try:
        record = _remade(record) if step == Step.FACTORY else record
    except Exception as error:
        return _left_out(record, "the factory", error)
    try:
        verdict = step == Step.HANDLERS or logging.getLogger(record.name).filter(record)
    except Exception as error:
        return _left_out(record, "a filter", error)
    record = verdict if isinstance(verdict, logging.LogRecord) else record
    return "".join(_give(record, handlers, *it) for it in places) if verdict else ""


def _prints(name: str) -> bool:
    return not name or name.endswith(_logging.TERMINALS)


def _give(
    record: logging.LogRecord,
    handlers: dict[Place, logging.Handler] | None,
    place: Place,
    has_passed: bool,
    text: str | None,
) -> str:
    if not (handler := _logging.handler_at(place, handlers)):
        return ""
    try:
        if not _logging.is_separable(handler):
            return _try(handler, record, None)
        verdict = has_passed or handler.filter(record)
    except Exception as error:
        return _left_out(record, "a filter", error)
    record = verdict if isinstance(verdict, logging.LogRecord) else record
    return _try(handler, record, text) if verdict else ""


def _try(handler: logging.Handler, record: logging.LogRecord, text: str | None) -> str:
    is_last = _logging.is_stock(handler) or len(_for_main_thread) >= _MOST_WAITING
    is_last = is_last or threading.get_ident() == threading.main_thread().ident
    changes: dict[str, object] = {}
    # Another thread's record must not meet these, so they need the handler's lock.
    if not is_last and _logging.is_separable(handler):
        changes["handleError"] = _log_spares.pass_on
    if text is not None:
        changes["formatter"] = _logging.Formatted(handler.formatter, record, text)
    # Its records keep their order.
    if is_last or not any(it.handler is handler for it in _for_main_thread.copy()):
        try:
            if _logging.is_separable(handler):
                with _locked(handler), _lent(handler, changes):
                    handler.emit(record)
            else:
                handler.handle(record)
            return ""
        except Exception as error:
            if is_last:
                return _left_out(record, "a handler", error)
    _for_main_thread.append(_Waiting(contextvars.copy_context(), handler, record, text))
    _core.note_waiting_records()
    return ""


@contextlib.contextmanager
def _lent(handler: logging.Handler, changes: dict[str, object]) -> Iterator[None]:
    """It has those attributes for one record."""
    own = vars(handler)
    before = {name: own[name] for name in changes if name in own}
    own.update(changes)
    try:
        yield
    finally:
        # The program may have set its own meanwhile.
        for name in [it for it in changes if own.get(it) is changes[it]]:
            if name in before:
                own[name] = before[name]
            else:
                del own[name]


def take_waiting() -> None:
    """As a wait ends."""
    if threading.get_ident() != threading.main_thread().ident:
        return _core.note_waiting_records()
    while _for_main_thread:
        context, handler, record, text = _for_main_thread.popleft()
        if failure := context.run(_try, handler, record, text):
            sys.stderr.write(failure)


def _left_out(record: logging.LogRecord, step: str, error: Exception) -> str:
    place, kind = f"{record.pathname}:{record.lineno}", type(error).__name__
    return f"hopstep: a task's log record from {place} is left out, as {step} raised {kind}\n"

//! A task's log records reach each of its client's handlers once (journal/1260).
//!
//! A worker may have a twin of a handler, from an import or as a stand-in. A record lists the handlers and filters that
//! it has met there, and the client gives it to the rest.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use hopstep_protocol::{Printed, Stream};
use pyo3::exceptions::{PyException, PyValueError};
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{IntoPyDict, PyDict, PyString};
use pyo3::{ffi, intern};

use crate::imported;
use crate::worker::{attempts, mailbox, output};

/// A larger record is printed.
const MAX_BYTES: usize = 1 << 20;
/// The kind of a worker's filter that runs all of the client's.
const ALL_FILTERS: &str = "hopstep._process._logging._Filters";

static IS_WANTED: AtomicBool = AtomicBool::new(true);
/// `Logger.callHandlers` as it was, and a JSON encoder. A client may have a `json` of its own.
static TOOLS: PyOnceLock<[Py<PyAny>; 2]> = PyOnceLock::new();

// Every CPython exports it, though it is outside the stable ABI.
unsafe extern "C" {
    fn PyInstanceMethod_New(function: *mut ffi::PyObject) -> *mut ffi::PyObject;
}

/// The kinds of its logger's filters, each handler's logger and kind, and the logger that did not propagate it.
type Met = (Vec<String>, Vec<[String; 2]>, Option<String>);

/// In a fork server. A handler would not do, as `basicConfig` and others take any for a finished set-up.
pub fn install(py: Python<'_>) -> PyResult<()> {
    let class = imported!(py, "logging", "Logger")?;
    let options = [("default", py.get_type::<PyString>())].into_py_dict(py)?;
    let encode = py.import("json")?.call_method("JSONEncoder", (), Some(&options))?.getattr("encode")?;
    let tools = [class.getattr("callHandlers")?.unbind(), encode.unbind()];
    TOOLS.get_or_init(py, || tools);
    let ours = wrap_pyfunction!(call_handlers, py)?;
    // SAFETY: it gives a new reference, or null with an error set.
    class.setattr("callHandlers", unsafe {
        Bound::from_owned_ptr_or_err(py, PyInstanceMethod_New(ours.as_ptr()))
    }?)
}

/// For a client whose every handler has a twin here.
#[pyfunction]
pub fn send_no_records() {
    IS_WANTED.store(false, Relaxed);
}

#[pyfunction]
fn call_handlers(logger: &Bound<'_, PyAny>, record: &Bound<'_, PyAny>) -> PyResult<()> {
    let py = logger.py();
    let [original, encode] = TOOLS.get(py).expect("set with the hook");
    let as_usual = || original.call1(py, (logger, record)).map(drop);
    let Some((worker, attempt)) = output::live_attempt() else { return as_usual() };
    let (fields, me) = (record.getattr(intern!(py, "__dict__"))?, Bound::new(py, attempts::current(py)?)?);
    for name in [intern!(py, "task_id"), intern!(py, "job_id"), intern!(py, "node")] {
        fields.call_method1(intern!(py, "setdefault"), (name, me.getattr(name)?))?;
    }
    if !IS_WANTED.load(Relaxed) {
        return as_usual();
    }
    let (mut met, mut printer) = (Met::default(), None);
    met.0 = list(logger, "filters")?.iter().map(kind).collect::<PyResult<_>>()?;
    let ours = imported!(py, "hopstep._workers._output", "TaskStream")?;
    let prints =
        |handler: &Bound<'_, PyAny>| handler.getattr("stream").is_ok_and(|it| it.get_type().is(ours));
    let (mut has_handlers, mut is_printed, mut file) = (false, false, None);
    for (name, logger) in lineage(logger)? {
        for handler in list(&logger, "handlers")? {
            has_handlers = true;
            let is_relay = handler.getattr_opt(intern!(py, "_hopstep_relays"))?.is_some();
            if !is_relay {
                met.1.push([name.clone(), kind(&handler)?]);
                if handle(&handler, record)? {
                    is_printed |= prints(&handler);
                    file = file.or(handler.hasattr(intern!(py, "baseFilename"))?.then_some(handler));
                }
            } else if takes(&handler, record)? {
                printer = Some(handler);
            }
        }
        met.2 = Some(name);
    }
    let last_resort = imported!(py, "logging", "__dict__")?.get_item("lastResort")?;
    if !has_handlers && !last_resort.is_none() && takes(&last_resort, record)? {
        printer = Some(last_resort);
    }
    // The task may have redirected the stream, to read or drop what is logged.
    if let Some(handler) = printer.take_if(|it| !prints(it)) {
        handle(&handler, record)?;
    }
    let writer = printer.as_ref().or(file.as_ref()).filter(|_| !is_printed);
    match pack(record, writer, printer.is_none(), met, encode.bind(py)) {
        Ok(text) => {
            worker.send(&output::message(attempt.ticket, mailbox::current_call(py), Stream::Record, text))
        }
        Err(error) if !error.is_instance_of::<PyException>(py) => return Err(error),
        Err(_) => printer.iter().try_for_each(|it| handle(it, record).map(drop))?,
    }
    Ok(())
}

/// Its text is in `writer`'s format. The node keeps that, and a client with no handler prints it unless it `is_written`.
fn pack(
    record: &Bound<'_, PyAny>,
    writer: Option<&Bound<'_, PyAny>>,
    is_written: bool,
    met: Met,
    encode: &Bound<'_, PyAny>,
) -> PyResult<String> {
    let py = record.py();
    let text = writer.map(|it| it.call_method1("format", (record,))).transpose()?;
    let fields = record.getattr("__dict__")?.cast_into::<PyDict>()?.copy()?;
    // Structured loggers give a dict, which their formatters take apart.
    if !record.getattr("msg")?.is_instance_of::<PyDict>() {
        fields.set_item("msg", record.call_method0("getMessage")?)?;
    }
    let error = record.getattr("exc_info")?;
    if error.is_truthy()? && !record.getattr("exc_text")?.is_truthy()? {
        let formatter = imported!(py, "logging", "Formatter")?.call0()?;
        fields.set_item("exc_text", formatter.call_method1("formatException", (error,))?)?;
    }
    fields.set_item("args", py.None())?;
    fields.set_item("exc_info", py.None())?;
    let whole = (&fields, met.0, met.1, met.2, is_written).into_pyobject(py)?;
    let json: String = match try_to_encode(encode, &whole)? {
        Some(json) => json,
        None => {
            for (name, value) in fields.copy()? {
                if try_to_encode(encode, &value)?.is_none() {
                    fields.set_item(name, value.str()?)?;
                }
            }
            encode.call1((whole,))?.extract()?
        }
    };
    let packed = format!("{}\0{json}", text.map(|it| format!("{it}\n")).unwrap_or_default());
    if packed.len() > MAX_BYTES { Err(PyValueError::new_err("the record is too large")) } else { Ok(packed) }
}

/// `None` for a cycle, or a key such as a tuple. The encoder's `default` sees neither.
fn try_to_encode(encode: &Bound<'_, PyAny>, value: &Bound<'_, PyAny>) -> PyResult<Option<String>> {
    match encode.call1((value,)) {
        Err(error) if error.is_instance_of::<PyException>(value.py()) => Ok(None),
        json => json?.extract(),
    }
}

/// In a client. False if it is to be printed, for lack of a handler.
pub fn deliver(py: Python<'_>, printed: &Printed) -> PyResult<bool> {
    let parts = imported!(py, "json", "loads")?.call1((printed.stream.split(&printed.text).1,))?;
    let (mut filters, mut handlers, last): Met =
        (parts.get_item(1)?.extract()?, parts.get_item(2)?.extract()?, parts.get_item(3)?.extract()?);
    let mut record = imported!(py, "logging", "makeLogRecord")?.call1((parts.get_item(0)?,))?;
    let name: String = record.getattr("name")?.extract()?;
    let logger = imported!(py, "logging", "getLogger")?.call1((name,))?;
    if logger.getattr("disabled")?.is_truthy()? {
        return Ok(true);
    }
    let is_filtered = filters.iter().any(|it| it == ALL_FILTERS);
    for filter in list(&logger, "filters")? {
        if !is_filtered && !take(&mut filters, &kind(&filter)?) {
            let verdict = filter.getattr_opt("filter")?.unwrap_or(filter).call1((&record,))?;
            if !verdict.is_truthy()? {
                return Ok(true);
            } else if verdict.is_instance(imported!(py, "logging", "LogRecord")?)? {
                record = verdict;
            }
        }
    }
    let (mut has_handlers, mut outcome) = (false, Ok(()));
    for (name, logger) in lineage(&logger)? {
        for handler in list(&logger, "handlers")? {
            has_handlers = true;
            if !take(&mut handlers, &[name.clone(), kind(&handler)?]) {
                outcome = outcome.and(handle(&handler, &record).map(drop));
            }
        }
        if last.as_ref() == Some(&name) {
            break;
        }
    }
    outcome.and(parts.get_item(4)?.is_truthy()).map(|is_written| has_handlers || is_written)
}

/// Each twin stands for only one.
fn take<T: PartialEq>(met: &mut Vec<T>, wanted: &T) -> bool {
    met.iter().position(|it| it == wanted).map(|index| met.swap_remove(index)).is_some()
}

/// The loggers that a record of this one reaches, by name.
fn lineage<'py>(logger: &Bound<'py, PyAny>) -> PyResult<Vec<(String, Bound<'py, PyAny>)>> {
    let (mut found, mut next) = (Vec::new(), logger.clone());
    while !next.is_none() {
        found.push((next.getattr("name")?.to_string(), next.clone()));
        if !next.getattr("propagate")?.is_truthy()? {
            break;
        }
        next = next.getattr("parent")?;
    }
    Ok(found)
}

fn list<'py>(logger: &Bound<'py, PyAny>, name: &str) -> PyResult<Vec<Bound<'py, PyAny>>> {
    logger.getattr(name)?.try_iter()?.collect()
}

/// What twins have in common: their file, or else their class or function.
fn kind(thing: &Bound<'_, PyAny>) -> PyResult<String> {
    let py = thing.py();
    if thing.get_type().is(imported!(py, "hopstep._process._logging", "_StandIn")?) {
        return Ok("logging.StreamHandler".into());
    }
    match thing.getattr_opt(intern!(py, "baseFilename"))? {
        Some(path) => Ok(path.to_string()),
        None => imported!(py, "hopstep._process._logging", "_kind")?.call1((thing,))?.extract(),
    }
}

fn takes(handler: &Bound<'_, PyAny>, record: &Bound<'_, PyAny>) -> PyResult<bool> {
    record.getattr("levelno")?.ge(handler.getattr("level")?)
}

/// Whether it passed the handler's level and filters.
fn handle(handler: &Bound<'_, PyAny>, record: &Bound<'_, PyAny>) -> PyResult<bool> {
    Ok(takes(handler, record)? && handler.call_method1("handle", (record,))?.is_truthy()?)
}

//! A value's repr, in bounded time and space.

use std::time::{Duration, Instant};

use hopstep_protocol::debug::Variable;
use pyo3::exceptions::PyBaseException;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PySlice, PyString, PyTuple};

use super::known::{Scalar, is_table};
use super::plain::{Shape, shape};
use super::reprs::{self, Known};
use super::{members, sandbox};
use crate::frames::unwrapped;
use crate::guard::unseen;
use crate::host::object_id;
use crate::interrupts;

const MAX_DEPTH: usize = 50;
/// How deep in a value an object's fields are shown.
const MAX_FIELD_DEPTH: usize = 3;
/// Python refuses to print an integer of much more than this.
const MAX_INT_BITS: u64 = 14_000;

/// A repr of up to `whole` bytes is shown whole. A longer one is cut to `cut` bytes.
#[derive(Clone, Copy)]
pub(crate) struct Width {
    whole: usize,
    cut: usize,
}

impl Width {
    pub const EXPRESSION: Self = Self { whole: 64 << 10, cut: 1000 };
    pub const VARIABLE: Self = Self { whole: 16 << 10, cut: 500 };
    pub const SNAPSHOT: Self = Self { whole: 2000, cut: 1000 };
    pub const RESULT: Self = Self { whole: 1000, cut: 500 };
    pub const BRIEF: Self = Self { whole: 100, cut: 80 };
}

/// What to do about a value that only user code can display.
#[derive(Clone, Copy)]
pub(crate) enum Reprs {
    /// Give up, so that the caller can try in the sandbox.
    Refuse,
    /// The same, unless `reprs` knows what its own repr would show.
    Known,
    /// Show only its type, unless `reprs` knows what its own repr would show.
    Stored,
    /// In the sandbox: call its `__repr__`, for this long in all.
    Call(Duration),
}

enum Halt {
    Full,
    Refused,
}

impl From<PyErr> for Halt {
    /// Plain data only fails to display if it changes meanwhile. What is written so far still stands.
    fn from(error: PyErr) -> Self {
        interrupts::keep(&error);
        Self::Full
    }
}

struct Writer {
    text: String,
    limit: usize,
    reprs: Reprs,
    started: Instant,
    /// The containers that are being written.
    open: Vec<usize>,
}

impl Writer {
    fn put(&mut self, text: &str) -> Result<(), Halt> {
        self.text.push_str(&text[..text.floor_char_boundary(self.limit + 4)]);
        if self.text.len() > self.limit { Err(Halt::Full) } else { Ok(()) }
    }

    fn put_repr(&mut self, value: &Bound<'_, PyAny>) -> Result<(), Halt> {
        self.put(&value.repr()?.to_string_lossy())
    }

    fn value(&mut self, value: &Bound<'_, PyAny>) -> Result<(), Halt> {
        match shape(value) {
            Shape::Int => match value.call_method0("bit_length")?.extract::<u64>()? {
                bits if bits > MAX_INT_BITS => self.put(&format!("<int of {bits} bits>")),
                _ => self.put_repr(value),
            },
            Shape::Scalar(Scalar::Numpy) if matches!(self.reprs, Reprs::Stored) => {
                self.put(&value.str()?.to_string_lossy())
            }
            Shape::Float | Shape::Atom | Shape::Scalar(_) => self.put_repr(value),
            Shape::Text => {
                self.put_repr(&value.get_item(PySlice::new(value.py(), 0, self.limit as isize + 1, 1))?)
            }
            Shape::List => self.container(value, "[", "]"),
            Shape::Tuple => self.container(value, "(", if value.len()? == 1 { ",)" } else { ")" }),
            Shape::Set | Shape::FrozenSet if value.is_empty()? => self.put_repr(value),
            Shape::Set | Shape::Dict => self.container(value, "{", "}"),
            Shape::FrozenSet => self.container(value, "frozenset({", "})"),
            // A ref's own `repr` would count as the task's look at its id.
            Shape::Foreign => match object_id(value) {
                Some(id) => self.put(&format!("ObjectRef({id})")),
                None => self.foreign(value),
            },
        }
    }

    fn container(&mut self, value: &Bound<'_, PyAny>, open: &str, close: &str) -> Result<(), Halt> {
        self.put(open)?;
        let address = value.as_ptr() as usize;
        if self.open.len() == MAX_DEPTH || self.open.contains(&address) {
            self.put("...")?;
            return self.put(close.trim_start_matches(','));
        }
        self.open.push(address);
        let (is_dict, dict) = (value.is_instance_of::<PyDict>(), value.py().get_type::<PyDict>());
        let items = if is_dict { dict.call_method1("items", (value,))? } else { value.clone() };
        for (index, item) in items.try_iter()?.enumerate() {
            let item = item?;
            self.put(if index == 0 { "" } else { ", " })?;
            if is_dict {
                self.value(&item.get_item(0)?)?;
                self.put(": ")?;
                self.value(&item.get_item(1)?)?;
            } else {
                self.value(&item)?;
            }
        }
        self.open.pop();
        self.put(close)
    }

    fn foreign(&mut self, value: &Bound<'_, PyAny>) -> Result<(), Halt> {
        let name = type_name(value);
        let left = match self.reprs {
            Reprs::Refuse => return Err(Halt::Refused),
            Reprs::Known => {
                let is_known = match reprs::known(value).filter(|_| self.open.len() < MAX_FIELD_DEPTH) {
                    Some(Known::Fields(fields)) => fields.len() < reprs::MAX_FIELDS,
                    known => matches!(known, Some(Known::Whole)),
                };
                return if is_known { self.stored(value, &name) } else { Err(Halt::Refused) };
            }
            Reprs::Stored => return self.stored(value, &name),
            Reprs::Call(limit) => limit.saturating_sub(self.started.elapsed()),
        };
        if left.is_zero() {
            return self.put(&format!("<{name} object>"));
        }
        match sandbox::within(value.py(), left, || value.repr()) {
            Some(Ok(text)) => match (text.to_string_lossy(), unwrapped(value)) {
                // The default repr would name only the decorator's class.
                (text, Some(function)) if text.contains(" object at 0x") => self.value(&function),
                (text, _) => self.put(&text),
            },
            Some(Err(error)) => {
                let raised = type_name(error.value(value.py()));
                self.put(&format!("<{name} object, whose repr raised {raised}>"))
            }
            None => self.put(&format!("<{name} object, whose repr takes too long>")),
        }
    }

    /// Enough of an object to tell it from others of its class, as fifty children differ only in that.
    fn stored(&mut self, value: &Bound<'_, PyAny>, name: &str) -> Result<(), Halt> {
        if is_table(value) {
            return self.put(&format!("<{name} of shape {}>", value.getattr("shape")?));
        } else if let Some(function) = unwrapped(value) {
            return self.value(&function);
        }
        let fields = match reprs::known(value).filter(|_| self.open.len() < MAX_FIELD_DEPTH) {
            None => return self.put(&format!("<{name} object>")),
            Some(Known::Whole) => return self.put_repr(value),
            Some(Known::Items) => return self.container(value, &format!("{name}(["), "])"),
            Some(Known::Entries) => return self.container(value, &format!("{name}({{"), "})"),
            Some(Known::Fields(fields)) => fields,
        };
        self.put(&format!("{name}("))?;
        self.open.push(value.as_ptr() as usize);
        for (index, (field, item)) in fields.iter().enumerate() {
            self.put(if index == 0 { "" } else { ", " })?;
            if *field != index.to_string() {
                self.put(&format!("{field}="))?;
            }
            self.value(item)?;
        }
        self.open.pop();
        self.put(")")
    }
}

pub(crate) fn type_name(value: &Bound<'_, PyAny>) -> String {
    value.get_type().name().map_or_else(|_| "?".to_owned(), |name| name.to_string_lossy().into_owned())
}

/// `None` only for `Reprs::Refuse`.
pub(crate) fn display(value: &Bound<'_, PyAny>, width: Width, reprs: Reprs) -> Option<String> {
    // Some of the trusted reprs are Python.
    let _unseen = unseen();
    let mut writer =
        Writer { text: String::new(), limit: width.whole, reprs, started: Instant::now(), open: Vec::new() };
    match writer.value(value) {
        Ok(()) => Some(writer.text),
        Err(Halt::Refused) => None,
        Err(Halt::Full) => {
            let start = &writer.text[..writer.text.floor_char_boundary(width.cut)];
            let length = (shape(value) != Shape::Foreign).then(|| value.len().ok()).flatten();
            Some(
                length
                    .map_or_else(|| format!("{start}..."), |length| format!("{start}... (length {length})")),
            )
        }
    }
}

/// A few words about a value. No user code runs.
pub(crate) fn brief(value: &Bound<'_, PyAny>) -> String {
    display(value, Width::BRIEF, Reprs::Stored).unwrap_or_default()
}

/// `None` only for `Reprs::Refuse`.
pub(crate) fn variable(name: &str, value: &Bound<'_, PyAny>, width: Width, reprs: Reprs) -> Option<Variable> {
    Some(Variable {
        name: name.to_owned(),
        display: display(value, width, reprs)?,
        type_name: type_name(value),
        children: members::count(value),
        object: object_id(value),
    })
}

/// A call's arguments as they would stand between its brackets, in short. No user code runs.
pub(crate) fn arguments<'py>(arguments: impl Iterator<Item = (Option<String>, Bound<'py, PyAny>)>) -> String {
    const MAX_BYTES: usize = 240;
    let mut text = String::new();
    for (name, value) in arguments {
        if !text.is_empty() {
            text.push_str(", ");
        }
        if text.len() > MAX_BYTES {
            return text + "...";
        }
        text.extend(name.map(|name| name + "="));
        text.push_str(&brief(&value));
    }
    text
}

/// An exception's type, and its arguments unless it hides them. No user code runs.
pub(crate) fn exception(py: Python<'_>, error: &PyErr) -> String {
    let value = error.value(py);
    let arguments = || -> PyResult<Bound<'_, PyTuple>> {
        Ok(py
            .get_type::<PyBaseException>()
            .getattr("args")?
            .call_method1("__get__", (value,))?
            .cast_into()?)
    };
    let name = type_name(value);
    let Some(given) = arguments().ok().filter(|_| reprs::shows_arguments(value)) else { return name };
    match given.get_item(0).map(Bound::cast_into_exact::<PyString>) {
        Err(_) => name,
        Ok(Ok(message)) if name != "KeyError" && (given.len() == 1 || name == "SyntaxError") => {
            format!("{name}: {}", shorten(&message.to_string_lossy()))
        }
        _ => format!("{name}: {}", self::arguments(given.iter().map(|argument| (None, argument)))),
    }
}

pub(crate) fn shorten(text: &str) -> String {
    let end = text.floor_char_boundary(Width::EXPRESSION.cut);
    format!("{}{}", &text[..end], if end < text.len() { "..." } else { "" })
}

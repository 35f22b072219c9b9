//! What a connection is, and which of its attributes are settings. No library is known by its name.

use std::collections::BTreeSet;
use std::ffi::{CStr, c_char};

use pyo3::prelude::*;
use pyo3::types::{PyCFunction, PyDict, PyString, PyType};
use pyo3::{ffi, intern};

use crate::imported;
use crate::state::code::is_function;
use crate::state::part::dict_of;
use crate::state::shape::{is_constant, is_own};

pub struct Setting {
    name: Py<PyString>,
    value: Py<PyAny>,
    summary: String,
    is_lost: bool,
}

impl Setting {
    pub fn describe(&self, py: Python<'_>) -> (String, String) {
        let when = if self.is_lost { " from after the import" } else { "" };
        (self.name.bind(py).to_string(), format!("{}{when}", self.summary))
    }

    /// A source's table that travels has the options, but not what its library has done for them.
    pub fn differ_if_set(&mut self, py: Python<'_>, travels: impl Fn(&str) -> bool) {
        self.is_lost = self.summary != "{}" && travels(&self.name.bind(py).to_string());
    }

    /// Another thread may not be allowed to ask.
    pub fn has_changed(&self, connection: &Bound<'_, PyAny>) -> bool {
        let now = read(connection, self.name.bind(connection.py()));
        let is_same = |it: &Bound<'_, PyAny>| {
            it.is(&self.value) && !it.is_instance_of::<PyDict>()
                || it.is_exact_instance_of::<PyString>() && it.eq(&self.value).unwrap_or(false)
                || summary(it).as_ref() == Some(&self.summary)
        };
        now.is_some_and(|it| !is_same(&it))
    }
}

/// It is a connection, or a source of them, such as an engine.
pub fn has_settings(class: &Bound<'_, PyType>) -> bool {
    is_connection(class) || class.hasattr(intern!(class.py(), "connect")).unwrap_or(false) && !is_own(class)
}

/// A source sets each connection by these as it lends it, so an idle one shows nothing. Only its own methods change them.
fn tables_of_options(source: &Bound<'_, PyAny>) -> Vec<String> {
    let kinds = source.get_type().mro().iter().filter_map(|it| dict_of(&it));
    let entries = dict_of(source).into_iter().chain(kinds).filter_map(|it| it.copy().ok()).flatten();
    let names = entries.filter(|it| it.1.is_instance_of::<PyDict>()).map(|it| it.0.to_string());
    names.filter(|it| it.starts_with('_') && it.ends_with("options")).collect()
}

/// It has the methods that PEP 249 asks for.
pub fn is_connection(class: &Bound<'_, PyType>) -> bool {
    let py = class.py();
    [intern!(py, "commit"), intern!(py, "cursor")].iter().all(|it| class.hasattr(it).unwrap_or(false))
}

pub fn is_closed(connection: &Bound<'_, PyAny>) -> bool {
    let closed = connection.getattr_opt(intern!(connection.py(), "closed")).ok().flatten();
    closed.is_some_and(|it| is_constant(&it) && it.is_truthy().unwrap_or(false))
}

/// The `wanted` attributes that a library's class lets its users set, and whose values have a summary.
pub fn of(connection: &Bound<'_, PyAny>, wanted: impl Fn(&str) -> bool) -> PyResult<Vec<Setting>> {
    let (py, mut names) = (connection.py(), Vec::new());
    let is_source = !is_connection(&connection.get_type());
    for class in connection.get_type().mro().iter().filter(|it| !is_source && !is_own(it)) {
        names.extend(native_fields(class.cast()?));
        for entry in class.getattr(intern!(py, "__dict__"))?.call_method0("items")?.try_iter()? {
            let (name, it): (Bound<PyAny>, Bound<PyAny>) = entry?.extract()?;
            if it.get_type().is(imported!(py, "builtins", "property")?) && !it.getattr("fset")?.is_none() {
                names.push(name.to_string());
            }
        }
    }
    names.retain(|it| !it.starts_with('_') && wanted(it));
    names.extend(
        is_source.then(|| tables_of_options(connection)).into_iter().flatten().filter(|it| wanted(it)),
    );
    names.sort_unstable();
    names.dedup();
    let setting = |name: &String| {
        let name = PyString::intern(py, name);
        let value = read(connection, &name)?;
        // A connection's own dict is what its library works on.
        Some(()).filter(|()| is_source || !value.is_instance_of::<PyDict>())?;
        Some(Setting {
            summary: summary(&value)?,
            name: name.unbind(),
            value: value.unbind(),
            is_lost: false,
        })
    };
    Ok(names.iter().filter_map(setting).collect())
}

/// A property may connect and run a query, so it is never called. It counts if `_name` keeps its value.
pub fn read<'py>(connection: &Bound<'py, PyAny>, name: &Bound<'py, PyString>) -> Option<Bound<'py, PyAny>> {
    let entry = connection.get_type().mro().iter().find_map(|it| dict_of(&it)?.get_item(name).ok()?);
    let property = imported!(name.py(), "builtins", "property").ok()?;
    if entry.is_some_and(|it| it.is_instance(property).unwrap_or(true)) {
        dict_of(connection)?.get_item(format!("_{name}")).ok()?
    } else {
        connection.getattr(name).ok()
    }
}

/// For two summaries. A library that puts a setting back names the usual default, where a new connection has `None`.
pub fn agree(name: &str, one: &str, other: &str) -> bool {
    let is_default = |it: &str| {
        let is_usual_level = name == "isolation_level" && (it == "1" || it.contains("READ_COMMITTED"));
        matches!(it, "None" | "False") || is_usual_level
    };
    one == other || is_default(one) && is_default(other)
}

/// Those that can be set. Any other is a status.
fn native_fields(class: &Bound<'_, PyType>) -> Vec<String> {
    let mut names = Vec::<*const c_char>::new();
    // SAFETY: each slot is null or an array that ends with a null name, and lives as long as the class.
    unsafe {
        let mut pair = ffi::PyType_GetSlot(class.as_type_ptr(), ffi::Py_tp_getset).cast::<ffi::PyGetSetDef>();
        while let Some(it) = pair.as_ref().filter(|it| !it.name.is_null()) {
            names.extend(it.set.map(|_| it.name));
            pair = pair.add(1);
        }
        let mut member =
            ffi::PyType_GetSlot(class.as_type_ptr(), ffi::Py_tp_members).cast::<ffi::PyMemberDef>();
        while let Some(it) = member.as_ref().filter(|it| !it.name.is_null()) {
            names.extend((it.flags & ffi::Py_READONLY == 0).then_some(it.name));
            member = member.add(1);
        }
        names.into_iter().map(|it| CStr::from_ptr(it).to_string_lossy().into_owned()).collect()
    }
}

/// The same in each process that has the same. `None` for what the library works on, such as a list of notices.
pub fn summary(value: &Bound<'_, PyAny>) -> Option<String> {
    let py = value.py();
    let is_member = value.get_type().is_subclass(imported!(py, "enum", "Enum").ok()?).ok()?;
    if is_constant(value) || is_member {
        Some(value.repr().ok()?.to_string())
    } else if let Ok(table) = value.cast::<PyDict>() {
        let plain = table.iter().filter(|(key, it)| is_constant(key) && is_constant(it));
        let entries =
            BTreeSet::from_iter(plain.filter_map(|(key, it)| Some(format!("{key}={}", it.repr().ok()?))));
        Some(format!("{{{}}}", Vec::from_iter(entries).join(", ")))
    } else if value.is_instance_of::<PyType>() || value.is_instance_of::<PyCFunction>() || is_function(value)
    {
        value.getattr(intern!(py, "__qualname__")).ok()?.extract().ok()
    } else {
        None
    }
}

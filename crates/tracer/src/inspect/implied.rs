//! Names that a condition may use although the task's code has not imported them.
//!
//! A script's function travels with only the globals that it uses, so `Decimal` or the script's own `Status`
//! is often missing from a frame whose source imports it.

use pyo3::prelude::*;
use pyo3::types::{IntoPyDict, PyDict, PyString, PyType};

use super::in_place::{Failure, Outcome};
use super::known::{export, loaded};
use crate::frames::{Scope, instance_dict};
use crate::host::host;
use crate::inspect::known::import;

/// Any expression may use this one.
pub(super) const LABELS: &str = "__labels__";

pub(super) fn labels<'py>(py: Python<'py>, scope: &Scope) -> PyResult<Bound<'py, PyAny>> {
    let labels = host().map(|host| host.labels(py, scope.home.thread)).unwrap_or_default();
    labels.iter().into_py_dict(py).map(Bound::into_any)
}

pub(crate) struct Implied {
    /// Otherwise the name stands for the class.
    datetime_is_module: bool,
}

impl Implied {
    pub fn new(text: &str) -> Self {
        Self { datetime_is_module: text.contains("datetime.date") || text.contains("datetime.time") }
    }

    /// The module that the name comes from, and whether the name is one of its members.
    fn home(&self, name: &str) -> Option<(&'static str, bool)> {
        Some(match name {
            "Decimal" => ("decimal", true),
            "date" | "timedelta" | "timezone" => ("datetime", true),
            "datetime" => ("datetime", !self.datetime_is_module),
            "UUID" => ("uuid", true),
            "decimal" => ("decimal", false),
            "math" => ("math", false),
            "np" | "numpy" => ("numpy", false),
            "pd" | "pandas" => ("pandas", false),
            _ => return None,
        })
    }

    pub(super) fn in_place<'py>(&self, name: &Bound<'py, PyString>) -> Option<Outcome<'py>> {
        let (py, name) = (name.py(), name.to_str().ok()?);
        let Some((module, is_member)) = self.home(name) else { return script_class(py, name).map(Ok) };
        let found =
            if is_member { export(py, module, name) } else { loaded(py, module).map(Bound::into_any) };
        Some(found.ok_or_else(|| Failure::NeedsSandbox(format!("to import {module}"))))
    }

    /// Only for the sandbox, as it imports.
    pub fn imported<'py>(&self, py: Python<'py>, name: &str) -> Option<Bound<'py, PyAny>> {
        self.home(name).map(|(module, _)| import(py, module));
        self.in_place(&PyString::new(py, name))?.ok()
    }
}

/// The latest class of that name to have come by value, as a script's classes do.
fn script_class<'py>(py: Python<'py>, name: &str) -> Option<Bound<'py, PyAny>> {
    let tracker = export(py, "cloudpickle.cloudpickle", "_DYNAMIC_CLASS_TRACKER_BY_ID")?;
    let references = instance_dict(&tracker)?.get_item("data").ok()??.cast_into::<PyDict>().ok()?.values();
    let mut classes = references.iter().rev().filter_map(|it| it.call0().ok()?.cast_into::<PyType>().ok());
    classes.find(|class| class.name().is_ok_and(|own| own == name)).map(Bound::into_any)
}

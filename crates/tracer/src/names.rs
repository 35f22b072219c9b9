//! Which functions a name such as `price`, `sea.price` or `Rates.price` means.

use pyo3::prelude::*;
use pyo3::types::{PyDict, PyString, PyType};

use crate::frames::{Code, instance_dict, unwrapped};
use crate::inspect::attributes::class_attribute;
use crate::inspect::known::loaded;

/// A function's dotted names: by its module, and by its file, as people call a script that is `__main__`.
#[derive(Clone, Default)]
pub(crate) struct FullNames(Vec<String>);

impl FullNames {
    fn of(code: &Code<'_>, globals: &Bound<'_, PyDict>) -> PyResult<Self> {
        let (qualified, file) = (code.qualified_name()?.replace(".<locals>", ""), code.file()?);
        let module = globals.get_item("__name__")?.and_then(|name| name.extract::<String>().ok());
        let path = file.trim_end_matches(".py").trim_end_matches("/__init__").replace('/', ".");
        Ok(Self(module.into_iter().chain([path]).map(|module| format!(".{module}.{qualified}")).collect()))
    }

    /// Beneath its decorators. What has no code has none.
    pub fn of_function(function: &Bound<'_, PyAny>) -> PyResult<Self> {
        match unwrapped(function).zip(Code::of_function(function)) {
            Some((inner, code)) => Self::of(&code, &inner.getattr("__globals__")?.cast_into()?),
            None => Ok(Self::default()),
        }
    }

    pub fn fullest(&self) -> Option<&str> {
        self.0.last().map(|name| name.trim_start_matches('.'))
    }

    /// With the name of its tasks, as all the functions from one factory have the same code.
    pub fn launched_as(&self, task_name: &str) -> String {
        format!("{} as {task_name}", self.fullest().unwrap_or_default())
    }

    pub fn end_with(&self, wanted: &str) -> bool {
        self.0.iter().any(|name| name.strip_suffix(wanted).is_some_and(|rest| rest.ends_with('.')))
    }
}

/// Whether `wanted` is the end of the code's full name, or leads to its function from a module.
pub(crate) fn is_named(code: &Code<'_>, globals: &Bound<'_, PyDict>, wanted: &str) -> PyResult<bool> {
    let (owner, bare) = wanted.rsplit_once('.').unwrap_or(("", wanted));
    let is_reached = || Some(Code::of_function(&resolve(code.0.py(), owner, bare)?)?.0.is(&code.0));
    Ok(code.name()? == bare && (FullNames::of(code, globals)?.end_with(wanted) || is_reached() == Some(true)))
}

/// The same for a function, beneath its decorators. What has no code is known only by its bare name.
pub(crate) fn is_function_named(function: &Bound<'_, PyAny>, wanted: &str) -> PyResult<bool> {
    match wanted.contains('.').then(|| unwrapped(function).zip(Code::of_function(function))).flatten() {
        Some((inner, code)) => is_named(&code, &inner.getattr("__globals__")?.cast_into()?, wanted),
        None => Ok(true),
    }
}

/// What `owner.name` is, as when a package exports its module's function. No user code runs.
fn resolve<'py>(py: Python<'py>, owner: &str, name: &str) -> Option<Bound<'py, PyAny>> {
    let member = |owner: &Bound<'py, PyAny>, name: &str| match owner.cast::<PyType>() {
        Ok(class) => class_attribute(class, &PyString::new(py, name)),
        Err(_) => instance_dict(owner)?.get_item(name).ok()?,
    };
    let mut parts = owner.split('.').chain([name]);
    let top = loaded(py, parts.next()?)?.into_any();
    parts.try_fold(top, |owner, name| member(&owner, name))
}

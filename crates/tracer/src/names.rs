//! Which functions a name such as `price`, `sea.price` or `Rates.price` means.

use pyo3::prelude::*;
use pyo3::types::{PyDict, PyString, PyType};

use crate::frames::{Code, instance_dict, unwrapped};
use crate::inspect::attributes::class_attribute;
use crate::inspect::known::loaded;

/// Whether `wanted` is the end of the code's full name, or leads to its function from a module.
pub(crate) fn is_named(code: &Code<'_>, globals: &Bound<'_, PyDict>, wanted: &str) -> PyResult<bool> {
    let (owner, bare) = wanted.rsplit_once('.').unwrap_or(("", wanted));
    if code.name()? != bare {
        return Ok(false);
    }
    let (qualified, file) = (code.qualified_name()?, code.file()?);
    let module = globals.get_item("__name__")?.and_then(|name| name.extract::<String>().ok());
    // A script's module is `__main__`, but people call it by its file.
    let path = file.trim_end_matches(".py").trim_end_matches("/__init__").replace('/', ".");
    let ends_so = |module: &str| {
        let full = module.split('.').chain(qualified.split('.')).filter(|part| *part != "<locals>");
        full.collect::<Vec<_>>().ends_with(&wanted.split('.').collect::<Vec<_>>())
    };
    let is_reached = || Some(Code::of_function(&resolve(code.0.py(), owner, bare)?)?.0.is(&code.0));
    Ok(module.iter().chain([&path]).any(|module| ends_so(module)) || is_reached() == Some(true))
}

/// The same for a function, beneath its decorators. What has no code is known only by its bare name.
pub(crate) fn is_function_named(function: &Bound<'_, PyAny>, wanted: &str) -> PyResult<bool> {
    match unwrapped(function).zip(Code::of_function(function)).filter(|_| wanted.contains('.')) {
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

//! Attributes that can be read without running user code.

use pyo3::prelude::*;
use pyo3::types::{PyDict, PyModule, PyString, PyType};
use pyo3::{ffi, intern};

use super::known::{Scalar, is_builtin, is_enum, is_from, is_slot_wrapper, is_table};
use super::plain::{Shape, shape};
use crate::frames::instance_dict;

/// What the scalars compute, and what the tables do.
const SCALAR_FIELDS: [&str; 16] = [
    "real",
    "imag",
    "year",
    "month",
    "day",
    "hour",
    "minute",
    "second",
    "microsecond",
    "tzinfo",
    "days",
    "seconds",
    "microseconds",
    "hex",
    "int",
    "version",
];
const TABLE_FIELDS: [&str; 7] = ["shape", "ndim", "size", "empty", "height", "width", "num_rows"];

unsafe extern "C" {
    /// Every CPython exports it, though the stable ABI does not list it.
    fn _PyType_Lookup(class: *mut ffi::PyTypeObject, name: *mut ffi::PyObject) -> *mut ffi::PyObject;
}

/// What a class or one of its bases stores under this name, whatever their metaclass overrides.
pub(crate) fn class_attribute<'py>(
    class: &Bound<'py, PyType>,
    name: &Bound<'_, PyString>,
) -> Option<Bound<'py, PyAny>> {
    // SAFETY: it takes a type and a string, and returns a borrowed reference or null, with no error.
    unsafe { Bound::from_borrowed_ptr_or_opt(class.py(), _PyType_Lookup(class.as_type_ptr(), name.as_ptr())) }
}

fn slot(class: &Bound<'_, PyType>, slot: std::ffi::c_int) -> *const () {
    // SAFETY: the type is alive, and every type has the slots that are asked for here.
    unsafe { ffi::PyType_GetSlot(class.as_type_ptr(), slot) }.cast()
}

/// Whether the class finds attributes as `base` does, before it tries any `__getattr__`.
pub(crate) fn finds_attributes_like(class: &Bound<'_, PyType>, base: &Bound<'_, PyType>) -> bool {
    let (py, usual) = (class.py(), slot(base, ffi::Py_tp_getattro));
    let compiled_base = || {
        let method = class_attribute(class, intern!(py, "__getattribute__")).filter(is_slot_wrapper)?;
        method.getattr(intern!(py, "__objclass__")).ok()?.cast_into::<PyType>().ok()
    };
    slot(class, ffi::Py_tp_getattro) == usual
        || compiled_base().is_some_and(|base| slot(&base, ffi::Py_tp_getattro) == usual)
}

/// Whether this class attribute is an entry of `__slots__`.
pub(crate) fn is_slot(attribute: &Bound<'_, PyAny>) -> bool {
    is_builtin(attribute, &["member_descriptor"])
}

fn is_descriptor(attribute: &Bound<'_, PyAny>) -> bool {
    !slot(&attribute.get_type(), ffi::Py_tp_descr_get).is_null()
}

/// The attribute or its error, or `None` if user code would have to run.
pub(crate) fn read<'py>(
    value: &Bound<'py, PyAny>,
    name: &Bound<'py, PyString>,
) -> Option<PyResult<Bound<'py, PyAny>>> {
    let py = value.py();
    if let Ok(module) = value.cast_exact::<PyModule>() {
        return module.dict().get_item(name).transpose();
    } else if let Ok(class) = value.cast::<PyType>() {
        return of_class(class, name);
    }
    let class = value.get_type();
    let found = class_attribute(&class, name);
    if let Some(found) = found.as_ref().filter(|found| is_descriptor(found)) {
        let text = name.to_str().ok()?;
        let is_trusted = match shape(value) {
            Shape::Scalar(Scalar::Enum) => {
                ["name", "value"].contains(&text)
                    && found.getattr(intern!(py, "fget")).is_ok_and(|getter| is_from(&getter, "enum"))
            }
            Shape::Scalar(_) | Shape::Int | Shape::Float => SCALAR_FIELDS.contains(&text),
            _ => TABLE_FIELDS.contains(&text) && is_table(value),
        };
        if is_trusted {
            return Some(value.getattr(name));
        }
    }
    if !finds_attributes_like(&class, &py.get_type::<PyAny>()) {
        return None;
    }
    let own = || instance_dict(value)?.get_item(name).transpose();
    // pydantic's only looks among a model's extra fields, unless the name is private.
    let falls_back_safely = || {
        class_attribute(&class, intern!(py, "__getattr__")).is_none_or(|fallback| {
            is_from(&fallback, "pydantic") && name.to_str().is_ok_and(|name| !name.starts_with('_'))
        })
    };
    match found {
        None => own().or_else(|| falls_back_safely().then(|| value.getattr(name))),
        Some(found) if is_builtin(&found, &["member_descriptor", "_tuplegetter"]) => {
            let stored = found.call_method1(intern!(py, "__get__"), (value,));
            Some(stored).filter(|stored| stored.is_ok() || falls_back_safely())
        }
        Some(found) if !is_descriptor(&found) => own().or(Some(Ok(found))),
        // As a `cached_property` that has been computed.
        Some(found) if slot(&found.get_type(), ffi::Py_tp_descr_set).is_null() => own(),
        Some(_) => None,
    }
}

fn of_class<'py>(
    class: &Bound<'py, PyType>,
    name: &Bound<'py, PyString>,
) -> Option<PyResult<Bound<'py, PyAny>>> {
    let (py, metaclass) = (class.py(), class.get_type());
    if !finds_attributes_like(&metaclass, &py.get_type::<PyType>()) {
        return None;
    } else if let Some(found) = class_attribute(&metaclass, name) {
        return (name == "__name__" && is_builtin(&found, &["getset_descriptor"]))
            .then(|| class.getattr(name));
    }
    let members = class_attribute(class, intern!(py, "_member_map_")).filter(|_| is_enum(class));
    let member = members.and_then(|members| members.cast_into_exact::<PyDict>().ok()?.get_item(name).ok()?);
    member.or_else(|| class_attribute(class, name).filter(|found| !is_descriptor(found))).map(Ok)
}

/// The namespaces of a value's class and of its bases, whatever their metaclass overrides.
pub(crate) fn class_dicts<'py>(value: &Bound<'py, PyAny>) -> PyResult<Vec<Bound<'py, PyAny>>> {
    let py = value.py();
    let descriptors = py.get_type::<PyType>().getattr(intern!(py, "__dict__"))?;
    let read = |name, class| descriptors.get_item(name)?.call_method1(intern!(py, "__get__"), (class,));
    read("__mro__", value.get_type().into_any())?.try_iter()?.map(|class| read("__dict__", class?)).collect()
}

//! Plain data: values of the exact built-in types, which can be read without running user code.

use pyo3::prelude::*;
use pyo3::types::{
    PyBool, PyByteArray, PyBytes, PyDict, PyFloat, PyFrozenSet, PyInt, PyList, PySet, PyString, PyTuple,
    PyType,
};
use pyo3::{ffi, intern};

use crate::frames::instance_dict;

/// The most values that one operation looks through in place.
const MAX_VALUES: usize = 200_000;
const MAX_DEPTH: usize = 32;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Shape {
    /// `bool` too.
    Int,
    Float,
    /// `str`, `bytes` or `bytearray`.
    Text,
    /// Any other built-in whose repr is short and shows no other object.
    Atom,
    List,
    Tuple,
    Set,
    FrozenSet,
    Dict,
    Foreign,
}

pub(crate) fn shape(value: &Bound<'_, PyAny>) -> Shape {
    macro_rules! is {
        ($($type:ty)|+) => { $(value.is_exact_instance_of::<$type>())||+ };
    }
    match () {
        () if is!(PyInt | PyBool) => Shape::Int,
        () if is!(PyString | PyBytes | PyByteArray) => Shape::Text,
        () if is!(PyFloat) => Shape::Float,
        () if is!(PyDict) => Shape::Dict,
        () if is!(PyList) => Shape::List,
        () if is!(PyTuple) => Shape::Tuple,
        () if is!(PySet) => Shape::Set,
        () if is!(PyFrozenSet) => Shape::FrozenSet,
        () if value.is_none() => Shape::Atom,
        () if is_builtin(value, &["complex", "range", "ellipsis", "function", "type", "generator"]) => {
            Shape::Atom
        }
        () => Shape::Foreign,
    }
}

/// Whether the value's type is one of CPython's own, with one of these names.
fn is_builtin(value: &Bound<'_, PyAny>, names: &[&str]) -> bool {
    let class = value.get_type();
    is_static(&class) && class.name().is_ok_and(|name| names.iter().any(|known| name == *known))
}

/// Whether the class is compiled code, which nobody can patch.
fn is_static(class: &Bound<'_, PyType>) -> bool {
    // SAFETY: `class` is a live type.
    unsafe { ffi::PyType_GetFlags(class.as_type_ptr()) & ffi::Py_TPFLAGS_HEAPTYPE == 0 }
}

/// One of numpy's scalars, as the plain number that it stands for.
pub(crate) fn numpy_number<'py>(value: &Bound<'py, PyAny>) -> Option<Bound<'py, PyAny>> {
    let name = Some(value.get_type()).filter(is_static)?.fully_qualified_name().ok()?;
    let kind = name.to_str().ok()?.strip_prefix("numpy.")?.trim_end_matches(char::is_numeric);
    ["int", "uint", "float", "bool"].contains(&kind).then(|| value.call_method0("item").ok())?
}

/// Whether comparing or hashing `value` runs no user code, and is quick.
pub(crate) fn is_plain(value: &Bound<'_, PyAny>) -> bool {
    is_plain_within(value, &mut { MAX_VALUES }, MAX_DEPTH)
}

/// Whether looking up a plain key in `dict` runs no user code.
pub(crate) fn has_plain_keys(dict: &Bound<'_, PyAny>) -> bool {
    has_plain_items(dict, &mut { MAX_VALUES }, MAX_DEPTH)
}

fn is_plain_within(value: &Bound<'_, PyAny>, budget: &mut usize, depth: usize) -> bool {
    if *budget == 0 || depth == 0 {
        return false;
    }
    *budget -= 1;
    match shape(value) {
        Shape::Foreign => false,
        Shape::Int | Shape::Float | Shape::Text | Shape::Atom => true,
        Shape::List | Shape::Tuple | Shape::Set | Shape::FrozenSet => has_plain_items(value, budget, depth),
        Shape::Dict => value.call_method0("items").is_ok_and(|items| has_plain_items(&items, budget, depth)),
    }
}

fn has_plain_items(container: &Bound<'_, PyAny>, budget: &mut usize, depth: usize) -> bool {
    container.try_iter().is_ok_and(|mut items| {
        items.all(|item| item.is_ok_and(|item| is_plain_within(&item, budget, depth - 1)))
    })
}

/// The namespaces of a value's class and of its bases, whatever their metaclass overrides.
pub(crate) fn class_dicts<'py>(value: &Bound<'py, PyAny>) -> PyResult<Vec<Bound<'py, PyAny>>> {
    let py = value.py();
    let descriptors = py.get_type::<PyType>().getattr(intern!(py, "__dict__"))?;
    let read = |name, class| descriptors.get_item(name)?.call_method1(intern!(py, "__get__"), (class,));
    read("__mro__", value.get_type().into_any())?.try_iter()?.map(|class| read("__dict__", class?)).collect()
}

/// Whether this class attribute is an entry of `__slots__`.
pub(crate) fn is_slot(attribute: &Bound<'_, PyAny>) -> bool {
    is_builtin(attribute, &["member_descriptor"])
}

/// An attribute that is simply stored on the object, as a dataclass's fields are.
pub(crate) fn stored_attribute<'py>(value: &Bound<'py, PyAny>, name: &str) -> Option<Bound<'py, PyAny>> {
    // SAFETY: the type is alive, and every type has this slot.
    let getter = unsafe { ffi::PyType_GetSlot(value.get_type().as_type_ptr(), ffi::Py_tp_getattro) };
    if !std::ptr::addr_eq(getter, ffi::PyObject_GenericGetAttr as *const ()) {
        return None;
    }
    match class_dicts(value).ok()?.iter().find_map(|namespace| namespace.get_item(name).ok()) {
        None => instance_dict(value)?.get_item(name).ok()?,
        Some(found) if is_slot(&found) || shape(&found) != Shape::Foreign => value.getattr(name).ok(),
        Some(_) => None,
    }
}

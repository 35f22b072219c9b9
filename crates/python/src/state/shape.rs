//! The ways in which an object holds others. They decide how it is watched, and how it travels.

use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{
    PyBool, PyBytes, PyCFunction, PyComplex, PyDict, PyFloat, PyFrozenSet, PyInt, PyList, PyModule, PySet,
    PyString, PyTuple, PyType,
};

use super::code::{home, is_code, is_function};
use super::part::dict_of;
use crate::bundle::{self, MAIN};
use crate::function::RemoteFunction;
use crate::imported;
use crate::refs::ObjectRef;

/// Modules whose classes only hold their users' data.
const HOLDERS: [&str; 5] = ["types", "argparse", "collections", "queue", "asyncio.queues"];
/// Modules whose objects never change, if their hash is that of their value.
const VALUES: [&str; 5] = ["datetime", "decimal", "fractions", "pathlib", "uuid"];
/// The native classes whose whole state can be read and written.
const OPEN: [&str; 7] = ["object", "dict", "list", "set", "deque", "SimpleNamespace", "Generic"];

#[pyclass(eq, eq_int, frozen, module = "hopstep._core", rename_all = "UPPERCASE")]
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Shape {
    /// A copy or a name is as good as the object: a number, a date, a module or its dict, a library's class.
    Value,
    /// It holds others for good, as a tuple or a bound method does, and is made again from them.
    Fixed,
    /// One of the program's.
    Class,
    Function,
    Cell,
    /// A remote or a cached function.
    Wrapper,
    /// A container, or an object of the program's, that has nothing but items and attributes.
    Record,
    /// Of one of the program's enums.
    Member,
    /// A `threading.local`.
    Local,
    /// Its flag travels. Its lock and its waiters are each process's own.
    Event,
    /// A `SimpleQueue`.
    Queue,
    /// A `ContextVar`.
    Variable,
    /// Only a library knows its insides.
    Opaque,
}

#[pyfunction]
pub fn shape_of(object: &Bound<'_, PyAny>) -> PyResult<Shape> {
    let (py, class) = (object.py(), object.get_type());
    let is_a = |other: &Bound<'_, PyAny>| class.is_subclass(other).unwrap_or(false);
    Ok(if owner_of_globals(object).is_some() {
        Shape::Value
    } else if object.is_exact_instance_of::<PyDict>()
        || object.is_exact_instance_of::<PyList>()
        || object.is_exact_instance_of::<PySet>()
    {
        Shape::Record
    } else if is_constant(object)
        || object.is_instance_of::<PyModule>()
        || object.is_exact_instance_of::<ObjectRef>()
        || is_code(object)
    {
        Shape::Value
    } else if is_function(object) {
        Shape::Function
    } else if object.is_instance_of::<PyType>() {
        if is_own(object) { Shape::Class } else { Shape::Value }
    } else if is_a(imported!(py, "enum", "Enum")?) {
        if is_own(&class) { Shape::Member } else { Shape::Value }
    } else if object.is_instance_of::<PyTuple>()
        || object.is_exact_instance_of::<PyFrozenSet>()
        || !fixed_fields(object)?.is_empty()
        || class.is(imported!(py, "types", "MappingProxyType")?)
    {
        Shape::Fixed
    } else if class.is(imported!(py, "types", "CellType")?) {
        Shape::Cell
    } else if object.is_instance_of::<RemoteFunction>()
        || class.is(imported!(py, "functools", "_lru_cache_wrapper")?)
    {
        Shape::Wrapper
    } else if is_value_class(&class) && object.hash().is_ok() {
        Shape::Value
    } else if is_a(imported!(py, "_thread", "_local")?) {
        Shape::Local
    } else if is_a(imported!(py, "_queue", "SimpleQueue")?) {
        Shape::Queue
    } else if class.is(imported!(py, "_contextvars", "ContextVar")?) {
        Shape::Variable
    } else if is_event(&class) {
        Shape::Event
    } else if (is_own(&class) || home(&class).is_some_and(|home| HOLDERS.contains(&&*home)))
        && is_open(&class)
        && !is_a(imported!(py, "threading", "Thread")?)
    {
        Shape::Record
    } else {
        Shape::Opaque
    })
}

/// The name of the module whose `__dict__` this is, unless that is the script.
pub fn owner_of_globals(object: &Bound<'_, PyAny>) -> Option<String> {
    let py = object.py();
    let first = object.cast_exact::<PyDict>().ok()?.iter().next();
    let (_, name) = first.filter(|(key, name)| key.is(intern!(py, "__name__")) && is_constant(name))?;
    let module = imported!(py, "sys", "modules").ok()?.cast::<PyDict>().ok()?.get_item(&name).ok()??;
    module.cast::<PyModule>().ok().filter(|it| it.dict().is(object))?;
    name.extract().ok().filter(|it: &String| it != MAIN)
}

/// The attributes in which a method, or the like, holds others.
pub fn fixed_fields(object: &Bound<'_, PyAny>) -> PyResult<&'static [&'static str]> {
    let (py, class) = (object.py(), object.get_type());
    Ok(if class.is(imported!(py, "types", "MethodType")?) {
        &["__self__", "__func__"]
    } else if object.is_instance_of::<PyCFunction>() || class.is(imported!(py, "types", "MethodWrapperType")?)
    {
        &["__self__"]
    } else if class.is(imported!(py, "functools", "partial")?) {
        &["func", "args", "keywords"]
    } else if class.is(imported!(py, "builtins", "property")?) {
        &["fget", "fset", "fdel"]
    } else if class.is(imported!(py, "builtins", "staticmethod")?)
        || class.is(imported!(py, "builtins", "classmethod")?)
    {
        &["__func__"]
    } else {
        &[]
    })
}

/// A native class shows by its own constructor.
fn is_open(class: &Bound<'_, PyType>) -> bool {
    let is_native = |base: &Bound<'_, PyAny>| {
        let new = dict_of(base).and_then(|dict| dict.get_item(intern!(base.py(), "__new__")).ok()?);
        // The dict of a built-in type may lie elsewhere.
        let new = new.or_else(|| {
            base.getattr(intern!(base.py(), "__dict__")).ok()?.get_item(intern!(base.py(), "__new__")).ok()
        });
        new.is_some_and(|new| new.is_instance_of::<PyCFunction>())
    };
    let is_known = |base: &Bound<'_, PyAny>| {
        base.cast::<PyType>().is_ok_and(|it| it.name().is_ok_and(|name| OPEN.iter().any(|it| name == *it)))
    };
    class.mro().iter().all(|base| !is_native(&base) || is_known(&base))
}

fn is_event(class: &Bound<'_, PyType>) -> bool {
    home(class).is_some_and(|home| ["threading", "asyncio.locks"].contains(&&*home))
        && class.name().is_ok_and(|name| name == "Event")
}

/// Whether it holds nothing, and never changes.
pub fn is_constant(object: &Bound<'_, PyAny>) -> bool {
    object.is_exact_instance_of::<PyString>()
        || object.is_exact_instance_of::<PyInt>()
        || object.is_exact_instance_of::<PyFloat>()
        || object.is_none()
        || object.is_exact_instance_of::<PyBool>()
        || object.is_exact_instance_of::<PyBytes>()
        || object.is_exact_instance_of::<PyComplex>()
}

/// Whether those of its objects that have a hash never change.
pub fn is_value_class(class: &Bound<'_, PyType>) -> bool {
    let hash =
        |class: &Bound<'_, PyType>| class.getattr(intern!(class.py(), "__hash__")).map(|it| it.as_ptr());
    home(class).is_some_and(|home| VALUES.contains(&bundle::top_level(&home)))
        && hash(class).ok() != hash(&class.py().get_type::<PyAny>()).ok()
}

/// Whether a function or a class is defined by the client's own code.
#[pyfunction]
pub fn is_own(object: &Bound<'_, PyAny>) -> bool {
    home(object).is_some_and(|home| home == MAIN || bundle::is_shipped(&home) || bundle::is_bundled(&home))
}

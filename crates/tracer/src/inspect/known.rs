//! Classes of libraries whose code is trusted to change nothing, so that their values can be read in place.

pub use hopstep_discreet::{import, loaded};
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyString, PyType};
use pyo3::{ffi, intern};

use super::attributes::class_attribute;
use super::home::Entered;
use crate::frames::instance_dict;
use crate::interrupts;

/// An immutable value that compares, hashes and prints itself without user code.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Scalar {
    Decimal,
    /// A date, a time, a span or a zone.
    Time,
    Numpy,
    Uuid,
    Enum,
}

/// Each class's name, the module that must export it, and what its instances are.
fn scalar_home(name: &str) -> Option<(&'static str, Scalar)> {
    Some(match name {
        "Decimal" => ("_decimal", Scalar::Decimal),
        "date" | "datetime" | "time" | "timedelta" | "timezone" => ("_datetime", Scalar::Time),
        "ZoneInfo" => ("_zoneinfo", Scalar::Time),
        "TzInfo" => ("pydantic_core._pydantic_core", Scalar::Time),
        "Timestamp" | "Timedelta" => ("pandas", Scalar::Time),
        "UUID" => ("uuid", Scalar::Uuid),
        "bool" | "bool_" | "str_" | "longlong" | "datetime64" | "timedelta64" => ("numpy", Scalar::Numpy),
        _ if ["int", "uint", "float"].contains(&name.trim_end_matches(char::is_numeric)) => {
            ("numpy", Scalar::Numpy)
        }
        _ => return None,
    })
}

/// What a loaded module stores under this name.
pub(crate) fn export<'py>(py: Python<'py>, module: &str, name: &str) -> Option<Bound<'py, PyAny>> {
    loaded(py, module)?.dict().get_item(name).ok()?
}

pub(crate) fn is_export(value: &Bound<'_, PyAny>, module: &str, name: &str) -> bool {
    export(value.py(), module, name).is_some_and(|exported| exported.is(value))
}

/// What the instances of exactly this class are.
pub(crate) fn scalar_class(class: &Bound<'_, PyType>) -> Option<Scalar> {
    let name = class.name().ok()?;
    let name = name.to_str().ok()?;
    scalar_home(name).filter(|(module, _)| is_export(class, module, name)).map(|(_, scalar)| scalar)
}

pub(crate) fn scalar(value: &Bound<'_, PyAny>) -> Option<Scalar> {
    let (py, class) = (value.py(), value.get_type());
    match scalar_class(&class) {
        // Comparing two times asks their zones, which may be the user's.
        Some(Scalar::Time) if class_attribute(&class, intern!(py, "tzinfo")).is_some() => {
            let zone = value.getattr(intern!(py, "tzinfo")).ok()?;
            (zone.is_none() || scalar_class(&zone.get_type()).is_some()).then_some(Scalar::Time)
        }
        None if is_simple_member(value, &class) => Some(Scalar::Enum),
        other => other,
    }
}

pub(crate) fn is_enum(class: &Bound<'_, PyType>) -> bool {
    let metaclass = class.get_type();
    !metaclass.is(class.py().get_type::<PyType>()) && is_export(&metaclass, "enum", "EnumType")
}

/// Whether it is a member of an enum, with a number or a string for its value and no operator of the user's.
fn is_simple_member(value: &Bound<'_, PyAny>, class: &Bound<'_, PyType>) -> bool {
    let py = value.py();
    macro_rules! names {
        ($($name:literal)+) => { [$(intern!(py, $name)),+] };
    }
    let is_standard = |name: &Bound<'_, PyString>| {
        class_attribute(class, name).is_none_or(|method| is_slot_wrapper(&method) || is_from(&method, "enum"))
    };
    let is_simple = |value: Bound<'_, PyAny>| {
        value.is_exact_instance_of::<PyString>() || value.is_exact_instance_of::<pyo3::types::PyInt>()
    };
    is_enum(class)
        && names!("__eq__" "__ne__" "__lt__" "__le__" "__gt__" "__ge__" "__hash__" "__bool__" "__len__"
            "__repr__" "__getattr__" "__getattribute__")
        .into_iter()
        .all(is_standard)
        && instance_dict(value)
            .and_then(|dict| dict.get_item(intern!(py, "_value_")).ok()?)
            .is_some_and(is_simple)
}

/// Whether the value's type is one of CPython's own, with one of these names.
pub(crate) fn is_builtin(value: &Bound<'_, PyAny>, names: &[&str]) -> bool {
    let class = value.get_type();
    // SAFETY: `class` is a live type.
    let flags = unsafe { ffi::PyType_GetFlags(class.as_type_ptr()) };
    flags & ffi::Py_TPFLAGS_IMMUTABLETYPE != 0
        && class.name().is_ok_and(|name| name.to_str().is_ok_and(|name| names.contains(&name)))
}

/// Whether this special method is compiled code.
pub(crate) fn is_slot_wrapper(method: &Bound<'_, PyAny>) -> bool {
    is_builtin(method, &["wrapper_descriptor", "method_descriptor", "classmethod_descriptor"])
}

/// Whether this is a Python function of that top-level package.
pub(crate) fn is_from(function: &Bound<'_, PyAny>, package: &str) -> bool {
    let module = || function.getattr(intern!(function.py(), "__module__")).ok()?.cast_into::<PyString>().ok();
    is_builtin(function, &["function"])
        && module()
            .is_some_and(|module| module.to_str().is_ok_and(|it| it.split('.').next() == Some(package)))
}

/// Whether it is an array or a table, whose length and shape can be read in place.
pub(crate) fn is_table(value: &Bound<'_, PyAny>) -> bool {
    let class = value.get_type();
    let Ok(name) = class.name() else { return false };
    let Ok(name) = name.to_str() else { return false };
    let modules: &[&str] = match name {
        "ndarray" => &["numpy"],
        "DataFrame" | "Series" => &["pandas", "polars"],
        "Table" | "RecordBatch" => &["pyarrow"],
        _ => &[],
    };
    modules.iter().any(|module| is_export(&class, module, name))
}

/// Whether it is a numpy array whose items are numpy's own scalars, and can be read.
pub(crate) fn is_numeric_array(value: &Bound<'_, PyAny>) -> bool {
    let py = value.py();
    let kind = || value.getattr(intern!(py, "dtype"))?.getattr(intern!(py, "kind"))?.extract::<char>();
    is_array(value) && kind().is_ok_and(|kind| "biufmMU".contains(kind)) && has_lasting_memory(value)
}

fn is_array(value: &Bound<'_, PyAny>) -> bool {
    is_export(&value.get_type(), "numpy", "ndarray")
}

/// Others' memory can go while an array is over it, as when a mapping is closed or its file is cut short.
fn has_lasting_memory(array: &Bound<'_, PyAny>) -> bool {
    let py = array.py();
    let mut owner = Ok(array.clone());
    while let Ok(holder) = owner {
        owner = match () {
            () if is_array(&holder) => holder.getattr(intern!(py, "base")),
            () if is_builtin(&holder, &["memoryview"]) => holder.getattr(intern!(py, "obj")),
            () => {
                let is_ours = || {
                    holder.get_type().fully_qualified_name().is_ok_and(|name| name == "hopstep._core.Pages")
                };
                return is_builtin(&holder, &["NoneType", "bytes", "bytearray"]) || is_ours();
            }
        };
    }
    false
}

/// Arithmetic sets flags in `decimal`'s context, and numpy's can warn. Both follow context variables, so once
/// such a value turns up, the thread works in a copy of its context until this is dropped.
#[derive(Default)]
pub(crate) struct Shield<'py> {
    context: Option<Entered<'py>>,
    /// Before numpy 2 the error state is the thread's, so leaving the context does not restore it.
    errstate: Option<Bound<'py, PyAny>>,
    covers: Vec<Scalar>,
}

impl<'py> Shield<'py> {
    pub fn cover(&mut self, py: Python<'py>, scalar: Scalar) -> PyResult<()> {
        if !matches!(scalar, Scalar::Decimal | Scalar::Numpy) || self.covers.contains(&scalar) {
            return Ok(());
        }
        if self.context.is_none() {
            self.context = Some(Entered::copy_of_own(py)?);
        }
        self.covers.push(scalar);
        if let (Scalar::Decimal, Some(decimal)) = (scalar, loaded(py, "_decimal")) {
            let own = decimal.call_method0(intern!(py, "getcontext"))?.call_method0(intern!(py, "copy"))?;
            decimal.call_method1(intern!(py, "setcontext"), (own,))?;
        } else if let (Scalar::Numpy, Some(errstate)) = (scalar, export(py, "numpy", "errstate")) {
            let all = PyDict::new(py);
            all.set_item(intern!(py, "all"), intern!(py, "ignore"))?;
            let errstate = errstate.call((), Some(&all))?;
            errstate.call_method0(intern!(py, "__enter__"))?;
            self.errstate = Some(errstate);
        }
        Ok(())
    }
}

impl Drop for Shield<'_> {
    fn drop(&mut self) {
        if let Some(errstate) = &self.errstate {
            let py = errstate.py();
            let exit = errstate.call_method1(intern!(py, "__exit__"), (py.None(), py.None(), py.None()));
            _ = exit.inspect_err(interrupts::keep);
        }
    }
}

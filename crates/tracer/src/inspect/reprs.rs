//! The reprs that are known without being run. Any other may hide a secret, so its object shows only its type.

use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyString};

use super::attributes::{class_attribute, read};
use super::known::{is_builtin, is_export, is_from, is_slot_wrapper};
use super::members::{self, Member};

pub(super) const MAX_FIELDS: usize = 40;

/// What an object's own repr shows.
pub(super) enum Known<'py> {
    /// It shows no other object, so it can be called.
    Whole,
    Items,
    Entries,
    Fields(Vec<Member<'py>>),
}

pub(super) fn known<'py>(value: &Bound<'py, PyAny>) -> Option<Known<'py>> {
    let class = value.get_type();
    let is_any_of = |module, names: &[&str]| names.iter().any(|name| is_export(&class, module, name));
    let repr = class_attribute(&class, intern!(value.py(), "__repr__"))?;
    if is_any_of("pathlib", &["PosixPath", "PurePosixPath"]) || is_any_of("fractions", &["Fraction"]) {
        Some(Known::Whole)
    } else if is_any_of("collections", &["deque"]) {
        Some(Known::Items)
    } else if is_any_of("collections", &["Counter", "OrderedDict", "defaultdict"]) {
        Some(Known::Entries)
    } else if is_any_of("types", &["SimpleNamespace"]) || code_from(&repr, "namedtuple").is_some() {
        members::stored(value, 0, MAX_FIELDS).ok().map(Known::Fields)
    } else {
        let names = dataclass_fields(&repr).or_else(|| model_fields(value))?;
        let field = |name: String| read(value, &PyString::new(value.py(), &name))?.ok().map(|it| (name, it));
        names.into_iter().take(MAX_FIELDS).map(field).collect::<Option<_>>().map(Known::Fields)
    }
}

/// The code of a function that `maker` has defined. Unlike the function's own name, no decorator copies this.
fn code_from<'py>(function: &Bound<'py, PyAny>, maker: &str) -> Option<Bound<'py, PyAny>> {
    let code = is_builtin(function, &["function"]).then(|| function.getattr("__code__"))?.ok()?;
    let name: String = code.getattr("co_qualname").ok()?.extract().ok()?;
    (name.split_once(".<locals>.")?.0.trim_matches('_') == maker).then_some(code)
}

/// The fields that a generated repr reads. They are not the class's own, if it has inherited that repr.
fn dataclass_fields(repr: &Bound<'_, PyAny>) -> Option<Vec<String>> {
    code_from(repr, "recursive_repr")?;
    let code = code_from(&repr.getattr("__wrapped__").ok()?, "create_fn")?;
    let names: Vec<String> = code.getattr("co_names").ok()?.extract().ok()?;
    Some(names.into_iter().filter(|name| !name.starts_with("__")).collect())
}

/// Those of a pydantic model that leaves its repr to pydantic.
fn model_fields(value: &Bound<'_, PyAny>) -> Option<Vec<String>> {
    let (py, class) = (value.py(), value.get_type());
    let fields = class_attribute(&class, intern!(py, "__pydantic_fields__"))?.cast_into::<PyDict>().ok()?;
    for hook in ["__repr__", "__repr_str__", "__repr_args__"] {
        let method = class_attribute(&class, &PyString::intern(py, hook))?;
        (is_from(&method, "pydantic") && !method.hasattr("__wrapped__").ok()?).then_some(())?;
    }
    // Its repr has extra and computed fields too.
    let extra = read(value, intern!(py, "__pydantic_extra__"))?.ok();
    let computed = class_attribute(&class, intern!(py, "__pydantic_computed_fields__"));
    let is_empty = |it: Bound<'_, PyAny>| it.is_none() || it.cast::<PyDict>().is_ok_and(|it| it.is_empty());
    extra.into_iter().chain(computed).all(is_empty).then_some(())?;
    let shown = |(name, field): (Bound<'_, PyAny>, Bound<'_, PyAny>)| {
        read(&field, intern!(py, "repr"))?.ok()?.extract::<bool>().ok()?.then(|| name.extract().ok())?
    };
    Some(fields.iter().filter_map(shown).collect())
}

/// Whether an exception has Python's own repr, which shows its arguments.
pub(super) fn shows_arguments(error: &Bound<'_, PyAny>) -> bool {
    class_attribute(&error.get_type(), intern!(error.py(), "__repr__")).is_some_and(|it| is_slot_wrapper(&it))
}

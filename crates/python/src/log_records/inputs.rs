//! The values that the script's filters and formatters only read. After a change to one, they are sent again.
//!
//! What they write, such as a count of records, is left out, or each launch would need new workers.

use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};

use pyo3::prelude::*;
use pyo3::types::{PyDict, PyList, PyModule, PySet, PyTuple, PyType};
use rustc_hash::{FxHashSet, FxHasher};

use crate::imported;
use crate::state::{Shape, dict_of, fixed_fields, is_constant, is_from_script, is_function, shape_of};

const MOST_OBJECTS: usize = 1024;
const MUTATORS: [&str; 12] = [
    "add",
    "append",
    "appendleft",
    "clear",
    "discard",
    "extend",
    "insert",
    "pop",
    "popleft",
    "remove",
    "setdefault",
    "update",
];

/// Each is a name in an object's or the script's variables, or else a closure's cell.
#[pyclass(frozen, module = "hopstep._core")]
pub struct LogInputs(Vec<(Py<PyAny>, String)>);

#[derive(Default)]
struct Names {
    read: BTreeSet<String>,
    written: BTreeSet<String>,
}

impl Names {
    /// Gives the globals that it reads.
    fn add(&mut self, code: &Bound<'_, PyAny>) -> PyResult<Vec<String>> {
        let (mut steps, mut globals) = (Vec::new(), Vec::new());
        for step in imported!(code.py(), "dis", "get_instructions")?.call1((code,))?.try_iter()? {
            let step = step?;
            let (mut value, span) = (step.getattr("argval")?, step.getattr("positions")?);
            if value.get_type().is(code.get_type()) {
                globals.extend(self.add(&value)?);
            }
            // One instruction may load two variables.
            if let Some(last) = value.cast::<PyTuple>().ok().and_then(|it| it.iter().next_back()) {
                value = last;
            }
            let start: [Option<u32>; 2] = [span.get_item(0)?.extract()?, span.get_item(2)?.extract()?];
            let verb: String = step.getattr("opname")?.extract()?;
            steps.push((verb, value.extract::<String>().unwrap_or_default(), start));
        }
        for (at, (verb, name, start)) in steps.iter().enumerate().skip(1) {
            let is_load = matches!(&**verb, "LOAD_GLOBAL" | "LOAD_ATTR" | "LOAD_METHOD");
            // All of `a.b[c] = d` begins where `a` does.
            let path = steps[..at].iter().filter(|it| it.2 == *start && it.0.starts_with("LOAD_"));
            if verb.ends_with("E_SUBSCR") || is_load && MUTATORS.contains(&&**name) {
                self.written.extend(path.map(|it| it.1.clone()));
            } else if matches!(&**verb, "STORE_GLOBAL" | "STORE_DEREF")
                || verb == "STORE_ATTR"
                    && path
                        .chain([&steps[at - 1]])
                        .any(|it| matches!(&*it.0, "LOAD_GLOBAL" | "LOAD_DEREF") || it.1 == "self")
            {
                self.written.insert(name.clone());
            } else if is_load {
                globals.extend((verb == "LOAD_GLOBAL").then(|| name.clone()));
                self.read.insert(name.clone());
            }
        }
        Ok(globals)
    }
}

#[pymethods]
impl LogInputs {
    #[new]
    fn new(mut found: Vec<Bound<'_, PyAny>>) -> PyResult<Self> {
        let (mut names, mut seen) = (Names::default(), FxHashSet::default());
        let (mut places, mut holders, mut writes) = (Vec::new(), Vec::new(), Vec::new());
        let given = Vec::from_iter(
            found.iter().filter_map(|it| it.getattr("__name__").ok()?.extract::<String>().ok()),
        );
        for at in 0..MOST_OBJECTS {
            let Some(object) = found.get(at).cloned() else { break };
            if !seen.insert(object.as_ptr()) || object.is_instance_of::<PyModule>() {
                continue;
            }
            if is_function(&object) && is_from_script(&object) {
                let globals = object.getattr("__globals__")?.cast_into::<PyDict>()?;
                for name in names.add(&object.getattr("__code__")?)? {
                    found.extend(globals.get_item(&name)?);
                    places.push((globals.clone().into_any().unbind(), name));
                }
                let free: Vec<String> = object.getattr("__code__")?.getattr("co_freevars")?.extract()?;
                let cells: Option<Vec<Bound<PyAny>>> = object.getattr("__closure__")?.extract()?;
                for (cell, name) in cells.into_iter().flatten().zip(free) {
                    found.extend(cell.getattr("cell_contents"));
                    places.push((cell.unbind(), name));
                }
                let name: String = object.getattr("__name__")?.extract()?;
                let is_method = object
                    .getattr("__qualname__")?
                    .extract::<String>()?
                    .rsplit('.')
                    .nth(1)
                    .is_some_and(|it| it != "<locals>");
                writes.push((is_method.then_some(name), std::mem::take(&mut names.written)));
            } else if matches!(shape_of(&object)?, Shape::Class | Shape::Record) {
                found.extend(object.cast::<PyType>().cloned().unwrap_or_else(|_| object.get_type()).mro());
                holders.extend(dict_of(&object).inspect(|it| found.extend(it.values())));
            }
            found.extend(fixed_fields(&object)?.iter().filter_map(|it| object.getattr(*it).ok()));
        }
        // A constructor, or a method such as `add_secret`, does not run for a record.
        let is_run = |it: &String| {
            matches!(&**it, "filter" | "__call__" | "emit")
                || it.starts_with("format")
                || given.contains(it)
                || it != "__init__" && names.read.contains(it)
        };
        let written = writes.into_iter().filter(|it| it.0.as_ref().is_none_or(is_run)).flat_map(|it| it.1);
        names.written = written.collect();
        // An object may yet get its own value in place of its class's.
        names.read.retain(|name| holders.iter().any(|it| it.contains(name).unwrap_or(false)));
        for holder in holders {
            places.extend(names.read.iter().map(|it| (holder.clone().into_any().unbind(), it.clone())));
        }
        places.retain(|(_, name)| !names.written.contains(name));
        Ok(Self(places))
    }

    /// It runs none of the program's code.
    fn digest(&self, py: Python<'_>) -> PyResult<u64> {
        let mut found =
            Vec::from_iter(self.0.iter().filter_map(|(it, name)| match it.cast_bound::<PyDict>(py) {
                Ok(variables) => variables.get_item(name).ok()?,
                Err(_) => it.bind(py).getattr(pyo3::intern!(py, "cell_contents")).ok(),
            }));
        let mut hasher = FxHasher::default();
        for at in 0..MOST_OBJECTS {
            let Some(value) = found.get(at).cloned() else { break };
            let room = MOST_OBJECTS.saturating_sub(found.len());
            if let Ok(dict) = value.cast::<PyDict>() {
                dict.len().hash(&mut hasher);
                found.extend(dict.iter().take(room).flat_map(|(key, it)| [key, it]));
            } else if value.is_exact_instance_of::<PyList>()
                || value.is_exact_instance_of::<PySet>()
                || value.is_exact_instance_of::<PyTuple>()
            {
                value.len()?.hash(&mut hasher);
                found.extend(value.try_iter()?.take(room).flatten());
            } else if is_constant(&value) {
                value.hash()?.hash(&mut hasher);
            } else {
                value.as_ptr().hash(&mut hasher);
            }
        }
        Ok(hasher.finish())
    }
}

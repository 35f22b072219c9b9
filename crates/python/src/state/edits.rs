//! The differences between what is in reach and what the imports left, as `hopstep._state.Edit`s.

use std::collections::BTreeMap;
use std::iter::zip;

use pyo3::prelude::*;
use pyo3::types::{IntoPyDict, PyDict, PyList, PyModule, PyType};

use super::baseline;
use super::code::{is_from_script, is_function};
use super::part::{Kind, Part, is_own, is_value, unset};
use super::reach::Reached;
use crate::function::RemoteFunction;
use crate::imported;

/// How a worker gets at a value of this kind of part.
pub fn access(kind: Kind) -> &'static str {
    match kind {
        Kind::Vars | Kind::ThreadVars | Kind::Globals => "var",
        Kind::Fields | Kind::Function => "field",
        _ => "item",
    }
}

/// The most entries of one object, and the longest text, that travel although the client has not changed them.
const MAX_INITIAL_ENTRIES: usize = 1000;
const MAX_INITIAL_TEXT: usize = 64 << 10;

struct Edits<'py> {
    py: Python<'py>,
    list: Bound<'py, PyList>,
}

/// For each module: the plain values that its import gave, which a worker's may not, and the changes since.
pub fn by_module<'py>(py: Python<'py>, reached: &Reached<'py>) -> PyResult<Bound<'py, PyDict>> {
    let new = || Edits { py, list: PyList::empty(py) };
    let mut all = BTreeMap::new();
    for (name, (module, globals)) in &reached.modules {
        let (initial, changes) = all.entry(module.module.clone()).or_insert_with(|| (new(), new()));
        let (holder, old) = (module.object.bind(py), &module.parts[0]);
        let matters = |global: &Bound<'py, PyAny>, value: &Bound<'py, PyAny>| {
            global.extract().is_ok_and(|it| reached.has(name, it) && !is_submodule(value, name, it))
        };
        initial.copy_values(holder, old, matters)?;
        changes.compare_entries(holder, old, globals, matters)?;
    }
    for (object, copies) in &reached.objects {
        let Some(known) = baseline::known(object) else { continue };
        let (initial, changes) = all.entry(known.module.clone()).or_insert_with(|| (new(), new()));
        for (old, new) in known.parts.iter().zip(copies) {
            if old.values.len() <= MAX_INITIAL_ENTRIES && !is_value(object) {
                initial.copy_values(object, old, |_, _| true)?;
            }
            if !old.equals(new) || new.values.iter().any(|value| is_beyond_imports(value.bind(py))) {
                changes.compare(object, old, new)?;
            }
        }
    }
    let lists = all.iter().map(|(name, (initial, changes))| (&**name, (&initial.list, &changes.list)));
    lists.filter(|(_, (initial, changes))| !initial.is_empty() || !changes.is_empty()).into_py_dict(py)
}

fn is_submodule(value: &Bound<'_, PyAny>, package: &str, name: &str) -> bool {
    value.cast::<PyModule>().is_ok_and(|it| it.name().is_ok_and(|it| it == *format!("{package}.{name}")))
}

impl<'py> Edits<'py> {
    fn add(
        &self,
        how: &str,
        target: &Bound<'py, PyAny>,
        key: impl IntoPyObject<'py>,
        value: impl IntoPyObject<'py>,
        was_empty: bool,
    ) -> PyResult<()> {
        self.list.append(
            imported!(self.py, "hopstep._state", "Edit")?.call1((how, target, key, value, was_empty))?,
        )
    }

    fn dict(&self, part: &Part) -> PyResult<Bound<'py, PyDict>> {
        let dict = PyDict::new(self.py);
        part.keys.iter().zip(&part.values).try_for_each(|(key, value)| dict.set_item(key, value))?;
        Ok(dict)
    }

    fn copy_values(
        &self,
        target: &Bound<'py, PyAny>,
        part: &Part,
        matters: impl Fn(&Bound<'py, PyAny>, &Bound<'py, PyAny>) -> bool,
    ) -> PyResult<()> {
        let py = self.py;
        let is_small =
            |it: &Py<PyAny>| is_value(it.bind(py)) && it.bind(py).len().unwrap_or(0) <= MAX_INITIAL_TEXT;
        // An empty one is left, as it is there to be filled.
        let is_plain = !part.values.is_empty() && part.keys.iter().chain(&part.values).all(is_small);
        match part.kind {
            Kind::Items if is_plain => self.add("contents", target, py.None(), self.dict(part)?, false),
            Kind::Sequence | Kind::Set if is_plain => {
                self.add("contents", target, py.None(), PyList::new(py, &part.values)?, false)
            }
            _ if is_function(target) => Ok(()),
            _ => zip(&part.keys, &part.values)
                .filter(|(key, value)| {
                    is_small(key) && is_small(value) && matters(key.bind(py), value.bind(py))
                })
                .try_for_each(|(key, value)| self.add(access(part.kind), target, key, value, false)),
        }
    }

    fn compare(&self, object: &Bound<'py, PyAny>, old: &Part, new: &Part) -> PyResult<()> {
        let py = self.py;
        match (old.kind, new.kind) {
            (Kind::Fixed, _) => Ok(()),
            (Kind::Whole(before), Kind::Whole(now)) if before == now => Ok(()),
            (Kind::Whole(_), _) | (_, Kind::Whole(_)) => {
                self.add("whole", object, py.None(), py.None(), true)
            }
            (Kind::Sequence | Kind::Set, _) => {
                self.add("contents", object, py.None(), PyList::new(py, &new.values)?, old.values.is_empty())
            }
            // Single edits would not give its order.
            (Kind::Items, _) if !old.keys.iter().zip(&new.keys).all(|(old, new)| old.is(new)) => {
                self.add("contents", object, py.None(), self.dict(new)?, false)
            }
            _ => self.compare_entries(object, old, new, |_, _| true),
        }
    }

    fn compare_entries(
        &self,
        target: &Bound<'py, PyAny>,
        old: &Part,
        new: &Part,
        matters: impl Fn(&Bound<'py, PyAny>, &Bound<'py, PyAny>) -> bool,
    ) -> PyResult<()> {
        let (how, unset) = (access(new.kind), unset(self.py)?);
        let (old, new) = (self.dict(old)?, self.dict(new)?);
        for (key, value) in &old {
            if !new.contains(&key)? && matters(&key, &value) {
                self.add(how, target, key, unset, false)?;
            }
        }
        for (key, value) in new.iter().filter(|(key, value)| matters(key, value)) {
            let before = old.get_item(&key)?;
            if before.as_ref().is_none_or(|before| !before.is(&value)) || is_beyond_imports(&value) {
                self.add(how, target, key, value, before.is_none_or(|it| it.is_none() || it.is(unset)))?;
            }
        }
        Ok(())
    }
}

/// Whether it is code that a worker's imports do not make: the script's, or a module's from before its reload.
fn is_beyond_imports(value: &Bound<'_, PyAny>) -> bool {
    let is_code = || (is_function(value) || value.is_instance_of::<PyType>()) && is_own(value);
    is_from_script(value)
        || baseline::reloads() > 0
            && (value.is_instance_of::<RemoteFunction>() || is_code())
            && baseline::known(value).is_none()
}

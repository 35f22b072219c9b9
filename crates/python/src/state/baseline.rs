//! What each of the client's own modules held as its import ended. A worker's import leaves the same, so an
//! object of that time is named there by its path from the module.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyList, PyModule, PyTuple};
use rustc_hash::FxHashMap;

use super::code::{is_code, is_from_script};
use super::part::{Part, is_constant, is_value, parts};
use crate::bundle;

static BASELINE: LazyLock<Mutex<Baseline>> = LazyLock::new(Mutex::default);

#[derive(Default)]
struct Baseline {
    modules: BTreeMap<String, Arc<Known>>,
    /// By address, which each keeps in use.
    objects: FxHashMap<usize, Arc<Known>>,
    reloads: u64,
}

pub struct Known {
    pub object: Py<PyAny>,
    pub parts: Vec<Part>,
    pub module: Arc<str>,
    /// Its holder, and which value of which part it is. `None` for the module.
    place: Option<(Arc<Known>, usize, usize)>,
}

pub fn module(name: &str) -> Option<Arc<Known>> {
    let module = BASELINE.lock().modules.get(name).cloned();
    module.filter(|_| bundle::is_shipped(name))
}

pub fn known(object: &Bound<'_, PyAny>) -> Option<Arc<Known>> {
    let known = BASELINE.lock().objects.get(&(object.as_ptr() as usize)).cloned();
    known.filter(|known| bundle::is_shipped(&known.module))
}

pub fn reloads() -> u64 {
    BASELINE.lock().reloads
}

/// The client's own modules that it has imported.
pub fn modules() -> Vec<String> {
    let names: Vec<_> = BASELINE.lock().modules.keys().cloned().collect();
    names.into_iter().filter(|name| bundle::is_shipped(name)).collect()
}

/// For a module whose import nobody saw end. One that is under way is left for then.
pub fn record_late(name: &str, module: &Bound<'_, PyAny>) -> PyResult<()> {
    let py = module.py();
    let spec = module.cast::<PyModule>()?.dict().get_item(intern!(py, "__spec__"))?;
    let is_importing = spec.and_then(|spec| spec.getattr(intern!(py, "_initializing")).ok());
    if is_importing.is_some_and(|it| it.is_truthy().unwrap_or(false)) {
        return Ok(());
    }
    record(name, module)
}

/// For a module whose import or reload has just ended.
pub fn record(name: &str, module: &Bound<'_, PyAny>) -> PyResult<()> {
    let (py, Ok(globals)) = (module.py(), module.cast::<PyModule>().map(|it| it.dict())) else {
        return Ok(());
    };
    forget(name);
    let parts = vec![Part::globals(&globals, is_program_name)];
    let root = Arc::new(Known { object: module.clone().unbind(), parts, module: name.into(), place: None });
    let mut queue = VecDeque::from([root.clone()]);
    remember(&root);
    while let Some(holder) = queue.pop_front() {
        for (part_index, part) in holder.parts.iter().enumerate() {
            for (index, value) in part.values.iter().map(|value| value.bind(py)).enumerate() {
                if is_constant(value)
                    || value.is_instance_of::<PyModule>()
                    || is_code(value)
                    || is_from_script(value)
                    || BASELINE.lock().objects.contains_key(&(value.as_ptr() as usize))
                    || part.step(py, index).is_none()
                {
                    continue;
                }
                let (object, place) = (value.clone().unbind(), Some((holder.clone(), part_index, index)));
                let known = Known { object, parts: self::parts(value)?, module: root.module.clone(), place };
                queue.push_back(Arc::new(known));
                queue.back().into_iter().for_each(remember);
            }
        }
    }
    let replaced = BASELINE.lock().modules.insert(name.to_owned(), root);
    drop(replaced);
    super::invalidate();
    Ok(())
}

/// False for what Python itself keeps in a module or a class.
pub fn is_program_name(name: &str) -> bool {
    !(name.starts_with("__") && name.ends_with("__"))
}

fn remember(known: &Arc<Known>) {
    let replaced = BASELINE.lock().objects.insert(known.object.as_ptr() as usize, known.clone());
    drop(replaced);
}

/// After a reload, a worker has none of the module's old objects, though other modules may still hold them here.
fn forget(name: &str) {
    let mut baseline = BASELINE.lock();
    if !baseline.modules.contains_key(name) {
        return;
    }
    let forgotten: Vec<_> = baseline.objects.extract_if(|_, known| *known.module == *name).collect();
    baseline.reloads += 1;
    drop(baseline);
    drop(forgotten);
}

/// How a worker finds its own copy of `object`: a module's name, and then steps of a kind and a key.
#[pyfunction]
pub fn origin_of<'py>(object: &Bound<'py, PyAny>) -> PyResult<Option<Bound<'py, PyList>>> {
    let py = object.py();
    if is_value(object) || object.is_instance_of::<PyTuple>() {
        return Ok(None);
    }
    let Some(known) = known(object) else { return Ok(None) };
    let path = PyList::empty(py);
    let mut last = &known;
    while let Some((holder, part, index)) = &last.place {
        let part = &holder.parts[*part];
        path.append((super::edits::access(part.kind), part.step(py, *index)))?;
        last = holder;
    }
    path.append(&*known.module)?;
    path.reverse()?;
    Ok(Some(path))
}

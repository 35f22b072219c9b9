//! In a client: which objects the imports of its own modules made, and by which path each was found.
//!
//! It keeps nothing alive that can be known in another way.

use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::types::{PyInt, PyModule, PyString, PyType, PyWeakrefMethods, PyWeakrefReference};
use pyo3::{ffi, intern};
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use super::code::{importable_as, is_from_script, is_function};
use super::digest::{has_buffer, is_mapped};
use super::insides::{Change, Insides};
use super::part::{Kind, parts};
use super::shape::{Shape, is_constant, shape_of};
use super::steps::{MOST_WALKED_AGAIN, Steps, steps};
use crate::{bundle, imported};

/// Of each module's objects of libraries, nearest to its globals first.
const MOST_OPENED: usize = 256;

static ORIGINS: LazyLock<Mutex<Origins>> = LazyLock::new(Mutex::default);

#[derive(Default)]
struct Origins {
    /// In the order in which their imports ended.
    modules: Vec<Arc<Known>>,
    by_address: FxHashMap<usize, Arc<Known>>,
    reloads: u64,
}

struct Known {
    path: Arc<Path>,
    class: usize,
    hold: Hold,
    /// What each step led to. The empty step stands for all that no step leads to.
    marks: FxHashMap<String, u64>,
    insides: Option<Insides>,
}

struct Path {
    module: Arc<str>,
    last: Option<(Arc<Path>, String)>,
}

/// How to tell the object from a later one at its address.
enum Hold {
    /// No need: all its contents travel, so any object of its class will do in a worker. An array that has a weak
    /// reference could not be resized.
    None,
    Weak(Py<PyWeakrefReference>),
    Strong(Py<PyAny>),
}

impl Known {
    fn new(object: &Bound<'_, PyAny>, shape: Shape, path: Arc<Path>, steps: &Steps<'_>) -> PyResult<Self> {
        let is_array = shape == Shape::Opaque && has_buffer(object) && !is_mapped(object);
        let hold = match (!is_array).then(|| PyWeakrefReference::new(object)) {
            Some(Ok(weak)) => Hold::Weak(weak.unbind()),
            Some(Err(_)) if matches!(shape, Shape::Opaque | Shape::Value | Shape::Variable) => {
                Hold::Strong(object.clone().unbind())
            }
            _ => Hold::None,
        };
        Ok(Self {
            path,
            class: object.get_type().as_ptr().addr(),
            hold,
            marks: marks(object, shape, steps)?,
            insides: None,
        })
    }

    fn is(&self, object: &Bound<'_, PyAny>) -> bool {
        match &self.hold {
            Hold::Weak(weak) => weak.bind(object.py()).upgrade().is_some(),
            Hold::None => self.class == object.get_type().as_ptr().addr(),
            Hold::Strong(_) => true,
        }
    }

    fn module<'py>(&self, py: Python<'py>) -> Option<Bound<'py, PyModule>> {
        self.object(py)?.cast_into().ok()
    }

    fn object<'py>(&self, py: Python<'py>) -> Option<Bound<'py, PyAny>> {
        let Hold::Weak(weak) = &self.hold else { return None };
        weak.bind(py).upgrade()
    }
}

pub fn mark(value: &Bound<'_, PyAny>) -> u64 {
    // An address alone may have been used again.
    let hash = is_constant(value).then(|| value.hash().ok());
    FxBuildHasher.hash_one((value.as_ptr(), hash))
}

fn marks(object: &Bound<'_, PyAny>, shape: Shape, steps: &Steps<'_>) -> PyResult<FxHashMap<String, u64>> {
    let mut marks: FxHashMap<_, _> = steps.iter().map(|(step, value)| (step.clone(), mark(value))).collect();
    if matches!(shape, Shape::Record | Shape::Opaque) {
        let mut rest = Vec::new();
        for part in parts(object)? {
            match part.kind {
                Kind::Whole(digest) => rest.push(digest),
                Kind::Set => rest.extend(part.values.iter().map(|it| mark(it.bind(object.py())))),
                // For their order.
                Kind::Items => rest.extend(part.keys.iter().map(|it| mark(it.bind(object.py())))),
                _ => {}
            }
        }
        marks.extend((!rest.is_empty()).then(|| (String::new(), FxBuildHasher.hash_one(rest))));
    }
    Ok(marks)
}

fn known(object: &Bound<'_, PyAny>) -> Option<Arc<Known>> {
    let known = ORIGINS.lock().by_address.get(&object.as_ptr().addr()).cloned();
    known.filter(|known| known.is(object))
}

/// The path of what an import made at this address. That may have gone, so it is only for messages.
pub fn label_at(address: usize) -> Option<String> {
    let known = ORIGINS.lock().by_address.get(&address).cloned()?;
    bundle::is_shipped(&known.path.module).then(|| Origin(known).path().concat())
}

#[pyfunction]
pub fn reloads() -> u64 {
    ORIGINS.lock().reloads
}

/// Whether its module now has another class under its name. One with a metaclass counts only after an edit.
#[pyfunction]
#[pyo3(signature = (class, /), text_signature = "(cls, /)")]
pub fn is_from_before_reload(class: &Bound<'_, PyType>) -> PyResult<bool> {
    let py = class.py();
    let is_plain =
        class.get_type().is(py.get_type::<PyType>()) || class.get_type().is(imported!(py, "abc", "ABCMeta")?);
    let counts = is_plain || class.module().is_ok_and(|it| bundle::is_edited(&it.to_string()));
    let successor = || {
        let home = imported!(py, "sys", "modules").ok()?.get_item(class.module().ok()?).ok()?;
        known(&super::dict_of(&home)?.get_item(class.qualname().ok()?).ok()??)
    };
    Ok(counts && reloads() > 0 && known(class).is_none() && successor().is_some())
}

/// Has each function pickled again, as after a reload.
pub fn outdate_pickles() {
    ORIGINS.lock().reloads += 1;
}

/// The client's own modules that it has imported, in that order.
pub fn modules(py: Python<'_>) -> Vec<(String, Bound<'_, PyModule>)> {
    let all = ORIGINS.lock().modules.clone();
    let shipped = all.iter().filter(|known| bundle::is_shipped(&known.path.module));
    shipped.filter_map(|known| Some((known.path.module.to_string(), known.module(py)?))).collect()
}

pub fn note_import_began(spec: &Bound<'_, PyAny>) -> PyResult<()> {
    let py = spec.py();
    let file: PathBuf = spec.getattr(intern!(py, "origin"))?.extract()?;
    let name: String = spec.getattr(intern!(py, "name"))?.extract()?;
    let is_own = file.extension().is_some_and(|it| it == "py") && !bundle::is_installed(py, &file);
    if is_own && bundle::top_level(&name) != "hopstep" {
        imported!(py, "hopstep._modules._early", "note")?.call1((name, file, modules(py)))?;
    }
    Ok(())
}

/// For a module whose import nobody saw end. One that is under way is left for then.
pub fn record_late(name: &str, module: &Bound<'_, PyAny>) -> PyResult<()> {
    if is_importing(module.py(), name) { Ok(()) } else { record(name, module) }
}

pub fn is_importing(py: Python<'_>, name: &str) -> bool {
    let read = || {
        let module = imported!(py, "sys", "modules").ok()?.get_item(name).ok()?;
        let spec = module.cast::<PyModule>().ok()?.dict().get_item(intern!(py, "__spec__")).ok()??;
        spec.getattr(intern!(py, "_initializing")).ok()?.is_truthy().ok()
    };
    read().unwrap_or(false)
}

/// For a module whose import or reload has just ended.
pub fn record(name: &str, module: &Bound<'_, PyAny>) -> PyResult<()> {
    if !module.is_instance_of::<PyModule>() {
        return Ok(());
    }
    forget(name);
    imported!(module.py(), "hopstep._process._settings", "note_import_ended")?.call1((name,))?;
    let (path, globals) = (Arc::new(Path { module: name.into(), last: None }), steps(module)?);
    let root = Arc::new(Known::new(module, Shape::Value, path.clone(), &globals)?);
    remember(module, root.clone());
    let (mut queue, mut seen) = (VecDeque::from([(path, globals)]), FxHashSet::default());
    let mut opened = 0;
    while let Some((holder, held)) = queue.pop_front() {
        for (step, value) in held {
            let shape = shape_of(&value)?;
            if shape == Shape::Value && !is_local(&value) && !is_generated(&value)
                || is_from_script(&value)
                || !seen.insert(value.as_ptr())
            {
                continue;
            }
            let earlier = known(&value);
            if earlier.as_ref().is_some_and(|it| !matches!(it.hold, Hold::None) || shape == Shape::Opaque) {
                continue;
            }
            let path = Arc::new(Path { module: holder.module.clone(), last: Some((holder.clone(), step)) });
            let held = steps(&value)?;
            let is_as_before =
                |it: &Known| held.iter().all(|(step, value)| it.marks.get(step) == Some(&mark(value)));
            if held.len() > MOST_WALKED_AGAIN && earlier.as_deref().is_some_and(is_as_before) {
                continue;
            }
            // An earlier module's container may have gained something since, or be another by now.
            if earlier.is_none() && shape != Shape::Fixed {
                let mut known = Known::new(&value, shape, path.clone(), &held)?;
                if shape == Shape::Opaque && opened < MOST_OPENED && !value.get_type().hasattr("__get__")? {
                    opened += 1;
                    known.insides = Some(Insides::of(&value)?);
                }
                remember(&value, Arc::new(known));
            }
            queue.push_back((path, held));
        }
    }
    ORIGINS.lock().modules.push(root);
    super::invalidate();
    Ok(())
}

/// Whether it is a class that a library has made for the program, as `declarative_base()` does. No name leads to it.
fn is_generated(value: &Bound<'_, PyAny>) -> bool {
    // SAFETY: it is a class.
    let is_new = |class: &Bound<'_, PyType>| unsafe { ffi::PyType_GetFlags(class.as_type_ptr()) } & ffi::Py_TPFLAGS_HEAPTYPE != 0;
    value.cast::<PyType>().is_ok_and(is_new) && importable_as(value).is_none()
}

/// Whether it may name this process, this machine or a file on it. A small number may be anything.
fn is_local(value: &Bound<'_, PyAny>) -> bool {
    static HOST: LazyLock<String> =
        LazyLock::new(|| rustix::system::uname().nodename().to_string_lossy().into_owned());
    let pid = std::process::id();
    if let Ok(text) = value.cast_exact::<PyString>() {
        text.to_str().is_ok_and(|it| {
            it.starts_with('/') || it.contains(":///") || it == *HOST || pid > 256 && it.parse() == Ok(pid)
        })
    } else if value.is_exact_instance_of::<PyInt>() {
        pid > 256 && value.extract().is_ok_and(|it: u32| it == pid)
    } else {
        !is_constant(value)
            && imported!(value.py(), "pathlib", "Path")
                .is_ok_and(|it| value.get_type().is_subclass(it).unwrap_or(false))
    }
}

fn remember(object: &Bound<'_, PyAny>, known: Arc<Known>) {
    let replaced = ORIGINS.lock().by_address.insert(object.as_ptr().addr(), known);
    drop(replaced);
}

/// After a reload, a worker has none of the module's old objects, though other modules may still hold them here.
fn forget(name: &str) {
    let mut origins = ORIGINS.lock();
    let Some(index) = origins.modules.iter().position(|known| *known.path.module == *name) else { return };
    let module = origins.modules.remove(index);
    let forgotten: Vec<_> = origins.by_address.extract_if(|_, known| *known.path.module == *name).collect();
    origins.reloads += 1;
    drop(origins);
    drop((module, forgotten));
}

/// Lets go of the objects that it keeps alive: all, or those that nothing else holds.
pub fn release(_py: Python<'_>, all: bool) {
    let is_due = |known: &Known| match &known.hold {
        // SAFETY: it is a live object, and Python's lock is held.
        Hold::Strong(object) => all || unsafe { ffi::Py_REFCNT(object.as_ptr()) } == 1,
        _ => false,
    };
    let released: Vec<_> = ORIGINS.lock().by_address.extract_if(|_, known| is_due(known)).collect();
    drop(released);
}

/// An object that an import made.
#[pyclass(frozen, module = "hopstep._core")]
pub struct Origin(Arc<Known>);

#[pyfunction]
pub fn origin_of(object: &Bound<'_, PyAny>) -> Option<Origin> {
    known(object).filter(|known| bundle::is_shipped(&known.path.module)).map(Origin)
}

/// Those whose insides were noted.
#[pyfunction]
pub fn library_objects(py: Python<'_>) -> Vec<Bound<'_, PyAny>> {
    ORIGINS
        .lock()
        .by_address
        .values()
        .filter(|it| it.insides.is_some())
        .filter_map(|it| it.object(py))
        .collect()
}

#[pymethods]
impl Origin {
    fn changes_inside<'py>(&self, object: &Bound<'py, PyAny>) -> PyResult<Vec<Change<'py>>> {
        self.0.insides.as_ref().map_or(Ok(Vec::new()), |it| it.changes(object))
    }

    /// A module's name, and then steps.
    #[getter]
    pub fn path(&self) -> Vec<&str> {
        let holders = std::iter::successors(self.0.path.last.as_ref(), |(holder, _)| holder.last.as_ref());
        let mut path: Vec<_> = holders.map(|(_, step)| step.as_str()).chain([&*self.0.path.module]).collect();
        path.reverse();
        path
    }

    /// The steps that lead elsewhere than they did, each with whether it led to nothing or to `None`.
    pub fn changes(&self, object: &Bound<'_, PyAny>) -> PyResult<BTreeMap<String, bool>> {
        let (before, now) = (&self.0.marks, marks(object, shape_of(object)?, &steps(object)?)?);
        let none = mark(object.py().None().bind(object.py()));
        let changed = before.keys().chain(now.keys()).filter(|step| before.get(*step) != now.get(*step));
        Ok(changed.map(|step| (step.clone(), before.get(step).is_none_or(|it| *it == none))).collect())
    }
}

/// Whether the containers and records from here down are as an import left them.
#[pyfunction]
pub fn is_untouched(root: &Bound<'_, PyAny>) -> PyResult<bool> {
    let (mut stack, mut seen) = (vec![root.clone()], FxHashSet::default());
    while let Some(object) = stack.pop() {
        if is_constant(&object) || is_function(&object) || !seen.insert(object.as_ptr()) {
            continue;
        }
        match (shape_of(&object)?, origin_of(&object)) {
            (Shape::Fixed, _) => {}
            (Shape::Record, Some(origin)) if origin.changes(&object)?.is_empty() => {}
            (Shape::Record, _) => return Ok(false),
            _ => continue,
        }
        stack.extend(steps(&object)?.into_iter().map(|(_, value)| value));
    }
    Ok(true)
}

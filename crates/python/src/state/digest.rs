//! A digest of all that an object holds, for one that is too large to copy or whose insides are a library's.
//!
//! State that native code keeps to itself is seen only if `hopstep._modules._native` has a reader for it.

use std::collections::BTreeSet;
use std::ffi::{c_int, c_ulong, c_void};
use std::hash::{Hash, Hasher};
use std::mem::MaybeUninit;
use std::sync::{Arc, LazyLock, Weak};

use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::types::{
    PyDict, PyFrozenSet, PyInt, PyList, PyModule, PyString, PyTuple, PyType, PyWeakrefMethods,
    PyWeakrefReference,
};
use pyo3::{ffi, intern};
use rustc_hash::{FxHashMap, FxHashSet, FxHasher};

use super::code::{home, is_function};
use super::shape::{is_constant, is_value_class};
use super::version::{list_holds, version};
use crate::imported;

/// A larger mapped file is not read, as that would load it.
const MAX_MAPPED_BYTES: usize = 256 << 20;

/// A graph is large if this many of its objects have other holders too.
const MANY: usize = 200;

/// `Py_TPFLAGS_MANAGED_DICT`.
const HAS_LAZY_DICT: c_ulong = 1 << 4;

/// The live ones, by their object's address.
static DIGESTS: LazyLock<Mutex<FxHashMap<usize, Weak<Digest>>>> = LazyLock::new(Mutex::default);

/// The addresses of objects in large graphs that are watched already, each with its graph's number.
pub type Known = FxHashMap<usize, usize>;

/// An object's latest digest. All that watch the object share it.
pub struct Digest {
    object: Py<PyAny>,
    /// Where it stops. Then it is not shared.
    known: Option<Arc<Known>>,
    latest: Mutex<Arc<Reading>>,
}

pub struct Reading {
    pub value: u64,
    /// The functions and classes at which it stopped.
    pub code: Vec<Py<PyAny>>,
    proof: Proof,
    /// If there are many: the addresses of those that others hold too.
    pub shared: FxHashSet<usize>,
    /// The known graphs at which it stopped.
    pub entered: BTreeSet<usize>,
}

/// A quick way to tell that the digest still holds. There is one if nothing below the object can change.
enum Proof {
    None,
    Immutable,
    Dict { version: u64 },
    List { items: Vec<Py<PyAny>> },
}

impl Proof {
    fn of_flat(object: &Bound<'_, PyAny>) -> Self {
        if let Ok(dict) = object.cast_exact::<PyDict>() {
            version(dict).map_or(Self::None, |version| Self::Dict { version })
        } else if let Ok(list) = object.cast_exact::<PyList>() {
            Self::List { items: list.iter().map(Bound::unbind).collect() }
        } else if is_immutable(object) {
            Self::Immutable
        } else {
            Self::None
        }
    }

    fn holds(&self, object: &Bound<'_, PyAny>) -> bool {
        match self {
            Self::None => false,
            Self::Immutable => true,
            Self::Dict { version: old } => object.cast().is_ok_and(|dict| version(dict) == Some(*old)),
            Self::List { items } => object.cast().is_ok_and(|list| list_holds(list, items)),
        }
    }
}

fn is_immutable(object: &Bound<'_, PyAny>) -> bool {
    object.is_exact_instance_of::<PyTuple>() || object.is_exact_instance_of::<PyFrozenSet>()
}

impl Digest {
    pub fn of(object: &Bound<'_, PyAny>) -> PyResult<(Arc<Self>, Arc<Reading>)> {
        let address = object.as_ptr() as usize;
        let known = DIGESTS.lock().get(&address).and_then(Weak::upgrade);
        if let Some(known) = known {
            let reading = known.read(object.py());
            return Ok((known, reading));
        }
        let reading = Arc::new(Reading::of(object, None)?);
        let (object, latest) = (object.clone().unbind(), Mutex::new(reading.clone()));
        let digest = Arc::new(Self { object, known: None, latest });
        DIGESTS.lock().insert(address, Arc::downgrade(&digest));
        Ok((digest, reading))
    }

    pub fn beyond(object: &Bound<'_, PyAny>, known: Arc<Known>) -> PyResult<(Arc<Self>, Arc<Reading>)> {
        let reading = Arc::new(Reading::of(object, Some(&known))?);
        let (object, latest) = (object.clone().unbind(), Mutex::new(reading.clone()));
        Ok((Arc::new(Self { object, known: Some(known), latest }), reading))
    }

    pub fn read(&self, py: Python<'_>) -> Arc<Reading> {
        let (object, earlier) = (self.object.bind(py), self.latest.lock().clone());
        if earlier.proof.holds(object) {
            return earlier;
        }
        let Ok(reading) = Reading::of(object, self.known.as_deref()).map(Arc::new) else { return earlier };
        let replaced = std::mem::replace(&mut *self.latest.lock(), reading.clone());
        drop(replaced);
        reading
    }
}

/// The functions and classes that a library's object holds.
pub fn code_in(object: &Bound<'_, PyAny>) -> PyResult<Vec<Py<PyAny>>> {
    Ok(Reading::of(object, None)?.code)
}

impl Drop for Digest {
    fn drop(&mut self) {
        if self.known.is_none() {
            DIGESTS.lock().remove(&(self.object.as_ptr() as usize));
        }
    }
}

impl Reading {
    fn of(root: &Bound<'_, PyAny>, known: Option<&Known>) -> PyResult<Self> {
        let ordered = imported!(root.py(), "collections", "OrderedDict")?;
        let (mut is_flat, mut value_classes) = (true, FxHashMap::default());
        let logger = imported!(root.py(), "logging", "Logger")?.cast::<PyType>()?;
        let (mut hasher, mut seen, mut code) = (FxHasher::default(), FxHashSet::default(), Vec::new());
        let mut readers = FxHashMap::default();
        let is_weak = home(&root.get_type()).is_some_and(|it| ["weakref", "_weakrefset"].contains(&&*it));
        let (mut stack, mut entered) = (vec![root.clone()], BTreeSet::new());
        while let Some(object) = stack.pop() {
            hasher.write_usize(object.as_ptr() as usize);
            if is_constant(&object) {
                // An address alone may have been used again.
                hasher.write_isize(object.hash()?);
                continue;
            }
            let class = object.get_type();
            let is_container = is_immutable(&object)
                || object.is_instance_of::<PyDict>()
                || object.is_instance_of::<PyList>();
            if !is_container
                && *value_classes.entry(class.as_ptr()).or_insert_with(|| is_value_class(&class))
                && let Ok(hash) = object.hash()
            {
                hasher.write_isize(hash);
                continue;
            }
            // SAFETY: both are live objects.
            let (holders, is_logger) = unsafe {
                (
                    ffi::Py_REFCNT(object.as_ptr()),
                    ffi::PyObject_TypeCheck(object.as_ptr(), logger.as_type_ptr()),
                )
            };
            // Held only by the stack and one other, it can be met twice only through a weak reference.
            if (holders > 2 || is_weak) && !seen.insert(object.as_ptr())
                || is_logger != 0
                || object.is_instance_of::<PyModule>()
            {
                continue;
            }
            if object.is_instance_of::<PyType>() || is_function(&object) {
                code.push(object.unbind());
                continue;
            }
            if let Some(&graph) =
                known.filter(|_| !is_weak && !is_container).and_then(|it| it.get(&object.as_ptr().addr()))
            {
                entered.insert(graph);
                continue;
            }
            is_flat &= object.is(root) || is_immutable(&object);
            if let Ok(dict) = object.cast::<PyDict>() {
                // pydantic keeps a module's globals, to look names up. They are no part of its objects.
                if !object.is(root) && is_namespace(dict) {
                    continue;
                }
                stack.extend(dict.iter().flat_map(<[_; 2]>::from));
                // It keeps its order apart from the dict's.
                if class.is_subclass(ordered)? {
                    stack.extend(
                        ordered.call_method1("__iter__", (&object,))?.try_iter()?.map_while(Result::ok),
                    );
                }
                if !object.is_exact_instance_of::<PyDict>() {
                    stack.extend(super::part::dict_of(&object).map(Bound::into_any));
                    stack.push(class.into_any());
                }
            } else {
                match digest_buffer(&object) {
                    Some(digest) => hasher.write_u64(digest),
                    // A view with gaps changes with the array that it is of.
                    None => stack.extend(base_array(&object)),
                }
                if !is_container {
                    let reader = readers
                        .entry(class.as_ptr())
                        .or_insert_with(|| native_reader(&class).filter(|_| !has_buffer(&object)));
                    if let Some(reader) = reader {
                        hasher.write_isize(reader.call1((&object,))?.hash()?);
                    }
                    stack.extend(items_of_array(&object, "O"));
                    for text in items_of_array(&object, "T").filter(|it| it.is_instance_of::<PyString>()) {
                        hasher.write_isize(text.hash()?);
                    }
                    layout(&object).hash(&mut hasher);
                    // A pickle would give it the dict that it has done without, which is no change.
                    // SAFETY: it is a live class.
                    if unsafe { ffi::PyType_GetFlags(class.as_type_ptr()) } & HAS_LAZY_DICT != 0 {
                        super::part::dict_of(&object);
                    }
                }
                let weak = object.cast::<PyWeakrefReference>().ok().filter(|_| is_weak);
                stack.extend(weak.and_then(|it| it.upgrade()));
                let from = stack.len();
                push_referents(&object, &mut stack);
                if !is_container {
                    take_integers(&mut stack[from..], &mut hasher)?;
                }
            }
        }
        let proof = if is_flat { Proof::of_flat(root) } else { Proof::None };
        let shared = if seen.len() >= MANY {
            seen.into_iter().map(<*mut _>::addr).collect()
        } else {
            FxHashSet::default()
        };
        Ok(Self { value: hasher.finish(), code, proof, shared, entered })
    }
}

/// Another thread may run before their turn, and would take a generator's seed that is held here for the program's.
fn take_integers(held: &mut [Bound<'_, PyAny>], hasher: &mut FxHasher) -> PyResult<()> {
    for (at, it) in held.iter_mut().enumerate().filter(|(_, it)| it.is_exact_instance_of::<PyInt>()) {
        (at, it.as_ptr().addr(), it.hash()?).hash(hasher);
        *it = it.py().None().into_bound(it.py());
    }
    Ok(())
}

fn is_namespace(dict: &Bound<'_, PyDict>) -> bool {
    dict.iter().next().is_some_and(|(key, _)| key.is(intern!(dict.py(), "__name__")))
        && dict.contains(intern!(dict.py(), "__builtins__")).unwrap_or(false)
}

fn native_reader<'py>(class: &Bound<'py, PyType>) -> Option<Bound<'py, PyAny>> {
    imported!(class.py(), "hopstep._modules._native", "reader")
        .ok()?
        .call1((class,))
        .ok()
        .filter(|it| !it.is_none())
}

/// Neither its buffer nor the collector shows the objects or the long strings in one, whose kinds are `O` and `T`.
fn items_of_array<'py>(object: &Bound<'py, PyAny>, wanted: &str) -> impl Iterator<Item = Bound<'py, PyAny>> {
    let py = object.py();
    let items = || {
        has_buffer(object).then_some(())?;
        let kind = object.getattr_opt(intern!(py, "dtype")).ok()??.getattr(intern!(py, "kind")).ok()?;
        kind.eq(wanted).ok()?.then(|| object.getattr(intern!(py, "flat")).ok()?.try_iter().ok())?
    };
    items().into_iter().flatten().map_while(Result::ok)
}

pub fn has_buffer(object: &Bound<'_, PyAny>) -> bool {
    // SAFETY: it is a live object.
    unsafe { ffi::PyObject_CheckBuffer(object.as_ptr()) != 0 }
}

/// An array can get another shape or type in place.
fn layout(object: &Bound<'_, PyAny>) -> Option<[isize; 3]> {
    let hash = |name| object.getattr_opt(name).ok()??.hash().ok();
    let py = object.py();
    has_buffer(object).then_some(())?;
    Some([hash(intern!(py, "dtype"))?, hash(intern!(py, "shape"))?, hash(intern!(py, "strides"))?])
}

fn base_array<'py>(object: &Bound<'py, PyAny>) -> Option<Bound<'py, PyAny>> {
    has_buffer(object).then(|| object.getattr_opt(intern!(object.py(), "base")).ok()?).flatten()
}

/// Whether it is a mapped file, or a view of one.
#[pyfunction]
pub fn is_mapped(object: &Bound<'_, PyAny>) -> bool {
    let Ok(mmap) = imported!(object.py(), "mmap", "mmap") else { return false };
    let is_map = |it: Bound<'_, PyAny>| it.get_type().is_subclass(mmap).unwrap_or(false);
    std::iter::successors(Some(object.clone()), base_array).any(is_map)
}

/// `None` unless it has a contiguous buffer.
pub fn digest_buffer(object: &Bound<'_, PyAny>) -> Option<u64> {
    let mut view = MaybeUninit::<ffi::Py_buffer>::uninit();
    let flags = ffi::PyBUF_ANY_CONTIGUOUS;
    // SAFETY: a contiguous buffer is `len` bytes, which stay in place until it is released.
    unsafe {
        if ffi::PyObject_CheckBuffer(object.as_ptr()) == 0 {
            return None;
        }
        if ffi::PyObject_GetBuffer(object.as_ptr(), view.as_mut_ptr(), flags) != 0 {
            ffi::PyErr_Clear();
            return None;
        }
        let (start, length) = (view.assume_init_ref().buf.cast(), view.assume_init_ref().len as usize);
        let is_read = length > 0 && (length <= MAX_MAPPED_BYTES || !is_mapped(object));
        let bytes = if is_read { std::slice::from_raw_parts(start, length) } else { &[] };
        let digest = xxhash_rust::xxh3::xxh3_64(bytes);
        ffi::PyBuffer_Release(view.as_mut_ptr());
        Some(digest)
    }
}

pub fn referents<'py>(object: &Bound<'py, PyAny>) -> Vec<Bound<'py, PyAny>> {
    let mut all = Vec::new();
    push_referents(object, &mut all);
    all
}

/// `gc.get_referents`, without its list and its audit event.
fn push_referents<'py>(object: &Bound<'py, PyAny>, stack: &mut Vec<Bound<'py, PyAny>>) {
    unsafe extern "C" fn visit(referent: *mut ffi::PyObject, stack: *mut c_void) -> c_int {
        // SAFETY: `stack` is the caller's, and the collector's protocol gives a live object under Python's lock.
        unsafe {
            let referent = Bound::from_borrowed_ptr(Python::assume_attached(), referent);
            (*stack.cast::<Vec<Bound<'_, PyAny>>>()).push(referent);
        }
        0
    }
    // SAFETY: the object is no class, so its type's flag says that it can be traversed.
    unsafe {
        let class = ffi::Py_TYPE(object.as_ptr());
        let slot = ffi::PyType_GetSlot(class, ffi::Py_tp_traverse);
        if ffi::PyType_GetFlags(class) & ffi::Py_TPFLAGS_HAVE_GC != 0 && !slot.is_null() {
            let traverse = std::mem::transmute::<*mut c_void, ffi::traverseproc>(slot);
            traverse(object.as_ptr(), visit, std::ptr::from_mut(stack).cast());
        }
    }
}

//! Which `get` returned a value, for `back` (journal/2762).
//!
//! A read does not keep its value alive, as the task could tell. So the value's address may be used again, and a read
//! also has a *print* of what was there.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use hopstep_protocol::debug::{Answer, Variable};
use hopstep_protocol::{ObjectId, Ticket};
use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyFloat, PyInt, PyList, PyString, PyTuple, PyType, PyWeakrefReference};
use rustc_hash::FxHasher;

use crate::frames::address;
use crate::guard::{self, is_active};
use crate::{ThreadHandle, state};

const MAX_READS: usize = 100_000;
/// How many of a value's parts a print covers, and how much of each buffer.
const PARTS: usize = 64;
const BUFFER_BYTES: usize = 4096;

/// An attempt's, since it was first traced.
#[derive(Clone, Default)]
pub(crate) struct Reads(Vec<Arc<Read>>);

struct Read {
    /// Several for the list that a `get` of a list gave.
    refs: Vec<ObjectId>,
    address: usize,
    print: Print,
    /// The process had this object already, as it has `None`, a small integer or an enum's member.
    is_shared: bool,
}

struct Print {
    hash: u64,
    /// These parts are known by being alive, so they may change.
    objects: Vec<Py<PyWeakrefReference>>,
}

/// `got` is the value of the one ref, or else the list of the refs' values.
#[inline]
pub fn after_get(refs: impl Iterator<Item = ObjectId>, got: &Bound<'_, PyAny>, is_list: bool) {
    if is_active() {
        note(refs.collect(), got, is_list);
    }
}

#[cold]
fn note(refs: Vec<ObjectId>, got: &Bound<'_, PyAny>, is_list: bool) {
    let (me, _unseen) = (ThreadHandle::current(got.py()), guard::unseen());
    let Some((ticket, room)) = state::with(|state| {
        let ticket = state.threads.get(&me)?.ticket;
        Some((ticket, MAX_READS.saturating_sub(state.attempts.get(&ticket)?.reads.0.len())))
    }) else {
        return;
    };
    let read = |refs, value: &Bound<'_, PyAny>, holders| {
        // SAFETY: the object is alive.
        let is_shared = unsafe { ffi::Py_REFCNT(value.as_ptr()) } > holders;
        Arc::new(Read { refs, address: address(value), print: print(value), is_shared })
    };
    let items = got.cast_exact::<PyList>().ok().filter(|_| is_list).into_iter().flatten();
    let mut new: Vec<_> =
        refs.iter().zip(items).take(room).map(|(id, item)| read(vec![*id], &item, 2)).collect();
    new.extend((room > 0).then(|| read(refs, got, 1)));
    state::with(|state| state.attempts.get_mut(&ticket).map(|it| it.reads.0.append(&mut new)));
}

impl Reads {
    pub fn of(ticket: Ticket) -> Self {
        state::with(|state| state.attempts.get(&ticket).map(|it| it.reads.clone())).unwrap_or_default()
    }

    /// The refs whose reads gave this very value, in order. Only their objects are set, and `shared` for a name if the
    /// task could have got that object in another way.
    pub fn matching(&self, value: &Bound<'_, PyAny>) -> Answer {
        if self.0.len() >= MAX_READS {
            return Answer::Error(format!("the task has read over {MAX_READS} values, so name the ref"));
        }
        let (hash, mut seen) = (print(value).hash, rustc_hash::FxHashSet::default());
        let is_it = |read: &&Arc<Read>| {
            (read.address, read.print.hash) == (address(value), hash)
                && read.print.objects.iter().all(|it| it.bind(value.py()).upgrade().is_some())
        };
        let name = |read: &Read| if read.is_shared { "shared" } else { "" };
        let refs = self.0.iter().filter(is_it).flat_map(|read| read.refs.iter().map(|id| (name(read), *id)));
        let refs = refs.filter(|(_, id)| seen.insert(*id));
        Answer::Variables(refs.map(|(name, id)| bare_ref(name.into(), id)).collect())
    }
}

pub(super) fn bare_ref(name: String, id: ObjectId) -> Variable {
    Variable { name, display: String::new(), type_name: String::new(), children: 0, object: Some(id) }
}

fn print(value: &Bound<'_, PyAny>) -> Print {
    let (mut hasher, mut objects, mut parts) = (FxHasher::default(), Vec::new(), vec![value.clone()]);
    let mut next = 0;
    while let Some(part) = parts.get(next).cloned() {
        next += 1;
        (address(&part), address(&part.get_type())).hash(&mut hasher);
        let room = PARTS.saturating_sub(parts.len());
        if part.is_exact_instance_of::<PyInt>()
            || part.is_exact_instance_of::<PyFloat>()
            || part.is_exact_instance_of::<PyString>()
        {
            part.hash().ok().hash(&mut hasher);
        } else if let Ok(list) = part.cast::<PyList>() {
            list.len().hash(&mut hasher);
            parts.extend(list.iter().take(room));
        } else if let Ok(tuple) = part.cast::<PyTuple>() {
            tuple.len().hash(&mut hasher);
            parts.extend(tuple.iter().take(room));
        } else if let Ok(dict) = part.cast::<PyDict>() {
            dict.len().hash(&mut hasher);
            parts.extend(dict.iter().flat_map(<[_; 2]>::from).take(room));
        } else if hash_buffer(&part, &mut hasher) {
            // An array that has a weak reference cannot be resized.
        } else if let Ok(weak) = PyWeakrefReference::new(&part) {
            objects.push(weak.unbind());
        } else if let Some(hash) = is_native(&part).then(|| part.hash().ok()).flatten() {
            hash.hash(&mut hasher);
        } else {
            parts.extend(
                referents(&part).into_iter().flatten().filter(|it| !it.is_instance_of::<PyType>()).take(room),
            );
        }
    }
    Print { hash: hasher.finish(), objects }
}

/// So its hash is none of the user's code.
fn is_native(value: &Bound<'_, PyAny>) -> bool {
    // SAFETY: the object is alive, and so is its type.
    unsafe { ffi::PyType_GetFlags(ffi::Py_TYPE(value.as_ptr())) & ffi::Py_TPFLAGS_IMMUTABLETYPE != 0 }
}

fn referents<'py>(value: &Bound<'py, PyAny>) -> Option<Vec<Bound<'py, PyAny>>> {
    crate::import(value.py(), "gc").ok()?.call_method1("get_referents", (value,)).ok()?.extract().ok()
}

fn hash_buffer(value: &Bound<'_, PyAny>, hasher: &mut FxHasher) -> bool {
    // SAFETY: the view is valid when zeroed. It is read only while it is held, and has `len` bytes in one piece.
    unsafe {
        let mut view: ffi::Py_buffer = std::mem::zeroed();
        if !is_native(value)
            || ffi::PyObject_CheckBuffer(value.as_ptr()) == 0
            || ffi::PyObject_GetBuffer(value.as_ptr(), &mut view, ffi::PyBUF_ANY_CONTIGUOUS) != 0
        {
            ffi::PyErr_Clear();
            return false;
        }
        (view.buf.addr(), view.len).hash(hasher);
        if view.len > 0 {
            hasher.write(std::slice::from_raw_parts(view.buf.cast(), BUFFER_BYTES.min(view.len as usize)));
        }
        ffi::PyBuffer_Release(&mut view);
    }
    true
}

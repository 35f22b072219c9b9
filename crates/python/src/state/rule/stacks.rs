//! In a worker: whether the running code is within a set-up. It is the rule of `set_ups.rs`, for one stack.

use std::ffi::c_int;
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;
use pyo3::ffi;
use pyo3::prelude::*;
use rustc_hash::FxHashMap;

use super::steps::{Code, CodeId, Name, Step, Verb, is_one_of};
use crate::imported;

const MOST_REMEMBERED: usize = 1 << 12;

/// By the address of the code, which each entry keeps alive. A library's code has none.
static KNOWN: LazyLock<Mutex<FxHashMap<CodeId, Known>>> = LazyLock::new(Mutex::default);
type Known = (Py<PyAny>, Option<Arc<Summary>>);

// Every CPython exports these, though they are outside the stable ABI.
unsafe extern "C" {
    fn PyFrame_GetBack(frame: *mut ffi::PyFrameObject) -> *mut ffi::PyObject;
    fn PyFrame_GetLasti(frame: *mut ffi::PyFrameObject) -> c_int;
}

struct Summary {
    code: Arc<Code>,
    /// It is a module's body, or a cached function that is no memo.
    runs_once: bool,
    flags: Vec<Flag>,
}

/// A store that may note that a set-up has run.
struct Flag {
    name: Name,
    holder: Option<Name>,
    block: Range<usize>,
    is_certain: bool,
    offset: usize,
}

fn name_read(py: Python<'_>, code: &Code, step: &Step) -> Option<Name> {
    match step.verb {
        Verb::Global(name) | Verb::Cell(name) | Verb::Attribute(name) => Some(name),
        Verb::Local => code.input(step, 0).next().and_then(|it| name_read(py, code, it)),
        Verb::Parameter(index) => Some(code.parameters[index]).filter(|it| is_one_of(it, "self cls")),
        _ => step.text(py).map(|it| Name::new(py, it)),
    }
}

fn holder_of(py: Python<'_>, code: &Code, store: &Step) -> Option<Name> {
    let is_store = matches!(store.verb, Verb::SetAttribute(_) | Verb::SetItem);
    code.input(store, 1).filter(|_| is_store).find_map(|it| name_read(py, code, it))
}

fn flag_at(py: Python<'_>, code: &Code, index: usize) -> Option<Flag> {
    let (step, holder) = (&code.steps[index], holder_of(py, code, &code.steps[index]));
    let name = match step.verb {
        // A closure's variable may end with its task, so it is none.
        Verb::SetGlobal(name) => name,
        Verb::SetAttribute(name) => holder.and(Some(name))?,
        // With any other key it is a memo.
        Verb::SetItem => holder.and(Some(Name::new(py, code.input(step, 2).next()?.text(py)?)))?,
        _ => return None,
    };
    let is_itself = |it: &Step| it.text(py).is_none() && name_read(py, code, it) == Some(name);
    // As in `app = app or make()`. Otherwise one that is made from itself is a count.
    let branch = match code.input(step, 0).any(is_itself) {
        true => code.input(step, 0).find(|it| it.block != step.block)?,
        false => Some(step).filter(|_| !code.behind(index, 0).into_iter().any(is_itself))?,
    };
    Some(Flag {
        name,
        holder,
        block: branch.block.clone(),
        is_certain: branch.is_certain,
        offset: step.offset,
    })
}

fn summary_of(frame: &Bound<'_, PyAny>) -> PyResult<Option<Arc<Summary>>> {
    let py = frame.py();
    // SAFETY: it is a frame, and this gives a new reference.
    let object = unsafe { Bound::from_owned_ptr(py, ffi::PyFrame_GetCode(frame.as_ptr().cast()).cast()) };
    if let Some((_, known)) = KNOWN.lock().get(&object.as_ptr().addr()) {
        return Ok(known.clone());
    }
    let runs_once: Option<bool> =
        imported!(py, "hopstep._workers._contexts", "runs_once")?.call1((frame,))?.extract()?;
    let summary = runs_once.zip(runs_once.and_then(|_| Code::of(&object).ok())).map(|(runs_once, code)| {
        let flags = (0..code.steps.len()).filter_map(|it| flag_at(py, &code, it)).collect();
        Arc::new(Summary { code, runs_once, flags })
    });
    // They are dropped outside the lock.
    let _forgotten = {
        let mut known = KNOWN.lock();
        let forgotten = (known.len() >= MOST_REMEMBERED).then(|| std::mem::take(&mut *known));
        (forgotten, known.insert(object.as_ptr().addr(), (object.unbind(), summary.clone())))
    };
    Ok(summary)
}

impl Summary {
    fn step_at(&self, offset: usize) -> Option<&Step> {
        self.code.steps[..self.code.steps.partition_point(|it| it.offset <= offset)].last()
    }

    fn has_read(&self, py: Python<'_>, name: Name, offset: usize) -> bool {
        let is_read = |it: &Step| match it.verb {
            Verb::Global(read) | Verb::Cell(read) | Verb::Attribute(read) => read == name && !it.is_target,
            _ => it.text(py) == Some(&*name),
        };
        self.code.steps.iter().take_while(|it| it.offset < offset).any(is_read)
    }
}

pub fn is_in_set_up(py: Python<'_>) -> PyResult<bool> {
    // SAFETY: it gives a borrowed reference, or null.
    let mut next = unsafe { Bound::from_borrowed_ptr_or_opt(py, ffi::PyEval_GetFrame().cast()) };
    // Those that a caller may have tested.
    let mut untested: Vec<(Name, Option<Name>, Bound<'_, PyAny>)> = Vec::new();
    let is_kept = |frame: &Bound<'_, PyAny>, holder: Option<Name>| match holder {
        Some(it) if &*it == "self" => {
            imported!(py, "hopstep._workers._contexts", "is_self_kept")?.call1((frame,))?.is_truthy()
        }
        _ => Ok(true),
    };
    while let Some(frame) = next {
        if let Some(summary) = summary_of(&frame)? {
            if summary.runs_once {
                return Ok(true);
            }
            // SAFETY: it is a frame.
            let offset = unsafe { PyFrame_GetLasti(frame.as_ptr().cast()) }.max(0) as usize;
            let step = summary.step_at(offset);
            for (name, holder, inner) in untested.iter().filter(|_| step.is_some_and(|it| !it.is_certain)) {
                if summary.has_read(py, *name, offset) && is_kept(inner, *holder)? {
                    return Ok(true);
                }
            }
            // A flag that is itself in a context variable ends with its task, as the rest does.
            let local = step.filter(|it| it.offset == offset).and_then(|it| holder_of(py, &summary.code, it));
            let flags = summary.flags.iter().filter(|it| local.is_none() || it.holder != local);
            for flag in flags.filter(|it| it.block.contains(&offset)) {
                if flag.is_certain || !summary.has_read(py, flag.name, offset.min(flag.offset)) {
                    untested.push((flag.name, flag.holder, frame.clone()));
                } else if is_kept(&frame, flag.holder)? {
                    return Ok(true);
                }
            }
        }
        // SAFETY: it gives a new reference, or null.
        next = unsafe { Bound::from_owned_ptr_or_opt(py, PyFrame_GetBack(frame.as_ptr().cast())) };
    }
    PyErr::take(py).map_or(Ok(false), Err)
}

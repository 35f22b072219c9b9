//! The context variables and thread-locals of a frame, for an expression that runs on another thread (journal/1502).
//!
//! No call gives another thread's. They are fields of its state, which are found by their values in our own.

use std::ffi::c_int;
use std::sync::OnceLock;

use pyo3::exceptions::PyRuntimeError;
use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::PyDict;

use super::known::import;
use crate::ThreadHandle;
use crate::frames::Shared;

// Every CPython exports these, though the stable ABI does not list them.
unsafe extern "C" {
    fn PyContext_New() -> *mut ffi::PyObject;
    fn PyContext_Copy(context: *mut ffi::PyObject) -> *mut ffi::PyObject;
    fn PyContext_CopyCurrent() -> *mut ffi::PyObject;
    fn PyContext_Enter(context: *mut ffi::PyObject) -> c_int;
    fn PyContext_Exit(context: *mut ffi::PyObject) -> c_int;
}

/// In every Python that can be debugged, a thread's state has the fields before this word.
const MOST_WORDS: usize = 48;

/// The default is the calling thread's.
#[derive(Clone, Default)]
pub(crate) struct Home {
    pub thread: Option<ThreadHandle>,
    /// That of an asyncio task that awaits.
    pub context: Option<Shared>,
}

/// While this lives, the calling thread is in a context of its own.
pub(crate) struct Entered<'py>(Bound<'py, PyAny>);

impl<'py> Entered<'py> {
    /// # Safety
    /// `context` is a new one, or else null with an error set.
    unsafe fn new(py: Python<'py>, context: *mut ffi::PyObject) -> PyResult<Self> {
        // SAFETY: the caller says so, and a new context can be entered.
        unsafe {
            Bound::from_owned_ptr_or_err(py, context).inspect(|_| _ = PyContext_Enter(context)).map(Self)
        }
    }

    pub fn copy_of_own(py: Python<'py>) -> PyResult<Self> {
        // SAFETY: the call returns a new context or sets an error.
        unsafe { Self::new(py, PyContext_CopyCurrent()) }
    }
}

impl Drop for Entered<'_> {
    fn drop(&mut self) {
        // SAFETY: this thread has entered it.
        unsafe { PyContext_Exit(self.0.as_ptr()) };
    }
}

impl Home {
    fn other_thread(&self, py: Python<'_>) -> Option<ThreadHandle> {
        self.thread.filter(|thread| *thread != ThreadHandle::current(py))
    }

    /// Enters a copy of its context, unless the calling thread has that.
    pub fn enter<'py>(&self, py: Python<'py>) -> PyResult<Option<Entered<'py>>> {
        let context = match (&self.context, self.other_thread(py)) {
            (Some(context), _) => Some(context.bind(py).clone()),
            (None, Some(thread)) => {
                let word = context_word(py)?;
                // SAFETY: the state is alive, and that field is null or a live context.
                unsafe { Bound::from_borrowed_ptr_or_opt(py, *words(py, thread)?.add(word)) }
            }
            (None, None) => return Ok(None),
        };
        // SAFETY: each call returns a new context or sets an error.
        unsafe { Entered::new(py, context.map_or_else(|| PyContext_New(), |it| PyContext_Copy(it.as_ptr()))) }
            .map(Some)
    }

    /// Before a fork. In the copy, where the other thread is gone, the result gives this one its thread-locals.
    pub fn locals(&self, py: Python<'_>) -> PyResult<impl FnOnce(Python<'_>) -> PyResult<()> + use<>> {
        let other =
            self.other_thread(py).map(|thread| Ok::<_, PyErr>((thread, local_words(py)?))).transpose()?;
        Ok(move |py: Python<'_>| {
            let Some((thread, fields)) = other else { return Ok(()) };
            let (own, its) = (words(py, ThreadHandle::current(py))?, words(py, thread)?);
            // SAFETY: both states are alive, and each field owns its reference, or is null.
            fields.into_iter().for_each(|word| unsafe { own.add(word).swap(its.add(word)) });
            Ok(())
        })
    }
}

fn words(py: Python<'_>, thread: ThreadHandle) -> PyResult<*mut *mut ffi::PyObject> {
    thread
        .state(py)
        .map(<*mut _>::cast)
        .ok_or_else(|| PyRuntimeError::new_err("the frame's thread has ended"))
}

/// Which word of the calling thread's state holds `object`.
fn word_of(object: &Bound<'_, PyAny>) -> PyResult<usize> {
    let own = words(object.py(), ThreadHandle::current(object.py()))?;
    // SAFETY: the search ends at the field, which is within the state.
    let found = (0..MOST_WORDS).find(|word| unsafe { *own.add(*word) } == object.as_ptr());
    found.ok_or_else(|| PyRuntimeError::new_err("this Python's threads have an unknown layout"))
}

fn context_word(py: Python<'_>) -> PyResult<usize> {
    static WORD: OnceLock<usize> = OnceLock::new();
    if let Some(word) = WORD.get() {
        return Ok(*word);
    }
    // SAFETY: the call returns a new context or sets an error.
    let probe = unsafe { Entered::new(py, PyContext_New()) }?;
    word_of(&probe.0).map(|word| *WORD.get_or_init(|| word))
}

fn local_words(py: Python<'_>) -> PyResult<Vec<usize>> {
    // SAFETY: the call returns a borrowed reference to the thread's dict.
    let dict = word_of(&unsafe { Bound::from_borrowed_ptr_or_err(py, ffi::PyThreadState_GetDict()) }?)?;
    if py.version_info() < (3, 13) {
        return Ok(vec![dict]);
    }
    // A local files each thread's values under a key of that thread. The field after the key keeps them alive.
    let probe = import(py, "_thread")?.call_method0("_local")?;
    let held: Vec<Bound<'_, PyAny>> =
        import(py, "gc")?.call_method1("get_referents", (&probe,))?.extract()?;
    let key =
        held.iter().find_map(|it| it.cast::<PyDict>().ok()?.iter().next()).map_or(probe, |(key, _)| key);
    word_of(&key).map(|key| vec![dict, key, key + 1])
}

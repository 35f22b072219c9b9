//! Keeps Python 3.11's tracing from adding a reference that `ndarray.resize` would refuse.
//!
//! On a traced thread, 3.11 wraps each call of a compiled method in a bound method, which holds the object.
//! `resize` counts its array's references, and raises if there is one more. The wrapping is only done for a
//! descriptor of exactly the class `method_descriptor`, so this one gets a copy of that class.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::{PyString, PyType};

use crate::inspect::attributes::class_attribute;
use crate::inspect::known::export;

static IS_DONE: AtomicBool = AtomicBool::new(false);
static MODULES_SEEN: AtomicUsize = AtomicUsize::new(0);

/// Call it as tracing begins, and whenever a traced thread may have imported numpy.
#[inline]
pub(super) fn exempt(py: Python<'_>) {
    // A frame may be unwinding, and its exception must stay set.
    if IS_DONE.load(Ordering::Relaxed) || PyErr::occurred(py) {
        return;
    }
    // SAFETY: Python's lock is held, and `sys.modules` is a dict.
    let modules = unsafe { ffi::PyDict_Size(ffi::PyImport_GetModuleDict()) } as usize;
    if MODULES_SEEN.swap(modules, Ordering::Relaxed) != modules {
        IS_DONE.store(reclass(py).is_some(), Ordering::Relaxed);
    }
}

#[cold]
fn reclass(py: Python<'_>) -> Option<()> {
    // numpy imports more modules after these, which are its homes in versions 2 and 1.
    let homes = ["numpy._core._multiarray_umath", "numpy.core._multiarray_umath"];
    let array = homes.into_iter().find_map(|home| export(py, home, "ndarray"))?;
    let resize = class_attribute(array.cast().ok()?, &PyString::new(py, "resize"))?;
    let class =
        Some(resize.get_type()).filter(|class| class.name().is_ok_and(|it| it == "method_descriptor"))?;
    let size: usize = py.get_type::<PyType>().call_method1("__sizeof__", (&class,)).ok()?.extract().ok()?;
    // SAFETY: a static class is `size` bytes that never move or change. The copy shares its dict and its MRO, so it
    // counts as a subclass. Instances of a static class hold no reference to it, and the copy is never freed.
    unsafe {
        let copy = std::slice::from_raw_parts(class.as_ptr().cast::<usize>(), size / size_of::<usize>());
        (*resize.as_ptr()).ob_type = copy.to_vec().leak().as_mut_ptr().cast();
    }
    Some(())
}

//! Uses the interpreter without disturbing the program whose threads share it.

mod attach;
mod modules;
mod quiet;
mod uncollected;

pub use attach::{attach, guard_tracemalloc};
pub use modules::{import, loaded};
use pyo3::prelude::*;
pub use quiet::Quiet;
pub use uncollected::Uncollected;

const PYCF_ONLY_AST: u32 = 0x400;

/// The syntax tree of `text`. `mode` is as for Python's `compile`.
pub fn parse<'py>(py: Python<'py>, text: &str, mode: &str) -> PyResult<Bound<'py, PyAny>> {
    // Python 3.11 counts a tree's depth in a global, and fails if another thread parses meanwhile.
    let _uncollected = Uncollected::now(py);
    // Parsing warns, as of `'\d'`.
    let _quiet = Quiet::begin(py)?;
    import(py, "builtins")?.call_method1("compile", (text, "<expression>", mode, PYCF_ONLY_AST, true))
}

//! The code bundle: the source text that a client ships, and that its workers import from.

mod collect;
mod nearby;

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::OnceLock;

use bytes::Bytes;
pub use collect::{current, notice_definition, notice_imports};
use hopstep_protocol::{Blob, wire};
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use serde::{Deserialize, Serialize};

static INSTALLED: OnceLock<Modules> = OnceLock::new();

/// By dotted name. The script is `__main__`.
type Modules = BTreeMap<String, Source>;

#[derive(Serialize, Deserialize)]
struct Bundle {
    /// Pickled functions are bytecode, which only this minor version can run.
    python: (u8, u8),
    modules: Modules,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Source {
    /// Where the client has it. For a package with no `__init__.py`, that is its folder.
    path: OsString,
    /// `None` for such a package.
    text: Option<Bytes>,
}

impl Source {
    fn folder(path: PathBuf) -> Self {
        Self { path: path.into(), text: None }
    }

    fn size(&self) -> usize {
        self.text.as_ref().map_or(0, Bytes::len)
    }
}

fn python_version(py: Python<'_>) -> (u8, u8) {
    let version = py.version_info();
    (version.major, version.minor)
}

/// Makes `code` this worker's bundle, or says why its tasks cannot run here.
pub fn install(py: Python<'_>, code: &Blob, node: &str) -> Result<(), String> {
    let Bundle { python: theirs, modules } =
        wire::decode_one(&code.bytes).map_err(|_| "the client's code bundle is malformed")?;
    let ours = python_version(py);
    if theirs != ours {
        return Err(format!(
            "the client runs Python {}.{} and node {node} runs Python {}.{}: they must match",
            theirs.0, theirs.1, ours.0, ours.1
        ));
    }
    INSTALLED.get_or_init(|| modules);
    Ok(())
}

/// The path and text of a module in this worker's bundle.
#[pyfunction]
pub fn bundled_module<'py>(py: Python<'py>, name: &str) -> Option<(OsString, Option<Bound<'py, PyBytes>>)> {
    let source = INSTALLED.get()?.get(name)?;
    Some((source.path.clone(), source.text.as_ref().map(|text| PyBytes::new(py, text))))
}

/// The text of a file in this worker's bundle.
#[pyfunction]
pub fn bundled_file(py: Python<'_>, path: OsString) -> Option<Bound<'_, PyBytes>> {
    let source = INSTALLED.get()?.values().find(|source| source.path == path)?;
    source.text.as_ref().map(|text| PyBytes::new(py, text))
}

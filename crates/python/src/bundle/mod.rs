//! The code bundle: the source text and files that a client ships, and that its workers import from.

mod bytecode;
mod collect;
mod edits;
mod home;
mod hooks;
mod import_lines;
mod installed;
#[cfg(feature = "debugger")]
pub mod mended;
mod mirror;
mod named;
mod packages;
mod runtime_env;
pub mod stray_writes;
mod trailer;
mod versions;

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::path::{Path, PathBuf};

use bytes::Bytes;
#[cfg(feature = "debugger")]
pub use collect::imported_bytes;
pub use collect::{
    configure, current, has_moved_since_init, imported_text, imported_texts, is_edited, is_installed,
    is_library, is_shipped, name_imports, note_in_use, note_new_files, notice_definition, notice_imports,
    notice_replaced, read_ahead, shipped_source, words_of,
};
pub use hooks::watch_imports;
use hopstep_protocol::{Blob, BlobId, Needs, wire};
#[cfg(feature = "debugger")]
pub use installed::unpack;
pub use installed::{Installed, bundled_text, imported_at_top, install, installed_bundle, is_bundled};
use pyo3::prelude::*;
pub use runtime_env::RuntimeEnv;
use serde::{Deserialize, Serialize};
pub use versions::{Versions, compare_versions};

/// The script's name among the modules.
pub const MAIN: &str = "__main__";

/// By dotted name.
type Modules = BTreeMap<String, Source>;
/// By the client's path. `None` for a file of a package that stayed with the client.
type Files = BTreeMap<OsString, Option<Bytes>>;

/// Saved jobs store this, so fields are only ever added at the end.
#[derive(Clone, Serialize, Deserialize)]
struct Bundle {
    /// Pickled functions are bytecode, which only this minor version can run.
    python: (u8, u8),
    modules: Modules,
    extras: Extras,
}

/// What 0.3.0's bundles lack.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Extras {
    files: Files,
    /// The folders and files that `working_dir` and `py_modules` name.
    asked_for: BTreeSet<OsString>,
    /// With a random number, so that no other client's tasks find what this one's write there.
    working_dir: Option<(OsString, u64)>,
    env_vars: BTreeMap<String, String>,
    /// The bundle is 0.3.0's, so it does not say which files its packages have.
    #[serde(skip)]
    are_absent: bool,
}

impl Bundle {
    fn decode(bytes: &[u8]) -> Result<Self, wire::Malformed> {
        wire::decode_one(bytes).or_else(|_| {
            let (python, modules) = wire::decode_one(bytes)?;
            Ok(Self { python, modules, extras: Extras { are_absent: true, ..Extras::default() } })
        })
    }

    /// Every file, with its contents if they were shipped.
    fn files(&self) -> impl Iterator<Item = (&Path, Option<&Bytes>)> {
        let sources = self.modules.values().filter(|source| source.text.is_some());
        let sources = sources.map(|source| (source.path(), source.text.as_ref()));
        sources.chain(self.extras.files.iter().map(|(path, data)| (Path::new(path), data.as_ref())))
    }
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

    fn path(&self) -> &Path {
        Path::new(&self.path)
    }

    /// Its folder, if it is a package.
    fn package(&self) -> Option<&Path> {
        match self.text {
            None => Some(self.path()),
            Some(_) => self.path().parent().filter(|_| self.path().ends_with("__init__.py")),
        }
    }
}

/// Follows a state and its length. No bundle's needs come after these bytes otherwise.
const STATE_MARK: &[u8] = b"\0state\0";

/// The bundle, the client's state, and the bundle's needs again, which nodes look for at the end.
pub fn with_state(bundle: &Blob, state: &[u8]) -> Blob {
    let mut needs = Vec::new();
    Needs::of(&bundle.bytes).append_to(&mut needs);
    // In one piece, as growing it would double its memory.
    let bytes = [&bundle.bytes, state, &(state.len() as u64).to_le_bytes(), STATE_MARK, &needs].concat();
    Blob { id: BlobId::of(&bytes), functions: Vec::new(), bytes: bytes.into() }
}

/// The bundle and the state, if it has one.
pub fn split(code: &Bytes) -> (Bytes, Option<Bytes>) {
    let find = || {
        let (rest, length) = Needs::split(code).0.strip_suffix(STATE_MARK)?.split_last_chunk()?;
        let start = rest.len().checked_sub(usize::try_from(u64::from_le_bytes(*length)).ok()?)?;
        Some((code.slice(..start), Some(code.slice(start..rest.len()))))
    };
    find().unwrap_or_else(|| (code.clone(), None))
}

/// Each module's text, by the client's path.
pub fn sources(code: &Bytes) -> Vec<(PathBuf, Bytes)> {
    let modules = Bundle::decode(&split(code).0).map(|it| it.modules).unwrap_or_default();
    modules.into_values().filter_map(|it| Some((it.path.into(), it.text?))).collect()
}

fn python_version(py: Python<'_>) -> (u8, u8) {
    let version = py.version_info();
    (version.major, version.minor)
}

fn is_word(letter: char) -> bool {
    letter.is_alphanumeric() || letter == '_'
}

pub fn top_level(name: &str) -> &str {
    name.split('.').next().unwrap_or_default()
}

fn too_large(what: &Path) -> PyErr {
    pyo3::exceptions::PyValueError::new_err(format!(
        "at most {} MiB of a program's own code and files is shipped, and {} takes it past that: leave the \
         largest out with runtime_env's \"excludes\", and install what tasks need of them on the nodes",
        hopstep_protocol::limits::MAX_CODE_BYTES >> 20,
        what.display()
    ))
}

//! The environment variables that a fork server's libraries may have read as they were imported.
//!
//! A worker whose code sets one of those to something else gives way to one from a server that had that value.
//! Any other variable makes no difference, so no server is told of it. See journal/1070-preloading-under-variables.md.

use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::sync::LazyLock;

use hopstep_protocol::Variables;
use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::types::{PyCFunction, PyDict, PyTuple};

use super::Worker;
use crate::imported;

static SEEN: LazyLock<Mutex<Seen>> = LazyLock::new(Mutex::default);

#[derive(Default)]
struct Seen {
    /// What the imports found in place of the node's own.
    given: Variables,
    /// Python's reads are watched. The empty name stands for a look at them all.
    read: BTreeSet<OsString>,
    /// Native reads cannot be, so this has each word in capitals among the constants of the native libraries.
    words: Vec<u8>,
    libraries: BTreeSet<String>,
}

impl Seen {
    fn differs(&self, name: &[u8], value: Option<&[u8]>) -> bool {
        let is_same = match self.given.get(name) {
            Some(given) => given.as_deref() == value,
            None => std::env::var_os(OsStr::from_bytes(name)).as_ref().map(|it| it.as_bytes()) == value,
        };
        let is_native = || !name.iter().all(is_capital) || memchr::memmem::find(&self.words, name).is_some();
        let is_read = |name: &[u8]| self.read.contains(OsStr::from_bytes(name));
        // The C library reads TZ for its callers.
        !is_same
            && !self.read.is_empty()
            && (is_read(name) || is_read(b"") || name == b"TZ" || !self.words.is_empty() && is_native())
    }

    fn note_words_of(&mut self, library: &str) -> Option<()> {
        // SAFETY: the library is loaded, so a change to its file would break this process anyway.
        let file = unsafe { memmap2::Mmap::map(&File::open(library).ok()?) }.ok()?;
        let elf = goblin::elf::Elf::parse(&file).ok()?;
        let mut sections = elf.section_headers.iter();
        let constants = sections.find(|it| elf.shdr_strtab.get_at(it.sh_name) == Some(".rodata"));
        let constants = constants.and_then(|it| file.get(it.file_range()?)).unwrap_or(&file);
        let words: BTreeSet<_> = constants.split(|it| !is_capital(it)).filter(|it| it.len() > 2).collect();
        words.into_iter().for_each(|word| self.words.extend(word.iter().chain(b" ")));
        Some(())
    }
}

fn is_capital(letter: &u8) -> bool {
    matches!(letter, b'A'..=b'Z' | b'0'..=b'9' | b'_')
}

fn loaded_libraries() -> std::io::Result<BTreeSet<String>> {
    let maps = String::from_utf8_lossy(&fs::read("/proc/self/maps")?).into_owned();
    let code = maps.lines().filter(|line| line.contains(" r-xp "));
    Ok(code.filter_map(|line| Some(line[line.find('/')?..].to_owned())).collect())
}

/// In a fork server, as it starts.
pub fn take_given(py: Python<'_>) -> PyResult<()> {
    let given = imported!(py, "os", "environ")?.call_method1("pop", (hopstep_ring::GIVEN_VARIABLE, ""))?;
    SEEN.lock().given = hopstep_ring::decode_given(given.extract()?);
    Ok(())
}

/// In a fork server, before its first import.
pub fn watch_writes(py: Python<'_>) -> PyResult<()> {
    SEEN.lock().libraries = loaded_libraries()?;
    let os = py.import("os")?;
    for name in [c"putenv", c"unsetenv"] {
        let (attribute, original) = (name.to_string_lossy(), os.getattr(name.to_string_lossy())?.unbind());
        let checked = move |args: &Bound<'_, PyTuple>, kwargs: Option<&Bound<'_, PyDict>>| {
            let encode =
                |index| imported!(args.py(), "os", "fsencode")?.call1((args.get_item(index)?,))?.extract();
            if let Ok::<Vec<u8>, PyErr>(name) = encode(0) {
                expect_variables(Variables::from([(name, encode(1).ok())]));
            }
            original.call(args.py(), args, kwargs)
        };
        os.setattr(attribute, PyCFunction::new_closure(py, Some(name), None, checked)?)?;
    }
    Ok(())
}

/// In a fork server. The given variables are set only meanwhile, so a worker has them only once its code says so.
pub fn around_import<T>(py: Python<'_>, import: impl FnOnce() -> PyResult<T>) -> PyResult<T> {
    let (module, environb) = (py.import("hopstep._process._variables")?, imported!(py, "os", "environb")?);
    let now = |name: &[u8]| std::env::var_os(OsStr::from_bytes(name)).map(OsString::into_vec);
    let set = |name: &[u8], value: Option<Vec<u8>>| {
        match value {
            Some(value) => environb.set_item(name, &value[..])?,
            None => drop(environb.call_method1("pop", (name, py.None()))?),
        }
        imported!(py, "time", "tzset")?.call0().map(drop)
    };
    let given = SEEN.lock().given.clone();
    let before: Vec<_> = given.keys().map(|name| now(name)).collect();
    given.iter().try_for_each(|(name, value)| set(name, value.clone()))?;
    let (noting, class) = (module.call_method0("noting_reads")?, environb.get_type());
    noting.call_method0("__enter__")?;
    environb.setattr("__class__", module.getattr("_Noting")?)?;
    let imported = import();
    environb.setattr("__class__", class)?;
    noting.call_method1("__exit__", (py.None(), py.None(), py.None()))?;
    for ((name, value), before) in given.iter().zip(before) {
        if now(name) == *value {
            set(name, before)?;
        }
    }
    let read = module.getattr("_read")?;
    let names = read.try_iter()?.map(|name| imported!(py, "os", "fsdecode")?.call1((name?,))?.extract());
    let names = names.collect::<PyResult<Vec<OsString>>>()?;
    read.call_method0("clear")?;
    let mut seen = SEEN.lock();
    seen.read.extend(names);
    for library in loaded_libraries()? {
        if seen.libraries.insert(library.clone()) {
            seen.note_words_of(&library);
        }
    }
    imported
}

/// In a worker that is about to set these. It may end the process.
#[pyfunction]
pub fn expect_variables(mut variables: Variables) {
    let Some(worker) = Worker::get().filter(|worker| worker.can_give_way()) else { return };
    let seen = SEEN.lock();
    variables.retain(|name, value| seen.differs(name, value.as_deref()));
    if !variables.is_empty() {
        worker.give_way(variables);
    }
}

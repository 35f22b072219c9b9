//! The environment variables that a fork server's libraries may have read as they were imported.
//!
//! A worker whose code sets one of those to something else gives way to one from a server that had that value.
//! Any other variable makes no difference, so no server is told of it. See journal/1070-preloading-under-variables.md.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::sync::LazyLock;

use hopstep_protocol::Variables;
use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::types::{PyCFunction, PyDict, PyTuple};

use super::{Worker, late_variables};
use crate::imported;

static SEEN: LazyLock<Mutex<Seen>> = LazyLock::new(Mutex::default);

thread_local! {
    static IS_UNCHECKED: Cell<bool> = const { Cell::new(false) };
}

#[derive(Default)]
struct Seen {
    /// What the imports found in place of the node's own.
    given: Variables,
    /// What each worker starts with.
    inherited: BTreeMap<OsString, OsString>,
    /// By the module whose import it was.
    readers: BTreeMap<String, Reads>,
    /// In a server, the outermost first.
    importing: Vec<String>,
    libraries: BTreeSet<String>,
}

#[derive(Default)]
struct Reads {
    /// Python's reads are watched. The empty name stands for a look at them all.
    names: BTreeSet<OsString>,
    /// Native reads cannot be, so this has each word in capitals among the constants of the native libraries.
    words: Vec<u8>,
}

impl Seen {
    /// A value that some import should have found and did not, given that the code sets this one.
    fn missed(&self, name: &[u8], value: &Option<Vec<u8>>) -> Option<Option<Vec<u8>>> {
        let readers = self.readers.iter().filter(|(_, reads)| reads.may_include(name));
        let mut missed = readers.filter_map(|(module, _)| {
            let (wanted, plain) = match late_variables::found_by(module).and_then(|it| it.get(name)) {
                Some(earlier) => {
                    (earlier, self.inherited.get(OsStr::from_bytes(name)).cloned().map(OsString::into_vec))
                }
                None => (value, value_of(name)),
            };
            (wanted != self.given.get(name).unwrap_or(&plain)).then(|| wanted.clone())
        });
        missed.next()
    }
}

impl Reads {
    fn may_include(&self, name: &[u8]) -> bool {
        let is_native = || !name.iter().all(is_capital) || memchr::memmem::find(&self.words, name).is_some();
        let is_read = |name: &[u8]| self.names.contains(OsStr::from_bytes(name));
        is_read(name) || is_read(b"") || !self.words.is_empty() && is_native()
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
                expect_variables(args.py(), Variables::from([(name, encode(1).ok())]))?;
            }
            original.call(args.py(), args, kwargs)
        };
        os.setattr(attribute, PyCFunction::new_closure(py, Some(name), None, checked)?)?;
    }
    Ok(())
}

/// In a fork server. The given variables are set only meanwhile, so a worker has them only once its code says so.
pub fn around_import<T>(py: Python<'_>, root: &str, import: impl FnOnce() -> PyResult<T>) -> PyResult<T> {
    let (module, environb) = (py.import("hopstep._process._variables")?, imported!(py, "os", "environb")?);
    let given = SEEN.lock().given.clone();
    let mut before: Variables = given.keys().map(|name| (name.clone(), value_of(name))).collect();
    set_unchecked(py, &given)?;
    SEEN.lock().importing = vec![root.to_owned()];
    let (noting, class) = (module.call_method0("noting_reads")?, environb.get_type());
    noting.call_method0("__enter__")?;
    environb.setattr("__class__", module.getattr("_Noting")?)?;
    let imported = import();
    environb.setattr("__class__", class)?;
    noting.call_method1("__exit__", (py.None(), py.None(), py.None()))?;
    before.retain(|name, _| value_of(name) == given[name]);
    set_unchecked(py, &before)?;
    credit_reads(py)?;
    let Seen { readers, importing, libraries, inherited, .. } = &mut *SEEN.lock();
    importing.clear();
    *inherited = std::env::vars_os().collect();
    let reads = readers.entry(root.to_owned()).or_default();
    // The C library reads it for its callers.
    reads.names.insert("TZ".into());
    for library in loaded_libraries()? {
        if libraries.insert(library.clone()) {
            reads.note_words_of(&library);
        }
    }
    imported
}

/// What has been read since the last call was read by the innermost import.
fn credit_reads(py: Python<'_>) -> PyResult<()> {
    let read = imported!(py, "hopstep._process._variables", "_read")?;
    let names = read.try_iter()?.map(|name| imported!(py, "os", "fsdecode")?.call1((name?,))?.extract());
    let names = names.collect::<PyResult<Vec<OsString>>>()?;
    read.call_method0("clear")?;
    let Seen { readers, importing, .. } = &mut *SEEN.lock();
    if let Some(module) = importing.last().filter(|_| !names.is_empty()) {
        readers.entry(module.clone()).or_default().names.extend(names);
    }
    Ok(())
}

/// As each import begins and ends, outside a worker.
pub fn note_import(spec: &Bound<'_, PyAny>, is_beginning: bool) -> PyResult<()> {
    if SEEN.lock().importing.is_empty() {
        return Ok(());
    }
    credit_reads(spec.py())?;
    let module: String = spec.getattr("name")?.extract()?;
    let importing = &mut SEEN.lock().importing;
    if is_beginning {
        importing.push(module);
    } else if importing.len() > 1 {
        importing.pop();
    }
    Ok(())
}

pub fn value_of(name: &[u8]) -> Option<Vec<u8>> {
    std::env::var_os(OsStr::from_bytes(name)).map(OsString::into_vec)
}

/// For a change that is ours, and says nothing of what preloaded libraries should have found.
pub fn set_unchecked(py: Python<'_>, variables: &Variables) -> PyResult<()> {
    let environb = imported!(py, "os", "environb")?;
    IS_UNCHECKED.set(true);
    let outcome = variables.iter().try_for_each(|(name, value)| match value {
        Some(value) => environb.set_item(&name[..], &value[..]),
        None => environb.del_item(&name[..]).or(Ok(())),
    });
    IS_UNCHECKED.set(false);
    if variables.contains_key(&b"TZ"[..]) {
        imported!(py, "time", "tzset")?.call0()?;
    }
    outcome
}

/// In a worker that is about to set these. It may end the process.
#[pyfunction]
pub fn expect_variables(py: Python<'_>, variables: Variables) -> PyResult<()> {
    let Some(worker) = Worker::get().filter(|it| it.can_give_way() && !IS_UNCHECKED.get()) else {
        return Ok(());
    };
    let missed =
        variables.iter().filter_map(|(name, it)| Some((name.clone(), SEEN.lock().missed(name, it)?)));
    let missed: Variables = missed.collect();
    if missed.is_empty() { Ok(()) } else { worker.give_way_for(py, missed) }
}

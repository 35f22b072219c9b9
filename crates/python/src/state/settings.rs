//! Sees a change to the settings that travel, and runs none of the package's Python until there is one.
//!
//! Every launch asks, so the settings that any program has are read natively. See journal/1013-what-a-launch-costs.md.

use std::ffi::{CStr, CString};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::Mutex;
use pyo3::exceptions::PyException;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyList, PyString};
use pyo3::{ffi, intern};

use super::part::unset;
use super::version::{list_holds, version};
use crate::imported;

/// See `hopstep._process._options.Probe`.
type Probe = (Vec<Py<PyAny>>, Py<PyAny>);

const OF_DECIMAL: [&str; 7] = ["prec", "rounding", "Emin", "Emax", "capitals", "clamp", "traps"];

static SERIALS: AtomicU64 = AtomicU64::new(0);
static LATEST: Mutex<Option<Arc<Settings>>> = Mutex::new(None);
/// It stays set, as the event comes before the change, and another thread may launch in between.
static HAS_CHANGED_FOLDER: AtomicBool = AtomicBool::new(false);
static HAS_CHOSEN_FOLDER: AtomicBool = AtomicBool::new(false);

pub struct Settings {
    process: Process,
    decimal: Option<Decimal>,
    probes: Vec<Probe>,
    /// From `hopstep._process._settings.glance`.
    pub glance: Py<PyAny>,
    cells: usize,
    /// It is the same for as long as those two are. A notebook's new cell may set what is the worker's own.
    pub serial: u64,
}

struct Process {
    folder: Option<PathBuf>,
    locale: CString,
    numbers: [usize; 4],
    warning_filters: Vec<Py<PyAny>>,
}

struct Decimal {
    get: Py<PyAny>,
    /// The traps below point into it.
    _copy: Py<PyAny>,
    attributes: Vec<(Py<PyString>, Py<PyAny>)>,
}

/// As `os.chdir` is called, with its arguments.
pub fn note_chdir(args: &Bound<'_, PyAny>) {
    HAS_CHANGED_FOLDER.store(true, Relaxed);
    let to = args.get_item(0).and_then(|it| it.extract::<PathBuf>()).ok();
    let stays =
        to.and_then(|it| it.canonicalize().ok()).is_some_and(|it| std::env::current_dir().ok() == Some(it));
    let is_programs = || {
        let py = args.py();
        let file = imported!(py, "sys", "_getframe")?.call0()?.getattr("f_code")?.getattr("co_filename")?;
        imported!(py, "hopstep._files.writers", "is_programs")?.call1((file,))?.is_truthy()
    };
    let counts = || stays || crate::worker::Worker::get().is_none() && is_programs().unwrap_or(false);
    if !has_chosen_folder() && counts() {
        HAS_CHOSEN_FOLDER.store(true, Relaxed);
        super::invalidate();
    }
}

/// Whether the program has named a folder. A library that comes back, as `contextlib.chdir` does, has undone a change.
#[pyfunction]
pub fn has_chosen_folder() -> bool {
    HAS_CHOSEN_FOLDER.load(Relaxed)
}

/// The serial of the settings as they now are.
pub fn serial(py: Python<'_>) -> PyResult<u64> {
    let known = LATEST.lock().clone();
    match known {
        Some(known) if known.holds(py)? => Ok(known.serial),
        _ => Ok(read(py)?.serial),
    }
}

pub fn read(py: Python<'_>) -> PyResult<Arc<Settings>> {
    // These come first, so that they show what another thread changes meanwhile.
    let (process, decimal) = (Process::read(py)?, Decimal::read(py)?);
    let probes = imported!(py, "hopstep._process._settings", "probes")?.call0()?.extract()?;
    let glance = imported!(py, "hopstep._process._settings", "glance")?.call0()?.unbind();
    let cells = imported!(py, "hopstep._modules._sources", "texts")?.call0()?.len()?;
    let known = LATEST.lock().clone();
    let serial = match known {
        Some(it) if it.cells == cells && glance.bind(py).eq(&it.glance)? => it.serial,
        _ => SERIALS.fetch_add(1, Relaxed),
    };
    let settings = Arc::new(Settings { process, decimal, probes, glance, cells, serial });
    let earlier = LATEST.lock().replace(settings.clone());
    drop(earlier);
    Ok(settings)
}

fn is_same(now: &Bound<'_, PyAny>, before: &Py<PyAny>) -> PyResult<bool> {
    Ok(now.is(before) || now.eq(before)?)
}

impl Settings {
    fn holds(&self, py: Python<'_>) -> PyResult<bool> {
        if !self.process.holds(py)? || !self.decimal.as_ref().map_or(Ok(true), |it| it.holds(py))? {
            return Ok(false);
        }
        for (calls, before) in &self.probes {
            let first = calls[0].bind(py).call0();
            let now =
                first.and_then(|it| calls[1..].iter().try_fold(it, |it, call| call.bind(py).call1((it,))));
            match now.and_then(|now| is_same(&now, before)) {
                Ok(true) => {}
                Err(error) if !error.is_instance_of::<PyException>(py) => return Err(error),
                Err(_) if unset(py)?.is(before) => {}
                _ => return Ok(false),
            }
        }
        Ok(true)
    }
}

impl Process {
    fn read(py: Python<'_>) -> PyResult<Self> {
        Ok(Self {
            folder: std::env::current_dir().ok(),
            locale: with_locale(py, CStr::to_owned),
            numbers: numbers(py)?,
            warning_filters: warning_filters(py)?.iter().flatten().map(Bound::unbind).collect(),
        })
    }

    fn holds(&self, py: Python<'_>) -> PyResult<bool> {
        Ok(self.numbers == numbers(py)?
            && warning_filters(py)?.is_some_and(|it| list_holds(&it, &self.warning_filters))
            && with_locale(py, |it| it == &*self.locale)
            && (!HAS_CHANGED_FOLDER.load(Relaxed) || self.folder == std::env::current_dir().ok()))
    }
}

/// The recursion limit, the counts of modules and of cached texts, and the version of `sys.modules`.
fn numbers(py: Python<'_>) -> PyResult<[usize; 4]> {
    // SAFETY: Python's lock is held.
    let limit = unsafe { ffi::Py_GetRecursionLimit() } as usize;
    let modules = imported!(py, "sys", "modules")?.cast::<PyDict>()?;
    let texts = imported!(py, "linecache", "cache")?.len()?;
    Ok([limit, modules.len(), texts, version(modules).unwrap_or_default() as usize])
}

/// `catch_warnings` puts another list there.
fn warning_filters(py: Python<'_>) -> PyResult<Option<Bound<'_, PyList>>> {
    let variables = imported!(py, "warnings", "__dict__")?.cast::<PyDict>()?;
    Ok(variables.get_item(intern!(py, "filters"))?.and_then(|it| it.cast_into().ok()))
}

fn with_locale<T>(_: Python<'_>, read: impl FnOnce(&CStr) -> T) -> T {
    // SAFETY: a query gives a string that lasts until the next change, and Python makes those under its lock.
    read(unsafe { CStr::from_ptr(libc::setlocale(libc::LC_ALL, std::ptr::null())) })
}

impl Decimal {
    fn read(py: Python<'_>) -> PyResult<Option<Self>> {
        let module = imported!(py, "sys", "modules")?.get_item("decimal").ok();
        let Some(get) = module.and_then(|it| it.getattr("getcontext").ok()) else { return Ok(None) };
        let copy = get.call0()?.call_method0("copy")?;
        let names = OF_DECIMAL.into_iter().map(|it| PyString::intern(py, it));
        let attributes = names.map(|it| Ok((it.clone().unbind(), copy.getattr(it)?.unbind())));
        let attributes = attributes.collect::<PyResult<_>>()?;
        Ok(Some(Self { get: get.unbind(), _copy: copy.unbind(), attributes }))
    }

    fn holds(&self, py: Python<'_>) -> PyResult<bool> {
        let context = self.get.bind(py).call0()?;
        for (name, before) in &self.attributes {
            if !is_same(&context.getattr(name)?, before)? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

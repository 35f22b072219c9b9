//! Tells the node of a worker's slow imports, so that they hold no slot and a fork server makes them too.

use std::cell::RefCell;
use std::time::{Duration, Instant};

use hopstep_protocol::Import;
use hopstep_protocol::worker::{FromWorker, Readiness};
use pyo3::intern;
use pyo3::prelude::*;

use super::{Worker, loading};
use crate::{bundle, imported};

/// Imports that take less than this together are worth no message.
const SLOW: Duration = Duration::from_millis(5);

thread_local! {
    static IMPORTS: RefCell<Imports> = RefCell::default();
}

#[derive(Default)]
struct Imports {
    /// Whether each that is under way is a library's, the outermost first.
    under_way: Vec<bool>,
    outermost_began: Option<Instant>,
    is_slow: bool,
    unreported: Vec<Import>,
    /// Spent in libraries' imports since the last report, up to `counted_until`.
    library_time: Duration,
    counted_until: Option<Instant>,
}

impl Imports {
    fn is_in_library(&self) -> bool {
        self.under_way.contains(&true)
    }

    /// Call this just before `under_way` changes.
    fn report(&mut self, worker: &Worker) {
        let now = Instant::now();
        let since = self.counted_until.replace(now).filter(|_| self.is_in_library());
        self.library_time += since.map_or(Duration::ZERO, |since| now - since);
        if self.library_time >= SLOW && !self.unreported.is_empty() {
            worker.post(&FromWorker::Imports(std::mem::take(&mut self.unreported)));
            worker.announce();
            self.library_time = Duration::ZERO;
        }
        if !self.is_slow && now - *self.outermost_began.get_or_insert(now) >= SLOW {
            self.is_slow = true;
            worker.post(&FromWorker::Readiness(Readiness::Importing));
            worker.announce();
        }
    }
}

impl Worker {
    /// False in a process that a task has forked, and until the set-up is over.
    fn is_linked(&self) -> bool {
        self.link.get().is_some_and(|link| link.is_open())
    }

    pub fn note_import_began(&self, spec: &Bound<'_, PyAny>) -> PyResult<()> {
        if !self.is_linked() {
            return Ok(());
        }
        let py = spec.py();
        let module: String = spec.getattr(intern!(py, "name"))?.extract()?;
        let is_library = !bundle::is_bundled(&module);
        let is_root = is_library && !IMPORTS.with_borrow(Imports::is_in_library);
        let import = if is_root { describe(spec, module)? } else { None };
        IMPORTS.with_borrow_mut(|imports| {
            imports.report(self);
            if imports.under_way.is_empty() {
                loading::note_importing(self, true);
            }
            imports.under_way.push(is_library);
            imports.unreported.extend(import);
        });
        Ok(())
    }

    pub fn note_import_ended(&self) {
        if !self.is_linked() {
            return;
        }
        IMPORTS.with_borrow_mut(|imports| {
            imports.report(self);
            if imports.under_way.pop().is_some() && imports.under_way.is_empty() {
                loading::note_importing(self, false);
            }
            if imports.under_way.is_empty() {
                imports.outermost_began = None;
                if std::mem::take(&mut imports.is_slow) {
                    self.send(&FromWorker::Readiness(Readiness::Ready));
                }
            }
        });
    }
}

/// `None` for a module that a fork server would not find, or that may change while it lives.
fn describe(spec: &Bound<'_, PyAny>, module: String) -> PyResult<Option<Import>> {
    let (py, top) = (spec.py(), bundle::top_level(&module));
    let origin = spec.getattr(intern!(py, "origin"))?.extract::<std::path::PathBuf>().ok();
    if top != "hopstep" && !origin.is_some_and(|it| bundle::is_installed(py, &it)) {
        return Ok(None);
    }
    let is_standard = imported!(py, "sys", "stdlib_module_names")?.contains(top)?;
    Ok(Some(Import { is_chosen: !is_standard && !is_asked_by_library(py)?, module }))
}

fn is_asked_by_library(py: Python<'_>) -> PyResult<bool> {
    let standard = imported!(py, "sys", "stdlib_module_names")?;
    let mut frame = imported!(py, "sys", "_getframe")?.call0()?;
    while !frame.is_none() {
        let name = frame.getattr(intern!(py, "f_globals"))?.get_item(intern!(py, "__name__"));
        let name = name.and_then(|name| name.extract::<String>()).unwrap_or_default();
        let top = bundle::top_level(&name);
        if !standard.contains(top)? {
            return Ok(!bundle::is_bundled(&name) && ![bundle::MAIN, "hopstep", "cloudpickle"].contains(&top));
        }
        frame = frame.getattr(intern!(py, "f_back"))?;
    }
    Ok(false)
}

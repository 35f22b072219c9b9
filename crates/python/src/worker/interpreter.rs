//! Python, as a fork server runs it.

use std::io;
use std::path::PathBuf;
use std::time::SystemTime;

use pyo3::prelude::*;

use super::{imports, variables};
use crate::imported;

pub struct Interpreter<'py> {
    py: Python<'py>,
    /// Each folder of installed packages, and its time of change at the first import.
    folders: Vec<(PathBuf, Option<SystemTime>)>,
}

impl<'py> Interpreter<'py> {
    pub fn new(py: Python<'py>) -> Self {
        Self { py, folders: Vec::new() }
    }

    fn try_import(&mut self, module: &str) -> PyResult<Option<String>> {
        if self.folders.is_empty() {
            let folders: Vec<PathBuf> = self.py.import("site")?.call_method0("getsitepackages")?.extract()?;
            self.folders = folders.into_iter().map(|it| (it.clone(), changed_at(&it))).collect();
            variables::watch_writes(self.py)?;
        }
        let load = imported!(self.py, "hopstep._workers._preload", "load")?;
        imports::count_as_servers(|| {
            variables::around_import(self.py, module, || load.call1((module,))?.extract())
        })
    }
}

fn changed_at(folder: &PathBuf) -> Option<SystemTime> {
    std::fs::metadata(folder).and_then(|it| it.modified()).ok()
}

impl hopstep_ring::Interpreter for Interpreter<'_> {
    fn fork(&mut self) -> io::Result<i32> {
        Ok(imported!(self.py, "os", "fork")?.call0()?.extract()?)
    }

    fn import(&mut self, module: &str) -> Result<(), String> {
        self.try_import(module).map_err(|_| "it could not be checked")?.map_or(Ok(()), Err)
    }

    fn is_outdated(&mut self) -> bool {
        self.folders.iter().any(|(folder, then)| changed_at(folder) != *then)
    }
}

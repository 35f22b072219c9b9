//! Python, as a fork server runs it.

use std::io;

use pyo3::prelude::*;

use super::{executable, holes, imports, preloaded, variables};
use crate::imported;

pub struct Interpreter<'py> {
    py: Python<'py>,
    has_imported: bool,
    /// It has done what each worker would repeat, and has imported nothing since.
    is_prepared: bool,
}

impl<'py> Interpreter<'py> {
    pub fn new(py: Python<'py>) -> Self {
        Self { py, has_imported: false, is_prepared: false }
    }

    fn try_import(&mut self, module: &str) -> PyResult<Option<String>> {
        if !std::mem::replace(&mut self.has_imported, true) {
            variables::watch_writes(self.py)?;
        }
        let load = imported!(self.py, "hopstep._workers._preload", "load")?;
        imports::count_as_servers(|| {
            let load = || preloaded::around_import(self.py, || load.call1((module,))?.extract());
            variables::around_import(self.py, module, load)
        })
    }
}

impl hopstep_ring::Interpreter for Interpreter<'_> {
    fn fork(&mut self) -> io::Result<i32> {
        preloaded::complete(self.py)?;
        executable::note_fork();
        if !std::mem::replace(&mut self.is_prepared, true) {
            #[cfg(feature = "debugger")]
            crate::debug::clock::imports::read_tables();
            holes::fill(self.py);
        }
        Ok(imported!(self.py, "os", "fork")?.call0()?.extract()?)
    }

    fn import(&mut self, module: &str) -> Result<(), String> {
        self.is_prepared = false;
        self.try_import(module).map_err(|_| "it could not be checked")?.map_or(Ok(()), Err)
    }
}

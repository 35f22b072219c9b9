//! What a function's code mentions.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyFrozenSet, PyModule, PyString, PyTuple, PyType};

use crate::bundle::MAIN;
use crate::imported;

const IMPORTERS: [&str; 4] = ["import_module", "__import__", "resolve_name", "import_string"];
const OPENERS: [&str; 6] = ["getattr", "hasattr", "vars", "dir", "__dict__", "getmembers"];
const MAX_REMEMBERED: usize = 1024;

/// By the address of the code, which each entry keeps alive. A function that is an argument is pickled at every launch.
static SCANNED: Mutex<BTreeMap<usize, Scanned>> = Mutex::new(BTreeMap::new());

type Scanned = (Py<PyAny>, Arc<Mentions>);

#[derive(Default)]
pub struct Mentions {
    /// Its globals, attributes and the like.
    pub names: Vec<String>,
    /// The last names of what it lists, or looks into by a computed name.
    pub opened: Vec<String>,
    /// Its strings that could be names.
    pub words: Vec<String>,
    /// The modules in its imports, without leading dots.
    pub imports: Vec<String>,
    /// It gives one of the `IMPORTERS` something other than a module's name as a constant.
    pub computes_import: bool,
    /// Of the code.
    pub hash: u64,
}

impl Mentions {
    pub fn of(function: &Bound<'_, PyAny>) -> PyResult<Arc<Self>> {
        let code = function.getattr(intern!(function.py(), "__code__"))?;
        let address = code.as_ptr().addr();
        if let Some((_, mentions)) = SCANNED.lock().get(&address) {
            return Ok(mentions.clone());
        }
        let mentions = Arc::new(Self::scan(&code)?);
        // They are dropped outside the lock.
        let _forgotten = {
            let mut scanned = SCANNED.lock();
            let forgotten = (scanned.len() >= MAX_REMEMBERED).then(|| std::mem::take(&mut *scanned));
            scanned.insert(address, (code.unbind(), mentions.clone()));
            forgotten
        };
        Ok(mentions)
    }

    fn scan(code: &Bound<'_, PyAny>) -> PyResult<Self> {
        let py = code.py();
        let mut mentions = Self { hash: code.hash()? as u64, ..Self::default() };
        let mut constants = vec![code.clone()];
        let code_type = imported!(py, "types", "CodeType")?;
        while let Some(constant) = constants.pop() {
            if let Ok(text) = constant.cast::<PyString>() {
                let is_name = |it: &&str| it.chars().all(|it| it.is_alphanumeric() || it == '_' || it == '.');
                // As in pandas' `query`.
                let text_of = text.to_str().unwrap_or_default();
                let marked = text_of
                    .split('@')
                    .skip(1)
                    .filter_map(|it| it.split(|it: char| !it.is_alphanumeric() && it != '_').next());
                mentions.words.extend(marked.map(str::to_owned));
                mentions.words.extend(text.to_str().ok().filter(is_name).map(str::to_owned));
            } else if constant.is_instance_of::<PyTuple>() || constant.is_instance_of::<PyFrozenSet>() {
                constants.extend(constant.try_iter()?.flatten());
            } else if constant.get_type().is(code_type) {
                mentions.read(&constant)?;
                constants.push(constant.getattr(intern!(py, "co_consts"))?);
            }
        }
        if mentions.has_any(&["import_module", "__import__", "modules"]) {
            mentions.imports.extend(mentions.words.iter().filter(|word| !word.is_empty()).cloned());
        }
        Ok(mentions)
    }

    pub fn has_any(&self, names: &[&str]) -> bool {
        self.names.iter().any(|name| names.contains(&name.as_str()))
    }

    fn read(&mut self, code: &Bound<'_, PyAny>) -> PyResult<()> {
        let py = code.py();
        let opcode =
            |name: &Bound<'_, PyString>| imported!(py, "opcode", "opmap")?.get_item(name)?.extract::<u8>();
        let (import, extension) = (opcode(intern!(py, "IMPORT_NAME"))?, opcode(intern!(py, "EXTENDED_ARG"))?);
        let names: Vec<String> = code.getattr(intern!(py, "co_names"))?.extract()?;
        // From 3.15, an import's two lowest bits say whether it is lazy.
        let (mut argument, flags) = (0, if py.version_info() >= (3, 15) { 2 } else { 0 });
        for pair in code.getattr(intern!(py, "co_code"))?.cast::<PyBytes>()?.as_bytes().chunks_exact(2) {
            argument = argument << 8 | usize::from(pair[1]);
            if pair[0] == import {
                self.imports.extend(names.get(argument >> flags).cloned());
            }
            if pair[0] != extension {
                argument = 0;
            }
        }
        if names.iter().any(|it| IMPORTERS.contains(&it.as_str())) {
            self.computes_import |= super::rule::Code::of(code)?.computes_import(py, &IMPORTERS);
        }
        if names.iter().any(|it| OPENERS.contains(&it.as_str())) {
            self.opened.extend(super::rule::Code::of(code)?.opened(py));
        }
        self.names.extend(names);
        Ok(())
    }
}

pub fn is_function(object: &Bound<'_, PyAny>) -> bool {
    imported!(object.py(), "types", "FunctionType").is_ok_and(|function| object.get_type().is(function))
}

pub fn is_code(object: &Bound<'_, PyAny>) -> bool {
    imported!(object.py(), "types", "CodeType").is_ok_and(|code| object.get_type().is(code))
}

/// The name of the module that defines a function or a class.
pub fn home(object: &Bound<'_, PyAny>) -> Option<String> {
    let py = object.py();
    if object.is_instance_of::<PyType>() {
        return object.getattr(intern!(py, "__module__")).ok()?.extract().ok();
    }
    // A decorator's wrapper has taken another's `__module__`.
    object.getattr(intern!(py, "__globals__")).ok()?.get_item(intern!(py, "__name__")).ok()?.extract().ok()
}

/// Whether it is a function or a class that no import makes.
pub fn is_from_script(object: &Bound<'_, PyAny>) -> bool {
    (is_function(object) || object.is_instance_of::<PyType>()) && home(object).is_some_and(|it| it == MAIN)
}

/// The module and qualified name under which a worker finds this very object by importing.
pub fn importable_as(object: &Bound<'_, PyAny>) -> Option<(String, String)> {
    let py = object.py();
    let name: String = object.getattr(intern!(py, "__module__")).ok()?.extract().ok()?;
    let module = imported!(py, "sys", "modules").ok()?.get_item(&name).ok().filter(|_| name != MAIN)?;
    let spec = module.cast::<PyModule>().ok()?.dict().get_item(intern!(py, "__spec__")).ok()?;
    spec.filter(|spec| !spec.is_none())?;
    let path: String = object.getattr(intern!(py, "__qualname__")).ok()?.extract().ok()?;
    let found = path.split('.').try_fold(module, |holder, part| holder.getattr(part).ok())?;
    found.is(object).then_some((name, path))
}

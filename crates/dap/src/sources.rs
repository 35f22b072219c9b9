//! Where the editor finds the code that a task runs: in a file here with the same text, or else from us.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use hopstep_frontend::printable;
use hopstep_frontend::python::normalized;
use hopstep_session::{Files, Session, Stop, StopKey, read_source};
use parking_lot::Mutex;
use serde_json::{Value, json};

use crate::arguments::Source;

#[derive(Default)]
pub struct Sources {
    lines_from_0: bool,
    columns_from_0: bool,
    known: Mutex<Known>,
    files: Files,
}

#[derive(Default)]
struct Known {
    /// The editor's copy of an attached job's code, which may have been submitted from another folder.
    checkout: Option<PathBuf>,
    is_attached: bool,
    /// The script that was launched, as the editor names it.
    script: Option<PathBuf>,
    /// Each version of each file. A `sourceReference` is an index here, from 1.
    versions: Vec<(String, Arc<str>)>,
    /// By stop, as a job can reload a file.
    references: HashMap<(StopKey, String), usize>,
}

impl Sources {
    pub fn new(lines_from_1: bool, columns_from_1: bool) -> Self {
        Self { lines_from_0: !lines_from_1, columns_from_0: !columns_from_1, ..Self::default() }
    }

    pub fn editor_line(&self, line: u32) -> u32 {
        line.saturating_sub(self.lines_from_0.into())
    }

    pub fn our_line(&self, line: u32) -> u32 {
        line.saturating_add(self.lines_from_0.into())
    }

    pub fn first_column(&self) -> u32 {
        (!self.columns_from_0).into()
    }

    pub fn set_attached(&self, checkout: Option<PathBuf>) {
        let mut known = self.known.lock();
        (known.checkout, known.is_attached) = (checkout, true);
    }

    /// If so, nothing here says what code the job has.
    pub fn is_attached(&self) -> bool {
        self.known.lock().is_attached
    }

    pub fn set_script(&self, script: PathBuf) {
        self.known.lock().script = Some(script);
    }

    /// Python finds a script's modules in its real folder, whatever links lead there.
    fn beside_script(&self, file: &Path) -> Option<String> {
        let script = self.known.lock().script.clone().filter(|script| script != file)?;
        let folder = script.parent()?;
        Some(folder.canonicalize().ok()?.join(file.strip_prefix(folder).ok()?).display().to_string())
    }

    /// A file of the checkout is named as `checkout/./file`, which matches wherever the job came from.
    pub fn cluster_path(&self, file: &str) -> String {
        let checkout = self.known.lock().checkout.clone();
        let parts =
            checkout.as_ref().and_then(|folder| Some((folder, Path::new(file).strip_prefix(folder).ok()?)));
        match parts {
            Some((folder, path)) => format!("{}/./{}", folder.display(), path.display()),
            None => self.beside_script(Path::new(file)).unwrap_or_else(|| file.into()),
        }
    }

    pub fn path_of(&self, source: Source) -> Result<String> {
        match source.source_reference {
            Some(reference @ 1..) => Ok(self.version(reference)?.0),
            _ => source.path.context("the source has neither a path nor a sourceReference"),
        }
    }

    pub fn version(&self, reference: usize) -> Result<(String, Arc<str>)> {
        let version = self.known.lock().versions.get(reference.wrapping_sub(1)).cloned();
        version.with_context(|| format!("there is no source {reference}"))
    }

    /// The reference and text of `file` as the stop's task runs it.
    pub fn fetch(&self, session: &Session, stop: &Stop, file: &str) -> Result<(usize, Arc<str>)> {
        let key = (stop.key, file.to_owned());
        let known = self.known.lock().references.get(&key).copied();
        if let Some(reference) = known {
            return Ok((reference, self.version(reference)?.1));
        }
        let version = (file.to_owned(), Arc::from(normalized(&session.source(stop.key, file).wait()?)));
        let mut known = self.known.lock();
        let index = known.versions.iter().position(|other| *other == version).unwrap_or_else(|| {
            known.versions.push(version.clone());
            known.versions.len() - 1
        });
        known.references.insert(key, index + 1);
        Ok((index + 1, version.1))
    }

    /// DAP's `Source` for a frame's file, if it has any text.
    pub fn describe(&self, session: &Session, stop: &Stop, file: &str) -> Option<Value> {
        let (reference, text) = self.fetch(session, stop, file).ok()?;
        let name = printable(&Path::new(file).file_name()?.to_string_lossy());
        Some(match self.copies(Path::new(file)).into_iter().find(|copy| holds(copy, &text)) {
            Some(copy) => json!({"name": name, "path": copy}),
            None => json!({"name": name, "sourceReference": reference, "origin": "from the cluster"}),
        })
    }

    /// Where this machine may have the file: under the checkout by any of its tails or by its name, or at the same path.
    fn copies(&self, file: &Path) -> Vec<PathBuf> {
        let checkout = self.known.lock().checkout.clone();
        let tails = file.ancestors().skip(1).filter_map(|head| file.strip_prefix(head).ok());
        let mut copies: Vec<_> = tails.filter_map(|tail| Some(checkout.as_ref()?.join(tail))).collect();
        copies.reverse();
        let name = Path::new(file.file_name().unwrap_or_default());
        let mut namesakes = self.files.ending_with(checkout.as_slice(), name);
        let shared =
            |path: &PathBuf| path.iter().rev().zip(file.iter().rev()).take_while(|(a, b)| a == b).count();
        namesakes.sort_by_key(|path| Reverse(shared(path)));
        copies.extend(namesakes);
        copies.push(file.to_owned());
        copies
    }
}

fn holds(file: &Path, text: &str) -> bool {
    read_source(file).is_some_and(|here| here.lines().eq(text.lines()))
}

//! The engineer's own Python files, in which the lines of breakpoints are counted.

use std::collections::{BTreeSet, HashMap};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use encoding_rs::{Encoding, UTF_8};
use hopstep_protocol::debug::{Anchor, Outline};
use parking_lot::Mutex;

use crate::sources::{MAX_ENTRIES, files};

/// A path can come from a job, and so may name something huge.
const MAX_FILE_BYTES: u64 = 16 << 20;
const MAX_NAMESAKES: usize = 64;

/// A file's text as Python reads it: in its declared encoding, with `\n` for line ends.
pub fn read_source(path: &Path) -> Option<String> {
    path.metadata().ok().filter(|it| it.is_file() && it.len() <= MAX_FILE_BYTES)?;
    let bytes = std::fs::read(path).ok()?;
    let (text, ..) = declared_encoding(&bytes).unwrap_or(UTF_8).decode(&bytes);
    Some(text.replace("\r\n", "\n").replace('\r', "\n"))
}

/// By PEP 263.
fn declared_encoding(bytes: &[u8]) -> Option<&'static Encoding> {
    bytes.split(|byte| *byte == b'\n').take(2).find_map(|line| {
        let line = String::from_utf8_lossy(line);
        let comment = line.trim_start().strip_prefix('#')?;
        let (_, rest) = comment.split_once("coding:").or(comment.split_once("coding="))?;
        let name =
            rest.trim_start().split(|it: char| !(it.is_alphanumeric() || "-_.".contains(it))).next()?;
        let spellings = [name.to_owned(), name.replace('_', "-"), name.replace(['_', '-'], "")];
        spellings.iter().find_map(|it| Encoding::for_label(it.as_bytes()))
    })
}

/// The Python files in each folder, as they were when it was first searched.
#[derive(Default)]
pub struct Files(Mutex<HashMap<PathBuf, Arc<[PathBuf]>>>);

impl Files {
    /// Those in or below `sources` whose paths end with `tail`. Installed and built copies are left out.
    pub fn ending_with(&self, sources: &[PathBuf], tail: &Path) -> Vec<PathBuf> {
        let mut found = Vec::new();
        for source in sources {
            let mut lists = self.0.lock();
            let list = lists.entry(source.clone()).or_insert_with(|| list(source));
            found.extend(list.iter().filter(|path| path.ends_with(tail)).cloned());
        }
        found
    }

    /// `None` unless `file` names exactly one file here, and that has code from `line` on.
    pub(crate) fn anchor(&self, sources: &[PathBuf], file: &str, line: u32) -> Option<Anchor> {
        let real =
            |paths: Vec<PathBuf>| -> BTreeSet<_> { paths.iter().flat_map(|it| it.canonicalize()).collect() };
        let path = Path::new(file);
        let mut meant = if path.is_relative() { self.ending_with(sources, path) } else { Vec::new() };
        meant.push(path.to_owned());
        let [own] = <[_; 1]>::try_from(Vec::from_iter(real(meant))).ok()?;
        let mut around = sources.to_vec();
        around.extend(file.split_once("/./").map(|(checkout, _)| checkout.into()));
        let namesakes = real(self.ending_with(&around, own.file_name()?.as_ref()));
        let others = namesakes.iter().filter(|other| **other != own).take(MAX_NAMESAKES);
        let others: Vec<_> = others.filter_map(|other| Some(Outline::of(&read_source(other)?))).collect();
        let packages = own.ancestors().skip(1).take_while(|it| it.join("__init__.py").is_file()).count();
        let mut anchor = Outline::of(&read_source(&own)?).anchor(line, packages as u32 + 1, &others)?;
        anchor.read = own.to_str().map(|path| (path.to_owned(), SystemTime::now()));
        Some(anchor)
    }
}

fn list(source: &PathBuf) -> Arc<[PathBuf]> {
    let is_own = |path: &PathBuf| {
        let folders = path.parent().into_iter().flatten().map(|it| it.to_string_lossy());
        let is_installed = folders.zip(path.iter().skip(1)).any(|(folder, next)| {
            let next = next.to_string_lossy();
            folder.starts_with("lib") && next.starts_with("python3") || folder == "build" && next == "lib"
        });
        path.extension().is_some_and(|it| it == "py") && !is_installed
    };
    files([source]).take(MAX_ENTRIES).filter(is_own).collect()
}

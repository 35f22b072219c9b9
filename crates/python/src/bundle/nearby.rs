//! Finds the modules beside a client's own that it has not imported, but that a task might.
//!
//! What the code names in an `import` comes first, so that a crowded folder cannot use up the budget.

use std::collections::{BTreeSet, VecDeque};
use std::fs;
use std::path::{Path, PathBuf};

use rustc_hash::FxHashSet;

use super::{Modules, Source};

const MAX_BYTES: usize = 8 << 20;
/// Past this, only modules that are named in an `import` are taken.
const MAX_UNNAMED_BYTES: usize = 2 << 20;
const MAX_MODULES: usize = 5000;
const MAX_UNNAMED_MODULES: usize = 500;
/// The most entries that are read from one folder.
const MAX_LISTING: usize = 5000;
/// It bounds a loop of symbolic links.
const MAX_DEPTH: usize = 12;

#[derive(Default)]
pub struct Nearby {
    pub modules: Modules,
    bytes: usize,
    /// The modules whose imports have been read.
    scanned: FxHashSet<String>,
    named: BTreeSet<String>,
    tried: FxHashSet<PathBuf>,
}

impl Nearby {
    /// Adds what has come into view. Nothing is read twice, so the bundle changes as little as it can.
    pub fn search(&mut self, roots: &BTreeSet<PathBuf>, imported: &Modules, libraries: &FxHashSet<String>) {
        let tops = imported.keys().filter(|name| !name.contains('.') && *name != "__main__");
        self.named.extend(tops.cloned());
        loop {
            for (name, source) in imported.iter().chain(&self.modules) {
                if let Some(text) = source.text.as_ref().filter(|_| self.scanned.insert(name.clone())) {
                    self.named.extend(imported_names(&String::from_utf8_lossy(text)).map(str::to_owned));
                }
            }
            let before = self.modules.len();
            for name in self.named.clone().iter().filter(|name| !libraries.contains(*name)) {
                roots.iter().for_each(|root| self.take_tree(root, name, true));
            }
            if self.modules.len() == before {
                break;
            }
        }
        for root in roots {
            if self.tried.insert(root.join("*")) {
                let names = listing(root).into_iter().filter(|name| !libraries.contains(name));
                names.for_each(|name| self.take_tree(root, &name, false));
            }
        }
        // What only unnamed modules import must not change the bundle later.
        self.scanned.extend(self.modules.keys().cloned());
    }

    /// Takes the module or package `top` from `root`, with all that is below it.
    fn take_tree(&mut self, root: &Path, top: &str, is_named: bool) {
        if self.modules.contains_key(top) || is_named && !self.tried.insert(root.join(top)) {
            return;
        }
        let (max_bytes, max_modules) =
            if is_named { (MAX_BYTES, MAX_MODULES) } else { (MAX_UNNAMED_BYTES, MAX_UNNAMED_MODULES) };
        let mut queue = VecDeque::from([(top.to_owned(), root.join(top), 0)]);
        while let Some((name, place, depth)) = queue.pop_front().filter(|_| self.modules.len() < max_modules)
        {
            let room = max_bytes.saturating_sub(self.bytes);
            let (source, is_package) = if let Some(source) = read(place.join("__init__.py"), room) {
                (source, true)
            } else if let Some(source) = read(place.with_extension("py"), room) {
                (source, false)
            } else if is_named && place.is_dir() && !place.join("__init__.py").exists() {
                (Source::folder(place.clone()), true)
            } else {
                continue;
            };
            if is_package && depth < MAX_DEPTH {
                let below = |child: String| (format!("{name}.{child}"), place.join(child), depth + 1);
                queue.extend(
                    listing(&place).into_iter().take(max_modules.saturating_sub(queue.len())).map(below),
                );
            }
            self.bytes += source.size();
            self.modules.insert(name, source);
        }
    }
}

fn read(path: PathBuf, room: usize) -> Option<Source> {
    fs::metadata(&path).ok().filter(|file| file.is_file() && file.len() <= room as u64)?;
    Some(Source { text: Some(fs::read(&path).ok()?.into()), path: path.into() })
}

/// The names in `folder` that could be imported.
fn listing(folder: &Path) -> BTreeSet<String> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten().take(MAX_LISTING);
    let names = entries.filter_map(|entry| {
        let name = entry.file_name().into_string().ok()?;
        let is_file = entry.file_type().ok()?.is_file();
        name.strip_suffix(".py").map(str::to_owned).or((!is_file).then_some(name))
    });
    names.filter(|name| name.chars().all(is_word) && !name.starts_with("__")).collect()
}

fn is_word(letter: char) -> bool {
    letter.is_alphanumeric() || letter == '_'
}

/// The top-level names in `import` statements. One too many costs only a look for its file.
fn imported_names(text: &str) -> impl Iterator<Item = &str> {
    let lists = text.lines().map(str::trim_start).filter_map(|line| match line.strip_prefix("from ") {
        Some(rest) => rest.split(',').next(),
        None => line.strip_prefix("import ").or_else(|| line.split_once("import_module(")?.1.get(1..)),
    });
    let names = lists.flat_map(|list| list.split(',')).map(str::trim_start);
    names.filter_map(|name| name.split(|letter| !is_word(letter)).next()).filter(|name| !name.is_empty())
}

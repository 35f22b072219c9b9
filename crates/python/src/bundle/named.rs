//! Finds what a client has not imported but its tasks might: the modules that its code names in an import, and
//! the rest of each package. Nothing else that lies beside them is read.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use hopstep_protocol::limits::MAX_CODE_BYTES;
use pyo3::PyResult;
use rustc_hash::FxHashSet;
use rustix::time::{ClockId, clock_gettime};

use super::import_lines::{ImportLines, constants, with_packages};
use super::{Files, MAIN, Modules, Source, is_word, too_large, top_level};

/// The most entries that are read from a folder with no `__init__.py`, which may well hold only data.
const MAX_LISTING: usize = 5000;
/// The most files and folders that are looked at below such folders of one package.
const MAX_LOOSE_ENTRIES: usize = 20_000;
/// It bounds a loop of symbolic links.
const MAX_DEPTH: usize = 12;

/// Where to look, and what to leave.
pub struct Scope<'a> {
    pub roots: &'a [PathBuf],
    pub imported: &'a Modules,
    /// Top-level names that nothing may shadow.
    pub libraries: &'a FxHashSet<String>,
    pub is_excluded: &'a dyn Fn(&Path) -> bool,
}

#[derive(Default)]
pub struct Named {
    pub modules: Modules,
    /// The other files of the packages.
    pub files: Files,
    bytes: usize,
    pub names: BTreeSet<String>,
    /// The dotted names that code with no file imports.
    parts: BTreeSet<String>,
    pub lines: BTreeMap<String, ImportLines>,
    /// The quoted words of the modules that read a package's resources.
    resources: FxHashSet<String>,
    /// The modules whose text has been searched.
    scanned: FxHashSet<String>,
    tried: FxHashSet<PathBuf>,
    /// Those that a launched task may have imported. As in Python, a new folder on the path does not replace them.
    pub in_use: FxHashSet<String>,
    /// By the clock that dates files, in seconds and nanoseconds.
    read_at: Option<(i64, i64)>,
}

impl Named {
    /// For an import in code that has no file.
    pub fn add_name(&mut self, name: &str) -> bool {
        self.parts.extend(with_packages(name).skip(1).map(str::to_owned));
        !self.names.contains(top_level(name)) && self.names.insert(top_level(name).to_owned())
    }

    /// The full names in the imports of the modules that are in use, or are themselves named in one.
    pub fn full_names<'a>(&'a self, imported: &'a Modules) -> impl Iterator<Item = &'a String> {
        let all = |it: &'a ImportLines| it.at_top.iter().chain(&it.inner);
        let named: FxHashSet<_> = self.lines.values().flat_map(all).collect();
        let used =
            self.lines.iter().filter(move |(name, _)| imported.contains_key(*name) || named.contains(name));
        used.flat_map(move |(_, it)| all(it)).chain(&self.parts)
    }

    /// For a module that has been read afresh.
    pub fn scan_again(&mut self, name: &str) {
        self.scanned.remove(name);
    }

    /// Forgets what it has read, but no names.
    pub fn restart(&mut self) {
        *self = Self { names: std::mem::take(&mut self.names), ..Self::default() };
    }

    /// Forgets each module for which an import would now find another file, or another text.
    pub fn forget_outdated(&mut self, scope: &Scope<'_>, may_have_new_files: bool) {
        let now = clock_gettime(ClockId::RealtimeCoarse);
        let (now, before) = ((now.tv_sec, now.tv_nsec), self.read_at);
        self.read_at = before.filter(|_| !may_have_new_files).or(Some(now));
        // A folder that has gone leaves what was read from it.
        let is_new = |path: &Path| {
            may_have_new_files
                && path.metadata().is_ok_and(|it| Some((it.ctime(), it.ctime_nsec())) >= before)
        };
        let mut outdated = BTreeSet::new();
        for (name, source) in self.modules.iter().filter(|(_, it)| it.text.is_some()) {
            let places = scope.roots.iter().filter(|_| !name.contains('.')).map(|root| root.join(name));
            let mut files = places.flat_map(|it| [it.join("__init__.py"), it.with_added_extension("py")]);
            let root = source.package().unwrap_or(source.path()).parent();
            let stays = self.in_use.contains(name) && scope.roots.iter().any(|it| Some(&**it) == root);
            let mut is_hidden = || {
                !stays
                    && files
                        .find(|it| it.is_file() && !(scope.is_excluded)(it))
                        .is_some_and(|it| it != source.path())
            };
            if source.package().is_some_and(is_new)
                || !scope.imported.contains_key(name) && (is_new(source.path()) || is_hidden())
            {
                outdated.insert(top_level(name).to_owned());
            }
        }
        for (name, source) in self.modules.extract_if(.., |name, _| outdated.contains(top_level(name))) {
            if !scope.imported.contains_key(&name) {
                self.scanned.remove(&name);
            }
            self.in_use.remove(&name);
            self.bytes = self.bytes.saturating_sub(source.text.map_or(0, |it| it.len()));
        }
        let is_due = |name: &str| {
            let is_found = self.modules.contains_key(name) || scope.imported.contains_key(name);
            outdated.contains(name) || may_have_new_files && !is_found
        };
        self.tried.retain(|place| !place.file_name().and_then(|it| it.to_str()).is_some_and(is_due));
    }

    /// Adds what has come into view. Nothing else is read twice, so the bundle changes as little as it can.
    pub fn search(&mut self, scope: &Scope<'_>) -> PyResult<()> {
        for (name, source) in scope.imported.iter().filter(|(name, _)| !name.contains('.') && *name != MAIN) {
            if let Some(folder) = source.package().filter(|folder| self.tried.insert(folder.into())) {
                self.take_tree(name, folder, scope)?;
            }
        }
        loop {
            self.scan(scope.imported);
            let before = self.modules.len();
            for name in self.names.clone().iter().filter(|name| !scope.libraries.contains(*name)) {
                for place in scope.roots.iter().map(|root| root.join(name)) {
                    let is_found = |all: &Modules| all.get(name).is_some_and(|it| it.text.is_some());
                    if !is_found(scope.imported)
                        && !is_found(&self.modules)
                        && self.tried.insert(place.clone())
                    {
                        self.take_tree(name, &place, scope)?;
                    }
                }
            }
            if self.modules.len() == before {
                return self.take_resources();
            }
        }
    }

    fn scan(&mut self, imported: &Modules) {
        for (name, source) in imported.iter().chain(&self.modules) {
            let Some(text) = source.text.as_ref().filter(|_| self.scanned.insert(name.clone())) else {
                continue;
            };
            let text = String::from_utf8_lossy(text);
            self.names.extend(imported_names(&text).map(str::to_owned));
            self.lines.insert(name.clone(), ImportLines::of(name, source));
            if text.contains("get_data(") || text.contains("importlib") && text.contains("resources") {
                let quoted = text.split(['"', '\'']).filter_map(|it| it.rsplit('/').next());
                self.resources.extend(quoted.filter(|it| !it.contains('\n')).map(str::to_owned));
            }
        }
    }

    /// Takes the module or package `top`, which is at `place` less any `.py`, with all that is below it.
    fn take_tree(&mut self, top: &str, place: &Path, scope: &Scope<'_>) -> PyResult<()> {
        let mut queue = VecDeque::from([(Some(top.to_owned()), place.to_owned(), 0)]);
        let mut loose_left = MAX_LOOSE_ENTRIES;
        while let Some((name, place, depth)) = queue.pop_front() {
            let (init, single) = (place.join("__init__.py"), place.with_added_extension("py"));
            let file = [&init, &single].into_iter().find(|file| name.is_some() && file.is_file());
            if (scope.is_excluded)(file.unwrap_or(&place)) {
                continue;
            }
            match (&name, file) {
                (Some(name), Some(file)) => {
                    let Some(text) = self.read(file)? else { continue };
                    self.modules.insert(name.clone(), Source { path: file.into(), text: Some(text) });
                }
                (Some(name), None) if place.is_dir() => {
                    self.modules.entry(name.clone()).or_insert_with(|| Source::folder(place.clone()));
                }
                _ if depth > 0 && place.is_file() => _ = self.files.entry(place.clone().into()).or_default(),
                _ => {}
            }
            if file == Some(&single) || depth == MAX_DEPTH {
                continue;
            }
            let entries =
                listing(&place, if file.is_some() { usize::MAX } else { loose_left.min(MAX_LISTING) });
            if file.is_none() {
                loose_left -= entries.len();
            }
            for entry in entries {
                let stem = entry.strip_suffix(".py").unwrap_or(&entry);
                match name.as_ref().filter(|_| is_module(stem, &entry)) {
                    Some(name) => {
                        queue.push_back((Some(format!("{name}.{stem}")), place.join(stem), depth + 1))
                    }
                    None => queue.push_back((None, place.join(entry), depth + 1)),
                }
            }
        }
        Ok(())
    }

    /// A package's data file travels if code that reads resources names it.
    fn take_resources(&mut self) -> PyResult<()> {
        let is_named =
            |path: &Path| path.file_name().and_then(|it| self.resources.get(it.to_str()?)).is_some();
        let wanted = self.files.iter().filter(|(path, data)| data.is_none() && is_named(Path::new(path)));
        for path in wanted.map(|(path, _)| path.clone()).collect::<Vec<_>>() {
            let data = self.read(Path::new(&path))?;
            self.files.insert(path, data);
        }
        Ok(())
    }

    fn read(&mut self, file: &Path) -> PyResult<Option<bytes::Bytes>> {
        self.bytes += file.metadata().map_or(0, |file| file.len() as usize);
        if self.bytes > MAX_CODE_BYTES {
            self.restart();
            return Err(too_large(file));
        }
        Ok(fs::read(file).ok().map(Into::into))
    }
}

/// No `import` statement can name a file with a hyphen, but `import_module` can, and `pkgutil` lists it.
pub fn is_module(stem: &str, file: &str) -> bool {
    stem.chars().all(|it| is_word(it) || it == '-' && file.ends_with(".py"))
}

fn listing(folder: &Path, most: usize) -> BTreeSet<String> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten().take(most);
    let names = entries.filter_map(|entry| entry.file_name().into_string().ok());
    names.filter(|name| !name.starts_with('.') && name != "__pycache__" && name != "__init__.py").collect()
}

/// The top-level names in `import` statements, and the constants that `import_module` and `__import__` are given.
fn imported_names(text: &str) -> impl Iterator<Item = &str> {
    let code = text.lines().filter_map(|line| line.split('#').next());
    let statements = code.clone().flat_map(|line| line.split([';', ':'])).map(str::trim_start);
    let statements = statements.map(|statement| statement.strip_prefix("lazy ").unwrap_or(statement));
    let lists = statements.filter_map(|statement| match statement.strip_prefix("from ") {
        Some(rest) => rest.split_once(" import").map(|(module, _)| module),
        None => statement.strip_prefix("import "),
    });
    let names = lists.flat_map(|list| list.split(',')).map(str::trim_start).chain(code.flat_map(constants));
    names.filter_map(|name| name.split(|letter| !is_word(letter)).next()).filter(|name| !name.is_empty())
}

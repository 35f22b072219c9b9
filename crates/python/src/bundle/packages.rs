//! Reads which packages are installed, from the folders that installers leave beside them.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::top_level;

/// Begins the version of a package that has no metadata. A digest of its first file follows.
const UNLABELLED: &str = "text-";

/// Saved jobs store this.
#[derive(Clone, Serialize, Deserialize)]
pub struct Package {
    /// What is imported. It has a dot only in a namespace, as `google.protobuf` is.
    pub module: String,
    /// What is installed.
    pub name: String,
    pub version: String,
}

impl Package {
    pub fn is_unlabelled(&self) -> bool {
        self.version.starts_with(UNLABELLED)
    }
}

/// A folder of `sys.path`.
pub struct Site {
    folder: PathBuf,
    entries: Vec<String>,
}

/// Installers take `Scikit_Learn` and `scikit-learn` for one name.
pub fn normalised(name: &str) -> String {
    name.to_lowercase().replace(['_', '.'], "-")
}

impl Site {
    pub fn list(folder: &Path) -> Self {
        let entries = fs::read_dir(folder).into_iter().flatten().flatten();
        let mut entries: Vec<_> = entries.filter_map(|it| it.file_name().into_string().ok()).collect();
        entries.sort_unstable();
        Self { folder: folder.to_owned(), entries }
    }

    pub fn has(&self, top: &str) -> bool {
        self.entries.iter().any(|it| top_level(it) == top)
    }

    /// Each one's entry, name and version.
    fn installed(&self) -> impl Iterator<Item = (&str, &str, &str)> {
        self.entries.iter().filter_map(|entry| {
            let mut parts = entry.strip_suffix(".dist-info").or(entry.strip_suffix(".egg-info"))?.split('-');
            Some((entry.as_str(), parts.next()?, parts.next()?))
        })
    }

    /// Those of what provides the same module here, under any name.
    pub fn versions_like(&self, theirs: &Package) -> Vec<String> {
        let (named, top) = (self.versions_of(&theirs.name), top_level(&theirs.module));
        if theirs.is_unlabelled() {
            return Vec::from_iter(self.digest(top));
        }
        if !named.is_empty() {
            return named.into_iter().map(Into::into).collect();
        }
        let others = self.providers(top).into_iter();
        others.filter(|it| it.module == theirs.module && !it.is_unlabelled()).map(|it| it.version).collect()
    }

    fn digest(&self, top: &str) -> Option<String> {
        let place = self.folder.join(top);
        let text =
            fs::read(place.join("__init__.py")).or_else(|_| fs::read(place.with_extension("py"))).ok()?;
        Some(format!("{UNLABELLED}{:016x}", xxhash_rust::xxh3::xxh3_64(&text)))
    }

    /// An upgrade that was cut short leaves two.
    pub fn versions_of(&self, name: &str) -> Vec<&str> {
        let its = self.installed().filter(|(_, it, _)| it.len() == name.len() && normalised(it) == name);
        its.map(|(.., version)| version).collect()
    }

    /// Its version, and the names of what it always requires.
    pub fn requirements_of(&self, name: &str) -> Option<(&str, Vec<String>)> {
        let (entry, _, version) = self.installed().filter(|(_, it, _)| normalised(it) == name).last()?;
        let about = fs::read_to_string(self.folder.join(entry).join("METADATA")).unwrap_or_default();
        let lines = about.lines().filter_map(|it| it.strip_prefix("Requires-Dist: "));
        let names = lines
            .filter(|it| !it.contains(';'))
            .filter_map(|line| line.split(|it: char| !it.is_alphanumeric() && !"-_.".contains(it)).next());
        Some((version, names.map(normalised).collect()))
    }

    /// Most have the module's name, which saves reading every list of files.
    pub fn providers(&self, top: &str) -> Vec<Package> {
        let package =
            |module, name, version: &str| Package { module, name: normalised(name), version: version.into() };
        if let Some(version) = self.versions_of(&normalised(top)).pop() {
            return vec![package(top.into(), top, version)];
        }
        let provider = |(entry, name, version)| {
            let read = |file| fs::read_to_string(self.folder.join(entry).join(file)).ok();
            let modules = match read("RECORD") {
                Some(files) => outermost_modules(&files, top),
                // A system's packages have no list of files. Several may share a namespace.
                None => read("top_level.txt")?
                    .lines()
                    .filter(|it| *it == top && self.digest(top).is_some())
                    .map(Into::into)
                    .collect(),
            };
            Some(modules.into_iter().map(move |it| package(it, name, version)))
        };
        let found: Vec<_> = self.installed().filter_map(provider).flatten().collect();
        if found.is_empty() {
            Vec::from_iter(self.digest(top).map(|it| package(top.into(), top, &it)))
        } else {
            found
        }
    }
}

/// One distribution may have several in a namespace.
fn outermost_modules(files: &str, top: &str) -> Vec<String> {
    let is_its = |line: &&str| line.strip_prefix(top).is_some_and(|rest| rest.starts_with(['/', '.']));
    let paths = files.lines().filter(is_its).filter_map(|line| line.split(',').next());
    let modules = paths.filter(|it| it.ends_with(".py") || it.ends_with(".so")).map(top_level);
    let modules: BTreeSet<_> = modules.map(|it| it.strip_suffix("/__init__").unwrap_or(it)).collect();
    let is_inside = |it: &str| it.match_indices('/').any(|(end, _)| modules.contains(&it[..end]));
    modules.iter().filter(|it| !is_inside(it)).map(|it| it.replace('/', ".")).collect()
}

//! What a fork server has imported, and what a node has learned of the imports that work needs.
//!
//! A worker only ever starts with libraries that its own code imports. See journal/125-warm-starts.md.

use std::collections::BTreeSet;
use std::time::Duration;

use hopstep_protocol::{BlobId, Import, Needs, Variables};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::Environment;

const MAX_MODULES: usize = 2048;
const MAX_NAME_BYTES: usize = 200;
/// Past this many, what has been learned of versions, or of unsafe modules, is learned again.
const MAX_REMEMBERED: usize = 4096;
/// They are given to a server in one variable of its own.
const MAX_VARIABLE_BYTES: usize = 16 << 10;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Preload {
    /// The modules that clients' code asked for. A package's part counts by itself, as its import may change the rest.
    pub libraries: BTreeSet<String>,
    /// In the order of their import, with those that the libraries asked for later, and the standard library's.
    pub imports: Vec<Import>,
    /// What the process that has them has spent on them so far.
    pub cpu: Duration,
}

impl Preload {
    pub fn add(&mut self, import: &Import) -> bool {
        let is_known = self.has(import);
        let is_new = !is_known && self.imports.len() < MAX_MODULES;
        if import.is_chosen && (is_new || is_known) {
            self.libraries.insert(import.module.clone());
        }
        self.imports.extend(is_new.then(|| import.clone()));
        is_new
    }

    pub fn has(&self, import: &Import) -> bool {
        self.imports.iter().any(|it| it.module == import.module)
    }

    pub fn covers(&self, other: &Self) -> bool {
        other.imports.iter().all(|import| self.has(import))
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Lessons {
    /// The libraries that a version's workers have imported. Its arguments can need some that its code does not name.
    imported_by: FxHashMap<BlobId, BTreeSet<String>>,
    /// The libraries that a version names, and that a worker of it has started without.
    forked_without: FxHashMap<BlobId, BTreeSet<String>>,
    /// What a version sets that its libraries may read. `None` if no server could have that.
    variables: FxHashMap<BlobId, Option<Variables>>,
    /// A library may start threads, or fail, under some variables only.
    unsafe_modules: FxHashMap<Environment, FxHashSet<String>>,
}

impl Lessons {
    pub fn note_imports(&mut self, code: BlobId, preload: &Preload) {
        if self.imported_by.len() >= MAX_REMEMBERED {
            self.imported_by.clear();
        }
        self.imported_by.entry(code).or_default().extend(preload.libraries.iter().cloned());
    }

    pub fn note_forked_without(&mut self, code: BlobId, libraries: Vec<String>) {
        if self.forked_without.len() >= MAX_REMEMBERED {
            self.forked_without.clear();
        }
        self.forked_without.entry(code).or_default().extend(libraries);
    }

    pub fn has_imported(&self, code: BlobId, library: &str) -> bool {
        self.imported_by.get(&code).is_some_and(|all| all.contains(library))
    }

    /// A version is taken to need a library that it names, until its workers have done without it.
    pub fn is_likely_needed(&self, code: BlobId, library: &str) -> bool {
        self.has_imported(code, library)
            || self.forked_without.get(&code).is_none_or(|all| !all.contains(library))
    }

    fn variables_of(&mut self, code: BlobId) -> &mut Option<Variables> {
        if self.variables.len() >= MAX_REMEMBERED {
            self.variables.clear();
        }
        self.variables.entry(code).or_insert_with(|| Some(Variables::new()))
    }

    /// No server's import is what this version's own would be.
    pub fn note_own_imports(&mut self, code: BlobId) {
        *self.variables_of(code) = None;
    }

    /// A worker has set these, and its server imported under `given`.
    pub fn note_variables(&mut self, code: BlobId, given: &Variables, set: &Variables) {
        let known = self.variables_of(code);
        known.iter_mut().for_each(|known| known.extend(set.clone()));
        let bytes = |all: &Variables| {
            all.iter().map(|(k, it)| k.len() + it.as_ref().map_or(0, Vec::len)).sum::<usize>()
        };
        // With two values for one variable, only the code knows which a library is to find.
        let has_two_values = set.keys().any(|name| given.contains_key(name));
        known.take_if(|known| has_two_values || bytes(known) > MAX_VARIABLE_BYTES);
    }

    /// Another node's word counts only until this one has learned something itself.
    pub fn note_first_variables(&mut self, code: BlobId, set: &Variables) {
        if !set.is_empty() && !self.variables.contains_key(&code) {
            self.note_variables(code, &Variables::new(), set);
        }
    }

    /// Those to import a version's libraries under. `None` if each worker must import them itself.
    pub fn variables(&self, code: BlobId) -> Option<Variables> {
        self.variables.get(&code).cloned().unwrap_or_else(|| Some(Variables::new()))
    }

    pub fn note_unsafe(&mut self, environment: Environment, module: String) {
        if self.unsafe_modules.values().map(FxHashSet::len).sum::<usize>() >= MAX_REMEMBERED {
            self.unsafe_modules.clear();
        }
        self.unsafe_modules.entry(environment).or_default().insert(module);
    }

    /// Whether a version with these needs may start with `preload`.
    pub fn allows(&self, code: BlobId, needs: &Needs, preload: &Preload) -> bool {
        let Some(named) = &needs.libraries else { return preload.imports.is_empty() };
        preload.libraries.iter().all(|name| named.contains(name) || self.has_imported(code, name))
            && preload.imports.iter().all(|import| needs.permits(import))
    }

    /// `preload`, less each module that is unsafe or is in a package that is.
    pub fn safe_part(&self, environment: &Environment, preload: &Preload) -> Preload {
        let unsafe_modules = self.unsafe_modules.get(environment);
        let mut safe = Preload::default();
        for import in preload.imports.iter().filter(|it| it.module.len() <= MAX_NAME_BYTES) {
            let name = &import.module;
            let mut packages = name.match_indices('.').map(|(end, _)| &name[..end]).chain([name.as_str()]);
            if !packages.any(|it| unsafe_modules.is_some_and(|all| all.contains(it))) {
                safe.add(import);
            }
        }
        safe
    }
}

//! The client's versions of the packages that its code names. They follow the bundle, and a worker compares them once.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use bytes::Bytes;
use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;

use super::packages::{Package, Site, normalised};
use super::{top_level, trailer};
use crate::imported;

/// Follows the list and its length. Bundles up to 0.5.0 have none.
const MARK: &[u8] = b"\0versions\0";
/// The same for what those require. Each has the module of the package that the code names.
const REQUIRED: &[u8] = b"\0requires\0";
/// 0.6.0's, of which only a major version below `LEAST_YEAR` is compared.
const LOOSELY_REQUIRED: &[u8] = b"\0required\0";
const LEAST_YEAR: u64 = 20;
/// Workers cannot do without these, and the handshake has compared hopstep's.
const OURS: [&str; 2] = ["hopstep", "cloudpickle"];

/// In a client.
#[derive(Default)]
pub struct Versions {
    allowed: BTreeSet<String>,
    /// By top-level name. Each is looked up once, as an upgrade does not change what has been imported.
    found: BTreeMap<String, Vec<Package>>,
    required: BTreeMap<String, Vec<Package>>,
}

impl Versions {
    /// From `init(allow_versions=)`.
    pub fn allowing(given: &Bound<'_, PyAny>) -> PyResult<Self> {
        let names: Option<Vec<String>> = match given.extract::<Option<String>>() {
            Ok(None) => Some(Vec::new()),
            Ok(Some(text)) => (text == "*").then(|| vec![text]),
            Err(_) => given.try_iter().and_then(|names| names.map(|it| it?.extract()).collect()).ok(),
        };
        let bad = || PyTypeError::new_err("allow_versions must be a list of packages' names, or \"*\"");
        Ok(Self {
            allowed: names.ok_or_else(bad)?.iter().map(|it| normalised(it)).collect(),
            ..Self::default()
        })
    }

    fn allows(&self, name: &str) -> bool {
        self.allowed.contains("*") || self.allowed.contains(&normalised(name)) || OURS.contains(&name)
    }

    /// At any depth, short of what is allowed to differ.
    fn required_by(&self, package: &Package, sites: &[Site]) -> Vec<Package> {
        let (mut found, mut seen, mut stack) = (Vec::new(), BTreeSet::new(), vec![package.name.clone()]);
        while let Some(name) = stack.pop().filter(|_| !self.allows(&package.module)) {
            if !self.allows(&name)
                && seen.insert(name.clone())
                && let Some((version, more)) = sites.iter().find_map(|it| it.requirements_of(&name))
            {
                stack.extend(more);
                if name != package.name {
                    found.push(Package { module: package.module.clone(), name, version: version.into() });
                }
            }
        }
        found
    }

    /// `folders` is the installed part of `sys.path`.
    pub(super) fn append_to(&mut self, bundle: &mut Vec<u8>, names: &BTreeSet<String>, folders: &[PathBuf]) {
        let mut sites = None::<Vec<_>>;
        for top in names {
            if !self.found.contains_key(top) && !self.allows(top) {
                let sites = sites.get_or_insert_with(|| folders.iter().map(|it| Site::list(it)).collect());
                let providers = sites.iter().find(|it| it.has(top)).map(|it| it.providers(top));
                let required =
                    providers.iter().flatten().flat_map(|it| self.required_by(it, sites)).collect();
                self.required.insert(top.clone(), required);
                self.found.insert(top.clone(), providers.unwrap_or_default());
            }
        }
        let required: Vec<_> = names.iter().filter_map(|top| self.required.get(top)).flatten().collect();
        if !required.is_empty() {
            trailer::append(bundle, &required, REQUIRED);
        }
        let packages = names.iter().filter_map(|top| self.found.get(top)).flatten();
        let packages: Vec<_> =
            packages.filter(|it| !self.allows(&it.name) && !self.allows(&it.module)).collect();
        if !packages.is_empty() {
            trailer::append(bundle, &packages, MARK);
        }
    }
}

/// With whether its minor version counts.
type Required = (Package, bool);

/// What comes before them, the packages, and what they require.
pub(super) fn split(bundle: &[u8]) -> (&[u8], Option<Vec<Package>>, Vec<Required>) {
    let (rest, packages) = trailer::split(hopstep_protocol::Needs::split(bundle).0, MARK);
    let (rest, required) = trailer::split(rest, REQUIRED);
    let (rest, loosely) = trailer::split(rest, LOOSELY_REQUIRED);
    let each =
        |all: Option<Vec<Package>>, is_strict| all.into_iter().flatten().map(move |it| (it, is_strict));
    (rest, packages, each(required, true).chain(each(loosely, false)).collect())
}

/// In a new worker. True if any package differs, and `hopstep._workers._versions` watches for it.
pub fn compare_versions(py: Python<'_>, bundle: &Bytes, node: &str) -> PyResult<bool> {
    let (_, Some(packages), required) = split(bundle) else { return Ok(false) };
    let path: Vec<PathBuf> = py.import("sys")?.getattr("path")?.extract()?;
    // The node's working folder is there too, and may be large.
    let is_site = |folder: &&PathBuf| {
        let has = |it: &Package| {
            let place = folder.join(top_level(&it.module));
            place.exists() || place.with_extension("py").exists()
        };
        folder.to_string_lossy().ends_with("-packages") || packages.iter().any(has)
    };
    let sites: Vec<_> = path.iter().filter(is_site).map(|it| Site::list(it)).collect();
    let mut differs = false;
    for (Package { module, name, version }, is_strict) in &required {
        let ours = sites.iter().find_map(|it| it.versions_of(name).pop());
        let is_far = |ours| match is_strict {
            true => major_and_minor(ours) != major_and_minor(version),
            false => major(ours).is_some_and(|it| Some(it) != major(version)),
        };
        if ours.is_some_and(is_far) && sites.iter().any(|it| it.has(top_level(module))) {
            imported!(py, "hopstep._workers._versions", "watch")?
                .call1((module, name, version, ours, node, false))?;
            differs = true;
        }
    }
    for package @ Package { module, name, version } in &packages {
        let site = sites.iter().find(|it| it.has(top_level(module)));
        let ours = site.map(|it| it.versions_like(package)).unwrap_or_default();
        if !ours.contains(version) {
            let is_close = !package.is_unlabelled()
                && ours.last().is_some_and(|it| major_and_minor(it) == major_and_minor(version));
            let difference = (module, name, version, ours.last(), node, is_close);
            imported!(py, "hopstep._workers._versions", "watch")?.call1(difference)?;
            differs = true;
        }
    }
    Ok(differs)
}

fn major(version: &str) -> Option<u64> {
    major_and_minor(version)[0].filter(|it| *it < LEAST_YEAR)
}

fn major_and_minor(version: &str) -> [Option<u64>; 2] {
    let mut numbers =
        version.split(|it: char| !it.is_ascii_digit() && it != '.').next().unwrap_or_default().split('.');
    [(); 2].map(|()| numbers.next().unwrap_or("0").parse().ok())
}

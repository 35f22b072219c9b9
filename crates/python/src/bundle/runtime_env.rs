//! `init(runtime_env=)`: the files that a client asks for or keeps at home, and its environment variables.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use hopstep_protocol::limits::MAX_CODE_BYTES;
use ignore::WalkBuilder;
use ignore::gitignore::{Gitignore, GitignoreBuilder};
use pyo3::exceptions::{PyOSError, PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyModule, PyString};

use super::edits::Edits;
use super::home::{Home, identity};
use super::named::is_module;
use super::{Extras, Modules, Source, is_installed, is_word, too_large, top_level};
use crate::imported;

#[derive(Default)]
pub struct RuntimeEnv {
    excludes: Option<Gitignore>,
    /// Where each name in `modules` is imported from.
    pub(super) roots: Vec<PathBuf>,
    pub(super) modules: Modules,
    pub(super) extras: Extras,
    pub(super) preload: Vec<String>,
    pub(super) edits: Option<Edits>,
    pub(super) home: Option<Home>,
    pub(super) folder_at_init: Option<(u64, u64)>,
    bytes: usize,
}

impl RuntimeEnv {
    /// Checks it, and reads the files that it asks for.
    pub fn parse(given: &Bound<'_, PyAny>) -> PyResult<Self> {
        let given = given.cast::<PyDict>().map_err(|_| PyTypeError::new_err("runtime_env must be a dict"))?;
        let (mut env, mut working_dir, mut py_modules) = (Self::default(), None, Vec::new());
        for (key, value) in given {
            let bad = |kind| PyTypeError::new_err(format!("runtime_env's {key:?} must be {kind}"));
            match key.to_string().as_str() {
                _ if !value.is_truthy()? => {}
                "env_vars" => {
                    env.extras
                        .env_vars
                        .extend(checked(value.extract().map_err(|_| bad("a dict of strings"))?)?);
                }
                "py_executable" => {
                    // Its links are not followed, as one leads out of a virtual environment.
                    let path = std::path::absolute(value.extract::<PathBuf>().map_err(|_| bad("a path"))?)?;
                    let path = path.to_str().filter(|it| !it.contains('\0')).ok_or_else(|| bad("a path"))?;
                    env.extras.env_vars.insert(crate::worker::executable::VARIABLE.into(), path.into());
                }
                crate::state::HOOK => {}
                "excludes" => env.excludes = Some(patterns(value.extract().map_err(|_| bad("a list"))?)?),
                "working_dir" => working_dir = Some(existing(value.extract().map_err(|_| bad("a path"))?)?),
                "py_modules" => {
                    let list: Vec<Bound<PyAny>> = value.extract().map_err(|_| bad("a list"))?;
                    py_modules = list.iter().map(module_path).collect::<PyResult<_>>()?;
                }
                _ => {
                    return Err(PyTypeError::new_err(format!(
                        "runtime_env's {key:?} is not supported, only env_vars, working_dir, py_modules, \
                         excludes, py_executable and worker_process_setup_hook: install packages on the nodes"
                    )));
                }
            }
        }
        if let Some(folder) = working_dir {
            if !folder.is_dir() {
                return Err(PyValueError::new_err(format!("working_dir {folder:?} is not a folder")));
            }
            let random = getrandom::u64().map_err(|error| PyOSError::new_err(error.to_string()))?;
            env.extras.working_dir = Some((folder.clone().into(), random));
            env.folder_at_init = identity(Path::new("."));
            env.take(&folder, &folder)?;
        }
        env.home = Home::of(&py_modules);
        for place in &py_modules {
            env.take(place, place.parent().unwrap_or(place))?;
        }
        env.edits = Edits::of(&env.extras.files, &py_modules);
        Ok(env)
    }

    /// From `init(preload=)`. A library need not be installed where the client is.
    pub fn preload(&mut self, given: &Bound<'_, PyAny>) -> PyResult<()> {
        let py = given.py();
        let names = given.try_iter().and_then(|names| names.map(|it| it?.extract()).collect()).ok();
        let names = names.filter(|_| !given.is_instance_of::<PyString>());
        self.preload =
            names.ok_or_else(|| PyTypeError::new_err("preload must be a list of modules' names"))?;
        for name in &self.preload {
            if !name.split('.').all(|part| !part.is_empty() && part.chars().all(is_word)) {
                return Err(PyValueError::new_err(format!("preload takes names of modules, not {name:?}")));
            }
            let spec = imported!(py, "importlib.util", "find_spec")?.call1((top_level(name),))?;
            let file = spec.getattr("origin").and_then(|it| it.extract::<PathBuf>()).ok();
            if file.is_some_and(|file| file.is_absolute() && !is_installed(py, &file)) {
                return Err(PyValueError::new_err(format!(
                    "preload takes installed libraries, and {name} is the program's own: each worker imports it"
                )));
            }
        }
        Ok(())
    }

    /// Whether `path` stays at home. Patterns are relative to each folder that was asked for, and each of `roots`.
    pub(super) fn excludes(&self, path: &Path, roots: &[PathBuf]) -> bool {
        let Some(excludes) = &self.excludes else { return false };
        let asked_for = self.extras.asked_for.iter().map(Path::new);
        let bases = asked_for.chain(self.roots.iter().chain(roots).map(PathBuf::as_path));
        let mut relative = bases.filter_map(|base| path.strip_prefix(base).ok());
        relative.any(|it| excludes.matched_path_or_any_parents(it, path.is_dir()).is_ignore())
    }

    /// Reads all that is at or below `place`, except what is hidden, excluded or ignored by Git.
    fn take(&mut self, place: &Path, root: &Path) -> PyResult<()> {
        self.extras.asked_for.insert(place.into());
        self.roots.push(root.to_owned());
        let rules = Self {
            excludes: self.excludes.clone(),
            roots: vec![place.to_owned(), root.to_owned()],
            ..Self::default()
        };
        let mut walk = WalkBuilder::new(place);
        walk.parents(false)
            .ignore(false)
            .git_exclude(false)
            .git_global(false)
            .require_git(false)
            .follow_links(true);
        walk.filter_entry(move |entry| {
            let is_made = entry.file_name() == "__pycache__" || entry.path().join("pyvenv.cfg").exists();
            !is_made && !rules.excludes(entry.path(), &[])
        });
        for path in walk.build().flatten().map(ignore::DirEntry::into_path).filter(|path| path.is_file()) {
            let unreadable = |error| PyOSError::new_err(format!("cannot ship {}: {error}", path.display()));
            self.bytes += path.metadata().map_err(unreadable)?.len() as usize;
            if self.bytes > MAX_CODE_BYTES {
                return Err(too_large(&path));
            }
            let data = Some(fs::read(&path).map_err(unreadable)?.into());
            // Python prefers a package to a file of its name.
            let is_hidden = path != place && path.with_extension("").join("__init__.py").is_file();
            let Some(name) = module_name(path.strip_prefix(root).unwrap_or(&path)).filter(|_| !is_hidden)
            else {
                self.extras.files.insert(path.into(), data);
                continue;
            };
            for package in name.match_indices('.').map(|(end, _)| &name[..end]) {
                let folder = || Source::folder(root.join(package.replace('.', "/")));
                self.modules.entry(package.to_owned()).or_insert_with(folder);
            }
            self.modules.insert(name, Source { path: path.into(), text: data });
        }
        Ok(())
    }
}

fn module_name(relative: &Path) -> Option<String> {
    let path = relative.to_str()?.strip_suffix(".py")?;
    let path = path.strip_suffix("/__init__").unwrap_or(path);
    let is_importable = !path.starts_with("__") && {
        let (packages, last) = path.rsplit_once('/').unwrap_or((path, ""));
        packages.chars().all(|it| is_word(it) || it == '/') && is_module(last, ".py")
    };
    is_importable.then(|| path.replace('/', "."))
}

fn checked(variables: BTreeMap<String, String>) -> PyResult<BTreeMap<String, String>> {
    match variables.iter().find(|it| !crate::options::is_sound_variable(*it)) {
        Some((name, _)) => Err(PyValueError::new_err(format!("env_vars cannot set {name:?} to that"))),
        None => Ok(variables),
    }
}

fn patterns(lines: Vec<String>) -> PyResult<Gitignore> {
    let bad = |error: ignore::Error| PyValueError::new_err(format!("runtime_env's excludes: {error}"));
    let mut builder = GitignoreBuilder::new("");
    for line in &lines {
        let line = line.strip_prefix("./").map_or_else(|| line.clone(), |rest| format!("/{rest}"));
        builder.add_line(None, &line).map_err(bad)?;
    }
    builder.build().map_err(bad)
}

fn existing(path: PathBuf) -> PyResult<PathBuf> {
    path.canonicalize().map_err(|error| {
        PyValueError::new_err(format!("runtime_env takes local paths, and cannot use {path:?}: {error}"))
    })
}

/// An entry of `py_modules`: a package's folder, a `.py` file, or the module itself.
fn module_path(entry: &Bound<'_, PyAny>) -> PyResult<PathBuf> {
    let path = match entry.getattr_opt("__path__")? {
        Some(folders) => folders.get_item(0)?,
        None if entry.is_instance_of::<PyModule>() => entry.getattr("__file__")?,
        None => entry.clone(),
    };
    let path = existing(path.extract()?)?;
    if !path.is_dir() && path.extension().is_none_or(|it| it != "py") {
        return Err(PyValueError::new_err(format!("py_modules takes folders and .py files, not {path:?}")));
    }
    Ok(path)
}

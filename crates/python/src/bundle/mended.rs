//! `--code DIR`: a call's bundle, with each file that the folder has taken from there.
//!
//! `hopstep._mending` decides what the client's state keeps beside the fix. Its probes and its order travel in the bundle.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use bytes::Bytes;
use hopstep_client::replay::{Mended, Prober, ending_of};
use hopstep_protocol::survey::FailedCall;
use hopstep_protocol::{Blob, BlobId, Options, Outcome, Tenant, wire};
use pyo3::exceptions::{PyStopIteration, PyValueError};
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyList, PyTuple};
use serde::{Deserialize, Serialize};

use super::import_lines::ImportLines;
use super::{Bundle, MAIN, Source, split, with_state};

/// Among a mended bundle's variables. Its modules then keep what their imports have made, unless its order says otherwise.
const MARK: &str = "HOPSTEP_MENDED";
/// 0.7.0 set this if the script was not the one that its functions were pickled from, and gave no order.
const OLD_SCRIPT_MARK: &str = "HOPSTEP_MENDED_SCRIPT";
/// Among its files.
const ORDER: &str = "/.hopstep/order";
const UNDO: &str = "/.hopstep/undo";
/// The search of the folder for data files goes no deeper once it has met so many.
const MOST_LISTED: usize = 100_000;
/// The pickle of `((), {}, ())`.
const NO_ARGUMENTS: &[u8] = b"\x80\x05)})\x87.";

/// What the client's own bundle had. The state is always that one's, so a second fix is merged with it too.
#[derive(Default, Serialize, Deserialize)]
struct Undo {
    modules: BTreeMap<String, Option<Source>>,
    files: BTreeMap<OsString, Option<Bytes>>,
    asked_for: BTreeSet<OsString>,
    env_vars: BTreeMap<String, String>,
}

impl Undo {
    fn between(old: &Bundle, new: &Bundle) -> Self {
        let modules = new.modules.iter().filter(|(name, it)| old.modules.get(*name) != Some(it));
        let files = old.extras.files.iter().filter(|(path, it)| new.extras.files.get(*path) != Some(it));
        Self {
            modules: modules.map(|(name, _)| (name.clone(), old.modules.get(name).cloned())).collect(),
            files: files.map(|(path, it)| (path.clone(), it.clone())).collect(),
            asked_for: old.extras.asked_for.clone(),
            env_vars: old.extras.env_vars.clone(),
        }
    }

    fn apply(self, bundle: &mut Bundle) {
        for (name, source) in self.modules {
            match source {
                Some(source) => bundle.modules.insert(name, source),
                None => bundle.modules.remove(&name),
            };
        }
        bundle.extras.files.extend(self.files);
        (bundle.extras.asked_for, bundle.extras.env_vars) = (self.asked_for, self.env_vars);
    }
}

pub fn mend(failed: &FailedCall, folder: &Path, prober: Prober) -> Result<Mended, String> {
    let code = failed.blobs.iter().find(|it| it.id == failed.call.code).ok_or("its code was not kept")?;
    let (files, state) = split(&code.bytes);
    let too_old = || "the task's code is from too early a release to be replaced".to_owned();
    let mut new: Bundle = wire::decode_one(&files).map_err(|_| too_old())?;
    let rest = files.strip_prefix(&wire::encode_one(&new)[..]).ok_or_else(too_old)?;
    let folder = folder.canonicalize().map_err(|why| format!("cannot read {}: {why}", folder.display()))?;
    let pack = |bundle: &Bundle, order: Bytes| {
        let mut bundle = bundle.clone();
        bundle.extras.files.insert(ORDER.into(), Some(order));
        let bytes = [&wire::encode_one(&bundle), rest].concat();
        let files = Blob { id: BlobId::of(&bytes), functions: Vec::new(), bytes: bytes.into() };
        state.as_ref().map(|state| with_state(&files, state)).unwrap_or(files)
    };

    new.extras.files.remove(std::ffi::OsStr::new(ORDER));
    let undo = new.extras.files.remove(std::ffi::OsStr::new(UNDO)).flatten();
    let mut old = new.clone();
    if let Some(undo) = undo {
        wire::decode_one::<Undo>(&undo).map_err(|_| too_old())?.apply(&mut old);
    }

    let mut at_home = beside_modules(&new, &folder);
    let taken = take_files(&mut new, &folder, &mut at_home)?;
    at_home.retain(|path, _| new.modules.values().all(|it| it.path != *path));
    let mut notices = vec![match taken.is_empty() {
        true => format!("no file in {} differs from the job's", folder.display()),
        false => format!("taken from {}: {}", folder.display(), taken.join(", ")),
    }];
    if taken.is_empty() && at_home.is_empty() {
        return Ok(Mended { code: code.clone(), notices });
    }
    let undo = Undo::between(&old, &new);
    let data_files = Vec::from_iter(undo.files.keys().cloned());
    new.extras.env_vars.insert(MARK.into(), "1".into());
    new.extras.files.insert(UNDO.into(), Some(wire::encode_one(&undo).into()));

    let words = |error: PyErr| Python::attach(|py| error.value(py).to_string());
    let files = (data_files, at_home);
    let probes = Python::attach(|py| begin_check(py, failed, (&old, &new), files, prober.is_confined))
        .map_err(words)?;
    let mut report: Option<Bytes> = None;
    loop {
        match Python::attach(|py| next_probe(probes.bind(py), report.take())).map_err(words)? {
            Next::Probe { order, is_old, has_arguments, node } => {
                let code = pack(if is_old { &old } else { &new }, order);
                report = Some(match (prober.run)(probe(failed, code, has_arguments, node))? {
                    Outcome::Value(value) => value.bytes,
                    other => return Err(format!("a trial load of the job {}", ending_of(&other).words)),
                });
            }
            Next::Done(order, more) => {
                notices.extend(more);
                return Ok(Mended { code: pack(&new, order), notices });
            }
        }
    }
}

enum Next {
    Probe { order: Bytes, is_old: bool, has_arguments: bool, node: Option<String> },
    Done(Bytes, Vec<String>),
}

fn begin_check(
    py: Python<'_>,
    failed: &FailedCall,
    (old, new): (&Bundle, &Bundle),
    (data_files, at_home): (Vec<OsString>, AtHome),
    is_confined: bool,
) -> PyResult<Py<PyAny>> {
    if let Some((old, new)) = old.modules.get(MAIN).zip(new.modules.get(MAIN)).filter(|(old, new)| old != new)
    {
        check_script(py, old, new)?;
    }
    let texts = new.modules.iter().map(|(name, it)| {
        (
            name,
            (&it.path, old.modules.get(name).map_or(PyBytes::new(py, b""), |it| text(py, it)), text(py, it)),
        )
    });
    let is_script_old = old.extras.env_vars.contains_key(OLD_SCRIPT_MARK);
    let groups = failed.blobs.iter().filter(|it| it.id != failed.call.code).map(|it| &it.bytes);
    let values = failed.objects.iter().filter_map(|(_, it)| match it {
        Outcome::Value(value) => Some(&value.bytes),
        _ => None,
    });
    let pickles = groups.chain(values).chain([&failed.call.args.bytes]).map(|it| PyBytes::new(py, it));
    let group = failed.blobs.iter().find(|it| it.id == failed.call.function.group);
    let function = group.and_then(|it| it.functions.get(failed.call.function.index as usize));
    let call = (function.map_or("", String::as_str), Vec::from_iter(pickles));
    let arguments = (BTreeMap::from_iter(texts), data_files, at_home, call, is_script_old, is_confined);
    Ok(py.import("hopstep._mending.check")?.call_method1("probes", arguments)?.unbind())
}

fn next_probe(probes: &Bound<'_, PyAny>, report: Option<Bytes>) -> PyResult<Next> {
    let py = probes.py();
    match probes.call_method1("send", (report.map(|it| PyBytes::new(py, &it)),)) {
        Ok(probe) => {
            let (order, is_old, has_arguments, node): (Vec<u8>, _, _, _) = probe.extract()?;
            Ok(Next::Probe { order: order.into(), is_old, has_arguments, node })
        }
        Err(end) if end.is_instance_of::<PyStopIteration>(py) => {
            let (order, notices): (Vec<u8>, _) = end.value(py).getattr("value")?.extract()?;
            Ok(Next::Done(order.into(), notices))
        }
        Err(error) => Err(error),
    }
}

/// The same call, whose worker loads it and runs none of it.
fn probe(failed: &FailedCall, code: Blob, has_arguments: bool, node: Option<String>) -> FailedCall {
    let mut probe = failed.clone();
    probe.blobs.retain(|it| it.id != failed.call.code);
    probe.call.code = code.id;
    probe.blobs.push(code);
    if !has_arguments {
        (probe.call.args.bytes, probe.call.deps) = (Bytes::from_static(NO_ARGUMENTS), Vec::new());
    }
    let original = &failed.call.options;
    let mut options = Options {
        name: Some("check of --code".into()),
        node: node.map(Into::into).or(original.node.clone()),
        tenant: Tenant { is_engineer: true, ..Tenant::default() },
        ..Options::default()
    };
    let (env, resources) = (original.process().env.clone(), original.process().resources.clone());
    options.change_process(|it| (it.env, it.resources, it.max_calls) = (env, resources, 1));
    probe.call.options = options;
    probe
}

/// By the client's path: the folder's version of each file that tasks read there, as it did not travel.
type AtHome = BTreeMap<OsString, PathBuf>;

/// Those that lie beside a top-level module or below, and that the code names.
fn beside_modules(bundle: &Bundle, folder: &Path) -> AtHome {
    let is_plain = |byte: &u8| byte.is_ascii_alphanumeric() || b"_-.".contains(byte);
    let texts = Vec::from_iter(bundle.modules.values().filter_map(|it| it.text.as_ref()));
    let words = BTreeSet::from_iter(texts.iter().flat_map(|it| it.split(|byte| !is_plain(byte))));
    let is_named = |name: &[u8]| match name.iter().all(is_plain) {
        true => words.contains(name),
        false => texts.iter().any(|it| memchr::memmem::find(it, name).is_some()),
    };
    let shipped = BTreeSet::from_iter(bundle.files().map(|(path, _)| path));
    let tops = bundle.modules.iter().filter(|(name, _)| !name.contains('.'));
    let mut found = AtHome::new();
    for root in BTreeSet::from_iter(tops.filter_map(|(_, it)| it.package().unwrap_or(it.path()).parent())) {
        let theirs = root.ancestors().filter_map(|it| Some(folder.join(root.strip_prefix(it).ok()?)));
        let mut unread =
            VecDeque::from_iter(theirs.filter(|it| it.is_dir()).last().map(|it| (it, root.to_owned())));
        let mut listed = 0;
        while let Some((theirs, ours)) = unread.pop_front().filter(|_| listed < MOST_LISTED) {
            for entry in std::fs::read_dir(theirs).into_iter().flatten().flatten() {
                let (name, file) = (entry.file_name(), entry.path());
                let (path, name) = (ours.join(&name), name.as_encoded_bytes());
                listed += 1;
                if entry.file_type().is_ok_and(|it| it.is_dir()) {
                    let is_tools = name.starts_with(b".") || file.join("pyvenv.cfg").exists();
                    unread.extend((!is_tools).then_some((file, path)));
                } else if name.contains(&b'.')
                    && is_named(name)
                    && file.is_file()
                    && !shipped.contains(&*path)
                {
                    found.insert(path.into(), file);
                }
            }
        }
    }
    found
}

/// Gives the names of those that differ.
fn take_files(bundle: &mut Bundle, folder: &Path, at_home: &mut AtHome) -> Result<Vec<String>, String> {
    let shown = |file: &Path| file.strip_prefix(folder).unwrap_or(file).display().to_string();
    let (mut taken, mut is_any_found) = (BTreeSet::new(), false);
    let mut unvisited = Vec::from_iter(bundle.modules.keys().cloned());
    while let Some(name) = unvisited.pop() {
        let Some((file, source)) = read_module(bundle, folder, &name)? else { continue };
        is_any_found |= file != source.path();
        if bundle.modules.get(&name) != Some(&source) {
            let imports = ImportLines::of(&name, &source);
            taken.insert(shown(&file));
            bundle.modules.insert(name, source);
            unvisited.extend(imports.all().filter(|it| !bundle.modules.contains_key(it)).rev());
        }
    }
    let tops = bundle.modules.iter().filter(|(name, _)| !name.contains('.'));
    let tops = Vec::from_iter(tops.map(|(_, it)| it.package().unwrap_or(it.path()).to_owned()));
    let working_dir = bundle.extras.working_dir.as_ref().map(|it| PathBuf::from(&it.0));
    let places =
        Vec::from_iter(tops.iter().cloned().chain(bundle.extras.asked_for.iter().map(PathBuf::from)));
    for (path, data) in &mut bundle.extras.files {
        let (path, is_inside) = (Path::new(path), |place: &&PathBuf| Path::new(path).starts_with(place));
        let place = places.iter().find(is_inside);
        let root =
            working_dir.as_ref().filter(is_inside).map(|it| &**it).or(place.and_then(|it| it.parent()));
        let Some(file) = root.and_then(|root| counterpart(folder, path, root)) else { continue };
        is_any_found |= file != path;
        if data.is_none() {
            at_home.insert(path.into(), file);
        } else if let new = Some(read(&file)?)
            && *data != new
        {
            *data = new;
            taken.insert(shown(&file));
            // Or a node that has the client's folder would read the old one there.
            bundle.extras.asked_for.extend(place.map(Into::into));
        }
    }
    // A folder above the client's own has its files, but is most likely a mistake.
    if !is_any_found && taken.is_empty() && tops.iter().all(|it| it.parent() != Some(folder)) {
        let names = Vec::from_iter(tops.iter().filter_map(|it| it.file_name()?.to_str()).take(8)).join(", ");
        return Err(format!("{} has none of the task's code, such as {names}", folder.display()));
    }
    Ok(Vec::from_iter(taken))
}

/// The folder may stand for `root`, or for any folder above that. The client's own file comes last.
fn counterpart(folder: &Path, path: &Path, root: &Path) -> Option<PathBuf> {
    let files = root.ancestors().filter_map(|it| Some(folder.join(path.strip_prefix(it).ok()?)));
    files.filter(|it| it.is_file()).max_by_key(|it| it != path)?.canonicalize().ok()
}

fn read(file: &Path) -> Result<Bytes, String> {
    std::fs::read(file).map(Bytes::from).map_err(|why| format!("cannot read {}: {why}", file.display()))
}

/// It keeps the client's path, by which its package and its data files are found.
fn read_module(bundle: &Bundle, folder: &Path, name: &str) -> Result<Option<(PathBuf, Source)>, String> {
    let old = bundle.modules.get(name).filter(|it| it.text.is_some());
    let (parent, last) = name.rsplit_once('.').unwrap_or(("", name));
    let depth = name.split('.').count();
    // Where the client has it, or would have it, each with the folder that holds its top-level package.
    let mut paths = Vec::new();
    if let Some(old) = old {
        let root = old.package().filter(|_| name != MAIN).unwrap_or(old.path()).ancestors().nth(depth);
        paths.extend(root.map(|root| (old.path().to_owned(), root)));
    }
    let homes: Vec<&Path> = match bundle.modules.get(parent) {
        Some(parent) => Vec::from_iter(parent.package()),
        None if parent.is_empty() && name != MAIN => {
            let tops = bundle.modules.iter().filter(|(name, _)| !name.contains('.'));
            tops.filter_map(|(_, it)| it.package().unwrap_or(it.path()).parent()).collect()
        }
        None => Vec::new(),
    };
    for home in homes {
        let files = [home.join(last).join("__init__.py"), home.join(last).with_added_extension("py")];
        paths.extend(files.into_iter().filter_map(|file| Some((file, home.ancestors().nth(depth - 1)?))));
    }
    let found = paths.into_iter().find_map(|(path, root)| Some((counterpart(folder, &path, root)?, path)));
    // A new module of a package that the client never imported.
    let stem = folder.join(name.replace('.', "/"));
    let files = [stem.join("__init__.py"), stem.with_added_extension("py")];
    let new = || files.into_iter().find(|it| name != MAIN && it.is_file()).map(|it| (it.clone(), it));
    let Some((file, path)) = found.or_else(new) else { return Ok(None) };
    let source = Source { path: old.map_or(path.into(), |it| it.path.clone()), text: Some(read(&file)?) };
    Ok(Some((file, source)))
}

fn text<'py>(py: Python<'py>, source: &Source) -> Bound<'py, PyBytes> {
    PyBytes::new(py, source.text.as_deref().unwrap_or_default())
}

/// Workers never run the script's own statements, so a change to those could not take effect.
fn check_script(py: Python<'_>, old: &Source, new: &Source) -> PyResult<()> {
    let ast = py.import("ast")?;
    let functions = PyTuple::new(py, [ast.getattr("FunctionDef")?, ast.getattr("AsyncFunctionDef")?])?;
    let outline = |source: &Source| {
        let tree = ast.call_method1("parse", (text(py, source), &source.path))?;
        for node in ast.call_method1("walk", (&tree,))?.try_iter()? {
            let node = node?;
            if node.is_instance(&functions)? {
                node.setattr("body", PyList::empty(py))?;
            }
        }
        ast.call_method1("dump", (tree,))
    };
    match outline(old)?.eq(outline(new)?)? {
        true => Ok(()),
        false => Err(PyValueError::new_err(format!(
            "{} is the script, whose own statements are not run again: only its functions' bodies can be changed",
            old.path().display()
        ))),
    }
}

/// In a worker whose bundle is mended, or is a probe's. It has the order.
static GIVEN: OnceLock<Bytes> = OnceLock::new();
/// What a probe calls in place of the task's function, and whether it loads that.
static STARTED: OnceLock<(Option<Py<PyAny>>, bool)> = OnceLock::new();

/// Whether the bundle has any of a fix, or is a probe's.
pub(super) fn note_installed(bundle: &Bundle) -> bool {
    let order = bundle.extras.files.get(std::ffi::OsStr::new(ORDER)).cloned().flatten();
    if let Some(order) = order.or(bundle.extras.env_vars.contains_key(OLD_SCRIPT_MARK).then(Bytes::new)) {
        GIVEN.get_or_init(|| order);
    }
    GIVEN.get().is_some() || bundle.extras.env_vars.contains_key(MARK)
}

/// A probe is no session's work, so there is nobody to allow its effects.
pub fn is_probe() -> bool {
    GIVEN.get().is_some() && STARTED.get().is_none_or(|(report, _)| report.is_some())
}

/// Before a task's function is loaded by `load`. A probe gets another function.
#[inline]
pub fn enter<'py>(
    py: Python<'py>,
    load: impl FnOnce() -> PyResult<Option<Bound<'py, PyAny>>>,
) -> PyResult<Option<Bound<'py, PyAny>>> {
    let Some((report, loads)) = GIVEN.get().map(|given| start(py, given)).transpose()? else { return load() };
    let function = if *loads { load()? } else { None };
    Ok(report.as_ref().map(|it| it.bind(py).clone()).or(function))
}

#[cold]
fn start(py: Python<'_>, order: &[u8]) -> PyResult<&'static (Option<Py<PyAny>>, bool)> {
    if let Some(started) = STARTED.get() {
        return Ok(started);
    }
    let worker = py.import("hopstep._mending.worker")?;
    let started = worker.call_method1("start", (PyBytes::new(py, order),))?.extract()?;
    Ok(STARTED.get_or_init(|| started))
}

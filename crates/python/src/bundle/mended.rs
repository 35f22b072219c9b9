//! `--code DIR`: a failure's bundle, with each module that the folder has taken from there.
//!
//! The script's own functions travel as bytecode, so a worker gives each its new body as it is unpickled.

use std::path::Path;

use bytes::Bytes;
use hopstep_protocol::{Blob, BlobId, wire};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyCFunction, PyList, PyTuple};

use super::import_lines::ImportLines;
use super::{Bundle, MAIN, Source, split, with_state};
use crate::imported;

/// Among a mended bundle's variables. Its modules then get only those values that the client changed after importing.
const MODULES_MARK: &str = "HOPSTEP_MENDED";
/// The same, if its script is not the one that its functions were pickled from.
pub(super) const MARK: &str = "HOPSTEP_MENDED_SCRIPT";

pub fn mend(code: &Blob, folder: &Path) -> Result<Blob, String> {
    let (files, state) = split(&code.bytes);
    let too_old = || "the task's code is from too early a release to be replaced".to_owned();
    let mut bundle: Bundle = wire::decode_one(&files).map_err(|_| too_old())?;
    let rest = files.strip_prefix(&wire::encode_one(&bundle)[..]).ok_or_else(too_old)?;
    let folder = folder.canonicalize().map_err(|why| format!("cannot read {}: {why}", folder.display()))?;

    let (mut unvisited, mut found) = (Vec::from_iter(bundle.modules.keys().cloned()), 0);
    while let Some(name) = unvisited.pop() {
        let Some(new) = read(&bundle, &folder, &name)? else { continue };
        found += 1;
        if name == MAIN && new != bundle.modules[MAIN] {
            Python::attach(|py| {
                check_script(py, &bundle.modules[MAIN], &new).map_err(|it| it.value(py).to_string())
            })?;
            bundle.extras.env_vars.insert(MARK.into(), "1".into());
        }
        let imports = ImportLines::of(&name, &new);
        bundle.modules.insert(name, new);
        unvisited.extend(imports.all().filter(|it| !bundle.modules.contains_key(it)).rev());
    }
    if found == 0 {
        let paths = bundle.modules.iter().filter(|(name, _)| !name.contains('.'));
        let names = paths.filter_map(|(_, it)| it.package().unwrap_or(it.path()).file_name()?.to_str());
        let names = Vec::from_iter(names.take(8)).join(", ");
        return Err(format!("{} has none of the task's code, such as {names}", folder.display()));
    }
    bundle.extras.env_vars.insert(MODULES_MARK.into(), "1".into());
    let bytes = [&wire::encode_one(&bundle), rest].concat();
    let files = Blob { id: BlobId::of(&bytes), functions: Vec::new(), bytes: bytes.into() };
    Ok(state.map(|state| with_state(&files, &state)).unwrap_or(files))
}

/// It keeps the client's path, by which its package and its data files are found.
fn read(bundle: &Bundle, folder: &Path, name: &str) -> Result<Option<Source>, String> {
    let (old, stem) = (bundle.modules.get(name), folder.join(name.replace('.', "/")));
    let candidates = match old.and_then(|it| it.path().file_name()).filter(|_| name == MAIN) {
        Some(script) => vec![folder.join(script)],
        None => vec![stem.join("__init__.py"), stem.with_added_extension("py")],
    };
    let Some(file) = candidates.into_iter().find(|it| it.is_file()) else { return Ok(None) };
    let text = std::fs::read(&file).map_err(|why| format!("cannot read {}: {why}", file.display()))?;
    let beside = || {
        let package = bundle.modules.get(name.rsplit_once('.')?.0)?.package()?;
        Some(package.join(file.strip_prefix(stem.parent()?).ok()?).into())
    };
    let path = old.filter(|it| it.text.is_some()).map(|it| it.path.clone()).or_else(beside);
    Ok(Some(Source { path: path.unwrap_or(file.into()), text: Some(Bytes::from(text)) }))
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

/// In a worker whose bundle has the mark.
pub(super) fn renew_functions(py: Python<'_>, script: &Source) -> PyResult<()> {
    let module =
        imported!(py, "builtins", "compile")?.call1((text(py, script), &script.path, "exec"))?.unbind();
    let pickler = py.import("cloudpickle.cloudpickle")?;
    let make = pickler.getattr("_make_function")?.unbind();
    let renewing = PyCFunction::new_closure(py, None, None, move |args, _| {
        let (py, args) = (args.py(), args.to_list());
        args.set_item(0, renewed(module.bind(py), args.get_item(0)?)?)?;
        make.call1(py, args.to_tuple())
    })?;
    // A task may pickle a function too, which names this one.
    let renewing = imported!(py, "functools", "lru_cache")?.call1((0,))?.call1((renewing,))?;
    imported!(py, "functools", "update_wrapper")?.call1((&renewing, pickler.getattr("_make_function")?))?;
    pickler.setattr("_make_function", renewing)
}

fn renewed<'py>(module: &Bound<'py, PyAny>, old: Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
    let is_same =
        |code: &Bound<'py, PyAny>, field| code.getattr(field).and_then(|it| it.eq(old.getattr(field)?));
    let file = |code: &Bound<'py, PyAny>| code.getattr("co_filename")?.extract::<std::path::PathBuf>();
    if !file(module)?.ends_with(file(&old)?) {
        return Ok(old);
    }
    let (mut unvisited, mut named) = (vec![module.clone()], Vec::new());
    while let Some(code) = unvisited.pop() {
        let constants = code.getattr("co_consts")?.cast_into::<PyTuple>()?;
        unvisited.extend(constants.iter().filter(|it| it.get_type().is(module.get_type())));
        if is_same(&code, "co_qualname")? {
            named.push(code);
        }
    }
    if named.len() > 1 {
        named.retain(|code| {
            ["co_code", "co_consts", "co_names"].iter().all(|it| is_same(code, it).unwrap_or(false))
        });
    }
    match named.pop() {
        Some(new) if is_same(&new, "co_freevars")? => Ok(new),
        _ => Err(PyValueError::new_err(format!(
            "the mended script has no one function to take the place of {}",
            old.getattr("co_qualname")?
        ))),
    }
}

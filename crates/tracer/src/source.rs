//! Source text, and where its statements begin and end.

use std::borrow::Cow;
use std::ops::RangeInclusive;
use std::sync::Arc;

pub(crate) use hopstep_discreet::parse;
use hopstep_protocol::debug::Outline;
use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyList};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::frames::Live;
use crate::guard::unseen;
use crate::host::host;
use crate::inspect::known::import;

/// A file is parsed once for each `__spec__`, which a reload replaces.
static PARSED: Mutex<FxHashMap<String, Parsed>> = Mutex::new(FxHashMap::with_hasher(FxBuildHasher));

type Parsed = (Py<PyAny>, Arc<Statements>);

fn spec_of<'py>(py: Python<'py>, globals: Option<&Bound<'py, PyDict>>) -> Bound<'py, PyAny> {
    globals.and_then(|it| it.get_item("__spec__").ok()?).unwrap_or_else(|| py.None().into_bound(py))
}

/// The text that `file` was loaded from. It is empty if there is none.
pub(crate) fn text<'py>(
    py: Python<'py>,
    file: &str,
    globals: Option<&Bound<'py, PyDict>>,
) -> PyResult<String> {
    let _unseen = unseen();
    if let Some(bytes) = host().and_then(|it| it.imported_bytes(file, &spec_of(py, globals))) {
        return import(py, "importlib.util")?.call_method1("decode_source", (bytes,))?.extract();
    }
    let cache = import(py, "linecache")?;
    // A reload may be under way. What was shipped has no time of change, and so stays.
    if spec_of(py, globals).getattr("name").is_ok_and(|name| is_reloading(&name).unwrap_or(false)) {
        cache.call_method1("checkcache", (file,))?;
    }
    let file = unfrozen(file, globals);
    let lines: Vec<String> = cache.call_method1("getlines", (&*file, globals))?.extract()?;
    Ok(lines.concat().trim_start_matches('\u{feff}').to_owned())
}

/// The `f` of the `f.remote(...)` or `f.options(...).remote(...)` that the frame is in, if that is all that it says.
pub(crate) fn callee(frame: &Live<'_>) -> PyResult<Option<String>> {
    let (py, code) = (frame.0.py(), frame.code());
    let span =
        code.0.call_method0("co_positions")?.try_iter()?.nth(frame.offset()? as usize / 2).transpose()?;
    let Some([Some(first), Some(last), Some(start), Some(end)]) =
        span.map(|it| it.extract::<[Option<usize>; 4]>()).transpose()?
    else {
        return Ok(None);
    };
    let source = text(py, &code.file()?, Some(&frame.globals()?))?;
    let read = || {
        let mut lines = Vec::from_iter(source.lines().take(last).skip(first.checked_sub(1)?));
        *lines.last_mut()? = lines.last()?.get(..end)?;
        let call = lines.concat().get(start..)?.to_owned();
        let (name, _) = call.split_once('(').filter(|_| call.matches(".remote").count() == 1)?;
        let name = name.strip_suffix(".remote").or(name.strip_suffix(".options"))?;
        name.chars().all(|it| it.is_alphanumeric() || "_.".contains(it)).then(|| name.to_owned())
    };
    Ok(read())
}

/// The code of a module that is frozen into Python, such as `os.path`, does not name its file.
pub(crate) fn unfrozen<'a>(file: &'a str, globals: Option<&Bound<'_, PyDict>>) -> Cow<'a, str> {
    let globals = globals.filter(|_| file.starts_with("<frozen "));
    let path = globals.and_then(|it| it.get_item("__file__").ok()??.extract().ok());
    path.map_or(Cow::Borrowed(file), Cow::Owned)
}

fn is_reloading(name: &Bound<'_, PyAny>) -> PyResult<bool> {
    import(name.py(), "importlib")?.getattr("_RELOADING")?.contains(name)
}

/// What the engineer calls "the line": simple statements that share lines, or a compound statement's header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Statement {
    pub first: u32,
    pub last: u32,
    /// Its lines run again as the block ends.
    pub is_with: bool,
    /// It is a loop, with its body.
    pub is_loop: bool,
}

impl Statement {
    pub fn lines(self) -> RangeInclusive<u32> {
        self.first..=self.last
    }
}

/// A file's statements, in order.
pub(crate) struct Statements {
    all: Vec<Statement>,
    pub outline: Outline,
}

impl Statements {
    /// Empty if the source is missing or no longer parses.
    pub fn of(file: &str, globals: &Bound<'_, PyDict>) -> PyResult<Arc<Self>> {
        let (py, spec) = (globals.py(), spec_of(globals.py(), Some(globals)));
        if let Some((_, known)) = PARSED.lock().get(file).filter(|(its, _)| its.is(&spec)) {
            return Ok(known.clone());
        }
        let (text, mut found) = (text(py, file, Some(globals))?, Vec::new());
        if let Ok(tree) = parse(py, &text, "exec") {
            collect_blocks(&tree, &mut found)?;
        }
        let statements = Arc::new(Self { all: Self::merged(found), outline: Outline::of(&text) });
        let _earlier = PARSED.lock().insert(file.to_owned(), (spec.unbind(), statements.clone()));
        Ok(statements)
    }

    fn merged(mut statements: Vec<Statement>) -> Vec<Statement> {
        statements.sort_by_key(|statement| statement.first);
        statements.dedup_by(|later, earlier| {
            let overlaps = later.first <= earlier.last;
            if overlaps {
                earlier.last = earlier.last.max(later.last);
                earlier.is_with |= later.is_with;
                earlier.is_loop |= later.is_loop;
            }
            overlaps
        });
        statements
    }

    /// The statement that holds `line`, or else the next one.
    pub fn from(&self, line: u32) -> Option<Statement> {
        self.all.get(self.all.partition_point(|statement| statement.last < line)).copied()
    }

    /// The statement that holds `line`, or else that line alone.
    pub fn around(&self, line: u32) -> Statement {
        let alone = Statement { first: line, last: line, is_with: false, is_loop: false };
        self.from(line).filter(|statement| statement.first <= line).unwrap_or(alone)
    }
}

const BLOCKS: [&str; 5] = ["body", "handlers", "orelse", "finalbody", "cases"];

/// Adds the statements in the blocks of `node`. Returns whether it has any blocks.
fn collect_blocks(node: &Bound<'_, PyAny>, found: &mut Vec<Statement>) -> PyResult<bool> {
    let mut is_compound = false;
    for block in BLOCKS {
        let Some(block) = node.getattr_opt(block)? else { continue };
        is_compound = true;
        for inner in block.cast_into::<PyList>()? {
            let mut lines = extent(&inner)?;
            if collect_blocks(&inner, found)? {
                lines =
                    header(&inner)?.into_iter().chain(lines.map(|(first, _)| (first, first))).reduce(cover);
            }
            let kind = inner.get_type().name()?;
            let is_with = kind.to_str()?.ends_with("With");
            let is_loop = matches!(kind.to_str()?, "For" | "AsyncFor" | "While")
                && extent(&inner.getattr("body")?.get_item(0)?)? == lines;
            found.extend(lines.map(|(first, last)| Statement { first, last, is_with, is_loop }));
        }
    }
    Ok(is_compound)
}

/// The lines of the parts of `node` that are not blocks.
fn header(node: &Bound<'_, PyAny>) -> PyResult<Option<(u32, u32)>> {
    let mut extents = Vec::new();
    let Some(fields) = node.getattr_opt("_fields")? else { return Ok(None) };
    for field in fields.extract::<Vec<String>>()?.iter().filter(|field| !BLOCKS.contains(&field.as_str())) {
        let value = node.getattr(field.as_str())?;
        let parts = value.cast::<PyList>().map_or_else(|_| vec![value.clone()], |list| list.iter().collect());
        for part in parts {
            extents.extend(match extent(&part)? {
                None => header(&part)?,
                lines => lines,
            });
        }
    }
    Ok(extents.into_iter().reduce(cover))
}

fn extent(node: &Bound<'_, PyAny>) -> PyResult<Option<(u32, u32)>> {
    let Some(first) = node.getattr_opt("lineno")? else { return Ok(None) };
    Ok(Some((first.extract()?, node.getattr("end_lineno")?.extract()?)))
}

fn cover(one: (u32, u32), other: (u32, u32)) -> (u32, u32) {
    (one.0.min(other.0), one.1.max(other.1))
}

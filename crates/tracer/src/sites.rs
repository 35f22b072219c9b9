//! Where a session's breakpoints fall in one code object.

use std::collections::BTreeSet;
use std::path::{Component, Path};
use std::sync::Arc;

use hopstep_protocol::debug::{Anchor, Fit, Location, Outline};
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBytes, PyDict};
use rustc_hash::FxHashMap;

use crate::frames::{Code, Origin, Shared, share};
use crate::guard::unseen;
use crate::inspect::known::import;
use crate::names::is_named;
use crate::source::{Statement, Statements, unfrozen};

/// Below this many code objects, all are kept.
const FEWEST_PRUNED: usize = 1024;
/// `CO_OPTIMIZED`.
const IS_FUNCTION: u32 = 1;

/// A place where one breakpoint fires.
pub(crate) struct Site {
    /// An index into the session's breakpoints.
    pub point: usize,
    /// The line whose event it fires on.
    pub line: u32,
    /// The line that the stop shows. A statement's first instruction may be on one of its later lines.
    pub shown: u32,
    pub when: When,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum When {
    Always,
    /// Only at this instruction, as Python visits the line several times for one run of the statement.
    At(i64),
    /// Only on a frame's first line.
    Entering,
    /// As a loop on one line jumps back. Pythons differ in which end of the jump the frame is then at.
    Turning(i64),
}

pub(crate) struct Sites {
    pub all: Vec<Site>,
    /// The breakpoints whose files differ from this code's. Each has how far down its statement is here, if it is.
    pub shifts: Vec<(usize, Option<i32>)>,
    /// A frame whose instruction is past this one is being resumed, not started.
    pub start: i64,
    /// Where an `await` passes on an exception that is thrown into it. Python reports its line again there.
    pub rethrows: Vec<i64>,
    /// Keeps the address that this is filed under from being reused.
    pub code: Shared,
}

impl Sites {
    pub fn find<'a>(
        code: &Code<'_>,
        globals: &Bound<'_, PyDict>,
        locations: impl Iterator<Item = (&'a Location, Option<&'a Anchor>)>,
    ) -> PyResult<Self> {
        let mut sites = Self::none(code);
        if code.origin()? == Origin::Machinery {
            return Ok(sites);
        }
        let file = code.file()?;
        let path = unfrozen(&file, Some(globals));
        let mut lines = Vec::new();
        for (point, (location, anchor)) in locations.enumerate() {
            let (wanted, asked) = match location {
                Location::Line { file, line } => (file, *line),
                Location::Function(name) => {
                    lines.extend(is_named(code, globals, name).unwrap_or(false).then_some((point, None)));
                    continue;
                }
            };
            let likeness = match wanted == &file {
                true => Likeness::File,
                false => likeness(&path, globals, wanted),
            };
            let fit = match (anchor, likeness) {
                (None, Likeness::File) => Fit::Same,
                (None, _) | (_, Likeness::None) => continue,
                (Some(anchor), _) => match &Statements::of(&file, globals)?.outline {
                    outline if outline.is_empty() && likeness == Likeness::File => Fit::Same,
                    outline => match outline.find(anchor) {
                        Fit::Changed | Fit::Absent if is_later_edit(outline, anchor) => Fit::Same,
                        Fit::Moved { .. }
                            if likeness != Likeness::File && outline.is_nearer_a_namesake(anchor) =>
                        {
                            Fit::Changed
                        }
                        fit => fit,
                    },
                },
            };
            let is_module =
                matches!(likeness, Likeness::Module(shared) if anchor.is_some_and(|it| shared >= it.depth));
            match (fit, likeness == Likeness::File, is_module) {
                (Fit::Same, ..) => lines.push((point, Some(asked))),
                (_, false, false) | (Fit::Absent | Fit::Namesake, false, _) => {}
                (Fit::Moved { line, shift }, ..) => {
                    lines.push((point, Some(line)));
                    sites.shifts.push((point, Some(shift)));
                }
                (Fit::Changed | Fit::Absent | Fit::Namesake, ..) => sites.shifts.push((point, None)),
            }
        }
        if lines.is_empty() {
            return Ok(sites);
        }
        let layout = Layout::of(code)?;
        (sites.start, sites.rethrows) = (layout.start, layout.rethrows.clone());
        for (point, line) in lines {
            match line {
                None => sites.all.extend(layout.entry(point)),
                Some(line) => {
                    let statements = Statements::of(&file, globals)?;
                    sites.all.extend(layout.place(code, point, line, &statements)?);
                }
            }
        }
        Ok(sites)
    }

    pub fn none(code: &Code<'_>) -> Self {
        Self { all: Vec::new(), shifts: Vec::new(), start: 0, rethrows: Vec::new(), code: share(&code.0) }
    }

    pub fn has_line(&self, line: u32) -> bool {
        self.all.iter().any(|site| site.line == line)
    }

    pub fn has_turn(&self) -> bool {
        self.all.iter().any(|site| matches!(site.when, When::Turning(_)))
    }

    pub fn has_entry(&self) -> bool {
        self.all.iter().any(|site| site.when == When::Entering)
    }
}

/// Each `eval` of a string makes new code. Dropping that can run user code, so the caller discards it.
pub(crate) fn take_dead_code(
    _py: Python<'_>,
    sites: &mut FxHashMap<usize, Arc<Sites>>,
    prune_at: &mut usize,
) -> Vec<Arc<Sites>> {
    if sites.len() < *prune_at {
        return Vec::new();
    }
    // SAFETY: the code is held, and so is Python's lock.
    let is_dead = |it: &Sites| it.all.is_empty() && unsafe { pyo3::ffi::Py_REFCNT(it.code.as_ptr()) } == 1;
    let dead = sites.extract_if(|_, it| is_dead(it)).map(|(_, it)| it).collect();
    *prune_at = FEWEST_PRUNED.max(2 * sites.len());
    dead
}

/// The line of a function's first statement.
pub(crate) fn first_line(code: &Code<'_>) -> PyResult<u32> {
    Ok(Layout::of(code)?.lines().next().unwrap_or(0))
}

/// Whether the engineer's own file has been edited to this text since, as for a reload. The line's number then counts.
fn is_later_edit(loaded: &Outline, anchor: &Anchor) -> bool {
    anchor.read.as_ref().is_some_and(|(path, then)| {
        std::fs::metadata(path).is_ok_and(|it| it.is_file() && it.modified().is_ok_and(|at| at >= *then))
            && std::fs::read_to_string(path).is_ok_and(|text| loaded.is_of(&text))
    })
}

/// How the path of some code compares with a breakpoint's.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Likeness {
    /// One is the other, or its last components. In `checkout/./file`, the checkout may be anywhere on this machine.
    File,
    /// Only this many last components are shared, which cover the module's name. So it is with `src/`, once installed.
    Module(u32),
    None,
}

/// Code may have been loaded by a relative path too.
fn likeness(loaded: &str, globals: &Bound<'_, PyDict>, wanted: &str) -> Likeness {
    let parts = |path| {
        let parts = Path::new(path).components();
        parts.rev().take_while(|part| *part != Component::ParentDir).filter(|part| *part != Component::CurDir)
    };
    let shared = parts(loaded).zip(parts(wanted)).take_while(|(one, other)| one == other).count();
    if shared == 0 {
        return Likeness::None;
    }
    let module = globals.get_item("__name__").ok().flatten().and_then(|name| name.extract::<String>().ok());
    let depth =
        module.map_or(1, |name| name.split('.').count()) + usize::from(loaded.ends_with("/__init__.py"));
    let needed = match wanted.split_once("/./") {
        Some((_, file)) => parts(file).count().max(depth),
        None => parts(wanted).count(),
    };
    let real = |path| Path::new(path).canonicalize().ok().filter(|_| Path::new(path).is_absolute());
    if shared >= needed.min(parts(loaded).count()) || real(loaded).is_some_and(|it| Some(it) == real(wanted))
    {
        Likeness::File
    } else if shared >= depth {
        Likeness::Module(shared as u32)
    } else {
        Likeness::None
    }
}

/// A code object's instructions, from its first statement on.
struct Layout {
    start: i64,
    rethrows: Vec<i64>,
    stretches: Vec<Stretch>,
}

/// The lines and columns that an instruction comes from.
type Span = [Option<u32>; 4];

/// Instructions in a row that share a line.
struct Stretch {
    offset: i64,
    line: u32,
    /// Of the first.
    span: Span,
    /// It begins the code that an exception runs.
    is_handler: bool,
    /// It enters a context manager.
    enters: bool,
}

impl Layout {
    fn of(code: &Code<'_>) -> PyResult<Self> {
        static NAMES: PyOnceLock<Vec<String>> = PyOnceLock::new();
        let py = code.0.py();
        let names = NAMES.get_or_try_init(py, || import(py, "opcode")?.getattr("opname")?.extract())?;
        let bytecode = code.0.getattr("co_code")?.cast_into::<PyBytes>()?;
        let operations: Vec<&str> =
            bytecode.as_bytes().iter().step_by(2).map(|op| &*names[*op as usize]).collect();
        let start = operations.iter().position(|op| *op == "RESUME").unwrap_or(0);
        let mut stretches: Vec<Stretch> = Vec::new();
        let spans = code.0.call_method0("co_positions")?.try_iter()?.take(operations.len());
        // From Python 3.15 `RESUME` has a cache entry, which is on the `def` line too.
        for (index, span) in
            spans.enumerate().skip(start + 1).skip_while(|(at, _)| operations[*at] == "CACHE")
        {
            let span @ [Some(line), ..]: Span = span?.extract()? else { continue };
            let is_handler = operations[index - 1] == "PUSH_EXC_INFO";
            let enters = matches!(operations[index], "BEFORE_WITH" | "BEFORE_ASYNC_WITH" | "LOAD_SPECIAL");
            match stretches.last_mut().filter(|last| last.line == line && !is_handler) {
                Some(last) => last.enters |= enters,
                None => stretches.push(Stretch { offset: index as i64 * 2, line, span, is_handler, enters }),
            }
        }
        let rethrows = operations.iter().zip((0..).step_by(2)).filter(|(name, _)| **name == "CLEANUP_THROW");
        Ok(Self {
            start: start as i64 * 2,
            rethrows: rethrows.map(|(_, offset)| offset).collect(),
            stretches,
        })
    }

    fn entry(&self, point: usize) -> Option<Site> {
        self.stretches.first().map(|&Stretch { line, .. }| Site {
            point,
            line,
            shown: line,
            when: When::Entering,
        })
    }

    fn lines(&self) -> impl Iterator<Item = u32> {
        self.stretches.iter().map(|stretch| stretch.line)
    }

    /// The sites of a breakpoint on line `asked` of this code's file.
    fn place(
        &self,
        code: &Code<'_>,
        point: usize,
        asked: u32,
        statements: &Statements,
    ) -> PyResult<Vec<Site>> {
        let line = statements.from(asked).map_or(asked, |statement| asked.max(statement.first));
        let statement = statements.around(line);
        let begins = code.number("co_firstlineno")?;
        let name = code.name()?;
        // A class's body begins on the line of the `class` statement, which the code around it runs.
        if name != "<module>"
            && code.number("co_flags")? & IS_FUNCTION == 0
            && statement.lines().contains(&begins)
        {
            return Ok(Vec::new());
        }
        if self.lines().any(|own| statement.lines().contains(&own)) {
            // The function around a comprehension stops before the statement.
            let is_repeat = code.is_comprehension()? && line == statement.first;
            // A line that only a generator expression or a lambda has stops there, among its variables.
            let is_own = line == statement.first || self.lines().any(|own| own == line);
            if is_repeat || !is_own && is_in_fragment(code, line)? {
                return Ok(Vec::new());
            }
            let is_fragment = name.starts_with('<') && name != "<module>";
            let mut sites = self.within(point, line, statement, is_fragment);
            if statement.is_loop && statement.first == statement.last && !is_fragment {
                let site = |offset| Site { point, line, shown: line, when: When::Turning(offset) };
                sites.extend(self.turns(code, line)?.into_iter().map(site));
            }
            return Ok(sites);
        }
        // A line with no instructions here: a `def`, a docstring or `global`, or else a line of other code.
        let Some(next) = self.lines().filter(|own| *own > line).min() else { return Ok(Vec::new()) };
        let mut is_ours = name == "<module>" || begins <= statement.last;
        for inner in code.nested()? {
            is_ours &= !(inner.number("co_firstlineno")?..=last_line(&inner)?).contains(&line);
        }
        Ok(match self.entry(point) {
            _ if !is_ours => Vec::new(),
            Some(entry) if self.lines().all(|own| own >= next) => vec![entry],
            _ => self.within(point, statements.around(next).first, statements.around(next), false),
        })
    }

    /// Both ends of each jump that takes the loop on `line` round. Its comprehensions and `await`s jump back too.
    fn turns(&self, code: &Code<'_>, line: u32) -> PyResult<BTreeSet<i64>> {
        let _unseen = unseen();
        let stretch = |offset| self.stretches.partition_point(|stretch| stretch.offset <= offset);
        let is_on_line = |offset| self.stretches[..stretch(offset)].last().is_some_and(|it| it.line == line);
        let (mut jumps, mut before) = (Vec::<(i64, i64)>::new(), String::new());
        for instruction in
            import(code.0.py(), "dis")?.call_method1("get_instructions", (&code.0,))?.try_iter()?
        {
            let instruction = instruction?;
            let name: String = instruction.getattr("opname")?.extract()?;
            if name.contains("JUMP_BACKWARD") && !name.ends_with("NO_INTERRUPT") && before != "CLEANUP_THROW"
            {
                jumps.push((
                    instruction.getattr("argval")?.extract()?,
                    instruction.getattr("offset")?.extract()?,
                ));
            }
            if name != "EXTENDED_ARG" {
                before = name;
            }
        }
        jumps.retain(|&(to, from)| is_on_line(to) && is_on_line(from));
        // The loop's own is the last in each copy of the line.
        let copies = jumps.chunk_by(|one, next| stretch(one.1) == stretch(next.1));
        let own = copies.flat_map(|copy| copy.iter().filter(|jump| jump.0 == copy[copy.len() - 1].0));
        Ok(own.flat_map(|&(to, from)| [to, from]).collect())
    }

    /// One site for each copy of the statement in the bytecode, before any of `line` has run.
    /// A fragment is a lambda or comprehension, which holds only a part of the statement.
    fn within(&self, point: usize, line: u32, statement: Statement, is_fragment: bool) -> Vec<Site> {
        if statement.first == statement.last && !statement.is_with {
            return vec![Site { point, line, shown: line, when: When::Always }];
        }
        let is_inside = |stretch: &Stretch| statement.lines().contains(&stretch.line);
        // A `finally` block's copy for exceptions can come right after another.
        let begins = self.stretches.iter().find(|stretch| is_inside(stretch)).map(|stretch| stretch.span);
        let copies = self.stretches.split(|stretch| !is_inside(stretch));
        let copies =
            copies.flat_map(|run| run.chunk_by(|_, next| !(next.is_handler && Some(next.span) == begins)));
        let site = |copy: &[Stretch]| {
            let exact = copy.iter().find(|stretch| stretch.line == line && line != statement.first);
            let first = exact.or(copy.first().filter(|_| !is_fragment || line == statement.first))?;
            let shown = if exact.is_some() { line } else { statement.first };
            Some(Site { point, line: first.line, shown, when: When::At(first.offset) })
        };
        // A `with` is on its lines again as its block ends.
        let is_start =
            |copy: &&[Stretch]| !statement.is_with || is_fragment || copy.iter().any(|it| it.enters);
        copies.filter(is_start).filter_map(site).collect()
    }
}

fn last_line(code: &Code<'_>) -> PyResult<u32> {
    let own = Layout::of(code)?.lines().max().unwrap_or(0);
    code.nested()?.iter().try_fold(own, |last, inner| Ok(last.max(last_line(inner)?)))
}

fn is_in_fragment(code: &Code<'_>, line: u32) -> PyResult<bool> {
    for inner in code.nested()? {
        if inner.name()?.starts_with('<')
            && (Layout::of(&inner)?.lines().any(|own| own == line) || is_in_fragment(&inner, line)?)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

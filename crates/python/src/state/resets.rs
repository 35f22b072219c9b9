//! Sees the client run a line that drops what only its tasks have loaded, as `_table = None` does where it is `None`.
//!
//! No value changes and nothing is called, so the interpreter itself is asked. See journal/1885-an-old-table.md.

use std::sync::LazyLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use rustc_hash::{FxHashMap, FxHashSet};

use super::churn::{self, Cause};
use crate::imported;

/// That of `sys.monitoring` which is meant for optimisers. Debuggers, coverage and profilers have the others.
const TOOL: u8 = 5;

/// By the address of the code. No Python runs under this lock.
static WATCHED: LazyLock<Mutex<FxHashMap<usize, Watched>>> = LazyLock::new(Mutex::default);
/// The address of code that has run such a line since the last launch, or 0.
static HAS_RUN: AtomicUsize = AtomicUsize::new(0);

pub struct Line {
    pub code: Py<PyAny>,
    /// Those of its own instruction, and then of its neighbours in the same branch.
    pub offsets: Vec<usize>,
    /// Each new call of its function runs it.
    pub is_certain: bool,
}

struct Watched {
    code: Py<PyAny>,
    offsets: FxHashSet<usize>,
    /// On 3.11: words in the code object that change as it runs, by their distance from its start.
    marks: FxHashMap<usize, u16>,
}

pub fn watch(py: Python<'_>, line: Line) -> PyResult<()> {
    let code = line.code.bind(py);
    let new = || Watched { code: code.clone().unbind(), offsets: <_>::default(), marks: <_>::default() };
    if !WATCHED.lock().entry(code.as_ptr().addr()).or_insert_with(new).offsets.insert(line.offsets[0]) {
        return Ok(());
    }
    if py.version_info() < (3, 12) { mark(code, &line) } else { monitor(code) }
}

/// At each launch: whether one has run since the last.
pub fn take(py: Python<'_>) -> bool {
    let mut has_run = HAS_RUN.swap(0, Relaxed);
    for (address, watched) in WATCHED.lock().iter() {
        // SAFETY: the entry keeps the code alive, and Python's lock is held.
        if unsafe { put_marks(*address, &watched.marks) } {
            has_run = *address;
        }
    }
    if has_run != 0 {
        churn::blame(|| {
            let code = WATCHED.lock().get(&has_run)?.code.clone_ref(py);
            Some(Cause::Reset(code.getattr(py, "co_qualname").ok()?.extract(py).ok()?))
        });
    }
    has_run != 0
}

fn monitor(code: &Bound<'_, PyAny>) -> PyResult<()> {
    static HAS_TOOL: PyOnceLock<bool> = PyOnceLock::new();
    let py = code.py();
    let monitoring = imported!(py, "sys", "monitoring")?;
    let event = monitoring.getattr("events")?.getattr("INSTRUCTION")?;
    if *HAS_TOOL.get_or_init(py, || monitoring.call_method1("use_tool_id", (TOOL, "hopstep state")).is_ok()) {
        monitoring
            .call_method1("register_callback", (TOOL, &event, wrap_pyfunction!(on_instruction, py)?))?;
        // Only a change of events wakes the instructions that have switched themselves off.
        monitoring.call_method1("set_local_events", (TOOL, code, 0))?;
        monitoring.call_method1("set_local_events", (TOOL, code, event))?;
    }
    Ok(())
}

#[pyfunction]
fn on_instruction<'py>(code: &Bound<'py, PyAny>, offset: usize) -> PyResult<Option<Bound<'py, PyAny>>> {
    if WATCHED.lock().get(&code.as_ptr().addr()).is_some_and(|it| it.offsets.contains(&offset)) {
        HAS_RUN.store(code.as_ptr().addr(), Relaxed);
        return Ok(None);
    }
    imported!(code.py(), "sys", "monitoring")?.getattr("DISABLE").map(Some)
}

/// Where 3.11 keeps `co_warmup`. Each call adds one, unless it is 0. As it comes to 0, the code is specialised.
const WARMUP: usize = size_of::<pyo3::ffi::PyVarObject>() + 3 * size_of::<usize>() + size_of::<i32>();
/// An adaptive instruction counts down from this each time that it runs, and does only what the plain one does.
const LONGEST_COUNTDOWN: u16 = 0xfff0;
const COUNTING: [&str; 5] = ["LOAD_ATTR", "LOAD_GLOBAL", "LOAD_METHOD", "STORE_ATTR", "STORE_SUBSCR"];

/// Python 3.11 has no monitoring, and a trace function would slow all of the client. So its own counters serve.
fn mark(code: &Bound<'_, PyAny>, line: &Line) -> PyResult<()> {
    let (py, address) = (code.py(), code.as_ptr().expose_provenance());
    let plain: Vec<u8> = code.getattr("co_code")?.extract()?;
    let start: usize = code.get_type().getattr("__basicsize__")?.extract()?;
    let mut counter = None;
    for offset in line.offsets.iter().rev() {
        let name: String = imported!(py, "dis", "opname")?.get_item(plain[*offset])?.extract()?;
        if COUNTING.contains(&&*name) {
            let opcode = imported!(py, "dis", "_all_opmap")?.get_item(name + "_ADAPTIVE")?.extract()?;
            counter = Some((*offset, opcode));
        }
    }
    let [extended, quick]: [u8; 2] = [
        imported!(py, "dis", "EXTENDED_ARG")?.extract()?,
        imported!(py, "dis", "_all_opmap")?.get_item("EXTENDED_ARG_QUICK")?.extract()?,
    ];
    let word = |offset: usize, opcode| (start + offset, u16::from_ne_bytes([opcode, plain[offset + 1]]));
    let mut all = WATCHED.lock();
    // A count of its calls covers every line.
    let Some(Watched { marks, .. }) = all.get_mut(&address).filter(|it| it.marks.get(&WARMUP) <= Some(&0))
    else {
        return Ok(());
    };
    if let Some((offset, opcode)) = counter {
        // Specialising it later would take the countdown for an instruction.
        marks.extend([(WARMUP, 0), word(offset, opcode), (start + offset + 2, LONGEST_COUNTDOWN)]);
        // The plain prefix runs the plain instruction.
        marks.extend(offset.checked_sub(2).filter(|it| plain[*it] == extended).map(|it| word(it, quick)));
    } else if line.is_certain {
        // Specialised code counts no calls, and must never be specialised twice, so all is kept plain.
        *marks = (0..plain.len()).step_by(2).map(|it| word(it, plain[it])).collect();
        marks.insert(WARMUP, i16::MIN as u16);
    }
    // SAFETY: as in `take`.
    unsafe { put_marks(address, marks) };
    Ok(())
}

/// Says whether any had changed.
unsafe fn put_marks(code: usize, marks: &FxHashMap<usize, u16>) -> bool {
    // SAFETY: each lies in that code object.
    let put = |(at, word): (&usize, &u16)| unsafe {
        std::ptr::with_exposed_provenance_mut::<u16>(code + at).replace(*word) != *word
    };
    marks.iter().map(put).fold(false, |any, it| any | it)
}

//! A function's code as steps, which are the same on every version of Python.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::{Deref, Range};
use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::types::{PyInt, PyString};
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::bytecode;
use crate::state::shape::is_constant;

const MOST_REMEMBERED: usize = 1 << 15;
const LONGEST_WORD: usize = 64;
const ADDING: &str = "add append appendleft extend extendleft insert put put_nowait sort reverse rotate subtract \
    move_to_end intersection_update symmetric_difference_update";
const REMOVING: &str = "clear discard pop popitem popleft remove difference_update";
const ASSIGNING: &str = "update setdefault __setitem__";

static NAMES: LazyLock<Mutex<FxHashMap<&'static str, Name>>> = LazyLock::new(Mutex::default);
/// By the address of the code, which each entry keeps alive.
static READ: LazyLock<Mutex<FxHashMap<CodeId, Arc<Code>>>> = LazyLock::new(Mutex::default);

pub type CodeId = usize;
/// The steps that may have made a value. There are several where branches meet.
pub type Made = SmallVec<[usize; 2]>;

/// An identifier. There is one of each in a process.
#[derive(Clone, Copy)]
pub struct Name(&'static (String, Py<PyString>));

impl Name {
    pub fn new(py: Python<'_>, text: &str) -> Self {
        if let Some(known) = NAMES.lock().get(text) {
            return *known;
        }
        let name = Self(Box::leak(Box::new((text.to_owned(), PyString::intern(py, text).unbind()))));
        *NAMES.lock().entry(&name.0.0).or_insert(name)
    }

    pub fn of(object: &Bound<'_, PyAny>) -> Option<Self> {
        let text = object.cast_exact::<PyString>().ok()?.to_str().ok()?;
        Some(Self::new(object.py(), text))
    }

    pub fn object<'py>(self, py: Python<'py>) -> &'py Bound<'py, PyString> {
        self.0.1.bind(py)
    }
}

/// A `Name` for a literal, which is looked up once.
macro_rules! name {
    ($py:expr, $text:literal) => {{
        static NAME: pyo3::sync::PyOnceLock<$crate::state::rule::steps::Name> = pyo3::sync::PyOnceLock::new();
        *NAME.get_or_init($py, || $crate::state::rule::steps::Name::new($py, $text))
    }};
}
pub(super) use name;

impl Deref for Name {
    type Target = str;

    fn deref(&self) -> &str {
        &self.0.0
    }
}

impl PartialEq for Name {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(self.0, other.0)
    }
}

impl Eq for Name {}

impl Hash for Name {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        std::ptr::hash(self.0, hasher);
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(self)
    }
}

/// The key of an item.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Slot {
    /// It is not a constant.
    Any,
    Index(usize),
    Word(Name),
    Hashed(isize),
}

impl Slot {
    pub fn of(key: &Bound<'_, PyAny>) -> Self {
        if key.is_exact_instance_of::<PyInt>() {
            return key.extract().map_or(Self::Any, Self::Index);
        }
        let is_word = key.is_exact_instance_of::<PyString>() && key.len().is_ok_and(|it| it <= LONGEST_WORD);
        match is_word.then(|| Name::of(key)).flatten() {
            Some(word) => Self::Word(word),
            None if is_constant(key) => key.hash().map_or(Self::Any, Self::Hashed),
            None => Self::Any,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum How {
    Assigns,
    Adds,
    Removes,
    Caches,
    /// A library is given it, and may change it.
    Uses,
}

/// What a built-in container's method of this name does to it.
pub fn mutation(method: &str) -> Option<How> {
    let all = [(ADDING, How::Adds), (REMOVING, How::Removes), (ASSIGNING, How::Assigns)];
    all.into_iter().find(|(names, _)| is_one_of(method, names)).map(|(_, how)| how)
}

pub fn is_one_of(word: &str, words: &str) -> bool {
    words.split(' ').any(|it| it == word)
}

#[derive(Debug)]
pub enum Verb {
    Local,
    Constant(Py<PyAny>),
    Function(Py<PyAny>),
    Parameter(usize),
    Global(Name),
    Cell(Name),
    Attribute(Name),
    Item,
    Each,
    SetGlobal(Name),
    SetCell(Name),
    SetAttribute(Name),
    SetItem,
    InPlace,
    Container(Vec<Slot>),
    Merge {
        is_list: bool,
    },
    /// With the names of its last arguments.
    Call(Vec<Name>),
    Spread,
    Import {
        module: Name,
        level: usize,
        names: Vec<Name>,
    },
    Computed,
    Contains,
    Return {
        is_yield: bool,
    },
}

pub struct Step {
    pub verb: Verb,
    /// A store's are its value, and then any holder and key. A deletion's value is empty.
    pub inputs: Vec<Made>,
    pub offset: usize,
    /// Only an error can keep a call from coming to it.
    pub is_certain: bool,
    /// Only an error leads to it, and not one that says that something is missing.
    pub is_recovery: bool,
    /// The offsets of the innermost branch that it is in, or else of the whole function.
    pub block: Range<usize>,
    /// It is loaded only to be added to, or stored in.
    pub is_target: bool,
    pub is_discarded: bool,
}

impl Step {
    pub fn text<'a>(&'a self, py: Python<'a>) -> Option<&'a str> {
        let Verb::Constant(constant) = &self.verb else { return None };
        constant.bind(py).cast_exact::<PyString>().ok()?.to_str().ok()
    }
}

pub struct Code {
    pub object: Py<PyAny>,
    pub steps: Vec<Step>,
    pub path: String,
    /// The positional ones, the keyword-only ones, and then any starred ones.
    pub parameters: Vec<Name>,
    pub positional: usize,
    pub has_rest: bool,
    pub has_keywords: bool,
    /// It is not a module's or a class's body.
    pub is_function: bool,
    pub free: Vec<Name>,
    pub has_handlers: bool,
    pub length: usize,
}

impl Code {
    pub fn of(object: &Bound<'_, PyAny>) -> PyResult<Arc<Self>> {
        if let Some(known) = READ.lock().get(&object.as_ptr().addr()) {
            return Ok(known.clone());
        }
        let code = Arc::new(bytecode::read(object)?);
        // They are dropped outside the lock.
        let _forgotten = {
            let mut read = READ.lock();
            let forgotten = (read.len() >= MOST_REMEMBERED).then(|| std::mem::take(&mut *read));
            (forgotten, read.insert(code.id(), code.clone()))
        };
        Ok(code)
    }

    pub fn id(&self) -> CodeId {
        self.object.as_ptr().addr()
    }

    pub fn input(&self, step: &Step, index: usize) -> impl Iterator<Item = &Step> {
        step.inputs.get(index).into_iter().flatten().map(|it| &self.steps[*it])
    }

    pub fn calls(&self, name: &str, most_arguments: usize) -> bool {
        let calls = self
            .steps
            .iter()
            .filter(|it| matches!(it.verb, Verb::Call(_)) && it.inputs.len() - 1 <= most_arguments);
        let mut callees = calls.flat_map(|it| self.input(it, 0));
        callees.any(|it| matches!(&it.verb, Verb::Global(it) | Verb::Attribute(it) if &**it == name))
    }

    /// Whether that step depends on a branch, and the code has first read by name something that it sets.
    pub fn tests_before(&self, index: usize) -> bool {
        let sets = |name| {
            self.steps.iter().any(|it| matches!(it.verb, Verb::SetGlobal(it) | Verb::SetCell(it) | Verb::SetAttribute(it) if it == name))
        };
        let tests = |it: &Step| matches!(it.verb, Verb::Global(name) | Verb::Cell(name) | Verb::Attribute(name) if !it.is_target && sets(name));
        let asks = |it: &Step| matches!(it.verb, Verb::Global(name) if is_one_of(&name, "hasattr getattr"));
        self.is_function
            && !self.steps[index].is_certain
            && self.steps[..index].iter().any(|it| tests(it) || asks(it))
            || self.input(&self.steps[index], 0).any(tests)
    }

    /// The steps from which that input of that step is computed.
    pub fn behind(&self, step: usize, input: usize) -> Vec<&Step> {
        let (mut found, mut seen): (Vec<_>, _) =
            (self.input(&self.steps[step], input).collect(), FxHashSet::default());
        for at in 0.. {
            let Some(step) = found.get(at) else { break };
            found.extend(
                step.inputs.iter().flatten().filter(|it| seen.insert(**it)).map(|it| &self.steps[*it]),
            );
        }
        found
    }

    /// Equal for two values that are written alike.
    pub fn formula(&self, py: Python<'_>, made: &Made, depth: usize) -> String {
        let of_step = |step: &Step| match &step.verb {
            Verb::Constant(constant) => format!("{:?} ", constant.bind(py)),
            verb => {
                let inputs =
                    step.inputs.iter().filter(|_| depth > 0).map(|it| self.formula(py, it, depth - 1));
                format!("{verb:?}({})", inputs.collect::<String>())
            }
        };
        made.iter().map(|it| of_step(&self.steps[*it])).collect()
    }

    /// The last names of what it lists, or looks into by a computed name: `cfg`, for `vars(app.cfg)`.
    pub fn opened(&self, py: Python<'_>) -> Vec<String> {
        let mut found = Vec::new();
        for step in &self.steps {
            let opens = |callee: &Step| match &callee.verb {
                Verb::Global(it) if is_one_of(it, "getattr hasattr") => {
                    self.input(step, 2).any(|name| name.text(py).is_none())
                }
                Verb::Global(it) | Verb::Attribute(it) => is_one_of(it, "vars dir getmembers"),
                _ => false,
            };
            let mut behind: Vec<_> = match &step.verb {
                Verb::Attribute(name) if &**name == "__dict__" => self.input(step, 0).collect(),
                Verb::Call(_) if self.input(step, 0).any(opens) => self.input(step, 1).collect(),
                _ => continue,
            };
            let mut seen = FxHashSet::default();
            while let Some(step) = behind.pop() {
                let name = match &step.verb {
                    Verb::Global(it) | Verb::Attribute(it) | Verb::Import { module: it, .. } => Some(&**it),
                    Verb::Local | Verb::Call(_) | Verb::Each | Verb::Container(_) => {
                        let inputs = step.inputs.iter().flatten().filter(|it| seen.insert(**it));
                        behind.extend(inputs.map(|it| &self.steps[*it]));
                        None
                    }
                    _ => step.text(py),
                };
                found.extend(name.and_then(|it| it.rsplit('.').next()).map(str::to_owned));
            }
        }
        found
    }
}

//! Tells the user which state costs new processes again and again. It decides nothing.

use std::collections::VecDeque;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use hopstep_protocol::BlobId;
use parking_lot::Mutex;
use pyo3::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use super::origins;
use super::part::{Kind, Part, dict_of};

/// Causes are looked for once so many new states have come within `LATELY`.
const MANY: usize = 15;
const LATELY: Duration = Duration::from_secs(60);
/// A cause is named once it has made so many more.
const TIMES: u32 = 5;

/// No Python runs under this lock.
static CHURN: LazyLock<Mutex<Churn>> = LazyLock::new(Mutex::default);

#[derive(Default)]
struct Churn {
    /// The latest, oldest first.
    states: VecDeque<(BlobId, Instant)>,
    /// What has happened since the last of them.
    cause: Option<Cause>,
    counts: FxHashMap<Cause, u32>,
    told: FxHashSet<Cause>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Cause {
    /// With its label, as `per_worker` takes it.
    Place(String),
    /// The name of a function that drops what workers have loaded.
    Reset(String),
    Setting,
    Unnamed,
}

impl Churn {
    fn is_frequent(&self) -> bool {
        self.states.len() == MANY && self.states[0].1.elapsed() < LATELY
    }
}

impl Cause {
    /// `name` is that of an attribute, or of a global.
    pub fn in_object(py: Python<'_>, address: usize, name: Option<String>) -> Self {
        let label = origins::label_at(address).or_else(|| {
            origins::modules(py).into_iter().find_map(|(home, module)| {
                let globals = module.dict();
                let is_it = |it: &Bound<'_, PyAny>| it.as_ptr().addr() == address;
                if is_it(&globals) {
                    return Some(home);
                }
                let holds_it = |it: &Bound<'_, PyAny>| is_it(it) || dict_of(it).is_some_and(|it| is_it(&it));
                globals.copy().ok()?.iter().find(|(_, it)| holds_it(it)).map(|it| format!("{home}.{}", it.0))
            })
        });
        label.map_or(Self::Unnamed, |it| {
            Self::Place([it].into_iter().chain(name).collect::<Vec<_>>().join("."))
        })
    }

    /// For a part of the object at this address that is no longer current.
    pub fn in_part(py: Python<'_>, address: usize, part: &Part) -> Self {
        let has_names = matches!(part.kind, Kind::Globals | Kind::Vars { .. });
        Self::in_object(py, address, part.changed_name(py).filter(|_| has_names))
    }

    fn message(&self) -> String {
        let (what, remedy) = match self {
            Self::Place(label) => (
                format!("the client keeps changing {label}"),
                format!(", or call hopstep.per_worker(\"{label}\") if each worker may keep its own"),
            ),
            Self::Reset(function) => {
                (format!("the client's {function} keeps dropping what workers have loaded"), String::new())
            }
            Self::Setting => (
                "the client keeps changing an environment variable, a library's setting or the working folder".into(),
                String::new(),
            ),
            Self::Unnamed => (
                "the client keeps changing an object that tasks can reach, which hopstep.explain(function) lists".into(),
                String::new(),
            ),
        };
        format!(
            "hopstep: launch after launch needs new worker processes, because {what}. \
             Pass what changes as an argument{remedy}."
        )
    }
}

/// For something that calls for a new state. The first such counts.
pub fn blame(cause: impl FnOnce() -> Option<Cause>) {
    let is_wanted = |churn: &Churn| churn.cause.is_none() && churn.is_frequent();
    if is_wanted(&CHURN.lock()) {
        let cause = cause();
        CHURN.lock().cause = cause;
    }
}

/// For a state that has just been packed. One that came out as an earlier one did has its workers.
pub fn note_state(id: BlobId) {
    let mut churn = CHURN.lock();
    let cause = churn.cause.take();
    if churn.states.iter().any(|(earlier, _)| *earlier == id) {
        return;
    }
    if !churn.is_frequent() {
        churn.counts.clear();
    }
    if churn.states.len() == MANY {
        churn.states.pop_front();
    }
    churn.states.push_back((id, Instant::now()));
    let Some(cause) = cause else { return };
    let count = churn.counts.entry(cause.clone()).or_default();
    *count = count.saturating_add(1);
    if *count == TIMES && churn.told.insert(cause.clone()) {
        drop(churn);
        eprintln!("{}", cause.message());
    }
}

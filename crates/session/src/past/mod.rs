//! Tasks that have ended: listing their tapes, and running one again under the debugger (journal/1161).

mod connection;
mod copier;
mod player;
mod tree;

use std::fmt;

use std::time::Duration;

pub use copier::{Copy, Order};
pub(crate) use copier::{end_run, run_copy};
use hopstep_protocol::ObjectId;
use hopstep_protocol::debug::Frame;
use hopstep_protocol::tapes::Row;
use parking_lot::{Condvar, Mutex};
pub(crate) use player::{Player, revisit};
pub use tree::{Tree, kept_tasks};

use crate::StopKey;

/// Where a step into the past is to land.
#[derive(Clone, Debug)]
pub enum Goal {
    /// Before the first statement of the task or job with this id, or of the job in this file.
    Open(String),
    /// The same place, in the task that has this result. With whether the step has made its launch.
    Child(ObjectId, bool),
    /// On the `return` that made the value of a ref, or of a parameter that was given as one.
    Back { from: StopKey, frame: usize, expression: String },
    /// In the task's parent, at its launch.
    Up(StopKey),
    /// Before the first statement of a new copy of the stop's task, with the modules in a folder in place of its own.
    Rerun { from: StopKey, code: Option<std::path::PathBuf> },
}

/// One run of a task from its tape.
#[derive(Debug)]
pub struct Past {
    pub row: Row,
    pub parent: Option<hopstep_protocol::TaskId>,
    /// It comes from a kept file.
    pub(crate) is_kept: bool,
    /// The nearest first, each with the frames of its launch if the session has come through that.
    pub(crate) ancestors: Vec<(Row, Vec<Frame>)>,
    pub(crate) comparison: Comparison,
}

/// What this run has found so far, or another that nobody sees.
#[derive(Debug, Default)]
pub(crate) struct Comparison {
    verdict: Mutex<Option<Option<String>>>,
    is_known: Condvar,
}

impl Comparison {
    /// Only the first difference counts. True if this is it.
    pub fn conclude(&self, difference: Option<String>) -> bool {
        let verdict = &mut *self.verdict.lock();
        let is_first = !matches!(verdict, Some(Some(_)));
        if is_first {
            *verdict = Some(difference);
        }
        self.is_known.notify_all();
        is_first
    }
}

impl Past {
    /// The first way in which a run differs from the record, if any. `None` if that is not known within `patience`.
    pub fn differs(&self, patience: Duration) -> Option<Option<String>> {
        let mut verdict = self.comparison.verdict.lock();
        self.comparison.is_known.wait_while_for(&mut verdict, |it| it.is_none(), patience);
        verdict.clone()
    }
}

impl fmt::Display for Past {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} (task {})", self.row.function, self.row.task)
    }
}

//! The marker: debug context that travels with a task.

use serde::{Deserialize, Serialize};

use super::{Fingerprint, LaunchFrame, Lineage, StepId, Submitters};
use crate::{JobId, PeerId, TaskId, Ticket};

/// A session, and the node through which it could last be reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionRoute {
    pub session: PeerId,
    pub via: PeerId,
}

/// Names one attempt anywhere in the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AttemptAt {
    pub peer: PeerId,
    pub ticket: Ticket,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marker {
    pub route: SessionRoute,
    pub fingerprint: Fingerprint,
    pub lineage: Lineage,
    pub submitters: Submitters,
    /// Set for the rest of a job in which one task was caught: never traced, but retries still ask.
    pub passive: bool,
    /// Stop before the first statement. It goes one hop, and a retry does not carry it.
    pub step: Option<StepId>,
    /// It starts only with this version of the session's `Config`.
    pub version: u64,
    /// The same, for the edits of breakpoints that came before its launch. A released node does without those.
    pub edits: u64,
    /// A step or a catch came to this task before any attach did.
    pub unattached: bool,
    /// Who called or made the actor that it works for, outermost first. They are shown, but are not its ancestors.
    pub callers: Vec<std::sync::Arc<Hop>>,
    /// A step was meant for this call of a shared actor.
    pub wants_snapshot: bool,
    /// Its job was launched for the session. Any other is production, whose pauses may have a limit.
    pub is_own: bool,
    /// The debugged job that has made its actor or submitted its job. That one's limit covers its pauses.
    pub sponsor: Option<JobId>,
}

impl Marker {
    /// Whether it is below a retry, in its own job or in the one that submitted that.
    pub fn is_below_retry(&self) -> bool {
        self.lineage.has_retry() || self.submitters.last().into_iter().flatten().any(Who::may_repeat)
    }

    /// The job against whose limit it counts, given its own.
    pub fn account(&self, job: JobId) -> JobId {
        self.sponsor.unwrap_or(job)
    }

    pub fn new(route: SessionRoute) -> Self {
        Self {
            route,
            fingerprint: Fingerprint::default(),
            lineage: Lineage::default(),
            submitters: Submitters::default(),
            passive: false,
            step: None,
            version: 0,
            edits: 0,
            unattached: false,
            callers: Vec::new(),
            wants_snapshot: false,
            is_own: false,
            sponsor: None,
        }
    }
}

/// An ancestor, as it was when it launched the next in line.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hop {
    pub who: Who,
    /// Innermost first. Empty if the launch came before an attach.
    pub frames: Vec<LaunchFrame>,
}

/// An attempt, or a client's own code (`at.ticket` is `Ticket::CLIENT`, `node` is "client").
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Who {
    pub at: AttemptAt,
    pub task: TaskId,
    pub attempt: u32,
    /// As `Spec::depth`. A lineage has gaps where attempts ended before an attach.
    pub depth: u32,
    /// As `Spec::callers`.
    pub callers: u32,
    /// The nearest retry above it in its job, which its lineage may lack. Two tasks with the same one are never copies.
    pub retry_above: Option<AttemptAt>,
    pub fingerprint: Fingerprint,
    pub node: String,
    pub function: String,
}

impl Who {
    pub fn is_actor(&self) -> bool {
        self.fingerprint.serves.is_some()
    }

    pub fn served(&self) -> &[(TaskId, u32)] {
        self.fingerprint.serves.as_deref().unwrap_or_default()
    }

    /// Whether what it launches may have been launched before.
    pub fn may_repeat(&self) -> bool {
        if self.is_actor() { self.served().iter().any(|(_, attempt)| *attempt > 1) } else { self.attempt > 1 }
    }
}

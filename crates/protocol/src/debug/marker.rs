//! The marker: debug context that travels with a task.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{LaunchFrame, Reading, StepId};
use crate::{JobId, ObjectId, PeerId, TaskId, Ticket};

/// A session, and the node through which it could last be reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionRoute {
    pub session: PeerId,
    pub via: PeerId,
}

/// A task's place in its job: a hash of its parent's place, its function and its arguments.
/// A retried parent's children have new ids, but the same places.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Place(pub [u8; 16]);

/// A marked task that has ended as cancelled.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Cancellation {
    pub job: JobId,
    pub task: TaskId,
    pub place: Place,
}

impl Cancellation {
    /// Whether it is for one of this line of tasks. A retried parent gives its child another id, but the same place.
    pub fn covers(&self, job: JobId, mut line: impl Iterator<Item = (TaskId, Place)>) -> bool {
        let is_placed = self.place != Place::default();
        job == self.job && line.any(|(task, place)| task == self.task || is_placed && place == self.place)
    }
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
    pub place: Place,
    /// Until its ref arguments have values, `place` is unfinished, and this is what the parent calls them.
    pub unplaced: Option<Vec<Place>>,
    /// A retry's launch may not have this place, as its parent ended, or came by its refs, before an attach.
    pub is_made_up: bool,
    /// Which of its parent's launches it is, from 1, or 0 if that is not known.
    pub turn: u32,
    /// Only on an attach's way down: the values behind the task's refs, which it may have read already.
    pub values: Arc<BTreeMap<ObjectId, Reading>>,
    /// The attempts that led here, outermost first.
    pub lineage: Vec<Arc<Hop>>,
    /// Set for the rest of a job in which one task was caught: never traced, but retries still ask.
    pub passive: bool,
    /// Stop before the first statement. It goes one hop, and a retry does not carry it.
    pub step: Option<StepId>,
    /// Take over this attempt or, if it is over, send the task back.
    pub adopt: Option<Ticket>,
    /// The version of the session's `Config` that has the offers below it. It waits for that.
    pub version: u64,
    /// This task or an ancestor lost its machine, so a result that was sent there may never have been read.
    pub after_loss: bool,
    /// A step or a catch came to this task before any attach did.
    pub unattached: bool,
}

impl Marker {
    pub fn new(route: SessionRoute) -> Self {
        Self {
            route,
            place: Place::default(),
            unplaced: None,
            is_made_up: false,
            turn: 0,
            values: Arc::default(),
            lineage: Vec::new(),
            passive: false,
            step: None,
            adopt: None,
            version: 0,
            after_loss: false,
            unattached: false,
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
    pub place: Place,
    /// As `Marker::turn`.
    pub turn: u32,
    pub node: String,
    pub function: String,
}

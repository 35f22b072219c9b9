//! What tasks have lately printed, as `hopstep logs` reads it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{JobId, Stream, TaskId};

/// Any text may hold control codes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    /// Rises on each node.
    pub serial: u64,
    pub task: TaskId,
    /// If the task is an actor, the call that it was serving.
    pub call: Option<TaskId>,
    pub job: JobId,
    pub attempt: u32,
    /// Since 1970, by its node's clock.
    pub time: Duration,
    pub stream: Stream,
    pub text: Box<str>,
}

/// One node's entries, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Page {
    pub entries: Vec<Entry>,
    pub has_more: bool,
}

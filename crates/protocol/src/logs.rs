//! What tasks have lately printed, as `hopstep logs` reads it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Filter, JobId, Labels, Stream, TaskId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wanted {
    /// A task or a job. `None` is all that the asker may see.
    pub id: Option<TaskId>,
    pub filter: Filter,
}

impl Wanted {
    pub fn includes(&self, entry: &Entry) -> bool {
        self.id.is_none_or(|id| entry.task == id || entry.job.0 == id || entry.call == Some(id))
            && self.filter.keeps_task(entry.job, entry.task, entry.labels())
    }
}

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
    /// Those of `call`, if it has one. `None` if there are none, as most lines are short.
    pub labels: Option<Box<Labels>>,
}

impl Entry {
    pub fn labels(&self) -> &Labels {
        static NONE: Labels = Labels::NONE;
        self.labels.as_deref().unwrap_or(&NONE)
    }
}

/// One node's entries, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Page {
    pub entries: Vec<Entry>,
    pub has_more: bool,
}

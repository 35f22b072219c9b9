//! Messages between agents.

use serde::{Deserialize, Serialize};

/// How fast the timers that depend on a task run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Pace {
    #[default]
    Normal,
    /// Tracing slows the task's own code.
    Slow,
    Stopped,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AgentMessage {}

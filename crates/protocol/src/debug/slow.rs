//! Calls that a catch finds still running, and that run on while they are looked at (journal/2681).

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Catch, Frame, KeptVariables};
use crate::{JobId, Labels, PeerId, TaskId, Ticket};

/// What an agent asks a worker about one of its attempts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Examination {
    /// The agent's batch, and the place in that.
    pub id: (u64, u32),
    pub ticket: Ticket,
    /// If the attempt is an actor, the call that is meant.
    pub call: Option<Ticket>,
    /// The bare name of the task's function or method.
    pub function: String,
    /// For how long that must have run.
    pub after: Duration,
    /// A catch whose full name and condition must hold.
    pub test: Option<(PeerId, Catch)>,
    pub wants_stack: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Finding {
    /// It has been loading, and cannot have run for long enough until after this time.
    Early(Duration),
    NoMatch,
    /// It has no stack if none was wanted, or if it runs no code of the user's.
    Match {
        stack: Option<CallStack>,
        awaits_reprs: bool,
    },
    /// As `FromTracer::Reprs`.
    Reprs(Option<KeptVariables>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallStack {
    /// Innermost first. Each has its `variables`.
    pub frames: Vec<Frame>,
    pub variables: KeptVariables,
    /// The frame of the task's own function, which has its arguments.
    pub own: u32,
}

impl CallStack {
    /// A deep stack keeps its innermost frames, and the function's own.
    const MAX_FRAMES: usize = 24;

    pub fn is_whole(&self) -> bool {
        self.frames.len() == self.variables.len() && (self.own as usize) < self.frames.len()
    }

    /// Cuts a stack down, and gives the place of the function's own frame in what is left. It must not be empty.
    pub fn trim<T>(stack: &mut Vec<T>, is_own: impl Fn(&T) -> bool) -> usize {
        let own = stack.iter().rposition(is_own).unwrap_or(stack.len() - 1);
        let kept = own.min(Self::MAX_FRAMES - 1);
        stack.drain(kept..own);
        stack.truncate(Self::MAX_FRAMES);
        kept
    }
}

/// A slow call, or one of its unfinished descendants.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunningCall {
    pub task: TaskId,
    pub job: JobId,
    pub depth: u32,
    pub labels: Labels,
    pub stack: CallStack,
}

/// One node's part of the tasks below a slow call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Descendants {
    pub calls: Vec<RunningCall>,
    /// Those that did not fit.
    pub omitted: u64,
}

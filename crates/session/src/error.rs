//! Why a call failed.

use std::sync::Arc;

use hopstep_protocol::debug::Candidate;

use crate::Stop;

pub type Result<T> = std::result::Result<T, Error>;

/// Each text is a sentence for the user. It may quote the job's own text, control codes included.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// A machine or worker that the call depends on has crashed or gone silent.
    #[error("{0}")]
    MachineLost(String),
    /// The target has ended, or its result has been read or dropped.
    #[error("{0}")]
    TaskFinished(String),
    /// The step has come to its target, which may not stop and runs on.
    #[error("{0}")]
    StopRefused(String),
    /// `into` matched none or several. The parent is paused at `stop`, which replaces the stop that stepped.
    #[error("{message}")]
    Ambiguous { message: String, candidates: Vec<Candidate>, stop: Arc<Stop> },
    /// Several reads gave the value that `back` was to trace. The stop is as it was.
    #[error("{message}")]
    SeveralReads { message: String, candidates: Vec<Candidate> },
    /// The step's target is the work of an actor that others use, and runs on.
    #[error("{0}")]
    SharedActor(String),
    /// The step's target runs on, as a copy of it is running too, and cannot stand still.
    #[error("{0}")]
    Duplicated(String),
    /// Another step or a pause has come to the step's task first.
    #[error("{0}")]
    Overtaken(String),
    /// The time is up, and this is what is awaited. A step stays armed.
    #[error("{0}")]
    StillWaiting(String),
    /// Another session has the job.
    #[error("{0}")]
    Taken(String),
    /// The credential lacks the role.
    #[error("{0}")]
    Forbidden(String),
    /// The expression raised or ran out of time.
    #[error("{0}")]
    Evaluation(String),
    /// The same, where the text is not Python or has an undefined name.
    #[error("{0}")]
    NotUnderstood(String),
    /// The request makes no sense: a bad id, an unknown breakpoint, a limit.
    #[error("{0}")]
    Invalid(String),
    /// The task has run on since this stop, or a step from it is under way.
    #[error("{0}")]
    NotPaused(String),
    #[error("the step was cancelled")]
    Cancelled,
    /// The cluster could not be reached.
    #[error("{0}")]
    Connect(String),
    /// The session has ended, and why.
    #[error("{0}")]
    Closed(String),
}

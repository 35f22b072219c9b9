//! The debugging engine under every front end.
//!
//! [`Engine`] decides everything, with no sockets or clocks. [`Session`] runs one on a thread that is a guest
//! of the cluster, and is what front ends use: each call gives a [`Pending`] answer, and
//! [`Session::updates`] streams whatever happens unasked.

mod driver;
mod engine;
mod error;
mod files;
mod handle;
pub mod limits;
mod past;
mod pending;
mod point;
mod request;
mod scratch;
mod shared;
mod sources;
mod stop;
mod view;

pub use engine::Engine;
pub use error::{Error, Result};
pub use files::{Files, read_source};
pub use handle::{Options, PythonChecks, Session, check_python_with};
pub use hopstep_protocol::debug::{
    Candidate, Input, Location, Motion, Outcome, Reason, SessionRoute, Share, StepId, Target, TaskState,
    Variable,
};
pub use hopstep_protocol::{Filter, JobId, Labels, ObjectId, PeerId, TaskId};
pub use past::{Copy, Goal, Past, Tree, kept_tasks};
pub use pending::Pending;
pub use point::{CatchPoint, CatchSpec, Doubts, Hits, Point, PointSpec};
pub use request::{CallId, Inspection, Output, Reply, Request};
pub use stop::{Frame, Stop, StopGroup, StopKey};
pub use view::{ArmedStep, Ended, Event, EventKind, RefInfo, Scope, SessionInfo, Snapshot, TaskInfo, Update};

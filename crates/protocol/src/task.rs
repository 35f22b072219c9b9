//! Tasks, values and code.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::limits::{MAX_DEPTH, MAX_WAITING_PRINT_BYTES, at_most};
use crate::{BlobId, JobId, ObjectId, Options, TaskId};

/// A pickle, and the refs inside it. Each ref is pickled as the 16 bytes of its id.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payload {
    #[serde(with = "crate::wire::value")]
    pub bytes: Bytes,
    pub refs: Vec<ObjectId>,
}

/// What a ref resolves to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Value(Payload),
    /// The task's own exception, with its traceback.
    Raised(Payload),
    Failed(Failure, String),
}

/// Why the runtime, and not the task's code, ended a task.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Failure {
    Crashed,
    TimedOut,
    Cancelled,
    /// The value is gone for good, as that of an unknown job is.
    Missing,
    /// The task can never run here, or is past a limit.
    Refused,
    /// Its node ran short, and it was the furthest over its share.
    OutOfMemory,
    /// The ref's owner is gone. A task does not get this error: it is retried, with refs that work.
    Lost,
    /// It is another user's saved job, and the reader lacks the role.
    Forbidden,
    /// Its deadline has passed, or an ancestor's.
    Late,
    ActorDied,
    /// The call may have run, and its actor may come back.
    ActorUnavailable,
}

impl Failure {
    /// The class of the exception that its reader gets.
    pub fn exception_name(self) -> &'static str {
        match self {
            Self::Crashed => "WorkerCrashedError",
            Self::TimedOut => "TaskTimeoutError",
            Self::Cancelled => "TaskCancelledError",
            Self::Lost | Self::Missing => "ObjectLostError",
            Self::Refused => "RefusedError",
            Self::OutOfMemory => "OutOfMemoryError",
            Self::Forbidden => "PermissionError",
            Self::ActorDied => "ActorDiedError",
            Self::ActorUnavailable => "ActorUnavailableError",
            Self::Late => "DeadlineExceededError",
        }
    }
}

impl Outcome {
    pub fn payload(&self) -> Option<&Payload> {
        match self {
            Self::Value(payload) | Self::Raised(payload) => Some(payload),
            Self::Failed(..) => None,
        }
    }

    pub fn refs(&self) -> &[ObjectId] {
        self.payload().map_or(&[], |payload| &payload.refs)
    }

    pub fn size(&self) -> usize {
        self.payload().map_or(0, |payload| payload.bytes.len())
    }

    pub fn is_value(&self) -> bool {
        matches!(self, Self::Value(_))
    }
}

/// A code bundle, or a pickled group of functions. Only workers read `bytes`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blob {
    pub id: BlobId,
    /// The bare name of each function in a group.
    pub functions: Vec<String>,
    #[serde(with = "crate::wire::value")]
    pub bytes: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Function {
    pub group: BlobId,
    pub index: u32,
}

/// One `.remote()`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    pub task: TaskId,
    /// The code bundle. A worker process only ever runs one.
    pub code: BlobId,
    pub function: Function,
    /// `args.refs` also lists the refs that the function's pickle captured.
    pub args: Payload,
    /// The refs given as top-level arguments. The task gets their values.
    pub deps: Vec<ObjectId>,
    pub options: Options,
}

impl Call {
    /// Every ref that must stay alive for as long as this call can still run.
    pub fn refs(&self) -> impl Iterator<Item = ObjectId> + '_ {
        self.deps.iter().chain(&self.args.refs).copied()
    }

    pub fn results(&self) -> impl Iterator<Item = ObjectId> + use<> {
        let task = self.task;
        (0..self.options.returns).map(move |index| task.result(index))
    }
}

/// A call, and where it stands in its job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spec {
    pub call: Call,
    pub job: JobId,
    /// 0 for a job's top-level task.
    #[serde(deserialize_with = "at_most::<MAX_DEPTH, _>")]
    pub depth: u32,
    /// A hash of its ancestors' functions. It outlasts them, so a debugger that comes later can tell branches apart.
    pub callers: u32,
    pub lineage: Lineage,
}

/// Stands for a task in a `Lineage`. No two tasks are at all likely to have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TaskDigest([u8; 8]);

impl From<TaskId> for TaskDigest {
    fn from(task: TaskId) -> Self {
        Self((task.origin.wrapping_mul(0xd6e8_feb8_6659_fd93) ^ task.serial).to_le_bytes())
    }
}

/// The outermost and the nearest of a task's ancestors below its job's top. A cancel goes by these where no trail leads.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage(SmallVec<[TaskDigest; 2]>);

impl Lineage {
    const OUTERMOST: u32 = 16;
    const NEAREST: u32 = 48;

    /// For a task of the same job at that depth. It is true of any at a depth where no ancestor is named.
    pub fn may_have(&self, own_depth: u32, task: TaskId, depth: u32) -> bool {
        let is_unnamed = depth > Self::OUTERMOST && depth.saturating_add(Self::NEAREST) < own_depth;
        is_unnamed || self.0.contains(&task.into())
    }
}

impl FromIterator<TaskId> for Lineage {
    fn from_iter<T: IntoIterator<Item = TaskId>>(tasks: T) -> Self {
        Self(tasks.into_iter().map(TaskDigest::from).collect())
    }
}

impl Spec {
    /// Whether the task *joins*: before it returns, it waits for the unfinished children that its result does not lead to.
    #[inline]
    pub fn joins(&self) -> bool {
        self.call.options.tenant.joins && self.job.client().is_none()
    }

    /// A saved job would store its failure for good. That is also so of an actor that such a job has made.
    pub fn is_for_saved_job(&self) -> bool {
        self.call.options.tenant.joins || self.job.client().is_none()
    }

    pub fn lineage_of_child(&self) -> Lineage {
        let mut lineage = self.lineage.clone();
        if lineage.0.len() >= (Lineage::OUTERMOST + Lineage::NEAREST) as usize {
            lineage.0.remove(Lineage::OUTERMOST as usize);
        }
        lineage.0.extend((self.depth > 0).then(|| self.call.task.into()));
        lineage
    }

    /// Those that it names, its job's top among them.
    pub fn ancestors(&self) -> impl Iterator<Item = TaskDigest> {
        (self.depth > 0).then(|| self.job.0.into()).into_iter().chain(self.lineage.0.iter().copied())
    }

    pub fn may_be_below(&self, task: TaskId, depth: u32) -> bool {
        self.depth > 0 && task == self.job.0 || self.lineage.may_have(self.depth, task, depth)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stream {
    Stdout,
    Stderr,
    /// A line of hopstep's own, which a client shows once.
    Notice,
    /// An encoded log record that has yet to pass the client's filters, so nothing else may show it.
    Record,
    /// What `hopstep logs` may show of a record that was not printed. It stays on its node.
    Logged,
}

/// Text that a task printed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Printed {
    pub task: TaskId,
    pub node: String,
    pub stream: Stream,
    pub text: String,
    /// In a saved job.
    pub numbered: Option<Box<Numbered>>,
}

/// Output that its node keeps until it has a receipt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Numbered {
    pub node: crate::PeerId,
    pub ticket: crate::Ticket,
    pub number: u64,
    /// Nothing earlier will be sent again.
    pub first_kept: u64,
    pub submitter: crate::PeerId,
    /// The job has changed owner, so earlier output may have been lost on its way.
    pub may_follow_gap: bool,
}

impl Printed {
    /// About the memory that it takes while it waits.
    pub fn size(&self) -> usize {
        self.text.len() + 256
    }
}

/// Keeps the printing that waits in one queue bounded. A task cannot be slowed, as it may be far upstream.
#[derive(Default)]
pub struct PrintGate {
    waiting: usize,
    is_shut: bool,
}

impl PrintGate {
    /// False if the text is to be dropped. The first that does not fit is changed to say so.
    ///
    /// `queued` is the size of the queue, which may hold other things too.
    pub fn admit(&mut self, printed: &mut Printed, queued: usize) -> bool {
        self.waiting = self.waiting.min(queued);
        if self.is_shut && self.waiting > MAX_WAITING_PRINT_BYTES / 2 {
            return false;
        }
        self.waiting += printed.size();
        self.is_shut = self.waiting > MAX_WAITING_PRINT_BYTES;
        if self.is_shut {
            printed.stream = Stream::Stderr;
            printed.text =
                "\nhopstep: tasks print faster than it is read, so some text is dropped here\n".into();
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::stored::Stored;

    #[test]
    fn a_task_is_below_each_of_its_ancestors_and_names_the_outermost_and_the_nearest() {
        let (task, code) = (|depth: u32| TaskId { origin: 1, serial: depth.into() }, BlobId([0; 16]));
        let (args, deps, options, lineage) = Default::default();
        let call =
            Call { task: task(0), code, function: Function { group: code, index: 0 }, args, deps, options };
        let mut spec = Spec { call, job: JobId(task(0)), depth: 0, callers: 0, lineage };
        for depth in 1..=100 {
            (spec.lineage, spec.call.task, spec.depth) = (spec.lineage_of_child(), task(depth), depth);
            assert!((0..depth).all(|above| spec.may_be_below(task(above), above)));
        }
        assert!((0..=100).filter(|depth| spec.may_be_below(task(999), *depth)).eq(17..52));
    }

    #[test]
    fn what_earlier_releases_stored_as_lost_is_gone_for_good() {
        assert_eq!(postcard::from_bytes(&[3]).map(Failure::load), Ok(Failure::Missing));
    }
}

//! A pause, as it is shown.

use std::fmt;
use std::sync::{Arc, OnceLock};

use hopstep_protocol::debug::{self, AttemptAt, Hop, Reason, StepId, StopId, Stopped, Who};
use hopstep_protocol::{JobId, TaskId};

/// Numbers a session's stops, from 1. Every pause gets a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StopKey(pub u64);

/// One pause of one thread. It never changes; it is spent once the thread runs on.
#[derive(Clone, Debug)]
pub struct Stop {
    pub key: StopKey,
    pub task: TaskId,
    pub job: JobId,
    /// A node's name, or "client" in a debugged script.
    pub node: String,
    pub attempt: u32,
    /// The task's own function, which `function` may have been called from.
    pub task_function: String,
    /// The task's arguments, in short.
    pub args: String,
    /// The task that launched it, if a task did.
    pub parent: Option<TaskId>,
    pub function: String,
    pub file: String,
    pub line: u32,
    pub reason: Reason,
    /// The step that it is the landing of.
    pub step: Option<StepId>,
    /// The stop that its step began at.
    pub from: Option<StopKey>,
    pub(crate) raw: Stopped,
    /// `raw.lineage`, once the ancestors that recorded no frames have been asked for theirs.
    pub(crate) found_lineage: Arc<OnceLock<Vec<Arc<Hop>>>>,
}

/// One row of a backtrace.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    pub function: String,
    /// Empty, with line 0, for a task that launched the next before the attach, and is not found running.
    pub file: String,
    pub line: u32,
    pub node: String,
    pub task: TaskId,
    /// How many launches lie between it and the stop: 0 in the paused task, 1 in its parent.
    pub hops: u32,
}

/// Paused tasks that stand on one line for one reason, oldest first. It is never empty.
#[derive(Clone, Debug)]
pub struct StopGroup {
    pub stops: Vec<Arc<Stop>>,
}

/// Where a row of a backtrace comes from.
pub(crate) enum Origin<'a> {
    Paused {
        index: u32,
    },
    /// `index` is into `hop.frames`, which may be empty.
    Launch {
        hop: &'a Hop,
        index: usize,
    },
}

impl Stop {
    /// `None` if the tracer sent no frames.
    pub(crate) fn new(key: StopKey, raw: Stopped) -> Option<Self> {
        let top = raw.paused.frames.first()?.clone();

        Some(Self {
            key,
            task: raw.who.task,
            job: raw.job,
            node: raw.who.node.clone(),
            attempt: raw.who.attempt,
            task_function: raw.who.function.clone(),
            args: raw.paused.args.clone(),
            parent: parent(&raw.lineage),
            function: top.function,
            file: top.file,
            line: top.line,
            reason: raw.paused.reason.clone(),
            step: raw.paused.step,
            from: None,
            raw,
            found_lineage: Arc::default(),
        })
    }

    /// The paused frames, then those of each task that launched it, innermost first.
    /// A frame's index here names it in every query.
    pub fn backtrace(&self) -> Vec<Frame> {
        let row = |who: &Who, hops, frame: &debug::Frame| Frame {
            function: frame.function.clone(),
            file: frame.file.clone(),
            line: frame.line,
            node: who.node.clone(),
            task: who.task,
            hops,
        };
        let mut rows: Vec<_> =
            self.raw.paused.frames.iter().map(|frame| row(&self.raw.who, 0, frame)).collect();
        for (hop, hops) in self.lineage().iter().rev().zip(1..) {
            rows.extend(hop.frames.iter().map(|launch| row(&hop.who, hops, &launch.frame)));
            if hop.frames.is_empty() {
                let bare = debug::Frame { function: hop.who.function.clone(), file: String::new(), line: 0 };
                rows.push(row(&hop.who, hops, &bare));
            }
        }
        rows
    }

    /// One word for the reason: `breakpoint`, `step`, `into`, `follow`, `pause`, `catch`, `entry`,
    /// `exception` or `ambiguous`.
    pub fn reason_name(&self) -> &'static str {
        match self.reason {
            Reason::Breakpoint(_) | Reason::Hardcoded => "breakpoint",
            Reason::Step => "step",
            Reason::Into => "into",
            Reason::Follow => "follow",
            Reason::Pause => "pause",
            Reason::Caught => "catch",
            Reason::Entry => "entry",
            Reason::Raised(_) => "exception",
            Reason::Ambiguous(_) => "ambiguous",
        }
    }

    /// An attach has found out where the attempt stands in its job.
    pub(crate) fn retrace(&mut self, who: Who, lineage: Vec<Arc<Hop>>) {
        (self.parent, self.found_lineage) = (parent(&lineage), Arc::default());
        (self.raw.who, self.raw.lineage, self.raw.unattached) = (who, lineage, false);
    }

    fn lineage(&self) -> &[Arc<Hop>] {
        self.found_lineage.get().unwrap_or(&self.raw.lineage)
    }

    /// What its machine calls it.
    pub fn id(&self) -> StopId {
        self.raw.paused.stop
    }

    pub(crate) fn at(&self) -> AttemptAt {
        self.raw.who.at
    }

    /// The attempts from the job's top down to this one.
    pub(crate) fn chain(&self) -> impl DoubleEndedIterator<Item = &Who> {
        self.raw.lineage.iter().map(|hop| &hop.who).chain([&self.raw.who])
    }

    pub(crate) fn origin(&self, frame: usize) -> Option<Origin<'_>> {
        let paused = (0..self.raw.paused.frames.len() as u32).map(|index| Origin::Paused { index });
        let launches = self
            .lineage()
            .iter()
            .rev()
            .flat_map(|hop| (0..hop.frames.len().max(1)).map(move |index| Origin::Launch { hop, index }));
        paused.chain(launches).nth(frame)
    }
}

fn parent(lineage: &[Arc<Hop>]) -> Option<TaskId> {
    lineage.last().filter(|hop| !hop.who.at.peer.is_guest()).map(|hop| hop.who.task)
}

impl fmt::Display for Stop {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} (task {} on {})", self.task_function, self.task, self.node)
    }
}

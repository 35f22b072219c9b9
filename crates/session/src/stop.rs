//! A pause, as it is shown.

use std::borrow::Cow;
use std::fmt;
use std::sync::{Arc, OnceLock};

use hopstep_protocol::debug::{
    self, AttemptAt, ChainedError, FrameOf, Hop, MethodCall, Reason, StepId, StopId, Stopped, Who,
};
use hopstep_protocol::{JobId, TaskId};
use parking_lot::Mutex;

use crate::{Error, Result};

/// Numbers a session's stops, from 1. Every pause gets a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StopKey(pub u64);

/// One pause of one thread. It is spent once the thread runs on.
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
    /// Its `into` found no launch, but passed a call of a shared actor.
    pub has_passed_actor: bool,
    /// Set if the task has ended, and is being run from its tape.
    pub past: Option<Arc<crate::Past>>,
    /// Set in a copy, and in all that it launches.
    pub copy: Option<Arc<crate::Copy>>,
    pub(crate) raw: Stopped,
    /// Its actor's callers, and then its ancestors.
    pub(crate) hops: Vec<Arc<Hop>>,
    /// The same, once the ancestors that recorded no frames have been asked for theirs.
    pub(crate) found_lineage: Arc<OnceLock<Vec<Arc<Hop>>>>,
    /// The wrapped error whose frames stand in place of the paused ones, with its number.
    chosen_error: Arc<Mutex<Option<(u32, ChainedError)>>>,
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
    Paused(FrameOf),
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
        let (who, job) = (&raw.who, raw.job);
        let own = || MethodCall { task: who.task, job, attempt: who.attempt, name: who.function.clone() };
        let MethodCall { task, job, attempt, name } = raw.method.clone().unwrap_or_else(own);
        let hops = [&raw.callers[..], &raw.lineage].concat();
        Some(Self {
            key,
            task,
            job,
            node: raw.who.node.clone(),
            attempt,
            task_function: name,
            args: raw.paused.args.clone(),
            parent: parent(&hops),
            function: top.function,
            file: top.file,
            line: top.line,
            reason: raw.paused.reason.clone(),
            step: raw.paused.step,
            from: None,
            has_passed_actor: false,
            past: None,
            copy: None,
            raw,
            hops,
            found_lineage: Arc::default(),
            chosen_error: Arc::default(),
        })
    }

    pub fn labels(&self) -> &hopstep_protocol::Labels {
        &self.raw.labels
    }

    fn own_frames(&self) -> (Option<u32>, Cow<'_, [debug::Frame]>) {
        match self.chosen_error.lock().clone() {
            Some((number, error)) => (Some(number), error.frames.into()),
            None => (None, Cow::Borrowed(&self.raw.paused.frames)),
        }
    }

    /// From now on the backtrace begins with the frames of that one of its errors.
    pub fn choose_error(&self, errors: &[ChainedError], number: u32) -> Result<()> {
        let error = errors.get(number as usize);
        let error = error.ok_or_else(|| Error::Invalid(format!("there is no exception {number}")))?;
        if error.frames.is_empty() {
            return Err(Error::Invalid(format!("exception {number} has no frames in this task")));
        }
        *self.chosen_error.lock() = Some((number, error.clone()));
        Ok(())
    }

    /// A line for each of its errors, with a mark at the chosen one.
    pub fn list_errors(&self, errors: &[ChainedError]) -> Result<String> {
        let last = errors.len().checked_sub(1).ok_or(Error::Invalid("this task has not raised".into()))?;
        let chosen = self.own_frames().0.map_or(last, |it| it as usize);
        let line = |(number, it): (usize, &ChainedError)| {
            format!("{} {number} {}", if number == chosen { '>' } else { ' ' }, it.text)
        };
        Ok(Vec::from_iter(errors.iter().enumerate().map(line)).join("\n"))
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
        let own = |it: &debug::Frame| Frame { task: self.task, ..row(&self.raw.who, 0, it) };
        let mut rows: Vec<_> = self.own_frames().1.iter().map(own).collect();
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
    /// `exception`, `ambiguous`, `back`, `up` or `effect`.
    pub fn reason_name(&self) -> &'static str {
        match self.reason {
            Reason::Breakpoint(_) | Reason::Hardcoded => "breakpoint",
            Reason::Step => "step",
            Reason::Into => "into",
            Reason::Follow => "follow",
            Reason::Pause => "pause",
            Reason::Caught => "catch",
            Reason::Entry => "entry",
            Reason::Back => "back",
            Reason::Up => "up",
            Reason::Effect(_) => "effect",
            Reason::Raised(_) => "exception",
            Reason::Ambiguous(_) => "ambiguous",
        }
    }

    /// Its backtrace gains the recorded task's ancestors. No frame of theirs is live.
    pub(crate) fn set_past(&mut self, past: Arc<crate::Past>) {
        let hops = past.ancestors.iter().rev().map(|(row, frames)| {
            let (node, function) = (row.node.clone(), row.function.clone());
            let ended = |frame| debug::LaunchFrame { frame, call: u64::MAX, variables: Vec::new() };
            let who = Who { task: row.task, node, function, ..self.raw.who.clone() };
            Arc::new(Hop { who, frames: frames.iter().cloned().map(ended).collect() })
        });
        self.found_lineage = Arc::new(OnceLock::from(hops.collect::<Vec<_>>()));
        self.past = Some(past);
    }

    /// The engine knows a run from a tape as the job that it is. Its user sees the task that was recorded.
    pub(crate) fn as_shown(mut self: Arc<Self>) -> Arc<Self> {
        if let Some(past) = self.past.clone() {
            let (stop, row) = (Arc::make_mut(&mut self), &past.row);
            (stop.task, stop.job, stop.attempt, stop.parent) = (row.task, row.job, row.attempt, past.parent);
            (stop.node, stop.raw.who.node, stop.raw.who.task) =
                (row.node.clone(), row.node.clone(), row.task);
        }
        self
    }

    /// An attach has found out where the attempt stands in its job.
    pub(crate) fn retrace(&mut self, who: Who, lineage: Vec<Arc<Hop>>) {
        (self.parent, self.found_lineage) = (parent(&lineage), Arc::default());
        self.hops = [&self.raw.callers[..], &lineage].concat();
        (self.raw.who, self.raw.lineage, self.raw.unattached) = (who, lineage, false);
    }

    fn lineage(&self) -> &[Arc<Hop>] {
        self.found_lineage.get().unwrap_or(&self.hops)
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
        let (serial, (number, frames)) = (self.id().serial, self.own_frames());
        let paused = (0..frames.len() as u32).map(|index| match number {
            Some(number) => Origin::Paused(FrameOf::Chained { serial, number, index }),
            None => Origin::Paused(FrameOf::Stop { serial, index }),
        });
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

//! The blocking, thread-safe face of a session.
#![allow(unused_variables)]

use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use hopstep_protocol::debug::{Motion, SessionRoute, StepId};
use hopstep_protocol::{JobId, ObjectId, PeerId, TaskId};

use crate::{
    ArmedStep, CatchPoint, CatchSpec, Event, Pending, Point, PointSpec, RefInfo, Result, Scope, SessionInfo,
    Stop, StopGroup, StopKey, TaskInfo, Update,
};

#[derive(Clone, Debug, Default)]
pub struct Options {
    /// The path of a `cluster.json`.
    pub cluster: PathBuf,
    /// The node to connect through first.
    pub node: Option<String>,
    /// For a command that only looks, such as `hopstep jobs`: it is not listed as a session.
    pub tool: bool,
    /// Files and folders of the program's source. If any are given, a breakpoint that matches none says so.
    pub sources: Vec<PathBuf>,
}

/// A debugging session. Clones share it, and dropping the last one detaches.
#[derive(Clone)]
pub struct Session {}

impl Session {
    pub fn connect(options: Options) -> Result<Self> {
        todo!()
    }

    /// What marks work as this session's.
    pub fn route(&self) -> SessionRoute {
        todo!()
    }

    /// Everything that happens from now on. It takes nothing away from `wait` or `events`.
    pub fn updates(&self) -> mpsc::Receiver<Update> {
        todo!()
    }

    /// Resumes everything and ends the session, within 5 seconds. It is safe to call again.
    pub fn detach(&self) {
        todo!()
    }

    /// Like every edit, it is answered once the nodes that run the session's work have it.
    pub fn add_point(&self, spec: PointSpec) -> Pending<Point> {
        todo!()
    }

    /// Keeps its id and hit count.
    pub fn change_point(&self, id: u32, spec: PointSpec) -> Pending<Point> {
        todo!()
    }

    /// Removes a breakpoint or a catch.
    pub fn remove_point(&self, id: u32) -> Pending<()> {
        todo!()
    }

    /// Whether to stop in the failed frame when an exception is about to end a task.
    pub fn stop_on_raise(&self, on: bool) -> Pending<()> {
        todo!()
    }

    pub fn catch(&self, spec: CatchSpec) -> Pending<CatchPoint> {
        todo!()
    }

    pub fn attach(&self, job: JobId) -> Pending<()> {
        todo!()
    }

    /// The oldest stop that nobody has collected, or the landing or error of a step that nobody waits for.
    pub fn wait(&self, timeout: Option<Duration>) -> Pending<Arc<Stop>> {
        todo!()
    }

    /// Gives the step's own landing. After `timeout` it gives `StillWaiting`, and stays armed.
    /// `Motion::Continue` has no landing: use `resume`.
    pub fn step(&self, from: StopKey, motion: Motion, timeout: Option<Duration>) -> Pending<Arc<Stop>> {
        todo!()
    }

    /// A step that stops a running task of the session's work.
    pub fn pause(&self, task: TaskId, timeout: Option<Duration>) -> Pending<Arc<Stop>> {
        todo!()
    }

    /// Disarms one step. `None` means those that nobody waits for, or all if there are none such; it also
    /// resumes their landings that `wait` has not collected.
    pub fn cancel_step(&self, step: Option<StepId>) -> Pending<()> {
        todo!()
    }

    pub fn resume(&self, stop: StopKey) -> Pending<()> {
        todo!()
    }

    /// Gives how many were resumed.
    pub fn resume_all(&self) -> Pending<usize> {
        todo!()
    }

    /// `frame` is an index into the stop's backtrace, here and below.
    pub fn locals(&self, stop: StopKey, frame: usize) -> Pending<Scope> {
        todo!()
    }

    /// The scope holds exactly one variable.
    pub fn eval(&self, stop: StopKey, frame: usize, expression: &str) -> Pending<Scope> {
        todo!()
    }

    /// The items or attributes of what `expression` gives, after `path` indices into such lists.
    pub fn children(
        &self,
        stop: StopKey,
        frame: usize,
        expression: &str,
        path: &[u32],
        range: std::ops::Range<u32>,
    ) -> Pending<Scope> {
        todo!()
    }

    /// The text of `file` as the stop's code was loaded from it. The stop's job need not be on this machine.
    pub fn source(&self, stop: StopKey, file: &str) -> Pending<String> {
        todo!()
    }

    /// Looks at a ref that the frame holds: see `Variable::object`.
    pub fn describe(&self, stop: StopKey, frame: usize, object: ObjectId) -> Pending<RefInfo> {
        todo!()
    }

    /// The top-level task of every running job that the credential may see, oldest first.
    pub fn jobs(&self) -> Pending<Vec<TaskInfo>> {
        todo!()
    }

    /// A job's live tasks as a tree: each is followed by its children.
    pub fn tasks(&self, job: JobId) -> Pending<Vec<TaskInfo>> {
        todo!()
    }

    pub fn sessions(&self) -> Pending<Vec<SessionInfo>> {
        todo!()
    }

    /// Makes another session detach. It needs the operator's role.
    pub fn release(&self, session: PeerId) -> Pending<()> {
        todo!()
    }

    /// Every stop that can be used, oldest first.
    pub fn stops(&self) -> Vec<Arc<Stop>> {
        todo!()
    }

    /// The same, with the many hits of one breakpoint as one group.
    pub fn stop_groups(&self) -> Vec<StopGroup> {
        todo!()
    }

    pub fn armed_steps(&self) -> Vec<ArmedStep> {
        todo!()
    }

    pub fn points(&self) -> Vec<Point> {
        todo!()
    }

    pub fn catches(&self) -> Vec<CatchPoint> {
        todo!()
    }

    pub fn events(&self) -> Vec<Event> {
        todo!()
    }
}

//! The blocking, thread-safe face of a session.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock, mpsc};
use std::thread::JoinHandle;
use std::time::Duration;

use hopstep_protocol::debug::{Input, Location, Motion, Outcome, SessionRoute, StepId};
use hopstep_protocol::{JobId, ObjectId, PeerId, TaskId};
use parking_lot::Mutex;

use crate::scratch::Scratch;
use crate::shared::Shared;
use crate::sources::mismatch;
use crate::{
    ArmedStep, CatchPoint, CatchSpec, Doubts, Engine, Error, Event, Files, Goal, Inspection, Pending, Point,
    PointSpec, RefInfo, Reply, Request, Result, Scope, SessionInfo, Snapshot, Stop, StopGroup, StopKey,
    TaskInfo, Tree, Update, driver,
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

pub struct PythonChecks {
    /// Says why nothing can be debugged on this Python.
    pub version: fn() -> std::result::Result<(), String>,
    /// Says why a condition could never be met.
    pub syntax: fn(&str) -> std::result::Result<(), String>,
    /// A catch's condition may only look at plain data, too.
    pub catch: fn(&str) -> std::result::Result<(), String>,
}

static CHECKS: OnceLock<PythonChecks> = OnceLock::new();

/// This crate has no Python. The process that hosts it says how to ask, once.
pub fn check_python_with(checks: PythonChecks) {
    CHECKS.get_or_init(|| checks);
}

/// A debugging session. Clones share it, and dropping the last one detaches.
#[derive(Clone)]
pub struct Session(Arc<Running>);

struct Running {
    shared: Arc<Shared>,
    sources: Vec<PathBuf>,
    files: Files,
    scratch: Arc<Mutex<Scratch>>,
    thread: Mutex<Option<JoinHandle<()>>>,
    /// A forked copy of the process has no driver thread, and must leave the session alone.
    pid: u32,
}

impl Running {
    fn detach(&self) {
        if self.pid != std::process::id() {
            return std::mem::forget(self.thread.try_lock().and_then(|mut thread| thread.take()));
        }
        self.shared.act(|state| state.engine.detach());
        // The lock is held through the join, so that a second caller also returns only after the end.
        let mut thread = self.thread.lock();
        if let Some(Err(_)) = thread.take().map(JoinHandle::join) {
            tracing::error!("the session's thread panicked");
        }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.detach();
    }
}

/// Unpacks the one kind of reply that a request has.
macro_rules! expect {
    ($kind:ident) => {
        |reply| match reply {
            Reply::$kind(value) => value,
            other => unreachable!("the engine replied {other:?}"),
        }
    };
}

impl Session {
    pub fn connect(options: Options) -> Result<Self> {
        if let Some(checks) = CHECKS.get().filter(|_| !options.tool) {
            (checks.version)().map_err(Error::Connect)?;
        }
        let sources = options.sources.clone();
        let (shared, thread) = driver::start(options)?;
        Ok(Self(Arc::new(Running {
            shared,
            sources,
            files: Files::default(),
            scratch: Arc::default(),
            thread: Mutex::new(Some(thread)),
            pid: std::process::id(),
        })))
    }

    /// What marks work as this session's.
    pub fn route(&self) -> SessionRoute {
        self.read(Engine::route)
    }

    /// The version of the breakpoints. A task that is launched with it waits until its node has them.
    pub fn edits(&self) -> u64 {
        self.read(Engine::config_version)
    }

    /// Everything that happens from now on. It takes nothing away from `wait` or `events`.
    pub fn updates(&self) -> mpsc::Receiver<Update> {
        self.0.shared.listen()
    }

    /// Resumes everything and ends the session, within 5 seconds. It is safe to call again.
    pub fn detach(&self) {
        self.0.detach();
    }

    /// Like every edit, it is answered once the nodes that run the session's work have it.
    pub fn add_point(&self, spec: PointSpec) -> Pending<Point> {
        self.set_point(None, spec)
    }

    /// Keeps its id and hit count.
    pub fn change_point(&self, id: u32, spec: PointSpec) -> Pending<Point> {
        self.set_point(Some(id), spec)
    }

    /// Removes a breakpoint or a catch.
    pub fn remove_point(&self, id: u32) -> Pending<()> {
        self.act(Request::RemovePoint(id))
    }

    /// Whether to stop in the failed frame when an exception is about to end a task.
    pub fn stop_on_raise(&self, on: bool) -> Pending<()> {
        self.act(Request::StopOnRaise(on))
    }

    /// Before a replay is launched: its tasks stop where they raise, whatever `stop_on_raise` says.
    pub fn expect_replay(&self, job: JobId, of: TaskId) -> Pending<()> {
        self.act(Request::Replay { job, of })
    }

    pub fn catch(&self, spec: CatchSpec) -> Pending<CatchPoint> {
        let checked = CHECKS.get().zip(spec.condition.as_ref()).map(|(it, text)| (it.catch)(text));
        match checked {
            Some(Err(why)) => Pending::failed(self.0.shared.clone(), Error::Invalid(why)),
            _ => self.call(Request::Catch(spec), expect!(Catch)),
        }
    }

    pub fn attach(&self, job: JobId) -> Pending<()> {
        self.act(Request::Attach(job))
    }

    /// The oldest stop that nobody has collected, or the landing or error of a step that nobody waits for.
    pub fn wait(&self, timeout: Option<Duration>) -> Pending<Arc<Stop>> {
        self.call(Request::Wait { timeout }, expect!(Stop))
    }

    /// Gives the step's own landing. After `timeout` it gives `StillWaiting`, and stays armed.
    /// `Motion::Continue` has no landing: use `resume`.
    pub fn step(&self, from: StopKey, motion: Motion, timeout: Option<Duration>) -> Pending<Arc<Stop>> {
        self.call(Request::Step { from, motion, timeout }, expect!(Stop))
    }

    /// A step that stops a running task of the session's work.
    pub fn pause(&self, task: TaskId, timeout: Option<Duration>) -> Pending<Arc<Stop>> {
        self.call(Request::Pause { task, timeout }, expect!(Stop))
    }

    /// A step into a task that has ended, which is run again from its record. Any stop that it begins at stays usable.
    pub fn revisit(&self, goal: Goal, timeout: Option<Duration>) -> Pending<Arc<Stop>> {
        self.call(Request::Revisit { goal, timeout }, expect!(Stop))
    }

    /// Whether any task is being run from its record.
    pub fn has_runs(&self) -> bool {
        self.read(Engine::has_runs)
    }

    /// Disarms one step. `None` means those that nobody waits for, or all if there are none such; it also
    /// resumes their landings that `wait` has not collected.
    pub fn cancel_step(&self, step: Option<StepId>) -> Pending<()> {
        self.act(Request::CancelStep(step))
    }

    pub fn resume(&self, stop: StopKey) -> Pending<()> {
        self.act(Request::Resume(stop))
    }

    /// Fails if the stop's machine is lost, or does not answer now.
    pub fn check(&self, stop: StopKey) -> Pending<()> {
        self.act(Request::Check(stop))
    }

    /// Gives how many were resumed.
    pub fn resume_all(&self) -> Pending<usize> {
        self.call(Request::ResumeAll, expect!(Count))
    }

    /// Completes the stop's backtrace. An ancestor that launched before the attach, as a caught task's did, has
    /// recorded no frames, so it is asked where it is now.
    pub fn find_ancestors(&self, stop: StopKey) -> Pending<()> {
        self.act(Request::Inspect { stop, frame: 0, what: Inspection::Ancestors })
    }

    /// The errors that a stop's failure wraps, oldest first, and then its own. See [`Stop::choose_error`].
    pub fn errors(&self, stop: StopKey) -> Pending<Vec<hopstep_protocol::debug::ChainedError>> {
        self.call(Request::Inspect { stop, frame: 0, what: Inspection::Errors }, expect!(Errors))
    }

    /// What the function or task that the stop's step has just left returned: one variable, or none.
    pub fn returned(&self, stop: StopKey) -> Pending<Scope> {
        self.inspect(stop, 0, Inspection::Returned)
    }

    /// `frame` is an index into the stop's backtrace, here and below.
    pub fn locals(&self, stop: StopKey, frame: usize) -> Pending<Scope> {
        self.inspect(stop, frame, Inspection::Locals)
    }

    /// The scope holds exactly one variable.
    pub fn eval(&self, stop: StopKey, frame: usize, expression: &str) -> Pending<Scope> {
        self.inspect(stop, frame, Inspection::Eval(self.input(expression)))
    }

    /// Runs what is typed at a prompt. The scope holds the value of its last statement, if that is an expression.
    /// The names that it sets last for the session, and any expression can use them.
    pub fn exec(&self, stop: StopKey, frame: usize, code: &str) -> Pending<Scope> {
        self.inspect(stop, frame, Inspection::Exec(self.input(code)))
    }

    /// The outcome holds the pickle of the expression's value.
    pub fn pickle(&self, stop: StopKey, frame: usize, expression: &str) -> Pending<Outcome> {
        let what = Inspection::Pickle(self.input(expression));
        self.call(Request::Inspect { stop, frame, what }, |reply| match reply {
            Reply::Ran(outcome) => *outcome,
            _ => Outcome::default(),
        })
    }

    /// The items or attributes of what `expression` gives, after `path` indices into such lists.
    /// Statements may come before it, as for `exec`, but the names that they set are not kept.
    pub fn children(
        &self,
        stop: StopKey,
        frame: usize,
        expression: Input,
        path: &[(u32, String)],
        range: std::ops::Range<u32>,
    ) -> Pending<Scope> {
        self.inspect(stop, frame, Inspection::Children { expression, path: path.into(), range })
    }

    /// The text of `file` as the stop's code was loaded from it. The stop's job need not be on this machine.
    pub fn source(&self, stop: StopKey, file: &str) -> Pending<String> {
        self.call(Request::Source { stop, file: file.into() }, expect!(Source))
    }

    /// Looks at a ref that the frame holds: see `Variable::object`.
    pub fn describe(&self, stop: StopKey, frame: usize, object: ObjectId) -> Pending<RefInfo> {
        self.call(Request::Describe { stop, frame, object }, expect!(Ref))
    }

    /// The top-level task of every running job that the credential may see, oldest first.
    pub fn jobs(&self) -> Pending<Vec<TaskInfo>> {
        self.call(Request::Jobs, expect!(Tasks))
    }

    /// For each job that runs, or else for each recorded one, its outermost task that passes. This blocks.
    pub fn find_jobs(&self, filter: &crate::Filter, are_finished: bool) -> Result<Tree> {
        let running = || self.call(Request::Find(filter.clone()), expect!(Tasks)).wait();
        match (filter.is_empty(), are_finished) {
            (true, false) => self.jobs().wait().map(|tasks| Tree { tasks, missing: None }),
            (true, true) => self.finished_jobs(),
            (false, false) => running().map(|tasks| Tree { tasks, missing: None }),
            (false, true) => self.0.shared.find_finished(filter, running),
        }
    }

    /// A job's live tasks as a tree: each is followed by its children.
    pub fn tasks(&self, job: JobId) -> Pending<Vec<TaskInfo>> {
        self.call(Request::Tasks(job), expect!(Tasks))
    }

    /// The same, with those that have ended and were recorded. This and the next two block.
    pub fn all_tasks(&self, job: JobId) -> Result<Tree> {
        self.0.shared.all_tasks(job, self.tasks(job))
    }

    /// The top-level task of each recorded job that has ended, newest first.
    pub fn finished_jobs(&self) -> Result<Tree> {
        self.0.shared.finished_jobs()
    }

    /// Writes a job's records to a file, and says what that lacks.
    pub fn keep(&self, job: JobId, path: &std::path::Path) -> Result<Option<String>> {
        self.0.shared.keep(job, path)
    }

    pub fn sessions(&self) -> Pending<Vec<SessionInfo>> {
        self.call(Request::Sessions, expect!(Sessions))
    }

    /// Makes another session detach. It needs the operator's role.
    pub fn release(&self, session: PeerId) -> Pending<()> {
        self.act(Request::Release(session))
    }

    /// Every stop that can be used, oldest first.
    pub fn stops(&self) -> Vec<Arc<Stop>> {
        self.read(Engine::stops).into_iter().map(Stop::as_shown).collect()
    }

    /// The same, with the many hits of one breakpoint as one group.
    pub fn stop_groups(&self) -> Vec<StopGroup> {
        let shown =
            |group: StopGroup| StopGroup { stops: group.stops.into_iter().map(Stop::as_shown).collect() };
        self.read(Engine::stop_groups).into_iter().map(shown).collect()
    }

    pub fn armed_steps(&self) -> Vec<ArmedStep> {
        self.read(Engine::armed_steps)
    }

    pub fn points(&self) -> Vec<Point> {
        self.read(Engine::points)
    }

    pub fn catches(&self) -> Vec<CatchPoint> {
        self.read(Engine::catches)
    }

    /// Oldest first.
    pub fn snapshots(&self) -> Vec<Arc<Snapshot>> {
        self.read(Engine::snapshots)
    }

    pub fn events(&self) -> Vec<Event> {
        self.read(Engine::events)
    }

    fn set_point(&self, id: Option<u32>, mut spec: PointSpec) -> Pending<Point> {
        if let (Location::Line { file, line }, false) = (&spec.location, spec.is_in_cluster) {
            spec.anchor = self.0.files.anchor(&self.0.sources, file, *line).map(Box::new);
        }
        let doubts = Doubts {
            place: mismatch(&self.0.sources, &spec.location),
            condition: CHECKS
                .get()
                .zip(spec.condition.as_ref())
                .and_then(|(it, text)| (it.syntax)(text).err()),
        };
        self.call(Request::SetPoint { id, spec, doubts }, expect!(Point))
    }

    fn inspect(&self, stop: StopKey, frame: usize, what: Inspection) -> Pending<Scope> {
        let scratch = self.0.scratch.clone();
        self.call(Request::Inspect { stop, frame, what }, move |reply| match reply {
            Reply::Ran(mut outcome) => {
                scratch.lock().update(&mut outcome);
                Scope { variables: outcome.value.into_iter().collect(), live: true, printed: outcome.printed }
            }
            other => expect!(Scope)(other),
        })
    }

    /// The text, with the session's names as they are now.
    pub fn input(&self, text: &str) -> Input {
        self.0.scratch.lock().input(text)
    }

    fn act(&self, request: Request) -> Pending<()> {
        self.call(request, drop)
    }

    fn call<T>(&self, request: Request, unpack: impl Fn(Reply) -> T + Send + Sync + 'static) -> Pending<T> {
        if self.0.pid != std::process::id() {
            let why = "the session belongs to the process that this one was forked from";
            return Pending::failed(self.0.shared.clone(), Error::Closed(why.into()));
        }
        Pending::start(self.0.shared.clone(), request, unpack)
    }

    fn read<T>(&self, look: impl FnOnce(&Engine) -> T) -> T {
        look(&self.0.shared.state.lock().engine)
    }
}

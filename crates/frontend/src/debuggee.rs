//! The program under debug: a session, its cluster, and maybe a script. All that they do comes as one stream.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use hopstep_client::{Embedded, Tool};
use hopstep_session::{
    Error, JobId, Motion, Options, Pending, Session, Stop, StopKey, Target, TaskId, Update,
};
use parking_lot::Mutex;

use crate::script::Process;
use crate::{Keyboard, Script, Streams, in_script};

/// A wait that lasts this long says what it is for.
pub const EXPLAIN_AFTER: Duration = Duration::from_millis(600);
/// How often a watched job's owner is asked whether it has ended.
const WATCH_EVERY: Duration = Duration::from_millis(500);
const WATCH_AT_LEAST_EVERY: Duration = Duration::from_secs(5);

pub enum Happening {
    /// Steps land here, as `Update::Stopped`.
    Update(Update),
    /// A step is over. `from` is `None` for a pause, which has no `Update` if the task was paused already.
    StepEnded {
        from: Option<StopKey>,
        outcome: Result<Arc<Stop>, Error>,
    },
    /// A plain step has run off the end of the script, which is no failure.
    RanOut,
    Printed {
        stream: &'static str,
        text: String,
    },
    /// With its exit code, or 128 plus the signal that ended it.
    ScriptEnded(u8),
    JobEnded(JobId),
    /// Completes "The replay ...".
    ReplayEnded(String),
}

pub(crate) type Tell = Arc<dyn Fn(Happening) + Send + Sync>;

/// Dropping it ends the script, detaches, and stops an embedded cluster.
pub struct Debuggee {
    pub session: Session,
    /// Once a script that shares the terminal has started.
    pub keyboard: Option<Keyboard>,
    process: Option<Process>,
    watched: Arc<Mutex<BTreeSet<JobId>>>,
    cluster: PathBuf,
    python: PathBuf,
    tell: Tell,
    /// Their clients.
    replays: Vec<thread::JoinHandle<Tool>>,
    embedded: Option<Embedded>,
}

impl Debuggee {
    /// With a script but no cluster, this starts one for the script's own node to join. The script waits for [`Self::start`].
    pub fn connect(
        cluster: Option<&Path>,
        python: &Path,
        script: Option<&Script>,
        tell: impl Fn(Happening) + Send + Sync + 'static,
    ) -> Result<Self> {
        let sources = script.map(Script::folder).into_iter().collect::<Result<_>>()?;
        let (cluster, embedded) = match (cluster, script) {
            (Some(file), _) => (std::path::absolute(file)?, None),
            (None, Some(_)) => {
                let embedded = Embedded::start_for_debugger(python)?;
                (embedded.cluster_file(), Some(embedded))
            }
            (None, None) => {
                bail!("with no script to run, name a cluster: --cluster FILE or $HOPSTEP_CLUSTER")
            }
        };
        let session = Session::connect(Options { cluster: cluster.clone(), sources, ..Options::default() })?;
        let tell: Tell = Arc::new(tell);
        let (updates, relay) = (session.updates(), tell.clone());
        thread::spawn(move || updates.into_iter().for_each(|update| relay(Happening::Update(update))));
        let watched = Arc::default();
        let watcher = (session.clone(), Arc::downgrade(&watched), tell.clone());
        thread::spawn(move || watch_jobs(&watcher.0, &watcher.1, &watcher.2));
        Ok(Self {
            session,
            keyboard: None,
            process: None,
            watched,
            cluster,
            python: python.into(),
            tell,
            replays: Vec::new(),
            embedded,
        })
    }

    /// For opening this id or file. A file needs no cluster: this then starts one.
    pub fn connect_for_record(
        cluster: Option<&Path>,
        python: &Path,
        record: &str,
        tell: impl Fn(Happening) + Send + Sync + 'static,
    ) -> Result<Self> {
        if cluster.is_some() || record.parse::<TaskId>().is_ok() {
            return Self::connect(cluster, python, None, tell);
        }
        let embedded = Embedded::start(python, Some(2), &[])?;
        let mut debuggee = Self::connect(Some(&embedded.cluster_file()), python, None, tell)?;
        debuggee.embedded = Some(embedded);
        Ok(debuggee)
    }

    /// A script that is `debugged` stops on its first statement. Call this from a thread that outlives it.
    pub fn start(&mut self, script: &Script, debugged: bool) -> Result<()> {
        let mut command = script.command(&self.python, debugged.then(|| self.session.route()));
        match self.embedded {
            None => command.env("HOPSTEP_CLUSTER", &self.cluster),
            Some(_) => command.envs(debugged.then_some(("HOPSTEP_DEBUG_CLUSTER", &self.cluster))),
        };
        if script.streams == Streams::Shared {
            let (keyboard, input) =
                Keyboard::open().context("cannot make a terminal for the script's input")?;
            self.keyboard = Some(keyboard);
            command.stdin(input);
        }
        self.process = Some(Process::spawn(command, self.embedded.is_some(), self.tell.clone())?);
        Ok(())
    }

    /// What another `hopstep` command, such as `failures`, prints of this cluster. It runs in `folder`.
    pub fn command(&self, command: &str, arguments: &str, folder: &Path) -> Result<String> {
        let mut process = std::process::Command::new(&self.python);
        let Some(words) = shlex::split(arguments) else { bail!("a quote is not closed") };
        process.args(["-P", "-m", "hopstep", command]).args(words);
        process.env("HOPSTEP_CLUSTER", std::path::absolute(&self.cluster)?).current_dir(folder);
        let done = process.output()?;
        let [output, notices] = [&done.stdout, &done.stderr].map(|it| String::from_utf8_lossy(it));
        let text = format!("{output}{}", notices.trim_start_matches("hopstep: ")).trim_end().to_owned();
        if !done.status.success() {
            bail!("{text}");
        }
        Ok(text)
    }

    /// Runs a failed task's call again as marked work, with the modules in the folder `code` if one is given.
    /// [`Happening::ReplayEnded`] follows.
    pub fn replay(&mut self, task: TaskId, code: Option<&Path>) -> Result<JobId> {
        let (job, client) =
            crate::replay::start(&self.cluster, &self.session, task, code, self.tell.clone())?;
        self.replays.push(client);
        Ok(job)
    }

    /// From now on only `SIGKILL` ends this process before its script, which needs its pipes and maybe its cluster.
    pub fn outlast_script(&self) {
        self.process.iter().for_each(|_| crate::script::ignore_requests_to_end());
    }

    pub fn wait_for_script(&self) {
        self.process.iter().for_each(Process::wait);
    }

    pub fn end_script(&self) {
        self.process.iter().for_each(Process::end);
    }

    /// Returns at once. The landing or the failure is a [`Happening`].
    /// `frame` is an index into the backtrace. A launching task is not paused, so from its frames the stop's own task moves.
    pub fn step(&self, from: &Stop, frame: usize, motion: Motion) -> Result<()> {
        let is_own = from.backtrace().get(frame).is_none_or(|it| it.hops == 0);
        ensure!(
            is_own || !matches!(motion, Motion::Follow(Some(_)) | Motion::Into(Target::Name(_))),
            "the selected frame is of a task that is not paused: select one of the paused task, or pause that task"
        );
        let may_run_out = in_script(&from.node)
            && matches!(
                motion,
                Motion::Next | Motion::Until(_) | Motion::Step | Motion::StepOrInto | Motion::Finish
            );
        let motion = motion.in_frame(if is_own { frame as u32 } else { 0 });
        self.report_end(Some(from.key), may_run_out, self.session.step(from.key, motion, None));
        Ok(())
    }

    /// Like a step.
    pub fn pause(&self, task: TaskId) {
        self.report_end(None, false, self.session.pause(task, None));
    }

    /// Like a step, into a task that has ended.
    pub fn revisit(&self, goal: hopstep_session::Goal) {
        self.report_end(None, false, self.session.revisit(goal, None));
    }

    fn report_end(&self, from: Option<StopKey>, may_run_out: bool, landing: Pending<Arc<Stop>>) {
        let tell = self.tell.clone();
        thread::spawn(move || match landing.wait() {
            Err(Error::Closed(_)) => {}
            Err(Error::TaskFinished(_) | Error::MachineLost(_)) if may_run_out => tell(Happening::RanOut),
            Ok(stop) | Err(Error::Ambiguous { stop, .. }) => {
                tell(Happening::StepEnded { from, outcome: Ok(stop) })
            }
            outcome => tell(Happening::StepEnded { from, outcome }),
        });
    }

    /// Reports the job's end as [`Happening::JobEnded`].
    pub fn watch(&self, job: JobId) {
        self.watched.lock().insert(job);
    }

    /// The watched jobs that have not ended.
    pub fn jobs(&self) -> Vec<JobId> {
        self.watched.lock().iter().copied().collect()
    }

    pub fn is_paused(&self, key: StopKey) -> bool {
        self.session.stops().iter().any(|stop| stop.key == key)
    }
}

impl Drop for Debuggee {
    fn drop(&mut self) {
        self.end_script();
        self.session.detach();
    }
}

/// Asks after one job at a time, until the debuggee is dropped. A job with a paused task has not ended.
fn watch_jobs(session: &Session, watched: &Weak<Mutex<BTreeSet<JobId>>>, tell: &Tell) {
    while let Some(watched) = watched.upgrade() {
        let began = Instant::now();
        let mut jobs = watched.lock().clone();
        session.stops().iter().for_each(|stop| _ = jobs.remove(&stop.job));
        for job in jobs {
            if matches!(session.tasks(job).wait().as_deref(), Ok([]) | Err(Error::TaskFinished(_))) {
                watched.lock().remove(&job);
                tell(Happening::JobEnded(job));
            }
        }
        drop(watched);
        // Listing a huge job is work for its nodes, so it takes a small share of the time.
        thread::sleep((began.elapsed() * 10).clamp(WATCH_EVERY, WATCH_AT_LEAST_EVERY));
    }
}

//! The player finds a tape, and launches the runs of it: one that stops for a step, and one that is only compared.
//!
//! All of this blocks, so each step has a thread.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use hopstep_client::recordings::{self, NoRecord, Search, file};
use hopstep_client::replay::ending_of;
use hopstep_protocol::debug::{Candidate, LaunchDebug, StepId, Variable};
use hopstep_protocol::survey::{Response, Survey};
use hopstep_protocol::tapes::{
    Entry, Halt, Kind, Playback, Recording, Row, Tape, Taping, Wanted, is_among, key_of_refs,
};
use hopstep_protocol::worker::{self, FromWorker, Launch, Waiting};
use hopstep_protocol::{
    Blob, Call, Confinement, Failure, JobId, ObjectId, Outcome, Payload, TaskId, Ticket, wire,
};
use parking_lot::Mutex;

use super::connection::Connection;
use super::tree::{self, Parents, Tree};
use super::{Comparison, Goal, Past};
use crate::shared::Shared;
use crate::{Error, Inspection, Options, Pending, Reply, Request, Result, Stop, StopKey, TaskInfo};

/// The unseen run may take this long, and three times as long as the task did.
const COMPARED_WITHIN: Duration = Duration::from_secs(20);

/// Each takes a question to every node.
const READS_NAMED: u32 = 20;

pub(crate) struct Player {
    options: Options,
    /// Made when it is first needed. An error once the session has ended.
    connection: Mutex<Option<Result<Arc<Connection>>>>,
    /// The files that have been opened. An id can come again, so they serve their own stops, and what the cluster lacks.
    files: Mutex<BTreeMap<JobId, Arc<Recording>>>,
}

impl From<NoRecord> for Error {
    fn from(why: NoRecord) -> Self {
        match why {
            NoRecord::Forbidden(why) => Self::Forbidden(why),
            NoRecord::Lost(why) => Self::MachineLost(why),
            NoRecord::Gone(why) => Self::TaskFinished(why),
            NoRecord::Unreachable(why) => Self::Connect(why),
        }
    }
}

impl Player {
    pub fn new(options: Options) -> Self {
        Self { options, connection: Mutex::default(), files: Mutex::default() }
    }

    /// It does not wait, as a detach must not take longer for this.
    pub fn close(shared: Arc<Shared>) {
        thread::spawn(move || {
            let ended = Err(Error::Closed("the session has ended".into()));
            let connection = shared.player.connection.lock().replace(ended);
            connection.into_iter().flatten().for_each(|it| it.close());
        });
    }

    fn in_file(&self, id: ObjectId) -> Option<(Arc<Recording>, usize)> {
        let has = |tape: &Tape| is_among(id.0, tape.row.task, tape.returns.max(1).into());
        self.files.lock().values().find_map(|file| Some((file.clone(), file.tapes.iter().position(has)?)))
    }

    fn load(&self, path: &Path) -> Result<JobId> {
        let recording = tree::read(path)?;
        let job = recording.tapes.first().map(|tape| tape.row.job);
        let job = job.ok_or_else(|| Error::Invalid(format!("{} holds no task", path.display())))?;
        self.files.lock().insert(job, Arc::new(recording));
        Ok(job)
    }
}

type Surveyed = std::result::Result<Vec<Response>, String>;

impl Shared {
    pub(super) fn connection(self: &Arc<Self>) -> Result<Arc<Connection>> {
        let shared = Arc::downgrade(self);
        let show = move |printed: hopstep_protocol::Printed| {
            let Some(shared) = shared.upgrade() else { return };
            shared.act(|state| state.engine.on_run_printed(&printed));
        };
        let mut known = self.player.connection.lock();
        match &*known {
            Some(known) => known.clone(),
            None => known.insert(Ok(Arc::new(Connection::open(&self.player.options, show)?))).clone(),
        }
    }

    fn search(self: &Arc<Self>) -> Result<Search<impl FnMut(Survey) -> Surveyed>> {
        let connection = self.connection()?;
        Ok(Search::new(move |survey| connection.survey(survey)))
    }

    pub(crate) fn finished_jobs(self: &Arc<Self>) -> Result<Tree> {
        let mut search = self.search()?;
        let (rows, omitted) = search.rows(Wanted::Finished)?;
        let mut jobs: Vec<_> = rows.iter().map(|row| tree::task_info(row, None)).collect();
        jobs.sort_by_key(|job| Reverse(job.ended.as_ref().map(|it| it.ended)));
        Ok(Tree::of_jobs(jobs, omitted, search.lost_within(None)))
    }

    /// A job in which something that passes is still `running` has not ended, though some of its tasks have.
    pub(crate) fn find_finished(
        self: &Arc<Self>,
        filter: &crate::Filter,
        running: impl FnOnce() -> Result<Vec<TaskInfo>>,
    ) -> Result<Tree> {
        let mut search = self.search()?;
        let (mut rows, omitted) = search.rows(Wanted::Matching(filter.clone()))?;
        rows.sort_by_key(|row| (row.job, row.depth, row.ages[1]));
        rows.dedup_by_key(|row| row.job);
        if rows.iter().any(|row| row.task != row.job.0) {
            let running = std::collections::BTreeSet::from_iter(running()?.iter().map(|it| it.job));
            rows.retain(|row| row.task == row.job.0 || !running.contains(&row.job));
        }
        rows.sort_by_key(|row| row.ages[1]);
        let jobs = rows.iter().map(|row| tree::task_info(row, None)).collect();
        Ok(Tree::of_jobs(jobs, omitted, search.lost_within(None)))
    }

    /// What `of_cluster` gives, unless the engineer is in a kept file of this job, or only such a file has it.
    fn or_of_file<T>(
        self: &Arc<Self>,
        job: JobId,
        of_cluster: impl FnOnce() -> Result<T>,
        of_file: impl FnOnce(Arc<Recording>) -> T,
    ) -> Result<T> {
        let is_in_it =
            |stop: &Arc<Stop>| stop.past.as_ref().is_some_and(|it| it.is_kept && it.row.job == job);
        match self.player.in_file(job.0.result(0)) {
            Some((file, _)) if self.act(|state| state.engine.stops().iter().any(is_in_it)) => {
                Ok(of_file(file))
            }
            Some((file, _)) => Ok(of_cluster().unwrap_or_else(|_| of_file(file))),
            None => of_cluster(),
        }
    }

    pub(crate) fn all_tasks(self: &Arc<Self>, job: JobId, live: Pending<Vec<TaskInfo>>) -> Result<Tree> {
        self.or_of_file(job, || self.tasks_in_cluster(job, live), |file| Tree::of_file(&file))
    }

    /// `live` comes first, so that a task which ends meanwhile is in one list or the other.
    fn tasks_in_cluster(self: &Arc<Self>, job: JobId, mut live: Pending<Vec<TaskInfo>>) -> Result<Tree> {
        // A silent node holds up both questions, which then wait together.
        let early = live.poll(Duration::from_secs(1));
        let mut search = self.search()?;
        let (rows, omitted) = search.rows(Wanted::Rows(job))?;
        if omitted > 0 {
            let why = format!("job {job} has too many records to list: keep it, and list the file");
            return Err(Error::Invalid(why));
        }
        let live = match early.unwrap_or_else(|| live.wait()) {
            // Records outlive their client.
            Err(_) if !rows.is_empty() => Vec::new(),
            live => live?,
        };
        if rows.is_empty() && live.is_empty() {
            return Err(search.why_none(&format!("job {job}"), None).into());
        }
        Ok(Tree::of(&rows, live, |time| search.lost_within(time)))
    }

    pub(crate) fn keep(self: &Arc<Self>, job: JobId, path: &Path) -> Result<Option<String>> {
        let recording = self.or_of_file(job, || Ok(Arc::new(self.search()?.job(job)?)), |file| file)?;
        file::write(path, &recording)
            .map_err(|why| Error::Invalid(format!("cannot write {}: {why}", path.display())))?;
        Ok(recordings::gaps(&recording))
    }

    /// The ref that `expression` gives, that the parameter which it names was given as, or whose `get` returned it.
    fn ref_of(self: &Arc<Self>, stop: StopKey, frame: usize, expression: &str) -> Result<ObjectId> {
        let look = |what| -> Result<Vec<Variable>> {
            let unpack = |reply| match reply {
                Reply::Scope(scope) => scope.variables,
                Reply::Ran(outcome) => outcome.value.into_iter().collect(),
                _ => Vec::new(),
            };
            Pending::start(self.clone(), Request::Inspect { stop, frame, what }, unpack).wait()
        };
        if let Ok(task) = expression.trim().parse::<TaskId>() {
            return Ok(task.result(0));
        }
        let value = look(Inspection::Eval(expression.to_owned().into()))?.pop();
        if let Some(id) = value.and_then(|it| it.object) {
            return Ok(id);
        }
        let name = expression.replace(' ', "").replace('"', "'");
        let all_given = look(Inspection::Given)?;
        let given = |name: &str| all_given.iter().find(|it| it.name == name)?.object;
        if let Some(id) = given(&name) {
            return Ok(id);
        }
        let reads = look(Inspection::Reads(expression.to_owned().into()))?;
        match reads.iter().filter_map(|it| it.object).collect::<Vec<_>>()[..] {
            // Its value has most likely been computed from that one.
            [] if let Some(id) = given(&format!("first {name}")) => Ok(id),
            [] => Err(Error::Invalid(format!(
                "{expression} is not a ref, nor a parameter that a recorded task was given as one, \
                 nor a value as a get returned it while the task was debugged"
            ))),
            [only] if reads[0].name.is_empty() => Ok(only),
            ref several => Err(self.several_reads(expression, several)?),
        }
    }

    fn several_reads(self: &Arc<Self>, expression: &str, reads: &[ObjectId]) -> Result<Error> {
        let mut search = self.search()?;
        let mut message = match reads.len() {
            1 => format!(
                "a read gave a value like {expression}, of which Python has only one object; \
                 give `back` its task's id, or its ref:"
            ),
            count => {
                format!("{count} reads gave {expression}; give `back` one of their tasks' ids, or its ref:")
            }
        };
        let mut candidates = Vec::new();
        for (index, id) in (0..).zip(reads) {
            let kept = self.player.in_file(*id).map(|(file, index)| file.tapes[index].row.clone());
            let row = kept.or_else(|| (index < READS_NAMED).then(|| search.maker(*id).ok())?);
            let (function, args) = row.map(|it| (it.function, it.args)).unwrap_or_default();
            if index < READS_NAMED {
                let call =
                    if function.is_empty() { "no record".into() } else { format!("{function}({args})") };
                message += &format!("\n  {} {call}", id.0);
            }
            candidates.push(Candidate { index, task: id.0, function, args });
        }
        Ok(Error::SeveralReads { message, candidates })
    }
}

/// Begins the run that is to land the step, or fails the step.
pub(crate) fn revisit(shared: Arc<Shared>, step: StepId, goal: Goal, from: Option<Arc<Stop>>) {
    thread::spawn(move || {
        if let Err(error) = play(&shared, step, &goal, from.map(Stop::as_shown).as_deref()) {
            shared.act(|state| state.engine.fail_step(step, error));
        }
    });
}

/// A tape, and the rows of its job's launchers.
pub(super) struct Chosen {
    recording: Arc<Recording>,
    index: usize,
    launchers: Vec<Row>,
    /// Its own node has the files and libraries that it had.
    node: Option<Box<str>>,
}

impl Chosen {
    /// `is_kept` says that the question comes from a kept file.
    pub fn find(shared: &Arc<Shared>, id: ObjectId, is_kept: bool) -> Result<Self> {
        let kept = shared.player.in_file(id);
        let kept = kept.map(|(recording, index)| Self {
            launchers: tree::rows_of(&recording),
            recording,
            index,
            node: None,
        });
        match kept {
            Some(kept) if is_kept => Ok(kept),
            kept => Self::in_cluster(shared, id).or_else(|error| kept.ok_or(error)),
        }
    }

    fn in_cluster(shared: &Arc<Shared>, id: ObjectId) -> Result<Self> {
        let mut search = shared.search()?;
        let row = search.maker(id)?;
        let recording = Arc::new(search.tape(&row)?);
        let launchers = if row.depth == 0 { Vec::new() } else { search.rows(Wanted::Parents(row.job))?.0 };
        Ok(Self { recording, index: 0, launchers, node: Some(row.node.into()) })
    }

    pub fn tape(&self) -> &Tape {
        &self.recording.tapes[self.index]
    }

    pub fn blobs(&self) -> impl Iterator<Item = &Blob> {
        [self.tape().code, self.tape().function.group]
            .into_iter()
            .filter_map(|id| self.recording.blobs.get(&id))
    }

    /// Those of a call that runs its task again.
    pub fn options(&self) -> hopstep_protocol::Options {
        let tape = self.tape();
        let mut options = hopstep_protocol::Options {
            max_retries: 0,
            // A smaller machine must be able to open a file.
            milli_cpus: if self.node.is_some() { tape.milli_cpus } else { tape.milli_cpus.min(1000) },
            node: self.node.clone(),
            name: tape.name.clone(),
            ..Default::default()
        };
        options.set_labels(tape.row.labels.clone());
        options.change_process(|it| (it.env, it.trace) = (tape.env.clone(), tape.trace.clone()));
        options
    }

    /// A large value is kept beside the tape.
    pub fn whole(&self, id: ObjectId, value: &Outcome) -> Outcome {
        self.recording
            .values
            .get(&id)
            .filter(|_| value.is_value() && value.size() == 0)
            .unwrap_or(value)
            .clone()
    }

    pub fn result(&self, id: ObjectId) -> Option<Outcome> {
        let Tape { row, outcomes, .. } = self.tape();
        let index = id.0.serial.wrapping_sub(row.task.serial) as usize;
        outcomes.get(index).or(outcomes.first().filter(|it| !it.is_value())).map(|it| self.whole(id, it))
    }

    /// A ref's value, if it is large, or the task has read it alone or with all the refs in its arguments.
    pub fn value_read(&self, id: ObjectId) -> Option<Outcome> {
        let tape = self.tape();
        let read_in = |refs: &[ObjectId]| {
            let (key, index) = (key_of_refs(Kind::Get, refs), refs.iter().position(|it| *it == id)?);
            wire::decode::<(u64, Entry)>(&tape.script).map_while(|it| it.ok()).find_map(|pair| match pair {
                (its, Entry::Got(values)) if its == key && values.len() == refs.len() => {
                    Some(values[index].clone())
                }
                _ => None,
            })
        };
        self.recording
            .values
            .get(&id)
            .cloned()
            .or_else(|| read_in(&[id]))
            .or_else(|| read_in(&tape.args.refs))
    }

    /// The nearest first, as far as they have tapes.
    fn ancestors(&self, parents: &Parents) -> Vec<&Row> {
        let rows: BTreeMap<_, _> = self.launchers.iter().map(|row| (row.task, row)).collect();
        let parent = |row: &&Row| rows.get(&parents.of(row)?).copied().filter(|it| it.depth < row.depth);
        std::iter::successors(Some(&self.tape().row), parent).skip(1).collect()
    }
}

fn play(shared: &Arc<Shared>, step: StepId, goal: &Goal, from: Option<&Stop>) -> Result<()> {
    let (id, halt) = match goal {
        Goal::Open(name) => match name.parse::<TaskId>() {
            Ok(task) => (task.result(0), Halt::Entry),
            Err(why) if !Path::new(name).exists() => {
                return Err(Error::Invalid(format!("there is no such file, and {why}")));
            }
            Err(_) => (shared.player.load(Path::new(name))?.0.result(0), Halt::Entry),
        },
        Goal::Child(id, _) => (*id, Halt::Into),
        Goal::Rerun { .. } => unreachable!("the engine orders a copy for it"),
        Goal::Back { from, frame, expression } => (shared.ref_of(*from, *frame, expression)?, Halt::Return),
        Goal::Up(_) => match from.and_then(|stop| Some((stop.parent?, stop.task))) {
            Some((parent, child)) => (parent.result(0), Halt::Launch(child)),
            None => return Err(Error::Invalid("no task that has a record launched this one".into())),
        },
    };
    let is_kept = match goal {
        Goal::Open(name) => name.parse::<TaskId>().is_err(),
        _ => from.and_then(|stop| stop.past.as_ref()).is_some_and(|past| past.is_kept),
    };
    let chosen = Chosen::find(shared, id, is_kept)?;
    let (tape, connection) = (chosen.tape(), shared.connection()?);
    if !tape.is_whole {
        let Row { function, task, .. } = &tape.row;
        return Err(Error::TaskFinished(format!(
            "the record of {function} (task {task}) was too large to keep"
        )));
    }
    // Those of its launch of the task `below`, if the session has come through that.
    let frames_of = |row: &Row, below: TaskId| {
        let (from, past) =
            from.and_then(|stop| Some((stop, stop.past.as_ref()?))).filter(|_| halt != Halt::Return)?;
        if from.task == row.task {
            return matches!(goal, Goal::Child(_, true)).then(|| from.raw.paused.frames.clone());
        }
        let belows = std::iter::once(from.task).chain(past.ancestors.iter().map(|(it, _)| it.task));
        let mut known = past.ancestors.iter().zip(belows);
        known
            .find(|((it, _), its)| (it.task, *its) == (row.task, below))
            .map(|((_, frames), _)| frames.clone())
    };
    let parents =
        Parents::among(&chosen.launchers, from.map(|stop| stop.task).into_iter().chain([tape.row.job.0]));
    let rows = chosen.ancestors(&parents);
    let belows = std::iter::once(tape.row.task).chain(rows.iter().map(|it| it.task));
    let with_frames = |(&row, below): (&&Row, _)| (row.clone(), frames_of(row, below).unwrap_or_default());
    let ancestors = rows.iter().zip(belows).map(with_frames).collect();
    let (row, parent) = (tape.row.clone(), parents.of(&tape.row));
    let past = Arc::new(Past {
        row,
        parent,
        is_kept: chosen.node.is_none(),
        ancestors,
        comparison: Comparison::default(),
    });

    let [seen, unseen] = [(); 2].map(|()| connection.mint.lock().task(1));
    let marking = shared.act(|state| {
        let (marking, edits) = (Some(state.engine.route()), state.engine.config_version());
        let is_wanted = state.engine.expect_run(step, JobId(seen), past.clone());
        is_wanted.then(|| LaunchDebug { marking, edits, ..Default::default() })
    });
    let Some(marking) = marking else { return Ok(()) };
    let runs = Runs { connection: &connection, chosen: &chosen, marking };
    thread::scope(|scope| {
        scope.spawn(|| {
            if let Some(how) = runs.compare(unseen) {
                shared.act(|state| state.engine.note_difference(&past, how));
            }
            past.comparison.conclude(None);
        });
        let error = match runs.run(seen, Some((step, halt)), None) {
            Ok(None) => Error::TaskFinished(format!("the run of {past} has ended with no line to stop on")),
            Ok(Some(how)) => {
                let error = Error::TaskFinished(format!("the run of {past} has ended early: {how}"));
                shared.act(|state| state.engine.note_difference(&past, how));
                error
            }
            Err(error) => error,
        };
        shared.act(|state| state.engine.end_run(step, JobId(seen), error));
    });
    Ok(())
}

struct Runs<'a> {
    connection: &'a Connection,
    chosen: &'a Chosen,
    marking: LaunchDebug,
}

impl Runs<'_> {
    fn compare(&self, task: TaskId) -> Option<String> {
        let row = &self.chosen.tape().row;
        let Some([started, ended]) = row.times else {
            let error = row.outcome.as_ref().map_or_else(String::as_str, String::as_str);
            return Some(format!("only its arguments were recorded, as it did not end by itself ({error})"));
        };
        let timeout = ended.saturating_sub(started).saturating_mul(3).saturating_add(COMPARED_WITHIN);
        self.run(task, None, Some(timeout))
            .unwrap_or_else(|why| Some(format!("it could not be compared: {why}")))
    }

    /// Waits for the run's end, and gives its first difference.
    fn run(
        &self,
        task: TaskId,
        stop: Option<(StepId, Halt)>,
        timeout: Option<Duration>,
    ) -> Result<Option<String>> {
        let (tape, recording, client) = (self.chosen.tape(), &self.chosen.recording, &self.connection.client);
        let mut options = hopstep_protocol::Options { timeout, ..self.chosen.options() };
        options.tenant.taping = Taping::Replay;
        options.confine(Confinement::of(JobId(task)));
        // Its process keeps the tape for good.
        options.change_process(|it| it.max_calls = 1);
        let playback = Playback { tape: tape.clone(), values: recording.values.clone(), stop };
        let args = Payload { bytes: wire::encode_one(&playback).into(), refs: Vec::new() };
        let call = Call { task, code: tape.code, function: tape.function, args, deps: Vec::new(), options };
        for blob in self.chosen.blobs() {
            client.send(FromWorker::Define(blob.clone()));
        }
        let debug = Some(Box::new(self.marking.clone()));
        client.send(FromWorker::Launch(Launch { by: Ticket::CLIENT, call, debug }));
        let get = |request| FromWorker::Get(Waiting::aside(Ticket::CLIENT, request, task.result(0), None));
        let reply = self.connection.ask(get).map_err(Error::MachineLost)?;
        client.send(FromWorker::Release(task.result(0)));
        let worker::Reply::Got(outcomes) = reply else { unreachable!("a get was answered with {reply:?}") };
        let unread = || Error::Invalid("its worker could not read the record".into());
        match outcomes.into_iter().next() {
            Some(Outcome::Value(value)) => wire::decode_one(&value.bytes).map_err(|_| unread()),
            Some(error @ Outcome::Raised(_)) => {
                Err(Error::TaskFinished(format!("its run {}", ending_of(&error).words)))
            }
            Some(Outcome::Failed(Failure::Crashed, why)) => Err(Error::MachineLost(why)),
            Some(Outcome::Failed(_, why)) => Err(Error::TaskFinished(why)),
            _ => Err(unread()),
        }
    }
}

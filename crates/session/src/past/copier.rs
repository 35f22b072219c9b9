//! Launches a copy, and tells of its end beside its original's. All of this blocks, so each copy has a thread.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use hopstep_client::replay::{Prober, Replay, changes, ending_of, mend_by, only_outcome};
use hopstep_protocol::debug::{Ending, StepId};
use hopstep_protocol::survey::{FailedCall, Question, Survey};
use hopstep_protocol::worker::{FromWorker, Waiting};
use hopstep_protocol::{Call, Confinement, Failure, JobId, Options, Outcome, Role, TaskId, Tenant, Ticket};

use super::connection::Connection;
use super::player::Chosen;
use crate::shared::Shared;
use crate::{Error, Result};

/// The event of a copy's end waits no longer for a silent node.
const ENDS_WITHIN: Duration = Duration::from_secs(1);

/// A call that runs again, confined.
#[derive(Debug)]
pub struct Copy {
    /// The original.
    pub of: TaskId,
    pub function: String,
    /// A catch has made it, and not `rerun`.
    pub is_caught: bool,
    /// The original is in a kept file.
    pub is_kept: bool,
}

#[derive(Debug)]
pub struct Order {
    pub copy: Arc<Copy>,
    /// With none, the call is in the original's record.
    pub call: Option<Box<FailedCall>>,
    /// A folder whose modules take the place of the call's.
    pub code: Option<PathBuf>,
    /// The rerun that is to land in it.
    pub step: Option<StepId>,
}

pub(crate) fn run_copy(shared: Arc<Shared>, mut order: Order) {
    thread::spawn(move || {
        let mut job = None;
        let outcome = run(&shared, &mut order, &mut job);
        shared.act(|state| state.engine.end_copy(&order, job, outcome));
        if let (Some(job), Ok(connection)) = (job, shared.connection()) {
            connection.client.send(FromWorker::Release(job.0.result(0)));
        }
    });
}

pub(crate) fn end_run(shared: Arc<Shared>, job: JobId) {
    thread::spawn(move || {
        let Ok(connection) = shared.connection() else { return };
        kill(&connection, job);
        // Its top-level task may be on no node.
        connection.client.send(FromWorker::Cancel(job.0.result(0)));
    });
}

fn kill(connection: &Connection, job: JobId) {
    let question = Question::EndRun(Confinement::of(job).run);
    _ = connection.survey(Survey { question, asks_nodes: true, clients: Vec::new(), within: ENDS_WITHIN });
}

/// It runs the engineer's code too, so it is confined.
fn probe(connection: &Connection, call: FailedCall) -> std::result::Result<Outcome, String> {
    let mut replay = Replay::new(call, &mut connection.mint.lock());
    let job = replay.job();
    replay.call.options.confine(Confinement::of(job));
    let get = |id| connection.ask(|it| FromWorker::Get(Waiting::aside(Ticket::CLIENT, it, id, None)));
    let outcome = replay.run(|message| connection.client.send(message), get);
    kill(connection, job);
    outcome
}

fn run(shared: &Arc<Shared>, order: &mut Order, launched: &mut Option<JobId>) -> Result<String> {
    let (connection, Copy { of, function, is_kept, .. }) = (shared.connection()?, &*order.copy);
    let mut call =
        order.call.take().map_or_else(|| recorded_call(shared, *of, *is_kept), |call| Ok(*call))?;
    if let Some(folder) = &order.code {
        let prober = Prober { run: &mut |call| probe(&connection, call), is_confined: true };
        for notice in mend_by(prober, &mut call, folder).map_err(Error::Invalid)? {
            shared.act(|state| state.engine.tell_of_code(*of, notice));
        }
    }
    let max_retries = call.call.options.max_retries;
    let mut replay = Replay::new(call, &mut connection.mint.lock());
    let (job, options) = (replay.job(), &mut replay.call.options);
    // It outlives a machine as its original would, but one exception is the answer.
    (options.max_retries, options.retry_exceptions) = (max_retries, None);
    let namer = Some(options.namer());
    options.tenant =
        Tenant { is_engineer: connection.client.identity().role == Role::Engineer, ..Tenant::default() };
    options.confine(Confinement { namer, ..Confinement::of(job) });
    let marking = shared.act(|state| {
        let engine = &mut state.engine;
        engine.expect_copy(job, order).then(|| (engine.route(), engine.config_version()))
    });
    let (route, edits) = marking.ok_or(Error::Cancelled)?;
    *launched = Some(job);
    let (blobs, results) = (replay.blobs.clone(), Vec::from_iter(replay.call.results()));
    let messages = blobs.into_iter().map(FromWorker::Define).chain(replay.messages(route, edits));
    messages.for_each(|message| connection.client.send(message));

    let get = |id| connection.ask(|it| FromWorker::Get(Waiting::aside(Ticket::CLIENT, it, id, None)));
    let outcomes =
        results.iter().map(|id| get(*id).map(only_outcome)).collect::<std::result::Result<Vec<_>, _>>();
    results[1..].iter().for_each(|id| connection.client.send(FromWorker::Release(*id)));
    let outcomes = outcomes.map_err(Error::MachineLost)?;
    let Ending { words: ending, pickle } = match outcomes.first() {
        Some(Outcome::Failed(Failure::Cancelled, how)) => {
            kill(&connection, job);
            let why = how.find(", as ").map_or("", |at| &how[at..]);
            Ending { words: format!("was ended{why}"), pickle: None }
        }
        _ => Ending::of_all(outcomes.iter().map(ending_of)),
    };
    if let Some(at) = ending.find("node ").filter(|_| ending.contains(Confinement::REFUSAL)) {
        return Err(Error::StopRefused(format!(
            "{function} (task {of}) is not copied, as {}",
            &ending[at..]
        )));
    }
    let recorded = || {
        let chosen = Chosen::find(shared, of.result(0), *is_kept).ok()?;
        let all = (0..results.len() as u32).map_while(|index| chosen.result(of.result(index)));
        Some(Ending::of_all(all.map(|it| ending_of(&it))))
    };
    let before = shared.act(|state| state.engine.ending_of_original(*of)).or_else(recorded);
    let before = before.unwrap_or_else(|| Ending { words: "has no result yet".into(), pickle: None });
    // An object is shown only by its type, and a long value by its start.
    let hidden = before.pickle.zip(pickle).filter(|_| ending.contains('<') || ending.contains("..."));
    let changes = match hidden.and_then(|(old, new)| changes(&old, &new)) {
        Some(changes) if changes.is_empty() => ". They are equal".into(),
        Some(changes) => format!(". In the copy's, {}", changes.join("; ")),
        None => String::new(),
    };
    Ok(format!("the copy of {function} {ending}; the original (task {of}) {}{changes}", before.words))
}

/// The values of refs inside its arguments come from the records of the tasks that made them.
fn recorded_call(shared: &Arc<Shared>, task: TaskId, is_kept: bool) -> Result<FailedCall> {
    let chosen = Chosen::find(shared, task.result(0), is_kept)?;
    let tape = chosen.tape();
    let (client, user) = (tape.row.job.client().map_or(0, |it| it.0), tape.row.user.clone());
    let tenant = Tenant { client, user, ..Tenant::default() };
    let options = Options { returns: tape.returns, tenant, ..chosen.options() };
    let mut objects: Vec<_> = tape.deps.iter().map(|(id, value)| (*id, chosen.whole(*id, value))).collect();
    let mut seen: BTreeSet<_> = objects.iter().map(|it| it.0).collect();
    let mut unvisited: Vec<_> =
        tape.args.refs.iter().chain(objects.iter().flat_map(|it| it.1.refs())).copied().collect();
    while let Some(id) = unvisited.pop() {
        let made = || Chosen::find(shared, id, is_kept).ok()?.result(id);
        if let Some(value) = seen.insert(id).then(|| chosen.value_read(id).or_else(made)).flatten() {
            unvisited.extend(value.refs());
            objects.push((id, value));
        }
    }
    let (args, deps) = (tape.args.clone(), tape.deps.iter().map(|it| it.0).collect());
    let call = Call { task, code: tape.code, function: tape.function, args, deps, options };
    Ok(FailedCall { call, attempt: tape.row.attempt, blobs: chosen.blobs().cloned().collect(), objects })
}

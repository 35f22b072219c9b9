//! Holding back the saved job that a retry submits in place of one that is paused.
//!
//! The submitter need not be debugged, so nothing asks the session. Its `Guard` stands on every node instead.
//! A job's owner decides whether the job is a twin, and does not send its top-level task. If that has gone already,
//! executors hold back those of the job's tasks that would repeat a paused one.

use std::collections::{BTreeMap, BTreeSet};

use hopstep_protocol::debug::{AttemptAt, Guard, GuardNotice, Leaves, Notice, Twins};
use hopstep_protocol::worker::{Reply, RequestId};
use hopstep_protocol::{Call, JobId, Origin, PeerId, Spec, TaskId, Ticket, WorkerId};
use hopstep_runtime::view::executor::AttemptState;
use hopstep_runtime::view::timers::Alarm;
use hopstep_runtime::view::{executor, requests};
use hopstep_runtime::{DebugAttempt, Runtime};

use crate::adoption::{copies, keys, newcomers, siblings};
use crate::runtime::{Host, Owned};
use crate::send::notify;
use crate::state::{attempt_state, change_attempt, change_task, tasks_where};
use crate::steps::halt;
use crate::{listing, subscriptions};

/// How many of one attempt's jobs are taken for twins when the calls cannot be compared.
const MAX_UNCOMPARED: usize = 16;

/// By session and guarded job.
#[derive(Default)]
pub struct Guards(BTreeMap<(PeerId, JobId), Guarded>);

struct Guarded {
    guard: Guard,
    /// No candidate here outdoes another.
    twins: Vec<Candidate>,
    told: Twins,
}

/// A job of the guarded one's function, from a retry above its submitter.
struct Candidate {
    job: JobId,
    /// Only the jobs of one retry compete, as each retry has a twin of its own.
    retries: Vec<(PeerId, Ticket)>,
    submitter: (PeerId, Ticket),
    /// It came after as many other submits as the guarded job did.
    is_in_turn: bool,
    /// The guarded call's leaves that its own lacks, unless either's top-level task has ended.
    lacks: Option<Leaves>,
    has_started: bool,
}

impl Guards {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has(&self, session: PeerId, job: JobId) -> bool {
        self.0.contains_key(&(session, job))
    }

    pub fn has_any_of(&self, session: PeerId) -> bool {
        self.0.keys().any(|(its, _)| *its == session)
    }

    pub fn by_session(&self) -> BTreeMap<PeerId, Vec<Guard>> {
        let mut all: BTreeMap<_, Vec<_>> = BTreeMap::new();
        self.0.iter().for_each(|((session, _), it)| all.entry(*session).or_default().push(it.guard.clone()));
        all
    }

    pub fn holds_work_for(&self, session: PeerId) -> bool {
        self.0.iter().any(|((its, _), guarded)| *its == session && guarded.told.waiting.is_some())
    }
}

impl Candidate {
    /// A twin lacks only what changes between attempts, and a sibling lacks that and more. Of one attempt's jobs that
    /// cannot be told apart only one waits, so a stream of them is not held up.
    fn outdoes(&self, other: &Self) -> bool {
        match (&self.lacks, &other.lacks) {
            _ if self.retries != other.retries => false,
            (Some(own), Some(others)) if own == others => {
                self.submitter == other.submitter && !other.is_in_turn
            }
            (Some(own), Some(others)) => own.is_subset(others),
            _ => false,
        }
    }
}

impl Guarded {
    fn consider(&mut self, job: JobId, origin: &Origin, leaves: Option<&Leaves>, has_started: bool) {
        let turn = |origin: &Origin| Some(origin.submitters().next()?.submitted.as_ref()?.turn);
        let Some(submitter) = origin.submitters().next() else { return };
        let new = Candidate {
            job,
            retries: origin.retries().map(|it| it.attempt).collect(),
            submitter: submitter.attempt,
            is_in_turn: turn(origin) == turn(&self.guard.origin),
            lacks: leaves.filter(|_| !self.guard.leaves.is_empty()).map(|leaves| &self.guard.leaves - leaves),
            has_started,
        };
        let uncompared = self.twins.iter().filter(|it| it.lacks.is_none() && it.submitter == new.submitter);
        let has_room = new.lacks.is_some() || new.is_in_turn || uncompared.count() < MAX_UNCOMPARED;
        if has_room && !self.twins.iter().any(|old| old.job == job || old.outdoes(&new)) {
            self.twins.retain(|old| !new.outdoes(old));
            self.twins.push(new);
        }
    }

    /// A retry that gives the same key has the guarded job again, and so no twin of it.
    fn others(&self) -> impl Iterator<Item = &Candidate> {
        self.twins.iter().filter(|it| it.job != self.guard.job)
    }
}

pub(crate) fn set_guards(rt: &mut Runtime<impl Host>, session: PeerId, id: u64, guards: Vec<Guard>) {
    if !guards.is_empty() {
        subscriptions::welcome(rt, session);
    }
    replace_guards(rt, session, guards);
    subscriptions::answer_broadcast(rt, session, Notice::Guarded(id));
}

pub(super) fn replace_guards(rt: &mut Runtime<impl Host>, session: PeerId, guards: Vec<Guard>) {
    let mut old: BTreeMap<_, _> = rt.agent.guards.0.extract_if(.., |key, _| key.0 == session).collect();
    for guard in guards {
        if rt.agent.limits.is_detached(session, guard.account) {
            continue;
        }
        let key = (session, guard.job);
        let (is_known, twins, told) = match old.remove(&key) {
            Some(old) if old.guard.leaves == guard.leaves => (true, old.twins, old.told),
            old => (false, Vec::new(), old.map(|it| it.told).unwrap_or_default()),
        };
        rt.agent.guards.0.insert(key, Guarded { guard, twins, told });
        if !is_known {
            consider_running_jobs(rt, key);
        }
    }
    newcomers::on_guards_changed(rt);
    review_twins(rt);
}

pub(crate) fn end_guards(rt: &mut Runtime<impl Host>, session: PeerId) {
    end_guards_where(rt, |its, _| its == session)
}

/// For a job that has been paused for as long as it may.
pub(crate) fn end_guards_for(rt: &mut Runtime<impl Host>, session: PeerId, job: JobId) {
    end_guards_where(rt, |its, guard| (its, guard.account) == (session, job))
}

fn end_guards_where(rt: &mut Runtime<impl Host>, has_ended: impl Fn(PeerId, &Guard) -> bool) {
    if rt.agent.guards.0.extract_if(.., |key, it| has_ended(key.0, &it.guard)).count() > 0 {
        newcomers::on_guards_changed(rt);
        review_twins(rt);
    }
}

fn consider_running_jobs(rt: &mut Runtime<impl Host>, key: (PeerId, JobId)) {
    // A job that still runs has such a task: its top-level one, or one whose parent has ended.
    let has_no_parent = |owned: &Owned| owned.launcher.is_none_or(|by| !rt.executor.is_working(by));
    let tasks = tasks_where(rt, |it| it.spec.call.options.origin.is_some() && has_no_parent(it));
    let specs = tasks.iter().map(|task| rt.owner[task].spec.clone());
    let jobs: BTreeMap<_, _> = specs.map(|spec| (spec.job, spec)).collect();
    for (job, spec) in jobs {
        let is_kept_back = |top: &Owned| {
            top.debug.record.as_ref().is_some_and(|it| it.is_twin || it.asking && top.attempt == 1)
        };
        let has_started = rt.owner.get(&job.0).is_none_or(|top| !is_kept_back(top));
        if consider_job(rt, &[key], &spec, has_started) && !has_started {
            change_task(rt, job.0, |state| state.is_twin = true);
        }
    }
}

/// `spec` is of any task of the job. Says whether any of these guards is concerned.
fn consider_job(
    rt: &mut Runtime<impl Host>,
    guards: &[(PeerId, JobId)],
    spec: &Spec,
    has_started: bool,
) -> bool {
    let Some(origin) = spec.call.options.origin.as_deref().and_then(Origin::of_job) else { return false };
    let (mut concerned, mut leaves) = (Vec::new(), None);
    for key in guards {
        let guarded = &rt.agent.guards.0[key].guard.origin;
        let rivals = origin.rival_submitters(guarded);
        let is_kin = origin.may_repeat(guarded)
            || origin.is_repeated_by(guarded)
            || rivals.is_some_and(|[own, other]| own.place() == other.place());
        if (is_kin || rivals.is_some()) && listing::may_see(rt, key.0, spec) {
            leaves = leaves.or_else(|| leaves_of(rt, spec.job.0));
            // A retry that launches in another order gives the submitter another place.
            if is_kin || leaves.as_ref() == Some(&rt.agent.guards.0[key].guard.leaves) {
                concerned.push(key);
            }
        }
    }
    for key in &concerned {
        let guarded = rt.agent.guards.0.get_mut(key);
        guarded.into_iter().for_each(|it| it.consider(spec.job, &origin, leaves.as_ref(), has_started));
    }
    !concerned.is_empty()
}

fn leaves_of(rt: &mut Runtime<impl Host>, task: TaskId) -> Option<Leaves> {
    Some(keys::inputs_of_task(rt, task)?.leaves(&mut rt.agent.adoptions.digests))
}

/// For a task that a session has just marked.
pub(crate) fn tell_leaves_if_submitted(rt: &mut Runtime<impl Host>, session: PeerId, task: TaskId) {
    let spec = &rt.owner[&task].spec;
    if spec.job.0 == task
        && spec.call.options.origin.is_some()
        && let Some(leaves) = leaves_of(rt, task)
    {
        notify(rt, session, Notice::Guard(GuardNotice::Leaves(JobId(task), leaves)));
    }
}

/// For a job that has just been assigned here.
pub(crate) fn hold_job_if_twin(rt: &mut Runtime<impl Host>, job: JobId) {
    if rt.agent.guards.is_empty() {
        return;
    }
    let guards: Vec<_> = rt.agent.guards.0.keys().copied().collect();
    if consider_job(rt, &guards, &rt.owner[&job.0].spec.clone(), false) {
        change_task(rt, job.0, |state| state.is_twin = true);
        review_twins(rt);
    }
}

/// For a job that is being submitted here.
pub(crate) fn note_submit(rt: &mut Runtime<impl Host>, call: &Call) {
    let (job, Some(origin)) = (JobId(call.task), &call.options.origin) else { return };
    let mut is_guarded = false;
    for guarded in rt.agent.guards.0.values_mut().filter(|it| it.guard.job == job) {
        guarded.twins.retain(|it| it.job != job);
        guarded.consider(job, origin, Some(&guarded.guard.leaves.clone()), true);
        is_guarded = true;
    }
    if is_guarded {
        review_twins(rt);
    }
}

/// For an attempt that has its code, without which its function's name is not known.
#[inline]
pub(crate) fn hold_attempt_if_twin(rt: &mut Runtime<impl Host>, ticket: Ticket) -> bool {
    let has_guards = !rt.agent.guards.is_empty();
    let may_wait = has_guards || !rt.agent.naming_stops.is_empty() || rt.agent.census.may_have(ticket);
    let waits = may_wait && review_attempt(rt, ticket);
    if waits && has_guards {
        review_twins(rt);
    }
    waits
}

/// A guard may have come while the worker loaded the attempt's code and arguments.
pub(crate) fn hold_loaded_if_twin(
    rt: &mut Runtime<impl Host>,
    worker: WorkerId,
    ticket: Ticket,
    request: RequestId,
    blocks: bool,
) {
    let waits = rt.executor.is_working(ticket)
        && rt.executor[&ticket].worker() == Some(worker)
        && attempt_state(rt, ticket).is_none_or(|state| !state.is_twin)
        && is_barred(rt, &rt.executor[&ticket].spec);
    if !(waits && blocks) {
        return requests::answer(rt, worker, request, Reply::Room(!waits));
    }
    rt.timers.cancel(Alarm::Loading(ticket));
    executor::begin_wait(rt, ticket);
    change_attempt(rt, ticket, |state| (state.is_twin, state.start_request) = (true, Some(request)));
    review_twins(rt);
}

fn is_barred(rt: &Runtime<impl Host>, spec: &Spec) -> bool {
    rt.agent.guards.0.iter().any(|(key, it)| is_barred_by(rt, key.0, &it.guard, spec))
}

fn is_task(rt: &Runtime<impl Host>, spec: &Spec, (depth, function): &(u32, String)) -> bool {
    *depth == spec.depth && function == rt.blobs.function_name(&spec.call)
}

fn is_barred_by(rt: &Runtime<impl Host>, session: PeerId, guard: &Guard, spec: &Spec) -> bool {
    guard.started.contains(&spec.job)
        && (spec.depth == 0 || guard.tasks.iter().any(|task| is_task(rt, spec, task)))
        && listing::may_see(rt, session, spec)
}

/// The paused tasks of guarded jobs that the attempt is a copy of.
pub(super) fn pauses_repeated_by(rt: &Runtime<impl Host>, ticket: Ticket) -> BTreeSet<AttemptAt> {
    let (spec, lane) = (&rt.executor[&ticket].spec, rt.executor[&ticket].debug.lane());
    let mut pauses = BTreeSet::new();
    for (&(session, _), Guarded { guard, .. }) in &rt.agent.guards.0 {
        if is_barred_by(rt, session, guard, spec) && !rt.agent.leases.is_released(session) {
            let is_twin = guard.standstill.equal.contains(&spec.job) || lane == Some(session);
            let is_same_call =
                |digest| spec.depth > 0 && digest == siblings::bare_fingerprint(rt, &spec.call, 0).digest;
            let paused = guard.standstill.paused.iter();
            let alike = paused
                .filter(|(_, (task, digest))| is_task(rt, spec, task) && (is_twin || is_same_call(*digest)));
            pauses.extend(alike.map(|(at, _)| *at));
        }
    }
    pauses
}

/// Has the pauses released whose guards hold this job back. Only their sessions know them.
pub(crate) fn release_ahead_of(rt: &mut Runtime<impl Host>, job: JobId) {
    let bars = |it: &Guarded| it.guard.started.contains(&job) || it.others().any(|it| it.job == job);
    let keys = Vec::from_iter(rt.agent.guards.0.iter().filter(|(_, it)| bars(it)).map(|(key, _)| *key));
    keys.into_iter().for_each(|(session, job)| notify(rt, session, Notice::Guard(GuardNotice::Release(job))));
}

/// Says whether the attempt waits to start.
pub(crate) fn review_attempt(rt: &mut Runtime<impl Host>, ticket: Ticket) -> bool {
    let waits = review_start(rt, ticket);
    copies::review_standstill(rt, ticket);
    waits
}

fn review_start(rt: &mut Runtime<impl Host>, ticket: Ticket) -> bool {
    let is_asking = copies::awaits_word(rt, ticket);
    let Some(attempt) = rt.executor.get(&ticket) else { return false };
    let is_barred =
        is_asking || is_barred(rt, &attempt.spec) || !copies::others_holding(rt, ticket).is_empty();
    let worker = attempt.worker();
    let waits = attempt_state(rt, ticket).is_some_and(|state| state.is_twin);
    if is_barred == waits || is_barred && !executor::unschedule(rt, ticket) {
        return waits;
    }
    let request = attempt_state(rt, ticket).and_then(|state| state.start_request);
    change_attempt(rt, ticket, |state| (state.is_twin, state.start_request) = (is_barred, None));
    if let Some((worker, request)) = worker.zip(request) {
        requests::answer(rt, worker, request, Reply::Room(true));
        executor::end_wait(rt, ticket);
        return false;
    }
    match rt.executor.get(&ticket).map(|attempt| attempt.state) {
        Some(AttemptState::Preparing(_)) if is_barred => rt.executor.add_prerequisite(ticket),
        _ => executor::prerequisite_ready(rt, ticket),
    }
    is_barred
}

/// Holds exactly what the guards call for, and tells their sessions.
fn review_twins(rt: &mut Runtime<impl Host>) {
    for task in tasks_where(rt, |owned| owned.debug.record.as_ref().is_some_and(|state| state.is_twin)) {
        if !rt.agent.guards.0.values().flat_map(Guarded::others).any(|it| it.job.0 == task) {
            halt::open_gates(rt, task, |state| state.is_twin = false);
        }
    }
    let submitted = rt.executor.iter().filter(|(_, it)| it.spec.call.options.origin.is_some());
    let mut held: Vec<_> = submitted.map(|(ticket, _)| *ticket).collect();
    held.sort_unstable();
    held.retain(|ticket| review_attempt(rt, *ticket));
    for key @ (session, job) in rt.agent.guards.0.keys().copied().collect::<Vec<_>>() {
        let guarded = &rt.agent.guards.0[&key];
        let (started, waiting): (Vec<_>, Vec<_>) = guarded.others().partition(|it| it.has_started);
        let specs = held.iter().filter_map(|ticket| Some(&rt.executor.get(ticket)?.spec));
        let barred = specs.filter(|spec| is_barred_by(rt, session, &guarded.guard, spec));
        let twins = Twins {
            started: started.iter().map(|it| it.job).collect(),
            equal: started.iter().filter(|it| it.lacks == Some(Leaves::new())).map(|it| it.job).collect(),
            waiting: waiting.iter().map(|it| it.job).chain(barred.map(|spec| spec.job)).next(),
        };
        if twins != guarded.told {
            notify(rt, session, Notice::Guard(GuardNotice::Twins(job, twins.clone())));
            rt.agent.guards.0.entry(key).and_modify(|it| it.told = twins);
        }
    }
}

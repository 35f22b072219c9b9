//! The keywords of `cancel`, and cancelling a whole job or all of somebody's.
//!
//! A job's result is fixed first, so that no task can catch a child's cancellation and return.

use std::collections::BTreeSet;
use std::time::Duration;

use hopstep_protocol::peer::Abort;
use hopstep_protocol::survey::{Answer, CancelOrder, Question, Target, Whose};
use hopstep_protocol::{Failure, GuestKind, Identity, JobId, Outcome, PeerId, Spec, TaskId, Tenant, Ticket};
use rustc_hash::FxHashMap;

use super::permits;
use super::questions::tell_nodes;
use crate::timers::Alarm;
use crate::{Host, Runtime, executor, owner, saved};

/// The order reaches the nodes at different times, and meanwhile a task can come to one that has had it.
pub(super) const REFUSES_LAUNCHES_FOR: Duration = Duration::from_secs(5);
/// A client never stops dialling, and a laptop can stay shut for a holiday.
pub(super) const CLIENT_RETURNS_WITHIN: Duration = Duration::from_secs(365 * 24 * 3600);
/// By then a silent client's channels have ended, with all that waited in them.
const BARS_ABSENT_FOR: Duration = Duration::from_secs(120);
/// A command whose round was not answered by all has begun its next by then.
const ORDER_REPEATS_WITHIN: Duration = Duration::from_secs(30);

/// The jobs that were cancelled lately, and by whom. A node with none of a job's tasks cannot check the role until one comes.
#[derive(Default)]
pub struct CancelledJobs {
    jobs: FxHashMap<JobId, Vec<Identity>>,
    tenants: Vec<Bar>,
    /// Saved jobs that were taken over under a bar, and when. It may end them before the order comes again.
    uncounted: Vec<(JobId, Tenant, Duration)>,
    /// In a client: the orders that it has obeyed, and has yet to be shown as stored.
    obeyed: BTreeSet<u64>,
}

/// Those whose jobs were all cancelled. A program that they start afterwards is not barred.
struct Bar {
    whose: Whose,
    clients: BTreeSet<PeerId>,
    asker: Identity,
    until: Duration,
    /// It is on clients that have yet to hear of the cancel.
    is_for_absent: bool,
}

impl CancelledJobs {
    #[inline]
    pub fn covers(&self, job: JobId, user: &str) -> bool {
        self.jobs.get(&job).is_some_and(|askers| askers.iter().any(|asker| permits(asker, user)))
    }

    /// For a task. A saved job is barred as a whole or not at all, or it could store what it makes of a child's cancellation.
    #[inline]
    pub fn covers_tenant(&mut self, tenant: &Tenant, now: Duration) -> bool {
        !tenant.joins && self.covers_submit(tenant, now)
    }

    /// What a saved job submits, and a retry, has not waited in the channel of a client that is absent.
    #[inline]
    pub fn covers_submit(&mut self, Tenant { client, user, joins, .. }: &Tenant, now: Duration) -> bool {
        self.tenants.retain(|bar| now < bar.until);
        self.tenants.iter().any(|Bar { whose, clients, asker, is_for_absent, .. }| {
            let is_theirs = whose.includes(*client, user) && clients.contains(&PeerId(*client));
            is_theirs && permits(asker, user) && !(*is_for_absent && *joins)
        })
    }

    pub fn note_taken_over(&mut self, job: JobId, tenant: &Tenant, now: Duration) {
        self.uncounted.retain(|(.., at)| now < *at + ORDER_REPEATS_WITHIN);
        if self.covers_submit(tenant, now) {
            self.uncounted.push((job, tenant.clone(), now));
        }
    }

    fn take_uncounted(&mut self, asker: &Identity, whose: &Whose, now: Duration) -> BTreeSet<JobId> {
        let theirs = self.uncounted.extract_if(.., |(_, Tenant { client, user, .. }, _)| {
            whose.includes(*client, user) && permits(asker, user)
        });
        theirs.filter(|(.., at)| now < *at + ORDER_REPEATS_WITHIN).map(|(job, ..)| job).collect()
    }

    pub fn forget(&mut self, job: JobId) {
        self.jobs.remove(&job);
    }
}

impl<H: Host> Runtime<H> {
    /// For a client, which may have been away when it was given.
    pub fn on_cancel_order(&mut self, CancelOrder { id, target, asker, .. }: CancelOrder) {
        let is_news = !self.cancelled_jobs.obeyed.remove(&id);
        match target {
            Target::Job(job) if job.client() == Some(self.me) => drop(cancel_result(self, &asker, job)),
            Target::AllOf(whose) if whose.includes(self.me.0, &self.user) => {
                if is_news {
                    cancel_results_of(self, &asker, whose, vec![self.me], None);
                }
                tell_nodes(self, Question::LiftBar);
            }
            _ => {}
        }
    }
}

fn cancelled_by(asker: &Identity, job: JobId) -> Outcome {
    Outcome::Failed(Failure::Cancelled, format!("job {job} was cancelled by {}", asker.user))
}

fn is_theirs(whose: &Whose, spec: &Spec) -> bool {
    let Tenant { client, user, .. } = &spec.call.options.tenant;
    whose.includes(*client, user)
}

fn forbids(asker: &Identity, spec: &Spec) -> Option<Answer> {
    let user = &spec.call.options.tenant.user;
    (!permits(asker, user)).then(|| Answer::Forbidden(user.clone()))
}

/// A client ends its own jobs and has no log, so no node need ever see what was cancelled.
pub(super) fn audit(asker: &Identity, target: Target, is_refused: bool) -> Answer {
    let what = match target {
        Target::Job(job) => format!("job {job}"),
        Target::AllOf(Whose::Client(client)) => format!("all work of client {client}"),
        Target::AllOf(Whose::User(user)) => format!("all work of {user:?}"),
    };
    let verb = if is_refused { "lacks the role" } else { "asks" };
    tracing::info!(target: hopstep_protocol::AUDIT, "{:?} {verb} to cancel {what}", asker.user);
    Answer::Unknown
}

pub(super) fn cancel_result(rt: &mut Runtime<impl Host>, asker: &Identity, job: JobId) -> Answer {
    if job.client() == Some(rt.me) {
        let tasks = owned_where(rt, |spec| spec.job == job);
        if let Some(refusal) = tasks.first().and_then(|task| forbids(asker, &rt.owner[task].spec)) {
            return refusal;
        }
        let answer = ended(rt, &tasks, false);
        for &task in &tasks {
            // An executor would answer with the value of a task that has just finished, and not at all for a paused one.
            owner::abort_task(rt, task, Abort::Cancelled);
            owner::fail(rt, task, cancelled_by(asker, job));
        }
        return answer;
    }
    let Some(running) = rt.saved.running(job) else { return Answer::Unknown };
    if !permits(asker, &running.user) {
        return Answer::Forbidden(running.user.as_str().into());
    }
    let was_running = !running.has_result();
    tracing::info!(target: hopstep_protocol::AUDIT, "{:?} cancels job {job}", asker.user);
    let answer = if was_running { ended(rt, &[job.0], true) } else { Answer::Unknown };
    saved::save_result(rt, job, cancelled_by(asker, job), Vec::new());
    owner::abort_task(rt, job.0, Abort::Cancelled);
    answer
}

pub(super) fn cancel_tasks(
    rt: &mut Runtime<impl Host>,
    asker: &Identity,
    job: JobId,
    lasts: Duration,
) -> Answer {
    let answer = abort_where(rt, asker, |spec| spec.job == job);
    if !matches!(answer, Answer::Forbidden(_)) {
        if let Answer::Ended(_) = answer {
            tracing::info!(target: hopstep_protocol::AUDIT, "{:?} cancels the tasks of job {job}", asker.user);
        }
        bar_job(rt, asker, job, lasts);
    }
    answer
}

fn bar_job(rt: &mut Runtime<impl Host>, asker: &Identity, job: JobId, lasts: Duration) {
    rt.cancelled_jobs.jobs.entry(job).or_default().push(asker.clone());
    rt.timers.set(Alarm::CancelledJob(job), rt.now + lasts);
}

pub(super) fn clients_of(rt: &Runtime<impl Host>, whose: &Whose) -> Answer {
    let guests = rt.host.guests().into_iter();
    let connected =
        guests.filter(|it| it.kind == GuestKind::Client && whose.includes(it.peer.0, &it.identity.user));
    let attempts = rt.executor.listed().filter(|(_, ticket)| is_theirs(whose, &rt.executor[ticket].spec));
    let owners = attempts.map(|((owner, _), _)| owner).filter(|owner| owner.is_guest());
    Answer::Clients(BTreeSet::from_iter(connected.map(|it| it.peer).chain(owners)).into_iter().collect())
}

/// A client answers for its own jobs, and a node for the saved jobs that it owns.
pub(super) fn cancel_results_of(
    rt: &mut Runtime<impl Host>,
    asker: &Identity,
    whose: Whose,
    clients: Vec<PeerId>,
    order: Option<u64>,
) -> Answer {
    rt.cancelled_jobs.obeyed.extend(order.filter(|_| rt.me.is_guest()));
    let tasks = owned_where(rt, |spec| is_theirs(&whose, spec));
    let mut specs = saved::ended_tops(rt);
    specs.retain(|spec| is_theirs(&whose, spec));
    specs.extend(tasks.iter().map(|task| rt.owner[task].spec.clone()));
    if let Some(refusal) = specs.first().and_then(|spec| forbids(asker, spec)) {
        return refusal;
    }
    let mut jobs = rt.cancelled_jobs.take_uncounted(asker, &whose, rt.now);
    let running = rt.executor.listed().map(|(_, ticket)| &rt.executor[&ticket].spec);
    let theirs = running.chain(&specs).filter(|spec| is_theirs(&whose, spec));
    let found = theirs.map(|spec| spec.job).chain(jobs.iter().copied());
    let saved = BTreeSet::from_iter(found.filter(|job| job.client().is_none())).into_iter().collect();
    // A loop that was blocked by its own flood would otherwise start the next at once.
    bar(rt, asker, whose, clients);
    for (task, job) in specs.iter().map(|spec| (spec.call.task, spec.job)) {
        if job.client() == Some(rt.me) {
            jobs.insert(job);
            owner::abort_task(rt, task, Abort::Cancelled);
            owner::fail(rt, task, cancelled_by(asker, job));
        } else if rt.saved.running(job).is_some_and(|running| !running.has_result()) {
            jobs.insert(job);
            cancel_result(rt, asker, job);
        }
    }
    Answer::Jobs { ended: jobs.into_iter().collect(), saved }
}

pub(super) fn cancel_tasks_of(
    rt: &mut Runtime<impl Host>,
    asker: &Identity,
    whose: Whose,
    clients: Vec<PeerId>,
    saved: Vec<JobId>,
) -> Answer {
    saved.iter().for_each(|job| bar_job(rt, asker, *job, REFUSES_LAUNCHES_FOR));
    let doomed = BTreeSet::from_iter(saved);
    let is_doomed = |job: JobId| job.client().is_some() || doomed.contains(&job);
    // Before the tasks go, which name their clients. It binds only those whom the asker may cancel.
    bar(rt, asker, whose.clone(), clients);
    let answer = abort_where(rt, asker, |spec| is_theirs(&whose, spec) && is_doomed(spec.job));
    if let Answer::Ended(_) = answer {
        tracing::info!(target: hopstep_protocol::AUDIT, "{:?} cancels all work of {whose:?} that is here", asker.user);
    }
    answer
}

fn bar(rt: &mut Runtime<impl Host>, asker: &Identity, whose: Whose, known: Vec<PeerId>) {
    let attempts = rt.executor.listed().filter(|(_, ticket)| *ticket != Ticket::CLIENT);
    let specs =
        attempts.map(|(_, ticket)| &rt.executor[&ticket].spec).chain(rt.owner.values().map(|it| &it.spec));
    let clients = specs.map(|spec| PeerId(spec.call.options.tenant.client)).chain(known).collect();
    let until = rt.now + REFUSES_LAUNCHES_FOR;
    rt.cancelled_jobs.tenants.push(Bar { whose, clients, asker: asker.clone(), until, is_for_absent: false });
}

pub(super) fn bar_absent(
    rt: &mut Runtime<impl Host>,
    asker: &Identity,
    whose: Whose,
    clients: Vec<PeerId>,
) -> Answer {
    rt.cancelled_jobs.tenants.retain(|bar| {
        !(bar.is_for_absent && clients.is_empty() && bar.whose == whose && bar.asker == *asker)
    });
    let (clients, until) = (BTreeSet::from_iter(clients), rt.now + BARS_ABSENT_FOR);
    rt.cancelled_jobs.tenants.push(Bar { whose, clients, asker: asker.clone(), until, is_for_absent: true });
    Answer::Unknown
}

pub(super) fn lift_bar(rt: &mut Runtime<impl Host>, client: PeerId) -> Answer {
    for bar in rt.cancelled_jobs.tenants.iter_mut().filter(|bar| bar.is_for_absent) {
        bar.clients.remove(&client);
    }
    Answer::Unknown
}

pub(super) fn was_cancelled(rt: &Runtime<impl Host>, job: JobId) -> Answer {
    match rt.objects.outcome(job.result()) {
        // A result that was stored comes with its user.
        Some(Outcome::Failed(Failure::Refused, why)) if rt.saved.user_of(job).is_none() => {
            Answer::Refused(why.clone())
        }
        outcome => Answer::Count(matches!(outcome, Some(Outcome::Failed(Failure::Cancelled, _))).into()),
    }
}

/// Cancels the tasks that are owned or run here and pass the test. They are all one user's.
fn abort_where(rt: &mut Runtime<impl Host>, asker: &Identity, test: impl Fn(&Spec) -> bool) -> Answer {
    let tasks = owned_where(rt, &test);
    let is_chosen = |ticket: &Ticket| *ticket != Ticket::CLIENT && test(&rt.executor[ticket].spec);
    let attempts = rt.executor.listed().filter(|(_, ticket)| is_chosen(ticket));
    let mut attempts: Vec<_> = attempts.map(|(name, ticket)| (ticket, name)).collect();
    attempts.sort_unstable();
    let owned = tasks.iter().map(|task| &rt.owner[task].spec);
    let any = owned.chain(attempts.iter().map(|(ticket, _)| &rt.executor[ticket].spec)).next();
    if let Some(refusal) = any.and_then(|spec| forbids(asker, spec)) {
        return refusal;
    }
    let answer = ended(rt, &tasks, !attempts.is_empty());
    attempts
        .into_iter()
        .for_each(|(_, (owner, task))| executor::abort_attempt(rt, owner, task, Abort::Cancelled));
    tasks.into_iter().for_each(|task| owner::abort_task(rt, task, Abort::Cancelled));
    answer
}

fn ended(rt: &Runtime<impl Host>, tasks: &[TaskId], has_more: bool) -> Answer {
    let peers = BTreeSet::from_iter(tasks.iter().filter_map(|task| rt.owner.get(task)?.peer()));
    if tasks.is_empty() && !has_more { Answer::Unknown } else { Answer::Ended(Vec::from_iter(peers)) }
}

fn owned_where(rt: &Runtime<impl Host>, test: impl Fn(&Spec) -> bool) -> Vec<TaskId> {
    let owned = rt.owner.iter().filter(|(_, owned)| test(&owned.spec));
    let mut tasks: Vec<_> = owned.map(|(task, _)| *task).collect();
    tasks.sort_unstable();
    tasks
}

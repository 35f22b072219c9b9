//! The owner's side of a task: its arguments, its attempts and its results.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use hopstep_protocol::actors::{GPU, VISIBLE_DEVICES};
use hopstep_protocol::limits::MAX_DEPTH;
use hopstep_protocol::peer::{Abort, CancelMode, Company, Message, Resolved, Sharing, Transfer, Verdict};
use hopstep_protocol::tapes::Taping;
use hopstep_protocol::worker::Launch;
use hopstep_protocol::{Call, Failure, JobId, ObjectId, Outcome, PeerId, Spec, TaskId, Ticket, WorkerId};
use rustc_hash::{FxBuildHasher, FxHashSet};

use super::choice::Avoided;
use super::{Deadline, aborts, backups, deadlines, inherited, joins, placement, retries, rushes, unfit};
use crate::agent::Records;
use crate::executor::{Attempt, Executor};
use crate::objects::Waiter;
use crate::timers::Alarm;
use crate::{Host, Runtime, agent, executor, objects, saved};

/// Arguments up to this size fit any node's memory.
const HARMLESS_BYTES: usize = 64 << 20;
/// A task that has lost this many shared processes runs alone, which shows whether it is to blame.
const MOST_SHARED_LOSSES: u8 = 4;

pub struct Owned<A: Records> {
    pub spec: Arc<Spec>,
    pub launcher: Option<Ticket>,
    /// Its arguments' size, and its closure's if a task has made that for it.
    pub bytes: usize,
    pub state: OwnedState,
    /// Its known owners, from the one that runs it to the latest. Empty while this peer is the only one.
    pub owners: Vec<PeerId>,
    /// False if its earlier owners let its value be read without this peer's receipt.
    pub(super) may_run: bool,
    /// The results of an inherited task that have come before the rest. They hold the refs inside them.
    pub(super) early: Vec<(ObjectId, Resolved)>,
    /// The current attempt's number.
    pub attempt: u32,
    pub retries_used: u32,
    /// The current attempt began under an earlier owner of its saved job, and may have lost refs with that.
    pub(super) is_taken_over: bool,
    /// The attempt, and its node, that cannot start until this owner says so.
    pub(super) unstarted: Option<(PeerId, u32)>,
    pub(super) avoided: Option<Box<Avoided>>,
    /// The last of this client's outages that has cost it a retry.
    pub(super) paid_outage: u32,
    /// It is `Any` until a process has been lost under it.
    pub(super) company: Company,
    /// How many of its attempts have ended through no known fault of their own.
    pub(super) losses: u8,
    /// When it came to this owner.
    pub launched_at: Duration,
    /// `None` too once it has passed.
    pub(super) deadline: Option<Deadline>,
    pub(super) is_rushed: bool,
    pub(super) is_below_timeout: bool,
    /// It is cancelled or late, so it gets no more attempts.
    pub cancelled: bool,
    /// How a user has cancelled it.
    pub(super) cancel: Option<CancelMode>,
    /// Those of its attempts that have ended before their descendants.
    pub(super) trails: Vec<(PeerId, Ticket)>,
    /// An earlier attempt may have left descendants, which no cancel of the current one reaches.
    pub(super) has_strays: bool,
    /// This node's next verdict is that it lacks a version, and the task is to wait for another rather than fail.
    pub(super) excused: Option<PeerId>,
    /// A live task other than its parent waits for it.
    pub is_needed: bool,
    /// An actor's method has returned its ref, so it is not abandoned with the instance.
    pub is_given_away: bool,
    /// In a job that joins: a ref that is held here, and is pending until the task ends or is late.
    pub(super) end: Option<ObjectId>,
    /// A join waits for it.
    pub(super) is_joined: bool,
    /// It, or a task below it, has returned and waits for its children.
    pub is_joining: bool,
    /// The parent that has ended without waiting for it or returning its ref.
    pub unread_by: Option<Ticket>,
    pub debug: A::Task,
}

/// A task whose debug record alone can be changed.
pub struct OwnedMut<'a, A: Records> {
    pub debug: &'a mut A::Task,
    pub spec: &'a Arc<Spec>,
    pub launcher: Option<Ticket>,
    pub bytes: usize,
    pub state: OwnedState,
    pub attempt: u32,
}

impl<A: Records> Owned<A> {
    #[inline]
    pub(super) fn debug_mut(&mut self) -> OwnedMut<'_, A> {
        OwnedMut {
            debug: &mut self.debug,
            spec: &self.spec,
            launcher: self.launcher,
            bytes: self.bytes,
            state: self.state,
            attempt: self.attempt,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OwnedState {
    /// It waits for this many ref arguments.
    Needs(u32),
    Ready,
    Sent(PeerId),
    /// This earlier owner is going to send its results.
    Inherited(PeerId),
}

impl OwnedState {
    /// Who is going to send the task's results.
    pub fn peer(self) -> Option<PeerId> {
        match self {
            Self::Sent(peer) | Self::Inherited(peer) => Some(peer),
            Self::Needs(_) | Self::Ready => None,
        }
    }
}

/// Why an attempt is over without a result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AttemptEnd {
    Raised,
    TimedOut,
    Crashed,
    Bystander,
    MachineLost,
}

impl<A: Records> Owned<A> {
    pub(super) fn new(spec: Arc<Spec>, launcher: Option<Ticket>) -> Self {
        Self {
            bytes: spec.call.args.bytes.len(),
            spec,
            launcher,
            state: OwnedState::Ready,
            owners: Vec::new(),
            may_run: true,
            early: Vec::new(),
            attempt: 1,
            retries_used: 0,
            is_taken_over: false,
            unstarted: None,
            avoided: None,
            paid_outage: 0,
            company: Company::Any,
            losses: 0,
            launched_at: Duration::ZERO,
            deadline: None,
            is_rushed: false,
            is_below_timeout: false,
            cancelled: false,
            cancel: None,
            trails: Vec::new(),
            has_strays: false,
            excused: None,
            is_needed: false,
            end: None,
            is_joined: false,
            is_joining: false,
            unread_by: None,
            is_given_away: false,
            debug: Default::default(),
        }
    }

    /// A client that is cut off loses every node in turn. All that costs each task one retry.
    pub(super) fn has_paid_for(&mut self, outage: Option<u32>) -> bool {
        outage.is_some_and(|outage| std::mem::replace(&mut self.paid_outage, outage) == outage)
    }

    /// Whether its attempt never started on the lost node. It may be its arguments that fell the node, hence the bounds.
    fn goes_again_free(&mut self, lost: PeerId) -> bool {
        self.unstarted.take() == Some((lost, self.attempt))
            && !self.cancelled
            && self.spec.call.args.bytes.len() < HARMLESS_BYTES
            && self.avoided.get_or_insert_default().note_unreached()
    }

    /// A task that was not to blame is retried free, but only until it has run alone: a child that always crashes must
    /// not loop for ever.
    fn has_blameless_retry(&self) -> bool {
        let options = &self.spec.call.options;
        let had_company =
            self.company < if options.process().shared { Company::Nobody } else { Company::OwnJob };
        had_company && options.max_retries > 0 || self.is_taken_over
    }

    pub fn may_retry_lost_ref(&self) -> bool {
        !self.cancelled
            && (self.has_blameless_retry() || self.retries_used < self.spec.call.options.max_retries)
    }

    pub fn is_late(&self) -> bool {
        self.cancelled && self.cancel.is_none()
    }

    pub fn may_have_launched(&self) -> bool {
        self.peer().is_some() || self.has_strays
    }

    pub fn is_inherited(&self) -> bool {
        matches!(self.state, OwnedState::Inherited(_))
    }

    pub fn peer(&self) -> Option<PeerId> {
        self.state.peer()
    }
}

pub(super) fn sharing<A: Records>(executor: &Executor<A>, owned: &Owned<A>) -> Sharing {
    let least = if owned.spec.call.options.max_retries == 0 { Company::OwnJob } else { Company::Any };
    let parent = owned.launcher.and_then(|ticket| executor.get(&ticket));
    let holds_up =
        |it: &Attempt<_>| it.spec.call.options.process().memory > 0 || it.may_hold_up_reservation();
    Sharing {
        process: owned.company.max(least),
        may_hold_up_reservation: owned.spec.depth > 0 && parent.is_none_or(|it| holds_up(it)),
    }
}

pub fn cancelled(task: TaskId) -> String {
    format!("task {task} was cancelled")
}

/// A call has its launcher's tenant, origin and `env_vars`. Only a client's own code chooses a priority.
pub fn inherit_options(rt: &mut Runtime<impl Host>, launch: &mut Launch) {
    let options = &mut launch.call.options;
    let Some(launcher) = rt.executor.get(&launch.by).filter(|_| launch.by != Ticket::CLIENT) else {
        (options.tenant.client, options.tenant.user) = (rt.me.0, rt.user.as_str().into());
        options.origin = None;
        return;
    };
    let inherited = &launcher.spec.call.options;
    let taping = options.tenant.taping;
    options.tenant.clone_from(&inherited.tenant);
    if taping != Taping::Unasked {
        options.tenant.taping = taping;
    }
    options.origin.clone_from(&inherited.origin);
    // A job that a copy has been allowed to submit is a real one.
    if let Some(confined) = &inherited.process().confined
        && options.confined_run() != Some(confined.run)
        && JobId(launch.call.task).client().is_some()
    {
        options.confine(confined.clone());
    }
    if let Some(original) = &inherited.process().replay_of {
        options.change_process(|it| it.replay_of = Some(original.clone()));
    }
    let is_its_own = |name: &str| name == VISIBLE_DEVICES && inherited.process().resources.contains_key(GPU);
    for (name, value) in inherited.process().env.iter().filter(|(name, _)| !is_its_own(name)) {
        options
            .change_process(|process| _ = process.env.entry(name.clone()).or_insert_with(|| value.clone()));
    }
    if launcher.number > 1 || inherited.timeout.or(inherited.deadline).is_some() {
        agent::extend_origin(rt, launch);
    }
}

pub fn launch(rt: &mut Runtime<impl Host>, worker: WorkerId, mut launch: Launch) {
    inherit_options(rt, &mut launch);
    let (by, task) = (launch.by, launch.call.task);
    executor::note_started(rt, by);
    if launch.call.options.actor().is_some() {
        if by != Ticket::CLIENT {
            agent::uses_actor(rt, by, &launch.call);
        }
        return crate::actors::launch(rt, worker, launch);
    }
    let debug = agent::new_task(rt, by, &launch.call);
    let parent = rt.executor.get(&by).filter(|_| by != Ticket::CLIENT);
    let is_cancelled = |job| rt.cancelled_jobs.covers(job, &launch.call.options.tenant.user);
    let unwanted = parent.is_some_and(|parent| parent.given_up || is_cancelled(parent.spec.job));
    let unwanted = unwanted || rt.cancelled_jobs.covers_tenant(&launch.call.options.tenant, rt.now);
    let (job, depth) = parent.map_or((JobId(task), 0), |parent| (parent.spec.job, parent.spec.depth + 1));
    let callers = parent.map_or(0, |it| {
        FxBuildHasher.hash_one((it.spec.callers, rt.blobs.function_name(&it.spec.call))) as u32
    });
    let joins = parent.is_some_and(|parent| parent.spec.joins());
    let lineage = parent.map(|it| it.spec.lineage_of_child()).unwrap_or_default();
    let is_below_timeout =
        parent.is_some_and(|it| it.is_below_timeout || it.spec.call.options.timeout.is_some());
    let inherited = parent.and_then(|_| executor::time_left(rt, by));
    let deadline = Deadline::new(launch.call.options.deadline, inherited, rt.now);
    if by == Ticket::CLIENT {
        rt.executor.note_job(job);
    }
    for id in launch.call.results() {
        objects::add_result(rt, id, task, Some(by));
        objects::grant(rt, worker, id);
    }
    let bytes = launch.call.args.bytes.len() + rt.blobs.charge(launch.call.function.group);
    own(
        rt,
        Owned {
            debug,
            bytes,
            deadline,
            is_below_timeout,
            ..Owned::new(Arc::new(Spec { call: launch.call, job, depth, callers, lineage }), Some(by))
        },
    );
    if joins {
        joins::hold_end(rt, task, task.result(0));
    }
    if unwanted {
        return aborts::abort_task(rt, task, Abort::Cancelled);
    }
    if depth > MAX_DEPTH {
        let why = format!("tasks are nested more than {MAX_DEPTH} deep, which is the limit");
        return fail(rt, task, Outcome::Failed(Failure::Refused, why));
    }
    #[cfg(feature = "debugger")]
    agent::launched(rt, by, task, launch.debug);
    await_arguments(rt, task);
}

pub(super) fn own<H: Host>(rt: &mut Runtime<H>, mut owned: Owned<H::Agent>) {
    let (task, launcher, has_deadline) = (owned.spec.call.task, owned.launcher, owned.deadline.is_some());
    (owned.launched_at, owned.is_rushed) = (rt.now, rushes::joins_rush(rt, &owned));
    owned.spec.call.refs().for_each(|id| objects::retain(rt, id));
    rt.owner.argument_bytes += owned.bytes;
    rt.owner.tasks.insert(task, Box::new(owned));
    executor::add_child(rt, launcher, task);
    if has_deadline {
        deadlines::watch_deadline(rt, task);
    }
}

pub(super) fn disown<H: Host>(rt: &mut Runtime<H>, task: TaskId) -> Option<Box<Owned<H::Agent>>> {
    let owned = rt.owner.tasks.remove(&task)?;
    rt.owner.argument_bytes -= owned.bytes;
    if matches!(owned.state, OwnedState::Needs(_)) {
        owned.spec.call.deps.iter().for_each(|id| objects::sweep_waiters(rt, *id));
    }
    objects::release_all(rt, owned.spec.call.refs());
    inherited::release_results(rt, &owned.early);
    if !rt.owner.backups.is_empty() {
        backups::end_original(rt, task, owned.cancel);
    }
    if owned.deadline.is_some() {
        rt.timers.cancel(Alarm::Deadline(task));
    }
    if owned.spec.depth == 0 {
        let only_attempt_on = owned.peer().filter(|_| owned.attempt == 1 && !owned.has_strays);
        rt.saved.note_top_ended(owned.spec.job, owned.attempt, only_attempt_on);
    }
    if owned.spec.call.options.actor().is_some() {
        crate::actors::note_disowned(rt, &owned.spec.call);
    }
    rt.owner.unheard.remove(&task);
    joins::note_disowned(rt, &owned);
    agent::task_removed(rt, &owned);
    Some(owned)
}

/// A task's ref has been returned to another attempt on this node, which now counts as its parent.
pub fn change_launcher(rt: &mut Runtime<impl Host>, task: TaskId, launcher: Option<Ticket>) {
    let Some(owned) = rt.owner.tasks.get_mut(&task) else { return };
    let old = std::mem::replace(&mut owned.launcher, launcher);
    if owned.is_joining {
        old.into_iter().for_each(|old| executor::count_joiner(rt, old, false));
        launcher.into_iter().for_each(|new| executor::count_joiner(rt, new, true));
    }
    executor::add_child(rt, launcher, task);
    joins::note_if_parentless(rt, task);
    if launcher.is_some_and(|it| !rt.executor.is_working(it)) {
        executor::cover_soon(rt, task);
    }
    agent::launcher_changed(rt, task, old);
}

pub fn await_arguments(rt: &mut Runtime<impl Host>, task: TaskId) {
    let Some(owned) = rt.owner.tasks.get(&task) else { return };
    let deps = owned.spec.call.deps.clone();
    let missing = deps.into_iter().filter(|id| objects::wait_for(rt, *id, Waiter::Task(task))).count() as u32;
    set_missing(rt, task, missing);
}

/// The task waits for `replace_call`. An attempt that has ended with `error` costs it no retry.
pub fn await_other_arguments(rt: &mut Runtime<impl Host>, task: TaskId, error: &Outcome) {
    if let Some(failed) = rt.owner.tasks.get(&task).filter(|it| it.peer().is_some()).map(|it| it.attempt) {
        agent::attempt_failed(rt, task, AttemptEnd::Bystander, error, true);
        let next = rt.owner.backups.last_attempt(task, failed).saturating_add(1);
        rt.owner.tasks.entry(task).and_modify(|owned| owned.attempt = next);
    }
    set_missing(rt, task, 1);
}

/// Changes the refs of a task that waits for its arguments.
pub fn replace_call(rt: &mut Runtime<impl Host>, call: Call) {
    let (task, old) = (call.task, rt.owner.tasks[&call.task].spec.clone());
    old.call.deps.iter().for_each(|id| objects::stop_waiting(rt, *id, Waiter::Task(task)));
    call.refs().for_each(|id| objects::retain(rt, id));
    objects::release_all(rt, old.call.refs());
    rt.owner
        .tasks
        .entry(task)
        .and_modify(|owned| owned.spec = Arc::new(Spec { call, lineage: old.lineage.clone(), ..*old }));
    await_arguments(rt, task);
}

pub fn argument_ready(rt: &mut Runtime<impl Host>, task: TaskId) {
    if let Some(OwnedState::Needs(missing)) = rt.owner.tasks.get(&task).map(|owned| owned.state) {
        set_missing(rt, task, missing - 1);
    }
}

fn set_missing(rt: &mut Runtime<impl Host>, task: TaskId, missing: u32) {
    let Some(owned) = rt.owner.tasks.get_mut(&task) else { return };
    owned.state = if missing == 0 { OwnedState::Ready } else { OwnedState::Needs(missing) };
    if missing == 0 {
        rt.owner.unblocked.push_back(task);
    }
    // That was an earlier attempt, unless an argument is delayed.
    if owned.is_joining {
        joins::set_joining(rt, task, missing > 0 && rt.saved.delays.has_task(task));
    } else if owned.deadline.is_some() {
        deadlines::resume_deadline(rt, task);
    }
}

pub fn allow_start(rt: &mut Runtime<impl Host>, node: PeerId, task: TaskId, attempt: u32) {
    if let Some(owned) = rt.owner.tasks.get_mut(&task) {
        owned.unstarted.take_if(|unstarted| *unstarted == (node, attempt));
        rt.send(node, Message::Start(task, attempt));
    }
}

pub fn take_verdict(
    rt: &mut Runtime<impl Host>,
    from: PeerId,
    task: TaskId,
    attempt: u32,
    verdict: Verdict,
    transfer: Transfer,
) {
    if !rt.owner.backups.is_empty() {
        backups::withdraw_backup_if_beaten(rt, from, task, attempt);
    }
    let current =
        |owned: &&mut Box<Owned<_>>| owned.state == OwnedState::Sent(from) && owned.attempt == attempt;
    let Some(owned) = rt.owner.tasks.get_mut(&task).filter(current) else {
        return objects::decline_transfer(rt, from, transfer);
    };
    let (launcher, is_excused) = (owned.launcher, owned.excused.take() == Some(from) && !owned.cancelled);
    let returns = owned.spec.call.options.returns;
    let launcher = launcher.or_else(|| crate::actors::caller_of(rt, task));
    objects::accept_transfer(rt, from, Some(task), launcher, transfer);
    let Some(verdict) = objects::unless_only_lent(rt, from, (task, attempt), verdict) else { return };
    agent::verdict_received(rt, task, returns, attempt);
    match verdict {
        Verdict::Raised { .. } if is_excused => unfit::wait_for_fit(rt, task),
        verdict => act_on_verdict(rt, from, task, verdict),
    }
}

fn act_on_verdict(rt: &mut Runtime<impl Host>, from: PeerId, task: TaskId, verdict: Verdict) {
    let failed = |failure, why: &str| Outcome::Failed(failure, why.into());
    match verdict {
        Verdict::Returned(outcomes) => {
            if outcomes.iter().any(|it| !it.refs().is_empty()) {
                joins::pass_on_returned(
                    rt,
                    task,
                    &Vec::from_iter(outcomes.iter().flat_map(Outcome::refs).copied()),
                );
            }
            complete(rt, task, outcomes)
        }
        Verdict::Raised { error, retry: false } => fail(rt, task, error),
        Verdict::Raised { error, retry: true } => retry_or_fail(rt, task, AttemptEnd::Raised, error),
        Verdict::Failed(Failure::TimedOut, why) => {
            retry_or_fail(rt, task, AttemptEnd::TimedOut, failed(Failure::TimedOut, &why))
        }
        Verdict::Failed(failure @ (Failure::Crashed | Failure::OutOfMemory), why) => {
            retry_or_fail(rt, task, AttemptEnd::Crashed, failed(failure, &why))
        }
        Verdict::Failed(failure @ Failure::ActorUnavailable, why) => {
            retry_or_fail(rt, task, AttemptEnd::Crashed, failed(failure, &why))
        }
        Verdict::Failed(Failure::Late, why) => {
            deadlines::note_late(rt, task);
            fail(rt, task, Outcome::Failed(Failure::Late, why))
        }
        // A retry above has taken its place, so nothing is lost that must be reported.
        Verdict::Failed(Failure::Lost, why) => {
            if let Some(parent) = rt.owner.tasks.get_mut(&task).and_then(|owned| owned.unread_by.take()) {
                executor::note_unread_ended(rt, parent);
            }
            fail(rt, task, Outcome::Failed(Failure::Lost, why))
        }
        Verdict::Failed(failure, why) => fail(rt, task, Outcome::Failed(failure, why)),
        Verdict::LostRef if agent::awaits_news_of_loss(rt, task) => {}
        Verdict::LostRef => judge_lost_ref(rt, from, task),
        Verdict::Bystander => retry_bystander(rt, from, task),
        Verdict::Suspect => {
            retry_bystander(rt, from, task);
            rt.owner.tasks.entry(task).and_modify(|owned| owned.company = Company::Nobody);
        }
        Verdict::Bounced(_) | Verdict::Declined(_)
            if rt.owner.tasks.get(&task).is_some_and(|owned| owned.cancelled) =>
        {
            fail(rt, task, failed(Failure::Cancelled, &cancelled(task)))
        }
        Verdict::Bounced(idle) => placement::place_bounced(rt, task, from, idle),
        Verdict::Declined(failure) => {
            rt.owner
                .tasks
                .entry(task)
                .and_modify(|owned| owned.avoided.get_or_insert_default().note_declined(from, failure));
            await_arguments(rt, task);
        }
    }
}

pub fn judge_lost_ref(rt: &mut Runtime<impl Host>, from: PeerId, task: TaskId) {
    let has_departed = rt.owner.tasks.get(&task).is_some_and(|it| executor::has_departed(rt, it.spec.job));
    if has_departed || was_given_lost_ref(rt, task) || has_doubtful_refs(rt, task) {
        // The parent that reads this result is retried, and makes the arguments again.
        fail(rt, task, objects::lost_input(task))
    } else {
        retry_bystander(rt, from, task)
    }
}

fn retry_bystander(rt: &mut Runtime<impl Host>, from: PeerId, task: TaskId) {
    let why = format!("task {task} lost its worker, or a ref that it needed, on {}", rt.peers.name_of(from));
    retry_or_fail(rt, task, AttemptEnd::Bystander, Outcome::Failed(Failure::Crashed, why));
}

/// For a saved job's top-level task, whose result has come to lead to a lost ref.
pub fn retry_ended<H: Host>(rt: &mut Runtime<H>, owned: Owned<H::Agent>) {
    let (task, node) = (owned.spec.call.task, owned.peer().unwrap_or(rt.me));
    own(rt, owned);
    retry_bystander(rt, node, task);
}

/// Whether a task's ref arguments are to be taken for lost, though they work here.
fn has_doubtful_refs(rt: &Runtime<impl Host>, task: TaskId) -> bool {
    let Some(Owned { spec, company, .. }) = rt.owner.tasks.get(&task).map(Box::as_ref) else { return false };
    // A saved job's next owner lends its arguments again, but not to the tasks below that are running already.
    let would_fail_job = spec.call.options.max_retries == 0 && spec.job.client().is_none();
    // A node that lends a client's ref cannot report losing it, so that shows only by a second loss.
    (*company != Company::Any || would_fail_job)
        && spec.depth > 0
        && !rt.me.is_guest()
        && spec.call.refs().next().is_some()
}

pub(super) fn was_given_lost_ref(rt: &Runtime<impl Host>, task: TaskId) -> bool {
    rt.owner.tasks.get(&task).is_some_and(|owned| objects::leads_to_lost_ref(rt, owned.spec.call.refs()))
}

/// Whether another attempt could return refs that work.
pub fn may_mend_refs(rt: &Runtime<impl Host>, task: TaskId) -> bool {
    rt.owner.tasks.get(&task).is_some_and(|it| it.may_retry_lost_ref()) && !was_given_lost_ref(rt, task)
}

fn complete(rt: &mut Runtime<impl Host>, task: TaskId, outcomes: impl IntoIterator<Item = Outcome>) {
    let Some(owned) = disown(rt, task) else { return };
    // Fewer outcomes than results must not leave a reader hanging.
    let missing = std::iter::repeat_with(|| Outcome::Failed(Failure::Refused, "too few results".into()));
    let is_given_away = owned.is_given_away;
    let mut results = owned.spec.call.results().zip(outcomes.into_iter().chain(missing)).peekable();
    if owned.spec.depth == 0 && results.peek().is_some_and(|(_, outcome)| !outcome.refs().is_empty()) {
        saved::keep_ended_top(rt, owned);
    }
    for (id, outcome) in results {
        if is_given_away {
            give_away(rt, outcome.refs());
        }
        objects::resolve_result(rt, id, task, outcome);
    }
}

pub fn fail(rt: &mut Runtime<impl Host>, task: TaskId, error: Outcome) {
    if unfit::parks(rt, task, &error) {
        return;
    }
    if agent::task_failing(rt, task, &error) {
        return;
    }
    if let Some(mode) = rt.owner.tasks.get(&task).filter(|it| it.has_strays).and_then(|it| it.cancel) {
        executor::cancel_everywhere(rt, task, mode);
    }
    // It may be running still.
    if matches!(error, Outcome::Failed(Failure::Late | Failure::Lost, _))
        && let Some(launcher) = rt.owner.tasks.get(&task).and_then(|it| it.peer().and(it.launcher))
    {
        executor::note_out_of_sight(rt, launcher);
    }
    // An actor's end is told to its callers.
    if rt.owner.tasks.get(&task).is_none_or(|owned| owned.spec.call.options.life().is_none()) {
        objects::expect_reader_of_task(rt, task, &error);
    }
    if objects::is_lost(&error) {
        joins::note_lost(rt, task);
    } else if !error.refs().is_empty() {
        joins::pass_on_returned(rt, task, error.refs());
    }
    complete(rt, task, std::iter::repeat(error));
}

pub(super) fn retry_or_fail(rt: &mut Runtime<impl Host>, task: TaskId, end: AttemptEnd, error: Outcome) {
    if end == AttemptEnd::MachineLost || rt.owner.tasks.get(&task).is_some_and(|it| it.is_inherited()) {
        aborts::note_lost_track(rt, task);
    }
    let Some(owned) = rt.owner.tasks.get_mut(&task) else { return };
    owned.has_strays |= !owned.trails.is_empty();
    if owned.cancelled {
        return fail(rt, task, Outcome::Failed(Failure::Cancelled, cancelled(task)));
    }
    if !owned.may_run {
        return fail(rt, task, objects::lost(task.result(0)));
    }
    let max_retries = owned.spec.call.options.max_retries;
    let free = end == AttemptEnd::Bystander && owned.has_blameless_retry()
        || end == AttemptEnd::Raised
            && max_retries > 0
            && owned.avoided.as_mut().is_some_and(|it| it.take_free_retry())
        || end == AttemptEnd::MachineLost && owned.has_paid_for(rt.peers.outage(rt.now));
    owned.is_taken_over = false;
    if let OwnedState::Sent(node) = owned.state
        && !matches!(end, AttemptEnd::Raised | AttemptEnd::Bystander)
    {
        owned.avoided.get_or_insert_default().note_failed(node, end == AttemptEnd::MachineLost);
    }
    // An actor's node tells by the attempt's number whether another may follow.
    let free = free && owned.spec.call.options.actor().is_none();
    let has_retries = owned.retries_used < max_retries;
    let free = agent::defers_retry(rt, task, end, (!free).then_some(&error)) || free;
    let retry = free || has_retries;
    agent::attempt_failed(rt, task, end, &error, retry);
    let Some(owned) = rt.owner.tasks.get_mut(&task).filter(|_| retry) else {
        return fail(rt, task, error);
    };
    owned.retries_used += u32::from(!free && max_retries != u32::MAX);
    owned.attempt = rt.owner.backups.last_attempt(task, owned.attempt).saturating_add(1);
    owned.losses = owned.losses.saturating_add((end == AttemptEnd::Bystander).into());
    owned.company = owned.company.max(match end {
        AttemptEnd::Crashed => Company::Nobody,
        AttemptEnd::Bystander if owned.losses >= MOST_SHARED_LOSSES => Company::Nobody,
        AttemptEnd::Bystander => Company::OwnJob,
        _ => Company::Any,
    });
    if owned.is_inherited() {
        owned.owners.clear();
        let early = std::mem::take(&mut owned.early);
        inherited::release_results(rt, &early);
    }
    rt.counters.tasks_retried += 1;
    retries::announce_retry(rt, task);
    deadlines::watch_deadline(rt, task);
    await_arguments(rt, task);
}

pub fn retry_tasks_on(rt: &mut Runtime<impl Host>, peer: PeerId) {
    let lost = rt.owner.tasks.iter().filter(|(_, owned)| owned.peer() == Some(peer));
    let mut lost: Vec<_> = lost.map(|(task, _)| *task).collect();
    lost.sort_unstable();
    lost.retain(|task| inherited::source_of(rt, *task).is_none());
    for task in lost {
        super::choice::avoid_zone_of(rt, task, peer);
        if rt.owner.tasks.get_mut(&task).is_some_and(|owned| owned.goes_again_free(peer)) {
            await_arguments(rt, task);
            continue;
        }
        if crate::actors::claims_again(rt, task, peer) {
            continue;
        }
        let why = if rt.peers.outage(rt.now).is_some() && !rt.peers.is_gone(peer) {
            format!("task {task} was lost while its client was suspended, or reached no node")
        } else {
            format!("task {task} was lost with machine {}", rt.peers.name_of(peer))
        };
        let is_method = rt.owner.tasks.get(&task).is_some_and(|it| it.spec.call.options.callee().is_some());
        let failure = if is_method { Failure::ActorUnavailable } else { Failure::Crashed };
        retry_or_fail(rt, task, AttemptEnd::MachineLost, Outcome::Failed(failure, why));
    }
}

/// At a ref's owner: a live task other than its maker waits for it, so its task must not be deferred.
pub fn note_needed(rt: &mut Runtime<impl Host>, id: ObjectId) {
    let mut refs = vec![id];
    while let Some(id) = refs.pop() {
        let task = rt.objects.get(&id).filter(|it| it.outcome.is_none()).and_then(|it| it.task);
        let owned = task.and_then(|task| rt.owner.tasks.get_mut(&task)).filter(|owned| !owned.is_needed);
        let Some(owned) = owned else { continue };
        owned.is_needed = true;
        let task = owned.spec.call.task;
        match owned.state {
            OwnedState::Needs(_) => refs.extend(&owned.spec.call.deps),
            OwnedState::Ready => rt.owner.unblocked.push_back(task),
            OwnedState::Sent(node) => rt.send(node, Message::Needed(task)),
            OwnedState::Inherited(_) => {}
        }
    }
}

/// Takes on a saved job's top-level task, which has no launcher. It has been on its way for `waited`.
pub fn own_job(rt: &mut Runtime<impl Host>, spec: Arc<Spec>, attempt: u32, waited: Duration) {
    let deadline =
        Deadline::new(spec.call.options.deadline.map(|it| it.saturating_sub(waited)), None, rt.now);
    own(rt, Owned { attempt, deadline, ..Owned::new(spec, None) });
}

/// Takes on an actor's life, or a call of its method. Each is a job of its own, which only a client's can be the top of.
pub fn own_for_actor(rt: &mut Runtime<impl Host>, call: Call) {
    let (task, is_detached) = (call.task, call.options.life().is_some_and(|life| life.is_detached));
    // What a job prints goes to the client that its id names.
    let origin = if is_detached { rt.me.0 } else { call.options.tenant.client };
    let (top, depth) = if rt.me.is_guest() {
        (task, 0)
    } else {
        (TaskId { origin, serial: FxBuildHasher.hash_one(task) | 1 << 63 }, 1)
    };
    call.results().for_each(|id| objects::add_result(rt, id, task, None));
    if is_detached {
        objects::retain(rt, task.result(0));
    }
    let spec = Spec { call, job: JobId(top), depth, callers: 0, lineage: Default::default() };
    // Nothing says who waits for an actor, so its start is never deferred.
    own(rt, Owned { is_needed: spec.call.options.life().is_some(), ..Owned::new(Arc::new(spec), None) });
}

/// For the refs in a method's result, and all that they need.
#[cold]
pub fn give_away(rt: &mut Runtime<impl Host>, refs: &[ObjectId]) {
    let (mut unvisited, mut seen) = (refs.to_vec(), FxHashSet::default());
    while let Some(id) = unvisited.pop() {
        let Some(object) = rt.objects.get(&id).filter(|_| seen.insert(id)) else { continue };
        unvisited.extend(object.outcome.iter().flat_map(Outcome::refs));
        if let Some(owned) = object.task.and_then(|task| rt.owner.tasks.get_mut(&task))
            && let Some(launcher) = owned.launcher.and_then(|it| rt.executor.get(&it))
            && launcher.spec.call.options.life().is_some()
        {
            owned.is_given_away = true;
            unvisited.extend(owned.spec.call.refs());
        } else if let Some(owned) = object.task.and_then(|task| rt.owner.tasks.get(&task))
            && owned.spec.call.options.callee().is_some()
        {
            unvisited.extend(owned.spec.call.refs());
        }
    }
}

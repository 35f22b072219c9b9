//! The executor's side of a task: one attempt, from its arrival to its verdict.

use std::sync::Arc;
use std::time::Duration;

use hopstep_protocol::peer::{
    Abort, CancelMode, Company, Dep, Leeway, Loan, Message, Resolved, Run, Sharing, Transfer, Verdict,
};
use hopstep_protocol::spool::Spool;
use hopstep_protocol::stacks::with_stack;
use hopstep_protocol::usage::Spent;
use hopstep_protocol::worker::{Ending, OfferCell};
use hopstep_protocol::{
    BlobId, Call, Failure, Function, JobId, ObjectId, Options, Outcome, Payload, PeerId, Spec, TaskId,
    Ticket, WorkerId,
};

use super::admission::{Footprint, Need};
use super::{
    confined, deadlines, drain, joins, large_results, lingering, paused_memory, running, slots, start_ups,
    survivors, taken, trails, unread,
};
use crate::agent::{DebugAttempt, Records};
use crate::cluster::outbox;
use crate::lanes::LaneId;
use crate::objects::{MAX_CARGO_BYTES, Waiter, too_large};
use crate::owner::cancelled;
use crate::timers::Alarm;
use crate::workers::Circle;
use crate::{Host, Runtime, agent, blobs, failures, objects, owner, workers};

const FEW_CHILDREN: usize = 128;

pub struct Attempt<A: Records> {
    pub spec: Arc<Spec>,
    pub number: u32,
    pub owner: PeerId,
    /// The task and attempt that the owner knows it as. They differ from its own once it is adopted.
    pub known_as: (TaskId, u32),
    pub sharing: Sharing,
    pub leeway: Leeway,
    /// Its deadline, before the debugger's time is given back. It is zero once its owner has said that it is late.
    pub(super) due: Option<Duration>,
    /// It is late, and that has been saved as its job's result.
    pub(super) is_job_over: bool,
    pub(super) is_rushed: bool,
    pub is_below_timeout: bool,
    /// Its owner's `Start` is one of its prerequisites.
    pub(super) awaits_start: bool,
    /// Large arguments are one too, until they have all come.
    pub coming_arguments: Option<Box<Spool>>,
    pub state: AttemptState,
    /// Its verdict has been sent, but its thread has yet to end.
    pub given_up: bool,
    /// How it is to be cancelled, if it is.
    pub cancel_mode: CancelMode,
    pub arrived: Duration,
    /// As it arrived, if it wants resources.
    pub age_ms: u32,
    /// The values of its ref arguments. A lent one is `None` until it has been fetched.
    pub deps: Vec<Option<Resolved>>,
    pub(super) borrowed: Vec<ObjectId>,
    /// In the order of their refs. Each names a peer that keeps the ref for as long as this attempt is wanted.
    pub loans: Vec<Loan>,
    /// How many of its threads are blocked or paused. It has a slot only while none is.
    pub waits: u32,
    /// From when it first blocks.
    pub(super) footprint: Option<Footprint>,
    pub(super) need: Need,
    /// It may list children that have ended.
    pub children: Vec<TaskId>,
    /// A node was lost that had a trail below it.
    pub(super) has_broken_trail: bool,
    pub(super) joins: Option<Box<joins::Joins>>,
    pub(super) taken: taken::Taken,
    pub debug: A::Attempt,
}

/// An attempt whose debug record alone can be changed.
pub struct AttemptMut<'a, A: Records> {
    pub debug: &'a mut A::Attempt,
    pub spec: &'a Arc<Spec>,
    pub owner: PeerId,
    pub known_as: (TaskId, u32),
    pub state: AttemptState,
    pub given_up: bool,
    pub arrived: Duration,
}

impl<A: Records> Attempt<A> {
    #[inline]
    pub(super) fn debug_mut(&mut self) -> AttemptMut<'_, A> {
        AttemptMut {
            debug: &mut self.debug,
            spec: &self.spec,
            owner: self.owner,
            known_as: self.known_as,
            state: self.state,
            given_up: self.given_up,
            arrived: self.arrived,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AttemptState {
    /// It waits for this many blobs, values or answers.
    Preparing(u32),
    Queued {
        lane: LaneId,
    },
    /// It waits for a process, or for memory.
    Deferred,
    Offered {
        worker: WorkerId,
        cell: OfferCell,
    },
    Running(WorkerId),
}

impl<A: Records> Attempt<A> {
    fn new(spec: Arc<Spec>, number: u32, owner: PeerId, arrived: Duration) -> Box<Self> {
        Box::new(Self {
            known_as: (spec.call.task, number),
            spec,
            number,
            owner,
            sharing: Sharing::default(),
            leeway: Leeway::None,
            due: None,
            is_job_over: false,
            is_rushed: false,
            is_below_timeout: false,
            awaits_start: false,
            coming_arguments: None,
            state: AttemptState::Preparing(0),
            given_up: false,
            cancel_mode: CancelMode::default(),
            arrived,
            age_ms: 0,
            deps: Vec::new(),
            borrowed: Vec::new(),
            loans: Vec::new(),
            waits: 0,
            footprint: None,
            need: Need::Ordinary,
            children: Vec::new(),
            has_broken_trail: false,
            joins: None,
            taken: taken::Taken::new(),
            debug: Default::default(),
        })
    }

    /// Stands for a client's own code, which launches, waits and can be debugged as a task can.
    pub(super) fn client(me: PeerId) -> Box<Self> {
        let (task, nothing) = (TaskId { origin: me.0, serial: 0 }, BlobId([0; 16]));
        let call = Call {
            task,
            code: nothing,
            function: Function { group: nothing, index: 0 },
            args: Payload::default(),
            deps: Vec::new(),
            options: Options { name: Some("<module>".into()), ..Options::default() },
        };
        let mut attempt = Self::new(
            Arc::new(Spec { call, job: JobId(task), depth: 0, callers: 0, lineage: Default::default() }),
            1,
            me,
            Duration::ZERO,
        );
        attempt.state = AttemptState::Running(WorkerId::CLIENT);
        attempt
    }

    pub fn lane(&self) -> LaneId {
        self.debug.lane().map_or(LaneId::Client(self.spec.call.options.tenant.client), LaneId::Session)
    }

    pub fn worker(&self) -> Option<WorkerId> {
        match self.state {
            AttemptState::Offered { worker, .. } | AttemptState::Running(worker) => Some(worker),
            AttemptState::Preparing(_) | AttemptState::Queued { .. } | AttemptState::Deferred => None,
        }
    }

    /// The refs inside its arguments, and inside the values of those that were refs themselves.
    pub fn given_refs(&self) -> impl Iterator<Item = ObjectId> + '_ {
        let in_values = self.deps.iter().flatten().flat_map(|value| value.outcome.refs());
        self.spec.call.args.refs.iter().chain(in_values).copied()
    }

    pub(super) fn circle(&self) -> Circle {
        match self.sharing.process {
            Company::Any => Circle::Any,
            _ if self.spec.call.options.max_retries > 0 => Circle::Bystanders,
            _ => Circle::Job(self.spec.job),
        }
    }

    pub fn may_hold_up_reservation(&self) -> bool {
        self.sharing.may_hold_up_reservation || self.need >= Need::Awaited
    }

    /// Always true of one with many, which would take long to go through.
    pub fn has_children_left(&self, owner: &owner::Owner<A>) -> bool {
        self.children.len() > FEW_CHILDREN
            || self.children.iter().rev().any(|child| owner.contains_key(child))
    }

    pub fn is_runnable(&self) -> bool {
        self.waits == 0 && !self.given_up
    }
}

pub fn accept_run(rt: &mut Runtime<impl Host>, owner: PeerId, run: Run, has_arguments: bool) {
    rt.balance.note_received(owner, (owner != rt.me).then_some(run.spec.call.options.tenant.client));
    rt.arrival_rate.note_arrival(run.spec.job, !rt.executor.attempts.is_empty());
    let mut borrowed = Vec::with_capacity(run.loans.len());
    for &loan in &run.loans {
        objects::borrow(rt, owner, loan);
        objects::retain(rt, loan.object);
        objects::prefer_to_draining(rt, loan);
        borrowed.push(loan.object);
    }
    let ticket = Ticket(rt.next_serial());
    let call = &run.spec.call;
    let awaits_start = owner != rt.me && (run.asks_to_start() || deadlines::may_be_stale(rt, &run));
    if awaits_start && has_arguments {
        rt.send(owner, Message::Arrived(call.task, run.attempt));
    }
    let mut missing = 1 + u32::from(awaits_start) + u32::from(!has_arguments);
    // A method's code is its instance's.
    let callee = call.options.callee();
    for blob in [call.code, call.function.group].into_iter().filter(|_| callee.is_none()) {
        missing += u32::from(blobs::await_blob(rt, blob, owner, call.options.tenant.client, ticket));
    }
    let mut deps = Vec::with_capacity(run.deps.len());
    for (&id, dep) in call.deps.iter().zip(run.deps) {
        deps.push(match dep {
            Dep::Inline(value) => Some(value),
            Dep::Lent => {
                objects::fetch(rt, id, Some(owner));
                missing += u32::from(objects::wait_for(rt, id, Waiter::Attempt(ticket)));
                None
            }
        });
    }
    rt.executor.tickets.insert((owner, call.task), ticket);
    let mut attempt = Attempt::new(run.spec, run.attempt, owner, rt.now);
    (attempt.sharing, attempt.deps, attempt.borrowed) = (run.sharing, deps, borrowed);
    (attempt.state, attempt.leeway, attempt.loans) =
        (AttemptState::Preparing(missing), run.leeway, run.loans);
    attempt.loans.sort_by_key(|loan| loan.object);
    (attempt.awaits_start, attempt.coming_arguments) = (awaits_start, (!has_arguments).then(Box::default));
    (attempt.due, attempt.is_rushed) =
        (run.haste.left.map(|left| rt.now.saturating_add(left)), run.haste.is_rushed);
    (attempt.is_below_timeout, attempt.age_ms) = (run.haste.is_below_timeout, run.haste.age_ms);
    rt.executor.attempts.insert(ticket, attempt);
    if run.leeway == Leeway::Detour {
        paused_memory::note_detour(rt, ticket);
    }
    #[cfg(feature = "debugger")]
    if let Some(marker) = run.marker {
        agent::marker_arrived(rt, ticket, *marker);
    }
    // A client that did not answer has not heard that its work is cancelled.
    let spec = &rt.executor.attempts[&ticket].spec;
    let (call, is_clients) = (&spec.call, spec.job.client() == Some(owner));
    if rt.cancelled_jobs.covers_tenant(&call.options.tenant, rt.now)
        || is_clients && rt.cancelled_jobs.covers(spec.job, &call.options.tenant.user)
    {
        abort_attempt(rt, owner, call.task, Abort::Cancelled);
    }
    match callee {
        Some(actor) => crate::actors::accept_call(rt, owner, actor, ticket),
        None => drain::put_off_unless_awaited(rt, ticket),
    }
    prerequisite_ready(rt, ticket);
}

pub fn take_start(rt: &mut Runtime<impl Host>, owner: PeerId, task: TaskId, number: u32) {
    let Some(ticket) = rt.executor.ticket_of(owner, task) else { return };
    let attempt = rt.executor.attempts.get_mut(&ticket).filter(|attempt| attempt.number == number);
    if attempt.is_some_and(|attempt| std::mem::take(&mut attempt.awaits_start)) {
        prerequisite_ready(rt, ticket);
    }
}

pub fn prerequisite_ready(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let Some(attempt) = rt.executor.attempts.get_mut(&ticket) else { return };
    let AttemptState::Preparing(missing) = &mut attempt.state else { return };
    *missing -= 1;
    if *missing > 0 {
        return;
    }
    let is_plain = attempt.spec.call.options.process.is_none();
    let (mut deps, mut bytes) = (std::mem::take(&mut attempt.deps), attempt.spec.call.args.bytes.len());
    for (index, dep) in deps.iter_mut().enumerate() {
        let id = rt.executor.attempts[&ticket].spec.call.deps[index];
        let value = dep.get_or_insert_with(|| objects::hand_out_argument(rt, id));
        bytes += value.outcome.size();
        // The owner had a value, so this one was too large to send, or was lost on the way.
        if let Outcome::Failed(Failure::Refused, why) = &value.outcome {
            return give_up(rt, ticket, Some(Verdict::Failed(Failure::Refused, why.clone())));
        }
        if !value.outcome.is_value() {
            return give_up(rt, ticket, Some(Verdict::LostRef));
        }
    }
    if bytes > MAX_CARGO_BYTES {
        let why = too_large("a task's arguments", bytes);
        return give_up(rt, ticket, Some(Verdict::Failed(Failure::Refused, why)));
    }
    rt.executor.attempts.entry(ticket).and_modify(|attempt| attempt.deps = deps);
    if !is_plain && crate::actors::takes_attempt(rt, ticket) {
        return;
    }
    if !agent::delays_start(rt, ticket) {
        agent::prepared(rt, ticket);
        slots::enqueue(rt, ticket, false);
    }
}

pub fn limit_loading(rt: &mut Runtime<impl Host>, ticket: Ticket, grace: Duration) {
    rt.timers.cancel(Alarm::Loading(ticket));
    let attempt = rt.executor.attempts.get(&ticket).filter(|attempt| !attempt.given_up);
    if let Some(timeout) = attempt.and_then(|attempt| attempt.spec.call.options.timeout) {
        rt.timers.set(Alarm::Loading(ticket), rt.now.saturating_add(timeout).saturating_add(grace));
    }
    start_ups::begin(rt, ticket, true);
}

/// A debugged attempt that has ever stopped or waited may have spent its time in a pause. So may any that has
/// waited for a paused task.
pub fn loading_timed_out<H: Host>(rt: &mut Runtime<H>, ticket: Ticket) {
    let attempt = rt.executor.attempts.get(&ticket);
    let is_excused = |it: &Attempt<H::Agent>| {
        it.debug.is_protected()
            || it.debug.has_awaited_pause()
            || it.debug.lane().is_some() && it.footprint.is_some()
    };
    let attempt = attempt.filter(|it| it.worker().is_some() && !is_excused(it));
    let Some(call) = attempt.map(|attempt| &attempt.spec.call) else { return };
    let (function, node) = (rt.blobs.function_name(call), &rt.name);
    let why = format!(
        "{function} (task {}) ran out of time on {node} while its code or arguments were loaded",
        call.task
    );
    let why = say_where(rt, ticket, why);
    give_up(rt, ticket, Some(Verdict::Failed(Failure::TimedOut, why)));
}

pub fn start_clock(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    rt.timers.cancel(Alarm::Loading(ticket));
    running::note_started(rt, ticket);
    if !rt.executor.start_ups.is_empty() {
        start_ups::end(rt, ticket);
    }
    let attempt = rt.executor.attempts.get(&ticket).filter(|attempt| !attempt.given_up);
    if let Some(timeout) = attempt.and_then(|attempt| attempt.spec.call.options.timeout) {
        rt.timers.set(Alarm::Attempt(ticket), rt.now.saturating_add(timeout));
    }
    agent::started(rt, ticket);
}

pub fn attempt_timed_out(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    if joins::extends_timeout(rt, ticket) {
        return;
    }
    let Some(attempt) = rt.executor.attempts.get(&ticket) else { return };
    let (call, seconds) =
        (&attempt.spec.call, attempt.spec.call.options.timeout.unwrap_or_default().as_secs_f64());
    let why = format!(
        "{} (task {}) ran out of its {seconds} s on {}",
        rt.blobs.function_name(call),
        call.task,
        rt.name
    );
    let why = say_where(rt, ticket, why);
    give_up(rt, ticket, Some(Verdict::Failed(Failure::TimedOut, why)));
}

/// Adds its stack to the reason why an attempt is about to be ended.
pub(super) fn say_where(rt: &mut Runtime<impl Host>, ticket: Ticket, why: String) -> String {
    let worker = rt.executor.attempts.get(&ticket).and_then(|attempt| attempt.worker());
    with_stack(why, &worker.and_then(|worker| rt.host.stack_now(worker, ticket)).unwrap_or_default())
}

pub fn finish(rt: &mut Runtime<impl Host>, ticket: Ticket, ending: Ending, spent: Spent) {
    taken::runs_again_for_taken(rt, ticket, true);
    let Some(attempt) = rt.executor.attempts.get(&ticket).filter(|_| ticket != Ticket::CLIENT) else {
        return;
    };
    if !attempt.given_up {
        let has_joins = attempt.spec.joins();
        let verdict = match ending {
            Ending::Returned(values) => Verdict::Returned(values.into_iter().map(Outcome::Value).collect()),
            Ending::Raised { error, retry } => Verdict::Raised { error: Outcome::Raised(error), retry },
            Ending::Interrupted if attempt.due == Some(Duration::ZERO) || deadlines::is_late(rt, ticket) => {
                Verdict::Failed(Failure::Late, owner::late(rt, &attempt.spec.call))
            }
            // It was not called, and the debugger has given it more time since its offer.
            Ending::Interrupted if attempt.due.is_some() => Verdict::Bounced(None),
            Ending::Interrupted => Verdict::Bystander,
            Ending::Unfit { error, was_called } => {
                let (owner, task, retry) =
                    (attempt.owner, attempt.known_as.0, attempt.leeway != Leeway::None);
                rt.send(owner, Message::Unfit { task, was_called });
                match retry && !was_called {
                    true => Verdict::Declined(Failure::Refused),
                    false => Verdict::Raised { error: Outcome::Raised(error), retry },
                }
            }
        };
        rt.counters.tasks_finished += u64::from(!matches!(verdict, Verdict::Declined(_)));
        failures::record_ending(rt, ticket, &verdict, Some(spent));
        let mut verdict = deadlines::unless_late(rt, ticket, verdict);
        if has_joins {
            joins::pass_children_up(rt, ticket, &mut verdict);
        }
        conclude(rt, ticket, Some(verdict));
    }
    running::note_finished(rt, ticket);
    remove_attempt(rt, ticket);
}

/// Tells the owner how the attempt ended. Nothing that it does after this counts.
fn conclude(rt: &mut Runtime<impl Host>, ticket: Ticket, mut verdict: Option<Verdict>) {
    agent::concluding(rt, ticket, &mut verdict);
    let Some(attempt) = rt.executor.attempts.get(&ticket) else { return };
    let (owner, known_as) = (attempt.owner, attempt.known_as);
    let is_saved_job = attempt.spec.depth == 0 && !owner.is_guest();
    let may_have_tape = rt.tapes.concern(attempt);
    if attempt.spec.call.options.actor().is_some() {
        crate::actors::note_concluded(rt, ticket, verdict.as_ref());
    } else if attempt.spec.call.options.timeout.is_some() {
        rt.timers.cancel(Alarm::Attempt(ticket));
        rt.timers.cancel(Alarm::Loading(ticket));
    }
    start_ups::forget(rt, ticket);
    if may_have_tape {
        crate::tapes::keep(rt, ticket, verdict.as_ref());
    }
    unlist(rt, ticket, owner, known_as.0);
    if trails::lay(rt, ticket, verdict.is_some()) {
        verdict.iter().for_each(|verdict| unread::note_left(rt, ticket, verdict));
    }
    let verdict = if is_saved_job { survivors::keep_verdict(rt, ticket, verdict) } else { verdict };
    if let Some(verdict) = verdict {
        send_verdict(rt, owner, known_as, ticket, verdict);
    }
}

/// The owner's messages about the task no longer reach this attempt.
pub fn unlist(rt: &mut Runtime<impl Host>, ticket: Ticket, owner: PeerId, task: TaskId) {
    if let Some(newer) = rt.executor.tickets.remove(&(owner, task)).filter(|listed| *listed != ticket) {
        rt.executor.tickets.insert((owner, task), newer);
    }
}

pub fn send_verdict(
    rt: &mut Runtime<impl Host>,
    owner: PeerId,
    (task, attempt): (TaskId, u32),
    by: Ticket,
    verdict: Verdict,
) {
    let is_spoilt = refs_in(&verdict).next().is_some()
        && match rt.executor.attempts.get(&by).map(|attempt| &attempt.spec.call) {
            Some(call) => objects::is_worth_another_attempt(rt, call, refs_in(&verdict), |_, it| {
                objects::is_lost_here(rt, it)
            }),
            None => objects::leads_to_lost_ref(rt, refs_in(&verdict)),
        };
    let verdict = if is_spoilt { Verdict::LostRef } else { verdict };
    let (verdict, transfer) = match objects::transfer_refs(rt, owner, Some(by), None, outcomes_of(&verdict)) {
        Ok(transfer) => (verdict, transfer),
        Err(why) => (Verdict::Failed(Failure::Refused, why), Transfer::default()),
    };
    let lane = rt.executor.attempts.get(&by).map(|attempt| attempt.lane());
    // Its process may have kept the lost ref, and would give it to every retry.
    let spoilt = rt.executor.attempts.get(&by).filter(|_| matches!(verdict, Verdict::LostRef));
    spoilt.and_then(|attempt| attempt.worker()).into_iter().for_each(|id| workers::drain(rt, id));
    let done = Message::Done { task, attempt, verdict, transfer };
    if !large_results::send_in_pieces(rt, owner, &done) {
        outbox::send_for(rt, lane, owner, done);
    }
}

pub fn abort_attempt(rt: &mut Runtime<impl Host>, owner: PeerId, task: TaskId, why: Abort) {
    let Some(&ticket) = rt.executor.tickets.get(&(owner, task)) else {
        return if why == Abort::Abandoned {
            rt.tapes.note_discarded(task, rt.now)
        };
    };
    if !agent::defers_abort(rt, ticket, why) && (why == Abort::Cancelled || !start_ups::lets_load(rt, ticket))
    {
        if why == Abort::Cancelled && confined::ends_by_cancel(rt, ticket) {
            return;
        }
        let verdict = (why == Abort::Cancelled).then(|| Verdict::Failed(Failure::Cancelled, cancelled(task)));
        if let Some(verdict) = verdict.clone().filter(|_| start_ups::outlasts_cancel(rt, ticket)) {
            let known_as = rt.executor[&ticket].known_as;
            unlist(rt, ticket, owner, task);
            return send_verdict(rt, owner, known_as, ticket, verdict);
        }
        give_up(rt, ticket, verdict);
    }
}

pub fn abandon_attempts_of(rt: &mut Runtime<impl Host>, owner: PeerId) {
    confined::kill_idle(rt, owner);
    let listed = rt.executor.tickets.iter().filter(|((its_owner, _), _)| *its_owner == owner);
    let mut orphans: Vec<_> = listed.map(|((_, task), ticket)| (*ticket, *task)).collect();
    orphans.sort_unstable();
    for (ticket, task) in orphans {
        if rt.executor.is_working(ticket)
            && !survivors::survives(rt, ticket)
            && !crate::actors::outlives_loss(rt, ticket)
        {
            abort_attempt(rt, owner, task, Abort::Abandoned);
        }
    }
}

/// Ends an attempt that has not started, and cannot on this node.
pub fn decline(rt: &mut Runtime<impl Host>, ticket: Ticket, failure: Failure, why: String) {
    let Some(attempt) = rt.executor.attempts.get(&ticket) else { return };
    let (owner, is_last_resort) = (attempt.owner, attempt.leeway == Leeway::None);
    // An owner that has only just connected does not know that a node which may be larger is likely to return.
    let may_wait = !is_last_resort && attempt.spec.call.options.process().memory > 0;
    let away = rt.peers.lately_lost(rt.now).filter(|it| may_wait && it.was_witnessed && it.slots > 0);
    if let Some((until, life)) = away.map(|it| (it.until, it.life)).max() {
        rt.send(owner, Message::Absent(life, until - rt.now));
    }
    give_up(
        rt,
        ticket,
        Some(if is_last_resort { Verdict::Failed(failure, why) } else { Verdict::Declined(failure) }),
    );
}

/// Ends an attempt that has not finished, and its children with it.
pub fn give_up(rt: &mut Runtime<impl Host>, ticket: Ticket, verdict: Option<Verdict>) {
    if !rt.executor.is_working(ticket) || ticket == Ticket::CLIENT {
        return;
    }
    confined::kill_unless_asked(rt, ticket, verdict.as_ref());
    let on_purpose = matches!(verdict, Some(Verdict::Failed(Failure::Cancelled, _)));
    let cancel_mode = rt.executor.attempts[&ticket].cancel_mode;
    let Spec { job, depth, call: Call { task, .. }, .. } = *rt.executor.attempts[&ticket].spec;
    verdict.iter().for_each(|verdict| failures::record_ending(rt, ticket, verdict, None));
    crate::actors::note_given_up(rt, ticket, verdict.as_ref());
    conclude(rt, ticket, verdict);
    let children = rt.executor.attempts.get_mut(&ticket).map(|attempt| std::mem::take(&mut attempt.children));
    // First, or the failure of a child would answer one of its waits.
    if slots::unschedule(rt, ticket) {
        remove_attempt(rt, ticket);
    } else {
        running::interrupt(rt, ticket);
    }
    if !on_purpose {
        for child in children.unwrap_or_default() {
            // Another's task becomes its child if a child returns that ref.
            let is_below = |spec: &Spec| spec.job == job && spec.may_be_below(task, depth);
            if trails::is_unfinished_child(rt, ticket, child)
                && is_below(&rt.owner[&child].spec)
                && !rt.owner[&child].is_given_away
            {
                // An abandoned attempt tells nobody of the trail that it leaves.
                if rt.owner[&child].may_have_launched() {
                    trails::note_broken(rt, ticket);
                }
                owner::abort_task(rt, child, Abort::Abandoned);
            }
        }
    } else if !cancel_mode.keeps_children {
        trails::cancel(rt, ticket, cancel_mode);
    }
}

pub fn remove_attempt(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let worker = running::leave_worker(rt, ticket);
    rt.executor.admission.release_memory(ticket);
    let Some(attempt) = rt.executor.attempts.remove(&ticket) else { return };
    if matches!(attempt.state, AttemptState::Preparing(_)) {
        attempt.spec.call.deps.iter().for_each(|id| objects::sweep_waiters(rt, *id));
    }
    if attempt.spec.call.options.process.is_some() {
        lingering::release_resources(rt, ticket, &attempt.spec, worker);
    }
    joins::release_awaited(rt, attempt.joins);
    objects::release_all(rt, attempt.borrowed);
}

const CHILDREN_AT_ONCE: usize = 8192;

pub fn add_child(rt: &mut Runtime<impl Host>, launcher: Option<Ticket>, task: TaskId) {
    let launcher = launcher.filter(|launcher| *launcher != Ticket::CLIENT);
    let Some(parent) = launcher.and_then(|launcher| rt.executor.attempts.get_mut(&launcher)) else {
        return;
    };
    // Most end in order, so a long list is kept short from its front, a part at a time.
    if parent.children.len() % CHILDREN_AT_ONCE == CHILDREN_AT_ONCE - 1 {
        let oldest = parent.children.iter().take(2 * CHILDREN_AT_ONCE);
        parent.children.drain(..oldest.take_while(|child| !rt.owner.contains_key(child)).count());
    }
    // Ended children are dropped in bulk, whenever the list would have to grow.
    if parent.children.len() >= 64 && parent.children.len() == parent.children.capacity() {
        parent.children.retain(|child| rt.owner.contains_key(child));
        parent.children.reserve(parent.children.len());
    }
    parent.children.push(task);
}

pub fn refs_in(verdict: &Verdict) -> impl Iterator<Item = ObjectId> + '_ {
    outcomes_of(verdict).iter().flat_map(Outcome::refs).copied()
}

pub fn outcomes_of(verdict: &Verdict) -> &[Outcome] {
    match verdict {
        Verdict::Returned(outcomes) => outcomes,
        Verdict::Raised { error, .. } => std::slice::from_ref(error),
        Verdict::Failed(..)
        | Verdict::Bystander
        | Verdict::Suspect
        | Verdict::LostRef
        | Verdict::Bounced(_)
        | Verdict::Declined(_) => &[],
    }
}

/// From now on the attempt answers to this owner, under this name.
pub fn change_owner(rt: &mut Runtime<impl Host>, ticket: Ticket, owner: PeerId, known_as: (TaskId, u32)) {
    let Some(attempt) = rt.executor.attempts.get_mut(&ticket) else { return };
    let old_owner = std::mem::replace(&mut attempt.owner, owner);
    let (old_task, _) = std::mem::replace(&mut attempt.known_as, known_as);
    unlist(rt, ticket, old_owner, old_task);
    rt.executor.tickets.insert((owner, known_as.0), ticket);
    joins::tell_new_owner(rt, ticket);
}

/// The attempt holds these refs too, until it ends.
pub fn add_refs(rt: &mut Runtime<impl Host>, ticket: Ticket, refs: impl Iterator<Item = ObjectId>) {
    for id in refs {
        objects::retain(rt, id);
        rt.executor.attempts.entry(ticket).and_modify(|attempt| attempt.borrowed.push(id));
    }
}

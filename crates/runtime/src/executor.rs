//! The executor's side of a task: one attempt, from its arrival to its verdict.

use std::sync::Arc;
use std::time::Duration;

use hopstep_protocol::peer::{Abort, Dep, Estate, Manner, Message, Resolved, Run, Verdict};
use hopstep_protocol::worker::{Ending, Seat};
use hopstep_protocol::{
    BlobId, Call, Failure, Function, JobId, ObjectId, Options, Outcome, Payload, PeerId, Spec, TaskId,
    Ticket, WorkerId,
};

use crate::admission::{Footprint, Need};
use crate::agent::AttemptDebug;
use crate::estate::{MAX_CARGO_BYTES, too_large};
use crate::lanes::LaneId;
use crate::objects::Waiter;
use crate::owner::cancelled;
use crate::timers::Alarm;
use crate::{Host, Runtime};

pub struct Attempt {
    pub spec: Arc<Spec>,
    pub number: u32,
    pub owner: PeerId,
    /// The task and attempt that the owner knows it as. They differ from its own once it is adopted.
    pub known_as: (TaskId, u32),
    pub solo: bool,
    pub state: AttemptState,
    /// Its verdict has been sent, but its thread has yet to end.
    pub given_up: bool,
    /// How it is to be cancelled, if it is.
    pub manner: Manner,
    pub arrived: Duration,
    /// The values of its ref arguments. A lent one is `None` until it has been fetched.
    pub deps: Vec<Option<Resolved>>,
    pub borrowed: Vec<ObjectId>,
    /// How many of its threads are blocked or paused. It has a slot only while none is.
    pub waits: u32,
    /// From when it first blocks.
    pub footprint: Option<Footprint>,
    pub need: Need,
    /// It may list children that have ended.
    pub children: Vec<TaskId>,
    /// Its launches and puts so far.
    #[cfg(feature = "debugger")]
    pub launches: u32,
    pub debug: AttemptDebug,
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
        seat: Seat,
    },
    Running(WorkerId),
}

impl Attempt {
    fn new(spec: Arc<Spec>, number: u32, owner: PeerId, arrived: Duration) -> Box<Self> {
        Box::new(Self {
            known_as: (spec.call.task, number),
            spec,
            number,
            owner,
            solo: false,
            state: AttemptState::Preparing(0),
            given_up: false,
            manner: Manner::default(),
            arrived,
            deps: Vec::new(),
            borrowed: Vec::new(),
            waits: 0,
            footprint: None,
            need: Need::Ordinary,
            children: Vec::new(),
            #[cfg(feature = "debugger")]
            launches: 0,
            debug: AttemptDebug::default(),
        })
    }

    /// Stands for a client's own code, which launches, waits and can be debugged as a task can.
    pub fn client(me: PeerId) -> Box<Self> {
        let (task, nothing) = (TaskId { origin: me.0, serial: 0 }, BlobId([0; 16]));
        let call = Call {
            task,
            code: nothing,
            function: Function { group: nothing, index: 0 },
            args: Payload::default(),
            deps: Vec::new(),
            options: Options { name: Some("<module>".into()), ..Options::default() },
        };
        let mut attempt =
            Self::new(Arc::new(Spec { call, job: JobId(task), depth: 0 }), 1, me, Duration::ZERO);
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
    #[cfg(feature = "debugger")]
    pub fn given_refs(&self) -> impl Iterator<Item = ObjectId> + '_ {
        let in_values = self.deps.iter().flatten().flat_map(|value| value.outcome.refs());
        self.spec.call.args.refs.iter().chain(in_values).copied()
    }

    #[cfg(feature = "debugger")]
    pub fn count_launch(&mut self) -> u32 {
        self.launches = self.launches.wrapping_add(1);
        self.launches
    }

    pub fn is_runnable(&self) -> bool {
        self.waits == 0 && !self.given_up
    }
}

impl<H: Host> Runtime<H> {
    pub(crate) fn accept_run(&mut self, owner: PeerId, run: Run) {
        self.balance.note_received(owner);
        self.tempo.note_arrival(run.spec.job, !self.attempts.is_empty());
        let mut borrowed = Vec::with_capacity(run.loans.len());
        for &loan in &run.loans {
            self.borrow(owner, loan);
            self.hold(loan.object);
            borrowed.push(loan.object);
        }
        let ticket = Ticket(self.next_serial());
        let call = &run.spec.call;
        let mut missing = 1;
        for blob in [call.code, call.function.group] {
            missing += u32::from(self.await_blob(blob, owner, ticket));
        }
        let mut deps = Vec::with_capacity(run.deps.len());
        for (&id, dep) in call.deps.iter().zip(run.deps) {
            deps.push(match dep {
                Dep::Inline(value) => Some(value),
                Dep::Lent => {
                    self.fetch(id, Some(owner));
                    missing += u32::from(self.wait_for(id, Waiter::Attempt(ticket)));
                    None
                }
            });
        }
        self.tickets.insert((owner, call.task), ticket);
        let mut attempt = Attempt::new(run.spec, run.attempt, owner, self.now);
        (attempt.solo, attempt.deps, attempt.borrowed) = (run.solo, deps, borrowed);
        attempt.state = AttemptState::Preparing(missing);
        self.attempts.insert(ticket, attempt);
        #[cfg(feature = "debugger")]
        if let Some(marker) = run.marker {
            self.mark_arrival(ticket, *marker);
        }
        self.prerequisite_ready(ticket);
    }

    pub(crate) fn prerequisite_ready(&mut self, ticket: Ticket) {
        let Some(attempt) = self.attempts.get_mut(&ticket) else { return };
        let AttemptState::Preparing(missing) = &mut attempt.state else { return };
        *missing -= 1;
        if *missing > 0 {
            return;
        }
        let (mut deps, mut bytes) = (std::mem::take(&mut attempt.deps), attempt.spec.call.args.bytes.len());
        for (index, dep) in deps.iter_mut().enumerate() {
            let id = self.attempts[&ticket].spec.call.deps[index];
            let value = dep.get_or_insert_with(|| self.hand_out(id));
            bytes += value.outcome.size();
            // The owner had a value, so this one was lost on the way.
            if !value.outcome.is_value() {
                return self.give_up(ticket, Some(Verdict::LostRef));
            }
        }
        if bytes > MAX_CARGO_BYTES {
            let why = too_large("a task's arguments", bytes);
            return self.give_up(ticket, Some(Verdict::Failed(Failure::Refused, why)));
        }
        self.attempts.entry(ticket).and_modify(|attempt| attempt.deps = deps);
        self.enqueue(ticket, false);
    }

    /// Whether the attempt can still launch tasks and return refs.
    pub(crate) fn is_working(&self, ticket: Ticket) -> bool {
        self.attempts.get(&ticket).is_some_and(|attempt| !attempt.given_up)
    }

    pub(crate) fn start_clock(&mut self, ticket: Ticket) {
        self.note_started(ticket);
        let attempt = self.attempts.get(&ticket).filter(|attempt| !attempt.given_up);
        if let Some(timeout) = attempt.and_then(|attempt| attempt.spec.call.options.timeout) {
            self.timers.set(Alarm::Attempt(ticket), self.now.saturating_add(timeout));
        }
        self.debugger_started(ticket);
    }

    pub(crate) fn attempt_timed_out(&mut self, ticket: Ticket) {
        let Some(attempt) = self.attempts.get(&ticket) else { return };
        let (call, seconds) =
            (&attempt.spec.call, attempt.spec.call.options.timeout.unwrap_or_default().as_secs_f64());
        let why = format!(
            "{} (task {}) ran out of its {seconds} s on {}",
            self.function_name(call),
            call.task,
            self.name
        );
        self.give_up(ticket, Some(Verdict::Failed(Failure::TimedOut, why)));
    }

    pub(crate) fn finish(&mut self, ticket: Ticket, ending: Ending, micros: u64) {
        let Some(attempt) = self.attempts.get(&ticket).filter(|_| ticket != Ticket::CLIENT) else { return };
        if !attempt.given_up {
            let verdict = match ending {
                Ending::Returned(values) => {
                    Verdict::Returned(values.into_iter().map(Outcome::Value).collect())
                }
                Ending::Raised { error, retry } => Verdict::Raised { error: Outcome::Raised(error), retry },
                Ending::Interrupted => Verdict::Bystander,
            };
            self.counters.tasks_finished += 1;
            self.record_ending(ticket, &verdict, Some(Duration::from_micros(micros)));
            self.conclude(ticket, Some(verdict));
        }
        self.note_finished(ticket);
        self.remove_attempt(ticket);
    }

    /// Tells the owner how the attempt ended. Nothing that it does after this counts.
    fn conclude(&mut self, ticket: Ticket, mut verdict: Option<Verdict>) {
        if !self.agent.is_dormant() {
            verdict = self.debugger_concluding(ticket, verdict);
        }
        let Some(attempt) = self.attempts.get(&ticket) else { return };
        let (owner, known_as) = (attempt.owner, attempt.known_as);
        if attempt.spec.call.options.timeout.is_some() {
            self.timers.cancel(Alarm::Attempt(ticket));
        }
        self.unlist(ticket, owner, known_as.0);
        if let Some(verdict) = verdict {
            self.send_verdict(owner, known_as, ticket, verdict);
        }
    }

    /// The owner's messages about the task no longer reach this attempt.
    pub(crate) fn unlist(&mut self, ticket: Ticket, owner: PeerId, task: TaskId) {
        if let Some(newer) = self.tickets.remove(&(owner, task)).filter(|listed| *listed != ticket) {
            self.tickets.insert((owner, task), newer);
        }
    }

    pub(crate) fn send_verdict(
        &mut self,
        owner: PeerId,
        (task, attempt): (TaskId, u32),
        by: Ticket,
        verdict: Verdict,
    ) {
        let verdict = if self.leads_to_lost_ref(refs_in(&verdict)) { Verdict::LostRef } else { verdict };
        let (verdict, estate) = match self.bequeath(owner, Some(by), outcomes_of(&verdict)) {
            Ok(estate) => (verdict, estate),
            Err(why) => (Verdict::Failed(Failure::Refused, why), Estate::default()),
        };
        let lane = self.attempts.get(&by).map(|attempt| attempt.lane());
        self.send_for(lane, owner, Message::Done { task, attempt, verdict, estate });
    }

    pub(crate) fn abort_attempt(&mut self, owner: PeerId, task: TaskId, why: Abort) {
        let Some(&ticket) = self.tickets.get(&(owner, task)) else { return };
        if !self.defers_abort(ticket, why) {
            let verdict =
                (why == Abort::Cancelled).then(|| Verdict::Failed(Failure::Cancelled, cancelled(task)));
            self.give_up(ticket, verdict);
        }
    }

    pub(crate) fn abandon_attempts_of(&mut self, owner: PeerId) {
        let listed = self.tickets.iter().filter(|((its_owner, _), _)| *its_owner == owner);
        let mut orphans: Vec<_> = listed.map(|((_, task), ticket)| (*ticket, *task)).collect();
        orphans.sort_unstable();
        orphans.into_iter().for_each(|(_, task)| self.abort_attempt(owner, task, Abort::Abandoned));
    }

    /// Ends an attempt that has not finished, and its children with it.
    pub(crate) fn give_up(&mut self, ticket: Ticket, verdict: Option<Verdict>) {
        if !self.is_working(ticket) || ticket == Ticket::CLIENT {
            return;
        }
        let on_purpose = matches!(verdict, Some(Verdict::Failed(Failure::Cancelled, _)));
        let manner = self.attempts[&ticket].manner;
        verdict.iter().for_each(|verdict| self.record_ending(ticket, verdict, None));
        self.conclude(ticket, verdict);
        let children = self.attempts.get_mut(&ticket).map(|attempt| std::mem::take(&mut attempt.children));
        let children = children.filter(|_| !(on_purpose && manner.spares_children));
        // First, or the failure of a child would answer one of its waits.
        if self.unschedule(ticket) {
            self.remove_attempt(ticket);
        } else {
            self.interrupt(ticket);
        }
        for child in children.unwrap_or_default() {
            if self.owned.get(&child).is_some_and(|owned| owned.launcher == Some(ticket)) {
                if manner.is_forced {
                    self.pass_manner_on(self.me, child.result(0), manner);
                }
                self.abort_task(child, if on_purpose { Abort::Cancelled } else { Abort::Abandoned });
            }
        }
    }

    pub(crate) fn remove_attempt(&mut self, ticket: Ticket) {
        self.leave_worker(ticket);
        let Some(attempt) = self.attempts.remove(&ticket) else { return };
        if matches!(attempt.state, AttemptState::Preparing(_)) {
            attempt.spec.call.deps.iter().for_each(|id| self.stop_waiting(*id, Waiter::Attempt(ticket)));
        }
        self.release_all(attempt.borrowed);
    }
}

pub fn refs_in(verdict: &Verdict) -> impl Iterator<Item = ObjectId> + '_ {
    outcomes_of(verdict).iter().flat_map(Outcome::refs).copied()
}

pub fn outcomes_of(verdict: &Verdict) -> &[Outcome] {
    match verdict {
        Verdict::Returned(outcomes) => outcomes,
        Verdict::Raised { error, .. } => std::slice::from_ref(error),
        Verdict::Failed(..) | Verdict::Bystander | Verdict::LostRef | Verdict::Bounced(_) => &[],
    }
}

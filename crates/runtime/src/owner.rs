//! The owner's side of a task: its arguments, its attempts and its results.

use std::sync::Arc;

use hopstep_protocol::limits::MAX_DEPTH;
use hopstep_protocol::peer::{Abort, Estate, Message, Resolved, Verdict};
use hopstep_protocol::worker::Launch;
use hopstep_protocol::{Failure, JobId, ObjectId, Outcome, PeerId, Spec, TaskId, Ticket, WorkerId};

use crate::agent::OwnedDebug;
use crate::objects::{Object, Waiter, is_lost, lost};
use crate::{Host, Runtime};

pub struct Owned {
    pub spec: Arc<Spec>,
    pub launcher: Option<Ticket>,
    /// As `Fingerprint::turn`. Unmarked work keeps it for an attach.
    #[cfg(feature = "debugger")]
    pub turn: u32,
    pub state: OwnedState,
    /// Its known owners, from the one that sees it through. Empty while this peer is the only one.
    pub line: Vec<PeerId>,
    /// The results of an inherited task that have come before the rest. They hold the refs inside them.
    pub early: Vec<(ObjectId, Resolved)>,
    /// The current attempt's number.
    pub attempt: u32,
    pub retries_used: u32,
    /// A process has been lost under it, so from now on it runs in one of its own.
    pub solo: bool,
    pub cancelled: bool,
    /// A live task other than its parent waits for it.
    pub is_needed: bool,
    pub debug: OwnedDebug,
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

/// Why an attempt is over without a result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mishap {
    Raised,
    TimedOut,
    Crashed,
    Bystander,
    MachineLost,
}

impl Owned {
    pub fn new(spec: Arc<Spec>, launcher: Option<Ticket>) -> Self {
        Self {
            spec,
            launcher,
            #[cfg(feature = "debugger")]
            turn: 0,
            state: OwnedState::Ready,
            line: Vec::new(),
            early: Vec::new(),
            attempt: 1,
            retries_used: 0,
            solo: false,
            cancelled: false,
            is_needed: false,
            debug: OwnedDebug::default(),
        }
    }

    pub fn is_inherited(&self) -> bool {
        matches!(self.state, OwnedState::Inherited(_))
    }

    pub fn peer(&self) -> Option<PeerId> {
        match self.state {
            OwnedState::Sent(peer) | OwnedState::Inherited(peer) => Some(peer),
            OwnedState::Needs(_) | OwnedState::Ready => None,
        }
    }
}

pub fn cancelled(task: TaskId) -> String {
    format!("task {task} was cancelled")
}

impl<H: Host> Runtime<H> {
    /// A call has its launcher's tenant and `env_vars`. Only a client's own code chooses a priority.
    pub(crate) fn inherit_options(&self, launch: &mut Launch) {
        let options = &mut launch.call.options;
        let Some(launcher) = self.attempts.get(&launch.by).filter(|_| launch.by != Ticket::CLIENT) else {
            (options.tenant.client, options.tenant.user) = (self.me.0, self.user.as_str().into());
            return;
        };
        let inherited = &launcher.spec.call.options;
        options.tenant.clone_from(&inherited.tenant);
        for (name, value) in &inherited.process().env {
            options.change_process(|process| {
                _ = process.env.entry(name.clone()).or_insert_with(|| value.clone())
            });
        }
    }

    pub(crate) fn launch(&mut self, worker: WorkerId, mut launch: Launch) {
        self.inherit_options(&mut launch);
        let (by, task) = (launch.by, launch.call.task);
        self.note_started(by);
        #[allow(unused_mut)]
        let mut parent = self.attempts.get_mut(&by).filter(|_| by != Ticket::CLIENT);
        #[cfg(feature = "debugger")]
        let turn = parent.as_mut().map_or(0, |parent| parent.count_launch());
        let is_cancelled = |job| self.cancelled_jobs.covers(job, &launch.call.options.tenant.user);
        let unwanted = parent.as_ref().is_some_and(|parent| parent.given_up || is_cancelled(parent.spec.job));
        let unwanted = unwanted || self.cancelled_jobs.covers_tenant(&launch.call.options.tenant, self.now);
        let (job, depth) = parent.map_or((JobId(task), 0), |parent| (parent.spec.job, parent.spec.depth + 1));
        for id in launch.call.results() {
            self.add_result(id, task, Some(by));
            self.grant(worker, id);
        }
        self.own(Owned {
            #[cfg(feature = "debugger")]
            turn,
            ..Owned::new(Arc::new(Spec { call: launch.call, job, depth }), Some(by))
        });
        if unwanted {
            return self.abort_task(task, Abort::Cancelled);
        }
        if depth > MAX_DEPTH {
            let why = format!("tasks are nested more than {MAX_DEPTH} deep, which is the limit");
            return self.fail(task, Outcome::Failed(Failure::Refused, why));
        }
        #[cfg(feature = "debugger")]
        if launch.debug.is_some() || !self.agent.is_dormant() {
            self.mark_launch(by, task, launch.debug);
        }
        self.await_arguments(task);
    }

    /// A faulty peer can have named the id already, and what holds that object will still let go of it.
    #[inline]
    pub(crate) fn add_result(&mut self, id: ObjectId, task: TaskId, maker: Option<Ticket>) {
        let result = Object { maker, task: Some(task), ..Object::new(self.me) };
        if let Some(Object { holds, .. }) = self.objects.insert(id, result) {
            self.objects.entry(id).and_modify(|result| result.holds = holds);
        }
    }

    pub(crate) fn own(&mut self, owned: Owned) {
        let (task, launcher) = (owned.spec.call.task, owned.launcher);
        owned.spec.call.refs().for_each(|id| self.hold(id));
        self.owned_bytes += owned.spec.call.args.bytes.len();
        self.owned.entry(task).insert_entry(Box::new(owned)).into_mut().debug.note_launch(self.now);
        self.add_child(launcher, task);
    }

    pub(crate) fn disown(&mut self, task: TaskId) -> Option<Box<Owned>> {
        let owned = self.owned.remove(&task)?;
        self.owned_bytes -= owned.spec.call.args.bytes.len();
        // It stays among its arguments' waiters. That is harmless, and a search would make mass cancels quadratic.
        self.release_all(owned.spec.call.refs());
        self.release_results(&owned.early);
        if !self.backups.is_empty() {
            self.abandon_original(task);
        }
        if !self.agent.is_dormant() {
            self.debugger_disowned(&owned);
        }
        Some(owned)
    }

    fn add_child(&mut self, launcher: Option<Ticket>, task: TaskId) {
        let launcher = launcher.filter(|launcher| *launcher != Ticket::CLIENT);
        let Some(parent) = launcher.and_then(|launcher| self.attempts.get_mut(&launcher)) else { return };
        // Ended children are dropped in bulk, whenever the list would have to grow.
        if parent.children.len() >= 64 && parent.children.len() == parent.children.capacity() {
            parent.children.retain(|child| self.owned.contains_key(child));
            parent.children.reserve(parent.children.len());
        }
        parent.children.push(task);
    }

    /// A task's ref has been returned to another attempt on this node, which now counts as its parent.
    pub(crate) fn change_launcher(&mut self, task: TaskId, launcher: Option<Ticket>) {
        let Some(owned) = self.owned.get_mut(&task) else { return };
        let old = std::mem::replace(&mut owned.launcher, launcher);
        self.add_child(launcher, task);
        self.debugger_changed_launcher(task, old);
    }

    pub(crate) fn await_arguments(&mut self, task: TaskId) {
        let Some(owned) = self.owned.get(&task) else { return };
        let deps = owned.spec.call.deps.clone();
        let missing = deps.into_iter().filter(|id| self.wait_for(*id, Waiter::Task(task))).count() as u32;
        self.set_missing(task, missing);
    }

    pub(crate) fn argument_ready(&mut self, task: TaskId) {
        if let Some(OwnedState::Needs(missing)) = self.owned.get(&task).map(|owned| owned.state) {
            self.set_missing(task, missing - 1);
        }
    }

    fn set_missing(&mut self, task: TaskId, missing: u32) {
        let Some(owned) = self.owned.get_mut(&task) else { return };
        owned.state = if missing == 0 { OwnedState::Ready } else { OwnedState::Needs(missing) };
        if missing == 0 {
            self.unblocked.push_back(task);
        }
    }

    pub(crate) fn take_verdict(
        &mut self,
        from: PeerId,
        task: TaskId,
        attempt: u32,
        verdict: Verdict,
        estate: Estate,
    ) {
        if !self.backups.is_empty() {
            self.withdraw_backup_if_beaten(from, task, attempt);
        }
        let current =
            |owned: &&mut Box<Owned>| owned.state == OwnedState::Sent(from) && owned.attempt == attempt;
        let Some(owned) = self.owned.get_mut(&task).filter(current) else {
            return self.decline(from, estate);
        };
        let launcher = owned.launcher;
        self.inherit(from, Some(task), launcher, estate);
        self.act_on_verdict(from, task, verdict);
    }

    fn act_on_verdict(&mut self, from: PeerId, task: TaskId, verdict: Verdict) {
        let failed = |failure, why: &str| Outcome::Failed(failure, why.into());
        match verdict {
            Verdict::Returned(outcomes) => self.complete(task, outcomes),
            Verdict::Raised { error, retry: false } => self.fail(task, error),
            Verdict::Raised { error, retry: true } => self.retry_or_fail(task, Mishap::Raised, error),
            Verdict::Failed(Failure::TimedOut, why) => {
                self.retry_or_fail(task, Mishap::TimedOut, failed(Failure::TimedOut, &why))
            }
            Verdict::Failed(failure @ (Failure::Crashed | Failure::OutOfMemory), why) => {
                self.retry_or_fail(task, Mishap::Crashed, failed(failure, &why))
            }
            Verdict::Failed(failure, why) => self.fail(task, Outcome::Failed(failure, why)),
            // Only a retry of its parent can give it refs that work, and reading this brings one about.
            Verdict::LostRef if self.was_given_lost_ref(task) || self.keeps_losing_refs(task) => {
                self.fail(task, lost(task.result(0)))
            }
            Verdict::Bystander | Verdict::LostRef => {
                let why = format!(
                    "task {task} lost its worker, or a ref that it needed, on {}",
                    self.peers.name_of(from)
                );
                self.retry_or_fail(task, Mishap::Bystander, failed(Failure::Crashed, &why));
            }
            Verdict::Bounced(_) if self.owned.get(&task).is_some_and(|owned| owned.cancelled) => {
                self.fail(task, failed(Failure::Cancelled, &cancelled(task)))
            }
            Verdict::Bounced(idle) => self.place_bounced(task, idle),
        }
    }

    /// Goes on without an earlier owner that has lost the result or one of the call's refs, if this runtime has not.
    pub(crate) fn takes_over_lost(&mut self, task: Option<TaskId>, maker: PeerId) -> bool {
        let is_asked = |owned: &&mut Box<Owned>| owned.state == OwnedState::Inherited(maker);
        let Some(owned) = task.and_then(|task| self.owned.get_mut(&task)).filter(is_asked) else {
            return false;
        };
        let (task, results) = (owned.spec.call.task, owned.spec.call.results());
        owned.line.retain(|owner| *owner != maker);
        if self.asks_earlier_owner(task) {
            return true;
        }
        if self.was_given_lost_ref(task) {
            return false;
        }
        for id in results {
            // A result that is only borrowed still comes from its owner.
            if let Some(object) = self.objects.get_mut(&id).filter(|object| object.task == Some(task)) {
                object.asked = None;
                self.repay_lender(id);
            }
        }
        let why = format!("task {task}, or a ref that it needed, was lost on {}", self.peers.name_of(maker));
        self.retry_or_fail(task, Mishap::Bystander, Outcome::Failed(Failure::Crashed, why));
        true
    }

    /// A node that stands in for a ref's owner can lose it without a word to its borrowers. A second loss shows that.
    fn keeps_losing_refs(&self, task: TaskId) -> bool {
        let is_again = |owned: &Owned| owned.solo && owned.spec.call.refs().next().is_some();
        self.owned
            .get(&task)
            .is_some_and(|owned| owned.spec.depth > 0 && !self.me.is_guest() && is_again(owned))
    }

    fn was_given_lost_ref(&self, task: TaskId) -> bool {
        self.owned.get(&task).is_some_and(|owned| self.leads_to_lost_ref(owned.spec.call.refs()))
    }

    fn complete(&mut self, task: TaskId, outcomes: impl IntoIterator<Item = Outcome>) {
        let Some(owned) = self.disown(task) else { return };
        // Fewer outcomes than results must not leave a reader hanging.
        let missing = std::iter::repeat_with(|| Outcome::Failed(Failure::Refused, "too few results".into()));
        for (id, outcome) in owned.spec.call.results().zip(outcomes.into_iter().chain(missing)) {
            // It may have been freed and then borrowed again, from an heir that has run the task itself.
            let Some(object) = self.objects.get_mut(&id).filter(|object| object.task == Some(task)) else {
                continue;
            };
            // An heir may make it again and lend it here, and an earlier owner may come to borrow it from here.
            if object.outcome.is_none() && is_lost(&outcome) {
                object.stranded |= object.has_heirs;
                self.repay_lender(id);
            }
            self.resolve(id, outcome);
        }
    }

    pub(crate) fn fail(&mut self, task: TaskId, error: Outcome) {
        if !self.agent.is_dormant() {
            self.debugger_failing(task, &error);
        }
        self.expect_reader_of_task(task, &error);
        self.complete(task, std::iter::repeat(error));
    }

    pub(crate) fn retry_or_fail(&mut self, task: TaskId, mishap: Mishap, error: Outcome) {
        let Some(owned) = self.owned.get_mut(&task) else { return };
        if owned.cancelled {
            return self.fail(task, Outcome::Failed(Failure::Cancelled, cancelled(task)));
        }
        let max_retries = owned.spec.call.options.max_retries;
        // Only once, or a child that always crashes would have its parent retried for ever.
        let free = mishap == Mishap::Bystander && !owned.solo && max_retries > 0;
        let has_retries = owned.retries_used < max_retries;
        #[cfg(feature = "debugger")]
        let free = self.defers_retry(task, mishap, (!free).then_some(&error)) || free;
        let retry = free || has_retries;
        self.debugger_mishap(task, mishap, &error, retry);
        let Some(owned) = self.owned.get_mut(&task).filter(|_| retry) else { return self.fail(task, error) };
        owned.retries_used += u32::from(!free && max_retries != u32::MAX);
        owned.attempt = self.backups.last_attempt(task, owned.attempt).saturating_add(1);
        owned.solo |= matches!(mishap, Mishap::Crashed | Mishap::Bystander);
        if owned.is_inherited() {
            owned.line.clear();
            let early = std::mem::take(&mut owned.early);
            self.release_results(&early);
        }
        self.counters.tasks_retried += 1;
        self.await_arguments(task);
    }

    pub(crate) fn retry_tasks_on(&mut self, peer: PeerId) {
        let lost = self.owned.iter().filter(|(_, owned)| owned.peer() == Some(peer));
        let mut lost: Vec<_> = lost.map(|(task, _)| *task).collect();
        lost.sort_unstable();
        lost.retain(|task| self.source_of(*task).is_none());
        for task in lost {
            let why = format!("task {task} was lost with machine {}", self.peers.name_of(peer));
            self.retry_or_fail(task, Mishap::MachineLost, Outcome::Failed(Failure::Crashed, why));
        }
    }

    pub(crate) fn abort_producer(&mut self, id: ObjectId, why: Abort) {
        let Some(object) = self.objects.get(&id).filter(|object| object.outcome.is_none()) else { return };
        match object.task {
            Some(task) => self.abort_task(task, why),
            None if object.owner != self.me => self.send(object.owner, Message::Cancel { object: id, why }),
            None => {}
        }
    }

    pub(crate) fn abort_task(&mut self, task: TaskId, why: Abort) {
        let Some(owned) = self.owned.get_mut(&task) else { return };
        owned.cancelled = true;
        let is_sent = owned.peer().is_some();
        match owned.state {
            OwnedState::Sent(executor) => self.send(executor, Message::Abort { task, why }),
            OwnedState::Inherited(maker) => {
                if let Some(object) = owned.spec.call.results().find(|id| self.is_pending(*id)) {
                    self.send(maker, Message::Cancel { object, why });
                }
            }
            OwnedState::Needs(_) | OwnedState::Ready => {}
        }
        match why {
            Abort::Cancelled if is_sent => {}
            Abort::Cancelled => self.fail(task, Outcome::Failed(Failure::Cancelled, cancelled(task))),
            // Whoever still reads this must be retried, and not take it for an answer.
            Abort::Abandoned => self.fail(task, lost(task.result(0))),
        }
    }
}

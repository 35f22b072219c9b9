//! Which tasks may take a process and memory.
//!
//! A task that waits keeps its process. Once a client has many such, one more starts only if no peer of it waits
//! here already: a call of the same function at the same depth of the same job, or as another job's top. So work
//! goes on depth first, and a task that anything but its parent waits for starts regardless.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hopstep_protocol::peer::{Message, Verdict};
use hopstep_protocol::{Failure, Function, JobId, ObjectId, PeerId, Spec, TaskId, Ticket};
use rustc_hash::FxHashMap;

use crate::executor::AttemptState;
use crate::habits::Habit;
use crate::lanes::LaneId;
use crate::loans::count_down;
use crate::owner::OwnedState;
use crate::timers::Alarm;
use crate::{Host, MemoryUse, Runtime};

/// What a waiting task costs: a thread of a shared worker, or a process.
const THREAD: u32 = 1;
const PROCESS: u32 = 8;
/// The node is crowded with this much waiting.
const CROWD: u32 = 512 * PROCESS;
/// With this many peers waiting for each slot, the next process for one of them is forked only so often. Thousands
/// that wait for one thing would otherwise take the machine's CPU, and gain nothing by it.
const PEERS_PER_SLOT: u32 = 16;
const FORK_GAP: Duration = Duration::from_millis(40);
/// So many of one kind are queued again at a time.
const READMITTED: usize = 32;
/// One job may have this many processes on a node.
const MAX_PROCESSES: usize = 4096;
/// With nothing running and nothing ended for this long, one more task starts. It may be the one that all wait for.
const PATIENCE: Duration = Duration::from_secs(1);

/// Tasks that take turns when the node is crowded.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Peers {
    depth: u32,
    client: u64,
    job: Option<JobId>,
    function: (hopstep_protocol::BlobId, u32),
}

impl Peers {
    fn of(spec: &Spec) -> Self {
        let (Function { group, index }, client) = (spec.call.function, spec.call.options.tenant.client);
        Self {
            depth: spec.depth,
            client,
            job: (spec.depth > 0).then_some(spec.job),
            function: (group, index),
        }
    }
}

/// What an attempt that has blocked counts for, until it ends.
pub struct Footprint(u32);

/// Which of the reasons to defer an attempt no longer count.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    Ordinary,
    /// A live task other than its parent waits for it, so it does not take turns with its peers.
    Awaited,
    /// Nothing else can run, so it does not wait for memory either.
    Overdue,
}

#[derive(Default)]
pub struct Admission {
    waiting: u32,
    by_client: FxHashMap<u64, u32>,
    by_peers: FxHashMap<Peers, u32>,
    deferred: BTreeMap<Peers, BTreeSet<Ticket>>,
    deferred_count: usize,
    /// Whether something has ended since the deferred were last looked at, and when that last happened.
    has_changed: bool,
    changed_at: Duration,
    next_paced_fork: Duration,
    /// The sum of `memory=` over the attempts that have a worker.
    reserved: u64,
    /// The most that may be reserved. `None` until the node has measured.
    limit: Option<u64>,
    /// How many sixteenths of the memory that workers may use they do use.
    sixteenths: u64,
    /// How many tasks here are paused, or wait for one that is. Those have an allowance of their own.
    held_waits: u32,
}

impl Admission {
    pub fn deferred(&self) -> usize {
        self.deferred_count
    }

    pub fn is_empty(&self) -> bool {
        self.waiting == 0 && self.deferred.is_empty() && self.reserved == 0
    }

    fn is_full(&self) -> bool {
        self.sixteenths >= 15
    }

    fn allowance(&self) -> u32 {
        CROWD + self.held_waits.min(MAX_PROCESSES as u32) * PROCESS
    }

    pub fn is_crowded(&self) -> bool {
        self.waiting >= self.allowance() || self.sixteenths >= 12
    }

    fn has_turn(&self, peers: &Peers) -> bool {
        let share = self.allowance().min(self.waiting) / self.by_client.len().max(1) as u32;
        !self.is_crowded()
            || self.by_client.get(&peers.client).is_none_or(|its| *its < share)
            || !self.by_peers.contains_key(peers)
    }

    fn has_memory(&self, spec: &Spec) -> bool {
        let wanted = spec.call.options.process().memory;
        wanted == 0 || self.limit.is_none_or(|limit| self.reserved.saturating_add(wanted) <= limit)
    }

    pub fn reserve(&mut self, spec: &Spec) {
        // With no limit, nothing bounds the sum.
        self.reserved = self.reserved.wrapping_add(spec.call.options.process().memory);
    }

    pub fn note_blocked(&mut self, spec: &Spec, is_shared: bool) -> Footprint {
        let (peers, cost) = (Peers::of(spec), if is_shared { THREAD } else { PROCESS });
        self.waiting += cost;
        *self.by_client.entry(peers.client).or_default() += cost;
        *self.by_peers.entry(peers).or_default() += 1;
        Footprint(cost)
    }

    pub fn release(&mut self, spec: &Spec, footprint: Option<Footprint>, now: Duration) {
        let memory = spec.call.options.process().memory;
        self.reserved = self.reserved.wrapping_sub(memory);
        (self.has_changed, self.changed_at) = (self.has_changed || memory > 0 || footprint.is_some(), now);
        let Some(Footprint(cost)) = footprint else { return };
        let peers = Peers::of(spec);
        self.waiting -= cost;
        count_down(&mut self.by_peers, peers);
        let its = self.by_client.entry(peers.client).or_default();
        *its -= cost;
        if *its == 0 {
            self.by_client.remove(&peers.client);
        }
    }

    pub fn withdraw(&mut self, spec: &Spec, ticket: Ticket) {
        let peers = Peers::of(spec);
        let Some(queue) = self.deferred.get_mut(&peers) else { return };
        self.deferred_count -= usize::from(queue.remove(&ticket));
        if queue.is_empty() {
            self.deferred.remove(&peers);
        }
    }

    pub fn note_memory(&mut self, memory: &MemoryUse) {
        self.sixteenths = 16 * memory.used / (memory.used + memory.left).max(1);
        (self.limit, self.has_changed) = (Some(memory.limit), true);
    }
}

impl<H: Host> Runtime<H> {
    /// Whether the lane's first attempt may start. If not, it is deferred or refused.
    pub(crate) fn admit(&mut self, lane: LaneId, ticket: Ticket, habit: Habit) -> bool {
        let (attempt, admission) = (&self.attempts[&ticket], &self.admission);
        let spec = &attempt.spec;
        let is_paced = habit.may_block()
            && (self.is_paced(lane, ticket)
                || self.begins_job(ticket) && self.has_jobs_enough(spec.call.options.tenant.client));
        if !admission.is_crowded() && admission.has_memory(spec) && !is_paced {
            return true;
        }
        if let Some(why) = self.refusal(ticket) {
            self.give_up(ticket, Some(Verdict::Failed(Failure::Refused, why)));
            return false;
        }
        let peers = Peers::of(spec);
        let has_turn =
            attempt.need >= Need::Awaited || !habit.may_block() || admission.has_turn(&peers) && !is_paced;
        if has_turn && admission.has_memory(spec)
            || attempt.need == Need::Overdue
            || attempt.debug.is_awaited()
        {
            return true;
        }
        self.lanes.remove(lane, ticket);
        self.attempts.entry(ticket).and_modify(|attempt| attempt.state = AttemptState::Deferred);
        self.admission.deferred.entry(peers).or_default().insert(ticket);
        self.admission.deferred_count += 1;
        self.timers.set(Alarm::Admission, self.now + FORK_GAP);
        false
    }

    fn is_paced(&self, lane: LaneId, ticket: Ticket) -> bool {
        let (spec, admission) = (&self.attempts[&ticket].spec, &self.admission);
        let most = PEERS_PER_SLOT * self.slots + admission.held_waits;
        self.now < admission.next_paced_fork
            && admission.by_peers.get(&Peers::of(spec)).is_some_and(|waiting| *waiting >= most)
            && !spec.call.options.process().shared
            && self.lanes.idle(lane).next().is_none()
    }

    pub(crate) fn note_fork(&mut self, ticket: Ticket) {
        if self.admission.by_peers.contains_key(&Peers::of(&self.attempts[&ticket].spec)) {
            self.admission.next_paced_fork = self.now + FORK_GAP;
        }
    }

    /// Why the attempt could never start here, whatever else ended.
    fn refusal(&self, ticket: Ticket) -> Option<String> {
        let (attempt, admission) = (&self.attempts[&ticket], &self.admission);
        let (call, node) = (&attempt.spec.call, &self.name);
        let (function, memory) = (self.function_name(call), call.options.process().memory);
        if let Some(limit) = admission.limit.filter(|limit| memory > *limit) {
            return Some(format!(
                "{function} asks for memory={memory}, and {node} has {limit} bytes for tasks"
            ));
        }
        let processes = (admission.waiting / PROCESS).saturating_sub(admission.held_waits) as usize;
        if call.options.process().shared || processes < MAX_PROCESSES && !admission.is_full() {
            return None;
        }
        let is_its = |(peers, _): &(&Peers, &u32)| peers.job == Some(attempt.spec.job);
        let its = admission.by_peers.iter().filter(is_its).map(|(_, count)| *count as usize).sum::<usize>();
        let its = its.saturating_sub(admission.held_waits as usize);
        (its + 1 >= MAX_PROCESSES || its >= 16 && its * 10 >= self.workers.len() * 9).then(|| {
            format!(
                "{function} cannot start: {its} tasks of its job wait on {node}, each in a process of its own, \
                 and there is no room for more. If they change no process-wide state, give them shares_process=True"
            )
        })
    }

    /// Queues the deferred attempts whose turn has come.
    pub(crate) fn readmit(&mut self) {
        self.admission.held_waits = self.room.held_processes();
        if self.admission.deferred.is_empty() || !std::mem::take(&mut self.admission.has_changed) {
            return;
        }
        let admission = &self.admission;
        let room = (admission.allowance().saturating_sub(admission.waiting) as usize).clamp(1, READMITTED);
        let open = admission.deferred.iter().filter(|(peers, _)| {
            admission.has_turn(peers) && (peers.depth > 0 || !self.has_jobs_enough(peers.client))
        });
        let due = open.flat_map(|(_, queue)| {
            queue.iter().take(room).take_while(|ticket| admission.has_memory(&self.attempts[ticket].spec))
        });
        for ticket in due.copied().collect::<Vec<_>>() {
            self.unschedule(ticket);
            self.enqueue(ticket, false);
        }
    }

    pub(crate) fn admit_if_stalled(&mut self) {
        let deepest = self.admission.deferred.last_key_value().and_then(|(_, queue)| queue.first());
        let Some(&ticket) = deepest else { return };
        self.timers.set(Alarm::Admission, self.now + FORK_GAP);
        self.admission.has_changed = true;
        let is_stalled = self.lanes.busy().is_empty() && self.now >= self.admission.changed_at + PATIENCE;
        if is_stalled && self.workers.len() < MAX_PROCESSES && !self.admission.is_full() {
            self.admission.changed_at = self.now;
            self.attempts.entry(ticket).and_modify(|attempt| attempt.need = Need::Overdue);
            self.unschedule(ticket);
            self.enqueue(ticket, true);
        }
    }

    /// At a ref's owner: a live task other than its maker waits for it, so its task must not be deferred.
    pub(crate) fn note_needed(&mut self, id: ObjectId) {
        let mut refs = vec![id];
        while let Some(id) = refs.pop() {
            let task = self.objects.get(&id).filter(|it| it.outcome.is_none()).and_then(|it| it.task);
            let owned = task.and_then(|task| self.owned.get_mut(&task)).filter(|owned| !owned.is_needed);
            let Some(owned) = owned else { continue };
            owned.is_needed = true;
            let task = owned.spec.call.task;
            match owned.state {
                OwnedState::Needs(_) => refs.extend(&owned.spec.call.deps),
                OwnedState::Ready => self.unblocked.push_back(task),
                OwnedState::Sent(node) => self.send(node, Message::Needed(task)),
                OwnedState::Inherited(_) => {}
            }
        }
    }

    pub(crate) fn take_needed(&mut self, owner: PeerId, task: TaskId) {
        let Some(&ticket) = self.tickets.get(&(owner, task)) else { return };
        let Some(attempt) = self.attempts.get_mut(&ticket) else { return };
        attempt.need = attempt.need.max(Need::Awaited);
        if attempt.state == AttemptState::Deferred {
            self.unschedule(ticket);
            self.enqueue(ticket, true);
        }
    }
}

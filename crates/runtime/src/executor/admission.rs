//! Which tasks may take a process and memory.
//!
//! A task that waits keeps its process. Once a client has many such, one more starts only if no task of its class waits
//! here already: a call of the same function at the same depth of the same job, or as another job's top. So work
//! goes on depth first, and a task that anything but its parent waits for starts regardless.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hopstep_protocol::{Failure, Function, JobId, PeerId, Spec, TaskId, Ticket, WorkerId};
use rustc_hash::FxHashMap;

use super::blocking_history::BlockingHistory;
use super::reservations::Reservations;
use super::stalls::Stalls;
use super::{Attempt, AttemptState, attempts, intake, paused_memory, running, slots, stalls};
use crate::agent::{DebugAttempt, Records};
use crate::counts::count_down;
use crate::lanes::LaneId;
use crate::timers::Alarm;
use crate::{Host, MemoryUse, Runtime};

/// What a waiting task costs: a thread of a shared worker, or a process.
const THREAD: u32 = 1;
const PROCESS: u32 = 8;
/// The node is crowded with this much waiting.
const CROWD: u32 = 512 * PROCESS;
/// With this many of one class waiting for each slot, the next process for one of them is forked only so often. Thousands
/// that wait for one thing would otherwise take the machine's CPU, and gain nothing by it.
const WAITING_PER_SLOT: u32 = 16;
pub(super) const FORK_GAP: Duration = Duration::from_millis(40);
/// A start-up costs as much as tens of short tasks, so on a busy node it makes more parents wait, which then need more
/// processes. While a client's keep coming free, its next parent waits for one, and each slot forks only this often.
/// See journal/2822-a-busy-node-reuses-its-processes.md.
const FORK_GAP_WHILE_BUSY: Duration = Duration::from_millis(250);
const FREED_LATELY: Duration = Duration::from_secs(1);
/// With fewer for each slot, a client's processes are forked at once.
const FEW_PROCESSES: u32 = 4;
/// So many of one kind are queued again at a time.
const READMITTED: usize = 32;
/// One job may have this many processes on a node.
const MAX_PROCESSES: usize = 4096;
/// By then the memory of a task that has ended has been given back, and that has been measured.
const FREED_WITHIN: Duration = Duration::from_secs(5);
/// A job with fewer waiting tasks is never what fills a node.
const MANY_WAITING: usize = 16;

/// Tasks that take turns when the node is crowded.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct TaskClass {
    depth: u32,
    client: u64,
    job: Option<JobId>,
    function: (hopstep_protocol::BlobId, u32),
}

impl TaskClass {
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
    /// A live task other than its parent waits for it, so it does not take turns with its class.
    Awaited,
    /// Nothing else can run, so it does not wait for memory either.
    Overdue,
}

/// One worker, as last measured.
struct ProcessUse {
    bytes: u64,
    /// The job that was lately seen running there, and when.
    by: Option<(JobId, Duration)>,
}

#[derive(Default)]
pub struct Admission {
    waiting: u32,
    by_client: FxHashMap<u64, u32>,
    by_class: FxHashMap<TaskClass, u32>,
    by_job: FxHashMap<JobId, u32>,
    deferred: BTreeMap<TaskClass, BTreeSet<Ticket>>,
    deferred_by_client: FxHashMap<u64, u32>,
    /// The attempts that came on a detour, and may have yet to start.
    pub(super) detours: Vec<Ticket>,
    /// Whether something has ended since the deferred were last looked at.
    has_changed: bool,
    pub(super) stalls: Stalls,
    next_paced_fork: Duration,
    forked_at: Duration,
    /// When a task that had waited last ended, for each client that has more such.
    freed_at: FxHashMap<u64, Duration>,
    pub(super) reservations: Reservations,
    /// The clients whose exit handlers keep memory that the node lacks. They start no task meanwhile.
    pub(super) cleaning_up: Vec<u64>,
    /// How many sixteenths of the memory that workers may use they do use.
    sixteenths: u64,
    uses: FxHashMap<WorkerId, ProcessUse>,
    /// How many tasks here are paused, or wait for one that is. Those have an allowance of their own.
    held_waits: u32,
    /// Their classes, as last counted.
    held_by_class: FxHashMap<TaskClass, u32>,
}

impl Admission {
    pub fn deferred_by_client(&self) -> impl Iterator<Item = (u64, u32)> {
        self.deferred_by_client.iter().map(|(client, count)| (*client, *count))
    }

    pub(super) fn deferred(&self) -> impl Iterator<Item = Ticket> {
        self.deferred.values().flatten().copied()
    }

    pub fn is_empty(&self) -> bool {
        self.waiting == 0 && self.deferred.is_empty() && self.reservations.is_empty()
    }

    /// As last measured.
    pub(super) fn size_of(&self, worker: WorkerId) -> u64 {
        self.uses.get(&worker).map_or(0, |it| it.bytes)
    }

    fn is_full(&self) -> bool {
        self.sixteenths >= 15
    }

    /// Its top-level task is not counted.
    fn waiting_of(&self, job: JobId) -> usize {
        self.by_job.get(&job).map_or(0, |count| *count as usize)
    }

    fn allowance(&self) -> u32 {
        CROWD + self.held_waits.min(MAX_PROCESSES as u32) * PROCESS
    }

    pub fn is_crowded(&self) -> bool {
        self.waiting >= self.allowance() || self.is_short_of_memory()
    }

    pub(super) fn is_short_of_memory(&self) -> bool {
        self.sixteenths >= 12
    }

    /// Whether the node is crowded, and many of the tasks that wait are the job's: `least` of them, or more.
    pub(super) fn is_crowded_by(&self, job: JobId, least: usize) -> bool {
        self.is_crowded() && self.waiting_of(job) >= MANY_WAITING.max(least)
    }

    fn has_turn(&self, class: &TaskClass, is_marked: bool) -> bool {
        let share = self.allowance().min(self.waiting) / self.by_client.len().max(1) as u32;
        !self.is_crowded()
            || self.by_client.get(&class.client).is_none_or(|its| *its < share)
            || !self.by_class.contains_key(class)
            // A marked task may pause in its turn, and keep its process.
            || self.is_held(class) && !(is_marked && self.sixteenths >= 14)
    }

    /// Whether all of the class that wait here wait for a resume.
    fn is_held(&self, class: &TaskClass) -> bool {
        self.held_by_class.get(class).is_some_and(|held| Some(held) >= self.by_class.get(class))
    }

    pub fn note_blocked(&mut self, spec: &Spec, is_shared: bool) -> Footprint {
        let (class, cost) = (TaskClass::of(spec), if is_shared { THREAD } else { PROCESS });
        self.waiting += cost;
        *self.by_client.entry(class.client).or_default() += cost;
        *self.by_class.entry(class).or_default() += 1;
        class.job.into_iter().for_each(|job| *self.by_job.entry(job).or_default() += 1);
        Footprint(cost)
    }

    pub fn release_memory(&mut self, ticket: Ticket) {
        self.has_changed |= self.reservations.release(ticket);
    }

    pub fn release(&mut self, ticket: Ticket, spec: &Spec, footprint: Option<Footprint>, now: Duration) {
        self.release_memory(ticket);
        self.has_changed |= footprint.is_some();
        self.stalls.note_moved(spec.job, now);
        let Some(Footprint(cost)) = footprint else { return };
        let class = TaskClass::of(spec);
        self.waiting -= cost;
        count_down(&mut self.by_class, class);
        class.job.into_iter().for_each(|job| _ = count_down(&mut self.by_job, job));
        let its = self.by_client.entry(class.client).or_default();
        *its -= cost;
        if *its == 0 {
            self.by_client.remove(&class.client);
            self.freed_at.remove(&class.client);
        } else {
            self.freed_at.insert(class.client, now);
        }
    }

    pub fn withdraw(&mut self, spec: &Spec, ticket: Ticket) {
        let class = TaskClass::of(spec);
        let Some(queue) = self.deferred.get_mut(&class) else { return };
        if queue.remove(&ticket) {
            count_down(&mut self.deferred_by_client, class.client);
        }
        if queue.is_empty() {
            self.deferred.remove(&class);
        }
    }
}

/// Whether the lane's first attempt may start. If not, it is deferred or refused.
pub(super) fn admit(
    rt: &mut Runtime<impl Host>,
    lane: LaneId,
    ticket: Ticket,
    history: BlockingHistory,
) -> bool {
    let (attempt, admission) = (&rt.executor.attempts[&ticket], &rt.executor.admission);
    let spec = &attempt.spec;
    let is_paced = history.may_block()
        && (is_paced(rt, lane, ticket)
            || awaits_process(rt, lane, ticket)
            || intake::begins_job(rt, ticket) && intake::holds_back(rt, ticket));
    let has_memory = has_memory(rt, ticket);
    if !admission.is_crowded() && has_memory && !is_paced {
        return true;
    }
    if let Some(why) = refusal(rt, ticket) {
        attempts::decline(rt, ticket, Failure::Refused, why);
        return false;
    }
    let class = TaskClass::of(spec);
    let has_turn = attempt.need >= Need::Awaited
        || !history.may_block()
        || admission.has_turn(&class, attempt.debug.lane().is_some()) && !is_paced;
    if has_turn && has_memory || attempt.need == Need::Overdue || may_step_in(rt, ticket) {
        return true;
    }
    if !has_memory {
        if !rt.agent.is_dormant() && paused_memory::sends_away(rt, ticket) {
            return false;
        }
        rt.executor.admission.reservations.note_wanted(ticket, &rt.executor.attempts[&ticket].spec);
    }
    rt.lanes.remove(lane, ticket);
    rt.executor.attempts.entry(ticket).and_modify(|attempt| attempt.state = AttemptState::Deferred);
    rt.executor.admission.deferred.entry(class).or_default().insert(ticket);
    *rt.executor.admission.deferred_by_client.entry(class.client).or_default() += 1;
    rt.timers.set(Alarm::Admission, rt.now + FORK_GAP);
    false
}

/// A step waits for no turn. It does wait for memory that running or paused tasks have reserved.
fn may_step_in(rt: &Runtime<impl Host>, ticket: Ticket) -> bool {
    let (attempts, reservations) = (&rt.executor.attempts, &rt.executor.admission.reservations);
    let Attempt { spec, debug, .. } = &*attempts[&ticket];
    let counts = |other| {
        let holder = &attempts[&other];
        let is_stepping_here = holder.spec.job == spec.job && holder.debug.is_protected();
        holder.is_runnable() && !is_stepping_here || paused_memory::keeps_out(rt, other, ticket)
    };
    debug.is_awaited() && reservations.has_room_beside(spec, reservations.held_by(counts))
}

fn is_paced(rt: &Runtime<impl Host>, lane: LaneId, ticket: Ticket) -> bool {
    let (attempt, admission) = (&rt.executor.attempts[&ticket], &rt.executor.admission);
    let most = WAITING_PER_SLOT * rt.slots + admission.held_waits;
    rt.now < admission.next_paced_fork
        && admission.by_class.get(&TaskClass::of(&attempt.spec)).is_some_and(|waiting| *waiting >= most)
        && !running::is_shared(rt, attempt)
        && rt.lanes.idle(lane).next().is_none()
}

/// Whether a task that is likely to wait had better have the next process that comes free than cause a fork.
fn awaits_process(rt: &Runtime<impl Host>, lane: LaneId, ticket: Ticket) -> bool {
    let (LaneId::Client(client), admission) = (lane, &rt.executor.admission) else { return false };
    // If it took the only process that leaves have, the next of those would fork.
    let has_spare = || {
        let leaves = slots::busy_in_production(rt).filter(|(_, it)| it.lane == lane && !it.may_block);
        let mut idle = rt.lanes.idle(lane);
        idle.next().is_some() && (idle.next().is_some() || leaves.count() > 0)
    };
    let spec = &rt.executor.attempts[&ticket].spec;
    rt.now < admission.forked_at + FORK_GAP_WHILE_BUSY / rt.slots.max(1)
        && admission.freed_at.get(&client).is_some_and(|at| rt.now < *at + FREED_LATELY)
        && rt.lanes.count_workers(lane) >= FEW_PROCESSES * rt.slots
        && !has_spare()
        && spec.call.options.actor().is_none()
        && !running::is_shared(rt, &rt.executor.attempts[&ticket])
        && intake::is_busy(rt)
}

pub(super) fn note_fork(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    if rt.executor.attempts[&ticket].lane().is_production() {
        rt.executor.admission.forked_at = rt.now;
    }
    if rt.executor.admission.by_class.contains_key(&TaskClass::of(&rt.executor.attempts[&ticket].spec)) {
        rt.executor.admission.next_paced_fork = rt.now + FORK_GAP;
    }
}

pub(super) fn note_memory(rt: &mut Runtime<impl Host>, memory: &MemoryUse) {
    let earlier = std::mem::take(&mut rt.executor.admission.uses);
    let use_of = |&(id, bytes): &(WorkerId, u64)| {
        let ticket = rt.workers.contains_key(&id).then(|| rt.host.running(id)).flatten();
        let running = ticket.and_then(|it| rt.executor.attempts.get(&it)).map(|it| (it.spec.job, rt.now));
        let lately = earlier.get(&id).and_then(|it| it.by).filter(|(_, at)| rt.now < *at + FREED_WITHIN);
        (id, ProcessUse { bytes, by: running.or(lately) })
    };
    let uses: FxHashMap<_, _> = memory.workers.iter().map(use_of).collect();
    let admission = &mut rt.executor.admission;
    (admission.uses, admission.sixteenths) = (uses, 16 * memory.used / (memory.used + memory.left).max(1));
    (admission.reservations.limit, admission.has_changed) = (Some(memory.limit), true);
}

/// Whether running tasks of other jobs have most of the memory in use, which they will give back.
fn is_crowded_out(rt: &Runtime<impl Host>, job: JobId) -> bool {
    let uses = rt.executor.admission.uses.values();
    let others = uses.clone().filter(|it| it.by.is_some_and(|(other, _)| other != job));
    2 * others.map(|it| it.bytes).sum::<u64>() > uses.map(|it| it.bytes).sum()
}

/// Why the attempt could never start here, whatever else ended.
fn refusal(rt: &Runtime<impl Host>, ticket: Ticket) -> Option<String> {
    let (attempt, admission) = (&rt.executor.attempts[&ticket], &rt.executor.admission);
    let (call, node) = (&attempt.spec.call, &rt.name);
    let (function, memory) = (rt.blobs.function_name(call), call.options.process().memory);
    if let Some(limit) = admission.reservations.limit.filter(|limit| memory > *limit) {
        return Some(format!("{function} asks for memory={memory}, and {node} has {limit} bytes for tasks"));
    }
    let processes = (admission.waiting / PROCESS).saturating_sub(admission.held_waits) as usize;
    if call.options.process().shared || processes < MAX_PROCESSES && !admission.is_full() {
        return None;
    }
    let its = admission.waiting_of(attempt.spec.job).saturating_sub(admission.held_waits as usize);
    let is_alone =
        || its >= MANY_WAITING && its * 10 >= rt.workers.len() * 9 && !is_crowded_out(rt, attempt.spec.job);
    (its + 1 >= MAX_PROCESSES || is_alone()).then(|| {
        format!(
            "{function} cannot start: {its} tasks of its job wait on {node}, each in a process of its own, \
             and there is no room for more. If they change no process-wide state, give them shares_process=True"
        )
    })
}

fn has_memory(rt: &Runtime<impl Host>, ticket: Ticket) -> bool {
    let (admission, spec) = (&rt.executor.admission, &rt.executor.attempts[&ticket].spec);
    admission.reservations.has_room(ticket, spec)
        && !admission.cleaning_up.contains(&spec.call.options.tenant.client)
}

/// Queues the deferred attempts whose turn has come.
pub(super) fn readmit(rt: &mut Runtime<impl Host>) {
    rt.executor.admission.held_waits = rt.room.held_processes();
    if rt.executor.admission.deferred.is_empty() || !std::mem::take(&mut rt.executor.admission.has_changed) {
        return;
    }
    let admission = &rt.executor.admission;
    let room = (admission.allowance().saturating_sub(admission.waiting) as usize).clamp(1, READMITTED);
    let open = admission.deferred.iter().filter(|(class, queue)| {
        let is_held_back = |oldest: &Ticket| class.depth == 0 && intake::holds_back(rt, *oldest);
        admission.has_turn(class, false) && !queue.first().is_some_and(is_held_back)
    });
    let fits = |ticket: &&Ticket| has_memory(rt, **ticket) || may_step_in(rt, **ticket);
    let mut due = Vec::new();
    for (_, queue) in open {
        let mut queue =
            queue.iter().filter(|it| admission.held_by_class.is_empty() || !is_behind_pause(rt, **it));
        due.extend(queue.by_ref().take(room).take_while(fits));
        let (newest, oldest) = (queue.rev().take(room), due.len());
        due.extend(newest.take_while(|it| rt.executor.attempts[it].is_rushed).take_while(fits));
        due[oldest..].reverse();
    }
    for ticket in due {
        slots::unschedule(rt, ticket);
        slots::enqueue(rt, ticket, false);
    }
}

#[cold]
fn count_held(rt: &mut Runtime<impl Host>) {
    let held = rt.executor.attempts.values().filter(|it| it.footprint.is_some() && it.debug.has_pause());
    held.for_each(|it| *rt.executor.admission.held_by_class.entry(TaskClass::of(&it.spec)).or_default() += 1);
}

/// Whether the deferred attempt gets no turn until a resume.
pub(super) fn is_behind_pause(rt: &Runtime<impl Host>, ticket: Ticket) -> bool {
    let (attempt, admission) = (&rt.executor.attempts[&ticket], &rt.executor.admission);
    let class = TaskClass::of(&attempt.spec);
    admission.is_held(&class) && !admission.has_turn(&class, attempt.debug.lane().is_some())
}

pub fn admit_if_stalled(rt: &mut Runtime<impl Host>) {
    paused_memory::end_detours(rt);
    rt.executor.admission.reservations.paused = 0;
    rt.executor.admission.held_by_class.clear();
    if !rt.agent.is_dormant() {
        count_held(rt);
        paused_memory::get_round_pauses(rt);
    }
    let deepest = rt.executor.admission.deferred.last_key_value().and_then(|(_, queue)| queue.first());
    let Some(&deepest) = deepest else { return };
    rt.timers.set(Alarm::Admission, rt.now + FORK_GAP);
    rt.executor.admission.has_changed = true;
    if rt.workers.len() < MAX_PROCESSES
        && !rt.executor.admission.is_full()
        && let Some(ticket) = stalls::overdue(rt, deepest)
    {
        rt.executor.attempts.entry(ticket).and_modify(|attempt| attempt.need = Need::Overdue);
        slots::unschedule(rt, ticket);
        slots::enqueue(rt, ticket, true);
    }
}

pub fn take_needed(rt: &mut Runtime<impl Host>, owner: PeerId, task: TaskId) {
    stalls::take_holds_up(rt, owner, task);
    let Some(&ticket) = rt.executor.tickets.get(&(owner, task)) else { return };
    let Some(attempt) = rt.executor.attempts.get_mut(&ticket) else { return };
    attempt.need = attempt.need.max(Need::Awaited);
    if attempt.state == AttemptState::Deferred {
        slots::unschedule(rt, ticket);
        slots::enqueue(rt, ticket, true);
    }
}

//! Back-pressure on launches.
//!
//! A client blocks while its own runtime is overloaded. A task cannot simply do that, as the work that fills its
//! node may be waiting for this very task. It blocks only while it has many unfinished children of its own, and
//! those need nothing from it but its slot, which it frees. Its calls of actors may need more (`rings`).
//!
//! Work that waits on a paused task has an allowance of its own. So it takes no room from other work, and a task
//! that it blocks is itself waiting on the pause.

pub(crate) mod rings;

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hopstep_protocol::limits::{LAUNCH_RATION, LAUNCH_RATION_BYTES};
use hopstep_protocol::worker::{AskRoom, Reply, ToWorker};
use hopstep_protocol::{Ticket, WorkerId};

use crate::agent::DebugTask;
use crate::timers::Alarm;
use crate::{Host, Runtime, agent, executor, requests};

/// A runtime is overloaded past this many unfinished tasks, or this many bytes of their arguments. In a client,
/// the module states and closures that only they keep count as arguments. On a node, a closure counts for its first call.
const MAX_OWNED_TASKS: usize = 200_000;
const MAX_OWNED_BYTES: usize = 512 << 20;
/// Blocked launchers are polled, so that a task's end costs nothing for their sake.
const LOOK_AGAIN: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Room {
    blocked: Vec<(WorkerId, AskRoom)>,
    rings: rings::Rings,
    /// The owned tasks whose results a pause holds up.
    held: Arc<Burden>,
    /// How many waits of tasks here a pause holds up.
    pub held_waits: u32,
    /// Each paused task here has a clone.
    pub pauses: Arc<()>,
}

#[derive(Default)]
struct Burden {
    tasks: AtomicUsize,
    bytes: AtomicUsize,
}

/// Counts one task as held, for as long as it lives.
pub struct HeldShare {
    of: Arc<Burden>,
    bytes: usize,
}

impl Drop for HeldShare {
    fn drop(&mut self) {
        self.of.tasks.fetch_sub(1, Relaxed);
        self.of.bytes.fetch_sub(self.bytes, Relaxed);
    }
}

/// Which of its children a blocked launcher waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Children {
    Held,
    Moving,
}

impl Room {
    /// For a task with this many bytes of arguments.
    pub fn hold(&self, bytes: usize) -> HeldShare {
        self.held.tasks.fetch_add(1, Relaxed);
        self.held.bytes.fetch_add(bytes, Relaxed);
        HeldShare { of: self.held.clone(), bytes }
    }

    /// How many of the processes here stand still because of a pause, their own or another's.
    pub fn held_processes(&self) -> u32 {
        self.held_waits + (Arc::strong_count(&self.pauses) - 1) as u32
    }

    pub fn is_empty(&self) -> bool {
        self.blocked.is_empty() && self.held_processes() == 0
    }
}

fn is_too_large(rt: &Runtime<impl Host>, children_kind: Children) -> bool {
    let held = (rt.room.held.tasks.load(Relaxed), rt.room.held.bytes.load(Relaxed));
    let (tasks, bytes) = match children_kind {
        Children::Held => held,
        Children::Moving => {
            (rt.owner.len().saturating_sub(held.0), rt.owner.argument_bytes().saturating_sub(held.1))
        }
    };
    tasks > MAX_OWNED_TASKS || bytes > MAX_OWNED_BYTES
}

pub(crate) fn is_overloaded(rt: &Runtime<impl Host>) -> bool {
    is_too_large(rt, Children::Moving) || is_too_large(rt, Children::Held) || is_full_of_code(rt)
}

fn is_full_of_code(rt: &Runtime<impl Host>) -> bool {
    let code = rt.blobs.bytes_of_tasks();
    let arguments = || rt.owner.argument_bytes().saturating_sub(rt.room.held.bytes.load(Relaxed));
    code > 0 && rt.me.is_guest() && code + arguments() > MAX_OWNED_BYTES
}

/// Only a sweep counts code, and a blocked client stores nothing that would prompt one.
pub(crate) fn is_recount_due(rt: &Runtime<impl Host>) -> bool {
    is_full_of_code(rt) && !rt.timers.is_set(Alarm::Room)
}

/// Call it before a sweep too: the driver learns that there is room only in the next turn.
pub(crate) fn poll_if_full_of_code(rt: &mut Runtime<impl Host>) {
    if is_full_of_code(rt) {
        rt.timers.set(Alarm::Room, rt.now + LOOK_AGAIN);
    }
}

/// What keeps the attempt from launching, if anything does.
fn blocked_by(rt: &Runtime<impl Host>, by: Ticket) -> Option<Children> {
    let children = &rt.executor.get(&by)?.children;
    [Children::Held, Children::Moving].into_iter().find(|&children_kind| {
        let is_free = rt.room.rings.frees(by, rt.now);
        let calls = crate::actors::unsent_calls(rt, by).take_while(|_| !is_free);
        let unfinished = children.iter().rev().copied().chain(calls);
        let unfinished = unfinished.filter_map(|child| rt.owner.get(&child));
        let among = unfinished.filter(|child| child.debug.is_held() == (children_kind == Children::Held));
        let mut bytes = 0;
        is_too_large(rt, children_kind)
            && (1..).zip(among).any(|(count, child)| {
                bytes += child.bytes;
                count >= LAUNCH_RATION || bytes >= LAUNCH_RATION_BYTES
            })
    })
}

pub(crate) fn ask_room(rt: &mut Runtime<impl Host>, worker: WorkerId, ask: AskRoom) {
    // The launches that came with the question may be held.
    agent::settle(rt);
    let children_kind = blocked_by(rt, ask.by);
    if ask.blocks {
        executor::begin_wait(rt, ask.by);
        agent::launcher_blocked(rt, ask.by, children_kind);
        block_launcher(rt, worker, ask);
    } else {
        requests::answer(rt, worker, ask.request, Reply::Room(children_kind.is_none()));
    }
}

fn block_launcher(rt: &mut Runtime<impl Host>, worker: WorkerId, ask: AskRoom) {
    rt.room.blocked.push((worker, ask));
    rt.timers.set(Alarm::Room, rt.now + LOOK_AGAIN);
}

pub(crate) fn wake_launchers(rt: &mut Runtime<impl Host>) {
    for (worker, ask) in std::mem::take(&mut rt.room.blocked) {
        if !rt.executor.is_working(ask.by) || !rt.workers.contains_key(&worker) {
            continue;
        }
        let children_kind = blocked_by(rt, ask.by);
        agent::launcher_blocked(rt, ask.by, children_kind);
        if children_kind.is_some() {
            block_launcher(rt, worker, ask);
        } else {
            let AskRoom { request, aside, .. } = ask;
            rt.host.tell(
                worker,
                ToWorker::Reply { request, reply: Reply::Room(true), aside, is_childless: false },
            );
            executor::end_wait(rt, ask.by);
        }
    }
    rings::probe_if_due(rt);
}

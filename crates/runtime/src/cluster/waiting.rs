//! An executor's side of moving tasks that have long waited for a slot or for memory.
//!
//! It tells each owner how many of its tasks wait, and keeps them until the owner knows of a better place.

use std::collections::BTreeMap;
use std::time::Duration;

use hopstep_protocol::peer::{Leeway, Message, MoveMessage, Shape, Verdict};
use hopstep_protocol::worker::Readiness;
use hopstep_protocol::{PeerId, Ticket};

use super::balance::QUEUE_PER_SLOT;
use super::load::own_load;
use super::moves::ASK_EVERY;
use crate::agent::DebugAttempt;
use crate::timers::Alarm;
use crate::{Host, Runtime, executor};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Tasks count from this age, once two looks running have found some. Their age includes fetching their arguments.
const LONG_WAIT: Duration = Duration::from_millis(150);

#[derive(Default)]
pub struct Waiting {
    /// What the last look found, with the count and the level of jam that the owner has been told.
    seen: BTreeMap<(PeerId, Shape), Option<(u32, u8)>>,
    is_watching: bool,
}

impl Waiting {
    pub fn forget(&mut self, peer: PeerId) {
        self.seen.retain(|(owner, _), _| *owner != peer);
    }
}

/// For a turn that leaves tasks queued or deferred.
#[inline]
pub(super) fn watch_queues(rt: &mut Runtime<impl Host>) {
    if rt.peers.live.len() > 1 && !std::mem::replace(&mut rt.waiting.is_watching, true) {
        rt.timers.set(Alarm::Waiting, rt.now + LOOK_EVERY);
    }
}

/// The attempts that could go to another node, and have waited this long. One that an engineer awaits stays.
pub(super) fn movable(
    rt: &Runtime<impl Host>,
    age: Duration,
) -> impl Iterator<Item = (Ticket, PeerId, Shape)> {
    let most = 2 * (QUEUE_PER_SLOT * rt.slots) as usize;
    let queued = rt.lanes.queues().flat_map(move |queue| queue.iter().take(most));
    queued.chain(rt.executor.short_of_memory(most)).filter_map(move |ticket| {
        let attempt = &rt.executor[&ticket];
        let is_free = attempt.leeway == Leeway::PassOn && attempt.spec.call.options.node.is_none();
        let is_free =
            is_free && crate::resources::are_elsewhere(rt, &attempt.spec.call.options.process().resources);
        let is_due = is_free && !attempt.debug.is_awaited() && rt.now >= attempt.arrived + age;
        is_due.then(|| (ticket, attempt.owner, Shape::of(&attempt.spec)))
    })
}

pub fn tell_owners(rt: &mut Runtime<impl Host>) {
    // Any other node would have to start a process too.
    let starting =
        rt.lanes.busy().iter().map(|id| &rt.workers[id]).filter(|it| it.readiness != Readiness::Ready);
    let starting: Vec<_> = starting.map(|worker| (worker.lane, worker.profile.client)).collect();
    let awaits_no_start = |(ticket, _, shape): &(Ticket, PeerId, Shape)| {
        !starting.contains(&(rt.executor[ticket].lane(), shape.client))
    };
    let mut counts = BTreeMap::<_, u32>::new();
    for (_, owner, shape) in movable(rt, LONG_WAIT).filter(awaits_no_start) {
        *counts.entry((owner, shape)).or_default() += 1;
    }
    let (load, mut before) = (own_load(rt), std::mem::take(&mut rt.waiting.seen));
    for ((owner, shape), count) in counts {
        let (last, state) = (before.remove(&(owner, shape)), (count, load.jam(shape.client)));
        rt.waiting.seen.insert((owner, shape), last.map(|_| state));
        if last.is_some_and(|told| told != Some(state)) {
            rt.send(owner, Message::Moves(MoveMessage::Waiting(shape, count)));
        }
    }
    for ((owner, shape), _) in before.into_iter().filter(|(_, told)| told.is_some()) {
        rt.send(owner, Message::Moves(MoveMessage::Waiting(shape, 0)));
    }
    rt.waiting.is_watching = false;
    if load.deferred > 0 || rt.lanes.has_queue() {
        watch_queues(rt);
    }
}

pub fn give_back(rt: &mut Runtime<impl Host>, owner: PeerId, shape: Shape, count: u32, to: Option<PeerId>) {
    // The owner has changed its own count, so the next look tells it the true one.
    rt.waiting.seen.entry((owner, shape)).and_modify(|told| *told = Some((0, 0)));
    let its = movable(rt, LONG_WAIT).filter(|it| (it.1, it.2) == (owner, shape)).take(count as usize);
    for (ticket, ..) in its.collect::<Vec<_>>() {
        executor::give_up(rt, ticket, Some(Verdict::Bounced(to)));
    }
}

pub fn take_watch(rt: &mut Runtime<impl Host>, from: PeerId) {
    if from != rt.me {
        rt.balance.note_seeker(from, rt.now + 2 * ASK_EVERY);
        rt.balance.note_traffic(from);
    }
}

//! A node's own load, as it reports it.
//!
//! No client waits behind another's long queue, so each such is listed apart.

use std::time::Duration;

use hopstep_protocol::peer::{Backlog, Jam, Load};
use hopstep_protocol::worker::Readiness;
use smallvec::SmallVec;

use super::balance::QUEUE_PER_SLOT;
use crate::workers::Worker;
use crate::{Host, Runtime, executor};

/// A client's queue is listed from this length for each slot.
pub(super) const LONG_QUEUE_PER_SLOT: u32 = 8;
/// A report lists so many, and those that its receiver adds to. The rest are summed under a client that nobody is.
const MOST_LONG_QUEUES: usize = 8;
const OTHER_CLIENTS: u64 = u64::MAX;
/// A turn of this length makes a jam of level 1.
const JAM_TURN: Duration = Duration::from_millis(125);
/// While tasks wait for a table, owners pass this node over for any that has it.
const COPY_JAM: u8 = 4;

pub(super) fn own_load(rt: &Runtime<impl Host>) -> Load {
    let (mut in_workers, mut has_long_turn) = (0, false);
    for (_, worker) in executor::busy_in_production(rt) {
        in_workers += worker.runnable;
        has_long_turn |= likely_turn(worker, rt.now) >= JAM_TURN;
    }
    let deferred = rt.executor.deferred() as u32;
    let mut load = Load { runnable: in_workers + deferred, deferred, ..Load::default() };
    load.reservable_mib = (rt.executor.reservable() >> 20).try_into().unwrap_or(u32::MAX);
    load.lag = rt.balance.lag();
    if has_long_turn {
        load.jams = jams(rt);
    }
    for client in rt.held_up_by_copies().take(MOST_LONG_QUEUES) {
        load.jams.retain(|jam| jam.client != client);
        load.jams.push(Jam { client, level: COPY_JAM });
    }
    let mut all = SmallVec::<[Backlog; 4]>::new();
    for (client, is_low, queue) in rt.lanes.client_queues() {
        let (runnable, nested) = (queue.len() as u32, queue.nested() as u32);
        load.runnable += runnable;
        load.nested += nested;
        all.push(Backlog { client, runnable, nested, deferred: 0, is_low });
    }
    // Offers and deferred tasks are queues too, and matter once they could shut another client out.
    let is_filling = 2 * load.runnable >= QUEUE_PER_SLOT * rt.slots;
    for (_, worker) in executor::busy_in_production(rt).filter(|(_, it)| is_filling || it.profile.is_low) {
        backlog_of(&mut all, worker.profile.client).runnable +=
            worker.runnable - u32::from(!worker.profile.is_low);
    }
    for (client, count) in rt.executor.deferred_by_client().filter(|_| is_filling) {
        let backlog = backlog_of(&mut all, client);
        (backlog.runnable, backlog.deferred) = (backlog.runnable + count, count);
    }
    all.retain(|it| it.is_low || it.runnable >= LONG_QUEUE_PER_SLOT * rt.slots);
    if all.len() > MOST_LONG_QUEUES {
        all.sort_by_key(|backlog| std::cmp::Reverse(backlog.runnable));
    }
    load.backlogs.extend(all);
    // Marked work fills the slots as others see them, so that it spreads. Its queue keeps no production out.
    load.runnable += rt.lanes.marked_runnable().min(rt.slots.saturating_sub(load.runnable));
    load
}

/// The load as it is told to a peer that has sent tasks of these clients.
pub(super) fn abridged(load: &Load, clients: &[u64]) -> Load {
    let mut load = load.clone();
    let mut rest = Backlog { client: OTHER_CLIENTS, is_low: true, ..Backlog::default() };
    let mut rank = 0;
    load.backlogs.retain(|it| {
        rank += 1;
        let is_listed = rank <= MOST_LONG_QUEUES || clients.contains(&it.client);
        if !is_listed {
            (rest.runnable, rest.nested) = (rest.runnable + it.runnable, rest.nested + it.nested);
            (rest.deferred, rest.is_low) = (rest.deferred + it.deferred, rest.is_low && it.is_low);
        }
        is_listed
    });
    load.backlogs.extend((rest.runnable > 0).then_some(rest));
    load
}

/// The last turn counts too, or a stream of long tasks would seem quick as each began. A start-up is the same anywhere.
pub(super) fn likely_turn(worker: &Worker, now: Duration) -> Duration {
    if worker.readiness == Readiness::Ready {
        worker.last_turn.max(now - worker.turn_began)
    } else {
        Duration::ZERO
    }
}

fn jams(rt: &Runtime<impl Host>) -> Vec<Jam> {
    let holders = executor::busy_in_production(rt).map(|(_, worker)| worker);
    let holders = holders.filter(|worker| !worker.is_aside || worker.is_in_long_turn(rt.now));
    // Work of low priority holds no slot against other work.
    let is_full_for = [false, true].map(|is_low| {
        let rivals = holders.clone().filter(|worker| is_low || !worker.profile.is_low);
        rivals.map(|worker| u64::from(worker.milli_cpus)).sum::<u64>() >= u64::from(rt.slots) * 1000
    });
    let mut jams = Vec::<Jam>::new();
    for worker in holders.filter(|worker| is_full_for[usize::from(worker.profile.is_low)]) {
        let turns = likely_turn(worker, rt.now).as_millis() / JAM_TURN.as_millis();
        let (client, level) = (worker.profile.client, turns.checked_ilog2().map_or(0, |it| it as u8 + 1));
        match jams.iter_mut().find(|jam| jam.client == client) {
            Some(jam) => jam.level = jam.level.min(level),
            None => jams.push(Jam { client, level }),
        }
    }
    jams.retain(|jam| jam.level > 0);
    jams.sort_unstable_by_key(|jam| (std::cmp::Reverse(jam.level), jam.client));
    jams.truncate(MOST_LONG_QUEUES);
    jams
}

fn backlog_of(all: &mut SmallVec<[Backlog; 4]>, client: u64) -> &mut Backlog {
    let index = all.iter().position(|it| it.client == client).unwrap_or(all.len());
    if index == all.len() {
        all.push(Backlog { client, ..Backlog::default() });
    }
    &mut all[index]
}

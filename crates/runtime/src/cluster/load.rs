//! A node's own load, as it reports it.
//!
//! No client waits behind another's long queue, so each such is listed apart.

use hopstep_protocol::peer::{Backlog, Load};
use smallvec::SmallVec;

use super::balance::QUEUE_PER_SLOT;
use crate::{Host, Runtime, executor};

/// A client's queue is listed from this length for each slot, and so many at most.
const LONG_QUEUE_PER_SLOT: u32 = 8;
const MOST_LONG_QUEUES: usize = 8;

pub(super) fn own_load(rt: &Runtime<impl Host>) -> Load {
    let in_workers: u32 = executor::busy_in_production(rt).map(|(_, worker)| worker.runnable).sum();
    let deferred = rt.executor.deferred() as u32;
    let mut load = Load { runnable: in_workers + deferred, deferred, ..Load::default() };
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
        all.truncate(MOST_LONG_QUEUES);
    }
    load.backlogs.extend(all);
    load
}

fn backlog_of(all: &mut SmallVec<[Backlog; 4]>, client: u64) -> &mut Backlog {
    let index = all.iter().position(|it| it.client == client).unwrap_or(all.len());
    if index == all.len() {
        all.push(Backlog { client, ..Backlog::default() });
    }
    &mut all[index]
}

//! A large demand that smaller, later ones keep passing has what comes free kept for it.
//!
//! A holder may never end, or may wait unseen for one of those later tasks. So resources are kept only for the first
//! half of each doubling of the demand's age. See journal/3802-the-oldest-demand-goes-first.md.

use std::collections::BTreeMap;
use std::time::Duration;

use hopstep_protocol::Ticket;
use hopstep_protocol::actors::Resources;

use super::waiting::Rank;
use super::{KINDS_AT_ONCE, covers};
use crate::agent::DebugAttempt;
use crate::{Host, Runtime};

const LEAST_AGE: Duration = Duration::from_secs(1);
/// A holder or a waiter that is missed costs only time.
const MOST_HOLDERS: usize = 1024;
const NEWEST_WAITERS: usize = 128;

/// The waiter for which resources are to be kept until the next look.
pub(super) fn choose(rt: &Runtime<impl Host>) -> Option<Ticket> {
    let is_due = |Rank { launched_ms, ticket }: Rank| {
        let age = (rt.now.as_millis() as i64 - launched_ms).max(0) as u128 * 2 / LEAST_AGE.as_millis();
        age >= 2
            && age >> (age.ilog2() - 1) == 2
            && rt.executor.get(&ticket).is_some_and(|it| !it.spec.call.options.tenant.is_low)
    };
    let mut due = rt.ledger.waiting.firsts().take(KINDS_AT_ONCE).filter(|(rank, _)| is_due(*rank)).peekable();
    due.peek()?;
    let holders =
        rt.ledger.held.iter().filter_map(|(ticket, it)| Some((*ticket, rt.executor.get(ticket)?, &it.0)));
    // Of each job: how deep its deepest waiter here is.
    let mut deepest = BTreeMap::new();
    let queues = rt.ledger.waiting.kinds().take(KINDS_AT_ONCE).map(|kind| rt.ledger.waiting.queue(kind));
    for waiter in queues.flat_map(|it| it.rev().take(NEWEST_WAITERS)).filter_map(|it| rt.executor.get(&it)) {
        let depth = deepest.entry(waiter.spec.job).or_default();
        *depth = waiter.spec.depth.max(*depth);
    }
    // Of each resource: how much will not come free by itself, and its latest holder with all that this has.
    let (mut stuck, mut latest) = (BTreeMap::<&str, u64>::new(), BTreeMap::<&str, (Rank, &Resources)>::new());
    for (_, holder, held) in holders.clone().take(MOST_HOLDERS) {
        let awaits_waiter = holder.waits > 0 && deepest.get(&holder.spec.job) > Some(&holder.spec.depth);
        if awaits_waiter || holder.debug.has_pause() || holder.spec.call.options.life().is_some() {
            held.iter().for_each(|(name, amount)| *stuck.entry(name).or_default() += amount);
        }
    }
    for (ticket, holder, held) in holders.rev().take(MOST_HOLDERS) {
        for name in held.keys() {
            let new = (Rank::of(ticket, holder), held);
            latest.entry(name).and_modify(|old| *old = new.max(*old)).or_insert(new);
        }
    }
    let node = rt.peers.live.get(&rt.me)?;
    let (rank, _) = due.find(|(rank, wanted)| {
        let mut amounts = wanted.iter().map(|(name, amount)| (name.as_str(), *amount));
        wanted
            .keys()
            .any(|name| latest.get(name.as_str()).is_some_and(|it| it.0 > *rank && !covers(it.1, wanted)))
            && amounts.all(|(name, amount)| stuck.get(name).unwrap_or(&0) + amount <= node.amount(name))
    })?;
    Some(rank.ticket)
}

/// Whether the attempt must leave what it wants to an older one.
pub(super) fn gives_way(rt: &Runtime<impl Host>, ticket: Ticket, wanted: &Resources) -> bool {
    rt.ledger.kept_for.and_then(|it| rt.ledger.waiting.place_of(it)).is_some_and(|(rank, kept)| {
        *rank < Rank::of(ticket, &rt.executor[&ticket]) && wanted.keys().any(|name| kept.contains_key(name))
    })
}

//! A large demand that smaller, later ones keep passing has what comes free kept for it.
//!
//! A holder may never end, or may wait unseen for one of those later tasks. So resources are kept only for the first
//! half of each doubling of the demand's age. See journal/3802-the-oldest-demand-goes-first.md.

use std::collections::BTreeMap;
use std::time::Duration;

use hopstep_protocol::Ticket;
use hopstep_protocol::actors::Resources;

use super::KINDS_AT_ONCE;
use super::waiting::Rank;
use crate::agent::DebugAttempt;
use crate::{Host, Runtime};

const LEAST_AGE: Duration = Duration::from_secs(1);
/// A holder that is missed costs only time.
const MOST_HOLDERS: usize = 1024;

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
    // Of each resource: how much will not come free by itself, and its latest holder with that one's amount.
    let (mut stuck, mut latest) = (BTreeMap::<&str, u64>::new(), BTreeMap::<&str, (Rank, u64)>::new());
    for (_, holder, held) in holders.clone().take(MOST_HOLDERS) {
        if holder.waits > 0 || holder.debug.has_pause() || holder.spec.call.options.life().is_some() {
            held.iter().for_each(|(name, amount)| *stuck.entry(name).or_default() += amount);
        }
    }
    for (ticket, holder, held) in holders.rev().take(MOST_HOLDERS) {
        for (name, amount) in held {
            let new = (Rank::of(ticket, holder), *amount);
            latest.entry(name).and_modify(|old| *old = new.max(*old)).or_insert(new);
        }
    }
    let node = rt.peers.live.get(&rt.me)?;
    let (rank, _) = due.find(|(rank, wanted)| {
        let mut amounts = wanted.iter().map(|(name, amount)| (name.as_str(), *amount));
        amounts.clone().any(|(name, amount)| latest.get(name).is_some_and(|it| it.0 > *rank && it.1 < amount))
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

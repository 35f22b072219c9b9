//! The attempts that wait for resources. Those that want the same are one kind, and there may be a kind for each.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hopstep_protocol::Ticket;
use hopstep_protocol::actors::Resources;
use rustc_hash::FxHashMap;

use crate::agent::Records;
use crate::executor::Attempt;

pub(super) type Kind = Arc<Resources>;

/// The task that was launched first goes first, however often it has been passed between nodes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    pub launched_ms: i64,
    pub ticket: Ticket,
}

impl Rank {
    pub fn of(ticket: Ticket, attempt: &Attempt<impl Records>) -> Self {
        Self { launched_ms: attempt.arrived.as_millis() as i64 - i64::from(attempt.age_ms), ticket }
    }
}

#[derive(Default)]
pub(super) struct Waiting {
    queues: BTreeMap<Kind, BTreeSet<Rank>>,
    /// The first of each queue.
    firsts: BTreeMap<Rank, Kind>,
    kinds: FxHashMap<Ticket, (Rank, Kind)>,
}

impl Waiting {
    pub fn insert(&mut self, rank: Rank, wanted: Resources) {
        let kind = self.queues.get_key_value(&wanted).map_or_else(|| wanted.into(), |(kind, _)| kind.clone());
        self.kinds.insert(rank.ticket, (rank, kind.clone()));
        self.change(kind, |queue| _ = queue.insert(rank));
    }

    pub fn remove(&mut self, ticket: Ticket) -> bool {
        self.kinds
            .remove(&ticket)
            .map(|(rank, kind)| self.change(kind, |queue| _ = queue.remove(&rank)))
            .is_some()
    }

    fn change(&mut self, kind: Kind, change: impl FnOnce(&mut BTreeSet<Rank>)) {
        let queue = self.queues.entry(kind.clone()).or_default();
        queue.first().map(|first| self.firsts.remove(first));
        change(queue);
        match queue.first() {
            Some(first) => _ = self.firsts.insert(*first, kind),
            None => _ = self.queues.remove(&kind),
        }
    }

    pub fn kind_of(&self, ticket: Ticket) -> Option<&Resources> {
        self.kinds.get(&ticket).map(|(_, kind)| &**kind)
    }

    pub fn place_of(&self, ticket: Ticket) -> Option<&(Rank, Kind)> {
        self.kinds.get(&ticket)
    }

    /// The first of each kind, in order.
    pub fn firsts(&self) -> impl Iterator<Item = (Rank, &Kind)> {
        self.firsts.iter().map(|(rank, kind)| (*rank, kind))
    }

    /// The kind that has waited longest comes first.
    pub fn kinds(&self) -> impl ExactSizeIterator<Item = &Kind> + Clone {
        self.firsts.values()
    }

    /// The oldest comes first.
    pub fn queue(&self, kind: &Kind) -> impl DoubleEndedIterator<Item = Ticket> {
        self.queues.get(kind).into_iter().flatten().map(|rank| rank.ticket)
    }
}

//! The attempts that wait for resources. Those that want the same are one kind, and there may be a kind for each.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hopstep_protocol::Ticket;
use hopstep_protocol::actors::Resources;
use rustc_hash::FxHashMap;

pub(super) type Kind = Arc<Resources>;

#[derive(Default)]
pub(super) struct Waiting {
    queues: BTreeMap<Kind, BTreeSet<Ticket>>,
    /// The first of each queue.
    firsts: BTreeMap<Ticket, Kind>,
    kinds: FxHashMap<Ticket, Kind>,
}

impl Waiting {
    pub fn insert(&mut self, ticket: Ticket, wanted: Resources) {
        let kind = self.queues.get_key_value(&wanted).map_or_else(|| wanted.into(), |(kind, _)| kind.clone());
        self.kinds.insert(ticket, kind.clone());
        self.change(kind, |queue| _ = queue.insert(ticket));
    }

    pub fn remove(&mut self, ticket: Ticket) -> bool {
        self.kinds.remove(&ticket).map(|kind| self.change(kind, |queue| _ = queue.remove(&ticket))).is_some()
    }

    fn change(&mut self, kind: Kind, change: impl FnOnce(&mut BTreeSet<Ticket>)) {
        let queue = self.queues.entry(kind.clone()).or_default();
        queue.first().map(|first| self.firsts.remove(first));
        change(queue);
        match queue.first() {
            Some(first) => _ = self.firsts.insert(*first, kind),
            None => _ = self.queues.remove(&kind),
        }
    }

    pub fn kind_of(&self, ticket: Ticket) -> Option<&Resources> {
        self.kinds.get(&ticket).map(|kind| &**kind)
    }

    /// The kind that has waited longest comes first.
    pub fn kinds(&self) -> impl ExactSizeIterator<Item = &Kind> + Clone {
        self.firsts.values()
    }

    /// The oldest comes first.
    pub fn queue(&self, kind: &Kind) -> impl DoubleEndedIterator<Item = Ticket> {
        self.queues.get(kind).into_iter().flatten().copied()
    }
}

//! One task for each seat of a set that changes.

use std::collections::{BTreeMap, BTreeSet};

use tokio::task::JoinSet;

use crate::command::SeatId;

/// Dropping it ends the tasks.
#[derive(Default)]
pub struct Links(BTreeMap<SeatId, JoinSet<()>>);

impl Links {
    pub fn keep<F>(&mut self, seats: impl Iterator<Item = SeatId>, start: impl Fn(SeatId) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let seats: BTreeSet<_> = seats.collect();
        self.0.retain(|seat, _| seats.contains(seat));
        for seat in seats {
            self.0.entry(seat).or_insert_with(|| JoinSet::from_iter([start(seat)]));
        }
    }
}

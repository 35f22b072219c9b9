//! The memory that attempts have reserved with `memory=`, and who is next to get some.
//!
//! Later attempts may pass the oldest that waits, but only with what leaves it room once the earlier ones have ended.

use std::collections::BTreeMap;

use hopstep_protocol::{JobId, Spec, Ticket};

struct Held {
    bytes: u64,
    job: JobId,
}

#[derive(Default)]
pub struct Reservations {
    /// Of the attempts that have a worker.
    held: BTreeMap<Ticket, Held>,
    /// Their sum. With no limit, nothing bounds it.
    total: u128,
    /// Of those that have been deferred for it, until they have it.
    wanted: BTreeMap<Ticket, u64>,
    /// The most that may be reserved. `None` until the node has measured.
    pub limit: Option<u64>,
    /// What paused work had reserved at the last look. Whoever does not fit beside that holds nobody back.
    pub paused: u128,
}

fn bytes_of(spec: &Spec) -> u64 {
    spec.call.options.process().memory
}

impl Reservations {
    pub fn is_empty(&self) -> bool {
        self.held.is_empty() && self.wanted.is_empty()
    }

    pub fn has_room(&self, ticket: Ticket, spec: &Spec) -> bool {
        let bytes = u128::from(bytes_of(spec));
        let Some(limit) = self.limit.filter(|_| bytes > 0).map(u128::from) else { return true };
        let leaves_room = |(&first, &its): (&Ticket, &u64)| {
            let later: u128 = self.held.range(first..).map(|(_, it)| u128::from(it.bytes)).sum();
            // An earlier one may be waiting for it.
            let is_of_earlier_job = || self.held.range(..first).any(|(_, it)| it.job == spec.job);
            ticket <= first || later + bytes + u128::from(its) <= limit || is_of_earlier_job()
        };
        let may_start = |(_, its): &(&Ticket, &u64)| {
            self.limit.is_none_or(|it| self.paused + u128::from(**its) <= it.into())
        };
        self.total + bytes <= limit && self.wanted.iter().find(may_start).is_none_or(leaves_room)
    }

    /// What a newcomer could have, with nobody to pass.
    pub fn left(&self) -> u64 {
        let left = |limit| u128::from(limit).saturating_sub(self.total) as u64;
        if self.wanted.is_empty() { self.limit.map_or(u64::MAX, left) } else { 0 }
    }

    pub fn total(&self) -> u128 {
        self.total
    }

    pub fn held_by(&self, counts: impl Fn(Ticket) -> bool) -> u128 {
        self.held.iter().filter(|(ticket, _)| counts(**ticket)).map(|(_, it)| u128::from(it.bytes)).sum()
    }

    pub fn has_room_beside(&self, spec: &Spec, used: u128) -> bool {
        let bytes = u128::from(bytes_of(spec));
        bytes == 0 || self.limit.is_none_or(|limit| used + bytes <= limit.into())
    }

    /// Work of low priority holds nobody back.
    pub fn note_wanted(&mut self, ticket: Ticket, spec: &Spec) {
        if !spec.call.options.tenant.is_low {
            self.wanted.insert(ticket, bytes_of(spec));
        }
    }

    pub fn reserve(&mut self, ticket: Ticket, spec: &Spec) {
        if let bytes @ 1.. = bytes_of(spec) {
            self.release(ticket);
            self.held.insert(ticket, Held { bytes, job: spec.job });
            self.total += u128::from(bytes);
        }
    }

    /// True if the attempt had a reservation, or was waiting for one.
    pub fn release(&mut self, ticket: Ticket) -> bool {
        let held = self.held.remove(&ticket).inspect(|it| self.total -= u128::from(it.bytes));
        self.wanted.remove(&ticket).is_some() || held.is_some()
    }
}

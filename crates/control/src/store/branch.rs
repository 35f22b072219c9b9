//! Which run of Raft wrote a log (journal/3200).
//!
//! Raft takes two logs with one entry's id to be the same up to it. Voters whose disks were rolled back break that: they
//! win a term again, or replace what another store has committed. So a start that cannot rule a rollback out begins a
//! new branch, and Raft never speaks across two.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::command::LogId;

pub type BranchId = u64;

/// A store of formats 1 to 9 is on the default one, as is a new cluster's.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Branch {
    pub id: BranchId,
    /// Those before it, newest first, each with the last of its entries that this one has.
    forks: Arc<[(BranchId, Option<LogId>)]>,
}

impl Branch {
    /// The one that goes on from a log of this one. `start` must be different for each start of the voters.
    pub fn after(&self, log: Option<LogId>, start: u64) -> Self {
        let earlier = self.forks.iter().map(|(id, last)| (*id, log.min(*last)));
        Self { id: id_of(self.id, log, start), forks: [(self.id, log)].into_iter().chain(earlier).collect() }
    }

    pub fn began_at(&self, start: u64) -> bool {
        self.forks.first().is_some_and(|(parent, log)| self.id == id_of(*parent, *log, start))
    }

    /// The branch that wrote the last entry of a log which is on this one.
    pub fn writer_of(&self, log: Option<LogId>) -> Self {
        match self.forks.iter().rposition(|(_, last)| log <= *last) {
            Some(at) => Self { id: self.forks[at].0, forks: self.forks[at + 1..].into() },
            None => self.clone(),
        }
    }

    /// Whether Raft may bring a log that is on `other` up to date with this one's.
    pub fn admits(&self, other: &Self, log: Option<LogId>) -> bool {
        let writer = other.writer_of(log).id;
        writer == self.id || self.forks.iter().any(|(id, last)| *id == writer && log <= *last)
    }

    pub fn descends_from(&self, other: &Self) -> bool {
        self.forks.iter().any(|(id, _)| *id == other.id)
    }
}

fn id_of(parent: BranchId, log: Option<LogId>, start: u64) -> BranchId {
    xxh3_64(&postcard::to_stdvec(&(parent, log, start)).expect("numbers have an encoding"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::command::Vote;

    fn at(index: u64) -> Option<LogId> {
        Some(LogId::new(Vote::new(1, 1).leader_id, index))
    }

    #[test]
    fn a_branch_admits_only_logs_that_end_in_what_it_shares() {
        let first = Branch::default();
        let (left, right) = (first.after(at(10), 1), first.after(at(10), 2));
        let next = left.after(at(20), 3);
        let admitted = |by: &Branch, of| [10, 11, 20, 21].map(|index| by.admits(of, at(index)));
        assert_eq!(admitted(&left, &first), [true, false, false, false]);
        assert_eq!(admitted(&first, &left), [true, false, false, false]);
        assert_eq!(admitted(&next, &right), [true, false, false, false]);
        assert_eq!(admitted(&next, &left), [true, true, true, false]);
        assert_eq!(admitted(&left, &left), [true; 4]);
        assert!(left.began_at(1) && !left.began_at(2) && !first.began_at(0));
    }

    #[test]
    fn a_branch_from_a_log_that_lagged_lacks_what_its_parent_had() {
        let first = Branch::default();
        let late = first.after(at(10), 1).after(at(5), 2);
        assert_eq!([5, 6].map(|index| late.admits(&first, at(index))), [true, false]);
    }
}

//! The interim group, which keeps the membership while saving waits for voters (journal/800).
//!
//! It is a Raft group like the real one, on stores in memory that hold no job. The voters' real
//! stores are not written meanwhile. Each group takes the lives over from the one before, so that their tasks run on.
//! A life that no group takes over just ends, so nothing here can cost a saved result.

use std::collections::BTreeSet;

use hopstep_protocol::survey::CancelOrder;
use hopstep_protocol::{Member, stored};
use serde::{Deserialize, Serialize};

use crate::Wait;
use crate::command::Restores;
use crate::roster::Roster;

/// The random id of an interim group, or `None` for the real one.
pub type GroupId = Option<u64>;

/// What an interim group knows besides its members.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Interim {
    pub id: u64,
    pub wait: Wait,
    /// The token that an operator has given.
    pub accepted: Option<u32>,
    /// Its roster is final, and it grants no more leases.
    pub is_closed: bool,
    /// Those of the real store.
    pub restores: Restores,
    /// The real store's too, until they are in this group's roster.
    pub cancels: Vec<CancelOrder>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum InterimChange {
    Wait(Wait),
    Accept(u32),
    Close,
}

impl Interim {
    pub fn apply(&mut self, change: InterimChange) {
        match change {
            InterimChange::Wait(wait) => self.wait = wait,
            InterimChange::Accept(token) => self.accepted = Some(token),
            InterimChange::Close => self.is_closed = true,
        }
    }
}

/// The last roster of one group, for the next. It is part of the stored format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Handover {
    pub from: GroupId,
    pub version: u64,
    #[serde(with = "stored")]
    pub members: Vec<Member>,
    pub revoked: BTreeSet<String>,
    /// It counts only if no life has changed since this entry of the log that takes it.
    pub after: u64,
    pub lives: u64,
}

impl Handover {
    pub fn of(roster: &Roster, after: u64) -> Self {
        let members = roster.records.values().map(|record| record.member.clone()).collect();
        Self {
            from: roster.group(),
            version: roster.version,
            members,
            revoked: roster.revoked.clone(),
            after,
            lives: roster.lives,
        }
    }
}

/// A group's last `Handover`, and the index of its entry.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TookOver {
    pub from: GroupId,
    pub version: u64,
    pub at: u64,
}

//! In a crowd, each joiner copies the roster from a member, and gets only the latest changes from the leader.
//! The leader would otherwise send as many whole rosters as there are nodes (journal/2840).

use std::io;
use std::time::Duration;

use rand::seq::IteratorRandom;

use super::Replica;
use crate::command::raft_id_of;
use crate::wire::{COPY_WITHIN, Connection, Original, Welcome, within};

/// A shorter roster costs less than the handshake would.
const FEWEST_RECORDS: usize = 64;
const CANDIDATES: usize = 8;
const ANSWER_WITHIN: Duration = COPY_WITHIN.saturating_add(Duration::from_secs(4));

impl Replica {
    /// Gives the version of the joiner's copy, or 0 if it has none.
    pub(super) async fn offer_copy(&self, connection: &mut Connection) -> io::Result<u64> {
        let Some(original) = self.choose_original() else { return Ok(0) };
        within(ANSWER_WITHIN, connection.call(Welcome::Copy(original))).await
    }

    fn choose_original(&self) -> Option<Original> {
        let roster = self.store.machine.roster();
        if roster.records.len() < FEWEST_RECORDS || !self.joiners.has_crowd() {
            return None;
        }
        let members = (0..CANDIDATES).filter_map(|_| roster.records.values().choose(&mut rand::rng()));
        let member = members.map(|it| &it.member).find(|it| {
            it.up
                && self.supervisor.detector.has_just_heard(it.peer)
                && roster.raft_membership.get_node(&raft_id_of(&it.name)).is_none()
        })?;
        Some(Original {
            address: member.address.clone(),
            cluster: self.store.cluster.id,
            group: roster.group(),
        })
    }
}

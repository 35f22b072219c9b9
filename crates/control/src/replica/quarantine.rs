//! A node that keeps falling silent costs its clients' jobs a retry each time. So it joins again only once its link has
//! been steady for a while (journal/2602).

use std::io;
use std::time::Duration;

use hopstep_protocol::Member;
use tokio::time::{Instant, sleep};

use super::Replica;
use crate::roster::Roster;
use crate::wire::{Connection, Welcome, within};

/// A life that is evicted for silence within this time of its start adds to its name's flaps.
pub(super) const BRIEF: Duration = Duration::from_secs(30);
/// Together these are shorter than the silence for which a member is evicted.
const ASK_EVERY: Duration = Duration::from_secs(1);
const ANSWER_WITHIN: Duration = Duration::from_millis(1500);

/// There is none for a process that an operator has started anew, or for one that is needed in a lost voter's place.
fn quarantine_of(roster: &Roster, joiner: &Member) -> Option<Duration> {
    let is_needed = !joiner.never_votes && roster.electable() < roster.raft_membership.voter_ids().count();
    let before = &roster.record(&joiner.name)?.member;
    before.quarantine().filter(|_| before.pid == joiner.pid && !is_needed)
}

impl Replica {
    /// It fails at a gap, and the joiner's next call begins afresh.
    pub(super) async fn quarantine(&self, joiner: &Member, connection: &mut Connection) -> io::Result<()> {
        let began = Instant::now();
        while let Some(length) = quarantine_of(&self.store.machine.roster(), joiner) {
            let answer = within::<()>(ANSWER_WITHIN, connection.call(Welcome::Quarantined(length))).await;
            answer
                .inspect_err(|why| tracing::info!("the quarantine of {} begins again: {why}", joiner.name))?;
            if began.elapsed() >= length {
                break;
            }
            sleep(ASK_EVERY).await;
        }
        Ok(())
    }
}

//! A leader serves only a state that a majority shares, and none while any replica's differs (journal/3201).

use std::io;
use std::time::Duration;

use tokio::time::sleep;

use super::Replica;
use crate::command::is_majority;
use crate::store::Digest;
use crate::wire::Progress;

const CHECK_EVERY: Duration = Duration::from_millis(2);

impl Replica {
    /// Why nothing may be served, if a replica that answers has other jobs or results than this leader.
    pub(super) fn disagreement(&self) -> Option<String> {
        let leader = (*self.leader.borrow()).filter(|it| self.is_own(Some(*it)))?.leader_id;
        // An earlier release may have applied an earlier leader's entry, and taken no digest.
        let own = self.store.machine.digest().filter(|it| it.at.leader_id == leader)?;
        // One that is past the entry and has no digest of it has skipped it.
        let differs = |it: &Progress| {
            it.applied >= Some(own.at.index) && it.digest.is_none_or(|it| it.at <= own.at && it != own)
        };
        let apart = Vec::from_iter(self.reported.lock().iter().filter(|it| differs(it.1)).map(|it| *it.0));
        if apart.is_empty() {
            return None;
        }
        let replicas = self.raft_membership();
        let mut names = Vec::from_iter(apart.iter().filter_map(|id| Some(&replicas.get_node(id)?.name[..])));
        names.sort();
        Some(format!(
            "saved jobs are refused, as the store on {} has other jobs or results than that on {}: disks were rolled \
             back. Stop the nodes whose results are to be given up, and move their data folders away",
            names.join(" and "),
            self.life.config.me.name
        ))
    }

    /// Whether a majority has shared one of this replica's digests, under the leader of the latest.
    pub(super) fn is_agreed(&self) -> bool {
        let (own, mut agreed) = (self.store.machine.digest(), self.agreed.lock());
        let shares = |voter| {
            voter == self.life.raft_node
                || self.reported.lock().get(&voter).is_some_and(|it| it.digest == own)
        };
        let term_of = |digest: Option<Digest>| digest.map(|it| it.at.leader_id);
        if term_of(*agreed) != term_of(own) && is_majority(&self.raft_membership(), shares) {
            *agreed = own;
        }
        term_of(*agreed) == term_of(own)
    }

    /// A leader's first call has every replica take a digest. From then on it knows of any witness.
    pub(super) async fn begin_to_serve(&self) -> io::Result<()> {
        self.now_ms().await?;
        self.keep_witness_under_new_credentials().await
    }

    /// Gives the reason if they do not. It fails unless this replica leads.
    pub(super) async fn until_stores_agree(&self) -> io::Result<Option<String>> {
        loop {
            self.begin_to_serve().await?;
            let why = self.disagreement();
            if why.is_some() || self.is_agreed() {
                return Ok(why);
            }
            sleep(CHECK_EVERY).await;
        }
    }
}

//! Founding an interim group, and this node's replica in one.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use super::Replica;
use super::recovery::ask_leader_for_floors;
use super::supervisor::{Source, Supervisor, hold_post};
use super::verdict::FEWEST_COPIES;
use crate::Wait;
use crate::command::Command;
use crate::interim::{Handover, Interim, InterimChange};
use crate::life::Life;
use crate::roster::voters_for;
use crate::wire::Floor;

const REGROW_WITHIN: Duration = Duration::from_secs(15);
const CHECK_HANDOVER_EVERY: Duration = Duration::from_millis(250);
const CHECK_LEASE_EVERY: Duration = Duration::from_millis(200);

/// Its first members are the lives in this node's real store, as nodes with no vote may have run on.
pub(super) async fn found_interim(life: &Arc<Life>, wait: Wait) -> io::Result<()> {
    let store = life.supervisor.store().ok_or(io::ErrorKind::NotFound)?;
    let (group, stored) = (life.group(), store.latest_roster().await?);
    if life.group() != group {
        return Ok(());
    }
    let handover = match &*life.roster.borrow() {
        closed if closed.is_closed() => Handover::of(closed, 0),
        _ => Handover::of(&stored, 0),
    };
    let interim = Interim {
        id: rand::random(),
        wait,
        accepted: None,
        is_closed: false,
        cancels: stored.cancels.iter().map(|(_, order)| order.clone()).collect(),
        restores: stored.restores.clone(),
    };
    let supervisor = Arc::new(Supervisor::new(Some(interim.id)));
    supervisor.set_first_command(Command::TakeOver(handover.into(), Some(interim.into())));
    let floor = Floor::first(store.cluster, life.raft_node);
    if supervisor.set_floor(life, 0, floor, Source::Alone) {
        run_interim(life, supervisor, true);
    }
    Ok(())
}

/// Holds this node's post in an interim group until the node has another group.
pub fn run_interim(life: &Arc<Life>, supervisor: Arc<Supervisor>, founds: bool) {
    life.interim.send_replace(Some(supervisor.clone()));
    let (life, mut changes) = (life.clone(), life.interim.subscribe());
    tokio::spawn(async move {
        // The real group can start just as this one is founded. Its founder would send every joiner here for good.
        let giving_way = async {
            while !life.has_real_lease() {
                tokio::time::sleep(CHECK_LEASE_EVERY).await;
            }
            life.give_up_post(&supervisor);
        };
        tokio::select! {
            () = giving_way => {}
            () = hold_post(life.clone(), supervisor.clone(), None, founds) => {}
            () = ask_leader_for_floors(&life, &supervisor) => {}
            _ = changes.changed() => {}
        }
        if let Some(replica) = supervisor.replica() {
            // It may have stopped already.
            let _ = replica.stop().await;
        }
        supervisor.vacate();
    });
}

impl Replica {
    pub fn is_interim(&self) -> bool {
        self.supervisor.group.is_some()
    }

    /// A token leaves one voter at first, and the jobs that have waited must not be confirmed by its disk alone.
    pub(super) fn is_regrowing(&self) -> bool {
        let (roster, cluster) = (self.store.machine.roster(), self.store.cluster);
        let Some((_, taken_over)) = cluster.origin else { return false };
        let hoped_for = if self.began.elapsed() < REGROW_WITHIN { voters_for(roster.electable()) } else { 1 };
        let needed = hoped_for.max(if cluster.needs_copies { FEWEST_COPIES } else { 1 });
        // Until the log has been replayed, the roster is the old cluster's, or empty.
        self.store.machine.applied() <= Some(taken_over)
            || roster.raft_membership.get_joint_config().iter().any(|voters| voters.len() < needed)
    }

    /// If the nodes that were to get votes have gone, the next life says that saving waits, and gives a token.
    pub(super) async fn end_if_left_alone(&self) {
        while !self.is_interim() && self.store.cluster.needs_copies {
            tokio::time::sleep(REGROW_WITHIN).await;
            if self.raft_membership().voter_ids().count() >= FEWEST_COPIES {
                return;
            }
            if self.store.machine.roster().electable() < FEWEST_COPIES {
                tracing::warn!(
                    "this node starts again, as too few others are left to hold copies of its store"
                );
                return self.life.end();
            }
        }
    }

    /// Gives the reason if it refuses.
    pub(super) async fn change_interim(&self, change: InterimChange) -> io::Result<Option<String>> {
        let roster = self.store.machine.roster();
        Ok(match (&roster.interim, &change) {
            (None, InterimChange::Accept(token)) if let Some(wait) = &roster.witness_wait => {
                self.accept_witness_token(*token, wait).await?
            }
            (None, _) => Some("saving waits for no voter".into()),
            (Some(interim), InterimChange::Accept(token)) if *token != interim.wait.token => {
                Some(format!("that is not the token. Just now, {}", interim.wait.notice))
            }
            _ => self.commit(Command::Interim(change)).await.map(|_| None)?,
        })
    }

    /// A leader can outlast the whole wait, and then no election or joiner need come to make it take the lives over.
    pub(super) async fn take_over_later(&self) {
        loop {
            tokio::time::sleep(CHECK_HANDOVER_EVERY).await;
            // The next turn tries again.
            let _ = self.take_over().await;
        }
    }

    /// A leader does this before it changes the roster. A second try changes nothing.
    pub(super) async fn take_over(&self) -> io::Result<()> {
        let first = self.supervisor.first_command.lock().clone();
        if let Some(command) = first {
            self.commit(command).await?;
            self.supervisor.first_command.lock().take();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::crowd::{node_credential, start_node};

    #[tokio::test]
    async fn a_group_that_is_founded_just_after_the_real_one_began_gives_way() {
        let folder = tempfile::tempdir().unwrap();
        let (node, _listener) = start_node(0, folder.path(), &node_credential(), &mut Vec::new());
        let life = node.life.clone();
        let founding_late = node.runtime.spawn(async move {
            while !life.has_real_lease() {
                tokio::time::sleep(CHECK_LEASE_EVERY).await;
            }
            let wait =
                Wait { voters: vec![], missing: vec![], silent: vec![], token: 0, notice: String::new() };
            found_interim(&life, wait).await.unwrap();
            assert!(life.interim.borrow().is_some());
            life.interim.subscribe().wait_for(Option::is_none).await.map(drop).unwrap();
        });
        tokio::time::timeout(Duration::from_secs(30), founding_late).await.unwrap().unwrap();
    }
}

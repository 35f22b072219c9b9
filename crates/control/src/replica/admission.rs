//! The leader's answers to nodes that join, and to replicas that need a floor.

use std::io;
use std::time::Duration;

use hopstep_net::connect_tcp;
use hopstep_protocol::PeerId;
use openraft::ReadPolicy;

use super::Replica;
use super::queue::Place;
use crate::command::{Command, LogId, StoreId, Vote, raft_id_of};
use crate::member::check_growth_can_be_noted;
use crate::roster::Roster;
use crate::store::ClusterId;
use crate::wire::{Connection, Floor, Joiner, Welcome, within};

const KNOCK_WITHIN: Duration = Duration::from_secs(4);
/// A node that has joined keeps its place until it has a lease, or for this long.
const LEASE_WITHIN: Duration = Duration::from_secs(5);

impl Replica {
    /// `from` is the cluster that the joiner's folder belongs to.
    pub async fn admit(
        &self,
        from: Option<ClusterId>,
        joiner: Joiner,
        mut connection: Connection,
    ) -> io::Result<()> {
        let mut place = None;
        let welcome = self.decide(from, joiner, &mut connection, &mut place).await?;
        let has_joined = matches!(welcome, Welcome::Joined { .. });
        connection.send(welcome).await?;
        if has_joined && place.is_some() {
            let _ = within::<()>(LEASE_WITHIN, connection.recv()).await;
        }
        Ok(())
    }

    async fn decide(
        &self,
        from: Option<ClusterId>,
        joiner: Joiner,
        connection: &mut Connection,
        place: &mut Option<Place>,
    ) -> io::Result<Welcome> {
        let Joiner { member, log, branch, is_voter, store, may_follow, is_directed } = joiner;
        let cluster = self.store.cluster;
        // This may be a trial of a backup, at an address that the original's nodes only remember.
        let is_listed = self.life.config.join.contains(&member.address)
            || self.life.invited.lock().contains(&member.peer);
        let may_follow = may_follow && (is_directed || is_listed);
        match from.filter(|from| *from != cluster.id) {
            Some(from) if !may_follow || !cluster.succeeds(from, None) => return Ok(Welcome::OtherCluster),
            Some(from) if !cluster.succeeds(from, log) => return Ok(Welcome::LeftBehind),
            _ => {}
        }
        if is_voter && !self.is_interim() && !self.store.branch.admits(&branch, log) {
            // With no majority, this leader may be the last of the old disks, as the later ones are put back.
            self.raft.ensure_linearizable(ReadPolicy::ReadIndex).await.map_err(io::Error::other)?;
            return Ok(Welcome::Forked);
        }
        self.take_over().await?;
        if !self.is_interim() {
            self.begin_to_serve().await?;
        }
        self.until_witness_was_tried().await;
        let taken = |roster: &Roster| {
            let rival = roster.rival(&member)?;
            let is_heard = self.supervisor.detector.has_just_heard(rival.peer);
            Some(Welcome::Taken { address: rival.address.clone(), is_heard })
        };
        if let Some(taken) = taken(&self.store.machine.roster()) {
            return Ok(taken);
        }
        // Heartbeats go only outwards, so nothing else would show that it can be given no work.
        if member.address != self.life.config.me.address
            && let Err(why) = within(KNOCK_WITHIN, connect_tcp(&member.address)).await
        {
            let address = &member.address;
            return Ok(Welcome::NotYet(format!(
                "this node joins once the leader can connect to it at {address}: {why}"
            )));
        }
        if member.name != self.life.config.me.name
            && let Err(why) = check_growth_can_be_noted(&self.life).await
        {
            return Ok(Welcome::NotYet(format!("this node cannot join yet: {why}")));
        }
        let mut copied = 0;
        // A majority may depend on a replica.
        if self.raft_membership().get_node(&raft_id_of(&member.name)).is_none() {
            let latest = || self.store.machine.roster().record(&member.name).map(|it| it.member.peer);
            let before = latest();
            let waiting = async {
                self.quarantine(&member, connection).await?;
                let place = self.joiners.wait(connection, || self.is_swamped()).await?;
                copied = self.offer_copy(connection).await?;
                io::Result::Ok(place)
            };
            let mut leaders = self.leader.subscribe();
            *place = tokio::select! {
                biased;
                place = waiting => Some(place?),
                _ = self.until_stopped(std::future::pending()) => return Err(io::Error::other("the replica has stopped")),
                _ = leaders.changed() => return Err(io::Error::other("the leader has changed")),
            };
            // This joiner may have been killed while it waited, and must not end its successor's life.
            if latest().is_some_and(|peer| Some(peer) != before && peer != member.peer) {
                return Err(io::Error::other("another life of its name has joined meanwhile"));
            }
        }
        if self.names_another_store(&member, store) {
            // With no majority, the change would stay in the log and shut out the old store, which may be needed for one.
            // So the joiner must be there to ask again once an entry has been committed.
            if !self.store.machine.roster().is_member(member.peer) {
                self.commit(Command::Join(member)).await?;
                return Ok(Welcome::AskAt(self.life.config.me.address.clone()));
            }
            self.replace_store(&member).await?;
        }
        let floor = self.floor_at(self.commit(Command::Join(member.clone())).await?.log_id).into();
        let roster = self.store.machine.roster();
        if roster.is_closed() {
            return Err(io::Error::other("the interim group has ended"));
        }
        Ok(taken(&roster).unwrap_or_else(|| Welcome::Joined { floor, roster: roster.since(copied).into() }))
    }

    /// It takes a new entry, as the asker may have acknowledged one that is not yet committed.
    pub(super) async fn give_floor(
        &self,
        peer: PeerId,
        store: Option<StoreId>,
        mut connection: Connection,
    ) -> io::Result<()> {
        self.take_over().await?;
        // A life that was taken over from an interim group has not been admitted here.
        let (roster, replicas) = (self.store.machine.roster(), self.raft_membership());
        let mut lives = replicas.nodes().filter_map(|(_, it)| Some(&roster.living(&it.name)?.member));
        if let Some(member) = lives.find(|it| it.peer == peer)
            && self.names_another_store(member, store)
        {
            self.replace_store(member).await?;
        }
        let written = self.raft.write_blank().await.map_err(io::Error::other)?;
        connection.send(self.floor_at(written.log_id)).await
    }

    fn floor_at(&self, log: LogId) -> Floor {
        let vote = Vote { leader_id: log.leader_id, committed: true };
        Floor { cluster: self.store.cluster, branch: self.store.branch.clone(), vote, log: Some(log) }
    }
}

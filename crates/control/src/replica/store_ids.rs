//! A vote belongs to one store, and not to a name, which may have run on other disks (journal/1250).
//!
//! The membership names each replica's store. Another store takes its place only by a change that the other voters
//! commit without either, so any majority holds a log that shows the old one to be replaced.

use std::collections::BTreeMap;
use std::io;

use hopstep_protocol::Member;
use openraft::ChangeMembers;

use super::Replica;
use crate::command::{RaftNode, StoreId, raft_id_of};
use crate::store::{ClusterId, Seal};
use crate::wire::ReplicaStatus;

/// Takes the seal from each answer's store that is not the one which the newest sealed log has for its name.
pub(super) fn unseal_replaced(answers: &mut BTreeMap<String, ReplicaStatus>, cluster: ClusterId) {
    let sealed = Vec::from_iter(answers.values_mut().filter(|it| it.is_sealed_in(cluster)));
    let newest = sealed.iter().filter_map(|it| it.disk.as_ref()).max_by_key(|disk| disk.log);
    let Some(replicas) = newest.map(|disk| disk.raft_membership.clone()) else { return };
    for ReplicaStatus { name, disk, .. } in sealed {
        if let Some(disk) = disk
            && replicas.get_node(&raft_id_of(name)).is_some_and(|it| it.store != disk.id)
        {
            disk.seal = Seal::Replaced;
        }
    }
}

impl Replica {
    /// Whether the member's name is a replica with another store than the one that it `holds`, or is making.
    pub(super) fn names_another_store(&self, member: &Member, holds: Option<StoreId>) -> bool {
        let is_another = |it: &RaftNode| Some(it.store) != holds && it.store != StoreId::made_by(member);
        !self.is_interim()
            && self.raft_membership().get_node(&raft_id_of(&member.name)).is_some_and(is_another)
    }

    /// The leader gives the name's place to the store that this life will seal.
    pub(super) async fn replace_store(&self, member: &Member) -> io::Result<()> {
        let change = ChangeMembers::SetNodes([(raft_id_of(&member.name), RaftNode::of(member))].into());
        self.raft.change_membership(change, false).await.map(drop).map_err(io::Error::other)
    }

    /// Whether Raft's calls to that store are for this one. A leader's floor comes after any change is committed.
    pub(super) fn answers_to(&self, id: StoreId) -> bool {
        self.is_interim()
            || self.supervisor.store_id() == Some(id)
            || (id == StoreId::made_by(&self.life.config.me) && self.supervisor.has_leaders_floor())
    }

    /// The id under which the store is to be sealed once it has caught up, unless it is already.
    pub(super) fn id_to_seal(&self) -> Option<StoreId> {
        let named = self.raft_membership().get_node(&self.life.raft_node).map(|it| it.store);
        let sealed = (self.store.seal_state() == Seal::Whole).then(|| self.store.id());
        let id = named.filter(|id| self.answers_to(*id)).or(sealed);
        id.or(Some(StoreId::made_by(&self.life.config.me))).filter(|id| Some(*id) != sealed)
    }
}

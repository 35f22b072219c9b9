//! Which log is the cluster's, by what the nodes that answer hold.
//!
//! Only a sealed store has a say. An empty disk may be that of a voter that has handed on its vote, and a copy may
//! be of any age, so neither shows that no later entry was acknowledged. A disk that was rolled back in place
//! still looks sealed, so every voter must show a store, unless a majority is known to be intact and one of them never
//! stopped. The store that a voter has lost may be the only one to know that the cluster was started again.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hopstep_protocol::BlobId;
use openraft::LogIdOptionExt;
use xxhash_rust::xxh3::xxh3_64;

use super::predecessor::CALL_EVERY;
use super::supervisor::Source;
use crate::command::{RaftNodeId, Vote, is_majority, raft_id_of};
use crate::roster::MOST_VOTERS;
use crate::store::{Branch, Lineage, Seal};
use crate::wire::{Disk, Floor, ReplicaStatus};
use crate::{DRAINED_FILE, MOVE_OLD_FOLDERS, NEEDS_OPERATOR, NEEDS_VOTERS, TOKEN_FILE, Wait};

/// How long those who could carry on wait for nodes that they do not know to hold a store.
const PATIENCE: Duration = Duration::from_secs(3);
/// Time for a cluster that was restored from this one to call.
pub(super) const LISTENS_FOR: Duration = CALL_EVERY.saturating_mul(2);
/// The smallest group that outlasts the loss of a disk.
pub const FEWEST_COPIES: usize = 3;

/// Each is acted on only once it has held for its `patience`.
pub enum Verdict {
    /// Every acknowledged entry is on a majority of the disks, and a sealed majority has answered.
    CarryOn { floor: Floor, patience: Duration },
    /// This node is to be the only voter of a new cluster with its log.
    Restart { floor: Floor, patience: Duration, why: &'static str, source: Source },
    Wait {
        wait: Wait,
        /// This node has the newest log, and so speaks for all.
        is_mine: bool,
        /// A sealed majority has answered, so the real group cannot be running, and an interim one may.
        may_serve: bool,
    },
    /// The cluster has been started again at this address.
    Superseded(String),
    /// A leader, or another node, will settle it.
    NotMine,
}

pub struct Answers<'a> {
    pub me: &'a ReplicaStatus,
    pub disk: &'a Disk,
    /// By address. This node's own is among them.
    pub all: &'a BTreeMap<String, ReplicaStatus>,
    pub listed: &'a [String],
    pub lists_all: bool,
}

/// What `--accept-data-loss` must say for this store. Any later entry changes it, and so does the node's name, as
/// another survivor may have the same log. The salt is not on the disk, so a forgotten option does nothing after a rollback.
/// A sealed majority's also names the voters to go on `without`, or one disk that went back would make it good again.
fn token_of(holder: &ReplicaStatus, disk: &Disk, without: Option<&[String]>) -> u32 {
    let named = postcard::to_stdvec(&(&holder.name, holder.salt, disk.cluster.id, disk.log, without));
    u128::from_be_bytes(BlobId::of(&named.expect("ids have an encoding")).0) as u32
}

fn names_of_voters(disk: &Disk, is_wanted: impl Fn(RaftNodeId) -> bool) -> Vec<String> {
    let wanted = disk.raft_membership.voter_ids().filter(|voter| is_wanted(*voter));
    let mut names: Vec<_> =
        wanted.filter_map(|voter| Some(disk.raft_membership.get_node(&voter)?.name.clone())).collect();
    names.sort();
    names
}

fn in_words(missing: &[String]) -> String {
    match missing.split_at_checked(MOST_VOTERS) {
        Some((first, rest @ [_, ..])) => format!("{} and {} more", first.join(" and "), rest.len()),
        _ => missing.join(" and "),
    }
}

impl Answers<'_> {
    pub fn verdict(&self) -> Verdict {
        let is_twin = |it: &ReplicaStatus| it.name == self.me.name && it.peer != self.me.peer && it.has_lease;
        if self.ours().any(is_twin) {
            return Verdict::NotMine;
        }
        if let Some(address) = self.successor() {
            return Verdict::Superseded(address.clone());
        }
        let majority = self.newest_of_sealed_majority();
        if let Some(verdict) = majority.and_then(|newest| self.carry_on(newest)) {
            // A node whose token has been given may be about to go on alone, so the others must not go on without it.
            let chosen = self.disks().filter(|(it, disk)| self.is_accepted(it, disk)).map(|(it, _)| it.peer);
            return if chosen.max().is_none_or(|it| it == self.me.peer) { verdict } else { Verdict::NotMine };
        }
        if self.ours().any(|it| it.has_lease) {
            return Verdict::NotMine;
        }
        let rank = |(it, disk): &(&ReplicaStatus, &Disk)| {
            (disk.log, self.is_accepted(it, disk), raft_id_of(&it.name), it.peer)
        };
        let Some((holder, newest)) = self.disks().filter(|(_, disk)| disk.log.is_some()).max_by_key(rank)
        else {
            return Verdict::NotMine;
        };
        let is_copied =
            |voter| self.disks_of(voter).map(|disk| disk.seal).min_by_key(|it| *it == Seal::Copied);
        // One machine may have been restored by itself, and its copy cannot know whether the cluster grew later.
        let is_all_of_it = self.lists_all
            || self.ours().any(|it| it.name != holder.name && (it.has_been_member || it.disk.is_some()))
            || !newest.may_be_restored;
        // No fault puts a copy in the place of every store. An operator has moved or restored them all.
        let (why, source) =
            if newest.raft_membership.voter_ids().all(|voter| is_copied(voter) == Some(Seal::Copied))
                && is_all_of_it
                && self.silent_addresses().is_empty()
                && self.has_all_that_was_seen(newest)
            {
                ("every voter's store is a copy, and this is the newest", Source::Alone)
            } else if self.is_accepted(holder, newest) && (majority.is_some() || !self.are_all_drained()) {
                ("the operator has accepted the loss of what it lacks", Source::Token)
            } else {
                return self.wait(holder, newest, majority);
            };
        match newest.log {
            Some(last) if holder.peer == self.me.peer => {
                let cluster = Lineage {
                    needs_copies: self.count() >= FEWEST_COPIES,
                    ..newest.cluster.restarted_at(last)
                };
                let term = self.newest_vote().leader_id.term.max(last.leader_id.term) + 1;
                let vote = Vote::new(term, raft_id_of(&holder.name));
                let branch = newest.branch.after(newest.log, rand::random());
                let floor = Floor { cluster, branch, vote, log: newest.log };
                Verdict::Restart { floor, patience: PATIENCE, why, source }
            }
            _ => Verdict::NotMine,
        }
    }

    /// Where a node of this cluster has gone on in one that was restarted from it. Even a sealed majority must then
    /// stay down. A trial of a backup does not count: it is not listed, and its names answer here too.
    fn successor(&self) -> Option<&String> {
        let mut successors = self.all.iter().filter(|(_, it)| it.origins.contains(&self.disk.cluster.id));
        let has_moved_on = |(address, it): &(&String, &ReplicaStatus)| {
            self.listed.contains(address) || !self.has_answered(raft_id_of(&it.name))
        };
        successors.find(has_moved_on).map(|(address, _)| address)
    }

    /// Voters that were replaced cannot pass this: a majority of them holds the change, or has no store.
    fn newest_of_sealed_majority(&self) -> Option<&Disk> {
        let sealed = || self.disks().filter(|(_, disk)| disk.seal == Seal::Whole);
        let voters = &sealed().max_by_key(|(_, disk)| disk.log)?.1.raft_membership;
        let sealed_of = |voter| self.sealed_of(voter);
        let newest = voters.voter_ids().flat_map(sealed_of).max_by_key(|disk| disk.log)?;
        let has_majority = is_majority(voters, |voter| sealed_of(voter).next().is_some());
        (has_majority && self.has_all_that_was_seen(newest)).then_some(newest)
    }

    fn carry_on(&self, newest: &Disk) -> Option<Verdict> {
        let voters = &newest.raft_membership;
        if !self.awaited_besides_voters(newest).is_empty() || self.is_rolled_back(newest) {
            return None;
        }
        // The voters have gone on from another branch. Their leader will tell this node so.
        if self.forked().any(|it| it.has_lease) && !self.has_intact_majority(newest) {
            return None;
        }
        let have_all_answered = self.missing_voters(newest).is_empty() && self.ahead_of(newest).is_none();
        // A disk from when there were fewer voters must not settle it alone.
        let is_everybody = voters.voter_ids().count() >= MOST_VOTERS || self.silent_addresses().is_empty();
        let patience = if have_all_answered && is_everybody { LISTENS_FOR } else { PATIENCE };
        let branch = self.intact_branch(newest).cloned().unwrap_or_else(|| self.new_branch(newest));
        let floor = Floor { cluster: newest.cluster, branch, vote: self.newest_vote(), log: newest.log };
        (have_all_answered || self.has_run_on(newest)).then_some(Verdict::CarryOn { floor, patience })
    }

    /// A majority that is intact has every acknowledged entry. One that stopped as a whole may have been given up.
    fn has_run_on(&self, newest: &Disk) -> bool {
        let mut sealed = newest.raft_membership.voter_ids().flat_map(|voter| self.sealed_of(voter));
        sealed.any(|disk| disk.is_running) && self.has_intact_majority(newest)
    }

    fn has_intact_majority(&self, newest: &Disk) -> bool {
        self.intact_branch(newest).is_some()
    }

    /// One on which a majority holds all that it has acknowledged, as Raft assumes.
    fn intact_branch(&self, newest: &Disk) -> Option<&Branch> {
        self.branches_for(newest).find(|branch| {
            let is_intact = |disk: &Disk| disk.is_intact && disk.branch.id == branch.id;
            is_majority(&newest.raft_membership, |voter| self.sealed_of(voter).any(is_intact))
        })
    }

    /// Every node that asks gets the same, until a voter opens its store again, and so may have been rolled back.
    fn new_branch(&self, newest: &Disk) -> Branch {
        let voters = self.disks().filter(|(it, _)| newest.votes_as(raft_id_of(&it.name)));
        let openings = BTreeSet::from_iter(voters.map(|(it, _)| (it.peer, it.opening)));
        let start = xxh3_64(&postcard::to_stdvec(&openings).expect("numbers have an encoding"));
        let begun = self.branches_for(newest).find(|branch| branch.began_at(start));
        begun.cloned().unwrap_or_else(|| newest.branch.writer_of(newest.log).after(newest.log, start))
    }

    fn branches_for(&self, newest: &Disk) -> impl Iterator<Item = &Branch> {
        self.disks().map(|(_, disk)| &disk.branch).filter(|it| it.admits(&newest.branch, newest.log))
    }

    /// A voter whose store has no say, but has later entries than those that have one. If one of those was rolled back,
    /// the entries may have been acknowledged, and a leader would write over them.
    fn ahead_of(&self, newest: &Disk) -> Option<&String> {
        let is_ahead = |(it, disk): &(&ReplicaStatus, &Disk)| {
            let mut voters = disk.raft_membership.voter_ids().chain(newest.raft_membership.voter_ids());
            disk.log > newest.log && voters.any(|voter| voter == raft_id_of(&it.name))
        };
        let (holder, _) = self.disks().filter(is_ahead).max_by_key(|(_, disk)| disk.log)?;
        (!self.has_intact_majority(newest)).then_some(&holder.name)
    }

    /// The machines of a majority remember an entry that no store has any more.
    fn is_rolled_back(&self, newest: &Disk) -> bool {
        let voters = &newest.raft_membership;
        voters.voter_ids().count() > 1
            && is_majority(voters, |voter| self.sealed_of(voter).any(|disk| disk.noted > newest.log))
    }

    /// After a full stop, a voter that does not know that it has lost its vote may have been given a token.
    fn awaited_besides_voters(&self, disk: &Disk) -> Vec<String> {
        let has_stopped = !self.disks().any(|(_, disk)| disk.is_running);
        let former =
            disk.former_voters.keys().filter(|name| has_stopped && !self.shows_store(raft_id_of(name)));
        let former = Vec::from_iter(former.cloned());
        // The join list would name those again, by their addresses.
        let has_named = !former.is_empty() || !self.missing_voters(disk).is_empty();
        if has_named { former } else { self.awaited_by_few_voters(disk) }
    }

    /// A majority of fewer than five is two disks, which may both be from before the cluster grew. Then only the join
    /// list says whom to ask.
    fn awaited_by_few_voters(&self, disk: &Disk) -> Vec<String> {
        let voters = disk.raft_membership.voter_ids().count();
        let is_alone = voters == 1 && !disk.is_running;
        let silent = Vec::from_iter(self.silent_addresses().into_iter().cloned());
        match self.lacks_copies(disk) {
            true if is_alone && silent.is_empty() => ["a second node", "a third node"]
                [self.count().max(1) - 1..]
                .iter()
                .map(|it| it.to_string())
                .collect(),
            // With no list, only its machine can say so, and only until that starts again.
            _ if is_alone && disk.is_behind && !self.lists_all && self.lists_no_other() => {
                vec!["any node that joined later".into()]
            }
            true if is_alone => silent,
            _ if voters < MOST_VOTERS && !self.has_intact_majority(disk) => {
                self.listed_by_any().into_iter().filter(|at| !self.all.contains_key(*at)).cloned().collect()
            }
            _ => Vec::new(),
        }
    }

    /// The voters may have changed since, and would then wait for none of these nodes.
    fn are_all_drained(&self) -> bool {
        self.disks().all(|(_, disk)| disk.is_drained)
    }

    fn lacks_copies(&self, disk: &Disk) -> bool {
        disk.cluster.needs_copies && self.count() < FEWEST_COPIES
    }

    fn is_accepted(&self, holder: &ReplicaStatus, disk: &Disk) -> bool {
        let given = || self.ours().flat_map(|it| &it.accepted);
        let names = |without: Option<&[String]>| given().any(|it| *it == token_of(holder, disk, without));
        given().next().is_some()
            && (names(None) || self.covers_of_missing(disk).iter().any(|it| names(Some(it))))
    }

    /// With a sealed majority, each set of voters that has all the missing ones. Some may have come since the token.
    fn covers_of_missing(&self, disk: &Disk) -> Vec<Vec<String>> {
        if self.newest_of_sealed_majority().is_none() {
            return Vec::new();
        }
        let mut sets = vec![Vec::new()];
        for name in names_of_voters(disk, |_| true) {
            let lacking = if self.shows_store(raft_id_of(&name)) { sets.clone() } else { Vec::new() };
            sets.iter_mut().for_each(|set| set.push(name.clone()));
            sets.extend(lacking);
        }
        sets
    }

    fn wait(&self, holder: &ReplicaStatus, newest: &Disk, majority: Option<&Disk>) -> Verdict {
        let disk = majority.unwrap_or(newest);
        let awaited = majority.map(|disk| self.awaited_besides_voters(disk)).unwrap_or_default();
        let voters = names_of_voters(disk, |_| true);
        let missing = [self.missing_voters(disk), awaited].concat();
        let silent = Vec::from_iter(missing.iter().filter(|it| !self.has_answered(raft_id_of(it))).cloned());
        let token = token_of(holder, newest, majority.map(|_| self.missing_voters(newest)).as_deref());
        let command = format!("hopstep recover --accept-data-loss={token:08x}");
        let notice = match majority {
            None => self.explain(holder, newest),
            Some(disk)
                if missing.is_empty()
                    && let Some(name) = self.ahead_of(disk) =>
            {
                format!(
                    "saving waits for an operator, as {name} has later entries than the other voters, but its store is a copy \
                 or has not caught up. Start every node that has a store. Then go on from the newest log: {command}"
                )
            }
            Some(disk) if missing.is_empty() && self.is_rolled_back(disk) => format!(
                "saving waits for an operator, as most voters' disks have been rolled back, and no store has their \
                 later entries. Put a later disk back. Or go on without, and give up the results since: {command}"
            ),
            Some(disk) => {
                let how = match missing.iter().find(|it| !silent.contains(it)) {
                    Some(name) if self.forked().any(|it| it.name == *name) => format!(
                        "The store on {name} has parted from this node's, as disks were rolled back: put the right disks back"
                    ),
                    Some(name) => format!(
                        "{name} answers without its store, or with a copy: put the store back, and restart it"
                    ),
                    None if !silent.iter().any(|it| self.listed_by_any().contains(&it))
                        && voters.len() > 1 =>
                    {
                        format!("Start {}", in_words(&silent))
                    }
                    None => {
                        format!("Start {}, with an empty data folder where a disk is lost", in_words(&silent))
                    }
                };
                let why = match (voters.len(), self.lacks_copies(disk)) {
                    (1, true) => "the only voter's disk would be the only copy of each new result",
                    (1, false) => "the only voter's disk may be from before others had votes",
                    _ if missing.iter().all(|it| self.listed_by_any().contains(&it)) => {
                        "the voters' disks may be from before others on their join list had votes"
                    }
                    _ if self.missing_voters(disk).is_empty() => {
                        "every voter had stopped, and the cluster may have gone on from a former voter's store"
                    }
                    _ => "most voters had stopped and the others' disks may be old",
                };
                format!(
                    "saving waits for {}, as {why}. {how}. Or go on without, and give up any result that is \
                     nowhere else: {command}",
                    in_words(&missing)
                )
            }
        };
        let wait = Wait { voters, missing, silent, token, notice };
        Verdict::Wait { wait, is_mine: holder.peer == self.me.peer, may_serve: majority.is_some() }
    }

    /// Why there is no sealed majority.
    fn explain(&self, holder: &ReplicaStatus, newest: &Disk) -> String {
        let state_of = |voter| match self.disks_of(voter).map(|disk| disk.seal).next() {
            Some(Seal::Whole) => "has its store",
            Some(Seal::Copied) => "has a copy",
            Some(Seal::GivenUp) => "has a store that was given up for a cluster that may have later results",
            Some(Seal::Replaced) => "has a store from before its name ran on another",
            Some(Seal::Missing) => "has not caught up",
            _ if self.forked().any(|it| raft_id_of(&it.name) == voter) => {
                "has a store that has parted from this node's, as disks were rolled back"
            }
            _ if self.has_answered(voter) => "has no store",
            _ => "does not answer",
        };
        let voters = newest.raft_membership.voter_ids();
        let names = voters.filter_map(|voter| Some((&newest.raft_membership.get_node(&voter)?.name, voter)));
        let mut states: Vec<_> = names.map(|(name, voter)| format!("{name} {}", state_of(voter))).collect();
        states.sort();
        let silent = self.silent_addresses();
        states.extend(silent.first().map(|first| match silent.len() - 1 {
            0 => format!("nothing answers at {first}"),
            more => format!("nothing answers at {first} and {more} more"),
        }));
        if self.all.len() == 1 && silent.is_empty() && newest.raft_membership.voter_ids().count() == 1 {
            states.push("no other node is listed, and others may have joined since".into());
        }
        if !self.has_all_that_was_seen(newest) {
            states.push("a node has seen later entries than any of these stores holds".into());
        }
        let (states, name) = (states.join("; "), &holder.name);
        let how = if newest.is_running {
            format!("restart {name}, which has the newest log and will say how to go on from it")
        } else if self.are_all_drained() {
            format!(
                "and so are those of all nodes that got votes after {name} was drained, delete control/{DRAINED_FILE} \
                 in its data folder, and restart it for a token"
            )
        } else {
            format!(
                "start {name}, which has the newest log, with --accept-data-loss={0:08x} (in a container, leave it \
                 running and write {0:08x} to the file {TOKEN_FILE} in its data folder)",
                token_of(holder, newest, None)
            )
        };
        let advice = format!(
            "If the missing stores are gone for good, {how}. Results that only they hold are then lost. {MOVE_OLD_FOLDERS}"
        );
        if silent.is_empty() && self.silent_voters(newest).is_empty() {
            format!("{NEEDS_OPERATOR}: {states}. {advice}")
        } else {
            format!("{NEEDS_VOTERS}: {states}. {advice}")
        }
    }

    /// A node with an empty disk is in no cluster, and may be a voter of this one.
    fn ours(&self) -> impl Iterator<Item = &ReplicaStatus> {
        self.all.values().filter(|it| it.cluster.is_none_or(|cluster| cluster == self.disk.cluster.id))
    }

    /// The nodes that may vote. One can answer at two addresses.
    fn count(&self) -> usize {
        BTreeSet::from_iter(self.ours().filter(|it| !it.never_votes).map(|it| &it.name)).len()
    }

    fn disks(&self) -> impl Iterator<Item = (&ReplicaStatus, &Disk)> {
        let disks = self.ours().filter_map(|it| Some((it, it.disk.as_ref()?)));
        disks.filter(|(_, disk)| disk.cluster.id == self.disk.cluster.id && disk.seal != Seal::Forked)
    }

    fn forked(&self) -> impl Iterator<Item = &ReplicaStatus> {
        self.ours().filter(|it| it.disk.as_ref().is_some_and(|disk| disk.seal == Seal::Forked))
    }

    /// A name answers twice if a copy runs beside its original.
    fn disks_of(&self, voter: RaftNodeId) -> impl Iterator<Item = &Disk> {
        self.disks().filter(move |(it, _)| raft_id_of(&it.name) == voter).map(|(_, disk)| disk)
    }

    fn sealed_of(&self, voter: RaftNodeId) -> impl Iterator<Item = &Disk> {
        self.disks_of(voter).filter(|disk| disk.seal == Seal::Whole)
    }

    /// One from before the cluster was started again counts, as any other that was rolled back does.
    fn shows_store(&self, voter: RaftNodeId) -> bool {
        let answers = self.ours().filter(|it| raft_id_of(&it.name) == voter);
        answers.filter_map(|it| it.disk.as_ref()).any(|disk| match disk.seal {
            Seal::Whole | Seal::Missing => true,
            Seal::Copied => !disk.may_be_restored,
            Seal::GivenUp | Seal::Replaced | Seal::Forked => disk.cluster.id != self.disk.cluster.id,
        })
    }

    fn missing_voters(&self, disk: &Disk) -> Vec<String> {
        names_of_voters(disk, |voter| !self.shows_store(voter))
    }

    fn has_answered(&self, voter: RaftNodeId) -> bool {
        self.ours().any(|it| raft_id_of(&it.name) == voter)
    }

    fn silent_voters(&self, disk: &Disk) -> Vec<String> {
        names_of_voters(disk, |voter| !self.has_answered(voter))
    }

    fn silent_addresses(&self) -> Vec<&String> {
        self.listed.iter().filter(|address| !self.all.contains_key(*address)).collect()
    }

    /// A voter that was off as the cluster grew has an old list, and any voter's verdict starts them all.
    fn listed_by_any(&self) -> Vec<&String> {
        let others = self.disks().flat_map(|(it, _)| &it.listed).filter(|at| !self.listed.contains(at));
        self.listed.iter().chain(BTreeSet::from_iter(others)).collect()
    }

    fn lists_no_other(&self) -> bool {
        self.listed.iter().all(|address| self.all.get(address).is_some_and(|it| it.peer == self.me.peer))
    }

    fn has_all_that_was_seen(&self, disk: &Disk) -> bool {
        self.ours().all(|it| it.seen <= disk.log.index())
    }

    fn newest_vote(&self) -> Vote {
        let votes = self.disks().filter_map(|(_, disk)| disk.vote);
        votes.max_by_key(|vote| vote.leader_id).unwrap_or(Vote::new(0, raft_id_of(&self.me.name)))
    }
}

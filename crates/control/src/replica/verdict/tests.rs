//! Every way in which one, three or five voters can come back, and each one's verdict.

use hopstep_protocol::PeerId;
use openraft::Membership;

use super::*;
use crate::command::{LogId, RaftMembership, RaftNode, StoreId};
use crate::replica::store_ids::unseal_replaced;
use crate::store::Lineage;

const CLUSTER: Lineage = Lineage::first(1);
const OLD: u64 = 10;
const NEW: u64 = 20;

/// With the last index of its log.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Voter {
    Silent,
    Empty,
    /// It is in a cluster that was restarted from this one.
    MovedOn,
    Stopped(Seal, u64),
    RanOn(u64),
    /// Its process stopped, and its machine's note vouches for its disk.
    Noted(u64),
}
use Voter::*;

const STATES: [Voter; 12] = [
    Silent,
    Empty,
    MovedOn,
    Stopped(Seal::Whole, OLD),
    Stopped(Seal::Whole, NEW),
    Stopped(Seal::Copied, NEW),
    RanOn(OLD),
    Noted(OLD),
    RanOn(NEW),
    Stopped(Seal::Copied, OLD),
    Stopped(Seal::Missing, NEW),
    Stopped(Seal::GivenUp, NEW),
];

impl Voter {
    fn store(self) -> Option<(Seal, u64)> {
        match self {
            Silent | Empty | MovedOn => None,
            Stopped(seal, log) => Some((seal, log)),
            RanOn(log) | Noted(log) => Some((Seal::Whole, log)),
        }
    }

    fn status(self, place: usize, raft_membership: &RaftMembership) -> ReplicaStatus {
        let disk = self.store().map(|(seal, log)| Disk {
            id: StoreId(1),
            cluster: CLUSTER,
            branch: Branch::default(),
            is_in_use: matches!(self, RanOn(_)),
            vote: Some(Vote::new(log, 1)),
            log: Some(LogId::new(Vote::new(log, 1).leader_id, log)),
            raft_membership: raft_membership.clone(),
            seal,
            may_be_restored: true,
            is_drained: false,
            is_behind: false,
            noted: None,
            former_voters: BTreeMap::new(),
            is_running: matches!(self, RanOn(_)),
            is_intact: matches!(self, RanOn(_) | Noted(_)),
        });
        ReplicaStatus {
            never_votes: false,
            name: name(place),
            peer: PeerId(place as u64),
            cluster: (self != Empty).then_some(CLUSTER.id + u64::from(self == MovedOn)),
            disk,
            opening: 0,
            origins: Vec::from_iter((self == MovedOn).then_some(CLUSTER.id)),
            has_been_member: self != Empty,
            may_found: false,
            seen: None,
            salt: 0,
            has_lease: false,
            interim: None,
            accepted: Vec::new(),
            addresses: Vec::new(),
            listed: Vec::new(),
        }
    }
}

/// It is the address too.
fn name(place: usize) -> String {
    format!("n{place}")
}

fn verdicts(all: &BTreeMap<String, ReplicaStatus>, listed: &[String]) -> Vec<Verdict> {
    let verdict = |me: &ReplicaStatus| {
        Some(Answers { me, disk: me.disk.as_ref()?, all, listed, lists_all: true }.verdict())
    };
    all.values().filter_map(verdict).collect()
}

fn check(voters: &[Voter], raft_membership: &RaftMembership) {
    let listed = Vec::from_iter((0..voters.len()).map(name));
    let answering = (0..voters.len()).filter(|place| voters[*place] != Silent);
    let mut all: BTreeMap<_, _> =
        answering.map(|at| (name(at), voters[at].status(at, raft_membership))).collect();
    let is_missing =
        |at: &usize| voters[*at].store().is_none_or(|(seal, _)| matches!(seal, Seal::GivenUp | Seal::Copied));
    let missing = Vec::from_iter((0..voters.len()).filter(is_missing).map(name));

    let stores = || voters.iter().filter_map(|voter| voter.store());
    let sealed = || stores().filter(|(seal, _)| *seal == Seal::Whole).map(|(_, log)| log);
    let (newest, has_majority) = (stores().map(|(_, log)| log).max(), sealed().count() * 2 > voters.len());
    let intact = voters.iter().filter(|voter| matches!(voter, RanOn(_) | Noted(_))).count();
    let has_run_on = voters.iter().any(|voter| matches!(voter, RanOn(_))) && intact * 2 > voters.len();
    let overwrites_nothing = sealed().max() == newest || intact * 2 > voters.len();
    let carries_on = has_majority && (missing.is_empty() && overwrites_nothing || has_run_on);
    let is_restored = voters.iter().all(|voter| matches!(voter, Stopped(Seal::Copied, _)));
    let one_restarts = |verdicts: Vec<Verdict>| {
        let acting = Vec::from_iter(verdicts.into_iter().filter(|it| !matches!(it, Verdict::NotMine)));
        matches!(acting[..], [Verdict::Restart { ref floor, .. }] if floor.log.index() == newest && floor.cluster.id != CLUSTER.id)
    };

    let found = verdicts(&all, &listed);
    if voters.contains(&MovedOn) {
        assert!(found.iter().all(|it| matches!(it, Verdict::Superseded(_))), "{voters:?}");
    } else if carries_on {
        let is_right =
            |floor: &Floor| floor.log.index() == sealed().max() && Some(floor.vote.leader_id.term) == newest;
        assert!(
            found.iter().all(|it| matches!(it, Verdict::CarryOn { floor, .. } if is_right(floor))),
            "{voters:?}"
        );
        // The last voter has come just as a token was given: a lost majority's, or one that names that voter.
        let (chosen, disk) = all.values().find_map(|it| Some((it, it.disk.as_ref()?))).unwrap();
        let late = Vec::from_iter(
            listed.iter().filter(|it| **it == listed[voters.len() - 1] || missing.contains(it)).cloned(),
        );
        for token in [None, Some(&late[..])].map(|without| token_of(chosen, disk, without)) {
            all.last_entry().unwrap().get_mut().accepted = vec![token];
            let found = verdicts(&all, &listed);
            assert!(matches!(&found[0], Verdict::CarryOn { floor, .. } if is_right(floor)), "{voters:?}");
            assert!(found[1..].iter().all(|it| matches!(it, Verdict::NotMine)), "{voters:?}");
        }
    } else if is_restored {
        assert!(one_restarts(found), "{voters:?}");
    } else if let Some(first) = found.first() {
        let Verdict::Wait { wait: said, .. } = first else { panic!("{voters:?}") };
        let agrees = |it: &Verdict| matches!(it, Verdict::Wait { wait, may_serve, .. } if wait == said && *may_serve == has_majority);
        let speakers = found.iter().filter(|it| matches!(it, Verdict::Wait { is_mine: true, .. })).count();
        assert!(found.iter().all(agrees) && speakers == 1 && said.missing == missing, "{voters:?}");

        all.first_entry().unwrap().get_mut().accepted = vec![said.token ^ 1];
        assert!(verdicts(&all, &listed).iter().all(agrees), "{voters:?}");
        all.first_entry().unwrap().get_mut().accepted = vec![said.token];
        assert!(one_restarts(verdicts(&all, &listed)), "{voters:?}");
        all.values_mut().for_each(|it| it.salt = 1);
        assert!(verdicts(&all, &listed).iter().all(|it| matches!(it, Verdict::Wait { .. })), "{voters:?}");
    }
}

fn group_of(count: usize) -> RaftMembership {
    let raft_node =
        |name: String| (raft_id_of(&name), RaftNode { address: name.clone(), name, store: StoreId(1) });
    let raft_nodes: BTreeMap<_, _> = (0..count).map(name).map(raft_node).collect();
    RaftMembership::new(
        None,
        Membership::new(vec![raft_nodes.keys().copied().collect()], raft_nodes).unwrap(),
    )
}

fn check_all(count: u32, states: &[Voter]) {
    let raft_membership = group_of(count as usize);
    for case in 0..states.len().pow(count) {
        let voters =
            Vec::from_iter((0..count).map(|place| states[case / states.len().pow(place) % states.len()]));
        check(&voters, &raft_membership);
    }
}

#[test]
fn of_one_voter_and_of_three() {
    check_all(1, &STATES);
    check_all(3, &STATES);
}

/// Each of the last four states counts as one of the others does.
#[test]
fn of_five_voters() {
    check_all(5, &STATES[..8]);
}

/// Whom the only voter waits for, with three nodes listed, of which so many others answer.
fn only_voter_awaits(voter: Voter, needs_copies: bool, others: usize) -> Vec<String> {
    let state = |at| if at == 0 { voter } else { Empty };
    let mut all: BTreeMap<_, _> =
        (0..=others).map(|at| (name(at), state(at).status(at, &group_of(1)))).collect();
    all.get_mut("n0").unwrap().disk.as_mut().unwrap().cluster.needs_copies = needs_copies;
    match verdicts(&all, &[name(1), name(2)]).remove(0) {
        Verdict::CarryOn { .. } => Vec::new(),
        Verdict::Wait { wait, may_serve: true, .. } => {
            all.get_mut("n0").unwrap().accepted = vec![wait.token];
            let found = verdicts(&all, &[name(1), name(2)]);
            assert!(matches!(found[..], [Verdict::Restart { ref floor, .. }] if !floor.cluster.needs_copies));
            wait.missing
        }
        _ => panic!("{voter:?}"),
    }
}

#[test]
fn an_only_voter_waits_for_its_join_list_if_its_disk_may_be_old_or_needs_copies() {
    for (voter, needs_copies) in [(Stopped(Seal::Whole, OLD), false), (Noted(OLD), true)] {
        assert_eq!(only_voter_awaits(voter, needs_copies, 0), ["n1", "n2"]);
        assert_eq!(only_voter_awaits(voter, needs_copies, 1), ["n2"]);
        assert!(only_voter_awaits(voter, needs_copies, 2).is_empty());
    }
    assert!(only_voter_awaits(Noted(OLD), false, 0).is_empty());
}

#[test]
fn a_majoritys_token_acts_only_while_all_the_others_answer() {
    let statuses = |count| -> BTreeMap<_, _> {
        let voter = |at| Stopped(Seal::Whole, if at == 0 { NEW } else { OLD });
        (0..count).map(|at| (name(at), voter(at).status(at, &group_of(5)))).collect()
    };
    for answered in [3, 4] {
        let Verdict::Wait { wait, .. } = verdicts(&statuses(answered), &[]).remove(0) else { panic!() };
        for answering in 1..5 {
            let mut all = statuses(answering);
            all.first_entry().unwrap().get_mut().accepted = vec![wait.token];
            assert_eq!(matches!(verdicts(&all, &[])[0], Verdict::Restart { .. }), answering >= answered);
        }
    }
}

#[test]
fn a_store_that_was_replaced_counts_as_an_empty_disk() {
    let carries_on = |voters: &[Voter]| {
        let statuses = voters.iter().enumerate().map(|(at, it)| (name(at), it.status(at, &group_of(3))));
        let mut all = BTreeMap::from_iter(statuses);
        all.get_mut("n0").unwrap().disk.as_mut().unwrap().id = StoreId(2);
        unseal_replaced(&mut all, CLUSTER.id);
        verdicts(&all, &[]).iter().any(|it| matches!(it, Verdict::CarryOn { .. }))
    };
    for replaced in [Noted(OLD), RanOn(OLD)] {
        assert!(!carries_on(&[replaced, RanOn(NEW)]));
        assert!(!carries_on(&[replaced, RanOn(NEW), Empty]));
        assert!(carries_on(&[replaced, RanOn(NEW), Noted(NEW)]));
    }
}

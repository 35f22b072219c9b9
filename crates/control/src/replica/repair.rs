//! The leader keeps the group at full strength. It grows and replaces voters, but never has fewer:
//! a smaller group would acknowledge results that two more losses could take.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use hopstep_protocol::PeerId;
use openraft::ChangeMembers;
use tokio::time::{Instant, timeout};

use super::Replica;
use crate::command::{Command, LogId, Seat, SeatId, Seating, seat_of};
use crate::roster::{Roster, voters_for};

const CHECK_EVERY: Duration = Duration::from_millis(200);
const CHECK_WHILE_CHANGING: Duration = Duration::from_millis(10);
/// A voter that restarts within this time keeps its seat, which saves copying the store.
const REPLACE_DOWN_AFTER: Duration = Duration::from_millis(1500);
/// For a node that lives while its replica does not answer, as when its disk has failed.
const REPLACE_MUTE_AFTER: Duration = Duration::from_secs(10);
/// A node that was replaced for that is not seated again for this long.
const REST_FOR: Duration = Duration::from_secs(60);

type Change = ChangeMembers<SeatId, Seat>;

/// The group, as the leader sees it at one moment.
struct Survey<'a> {
    roster: &'a Roster,
    seating: &'a Seating,
    /// How far each replica's log is known to reach.
    matched: BTreeMap<SeatId, Option<LogId>>,
    /// Nodes that should not hold a seat.
    unfit: BTreeSet<SeatId>,
}

impl Survey<'_> {
    fn next_change(&self) -> Option<Change> {
        let voters: BTreeSet<_> = self.seating.voter_ids().collect();
        if self.seating.get_joint_config().len() > 1 {
            return Some(Change::AddVoterIds(BTreeSet::new()));
        }
        let (lost, fit): (Vec<_>, Vec<_>) = voters.iter().partition(|seat| self.unfit.contains(seat));
        let size = voters.len().max(voters_for(self.roster.live().count()));
        let vacancies = size - fit.len();

        let all_learners: BTreeSet<_> = self.seating.membership().non_write_voter_ids().collect();
        let learners: BTreeSet<_> = all_learners.difference(&self.unfit).take(vacancies).copied().collect();
        if learners != all_learners {
            return Some(Change::RemoveNodes(&all_learners - &learners));
        }
        let spares = self.spares(vacancies - learners.len());
        if !spares.is_empty() {
            return Some(Change::AddNodes(spares));
        }
        let has_caught_up = |seat| self.matched.get(seat) >= Some(self.seating.log_id());
        let seats = fit.into_iter().chain(learners.iter().copied()).chain(lost).take(size);
        (!learners.is_empty() && learners.iter().all(has_caught_up))
            .then(|| Change::ReplaceAllVoters(seats.collect()))
    }

    /// A leader that is draining hands over, so that its end costs no election timeout.
    fn next_leader(&self, leader: SeatId) -> Option<SeatId> {
        let name = &self.seating.get_node(&leader)?.name;
        self.roster.living(name).filter(|record| record.member.is_draining())?;
        let is_ready = |seat: &SeatId| {
            let life = self.seating.get_node(seat).and_then(|seat| self.roster.living(&seat.name));
            !self.unfit.contains(seat) && life.is_some_and(|it| self.roster.ready.contains(&it.member.peer))
        };
        self.seating.voter_ids().filter(is_ready).max_by_key(|seat| self.matched.get(seat))
    }

    /// The longest-lived nodes without a seat, on other hosts than the seated where there is a choice.
    fn spares(&self, count: usize) -> BTreeMap<SeatId, Seat> {
        let mut chosen = BTreeMap::new();
        for _ in 0..count {
            let seated = self.seating.nodes().chain(&chosen);
            let hosts: Vec<_> = seated.map(|(_, seat)| host_of(&seat.address)).collect();
            let free = self.roster.live().filter(|record| {
                let seat = seat_of(&record.member.name);
                self.seating.get_node(&seat).is_none()
                    && !chosen.contains_key(&seat)
                    && !self.unfit.contains(&seat)
            });
            let best = free.min_by_key(|it| (hosts.contains(&host_of(&it.member.address)), it.joined_at));
            chosen.extend(best.map(|it| (seat_of(&it.member.name), Seat::of(&it.member))));
        }
        chosen
    }

    /// The voters' lives whose logs reach their own joining.
    fn ready(&self) -> Vec<PeerId> {
        let is_voter = |seat| self.seating.get_joint_config().iter().all(|voters| voters.contains(seat));
        let voters = self.seating.nodes().filter(|(seat, _)| is_voter(*seat));
        let ready = voters.filter_map(|(id, seat)| {
            let record = self.roster.living(&seat.name)?;
            ((*self.matched.get(id)?)?.index >= record.joined_at).then_some(record.member.peer)
        });
        ready.collect()
    }
}

fn host_of(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host)
}

/// Since when each seat has been in trouble.
#[derive(Default)]
struct Troubles {
    since: BTreeMap<SeatId, Instant>,
    resting_until: BTreeMap<SeatId, Instant>,
}

impl Troubles {
    fn unfit(
        &mut self,
        roster: &Roster,
        seating: &Seating,
        answers: impl Fn(SeatId) -> bool,
    ) -> BTreeSet<SeatId> {
        let now = Instant::now();
        self.since.retain(|seat, _| seating.get_node(seat).is_some());
        self.resting_until.retain(|_, until| now < *until);
        let mut unfit = BTreeSet::new();
        for (&id, seat) in seating.nodes() {
            let is_up = roster.living(&seat.name).is_some();
            if is_up && answers(id) {
                self.since.remove(&id);
                self.resting_until.remove(&id);
                continue;
            }
            let lasted = now - *self.since.entry(id).or_insert(now);
            if is_up && lasted > REPLACE_MUTE_AFTER {
                self.resting_until.insert(id, now + REST_FOR);
            } else if !is_up && lasted > REPLACE_DOWN_AFTER {
                unfit.insert(id);
            }
        }
        unfit.extend(self.resting_until.keys());
        unfit.extend(roster.live().filter(|it| it.member.is_draining()).map(|it| seat_of(&it.member.name)));
        unfit
    }
}

impl Replica {
    pub(super) async fn repair(&self) {
        let (mut troubles, mut rosters) = (Troubles::default(), self.store.machine.watch_roster());
        loop {
            let (roster, seating) = (rosters.borrow_and_update().clone(), self.seating());
            let unfit = troubles.unfit(&roster, &seating, |seat| self.free_bytes.lock().contains_key(&seat));
            let matched = self.metrics(|metrics| metrics.replication.clone()).unwrap_or_default();
            let survey = Survey { roster: &roster, seating: &seating, matched, unfit };
            let ready = survey.ready();
            // A roster from before this leader's term may lack what is already committed.
            let is_current = self.store.machine.applied().map(|id| id.leader_id)
                == Some(self.metrics(|it| it.vote.leader_id));
            let outcome = match survey.next_change() {
                _ if !is_current => Ok(()),
                _ if let Some(heir) = survey.next_leader(self.life.seat) => {
                    self.raft.trigger().transfer_leader(heir).await.map_err(io::Error::other)
                }
                Some(change) => {
                    self.raft.change_membership(change, false).await.map(drop).map_err(io::Error::other)
                }
                None if ready.iter().any(|peer| !roster.ready.contains(peer)) => {
                    self.commit(Command::Ready(ready)).await.map(drop)
                }
                None => Ok(()),
            };
            if let Err(why) = outcome {
                tracing::debug!("the voters stay as they are for now: {why}");
            }
            let pause = if roster.is_complete() { CHECK_EVERY } else { CHECK_WHILE_CHANGING };
            let _ = timeout(pause, rosters.changed()).await;
        }
    }
}

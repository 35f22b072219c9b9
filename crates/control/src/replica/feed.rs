//! A voter's end of a node's heartbeat link, which also carries the guests, and changes of the roster and the leader.

use std::io;
use std::time::Duration;

use hopstep_protocol::PeerId;
use hopstep_protocol::timing::GRACE;
use tokio::time::{Instant, sleep_until};

use super::Replica;
use crate::wire::{Beat, Connection, Pulse, within};

/// After a push to one node, the next waits this long for each live node of the cluster.
/// So the leader writes at most 1,000 a second, however many join at once.
const PUSH_SPACING: Duration = Duration::from_millis(1);

impl Replica {
    /// The leader pushes changes. The others send them only to a node whose beat shows it to be behind, as does
    /// a leader that is swamped or has a crowd of joiners.
    pub(super) async fn feed(&self, name: &str, peer: PeerId, mut connection: Connection) -> io::Result<()> {
        let listening = self.supervisor.detector.listen(peer);
        let (mut rosters, mut leaders) = (self.store.machine.watch_roster(), self.leader.subscribe());
        leaders.mark_changed();
        let (mut sent, mut push_at, mut heard_at) = (None, Instant::now(), Instant::now());
        loop {
            let leads = leaders.borrow().is_some_and(|vote| vote.leader_id.node_id == self.life.raft_node);
            let pushes = leads
                && sent.is_some()
                && !self.joiners.has_crowd()
                && !self.supervisor.detector.is_swamped();
            let push_due = async {
                if Instant::now() < push_at {
                    sleep_until(push_at).await;
                }
                drop(rosters.wait_for(|roster| Some(roster.version) > sent).await);
            };
            let mut pulses = Vec::new();
            let ack = tokio::select! {
                biased;
                beat = connection.recv() => {
                    let Beat { seen, guests, wants_guests, silences } = beat?;
                    (sent, heard_at) = (sent.max(Some(seen)), Instant::now());
                    let roster = self.store.machine.roster();
                    let is_member = roster.living(name).is_some_and(|record| record.member.peer == peer);
                    let may_be_member = (is_member || seen > roster.version) && !roster.is_closed();
                    let vouches = listening.hear(guests, silences) && may_be_member && self.has_caught_up();
                    pulses.extend(wants_guests.then(|| Pulse::Guests(self.supervisor.detector.guests(&roster))));
                    Some(Pulse::Ack { vouches, is_swamped: self.supervisor.detector.is_swamped() })
                }
                _ = leaders.changed() => {
                    pulses.extend(leaders.borrow_and_update().map(Pulse::Leader));
                    None
                }
                () = push_due, if pushes => None,
                () = sleep_until(heard_at + GRACE) => return Err(io::ErrorKind::TimedOut.into()),
            };
            // News goes before the ack, so that a lease is never counted among voters who have been replaced.
            let roster = self.store.machine.roster();
            if let Some(version) = sent.filter(|sent| *sent < roster.version) {
                pulses.push(Pulse::News(roster.since(version).into()));
                sent = Some(roster.version);
                push_at = Instant::now() + PUSH_SPACING * roster.live_count() as u32;
            }
            pulses.extend(ack);
            within(GRACE, connection.send_all(pulses)).await?;
        }
    }
}

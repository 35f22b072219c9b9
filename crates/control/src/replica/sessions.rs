//! Sessions' leases, as one voter sees them.
//!
//! A session holds its lease by being listed as some member's guest. It expires once a peer that has its work
//! reports it silent, and no member has listed it for a while. So a session with no work never expires.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::time::Duration;

use hopstep_protocol::timing::SESSION_UNLISTED_FOR;
use hopstep_protocol::{Demand, Guest, GuestKind, Lapse, PeerId, Silence};

const REMEMBERED_FOR: Duration = Duration::from_secs(60);

/// When each session was last listed, or else first reported silent.
#[derive(Default)]
pub struct Leases(HashMap<PeerId, Duration>);

impl Leases {
    /// The lapses that this voter is in favour of. Each needs a majority.
    pub fn judge<'a>(
        &mut self,
        guests: impl Iterator<Item = &'a Guest>,
        silences: impl Iterator<Item = &'a Silence>,
        now: Duration,
    ) -> Vec<Lapse> {
        let mut listed = HashSet::new();
        for guest in guests {
            listed.insert(guest.peer);
            self.0.extend((guest.kind == GuestKind::Session).then_some((guest.peer, now)));
        }
        self.0.retain(|_, at| now < *at + REMEMBERED_FOR);
        let lapses = silences.filter_map(|&Silence { session, peer, demand }| match demand {
            Demand::End => Some(Lapse::Expired(session)),
            Demand::Release if listed.contains(&session) => Some(Lapse::Released { session, peer }),
            _ if listed.contains(&session) => None,
            _ => (now >= *self.0.entry(session).or_insert(now) + SESSION_UNLISTED_FOR)
                .then_some(Lapse::Expired(session)),
        });
        lapses.collect::<BTreeSet<_>>().into_iter().collect()
    }
}

#[cfg(test)]
mod tests {
    use hopstep_protocol::{Identity, Role};

    use super::*;

    const SESSION: PeerId = PeerId::guest(1);
    const NODE: PeerId = PeerId::node(2);

    fn judge(leases: &mut Leases, is_listed: bool, demand: Option<Demand>, seconds: u64) -> Vec<Lapse> {
        let identity = Identity { user: "ada".into(), role: Role::Engineer };
        let guest =
            is_listed.then_some(Guest { peer: SESSION, gateway: NODE, identity, kind: GuestKind::Session });
        let silence = demand.map(|demand| Silence { session: SESSION, peer: NODE, demand });
        leases.judge(guest.iter(), silence.iter(), Duration::from_secs(seconds))
    }

    #[test]
    fn a_session_expires_only_if_it_is_both_missed_and_unlisted() {
        let leases = &mut Leases::default();
        assert_eq!(judge(leases, true, Some(Demand::Wait), 0), []);
        assert_eq!(judge(leases, false, Some(Demand::Wait), 1), []);
        assert_eq!(judge(leases, false, None, 20), []);
        assert_eq!(judge(leases, false, Some(Demand::Wait), 21), [Lapse::Expired(SESSION)]);
    }

    #[test]
    fn a_voter_that_has_never_seen_the_session_gives_it_time() {
        let leases = &mut Leases::default();
        assert_eq!(judge(leases, false, Some(Demand::Release), 50), []);
        assert_eq!(judge(leases, false, Some(Demand::Release), 52), [Lapse::Expired(SESSION)]);
    }

    #[test]
    fn a_live_session_first_loses_only_the_peer_that_it_cannot_reach() {
        let leases = &mut Leases::default();
        assert_eq!(
            judge(leases, true, Some(Demand::Release), 0),
            [Lapse::Released { session: SESSION, peer: NODE }]
        );
        assert_eq!(judge(leases, true, Some(Demand::End), 1), [Lapse::Expired(SESSION)]);
    }
}

//! The leader drops the names that have been gone for longest, or every join and client would pay for them for ever.

use std::time::Duration;

use tokio::time::sleep;

use super::Replica;
use crate::command::Command;
use crate::roster::Roster;

/// At least this many lost names are kept, and as many as are up. So a lost zone is listed whole.
const KEPT: usize = 100;
/// They go this many at a time, or more.
const AT_ONCE: usize = 25;
const CHECK_EVERY: Duration = Duration::from_secs(1);

/// The log index up to which to forget. A cluster that has shrunk from `peak` keeps its names until new ones come.
fn overdue(roster: &Roster, peak: usize) -> Option<u64> {
    let live = roster.live_count();
    let kept = KEPT.max(live).max(peak - live);
    let surplus = (roster.records.len() - live).checked_sub(kept).filter(|it| *it >= AT_ONCE)?;
    let mut ends: Vec<_> =
        roster.records.values().filter(|it| !it.member.up).map(|it| it.changed_at).collect();
    // Lives that ended in one entry go together, or stay together.
    Some(*ends.select_nth_unstable(surplus).1 - 1).filter(|up_to| *up_to > roster.forgotten_to)
}

impl Replica {
    pub(super) async fn forget_old_names(&self) {
        let (mut rosters, mut peak) = (self.store.machine.watch_roster(), 0);
        // The real group would go on listing a life that its interim group had ended and forgotten.
        while !self.is_interim() {
            let roster = rosters.borrow_and_update().clone();
            peak = roster.live_count().max(peak);
            if let Some(up_to) = overdue(&roster, peak) {
                // If it fails, the next change of the roster is soon enough.
                let _ = self.commit(Command::Forget(up_to)).await;
            }
            sleep(CHECK_EVERY).await;
            let _ = rosters.changed().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use hopstep_protocol::{Member, PeerId};

    use super::*;

    fn join(roster: &mut Roster, name: u64) -> PeerId {
        let index = roster.version + 1;
        roster.join(
            Member { name: format!("n{name}"), peer: PeerId(index), slots: 1, ..Member::default() },
            index,
        );
        PeerId(index)
    }

    fn end(roster: &mut Roster, peers: &[PeerId]) {
        roster.change(peers, roster.version + 1, |it| it.member.up = false);
    }

    #[test]
    fn names_that_come_and_go_do_not_pile_up_in_the_roster_or_its_copies() {
        let (mut roster, mut copy, mut absent) = (Roster::default(), Roster::default(), Roster::default());
        let first = join(&mut roster, 0);
        absent.merge(roster.since(0));
        end(&mut roster, &[first]);
        for name in 1..1000 {
            let peer = join(&mut roster, name);
            end(&mut roster, &[peer]);
            if let Some(up_to) = overdue(&roster, 1) {
                roster.forget(up_to);
                roster.version += 1;
            }
            copy.merge(roster.since(copy.version));
            assert!(copy.records.keys().eq(roster.records.keys()));
            assert!((KEPT.min(name as usize)..KEPT + AT_ONCE).contains(&roster.records.len()));
        }
        let (changes, forgotten) = absent.merge(roster.since(absent.version));
        assert_eq!((changes[0].peer, changes[0].up, &*forgotten[0]), (first, false, "n0"));
        assert!(absent.records.keys().eq(roster.records.keys()));
        join(&mut roster, 0);
        assert_eq!(roster.living("n0").map(|it| (it.member.incarnation, it.member.number)), Some((1, 1001)));
    }

    #[test]
    fn a_cluster_that_loses_most_of_its_nodes_lists_them_all() {
        let mut roster = Roster::default();
        let peers: Vec<_> = (0..1000).map(|name| join(&mut roster, name)).collect();
        peers[100..].iter().for_each(|peer| end(&mut roster, &[*peer]));
        assert_eq!(overdue(&roster, 1000), None);
    }
}

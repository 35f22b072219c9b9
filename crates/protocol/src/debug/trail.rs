//! Finding rings of waits. Saved jobs can wait for each other, and a hold must not keep itself up round such a ring.

use std::cmp::{Ordering, Reverse};

use serde::{Deserialize, Serialize};

use super::{AttemptAt, Pace};

/// The attempts that a word has passed on its way from its cause, in constant space, as in Brent's cycle detection.
///
/// It names the 1st, then the 2nd, the 4th, the 8th and so on. So a word that goes round a ring comes back to
/// the attempt that it names within three laps, and one that does not go round never does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Trail {
    hops: u32,
    named: Option<AttemptAt>,
}

impl Trail {
    pub fn through(self, attempt: AttemptAt) -> Self {
        let hops = self.hops.saturating_add(1);
        Self { hops, named: if hops.is_power_of_two() { Some(attempt) } else { self.named } }
    }

    /// An attempt on the way, from which the rest of the way can be found. `None` if the cause is here.
    pub fn named(self) -> Option<AttemptAt> {
        self.named
    }

    pub fn has_come_back_to(self, attempt: AttemptAt) -> bool {
        self.named == Some(attempt)
    }
}

/// A pace, and the way that it has come. The slower is the greater, and of two as slow, the one nearer its cause.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Paced {
    pub pace: Pace,
    pub trail: Trail,
}

impl Paced {
    /// The normal pace has no cause.
    pub fn new(pace: Pace, trail: Trail) -> Self {
        Self { pace, trail: if pace == Pace::Normal { Trail::default() } else { trail } }
    }
}

/// For a pace whose cause is here.
impl From<Pace> for Paced {
    fn from(pace: Pace) -> Self {
        Self { pace, trail: Trail::default() }
    }
}

impl Ord for Paced {
    fn cmp(&self, other: &Self) -> Ordering {
        (self.pace, Reverse(self.trail)).cmp(&(other.pace, Reverse(other.trail)))
    }
}

impl PartialOrd for Paced {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{PeerId, Ticket};

    #[test]
    fn a_ring_is_found_soon_and_only_once_it_has_closed() {
        for (lead_in, ring) in (0..40).flat_map(|lead_in| (1..40).map(move |ring| (lead_in, ring))) {
            let way = (0..lead_in).chain((lead_in..lead_in + ring).cycle());
            let mut trail = Trail::default();
            let found = way.map(|it| AttemptAt { peer: PeerId(it), ticket: Ticket::CLIENT }).position(|at| {
                let has_come_back = trail.has_come_back_to(at);
                trail = trail.through(at);
                has_come_back
            });
            assert!((lead_in + ring..=3 * (lead_in + ring)).contains(&(found.unwrap() as u64)));
        }
    }
}

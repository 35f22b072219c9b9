//! When a node beats each voter: in turn, evenly spaced.
//!
//! A lease and an eviction each rest on a majority. In turn, three of five voters have always heard within three
//! fifths of a round. So a round can be that much longer than if all five were told at once.

use std::time::Duration;

use hopstep_protocol::timing::LONGEST_BEAT_ROUND;
use tokio::time::Instant;

/// Up to 800 nodes, a voter gets at most this many beats a second. Each can cost it 0.3 ms between machines.
const BEATS_PER_S: u32 = 480;
const SHORTEST_ROUND: Duration = Duration::from_millis(500);
/// A turn that is less than this much of a round away is the one just taken, moved by a change of pace.
const JUST_TAKEN: f64 = 0.05;
/// The longest round is kept for this long after the voters were swamped, as it may be why they no longer are.
const EASES_FOR: Duration = Duration::from_secs(15);

pub fn beat_every(nodes: usize) -> Duration {
    (Duration::from_secs(nodes as u64) / BEATS_PER_S).clamp(SHORTEST_ROUND, LONGEST_BEAT_ROUND)
}

/// Places in a round go from 0 to 1, so the turns stay evenly spaced when its length changes.
pub struct BeatSchedule {
    place: f64,
    as_of: Instant,
    eases_until: Instant,
}

impl BeatSchedule {
    pub fn new(now: Instant) -> Self {
        Self { place: rand::random(), as_of: now, eases_until: now }
    }

    pub fn ease(&mut self, now: Instant) {
        self.eases_until = now + EASES_FOR;
    }

    pub fn next_turn(&mut self, place: f64, round: Duration, now: Instant) -> Instant {
        let round = if now < self.eases_until { LONGEST_BEAT_ROUND } else { round };
        self.place = (self.place + (now - self.as_of).div_duration_f64(round)).fract();
        self.as_of = now;
        now + round.mul_f64((place - self.place - JUST_TAKEN).rem_euclid(1.0) + JUST_TAKEN)
    }
}

#[cfg(test)]
mod tests {
    use hopstep_protocol::timing::LEASE;

    use super::*;

    /// A minute of beats to these of five voters, each answered in 20 ms. Gives the beats a second that each gets,
    /// and the longest time for which fewer than three had been sent one.
    fn play(voters: &[u32], nodes: impl Fn(Duration) -> usize) -> (f64, Duration) {
        let start = Instant::now();
        let (mut schedule, mut beats, mut longest) = (BeatSchedule::new(start), 0.0, Duration::ZERO);
        let (mut sent, mut due) = (vec![start; voters.len()], vec![start; voters.len()]);
        loop {
            let (index, &now) = due.iter().enumerate().min_by_key(|(_, at)| **at).unwrap();
            if now - start > Duration::from_secs(65) {
                return (beats / 60.0 / voters.len() as f64, longest);
            }
            if now - start > Duration::from_secs(5) {
                let mut ages: Vec<_> = sent.iter().map(|at| now - *at).collect();
                ages.sort();
                (beats, longest) = (beats + 1.0, longest.max(ages[2]));
            }
            sent[index] = now;
            let (place, round) = (f64::from(voters[index]) / 5.0, beat_every(nodes(now - start)));
            due[index] = schedule.next_turn(place, round, now + Duration::from_millis(20));
        }
    }

    const ALL: [u32; 5] = [0, 1, 2, 3, 4];

    #[test]
    fn a_majority_hears_every_second_while_each_voter_hears_less_often() {
        for (nodes, within_ms) in [(5, 301), (400, 501), (800, 1001)] {
            let (rate, longest) = play(&ALL, |_| nodes);
            assert!(rate * (nodes as f64) < 490.0, "{rate} at {nodes}");
            assert!(longest < Duration::from_millis(within_ms), "{longest:?} at {nodes}");
        }
    }

    #[test]
    fn a_change_of_size_neither_bunches_the_turns_nor_adds_any() {
        let (rate, longest) = play(&ALL, |time| 800 - 40 * (time.as_secs() as usize / 7 % 2));
        assert!(rate < 0.64 && longest < Duration::from_millis(1100), "{rate}, {longest:?}");
    }

    #[test]
    fn swamped_voters_get_the_longest_round_for_a_while() {
        let start = Instant::now();
        let (mut schedule, mut now, mut turns) = (BeatSchedule::new(start), start, [0; 2]);
        schedule.ease(start);
        while now < start + 2 * EASES_FOR {
            turns[usize::from(now >= start + EASES_FOR)] += 1;
            now = schedule.next_turn(0.0, SHORTEST_ROUND, now);
        }
        assert!(turns[0] <= 10 && turns[1] >= 26, "{turns:?}");
    }

    #[test]
    fn three_voters_keep_up_a_lease() {
        assert!(play(&ALL[..3], |_| 10_000).1 + Duration::from_millis(800) < LEASE);
    }
}

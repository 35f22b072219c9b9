//! How long each peer takes to answer, so that short tasks keep away from a machine that is far or starved.
//!
//! Reports of load carry their sender's clock, and echo the receiver's. That gives a round trip through both
//! nodes' loops, with no task's time in it and no packet of its own.

use std::time::Duration;

use hopstep_protocol::peer::Stamp;

/// A lag counts half as much after each of these without news, or a node that was avoided would stay so.
const HALF_LIFE: Duration = Duration::from_secs(2);
/// Up to twice the usual lag, and this much more, is noise.
const NOISE_US: u32 = 4000;
/// A stall says little about the next answer.
const LONGEST_US: u32 = 200_000;

/// One peer's round trip.
#[derive(Default)]
pub struct RoundTrip {
    /// Its clock less ours, when its last stamp came.
    offset_us: Option<u32>,
    round_trip_us: Option<u32>,
    measured_at: Duration,
}

/// Moving averages over all peers.
#[derive(Default)]
pub struct UsualRoundTrip {
    round_trip_us: Option<u32>,
    /// Tasks a second for each slot, which turns a lag into a length of queue.
    rate: f32,
}

/// It wraps, as only differences are used.
fn clock_us(now: Duration) -> u32 {
    now.as_micros() as u32
}

fn average(old: Option<u32>, sample: u32, samples: u32) -> Option<u32> {
    Some(old.map_or(sample, |old| (old * (samples - 1) + sample) / samples))
}

impl RoundTrip {
    pub fn stamp(&self, now: Duration, rate: u32) -> Stamp {
        let clock_us = clock_us(now);
        Stamp { clock_us, echo_us: self.offset_us.map(|offset| clock_us.wrapping_add(offset)), rate }
    }

    pub fn note(&mut self, stamp: Stamp, now: Duration, usual_round_trip: &mut UsualRoundTrip) {
        self.offset_us = Some(stamp.clock_us.wrapping_sub(clock_us(now)));
        if stamp.rate > 0 {
            usual_round_trip.rate += (stamp.rate as f32 - usual_round_trip.rate) / 16.0;
        }
        let Some(echo_us) = stamp.echo_us else { return };
        // Clocks drift, so an echo of an old stamp can seem to come before it left.
        let sample = (clock_us(now).wrapping_sub(echo_us) as i32).clamp(0, LONGEST_US as i32) as u32;
        let has_improved = self.round_trip_us.is_some_and(|old| sample < old);
        self.round_trip_us = average(self.round_trip_us, sample, if has_improved { 2 } else { 4 });
        self.measured_at = now;
        let ordinary =
            usual_round_trip.round_trip_us.map_or(sample, |usual| sample.min(2 * usual + NOISE_US));
        usual_round_trip.round_trip_us = average(usual_round_trip.round_trip_us, ordinary, 32);
    }

    /// How many tasks a slot runs in the time that this peer takes beyond the usual.
    pub fn in_tasks(&self, now: Duration, usual_round_trip: &UsualRoundTrip) -> f32 {
        let (Some(own), Some(usual)) = (self.round_trip_us, usual_round_trip.round_trip_us) else {
            return 0.0;
        };
        if own <= 2 * usual + NOISE_US {
            return 0.0;
        }
        let halvings = ((now - self.measured_at).as_millis() / HALF_LIFE.as_millis()).min(31);
        ((own - usual) >> halvings) as f32 * usual_round_trip.rate / 1e6
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// The peer's clock is hours ahead, and it answers after a task of 30 ms.
    fn exchange(
        ours: &mut RoundTrip,
        usual_round_trip: &mut UsualRoundTrip,
        one_way: Duration,
        rate: u32,
    ) -> Duration {
        let (mut theirs, ahead) = (RoundTrip::default(), Duration::from_secs(10_000));
        theirs.note(ours.stamp(Duration::ZERO, 0), ahead + one_way, &mut UsualRoundTrip::default());
        let back = 2 * one_way + 30 * MS;
        ours.note(theirs.stamp(ahead + one_way + 30 * MS, rate), back, usual_round_trip);
        back
    }

    fn lag_in_tasks(one_way: Duration, rate: u32, later: Duration) -> f32 {
        let (mut round_trip, mut usual_round_trip) = (RoundTrip::default(), UsualRoundTrip::default());
        (0..200).for_each(|_| _ = exchange(&mut RoundTrip::default(), &mut usual_round_trip, MS, rate));
        let now = exchange(&mut round_trip, &mut usual_round_trip, one_way, rate);
        round_trip.in_tasks(now + later, &usual_round_trip)
    }

    #[test]
    fn a_far_peer_counts_as_a_queue_only_for_short_tasks_and_only_for_a_while() {
        assert_eq!(lag_in_tasks(25 * MS, 1000, Duration::ZERO).round(), 48.0);
        assert_eq!(lag_in_tasks(3 * MS, 1000, Duration::ZERO), 0.0, "noise");
        assert!(lag_in_tasks(25 * MS, 10, Duration::ZERO) < 0.5, "long tasks");
        assert!(lag_in_tasks(25 * MS, 1000, 6 * HALF_LIFE) < 1.0, "old news");
    }
}

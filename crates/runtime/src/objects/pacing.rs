//! How many pieces of large values may wait for one peer.
//!
//! Every client's tasks use the same channel, and wait behind them. So that is only as many as the link takes in a
//! moment more than its round trip. See journal/2641-a-value-comes-once.md.

use std::time::Duration;

use hopstep_protocol::PeerId;
use hopstep_protocol::wire::SHARED_BYTES;
use rustc_hash::FxHashMap;

use crate::{Host, Runtime};

/// A smaller one would be copied.
pub const PIECE_BYTES: usize = SHARED_BYTES;
/// A channel acknowledges less than a piece only at its next tick.
const LEAST_BYTES: usize = PIECE_BYTES + PIECE_BYTES / 4;
const MOST_BYTES: usize = 4 << 20;
/// How much longer than the quickest a piece may take.
const QUEUE_FOR: Duration = Duration::from_millis(10);
/// A link that has carried no piece for this long is measured anew.
const KEPT_FOR: Duration = Duration::from_secs(2);
/// A channel changes its path only while little is on its way. So a client lets its own run dry after this long, and ever
/// more rarely from then, or a copy that began before the node's shortcut was open would all pass the gateway.
const FIRST_LULL: Duration = Duration::from_millis(500);
const LULL_BYTES: usize = 8 << 10;
/// Other messages may keep it from running dry.
const LONGEST_LULL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Paces(FxHashMap<PeerId, Pace>);

struct Pace {
    window: usize,
    quickest: Duration,
    /// When the piece that is being timed was sent, and how much has followed it.
    timed: Option<(Duration, usize)>,
    used_at: Duration,
    /// When the next lull begins, and how long after the last.
    lull: Option<(Duration, Duration)>,
}

impl Pace {
    fn new(now: Duration, has_lulls: bool) -> Self {
        let lull = has_lulls.then_some((now + FIRST_LULL, FIRST_LULL));
        Self { window: LEAST_BYTES, quickest: KEPT_FOR, timed: None, used_at: now, lull }
    }

    fn takes_piece(&mut self, backlog: usize, now: Duration) -> bool {
        self.note_backlog(backlog, now);
        if let Some((from, gap)) = self.lull.filter(|(from, _)| now >= *from) {
            if backlog >= LULL_BYTES && now < from + LONGEST_LULL {
                return false;
            }
            self.lull = Some((now + 4 * gap, 4 * gap));
        }
        let has_room = backlog < self.window;
        if has_room {
            self.timed =
                Some(self.timed.map_or((now, 0), |(sent_at, behind)| (sent_at, behind + PIECE_BYTES)));
            self.used_at = now;
        }
        has_room
    }

    fn note_backlog(&mut self, backlog: usize, now: Duration) {
        // What else the channel carries is taken to be small.
        let is_through = |(_, behind): &mut (Duration, usize)| backlog <= *behind + PIECE_BYTES / 2;
        let Some((sent_at, _)) = self.timed.take_if(is_through) else { return };
        self.quickest = self.quickest.min(now - sent_at);
        let window =
            if now - sent_at <= self.quickest + QUEUE_FOR { 2 * self.window } else { self.window / 2 };
        self.window = window.clamp(LEAST_BYTES, MOST_BYTES);
    }
}

/// Whether one more piece may be sent now. If so, it is taken to have been.
pub fn takes_piece(rt: &mut Runtime<impl Host>, to: PeerId) -> bool {
    let (now, backlog, paces) = (rt.now, rt.host.backlog(to), &mut rt.objects.paces.0);
    if paces.get(&to).is_none_or(|pace| now >= pace.used_at + KEPT_FOR) {
        paces.retain(|_, pace| now < pace.used_at + KEPT_FOR);
    }
    paces.entry(to).or_insert_with(|| Pace::new(now, rt.me.is_guest())).takes_piece(backlog, now)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of a link that is used over five seconds, and the most that waits for it.
    fn use_of(bytes_per_ms: usize, round_trip_ms: usize) -> (f64, usize) {
        let (mut pace, mut sent, mut most, mut carried) = (Pace::new(Duration::ZERO, false), 0, 0, vec![0]);
        for ms in 0..5000 {
            let acknowledged = carried[carried.len().saturating_sub(round_trip_ms)];
            while pace.takes_piece(sent - acknowledged, Duration::from_millis(ms as u64)) {
                sent += PIECE_BYTES;
            }
            most = most.max(sent - acknowledged);
            carried.push(sent.min(carried[ms] + bytes_per_ms));
        }
        (carried[5000] as f64 / (5000 * bytes_per_ms) as f64, most)
    }

    #[test]
    fn a_client_lets_its_channel_run_dry_now_and_then() {
        let mut pace = Pace::new(Duration::ZERO, true);
        let is_lull = |tenth: &u32| {
            !pace.takes_piece(PIECE_BYTES * usize::from(*tenth % 10 != 9), *tenth * FIRST_LULL / 5)
        };
        assert_eq!(Vec::from_iter((0..100).filter(is_lull)), [5, 6, 7, 8]);
    }

    #[test]
    fn a_link_is_kept_full_and_little_waits_for_a_slow_one() {
        for (bytes_per_ms, round_trip_ms, most_pieces) in
            [(7_000, 1, 4), (50_000, 2, 7), (1_000_000, 1, 17), (30_000, 50, 17)]
        {
            let (share, most) = use_of(bytes_per_ms, round_trip_ms);
            assert!(share > 0.9 && most <= most_pieces * PIECE_BYTES, "{bytes_per_ms}: {share}, {most}");
        }
    }
}

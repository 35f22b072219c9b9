//! What one voter has heard from each node, and whom it therefore suspects.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use hopstep_protocol::timing::{LONGEST_VOTER_TICK, RECENTLY_HEARD, SUSPECT_AFTER};
use hopstep_protocol::{Guest, Member, PeerId, Silence};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::sessions::Leases;
use crate::roster::{Record, Roster};
use crate::wire::Report;

const TICK: Duration = Duration::from_millis(100);
/// A voter that no leader has asked for this long was itself cut off, and starts counting afresh.
const ISOLATED_AFTER: Duration = Duration::from_millis(2500);
/// Extra time for a new node's first beat, as hundreds may be shaking hands at once.
const FIRST_BEAT_GRACE: Duration = Duration::from_secs(5);
const KNOCK_EVERY: Duration = Duration::from_secs(1);
/// A node that beats is suspected once its port has been shut this many times in a row.
const MOST_FAILED_KNOCKS: u32 = 5;

/// Times are on the failure detector's own clock.
#[derive(Default)]
struct File {
    /// Silence counts from here.
    excused_until: Duration,
    heard_at: Option<Duration>,
    connections: u32,
    knock_at: Duration,
    failed_knocks: u32,
    /// It has no connection here, and nothing listens at its address.
    is_gone: bool,
    is_condemned: bool,
    guests: Vec<Guest>,
    silences: Vec<Silence>,
}

#[derive(Default)]
struct Notes {
    /// The time for which this voter has been listening.
    now: Duration,
    asked_at: Option<Duration>,
    files: HashMap<PeerId, File>,
    leases: Leases,
}

#[derive(Default)]
pub struct Detector(Mutex<Notes>);

/// An open heartbeat connection.
pub struct Listening<'w>(&'w Detector, PeerId);

impl Detector {
    pub async fn keep_time(&self) {
        loop {
            let before = Instant::now();
            sleep(TICK).await;
            self.tick(before.elapsed());
        }
    }

    fn tick(&self, elapsed: Duration) {
        self.0.lock().now += elapsed.min(LONGEST_VOTER_TICK);
    }

    pub fn listen(&self, peer: PeerId) -> Listening<'_> {
        self.with_file(peer, |file, now| {
            file.connections += 1;
            file.excused_until = file.excused_until.max(now);
        });
        Listening(self, peer)
    }

    pub fn has_just_heard(&self, peer: PeerId) -> bool {
        let notes = self.0.lock();
        notes
            .files
            .get(&peer)
            .and_then(|file| file.heard_at)
            .is_some_and(|at| notes.now < at + RECENTLY_HEARD)
    }

    /// A knock that fails while the node is silent says nothing of its port.
    pub fn note_knock(&self, peer: PeerId, has_opened: bool) {
        let is_shut = !has_opened && self.has_just_heard(peer);
        self.with_file(peer, |file, _| file.failed_knocks = if is_shut { file.failed_knocks + 1 } else { 0 });
    }

    pub fn note_gone(&self, peer: PeerId) {
        self.with_file(peer, |file, _| file.is_gone = file.connections == 0);
    }

    pub fn guests(&self, roster: &Roster) -> Vec<Guest> {
        let notes = self.0.lock();
        let files = roster.live().filter_map(|record| notes.files.get(&record.member.peer));
        files.flat_map(|file| file.guests.clone()).collect()
    }

    /// Condemns those of `accused` that it still suspects. Also returns the nodes whose ports to try, such as the `shut`.
    ///
    /// A node that joined by log index `newcomers_after` is only being replayed, and gets no extra time.
    pub fn report<'r>(
        &self,
        roster: &'r Roster,
        newcomers_after: u64,
        accused: &[PeerId],
        shut: &[PeerId],
    ) -> (Report, Vec<&'r Member>) {
        let Notes { now, asked_at, files, leases } = &mut *self.0.lock();
        let (now, last_asked) = (*now, asked_at.replace(*now));
        let was_isolated = last_asked.is_none_or(|at| now > at + ISOLATED_AFTER);
        let (mut report, mut to_knock) = (Report::default(), Vec::new());
        // Lives that come from an interim group have to find this one first.
        let has_moved = roster.took_over.is_some_and(|it| it.from.is_some() && it.at > newcomers_after);
        for Record { member, joined_at, .. } in roster.live() {
            let is_new = (has_moved || !was_isolated) && *joined_at > newcomers_after;
            let first_due = if is_new { now + FIRST_BEAT_GRACE } else { now };
            let file = files
                .entry(member.peer)
                .or_insert_with(|| File { excused_until: first_due, ..File::default() });
            if was_isolated {
                file.excused_until = file.excused_until.max(now);
            }
            let is_shut = shut.contains(&member.peer);
            if !is_shut || was_isolated {
                file.failed_knocks = 0;
            }
            let is_unreachable = file.is_gone || file.failed_knocks >= MOST_FAILED_KNOCKS;
            if file.is_condemned || is_unreachable || now >= file.excused_until + SUSPECT_AFTER {
                file.is_condemned |= accused.contains(&member.peer);
                report.suspects.push(member.peer);
                report.condemned.extend(file.is_condemned.then_some(member.peer));
            } else if now >= file.knock_at && (is_shut || file.connections == 0 && now >= file.excused_until)
            {
                file.knock_at = now + KNOCK_EVERY;
                to_knock.push(member);
            }
        }
        if was_isolated {
            *leases = Leases::default();
        }
        let members = || roster.live().filter_map(|record| files.get(&record.member.peer));
        report.lapses =
            leases.judge(members().flat_map(|it| &it.guests), members().flat_map(|it| &it.silences), now);
        if files.len() > 2 * roster.records.len() {
            let live: HashSet<_> = roster.live().map(|record| record.member.peer).collect();
            files.retain(|peer, file| file.connections > 0 || live.contains(peer));
        }
        (report, to_knock)
    }

    fn with_file<T>(&self, peer: PeerId, change: impl FnOnce(&mut File, Duration) -> T) -> T {
        let Notes { now, files, .. } = &mut *self.0.lock();
        change(files.entry(peer).or_default(), *now)
    }
}

impl Listening<'_> {
    /// Records a beat. False if it comes too late.
    pub fn hear(&self, guests: Option<Vec<Guest>>, silences: Vec<Silence>) -> bool {
        self.0.with_file(self.1, |file, now| {
            (file.heard_at, file.excused_until, file.is_gone) = (Some(now), now, false);
            file.silences = silences;
            if let Some(guests) = guests {
                file.guests = guests;
            }
            !file.is_condemned
        })
    }
}

impl Drop for Listening<'_> {
    fn drop(&mut self) {
        self.0.with_file(self.1, |file, _| file.connections -= 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE: PeerId = PeerId(7);

    fn roster() -> Roster {
        let (name, address, data_dir) = Default::default();
        let mut roster = Roster::default();
        roster.join(
            Member {
                name,
                peer: NODE,
                incarnation: 0,
                address,
                slots: 1,
                pid: 1,
                data_dir,
                up: true,
                ..Member::default()
            },
            1,
        );
        roster
    }

    /// Lets time pass with a leader asking all the while, and returns the last report.
    fn after(detector: &Detector, time: Duration, accused: &[PeerId]) -> Report {
        for _ in 0..time.div_duration_f32(TICK).round() as u32 {
            detector.report(&roster(), 0, &[], &[]);
            detector.tick(TICK);
        }
        detector.report(&roster(), 0, accused, &[]).0
    }

    #[test]
    fn a_node_that_speaks_before_it_is_condemned_is_cleared() {
        let detector = Detector::default();
        let link = detector.listen(NODE);
        assert_eq!(after(&detector, SUSPECT_AFTER - TICK, &[NODE]).suspects, []);
        assert_eq!(after(&detector, TICK, &[]).suspects, [NODE]);
        assert!(link.hear(None, Vec::new()));
        assert_eq!(after(&detector, TICK, &[NODE]).condemned, []);
    }

    #[test]
    fn a_condemned_node_is_never_vouched_for_again() {
        let detector = Detector::default();
        let link = detector.listen(NODE);
        assert_eq!(after(&detector, SUSPECT_AFTER, &[NODE]).condemned, [NODE]);
        assert!(!link.hear(None, Vec::new()));
        assert_eq!(after(&detector, TICK, &[]).condemned, [NODE]);
    }

    #[test]
    fn a_voter_that_was_frozen_or_cut_off_blames_nobody() {
        let detector = Detector::default();
        let _link = detector.listen(NODE);
        after(&detector, TICK, &[]);
        detector.tick(Duration::from_secs(60));
        assert_eq!(after(&detector, TICK, &[NODE]).suspects, []);
        (0..600).for_each(|_| detector.tick(TICK));
        assert_eq!(after(&detector, TICK, &[NODE]).suspects, []);
    }

    #[test]
    fn a_closed_port_counts_only_without_a_connection() {
        let detector = Detector::default();
        let link = detector.listen(NODE);
        detector.note_gone(NODE);
        assert_eq!(after(&detector, TICK, &[]).suspects, []);
        drop(link);
        assert_eq!(detector.report(&roster(), 0, &[], &[]).1.len(), 1);
        detector.note_gone(NODE);
        assert_eq!(after(&detector, TICK, &[]).suspects, [NODE]);
    }
}

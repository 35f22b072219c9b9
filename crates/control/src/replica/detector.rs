//! What one voter has heard from each node, and whom it therefore suspects.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use hopstep_protocol::timing::{LONGEST_VOTER_TICK, RECENTLY_HEARD, SUSPECT_AFTER, SUSPECT_CROWD_AFTER};
use hopstep_protocol::{Guest, Member, PeerId, Silence};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep};

use super::lateness::{Backlog, Lateness};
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
/// Silent nodes are a crowd if they are more than this many, and more than one in this many.
const CROWD: (usize, usize) = (20, 5);

/// Times are on the failure detector's own clock.
#[derive(Default)]
struct File {
    opened_at: Duration,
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
    lateness: Lateness,
    /// Of the thread that hears heartbeats, and of the *doors*: the threads that a new connection passes first.
    backlogs: [Backlog; 2],
    /// Since when a probe has waited at the doors.
    probed_at: Option<Duration>,
}

#[derive(Default)]
pub struct Detector(Mutex<Notes>);

/// An open heartbeat connection.
pub struct Listening<'w>(&'w Detector, PeerId);

impl Detector {
    pub async fn keep_time(&self) {
        loop {
            // Uneven, or it would fall into step with a throttle, and never be late.
            let (before, pause) = (Instant::now(), TICK.mul_f64(0.5 + rand::random::<f64>()));
            sleep(pause).await;
            self.0.lock().lateness.note(pause, before.elapsed());
            // A timer would run ahead of the heartbeats that wait.
            yield_now().await;
            self.tick(before.elapsed());
            self.0.lock().backlogs[0].note(before.elapsed() - pause);
        }
    }

    /// Keeps sending a probe through those threads' queues.
    pub async fn time_doors(&self, doors: [Handle; 2]) {
        loop {
            let began = Instant::now();
            self.note_probe(true);
            for door in &doors {
                // It fails only as the node stops.
                let _ = door.spawn(yield_now()).await;
            }
            self.note_probe(false);
            self.0.lock().backlogs[1].note(began.elapsed());
            sleep((2 * TICK).saturating_sub(began.elapsed())).await;
        }
    }

    fn note_probe(&self, is_waiting: bool) {
        let notes = &mut *self.0.lock();
        notes.probed_at = is_waiting.then_some(notes.now);
    }

    pub fn is_swamped(&self) -> bool {
        self.0.lock().backlogs.iter().any(Backlog::is_swamped)
    }

    /// A voter that is newer than the life has not known it for all of that.
    pub fn known_for(&self, peer: PeerId) -> Duration {
        self.with_file(peer, |file, now| now - file.opened_at)
    }

    pub fn lateness(&self) -> Duration {
        self.0.lock().lateness.reported()
    }

    /// A node with no connection may be waiting at the doors, so each pass through them is one tick of its silence.
    fn tick(&self, elapsed: Duration) {
        let (Notes { now, files, probed_at, .. }, step) =
            (&mut *self.0.lock(), elapsed.min(LONGEST_VOTER_TICK));
        if probed_at.is_some_and(|at| at < *now) {
            files.values_mut().filter(|it| it.connections == 0).for_each(|it| it.excused_until += step);
        }
        *now += step;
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
        let Notes { now, asked_at, files, leases, .. } = &mut *self.0.lock();
        let (now, last_asked) = (*now, asked_at.replace(*now));
        let was_isolated = last_asked.is_none_or(|at| now > at + ISOLATED_AFTER);
        let (mut report, mut to_knock) = (Report::default(), Vec::new());
        // Lives that come from an interim group have to find this one first.
        let has_moved = roster.took_over.is_some_and(|it| it.from.is_some() && it.at > newcomers_after);
        let (patience, accused) = (patience(roster, files, now), HashSet::<&PeerId>::from_iter(accused));
        for Record { member, joined_at, .. } in roster.live() {
            let is_new = (has_moved || !was_isolated) && *joined_at > newcomers_after;
            let first_due = if is_new { now + FIRST_BEAT_GRACE } else { now };
            let file = files.entry(member.peer).or_insert_with(|| File {
                opened_at: now,
                excused_until: first_due,
                ..File::default()
            });
            if was_isolated {
                file.excused_until = file.excused_until.max(now);
            }
            let is_shut = shut.contains(&member.peer);
            if !is_shut || was_isolated {
                file.failed_knocks = 0;
            }
            let is_unreachable = file.is_gone || file.failed_knocks >= MOST_FAILED_KNOCKS;
            if file.is_condemned || is_unreachable || now >= file.excused_until + patience {
                file.is_condemned |= accused.contains(&member.peer);
                report.suspects.push(member.peer);
                report.ended.extend(file.is_gone.then_some(member.peer));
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
        change(files.entry(peer).or_insert_with(|| File { opened_at: *now, ..File::default() }), *now)
    }
}

/// When many fall silent together and no one zone explains it, the voters may be starved, and evicting them all
/// would bring them all back at once.
fn patience(roster: &Roster, files: &HashMap<PeerId, File>, now: Duration) -> Duration {
    let is_overdue = |file: &File| !file.is_gone && now >= file.excused_until + RECENTLY_HEARD;
    let mut zones = HashMap::<&str, usize>::new();
    for Record { member, .. } in roster.live().filter(|it| files.get(&it.member.peer).is_some_and(is_overdue))
    {
        *zones.entry(&member.zone).or_default() += 1;
    }
    let explained = zones.iter().filter(|(zone, _)| !zone.is_empty()).map(|(_, count)| *count).max();
    let unexplained = zones.values().sum::<usize>() - explained.unwrap_or(0);
    let is_crowd = unexplained > CROWD.0 && unexplained * CROWD.1 > roster.live_count();
    if is_crowd { SUSPECT_CROWD_AFTER } else { SUSPECT_AFTER }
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
    fn slow_doors_excuse_only_a_node_that_has_to_pass_them() {
        // Each pass takes five seconds. Gives the ticks until the node is a suspect.
        let suspected_after = |is_connected: bool| {
            let (detector, mut ticks) = (Detector::default(), 0);
            let _link = Some(detector.listen(NODE)).filter(|_| is_connected);
            while detector.report(&roster(), 0, &[], &[]).0.suspects.is_empty() {
                if ticks % 50 == 0 {
                    detector.note_probe(true);
                }
                detector.tick(TICK);
                ticks += 1;
            }
            ticks
        };
        assert_eq!([suspected_after(true), suspected_after(false)], [30, 29 * 50 + 1]);
    }

    #[test]
    fn a_silent_crowd_gets_longer_unless_one_zone_explains_it() {
        // 150 nodes, of which the first few are silent. Gives the time until they are all suspects.
        let suspected_after = |silent: u64, zone: fn(u64) -> &'static str| {
            let (detector, mut roster) = (Detector::default(), Roster::default());
            for n in 0..150 {
                let member = Member {
                    name: n.to_string(),
                    peer: PeerId(n),
                    zone: zone(n).into(),
                    ..Member::default()
                };
                roster.join(member, n + 1);
            }
            let links: Vec<_> = (0..150).map(|n| detector.listen(PeerId(n))).collect();
            let mut waited = Duration::ZERO;
            while detector.report(&roster, 0, &[], &[]).0.suspects.len() as u64 != silent {
                detector.tick(TICK);
                waited += TICK;
                links[silent as usize..].iter().for_each(|link| assert!(link.hear(None, Vec::new())));
            }
            waited
        };
        let in_blocks = |n| ["a", "b", "c"][n as usize / 50];
        assert_eq!(suspected_after(30, |_| ""), SUSPECT_AFTER);
        assert_eq!(suspected_after(31, |_| ""), SUSPECT_CROWD_AFTER);
        assert_eq!(suspected_after(60, in_blocks), SUSPECT_AFTER);
        assert_eq!(suspected_after(100, in_blocks), SUSPECT_CROWD_AFTER);
        assert_eq!(suspected_after(60, |n| ["a", "b", "c"][n as usize % 3]), SUSPECT_CROWD_AFTER);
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

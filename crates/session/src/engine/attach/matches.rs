//! From a catch's match to its stop.
//!
//! A match waits until an attach has come down to it, as its pause could otherwise decide a race or give it a twin.
//! Only its stop spends the catch. Until then the nodes go on testing its job, so a retry can take its place.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hopstep_protocol::debug::{AttemptAt, Command, SweepTarget};
use hopstep_protocol::timing::{MATCH_ROUND, MATCH_WAITS};
use hopstep_protocol::{JobId, PeerId, TaskId};

use crate::engine::Engine;
use crate::engine::adoption::rivals::is_unconfirmed;
use crate::engine::attach::Begun;
use crate::engine::recent::Recent;
use crate::limits::MAX_PAUSED;
use crate::{Error, EventKind, Result, Stop};

/// A match that waits frees its slot for a sibling, which may match too. So a long line would take in the whole job.
const MOST_IN_LINE: usize = 16;

#[derive(Default)]
pub(crate) struct Matches {
    /// Oldest first.
    waiting: BTreeMap<u64, Match>,
    next_round: Duration,
    /// An attach visits every task of its job, so a job has one under way. These matches wait to begin the next.
    next_to_attach: BTreeMap<JobId, BTreeSet<u64>>,
    /// The jobs that were attached for a match that came to nothing. Their markers may be only partly undone.
    left: Recent<JobId, MAX_PAUSED>,
}

struct Match {
    catch: u32,
    at: AttemptAt,
    job: JobId,
    task: TaskId,
    stage: Stage,
    until: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// The catch is full, but it may be the retry of a match whose loss has yet to be reported.
    InLine,
    Attaching {
        is_ours: bool,
        is_reached: bool,
    },
    Taken,
}

const UNATTACHED: Stage = Stage::Attaching { is_ours: false, is_reached: false };

impl Matches {
    /// The job of each match that counts against the catch.
    pub fn reserved(&self, catch: u32) -> impl Iterator<Item = JobId> {
        self.waiting
            .values()
            .filter(move |it| it.catch == catch && it.stage != Stage::InLine)
            .map(|it| it.job)
    }

    pub fn has(&self, at: AttemptAt) -> bool {
        self.waiting.values().any(|it| it.at == at)
    }

    pub fn next_deadline(&self) -> Option<Duration> {
        self.waiting.values().any(|it| it.stage != Stage::Taken).then_some(self.next_round)
    }

    /// An attach's report: from the job's owner, or from where it has marked a task.
    pub fn note_hop(&mut self, from: PeerId, job: JobId, task: Option<TaskId>) {
        for it in self.waiting.values_mut().filter(|it| it.job == job) {
            if let Stage::Attaching { is_ours, is_reached } = &mut it.stage {
                *is_ours |= task.is_none();
                *is_reached |= (from, task) == (it.at.peer, Some(it.task));
            }
        }
    }

    fn matching(&self, test: impl Fn(&Match) -> bool) -> Vec<u64> {
        self.waiting.iter().filter(|(_, it)| test(it)).map(|(key, _)| *key).collect()
    }

    fn is_attaching(&self, key: u64) -> bool {
        self.waiting.get(&key).is_some_and(|it| matches!(it.stage, Stage::Attaching { .. }))
    }
}

impl Engine {
    pub(crate) fn on_matched(&mut self, at: AttemptAt, catch: u32, job: JobId, task: TaskId) {
        self.catches.note_seen(catch);
        let in_line =
            self.matches.matching(|it| it.stage == Stage::InLine && (it.catch, it.job) == (catch, job));
        let may_replace = self.matches.waiting.len() < MAX_PAUSED
            && in_line.len() < MOST_IN_LINE
            && self.matches.reserved(catch).any(|it| it == job);
        if !self.catch_has_room(catch) && !may_replace {
            return self.command(at.peer, Command::Take { ticket: at.ticket, take: false });
        }
        if self.matches.next_deadline().is_none() {
            self.matches.next_round = self.now + MATCH_ROUND;
        }
        let (key, until) = (self.next_serial(), self.now + MATCH_WAITS);
        self.matches.waiting.insert(key, Match { catch, at, job, task, stage: Stage::InLine, until });
        self.review_matches();
    }

    /// Brings the matches and the nodes up to date, after a catch has ended or its room has changed.
    pub(crate) fn review_matches(&mut self) {
        let unwanted = self.matches.matching(|it| it.stage != Stage::Taken && !self.catches.has(it.catch));
        unwanted.into_iter().for_each(|key| _ = self.drop_match(key));
        let mut full = BTreeSet::new();
        for key in self.matches.matching(|it| it.stage == Stage::InLine) {
            let Some(catch) = self.matches.waiting.get(&key).map(|it| it.catch) else { continue };
            if !full.contains(&catch) && self.catch_has_room(catch) {
                self.matches.waiting.entry(key).and_modify(|it| it.stage = UNATTACHED);
                self.attach_for(key);
            } else {
                full.insert(catch);
            }
        }
        self.push_catches_if_changed();
    }

    fn attach_for(&mut self, key: u64) {
        let Some(job) = self.matches.waiting.get(&key).map(|it| it.job) else { return };
        if let Some(next) = self.matches.next_to_attach.get_mut(&job) {
            next.insert(key);
            return;
        }
        self.matches.next_to_attach.insert(job, BTreeSet::new());
        self.attach_at_owner(job, true, move |engine, begun| {
            let next = engine.matches.next_to_attach.remove(&job).unwrap_or_default();
            engine.after_tree(key, job, begun);
            for key in next {
                engine.take_if_attached(key);
                if engine.matches.is_attaching(key) {
                    engine.attach_for(key);
                }
            }
        });
    }

    fn after_tree(&mut self, key: u64, job: JobId, begun: Result<Begun>) {
        self.take_if_attached(key);
        match begun {
            // What lies below a gap would be swept up without its ancestors.
            Ok(begun) if self.wants(job) && !(begun.has_gaps && self.matches.is_attaching(key)) => {
                self.finish_attach(begun, move |engine, attached| engine.after_attach(key, job, attached));
            }
            Ok(_) => self.try_again(key, job),
            Err(error) => self.after_attach(key, job, Err(error)),
        }
    }

    fn after_attach(&mut self, key: u64, job: JobId, attached: Result<()>) {
        match attached {
            Ok(()) => self.matches.note_hop(self.me, job, None),
            Err(Error::MachineLost(_) | Error::TaskFinished(_)) => {}
            Err(refusal) if self.matches.is_attaching(key) => return self.miss(key, &refusal.to_string()),
            Err(_) => {}
        }
        self.take_if_attached(key);
        self.try_again(key, job);
    }

    fn try_again(&mut self, key: u64, job: JobId) {
        self.leave_unless_wanted(job);
        if self.matches.is_attaching(key) {
            self.after(MATCH_ROUND, move |engine| {
                if engine.matches.is_attaching(key) {
                    engine.attach_for(key);
                }
            });
        }
    }

    fn take_if_attached(&mut self, key: u64) {
        let is_ready = |it: &&mut Match| it.stage == Stage::Attaching { is_ours: true, is_reached: true };
        if let Some(it) = self.matches.waiting.get_mut(&key).filter(is_ready) {
            it.stage = Stage::Taken;
            let (AttemptAt { peer, ticket }, job) = (it.at, it.job);
            if let Some(hold) = self.catches.hold_of(it.catch) {
                self.limit_job(job, hold);
            }
            self.command(peer, Command::Take { ticket, take: true });
        }
    }

    /// A match that has been reached does not wait for a silent machine in another branch of its job.
    pub(crate) fn tend_matches(&mut self) {
        if self.matches.next_deadline().is_none_or(|due| due > self.now) {
            return;
        }
        self.matches.next_round = self.now + MATCH_ROUND;
        for key in self.matches.matching(|_| true) {
            self.take_if_attached(key);
            let Some(it) = self.matches.waiting.get(&key).filter(|it| it.stage != Stage::Taken) else {
                continue;
            };
            if it.until > self.now {
                self.command(it.at.peer, Command::Keep(it.at.ticket));
            } else {
                let seconds = MATCH_WAITS.as_secs();
                self.miss(key, &format!("the tasks that launched it were out of reach for {seconds} s"));
            }
        }
    }

    /// Says whether the stop is a match's. It has then spent its catch, and so must be shown.
    pub(crate) fn note_caught(&mut self, stop: &Stop) -> bool {
        let keys = self.matches.matching(|it| it.at == stop.at());
        let Some(it) = keys.first().and_then(|key| self.matches.waiting.remove(key)) else { return false };
        self.note_attached(it.job);
        self.spend_catch(it.catch, stop);
        self.review_matches();
        true
    }

    /// These stops must not just fail to come. `None` is all on the node.
    pub(crate) fn miss_caught(&mut self, node: PeerId, which: Option<TaskId>, why: &str) {
        let missed =
            self.matches.matching(|it| it.at.peer == node && which.is_none_or(|task| task == it.task));
        // Newest first, so that none of them takes another's place.
        missed.into_iter().rev().for_each(|key| self.miss(key, why));
    }

    pub(crate) fn miss_matches_in(&mut self, job: JobId, why: &str) {
        self.matches.matching(|it| it.job == job).into_iter().rev().for_each(|key| self.miss(key, why));
    }

    fn miss(&mut self, key: u64, why: &str) {
        if let Some(Match { catch, at, task, .. }) =
            self.drop_match(key).filter(|it| it.stage != Stage::InLine)
        {
            let next = if self.catches.has(catch) {
                ". The catch stays set, for its retry or the next match"
            } else {
                ""
            };
            let detail = format!("task {task} matched catch {catch}, but will not stop: {why}{next}");
            self.event(EventKind::BreakpointsDropped, Some(task), Some(self.peers.name(at.peer)), detail);
            self.review_matches();
        }
    }

    fn drop_match(&mut self, key: u64) -> Option<Match> {
        let it = self.matches.waiting.remove(&key)?;
        self.command(it.at.peer, Command::Take { ticket: it.at.ticket, take: false });
        self.leave_unless_wanted(it.job);
        Some(it)
    }

    fn wants(&self, job: JobId) -> bool {
        self.attached.contains(&job) || self.matches.waiting.values().any(|it| it.job == job)
    }

    fn leave_unless_wanted(&mut self, job: JobId) {
        // A step may have landed in the job meanwhile, and then its retries must go on asking.
        if !self.wants(job) && self.stops_in_hand().all(|stop| stop.job != job) {
            let peers: BTreeSet<_> = self.peers.live_nodes().chain(job.client()).collect();
            peers.into_iter().for_each(|peer| self.command(peer, Command::Leave(job)));
            self.matches.left.insert(job);
            self.limits.forget_hold(job);
        }
    }

    /// For a job in which a task has stopped. Its marker may have outlasted its ancestors', whose retries must ask too.
    pub(crate) fn attach_again_if_left(&mut self, stop: &Stop) {
        let job = stop.job;
        if !self.matches.left.all().contains(&job) || self.wants(job) {
            return;
        }
        if is_unconfirmed(&self.retries.fates.chain(stop.chain())) {
            self.sweep(SweepTarget::new(job, true), None, Box::new(|_, _| {}));
        }
        match job.client() {
            // A client that is silent finds this right behind the order to leave.
            Some(client) => self.command(client, Command::Attach { job, passive: true }),
            None => self.attach_at_owner(job, true, |_, _| {}),
        }
    }
}

//! Failures of marked work. The session hears of each before the retry, as only it knows every pause below.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use hopstep_protocol::debug::{AttemptAt, Command, Deeds, Fate, Who};
use hopstep_protocol::timing::LATELY_PAUSED;
use hopstep_protocol::{JobId, PeerId, TaskId, Ticket};

use crate::engine::Engine;
use crate::engine::adoption::copies::Copies;
use crate::engine::adoption::fates::Fates;
use crate::engine::adoption::launches::Launches;
use crate::engine::adoption::orphans::Orphans;
use crate::engine::adoption::rivals::Rivals;
use crate::engine::adoption::strays::Strays;
use crate::engine::adoption::twins::Siblings;
use crate::engine::recent::Recent;
use crate::engine::steps::Step;
use crate::limits::{MAX_LATELY_PAUSED, MAX_LENDERS, MAX_PAUSED, STEPPING_TWIN_PATIENCE, TWIN_PATIENCE};
use crate::{EventKind, Stop};

/// An attempt that is over, as its owner reports it.
pub(crate) struct Failure {
    pub task: TaskId,
    pub attempt: u32,
    pub fate: Fate,
    pub on: Option<PeerId>,
    pub why: String,
    pub passive: bool,
}

#[derive(Default)]
pub(crate) struct Retries {
    pub fates: Fates,
    pub orphans: Orphans,
    pub launches: Launches,
    pub copies: Copies,
    pub siblings: Siblings,
    pub rivals: Rivals,
    pub dropped: Strays,
    /// The attempts at or below which an unfinished ref has been given to an actor or a saved job.
    pub lenders: Recent<AttemptAt, MAX_LENDERS>,
    /// What retries have told of, until there is no stop and no orphan.
    pub resets: BTreeMap<AttemptAt, Deeds>,
    pub doers: super::deeds::Doers,
    /// A stop of each of the latest attempts in attached jobs, whose owners' markers may be passive.
    pub taken: VecDeque<Arc<Stop>>,
    /// As the subscribers were last told.
    pub above_stops: BTreeSet<AttemptAt>,
    /// The cancelled tasks that have a stop at or below them.
    pub cancelled: BTreeSet<TaskId>,
    /// The attempts that were stopped when a peer lost a channel, and with it any hold that had come over that.
    lost_touch: BTreeSet<AttemptAt>,
    /// Stops that have resumed, and when, oldest first.
    lately: VecDeque<(Duration, Arc<Stop>)>,
    /// The waiting launches are to be looked at again.
    changed: bool,
}

impl Retries {
    pub fn note_attach(&mut self, job: JobId) {
        self.fates.note_attach(job.0);
    }

    pub fn note_top(&mut self, top: &Who) {
        // An attach's report can come after word of the attempt's failure.
        if top.at.ticket == Ticket::NONE || !self.orphans.has_had(top.at) {
            self.fates.note_top(top);
        }
    }

    pub fn note_change(&mut self) {
        self.changed = true;
    }

    pub fn has_changed(&self) -> bool {
        self.changed
    }

    pub fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.changed)
    }

    pub fn note_resumed(&mut self, stop: &Arc<Stop>, now: Duration) {
        self.changed = true;
        self.lately.push_back((now, stop.clone()));
        while self.lately.len() > MAX_LATELY_PAUSED || self.lately[0].0 + LATELY_PAUSED < now {
            self.lately.pop_front();
        }
    }
}

impl Engine {
    /// Those that are paused, or that a step began at.
    pub(crate) fn stops_in_hand(&self) -> impl Iterator<Item = &Arc<Stop>> {
        self.steps.values().filter_map(Step::origin).chain(self.stops.held())
    }

    /// Where each step began that is to stop its own task again and has not lasted this long, and when it will have.
    pub(crate) fn stops_in_steps(
        &self,
        patience: Duration,
    ) -> impl Iterator<Item = (&Arc<Stop>, Option<Duration>)> {
        let stepping = self.steps.values().filter(|step| !step.is_following());
        stepping
            .filter_map(move |step| Some((step.origin()?, Some(step.began + patience))))
            .filter(|(_, until)| Some(self.now) < *until)
    }

    /// The stops that are paused or may be again in a moment, and until when that holds if it runs out.
    pub(crate) fn stops_in_play(&self) -> impl Iterator<Item = (&Arc<Stop>, Option<Duration>)> {
        let stepping = self.stops_in_steps(STEPPING_TWIN_PATIENCE);
        let lately = self.retries.lately.iter().rev().map(|(at, stop)| (stop, Some(*at + TWIN_PATIENCE)));
        let lately = lately.take_while(|(_, until)| Some(self.now) < *until);
        let lately = lately.filter(|(stop, _)| !self.limits.has_expired(stop.raw.account));
        self.stops.held().map(|stop| (stop, None)).chain(stepping).chain(lately)
    }

    /// The stops whose tasks must not be run again. One that has resumed may have done so after its parent was lost.
    pub(crate) fn guarded_stops(&self) -> impl Iterator<Item = &Arc<Stop>> {
        let lately = self.retries.lately.iter().filter(|(resumed, _)| self.now <= *resumed + LATELY_PAUSED);
        let all = lately.map(|(_, stop)| stop).chain(self.stops_in_hand());
        all.filter(|stop| !self.peers.is_evicted(stop.at().peer))
    }

    pub(crate) fn shown_lately(&self) -> impl Iterator<Item = &Arc<Stop>> {
        let shown = self.stops.held.values().filter(|held| held.shown).map(|held| &held.stop);
        shown.chain(self.retries.lately.iter().map(|(_, stop)| stop))
    }

    pub(crate) fn note_held(&mut self, stop: &Arc<Stop>) {
        self.retries.note_change();
        if stop.raw.unattached || self.attached.contains(&stop.job) {
            self.retries.taken.retain(|other| other.at() != stop.at());
            self.retries.taken.truncate(MAX_PAUSED - 1);
            self.retries.taken.push_front(stop.clone());
        }
        self.enter_orphans(std::slice::from_ref(stop), None);
    }

    /// For the stops at or below a task that has failed, or whose place in its job has changed.
    pub(crate) fn enter_orphans_below(&mut self, task: TaskId, has_failed: bool) {
        self.retries.note_change();
        let fates = &self.retries.fates;
        if !fates.is_empty() {
            let is_below = |stop: &&Arc<Stop>| fates.ancestry(stop.chain()).any(|who| who.task == task);
            let stops: Vec<_> = self.guarded_stops().filter(is_below).cloned().collect();
            self.enter_orphans(&stops, has_failed.then_some(task));
        }
    }

    /// It counts for every stop, as after an attach a stop's chain may lack the node that sends its hold.
    pub(crate) fn note_lost_touch(&mut self) {
        self.retries.lost_touch = self.guarded_stops().map(|stop| stop.at()).collect();
        self.retries.note_change();
    }

    /// A hold passes over an ended parent only to the ancestors that its task was launched with, and not over a lost, failed or cancelled one.
    pub(crate) fn publish_ancestors(&mut self) {
        let mut cancelled = std::mem::take(&mut self.retries.cancelled);
        let is_below =
            |stop: &Stop, task| self.retries.fates.ancestry(stop.chain()).any(|who| who.task == task);
        cancelled.retain(|task| self.guarded_stops().any(|stop| is_below(stop, *task)));
        self.retries.cancelled = cancelled;
        let Retries { fates, orphans, cancelled, lost_touch, .. } = &self.retries;
        let is_gone = |who: &Who| {
            fates.of(who).is_some() || cancelled.contains(&who.task) || self.peers.is_evicted(who.at.peer)
        };
        let is_cut_off = |stop: &&Arc<Stop>| {
            stop.chain().any(|who| who.at != stop.at() && fates.is_adopted(who.at))
                || fates.ancestry(stop.chain()).any(is_gone)
                || lost_touch.contains(&stop.at())
                || orphans.all.get(&stop.at()).is_some_and(|orphan| !orphan.awaited_by.is_empty())
        };
        let above =
            self.stops.held().filter(is_cut_off).flat_map(|stop| fates.ancestry(stop.chain()).skip(1));
        let above: BTreeSet<_> = above.filter(|who| !is_gone(who)).map(|who| who.at).collect();
        if above != self.retries.above_stops && self.ending.is_none() {
            self.retries.above_stops = above;
            self.push_config(|_| {});
        }
    }

    pub(crate) fn forget_orphans(&mut self, peer: PeerId) {
        self.retries.note_change();
        self.retries.orphans.all.retain(|at, _| at.peer != peer);
        self.retries.orphans.adopted.retain(|at| at.peer != peer);
        self.forget_launches(|owner, _| owner == peer);
    }

    pub(crate) fn on_retrying(&mut self, owner: PeerId, failure: &Failure) {
        let Failure { task, mut attempt, fate, on, ref why, passive } = *failure;
        let is_takeover = (fate, on) == (Fate::Ownerless, None);
        if self.peers.is_evicted(owner) || is_takeover && !self.retries.fates.note_takeover(task, attempt) {
            return;
        }
        // A new owner has not heard of its predecessor's retries.
        if fate == Fate::Ownerless {
            let stops = self.guarded_stops().chain(self.retries.taken.iter());
            let chains = stops.flat_map(|stop| self.retries.fates.ancestry(stop.chain()));
            let seen = chains.filter(|who| who.task == task).map(|who| who.attempt);
            let next = self.retries.fates.last_failed(task).map(|last| last.saturating_add(1));
            attempt = seen.chain(next).fold(attempt, u32::max);
        }
        self.retries.fates.note_failure((task, attempt), fate, on);
        let last = self.retries.fates.last_failed(task).unwrap_or(attempt);
        let lost_on = on.filter(|_| fate == Fate::Lost);
        lost_on.into_iter().for_each(|node| self.on_evicted(node));
        let node = on.map(|peer| self.peers.name(peer));
        self.event(EventKind::Retrying, Some(task), node.clone(), why.clone());
        let is_it = |stop: &Arc<Stop>| {
            self.retries.fates.ancestry(stop.chain()).next().is_some_and(|who| who.task == task)
        };
        if !passive || self.retries.taken.iter().any(is_it) {
            let detail = "the next attempt stops at the same breakpoints".into();
            self.event(EventKind::BreakpointsKept, Some(task), node, detail);
        }
        self.enter_orphans_below(task, true);
        let left = self.word_runs_out(lost_on).saturating_sub(self.now);
        self.after(left, move |engine| engine.command(owner, Command::Retry(task, last)));
    }

    pub(crate) fn on_gave_up(&mut self, task: TaskId, why: &str) {
        let detail = format!("the task has failed for good: {why}");
        self.event(EventKind::BreakpointsDropped, Some(task), None, detail);
        let is_below = |stop: &Stop| self.retries.fates.ancestry(stop.chain()).any(|who| who.task == task);
        for stop in self.stops.matching(is_below) {
            self.report_orphan(
                &stop,
                EventKind::Orphaned,
                "has lost its caller, so nobody will read its result",
            );
        }
        self.retries.note_change();
        self.retries.orphans.all.values_mut().for_each(|orphan| _ = orphan.awaited_by.remove(&task));
    }
}

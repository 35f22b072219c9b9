//! Copies of a paused task that another attempt above it had launched before the stop.
//!
//! Invariant: a stop below a retry is shown only once every node with the session's work has heard of it, or is silent.
//! Those keep still whatever may repeat it, until the session says that it may run on. None is shown beside a copy
//! that cannot stand still.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hopstep_protocol::JobId;
use hopstep_protocol::debug::{
    AttemptAt, Descent, LaunchCommand, Question, Restless, Sole, Who, retries_above,
};
use hopstep_protocol::timing::ACK_WITHIN;

use crate::engine::Engine;
use crate::engine::adoption::rivals::is_unconfirmed;
use crate::engine::peer_waits::Expect;
use crate::engine::steps::Landing;
use crate::limits::{RESTLESS_COPY_PATIENCE, STEPPING_COPY_PATIENCE};
use crate::{Error, EventKind, Stop, StopKey};

#[derive(Default)]
pub(crate) struct Copies {
    /// As the subscribers were last told.
    pub sole: BTreeMap<Sole, u64>,
    /// The paused attempts that they have been told of.
    named: BTreeSet<AttemptAt>,
    /// Those for which they have yet to answer. The next round waits, so a thousand stops do not make a thousand.
    unanswered: BTreeSet<AttemptAt>,
    /// The attempts that stand still, and whether the user has heard of each.
    waiting: BTreeMap<AttemptAt, (Question, Descent, bool)>,
    unshown: Vec<(StopKey, Option<Landing>)>,
    restless: BTreeMap<AttemptAt, Restless>,
    /// Until when each unshown stop waits for the end of those.
    patience: BTreeMap<StopKey, Duration>,
    /// When a step has lasted too long to keep a copy still, or a stop has waited too long.
    pub next_review: Option<Duration>,
}

impl Copies {
    pub fn note_question(&mut self, at: AttemptAt, question: Question, descent: Descent) {
        self.waiting.insert(at, (question, descent, false));
    }

    pub fn note_restless(&mut self, at: AttemptAt, copy: Option<Restless>) {
        match copy {
            Some(copy) => self.restless.insert(at, copy),
            None => self.restless.remove(&at),
        };
    }

    fn restless_beside(&self, stop: &Stop) -> Option<&Restless> {
        let own = &stop.raw.who;
        let mut others = self.restless.iter().filter(|(at, _)| **at != stop.at()).map(|(_, it)| it);
        others.find(|it| {
            it.pauses.contains(&stop.at())
                || (it.job, it.depth, &it.function) == (stop.job, own.depth, &own.function)
        })
    }
}

impl Engine {
    fn sole(&self, stop: &Stop) -> Sole {
        let Who { depth, callers, retry_above, ref function, task, attempt, .. } = stop.raw.who;
        let retry = self.may_have_earlier_attempt(&stop.raw.who).then_some((task, attempt));
        Sole { job: stop.job, depth, callers, function: function.clone(), retry_above, retry }
    }

    /// A node keeps an attempt whose owner it has lost, if that was waiting for a pause.
    fn may_have_earlier_attempt(&self, who: &Who) -> bool {
        who.fingerprint.strays.iter().any(|it| it.attempt < who.attempt)
            || self.retries.fates.may_run_before(who)
    }

    /// The stops whose running copies stand still, and until when that holds if it runs out.
    ///
    /// Such a copy may have a lock that the task needs, so it does not wait for long while the task runs.
    pub(crate) fn stops_at_rest(&self) -> impl Iterator<Item = (&Arc<Stop>, Option<Duration>)> {
        self.stops.held().map(|stop| (stop, None)).chain(self.stops_in_steps(STEPPING_COPY_PATIENCE))
    }

    pub(crate) fn is_in_retry(&self, stop: &Stop) -> bool {
        let fates = &self.retries.fates;
        stop.raw.who.retry_above.is_some()
            || !fates.is_empty() && fates.ancestry(stop.chain()).any(|who| who.retry_above.is_some())
    }

    /// A node answers a guard before its tracers have acted on it, so a round follows the guard.
    fn may_have_copies(&self, stop: &Stop) -> bool {
        self.is_in_retry(stop)
            || self.may_have_earlier_attempt(&stop.raw.who)
            || self.guards.keeps_copies_still(stop)
    }

    /// A sweep has marked more of these jobs' work, for whose nodes and tracers no earlier round has waited.
    pub(crate) fn name_unshown_stops_again(&mut self, jobs: &[JobId]) {
        for held in self.stops.held.values().filter(|held| !held.shown && jobs.contains(&held.stop.job)) {
            self.retries.copies.named.remove(&held.stop.at());
        }
    }

    /// Or one of those would be shown beside a copy that the engineer had let go without knowing of it.
    pub(crate) fn tell_of_unshown_twins(&mut self, moved: &Stop) {
        let unshown = self.stops.held().filter(|stop| self.stops.is_unshown(stop.key));
        let is_twin = |stop: &&Arc<Stop>| {
            stop.job != moved.job
                && stop.raw.who.function == moved.raw.who.function
                && self.guards.keeps_copies_still(stop)
        };
        let twins: Vec<_> = unshown.filter(is_twin).map(|stop| stop.at()).collect();
        if !twins.is_empty() {
            self.tell_launch(moved.at().peer, LaunchCommand::Unshown(moved.at().ticket, twins));
        }
    }

    pub(crate) fn show_when_sole(&mut self, key: StopKey, landing: Option<Landing>) {
        let Copies { named, unanswered, .. } = &self.retries.copies;
        let is_early = |stop: &Stop| {
            self.may_have_copies(stop)
                && (!named.contains(&stop.at())
                    || unanswered.contains(&stop.at())
                    || self.is_sweep_due(stop.job))
        };
        let Some(stop) = self.stops.held.get(&key).map(|held| held.stop.clone()) else { return };
        if is_early(&stop) {
            return self.retries.copies.unshown.push((key, landing));
        }
        let (may_have_copies, copies) = (self.may_have_copies(&stop), &mut self.retries.copies);
        let Some(copy) = copies.restless_beside(&stop).filter(|_| may_have_copies).map(|it| it.task) else {
            return self.show_now(key, landing);
        };
        let until = *copies.patience.entry(key).or_insert(self.now + RESTLESS_COPY_PATIENCE);
        if self.now < until {
            copies.next_review = copies.next_review.into_iter().chain([until]).min();
            return copies.unshown.push((key, landing));
        }
        let why = format!(
            "another attempt's task {copy} repeats {stop} and cannot stand still, as it has a file lock, a \
             connection, other threads, a subprocess or a shared process, so both run on"
        );
        self.give_back(key, Error::Duplicated, why);
    }

    pub(crate) fn review_copies(&mut self) {
        if self.ending.is_some() {
            self.retries.copies = Copies::default();
            return;
        }
        let in_retries = self.stops_at_rest().filter(|(stop, _)| self.may_have_copies(stop));
        let (stops, ends): (Vec<_>, Vec<_>) = in_retries.map(|(stop, until)| (stop.clone(), until)).unzip();
        self.retries.copies.next_review = ends.into_iter().flatten().min();
        let paused: BTreeSet<_> = stops.iter().map(|stop| stop.at()).collect();
        let has_moved = paused != self.retries.copies.named;
        if has_moved {
            self.publish_sole(&stops, &paused);
        }
        if has_moved || self.retries.has_changed() {
            self.answer_copies(&stops);
        }
        self.retries.copies.restless.retain(|at, _| !self.peers.is_evicted(at.peer));
        self.retries.copies.patience.retain(|key, _| self.stops.is_unshown(*key));
        for (key, landing) in std::mem::take(&mut self.retries.copies.unshown) {
            self.show_when_sole(key, landing);
        }
    }

    fn publish_sole(&mut self, stops: &[Arc<Stop>], paused: &BTreeSet<AttemptAt>) {
        let round = self.config_version() + 1;
        let soles: Vec<_> = stops.iter().map(|stop| (stop.at(), self.sole(stop))).collect();
        let Copies { sole: told, named, unanswered, .. } = &mut self.retries.copies;
        let (before, needed) = (told.len(), soles.iter().map(|(_, sole)| sole).collect::<BTreeSet<_>>());
        told.retain(|it, _| needed.contains(it));
        named.retain(|at| paused.contains(at));
        if unanswered.is_empty() && named != paused {
            for (at, sole) in soles.iter().filter(|(at, _)| named.insert(*at)) {
                told.insert(sole.clone(), round);
                unanswered.insert(*at);
            }
            let nodes = self.send_config().into_iter().filter(|peer| !peer.is_guest());
            self.gather(nodes, Expect::Configured(round), ACK_WITHIN, |engine, _| {
                engine.retries.copies.unanswered.clear()
            });
            self.finish_peer_waits();
        } else if told.len() < before {
            self.send_config();
        }
    }

    fn answer_copies(&mut self, stops: &[Arc<Stop>]) {
        let in_hand: BTreeSet<_> = self.stops_in_hand().map(|stop| stop.at()).collect();
        let shown: BTreeSet<_> =
            self.stops.held.values().filter(|it| it.shown).map(|it| it.stop.at()).collect();
        for (at, (question, descent, is_reported)) in std::mem::take(&mut self.retries.copies.waiting) {
            let is_original = |stop: &&Arc<Stop>| stop.at() != at && self.is_copy(stop, &question, &descent);
            let original = stops.iter().find(is_original).filter(|_| !shown.contains(&at));
            let Some((stop, own)) = original.zip(question.chain.last()) else {
                self.tell_launch(at.peer, LaunchCommand::RunOn(at.ticket));
                continue;
            };
            // A pause of its own may yet be shown. If that is given back instead, it must not run on.
            let is_due = !is_reported && !in_hand.contains(&at);
            if is_due {
                let what = format!(
                    "keeps task {} waiting, which another attempt of its caller has launched",
                    own.task
                );
                self.report_orphan(stop, EventKind::Relaunched, &what);
            }
            self.retries.copies.waiting.insert(at, (question, descent, is_reported || is_due));
        }
    }

    /// The engineer has it from now on.
    pub(crate) fn clear_shown_copy(&mut self, at: AttemptAt) {
        if self.retries.copies.waiting.remove(&at).is_some() {
            self.tell_launch(at.peer, LaunchCommand::RunOn(at.ticket));
        }
    }

    fn is_copy(&self, stop: &Stop, question: &Question, descent: &Descent) -> bool {
        let (fates, siblings, own) = (&self.retries.fates, &self.retries.siblings, &stop.raw.who);
        let is_alike =
            |it: &&Who| (question.job, it.depth, &it.function) == (stop.job, own.depth, &own.function);
        let Some(other) = question.chain.last().filter(is_alike) else { return false };
        let (ours, theirs) = (fates.chain(stop.chain()), fates.chain(&question.chain));
        let replaces = |who: &Who, new: &Descent, old: &Descent| {
            who.retry_above.is_some() && old.may_be_replaced_by(&retries_above(new.origin.as_deref()))
        };
        let is_like_leftover = (is_unconfirmed(&ours) || is_unconfirmed(&theirs))
            && (replaces(own, &stop.raw.descent(), descent) || replaces(other, descent, &stop.raw.descent()));
        (own.retry_above != other.retry_above || own.task == other.task)
            && (fates.is_retry_of(&ours, &theirs) || fates.is_retry_of(&theirs, &ours) || is_like_leftover)
            && !(siblings.are_apart(&ours, &theirs) || siblings.are_apart(&theirs, &ours))
    }
}

//! Retries of marked work. The session approves each, as only it knows every pause below the failed attempt.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use hopstep_protocol::debug::{AttemptAt, Command, Fate, Place, Survivor, Who};
use hopstep_protocol::{PeerId, TaskId};

use super::Engine;
use super::fates::Fates;
use super::offers::{Offers, Standing};
use super::steps::Step;
use super::survivors::Survivors;
use crate::limits::{LATELY_PAUSED, MAX_LATELY_PAUSED};
use crate::{EventKind, Stop};

/// An attempt that is over, as its owner reports it.
pub(super) struct Failure {
    pub task: TaskId,
    pub place: Place,
    pub attempt: u32,
    pub fate: Fate,
    pub on: Option<PeerId>,
    pub why: String,
}

#[derive(Default)]
pub(super) struct Retries {
    fates: Fates,
    offers: Offers,
    survivors: Survivors,
    /// What the subscribers were last told of those two.
    pub published: (Vec<(Place, AttemptAt)>, Vec<Survivor>),
    /// Until when each peer may move paused threads on the session's word.
    pub assured_until: BTreeMap<PeerId, Duration>,
    /// Stops that have resumed, and when, oldest first.
    lately: VecDeque<(Duration, Arc<Stop>)>,
    /// What is published may be out of date.
    changed: bool,
}

impl Retries {
    /// A saved job's next owner counts only its takeovers, and not the retries from before an attach.
    pub fn note_earlier_attempts(&mut self, top: &Who) {
        if top.attempt > 1 && self.fates.last_failed(top.task).is_none() {
            self.fates.note_failure((top.task, top.attempt - 1), Fate::Ended);
        }
    }

    pub fn note_change(&mut self) {
        self.changed = true;
    }

    pub fn note_held(&mut self, stop: &Arc<Stop>) {
        self.changed = true;
        self.survivors.add_below(stop, |at| self.offers.spares(at));
    }

    pub fn note_resumed(&mut self, stop: &Arc<Stop>, now: Duration) {
        self.changed = true;
        self.lately.push_back((now, stop.clone()));
        while self.lately.len() > MAX_LATELY_PAUSED || self.lately[0].0 + LATELY_PAUSED < now {
            self.lately.pop_front();
        }
    }

    pub fn note_over(&mut self, at: AttemptAt) {
        self.changed = true;
        self.offers.note_over(at);
    }

    /// Whether the attempt has been given up for lost, and so must never move again.
    pub fn is_lost(&self, who: &Who) -> bool {
        self.fates.of(who) == Some(Fate::Lost)
    }

    fn has_failed(&self, who: &Who) -> bool {
        self.fates.of(who) > Some(Fate::Ownerless)
    }
}

impl Engine {
    /// Whether the stop is in work that a retry does again: below a replaced attempt, and not spared.
    pub(super) fn is_stale(&self, stop: &Stop) -> bool {
        let Retries { fates, offers, .. } = &self.retries;
        let is_spared = |who: &Who| offers.spares(who.at) && self.may_have_work(who.at.peer);
        let judge = |who: &Who| match fates.of(who) {
            Some(Fate::Ended) => Some(true),
            _ if is_spared(who) => Some(false),
            Some(Fate::Lost | Fate::Ownerless) => Some(true),
            None => fates.is_adopted(who.at).then_some(false),
        };
        self.retries.is_lost(&stop.raw.who) || stop.chain().filter_map(judge).last().unwrap_or(false)
    }

    fn may_have_work(&self, peer: PeerId) -> bool {
        self.peers.subscribers.contains(&peer) && !self.peers.resting.contains(&peer)
    }

    /// The stops whose tasks must not be duplicated. One that has resumed may have done so after its parent was lost.
    pub(super) fn guarded_stops(&self) -> Vec<(Arc<Stop>, Standing)> {
        let lately = self.retries.lately.iter().filter(|(resumed, _)| self.now <= *resumed + LATELY_PAUSED);
        let lately = lately.map(|(_, stop)| (stop, Standing::HasPaused));
        let in_hand = self.steps.values().filter_map(Step::origin).chain(self.stops.held());
        let all = lately.chain(in_hand.map(|stop| (stop, Standing::InHand)));
        all.filter(|(stop, _)| self.may_be_adopted(stop)).map(|(stop, it)| (stop.clone(), it)).collect()
    }

    fn may_be_adopted(&self, stop: &Stop) -> bool {
        !self.peers.is_evicted(stop.at().peer) && !self.retries.has_failed(&stop.raw.who)
    }

    pub(super) fn on_retrying(&mut self, owner: PeerId, failure: &Failure) {
        let Failure { task, place, attempt, fate, on, ref why } = *failure;
        // A new owner has not heard of its predecessor's retries.
        let known = self.retries.fates.last_failed(task).filter(|_| fate == Fate::Ownerless);
        let attempt = known.map_or(attempt, |last| attempt.max(last.saturating_add(1)));
        self.retries.fates.note_failure((task, attempt), fate);
        let lost_on = on.filter(|_| fate == Fate::Lost);
        lost_on.into_iter().for_each(|peer| self.end_lost_attempts(peer, why));
        let node = on.map(|peer| self.peers.name(peer));
        self.event(EventKind::Retrying, Some(task), node.clone(), why.clone());
        let detail = "the next attempt stops at the same breakpoints".into();
        self.event(EventKind::BreakpointsKept, Some(task), node, detail);

        let mut has_survivors = false;
        for (stop, _) in self.guarded_stops() {
            // An heir may not know the place yet, and an adopter knows another id.
            if let Some(depth) = stop.chain().position(|who| who.place == place || who.task == task) {
                self.retries.survivors.add(&stop, task, depth);
                has_survivors = true;
            }
        }
        let is_news = self.renew_offers();
        lost_on.into_iter().for_each(|peer| self.doubt(peer));
        let assured = lost_on.and_then(|on| self.retries.assured_until.get(&on)).copied();
        let allow = move |engine: &mut Self| {
            let left = assured.unwrap_or_default().saturating_sub(engine.now);
            engine.after(left, move |engine| engine.command(owner, Command::Retry(task, attempt)));
        };
        if is_news || has_survivors { self.push_config(allow) } else { allow(self) }
    }

    /// A stop on an attempt that was given up for lost must never move, even if its machine is still there.
    fn end_lost_attempts(&mut self, peer: PeerId, why: &str) {
        let lost = self.stops.held().filter(|it| it.at().peer == peer && self.retries.is_lost(&it.raw.who));
        for at in lost.map(|stop| stop.at()).collect::<BTreeSet<_>>() {
            self.command(at.peer, Command::Discard(at.ticket));
            self.lose_attempt(at, why);
        }
    }

    /// Only the channel may have been lost. Then the peer answers, before its attempts can be adopted.
    fn doubt(&mut self, peer: PeerId) {
        if self.retries.offers.has_any_on(peer) {
            self.retries.offers.doubted.insert(peer);
            self.probe([peer], move |engine, gathered| {
                if !gathered.answers.is_empty() {
                    engine.retries.offers.doubted.remove(&peer);
                }
            });
        }
    }

    pub(super) fn on_gave_up(&mut self, task: TaskId, why: &str) {
        let detail = format!("the task has failed for good: {why}");
        self.event(EventKind::BreakpointsDropped, Some(task), None, detail);
        let orphans = self.retries.survivors.settle_given_up(task);
        self.report_fates(
            orphans,
            EventKind::Orphaned,
            "has lost its parent, so nobody will read its result",
        );
    }

    pub(super) fn on_adopted(&mut self, at: AttemptAt, task: TaskId, attempt: u32) {
        self.retries.fates.note_adoption(at, (task, attempt));
        let safe = self.retries.survivors.settle_adopted(at);
        self.report_fates(safe, EventKind::Adopted, "was taken over by its retried caller");
    }

    pub(super) fn on_not_adopted(&mut self, place: Place) {
        let (orphans, unwanted) = self.retries.survivors.settle_missed(place);
        unwanted.into_iter().for_each(|at| self.retries.offers.note_unwanted(at));
        let fate = "was not launched again by its retried caller, so nobody will read its result";
        self.report_fates(orphans, EventKind::Orphaned, fate);
    }

    fn report_fates(&mut self, stops: Vec<Arc<Stop>>, kind: EventKind, fate: &str) {
        self.retries.note_change();
        for stop in stops {
            self.event(kind, Some(stop.task), Some(stop.node.clone()), format!("{stop} {fate}"));
        }
    }

    pub(super) fn refresh_survivors(&mut self) {
        let is_due = self.retries.changed && !self.retries.fates.is_empty() && self.ending.is_none();
        if is_due && self.renew_offers() {
            self.push_config(|_| {});
        }
    }

    /// Works out afresh what is to be published, and says whether that has changed.
    fn renew_offers(&mut self) -> bool {
        let (mut offers, mut survivors) =
            (std::mem::take(&mut self.retries.offers), std::mem::take(&mut self.retries.survivors));
        let guarded = self.guarded_stops();
        let attempts: BTreeSet<_> = guarded.iter().map(|(stop, _)| stop.at()).collect();
        survivors
            .retain(|it| self.may_be_adopted(it) && (attempts.contains(&it.at()) || offers.has(it.at())));
        let awaited = survivors.stops().filter(|(stop, _)| attempts.contains(&stop.at()));
        let awaited = awaited.map(|(stop, depth)| (stop, depth, Standing::HasPaused));
        let is_touched = |who: &Who| offers.has(who.at) || self.retries.fates.is_disturbed(who);
        let touched =
            guarded.iter().filter_map(|(stop, it)| Some((stop, stop.chain().position(is_touched)?, *it)));
        let lines: Vec<_> = touched.chain(awaited).collect();
        let lines =
            lines.into_iter().map(|(stop, depth, it)| (stop.chain().skip(depth).collect(), it, stop.key));
        offers.renew(lines, |peer| self.may_have_work(peer));

        let holding = self.stops.held().flat_map(|stop| stop.chain()).map(|who| who.at).collect();
        let mut listed = offers.list(|peer| self.may_have_work(peer));
        listed.retain(|(_, at)| !self.peers.is_evicted(at.peer));
        let published = (listed, survivors.list(&holding));
        let is_news = published != self.retries.published;
        let retries = &mut self.retries;
        (retries.offers, retries.survivors, retries.published) = (offers, survivors, published);
        retries.changed = false;
        is_news
    }
}

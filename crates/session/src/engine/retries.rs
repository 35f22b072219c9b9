//! Retries of marked work. The session approves each, as only it knows every pause below the failed attempt.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use hopstep_protocol::debug::{AttemptAt, Command, Fate, Place, Relaunch, Survivor, Who};
use hopstep_protocol::{JobId, PeerId, TaskId};

use super::Engine;
use super::fates::Fates;
use super::lines::Line;
use super::offers::{Offers, Tie, Trust};
use super::steps::Step;
use super::survivors::Survivors;
use crate::limits::{LATELY_PAUSED, MAX_LATELY_PAUSED, VET_WITHIN};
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

/// What a new stop is worth, given the retries above it.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Worth {
    Counts,
    /// It counts if a retry takes over an attempt that is on offer.
    InDoubt,
    /// It is in work that a retry does again.
    Stale,
}

#[derive(Default)]
pub(super) struct Retries {
    fates: Fates,
    /// Where more than one attempt has been launched, so that any of them may launch the same children.
    retried: BTreeSet<Place>,
    offers: Offers,
    survivors: Survivors,
    /// What the subscribers were last told of those two.
    pub published: (Vec<(Place, AttemptAt)>, Vec<Survivor>),
    /// Stops that have resumed, and when, oldest first.
    lately: VecDeque<(Duration, Arc<Stop>)>,
    /// What is published may be out of date.
    changed: bool,
}

impl Retries {
    pub fn note_attach(&mut self, job: JobId) {
        self.fates.note_attach(job.0);
    }

    pub fn note_top(&mut self, top: &Who) {
        self.fates.note_top(top);
    }

    pub fn note_change(&mut self) {
        self.changed = true;
    }

    pub fn note_held(&mut self, stop: &Arc<Stop>) {
        self.changed = true;
        self.survivors.add_below(stop, |at| self.offers.is_open(at));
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
    /// The attempt nearest to the stop that a retry has replaced, taken over, or may take over, decides.
    pub(super) fn judge(&self, stop: &Stop) -> Worth {
        let fates = &self.retries.fates;
        if self.retries.is_lost(&stop.raw.who) {
            return Worth::Stale;
        }
        stop.chain().fold(Worth::Counts, |above, who| match fates.of(who) {
            Some(Fate::Ended) => Worth::Stale,
            None if fates.is_adopted(who.at) || above == Worth::Counts => Worth::Counts,
            _ if self.is_to_be_adopted(who.at) && who.at == stop.at() => Worth::Counts,
            None if above != Worth::Stale => above,
            _ if self.is_to_be_adopted(who.at) => Worth::InDoubt,
            _ => Worth::Stale,
        })
    }

    fn is_to_be_adopted(&self, at: AttemptAt) -> bool {
        self.retries.offers.is_open(at) && self.may_have_work(at.peer)
    }

    /// Offers a new stop that is in doubt, and tells `then` whether it counts.
    ///
    /// If an offer above it is still there once the nodes know, an earlier launch went to that and a later one sees
    /// the new offers, so none can have made a twin. If not, these are withdrawn, but one may have been taken.
    pub(super) fn vet(&mut self, stop: Arc<Stop>, then: impl FnOnce(&mut Self, bool) + Send + 'static) {
        self.try_offers(stop.clone(), Trust::OnTrial, move |engine, counts| match counts {
            true => then(engine, true),
            false => engine.try_offers(stop, Trust::Withdrawn, then),
        });
    }

    /// Gives this trust to the offers that rest on the stop, and judges it again once the nodes know.
    fn try_offers(
        &mut self,
        stop: Arc<Stop>,
        trust: Trust,
        then: impl FnOnce(&mut Self, bool) + Send + 'static,
    ) {
        let line = stop.chain().map(|who| who.at);
        let new: Vec<_> = line.filter(|at| !self.retries.offers.is_sound(*at)).collect();
        self.renew_offers();
        self.retries.offers.set_trust(&new, trust);
        self.renew_offers();
        self.push_config_within(VET_WITHIN, move |engine| {
            let counts = engine.judge(&stop) != Worth::Stale || engine.stops.lost.contains_key(&stop.key);
            if counts {
                engine.retries.offers.set_trust(&new, Trust::Sound);
                engine.retries.note_change();
            }
            then(engine, counts);
        });
    }

    fn may_have_work(&self, peer: PeerId) -> bool {
        self.peers.subscribers.contains(&peer) && !self.peers.resting.contains(&peer)
    }

    /// The stops whose tasks must not be duplicated. One that has resumed may have done so after its parent was lost.
    pub(super) fn guarded_stops(&self) -> Vec<(Arc<Stop>, Tie)> {
        let lately = self.retries.lately.iter().filter(|(resumed, _)| self.now <= *resumed + LATELY_PAUSED);
        let lately = lately.map(|(_, stop)| (stop, Tie::HasPaused));
        let in_hand = self.steps.values().filter_map(Step::origin).chain(self.stops.held());
        let all = lately.chain(in_hand.map(|stop| (stop, Tie::InHand)));
        all.filter(|(stop, _)| self.may_be_adopted(stop)).map(|(stop, it)| (stop.clone(), it)).collect()
    }

    fn may_be_adopted(&self, stop: &Stop) -> bool {
        !self.peers.is_evicted(stop.at().peer) && !self.retries.has_failed(&stop.raw.who)
    }

    pub(super) fn on_retrying(&mut self, owner: PeerId, failure: &Failure) {
        let Failure { task, place, attempt, fate, on, ref why } = *failure;
        if (fate, on) == (Fate::Ownerless, None) && !self.retries.fates.note_takeover(task, attempt) {
            return;
        }
        let fate = match fate {
            Fate::CutOff if on.is_some_and(|on| self.can_be_taken_back(on, task, place)) => Fate::Ownerless,
            Fate::CutOff => Fate::Lost,
            fate => fate,
        };
        // A new owner has not heard of its predecessor's retries.
        let known = self.retries.fates.last_failed(task).filter(|_| fate == Fate::Ownerless);
        let attempt = known.map_or(attempt, |last| attempt.max(last.saturating_add(1)));
        self.retries.fates.note_failure((task, attempt), fate, on);
        let last = self.retries.fates.last_failed(task).unwrap_or(attempt);
        self.retries.retried.insert(place);
        let lost_on = on.filter(|_| fate == Fate::Lost);
        lost_on.into_iter().for_each(|peer| self.end_lost_attempts(peer, why));
        let node = on.map(|peer| self.peers.name(peer));
        self.event(EventKind::Retrying, Some(task), node.clone(), why.clone());
        let detail = "the next attempt stops at the same breakpoints".into();
        self.event(EventKind::BreakpointsKept, Some(task), node, detail);

        let mut has_survivors = false;
        for (stop, _) in self.guarded_stops() {
            // An heir may not know the place yet, and an adopter knows another id.
            if let Some(line) = Line::from_first(&stop, |who| who.place == place || who.task == task) {
                self.retries.survivors.add(line, task);
                has_survivors = true;
            }
        }
        let is_news = self.renew_offers();
        if let Some(evicted) = on.filter(|_| failure.fate == Fate::Lost) {
            self.retries.offers.note_all_over(evicted);
        }
        let assured = self.word_runs_out(lost_on);
        let allow = move |engine: &mut Self| {
            let left = assured.saturating_sub(engine.now);
            engine.after(left, move |engine| engine.command(owner, Command::Retry(task, last)));
        };
        if is_news || has_survivors { self.push_config(allow) } else { allow(self) }
    }

    /// Whether the task is paused or above a stop, on a machine that the session still has a channel to.
    ///
    /// Silence alone may be the session's own, and a machine that is dead will be evicted.
    fn can_be_taken_back(&self, on: PeerId, task: TaskId, place: Place) -> bool {
        let Retries { fates, offers, .. } = &self.retries;
        // This report can overtake the news that the task has taken an offer.
        let is_its = |who: &Who| fates.is_known_as(who, task) || who.place == place && offers.has(who.at);
        let is_it = |who: &Who| who.at.peer == on && is_its(who) && !self.retries.has_failed(who);
        let leads_through_it = |(stop, tie): &(Arc<Stop>, Tie)| {
            stop.chain().any(|who| is_it(who) && (who.at != stop.at() || *tie == Tie::InHand))
        };
        self.peers.subscribers.contains(&on) && self.guarded_stops().iter().any(leads_through_it)
    }

    /// A stop on an attempt that was given up for lost must never move, even if its machine is still there.
    fn end_lost_attempts(&mut self, peer: PeerId, why: &str) {
        let lost = self.stops.held().filter(|it| it.at().peer == peer && self.retries.is_lost(&it.raw.who));
        for at in lost.map(|stop| stop.at()).collect::<BTreeSet<_>>() {
            self.command(at.peer, Command::Discard(at.ticket));
            self.lose_attempt(at, why);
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
        self.retries.offers.set_trust(&[at], Trust::Sound);
        let safe = self.retries.survivors.settle_adopted(at);
        self.report_fates(safe, EventKind::Adopted, "was taken over by its retried caller");
    }

    pub(super) fn on_not_adopted(&mut self, place: Place) {
        let (orphans, unwanted) = self.retries.survivors.settle_missed(place);
        unwanted.into_iter().for_each(|at| self.retries.offers.note_unwanted(at));
        let fate = "was not launched again with equal arguments by its retried caller, so nobody will read its result";
        self.report_fates(orphans, EventKind::Orphaned, fate);
    }

    pub(super) fn on_relaunched(&mut self, launch: &Relaunch) {
        let stops = self.retries.survivors.take_relaunched(launch);
        let Relaunch { task, function, .. } = launch;
        let fate = format!(
            "may now run twice: a retried caller has launched {function} with other arguments, as task {task}. \
             Only an equal call takes over a paused task, and a time or a random number makes a call unequal"
        );
        self.report_fates(stops, EventKind::Relaunched, &fate);
    }

    fn report_fates(&mut self, stops: Vec<Arc<Stop>>, kind: EventKind, fate: &str) {
        self.retries.note_change();
        for stop in stops {
            self.event(kind, Some(stop.task), Some(stop.node.clone()), format!("{stop} {fate}"));
        }
    }

    pub(super) fn refresh_offers(&mut self) {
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
        let awaited = survivors.lines().filter(|line| attempts.contains(&line.stop.at()));
        let awaited = awaited.map(|line| (line.clone(), Tie::HasPaused));
        // Past stops in the retry's own work can be very many, and nothing waits to adopt their results.
        let is_touched = |who: &Who, tie| {
            self.retries.fates.is_disturbed(who)
                || tie == Tie::InHand && self.retries.retried.contains(&who.place)
        };
        let touched = guarded
            .iter()
            .filter_map(|(stop, it)| Some((Line::from_first(stop, |who| is_touched(who, *it))?, *it)));
        offers.renew(touched.chain(awaited).collect(), |peer| self.may_have_work(peer));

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

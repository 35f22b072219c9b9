//! Retries of marked work. The session approves each, as only it knows every pause below the failed attempt.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use hopstep_protocol::debug::{AttemptAt, Command, Fate, Place, Survivor, Who};
use hopstep_protocol::{PeerId, TaskId, Ticket};

use super::Engine;
use super::steps::Step;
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
    /// The last attempt of each task that a retry has replaced.
    superseded: BTreeMap<TaskId, (u32, Fate)>,
    /// Attempts that a retry has taken over, and so knows by another name: their places, and whether it has
    /// replaced them since.
    adopted: BTreeMap<AttemptAt, (Place, bool)>,
    /// Those other names.
    adopted_as: BTreeSet<(AttemptAt, TaskId)>,
    /// By the attempt that is or was paused, and the retried place: two of its ancestors can fail together.
    survivors: BTreeMap<(AttemptAt, Place), Surviving>,
    /// Until when each peer may move paused threads on the session's word.
    pub assured_until: BTreeMap<PeerId, Duration>,
    /// Stops that have resumed, and when, oldest first.
    lately: VecDeque<(Duration, Arc<Stop>)>,
    /// Stops have come or gone since the survivors were last brought up to date.
    changed: bool,
}

#[derive(Clone)]
struct Surviving {
    stop: Arc<Stop>,
    /// The task whose retry is to adopt it.
    retried: TaskId,
    survivor: Survivor,
    /// Whether the user saw it paused while it had no parent, and so cares what becomes of it.
    noticed: bool,
    /// Part of its path has been adopted, or its retried caller has ended without it.
    is_settled: bool,
}

impl Retries {
    pub fn survivors(&self) -> Vec<Survivor> {
        let mut all: Vec<_> = self.survivors.values().collect();
        all.sort_by_key(|surviving| (!surviving.survivor.paused, Reverse(surviving.stop.key)));
        all.into_iter().map(|surviving| surviving.survivor.clone()).collect()
    }

    /// A saved job's next owner counts only its takeovers, and not the retries from before an attach.
    pub fn note_earlier_attempts(&mut self, top: &Who) {
        if top.attempt > 1 {
            self.superseded.entry(top.task).or_insert((top.attempt - 1, Fate::Ended));
        }
    }

    pub fn note_change(&mut self) {
        self.changed = true;
    }

    pub fn note_resumed(&mut self, stop: &Arc<Stop>, now: Duration) {
        self.changed = true;
        self.lately.push_back((now, stop.clone()));
        while self.lately.len() > MAX_LATELY_PAUSED || self.lately[0].0 + LATELY_PAUSED < now {
            self.lately.pop_front();
        }
    }

    /// What became of an attempt, if another has taken its place.
    fn fate(&self, who: &Who) -> Option<Fate> {
        match self.adopted.get(&who.at) {
            Some((_, is_replaced)) => is_replaced.then_some(Fate::Ended),
            None => self.superseded.get(&who.task).filter(|(last, _)| *last >= who.attempt).map(|it| it.1),
        }
    }

    /// Whether the attempt has been given up for lost, and so must never move again.
    pub fn is_lost(&self, who: &Who) -> bool {
        self.fate(who) == Some(Fate::Lost)
    }

    /// Whether the stop is in work that a retry does again: below a replaced attempt, and not spared.
    pub fn is_stale(&self, stop: &Stop) -> bool {
        // An attempt on the way to a survivor spares nothing else until it is adopted, as it may have ended.
        let is_survivor = |who: &Who| self.survivors.values().any(|surviving| surviving.stop.at() == who.at);
        for who in stop.chain().collect::<Vec<_>>().into_iter().rev() {
            match self.fate(who) {
                None | Some(Fate::Ownerless) if self.adopted.contains_key(&who.at) || is_survivor(who) => {
                    break;
                }
                None => {}
                Some(_) => return true,
            }
        }
        false
    }

    /// Makes a survivor of a stop that only an adoption has spared, as the adopter may have been replaced too.
    fn publish_adopted(&mut self, stop: &Arc<Stop>) -> bool {
        let line: Vec<_> = stop.chain().skip_while(|who| self.fate(who).is_none()).collect();
        let is_known = self.survivors.values().any(|surviving| surviving.stop.at() == stop.at());
        if is_known || !line.iter().any(|who| self.adopted.contains_key(&who.at)) {
            return false;
        }
        let survivor = Survivor { path: line.iter().map(|who| (who.place, who.at)).collect(), paused: false };
        let (retried, place) = (line[0].task, line[0].place);
        let surviving = Surviving { stop: stop.clone(), retried, survivor, noticed: true, is_settled: true };
        self.survivors.insert((stop.at(), place), surviving);
        true
    }

    fn drop_survivors(&mut self, test: impl Fn(&Surviving) -> bool) -> Vec<Surviving> {
        self.survivors
            .extract_if(.., |_, surviving| test(surviving))
            .map(|(_, surviving)| surviving)
            .collect()
    }
}

impl Engine {
    pub(super) fn on_retrying(&mut self, owner: PeerId, failure: &Failure) {
        let Failure { task, place, attempt, fate, on, ref why } = *failure;
        // A new owner has not heard of its predecessor's retries.
        let known = self.retries.superseded.get(&task).filter(|_| fate == Fate::Ownerless);
        let attempt = known.map_or(attempt, |(last, _)| attempt.max(last.saturating_add(1)));
        self.retries.superseded.insert(task, (attempt, fate));
        if fate == Fate::Ownerless {
            self.retries.adopted.retain(|_, adopted| *adopted != (place, false));
        }
        // A leftover of an older attempt can have the same place and node. Its end is not that of a paused twin.
        let stops = self.stops.held().filter(|_| fate == Fate::Ended);
        let is_other = |who: &&Who| who.task != task && !self.retries.adopted_as.contains(&(who.at, task));
        let twins: BTreeSet<_> =
            stops.flat_map(|stop| stop.chain()).filter(is_other).map(|who| who.at).collect();
        let is_failed =
            |at: AttemptAt, its_place| (its_place, Some(at.peer)) == (place, on) && !twins.contains(&at);
        for (at, (its_place, is_replaced)) in &mut self.retries.adopted {
            *is_replaced |= is_failed(*at, *its_place);
        }
        if fate == Fate::Lost {
            self.end_failed_attempt(failure);
        }
        let node = on.map(|peer| self.peers.name(peer));
        self.event(EventKind::Retrying, Some(task), node.clone(), why.clone());
        let detail = "the next attempt stops at the same breakpoints".into();
        self.event(EventKind::BreakpointsKept, Some(task), node, detail);

        let now = self.now;
        let lately = self.retries.lately.iter().filter(|(resumed, _)| now <= *resumed + LATELY_PAUSED);
        // A task in a long step is about to pause again.
        let moving = lately.map(|(_, stop)| stop).chain(self.steps.values().filter_map(Step::origin));
        let stops = moving.map(|stop| (stop, false)).chain(self.stops.held().map(|stop| (stop, true)));
        let mut spared = Vec::new();
        for (stop, paused) in stops.filter(|(stop, _)| !self.peers.is_evicted(stop.at().peer)) {
            // An heir may not know the place yet, and an adopter knows another id.
            let below = stop.chain().skip_while(|who| who.place != place && who.task != task);
            let path: Vec<_> = below.map(|who| (who.place, who.at)).collect();
            if !path.is_empty() && self.retries.fate(&stop.raw.who).is_none_or(|it| it == Fate::Ownerless) {
                let survivor = Survivor { path, paused };
                spared.push(Surviving {
                    stop: stop.clone(),
                    retried: task,
                    survivor,
                    noticed: paused,
                    is_settled: false,
                });
            }
        }
        // What is left of the failed attempt itself must not be taken for a survivor any more.
        let is_over =
            |it: &Surviving| fate != Fate::Ownerless && is_failed(it.stop.at(), it.stop.raw.who.place);
        let assured =
            on.filter(|_| fate == Fate::Lost).and_then(|on| self.retries.assured_until.get(&on)).copied();
        let allow = move |engine: &mut Self| {
            let left = assured.unwrap_or_default().saturating_sub(engine.now);
            engine.after(left, move |engine| engine.command(owner, Command::Retry(task, attempt)));
        };
        if self.retries.drop_survivors(is_over).is_empty() && spared.is_empty() {
            return allow(self);
        }
        for surviving in spared {
            self.retries.survivors.insert((surviving.stop.at(), place), surviving);
        }
        self.retries.note_change();
        self.push_config(allow);
    }

    /// A new stop below a survivor is one too, as the attempts between them may end before they are adopted.
    pub(super) fn note_held(&mut self, stop: &Arc<Stop>) {
        self.retries.note_change();
        let is_above =
            |it: &&Surviving| it.stop.at() != stop.at() && stop.chain().any(|who| who.at == it.stop.at());
        let mut news = false;
        for above in self.retries.survivors.values().filter(is_above).cloned().collect::<Vec<_>>() {
            let below = stop.chain().skip_while(|who| who.at != above.stop.at()).skip(1);
            let path: Vec<_> =
                above.survivor.path.iter().copied().chain(below.map(|who| (who.place, who.at))).collect();
            let key = (stop.at(), path[0].0);
            let survivor = Survivor { path, paused: !above.is_settled };
            news |= self
                .retries
                .survivors
                .insert(key, Surviving { stop: stop.clone(), survivor, ..above })
                .is_none();
        }
        if news || self.retries.publish_adopted(stop) {
            self.push_config(|_| {});
        }
    }

    /// Any stop on the failed attempt itself is lost, and must never move even if its machine is still there.
    fn end_failed_attempt(&mut self, failure: &Failure) {
        let is_failed = |who: &Who| {
            let is_it = who.task == failure.task || who.place == failure.place;
            is_it && failure.on == Some(who.at.peer) && self.retries.fate(who).is_some()
        };
        let failed: BTreeSet<_> =
            self.stops.held().filter(|stop| is_failed(&stop.raw.who)).map(|stop| stop.at()).collect();
        for at in failed {
            self.command(at.peer, Command::Discard(at.ticket));
            self.lose_attempt(at, &failure.why);
        }
    }

    pub(super) fn on_gave_up(&mut self, task: TaskId, why: &str) {
        let detail = format!("the task has failed for good: {why}");
        self.event(EventKind::BreakpointsDropped, Some(task), None, detail);
        let orphans =
            self.retries.drop_survivors(|surviving| surviving.retried == task && !surviving.is_settled);
        self.report_fates(
            orphans,
            EventKind::Orphaned,
            "has lost its parent, so nobody will read its result",
        );
    }

    pub(super) fn on_adopted(&mut self, from: PeerId, ticket: Ticket, launch: TaskId, place: Place) {
        let at = AttemptAt { peer: from, ticket };
        self.retries.adopted_as.insert((at, launch));
        // The survivor that it was adopted for may have been lost meanwhile. New stops below it count all the same.
        self.retries.adopted.insert(at, (place, false));
        let mut safe = BTreeMap::new();
        // They stay published, as the adopter may itself be below an attempt that has been replaced.
        let is_below = |it: &&mut Surviving| it.survivor.path.iter().any(|hop| hop.1 == at);
        for surviving in self.retries.survivors.values_mut().filter(is_below) {
            safe.extend((!surviving.is_settled).then(|| (surviving.stop.at(), surviving.clone())));
            (surviving.is_settled, surviving.survivor.paused) = (true, false);
        }
        self.retries.note_change();
        let safe = safe.into_values().collect();
        self.report_fates(safe, EventKind::Adopted, "was taken over by its retried caller");
    }

    pub(super) fn on_not_adopted(&mut self, place: Place) {
        let is_missed = |it: &Surviving| !it.is_settled && it.survivor.path.iter().any(|hop| hop.0 == place);
        // If two ancestors are being retried, the nearer has spoken, and the other may yet launch the task.
        let missed = self.retries.survivors.values().filter(|it| is_missed(it));
        let nearest = missed.min_by_key(|it| it.survivor.path.iter().position(|hop| hop.0 == place));
        let nearest = nearest.map(|it| it.survivor.path[0].0);
        let mut orphans = Vec::new();
        // They stay published, as the caller that has spoken may itself be below an attempt that has been replaced.
        for it in self
            .retries
            .survivors
            .values_mut()
            .filter(|it| is_missed(it) && Some(it.survivor.path[0].0) == nearest)
        {
            orphans.push(it.clone());
            (it.is_settled, it.survivor.paused) = (true, false);
        }
        for orphan in &mut orphans {
            orphan.noticed &=
                !self.retries.survivors.values().any(|it| is_missed(it) && it.stop.at() == orphan.stop.at());
        }
        // The user may go on stepping an orphan, so its next pauses must still be shown.
        self.retries.adopted.extend(
            orphans
                .iter()
                .filter(|orphan| orphan.noticed)
                .map(|orphan| (orphan.stop.at(), (orphan.stop.raw.who.place, false))),
        );
        let fate = "was not launched again by its retried caller, so nobody will read its result";
        self.report_fates(orphans, EventKind::Orphaned, fate);
    }

    fn report_fates(&mut self, dropped: Vec<Surviving>, kind: EventKind, fate: &str) {
        if !dropped.is_empty() {
            self.push_config(|_| {});
        }
        for Surviving { stop, .. } in dropped.into_iter().filter(|surviving| surviving.noticed) {
            self.event(kind, Some(stop.task), Some(stop.node.clone()), format!("{stop} {fate}"));
        }
    }

    /// Tells the subscribers when a survivor resumes, or it or a task below it pauses.
    pub(super) fn refresh_survivors(&mut self) {
        if !std::mem::take(&mut self.retries.changed)
            || self.retries.survivors.is_empty()
            || self.ending.is_some()
        {
            return;
        }
        let holding: BTreeSet<_> =
            self.stops.held().flat_map(|stop| stop.chain()).map(|who| who.at).collect();
        let lately: BTreeSet<_> = self.retries.lately.iter().map(|(_, stop)| stop.at()).collect();
        let is_past = |it: &Surviving| {
            it.is_settled && !holding.contains(&it.stop.at()) && !lately.contains(&it.stop.at())
        };
        let mut edited = !self.retries.drop_survivors(is_past).is_empty();
        for ((at, _), surviving) in &mut self.retries.survivors {
            let paused = holding.contains(at) && !surviving.is_settled;
            edited |= std::mem::replace(&mut surviving.survivor.paused, paused) != paused;
            surviving.noticed |= paused;
        }
        if edited {
            self.push_config(|_| {});
        }
    }
}

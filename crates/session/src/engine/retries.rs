//! Retries of marked work. The session approves each, as only it knows every pause below the failed attempt.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use hopstep_protocol::debug::{AttemptAt, Command, Place, Survivor, Who};
use hopstep_protocol::{PeerId, TaskId, Ticket};

use super::Engine;
use crate::limits::{LATELY_PAUSED, MAX_LATELY_PAUSED};
use crate::{EventKind, Stop};

/// An attempt that is over, as its owner reports it.
pub(super) struct Failure {
    pub task: TaskId,
    pub place: Place,
    /// 0 if none has failed, but a saved job has a new owner, which adopts the attempt if it still runs.
    pub attempt: u32,
    pub on: Option<PeerId>,
    pub why: String,
}

#[derive(Default)]
pub(super) struct Retries {
    /// The last attempt of each task that a retry has replaced.
    superseded: BTreeMap<TaskId, u32>,
    adopted: BTreeSet<AttemptAt>,
    /// By the attempt that is or was paused, and the retried place: two of its ancestors can fail together.
    survivors: BTreeMap<(AttemptAt, Place), Surviving>,
    /// Stops that have resumed, and when, oldest first.
    lately: VecDeque<(Duration, Arc<Stop>)>,
    /// Stops have come or gone since the survivors were last brought up to date.
    changed: bool,
}

struct Surviving {
    stop: Arc<Stop>,
    /// The task whose retry is to adopt it.
    retried: TaskId,
    survivor: Survivor,
    /// Whether the user saw it paused while it had no parent, and so cares what becomes of it.
    noticed: bool,
    /// Part of its path has been adopted.
    is_adopted: bool,
}

impl Retries {
    pub fn survivors(&self) -> Vec<Survivor> {
        self.survivors.values().map(|surviving| surviving.survivor.clone()).collect()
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

    /// Whether the stop is in work that a retry does again: below a replaced attempt, and not spared.
    pub fn is_stale(&self, stop: &Stop) -> bool {
        let is_spared = |who: &Who| {
            let is_on = |surviving: &Surviving| surviving.survivor.path.iter().any(|(_, at)| *at == who.at);
            self.adopted.contains(&who.at) || self.survivors.values().any(is_on)
        };
        let below: Vec<_> = stop.chain().collect();
        let replaced = below.iter().rposition(|who| self.superseded.get(&who.task) >= Some(&who.attempt));
        replaced.is_some_and(|index| !below[index + 1..].iter().any(|who| is_spared(who)))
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
        let Failure { task, place, attempt, on, ref why } = *failure;
        let superseded = self.retries.superseded.entry(task).or_default();
        *superseded = attempt.max(*superseded);
        self.end_failed_attempt(failure);
        let node = on.map(|peer| self.peers.name(peer));
        self.event(EventKind::Retrying, Some(task), node.clone(), why.clone());
        let detail = "the next attempt stops at the same breakpoints".into();
        self.event(EventKind::BreakpointsKept, Some(task), node, detail);

        let now = self.now;
        let lately = self.retries.lately.iter().filter(|(resumed, _)| now <= *resumed + LATELY_PAUSED);
        let stops = lately.map(|(_, stop)| (stop, false)).chain(self.stops.held().map(|stop| (stop, true)));
        let mut spared = Vec::new();
        for (stop, paused) in stops.filter(|(stop, _)| !self.peers.is_evicted(stop.at().peer)) {
            let path: Vec<_> = stop.chain_from(place).iter().map(|who| (who.place, who.at)).collect();
            let is_below = path.len() > usize::from(attempt > 0);
            if is_below && self.retries.superseded.get(&stop.task) < Some(&stop.attempt) {
                let survivor = Survivor { path, paused };
                spared.push(Surviving {
                    stop: stop.clone(),
                    retried: task,
                    survivor,
                    noticed: paused,
                    is_adopted: false,
                });
            }
        }
        if spared.is_empty() {
            return self.command(owner, Command::Retry(task));
        }
        for surviving in spared {
            self.retries.survivors.insert((surviving.stop.at(), place), surviving);
        }
        self.retries.note_change();
        self.push_config(move |engine| engine.command(owner, Command::Retry(task)));
    }

    /// Any stop on the failed attempt itself is lost, and must never move even if its machine is still there.
    fn end_failed_attempt(&mut self, failure: &Failure) {
        let is_failed = |who: &Who| {
            // An adopted attempt has another task id at its new owner.
            let is_alias = who.place == failure.place
                && failure.on == Some(who.at.peer)
                && self.retries.adopted.contains(&who.at);
            is_alias || (who.task, who.attempt) == (failure.task, failure.attempt)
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
        let orphans = self.retries.drop_survivors(|surviving| surviving.retried == task);
        self.report_fates(
            orphans,
            EventKind::Orphaned,
            "has lost its parent, so nobody will read its result",
        );
    }

    pub(super) fn on_adopted(&mut self, from: PeerId, ticket: Ticket) {
        let at = AttemptAt { peer: from, ticket };
        self.retries.adopted.insert(at);
        // A live attempt above the adopted one has yet to be adopted itself, for a retry further up.
        let is_done = |surviving: &Surviving| {
            let path = &surviving.survivor.path;
            let index = path.iter().position(|hop| hop.1 == at);
            index.is_some_and(|index| {
                path[..index].iter().skip(1).all(|hop| self.peers.is_evicted(hop.1.peer))
            })
        };
        let safe = self.retries.drop_survivors(is_done);
        for surviving in self.retries.survivors.values_mut() {
            surviving.is_adopted |= surviving.survivor.path.iter().any(|hop| hop.1 == at);
        }
        self.report_fates(safe, EventKind::Adopted, "was taken over by its retried caller");
    }

    pub(super) fn on_not_adopted(&mut self, place: Place) {
        let mut orphans = self.retries.drop_survivors(|surviving| surviving.survivor.path[0].0 == place);
        orphans.iter_mut().for_each(|orphan| orphan.noticed &= !orphan.is_adopted);
        // The user may go on stepping an orphan, so its next pauses must still be shown.
        self.retries
            .adopted
            .extend(orphans.iter().filter(|orphan| orphan.noticed).map(|orphan| orphan.stop.at()));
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
        let mut edited = false;
        for ((at, _), surviving) in &mut self.retries.survivors {
            let paused = holding.contains(at);
            edited |= std::mem::replace(&mut surviving.survivor.paused, paused) != paused;
            surviving.noticed |= paused;
        }
        if edited {
            self.push_config(|_| {});
        }
    }
}

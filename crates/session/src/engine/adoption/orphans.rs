//! The table of orphans: the attempts that lead from a replaced attempt down to a stop.
//!
//! Invariants:
//! - A stop below a replaced attempt is shown only if an orphan between them can still be adopted. Any other is ended,
//!   and no attempt above it is adopted after that. So no breakpoint is passed in work that counts.
//! - A launch that may be an orphan's twin runs only while that is not in hand, and no stop in it is shown after that.
//! - A promised orphan may have been adopted already. So its work counts, and its twins wait, until its node answers.
//! - A result is used once: an adoption takes the orphans below out of the table, and closes those above.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hopstep_protocol::debug::{AttemptAt, CallKey, Command, Fate, LaunchCommand, Who};
use hopstep_protocol::{PeerId, TaskId};

use crate::engine::Engine;
use crate::engine::adoption::fates::{Chain, Fates};
use crate::{EventKind, Stop};

#[derive(Default)]
pub(crate) struct Orphans {
    pub all: BTreeMap<AttemptAt, Orphan>,
    /// They never enter the table again.
    closed: BTreeSet<AttemptAt>,
    /// The tasks that have lost an attempt to another task's launch.
    pub taken_from: BTreeSet<TaskId>,
    /// The adopted attempts that are still running.
    pub adopted: BTreeSet<AttemptAt>,
}

impl Orphans {
    pub fn has_had(&self, at: AttemptAt) -> bool {
        self.all.contains_key(&at) || self.closed.contains(&at)
    }
}

pub(crate) struct Orphan {
    /// Its own latest stop, or else one below it.
    pub stop: Arc<Stop>,
    /// From its node, with its version. `None` while a new one is awaited.
    pub key: Option<(u64, CallKey)>,
    pub is_running: bool,
    /// The launch that has been sent to adopt it, until its node answers.
    pub promised: Option<Promise>,
    /// When it was last seen paused or in a step.
    pub in_hand_at: Option<Duration>,
    /// The retry's tasks that stand where it and its ancestors stood.
    pub awaited_by: BTreeSet<TaskId>,
    /// The depths above it at which a launch has been let run that stands in its ancestor's place.
    pub stand_ins: BTreeSet<u32>,
    /// A launch that may be its twin runs, so a new stop in it could have a second copy.
    pub is_superseded: bool,
    /// The user has heard that a launch waits for it.
    pub is_relaunched: bool,
    /// The retry may have wiped out its work so far, so it runs no other line.
    pub is_undone: bool,
}

pub(crate) struct Promise {
    pub owner: PeerId,
    pub chain: Vec<Who>,
    /// The attempts in that chain whose retries have been let run since.
    pub superseded: Vec<AttemptAt>,
}

/// What becomes of work, given the failures above it.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Disposition {
    Counts,
    /// A task above it has raised and is retried. With no debugger it would run on, for nobody.
    LeftRunning,
    Replaced,
}

impl Orphan {
    fn new(stop: &Arc<Stop>, awaited_by: &BTreeSet<TaskId>) -> Self {
        Self {
            stop: stop.clone(),
            key: None,
            is_running: true,
            promised: None,
            in_hand_at: None,
            awaited_by: awaited_by.clone(),
            stand_ins: BTreeSet::new(),
            is_superseded: false,
            is_relaunched: false,
            is_undone: false,
        }
    }

    pub fn chain<'a>(&'a self, at: AttemptAt, fates: &'a Fates) -> Vec<&'a Who> {
        let mut chain = fates.chain(self.stop.chain());
        chain.truncate(chain.iter().position(|who| who.at == at).map_or(0, |index| index + 1));
        chain
    }

    pub fn has_paused(&self, at: AttemptAt) -> bool {
        self.stop.at() == at
    }
}

impl Engine {
    pub(crate) fn tell_launch(&mut self, peer: PeerId, command: LaunchCommand) {
        self.command(peer, Command::Launch(Box::new(command)));
    }

    /// The lowest failure in the chain decides.
    pub(crate) fn judge<'a>(&'a self, chain: impl Chain<'a>) -> Disposition {
        let (fates, orphans) = (&self.retries.fates, &self.retries.orphans.all);
        let chain = fates.chain(chain);
        let Some(failed) = chain.iter().rposition(|who| fates.of(who).is_some()) else {
            return Disposition::Counts;
        };
        let is_open = |who: &&Who| {
            fates.of(who).is_none_or(Fate::may_run)
                && orphans.get(&who.at).is_some_and(|it| !it.is_superseded || it.promised.is_some())
        };
        if chain[failed..].iter().any(is_open) {
            Disposition::Counts
        } else if chain.iter().filter_map(|who| fates.of(who)).all(|fate| fate == Fate::Raised) {
            Disposition::LeftRunning
        } else {
            Disposition::Replaced
        }
    }

    /// Enters the attempts from each stop's highest failure down. `news` is a task that has just failed.
    pub(crate) fn enter_orphans(&mut self, stops: &[Arc<Stop>], news: Option<TaskId>) {
        let (fates, orphans, mut watches) = (&self.retries.fates, &mut self.retries.orphans, BTreeMap::new());
        for stop in stops.iter().take_while(|_| !fates.is_empty()) {
            let (mut lowest, mut is_news, mut awaited_by) = (None, false, BTreeSet::new());
            for who in fates.chain(stop.chain()) {
                lowest = fates.of(who).or(lowest);
                is_news |= news == Some(who.task);
                let is_over = orphans.closed.contains(&who.at) || self.peers.is_evicted(who.at.peer);
                let Some(fate) = lowest.filter(|_| !is_over) else { continue };
                let must_watch = is_news || !orphans.all.contains_key(&who.at);
                let orphan = orphans.all.entry(who.at).or_insert_with(|| Orphan::new(stop, &awaited_by));
                if who.at == stop.at() {
                    orphan.stop = stop.clone();
                }
                awaited_by.extend(&orphan.awaited_by);
                if must_watch {
                    orphan.key = None;
                    watches.insert(who.at, !matches!(fate, Fate::Raised | Fate::TimedOut));
                }
            }
        }
        for (at, was_lost) in watches {
            self.tell_launch(at.peer, LaunchCommand::Watch { ticket: at.ticket, was_lost });
        }
    }

    /// The attempt can no longer be adopted. With `abandon`, it is ended too.
    pub(crate) fn close_orphan(&mut self, at: AttemptAt, abandon: bool) {
        self.retries.note_change();
        if self.retries.orphans.all.remove(&at).is_some() {
            self.retries.orphans.closed.insert(at);
            if abandon {
                self.tell_launch(at.peer, LaunchCommand::Abandon(at.ticket));
            }
        }
    }

    /// For work that is ended unseen: no attempt above it may come to count.
    pub(crate) fn close_chain(&mut self, chain: &[Who]) {
        let fates = &self.retries.fates;
        let chain = fates.chain(chain);
        let failed = chain.iter().rposition(|who| fates.of(who).is_some()).unwrap_or(chain.len());
        for at in chain[failed..].iter().map(|who| who.at).collect::<Vec<_>>() {
            self.close_orphan(at, true);
        }
    }

    pub(crate) fn on_orphan_key(&mut self, at: AttemptAt, version: u64, key: CallKey, is_running: bool) {
        if let Some(orphan) = self.retries.orphans.all.get_mut(&at) {
            (orphan.key, orphan.is_running) = (Some((version, key)), is_running);
            orphan.promised = None;
        }
    }

    pub(crate) fn on_adopted(&mut self, at: AttemptAt) {
        let (fates, orphans) = (&self.retries.fates, &mut self.retries.orphans);
        let Some(Promise { chain, superseded, .. }) =
            orphans.all.get_mut(&at).and_then(|it| it.promised.take())
        else {
            return;
        };
        let kept: BTreeSet<_> = fates.chain(&chain).iter().map(|who| who.at).collect();
        let old = orphans.all[&at].chain(at, fates);
        let above: Vec<_> = old.iter().map(|who| who.at).filter(|at| !kept.contains(at)).collect();
        let robbed =
            old.last().map(|who| who.task).filter(|it| chain.last().is_some_and(|new| new.task != *it));
        orphans.taken_from.extend(robbed);
        let ended = robbed.filter(|_| !orphans.all[&at].is_running);
        orphans.adopted.extend(orphans.all[&at].is_running.then_some(at));
        let (mut inside, mut shown) = (Vec::new(), Vec::new());
        for (&own, orphan) in &orphans.all {
            let mut between = orphan.chain(own, fates).into_iter().skip_while(|who| who.at != at);
            // What is below a later failure is still that retry's to adopt.
            if between.next().is_some() && between.all(|who| fates.of(who).is_none()) {
                inside.push(own);
                shown.extend(orphan.in_hand_at.map(|_| orphan.stop.clone()));
            }
        }
        let inside: Vec<_> = inside.iter().filter_map(|own| orphans.all.remove_entry(own)).collect();
        let failed =
            fates.ancestry(&chain).find_map(|who| fates.of(who)).and(chain.last()).map(|who| who.task);
        self.retries.fates.note_adoption(at, chain);
        ended.into_iter().for_each(|task| self.fail_follows_of_adopted_result(task));
        above.into_iter().for_each(|at| self.close_orphan(at, true));
        shown.iter().for_each(|stop| {
            self.report_orphan(stop, EventKind::Adopted, "was taken over by its retried caller")
        });
        // The adopter's own failure may have been reported first, and its retry may be on its way to them.
        failed.into_iter().for_each(|task| self.enter_orphans_below(task, false));
        for above in superseded {
            self.retries.orphans.all.entry(above).and_modify(|orphan| orphan.is_superseded = true);
        }
        for (own, old) in inside {
            self.retries.orphans.all.entry(own).and_modify(|new| new.awaited_by.extend(old.awaited_by));
        }
    }

    /// One that waits for an adoption to replace a lost ref would keep a followed ref from its reader for a minute.
    pub(crate) fn hurry_replaced_ancestors(&mut self, stop: &Stop) {
        let is_replaced = |at: &AttemptAt| {
            self.retries.orphans.all.get(at).is_some_and(|it| it.is_superseded && it.promised.is_none())
        };
        let replaced = self.retries.fates.ancestry(stop.chain()).map(|who| who.at).filter(is_replaced);
        for at in replaced.collect::<Vec<_>>() {
            self.tell_launch(at.peer, LaunchCommand::Relaunched(at.ticket));
        }
    }

    pub(crate) fn report_orphan(&mut self, stop: &Stop, kind: EventKind, what: &str) {
        self.event(kind, Some(stop.task), Some(stop.node.clone()), format!("{stop} {what}"));
    }

    pub(crate) fn on_replay_ended(&mut self, task: TaskId) {
        let (fates, mut missed) = (&self.retries.fates, Vec::new());
        for (at, orphan) in &mut self.retries.orphans.all {
            let is_retried = orphan.chain(*at, fates).iter().any(|who| who.task == task);
            if orphan.awaited_by.remove(&task) && is_retried && orphan.in_hand_at.is_some() {
                orphan.awaited_by.clear();
                missed.push(orphan.stop.clone());
            }
        }
        let what = "was not launched again by its retried caller, so nobody will read its result";
        missed.iter().for_each(|stop| self.report_orphan(stop, EventKind::Orphaned, what));
    }

    /// Passes a cancellation on to the attempts below the task that have lost their parents, or come to.
    pub(crate) fn on_cancelled(&mut self, task: TaskId) {
        let (fates, mut below) = (&self.retries.fates, BTreeSet::new());
        for stop in self.guarded_stops() {
            let chain = fates.chain(stop.chain()).into_iter();
            below.extend(chain.skip_while(|who| who.task != task).map(|who| who.at));
        }
        if !below.is_empty() {
            self.retries.cancelled.insert(task);
            self.retries.note_change();
        }
        let awaited = self.retries.orphans.all.iter().filter(|(_, it)| it.awaited_by.contains(&task));
        below.extend(awaited.map(|(at, _)| *at));
        below.into_iter().for_each(|at| self.tell_launch(at.peer, LaunchCommand::Abandon(at.ticket)));
    }
}

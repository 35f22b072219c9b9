//! The launches that wait for the session's word, and the one place where each gets it.
//!
//! | an orphan of the launch's function has | the launch |
//! |---|---|
//! | the same key | adopts it, unless somebody could tell (`deeds`) |
//! | another key, and the launch repeats one of its known siblings | runs |
//! | any other key, so the launch may be its twin | waits while the orphan is paused, and a little longer |

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use hopstep_protocol::debug::{
    AttemptAt, CallKey, Clearance, Comparison, LaunchCommand, LaunchNotice, Question, Renames, Stray, Who,
};
use hopstep_protocol::{JobId, PeerId, TaskId};

use crate::engine::Engine;
use crate::engine::adoption::orphans::{Disposition, Orphan, Promise};
use crate::engine::peer_waits::Heard;
use crate::limits::{REPORT_TWIN_AFTER, STEPPING_TWIN_PATIENCE, TWIN_PATIENCE};
use crate::{EventKind, Stop, StopKey};

#[derive(Default)]
pub(crate) struct Launches {
    /// Oldest first.
    waiting: Vec<Launch>,
    /// As the subscribers were last told: the tasks whose timers stand still, on their way to a paused orphan.
    pub replaying: BTreeSet<TaskId>,
    /// As they were last told too: the jobs in which every launch asks.
    pub guarded: BTreeSet<JobId>,
    /// When a wait ends by the clock.
    pub next_review: Option<Duration>,
    /// The stops that were paused or in a step at the last review.
    in_hand: Vec<StopKey>,
}

struct Launch {
    owner: PeerId,
    task: TaskId,
    question: Question,
    asked_at: Duration,
    is_key_due: bool,
    key: Option<CallKey>,
    /// The user has heard that it waits for a relative.
    is_reported: bool,
    /// The pause for which its owner has heard that it waits.
    awaits_pause: Option<AttemptAt>,
}

/// An orphan that a launch may stand for.
struct Candidate<'a> {
    at: AttemptAt,
    orphan: &'a Orphan,
    chain: Vec<&'a Who>,
}

/// The attempts that are paused or in a step, and those that are so or are above one.
struct InHand {
    own: BTreeSet<AttemptAt>,
    above: BTreeSet<AttemptAt>,
}

enum Decision {
    Run,
    Adopt(AttemptAt, u64, Renames),
    Abandon,
    SendKey,
    /// For a key, an adoption, the values of its refs or the end of the session's word, and at most until then.
    Wait(Option<Duration>),
    /// For an orphan to resume, or else to end until then.
    Twin(AttemptAt, Option<Duration>),
    /// For this stop to resume, or else until then.
    Relative(Arc<Stop>, Option<Duration>),
}

impl Engine {
    /// For tests of cost: how many pairs of a launch and a stop have been looked at closely.
    pub fn launches_compared(&self) -> u64 {
        self.retries.siblings.comparisons.get()
    }

    pub(crate) fn on_launch_notice(&mut self, from: PeerId, notice: LaunchNotice) {
        let at = |ticket| AttemptAt { peer: from, ticket };
        self.retries.note_change();
        match notice {
            _ if self.peers.is_evicted(from) => {}
            LaunchNotice::Asks(question) => {
                let Some(task) = question.chain.last().map(|who| who.task) else { return };
                // A new node's question can come before the news that it has joined.
                if !from.is_guest() && !self.peers.live_nodes().any(|node| node == from) {
                    self.send_guards_to_newcomer(from);
                }
                for retried in self.retries.fates.note_retries(&question.chain) {
                    self.enter_orphans_below(retried, false);
                }
                let (asked_at, (is_key_due, key, is_reported, awaits_pause)) = (self.now, Default::default());
                let launch = Launch {
                    owner: from,
                    task,
                    question,
                    asked_at,
                    is_key_due,
                    key,
                    is_reported,
                    awaits_pause,
                };
                self.retries.launches.waiting.push(launch);
            }
            LaunchNotice::LaunchKey(task, key) => {
                let mut waiting = self.retries.launches.waiting.iter_mut();
                waiting
                    .rfind(|it| (it.owner, it.task) == (from, task))
                    .into_iter()
                    .for_each(|it| it.key = Some(key.clone()));
            }
            LaunchNotice::MayBeCopy(ticket, question, descent) => {
                self.retries.copies.note_question(at(ticket), question, descent)
            }
            LaunchNotice::Restless(ticket, copy) => self.retries.copies.note_restless(at(ticket), copy),
            LaunchNotice::NewJob(job) => self.retries.fates.forget(job.0),
            LaunchNotice::Found(rival) => self.retries.rivals.note_found(rival),
            LaunchNotice::KnownAs(ticket, chain) => self.retries.fates.note_adoption(at(ticket), chain),
            LaunchNotice::Launched(ticket, digests) => self.retries.siblings.note(at(ticket), digests),
            LaunchNotice::LentRef(chain) => chain.into_iter().for_each(|at| self.retries.lenders.insert(at)),
            LaunchNotice::MayHaveReset(ticket, deed) => {
                self.retries.resets.entry(at(ticket)).or_default().add(deed);
            }
            LaunchNotice::MayHaveConsumed(chain, deed) => self.retries.doers.note(chain, deed),
            LaunchNotice::Withdrawn(task) => self.forget_launches(|owner, its| (owner, its) == (from, task)),
            LaunchNotice::OrphanKey { ticket, version, key, is_running } => {
                self.on_orphan_key(at(ticket), version, key, is_running)
            }
            LaunchNotice::Adopted(ticket) => self.on_adopted(at(ticket)),
            LaunchNotice::Over(ticket) => self.close_orphan(at(ticket), false),
            LaunchNotice::ReplayEnded(task) => self.on_replay_ended(task),
            LaunchNotice::Cancelled(task) => self.on_cancelled(task),
            LaunchNotice::Ended(ticket) => {
                self.guards.ended.insert(at(ticket));
                self.retries.orphans.adopted.remove(&at(ticket));
            }
            LaunchNotice::Dropped(stray) => {
                let stray = Stray { node: from, ..stray };
                self.retries.dropped.insert(stray);
                self.hear(from, Heard::Dropped(stray));
            }
        }
    }

    /// An orphan that was promised to one of them gets a new key, after which that launch cannot adopt it.
    pub(crate) fn forget_launches(&mut self, is_gone: impl Fn(PeerId, TaskId) -> bool) {
        self.retries.launches.waiting.retain(|it| !is_gone(it.owner, it.task));
        self.revoke_promises(|_, it| it.chain.last().is_some_and(|who| is_gone(it.owner, who.task)));
    }

    fn revoke_promises(&mut self, is_void: impl Fn(&Self, &Promise) -> bool) {
        let promised = self.retries.orphans.all.iter().filter(|(_, it)| it.key.is_some());
        let void =
            promised.filter(|(_, it)| it.promised.as_ref().is_some_and(|promise| is_void(self, promise)));
        for at in void.map(|(at, _)| *at).collect::<Vec<_>>() {
            self.retries.orphans.all.entry(at).and_modify(|orphan| orphan.key = None);
            self.tell_launch(at.peer, LaunchCommand::Watch { ticket: at.ticket, was_lost: true });
        }
    }

    pub(crate) fn review_launches(&mut self) {
        let is_due = self.retries.launches.next_review.take_if(|at| *at <= self.now).is_some();
        let has_changed = self.retries.take_change();
        if has_changed {
            self.publish_guarded();
            self.publish_ancestors();
        }
        if has_changed && self.retries.orphans.all.is_empty() && self.stops_in_hand().next().is_none() {
            self.retries.resets.clear();
        }
        let Launches { waiting, replaying, in_hand, .. } = &self.retries.launches;
        let is_idle = waiting.is_empty() && replaying.is_empty() && self.retries.orphans.all.is_empty();
        // Stops and steps end in many ways, so each is seen here and not reported from there.
        let has_moved = || !self.keys_in_hand().eq(in_hand.iter().copied());
        if is_idle || self.ending.is_some() || !(has_changed || is_due || has_moved()) {
            return;
        }
        self.retries.launches.in_hand = self.keys_in_hand().collect();
        self.revoke_promises(|engine, promise| engine.judge(&promise.chain) == Disposition::Replaced);
        let in_hand = self.note_in_hand();
        let mut cleared = Vec::new();
        let mut waiting = std::mem::take(&mut self.retries.launches.waiting);
        // Of equal calls, the one that stands where the orphan stood has the first turn.
        let (mut first, mut rest) = (Vec::new(), Vec::new());
        for (index, launch) in waiting.iter().enumerate() {
            if self.stands_in_place(launch) { first.push(index) } else { rest.push(index) }
        }
        let is_anothers_turn = waiting.iter().any(|it| it.is_key_due && it.key.is_none());
        let mut is_answered = vec![false; waiting.len()];
        for index in first.into_iter().chain(rest) {
            let launch = &mut waiting[index];
            self.end_undone_orphans(launch);
            let decision = self.decide(launch, &in_hand, is_anothers_turn);
            let clearance = self.act_on(launch, decision, &in_hand);
            is_answered[index] = clearance.is_some();
            cleared.extend(clearance.map(|it| (launch.owner, launch.task, it)));
        }
        let mut is_answered = is_answered.into_iter();
        waiting.retain(|_| is_answered.next() == Some(false));
        self.retries.launches.waiting = waiting;
        self.publish_ancestors();
        self.publish_replaying(&in_hand);
        for (owner, task, mut clearance) in cleared {
            if let Clearance::Run { version, .. } = &mut clearance
                && self.retries.launches.replaying.contains(&task)
            {
                *version = self.config_version();
            }
            self.tell_launch(owner, LaunchCommand::Clear(task, clearance));
        }
    }

    fn keys_in_hand(&self) -> impl Iterator<Item = StopKey> {
        self.stops_in_hand().chain(self.stops_in_play().map(|(stop, _)| stop)).map(|stop| stop.key)
    }

    fn note_in_hand(&mut self) -> InHand {
        let own: BTreeSet<_> = self.stops_in_hand().map(|stop| stop.at()).collect();
        let above = self.stops_in_hand().flat_map(|stop| self.retries.fates.chain(stop.chain()));
        let above = above.map(|who| who.at).collect();
        for (at, orphan) in &mut self.retries.orphans.all {
            // `Duration::MAX` stands for now, until the review that finds it let go.
            orphan.in_hand_at = if own.contains(at) {
                Some(Duration::MAX)
            } else {
                orphan.in_hand_at.map(|it| it.min(self.now))
            };
        }
        InHand { own, above }
    }

    fn candidates<'a>(&'a self, launch: &'a Launch, chain: &[&Who]) -> Vec<Candidate<'a>> {
        let (fates, Some(new)) = (&self.retries.fates, chain.last()) else { return Vec::new() };
        let is_same_function = |at: AttemptAt, orphan: &Orphan| {
            let is_it = |old: &Who| old.at == at && (old.depth, &old.function) == (new.depth, &new.function);
            orphan.stop.job == launch.question.job && fates.ancestry(orphan.stop.chain()).any(is_it)
        };
        let strangers = self.retries.siblings.strangers_to(&launch.question);
        let all = self.retries.orphans.all.iter();
        let all = all.filter(|(at, orphan)| !strangers.has(&orphan.stop) && is_same_function(**at, orphan));
        all.map(|(at, orphan)| Candidate { at: *at, orphan, chain: orphan.chain(*at, fates) })
            .filter(|it| {
                fates.is_retry_of(&it.chain, chain) && !self.retries.siblings.are_apart(&it.chain, chain)
            })
            .collect()
    }

    /// A launch with no key has no candidate yet, or none at all.
    fn stands_in_place(&self, launch: &Launch) -> bool {
        launch.key.is_some() && {
            let chain = self.retries.fates.chain(&launch.question.chain);
            self.candidates(launch, &chain)
                .iter()
                .any(|it| self.retries.siblings.is_in_place(&it.chain, &chain))
        }
    }

    fn end_undone_orphans(&mut self, launch: &Launch) {
        let may_reset = |who| self.resets_by(who).next().is_some();
        if self.retries.doers.is_empty() && !launch.question.chain.iter().any(may_reset) {
            return;
        }
        let chain = self.retries.fates.chain(&launch.question.chain);
        let is_news = |it: &&Candidate| {
            let key = it.orphan.key.as_ref().filter(|_| !it.orphan.is_undone);
            key.is_some_and(|(_, key)| self.is_undone(&it.chain, key, &chain))
        };
        for at in Vec::from_iter(self.candidates(launch, &chain).iter().filter(is_news).map(|it| it.at)) {
            let is_undone = self.end_unless_adopted(at);
            self.retries.orphans.all.entry(at).and_modify(|orphan| orphan.is_undone = is_undone);
        }
    }

    fn decide(&self, launch: &Launch, in_hand: &InHand, only_in_place: bool) -> Decision {
        match self.judge(&launch.question.chain) {
            Disposition::Counts => {}
            // Its owner lost touch with the attempt, and so did not hear that it has been adopted.
            Disposition::LeftRunning if self.retries.orphans.taken_from.contains(&launch.task) => {
                return Decision::Abandon;
            }
            Disposition::LeftRunning => {
                let may_stop =
                    self.repeats_adopted(&launch.question) || self.repeats_orphan(&launch.question);
                let otherwise = if may_stop { Decision::Wait(None) } else { Decision::Run };
                let successor = self.paused_successor(&launch.question);
                return successor.map_or(otherwise, |(stop, until)| Decision::Relative(stop, until));
            }
            Disposition::Replaced => return Decision::Abandon,
        }
        let run = || match self.paused_relative(&launch.question) {
            Some((stop, until)) => Decision::Relative(stop, until),
            // It may repeat a task on an evicted node, which can still move on the session's word.
            None if self.now < self.word_runs_out(None) => Decision::Wait(Some(self.word_runs_out(None))),
            None => Decision::Run,
        };
        let chain = self.retries.fates.chain(&launch.question.chain);
        let mut candidates = self.candidates(launch, &chain);
        if candidates.is_empty() {
            return run();
        }
        let Some(key) = &launch.key else { return Decision::SendKey };
        candidates.sort_by_key(|it| !self.retries.siblings.is_in_place(&it.chain, &chain));
        let (mut wait, mut twin, mut promised) = (None, None, None);
        for Candidate { at, orphan, chain: old } in &candidates {
            let Some((version, old_key)) = &orphan.key else { return Decision::Wait(None) };
            // An ancestor that is paused itself is adopted whole, or keeps its twin from coming this far.
            let is_inside = old.iter().any(|who| who.at != *at && self.is_kept_whole(who.at, in_hand));
            // A twin of it is paused or above a pause, so this one must not come to count, and to stop beside that.
            let is_overtaken = orphan.is_superseded
                && candidates.iter().any(|it| {
                    in_hand.above.contains(&it.at) && self.retries.fates.is_retry_of(old, &it.chain)
                });
            let is_promised = |other: AttemptAt| {
                self.retries.orphans.all.get(&other).is_some_and(|it| it.promised.is_some())
            };
            let is_taken = old.iter().any(|who| is_promised(who.at)) || self.has_promise_below(*at);
            let values_due = launch.asked_at + TWIN_PATIENCE;
            let would_show = orphan.is_undone
                || self.is_undone(old, old_key, &chain)
                || self.may_be_held_by_others(old, &chain);
            match if would_show { Comparison::Different } else { old_key.compare(key) } {
                Comparison::Equal(_)
                    if is_taken || only_in_place && !self.retries.siblings.is_in_place(old, &chain) =>
                {
                    wait = Some(None);
                    continue;
                }
                Comparison::Equal(renames) if !is_inside && !is_overtaken => {
                    return Decision::Adopt(*at, *version, renames);
                }
                Comparison::Pending if self.now < values_due => {
                    wait = wait.or(Some(Some(values_due)));
                    continue;
                }
                _ if orphan.promised.is_some() && orphan.is_running => promised = Some(Decision::Wait(None)),
                _ => {}
            }
            // Once resumed it may finish, in case the launch was a sibling and its own call is yet to come.
            let until = orphan.in_hand_at.map(|at| at.saturating_add(TWIN_PATIENCE));
            // A step may be waiting for a launch that does not stand in the orphan's place.
            let is_in_place = || self.retries.siblings.is_in_place(old, &chain);
            let until = self.step_runs_out(*at).filter(|_| !is_in_place()).or(until);
            let is_between = in_hand.above.contains(at) && !in_hand.own.contains(at);
            if orphan.is_running && !is_between && until.is_some_and(|until| self.now < until) {
                twin = twin.or(Some(Decision::Twin(*at, until.filter(|until| *until < Duration::MAX))));
            }
        }
        wait.map(Decision::Wait).or(twin).or(promised).unwrap_or_else(run)
    }

    /// For an attempt that is in a step, and is not paused.
    fn step_runs_out(&self, at: AttemptAt) -> Option<Duration> {
        let steps = self.steps.values().filter(|step| step.origin().is_some_and(|stop| stop.at() == at));
        let until = steps.map(|step| step.began + STEPPING_TWIN_PATIENCE).max();
        until.filter(|_| self.stops.held().all(|stop| stop.at() != at))
    }

    fn is_kept_whole(&self, at: AttemptAt, in_hand: &InHand) -> bool {
        in_hand.own.contains(&at) && self.retries.orphans.all.contains_key(&at)
    }

    fn has_promise_below(&self, at: AttemptAt) -> bool {
        let mut promised = self.retries.orphans.all.iter().filter(|(_, it)| it.promised.is_some());
        promised.any(|(own, it)| it.chain(*own, &self.retries.fates).iter().any(|who| who.at == at))
    }

    fn promise(
        &mut self,
        launch: &Launch,
        at: AttemptAt,
        version: u64,
        renames: Renames,
        in_hand: &InHand,
    ) -> Clearance {
        let promise =
            Promise { owner: launch.owner, chain: launch.question.chain.clone(), superseded: Vec::new() };
        let earlier =
            self.retries.orphans.all.get_mut(&at).and_then(|orphan| orphan.promised.replace(promise));
        debug_assert!(earlier.is_none(), "an orphan is promised to one launch at a time");
        let is_caught = self.stands_for_caught(&launch.question.chain)
            || self.retries.taken.iter().any(|stop| stop.at() == at);
        Clearance::Adopt { at, version, renames, is_caught, is_paused: in_hand.above.contains(&at) }
    }

    fn act_on(&mut self, launch: &mut Launch, decision: Decision, in_hand: &InHand) -> Option<Clearance> {
        let (task, report_at) = (launch.task, launch.asked_at + REPORT_TWIN_AFTER);
        let what = format!("keeps task {task} waiting, which a retried caller has launched");
        let pause = match &decision {
            Decision::Relative(stop, None) => Some(stop.at()),
            Decision::Twin(at, None) if self.now >= report_at => Some(*at),
            _ => None,
        };
        if let Some(at) = pause.filter(|at| launch.awaits_pause.replace(*at) != Some(*at)) {
            self.tell_launch(launch.owner, LaunchCommand::AwaitsPause(task, at));
        }
        match decision {
            Decision::Run => return Some(self.let_run(launch)),
            Decision::Adopt(at, version, renames) => {
                return Some(self.promise(launch, at, version, renames, in_hand));
            }
            Decision::Abandon => {
                self.close_chain(&launch.question.chain);
                return Some(Clearance::Abandon);
            }
            Decision::SendKey if !std::mem::replace(&mut launch.is_key_due, true) => {
                self.tell_launch(launch.owner, LaunchCommand::SendKey(task))
            }
            Decision::SendKey => {}
            Decision::Wait(until) => self.review_at(until),
            // A sibling is often let go a moment later, when the orphan's own call comes.
            Decision::Twin(..) if self.now < report_at => self.review_at(Some(report_at)),
            Decision::Twin(at, until) => {
                self.review_at(until);
                let orphan = self.retries.orphans.all.get_mut(&at)?;
                orphan.awaited_by.insert(task);
                if !std::mem::replace(&mut orphan.is_relaunched, true) {
                    let stop = orphan.stop.clone();
                    self.tell_launch(at.peer, LaunchCommand::Relaunched(at.ticket));
                    let why = self.why_relaunched(launch, at);
                    self.report_orphan(&stop, EventKind::Relaunched, &format!("{what} {why}"));
                    let (fates, orphan) = (&self.retries.fates, &self.retries.orphans.all[&at]);
                    let (old, new) = (orphan.chain(at, fates), fates.chain(&launch.question.chain));
                    if self.resets(&old, &new).next().is_some() {
                        self.end_unless_adopted(at);
                    }
                }
            }
            Decision::Relative(stop, until) => {
                self.review_at(until);
                if until.is_none() && !std::mem::replace(&mut launch.is_reported, true) {
                    self.report_orphan(
                        &stop,
                        EventKind::Relaunched,
                        &format!("{what} and which may be the same call"),
                    );
                }
            }
        }
        None
    }

    fn why_relaunched(&self, launch: &Launch, at: AttemptAt) -> &'static str {
        let (fates, orphan) = (&self.retries.fates, &self.retries.orphans.all[&at]);
        let (old, new) = (orphan.chain(at, fates), fates.chain(&launch.question.chain));
        if orphan.key.as_ref().is_some_and(|(_, key)| self.is_undone(&old, key, &new)) {
            "after it may have reset a file, an actor or a service that the paused task has used"
        } else if self.may_be_held_by_others(&old, &new) {
            "while an actor or a saved job may hold the paused task's ref"
        } else {
            "with other arguments"
        }
    }

    fn review_at(&mut self, time: Option<Duration>) {
        let next = &mut self.retries.launches.next_review;
        *next = next.iter().copied().chain(time).min();
    }

    fn let_run(&mut self, launch: &Launch) -> Clearance {
        let (fates, job) = (&self.retries.fates, launch.question.job);
        let chain = fates.chain(&launch.question.chain);
        let depth = chain.last().map_or(0, |who| who.depth);
        let twins: Vec<_> = self.candidates(launch, &chain).iter().map(|it| it.at).collect();
        self.retries.rivals.note_launch(job, &launch.question.chain);
        let (mut outwaited, mut was_held) = (Vec::new(), false);
        let strangers = self.retries.siblings.strangers_to(&launch.question);
        let is_concerned = |it: &Orphan| {
            it.stop.job == job
                && (it.promised.is_some() || it.awaited_by.contains(&launch.task) || !strangers.has(&it.stop))
        };
        for (at, orphan) in self.retries.orphans.all.iter_mut().filter(|(_, it)| is_concerned(it)) {
            // The adopter's ancestors enter the table only with the adoption.
            if let Some(Promise { chain: adopter, superseded, .. }) = &mut orphan.promised {
                let twin = self.retries.siblings.counterpart(&fates.chain(&*adopter), &chain, fates);
                superseded.extend(twin.map(|who| who.at));
                superseded.extend(adopter.iter().filter(|who| who.task == launch.task).map(|who| who.at));
            }
            let old = orphan.chain(*at, fates);
            let is_in_place =
                fates.is_retry_of(&old, &chain) && self.retries.siblings.is_in_place(&old, &chain);
            let own_depth = old.last().map_or(0, |who| who.depth);
            let has_waited = orphan.awaited_by.contains(&launch.task) && own_depth == depth;
            was_held |= has_waited;
            let is_let_go = orphan.has_paused(*at) && orphan.in_hand_at != Some(Duration::MAX);
            let is_late = orphan.in_hand_at.is_some_and(|at| at.saturating_add(TWIN_PATIENCE) <= self.now);
            outwaited
                .extend((has_waited && is_let_go && is_late && orphan.promised.is_none()).then_some(*at));
            if is_in_place && own_depth > depth {
                orphan.awaited_by.insert(launch.task);
                orphan.stand_ins.insert(depth);
            } else if own_depth > depth && orphan.stand_ins.contains(&depth) {
                // It has only waited, as a possible twin of that ancestor.
                orphan.awaited_by.remove(&launch.task);
            } else if own_depth == depth {
                orphan.awaited_by.remove(&launch.task);
                orphan.is_superseded |=
                    twins.contains(at) || is_in_place && orphan.in_hand_at != Some(Duration::MAX);
            }
        }
        outwaited.into_iter().for_each(|at| self.close_orphan(at, true));
        let is_caught = self.stands_for_caught(&launch.question.chain) || was_held;
        Clearance::Run { is_caught, version: 0 }
    }

    /// What an older attempt has left does not know that it has been replaced, and would launch without asking.
    fn publish_guarded(&mut self) {
        let is_in_retry = |stop: &&Arc<Stop>| self.is_in_retry(stop);
        let guarded: BTreeSet<_> = self.stops_in_hand().filter(is_in_retry).map(|stop| stop.job).collect();
        if guarded != self.retries.launches.guarded && self.ending.is_none() {
            self.retries.launches.guarded = guarded;
            self.push_config(|_| {});
        }
    }

    fn publish_replaying(&mut self, in_hand: &InHand) {
        let (fates, mut replaying) = (&self.retries.fates, BTreeSet::new());
        for (_, orphan) in self.retries.orphans.all.iter().filter(|(at, _)| in_hand.own.contains(at)) {
            // An attempt whose launch waits for the orphan has come to it. That attempt's own retry has not.
            let is_twin = |it: &&Launch| orphan.is_relaunched && orphan.awaited_by.contains(&it.task);
            let twins = self.retries.launches.waiting.iter().filter(is_twin);
            let above = twins.flat_map(|it| fates.chain(&it.question.chain));
            let arrived: BTreeSet<_> =
                above.filter(|who| fates.of(who).is_none()).map(|who| who.task).collect();
            replaying.extend(orphan.awaited_by.difference(&arrived));
        }
        if replaying != self.retries.launches.replaying {
            self.retries.launches.replaying = replaying;
            self.push_config(|_| {});
        }
    }
}

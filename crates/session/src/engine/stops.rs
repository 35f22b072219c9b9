//! Which pauses are shown, and how each ends: resumed, or lost.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hopstep_protocol::debug::{AttemptAt, Command, Hop, Motion, Reason, StepId, StopId, Stopped, Who};
use hopstep_protocol::{PeerId, Ticket};

use super::Engine;
use super::errands::{Expect, Heard};
use super::retries::Worth;
use super::steps::Landing;
use crate::limits::{ACK_WITHIN, ATTACH_BEFORE_SHOWING, MAX_LOST_STOPS, MAX_PAUSED};
use crate::{CallId, Error, EventKind, Reply, Result, Stop, StopGroup, StopKey, Update};

#[derive(Default)]
pub(super) struct Stops {
    /// Every pause that has neither resumed nor been lost for good.
    held: BTreeMap<StopKey, Held>,
    /// Why each lost stop is. One that is also held is on a silent machine, and may come back.
    lost: BTreeMap<StopKey, String>,
    /// Pauses that were told to run on unseen, and have yet to.
    leaving: BTreeSet<(PeerId, StopId)>,
    last_key: u64,
    /// Hits that ran on because of the limit.
    passed: u64,
}

struct Held {
    stop: Arc<Stop>,
    /// The step whose `Move` is on its way.
    moving: Option<StepId>,
    /// False while it is vetted, or while its job is being attached, which fills in its backtrace.
    shown: bool,
}

impl Stops {
    pub fn peers(&self) -> impl Iterator<Item = PeerId> + '_ {
        self.held().map(|stop| stop.at().peer)
    }

    /// Those on silent machines too.
    pub fn held(&self) -> impl Iterator<Item = &Arc<Stop>> {
        self.held.values().map(|held| &held.stop)
    }

    pub fn loss(&self, key: StopKey) -> Option<Error> {
        self.lost.get(&key).map(|why| Error::MachineLost(why.clone()))
    }

    pub fn usable(&self, key: StopKey) -> Result<Arc<Stop>> {
        match (self.loss(key), self.held.get(&key)) {
            (Some(error), _) => Err(error),
            (None, Some(Held { stop, moving: None, shown: true })) => Ok(stop.clone()),
            (None, Some(_)) => Err(Error::NotPaused("a step from this stop is already under way".into())),
            (None, None) => Err(Error::NotPaused(
                "the task has run on since this stop: use the stop that the last step returned".into(),
            )),
        }
    }

    pub fn is_moving(&self, key: StopKey, step: StepId) -> bool {
        self.held.get(&key).is_some_and(|held| held.moving == Some(step))
    }

    /// Makes the stop usable again, if the step had not yet moved it.
    pub fn call_off(&mut self, key: StopKey, step: StepId) {
        if let Some(held) = self.held.get_mut(&key) {
            held.moving.take_if(|moving| *moving == step);
        }
    }

    pub fn retrace(&mut self, from: PeerId, who: &Who, lineage: &[Arc<Hop>]) {
        let at = AttemptAt { peer: from, ticket: who.at.ticket };
        for held in self.held.values_mut().filter(|held| held.stop.at() == at) {
            Arc::make_mut(&mut held.stop).retrace(Who { at, ..who.clone() }, lineage.to_vec());
        }
    }

    fn matching(&self, test: impl Fn(&Stop) -> bool) -> Vec<Arc<Stop>> {
        self.held().filter(|stop| test(stop)).cloned().collect()
    }
}

impl Engine {
    /// Every stop that can be used, oldest first.
    pub fn stops(&self) -> Vec<Arc<Stop>> {
        self.stops.matching(|stop| self.stops.usable(stop.key).is_ok())
    }

    pub fn stop_groups(&self) -> Vec<StopGroup> {
        let mut groups: Vec<StopGroup> = Vec::new();
        for stop in self.stops() {
            let is_alike = |first: &Stop| {
                matches!(stop.reason, Reason::Breakpoint(_) | Reason::Hardcoded | Reason::Raised(_))
                    && (first.line, &first.file, first.reason_name())
                        == (stop.line, &stop.file, stop.reason_name())
            };
            match groups.iter_mut().find(|group| is_alike(&group.stops[0])) {
                Some(group) => group.stops.push(stop),
                None => groups.push(StopGroup { stops: vec![stop] }),
            }
        }
        groups
    }

    pub(super) fn on_paused(&mut self, from: PeerId, mut stopped: Stopped) {
        if self.peers.is_evicted(from) {
            return;
        }
        let id = stopped.paused.stop;
        stopped.who.at = AttemptAt { peer: from, ticket: id.ticket };
        stopped.paused.step.take_if(|step| !self.steps.contains_key(step));
        let known = self.stops.held().find(|stop| stop.raw.paused.stop == id && stop.at().peer == from);
        let known = known.map(|stop| stop.key);
        if known.is_some() || self.stops.leaving.contains(&(from, id)) {
            return self.land_on_known(known, &stopped);
        }
        let Some(stop) = Stop::new(StopKey(self.stops.last_key + 1), stopped) else {
            return self.let_go(from, id);
        };
        let worth = self.judge(&stop);
        if worth == Worth::Stale {
            return self.drop_stale(&stop);
        }
        self.note_caught(&stop);
        if self.is_wanted(&stop) { self.hold(stop, worth) } else { self.let_go(from, id) }
    }

    fn drop_stale(&mut self, stop: &Stop) {
        let AttemptAt { peer, ticket } = stop.at();
        self.miss_caught(peer, Some(stop.task), "a task that launched it was lost, and runs again");
        if self.retries.is_lost(&stop.raw.who) {
            self.command(peer, Command::Discard(ticket));
        } else {
            // Ending it would cost it a retry, and something that is adopted may yet want its result.
            self.let_go(peer, stop.raw.paused.stop);
        }
        let why = format!("a task that launched {stop} was lost, and runs again from its start");
        match stop.step {
            Some(step) if self.steps.contains_key(&step) => self.fail_step(step, Error::MachineLost(why)),
            Some(step) => self.report_failure(step, stop.from, Error::MachineLost(why)),
            None => {}
        }
    }

    fn is_wanted(&mut self, stop: &Stop) -> bool {
        let hit = match &stop.reason {
            Reason::Breakpoint(ids) => self.points.hit(ids),
            _ => Vec::new(),
        };
        let counts = match stop.reason {
            Reason::Breakpoint(_) => !hit.is_empty(),
            Reason::Hardcoded | Reason::Caught | Reason::Entry | Reason::Raised(_) => true,
            // The landing of a step that has ended.
            Reason::Step | Reason::Into | Reason::Follow | Reason::Pause | Reason::Ambiguous(_) => false,
        };
        if stop.step.is_none() && counts && self.stops.held.len() >= MAX_PAUSED {
            self.points.pass(&hit);
            self.report_pause_limit(stop);
            return false;
        }
        self.remove_temporary(&hit);
        counts || stop.step.is_some()
    }

    fn report_pause_limit(&mut self, stop: &Stop) {
        self.stops.passed += 1;
        let passed = self.stops.passed;
        if passed == 10u64.pow(passed.ilog10()) {
            let detail =
                format!("{MAX_PAUSED} tasks are paused, the limit, so further hits run on: {passed} so far");
            self.event(EventKind::PauseLimit, Some(stop.task), Some(stop.node.clone()), detail);
        }
    }

    fn hold(&mut self, mut stop: Stop, worth: Worth) {
        let (key, job) = (stop.key, stop.job);
        let unattached = stop.raw.unattached;
        // The step ends now, so that no other pause can be taken for its landing.
        let landing = self.claim_landing(&mut stop);
        self.stops.last_key = key.0;
        let stop = Arc::new(stop);
        self.stops.held.insert(key, Held { stop: stop.clone(), moving: None, shown: false });
        self.retries.note_held(&stop);
        // Word of it was long on the way, and its machine has been reported silent since.
        if self.peers.is_lost(stop.at().peer) {
            self.mark_lost(&stop, &format!("{} has stopped answering", self.peers.title(stop.at().peer)));
        }
        if let Worth::HangsOn(above) = worth {
            return self.vet(&stop, above, move |engine, counts| {
                if counts || engine.stops.lost.contains_key(&key) {
                    engine.show(key, landing);
                } else if let Some(held) = engine.stops.held.remove(&key) {
                    engine.drop_stale(&held.stop);
                }
            });
        }
        if !unattached {
            return self.show(key, landing);
        }
        let late = landing.clone();
        self.attach_unasked(job, move |engine, error| match error {
            // Its ancestors' retries ask the other session, which would know nothing of this pause.
            Some(Error::Taken(why)) => {
                engine.give_back(key, Error::TaskFinished, format!("{why}, so the task runs on"))
            }
            Some(Error::Forbidden(_) | Error::TaskFinished(_)) => engine.show(key, landing),
            _ => engine.show_if_reached(key, landing),
        });
        self.after(ATTACH_BEFORE_SHOWING, move |engine| engine.show_if_reached(key, late));
    }

    /// If the attach has not come down to a pause, an ancestor is lost, and its retry could not adopt the task.
    fn show_if_reached(&mut self, key: StopKey, landing: Option<Landing>) {
        let Some(stop) = self.stops.held.get(&key).filter(|held| !held.shown).map(|it| it.stop.clone())
        else {
            return;
        };
        if !stop.raw.unattached || self.stops.lost.contains_key(&key) {
            return self.show(key, landing);
        }
        let why = format!("a task that launched {stop} is out of reach, so it runs on");
        self.give_back(key, Error::MachineLost, why);
    }

    /// Lets a stop go that has not been shown.
    fn give_back(&mut self, key: StopKey, error: fn(String) -> Error, why: String) {
        let is_unseen = |held: &&Held| !held.shown;
        let Some(stop) = self.stops.held.get(&key).filter(is_unseen).map(|it| it.stop.clone()) else {
            return;
        };
        self.stops.held.remove(&key);
        self.retries.note_change();
        self.let_go(stop.at().peer, stop.raw.paused.stop);
        if self.stops.lost.contains_key(&key) {
            return;
        }
        match stop.step {
            Some(step) => self.report_failure(step, stop.from, error(why)),
            None => self.event(EventKind::BreakpointsDropped, Some(stop.task), Some(stop.node.clone()), why),
        }
    }

    /// A step has come to a thread that was already paused.
    fn land_on_known(&mut self, key: Option<StopKey>, Stopped { paused, who, .. }: &Stopped) {
        let Some(step) = paused.step else { return };
        let Some(mut stop) = key.and_then(|key| self.stops.usable(key).ok()).map(Arc::unwrap_or_clone) else {
            // The thread is about to move, so it has to be stopped again behind that.
            return self.command(who.at.peer, Command::Pause { task: who.task, step });
        };
        let key = stop.key;
        stop.step = Some(step);
        let landing = self.claim_landing(&mut stop);
        self.stops.held.insert(key, Held { stop: Arc::new(stop), moving: None, shown: false });
        self.waiters.unqueue(key);
        self.show(key, landing);
    }

    fn show(&mut self, key: StopKey, landing: Option<Landing>) {
        let Some(held) = self.stops.held.get_mut(&key).filter(|held| !held.shown) else { return };
        held.shown = true;
        let stop = held.stop.clone();
        if self.stops.lost.contains_key(&key) {
            return;
        }
        self.update(Update::Stopped(stop.clone()));
        match landing {
            Some(landing) => self.deliver(landing.step, landing.outcome(stop)),
            None => self.announce(stop),
        }
    }

    /// Resumes a pause that nobody is to see.
    fn let_go(&mut self, peer: PeerId, stop: StopId) {
        self.stops.leaving.insert((peer, stop));
        let step = StepId(self.next_serial());
        self.command(peer, Command::Move { stop, motion: Motion::Continue, step, by: None });
    }

    pub(super) fn start_moving(&mut self, stop: &Stop, motion: Motion) -> StepId {
        let step = StepId(self.next_serial());
        self.stops.held.entry(stop.key).and_modify(|held| held.moving = Some(step));
        self.waiters.unqueue(stop.key);
        let by = Some(self.permits.grant(stop.at().peer, stop.key, step, self.now));
        self.command(stop.at().peer, Command::Move { stop: stop.id(), motion, step, by });
        step
    }

    pub(super) fn resume(&mut self, call: CallId, key: StopKey) -> Result<()> {
        let stop = self.stops.usable(key)?;
        let (peer, step) = (stop.at().peer, self.start_moving(&stop, Motion::Continue));
        self.gather([peer], Expect::Spent([key].into()), ACK_WITHIN, move |engine, _| {
            let runs_out =
                engine.stops.loss(key).and_then(|_| engine.permits.withdraw(key, step, engine.now));
            let left = runs_out.map_or(Duration::ZERO, |at| at - engine.now);
            engine.after(left, move |engine| {
                let loss = engine.stops.loss(key);
                if loss.is_some() {
                    engine.stops.call_off(key, step);
                    engine.command(peer, Command::Disarm(step));
                    engine.revive(key);
                }
                engine.reply(call, loss.map_or(Ok(Reply::Done), Err));
            });
        });
        Ok(())
    }

    pub(super) fn resume_all(&mut self, call: CallId) {
        let stops = self.stops();
        let count = stops.len();
        self.resume_these(&stops, move |engine| engine.reply(call, Ok(Reply::Count(count))));
    }

    pub(super) fn resume_these(
        &mut self,
        stops: &[Arc<Stop>],
        then: impl FnOnce(&mut Self) + Send + 'static,
    ) {
        for stop in stops {
            self.start_moving(stop, Motion::Continue);
        }
        let keys: BTreeSet<_> = stops.iter().map(|stop| stop.key).collect();
        let peers = stops.iter().map(|stop| stop.at().peer);
        self.gather(peers, Expect::Spent(keys), ACK_WITHIN, |engine, _| then(engine));
    }

    pub(super) fn check(&mut self, call: CallId, key: StopKey) {
        let peer = self.stops.held.get(&key).map(|held| held.stop.at().peer);
        self.probe(peer, move |engine, _| {
            let reply = engine.stops.loss(key).map_or(Ok(Reply::Done), Err);
            engine.reply(call, reply);
        });
    }

    pub(super) fn on_resumed(&mut self, from: PeerId, id: StopId) {
        self.stops.leaving.remove(&(from, id));
        for stop in self.stops.matching(|stop| stop.raw.paused.stop == id && stop.at().peer == from) {
            self.stops.held.remove(&stop.key);
            self.permits.close(stop.key);
            self.waiters.unqueue(stop.key);
            self.retries.note_resumed(&stop, self.now);
            self.hear(from, Heard::Resumed(stop.key));
            if self.stops.lost.remove(&stop.key).is_none() {
                self.update(Update::Resumed(stop));
            } else {
                let detail = format!("{} answers again, and {stop} has run on", self.peers.title(from));
                self.event(EventKind::MachineBack, Some(stop.task), Some(stop.node.clone()), detail);
            }
        }
    }

    pub(super) fn on_worker_lost(&mut self, from: PeerId, ticket: Ticket) {
        let why = format!("the worker process on {} has died", self.peers.name(from));
        let at = AttemptAt { peer: from, ticket };
        self.stops.matching(|stop| stop.at() == at).iter().for_each(|stop| self.permits.close(stop.key));
        self.lose_attempt(at, &why);
    }

    /// The attempt is over for good, with its stops and the steps that still need it.
    pub(super) fn lose_attempt(&mut self, at: AttemptAt, why: &str) {
        for stop in self.stops.matching(|stop| stop.at() == at) {
            self.mark_lost(&stop, why);
            self.stops.held.remove(&stop.key);
        }
        self.retries.note_over(at);
        self.fail_steps_from(at, why);
    }

    /// Returns whether the peer had any stop that was not yet reported lost.
    pub(super) fn silence_stops(&mut self, peer: PeerId, why: &str) -> bool {
        let stops = self.stops.matching(|stop| stop.at().peer == peer);
        stops.iter().filter(|stop| self.mark_lost(stop, why)).count() > 0
    }

    pub(super) fn forget_stops(&mut self, peer: PeerId) {
        self.stops.held.retain(|_, held| held.stop.at().peer != peer);
        self.stops.leaving.retain(|(on, _)| *on != peer);
        self.permits.forget(peer, self.now, |key| self.stops.held.contains_key(&key));
        self.retries.note_change();
    }

    pub(super) fn revive_stops(&mut self, peer: PeerId) {
        self.stops.matching(|stop| stop.at().peer == peer).iter().for_each(|stop| self.revive(stop.key));
    }

    /// A lost stop whose machine answers again. One that is still to move is reported when it has.
    fn revivable(&self, key: StopKey) -> Option<Arc<Stop>> {
        let held = self.stops.held.get(&key).filter(|_| self.stops.lost.contains_key(&key))?;
        (held.moving.is_none() && !self.peers.is_lost(held.stop.at().peer)).then(|| held.stop.clone())
    }

    pub(super) fn revive(&mut self, key: StopKey) {
        let Some(stop) = self.revivable(key) else { return };
        if self.permits.is_open(key) {
            return self.after_tracer(stop.at(), move |engine, has_answered| {
                if has_answered && engine.revivable(key).is_some() {
                    engine.permits.close(key);
                }
                engine.revive(key);
            });
        }
        self.stops.lost.remove(&key);
        if self.stops.usable(key).is_ok() {
            let detail =
                format!("{} answers again, and {stop} is still paused", self.peers.title(stop.at().peer));
            self.event(EventKind::MachineBack, Some(stop.task), Some(stop.node.clone()), detail);
            self.update(Update::Stopped(stop.clone()));
            self.announce(stop);
        }
    }

    /// Returns false if it already was.
    fn mark_lost(&mut self, stop: &Arc<Stop>, why: &str) -> bool {
        if self.stops.lost.contains_key(&stop.key) {
            return false;
        }
        let detail = format!("{why}, where {} (task {}) was paused", stop.task_function, stop.task);
        if self.stops.lost.len() >= MAX_LOST_STOPS {
            self.stops.lost.pop_first();
        }
        self.stops.lost.insert(stop.key, detail.clone());
        self.waiters.lose(stop.key, &detail);
        self.event(EventKind::MachineLost, Some(stop.task), Some(stop.node.clone()), detail.clone());
        self.hear(stop.at().peer, Heard::Lost(stop.key));
        match stop.step.filter(|_| self.stops.held.get(&stop.key).is_some_and(|held| !held.shown)) {
            Some(step) => self.report_failure(step, stop.from, Error::MachineLost(detail)),
            None => self.update(Update::Resumed(stop.clone())),
        }
        true
    }
}

//! Which pauses are shown as stops, and which run on unseen.

use std::sync::Arc;
use std::time::Duration;

use hopstep_protocol::PeerId;
use hopstep_protocol::debug::{AttemptAt, Command, Motion, Reason, StepId, StopId, Stopped};
use hopstep_protocol::timing::ACK_WITHIN;

use crate::engine::Engine;
use crate::engine::adoption::orphans::Disposition;
use crate::engine::adoption::rivals::{ErrorKind, is_unconfirmed};
use crate::engine::steps::Landing;
use crate::engine::stops::Held;
use crate::limits::{ATTACH_BEFORE_SHOWING, MAX_PAUSED, REVIEW_DOUBT_EVERY};
use crate::{Error, EventKind, Stop, StopKey, Update};

fn over_budget(stop: &Stop) -> String {
    format!("with {stop}, paused tasks would keep over three quarters of that node's memory")
}

impl Engine {
    pub(crate) fn on_paused(&mut self, from: PeerId, mut stopped: Stopped) {
        if self.peers.is_evicted(from) {
            return;
        }
        let id = stopped.paused.stop;
        stopped.who.at = AttemptAt { peer: from, ticket: id.ticket };
        self.copies.note_pause(&mut stopped);
        stopped.paused.step.take_if(|step| !self.steps.contains_key(step));
        let known = self.stops.held().find(|stop| stop.raw.paused.stop == id && stop.at().peer == from);
        let known = known.map(|stop| stop.key);
        // Each step that has come to a stale pause fails with the first.
        let is_stale = || {
            let chain = stopped.lineage.iter().map(|hop| &hop.who).chain([&stopped.who]);
            stopped.paused.step.is_some() && self.judge(chain) != Disposition::Counts
        };
        if known.is_some() || self.stops.leaving.contains(&(from, id)) && !is_stale() {
            return self.land_on_known(known, stopped);
        }
        let Some(mut stop) = Stop::new(StopKey(self.stops.last_key + 1), stopped) else {
            return self.let_go(from, id);
        };
        stop.copy = self.copies.of(stop.job);
        if let Some(past) = self.stops.pasts.get(&stop.job) {
            stop.set_past(past.clone());
        }
        // A match spends its catch, so it must not be held and then passed for what a sweep finds.
        if stop.step.is_none()
            && self.matches.has(stop.at())
            && self.is_being_swept(stop.job)
            && is_unconfirmed(&self.retries.fates.chain(stop.chain()))
        {
            return self.after_sweep(stop.job, move |engine| match engine.matches.has(stop.at()) {
                true => engine.on_paused(from, stop.raw),
                // A step has come to it meanwhile.
                false if engine.stops.held().any(|it| it.at() == stop.at()) => {}
                false => engine.let_go(from, id),
            });
        }
        let disposition = self.judge(stop.chain());
        if disposition != Disposition::Counts {
            return self.drop_stale(&stop, disposition);
        }
        if self.copies.allows(&stop) {
            let step = stop.step.unwrap_or_else(|| StepId(self.next_serial()));
            return self.move_unseen(from, id, Motion::AllowOnward, step);
        }
        if let Err(refusal) = self.limits.check(stop.raw.account) {
            self.pass(&stop);
            return self.fail_landing(&stop, refusal);
        }
        let can_wait = !self.matches.has(stop.at()) && self.is_doubted(&stop);
        if let Some((error, why)) = self.rival_of(&stop).filter(|_| !can_wait) {
            return self.refuse(&stop, error, why);
        }
        if stop.raw.is_over_budget && (stop.step.is_some() || self.matches.has(stop.at())) {
            return self.refuse(&stop, Error::StopRefused, over_budget(&stop));
        }
        let is_caught = self.note_caught(&stop);
        match (self.is_wanted(&stop, is_caught), stop.step) {
            (true, _) => self.hold(stop),
            (false, Some(step)) => self.move_unseen(from, id, Motion::Onward, step),
            (false, None) => self.pass(&stop),
        }
    }

    fn drop_stale(&mut self, stop: &Stop, disposition: Disposition) {
        let AttemptAt { peer, ticket } = stop.at();
        self.miss_caught(peer, Some(stop.task), "a task that launched it was lost, and runs again");
        self.close_chain(&stop.chain().cloned().collect::<Vec<_>>());
        if disposition == Disposition::Replaced {
            self.command(peer, Command::Discard(ticket));
        } else {
            let why = format!("a task that launched {stop} has raised and is run again, so it runs on");
            self.event(EventKind::BreakpointsDropped, Some(stop.task), Some(stop.node.clone()), why);
            self.let_go(peer, stop.raw.paused.stop);
        }
        let error = match disposition {
            Disposition::Replaced => Error::MachineLost(format!(
                "a task that launched {stop} was lost, and runs again from its start"
            )),
            _ => Error::TaskFinished(format!(
                "a task that launched {stop} has raised, and runs again from its start"
            )),
        };
        self.fail_landing(stop, error);
    }

    fn refuse(&mut self, stop: &Stop, error: ErrorKind, why: String) {
        self.miss_caught(stop.at().peer, Some(stop.task), &why);
        let why = format!("{why}, so it runs on");
        self.event(EventKind::BreakpointsDropped, Some(stop.task), Some(stop.node.clone()), why.clone());
        self.pass(stop);
        self.fail_landing(stop, error(why));
    }

    fn fail_landing(&mut self, stop: &Stop, error: Error) {
        match stop.step {
            Some(step) if self.steps.contains_key(&step) => self.fail_step(step, error),
            Some(step) => self.report_failure(step, stop.from, error),
            None => {}
        }
    }

    fn is_wanted(&mut self, stop: &Stop, is_caught: bool) -> bool {
        let hit = match &stop.reason {
            Reason::Breakpoint(ids) => self.points.hit(ids),
            _ => Vec::new(),
        };
        let counts = match stop.reason {
            Reason::Breakpoint(_) => !hit.is_empty(),
            Reason::Hardcoded | Reason::Caught | Reason::Effect(_) => true,
            Reason::Entry => stop.past.is_none(),
            Reason::Raised(_) => is_caught || stop.past.is_some() || self.wants_exception(stop),
            // The landing of a step that has ended.
            Reason::Step | Reason::Into | Reason::Follow | Reason::Pause | Reason::Ambiguous(_) => false,
            Reason::Back | Reason::Up => false,
        };
        let is_full = self.stops.held.len() >= MAX_PAUSED || stop.raw.is_over_budget;
        if stop.step.is_none() && !is_caught && counts && is_full {
            self.points.pass(&hit);
            self.report_pause_limit(stop);
            return false;
        }
        self.remove_temporary(&hit);
        counts || stop.step.is_some() && !matches!(stop.reason, Reason::Breakpoint(_))
    }

    fn report_pause_limit(&mut self, stop: &Stop) {
        self.stops.passed += 1;
        let passed = self.stops.passed;
        if passed == 10u64.pow(passed.ilog10()) {
            let why = match stop.raw.is_over_budget {
                true => over_budget(stop),
                false => format!("{MAX_PAUSED} tasks are paused, the limit"),
            };
            let detail = format!("{why}, so further hits run on: {passed} so far");
            self.event(EventKind::PauseLimit, Some(stop.task), Some(stop.node.clone()), detail);
        }
    }

    fn hold(&mut self, mut stop: Stop) {
        let (key, job) = (stop.key, stop.job);
        let unattached = stop.raw.unattached;
        // The step ends now, so that no other pause can be taken for its landing.
        let landing = self.claim_landing(&mut stop);
        self.stops.last_key = key.0;
        let stop = Arc::new(stop);
        self.stops.held.insert(key, Held { stop: stop.clone(), moving: None, shown: false });
        self.note_held(&stop);
        // Word of it was long on the way, and its machine has been reported silent since.
        if self.peers.is_lost(stop.at().peer) {
            self.mark_lost(&stop, &self.peers.silence_of(stop.at().peer));
        }
        if !unattached {
            self.attach_again_if_left(&stop);
            return self.show_unless_repeated(key, landing);
        }
        let late = landing.clone();
        self.attach_unasked(job, move |engine, error| match error {
            // Its ancestors' retries ask the other session, which would know nothing of this pause.
            Some(Error::Taken(why)) => {
                engine.give_back(key, Error::TaskFinished, format!("{why}, so the task runs on"))
            }
            Some(Error::Forbidden(why)) => engine.give_back(key, Error::Forbidden, why),
            Some(Error::TaskFinished(_)) => engine.show_unless_repeated(key, landing),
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
            return self.show_unless_repeated(key, landing);
        }
        let why = format!("a task that launched {stop} is out of reach, so it runs on");
        self.give_back(key, Error::MachineLost, why);
    }

    /// The sweep that has found the task may yet find its twin.
    fn show_unless_repeated(&mut self, key: StopKey, landing: Option<Landing>) {
        let Some(stop) = self.stops.held.get(&key).map(|it| it.stop.clone()) else { return };
        if !is_unconfirmed(&self.retries.fates.chain(stop.chain())) {
            return self.show_when_originals_are_stopped(&stop, landing);
        }
        let until = self.now + ACK_WITHIN;
        self.after_sweep(stop.job, move |engine| engine.show_unless_doubted(stop, landing, until));
    }

    /// A catch can take a backup's work. The original is on a silent node, which starts tasks until its lease ends.
    fn show_when_originals_are_stopped(&mut self, stop: &Stop, landing: Option<Landing>) {
        let key = stop.key;
        if stop.reason != Reason::Caught || stop.chain().all(|who| who.attempt == 1) {
            return self.show_when_alone(key, landing);
        }
        let nodes: Vec<_> = self.peers.live_nodes().collect();
        self.probe(nodes, move |engine, _| engine.show_when_alone(key, landing));
    }

    fn show_unless_doubted(&mut self, stop: Arc<Stop>, landing: Option<Landing>, until: Duration) {
        match self.rival_of(&stop) {
            Some(_)
                if self.now < until && self.is_doubted(&stop) && self.stops.held.contains_key(&stop.key) =>
            {
                self.after(REVIEW_DOUBT_EVERY, move |engine| engine.show_unless_doubted(stop, landing, until))
            }
            Some((error, why)) => self.give_back(stop.key, error, format!("{why}, so it runs on")),
            None => self.show_when_alone(stop.key, landing),
        }
    }

    /// Lets a stop go that has not been shown.
    pub(crate) fn give_back(&mut self, key: StopKey, error: ErrorKind, why: String) {
        let is_unseen = |held: &&Held| !held.shown;
        let Some(stop) = self.stops.held.get(&key).filter(is_unseen).map(|it| it.stop.clone()) else {
            return;
        };
        self.stops.held.remove(&key);
        self.retries.note_change();
        self.let_go(stop.at().peer, stop.raw.paused.stop);
        let early: Vec<_> = self.stops.early.extract_if(.., |(its, _)| *its == key).collect();
        for step in early.into_iter().filter_map(|(_, stopped)| stopped.paused.step) {
            self.fail_step(step, error(why.clone()));
        }
        match stop.step {
            // Its step has failed with the loss.
            Some(_) if self.stops.lost.contains_key(&key) => {}
            Some(step) => self.report_failure(step, stop.from, error(why)),
            None => self.event(EventKind::BreakpointsDropped, Some(stop.task), Some(stop.node.clone()), why),
        }
    }

    /// A step has come to a thread that was already paused.
    fn land_on_known(&mut self, key: Option<StopKey>, stopped: Stopped) {
        let (Some(step), who) = (stopped.paused.step, &stopped.who) else { return };
        if let Some(key) = key.filter(|key| self.stops.is_unshown(*key)) {
            return self.stops.early.push((key, stopped));
        }
        let Some(mut stop) = key.and_then(|key| self.stops.usable(key).ok()).map(Arc::unwrap_or_clone) else {
            // The thread is about to move, so it has to be stopped again behind that.
            return self.command(who.at.peer, Command::Pause { task: who.task, step });
        };
        let key = stop.key;
        stop.step = Some(step);
        let landing = self.claim_landing(&mut stop);
        self.stops.held.insert(key, Held { stop: Arc::new(stop), moving: None, shown: false });
        self.waiters.unannounce(key);
        // The engineer has it already, so it must not be lost or given back as one that nobody has seen.
        self.show_now(key, landing);
    }

    /// Before the engineer can move a stop that has just been shown.
    pub(crate) fn land_early_steps(&mut self) {
        for (key, stopped) in std::mem::take(&mut self.stops.early) {
            if stopped.paused.step.is_some_and(|step| self.steps.contains_key(&step)) {
                self.land_on_known(Some(key), stopped);
            }
        }
    }

    pub(crate) fn show_now(&mut self, key: StopKey, landing: Option<Landing>) {
        let Some(held) = self.stops.held.get_mut(&key).filter(|held| !held.shown) else { return };
        held.shown = true;
        let stop = held.stop.clone();
        self.clear_shown_copy(stop.at());
        if self.stops.lost.contains_key(&key) {
            return;
        }
        self.report_drains(&stop, None);
        self.report_locks(&stop);
        self.update(Update::Stopped(stop.clone()));
        match landing {
            Some(landing) => self.deliver(landing.step, landing.outcome(stop)),
            None => self.announce(stop),
        }
    }

    /// The last report of a pause decides, as a step that came to it could not land there once the thread had moved.
    fn pass(&mut self, stop: &Stop) {
        if !stop.raw.has_more {
            self.let_go(stop.at().peer, stop.raw.paused.stop);
        }
    }

    /// Resumes a pause that nobody is to see.
    fn let_go(&mut self, peer: PeerId, stop: StopId) {
        let step = StepId(self.next_serial());
        self.move_unseen(peer, stop, Motion::Continue, step);
    }

    fn move_unseen(&mut self, peer: PeerId, stop: StopId, motion: Motion, step: StepId) {
        self.stops.leaving.insert((peer, stop));
        self.command(peer, Command::Move { stop, motion, step, by: None });
    }
}

//! Holds: stopping exactly the timers that depend on a paused task.
//!
//! Each attempt, task, object and request goes at the slowest pace of what it waits for. A change travels the
//! path that the result would take, and sets out earlier. So a timer that fires before the change arrives would
//! have fired with no debugger too.

use hopstep_protocol::debug::{AgentMessage, Elapsed, History, Hold, Pace};
use hopstep_protocol::{JobId, ObjectId, PeerId, TaskId, Ticket};

use super::pace::stands_still;
use crate::objects::{Object, Waiter};
use crate::owner::OwnedState;
use crate::requests::Request;
use crate::room::Crowd;
use crate::saved::Purpose;
use crate::timers::Alarm;
use crate::{Host, Runtime};

#[derive(Clone, Copy)]
pub enum Timed {
    Attempt(Ticket),
    Task(TaskId),
    Request(u64),
}

fn pace_if(condition: bool, pace: Pace) -> Pace {
    if condition { pace } else { Pace::Normal }
}

impl<H: Host> Runtime<H> {
    #[inline]
    pub(crate) fn spread_holds(&mut self) {
        if !self.agent.unsettled.is_empty() || !self.agent.probes.is_empty() {
            self.settle_paces();
        }
    }

    #[cold]
    fn settle_paces(&mut self) {
        self.beat_if_due();
        while let Some(timed) = self.agent.unsettled.pop_front() {
            match timed {
                Timed::Attempt(ticket) => self.settle_attempt(ticket),
                Timed::Task(task) => self.settle_task(task),
                Timed::Request(key) => self.settle_request(key),
            }
        }
        self.pass_probes_on();
    }

    fn settle_attempt(&mut self, ticket: Ticket) {
        let Some(attempt) = self.attempts.get_mut(&ticket).filter(|attempt| !attempt.given_up) else {
            return;
        };
        let Some(state) = &mut attempt.debug.0 else { return };
        state.pause_share = (!state.pauses.is_empty()).then(|| self.room.pauses.clone());
        let paused = pace_if(!state.pauses.is_empty(), Pace::Paused);
        let is_kept_back = state.replaying || state.is_twin || state.caught_by.is_some() || state.cancelled;
        let held = paused.max(pace_if(is_kept_back, Pace::Stopped));
        let work = pace_if(state.setting_up, Pace::Stopped).max(state.tracing);
        let own = held.max(work);
        // A sleep goes on through a pause, so the result falls behind only once that is over.
        let is_sleeping = state.tracing == Pace::Sleeping && state.pauses.len() == 1 && !state.replaying;
        let awaited = state.waits.slowest().max(state.launching);
        let result = if is_sleeping { Pace::Sleeping } else { own }.max(awaited);
        let hold = Hold { below: own.max(state.children.slowest()), result };
        let old = std::mem::replace(&mut state.hold, hold);
        if old.below.max(hold.below) == Pace::Paused {
            state.paused_at = Some(self.now);
        }
        state.timer.set_pace(hold.below.max(hold.result), Alarm::Attempt(ticket), &mut self.timers, self.now);
        state.time.set_pace(own, hold.result, state.marker.is_some(), self.now);
        let is_owed = std::mem::take(&mut state.unreported);
        self.note_work_on(ticket, work != Pace::Normal && held.max(awaited) == Pace::Normal);
        self.report_if_news(ticket, is_owed);
        self.clock_settled(ticket);
    }

    pub(crate) fn debugger_started(&mut self, ticket: Ticket) {
        if self.attempt_state(ticket).is_some() {
            self.note_warm(ticket);
            self.linger_if_landing(ticket);
            self.change_attempt(ticket, |state| {
                // Its timeout has just been set, at the normal pace.
                state.timer = Default::default();
                state.time.start();
                state.setting_up = false;
                state.entry = None;
            });
        }
    }

    pub(super) fn take_hold(&mut self, from: PeerId, task: TaskId, attempt: u32, hold: Hold, lag: Elapsed) {
        if self
            .owned
            .get(&task)
            .is_some_and(|owned| owned.state == OwnedState::Sent(from) && owned.attempt == attempt)
        {
            if self.is_redoing(task) {
                self.leave_out_redone_work(task, lag);
            }
            self.hear_executors_lag(task, attempt, lag);
            self.change_task(task, |state| state.reported = state.inquiry.take_hold(hold));
        }
    }

    fn settle_task(&mut self, task: TaskId) {
        let Some(owned) = self.owned.get_mut(&task) else { return };
        let Some(state) = &mut owned.debug.state else { return };
        // A step is on its way to the task, and its machine's silence must end that step before any timer does.
        let is_awaited = matches!(owned.state, OwnedState::Sent(_))
            && state.marker.as_ref().is_some_and(|it| it.step.is_some());
        let gate = pace_if(state.is_gated() || is_awaited, Pace::Stopped);
        let hold = Hold {
            below: gate.max(state.reported.below),
            result: gate.max(state.reported.result).max(state.arguments.slowest()),
        };
        let old = std::mem::replace(&mut state.hold, hold);
        state.share = stands_still(hold.result).then(|| self.room.hold(owned.spec.call.args.bytes.len()));
        let (launcher, results) = (owned.launcher, owned.spec.call.results());
        self.shift_child(launcher, old.below, hold.below);
        self.hold_ancestors(task);
        if old.result != hold.result {
            for id in results {
                // One that was freed and then borrowed again goes at its lender's pace.
                if self.objects.get(&id).is_some_and(|object| object.task == Some(task)) {
                    self.set_object_pace(id, hold.result);
                }
            }
        }
    }

    /// A task that back-pressure blocks waits for its children, as in a `wait`.
    pub(crate) fn debugger_launcher_waits(&mut self, ticket: Ticket, crowd: Option<Crowd>) {
        let state = self.attempt_state(ticket);
        let pace = match crowd {
            Some(Crowd::Held) => Pace::Stopped,
            Some(Crowd::Moving) => {
                pace_if(state.is_some_and(|it| it.children.slowest() == Pace::Slow), Pace::Slow)
            }
            None => Pace::Normal,
        };
        if pace != state.map_or(Pace::Normal, |state| state.launching) {
            self.change_attempt(ticket, |state| state.launching = pace);
        }
    }

    pub(super) fn shift_child(&mut self, launcher: Option<Ticket>, from: Pace, to: Pace) {
        if let Some(launcher) = launcher.filter(|_| from != to) {
            self.change_attempt(launcher, |state| state.children.shift(from, to));
            // A catch holds its match before the job is marked, and may then let it go.
            if launcher != Ticket::CLIENT && self.attempt_state(launcher).is_some_and(|state| !state.ordered)
            {
                self.begin_keeping_order(launcher);
            }
        }
    }

    pub(crate) fn debugger_changed_launcher(&mut self, task: TaskId, old: Option<Ticket>) {
        let owned = &self.owned[&task];
        let Some((below, new)) = owned.debug.state.as_ref().map(|state| (state.hold.below, owned.launcher))
        else {
            return;
        };
        self.shift_child(old, below, Pace::Normal);
        self.shift_child(new, Pace::Normal, below);
        self.agent.unsettled.push_back(Timed::Task(task));
    }

    pub(super) fn hear_pace(&mut self, from: PeerId, id: ObjectId, pace: Pace, lag: Option<History>) {
        // Only the peer that is to send a value speaks for it. An adoption may have given the ref another source.
        let has_other_source = |object: &Object| object.task.is_none() && object.asked != Some(from);
        if JobId::with_result(id).is_none() && self.objects.get(&id).is_some_and(has_other_source) {
            return;
        }
        match JobId::with_result(id) {
            Some(_) => self.hear_jobs_lag(from, id, lag),
            None => lag.into_iter().for_each(|lag| self.hear_lenders_lag(from, id, lag)),
        }
        self.take_pace(from, id, pace);
        if let Some(watch) = self.existing_watch(id) {
            watch.paced_by = Some(from);
        }
    }

    /// A result has a new source. A hold ends only on a source's word, so it lasts until this one has spoken.
    pub(crate) fn ask_if_held(&mut self, source: PeerId, id: ObjectId) {
        if self.object_pace(id) != Pace::Normal {
            self.tell_agent(source, AgentMessage::AskPace(id));
        }
    }

    pub(super) fn answer_pace(&mut self, asker: PeerId, id: ObjectId) {
        match JobId::with_result(id) {
            Some(job) => self.tell_job_pace(job, asker),
            None => self.tell_pace(asker, id, self.object_pace(id)),
        }
    }

    pub(crate) fn take_pace(&mut self, from: PeerId, id: ObjectId, pace: Pace) {
        let Some(task) = self.objects.get(&id).and_then(|object| object.task) else {
            return self.set_object_pace(id, pace);
        };
        // Only its maker speaks for an inherited task. The ref can come round to us again, and its pace with it.
        let owned = self.owned.get(&task).filter(|owned| owned.state == OwnedState::Inherited(from));
        if owned.is_some_and(|owned| owned.debug.state.is_some() || pace != Pace::Normal) {
            self.change_task(task, |state| state.reported = Hold { below: pace, result: pace });
        }
    }

    pub(crate) fn object_pace(&self, id: ObjectId) -> Pace {
        self.objects
            .get(&id)
            .and_then(|object| object.debug.watch.as_ref())
            .map_or(Pace::Normal, |watch| watch.time.clock.pace)
    }

    /// Whether the timers that wait for a result stand still. `None` unless it is pending.
    pub fn is_result_held(&self, id: ObjectId) -> Option<bool> {
        self.is_pending(id).then(|| stands_still(self.object_pace(id)))
    }

    /// Whether an attempt's timeout stands still. `None` unless it works for an owner.
    pub fn is_attempt_held(&self, ticket: Ticket) -> Option<bool> {
        let state = self.attempt_state(ticket).filter(|it| self.is_working(ticket) && !it.orphan)?;
        Some(stands_still(state.timer.pace))
    }

    pub(super) fn set_object_pace(&mut self, id: ObjectId, pace: Pace) {
        let old = self.object_pace(id);
        let Some(object) = self.objects.get_mut(&id).filter(|object| object.outcome.is_none() && old != pace)
        else {
            return;
        };
        object.debug.watch_mut().time.clock.set_pace(pace, self.now);
        for waiter in object.waiters.clone() {
            self.shift_waiter(id, waiter, old, pace);
        }
    }

    #[cold]
    pub(crate) fn debugger_new_waiter(&mut self, id: ObjectId, waiter: Waiter) {
        self.shift_waiter(id, waiter, Pace::Normal, self.object_pace(id));
        if let (Waiter::Request(key), true) = (waiter, self.is_late(id)) {
            self.agent.unsettled.push_back(Timed::Request(key));
        }
        if let Some(peer) = waiter.peer() {
            self.debugger_sent_value(id, peer);
        }
    }

    #[cold]
    pub(crate) fn debugger_resolved(&mut self, id: ObjectId, waiters: &[Waiter]) {
        let old = self.object_pace(id);
        let Some(watch) = self.objects.get_mut(&id).map(|object| object.debug.watch_mut()) else { return };
        let was_late = watch.time.clock.is_late(self.now);
        watch.time.end(self.now);
        if let Some(token) = watch.token {
            self.report_waiting(token, None, "a reader of the result, which is ready".into());
            self.report_if_produced(token);
        }
        if was_late {
            self.tell_borrowers_lag(id, waiters);
        }
        for &waiter in waiters.iter().filter(|waiter| waiter.peer().is_none()) {
            self.shift_waiter(id, waiter, old, Pace::Normal);
        }
    }

    pub(super) fn shift_waiter(&mut self, id: ObjectId, waiter: Waiter, from: Pace, to: Pace) {
        if from == to {
            return;
        }
        match waiter {
            Waiter::Request(key) => {
                if let Some(request) = self.requests.get_mut(&key).filter(|request| request.blocks) {
                    request.debug.0.get_or_insert_default().objects.shift(from, to);
                    self.agent.unsettled.push_back(Timed::Request(key));
                }
            }
            Waiter::Task(task) => self.shift_argument(task, from, to),
            Waiter::Borrower(peer) | Waiter::Heir(peer) => self.tell_pace(peer, id, to),
            Waiter::Job(job) => self.tell_job_watchers(job, to),
            Waiter::Seal(seal) => match self.seals.get(&seal).map(|seal| &seal.purpose) {
                Some(&Purpose::Finish { job, .. }) => self.tell_job_watchers(job, to),
                Some(&Purpose::Submit { by, .. }) => self.shift_wait(by, false, from, to),
                None => {}
            },
            Waiter::Attempt(_) | Waiter::Key => {}
        }
    }

    fn shift_argument(&mut self, task: TaskId, from: Pace, to: Pace) {
        let mut is_timed = true;
        self.change_task(task, |state| {
            state.arguments.shift(from, to);
            is_timed = std::mem::replace(&mut state.times_arguments, true);
        });
        if !is_timed {
            self.owned[&task].spec.clone().call.deps.iter().for_each(|id| self.time_result(*id));
        }
    }

    pub(super) fn tell_job_watchers(&mut self, job: JobId, pace: Pace) {
        let Some(running) = self.saved.running_mut(job) else { return };
        running.pace = pace;
        running.watchers.clone().into_iter().for_each(|watcher| self.tell_job_pace(job, watcher));
    }

    pub(crate) fn debugger_new_job_watcher(&mut self, job: JobId, watcher: PeerId) {
        let is_late = self.is_late(job.0.result(0));
        if self.saved.running_mut(job).is_some_and(|running| is_late || running.pace != Pace::Normal) {
            self.tell_job_pace(job, watcher);
        }
    }

    fn tell_job_pace(&mut self, job: JobId, watcher: PeerId) {
        if let Some(pace) = self.saved.running_mut(job).map(|running| running.pace) {
            let lag = self.history_of(job.0.result(0));
            self.tell_agent(watcher, AgentMessage::Pace { object: job.result(), pace, lag });
        }
    }

    /// A job that was submitted as marked work counts as held until its owner, who may be silent, says otherwise.
    pub(crate) fn debugger_watching_job(&mut self, job: JobId, node: Option<PeerId>) {
        if self.agent.sessions.values().any(|subscription| subscription.submitted.contains(&job)) {
            self.set_object_pace(job.result(), self.object_pace(job.result()).max(Pace::Stopped));
        }
        if let Some(node) = node.filter(|_| self.object_pace(job.result()) != Pace::Normal) {
            self.tell_agent(node, AgentMessage::AskPace(job.result()));
        }
    }

    fn settle_request(&mut self, key: u64) {
        self.order_late_request(key);
        let Some(request) = self.requests.get_mut(&key) else { return };
        let Some(state) = &mut request.debug.0 else { return };
        let (old, pace) = (state.timer.pace, state.objects.slowest());
        state.timer.set_pace(pace, Alarm::Request(key), &mut self.timers, self.now);
        let (by, aside, keeps_order) = (request.by, request.aside, request.debug.keeps_order());
        self.shift_wait(by, aside, old, pace);
        if keeps_order {
            self.try_finish(key);
        }
    }

    #[inline]
    pub(crate) fn debugger_closed_request(&mut self, key: u64, request: &Request) {
        if let Some(state) = &request.debug.0 {
            self.shift_wait(request.by, request.aside, state.timer.pace, Pace::Normal);
            self.catch_up(key, request);
        }
    }

    fn shift_wait(&mut self, by: Ticket, aside: bool, from: Pace, to: Pace) {
        if from == to {
            return;
        }
        if by != Ticket::CLIENT {
            self.room.held_waits += u32::from(stands_still(to));
            self.room.held_waits -= u32::from(stands_still(from));
        }
        self.change_attempt(by, |state| {
            state.waits.shift(from, to);
            if !aside {
                state.time.blocked.shift(from, to);
            }
        });
    }
}

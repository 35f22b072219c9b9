//! Steps. Each ends in exactly one landing or one error.

pub(crate) mod askers;
pub(crate) mod failures;
mod past;
pub(crate) mod permits;
pub(crate) mod vouching;
pub(crate) mod waiters;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use hopstep_protocol::actors::NEVER_STOPS;
use hopstep_protocol::debug::{
    AttemptAt, Candidate, Command, Motion, Progress, Query, Reason, StepError, StepId, Target,
};
use hopstep_protocol::timing::ACK_WITHIN;
use hopstep_protocol::{JobId, ObjectId, PeerId, TaskId};

use crate::engine::Engine;
use crate::engine::peer_waits::Expect;
use crate::limits::POLL_STEP_AFTER;
use crate::{ArmedStep, CallId, Error, Reply, Result, Stop, StopKey};

/// An error names at most this many candidates.
const CANDIDATES_NAMED: usize = 10;
/// And this many of the paused tasks that a step may be waiting behind.
const PAUSES_NAMED: usize = 3;

pub(crate) struct Step {
    /// The peers whose loss ends the step.
    pub depends: BTreeSet<PeerId>,
    pub waiting_for: String,
    has_called_actor: bool,
    pub began: Duration,
    pub poll_at: Duration,
    /// `None` for a `pause`.
    from: Option<(Arc<Stop>, Motion)>,
    pub task: TaskId,
    /// Every peer that may have armed something.
    involved: BTreeSet<PeerId>,
    /// Channels that were lost lately, and when. Word that it depended on one may come later.
    pub severed: Vec<([PeerId; 2], Duration)>,
    followed: Vec<ObjectId>,
    /// The peers at which those have been armed.
    arbiters: BTreeSet<PeerId>,
    dropped: usize,
    /// The `MachineLost` that it ends in once its permit has run out, at `poll_at`, unless it lands first.
    pub doom: Option<Error>,
}

/// A step that has found its pause.
#[derive(Clone)]
pub(crate) struct Landing {
    pub step: StepId,
    ambiguity: Option<(String, Vec<Candidate>)>,
}

impl Landing {
    pub fn outcome(self, stop: Arc<Stop>) -> Result<Arc<Stop>> {
        match self.ambiguity {
            Some((message, candidates)) => Err(Error::Ambiguous { message, candidates, stop }),
            None => Ok(stop),
        }
    }
}

impl Step {
    fn new(task: TaskId, from: Option<(Arc<Stop>, Motion)>, waiting_for: String, began: Duration) -> Self {
        let depends: BTreeSet<_> = from.iter().map(|(stop, _)| stop.at().peer).collect();
        let involved = depends.clone();
        let poll_at = began + POLL_STEP_AFTER.0;
        Self {
            depends,
            waiting_for,
            has_called_actor: false,
            began,
            poll_at,
            from,
            task,
            involved,
            severed: Vec::new(),
            followed: Vec::new(),
            arbiters: BTreeSet::new(),
            dropped: 0,
            doom: None,
        }
    }

    /// The stop that it began at.
    pub fn origin(&self) -> Option<&Arc<Stop>> {
        self.from.as_ref().map(|(stop, _)| stop)
    }

    /// Whether it waits for a reader, and no longer for its own task to stop.
    pub fn is_following(&self) -> bool {
        !self.followed.is_empty()
    }

    /// The job whose result it follows if it comes to the end of its task, which is then that job's top-level one.
    pub fn runs_off(&self) -> Option<JobId> {
        let (stop, motion) = self.from.as_ref()?;
        let has_other_target = matches!(motion, Motion::Into(_) | Motion::Follow(Some(_)));
        (stop.task == stop.job.0 && !has_other_target).then_some(stop.job)
    }

    /// Where it began, unless it follows a ref that the task there holds.
    fn producer(&self) -> Option<PeerId> {
        let (stop, motion) = self.from.as_ref()?;
        (!matches!(motion, Motion::Follow(Some(_)))).then(|| stop.at().peer)
    }

    /// A node that has finished all its tasks has no reader left.
    pub fn do_without(&mut self, drained: PeerId) {
        if self.is_following() && !self.arbiters.contains(&drained) {
            self.depends.remove(&drained);
        }
    }

    pub fn fails_at(&self) -> Option<Duration> {
        self.doom.as_ref().map(|_| self.poll_at)
    }
}

impl Engine {
    pub fn armed_steps(&self) -> Vec<ArmedStep> {
        let view = |(id, step): (&StepId, &Step)| ArmedStep {
            id: *id,
            from: step.origin().map(|stop| stop.key),
            waiting_for: self.awaited_by(step),
        };
        self.steps.iter().map(view).collect()
    }

    /// What a step waits for, and the pauses that may be why. No `wait` gives up its order for a step.
    pub(crate) fn awaited_by(&self, step: &Step) -> String {
        let Some(origin) = step.origin() else { return step.waiting_for.clone() };
        let still = self.stops.held.values().filter(|held| held.moving.is_none()).map(|held| &held.stop);
        let mut paused: Vec<_> = still.filter(|stop| stop.key != origin.key).collect();
        // A task can wait for another job's result, but that is rarer.
        paused.sort_by_key(|stop| stop.job != origin.job);
        let name = |stop: &&Arc<Stop>| format!("{} (task {})", stop.task_function, stop.task);
        let names = paused.iter().take(PAUSES_NAMED).map(name).collect::<Vec<_>>().join(", ");
        let more = match paused.len().saturating_sub(PAUSES_NAMED) {
            0 => String::new(),
            more => format!(" and {more} more"),
        };
        match paused.is_empty() {
            true => step.waiting_for.clone(),
            false => format!("{}, which may be behind the pause of {names}{more}", step.waiting_for),
        }
    }

    pub(crate) fn step(
        &mut self,
        call: CallId,
        from: StopKey,
        motion: Motion,
        timeout: Option<Duration>,
    ) -> Result<()> {
        let stop = self.stops.usable(from)?;
        self.check_may_step(&stop)?;
        let (motion, frame) = motion.and_frame();
        let goal = match &motion {
            Motion::Continue | Motion::Onward | Motion::AllowOnward | Motion::Outer(..) => {
                return Err(Error::Invalid("continuing has no landing: resume instead".into()));
            }
            Motion::Next | Motion::Step | Motion::StepOrInto => "to finish its line",
            Motion::Allow => self.allow(&stop).map(|()| "to finish its line")?,
            Motion::Until(_) => "to get to a later line",
            Motion::Finish => "to return",
            Motion::Into(Target::Only | Target::Written | Target::Index(_)) => "to launch the child",
            Motion::Into(Target::Name(name)) => {
                crate::engine::check_length(name).map(|()| "to launch the child")?
            }
            Motion::Follow(None) => "to return its result",
            Motion::Follow(Some(name)) => {
                crate::engine::check_length(name).map(|()| "to read the ref or pass it on")?
            }
        };
        let waiting_for = format!("{stop} {goal}: its own code is still running");
        let id = self.start_moving(&stop, motion.clone().in_frame(frame));
        self.steps.insert(id, Step::new(stop.task, Some((stop, motion)), waiting_for, self.now));
        self.await_step(call, id, timeout);
        Ok(())
    }

    /// Asks the task's owner about it, attaches to its job if that is not yet the session's, and stops it.
    pub(crate) fn pause(&mut self, call: CallId, task: TaskId, timeout: Option<Duration>) {
        if let Some(stop) = self.stops().into_iter().find(|stop| stop.task == task) {
            self.waiters.unqueue(stop.key);
            return self.reply(call, Ok(Reply::Stop(stop)));
        }
        let id = StepId(self.next_serial());
        self.steps.insert(id, Step::new(task, None, format!("task {task} to reach its next line"), self.now));
        self.await_step(call, id, timeout);
        self.locate(JobId(task), move |engine, owner| match owner {
            // A saved job's top-level task runs on past its deadline, when the store no longer knows its owner.
            Err(ended @ Error::TaskFinished(_)) if JobId(task).client().is_none() => {
                engine.find_owner(task, engine.peers.live_nodes().collect(), move |engine, owner| match owner
                {
                    Some(owner) => engine.pause_at(owner, task, id),
                    None => engine.fail_step(id, ended),
                })
            }
            Err(error) => engine.fail_step(id, error),
            Ok(owner) => engine.pause_at(owner, task, id),
        });
    }

    fn pause_at(&mut self, owner: PeerId, task: TaskId, id: StepId) {
        self.ask_about(owner, task.result(0), None, move |engine, row| {
            match row.ok().flatten().and_then(|row| row.pending) {
                Some(row) if row.session != Some(engine.me) => {
                    // An attach outwaits a silent machine, which would take all of the step's time.
                    engine.depend_on(id, row.at);
                    engine.attach(row.job, move |engine, attached| match attached {
                        Ok(()) => engine.send_pause(id, owner),
                        Err(error) => engine.fail_step(id, error),
                    });
                }
                _ => engine.send_pause(id, owner),
            }
        });
    }

    fn send_pause(&mut self, id: StepId, owner: PeerId) {
        if let Some(task) = self.steps.get(&id).map(|step| step.task) {
            self.command(owner, Command::Pause { task, step: id });
            self.depend_on(id, [owner]);
        }
    }

    /// A step can come to need another peer at any time, so this goes on until it ends.
    pub(crate) fn poll_steps(&mut self) {
        let (now, mut due) = (self.now, Vec::new());
        let doomed = self.steps.iter().filter(|(_, step)| step.fails_at().is_some_and(|at| at <= now));
        doomed.map(|(id, _)| *id).collect::<Vec<_>>().into_iter().for_each(|id| self.meet_doom(id));
        for (id, step) in self.steps.iter_mut().filter(|(_, step)| step.poll_at <= now) {
            step.poll_at = now + (now - step.began).min(POLL_STEP_AFTER.1);
            due.push((*id, step.followed.clone(), step.depends.clone()));
        }
        for (step, followed, peers) in due {
            let origin = self.steps[&step].origin().filter(|_| !followed.is_empty()).cloned();
            origin.into_iter().for_each(|stop| self.hurry_replaced_ancestors(&stop));
            for peer in peers {
                self.command(peer, Command::PollStep { step, followed: followed.clone() });
            }
        }
    }

    /// The task had ended, so the step is armed on the old caller's ref, and the adopter's readers ask nobody.
    pub(crate) fn fail_follows_of_adopted_result(&mut self, task: TaskId) {
        let following = self.steps.iter().filter(|(_, step)| step.followed.contains(&task.result(0)));
        for id in following.map(|(id, _)| *id).collect::<Vec<_>>() {
            let why =
                "the task's caller was lost, and a retry has taken the result over: its reader does not stop";
            self.fail_step(id, Error::MachineLost(why.into()));
        }
    }

    pub(crate) fn cancel_step(&mut self, call: CallId, which: Option<StepId>) {
        let all = || self.steps.keys().copied();
        let mut ids: Vec<_> = match which {
            Some(id) => all().filter(|armed| *armed == id).collect(),
            None => all().filter(|id| !self.waiters.is_awaited(*id)).collect(),
        };
        // A step that ended after its caller's timeout is still armed, for all that the caller knows.
        let ended = if which.is_none() && ids.is_empty() { self.waiters.take_overdue() } else { Vec::new() };
        if which.is_none() && ids.is_empty() && ended.is_empty() {
            ids = all().collect();
        }
        let involved: Vec<_> = ids.iter().flat_map(|id| &self.steps[id].involved).copied().collect();
        let origins = ids.iter().filter_map(|id| Some(self.steps[id].origin()?.at())).collect();
        for id in ids {
            self.fail_step(id, Error::Cancelled);
        }
        let landings: Vec<_> = ended.into_iter().flatten().collect();
        self.resume_these(&landings, move |engine| {
            engine.probe(involved, move |engine, _| engine.reply_after_tracers(call, origins));
        });
    }

    fn reply_after_tracers(&mut self, call: CallId, mut attempts: Vec<AttemptAt>) {
        let Some(at) = attempts.pop() else { return self.reply(call, Ok(Reply::Done)) };
        self.after_tracer(at, move |engine, _| engine.reply_after_tracers(call, attempts));
    }

    /// A `Move` may still be on its way to a tracer, and until that has answered, its stop only looks usable.
    pub(crate) fn after_tracer(
        &mut self,
        at: AttemptAt,
        then: impl FnOnce(&mut Self, bool) + Send + 'static,
    ) {
        let id = self.ask(at, Query::Source(String::new()));
        self.gather([at.peer], Expect::Answer(id, None), ACK_WITHIN, |engine, gathered| {
            then(engine, !gathered.answers.is_empty())
        });
    }

    pub(crate) fn on_progress(&mut self, from: PeerId, id: StepId, progress: Progress) {
        let Some(step) = self.steps.get_mut(&id) else {
            if matches!(progress, Progress::Waiting { .. } | Progress::Following(_)) {
                self.command(from, Command::Disarm(id));
            }
            return;
        };
        step.involved.insert(from);
        match progress {
            Progress::Waiting { on, what } => {
                step.has_called_actor |= what.ends_with(NEVER_STOPS);
                step.waiting_for = what;

                // Late word from the step's own node must not undo `Produced`.
                let sender = Some(from).filter(|_| step.origin().is_none_or(|stop| stop.at().peer != from));
                return self.depend_on(id, on.into_iter().chain(sender));
            }
            Progress::Needs(peers) => {
                // They may need others in turn, and a round for each would take too long.
                if step.doom.is_none() && peers.iter().any(|peer| !step.depends.contains(peer)) {
                    step.poll_at = self.now.max(step.began + POLL_STEP_AFTER.0);
                }
                return self.depend_on(id, peers);
            }
            Progress::Following(mut objects) => {
                objects.retain(|id| !step.followed.contains(id));
                step.followed.extend(objects);
                step.arbiters.insert(from);
            }
            Progress::Produced => {
                if let Some(producer) = step.producer().filter(|producer| *producer != from) {
                    step.depends.remove(&producer);
                }
            }
            Progress::Recorded(child) => return self.enter_recorded(id, child),
            Progress::DroppedUnread => step.dropped += 1,
            Progress::CutOff(peers) => return self.fail_if_cut_off(id, from, &peers),
            // The end of the copy fails it, in words that give the result.
            Progress::Failed(StepError::TaskFinished, _)
                if step.runs_off().is_some_and(|job| self.copies.of(job).is_some())
                    && step.is_following() =>
            {
                return;
            }
            Progress::Failed(kind, why) => {
                let error = match kind {
                    StepError::MachineLost => Error::MachineLost(why),
                    StepError::TaskFinished => Error::TaskFinished(why),
                    StepError::Invalid => Error::Invalid(why),
                    StepError::Forbidden => Error::Forbidden(why),
                    StepError::SharedActor => Error::SharedActor(why),
                    StepError::Overtaken => Error::Overtaken(why),
                };
                return self.fail_step(id, error);
            }
        }
        if !step.followed.is_empty() && step.dropped >= step.followed.len() {
            let why = "the result's last ref was dropped unread, so it has no reader";
            self.fail_step(id, Error::TaskFinished(why.into()));
        }
    }

    pub(crate) fn depend_on(&mut self, id: StepId, peers: impl IntoIterator<Item = PeerId>) {
        let Some(step) = self.steps.get_mut(&id) else { return };
        step.depends.extend(peers);
        step.involved.extend(&step.depends);
        if let Some(&peer) = step.depends.iter().find(|peer| self.peers.is_lost(**peer)) {
            self.fail_steps_needing(peer, &format!("{} is lost", self.peers.title(peer)), true);
        } else {
            self.fail_if_severed(id);
        }
    }

    /// Ends the step that this stop is the landing of, if it is one.
    pub(crate) fn claim_landing(&mut self, stop: &mut Stop) -> Option<Landing> {
        let id = stop.step?;
        let step = self.disarm(id, Some(stop))?;
        stop.from = step.origin().map(|from| from.key);
        // A step that travels with a task's marker leaves its reason behind.
        if stop.reason == Reason::Into && step.is_following() {
            stop.reason = Reason::Follow;
        }
        // A task that an earlier `into` left paused can be the plain landing of a step from elsewhere.
        let is_own = step.origin().is_some_and(|from| from.at() == stop.at());
        let ambiguity = match &stop.reason {
            Reason::Ambiguous(candidates) if is_own => {
                stop.has_passed_actor = step.has_called_actor && candidates.is_empty();
                Some((ambiguity(&step, candidates), candidates.clone()))
            }
            _ => None,
        };
        Some(Landing { step: id, ambiguity })
    }

    pub(crate) fn disarm(&mut self, id: StepId, landing: Option<&Stop>) -> Option<Step> {
        let step = self.steps.remove(&id)?;
        if let Some(stop) = step.origin() {
            self.stops.call_off(stop.key, id);
        }
        // Disarming frees a step's held launches, and an ambiguous `into` must keep them.
        if !landing.is_some_and(|stop| matches!(stop.reason, Reason::Ambiguous(_))) {
            for &peer in &step.involved {
                self.command(peer, Command::Disarm(id));
            }
        }
        Some(step)
    }
}

fn ambiguity(step: &Step, candidates: &[Candidate]) -> String {
    if candidates.is_empty() {
        if step.has_called_actor {
            return format!("the task is paused after the line, and its call runs as usual: {NEVER_STOPS}");
        }
        let wanted = match &step.from {
            Some((_, Motion::Into(Target::Name(name)))) => format!("no task that matches {name:?}"),
            Some((_, Motion::Into(Target::Index(index)))) => format!("no task with index {index}"),
            _ => "no task".into(),
        };
        return format!("the line launched {wanted}; the task is paused after it");
    }
    let mut message = format!("{} launches match; pick one by its index:", candidates.len());
    for Candidate { index, function, args, .. } in candidates.iter().take(CANDIDATES_NAMED) {
        message += &format!("\n  {index}: {function}({args})");
    }
    if candidates.len() > CANDIDATES_NAMED {
        message += &format!("\n  and {} more", candidates.len() - CANDIDATES_NAMED);
    }
    message
}

//! `follow`: arming a result at its arbiter, which gives the step to exactly one reader.

use hopstep_protocol::debug::{AgentMessage, Progress, StepError, StepId, Token};
use hopstep_protocol::{ObjectId, PeerId, TaskId, Ticket, WorkerId};

use super::recall::Asker;
use super::showing::Probe;
use crate::objects::{Object, is_lost};
use crate::{Host, Runtime};

impl<H: Host> Runtime<H> {
    pub(super) fn follow(&mut self, ticket: Ticket, step: StepId, object: Option<ObjectId>) {
        let Some(token) = self.begin_arming(ticket, step) else { return };
        if let Some(id) = object {
            return self.arm(vec![id], token, self.me);
        }
        let attempt = &self.attempts[&ticket];
        if ticket == Ticket::CLIENT {
            return self.take_armed(token, Some("the script has no result to follow".into()));
        }
        if self.attempt_state(ticket).is_some_and(|state| state.orphan) {
            let why = "the task's parent was lost, and no retry of it has taken the task over";
            self.fail_step(token, StepError::MachineLost, why);
            return self.tell_armed(token.route.session, step, false);
        }
        let objects =
            (0..attempt.spec.call.options.returns).map(|index| attempt.known_as.0.result(index)).collect();
        let owner = attempt.owner;
        self.change_attempt(ticket, |state| {
            // The step may have been cancelled, and a later one begun, before the tracer's word came.
            if state.awaits_landing || state.step.is_none_or(|current| current <= step) {
                state.step = Some(step);
            }
        });
        self.forward_arm(owner, objects, token, self.me);
    }

    fn forward_arm(&mut self, to: PeerId, objects: Vec<ObjectId>, token: Token, origin: PeerId) {
        self.report_waiting(token, Some(to), format!("{}, which holds the result", self.peers.name_of(to)));
        let has_value = objects.first().is_some_and(|id| self.outcome(*id).is_some());
        self.tell_agent(to, AgentMessage::Arm { objects, token, origin, has_value });
    }

    pub(super) fn take_arm(&mut self, objects: Vec<ObjectId>, token: Token, origin: PeerId, has_value: bool) {
        // An arbiter can lose its heir, forget the result and borrow the ref again. The step would go round for ever.
        if has_value && objects.first().is_some_and(|id| self.is_pending(*id) && self.outcome(*id).is_none())
        {
            let refusal = Some("the result may have been read, on a machine that was lost".into());
            return self.tell_agent(origin, AgentMessage::Armed { token, refusal });
        }
        self.arm(objects, token, origin);
    }

    /// The next peer on the way to an object's arbiter.
    fn nearer_the_arbiter(&self, object: &Object) -> Option<PeerId> {
        let next = match &object.outcome {
            Some(_) => object.debug.arbiter().or(object.debug.is_loose_copy.then_some(object.owner)),
            None if object.owner == self.me => object.lender,
            None => Some(object.owner),
        };
        next.filter(|next| *next != self.me)
    }

    pub(super) fn arm(&mut self, mut objects: Vec<ObjectId>, token: Token, origin: PeerId) {
        objects.retain(|id| self.objects.get(id).is_some_and(|object| object.holds > 0));
        if let Some(next) = objects.first().and_then(|id| self.nearer_the_arbiter(&self.objects[id])) {
            return self.forward_arm(next, objects, token, origin);
        }
        let mut refusal = "the result's last ref has been dropped unread";
        objects.retain(|id| {
            let debug = &self.objects[id].debug;
            refusal = match debug.watch.as_deref() {
                Some(watch) if watch.read => "the result has already been read",
                Some(watch) if watch.token.is_some() => "another step is following the result",
                _ if debug.handed_out || debug.is_loose_copy => {
                    "the result has already been read, or went to a reader before the attach"
                }
                _ => return true,
            };
            false
        });
        if objects.iter().any(|id| self.objects[id].debug.has_loose_copies) {
            return self.recall(objects, self.me, Asker::Step { token, origin });
        }
        let armed = !objects.is_empty() && self.subscribe(token.route);
        if armed {
            self.set_tokens(objects, token);
        }
        self.tell_agent(origin, AgentMessage::Armed { token, refusal: (!armed).then(|| refusal.into()) });
    }

    pub(super) fn set_tokens(&mut self, objects: Vec<ObjectId>, token: Token) {
        self.report(token, Progress::Following(objects.clone()));
        self.report_waiting(token, None, "a reader of the result, which is ready".into());
        let mut producer = None;
        for &id in &objects {
            let Some(object) = self.objects.get_mut(&id) else { continue };
            let watch = object.debug.watch_mut();
            (watch.arbiter, watch.token) = (Some(self.me), Some(token));
            producer = object.task;
            for peer in self.borrowers(id) {
                self.debugger_sent_value(id, peer);
            }
        }
        self.agent.followed.insert((token.route.session, token.step), objects);
        self.report_if_produced(token);
        producer.into_iter().for_each(|task| self.report_producer(task));
        // The reader is most often the producer's parent, or another of its children.
        if let Some(parent) = producer.and_then(|task| self.owned.get(&task)?.launcher) {
            self.linger(parent);
        }
    }

    pub(super) fn report_if_produced(&mut self, token: Token) {
        let objects = self.agent.followed.get(&(token.route.session, token.step));
        if let Some(objects) = objects.filter(|it| !it.iter().any(|id| self.is_pending(*id))).cloned() {
            // Whatever reads a lost ref ends before it can claim the read.
            if objects.iter().all(|id| self.outcome(*id).is_some_and(is_lost)) {
                let why = "the result was lost, or a retry has taken its task over";
                return self.fail_step(token, StepError::MachineLost, why);
            }
            self.report(token, Progress::Produced);
            self.report_needs(token.route.session, token.step, &objects);
        }
    }

    pub(super) fn borrowers(&self, id: ObjectId) -> Vec<PeerId> {
        self.objects
            .loans()
            .iter()
            .filter(|(_, loans)| loans.contains_key(&id))
            .map(|(peer, _)| *peer)
            .collect()
    }

    pub(super) fn tokens_on_results(&self, task: TaskId) -> Vec<Token> {
        let results = self.owned.get(&task).into_iter().flat_map(|owned| owned.spec.call.results());
        let mut tokens: Vec<_> = results.filter_map(|id| self.objects.get(&id)?.debug.token()).collect();
        tokens.dedup();
        tokens
    }

    /// Tells the steps that follow a task's results where the task is.
    pub(super) fn report_producer(&mut self, task: TaskId) {
        for token in self.tokens_on_results(task) {
            self.report_waiting(token, self.owned[&task].peer(), self.progress_of(task, "finish"));
        }
    }

    pub(super) fn has_followed_argument(&self, task: TaskId) -> bool {
        let is_followed = |id| self.objects.get(id).is_some_and(|object| object.debug.token().is_some());
        self.owned[&task].spec.call.deps.iter().any(is_followed)
    }

    pub(super) fn warn_reader(&mut self, task: TaskId, node: PeerId) {
        if self.has_followed_argument(task) {
            self.agent.probes.push(Probe::ByReader { task, node });
        }
    }

    /// A peer that gets a followed result, or asks for it, may hold its reader.
    pub(crate) fn debugger_sent_value(&mut self, id: ObjectId, to: PeerId) {
        if !self.agent.is_dormant() {
            self.tell_history(to, id);
        }
        if self.agent.followed.is_empty() {
            return;
        }
        if let Some(token) = self.objects.get(&id).and_then(|object| object.debug.token()) {
            self.report_waiting(
                token,
                Some(to),
                format!("a reader of the result, which is wanted on {}", self.peers.name_of(to)),
            );
        }
    }

    pub(super) fn unfollow(&mut self, session: PeerId, step: StepId) {
        for id in self.agent.followed.remove(&(session, step)).unwrap_or_default() {
            self.objects.entry(id).and_modify(|object| object.debug.watch_mut().token = None);
        }
        self.unfollow_stored(session, step);
    }

    pub(crate) fn debugger_freed(&mut self, object: &Object) {
        if let Some(token) = object.debug.token() {
            self.report(token, Progress::DroppedUnread);
        }
    }

    /// The readers may have gone with the heir, and the refs are kept for longer than a step may take to say so.
    pub(crate) fn fail_follows_lent_to(&mut self, heir: PeerId, objects: &[ObjectId]) {
        let tokens = objects.iter().filter_map(|id| self.objects.get(id)?.debug.token());
        for token in tokens.collect::<Vec<_>>() {
            let why = format!("{} had the ref, and was lost", self.peers.name_of(heir));
            self.fail_step(token, StepError::MachineLost, why);
        }
    }

    /// Their refs are about to be dropped, but not by the user's code.
    pub(super) fn fail_follows_held_by(&mut self, worker: WorkerId) {
        let held =
            self.agent.followed.values().flatten().filter(|id| self.workers[&worker].grants.contains_key(id));
        for token in held.filter_map(|id| self.objects.get(id)?.debug.token()).collect::<Vec<_>>() {
            self.fail_step(
                token,
                StepError::MachineLost,
                format!("the worker on {} that held the ref was lost", self.name),
            );
        }
    }
}

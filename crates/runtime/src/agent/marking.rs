//! The marker on the call path: from a launch to its owner, to its executor, to a worker's tracer.

use std::sync::Arc;

use hopstep_protocol::debug::{
    AttemptAt, Hop, LaunchDebug, LaunchFrame, Marker, OfferDebug, Place, Reason, SessionRoute, ToTracer, Who,
};
use hopstep_protocol::{BlobId, Call, JobId, ObjectId, PeerId, TaskId, Ticket, WorkerId};

use crate::executor::AttemptState;
use crate::{Host, Runtime};

/// Only this many of a task's nearest ancestors keep their variables, or a deep recursion's markers would be huge.
const HOPS_WITH_VARIABLES: usize = 16;

pub fn top_place(job: JobId) -> Place {
    Place(BlobId::of(&job.0.to_bytes()).0)
}

impl<H: Host> Runtime<H> {
    pub(super) fn who(&self, ticket: Ticket) -> Option<Who> {
        let attempt = self.attempts.get(&ticket)?;
        Some(Who {
            at: AttemptAt { peer: self.me, ticket },
            task: attempt.spec.call.task,
            attempt: attempt.number,
            place: attempt.debug.marker()?.place,
            node: self.name.clone(),
            function: self.function_name(&attempt.spec.call).into(),
        })
    }

    /// The marker that an attempt gives a child. It still holds the parent's place.
    pub(super) fn child_marker(&self, parent: Ticket, frames: Vec<LaunchFrame>) -> Option<Marker> {
        let mut marker =
            Marker { step: None, adopt: None, ..self.attempts.get(&parent)?.debug.marker()?.clone() };
        marker.lineage.push(Arc::new(Hop { who: self.who(parent)?, frames }));
        if let Some(distant) = marker.lineage.iter_mut().nth_back(HOPS_WITH_VARIABLES) {
            Arc::make_mut(distant).frames.iter_mut().for_each(|frame| frame.variables.clear());
        }
        Some(marker)
    }

    pub(crate) fn mark_launch(&mut self, by: Ticket, task: TaskId, launch: Option<Box<LaunchDebug>>) {
        if launch.is_none() && self.attempt_state(by).is_none() {
            return;
        }
        self.inherit_lag(by, task);
        let (marking, frames, held) =
            launch.map(|launch| (launch.marking, launch.frames, launch.held)).unwrap_or_default();
        let marker = marking.map(Marker::new).or_else(|| self.child_marker(by, frames));
        let Some(marker) = marker.filter(|marker| self.subscribe(marker.route)) else { return };
        self.mark_task(task, marker);
        if held {
            self.change_task(task, |state| state.held = true);
            self.change_attempt(by, |state| state.held_launches.push(task));
        }
    }

    /// Gives an owned task a marker that holds its parent's place, and has reads of its results claimed here.
    pub(super) fn mark_task(&mut self, task: TaskId, mut marker: Marker) {
        let Some(owned) = self.owned.get(&task) else { return };
        let (top, call) = (owned.spec.depth == 0, &owned.spec.call);
        if top {
            marker.place = top_place(owned.spec.job);
        }
        let key = self.call_key(call);
        for (index, id) in call.results().enumerate() {
            let Some(object) = self.objects.get_mut(&id) else { continue };
            let watch = object.debug.watch_mut();
            watch.arbiter = Some(self.me);
            watch.name = Some(BlobId::of(&[&key[..], &index.to_le_bytes()].concat()).0);
        }
        self.change_task(task, |state| (state.marker, state.placed) = (Some(marker), top));
    }

    pub(crate) fn mark_inherited(&mut self, task: TaskId, marker: Option<Box<Marker>>) {
        let Some(marker) = marker.filter(|marker| self.subscribe(marker.route)) else { return };
        let marker = Marker { step: None, ..*marker };
        self.mark_task(task, marker);
        self.change_task(task, |state| state.placed = true);
    }

    pub(crate) fn debugger_put(&mut self, by: Ticket, id: ObjectId) {
        if let (Some(_), Some(object)) = (self.route_of(by), self.objects.get_mut(&id)) {
            object.debug.watch_mut().arbiter = Some(self.me);
        }
    }

    /// Equal for calls of one function with equal arguments, not counting those that are refs.
    fn call_key(&self, call: &Call) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new();
        hasher.update(self.function_name(call).as_bytes());
        hasher.update(&self.value_digest(&call.args, 1));
        hasher.finalize().into()
    }

    /// A retry's refs have new ids, so each counts as the call or the value that made it.
    fn value_digest(&self, value: &hopstep_protocol::Payload, levels: u32) -> [u8; 32] {
        let refs: rustc_hash::FxHashSet<_> = value.refs.iter().collect();
        hopstep_pickled::digest(&value.bytes, &|bytes| {
            let object = self.objects.get(refs.get(&ObjectId(TaskId::from_bytes(*bytes)))?)?;
            let named = object.debug.watch.as_ref().and_then(|watch| watch.name);
            let put = object
                .outcome
                .as_ref()
                .filter(|_| object.task.is_none() && object.maker.is_some() && levels > 0);
            let by_value = || Some(BlobId::of(&self.value_digest(put?.payload()?, levels - 1)).0);
            Some(named.or_else(by_value).unwrap_or_default())
        })
    }

    /// Works out a marked task's place, which needs the values of its arguments.
    pub(super) fn find_place(&mut self, task: TaskId) {
        let owned = &self.owned[&task];
        let (Some(marker), Some(false)) =
            (owned.debug.marker(), owned.debug.state.as_ref().map(|state| state.placed))
        else {
            return;
        };
        let mut hasher = blake3::Hasher::new();
        hasher.update(&marker.place.0).update(&self.call_key(&owned.spec.call));
        for value in owned.spec.call.deps.iter().filter_map(|id| self.outcome(*id)?.payload()) {
            hasher.update(&self.value_digest(value, 1));
        }
        let mut earlier = 0;
        if let Some(launcher) = owned.launcher {
            self.change_attempt(launcher, |state| {
                let count = state.launches.entry(hasher.finalize().into()).or_default();
                earlier = std::mem::replace(count, *count + 1);
            });
        }
        let place = Place(BlobId::of(hasher.update(&earlier.to_le_bytes()).finalize().as_bytes()).0);
        self.change_task(task, |state| {
            state.placed = true;
            state.marker.iter_mut().for_each(|marker| marker.place = place);
        });
    }

    pub(crate) fn marked_task_sent(&mut self, task: TaskId, node: PeerId) {
        for id in self.owned[&task].spec.call.results() {
            self.objects.entry(id).and_modify(|object| object.debug.watch_mut().made_on = Some(node));
        }
        self.report_child(task);
        self.report_producer(task);
    }

    pub(crate) fn mark_arrival(&mut self, ticket: Ticket, mut marker: Marker) {
        let retried = self.attempts[&ticket].number > 1;
        self.change_attempt(ticket, |state| state.unreported = retried);
        if self.subscribe(marker.route) {
            let step = marker.step.take();
            self.change_attempt(ticket, |state| {
                (state.marker, state.step, state.awaits_landing) = (Some(marker), step, true);
                state.entry = step.map(|step| (Some(step), Reason::Into));
            });
            self.review_replay(ticket);
            self.apply_marker(ticket);
        }
    }

    /// Marks an attempt that a step or a catch has come to. False if another session has it.
    pub(super) fn take_attempt(&mut self, ticket: Ticket, route: SessionRoute) -> bool {
        if self.route_of(ticket).is_some_and(|other| other.session != route.session) || !self.subscribe(route)
        {
            return false;
        }
        let active = self.attempts.get(&ticket).is_some_and(|attempt| attempt.debug.lane().is_some());
        self.change_attempt(ticket, |state| {
            state.marker.get_or_insert(Marker { unattached: true, ..Marker::new(route) }).passive = false;
        });
        if !active {
            self.apply_marker(ticket);
        }
        true
    }

    /// Moves a newly marked attempt to its session's workers or, if it has started, traces it where it is.
    pub(super) fn apply_marker(&mut self, ticket: Ticket) {
        let Some(session) = self.attempts.get(&ticket).and_then(|attempt| attempt.debug.lane()) else {
            return;
        };
        self.change_attempt(ticket, |state| state.ordered = true);
        if !self.unschedule(ticket) {
            return self.trace_in_place(ticket, session);
        }
        if let Some(AttemptState::Preparing(missing)) =
            self.attempts.get_mut(&ticket).map(|attempt| &mut attempt.state)
        {
            *missing += 1;
        }
        match self.agent.sessions.get_mut(&session).filter(|subscription| subscription.config.is_none()) {
            Some(subscription) => {
                subscription.waiting.push(ticket);
                self.change_attempt(ticket, |state| state.setting_up = true);
            }
            None => self.prerequisite_ready(ticket),
        }
    }

    fn trace_in_place(&mut self, ticket: Ticket, session: PeerId) {
        let (Some(worker), Some(false)) =
            (self.attempts[&ticket].worker(), self.attempt_state(ticket).map(|it| it.traced))
        else {
            return;
        };
        self.change_attempt(ticket, |state| state.traced = true);
        self.introduce(session, worker);
        self.tell_tracer(worker, ToTracer::Trace { ticket, session });
        self.drain(worker);
    }

    pub(crate) fn debug_offer(&mut self, worker: WorkerId, ticket: Ticket) -> Option<Box<OfferDebug>> {
        let Some(session) = self.attempts[&ticket].debug.lane() else { return self.catches_to_test(ticket) };
        let cold = self.introduce(session, worker);
        let mut stop = None;
        self.change_attempt(ticket, |state| {
            (state.traced, state.setting_up) = (true, cold);
            stop = state.entry.clone();
        });
        Some(Box::new(OfferDebug::Marked { session, stop }))
    }

    /// A script under `hopstep debug` makes its own code marked work.
    pub(super) fn enlist(&mut self, route: SessionRoute) {
        if self.me.is_guest() && self.subscribe(route) {
            self.change_attempt(Ticket::CLIENT, |state| {
                (state.marker, state.ordered) = (Some(Marker::new(route)), true)
            });
            self.trace_script(route.session);
        }
    }

    /// Only once the breakpoints are here, as the script starts when it is traced.
    pub(super) fn trace_script(&mut self, session: PeerId) {
        let configured =
            self.agent.sessions.get(&session).is_some_and(|subscription| subscription.config.is_some());
        if configured && self.attempt_state(Ticket::CLIENT).is_some_and(|state| state.is_marked_by(session)) {
            self.trace_in_place(Ticket::CLIENT, session);
        }
    }
}

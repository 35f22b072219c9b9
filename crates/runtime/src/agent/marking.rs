//! The marker on the call path: from a launch to its owner, to its executor, to a worker's tracer.

use std::sync::Arc;

use hopstep_protocol::debug::{
    AttemptAt, Fingerprint, Hop, LaunchDebug, LaunchFrame, Marker, OfferDebug, Reason, SessionRoute,
    ToTracer, Who,
};
use hopstep_protocol::worker::Launch;
use hopstep_protocol::{ObjectId, PeerId, Spec, TaskId, Ticket, WorkerId};

use super::holds::Timed;
use crate::executor::AttemptState;
use crate::{Host, Runtime};

/// Only this many of a task's nearest ancestors keep their variables, or a deep recursion's markers would be huge.
const HOPS_WITH_VARIABLES: usize = 16;
/// How many jobs above it a saved job remembers, as each can submit the next for ever.
const MAX_SUBMITTERS: usize = 4;

/// As `Who::retry_above`.
pub(super) fn retry_above(spec: &Spec) -> Option<AttemptAt> {
    let retry = spec.call.options.origin.as_ref()?.retries().filter(|it| it.job == spec.job).last()?;
    Some(AttemptAt { peer: retry.attempt.0, ticket: retry.attempt.1 })
}

impl<H: Host> Runtime<H> {
    pub(super) fn who(&self, ticket: Ticket) -> Option<Who> {
        let attempt = self.attempts.get(&ticket)?;
        Some(Who {
            at: AttemptAt { peer: self.me, ticket },
            task: attempt.spec.call.task,
            attempt: attempt.number,
            depth: attempt.spec.depth,
            retry_above: retry_above(&attempt.spec),
            fingerprint: attempt.debug.marker()?.fingerprint.clone(),
            node: self.name.clone(),
            function: self.function_name(&attempt.spec.call).into(),
        })
    }

    /// The marker that an attempt gives a child.
    pub(super) fn child_marker(&self, parent: Ticket, frames: Vec<LaunchFrame>) -> Option<Marker> {
        let mut marker = self.attempts.get(&parent)?.debug.marker()?.clone();
        (marker.step, marker.fingerprint) = Default::default();
        marker.lineage.push(Arc::new(Hop { who: self.who(parent)?, frames }));
        if let Some(distant) = marker.lineage.iter_mut().nth_back(HOPS_WITH_VARIABLES) {
            Arc::make_mut(distant).frames.iter_mut().for_each(|frame| frame.variables.clear());
        }
        Some(marker)
    }

    #[cold]
    pub(crate) fn mark_launch(&mut self, by: Ticket, task: TaskId, launch: Option<Box<LaunchDebug>>) {
        if !self.agent.catches.is_empty() && self.route_of(by).is_none() {
            self.note_unmarked_launch(by, &self.owned[&task].spec.clone().call);
        }
        if launch.is_none() && self.attempt_state(by).is_none() {
            return;
        }
        self.inherit_lag(by, task);
        let (marking, frames, held) =
            launch.map(|launch| (launch.marking, launch.frames, launch.held)).unwrap_or_default();
        let marker = marking.map(Marker::new).or_else(|| self.child_marker(by, frames));
        let Some(marker) = marker.filter(|marker| self.subscribe(marker.route)) else { return };
        let (spec, turn) = (self.owned[&task].spec.clone(), self.owned[&task].turn);
        let fingerprint = self.fingerprint(by, &spec.call, turn);
        self.set_marker(task, Marker { fingerprint, ..marker });
        if held {
            self.change_task(task, |state| state.held = true);
            self.change_attempt(by, |state| state.held_launches.push(task));
        }
    }

    /// Marks a task that was launched unmarked, with its parent's marker.
    pub(super) fn mark_task(&mut self, task: TaskId, marker: Marker) {
        let Some(owned) = self.owned.get(&task) else { return };
        let (bare, is_stray) =
            (self.bare_fingerprint(&owned.spec.call, owned.turn), marker.fingerprint.is_stray);
        let fingerprint = Fingerprint { is_stray, ..bare };
        self.set_marker(task, Marker { fingerprint, ..marker });
    }

    /// For the top-level task of a job that is being submitted.
    pub(super) fn submitted_marker(
        &mut self,
        Launch { by, call, .. }: &Launch,
        route: SessionRoute,
    ) -> Marker {
        let Some(parent) = self.child_marker(*by, Vec::new()).filter(|_| *by != Ticket::CLIENT) else {
            return Marker::new(route);
        };
        let chain: Vec<_> = parent.lineage.iter().map(|hop| hop.who.clone()).collect();
        let earlier = &parent.submitters[parent.submitters.len().saturating_sub(MAX_SUBMITTERS - 1)..];
        Marker {
            submitters: earlier.iter().cloned().chain([chain]).collect(),
            fingerprint: self.fingerprint(*by, call, 0),
            ..Marker::new(route)
        }
    }

    /// From now on, reads of the task's results are claimed here.
    pub(super) fn set_marker(&mut self, task: TaskId, marker: Marker) {
        for id in self.owned[&task].spec.call.results() {
            self.objects.entry(id).and_modify(|object| object.debug.watch_mut().arbiter = Some(self.me));
        }
        self.tell_leaves_if_submitted(marker.route.session, task);
        self.change_task(task, |state| state.marker = Some(marker));
    }

    pub(crate) fn mark_inherited(&mut self, task: TaskId, marker: Option<Box<Marker>>) {
        if let Some(marker) = marker.filter(|marker| self.subscribe(marker.route)) {
            self.set_marker(task, Marker { step: None, ..*marker });
        }
    }

    /// A put takes a turn, so that an attach can tell that the attempt may have passed its refs on.
    pub(crate) fn debugger_put(&mut self, by: Ticket, id: ObjectId) {
        let Some(attempt) = self.attempts.get_mut(&by) else { return };
        attempt.count_launch();
        if let (Some(_), Some(object)) = (attempt.debug.marker(), self.objects.get_mut(&id)) {
            object.debug.watch_mut().arbiter = Some(self.me);
        }
    }

    #[cold]
    pub(crate) fn marked_task_sent(&mut self, task: TaskId, node: PeerId) {
        self.change_task(task, |_| {});
        self.note_haunt_taken(task, node);
        for id in self.owned[&task].spec.call.results() {
            self.objects.entry(id).and_modify(|object| object.debug.watch_mut().made_on = Some(node));
        }
        self.report_child(task);
        self.report_producer(task);
        self.warn_reader(task, node);
    }

    #[cold]
    pub(crate) fn mark_arrival(&mut self, ticket: Ticket, mut marker: Marker) {
        // Its owner may take it to be held.
        let is_retry = self.attempts[&ticket].number > 1 || marker.version > 0;
        self.change_attempt(ticket, |state| state.unreported = is_retry);
        if self.subscribe(marker.route) {
            let step = marker.step.take();
            self.change_attempt(ticket, |state| {
                (state.marker, state.step, state.awaits_landing) = (Some(marker), step, true);
                state.entry = step.map(|step| (Some(step), Reason::Into));
            });
            self.review_replay(ticket);
            self.apply_marker(ticket);
        } else {
            self.begin_keeping_order(ticket);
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
        self.track_refs(ticket);
        self.begin_keeping_order(ticket);
        let marker = self.attempts.get(&ticket).and_then(|attempt| attempt.debug.marker());
        let Some(&Marker { route: SessionRoute { session, .. }, passive, version, .. }) = marker else {
            return;
        };
        // Passive work needs no breakpoints, but it has to know if it is replaying.
        if passive && (version == 0 || !self.lacks_config(ticket)) {
            return;
        }
        if !self.unschedule(ticket) {
            if !passive {
                self.trace_in_place(ticket, session);
            }
            return;
        }
        if let Some(AttemptState::Preparing(missing)) =
            self.attempts.get_mut(&ticket).map(|attempt| &mut attempt.state)
        {
            *missing += 1;
        }
        let must_wait = self.lacks_config(ticket);
        match self.agent.sessions.get_mut(&session).filter(|_| must_wait) {
            Some(subscription) => {
                subscription.waiting.push(ticket);
                self.change_attempt(ticket, |state| state.setting_up = true);
                if !passive {
                    self.fork_ahead_for(session, ticket);
                }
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

    #[cold]
    pub(crate) fn debug_offer(&mut self, worker: WorkerId, ticket: Ticket) -> Option<Box<OfferDebug>> {
        let Some(session) = self.attempts[&ticket].debug.lane() else {
            self.agent.unsettled.push_back(Timed::Attempt(ticket));
            return self.catches_to_test(ticket);
        };
        self.introduce(session, worker);
        self.prepare_if_it_may_stop(session, ticket);
        self.note_worker_taken(session, ticket);
        let cold = !self.is_warm_for(ticket);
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

//! The marker on the call path: from a launch to its owner, to its executor, to a worker's tracer.

pub(crate) mod libraries;
pub(crate) mod origins;
pub(crate) mod preforks;
pub(crate) mod turns;
pub(crate) mod unmarking;
pub(crate) mod warm_nodes;

use std::sync::Arc;

use hopstep_protocol::debug::{
    AttemptAt, Fingerprint, Hop, LaunchDebug, LaunchFrame, Marker, OfferDebug, Pace, Reason, SessionRoute,
    ToTracer, Who,
};
use hopstep_protocol::peer::{ReturnedRef, ReturnedRefState, Run};
use hopstep_protocol::worker::Launch;
use hopstep_protocol::{JobId, ObjectId, PeerId, Spec, TaskId, Ticket, WorkerId};
use hopstep_runtime::view::{executor, objects, workers};
use hopstep_runtime::{DebugAttempt, Runtime};

use crate::adoption::{deeds, launches, renaming, siblings, strays, twin_jobs};
use crate::attach::catch;
use crate::holds::Timed;
use crate::runtime::Host;
use crate::send::{latest_route, tell_tracer};
use crate::state::{attempt_state, change_attempt, change_task, route_of};
use crate::steps::{follow, halt};
use crate::{actors, credit, holds, race, subscriptions};

/// How many jobs above it a saved job remembers, as each can submit the next for ever.
const MAX_SUBMITTERS: usize = 4;

/// As `Who::retry_above`.
pub(crate) fn retry_above(spec: &Spec) -> Option<AttemptAt> {
    let retry = spec.call.options.origin.as_ref()?.retries().filter(|it| it.job == spec.job).last()?;
    Some(AttemptAt { peer: retry.attempt.0, ticket: retry.attempt.1 })
}

pub(crate) fn who(rt: &Runtime<impl Host>, ticket: Ticket) -> Option<Who> {
    let attempt = rt.executor.get(&ticket)?;
    Some(Who {
        at: AttemptAt { peer: rt.me, ticket },
        task: attempt.spec.call.task,
        attempt: attempt.number,
        depth: attempt.spec.depth,
        callers: attempt.spec.callers,
        retry_above: retry_above(&attempt.spec),
        fingerprint: attempt.debug.marker()?.fingerprint.clone(),
        node: rt.name.clone(),
        function: rt.blobs.function_name(&attempt.spec.call).into(),
    })
}

/// The attempt that a task which is owned here has yet to send.
pub(crate) fn who_is_next(rt: &Runtime<impl Host>, task: TaskId) -> Option<Who> {
    let owned = rt.owner.get(&task)?;
    Some(Who {
        at: AttemptAt { peer: rt.me, ticket: Ticket::NONE },
        task,
        attempt: owned.attempt,
        depth: owned.spec.depth,
        callers: owned.spec.callers,
        retry_above: retry_above(&owned.spec),
        fingerprint: owned.debug.marker()?.fingerprint.clone(),
        node: rt.name.clone(),
        function: rt.blobs.function_name(&owned.spec.call).into(),
    })
}

/// The marker that an attempt gives a child.
pub(crate) fn child_marker(
    rt: &Runtime<impl Host>,
    parent: Ticket,
    frames: Vec<LaunchFrame>,
) -> Option<Marker> {
    child_marker_in(rt, parent, None, frames)
}

/// The same, where the parent may be an actor that serves `call`.
fn child_marker_in(
    rt: &Runtime<impl Host>,
    parent: Ticket,
    call: Option<Ticket>,
    frames: Vec<LaunchFrame>,
) -> Option<Marker> {
    let mut marker = rt.executor.get(&parent)?.debug.marker()?.clone();
    (marker.step, marker.fingerprint) = Default::default();
    if let Some(call) = actors::marker_of(rt, call) {
        marker.callers.clone_from(&call.callers);
    }
    let mut who = who(rt, parent)?;
    who.fingerprint.serves = actors::served_by(rt, parent, call, &marker.callers);
    who.fingerprint.resets = deeds::resets_by(rt, parent);
    marker.lineage.push(Arc::new(Hop { who, frames }));
    Some(marker)
}

#[cold]
pub(crate) fn mark_launch(
    rt: &mut Runtime<impl Host>,
    by: Ticket,
    task: TaskId,
    launch: Option<Box<LaunchDebug>>,
) {
    if launch.is_none() && attempt_state(rt, by).is_none() {
        return;
    }
    credit::inherit_lag(rt, by, task);
    let LaunchDebug { marking, edits, frames, held, call, wants_snapshot } =
        launch.map(|launch| *launch).unwrap_or_default();
    let marker = marking.map(|route| Marker { edits, is_own: true, ..Marker::new(route) });
    let mut marker = marker.or_else(|| child_marker_in(rt, by, call, frames));
    let is_for_actor = rt.owner[&task].spec.call.options.actor().is_some();
    marker.take_if(|marker| is_for_actor && marker.passive);
    let Some(marker) = marker.filter(|marker| subscriptions::subscribe(rt, marker.route)) else { return };
    if is_for_actor {
        let (is_own, sponsor) = (marker.is_own, sponsor_of(rt, by));
        set_marker(rt, task, Marker { is_own, sponsor, ..actors::without_ancestors(marker, wants_snapshot) });
    } else {
        let (spec, turn) = (rt.owner[&task].spec.clone(), rt.owner[&task].debug.turn);
        let fingerprint = siblings::fingerprint(rt, by, &spec.call, turn);
        set_marker(rt, task, Marker { fingerprint, ..marker });
    }
    if held {
        change_task(rt, task, |state| state.held = true);
        change_attempt(rt, by, |state| state.held_launches.push(task));
    }
}

/// As `Marker::sponsor`, for what the attempt starts outside its own job.
fn sponsor_of(rt: &Runtime<impl Host>, by: Ticket) -> Option<JobId> {
    let attempt = rt.executor.get(&by)?;
    attempt.debug.marker().filter(|it| !it.passive && !it.is_own).map(|it| it.account(attempt.spec.job))
}

/// Marks a task that was launched unmarked, with its parent's marker.
pub(crate) fn mark_task(rt: &mut Runtime<impl Host>, task: TaskId, marker: Marker) {
    let Some(owned) = rt.owner.get(&task) else { return };
    let (bare, is_parentless) = (
        siblings::bare_fingerprint(rt, &owned.spec.call, owned.debug.turn),
        marker.fingerprint.is_parentless,
    );
    let fingerprint = Fingerprint { is_parentless, strays: strays::withdrawn_backups(rt, task), ..bare };
    set_marker(rt, task, Marker { fingerprint, ..marker });
}

/// For the top-level task of a job that is being submitted.
pub(crate) fn submitted_marker(
    rt: &mut Runtime<impl Host>,
    Launch { by, call, debug }: &Launch,
    route: SessionRoute,
) -> Marker {
    let edits = debug.as_ref().map_or(0, |debug| debug.edits);
    let fresh = up_to_date(rt, Marker { edits, is_own: true, ..Marker::new(route) });
    let Some(parent) = child_marker(rt, *by, Vec::new()).filter(|_| *by != Ticket::CLIENT) else {
        return fresh;
    };
    let chain: Vec<_> = parent.lineage.iter().map(|hop| hop.who.clone()).collect();
    let earlier = &parent.submitters[parent.submitters.len().saturating_sub(MAX_SUBMITTERS - 1)..];
    let is_chosen = debug.as_ref().is_some_and(|debug| debug.marking.is_some());
    Marker {
        passive: parent.passive && !is_chosen,
        is_own: parent.is_own || is_chosen,
        sponsor: sponsor_of(rt, *by),
        submitters: earlier.iter().cloned().chain([chain]).collect(),
        fingerprint: siblings::fingerprint(rt, *by, call, 0),
        ..fresh
    }
}

/// An edit that has come this far also holds for what is sent on from here (journal/821).
fn up_to_date(rt: &Runtime<impl Host>, marker: Marker) -> Marker {
    let known = subscriptions::config_version(rt, marker.route.session).unwrap_or(0);
    Marker { edits: marker.edits.max(known), route: latest_route(rt, marker.route), ..marker }
}

/// From now on, reads of the task's results are claimed here.
pub(crate) fn set_marker(rt: &mut Runtime<impl Host>, task: TaskId, marker: Marker) {
    for id in rt.owner[&task].spec.call.results() {
        rt.objects.change_debug(id, |object| object.debug.watch_mut().arbiter = Some(rt.me));
    }
    twin_jobs::tell_leaves_if_submitted(rt, marker.route.session, task);
    objects::uncover(rt, task);
    change_task(rt, task, |state| state.marker = Some(marker));
}

fn mark_inherited(rt: &mut Runtime<impl Host>, task: TaskId, marker: Option<Box<Marker>>) {
    if let Some(marker) = marker.filter(|marker| subscriptions::subscribe(rt, marker.route)) {
        set_marker(rt, task, Marker { step: None, ..*marker });
    }
}

/// A put takes a turn, so that an attach can tell that the attempt may have passed its refs on.
pub(crate) fn on_put(rt: &mut Runtime<impl Host>, by: Ticket, id: ObjectId) {
    let Some(attempt) = rt.executor.debug_mut(by) else { return };
    attempt.debug.count_launch();
    if let (Some(_), Some(object)) = (attempt.debug.marker(), rt.objects.debug_mut(id)) {
        object.debug.watch_mut().arbiter = Some(rt.me);
    }
}

#[cold]
pub(crate) fn marked_task_sent(rt: &mut Runtime<impl Host>, task: TaskId, node: PeerId) {
    change_task(rt, task, |_| {});
    if rt.owner[&task].spec.call.options.callee().is_none() {
        warm_nodes::note_warm_node_taken(rt, task, node);
    }
    for id in rt.owner[&task].spec.call.results() {
        rt.objects.change_debug(id, |object| object.debug.watch_mut().made_on = Some(node));
    }
    halt::report_child(rt, task);
    follow::report_producer(rt, task);
    follow::warn_reader(rt, task, node);
    holds::showing::hold_ahead_of_landing(rt, task, node);
}

#[cold]
pub(crate) fn mark_arrival(rt: &mut Runtime<impl Host>, ticket: Ticket, mut marker: Marker) {
    // Its owner may take it to be held.
    let is_owed = rt.executor[&ticket].number > 1 || marker.version > 0 || marker.step.is_some();
    change_attempt(rt, ticket, |state| state.unreported = is_owed);
    let account = marker.account(rt.executor[&ticket].spec.job);
    let is_detached = rt.agent.limits.is_detached(marker.route.session, account);
    if !is_detached && subscriptions::subscribe(rt, marker.route) {
        strays::hold_if_dropped(rt, marker.route.session, ticket);
        let step = marker.step.take();
        change_attempt(rt, ticket, |state| {
            (state.marker, state.step, state.awaits_landing) = (Some(marker), step, true);
            state.entry = step.map(|step| (Some(step), Reason::Into));
        });
        launches::review_replay(rt, ticket);
        apply_marker(rt, ticket);
    } else {
        race::begin_keeping_order(rt, ticket);
    }
}

/// Marks an attempt that a step or a catch has come to. False if another session has it.
pub(crate) fn take_attempt(rt: &mut Runtime<impl Host>, ticket: Ticket, route: SessionRoute) -> bool {
    if route_of(rt, ticket).is_some_and(|other| other.session != route.session)
        || !subscriptions::subscribe(rt, route)
    {
        return false;
    }
    let active = rt.executor.get(&ticket).is_some_and(|attempt| attempt.debug.lane().is_some());
    change_attempt(rt, ticket, |state| {
        state.marker.get_or_insert(Marker { unattached: true, ..Marker::new(route) }).passive = false;
    });
    if !active {
        apply_marker(rt, ticket);
    }
    true
}

/// Moves a newly marked attempt to its session's workers or, if it has started, traces it where it is.
pub(crate) fn apply_marker(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    if rt.executor.get(&ticket).is_some_and(|attempt| attempt.spec.call.options.actor().is_none()) {
        renaming::track_refs(rt, ticket);
        deeds::note_marked(rt, ticket);
    }
    race::begin_keeping_order(rt, ticket);
    // A call of an actor needs no worker, and must not hold up its mailbox for the session's word.
    let attempt = rt.executor.get(&ticket).filter(|attempt| attempt.spec.call.options.callee().is_none());
    let marker = attempt.and_then(|attempt| attempt.debug.marker());
    let Some(&Marker { route: SessionRoute { session, .. }, passive, version, .. }) = marker else {
        return;
    };
    // Passive work needs no breakpoints, but it has to know if it is replaying.
    if passive && (version == 0 || !subscriptions::lacks_config(rt, ticket)) {
        return;
    }
    if !executor::unschedule(rt, ticket) {
        if !passive {
            trace_in_place(rt, ticket, session);
        }
        return;
    }
    rt.executor.add_prerequisite(ticket);
    let must_wait = subscriptions::lacks_config(rt, ticket);
    match rt.agent.sessions.get_mut(&session).filter(|_| must_wait) {
        Some(subscription) => {
            subscription.waiting.push(ticket);
            change_attempt(rt, ticket, |state| state.setting_up = true);
            if !passive {
                preforks::fork_ahead_for(rt, session, ticket);
            }
        }
        None => executor::prerequisite_ready(rt, ticket),
    }
}

fn trace_in_place(rt: &mut Runtime<impl Host>, ticket: Ticket, session: PeerId) {
    let (Some(worker), Some(false)) =
        (rt.executor[&ticket].worker(), attempt_state(rt, ticket).map(|it| it.traced))
    else {
        return;
    };
    change_attempt(rt, ticket, |state| state.traced = true);
    subscriptions::introduce(rt, session, worker);
    tell_tracer(rt, worker, ToTracer::Trace { ticket, session });
    workers::set_aside(rt, worker);
}

#[cold]
pub(crate) fn debug_offer(
    rt: &mut Runtime<impl Host>,
    worker: WorkerId,
    ticket: Ticket,
) -> Option<Box<OfferDebug>> {
    let orders = orders_for(rt, worker, ticket)?;
    if orders.watches_files(&rt.executor[&ticket].spec, rt.executor[&ticket].number) {
        deeds::note_files_watched(rt, ticket);
    }
    Some(Box::new(orders))
}

fn orders_for(rt: &mut Runtime<impl Host>, worker: WorkerId, ticket: Ticket) -> Option<OfferDebug> {
    let Some(session) = rt.executor[&ticket].debug.lane() else {
        if attempt_state(rt, ticket).is_some() {
            rt.agent.unsettled.push_back(Timed::Attempt(ticket));
        }
        let tests = catch::tests_for(rt, worker, ticket);
        let may_adopt = rt.executor[&ticket].debug.marker().is_some() && deeds::is_in_retry(rt, ticket);
        return (may_adopt || !tests.is_empty()).then_some(OfferDebug::Test(tests));
    };
    catch::report_passes(rt, ticket);
    subscriptions::introduce(rt, session, worker);
    warm_nodes::prepare_if_it_may_stop(rt, session, ticket);
    preforks::note_worker_taken(rt, session, ticket);
    if rt.executor[&ticket].spec.depth == 0 {
        libraries::teach_if_it_may_stop(rt, worker);
    }
    let cold = !preforks::is_warm_for(rt, ticket);
    let mut stop = None;
    change_attempt(rt, ticket, |state| {
        (state.traced, state.setting_up) = (true, cold);
        stop = state.entry.clone();
    });
    Some(OfferDebug::Marked { session, stop })
}

/// A script under `hopstep debug` makes its own code marked work.
pub(crate) fn enlist(rt: &mut Runtime<impl Host>, route: SessionRoute) {
    if rt.me.is_guest() && subscriptions::subscribe(rt, route) {
        change_attempt(rt, Ticket::CLIENT, |state| {
            (state.marker, state.ordered) = (Some(Marker { is_own: true, ..Marker::new(route) }), true)
        });
        trace_script(rt, route.session);
    }
}

/// Only once the breakpoints are here, as the script starts when it is traced.
pub(crate) fn trace_script(rt: &mut Runtime<impl Host>, session: PeerId) {
    let configured =
        rt.agent.sessions.get(&session).is_some_and(|subscription| subscription.config.is_some());
    if configured && attempt_state(rt, Ticket::CLIENT).is_some_and(|state| state.is_marked_by(session)) {
        trace_in_place(rt, Ticket::CLIENT, session);
    }
}

/// Gives a task that is about to be sent its marker, and says whether it has one.
#[cold]
pub(crate) fn mark_run(rt: &mut Runtime<impl Host>, run: &mut Run, node: PeerId) -> bool {
    let task = run.spec.call.task;
    run.marker = rt.owner[&task].debug.marker().map(|marker| Box::new(up_to_date(rt, marker.clone())));
    if run.marker.is_some() {
        marked_task_sent(rt, task, node);
    }
    run.marker.is_some()
}

pub(crate) fn mark_returned_ref(rt: &Runtime<impl Host>, returned_ref: &mut ReturnedRef) {
    let id = returned_ref.object;
    if let ReturnedRefState::Pending { spec, debug, .. } = &mut returned_ref.state {
        let marker = rt.owner.get(&spec.call.task).and_then(|owned| owned.debug.marker());
        *debug = (marker.cloned().map(Box::new), holds::object_pace(rt, id));
    }
    returned_ref.history = credit::history_of(rt, id).map(Box::new);
}

pub(crate) fn take_returned_ref(rt: &mut Runtime<impl Host>, from: PeerId, returned_ref: &mut ReturnedRef) {
    if let Some(history) = returned_ref.history.take() {
        credit::take_history(rt, from, returned_ref.object, *history);
    }
}

pub(crate) fn take_pending(
    rt: &mut Runtime<impl Host>,
    from: PeerId,
    id: ObjectId,
    is_new: bool,
    debug: (Option<Box<Marker>>, Pace),
) {
    if let Some(task) = rt.objects[&id].task.filter(|_| is_new) {
        mark_inherited(rt, task, debug.0);
    }
    holds::take_pace(rt, from, id, debug.1.into());
}

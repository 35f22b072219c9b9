//! The sessions that have work here: their breakpoints, and what happens when they end.

pub(crate) mod leases;
pub(crate) mod remarks;
pub(crate) mod scripts;

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::time::Duration;

use hopstep_protocol::debug::{AgentMessage, Answer, Config, Marker, Notice, Pace, SessionRoute, ToTracer};
use hopstep_protocol::{JobId, PeerId, TaskId, Ticket, WorkerId};
use hopstep_runtime::Runtime;
use hopstep_runtime::view::executor::AttemptState;
use hopstep_runtime::view::lanes::LaneId;
use hopstep_runtime::view::{executor, workers};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::adoption::{copies, launches, orphans, twin_jobs};
use crate::attach::{catch, reservations};
use crate::marking::preforks;
use crate::runtime::Host;
use crate::send::{notify, route_to, tell_agent, tell_tracer};
use crate::state::{attempt_state, attempts_where, change_attempt, change_task, tasks_where};
use crate::steps::fence::{Fence, LAST_WORD};
use crate::steps::{follow, halt, releases, stepping};
use crate::{adoption, attach, marking};

/// Waking from a rest costs a task a round trip to its session, so a node that has had work this lately stays awake.
const REST_AFTER: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Subscription {
    pub config: Option<Config>,
    /// The session waits to hear that every tracer has the config.
    unacknowledged: bool,
    /// It has been told so, since its last edit.
    has_dropped_lines: bool,
    /// It has dropped its config, and must subscribe again for the next piece of work.
    is_resting: bool,
    /// Until the session has heard of that, what it sends is of no use.
    rest_unheard: bool,
    /// When one of its tasks was last offered to a worker, or was announced.
    pub used_at: Option<Duration>,
    pub expected: Option<crate::marking::preforks::ExpectedStep>,
    pub warm_nodes: crate::marking::warm_nodes::WarmNodes,
    pub taught: crate::marking::libraries::Taught,
    /// Attempts that must not start before the config is here.
    pub waiting: Vec<Ticket>,
    /// The tracers that know the session, and the version that each has confirmed.
    pub tracers: FxHashMap<WorkerId, Option<u64>>,
    /// Queries that tracers have yet to answer, by our id: the session's id, and the worker.
    pub queries: FxHashMap<u64, (u64, WorkerId)>,
    /// The saved jobs that were submitted here under its marker.
    pub submitted: FxHashSet<JobId>,
    pub fence: Fence,
    pub accounts: attach::limits::Accounts,
    pub waits: attach::waits::Waits,
    /// The children that attaches have yet to mark.
    pub unmarked: std::collections::VecDeque<attach::slices::Rest>,
    pub unmarking: Option<crate::marking::unmarking::Unmarking>,
}

pub(crate) fn learn_route(rt: &mut Runtime<impl Host>, route: SessionRoute) {
    if !route.via.is_guest() && !rt.agent.sessions.contains_key(&route.session) {
        rt.host.route_hint(route.session, route.via);
    }
}

/// Makes sure that we hear of the session's edits and of its end. False if it has ended.
pub(crate) fn subscribe(rt: &mut Runtime<impl Host>, route: SessionRoute) -> bool {
    if let Some(subscription) = rt.agent.sessions.get_mut(&route.session) {
        if std::mem::take(&mut subscription.is_resting) {
            rt.host.set_idle(route.session, false);
            notify(rt, route.session, Notice::Subscribe);
        }
        return true;
    }
    if rt.agent.leases.has_ended(route.session) || !route.session.is_guest() {
        return false;
    }
    learn_route(rt, route);
    rt.host.hold_open(route.session, true);
    rt.host.set_idle(route.session, false);
    rt.agent.sessions.insert(route.session, Subscription::default());
    notify(rt, route.session, Notice::Subscribe);
    true
}

/// For a catch, which every node has. Until it matches, only the session's gateway needs its edits, or pings it.
pub(crate) fn subscribe_at_rest(rt: &mut Runtime<impl Host>, session: PeerId) {
    if rt.host.is_gateway_of(session) {
        welcome(rt, session);
    } else if let Entry::Vacant(new) = rt.agent.sessions.entry(session) {
        new.insert(Subscription { is_resting: true, ..Subscription::default() });
        rt.host.hold_open(session, true);
        rt.host.set_idle(session, true);
    }
}

/// For a question that went to every node. They must not all go on pinging the session.
pub(crate) fn answer_broadcast(rt: &mut Runtime<impl Host>, session: PeerId, answer: Notice) {
    if !rt.agent.sessions.contains_key(&session) {
        rt.host.set_idle(session, true);
    } else if rt.agent.catches.iter().any(|it| it.session == session) {
        // A session puts a question to each new gateway.
        subscribe_at_rest(rt, session);
    }
    notify(rt, session, answer);
}

/// For a session that speaks to us itself.
pub(crate) fn welcome(rt: &mut Runtime<impl Host>, session: PeerId) -> SessionRoute {
    let route = route_to(rt, session);
    subscribe(rt, route);
    route
}

pub(crate) fn config_version(rt: &Runtime<impl Host>, session: PeerId) -> Option<u64> {
    Some(rt.agent.sessions.get(&session)?.config.as_ref()?.version)
}

pub(crate) fn lacks_config(rt: &Runtime<impl Host>, ticket: Ticket) -> bool {
    let marker = rt.executor.get(&ticket).and_then(|attempt| attempt.debug.marker());
    marker.is_some_and(|&Marker { route: SessionRoute { session, .. }, version, edits, passive, .. }| {
        match passive || rt.agent.leases.is_released(session) {
            // Neither stops anything, so neither needs breakpoints.
            true => version > 0 && config_version(rt, session) < Some(version),
            false => config_version(rt, session) < Some(version.max(edits)),
        }
    })
}

pub(crate) fn configure(rt: &mut Runtime<impl Host>, session: PeerId, config: Config) {
    preforks::forget_vacant_tracers(rt, session);
    rest_if_unused(rt, session);
    let Some(subscription) = rt.agent.sessions.get_mut(&session).filter(|it| !it.rest_unheard) else {
        return notify(rt, session, Notice::Configured(config.version));
    };
    let old = subscription.config.take().unwrap_or_default();
    let holds_changed = old.replaying != config.replaying || old.above_stops != config.above_stops;
    let sole_changed = old.sole != config.sole;
    (subscription.config, subscription.unacknowledged, subscription.has_dropped_lines) =
        (Some(config), true, false);
    let tracers: Vec<_> = subscription.tracers.keys().copied().collect();
    // First, so that a tracer which has the config has had the order to keep a copy still.
    if sole_changed {
        copies::review_attempts_of(rt, session);
    }
    tracers.into_iter().for_each(|worker| send_config(rt, session, worker));
    marking::trace_script(rt, session);
    acknowledge(rt, session);
    if holds_changed {
        for ticket in attempts_where(rt, |state| state.is_marked_by(session)) {
            launches::review_replay(rt, ticket);
        }
    }
    attach::limits::review_paused(rt, session);
    start_configured(rt, session);
}

/// Lets those attempts go that no longer lack the config.
pub(crate) fn start_configured(rt: &mut Runtime<impl Host>, session: PeerId) {
    let Some(subscription) = rt.agent.sessions.get_mut(&session) else { return };
    let waiting = std::mem::take(&mut subscription.waiting);
    let (behind, ready): (Vec<_>, Vec<_>) = waiting.into_iter().partition(|ticket| lacks_config(rt, *ticket));
    rt.agent.sessions.entry(session).and_modify(|subscription| subscription.waiting.extend(behind));
    ready.into_iter().for_each(|ticket| stop_awaiting_config(rt, ticket));
}

pub(crate) fn has_work_of(rt: &Runtime<impl Host>, session: PeerId) -> bool {
    rt.agent.catches.iter().any(|catching| catching.session == session)
        || rt.agent.guards.has_any_of(session)
        || rt.agent.naming_stops.contains(&session)
        || rt.agent.reservations.has_any_of(session)
        || rt.agent.adoptions.is_watched_by(session)
        || rt.executor.values().any(|attempt| attempt.debug.session() == Some(session))
        || rt.owner.values().any(|owned| owned.debug.session() == Some(session))
}

/// A long session's work passes through every node, and its edits must not go on reaching them all.
fn rest_if_unused(rt: &mut Runtime<impl Host>, session: PeerId) {
    let is_idle = |it: &Subscription| {
        it.config.is_some() && it.tracers.is_empty() && it.used_at.is_none_or(|at| rt.now >= at + REST_AFTER)
    };
    let is_unused = !rt.me.is_guest()
        && rt.agent.sessions.get(&session).is_some_and(is_idle)
        && !has_work_of(rt, session);
    if let Some(subscription) = rt.agent.sessions.get_mut(&session).filter(|_| is_unused) {
        (subscription.config, subscription.is_resting, subscription.rest_unheard) = (None, true, true);
        rt.host.set_idle(session, true);
        notify(rt, session, Notice::Resting);
    }
}

pub(crate) fn note_rest_heard(rt: &mut Runtime<impl Host>, session: PeerId) {
    rt.agent.sessions.entry(session).and_modify(|subscription| subscription.rest_unheard = false);
}

fn stop_awaiting_config(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    change_attempt(rt, ticket, |state| state.setting_up = false);
    executor::prerequisite_ready(rt, ticket);
}

fn send_config(rt: &mut Runtime<impl Host>, session: PeerId, worker: WorkerId) {
    let config = rt.agent.sessions.get(&session).and_then(|subscription| subscription.config.as_ref());
    let (version, breakpoints) =
        config.map(|config| (config.version, config.breakpoints.clone())).unwrap_or_default();
    tell_tracer(rt, worker, ToTracer::Configure { session, version, breakpoints });
}

/// Makes the session known to a worker's tracer.
pub(crate) fn introduce(rt: &mut Runtime<impl Host>, session: PeerId, worker: WorkerId) {
    releases::release_now(rt, worker);
    let Some(subscription) = rt.agent.sessions.get_mut(&session) else { return };
    subscription.used_at = Some(rt.now);
    if let Entry::Vacant(unknown) = subscription.tracers.entry(worker) {
        unknown.insert(None);
        send_config(rt, session, worker);
    }
}

pub(crate) fn note_configured(rt: &mut Runtime<impl Host>, session: PeerId, worker: WorkerId, version: u64) {
    let subscription = rt.agent.sessions.get_mut(&session);
    if let Some(confirmed) = subscription.and_then(|subscription| subscription.tracers.get_mut(&worker)) {
        *confirmed = Some(version);
    }
    acknowledge(rt, session);
}

pub(crate) fn forget_tracer(rt: &mut Runtime<impl Host>, session: PeerId, worker: WorkerId) {
    rt.agent.sessions.entry(session).and_modify(|subscription| _ = subscription.tracers.remove(&worker));
    acknowledge(rt, session);
}

fn acknowledge(rt: &mut Runtime<impl Host>, session: PeerId) {
    let Some(subscription) = rt.agent.sessions.get_mut(&session) else { return };
    let Some(version) = subscription.config.as_ref().map(|config| config.version) else { return };
    let everywhere = subscription.tracers.values().all(|confirmed| *confirmed >= Some(version));
    if everywhere && std::mem::take(&mut subscription.unacknowledged) {
        notify(rt, session, Notice::Configured(version));
    }
}

pub(crate) fn on_lost_worker(rt: &mut Runtime<impl Host>, worker: WorkerId) {
    rt.agent.arming.retain(|_, from| *from != worker);
    rt.agent.warm.remove(&worker);
    rt.agent.importing.remove(&worker);
    for session in rt.agent.sessions.keys().copied().collect::<Vec<_>>() {
        let Some(subscription) = rt.agent.sessions.get_mut(&session) else { continue };
        let unanswered: Vec<_> = subscription.queries.extract_if(|_, (_, asked)| *asked == worker).collect();
        for (_, (id, _)) in unanswered {
            notify(rt, session, Notice::Answer(id, Answer::Gone));
        }
        forget_tracer(rt, session, worker);
    }
    follow::fail_follows_held_by(rt, worker);
}

/// Lets all of the session's work run on as if it had never been marked, but ends its copies. Nothing else removes its marker.
pub(crate) fn end_session(rt: &mut Runtime<impl Host>, session: PeerId) {
    rt.agent.leases.note_end(session);
    leases::end_copies(rt, session);
    drop_subscription(rt, session);
}

pub(crate) fn drop_subscription(rt: &mut Runtime<impl Host>, session: PeerId) {
    debug_assert!(rt.agent.leases.has_ended(session) || !has_work_of(rt, session));
    catch::end_catches(rt, session);
    twin_jobs::end_guards(rt, session);
    let Some(subscription) = rt.agent.sessions.remove(&session) else { return };
    rt.host.hold_open(session, false);
    let marked = attempts_where(rt, |state| state.is_marked_by(session));
    let marked = Vec::from_iter(marked.into_iter().map(|it| (it, releases::line_of(rt, session, it))));
    marked.iter().for_each(|(ticket, _)| unmark_attempt(rt, *ticket));
    if rt.agent.naming_stops.contains(&session) {
        copies::review_attempts_of(rt, session);
    }
    unmark_tasks(rt, session, subscription.unmarking.map(|it| it.executors).unwrap_or_default());
    stepping::refresh(rt);
    for step in
        rt.agent.followed.keys().filter(|(owner, _)| *owner == session).map(|key| key.1).collect::<Vec<_>>()
    {
        follow::unfollow(rt, session, step);
    }
    rt.agent.arming.retain(|(owner, _), _| *owner != session);
    adoption::end_adoptions(rt, session);
    subscription.waiting.into_iter().for_each(|ticket| stop_awaiting_config(rt, ticket));
    end_tracing(rt, session, subscription.tracers.into_keys(), &marked);
    attach::resume_attaches(rt);
}

fn end_tracing(
    rt: &mut Runtime<impl Host>,
    session: PeerId,
    tracers: impl Iterator<Item = WorkerId>,
    marked: &[(Ticket, releases::Line)],
) {
    let own = workers::workers_where(rt, |worker| worker.lane == LaneId::Session(session));
    let mut to_tell = BTreeSet::from_iter(tracers.chain(own.iter().copied()));
    // These will run no more tasks.
    own.iter().filter(|id| rt.workers[id].alive == 0).for_each(|id| _ = to_tell.remove(id));
    for &(ticket, line) in marked {
        if let Some(worker) = releases::paused_worker(rt, ticket).filter(|it| to_tell.remove(it)) {
            releases::queue(rt, line, worker, ticket, ToTracer::End { session });
        }
    }
    to_tell.into_iter().for_each(|worker| tell_tracer(rt, worker, ToTracer::End { session }));
    releases::release_some(rt);
    own.into_iter().for_each(|worker| workers::set_aside(rt, worker));
}

pub(crate) fn unmark_attempt(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    adoption::tell_ended(rt, ticket);
    halt::free_launches(rt, ticket, None);
    change_attempt(rt, ticket, |state| {
        (state.marker, state.entry, state.step, state.tracing) = (None, None, None, Pace::Normal);
        (state.traced, state.setting_up, state.replaying, state.is_above_a_stop) = Default::default();
        state.landings.clear();
    });
    match attempt_state(rt, ticket).map(|state| (state.cancelled, state.orphan)) {
        Some((true, _)) => return orphans::carry_out_abort(rt, ticket),
        Some((false, true)) => return executor::give_up(rt, ticket, None),
        _ => {}
    }
    twin_jobs::review_attempt(rt, ticket);
    let waiting = |state| matches!(state, AttemptState::Queued { .. } | AttemptState::Offered { .. });
    if rt.executor.get(&ticket).is_some_and(|attempt| waiting(attempt.state))
        && executor::unschedule(rt, ticket)
    {
        executor::enqueue(rt, ticket, true);
    }
}

/// Unmarks one attempt of a session that goes on.
pub(crate) fn let_attempt_go(rt: &mut Runtime<impl Host>, session: PeerId, ticket: Ticket) {
    unmark_attempt(rt, ticket);
    let waiting = rt.agent.sessions.get_mut(&session).map(|subscription| &mut subscription.waiting);
    if waiting.is_some_and(|waiting| waiting.extract_if(.., |it| *it == ticket).count() > 0) {
        stop_awaiting_config(rt, ticket);
    }
}

/// Gives the peer that has the task.
pub(crate) fn unmark_task(rt: &mut Runtime<impl Host>, task: TaskId) -> Option<PeerId> {
    let (executor, vouched_until) = (rt.owner[&task].peer(), rt.now + LAST_WORD);
    reservations::save_marker(rt, task, None);
    change_task(rt, task, |state| (state.marker, state.vouched_until) = (None, vouched_until));
    halt::open_gates(rt, task, |state| {
        (state.held, state.asking, state.inquiry, state.turn) = Default::default()
    });
    executor
}

fn unmark_tasks(rt: &mut Runtime<impl Host>, session: PeerId, mut executors: BTreeSet<PeerId>) {
    for task in tasks_where(rt, |owned| owned.debug.session() == Some(session)) {
        executors.extend(unmark_task(rt, task));
    }
    // A client's word is not believed.
    executors.retain(|_| !rt.me.is_guest());
    executors.into_iter().for_each(|peer| tell_agent(rt, peer, AgentMessage::Ended(session)));
}

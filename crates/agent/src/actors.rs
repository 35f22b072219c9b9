//! The debugger in actors.
//!
//! An actor that marked work has made is *private*: its instance has the marker, and stops as a task does. The first call
//! that lacks its session's marker makes it *shared*, which takes its own marker away for good.
//!
//! A call's attempt runs no code. It carries the steps that are to land in its method, and goes at its instance's pace.
//! Equal calls of an actor are not interchangeable, so no call or instance is ever kept as an orphan or adopted.

pub(crate) mod lines;
pub(crate) mod makers;
pub(crate) mod pollers;
pub(crate) mod production;
pub(crate) mod queues;
pub(crate) mod release;
pub(crate) mod resources;
pub(crate) mod sharing;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hopstep_protocol::actors::{Letter, NEVER_STOPS};
use hopstep_protocol::debug::{
    ActorNews, AttemptAt, Catch, Hop, Marker, MethodCall, OfferDebug, Paced, Reason, Served, StepError,
    StepId, ToTracer, Token,
};
use hopstep_protocol::worker::RequestId;
use hopstep_protocol::{Call, Failure, ObjectId, Outcome, PeerId, TaskId, Ticket, WorkerId};
use hopstep_runtime::view::actors::{calls_in_mailbox, instance_of};
use hopstep_runtime::view::resources::is_holder;
use hopstep_runtime::{DebugAttempt, Runtime};
use rustc_hash::FxHashSet;

use crate::attach::catch;
use crate::holds::reports;
use crate::race;
use crate::runtime::Host;
use crate::send::{fail_step, tell_tracer};
use crate::state::{attempt_state, change_attempt, route_of};
use crate::steps::halt::Refusal;

/// Actors can call each other for ever, so a backtrace has only the latest of them.
const MAX_CALLERS: usize = 16;
/// A holder of a queue or an actor repeats its word, as that may have no place yet.
const REPEAT_EVERY: Duration = Duration::from_millis(100);
/// The word lapses, as its end may be lost with a channel. A machine that is only busy is heard of sooner, or is evicted.
const LAPSES_AFTER: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Actors {
    lines: BTreeMap<TaskId, lines::Line>,
    /// The instances whose unmarked calls have lately been behind a pause, and the results that were released for any.
    pressed: BTreeSet<Ticket>,
    released: FxHashSet<ObjectId>,
    released_attempts: BTreeSet<AttemptAt>,
    queues: queues::Queues,
    makers: makers::Makers,
    pollers: pollers::Pollers,
    production: production::Production,
    /// The attempts that wait for a resource which a paused one holds.
    behind_holders: BTreeSet<Ticket>,
    /// The tracers that wait to hear whether an actor is private.
    questions: BTreeMap<u64, (WorkerId, RequestId)>,
}

impl Actors {
    pub(crate) fn has_lines(&self) -> bool {
        !self.lines.is_empty()
    }
}

pub(crate) fn on_news(rt: &mut Runtime<impl Host>, from: PeerId, actor: TaskId, news: ActorNews) {
    match news {
        ActorNews::Starting(pace) => lines::hear_start(rt, from, actor, pace),
        ActorNews::Called(session) => sharing::take_called(rt, actor, session),
        ActorNews::Shared => {
            rt.executor.ticket_of(from, actor).into_iter().for_each(|it| sharing::share_instance(rt, it))
        }
        ActorNews::Holders(held) => queues::hear(rt, from, actor, held),
        ActorNews::Maker(maker, pace) => makers::hear(rt, (from, maker), actor, pace),
        ActorNews::Release(ticket) => release::take_release_of(rt, from, ticket),
        ActorNews::AskPrivate { id, session, path } => {
            sharing::pass_question_on(rt, actor, id, session, path)
        }
        ActorNews::Private { id, is_private, path } => {
            sharing::pass_answer_on(rt, actor, id, is_private, path)
        }
    }
}

/// For the waits whose holds are not passed on by a result.
pub(crate) fn look_again(rt: &mut Runtime<impl Host>) {
    queues::look_again(rt);
    makers::look_again(rt);
    pollers::look_again(rt);
    production::look_again(rt);
}

pub(crate) fn never_stops(what: &str) -> Refusal {
    (StepError::SharedActor, format!("{what} runs as usual: {NEVER_STOPS}"))
}

/// `Class.method`.
pub(crate) fn method_name(call: &Call) -> &str {
    call.options.name.as_deref().unwrap_or_default()
}

pub(crate) fn bare_method_name(call: &Call) -> &str {
    method_name(call).rsplit('.').next().unwrap_or_default()
}

/// For an actor or a call, given what a child would get. A caller's retry does not replace either, so it has no ancestors.
pub(crate) fn without_ancestors(child: Marker, wants_snapshot: bool) -> Marker {
    let mut callers = [child.callers, child.lineage.to_vec()].concat();
    callers.drain(..callers.len().saturating_sub(MAX_CALLERS));
    Marker { callers, wants_snapshot, edits: child.edits, ..Marker::new(child.route) }
}

/// `None` unless the attempt is an instance. With no `call` it is in its constructor, or a thread of its own.
pub(crate) fn served_by(
    rt: &Runtime<impl Host>,
    instance: Ticket,
    call: Option<Ticket>,
    callers: &[Arc<Hop>],
) -> Option<Served> {
    let instance = rt.executor.get(&instance).filter(|it| it.spec.call.options.life().is_some())?;
    let call = call.and_then(|call| rt.executor.get(&call)).unwrap_or(instance);
    let mut served = Vec::new();
    for Hop { who, .. } in callers.iter().map(Arc::as_ref) {
        // An actor's own list ends with the call that it served.
        served.push(who.served().last().copied().unwrap_or((who.task, who.attempt)));
    }
    Some(served.into_iter().chain([(call.spec.call.task, call.number)]).collect())
}

pub(crate) fn marker_of(rt: &Runtime<impl Host>, call: Option<Ticket>) -> Option<&Marker> {
    rt.executor.get(&call?)?.debug.marker()
}

pub(crate) fn method_call(rt: &Runtime<impl Host>, call: Option<Ticket>) -> Option<MethodCall> {
    let (attempt, spec) = rt.executor.get(&call?).map(|it| (it.number, &it.spec))?;
    Some(MethodCall { task: spec.call.task, job: spec.job, attempt, name: method_name(&spec.call).into() })
}

fn instance_for(rt: &Runtime<impl Host>, call: Ticket) -> Option<Ticket> {
    instance_of(rt, rt.executor.get(&call)?.spec.call.options.callee()?)
        .filter(|it| rt.executor.is_working(*it))
}

/// For a step that has come to an attempt. If that is a call of a shared actor, the session gets a snapshot instead.
pub(crate) fn refuses_call(rt: &mut Runtime<impl Host>, ticket: Ticket, token: Token) -> Option<Refusal> {
    let (attempt, session) = (&rt.executor[&ticket], token.route.session);
    attempt.spec.call.options.callee()?;
    if instance_for(rt, ticket).is_some_and(|it| rt.executor[&it].debug.lane() == Some(session)) {
        return None;
    }
    let refusal = never_stops(method_name(&attempt.spec.call));
    if attempt.debug.session() == Some(session) || token.access.covers(&attempt.spec.call.options.tenant.user)
    {
        change_attempt(rt, ticket, |state| state.snapshot_for = Some(session));
    }
    Some(refusal)
}

/// For a call whose actor may have become shared since its steps set out.
fn review_steps(rt: &mut Runtime<impl Host>, call: Ticket) {
    let state = attempt_state(rt, call).filter(|state| state.awaits_landing);
    let Some((route, state)) = route_of(rt, call).zip(state) else { return };
    for step in BTreeSet::from_iter(state.landings.iter().copied().chain(state.step)) {
        let token = Token::new(route, step);
        let Some((error, why)) = refuses_call(rt, call, token) else { return };
        fail_step(rt, token, error, why);
        change_attempt(rt, call, |state| {
            (state.step, state.entry, state.landings, state.also_at_entry) = Default::default()
        });
    }
}

#[cold]
pub(crate) fn on_call(rt: &mut Runtime<impl Host>, instance: Ticket, call: Ticket) {
    if !rt.executor.is_working(instance) || !rt.executor.is_working(call) {
        return;
    }
    let session = rt.executor[&call].debug.lane();
    if rt.executor[&instance].debug.lane() != session {
        sharing::share_instance(rt, instance);
    }
    if marker_of(rt, Some(call)).is_some_and(|marker| marker.wants_snapshot) {
        change_attempt(rt, call, |state| state.snapshot_for = session);
    }
    review_steps(rt, call);
    set_pace(rt, call, pace_of(rt, instance));
    release::review(rt, instance);
}

/// A step that is on its way to a call says what became of the actor.
pub(crate) fn on_failing(rt: &mut Runtime<impl Host>, task: TaskId, error: &Outcome) {
    if let Outcome::Failed(Failure::ActorDied, why) = error
        && let Some(call) = rt.owner.get(&task).filter(|it| it.spec.call.options.callee().is_some())
        && let Some(token) = call.debug.token()
    {
        fail_step(rt, token, StepError::MachineLost, why);
    }
}

fn pace_of(rt: &Runtime<impl Host>, instance: Ticket) -> Paced {
    attempt_state(rt, instance).map(|state| state.hold.of_result()).unwrap_or_default()
}

fn set_pace(rt: &mut Runtime<impl Host>, call: Ticket, pace: Paced) {
    if attempt_state(rt, call).map(|state| state.instance).unwrap_or_default() != pace {
        change_attempt(rt, call, |state| state.instance = pace);
    }
}

fn calls_of(rt: &Runtime<impl Host>, instance: Ticket) -> Vec<Ticket> {
    let actor = rt.executor.get(&instance).map(|it| it.spec.call.task);
    let actor = actor.filter(|actor| instance_of(rt, *actor) == Some(instance));
    actor.into_iter().flat_map(|actor| calls_in_mailbox(rt, actor)).map(|(call, _)| call).collect()
}

pub(crate) fn on_paced(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    if hopstep_runtime::view::actors::queues(rt).next().is_some() {
        queues::on_paced(rt, ticket);
    }
    makers::on_paced(rt, ticket);
    if is_holder(rt, ticket) {
        resources::review(rt);
    }
    if rt.executor[&ticket].spec.call.options.life().is_some() {
        on_instance_paced(rt, ticket);
    }
}

fn on_instance_paced(rt: &mut Runtime<impl Host>, instance: Ticket) {
    let pace = pace_of(rt, instance);
    calls_of(rt, instance).into_iter().for_each(|call| set_pace(rt, call, pace));
    release::review(rt, instance);
}

#[cold]
pub(crate) fn on_delivering(
    rt: &mut Runtime<impl Host>,
    instance: Ticket,
    letters: &mut [Letter],
    is_idle: bool,
) {
    let Some((Some(worker), session)) = rt.executor.get(&instance).map(|it| (it.worker(), it.debug.lane()))
    else {
        return;
    };
    for Letter { ticket, spec, debug, .. } in letters {
        // Calls in progress keep their time, unless the newcomer is production's or brings refs to wait for.
        if is_idle || rt.executor[ticket].debug.lane().is_none() || !spec.call.args.refs.is_empty() {
            race::take_call(rt, instance, *ticket);
        }
        let (stop, snapshot_for) =
            attempt_state(rt, *ticket).map(|it| (it.entry.clone(), it.snapshot_for)).unwrap_or_default();
        if stop.is_some() {
            reports::linger_if_landing(rt, *ticket);
            change_attempt(rt, *ticket, |state| state.entry = None);
        }
        *debug = match session {
            Some(session) => Some(Box::new(OfferDebug::Marked { session, stop })),
            None => {
                let mut tests = catch::tests_for(rt, worker, *ticket);
                tests.extend(snapshot_for.map(|it| (it, Catch::for_step(bare_method_name(&spec.call)))));
                (!tests.is_empty()).then(|| Box::new(OfferDebug::Test(tests)))
            }
        };
    }
}

/// At its method's first line, or at its next if it has begun.
pub(crate) fn stop_call(
    rt: &mut Runtime<impl Host>,
    actor: TaskId,
    call: Ticket,
    step: StepId,
    reason: Reason,
) {
    let is_fetched = calls_in_mailbox(rt, actor).any(|it| it == (call, true));
    match instance_for(rt, call).and_then(|it| rt.executor[&it].worker()).filter(|_| is_fetched) {
        Some(worker) => tell_tracer(rt, worker, ToTracer::PauseCall { call, step, reason }),
        None => change_attempt(rt, call, |state| state.entry = Some((Some(step), reason))),
    }
}

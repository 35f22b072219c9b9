//! How a private actor becomes shared, and how a step finds out which it is. Its owner's marker decides.

use std::collections::BTreeSet;
use std::time::Duration;

use hopstep_protocol::actors::NEVER_STOPS;
use hopstep_protocol::debug::{ActorNews, AgentMessage, Notice, Remark, ToTracer, Token};
use hopstep_protocol::worker::{Reply, RequestId};
use hopstep_protocol::{PeerId, TaskId, Ticket, WorkerId};
use hopstep_runtime::view::actors::lender;
use hopstep_runtime::view::requests;
use hopstep_runtime::{DebugAttempt, Runtime};

use super::{calls_of, lines, never_stops, queues, release, review_steps};
use crate::runtime::Host;
use crate::send::{cancel_alarm, fail_step, relay, set_alarm, tell_agent, tell_tracer};
use crate::state::{attempt_state, route_of};
use crate::{Alarm, marking, subscriptions};

/// With no answer by then the step tries the call, and the actor's node decides.
const PATIENCE: Duration = Duration::from_millis(500);

pub(super) fn tell(rt: &mut Runtime<impl Host>, peer: PeerId, actor: TaskId, news: ActorNews) {
    tell_agent(rt, peer, AgentMessage::Actor(actor, news));
}

pub(super) fn share_instance(rt: &mut Runtime<impl Host>, instance: Ticket) {
    let (Some(route), Some(who)) = (route_of(rt, instance), marking::who(rt, instance)) else { return };
    let (attempt, session) = (&rt.executor[&instance], route.session);
    if attempt.spec.call.options.life().is_none() {
        return;
    }
    tell(rt, attempt.owner, who.task, ActorNews::Called(None));
    let why = format!("work that is not this session's has called {}", who.function);
    if !release::announce(rt, instance, &format!("{why}, so it runs on: {NEVER_STOPS}")) {
        let remark = Remark::CannotStop(format!("{why}: {NEVER_STOPS}"));
        relay(rt, instance, Notice::Remark(who.clone(), remark));
    }
    let state = attempt_state(rt, instance).into_iter();
    let steps = state.flat_map(|it| it.landings.iter().copied().chain(it.step.filter(|_| it.awaits_landing)));
    for step in BTreeSet::from_iter(steps) {
        let (error, why) = never_stops(&format!("{why}, so it"));
        fail_step(rt, Token::new(route, step), error, why);
    }
    subscriptions::let_attempt_go(rt, session, instance);
    queues::review(rt, instance);
    // The process runs nothing else, so the session can end there.
    if let Some(worker) = rt.executor.get(&instance).and_then(|it| it.worker()) {
        tell_tracer(rt, worker, ToTracer::End { session });
        subscriptions::forget_tracer(rt, session, worker);
    }
    calls_of(rt, instance).into_iter().for_each(|call| review_steps(rt, call));
}

pub(super) fn take_called(rt: &mut Runtime<impl Host>, actor: TaskId, by: Option<PeerId>) {
    let Some(life) = rt.owner.get(&actor).filter(|it| it.spec.call.options.life().is_some()) else {
        return lines::report_caller(rt, actor, by);
    };
    if life.debug.session().is_some_and(|session| Some(session) != by) {
        if let Some(token) = life.debug.token() {
            let (error, why) = never_stops("others have called the actor, so its constructor");
            fail_step(rt, token, error, why);
        }
        subscriptions::unmark_task(rt, actor)
            .into_iter()
            .for_each(|it| tell(rt, it, actor, ActorNews::Shared));
    }
    if by.is_none() {
        release::release(rt, vec![actor.result(0)]);
    }
}

pub(crate) fn ask_if_private(
    rt: &mut Runtime<impl Host>,
    worker: WorkerId,
    by: Ticket,
    request: RequestId,
    actor: TaskId,
) {
    let id = rt.next_serial();
    rt.agent.actors.questions.insert(id, (worker, request));
    set_alarm(rt, Alarm::Private(id), PATIENCE);
    match rt.executor.get(&by).and_then(|it| it.debug.lane()) {
        Some(session) => pass_question_on(rt, actor, id, session, Vec::new()),
        None => answer(rt, id, false),
    }
}

pub(super) fn pass_question_on(
    rt: &mut Runtime<impl Host>,
    actor: TaskId,
    id: u64,
    session: PeerId,
    mut path: Vec<PeerId>,
) {
    if let Some(lender) = lender(rt, actor).filter(|_| !path.contains(&rt.me)) {
        path.push(rt.me);
        return tell(rt, lender, actor, ActorNews::AskPrivate { id, session, path });
    }
    // A call of one that has died says so itself.
    let is_private = rt.owner.get(&actor).is_none_or(|life| life.debug.session() == Some(session));
    pass_answer_on(rt, actor, id, is_private, path);
}

pub(super) fn pass_answer_on(
    rt: &mut Runtime<impl Host>,
    actor: TaskId,
    id: u64,
    is_private: bool,
    mut path: Vec<PeerId>,
) {
    match path.pop() {
        Some(asker) => tell(rt, asker, actor, ActorNews::Private { id, is_private, path }),
        None => answer(rt, id, is_private),
    }
}

pub(crate) fn answer(rt: &mut Runtime<impl Host>, id: u64, is_private: bool) {
    if let Some((worker, request)) = rt.agent.actors.questions.remove(&id) {
        cancel_alarm(rt, Alarm::Private(id));
        requests::answer(rt, worker, request, Reply::Room(is_private));
    }
}

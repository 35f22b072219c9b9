//! Sending to a session, another agent or a tracer, and setting the agent's alarms.

use hopstep_protocol::debug::{
    AgentMessage, Debug, Notice, Progress, SessionRoute, StepError, ToTracer, Token,
};
use hopstep_protocol::peer::Message;
use hopstep_protocol::worker::ToWorker;
use hopstep_protocol::{PeerId, Ticket, WorkerId};
use hopstep_runtime::Runtime;

use crate::runtime::Host;
use crate::state::route_of;
use crate::{Alarm, subscriptions};

pub(crate) fn route_to(rt: &Runtime<impl Host>, session: PeerId) -> SessionRoute {
    SessionRoute { session, via: rt.host.route_to(session).unwrap_or(session) }
}

/// A job can outlive the gateway that its marker names, and a node that is told of that one must search for the session.
pub(crate) fn latest_route(rt: &Runtime<impl Host>, route: SessionRoute) -> SessionRoute {
    SessionRoute { via: rt.host.route_to(route.session).unwrap_or(route.via), ..route }
}

pub(crate) fn notify(rt: &mut Runtime<impl Host>, session: PeerId, notice: Notice) {
    rt.send(session, Message::Debug(Box::new(Debug::Notice(notice))));
}

/// Tells the session that has marked this attempt.
pub(crate) fn relay(rt: &mut Runtime<impl Host>, ticket: Ticket, notice: Notice) {
    if let Some(route) = route_of(rt, ticket) {
        notify(rt, route.session, notice);
    }
}

pub(crate) fn report(rt: &mut Runtime<impl Host>, token: Token, progress: Progress) {
    subscriptions::learn_route(rt, token.route);
    notify(rt, token.route.session, Notice::Progress(token.step, progress));
}

pub(crate) fn report_waiting(rt: &mut Runtime<impl Host>, token: Token, on: Option<PeerId>, what: String) {
    report(rt, token, Progress::Waiting { on: on.into_iter().collect(), what });
}

pub(crate) fn fail_step(rt: &mut Runtime<impl Host>, token: Token, error: StepError, why: impl Into<String>) {
    report(rt, token, Progress::Failed(error, why.into()));
}

pub(crate) fn tell_agent(rt: &mut Runtime<impl Host>, peer: PeerId, message: AgentMessage) {
    rt.send(peer, Message::Debug(Box::new(Debug::Agent(message))));
}

pub(crate) fn tell_tracer(rt: &mut Runtime<impl Host>, worker: WorkerId, message: ToTracer) {
    if rt.workers.contains_key(&worker) {
        rt.host.tell(worker, ToWorker::Debug(Box::new(message)));
    }
}

pub(crate) fn set_alarm(rt: &mut Runtime<impl Host>, alarm: Alarm, after: std::time::Duration) {
    rt.timers.set(crate::runtime::Alarm::Agent(alarm), rt.now.saturating_add(after));
}

pub(crate) fn cancel_alarm(rt: &mut Runtime<impl Host>, alarm: Alarm) {
    rt.timers.cancel(crate::runtime::Alarm::Agent(alarm));
}

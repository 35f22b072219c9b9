//! Guards for a node that has joined since their session's order. It takes work at once, and cannot know what to ask for.
//!
//! So whoever sends it a retry's work sends the guards first. That is a node, or the client above the guarded job's
//! submitter, and both have the order. Ahead of a job that it takes over, they come from the voters' leader, which is a
//! node too. In case that has only just joined itself, the node of a pause also sends them to each node that joins.

use hopstep_protocol::PeerId;
use hopstep_protocol::debug::{AgentMessage, Debug, Guard, GuardNotice, Notice, SessionRoute};
use hopstep_protocol::peer::{Message, Run};
use hopstep_runtime::Runtime;

use crate::adoption::twin_jobs;
use crate::runtime::Host;
use crate::send::{notify, route_to};
use crate::subscriptions;

#[inline]
pub(crate) fn lend_guards_ahead_of(rt: &mut Runtime<impl Host>, run: &Run, node: PeerId) {
    let is_below_retry =
        || run.spec.call.options.origin.as_ref().is_some_and(|it| it.retries().next().is_some());
    if !rt.agent.guards.is_empty() && (run.attempt > 1 || is_below_retry()) {
        lend_guards(rt, node);
    }
}

pub(crate) fn lend_guards_if_paused(rt: &mut Runtime<impl Host>, node: PeerId) {
    if !rt.agent.guards.is_empty() && rt.executor.values().any(|attempt| attempt.debug.is_paused()) {
        lend_guards(rt, node);
    }
}

#[cold]
fn lend_guards(rt: &mut Runtime<impl Host>, node: PeerId) {
    if node != rt.me && rt.agent.lent_guards.insert(node) {
        copies_of_guards(rt).into_iter().for_each(|message| rt.send(node, message));
    }
}

fn copies_of_guards(rt: &Runtime<impl Host>) -> Vec<Message> {
    let copy = |(session, guards)| AgentMessage::Guards { route: route_to(rt, session), guards };
    rt.agent
        .guards
        .by_session()
        .into_iter()
        .map(|it| Message::Debug(Box::new(Debug::Agent(copy(it)))))
        .collect()
}

/// Before the session hears that this node has them.
pub(crate) fn on_guards_changed(rt: &mut Runtime<impl Host>) {
    rt.agent.lent_guards.clear();
    let briefing = copies_of_guards(rt);
    rt.host.set_briefing(briefing);
}

pub(crate) fn borrow_guards(rt: &mut Runtime<impl Host>, route: SessionRoute, guards: Vec<Guard>) {
    if !rt.agent.guards.has_any_of(route.session) && subscriptions::subscribe(rt, route) {
        twin_jobs::replace_guards(rt, route.session, guards);
        notify(rt, route.session, Notice::Guard(GuardNotice::Borrowed));
    }
}

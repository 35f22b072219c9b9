//! Guards for a node that has joined since their session's order. It takes work at once, and cannot know what to ask for.
//!
//! So whoever sends it a retry's work sends the guards first. That is a node, or the client above the guarded job's
//! submitter, and both have the order. A job that the voters hand to it has no such sender, so the node of a pause also
//! sends them as it joins.

use hopstep_protocol::PeerId;
use hopstep_protocol::debug::{AgentMessage, Guard, GuardNotice, Notice, SessionRoute};
use hopstep_protocol::peer::Run;
use hopstep_runtime::Runtime;

use crate::adoption::twin_jobs;
use crate::runtime::Host;
use crate::send::{notify, route_to, tell_agent};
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
        for (session, guards) in rt.agent.guards.by_session() {
            tell_agent(rt, node, AgentMessage::Guards { route: route_to(rt, session), guards });
        }
    }
}

pub(crate) fn borrow_guards(rt: &mut Runtime<impl Host>, route: SessionRoute, guards: Vec<Guard>) {
    if !rt.agent.guards.has_any_of(route.session) && subscriptions::subscribe(rt, route) {
        twin_jobs::replace_guards(rt, route.session, guards);
        notify(rt, route.session, Notice::Guard(GuardNotice::Borrowed));
    }
}

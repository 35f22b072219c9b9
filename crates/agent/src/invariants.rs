//! What is true of the agent between turns.

use hopstep_protocol::debug::Pace;
use hopstep_runtime::view::executor::AttemptState;
use hopstep_runtime::view::lanes::LaneId;
use hopstep_runtime::{DebugAttempt, Runtime};

use crate::runtime::Host;
use crate::steps::stepping;

/// For tests, after `Runtime::settle`. It visits every record.
pub fn assert_invariants(rt: &Runtime<impl Host>) {
    let agent = &rt.agent;
    let is_subscribed = |session| agent.sessions.contains_key(&session);
    assert!(agent.census.is_awake.get() || agent.is_idle(), "the agent sleeps only with nothing to look at");
    assert!(agent.unsettled.is_empty(), "every hold has been passed on");
    for (&ticket, attempt) in rt.executor.iter().filter(|(_, attempt)| !attempt.given_up) {
        if let AttemptState::Queued { lane } = attempt.state {
            assert_eq!(lane, attempt.lane(), "marked work queues apart from production");
        }
        let Some(record) = &attempt.debug.record else { continue };
        assert!(agent.census.may_have(ticket), "no hook passes over an attempt that has a record");
        assert!(attempt.debug.session().is_none_or(is_subscribed), "a session's end removes its markers");
        assert!(!stepping::is_attempt_stepping(rt, ticket) || agent.stepping.attempts.contains(&ticket));
        if !record.pauses.is_empty() {
            assert!(attempt.waits > 0, "a paused attempt has no slot");
            assert_eq!(record.hold.below, Pace::Paused, "a pause holds the timers above it");
        }
        let is_listed = rt.executor.ticket_of(attempt.owner, attempt.known_as.0) == Some(ticket);
        assert!(!(record.orphan && is_listed), "an orphan answers to no owner");
        let worker = attempt.worker().map(|id| &rt.workers[&id]);
        if let (Some(session), Some(LaneId::Session(its))) = (attempt.debug.lane(), worker.map(|it| it.lane))
        {
            assert!(its == session || !is_subscribed(its), "a debug worker serves one session");
        }
    }
    for (&task, owned) in rt.owner.iter() {
        assert!(owned.debug.record.is_none() || agent.census.may_have(task), "or over such a task");
        assert!(owned.debug.marker().is_none() || !rt.owner.has_backup(task), "a marked task has no backup");
        assert!(!stepping::is_task_stepping(rt, task) || agent.stepping.tasks.contains(&task));
        assert!(owned.debug.session().is_none_or(is_subscribed), "a session's end removes its markers");
        if let Some(record) = owned.debug.record.as_ref().filter(|_| owned.peer().is_some()) {
            assert!(!record.asking, "a launch that has asked its session is not sent before the answer");
        }
    }
    for (id, object) in rt.objects.iter() {
        let Some(token) = object.debug.token() else { continue };
        let followed = agent.followed.get(&(token.route.session, token.step));
        assert!(followed.is_some_and(|objects| objects.contains(&id)), "a step's end disarms its results");
    }
}

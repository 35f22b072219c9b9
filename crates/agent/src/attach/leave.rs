//! Giving back a job that was attached for a catch, which then took nothing from it.
//!
//! The word goes down the tree as the marker did. So it overtakes no marked launch, and no later attach overtakes it.

use hopstep_protocol::debug::{AgentMessage, Marker};
use hopstep_protocol::{JobId, PeerId, TaskId, Ticket};
use hopstep_runtime::{DebugAttempt, Runtime};

use crate::adoption::launches;
use crate::attach::reservations;
use crate::runtime::{Host, Owned};
use crate::send::tell_agent;
use crate::state::{attempt_state, change_attempt, tasks_where};
use crate::steps::halt;
use crate::{attach, subscriptions};

fn is_passive(marker: Option<&Marker>, session: PeerId) -> bool {
    marker.is_some_and(|marker| marker.passive && marker.route.session == session)
}

pub(crate) fn leave_job(rt: &mut Runtime<impl Host>, session: PeerId, job: JobId) {
    rt.agent.sweeps.retain(|_, (route, it, _)| (route.session, it.job, it.passive) != (session, job, true));
    let has_parent =
        |owned: &Owned| owned.launcher.is_some_and(|by| by != Ticket::CLIENT && rt.executor.is_working(by));
    let roots = tasks_where(rt, |owned| {
        owned.spec.job == job && is_passive(owned.debug.marker(), session) && !has_parent(owned)
    });
    let was_saved = rt.agent.reservations.remove(session, job, true)
        || roots.is_empty() && reservations::saved_session(rt, job) == Some((session, true))
        || roots.iter().any(|task| rt.owner[task].launcher.is_none());
    let is_wanted = rt.agent.reservations.has(job)
        || rt.owner.get(&job.0).and_then(|top| top.debug.marker()).is_some_and(|it| !it.passive);
    if was_saved && !is_wanted {
        reservations::save_marker(rt, job.0, None);
    }
    roots.into_iter().for_each(|task| leave_task(rt, session, task));
}

fn leave_task(rt: &mut Runtime<impl Host>, session: PeerId, task: TaskId) {
    let Some(owned) = rt.owner.get(&task).filter(|it| is_passive(it.debug.marker(), session)) else {
        return;
    };
    if let Some(peer) = owned.peer() {
        tell_agent(rt, peer, AgentMessage::Unmark { session, task });
    }
    launches::withdraw_question_of(rt, task);
    halt::open_gates(rt, task, |state| (state.marker, state.asking, state.inquiry) = Default::default());
}

pub(crate) fn take_unmark(rt: &mut Runtime<impl Host>, from: PeerId, session: PeerId, task: TaskId) {
    let Some(ticket) = rt.executor.ticket_of(from, task) else {
        // From a later owner.
        return leave_task(rt, session, task);
    };
    if attempt_state(rt, ticket).is_some_and(|state| is_passive(state.next_marker.as_ref(), session)) {
        change_attempt(rt, ticket, |state| state.next_marker = None);
    }
    let attempt = &rt.executor[&ticket];
    if is_passive(attempt.debug.marker(), session) && !attempt.debug.is_protected() {
        let children = attempt.children.clone();
        subscriptions::unmark_attempt(rt, ticket);
        children.into_iter().for_each(|child| leave_task(rt, session, child));
        attach::resume_attaches(rt);
    }
}

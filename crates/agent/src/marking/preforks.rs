//! Debug workers that are forked before their task comes, and meanwhile import its modules.
//!
//! A debug worker serves one session and one client, and ends with the session.

use std::time::Duration;

use hopstep_protocol::debug::{Prefork, SessionRoute};
use hopstep_protocol::peer::Message;
use hopstep_protocol::timing::PREPARED_FOR;
use hopstep_protocol::worker::{Profile, ToWorker};
use hopstep_protocol::{Call, PeerId, Ticket, WorkerId};
use hopstep_runtime::view::lanes::LaneId;
use hopstep_runtime::view::workers;
use hopstep_runtime::{DebugAttempt, Runtime};

use crate::marking::warm_nodes::AFTER_STOP;
use crate::runtime::Host;
use crate::send::set_alarm;
use crate::{Alarm, subscriptions};

/// The node's own thread reads a function's pickle for its modules.
const MOST_READ_BYTES: usize = 64 << 10;

/// A step that is likely to land here.
pub struct ExpectedStep {
    until: Duration,
    prefork: Prefork,
    /// The attempt that the last one came with. The next can have its worker afterwards.
    came_with: Option<Ticket>,
}

pub(crate) fn prefork_for(rt: &Runtime<impl Host>, call: &Call) -> Prefork {
    let group = rt.blobs.get(call.function.group).filter(|group| group.bytes.len() <= MOST_READ_BYTES);
    let modules = group.map(|group| hopstep_pickled::modules(&group.bytes)).unwrap_or_default();
    Prefork { profile: Profile::of(call, false), modules }
}

pub(crate) fn expect_step(rt: &mut Runtime<impl Host>, from: PeerId, route: SessionRoute, prefork: Prefork) {
    if rt.slots == 0 || !subscriptions::subscribe(rt, route) {
        return;
    }
    let Some(subscription) = rt.agent.sessions.get_mut(&route.session) else { return };
    let (profile, now) = (prefork.profile.clone(), rt.now);
    subscription.used_at = Some(now);
    subscription.expected = Some(ExpectedStep { until: now + PREPARED_FOR, prefork, came_with: None });
    if rt.blobs.get(profile.code).is_none() {
        // The next stop asks again.
        return rt.send(from, Message::NeedBlob(profile.code));
    }
    let warmest = vacant_workers(rt, route.session, &profile).next();
    match warmest {
        Some(worker) => rt.workers.keep_idle(worker, now),
        None => top_up_prefork(rt, route.session),
    }
}

/// The preforked worker that the session's next step would need.
fn expected_prefork(rt: &Runtime<impl Host>, session: PeerId) -> Option<&Prefork> {
    let ExpectedStep { until, prefork, came_with } = rt.agent.sessions.get(&session)?.expected.as_ref()?;
    let is_here = came_with.is_some_and(|ticket| rt.executor.contains_key(&ticket));
    (rt.now < *until && !is_here).then_some(prefork)
}

/// If the worker was there for a step, and another task has taken it, it is replaced.
pub(crate) fn note_worker_taken(rt: &mut Runtime<impl Host>, session: PeerId, ticket: Ticket) {
    let expected = rt.agent.sessions.get_mut(&session).and_then(|it| it.expected.as_mut());
    if let Some(expected) = expected.filter(|_| rt.executor[&ticket].debug.is_awaited()) {
        expected.came_with = Some(ticket);
    }
    if expected_prefork(rt, session).is_some() {
        set_alarm(rt, Alarm::Prefork(session), AFTER_STOP);
    }
}

pub(crate) fn top_up_prefork(rt: &mut Runtime<impl Host>, session: PeerId) {
    if let Some(prefork) = expected_prefork(rt, session).cloned() {
        fork_prefork(rt, session, prefork);
    }
}

/// An attempt's worker starts while the breakpoints are on their way.
pub(crate) fn fork_ahead_for(rt: &mut Runtime<impl Host>, session: PeerId, ticket: Ticket) {
    let call = &rt.executor[&ticket].spec.call;
    if rt.lanes.count_workers(LaneId::Session(session)) == 0 && !call.options.process().shared {
        fork_prefork(rt, session, prefork_for(rt, call));
    }
}

fn vacant_workers(
    rt: &Runtime<impl Host>,
    session: PeerId,
    profile: &Profile,
) -> impl Iterator<Item = WorkerId> {
    rt.lanes.idle(LaneId::Session(session)).filter(move |id| rt.workers[id].profile == *profile)
}

fn fork_prefork(rt: &mut Runtime<impl Host>, session: PeerId, Prefork { profile, modules }: Prefork) {
    let is_wanted = !profile.is_shared && vacant_workers(rt, session, &profile).next().is_none();
    if !is_wanted || rt.blobs.get(profile.code).is_none() {
        return;
    }
    let id = workers::fork_worker(rt, LaneId::Session(session), profile);
    rt.workers.note_prefork(id);
    if !modules.is_empty() {
        rt.agent.importing.insert(id, modules.clone());
    }
    rt.host.tell(id, ToWorker::Import(modules));
}

/// No attempt waits for an import that it would not have made itself, as that may never end.
pub(crate) fn end_preforks_unfit_for(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let attempt = &rt.executor[&ticket];
    let Some(session) = attempt.debug.lane().filter(|_| !rt.agent.importing.is_empty()) else { return };
    let Prefork { profile, modules: needed } = prefork_for(rt, &attempt.spec.call);
    let is_unfit = |id: &WorkerId| rt.agent.importing.get(id).is_some_and(|its| !needed.starts_with(its));
    let unfit: Vec<_> = vacant_workers(rt, session, &profile).filter(is_unfit).collect();
    unfit.into_iter().for_each(|id| workers::kill(rt, id));
}

/// Whether an attempt's worker has its function loaded, so that its callers' timers need not stop meanwhile.
pub(crate) fn is_warm_for(rt: &Runtime<impl Host>, ticket: Ticket) -> bool {
    let attempt = &rt.executor[&ticket];
    let groups = attempt.worker().and_then(|worker| rt.agent.warm.get(&worker));
    groups.is_some_and(|groups| groups.contains(&attempt.spec.call.function.group))
}

pub(crate) fn note_warm(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let attempt = &rt.executor[&ticket];
    if let Some(worker) = attempt.worker() {
        rt.agent.warm.entry(worker).or_default().insert(attempt.spec.call.function.group);
    }
}

/// An edit need not wake an empty worker, which is introduced again with its next task.
pub(crate) fn forget_vacant_tracers(rt: &mut Runtime<impl Host>, session: PeerId) {
    let Some(subscription) = rt.agent.sessions.get_mut(&session) else { return };
    for id in rt.lanes.idle(LaneId::Session(session)).filter(|id| rt.workers[id].alive == 0) {
        subscription.tracers.remove(&id);
    }
}

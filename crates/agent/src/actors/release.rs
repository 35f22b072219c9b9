//! No unmarked call waits on a pause.
//!
//! When one is in the mailbox of an actor that a pause holds, or behind a client's call whose argument is held, a *release*
//! goes back along the path of the hold, and resumes each pause that it finds. It is repeated until the hold has ended,
//! as a new pause may hide behind an old one.

use std::collections::BTreeSet;
use std::time::Duration;

use hopstep_protocol::actors::Resources;
use hopstep_protocol::debug::{AgentMessage, Notice, Pace, Remark};
use hopstep_protocol::{JobId, ObjectId, PeerId, Ticket};
use hopstep_runtime::view::actors::route;
use hopstep_runtime::view::resources::{awaited_by, holders};
use hopstep_runtime::view::saved::Purpose;
use hopstep_runtime::{DebugAttempt, Runtime};

use super::{calls_of, instance_for, lines, makers, pace_of};
use crate::holds::{object_pace, showing};
use crate::runtime::Host;
use crate::send::{relay, set_alarm, tell_agent};
use crate::state::{attempt_state, route_of};
use crate::subscriptions::leases;
use crate::{Alarm, marking};

const AGAIN_AFTER: Duration = Duration::from_millis(20);

pub(super) fn look_again_soon(rt: &mut Runtime<impl Host>) {
    set_alarm(rt, Alarm::Release, AGAIN_AFTER);
}

pub(crate) fn look_again(rt: &mut Runtime<impl Host>) {
    rt.agent.actors.released.clear();
    std::mem::take(&mut rt.agent.actors.pressed).into_iter().for_each(|instance| review(rt, instance));
    lines::report_again(rt);
}

/// Whether it has an unmarked call, or calls of two sessions.
fn serves_others(rt: &Runtime<impl Host>, instance: Ticket) -> bool {
    let lanes = BTreeSet::from_iter(calls_of(rt, instance).iter().map(|call| rt.executor[call].debug.lane()));
    lanes.len() > 1 || lanes.contains(&None)
}

/// A poll holds its actor up as a wait does, though it passes no pace on.
pub(crate) fn on_poll(rt: &mut Runtime<impl Host>, by: Ticket, id: ObjectId) {
    if object_pace(rt, id) == Pace::Paused && serves_others(rt, by) {
        release(rt, vec![id]);
    }
}

pub(super) fn review(rt: &mut Runtime<impl Host>, instance: Ticket) {
    if pace_of(rt, instance).pace == Pace::Paused
        && !rt.agent.actors.pressed.contains(&instance)
        && serves_others(rt, instance)
    {
        rt.agent.actors.pressed.insert(instance);
        release_attempt(rt, instance);
    }
}

pub(super) fn release_attempt(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let awaited = resume(rt, ticket);
    release(rt, awaited);
}

pub(crate) fn take_release(rt: &mut Runtime<impl Host>, from: PeerId, id: ObjectId) {
    let is_waiter = rt.objects.get(&id).is_some_and(|it| it.waiters.iter().any(|it| it.peer() == Some(from)));
    let awaited = match rt.executor.ticket_of(from, id.0) {
        Some(ticket) => resume(rt, instance_for(rt, ticket).unwrap_or(ticket)),
        None => Vec::from_iter((is_waiter || !from.is_guest()).then_some(id)),
    };
    release(rt, awaited);
}

pub(super) fn release(rt: &mut Runtime<impl Host>, mut results: Vec<ObjectId>) {
    look_again_soon(rt);
    while let Some(id) = results.pop() {
        let own_job = JobId::with_result(id).filter(|job| rt.saved.running(*job).is_some());
        if own_job.is_none() && object_pace(rt, id) != Pace::Paused || !rt.agent.actors.released.insert(id) {
            continue;
        }
        if let Some(job) = own_job {
            results.push(job.0.result(0));
            results
                .extend(gathered_for(rt, |it| matches!(it, Purpose::Finish { job: its, .. } if *its == job)));
            continue;
        }
        let object = &rt.objects[&id];
        let Some(owned) = object.task.and_then(|task| rt.owner.get(&task)) else {
            let source = object.debug.watch.as_ref().and_then(|watch| watch.paced_by);
            source.into_iter().for_each(|source| tell_agent(rt, source, AgentMessage::Release(id)));
            continue;
        };
        if let Some(peer) = owned.peer() {
            let id = if owned.is_inherited() { id } else { owned.spec.call.task.result(0) };
            tell_agent(rt, peer, AgentMessage::Release(id));
            continue;
        }
        results.extend(&owned.spec.call.deps);
        if let Some(actor) = owned.spec.call.options.callee() {
            let unsent = route(rt, actor).into_iter().flat_map(|route| route.unsent());
            results
                .extend(unsent.filter_map(|(_, task)| rt.owner.get(&task)).flat_map(|it| &it.spec.call.deps));
            lines::release_ahead(rt, actor);
        }
    }
}

fn gathered_for(rt: &Runtime<impl Host>, is_it: impl Fn(&Purpose) -> bool) -> BTreeSet<ObjectId> {
    rt.gatherings.values().filter(|it| is_it(&it.purpose)).flat_map(|it| it.awaited()).collect()
}

/// Resumes the attempt, or those that hold a resource for which it waits. Gives the results that they wait for.
fn resume(rt: &mut Runtime<impl Host>, ticket: Ticket) -> Vec<ObjectId> {
    let wanted = awaited_by(rt, ticket);
    let is_rival = |held: &Resources| wanted.is_some_and(|it| it.keys().any(|name| held.contains_key(name)));
    // One at a time, as that may be enough.
    let rival = holders(rt)
        .find(|(holder, held)| is_rival(held) && makers::pace_of_holder(rt, *holder).pace == Pace::Paused);
    let ticket = rival.map_or(ticket, |(holder, _)| holder);
    if rival.is_some() {
        makers::release_maker_of(rt, ticket);
    }
    let why = "an actor waits for the task, and has calls that are not this session's, so the task runs on";
    if let Some(route) = route_of(rt, ticket).filter(|_| announce(rt, ticket, why)) {
        let pauses = attempt_state(rt, ticket).map(|state| state.pauses.clone());
        pauses.into_iter().flatten().for_each(|stop| leases::resume_unasked(rt, route.session, stop));
    }
    let requests = rt.requests.values().filter(|request| request.by == ticket && request.blocks);
    let mut awaited: Vec<_> = requests.flat_map(|request| &request.objects).copied().collect();
    awaited.extend(gathered_for(rt, |it| matches!(it, Purpose::Submit { by, .. } if *by == ticket)));
    awaited.sort_unstable();
    awaited
}

/// Tells the session that the attempt's pauses are over, before its tracer can. False if there is none to tell of.
pub(super) fn announce(rt: &mut Runtime<impl Host>, ticket: Ticket, why: &str) -> bool {
    let who = marking::who(rt, ticket);
    let state = rt.executor.debug_mut(ticket).and_then(|attempt| attempt.debug.record.as_mut());
    let Some((who, state)) = who.zip(state.filter(|it| it.pauses.iter().max() > it.released.as_ref())) else {
        return false;
    };
    state.released = state.pauses.iter().max().copied();
    let pauses = state.pauses.clone();
    showing::show_stops_of(rt, ticket);
    relay(rt, ticket, Notice::Remark(who, Remark::Released(why.into())));
    pauses.into_iter().for_each(|stop| relay(rt, ticket, Notice::Resumed(stop)));
    true
}

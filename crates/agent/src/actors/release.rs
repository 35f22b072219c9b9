//! No unmarked call waits on a pause.
//!
//! When one is in the mailbox of an actor that a pause holds, or behind a client's call whose argument is held, a *release*
//! goes back along the path of the hold, and resumes each pause that it finds. It is repeated until the hold has ended,
//! as a new pause may hide behind an old one. Every hold names an attempt on that path, so no kind of wait ends it.

use std::collections::BTreeSet;
use std::time::Duration;

use hopstep_protocol::debug::{ActorNews, AgentMessage, AttemptAt, Notice, Pace, Paced, Remark};
use hopstep_protocol::{JobId, ObjectId, PeerId, TaskId, Ticket};
use hopstep_runtime::view::actors::route;
use hopstep_runtime::view::saved::Purpose;
use hopstep_runtime::{DebugAttempt, DebugTask, Runtime};

use super::sharing::tell;
use super::{calls_of, instance_for, lines, pace_of};
use crate::adoption::twin_jobs;
use crate::holds::{object_pace, showing};
use crate::runtime::Host;
use crate::send::{relay, set_alarm, tell_agent};
use crate::state::{attempt_state, route_of, tasks_where};
use crate::subscriptions::leases;
use crate::{Alarm, marking};

const AGAIN_AFTER: Duration = Duration::from_millis(20);

pub(super) fn look_again_soon(rt: &mut Runtime<impl Host>) {
    set_alarm(rt, Alarm::Release, AGAIN_AFTER);
}

pub(crate) fn look_again(rt: &mut Runtime<impl Host>) {
    rt.agent.actors.released.clear();
    rt.agent.actors.released_attempts.clear();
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

pub(crate) fn release_attempt(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let awaited = resume(rt, ticket);
    release(rt, awaited);
}

pub(crate) fn take_release(rt: &mut Runtime<impl Host>, from: PeerId, id: ObjectId) {
    let is_waiter = rt.objects.get(&id).is_some_and(|it| it.waiters.iter().any(|it| it.peer() == Some(from)));
    let ended_job = JobId::with_result(id).filter(|job| !from.is_guest() && rt.saved.running(*job).is_none());
    let awaited = match (rt.executor.ticket_of(from, id.0), ended_job) {
        (Some(ticket), _) => resume(rt, instance_for(rt, ticket).unwrap_or(ticket)),
        (None, Some(job)) if !is_waiter => [resume_left_by(rt, job), vec![id]].concat(),
        (None, _) => Vec::from_iter((is_waiter || !from.is_guest()).then_some(id)),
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
        let (callee, record) = (owned.spec.call.options.callee(), owned.debug.record.as_ref());
        let original = record.filter(|it| it.asking && it.awaits_pause).and_then(|it| it.awaited);
        if record.is_some_and(|it| it.is_twin) {
            twin_jobs::release_ahead_of(rt, owned.spec.job);
        }
        original.into_iter().for_each(|at| release_at(rt, id.0, at));
        if let Some(actor) = callee {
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

/// Goes towards the cause of a hold, by whatever kind of wait that has come.
pub(super) fn follow(rt: &mut Runtime<impl Host>, waiter: TaskId, hold: Paced) {
    hold.trail
        .named()
        .filter(|_| hold.pace == Pace::Paused)
        .into_iter()
        .for_each(|at| release_at(rt, waiter, at));
}

fn release_at(rt: &mut Runtime<impl Host>, waiter: TaskId, at: AttemptAt) {
    look_again_soon(rt);
    if rt.agent.actors.released_attempts.insert(at) {
        tell(rt, at.peer, waiter, ActorNews::Release(at.ticket));
    }
}

/// A client owns only its own jobs' tasks, and so has no other pause to wait for.
pub(super) fn take_release_of(rt: &mut Runtime<impl Host>, from: PeerId, ticket: Ticket) {
    let attempt = rt.executor.get(&ticket).filter(|_| ticket != Ticket::CLIENT);
    if attempt.is_some_and(|it| !from.is_guest() || it.spec.job.client() == Some(from)) {
        release_attempt(rt, ticket);
    }
}

/// For a job that has failed, and whose retry waits for its tasks. Gives the results that they wait for.
fn resume_left_by(rt: &mut Runtime<impl Host>, job: JobId) -> Vec<ObjectId> {
    let paused = rt.executor.iter().filter(|(_, it)| it.spec.job == job && it.debug.has_pause());
    let paused = BTreeSet::from_iter(paused.map(|(ticket, _)| *ticket));
    let held = tasks_where(rt, |it| it.spec.job == job && it.debug.is_held());
    let awaited = paused.into_iter().flat_map(|ticket| resume(rt, ticket));
    awaited.chain(held.into_iter().map(|task| task.result(0))).collect()
}

/// Resumes the attempt, and follows each hold that it has. Gives the results that it waits for.
fn resume(rt: &mut Runtime<impl Host>, ticket: Ticket) -> Vec<ObjectId> {
    if let Some(state) = attempt_state(rt, ticket) {
        let (holds, old_job) = ([state.instance, state.polling], state.awaits_old_job);
        if state.is_twin || state.copy.is_still {
            twin_jobs::release_ahead_of(rt, rt.executor[&ticket].spec.job);
        }
        holds.into_iter().for_each(|hold| follow(rt, rt.executor[&ticket].spec.call.task, hold));
        old_job.into_iter().for_each(|(job, peer)| tell_agent(rt, peer, AgentMessage::Release(job.result())));
    }
    let why = "work that is not this session's waits for the task, or for an actor, a resource or memory that it \
               holds up, so the task runs on";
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

//! Attaching: sending the marker down the tree of a job that is already running.

pub(crate) mod catch;
pub(crate) mod copying;
pub(crate) mod examinations;
pub(crate) mod leave;
pub(crate) mod limits;
pub(crate) mod recall;
pub(crate) mod reservations;
pub(crate) mod slices;
pub(crate) mod slow;
pub(crate) mod waits;

use std::collections::BTreeSet;
use std::sync::Arc;

use hopstep_protocol::debug::{
    AgentMessage, AttemptAt, Due, Hop, LaunchNotice, Marker, Notice, Refusal, SessionRoute, Who,
};
use hopstep_protocol::{JobId, ObjectId, PeerId, TaskId, Ticket};
use hopstep_runtime::view::owner;
use hopstep_runtime::view::owner::OwnedState;
use hopstep_runtime::{DebugAttempt, Runtime};

use crate::adoption::{deeds, siblings, twin_jobs};
use crate::holds::parentless;
use crate::runtime::{Host, Owned};
use crate::send::{notify, relay, tell_agent};
use crate::state::{attempts_where, change_attempt, change_task, tasks_where};
use crate::{credit, marking, subscriptions};

/// Orders unmarked, passive and debugged work.
pub(crate) fn reach(marker: Option<&Marker>) -> Option<bool> {
    marker.map(|marker| !marker.passive)
}

/// The top-level task may have ended while the refs in its result are still awaited.
pub(crate) fn tops_of(rt: &Runtime<impl Host>, job: JobId) -> Vec<TaskId> {
    let is_top = |owned: &Owned| owned.launcher.is_none_or(|launcher| launcher == Ticket::CLIENT);
    tasks_where(rt, |owned| owned.spec.job == job && is_top(owned))
}

pub(crate) fn mark_job(rt: &mut Runtime<impl Host>, job: JobId, route: SessionRoute, passive: bool) {
    let mut marker = Marker { passive, ..Marker::new(route) };
    // Its next owner would run the top-level task again, so the tasks that this returned need it as an ancestor.
    if let Some(running) = rt.saved.running(job).filter(|_| !rt.owner.contains_key(&job.0)) {
        let who = Who {
            at: AttemptAt { peer: rt.me, ticket: Ticket::NONE },
            task: job.0,
            attempt: running.last_attempt,
            depth: 0,
            callers: 0,
            retry_above: None,
            fingerprint: Default::default(),
            node: rt.name.clone(),
            function: "<saved job>".into(),
        };
        notify(rt, route.session, Notice::Top(who.clone()));
        marker.lineage.push(Arc::new(Hop { who, frames: Vec::new() }));
    }
    let tops = tops_of(rt, job);
    let next = tops.into_iter().filter_map(|task| mark_running_task(rt, task, marker.clone())).collect();
    notify(rt, route.session, Notice::Attached { job, task: None, next });
}

/// Marks an owned task with its parent's marker, and gives the report that is to follow, if it has been sent.
pub(crate) fn mark_running_task(
    rt: &mut Runtime<impl Host>,
    task: TaskId,
    mut marker: Marker,
) -> Option<Due> {
    owner::withdraw_backup(rt, task);
    // Others would queue behind a pause in an actor.
    let owned = rt.owner.get(&task).filter(|owned| owned.spec.call.options.actor().is_none())?;
    let (job, state) = (owned.spec.job, owned.state);
    let old = owned.debug.marker().cloned();
    if old.as_ref().is_some_and(|old| old.route.session != marker.route.session) {
        return None;
    }
    marker.passive &= old.as_ref().is_none_or(|old| old.passive);
    marker.step = old.as_ref().and_then(|old| old.step);
    let parents = marker.clone();
    match old.filter(|old| !old.unattached) {
        Some(old) => {
            change_task(rt, task, |state| state.marker = Some(Marker { passive: marker.passive, ..old }))
        }
        None => {
            parentless::report_rivals(rt, marker.route.session, &[task]);
            marking::mark_task(rt, task, marker)
        }
    }
    let (peer, marker) = match state {
        OwnedState::Needs(_) | OwnedState::Ready => return None,
        OwnedState::Inherited(maker) => (maker, parents),
        OwnedState::Sent(executor) => (executor, rt.owner[&task].debug.marker()?.clone()),
    };
    tell_agent(rt, peer, AgentMessage::Mark { job, task, marker });
    Some((peer, task))
}

/// For the refs in a marked task's result. An attach can pass that result on its way here, and so miss them.
#[cold]
pub(crate) fn on_inherited(rt: &mut Runtime<impl Host>, source: TaskId, objects: &[ObjectId]) {
    credit::time_returned_refs(rt, source, objects);
    let Some(source) = rt.owner.get(&source) else { return };
    let Some(Marker { route, passive, lineage, is_own, sponsor, .. }) = source.debug.marker().cloned() else {
        return;
    };
    let (job, marker) = (source.spec.job, Marker { passive, lineage, is_own, sponsor, ..Marker::new(route) });
    let is_missed = |owned: &Owned| {
        owned.is_inherited() && owned.spec.job == job && reach(owned.debug.marker()) < reach(Some(&marker))
    };
    let tasks = objects.iter().filter_map(|id| rt.objects.get(id)?.task);
    let missed: BTreeSet<_> =
        tasks.filter(|task| rt.owner.get(task).is_some_and(|it| is_missed(it))).collect();
    missed.into_iter().for_each(|task| _ = mark_running_task(rt, task, marker.clone()));
}

pub(crate) fn take_mark(rt: &mut Runtime<impl Host>, from: PeerId, job: JobId, task: TaskId, marker: Marker) {
    let session = marker.route.session;
    if !subscriptions::subscribe(rt, marker.route) {
        return;
    }
    let next = match rt.executor.ticket_of(from, task) {
        Some(ticket) => mark_running_attempt(rt, ticket, marker),
        // From a later owner: the task is ours to see through.
        None if from != rt.me => match mark_running_task(rt, task, marker) {
            Some((executor, _)) if executor == rt.me => return,
            onward => onward.into_iter().collect(),
        },
        None => Vec::new(),
    };
    parentless::report_late_rival(rt, session, job);
    notify(rt, session, Notice::Attached { job, task: Some(task), next });
}

pub(crate) fn mark_running_attempt(rt: &mut Runtime<impl Host>, ticket: Ticket, marker: Marker) -> Vec<Due> {
    let (debug, session) = (&rt.executor[&ticket].debug, marker.route.session);
    if debug.session().is_some_and(|other| other != session) {
        change_attempt(rt, ticket, |state| state.next_marker = Some(marker));
        return Vec::new();
    }
    let (was_active, is_paused) = (debug.lane().is_some(), debug.is_paused());
    let passive = marker.passive && !was_active;
    let known = debug.marker().filter(|old| !old.unattached).cloned();
    let is_news = known.is_none();
    let marker = Marker { passive, step: None, ..known.unwrap_or(marker) };
    let lineage = marker.lineage.clone();
    change_attempt(rt, ticket, |state| state.marker = Some(marker));
    if !was_active {
        marking::apply_marker(rt, ticket);
    }
    if let Some(who) = marking::who(rt, ticket).filter(|_| rt.executor[&ticket].spec.depth == 0) {
        relay(rt, ticket, Notice::Top(who));
    }
    siblings::report_launches(rt, ticket);
    deeds::report_if_lending(rt, ticket);
    let (task, attempt) = rt.executor[&ticket].known_as;
    if let Some(who) =
        marking::who(rt, ticket).filter(|who| is_news && (who.task, who.attempt) != (task, attempt))
    {
        let chain = lineage.iter().map(|hop| hop.who.clone()).chain([Who { task, attempt, ..who }]);
        relay(rt, ticket, Notice::Launch(Box::new(LaunchNotice::KnownAs(ticket, chain.collect()))));
    }
    if let Some(who) = marking::who(rt, ticket).filter(|_| is_paused && is_news) {
        relay(rt, ticket, Notice::Traced { who, lineage: lineage.to_vec() });
    }
    twin_jobs::review_attempt(rt, ticket);
    slices::mark_children(rt, session, ticket)
}

/// A job's owner can hear of one session's end, and give the job to the next, before this node does.
pub(crate) fn resume_attaches(rt: &mut Runtime<impl Host>) {
    for ticket in attempts_where(rt, |state| state.marker.is_none() && state.next_marker.is_some()) {
        let mut next = None;
        change_attempt(rt, ticket, |state| next = state.next_marker.take());
        if let Some(marker) =
            next.filter(|it| rt.executor.is_working(ticket) && subscriptions::subscribe(rt, it.route))
        {
            mark_running_attempt(rt, ticket, marker);
        }
    }
}

/// Another session that has a part of the job here, which this one's attach has come to.
pub(crate) fn rival_for(rt: &Runtime<impl Host>, session: PeerId, job: JobId) -> Option<Refusal> {
    let is_awaited = |it: &Marker| it.route.session == session;
    let tickets = attempts_where(rt, |state| state.next_marker.as_ref().is_some_and(is_awaited));
    let mut attempts = tickets.iter().map(|ticket| &rt.executor[ticket]).filter(|it| it.spec.job == job);
    attempts.find_map(|attempt| attempt.debug.session()).map(|other| reservations::taken_by(rt, other))
}

//! Attempts here that may be copies of a paused task, and that were launched before anything could hold them back.
//!
//! One that has not started waits, and one that has stands still at its next line. In the paused task's own job it asks
//! the session, which knows better what is a copy. In a second saved job, the `Guard` decides.

use std::collections::BTreeSet;
use std::sync::Arc;

use hopstep_protocol::debug::{AttemptAt, Descent, LaunchNotice, Question, Restless, ToTracer};
use hopstep_protocol::{PeerId, Ticket};
use hopstep_runtime::Runtime;
use hopstep_runtime::view::executor;

use crate::adoption::{launches, twin_jobs};
use crate::runtime::Host;
use crate::send::tell_tracer;
use crate::state::{attempt_state, attempts_where, change_attempt};
use crate::{listing, marking, subscriptions};

#[derive(Default)]
pub struct Copy {
    /// It waits for `RunOn`.
    is_asking: bool,
    /// The latest round of `Config::sole`, and the guards' pauses, that it may run beside.
    cleared_round: u64,
    cleared_pauses: BTreeSet<AttemptAt>,
    /// The pauses that the engineer's coming move does not clear.
    unshown: Vec<AttemptAt>,
    /// Its tracer has been told to keep it still.
    is_ordered: bool,
    /// That has taken effect, so it has no slot.
    pub is_still: bool,
    /// Its work goes on all the same.
    is_restless: bool,
    /// What has been said of that, and to which sessions.
    told: Option<(Restless, BTreeSet<PeerId>)>,
}

/// The latest round in which the session has named a stop that the attempt may repeat.
fn round_for(rt: &Runtime<impl Host>, session: PeerId, ticket: Ticket) -> Option<u64> {
    let attempt = rt.executor.get(&ticket)?;
    let (spec, config) = (&attempt.spec, rt.agent.sessions.get(&session)?.config.as_ref()?);
    let alike = config.sole.iter().filter(|(it, _)| {
        (it.job, it.depth, it.callers) == (spec.job, spec.depth, spec.callers)
            && (it.retry_above != marking::retry_above(spec)
                || it.retry.is_some_and(|(task, number)| task == spec.call.task && number > attempt.number))
            && it.function == rt.blobs.function_name(&spec.call)
    });
    alike.map(|(_, round)| *round).max().filter(|_| !rt.agent.leases.is_released(session))
}

fn round_of(rt: &Runtime<impl Host>, ticket: Ticket) -> Option<u64> {
    round_for(rt, rt.executor.get(&ticket)?.debug.session()?, ticket)
}

/// The sessions that have a stop which it is like, and that have not marked it. Nothing tells it from a copy.
pub(super) fn others_holding(rt: &Runtime<impl Host>, ticket: Ticket) -> Vec<PeerId> {
    let (attempt, step) = (&rt.executor[&ticket], attempt_state(rt, ticket).and_then(|it| it.step));
    let holds = |session: &PeerId| {
        step.is_none()
            && Some(*session) != attempt.debug.session()
            && round_for(rt, *session, ticket).is_some()
            && listing::may_see(rt, *session, &attempt.spec)
    };
    rt.agent.naming_stops.iter().copied().filter(holds).collect()
}

/// Asks the session if that is due, and says whether the attempt waits for the answer. A step's target does not.
pub(super) fn awaits_word(rt: &mut Runtime<impl Host>, ticket: Ticket) -> bool {
    let Some(state) = attempt_state(rt, ticket) else { return false };
    let is_asking = state.step.is_none()
        && rt.executor.is_working(ticket)
        && round_of(rt, ticket) > Some(state.copy.cleared_round);
    if is_asking == state.copy.is_asking {
        return is_asking;
    }
    if let Some((marker, own)) = state.marker.as_ref().zip(marking::who(rt, ticket)).filter(|_| is_asking) {
        let chain = marker.lineage.iter().map(|hop| hop.who.clone()).chain([own]).collect();
        let (spec, submitters) = (&rt.executor[&ticket].spec, Arc::clone(&marker.submitters));
        let (launchers, origin) = (spec.lineage.clone(), spec.call.options.origin.clone());
        let descent = Descent { depth: spec.depth, launchers, origin };
        let question =
            LaunchNotice::MayBeCopy(ticket, Question { job: spec.job, chain, submitters }, descent);
        launches::tell_launch(rt, marker.route.session, question);
    }
    change_attempt(rt, ticket, |state| state.copy.is_asking = is_asking);
    is_asking
}

/// For an attempt that `twin_jobs::review_attempt` has just kept from starting, if it could.
pub(super) fn review_standstill(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let Some(attempt) = rt.executor.get(&ticket) else { return };
    let (state, pauses) = (attempt_state(rt, ticket), twin_jobs::pauses_repeated_by(rt, ticket));
    let repeats_pause =
        |at| state.is_none_or(|state| state.step.is_none() && !state.copy.cleared_pauses.contains(at));
    let is_asking = state.is_some_and(|state| state.copy.is_asking);
    let others = others_holding(rt, ticket);
    let is_due =
        attempt.worker().is_some() && (is_asking || !others.is_empty() || pauses.iter().any(repeats_pause));
    let has_stale = state.is_some_and(|state| !state.copy.cleared_pauses.is_subset(&pauses));
    let is_news = is_due != state.is_some_and(|state| state.copy.is_ordered);
    let (worker, asked) = (attempt.worker(), attempt.debug.session().filter(|_| is_asking));
    if is_news || has_stale {
        change_attempt(rt, ticket, |state| {
            state.copy.is_ordered = is_due;
            state.copy.is_restless &= is_due;
            state.copy.cleared_pauses.retain(|at| pauses.contains(at));
        });
    }
    if let Some(worker) = worker.filter(|_| is_news) {
        tell_tracer(rt, worker, ToTracer::Still { ticket, is_still: is_due });
    }
    if !is_due {
        return tell_restless(rt, ticket, None);
    }
    let guarding = rt.agent.guards.by_session().into_keys().filter(|_| !pauses.is_empty());
    let sessions: BTreeSet<_> = asked.into_iter().chain(guarding).chain(others).collect();
    if let Some(worker) = worker.filter(|_| is_news) {
        // The stop is shown once the session's tracers have its config, so this one is to be among them.
        sessions.iter().for_each(|session| subscriptions::introduce(rt, *session, worker));
    }
    let spec = &rt.executor[&ticket].spec;
    let restless = attempt_state(rt, ticket).is_some_and(|state| state.copy.is_restless).then(|| {
        let function = rt.blobs.function_name(&spec.call).to_string();
        (Restless { task: spec.call.task, job: spec.job, depth: spec.depth, function, pauses }, sessions)
    });
    tell_restless(rt, ticket, restless);
}

pub(crate) fn note_restless(rt: &mut Runtime<impl Host>, ticket: Ticket, is_restless: bool) {
    let is_news = |copy: &Copy| copy.is_ordered && copy.is_restless != is_restless;
    if rt.executor.is_working(ticket) && attempt_state(rt, ticket).is_some_and(|state| is_news(&state.copy)) {
        change_attempt(rt, ticket, |state| state.copy.is_restless = is_restless);
        review_standstill(rt, ticket);
    }
}

pub(crate) fn on_concluding(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    if attempt_state(rt, ticket).is_some_and(|state| state.copy.is_restless) {
        change_attempt(rt, ticket, |state| state.copy.is_restless = false);
        tell_restless(rt, ticket, None);
    }
}

fn tell_restless(rt: &mut Runtime<impl Host>, ticket: Ticket, news: Option<(Restless, BTreeSet<PeerId>)>) {
    let Some(old) =
        attempt_state(rt, ticket).map(|state| &state.copy.told).filter(|old| **old != news).cloned()
    else {
        return;
    };
    let sessions: BTreeSet<_> = old.iter().chain(&news).flat_map(|(_, sessions)| sessions).copied().collect();
    for session in sessions {
        let restless = news.as_ref().filter(|(_, to)| to.contains(&session)).map(|(it, _)| it.clone());
        launches::tell_launch(rt, session, LaunchNotice::Restless(ticket, restless));
    }
    change_attempt(rt, ticket, |state| state.copy.told = news);
}

pub(crate) fn note_still(rt: &mut Runtime<impl Host>, ticket: Ticket, is_still: bool) {
    if attempt_state(rt, ticket).is_some_and(|state| state.copy.is_still != is_still) {
        change_attempt(rt, ticket, |state| state.copy.is_still = is_still);
        if is_still {
            crate::race::begin_keeping_order(rt, ticket);
            executor::begin_wait(rt, ticket);
        } else {
            executor::end_wait(rt, ticket);
        }
    }
}

pub(crate) fn let_run_on(rt: &mut Runtime<impl Host>, session: PeerId, ticket: Ticket) {
    if attempt_state(rt, ticket).is_some_and(|state| state.is_marked_by(session)) {
        let round = round_of(rt, ticket).unwrap_or(0);
        change_attempt(rt, ticket, |state| state.copy.cleared_round = round);
        twin_jobs::review_attempt(rt, ticket);
    }
}

pub(crate) fn note_unshown(
    rt: &mut Runtime<impl Host>,
    session: PeerId,
    ticket: Ticket,
    pauses: Vec<AttemptAt>,
) {
    if attempt_state(rt, ticket).is_some_and(|state| state.is_marked_by(session) && state.copy.is_ordered) {
        change_attempt(rt, ticket, |state| state.copy.unshown = pauses);
    }
}

/// Two jobs that repeat each other can both have stops, and the engineer who has seen both may move either.
pub(crate) fn note_moved_by_engineer(rt: &mut Runtime<impl Host>, session: PeerId, ticket: Ticket) {
    if attempt_state(rt, ticket).is_some_and(|state| state.is_marked_by(session) && state.copy.is_ordered) {
        let mut pauses = twin_jobs::pauses_repeated_by(rt, ticket);
        change_attempt(rt, ticket, |state| {
            state.copy.unshown.drain(..).for_each(|at| _ = pauses.remove(&at));
            state.copy.cleared_pauses = pauses;
        });
        let_run_on(rt, session, ticket);
    }
}

/// For a session whose `Config::sole` has changed, or that has ended.
pub(crate) fn review_attempts_of(rt: &mut Runtime<impl Host>, session: PeerId) {
    let config = rt.agent.sessions.get(&session).and_then(|it| it.config.as_ref());
    let jobs: BTreeSet<_> = config.iter().flat_map(|it| it.sole.keys()).map(|it| it.job).collect();
    rt.agent.naming_stops.retain(|it| *it != session);
    rt.agent.naming_stops.extend((!jobs.is_empty()).then_some(session));
    let held =
        attempts_where(rt, |state| state.is_marked_by(session) || state.copy.is_ordered || state.is_twin);
    let alike =
        rt.executor.iter().filter(|(ticket, it)| **ticket != Ticket::CLIENT && jobs.contains(&it.spec.job));
    for ticket in alike.map(|(ticket, _)| *ticket).chain(held).collect::<BTreeSet<_>>() {
        twin_jobs::review_attempt(rt, ticket);
    }
}

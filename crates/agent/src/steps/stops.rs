//! Paused threads: counting them, moving them, asking about them, and what becomes of a step when its task ends.

use hopstep_protocol::debug::{
    Answer, Motion, Notice, Pace, Paused, Progress, Query, Reason, StepError, StepId, StopId, ToTracer, Token,
};
use hopstep_protocol::peer::Verdict;
use hopstep_protocol::{Failure, PeerId, Ticket, WorkerId};
use hopstep_runtime::view::{executor, workers};
use hopstep_runtime::{DebugAttempt, Runtime};

use crate::adoption::{launches, orphans, renaming, twin_jobs};
use crate::attach::{catch, limits};
use crate::holds::{parentless, reports, showing};
use crate::marking::{libraries, warm_nodes};
use crate::race::Reading;
use crate::runtime::Host;
use crate::send::{fail_step, notify, relay, tell_tracer};
use crate::state::{AttemptRecord, attempt_state, change_attempt, change_task, route_of};
use crate::steps::{follow, halt, permits, stepping};
use crate::{adoption, holds};

/// The worker of an attempt that this session has marked.
pub(crate) fn traced_worker(rt: &Runtime<impl Host>, session: PeerId, ticket: Ticket) -> Option<WorkerId> {
    let attempt = rt.executor.get(&ticket)?;
    attempt.worker().filter(|_| attempt.debug.lane() == Some(session) && !attempt.given_up)
}

pub(crate) fn note_paused(rt: &mut Runtime<impl Host>, worker: WorkerId, paused: Paused) {
    let (stop, ticket) = (paused.stop, paused.stop.ticket);
    if attempt_state(rt, ticket).is_none_or(|state| !state.pauses.contains(&stop)) {
        executor::begin_wait(rt, ticket);
        let is_over_budget = is_new_paused_work(rt, &paused) && executor::is_over_pause_budget(rt, ticket);
        let now = rt.now;
        change_attempt(rt, ticket, |state| {
            if state.pauses.is_empty() {
                state.paused_since = now;
            }
            state.pauses.push(stop);
            state.is_over_budget = is_over_budget;
        });
    }
    limits::begin_pause(rt, ticket);
    let mut others = Vec::new();
    for landed in [ticket].into_iter().chain(paused.call) {
        change_attempt(rt, landed, |state| {
            state.step.take_if(|step| Some(*step) == paused.step);
            state.landings.retain(|step| Some(*step) != paused.step);
            others.append(&mut state.also_at_entry);
            state.landings.retain(|step| others.iter().all(|it| it.0 != *step));
            (state.entry, state.setting_up) = (None, false);
            state.awaits_landing &= landed == ticket;
        });
    }
    reports::end_lingering(rt, ticket);
    twin_jobs::review_attempt(rt, ticket);
    // No other task starts beside a paused one in a shared worker, as it could keep Python's lock for ever.
    if rt.workers.get(&worker).is_some_and(|it| it.profile.is_shared) {
        workers::set_aside(rt, worker);
    }
    // Its session may have ended since, and another may have marked it as passive.
    if rt.executor.is_working(ticket) && rt.executor[&ticket].debug.lane().is_some() {
        // Together, or the engineer could move the thread on before the second step has landed.
        let others =
            others.into_iter().map(|(step, reason)| Paused { step: Some(step), reason, ..paused.clone() });
        [paused.clone()].into_iter().chain(others).for_each(|paused| showing::show_when_held(rt, paused));
        adoption::keep_values_of(rt, ticket);
        warm_nodes::prepare_after_stop(rt, ticket);
        libraries::teach_targets(rt, worker);
    } else {
        tell_tracer(rt, worker, ToTracer::Move { stop, motion: Motion::Continue, step: StepId(0) });
    }
}

/// A step within a task keeps the place that its stop had, and the caller of a paused task is counted already.
fn is_new_paused_work(rt: &Runtime<impl Host>, paused: &Paused) -> bool {
    let is_arrival = matches!(paused.reason, Reason::Into | Reason::Follow | Reason::Pause);
    attempt_state(rt, paused.stop.ticket).is_some_and(|state| {
        (paused.step.is_none() || is_arrival) && state.children.slowest().pace != Pace::Paused
    })
}

pub(crate) fn note_resumed(rt: &mut Runtime<impl Host>, stop: StopId) {
    if let Some(permits) = route_of(rt, stop.ticket).and_then(|route| permits::permits(rt, route.session)) {
        permits.end_those(|from| from == stop);
    }
    showing::show_stops_of(rt, stop.ticket);
    if attempt_state(rt, stop.ticket).is_some_and(|state| state.pauses.contains(&stop)) {
        change_attempt(rt, stop.ticket, |state| state.pauses.retain(|other| *other != stop));
        executor::end_wait(rt, stop.ticket);
        if !rt.executor[&stop.ticket].debug.is_paused() {
            limits::end_pause(rt, stop.ticket);
        }
        relay(rt, stop.ticket, Notice::Resumed(stop));
        orphans::cancel_if_free(rt, stop.ticket);
        renaming::resume_lost_reads(rt, stop.ticket);
    }
}

/// The attempt may have ended, and its marker with it. A session ignores a step that is not its own.
pub(crate) fn relay_progress(
    rt: &mut Runtime<impl Host>,
    worker: WorkerId,
    ticket: Ticket,
    step: StepId,
    progress: Progress,
) {
    if let Progress::Recorded(_) = progress {
        forget_landing(rt, ticket, step);
    }
    let own = route_of(rt, ticket).map(|route| route.session);
    let served = rt.agent.sessions.iter().filter(|(_, it)| it.tracers.contains_key(&worker));
    let sessions =
        served.map(|(session, _)| *session).filter(|session| own.is_none_or(|own| own == *session));
    for session in sessions.collect::<Vec<_>>() {
        notify(rt, session, Notice::Progress(step, progress.clone()));
    }
}

pub(crate) fn move_thread(
    rt: &mut Runtime<impl Host>,
    session: PeerId,
    stop: StopId,
    motion: Motion,
    step: StepId,
) {
    let Some(worker) = traced_worker(rt, session, stop.ticket) else {
        let progress = Progress::Failed(StepError::TaskFinished, "the task is no longer paused".into());
        return notify(rt, session, Notice::Progress(step, progress));
    };
    // It would carry the order out when it thaws, long after the step has failed.
    if motion != Motion::Continue && fails_if_frozen(rt, session, worker, step) {
        return;
    }
    let last_pause = |state: &AttemptRecord| state.cancelled && state.pauses == [stop];
    if motion == Motion::Continue && attempt_state(rt, stop.ticket).is_some_and(last_pause) {
        showing::show_stops_of(rt, stop.ticket);
        change_attempt(rt, stop.ticket, |state| state.pauses.clear());
        executor::end_wait(rt, stop.ticket);
        notify(rt, session, Notice::Resumed(stop));
        return orphans::carry_out_abort(rt, stop.ticket);
    }
    if motion != Motion::Continue {
        reports::linger(rt, stop.ticket);
        change_attempt(rt, stop.ticket, |state| {
            (state.step, state.awaits_landing) = (Some(step), false);
            state.landings.push(step);
        });
    }
    tell_tracer(rt, worker, ToTracer::Move { stop, motion, step });
}

fn fails_if_frozen(rt: &mut Runtime<impl Host>, session: PeerId, worker: WorkerId, step: StepId) -> bool {
    let is_frozen = rt.host.is_frozen(worker);
    if is_frozen {
        let why = format!("a signal has stopped the task's worker on {}", rt.name);
        notify(rt, session, Notice::Progress(step, Progress::Failed(StepError::MachineLost, why)));
    }
    is_frozen
}

pub(crate) fn report_frozen_workers(rt: &mut Runtime<impl Host>, session: PeerId, step: StepId) {
    for ticket in stepping::attempts_where(rt, |state| state.step == Some(step)) {
        if let Some(worker) = traced_worker(rt, session, ticket) {
            fails_if_frozen(rt, session, worker, step);
        }
    }
}

/// The step is over, or has gone on to a child or a result, so this attempt's end does not fail it.
pub(crate) fn forget_landing(rt: &mut Runtime<impl Host>, ticket: Ticket, step: StepId) {
    change_attempt(rt, ticket, |state| state.landings.retain(|other| *other != step));
}

pub(crate) fn disarm(rt: &mut Runtime<impl Host>, session: PeerId, step: StepId) {
    rt.agent.sessions.entry(session).and_modify(|subscription| subscription.fence.call_off(step));
    super::fence::retry_pauses(rt, session);
    follow::unfollow(rt, session, step);
    rt.agent.arming.remove(&(session, step));
    for task in stepping::tasks(rt) {
        if rt.owner[&task].debug.token().is_some_and(|it| (it.route.session, it.step) == (session, step)) {
            change_task(rt, task, |state| state.marker.iter_mut().for_each(|marker| marker.step = None));
        }
    }
    let mut others = Vec::new();
    let has_it =
        |state: &AttemptRecord| state.step == Some(step) || state.also_at_entry.iter().any(|it| it.0 == step);
    for ticket in stepping::attempts_where(rt, |state| state.is_marked_by(session) && has_it(state)) {
        forget_landing(rt, ticket, step);
        change_attempt(rt, ticket, |state| {
            state.also_at_entry.retain(|other| other.0 != step);
            if state.step == Some(step) {
                let other = state.also_at_entry.pop();
                (state.step, state.entry) = (other.as_ref().map(|it| it.0), None);
                others.extend(other.map(|it| (ticket, it)));
            }
        });
        orphans::cancel_if_free(rt, ticket);
        twin_jobs::review_attempt(rt, ticket);
    }
    let tracers = rt.agent.sessions.get(&session).map(|it| it.tracers.keys().copied().collect::<Vec<_>>());
    for worker in tracers.into_iter().flatten() {
        if rt.workers.get(&worker).is_some_and(|it| it.alive > 0) {
            tell_tracer(rt, worker, ToTracer::Disarm(step));
        }
    }
    for (ticket, (other, reason)) in others {
        if rt.executor.is_working(ticket) {
            halt::stop_soonest(rt, ticket, other, reason);
        }
    }
}

pub(crate) fn ask(rt: &mut Runtime<impl Host>, session: PeerId, id: u64, ticket: Ticket, query: Query) {
    // One worker can serve two sessions, whose ids may be equal.
    let ours = rt.next_serial();
    // A caught task's ancestors are not traced, but can be looked at.
    let attempt = rt.executor.get(&ticket).filter(|it| it.debug.session() == Some(session) && !it.given_up);
    let (Some(worker), Some(subscription)) =
        (attempt.and_then(|attempt| attempt.worker()), rt.agent.sessions.get_mut(&session))
    else {
        return notify(rt, session, Notice::Answer(id, Answer::Gone));
    };
    subscription.queries.insert(ours, (id, worker));
    tell_tracer(rt, worker, ToTracer::Ask { id: ours, ticket, query });
}

pub(crate) fn take_answer(rt: &mut Runtime<impl Host>, ours: u64, answer: Answer) {
    let mut sessions = rt.agent.sessions.iter_mut();
    if let Some((session, (id, _))) =
        sessions.find_map(|(session, it)| Some((*session, it.queries.remove(&ours)?)))
    {
        notify(rt, session, Notice::Answer(id, answer));
    }
}

/// The verdict that the owner is to get.
#[cold]
pub(crate) fn on_concluding(
    rt: &mut Runtime<impl Host>,
    ticket: Ticket,
    verdict: Option<Verdict>,
) -> Option<Verdict> {
    let is_touched = attempt_state(rt, ticket).is_some();
    if is_touched || !rt.agent.sweeps.is_empty() {
        parentless::leave_children(rt, ticket);
    }
    if !is_touched {
        return verdict;
    }
    crate::attach::copying::tell_of_end(rt, ticket, verdict.as_ref());
    showing::show_stops_of(rt, ticket);
    limits::end_pause(rt, ticket);
    reports::end_floors(rt, ticket);
    holds::deadlines::stop_watching(rt, ticket);
    if matches!(verdict, Some(Verdict::Failed(hopstep_protocol::Failure::TimedOut, _))) {
        crate::holds::deadlines::date_timeout(rt, ticket);
    }
    // A call that goes back to its caller is no longer behind this instance.
    if rt.executor[&ticket].spec.call.options.callee().is_some() {
        change_attempt(rt, ticket, |state| (state.instance, state.hold) = Default::default());
    }
    // The last word on its lag goes with the verdict, so that the owner can tell how long that took to come.
    reports::report_hold(rt, ticket, Reading::Last);
    let why = match verdict {
        Some(Verdict::Returned(_) | Verdict::Raised { .. }) => "it ended first",
        _ => "it was cancelled, or lost its worker or its parent",
    };
    catch::report_untaken(rt, ticket, why);
    halt::free_launches(rt, ticket, None);
    end_step_of(rt, ticket, verdict.as_ref());
    adoption::copies::on_concluding(rt, ticket);
    adoption::tell_ended(rt, ticket);
    adoption::keep_for_adoption(rt, ticket, verdict)
}

fn end_step_of(rt: &mut Runtime<impl Host>, ticket: Ticket, verdict: Option<&Verdict>) {
    let (Some(route), Some(state)) = (route_of(rt, ticket), attempt_state(rt, ticket)) else { return };
    let (step, paused) = (state.step, !state.pauses.is_empty());
    if matches!(verdict, Some(Verdict::Bounced(_) | Verdict::Declined(_))) {
        return state.landings.clone().into_iter().for_each(|step| halt::hand_back(rt, ticket, route, step));
    }
    let overtaken: Vec<_> = state.landings.iter().copied().filter(|it| Some(*it) != step).collect();
    // Its tracer has said nothing of the step, and its worker may exit before it does.
    let is_stranded = state.awaits_landing || step.is_some_and(|step| state.landings.contains(&step));
    let failure = match verdict {
        Some(Verdict::Returned(_) | Verdict::Raised { .. }) if is_stranded => {
            Some((StepError::TaskFinished, "the task ended before it came to another line".into()))
        }
        Some(Verdict::Returned(_) | Verdict::Raised { .. } | Verdict::Bounced(_) | Verdict::Declined(_)) => {
            None
        }
        Some(Verdict::Failed(Failure::Crashed | Failure::OutOfMemory | Failure::ActorUnavailable, why)) => {
            Some((StepError::MachineLost, why.clone()))
        }
        Some(Verdict::Failed(Failure::ActorDied, why))
            if rt.executor[&ticket].spec.call.options.callee().is_some() =>
        {
            Some((StepError::MachineLost, why.clone()))
        }
        Some(Verdict::Failed(_, why)) => Some((StepError::TaskFinished, why.clone())),
        Some(Verdict::LostRef) => {
            Some((StepError::MachineLost, "the machine that owned one of the task's refs was lost".into()))
        }
        Some(Verdict::Bystander | Verdict::Suspect) => {
            Some((StepError::MachineLost, format!("the task's worker on {} was lost", rt.name)))
        }
        None => Some((StepError::MachineLost, "the task's parent was lost".into())),
    };
    let is_confined = rt.executor[&ticket].spec.call.options.confined_run().is_some();
    if is_confined && matches!(verdict, Some(Verdict::Failed(Failure::Cancelled | Failure::ActorDied, _))) {
        // Its run has been ended, and no machine is lost.
        state.pauses.clone().into_iter().for_each(|stop| notify(rt, route.session, Notice::Resumed(stop)));
    } else if paused && !matches!(verdict, Some(Verdict::Returned(_) | Verdict::Raised { .. })) {
        notify(rt, route.session, Notice::WorkerLost(ticket));
    }
    for step in overtaken {
        fail_step(
            rt,
            Token::new(route, step),
            StepError::TaskFinished,
            "the task ended before it could stop",
        );
    }
    if let Some((step, (error, why))) = step.zip(failure) {
        fail_step(rt, Token::new(route, step), error, why);
    }
}

#[cold]
pub(crate) fn on_disowned(rt: &mut Runtime<impl Host>, owned: &crate::runtime::Owned) {
    let Some(state) = &owned.debug.record else { return };
    launches::withdraw_question(rt, owned);
    holds::shift_child(rt, owned.launcher, state.hold.below, Pace::Normal);
    parentless::release_ancestors(rt, owned.spec.call.task, &state.told);
    if let Some(token) = owned.debug.token() {
        let why = format!(
            "{} ended before it could stop: it was cancelled, one of its arguments failed, or it could not be loaded",
            rt.blobs.function_name(&owned.spec.call)
        );
        fail_step(rt, token, StepError::TaskFinished, why);
    }
}

//! An attempt on its worker: it starts, blocks, resumes and ends, or is interrupted, or its worker dies.

use hopstep_protocol::limits::MAX_OFFERS;
use hopstep_protocol::peer::{Company, Verdict};
use hopstep_protocol::stacks::with_stack;
use hopstep_protocol::worker::{CLEAN_UP_TIME, Profile, Readiness, ToWorker};
use hopstep_protocol::{Failure, Ticket, WorkerId};

use super::{Attempt, AttemptState, admission, attempts, rushes, slots};
use crate::agent::DebugAttempt;
use crate::lanes::LaneId;
use crate::saved::Submits;
use crate::timers::Alarm;
use crate::workers::{Leaving, Life, Waking, Worker};
use crate::{Host, Runtime, agent, requests, saved, workers};

/// As long as any other process has for its exit handlers.
const ACTORS_EXIT_TIME: std::time::Duration = std::time::Duration::from_secs(60);

/// A task that a neighbour may have crashed shares only if memory is short, or its own job helps to make processes
/// scarce. One that may run only once would fail with a neighbour, so its job must have a large part in that.
pub(super) fn is_shared<H: Host>(rt: &Runtime<H>, attempt: &Attempt<H::Agent>) -> bool {
    let (options, job) = (&attempt.spec.call.options, attempt.spec.job);
    let least = if options.max_retries > 0 { 0 } else { rt.workers.len() / 8 };
    options.process().shared
        && match attempt.sharing.process {
            Company::Any => true,
            Company::OwnJob if options.max_retries > 0 && rt.executor.admission.is_short_of_memory() => true,
            Company::OwnJob => rt.executor.admission.is_crowded_by(job, least),
            Company::Nobody => false,
        }
}

/// One more worker in this lane, for this attempt.
pub(super) fn start_worker(rt: &mut Runtime<impl Host>, lane: LaneId, ticket: Ticket) -> WorkerId {
    admission::note_fork(rt, ticket);
    let attempt = &rt.executor.attempts[&ticket];
    workers::fork_worker(rt, lane, Profile::of(&attempt.spec.call, is_shared(rt, attempt)))
}

/// Any word from an attempt shows that it has won its offer cell.
pub fn note_started(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let Some(attempt) = rt.executor.attempts.get_mut(&ticket) else { return };
    if let AttemptState::Offered { worker, cell } = attempt.state {
        attempt.state = AttemptState::Running(worker);
        rt.workers.note_started(worker, ticket, cell, &mut rt.lanes);
    }
}

/// One of the attempt's threads blocks or pauses, which frees its slot.
pub fn begin_wait(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    note_started(rt, ticket);
    let Some(attempt) = rt.executor.attempts.get_mut(&ticket) else { return };
    let Some(id) = attempt.worker() else { return };
    let worker = rt.workers.note_blocked(id, attempt.is_runnable(), rt.now, &mut rt.lanes);
    attempt.waits += 1;
    if ticket != Ticket::CLIENT && attempt.footprint.is_none() {
        rt.executor.blocking_history.note_blocked(attempt.spec.call.function);
        attempt.footprint = Some(rt.executor.admission.note_blocked(&attempt.spec, worker.profile.is_shared));
        let options = &attempt.spec.call.options;
        if !worker.profile.is_shared && options.actor().is_none() {
            rt.executor.intake.note_blocked(ticket, options.tenant.client, rt.now);
        }
    }
    let strands_offers = worker.may_block && !worker.offers.is_empty();
    if strands_offers && slots::take_offers_back(rt, id, MAX_OFFERS) {
        rt.host.tell(id, ToWorker::Nudge);
    }
}

pub fn end_wait(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let Some(attempt) = rt.executor.attempts.get_mut(&ticket) else { return };
    let Some(id) = attempt.worker() else { return };
    let (call, was_runnable) = (&attempt.spec.call, attempt.is_runnable());
    attempt.waits = attempt.waits.saturating_sub(1);
    let waking = Waking {
        was_runnable,
        is_runnable: attempt.is_runnable(),
        milli_cpus: call.options.milli_cpus,
        is_brief: rt.executor.blocking_history.of(call.function).is_brief(),
    };
    if waking.is_brief
        && rt.arrival_rate.is_at_longest_run()
        && !attempt.debug.is_touched()
        && !attempt.has_children_left(&rt.owner)
    {
        rt.workers.note_ending(id);
    }
    let worker = rt.workers.note_woken(id, waking, rt.now, &mut rt.lanes);
    if worker.interrupted > 0 {
        rt.host.tell(id, ToWorker::Nudge);
    } else if worker.runnable > u32::from(waking.is_runnable)
        || worker.is_aside && rt.arrival_rate.is_at_longest_run()
    {
        slots::keep_ticking(rt);
    }
}

/// Gives the worker, if it had one.
pub fn leave_worker(rt: &mut Runtime<impl Host>, ticket: Ticket) -> Option<WorkerId> {
    let attempt = rt.executor.attempts.get_mut(&ticket)?;
    let id = attempt.worker()?;
    let leaving = Leaving {
        offer: if let AttemptState::Offered { cell, .. } = attempt.state {
            Some((ticket, cell))
        } else {
            None
        },
        was_runnable: attempt.is_runnable(),
        was_interrupted: attempt.given_up,
    };
    attempt.state = AttemptState::Preparing(0);
    let (has_blocked, is_rushed) = (attempt.footprint.is_some(), attempt.is_rushed);
    if has_blocked {
        rt.executor.intake.note_left(ticket);
    }
    rt.executor.admission.release(ticket, &attempt.spec, attempt.footprint.take(), rt.now);
    if is_rushed {
        rushes::note_left(rt, ticket, has_blocked);
    }
    if rt.workers.note_left(id, leaving, &mut rt.lanes).alive == 0 {
        workers::note_empty(rt, id);
    }
    Some(id)
}

pub(super) fn note_finished(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let Some(attempt) = rt.executor.attempts.get(&ticket) else { return };
    let Some(id) = attempt.worker() else { return };
    rt.workers.end_turn(id, rt.now);
    if attempt.footprint.is_none() {
        rt.executor.blocking_history.note_never_blocked(attempt.spec.call.function);
    }
    if !attempt.given_up {
        crate::actors::note_caller_finished(rt, ticket);
    }
}

/// Asks a running attempt to end. Its slot goes to another process, and its own is never used again: even in a wait,
/// an interrupt can leave a lock held or a transaction open. See journal/1091-state-checked-a-third-time.md.
pub(super) fn interrupt(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let Some(attempt) = rt.executor.attempts.get_mut(&ticket) else { return };
    let Some(id) = attempt.worker() else { return };
    let worker = rt.workers.note_interrupted(id, attempt.is_runnable(), &mut rt.lanes);
    attempt.given_up = true;
    if worker.life == Life::Exited {
        return;
    }
    requests::drop_requests(rt, |request| request.by == ticket);
    if rt.executor.attempts[&ticket].cancel_mode.is_forced && rt.workers[&id].alive == 1 {
        saved::withdraw_submits(rt, Submits::In(id));
        return workers::kill(rt, id);
    }
    rt.host.tell(id, ToWorker::Interrupt(ticket));
    saved::withdraw_submits(rt, Submits::By(ticket));
    rt.host.tell(id, ToWorker::Nudge);
    slots::take_offers_back(rt, id, MAX_OFFERS);
    rt.timers.cancel(Alarm::Stuck(id));
    // An interrupt is how every actor ends.
    let time = if rt.workers[&id].profile.is_for_actor { ACTORS_EXIT_TIME } else { CLEAN_UP_TIME };
    rt.timers.set(Alarm::Stuck(id), rt.now + time);
}

pub fn attempts_on(rt: &Runtime<impl Host>, id: WorkerId) -> Vec<Ticket> {
    if rt.workers.get(&id).is_some_and(|worker| worker.alive == 0) {
        return Vec::new();
    }
    let on_it = rt.executor.attempts.iter().filter(|(_, attempt)| attempt.worker() == Some(id));
    let mut tickets: Vec<_> = on_it.map(|(ticket, _)| *ticket).collect();
    tickets.sort_unstable();
    tickets
}

pub fn on_worker_exit(rt: &mut Runtime<impl Host>, id: WorkerId, how: &str) {
    let Some(&Worker { life, readiness, was_preforked, .. }) = rt.workers.get(&id) else { return };
    workers::note_exit(rt, id);
    rt.balance.note_input();
    agent::worker_lost(rt, id);
    let tickets = attempts_on(rt, id);
    requests::drop_requests(rt, |request| request.worker == id);
    saved::withdraw_submits(rt, Submits::In(id));
    // With no task to blame, the first offer takes it: a worker that cannot start must not loop for ever.
    let first_offer = tickets
        .iter()
        .all(|ticket| matches!(rt.executor.attempts[ticket].state, AttemptState::Offered { .. }));
    let culprit = rt.host.running(id).filter(|running| tickets.contains(running));
    let culprit = culprit
        .or(tickets
            .first()
            .copied()
            .filter(|_| if first_offer { !was_preforked } else { tickets.len() == 1 }))
        .filter(|_| life != Life::Killed);
    // In a shared worker, any task that had begun may be the cause: one that waits can have threads.
    let is_running = |it: &Attempt<_>| matches!(it.state, AttemptState::Running(_)) && it.is_runnable();
    let has_rival =
        |culprit| tickets.iter().any(|it| *it != culprit && is_running(&rt.executor.attempts[it]));
    let (suspect, culprit) = (culprit, culprit.filter(|culprit| !has_rival(*culprit)));
    for ticket in tickets {
        if culprit == Some(ticket) {
            let call = &rt.executor.attempts[&ticket].spec.call;
            let (function, task, node) = (rt.blobs.function_name(call), call.task, &rt.name);
            let why = format!("the worker that ran {function} (task {task}) on {node} died: {how}");
            let why = with_stack(why, &rt.host.stack_at_crash(id, how).unwrap_or_default());
            if readiness == Readiness::Starting && slots::unschedule(rt, ticket) {
                attempts::decline(rt, ticket, Failure::Crashed, why);
            } else {
                attempts::give_up(rt, ticket, Some(Verdict::Failed(Failure::Crashed, why)));
            }
        } else if slots::unschedule(rt, ticket) {
            slots::enqueue(rt, ticket, true);
            continue;
        } else {
            let verdict = if suspect == Some(ticket) { Verdict::Suspect } else { Verdict::Bystander };
            attempts::give_up(rt, ticket, Some(verdict));
        }
        attempts::remove_attempt(rt, ticket);
    }
    workers::remove_worker(rt, id);
    super::lingering::note_exited(rt, id);
    crate::actors::note_exited(rt, id);
}

//! The memory that paused work keeps: that of paused tasks, and of the tasks that wait for them.
//!
//! It is never lent, as a resume can come at any time. A pause may also last for hours, so production that needs
//! the memory goes to another node, and paused work has a budget.

use std::time::Duration;

use hopstep_protocol::peer::{Leeway, Verdict};
use hopstep_protocol::{Failure, Ticket};
use rustc_hash::FxHashMap;

use super::admission::{FORK_GAP, is_behind_pause};
use super::{AttemptState, attempts};
use crate::agent::DebugAttempt;
use crate::timers::Alarm;
use crate::{Host, Runtime, agent};

/// A task that has left a pause waits this long on another node, and as long back beside the pause, before the next.
const DETOUR_PATIENCE: Duration = Duration::from_secs(2);

/// Whether, with this attempt paused, paused work keeps over three quarters of the memory for tasks.
///
/// No worker counts as over half, or a large task could be neither stopped nor stepped out of.
pub fn is_over_pause_budget(rt: &Runtime<impl Host>, ticket: Ticket) -> bool {
    let (admission, attempts) = (&rt.executor.admission, &rt.executor.attempts);
    let Some(memory) = &rt.tally.memory else { return false };
    let budget = u128::from(memory.total) / 4 * 3;
    if u128::from(memory.used) + admission.reservations.total() <= budget {
        return false;
    }
    let mut reserved = FxHashMap::default();
    for (_, attempt) in attempts.iter().filter(|(other, it)| **other == ticket || it.debug.has_pause()) {
        if let Some(worker) = attempt.worker() {
            *reserved.entry(worker).or_default() += u128::from(attempt.spec.call.options.process().memory);
        }
    }
    let kept = reserved.into_iter().map(|(worker, bytes)| u128::from(admission.size_of(worker)).max(bytes));
    kept.map(|bytes| bytes.min(u128::from(memory.total) / 2)).sum::<u128>() > budget
}

/// Whether `holder`'s reservation stays closed to the attempt until a resume.
///
/// A waiting parent's is open to its child in any run, so a pause below it does not hold up a step of either.
pub(super) fn keeps_out(rt: &Runtime<impl Host>, holder: Ticket, ticket: Ticket) -> bool {
    let (holder, attempt) = (&rt.executor.attempts[&holder], &rt.executor.attempts[&ticket]);
    let is_own = attempt.debug.lane().is_some() && attempt.spec.job == holder.spec.job;
    let is_step = holder.debug.is_stepping() || attempt.debug.is_awaited() && !holder.debug.has_own_pause();
    holder.debug.has_pause() && !(is_own && is_step)
}

fn awaits_resume(rt: &Runtime<impl Host>, ticket: Ticket) -> bool {
    let reservations = &rt.executor.admission.reservations;
    let kept = reservations.held_by(|holder| keeps_out(rt, holder, ticket));
    kept > 0 && !reservations.has_room_beside(&rt.executor.attempts[&ticket].spec, kept)
}

/// Gives an undebugged attempt back to its owner if it would wait for a resume here, and may go elsewhere.
#[cold]
pub(super) fn sends_away(rt: &mut Runtime<impl Host>, ticket: Ticket) -> bool {
    let attempt = &rt.executor.attempts[&ticket];
    let is_due = match attempt.leeway {
        Leeway::PassOn => true,
        // It has tried another node, and would go to and fro without a rest.
        Leeway::Decline => rt.now >= attempt.arrived + DETOUR_PATIENCE,
        _ => false,
    };
    let goes = is_due && attempt.debug.lane().is_none() && awaits_resume(rt, ticket);
    if goes {
        attempts::give_up(rt, ticket, Some(Verdict::Declined(Failure::OutOfMemory)));
    }
    goes
}

/// Of the deferred attempts that need paused work's memory, production tries another node and marked work is held.
#[cold]
pub(super) fn get_round_pauses(rt: &mut Runtime<impl Host>) {
    let (admission, attempts) = (&mut rt.executor.admission, &rt.executor.attempts);
    let paused = admission.reservations.held_by(|ticket| attempts[&ticket].debug.has_pause());
    admission.reservations.paused = paused;
    for ticket in admission.deferred().collect::<Vec<_>>() {
        let Some(attempt) = rt.executor.attempts.get(&ticket) else { continue };
        if is_behind_pause(rt, ticket) {
            agent::awaits_resume(rt, ticket, true);
        } else if rt.executor.admission.reservations.has_room_beside(&attempt.spec, paused) {
            agent::awaits_resume(rt, ticket, false);
        } else if !sends_away(rt, ticket) {
            let does = awaits_resume(rt, ticket);
            agent::awaits_resume(rt, ticket, does);
        }
    }
}

pub(super) fn note_detour(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    rt.executor.admission.detours.push(ticket);
    rt.timers.set(Alarm::Admission, rt.now + FORK_GAP);
}

/// What keeps them waiting here may outlast the pause.
pub(super) fn end_detours(rt: &mut Runtime<impl Host>) {
    for ticket in std::mem::take(&mut rt.executor.admission.detours) {
        let Some(attempt) = rt.executor.attempts.get(&ticket) else { continue };
        match attempt.state {
            AttemptState::Running(_) => {}
            AttemptState::Queued { .. } | AttemptState::Deferred
                if rt.now >= attempt.arrived + DETOUR_PATIENCE && !attempt.debug.is_awaited() =>
            {
                attempts::give_up(rt, ticket, Some(Verdict::Declined(Failure::OutOfMemory)))
            }
            _ => note_detour(rt, ticket),
        }
    }
}

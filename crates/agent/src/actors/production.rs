//! Production outranks a pause in an engineer's own job, if that keeps the resources or the memory which it needs.
//!
//! A task that waits tries other nodes, so its wait is counted by its id, across its visits here.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hopstep_protocol::debug::Pace;
use hopstep_protocol::{TaskId, Ticket};
use hopstep_runtime::view::resources::{awaited_by, holders};
use hopstep_runtime::{DebugAttempt, Runtime};

use super::makers::pace_of_holder;
use super::{REPEAT_EVERY, release};
use crate::Alarm;
use crate::runtime::Host;
use crate::send::set_alarm;

/// By then a task has started on any node that had room, and no pause need end for it.
const PATIENCE: Duration = Duration::from_secs(2);
/// A task that has stayed away for this long has found a place.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(10);
/// One task that has waited is enough for a release.
const MAX_TASKS: usize = 1024;

#[derive(Default)]
pub(super) struct Production {
    /// When each task was first and last seen behind a pause.
    seen: BTreeMap<TaskId, (Duration, Duration)>,
    /// The unmarked attempts that are behind a paused holder of resources.
    waiters: BTreeSet<Ticket>,
    released_at: Duration,
}

pub(super) fn note_resources(rt: &mut Runtime<impl Host>, waiter: Ticket, is_behind: bool) {
    if is_behind && rt.executor[&waiter].debug.lane().is_none() {
        rt.agent.actors.production.waiters.insert(waiter);
        press_for_resources(rt, waiter);
    } else {
        rt.agent.actors.production.waiters.remove(&waiter);
    }
}

fn press_for_resources(rt: &mut Runtime<impl Host>, waiter: Ticket) {
    if !has_waited(rt, waiter) {
        return;
    }
    let wanted = awaited_by(rt, waiter);
    let rivals =
        holders(rt).filter(|(_, held)| wanted.is_some_and(|it| it.keys().any(|it| held.contains_key(it))));
    let own = rivals.filter(|(holder, _)| is_engineers(rt, *holder)).map(|(it, _)| pace_of_holder(rt, it));
    // One at a time, as that may be enough.
    if let Some(pace) = own.max().filter(|it| it.pace == Pace::Paused) {
        rt.agent.actors.production.released_at = rt.now;
        release::follow(rt, rt.executor[&waiter].spec.call.task, pace);
    }
}

/// For an unmarked attempt that would fit but for paused work's reservations. The runtime repeats this.
pub(crate) fn press_for_memory(rt: &mut Runtime<impl Host>, waiter: Ticket) {
    if !has_waited(rt, waiter) {
        return;
    }
    let own = rt.executor.iter().filter(|(ticket, it)| it.debug.has_pause() && is_engineers(rt, **ticket));
    let own = own.filter(|(_, it)| it.worker().is_some());
    let largest = own.map(|(ticket, it)| (it.spec.call.options.process().memory, *ticket)).max();
    if let Some((_, holder)) = largest.filter(|(bytes, _)| *bytes > 0) {
        rt.agent.actors.production.released_at = rt.now;
        release::release_attempt(rt, holder);
    }
}

fn is_engineers(rt: &Runtime<impl Host>, ticket: Ticket) -> bool {
    rt.executor.get(&ticket).and_then(|it| it.debug.marker()).is_some_and(|it| it.is_own)
}

/// Whether a release is due for it now.
fn has_waited(rt: &mut Runtime<impl Host>, waiter: Ticket) -> bool {
    let (Some(attempt), now) = (rt.executor.get(&waiter), rt.now) else { return false };
    let (task, production) = (attempt.spec.call.task, &mut rt.agent.actors.production);
    if production.seen.len() < MAX_TASKS {
        production.seen.entry(task).or_insert((now, now));
    }
    let Some((first, last)) = production.seen.get_mut(&task) else { return false };
    *last = now;
    let is_due = now >= *first + PATIENCE && now >= production.released_at + REPEAT_EVERY;
    set_alarm(rt, Alarm::Queues, REPEAT_EVERY);
    is_due
}

pub(super) fn look_again(rt: &mut Runtime<impl Host>) {
    let (production, now) = (&mut rt.agent.actors.production, rt.now);
    production.seen.retain(|_, (_, last)| now < *last + FORGOTTEN_AFTER);
    // The oldest, and the newest in case that one waits for another's pause.
    let ends = [production.waiters.first().copied(), production.waiters.last().copied()];
    if !production.seen.is_empty() || !production.waiters.is_empty() {
        set_alarm(rt, Alarm::Queues, REPEAT_EVERY);
    }
    ends.into_iter().flatten().for_each(|it| note_resources(rt, it, awaited_by(rt, it).is_some()));
}

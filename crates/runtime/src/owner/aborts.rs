//! Ending an owned task: it is cancelled at a user's wish, or abandoned once nobody waits for it.

use std::collections::BTreeSet;

use hopstep_protocol::peer::{Abort, CancelMode, Message};
use hopstep_protocol::{Failure, ObjectId, Outcome, PeerId, TaskId};

use super::{OwnedState, cancelled, fail, rushes};
use crate::objects::lost;
use crate::{Host, Runtime, executor};

/// For a task's or a client's `cancel`. The ref's owner here is whoever first brought it, perhaps for another job.
/// So the cancel also goes the way that each attempt's own loan came, whose loss would retry that attempt.
pub fn cancel_producer(rt: &mut Runtime<impl Host>, id: ObjectId, mode: CancelMode) {
    let borrowed = rt.objects.get(&id).filter(|it| it.task.is_none() && it.owner != rt.me);
    if let Some(first) = borrowed.filter(|_| rt.objects.other_owner(id).is_some()).map(|it| it.owner) {
        let loans = rt.executor.values().flat_map(|it| {
            let from = it.loans.partition_point(|loan| loan.object < id);
            it.loans[from..].iter().take_while(|loan| loan.object == id)
        });
        for owner in BTreeSet::from_iter(loans.map(|it| it.owner)) {
            if ![first, rt.me].contains(&owner) && !rt.peers.is_gone(owner) {
                rt.send(owner, Message::Cancel { object: id, why: Abort::Cancelled, mode });
            }
        }
    }
    abort_producer(rt, id, Abort::Cancelled, mode);
}

pub fn abort_producer(rt: &mut Runtime<impl Host>, id: ObjectId, why: Abort, mode: CancelMode) {
    let Some(object) = rt.objects.get(&id) else { return };
    // A late task may still be running, and so may those below it.
    let is_late = matches!(object.outcome, Some(Outcome::Failed(Failure::Late, _)));
    if object.outcome.is_some() && !is_late {
        return;
    }
    if object.task.is_none() && object.owner != rt.me {
        return rt.send(object.owner, Message::Cancel { object: id, why, mode });
    }
    let task = object.task.unwrap_or(id.0);
    if why == Abort::Abandoned {
        // A client may have joined the line of a ref that a task or a saved job here still has.
        let is_shared = crate::objects::is_closed(rt, id);
        if object.maker.is_some_and(|maker| !rt.executor.is_working(maker)) && !is_shared {
            abort_task(rt, task, Abort::Abandoned);
        }
        return;
    }
    if is_late {
        executor::cancel_everywhere(rt, task, mode);
    }
    rushes::note_cancel(rt, task);
    cancel_task(rt, task, mode);
}

pub fn cancel_task(rt: &mut Runtime<impl Host>, task: TaskId, mode: CancelMode) {
    if rt.owner.tasks.get_mut(&task).is_some_and(|owned| owned.cancel.replace(mode) != Some(mode)) {
        abort_task(rt, task, Abort::Cancelled);
    }
}

/// Without a mode, the attempt is abandoned.
pub(super) fn send_abort(
    rt: &mut Runtime<impl Host>,
    executor: PeerId,
    task: TaskId,
    cancel: Option<CancelMode>,
) {
    if let Some(mode) = cancel.filter(|mode| *mode != CancelMode::default()) {
        rt.send(executor, Message::CancelMode(task, mode));
    }
    let why = if cancel.is_some() { Abort::Cancelled } else { Abort::Abandoned };
    rt.send(executor, Message::Abort { task, why });
}

pub fn abort_task(rt: &mut Runtime<impl Host>, task: TaskId, why: Abort) {
    let Some(owned) = rt.owner.tasks.get_mut(&task) else { return };
    owned.cancelled = true;
    let mode =
        if why == Abort::Cancelled { *owned.cancel.get_or_insert_default() } else { CancelMode::default() };
    let is_sent = owned.peer().is_some();
    match owned.state {
        OwnedState::Sent(executor) => {
            send_abort(rt, executor, task, (why == Abort::Cancelled).then_some(mode))
        }
        OwnedState::Inherited(maker) => {
            if let Some(object) = owned.results_and_end().find(|id| rt.objects.is_pending(*id)) {
                rt.send(maker, Message::Cancel { object, why, mode });
            }
        }
        OwnedState::Needs(_) | OwnedState::Ready => {}
    }
    match why {
        Abort::Cancelled if is_sent => {}
        Abort::Cancelled => fail(rt, task, Outcome::Failed(Failure::Cancelled, cancelled(task))),
        // Whoever still reads this must be retried, and not take it for an answer.
        Abort::Abandoned => fail(rt, task, lost(task.result(0))),
    }
}

/// Nothing may be heard of what the task's present attempt has launched, so no trail will lead there.
pub(super) fn note_lost_track(rt: &mut Runtime<impl Host>, task: TaskId) {
    let Some(owned) = rt.owner.tasks.get_mut(&task) else { return };
    owned.has_strays = true;
    owned.launcher.into_iter().for_each(|launcher| executor::note_broken(rt, launcher));
}

/// Ends the task of an earlier job with the same key, which may have missed its deadline and be running still.
///
/// Gives the number of its last attempt, or 0. That attempt's verdict may be on its way, so no other may have it.
pub fn abandon_namesake(rt: &mut Runtime<impl Host>, task: TaskId) -> u32 {
    let last = rt.owner.tasks.get(&task).map_or(0, |it| rt.owner.backups.last_attempt(task, it.attempt));
    // A cancel of its strays would end the new job's tasks.
    rt.owner.tasks.entry(task).and_modify(|owned| owned.has_strays = false);
    abort_task(rt, task, Abort::Abandoned);
    last
}

pub fn abandon_owned(rt: &mut Runtime<impl Host>) {
    for task in rt.owner.tasks.keys().copied().collect::<Vec<_>>() {
        abort_task(rt, task, Abort::Abandoned);
    }
}

//! Attempts that their owners have given up, on nodes that may not have heard: a withdrawn backup, or one that was cut off.
//!
//! The task's marker names them, and the session has their nodes drop them before it shows a stop at or below the task.

use std::collections::VecDeque;
use std::time::Duration;

use hopstep_protocol::debug::{LaunchNotice, Stray};
use hopstep_protocol::peer::Abort;
use hopstep_protocol::timing::GRACE;
use hopstep_protocol::{PeerId, TaskId, Ticket};
use hopstep_runtime::Runtime;
use hopstep_runtime::view::{executor, owner};

use crate::adoption::launches;
use crate::runtime::Host;
use crate::send::{cancel_alarm, set_alarm};
use crate::{Alarm, listing};

/// Only the latest are kept, in a marker and on a node.
const MAX_STRAYS: usize = 64;
/// A stop is shown up to this much later than it could be.
const LOOK_EVERY: Duration = Duration::from_millis(5);

/// Those that were dropped before they had come, with the time and the session. Their owner's last words can be slower.
#[derive(Default)]
pub struct Dropped(VecDeque<(Duration, PeerId, Stray)>);

/// Those whose sessions have yet to be answered, with their tickets if they are here.
#[derive(Default)]
pub struct Stopping(Vec<(Option<Ticket>, PeerId, Stray)>);

pub(crate) fn withdrawn_backups(rt: &Runtime<impl Host>, task: TaskId) -> Vec<Stray> {
    let latest = owner::withdrawn_backups(rt, task).iter().rev().take(MAX_STRAYS);
    latest.map(|&(node, attempt)| Stray { owner: rt.me, node, task, attempt }).collect()
}

pub(crate) fn note_cut_off(strays: &mut Vec<Stray>, stray: Stray) {
    strays.truncate(MAX_STRAYS - 1);
    strays.insert(0, stray);
}

pub(crate) fn drop_stray(rt: &mut Runtime<impl Host>, session: PeerId, stray: Stray) {
    let Stray { owner, task, attempt, .. } = stray;
    let found = rt.executor.ticket_of(owner, task).map(|ticket| &rt.executor[&ticket]);
    match found.filter(|it| it.known_as.1 == attempt).map(|it| listing::may_see(rt, session, &it.spec)) {
        Some(true) => executor::abort_attempt(rt, owner, task, Abort::Abandoned),
        Some(false) => return,
        None => {
            rt.agent.dropped.0.truncate(MAX_STRAYS - 1);
            rt.agent.dropped.0.push_front((rt.now, session, stray));
        }
    }
    // Its owner's word may have come first, which takes it off the list.
    let mut attempts = rt.executor.iter();
    let given_up =
        attempts.find(|(_, it)| it.given_up && (it.owner, it.known_as) == (owner, (task, attempt)));
    rt.agent.stopping.0.push((given_up.map(|(ticket, _)| *ticket), session, stray));
    answer_drops(rt);
}

/// An attempt runs on until its worker has taken the interrupt.
pub(crate) fn answer_drops(rt: &mut Runtime<impl Host>) {
    for (ticket, session, stray) in std::mem::take(&mut rt.agent.stopping.0) {
        let worker = ticket.and_then(|it| rt.workers.get(&rt.executor.get(&it)?.worker()?));
        if worker.is_some_and(|it| it.is_unresponsive) {
            rt.agent.stopping.0.push((ticket, session, stray));
        } else {
            launches::tell_launch(rt, session, LaunchNotice::Dropped(stray));
        }
    }
    cancel_alarm(rt, Alarm::Strays);
    if !rt.agent.stopping.0.is_empty() {
        set_alarm(rt, Alarm::Strays, LOOK_EVERY);
    }
}

/// For a marked attempt that has just come. One that was dropped waits for its owner's word, which is behind it.
pub(crate) fn hold_if_dropped(rt: &mut Runtime<impl Host>, session: PeerId, ticket: Ticket) {
    let (owner, (task, attempt)) = (rt.executor[&ticket].owner, rt.executor[&ticket].known_as);
    let own = Stray { owner, node: rt.me, task, attempt };
    if rt.agent.dropped.0.iter().any(|&(at, by, stray)| (by, stray) == (session, own) && rt.now < at + GRACE)
    {
        rt.executor.add_prerequisite(ticket);
    }
}

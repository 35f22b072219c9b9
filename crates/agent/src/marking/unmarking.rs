//! The end of a session that has very much work here.
//!
//! Work that only waits its turn loses its marker a slice at a time, so that the node goes on serving others.
//! The session ends here after that. To the rest of its work, this is a node that hears of the end late.

use std::collections::BTreeSet;

use hopstep_protocol::debug::Hold;
use hopstep_protocol::{PeerId, TaskId, Ticket};
use hopstep_runtime::Runtime;
use hopstep_runtime::view::executor::AttemptState;

use crate::runtime::Host;
use crate::subscriptions::{unmark_attempt, unmark_task};

const SLICE: usize = 1024;

/// What has yet to be looked at. The next is last.
pub struct Unmarking {
    attempts: Vec<Ticket>,
    tasks: Vec<TaskId>,
    /// Those that have the tasks unmarked so far.
    pub executors: BTreeSet<PeerId>,
}

/// Does one slice. False once the session can end.
pub(crate) fn unmark_slice(rt: &mut Runtime<impl Host>, session: PeerId) -> bool {
    let is_crowded = rt.executor.len() + rt.owner.len() > SLICE;
    let Some(subscription) = rt.agent.sessions.get_mut(&session).filter(|_| is_crowded) else { return false };
    // Only the ids, as it is visiting the records that takes the time.
    let mut left = subscription.unmarking.take().unwrap_or_else(|| {
        let mut attempts: Vec<_> = rt.executor.keys().copied().collect();
        // A queue is searched from its front.
        attempts.sort_unstable_by(|a, b| b.cmp(a));
        Unmarking { attempts, tasks: rt.owner.keys().copied().collect(), executors: BTreeSet::new() }
    });
    for _ in 0..SLICE {
        if let Some(ticket) = left.attempts.pop() {
            if is_queued(rt, ticket, session) {
                unmark_attempt(rt, ticket);
            }
        } else if let Some(task) = left.tasks.pop().filter(|task| is_quiet(rt, *task, session)) {
            left.executors.extend(unmark_task(rt, task));
        }
    }
    let has_more = !(left.attempts.is_empty() && left.tasks.is_empty());
    rt.agent.sessions.entry(session).and_modify(|subscription| subscription.unmarking = Some(left));
    has_more
}

fn is_queued(rt: &Runtime<impl Host>, ticket: Ticket, session: PeerId) -> bool {
    let attempt = rt.executor.get(&ticket).filter(|it| it.debug.session() == Some(session));
    attempt.is_some_and(|it| matches!(it.state, AttemptState::Queued { .. }))
}

fn is_quiet(rt: &Runtime<impl Host>, task: TaskId, session: PeerId) -> bool {
    let owned = rt.owner.get(&task).filter(|it| it.attempt == 1 && it.debug.session() == Some(session));
    owned.and_then(|it| it.debug.record.as_ref()).is_some_and(|state| state.hold == Hold::default())
}

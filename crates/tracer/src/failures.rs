//! Catches of failures. The task runs untraced, and is offered to the session only once it has raised.

use std::collections::VecDeque;
use std::sync::mpsc::{self, Sender};

use hopstep_protocol::debug::{Catch, FromTracer, Moment};
use hopstep_protocol::timing::KEEP_FAILED_FRAMES_FOR;
use hopstep_protocol::{PeerId, Ticket};
use parking_lot::Mutex;
use pyo3::prelude::*;

use crate::frames::{Scope, stack_of_error};
use crate::guard::{contained, unseen};
use crate::host::{host, send};
use crate::inspect::catch::holds;
use crate::names::is_named;
use crate::snapshots::Snapshot;
use crate::{control, hooks};

/// A task that succeeds leaves its entry behind, so that it pays nothing as it ends. The oldest entries go.
const MAX_WATCHED: usize = 4096;

type Catches = Vec<(PeerId, Catch)>;

/// Newest first.
static WATCHED: Mutex<VecDeque<(Ticket, Catches)>> = Mutex::new(VecDeque::new());
/// The attempts that wait for `Take`.
static OFFERED: Mutex<Vec<(Ticket, Sender<bool>)>> = Mutex::new(Vec::new());

/// Remembers those of the catches that wait for a failure, in place of any earlier ones.
pub(crate) fn watch(ticket: Ticket, catches: &[(PeerId, Catch)]) {
    let mut catches: Catches =
        catches.iter().filter(|(_, catch)| catch.moment == Moment::Raise).cloned().collect();
    // Snapshots come first, as a stop ends the search.
    catches.sort_by_key(|(_, catch)| catch.keeps.is_none());
    if !catches.is_empty() {
        let mut watched = WATCHED.lock();
        watched.truncate(MAX_WATCHED - 1);
        watched.push_front((ticket, catches));
    }
}

pub(crate) fn answer(ticket: Ticket, take: bool) {
    OFFERED.lock().extract_if(.., |(its, _)| *its == ticket).for_each(|(_, waiter)| _ = waiter.send(take));
}

/// For every attempt whose own exception is about to end it, before `leave`. True if a catch has stopped it.
#[cold]
pub fn raised(py: Python<'_>, ticket: Ticket, error: &PyErr) -> PyResult<bool> {
    let catches = WATCHED.lock().iter().find(|(its, _)| *its == ticket).map(|(_, catches)| catches.clone());
    contained(py, || {
        for (session, catch) in catches.into_iter().flatten() {
            let scope = failed_scope(py, error, &catch.place)?;
            if !scope.is_some_and(|scope| holds(py, session, &catch, &scope)) {
                continue;
            }
            if catch.keeps.is_some() {
                let outcome = Some((hooks::EXCEPTION, error.value(py).as_any()));
                Snapshot { ticket, session, catch: &catch }.keep_stack(
                    py,
                    &stack_of_error(py, error)?,
                    outcome,
                )?;
            } else if offer(py, ticket, session, catch.id) {
                control::trace(py, ticket, Some(session));
                return hooks::pause_in_failure(py, error, None, Some(session)).map(|()| true);
            }
        }
        Ok(false)
    })
}

/// The variables of the task's own function, beneath its decorators. `None` if it is another of that name.
fn failed_scope(py: Python<'_>, error: &PyErr, function: &str) -> PyResult<Option<Scope>> {
    let _unseen = unseen();
    let stack = stack_of_error(py, error)?;
    let bare = function.rsplit('.').next().unwrap_or(function);
    // A decorator may have raised before it called the function.
    let Some(view) = stack.iter().rfind(|view| view.shown.function == bare).or(stack.last()) else {
        return Ok(None);
    };
    let frame = view.live(py);
    if view.shown.function == bare && !is_named(&frame.code(), &frame.globals()?, function)? {
        return Ok(None);
    }
    let scope = view.scope(py)?;
    scope.locals.bind(py).set_item(hooks::EXCEPTION, error.value(py))?;
    Ok(Some(scope))
}

/// Waits for the session's word on a match. True if the attempt is to stop.
pub(crate) fn offer(py: Python<'_>, ticket: Ticket, session: PeerId, catch: u32) -> bool {
    let Some(host) = host() else { return false };
    let (waiter, verdict) = mpsc::channel();
    let mut offered = OFFERED.lock();
    // Another of its threads has come first.
    if offered.iter().any(|(its, _)| *its == ticket) {
        return false;
    }
    offered.push((ticket, waiter));
    drop(offered);
    send(FromTracer::Offered { ticket, session, catch });
    host.free_slot(py, ticket);
    let take = py.detach(move || verdict.recv_timeout(KEEP_FAILED_FRAMES_FOR)).unwrap_or(false);
    answer(ticket, false);
    host.retake_slot(py, ticket);
    take
}

//! Keeping a copy of a paused task from running on. Its threads park as at a stop, but nobody is shown one.

use hopstep_protocol::Ticket;
use hopstep_protocol::debug::FromTracer;
use pyo3::prelude::*;

use crate::host::send;
use crate::mode::Mode;
use crate::state::{self, State};
use crate::{check_python, control};

pub(crate) fn begin(py: Python<'_>, ticket: Ticket) {
    if check_python(py).is_ok() {
        control::trace(py, ticket, None);
        state::with(|state| state.set_still(ticket, true));
    }
}

/// An attempt that was traced only for this is traced no more.
pub(crate) fn end(ticket: Ticket) {
    state::with(|state| {
        state.set_still(ticket, false);
        let mut threads = state.threads.values().filter(|it| it.ticket == ticket);
        if state.attempts.get(&ticket).is_some_and(|it| it.session.is_none())
            && threads.all(|it| it.stop.is_none() && matches!(it.mode, Mode::Run))
        {
            state.remove_attempt(ticket);
        }
    });
}

impl State {
    pub fn set_still(&mut self, ticket: Ticket, is_still: bool) {
        let Some(attempt) = self.attempts.get_mut(&ticket).filter(|it| it.is_still != is_still) else {
            return;
        };
        attempt.is_still = is_still;
        self.wants_more |= is_still;
        send(FromTracer::Still { ticket, is_still });
        for handle in self.threads_of(ticket) {
            self.threads.entry(handle).and_modify(|thread| {
                thread.is_still = is_still;
                if !thread.must_park() {
                    thread.callbacks = None;
                }
            });
            self.review_pace(handle);
        }
    }
}

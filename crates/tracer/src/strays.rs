//! Threads that no task is known to have started: a native library's, or a pool's between its jobs.

use hopstep_protocol::Ticket;

use crate::ThreadHandle;
use crate::host::host;
use crate::pace::Meter;
use crate::state::{self, State};

pub(crate) fn runs_one_task() -> bool {
    host().is_some_and(|host| host.runs_one_task())
}

/// Our own threads have names, and must never pause.
pub(crate) fn is_programs_thread() -> bool {
    std::thread::current().name().is_none()
}

impl State {
    /// Whether all that runs here is debugged. Only an attach to a shared worker leaves other work beside it.
    pub fn has_whole_process(&self) -> bool {
        runs_one_task() || self.attempts.values().all(|attempt| attempt.main_id.is_some())
    }

    /// Whether the calling thread, which is not traced, runs debugged work.
    pub fn is_stray(&self) -> bool {
        is_programs_thread() && self.has_whole_process()
    }

    /// A stray joins its process's one task, or its script once it comes to a breakpoint. Other workers have several.
    pub fn adopt(&mut self, me: ThreadHandle, is_at_point: bool) {
        let Some((&ticket, attempt)) = self.attempts.iter().next() else { return };
        if runs_one_task() || is_at_point && ticket == Ticket::CLIENT {
            self.trace(ticket, None, &[me]);
            self.with_meter(me, Meter::stand_by);
        } else if is_at_point
            && let Some(session) = attempt.session.and_then(|id| self.sessions.get_mut(&id))
            && !std::mem::replace(&mut session.knows_of_stray, true)
        {
            let why = "a thread that belongs to no one task has passed a breakpoint: \
                       debug its task without shares_process=True";
            state::cannot_stop(ticket, why);
        }
    }
}

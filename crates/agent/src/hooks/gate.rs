//! The tests that keep unmarked work from the hooks. These, and those on a record's own field, are all of the agent
//! that is inlined into the runtime.

use hopstep_protocol::worker::Waiting;
use hopstep_protocol::{TaskId, Ticket};
use hopstep_runtime::Records;

use crate::state::{AttemptDebug, ObjectDebug, OwnedDebug, RequestDebug};
use crate::{Agent, Alarm, credit};

impl Agent {
    /// How often a hook has got past its test.
    #[cfg(debug_assertions)]
    pub fn hooks_called(&self) -> u64 {
        self.census.hooks_called.get()
    }

    /// Whatever a test below asks about must be counted here, and so must what a hook behind `is_awake` looks at.
    #[inline(never)]
    pub(crate) fn is_idle(&self) -> bool {
        self.census.is_empty()
            && self.catches.is_empty()
            && self.sweeps.is_empty()
            && self.guards.is_empty()
            && self.naming_stops.is_empty()
            && self.unsettled.is_empty()
            && self.probes.is_empty()
            && self.followed.is_empty()
            && !self.actors.has_lines()
    }
}

impl Records for Agent {
    type Task = OwnedDebug;
    type Attempt = AttemptDebug;
    type Object = ObjectDebug;
    type Request = RequestDebug;
    type Job = credit::jobs::JobRecord;
    type Alarm = Alarm;

    const IS_PRESENT: bool = true;

    #[inline]
    fn new_request(waiting: &Waiting) -> RequestDebug {
        RequestDebug::new(waiting)
    }

    #[inline]
    fn is_touched(request: &RequestDebug) -> bool {
        request.record.is_some()
    }

    #[inline(always)]
    fn is_awake(&self) -> bool {
        self.census.is_awake.get() && {
            std::hint::cold_path();
            true
        }
    }

    #[inline]
    fn wake(&self) -> bool {
        #[cfg(debug_assertions)]
        self.census.hooks_called.update(|count| count + 1);
        self.census.is_awake.replace(true)
    }

    #[inline]
    fn sleep_if_idle(&self) {
        if self.is_awake() && self.is_idle() {
            self.census.is_awake.set(false);
        }
    }

    #[inline]
    fn is_dormant(&self) -> bool {
        !self.is_awake() || self.census.is_empty() && !self.has_catches()
    }

    #[inline]
    fn is_unsettled(&self) -> bool {
        self.is_awake() && !(self.unsettled.is_empty() && self.probes.is_empty())
    }

    #[inline]
    fn has_catches(&self) -> bool {
        self.is_awake() && !(self.catches.is_empty() && self.sweeps.is_empty())
    }

    #[inline]
    fn has_guards(&self) -> bool {
        self.is_awake() && !(self.guards.is_empty() && self.naming_stops.is_empty())
    }

    #[inline]
    fn may_have_touched(&self, ticket: Ticket) -> bool {
        self.is_awake() && self.census.may_have(ticket)
    }

    #[inline]
    fn may_have_touched_task(&self, task: TaskId) -> bool {
        self.is_awake() && self.census.may_have(task)
    }
}

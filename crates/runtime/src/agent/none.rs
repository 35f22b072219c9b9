//! The agent of a build without the debugger: every record is empty, and every hook does nothing.

use std::convert::Infallible;

use hopstep_protocol::peer::{Message, Resolved};
use hopstep_protocol::worker::Waiting;
use hopstep_protocol::{ObjectId, PeerId, TaskId, Ticket};

use super::{DebugAttempt, DebugObject, DebugRequest, DebugTask, Records};

#[derive(Default)]
pub struct NoAgent;

impl Records for NoAgent {
    type Task = ();
    type Attempt = ();
    type Object = ();
    type Request = ();
    type Job = ();
    type Alarm = Infallible;

    const IS_PRESENT: bool = false;

    #[inline]
    fn new_request(_: &Waiting) {}

    #[inline]
    fn is_touched(_: &()) -> bool {
        false
    }

    #[inline]
    fn is_awake(&self) -> bool {
        false
    }

    #[inline]
    fn wake(&self) -> bool {
        false
    }

    #[inline]
    fn is_dormant(&self) -> bool {
        true
    }

    #[inline]
    fn is_unsettled(&self) -> bool {
        false
    }

    #[inline]
    fn has_catches(&self) -> bool {
        false
    }

    #[inline]
    fn has_guards(&self) -> bool {
        false
    }

    #[inline]
    fn may_have_touched(&self, _: Ticket) -> bool {
        false
    }

    #[inline]
    fn may_have_touched_task(&self, _: TaskId) -> bool {
        false
    }

    #[inline]
    fn sleep_if_idle(&self) {}
}

impl DebugTask for () {
    #[inline]
    fn is_held(&self) -> bool {
        false
    }

    #[inline]
    fn is_touched(&self) -> bool {
        false
    }

    #[inline]
    fn is_marked(&self) -> bool {
        false
    }

    #[inline]
    fn must_run_alone(&self, _: std::time::Duration) -> bool {
        false
    }

    #[inline]
    fn is_deadline_held(&self) -> bool {
        false
    }
}

impl DebugAttempt for () {
    #[inline]
    fn lane(&self) -> Option<PeerId> {
        None
    }

    #[inline]
    fn is_awaited(&self) -> bool {
        false
    }

    #[inline]
    fn is_touched(&self) -> bool {
        false
    }

    #[inline]
    fn is_marked(&self) -> bool {
        false
    }

    #[inline]
    fn has_own_pause(&self) -> bool {
        false
    }

    #[inline]
    fn has_pause(&self) -> bool {
        false
    }

    #[inline]
    fn is_stepping(&self) -> bool {
        false
    }

    #[inline]
    fn has_awaited_pause(&self) -> bool {
        false
    }

    #[inline]
    fn is_protected(&self) -> bool {
        false
    }
}

impl DebugObject for () {
    #[inline]
    fn unwatched_copy(&self) -> Option<Self> {
        Some(())
    }

    #[inline]
    fn is_watched(&self) -> bool {
        false
    }

    #[inline]
    fn is_unread(&self) -> bool {
        false
    }

    #[inline]
    fn hand_out(&mut self, _: super::Recipient) -> Option<PeerId> {
        None
    }

    #[inline]
    fn arrive(&mut self, _: &Resolved) -> bool {
        false
    }

    #[inline]
    fn repayment(&self, id: ObjectId) -> Message {
        Message::Repay(id)
    }
}

impl DebugRequest for () {
    #[inline]
    fn is_claiming(&self) -> bool {
        false
    }

    #[inline]
    fn keeps_order(&self) -> bool {
        false
    }
}

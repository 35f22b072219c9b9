//! The agent of a build without the debugger: every record is empty, and every hook does nothing.

use std::convert::Infallible;

use hopstep_protocol::peer::{Message, Resolved};
use hopstep_protocol::{ObjectId, PeerId, Ticket};

use super::{DebugAttempt, DebugObject, DebugRequest, DebugTask, Records};

/// Makes three things of one list: the trait, the functions by which the runtime calls it, and `NoAgent`'s side.
macro_rules! hooks {
    ($($(#[$attribute:meta])* fn $name:ident($($argument:ident: $type:ty),*) $(-> $result:ty)?;)*) => {
        pub trait Agent<H: Host>: Records {
            $($(#[$attribute])* fn $name($($argument: $type),*) $(-> $result)?;)*
        }

        $($(#[$attribute])* #[inline(always)]
        pub(crate) fn $name<H: Host>($($argument: $type),*) $(-> $result)? {
            H::Agent::$name($($argument),*)
        })*

        impl<H: Host<Agent = Self>> Agent<H> for NoAgent {
            $($(#[$attribute])* #[inline(always)]
            fn $name($(_: $type),*) $(-> $result)? {
                Default::default()
            })*
        }
    };
}

#[derive(Default)]
pub struct NoAgent;

impl Records for NoAgent {
    type Task = ();
    type Attempt = ();
    type Object = ();
    type Request = ();
    type Job = ();
    type Alarm = Infallible;

    #[inline]
    fn is_dormant(&self) -> bool {
        true
    }

    #[inline]
    fn may_have_touched(&self, _: Ticket) -> bool {
        false
    }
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

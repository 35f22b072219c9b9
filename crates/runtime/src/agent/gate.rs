//! The one way into the agent (journal/2720).
//!
//! Code that never runs still costs if it is inlined into a task's path, as its locals spread the others over more
//! cache lines. So the runtime has only a hook's test, and a call that is cold and never inlined.

use hopstep_protocol::worker::{FromWorker, Launch, Waiting};

use super::Records;

/// Makes three things of one list: the trait, the functions by which the runtime calls it, and `NoAgent`'s side.
///
/// A hook is called only if its `where` holds, and otherwise gives a default. One with no `where` must be off a task's
/// path. `notes` are called for all work, and may make no record, as they do not wake the agent.
macro_rules! hooks {
    (
        notes { $($(#[$about:meta])* fn $note:ident($($part:ident: $kind:ty),*) $(-> $noted:ty)?;)* }
        $(
            $(#[$attribute:meta])*
            fn $name:ident($rt:ident: $runtime:ty $(, $argument:ident: $type:ty)*) $(-> $result:ty)? $(where $test:expr)?;
        )*
    ) => {
        pub trait Agent<H: Host>: Records {
            $($(#[$about])* fn $note($($part: $kind),*) $(-> $noted)?;)*
            $($(#[$attribute])* fn $name($rt: $runtime $(, $argument: $type)*) $(-> $result)?;)*
        }

        $($(#[$about])* #[inline(always)]
        pub(crate) fn $note<H: Host>($($part: $kind),*) $(-> $noted)? {
            #[inline(never)]
            fn out_of_line<H: Host>($($part: $kind),*) $(-> $noted)? {
                H::Agent::$note($($part),*)
            }
            if H::Agent::IS_PRESENT { out_of_line::<H>($($part),*) } else { Default::default() }
        })*

        $($(#[$attribute])* #[inline(always)]
        pub(crate) fn $name<H: Host>($rt: $runtime $(, $argument: $type)*) $(-> $result)? {
            #[cold]
            #[inline(never)]
            fn out_of_line<H: Host>($rt: $runtime $(, $argument: $type)*) $(-> $result)? {
                // A hook can come back into the runtime, and so to other hooks, with a record that it has just made.
                let was_awake = $rt.agent.wake();
                let result = H::Agent::$name($rt $(, $argument)*);
                if !was_awake {
                    $rt.agent.sleep_if_idle();
                }
                result
            }
            if H::Agent::IS_PRESENT $(&& $test)? { out_of_line::<H>($rt $(, $argument)*) } else { Default::default() }
        })*

        impl<H: Host<Agent = Self>> Agent<H> for NoAgent {
            $($(#[$about])* fn $note($(_: $kind),*) $(-> $noted)? {
                Default::default()
            })*
            $($(#[$attribute])* fn $name(_: $runtime $(, _: $type)*) $(-> $result)? {
                Default::default()
            })*
        }
    };
}

/// False for the messages of every task's path, if their attempt has no record.
#[inline(always)]
pub(super) fn may_concern(agent: &impl Records, message: &FromWorker) -> bool {
    !agent.is_dormant()
        && match *message {
            FromWorker::Launch(Launch { by, .. })
            | FromWorker::Get(Waiting { by, .. })
            | FromWorker::Await(Waiting { by, .. })
            | FromWorker::Wait { waiting: Waiting { by, .. }, .. }
            | FromWorker::Put { by, .. }
            | FromWorker::Finished { ticket: by, .. } => agent.may_have_touched(by),
            FromWorker::Release(_) | FromWorker::Started(_) => false,
            _ => true,
        }
}

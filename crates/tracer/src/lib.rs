//! Stops, steps and inspects Python threads.
//!
//! A process has one tracer. It calls `install` once, passes each `ToTracer` to `handle`, and calls the hooks
//! from the threads that run tasks. While nothing is debugged, a hook costs one load and one branch.
//!
//! A hook that returns `PyResult` may pause its thread, so its caller must hold no lock.
//! Its only errors are interrupts, such as the one given to `interrupt`.
//!
//! A step goes from `control` through `motion`, which gives the thread a `mode`. `backend` then feeds `events`,
//! until the mode, a `search` or one of the `breakpoints` makes a `stop`, where `inspect` answers questions.

mod alarm;
mod awaiters;
mod backend;
mod breakpoints;
mod call_ids;
mod chained;
mod control;
mod effects;
mod events;
mod failures;
mod fast_locals;
mod flags;
mod frames;
#[cfg(fuzzing)]
pub mod fuzz;
mod guard;
mod hooks;
mod host;
mod inspect;
mod interrupts;
mod methods;
mod mode;
mod motion;
mod names;
mod pace;
mod past;
mod search;
mod sites;
mod slow;
mod snapshots;
mod source;
mod standstill;
mod state;
mod stop;
mod strands;
mod strays;
mod versions;
mod watches;

pub use control::{handle, interrupt};
pub use effects::{EffectStop, Verdict, begin_loading, give_up_loading, stop_at_effect};
pub use failures::raised;
pub use fast_locals::reader_of_variables;
pub use flags::{Flag, MarkingSession, is_engaged, out_of_line};
pub use guard::{Unseen, in_sandbox, is_active, is_unseen, unseen};
pub use hooks::{
    Launching, after_wait, before_subprocess, before_wait, breakpoint, enlist, enter, is_traced, launch,
    leave, script_returned, searching_step, serve, thread_ended, thread_started,
};
pub use host::{Host, ThreadHandle, install};
pub use inspect::catch::{check_catch_condition, check_syntax, test_catches};
pub use inspect::known::import;
pub use methods::{enter_method, leave_constructor, leave_method};
pub use past::reads::after_get;
pub use past::{Given, expect_return, pause_now};
pub use slow::examine;
pub use stop::{age_of_stops, is_stopped_or_stepping, time_parked};
pub use versions::check_python;
pub use watches::{unwatch, watch};

//! All that an agent may call. It reads the parts' tables through `Runtime`'s public fields, and changes their
//! `debug` records through `debug_mut`.

pub mod actors {
    pub use crate::actors::{
        Route, calls_in_mailbox, instance_of, is_handle, lender, node_of, queues, route,
    };
}

pub mod balance {
    pub use crate::cluster::balance::{LIGHT_CLIENT, has_room, is_slow, lags_by, pressure};
}

pub mod cells {
    pub use crate::cluster::cells::{near, outsiders, prepare};
}

pub mod executor {
    pub use crate::executor::{
        Attempt, AttemptMut, AttemptState, abort_attempt, add_refs, attempt_timed_out, begin_wait,
        change_owner, end_confined, end_wait, enqueue, give_up, is_late, is_over_pause_budget, leave_worker,
        outcomes_of, prerequisite_ready, refs_in, remove_attempt, send_verdict, time_left, unlist,
        unschedule,
    };
}

#[cfg(feature = "debugger")]
pub mod failures {
    pub use hopstep_pickled::changes;

    pub use crate::failures::ending_of;
}

pub mod lanes {
    pub use crate::lanes::LaneId;
}

pub mod objects {
    pub use crate::objects::{
        INLINE_BYTES, Object, ObjectMut, Waiter, become_owner, borrow, is_lost, keep, leads_to_lost_ref,
        lend, load_stored, lost_input, release, release_all, replace_unshared, resolve, retain, stop_waiting,
        take_loan, tell_client, uncover, wait_for,
    };
}

pub mod owner {
    pub use crate::owner::{
        AttemptEnd, Owned, OwnedMut, OwnedState, abort_task, await_other_arguments, cancelled, fail,
        judge_lost_ref, keep_only_attempt, replace_call, time_left, watch_deadline, withdraw_backup,
        withdrawn_backups,
    };
}

pub mod requests {
    pub use crate::requests::{
        Goal, Request, RequestMut, answer, replace_objects, reply, reply_timed_out, try_finish,
    };
}

pub mod resources {
    pub use crate::resources::{awaited_by, holders, is_holder, waiters};
}

pub mod room {
    pub use crate::room::{Children, HeldShare};
}

pub mod saved {
    pub use crate::saved::{Purpose, Running, advance_gatherings_with, forget_start, save_marker};
}

pub mod survey {
    pub use crate::survey::{paused_job, permits, read_stacks};
}

pub mod timers {
    pub use crate::timers::{Alarm, Timers};
}

pub mod warming {
    pub use crate::warming::teach;
}

pub mod workers {
    pub use crate::workers::{NEXT_TURN, drain, fork_worker, kill, set_aside, take_turn, workers_where};
}

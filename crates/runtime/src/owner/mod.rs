//! The owner: it keeps each call that is launched here, places it, retries it, and resolves its results.

mod backlog;
mod backups;
mod inherited;
#[cfg(feature = "debugger")]
mod origins;
mod placement;
mod tasks;

use std::collections::VecDeque;

use hopstep_protocol::TaskId;
use rustc_hash::FxHashMap;

#[cfg(feature = "debugger")]
pub(crate) use self::backups::withdraw_backup;
pub(crate) use self::backups::{backups_lost_peer, look_at_executors, start_backups, withdraw_backups};
pub(crate) use self::inherited::{
    extend_line, inherit_task, prune_inherited, reclaim_heirlooms_from, takes_over_lost, unless_early,
};
#[cfg(feature = "debugger")]
pub(crate) use self::origins::set_origin_of_job;
pub(crate) use self::placement::{place_for_the_last_time, place_tasks};
pub use self::tasks::{Mishap, Owned, OwnedState, cancelled};
pub(crate) use self::tasks::{
    abandon_owned, abort_producer, abort_task, argument_ready, await_arguments, change_launcher, fail,
    inherit_options, launch, note_needed, own_job, pass_manner_on, retry_tasks_on, take_verdict,
};

#[derive(Default)]
pub struct Owner {
    /// A task is here from its launch until its results are resolved.
    tasks: FxHashMap<TaskId, Box<Owned>>,
    /// The sum of their arguments' sizes.
    argument_bytes: usize,
    /// Those that have just become free to go.
    unblocked: VecDeque<TaskId>,
    /// Those for which no node has room.
    backlog: backlog::Backlog,
    backups: backups::Backups,
    /// Goes round the neighbours.
    turn: usize,
}

read_only!(Owner.tasks: FxHashMap<TaskId, Box<Owned>>);

impl Owner {
    pub fn argument_bytes(&self) -> usize {
        self.argument_bytes
    }

    /// How many tasks wait for a node with room.
    pub fn unsent(&self) -> usize {
        self.backlog.len()
    }

    /// Has the task placed in this turn, if it is ready by then.
    #[cfg(feature = "debugger")]
    pub fn unblock(&mut self, task: TaskId) {
        self.unblocked.push_back(task);
    }

    pub fn is_settled(&self) -> bool {
        self.unblocked.is_empty()
    }

    pub fn has_leftovers(&self) -> bool {
        !self.tasks.is_empty() || self.argument_bytes > 0 || !self.backups.is_empty()
    }
}

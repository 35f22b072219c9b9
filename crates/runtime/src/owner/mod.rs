//! The owner: it keeps each call that is launched here, places it, retries it, and resolves its results.

mod aborts;
mod backlog;
mod backups;
mod choice;
mod deadlines;
mod home_share;
mod inherited;
mod invariants;
mod joins;
mod large_arguments;
mod large_results;
mod pins;
mod placement;
mod retries;
mod rushes;
mod tasks;
mod unfit;

use std::collections::VecDeque;

use hopstep_protocol::{PeerId, TaskId, Ticket};
use rustc_hash::FxHashMap;

pub use self::aborts::{
    abandon_namesake, abandon_owned, abort_producer, abort_task, cancel_producer, cancel_task,
};
pub use self::backups::{
    backups_lost_peer, keep_only_attempt, look_at_executors, start_backups, take_over_attempt,
    withdraw_backup, withdraw_backups, withdrawn_backups,
};
pub use self::deadlines::{
    Deadline, check_deadline, expire_deadline, late, set_time_left, stop_deadline, time_left, watch_deadline,
};
pub use self::inherited::{
    extend_owners, inherit_task, overrule, prune_inherited, reclaim_returned_refs_from, takes_over_lost,
    unless_early,
};
pub use self::invariants::assert_invariants;
pub use self::joins::{
    adopt_end, drop_end, end_of_last, ends_of, hold_end, private_end, set_joining, take_joining,
};
pub use self::large_arguments::{LARGE_BYTES, send_arguments};
pub use self::large_results::{Cargo, drop_download_from, expect_pieces, take_piece};
pub use self::pins::note_return_of;
pub use self::placement::{dispatch, place_for_the_last_time, place_tasks};
pub use self::retries::{
    has_stored_retry, inherit_retries, retries_lost_peer, take_heard_of_retry, take_retry, tell_later_owners,
};
pub use self::tasks::{
    AttemptEnd, Owned, OwnedMut, OwnedState, allow_start, argument_ready, await_arguments,
    await_other_arguments, cancelled, change_launcher, fail, give_away, inherit_options, judge_lost_ref,
    launch, may_mend_refs, note_needed, own_for_actor, own_job, replace_call, retry_ended, retry_tasks_on,
    take_verdict,
};
pub use self::unfit::note_unfit;
use crate::agent::Records;

#[derive(Default)]
pub struct Owner<A: Records> {
    /// A task is here from its launch until its results are resolved.
    tasks: FxHashMap<TaskId, Box<Owned<A>>>,
    /// The sum of their `bytes`.
    argument_bytes: usize,
    /// Those that have just become free to go.
    unblocked: VecDeque<TaskId>,
    /// How many of those this turn has placed.
    placed: usize,
    /// Those for which no node has room.
    backlog: backlog::Backlog,
    backups: backups::Backups,
    unheard: retries::Unheard,
    unstored: retries::Unstored,
    rushes: rushes::Rushes,
    unfit: unfit::Unfit,
    lapses: pins::Lapses,
    uploads: Vec<large_arguments::Upload>,
    downloads: FxHashMap<PeerId, large_results::Download>,
    /// These go round a cell's near members, and round the rest.
    turn: usize,
    wide_turn: usize,
    last_node: crate::workers::thrift::LastNode,
    /// The share of the tasks to be spread that have lately stayed here.
    home_share: home_share::HomeShare,
}

read_only!(Owner<A>.tasks: FxHashMap<TaskId, Box<Owned<A>>>);

impl<A: Records> Owner<A> {
    /// Light clients keep to the node that they tried first, so they must not all begin at the same rank.
    pub fn new(me: PeerId) -> Self {
        Self { turn: usize::from((me.0 >> 16) as u16), ..Self::default() }
    }

    pub fn argument_bytes(&self) -> usize {
        self.argument_bytes
    }

    pub fn replace_held(&mut self, held: &mut crate::objects::Replacer) {
        self.tasks.values_mut().for_each(|owned| held.in_spec(&mut owned.spec));
    }

    /// How many tasks wait for a node with room.
    pub fn unsent(&self) -> usize {
        self.backlog.len()
    }

    /// The same, for each client.
    pub fn unsent_by_client(&self) -> impl Iterator<Item = (u64, usize)> {
        self.backlog.lengths()
    }

    /// Has the task placed as this turn ends, or soon, if it is ready by then.
    pub fn unblock(&mut self, task: TaskId) {
        self.unblocked.push_back(task);
    }

    pub fn is_settled(&self) -> bool {
        self.unblocked.is_empty() || self.placed == placement::PLACED_AT_ONCE
    }

    pub fn end_turn(&mut self) {
        self.placed = 0;
    }

    /// Whether the last turn has left tasks to place.
    pub fn is_behind(&self) -> bool {
        !self.unblocked.is_empty()
    }

    pub fn has_leftovers(&self) -> bool {
        !self.tasks.is_empty() || self.argument_bytes > 0 || !self.backups.is_empty()
    }

    #[inline]
    pub fn debug_mut(&mut self, task: TaskId) -> Option<OwnedMut<'_, A>> {
        self.tasks.get_mut(&task).map(|it| it.debug_mut())
    }

    /// The task has gone to this node by the agent's own message.
    pub fn note_sent(&mut self, task: TaskId, node: PeerId) {
        self.tasks.entry(task).and_modify(|owned| owned.state = OwnedState::Sent(node));
    }

    pub fn note_trail(&mut self, task: TaskId, place: (PeerId, Ticket)) {
        self.tasks.entry(task).and_modify(|owned| owned.trails.push(place));
    }

    /// The task's parent has ended without returning its ref. False if nothing would be lost with it.
    pub fn note_unread(&mut self, task: TaskId, parent: Ticket) -> bool {
        let owned = self
            .tasks
            .get_mut(&task)
            .filter(|it| !it.cancelled && !it.is_given_away && it.unread_by.is_none());
        owned.map(|owned| owned.unread_by = Some(parent)).is_some()
    }

    pub fn forbid_to_run(&mut self, task: TaskId) {
        self.tasks.entry(task).and_modify(|owned| owned.may_run = false);
    }

    /// This attempt of the task is next, or is on the node already, and each earlier one has used a retry.
    pub fn take_over(&mut self, task: TaskId, node: Option<PeerId>, attempt: u32) {
        if let Some(owned) = self.tasks.get_mut(&task) {
            (owned.state, owned.attempt, owned.retries_used) =
                (node.map_or(OwnedState::Ready, OwnedState::Sent), attempt, attempt.saturating_sub(1));
        }
    }

    /// Uses up one of the task's retries. False if none is left.
    pub fn spend_retry(&mut self, task: TaskId) -> bool {
        let Some(owned) = self.tasks.get_mut(&task) else { return false };
        let most = owned.spec.call.options.max_retries;
        let has_one = owned.retries_used < most;
        owned.retries_used += u32::from(has_one && most != u32::MAX);
        has_one
    }

    /// The task's next attempt gets a higher number than `last`.
    pub fn skip_attempts(&mut self, task: TaskId, last: u32) {
        self.tasks.entry(task).and_modify(|owned| owned.attempt = owned.attempt.max(last.saturating_add(1)));
    }

    pub fn has_backup(&self, task: TaskId) -> bool {
        self.backups.has(task)
    }
}

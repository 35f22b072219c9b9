//! The executor: it prepares each attempt that is sent here, gives it a slot and a worker, and sends its verdict.

mod admission;
mod attempts;
mod blocking_history;
mod confined;
mod deadlines;
mod departures;
mod drain;
mod fence;
mod intake;
mod invariants;
mod joins;
mod large_arguments;
mod large_results;
mod late_readers;
mod lingering;
mod memory;
mod paused_memory;
mod relief;
mod reservations;
mod running;
mod rushes;
mod shares;
mod slots;
mod stalls;
mod start_ups;
mod starting;
mod strays;
mod survivors;
mod taken;
mod trails;
mod unread;

use hopstep_protocol::peer::CancelMode;
use hopstep_protocol::{Function, JobId, ObjectId, PeerId, TaskId, Ticket};
use rustc_hash::FxHashMap;

pub use self::admission::{admit_if_stalled, take_needed};
pub use self::attempts::{
    Attempt, AttemptMut, AttemptState, abandon_attempts_of, abort_attempt, accept_run, add_child, add_refs,
    attempt_timed_out, change_owner, decline, finish, give_up, limit_loading, loading_timed_out, outcomes_of,
    prerequisite_ready, refs_in, remove_attempt, send_verdict, start_clock, take_start, unlist,
};
pub use self::confined::{end_confined, end_run, take_end_of_run};
pub use self::deadlines::{is_late, note_gap, take_late, time_left};
pub use self::departures::{announce_departure, end_departed_work, has_departed, take_departure};
pub use self::drain::{hand_on_queue, has_work};
pub use self::fence::{fence_lost_peer, look_for_lease, take_in_touch};
pub use self::invariants::assert_invariants;
pub use self::joins::{count_joiner, is_childless, join, note_lost_child};
pub use self::large_arguments::take_arguments;
pub use self::large_results::send_in_pieces;
pub use self::late_readers::retire_late_reader;
pub use self::memory::{MemoryUse, on_memory};
pub use self::paused_memory::is_over_pause_budget;
pub use self::relief::on_spilled;
pub use self::running::{attempts_on, begin_wait, end_wait, leave_worker, note_started, on_worker_exit};
pub use self::slots::{
    busy_in_production, enqueue, fill_slots, has_light_client, is_stocked, is_ticking, most_busy,
    take_offers_back, tick, unschedule,
};
pub use self::stalls::{note_poll, take_holds_up};
pub use self::start_ups::{report_start_up, take_starting_up};
pub use self::starting::start_elsewhere;
pub use self::strays::{cancel_below, cancel_everywhere, send_cancels};
pub use self::survivors::{
    ask_for_heirs, forget_survivor, hand_survivor_to, offer_survivors, survivors_lost_peer,
};
pub use self::taken::{note_taken, runs_again_for_taken};
pub use self::trails::{
    as_descendant, clear_trails, note_broken, note_out_of_sight, on_trail_message, parent_of,
    trails_lost_peer,
};
pub use self::unread::{
    cover_some, cover_soon, forget_unread_on, note_covered, note_uncovered, note_unread_ended,
    on_unread_message, report_lost_child, report_lost_input, take_cover, unread_lost_peer,
};
use crate::agent::Records;

#[derive(Default)]
pub struct Executor<A: Records> {
    /// An attempt is here from its arrival until its thread has ended.
    attempts: FxHashMap<Ticket, Box<Attempt<A>>>,
    /// Those that have no verdict yet, by their owner and its name for them.
    tickets: FxHashMap<(PeerId, TaskId), Ticket>,
    blocking_history: blocking_history::BlockingHistories,
    admission: admission::Admission,
    relief: relief::Relief,
    lingering: lingering::Lingering,
    late_readers: late_readers::LateReaders,
    intake: intake::Intake,
    rushes: rushes::Rushes,
    fence: fence::Fence,
    start_ups: start_ups::StartUps,
    trails: trails::Trails,
    unread: unread::Unread,
    strays: strays::Strays,
    departures: departures::Departures,
    survivors: survivors::Survivors,
}

read_only!(Executor<A>.attempts: FxHashMap<Ticket, Box<Attempt<A>>>);

impl<A: Records> Executor<A> {
    /// A client's own code counts as an attempt.
    pub fn new(me: PeerId) -> Self {
        let own_code = me.is_guest().then(|| (Ticket::CLIENT, Attempt::client(me)));
        Self { attempts: own_code.into_iter().collect(), ..Self::default() }
    }

    /// The attempt that its owner's messages about the task reach.
    pub fn ticket_of(&self, owner: PeerId, task: TaskId) -> Option<Ticket> {
        self.tickets.get(&(owner, task)).copied()
    }

    /// Every attempt that has no verdict yet, with its owner and task.
    pub fn listed(&self) -> impl Iterator<Item = ((PeerId, TaskId), Ticket)> {
        self.tickets.iter().map(|(name, ticket)| (*name, *ticket))
    }

    /// Whether the attempt can still launch tasks and return refs.
    pub fn is_working(&self, ticket: Ticket) -> bool {
        self.attempts.get(&ticket).is_some_and(|attempt| !attempt.given_up)
    }

    /// Whether the attempt is an actor's, which has no retry that could keep its state.
    pub fn is_instance(&self, ticket: Ticket) -> bool {
        self.attempts.get(&ticket).is_some_and(|attempt| attempt.spec.call.options.life().is_some())
    }

    /// This client has launched it.
    pub fn note_job(&mut self, job: JobId) {
        self.departures.own_last_job = self.departures.own_last_job.max(Some(job));
    }

    /// Says how the attempt is to be cancelled, if it is.
    pub fn set_cancel_mode(&mut self, owner: PeerId, task: TaskId, cancel_mode: CancelMode) {
        let attempt = self.ticket_of(owner, task).and_then(|ticket| self.attempts.get_mut(&ticket));
        attempt.into_iter().for_each(|attempt| attempt.cancel_mode = cancel_mode);
    }

    /// Whether calls of the function have lately blocked here.
    pub fn may_block(&self, function: Function) -> bool {
        self.blocking_history.of(function).may_block()
    }

    pub fn note_long_turn(&mut self, function: Function) {
        self.blocking_history.note_long_turn(function);
    }

    /// Whether processes or memory are scarce here.
    pub fn is_crowded(&self) -> bool {
        self.admission.is_crowded()
    }

    /// How many attempts wait for a process or for memory.
    pub fn deferred(&self) -> usize {
        self.deferred_by_client().map(|(_, count)| count as usize).sum()
    }

    pub fn deferred_by_client(&self) -> impl Iterator<Item = (u64, u32)> {
        self.admission.deferred_by_client()
    }

    /// The bytes that a new task could reserve with `memory=`.
    pub fn reservable(&self) -> u64 {
        self.admission.reservations.left()
    }

    /// The bytes that attempts have reserved with `memory=`.
    pub fn reserved(&self) -> u64 {
        self.admission.reservations.total().try_into().unwrap_or(u64::MAX)
    }

    /// Of the first `most` deferred attempts, those that lack memory.
    pub fn short_of_memory(&self, most: usize) -> impl Iterator<Item = Ticket> {
        let lacks = |it: &Ticket| !self.admission.reservations.has_room(*it, &self.attempts[it].spec);
        self.admission.deferred().take(most).filter(lacks)
    }

    pub fn has_leftovers(&self) -> bool {
        !self.tickets.is_empty()
            || !self.admission.is_empty()
            || !self.start_ups.is_empty()
            || !self.trails.is_empty()
            || !self.unread.is_empty()
            || !self.survivors.is_empty()
    }

    #[inline]
    pub fn debug_mut(&mut self, ticket: Ticket) -> Option<AttemptMut<'_, A>> {
        self.attempts.get_mut(&ticket).map(|it| it.debug_mut())
    }

    /// An attempt that is in no queue and has no worker waits for `prerequisite_ready`, and for nothing else.
    pub fn prepare_again(&mut self, ticket: Ticket) {
        self.attempts.entry(ticket).and_modify(|attempt| attempt.state = AttemptState::Preparing(1));
    }

    /// An attempt that has just given up its memory is the next to get it.
    pub fn keep_place(&mut self, ticket: Ticket) {
        if let Some(attempt) =
            self.attempts.get(&ticket).filter(|it| it.spec.call.options.process().memory > 0)
        {
            self.admission.reservations.note_wanted(ticket, &attempt.spec);
        }
    }

    /// Sets an environment variable for an attempt that is yet to be queued.
    pub fn set_variable(&mut self, ticket: Ticket, name: &str, value: String) {
        if let Some(attempt) = self.attempts.get_mut(&ticket) {
            let options = &mut std::sync::Arc::make_mut(&mut attempt.spec).call.options;
            options.change_process(|process| _ = process.env.insert(name.into(), value));
        }
    }

    /// An attempt that is preparing waits for one more `prerequisite_ready`.
    pub fn add_prerequisite(&mut self, ticket: Ticket) {
        if let Some(AttemptState::Preparing(missing)) = self.attempts.get_mut(&ticket).map(|it| &mut it.state)
        {
            *missing += 1;
        }
    }

    /// Has the attempt claim its read of this argument, if it has the value already.
    #[cfg(feature = "debugger")]
    pub fn set_arbiter(&mut self, ticket: Ticket, id: ObjectId, arbiter: PeerId) {
        let Some(attempt) = self.attempts.get_mut(&ticket) else { return };
        let deps = attempt.spec.call.deps.iter().zip(&mut attempt.deps).filter(|(dep, _)| **dep == id);
        deps.flat_map(|(_, value)| value).for_each(|value| value.arbiter = Some(arbiter));
    }

    /// Those of the attempt's arguments whose reads must be claimed, and where. Each is given only once.
    pub fn take_arbiters(&mut self, ticket: Ticket) -> Vec<(ObjectId, PeerId)> {
        let Some(attempt) = self.attempts.get_mut(&ticket) else { return Vec::new() };
        let deps = attempt.spec.call.deps.iter().zip(attempt.deps.iter_mut().flatten());
        deps.filter_map(|(id, value)| Some((*id, value.take_arbiter()?))).collect()
    }
}

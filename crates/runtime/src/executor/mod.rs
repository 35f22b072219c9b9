//! The executor: it prepares each attempt that is sent here, gives it a slot and a worker, and sends its verdict.

mod admission;
mod attempts;
mod drain;
mod habits;
mod intake;
mod memory;
mod running;
mod shares;
mod slots;
mod starting;

use hopstep_protocol::peer::Manner;
use hopstep_protocol::{Function, PeerId, TaskId, Ticket};
use rustc_hash::FxHashMap;

pub(crate) use self::admission::{admit_if_stalled, take_needed};
pub use self::attempts::{Attempt, AttemptState};
pub(crate) use self::attempts::{
    abandon_attempts_of, abort_attempt, accept_run, add_child, attempt_timed_out, finish, give_up,
    prerequisite_ready, start_clock,
};
#[cfg(feature = "debugger")]
pub use self::attempts::{outcomes_of, refs_in};
#[cfg(feature = "debugger")]
pub(crate) use self::attempts::{remove_attempt, send_verdict, unlist};
pub(crate) use self::drain::{hand_on_queue, has_work};
pub use self::memory::MemoryUse;
pub(crate) use self::memory::on_memory;
#[cfg(feature = "debugger")]
pub(crate) use self::running::leave_worker;
pub(crate) use self::running::{attempts_on, begin_wait, end_wait, note_started, on_worker_exit};
pub(crate) use self::slots::{
    busy_in_production, fill_slots, is_stocked, is_ticking, take_offers_back, tick,
};
#[cfg(feature = "debugger")]
pub(crate) use self::slots::{enqueue, unschedule};

#[derive(Default)]
pub struct Executor {
    /// An attempt is here from its arrival until its thread has ended.
    attempts: FxHashMap<Ticket, Box<Attempt>>,
    /// Those that have no verdict yet, by their owner and its name for them.
    tickets: FxHashMap<(PeerId, TaskId), Ticket>,
    habits: habits::Habits,
    admission: admission::Admission,
    intake: intake::Intake,
}

read_only!(Executor.attempts: FxHashMap<Ticket, Box<Attempt>>);

impl Executor {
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

    /// From now on, this owner's messages about the task reach the attempt.
    #[cfg(feature = "debugger")]
    pub fn list(&mut self, ticket: Ticket, owner: PeerId, task: TaskId) {
        self.tickets.insert((owner, task), ticket);
    }

    /// Whether the attempt can still launch tasks and return refs.
    pub fn is_working(&self, ticket: Ticket) -> bool {
        self.attempts.get(&ticket).is_some_and(|attempt| !attempt.given_up)
    }

    /// Gives the number of this launch among the attempt's. A client's own code counts none.
    #[cfg(feature = "debugger")]
    pub fn count_launch(&mut self, by: Ticket) -> u32 {
        self.attempts.get_mut(&by).filter(|_| by != Ticket::CLIENT).map_or(0, |parent| parent.count_launch())
    }

    /// The same for a submit.
    #[cfg(feature = "debugger")]
    pub fn count_submit(&mut self, by: Ticket) -> Option<u32> {
        let submitter = self.attempts.get_mut(&by).filter(|_| by != Ticket::CLIENT)?;
        submitter.submits = submitter.submits.wrapping_add(1);
        Some(submitter.submits)
    }

    /// Says how the attempt is to be cancelled, if it is. False if there is no such attempt here.
    pub fn set_manner(&mut self, owner: PeerId, task: TaskId, manner: Manner) -> bool {
        let attempt = self.ticket_of(owner, task).and_then(|ticket| self.attempts.get_mut(&ticket));
        attempt.map(|attempt| attempt.manner = manner).is_some()
    }

    /// Whether calls of the function have lately blocked here.
    pub fn may_block(&self, function: Function) -> bool {
        self.habits.of(function).may_block()
    }

    pub fn note_long_turn(&mut self, function: Function) {
        self.habits.note_long_turn(function);
    }

    /// How many attempts wait for a process or for memory.
    pub fn deferred(&self) -> usize {
        self.admission.deferred()
    }

    pub fn has_leftovers(&self) -> bool {
        !self.tickets.is_empty() || !self.admission.is_empty()
    }
}

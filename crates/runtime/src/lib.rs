//! Ownership, placement, retries and timers, as a state machine.
//!
//! A driver calls `set_time`, then any number of `on_*` methods, then `settle`. It then flushes what the
//! host has queued, and sleeps until more input comes or `next_wake` is due.
//!
//! A runtime talks to itself as to any other peer, so a local task takes the same path as a remote one.

/// Lets the other parts read a part's table, as `runtime.objects.get(&id)`. Only the part itself can change it.
macro_rules! read_only {
    ($part:ident$(<$agent:ident>)?.$field:ident: $table:ty) => {
        impl$(<$agent: Records>)? std::ops::Deref for $part$(<$agent>)? {
            type Target = $table;

            fn deref(&self) -> &$table {
                &self.$field
            }
        }


    };
}

mod actors;
mod agent;
mod blobs;
mod cluster;
mod counts;
mod executor;
mod failures;
mod host;
mod input;
mod lanes;
mod logs;
mod objects;
mod output;
mod owner;
mod queue;
mod receipts;
mod ref_map;
mod requests;
mod resources;
mod room;
mod saved;
mod status;
mod survey;
mod tapes;
mod timers;
pub mod warming;
mod workers;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

pub use agent::{
    Agent, DebugAttempt, DebugObject, DebugRequest, DebugTask, NoAgent, Recipient, Records, view,
};
pub use executor::MemoryUse;
use hopstep_protocol::peer::Message;
use hopstep_protocol::{PeerId, Ticket};
pub use host::Host;
use rand::SeedableRng;
use rand::rngs::SmallRng;
pub use survey::{StackOrder, Totals};

use crate::cluster::{arrival_rate, balance, cells, moves, outbox, peers, waiting};
use crate::timers::Alarm;

pub struct Settings {
    pub me: PeerId,
    /// A node's name, or "client".
    pub name: String,
    /// 0 for a client, whose own process is `WorkerId::CLIENT` from the start.
    pub slots: u32,
    /// Whose jobs a client launches.
    pub user: String,
    pub seed: u64,
}

/// Gauges, and counters since the start.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stats {
    pub tasks_finished: u64,
    pub tasks_retried: u64,
    pub tasks_backed_up: u64,
    pub tasks_owned: u64,
    pub tasks_queued: u64,
    pub tasks_alive: u64,
    pub tasks_paused: u64,
    pub objects: u64,
    pub workers: u64,
    pub workers_started: u64,
    /// Of the large values and code that nodes pass on, repeats too.
    pub copied_bytes: u64,
    pub sessions: u64,
    /// The saved jobs of this node whose results have been stored.
    pub saved_jobs_finished: u64,
    /// Those of them that have failed. A cancelled one has not.
    pub saved_jobs_failed: u64,
}

/// The state of every part. Only a part's own functions change its state: its `mod.rs` lists those that others call.
///
/// Drivers use the methods and `host`. The other public fields are for the agent.
pub struct Runtime<H: Host> {
    pub host: H,
    pub me: PeerId,
    pub name: String,
    pub slots: u32,
    pub user: String,
    pub now: Duration,
    /// The last long gap between two turns. A message may have waited in a socket for all of it.
    gap: Range<Duration>,
    pub random: SmallRng,
    /// The last number given to a ticket, a request, a gathering or a claim.
    serial: u64,
    /// Messages to this runtime from itself.
    inbox: VecDeque<Message>,
    pub timers: timers::Timers<<H::Agent as Records>::Alarm>,
    pub peers: peers::Peers,
    balance: balance::Balance,
    waiting: waiting::Waiting,
    cells: cells::Cells,
    moves: moves::Moves,
    arrival_rate: arrival_rate::ArrivalRate,
    outbox: outbox::Outbox,
    pub warming: warming::Warming,
    pub blobs: blobs::Blobs,

    pub owner: owner::Owner<H::Agent>,
    pub executor: executor::Executor<H::Agent>,
    pub objects: objects::Objects<H::Agent>,
    pub workers: workers::Workers,
    /// The executor's queues and the workers' lists, which are kept together for each lane.
    pub lanes: lanes::Lanes,
    pub requests: requests::Requests<H::Agent>,
    pub room: room::Room,
    pub saved: saved::Saved<H::Agent>,
    pub gatherings: saved::Gatherings,

    actors: actors::Actors,
    ledger: resources::Ledger,
    surveys: survey::Surveys,
    receipts: receipts::Receipts,
    cancelled_jobs: survey::CancelledJobs,
    logs: logs::Logs,
    failures: failures::Failures,
    tapes: tapes::Tapes,

    tally: survey::Tally,
    counters: Stats,
    pub agent: H::Agent,
}

impl<H: Host> Runtime<H> {
    pub fn new(settings: Settings, host: H) -> Self {
        Self {
            host,
            me: settings.me,
            name: settings.name,
            slots: settings.slots,
            user: settings.user,
            now: Duration::ZERO,
            gap: Range::default(),
            random: SmallRng::seed_from_u64(settings.seed),
            serial: Ticket::CLIENT.0,
            inbox: VecDeque::new(),
            timers: Default::default(),
            peers: Default::default(),
            balance: Default::default(),
            waiting: Default::default(),
            cells: Default::default(),
            moves: Default::default(),
            arrival_rate: Default::default(),
            outbox: Default::default(),
            warming: Default::default(),
            blobs: Default::default(),
            objects: Default::default(),
            requests: Default::default(),
            gatherings: Default::default(),
            saved: Default::default(),
            owner: owner::Owner::new(settings.me),
            room: Default::default(),
            executor: executor::Executor::new(settings.me),
            lanes: Default::default(),
            workers: workers::Workers::new(settings.me),
            actors: Default::default(),
            ledger: Default::default(),
            surveys: Default::default(),
            receipts: Default::default(),
            cancelled_jobs: Default::default(),
            logs: Default::default(),
            failures: Default::default(),
            tapes: Default::default(),
            tally: Default::default(),
            counters: Stats::default(),
            agent: Default::default(),
        }
    }

    /// Time since any fixed moment. It never goes back.
    pub fn set_time(&mut self, now: Duration) {
        self.now = now;
        self.lanes.set_time(now);
        self.arrival_rate.advance(now, self.slots);
    }

    /// `set_time`, for a driver with sockets. A process that wakes from a freeze sees the time before it sees those,
    /// where a result or a hold may wait.
    pub fn wake(&mut self, now: Duration) {
        self.timers.put_off_if_stalled(self.now, now);
        executor::note_gap(self, now);
        self.set_time(now);
    }

    /// Fires due timers, places ready tasks and fills workers.
    pub fn settle(&mut self) {
        self.agent.sleep_if_idle();
        // After a stall, a hold and the timer that it should have stopped come due in the same turn.
        agent::settle(self);
        while let Some(alarm) = self.timers.pop_due(self.now) {
            self.ring(alarm);
        }
        loop {
            while let Some(message) = self.inbox.pop_front() {
                self.on_message(self.me, message);
            }
            objects::release_secured_results(self);
            owner::place_tasks(self);
            actors::settle(self);
            if !self.inbox.is_empty() {
                continue;
            }
            executor::fill_slots(self);
            balance::balance_load(self);
            moves::fill_vacancies(self);
            objects::free_unheld(self);
            agent::settle(self);
            if self.inbox.is_empty()
                && self.owner.is_settled()
                && self.objects.is_settled()
                && self.actors.is_settled()
            {
                break;
            }
        }
        self.owner.end_turn();
        outbox::release_outbox(self);
        balance::report_load(self);
        blobs::sweep_blobs(self);
        self.failures.expire(self.now);
        self.tapes.expire(self.now);
    }

    fn ring(&mut self, alarm: Alarm<<H::Agent as Records>::Alarm>) {
        match alarm {
            Alarm::Request(request) => requests::request_timed_out(self, request),
            Alarm::Loading(ticket) => executor::loading_timed_out(self, ticket),
            Alarm::StartUp(ticket) => executor::report_start_up(self, ticket),
            Alarm::Attempt(ticket) => executor::attempt_timed_out(self, ticket),
            Alarm::Deadline(task) => owner::check_deadline(self, task),
            Alarm::Tick => executor::tick(self),
            // The end of the turn finds it no longer set.
            Alarm::Outbox | Alarm::Contents(_) => {}
            Alarm::Balance | Alarm::Deadlock => self.balance.note_input(),
            Alarm::Waiting => waiting::tell_owners(self),
            Alarm::Moves => moves::look_again(self),
            Alarm::Cells => cells::look(self),
            Alarm::Keeper => cells::redraw(self),
            Alarm::Stuck(worker) => workers::check_stuck(self, worker),
            Alarm::Parked(worker) => workers::look_at_parked(self, worker),
            Alarm::Admission => executor::admit_if_stalled(self),
            Alarm::Actors => actors::look_again(self),
            Alarm::Fence => executor::look_for_lease(self),
            Alarm::Trails => executor::clear_trails(self),
            Alarm::Unread(node) => executor::forget_unread_on(self, node),
            Alarm::Strays => executor::send_cancels(self),
            Alarm::Departures => executor::end_departed_work(self),
            Alarm::Survivors => executor::ask_for_heirs(self),
            Alarm::Arguments => owner::send_arguments(self),
            Alarm::Pieces => objects::send_pieces(self),
            Alarm::Copies => objects::check_copies(self),
            Alarm::Blob(id) => blobs::ask_another_client(self, id),
            Alarm::Reap => workers::reap_workers(self),
            Alarm::Exits => workers::retire_some(self),
            Alarm::Warming => warming::look_again(self),
            Alarm::Warmed(node, client) => warming::stop_awaiting(self, node, client),
            Alarm::Leftovers => objects::release_leftovers(self),
            Alarm::Release(object) => objects::release(self, object),
            Alarm::Unclaimed(later_owner) => objects::release_returned_refs_of(self, later_owner),
            Alarm::NoRoom(object) => objects::ask_again_for_value(self, object),
            Alarm::Echo(gathering) => saved::send_echo(self, gathering),
            Alarm::Cover => executor::cover_some(self),
            Alarm::Standbys => objects::look_at_standbys(self),
            Alarm::Titles => objects::ask_again_for_titles(self),
            Alarm::Unplaceable(task) => owner::place_for_the_last_time(self, task),
            Alarm::Executors => owner::look_at_executors(self),
            Alarm::Room => room::wake_launchers(self),
            Alarm::SlowSave(job) => saved::free_submitters_slots(self, job),
            Alarm::Jobs => saved::ask_again_for_jobs(self),
            Alarm::Receipts => receipts::send_again(self),
            Alarm::Survey(id) => survey::end_survey(self, id),
            Alarm::CancelledJob(job) => self.cancelled_jobs.forget(job),
            Alarm::Agent(alarm) => agent::alarm(self, alarm),
        }
    }

    pub fn next_wake(&self) -> Option<Duration> {
        if self.owner.is_behind() { Some(self.now) } else { self.timers.next() }
    }

    pub fn send(&mut self, to: PeerId, message: Message) {
        if to == self.me {
            self.inbox.push_back(message);
        } else if !self.peers.is_gone(to) {
            outbox::send_now(self, to, message);
        }
    }

    pub fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }
}

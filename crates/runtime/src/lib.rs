//! Ownership, placement, retries, timers and the debug agent, as a state machine.
//!
//! A driver calls `set_time`, then any number of `on_*` methods, then `settle`. It then flushes what the
//! host has queued, and sleeps until more input comes or `next_wake` is due.
//!
//! A runtime talks to itself as to any other peer, so a local task takes the same path as a remote one.

mod admission;
#[cfg_attr(feature = "debugger", path = "agent/mod.rs")]
#[cfg_attr(not(feature = "debugger"), path = "no_agent.rs")]
mod agent;
mod backlog;
mod backups;
mod balance;
mod blobs;
mod cancel;
mod copies;
mod drain;
mod estate;
mod executor;
mod failures;
mod habits;
mod host;
mod input;
mod intake;
mod lag;
mod lanes;
mod leftovers;
mod loaded;
mod loans;
mod memory;
mod objects;
mod outbox;
mod output;
mod owner;
mod peers;
mod placement;
mod queue;
mod requests;
mod room;
mod saved;
mod seal;
mod shares;
mod slots;
mod starting;
mod succession;
mod survey;
mod tempo;
mod timers;
mod unread;
mod usage;
mod worker;
mod workers;

use std::collections::VecDeque;
use std::time::Duration;

use hopstep_protocol::peer::Message;
use hopstep_protocol::{ObjectId, PeerId, TaskId, Ticket, WorkerId};
pub use host::Host;
pub use memory::MemoryUse;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rustc_hash::FxHashMap;
pub use usage::Totals;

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
    pub sessions: u64,
}

pub struct Runtime<H> {
    pub host: H,
    me: PeerId,
    name: String,
    slots: u32,
    user: String,
    now: Duration,
    random: SmallRng,
    /// The last number given to a ticket, a request, a seal or a claim.
    serial: u64,
    /// Messages to this runtime from itself.
    inbox: VecDeque<Message>,
    timers: timers::Timers,
    peers: peers::Peers,
    balance: balance::Balance,
    tempo: tempo::Tempo,
    outbox: outbox::Outbox,
    blobs: blobs::Blobs,
    copies: copies::Copies,

    objects: FxHashMap<ObjectId, objects::Object>,
    /// Objects to free at the end of the turn, unless something holds them by then.
    unheld: Vec<ObjectId>,
    /// The heirlooms that are kept for each lost heir.
    unclaimed: FxHashMap<PeerId, Vec<ObjectId>>,
    requests: FxHashMap<u64, requests::Request>,
    seals: FxHashMap<u64, seal::Seal>,
    saved: saved::Saved,

    owned: FxHashMap<TaskId, Box<owner::Owned>>,
    owned_bytes: usize,
    backups: backups::Backups,
    room: room::Room,
    /// Owned tasks that have just become free to go.
    unblocked: VecDeque<TaskId>,
    /// Owned tasks for which no node has room.
    backlog: backlog::Backlog,

    attempts: FxHashMap<Ticket, Box<executor::Attempt>>,
    tickets: FxHashMap<(PeerId, TaskId), Ticket>,
    lanes: lanes::Lanes,
    habits: habits::Habits,
    admission: admission::Admission,
    intake: intake::Intake,
    workers: FxHashMap<WorkerId, worker::Worker>,
    last_worker: u32,

    surveys: survey::Surveys,
    cancelled_jobs: cancel::CancelledJobs,
    failures: failures::Failures,
    unread: unread::Unread,
    tally: usage::Tally,
    counters: Stats,
    agent: agent::Agent,
}

impl<H: Host> Runtime<H> {
    pub fn new(settings: Settings, host: H) -> Self {
        let mut runtime = Self {
            host,
            me: settings.me,
            name: settings.name,
            slots: settings.slots,
            user: settings.user,
            now: Duration::ZERO,
            random: SmallRng::seed_from_u64(settings.seed),
            serial: Ticket::CLIENT.0,
            inbox: VecDeque::new(),
            timers: Default::default(),
            peers: Default::default(),
            balance: Default::default(),
            tempo: Default::default(),
            outbox: Default::default(),
            blobs: Default::default(),
            copies: Default::default(),
            objects: Default::default(),
            unheld: Vec::new(),
            unclaimed: Default::default(),
            requests: Default::default(),
            seals: Default::default(),
            saved: Default::default(),
            owned: Default::default(),
            owned_bytes: 0,
            backups: Default::default(),
            room: Default::default(),
            unblocked: VecDeque::new(),
            backlog: Default::default(),
            attempts: Default::default(),
            tickets: Default::default(),
            lanes: Default::default(),
            habits: Default::default(),
            admission: Default::default(),
            intake: Default::default(),
            workers: Default::default(),
            last_worker: WorkerId::CLIENT.0,
            surveys: Default::default(),
            cancelled_jobs: Default::default(),
            failures: Default::default(),
            unread: Default::default(),
            tally: Default::default(),
            counters: Stats::default(),
            agent: Default::default(),
        };
        if runtime.me.is_guest() {
            runtime.workers.insert(WorkerId::CLIENT, worker::Worker::client());
            runtime.attempts.insert(Ticket::CLIENT, executor::Attempt::client(runtime.me));
        }
        runtime
    }

    /// Time since any fixed moment. It never goes back.
    pub fn set_time(&mut self, now: Duration) {
        (self.now, self.lanes.now) = (now, now);
        self.tempo.advance(now, self.slots);
    }

    /// Fires due timers, places ready tasks and fills workers.
    pub fn settle(&mut self) {
        // After a stall, a hold and the timer that it should have stopped come due in the same turn.
        self.spread_holds();
        while let Some(alarm) = self.timers.pop_due(self.now) {
            self.ring(alarm);
        }
        loop {
            while let Some(message) = self.inbox.pop_front() {
                self.on_message(self.me, message);
            }
            self.place_tasks();
            if !self.inbox.is_empty() {
                continue;
            }
            self.fill_slots();
            self.balance_load();
            self.free_unheld();
            self.spread_holds();
            if self.inbox.is_empty() && self.unblocked.is_empty() && self.unheld.is_empty() {
                break;
            }
        }
        self.release_outbox();
        self.report_load();
        self.sweep_blobs();
        self.failures.expire(self.now);
    }

    fn ring(&mut self, alarm: Alarm) {
        match alarm {
            Alarm::Request(request) => self.request_timed_out(request),
            Alarm::Attempt(ticket) => self.attempt_timed_out(ticket),
            Alarm::Tick => self.tick(),
            // The end of the turn finds it no longer set.
            Alarm::Outbox => {}
            Alarm::Balance | Alarm::Deadlock => self.balance.note_input(),
            Alarm::Stuck(worker) => self.check_stuck(worker),
            Alarm::Admission => self.admit_if_stalled(),
            Alarm::Copies => self.check_copies(),
            Alarm::Reap => self.reap_workers(),
            Alarm::Release(object) => self.release(object),
            Alarm::Unclaimed(heir) => self.release_heirlooms_of(heir),
            Alarm::Unplaceable(task) => self.place_for_the_last_time(task),
            Alarm::Executors => self.look_at_executors(),
            Alarm::Room => self.wake_launchers(),
            Alarm::Jobs => self.ask_again_for_jobs(),
            Alarm::Survey(id) => self.end_survey(id),
            Alarm::CancelledJob(job) => self.cancelled_jobs.forget(job),
            #[cfg(feature = "debugger")]
            Alarm::Agent(alarm) => self.ring_agent(alarm),
        }
    }

    pub fn next_wake(&self) -> Option<Duration> {
        self.timers.next()
    }

    pub fn stats(&self) -> Stats {
        let own_process = usize::from(self.me.is_guest());
        let (sessions, tasks_paused) = self.sessions_and_pauses();
        Stats {
            tasks_owned: self.owned.len() as u64,
            tasks_queued: (self.lanes.queued() + self.admission.deferred()) as u64,
            tasks_alive: (self.attempts.len() - own_process) as u64,
            objects: self.objects.len() as u64,
            workers: (self.workers.len() - own_process) as u64,
            sessions,
            tasks_paused,
            ..self.counters
        }
    }

    fn send(&mut self, to: PeerId, message: Message) {
        if to == self.me {
            self.inbox.push_back(message);
        } else if !self.peers.is_gone(to) {
            self.send_now(to, message);
        }
    }

    fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }
}

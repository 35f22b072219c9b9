//! What a driver can ask of a runtime.

use hopstep_protocol::WorkerId;
use hopstep_protocol::worker::Readiness;

use crate::cluster::balance;
use crate::workers::Life;
use crate::{Host, Runtime, Stats, Totals, agent, executor, objects, owner, room, survey};

impl<H: Host> Runtime<H> {
    /// For tests, after `settle`. It visits every record.
    pub fn assert_invariants(&self) {
        owner::assert_invariants(self);
        executor::assert_invariants(self);
        objects::assert_invariants(self);
    }

    /// The tables that are not empty. Some minutes after the last work and the last ref have gone, none is.
    pub fn leftovers(&self) -> Vec<&'static str> {
        let stats = self.stats();
        let tables = [
            ("tasks", !self.owner.has_leftovers()),
            ("room", self.room.is_empty()),
            ("attempts", stats.tasks_alive == 0 && !self.executor.has_leftovers()),
            ("objects", !self.objects.has_leftovers()),
            ("loans", !self.objects.has_loans()),
            ("workers", stats.workers == 0),
            ("requests", self.requests.is_empty()),
            ("saved jobs", self.gatherings.is_empty() && self.saved.is_empty()),
            ("timers", self.next_wake().is_none()),
            ("sessions", stats.sessions == 0),
            ("steps and claims", !agent::has_leftovers(self)),
        ];
        tables.into_iter().filter(|(_, is_empty)| !is_empty).map(|(name, _)| name).collect()
    }

    /// Whether another peer holds a ref of this one's, which it may have yet to read.
    pub fn has_loans(&self) -> bool {
        self.objects.has_loans()
    }

    pub fn is_relied_on(&self) -> bool {
        let in_wills = crate::actors::loans_in_wills(self);
        self.objects.is_relied_on(|peer, id| {
            crate::actors::is_heritable(self, id.0) || in_wills.contains(&(peer, id))
        })
    }

    pub fn stats(&self) -> Stats {
        let own_process = usize::from(self.me.is_guest());
        let (sessions, tasks_paused) = agent::sessions_and_pauses(self);
        Stats {
            tasks_owned: self.owner.len() as u64,
            tasks_queued: (self.lanes.queued() + self.executor.deferred()) as u64,
            tasks_alive: (self.executor.len() - own_process) as u64,
            objects: self.objects.len() as u64,
            workers: (self.workers.len() - own_process) as u64,
            workers_started: self.workers.count_started().into(),
            sessions,
            tasks_paused,
            ..self.counters
        }
    }

    /// How many tasks have finished here, and how many objects there are. Unlike `stats`, it visits no record.
    pub fn progress(&self) -> (u64, u64) {
        (self.counters.tasks_finished, self.objects.len() as u64)
    }

    /// Whether every slot is busy, so that a task which arrived now could not start.
    pub fn is_saturated(&self) -> bool {
        balance::is_saturated(self)
    }

    /// Tasks that have lately come here, in a second and for each slot.
    pub fn arrival_rate(&self) -> u32 {
        self.arrival_rate.rate()
    }

    /// Whether this node's end would make any task run again.
    pub fn has_work(&self) -> bool {
        executor::has_work(self)
    }

    /// Whether work waits in a worker, so that the runtime is woken every tick.
    pub fn is_ticking(&self) -> bool {
        executor::is_ticking(self)
    }

    /// Whether every slot has its next task waiting in its worker, so that nothing is gained by waking at once.
    pub fn is_stocked(&self) -> bool {
        executor::is_stocked(self)
    }

    /// Whether its one slot runs a stream of short tasks, none of them a light client's.
    pub fn keeps_one_core_busy(&self) -> bool {
        self.slots == 1 && self.arrival_rate.is_at_longest_run() && !executor::has_light_client(self)
    }

    /// How many workers have a task to run, if all of them take short turns on one core and a tick is due. Otherwise 0.
    pub fn workers_at_home(&self) -> u32 {
        let busy = self.lanes.busy();
        let is_plain = |id| {
            self.workers.get(id).is_some_and(|it| {
                let is_quick =
                    it.readiness == Readiness::Ready && it.is_quick && !it.is_in_long_turn(self.now);
                is_quick && it.lane.is_production() && !it.profile.is_shared && it.milli_cpus >= 1000
            })
        };
        if self.is_ticking() && self.keeps_one_core_busy() && busy.iter().all(is_plain) {
            busy.len() as u32
        } else {
            0
        }
    }

    /// The next worker, in turn, that nothing but its machine keeps from answering at once.
    pub fn worker_to_time(&self, last: WorkerId) -> Option<WorkerId> {
        let sound = self.workers.iter().filter(|(_, it)| {
            let is_plain = it.lane.is_production() && !it.profile.is_low;
            is_plain && it.life == Life::Serving && it.readiness == Readiness::Ready
        });
        sound.map(|(id, _)| *id).min_by_key(|id| (*id <= last, *id))
    }

    /// Whether some client's work is waited for one hop at a time.
    pub fn has_light_client(&self) -> bool {
        executor::has_light_client(self)
    }

    pub fn is_overloaded(&self) -> bool {
        room::is_overloaded(self)
    }

    pub fn totals(&self) -> Totals {
        survey::totals(self)
    }
}

//! What a worker's attempts do to it. Its counts, and its place in its lane's lists, change together.

use std::time::Duration;

use hopstep_protocol::worker::{BRIEF_TURN, OfferCell};
use hopstep_protocol::{Call, Ticket, WorkerId};

use super::{Circle, Worker, Workers};
use crate::lanes::Lanes;

/// Any that was woken before so many others has probably run.
const MOST_ENDING: usize = 8;

/// How an offered attempt is to run.
#[derive(Clone, Copy)]
pub struct Turn {
    pub may_block: bool,
    /// It takes no slot.
    pub is_aside: bool,
    pub depth: u32,
    pub circle: Circle,
    pub now: Duration,
}

/// An attempt of which one thread has stopped waiting.
#[derive(Clone, Copy)]
pub struct Waking {
    pub was_runnable: bool,
    pub is_runnable: bool,
    pub milli_cpus: u32,
    /// It is likely to block again or end at once.
    pub is_brief: bool,
}

/// An attempt that has ended, or whose offer was taken back.
#[derive(Clone, Copy)]
pub struct Leaving {
    /// Its offer, unless it is known to have started.
    pub offer: Option<(Ticket, OfferCell)>,
    pub was_runnable: bool,
    pub was_interrupted: bool,
}

impl Workers {
    fn with_attempt(&mut self, id: WorkerId) -> &mut Worker {
        self.table.get_mut(&id).expect("a worker is removed only after its attempts have left it")
    }

    pub fn note_offer(
        &mut self,
        id: WorkerId,
        ticket: Ticket,
        call: &Call,
        turn: Turn,
        lanes: &mut Lanes,
    ) -> (OfferCell, &Worker) {
        self.ending.retain(|it| *it != id);
        let worker = self.with_attempt(id);
        let cell = worker.cell(ticket, call, turn.now);
        (worker.depth, worker.circle) = (turn.depth, turn.circle);
        (worker.may_block, worker.is_aside) = (turn.may_block && !worker.profile.is_shared, turn.is_aside);
        worker.relist(id, lanes);
        (cell, worker)
    }

    pub fn note_started(&mut self, id: WorkerId, ticket: Ticket, cell: OfferCell, lanes: &mut Lanes) {
        let worker = self.with_attempt(id);
        worker.vacate(ticket, cell);
        worker.relist(id, lanes);
    }

    pub fn note_blocked(
        &mut self,
        id: WorkerId,
        was_runnable: bool,
        now: Duration,
        lanes: &mut Lanes,
    ) -> &Worker {
        self.ending.retain(|it| *it != id);
        let worker = self.with_attempt(id);
        worker.runnable -= u32::from(was_runnable);
        worker.end_turn(now);
        worker.may_block = !worker.profile.is_shared;
        worker.relist(id, lanes);
        worker
    }

    pub fn note_woken(&mut self, id: WorkerId, waking: Waking, now: Duration, lanes: &mut Lanes) -> &Worker {
        let worker = self.with_attempt(id);
        worker.runnable -= u32::from(waking.was_runnable);
        if worker.runnable > 0 {
            worker.has_woken_tasks = true;
        } else {
            (worker.milli_cpus, worker.still_ticks) = (waking.milli_cpus, 0);
            (worker.turn_began, worker.is_aside) = (now, waking.is_brief && !worker.profile.is_shared);
        }
        worker.runnable += u32::from(waking.is_runnable);
        worker.relist(id, lanes);
        worker
    }

    pub fn note_interrupted(&mut self, id: WorkerId, was_runnable: bool, lanes: &mut Lanes) -> &Worker {
        let worker = self.with_attempt(id);
        worker.runnable -= u32::from(was_runnable);
        worker.interrupted += 1;
        worker.is_unresponsive = true;
        worker.drain();
        worker.relist(id, lanes);
        worker
    }

    pub fn note_left(&mut self, id: WorkerId, leaving: Leaving, lanes: &mut Lanes) -> &Worker {
        let worker = self.with_attempt(id);
        if let Some((ticket, cell)) = leaving.offer {
            worker.vacate(ticket, cell);
        }
        worker.alive -= 1;
        worker.runnable -= u32::from(leaving.was_runnable);
        worker.interrupted -= u32::from(leaving.was_interrupted);
        debug_assert!(worker.runnable + worker.interrupted <= worker.alive);
        worker.relist(id, lanes);
        worker
    }

    /// Until its present task has left it.
    pub fn free_slot(&mut self, id: WorkerId) {
        self.with_attempt(id).is_unwanted = true;
    }

    pub fn end_turn(&mut self, id: WorkerId, now: Duration) {
        self.ending.retain(|it| *it != id);
        let worker = self.with_attempt(id);
        let is_next_aside = worker.is_aside && worker.runnable > 1;
        worker.end_turn(now);
        worker.is_aside = is_next_aside;
    }

    /// Its task is waking with no child left to wait for, so it is likely to end at once.
    pub fn note_ending(&mut self, id: WorkerId) {
        if self.ending.len() == MOST_ENDING {
            self.ending.remove(0);
        }
        self.ending.push(id);
    }

    /// Such workers, the latest first. One that has yet to wake starts its next task with no second wake-up.
    pub fn ending(&self, now: Duration) -> impl Iterator<Item = (WorkerId, &Worker)> {
        let all = self.ending.iter().rev().filter_map(|id| Some((*id, self.table.get(id)?)));
        all.filter(move |(_, it)| {
            now < it.turn_began + BRIEF_TURN && it.is_aside && it.alive == 1 && it.takes_offers()
        })
    }

    /// Gives the number of ticks for which one task has kept the worker's slot.
    pub fn note_tick(&mut self, id: WorkerId, running: Option<Ticket>) -> u32 {
        self.with_attempt(id).note_tick(running)
    }

    /// Whether a task of a shared worker has woken, behind another, since this was last asked.
    pub fn take_woken(&mut self, id: WorkerId) -> bool {
        std::mem::take(&mut self.with_attempt(id).has_woken_tasks)
    }
}

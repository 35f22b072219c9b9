//! Who has the worker's one slot. This decides; `Worker` does the waking.
//!
//! An attempt counts against the slot unless one of its threads is blocked. A new task starts only when none
//! counts. Tasks whose replies have come resume first, unless the new one is known to block at once.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use hopstep_protocol::worker::{Offer, Reply, RequestId, Seat};
use hopstep_protocol::{ObjectId, Ticket};
use hopstep_ring::Signals;
use pyo3::prelude::*;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::Attempt;
use super::habit::Habit;
use super::task::{Functions, Started};
use crate::inbox::Inbox;
use crate::link::{Slot, granted};

/// This many idle threads are kept, and two more for each live attempt, as their number swings.
const IDLE_THREADS: usize = 64;

pub type Sleeper = Arc<Inbox<Wake>>;

pub enum Wake {
    Run(Box<Started>),
    Reply(Reply),
    /// The attempt that asked has been interrupted, or has ended. For an idle thread: it is to end.
    Over,
}

pub enum Asker {
    Thread(Sleeper),
    Callback(Py<PyAny>),
}

struct Queued {
    offer: Offer,
    functions: Option<Arc<Functions>>,
    blocks_soon: bool,
}

struct Answer {
    request: RequestId,
    reply: Reply,
    /// The last offer that came before it.
    after: Option<Seat>,
}

struct Request {
    by: Ticket,
    slot: Slot,
    asker: Asker,
}

struct Live {
    attempt: Arc<Attempt>,
    /// Its threads that are blocked or paused. Being given up counts as one more, for good.
    blocks: u32,
    requests: SmallVec<[RequestId; 1]>,
    /// Until it first blocks: its function's habit, and when it started.
    first_turn: Option<(Arc<Habit>, Instant)>,
}

/// What must be done once the lock is released.
#[derive(Default)]
pub struct Effects {
    pub wake: SmallVec<[Sleeper; 2]>,
    /// Wake the thread that watches the ring.
    pub ring: bool,
    /// New threads, each with its first task or else none.
    pub spawn: SmallVec<[Option<Box<Started>>; 1]>,
    pub callbacks: Vec<Py<PyAny>>,
    pub unused_grants: Vec<ObjectId>,
    pub has_backlog: bool,
    pub runs_low: bool,
    pub is_watcher: bool,
}

#[derive(Default)]
pub struct Schedule {
    /// Deepest first, then oldest first.
    offers: VecDeque<Queued>,
    live: FxHashMap<Ticket, Live>,
    /// The attempts that count against the slot, the latest to take it last.
    unblocked: SmallVec<[Ticket; 2]>,
    requests: FxHashMap<RequestId, Request>,
    /// Replies that wait for the slot.
    answered: VecDeque<Answer>,
    last_offer: Option<Seat>,
    /// The node is called when the backlog falls below this, so that more comes before it has run out.
    low_mark: usize,
    /// The most recently used is last.
    idle: Vec<Sleeper>,
    watcher: Option<Sleeper>,
    /// A thread is starting in order to watch the ring.
    watcher_starts: bool,
    effects: Effects,
}

impl Schedule {
    pub fn attempt(&self, ticket: Ticket) -> Option<Arc<Attempt>> {
        self.live.get(&ticket).map(|live| live.attempt.clone())
    }

    fn backlog(&self) -> usize {
        self.offers.len() + self.answered.len()
    }

    pub fn queue(&mut self, offer: Offer, functions: Option<Arc<Functions>>) {
        let place = self.offers.partition_point(|other| other.offer.spec.depth >= offer.spec.depth);
        let blocks_soon =
            functions.as_ref().and_then(|it| it.habit(&offer)).is_some_and(|it| it.blocks_soon());
        self.last_offer = Some(offer.seat);
        self.offers.insert(place, Queued { offer, functions, blocks_soon });
        self.low_mark = self.backlog() * 2 / 5;
    }

    /// Forgets an offer that has not started. True if the node now takes it to have started.
    pub fn drop_offer(&mut self, ticket: Ticket, signals: &Signals) -> bool {
        let place = self.offers.iter().position(|queued| queued.offer.ticket == ticket);
        let Some(Queued { offer, .. }) = place.and_then(|place| self.offers.remove(place)) else {
            return false;
        };
        self.return_grants(&offer);
        signals.claim(offer.seat)
    }

    fn return_grants(&mut self, offer: &Offer) {
        let payloads = offer.deps.iter().chain([&offer.spec.call.args]);
        self.effects.unused_grants.extend(payloads.flat_map(|payload| &payload.refs));
    }

    pub fn block(&mut self, ticket: Ticket) {
        if let Some(live) = self.live.get_mut(&ticket) {
            live.blocks += 1;
            self.unblocked.retain(|other| *other != ticket);
        }
    }

    pub fn unblock(&mut self, ticket: Ticket) {
        if let Some(live) = self.live.get_mut(&ticket).filter(|live| live.blocks > 0) {
            live.blocks -= 1;
            if live.blocks == 0 {
                self.unblocked.push(ticket);
            }
        }
    }

    /// No task starts until `free_slot`.
    #[cfg(feature = "debugger")]
    pub fn keep_slot(&mut self, by: Ticket) {
        self.unblocked.push(by);
    }

    #[cfg(feature = "debugger")]
    pub fn free_slot(&mut self, by: Ticket) {
        self.unblocked.retain(|other| *other != by);
    }

    pub fn await_reply(&mut self, request: RequestId, by: Ticket, slot: Slot, asker: Asker) {
        let Some(live) = self.live.get_mut(&by) else { return self.tell(asker, Wake::Over) };
        live.requests.push(request);
        if let Some((habit, started)) = live.first_turn.take_if(|_| slot == Slot::Freed) {
            habit.note_block(Some(started.elapsed()));
        }
        self.requests.insert(request, Request { by, slot, asker });
        if slot == Slot::Freed {
            self.block(by);
        }
    }

    pub fn withdraw(&mut self, id: RequestId) -> Option<Asker> {
        let Request { by, slot, asker } = self.requests.remove(&id)?;
        if let Some(live) = self.live.get_mut(&by) {
            live.requests.retain(|other| *other != id);
        }
        if slot == Slot::Freed {
            self.unblock(by);
        }
        Some(asker)
    }

    pub fn answer(&mut self, request: RequestId, reply: Reply, aside: bool) {
        let keeps_slot = self.requests.get(&request).is_some_and(|request| request.slot == Slot::Kept);
        if aside || keeps_slot {
            self.resume(request, reply);
        } else {
            self.answered.push_back(Answer { request, reply, after: self.last_offer });
        }
    }

    fn resume(&mut self, request: RequestId, reply: Reply) {
        match self.withdraw(request) {
            Some(asker) => self.tell(asker, Wake::Reply(reply)),
            None => self.effects.unused_grants.extend(granted(&reply)),
        }
    }

    pub fn resume_all(&mut self) {
        while let Some(Answer { request, reply, .. }) = self.answered.pop_front() {
            self.resume(request, reply);
        }
    }

    /// Fails the attempt's waits. It no longer counts, as it may be stuck where no exception reaches it.
    pub fn give_up(&mut self, ticket: Ticket) {
        self.block(ticket);
        let requests = self.live.get_mut(&ticket).map(|live| std::mem::take(&mut live.requests));
        for request in requests.into_iter().flatten() {
            if let Some(asker) = self.withdraw(request) {
                self.tell(asker, Wake::Over);
            }
        }
    }

    /// A pool thread is free, having `finished` an attempt or just started.
    pub fn rest(&mut self, finished: Option<Ticket>, me: &Sleeper) {
        match finished {
            Some(ticket) => {
                self.give_up(ticket);
                if let Some((habit, _)) = self.live.remove(&ticket).and_then(|live| live.first_turn) {
                    habit.note_block(None);
                }
            }
            None => self.watcher_starts = false,
        }
        self.idle.push(me.clone());
        while self.idle.len() > IDLE_THREADS + 2 * self.live.len() {
            let oldest = self.idle.remove(0);
            self.tell(Asker::Thread(oldest), Wake::Over);
        }
    }

    fn tell(&mut self, asker: Asker, wake: Wake) {
        match asker {
            Asker::Thread(sleeper) => {
                sleeper.put(wake);
                self.effects.wake.push(sleeper);
            }
            Asker::Callback(callback) => self.effects.callbacks.push(callback),
        }
    }

    /// Gives out the slot if it is free, and sees that a thread watches the ring if it stays free.
    /// `me` is the calling thread, if it is about to sleep.
    pub fn settle(&mut self, me: Option<&Sleeper>, signals: &Signals) -> Effects {
        let is_me = |sleeper: &Sleeper| me.is_some_and(|me| Arc::ptr_eq(me, sleeper));
        while self.unblocked.is_empty() {
            if let Some(queued) = self.take_partner(is_me) {
                self.start(queued, signals);
            } else if let Some(Answer { request, reply, .. }) = self.answered.pop_front() {
                self.resume(request, reply);
            } else if let Some(queued) = self.offers.pop_front() {
                self.start(queued, signals);
            } else {
                break;
            }
        }
        signals.set_running(self.unblocked.last().copied());
        let is_idle = self.unblocked.is_empty();
        // The watcher sleeps on the ring's doorbell, so nothing else wakes it.
        if let Some(watcher) =
            self.watcher.take_if(|it| self.effects.wake.iter().any(|woken| Arc::ptr_eq(it, woken)))
        {
            self.effects.ring = !is_me(&watcher);
        }
        self.watcher.take_if(|watcher| !is_idle && is_me(watcher));
        if is_idle && self.watcher.is_none() {
            self.appoint_watcher(me);
        }
        self.effects.wake.retain(|sleeper| !is_me(sleeper));
        let is_watcher = self.watcher.as_ref().is_some_and(is_me);
        let backlog = self.backlog();
        let runs_low = backlog < self.low_mark;
        if runs_low {
            self.low_mark = 0;
        }
        Effects { has_backlog: backlog > 0, runs_low, is_watcher, ..std::mem::take(&mut self.effects) }
    }

    /// A free thread that is about to wake another first starts a task that will block at once. So the two
    /// hand-overs are one. The node knows to end the reply's wait only if the offer came before it.
    fn take_partner(&mut self, is_me: impl Fn(&Sleeper) -> bool) -> Option<Queued> {
        let last = self.answered.front().filter(|_| self.idle.last().is_some_and(is_me))?.after?;
        let place = self.offers.iter().position(|queued| queued.blocks_soon && queued.offer.seat <= last)?;
        self.offers.remove(place)
    }

    fn appoint_watcher(&mut self, me: Option<&Sleeper>) {
        if let Some(me) = me.filter(|me| me.is_empty()) {
            self.watcher = Some(me.clone());
        } else if let Some(idle) = self.idle.last() {
            self.watcher = Some(idle.clone());
            self.effects.wake.push(idle.clone());
        } else if !std::mem::replace(&mut self.watcher_starts, true) {
            self.effects.spawn.push(None);
        }
    }

    fn start(&mut self, Queued { offer, functions, .. }: Queued, signals: &Signals) {
        if !signals.claim(offer.seat) {
            return self.return_grants(&offer);
        }
        let habit = functions.as_ref().and_then(|functions| functions.habit(&offer));
        let is_routine = habit.is_some_and(|habit| habit.count_call(&offer.spec.call.options));
        let first_turn = habit.map(|habit| (habit.clone(), Instant::now()));
        let attempt = Arc::new(Attempt::new(&offer, is_routine));
        let live = Live { attempt: attempt.clone(), blocks: 0, requests: SmallVec::new(), first_turn };
        self.live.insert(offer.ticket, live);
        self.unblocked.push(offer.ticket);
        let started = Box::new(Started { offer, functions, attempt });
        match self.idle.pop() {
            Some(sleeper) => self.tell(Asker::Thread(sleeper), Wake::Run(started)),
            None => self.effects.spawn.push(Some(started)),
        }
    }
}

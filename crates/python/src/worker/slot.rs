//! Who has the worker's one slot. This decides; `Worker` does the waking.
//!
//! An attempt counts against the slot unless one of its threads is blocked. A new task starts only when none
//! counts, and in a worker that is not shared, only when none lives. Tasks whose replies have come resume first,
//! unless the new one is known to block at once.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use hopstep_protocol::worker::{BRIEF_TURN, Offer, OfferCell, Reply, RequestId};
use hopstep_protocol::{Function, ObjectId, Ticket};
use hopstep_ring::Signals;
use pyo3::prelude::*;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::Attempt;
use super::stats::FunctionStats;
use super::task::{Functions, Started};
use crate::inbox::Inbox;
use crate::link::{Slot, granted};

/// This many idle threads are kept, and two more for each live attempt, as their number swings.
const IDLE_THREADS: usize = 64;

pub type Sleeper = Arc<Inbox<Wake>>;

pub enum Wake {
    Run(Box<Started>),
    Reply(Reply),
    #[cfg(feature = "debugger")]
    Import(Vec<String>),
    /// The attempt that asked has been interrupted, or has ended. For an idle thread: it is to end.
    Over,
}

pub enum Asker {
    Thread(Sleeper),
    Callback(Py<PyAny>),
    /// Of the main thread's event loop.
    Future(Py<PyAny>),
}

/// Futures, each with its reply unless its attempt is over.
type Answers = Vec<(Py<PyAny>, Option<Reply>)>;

struct Queued {
    offer: Offer,
    functions: Option<Arc<Functions>>,
    blocks_soon: bool,
}

struct Answer {
    request: RequestId,
    reply: Reply,
    /// The last offer that came before it.
    after: Option<OfferCell>,
}

struct Request {
    by: Ticket,
    slot: Slot,
    asker: Asker,
    /// Its attempt's, when it asked.
    launches: u64,
}

struct Live {
    attempt: Arc<Attempt>,
    /// Its threads that are blocked or paused. Being given up counts as one more, for good.
    blocks: u32,
    open_requests: u32,
    pauses: u32,
    /// Until it first blocks.
    first_turn: Option<Turn>,
}

struct Turn {
    function: Function,
    stats: Arc<FunctionStats>,
    began: Instant,
}

impl Turn {
    fn end(self, blocks: bool, effects: &mut Effects) {
        let length = self.began.elapsed();
        self.stats.note_block(blocks.then_some(length));
        if length > BRIEF_TURN && self.stats.is_warm() {
            effects.rare().long_turns.push(self.function);
        }
    }
}

/// What must be done once the lock is released.
#[derive(Default)]
pub struct Effects {
    pub wake: SmallVec<[Sleeper; 2]>,
    /// Wake the thread that watches the ring.
    pub ring: bool,
    pub has_backlog: bool,
    pub runs_low: bool,
    pub is_watcher: bool,
    pub rare: Option<Box<RareEffects>>,
}

/// What a short task's path need not make, move or drop.
#[derive(Default)]
pub struct RareEffects {
    /// New threads, each with its first task or else none.
    pub spawn: Vec<Option<Box<Started>>>,
    pub callbacks: Vec<Py<PyAny>>,
    pub unused_grants: Vec<ObjectId>,
    pub long_turns: Vec<Function>,
}

impl Effects {
    #[cold]
    fn rare(&mut self) -> &mut RareEffects {
        self.rare.get_or_insert_default()
    }
}

#[derive(Default)]
pub struct Schedule {
    /// The thread that runs every task, unless the worker is shared.
    main: Option<Sleeper>,
    /// No more tasks start, and the worker ends with its last.
    is_closed: bool,
    /// No task starts until the node has answered each `Kept`.
    pub unanswered_parks: u32,
    #[cfg(feature = "debugger")]
    imports: Option<Vec<String>>,
    /// Deepest first, then oldest first.
    offers: VecDeque<Queued>,
    live: FxHashMap<Ticket, Live>,
    /// The attempts that count against the slot, the latest to take it last.
    unblocked: SmallVec<[Ticket; 2]>,
    requests: FxHashMap<RequestId, Request>,
    /// How many of those are futures'.
    futures: usize,
    answers: Answers,
    /// Replies that wait for the slot.
    answered: VecDeque<Answer>,
    last_offer: Option<OfferCell>,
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
    pub fn new(main: Option<Sleeper>) -> Self {
        Self { main, ..Self::default() }
    }

    /// Gives the attempts that must be interrupted, or `None` if one is paused and so may not run another line.
    pub fn close(&mut self) -> Option<Vec<Ticket>> {
        self.is_closed = true;
        let uninterrupted = self.live.iter().filter(|(_, live)| !live.attempt.is_interrupted());
        uninterrupted.map(|(ticket, live)| (live.pauses == 0).then_some(*ticket)).collect()
    }

    /// The attempts that have been interrupted and have yet to end, and whether the worker has nothing left to do.
    pub fn look_for_ends(&self) -> (Vec<Arc<Attempt>>, bool) {
        let interrupted = self.live.values().map(|live| &live.attempt).filter(|it| it.is_interrupted());
        (interrupted.cloned().collect(), self.is_closed && self.live.is_empty())
    }

    pub fn attempt(&self, ticket: Ticket) -> Option<Arc<Attempt>> {
        self.live.get(&ticket).map(|live| live.attempt.clone())
    }

    pub fn attempts(&self) -> impl Iterator<Item = Arc<Attempt>> {
        self.live.values().map(|live| live.attempt.clone())
    }

    fn backlog(&self) -> usize {
        self.offers.len() + self.answered.len()
    }

    pub fn queue(&mut self, offer: Offer, functions: Option<Arc<Functions>>) {
        let place = self.offers.partition_point(|other| other.offer.spec.depth >= offer.spec.depth);
        let blocks_soon =
            functions.as_ref().and_then(|it| it.stats(&offer)).is_some_and(|it| it.blocks_soon());
        self.last_offer = Some(offer.cell);
        self.offers.insert(place, Queued { offer, functions, blocks_soon });
        // An empty queue is worth a call only from a worker that has had one.
        self.low_mark = (self.backlog() * 2 / 5).max(usize::from(self.backlog() + self.unblocked.len() > 1));
    }

    /// Forgets an offer that has not started. True if the node now takes it to have started.
    pub fn drop_offer(&mut self, ticket: Ticket, signals: &Signals) -> bool {
        let place = self.offers.iter().position(|queued| queued.offer.ticket == ticket);
        let Some(Queued { offer, .. }) = place.and_then(|place| self.offers.remove(place)) else {
            return false;
        };
        self.return_grants(&offer);
        signals.claim(offer.cell)
    }

    fn return_grants(&mut self, offer: &Offer) {
        let payloads = offer.deps.iter().chain([&offer.spec.call.args]);
        payloads.flat_map(|payload| &payload.refs).for_each(|id| self.effects.rare().unused_grants.push(*id));
    }

    fn block(&mut self, ticket: Ticket) {
        if let Some(live) = self.live.get_mut(&ticket) {
            live.blocks += 1;
            self.unblocked.retain(|other| *other != ticket);
        }
    }

    fn unblock(&mut self, ticket: Ticket) {
        if let Some(live) = self.live.get_mut(&ticket).filter(|live| live.blocks > 0) {
            live.blocks -= 1;
            if live.blocks == 0 {
                self.unblocked.push(ticket);
            }
        }
    }

    #[cfg(feature = "debugger")]
    pub fn set_paused(&mut self, ticket: Ticket, paused: bool) {
        let Some(live) = self.live.get_mut(&ticket) else { return };
        live.pauses = live.pauses.saturating_add_signed(if paused { 1 } else { -1 });
        if paused { self.block(ticket) } else { self.unblock(ticket) }
    }

    /// The main thread imports these before its first task.
    #[cfg(feature = "debugger")]
    pub fn import_ahead(&mut self, modules: Vec<String>) {
        self.imports = Some(modules);
    }

    pub fn await_reply(&mut self, request: RequestId, by: Ticket, slot: Slot, asker: Asker) {
        let Some(live) = self.live.get_mut(&by).filter(|live| !live.attempt.is_interrupted()) else {
            return self.tell(asker, Wake::Over);
        };
        live.open_requests += 1;
        self.futures += usize::from(matches!(asker, Asker::Future(_)));
        if let Some(turn) = live.first_turn.take_if(|_| slot == Slot::Freed) {
            turn.end(true, &mut self.effects);
        }
        let launches = live.attempt.launches.load(Relaxed);
        self.requests.insert(request, Request { by, slot, asker, launches });
        if slot == Slot::Freed {
            self.block(by);
        }
    }

    #[cfg(feature = "debugger")]
    pub fn awaits(&self, id: RequestId) -> bool {
        self.requests.contains_key(&id)
    }

    pub fn withdraw(&mut self, id: RequestId) -> Option<Asker> {
        let Request { by, slot, asker, .. } = self.requests.remove(&id)?;
        if let Some(live) = self.live.get_mut(&by) {
            live.open_requests -= 1;
        }
        self.futures -= usize::from(matches!(asker, Asker::Future(_)));
        if slot == Slot::Freed {
            self.unblock(by);
        }
        Some(asker)
    }

    /// The oldest first.
    #[cold]
    fn requests_where(&self, is_wanted: impl Fn(&Request) -> bool) -> Vec<RequestId> {
        let mut ids = Vec::from_iter(self.requests.iter().filter(|(_, it)| is_wanted(it)).map(|(id, _)| *id));
        ids.sort_unstable();
        ids
    }

    pub fn has_futures(&self) -> bool {
        self.futures + self.answers.len() > 0
    }

    pub fn take_answers(&mut self) -> Answers {
        std::mem::take(&mut self.answers)
    }

    pub fn withdraw_futures(&mut self) -> Vec<(RequestId, Py<PyAny>)> {
        let ids = self.requests_where(|it| matches!(it.asker, Asker::Future(_)));
        let withdrawn = ids.into_iter().filter_map(|id| match self.withdraw(id)? {
            Asker::Future(future) => Some((id, future)),
            Asker::Thread(_) | Asker::Callback(_) => None,
        });
        withdrawn.collect()
    }

    pub fn note_childless(&mut self, request: RequestId) {
        if let Some(request) = self.requests.get(&request)
            && let Some(live) = self.live.get(&request.by)
        {
            live.attempt.ended_launches.fetch_max(request.launches, Relaxed);
        }
    }

    pub fn answer(&mut self, request: RequestId, reply: Reply, aside: bool) {
        let keeps_slot = self.requests.get(&request).is_some_and(|request| request.slot == Slot::Kept);
        if aside || keeps_slot || self.main.is_some() {
            self.resume(request, reply);
        } else {
            self.answered.push_back(Answer { request, reply, after: self.last_offer });
        }
    }

    fn resume(&mut self, request: RequestId, reply: Reply) {
        match self.withdraw(request) {
            Some(asker) => self.tell(asker, Wake::Reply(reply)),
            None => self.effects.rare().unused_grants.extend(granted(&reply)),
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
        if self.live.get(&ticket).is_none_or(|live| live.open_requests == 0) {
            return;
        }
        for request in self.requests_where(|it| it.by == ticket) {
            if let Some(asker) = self.withdraw(request) {
                self.tell(asker, Wake::Over);
            }
        }
    }

    /// A thread is free, having `finished` an attempt or just started.
    pub fn rest(&mut self, finished: Option<Ticket>, me: &Sleeper) {
        match finished {
            Some(ticket) => {
                self.give_up(ticket);
                if let Some(turn) = self.live.remove(&ticket).and_then(|live| live.first_turn) {
                    turn.end(false, &mut self.effects);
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
            Asker::Callback(callback) => self.effects.rare().callbacks.push(callback),
            // The node has rung for the message that led here, so the loop wakes.
            Asker::Future(future) => {
                self.answers.push((future, if let Wake::Reply(reply) = wake { Some(reply) } else { None }))
            }
        }
    }

    /// Gives out the slot if it is free, and sees that a thread watches the ring if it stays free.
    /// `me` is the calling thread, if it is about to sleep.
    pub fn settle(&mut self, me: Option<&Sleeper>, signals: &Signals) -> Effects {
        let is_watcher = if self.main.is_some() {
            self.settle_alone(me, signals)
        } else {
            self.settle_shared(me, signals)
        };
        self.effects.wake.retain(|sleeper| me.is_none_or(|me| !Arc::ptr_eq(me, sleeper)));
        let backlog = if self.unblocked.is_empty() { 0 } else { self.backlog() };
        let runs_low = backlog < self.low_mark;
        if runs_low {
            self.low_mark = 0;
        }
        Effects { has_backlog: backlog > 0, runs_low, is_watcher, ..std::mem::take(&mut self.effects) }
    }

    /// The main thread always sleeps on the ring's doorbell, and no other does. Says whether `me` is that thread.
    fn settle_alone(&mut self, me: Option<&Sleeper>, signals: &Signals) -> bool {
        while let Some(main) = self.idle.last().cloned() {
            assert!(self.live.is_empty(), "a worker that is not shared has one live task");
            #[cfg(feature = "debugger")]
            if let Some(modules) = self.imports.take() {
                self.idle.clear();
                self.tell(Asker::Thread(main), Wake::Import(modules));
                break;
            }
            if self.is_closed {
                self.idle.clear();
                self.tell(Asker::Thread(main), Wake::Over);
            } else if let Some(queued) = self.offers.pop_front_if(|_| self.unanswered_parks == 0) {
                self.start(queued, signals);
            } else {
                break;
            }
        }
        // The node takes back what is queued behind a task that blocks. Those offers must not keep their refs.
        while let Some(gone) =
            self.offers.pop_back_if(|it| self.unblocked.is_empty() && !signals.is_offered(it.offer.cell))
        {
            self.return_grants(&gone.offer);
        }
        signals.set_running(self.live.keys().next().copied());
        let is_main = |sleeper: &Sleeper| self.main.as_ref().is_some_and(|main| main.has_thread_of(sleeper));
        let is_me = me.is_some_and(is_main);
        self.effects.ring = !is_me && self.effects.wake.iter().any(is_main);
        is_me
    }

    /// Says whether `me` watches the ring.
    fn settle_shared(&mut self, me: Option<&Sleeper>, signals: &Signals) -> bool {
        let is_me = |sleeper: &Sleeper| me.is_some_and(|me| Arc::ptr_eq(me, sleeper));
        while self.unblocked.is_empty() {
            if self.unanswered_parks == 0
                && let Some(queued) = self.take_partner(is_me)
            {
                self.start(queued, signals);
            } else if let Some(Answer { request, reply, .. }) = self.answered.pop_front() {
                self.resume(request, reply);
            } else if let Some(queued) =
                self.offers.pop_front_if(|_| !self.is_closed && self.unanswered_parks == 0)
            {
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
        self.watcher.as_ref().is_some_and(is_me)
    }

    /// A free thread that is about to wake another first starts a task that will block at once. So the two
    /// hand-overs are one. The node knows to end the reply's wait only if the offer came before it.
    fn take_partner(&mut self, is_me: impl Fn(&Sleeper) -> bool) -> Option<Queued> {
        let last = self.answered.front().filter(|_| self.idle.last().is_some_and(is_me))?.after?;
        let place = self.offers.iter().position(|queued| queued.blocks_soon && queued.offer.cell <= last)?;
        self.offers.remove(place)
    }

    fn appoint_watcher(&mut self, me: Option<&Sleeper>) {
        if let Some(me) = me.filter(|me| me.is_empty()) {
            self.watcher = Some(me.clone());
        } else if let Some(idle) = self.idle.last() {
            self.watcher = Some(idle.clone());
            self.effects.wake.push(idle.clone());
        } else if !std::mem::replace(&mut self.watcher_starts, true) {
            self.effects.rare().spawn.push(None);
        }
    }

    fn start(&mut self, Queued { offer, functions, .. }: Queued, signals: &Signals) {
        if !signals.claim(offer.cell) {
            return self.return_grants(&offer);
        }
        let stats = functions.as_ref().and_then(|functions| functions.stats(&offer));
        let is_routine =
            stats.is_some_and(|stats| stats.count_call(&offer.spec.call.options)) && self.main.is_none();
        let function = offer.spec.call.function;
        let first_turn = stats.map(|stats| Turn { function, stats: stats.clone(), began: Instant::now() });
        let attempt = Arc::new(Attempt::new(&offer, is_routine));
        let live = Live { attempt: attempt.clone(), blocks: 0, pauses: 0, open_requests: 0, first_turn };
        self.live.insert(offer.ticket, live);
        self.unblocked.push(offer.ticket);
        let started = Box::new(Started { offer, functions, attempt });
        match self.idle.pop() {
            Some(sleeper) => self.tell(Asker::Thread(sleeper), Wake::Run(started)),
            None => self.effects.rare().spawn.push(Some(started)),
        }
    }
}

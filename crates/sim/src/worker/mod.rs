//! A Python process: a worker, or a client's own. One thread has the slot at a time, until it blocks or pauses.

mod launches;
mod thread;
mod tracer;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use hopstep_protocol::debug::{Breakpoints, FromTracer, Motion, OfferDebug, Reason, StepId, ToTracer};
use hopstep_protocol::worker::{Ending, FromWorker, Offer, OfferCell, Reply, ToWorker};
use hopstep_protocol::{Blob, BlobId, Mint, ObjectId, Outcome, PeerId, Ticket, WorkerId};

use self::thread::{State, Thread, Turn};
use crate::context::{Context, Event};
use crate::plan::{Audience, CODE, FUNCTIONS, Op, Plan, SHORT_RACER};
use crate::value::Value;

const GROUP: BlobId = BlobId([2; 16]);

pub struct Worker {
    pub cells: BTreeSet<OfferCell>,
    pub is_dead: bool,
    is_shared: bool,
    inbox: VecDeque<(Duration, ToWorker)>,
    offers: VecDeque<Offer>,
    loaded: Option<Loaded>,
    threads: Vec<Thread>,
    process: Process,
}

/// A task that waits for the answer to its claim. Orders about it are carried out once it has begun.
struct Loaded {
    offer: Offer,
    request: u64,
    early: Vec<ToTracer>,
}

/// What a process's threads share.
struct Process {
    peer: PeerId,
    id: WorkerId,
    mint: Mint,
    serial: u32,
    output: Vec<FromWorker>,
    sessions: BTreeMap<PeerId, Breakpoints>,
}

impl Process {
    fn report(&mut self, message: FromTracer) {
        self.output.push(FromWorker::Debug(Box::new(message)));
    }

    fn release(&mut self, objects: impl IntoIterator<Item = ObjectId>) {
        self.output.extend(objects.into_iter().map(FromWorker::Release));
    }

    fn next_serial(&mut self) -> u32 {
        self.serial += 1;
        self.serial
    }
}

fn blob(id: BlobId) -> Blob {
    Blob { id, functions: FUNCTIONS.map(String::from).into(), bytes: Default::default() }
}

fn grants_in(offer: &Offer) -> Vec<ObjectId> {
    offer.spec.call.args.refs.iter().chain(offer.deps.iter().flat_map(|dep| &dep.refs)).copied().collect()
}

impl Worker {
    pub fn new(peer: PeerId, id: WorkerId) -> Self {
        let (cells, inbox, offers, threads, output, sessions) = Default::default();
        let process = Process { peer, id, mint: Mint::new(peer, id), serial: 0, output, sessions };
        Self { cells, is_dead: false, is_shared: false, inbox, offers, loaded: None, threads, process }
    }

    pub fn client(peer: PeerId, index: usize, cx: &mut Context) -> Self {
        let mut client = Self::new(peer, WorkerId::CLIENT);
        client.process.output.extend([CODE, GROUP].map(blob).map(FromWorker::Define));
        for &script in &cx.plan.clone().clients[index] {
            let run = cx.oracle.begin_run(script, None, peer, WorkerId::CLIENT, None);
            client.threads.push(Thread::new(run, script, Ticket::CLIENT, 1, None, Vec::new()));
        }
        client
    }

    pub fn running(&self) -> Option<Ticket> {
        let running = self.threads.iter().find(|thread| thread.has_slot).map(|thread| thread.ticket);
        running.or(self.loaded.as_ref().map(|it| it.offer.ticket))
    }

    pub fn has_paused_racer(&self, plan: &Plan) -> bool {
        let is_racer = |it: &Thread| matches!(plan.scripts[it.script].lines[0][0], Op::Work(SHORT_RACER));
        self.threads.iter().any(|thread| thread.trace.is_paused() && is_racer(thread))
    }

    pub fn take_output(&mut self) -> Vec<FromWorker> {
        std::mem::take(&mut self.process.output)
    }

    pub fn post(&mut self, message: ToWorker, cx: &mut Context) {
        if let ToWorker::Debug(order) = &message {
            cx.oracle.note_debug_message();
            let moved = self.threads.iter().filter(|thread| thread.trace.is_moved_by(order));
            let unseen =
                matches!(**order, ToTracer::Move { motion: Motion::Continue, step, .. } if step.0 == 0);
            moved.filter(|_| !unseen).for_each(|thread| cx.oracle.check_fence(thread.run));
            let step = if let ToTracer::Move { step, .. } = **order { Some(step) } else { None };
            for (run, stop) in self.stops_ordered_by(order) {
                cx.oracle.check_order(run, stop, step);
            }
        }
        // An interrupt wakes a paused thread too, which then runs its `except` and `finally` blocks.
        if let ToWorker::Interrupt(ticket) = message
            && !self.has_paused_unheard(ticket)
            && !self.is_released(ticket)
        {
            let woken = self.threads.iter().filter(|it| it.ticket == ticket && it.trace.is_paused());
            woken.for_each(|thread| cx.oracle.check_fence(thread.run));
        }
        let is_starting = matches!(message, ToWorker::Setup { .. });
        let at = if is_starting { cx.within(Duration::from_millis(5)) } else { cx.arrival() };
        self.inbox.push_back((at, message));
    }

    /// Until its node has read of the pause, a thread is a running one to everybody.
    fn has_paused_unheard(&self, ticket: Ticket) -> bool {
        let stop = self.threads.iter().find(|it| it.ticket == ticket).and_then(|it| it.trace.first_word());
        // A step that comes to a paused thread says it again, and a session may hold such a stop.
        let is_news =
            |it: &FromTracer| matches!(it, FromTracer::Paused(it) if Some((it.stop, it.step)) == stop);
        self.process.output.iter().any(|said| matches!(said, FromWorker::Debug(it) if is_news(it)))
    }

    /// A thread that its node has set free is a running one, though its worker has yet to read that.
    fn is_released(&self, ticket: Ticket) -> bool {
        let frees = |order: &ToTracer| {
            let thread = self.threads.iter().find(|it| it.ticket == ticket);
            matches!(order, ToTracer::End { .. } | ToTracer::Move { motion: Motion::Continue, .. })
                && thread.is_some_and(|it| it.trace.is_moved_by(order))
        };
        self.inbox.iter().any(|(_, message)| matches!(message, ToWorker::Debug(order) if frees(order)))
    }

    pub fn bury(self, cx: &mut Context) {
        self.threads.iter().for_each(|thread| cx.oracle.cut_short(thread.run));
    }

    /// Asks for the next turn of this process, or of its node.
    pub fn schedule(&self, cx: &mut Context) {
        let Process { peer, id, .. } = self.process;
        if self.is_dead || !self.process.output.is_empty() {
            let at = cx.within(Duration::from_micros(100));
            cx.schedule(Event::Turn(peer), at);
        }
        let busy = self.threads.iter().filter_map(Thread::busy_until);
        if let Some(at) = busy.chain(self.inbox.front().map(|(at, _)| *at)).min().filter(|_| !self.is_dead) {
            cx.schedule(Event::Work(peer, id), at);
        }
    }

    pub fn work(&mut self, cx: &mut Context) {
        if self.is_dead {
            return;
        }
        while let Some((_, message)) = self.inbox.pop_front_if(|(at, _)| *at <= cx.now) {
            self.take(message, cx);
        }
        loop {
            self.each_thread(cx, |turn| turn.advance());
            self.threads.retain(|thread| !matches!(thread.state, State::Ended));
            let is_free = self.process.id == WorkerId::CLIENT || self.running().is_none();
            if let Some(woken) = self.threads.iter_mut().find(|thread| is_free && thread.wants_slot()) {
                woken.has_slot = true;
            } else if let Some(offer) =
                self.offers.pop_front_if(|_| is_free && (self.is_shared || self.threads.is_empty()))
            {
                self.start(offer, cx);
            } else {
                return self.schedule(cx);
            }
        }
    }

    fn each_thread(&mut self, cx: &mut Context, mut act: impl FnMut(&mut Turn)) {
        for thread in &mut self.threads {
            act(&mut Turn { thread, process: &mut self.process, cx });
        }
    }

    fn with_thread(&mut self, ticket: Ticket, cx: &mut Context, act: impl FnOnce(&mut Turn)) -> bool {
        let thread = self.threads.iter_mut().find(|thread| thread.ticket == ticket);
        thread.map(|thread| act(&mut Turn { thread, process: &mut self.process, cx })).is_some()
    }

    /// Gives the message back unless it is for a task that waits for its claim.
    fn take_if_for_loaded(&mut self, message: ToWorker, cx: &mut Context) -> Option<ToWorker> {
        let Some(mut loaded) = self.loaded.take() else { return Some(message) };
        let own = loaded.offer.ticket;
        let rest = match message {
            ToWorker::Reply { request, reply, .. } if request == loaded.request => {
                let landing = if let Reply::Landed(_, step) = reply { Some(step) } else { None };
                self.begin(loaded.offer, landing, loaded.early, cx);
                return None;
            }
            ToWorker::Interrupt(ticket) if ticket == own => {
                let (ending, spent) = (Ending::Interrupted, Default::default());
                self.process.output.extend([
                    FromWorker::Interrupted(ticket),
                    FromWorker::Finished { ticket, ending, spent },
                ]);
                self.process.release(grants_in(&loaded.offer));
                return None;
            }
            ToWorker::Debug(order)
                if matches!(*order, ToTracer::Pause { ticket, .. } | ToTracer::Trace { ticket, .. }
                    | ToTracer::Untrace(ticket) | ToTracer::Still { ticket, .. } if ticket == own)
                    || matches!(*order, ToTracer::Disarm(_)) && self.threads.is_empty() =>
            {
                loaded.early.push(*order);
                None
            }
            other => Some(other),
        };
        self.loaded = Some(loaded);
        rest
    }

    fn take(&mut self, message: ToWorker, cx: &mut Context) {
        let Some(message) = self.take_if_for_loaded(message, cx) else { return };
        match message {
            ToWorker::Run(offer) => self.offers.push_back(offer),
            ToWorker::Reply { request, reply, aside, .. } => self.take_reply(request, reply, aside, cx),
            ToWorker::Interrupt(ticket) => {
                self.process.output.push(FromWorker::Interrupted(ticket));
                self.with_thread(ticket, cx, |turn| turn.interrupt());
                self.threads.retain(|thread| !matches!(thread.state, State::Ended));
            }
            ToWorker::Exit => self.is_dead = true,
            ToWorker::Setup { profile, .. } => {
                self.is_shared = profile.is_shared;
                self.process.output.push(FromWorker::Readiness(hopstep_protocol::worker::Readiness::Ready));
            }
            ToWorker::Nudge => {
                self.threads.iter_mut().for_each(|thread| thread.has_slot |= thread.wants_slot())
            }
            ToWorker::Debug(order) => self.obey(*order, cx),
            _ => {}
        }
    }

    fn take_reply(&mut self, request: u64, mut reply: Reply, aside: bool, cx: &mut Context) {
        if let Some(thread) = self.threads.iter_mut().find(|it| it.futures.contains(&request)) {
            let futures = std::mem::take(&mut thread.futures);
            let (winner, losers): (Vec<_>, Vec<_>) = (0..).zip(futures).partition(|it| it.1 == request);
            self.process.output.extend(losers.into_iter().map(|it| FromWorker::Withdraw(it.1)));
            (thread.state, reply) = (State::Blocked(request), Reply::Ready(vec![winner[0].0]));
        }
        let grants = reply.outcomes_mut().into_iter().flatten().flat_map(|outcome| Outcome::refs(outcome));
        let asker =
            self.threads.iter_mut().find(|it| matches!(it.state, State::Blocked(id) if id == request));
        let Some(thread) = asker else { return self.process.release(grants.copied()) };
        thread.grants.extend(grants);
        thread.renames_at_reply = thread.renames.clone();
        cx.oracle.note_reply(thread.run);
        if let Reply::Landed(_, step) = reply {
            cx.oracle.note_reader(step, thread.run);
        }
        thread.state = State::Answered(reply);
        thread.has_slot |= aside && thread.wants_slot();
    }

    fn start(&mut self, offer: Offer, cx: &mut Context) {
        if !self.cells.remove(&offer.cell) {
            return self.process.release(grants_in(&offer));
        }
        let (ticket, call) = (offer.ticket, &offer.spec.call);
        let script = Value::of(&call.args).number;
        match offer.debug.as_deref() {
            Some(OfferDebug::Test(catches))
                if cx.plan.scripts[script].audience != Audience::Nobody && !catches.is_empty() =>
            {
                let (session, catch) = &catches[0];
                cx.oracle.note_matched(script);
                self.process.report(FromTracer::Matched { ticket, session: *session, catch: catch.id });
                self.process.release(grants_in(&offer));
            }
            Some(orders) if orders.claims_when_loaded(call) => {
                let request = self.process.next_serial().into();
                self.process.report(FromTracer::Reads { ticket, request });
                self.loaded = Some(Loaded { offer, request, early: Vec::new() });
            }
            _ => self.begin(offer, None, Vec::new(), cx),
        }
    }

    fn begin(&mut self, offer: Offer, landing: Option<StepId>, early: Vec<ToTracer>, cx: &mut Context) {
        let (ticket, call) = (offer.ticket, &offer.spec.call);
        let script = Value::of(&call.args).number;
        let (session, entry) = match offer.debug.as_deref() {
            Some(OfferDebug::Marked { session, stop }) => {
                (Some(*session), landing.map(|step| (Some(step), Reason::Follow)).or(stop.clone()))
            }
            _ => (None, None),
        };
        if session.is_some() || call.options.timeout.is_some() {
            self.process.output.push(FromWorker::Started(ticket));
        }
        let Process { peer, id, .. } = self.process;
        let run = cx.oracle.begin_run(script, Some(&offer), peer, id, session);
        trace!(cx, "{peer} w{} starts run {run}: s{script} {} {ticket:?}", id.0, call.task);
        let mint = self.process.mint.for_attempt(ticket, call.task, offer.spec.depth);
        let mut thread = Thread::new(run, script, ticket, offer.attempt, Some(mint), grants_in(&offer));
        let mut turn = Turn { thread: &mut thread, process: &mut self.process, cx };
        turn.enter(session, entry);
        turn.read_arguments(&offer);
        self.threads.push(thread);
        early.into_iter().for_each(|order| self.obey(order, cx));
    }
}

//! A worker process: its link to the node, and the threads that run its tasks.
//!
//! A worker runs one task at a time, on its main thread, and starts no other until that has ended. A control
//! thread takes the messages that cannot wait. In a shared worker, for `shares_process=True`, the main thread is
//! the control thread, and a pool of threads takes turns at tasks.

pub mod attempts;
pub mod awaits;
mod context;
pub mod core_pin;
pub mod ending;
pub mod executable;
mod holes;
pub mod imports;
mod interpreter;
pub mod late_variables;
pub mod ledger;
mod loading;
pub mod mailbox;
mod midway;
pub mod output;
mod pace;
#[cfg(feature = "debugger")]
mod prefork;
pub mod preloaded;
mod slot;
mod stats;
mod stopwatch;
mod task;
mod turnstile;
pub mod variables;
mod versions;

use std::cell::Cell;
use std::io;
use std::os::fd::IntoRawFd;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

pub use attempts::Attempt;
use hopstep_protocol::worker::{Ending, FromWorker, Readiness, Reply, RequestId, ToWorker};
use hopstep_protocol::{BlobId, Ticket};
use hopstep_ring::{Receiver, Sender, Signals, Urgency, WorkerEnd};
use parking_lot::Mutex;
#[cfg(feature = "debugger")]
pub use prefork::give_up_if_importing;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use rustc_hash::FxHashMap;
use slot::{Asker, Schedule, Sleeper, Wake};
use task::Functions;
#[cfg(feature = "debugger")]
pub use task::Loaded;

use crate::bundle;
use crate::callback_thread::CallbackThread;
use crate::inbox::Inbox;
use crate::link::{Link, Port, Slot, granted};

/// The same as a main thread's, so that code recurses as deeply in a task as in a script.
const STACK_BYTES: usize = 8 << 20;
/// A signal that comes just before a system call does not end it, so an interrupt is sent again this often.
const REPEAT_INTERRUPT: Duration = Duration::from_millis(50);
/// After this many, the task may be waiting for a subprocess.
const UNHEEDED_INTERRUPTS: u32 = 10;

static WORKER: OnceLock<Worker> = OnceLock::new();

thread_local!(static SPARE_INBOX: Cell<Option<Sleeper>> = const { Cell::new(None) });

pub struct Worker {
    pub node: String,
    pub code: BlobId,
    /// The thread that runs every task, unless the worker is shared.
    main: Option<MainThread>,
    link: OnceLock<Arc<Link>>,
    signals: Arc<Signals>,
    sender: Mutex<Sender>,
    /// Whether something was written since the node was last woken.
    unannounced: AtomicBool,
    /// Whether more work waits here for the slot, so that the node need not hurry.
    has_backlog: AtomicBool,
    has_run_marked_task: AtomicBool,
    /// It has done what another worker could not simply do again, so it never gives way.
    is_committed: AtomicBool,
    /// Taken only without Python's lock, which its holder may wait for.
    incoming: Mutex<Incoming>,
    schedule: Mutex<Schedule>,
    callbacks: CallbackThread,
    /// Why no task can run here.
    unfit: Option<String>,
    /// Some package's version is not the client's.
    has_other_versions: bool,
}

struct MainThread {
    sleeper: Sleeper,
    id: libc::pthread_t,
}

struct Incoming {
    receiver: Receiver,
    groups: FxHashMap<BlobId, Arc<Functions>>,
}

/// Runs the fork server. Each worker that it forks calls `prepare`, and then runs tasks until it ends.
#[pyfunction]
pub fn serve(py: Python<'_>, prepare: &Bound<'_, PyAny>) -> PyResult<()> {
    hopstep_discreet::guard_tracemalloc(py)?;
    variables::take_given(py)?;
    crate::files::fence::prepare();
    let WorkerEnd { sender, mut receiver, signals, crash_report } =
        hopstep_ring::serve(interpreter::Interpreter::new(py))?;
    let first = loop {
        let seen = signals.rings();
        match receiver.try_recv().map_err(io::Error::other)? {
            Some(message) => break message,
            None => _ = signals.wait(seen, None),
        }
    };
    let ToWorker::Setup { node, mint, code, profile } = first else {
        return Err(PyRuntimeError::new_err("a worker's first message must be its set-up"));
    };
    if profile.is_low {
        rustix::process::nice(19).map_err(io::Error::from)?;
    }
    // SAFETY: it only reads the calling thread's id.
    let id = unsafe { libc::pthread_self() };
    let main = (!profile.is_shared).then(|| MainThread { sleeper: Inbox::new(), id });
    #[cfg(feature = "debugger")]
    let confined = crate::debug::confined::confine(py, &profile, &code.bytes, &node);
    #[cfg(not(feature = "debugger"))]
    let confined = profile.confined.map_or(Ok(()), |_| Err(format!("node {node} has no debugger")));
    let (files, state) = bundle::split(&code.bytes);
    preloaded::inherit(hopstep_protocol::Needs::of(&files).libraries.unwrap_or_default());
    let has_other_versions = confined.is_ok() && bundle::compare_versions(py, &files, &node)?;
    let worker = WORKER.get_or_init(|| Worker {
        has_other_versions,
        unfit: confined.and_then(|()| bundle::install(py, &files, &node)).err(),
        node,
        code: code.id,
        link: OnceLock::new(),
        signals,
        sender: Mutex::new(sender),
        unannounced: AtomicBool::new(false),
        has_backlog: AtomicBool::new(false),
        has_run_marked_task: AtomicBool::new(false),
        is_committed: AtomicBool::new(false),
        incoming: Mutex::new(Incoming { receiver, groups: FxHashMap::default() }),
        schedule: Mutex::new(Schedule::new(main.as_ref().map(|main| main.sleeper.clone()))),
        main,
        callbacks: CallbackThread::default(),
    });
    drop((code, files));
    worker.link.get_or_init(|| Link::install(Port::Worker(worker), mint));
    if profile.is_for_actor {
        py.import("hopstep._context")?.setattr("is_actor", true)?;
    }
    prepare.call1((profile.is_shared, profile.env, crash_report.into_raw_fd()))?;
    if let Some(state) = state.filter(|_| worker.unfit.is_none()) {
        crate::state::install(py, worker.link(), state)?;
    }
    worker.post(&FromWorker::Readiness(Readiness::Ready));
    let Some(main) = &worker.main else { return py.detach(|| worker.control()) };
    ending::catch_interrupts(py)?;
    ending::spawn_without_signals(|| worker.control())?;
    worker.run_tasks(py, &main.sleeper, None);
    ending::exit(py, worker)
}

impl Worker {
    pub fn get() -> Option<&'static Self> {
        WORKER.get()
    }

    fn link(&self) -> &Arc<Link> {
        self.link.get().expect("set before any task runs")
    }

    #[cfg(feature = "debugger")]
    pub fn runs_one_task(&self) -> bool {
        self.main.is_some()
    }

    /// Whether the caller is the thread that runs every task.
    pub fn is_on_main_thread(&self) -> bool {
        // SAFETY: it only reads the calling thread's id.
        self.main.as_ref().is_some_and(|main| main.id == unsafe { libc::pthread_self() })
    }

    /// Takes the messages that cannot wait for a task's thread.
    fn control(&'static self) -> ! {
        let mut unheeded = 0;
        loop {
            self.pump();
            self.reschedule(None);
            let (interrupted, is_over) = self.schedule.lock().look_for_ends();
            if is_over && self.main.is_none() {
                Python::attach(|py| ending::exit(py, self));
            }
            if let Some(main) =
                self.main.as_ref().filter(|_| interrupted.iter().any(|it| it.awaits_interrupt()))
            {
                ending::interrupt(main.id);
                unheeded += 1;
                if unheeded == UNHEEDED_INTERRUPTS {
                    ending::end_subprocesses();
                }
            }
            self.signals.wait_urgent((!interrupted.is_empty()).then_some(REPEAT_INTERRUPT));
        }
    }

    /// Writes a message, and leaves the node asleep.
    pub fn post(&self, message: &FromWorker) {
        #[cfg(feature = "debugger")]
        if crate::debug::gate::swallows(message) {
            return;
        }
        if !self.is_committed.load(Relaxed) && imports::commits(message) {
            self.commit();
        }
        self.sender.lock().send(message).expect("values are limited so that every message fits");
        self.unannounced.store(true, SeqCst);
    }

    pub fn send(&self, message: &FromWorker) {
        self.post(message);
        // More launches are likely to follow, and then a wait.
        let may_wait = self.has_backlog.load(Relaxed) || matches!(message, FromWorker::Launch(_));
        self.call_node(if may_wait { Urgency::Soon } else { Urgency::Prompt });
    }

    fn call_node(&self, urgency: Urgency) {
        if self.unannounced.swap(false, SeqCst) && !self.signals.call_node(urgency) {
            self.unannounced.store(true, SeqCst);
        }
    }

    pub fn announce(&self) {
        self.call_node(Urgency::Now);
    }

    pub fn ask(
        &'static self,
        py: Python<'_>,
        attempt: &Attempt,
        request: RequestId,
        message: &FromWorker,
        slot: Slot,
    ) -> PyResult<Reply> {
        let me = SPARE_INBOX.try_with(Cell::take).ok().flatten().unwrap_or_else(Inbox::new);
        attempt.check_alive(py)?;
        self.schedule.lock().await_reply(request, attempt.ticket, slot, Asker::Thread(me.clone()));
        self.post(message);
        let is_routine = attempt.is_routine && !attempts::is_side_thread();
        let wake = self.sleep_through_signals(py, &me).inspect_err(|_| {
            self.withdraw(request);
            if let Some(Wake::Reply(reply)) = me.take() {
                granted(&reply).for_each(|id| self.post(&FromWorker::Release(id)));
            }
        })?;
        me.core_pin.before_task(is_routine);
        let _ = SPARE_INBOX.try_with(|spare| spare.set(Some(me)));
        match wake {
            Wake::Reply(reply) => Ok(reply),
            _ => Err(attempt.why_over(py)),
        }
    }

    pub fn ask_later(
        &'static self,
        by: Ticket,
        request: RequestId,
        message: &FromWorker,
        callback: Py<PyAny>,
    ) {
        #[cfg(feature = "debugger")]
        if let Some(replay) = crate::debug::tape::replay::get() {
            if replay.completes(message) {
                self.callbacks.call(callback);
            }
            return;
        }
        self.schedule.lock().await_reply(request, by, Slot::Freed, Asker::Callback(callback));
        self.post(message);
        self.reschedule(None);
    }

    #[cfg(feature = "debugger")]
    pub fn awaits(&self, request: RequestId) -> bool {
        self.schedule.lock().awaits(request)
    }

    pub fn withdraw(&'static self, request: RequestId) {
        let asker = self.schedule.lock().withdraw(request);
        if asker.is_some() {
            self.post(&FromWorker::Withdraw(request));
            self.reschedule(None);
        }
    }

    /// Marks an attempt as blocked or not, for a reason other than a request.
    #[cfg(feature = "debugger")]
    pub fn set_paused(&'static self, ticket: Ticket, paused: bool) {
        self.schedule.lock().set_paused(ticket, paused);
        self.reschedule(None);
    }

    pub fn attempt(&self, ticket: Ticket) -> Option<Arc<Attempt>> {
        self.schedule.lock().attempt(ticket)
    }

    #[cfg(feature = "debugger")]
    pub fn live_attempts(&self) -> Vec<Arc<Attempt>> {
        self.schedule.lock().attempts().collect()
    }

    /// `sleep`, with Python's signal handlers run as their signals come.
    fn sleep_through_signals(&'static self, py: Python<'_>, me: &Sleeper) -> PyResult<Wake> {
        loop {
            let wake = match self.main {
                Some(_) => py.detach(|| self.sleep(me)),
                None => turnstile::detach(py, || self.sleep(me)),
            };
            match wake {
                Some(wake) => return Ok(wake),
                None => py.check_signals()?,
            }
        }
    }

    /// Sleeps until this thread has something to do, or a signal comes. While no task runs, one sleeper watches
    /// the ring, so the thread that a message is for is often the one that reads it.
    fn sleep(&'static self, me: &Sleeper) -> Option<Wake> {
        loop {
            let seen = self.signals.rings();
            self.pump();
            let watching = self.reschedule(Some(me));
            if let Some(wake) = me.take() {
                return Some(wake);
            }
            if watching {
                me.core_pin.before_watch();
            }
            let mut is_signalled = false;
            me.core_pin.while_asleep(|| match watching {
                true => is_signalled = !self.watch_ring(seen, None),
                false => std::thread::park(),
            });
            let wake = me.take();
            if wake.is_some() || is_signalled && self.main.is_some() {
                return wake;
            }
        }
    }

    /// Sleeps until the node writes. False if a signal came.
    fn watch_ring(&self, seen: u32, timeout: Option<Duration>) -> bool {
        let wait = || self.signals.wait(seen, timeout);
        // A step must not wait for production's core, and a shared worker's threads pin themselves.
        if self.main.is_none() || self.has_run_marked_task.load(Relaxed) || self.signals.rings() != seen {
            return wait();
        }
        if self.signals.home_core().is_last_to_sleep() {
            self.signals.call_node(Urgency::Now);
        }
        self.signals.home_core().sleep_at_home(wait)
    }

    /// Gives out the slot after a change, and says whether `me`, which is about to sleep, watches the ring.
    fn reschedule(&'static self, me: Option<&Sleeper>) -> bool {
        // Threads are woken only once the lock is free, as each may at once take this core.
        let mut effects = self.schedule.lock().settle(me, &self.signals);
        if let Some(rare) = &effects.rare {
            rare.unused_grants.iter().for_each(|id| self.post(&FromWorker::Release(*id)));
            rare.long_turns.iter().for_each(|function| self.post(&FromWorker::LongTurn(*function)));
        }
        self.has_backlog.store(effects.has_backlog, Relaxed);
        self.call_node(match (effects.runs_low, effects.has_backlog) {
            // Only a thread that sleeps on the ring is counted.
            _ if self.signals.home_core().awaits_sleepers() => {
                if effects.is_watcher {
                    Urgency::Prompt
                } else {
                    Urgency::Now
                }
            }
            (true, _) => Urgency::Now,
            (false, false) => Urgency::Prompt,
            (false, true) => Urgency::Soon,
        });
        if let Some(rare) =
            effects.rare.as_mut().filter(|it| !it.callbacks.is_empty() || !it.spawn.is_empty())
        {
            // A new thread would inherit the tie.
            core_pin::untie();
            rare.callbacks.drain(..).for_each(|callback| self.callbacks.call(callback));
        }
        if let [next] = &effects.wake[..]
            && self.main.is_none()
            && me.is_some_and(|me| me.is_empty())
        {
            next.core_pin.pull();
        } else {
            effects.wake.iter().for_each(|sleeper| sleeper.core_pin.untie());
        }
        if effects.ring {
            self.signals.ring();
        }
        effects.wake.iter().for_each(|sleeper| sleeper.wake());
        if let Some(rare) = effects.rare {
            rare.spawn.into_iter().for_each(|first| self.spawn(first));
        }
        effects.is_watcher
    }

    /// Runs what the schedule gives this thread, until it is told to end.
    fn run_tasks(&'static self, py: Python<'_>, me: &Sleeper, mut started: Option<Box<task::Started>>) {
        let seat = self.signals.take_seat(attempts::this_thread());
        loop {
            if started
                .as_ref()
                .is_some_and(|it| crate::surveys::publish_user(py, &it.attempt.tenant.user).is_err())
            {
                die("the task's user cannot be put in the environment");
            }
            let finished = started.take().map(|started| {
                let attempt = started.attempt.clone();
                let ticket = task::run(py, self, &seat, *started);
                self.park_if_kept(py, &attempt.ledger);
                ticket
            });
            seat.end();
            self.schedule.lock().rest(finished, me);
            // A handler that a task has left behind has nobody to raise to.
            let wake = loop {
                match self.sleep_through_signals(py, me) {
                    Ok(wake) => break wake,
                    Err(error) => error.write_unraisable(py, None),
                }
            };
            match wake {
                Wake::Run(next) => {
                    me.core_pin.before_task(next.attempt.is_routine);
                    started = Some(next);
                }
                #[cfg(feature = "debugger")]
                Wake::Import(modules) => self.import_ahead(py, &modules),
                Wake::Reply(_) | Wake::Over => return,
            }
        }
    }

    /// Starts a thread of a shared worker's pool.
    fn spawn(&'static self, first: Option<Box<task::Started>>) {
        let pool_thread = move |py: Python<'_>| {
            let me = Inbox::new();
            self.run_tasks(py, &me, first);
            // It may have been the one that watched the ring.
            self.reschedule(None);
            me.core_pin.untie();
        };
        let builder = std::thread::Builder::new().name("hopstep-task".into()).stack_size(STACK_BYTES);
        if let Err(error) = builder.spawn(move || hopstep_discreet::attach(pool_thread)) {
            die(format_args!("cannot start a thread: {error}"));
        }
    }

    /// Does now what the control thread may not yet have had a core for.
    #[cfg(feature = "debugger")]
    #[cold]
    pub fn catch_up(&'static self, py: Python<'_>) {
        py.detach(|| {
            self.pump();
            self.reschedule(None);
        })
    }

    /// Takes in all that the node has written. Follow with `reschedule`.
    fn pump(&'static self) {
        let mut incoming = self.incoming.lock();
        while let Some(message) = incoming.receiver.try_recv().unwrap_or_else(|error| die(error)) {
            match message {
                ToWorker::Run(offer) => {
                    let functions = incoming.groups.get(&offer.spec.call.function.group).cloned();
                    self.schedule.lock().queue(offer, functions);
                }
                ToWorker::Reply { request, reply, aside, is_childless } => {
                    let mut schedule = self.schedule.lock();
                    if is_childless {
                        schedule.note_childless(request);
                    }
                    schedule.answer(request, reply, aside)
                }
                ToWorker::Functions(blob) => drop(incoming.groups.insert(blob.id, Functions::new(blob))),
                ToWorker::DropFunctions(ids) => {
                    ids.iter().for_each(|id| drop(incoming.groups.remove(id)));
                    task::note_dropped_functions();
                }
                ToWorker::GiveWay => imports::ask_to_give_way(),
                ToWorker::Nudge => self.schedule.lock().resume_all(),
                ToWorker::Unpark(reports) => self.schedule.lock().unanswered_parks -= reports,
                ToWorker::Pulse => {
                    self.post(&FromWorker::Pulse);
                    self.announce();
                }
                ToWorker::Interrupt(ticket) => self.interrupt(ticket),
                ToWorker::Late(ticket) => {
                    self.attempt(ticket).into_iter().for_each(|it| it.is_late.store(true, SeqCst))
                }
                ToWorker::Exit => {
                    let live = self.schedule.lock().close().unwrap_or_else(|| ending::exit_now(1));
                    live.into_iter().for_each(|ticket| self.interrupt(ticket));
                }
                #[cfg(feature = "debugger")]
                ToWorker::Import(modules) => self.schedule.lock().import_ahead(modules),
                #[cfg(feature = "debugger")]
                ToWorker::Debug(message) => hopstep_tracer::out_of_line(|| match *message {
                    hopstep_protocol::debug::ToTracer::Examine(order) => {
                        crate::debug::slow::examine(self, *order)
                    }
                    message => {
                        _ = hopstep_discreet::attach(|py| crate::debug::handle(py, self, message));
                        awaits::wake_loop();
                    }
                }),
                ToWorker::Setup { .. } | ToWorker::Print(_) => {}
            }
        }
    }

    fn interrupt(&self, ticket: Ticket) {
        let was_queued = self.schedule.lock().drop_offer(ticket, &self.signals);
        if let Some(attempt) = self.attempt(ticket) {
            attempt.interrupt(self.main.as_ref().map(|main| main.id));
            self.schedule.lock().give_up(ticket);
        }
        self.post(&FromWorker::Interrupted(ticket));
        if was_queued {
            self.post(&FromWorker::Finished {
                ticket,
                ending: Ending::Interrupted,
                spent: Default::default(),
            });
        }
        self.announce();
    }
}

/// Ends a worker that cannot go on. Its node retries its tasks.
fn die(why: impl std::fmt::Display) -> ! {
    eprintln!("hopstep worker: {why}");
    ending::exit_now(70)
}

//! A worker process: its link to the node, its control thread and its pool of task threads.

pub mod attempts;
mod habit;
pub mod leash;
pub mod output;
mod pace;
mod slot;
#[cfg(feature = "debugger")]
mod spare;
mod task;

use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Arc, OnceLock};

pub use attempts::Attempt;
use hopstep_protocol::worker::{Ending, FromWorker, Reply, RequestId, ToWorker};
use hopstep_protocol::{BlobId, Ticket};
use hopstep_ring::{Receiver, Sender, Signals, WorkerEnd};
use parking_lot::Mutex;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use rustc_hash::FxHashMap;
use slot::{Asker, Schedule, Sleeper, Wake};
use task::Functions;
#[cfg(feature = "debugger")]
pub use task::Loaded;

use crate::courier::Courier;
use crate::inbox::Inbox;
use crate::link::{Link, Port, Slot};
use crate::{bundle, imported};

/// The same as a main thread's, so that code recurses as deeply in a task as in a script.
const STACK_BYTES: usize = 8 << 20;

static WORKER: OnceLock<Worker> = OnceLock::new();

pub struct Worker {
    pub node: String,
    pub code: BlobId,
    link: OnceLock<Arc<Link>>,
    signals: Arc<Signals>,
    sender: Mutex<Sender>,
    /// Whether something was written since the node was last woken.
    unannounced: AtomicBool,
    /// Whether more work waits here for the slot, so that the node need not hurry.
    has_backlog: AtomicBool,
    /// Taken only without Python's lock, which its holder may wait for.
    incoming: Mutex<Incoming>,
    schedule: Mutex<Schedule>,
    callbacks: Courier,
    /// Why no task can run here.
    unfit: Option<String>,
}

struct Incoming {
    receiver: Receiver,
    groups: FxHashMap<BlobId, Arc<Functions>>,
}

/// Runs the fork server. Each worker that it forks calls `prepare`, and then runs tasks until it is killed.
#[pyfunction]
pub fn serve(py: Python<'_>, prepare: &Bound<'_, PyAny>) -> PyResult<()> {
    let fork = || Ok::<i32, io::Error>(imported!(py, "os", "fork")?.call0()?.extract()?);
    let on_signal = || py.check_signals().unwrap_or_else(|error| error.write_unraisable(py, None));
    let WorkerEnd { sender, mut receiver, signals } = hopstep_ring::serve(fork, on_signal)?;
    let first = loop {
        let seen = signals.rings();
        match receiver.try_recv().map_err(io::Error::other)? {
            Some(message) => break message,
            None => signals.wait(seen, None),
        }
    };
    let ToWorker::Setup { node, mint, code } = first else {
        return Err(PyRuntimeError::new_err("a worker's first message must be its set-up"));
    };
    let worker = WORKER.get_or_init(|| Worker {
        unfit: bundle::install(py, &code, &node).err(),
        node,
        code: code.id,
        link: OnceLock::new(),
        signals,
        sender: Mutex::new(sender),
        unannounced: AtomicBool::new(false),
        has_backlog: AtomicBool::new(false),
        incoming: Mutex::new(Incoming { receiver, groups: FxHashMap::default() }),
        schedule: Mutex::default(),
        callbacks: Courier::default(),
    });
    drop(code);
    worker.link.get_or_init(|| Link::install(Port::Worker(worker), mint));
    prepare.call0()?;
    py.detach(|| {
        loop {
            worker.pump();
            worker.reschedule(None);
            worker.signals.wait_urgent(None);
        }
    })
}

impl Worker {
    pub fn get() -> Option<&'static Self> {
        WORKER.get()
    }

    fn link(&self) -> &Arc<Link> {
        self.link.get().expect("set before any task runs")
    }

    /// Writes a message, and leaves the node asleep.
    pub fn post(&self, message: &FromWorker) {
        self.sender.lock().send(message).expect("values are limited so that every message fits");
        self.unannounced.store(true, SeqCst);
    }

    pub fn send(&self, message: &FromWorker) {
        self.post(message);
        if self.has_backlog.load(Relaxed) { self.announce_soon() } else { self.announce() }
    }

    fn announce_soon(&self) {
        if self.unannounced.load(SeqCst) {
            self.signals.wake_node_soon();
        }
    }

    pub fn announce(&self) {
        if self.unannounced.swap(false, SeqCst) {
            self.signals.wake_node();
        }
    }

    pub fn ask(
        &'static self,
        py: Python<'_>,
        attempt: &Attempt,
        request: RequestId,
        message: &FromWorker,
        slot: Slot,
    ) -> PyResult<Reply> {
        let me = Inbox::new();
        attempt.check_alive(py)?;
        self.schedule.lock().await_reply(request, attempt.ticket, slot, Asker::Thread(me.clone()));
        self.post(message);
        let is_routine = attempt.is_routine && !attempts::is_side_thread();
        let wake = py.detach(|| self.sleep(&me));
        me.leash.before_task(is_routine);
        match wake {
            Wake::Reply(reply) => Ok(reply),
            Wake::Run(_) | Wake::Over => Err(attempt.why_over(py)),
        }
    }

    pub fn ask_later(
        &'static self,
        by: Ticket,
        request: RequestId,
        message: &FromWorker,
        callback: Py<PyAny>,
    ) {
        self.schedule.lock().await_reply(request, by, Slot::Freed, Asker::Callback(callback));
        self.post(message);
        self.reschedule(None);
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
        let change = if paused { Schedule::block } else { Schedule::unblock };
        change(&mut self.schedule.lock(), ticket);
        self.reschedule(None);
    }

    pub fn attempt(&self, ticket: Ticket) -> Option<Arc<Attempt>> {
        self.schedule.lock().attempt(ticket)
    }

    /// Sleeps until this thread has something to do. While no task runs, one sleeper watches the ring, so
    /// the thread that a message is for is often the one that reads it.
    fn sleep(&'static self, me: &Sleeper) -> Wake {
        loop {
            let seen = self.signals.rings();
            self.pump();
            let watching = self.reschedule(Some(me));
            if let Some(wake) = me.take() {
                return wake;
            }
            if watching {
                me.leash.before_watch();
            }
            me.leash
                .while_asleep(|| if watching { self.signals.wait(seen, None) } else { std::thread::park() });
            if let Some(wake) = me.take() {
                return wake;
            }
        }
    }

    /// Gives out the slot after a change, and says whether `me`, which is about to sleep, watches the ring.
    fn reschedule(&'static self, me: Option<&Sleeper>) -> bool {
        // Threads are woken only once the lock is free, as each may at once take this core.
        let effects = self.schedule.lock().settle(me, &self.signals);
        effects.unused_grants.into_iter().for_each(|id| self.post(&FromWorker::Release(id)));
        self.has_backlog.store(effects.has_backlog, Relaxed);
        if effects.runs_low || !effects.has_backlog {
            self.announce();
        } else {
            self.announce_soon();
        }
        if !effects.callbacks.is_empty() || !effects.spawn.is_empty() {
            // A new thread would inherit the tie.
            leash::untie();
        }
        effects.callbacks.into_iter().for_each(|callback| self.callbacks.call(callback));
        if let [next] = &effects.wake[..]
            && me.is_some_and(|me| me.is_empty())
        {
            next.leash.pull();
        } else {
            effects.wake.iter().for_each(|sleeper| sleeper.leash.untie());
        }
        if effects.ring {
            self.signals.ring();
        }
        effects.wake.iter().for_each(|sleeper| sleeper.wake());
        effects.spawn.into_iter().for_each(|first| self.spawn(first));
        effects.is_watcher
    }

    /// Starts a pool thread.
    fn spawn(&'static self, first: Option<Box<task::Started>>) {
        self.spawn_after(first, |_| {});
    }

    fn spawn_after(
        &'static self,
        first: Option<Box<task::Started>>,
        begin: impl FnOnce(Python<'_>) + Send + 'static,
    ) {
        let pool_thread = move |py: Python<'_>| {
            begin(py);
            let me = Inbox::new();
            let mut started = first;
            loop {
                let finished = started.take().map(|started| task::run(py, self, *started));
                self.schedule.lock().rest(finished, &me);
                let Wake::Run(next) = py.detach(|| self.sleep(&me)) else {
                    // It may have been the one that watched the ring.
                    self.reschedule(None);
                    return me.leash.untie();
                };
                me.leash.before_task(next.attempt.is_routine);
                started = Some(next);
            }
        };
        let builder = std::thread::Builder::new().name("hopstep-task".into()).stack_size(STACK_BYTES);
        if let Err(error) = builder.spawn(move || Python::attach(pool_thread)) {
            die(format_args!("cannot start a thread: {error}"));
        }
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
                ToWorker::Reply { request, reply, aside } => {
                    self.schedule.lock().answer(request, reply, aside)
                }
                ToWorker::Functions(blob) => drop(incoming.groups.insert(blob.id, Functions::new(blob))),
                ToWorker::Nudge => self.schedule.lock().resume_all(),
                ToWorker::Interrupt(ticket) => Python::attach(|py| self.interrupt(py, ticket)),
                #[cfg(feature = "debugger")]
                ToWorker::Import(modules) => self.import_ahead(modules),
                #[cfg(feature = "debugger")]
                ToWorker::Debug(message) => Python::attach(|py| crate::debug::handle(py, self, *message)),
                ToWorker::Setup { .. } | ToWorker::DropValues | ToWorker::Print(_) => {}
            }
        }
    }

    fn interrupt(&self, py: Python<'_>, ticket: Ticket) {
        let was_queued = self.schedule.lock().drop_offer(ticket, &self.signals);
        if let Some(attempt) = self.attempt(ticket) {
            attempt.interrupt(py);
            self.schedule.lock().give_up(ticket);
        }
        self.post(&FromWorker::Interrupted(ticket));
        if was_queued {
            self.post(&FromWorker::Finished { ticket, ending: Ending::Interrupted });
        }
        self.announce();
    }
}

/// Ends a worker that cannot go on. Its node retries its tasks.
fn die(why: impl std::fmt::Display) -> ! {
    eprintln!("hopstep worker: {why}");
    // SAFETY: `_exit` takes no pointer and runs no handler.
    unsafe { libc::_exit(70) }
}

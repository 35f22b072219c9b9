//! This process's link to its runtime. The task API is written once, against this.
//!
//! No lock in this crate is held while Python code runs: any allocation can collect a ref, which sends.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use hopstep_protocol::worker::{FromWorker, Reply, RequestId};
use hopstep_protocol::{Blob, BlobId, Mint, ObjectId, TaskId, Ticket};
use parking_lot::Mutex;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use rustc_hash::FxHashMap;

use crate::callback_thread::CallbackThread;
use crate::client::{self, ClientPort};
use crate::worker::{Attempt, Worker, attempts};

/// Locked only with Python's lock held, so a fork never finds it taken.
static CURRENT: Mutex<Option<Arc<Link>>> = Mutex::new(None);
/// For the whole process, as a debugged script's links share one connection.
static REQUESTS: AtomicU64 = AtomicU64::new(1);

pub enum Port {
    Client(ClientPort),
    Worker(&'static Worker),
}

pub struct Link {
    pub port: Port,
    pub mint: Arc<Mutex<Mint>>,
    pub done_callbacks: CallbackThread,
    open: AtomicBool,
    /// How many `Defined` there are for each blob.
    definitions: Mutex<FxHashMap<BlobId, u32>>,
}

impl Link {
    pub fn new(port: Port, mint: Arc<Mutex<Mint>>) -> Arc<Self> {
        let (done_callbacks, definitions) = Default::default();
        Arc::new(Self { port, mint, done_callbacks, open: AtomicBool::new(true), definitions })
    }

    /// A new link, as the current one and the tracer's.
    pub fn install(port: Port, mint: Mint) -> Arc<Self> {
        let link = Self::new(port, Arc::new(Mutex::new(mint))).make_current();
        #[cfg(feature = "debugger")]
        crate::debug::install(&link);
        link
    }

    pub fn make_current(self: Arc<Self>) -> Arc<Self> {
        *CURRENT.lock() = Some(self.clone());
        self
    }

    pub fn current() -> Option<Arc<Self>> {
        CURRENT.lock().clone()
    }

    /// The current link, or else a new client's.
    #[inline]
    pub fn ensure(py: Python<'_>) -> PyResult<Arc<Self>> {
        #[cfg(feature = "debugger")]
        if hopstep_tracer::in_sandbox() {
            return Err(crate::debug::refusal_in_sandbox());
        }
        Self::current().map_or_else(|| client::connect_by_default(py), Ok)
    }

    /// Takes the current link out of use. Nothing is sent on it afterwards.
    pub fn uninstall() -> Option<Arc<Self>> {
        CURRENT.lock().take().inspect(|link| link.open.store(false, Relaxed))
    }

    pub fn is_open(&self) -> bool {
        #[cfg(feature = "debugger")]
        if hopstep_tracer::in_sandbox() {
            return false;
        }
        self.open.load(Relaxed)
    }

    pub fn is_worker(&self) -> bool {
        matches!(self.port, Port::Worker(_))
    }

    /// Sends a message that can wait for the next one.
    pub fn note(&self, message: FromWorker) {
        match &self.port {
            _ if !self.is_open() => {}
            Port::Client(client) => client.note(message),
            Port::Worker(worker) => worker.post(&message),
        }
    }

    pub fn send(&self, message: FromWorker) {
        match &self.port {
            _ if !self.is_open() => {}
            Port::Client(client) => client.send(message),
            Port::Worker(worker) => worker.send(&message),
        }
    }

    /// Sends a message that must not wait even for a poll.
    #[cfg(feature = "debugger")]
    pub fn send_now(&self, message: FromWorker) {
        self.send(message);
        if let Port::Worker(worker) = &self.port {
            worker.announce();
        }
    }

    /// Keeps `blob` known to the runtime for as long as the result lives.
    pub fn define(self: &Arc<Self>, blob: &Blob) -> Defined {
        let mut definitions = self.definitions.lock();
        let count = definitions.entry(blob.id).or_default();
        *count += 1;
        if *count == 1 {
            self.note(FromWorker::Define(blob.clone()));
        }
        Defined { link: self.clone(), id: blob.id }
    }
}

pub struct Defined {
    link: Arc<Link>,
    pub id: BlobId,
}

impl Drop for Defined {
    fn drop(&mut self) {
        if !self.link.is_open() {
            return;
        }
        let mut definitions = self.link.definitions.lock();
        let count = definitions.entry(self.id).or_insert(1);
        *count -= 1;
        if *count == 0 {
            definitions.remove(&self.id);
            self.link.note(FromWorker::Forget(self.id));
        }
    }
}

/// What a request does to its task's slot until the reply comes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Slot {
    Kept,
    Freed,
}

/// Whoever is calling the task API: a client's own code, or an attempt.
pub struct Caller {
    pub link: Arc<Link>,
    pub attempt: Option<Arc<Attempt>>,
}

impl Caller {
    pub fn here(py: Python<'_>) -> PyResult<Self> {
        Self::on(Link::ensure(py)?)
    }

    pub fn on(link: Arc<Link>) -> PyResult<Self> {
        let attempt = if link.is_worker() { Some(attempts::required()?) } else { None };
        Ok(Self { link, attempt })
    }

    /// Whom to name in a message. Send it before Python code next runs, which could end the attempt.
    pub fn live_ticket(&self, py: Python<'_>) -> PyResult<Ticket> {
        match &self.attempt {
            Some(attempt) => attempt.check_alive(py)?,
            None if self.link.is_open() => {}
            None => return Err(PyRuntimeError::new_err("hopstep has been shut down")),
        }
        Ok(self.ticket())
    }

    #[cfg(feature = "debugger")]
    #[inline]
    pub fn tape(&self) -> Option<&crate::debug::tape::Tape> {
        self.attempt.as_ref()?.tape.as_deref()
    }

    pub fn ticket(&self) -> Ticket {
        self.attempt.as_ref().map_or(Ticket::CLIENT, |attempt| attempt.ticket)
    }

    /// For a task with this many results, or for a value.
    pub fn new_id(&self, returns: u32) -> TaskId {
        match &self.attempt {
            Some(attempt) => attempt.new_id(&self.link.mint, returns),
            None => self.link.mint.lock().task(returns),
        }
    }

    pub fn new_request(&self) -> RequestId {
        REQUESTS.fetch_add(1, Relaxed)
    }

    /// Sends a request and blocks until its reply.
    pub fn ask(
        &self,
        py: Python<'_>,
        request: RequestId,
        message: FromWorker,
        slot: Slot,
    ) -> PyResult<Reply> {
        match (&self.link.port, &self.attempt) {
            (Port::Client(client), _) => {
                let admitted = client.admit(&message)?;
                let reply = client.ask(py, request, message);
                drop(admitted);
                crate::log_records::take_waiting(py);
                reply
            }
            (Port::Worker(worker), Some(attempt)) => {
                let ask = || crate::classes::keeping(py, || worker.ask(py, attempt, request, &message, slot));
                #[cfg(feature = "debugger")]
                if hopstep_tracer::Flag::Confined.is_set() || attempt.tape.is_some() {
                    return hopstep_tracer::out_of_line(|| {
                        crate::debug::confined::before_request(py, &message)?;
                        match &attempt.tape {
                            Some(tape) => tape.ask(py, worker, &message, ask),
                            None => ask(),
                        }
                    });
                }
                ask()
            }
            (Port::Worker(_), None) => unreachable!("a worker's caller is an attempt"),
        }
    }

    /// Sends a request, and has `callback` called on another thread once it is answered or has failed.
    pub fn ask_later(
        &self,
        request: RequestId,
        message: FromWorker,
        callback: Bound<'_, PyAny>,
    ) -> PyResult<()> {
        // It notes them now, as a neighbour may begin from here on.
        crate::classes::keeping(callback.py(), || Ok(()))?;
        let ticket = self.live_ticket(callback.py())?;
        let callback = callback.unbind();
        match &self.link.port {
            Port::Client(client) => client.ask_later(request, message, callback),
            Port::Worker(worker) => worker.ask_later(ticket, request, &message, callback),
        }
        Ok(())
    }
}

/// The grants that came with a reply.
pub fn granted(reply: &Reply) -> impl Iterator<Item = ObjectId> + '_ {
    let outcomes = match reply {
        Reply::Got(outcomes) => outcomes.as_slice(),
        #[cfg(feature = "debugger")]
        Reply::Landed(outcomes, _) => outcomes,
        _ => &[],
    };
    outcomes.iter().flat_map(|outcome| outcome.refs()).copied()
}

//! A client's side of the link.

mod embedded;
mod keywords;
mod lifecycle;
mod replies;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::thread;
use std::time::Duration;

use hopstep_client::{Client, Embedded};
use hopstep_protocol::Blob;
use hopstep_protocol::worker::{FromWorker, Reply, RequestId};
pub use lifecycle::*;
use parking_lot::Mutex;
use pyo3::exceptions::PyConnectionError;
use pyo3::prelude::*;
use replies::{Asker, Replies};

use crate::inbox::Inbox;
use crate::link::{Defined, Link, granted};

/// How often a blocked call looks for Ctrl-C.
const SIGNAL_POLL: Duration = Duration::from_millis(50);

/// With more requests open than this, the client's thread takes each turn, and sends many as one batch.
const FEW_ASKERS: usize = 4;

pub struct ClientPort {
    client: Arc<Client>,
    replies: Arc<Replies>,
    pub cluster_file: PathBuf,
    /// The node that `init` was told to connect through. A session goes the same way.
    #[cfg(feature = "debugger")]
    pub preferred_node: Option<String>,
    /// Its work takes only what other clients leave.
    pub has_low_priority: AtomicBool,
    /// A `recording::Share`.
    recorded: std::sync::atomic::AtomicU64,
    embedded: Mutex<Option<Embedded>>,
    code: Mutex<Option<Arc<Defined>>>,
}

impl ClientPort {
    pub fn identity(&self) -> &hopstep_protocol::Identity {
        self.client.identity()
    }

    #[cfg(feature = "debugger")]
    pub fn recorded(&self) -> crate::recording::Share {
        crate::recording::Share(self.recorded.load(std::sync::atomic::Ordering::Relaxed))
    }

    /// That of each of its jobs' ids.
    pub fn origin(&self) -> u64 {
        self.client.mint().task(1).origin
    }

    pub fn send(&self, message: FromWorker) {
        self.client.send(message);
    }

    pub fn note(&self, message: FromWorker) {
        self.client.note(message);
    }

    pub fn wait_for_room(&self, py: Python<'_>) -> PyResult<()> {
        while self.client.is_overloaded() {
            self.check_reachable()?;
            py.detach(|| self.client.wait_for_room(SIGNAL_POLL));
            py.check_signals()?;
        }
        self.replies.check_open()
    }

    /// New work is refused during a long outage, or it would start long after its caller had given up.
    fn check_reachable(&self) -> PyResult<()> {
        self.client.outage().map_or(Ok(()), |why| Err(PyConnectionError::new_err(why)))
    }

    /// Makes this the bundle that launches name.
    pub fn code(&self, link: &Arc<Link>, blob: &Blob) -> Arc<Defined> {
        let mut code = self.code.lock();
        code.take_if(|defined| defined.id != blob.id);
        code.get_or_insert_with(|| Arc::new(link.define(blob))).clone()
    }

    pub fn ask(&self, py: Python<'_>, request: RequestId, message: FromWorker) -> PyResult<Reply> {
        if matches!(message, FromWorker::Submit { .. }) {
            self.check_reachable()?;
        }
        let inbox = Inbox::new();
        let is_crowded = self.replies.await_reply(request, Asker::Thread(inbox.clone())) > FEW_ASKERS;
        let mut unsent = Some(message);
        loop {
            let answer = py.detach(|| {
                match unsent.take() {
                    Some(message) if is_crowded => self.client.send(message),
                    Some(message) => self.client.ask(message),
                    None => {}
                }
                inbox.take().or_else(|| {
                    thread::park_timeout(SIGNAL_POLL);
                    inbox.take()
                })
            });
            if let Some(answer) = answer {
                return answer;
            }
            if let Err(error) = py.check_signals() {
                self.withdraw(request);
                if let Some(Ok(reply)) = inbox.take() {
                    granted(&reply).for_each(|id| self.send(FromWorker::Release(id)));
                }
                return Err(error);
            }
        }
    }

    pub fn ask_later(&self, request: RequestId, message: FromWorker, callback: Py<PyAny>) {
        self.replies.await_reply(request, Asker::Callback(callback));
        self.send(message);
    }

    #[cfg(feature = "debugger")]
    pub fn awaits(&self, request: RequestId) -> bool {
        self.replies.awaits(request)
    }

    pub fn withdraw(&self, request: RequestId) {
        if self.replies.forget(request).is_some() {
            self.send(FromWorker::Withdraw(request));
        }
    }
}

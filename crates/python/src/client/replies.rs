//! What the client's thread tells this process: replies, tasks' printing and the debugger's messages.

mod printing;

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock, Weak};

use hopstep_client::{Client, Delivery};
use hopstep_protocol::Stream;
use hopstep_protocol::worker::{FromWorker, Reply, RequestId, ToWorker};
use parking_lot::Mutex;
use pyo3::exceptions::{PyConnectionError, PyRuntimeError};
use pyo3::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use self::printing::{Hurry, Printer};
use super::ClientPort;
use crate::callback_thread::CallbackThread;
use crate::inbox::Inbox;
use crate::link::granted;

pub enum Asker {
    Thread(Arc<Inbox<PyResult<Reply>>>),
    Callback(Py<PyAny>),
}

#[derive(Default)]
pub struct Replies {
    pub client: OnceLock<Weak<Client>>,
    /// `init(log_to_driver=False)`.
    pub drops_printing: AtomicBool,
    /// The cluster is an embedded one that nobody asked for, and nothing would wait for its saved jobs.
    pub cannot_save: AtomicBool,
    /// Those that have been shown.
    notices: Mutex<FxHashSet<String>>,
    askers: Mutex<FxHashMap<RequestId, Asker>>,
    /// Why no more replies will come.
    ended: OnceLock<String>,
    /// Takes the batches that need Python, and all behind them. So a task's printing comes before its result.
    in_order: CallbackThread,
    batches_behind: AtomicUsize,
    pub printer: Arc<Printer>,
    /// Apart from `in_order`, as a callback may itself wait for a reply.
    callbacks: CallbackThread,
}

impl ClientPort {
    pub fn check_cluster_keeps_jobs(&self, call: &str) -> PyResult<()> {
        if !self.replies.cannot_save.load(SeqCst) {
            return Ok(());
        }
        Err(PyRuntimeError::new_err(format!(
            "{call} has no cluster here that would keep the job: in a pool's process or a late exit handler, \
             name one with hopstep.init(address) or $HOPSTEP_CLUSTER, or else call it from the task or script itself"
        )))
    }

    /// Keep what this gives until the request is answered.
    pub fn admit(&self, request: &FromWorker) -> PyResult<Option<Hurry<'_>>> {
        match request {
            FromWorker::Submit { .. } => self.check_cluster_keeps_jobs("submit()").map(|()| None),
            FromWorker::Get(waiting) | FromWorker::Wait { waiting, .. } | FromWorker::Check(waiting) => {
                Ok(waiting.timeout.map(|_| self.replies.printer.hurry()))
            }
            _ => Ok(None),
        }
    }
}

impl Replies {
    /// Gives the number of open requests.
    pub fn await_reply(&self, request: RequestId, asker: Asker) -> usize {
        let mut askers = self.askers.lock();
        match self.check_open() {
            Ok(()) => drop(askers.insert(request, asker)),
            Err(error) => self.tell(asker, Err(error)),
        }
        askers.len()
    }

    #[cfg(feature = "debugger")]
    pub fn awaits(&self, request: RequestId) -> bool {
        self.askers.lock().contains_key(&request)
    }

    pub fn forget(&self, request: RequestId) -> Option<Asker> {
        self.askers.lock().remove(&request)
    }

    pub fn check_open(&self) -> PyResult<()> {
        self.ended.get().map_or(Ok(()), |why| Err(PyConnectionError::new_err(why.clone())))
    }

    /// Fails every wait, now and from now on.
    pub fn end(&self, why: String) {
        self.fail_all(self.ended.get_or_init(|| why));
    }

    pub fn fail_all(&self, why: &str) {
        for (_, asker) in self.askers.lock().drain() {
            self.tell(asker, Err(PyConnectionError::new_err(why.to_owned())));
        }
    }

    fn fail(&self, requests: Vec<RequestId>, why: &str) {
        let mut askers = self.askers.lock();
        for asker in requests.iter().filter_map(|request| askers.remove(request)) {
            self.tell(asker, Err(PyConnectionError::new_err(why.to_owned())));
        }
    }

    pub fn is_behind(&self) -> bool {
        self.batches_behind.load(SeqCst) > 0 || self.printer.is_behind()
    }

    pub fn deliver(self: &Arc<Self>, delivery: Delivery) {
        let mut messages = match delivery {
            Delivery::Messages(messages) => messages,
            Delivery::Unanswered(requests, why) => return self.fail(requests, &why),
            Delivery::Failed(why) => return self.end(why),
        };
        if !self.is_behind() && messages.iter().all(|message| matches!(message, ToWorker::Reply { .. })) {
            return messages.into_iter().for_each(|message| self.answer(message));
        }
        messages.retain_mut(|message| {
            let ToWorker::Print(printed) = message else { return true };
            let is_wanted = match printed.stream {
                Stream::Notice => self.notices.lock().insert(printed.text.clone()),
                Stream::Record => true,
                Stream::Logged => false,
                Stream::Stdout | Stream::Stderr => !self.drops_printing.load(SeqCst),
            };
            is_wanted && self.printer.admit(printed)
        });
        if messages.is_empty() {
            return;
        }
        messages.shrink_to_fit();
        self.batches_behind.fetch_add(1, SeqCst);
        let this = self.clone();
        self.in_order.run(move |py| {
            let mut messages = messages.into_iter().peekable();
            while let Some(message) = messages.next() {
                if this.printer.is_behind() && !matches!(message, ToWorker::Print(_)) {
                    py.detach(|| this.printer.catch_up());
                }
                match message {
                    ToWorker::Print(printed) => {
                        let (stream, mut lines) = (printed.stream, vec![printed]);
                        let goes_on = |next: &_| matches!(next, ToWorker::Print(it) if it.stream == stream);
                        while let Some(ToWorker::Print(next)) = messages.next_if(goes_on) {
                            lines.push(next);
                        }
                        this.printer.show(stream, lines, this.drops_printing.load(SeqCst));
                    }
                    #[cfg(feature = "debugger")]
                    ToWorker::Debug(message) => crate::debug::deliver(py, *message),
                    other => this.answer(other),
                }
            }
            this.batches_behind.fetch_sub(1, SeqCst);
            Ok(())
        });
    }

    fn answer(&self, message: ToWorker) {
        let ToWorker::Reply { request, reply, .. } = message else { return };
        // Under the lock, so that an asker who gives up finds the reply, or else its request.
        let mut askers = self.askers.lock();
        if let Some(asker) = askers.remove(&request) {
            self.tell(asker, Ok(reply));
        } else if let Some(client) = self.client.get().and_then(Weak::upgrade) {
            granted(&reply).for_each(|id| client.send(FromWorker::Release(id)));
        }
    }

    fn tell(&self, asker: Asker, answer: PyResult<Reply>) {
        match asker {
            Asker::Thread(inbox) => {
                inbox.put(answer);
                inbox.wake();
            }
            Asker::Callback(callback) => self.callbacks.call(callback),
        }
    }
}

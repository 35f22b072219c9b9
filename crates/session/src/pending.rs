//! An answer that is still to come.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::Duration;

use crate::shared::Shared;
use crate::{CallId, Error, Reply, Request, Result};

/// The request is already on its way. Dropping this gives up the answer but undoes nothing: a step stays
/// armed, and its landing or error goes to [`crate::Session::wait`].
pub struct Pending<T> {
    shared: Arc<Shared>,
    call: CallId,
    answer: Receiver<Result<Reply>>,
    unpack: Box<dyn Fn(Reply) -> T + Send + Sync>,
    /// The answer is a stop, which must not be lost with its caller, and has not been taken.
    owes_stop: bool,
}

impl<T> Pending<T> {
    pub(crate) fn start(
        shared: Arc<Shared>,
        request: Request,
        unpack: impl Fn(Reply) -> T + Send + Sync + 'static,
    ) -> Self {
        let owes_stop = matches!(
            request,
            Request::Wait { .. } | Request::Step { .. } | Request::Pause { .. } | Request::Revisit { .. }
        );
        let (call, answer) = shared.act(|state| state.request(request));
        Self { shared, call, answer, unpack: Box::new(unpack), owes_stop }
    }

    /// A request that was refused before it was made.
    pub(crate) fn failed(shared: Arc<Shared>, error: Error) -> Self {
        let (sender, answer) = mpsc::channel();
        drop(sender.send(Err(error)));
        Self {
            shared,
            call: CallId(0),
            answer,
            unpack: Box::new(|_| unreachable!("it has no reply")),
            owes_stop: false,
        }
    }

    pub fn wait(mut self) -> Result<T> {
        let reply = self.answer.recv().ok();
        self.finish(reply)
    }

    /// `None` if there is no answer within `patience`. Call it in a loop to stay open to Ctrl-C.
    pub fn poll(&mut self, patience: Duration) -> Option<Result<T>> {
        match self.answer.recv_timeout(patience) {
            Err(RecvTimeoutError::Timeout) => None,
            reply => Some(self.finish(reply.ok())),
        }
    }

    fn finish(&mut self, reply: Option<Result<Reply>>) -> Result<T> {
        self.owes_stop = false;
        reply.unwrap_or_else(|| Err(self.shared.state.lock().closed_error())).map(&self.unpack)
    }
}

impl<T> Drop for Pending<T> {
    fn drop(&mut self) {
        if self.owes_stop {
            self.shared.act(|state| {
                state.withdraw(self.call);
                if let Ok(reply) = self.answer.try_recv() {
                    state.engine.put_back(reply);
                }
            });
        }
    }
}

//! The hand-over from the process's threads to the client's, and the push-back the other way.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use hopstep_protocol::worker::FromWorker;
use parking_lot::{Condvar, Mutex};
use tokio::sync::Notify;

/// Launches wait once the client's thread is this many messages behind.
const MAX_BACKLOG: usize = 16_384;

#[derive(Default)]
pub(crate) struct Mailbox {
    state: Mutex<State>,
    filled: Notify,
    room: Condvar,
    /// Written only under the lock.
    full: AtomicBool,
}

#[derive(Default)]
struct State {
    messages: Vec<FromWorker>,
    closed: bool,
}

impl Mailbox {
    pub fn push(&self, message: FromWorker) {
        let mut state = self.state.lock();
        if state.closed {
            return;
        }
        state.messages.push(message);
        let backlog = state.messages.len();
        if backlog == MAX_BACKLOG {
            self.full.store(true, Ordering::Relaxed);
        }
        drop(state);
        if backlog == 1 {
            self.filled.notify_one();
        }
    }

    pub async fn filled(&self) {
        self.filled.notified().await;
    }

    /// Swaps the messages for the `empty` buffer. False if they are the last.
    pub fn take(&self, empty: &mut Vec<FromWorker>) -> bool {
        let mut state = self.state.lock();
        std::mem::swap(&mut state.messages, empty);
        !state.closed
    }

    pub fn set_overloaded(&self, overloaded: bool) {
        if overloaded || self.is_full() {
            let state = self.state.lock();
            let full = !state.closed && (overloaded || state.messages.len() >= MAX_BACKLOG);
            self.full.store(full, Ordering::Relaxed);
            if !full {
                self.room.notify_all();
            }
        }
    }

    pub fn is_full(&self) -> bool {
        self.full.load(Ordering::Relaxed)
    }

    pub fn wait_for_room(&self, timeout: Duration) -> bool {
        self.room.wait_while_for(&mut self.state.lock(), |_| self.is_full(), timeout);
        !self.is_full()
    }

    pub fn close(&self) {
        self.state.lock().closed = true;
        self.set_overloaded(false);
        self.filled.notify_one();
    }
}

//! Hands one value to one parked thread.

use std::sync::Arc;
use std::thread::{self, Thread};

use parking_lot::Mutex;

use crate::worker::core_pin::CorePin;

pub struct Inbox<T> {
    thread: Thread,
    value: Mutex<Option<T>>,
    pub core_pin: Arc<CorePin>,
}

impl<T> Inbox<T> {
    /// For the calling thread.
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            thread: thread::current(),
            value: Mutex::new(None),
            core_pin: CorePin::of_this_thread(),
        })
    }

    /// Follow with `wake`.
    pub fn put(&self, value: T) {
        *self.value.lock() = Some(value);
    }

    pub fn has_thread_of(&self, other: &Self) -> bool {
        self.thread.id() == other.thread.id()
    }

    pub fn wake(&self) {
        self.thread.unpark();
    }

    pub fn take(&self) -> Option<T> {
        self.value.lock().take()
    }

    pub fn is_empty(&self) -> bool {
        self.value.lock().is_none()
    }
}

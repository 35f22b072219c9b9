//! Hands one value to one parked thread.

use std::sync::Arc;
use std::thread::{self, Thread};

use parking_lot::Mutex;

pub struct Inbox<T> {
    thread: Thread,
    value: Mutex<Option<T>>,
    tid: i32,
    pinned: std::sync::atomic::AtomicBool,
}

thread_local!(static TID: i32 = unsafe { libc::gettid() });
pub static MODE: std::sync::LazyLock<u32> = std::sync::LazyLock::new(|| std::env::var("X").map_or(0, |x| x.parse().unwrap()));
static ALL: std::sync::LazyLock<libc::cpu_set_t> = std::sync::LazyLock::new(|| unsafe { let mut s = std::mem::zeroed(); libc::sched_getaffinity(libc::getpid(), 128, &mut s); s });
impl<T> Inbox<T> {
    pub fn pull(&self) {
        unsafe { let mut s = std::mem::zeroed(); libc::CPU_SET(libc::sched_getcpu() as usize, &mut s); libc::sched_setaffinity(self.tid, 128, &s); }
        self.pinned.store(true, std::sync::atomic::Ordering::SeqCst);
    }
    pub fn unpin(&self) {
        if self.pinned.swap(false, std::sync::atomic::Ordering::SeqCst) { unsafe { libc::sched_setaffinity(0, 128, &*ALL); } }
    }

    /// For the calling thread.
    pub fn new() -> Arc<Self> {
        Arc::new(Self { thread: thread::current(), value: Mutex::new(None), tid: TID.with(|t| *t), pinned: false.into() })
    }

    /// Follow with `wake`.
    pub fn put(&self, value: T) {
        *self.value.lock() = Some(value);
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

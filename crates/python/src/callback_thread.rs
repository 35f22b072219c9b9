//! A thread that calls into Python for threads that must never wait for Python's lock.

use std::ffi::{c_int, c_void};
use std::ptr::null_mut;
use std::sync::OnceLock;
use std::sync::mpsc::{self, Sender};
use std::thread;
use std::time::Duration;

use pyo3::prelude::*;

const CATCH_UP_WITHIN: Duration = Duration::from_secs(3);

type Callback = Box<dyn FnOnce(Python<'_>) -> PyResult<()> + Send>;

/// Its thread starts with the first callback, and ends after this is dropped.
#[derive(Default)]
pub struct CallbackThread(OnceLock<Sender<Callback>>);

impl CallbackThread {
    pub fn run(&self, callback: impl FnOnce(Python<'_>) -> PyResult<()> + Send + 'static) {
        let callbacks = self.0.get_or_init(|| {
            let (sender, callbacks) = mpsc::channel::<Callback>();
            let spawned = thread::Builder::new().name("hopstep-calls".into()).spawn(move || {
                let _parked = ParkedAtExit::new();
                for callback in callbacks {
                    hopstep_discreet::attach(|py| {
                        callback(py).unwrap_or_else(|e| e.write_unraisable(py, None))
                    });
                }
            });
            spawned.expect("cannot start a thread");
            sender
        });
        callbacks.send(Box::new(callback)).expect("the thread outlives its sender");
    }

    /// Waits for the callbacks so far, but not for ever, as one may be loading a value.
    #[cold]
    pub fn catch_up(&self, py: Python<'_>) {
        let (sender, reached) = mpsc::channel::<()>();
        self.run(move |_| {
            drop(sender);
            Ok(())
        });
        py.detach(move || _ = reached.recv_timeout(CATCH_UP_WITHIN));
    }

    pub fn call(&self, callback: Py<PyAny>) {
        self.run(move |py| {
            #[cfg(feature = "debugger")]
            let _traced = crate::debug::script::ScriptThread::start(py);
            callback.call0(py).map(drop)
        });
    }
}

/// Room for the C library's `struct _pthread_cleanup_buffer`, which has four words.
type CleanupBuffer = [usize; 8];

unsafe extern "C" {
    fn _pthread_cleanup_push(buffer: *mut CleanupBuffer, run: extern "C" fn(*mut c_void), with: *mut c_void);
    fn _pthread_cleanup_pop(buffer: *mut CleanupBuffer, runs: c_int);
}

/// Before 3.14, an ending Python calls `pthread_exit` on a thread that wants its lock. The unwinding would drop
/// Python's objects without that lock, so this parks the thread instead, as 3.14 does. See journal/2301.
struct ParkedAtExit(*mut CleanupBuffer);

impl ParkedAtExit {
    fn new() -> Self {
        extern "C" fn park(_: *mut c_void) {
            loop {
                thread::sleep(Duration::MAX);
            }
        }
        // glibc runs a handler whose buffer is off the stack before it unwinds any frame.
        let buffer = Box::into_raw(Box::default());
        // SAFETY: the buffer lives until `drop` has popped it, on this thread.
        unsafe { _pthread_cleanup_push(buffer, park, null_mut()) };
        Self(buffer)
    }
}

impl Drop for ParkedAtExit {
    fn drop(&mut self) {
        // SAFETY: `new` has pushed it, and nothing else owns it.
        unsafe {
            _pthread_cleanup_pop(self.0, 0);
            drop(Box::from_raw(self.0));
        }
    }
}

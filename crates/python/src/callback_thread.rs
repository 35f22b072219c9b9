//! A thread that calls into Python for threads that must never wait for Python's lock.

use std::sync::OnceLock;
use std::sync::mpsc::{self, Sender};
use std::thread;

use pyo3::prelude::*;

type Callback = Box<dyn FnOnce(Python<'_>) -> PyResult<()> + Send>;

/// Its thread starts with the first callback, and ends after this is dropped.
#[derive(Default)]
pub struct CallbackThread(OnceLock<Sender<Callback>>);

impl CallbackThread {
    pub fn run(&self, callback: impl FnOnce(Python<'_>) -> PyResult<()> + Send + 'static) {
        let callbacks = self.0.get_or_init(|| {
            let (sender, callbacks) = mpsc::channel::<Callback>();
            let spawned = thread::Builder::new().name("hopstep-calls".into()).spawn(move || {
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

    pub fn call(&self, callback: Py<PyAny>) {
        self.run(move |py| {
            #[cfg(feature = "debugger")]
            let _traced = crate::debug::script::ScriptThread::start(py);
            callback.call0(py).map(drop)
        });
    }
}

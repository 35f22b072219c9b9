//! A thread that calls into Python for threads that must never wait for Python's lock.

use std::sync::OnceLock;
use std::sync::mpsc::{self, Sender};
use std::thread;

use pyo3::prelude::*;

type Errand = Box<dyn FnOnce(Python<'_>) -> PyResult<()> + Send>;

/// Its thread starts with the first errand, and ends after this is dropped.
#[derive(Default)]
pub struct Courier(OnceLock<Sender<Errand>>);

impl Courier {
    pub fn run(&self, errand: impl FnOnce(Python<'_>) -> PyResult<()> + Send + 'static) {
        let errands = self.0.get_or_init(|| {
            let (sender, errands) = mpsc::channel::<Errand>();
            thread::spawn(move || {
                for errand in errands {
                    Python::try_attach(|py| errand(py).unwrap_or_else(|e| e.write_unraisable(py, None)));
                }
            });
            sender
        });
        errands.send(Box::new(errand)).expect("the thread outlives its sender");
    }

    pub fn call(&self, callback: Py<PyAny>) {
        self.run(move |py| {
            #[cfg(feature = "debugger")]
            let _traced = crate::debug::script::ScriptThread::start(py);
            callback.call0(py).map(drop)
        });
    }
}

//! Waiting for a session from Python, and its errors as exceptions.

use std::cell::RefCell;
use std::fmt::Display;
use std::str::FromStr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use hopstep_session::{Candidate, Error, Pending, Session, Stop, StopKey};
use parking_lot::Mutex;
use pyo3::exceptions::{PyConnectionError, PyValueError};
use pyo3::prelude::*;
use rustc_hash::FxHashMap;

use super::stop::StopHandle;

/// How often a wait looks for Ctrl-C.
pub(super) const SIGNAL_CHECK: Duration = Duration::from_millis(50);

thread_local! {
    static DRIVEN: RefCell<Vec<Weak<()>>> = const { RefCell::new(Vec::new()) };
}

/// Whether this thread has used a session that is still attached. It may be the only one that can end a pause.
pub fn is_driving_thread() -> bool {
    DRIVEN.with_borrow(|sessions| sessions.iter().any(|session| session.strong_count() > 0))
}

pub(super) struct OpenSession {
    pub session: Session,
    /// `None` once it has detached.
    attached: Mutex<Option<Arc<()>>>,
    /// After an ambiguous `into`, the user's stop stands for the pause that the parent got to.
    successors: Mutex<FxHashMap<StopKey, Arc<Stop>>>,
}

impl OpenSession {
    pub fn new(session: Session) -> Self {
        let open = Self { session, attached: Mutex::new(Some(Arc::default())), successors: Mutex::default() };
        open.note_driver();
        open
    }

    fn note_driver(&self) {
        let Some(this) = self.attached.lock().as_ref().map(Arc::downgrade) else { return };
        crate::debug::clients::note_engineer();
        DRIVEN.with_borrow_mut(|sessions| {
            sessions.retain(|other| other.strong_count() > 0 && !other.ptr_eq(&this));
            sessions.push(this);
        });
    }

    pub fn detach(&self) {
        self.session.detach();
        self.attached.lock().take();
    }

    pub fn call<T: Send>(
        &self,
        py: Python<'_>,
        start: impl FnOnce(&Session) -> Pending<T> + Send,
    ) -> PyResult<T> {
        self.note_driver();
        let mut pending = py.detach(|| start(&self.session));
        loop {
            match py.detach(|| pending.poll(SIGNAL_CHECK)) {
                Some(answer) => return answer.map_err(|error| self.note(py, error)),
                None => py.check_signals()?,
            }
        }
    }

    pub fn stop(
        self: &Arc<Self>,
        py: Python<'_>,
        start: impl FnOnce(&Session) -> Pending<Arc<Stop>> + Send,
    ) -> PyResult<StopHandle> {
        self.call(py, start).map(|stop| self.handle(stop))
    }

    pub fn handle(self: &Arc<Self>, stop: Arc<Stop>) -> StopHandle {
        StopHandle { open: self.clone(), first: stop }
    }

    pub fn current(&self, first: &Arc<Stop>) -> Arc<Stop> {
        let successors = self.successors.lock();
        std::iter::successors(Some(first), |stop| successors.get(&stop.key)).last().unwrap_or(first).clone()
    }

    fn note(&self, py: Python<'_>, error: Error) -> PyErr {
        if let Error::Ambiguous { stop, .. } = &error {
            self.successors
                .lock()
                .extend(stop.from.filter(|from| *from < stop.key).map(|from| (from, stop.clone())));
        }
        raise(py, error)
    }
}

pub fn raise(py: Python<'_>, error: Error) -> PyErr {
    let message = error.to_string();
    let class = |name| py.import("hopstep.debug")?.getattr(name);
    let name = match error {
        Error::Invalid(_) => return PyValueError::new_err(message),
        Error::Connect(_) => return PyConnectionError::new_err(message),
        Error::Ambiguous { candidates, .. } | Error::SeveralReads { candidates, .. } => {
            let name = if candidates.is_empty() && message.ends_with(hopstep_protocol::actors::NEVER_STOPS) {
                "SharedActor"
            } else {
                "AmbiguousTarget"
            };
            let make = |Candidate { index, task, function, args }| {
                class("Candidate")?.call1((index, task.to_string(), function, args))
            };
            let exception = candidates.into_iter().map(make).collect::<PyResult<Vec<_>>>();
            let exception = exception.and_then(|candidates| class(name)?.call1((message, candidates)));
            return exception.map_or_else(|failure| failure, PyErr::from_value);
        }
        Error::MachineLost(_) => "MachineLost",
        Error::TaskFinished(_) => "TaskFinished",
        Error::SharedActor(_) => "SharedActor",
        Error::Duplicated(_) => "AmbiguousTarget",
        Error::Overtaken(_) => "StepOvertaken",
        Error::StillWaiting(_) => "StillWaiting",
        Error::Taken(_) => "JobTaken",
        Error::Forbidden(_) => "Forbidden",
        Error::Evaluation(_) | Error::NotUnderstood(_) => "EvaluationError",
        Error::StopRefused(_) => "StopRefused",
        Error::NotPaused(_) => "NotPaused",
        Error::Cancelled => "StepCancelled",
        Error::Closed(_) => "SessionClosed",
    };
    class(name).and_then(|class| class.call1((message,))).map_or_else(|failure| failure, PyErr::from_value)
}

pub(super) fn parse<T: FromStr<Err: Display>>(text: &str) -> PyResult<T> {
    text.parse().map_err(|error: T::Err| PyValueError::new_err(error.to_string()))
}

pub(super) fn seconds(seconds: f64) -> PyResult<Duration> {
    if seconds >= 0.0 {
        return Ok(Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX));
    }
    Err(PyValueError::new_err(format!("{seconds} is not a number of seconds")))
}

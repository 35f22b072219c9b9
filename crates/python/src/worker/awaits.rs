//! An `await` on the event loop of a worker's main thread. See journal/1131-an-await-with-no-other-thread.md.
//!
//! While that loop has no socket to watch, it sleeps on the ring, and reads its own replies as a `get` does.
//! Otherwise, in a debugged or recorded task, and for a debugged task's result, a future is given `None`. Its coroutine
//! then asks by `when_ready`.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use hopstep_protocol::worker::{FromWorker, Reply, RequestId};
use pyo3::intern;
use pyo3::prelude::*;

use super::slot::Asker;
use super::{Worker, attempts};
use crate::link::{Caller, granted};
use crate::refs::ObjectRef;
use crate::waits;

/// Another thread has given the loop something to do.
static IS_WOKEN: AtomicBool = AtomicBool::new(false);

fn is_debugged() -> bool {
    cfg_select! {
        feature = "debugger" => {
            hopstep_tracer::is_active() || crate::debug::clock::is_armed() || attempts::with_tape(|_| ()).is_some()
        }
        _ => false,
    }
}

/// `None` in a process that a task has forked.
fn worker() -> Option<&'static Worker> {
    Worker::get().filter(|it| it.link().is_open())
}

/// A reply that its coroutine has yet to read. It has none if the attempt is over.
#[pyclass(module = "hopstep._core")]
struct Answer(Option<Reply>);

#[pymethods]
impl Answer {
    /// What `get` would return or raise.
    fn __call__<'py>(&mut self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        let Some((reply, worker)) = self.0.take().zip(worker()) else {
            return Err(attempts::required()?.why_over(py));
        };
        waits::value_in(py, &Caller::on(worker.link().clone())?, reply)
    }
}

impl Drop for Answer {
    fn drop(&mut self) {
        if let Some((reply, worker)) = self.0.as_ref().zip(worker()) {
            granted(reply).for_each(|id| worker.post(&FromWorker::Release(id)));
        }
    }
}

/// Has the loop give `future` an `Answer`, and returns an id for `withdraw`. `None` if it cannot.
#[pyfunction]
pub fn ask_in_loop(object_ref: Bound<'_, ObjectRef>, future: Py<PyAny>) -> PyResult<Option<RequestId>> {
    let Some(worker) = worker().filter(|it| it.is_on_main_thread() && !is_debugged()) else {
        return Ok(None);
    };
    let (_, waiting, slot) = waits::waiting(&[object_ref], None)?;
    let request = waiting.request;
    worker.schedule.lock().await_reply(request, waiting.by, slot, Asker::Future(future));
    worker.post(&FromWorker::Await(waiting));
    Ok(Some(request))
}

/// The loop's wait for events, which may end early. False if its selector must do that.
#[pyfunction]
pub fn sleep_in_loop(py: Python<'_>, timeout: Option<f64>, has_sockets: bool) -> PyResult<bool> {
    let Some((worker, main)) = worker().and_then(|it| Some((it, it.main.as_ref()?))) else {
        return Ok(false);
    };
    let is_ours = !has_sockets && worker.is_on_main_thread() && !is_debugged();
    let timeout = timeout.map(|it| Duration::try_from_secs_f64(it).unwrap_or_default());
    if !worker.schedule.lock().has_futures() {
        return Ok(is_ours && timeout == Some(Duration::ZERO));
    }
    let answers = py.detach(|| {
        let look = || {
            worker.pump();
            worker.reschedule(Some(&main.sleeper).filter(|_| is_ours));
            worker.schedule.lock().take_answers()
        };
        let (seen, answers) = (worker.signals.rings(), look());
        if !answers.is_empty() || !is_ours || timeout == Some(Duration::ZERO) || IS_WOKEN.swap(false, SeqCst)
        {
            return answers;
        }
        worker.watch_ring(seen, timeout);
        look()
    });
    let answer = |reply| (!matches!(reply, Some(Reply::Ready(_)))).then(|| Answer(reply));
    let mut answers = Vec::from_iter(answers.into_iter().map(|(future, it)| (future, answer(it))));
    if !is_ours {
        let given_up = worker.schedule.lock().withdraw_futures();
        for (request, future) in given_up {
            worker.post(&FromWorker::Withdraw(request));
            answers.push((future, None));
        }
    }
    // These come first. One that is raised inside `set_result` leaves its coroutine asleep for good.
    let interrupted = || attempts::of_this_thread().filter(|it| it.awaits_interrupt());
    let mut outcome =
        py.check_signals().and_then(|()| interrupted().map_or(Ok(()), |it| Err(it.why_over(py))));
    for (future, answer) in answers {
        outcome = outcome.and(resolve(future.bind(py), answer));
    }
    outcome.map(|()| true)
}

fn resolve(future: &Bound<'_, PyAny>, answer: Option<Answer>) -> PyResult<()> {
    if !future.call_method0(intern!(future.py(), "done"))?.is_truthy()? {
        future.call_method1(intern!(future.py(), "set_result"), (answer,))?;
    }
    Ok(())
}

/// Ends `sleep_in_loop`, or the next one.
#[pyfunction]
pub fn wake_loop() {
    IS_WOKEN.store(true, SeqCst);
    worker().inspect(|it| it.signals.ring());
}

//! The calls that an actor's instance serves. `hopstep._workers._actors` has its threads and its event loop.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use hopstep_protocol::actors::{self, ActorReply, ActorRequest};
use hopstep_protocol::usage::Spent;
use hopstep_protocol::worker::{Ending, FromWorker};
use hopstep_protocol::{JobId, Labels, Spec, TaskId, Ticket};
use pyo3::exceptions::{PySystemExit, PyValueError};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyDict, PyTuple};
use smallvec::SmallVec;

use super::{Attempt, Worker, attempts, output, task};
use crate::link::Caller;
use crate::pickling::{self, Pickled, Received};
use crate::trace_context;

/// One call of a method.
#[pyclass(module = "hopstep._core")]
pub struct Letter {
    worker: &'static Worker,
    instance: Arc<Attempt>,
    ticket: Ticket,
    spec: Arc<Spec>,
    inputs: SmallVec<[Received; 1]>,
    began: Instant,
    trace: Option<trace_context::Entered>,
    /// Its hold on the script's globals.
    globals: Option<Py<PyAny>>,
    /// Until its method has ended.
    #[cfg(feature = "debugger")]
    debug: Option<Box<hopstep_protocol::debug::OfferDebug>>,
}

/// A `ContextVar`, as an event loop's calls share a thread. It is made at the first call.
static CALL: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
static IS_CONSTRUCTED: AtomicBool = AtomicBool::new(false);

thread_local! {
    static HELPED: RefCell<Option<Py<Served>>> = const { RefCell::new(None) };
}

/// The call that the calling code works for, if this is an actor. It may have been answered.
#[inline]
pub fn with_current_call<T>(py: Python<'_>, look: impl FnOnce(&Served) -> T) -> Option<T> {
    Some(look(served(py)?.get()))
}

#[inline]
pub fn served(py: Python<'_>) -> Option<Py<Served>> {
    let call = CALL.get(py)?.call_method1(py, intern!(py, "get"), (py.None(),)).ok()?;
    let helped = || HELPED.try_with(|it| Some(it.borrow().as_ref()?.clone_ref(py))).ok()?;
    let own = call.into_bound(py).cast_into().ok().map(Bound::unbind);
    own.or_else(|| helped().filter(|it| !it.get().is_over.load(Relaxed)))
}

/// For a thread or an executor's job that a call has started. Once that is answered, it is the actor's own.
pub fn helping<T>(py: Python<'_>, call: Option<&Py<Served>>, work: impl FnOnce() -> T) -> T {
    let (outer, outcome) = (HELPED.replace(call.map(|it| it.clone_ref(py))), work());
    drop(HELPED.replace(outer));
    outcome
}

/// Whether this is an actor's code that no call's end, nor the constructor's, is going to judge.
#[pyfunction]
pub fn is_between_calls(py: Python<'_>) -> bool {
    with_current_call(py, |call| call.is_over.load(Relaxed)).unwrap_or(IS_CONSTRUCTED.load(Relaxed))
}

pub fn current_call(py: Python<'_>) -> Option<Ticket> {
    with_current_call(py, |call| call.ticket)
}

#[pyclass(frozen, module = "hopstep._core")]
pub struct Served {
    pub ticket: Ticket,
    /// It is a call of the client that made the actor, whose log handlers the actor has.
    pub is_makers: bool,
    pub task: TaskId,
    pub job: JobId,
    pub labels: Labels,
    /// Its method has ended.
    is_over: AtomicBool,
}

/// The constructor has returned, or has raised this.
#[pyfunction]
#[pyo3(signature = (_error, /))]
pub fn end_constructor(_py: Python<'_>, _error: Option<Bound<'_, PyAny>>) -> PyResult<()> {
    end_if_forked(_py, _error.as_ref());
    IS_CONSTRUCTED.store(true, Relaxed);
    _error.is_none().then(|| judge_effects(_py, true)).transpose()?;
    #[cfg(feature = "debugger")]
    hopstep_tracer::leave_constructor(
        _py,
        _error.map(PyErr::from_value).filter(|it| is_failure(_py, it)).as_ref(),
    )?;
    Ok(())
}

/// As at a task's end. It raises if rows have gone where nobody will find them.
fn judge_effects(py: Python<'_>, has_returned: bool) -> PyResult<()> {
    #[cfg(feature = "debugger")]
    let _unseen = hopstep_tracer::unseen();
    with_current_call(py, |call| call.is_over.store(true, Relaxed));
    crate::files::end_task(py, has_returned).and(crate::state::end_task(py))
}

fn end_if_forked(py: Python<'_>, error: Option<&Bound<'_, PyAny>>) {
    if Worker::get().is_none_or(|worker| !worker.link().is_open()) {
        task::end_forked_child(py, error.cloned().map(PyErr::from_value));
    }
}

/// Whether the debugger may stop for it. `exit_actor` and `kill` raise others.
#[cfg(feature = "debugger")]
fn is_failure(py: Python<'_>, error: &PyErr) -> bool {
    error.is_instance_of::<pyo3::exceptions::PyException>(py)
}

/// Waits for new calls, or for the numbers of earlier ones that are cancelled.
#[pyfunction]
pub fn next_mail(py: Python<'_>, concurrency: u32) -> PyResult<(Vec<Letter>, Vec<u64>)> {
    let (instance, caller) = (attempts::required()?, Caller::here(py)?);
    let worker = Worker::get().expect("an attempt has a worker");
    let (by, aside) = (instance.ticket, attempts::is_side_thread());
    let (letters, withdrawn) = match crate::actors::ask(py, &caller, |request| ActorRequest::Next {
        by,
        request,
        aside,
        concurrency,
    })? {
        ActorReply::Mail(letters, withdrawn) => (letters, withdrawn),
        other => return Err(crate::actors::unexpected(other)),
    };
    let began = Instant::now();
    let open = |letter: actors::Letter| {
        let (ticket, mut spec, deps) = (letter.ticket, letter.spec, letter.deps);
        let payloads = [std::mem::take(&mut Arc::make_mut(&mut spec).call.args)].into_iter().chain(deps);
        let inputs = payloads.map(|it| Received::new(py, &caller.link, it)).collect::<PyResult<_>>()?;
        Ok(Letter {
            worker,
            instance: instance.clone(),
            ticket,
            spec,
            inputs,
            began,
            trace: None,
            globals: None,
            #[cfg(feature = "debugger")]
            debug: letter.debug,
        })
    };
    Ok((letters.into_iter().map(open).collect::<PyResult<_>>()?, withdrawn.iter().map(|it| it.0).collect()))
}

/// For a function that has just been unpickled. Its holders could not all be given a new one.
#[pyfunction]
pub fn set_globals(function: &Bound<'_, PyAny>, names: Bound<'_, PyDict>) -> PyResult<()> {
    let py = function.py();
    let old = function.getattr(intern!(py, "__globals__"))?;
    // SAFETY: a function's first field is its globals, which is checked. It owns a reference to them.
    unsafe {
        let field = function.as_ptr().add(1).cast::<*mut pyo3::ffi::PyObject>();
        if !function.get_type().is(crate::imported!(py, "types", "FunctionType")?) || *field != old.as_ptr() {
            return Err(PyValueError::new_err("this Python's functions are not laid out as hopstep expects"));
        }
        pyo3::ffi::Py_DecRef(field.replace(names.into_ptr()));
    }
    Ok(())
}

/// Ends this actor for good. Its attempt is then interrupted.
#[pyfunction]
pub fn end_actor(py: Python<'_>, why: String) -> PyResult<()> {
    end_instance(py, why, false)
}

fn end_instance(py: Python<'_>, why: String, is_crash: bool) -> PyResult<()> {
    end_if_forked(py, None);
    let (instance, worker) = (attempts::required()?, Worker::get().expect("an attempt has a worker"));
    output::flush_wrappers(py);
    output::flush(worker, &instance);
    worker.send(&FromWorker::Actors(Box::new(ActorRequest::Exit { by: instance.ticket, why, is_crash })));
    Ok(())
}

impl Letter {
    fn name(&self) -> &str {
        self.spec.call.options.name.as_deref().unwrap_or_default()
    }

    #[cfg(feature = "debugger")]
    fn leave(&mut self, py: Python<'_>, error: Option<&PyErr>) -> PyResult<()> {
        let Some(debug) = self.debug.take() else { return Ok(()) };
        let error = error.filter(|error| is_failure(py, error));
        crate::debug::actors::leave_method(py, self.instance.ticket, self.ticket, &debug, error)
    }

    fn end(&mut self, py: Python<'_>, ending: Ending) {
        drop(self.trace.take().map(|it| it.leave(py)));
        output::flush_wrappers(py);
        output::flush_call(self.worker, &self.instance, Some(self.ticket));
        let spent = Spent { call_micros: self.began.elapsed().as_micros() as u64, ..Spent::default() };
        let answer = ActorRequest::Answer { by: self.instance.ticket, call: self.ticket, ending, spent };
        self.worker.send(&FromWorker::Actors(Box::new(answer)));
        self.inputs.clear();
        self.globals = None;
    }
}

#[pymethods]
impl Letter {
    #[getter]
    fn number(&self) -> u64 {
        self.ticket.0
    }

    /// The instance's method, and its arguments.
    fn open<'py>(
        &mut self,
        instance: &Bound<'py, PyAny>,
    ) -> PyResult<(Bound<'py, PyAny>, Bound<'py, PyTuple>, Bound<'py, PyDict>)> {
        self.began = Instant::now();
        self.instance.check_alive(instance.py())?;
        let py = instance.py();
        #[cfg(feature = "debugger")]
        let unseen = hopstep_tracer::unseen();
        let make =
            || py.import("contextvars")?.call_method1("ContextVar", ("hopstep_call",)).map(Bound::unbind);
        let Spec { call, job, .. } = &*self.spec;
        let served = Served {
            ticket: self.ticket,
            is_makers: call.options.tenant.client == self.instance.tenant.client,
            task: call.task,
            job: *job,
            labels: call.options.labels().clone(),
            is_over: AtomicBool::new(false),
        };
        CALL.get_or_try_init(py, make)?.call_method1(py, intern!(py, "set"), (served,))?;
        // The values of its refs may renew the script's classes too.
        let load = || task::load_arguments(py, &mut self.inputs, |_, _, _| ());
        let loaded = crate::classes::in_arguments(load);
        if crate::imported!(py, "hopstep._pickles._actor_globals", "arrived")?.len()? > 0 {
            let client = call.options.tenant.client;
            let other = (client != self.instance.tenant.client).then(|| format!("{client:?}"));
            let adopt = crate::imported!(py, "hopstep._pickles._actor_globals", "adopt")?;
            self.globals = Some(adopt.call1((other, loaded.is_ok()))?.unbind());
        }
        let (mut args, kwargs) = loaded?;
        let method = match self.name().rsplit('.').next().unwrap_or_default() {
            name @ ("__ray_ready__" | "__ray_terminate__") => {
                crate::imported!(instance.py(), "hopstep._workers._actors", "BUILT_IN")?.get_item(name)?
            }
            "__ray_call__" => {
                let function = args.get_item(0)?;
                args = PyTuple::new(
                    py,
                    Vec::from_iter([instance.clone()].into_iter().chain(args.iter().skip(1))),
                )?;
                function
            }
            name => instance.getattr(name)?,
        };
        crate::state::check_connections(py)?;
        self.trace = trace_context::enter(instance.py(), &self.spec.call.options)?;
        let loaded = task::Loaded { function: method, args, kwargs };
        #[cfg(feature = "debugger")]
        if let Some(debug) = &self.debug {
            drop(unseen);
            crate::debug::actors::enter_method(self.ticket, debug, &loaded)?;
        }
        Ok((loaded.function, loaded.args, loaded.kwargs))
    }

    fn answer(&mut self, value: &Bound<'_, PyAny>) -> PyResult<()> {
        end_if_forked(value.py(), None);
        #[cfg(feature = "debugger")]
        let _unseen = self.leave(value.py(), None).map(|()| hopstep_tracer::unseen())?;
        judge_effects(value.py(), true)?;
        let (name, returns) = (self.name(), self.spec.call.options.returns as usize);
        let pickle =
            |value: &Bound<'_, PyAny>| pickling::dump_value(value, || format!("the result of {name}"));
        let mut results: SmallVec<[Pickled; 1]> = match returns {
            0 | 1 => (0..returns).map(|_| pickle(value)).collect::<PyResult<_>>()?,
            _ => value.try_iter()?.take(returns + 1).map(|item| pickle(&item?)).collect::<PyResult<_>>()?,
        };
        if results.len() != returns {
            return Err(PyValueError::new_err(format!(
                "{name} has num_returns={returns}, but returned another number"
            )));
        }
        task::check_total_size(name, &results)?;
        self.end(value.py(), Ending::Returned(results.iter_mut().map(Pickled::take_payload).collect()));
        Ok(())
    }

    /// For a call that was withdrawn before it began.
    fn skip(&self) {
        let skipped = ActorRequest::Skipped { by: self.instance.ticket, call: self.ticket };
        self.worker.send(&FromWorker::Actors(Box::new(skipped)));
    }

    /// Raises if the instance itself is to end.
    fn fail(&mut self, error: Bound<'_, PyAny>) -> PyResult<()> {
        end_if_forked(error.py(), Some(&error));
        let (py, error) = (error.py(), PyErr::from_value(error));
        self.instance.check_alive(py)?;
        // After `exit_actor` this is no news.
        if error.is_instance_of::<PySystemExit>(py) {
            end_instance(py, format!("{} raised {:?}", self.name(), error.value(py)), true)?;
            return Err(error);
        }
        #[cfg(feature = "debugger")]
        let _unseen = self.leave(py, Some(&error)).map(|()| hopstep_tracer::unseen())?;
        let error = judge_effects(py, false).err().unwrap_or(error);
        let retry = task::is_retried(py, self.worker, &self.spec.call.options, &error).unwrap_or(false);
        let mut pickled = task::pickle_error(py, error, self.name(), self.worker);
        self.end(py, Ending::Raised { error: pickled.take_payload(), retry });
        Ok(())
    }
}

//! Running one attempt.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use hopstep_protocol::limits::MAX_VALUE_BYTES;
use hopstep_protocol::tapes::Taping;
use hopstep_protocol::worker::{Ending, FromWorker, Offer, Reply, Waiting};
use hopstep_protocol::{Blob, Options, Payload, Ticket};
use hopstep_ring::{Seat, monotonic};
use pyo3::exceptions::{PyException, PyRuntimeError, PyStopIteration, PyValueError};
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyInt, PyTuple};
use smallvec::SmallVec;

use super::attempts::Working;
use super::context::Context;
use super::stats::FunctionStats;
use super::stopwatch::{Samples, Stopwatch};
use super::{Attempt, Worker, die, executable, loading, output, versions};
use crate::errors::VersionMismatchError;
use crate::link::{Caller, Slot};
use crate::pickling::{self, Pickled, Received};
use crate::{classes, group, imported, trace_context};

/// A group of functions, unpickled by the first task that needs it.
pub struct Functions {
    group: group::Received,
    function_stats: Vec<Arc<FunctionStats>>,
}

impl Functions {
    pub fn new(blob: Blob) -> Arc<Self> {
        let function_stats = blob.functions.iter().map(|_| Arc::default()).collect();
        Arc::new(Self { group: group::Received::new(blob), function_stats })
    }

    pub fn stats(&self, offer: &Offer) -> Option<&Arc<FunctionStats>> {
        self.function_stats.get(offer.spec.call.function.index as usize)
    }

    fn get<'py>(&self, py: Python<'py>, worker: &Worker, index: u32) -> PyResult<Bound<'py, PyAny>> {
        if HAS_DROPPED_FUNCTIONS.load(Relaxed) {
            HAS_DROPPED_FUNCTIONS.store(false, Relaxed);
            imported!(py, "gc", "collect")?.call0()?;
        }
        self.group.enter(py, worker.link(), index)?.ok_or_else(unknown_function)
    }
}

static HAS_DROPPED_FUNCTIONS: AtomicBool = AtomicBool::new(false);

/// A function is in a cycle with its globals, and the collector is not prompted by size.
pub fn note_dropped_functions() {
    HAS_DROPPED_FUNCTIONS.store(true, Relaxed);
}

fn unknown_function() -> PyErr {
    PyRuntimeError::new_err("the task's function did not reach its worker")
}

/// An offer whose cell has been won.
pub struct Started {
    pub offer: Offer,
    pub functions: Option<Arc<Functions>>,
    pub attempt: Arc<Attempt>,
}

/// A function with its arguments, ready to be called.
pub struct Loaded<'py> {
    pub function: Bound<'py, PyAny>,
    pub args: Bound<'py, PyTuple>,
    pub kwargs: Bound<'py, PyDict>,
}

type Results = SmallVec<[Pickled; 1]>;

enum Returned<'py> {
    Value(Bound<'py, PyAny>),
    /// Each was pickled as it was yielded, as the generator may go on to change it.
    Yielded(Results),
}

struct Task<'py> {
    py: Python<'py>,
    worker: &'static Worker,
    started: Started,
    /// The node has been told that it is loading.
    has_imported: bool,
    /// The arguments and then the value of each dependency. Their refs are held until the end.
    inputs: SmallVec<[Received; 1]>,
    /// Whether the function's captured refs are watched for this call.
    is_watched: bool,
}

/// Runs the attempt, and reports how it ended.
pub fn run(py: Python<'_>, worker: &'static Worker, seat: &Seat, started: Started) -> Ticket {
    let (attempt, began) = (started.attempt.clone(), monotonic());
    seat.begin(attempt.ticket, began);
    let _working = Working::on(&attempt, false);
    let mut task =
        Task { py, worker, started, inputs: SmallVec::new(), has_imported: false, is_watched: false };
    worker.check_preloads(py);
    // In a shared worker, an import that is cut short would spoil the other tasks' modules.
    let loaded;
    (loaded, task.has_imported) = loading::tell_if_importing(attempt.ticket, || {
        task.take_inputs()?;
        #[cfg(feature = "debugger")]
        crate::debug::gate::before_loading(py, &task.started.offer, &attempt);
        if worker.is_on_main_thread() { attempt.interruptibly(py, || task.load()) } else { task.load() }
    });
    worker.end_loading(py);
    let is_late =
        attempt.is_late.load(Relaxed) || task.started.offer.due.is_some_and(|due| monotonic() >= due);
    let uncalled = is_late.then(|| FromWorker::Finished {
        ticket: attempt.ticket,
        ending: Ending::Interrupted,
        spent: Default::default(),
    });
    #[cfg(feature = "debugger")]
    let uncalled = uncalled.or_else(|| crate::debug::gate::test_catches(&task.started.offer, &loaded));
    if let Some(message) = uncalled {
        drop(loaded);
        task.keep_captured_refs(&[]);
        attempt.end();
        worker.post(&message);
        return attempt.ticket;
    }
    #[cfg(feature = "debugger")]
    let loaded = match &task.options().origin {
        Some(origin) => loaded.and_then(|it| crate::debug::await_guards(py, origin, began).map(|()| it)),
        None => loaded,
    };
    #[cfg(feature = "debugger")]
    let loaded = match &attempt.tape {
        Some(tape) => loaded.and_then(|loaded| tape.begin(py).map(|()| loaded)),
        None => loaded,
    };
    // Last, as it can be halted from here on, and a tape's imports run the finders of the user's libraries.
    #[cfg(feature = "debugger")]
    crate::debug::gate::begin(py, &attempt);
    let was_called = loaded.is_ok();
    let stopwatch = Stopwatch::after_loading(began, task.samples(), worker.main.is_some());
    #[cfg(feature = "debugger")]
    attempt.called_at.store(stopwatch.loaded.as_nanos() as u64, Relaxed);
    let value = loaded.and_then(|loaded| attempt.interruptibly(py, || task.call(loaded)));
    if !worker.link().is_open() {
        end_forked_child(py, value.err());
    }
    #[cfg(feature = "debugger")]
    let mut value = value;
    #[cfg(feature = "debugger")]
    crate::debug::gate::leave(py, &attempt, &mut value);
    let mut results = value.and_then(|value| attempt.interruptibly(py, || task.pickle_results(value)));
    if task.started.offer.spec.joins() {
        results = results.and_then(|results| task.join(&results).map(|()| results));
    }
    let mut is_unfit = worker.unfit.is_some() || !was_called && task.wrong_python().is_some();
    if worker.has_other_versions
        && let Some(error) =
            versions::judge(py, worker, attempt.ticket, results.as_ref().err()).unwrap_or_else(Some)
    {
        (results, is_unfit) = (Err(error), true);
    }
    if let Some(error) = worker.judge_disk().filter(|_| !was_called || task.options().life().is_none()) {
        (results, is_unfit) = (Err(error), true);
    }
    let (mut pickles, retry) = match results {
        _ if attempt.is_interrupted() => (Results::new(), None),
        Ok(results) => (results, None),
        Err(error) => {
            let retry = is_retried(py, worker, task.options(), &error).unwrap_or(false);
            (Results::from_iter([pickle_error(py, error, task.name(), worker)]), Some(retry))
        }
    };
    task.keep_captured_refs(&pickles);
    let ending = match retry {
        _ if attempt.is_interrupted() => Ending::Interrupted,
        _ if is_unfit => Ending::Unfit { error: pickles[0].take_payload(), was_called },
        Some(retry) => Ending::Raised { error: pickles[0].take_payload(), retry },
        None => Ending::Returned(pickles.iter_mut().map(Pickled::take_payload).collect()),
    };
    #[cfg(feature = "debugger")]
    let ending = match &attempt.tape {
        Some(tape) => tape.end(py, worker, &attempt, ending),
        None => ending,
    };
    output::flush_wrappers(py);
    output::flush(worker, &attempt);
    attempt.end();
    let spent = stopwatch.stop(task.samples());
    worker.post(&FromWorker::Finished { ticket: attempt.ticket, ending, spent });
    attempt.ticket
}

/// The child has left the task's function, or an actor's method. It must not go on as a second worker.
#[cold]
pub(super) fn end_forked_child(py: Python<'_>, error: Option<PyErr>) -> ! {
    let end = |error: PyErr| {
        imported!(py, "hopstep._workers._exit", "end_forked_child")?.call1((error.into_value(py),))
    };
    drop(error.map(end));
    die("a process that a task forked has returned from the task")
}

impl<'py> Task<'py> {
    fn options(&self) -> &Options {
        &self.started.offer.spec.call.options
    }

    /// A record opens wherever its libraries are, as on a laptop.
    fn wrong_python(&self) -> Option<&'static String> {
        executable::refusal().filter(|_| self.options().tenant.taping != Taping::Replay)
    }

    fn samples(&self) -> Option<&Samples> {
        Some(&self.started.functions.as_ref()?.stats(&self.started.offer)?.samples)
    }

    fn name(&self) -> &str {
        let index = self.started.offer.spec.call.function.index as usize;
        let given = self.options().name.as_deref();
        given
            .or_else(|| Some(self.started.functions.as_ref()?.group.blob.functions.get(index)?))
            .unwrap_or("a task")
    }

    /// Their grants are taken over even if the task is never loaded.
    fn take_inputs(&mut self) -> PyResult<()> {
        let (py, worker, offer) = (self.py, self.worker, &mut self.started.offer);
        #[cfg(feature = "debugger")]
        if self.started.attempt.tape.is_some() {
            crate::debug::tape::replay::prepare(offer, &self.started.attempt)?;
        }
        for payload in [std::mem::take(&mut Arc::make_mut(&mut offer.spec).call.args)]
            .into_iter()
            .chain(offer.deps.drain(..))
        {
            self.inputs.push(Received::new(py, worker.link(), payload)?);
        }
        Ok(())
    }

    fn load(&mut self) -> PyResult<Loaded<'py>> {
        let (py, worker, offer) = (self.py, self.worker, &self.started.offer);
        if let Some(why) = self.wrong_python() {
            return Err(VersionMismatchError::new_err(format!("node {} {why}", worker.node)));
        }
        if let Some(why) = &worker.unfit {
            return Err(PyRuntimeError::new_err(why.clone()));
        }
        let functions = self.started.functions.as_ref().ok_or_else(unknown_function)?;
        let is_timed = offer.spec.call.options.timeout.is_some();
        if is_timed {
            loading::limit_function(worker, offer.ticket);
        }
        let function = functions.get(py, worker, offer.spec.call.function.index)?;
        if worker.has_other_versions {
            versions::check(&function)?;
        }
        trace_context::prepare(py, &offer.spec.call.options)?;
        self.is_watched = functions.group.captured.get().is_some_and(|it| it.watch(py, &function));
        let _limit = is_timed.then(|| loading::Arguments::limit(worker, offer.ticket));
        let (args, kwargs) = load_arguments(py, &mut self.inputs, |_index, _place, _value| {
            #[cfg(feature = "debugger")]
            self.started
                .attempt
                .tape
                .iter()
                .for_each(|tape| tape.note_given(_place, offer.spec.call.deps[_index], _value));
        })?;
        if let Some(life) = offer.spec.call.options.life() {
            let own = [function, life.concurrency.into_pyobject(py)?];
            let args = PyTuple::new(py, Vec::from_iter(own.into_iter().chain(args)))?;
            return Ok(Loaded {
                function: imported!(py, "hopstep._workers._actors", "live")?.clone(),
                args,
                kwargs,
            });
        }
        crate::state::check_connections(py)?;
        Ok(Loaded { function, args, kwargs })
    }

    /// Waits for the unfinished children that its results do not lead to.
    fn join(&self, results: &[Pickled]) -> PyResult<()> {
        let attempt = &self.started.attempt;
        while attempt.ended_launches.load(Relaxed) < attempt.launches.load(Relaxed) {
            output::flush_wrappers(self.py);
            let request = Caller::on(self.worker.link().clone())?.new_request();
            let join = FromWorker::Join(Waiting {
                by: attempt.ticket,
                request,
                objects: results.iter().flat_map(|it| &it.refs).map(|it| it.get().id).collect(),
                timeout: None,
                aside: false,
                #[cfg(feature = "debugger")]
                marking: true,
            });
            let ask = || self.worker.ask(self.py, attempt, request, &join, Slot::Freed);
            if matches!(attempt.interruptibly(self.py, ask)?, Reply::Ready(ended) if ended.is_empty()) {
                break;
            }
        }
        Ok(())
    }

    fn keep_captured_refs(&self, results: &[Pickled]) {
        let captured = self.started.functions.as_ref().and_then(|it| it.group.captured.get());
        if let Some(captured) = captured.filter(|_| self.is_watched) {
            captured.keep_if_left(self.py, results);
        }
    }

    fn call(&self, loaded: Loaded<'py>) -> PyResult<Returned<'py>> {
        let context = Context::new(self.py)?;
        let value = match self.options().process().trace.is_empty() {
            true => self.call_in(&context, loaded),
            false => self.call_in_trace(&context, loaded),
        };
        // A node that is stopping would not give those futures their values.
        if self.started.attempt.has_done_callbacks.load(Relaxed) {
            self.worker.callbacks.catch_up(self.py);
        }
        let ended = context.end();
        // A later task would find the refused set-up done, and its file closed.
        let spared = crate::files::end_task(self.py, value.is_ok())
            .inspect_err(|_| self.worker.leave_unless(|| false));
        ended.and(spared).and(crate::state::end_task(self.py)).and(value)
    }

    #[cold]
    fn call_in_trace(&self, context: &Context<'py>, loaded: Loaded<'py>) -> PyResult<Returned<'py>> {
        let entered = context.run(|| trace_context::enter(self.py, self.options()))?;
        let value = self.call_in(context, loaded);
        entered.map_or(Ok(()), |it| context.run(|| it.leave(self.py))).and(value)
    }

    fn call_in(&self, context: &Context<'py>, loaded: Loaded<'py>) -> PyResult<Returned<'py>> {
        let (py, offer) = (self.py, &self.started.offer);
        let is_timed = self.options().timeout.is_some() || self.has_imported;
        #[cfg(feature = "debugger")]
        let is_timed = is_timed || crate::debug::gate::is_marked(offer);
        #[cfg(feature = "debugger")]
        if crate::debug::gate::is_marked(offer) {
            self.worker.has_run_marked_task.store(true, Relaxed);
        }
        if is_timed {
            self.worker.send(&FromWorker::Started(offer.ticket));
        }
        #[cfg(feature = "debugger")]
        crate::debug::gate::enter(offer, &loaded)?;
        let kwargs = (!loaded.kwargs.is_empty()).then_some(&loaded.kwargs);
        let value = context.run(|| loaded.function.call(&loaded.args, kwargs))?;
        let kind = value.get_type();
        if kind.is(imported!(py, "types", "CoroutineType")?) {
            let run = match self.worker.is_on_main_thread() {
                true => imported!(py, "hopstep._futures", "run")?,
                false => imported!(py, "hopstep._futures", "run_in_thread")?,
            };
            context.run_loop(|own| run.call1((value, own))).map(Returned::Value)
        } else if self.options().returns > 1 && kind.is(imported!(py, "types", "GeneratorType")?) {
            let next = value.getattr("__next__")?;
            let items = std::iter::from_fn(|| match context.run(|| next.call0()) {
                Err(error) if error.is_instance_of::<PyStopIteration>(py) => None,
                item => Some(item),
            });
            self.pickle_each(items).map(Returned::Yielded)
        } else {
            Ok(Returned::Value(value))
        }
    }

    fn pickle_result(&self, value: &Bound<'py, PyAny>) -> PyResult<Pickled> {
        #[cfg(feature = "debugger")]
        let _unseen = hopstep_tracer::unseen();
        pickling::dump_value(value, || format!("the result of {}", self.name()))
    }

    /// One more than is wanted shows that there are too many.
    fn pickle_each(&self, items: impl Iterator<Item = PyResult<Bound<'py, PyAny>>>) -> PyResult<Results> {
        items.take(self.options().returns as usize + 1).map(|item| self.pickle_result(&item?)).collect()
    }

    fn pickle_results(&self, returned: Returned<'py>) -> PyResult<Results> {
        let (name, returns) = (self.name(), self.options().returns as usize);
        let mismatch =
            |got| PyValueError::new_err(format!("{name} has num_returns={returns}, but returned {got}"));
        let results = match returned {
            Returned::Yielded(results) => results,
            Returned::Value(value) if returns <= 1 => {
                return (0..returns).map(|_| self.pickle_result(&value)).collect();
            }
            Returned::Value(value) => self
                .pickle_each(value.try_iter().map_err(|_| mismatch(format!("one {}", value.get_type())))?)?,
        };
        if results.len() != returns {
            let count = if results.len() > returns { "more".to_owned() } else { results.len().to_string() };
            return Err(mismatch(format!("{count} values")));
        }
        check_total_size(name, &results)?;
        Ok(results)
    }
}

pub(super) fn is_retried(
    py: Python<'_>,
    worker: &Worker,
    options: &Options,
    error: &PyErr,
) -> PyResult<bool> {
    match &options.retry_exceptions {
        None => Ok(false),
        Some(types) if types.is_empty() => Ok(error.is_instance_of::<PyException>(py)),
        Some(types) => {
            let types = Payload { bytes: types.clone(), refs: Vec::new() };
            error.value(py).is_instance(&Received::new(py, worker.link(), types)?.load(py)?)
        }
    }
}

/// From the pickled arguments, and then the value of each dependency.
#[inline]
pub(super) fn load_arguments<'py>(
    py: Python<'py>,
    inputs: &mut [Received],
    note_given: impl Fn(usize, &Bound<'py, PyAny>, &Bound<'py, PyAny>),
) -> PyResult<(Bound<'py, PyTuple>, Bound<'py, PyDict>)> {
    let (mut args, kwargs, places): (Bound<PyTuple>, Bound<PyDict>, Bound<PyTuple>) =
        classes::in_arguments(|| inputs[0].load(py))?.extract()?;
    if !places.is_empty() {
        let list = args.to_list();
        for (index, (place, dep)) in places.iter().zip(&mut inputs[1..]).enumerate() {
            let holder = if place.is_instance_of::<PyInt>() { list.as_any() } else { kwargs.as_any() };
            let value = dep.load(py)?;
            note_given(index, &place, &value);
            holder.set_item(place, value)?;
        }
        args = list.to_tuple();
    }
    Ok((args, kwargs))
}

pub(super) fn check_total_size(name: &str, results: &[Pickled]) -> PyResult<()> {
    let size = results.iter().map(|result| result.bytes.len()).sum();
    if size > MAX_VALUE_BYTES {
        return Err(pickling::too_large(&format!("the results of {name}"), size, MAX_VALUE_BYTES));
    }
    Ok(())
}

/// If the exception cannot be sent, the reason for that is.
pub(super) fn pickle_error(py: Python<'_>, error: PyErr, name: &str, worker: &Worker) -> Pickled {
    let pickle = |error: PyErr| {
        let pack = imported!(py, "hopstep._pickles._errors", "Packed")?;
        let packed = pack.call1((error.into_value(py), name, &worker.node))?;
        pickling::dump(&packed, || format!("the exception that {name} raised"))
    };
    pickle(error).or_else(pickle).unwrap_or_else(|error| die(error))
}

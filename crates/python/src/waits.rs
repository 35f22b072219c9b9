//! The calls that take refs: `get`, `wait`, `cancel`; and `put`, and questions about the cluster.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hopstep_protocol::Outcome;
use hopstep_protocol::peer::CancelMode;
use hopstep_protocol::worker::{FromWorker, Reply, RequestId, Waiting};
use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::{PyList, PyTuple};
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use crate::definitions::Definitions;
use crate::link::{Caller, Port, Slot};
use crate::pickling::{self, Received};
use crate::refs::ObjectRef;
use crate::worker::attempts;
use crate::{errors, options};

/// A `wait` for more refs than this is answered, if it can be, from what earlier ones have found.
const LONG_LIST: usize = 64;

/// A task's `get` asks for this many refs at a time, as its node does nothing else while it goes through them.
const PART: usize = 2048;

/// From this many refs on, it first leaves out those that are ready, of a list that it must send whole.
const VERY_LONG_LIST: usize = 8 * PART;

/// A task that has just woken finds its allocator's memory cold, so short lists stay on the stack.
type Few<T> = SmallVec<[T; 8]>;
type Refs<'py> = Few<Bound<'py, ObjectRef>>;
type Parted<'py> = (Bound<'py, PyList>, Bound<'py, PyList>);

/// The refs in a list or tuple, or `None` if it is neither.
fn listed<'py>(refs: &Bound<'py, PyAny>, call: &str) -> PyResult<Option<Refs<'py>>> {
    let one = |item: Bound<'py, PyAny>| {
        item.cast_into_exact::<ObjectRef>().map_err(|error| {
            let found = error.into_inner().get_type();
            PyTypeError::new_err(format!("{call}() takes a list of ObjectRefs, and this one holds a {found}"))
        })
    };
    if let Ok(list) = refs.cast::<PyList>() {
        list.iter().map(one).collect::<PyResult<_>>().map(Some)
    } else {
        refs.cast::<PyTuple>().ok().map(|tuple| tuple.iter().map(one).collect()).transpose()
    }
}

/// Begins a wait for `refs`, of which there is at least one.
pub fn waiting(
    refs: &[Bound<'_, ObjectRef>],
    timeout: Option<Duration>,
) -> PyResult<(Caller, Waiting, Slot)> {
    refs.iter().try_for_each(|one| one.get().id_to_read().map(drop))?;
    let objects: Vec<_> = refs.iter().map(|one| one.get().id).collect();
    let caller = Caller::on(refs[0].get().link.clone())?;
    let slot = if timeout == Some(Duration::ZERO) { Slot::Kept } else { Slot::Freed };
    #[cfg(feature = "debugger")]
    if slot == Slot::Freed {
        crate::debug::gate::before_wait(refs[0].py(), &objects)?;
    }
    #[cfg(feature = "debugger")]
    let marking = crate::debug::gate::waits_as_marked(refs[0].py(), &caller.link)?;
    let waiting = Waiting {
        by: caller.live_ticket(refs[0].py())?,
        request: caller.new_request(),
        objects,
        timeout,
        aside: slot == Slot::Kept || attempts::is_side_thread(),
        #[cfg(feature = "debugger")]
        marking,
    };
    #[cfg(feature = "debugger")]
    crate::debug::gate::note_waiter(refs[0].py(), &caller.link, &waiting)?;
    Ok((caller, waiting, slot))
}

/// The value of a ref, or the values of a list of refs. A task's exception is raised here.
#[pyfunction]
#[pyo3(signature = (object_refs, timeout=None))]
pub fn get<'py>(object_refs: &Bound<'py, PyAny>, timeout: Option<f64>) -> PyResult<Bound<'py, PyAny>> {
    let (py, timeout) = (object_refs.py(), options::seconds(timeout)?);
    if let Ok(one) = object_refs.cast_exact::<ObjectRef>() {
        let value = values(std::slice::from_ref(one), timeout)?.swap_remove(0);
        #[cfg(feature = "debugger")]
        crate::debug::gate::after_get(std::slice::from_ref(one), &value, false);
        return Ok(value);
    }
    match listed(object_refs, "get")? {
        Some(refs) if refs.is_empty() => Ok(PyList::empty(py).into_any()),
        Some(refs) => {
            let list = PyList::new(py, values(&refs, timeout)?)?.into_any();
            #[cfg(feature = "debugger")]
            crate::debug::gate::after_get(&refs, &list, true);
            Ok(list)
        }
        None => Err(PyValueError::new_err(format!(
            "get() takes an ObjectRef or a list of them, not a {}",
            object_refs.get_type()
        ))),
    }
}

fn values<'py>(
    refs: &[Bound<'py, ObjectRef>],
    timeout: Option<Duration>,
) -> PyResult<Few<Bound<'py, PyAny>>> {
    let py = refs[0].py();
    let is_in_parts = match timeout {
        None => refs.len() > PART && matches!(refs[0].get().link.port, Port::Worker(_)),
        Some(_) => may_poll_in_parts(refs),
    };
    if is_in_parts {
        await_in_parts(refs, timeout)?;
    }
    let timeout = timeout.filter(|_| !is_in_parts);
    let mut values = Ok(Few::new());
    #[cfg(feature = "debugger")]
    let (mut ticket, mut landings) = (None, Vec::new());
    for part in refs.chunks(if is_in_parts { PART } else { refs.len() }) {
        let Ok(earlier) = &mut values else { break };
        let (caller, waiting, slot) = waiting(part, timeout)?;
        let reply = caller.ask(py, waiting.request, FromWorker::Get(waiting), slot)?;
        #[cfg(feature = "debugger")]
        crate::debug::gate::note_wait_ended();
        let opened = match reply {
            Reply::Got(outcomes) => open(py, &caller, outcomes),
            #[cfg(feature = "debugger")]
            Reply::Landed(outcomes, step) => {
                landings.push(step);
                open(py, &caller, outcomes)
            }
            Reply::TimedOut => Err(timed_out(timeout)),
            other => Err(errors::unexpected(&other)),
        };
        match opened {
            Ok(more) if !earlier.is_empty() => earlier.extend(more),
            first_or_error => values = first_or_error,
        }
        #[cfg(feature = "debugger")]
        ticket.replace(caller.ticket());
    }
    #[cfg(feature = "debugger")]
    if let Some(ticket) = ticket {
        crate::debug::gate::after_wait(py, ticket, &landings)?;
    }
    values
}

/// What a `get` of one ref, with no timeout, makes of its reply.
pub fn value_in<'py>(py: Python<'py>, caller: &Caller, reply: Reply) -> PyResult<Bound<'py, PyAny>> {
    match reply {
        Reply::Got(outcomes) => Ok(open(py, caller, outcomes)?.swap_remove(0)),
        other => Err(errors::unexpected(&other)),
    }
}

fn timed_out(timeout: Option<Duration>) -> PyErr {
    errors::GetTimeoutError::new_err(format!(
        "get() timed out after {} s",
        timeout.unwrap_or_default().as_secs_f64()
    ))
}

/// A debugged task's wait goes by when each result would have come, which a poll does not tell. And a record must
/// have the same requests as its replay.
fn may_poll_in_parts(refs: &[Bound<'_, ObjectRef>]) -> bool {
    let is_long = refs.len() >= VERY_LONG_LIST && matches!(refs[0].get().link.port, Port::Worker(_));
    #[cfg(feature = "debugger")]
    let is_long = is_long
        && !hopstep_tracer::is_active()
        && attempts::of_this_thread().is_some_and(|it| !it.is_marked && it.tape.is_none());
    is_long
}

/// Returns once all have values, and raises the first error in list order. No value is read meanwhile.
///
/// A timeout leaves pauses out, so only the node can count it. It is given all from the first part that is not ready.
fn await_in_parts(mut refs: &[Bound<'_, ObjectRef>], timeout: Option<Duration>) -> PyResult<()> {
    refs.iter().try_for_each(|one| one.get().id_to_read().map(drop))?;
    let (mut most, mut patience) = (PART, timeout.and(Some(Duration::ZERO)));
    while !refs.is_empty() {
        let part = &refs[..refs.len().min(most)];
        let (caller, waiting, slot) = waiting(part, patience)?;
        let checked = match caller.ask(part[0].py(), waiting.request, FromWorker::Check(waiting), slot)? {
            Reply::Ready(failed) => match failed.first().map(|index| *index as usize) {
                // This raises, unless the ref was lost and has been made again.
                Some(index) => values(&part[index..=index], None).map(|_| index + 1)?,
                None => part.len(),
            },
            Reply::TimedOut if patience == timeout => return Err(timed_out(timeout)),
            Reply::TimedOut => {
                (most, patience) = (usize::MAX, timeout);
                0
            }
            other => return Err(errors::unexpected(&other)),
        };
        refs = &refs[checked..];
    }
    Ok(())
}

fn open<'py>(py: Python<'py>, caller: &Caller, outcomes: Vec<Outcome>) -> PyResult<Few<Bound<'py, PyAny>>> {
    #[cfg(feature = "debugger")]
    let _unseen = hopstep_tracer::unseen();
    let _uncollected = pickling::uncollected_over(py, outcomes.iter().map(Outcome::size).sum());
    // All grants are taken over first, so that an error in one value leaks none of the others'.
    let mut received = Few::with_capacity(outcomes.len());
    for outcome in outcomes {
        match outcome {
            Outcome::Value(payload) => received.push(Received::new(py, &caller.link, payload)?),
            Outcome::Raised(payload) => {
                return Err(PyErr::from_value(Received::new(py, &caller.link, payload)?.load(py)?));
            }
            Outcome::Failed(failure, why) => return Err(errors::of_failure(failure, why)),
        }
    }
    received.iter_mut().map(|value| value.load(py)).collect()
}

/// Waits until `num_returns` of the refs are ready. Returns those and the rest, both in the order given.
#[pyfunction]
#[pyo3(signature = (object_refs, num_returns=1, timeout=None, fetch_local=true))]
pub fn wait<'py>(
    object_refs: &Bound<'py, PyAny>,
    num_returns: i64,
    timeout: Option<f64>,
    fetch_local: bool,
) -> PyResult<Parted<'py>> {
    // Ray's keyword. Values are fetched by `get`.
    let _ = fetch_local;
    let (py, timeout) = (object_refs.py(), options::seconds(timeout)?);
    if let Some(parted) = already_found(object_refs, num_returns)? {
        return Ok(parted);
    }
    let refs = listed(object_refs, "wait")?.ok_or_else(|| {
        PyTypeError::new_err(format!("wait() takes a list of ObjectRefs, not a {}", object_refs.get_type()))
    })?;
    if refs.is_empty() {
        return Ok((PyList::empty(py), PyList::empty(py)));
    }
    if !(1..=refs.len() as i64).contains(&num_returns) {
        let problem = format!("num_returns must be from 1 to the number of refs, {}", refs.len());
        return Err(PyValueError::new_err(format!("{problem}, not {num_returns}")));
    }
    if refs.iter().map(|one| one.get().id).collect::<FxHashSet<_>>().len() < refs.len() {
        return Err(PyValueError::new_err("wait() takes a list of unique ObjectRefs"));
    }
    let count = num_returns as usize;
    let mut indices = match may_poll_in_parts(&refs) {
        true => ready_in_parts(&refs, count, timeout)?,
        false => ready_among(&refs, count, timeout)?,
    };
    indices.iter().for_each(|index| refs[*index].get().is_ready.store(true, Relaxed));
    indices.truncate(count);
    part(&PyList::new(py, refs)?, &indices)
}

/// The ascending indices of those that are ready, once there are `count` or the time is up.
fn ready_among(
    refs: &[Bound<'_, ObjectRef>],
    count: usize,
    timeout: Option<Duration>,
) -> PyResult<Vec<usize>> {
    let (py, (caller, waiting, slot)) = (refs[0].py(), waiting(refs, timeout)?);
    let reply = caller.ask(py, waiting.request, FromWorker::Wait { waiting, count: count as u32 }, slot)?;
    #[cfg(feature = "debugger")]
    crate::debug::gate::note_wait_ended();
    let indices = match reply {
        Reply::Ready(indices) => indices,
        other => return Err(errors::unexpected(&other)),
    };
    #[cfg(feature = "debugger")]
    crate::debug::gate::after_wait(py, caller.ticket(), &[])?;
    Ok(indices.into_iter().map(|index| index as usize).collect())
}

/// The same, for a very long list. Only a bounded number of a node's tasks are unfinished.
fn ready_in_parts(
    refs: &[Bound<'_, ObjectRef>],
    count: usize,
    timeout: Option<Duration>,
) -> PyResult<Vec<usize>> {
    let mut ready = Vec::new();
    for (first, part) in (0..).step_by(PART).zip(refs.chunks(PART)) {
        ready.extend(ready_among(part, part.len(), Some(Duration::ZERO))?.into_iter().map(|it| first + it));
    }
    if ready.len() < count && timeout != Some(Duration::ZERO) {
        let pending = Vec::from_iter((0..refs.len()).filter(|it| ready.binary_search(it).is_err()));
        let rest = Vec::from_iter(pending.iter().map(|index| refs[*index].clone()));
        ready.extend(ready_among(&rest, count - ready.len(), timeout)?.into_iter().map(|it| pending[it]));
        ready.sort_unstable();
    }
    Ok(ready)
}

/// So a loop that takes refs from a long list one at a time costs a copy of the list, and no message.
fn already_found<'py>(refs: &Bound<'py, PyAny>, count: i64) -> PyResult<Option<Parted<'py>>> {
    let long = refs.cast::<PyList>().ok().filter(|list| list.len() > LONG_LIST);
    let Some((list, count @ 1..)) = long.zip(usize::try_from(count).ok()) else { return Ok(None) };
    let mut indices = Vec::new();
    for (index, item) in list.iter().enumerate() {
        let Ok(one) = item.cast_exact::<ObjectRef>().map(Bound::get) else { break };
        if one.is_ready.load(Relaxed) && one.link.is_open() {
            indices.push(index);
        }
        if indices.len() == count {
            let parted = part(list, &indices)?;
            #[cfg(feature = "debugger")]
            {
                crate::debug::gate::before_wait(refs.py(), &[])?;
                crate::debug::gate::after_wait(refs.py(), Caller::on(one.link.clone())?.ticket(), &[])?;
            }
            return Ok(Some(parted));
        }
    }
    Ok(None)
}

/// The items at the ascending `indices`, and the rest. Those after the last are touched only once, as they may be millions.
fn part<'py>(all: &Bound<'py, PyList>, indices: &[usize]) -> PyResult<Parted<'py>> {
    let (py, end) = (all.py(), indices.last().map_or(0, |last| last + 1));
    let ready = indices.iter().map(|index| all.get_item(*index)).collect::<PyResult<Vec<_>>>()?;
    // It has the right length, so the passed ones take the places of its first.
    let (rest, mut taken) = (all.get_slice(indices.len(), all.len()), indices.iter().peekable());
    let passed = (0..end).filter(|index| taken.next_if_eq(&index).is_none());
    for (place, index) in passed.enumerate() {
        rest.set_item(place, all.get_item(index)?)?;
    }
    Ok((PyList::new(py, ready)?, rest))
}

/// Has `callback` called on another thread once `get` would not block. Returns an id for `withdraw`.
#[pyfunction]
pub fn when_ready(object_ref: Bound<'_, ObjectRef>, callback: Bound<'_, PyAny>) -> PyResult<RequestId> {
    let (caller, waiting, _) = waiting(&[object_ref], None)?;
    #[cfg(feature = "debugger")]
    crate::debug::clock::threads::note_future(waiting.request);
    let request = waiting.request;
    let message = FromWorker::Wait { waiting: Waiting { aside: true, ..waiting }, count: 1 };
    caller.ask_later(request, message, callback).map(|()| request)
}

/// Tells a debugged task's clock that a future is about to be made, or that the one with this request is being looked at.
#[pyfunction]
pub fn note_future(object_ref: &ObjectRef, looked_at: Option<RequestId>) {
    #[cfg(feature = "debugger")]
    looked_at.into_iter().for_each(crate::debug::clock::threads::note_future);
    #[cfg(feature = "debugger")]
    if hopstep_tracer::is_active()
        && let Ok(caller) = Caller::on(object_ref.link.clone())
    {
        use hopstep_protocol::debug::FromTracer::{LooksAtFuture, MakesFuture};
        let message = if looked_at.is_none() { MakesFuture } else { LooksAtFuture };
        object_ref.link.send(FromWorker::Debug(Box::new(message(caller.ticket()))));
    }
    let _ = (object_ref, looked_at);
}

/// Names the attempt that the calling thread works for, unless that is over. It counts as a reader of the ref.
#[pyfunction]
pub fn reader_of(object_ref: &ObjectRef) -> Option<u64> {
    let attempt = attempts::of_this_thread().filter(|it| !it.has_ended() && !it.is_interrupted())?;
    object_ref.id_to_read().ok().map(|_| attempt.ticket.0)
}

/// False in a client. A task's end then waits until the futures of its finished refs have their results.
#[pyfunction]
pub fn note_done_callback() -> bool {
    crate::worker::attempts::of_this_thread().inspect(|it| it.has_done_callbacks.store(true, Relaxed));
    crate::worker::Worker::get().is_some()
}

/// Has the program's own `callback` called on a third thread, where it holds up no `when_ready`.
#[pyfunction]
pub fn call_back(object_ref: &ObjectRef, callback: Py<PyAny>) {
    object_ref.link.done_callbacks.call(callback);
}

/// Ends a `when_ready`, unless it is over.
#[pyfunction]
pub fn withdraw(object_ref: &ObjectRef, request: RequestId) {
    match &object_ref.link.port {
        _ if !object_ref.link.is_open() => {}
        Port::Client(client) => client.withdraw(request),
        Port::Worker(worker) => worker.withdraw(request),
    }
}

/// Stores a value, and returns a ref to it.
#[pyfunction]
pub fn put(value: &Bound<'_, PyAny>) -> PyResult<ObjectRef> {
    if value.is_exact_instance_of::<ObjectRef>() {
        return Err(PyTypeError::new_err(
            "put() takes a value, not an ObjectRef: to store a ref, wrap it in a list",
        ));
    }
    let caller = Caller::here(value.py())?;
    #[cfg(feature = "debugger")]
    let _unseen = hopstep_tracer::unseen();
    let dump = || pickling::dump_value(value, || "the value given to put()".to_owned());
    let (pickled, definitions) = Definitions::of(dump);
    let mut pickled = pickled?;
    let definitions = definitions.and(&pickled.refs);
    let object = caller.new_id(1).result(0);
    #[cfg(feature = "debugger")]
    caller.tape().inspect(|tape| tape.note_made(object.0, "", &pickled.bytes, &[]));
    caller.link.note(FromWorker::Put {
        by: caller.live_ticket(value.py())?,
        object,
        value: pickled.take_payload(),
    });
    Ok(ObjectRef::granted(&caller.link, object).holding(definitions))
}

/// Cancels the task behind a ref, and what it launched if `recursive`. A task that has ended keeps its result.
#[pyfunction]
#[pyo3(signature = (object_ref, *, force=false, recursive=true))]
pub fn cancel(_py: Python<'_>, object_ref: &ObjectRef, force: bool, recursive: bool) -> PyResult<()> {
    if force && object_ref.is_of_method.load(Relaxed) {
        return Err(PyValueError::new_err(
            "force=True cannot cancel an actor's method, as it would end the actor: use kill() for that",
        ));
    }
    let cancel_mode = CancelMode { is_forced: force, keeps_children: !recursive };
    let id = object_ref.id_to_read()?;
    #[cfg(feature = "debugger")]
    crate::debug::confined::before_cancel(_py, id)?;
    object_ref.link.send(if cancel_mode == CancelMode::default() {
        FromWorker::Cancel(id)
    } else {
        FromWorker::CancelAs(id, cancel_mode)
    });
    Ok(())
}

/// The names of the live nodes.
#[pyfunction]
pub fn nodes(py: Python<'_>) -> PyResult<Vec<String>> {
    match enquire(py, FromWorker::Nodes)? {
        Reply::Nodes(names) => {
            Ok(names.into_iter().filter(|name| name != hopstep_protocol::Member::DEBUGGERS).collect())
        }
        other => Err(errors::unexpected(&other)),
    }
}

fn enquire(py: Python<'_>, question: fn(RequestId) -> FromWorker) -> PyResult<Reply> {
    let caller = Caller::here(py)?;
    let request = caller.new_request();
    caller.ask(py, request, question(request), Slot::Kept)
}

//! Making actors, finding them and calling them. `hopstep.actor` has the public types.

use hopstep_protocol::actors::{ActorReply, ActorRequest, CPU, Life, Name, Part, Resources, Sought};
use hopstep_protocol::worker::{FromWorker, Reply, RequestId};
use hopstep_protocol::{BlobId, Call, Function, Options, Payload, Role, TASK_USER_VARIABLE};
use pyo3::exceptions::PyPermissionError;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple};

use crate::definitions::Definitions;
use crate::function::RemoteFunction;
use crate::link::{Caller, Port, Slot};
use crate::pickling::{self, Received};
use crate::refs::ObjectRef;
use crate::worker::mailbox;
use crate::{briefings, errors, launch, options};

pub fn register(module: &Bound<'_, PyModule>) -> PyResult<()> {
    module.add_class::<Method>()?;
    module.add_class::<Methods>()?;
    module.add_class::<mailbox::Letter>()?;
    let functions = [
        wrap_pyfunction!(assigned_resources, module),
        wrap_pyfunction!(check_options, module),
        wrap_pyfunction!(client_id, module),
        wrap_pyfunction!(create_actor, module),
        wrap_pyfunction!(find_actor, module),
        wrap_pyfunction!(is_confined, module),
        wrap_pyfunction!(kill_actor, module),
        wrap_pyfunction!(life_of, module),
        wrap_pyfunction!(node_resources, module),
        wrap_pyfunction!(note_handle, module),
        wrap_pyfunction!(note_queue, module),
        wrap_pyfunction!(mailbox::end_actor, module),
        wrap_pyfunction!(mailbox::end_constructor, module),
        wrap_pyfunction!(mailbox::is_between_calls, module),
        wrap_pyfunction!(mailbox::next_mail, module),
        wrap_pyfunction!(mailbox::set_globals, module),
    ];
    functions.into_iter().try_for_each(|function| module.add_function(function?))
}

pub fn ask(
    py: Python<'_>,
    caller: &Caller,
    question: impl FnOnce(RequestId) -> ActorRequest,
) -> PyResult<ActorReply> {
    let request = caller.new_request();
    match caller.ask(py, request, FromWorker::Actors(Box::new(question(request))), Slot::Kept)? {
        Reply::Actors(reply) => Ok(*reply),
        other => Err(errors::unexpected(&other)),
    }
}

pub fn unexpected(reply: ActorReply) -> PyErr {
    errors::unexpected(&Reply::Actors(Box::new(reply)))
}

#[pyfunction]
fn check_options(keywords: &Bound<'_, PyDict>) -> PyResult<()> {
    options::parse(&Options::default(), Some(keywords)).map(drop)
}

/// Of the client whose work this is.
#[pyfunction]
fn client_id(py: Python<'_>) -> PyResult<u64> {
    #[cfg(feature = "debugger")]
    if let Some(client) = crate::debug::confined::originals_client() {
        return Ok(client);
    }
    let caller = Caller::here(py)?;
    Ok(caller
        .attempt
        .as_ref()
        .map_or_else(|| caller.link.mint.lock().clone().task(1).origin, |it| it.tenant.client))
}

/// A class travels as a task's function does.
#[pyfunction]
fn life_of<'py>(remote_class: &Bound<'py, PyAny>) -> PyResult<Bound<'py, RemoteFunction>> {
    RemoteFunction::wrap(remote_class, Options::default())
}

/// Gives the ref that keeps the actor alive. `manner` says whether it is detached, and its `max_concurrency`.
#[pyfunction]
fn create_actor(
    life: &Bound<'_, RemoteFunction>,
    keywords: &Bound<'_, PyDict>,
    name: Option<(String, String)>,
    manner: (bool, Option<u32>),
    description: &Bound<'_, PyAny>,
    args: &Bound<'_, PyTuple>,
    kwargs: &Bound<'_, PyDict>,
) -> PyResult<Py<PyAny>> {
    let (is_detached, concurrency) = manner;
    let defaults = Options { milli_cpus: 0, spread: true, ..Options::default() };
    let mut options = options::parse(&defaults, Some(keywords))?;
    let description = pickling::dump(description, || "the options of an actor's methods".into())?.bytes;
    let name = name.map(|(namespace, name)| Name { user: String::new(), namespace, name });
    let cpus = u64::from(options.milli_cpus);
    options.change_process(|process| {
        process.actor = Some(Part::Life(Box::new(Life { name, is_detached, concurrency, description })));
        process.resources.extend((cpus > 0).then(|| (CPU.into(), cpus)));
        process.max_calls = 1;
    });
    let (py, link) = (life.py(), Caller::here(life.py())?.link);
    (!link.is_worker()).then(|| crate::files::before_launch(py)).transpose()?;
    let edition = crate::files::edition();
    let handle = launch::launch(life, &options, args, Some(kwargs))?;
    if !link.is_worker() {
        briefings::note_actor(handle.cast_bound::<ObjectRef>(py)?.get().id.0, life, edition)?;
    }
    Ok(handle)
}

/// The ref and the description of the actor with this name, or else of this detached one, or else of the caller's own.
#[pyfunction]
#[pyo3(signature = (name, detached=None))]
fn find_actor<'py>(
    py: Python<'py>,
    name: Option<(String, String)>,
    detached: Option<&ObjectRef>,
) -> PyResult<Option<(ObjectRef, Bound<'py, PyAny>)>> {
    let caller = Caller::here(py)?;
    let sought = match name {
        Some((namespace, name)) => Sought::Named(Name { user: String::new(), namespace, name }),
        None => detached.map_or(Sought::Own, |it| Sought::Detached(it.id.0)),
    };
    #[cfg(feature = "debugger")]
    crate::debug::gate::before_using_actor();
    match ask(py, &caller, |request| ActorRequest::Find { by: caller.ticket(), request, sought })? {
        ActorReply::Handle(None) => Ok(None),
        ActorReply::Handle(Some((actor, bytes))) => {
            let handle = ObjectRef::granted(&caller.link, actor.result(0));
            Ok(Some((
                handle,
                Received::new(py, &caller.link, Payload { bytes, refs: Vec::new() })?.load(py)?,
            )))
        }
        other => Err(unexpected(other)),
    }
}

/// Returns once no fault can undo it. The order is given first, as a task that is being cancelled cannot wait.
#[pyfunction]
fn kill_actor(py: Python<'_>, handle: &ObjectRef, restarts: bool) -> PyResult<()> {
    let actor = handle.live_id()?.0;
    #[cfg(feature = "debugger")]
    crate::debug::confined::before_kill(py, actor)?;
    let caller = Caller::on(handle.link.clone()).ok();
    let killer = match (&handle.link.port, caller.as_ref().and_then(|it| it.attempt.as_ref())) {
        (Port::Client(client), _) => {
            Some(client.identity()).filter(|it| it.role == Role::Engineer).map(|it| it.user.clone())
        }
        (_, Some(attempt)) => attempt.tenant.is_engineer.then(|| attempt.tenant.user.to_string()),
        (_, None) => std::env::var(TASK_USER_VARIABLE).ok(),
    };
    #[cfg(feature = "debugger")]
    crate::debug::gate::before_using_actor();
    handle.link.send(FromWorker::Actors(Box::new(ActorRequest::Kill { actor, restarts, killer })));
    let Some(caller) = caller.filter(|caller| caller.live_ticket(py).is_ok()) else { return Ok(()) };
    match ask(py, &caller, |request| ActorRequest::AwaitKill { actor, request })? {
        ActorReply::Spared => Err(PyPermissionError::new_err(format!("actor {actor} is another user's"))),
        _ => Ok(()),
    }
}

/// Whether this process runs a copy. A reopened record reaches no actor.
#[pyfunction]
fn is_confined() -> bool {
    cfg_select! {
        feature = "debugger" => crate::debug::confined::is_confined() && crate::debug::tape::replay::get().is_none(),
        _ => false,
    }
}

/// So that `submit` can refuse it, and the runtime can find its owner.
#[pyfunction]
fn note_handle(handle: &ObjectRef) {
    if handle.become_handle() {
        handle.link.note(FromWorker::Actors(Box::new(ActorRequest::Hold(handle.id.0))));
    }
}

/// So that its timeouts can stand still while this process is paused.
#[pyfunction]
fn note_queue(handle: &ObjectRef) {
    if cfg!(feature = "debugger") {
        handle.link.note(FromWorker::Actors(Box::new(ActorRequest::HoldQueue(handle.id.0))));
    }
}

/// Each live node's name and address, and the thousandths that it has of each resource.
#[pyfunction]
fn node_resources(py: Python<'_>, only_free: bool) -> PyResult<Vec<(String, String, Resources)>> {
    match ask(py, &Caller::here(py)?, |request| ActorRequest::Resources { request, only_free })? {
        ActorReply::Nodes(mut nodes) => {
            nodes.retain(|(name, ..)| name != hopstep_protocol::Member::DEBUGGERS);
            nodes.sort_by(|(a, ..), (b, ..)| (a.len(), a).cmp(&(b.len(), b)));
            Ok(nodes)
        }
        other => Err(unexpected(other)),
    }
}

/// One method of one actor, with its options.
#[pyclass(frozen, module = "hopstep._core")]
struct Method {
    handle: Py<ObjectRef>,
    /// Stands in for the method, with its name and signature.
    signature: Py<RemoteFunction>,
    options: Options,
}

#[pymethods]
impl Method {
    #[new]
    fn new(
        handle: Py<ObjectRef>,
        stand_in: &Bound<'_, PyAny>,
        keywords: &Bound<'_, PyDict>,
    ) -> PyResult<Self> {
        let mut options = options::parse(&Options { milli_cpus: 0, ..Options::default() }, Some(keywords))?;
        options.change_process(|process| process.actor = Some(Part::Method(handle.get().id.0)));
        let signature =
            RemoteFunction::stand_in(stand_in, options.name.as_deref().unwrap_or_default())?.unbind();
        Ok(Self { handle, signature, options })
    }

    /// Labels differ from call to call, and checking a new stand-in's signature takes longer than several launches.
    fn with_labels(&self, labels: &Bound<'_, PyDict>) -> PyResult<Self> {
        let (py, options) = (labels.py(), options::parse(&self.options, Some(labels))?);
        Ok(Self { handle: self.handle.clone_ref(py), signature: self.signature.clone_ref(py), options })
    }

    #[pyo3(signature = (*args, **kwargs))]
    fn remote(&self, args: &Bound<'_, PyTuple>, kwargs: Option<&Bound<'_, PyDict>>) -> PyResult<Py<PyAny>> {
        let (py, options) = (args.py(), &self.options);
        self.handle.get().live_id()?;
        let caller = Caller::here(py)?;
        launch::wait_for_room(py, &caller)?;
        #[cfg(feature = "debugger")]
        let _unseen = crate::debug::gate::before_launch(py)?;
        self.signature.get().check_signature(args, kwargs)?;
        let invocation = launch::Invocation { function: self.signature.bind(py), options, args, kwargs };
        let (mut pickled, refs) = invocation.pickle_arguments(None)?;
        if let Some(changes) = Definitions::default().and(&refs).changes(py)? {
            pickled = invocation.pickle_arguments(Some(changes))?.0;
        }
        let deps = refs.iter().map(|dep| dep.get().live_id()).collect::<PyResult<_>>()?;
        let (task, code) = (caller.new_id(options.returns), BlobId([0; 16]));
        let function = Function { group: code, index: 0 };
        let mut call =
            Call { task, code, function, args: pickled.take_payload(), deps, options: options.clone() };
        crate::trace_context::inject(py, &mut call.options)?;
        crate::labels::inherit(py, &caller, &mut call.options)?;
        if !caller.link.is_worker() {
            crate::log_records::note_launch(py, task, options.returns, true)?;
        }
        let briefing = briefings::before_call(py, &caller.link, self.handle.get().id.0)?;
        invocation.send_call(&caller, call, |mut launch| {
            if let Some(briefing) = &briefing {
                launch.call.args.bytes = [briefing, &launch.call.args.bytes[..]].concat().into();
            }
            caller.attempt.iter().for_each(|attempt| attempt.ration.spend(&launch));
            caller.link.send(FromWorker::Launch(launch));
            Ok(())
        })?;
        launch::results(py, &caller, task, options)
    }
}

/// The methods of a handle that have been used. The watch on a client's state does not look inside.
#[pyclass(module = "hopstep._core")]
#[derive(Default)]
struct Methods(rustc_hash::FxHashMap<String, Py<PyAny>>);

#[pymethods]
impl Methods {
    #[new]
    fn new() -> Self {
        Self::default()
    }

    fn get(&self, name: &str) -> Option<&Py<PyAny>> {
        self.0.get(name)
    }

    fn add(&mut self, name: String, method: Py<PyAny>) {
        self.0.entry(name).or_insert(method);
    }
}

/// `None` outside a task.
#[pyfunction]
fn assigned_resources() -> Option<Resources> {
    crate::worker::attempts::of_this_thread().map(|attempt| attempt.assigned())
}

//! `init`, `shutdown`, and what a fork does to them.

#[cfg(feature = "debugger")]
pub mod debugged;

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use hopstep_client::{Client, Embedded};
use hopstep_protocol::actors::MAX_GPUS;
use hopstep_protocol::worker::FromWorker;
use hopstep_protocol::{Member, Mint};
use parking_lot::Mutex;
use pyo3::exceptions::{PyConnectionError, PyRuntimeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::{IntoPyDict, PyDict};

use super::replies::Replies;
use super::{ClientPort, embedded, keywords};
use crate::bundle::RuntimeEnv;
use crate::link::{Link, Port};
use crate::recording::Share;
use crate::worker::Worker;
use crate::{bundle, imported};

const CLUSTER_VARIABLE: &str = "HOPSTEP_CLUSTER";
const SHUT_DOWN: &str = "hopstep has been shut down";
const MAX_SLOTS: i64 = Member::MAX_SLOTS as i64;
/// How long `shutdown` waits for a blocked `sys.stdout` to take what tasks have printed.
const LAST_PRINTING: Duration = Duration::from_secs(2);

/// What one `init` asked for.
#[derive(Clone, Default)]
struct Wanted {
    address: Option<PathBuf>,
    node: Option<String>,
    num_cpus: Option<u32>,
    /// What gives an embedded node its GPUs and resources.
    node_options: Vec<String>,
    has_low_priority: bool,
    drops_printing: bool,
    recorded: Share,
}

/// What a call that connects by itself asks for: in a forked child, in a late exit handler, or after the shutdown
/// of a cluster that was named. The `runtime_env` stays in force for as long.
static LAST_INIT: Mutex<Option<Wanted>> = Mutex::new(None);
/// Whether our exit handler has run.
static IS_EXITING: AtomicBool = AtomicBool::new(false);

/// What `init` returns. As a context manager, it shuts down at the end of the block.
#[pyclass(frozen, module = "hopstep")]
pub struct Connection {
    /// The path of the cluster's `cluster.json`. `None` inside a task.
    #[pyo3(get)]
    address: Option<OsString>,
}

#[pymethods]
impl Connection {
    fn __enter__(slf: Py<Self>) -> Py<Self> {
        slf
    }

    fn __exit__(
        &self,
        py: Python<'_>,
        _type: Py<PyAny>,
        _value: Py<PyAny>,
        _traceback: Py<PyAny>,
    ) -> PyResult<()> {
        shutdown(py)
    }
}

/// Connects to the cluster that `address` or `$HOPSTEP_CLUSTER` names, or else starts an embedded one.
#[pyfunction]
#[pyo3(signature = (address=None, node=None, num_cpus=None, *, priority="normal", module_state="client", ignore_reinit_error=false, **others))]
#[expect(clippy::too_many_arguments)]
pub fn init(
    py: Python<'_>,
    address: Option<PathBuf>,
    node: Option<String>,
    num_cpus: Option<i64>,
    priority: &str,
    module_state: &str,
    ignore_reinit_error: bool,
    others: Option<&Bound<'_, PyDict>>,
) -> PyResult<Connection> {
    let (mut drops_printing, mut runtime_env, mut preload) = (false, None, None);
    let (mut node_options, mut namespace) = (Vec::new(), None::<String>);
    let mut versions = bundle::Versions::default();
    let mut recorded = Share::default();
    for (key, value) in others.into_iter().flatten() {
        match key.extract()? {
            "allow_versions" => versions = bundle::Versions::allowing(&value)?,
            "namespace" => namespace = value.extract()?,
            "num_gpus" => match value.extract::<Option<i64>>()?.unwrap_or(0) {
                0 => {}
                gpus if (1..=MAX_GPUS.into()).contains(&gpus) => node_options.push(format!("--gpus={gpus}")),
                _ => return Err(PyValueError::new_err(format!("num_gpus must be from 0 to {MAX_GPUS}"))),
            },
            "resources" if crate::options::resources(&value)?.is_empty() => {}
            "resources" => {
                node_options.push(format!("--resources={}", imported!(py, "json", "dumps")?.call1((value,))?))
            }
            "log_to_driver" => drops_printing = !value.is_none() && !value.is_truthy()?,
            "preload" => preload = Some(value).filter(|it| !it.is_none() && Worker::get().is_none()),
            "record" => recorded = Share::parse(&value)?,
            "runtime_env" => runtime_env = Some(value).filter(|it| !it.is_none()),
            other => keywords::check(other, &value)?,
        }
    }
    if (num_cpus.is_some() || !node_options.is_empty())
        && address.as_deref().is_some_and(|address| address != Path::new("local"))
    {
        return Err(PyValueError::new_err(
            "num_cpus sizes an embedded cluster, so it cannot go with an address. Nor can num_gpus or resources",
        ));
    }
    if num_cpus.is_some_and(|count| !(1..=MAX_SLOTS).contains(&count)) {
        return Err(PyValueError::new_err(format!("num_cpus must be from 1 to {MAX_SLOTS}")));
    }
    if !["normal", "low"].contains(&priority) {
        return Err(PyValueError::new_err(format!(
            "priority must be \"normal\" or \"low\", not {priority:?}"
        )));
    }
    let num_cpus = num_cpus.map(|count| count as u32);
    let wanted = Wanted {
        address,
        node,
        num_cpus,
        node_options,
        has_low_priority: priority == "low",
        drops_printing,
        recorded,
    };
    let runtime_env = runtime_env.filter(|_| Worker::get().is_none());
    let (given, runtime_env) =
        (runtime_env.clone(), runtime_env.as_ref().map(RuntimeEnv::parse).transpose()?);
    let mut runtime_env = runtime_env.unwrap_or_default();
    preload.iter().try_for_each(|names| runtime_env.preload(names))?;
    let state = crate::state::Choices::parse(py, module_state, given.as_ref())?;
    let (link, is_new) = connect_once(py, &wanted)?;
    // A module that calls `init` as it is imported must still be importable in a task.
    let Port::Client(port) = &link.port else { return Ok(Connection { address: None }) };
    if !is_new && !ignore_reinit_error {
        return Err(PyRuntimeError::new_err(
            "hopstep is already initialised: call shutdown() first, or pass ignore_reinit_error=True",
        ));
    }
    if is_new {
        wanted.apply(port);
        state.apply()?;
        imported!(py, "hopstep._context", "set_namespace")?.call1((namespace,))?;
        bundle::configure(runtime_env, versions);
        // The working folder may change.
        let address = if wanted.names_a_file() { Some(port.cluster_file.clone()) } else { wanted.address };
        *LAST_INIT.lock() = Some(Wanted { address, ..wanted });
    }
    bundle::read_ahead(py);
    Ok(Connection { address: Some(port.cluster_file.clone().into()) })
}

pub fn connect_by_default(py: Python<'_>) -> PyResult<Arc<Link>> {
    let wanted = LAST_INIT.lock().clone().unwrap_or_default();
    let (link, is_new) = connect_once(py, &wanted)?;
    if is_new && let Port::Client(port) = &link.port {
        wanted.apply(port);
        let may_end_abruptly = IS_EXITING.load(SeqCst) || Worker::get().is_some() || is_in_pool(py)?;
        port.replies.cannot_save.store(may_end_abruptly && port.embedded.lock().is_some(), SeqCst);
        bundle::read_ahead(py);
    }
    Ok(link)
}

/// Before a session marks work, which no other cluster than its own could debug. It leaves room for an `init`.
#[cfg(feature = "debugger")]
pub fn expect_cluster(sessions: &Path) -> PyResult<()> {
    let ours = match Link::current().as_ref().map(|link| &link.port) {
        Some(Port::Client(port)) => port.cluster_file.clone(),
        Some(Port::Worker(_)) => return Ok(()),
        None => {
            let mut last = LAST_INIT.lock();
            let last = last.get_or_insert_default();
            last.cluster_file().unwrap_or_else(|| last.address.insert(sessions.into()).clone())
        }
    };
    // A file that has gone since says nothing.
    if hopstep_client::is_same_cluster(&ours, sessions).unwrap_or(true) {
        return Ok(());
    }
    Err(PyRuntimeError::new_err(format!(
        "the session is on the cluster {}, but this process's tasks go to {}: call hopstep.init() with the session's address first",
        sessions.display(),
        ours.display()
    )))
}

/// Whether `multiprocessing` started this process. It may then run no exit handler, and a pool's end kills it.
fn is_in_pool(py: Python<'_>) -> PyResult<bool> {
    let Ok(module) = imported!(py, "sys", "modules")?.get_item("multiprocessing") else { return Ok(false) };
    Ok(!module.call_method0("parent_process")?.is_none())
}

/// The link, and whether this call made it.
fn connect_once(py: Python<'_>, wanted: &Wanted) -> PyResult<(Arc<Link>, bool)> {
    // Python's, so that it can be waited for under Ctrl-C and renewed after a fork.
    let lock = py.import("hopstep")?.getattr("_connecting")?;
    lock.call_method0("acquire")?;
    let connected = match Link::current() {
        Some(link) => Ok((link, false)),
        None => connect(py, wanted).map(|link| (link, true)),
    };
    lock.call_method0("release")?;
    connected
}

impl Wanted {
    fn apply(&self, port: &ClientPort) {
        port.has_low_priority.store(self.has_low_priority, SeqCst);
        port.recorded.store(self.recorded.0, SeqCst);
        port.replies.drops_printing.store(self.drops_printing, SeqCst);
    }

    fn names_a_file(&self) -> bool {
        self.address.as_deref().is_some_and(|it| it != Path::new("local") && it != Path::new("auto"))
    }

    /// `None` means an embedded cluster. "auto" and "local" mean what they do to Ray.
    fn cluster_file(&self) -> Option<PathBuf> {
        let inherited = std::env::var_os(CLUSTER_VARIABLE).filter(|path| !path.is_empty()).map(PathBuf::from);
        match self.address.as_deref() {
            Some(address) if address == Path::new("local") => None,
            Some(address) if address != Path::new("auto") => Some(address.to_owned()),
            _ => inherited,
        }
    }
}

fn connect(py: Python<'_>, wanted: &Wanted) -> PyResult<Arc<Link>> {
    let given = wanted.cluster_file().map(std::path::absolute).transpose()?;
    if given.is_none() && wanted.address.as_deref() == Some(Path::new("auto")) {
        return Err(PyConnectionError::new_err(
            "address=\"auto\" needs $HOPSTEP_CLUSTER to name a cluster.json",
        ));
    }
    #[cfg(feature = "debugger")]
    if let Some(link) = debugged::borrow(py, wanted, given.as_deref())? {
        return Ok(link.make_current());
    }
    let (port, mint) = open(py, wanted, given)?;
    Ok(Link::install(Port::Client(port), mint))
}

/// Without its folder, which a deploy often changes. An embedded interpreter may have no `sys.argv`.
fn script_name(py: Python<'_>) -> String {
    let path = py.import("sys").and_then(|sys| sys.getattr("argv")?.get_item(0)?.extract::<PathBuf>());
    path.unwrap_or_default().file_name().unwrap_or_default().to_string_lossy().into()
}

/// Connects to the `given` cluster, or else to a new embedded one.
fn open(py: Python<'_>, wanted: &Wanted, given: Option<PathBuf>) -> PyResult<(ClientPort, Mint)> {
    let python: PathBuf = imported!(py, "sys", "executable")?.extract()?;
    let (replies, script) = (Arc::new(Replies::default()), script_name(py));
    imported!(py, "hopstep._process._settings", "note_connection")?.call1((given.is_none(),))?;
    let connecting = || -> Result<_, hopstep_client::Error> {
        let (cluster_file, embedded) = match given {
            Some(file) => (file, None),
            None => Embedded::start(&python, wanted.num_cpus, &wanted.node_options)
                .map(|node| (node.cluster_file(), Some(node)))?,
        };
        let replies = replies.clone();
        let deliver = move |delivery| replies.deliver(delivery);
        Ok((
            Arc::new(Client::connect(&cluster_file, wanted.node.as_deref(), &script, deliver)?),
            cluster_file,
            embedded,
        ))
    };
    let (client, cluster_file, embedded) =
        py.detach(connecting).map_err(|error| PyConnectionError::new_err(error.to_string()))?;
    if embedded.is_some() && is_in_pool(py)? {
        let last = [("exitpriority", 0)].into_py_dict(py)?;
        let finalize = (py.None(), wrap_pyfunction!(shutdown, py)?);
        imported!(py, "multiprocessing.util", "Finalize")?.call(finalize, Some(&last))?;
    }
    replies.client.get_or_init(|| Arc::downgrade(&client));
    let mint = client.mint();
    Ok((ClientPort::new(client, replies, cluster_file, wanted, embedded), mint))
}

impl ClientPort {
    #[cfg_attr(not(feature = "debugger"), expect(unused_variables))]
    fn new(
        client: Arc<Client>,
        replies: Arc<Replies>,
        cluster_file: PathBuf,
        wanted: &Wanted,
        embedded: Option<Embedded>,
    ) -> Self {
        Self {
            client,
            replies,
            cluster_file,
            #[cfg(feature = "debugger")]
            preferred_node: wanted.node.clone(),
            has_low_priority: false.into(),
            recorded: 0.into(),
            embedded: Mutex::new(embedded),
            code: Mutex::default(),
        }
    }

    fn close(&self, py: Python<'_>) -> PyResult<()> {
        py.detach(|| {
            self.client.send(FromWorker::Leave);
            self.client.close();
        });
        let printed = await_printing(py, &self.replies);
        crate::log_records::take_waiting(py);
        py.detach(|| {
            self.replies.end(SHUT_DOWN.into());
            let embedded = self.embedded.lock().take();
            drop(embedded);
        });
        printed
    }
}

#[pyfunction]
pub fn is_initialized() -> bool {
    Link::current().is_some()
}

/// Disconnects, which ends this client's unfinished work and its embedded cluster. Saved jobs run on, or on an
/// embedded cluster are finished first.
#[pyfunction]
pub fn shutdown(py: Python<'_>) -> PyResult<()> {
    let disconnected = disconnect(py);
    #[cfg(feature = "debugger")]
    let disconnected = disconnected.and(debugged::close(py));
    // Exit handlers that were registered before ours run after it, and may connect again.
    if !imported!(py, "threading", "main_thread")?.call0()?.call_method0("is_alive")?.is_truthy()? {
        IS_EXITING.store(true, SeqCst);
    } else if Link::current().is_none() && LAST_INIT.lock().take_if(|last| !last.names_a_file()).is_some() {
        bundle::configure(RuntimeEnv::default(), bundle::Versions::default());
    }
    disconnected
}

fn disconnect(py: Python<'_>) -> PyResult<()> {
    let Some(link) = Link::current() else { return Ok(()) };
    let Port::Client(port) = &link.port else { return Ok(()) };
    let is_embedded = port.embedded.lock().is_some();
    let is_open = port.replies.check_open().is_ok();
    let finished = if is_embedded && is_open { embedded::finish_saved_jobs(py, &link) } else { Ok(()) };
    // A future whose ref has finished must not get the end of the connection for its result.
    let finished =
        finished.and_then(|()| match imported!(py, "sys", "modules")?.get_item("hopstep._futures") {
            Ok(futures) if is_open => futures.call_method0("await_finished").map(drop),
            _ => Ok(()),
        });
    // Another thread may have shut it down meanwhile.
    if !link.is_open() {
        return Ok(());
    }
    Link::uninstall();
    port.code.lock().take();
    #[cfg(feature = "debugger")]
    if debugged::give_back(py, port)? {
        return finished;
    }
    finished.and(port.close(py))
}

/// What a result has overtaken is waited for without limit, as that result's `get` did not wait.
fn await_printing(py: Python<'_>, replies: &Replies) -> PyResult<()> {
    let began = Instant::now();
    while replies.is_behind() && (began.elapsed() < LAST_PRINTING || replies.printer.is_overtaken()) {
        py.detach(|| std::thread::sleep(Duration::from_millis(1)));
        py.check_signals()?;
    }
    Ok(())
}

/// In a forked child: lets go of the parent's link without touching it, as its threads are not here.
#[pyfunction]
pub fn disown() {
    #[cfg(feature = "debugger")]
    {
        debugged::disown();
        crate::debug::disown();
    }
    let Some(link) = Link::uninstall() else { return };
    if let Port::Client(port) = &link.port
        && let Some(embedded) = port.embedded.try_lock().and_then(|mut embedded| embedded.take())
    {
        embedded.disown();
    }
    std::mem::forget(link);
}

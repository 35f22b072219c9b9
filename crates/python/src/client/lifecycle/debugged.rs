//! The connection of a script under a debugger. It is there before the script starts, and lasts until it ends.
//! Each `init` borrows it for a link of its own, and starts the node that an embedded cluster would be.

use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use hopstep_client::Embedded;
use hopstep_protocol::debug::FromTracer;
use hopstep_protocol::worker::{FromWorker, Reply};
use parking_lot::Mutex;
use pyo3::exceptions::{PyConnectionError, PyRuntimeError};
use pyo3::prelude::*;

use super::{CLUSTER_VARIABLE, ClientPort, Wanted};
use crate::imported;
use crate::link::{Caller, Link, Port};
use crate::worker::Worker;

/// How long the news of a node's start or end may take.
const NEWS_WITHIN: Duration = Duration::from_secs(30);
const LOOK_AT_NODE_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone)]
struct Connection {
    /// The tracer's. It is never the current link.
    link: Arc<Link>,
    /// Whether the cluster is the debugger's own, which has no slots.
    is_embedded: bool,
}

static CONNECTION: Mutex<Option<Connection>> = Mutex::new(None);

/// The script's embedded clusters share the debugger's store, so each but the first has keys of its own there.
static ENDED_CLUSTERS: AtomicU32 = AtomicU32::new(0);
const KEY_SCOPE_VARIABLE: &str = "HOPSTEP_DEBUG_KEY_SCOPE";

pub fn key_scope() -> Option<String> {
    match Worker::get() {
        Some(_) => std::env::var(KEY_SCOPE_VARIABLE).ok(),
        None => Some(ENDED_CLUSTERS.load(Relaxed)).filter(|count| *count > 0).map(|count| count.to_string()),
    }
}

pub fn connect(py: Python<'_>, own_cluster: Option<PathBuf>) -> PyResult<()> {
    let is_embedded = own_cluster.is_some();
    let wanted = Wanted { address: own_cluster, ..Wanted::default() };
    let (port, mint) = super::open(py, &wanted, wanted.cluster_file())?;
    let link = Link::new(Port::Client(port), Arc::new(Mutex::new(mint)));
    crate::debug::install(&link);
    *CONNECTION.lock() = Some(Connection { link, is_embedded });
    Ok(())
}

/// A link for one `init`, if this is a debugged script. `named` is the cluster file that it asks for.
pub(super) fn borrow(py: Python<'_>, wanted: &Wanted, named: Option<&Path>) -> PyResult<Option<Arc<Link>>> {
    let Some(Connection { link, is_embedded }) = CONNECTION.lock().clone() else { return Ok(None) };
    let Port::Client(port) = &link.port else { return Ok(None) };
    let file = &port.cluster_file;
    let embedded = match named {
        Some(named) if named.canonicalize().ok() == file.canonicalize().ok() => None,
        Some(named) => {
            return Err(PyRuntimeError::new_err(format!(
                "the script asks for the cluster {0}, but is being debugged on another: pass --cluster {0} to the debugger",
                named.display()
            )));
        }
        None if !is_embedded => {
            return Err(PyRuntimeError::new_err(format!(
                "the script asks for an embedded cluster, but is being debugged on {}: \
                 start the debugger without --cluster and ${CLUSTER_VARIABLE}",
                file.display()
            )));
        }
        None => {
            let python: PathBuf = imported!(py, "sys", "executable")?.extract()?;
            let scope = key_scope().map(|scope| (KEY_SCOPE_VARIABLE, scope));
            let started = py.detach(|| {
                Embedded::start_beside(&python, wanted.num_cpus, &wanted.node_options, file, scope)
            });
            let node = started.map_err(|error| PyConnectionError::new_err(error.to_string()))?;
            await_nodes(py, &link, 2)?;
            Some(node)
        }
    };
    let port = ClientPort::new(port.client.clone(), port.replies.clone(), file.clone(), wanted, embedded);
    let has_node = port.embedded.lock().is_some();
    let borrowed = Link::new(Port::Client(port), link.mint.clone());
    if has_node {
        let borrowed = Arc::downgrade(&borrowed);
        std::thread::Builder::new().spawn(move || while watch_node(&borrowed).is_some() {})?;
    }
    Ok(Some(borrowed))
}

/// The debugger's node keeps the connection up, so nothing else would end the waits. `None` after `shutdown`.
fn watch_node(link: &Weak<Link>) -> Option<()> {
    std::thread::sleep(LOOK_AT_NODE_EVERY);
    let link = link.upgrade()?;
    let Port::Client(port) = &link.port else { return None };
    if port.embedded.lock().as_mut()?.has_ended() {
        port.replies.fail_all("the embedded cluster's node has ended");
    }
    Some(())
}

/// What `shutdown` does in place of closing the connection, while the script is debugged. False if it is not.
pub(super) fn give_back(py: Python<'_>, port: &ClientPort) -> PyResult<bool> {
    let connection = CONNECTION.lock().clone().filter(|_| crate::debug::script::is_enlisted());
    let Some(Connection { link, .. }) = connection else { return Ok(false) };
    port.replies.fail_all(super::SHUT_DOWN);
    for message in [FromWorker::Abandon, FromWorker::Leave, FromWorker::Debug(Box::new(FromTracer::ShutDown))]
    {
        port.client.send(message);
    }
    // The answer comes after the unread errors that those report.
    let printed = count_nodes(py, &link).and_then(|_| super::await_printing(py, &port.replies));
    let embedded = port.embedded.lock().take();
    if let Some(node) = embedded {
        py.detach(|| drop(node));
        ENDED_CLUSTERS.fetch_add(1, Relaxed);
        await_nodes(py, &link, 1)?;
    }
    printed.map(|()| true)
}

/// Closes the connection, if the script has ended.
pub(super) fn close(py: Python<'_>) -> PyResult<()> {
    let connection = CONNECTION.lock().take_if(|_| !crate::debug::script::is_enlisted());
    match connection.as_ref().map(|connection| &connection.link.port) {
        Some(Port::Client(port)) => port.close(py),
        _ => Ok(()),
    }
}

/// In a forked child, which has none of the connection's threads.
pub(super) fn disown() {
    ENDED_CLUSTERS.store(0, Relaxed);
    std::mem::forget(CONNECTION.lock().take());
}

/// Waits until the client knows of this many nodes, the debugger's among them.
fn await_nodes(py: Python<'_>, link: &Arc<Link>, count: usize) -> PyResult<()> {
    let began = Instant::now();
    while began.elapsed() < NEWS_WITHIN {
        if count_nodes(py, link)? == count {
            return Ok(());
        }
        py.detach(|| std::thread::sleep(Duration::from_millis(2)));
    }
    Err(PyConnectionError::new_err("the debugger's cluster does not answer"))
}

fn count_nodes(py: Python<'_>, link: &Arc<Link>) -> PyResult<usize> {
    let caller = Caller::on(link.clone())?;
    let request = caller.new_request();
    let nodes = caller.ask(py, request, FromWorker::Nodes(request), crate::link::Slot::Kept)?;
    Ok(if let Reply::Nodes(names) = nodes { names.len() } else { 0 })
}

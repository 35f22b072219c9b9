//! A client: a runtime with no slots, on one connection and a thread of its own.

mod driver;
mod embedded;
mod mailbox;
#[cfg(feature = "debugger")]
pub mod recordings;
#[cfg(feature = "debugger")]
pub mod replay;
pub mod retrying;
mod surveyor;
mod tool;

use std::io;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use driver::Driver;
pub use embedded::Embedded;
pub use hopstep_net::mark_as_task_of;
use hopstep_net::{Cluster, Net};
use hopstep_protocol::worker::{FromWorker, RequestId, ToWorker};
use hopstep_protocol::{GuestKind, Identity, Mint, PeerId, WorkerId};
use mailbox::{Due, Mailbox};
use parking_lot::Mutex;
pub use surveyor::{Cancellation, NoSuchFailure, Surveyor, Sweep};
pub use tool::Tool;

/// A client that reaches no node for this long fails its waits, until it reaches one again.
pub const GIVE_UP_AFTER: Duration = hopstep_protocol::timing::CLIENT_MAY_BE_AWAY;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Net(#[from] hopstep_net::Error),
    #[error("cannot start the client: {0}")]
    Start(#[from] io::Error),
    #[error("cannot start the embedded cluster: {0}")]
    Embedded(String),
    #[error("{0}")]
    Failed(String),
}

/// Whether two cluster files lead to one cluster, as far as its authority tells.
pub fn is_same_cluster(one: &Path, other: &Path) -> Result<bool, Error> {
    Ok(one == other || Cluster::load(one)?.has_authority_of(&Cluster::load(other)?)?)
}

/// What a client tells its process, on the thread that takes the turn.
#[derive(Debug)]
pub enum Delivery {
    /// All that one turn has to say, in order.
    Messages(Vec<ToWorker>),
    /// No node has answered for long, so these requests get no reply. The client keeps its refs, and goes on dialling.
    Unanswered(Vec<RequestId>, String),
    /// The last delivery: the credential was revoked. No wait will ever end.
    Failed(String),
}

/// Any thread may use it.
pub struct Client {
    peer: PeerId,
    identity: Identity,
    mailbox: Arc<Mailbox>,
    driver: Arc<driver::Shared>,
    thread: Mutex<Option<JoinHandle<()>>>,
}

impl Client {
    /// Returns once a node has answered. `deliver` must not block or wait for Python's lock, as the client
    /// cannot answer its peers meanwhile. Clients of one user and `script` keep to the same nodes.
    pub fn connect(
        cluster_file: &Path,
        preferred_node: Option<&str>,
        script: &str,
        deliver: impl FnMut(Delivery) + Send + 'static,
    ) -> Result<Self, Error> {
        Self::connect_as(GuestKind::Client, cluster_file, preferred_node, script, deliver)
    }

    pub fn connect_as(
        kind: GuestKind,
        cluster_file: &Path,
        preferred_node: Option<&str>,
        script: &str,
        deliver: impl FnMut(Delivery) + Send + 'static,
    ) -> Result<Self, Error> {
        let cluster = Cluster::load(cluster_file)?;
        let credential = cluster.load_credential()?;
        let identity = credential.identity().clone();
        let (preferred, script) = (preferred_node.map(str::to_owned), script.to_owned());
        let mailbox = Arc::new(Mailbox::default());
        let tokio = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (connected, outcome) = mpsc::channel();
        let driver = Arc::new(driver::Shared::default());
        let (its_mailbox, shared) = (mailbox.clone(), driver.clone());
        let run = async move {
            match Net::guest(&cluster, &credential, kind, preferred.as_deref()).await {
                Ok(net) => {
                    let (me, user) = (net.me(), &credential.identity().user);
                    let driver = Driver::new(net, user, &script, its_mailbox, Box::new(deliver)).await;
                    let _ = connected.send(Ok(me));
                    driver::run(&shared, driver).await;
                }
                Err(error) => drop(connected.send(Err(error))),
            }
        };
        let thread = thread::Builder::new().name("hopstep-client".into()).spawn(move || {
            tokio.block_on(run);
            // A name lookup that hangs must not hold up the end of the process.
            tokio.shutdown_background();
        })?;
        let peer = outcome.recv().map_err(io::Error::other)??;
        Ok(Self { peer, identity, mailbox, driver, thread: Mutex::new(Some(thread)) })
    }

    pub fn peer(&self) -> PeerId {
        self.peer
    }

    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    /// Every call starts from the same first id, so keep the one that it returns.
    pub fn mint(&self) -> Mint {
        Mint::new(self.peer, WorkerId::CLIENT)
    }

    /// Never blocks. A burst wakes the client's thread once. After the end, it does nothing.
    pub fn send(&self, message: FromWorker) {
        let due = if matches!(message, FromWorker::Launch(_)) { Due::NextBatch } else { Due::Now };
        self.mailbox.push(message, due);
    }

    /// `send`, for a message that can wait a few milliseconds for the next one.
    pub fn note(&self, message: FromWorker) {
        self.mailbox.push(message, Due::Soon);
    }

    /// `send`, for a caller that will wait for the reply. It does the client's work itself, which saves two
    /// wake-ups, so a reply that is ready has been delivered when this returns. `deliver` must not call it.
    pub fn ask(&self, message: FromWorker) {
        let request = match &message {
            FromWorker::Get(waiting) | FromWorker::Wait { waiting, .. } => Some(waiting.request),
            _ => None,
        };
        self.mailbox.push(message, Due::OwnTurn);
        self.driver.lock().iter_mut().for_each(|driver| driver.turn_here(request));
    }

    /// Whether a launch should wait for room. It costs one atomic load.
    pub fn is_overloaded(&self) -> bool {
        self.mailbox.is_full()
    }

    /// Why nothing can be launched now, if no node has answered for long.
    pub fn outage(&self) -> Option<String> {
        self.mailbox.outage()
    }

    /// Blocks while overloaded, for at most `timeout`. False if it still is.
    pub fn wait_for_room(&self, timeout: Duration) -> bool {
        self.mailbox.wait_for_room(timeout)
    }

    /// Sends what is queued, says goodbye and ends the thread. Dropping the client does the same.
    pub fn close(&self) {
        self.mailbox.close();
        let thread = self.thread.lock().take();
        if let Some(thread) = thread.filter(|it| it.thread().id() != thread::current().id()) {
            let _ = thread.join();
        }
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        self.close();
    }
}

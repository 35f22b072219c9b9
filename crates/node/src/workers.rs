//! The node's worker processes: their rings, and the fork server that makes them.

use std::io;
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::process::Command;
use std::task::Context;
use std::task::Poll::Ready;

use hopstep_protocol::WorkerId;
use hopstep_protocol::worker::FromWorker;
use hopstep_ring::{Doorbell, ForkServer, NodeEnd, Report, RingError};
use rustc_hash::FxHashMap;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tracing::{debug, warn};

struct Worker {
    link: NodeEnd,
    /// Why its ring is no longer read. It has been told to die.
    fault: Option<RingError>,
}

impl Worker {
    /// Uses the ring if it is sound. True if this call found that it is not.
    fn breaks_on(&mut self, action: impl FnOnce(&mut NodeEnd) -> Result<(), RingError>) -> bool {
        self.fault.is_none() && {
            self.fault = action(&mut self.link).err();
            self.fault.is_some()
        }
    }
}

/// Dropping this kills every worker.
pub struct Workers {
    python: PathBuf,
    doorbell: AsyncFd<Doorbell>,
    /// `None` from its death until the next worker is wanted.
    server: Option<AsyncFd<ForkServer>>,
    all: FxHashMap<WorkerId, Worker>,
    exits: Vec<(WorkerId, String)>,
}

impl Workers {
    /// Starts the fork server, which warms up while the node joins.
    pub fn new(python: PathBuf) -> io::Result<Self> {
        let doorbell = watch(Doorbell::new()?)?;
        let mut workers =
            Self { python, doorbell, server: None, all: FxHashMap::default(), exits: Vec::new() };
        workers.server()?;
        Ok(workers)
    }

    fn server(&mut self) -> io::Result<&mut ForkServer> {
        let server = match self.server.take() {
            Some(server) => server,
            None => {
                let mut command = Command::new(&self.python);
                // Without -P, files in the node's working folder would shadow a client's modules.
                command.args(["-P", "-m", "hopstep._worker"]).stdout(io::stderr());
                watch(ForkServer::spawn(command)?)?
            }
        };
        Ok(self.server.insert(server).get_mut())
    }

    pub fn start(&mut self, worker: WorkerId) {
        let started = NodeEnd::new(self.doorbell.get_ref()).and_then(|(link, descriptors)| {
            self.all.insert(worker, Worker { link, fault: None });
            self.server().map(|server| server.start(worker, descriptors))
        });
        if let Err(error) = started {
            warn!("could not start a worker: {error}");
            self.exits.push((worker, format!("could not start: {error}")));
        }
    }

    pub fn kill(&mut self, worker: WorkerId) {
        if let Some(server) = &mut self.server {
            server.get_mut().kill(worker);
        }
    }

    pub fn link(&self, worker: WorkerId) -> Option<&NodeEnd> {
        self.all.get(&worker).map(|worker| &worker.link)
    }

    pub fn link_mut(&mut self, worker: WorkerId) -> Option<&mut NodeEnd> {
        self.all.get_mut(&worker).map(|worker| &mut worker.link)
    }

    /// Adds every waiting message to `messages`, and returns the workers that ended after writing theirs.
    /// Each of those keeps its seats until `forget`. The task is woken when there is more.
    pub fn drain(
        &mut self,
        context: &mut Context,
        messages: &mut Vec<(WorkerId, FromWorker)>,
    ) -> Vec<(WorkerId, String)> {
        while let Ready(Ok(mut rung)) = self.doorbell.poll_read_ready(context) {
            rung.clear_ready();
        }
        // Exits are read first, so that the rings below hold those workers' last words.
        self.read_reports(context);
        self.use_rings(|worker, link| {
            link.fill()?;
            while let Some(message) = link.next_message()? {
                messages.push((worker, message));
            }
            Ok(())
        });
        std::mem::take(&mut self.exits)
    }

    pub fn forget(&mut self, worker: WorkerId) {
        self.all.remove(&worker);
    }

    /// Writes what was queued, with one doorbell for each worker that has news.
    pub fn flush(&mut self) {
        self.use_rings(|_, link| link.flush());
    }

    /// Has the workers ring from now on. False if there is already something to drain.
    pub fn may_sleep(&self, returns_soon: bool) -> bool {
        self.exits.is_empty()
            && self.all.values().all(|worker| worker.fault.is_some() || worker.link.may_sleep(returns_soon))
    }

    pub fn doorbell(&self) -> &Doorbell {
        self.doorbell.get_ref()
    }

    fn use_rings(&mut self, mut action: impl FnMut(WorkerId, &mut NodeEnd) -> Result<(), RingError>) {
        for (&id, worker) in &mut self.all {
            if worker.breaks_on(|link| action(id, link))
                && let Some(server) = &mut self.server
            {
                server.get_mut().kill(id);
            }
        }
    }

    fn read_reports(&mut self, context: &mut Context) {
        while let Some(server) = &mut self.server
            && let Ready(Ok(mut ready)) = server.poll_read_ready_mut(context)
        {
            match ready.try_io(|server| server.get_mut().next_report()) {
                Err(_would_block) => {}
                Ok(Ok(Report::Started { worker, pid })) => debug!("worker {} has pid {pid}", worker.0),
                Ok(Ok(Report::Exited { worker, how })) => {
                    let fault = self.all.get(&worker).and_then(|worker| worker.fault.as_ref());
                    let how = fault.map_or(how, |fault| format!("killed by its node: {fault}"));
                    debug!("worker {} ended: {how}", worker.0);
                    self.exits.push((worker, how));
                }
                Ok(Err(_)) => {
                    let how = format!("its fork server ended: {}", server.get_mut().stop());
                    warn!("every worker is lost, as {how}");
                    self.server = None;
                    let unreported =
                        self.all.keys().filter(|id| !self.exits.iter().any(|(gone, _)| gone == *id));
                    let lost: Vec<_> = unreported.map(|&worker| (worker, how.clone())).collect();
                    self.exits.extend(lost);
                }
            }
        }
    }
}

fn watch<T: AsRawFd>(source: T) -> io::Result<AsyncFd<T>> {
    // SAFETY: a `Doorbell` and a `ForkServer` each own one descriptor, which stays open until they are dropped.
    Ok(unsafe { AsyncFd::register_with_interest(source, Interest::READABLE) }?)
}

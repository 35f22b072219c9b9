//! The node's worker processes and their rings. A turn touches only the rings that have news.

use std::collections::VecDeque;
use std::fs::File;
use std::future::poll_fn;
use std::io;
use std::path::{Path, PathBuf};
use std::task::Context;
use std::task::Poll::{Pending, Ready};

use hopstep_net::Credential;
use hopstep_protocol::worker::{CLEAN_UP_TIME, FromWorker, Profile, ToWorker};
use hopstep_protocol::{Needs, PeerId, WorkerId};
use hopstep_ring::{Doorbell, MAX_WORKERS, NodeEnd, RingError, Urgency};
use rustc_hash::FxHashMap;
use tokio::io::unix::AsyncFd;
use tracing::{debug, warn};

use crate::fork_servers::{ForkServers, News, watch};
use crate::memory::Pids;
use crate::stacks::Target;

struct Worker {
    link: NodeEnd,
    place: usize,
    is_shared: bool,
    is_unflushed: bool,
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
    servers: ForkServers,
    doorbell: AsyncFd<Doorbell>,
    all: FxHashMap<WorkerId, Worker>,
    /// The worker at each place of the doorbell.
    places: Vec<Option<WorkerId>>,
    /// Kept between turns for its capacity.
    callers: Vec<usize>,
    looks_at_all: bool,
    unflushed: Vec<WorkerId>,
    exits: Vec<(WorkerId, String)>,
    pids: Pids,
}

impl Workers {
    pub fn new(
        python: PathBuf,
        output: Option<File>,
        data_dir: &Path,
        credential: &Credential,
    ) -> io::Result<Self> {
        let (servers, doorbell) =
            (ForkServers::new(python, output, data_dir, credential)?, watch(Doorbell::new()?)?);
        let (all, places, callers, looks_at_all, unflushed, exits, pids) = Default::default();
        Ok(Self { servers, doorbell, all, places, callers, looks_at_all, unflushed, exits, pids })
    }

    pub fn start(&mut self, worker: WorkerId, session: Option<PeerId>, profile: &Profile, needs: Needs) {
        if let Err(error) = self.try_start(worker, session, profile, needs) {
            warn!("could not start a worker: {error}");
            self.exits.push((worker, format!("could not start: {error}")));
        }
    }

    fn try_start(
        &mut self,
        worker: WorkerId,
        session: Option<PeerId>,
        profile: &Profile,
        needs: Needs,
    ) -> io::Result<()> {
        let place = self.places.iter().position(Option::is_none).unwrap_or(self.places.len());
        if place == MAX_WORKERS {
            return Err(io::Error::other(format!("the node has {MAX_WORKERS} already")));
        }
        let (link, descriptors) = NodeEnd::new(self.doorbell(), place)?;
        self.places.resize(self.places.len().max(place + 1), None);
        self.places[place] = Some(worker);
        self.all.insert(
            worker,
            Worker { link, place, is_shared: profile.is_shared, is_unflushed: false, fault: None },
        );
        self.servers.start(worker, session, profile, needs, descriptors)
    }

    pub fn kill(&mut self, worker: WorkerId) {
        self.servers.kill(worker);
    }

    pub fn link(&self, worker: WorkerId) -> Option<&NodeEnd> {
        self.all.get(&worker).map(|worker| &worker.link)
    }

    pub fn pids(&self) -> Pids {
        self.pids.clone()
    }

    pub fn pid(&self, worker: WorkerId) -> Option<i32> {
        self.pids.lock().get(&worker).copied()
    }

    /// What it takes to read the worker's stacks.
    pub fn target(&self, id: WorkerId) -> Option<Target> {
        let worker = self.all.get(&id)?;
        Some(Target { pid: self.pid(id)?, is_shared: worker.is_shared, seats: worker.link.seats() })
    }

    /// Queues a message until `flush`.
    pub fn tell(&mut self, id: WorkerId, message: ToWorker) {
        let Some(worker) = self.all.get_mut(&id) else { return };
        worker.link.tell(message);
        if !std::mem::replace(&mut worker.is_unflushed, true) {
            self.unflushed.push(id);
        }
    }

    /// Adds every waiting message to `messages`, and returns the workers that ended after writing theirs.
    /// Each of those keeps its offer cells until `forget`. The task is woken when there is more.
    pub fn drain(
        &mut self,
        context: &mut Context,
        messages: &mut VecDeque<(WorkerId, FromWorker)>,
    ) -> Vec<(WorkerId, String)> {
        while let Ready(Ok(mut rung)) = self.doorbell.poll_read_ready(context) {
            rung.clear_ready();
        }
        // Exits are read first, so that the rings below hold those workers' last words.
        self.read_news(context, messages);
        self.doorbell.get_ref().take_callers(self.places.len(), &mut self.callers);
        // A worker that has spoilt its ring or the doorbell makes no call.
        if std::mem::take(&mut self.looks_at_all) {
            self.callers.extend(0..self.places.len());
        }
        let callers = self.callers.drain(..).filter_map(|place| *self.places.get(place)?);
        for id in callers.chain(self.exits.iter().map(|(id, _)| *id)) {
            let read = |link: &mut NodeEnd| {
                link.fill()?;
                while let Some(message) = link.next_message()? {
                    match message {
                        FromWorker::Imports(imports, cpu) => self.servers.note_imports(id, &imports, cpu),
                        FromWorker::LongImport(imports) => self.servers.note_long_import(id, &imports),
                        FromWorker::GivesWay(why) => {
                            self.servers.note_misfit(id, &why);
                            messages.push_back((id, FromWorker::GivesWay(why)));
                        }
                        message => messages.push_back((id, message)),
                    }
                }
                Ok(())
            };
            if self.all.get_mut(&id).is_some_and(|worker| worker.breaks_on(read)) {
                self.servers.kill(id);
            }
        }
        std::mem::take(&mut self.exits)
    }

    /// The next `drain` reads every ring, called or not.
    pub fn look_at_all(&mut self) {
        self.looks_at_all = true;
    }

    pub fn forget(&mut self, worker: WorkerId) {
        if let Some(worker) = self.all.remove(&worker) {
            self.places[worker.place] = None;
        }
    }

    /// Writes what was queued, with one doorbell for each worker that has news.
    pub fn flush(&mut self) {
        self.unflushed.retain(|id| {
            let Some(worker) = self.all.get_mut(id) else { return false };
            if worker.breaks_on(NodeEnd::flush) {
                self.servers.kill(*id);
            }
            worker.is_unflushed = worker.link.needs_flush();
            worker.is_unflushed
        });
    }

    /// Has calls of this urgency ring from now on. False if there is already something to drain.
    pub fn may_sleep(&self, woken_by: Urgency) -> bool {
        self.exits.is_empty()
            && !self.servers.has_news()
            && self.doorbell().may_sleep(self.places.len(), woken_by)
    }

    pub fn doorbell(&self) -> &Doorbell {
        self.doorbell.get_ref()
    }

    /// Lets every worker clean up and leave, and kills those that take too long.
    pub async fn close(mut self) {
        for id in self.all.keys().copied().collect::<Vec<_>>() {
            self.tell(id, ToWorker::Exit);
        }
        let all_gone = poll_fn(|context| {
            self.drain(context, &mut VecDeque::new()).into_iter().for_each(|(id, _)| self.forget(id));
            self.flush();
            if !self.may_sleep(Urgency::Now) {
                context.waker().wake_by_ref();
            }
            if self.all.is_empty() { Ready(()) } else { Pending }
        });
        let _ = tokio::time::timeout(CLEAN_UP_TIME, all_gone).await;
    }

    fn read_news(&mut self, context: &mut Context, messages: &mut VecDeque<(WorkerId, FromWorker)>) {
        for news in self.servers.read_news(context) {
            match news {
                News::Overtaken(worker) => self.tell(worker, ToWorker::GiveWay),
                News::Started(worker, pid) => {
                    debug!("worker {} has pid {pid}", worker.0);
                    self.pids.lock().insert(worker, pid);
                }
                News::Cold(worker) => messages.push_back((worker, FromWorker::Leaving)),
                News::Exited(worker, how) => {
                    let fault = self.all.get(&worker).and_then(|worker| worker.fault.as_ref());
                    let how = fault.map_or(how, |fault| format!("killed by its node: {fault}"));
                    debug!("worker {} ended: {how}", worker.0);
                    self.pids.lock().remove(&worker);
                    self.exits.push((worker, how));
                }
            }
        }
    }
}

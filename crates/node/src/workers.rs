//! The node's worker processes.

use std::collections::VecDeque;
use std::fs::File;
use std::future::poll_fn;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::task::Context;
use std::task::Poll::Ready;

use hopstep_net::Credential;
use hopstep_protocol::worker::{CLEAN_UP_TIME, FromWorker, Profile, ToWorker};
use hopstep_protocol::{Needs, PeerId, WorkerId};
use hopstep_ring::{Doorbell, MAX_WORKERS, NodeEnd, Urgency, WorkerView};
use rustc_hash::FxHashMap;
use tokio::io::unix::AsyncFd;
use tracing::{debug, warn};

use crate::fork_servers::{ForkServers, News, sweep_layers, watch};
use crate::memory::Pids;
use crate::rings::{Order, Place, Ring, Rings};
use crate::stacks::Target;
use crate::yielding::Yielding;

struct Worker {
    link: WorkerView,
    place: Place,
    is_shared: bool,
    serves_session: bool,
    is_confined: bool,
    /// The kill goes through its fork server, and no message may come first and wake a paused thread.
    is_killed: bool,
}

/// Dropping this kills every worker.
pub struct Workers {
    /// Each keeps what a session's copies have written here. It is dropped before `servers`, which sweeps.
    layers: FxHashMap<PeerId, File>,
    pub servers: ForkServers,
    doorbell: AsyncFd<Arc<Doorbell>>,
    pub rings: Rings,
    all: FxHashMap<WorkerId, Worker>,
    /// The worker at each place of the doorbell.
    places: Vec<Option<WorkerId>>,
    /// Of workers that never had a ring.
    exits: Vec<(WorkerId, String)>,
    pids: Pids,
    pub yielding: Yielding,
}

impl Workers {
    pub fn new(
        python: PathBuf,
        output: Option<File>,
        data_dir: &Path,
        credential: &Credential,
        keys: Vec<PathBuf>,
    ) -> io::Result<Self> {
        let (servers, doorbell) = (
            ForkServers::new(python, output, data_dir, credential, keys)?,
            watch(Arc::new(Doorbell::new()?))?,
        );
        let (layers, all, places, exits, pids, yielding) = Default::default();
        Ok(Self {
            layers,
            servers,
            rings: Rings::new(doorbell.get_ref().clone()),
            doorbell,
            all,
            places,
            exits,
            pids,
            yielding,
        })
    }

    pub fn start(&mut self, worker: WorkerId, session: Option<PeerId>, profile: &Profile, needs: Needs) {
        if let Err(error) = self.try_start(worker, session, profile, needs) {
            warn!("could not start a worker: {error}");
            self.note_exit(worker, format!("could not start: {error}"));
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
        let (is_shared, serves_session) = (profile.is_shared, session.is_some());
        let (view, is_confined) = (link.view(), profile.confined.is_some());
        self.all.insert(
            worker,
            Worker { link: view, place, is_shared, serves_session, is_confined, is_killed: false },
        );
        if let Some(session) = session.filter(|it| is_confined && !self.layers.contains_key(it)) {
            // If this fails, so does the worker, which says why.
            self.layers.extend(hopstep_confine::hold(profile.client).ok().map(|(_, held)| (session, held)));
        }
        self.rings.order(place, Order::Add(Ring::new(worker, link)));
        self.servers.start(worker, session, profile, needs, descriptors)
    }

    pub fn kill(&mut self, worker: WorkerId) {
        self.all.entry(worker).and_modify(|it| it.is_killed = true);
        self.servers.kill(worker);
    }

    pub fn drop_layers(&mut self, session: PeerId) {
        if self.layers.remove(&session).is_some() {
            sweep_layers();
        }
    }

    pub fn link(&self, worker: WorkerId) -> Option<&WorkerView> {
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
        // At once, as the runtime may take the offer back before it has reached the ring.
        if let ToWorker::Run(offer) = &message {
            worker.link.fill_cell(offer.cell);
        }
        if !worker.is_killed {
            self.rings.order(worker.place, Order::Tell(message));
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
        self.read_news(context, messages);
        let heard = self.rings.hear();
        for (id, message) in &heard.messages {
            match message {
                FromWorker::Imports(imports, cpu) => self.servers.note_imports(*id, imports, *cpu),
                FromWorker::LongImport(imports) => self.servers.note_long_import(*id, imports),
                FromWorker::GivesWay(why) => self.servers.note_misfit(*id, why),
                _ => {}
            }
        }
        if messages.is_empty() {
            std::mem::swap(messages, &mut heard.messages);
        } else {
            messages.append(&mut heard.messages);
        }
        heard.broken.drain(..).for_each(|id| self.servers.kill(id));
        self.exits.append(&mut heard.exits);
        std::mem::take(&mut self.exits)
    }

    /// Has every ring read. A worker that has spoilt its ring or the doorbell makes no call.
    pub fn look_at_all(&mut self) {
        self.all.values().for_each(|worker| self.rings.order(worker.place, Order::Look));
    }

    fn note_exit(&mut self, id: WorkerId, how: String) {
        match self.all.get(&id) {
            Some(worker) => self.rings.order(worker.place, Order::Close(how)),
            None => self.exits.push((id, how)),
        }
    }

    pub fn forget(&mut self, worker: WorkerId) {
        if let Some(worker) = self.all.remove(&worker) {
            self.places[worker.place] = None;
        }
    }

    /// Has calls of this urgency ring from now on. False if there is already something to drain.
    pub fn may_sleep(&mut self, context: &Context, woken_by: Urgency) -> bool {
        self.exits.is_empty() && !self.servers.has_news() && self.rings.may_sleep(context.waker(), woken_by)
    }

    pub fn doorbell(&self) -> &Doorbell {
        self.doorbell.get_ref()
    }

    /// Kills every worker. The fork servers stay for the next life of this process.
    pub fn kill_all(self) {
        self.servers.leave_to_next_life();
    }

    /// Lets every worker clean up and leave, and kills those that take too long.
    pub async fn close(mut self) {
        self.rings.set_threads(0);
        for id in self.all.keys().copied().collect::<Vec<_>>() {
            if self.all[&id].is_confined { self.kill(id) } else { self.tell(id, ToWorker::Exit) }
        }
        let mut limit = std::pin::pin!(tokio::time::sleep(CLEAN_UP_TIME));
        let last = limit.deadline() + CLEAN_UP_TIME;
        poll_fn(|context| {
            let mut messages = VecDeque::new();
            self.drain(context, &mut messages).into_iter().for_each(|(id, _)| self.forget(id));
            // Its threads and callbacks must not have used up the time of its exit handlers.
            if messages.iter().any(|(_, it)| matches!(it, FromWorker::CleaningUp)) {
                limit.as_mut().reset(last.min(tokio::time::Instant::now() + CLEAN_UP_TIME));
            }
            self.rings.flush();
            if !self.may_sleep(context, Urgency::Now) {
                context.waker().wake_by_ref();
            }
            if self.all.is_empty() { Ready(()) } else { limit.as_mut().poll(context) }
        })
        .await;
    }

    fn read_news(&mut self, context: &mut Context, messages: &mut VecDeque<(WorkerId, FromWorker)>) {
        for news in self.servers.read_news(context) {
            match news {
                News::Overtaken(worker) => self.tell(worker, ToWorker::GiveWay),
                News::Started(worker, pid) => {
                    debug!("worker {} has pid {pid}", worker.0);
                    self.pids.lock().insert(worker, pid);
                    let serves_session = self.all.get(&worker).is_some_and(|it| it.serves_session);
                    self.yielding.note_start(worker, pid, serves_session);
                }
                News::Cold(worker) => messages.push_back((worker, FromWorker::Leaving)),
                News::Exited(worker, how) => {
                    debug!("worker {} ended: {how}", worker.0);
                    self.pids.lock().remove(&worker);
                    self.yielding.note_exit(worker);
                    self.note_exit(worker, how);
                }
            }
        }
    }
}

//! The world as a node's runtime sees it.

use hopstep_control::Control;
use hopstep_net::Net;
use hopstep_protocol::peer::Message;
use hopstep_protocol::saved::JobRequest;
use hopstep_protocol::worker::{Seat, ToWorker};
use hopstep_protocol::{Identity, PeerId, Ticket, WorkerId};
use hopstep_runtime::Host;

use crate::workers::Workers;

pub struct NodeHost {
    /// First, so that workers die before anyone is told that this life is over.
    pub workers: Workers,
    pub net: Net,
    pub control: Control,
}

impl Host for NodeHost {
    fn send(&mut self, to: PeerId, message: Message) {
        self.net.queue(to, &message);
    }

    fn tell(&mut self, worker: WorkerId, message: ToWorker) {
        if let Some(link) = self.workers.link_mut(worker) {
            link.tell(message);
        }
    }

    fn gateway(&self) -> PeerId {
        self.net.me()
    }

    fn route_hint(&mut self, guest: PeerId, via: PeerId) {
        self.net.route_hint(guest, via);
    }

    fn route_to(&self, guest: PeerId) -> Option<PeerId> {
        self.net.route_to(guest)
    }

    fn identity(&self, guest: PeerId) -> Option<Identity> {
        self.net.identity(guest)
    }

    fn start_worker(&mut self, worker: WorkerId) {
        self.workers.start(worker);
    }

    fn kill_worker(&mut self, worker: WorkerId) {
        self.workers.kill(worker);
    }

    fn take_back(&mut self, worker: WorkerId, seat: Seat) -> bool {
        // A worker that never got a ring has started nothing.
        self.workers.link(worker).is_none_or(|link| link.take_back(seat))
    }

    fn running(&self, worker: WorkerId) -> Option<Ticket> {
        self.workers.link(worker)?.running()
    }

    fn ask_control(&mut self, request: JobRequest) {
        self.control.ask(request);
    }

    fn has_lease(&self) -> bool {
        self.control.has_lease()
    }
}

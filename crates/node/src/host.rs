//! The world as a node's runtime sees it.

use std::fs;
use std::time::Duration;

use bytes::Bytes;
use hopstep_control::{Control, boot_time};
use hopstep_net::Net;
use hopstep_protocol::ObjectId;
use hopstep_protocol::peer::Message;
use hopstep_protocol::peer::warming::Lesson;
use hopstep_protocol::saved::JobRequest;
use hopstep_protocol::stacks::Frame;
use hopstep_protocol::wire::SHARED_BYTES;
use hopstep_protocol::worker::{Offer, OfferCell, Profile, ToWorker};
use hopstep_protocol::{Identity, PeerId, PrintGate, Silence, Ticket, WorkerId};
use hopstep_ring::Files;
use hopstep_runtime::{Host, StackOrder};
use rustc_hash::FxHashMap;

use crate::stacks::StackReaders;
use crate::workers::Workers;

/// A peer with less than this waiting for it is keeping up.
const BEHIND_BYTES: usize = 4 << 20;

pub struct NodeHost {
    /// First, so that workers die before anyone is told that this life is over.
    pub workers: Workers,
    pub files: Files,
    pub is_machine_full: bool,
    /// When the runtime's clock began, by `monotonic`.
    pub born: Duration,
    pub stacks: StackReaders,
    pub net: Net,
    pub control: Control,
    /// For the peers that have fallen behind.
    pub print_gates: FxHashMap<PeerId, PrintGate>,
}

impl Host for NodeHost {
    #[cfg(feature = "debugger")]
    type Agent = hopstep_agent::Agent;
    #[cfg(not(feature = "debugger"))]
    type Agent = hopstep_runtime::NoAgent;

    fn send(&mut self, to: PeerId, mut message: Message) {
        if let Message::Output { printed, .. } = &mut message {
            let backlog = self.net.backlog(to);
            if backlog < BEHIND_BYTES {
                self.print_gates.remove(&to);
            } else if !self.print_gates.entry(to).or_default().admit(printed, backlog) {
                return;
            }
        }
        self.net.queue(to, &message);
    }

    fn tell(&mut self, worker: WorkerId, mut message: ToWorker) {
        for value in message.values_mut().filter(|value| value.bytes.len() >= SHARED_BYTES) {
            self.files.name_for(&value.bytes).into_iter().for_each(|name| value.bytes = name);
        }
        if let ToWorker::Run(Offer { due: Some(due), .. }) = &mut message {
            *due = due.saturating_add(self.born);
        }
        self.workers.tell(worker, message);
    }

    fn keep_value(&mut self, id: ObjectId, value: Bytes) -> Bytes {
        self.files.keep(id, value)
    }

    fn keep_waiting(&mut self, bytes: Bytes) -> Bytes {
        self.files.keep_unnamed(bytes)
    }

    fn has_room_for(&self, bytes: u64) -> bool {
        self.files.has_room_for(bytes)
    }

    fn has_disk_for(&self, bytes: u64) -> bool {
        self.files.has_disk_for(bytes)
    }

    fn spill(&mut self, held: Vec<Bytes>, wanted: u64) -> bool {
        self.files.spill(held, wanted)
    }

    fn is_machine_full(&self) -> bool {
        self.is_machine_full
    }

    fn backlog(&self, to: PeerId) -> usize {
        self.net.backlog(to)
    }

    fn gateway(&self) -> PeerId {
        self.net.me()
    }

    fn route_hint(&mut self, guest: PeerId, via: PeerId) {
        self.net.route_hint(guest, via);
    }

    fn set_idle(&mut self, peer: PeerId, idle: bool) {
        self.net.set_idle(peer, idle);
    }

    fn expect_answers(&mut self, nodes: Vec<PeerId>) {
        self.net.expect_answers(nodes);
    }

    fn hold_open(&mut self, session: PeerId, on: bool) {
        self.net.hold_open(session, on);
        if !on {
            self.workers.drop_layers(session);
        }
    }

    fn set_briefing(&mut self, briefing: Vec<Message>) {
        self.control.set_briefing(briefing);
    }

    fn report_silences(&mut self, silences: Vec<Silence>) {
        self.control.set_silences(silences);
    }

    fn is_gateway_of(&self, guest: PeerId) -> bool {
        self.net.guests().iter().any(|it| it.peer == guest)
    }

    fn guests(&self) -> Vec<hopstep_protocol::Guest> {
        self.net.guests()
    }

    fn route_to(&self, guest: PeerId) -> Option<PeerId> {
        self.net.route_to(guest)
    }

    fn is_frozen(&self, worker: WorkerId) -> bool {
        self.workers.pid(worker).and_then(state_of) == Some('T')
    }

    fn is_computing(&self, worker: WorkerId) -> bool {
        let stats = of_each_thread(self.workers.pid(worker), "stat");
        stats.filter_map(|stat| state_in(&stat)).any(|state| matches!(state, 'R' | 'D'))
    }

    fn has_subprocesses(&self, worker: WorkerId) -> bool {
        let lists: String = of_each_thread(self.workers.pid(worker), "children").collect();
        lists.split_whitespace().filter_map(|pid| state_of(pid.parse().ok()?)).any(|state| state != 'Z')
    }

    fn unanswering(&self, at_least: Duration) -> Vec<PeerId> {
        self.net.unanswering(at_least)
    }

    fn clock(&self) -> Duration {
        boot_time()
    }

    fn identity(&self, guest: PeerId) -> Option<Identity> {
        self.net.identity(guest)
    }

    fn start_worker(
        &mut self,
        worker: WorkerId,
        session: Option<PeerId>,
        profile: &Profile,
        needs: hopstep_protocol::Needs,
    ) {
        self.workers.start(worker, session, profile, needs);
    }

    fn lesson(&self, code: hopstep_protocol::BlobId) -> Lesson {
        self.workers.servers.lesson(code)
    }

    fn has_dear_imports(&self, code: hopstep_protocol::BlobId) -> bool {
        self.workers.servers.has_dear_imports(code)
    }

    fn learn(&mut self, profile: &Profile, needs: hopstep_protocol::Needs, lesson: Lesson) {
        self.workers.servers.learn(profile, needs, lesson);
    }

    fn name_of_gpu(&self, index: u64) -> String {
        let visible = std::env::var(hopstep_protocol::actors::VISIBLE_DEVICES).unwrap_or_default();
        visible.split_terminator(',').nth(index as usize).map_or_else(|| index.to_string(), str::to_owned)
    }

    fn kill_worker(&mut self, worker: WorkerId) {
        self.workers.kill(worker);
    }

    fn take_back(&mut self, worker: WorkerId, cell: OfferCell) -> bool {
        // A worker that never got a ring has started nothing.
        self.workers.link(worker).is_none_or(|link| link.take_back(cell))
    }

    fn running(&self, worker: WorkerId) -> Option<Ticket> {
        self.workers.link(worker)?.running()
    }

    fn started(&self, worker: WorkerId) -> Vec<(Ticket, Duration)> {
        let seated = self.workers.link(worker).into_iter().flat_map(|link| link.seats().running());
        seated.map(|it| (it.ticket, it.running_for)).collect()
    }

    fn pid(&self, worker: WorkerId) -> Option<u32> {
        self.workers.pid(worker).map(i32::cast_unsigned)
    }

    fn stack_now(&mut self, worker: WorkerId, ticket: Ticket) -> Option<Vec<Frame>> {
        self.stacks.read_now(self.workers.target(worker)?, ticket)
    }

    fn stack_at_crash(&self, worker: WorkerId, how: &str) -> Option<Vec<Frame>> {
        crate::stacks::frames_at_crash(&self.workers.link(worker)?.crash_report(), how)
    }

    fn read_stacks(&mut self, order: StackOrder) {
        let targets = order.attempts.iter().filter_map(|&(id, _)| Some((id, self.workers.target(id)?)));
        let targets = targets.collect();
        self.stacks.order(order, targets);
    }

    fn ask_control(&mut self, request: JobRequest) {
        self.control.ask(request);
    }

    fn has_lease(&self) -> bool {
        self.control.has_lease()
    }
}

/// The letter by which the kernel says what a process is doing.
fn state_of(pid: i32) -> Option<char> {
    state_in(&fs::read_to_string(format!("/proc/{pid}/stat")).ok()?)
}

fn state_in(stat: &str) -> Option<char> {
    stat.rsplit_once(") ")?.1.chars().next()
}

fn of_each_thread(pid: Option<i32>, file: &str) -> impl Iterator<Item = String> {
    let threads = pid.and_then(|pid| fs::read_dir(format!("/proc/{pid}/task")).ok());
    threads
        .into_iter()
        .flatten()
        .flatten()
        .filter_map(move |it| fs::read_to_string(it.path().join(file)).ok())
}

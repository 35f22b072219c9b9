//! The machines, the network between them, the clients and the scenario's events.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use hopstep_protocol::copies::CopyMessage;
use hopstep_protocol::peer::Message;
use hopstep_protocol::timing::{SOONEST_QUIET, SUSPECT_AFTER};
use hopstep_protocol::worker::{FromWorker, Launch, Waiting};
use hopstep_protocol::{Blob, BlobId, Member, Mint, ObjectId, Payload, PeerId, Ticket, WorkerId};
use hopstep_runtime::{Host, Runtime, Settings};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::machine::{Costs, Machine, Note};
use super::program::Program;
use super::record::{Job, Record};
use super::{Scenario, millis};

const ZONES: usize = 3;
const ONE_WAY_MS: f64 = 0.25;
const BETWEEN_ZONES_MS: f64 = 1.0;
/// How long the last jobs are waited for.
const PATIENCE: Duration = Duration::from_secs(40);
const BATCHES: u8 = u8::MAX;

enum Event {
    Wake(PeerId),
    Deliver { from: PeerId, to: PeerId, message: Box<Message>, cost: Duration },
    Quiet { at: PeerId, node: PeerId },
    Job(PeerId),
    Cut,
    Evict(Vec<Member>),
    Back,
    Spot,
    Deploy,
    Restart(PeerId),
    Batch,
}

struct Peer {
    runtime: Box<Runtime<Machine>>,
    /// The number in a node's name.
    index: usize,
    wakes_at: Option<Duration>,
    /// When its link is free again, each way.
    out_until: Duration,
    in_until: Duration,
    /// When the last message to each peer arrives.
    channels: BTreeMap<PeerId, Duration>,
}

struct Client {
    service: u8,
    mint: Mint,
    code: BlobId,
    table: Vec<ObjectId>,
    /// By request: when each was due, and its ref.
    pending: BTreeMap<u64, (Duration, ObjectId)>,
    is_leaving: bool,
}

pub struct Cluster {
    scenario: Scenario,
    rng: SmallRng,
    now: Duration,
    serial: u64,
    events: BTreeMap<(Duration, u64), Event>,
    peers: BTreeMap<PeerId, Peer>,
    members: BTreeMap<PeerId, Member>,
    clients: BTreeMap<PeerId, Client>,
    doubts: BTreeSet<(PeerId, PeerId)>,
    table: Bytes,
    /// Jobs a second, of each client.
    rate: f64,
    record: Record,
}

/// Only the pieces of large values take time on a link.
pub fn size_of(message: &Message) -> usize {
    let Message::Copies(message) = message else { return 0 };
    if let CopyMessage::Piece { bytes, .. } = &**message { bytes.bytes.len() } else { 0 }
}

fn spend(machine: &mut Machine, message: &Message, cost: Duration) {
    match size_of(message) {
        _ if cost.is_zero() || machine.gateway().is_guest() => {}
        0 => machine.spend_on_packets(cost),
        _ => machine.spend_on_pieces(cost),
    }
}

impl Cluster {
    pub fn new(scenario: Scenario) -> Self {
        let (now, serial, events, peers, members, clients, doubts) = Default::default();
        let (rng, table) = (SmallRng::seed_from_u64(scenario.seed), vec![0; scenario.table_mb * 1_000_000]);
        let record = Record::new(&scenario);
        let (table, rate) = (table.into(), 0.0);
        Self { scenario, rng, now, serial, events, peers, members, clients, doubts, table, rate, record }
    }

    pub fn run(mut self) -> Record {
        let Scenario { nodes, slots, clients, load, cut, back, spot, deploy, batch, .. } = self.scenario;
        let work: Duration = (0..10_000).map(|_| self.draw_job().total_work(&mut self.rng)).sum();
        self.rate = load * f64::from(nodes as u32 * slots) / clients as f64 / (work / 10_000).as_secs_f64();
        self.start_nodes(0..nodes);
        self.start_clients();
        (0..self.scenario.rivals).for_each(|_| _ = self.start_batch());
        for (at, event) in [
            (cut, Event::Cut),
            (back, Event::Back),
            (spot, Event::Spot),
            (deploy, Event::Deploy),
            (batch, Event::Batch),
        ] {
            at.into_iter().zip([event]).for_each(|(at, event)| self.schedule(Duration::from_secs(at), event));
        }
        let end = Duration::from_secs(self.scenario.seconds);
        while let Some(((now, _), event)) = self.events.pop_first() {
            self.now = now;
            if now >= end + PATIENCE || now >= end && self.clients.values().all(|it| it.pending.is_empty()) {
                break;
            }
            self.handle(event);
        }
        self.record.unfinished = self.clients.values().map(|it| it.pending.len()).sum();
        self.record
    }

    fn schedule(&mut self, at: Duration, event: Event) {
        self.serial += 1;
        self.events.insert((at, self.serial), event);
    }

    fn handle(&mut self, event: Event) {
        let in_first_zone = (0..self.scenario.nodes).step_by(ZONES);
        match event {
            Event::Wake(id) if self.peers.get(&id).is_none_or(|it| it.wakes_at != Some(self.now)) => {}
            Event::Wake(id) => {
                self.peers.entry(id).and_modify(|peer| peer.wakes_at = None);
                self.turn(id, |_| {});
            }
            Event::Deliver { from, to, message, cost } => {
                let Some(sender) = self.peers.get_mut(&from) else { return };
                *sender.runtime.host.unsent_bytes.entry(to).or_default() -= size_of(&message);
                self.record.table_bytes += size_of(&message);
                self.record.note_message(self.now, to, &message);
                self.turn(to, |runtime| {
                    spend(&mut runtime.host, &message, cost);
                    runtime.on_message(from, *message)
                });
            }
            Event::Quiet { at, node } => self.turn(at, |runtime| runtime.on_peer_quiet(node, true)),
            Event::Job(id) if self.clients.get(&id).is_none_or(|it| it.is_leaving) => {}
            Event::Job(id) => {
                let job = self.draw_job();
                self.launch(id, &[job]);
                self.schedule_job(id);
            }
            Event::Cut => self.lose(|index| index % ZONES == 0),
            Event::Spot => {
                let nodes = self.scenario.nodes;
                self.lose(|index| index % 10 == 9);
                self.start_nodes(nodes..nodes + nodes / 10);
            }
            Event::Evict(lost) => {
                self.announce(&Vec::from_iter(lost.into_iter().map(|it| Member { up: false, ..it })))
            }
            Event::Back => self.start_nodes(in_first_zone),
            Event::Restart(id) => {
                let Some(client) = self.clients.get_mut(&id) else { return };
                let service = client.service;
                client.is_leaving = true;
                self.leave_if_done(id);
                let id = self.start_client(service);
                self.schedule_job(id);
            }
            Event::Deploy if self.scenario.deploy_s > 0.0 => {
                let gap = Duration::from_secs_f64(self.scenario.deploy_s) / self.clients.len() as u32;
                for (turn, id) in (0..).zip(Vec::from_iter(self.clients.keys().copied())) {
                    self.schedule(self.now + turn * gap, Event::Restart(id));
                }
            }
            Event::Deploy => {
                self.clients.values_mut().for_each(|client| client.is_leaving = true);
                Vec::from_iter(self.clients.keys().copied())
                    .into_iter()
                    .for_each(|id| self.leave_if_done(id));
                self.start_clients();
            }
            Event::Batch => self.record.batch = Some(self.start_batch().0),
        }
    }

    fn lose(&mut self, is_lost: impl Fn(usize) -> bool) {
        let lost = self.members.extract_if(.., |id, _| is_lost(self.peers[id].index));
        let lost = Vec::from_iter(lost.map(|it| it.1));
        for member in &lost {
            let peer = self.peers.remove(&member.peer).expect("a member has a machine");
            peer.channels.into_keys().for_each(|at| self.doubt(at, member.peer));
        }
        self.schedule(self.now + SUSPECT_AFTER, Event::Evict(lost));
    }

    fn start_batch(&mut self) -> PeerId {
        let Scenario { nodes, slots, batch_s, batch_task_ms: ms, nested, .. } = self.scenario;
        let (id, count) = (self.start_client(BATCHES), f64::from(nodes as u32 * slots) * batch_s * 1e3 / ms);
        match nested {
            true => self.launch(id, &[Program::Parent { leaves: count as u32, leaf_ms: ms }]),
            _ if self.scenario.batch_sleeps => self.launch(id, &vec![Program::Sleep { ms }; count as usize]),
            false => self.launch(id, &vec![Program::Leaf { ms }; count as usize]),
        }
        id
    }

    fn add_peer(&mut self, me: PeerId, name: String, slots: u32, index: usize) {
        let Scenario { import_ms, fork_ms, load_ms, slowdown, .. } = self.scenario;
        let [import, fork, load] = [import_ms, fork_ms, load_ms].map(|it| it / 1000.0);
        let costs = Costs { import, fork, load, slowdown: if index % 4 == 3 { slowdown } else { 1.0 } };
        let rng = SmallRng::from_rng(&mut self.rng);
        let machine = Machine::new(me, slots, costs, self.table.clone(), rng);
        let settings = Settings { me, name, slots, user: "ada".into(), seed: self.rng.random() };
        let mut runtime = Box::new(Runtime::new(settings, machine));
        runtime.set_time(self.now);
        self.members.values().for_each(|member| runtime.on_member(member));
        let (wakes_at, out_until, in_until, channels) = Default::default();
        self.peers.insert(me, Peer { runtime, index, wakes_at, out_until, in_until, channels });
    }

    fn start_nodes(&mut self, indexes: impl Iterator<Item = usize>) {
        let mut new = Vec::new();
        for index in indexes {
            let (peer, name, slots) =
                (PeerId::node(self.rng.random()), format!("n{index}"), self.scenario.slots);
            self.add_peer(peer, name.clone(), slots, index);
            self.serial += 1;
            let (zone, number) = (format!("z{}", index % ZONES).into(), self.serial);
            new.push(Member {
                name,
                peer,
                incarnation: 1,
                slots,
                up: true,
                zone,
                number,
                ..Member::default()
            });
        }
        self.members.extend(new.iter().map(|it| (it.peer, it.clone())));
        self.announce(&new);
    }

    fn announce(&mut self, members: &[Member]) {
        for id in Vec::from_iter(self.peers.keys().copied()) {
            self.turn(id, |runtime| members.iter().for_each(|member| runtime.on_member(member)));
        }
    }

    fn start_clients(&mut self) {
        for index in 0..self.scenario.clients {
            let id = self.start_client((index % self.scenario.services) as u8);
            self.schedule_job(id);
        }
    }

    fn start_client(&mut self, service: u8) -> PeerId {
        let id = PeerId::guest(self.rng.random());
        self.add_peer(id, "client".into(), 0, 1);
        // Each deploy has other code.
        let code = BlobId((u128::from(service) | u128::from(self.now.as_secs()) << 8).to_le_bytes());
        let (mut mint, bytes) = (Mint::new(id, WorkerId::CLIENT), self.table.clone());
        let table = Vec::from_iter((!bytes.is_empty() && service != BATCHES).then(|| mint.object()));
        self.record.tables += table.len();
        self.turn(id, |runtime| {
            if service == BATCHES {
                runtime.user = id.to_string();
            }
            runtime.set_script(&format!("service{service}.py"));
            let blob = Blob { id: code, functions: vec!["f".into(); 3], bytes: Bytes::new() };
            runtime.on_worker(WorkerId::CLIENT, FromWorker::Define(blob));
            if let Some(&object) = table.first() {
                let value = Payload { bytes, refs: Vec::new() };
                runtime.on_worker(WorkerId::CLIENT, FromWorker::Put { by: Ticket::CLIENT, object, value });
            }
        });
        self.clients
            .insert(id, Client { service, mint, code, table, pending: BTreeMap::new(), is_leaving: false });
        id
    }

    fn draw_job(&mut self) -> Program {
        match self.scenario.kestrel {
            true => Program::kestrel_job(&mut self.rng, self.scenario.short),
            false => Program::even_job(self.scenario.leaf_ms),
        }
    }

    fn schedule_job(&mut self, id: PeerId) {
        let rate = self.rate * ((self.now.as_secs_f64() + 0.5) / self.scenario.ramp_s).min(1.0);
        let at = self.now + Duration::from_secs_f64(-(1.0 - self.rng.random::<f64>()).ln() / rate);
        if at.as_secs() < self.scenario.seconds {
            self.schedule(at, Event::Job(id));
        }
    }

    fn launch(&mut self, id: PeerId, programs: &[Program]) {
        let (client, by) = (self.clients.get_mut(&id).expect("it has not left"), Ticket::CLIENT);
        let mut said = Vec::new();
        for program in programs {
            let call = program.call(client.mint.task(1), client.code, &client.table);
            let (request, result) = (call.task.serial, call.task.result(0));
            client.pending.insert(request, (self.now, result));
            said.push(FromWorker::Launch(Launch { by, call, debug: None }));
            said.push(FromWorker::Get(Waiting::aside(by, request, result, None)));
        }
        self.turn(id, |runtime| said.into_iter().for_each(|it| runtime.on_worker(WorkerId::CLIENT, it)));
    }

    fn leave_if_done(&mut self, id: PeerId) {
        if self.clients.get(&id).is_some_and(|it| it.is_leaving && it.pending.is_empty()) {
            self.clients.remove(&id);
            let peer = self.peers.remove(&id).expect("a client has a machine");
            let others = self
                .peers
                .iter()
                .filter(|(node, it)| peer.channels.contains_key(node) || it.channels.contains_key(&id));
            for node in Vec::from_iter(others.map(|it| *it.0)) {
                self.turn(node, |runtime| runtime.on_peer_lost(id));
            }
        }
    }

    /// The peer is to find that a lost node does not answer.
    fn doubt(&mut self, at: PeerId, node: PeerId) {
        if self.doubts.insert((at, node)) {
            self.schedule(self.now + SOONEST_QUIET, Event::Quiet { at, node });
        }
    }

    fn turn(&mut self, id: PeerId, input: impl FnOnce(&mut Runtime<Machine>)) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let runtime = &mut *peer.runtime;
        runtime.set_time(self.now);
        runtime.host.advance(self.now);
        input(runtime);
        loop {
            for (worker, message) in std::mem::take(&mut runtime.host.said) {
                runtime.on_worker(worker, message);
            }
            std::mem::take(&mut runtime.host.exited)
                .into_iter()
                .for_each(|it| runtime.on_worker_exit(it, "exit"));
            runtime.settle();
            if runtime.host.said.is_empty() && runtime.host.exited.is_empty() {
                break;
            }
        }
        // One turn's messages to a peer share a packet.
        let (mut sent, mut reached) = (Vec::new(), BTreeSet::new());
        for (to, message) in std::mem::take(&mut runtime.host.sent) {
            let cost = match size_of(&message) {
                0 => millis(self.scenario.packet_us / 1000.0) * u32::from(reached.insert(to)),
                bytes => self.scenario.on_link(bytes) * u32::from(self.scenario.tunnel),
            };
            spend(&mut runtime.host, &message, cost);
            sent.push((to, message, cost));
        }
        let next = runtime.next_wake().into_iter().chain(runtime.host.next_end()).min();
        let next = next.map(|at| at.max(self.now)).filter(|at| peer.wakes_at.is_none_or(|set| *at < set));
        peer.wakes_at = next.or(peer.wakes_at);
        let (index, Machine { notes, used, .. }) = (peer.index, &mut runtime.host);
        let notes = std::mem::take(notes);
        std::mem::take(used).into_iter().for_each(|(client, it)| self.record.note_use(self.now, client, it));
        next.into_iter().for_each(|at| self.schedule(at, Event::Wake(id)));
        sent.into_iter().for_each(|(to, message, cost)| self.send(id, to, message, cost));
        notes.into_iter().for_each(|note| self.take_note(id, index, note));
    }

    fn take_note(&mut self, id: PeerId, index: usize, note: Note) {
        match note {
            Note::Forked => self.record.forks.push(self.now),
            Note::Began { client, depth } => self.record.note_task(self.now, client, index, depth),
            Note::Answered(request) => {
                let Some((due, result)) =
                    self.clients.get_mut(&id).and_then(|it| it.pending.remove(&request))
                else {
                    return;
                };
                self.record.jobs.push(Job { client: id.0, due, took: self.now - due });
                let said = (WorkerId::CLIENT, FromWorker::Release(result));
                self.peers.entry(id).and_modify(|peer| peer.runtime.host.said.push(said));
                self.leave_if_done(id);
            }
        }
    }

    fn send(&mut self, from: PeerId, to: PeerId, message: Message, cost: Duration) {
        let Some(receiver) = self.peers.get(&to) else {
            if !to.is_guest() {
                self.doubt(from, to);
            }
            return;
        };
        let (zone, is_tunnel) = (receiver.index % ZONES, self.scenario.tunnel);
        let mut in_until = if is_tunnel { receiver.out_until } else { receiver.in_until };
        let Some(sender) = self.peers.get_mut(&from) else { return };
        let mut at = self.now;
        if let bytes @ 1.. = size_of(&message) {
            let on_link = self.scenario.on_link(bytes);
            (sender.out_until, in_until) = (sender.out_until.max(at) + on_link, in_until.max(at) + on_link);
            at = sender.out_until.max(in_until);
        }
        at += millis(if sender.index % ZONES == zone { ONE_WAY_MS } else { BETWEEN_ZONES_MS });
        let last = sender.channels.entry(to).or_default();
        *last = at.max(*last);
        let at = *last;
        self.peers
            .entry(to)
            .and_modify(|it| *(if is_tunnel { &mut it.out_until } else { &mut it.in_until }) = in_until);
        self.schedule(at, Event::Deliver { from, to, message: Box::new(message), cost });
    }
}

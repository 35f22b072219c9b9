//! Actors under seeded faults and pauses, with the real runtime and agent, and any order of messages.
//!
//! The session only answers what the nodes wait for. It resumes nothing until the rules have been checked at rest.

mod process;
mod rules;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hopstep_protocol::actors::{ActorReply, ActorRequest, Life, Name, Part, Sought};
use hopstep_protocol::debug::{
    Clearance, Command, Config, Debug, LaunchCommand, LaunchDebug, LaunchNotice, Notice, Remark, SessionRoute,
};
use hopstep_protocol::peer::Message;
use hopstep_protocol::worker::{FromWorker, Launch, Reply, ToWorker};
use hopstep_protocol::{Blob, Call, Member, Mint, ObjectId, PeerId, TaskId, Ticket, WorkerId};
use hopstep_runtime::{Runtime, Settings};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};

use self::process::Process;
use self::rules::{Made, Rules};
use crate::Counts;
use crate::host::{SimHost, identity};
use crate::plan::{CODE, call};

const NODES: [PeerId; 4] = [PeerId::node(1), PeerId::node(2), PeerId::node(3), PeerId::node(4)];
/// All of the first client's work is marked, and none of the second's.
const CLIENTS: [PeerId; 2] = [PeerId::guest(0xa1), PeerId::guest(0xa2)];
const SESSION: PeerId = PeerId::guest(0xe1);
/// It is never lost.
const GATEWAY: PeerId = NODES[3];

#[derive(Clone, Copy)]
enum Move {
    Deliver(PeerId, PeerId),
    Read(PeerId, WorkerId),
    Run(PeerId, WorkerId),
    HearOfEviction(usize),
}

struct Client {
    mint: Mint,
    handles: Vec<TaskId>,
    refs: Vec<ObjectId>,
}

struct World {
    rng: SmallRng,
    now: Duration,
    peers: BTreeMap<PeerId, Runtime<SimHost>>,
    clients: BTreeMap<PeerId, Client>,
    processes: BTreeMap<(PeerId, WorkerId), Process>,
    channels: BTreeMap<(PeerId, PeerId), VecDeque<Message>>,
    /// An evicted node runs on with no lease, and still reaches each peer until that has heard.
    unheard: Vec<(PeerId, PeerId)>,
    names: usize,
    /// For each actor, call and task: the latest-made actor that it may need.
    ranks: BTreeMap<TaskId, usize>,
    rules: Rules,
    tracing: bool,
}

fn member(peer: PeerId, up: bool) -> Member {
    Member { name: peer.to_string(), peer, number: peer.0, incarnation: 1, slots: 2, up, ..Member::default() }
}

fn name(index: usize) -> Name {
    Name { user: String::new(), namespace: String::new(), name: index.to_string() }
}

impl World {
    fn new(seed: u64, tracing: bool) -> Self {
        let runtime = |me: PeerId| {
            let slots = if me.is_guest() { 0 } else { 2 };
            let settings = Settings { me, name: me.to_string(), slots, user: identity().user, seed };
            let mut runtime = Runtime::new(settings, SimHost::new(me, GATEWAY));
            NODES.into_iter().for_each(|node| runtime.on_member(&member(node, true)));
            (me, runtime)
        };
        let client = |me| {
            (me, Client { mint: Mint::new(me, WorkerId::CLIENT), handles: Vec::new(), refs: Vec::new() })
        };
        let (peers, clients) =
            (NODES.into_iter().chain(CLIENTS).map(runtime).collect(), CLIENTS.map(client).into());
        let (now, processes, channels, unheard, names, ranks, rules) = Default::default();
        Self {
            rng: SmallRng::seed_from_u64(seed),
            now,
            peers,
            clients,
            processes,
            channels,
            unheard,
            names,
            ranks,
            rules,
            tracing,
        }
    }

    fn turn(&mut self, me: PeerId, input: impl FnOnce(&mut Runtime<SimHost>)) {
        let runtime = self.peers.get_mut(&me).expect("it is a node or a client");
        runtime.host.now = self.now;
        runtime.set_time(self.now);
        input(runtime);
        runtime.settle();
        while let Some((&id, _)) = runtime.host.workers.iter().find(|(_, worker)| worker.is_dead) {
            runtime.host.workers.remove(&id);
            self.processes.remove(&(me, id));
            runtime.on_worker_exit(id, "killed");
            runtime.settle();
        }
        runtime.assert_invariants();
        self.rules.note_attempts(runtime);
        hopstep_agent::assert_invariants(runtime);
        for (worker, message) in std::mem::take(&mut runtime.host.told) {
            if runtime.host.workers.contains_key(&worker) {
                self.processes.entry((me, worker)).or_default().inbox.push_back(message);
            } else if let ToWorker::Reply { reply: Reply::Actors(reply), .. } = message
                && let ActorReply::Handle(Some((actor, _))) = *reply
            {
                self.clients.entry(me).and_modify(|client| client.handles.push(actor));
                self.rules.detached.entry(actor).and_modify(|it| it.is_found = true);
            }
        }
        for (to, message) in std::mem::take(&mut runtime.host.sent) {
            if let Message::Done { task, verdict, .. } = &message {
                self.rules.note_verdict(*task, verdict);
            }
            self.channels.entry((me, to)).or_default().push_back(message);
        }
    }

    fn command(&mut self, to: PeerId, command: Command) {
        self.channels
            .entry((SESSION, to))
            .or_default()
            .push_back(Message::Debug(Debug::Command(command).into()));
    }

    fn answer_as_session(&mut self, from: PeerId, message: Message) {
        let Message::Debug(debug) = message else { return };
        let Debug::Notice(notice) = *debug else { return };
        match notice {
            Notice::Subscribe => {
                self.command(from, Command::Configure(Config { version: 1, ..Config::default() }))
            }
            Notice::Retrying { task, failed, .. } => self.command(from, Command::Retry(task, failed)),
            Notice::Remark(_, Remark::Released(_)) => self.rules.count("releases"),
            Notice::Launch(notice) => {
                let LaunchNotice::Asks(question) = *notice else { return };
                let task = question.chain.last().expect("it names the launch").task;
                let run = Clearance::Run { is_caught: false, version: 0 };
                self.command(from, Command::Launch(LaunchCommand::Clear(task, run).into()));
            }
            _ => {}
        }
    }

    /// False if nothing can move.
    fn step(&mut self) -> bool {
        let mail =
            self.channels.iter().filter(|(_, it)| !it.is_empty()).map(|(&(a, b), _)| Move::Deliver(a, b));
        let work = self.processes.iter().flat_map(|(&(node, id), process)| {
            let has_mail =
                process.inbox.iter().any(|it| !(process.is_busy() && matches!(it, ToWorker::Run(_))));
            [has_mail.then_some(Move::Read(node, id)), process.can_run().then_some(Move::Run(node, id))]
        });
        let moves = mail.chain(work.flatten()).chain((0..self.unheard.len()).map(Move::HearOfEviction));
        let Some(next) = moves.choose(&mut self.rng) else { return false };
        self.now += Duration::from_micros(100);
        match next {
            Move::Deliver(from, to) => {
                let message = self.channels.entry((from, to)).or_default().pop_front().expect("it has one");
                trace!(self, "{from} -> {to}: {message:?}");
                match to {
                    SESSION => self.answer_as_session(from, message),
                    _ => self.turn(to, |runtime| runtime.on_message(from, message)),
                }
            }
            Move::HearOfEviction(index) => {
                let (peer, node) = self.unheard.remove(index);
                trace!(self, "{peer} hears that {node} is evicted");
                self.turn(peer, |runtime| runtime.on_member(&member(node, false)));
            }
            Move::Read(node, id) | Move::Run(node, id) => self.work(node, id, matches!(next, Move::Read(..))),
        }
        true
    }

    fn work(&mut self, node: PeerId, id: WorkerId, reads: bool) {
        let process = self.processes.get_mut(&(node, id)).expect("it has moved");
        let worker = self.peers.get_mut(&node).and_then(|it| it.host.workers.get_mut(&id)).expect("it lives");
        let next = process.inbox.iter().position(|it| !(process.is_busy() && matches!(it, ToWorker::Run(_))));
        match next.filter(|_| reads).and_then(|index| process.inbox.remove(index)) {
            Some(ToWorker::Run(offer)) if !worker.cells.remove(&offer.cell) => {}
            Some(ToWorker::Exit) => worker.is_dead = true,
            Some(message) => process.take(message, &mut self.rules),
            None => process.run_line(&mut self.rng, &mut self.rules),
        }
        let output = std::mem::take(&mut process.output);
        output.iter().for_each(|said| trace!(self, "{node} w{}: {said:?}", id.0));
        self.turn(node, |runtime| output.into_iter().for_each(|message| runtime.on_worker(id, message)));
    }

    fn come_to_rest(&mut self) {
        for round in 0..120 {
            assert!((0..100_000).any(|_| !self.step()), "no messages go round for ever");
            self.now += Duration::from_millis(25 + round);
            NODES.into_iter().chain(CLIENTS).for_each(|peer| self.turn(peer, |_| {}));
        }
    }

    fn says(&mut self, client: PeerId, message: FromWorker) {
        trace!(self, "{client}: {message:?}");
        let code = Blob { id: CODE, functions: ["f".to_owned()].into(), bytes: Default::default() };
        self.turn(client, |runtime| {
            runtime.on_worker(WorkerId::CLIENT, FromWorker::Define(code));
            runtime.on_worker(WorkerId::CLIENT, message)
        });
    }

    /// It may read one of the client's earlier results, as an argument or by `get`.
    fn launch(&mut self, me: PeerId, part: Option<Part>) {
        let client = self.clients.get_mut(&me).expect("it is a client");
        let mut call: Call = call(client.mint.task(1));
        let read = client.refs.iter().choose(&mut self.rng).filter(|_| self.rng.random_bool(0.5));
        let rank = match part {
            Some(Part::Life(_)) => self.names,
            Some(Part::Method(actor)) => self.ranks[&actor],
            None => read.map_or(0, |id| self.ranks[&id.0]),
        };
        // Two actors that each wait for a call of the other would deadlock with no fault or pause.
        let read = read.filter(|id| self.ranks[&id.0] <= rank);
        self.ranks.insert(call.task, rank);
        if self.rng.random() { &mut call.deps } else { &mut call.args.refs }.extend(read);
        call.options.max_retries = if self.rng.random_bool(0.6) { 3 } else { 0 };
        let is_marked = me == CLIENTS[0];
        match part {
            Some(Part::Life(_)) => client.handles.push(call.task),
            _ => client.refs.push(call.task.result(0)),
        }
        if let Some(Part::Method(actor)) = part {
            self.rules.calls.insert(call.task, Made { caller: me, actor, is_marked });
        }
        if matches!(&part, Some(Part::Life(life)) if life.is_detached) && call.refs().next().is_none() {
            self.rules.detached.insert(call.task, Default::default());
        }
        let max_calls = u32::from(matches!(part, Some(Part::Life(_))));
        call.options.change_process(|process| (process.actor, process.max_calls) = (part, max_calls));
        let marking = Some(SessionRoute { session: SESSION, via: GATEWAY });
        let debug = is_marked.then(|| LaunchDebug { marking, ..LaunchDebug::default() }.into());
        self.says(me, FromWorker::Launch(Launch { by: Ticket::CLIENT, call, debug }));
    }

    fn act(&mut self) {
        let me = CLIENTS[usize::from(self.rng.random_bool(0.35))];
        let handle = self.clients[&me].handles.iter().copied().choose(&mut self.rng);
        match (self.rng.random_range(0..40), handle) {
            (0..18, Some(actor)) => self.launch(me, Some(Part::Method(actor))),
            (18, Some(actor)) => {
                let restarts = self.rng.random_bool(0.7);
                self.rules.killed.extend((!restarts).then_some(actor));
                self.says(me, FromWorker::Actors(ActorRequest::Kill { actor, restarts, killer: None }.into()))
            }
            (0..26, _) if self.names > 0 => {
                let sought = Sought::Named(name(self.rng.random_range(0..self.names)));
                self.says(
                    me,
                    FromWorker::Actors(ActorRequest::Find { by: Ticket::CLIENT, request: 0, sought }.into()),
                )
            }
            (0..30, _) => {
                self.names += 1;
                let (name, is_detached) = (Some(name(self.names - 1)), self.rng.random_bool(0.3));
                self.launch(
                    me,
                    Some(Part::Life(
                        Life { name, is_detached, concurrency: None, description: "".into() }.into(),
                    )),
                )
            }
            (30..36, _) => self.launch(me, None),
            _ => self.strike(),
        }
    }

    fn strike(&mut self) {
        let node = NODES[self.rng.random_range(0..NODES.len())];
        let other = NODES.into_iter().chain(CLIENTS).filter(|it| *it != node);
        match self.rng.random_range(0..3) {
            0 if node != GATEWAY && self.peers[&node].host.has_lease => {
                self.turn(node, |runtime| runtime.host.has_lease = false);
                self.unheard.extend(other.map(|peer| (peer, node)));
                self.rules.count("evictions");
            }
            1 => {
                let other = other.choose(&mut self.rng).expect("there are others");
                trace!(self, "the channel between {node} and {other} is lost");
                self.channels.retain(|&ends, _| ends != (node, other) && ends != (other, node));
                self.turn(node, |runtime| runtime.on_peer_lost(other));
                self.turn(other, |runtime| runtime.on_peer_lost(node));
            }
            _ => {
                let worker = self.peers[&node].host.workers.keys().copied().choose(&mut self.rng);
                trace!(self, "{node} loses its worker {worker:?}");
                let kill = |runtime: &mut Runtime<SimHost>, id| {
                    hopstep_runtime::Host::kill_worker(&mut runtime.host, id)
                };
                self.turn(node, |runtime| worker.into_iter().for_each(|id| kill(runtime, id)));
            }
        }
    }

    fn check_calls(&mut self, is_session_over: bool) {
        self.come_to_rest();
        let is_session_over = is_session_over || !self.processes.values().any(Process::is_paused);
        for (task, caller) in Vec::from_iter(self.rules.calls.iter().map(|(task, made)| (*task, made.caller)))
        {
            self.rules.check_at_rest(task, &self.peers[&caller], is_session_over);
        }
    }

    fn run(mut self) -> Counts {
        let haste = [4, 20, 100][self.rng.random_range(0..3)];
        for _ in 0..self.rng.random_range(8..48) {
            self.act();
            (0..self.rng.random_range(0..haste)).all(|_| self.step());
        }
        self.check_calls(false);
        NODES.into_iter().chain(CLIENTS).for_each(|peer| self.command(peer, Command::End));
        self.check_calls(true);
        let nodes = NODES.iter().map(|node| &self.peers[node]).filter(|node| node.host.has_lease);
        self.rules.check_detached(&Vec::from_iter(nodes));
        self.rules.counts
    }
}

fn run_seeds(seeds: impl IntoIterator<Item = u64>) {
    let (mut counts, mut broken) = (Counts::new(), Vec::new());
    for seed in seeds {
        match std::panic::catch_unwind(|| World::new(seed, false).run()) {
            Ok(more) => more.into_iter().for_each(|(what, n)| *counts.entry(what).or_default() += n),
            Err(_) => broken.push(seed),
        }
    }
    for &seed in broken.iter().take(4) {
        println!("seed {seed}:");
        let _ = std::panic::catch_unwind(|| World::new(seed, true).run());
    }
    println!("{counts:?}");
    assert!(broken.is_empty(), "these seeds broke a rule: {broken:?}");
    for what in ["answers", "restarts", "evictions", "held calls", "releases", "detached survivors"] {
        assert!(counts.get(what) > Some(&50), "too few {what} for the rules to have been tried");
    }
}

#[test]
fn actors_keep_their_promises() {
    run_seeds((0..1000).chain([3982, 8035, 12129, 13083, 16258]));
}

#[test]
#[ignore = "it takes minutes"]
fn actors_keep_their_promises_on_more_seeds() {
    run_seeds(1000..21_000);
}

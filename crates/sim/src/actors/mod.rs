//! Actors under seeded faults and pauses, with the real runtime and agent, and any order of messages.
//!
//! The session only answers what the nodes wait for. It resumes nothing until the rules have been checked at rest.
//!
//! In the seeds from `FIRST_RICH` tasks and actors launch and call too, and values hold refs. Those have few faults, so
//! that most refs must have their values.

mod equipped;
mod process;
mod programs;
mod rules;
mod things;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Mutex;
use std::time::Duration;

use hopstep_protocol::actors::{ActorReply, ActorRequest, Life, Name, Part, Sought};
use hopstep_protocol::debug::{
    Clearance, Command, Config, Debug, LaunchCommand, LaunchDebug, LaunchNotice, Notice, Remark, SessionRoute,
};
use hopstep_protocol::peer::Message;
use hopstep_protocol::worker::{FromWorker, Launch, Reply, ToWorker, Waiting};
use hopstep_protocol::{Blob, Call, Member, Mint, ObjectId, Outcome, PeerId, TaskId, Ticket, WorkerId};
use hopstep_runtime::{Runtime, Settings};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};

use self::process::Process;
use self::rules::{Made, Rules};
use self::things::Kind;
use crate::Counts;
use crate::host::{SimHost, identity};
use crate::plan::{CODE, call};

const NODES: [PeerId; 4] = [PeerId::node(1), PeerId::node(2), PeerId::node(3), PeerId::node(4)];
/// All of the first client's work is marked, and none of the second's.
const CLIENTS: [PeerId; 2] = [PeerId::guest(0xa1), PeerId::guest(0xa2)];
const SESSION: PeerId = PeerId::guest(0xe1);
/// It is never lost.
const GATEWAY: PeerId = NODES[3];
const FIRST_RICH: u64 = 1_000_000_000;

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
    /// As in Python, a detached actor's maker uses only the handle that it finds.
    unused: Vec<TaskId>,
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
    /// Those that have written to a killed client. They lose that channel at the next rest.
    unanswered: BTreeSet<(PeerId, PeerId)>,
    names: usize,
    most_faults: usize,
    may_strike: bool,
    has_session: bool,
    rules: Rules,
    tracing: bool,
}

fn member(peer: PeerId, up: bool) -> Member {
    Member {
        name: peer.to_string(),
        peer,
        number: peer.0,
        incarnation: 1,
        slots: 2,
        up,
        resources: equipped::resources_of(peer),
        ..Member::default()
    }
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
            runtime
                .host
                .routes
                .extend(CLIENTS.map(|client| (client, GATEWAY)).into_iter().filter(|_| seed >= FIRST_RICH));
            NODES.into_iter().for_each(|node| runtime.on_member(&member(node, true)));
            (me, runtime)
        };
        let client = |me| {
            let (handles, refs, unused) = Default::default();
            (me, Client { mint: Mint::new(me, WorkerId::CLIENT), handles, refs, unused })
        };
        let (peers, clients) =
            (NODES.into_iter().chain(CLIENTS).map(runtime).collect(), CLIENTS.map(client).into());
        let (now, processes, channels, unheard, unanswered, names) = Default::default();
        let (mut rules, is_rich) = (Rules::default(), seed >= FIRST_RICH);
        rules.things.are_rich = is_rich;
        Self {
            rng: SmallRng::seed_from_u64(seed),
            now,
            peers,
            clients,
            processes,
            channels,
            unheard,
            unanswered,
            names,
            most_faults: if is_rich { [0, 1, 1, 1, 3][seed as usize % 5] } else { usize::MAX },
            may_strike: true,
            has_session: !is_rich || seed.is_multiple_of(7),
            rules,
            tracing,
        }
    }

    fn turn(&mut self, me: PeerId, input: impl FnOnce(&mut Runtime<SimHost>)) {
        let Some(runtime) = self.peers.get_mut(&me) else { return };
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
                let process = self.processes.entry((me, worker)).or_insert_with(|| Process::new(me, worker));
                process.inbox.push_back(message);
            } else if let ToWorker::Reply { reply: Reply::Got(outcomes), .. } = &message
                && let Some(client) = self.clients.get_mut(&me)
            {
                for id in outcomes.iter().flat_map(Outcome::refs) {
                    match self.rules.things[&id.0].kind {
                        Kind::Actor => client.handles.push(id.0),
                        _ => client.refs.push(*id),
                    }
                }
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
            self.rules.note_sent(runtime, to, &message);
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
                self.peers.get(&to).into_iter().for_each(|it| self.rules.note_received(it, from, &message));
                match to {
                    SESSION => self.answer_as_session(from, message),
                    _ if !self.peers.contains_key(&to) => _ = self.unanswered.insert((from, to)),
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
            Some(ToWorker::Run(offer)) if !worker.cells.remove(&offer.cell) => {
                let given = offer.spec.call.args.refs.iter().chain(offer.deps.iter().flat_map(|it| &it.refs));
                process.output.extend(given.copied().map(FromWorker::Release));
            }
            Some(ToWorker::Exit) => worker.is_dead = true,
            Some(message) => process.take(message, &mut self.rng, &mut self.rules),
            None => process.run_line(&mut self.rng, &mut self.rules),
        }
        let output = std::mem::take(&mut process.output);
        output.iter().for_each(|said| trace!(self, "{node} w{}: {said:?}", id.0));
        self.turn(node, |runtime| output.into_iter().for_each(|message| runtime.on_worker(id, message)));
    }

    fn come_to_rest(&mut self) {
        for round in 0..if self.rules.things.are_rich { 140 } else { 120 } {
            assert!((0..100_000).any(|_| !self.step()), "no messages go round for ever");
            for (peer, client) in std::mem::take(&mut self.unanswered) {
                self.turn(peer, |runtime| runtime.on_peer_lost(client));
            }
            // The last rounds outlast the minute for which a lost peer is waited for.
            self.now += Duration::from_millis(if round < 120 { 25 + round } else { 5_000 });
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
        let things = &mut self.rules.things;
        let rank = match part {
            Some(Part::Life(_)) => self.names,
            Some(Part::Method(actor)) => things[&actor].rank,
            None if things.are_rich => self.names,
            None => read.map_or(0, |id| things[&id.0].rank),
        };
        // Two actors that each wait for a call of the other would deadlock with no fault or pause.
        let read = read.filter(|id| things[&id.0].rank <= rank);
        if self.rng.random() { &mut call.deps } else { &mut call.args.refs }.extend(read);
        call.options.max_retries = if self.rng.random_bool(0.6) { 3 } else { 0 };
        if things.are_rich && self.rng.random_bool(0.7) {
            call.args.refs.extend(client.handles.iter().choose(&mut self.rng).map(|actor| actor.result(0)));
        }
        let (is_marked, depth) =
            (me == CLIENTS[0] && self.has_session, if things.are_rich && rank > 0 { 3 } else { 0 });
        match &part {
            Some(Part::Life(life)) if life.is_detached && things.are_rich => client.unused.push(call.task),
            Some(Part::Life(_)) => client.handles.push(call.task),
            _ => client.refs.push(call.task.result(0)),
        }
        if let Some(Part::Method(actor)) = part {
            self.rules.calls.insert(call.task, Made { caller: (me, Ticket::CLIENT), actor, is_marked });
        }
        if matches!(&part, Some(Part::Life(life)) if life.is_detached) && call.refs().next().is_none() {
            self.rules.detached.insert(call.task, Default::default());
        }
        let max_calls = u32::from(matches!(part, Some(Part::Life(_))));
        call.options.change_process(|process| (process.actor, process.max_calls) = (part, max_calls));
        self.rules.things.note_launch(&call, me, None, rank, depth);
        let marking = Some(SessionRoute { session: SESSION, via: GATEWAY });
        let debug = is_marked.then(|| LaunchDebug { marking, ..LaunchDebug::default() }.into());
        self.says(me, FromWorker::Launch(Launch { by: Ticket::CLIENT, call, debug }));
    }

    fn act(&mut self) {
        let me = CLIENTS[usize::from(self.rng.random_bool(0.35))];
        let Some(client) = self.clients.get(&me) else { return };
        let (handle, last) =
            (client.handles.iter().copied().choose(&mut self.rng), client.refs.last().copied());
        match (self.rng.random_range(0..40), handle) {
            (0..18, Some(actor)) => self.launch(me, Some(Part::Method(actor))),
            (18, Some(actor)) if self.most_faults > 1 => {
                self.rules.things.note_kill(actor);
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
        if self.rules.things.are_rich {
            last.into_iter().for_each(|id| self.ask_for(me, WorkerId::CLIENT, Ticket::CLIENT, id));
        }
    }

    fn ask_for(&mut self, peer: PeerId, worker: WorkerId, by: Ticket, id: ObjectId) {
        let (request, objects) = (1 << 63 | self.rng.random::<u64>(), vec![id]);
        let waiting = Waiting { by, request, objects, timeout: None, aside: true, marking: false };
        self.turn(peer, |runtime| runtime.on_worker(worker, FromWorker::Get(waiting)));
    }

    fn kill_client(&mut self, client: PeerId) {
        trace!(self, "{client} is killed");
        self.rules.things.note_fault(vec![client]);
        self.rules.count("killed clients");
        // Its `kill` may not have returned.
        self.rules.detached.retain(|actor, _| !self.rules.killed.contains(actor));
        self.clients.remove(&client);
        self.peers.remove(&client);
        self.channels.retain(|&(from, to), _| from != client && to != client);
        NODES.into_iter().for_each(|node| self.turn(node, |runtime| runtime.on_peer_lost(client)));
    }

    fn strike(&mut self) {
        let node = NODES[self.rng.random_range(0..NODES.len())];
        let other = NODES.into_iter().chain(CLIENTS).filter(|it| *it != node);
        let is_rich = self.rules.things.are_rich;
        match self.rng.random_range(0..if is_rich { 7 } else { 3 }) {
            _ if self.rules.things.faults() >= self.most_faults || !self.may_strike => {}
            5 if self.clients.len() > 1 => self.kill_client(CLIENTS[1]),
            0 | 3 | 4 if node != GATEWAY && self.peers[&node].host.has_lease => {
                trace!(self, "{node} is evicted");
                self.rules.things.note_fault(vec![node]);
                self.turn(node, |runtime| runtime.host.has_lease = false);
                self.unheard.extend(other.map(|peer| (peer, node)));
                self.rules.count("evictions");
            }
            6 if node != GATEWAY && self.peers[&node].host.has_lease => {
                trace!(self, "{node} drains");
                self.rules.things.note_fault(vec![node]);
                let draining = Member { slots: 0, slots_before_drain: 2, ..member(node, true) };
                NODES
                    .into_iter()
                    .chain(CLIENTS)
                    .for_each(|peer| self.turn(peer, |it| it.on_member(&draining)));
            }
            1 => {
                let other = other.choose(&mut self.rng).expect("there are others");
                trace!(self, "the channel between {node} and {other} is lost");
                self.rules.things.note_fault(vec![node, other]);
                self.channels.retain(|&ends, _| ends != (node, other) && ends != (other, node));
                self.turn(node, |runtime| runtime.on_peer_lost(other));
                self.turn(other, |runtime| runtime.on_peer_lost(node));
            }
            _ => {
                let worker = self.peers[&node].host.workers.keys().copied().choose(&mut self.rng);
                trace!(self, "{node} loses its worker {worker:?}");
                self.rules.things.note_fault(vec![node]);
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
        let calls = self.rules.calls.iter().map(|(task, made)| (*task, made.caller.0));
        for (task, caller) in Vec::from_iter(calls.filter(|(_, caller)| self.clients.contains_key(caller))) {
            self.rules.check_at_rest(task, &self.peers[&caller], is_session_over);
        }
    }

    /// The refs that the clients and the live actors hold, each with a worker and a ticket to read it by.
    fn held(&self) -> Vec<(PeerId, WorkerId, Ticket, ObjectId)> {
        let of_clients =
            self.clients.iter().map(|(me, it)| (*me, WorkerId::CLIENT, Ticket::CLIENT, &it.refs));
        let of_actors = self.processes.iter().filter_map(|(&(node, id), it)| {
            Some((node, id, it.instance().filter(|_| self.peers[&node].host.has_lease)?, &it.held))
        });
        let all = of_clients.chain(of_actors);
        let all = all.flat_map(|(peer, worker, by, refs)| refs.iter().map(move |id| (peer, worker, by, *id)));
        all.filter(|(.., id)| self.rules.things[&id.0].kind != Kind::Actor).collect()
    }

    /// A second round reads the refs that the first has found.
    fn check_values(&mut self) {
        for _ in 0..2 {
            let held = BTreeSet::from_iter(self.held());
            held.iter().for_each(|&(peer, worker, by, id)| self.ask_for(peer, worker, by, id));
            self.come_to_rest();
            for (peer, .., id) in self.held().into_iter().filter(|it| held.contains(it)).collect::<Vec<_>>() {
                let objects = &self.peers[&peer].objects;
                // A later loan has made a lost ref pending again.
                if objects.get(&id).is_some_and(|it| it.outcome.is_none() && it.waiters.is_empty()) {
                    continue;
                }
                let outcome = objects.outcome(id).filter(|_| !objects.is_pending(id));
                let has_value = self.rules.things.check(peer, id, outcome);
                self.rules.count(if has_value { "refs with values" } else { "refs with errors" });
            }
        }
    }

    /// Every actor exits, and the clients drop all that they hold.
    fn check_leaks(&mut self) {
        let instances =
            self.processes.iter().filter_map(|(&(node, id), it)| Some((node, id, it.instance()?)));
        for (node, id, by) in Vec::from_iter(instances) {
            let exit = ActorRequest::Exit { by, why: String::new(), is_crash: false };
            self.turn(node, |runtime| runtime.on_worker(id, FromWorker::Actors(exit.into())));
        }
        for me in Vec::from_iter(self.clients.keys().copied()) {
            let Client { handles, refs, unused, .. } = &self.clients[&me];
            let held = handles.iter().chain(unused).map(|actor| actor.result(0)).chain(refs.iter().copied());
            Vec::from_iter(held).into_iter().for_each(|id| self.says(me, FromWorker::Release(id)));
        }
        (0..2).for_each(|_| self.come_to_rest());
        for (peer, runtime) in self.peers.iter().filter(|(_, it)| it.host.has_lease) {
            let left = Vec::from_iter(runtime.objects.iter().map(|(id, _)| id));
            assert!(left.is_empty() && runtime.owner.is_empty(), "nothing leaks, but {peer} has {left:?}");
        }
    }

    fn run(mut self) -> Counts {
        let haste =
            [4, 20, 100][self.rng.random_range(0..3)] * if self.rules.things.are_rich { 4 } else { 1 };
        for left in (0..self.rng.random_range(8..48)).rev() {
            // A late fault finds more to lose.
            self.may_strike = !self.rules.things.are_rich || left < 12;
            self.act();
            if self.rules.things.are_rich && left < 4 {
                self.strike();
            }
            (0..self.rng.random_range(0..haste)).all(|_| self.step());
        }
        self.check_calls(false);
        NODES.into_iter().chain(CLIENTS).for_each(|peer| self.command(peer, Command::End));
        self.check_calls(true);
        if self.rules.things.are_rich {
            self.check_values();
            let saved = self.rules.things.check_unread(|task| self.rules.covered.contains(&task));
            (0..saved).for_each(|_| self.rules.count("tasks that outlived their owner"));
        }
        let nodes = NODES.iter().map(|node| &self.peers[node]).filter(|node| node.host.has_lease);
        self.rules.check_detached(&Vec::from_iter(nodes));
        if self.rules.things.are_rich {
            self.check_leaks();
        }
        self.rules.counts
    }
}

fn run_seeds(seeds: impl Iterator<Item = u64> + Send, tried: &[&str]) {
    let (seeds, report) = (Mutex::new(seeds), Mutex::new((Counts::new(), Vec::new())));
    let work = || {
        while let Some(seed) = { seeds.lock().expect("no holder panics").next() } {
            let outcome = std::panic::catch_unwind(|| World::new(seed, false).run());
            let (counts, broken) = &mut *report.lock().expect("no holder panics");
            match outcome {
                Ok(more) => more.into_iter().for_each(|(what, n)| *counts.entry(what).or_default() += n),
                Err(_) => broken.push(seed),
            }
        }
    };
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    std::thread::scope(|scope| (0..cores).for_each(|_| _ = scope.spawn(work)));
    let (counts, broken) = report.into_inner().expect("no holder panics");
    println!("{counts:?}");
    assert!(broken.is_empty(), "these seeds broke a rule, and `one_seed` shows how: {broken:?}");
    for what in tried {
        assert!(counts.get(what) > Some(&50), "too few {what} for the rules to have been tried");
    }
}

const TRIED: [&str; 6] = ["answers", "restarts", "evictions", "held calls", "releases", "detached survivors"];
const TRIED_IF_RICH: [&str; 5] = [
    "tasks that outlived their owner",
    "refs with values",
    "refs with errors",
    "evictions",
    "killed clients",
];

#[test]
fn actors_keep_their_promises() {
    run_seeds((0..1000).chain([3982, 8035, 12129, 13083, 16258]), &TRIED);
}

#[test]
fn refs_that_pass_through_actors_keep_their_values() {
    run_seeds((0..1000).chain([9554, 18243]).map(|seed| FIRST_RICH + seed), &TRIED_IF_RICH);
}

#[test]
#[ignore = "it takes minutes"]
fn actors_keep_their_promises_on_more_seeds() {
    run_seeds(1000..21_000, &TRIED);
}

#[test]
#[ignore = "it takes minutes"]
fn refs_keep_their_values_on_more_seeds() {
    run_seeds(FIRST_RICH + 1000..FIRST_RICH + 21_000, &TRIED_IF_RICH);
}

#[test]
#[ignore = "it prints every message of the seed that $SEED names"]
fn one_seed() {
    std::env::var("SEED").into_iter().flat_map(|it| it.parse()).for_each(|it| _ = World::new(it, true).run());
}

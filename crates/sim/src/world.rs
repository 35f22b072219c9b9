//! The peers, and the loop that turns them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hopstep_protocol::debug::SessionRoute;
use hopstep_protocol::peer::Message;
use hopstep_protocol::saved::{Assigned, JobStatus};
use hopstep_protocol::{Guest, GuestKind, JobId, Lapse, Member, PeerId, WorkerId, Zone};
use hopstep_runtime::{Runtime, Settings};
use hopstep_session::Output;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::context::{Context, Event};
use crate::control::Control;
use crate::engineer::Engineer;
use crate::faults::{Ailments, Faults};
use crate::host::{SimHost, clock_offset, identity};
use crate::net::End;
use crate::oracle::Harm;
use crate::plan::Plan;
use crate::trace;
use crate::worker::Worker;

pub const TICK: Duration = Duration::from_millis(125);
/// Far more than any run needs, unless something goes round in circles.
const MAX_EVENTS: u64 = 2_000_000;
/// Once nobody debugs and nothing is broken, the jobs have this long.
const FINISH_WITHIN: Duration = Duration::from_secs(150);
/// Idle workers, orphans and kept results have all gone after this long.
const CLEAN_AFTER: Duration = Duration::from_secs(200);

pub enum Machine {
    Runtime(Box<Runtime<SimHost>>),
    Session(Box<Engineer>),
}

pub enum Input {
    Message(PeerId, Box<Message>),
    Lost(PeerId),
    Quiet(PeerId, bool),
    Member(Member),
    Lapse(Lapse),
    Assigned(Box<Assigned>),
    Status(JobId, JobStatus),
}

/// One life of a node, a client or a session.
#[derive(Default)]
pub struct Peer {
    /// `None` once it is dead.
    pub machine: Option<Machine>,
    pub node_index: Option<usize>,
    pub ends: BTreeMap<PeerId, End>,
    /// From the control group, and when each arrives.
    pub news: VecDeque<(Duration, Input)>,
    pub ailments: Ailments,
    pub lease_until: Duration,
    pub is_evicted: bool,
    /// It said goodbye.
    pub has_left: bool,
}

impl Peer {
    pub fn is_dead(&self) -> bool {
        self.machine.is_none()
    }

    pub fn is_awake(&self) -> bool {
        !self.is_dead() && self.ailments.frozen == 0
    }

    pub fn is_reachable(&self) -> bool {
        self.is_awake() && self.ailments.deaf + self.ailments.mute == 0
    }

    pub fn is_session(&self) -> bool {
        matches!(self.machine, Some(Machine::Session(_)))
    }

    pub fn runtime(&mut self) -> Option<&mut Runtime<SimHost>> {
        if let Some(Machine::Runtime(runtime)) = &mut self.machine { Some(runtime) } else { None }
    }

    pub fn worker(&mut self, id: WorkerId) -> Option<&mut Worker> {
        self.runtime()?.host.workers.get_mut(&id)
    }
}

pub struct World {
    pub cx: Context,
    pub peers: BTreeMap<PeerId, Peer>,
    pub control: Control,
    pub faults: Faults,
    pub events: u64,
    pub has_zones: bool,
    /// Off where the runtimes' own costs are measured.
    pub checks_invariants: bool,
    /// When the last session or fault ended, and when the last task or client thread did.
    calm_since: Duration,
    idle_since: Duration,
}

impl World {
    pub fn empty(rng: SmallRng, plan: Plan, tracing: bool) -> Self {
        let (peers, control, faults, events, calm_since, idle_since) = Default::default();
        Self {
            cx: Context::new(rng, plan, tracing),
            peers,
            control,
            faults,
            events,
            has_zones: false,
            checks_invariants: true,
            calm_since,
            idle_since,
        }
    }

    pub fn new(seed: u64, tracing: bool) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let (nodes, sessions) = (rng.random_range(2..=5), [0, 1, 1, 1, 1, 1, 2][rng.random_range(0..7)]);
        let is_due = seed >= crate::FIRST_DUE;
        let (is_storm, is_timed) = match is_due {
            true => (seed.is_multiple_of(3), seed % 3 == 1),
            false => ((crate::FIRST_STORM..crate::FIRST_ZONED).contains(&seed), seed >= crate::FIRST_TIMED),
        };
        let has_zones = (crate::FIRST_ZONED..crate::FIRST_TIMED).contains(&seed);
        let nodes = if has_zones { nodes + 3 } else { nodes };
        let sessions = if is_storm { rng.random_range(1..=2) } else { sessions };
        let plan = match is_timed {
            true => crate::generate::generate_timed(&mut rng, nodes, sessions, is_due),
            false => crate::generate::generate(&mut rng, nodes, sessions, is_storm, is_due),
        };
        if tracing {
            plan.print();
        }
        let mut world = Self::empty(rng, plan, tracing);
        world.has_zones = has_zones;
        (0..nodes).for_each(|index| world.start_node(index));
        (0..sessions).for_each(|index| world.start_session(index));
        (0..world.cx.plan.clients.len())
            .for_each(|index| world.start_client(PeerId::guest(0xa1 + index as u64), index));
        for id in world.peers.keys().copied().collect::<Vec<_>>() {
            world.peer(id).news.clear();
            world.members().into_iter().for_each(|member| world.input(id, Input::Member(member)));
        }
        world.faults.budget = world.cx.choose([0, 0, 1, 1, 2, 3]).filter(|_| !is_timed).unwrap_or_default();
        if is_storm {
            world.faults.brew_storm();
        }
        if sessions == 0 || world.cx.chance(0.2) {
            world.plan_fault(&[10, 50, 200]);
        }
        world
    }

    pub fn peer(&mut self, id: PeerId) -> &mut Peer {
        self.peers.get_mut(&id).expect("only peers that have lived are named")
    }

    pub fn zone_of(&self, peer: PeerId) -> Zone {
        let index = self.peers[&peer].node_index.filter(|_| self.has_zones);
        index.map_or("", |index| ["a", "b", "c"][index % 3]).into()
    }

    fn runtime_for(&mut self, me: PeerId, name: &str, slots: u32, gateway: PeerId) -> Box<Runtime<SimHost>> {
        let settings =
            Settings { me, name: name.into(), slots, user: identity().user, seed: self.cx.rng.random() };
        let mut runtime = Box::new(Runtime::new(settings, SimHost::new(me, gateway)));
        runtime.set_time(self.cx.now);
        runtime
    }

    pub fn start_node(&mut self, index: usize) {
        let incarnation =
            1 + self.peers.values().filter(|peer| peer.node_index == Some(index)).count() as u64;
        let (peer, name) = (PeerId::node((index as u64) << 4 | incarnation), format!("n{index}"));
        trace!(self.cx, "{peer} starts as {name}");
        let slots = self.cx.rng.random_range(1..=2);
        self.add_node(peer, &name, slots, Some(index));
        let (address, data_dir) = Default::default();
        self.admit(Member {
            name,
            peer,
            incarnation,
            address,
            slots,
            pid: 0,
            data_dir,
            up: true,
            zone: self.zone_of(peer),
            ..Member::default()
        });
        self.peer(peer).news.clear();
        self.members().into_iter().for_each(|member| self.input(peer, Input::Member(member)));
        self.lapses().into_iter().for_each(|lapse| self.input(peer, Input::Lapse(lapse)));
    }

    pub fn add_node(&mut self, peer: PeerId, name: &str, slots: u32, node_index: Option<usize>) {
        self.cx.oracle.note_node(peer, name);
        let machine = Some(Machine::Runtime(self.runtime_for(peer, name, slots, peer)));
        self.peers.insert(peer, Peer { machine, node_index, ..Peer::default() });
    }

    pub fn start_client(&mut self, me: PeerId, index: usize) {
        let mut runtime = self.runtime_for(me, "client", 0, PeerId::node(1));
        runtime.host.workers.insert(WorkerId::CLIENT, Worker::client(me, index, &mut self.cx));
        self.peers.insert(me, Peer { machine: Some(Machine::Runtime(runtime)), ..Peer::default() });
        self.cx.schedule(Event::Work(me, WorkerId::CLIENT), Duration::ZERO);
    }

    fn start_session(&mut self, index: usize) {
        let route = SessionRoute { session: PeerId::guest(0xe1 + index as u64), via: PeerId::node(1) };
        let engineer = Engineer::new(route, &mut self.cx);
        self.add_session(route, engineer);
    }

    pub fn add_session(&mut self, route: SessionRoute, engineer: Engineer) {
        self.cx.routes.push(route);
        self.cx.oracle.note_session(route.session);
        let machine = Some(Machine::Session(Box::new(engineer)));
        self.peers.insert(route.session, Peer { machine, ..Peer::default() });
        self.cx.schedule(Event::Turn(route.session), Duration::ZERO);
    }

    pub fn run(&mut self) {
        self.cx.schedule(Event::Tick, TICK);
        while let Some(event) = self.cx.next_event().filter(|_| self.cx.oracle.violation.is_none()) {
            self.events += 1;
            match event {
                _ if self.events > MAX_EVENTS => self.cx.oracle.broken("nothing spins", String::new()),
                Event::Tick if self.cx.now > self.idle_since + CLEAN_AFTER => return self.check_leftovers(),
                event => self.handle(event),
            }
        }
    }

    pub fn handle(&mut self, event: Event) {
        match event {
            Event::Turn(peer) => self.turn(peer),
            Event::Work(peer, worker) => self.work(peer, worker),
            Event::Fault => self.act_on_faults(),
            Event::Tick => self.tick(),
        }
    }

    pub fn input(&mut self, me: PeerId, input: Input) {
        let ended = match &input {
            Input::Member(member) if !member.up && member.peer == me => return self.kill(me),
            Input::Member(member) if !member.up => {
                self.close_channel(me, member.peer);
                Some(member.peer)
            }
            Input::Lost(peer) => Some(*peer),
            _ => None,
        };
        match &input {
            Input::Message(_, message) if matches!(**message, Message::Load(..) | Message::Blob(_)) => {}
            Input::Message(from, message) => trace!(self.cx, "{me} <- {from} {}", trace::message(message)),
            Input::Quiet(peer, quiet) => trace!(self.cx, "{me} finds {peer} quiet: {quiet}"),
            Input::Assigned(assigned) => trace!(self.cx, "{me} is assigned {}", assigned.job.call.task),
            _ => ended.iter().for_each(|peer| trace!(self.cx, "{me} has lost {peer}")),
        }
        if let Input::Assigned(assigned) = &input {
            self.cx.oracle.note_owner(JobId(assigned.job.call.task), me);
        }
        let now = self.cx.now;
        self.set_clock(me);
        match &mut self.peer(me).machine {
            Some(Machine::Session(engineer)) => engineer.input(now, input, ended),
            Some(Machine::Runtime(runtime)) => {
                runtime.host.sent.retain(|(to, _)| Some(*to) != ended);
                match input {
                    Input::Message(from, message) => runtime.on_message(from, *message),
                    Input::Lost(peer) => runtime.on_peer_lost(peer),
                    Input::Quiet(peer, quiet) => runtime.on_peer_quiet(peer, quiet),
                    Input::Member(member) => runtime.on_member(&member),
                    Input::Lapse(lapse) => runtime.on_lapse(lapse),
                    Input::Assigned(assigned) => runtime.on_job_assigned(*assigned),
                    Input::Status(job, status) => runtime.on_job_status(job, status),
                }
            }
            None => {}
        }
    }

    /// A real node reads its lease off the clock, so the two must never disagree.
    fn set_clock(&mut self, me: PeerId) {
        let now = self.cx.now;
        let has_lease = me.is_guest() || now < self.peers[&me].lease_until;
        if let Some(runtime) = self.peer(me).runtime() {
            (runtime.host.has_lease, runtime.host.now) = (has_lease, now + clock_offset(me));
            runtime.set_time(now);
        }
    }

    fn turn(&mut self, me: PeerId) {
        let now = self.cx.now;
        if !self.peers[&me].is_awake() {
            return;
        }
        self.set_clock(me);
        while self.hears_control(me) && !self.peers[&me].is_dead() {
            match self.peer(me).news.pop_front_if(|(at, _)| *at <= now) {
                Some((_, news)) => self.input(me, news),
                None => {
                    let next = self.peers[&me].news.front().map(|(at, _)| *at);
                    next.into_iter().for_each(|at| self.cx.schedule(Event::Turn(me), at));
                    break;
                }
            }
        }
        if !self.peers[&me].is_dead() {
            self.receive(me);
            if self.peers[&me].is_session() { self.turn_session(me) } else { self.turn_runtime(me) }
        }
    }

    fn turn_runtime(&mut self, me: PeerId) {
        let (Some(runtime), cx) = (self.peers.get_mut(&me).and_then(Peer::runtime), &mut self.cx) else {
            return;
        };
        // These were decided before the node had read what its workers have said since its last turn.
        post_orders(me, &mut runtime.host, cx);
        for id in runtime.host.workers.keys().copied().collect::<Vec<_>>() {
            let Some(worker) = runtime.host.workers.get_mut(&id) else { continue };
            let is_dead = worker.is_dead;
            for message in worker.take_output() {
                trace!(cx, "{me} <- w{} {}", id.0, trace::from_worker(&message));
                cx.oracle.note_from_worker(me, id, &message);
                runtime.on_worker(id, message);
            }
            if is_dead {
                trace!(cx, "{me} sees w{} exit", id.0);
                runtime.on_worker_exit(id, "killed");
                runtime.host.workers.remove(&id).into_iter().for_each(|worker| worker.bury(cx));
            }
        }
        runtime.settle();
        if self.checks_invariants {
            runtime.assert_invariants();
            hopstep_agent::assert_invariants(runtime);
        }
        post_orders(me, &mut runtime.host, cx);
        cx.oracle.check_holds(me, runtime);
        runtime.host.workers.values().for_each(|worker| worker.schedule(cx));
        runtime.next_wake().into_iter().for_each(|at| cx.schedule(Event::Turn(me), at));
        let (sent, asked) = (std::mem::take(&mut runtime.host.sent), std::mem::take(&mut runtime.host.asked));
        self.transmit(me, sent);
        asked.into_iter().for_each(|request| self.ask_control(me, request));
    }

    fn turn_session(&mut self, me: PeerId) {
        let guests = self.peers.iter().filter(|(id, peer)| id.is_guest() && !peer.is_dead());
        let guest =
            |peer| Guest { peer, gateway: PeerId::node(1), identity: identity(), kind: GuestKind::Client };
        let guests: Vec<_> = guests.map(|(id, _)| guest(*id)).collect();
        let Some(Peer { machine: Some(Machine::Session(engineer)), .. }) = self.peers.get_mut(&me) else {
            return;
        };
        let turn = engineer.turn(&guests, &mut self.cx);
        let mut sent = Vec::new();
        for output in turn.outputs {
            match output {
                Output::Send(to, message) => sent.push((to, message)),
                Output::Watch(peer, on) => self.end(me, peer).is_watched = on,
                _ => {}
            }
        }
        self.transmit(me, sent);
        if turn.is_tempting && self.cx.chance(0.3) {
            self.plan_fault(&[0, 1, 50, 3_000]);
        }
        if turn.has_closed {
            self.cx.oracle.note_session_ending(me);
            (self.peer(me).machine, self.peer(me).has_left) = (None, true);
        } else if turn.is_killed {
            self.kill(me);
        }
    }

    fn work(&mut self, peer: PeerId, id: WorkerId) {
        let awake = self.peers.get_mut(&peer).filter(|peer| peer.is_awake());
        if let Some(worker) = awake.and_then(|peer| peer.worker(id)) {
            let was_paused = worker.has_paused_racer(&self.cx.plan);
            worker.work(&mut self.cx);
            if was_paused && !worker.has_paused_racer(&self.cx.plan) {
                self.plan_freeze(peer);
            }
        }
    }

    fn tick(&mut self) {
        let now = self.cx.now;
        let sound = self.peers.iter().find(|(_, peer)| peer.is_reachable() && !peer.is_evicted);
        let gateway = sound.map(|(id, _)| *id).filter(|id| !id.is_guest());
        let awake: Vec<_> =
            self.peers.iter().filter(|(_, peer)| peer.is_awake()).map(|(id, _)| *id).collect();
        for id in awake {
            self.count_silences(id);
            match (&mut self.peer(id).machine, gateway) {
                (Some(Machine::Runtime(client)), Some(gateway)) if id.is_guest() => {
                    client.host.gateway = gateway
                }
                (Some(Machine::Session(engineer)), Some(gateway)) => engineer.engine.on_gateway(gateway),
                _ => {}
            }
        }
        self.count_heartbeats();

        let cuts = self.peers.iter().flat_map(|(id, peer)| {
            peer.ends.iter().filter(|(_, end)| end.cuts > 0).map(|(other, _)| [*id, *other])
        });
        self.cx.oracle.note_cuts(cuts.collect());
        let silent = self.peers.iter().filter(|(_, peer)| !peer.is_reachable() && !peer.has_left);
        self.cx.oracle.tick(silent.map(|(id, _)| *id).collect(), self.harms());
        self.cx.oracle.note_holds(|peer| match &self.peers[&peer].machine {
            Some(Machine::Runtime(runtime)) => Some(&**runtime),
            _ => None,
        });
        let is_stirred = !self.faults.are_over() || self.peers.values().any(Peer::is_session);
        if is_stirred {
            self.calm_since = now;
        }
        if is_stirred || self.cx.oracle.live_runs().next().is_some() {
            self.idle_since = now;
        }
        if self.idle_since > self.calm_since + FINISH_WITHIN {
            self.cx.oracle.report_hang();
        }
        self.cx
            .schedule(Event::Tick, now + if now > self.idle_since + TICK * 320 { TICK * 80 } else { TICK });
    }

    /// What may be holding work up. A machine stops doing so once it has been evicted.
    fn harms(&self) -> Vec<Harm> {
        let mut harms = Vec::from_iter((self.control.outages > 0).then_some(Harm::Control));
        let serves = |peer: &Peer| peer.node_index.is_some() && !peer.is_evicted;
        harms.extend((!self.peers.values().any(serves)).then_some(Harm::Cluster));
        for (id, peer) in self.peers.iter().filter(|(_, peer)| !peer.is_evicted && !peer.has_left) {
            let is_awaited =
                |other: &Peer| !other.is_dead() && other.ends.get(id).is_some_and(End::is_awaited);
            let is_gone = id.is_guest() && peer.is_dead() && !self.peers.values().any(is_awaited);
            if !is_gone && (!peer.is_reachable() || peer.ailments.no_control > 0) {
                harms.push(Harm::Peer(*id));
            }
            let cuts = peer.ends.iter().filter(|(_, end)| end.cuts > 0 && !peer.is_dead());
            harms.extend(cuts.map(|(other, _)| Harm::Link(*other, *id)));
        }
        harms
    }

    fn check_leftovers(&mut self) {
        for (id, peer) in &mut self.peers {
            let leftovers = peer.runtime().map(|runtime| runtime.leftovers()).unwrap_or_default();
            if !leftovers.is_empty() {
                self.cx.oracle.broken("nothing leaks", format!("{id} still has {leftovers:?}"));
            }
        }
        self.cx.oracle.check_completions();
    }
}

fn post_orders(me: PeerId, host: &mut SimHost, cx: &mut Context) {
    for (id, message) in std::mem::take(&mut host.told) {
        trace!(cx, "{me} -> w{} {}", id.0, trace::to_worker(&message));
        cx.oracle.note_to_worker(me, id, &message);
        host.workers.get_mut(&id).into_iter().for_each(|worker| worker.post(message.clone(), cx));
    }
}

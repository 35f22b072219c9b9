//! Kestrel on a cluster of any size, to see which costs grow with it.
//!
//! Each node gets 50 tasks a second for two seconds, while 60 engineers step. After one second, 5% of the nodes die.

use std::time::{Duration, Instant};

use hopstep_protocol::debug::SessionRoute;
use hopstep_protocol::worker::{FromWorker, Launch};
use hopstep_protocol::{Member, Mint, Options, PeerId, Ticket, WorkerId};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::context::Event;
use crate::engineer::Engineer;
use crate::plan::{Audience, Fate, Op, Plan, Script, ScriptId, Thing, call};
use crate::world::{Input, Machine, Peer, TICK, World};

const SESSIONS: usize = 60;
/// As the control group has it.
const VOTERS: usize = 5;
const DEDICATED_FROM_NODES: usize = 100;
const NODES_FOR_A_CLIENT: usize = 16;
const JOBS_FOR_A_NODE: usize = 6;
const ARRIVALS_END: Duration = Duration::from_secs(2);
const LOSS_AT: Duration = Duration::from_secs(1);
const GIVE_UP_AT: Duration = Duration::from_secs(60);
const MILLISECOND: Duration = Duration::from_millis(1);

/// Adds a script that launches these children, reads all their results and works for a while.
fn add(plan: &mut Plan, function: usize, audience: Audience, children: &[ScriptId], work: Op) -> ScriptId {
    let (id, vars) = (plan.scripts.len(), (0..children.len()).collect::<Vec<_>>());
    let launch = |&script: &ScriptId| {
        let deps = (0..plan.scripts[script].deps.len()).collect();
        Op::Launch { script, deps, nested: Vec::new(), saved: false }
    };
    let get = (!vars.is_empty()).then_some(Op::Get { vars, timeout: None });
    let line = [work].into_iter().chain(children.iter().map(launch)).chain(get).collect();
    let lines = vec![line, vec![Op::Return(vec![(id, Vec::new())])]];
    let options = Options { spread: true, ..Options::default() };
    plan.scripts.push(Script {
        function,
        audience,
        options,
        vars: children.into(),
        lines,
        ..Script::default()
    });
    plan.things.push(Thing {
        fate: Fate::Value,
        inner: Vec::new(),
        large: false,
        is_repeatable: false,
        maker: id,
    });
    id
}

/// Adds a client's thread with one job: 1 to 64 legs, each with two quotes, of which one takes the other's result.
fn add_job(plan: &mut Plan, audience: Audience, due: Duration, rng: &mut SmallRng) -> ScriptId {
    let work = || Op::Work(MILLISECOND);
    let mut add_leg = |_| {
        let quotes = [(); 2].map(|()| add(plan, 2, audience, &[], work()));
        plan.scripts[quotes[1]].deps = vec![quotes[0]];
        add(plan, 1, audience, &quotes, work())
    };
    let legs: Vec<_> = (0..(rng.random::<f64>().powf(-1.05) as usize).min(64)).map(&mut add_leg).collect();
    let route = add(plan, 0, audience, &legs, work());
    add(plan, 0, Audience::Open, &[route], Op::Work(due))
}

fn plan_for(nodes: usize, rng: &mut SmallRng) -> Plan {
    let clients = nodes.div_ceil(NODES_FOR_A_CLIENT);
    let mut plan = Plan { clients: vec![Vec::new(); clients], ..Plan::default() };
    let production = std::iter::repeat_n((Audience::Nobody, ARRIVALS_END), nodes * JOBS_FOR_A_NODE);
    let marked = (0..SESSIONS).map(|session| (Audience::Marked(session), LOSS_AT / 2));
    for (index, (audience, latest)) in production.chain(marked).enumerate() {
        let due = 2 * MILLISECOND + latest.mul_f64(rng.random());
        let thread = add_job(&mut plan, audience, due, rng);
        plan.clients[index % clients].push(thread);
    }
    plan
}

fn member(index: usize, rng: &mut SmallRng) -> Member {
    let (name, peer, (address, data_dir)) =
        (format!("n{index}"), PeerId::node(rng.random()), Default::default());
    Member { name, peer, incarnation: 1, address, slots: 1, pid: 0, data_dir, up: true, ..Member::default() }
}

fn resident_kib() -> f64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let field = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.split_whitespace().next());
    field.and_then(|kib| kib.parse().ok()).unwrap_or(f64::NAN)
}

/// Prints the figures for a cluster of this size, and gives the promise that it broke, if any.
pub fn run(nodes: usize) -> Option<(&'static str, String)> {
    let mut rng = SmallRng::seed_from_u64(0);
    let members: Vec<_> = (0..nodes).map(|index| member(index, &mut rng)).collect();
    let plan = plan_for(nodes, &mut rng);
    let (clients, planned) = (plan.clients.len(), plan.scripts.len() - plan.clients.concat().len());
    let mut world = World::empty(rng, plan, false);
    world.checks_invariants = false;
    (world.cx.lateness, world.cx.oracle.checks_only_answers) = (0.0, true);
    let before = resident_kib();
    world.populate(&members, clients);
    println!("{:>10.0} KiB a peer at rest", (resident_kib() - before) / world.peers.len() as f64);

    world.run_until(LOSS_AT);
    let counts = world.cx.oracle.counts.clone();
    let count = |what| counts.get(what).copied().unwrap_or_default() as f64;
    let (debug, steps) = (count("debug messages"), count("landings of into") + count("landings of follow"));
    println!("{:>10.2} messages a task", (count("messages") - debug) / count("tasks run beside a session"));
    println!(
        "{:>10.0} debug messages a session, whose job took {:.1} steps",
        debug / SESSIONS as f64,
        steps / SESSIONS as f64
    );
    world.print_peers("node", |id, _| !id.is_guest());
    world.print_peers("voter", |id, _| members.iter().take(VOTERS).any(|it| it.peer == id));
    world.print_peers("client", |id, is_session| id.is_guest() && !is_session);
    world.print_peers("session", |_, is_session| is_session);

    members.iter().rev().take(nodes.div_ceil(20)).for_each(|member| world.kill(member.peer));
    while world.cx.oracle.is_waited_for() && world.cx.now < GIVE_UP_AT {
        world.run_until(world.cx.now + TICK);
    }
    if world.cx.oracle.is_waited_for() {
        world.cx.oracle.report_hang();
    }
    let again = world.cx.oracle.counts["tasks run beside a session"] as f64 / planned as f64 - 1.0;
    println!(
        "{:>10.1} s from the loss of 5% until all {planned} tasks had ended",
        (world.cx.now - LOSS_AT).as_secs_f64()
    );
    println!("{:>10.1} % of the tasks ran again", 100.0 * again);
    world.time_membership(&members);
    world.cx.oracle.violation
}

impl World {
    fn populate(&mut self, members: &[Member], clients: usize) {
        for member in members {
            self.add_node(member.peer, &member.name, 1, None);
            self.enrol(member.clone());
        }
        for _ in 0..SESSIONS {
            let route = SessionRoute { session: PeerId::guest(self.cx.rng.random()), via: members[0].peer };
            let engineer = Engineer::with_routine(route, &mut self.cx);
            self.add_session(route, engineer);
        }
        for index in 0..clients {
            let me = PeerId::guest(self.cx.rng.random());
            self.start_client(me, index);
        }
        for id in self.peers.keys().copied().collect::<Vec<_>>() {
            members.iter().for_each(|member| self.input(id, Input::Member(member.clone())));
        }
        let voters = members.iter().take(if members.len() < DEDICATED_FROM_NODES { 0 } else { VOTERS });
        for runtime in self.peers.values_mut().filter_map(Peer::runtime) {
            runtime.on_dedicated(voters.clone().map(|voter| voter.peer).collect());
        }
        self.cx.schedule(Event::Tick, TICK);
    }

    fn run_until(&mut self, end: Duration) {
        while let Some(event) = (self.cx.now < end).then(|| self.cx.next_event()).flatten() {
            self.handle(event);
        }
    }

    fn print_peers(&self, kind: &str, is_one: impl Fn(PeerId, bool) -> bool) {
        let chosen = self.peers.iter().filter(|(id, peer)| is_one(**id, peer.is_session()));
        let mut counts: Vec<_> =
            chosen.map(|(_, it)| it.ends.values().filter(|end| end.is_open).count()).collect();
        counts.sort_unstable();
        println!(
            "{:>10} peers of the median {kind}, and {} at most",
            counts[counts.len() / 2],
            counts[counts.len() - 1]
        );
    }

    /// How long a client's runtime takes to hear of a join and place its next task.
    fn time_membership(&mut self, members: &[Member]) {
        let client = self.peers.iter_mut().find_map(|(id, peer)| match &mut peer.machine {
            Some(Machine::Runtime(runtime)) if id.is_guest() => Some(runtime),
            _ => None,
        });
        let (Some(runtime), mut mint) = (client, Mint::new(PeerId::guest(1), WorkerId::CLIENT)) else {
            return;
        };
        let mut time = |changes: &[Member]| {
            let began = Instant::now();
            changes.iter().for_each(|member| runtime.on_member(member));
            let launch = Launch { by: Ticket::CLIENT, call: call(mint.task(1)), debug: None };
            runtime.on_worker(WorkerId::CLIENT, FromWorker::Launch(launch));
            runtime.settle();
            began.elapsed().as_secs_f64() * 1e6
        };
        let mut joins: Vec<_> =
            (0..21).map(|n| time(&[member(members.len() + n, &mut self.cx.rng)])).collect();
        joins.sort_by(f64::total_cmp);
        println!("{:>10.1} µs to hear of a join and place a task", joins[joins.len() / 2]);
        let lost =
            members.iter().take(members.len().div_ceil(20)).map(|it| Member { up: false, ..it.clone() });
        println!("{:>10.1} µs to hear of the loss of 5% and place a task", time(&lost.collect::<Vec<_>>()));
    }
}

//! GPUs and custom resources. An attempt takes all of its own before it is queued, and keeps them until it has ended.

mod reserving;
mod waiting;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hopstep_protocol::actors::{ActorMessage, ActorReply, CPU, GPU, MEMORY, Resources, VISIBLE_DEVICES};
use hopstep_protocol::peer::{Leeway, Verdict};
use hopstep_protocol::worker::RequestId;
use hopstep_protocol::{Member, PeerId, Spec, Ticket, WorkerId};
use rand::RngExt;
use rand::seq::IteratorRandom;

use crate::agent::DebugAttempt;
use crate::cluster::peers::Node;
use crate::timers::Alarm;
use crate::{Host, Runtime, actors, agent, executor};

/// After this long, the newest few attempts that wait try another node.
const PATIENCE: Duration = Duration::from_millis(100);
const PASSED_ON: usize = 16;
/// The id of a question that is for `Ledger::held_up`.
const FOR_HELD: u64 = u64::MAX;
/// A release is offered to so many kinds of demand. The others get what is left within `PATIENCE`.
const KINDS_AT_ONCE: usize = 64;

#[derive(Default)]
pub struct Ledger {
    used: Resources,
    /// The thousandths of each GPU that are in use.
    devices: BTreeMap<u64, u64>,
    held: BTreeMap<Ticket, (Resources, Vec<u64>)>,
    waiting: waiting::Waiting,
    /// The waiter that later ones may not pass.
    kept_for: Option<Ticket>,
    counts: BTreeMap<u64, Count>,
    /// The waiters for which other nodes were last asked what they have free.
    held_up: Vec<Ticket>,
    /// What the lives of each name have declared, by their numbers.
    declared: BTreeMap<String, BTreeMap<u64, Declared>>,
    /// The names that have had earlier lives than this runtime has heard of, and the number of the first that it has.
    unseen_before: BTreeMap<String, u64>,
}

struct Declared {
    resources: Resources,
    /// A saved job that began before this may have counted on them, as for a `FormerSize`.
    until: u64,
}

fn covers(resources: &Resources, wanted: &Resources) -> bool {
    wanted.iter().all(|(name, amount)| resources.get(name) >= Some(amount))
}

pub fn note_declared(rt: &mut Runtime<impl Host>, member: &Member) {
    if member.incarnation > 1 && rt.peers.named(&member.name).is_none() {
        rt.ledger.unseen_before.insert(member.name.clone(), member.number);
    }
    if member.resources.is_empty() && !rt.ledger.declared.contains_key(&member.name) {
        return;
    }
    let lives = rt.ledger.declared.entry(member.name.clone()).or_default();
    lives.retain(|number, it| *number > member.number || !covers(&member.resources, &it.resources));
    lives.range_mut(..member.number).for_each(|(_, it)| it.until = it.until.min(member.number));
    let next = lives.range(member.number + 1..).next().map(|(number, _)| *number);
    let until = member.retired_at.or(next).unwrap_or(u64::MAX);
    lives.insert(member.number, Declared { resources: member.resources.clone(), until });
}

/// Whether it is a saved job's, and lacks resources that a node did have for it. A refusal would be stored for good.
pub fn awaits_lost(rt: &Runtime<impl Host>, spec: &Spec) -> bool {
    let (options, wanted) = (&spec.call.options, &spec.call.options.process().resources);
    if spec.job.client().is_some() || wanted.is_empty() || options.actor().is_some() {
        return false;
    }
    let pin = options.node.as_ref().and_then(|name| rt.peers.live.get(&rt.peers.named(name)??));
    let is_allowed = |name: &str| pin.is_none_or(|pin| pin.name == name || !pin.keeps_pinned_tasks());
    if nodes_with(rt, wanted).any(|node| is_allowed(&rt.peers.live[&node].name)) {
        return false;
    }
    let mut lost =
        rt.ledger.declared.iter().filter(|(name, _)| is_allowed(name)).flat_map(|(_, it)| it.values());
    // A job's next owner may have started after the node that the job needs had gone.
    spec.depth == 0 && rt.saved.running(spec.job).is_some_and(|job| job.has_changed_owner)
        || lost.any(|it| options.tenant.began_at < it.until && covers(&it.resources, wanted))
        || rt.ledger.unseen_before.iter().any(|(name, it)| options.tenant.began_at < *it && is_allowed(name))
}

/// A question to every node, of what is free there.
struct Count {
    asker: (WorkerId, RequestId),
    unanswered: BTreeSet<PeerId>,
    rows: Vec<(String, String, Resources)>,
}

impl Node {
    fn amount(&self, name: &str) -> u64 {
        if name == CPU {
            u64::from(self.slots) * 1000
        } else {
            self.resources.get(name).copied().unwrap_or(0)
        }
    }

    pub fn has(&self, wanted: &Resources) -> bool {
        wanted.iter().all(|(name, amount)| self.amount(name) >= *amount)
    }

    fn all(&self) -> Resources {
        let own = [(CPU.into(), self.amount(CPU)), (MEMORY.into(), self.memory.saturating_mul(1000))];
        self.resources.clone().into_iter().chain(own).collect()
    }
}

/// The nodes that could ever run such a task. Only a demand for CPUs alone looks at nodes that declare nothing.
pub fn nodes_with(rt: &Runtime<impl Host>, wanted: &Resources) -> impl Iterator<Item = PeerId> {
    let nodes: Box<dyn Iterator<Item = &PeerId>> = match wanted.keys().all(|name| name == CPU) {
        true => Box::new(rt.peers.live.keys()),
        false => Box::new(rt.peers.equipped.iter()),
    };
    nodes.copied().filter(|peer| rt.peers.live.get(peer).is_some_and(|node| node.has(wanted)))
}

/// Whether another node could take a task that wants these.
#[inline]
pub fn are_elsewhere(rt: &Runtime<impl Host>, wanted: &Resources) -> bool {
    wanted.is_empty() || nodes_with(rt, wanted).any(|it| it != rt.me && rt.peers.is_willing(it))
}

pub fn holders<H: Host>(rt: &Runtime<H>) -> impl Iterator<Item = (Ticket, &Resources)> {
    rt.ledger.held.iter().map(|(ticket, (held, _))| (*ticket, held))
}

pub fn is_holder(rt: &Runtime<impl Host>, ticket: Ticket) -> bool {
    rt.ledger.held.contains_key(&ticket)
}

pub fn waiters<H: Host>(rt: &Runtime<H>) -> impl Iterator<Item = Ticket> {
    rt.ledger.waiting.kinds().flat_map(|kind| rt.ledger.waiting.queue(kind))
}

pub fn awaited_by<H: Host>(rt: &Runtime<H>, ticket: Ticket) -> Option<&Resources> {
    rt.ledger.waiting.kind_of(ticket)
}

fn fits(rt: &Runtime<impl Host>, wanted: &Resources) -> bool {
    let used = |name: &str| rt.ledger.used.get(name).copied().unwrap_or(0);
    let node = rt.peers.live.get(&rt.me);
    node.is_some_and(|it| {
        wanted.iter().all(|(name, amount)| it.amount(name).saturating_sub(used(name)) >= *amount)
    })
}

/// Takes all that is wanted, or nothing.
fn take(rt: &mut Runtime<impl Host>, ticket: Ticket, wanted: &Resources) -> bool {
    if !fits(rt, wanted) || reserving::gives_way(rt, ticket, wanted) {
        return false;
    }
    let (ledger, node) = (&mut rt.ledger, &rt.peers.live[&rt.me]);
    let gpus = wanted.get(GPU).copied().unwrap_or(0);
    let (count, share) = (gpus.div_ceil(1000) as usize, gpus.min(1000));
    let has_room = |device: &u64| ledger.devices.get(device).unwrap_or(&0) + share <= 1000;
    let devices: Vec<_> = (0..node.amount(GPU) / 1000).filter(has_room).take(count).collect();
    if devices.len() < count {
        return false;
    }
    wanted.iter().for_each(|(name, amount)| *ledger.used.entry(name.clone()).or_default() += amount);
    devices.iter().for_each(|device| *ledger.devices.entry(*device).or_default() += share);
    ledger.held.insert(ticket, (wanted.clone(), devices.clone()));
    show_devices(rt, ticket, devices);
    true
}

fn show_devices(rt: &mut Runtime<impl Host>, ticket: Ticket, devices: Vec<u64>) {
    if !devices.is_empty() {
        let visible = Vec::from_iter(devices.iter().map(|device| rt.host.name_of_gpu(*device))).join(",");
        rt.executor.set_variable(ticket, VISIBLE_DEVICES, visible);
    }
}

pub fn must_wait(rt: &mut Runtime<impl Host>, ticket: Ticket) -> bool {
    let wanted = rt.executor[&ticket].spec.call.options.process().resources.clone();
    if !wanted.is_empty() && rt.executor[&ticket].spec.call.options.confined_run().is_some() {
        // A copy holds nothing that production needs, and can open no device.
        show_devices(rt, ticket, (0..wanted.get(GPU).unwrap_or(&0).div_ceil(1000)).collect());
        return false;
    }
    if wanted.is_empty() || rt.ledger.held.contains_key(&ticket) || take(rt, ticket, &wanted) {
        return false;
    }
    rt.executor.prepare_again(ticket);
    rt.ledger.waiting.insert(waiting::Rank::of(ticket, &rt.executor[&ticket]), wanted);
    rt.timers.set(Alarm::Actors, rt.now + PATIENCE);
    agent::resources_changed(rt, ticket);
    true
}

pub fn release(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let ledger = &mut rt.ledger;
    if ledger.waiting.remove(ticket) {
        return agent::resources_changed(rt, ticket);
    }
    let Some((held, devices)) = ledger.held.remove(&ticket) else { return };
    devices.into_iter().for_each(|it| *ledger.devices.entry(it).or_default() -= held[GPU].min(1000));
    held.into_iter().for_each(|(name, amount)| *ledger.used.entry(name).or_default() -= amount);
    agent::resources_changed(rt, ticket);
    start_waiting(rt, KINDS_AT_ONCE);
}

/// The kind of demand that has waited longest goes first.
fn start_waiting(rt: &mut Runtime<impl Host>, kinds: usize) {
    let mut started = Vec::new();
    for kind in Vec::from_iter(rt.ledger.waiting.kinds().take(kinds).cloned()) {
        while fits(rt, &kind)
            && let Some(first) = { rt.ledger.waiting.queue(&kind).next() }
            && take(rt, first, &kind)
        {
            rt.ledger.waiting.remove(first);
            started.push(first);
        }
    }
    started.iter().for_each(|ticket| agent::resources_changed(rt, *ticket));
    started.into_iter().for_each(|ticket| executor::prerequisite_ready(rt, ticket));
}

pub fn pass_on_waiting(rt: &mut Runtime<impl Host>) {
    rt.ledger.kept_for = reserving::choose(rt);
    start_waiting(rt, usize::MAX);
    let count = rt.ledger.waiting.kinds().len();
    if count == 0 {
        return;
    }
    let first = if count > KINDS_AT_ONCE { rt.random.random_range(0..count) } else { 0 };
    let kinds = rt.ledger.waiting.kinds().cycle().skip(first).take(count.min(KINDS_AT_ONCE));
    let queues = kinds.filter(|kind| are_elsewhere(rt, kind)).map(|kind| rt.ledger.waiting.queue(kind));
    let newest = queues.flat_map(|queue| queue.rev().take(PASSED_ON).filter(|it| may_move(rt, *it)));
    // Debugged work that a pause holds up here would use up its time in another node's queue.
    let (held, moved): (Vec<_>, _) =
        newest.partition(|it| rt.executor[it].debug.is_marked() && rt.executor[it].debug.has_pause());
    let wanted = held.iter().filter_map(|it| rt.ledger.waiting.kind_of(*it));
    let others =
        BTreeSet::from_iter(BTreeSet::from_iter(wanted).into_iter().flat_map(|it| nodes_with(rt, it)));
    for node in others.into_iter().filter(|it| *it != rt.me).sample(&mut rt.random, PASSED_ON) {
        actors::send(rt, node, ActorMessage::AskFree(FOR_HELD));
    }
    rt.ledger.held_up = held;
    moved.into_iter().for_each(|it| executor::give_up(rt, it, Some(Verdict::Bounced(None))));
    rt.timers.set(Alarm::Actors, rt.now + PATIENCE);
}

fn may_move(rt: &Runtime<impl Host>, ticket: Ticket) -> bool {
    rt.ledger.kept_for != Some(ticket) && rt.executor.get(&ticket).is_some_and(|it| it.leeway != Leeway::None)
}

fn move_held_to(rt: &mut Runtime<impl Host>, node: PeerId, free: &Resources) {
    let fits = |it: &&Ticket| rt.ledger.waiting.kind_of(**it).is_some_and(|wanted| covers(free, wanted));
    if let Some(&ticket) = rt.ledger.held_up.iter().find(fits) {
        executor::give_up(rt, ticket, Some(Verdict::Bounced(Some(node))));
    }
}

pub fn list(rt: &mut Runtime<impl Host>, worker: WorkerId, request: RequestId, only_free: bool) {
    if !only_free || rt.peers.live.is_empty() {
        let rows = rt.peers.live.values().map(|it| (it.name.clone(), it.address.clone(), it.all())).collect();
        return actors::answer(rt, worker, request, ActorReply::Nodes(rows));
    }
    let (id, unanswered) = (rt.next_serial(), BTreeSet::from_iter(rt.peers.live.keys().copied()));
    unanswered.iter().for_each(|node| actors::send(rt, *node, ActorMessage::AskFree(id)));
    rt.ledger.counts.insert(id, Count { asker: (worker, request), unanswered, rows: Vec::new() });
}

pub fn tell_free(rt: &mut Runtime<impl Host>, to: PeerId, id: u64) {
    let mut free = rt.peers.live.get(&rt.me).filter(|it| !it.is_draining).map(Node::all).unwrap_or_default();
    let running: u64 = executor::busy_in_production(rt).map(|(_, worker)| u64::from(worker.milli_cpus)).sum();
    for (name, amount) in &mut free {
        let used = match name.as_str() {
            MEMORY => rt.executor.reserved().saturating_mul(1000),
            name => rt.ledger.used.get(name).unwrap_or(&0) + if name == CPU { running } else { 0 },
        };
        *amount = amount.saturating_sub(used);
    }
    actors::send(rt, to, ActorMessage::Free(id, free));
}

pub fn take_free(rt: &mut Runtime<impl Host>, from: PeerId, id: u64, free: Option<Resources>) {
    if let Some(free) = free.as_ref().filter(|_| id == FOR_HELD) {
        return move_held_to(rt, from, free);
    }
    let Some(mut count) = rt.ledger.counts.remove(&id) else { return };
    let was_asked = count.unanswered.remove(&from);
    let answer = rt.peers.live.get(&from).zip(free).filter(|_| was_asked);
    count.rows.extend(answer.map(|(node, free)| (node.name.clone(), node.address.clone(), free)));
    if count.unanswered.is_empty() {
        actors::answer(rt, count.asker.0, count.asker.1, ActorReply::Nodes(count.rows));
    } else {
        rt.ledger.counts.insert(id, count);
    }
}

pub fn lose_node(rt: &mut Runtime<impl Host>, node: PeerId) {
    Vec::from_iter(rt.ledger.counts.keys().copied()).into_iter().for_each(|id| take_free(rt, node, id, None));
}

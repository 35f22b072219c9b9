//! Which nodes a task may go to: those that its options allow, and that have not declined or failed it.
//!
//! A node that cannot start a task declines it, which costs no retry. Only once every node has is one told to
//! run it or say why not.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use hopstep_protocol::peer::Leeway;
use hopstep_protocol::{Failure, Member, PeerId, TaskId, Zone};

use super::{Owned, pins};
use crate::agent::DebugTask;
use crate::cluster::peers::{Absence, Node};
use crate::cluster::{balance, cells};
use crate::{Host, Runtime};

/// So many nodes may fail to start a worker for one task. After that, its own imports are the likelier cause.
const MOST_FAILED_STARTS: u32 = 8;
const MOST_UNREACHED: u32 = 32;
/// Once its function has found every node unfit, a task tries only so many. Its own imports may be others.
const MOST_UNFIT: u32 = 3;

/// A task's past on nodes.
#[derive(Default)]
pub struct Avoided {
    declined: Vec<PeerId>,
    /// The node that it has left because of a pause, while it tries another.
    paused: Option<PeerId>,
    /// That node, once the other has given it back.
    returns_to: Option<PeerId>,
    /// Those that have given it back, the latest last.
    detours: Vec<PeerId>,
    failed: Vec<PeerId>,
    /// Those in which a node was lost or fell silent with it. Their other nodes may be next.
    zones: Vec<Zone>,
    failed_starts: u32,
    unreached: u32,
    /// How many lacked the client's version of a package.
    unfit: u32,
    is_owed_retry: bool,
}

impl Avoided {
    pub fn note_declined(&mut self, node: PeerId, why: Failure) {
        if why == Failure::OutOfMemory {
            self.returns_to = self.paused.filter(|paused| *paused != node);
            self.paused = self.returns_to.is_none().then_some(node);
            self.detours.retain(|other| *other != node);
            self.detours.extend(self.returns_to.map(|_| node));
        } else {
            self.declined.push(node);
            self.failed_starts += u32::from(why == Failure::Crashed);
        }
    }

    /// A node that could not start a process then may be able to now.
    pub fn forgive_failed_starts(&mut self) {
        if self.failed_starts > 0 && self.unfit == 0 {
            (self.declined, self.failed_starts) = Default::default();
        }
    }

    pub fn note_sent(&mut self) {
        (self.returns_to, self.is_owed_retry) = (None, false);
    }

    pub fn note_unfit(&mut self, node: PeerId) {
        self.declined.push(node);
        (self.unfit, self.is_owed_retry) = (self.unfit.saturating_add(1), true);
    }

    pub fn take_free_retry(&mut self) -> bool {
        std::mem::take(&mut self.is_owed_retry)
    }

    /// Those that declined it are asked again, or it would wait for the lost node on their old word.
    pub fn note_failed(&mut self, node: PeerId, is_lost: bool) {
        if is_lost {
            self.declined.clear();
        }
        self.paused = None;
        self.detours.clear();
        self.failed.retain(|other| *other != node);
        self.failed.push(node);
    }

    pub fn has_zone(&self, zone: &Zone) -> bool {
        self.zones.contains(zone)
    }

    /// False once it has been on its way to too many nodes as they were lost.
    pub fn note_unreached(&mut self) -> bool {
        self.unreached += 1;
        self.unreached <= MOST_UNREACHED
    }

    pub fn has(&self, node: PeerId) -> bool {
        self.declined.contains(&node) || self.paused == Some(node) || self.failed.contains(&node)
    }
}

/// The task's node has been lost, or has fallen silent.
pub(super) fn avoid_zone_of(rt: &mut Runtime<impl Host>, task: TaskId, node: PeerId) {
    let (zone, Some(owned)) = (rt.peers.zone_of(node), rt.owner.tasks.get_mut(&task)) else { return };
    if let Some(zone) = zone {
        let zones = &mut owned.avoided.get_or_insert_default().zones;
        zones.retain(|other| other != zone);
        zones.push(zone.clone());
    }
}

pub(super) enum Choice {
    Node(PeerId),
    /// It takes its turn in the backlog.
    Any,
    /// The nodes that could take it are silent or draining, or have lately been lost.
    Later,
    Impossible(String),
}

/// How often a task that has no node looks for one. A refusal waits as long, as news of a join takes a moment.
pub(super) const JOIN_PATIENCE: Duration = Duration::from_secs(2);

pub(super) fn choose<H: Host>(rt: &Runtime<H>, owned: &Owned<H::Agent>) -> Choice {
    let (options, client) = (&owned.spec.call.options, owned.spec.call.options.tenant.client);
    let fits = |slots: u32| u64::from(slots) * 1000 >= options.milli_cpus.into();
    let cpus = f64::from(options.milli_cpus) / 1000.0;
    let is_saved = owned.spec.is_for_saved_job();
    if awaits_larger_node(rt, owned) {
        return Choice::Later;
    }
    if let Some(choice) = options.node.as_ref().and_then(|name| pins::choose(rt, owned, name)) {
        return choice;
    }
    if !options.process().resources.is_empty() {
        return choose_by_resources(rt, owned);
    }
    let no_past = Avoided::default();
    let avoided = owned.avoided.as_deref().unwrap_or(&no_past);
    let is_open = |peer: &PeerId| rt.peers.live.get(peer).is_some_and(|it| !it.quiet && !it.is_draining);
    if let Some(node) = avoided.returns_to.filter(is_open) {
        return Choice::Node(node);
    }
    // Draining nodes take no new work, but cannot leave while a task of theirs waits for this one.
    let is_last_call =
        owned.is_needed && rt.cells.is_closed() && rt.peers.live.values().any(|node| node.is_draining);
    let unfit = rt.owner.unfit.nodes(&owned.spec.call);
    let is_elsewhere = |peer: &&PeerId| !avoided.has_zone(&rt.peers.live[peer].zone);
    // A node that was lost is no reason to look at every other.
    if !is_last_call
        && fits(1)
        && unfit.is_empty()
        && avoided.declined.is_empty()
        && avoided.paused.is_none()
        && avoided.failed.iter().all(|it| rt.peers.is_gone(*it))
    {
        if avoided.zones.is_empty() {
            return Choice::Any;
        }
        // It does not queue again. With a whole zone's tasks to place, looking at every node would take too long.
        let others = cells::near(rt, client).iter().filter(is_elsewhere);
        if let Some(&node) = others.min_by_key(|peer| balance::pressure(rt, **peer, client)) {
            return Choice::Node(node);
        }
        if rt.peers.live.iter().all(|(peer, _)| !is_elsewhere(&peer) || !is_open(peer)) {
            return Choice::Any;
        }
    }
    // An idle member is as good as any node, and saves looking at them all.
    let is_idle = |peer: &&PeerId| {
        let is_fresh = !avoided.has(**peer) && !avoided.detours.contains(peer) && !unfit.contains(peer);
        fits(rt.peers.live[peer].slots) && is_fresh && balance::pressure(rt, **peer, client) == 0
    };
    if let Some(&node) = cells::near(rt, client).iter().filter(is_elsewhere).find(is_idle) {
        return Choice::Node(node);
    }
    // A cell is sized by slots, so it may have no node with room for a task of several, or for a reservation.
    let keeps_to_cell = fits(1) && options.process().memory == 0;
    let rank = |(peer, node): &(&PeerId, &Node)| {
        let (has_declined, is_dedicated) =
            (avoided.declined.contains(peer), rt.peers.dedicated.contains(peer));
        let failed_last = avoided.failed.iter().position(|failed| failed == *peer);
        let is_outside = !cells::is_member(rt, client, **peer);
        let pressure = balance::pressure(rt, **peer, client);
        let is_paused = avoided.paused == Some(**peer);
        let gave_back = avoided.detours.iter().position(|tried| tried == *peer);
        (
            has_declined,
            unfit.contains(peer),
            node.quiet,
            node.is_draining,
            is_paused,
            failed_last,
            is_dedicated,
            avoided.has_zone(&node.zone),
            gave_back,
            (is_outside && keeps_to_cell, balance::is_passed_over(rt, **peer, client, options.milli_cpus)),
            (pressure, is_outside),
        )
    };
    // A saved job's refusal is stored for good, and its owner may have started after the node that it needs had gone.
    // Earlier releases did not store the size of a node that drained.
    let may_fit = |slots| fits(slots) || is_saved && slots == 0;
    let mut away = awaited(rt, owned).filter(|it| may_fit(it.slots));
    // A lost node may come back with more memory, or other packages.
    let may_take_it = |it: &Absence| {
        avoided.failed.contains(&it.life)
            || (it.was_witnessed || is_saved)
                && (options.process().memory > 0 || avoided.unfit > 0 && !unfit.contains(&it.life))
                && !avoided.declined.contains(&it.life)
    };
    match rt.peers.live.iter().filter(|(_, node)| fits(node.slots)).min_by_key(rank) {
        Some((_, node)) if node.quiet => Choice::Later,
        // Nothing can wait for a job's top-level task without saying so.
        Some((peer, _)) if owned.spec.depth == 0 && may_put_off(rt, owned, *peer) => Choice::Later,
        Some((peer, _)) if avoided.declined.contains(peer) && away.any(may_take_it) => Choice::Later,
        Some((peer, _)) => Choice::Node(*peer),
        // The node that it was accepted for may have come back smaller.
        None if away.next().is_some() || has_outlived_a_node(rt, owned) => Choice::Later,
        None if rt.peers.live.values().any(|it| may_fit(it.slots) && it.name != Member::DEBUGGERS) => {
            Choice::Later
        }
        None => {
            Choice::Impossible(format!("the task needs num_cpus={cpus}, and no node has that many slots"))
        }
    }
}

/// Whether the node that has the task has not fitted it, and the next would be one that has yet to say so.
pub(super) fn has_untried_node<H: Host>(rt: &Runtime<H>, owned: &Owned<H::Agent>) -> bool {
    let has_declined = |node| owned.avoided.as_ref().is_some_and(|it| it.declined.contains(&node));
    owned.peer().is_some_and(has_declined)
        && matches!(choose(rt, owned), Choice::Node(next) if !has_declined(next))
}

impl<H: Host> Runtime<H> {
    pub(crate) fn awaits_larger_node(&self, task: TaskId) -> bool {
        self.owner.get(&task).is_some_and(|owned| awaits_larger_node(self, owned))
    }
}

/// Whether it is a saved job's, and fits none of its nodes but did fit one. A refusal would be stored for good.
fn awaits_larger_node<H: Host>(rt: &Runtime<H>, owned: &Owned<H::Agent>) -> bool {
    if crate::resources::awaits_lost(rt, &owned.spec) {
        return true;
    }
    let options = &owned.spec.call.options;
    let (slots, memory) = (options.milli_cpus.div_ceil(1000), options.process().memory);
    if owned.spec.job.client().is_some() || (slots <= 1 && memory == 0) {
        return false;
    }
    let pin = options.node.as_ref().and_then(|name| rt.peers.live.get(&rt.peers.named(name)??));
    let is_allowed = |name: &str| pin.is_none_or(|pin| pin.name == name || !pin.keeps_pinned_tasks());
    let wide_enough = || rt.peers.live.values().filter(|it| it.slots >= slots && is_allowed(&it.name));
    // Earlier releases did not store a node's memory.
    let had_memory = |bytes| bytes >= memory || (bytes == 0 && wide_enough().next().is_none());
    let mut lost = rt.peers.sizes_lost_since(options.tenant.began_at);
    wide_enough().all(|it| (1..memory).contains(&it.memory))
        && lost.any(|(name, it)| it.slots >= slots && is_allowed(name) && had_memory(it.memory))
}

/// The lost nodes that the task may wait for. A saved job that has outlived a node is never refused for another's lateness.
fn awaited<'r, H: Host>(rt: &'r Runtime<H>, owned: &Owned<H::Agent>) -> impl Iterator<Item = &'r Absence> {
    rt.peers.lately_lost(if has_outlived_a_node(rt, owned) { Duration::ZERO } else { rt.now })
}

fn has_outlived_a_node<H: Host>(rt: &Runtime<H>, owned: &Owned<H::Agent>) -> bool {
    rt.saved.running(owned.spec.job).is_some_and(|job| job.has_changed_owner) && owned.spec.depth == 0
}

/// Whether the node is draining, and the task is new work that can wait for its next life.
pub(super) fn may_put_off<H: Host>(rt: &Runtime<H>, owned: &Owned<H::Agent>, node: PeerId) -> bool {
    let is_new = owned.attempt == 1 && !owned.is_needed && !owned.debug.is_touched();
    is_new && node != rt.me && rt.peers.live.get(&node).is_some_and(|it| it.is_draining && it.slots > 0)
}

/// A node that is known to be unfit is chosen only when no other is left.
fn is_unfit_everywhere<H: Host>(rt: &Runtime<H>, owned: &Owned<H::Agent>, chosen: PeerId) -> bool {
    let unfit = rt.owner.unfit.nodes(&owned.spec.call);
    unfit.contains(&chosen) && rt.peers.lately_lost(rt.now).all(|it| unfit.contains(&it.life))
}

pub(super) fn leeway<H: Host>(rt: &Runtime<H>, owned: &Owned<H::Agent>, node: PeerId) -> Leeway {
    let pin = owned.spec.call.options.node.as_ref().and_then(|name| rt.peers.named(name)?);
    match &owned.avoided {
        _ if awaits_larger_node(rt, owned) => Leeway::Decline,
        Some(it) if it.declined.contains(&node) || it.failed_starts >= MOST_FAILED_STARTS => Leeway::None,
        Some(it) if it.unfit >= MOST_UNFIT && is_unfit_everywhere(rt, owned, node) => Leeway::None,
        _ if may_put_off(rt, owned, node) => Leeway::PutOff,
        _ if pin == Some(node) => Leeway::None,
        _ if rt.peers.live.len() == 1 && awaited(rt, owned).next().is_none() => Leeway::None,
        Some(it) if it.paused.is_some_and(|paused| paused != node) => Leeway::Detour,
        Some(it) if !it.declined.is_empty() || !it.detours.is_empty() => Leeway::Decline,
        _ => Leeway::PassOn,
    }
}

pub(super) fn in_words(options: &hopstep_protocol::Options) -> String {
    let each = options
        .process()
        .resources
        .iter()
        .map(|(name, amount)| format!("{} of {name:?}", *amount as f64 / 1000.0));
    Vec::from_iter(each).join(" and ")
}

/// Any node that has them will do, as one where they are in use soon gives the task back.
#[cold]
fn choose_by_resources<H: Host>(rt: &Runtime<H>, owned: &Owned<H::Agent>) -> Choice {
    let (call, wanted) = (&owned.spec.call, &owned.spec.call.options.process().resources);
    let mut nodes = Vec::from_iter(crate::resources::nodes_with(rt, wanted));
    // A node is listed with no slots from when it begins to drain.
    let may_return = nodes.iter().any(|peer| rt.peers.live[peer].slots == 0);
    nodes.retain(|peer| u64::from(rt.peers.live[peer].slots) * 1000 >= call.options.milli_cpus.max(1).into());
    let rank = |peer: &&PeerId| {
        // Not Fx, whose sums keep two nodes a fixed way apart, so that one could nearly always win.
        let luck = BuildHasherDefault::<DefaultHasher>::default().hash_one((call.task, rt.now, peer));
        let has_declined = owned.avoided.as_ref().is_some_and(|it| it.declined.contains(peer));
        (has_declined, rt.peers.live[peer].is_draining, luck)
    };
    // A draining node cannot leave while its own work waits for this task. Nor could it with a new actor.
    let is_open = |node: &Node| !node.quiet && (!node.is_draining || call.options.life().is_none());
    let open = nodes.iter().filter(|peer| is_open(&rt.peers.live[peer]));
    let had_them = |node: &Absence| {
        wanted.iter().all(|(name, amount)| {
            name == hopstep_protocol::actors::CPU && u64::from(node.slots) * 1000 >= *amount
                || node.resources.get(name) >= Some(amount)
        })
    };
    match open.min_by_key(rank) {
        Some(node) if owned.spec.depth == 0 && may_put_off(rt, owned, *node) => Choice::Later,
        Some(node) => Choice::Node(*node),
        None if may_return || !nodes.is_empty() || awaited(rt, owned).any(had_them) => Choice::Later,
        // A saved job's refusal is stored for good.
        None if has_outlived_a_node(rt, owned) => Choice::Later,
        None => Choice::Impossible(format!(
            "{} needs {}, and no node has that and its CPUs",
            rt.blobs.function_name(call),
            in_words(&call.options)
        )),
    }
}

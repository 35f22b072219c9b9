//! The few nodes that a session's tasks go to again and again, as those have its breakpoints and a warm worker.
//!
//! One is kept for the task that a step lands in, and is made ready while the engineer is still at the stop before.
//! Every owner picks the same one for that if it can, so the session has one such worker.
//! Each has one of this owner's tasks at a time, so marked work runs as widely as it would have.

use std::time::Duration;

use hopstep_protocol::debug::AgentMessage;
use hopstep_protocol::timing::RENEW_PREPARE_AFTER;
use hopstep_protocol::usage::Lag;
use hopstep_protocol::{PeerId, TaskId, Ticket};
use hopstep_runtime::view::balance::LIGHT_CLIENT;
use hopstep_runtime::view::owner::OwnedState;
use hopstep_runtime::view::{balance, cells};
use hopstep_runtime::{DebugAttempt, Runtime};
use rand::RngExt;

use crate::Alarm;
use crate::marking::{preforks, turns};
use crate::runtime::Host;
use crate::send::{set_alarm, tell_agent};
use crate::state::route_of;
use crate::steps::follow;

/// A wider fan-out goes by load alone. Marked tasks are never moved, so they cannot wait for their cell to grow, and
/// those that find all of it taken go outside.
const MOST_WARM_NODES: usize = 32;
/// A new worker on a sound node starts a task sooner than a warm one that takes this long to answer.
const WORTH_A_FORK: Lag = Lag(25);
/// A stop is shown, and its locals are read, before a fork competes for the core.
pub const AFTER_STOP: Duration = Duration::from_millis(30);

#[derive(Default)]
pub struct WarmNodes {
    for_steps: Option<WarmNode>,
    prepared_at: Option<Duration>,
    /// Until then `for_steps` may be busy with another owner's tasks, whose worker it will have.
    spare_from: Duration,
    others: Vec<WarmNode>,
    /// The tasks that wait for their turn, and some that have had it.
    pub(super) line: Vec<TaskId>,
}

#[derive(Clone, Copy)]
struct WarmNode {
    node: PeerId,
    last_task: Option<TaskId>,
}

impl WarmNodes {
    fn all(&self) -> impl Iterator<Item = &WarmNode> {
        self.for_steps.iter().chain(&self.others)
    }
}

/// Where a task that may go anywhere is to go, unless load is to decide.
#[cold]
pub(crate) fn choose_warm_node(rt: &mut Runtime<impl Host>, task: TaskId) -> Option<PeerId> {
    let owned = &rt.owner[&task];
    let marker = owned.debug.marker().filter(|marker| !marker.passive)?;
    let (session, depth, call) = (marker.route.session, owned.spec.depth, &owned.spec.call);
    let client = call.options.tenant.client;
    let is_awaited = marker.step.is_some() || follow::has_followed_argument(rt, task);
    if !call.options.spread && rt.slots > 0 {
        return Some(rt.me).filter(|me| is_awaited && is_open(rt, *me, depth));
    }
    forget_lost_warm_nodes(rt, session);
    let warm_nodes = &rt.agent.sessions.get(&session)?.warm_nodes;
    let mut known = warm_nodes.for_steps.iter().filter(|_| is_awaited).chain(&warm_nodes.others);
    if let Some(warm_node) =
        known.find(|warm_node| is_free(rt, warm_node) && is_open(rt, warm_node.node, depth))
    {
        return Some(warm_node.node);
    }
    if warm_nodes.others.len() == MOST_WARM_NODES {
        return None;
    }
    let warm_node = find_new_warm_node(rt, session, client, depth)
        .or_else(|| find_outside(rt, session, client, depth))?;
    rt.agent.sessions.get_mut(&session)?.warm_nodes.others.push(warm_node);
    Some(warm_node.node)
}

pub(crate) fn note_warm_node_taken(rt: &mut Runtime<impl Host>, task: TaskId, node: PeerId) {
    let session = rt.owner[&task].debug.session();
    let Some(subscription) = session.and_then(|it| rt.agent.sessions.get_mut(&it)) else { return };
    let WarmNodes { for_steps, others, .. } = &mut subscription.warm_nodes;
    let is_first = others.first().is_some_and(|it| it.node == node && it.last_task.is_none());
    let to_tell = for_steps.map(|it| it.node).filter(|_| is_first);
    if let Some(warm_node) = for_steps.iter_mut().chain(others).find(|warm_node| warm_node.node == node) {
        warm_node.last_task = Some(task);
    }
    if let Some((for_steps, session)) = to_tell.zip(session) {
        tell_agent(rt, for_steps, AgentMessage::Spare { session, node });
    }
}

/// A step that lands here need not have a worker forked for the next, as its siblings will leave one on `node`.
pub(crate) fn note_spare(rt: &mut Runtime<impl Host>, session: PeerId, node: PeerId) {
    let Some(warm_nodes) = rt.agent.sessions.get_mut(&session).map(|it| &mut it.warm_nodes) else { return };
    if warm_nodes.prepared_at.is_none() && warm_nodes.others.is_empty() && node != rt.me {
        warm_nodes.for_steps = Some(WarmNode { node, last_task: None });
        warm_nodes.spare_from = rt.now + turns::PATIENCE;
    }
}

/// If the session's tasks have so far needed one node, the task that is there now.
pub(super) fn task_on_only_node(rt: &Runtime<impl Host>, session: PeerId) -> Option<TaskId> {
    let [only] = &rt.agent.sessions.get(&session)?.warm_nodes.others[..] else { return None };
    let client = rt.owner.get(&only.last_task?)?.spec.call.options.tenant.client;
    // With no third other node, there is none that a wait could spare.
    only.last_task.filter(|_| !is_free(rt, only) && cells::near(rt, client).len() > 3)
}

fn is_free(rt: &Runtime<impl Host>, warm_node: &WarmNode) -> bool {
    let last = warm_node.last_task.and_then(|task| rt.owner.get(&task));
    last.is_none_or(|owned| owned.state != OwnedState::Sent(warm_node.node))
}

/// Marked work has slots of its own, so a warm node is quicker than a cold one however long production's queue is.
fn is_open(rt: &Runtime<impl Host>, node: PeerId, depth: u32) -> bool {
    balance::has_room(rt, node, LIGHT_CLIENT, depth) && !balance::lags_by(rt, node, WORTH_A_FORK)
}

fn forget_lost_warm_nodes(rt: &mut Runtime<impl Host>, session: PeerId) {
    let known = rt.agent.sessions.get(&session).into_iter().flat_map(|it| it.warm_nodes.all());
    let slow: Vec<_> = known.map(|it| it.node).filter(|it| balance::lags_by(rt, *it, WORTH_A_FORK)).collect();
    let Some(subscription) = rt.agent.sessions.get_mut(&session) else { return };
    let is_kept = |it: &WarmNode| rt.peers.is_willing(it.node) && !slow.contains(&it.node);
    subscription.warm_nodes.for_steps.take_if(|warm_node| !is_kept(warm_node));
    subscription.warm_nodes.others.retain(is_kept);
}

/// The least busy member that is not one yet. Chance breaks a tie, or every session would have the same.
fn find_new_warm_node(
    rt: &mut Runtime<impl Host>,
    session: PeerId,
    client: u64,
    depth: u32,
) -> Option<WarmNode> {
    let first = rt.random.random_range(0..cells::near(rt, client).len().max(1));
    let warm_nodes = &rt.agent.sessions.get(&session)?.warm_nodes;
    let (before, after) = cells::near(rt, client).split_at(first);
    let is_new = |node: &PeerId| *node != rt.me && warm_nodes.all().all(|warm_node| warm_node.node != *node);
    let open = after.iter().chain(before).copied().filter(|it| is_new(it) && is_open(rt, *it, depth));
    open.min_by_key(|node| balance::pressure(rt, *node, LIGHT_CLIENT))
        .map(|node| WarmNode { node, last_task: None })
}

fn find_outside(rt: &Runtime<impl Host>, session: PeerId, client: u64, depth: u32) -> Option<WarmNode> {
    let warm_nodes = &rt.agent.sessions.get(&session)?.warm_nodes;
    let is_new = |node: &PeerId| *node != rt.me && warm_nodes.all().all(|warm_node| warm_node.node != *node);
    let mut others = cells::outsiders(rt, client, MOST_WARM_NODES).into_iter();
    others.find(|it| is_new(it) && is_open(rt, *it, depth)).map(|node| WarmNode { node, last_task: None })
}

/// The first sound member that is not one yet, in an order that is the session's own and the same on every node.
fn find_common_node(rt: &Runtime<impl Host>, session: PeerId, client: u64, depth: u32) -> Option<WarmNode> {
    let warm_nodes = &rt.agent.sessions.get(&session)?.warm_nodes;
    let is_new = |node: &PeerId| *node != rt.me && warm_nodes.all().all(|warm_node| warm_node.node != *node);
    let is_sound = |node: &PeerId| is_open(rt, *node, depth) && !balance::is_slow(rt, *node);
    let rank = |node: &PeerId| (node.0 ^ session.0).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let node = cells::near(rt, client).iter().copied().filter(is_new).filter(is_sound).min_by_key(rank)?;
    Some(WarmNode { node, last_task: None })
}

/// A step can follow a stop at once, so another node gets ready while this attempt is still on its way there.
pub(crate) fn prepare_if_it_may_stop(rt: &mut Runtime<impl Host>, session: PeerId, ticket: Ticket) {
    let attempt = &rt.executor[&ticket];
    let Some(subscription) = rt.agent.sessions.get(&session) else { return };
    let mut breakpoints = subscription.config.iter().map(|config| &config.breakpoints);
    // A step lands too soon for this to gain anything.
    let may_stop = !attempt.debug.is_awaited() && breakpoints.any(|it| it.on_raise || !it.points.is_empty());
    let is_due = subscription.warm_nodes.prepared_at.is_none_or(|at| rt.now >= at + RENEW_PREPARE_AFTER);
    if may_stop && is_due && attempt.spec.call.options.spread {
        prepare_next_step(rt, ticket);
    }
}

pub(crate) fn prepare_after_stop(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let subscription = route_of(rt, ticket).and_then(|it| rt.agent.sessions.get(&it.session));
    let until_spare = subscription.map(|it| it.warm_nodes.spare_from.saturating_sub(rt.now));
    set_alarm(rt, Alarm::Prepare(ticket), until_spare.unwrap_or_default().max(AFTER_STOP));
}

/// The guess is that the attempt's children are placed as it was, and are in its module.
pub(crate) fn prepare_next_step(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let Some(route) = route_of(rt, ticket).filter(|_| ticket != Ticket::CLIENT) else { return };
    let spec = rt.executor[&ticket].spec.clone();
    // A module may be fit only for the node that its task names.
    let mut prefork = preforks::prefork_for(rt, &spec.call);
    prefork.modules.retain(|_| spec.call.options.node.is_none());
    let client = spec.call.options.tenant.client;
    let elsewhere =
        spec.call.options.spread.then(|| warm_node_for_steps(rt, route.session, client, spec.depth + 1));
    let prepare = AgentMessage::Prepare { route, prefork };
    if let Some(node) = elsewhere.unwrap_or(Some(rt.me)) {
        tell_agent(rt, node, prepare);
    }
}

fn warm_node_for_steps(
    rt: &mut Runtime<impl Host>,
    session: PeerId,
    client: u64,
    depth: u32,
) -> Option<PeerId> {
    cells::prepare(rt, client);
    forget_lost_warm_nodes(rt, session);
    let known = rt.agent.sessions.get(&session)?.warm_nodes.for_steps;
    let warm_node = known
        .or_else(|| find_common_node(rt, session, client, depth))
        .or_else(|| find_new_warm_node(rt, session, client, depth))?;
    let warm_nodes = &mut rt.agent.sessions.get_mut(&session)?.warm_nodes;
    (warm_nodes.for_steps, warm_nodes.prepared_at) = (Some(warm_node), Some(rt.now));
    // While the last step's task is still there, it needs no second worker.
    Some(warm_node.node).filter(|_| is_free(rt, &warm_node))
}

//! Choosing a node for each task that is ready, and sending it there.

use hopstep_protocol::peer::{Dep, Haste, Message, Run};
use hopstep_protocol::{Call, Failure, Outcome, PeerId, TaskId};
use rand::RngExt;

use super::choice::{Choice, JOIN_PATIENCE};
use super::{Owned, OwnedState, backups, choice, deadlines, large_arguments, pins, tasks, unfit};
use crate::agent::DebugTask;
use crate::cluster::balance::{FULL, IDLE_BUT_SLOW};
use crate::cluster::{balance, cells, outbox};
use crate::lanes::LaneId;
use crate::objects::INLINE_BYTES;
use crate::queue::DepthQueue;
use crate::timers::Alarm;
use crate::workers::thrift;
use crate::{Host, Runtime, agent, objects};

/// The most bytes of argument values inside one submission.
const INLINE_TOTAL_BYTES: usize = 1 << 20;

/// In one turn. That is more than a turn's launches, but one result or loss can free any number.
pub(super) const PLACED_AT_ONCE: usize = 4096;

/// In a large cell, an owner looks at this many more members once the near ones have this much pressure.
const WINDOW: usize = 16;
const WIDEN_AT: u64 = 2 * FULL;
/// While short tasks go in batches, a packet of its own counts as this much pressure.
const PACKET_COST: u64 = 4 * FULL;
/// And so does copying the values of a task's ref arguments to another node.
const VALUES_COST: u64 = 16 * FULL;
/// Batches keep to this many members. A packet to another costs double, so it goes only under imbalance.
const NEAR: usize = 6;
/// Each parent needs a process, and a node keeps as many as it has ever needed at once. So no more than this
/// many of those that are placed together go to one node.
const PARENTS_TOGETHER: usize = 2;

pub fn place_tasks(rt: &mut Runtime<impl Host>) {
    if rt.owner.unblocked.is_empty() && rt.owner.backlog.is_empty() {
        return;
    }
    rt.owner.unfit.expire(rt.now);
    balance::refresh_own_load(rt);
    while rt.owner.placed < PLACED_AT_ONCE
        && let Some(task) = rt.owner.unblocked.pop_front()
    {
        rt.owner.placed += 1;
        place_unblocked(rt, task);
    }
    let mut backlog = std::mem::take(&mut rt.owner.backlog);
    backlog.queues().for_each(|(client, queue)| place_queue(rt, client, queue));
    rt.owner.backlog = backlog;
}

fn place_queue(rt: &mut Runtime<impl Host>, client: u64, queue: &mut DepthQueue<TaskId>) {
    cells::prepare(rt, client);
    // The node that the last task went to, and how many more may follow it there.
    let mut run = None;
    // Where the latest parents went.
    let mut parents = Vec::new();
    while let Some(task) = queue.peek() {
        if let Some(owned) = rt.owner.tasks.get(&task).filter(|owned| owned.state == OwnedState::Ready) {
            // It may have been marked, or sent and lost, since it joined the queue. The agent unblocks it again.
            if owned.debug.is_touched() && agent::withholds(rt, task) || rt.owner.unheard.contains_key(&task)
            {
                queue.pop();
                continue;
            }
            let owned = &rt.owner.tasks[&task];
            if !rt.owner.unfit.nodes(&owned.spec.call).is_empty() || pins::holds(rt, &owned.spec.call.options)
            {
                queue.pop();
                rt.owner.unblock(task);
                continue;
            }
            let (depth, call) = (owned.spec.depth + u32::from(owned.is_needed), &owned.spec.call);
            let is_parent = rt.arrival_rate.is_batching() && rt.executor.may_block(call.function);
            let (spread, siblings) = (call.options.spread, if is_parent { &parents[..] } else { &[] });
            let has_values = has_values_here(rt, call);
            let next = run
                .filter(|_| !has_values)
                .filter(|(node, left)| *left > 0 && !is_parent && balance::has_room(rt, *node, client, depth))
                .filter(|(node, _)| *node != rt.me || spread && rt.owner.home_share.excess().is_none())
                .or_else(|| {
                    Some((
                        least_loaded(rt, client, depth, spread, has_values, siblings)?,
                        rt.arrival_rate.longest_run(),
                    ))
                });
            let Some((node, left)) = next else { break };
            run = Some((node, left - 1));
            if parents.len() == PARENTS_TOGETHER * (NEAR + 1) {
                parents.clear();
            }
            parents.extend(is_parent.then_some(node));
            if spread {
                rt.owner.home_share.note(node == rt.me);
            }
            cells::share_tables(rt, task);
            dispatch(rt, task, node);
        }
        queue.pop();
    }
}

/// Whether a busy node would have to copy the values of the call's ref arguments into its packet.
fn has_values_here(rt: &Runtime<impl Host>, call: &Call) -> bool {
    let is_inline = |id: &_| rt.objects.outcome(*id).is_some_and(|it| it.size() <= INLINE_BYTES);
    rt.arrival_rate.is_batching() && call.deps.iter().any(is_inline)
}

fn place_unblocked(rt: &mut Runtime<impl Host>, task: TaskId) {
    let Some(owned) = rt.owner.tasks.get(&task).filter(|owned| owned.state == OwnedState::Ready) else {
        return;
    };
    if rt.owner.unheard.contains_key(&task) {
        return;
    }
    let mut arguments = owned.spec.call.deps.iter().filter_map(|id| rt.objects.outcome(*id));
    if let Some(error) = arguments.find(|outcome| !outcome.is_value()) {
        return tasks::fail(rt, task, error.clone());
    }
    let owned = match owned.spec.call.options.actor().is_some() {
        false => owned,
        true if crate::actors::takes_placement(rt, task) => return,
        true => &rt.owner.tasks[&task],
    };
    let (depth, client) = (owned.spec.depth, owned.spec.call.options.tenant.client);
    let is_actor = owned.spec.call.options.life().is_some();
    if cells::parks(rt, client, task) {
        return;
    }
    let choice = choice::choose(rt, &rt.owner.tasks[&task]);
    if agent::withholds(rt, task) {
        return;
    }
    let choice = match choice {
        Choice::Any => agent::choose_node(rt, task)
            .or_else(|| is_actor.then(|| cells::next_for_actor(rt, client))?)
            .map_or(choice, Choice::Node),
        _ => choice,
    };
    match choice {
        Choice::Node(node) => dispatch(rt, task, node),
        Choice::Any => {
            let (tasks, queue) = (&rt.owner.tasks, rt.owner.backlog.queue_of(client));
            match &tasks[&task] {
                // New jobs that wait for a process must not crowd out one that they wait for.
                owned if owned.is_needed => queue.push(depth + 1, task),
                owned if owned.is_rushed => queue.push_on_pile(depth, task, |it| !tasks.contains_key(&it)),
                _ => queue.push(depth, task),
            }
        }
        Choice::Later | Choice::Impossible(_) => {
            pins::note_unplaced(rt, task);
            rt.timers.set(Alarm::Unplaceable(task), rt.now + JOIN_PATIENCE);
        }
    }
}

pub fn place_for_the_last_time(rt: &mut Runtime<impl Host>, task: TaskId) {
    cells::refresh(rt);
    if unfit::stays_parked(rt, task) {
        return;
    }
    let Some(owned) = rt.owner.tasks.get_mut(&task).filter(|owned| owned.state == OwnedState::Ready) else {
        return;
    };
    owned.avoided.iter_mut().for_each(|avoided| avoided.forgive_failed_starts());
    match choice::choose(rt, &rt.owner.tasks[&task]) {
        Choice::Impossible(why) => tasks::fail(rt, task, Outcome::Failed(Failure::Refused, why)),
        Choice::Node(_) | Choice::Any | Choice::Later => rt.owner.unblocked.push_back(task),
    }
}

pub(super) fn place_bounced(rt: &mut Runtime<impl Host>, task: TaskId, from: PeerId, idle: Option<PeerId>) {
    let would_return = |owned: &Owned<_>| {
        choice::may_put_off(rt, owned, from)
            && matches!(choice::choose(rt, owned), Choice::Node(it) if it == from)
    };
    if rt.owner.tasks.get(&task).is_some_and(|owned| would_return(owned)) {
        rt.owner.tasks.entry(task).and_modify(|owned| owned.state = OwnedState::Ready);
        rt.timers.set(Alarm::Unplaceable(task), rt.now + JOIN_PATIENCE);
        return;
    }
    match idle.filter(|idle| can_take(rt, *idle, task)) {
        Some(node) => dispatch(rt, task, node),
        None => tasks::await_arguments(rt, task),
    }
}

/// A bounce names a member of the task's cell, which the executor may know better than this owner does.
fn can_take(rt: &Runtime<impl Host>, idle: PeerId, task: TaskId) -> bool {
    let Some(owned) = rt.owner.tasks.get(&task).filter(|_| rt.peers.is_willing(idle)) else { return false };
    let (depth, client) = (owned.spec.depth, owned.spec.call.options.tenant.client);
    let (node, options) = (&rt.peers.live[&idle], &owned.spec.call.options);
    let fits = node.slots >= options.milli_cpus.div_ceil(1000) && node.has(&options.process().resources);
    let is_avoided = owned.avoided.as_ref().is_some_and(|it| it.has(idle) || it.has_zone(&node.zone));
    fits && !is_avoided && balance::has_room(rt, idle, client, depth) && !balance::is_slow(rt, idle)
}

/// Without `spread`, a task stays here unless that is clearly worse.
fn least_loaded(
    rt: &mut Runtime<impl Host>,
    client: u64,
    depth: u32,
    spread: bool,
    has_values: bool,
    parents: &[PeerId],
) -> Option<PeerId> {
    let near = cells::near(rt, client);
    // A pinned task's children begin beside it, in its cell or not.
    let is_home = *near.first()? == rt.me || depth > 0 && rt.peers.is_willing(rt.me);
    let stays = !spread && is_home && balance::has_room(rt, rt.me, client, depth);
    let here = balance::pressure(rt, rt.me, client);
    if stays && (here < FULL || thrift::is_thrifty(rt, LaneId::Client(client))) {
        return Some(rt.me);
    }
    let last = rt.owner.last_node.after_a_lull(rt.now).filter(|it| !spread && near.contains(it));
    if let Some(last) = last
        .filter(|it| balance::pressure(rt, *it, client) < FULL && balance::has_room(rt, *it, client, depth))
    {
        return Some(last);
    }
    let count = near.len();
    rt.owner.turn = (rt.owner.turn + 1) % count;
    if outbox::may_batch(rt, LaneId::Client(client)) {
        let near = cheapest(rt, client, depth, spread, has_values, parents);
        let packet = 2 * PACKET_COST + VALUES_COST * u64::from(has_values);
        return or_further(rt, client, depth, near, packet).map(|(_, node)| node);
    }
    let offset = rt.random.random_range(1..count.max(2));
    let near = cells::near(rt, client);
    // Only a node with very few others to turn to comes to keep more than its share by chance.
    let home = rt.owner.home_share.excess().filter(|_| spread).map_or(0, |tasks| tasks * FULL / 4);
    let cost = |peer| balance::pressure(rt, peer, client) + home * u64::from(peer == rt.me);
    let best = |peers: &[PeerId]| {
        let open = peers.iter().filter(|peer| balance::has_room(rt, **peer, client, depth));
        open.map(|peer| (cost(*peer), *peer)).min_by_key(|(pressure, _)| *pressure)
    };
    let (there, node) = if cells::is_all_near(rt, client) {
        // Two different ones, or a node that has fallen silent would now and then have no rival.
        let other = rt.owner.turn + offset;
        let of_two = best(&[rt.owner.turn, other].map(|index| near[index % count]));
        let is_sound =
            |&(pressure, node): &(u64, PeerId)| pressure < IDLE_BUT_SLOW || !balance::is_slow(rt, node);
        of_two.filter(is_sound).or_else(|| best(near))?
    } else {
        // Of equals the first wins, so light work keeps to the processes that it has.
        let near = best(near);
        or_further(rt, client, depth, near, 0)?
    };
    let worth_the_trip = there < FULL || there * 2 < here;
    Some(if stays && !worth_the_trip { rt.me } else { node })
}

/// The best of the near members, with its cost, unless one of the next few of a large cell is better.
fn or_further(
    rt: &mut Runtime<impl Host>,
    client: u64,
    depth: u32,
    near: Option<(u64, PeerId)>,
    fare: u64,
) -> Option<(u64, PeerId)> {
    if near.is_some_and(|(cost, _)| cost < WIDEN_AT + fare) {
        return near;
    }
    let all = cells::members(rt, client);
    let further = &all[cells::near(rt, client).len()..all.len().min(cells::reach(rt))];
    let (mut best, mut turn, windows) = (near, rt.owner.wide_turn, further.len().div_ceil(WINDOW));
    for _ in 0..windows {
        turn = (turn + 1) % windows;
        let window = further[turn * WINDOW..].iter().take(WINDOW);
        let open = window.filter(|it| balance::has_room(rt, **it, client, depth));
        let costs = open.map(|peer| (balance::pressure(rt, *peer, client) + fare, *peer));
        best = best.into_iter().chain(costs).min_by_key(|(cost, _)| *cost);
        if best.is_some() {
            break;
        }
    }
    rt.owner.wide_turn = turn;
    best
}

/// The near member with the least pressure, counting what a packet to it would cost.
fn cheapest(
    rt: &Runtime<impl Host>,
    client: u64,
    depth: u32,
    spread: bool,
    has_values: bool,
    parents: &[PeerId],
) -> Option<(u64, PeerId)> {
    let ranked = cells::near(rt, client).iter().copied().enumerate();
    let in_turn = ranked.clone().skip(rt.owner.turn).chain(ranked.take(rt.owner.turn));
    // Past its share, a task that is to be spread takes a packet that is leaving anyway, and soon one of its own.
    let excess = rt.owner.home_share.excess().filter(|_| spread);
    let home = excess.map_or(0, |tasks| PACKET_COST / 2 + tasks * FULL);
    let move_cost = |peer| if peer == rt.me { home } else { VALUES_COST * u64::from(has_values) };
    let cost = |rank, peer| match peer {
        _ if parents.iter().filter(|it| **it == peer).count() >= PARENTS_TOGETHER => 2 * PACKET_COST,
        _ if peer == rt.me || rt.outbox.is_holding_for(peer) => 0,
        _ if rank <= NEAR => PACKET_COST,
        _ => 2 * PACKET_COST,
    };
    let open = in_turn.filter(|&(_, peer)| balance::has_room(rt, peer, client, depth));
    let costs =
        open.map(|(rank, it)| (balance::pressure(rt, it, client) + cost(rank, it) + move_cost(it), it));
    costs.min_by_key(|(cost, _)| *cost)
}

pub fn dispatch(rt: &mut Runtime<impl Host>, task: TaskId, node: PeerId) {
    let Some(leeway) = rt.owner.tasks.get(&task).map(|owned| choice::leeway(rt, owned, node)) else { return };
    let left = deadlines::time_left(rt, task);
    let Some(owned) = rt.owner.tasks.get_mut(&task) else { return };
    let is_pinned = owned.spec.call.options.node.is_some();
    owned.state = OwnedState::Sent(node);
    owned.avoided.iter_mut().for_each(|avoided| avoided.note_sent());
    let age_ms = match owned.spec.call.options.process().resources.is_empty() {
        true => 0,
        false => (rt.now - owned.launched_at).as_millis().try_into().unwrap_or(u32::MAX),
    };
    let mut run = Run {
        spec: owned.spec.clone(),
        attempt: owned.attempt,
        sharing: tasks::sharing(&rt.executor, owned),
        leeway,
        haste: Haste { left, is_rushed: owned.is_rushed, is_below_timeout: owned.is_below_timeout, age_ms },
        deps: Vec::with_capacity(owned.spec.call.deps.len()),
        loans: Vec::new(),
        #[cfg(feature = "debugger")]
        marker: None,
    };
    let launcher = owned.launcher;
    let mut lent = run.spec.call.args.refs.clone();
    let mut room = INLINE_TOTAL_BYTES;
    for &id in &run.spec.call.deps {
        let size = rt.objects.outcome(id).map_or(0, Outcome::size);
        agent::sending_value(rt, id, node);
        if size <= INLINE_BYTES.min(room) {
            room -= size;
            let value = objects::hand_out_argument(rt, id);
            lent.extend(value.outcome.refs());
            run.deps.push(Dep::Inline(value));
        } else {
            lent.push(id);
            run.deps.push(Dep::Lent);
        }
    }
    run.loans = lent.into_iter().flat_map(|id| objects::lend_to_child(rt, node, launcher, id)).collect();
    backups::watch_executors(rt);
    if is_pinned {
        pins::tell_of_lapse(rt, task, node);
    }
    if run.spec.call.options.life().is_some() {
        crate::actors::note_sent(rt, task, node);
    }
    rt.balance.note_sent(node, rt.now);
    if rt.me.is_guest() {
        rt.owner.last_node.note(node, rt.now);
    }
    let (is_marked, returns) = (agent::dispatching(rt, &mut run, node), run.spec.call.options.returns);
    let unstarted = (node != rt.me && run.asks_to_start()).then_some((node, run.attempt));
    rt.owner.tasks.entry(task).and_modify(|owned| owned.unstarted = unstarted);
    let lane = (!is_marked).then_some(LaneId::Client(run.spec.call.options.tenant.client));
    if run.spec.call.args.bytes.len() > large_arguments::LARGE_BYTES && node != rt.me {
        large_arguments::send_run(rt, node, run);
    } else {
        outbox::send_for(rt, lane, node, Message::Run(run));
    }
    if rt.owner.tasks[&task].is_needed {
        rt.send(node, Message::Needed(task));
    }
    agent::dispatched(rt, task, returns, node);
}

//! No retry from above mends the loss of a pending ref that an actor hands out, or of a task that nobody reads. So the
//! line of owners of such a ref, or of that task's end, is *closed*.
//!
//! Its owner appoints one other node as its *standby*: a later owner that passes no right on, and runs the call only once
//! that owner is evicted. So the standby's own loss spoils nothing, and another takes its place.
//!
//! To all others the ref is only *promised*. They get the value as owners, once the standby has it, and may promise it
//! in turn. They never run the call, so nobody waits for them. See journal/3651-a-standby-for-an-actors-refs.md.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use hopstep_protocol::actors::{ActorMessage, StandbyMessage};
use hopstep_protocol::peer::{ReturnedRefState, Transfer};
use hopstep_protocol::{Call, ObjectId, Payload, PeerId, Spec, TaskId, Ticket};
use rustc_hash::FxBuildHasher;

use super::{Object, Waiter, receipts, transfer, values};
use crate::timers::Alarm;
use crate::{Host, Runtime, actors, executor, owner};

/// In the place of an attempt's number, it says that a returned ref is only promised.
pub(super) const NO_ATTEMPT: u32 = 0;
/// A standby keeps a value at most so long, for those whom its owner has yet to reach.
const KEPT_FOR: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Lines {
    all: BTreeMap<ObjectId, Line>,
    /// Those that have their outcomes, each since when, until their standbys are let go.
    ready: BTreeMap<ObjectId, Duration>,
    /// There was no other node when some were closed.
    lacks_standbys: bool,
}

struct Line {
    /// With no arguments. It outlasts the task, as the value may be withheld for a while.
    spec: Arc<Spec>,
    role: Role,
    /// It holds the ref for others, who may come to ask.
    is_kept: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Role {
    Leads(Option<Standby>),
    StandsBy(PeerId),
    Waits,
}

#[derive(Clone, Copy, PartialEq)]
struct Standby {
    node: PeerId,
    has_answered: bool,
}

impl Line {
    fn new(spec: &Spec, role: Role) -> Self {
        let call = Call { args: Payload::default(), deps: Vec::new(), ..spec.call.clone() };
        let spec = Arc::new(Spec { call, lineage: spec.lineage.clone(), ..*spec });
        Self { spec, role, is_kept: false }
    }

    /// Of the actor, if it is a call's.
    fn handle(&self) -> Option<ObjectId> {
        self.spec.call.options.callee().map(|actor| actor.result(0))
    }

    fn is_for_end(&self, id: ObjectId) -> bool {
        !self.spec.call.results().any(|result| result == id)
    }

    fn standby(&self) -> Option<Standby> {
        if let Role::Leads(standby) = self.role { standby } else { None }
    }
}

fn send(rt: &mut Runtime<impl Host>, to: PeerId, message: StandbyMessage) {
    actors::send(rt, to, ActorMessage::Standby(message));
}

fn look_soon(rt: &mut Runtime<impl Host>) {
    rt.timers.set(Alarm::Standbys, rt.now + LOOK_EVERY);
}

fn pending_line(rt: &Runtime<impl Host>, id: ObjectId) -> Option<&Line> {
    let line = rt.objects.lines.all.get(&id)?;
    let object = rt.objects.table.get(&id)?;
    (object.owner == rt.me && object.task.is_some() && !object.is_readable()).then_some(line)
}

/// False once it can be read.
pub fn is_closed(rt: &Runtime<impl Host>, id: ObjectId) -> bool {
    pending_line(rt, id).is_some()
}

pub fn is_only_promised_to(rt: &Runtime<impl Host>, id: ObjectId, peer: PeerId) -> bool {
    pending_line(rt, id).is_some_and(|line| line.standby().is_none_or(|it| it.node != peer))
}

pub fn stands_by_for(rt: &Runtime<impl Host>, id: ObjectId, leader: PeerId) -> bool {
    rt.objects.lines.all.get(&id).is_some_and(|line| line.role == Role::StandsBy(leader))
}

/// Whether a standby has yet to say that it has one of these. A silent one is not waited for.
pub fn awaits_standby(rt: &Runtime<impl Host>, refs: &[ObjectId]) -> bool {
    let is_awaited =
        |it: Standby| !it.has_answered && rt.peers.live.get(&it.node).is_some_and(|it| !it.quiet);
    !rt.objects.lines.all.is_empty()
        && transfer::leads_to(rt, refs.iter().copied(), |id, _| {
            pending_line(rt, id).and_then(Line::standby).is_some_and(is_awaited)
        })
}

/// It takes `wanted` if it can, and `unwanted` only if it must.
fn choose(rt: &Runtime<impl Host>, wanted: Option<PeerId>, unwanted: Option<PeerId>) -> Option<PeerId> {
    let others = rt.peers.live.iter().filter(|(node, it)| **node != rt.me && !it.is_draining);
    let rank = |(&node, it): (&PeerId, &crate::cluster::peers::Node)| {
        let shares_zone = rt.peers.zone_of(node) == rt.peers.zone_of(rt.me);
        let liking = (Some(node) == unwanted, Some(node) != wanted, rt.peers.dedicated.contains(&node));
        (it.quiet, shares_zone, liking, FxBuildHasher.hash_one((rt.me, node)), node)
    };
    others.map(rank).min().map(|(.., node)| node)
}

/// For tasks that nobody is going to read. The standby gets their calls, and only those results that others of them need.
pub fn cover(rt: &mut Runtime<impl Host>, mut tasks: Vec<TaskId>, above: Option<PeerId>) {
    let Some(node) = choose(rt, None, above) else { return };
    tasks.retain(|task| {
        may_close(rt, *task) && !rt.owner[task].is_inherited() && standby_of(rt, *task).is_none()
    });
    let given = Vec::from_iter(tasks.iter().flat_map(|task| rt.owner[task].spec.call.refs()));
    let (mut needed, mut borrowed) = (Vec::new(), Vec::new());
    transfer::leads_to(rt, given.into_iter(), |id, object| {
        needed.extend(closable_task(rt, id, object));
        borrowed.extend((object.owner != rt.me).then_some(id));
        false
    });
    // No retry from above would replace one that is lost with its owner.
    borrowed.into_iter().for_each(|id| values::fetch(rt, id, None));
    let ends = Vec::from_iter(tasks.into_iter().filter_map(|task| owner::private_end(rt, task)));
    let refs = needed.into_iter().flat_map(|task| pending_refs_of(rt, task)).chain(ends).collect();
    close_refs(rt, refs, Some(node));
}

/// For a call whose actor runs here, and whose ref has been returned. Gives the standby.
pub fn cover_call(rt: &mut Runtime<impl Host>, call: TaskId) -> Option<PeerId> {
    if standby_of(rt, call).is_none() {
        // Nothing waits for its answer, so it had better be a node to which a link is open.
        let gateway = rt.host.route_to(PeerId(rt.owner[&call].spec.call.options.tenant.client));
        close(rt, vec![call], Some(choose(rt, gateway, None)?));
    }
    Some(standby_of(rt, call)?.0)
}

/// Whether it has answered too.
pub fn standby_of(rt: &Runtime<impl Host>, task: TaskId) -> Option<(PeerId, bool)> {
    let standby = pending_refs_of(rt, task).find_map(|id| rt.objects.lines.all.get(&id)?.standby());
    standby.map(|it| (it.node, it.has_answered))
}

/// Closes the lines of the pending refs that these lead to, unless a task at work here may yet return them.
#[cold]
pub fn close_lines(rt: &mut Runtime<impl Host>, refs: &[ObjectId], caller: PeerId) {
    let mut tasks = Vec::new();
    transfer::leads_to(rt, refs.iter().copied(), |id, object| {
        tasks.extend(closable_task(rt, id, object));
        false
    });
    if tasks.is_empty() {
        return;
    }
    // The value has to go to the caller's node anyway.
    let standby = choose(rt, Some(caller), None);
    // With no other node, the actor's own client is the best later owner, as the actor would end with it anyway.
    if standby.is_some() || tasks.iter().any(|task| rt.owner[task].spec.job.client() != Some(caller)) {
        close(rt, tasks, standby);
    }
}

fn closable_task<H: Host>(rt: &Runtime<H>, id: ObjectId, object: &Object<H::Agent>) -> Option<TaskId> {
    let task =
        object.task.filter(|_| object.owner == rt.me && object.outcome.is_none() && !is_closed(rt, id));
    task.filter(|task| may_close(rt, *task))
}

fn may_close(rt: &Runtime<impl Host>, task: TaskId) -> bool {
    let Some(owned) = rt.owner.get(&task) else { return false };
    let is_at_work = |maker| rt.executor.is_working(maker) && !rt.executor.is_instance(maker);
    let is_free = |id| {
        let is_anothers = rt.objects.lines.all.get(&id).is_some_and(|it| !matches!(it.role, Role::Leads(_)));
        !rt.objects.table[&id].maker.is_some_and(is_at_work)
            && !is_anothers
            && (is_closed(rt, id) || !receipts::has_other_line(rt, id, rt.me))
    };
    // An actor and its calls have one owner. So has a task that a saved job waits for at the top.
    owned.spec.depth > 0
        && owned.spec.call.options.actor().is_none()
        && !(owned.spec.joins() && owned.launcher.is_none() && owned.is_inherited())
        && !owned.cancelled
        && pending_refs_of(rt, task).all(is_free)
}

fn pending_refs_of<H: Host>(rt: &Runtime<H>, task: TaskId) -> impl Iterator<Item = ObjectId> {
    let all = rt.owner.get(&task).into_iter().flat_map(|owned| owned.results_and_end());
    all.filter(move |id| {
        rt.objects.table.get(id).is_some_and(|it| it.task == Some(task) && it.outcome.is_none())
    })
}

/// All of a task's results get the same standby, so that they are of one run.
fn close(rt: &mut Runtime<impl Host>, tasks: Vec<TaskId>, standby: Option<PeerId>) {
    close_refs(rt, tasks.into_iter().flat_map(|task| pending_refs_of(rt, task)).collect(), standby);
}

fn close_refs(rt: &mut Runtime<impl Host>, refs: BTreeSet<ObjectId>, standby: Option<PeerId>) {
    for &id in &refs {
        dismiss(rt, id);
        let Some(task) = rt.objects.table[&id].task else { continue };
        let line = Line::new(&rt.owner[&task].spec, Role::Leads(None));
        rt.objects.lines.all.entry(id).or_insert(line).role = Role::Leads(None);
        rt.objects.table.change(id, |object| _ = object.receipts.get_or_insert_default());
    }
    if !refs.is_empty() {
        appoint(rt, standby, &Vec::from_iter(refs));
    }
    look_soon(rt);
}

fn appoint(rt: &mut Runtime<impl Host>, node: Option<PeerId>, refs: &[ObjectId]) {
    let Some(node) = node else { return rt.objects.lines.lacks_standbys = true };
    let set = |rt: &mut Runtime<_>, standby| {
        refs.iter().for_each(|id| {
            _ = rt.objects.lines.all.entry(*id).and_modify(|it| it.role = Role::Leads(standby))
        })
    };
    set(rt, Some(Standby { node, has_answered: false }));
    // A call that is too large for a message has none.
    let handles = refs.iter().filter_map(|id| rt.objects.lines.all.get(id)?.handle()).collect();
    let Ok(transfer) = transfer::transfer_to_standby(rt, node, refs, handles) else { return set(rt, None) };
    let lent = Vec::from_iter(transfer.loans.iter().map(|loan| loan.object));
    send(rt, node, StandbyMessage::Appoint(refs.to_vec(), transfer));
    actors::tell_whose(rt, node, lent);
}

/// A closed ref has its outcome. The pending refs inside that go the same way, and get there first.
pub(super) fn note_resolved(rt: &mut Runtime<impl Host>, id: ObjectId) {
    let Some(line) = rt.objects.lines.all.get(&id) else { return };
    rt.objects.lines.ready.extend((line.role != Role::Waits).then_some((id, rt.now)));
    // It has ended as its owner was evicted, so it had no retry left.
    if let Role::StandsBy(leader) = line.role
        && rt.peers.is_gone(leader)
        && line.is_for_end(id)
    {
        return executor::report_lost_child(rt, &line.spec.clone(), leader);
    }
    let (standby, mut tasks) = (line.standby().map(|it| it.node), Vec::new());
    if line.role != Role::Waits {
        transfer::leads_to(rt, [id].into_iter(), |id, object| {
            tasks.extend(closable_task(rt, id, object));
            false
        });
        close(rt, tasks, standby);
    }
}

/// The peers that a promised ref can be had from. The last is asked first.
fn sources(rt: &Runtime<impl Host>, line: &Line) -> Vec<PeerId> {
    let others = match line.role {
        Role::Leads(standby) => Vec::from_iter(standby.map(|it| it.node)),
        Role::StandsBy(leader) => vec![leader],
        Role::Waits => {
            rt.owner.get(&line.spec.call.task).map(|it| it.earlier_owners(rt.me).to_vec()).unwrap_or_default()
        }
    };
    others.into_iter().chain([rt.me]).collect()
}

pub(super) fn promise(rt: &Runtime<impl Host>, id: ObjectId) -> Option<ReturnedRefState> {
    let line = pending_line(rt, id)?;
    Some(ReturnedRefState::Pending {
        spec: line.spec.clone(),
        line: sources(rt, line),
        attempt: NO_ATTEMPT,
        retries_used: 0,
        is_joining: false,
        left: None,
        #[cfg(feature = "debugger")]
        debug: Default::default(),
    })
}

pub(super) fn note_promised(rt: &mut Runtime<impl Host>, id: ObjectId, spec: &Spec) {
    rt.objects.lines.all.entry(id).or_insert_with(|| Line::new(spec, Role::Waits));
}

pub(super) fn tell_sources(rt: &mut Runtime<impl Host>, to: PeerId, id: ObjectId) {
    if let Some(line) = pending_line(rt, id).filter(|_| is_only_promised_to(rt, id, to)) {
        let sources = sources(rt, line);
        send(rt, to, StandbyMessage::Sources(id, sources));
    }
}

fn tell_all_sources(rt: &mut Runtime<impl Host>, id: ObjectId) {
    let waiters = rt.objects.table.get(&id).into_iter().flat_map(|it| &it.waiters);
    let promised = waiters.filter(|it| matches!(it, Waiter::LaterOwner(_))).filter_map(|it| it.peer());
    Vec::from_iter(promised).into_iter().for_each(|peer| tell_sources(rt, peer, id));
}

pub fn on_standby_message(rt: &mut Runtime<impl Host>, from: PeerId, message: StandbyMessage) {
    match message {
        StandbyMessage::Dropped(id) => receipts::take_give_up(rt, from, id),
        _ if from.is_guest() => {}
        StandbyMessage::Covers(parent, standby) => executor::take_cover(rt, from, parent, standby),
        StandbyMessage::Sources(id, mut sources) => {
            sources.retain(|source| *source != rt.me);
            sources.push(rt.me);
            let task = pending_line(rt, id).filter(|it| it.role == Role::Waits).map(|it| it.spec.call.task);
            if task.is_some_and(|task| rt.owner.replace_owners(task, from, sources)) {
                tell_all_sources(rt, id);
            }
        }
        _ if rt.me.is_guest() => {}
        StandbyMessage::Appoint(refs, transfer) => stand_by(rt, from, refs, transfer),
        StandbyMessage::StandsBy(refs) => {
            for id in refs {
                if let Some(Line { role: Role::Leads(Some(standby)), .. }) = rt.objects.lines.all.get_mut(&id)
                {
                    standby.has_answered |= standby.node == from;
                    executor::note_covered(rt, rt.objects.lines.all[&id].spec.call.task, from);
                }
            }
            actors::send_held_answers(rt);
        }
        StandbyMessage::Resigns(id) if has_standby(rt, id, from) => replace(rt, vec![id]),
        StandbyMessage::Dismiss(id) if stands_by_for(rt, id, from) => stand_down(rt, id),
        StandbyMessage::Resigns(_) | StandbyMessage::Dismiss(_) => {}
    }
}

fn has_standby(rt: &Runtime<impl Host>, id: ObjectId, node: PeerId) -> bool {
    rt.objects.lines.all.get(&id).and_then(Line::standby).is_some_and(|it| it.node == node)
}

fn stand_by(rt: &mut Runtime<impl Host>, leader: PeerId, refs: Vec<ObjectId>, transfer: Transfer) {
    // What was only promised has come with no arguments.
    for &id in &refs {
        if let Some(task) =
            pending_line(rt, id).filter(|it| it.role == Role::Waits).map(|it| it.spec.call.task)
        {
            rt.objects.table.change(id, |object| (object.owner, object.task) = (leader, None));
            owner::prune_inherited(rt, Some(task));
        }
    }
    transfer::accept_transfer(rt, leader, None, Some(Ticket::NONE), transfer);
    for &id in &refs {
        let object = rt.objects.table.get(&id).filter(|it| it.outcome.is_none() && it.owner == rt.me);
        let Some(task) = object.and_then(|it| it.task).filter(|task| rt.owner.contains_key(task)) else {
            continue;
        };
        let line = Line { is_kept: true, ..Line::new(&rt.owner[&task].spec, Role::StandsBy(leader)) };
        let handle = line.handle();
        if !rt.objects.lines.all.insert(id, line).is_some_and(|old| old.is_kept) {
            handle.into_iter().chain([id]).for_each(|id| values::retain(rt, id));
        }
        rt.objects.table.change(id, |object| _ = object.receipts.get_or_insert_default());
    }
    send(rt, leader, StandbyMessage::StandsBy(refs));
    look_soon(rt);
}

/// From now on the ref is only promised to this node, if anything else here wants it.
fn stand_down(rt: &mut Runtime<impl Host>, id: ObjectId) {
    let Some(line) = rt.objects.lines.all.get_mut(&id) else { return };
    let (task, was_kept) = (line.spec.call.task, std::mem::take(&mut line.is_kept));
    let handle = line.handle();
    line.role = Role::Waits;
    // It may be the one that sees the task through, if the ref has come back to it.
    if rt.owner.get(&task).is_some_and(|owned| owned.is_inherited()) {
        rt.owner.forbid_to_run(task);
        owner::drop_end(rt, task, id);
    } else if rt.owner.contains_key(&task) {
        (line.role, rt.objects.lines.lacks_standbys) = (Role::Leads(None), true);
    }
    if was_kept {
        values::release_all(rt, handle.into_iter().chain([id]));
    }
}

fn dismiss(rt: &mut Runtime<impl Host>, id: ObjectId) {
    let Some(line) = rt.objects.lines.all.get_mut(&id) else { return };
    let Some(Standby { node, .. }) = line.standby() else { return };
    line.role = Role::Leads(None);
    if !rt.peers.is_gone(node) {
        send(rt, node, StandbyMessage::Dismiss(id));
    }
    receipts::stop_awaiting(rt, node, id);
}

fn replace(rt: &mut Runtime<impl Host>, mut refs: Vec<ObjectId>) {
    refs.iter().for_each(|id| dismiss(rt, *id));
    refs.retain(|id| is_closed(rt, *id));
    if !refs.is_empty() {
        appoint(rt, choose(rt, None, None), &refs);
    }
    refs.into_iter().for_each(|id| tell_all_sources(rt, id));
}

fn lines_where(rt: &Runtime<impl Host>, is_meant: impl Fn(ObjectId, &Line) -> bool) -> Vec<ObjectId> {
    rt.objects.lines.all.iter().filter(|(id, line)| is_meant(**id, line)).map(|(id, _)| *id).collect()
}

/// Two nodes that lose their channel while the voters hear both part. With no lease, either may be about to be evicted.
pub(super) fn lose_peer(rt: &mut Runtime<impl Host>, peer: PeerId) {
    let (is_gone, has_lease) = (rt.peers.is_gone(peer), rt.host.has_lease());
    let has_left = |it: Standby| it.node == peer && (is_gone || has_lease || !it.has_answered);
    let mut alone = lines_where(rt, |_, line| line.standby().is_some_and(has_left));
    for id in lines_where(rt, |_, line| line.role == Role::StandsBy(peer)) {
        if is_gone {
            rt.objects.lines.all.entry(id).and_modify(|line| line.role = Role::Leads(None));
            alone.push(id);
        } else if has_lease {
            resign(rt, peer, id);
        }
    }
    if !alone.is_empty() {
        replace(rt, alone);
        actors::send_held_answers(rt);
    }
}

fn resign(rt: &mut Runtime<impl Host>, leader: PeerId, id: ObjectId) {
    stand_down(rt, id);
    send(rt, leader, StandbyMessage::Resigns(id));
}

/// For a task that nobody reads, and that is debugged from now on. Its standby would run it beside a pause.
pub fn uncover(rt: &mut Runtime<impl Host>, task: TaskId) {
    let is_covered = |id: &ObjectId| rt.objects.lines.all.get(id).is_some_and(|it| it.standby().is_some());
    let refs = Vec::from_iter(pending_refs_of(rt, task).filter(is_covered));
    if refs.iter().any(|id| rt.objects.lines.all[id].is_for_end(*id)) {
        refs.into_iter().for_each(|id| dismiss(rt, id));
        executor::note_uncovered(rt, task);
    }
}

/// For jobs that are over. Their leaders may not be there to say so.
pub fn stop_standing_by<H: Host>(rt: &mut Runtime<H>, is_over: impl Fn(&Runtime<H>, &Spec) -> bool) {
    let over = lines_where(rt, |_, line| matches!(line.role, Role::StandsBy(_)) && is_over(rt, &line.spec));
    over.into_iter().for_each(|id| stand_down(rt, id));
}

pub fn look_at_standbys(rt: &mut Runtime<impl Host>) {
    if rt.peers.live.get(&rt.me).is_some_and(|it| it.is_draining) {
        for id in lines_where(rt, |_, line| matches!(line.role, Role::StandsBy(_))) {
            if let Role::StandsBy(leader) = rt.objects.lines.all[&id].role {
                resign(rt, leader, id);
            }
        }
    }
    for (id, since) in Vec::from_iter(rt.objects.lines.ready.iter().map(|(id, since)| (*id, *since))) {
        let (Line { role, is_kept, .. }, is_old) = (&rt.objects.lines.all[&id], rt.now >= since + KEPT_FOR);
        match *role {
            _ if is_closed(rt, id) => {}
            Role::Leads(Some(it)) if is_old || !is_lent_beside(rt, id, it.node) => dismiss(rt, id),
            Role::Leads(Some(_)) => {}
            _ if is_old || !is_kept => {
                stand_down(rt, id);
                rt.objects.lines.ready.remove(&id);
            }
            _ => {}
        }
    }
    if rt.objects.lines.lacks_standbys && choose(rt, None, None).is_some() {
        rt.objects.lines.lacks_standbys = false;
        replace(rt, lines_where(rt, |id, line| line.role == Role::Leads(None) && is_closed(rt, id)));
    }
    if !rt.objects.lines.all.is_empty() && !rt.me.is_guest() {
        look_soon(rt);
    }
}

/// Whether another peer than its standby may have yet to get the value.
fn is_lent_beside(rt: &Runtime<impl Host>, id: ObjectId, standby: PeerId) -> bool {
    rt.objects.loans.iter().any(|(peer, loans)| *peer != standby && loans.contains_key(&id))
        || rt.objects.unclaimed.values().any(|kept| kept.contains(&id))
}

#[inline]
pub fn forget_line(rt: &mut Runtime<impl Host>, id: ObjectId) {
    if !rt.objects.lines.all.is_empty() {
        dismiss(rt, id);
        rt.objects.lines.all.remove(&id);
        rt.objects.lines.ready.remove(&id);
    }
}

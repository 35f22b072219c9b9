//! The owner's side of an actor: its creation, its restarts and its end.
//!
//! A lost channel does not show that an instance has ended. So a restart waits for its node's word, or its eviction.

use std::collections::BTreeSet;
use std::time::Duration;

use hopstep_protocol::actors::{ActorMessage, Name, Place, Seeker};
use hopstep_protocol::peer::{Abort, Loan, Provenance, Verdict};
use hopstep_protocol::{Blob, Call, Failure, JobId, ObjectId, Outcome, PeerId, TaskId, Ticket, WorkerId};

use super::wills::{self, Then};
use super::{heirs, names, routes, send};
use crate::timers::Alarm;
use crate::{Host, Runtime, blobs, executor, objects, owner};

pub(super) const KILLED: &str = "it was killed by kill()";
const HOLDERS_COME_WITHIN: Duration = Duration::from_secs(10);
const LOOK_FOR_VALUES: Duration = Duration::from_millis(100);
const LOOK_FOR_LEASE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Life {
    name: Option<Name>,
    is_registered: bool,
    /// Where an instance may still be.
    last_node: Option<PeerId>,
    /// How many `Stop`s that node has yet to answer.
    stops: u32,
    /// The task or the instance that made it.
    maker: Option<Ticket>,
    /// The number of the latest change to its will, once it has one.
    will: Option<u64>,
    /// The refs that its arguments lead to, and that were pending when that was drawn up.
    lacks: Vec<ObjectId>,
    /// The plain job of the task that made it.
    job: Option<JobId>,
}

pub(super) fn create(rt: &mut Runtime<impl Host>, worker: WorkerId, by: Ticket, call: Call) {
    let (actor, maker) = (call.task, Some(by).filter(|by| *by != Ticket::CLIENT));
    rt.actors.made.extend(maker.map(|maker| (maker, actor)));
    let spec = maker.and_then(|maker| rt.executor.get(&maker)).map(|attempt| &attempt.spec);
    let job =
        spec.filter(|it| !it.is_for_saved_job() && !it.call.options.tenant.is_for_actor).map(|it| it.job);
    // No trail leads to an actor, so the client's departure must be told to every node.
    job.into_iter().for_each(|_| executor::note_broken(rt, by));
    own(rt, call, Life { maker, job, ..Life::default() });
    objects::grant(rt, worker, actor.result(0));
}

/// A task's actors end if it is cut short, as its retry would make them again. As in Ray, they outlive a plain cancel.
#[inline]
pub fn note_given_up(rt: &mut Runtime<impl Host>, ticket: Ticket, verdict: Option<&Verdict>) {
    if rt.actors.made.is_empty() {
        return;
    }
    let attempt = &rt.executor[&ticket];
    let is_killed = match verdict {
        Some(Verdict::Failed(Failure::Cancelled, _)) => attempt.cancel_mode.is_forced,
        Some(Verdict::Failed(failure, _)) => {
            matches!(failure, Failure::Crashed | Failure::OutOfMemory | Failure::TimedOut)
        }
        _ => true,
    };
    if is_killed && attempt.spec.call.options.actor().is_none() {
        end_made_by(rt, ticket, "the task that made it has lost its process");
    }
}

pub(super) fn end_made_by(rt: &mut Runtime<impl Host>, maker: Ticket, why: &str) {
    let made = rt.actors.made.range((maker, TaskId { origin: 0, serial: 0 })..);
    let made = Vec::from_iter(made.take_while(|(its, _)| *its == maker).map(|(_, actor)| *actor));
    made.into_iter().for_each(|actor| end(rt, actor, why));
}

/// Actors that hold each other's handles would otherwise last as long as their node.
pub fn end_actors_of<H: Host>(rt: &mut Runtime<H>, has_departed: impl Fn(&Runtime<H>, JobId) -> bool) {
    let its = rt.actors.lives.iter().filter(|(_, life)| life.job.is_some_and(|job| has_departed(rt, job)));
    Vec::from_iter(its.map(|(actor, _)| *actor))
        .into_iter()
        .for_each(|it| end(rt, it, "its client has ended"));
}

pub(super) fn create_detached(rt: &mut Runtime<impl Host>, worker: WorkerId, call: Call) {
    let handle = call.task.result(0);
    match rt.actors.names.registrar.filter(|registrar| *registrar != rt.me) {
        Some(owner) => {
            let blobs = code_of(rt, &call);
            // Its maker may exit as soon as the actor is registered.
            let mut values = Vec::new();
            let loans = wills::add_values(rt, &call, &mut values)
                .into_iter()
                .map(|id| objects::lend(rt, owner, id))
                .collect();
            send(rt, owner, ActorMessage::Keep { call: Box::new(call), blobs, loans, values });
            objects::borrow(rt, owner, Loan { object: handle, owner, provenance: Provenance::Original });
        }
        None => {
            own(rt, call, Life::default());
            owner::await_arguments(rt, handle.0);
            deposit_will(rt, handle.0);
        }
    }
    objects::grant(rt, worker, handle);
}

pub(super) fn keep(
    rt: &mut Runtime<impl Host>,
    from: PeerId,
    mut call: Call,
    code: Vec<Blob>,
    loans: Vec<Loan>,
    values: Vec<(ObjectId, Outcome)>,
) {
    let handle = call.task.result(0);
    let is_known = rt.objects.contains_key(&handle) || rt.owner.contains_key(&call.task);
    if rt.me.is_guest() || is_known || call.options.life().is_none() || call.options.returns != 1 {
        return;
    }
    call.options.tenant.user = names::user_of(rt, from, &call.options.tenant.user).into();
    loans.into_iter().for_each(|loan| objects::borrow(rt, from, loan));
    objects::load_stored(rt, values);
    own(rt, call, Life::default());
    owner::await_arguments(rt, handle.0);
    code.into_iter().for_each(|blob| blobs::store_blob(rt, blob));
    deposit_will(rt, handle.0);
    objects::lend(rt, from, handle);
}

pub(super) fn code_of(rt: &Runtime<impl Host>, call: &Call) -> Vec<Blob> {
    [call.code, call.function.group].iter().filter_map(|id| rt.blobs.get(*id).cloned()).collect()
}

/// Whether this is an actor that is owned here, and would get an heir if this node left.
pub fn is_heritable(rt: &Runtime<impl Host>, actor: TaskId) -> bool {
    rt.actors.lives.get(&actor).is_some_and(|life| life.will.is_some())
        && rt.owner.get(&actor).is_some_and(|owned| owned.peer() != Some(rt.me))
}

/// The loans of values that wills hold, each with the node of its actor's instance. That node has fetched them.
pub fn loans_in_wills(rt: &Runtime<impl Host>) -> BTreeSet<(PeerId, ObjectId)> {
    let placed =
        rt.actors.lives.keys().filter(|actor| is_heritable(rt, **actor)).map(|actor| &rt.owner[actor]);
    let loans =
        placed.filter_map(|owned| Some((owned.peer()?, &owned.spec.call))).flat_map(|(node, call)| {
            let inner = call.deps.iter().filter_map(|id| rt.objects.outcome(*id)).flat_map(Outcome::refs);
            let inner = inner.chain(&call.args.refs).filter(|id| rt.objects.is_stored(**id));
            inner.chain(call.deps.iter().filter(|id| !rt.objects.is_pending(**id))).map(move |id| (node, *id))
        });
    loans.collect()
}

/// For an attempt whose channel is lost. True if it is a detached actor's, whose node is asked whether it goes on.
pub fn claims_again(rt: &mut Runtime<impl Host>, actor: TaskId, node: PeerId) -> bool {
    let may_go_on = is_detached(rt, actor) && !rt.peers.is_gone(node);
    if may_go_on {
        send(rt, node, ActorMessage::Claim { actor, epoch: rt.owner[&actor].attempt });
    }
    may_go_on
}

/// An order to end the instance may have been lost with the channel.
pub(super) fn settle_doubt(rt: &mut Runtime<impl Host>, node: PeerId, actor: TaskId) {
    match rt.owner.get(&actor) {
        Some(owned) if owned.peer() == Some(node) => _ = claims_again(rt, actor, node),
        Some(_) => {}
        None => send(rt, node, ActorMessage::Stop { actor, restarts: false, is_forced: true }),
    }
}

/// For an heir. The actor has had its name, and may have an instance on that node.
pub(super) fn own_again(rt: &mut Runtime<impl Host>, call: Call, last_node: Option<PeerId>) {
    own(rt, call, Life { is_registered: true, last_node, ..Life::default() });
}

fn own(rt: &mut Runtime<impl Host>, call: Call, life: Life) {
    let (actor, user) = (call.task, call.options.tenant.user.to_string());
    let name = call.options.life().and_then(|life| life.name.clone()).map(|name| Name { user, ..name });
    rt.actors.lives.insert(actor, Life { name, ..life });
    rt.actors.routes.entry(actor).or_default();
    owner::own_for_actor(rt, call);
    register(rt, actor);
}

fn register(rt: &mut Runtime<impl Host>, actor: TaskId) {
    let life = &rt.actors.lives[&actor];
    if let Some((name, registrar)) = life.name.clone().zip(rt.actors.names.registrar) {
        let message = if life.is_registered { ActorMessage::Restore } else { ActorMessage::Register };
        names::tell(rt, registrar, message(name, actor));
    }
}

pub(super) fn register_all(rt: &mut Runtime<impl Host>) {
    Vec::from_iter(rt.actors.lives.keys().copied()).into_iter().for_each(|actor| register(rt, actor));
}

pub(super) fn take_name(rt: &mut Runtime<impl Host>, from: PeerId, actor: TaskId, is_granted: bool) {
    let life = rt.actors.lives.get_mut(&actor).filter(|_| rt.actors.names.registrar == Some(from));
    let Some(life) = life else { return };
    life.is_registered = is_granted;
    if !is_granted {
        return end(rt, actor, "another actor has its name");
    }
    rt.owner.unblock(actor);
    deposit_will(rt, actor);
}

/// A detached actor gets one as soon as it has its name, and another as the values of its arguments' refs come.
pub(super) fn deposit_will(rt: &mut Runtime<impl Host>, actor: TaskId) {
    let has_name = |life: &&Life| life.name.is_none() || life.is_registered;
    let Some(life) = rt.actors.lives.get(&actor).filter(|it| has_name(it) && is_detached(rt, actor)) else {
        return;
    };
    if life.will.is_none() || life.lacks.iter().any(|id| !rt.objects.is_pending(*id)) {
        let (call, mut values) = (rt.owner[&actor].spec.call.clone(), Vec::new());
        let mut lacks = wills::add_values(rt, &call, &mut values);
        lacks.retain(|id| rt.objects.is_pending(*id) && !super::is_handle(rt, *id));
        lacks.iter().for_each(|id| objects::fetch(rt, *id, None));
        // Its node borrows them from this one, which may now leave.
        if let Some(node) = rt.owner[&actor].peer() {
            send(rt, node, ActorMessage::Fetch(values.iter().map(|(id, _)| *id).collect()));
        }
        objects::load_stored(rt, values);
        let number = wills::deposit(rt, actor);
        rt.actors.lives.entry(actor).and_modify(|it| (it.will, it.lacks) = (Some(number), lacks));
    }
    if !rt.actors.lives[&actor].lacks.is_empty() {
        rt.timers.set(Alarm::Actors, rt.now + LOOK_FOR_VALUES);
    }
}

pub(super) fn complete_wills(rt: &mut Runtime<impl Host>) {
    let lacking = rt.actors.lives.iter().filter(|(_, life)| !life.lacks.is_empty());
    Vec::from_iter(lacking.map(|(actor, _)| *actor)).into_iter().for_each(|actor| deposit_will(rt, actor));
}

pub(super) fn with_wills(rt: &Runtime<impl Host>) -> Vec<TaskId> {
    rt.actors.lives.iter().filter(|(_, life)| life.will.is_some()).map(|(actor, _)| *actor).collect()
}

pub(super) fn must_wait(rt: &mut Runtime<impl Host>, actor: TaskId) -> bool {
    let Some(life) = rt.actors.lives.get_mut(&actor) else { return false };
    life.last_node.take_if(|node| rt.peers.is_gone(*node));
    let waits = life.last_node.is_some() || life.name.is_some() && !life.is_registered;
    stop_once(rt, actor);
    routes::note_killed(rt, actor, u32::MAX);
    deposit_will(rt, actor);
    // An owner that has been evicted may have an heir.
    let lacks_lease = is_detached(rt, actor) && rt.owner[&actor].attempt > 1 && !rt.host.has_lease();
    if lacks_lease {
        rt.timers.set(Alarm::Unplaceable(actor), rt.now + LOOK_FOR_LEASE);
    }
    waits || lacks_lease
}

pub(super) fn is_detached(rt: &Runtime<impl Host>, actor: TaskId) -> bool {
    rt.owner.get(&actor).and_then(|it| it.spec.call.options.life()).is_some_and(|life| life.is_detached)
}

pub fn note_sent(rt: &mut Runtime<impl Host>, actor: TaskId, node: PeerId) {
    let Some(life) = rt.actors.lives.get_mut(&actor) else { return };
    if life.last_node.replace(node) != Some(node) {
        life.stops = 0;
    }
    if life.will.is_some() {
        let number = wills::note_move(rt, actor, rt.owner[&actor].attempt, node);
        rt.actors.lives.entry(actor).and_modify(|life| life.will = Some(number));
    }
}

/// Stops an instance so that it can restart, unless that order is on its way.
pub(super) fn stop_once(rt: &mut Runtime<impl Host>, actor: TaskId) {
    if rt.actors.lives.get(&actor).is_some_and(|life| life.stops == 0) {
        stop(rt, actor, true, true);
    }
}

fn stop(rt: &mut Runtime<impl Host>, actor: TaskId, restarts: bool, is_forced: bool) {
    if let Some(Life { last_node: Some(node), stops, .. }) = rt.actors.lives.get_mut(&actor) {
        *stops += 1;
        let node = *node;
        send(rt, node, ActorMessage::Stop { actor, restarts, is_forced });
    }
}

pub(super) fn note_stopped(rt: &mut Runtime<impl Host>, from: PeerId, actor: TaskId) {
    let Some(life) = rt.actors.lives.get_mut(&actor).filter(|it| it.last_node == Some(from)) else { return };
    life.stops = life.stops.saturating_sub(1);
    // The node may have given the attempt back before the order came, and have been sent it again.
    if life.stops == 0 && rt.owner.get(&actor).is_none_or(|owned| owned.peer() != Some(from)) {
        life.last_node = None;
        rt.owner.unblock(actor);
    }
}

pub(super) fn lose_node(rt: &mut Runtime<impl Host>, node: PeerId) {
    // The registrar lends a named actor's handle in its own name. Its borrowers now seek the owner.
    let named = rt.actors.lives.iter().filter(|(_, life)| life.is_registered && !node.is_guest());
    let unheld = named
        .map(|(actor, _)| actor.result(0))
        .filter(|id| rt.objects.get(id).is_some_and(|it| it.ref_count == 0));
    for handle in Vec::from_iter(unheld) {
        if rt.timers.set(Alarm::Release(handle), rt.now + HOLDERS_COME_WITHIN) {
            objects::retain(rt, handle);
        }
    }
    for (&actor, life) in rt.actors.lives.iter_mut().filter(|(_, life)| life.last_node == Some(node)) {
        life.stops = 0;
        rt.owner.unblock(actor);
    }
}

pub(super) fn note_started(
    rt: &mut Runtime<impl Host>,
    node: PeerId,
    actor: TaskId,
    epoch: u32,
    concurrency: u32,
) {
    if rt.owner.get(&actor).is_some_and(|owned| owned.peer() == Some(node) && owned.attempt == epoch) {
        let client = rt.me.is_guest().then(|| (rt.me, rt.host.gateway()));
        routes::set_place(rt, actor, Place::At { node, epoch, concurrency, client });
    }
}

pub(super) fn end(rt: &mut Runtime<impl Host>, actor: TaskId, why: &str) {
    stop(rt, actor, false, why == KILLED);
    owner::fail(rt, actor, Outcome::Failed(Failure::ActorDied, why.into()));
    // Its name may be asked for again in this very turn.
    bury_if_ended(rt, actor);
}

/// Its last handle has gone.
pub(super) fn end_unused(rt: &mut Runtime<impl Host>, actor: TaskId) {
    if rt.actors.lives.contains_key(&actor) {
        owner::abort_task(rt, actor, Abort::Abandoned);
    }
}

pub(super) fn bury_if_ended(rt: &mut Runtime<impl Host>, actor: TaskId) {
    if rt.owner.contains_key(&actor) {
        return;
    }
    let Some(life) = rt.actors.lives.remove(&actor) else { return };
    life.maker.into_iter().for_each(|maker| _ = rt.actors.made.remove(&(maker, actor)));
    if life.will.is_some() {
        wills::revoke(rt, actor);
        heirs::note_revoked(rt, actor);
    }
    if let Some((name, registrar)) = life.name.zip(rt.actors.names.registrar) {
        names::tell(rt, registrar, ActorMessage::Unregister(name, actor));
    }
    let why = match rt.objects.outcome(actor.result(0)) {
        Some(Outcome::Failed(_, why)) => why.clone(),
        _ => "its class or an argument of its constructor could not be had".into(),
    };
    routes::set_place(rt, actor, Place::Dead(why));
}

/// At once, if it has none.
pub(super) fn once_will_is_noted(rt: &mut Runtime<impl Host>, actor: TaskId, then: Then) {
    let will = rt.actors.lives.get(&actor).and_then(|life| life.will);
    wills::once_noted(rt, will.unwrap_or(0), then);
}

pub(super) fn lend_handle(rt: &mut Runtime<impl Host>, to: PeerId, actor: TaskId, seeker: Seeker) {
    let life = rt.owner.get(&actor).filter(|_| !to.is_guest()).and_then(|it| it.spec.call.options.life());
    let description = life.map(|life| life.description.clone());
    let found = description.map(|description| (objects::lend(rt, to, actor.result(0)), description));
    send(rt, to, ActorMessage::Found(seeker, found));
}

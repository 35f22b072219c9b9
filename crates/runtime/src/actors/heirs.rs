//! When a detached actor's owner is evicted, the oldest node that is left is its *heir*.
//!
//! The heir has the will as a deputy, or gets one from the instance's node. It then *claims* the instance, which answers
//! its callers all the while.
//!
//! A lost channel ends no running instance. It is *in doubt*, and answers nobody, until its owner or an heir claims it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hopstep_protocol::actors::{ActorMessage, Will, WillChange};
use hopstep_protocol::peer::{Message, Provenance, Transfer, Verdict};
use hopstep_protocol::{Failure, ObjectId, PeerId, TaskId, Ticket};

use super::{lives, mailboxes, send, wills};
use crate::{Host, Runtime, blobs, executor, objects};

const MOST_REMEMBERED: usize = 4096;

#[derive(Default)]
pub(super) struct Heirs {
    /// Each with its owner. They hold the refs that they were lent.
    wills: BTreeMap<TaskId, (PeerId, Box<Will>)>,
    /// The youngest node that has spoken as an owner.
    owner: Option<PeerId>,
    /// From nodes that heard of an eviction before this one did.
    offers: Vec<(PeerId, Will)>,
    /// Those here that their wills name.
    instances: BTreeMap<TaskId, Ticket>,
    /// The latest wills that were revoked, as an instance's node may yet send one.
    revoked: VecDeque<TaskId>,
    /// The latest actors whose instances here have ended for good, as an heir may yet claim one.
    exited: VecDeque<TaskId>,
    /// The same for all instances that have run here, each with its epoch.
    ran: VecDeque<(TaskId, u32)>,
    in_doubt: BTreeSet<TaskId>,
}

fn remember<T>(latest: &mut VecDeque<T>, actor: T) {
    latest.drain(..(latest.len() + 1).saturating_sub(MOST_REMEMBERED));
    latest.push_back(actor);
}

pub(super) fn note_revoked(rt: &mut Runtime<impl Host>, actor: TaskId) {
    remember(&mut rt.actors.heirs.revoked, actor);
}

pub(super) fn wills_held<H: Host>(rt: &Runtime<H>) -> impl Iterator<Item = TaskId> {
    rt.actors.heirs.wills.keys().copied()
}

/// A younger node acts as the owner only once it has heard of the older one's eviction, which may be news here.
fn succeeds(rt: &Runtime<impl Host>, node: PeerId, owner: PeerId) -> bool {
    let first = rt.actors.names.by_age().find(|it| [node, owner].contains(it));
    !node.is_guest() && (rt.peers.is_gone(owner) || first == Some(owner))
}

fn refs_of(will: &Will) -> impl Iterator<Item = ObjectId> {
    will.loans.iter().map(|loan| loan.object)
}

fn keep(rt: &mut Runtime<impl Host>, from: PeerId, will: &Will) {
    if let Some((client, gateway)) = will.client.filter(|(client, _)| rt.host.route_to(*client).is_none()) {
        rt.host.route_hint(client, gateway);
    }
    for loan in &will.loans {
        objects::borrow(rt, from, *loan);
        objects::retain(rt, loan.object);
    }
    // A will names only one client.
    super::ask_whose(rt, refs_of(will).collect());
}

fn discard(rt: &mut Runtime<impl Host>, actor: TaskId) {
    if let Some((_, will)) = rt.actors.heirs.wills.remove(&actor) {
        objects::release_all(rt, refs_of(&will));
        note_revoked(rt, actor);
    }
}

pub(super) fn take_change(rt: &mut Runtime<impl Host>, from: PeerId, number: u64, change: WillChange) {
    if rt.me.is_guest() || from.is_guest() {
        return;
    }
    let deposit = if let WillChange::Deposit(will) = &change { Some(&**will) } else { None };
    deposit.into_iter().for_each(|will| keep(rt, from, will));
    if rt.actors.heirs.owner.is_some_and(|owner| !succeeds(rt, from, owner)) {
        return objects::release_all(rt, deposit.into_iter().flat_map(refs_of));
    }
    rt.actors.heirs.owner = Some(from);
    match change {
        WillChange::Deposit(will) => {
            let old = rt.actors.heirs.wills.insert(will.call.task, (from, will));
            old.into_iter().for_each(|(_, will)| objects::release_all(rt, refs_of(&will)));
        }
        WillChange::Moved { actor, epoch, node } => {
            rt.actors
                .heirs
                .wills
                .entry(actor)
                .and_modify(|(_, it)| (it.epoch, it.node) = (epoch, Some(node)));
        }
        WillChange::Revoke(actor) => discard(rt, actor),
        WillChange::Only(mut actors) => {
            actors.sort_unstable();
            let stale = Vec::from_iter(wills_held(rt).filter(|actor| actors.binary_search(actor).is_err()));
            stale.into_iter().for_each(|actor| discard(rt, actor));
        }
    }
    send(rt, from, ActorMessage::Noted(number));
}

/// After the loss of a node, or of the channel to one.
pub(super) fn seek_heirs(rt: &mut Runtime<impl Host>) {
    let Some(heir) = rt.actors.names.registrar else { return };
    let ownerless = rt.actors.heirs.wills.iter().filter(|(_, (owner, _))| rt.peers.is_gone(*owner));
    let ownerless = Vec::from_iter(ownerless.map(|(actor, _)| *actor));
    if heir == rt.me {
        for actor in ownerless {
            // First, or the new deputies would hear that this will is revoked.
            wills::want_deputies(rt);
            rt.actors.heirs.wills.remove(&actor).into_iter().for_each(|(_, will)| inherit(rt, *will));
        }
        take_offers(rt);
    } else if !ownerless.is_empty() {
        // The heir then says which wills still hold, though it may have none.
        send(rt, heir, ActorMessage::Noted(0));
    }
    for instance in Vec::from_iter(rt.actors.heirs.instances.values().copied()) {
        if outlives_loss(rt, instance) && rt.peers.is_gone(rt.executor[&instance].owner) {
            let attempt = &rt.executor[&instance];
            let (call, place) = (attempt.spec.call.clone(), (attempt.number, Some(rt.me)));
            let values = attempt.deps.iter().flatten().map(|value| value.outcome.clone());
            let values = call.deps.iter().copied().zip(values).collect();
            let will = wills::draw_up(rt, heir, call, values, place);
            send(rt, heir, ActorMessage::Inherit(will));
        }
    }
}

/// Such an attempt is not abandoned with its owner, or with the channel to that.
pub(super) fn outlives_loss(rt: &Runtime<impl Host>, ticket: Ticket) -> bool {
    let attempt = &rt.executor[&ticket];
    rt.actors.heirs.instances.get(&attempt.spec.call.task) == Some(&ticket)
        && !attempt.owner.is_guest()
        && (rt.peers.is_gone(attempt.owner) || attempt.worker().is_some())
}

pub(super) fn begin_doubts(rt: &mut Runtime<impl Host>, lost: PeerId) {
    let owned = rt
        .actors
        .heirs
        .instances
        .iter()
        .filter(|(_, it)| rt.executor[it].owner == lost && !rt.peers.is_gone(lost));
    for actor in Vec::from_iter(owned.map(|(actor, _)| *actor)) {
        rt.actors.heirs.in_doubt.insert(actor);
        send(rt, lost, ActorMessage::InDoubt(actor));
    }
}

pub(super) fn is_in_doubt(rt: &Runtime<impl Host>, actor: TaskId) -> bool {
    rt.actors.heirs.in_doubt.contains(&actor)
}

pub(super) fn take_will(rt: &mut Runtime<impl Host>, node: PeerId, will: Will) {
    if !rt.me.is_guest() && !node.is_guest() {
        keep(rt, node, &will);
        rt.actors.heirs.offers.push((node, will));
        if rt.actors.names.registrar == Some(rt.me) {
            take_offers(rt);
        }
    }
}

fn take_offers(rt: &mut Runtime<impl Host>) {
    for (node, will) in std::mem::take(&mut rt.actors.heirs.offers) {
        let actor = will.call.task;
        match rt.actors.heirs.revoked.contains(&actor) {
            true => objects::release_all(rt, refs_of(&will)),
            false => inherit(rt, will),
        }
        // It follows any claim, and then finds nothing to end.
        send(rt, node, ActorMessage::Disown(actor));
    }
}

fn inherit(rt: &mut Runtime<impl Host>, will: Will) {
    let refs = Vec::from_iter(refs_of(&will));
    let Will { call, blobs: code, values, epoch, node, .. } = will;
    let actor = call.task;
    if call.options.life().is_some_and(|life| life.is_detached)
        && call.options.returns == 1
        && !rt.owner.contains_key(&actor)
    {
        objects::load_stored(rt, values);
        objects::become_owner(rt, actor.result(0));
        lives::own_again(rt, call, node);
        rt.owner.take_over(actor, node, epoch);
        code.into_iter().for_each(|blob| blobs::store_blob(rt, blob));
        lives::deposit_will(rt, actor);
        match node {
            Some(node) if rt.peers.is_gone(node) => crate::owner::retry_tasks_on(rt, node),
            Some(node) => send(rt, node, ActorMessage::Claim { actor, epoch }),
            None => crate::owner::await_arguments(rt, actor),
        }
    }
    objects::release_all(rt, refs);
}

/// The instance that has yet to pass to this heir.
fn unclaimed(rt: &Runtime<impl Host>, heir: PeerId, actor: TaskId) -> Option<Ticket> {
    let is_left = |owner| owner != heir && succeeds(rt, heir, owner);
    rt.actors.heirs.instances.get(&actor).copied().filter(|it| is_left(rt.executor[it].owner))
}

pub(super) fn take_claim(rt: &mut Runtime<impl Host>, heir: PeerId, actor: TaskId, epoch: u32) {
    let own = rt.actors.heirs.instances.get(&actor).copied().filter(|it| rt.executor[it].owner == heir);
    if let Some(instance) = unclaimed(rt, heir, actor).or(own).filter(|it| rt.executor[it].number == epoch) {
        rt.actors.heirs.in_doubt.remove(&actor);
        rt.actors.changed.insert(actor);
        executor::change_owner(rt, instance, heir, (actor, epoch));
        if let Some(concurrency) = mailboxes::concurrency_of(rt, actor) {
            send(rt, heir, ActorMessage::Started { actor, epoch, concurrency });
        }
        return;
    }
    end_unclaimed(rt, heir, actor);
    let Heirs { exited, ran, .. } = &rt.actors.heirs;
    let failure = if exited.contains(&actor) { Failure::ActorDied } else { Failure::Crashed };
    // One that only waited here has used no restart.
    let verdict = match failure == Failure::ActorDied
        || ran.contains(&(actor, epoch))
        || ran.len() == MOST_REMEMBERED
    {
        true => Verdict::Failed(failure, "its instance ended while its owner was out of reach".into()),
        false => Verdict::Bounced(None),
    };
    rt.send(heir, Message::Done { task: actor, attempt: epoch, verdict, transfer: Transfer::default() });
}

pub(super) fn end_unclaimed(rt: &mut Runtime<impl Host>, heir: PeerId, actor: TaskId) {
    unclaimed(rt, heir, actor).into_iter().for_each(|instance| executor::give_up(rt, instance, None));
}

/// For a detached actor's attempt that has all its inputs. No heir may be unaware of an instance.
pub(super) fn must_wait(rt: &mut Runtime<impl Host>, ticket: Ticket) -> bool {
    let (actor, owner) = (rt.executor[&ticket].spec.call.task, rt.executor[&ticket].owner);
    if rt.actors.heirs.instances.get(&actor) == Some(&ticket) {
        return false;
    }
    rt.executor.prepare_again(ticket);
    send(rt, owner, ActorMessage::MayBegin(actor, ticket));
    true
}

pub(super) fn begin(rt: &mut Runtime<impl Host>, owner: PeerId, ticket: Ticket) {
    let attempt = rt.executor.get(&ticket).filter(|it| it.owner == owner && !it.given_up);
    let Some(actor) = attempt.filter(|it| it.spec.call.options.life().is_some()).map(|it| it.spec.call.task)
    else {
        return;
    };
    end_unclaimed(rt, owner, actor);
    if rt.actors.heirs.instances.insert(actor, ticket) != Some(ticket) {
        // Their owner is the actor's, which the instance may outlive.
        let stored = rt.executor[&ticket].loans.iter().filter(|loan| loan.provenance == Provenance::Stored);
        Vec::from_iter(stored.map(|loan| loan.object))
            .into_iter()
            .for_each(|id| objects::fetch(rt, id, None));
        executor::prerequisite_ready(rt, ticket);
    }
}

pub(super) fn note_concluded(rt: &mut Runtime<impl Host>, ticket: Ticket, verdict: Option<&Verdict>) {
    let actor = rt.executor[&ticket].spec.call.task;
    if rt.actors.heirs.instances.get(&actor) == Some(&ticket) {
        rt.actors.heirs.instances.remove(&actor);
        rt.actors.heirs.in_doubt.remove(&actor);
        if rt.executor[&ticket].worker().is_some() {
            remember(&mut rt.actors.heirs.ran, (actor, rt.executor[&ticket].number));
        }
        if matches!(verdict, Some(Verdict::Failed(Failure::ActorDied | Failure::Cancelled, _))) {
            remember(&mut rt.actors.heirs.exited, actor);
        }
    }
}

//! `kill`. The killer's runtime repeats its order until the actor's owner confirms it, so no loss on the way can drop it.
//!
//! An order that allows a restart must not act twice. So it first learns which instance is meant.

use std::collections::BTreeMap;
use std::time::Duration;

use hopstep_protocol::actors::{ActorMessage, ActorReply, Kill, Place, Victim};
use hopstep_protocol::worker::RequestId;
use hopstep_protocol::{PeerId, Role, TaskId, WorkerId};

use super::wills::{self, Then};
use super::{answer, lives, mailboxes, routes, send};
use crate::timers::Alarm;
use crate::{Host, Runtime, objects};

const REPEAT_EVERY: Duration = Duration::from_millis(100);
/// A refusal may come before its worker has asked for the answer.
const REFUSAL_KEPT: Duration = Duration::from_secs(10);

/// Those that are not confirmed yet. Each holds the actor's handle.
pub(super) type Orders = BTreeMap<u64, Order>;

pub(super) struct Order {
    actor: TaskId,
    victim: Victim,
    killer: Option<String>,
    sent_at: Duration,
    waiters: Vec<(WorkerId, RequestId)>,
}

pub(super) fn kill(rt: &mut Runtime<impl Host>, actor: TaskId, restarts: bool, killer: Option<String>) {
    let (id, victim) = (rt.next_serial(), if restarts { Victim::PresentInstance } else { Victim::Actor });
    objects::retain(rt, actor.result(0));
    rt.actors.routes.entry(actor).or_default();
    rt.actors.kills.insert(id, Order { actor, victim, killer, sent_at: rt.now, waiters: Vec::new() });
    issue(rt, id);
}

/// Answers once the latest order for the actor is confirmed.
pub(super) fn await_kill(rt: &mut Runtime<impl Host>, worker: WorkerId, request: RequestId, actor: TaskId) {
    match rt.actors.kills.values_mut().rfind(|order| order.actor == actor) {
        Some(order) if order.victim == Victim::Spared => answer(rt, worker, request, ActorReply::Spared),
        Some(order) => order.waiters.push((worker, request)),
        None => answer(rt, worker, request, ActorReply::Killed),
    }
}

fn issue(rt: &mut Runtime<impl Host>, id: u64) {
    let Some(order) = rt.actors.kills.get_mut(&id) else { return };
    let (actor, victim) = (order.actor, order.victim);
    if victim == Victim::Spared {
        if rt.now >= order.sent_at + REFUSAL_KEPT {
            rt.actors.kills.remove(&id);
            objects::release(rt, actor.result(0));
        }
        return;
    }
    order.sent_at = rt.now;
    let kill = Kill { actor, victim, killer: order.killer.clone(), id, path: Vec::new() };
    pass_on(rt, kill);
    if rt.actors.kills.contains_key(&id) {
        rt.timers.set(Alarm::Actors, rt.now + REPEAT_EVERY);
    }
}

pub(super) fn repeat(rt: &mut Runtime<impl Host>) {
    let due = rt.actors.kills.iter().filter(|(_, order)| rt.now >= order.sent_at + REPEAT_EVERY);
    Vec::from_iter(due.map(|(id, _)| *id)).into_iter().for_each(|id| issue(rt, id));
    if !rt.actors.kills.is_empty() {
        rt.timers.set(Alarm::Actors, rt.now + REPEAT_EVERY);
    }
}

/// A client has only the rights of its credential.
pub(super) fn take(rt: &mut Runtime<impl Host>, from: PeerId, mut kill: Kill) {
    if let Some(client) = rt.host.identity(from).filter(|it| from.is_guest() && it.role < Role::Oncall) {
        kill.killer = Some(client.user);
    }
    pass_on(rt, kill);
}

fn pass_on(rt: &mut Runtime<impl Host>, mut kill: Kill) {
    let actor = kill.actor;
    if rt.actors.lives.contains_key(&actor) {
        return carry_out(rt, kill);
    }
    let is_ownerless = rt.objects.get(&actor.result(0)).is_some_and(|handle| handle.is_ownerless);
    // With no lender left, the instance's node knows the owner.
    let next = match mailboxes::instance_of(rt, actor).map(|it| rt.executor[&it].owner) {
        Some(owner) if owner != rt.me => Some(owner),
        _ if is_ownerless && routes::lender(rt, actor).is_none() && !routes::has_sought(rt, actor) => return,
        _ => routes::lender(rt, actor).or_else(|| routes::node_of(rt, actor).filter(|_| is_ownerless)),
    };
    match next.filter(|next| *next != rt.me && !kill.path.contains(&rt.me)) {
        Some(next) => {
            kill.path.push(rt.me);
            send(rt, next, ActorMessage::Kill(kill));
        }
        None => confirm(rt, Kill { victim: Victim::Actor, ..kill }),
    }
}

fn carry_out(rt: &mut Runtime<impl Host>, kill: Kill) {
    let actor = kill.actor;
    let Some(owned) = rt.owner.get(&actor) else {
        return confirm(rt, Kill { victim: Victim::Actor, ..kill });
    };
    if kill.killer.as_ref().is_some_and(|user| *user != owned.spec.call.options.tenant.user) {
        return pass_back(rt, Kill { victim: Victim::Spared, ..kill }, false);
    }
    let (attempt, is_out) = (owned.attempt, owned.peer().is_some());
    match kill.victim {
        Victim::Actor => lives::end(rt, actor, lives::KILLED),
        Victim::PresentInstance => {
            let victim = Victim::Instance(attempt - u32::from(!is_out));
            return pass_back(rt, Kill { victim, ..kill }, false);
        }
        Victim::Instance(epoch) if epoch == attempt && is_out => {
            lives::stop_once(rt, actor);
            // Any other instance ends if that order is lost with this owner.
            if lives::is_detached(rt, actor) {
                return;
            }
        }
        Victim::Instance(_) | Victim::Spared => {}
    }
    confirm(rt, kill);
}

fn confirm(rt: &mut Runtime<impl Host>, kill: Kill) {
    wills::once_noted(rt, wills::last_change(rt), Then::Confirm(kill));
}

pub(super) fn pass_back(rt: &mut Runtime<impl Host>, mut kill: Kill, is_done: bool) {
    let (actor, id) = (kill.actor, kill.id);
    // No call that is made here from now on reaches the instance, though the order has yet to.
    match kill.victim {
        Victim::Instance(epoch) if is_done => routes::note_killed(rt, actor, epoch),
        Victim::Actor if kill.path.is_empty() => {
            routes::set_place(rt, actor, Place::Dead(lives::KILLED.into()))
        }
        _ => {}
    }
    if let Some(asker) = kill.path.pop() {
        return send(rt, asker, ActorMessage::Killed { kill, is_done });
    }
    let Some(order) = rt.actors.kills.get_mut(&id).filter(|order| order.actor == actor) else { return };
    if kill.victim == Victim::Spared {
        order.victim = Victim::Spared;
        let waiters = std::mem::take(&mut order.waiters);
        return waiters
            .into_iter()
            .for_each(|(worker, request)| answer(rt, worker, request, ActorReply::Spared));
    }
    if !is_done {
        if order.victim == Victim::PresentInstance {
            order.victim = kill.victim;
            issue(rt, id);
        }
        return;
    }
    let waiters = rt.actors.kills.remove(&id).into_iter().flat_map(|order| order.waiters);
    waiters.for_each(|(worker, request)| answer(rt, worker, request, ActorReply::Killed));
    objects::release(rt, actor.result(0));
}

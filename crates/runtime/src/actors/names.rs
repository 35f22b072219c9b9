//! Actors' names. The most senior live node is the *registrar*, which knows each name's owner.
//!
//! Its table is only a copy: owners tell a new registrar their names, and it decides nothing until they have had time to.
//! That time counts only while it runs and has a lease, as nothing may have been able to reach it otherwise.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use hopstep_protocol::actors::{ActorMessage, ActorReply, Name, Seeker, Sought};
use hopstep_protocol::peer::Loan;
use hopstep_protocol::worker::RequestId;
use hopstep_protocol::{Call, Member, PeerId, TaskId, Ticket, WorkerId};

use super::{answer, lives, mailboxes, routes, send, wills};
use crate::timers::Alarm;
use crate::{Host, Runtime, objects};

const TAKE_OVER: Duration = Duration::from_secs(2);
const LOOK_AGAIN: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Names {
    pub registrar: Option<PeerId>,
    /// The live nodes that have a seniority, in its order.
    nodes: BTreeSet<(u64, PeerId)>,
    searches: BTreeMap<u64, Search>,
    /// The handles that seek a new lender, and who was asked.
    seeks: BTreeMap<u64, (TaskId, PeerId)>,
    /// The processes here of named actors, until each has exited.
    processes: BTreeMap<WorkerId, Name>,

    table: BTreeMap<Name, (PeerId, TaskId)>,
    /// Every node's `processes`. A name is not given again while one's exit handlers may be saving its state.
    occupied: BTreeSet<(Name, PeerId, WorkerId)>,
    /// The searches that wait for an owner's answer.
    relayed: BTreeMap<Seeker, (PeerId, TaskId, ActorMessage)>,
    /// The names of a lost owner, until it or an heir has had time to restore them.
    kept: BTreeMap<Name, (TaskId, Duration)>,
    /// These two times are by `clock`, which was last moved at `looked_at`.
    decides_from: Duration,
    clock: Duration,
    looked_at: Duration,
    deferred: Vec<(PeerId, ActorMessage)>,
    /// The names in those. What is said of one name keeps its order.
    deferred_names: BTreeSet<Name>,
}

impl Names {
    pub fn by_age(&self) -> impl Iterator<Item = PeerId> {
        self.nodes.iter().map(|(_, node)| *node)
    }
}

struct Search {
    worker: WorkerId,
    request: RequestId,
    /// What to ask a registrar, if that is who was asked.
    question: Option<ActorMessage>,
    asked: PeerId,
}

/// A guest speaks only for the user of its credential.
pub(super) fn user_of(rt: &Runtime<impl Host>, from: PeerId, claimed: &str) -> String {
    match from.is_guest() {
        true => rt.host.identity(from).map(|identity| identity.user).unwrap_or_default(),
        false => claimed.into(),
    }
}

/// Ahead of `on_peer_lost`, if the member's life is over.
pub fn choose_registrar(rt: &mut Runtime<impl Host>, member: &Member) {
    let names = &mut rt.actors.names;
    if let Some(node) = member.seniority().map(|rank| (rank, member.peer)) {
        if member.up {
            names.nodes.insert(node)
        } else {
            names.nodes.remove(&node)
        };
    }
    let oldest = names.by_age().next();
    if std::mem::replace(&mut names.registrar, oldest) != oldest {
        if !member.up && oldest == Some(rt.me) {
            names.decides_from = names.clock + TAKE_OVER;
            look_again_soon(rt);
        }
        restore_names(rt);
    }
    if member.up {
        wills::choose_deputies(rt, None);
    }
    if member.peer == rt.me {
        rt.actors.changed.extend(rt.actors.mailboxes.keys());
    }
}

fn restore_names(rt: &mut Runtime<impl Host>) {
    lives::register_all(rt);
    let Some(registrar) = rt.actors.names.registrar else { return };
    for (worker, name) in rt.actors.names.processes.clone() {
        tell(rt, registrar, ActorMessage::Occupies { name, worker, is_on: true });
    }
    let instances = rt.executor.values().filter(|it| it.owner.is_guest() && !it.given_up);
    let named = instances.filter_map(|it| {
        let (call, client) = (&it.spec.call, it.owner);
        let name = Name { user: call.options.tenant.user.to_string(), ..call.options.life()?.name.clone()? };
        Some((
            call.task,
            ActorMessage::Vouch { name, actor: call.task, client, gateway: rt.host.route_to(client) },
        ))
    });
    BTreeMap::from_iter(named).into_values().for_each(|vouch| tell(rt, registrar, vouch));
}

pub(super) fn occupy(rt: &mut Runtime<impl Host>, worker: WorkerId, instance: Ticket) {
    let options = &rt.executor[&instance].spec.call.options;
    let Some(name) = options.life().and_then(|life| life.name.clone()) else { return };
    let name = Name { user: options.tenant.user.to_string(), ..name };
    rt.actors.names.processes.insert(worker, name.clone());
    if let Some(registrar) = rt.actors.names.registrar {
        tell(rt, registrar, ActorMessage::Occupies { name, worker, is_on: true });
    }
}

pub(super) fn vacate(rt: &mut Runtime<impl Host>, worker: WorkerId) {
    if let Some((name, registrar)) = rt.actors.names.processes.remove(&worker).zip(rt.actors.names.registrar)
    {
        tell(rt, registrar, ActorMessage::Occupies { name, worker, is_on: false });
    }
}

/// The registrar's own news skips its inbox, or a client's `Find` could pass the `Keep` that it follows.
pub(super) fn tell(rt: &mut Runtime<impl Host>, registrar: PeerId, message: ActorMessage) {
    if registrar == rt.me { serve(rt, registrar, message) } else { send(rt, registrar, message) }
}

pub(super) fn serve(rt: &mut Runtime<impl Host>, from: PeerId, mut message: ActorMessage) {
    if let Some(name) = message.name_mut() {
        name.user = user_of(rt, from, &name.user);
    }
    if must_wait(rt, &message) {
        rt.actors.names.deferred_names.extend(message.name_mut().cloned());
        rt.actors.names.deferred.push((from, message));
        return look_again_soon(rt);
    }
    let names = &mut rt.actors.names;
    match message {
        ActorMessage::Register(name, actor) | ActorMessage::Restore(name, actor) => {
            names.kept.remove(&name);
            let is_granted = *names.table.entry(name).or_insert((from, actor)) == (from, actor);
            send(rt, from, ActorMessage::Registered { actor, is_granted });
        }
        ActorMessage::Unregister(name, actor) if names.table.get(&name) == Some(&(from, actor)) => {
            names.table.remove(&name);
        }
        ActorMessage::Vouch { name, actor, client, gateway } if !from.is_guest() => {
            names.table.entry(name).or_insert((client, actor));
            if let Some(gateway) = gateway.filter(|_| rt.host.route_to(client).is_none()) {
                rt.host.route_hint(client, gateway);
            }
        }
        ActorMessage::Occupies { name, worker, is_on: true } if !from.is_guest() => {
            names.occupied.insert((name, from, worker));
        }
        ActorMessage::Occupies { name, worker, .. } => {
            names.occupied.remove(&(name, from, worker));
            if !names.deferred.is_empty() {
                rt.timers.set(Alarm::Actors, rt.now);
            }
        }
        ActorMessage::Find(ref name, search) => {
            let found = names.table.get(name).copied();
            relay(rt, (from, search), found, message)
        }
        ActorMessage::Seek(actor, search) => {
            let owner = owner_of(rt, actor).filter(|(_, user)| user_of(rt, from, user) == *user);
            relay(rt, (from, search), owner.map(|(owner, _)| (owner, actor)), message)
        }
        _ => {}
    }
}

fn must_wait(rt: &Runtime<impl Host>, message: &ActorMessage) -> bool {
    let names = &rt.actors.names;
    // With no lease it may have been replaced, and not know of a name.
    let knows_all = || names.clock >= names.decides_from && rt.host.has_lease();
    let is_occupied = |name: &Name| {
        names
            .occupied
            .range((name.clone(), PeerId(0), WorkerId(0))..)
            .next()
            .is_some_and(|(its, ..)| its == name)
    };
    match message {
        ActorMessage::Restore(..) | ActorMessage::Vouch { .. } | ActorMessage::Occupies { .. } => false,
        _ if names.registrar != Some(rt.me) => true,
        ActorMessage::Register(name, _) if !names.table.contains_key(name) && is_occupied(name) => true,
        ActorMessage::Register(name, _) | ActorMessage::Find(name, _) => {
            names.deferred_names.contains(name)
                || !names.table.contains_key(name) && (names.kept.contains_key(name) || !knows_all())
        }
        ActorMessage::Unregister(name, _) => names.deferred_names.contains(name),
        ActorMessage::Seek(actor, _) => {
            names.kept.values().any(|(its, _)| its == actor) || owner_of(rt, *actor).is_none() && !knows_all()
        }
        _ => false,
    }
}

/// With its user. A detached actor that has no name has the oldest node as its heir, unless it runs there.
fn owner_of(rt: &Runtime<impl Host>, actor: TaskId) -> Option<(PeerId, &str)> {
    let named = rt.actors.names.table.iter().find(|(_, (_, its))| *its == actor);
    let owned = rt.owner.get(&actor).map(|it| (rt.me, &it.spec));
    let running =
        mailboxes::instance_of(rt, actor).map(|it| (rt.executor[&it].owner, &rt.executor[&it].spec));
    let here = owned.or(running).map(|(owner, spec)| (owner, &*spec.call.options.tenant.user));
    named.map(|(name, (owner, _))| (*owner, &*name.user)).or(here)
}

fn relay(
    rt: &mut Runtime<impl Host>,
    seeker: Seeker,
    found: Option<(PeerId, TaskId)>,
    question: ActorMessage,
) {
    let Some((owner, actor)) = found else { return send(rt, seeker.0, ActorMessage::Found(seeker, None)) };
    rt.actors.names.relayed.insert(seeker, (owner, actor, question));
    send(rt, owner, ActorMessage::Lend(actor, seeker));
}

pub(super) fn seek(rt: &mut Runtime<impl Host>, actor: TaskId) {
    let (search, Some(registrar)) = (rt.next_serial(), rt.actors.names.registrar) else {
        return routes::end_search(rt, actor);
    };
    rt.actors.names.seeks.insert(search, (actor, registrar));
    send(rt, registrar, ActorMessage::Seek(actor, search));
}

fn look_again_soon(rt: &mut Runtime<impl Host>) {
    rt.timers.set(Alarm::Actors, rt.now + LOOK_AGAIN);
}

pub(super) fn serve_deferred(rt: &mut Runtime<impl Host>) {
    let names = &mut rt.actors.names;
    let passed = rt.now - std::mem::replace(&mut names.looked_at, rt.now);
    if rt.host.has_lease() {
        names.clock += passed.min(2 * LOOK_AGAIN);
    }
    names.deferred_names.clear();
    names.kept.retain(|_, (_, until)| names.clock < *until);
    if !names.kept.is_empty() || names.clock < names.decides_from {
        look_again_soon(rt);
    }
    std::mem::take(&mut rt.actors.names.deferred).into_iter().for_each(|(from, it)| serve(rt, from, it));
}

pub(super) fn find(
    rt: &mut Runtime<impl Host>,
    worker: WorkerId,
    by: Ticket,
    request: RequestId,
    sought: Sought,
) {
    let search = rt.next_serial();
    let attempt = rt.executor.get(&by).filter(|_| by != Ticket::CLIENT);
    let user_of = |name: &Name| {
        attempt
            .map_or(rt.user.clone(), |it| it.spec.call.options.user_of_names_in(&name.namespace).to_string())
    };
    let is_detached = |call: &&Call| call.options.life().is_some_and(|life| life.is_detached);
    let question = match sought {
        Sought::Named(name) => Some(ActorMessage::Find(Name { user: user_of(&name), ..name }, search)),
        Sought::Detached(actor) => Some(ActorMessage::Seek(actor, search)),
        // A detached one's owner may change.
        Sought::Own => {
            attempt.map(|it| &it.spec.call).filter(is_detached).map(|it| ActorMessage::Seek(it.task, search))
        }
    };
    let first = match question.clone() {
        Some(question) => rt.actors.names.registrar.map(|it| (it, question)),
        None => attempt.map(|it| (it.owner, ActorMessage::Lend(it.spec.call.task, (rt.me, search)))),
    };
    let Some((asked, first)) = first else {
        return answer(rt, worker, request, ActorReply::Handle(None));
    };
    rt.actors.names.searches.insert(search, Search { worker, request, question, asked });
    send(rt, asked, first);
}

pub(super) fn take_found(
    rt: &mut Runtime<impl Host>,
    from: PeerId,
    seeker: Seeker,
    found: Option<(Loan, Bytes)>,
) {
    found.iter().for_each(|(loan, _)| objects::borrow(rt, from, *loan));
    let relayed = rt.actors.names.relayed.remove(&seeker);
    // An actor may have ended just as its node vouched for it.
    if let Some(&(_, actor, _)) = relayed.as_ref().filter(|_| found.is_none()) {
        rt.actors.names.table.retain(|_, entry| *entry != (from, actor));
    }
    if seeker.0 == rt.me {
        if let Some((actor, _)) = rt.actors.names.seeks.remove(&seeker.1) {
            return routes::end_search(rt, actor);
        }
        let Some(Search { worker, request, .. }) = rt.actors.names.searches.remove(&seeker.1) else {
            return;
        };
        found.iter().for_each(|(loan, _)| objects::grant(rt, worker, loan.object));
        answer(rt, worker, request, ActorReply::Handle(found.map(|(loan, class)| (loan.object.0, class))));
    } else if relayed.is_some() {
        let found = found.map(|(loan, class)| (objects::lend(rt, seeker.0, loan.object), class));
        send(rt, seeker.0, ActorMessage::Found(seeker, found));
    }
}

pub(super) fn lose_peer(rt: &mut Runtime<impl Host>, peer: PeerId) {
    let names = &mut rt.actors.names;
    let dropped = names.table.extract_if(.., |_, (owner, _)| *owner == peer);
    names.kept.extend(dropped.map(|(name, (_, actor))| (name, (actor, names.clock + TAKE_OVER))));
    // It asks again. A guest's user is known only with its channel, so its old questions would find no name.
    names.deferred.retain(|(from, _)| *from != peer);
    names.occupied.retain(|(_, node, _)| *node != peer);
    names.relayed.retain(|(asker, _), _| *asker != peer);
    let unanswered = Vec::from_iter(names.relayed.extract_if(.., |_, (owner, ..)| *owner == peer));
    let searches = Vec::from_iter(names.searches.extract_if(.., |_, search| search.asked == peer));
    let seeks = Vec::from_iter(names.seeks.extract_if(.., |_, (_, asked)| *asked == peer));
    let registrar = names.registrar;
    if !names.kept.is_empty() {
        look_again_soon(rt);
    }
    if registrar == Some(peer) {
        restore_names(rt);
    }
    unanswered.into_iter().for_each(|((asker, _), (.., question))| serve(rt, asker, question));
    seeks.into_iter().for_each(|(_, (actor, _))| seek(rt, actor));
    for (id, search) in searches {
        let Some((question, asked)) = search.question.clone().zip(registrar) else {
            answer(rt, search.worker, search.request, ActorReply::Handle(None));
            continue;
        };
        rt.actors.names.searches.insert(id, Search { asked, ..search });
        send(rt, asked, question);
    }
}

//! Actors' names. The oldest live node is the *registrar*, which knows each name's owner.
//!
//! Its table is only a copy: owners tell a new registrar their names, and it decides nothing until they have had time to.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use hopstep_protocol::actors::{ActorMessage, ActorReply, Name, Seeker};
use hopstep_protocol::peer::Loan;
use hopstep_protocol::worker::RequestId;
use hopstep_protocol::{Member, PeerId, TaskId, Ticket, WorkerId};

use super::{answer, lives, mailboxes, routes, send};
use crate::timers::Alarm;
use crate::{Host, Runtime, objects};

const TAKE_OVER: Duration = Duration::from_secs(2);
const LOOK_AGAIN: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Names {
    pub registrar: Option<PeerId>,
    /// The live nodes, oldest first.
    nodes: std::collections::BTreeSet<(u64, PeerId)>,
    searches: BTreeMap<u64, Search>,
    /// The handles that seek a new lender, and who was asked.
    seeks: BTreeMap<u64, (TaskId, PeerId)>,

    table: BTreeMap<Name, (PeerId, TaskId)>,
    /// The searches that wait for an owner's answer.
    relayed: BTreeMap<Seeker, (PeerId, ActorMessage)>,
    /// The names of a lost owner, until it or an heir has had time to restore them.
    kept: BTreeMap<Name, (TaskId, Duration)>,
    decides_from: Duration,
    deferred: Vec<(PeerId, ActorMessage)>,
}

impl Names {
    pub fn by_age(&self) -> impl Iterator<Item = PeerId> {
        self.nodes.iter().map(|(_, node)| *node)
    }
}

struct Search {
    worker: WorkerId,
    request: RequestId,
    name: Option<Name>,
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
    let (names, node) = (&mut rt.actors.names, (member.number, member.peer));
    if member.up && member.name != Member::DEBUGGERS {
        names.nodes.insert(node);
    } else {
        names.nodes.remove(&node);
    }
    let oldest = names.by_age().next();
    if std::mem::replace(&mut names.registrar, oldest) != oldest {
        if member.up { lives::register_all(rt) } else { names.decides_from = rt.now + TAKE_OVER }
    }
    if member.peer == rt.me {
        rt.actors.changed.extend(rt.actors.mailboxes.keys());
    }
}

/// The registrar's own news skips its inbox, or a client's `Find` could pass the `Keep` that it follows.
pub(super) fn tell(rt: &mut Runtime<impl Host>, registrar: PeerId, message: ActorMessage) {
    if registrar == rt.me { serve(rt, registrar, message) } else { send(rt, registrar, message) }
}

pub(super) fn serve(rt: &mut Runtime<impl Host>, from: PeerId, message: ActorMessage) {
    rt.actors.names.kept.retain(|_, (_, until)| rt.now < *until);
    let (kept, checked) =
        (&rt.actors.names.kept, |name: &Name| Name { user: user_of(rt, from, &name.user), ..name.clone() });
    let is_kept = match &message {
        ActorMessage::Register(name, _) | ActorMessage::Find(name, _) => kept.contains_key(&checked(name)),
        ActorMessage::Seek(actor, _) => kept.values().any(|(its, _)| its == actor),
        _ => false,
    };
    let names = &mut rt.actors.names;
    let can_decide = !is_kept
        && names.registrar == Some(rt.me)
        && rt.now >= names.decides_from
        && names.deferred.is_empty();
    if !can_decide && !matches!(message, ActorMessage::Restore(..)) {
        names.deferred.push((from, message));
        rt.timers.set(Alarm::Actors, rt.now + LOOK_AGAIN);
        return;
    }
    let checked = |name: Name| Name { user: user_of(rt, from, &name.user), ..name };
    match message {
        ActorMessage::Register(name, actor) | ActorMessage::Restore(name, actor) => {
            let name = checked(name);
            rt.actors.names.kept.remove(&name);
            let is_granted = *rt.actors.names.table.entry(name).or_insert((from, actor)) == (from, actor);
            send(rt, from, ActorMessage::Registered { actor, is_granted });
        }
        ActorMessage::Unregister(name, actor) => {
            let name = checked(name);
            if rt.actors.names.table.get(&name) == Some(&(from, actor)) {
                rt.actors.names.table.remove(&name);
            }
        }
        ActorMessage::Find(ref name, search) => {
            relay(rt, (from, search), rt.actors.names.table.get(&checked(name.clone())).copied(), message)
        }
        ActorMessage::Seek(actor, search) => {
            let owner = owner_of(rt, actor).filter(|(_, user)| user_of(rt, from, user) == *user);
            relay(rt, (from, search), owner.map(|(owner, _)| (owner, actor)), message)
        }
        _ => {}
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
    rt.actors.names.relayed.insert(seeker, (owner, question));
    send(rt, owner, ActorMessage::Lend(actor, seeker));
}

pub(super) fn seek(rt: &mut Runtime<impl Host>, actor: TaskId) {
    let (search, Some(registrar)) = (rt.next_serial(), rt.actors.names.registrar) else {
        return routes::end_search(rt, actor);
    };
    rt.actors.names.seeks.insert(search, (actor, registrar));
    send(rt, registrar, ActorMessage::Seek(actor, search));
}

pub(super) fn serve_deferred(rt: &mut Runtime<impl Host>) {
    std::mem::take(&mut rt.actors.names.deferred).into_iter().for_each(|(from, it)| serve(rt, from, it));
}

pub(super) fn find(
    rt: &mut Runtime<impl Host>,
    worker: WorkerId,
    by: Ticket,
    request: RequestId,
    name: Option<Name>,
) {
    let search = rt.next_serial();
    let attempt = rt.executor.get(&by).filter(|_| by != Ticket::CLIENT);
    let user = attempt.map_or(rt.user.clone(), |it| it.spec.call.options.tenant.user.to_string());
    let name = name.map(|name| Name { user, ..name });
    let question = match name.clone() {
        Some(name) => rt.actors.names.registrar.map(|it| (it, ActorMessage::Find(name, search))),
        None => attempt.map(|it| (it.owner, ActorMessage::Lend(it.spec.call.task, (rt.me, search)))),
    };
    let Some((asked, question)) = question else {
        return answer(rt, worker, request, ActorReply::Handle(None));
    };
    rt.actors.names.searches.insert(search, Search { worker, request, name, asked });
    send(rt, asked, question);
}

pub(super) fn take_found(
    rt: &mut Runtime<impl Host>,
    from: PeerId,
    seeker: Seeker,
    found: Option<(Loan, Bytes)>,
) {
    found.iter().for_each(|(loan, _)| objects::borrow(rt, from, *loan));
    let was_relayed = rt.actors.names.relayed.remove(&seeker).is_some();
    if seeker.0 == rt.me {
        if let Some((actor, _)) = rt.actors.names.seeks.remove(&seeker.1) {
            return routes::end_search(rt, actor);
        }
        let Some(Search { worker, request, .. }) = rt.actors.names.searches.remove(&seeker.1) else { return };
        found.iter().for_each(|(loan, _)| objects::grant(rt, worker, loan.object));
        answer(rt, worker, request, ActorReply::Handle(found.map(|(loan, class)| (loan.object.0, class))));
    } else if was_relayed {
        let found = found.map(|(loan, class)| (objects::lend(rt, seeker.0, loan.object), class));
        send(rt, seeker.0, ActorMessage::Found(seeker, found));
    }
}

pub(super) fn lose_peer(rt: &mut Runtime<impl Host>, peer: PeerId) {
    let names = &mut rt.actors.names;
    names.kept.retain(|_, (_, until)| rt.now < *until);
    let dropped = names.table.extract_if(.., |_, (owner, _)| *owner == peer);
    names.kept.extend(dropped.map(|(name, (_, actor))| (name, (actor, rt.now + TAKE_OVER))));
    names.deferred.retain(|(from, _)| *from != peer);
    let unanswered = Vec::from_iter(names.relayed.extract_if(.., |_, (owner, _)| *owner == peer));
    let searches = Vec::from_iter(names.searches.extract_if(.., |_, search| search.asked == peer));
    let seeks = Vec::from_iter(names.seeks.extract_if(.., |_, (_, asked)| *asked == peer));
    let registrar = names.registrar;
    if registrar == Some(peer) || rt.now < names.decides_from {
        lives::register_all(rt);
    }
    unanswered.into_iter().for_each(|((asker, _), (_, question))| serve(rt, asker, question));
    for (_, (actor, _)) in seeks {
        if registrar == Some(peer) { routes::end_search(rt, actor) } else { seek(rt, actor) }
    }
    for (id, search) in searches {
        let Some((name, asked)) = search.name.clone().zip(registrar) else {
            answer(rt, search.worker, search.request, ActorReply::Handle(None));
            continue;
        };
        rt.actors.names.searches.insert(id, Search { asked, ..search });
        send(rt, asked, ActorMessage::Find(name, id));
    }
}

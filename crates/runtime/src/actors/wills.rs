//! A detached actor outlives its owner, which is the oldest node. The next oldest are its *deputies*, and keep each
//! actor's *will*: all that a restart needs, and where the instance is. `heirs` has what becomes of a will.
//!
//! No instance begins, no handle is found and no `kill` is confirmed until every deputy has noted that change.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hopstep_protocol::actors::{ActorMessage, Kill, Seeker, Will, WillChange};
use hopstep_protocol::{Call, ObjectId, Outcome, PeerId, TaskId, Ticket};

use super::{heirs, kills, lives, send};
use crate::agent::DebugObject;
use crate::objects::MAX_CARGO_BYTES;
use crate::{Host, Runtime, objects};

/// So any two machines can be lost together.
const DEPUTIES: usize = 2;

#[derive(Default)]
pub(super) struct Deputies {
    /// The last change that each has noted.
    noted: BTreeMap<PeerId, u64>,
    last_change: u64,
    /// A node that has never had to do with a detached actor has no deputies.
    are_wanted: bool,
    waiting: VecDeque<(u64, Then)>,
}

/// What waits for the deputies.
pub(super) enum Then {
    Begin(PeerId, Ticket),
    Lend(PeerId, TaskId, Seeker),
    Confirm(Kill),
}

/// Adds the values that are here of all the refs that the call leads to, as far as one message holds them. Gives the
/// refs that are left.
pub(super) fn add_values(
    rt: &Runtime<impl Host>,
    call: &Call,
    values: &mut Vec<(ObjectId, Outcome)>,
) -> Vec<ObjectId> {
    let mut bytes = call.args.bytes.len() + values.iter().map(|(_, it)| it.size()).sum::<usize>();
    let mut seen = BTreeSet::from_iter(values.iter().map(|(id, _)| *id));
    let inner = values.iter().flat_map(|(_, value)| value.refs());
    let (mut unvisited, mut left) =
        (Vec::from_iter(inner.chain(&call.args.refs).chain(&call.deps).copied()), Vec::new());
    while let Some(id) = unvisited.pop() {
        if !seen.insert(id) {
            continue;
        }
        // A `follow` may wait for a result's first reader.
        let object = rt
            .objects
            .get(&id)
            .filter(|it| it.is_readable() && !(it.debug.is_watched() && it.task.is_some()));
        let value =
            object.and_then(|it| it.outcome.as_ref()).filter(|it| it.is_value() && !super::is_handle(rt, id));
        match value.filter(|it| bytes + it.size() <= MAX_CARGO_BYTES) {
            Some(value) => {
                bytes += value.size();
                unvisited.extend(value.refs());
                values.push((id, value.clone()));
            }
            None => left.push(id),
        }
    }
    left
}

/// It lends the refs that a restart would need and that have no value here. The values that are given are those of the
/// constructor's ref arguments that are ready.
pub(super) fn draw_up(
    rt: &mut Runtime<impl Host>,
    reader: PeerId,
    call: Call,
    mut values: Vec<(ObjectId, Outcome)>,
    (epoch, node): (u32, Option<PeerId>),
) -> Box<Will> {
    let (mut loans, mut client) = (Vec::new(), None);
    for id in add_values(rt, &call, &mut values) {
        let mut loan = objects::lend(rt, reader, id);
        // Any other loan of a client's ref is in this node's name, and so is lost with it.
        let is_named = |owner: &PeerId| owner.is_guest() && client.is_none_or(|(named, _)| named == *owner);
        let owner = rt.objects.get(&id).map(|it| it.owner).filter(is_named);
        if let Some(route) = owner.and_then(|owner| Some((owner, rt.host.route_to(owner)?))) {
            (loan.owner, client) = (route.0, Some(route));
        }
        loans.push(loan);
    }
    Box::new(Will { blobs: lives::code_of(rt, &call), call, loans, values, client, epoch, node })
}

fn will_of(rt: &mut Runtime<impl Host>, deputy: PeerId, actor: TaskId) -> Option<WillChange> {
    let owned = rt.owner.get(&actor)?;
    let (call, place) = (owned.spec.call.clone(), (owned.attempt, owned.peer()));
    let ready = call.deps.iter().filter(|id| !rt.objects.is_pending(**id));
    let values = Vec::from_iter(ready.filter_map(|id| Some((*id, rt.objects.outcome(*id)?.clone()))));
    // Its node is going to refuse it.
    if call.args.bytes.len() + values.iter().map(|(_, it)| it.size()).sum::<usize>() > MAX_CARGO_BYTES {
        return None;
    }
    Some(WillChange::Deposit(draw_up(rt, deputy, call, values, place)))
}

/// Each of these gives the change's number.
pub(super) fn deposit(rt: &mut Runtime<impl Host>, actor: TaskId) -> u64 {
    want_deputies(rt);
    change(rt, |rt, deputy| will_of(rt, deputy, actor))
}

pub(super) fn note_move(rt: &mut Runtime<impl Host>, actor: TaskId, epoch: u32, node: PeerId) -> u64 {
    change(rt, |_, _| Some(WillChange::Moved { actor, epoch, node }))
}

pub(super) fn revoke(rt: &mut Runtime<impl Host>, actor: TaskId) -> u64 {
    change(rt, |_, _| Some(WillChange::Revoke(actor)))
}

fn change<H: Host>(rt: &mut Runtime<H>, make: impl Fn(&mut Runtime<H>, PeerId) -> Option<WillChange>) -> u64 {
    let number = rt.actors.deputies.last_change + 1;
    for deputy in Vec::from_iter(rt.actors.deputies.noted.keys().copied()) {
        let Some(change) = make(rt, deputy) else { return number - 1 };
        send(rt, deputy, ActorMessage::Will(number, change));
    }
    rt.actors.deputies.last_change = number;
    number
}

pub(super) fn want_deputies(rt: &mut Runtime<impl Host>) {
    if !std::mem::replace(&mut rt.actors.deputies.are_wanted, true) {
        choose_deputies(rt, None);
    }
}

/// A new deputy gets every will, and so does one whose channel was lost.
pub(super) fn choose_deputies(rt: &mut Runtime<impl Host>, lost: Option<PeerId>) {
    if !rt.actors.deputies.are_wanted {
        return;
    }
    let mut chosen = Vec::from_iter(rt.actors.names.by_age().filter(|node| *node != rt.me).take(DEPUTIES));
    // It is the heir if this whole zone is lost.
    let abroad = rt.actors.names.by_age().find(|node| rt.peers.zone_of(*node) != rt.peers.zone_of(rt.me));
    chosen.extend(abroad.filter(|node| !chosen.contains(node)));
    rt.actors.deputies.noted.retain(|deputy, _| chosen.contains(deputy) && Some(*deputy) != lost);
    for deputy in chosen {
        if rt.actors.deputies.noted.contains_key(&deputy) {
            continue;
        }
        rt.actors.deputies.noted.insert(deputy, 0);
        let mut actors = lives::with_wills(rt);
        for change in Vec::from_iter(actors.iter().filter_map(|actor| will_of(rt, deputy, *actor))) {
            send(rt, deputy, ActorMessage::Will(0, change));
        }
        actors.extend(heirs::wills_held(rt));
        send(rt, deputy, ActorMessage::Will(rt.actors.deputies.last_change, WillChange::Only(actors)));
    }
    go_on(rt);
}

pub(super) fn take_noted(rt: &mut Runtime<impl Host>, from: PeerId, number: u64) {
    if !from.is_guest() {
        rt.actors.deputies.noted.entry(from).and_modify(|noted| *noted = number.max(*noted));
        want_deputies(rt);
        go_on(rt);
    }
}

pub(super) fn last_change(rt: &Runtime<impl Host>) -> u64 {
    rt.actors.deputies.last_change
}

/// Changes count from 1.
pub(super) fn once_noted(rt: &mut Runtime<impl Host>, number: u64, then: Then) {
    let deputies = &mut rt.actors.deputies;
    let place = deputies.waiting.partition_point(|(its, _)| *its <= number);
    deputies.waiting.insert(place, (number, then));
    go_on(rt);
}

fn go_on(rt: &mut Runtime<impl Host>) {
    let noted = rt.actors.deputies.noted.values().copied().min().unwrap_or(u64::MAX);
    while let Some((_, then)) = rt.actors.deputies.waiting.pop_front_if(|(number, _)| *number <= noted) {
        match then {
            Then::Begin(node, ticket) => send(rt, node, ActorMessage::Begin(ticket)),
            Then::Lend(to, actor, seeker) => lives::lend_handle(rt, to, actor, seeker),
            Then::Confirm(kill) => kills::pass_back(rt, kill, true),
        }
    }
}

//! A call outlives the node that owns it, once its task has ended or has returned its ref. No retry would make it again.
//!
//! That node tells the actor's, which then runs the call even after the owner's eviction. If the ref was returned, it
//! also keeps the answer, and the reader has a second loan that names it. Only an eviction lets it give that answer
//! out, as a live owner may give the ref another outcome. If the two nodes are one, a standby takes the keeper's place.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hopstep_protocol::actors::ActorMessage;
use hopstep_protocol::peer::Verdict;
use hopstep_protocol::{ObjectId, Outcome, PeerId, TaskId, Ticket};

use super::{routes, send};
use crate::agent::{DebugAttempt, DebugTask};
use crate::executor::AttemptState;
use crate::timers::Alarm;
use crate::{Host, Runtime, objects};

/// By then the owner has passed the answer on, or has been evicted and its readers have come.
const KEPT_FOR: Duration = Duration::from_secs(15);
const LOOK_AGAIN: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Bequests {
    /// As an owner: the unanswered calls of attempts that have yet to end.
    of_callers: BTreeSet<(Ticket, TaskId)>,
    /// The calls to bequeath each time that they are sent, and whether the answer is to be kept.
    left: BTreeMap<TaskId, bool>,
    /// As an actor's node: the calls that go on without their owners.
    going_on: BTreeSet<Ticket>,
    kept: BTreeMap<TaskId, Kept>,
}

struct Kept {
    owner: PeerId,
    returns: u32,
    /// It holds the refs inside it, until that time.
    answer: Option<(Vec<Outcome>, Duration)>,
}

pub(super) fn note_made(rt: &mut Runtime<impl Host>, by: Ticket, call: TaskId) {
    if by != Ticket::CLIENT && !rt.executor.is_instance(by) {
        rt.actors.bequests.of_callers.insert((by, call));
    }
}

pub(super) fn note_ended(rt: &mut Runtime<impl Host>, by: Ticket, call: TaskId) {
    rt.actors.bequests.of_callers.remove(&(by, call));
    rt.actors.bequests.left.remove(&call);
}

/// The attempt has returned or raised.
#[inline]
pub fn note_caller_finished(rt: &mut Runtime<impl Host>, by: Ticket) {
    if !rt.actors.bequests.of_callers.is_empty() {
        let calls = rt.actors.bequests.of_callers.range((by, TaskId { origin: 0, serial: 0 })..);
        for call in Vec::from_iter(calls.take_while(|(its, _)| *its == by).map(|(_, call)| *call)) {
            bequeath(rt, call, false);
        }
    }
}

/// For a ref that is being returned. Gives the node that will keep its value, if it is an unanswered call's.
pub fn keeper_of(rt: &mut Runtime<impl Host>, id: ObjectId) -> Option<PeerId> {
    let call = rt.objects.get(&id).filter(|it| it.outcome.is_none() && !rt.me.is_guest())?.task?;
    let owned = rt.owner.get(&call)?;
    let actor = owned.spec.call.options.callee()?;
    let node = owned.peer().or_else(|| routes::node_of(rt, actor));
    bequeath(rt, call, true);
    keeper(rt, call, node?)
}

/// A call with no retries would fail with this node anyway.
fn keeper(rt: &mut Runtime<impl Host>, call: TaskId, actors_node: PeerId) -> Option<PeerId> {
    match rt.owner.get(&call)? {
        _ if actors_node != rt.me => Some(actors_node),
        owned if owned.spec.call.options.max_retries == 0 || owned.debug.is_marked() => None,
        _ => objects::cover_call(rt, call),
    }
}

fn bequeath(rt: &mut Runtime<impl Host>, call: TaskId, keeps_answer: bool) {
    let before = rt.actors.bequests.left.get(&call).copied();
    if before < Some(keeps_answer) {
        rt.actors.bequests.left.insert(call, keeps_answer);
        tell_keeper(rt, call);
    }
}

/// Its ref may have been returned before the actor's node was known.
pub(super) fn note_sent(rt: &mut Runtime<impl Host>, call: TaskId, node: PeerId) {
    tell_keeper(rt, call);
    let is_returned = rt.actors.bequests.left.get(&call) == Some(&true);
    let Some(node) = is_returned.then(|| keeper(rt, call, node)).flatten() else { return };
    for id in rt.owner[&call].spec.call.results() {
        let readers = rt.objects.loans().iter().filter(|(_, loans)| loans.contains_key(&id));
        for reader in BTreeSet::from_iter(readers.map(|(reader, _)| *reader)) {
            send(rt, reader, ActorMessage::Keeper(id, node));
        }
    }
}

fn tell_keeper(rt: &mut Runtime<impl Host>, call: TaskId) {
    if let Some(&keeps_answer) = rt.actors.bequests.left.get(&call)
        && let Some(node) = rt.owner.get(&call).and_then(|owned| owned.peer()).filter(|node| *node != rt.me)
    {
        send(rt, node, ActorMessage::Bequeath { call, keeps_answer });
    }
}

pub(super) fn take(rt: &mut Runtime<impl Host>, owner: PeerId, call: TaskId, keeps_answer: bool) {
    let ticket = rt.executor.ticket_of(owner, call).filter(|_| !owner.is_guest());
    // What becomes of a debugged call with no owner is its session's affair.
    let is_plain_call = |it: &Ticket| {
        rt.executor[it].spec.call.options.callee().is_some() && rt.executor[it].debug.lane().is_none()
    };
    let Some(ticket) = ticket.filter(is_plain_call) else { return };
    rt.actors.bequests.going_on.insert(ticket);
    if keeps_answer {
        // An earlier attempt's answer is not the ref's.
        let kept = Kept { owner, returns: rt.executor[&ticket].spec.call.options.returns, answer: None };
        let old = rt.actors.bequests.kept.insert(call, kept).and_then(|it| it.answer);
        old.into_iter().for_each(|(outcomes, _)| release(rt, &outcomes));
    }
}

pub(super) fn goes_on(rt: &Runtime<impl Host>, ticket: Ticket) -> bool {
    let attempt = &rt.executor[&ticket];
    rt.actors.bequests.going_on.contains(&ticket)
        && rt.peers.is_gone(attempt.owner)
        && attempt.state == AttemptState::Preparing(0)
}

pub(super) fn note_concluded(rt: &mut Runtime<impl Host>, ticket: Ticket, verdict: Option<&Verdict>) {
    let call = rt.executor[&ticket].spec.call.task;
    let Bequests { going_on, kept, .. } = &mut rt.actors.bequests;
    let Some(kept) = going_on.remove(&ticket).then(|| kept.get_mut(&call)).flatten() else { return };
    let outcomes = match verdict {
        Some(Verdict::Returned(outcomes)) => outcomes.to_vec(),
        // The owner may have tried again after any other.
        Some(Verdict::Raised { error, retry: false }) => vec![error.clone(); kept.returns as usize],
        _ => return drop_answer(rt, call),
    };
    let refs = Vec::from_iter(outcomes.iter().flat_map(Outcome::refs).copied());
    kept.answer = Some((outcomes, rt.now + KEPT_FOR));
    refs.into_iter().for_each(|id| objects::retain(rt, id));
    rt.timers.set(Alarm::Actors, rt.now + LOOK_AGAIN);
    give_out(rt, call);
}

/// The reader has the ref at second hand and comes to its owner, or has lost that and turns to its keeper.
pub fn note_borrower(rt: &mut Runtime<impl Host>, reader: PeerId, id: ObjectId) {
    if !rt.actors.bequests.left.is_empty()
        && let Some(call) = rt.objects.get(&id).and_then(|it| it.task)
        && rt.actors.bequests.left.get(&call) == Some(&true)
        && let Some(node) = rt.owner.get(&call).and_then(|owned| owned.peer())
        && let Some(node) = keeper(rt, call, node)
    {
        send(rt, reader, ActorMessage::Keeper(id, node));
    }
    let kept = rt.actors.bequests.kept.range(..=id.0).next_back();
    let kept =
        kept.filter(|(call, it)| call.origin == id.0.origin && id.0.serial - call.serial < it.returns.into());
    if let Some(call) = kept.map(|(call, _)| *call) {
        objects::keep(rt, id);
        give_out(rt, call);
    }
}

fn give_out(rt: &mut Runtime<impl Host>, call: TaskId) {
    let kept = rt.actors.bequests.kept.get(&call).filter(|it| rt.peers.is_gone(it.owner));
    let outcomes = kept.and_then(|it| it.answer.as_ref()).map(|(outcomes, _)| outcomes.clone());
    (0..).zip(outcomes.into_iter().flatten()).for_each(|(index, it)| resolve_own(rt, call.result(index), it));
}

fn resolve_own(rt: &mut Runtime<impl Host>, id: ObjectId, outcome: Outcome) {
    if rt.objects.get(&id).is_some_and(|it| it.owner == rt.me) {
        objects::resolve(rt, id, outcome);
    }
}

fn release(rt: &mut Runtime<impl Host>, outcomes: &[Outcome]) {
    objects::release_all(rt, outcomes.iter().flat_map(Outcome::refs).copied());
}

fn drop_answer(rt: &mut Runtime<impl Host>, call: TaskId) {
    let Some(Kept { returns, answer, .. }) = rt.actors.bequests.kept.remove(&call) else { return };
    (0..returns).map(|index| call.result(index)).for_each(|id| resolve_own(rt, id, objects::lost(id)));
    answer.into_iter().for_each(|(outcomes, _)| release(rt, &outcomes));
}

/// If only the channel is lost, the owner makes the call again or fails it.
pub(super) fn lose_owner(rt: &mut Runtime<impl Host>, owner: PeerId) {
    let its = rt.actors.bequests.kept.iter().filter(|(_, it)| it.owner == owner).map(|(call, _)| *call);
    for call in Vec::from_iter(its) {
        if rt.peers.is_gone(owner) { give_out(rt, call) } else { drop_answer(rt, call) }
    }
}

pub(super) fn drop_old_answers(rt: &mut Runtime<impl Host>) {
    let answered =
        rt.actors.bequests.kept.iter().filter_map(|(call, it)| Some((*call, it.answer.as_ref()?.1)));
    let (old, young): (Vec<_>, Vec<_>) = answered.partition(|(_, until)| rt.now >= *until);
    old.into_iter().for_each(|(call, _)| drop_answer(rt, call));
    if !young.is_empty() {
        rt.timers.set(Alarm::Actors, rt.now + LOOK_AGAIN);
    }
}

//! The caller's side of an actor: where it is, and the calls that go there in order.

use std::collections::BTreeMap;

use hopstep_protocol::actors::{ActorMessage, Place};
use hopstep_protocol::{Call, Failure, JobId, ObjectId, Outcome, PeerId, TaskId, Ticket, WorkerId};
use rustc_hash::FxHashMap;

use super::{bequests, lenders, names, send};
use crate::owner::OwnedState;
use crate::{Host, Runtime, agent, executor, objects, owner};

/// One peer has at most so many calls or bytes in a mailbox, beyond those that the actor can run at once.
const MOST_SENT: usize = 1024;
const MOST_SENT_BYTES: usize = 64 << 20;

/// Only one attempt's calls keep their order. Another may be making the argument that they wait for.
type Turn = (Ticket, u64);

/// It lasts as long as the handle's object, which each call retains.
#[derive(Default)]
pub struct Route {
    place: Option<Place>,
    /// The last epoch that is known to be over.
    over: u32,
    asked: Option<PeerId>,
    /// Who waits to hear of an epoch after which, with a number for each question.
    askers: Vec<(PeerId, u32, u64)>,
    /// The node and epoch that the sent calls went to.
    opened: Option<(PeerId, u32)>,
    /// Each call's turn and size, and the job of the attempt that made it.
    calls: FxHashMap<TaskId, (Turn, usize, Option<JobId>)>,
    unsent: BTreeMap<Turn, TaskId>,
    sent_bytes: usize,
    search: Search,
}

/// A handle whose lender is lost asks the registrar for another, once.
#[derive(Default, PartialEq)]
enum Search {
    #[default]
    None,
    Open,
    Failed,
}

impl Route {
    /// Each with the attempt that made it. One attempt's come together, in order.
    pub fn unsent(&self) -> impl Iterator<Item = (Ticket, TaskId)> {
        self.unsent.iter().map(|((by, _), task)| (*by, *task))
    }

    /// The peer that has yet to say where the actor is.
    pub fn asked(&self) -> Option<PeerId> {
        self.asked
    }

    /// A peer that has forgotten the actor asks again, so each question has a number.
    pub fn askers(&self) -> impl Iterator<Item = (PeerId, u64)> {
        self.askers.iter().map(|&(asker, _, question)| (asker, question))
    }

    pub fn has_place(&self) -> bool {
        self.place.is_some()
    }
}

pub fn route(rt: &Runtime<impl Host>, actor: TaskId) -> Option<&Route> {
    rt.actors.routes.get(&actor)
}

fn change(rt: &mut Runtime<impl Host>, actor: TaskId) -> Option<&mut Route> {
    rt.actors.changed.insert(actor);
    rt.actors.routes.get_mut(&actor)
}

/// The next peer on the way to the actor's owner.
pub fn lender(rt: &Runtime<impl Host>, actor: TaskId) -> Option<PeerId> {
    rt.objects.get(&actor.result(0)).map(|handle| handle.owner).filter(|owner| *owner != rt.me)
}

pub(super) fn call(rt: &mut Runtime<impl Host>, worker: WorkerId, by: Ticket, actor: TaskId, call: Call) {
    let (turn, results) = ((by, rt.next_serial()), call.results());
    objects::retain(rt, actor.result(0));
    executor::note_out_of_sight(rt, by);
    let job = rt.executor.get(&by).map(|attempt| attempt.spec.job);
    let route = rt.actors.routes.entry(actor).or_default();
    route.calls.insert(call.task, (turn, call.args.bytes.len(), job));
    route.unsent.insert(turn, call.task);
    bequests::note_made(rt, by, call.task);
    owner::own_for_actor(rt, call);
    results.for_each(|id| objects::grant(rt, worker, id));
    rt.actors.changed.insert(actor);
}

/// Those of the attempt's calls that wait here. An actor's calls of itself wait for it, so they do not count.
pub fn unsent_calls<H: Host>(rt: &Runtime<H>, by: Ticket) -> impl Iterator<Item = TaskId> {
    let own = rt.executor.get(&by).map(|attempt| attempt.spec.call.task);
    let routes = rt.actors.routes.iter().filter(move |(actor, _)| Some(**actor) != own);
    routes.flat_map(move |(_, route)| route.unsent.range((by, 0)..=(by, u64::MAX)).map(|(_, call)| *call))
}

/// The attempt that made a method's call. The refs in its result are that one's to pass on.
pub fn caller_of(rt: &Runtime<impl Host>, call: TaskId) -> Option<Ticket> {
    let route = route(rt, rt.owner.get(&call)?.spec.call.options.callee()?)?;
    route.calls.get(&call).map(|((by, _), ..)| *by)
}

/// Whether a task of this job has made a call here that has no answer yet.
pub(super) fn has_calls_of(rt: &Runtime<impl Host>, job: JobId) -> bool {
    rt.actors.routes.values().flat_map(|route| route.calls.values()).any(|(.., by)| *by == Some(job))
}

/// A call that was sent before takes its old turn.
pub(super) fn note_ready(rt: &mut Runtime<impl Host>, actor: TaskId, task: TaskId) {
    // A standby has taken it over.
    if route(rt, actor).is_none_or(|route| !route.calls.contains_key(&task)) {
        let (turn, bytes) = ((Ticket::NONE, rt.next_serial()), rt.owner[&task].spec.call.args.bytes.len());
        objects::retain(rt, actor.result(0));
        rt.actors.routes.entry(actor).or_default().calls.insert(task, (turn, bytes, None));
    }
    if let Some(route) = change(rt, actor)
        && let Some(&(turn, bytes, _)) = route.calls.get(&task)
        && route.unsent.insert(turn, task).is_none()
    {
        route.sent_bytes = route.sent_bytes.saturating_sub(bytes);
    }
}

pub(super) fn note_ended(rt: &mut Runtime<impl Host>, actor: TaskId, task: TaskId) {
    let Some(route) = change(rt, actor) else { return };
    let Some((turn, bytes, _)) = route.calls.remove(&task) else { return };
    if route.unsent.remove(&turn).is_none() {
        route.sent_bytes = route.sent_bytes.saturating_sub(bytes);
    }
    bequests::note_ended(rt, turn.0, task);
    objects::release(rt, actor.result(0));
}

pub(super) fn advance(rt: &mut Runtime<impl Host>, actor: TaskId) {
    let (lender, is_own) = (lender(rt, actor), rt.actors.lives.contains_key(&actor));
    let Some(route) = rt.actors.routes.get_mut(&actor) else { return };
    if let Some(Place::At { node, epoch, .. }) = route.place
        && (epoch <= route.over || rt.peers.is_gone(node))
    {
        (route.place, route.over) = (None, route.over.max(epoch));
    }
    if lender.is_some() || is_own {
        route.search = Search::None;
    } else if route.search == Search::None && !matches!(route.place, Some(Place::Dead(_))) {
        return begin_search(rt, actor);
    }
    if route.place.is_none() && route.search == Search::Failed {
        return lose_way(rt, actor);
    }
    let Some(place) = route.place.clone() else {
        if let Some(lender) = lender.filter(|lender| route.asked.replace(*lender) != Some(*lender)) {
            let after = route.over;
            send(rt, lender, ActorMessage::Locate { actor, after });
        }
        return;
    };
    tell_askers(rt, actor, &place);
    match place {
        Place::At { node, epoch, concurrency, .. } => {
            send_calls(rt, actor, node, epoch, concurrency as usize)
        }
        Place::Dead(why) => fail_calls(rt, actor, &why),
    }
}

fn begin_search(rt: &mut Runtime<impl Host>, actor: TaskId) {
    rt.actors.routes.entry(actor).or_default().search = Search::Open;
    objects::retain(rt, actor.result(0));
    change(rt, actor);
    names::seek(rt, actor);
}

/// For a handle with no lender: whether the search for another has failed. It begins one if need be.
pub(super) fn has_sought(rt: &mut Runtime<impl Host>, actor: TaskId) -> bool {
    if route(rt, actor).is_none_or(|route| route.search == Search::None) {
        begin_search(rt, actor);
    }
    route(rt, actor).is_some_and(|route| route.search == Search::Failed)
}

pub(super) fn end_search(rt: &mut Runtime<impl Host>, actor: TaskId) {
    let is_found = lender(rt, actor).is_some() || rt.actors.lives.contains_key(&actor);
    if let Some(route) = change(rt, actor).filter(|_| !is_found) {
        route.search = Search::Failed;
    }
    objects::release(rt, actor.result(0));
}

/// How far the actor of a handle here has come.
pub enum Birth {
    /// As far as is known here, its constructor has yet to return.
    Awaited,
    Over,
    Dead,
}

/// `None` if the ref is not known to be a handle. It asks the owner, if need be.
pub fn birth_of(rt: &mut Runtime<impl Host>, id: ObjectId) -> Option<Birth> {
    if super::is_handle(rt, id) && route(rt, id.0).is_none() {
        rt.actors.routes.entry(id.0).or_default();
        rt.actors.changed.insert(id.0);
    }
    Some(match route(rt, id.0)? {
        Route { place: Some(Place::Dead(_)), .. } | Route { place: None, search: Search::Failed, .. } => {
            Birth::Dead
        }
        Route { place: None, over: 0, .. } => Birth::Awaited,
        _ => Birth::Over,
    })
}

pub fn node_of(rt: &Runtime<impl Host>, actor: TaskId) -> Option<PeerId> {
    if let Some(Place::At { node, .. }) = route(rt, actor)?.place { Some(node) } else { None }
}

/// This is not remembered, as a later loan of the handle may show another way.
fn lose_way(rt: &mut Runtime<impl Host>, actor: TaskId) {
    let why = "its owner has gone, or the machine that lent this handle";
    tell_askers(rt, actor, &Place::Dead(why.into()));
    fail_calls(rt, actor, why);
}

fn tell_askers(rt: &mut Runtime<impl Host>, actor: TaskId, place: &Place) {
    let Some(route) = rt.actors.routes.get_mut(&actor) else { return };
    let is_news = |after| !matches!(place, Place::At { epoch, .. } if *epoch <= after);
    for (asker, ..) in Vec::from_iter(route.askers.extract_if(.., |(_, after, _)| is_news(*after))) {
        send(rt, asker, ActorMessage::Located(actor, place.clone()));
    }
}

fn fail_calls(rt: &mut Runtime<impl Host>, actor: TaskId, why: &str) {
    for task in Vec::from_iter(rt.actors.routes[&actor].unsent.values().copied()) {
        owner::fail(rt, task, Outcome::Failed(Failure::ActorDied, format!("actor {actor} has died: {why}")));
    }
}

fn send_calls(rt: &mut Runtime<impl Host>, actor: TaskId, node: PeerId, epoch: u32, concurrency: usize) {
    let mut next = (Ticket::NONE, 0);
    while let Some(route) = rt.actors.routes.get_mut(&actor)
        && let Some((&turn, &task)) = route.unsent.range(next..).next()
    {
        let has_value = |id: &_| rt.objects.outcome(*id).is_some_and(Outcome::is_value);
        let ready = rt.owner.get(&task).filter(|owned| owned.state == OwnedState::Ready);
        let Some(owned) = ready.filter(|owned| owned.spec.call.deps.iter().all(has_value)) else {
            next = (turn.0, u64::MAX);
            continue;
        };
        let sent = route.calls.len().saturating_sub(route.unsent.len());
        let is_open = route.opened == Some((node, epoch));
        let is_full =
            sent >= concurrency + MOST_SENT || sent >= concurrency && route.sent_bytes >= MOST_SENT_BYTES;
        // What went to an earlier instance may yet come back, and must go first.
        if is_full || sent > 0 && !is_open {
            return;
        }
        let bytes = owned.spec.call.args.bytes.len();
        if agent::withholds(rt, task) {
            next = (turn.0, u64::MAX);
            continue;
        }
        let Some(route) = rt.actors.routes.get_mut(&actor) else { return };
        route.unsent.remove(&turn);
        route.sent_bytes += bytes;
        // A client's own code is no job's.
        let job = route.calls.get(&task).filter(|_| turn.0 != Ticket::CLIENT).and_then(|(.., job)| *job);
        if !is_open {
            route.opened = Some((node, epoch));
            send(rt, node, ActorMessage::Open { actor, epoch });
        }
        if let Some(job) = job.filter(|it| it.client().is_none()) {
            send(rt, node, ActorMessage::CalledBy { actor, call: task, job });
        }
        owner::dispatch(rt, task, node);
        bequests::note_sent(rt, task, node);
    }
}

pub(super) fn locate(rt: &mut Runtime<impl Host>, from: PeerId, actor: TaskId, after: u32) {
    if !rt.objects.contains_key(&actor.result(0)) {
        return send(
            rt,
            from,
            ActorMessage::Located(actor, Place::Dead("its last handle was dropped".into())),
        );
    }
    let question = rt.next_serial();
    rt.actors.routes.entry(actor).or_default().askers.push((from, after, question));
    rt.actors.changed.insert(actor);
    // Its owner hears of that by itself. A peer in between may never call it.
    if !rt.actors.lives.contains_key(&actor) {
        note_over(rt, actor, after);
    }
}

/// A node lends a client's ref in its own name. A handle may outlive that node, so its holder finds the client.
pub(super) fn hold(rt: &mut Runtime<impl Host>, actor: TaskId) {
    if rt.objects.contains_key(&actor.result(0)) {
        rt.actors.handles.insert(actor);
    }
    if !rt.me.is_guest() && lender(rt, actor).is_some_and(|lender| !lender.is_guest()) {
        rt.actors.routes.entry(actor).or_default();
        rt.actors.changed.insert(actor);
    }
}

pub(super) fn hold_queue(rt: &mut Runtime<impl Host>, actor: TaskId) {
    if rt.objects.contains_key(&actor.result(0)) && rt.actors.queues.insert(actor) {
        rt.actors.routes.entry(actor).or_default();
        rt.actors.changed.insert(actor);
    }
}

pub fn queues<H: Host>(rt: &Runtime<H>) -> impl Iterator<Item = TaskId> {
    rt.actors.queues.iter().copied()
}

pub(super) fn take_place(rt: &mut Runtime<impl Host>, from: PeerId, actor: TaskId, place: Place) {
    if change(rt, actor).is_some_and(|route| route.asked.take_if(|asked| *asked == from).is_some()) {
        if let Place::At { client: Some((client, gateway)), .. } = place {
            lenders::turn_to_client(rt, from, actor.result(0), client, gateway);
        }
        set_place(rt, actor, place);
    }
}

pub(super) fn set_place(rt: &mut Runtime<impl Host>, actor: TaskId, place: Place) {
    if let Some(route) = change(rt, actor).filter(|route| !matches!(route.place, Some(Place::Dead(_)))) {
        route.place = Some(place);
    }
}

pub(super) fn note_over(rt: &mut Runtime<impl Host>, actor: TaskId, epoch: u32) {
    change(rt, actor).into_iter().for_each(|route| route.over = route.over.max(epoch));
}

/// The node takes no call until it gets another `Open`, which waits for those that are on their way back.
pub(super) fn note_shut(rt: &mut Runtime<impl Host>, node: PeerId, actor: TaskId) {
    change(rt, actor).into_iter().for_each(|route| _ = route.opened.take_if(|(its, _)| *its == node));
}

/// Instances up to this one are over, or are about to be. Only one that has started counts, as no other has an epoch yet.
pub(super) fn note_killed(rt: &mut Runtime<impl Host>, actor: TaskId, last: u32) {
    if let Some(&Route { place: Some(Place::At { epoch, .. }), .. }) = rt.actors.routes.get(&actor)
        && epoch <= last
    {
        note_over(rt, actor, epoch);
    }
}

/// False if there was no route.
pub(super) fn forget(rt: &mut Runtime<impl Host>, actor: TaskId) -> bool {
    let Some(route) = rt.actors.routes.remove(&actor) else { return false };
    rt.actors.queues.remove(&actor);
    route.opened.into_iter().for_each(|(node, _)| send(rt, node, ActorMessage::Close(actor)));
    true
}

pub(super) fn lose_peer(rt: &mut Runtime<impl Host>, peer: PeerId) {
    for (actor, route) in &mut rt.actors.routes {
        route.asked.take_if(|asked| *asked == peer);
        route.opened.take_if(|(node, _)| *node == peer);
        route.askers.retain(|(asker, ..)| *asker != peer);
        rt.actors.changed.insert(*actor);
    }
}

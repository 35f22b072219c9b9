//! Getting a node ready for a client's tasks before it is sent any. None of the client's code runs meanwhile.
//!
//! The node fetches the code and the shared large values, and starts one process. Only a node that has run the code
//! knows which libraries it imports, so one such is asked for that *lesson*. See journal/2640-a-node-joins-warm.md.

use std::time::Duration;

use hopstep_protocol::peer::Message;
use hopstep_protocol::peer::warming::{Order, WarmingMessage};
use hopstep_protocol::worker::{Profile, Readiness};
use hopstep_protocol::{Needs, ObjectId, PeerId, Spec, WorkerId};
use rustc_hash::FxHashSet;

use crate::lanes::LaneId;
use crate::timers::Alarm;
use crate::{Host, Runtime, blobs, objects, workers};

/// After this long, a node is taken to be as warm as it will get.
const PATIENCE: Duration = Duration::from_secs(30);
/// A teacher that is silent for this long is done without.
const TEACHERS_PATIENCE: Duration = Duration::from_secs(1);
/// It is polled, so that no task's path pays for it.
const LOOK_EVERY: Duration = Duration::from_millis(5);

#[derive(Default)]
pub struct Warming {
    /// The nodes that this peer has asked, each for a client.
    awaited: FxHashSet<(PeerId, u64)>,
    /// What this node has been asked.
    orders: Vec<Underway>,
}

struct Underway {
    from: PeerId,
    began: Duration,
    profile: Profile,
    /// Each is held until the end. Its copy then stays for as long as its source has it.
    values: Vec<ObjectId>,
    /// Until its lesson has come.
    teacher: Option<PeerId>,
    worker: Option<WorkerId>,
}

impl Warming {
    /// From `ask` until the node is warm or lost, or has had its time.
    pub fn is_awaited(&self, node: PeerId, client: u64) -> bool {
        self.awaited.contains(&(node, client))
    }
}

/// Whether this node is getting warm for the client, or is receiving a large value for it.
pub fn is_under_way(rt: &Runtime<impl Host>, client: u64) -> bool {
    rt.warming.orders.iter().any(|it| it.profile.client == client) || objects::is_copying_for(rt, client)
}

fn tell(rt: &mut Runtime<impl Host>, to: PeerId, message: WarmingMessage) {
    rt.send(to, Message::Warming(Box::new(message)));
}

/// Has the node get ready for tasks like this one. `teacher` is a node that has run some.
pub fn ask(rt: &mut Runtime<impl Host>, node: PeerId, like: &Spec, teacher: Option<PeerId>) {
    let client = like.call.options.tenant.client;
    let is_confined = like.call.options.confined_run().is_some();
    if is_confined || rt.peers.is_gone(node) || !rt.warming.awaited.insert((node, client)) {
        return;
    }
    rt.timers.set(Alarm::Warmed(node, client), rt.now + PATIENCE);
    let sizes: Vec<_> =
        like.call.refs().filter_map(|id| Some((id, rt.objects.size_if_shared(id)?))).collect();
    let values = sizes.into_iter().map(|(id, size)| (objects::lend(rt, node, id), size)).collect();
    let profile = Profile::of(&like.call, like.call.options.process().shared);
    let order = Order { profile, functions: like.call.function.group, values, teacher };
    tell(rt, node, WarmingMessage::Order(order));
}

pub(crate) fn stop_awaiting(rt: &mut Runtime<impl Host>, node: PeerId, client: u64) {
    rt.warming.awaited.remove(&(node, client));
    rt.timers.cancel(Alarm::Warmed(node, client));
}

/// Has the node's fork servers import the libraries that this node's workers of that profile have.
pub fn teach(rt: &mut Runtime<impl Host>, node: PeerId, profile: Profile) {
    // A fork server is not confined.
    if profile.confined.is_some() {
        return;
    }
    let needs = rt.blobs.get(profile.code).map(|code| Needs::of(&code.bytes)).unwrap_or_default();
    let lesson = rt.host.lesson(profile.code);
    tell(rt, node, WarmingMessage::Lesson { profile, needs, lesson });
}

pub(crate) fn on_message(rt: &mut Runtime<impl Host>, from: PeerId, message: WarmingMessage) {
    match message {
        WarmingMessage::Order(order) => take_order(rt, from, order),
        WarmingMessage::Done(client) => stop_awaiting(rt, from, client),
        WarmingMessage::AskLesson(_) | WarmingMessage::Lesson { .. } if from.is_guest() => {}
        WarmingMessage::AskLesson(profile) => teach(rt, from, profile),
        WarmingMessage::Lesson { profile, needs, lesson } => {
            let pupils = rt.warming.orders.iter_mut().filter(|it| it.profile == profile);
            pupils.for_each(|it| it.teacher = None);
            if has_room(rt) && !lesson.imports.is_empty() {
                rt.host.learn(&profile, needs, lesson);
            }
        }
    }
}

fn has_room(rt: &Runtime<impl Host>) -> bool {
    rt.slots > 0 && !rt.executor.is_crowded()
}

fn take_order(
    rt: &mut Runtime<impl Host>,
    from: PeerId,
    Order { profile, functions, values, teacher }: Order,
) {
    let mut held = Vec::new();
    for (loan, size) in values {
        objects::borrow(rt, from, loan);
        if has_room(rt) && rt.host.has_room_for(size) {
            objects::retain(rt, loan.object);
            objects::fetch(rt, loan.object, None);
            held.push(loan.object);
        }
    }
    let teacher = teacher.filter(|it| *it != rt.me && !it.is_guest() && has_room(rt));
    teacher.into_iter().for_each(|it| tell(rt, it, WarmingMessage::AskLesson(profile.clone())));
    if has_room(rt) {
        [profile.code, functions].into_iter().for_each(|id| blobs::fetch_blob(rt, id, from, profile.client));
    }
    rt.warming.orders.push(Underway { from, began: rt.now, profile, values: held, teacher, worker: None });
    rt.timers.set(Alarm::Warming, rt.now);
}

pub(crate) fn look_again(rt: &mut Runtime<impl Host>) {
    for mut order in std::mem::take(&mut rt.warming.orders) {
        if !has_room(rt) || rt.now >= order.began + PATIENCE || advance(rt, &mut order) {
            tell(rt, order.from, WarmingMessage::Done(order.profile.client));
            objects::release_all(rt, order.values);
        } else {
            rt.warming.orders.push(order);
            rt.timers.set(Alarm::Warming, rt.now + LOOK_EVERY);
        }
    }
}

/// Says whether nothing is left to wait for.
fn advance(rt: &mut Runtime<impl Host>, order: &mut Underway) -> bool {
    let (code, lane) = (order.profile.code, LaneId::Client(order.profile.client));
    let worker = match order.worker {
        Some(worker) => worker,
        None if rt.blobs.get(code).is_none() => return !rt.blobs.is_awaited(code),
        None if order.teacher.is_some() && rt.now < order.began + TEACHERS_PATIENCE => return false,
        None => {
            let idle = rt.lanes.idle(lane).find(|id| rt.workers[id].profile == order.profile);
            let worker = idle.unwrap_or_else(|| {
                let worker = workers::fork_worker(rt, lane, order.profile.clone());
                rt.workers.note_prefork(worker);
                worker
            });
            *order.worker.insert(worker)
        }
    };
    rt.workers.keep_idle(worker, rt.now);
    rt.workers.get(&worker).is_none_or(|it| it.readiness != Readiness::Starting)
        && !order.values.iter().any(|id| rt.objects.is_pending(*id))
}

pub(crate) fn warming_lost_peer(rt: &mut Runtime<impl Host>, peer: PeerId) {
    for (_, client) in Vec::from_iter(rt.warming.awaited.iter().copied().filter(|(node, _)| *node == peer)) {
        stop_awaiting(rt, peer, client);
    }
    let ended: Vec<_> = rt.warming.orders.extract_if(.., |it| it.from == peer).collect();
    ended.into_iter().for_each(|order| objects::release_all(rt, order.values));
}

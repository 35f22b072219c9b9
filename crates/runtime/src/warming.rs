//! Getting a node ready for a client's tasks before it is sent any. None of the client's code runs meanwhile.
//!
//! The node fetches the code and the shared large values, and starts processes. Only a node that has run the code knows
//! which libraries it imports and how many processes it takes, so one such is asked for that *lesson*. See journal/2640-a-node-joins-warm.md.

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
/// A teacher may have many more, which a backlog has left.
const WORKERS_PER_SLOT: u32 = 12;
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
    /// How many processes the client is to have, and those that this order has found or started.
    wanted: u32,
    workers: Vec<WorkerId>,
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
    let workers = rt.lanes.count_workers(LaneId::Client(profile.client));
    tell(rt, node, WarmingMessage::Lesson { profile, needs, lesson, workers });
}

pub(crate) fn on_message(rt: &mut Runtime<impl Host>, from: PeerId, message: WarmingMessage) {
    match message {
        WarmingMessage::Order(order) => take_order(rt, from, order),
        WarmingMessage::Done(client) => stop_awaiting(rt, from, client),
        WarmingMessage::AskLesson(_) | WarmingMessage::Lesson { .. } if from.is_guest() => {}
        WarmingMessage::AskLesson(profile) => teach(rt, from, profile),
        WarmingMessage::Lesson { profile, needs, lesson, workers } => {
            let pupils = rt.warming.orders.iter_mut().filter(|it| it.profile == profile);
            let wanted = workers.min(WORKERS_PER_SLOT * rt.slots);
            pupils.for_each(|it| (it.teacher, it.wanted) = (None, wanted));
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
    let (began, workers) = (rt.now, Vec::new());
    rt.warming.orders.push(Underway { from, began, profile, values: held, teacher, wanted: 1, workers });
    rt.timers.set(Alarm::Warming, rt.now);
}

pub(crate) fn look_again(rt: &mut Runtime<impl Host>) {
    for _ in 0..rt.warming.orders.len() {
        let mut order = rt.warming.orders.remove(0);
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
    if order.workers.is_empty() {
        if rt.blobs.get(code).is_none() {
            return !rt.blobs.is_awaited(code);
        }
        if order.teacher.is_some() && rt.now < order.began + TEACHERS_PATIENCE {
            return false;
        }
        let idle = rt.lanes.idle(lane).find(|id| rt.workers[id].profile == order.profile);
        order.workers.push(idle.unwrap_or_else(|| prefork(rt, &order.profile)));
    }
    // No more start at once than there are slots, as other clients' tasks share the cores.
    let starting = rt.lanes.idle(lane).filter(|id| rt.workers[id].readiness == Readiness::Starting).count();
    // Those that have ended count too, or one that cannot start would be tried for ever.
    let lacking = (order.wanted as usize)
        .saturating_sub(order.workers.len().max(rt.lanes.count_workers(lane) as usize));
    for _ in 0..lacking.min((rt.slots as usize).saturating_sub(starting)) {
        order.workers.push(prefork(rt, &order.profile));
    }
    order.workers.iter().for_each(|id| rt.workers.keep_idle(*id, rt.now));
    let has_started = |id| rt.workers.get(id).is_none_or(|it| it.readiness != Readiness::Starting);
    // Another owner's order may have named a table that this one's did not.
    let orders =
        rt.warming.orders.iter().chain([&*order]).filter(|it| it.profile.client == order.profile.client);
    let lacks_value = orders.flat_map(|it| &it.values).any(|id| rt.objects.is_pending(*id));
    lacking == 0 && order.workers.iter().all(has_started) && !lacks_value
}

fn prefork(rt: &mut Runtime<impl Host>, profile: &Profile) -> WorkerId {
    let worker = workers::fork_worker(rt, LaneId::Client(profile.client), profile.clone());
    rt.workers.note_prefork(worker);
    worker
}

pub(crate) fn warming_lost_peer(rt: &mut Runtime<impl Host>, peer: PeerId) {
    for (_, client) in Vec::from_iter(rt.warming.awaited.iter().copied().filter(|(node, _)| *node == peer)) {
        stop_awaiting(rt, peer, client);
    }
    let ended: Vec<_> = rt.warming.orders.extract_if(.., |it| it.from == peer).collect();
    ended.into_iter().for_each(|order| objects::release_all(rt, order.values));
}

//! What each peer believes about the others' load, and moving queued work to a node that is idle.
//!
//! Load rides on batches that are sent anyway. It is sent alone only when it changes what the receiver would
//! do, so an idle cluster and an evenly busy one both send none.

use std::time::Duration;

use hopstep_protocol::peer::{Leeway, Load, Message, Shape, Stamp, Verdict};
use hopstep_protocol::usage::Lag;
use hopstep_protocol::{PeerId, Ticket};
use rand::seq::SliceRandom;
use rustc_hash::FxHashMap;

use super::load::{LONG_QUEUE_PER_SLOT, abridged, own_load};
use super::round_trip::{RoundTrip, UsualRoundTrip};
use super::{cells, waiting};
use crate::timers::Alarm;
use crate::workers::thrift;
use crate::{Host, Runtime, executor};

/// The pressure on a node with as many runnable tasks as slots.
pub const FULL: u64 = 256;
/// An owner keeps a client's tasks once a node has this many of them for each slot.
pub(super) const QUEUE_PER_SLOT: u32 = 64;
/// Stands for any client that has no long queue.
pub const LIGHT_CLIENT: u64 = 0;
/// A report counts half as much after each of these, or a node once busy would never be tried again.
const HALF_LIFE: Duration = Duration::from_millis(20);
/// An unreported task counts once for each `HALF_LIFE` of the node's silence, up to this. The node may be frozen.
const MOST_WEIGHT: u64 = 8;
/// A task that has queued for this long is worth two more messages.
const PATIENCE: Duration = Duration::from_millis(2);
/// The same while packets cost more than the tasks in them.
const PATIENCE_WHILE_BATCHING: Duration = Duration::from_millis(10);
/// A load that has not changed still rides this often, for its stamp.
const STAMP_EVERY: Duration = Duration::from_millis(50);
/// How many more members hear of our queue at each look.
const OFFERS_AT_ONCE: usize = 2;
/// A node is passed over while another member's jam is this many levels lower, so that its slots turn eight times as fast.
const JAM_MARGIN: u8 = 3;
/// A node whose workers are slow to answer is taken to need this many times as long for each task.
const SLOWDOWN: u64 = 10;
/// The pressure on such a node while it is idle.
pub const IDLE_BUT_SLOW: u64 = (SLOWDOWN - 1) * FULL;
/// How long a slot is kept for a task that another node has been told to give back. It may have started there.
const PROMISE_FOR: Duration = Duration::from_millis(200);

#[derive(Default)]
struct Link {
    /// Its last report, and how many tasks we have sent it.
    heard: Load,
    heard_at: Duration,
    sent: u32,
    /// When it was sent the first task that it has yet to report.
    owes_since: Duration,
    /// How many more are on their way to it from other nodes, and until when they count.
    promised: u32,
    promised_until: Duration,
    /// Until when it wants to hear of each vacancy here.
    seeks_until: Duration,
    /// Our last report, and how many tasks it has sent us.
    told: Load,
    next_stamp: Duration,
    received: u32,
    /// The clients whose tasks it has sent us, for as long as each has a long queue here.
    clients: Vec<u64>,
    /// A batch is going there this turn.
    has_traffic: bool,
    /// Whether it has work for us, and whether we have told it that we have work for it.
    has_work: bool,
    offered_work: bool,
    round_trip: RoundTrip,
}

impl Link {
    fn unreported(&self) -> u32 {
        self.sent.wrapping_sub(self.heard.received)
    }

    fn promised(&self, now: Duration) -> u32 {
        if now < self.promised_until { self.promised } else { 0 }
    }
}

#[derive(Default)]
pub struct Balance {
    links: FxHashMap<PeerId, Link>,
    with_traffic: Vec<PeerId>,
    /// Something has happened since the last look.
    changed: bool,
    next_look: Duration,
    usual_round_trip: UsualRoundTrip,
    lag: Lag,
    /// Of this node and its links. It is kept up only while one of them may be slow.
    usual_lag: Option<Lag>,
}

impl Balance {
    pub fn lag(&self) -> Lag {
        self.lag
    }

    pub fn set_lag(&mut self, lag: Lag) {
        (self.lag, self.changed) = (lag, true);
    }

    #[inline]
    fn note_lag(&mut self, before: Lag, lag: Lag) {
        if before != lag && (self.usual_lag.is_some() || lag.may_be_slow()) {
            self.compare_lags();
        }
    }

    #[cold]
    fn compare_lags(&mut self) {
        let lags = self.links.values().map(|link| link.heard.lag);
        self.usual_lag = lags.clone().any(Lag::may_be_slow).then(|| Lag::usual(lags));
    }

    fn lags(&self, link: &Link) -> bool {
        self.usual_lag.is_some_and(|usual| link.heard.lag.is_slow_beside(usual))
    }

    pub fn note_input(&mut self) {
        self.changed = true;
    }

    pub fn note_traffic(&mut self, to: PeerId) {
        if self.links.get_mut(&to).is_some_and(|link| !std::mem::replace(&mut link.has_traffic, true)) {
            self.with_traffic.push(to);
        }
    }

    pub fn note_sent(&mut self, to: PeerId, now: Duration) {
        let link = self.links.entry(to).or_default();
        if link.unreported() == 0 {
            link.owes_since = now;
        }
        (link.sent, link.promised) = (link.sent.wrapping_add(1), link.promised.saturating_sub(1));
    }

    pub(super) fn note_promised(&mut self, to: PeerId, count: u32, now: Duration) {
        let link = self.links.entry(to).or_default();
        (link.promised, link.promised_until) = (link.promised(now).saturating_add(count), now + PROMISE_FOR);
    }

    pub(super) fn note_seeker(&mut self, from: PeerId, until: Duration) {
        self.links.entry(from).or_default().seeks_until = until;
    }

    /// A node's own tasks name no client, as it knows its whole load.
    pub fn note_received(&mut self, from: PeerId, client: Option<u64>) {
        let link = self.links.entry(from).or_default();
        link.received = link.received.wrapping_add(1);
        if let Some(client) = client.filter(|it| !link.clients.contains(it)) {
            link.clients.push(client);
        }
    }

    pub fn note_has_work(&mut self, from: PeerId) {
        self.links.entry(from).or_default().has_work = true;
    }

    pub fn forget(&mut self, peer: PeerId) {
        if let Some(link) = self.links.remove(&peer) {
            self.note_lag(link.heard.lag, Lag::default());
        }
    }
}

pub fn is_saturated(rt: &Runtime<impl Host>) -> bool {
    rt.slots > 0 && executor::busy_in_production(rt).count() >= rt.slots as usize
}

pub fn refresh_own_load(rt: &mut Runtime<impl Host>) {
    let load = own_load(rt);
    let link = rt.balance.links.entry(rt.me).or_default();
    let before = link.heard.lag;
    (link.heard, link.heard_at) = (Load { received: link.received, ..load }, rt.now);
    rt.balance.note_lag(before, rt.balance.lag);
}

pub fn note_load(rt: &mut Runtime<impl Host>, from: PeerId, load: Load, stamp: Stamp) {
    let has_free_slot = load.free(slots_of(rt, from)) > 0;
    rt.moves.note_report(from);
    let link = rt.balance.links.entry(from).or_default();
    let (before, lag) = (link.heard.lag, load.lag);
    (link.heard, link.heard_at) = (load, rt.now);
    link.round_trip.note(stamp, rt.now, &mut rt.balance.usual_round_trip);
    link.offered_work &= !has_free_slot;
    rt.balance.note_lag(before, lag);
}

fn slots_of(rt: &Runtime<impl Host>, peer: PeerId) -> u32 {
    rt.peers.live.get(&peer).map_or(0, |node| node.slots)
}

/// How many runnable tasks for each slot a client's next one is likely to meet at a node, where `FULL` is one.
pub fn pressure(rt: &Runtime<impl Host>, peer: PeerId, client: u64) -> u64 {
    let Some(link) = rt.balance.links.get(&peer) else { return 0 };
    let halvings = (rt.now - link.heard_at).as_micros() as u64 / HALF_LIFE.as_micros() as u64;
    let slots = slots_of(rt, peer);
    // Children go ahead of the deferred, which are only a sign that the node is busy.
    let passed =
        if rt.me.is_guest() { 0 } else { link.heard.deferred_before(client).saturating_sub(2 * slots) };
    let (ahead, borrowed) = ahead_of(&link.heard, client, slots);
    let ahead = ahead.saturating_sub(passed);
    // A node says when a jam is over, so that report does not age.
    let reported = match link.heard.jam(client) {
        0 => (u64::from(ahead) * FULL) >> halvings.min(63),
        _ => u64::from(ahead.max(slots)) * FULL,
    };
    let silent = (rt.now - link.heard_at.max(link.owes_since)).as_micros() / HALF_LIFE.as_micros();
    let weight = (silent as u64).clamp(1, MOST_WEIGHT);
    let queued = reported + u64::from(borrowed) * FULL / 2 + u64::from(link.unreported()) * weight * FULL;
    let round_trip = link.round_trip.in_tasks(rt.now, &rt.balance.usual_round_trip) * FULL as f32;
    let queued = queued / u64::from(slots.max(1));
    round_trip as u64 + if rt.balance.lags(link) { IDLE_BUT_SLOW + SLOWDOWN * queued } else { queued }
}

/// How many tasks a client's next one would wait for, and how many slots it would share with another's long queue.
/// It starts beside that queue's tasks, so those count only against an idle node.
fn ahead_of(load: &Load, client: u64, slots: u32) -> (u32, u32) {
    let borrowed = slots * u32::from(load.backlogs.iter().any(|it| it.client != client && !it.is_low));
    // The report counts those slots once for the tasks that run, and once for the queue.
    (load.before(client, slots).0.saturating_sub(2 * borrowed), borrowed)
}

/// How many of the client's tasks could start at once.
fn free_for(load: &Load, client: u64, slots: u32) -> u32 {
    match ahead_of(load, client, slots) {
        (ahead, 1..) if load.jam(client) == 0 => slots.saturating_sub(ahead),
        _ => load.free(slots),
    }
}

/// Whether a task would lose more on the way to this peer, or on it, than it gains by finding it idle.
pub fn is_slow(rt: &Runtime<impl Host>, peer: PeerId) -> bool {
    let link = rt.balance.links.get(&peer);
    link.is_some_and(|link| {
        rt.balance.lags(link) || link.round_trip.in_tasks(rt.now, &rt.balance.usual_round_trip) >= 1.0
    })
}

/// Whether its workers are slow beside the others', and take at least this long to answer.
pub fn lags_by(rt: &Runtime<impl Host>, peer: PeerId, least: Lag) -> bool {
    rt.balance.links.get(&peer).is_some_and(|link| link.heard.lag >= least && rt.balance.lags(link))
}

pub(super) fn jam_at(rt: &Runtime<impl Host>, peer: PeerId, client: u64) -> u8 {
    rt.balance.links.get(&peer).map_or(0, |link| link.heard.jam(client))
}

/// Whether the client's tasks keep this node's slots many times as long as those of a member that is large enough.
pub fn is_passed_over(rt: &Runtime<impl Host>, peer: PeerId, client: u64, milli_cpus: u32) -> bool {
    jam_at(rt, peer, client).checked_sub(JAM_MARGIN).is_some_and(|most| {
        let fits = |other| slots_of(rt, other) >= milli_cpus.div_ceil(1000);
        cells::near(rt, client).iter().any(|&other| jam_at(rt, other, client) <= most && fits(other))
    })
}

/// How many tasks of this shape could start there at once, by its last report.
pub(super) fn vacancies_at(rt: &Runtime<impl Host>, peer: PeerId, shape: Shape) -> u32 {
    rt.balance.links.get(&peer).map_or(0, |link| {
        let coming = link.unreported().saturating_add(link.promised(rt.now));
        link.heard.vacancies(slots_of(rt, peer), coming, shape)
    })
}

fn patience(rt: &Runtime<impl Host>) -> Duration {
    if rt.arrival_rate.is_batching() { PATIENCE_WHILE_BATCHING } else { PATIENCE }
}

/// Top-level tasks do not count against nested ones, so new jobs cannot crowd out those under way.
pub fn has_room(rt: &Runtime<impl Host>, peer: PeerId, client: u64, depth: u32) -> bool {
    rt.balance.links.get(&peer).is_none_or(|link| {
        let slots = slots_of(rt, peer);
        let (runnable, nested) = link.heard.before(client, slots);
        // The unreported tasks may be all of a client that has a long queue.
        let has_batch_beside =
            link.heard.backlogs.iter().all(|it| it.client != client) && !link.heard.backlogs.is_empty();
        let room = QUEUE_PER_SLOT * slots * (1 + u32::from(has_batch_beside));
        link.unreported().saturating_add(if depth == 0 { runnable } else { nested }) < room
            && (link.heard.jams.is_empty() || !is_passed_over(rt, peer, client, 1000))
    })
}

pub fn balance_load(rt: &mut Runtime<impl Host>) {
    if !rt.balance.changed || rt.slots == 0 {
        return;
    }
    cells::watch(rt);
    let load = own_load(rt);
    if load.deferred > 0 || rt.lanes.has_queue() {
        waiting::watch_queues(rt);
    }
    if rt.now < rt.balance.next_look {
        if rt.lanes.has_production_queue()
            || rt.balance.links.iter().any(|(peer, link)| is_misled(rt, *peer, link, &load))
        {
            rt.timers.set(Alarm::Balance, rt.balance.next_look);
        }
        return;
    }
    rt.balance.changed = false;
    rt.balance.next_look = rt.now + patience(rt) / 2;
    let misled = rt.balance.links.iter().filter(|(peer, link)| is_misled(rt, **peer, link, &load));
    for peer in misled.map(|(peer, _)| *peer).collect::<Vec<_>>() {
        rt.balance.note_traffic(peer);
    }
    if rt.lanes.has_production_queue() {
        shed_load(rt);
    }
}

/// Whether the peer would send us work if it knew our load.
fn is_misled(rt: &Runtime<impl Host>, peer: PeerId, link: &Link, load: &Load) -> bool {
    let unreported = link.received.wrapping_sub(link.told.received);
    let overrated = |told: u32, truth: u32| {
        let belief = told.saturating_add(unreported);
        belief >= QUEUE_PER_SLOT * rt.slots / 2 && truth <= belief / 2
    };
    let misleads = |client| {
        let (told, truth) = (link.told.before(client, rt.slots), load.before(client, rt.slots));
        overrated(told.0, truth.0) || overrated(told.1, truth.1)
    };
    let mut clients = link.told.backlogs.iter().map(|backlog| backlog.client).chain([LIGHT_CLIENT]);
    let has_eased = link.told.jams.iter().any(|jam| load.jam(jam.client) < jam.level)
        || link.told.lag.may_be_slow() && load.lag < link.told.lag;
    let misses_vacancy = || {
        let is_more = |is_top| {
            let shape = Shape { is_top, ..Shape::default() };
            load.vacancies(rt.slots, 0, shape) > link.told.vacancies(rt.slots, unreported, shape)
        };
        is_more(true) || is_more(false) || load.reservable_mib > link.told.reservable_mib
    };
    peer != rt.me
        && (clients.any(misleads)
            || has_eased
            || link.has_work && load.free(rt.slots) > 0
            || rt.now < link.seeks_until && misses_vacancy())
}

/// Bounces tasks that have waited long to idle members of their cells, and tells the others that there is work here.
fn shed_load(rt: &mut Runtime<impl Host>) {
    let movable =
        rt.lanes.production_queues().flat_map(|queue| queue.iter().take(QUEUE_PER_SLOT as usize)).filter(
            |ticket| {
                let (options, leeway) = (&rt.executor[ticket].spec.call.options, rt.executor[ticket].leeway);
                leeway == Leeway::PassOn
                    && options.node.is_none()
                    && options.milli_cpus <= 1000
                    && crate::resources::are_elsewhere(rt, &options.process().resources)
            },
        );
    let (mut waited, fresh): (Vec<_>, Vec<_>) = movable.partition(|ticket| {
        rt.now >= rt.executor[ticket].arrived + patience(rt) && !thrift::keeps(rt, *ticket)
    });
    let mut look_again = !fresh.is_empty();
    cells::refresh(rt);
    let client_of = |rt: &Runtime<_>, ticket: &Ticket| rt.executor[ticket].spec.call.options.tenant.client;
    let long = rt.lanes.client_queues().filter(|it| it.2.len() as u32 >= LONG_QUEUE_PER_SLOT * rt.slots);
    let long = Vec::from_iter(long.map(|it| it.0));
    while let Some(client) = waited.last().map(|ticket| client_of(rt, ticket)) {
        // The slots that a long queue fills are free only to the others.
        let group_of = |client| if long.contains(&client) { client } else { rt.cells.group_of(client) };
        let is_alike = |it: &mut Ticket| group_of(client_of(rt, it)) == group_of(client);
        let alike = waited.extract_if(.., is_alike).collect();
        look_again |= bounce(rt, client, alike);
    }
    if look_again {
        rt.timers.set(Alarm::Balance, rt.now + patience(rt));
    }
}

/// For tasks that have the same members as this client's. Says whether any was told that there is work here.
fn bounce(rt: &mut Runtime<impl Host>, client: u64, mut waited: Vec<Ticket>) -> bool {
    cells::prepare(rt, client);
    let near = cells::near(rt, client).iter().copied();
    let mut others: Vec<_> = near.filter(|it| *it != rt.me && !is_slow(rt, *it)).collect();
    others.shuffle(&mut rt.random);
    for &peer in &others {
        let slots = slots_of(rt, peer);
        let link = rt.balance.links.entry(peer).or_default();
        let free = free_for(&link.heard, client, slots).saturating_sub(link.unreported());
        let moved = waited.split_off(waited.len().saturating_sub(free as usize));
        link.heard.runnable += moved.len() as u32;
        moved
            .into_iter()
            .for_each(|ticket| executor::give_up(rt, ticket, Some(Verdict::Bounced(Some(peer)))));
    }
    others.retain(|peer| !rt.balance.links[peer].offered_work);
    others.truncate(waited.len().min(OFFERS_AT_ONCE));
    for &peer in &others {
        rt.balance.links.entry(peer).or_default().offered_work = true;
        rt.send(peer, Message::HasWork);
    }
    !others.is_empty()
}

/// Adds our load to each batch that is about to leave.
pub fn report_load(rt: &mut Runtime<impl Host>) {
    if rt.balance.with_traffic.is_empty() {
        return;
    }
    let own = own_load(rt);
    for peer in rt.balance.with_traffic.drain(..) {
        let Some(link) = rt.balance.links.get_mut(&peer) else { continue };
        link.has_traffic = false;
        link.clients.retain(|client| own.backlogs.iter().any(|it| it.client == *client));
        let load = Load { received: link.received, ..abridged(&own, &link.clients) };
        let answers_offer = link.has_work && load.free(rt.slots) > 0;
        link.has_work &= !answers_offer;
        if load != link.told || answers_offer || rt.now >= link.next_stamp {
            (link.told, link.next_stamp) = (load.clone(), rt.now + STAMP_EVERY);
            rt.host.send(peer, Message::Load(load, link.round_trip.stamp(rt.now, rt.arrival_rate.rate())));
        }
    }
}

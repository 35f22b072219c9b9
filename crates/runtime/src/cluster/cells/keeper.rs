//! The keeper's side: it draws every cell, and tells its members and owners of each change.
//!
//! It stores nothing. The next keeper learns each cell from the peers that use it, and until then they go on as they were.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hopstep_protocol::PeerId;
use hopstep_protocol::peer::cells::{Cell, CellLoad, CellMessage, CellUse};
use rustc_hash::{FxHashMap, FxHashSet};

use super::ranking::{BUDGET, Chooser, Claims, Quotas, claim_on};
use super::reports::{self, UNUSED_LIFE};
use super::sizing::{self, Demand, Entitlement, FULL, History};
use super::{LEAST, SOON, hasten, refresh, tell};
use crate::cluster::peers::Peers;
use crate::timers::Alarm;
use crate::{Host, Runtime};

const LOOK_EVERY: Duration = Duration::from_secs(1);
const LOOK_PER_CELL: Duration = Duration::from_micros(500);
/// A cell moves to better nodes this often, by one in `MOVED_ONE_IN` of its members.
const MOVE_EVERY: Duration = Duration::from_secs(10);
const MOVED_ONE_IN: usize = 8;
/// A cell that copes without its lost members takes as many in their place this often.
const REPLACE_EVERY: Duration = Duration::from_secs(1);
/// A joiner that no owner has had get warm is then taken as it is.
const JOIN_WITHIN: Duration = Duration::from_secs(30);
/// News that only some joiners are warm waits this long for the rest.
const WARM_NEWS_AFTER: Duration = Duration::from_secs(2);
/// Each member is told of every other. Cells are sent no faster than this for each such pair.
const GAP_PER_PAIR: Duration = Duration::from_nanos(1000);
/// A client that has run for this long is taken to be replaced by one of its service with other code. Its claims then
/// lapse for as long, so that the new one gets its nodes though both run for a while.
const HAND_OVER: Duration = Duration::from_secs(10);
/// The processes of the lightest client count for this much of a slot.
const LEAST_CLAIM: f32 = 1.0 / 16.0;
/// A client that fills fewer slots has no part in the fair shares.
const BUSY: f32 = 0.5;

struct Seat {
    load: CellLoad,
    /// Until it is warm.
    joined_at: Option<Duration>,
}

struct Plan {
    /// As it was last sent.
    cell: Arc<Cell>,
    sent_at: Duration,
    seats: BTreeMap<PeerId, Seat>,
    /// How many seats it should have. It has more while it moves.
    size: usize,
    /// The peers that have named it, and when.
    users: BTreeMap<PeerId, Duration>,
    history: History,
    moved_at: Duration,
    code: u32,
    began_at: Duration,
    /// The members of the cell that it has replaced.
    inherited: FxHashSet<PeerId>,
    replaced_at: Option<Duration>,
    /// Some of the members that it lacks were lost.
    has_lost: bool,
    /// It has lately been replaced.
    is_yielding: bool,
    /// Only saved jobs can be left.
    has_departed: bool,
}

#[derive(Default)]
pub(super) struct Plans {
    by_client: BTreeMap<u64, Plan>,
    claims: Claims,
    /// The clients for which each node has last reported a load.
    loaded: FxHashMap<PeerId, Vec<u64>>,
    looked_at: Duration,
}

impl Plans {
    pub fn is_empty(&self) -> bool {
        self.by_client.is_empty()
    }

    /// Its nodes are free at once, for the client that takes its place.
    pub fn note_departure(&mut self, client: u64) {
        let Some(plan) = self.by_client.get_mut(&client) else { return };
        (plan.has_departed, plan.history.average) = (true, 0.0);
        plan.seats.values_mut().for_each(|seat| seat.load = CellLoad::default());
        self.claims.clear();
    }

    fn count_claims(&mut self, peers: &Peers) {
        self.claims.clear();
        self.by_client.values().for_each(|plan| plan.claim(peers, &mut self.claims, 1.0));
    }
}

impl Plan {
    fn new(cell: Arc<Cell>, peers: &Peers, now: Duration) -> Self {
        let seat = |node: &PeerId, joined_at| (*node, Seat { load: CellLoad::default(), joined_at });
        let warm = cell.warm.iter().map(|it| seat(it, None));
        let seats: BTreeMap<_, _> = warm.chain(cell.joining.iter().map(|it| seat(it, Some(now)))).collect();
        let history = History::new(seats.keys().map(|it| slots_of(peers, *it)).sum());
        let (size, users) = (seats.len().max(LEAST), BTreeMap::new());
        // Cells that begin together do not move together.
        let moved_at = now.saturating_sub(MOVE_EVERY.mul_f32((cell.client % 16) as f32 / 32.0));
        let (code, inherited, replaced_at, has_lost, is_yielding, has_departed) = Default::default();
        let (sent_at, began_at) = (now, now);
        Self {
            cell,
            sent_at,
            seats,
            size,
            users,
            history,
            moved_at,
            code,
            began_at,
            inherited,
            replaced_at,
            has_lost,
            is_yielding,
            has_departed,
        }
    }

    fn demand(&self, peers: &Peers) -> Demand {
        self.seats.iter().fold(Demand::default(), |sum, (node, Seat { load, .. })| {
            let slots = slots_of(peers, *node);
            Demand {
                slots: sum.slots + slots,
                used: sum.used + load.used as f32 / 1000.0,
                queued: sum.queued + load.queued as f32 / 1000.0,
                behind: sum.behind + if load.is_behind { slots } else { 0.0 },
                excused: sum.excused + if load.is_excused { slots } else { 0.0 },
            }
        })
    }

    /// For a client whose load has yet to be measured.
    fn expect(&mut self, held_jobs: u32, peers: &Peers) {
        let per_node = (self.demand(peers).slots / self.seats.len().max(1) as f32).max(1.0);
        let size = sizing::guess_size(held_jobs, self.size, per_node);
        if size > self.size {
            (self.size, self.history) = (size, History::new(size as f32 * per_node));
        }
    }

    /// How much of each member it uses.
    fn share(&self, peers: &Peers) -> f32 {
        (self.history.average / self.demand(peers).slots.max(1.0)).min(1.0)
    }

    /// With a `sign` of -1, it takes its claims back.
    fn claim(&self, peers: &Peers, claims: &mut Claims, sign: f32) {
        let (share, least) = (self.share(peers), if self.has_departed { 0.0 } else { LEAST_CLAIM });
        for &node in self.seats.keys().filter(|_| !self.is_yielding) {
            *claims.entry(node).or_default() += sign * share.max(least / slots_of(peers, node).max(1.0));
        }
    }

    fn is_joining(&self) -> bool {
        self.seats.values().any(|seat| seat.joined_at.is_some())
    }
}

fn slots_of(peers: &Peers, node: PeerId) -> f32 {
    peers.live.get(&node).map_or(0.0, |it| it.slots as f32)
}

fn is_keeper(rt: &Runtime<impl Host>) -> bool {
    rt.cells.keeper == Some(rt.me)
}

/// A node that is not yet the keeper by its own account takes note all the same, and changes nothing.
pub(super) fn take_report(rt: &mut Runtime<impl Host>, from: PeerId, uses: Vec<CellUse>) {
    let plans = &mut rt.cells.plans;
    for client in plans.loaded.remove(&from).unwrap_or_default() {
        let seat = plans.by_client.get_mut(&client).and_then(|plan| plan.seats.get_mut(&from));
        seat.into_iter().for_each(|seat| seat.load = CellLoad::default());
    }
    for its @ CellUse { client, version, load, .. } in uses {
        if version == 0 && is_keeper(rt) && !rt.cells.plans.by_client.contains_key(&client) {
            found(rt, its);
        }
        let Some(plan) = rt.cells.plans.by_client.get_mut(&client) else {
            (version > 0).then(|| tell(rt, from, CellMessage::Unknown(client)));
            continue;
        };
        plan.users.insert(from, rt.now);
        plan.has_departed &= from.0 != client;
        if its.held_jobs > 0 && rt.now < plan.began_at + HAND_OVER {
            plan.expect(its.held_jobs, &rt.peers);
        }
        if let Some(seat) = plan.seats.get_mut(&from) {
            (seat.load, seat.joined_at) = (load, seat.joined_at.filter(|_| !its.is_warm));
            rt.cells.plans.loaded.entry(from).or_default().push(client);
        }
        let cell = plan.cell.clone();
        match version.cmp(&cell.version) {
            std::cmp::Ordering::Less => tell(rt, from, CellMessage::Cell(cell)),
            std::cmp::Ordering::Equal => {}
            std::cmp::Ordering::Greater => tell(rt, from, CellMessage::Unknown(client)),
        }
    }
    if !is_keeper(rt) {
        reports::doubt_keeper(rt);
    }
    // A look takes time for each cell.
    hasten(rt, Alarm::Keeper, rt.now + SOON.max(LOOK_PER_CELL * rt.cells.plans.by_client.len() as u32));
}

pub(super) fn adopt(rt: &mut Runtime<impl Host>, from: PeerId, cell: Arc<Cell>) {
    let (plans, client) = (&mut rt.cells.plans.by_client, cell.client);
    if plans.get(&client).is_none_or(|plan| plan.cell.version < cell.version) {
        let users = plans.remove(&client).map(|plan| plan.users).unwrap_or_default();
        plans.insert(client, Plan { users, ..Plan::new(cell, &rt.peers, rt.now) });
    }
    plans.entry(client).and_modify(|plan| _ = plan.users.insert(from, rt.now));
    // The other cells are on their way, with their claims.
    rt.timers.set(Alarm::Keeper, rt.now + 4 * SOON);
}

/// A cell's first members are used at once, as it has no others.
fn found(rt: &mut Runtime<impl Host>, CellUse { client, service, code, .. }: CellUse) {
    let (plans, now) = (&mut rt.cells.plans, rt.now);
    let others =
        plans.by_client.values_mut().filter(|it| it.cell.service == service && it.replaced_at.is_none());
    let older = others.filter(|it| it.has_departed || it.code != code && now >= it.began_at + HAND_OVER);
    let (mut inherited, mut size) = (FxHashSet::default(), LEAST);
    if let Some(replaced) = older.min_by_key(|it| (!it.has_departed, it.began_at)) {
        (replaced.replaced_at, replaced.is_yielding) = (Some(now), true);
        inherited.extend(replaced.seats.keys());
        let share = (replaced.history.for_successor() / replaced.demand(&rt.peers).slots.max(1.0)).min(1.0);
        size = size.max((share * inherited.len() as f32).round() as usize);
        plans.claims.clear();
    }
    if plans.claims.is_empty() {
        plans.count_claims(&rt.peers);
    }
    let cell = Arc::new(Cell { client, service, ..Cell::default() });
    let mut plan = Plan { code, inherited, size, ..Plan::new(cell, &rt.peers, now) };
    let first = choose(rt, &plan, size);
    plan.seats.extend(first.into_iter().map(|it| (it, Seat { load: CellLoad::default(), joined_at: None })));
    plan.history = History::new(plan.demand(&rt.peers).slots);
    plan.claim(&rt.peers, &mut rt.cells.plans.claims, 1.0);
    publish(rt, &mut plan);
    rt.cells.plans.by_client.insert(client, plan);
}

fn quotas<'r>(rt: &'r Runtime<impl Host>, plan: &Plan) -> Quotas<'r> {
    Quotas::new(&rt.peers, &rt.cells.open, plan.size, plan.seats.keys().copied())
}

/// The best nodes that the cell lacks.
fn choose(rt: &Runtime<impl Host>, plan: &Plan, count: usize) -> Vec<PeerId> {
    choose_within(rt, plan, count, quotas(rt, plan))
}

fn choose_within(rt: &Runtime<impl Host>, plan: &Plan, count: usize, mut quotas: Quotas) -> Vec<PeerId> {
    let (client, service, plans) = (plan.cell.client, plan.cell.service, &rt.cells.plans);
    let mut own_claims = Claims::default();
    let its = plans.by_client.values().filter(|other| other.cell.service == service);
    its.for_each(|other| other.claim(&rt.peers, &mut own_claims, 1.0));
    let others = rt.cells.open.iter().copied().filter(|it| !plan.seats.contains_key(it)).collect();
    let chooser = Chooser {
        peers: &rt.peers,
        client,
        service,
        claims: &plans.claims,
        own_claims: &own_claims,
        inherited: &plan.inherited,
    };
    chooser.choose(others, count, &mut quotas)
}

fn publish(rt: &mut Runtime<impl Host>, plan: &mut Plan) {
    let nodes = |is_warm| {
        let seats = plan.seats.iter().filter(move |(_, seat)| seat.joined_at.is_none() == is_warm);
        seats.map(|(node, _)| *node).collect()
    };
    // Two keepers do not give one version to different cells.
    let version = (plan.cell.version | 0xffff).saturating_add(1) | rt.me.0 & 0xffff;
    let cell = Arc::new(Cell { version, warm: nodes(true), joining: nodes(false), ..*plan.cell });
    let old = std::mem::replace(&mut plan.cell, cell.clone());
    let all = old.warm.iter().chain(&old.joining).chain(plan.seats.keys()).chain(plan.users.keys());
    let mut all: Vec<_> = all.copied().filter(|it| !it.is_guest() || !plan.has_departed).collect();
    all.sort_unstable();
    all.dedup();
    all.into_iter().for_each(|peer| tell(rt, peer, CellMessage::Cell(cell.clone())));
    plan.sent_at = rt.now;
}

pub fn redraw(rt: &mut Runtime<impl Host>) {
    refresh(rt);
    let (plans, peers, now) = (&mut rt.cells.plans, &rt.peers, rt.now);
    let elapsed = (now - std::mem::replace(&mut plans.looked_at, now)).min(LOOK_EVERY);
    plans.loaded.retain(|node, _| peers.live.contains_key(node));
    plans.by_client.retain(|_, plan| {
        plan.users.retain(|_, at| now < *at + 3 * UNUSED_LIFE / 2);
        let can_serve = |node: &PeerId| peers.live.get(node).is_some_and(|it| it.keeps_pinned_tasks());
        let lost = plan.seats.extract_if(.., |node, _| !can_serve(node) || peers.dedicated.contains(node));
        plan.has_lost |= lost.count() > 0;
        plan.history.note(plan.demand(peers), elapsed, plan.has_departed);
        plan.is_yielding = plan.replaced_at.is_some_and(|at| now < at + HAND_OVER);
        !plan.users.is_empty()
    });
    plans.count_claims(peers);
    if !plans.is_empty() {
        rt.timers.set(Alarm::Keeper, now + LOOK_EVERY);
    }
    if !is_keeper(rt) {
        return;
    }
    for (client, entitled) in entitlements(rt) {
        let Some(mut plan) = rt.cells.plans.by_client.remove(&client) else { continue };
        if now >= plan.sent_at + GAP_PER_PAIR * plan.seats.len().pow(2) as u32 {
            plan.claim(&rt.peers, &mut rt.cells.plans.claims, -1.0);
            redraw_one(rt, &mut plan, entitled);
            plan.claim(&rt.peers, &mut rt.cells.plans.claims, 1.0);
        }
        rt.cells.plans.by_client.insert(client, plan);
    }
}

fn entitlements(rt: &Runtime<impl Host>) -> Vec<(u64, Entitlement)> {
    let plans = rt.cells.plans.by_client.values();
    let demands: Vec<_> = plans.map(|plan| (&plan.cell, plan.demand(&rt.peers))).collect();
    let mut busy = FxHashMap::<u32, f32>::default();
    for (cell, _) in demands.iter().filter(|(_, it)| it.used >= BUSY || it.is_full() || it.is_behind()) {
        *busy.entry(cell.service.user).or_default() += 1.0;
    }
    let slots: f32 = rt.cells.open.iter().map(|it| slots_of(&rt.peers, *it)).sum();
    let unused = (slots - demands.iter().map(|(_, it)| it.used).sum::<f32>()).max(0.0);
    let idle = unused / demands.iter().filter(|(_, it)| it.is_full()).count().max(1) as f32;
    let fair = |user| slots / busy.len().max(1) as f32 / busy.get(&user).unwrap_or(&1.0);
    demands
        .iter()
        .map(|(cell, _)| (cell.client, Entitlement { fair: fair(cell.service.user), idle }))
        .collect()
}

/// The claims that the keeper has are the other cells'.
fn redraw_one(rt: &mut Runtime<impl Host>, plan: &mut Plan, entitled: Entitlement) {
    let (now, demand) = (rt.now, plan.demand(&rt.peers));
    // A cell of the whole cluster is not owed the nodes that come back.
    plan.size = plan.size.min(rt.cells.open.len().max(plan.seats.len())).max(LEAST);
    let is_pressed = demand.is_full() || demand.is_behind() || plan.seats.len() < LEAST / 2;
    // Members that were lost still count, as they are about to be replaced.
    let per_node = demand.slots / plan.seats.len().max(1) as f32;
    let demand = Demand { slots: demand.slots.max(per_node * plan.size as f32), ..demand };
    let others: f32 = plan.seats.keys().map(|it| claim_on(&rt.cells.plans.claims, *it)).sum();
    if let Some(slots) = plan.history.wanted(demand, others * per_node, entitled).filter(|_| per_node > 0.0) {
        plan.size = ((slots / per_node) as usize).clamp(LEAST, rt.cells.open.len().max(LEAST));
    }
    plan.seats.values_mut().for_each(|seat| _ = seat.joined_at.take_if(|at| now >= *at + JOIN_WITHIN));
    let lacking = plan.size.min(rt.cells.open.len()).saturating_sub(plan.seats.len());
    plan.has_lost &= lacking > 0;
    let mut new = Vec::new();
    if plan.has_departed && demand.used == 0.0 {
        return;
    } else if lacking > 0 && (is_pressed || !plan.has_lost) {
        new = choose(rt, plan, lacking);
    } else if lacking > 0 {
        if now >= plan.sent_at + REPLACE_EVERY && !plan.is_joining() {
            new = replacements(rt, plan, lacking);
        }
    } else if plan.seats.len() > plan.size && !plan.is_joining() {
        for node in worst(rt, plan, plan.seats.len() - plan.size, &mut quotas(rt, plan)) {
            plan.seats.remove(&node);
        }
    } else if now >= plan.moved_at + MOVE_EVERY && !plan.is_joining() {
        (new, plan.moved_at) = (better_nodes(rt, plan), now);
    }
    plan.seats
        .extend(new.into_iter().map(|it| (it, Seat { load: CellLoad::default(), joined_at: Some(now) })));
    let Cell { warm, joining, .. } = &*plan.cell;
    let is_same = warm.len() + joining.len() == plan.seats.len()
        && warm.iter().chain(joining).all(|it| plan.seats.contains_key(it));
    let has_warmed = || joining.iter().any(|it| plan.seats[it].joined_at.is_none());
    if !is_same || has_warmed() && (!plan.is_joining() || now >= plan.sent_at + WARM_NEWS_AFTER) {
        publish(rt, plan);
    }
}

/// The members to leave first: those of a zone that has too many, and then the most crowded.
fn worst(rt: &Runtime<impl Host>, plan: &Plan, count: usize, quotas: &mut Quotas) -> Vec<PeerId> {
    let mut members = Vec::from_iter(plan.seats.keys().copied());
    members = super::ranking::first(&rt.peers, plan.cell.service, members, usize::MAX);
    members.sort_by_key(|it| (claim_on(&rt.cells.plans.claims, *it) / BUDGET) as u32);
    members.reverse();
    let mut leaving = Vec::new();
    for only_excess in [true, false] {
        members.retain(|&node| {
            let leaves = leaving.len() < count && (!only_excess || quotas.left(node) < 0);
            quotas.change(node, leaves.into());
            leaving.extend(leaves.then_some(node));
            !leaves
        });
    }
    leaving
}

/// A few nodes in place of lost members. One that is half as busy as the survivors would gain the cell little, and its new
/// processes would slow every client that it has (journal/2821-lost-members-are-not-replaced-at-once.md).
fn replacements(rt: &Runtime<impl Host>, plan: &Plan, lacking: usize) -> Vec<PeerId> {
    let claims = &rt.cells.plans.claims;
    let others: f32 = plan.seats.keys().map(|it| claim_on(claims, *it)).sum();
    let most = (others / plan.seats.len() as f32 + plan.share(&rt.peers)) / 2.0;
    let mut new = choose(rt, plan, lacking.min(plan.size.div_ceil(MOVED_ONE_IN)));
    new.retain(|it| claim_on(claims, *it) <= most.max(BUDGET));
    new
}

/// A few nodes to join, so that as many can leave: from a zone that has come back, or in place of crowded ones.
fn better_nodes(rt: &Runtime<impl Host>, plan: &Plan) -> Vec<PeerId> {
    let (mut quotas, share, claims) = (quotas(rt, plan), plan.share(&rt.peers), &rt.cells.plans.claims);
    let (most, excess) = ((plan.size / MOVED_ONE_IN).max(1), quotas.excess());
    if excess > 0 {
        return choose_within(rt, plan, most.min(excess), quotas);
    }
    // A light client has its share of any node, and would only add to its processes by moving.
    let is_crowded = |node: &PeerId| share >= BUDGET && claim_on(claims, *node) + share > FULL;
    if !plan.seats.keys().any(is_crowded) {
        return Vec::new();
    }
    let leaving = worst(rt, plan, most, &mut quotas);
    let pairs = choose_within(rt, plan, most, quotas).into_iter().zip(leaving);
    let gains = |(new, old): &(PeerId, PeerId)| {
        is_crowded(old) && claim_on(claims, *new) + BUDGET < claim_on(claims, *old)
    };
    pairs.filter(gains).map(|(new, _)| new).collect()
}

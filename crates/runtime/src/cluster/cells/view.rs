//! A peer's copy of one client's cell, and the order in which it turns to the members.

use std::sync::Arc;
use std::time::Duration;

use hopstep_protocol::peer::cells::{Cell, Service};
use hopstep_protocol::{PeerId, TaskId};
use rustc_hash::FxHashSet;

use super::joining::{self, Joiners};
use super::meter::Meter;
use super::{LEAST, ranking, reports, service_of};
use crate::cluster::peers::Peers;
use crate::{Host, Runtime};

/// That is time for a silent keeper to be replaced. After it, tasks go to the first nodes in the ranking.
const KEEPERS_PATIENCE: Duration = Duration::from_secs(2);
/// So many members come first because their ids are the closest.
const CLOSEST: usize = 8;

#[derive(Default)]
pub(super) struct View {
    /// `None` until the keeper has answered.
    pub cell: Option<Arc<Cell>>,
    pub service: Service,
    /// As in `CellUse`.
    pub code: u32,
    /// The members that can take a task, and the same as a set.
    pub order: Vec<PeerId>,
    pub usable: FxHashSet<PeerId>,
    /// False once those have to be worked out again.
    pub is_fresh: bool,
    pub joiners: Joiners,
    /// The tasks that wait for the keeper's answer.
    pub parked: Vec<TaskId>,
    /// How many this owner has placed.
    pub actors: usize,
    pub meter: Meter,
    began_at: Duration,
    pub heard_at: Duration,
    /// Whether it has been used since the keeper was last told, and when it last was.
    pub is_in_use: bool,
    pub used_at: Duration,
}

/// For a large cluster. False while there is no member to turn to.
#[inline]
pub(super) fn prepare(rt: &mut Runtime<impl Host>, client: u64, task: Option<TaskId>) -> bool {
    if let Some(view) = rt.cells.views.get_mut(&client).filter(|it| it.is_fresh && it.joiners.is_empty()) {
        (view.is_in_use, view.used_at) = (true, rt.now);
        return !view.order.is_empty();
    }
    note_use(rt, client, task);
    update(rt, client);
    task.into_iter().for_each(|task| joining::warm_joiners(rt, client, task));
    !rt.cells.views[&client].order.is_empty()
}

/// Asks for the cell, unless it is known.
pub(super) fn note_use(rt: &mut Runtime<impl Host>, client: u64, task: Option<TaskId>) {
    if !rt.cells.views.contains_key(&client) {
        // A node that has a saved job knows only its user.
        let call = task.map(|task| &rt.owner[&task].spec.call);
        let service = service_of(call.map_or(&*rt.user, |it| &it.options.tenant.user), &rt.cells.script);
        let code = call.map_or(0, |it| u128::from_le_bytes(it.code.0) as u32);
        let view = View { service, code, began_at: rt.now, ..View::default() };
        rt.cells.views.insert(client, view);
        reports::ask(rt, client, 0);
    }
    rt.cells.views.entry(client).and_modify(|view| (view.is_in_use, view.used_at) = (true, rt.now));
}

pub(super) fn take_cell(rt: &mut Runtime<impl Host>, cell: Arc<Cell>) {
    let (client, view) = (cell.client, rt.cells.views.entry(cell.client).or_default());
    if view.cell.as_ref().is_some_and(|known| known.version >= cell.version) {
        return;
    }
    view.joiners.note_cell(&cell, rt.me);
    (view.service, view.heard_at, view.is_fresh, view.cell) = (cell.service, rt.now, false, Some(cell));
    reports::note_new_cell(rt);
    update(rt, client);
    joining::warm_joiners_for_any(rt, client);
}

/// Works out the members that can take a task, and frees the tasks that have waited for those.
pub(super) fn update(rt: &mut Runtime<impl Host>, client: u64) {
    let is_small = !rt.cells.is_large();
    let Some(view) = rt.cells.views.get_mut(&client) else { return };
    view.is_fresh &= !view.joiners.take_answers(&rt.warming, client, rt.now);
    if view.is_fresh || view.cell.is_none() && rt.now < view.began_at + KEEPERS_PATIENCE && !is_small {
        return;
    }
    let listed = view.cell.iter().flat_map(|cell| cell.warm.iter().chain(&cell.joining));
    let mut all: Vec<_> = listed.copied().filter(|it| rt.peers.is_willing(*it)).collect();
    if all.is_empty() {
        all = ranking::first(&rt.peers, view.service, rt.cells.open.clone(), LEAST);
    }
    put_in_order(&rt.peers, rt.me, &mut all);
    view.order = view.joiners.leave_out(all);
    (view.usable, view.is_fresh) = (view.order.iter().copied().collect(), true);
    view.parked.drain(..).for_each(|task| rt.owner.unblock(task));
}

/// A node comes first itself, and then its zone. Two nodes rank each other alike, so their packets serve both.
pub(super) fn put_in_order(peers: &Peers, me: PeerId, nodes: &mut [PeerId]) {
    let zone = peers.live.get(&me).map(|node| &node.zone);
    let is_elsewhere = |node: &PeerId| zone.is_some_and(|zone| peers.live[node].zone != *zone);
    // Low bits first, as the backbone's groups share those. So many of these links are open anyway.
    nodes.sort_by_cached_key(|it| (is_elsewhere(it), (it.0 ^ me.0).reverse_bits()));
    // The rest are drawn by lot, or a large cell would fall into groups that could not even out their load.
    let closest = if me.is_guest() { 0 } else { CLOSEST.min(nodes.len()) };
    nodes[closest..].sort_by_cached_key(|it| (is_elsewhere(it), ranking::mix(it.0 ^ me.0)));
}

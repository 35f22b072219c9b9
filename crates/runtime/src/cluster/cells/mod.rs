//! Cells: all of a client's tasks, at any depth, keep to a few nodes.
//!
//! A client needs processes of its own on every node that its work visits, and a copy of its large values. So its *cell*
//! is the first nodes in its service's ranking that have room in their budget, and only as many as its load needs.
//! The oldest node, the *keeper*, draws every cell from its members' reports. Owners keep a copy, so only a client's
//! first task waits for it. A small cluster is one cell, and has no keeper. See journal/2620-cells.md.

mod joining;
mod keeper;
mod meter;
mod ranking;
mod reports;
mod sizing;
mod view;

use std::time::Duration;

use hopstep_protocol::peer::Message;
use hopstep_protocol::peer::cells::{CellMessage, Service};
use hopstep_protocol::{PeerId, TaskId};
use rustc_hash::FxHashMap;

pub use self::joining::{note_transfer, share_tables};
pub use self::keeper::redraw;
pub use self::reports::{look, watch};
use self::view::View;
use crate::timers::Alarm;
use crate::{Host, Runtime};

/// The fewest nodes in a cell.
const LEAST: usize = 8;
/// How many members a node compares for each task, itself among them. This keeps the mesh sparse in a large cell.
const NODE_NEAR: usize = 17;
/// All of a client's work is someone else's to run.
const CLIENT_NEAR: usize = 32;
/// How long a change waits for others that come with it.
const SOON: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Cells {
    /// A client's own script.
    script: String,
    /// The nodes that take work. While they are few, they are in this owner's order.
    open: Vec<PeerId>,
    /// False once those may have changed.
    is_fresh: bool,
    keeper: Option<PeerId>,
    views: FxHashMap<u64, View>,
    tables: joining::Tables,
    reports: reports::Reports,
    plans: keeper::Plans,
}

impl Cells {
    fn is_large(&self) -> bool {
        self.open.len() > LEAST
    }

    /// Whether no node at all takes work.
    pub fn is_closed(&self) -> bool {
        self.open.is_empty()
    }

    /// Clients with the same number have the same members.
    pub fn group_of(&self, client: u64) -> u64 {
        if self.is_large() { client } else { 0 }
    }
}

impl<H: Host> Runtime<H> {
    /// Names a client's service. The next client of the same user and script finds its nodes warm.
    pub fn set_script(&mut self, name: &str) {
        self.cells.script = name.into();
    }
}

/// The client's nodes that can take a task now, in this owner's order. After a change there are none until `prepare`.
#[inline]
pub fn members(rt: &Runtime<impl Host>, client: u64) -> &[PeerId] {
    match rt.cells.is_large() {
        _ if !rt.cells.is_fresh => &[],
        true => rt.cells.views.get(&client).filter(|view| view.is_fresh).map_or(&[], |view| &view.order),
        false => &rt.cells.open,
    }
}

fn most_near(me: PeerId) -> usize {
    if me.is_guest() { CLIENT_NEAR } else { NODE_NEAR }
}

/// The first of those, which are all unless the cell is large.
#[inline]
pub fn near(rt: &Runtime<impl Host>, client: u64) -> &[PeerId] {
    let all = members(rt, client);
    &all[..all.len().min(most_near(rt.me))]
}

/// How many members this owner may turn to: one more for each of its tasks. So only a batch has links to all.
pub fn reach(rt: &Runtime<impl Host>) -> usize {
    most_near(rt.me) + rt.owner.len()
}

/// Whether every node that takes work is near.
pub fn is_all_near(rt: &Runtime<impl Host>, client: u64) -> bool {
    near(rt, client).len() == rt.cells.open.len()
}

pub fn is_member(rt: &Runtime<impl Host>, client: u64, node: PeerId) -> bool {
    match rt.cells.is_large() {
        true => rt.cells.views.get(&client).is_some_and(|view| view.usable.contains(&node)),
        false => rt.cells.open.contains(&node),
    }
}

/// The near members of every cell that is known here.
pub fn all_near(rt: &Runtime<impl Host>) -> Vec<PeerId> {
    match rt.cells.is_large() {
        true => rt.cells.views.keys().flat_map(|client| near(rt, *client)).copied().collect(),
        false => rt.cells.open.clone(),
    }
}

/// The nodes that come next in the service's ranking, for a task that no member will do for.
pub fn outsiders(rt: &Runtime<impl Host>, client: u64, count: usize) -> Vec<PeerId> {
    let Some(view) = rt.cells.views.get(&client).filter(|_| rt.cells.is_large() && rt.cells.is_fresh) else {
        return Vec::new();
    };
    let others = rt.cells.open.iter().copied().filter(|it| !view.usable.contains(it));
    ranking::first(&rt.peers, view.service, others.collect(), count)
}

/// An actor is never moved and fills no slot, so no cell can be sized for it. A client's actors take a node each in turn.
pub fn next_for_actor(rt: &mut Runtime<impl Host>, client: u64) -> Option<PeerId> {
    let nodes = [members(rt, client), &outsiders(rt, client, usize::MAX)].concat();
    let is_large = rt.cells.is_large();
    let view = rt.cells.views.get_mut(&client).filter(|_| is_large)?;
    view.actors += 1;
    nodes.get((view.actors - 1).checked_rem(nodes.len())?).copied()
}

/// A node has joined or left, or takes work or no longer does.
pub fn note_change(rt: &mut Runtime<impl Host>) {
    rt.cells.is_fresh = false;
    if !rt.cells.views.is_empty() {
        hasten(rt, Alarm::Cells, rt.now + SOON);
    }
    if !rt.cells.plans.is_empty() {
        hasten(rt, Alarm::Keeper, rt.now + SOON);
    }
}

fn hasten<H: Host>(rt: &mut Runtime<H>, alarm: Alarm<<H::Agent as crate::Records>::Alarm>, at: Duration) {
    let due = rt.timers.cancel(alarm).map_or(at, |due| due.min(at));
    rt.timers.set(alarm, due);
}

#[inline]
pub fn refresh(rt: &mut Runtime<impl Host>) {
    if !rt.cells.is_fresh {
        find_open_nodes(rt);
    }
}

#[cold]
fn find_open_nodes(rt: &mut Runtime<impl Host>) {
    let answering =
        rt.peers.live.iter().filter(|(_, it)| !it.quiet && !it.is_draining).map(|(peer, _)| *peer);
    let (mut open, dedicated): (Vec<_>, Vec<_>) = answering.partition(|it| !rt.peers.dedicated.contains(it));
    if open.is_empty() {
        open = dedicated;
    }
    // The last node to drain still has to run its tasks' children.
    if open.is_empty() && rt.peers.live.contains_key(&rt.me) {
        open = vec![rt.me];
    }
    if open.len() <= LEAST {
        view::put_in_order(&rt.peers, rt.me, &mut open);
    }
    let cells = &mut rt.cells;
    cells.keeper = open.iter().copied().min_by_key(|it| (rt.peers.live[it].number, *it));
    (cells.open, cells.is_fresh) = (open, true);
    cells.views.values_mut().for_each(|view| view.is_fresh = false);
}

/// Brings `members` up to date, and counts as a use of the cell. False while the keeper has yet to answer.
#[inline]
pub fn prepare(rt: &mut Runtime<impl Host>, client: u64) -> bool {
    refresh(rt);
    !rt.cells.is_large() || view::prepare(rt, client, None)
}

/// As `prepare`, for a task that is to be placed. True if it has to wait, and is then unblocked again.
#[inline]
pub fn parks(rt: &mut Runtime<impl Host>, client: u64, task: TaskId) -> bool {
    refresh(rt);
    if !rt.cells.is_large() || view::prepare(rt, client, Some(task)) {
        return false;
    }
    let options = &rt.owner[&task].spec.call.options;
    let waits = options.node.is_none() && options.process().resources.is_empty();
    rt.cells.views.entry(client).and_modify(|view| view.parked.extend(waits.then_some(task)));
    waits
}

fn service_of(user: &str, script: &str) -> Service {
    Service { user: ranking::hash_of(user) as u32, script: ranking::hash_of(script) as u32 }
}

fn tell(rt: &mut Runtime<impl Host>, to: PeerId, message: CellMessage) {
    rt.send(to, Message::Cells(Box::new(message)));
}

pub fn on_message(rt: &mut Runtime<impl Host>, from: PeerId, message: CellMessage) {
    refresh(rt);
    let may_speak_for = |client| !from.is_guest() || client == from.0;
    match message {
        CellMessage::Cell(cell) if !from.is_guest() => view::take_cell(rt, cell),
        CellMessage::Unknown(client) if !from.is_guest() => {
            if let Some(cell) = rt.cells.views.get(&client).and_then(|view| view.cell.clone()) {
                tell(rt, from, CellMessage::Known(cell));
            }
        }
        CellMessage::Report(mut uses) if !rt.me.is_guest() => {
            uses.retain(|it| may_speak_for(it.client));
            keeper::take_report(rt, from, uses)
        }
        CellMessage::Known(cell) if !rt.me.is_guest() && may_speak_for(cell.client) => {
            keeper::adopt(rt, from, cell)
        }
        CellMessage::Cell(_) | CellMessage::Unknown(_) | CellMessage::Report(_) | CellMessage::Known(_) => {}
    }
}

pub fn cells_lost_peer(rt: &mut Runtime<impl Host>, peer: PeerId) {
    if peer.is_guest() {
        rt.cells.plans.note_departure(peer.0);
    } else if rt.cells.reports.forget(peer) {
        note_change(rt);
    }
}

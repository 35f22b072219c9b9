//! An owner's side of moving tasks that have long waited on their nodes, to slots that come free in their cell.
//!
//! A task stays in its queue until a better place is known (journal 1060).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hopstep_protocol::PeerId;
use hopstep_protocol::peer::{Message, MoveMessage, Shape};

use super::{balance, cells};
use crate::timers::Alarm;
use crate::{Host, Runtime};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Every node is asked again this often.
pub(super) const ASK_EVERY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Moves {
    /// How many tasks wait on each node, less those that it has been told to give back.
    waiting: BTreeMap<(PeerId, Shape), u32>,
    /// The nodes that report their free slots, and since when.
    asked: BTreeSet<PeerId>,
    asked_at: Duration,
    /// Those whose slots are to be looked at in this turn.
    news: Vec<PeerId>,
}

impl Moves {
    #[inline]
    pub(super) fn note_report(&mut self, from: PeerId) {
        if !self.waiting.is_empty() && self.asked.contains(&from) {
            self.news.push(from);
        }
    }

    pub fn forget(&mut self, peer: PeerId) {
        self.waiting.retain(|(node, _), _| *node != peer);
        self.asked.remove(&peer);
    }
}

pub fn note_waiting(rt: &mut Runtime<impl Host>, node: PeerId, shape: Shape, count: u32) {
    if count == 0 || !rt.peers.live.contains_key(&node) {
        rt.moves.waiting.remove(&(node, shape));
        return;
    }
    rt.moves.waiting.insert((node, shape), count);
    if rt.timers.set(Alarm::Moves, rt.now + LOOK_EVERY) {
        rt.moves.asked_at = rt.now;
        ask(rt);
    }
}

/// A cell is sized by slots, so it may have no node with room for a task of several, or for a reservation.
fn may_leave_cell(shape: Shape) -> bool {
    shape.milli_cpus > 1000 || shape.memory_mib > 0
}

fn ask(rt: &mut Runtime<impl Host>) {
    let kinds = BTreeSet::from_iter(rt.moves.waiting.keys().map(|(_, it)| (it.client, may_leave_cell(*it))));
    for (client, may_leave) in kinds {
        cells::prepare(rt, client);
        let (members, reach) = (cells::members(rt, client), cells::reach(rt));
        let mut nodes = Vec::from_iter(members.iter().copied().take(reach));
        if may_leave {
            nodes.extend(cells::outsiders(rt, client, reach - nodes.len()));
        }
        nodes.retain(|node| rt.moves.asked.insert(*node));
        nodes.into_iter().for_each(|node| rt.send(node, Message::Moves(MoveMessage::Watch)));
    }
}

pub fn look_again(rt: &mut Runtime<impl Host>) {
    // Those that are asked only now have yet to report.
    rt.moves.news = rt.moves.asked.iter().copied().collect();
    if rt.now >= rt.moves.asked_at + ASK_EVERY {
        if rt.moves.waiting.is_empty() {
            rt.moves = Moves::default();
            return;
        }
        (rt.moves.asked, rt.moves.asked_at) = (BTreeSet::new(), rt.now);
    }
    rt.timers.set(Alarm::Moves, rt.now + LOOK_EVERY);
    ask(rt);
    balance::refresh_own_load(rt);
    // These are better off in any other queue.
    let is_jammed =
        |(node, shape): &(PeerId, Shape)| balance::is_passed_over(rt, *node, shape.client, shape.milli_cpus);
    for (node, shape) in rt.moves.waiting.keys().copied().filter(is_jammed).collect::<Vec<_>>() {
        rt.moves.waiting.remove(&(node, shape));
        rt.send(node, Message::Moves(MoveMessage::GiveBack(shape, u32::MAX, None)));
    }
}

/// At the end of a turn, the slots that the backlog has left go to tasks that wait on other nodes.
#[inline]
pub fn fill_vacancies(rt: &mut Runtime<impl Host>) {
    if !rt.moves.news.is_empty() {
        std::mem::take(&mut rt.moves.news).into_iter().for_each(|node| fill(rt, node));
    }
}

fn fill(rt: &mut Runtime<impl Host>, node: PeerId) {
    while balance::vacancies_at(rt, node, Shape::default()) > 0
        && rt.peers.is_willing(node)
        && !balance::is_slow(rt, node)
    {
        let fits = |shape: Shape| {
            balance::vacancies_at(rt, node, shape) > 0
                && (may_leave_cell(shape) || cells::is_member(rt, shape.client, node))
        };
        let fitting = rt.moves.waiting.iter().filter(|((from, shape), _)| *from != node && fits(*shape));
        let wait = |&(&(from, shape), &count): &(&(PeerId, Shape), &u32)| {
            u64::from(count) << balance::jam_at(rt, from, shape.client).min(31)
        };
        let Some((&(from, shape), &count)) = fitting.max_by_key(wait) else { return };
        let moved = count.min(balance::vacancies_at(rt, node, shape));
        match count - moved {
            0 => rt.moves.waiting.remove(&(from, shape)),
            left => rt.moves.waiting.insert((from, shape), left),
        };
        rt.balance.note_promised(node, moved.saturating_mul(shape.milli_cpus.div_ceil(1000).max(1)), rt.now);
        rt.send(from, Message::Moves(MoveMessage::GiveBack(shape, moved, Some(node))));
    }
}

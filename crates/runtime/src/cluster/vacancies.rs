//! An owner's search for free slots, while tasks of its own have long waited on their nodes.
//!
//! It asks its neighbours, and then strangers in waves that double. A wave follows only if half of the last one had
//! room. So one batch can fill an idle cluster, while in a busy one each owner keeps to a few links (journal 1060).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hopstep_protocol::PeerId;
use hopstep_protocol::peer::{Message, MoveMessage, Shape};

use super::{balance, neighbours};
use crate::timers::Alarm;
use crate::{Host, Runtime};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Everyone is asked again this often. A search that has no task left then ends.
pub(super) const ASK_EVERY: Duration = Duration::from_secs(2);
const FIRST_WAVE: usize = 8;

#[derive(Default)]
pub struct Vacancies {
    /// How many tasks wait on each node, less those that it has been told to give back.
    waiting: BTreeMap<(PeerId, Shape), u32>,
    /// Empty unless there is a search.
    asked: BTreeSet<PeerId>,
    asked_at: Duration,
    wave: Wave,
    /// The nodes whose slots are to be looked at in this turn.
    news: Vec<PeerId>,
}

/// The nodes that were the last to be added.
#[derive(Default)]
struct Wave {
    nodes: BTreeSet<PeerId>,
    with_room: BTreeSet<PeerId>,
    /// 0 for the neighbours, whose answers all count as room.
    number: u32,
}

impl Vacancies {
    #[inline]
    pub(super) fn note_report(&mut self, from: PeerId) {
        if !self.waiting.is_empty() && self.asked.contains(&from) {
            self.news.push(from);
        }
    }

    pub fn forget(&mut self, peer: PeerId) {
        self.waiting.retain(|(node, _), _| *node != peer);
        self.wave.nodes.remove(&peer);
    }
}

pub fn note_waiting(rt: &mut Runtime<impl Host>, node: PeerId, shape: Shape, count: u32) {
    if count == 0 || !rt.peers.live.contains_key(&node) {
        rt.vacancies.waiting.remove(&(node, shape));
        return;
    }
    rt.vacancies.waiting.insert((node, shape), count);
    if rt.timers.set(Alarm::Vacancies, rt.now + LOOK_EVERY) {
        rt.peers.choose_neighbours(rt.me);
        rt.vacancies.asked_at = rt.now;
        begin_wave(rt, rt.peers.neighbours.clone(), 0);
    }
}

fn begin_wave(rt: &mut Runtime<impl Host>, nodes: Vec<PeerId>, number: u32) {
    rt.vacancies.wave = Wave { nodes: nodes.iter().copied().collect(), with_room: BTreeSet::new(), number };
    ask(rt, nodes);
}

fn ask(rt: &mut Runtime<impl Host>, nodes: Vec<PeerId>) {
    let commonest = rt.vacancies.waiting.iter().max_by_key(|(_, count)| **count);
    let Some((&(_, shape), _)) = commonest else { return };
    for node in nodes {
        rt.vacancies.asked.insert(node);
        rt.send(node, Message::Moves(MoveMessage::AskVacancy(shape)));
    }
}

pub fn take_answer(rt: &mut Runtime<impl Host>, from: PeerId, has_room: bool) {
    let wave = &mut rt.vacancies.wave;
    if wave.nodes.contains(&from) && (has_room || wave.number == 0) {
        wave.with_room.insert(from);
    }
    rt.vacancies.note_report(from);
}

pub fn look_again(rt: &mut Runtime<impl Host>) {
    rt.peers.choose_neighbours(rt.me);
    if rt.now >= rt.vacancies.asked_at + ASK_EVERY {
        if rt.vacancies.waiting.is_empty() {
            rt.vacancies = Vacancies::default();
            return;
        }
        let mut nodes = std::mem::take(&mut rt.vacancies.asked);
        nodes.extend(&rt.peers.neighbours);
        nodes.retain(|node| rt.peers.is_willing(*node));
        rt.vacancies.wave.nodes.retain(|node| nodes.contains(node));
        rt.vacancies.wave.with_room.clear();
        rt.vacancies.asked_at = rt.now;
        ask(rt, nodes.into_iter().collect());
    }
    rt.timers.set(Alarm::Vacancies, rt.now + LOOK_EVERY);
    if rt.vacancies.waiting.is_empty() {
        return;
    }
    balance::refresh_own_load(rt);
    rt.vacancies.news = rt.vacancies.asked.iter().copied().collect();
    // These are better off in any other queue.
    let is_jammed =
        |(node, shape): &(PeerId, Shape)| balance::is_passed_over(rt, *node, shape.client, shape.milli_cpus);
    for (node, shape) in rt.vacancies.waiting.keys().copied().filter(is_jammed).collect::<Vec<_>>() {
        rt.vacancies.waiting.remove(&(node, shape));
        rt.send(node, Message::Moves(MoveMessage::GiveBack(shape, u32::MAX, None)));
    }
}

fn is_open(rt: &Runtime<impl Host>, node: PeerId) -> bool {
    rt.peers.is_willing(node) && !balance::is_slow(rt, node)
}

/// A free slot for a task that no neighbour has room for, if others like it have long waited.
pub fn find(rt: &mut Runtime<impl Host>, shape: Shape) -> Option<PeerId> {
    if rt.vacancies.news.is_empty() || rt.vacancies.waiting.keys().all(|(_, its)| its.client != shape.client)
    {
        return None;
    }
    let has_room = |node: &PeerId| balance::vacancies_at(rt, *node, shape) > 0 && is_open(rt, *node);
    let index = rt.vacancies.news.iter().rposition(has_room)?;
    // The next search passes none of those again.
    let passed = rt.vacancies.news.len() - 1 - index;
    rt.vacancies.news.rotate_right(passed);
    rt.vacancies.news.last().copied()
}

/// At the end of a turn, the slots that the backlog has left go to tasks that wait on other nodes.
#[inline]
pub fn fill_vacancies(rt: &mut Runtime<impl Host>) {
    if !rt.vacancies.news.is_empty() {
        std::mem::take(&mut rt.vacancies.news).into_iter().for_each(|node| fill(rt, node));
        widen(rt);
    }
}

fn fill(rt: &mut Runtime<impl Host>, node: PeerId) {
    while balance::vacancies_at(rt, node, Shape::default()) > 0 && is_open(rt, node) {
        let others = rt.vacancies.waiting.iter().filter(|((from, _), _)| *from != node);
        let fitting = others.filter(|((_, shape), _)| balance::vacancies_at(rt, node, *shape) > 0);
        let wait = |&(&(from, shape), &count): &(&(PeerId, Shape), &u32)| {
            u64::from(count) << balance::jam_at(rt, from, shape.client).min(31)
        };
        let Some((&(from, shape), &count)) = fitting.max_by_key(wait) else { return };
        let moved = count.min(balance::vacancies_at(rt, node, shape));
        match count - moved {
            0 => rt.vacancies.waiting.remove(&(from, shape)),
            left => rt.vacancies.waiting.insert((from, shape), left),
        };
        rt.balance.note_promised(node, moved.saturating_mul(shape.milli_cpus.div_ceil(1000).max(1)), rt.now);
        rt.send(from, Message::Moves(MoveMessage::GiveBack(shape, moved, Some(node))));
    }
}

fn widen(rt: &mut Runtime<impl Host>) {
    let Vacancies { waiting, asked, wave, .. } = &rt.vacancies;
    if waiting.is_empty()
        || asked.len() >= rt.peers.live.len()
        || wave.with_room.len() * 2 < wave.nodes.len().max(1)
    {
        return;
    }
    let strangers =
        rt.peers.live.keys().copied().filter(|it| !asked.contains(it) && rt.peers.is_willing(*it));
    let next = neighbours::choose_strangers(rt.me, strangers.collect(), FIRST_WAVE << wave.number.min(16));
    if next.is_empty() {
        // Until everyone is asked again, by when others may have joined.
        rt.vacancies.wave.with_room.clear();
    } else {
        begin_wave(rt, next, wave.number + 1);
    }
}

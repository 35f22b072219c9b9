//! No task is the first to bring a client's code or its table to a node. An owner has the node get warm beforehand.

use std::time::Duration;

use hopstep_protocol::peer::cells::Cell;
use hopstep_protocol::{ObjectId, PeerId, Spec, TaskId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::agent::{DebugTask, Records};
use crate::owner::Owned;
use crate::warming::{self, Warming};
use crate::{Host, Runtime};

/// A smaller value arrives in about the time of a fork.
const TABLE_BYTES: usize = 1 << 20;
/// A call with more refs than this is likely to read only some.
const FEW_REFS: usize = 4;
/// Each task that carries a table sends it to so many more members, so one that is seldom used goes to few.
const COPIES_PER_TASK: usize = 4;
/// A client counts the jobs that come to wait for a new table for this long.
const COUNT_FOR: Duration = Duration::from_millis(500);
const MOST_TABLES: usize = 64;
/// An owner looks through no more of its tasks for one of the client's.
const MOST_VISITED: usize = 4096;

/// The members that are new to a cell, as one owner knows them.
#[derive(Default)]
pub(super) struct Joiners {
    cold: FxHashSet<PeerId>,
    /// Those of them that have yet to be asked, each with its place in the owner's order. The first comes last.
    unasked: Vec<(usize, PeerId)>,
    asked: FxHashSet<PeerId>,
    /// They have told this owner that they are warm, and the cell does not say so yet.
    warm: FxHashSet<PeerId>,
    polled_at: Duration,
    /// This node is a joiner itself.
    pub has_me: bool,
}

impl Joiners {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.unasked.is_empty() && self.asked.is_empty()
    }

    pub fn note_cell(&mut self, cell: &Cell, me: PeerId) {
        self.cold = cell.joining.iter().copied().collect();
        self.has_me = self.cold.remove(&me);
        self.warm.retain(|it| self.cold.remove(it));
        self.asked.retain(|it| self.cold.contains(it));
    }

    /// Says whether any has become warm.
    pub fn take_answers(&mut self, warming: &Warming, client: u64, now: Duration) -> bool {
        if self.asked.is_empty() || std::mem::replace(&mut self.polled_at, now) == now {
            return false;
        }
        let before = self.warm.len();
        self.warm.extend(self.asked.extract_if(|it| !warming.is_awaited(*it, client)));
        self.cold.retain(|it| !self.warm.contains(it));
        self.warm.len() > before
    }

    /// Gives the members that are warm, or all if none is.
    pub fn leave_out(&mut self, mut all: Vec<PeerId>) -> Vec<PeerId> {
        let is_unasked = |(_, it): &(usize, PeerId)| self.cold.contains(it) && !self.asked.contains(it);
        self.unasked = all.iter().copied().enumerate().rev().filter(is_unasked).collect();
        if all.iter().any(|it| !self.cold.contains(it)) {
            all.retain(|it| !self.cold.contains(it));
        }
        all
    }
}

/// Whether a node that is ready for it is ready for most of its client's tasks.
fn is_typical(spec: &Spec) -> bool {
    let options = &spec.call.options;
    options.node.is_none() && options.actor().is_none() && options.process().resources.is_empty()
}

fn has_joiner_to_ask(rt: &Runtime<impl Host>, client: u64) -> bool {
    let next = rt.cells.views.get(&client).and_then(|view| view.joiners.unasked.last());
    next.is_some_and(|(place, _)| *place < super::reach(rt))
}

fn is_example<A: Records>(owned: &Owned<A>, client: u64) -> bool {
    owned.spec.call.options.tenant.client == client && is_typical(&owned.spec) && !owned.debug.is_touched()
}

/// As `warm_joiners`, with any task that is here. A batch may have been placed before its cell grew.
pub(super) fn warm_joiners_for_any(rt: &mut Runtime<impl Host>, client: u64) {
    if has_joiner_to_ask(rt, client)
        && let Some((&task, _)) = rt.owner.iter().take(MOST_VISITED).find(|(_, it)| is_example(it, client))
    {
        warm_joiners(rt, client, task);
    }
}

/// Has the joiners that this owner may turn to get ready for tasks like this one.
pub(super) fn warm_joiners(rt: &mut Runtime<impl Host>, client: u64, task: TaskId) {
    let owned = rt.owner.get(&task).filter(|it| has_joiner_to_ask(rt, client) && is_example(it, client));
    let Some((like, runs_it)) = owned.map(|it| (it.spec.clone(), it.peer())) else { return };
    let reach = super::reach(rt);
    let teacher = runs_it.or(super::near(rt, client).first().copied());
    while let Some(joiners) = rt.cells.views.get_mut(&client).map(|view| &mut view.joiners)
        && let Some((_, node)) = joiners.unasked.pop_if(|(place, _)| *place < reach)
    {
        joiners.asked.insert(node);
        warming::ask(rt, node, &like, teacher);
    }
}

/// The large values that nodes have fetched from here.
#[derive(Default)]
pub(super) struct Tables(FxHashMap<ObjectId, Table>);

struct Table {
    /// The members that have been asked to fetch it.
    asked: FxHashSet<PeerId>,
    /// While a client counts the jobs that carry it: since when, and how many.
    jobs: Option<(Duration, u32)>,
}

impl Tables {
    pub fn retain(&mut self, exists: impl Fn(&ObjectId) -> bool) {
        self.0.retain(|id, _| exists(id));
    }
}

/// A node has asked for a copy of this value.
pub fn note_transfer(rt: &mut Runtime<impl Host>, value: ObjectId, bytes: usize) {
    let tables = &mut rt.cells.tables.0;
    if bytes >= TABLE_BYTES && !rt.cells.views.is_empty() && rt.objects.size_if_shared(value).is_some() {
        if tables.len() == MOST_TABLES && !tables.contains_key(&value) {
            tables.clear();
        }
        let jobs = rt.me.is_guest().then_some((rt.now, 0));
        tables.entry(value).or_insert(Table { asked: FxHashSet::default(), jobs });
    }
}

/// For a task that is being placed. Once several nodes have wanted a value that it carries, any member may be next.
#[inline]
pub fn share_tables(rt: &mut Runtime<impl Host>, task: TaskId) {
    if !rt.cells.tables.0.is_empty() {
        count_job(rt, task);
        send_ahead(rt, task);
    }
}

/// No load can be measured before the table has come, and a node that joined only then would wait as long again.
fn count_job(rt: &mut Runtime<impl Host>, task: TaskId) {
    let (call, tables) = (&rt.owner[&task].spec.call, &mut rt.cells.tables.0);
    let Some(id) = call.refs().take(FEW_REFS).find(|id| tables.get(id).is_some_and(|it| it.jobs.is_some()))
    else {
        return;
    };
    let Some(jobs) = tables.get_mut(&id).map(|it| &mut it.jobs) else { return };
    jobs.iter_mut().for_each(|(_, count)| *count += 1);
    if let Some((since, count)) = jobs.take_if(|(since, _)| rt.now >= *since + COUNT_FOR)
        && rt.objects.is_on_first_trip(id)
    {
        let rate = count as f32 / (rt.now - since).as_secs_f32();
        super::reports::ask(rt, call.options.tenant.client, rate as u32);
    }
}

fn send_ahead(rt: &mut Runtime<impl Host>, task: TaskId) {
    let spec = &rt.owner[&task].spec;
    let (call, client) = (&spec.call, spec.call.options.tenant.client);
    let members = if rt.me.is_guest() { super::members(rt, client) } else { super::near(rt, client) };
    let lacks = |id: &ObjectId| rt.cells.tables.0.get(id).is_some_and(|it| it.asked.len() < members.len());
    let table = call.refs().take(FEW_REFS).find(lacks);
    let Some(table) = table.filter(|_| call.refs().nth(FEW_REFS).is_none() && is_typical(spec)) else {
        return;
    };
    let is_new =
        |it: &PeerId| !rt.cells.tables.0[&table].asked.contains(it) && !rt.warming.is_awaited(*it, client);
    let next: Vec<_> = members.iter().copied().filter(is_new).take(COPIES_PER_TASK).collect();
    let (spec, teacher) = (spec.clone(), members.first().copied());
    for node in next {
        rt.cells.tables.0.entry(table).and_modify(|it| _ = it.asked.insert(node));
        if node != rt.me {
            warming::ask(rt, node, &spec, teacher);
        }
    }
}

//! What a peer tells the keeper, and how often. The more nodes there are, the more seldom each speaks.

use std::time::Duration;

use hopstep_protocol::PeerId;
use hopstep_protocol::peer::cells::{CellLoad, CellMessage, CellUse};

use super::meter::{self, SAMPLE_EVERY};
use super::sizing::FULL;
use super::view::{self, View};
use super::{hasten, joining, refresh, tell};
use crate::lanes::LaneId;
use crate::timers::Alarm;
use crate::{Host, Runtime, warming};

const LEAST_PERIOD: Duration = Duration::from_secs(1);
const PERIOD_PER_NODE: Duration = Duration::from_millis(4);
/// A cell that is in use is named this often, though there is no load to tell of.
const RENEW_EVERY: Duration = Duration::from_secs(20);
/// A copy that has not been used for this long is dropped.
pub(super) const UNUSED_LIFE: Duration = Duration::from_secs(60);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Reports {
    /// The keeper that has had the last, and when.
    told: Option<PeerId>,
    told_at: Duration,
    /// That one had some load in it, and even a full node.
    had_load: bool,
    was_full: bool,
    /// How many have gone early since the last new cell, or the last calm. Each doubles the wait for the next.
    early: u32,
    /// When the next sample is due, while there is anything to sample.
    next_sample: Option<Duration>,
}

impl Reports {
    /// For a lost channel. True if the keeper has to be told everything again.
    pub fn forget(&mut self, peer: PeerId) -> bool {
        self.told.take_if(|keeper| *keeper == peer).is_some()
    }
}

/// For each of a node's turns.
#[inline]
pub fn watch(rt: &mut Runtime<impl Host>) {
    if rt.cells.reports.next_sample.is_none() && !rt.lanes.busy().is_empty() {
        refresh(rt);
        if rt.cells.is_large() {
            look_soon(rt);
        }
    }
}

fn look_soon(rt: &mut Runtime<impl Host>) {
    let at = *rt.cells.reports.next_sample.get_or_insert(rt.now + SAMPLE_EVERY);
    hasten(rt, Alarm::Cells, at);
}

pub(super) fn note_new_cell(rt: &mut Runtime<impl Host>) {
    rt.cells.reports.early = 0;
    look_soon(rt);
}

pub(super) fn ask(rt: &mut Runtime<impl Host>, client: u64, held_jobs: u32) {
    if let Some((keeper, view)) = rt.cells.keeper.zip(rt.cells.views.get(&client)) {
        let uses = vec![CellUse { held_jobs, ..use_of(rt, client, view) }];
        tell(rt, keeper, CellMessage::Report(uses));
    }
    look_soon(rt);
}

fn use_of(rt: &Runtime<impl Host>, client: u64, view: &View) -> CellUse {
    let version = view.cell.as_ref().map_or(0, |cell| cell.version);
    let is_warm = rt.lanes.count_workers(LaneId::Client(client)) > 0 && !warming::is_under_way(rt, client);
    let View { service, code, .. } = *view;
    CellUse { client, service, code, version, load: view.meter.load(), is_warm, held_jobs: 0 }
}

pub fn look(rt: &mut Runtime<impl Host>) {
    refresh(rt);
    if rt.cells.reports.next_sample.take_if(|at| rt.now >= *at).is_some() && rt.cells.is_large() {
        meter::sample(rt);
    }
    for client in Vec::from_iter(rt.cells.views.keys().copied()) {
        view::update(rt, client);
        joining::warm_joiners_for_any(rt, client);
    }
    let (cells, now) = (&mut rt.cells, rt.now);
    let is_large = cells.is_large();
    cells.views.retain(|_, it| is_large && now < it.used_at.max(it.heard_at) + UNUSED_LIFE);
    cells.tables.retain(|id| is_large && rt.objects.contains_key(id));
    report_if_due(rt);
    let is_changing = |view: &View| {
        !view.meter.is_idle() || view.cell.is_none() || view.joiners.has_me || !view.joiners.is_empty()
    };
    let cells = &rt.cells;
    if cells.reports.next_sample.is_some() || cells.views.values().any(is_changing) {
        look_soon(rt);
    } else if !cells.views.is_empty() {
        rt.timers
            .set(Alarm::Cells, now + if cells.reports.had_load { LEAST_PERIOD } else { RENEW_EVERY / 4 });
    }
}

fn report_if_due(rt: &mut Runtime<impl Host>) {
    let (cells, reports) = (&rt.cells, &rt.cells.reports);
    let Some(keeper) = cells.keeper.filter(|_| !cells.views.is_empty()) else { return };
    let period = LEAST_PERIOD.max(PERIOD_PER_NODE * cells.open.len() as u32);
    let (is_new, silent) = (reports.told != Some(keeper), rt.now - reports.told_at);
    let (mut has_load, mut is_full, mut has_news) = (false, false, false);
    let mut uses = Vec::new();
    for (&client, view) in &cells.views {
        let its @ CellUse { load, .. } = use_of(rt, client, view);
        let has_joined = view.joiners.has_me && its.is_warm;
        has_load |= load != CellLoad::default();
        is_full |= load.is_behind || load.used as f32 + load.queued as f32 >= FULL * 1000.0 * rt.slots as f32;
        has_news |= has_joined || view.cell.is_none() && silent >= ASK_AGAIN_AFTER;
        let is_known_here = is_new && rt.now < view.used_at + UNUSED_LIFE;
        let is_named = view.is_in_use || load != CellLoad::default() || view.cell.is_none();
        uses.extend((is_named || has_joined || is_known_here).then_some(its));
    }
    // The end of a peak is told as promptly, or the keeper would add up peaks that never met.
    let is_early = (is_full || reports.was_full) && silent >= SAMPLE_EVERY * (1 << reports.early.min(10));
    let is_regular = silent >= if has_load || reports.had_load { period } else { RENEW_EVERY };
    if !(is_new || has_news || is_early || is_regular) || uses.is_empty() && !reports.had_load {
        return;
    }
    let early = if is_full || reports.was_full { reports.early + u32::from(is_early) } else { 0 };
    for its in &uses {
        rt.cells.views.entry(its.client).and_modify(|view| {
            view.is_in_use = false;
            view.joiners.has_me &= !its.is_warm;
        });
    }
    let reports = &mut rt.cells.reports;
    (reports.told, reports.told_at, reports.early) = (Some(keeper), rt.now, early);
    (reports.had_load, reports.was_full) = (has_load, is_full);
    tell(rt, keeper, CellMessage::Report(uses));
}

/// Another peer takes this node for the keeper. If the real one has fallen silent, a message to it will show that.
pub(super) fn doubt_keeper(rt: &mut Runtime<impl Host>) {
    if let Some(keeper) = rt.cells.keeper {
        tell(rt, keeper, CellMessage::Unknown(0));
    }
}

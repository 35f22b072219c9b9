//! Each client's load on this node. It is sampled, so that no task's path pays for it.

use std::time::Duration;

use hopstep_protocol::peer::cells::CellLoad;
use hopstep_protocol::worker::Readiness;
use rustc_hash::FxHashMap;

use super::view;
use crate::cluster::{load, waiting};
use crate::{Host, Runtime, executor, warming};

pub(super) const SAMPLE_EVERY: Duration = Duration::from_millis(100);
/// Those of one second.
const SAMPLES: usize = 10;
/// A queue that lasts for fewer is a burst.
const BEHIND: usize = 2 * SAMPLES;

#[derive(Default)]
pub(super) struct Meter {
    /// In thousandths of a slot.
    used: [u32; SAMPLES],
    queued: u32,
    /// How many samples in a row have found a queue.
    behind: usize,
    /// Work piles up while a value or an import is awaited, and any other node would have to wait as long. So as many
    /// samples are left out afterwards.
    excused: u32,
}

impl Meter {
    pub fn load(&self) -> CellLoad {
        let used = self.used.iter().sum::<u32>() / SAMPLES as u32;
        CellLoad { used, queued: self.queued, is_behind: self.behind >= BEHIND, is_excused: self.excused > 0 }
    }

    pub fn is_idle(&self) -> bool {
        self.used == [0; SAMPLES] && self.behind == 0 && self.excused == 0
    }

    fn note(&mut self, sample: Sample, is_cold: bool) {
        let is_excused = is_cold || self.excused > 0;
        self.excused = if is_cold { (self.excused + 1).min(300) } else { self.excused.saturating_sub(1) };
        let sample = if is_excused { Sample::default() } else { sample };
        self.used.rotate_right(1);
        self.used[0] = sample.used;
        let turn = (sample.turns / sample.ready.max(1)).min(Duration::from_secs(1));
        self.queued = (sample.waiting as f32 * turn.as_secs_f32()) as u32;
        self.behind = if sample.has_queue { self.behind + 1 } else { 0 };
    }
}

#[derive(Clone, Copy, Default)]
struct Sample {
    /// In thousandths of a slot, as is what waits.
    used: u32,
    waiting: u32,
    has_queue: bool,
    /// How many of its busy workers are ready, and the sum of their turns.
    ready: u32,
    turns: Duration,
    /// One of the others has been starting since before the last sample.
    is_importing: bool,
}

pub(super) fn sample(rt: &mut Runtime<impl Host>) {
    let (mut samples, mut in_all) = (FxHashMap::<u64, Sample>::default(), 0);
    let size_of =
        |milli_cpus: u32| milli_cpus.clamp(1000 * rt.slots / executor::most_busy(rt.slots), 1000 * rt.slots);
    for worker in rt.lanes.busy().iter().map(|id| &rt.workers[id]) {
        let sample = samples.entry(worker.profile.client).or_default();
        if worker.readiness == Readiness::Ready {
            (sample.used, in_all) =
                (sample.used + size_of(worker.milli_cpus), in_all + size_of(worker.milli_cpus));
            (sample.ready, sample.turns) =
                (sample.ready + 1, sample.turns + load::likely_turn(worker, rt.now));
        } else {
            sample.is_importing |= rt.now >= worker.turn_began + SAMPLE_EVERY;
        }
    }
    for (client, _, queue) in rt.lanes.client_queues() {
        samples.entry(client).or_default().has_queue = !queue.is_empty();
    }
    // Jobs that mostly wait fill no slot, but a node has only so many under way.
    rt.executor
        .deferred_by_client()
        .for_each(|(client, _)| samples.entry(client).or_default().has_queue = true);
    for (.., shape) in waiting::movable(rt, SAMPLE_EVERY) {
        let sample = samples.entry(shape.client).or_default();
        sample.waiting = sample.waiting.saturating_add(size_of(shape.milli_cpus));
    }
    samples.keys().for_each(|client| view::note_use(rt, *client, None));
    // More tasks than slots share the cores.
    let scale = (rt.slots as f32 * 1000.0 / in_all as f32).min(1.0);
    for client in Vec::from_iter(rt.cells.views.keys().copied()) {
        let sample = samples.get(&client).copied().unwrap_or_default();
        // Tasks that each have a large argument of their own keep values arriving all the time.
        let is_cold = sample.ready == 0 && (sample.is_importing || warming::is_under_way(rt, client));
        let sample = Sample { used: (sample.used as f32 * scale) as u32, ..sample };
        rt.cells.views.entry(client).and_modify(|view| view.meter.note(sample, is_cold));
    }
}

//! How many slots a cell should have.

use std::time::Duration;

/// A cell or a node is full once a second's work takes this share of it.
pub(super) const FULL: f32 = 0.8;
/// A full cell grows at once, to this many times that work.
const BURST_ROOM: f32 = 2.5;
/// It also grows once all cells' average use of its members passes this share, to `ROOM` times its own.
const BUSY: f32 = 0.37;
const ROOM: f32 = 4.0;
/// What a job is taken to cost while none can run, and the most nodes that are taken on that guess.
const LIKELY_JOB: Duration = Duration::from_millis(60);
const MOST_GUESSED: usize = 32;
/// A smaller step is not worth new processes.
const LEAST_STEP: f32 = 1.25;
/// It shrinks once it has this many times its peak.
const MOST_ROOM: f32 = 6.0;
const AVERAGE_OVER: Duration = Duration::from_secs(10);
const PEAK_HALF_LIFE: Duration = Duration::from_secs(20);

/// What a cell's members have last reported, in slots.
#[derive(Clone, Copy, Default)]
pub(super) struct Demand {
    pub slots: f32,
    pub used: f32,
    pub queued: f32,
    /// The slots of those on which it is behind.
    pub behind: f32,
    /// The slots of those that cannot yet tell its load.
    pub excused: f32,
}

/// How many nodes of this size a new cell should have, if so many jobs a second wait for its table.
pub(super) fn guess_size(held_jobs: u32, size: usize, slots_per_node: f32) -> usize {
    let nodes = (ROOM * held_jobs as f32 * LIKELY_JOB.as_secs_f32() / slots_per_node) as usize;
    if nodes >= 2 * size { nodes.min(MOST_GUESSED).max(size) } else { size }
}

impl Demand {
    pub fn is_full(&self) -> bool {
        self.used + self.queued >= FULL * self.slots
    }

    /// Its tasks wait nearly everywhere, though others may be what keeps the slots.
    pub fn is_behind(&self) -> bool {
        self.behind >= 0.75 * self.slots
    }
}

/// What a client could have of the cluster, in slots. A cell past that would only add processes to nodes that are full.
#[derive(Clone, Copy)]
pub(super) struct Entitlement {
    /// By user, and then by client, among those that are busy.
    pub fair: f32,
    /// Its part of what nobody uses.
    pub idle: f32,
}

pub(super) struct History {
    pub average: f32,
    /// The same, but a full cell counts as unused. So it is a service's load, and next to nothing for a batch.
    steady: f32,
    peak: f32,
    /// The time that the average covers.
    span: Duration,
}

impl History {
    /// Until more is known, a client is taken to be as busy as its cell's size says.
    pub fn new(slots: f32) -> Self {
        Self { average: slots / ROOM, steady: 0.0, peak: slots / ROOM, span: Duration::from_secs(2) }
    }

    pub fn note(&mut self, demand: Demand, elapsed: Duration, has_departed: bool) {
        if 2.0 * demand.excused > demand.slots {
            return;
        }
        self.span = (self.span + elapsed).min(AVERAGE_OVER);
        let (used, weight) = (demand.used, elapsed.div_duration_f32(self.span).min(1.0));
        self.average += (used - self.average) * weight;
        if !has_departed {
            self.steady += (if demand.is_full() { 0.0 } else { used } - self.steady) * weight;
        }
        self.peak = used.max(self.peak * (-elapsed.div_duration_f32(PEAK_HALF_LIFE)).exp2());
    }

    /// The slots that a client which takes this one's place is likely to need.
    pub fn for_successor(&self) -> f32 {
        ROOM * self.steady
    }

    /// `None` while the present size will do. `others` is the slots that other cells claim of its members.
    pub fn wanted(&mut self, demand: Demand, others: f32, entitled: Entitlement) -> Option<f32> {
        let Demand { slots, used, queued, .. } = demand;
        // In a full cluster, one that has more than its share for a moment would gain nothing by more nodes.
        let most =
            ROOM * entitled.fair.max(if ROOM * entitled.idle > used { used + entitled.idle } else { 0.0 });
        let for_burst = (BURST_ROOM * (used + queued)).min(most);
        let reasons = [
            (demand.is_full(), for_burst),
            (demand.is_behind(), (2.0 * slots).min(ROOM * entitled.fair)),
            (
                self.average + others > BUSY * slots && ROOM * self.average > LEAST_STEP * slots,
                (ROOM * self.average).min(most),
            ),
        ];
        let larger = reasons.into_iter().filter(|it| it.0 && it.1 > slots).map(|it| it.1).reduce(f32::max);
        // A cell that has just grown, or that others hold back, has yet to show what it can use.
        let hope = larger.or(demand.is_behind().then_some(slots.min(ROOM * entitled.fair)));
        self.peak = self.peak.max(hope.unwrap_or_default() / ROOM);
        larger.or((slots > MOST_ROOM * self.peak).then_some(ROOM * self.peak))
    }
}

//! Stops that a retry is still on its way to. Its timers stand still until then, and the user hears how it ends.
//!
//! Whether a task is adopted does not depend on this, but on `offers`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hopstep_protocol::TaskId;
use hopstep_protocol::debug::{AttemptAt, Place, Survivor, Who};

use crate::Stop;

#[derive(Default)]
pub(super) struct Survivors {
    /// By the attempt that is or was paused, and the retried place: two of its ancestors can fail together.
    all: BTreeMap<(AttemptAt, Place), Surviving>,
}

struct Surviving {
    stop: Arc<Stop>,
    /// The task whose retry is to adopt it, and how far down the stop's line that is.
    retried: TaskId,
    depth: usize,
    /// Whether the user saw it paused while it had no parent, and so cares what becomes of it.
    noticed: bool,
}

impl Surviving {
    fn line(&self) -> impl Iterator<Item = &Who> {
        self.stop.chain().skip(self.depth)
    }

    fn distance_to(&self, place: Place) -> Option<usize> {
        self.line().position(|who| who.place == place)
    }
}

impl Survivors {
    pub fn add(&mut self, stop: &Arc<Stop>, retried: TaskId, depth: usize) {
        let Some(top) = stop.chain().nth(depth) else { return };
        let surviving = Surviving { stop: stop.clone(), retried, depth, noticed: false };
        self.all.insert((stop.at(), top.place), surviving);
    }

    /// A new stop is waited for too, if it is at or below an attempt that a retry is to take over.
    pub fn add_below(&mut self, stop: &Arc<Stop>, is_to_be_adopted: impl Fn(AttemptAt) -> bool) {
        let above: BTreeSet<_> = stop.chain().map(|who| who.at).filter(|at| is_to_be_adopted(*at)).collect();
        let sharing = self.all.values().filter(|it| it.line().any(|who| above.contains(&who.at)));
        for (retried, depth) in sharing.map(|it| (it.retried, it.depth)).collect::<BTreeSet<_>>() {
            self.add(stop, retried, depth);
        }
    }

    /// Each stop, and how far down its line the retry is.
    pub fn stops(&self) -> impl Iterator<Item = (&Arc<Stop>, usize)> {
        self.all.values().map(|it| (&it.stop, it.depth))
    }

    pub fn retain(&mut self, test: impl Fn(&Stop) -> bool) {
        self.all.retain(|_, it| test(&it.stop));
    }

    /// `holding` are the attempts that are paused, or above a pause.
    pub fn list(&mut self, holding: &BTreeSet<AttemptAt>) -> Vec<Survivor> {
        let listed = self.all.values_mut().map(|it| {
            let paused = holding.contains(&it.stop.at());
            it.noticed |= paused;
            Survivor { path: it.line().map(|who| (who.place, who.at)).collect(), paused }
        });
        listed.collect()
    }

    /// Ends these waits, and gives the stops of which the user is to hear.
    fn settle(&mut self, test: impl Fn(&Surviving) -> bool) -> Vec<Arc<Stop>> {
        let settled = self.all.extract_if(.., |_, it| test(it)).filter(|(_, it)| it.noticed);
        let mut stops: Vec<_> = settled.map(|(_, it)| it.stop).collect();
        stops.dedup_by_key(|stop| stop.at());
        stops
    }

    pub fn settle_adopted(&mut self, at: AttemptAt) -> Vec<Arc<Stop>> {
        self.settle(|it| it.line().any(|who| who.at == at))
    }

    pub fn settle_given_up(&mut self, task: TaskId) -> Vec<Arc<Stop>> {
        self.settle(|it| it.retried == task)
    }

    /// Gives the orphans, and the attempts from the place down that no retry is on its way to any more.
    pub fn settle_missed(&mut self, place: Place) -> (Vec<Arc<Stop>>, BTreeSet<AttemptAt>) {
        // If two ancestors are being retried, the nearer has spoken, and the other may yet launch the task.
        let nearest = self.all.values().filter_map(|it| it.distance_to(place)).min();
        let below = |it: &Surviving| {
            it.line().skip_while(|who| who.place != place).map(|who| who.at).collect::<Vec<_>>()
        };
        let mut unwanted: BTreeSet<_> = self.all.values().flat_map(below).collect();
        let mut orphans = self.settle(|it| nearest.is_some() && it.distance_to(place) == nearest);
        self.all.values().flat_map(below).for_each(|at| _ = unwanted.remove(&at));
        orphans.retain(|stop| unwanted.contains(&stop.at()));
        (orphans, unwanted)
    }
}

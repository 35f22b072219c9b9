//! Stops that a retry is still on its way to. Its timers stand still until then, and the user hears how it ends.
//!
//! Whether a task is adopted does not depend on this, but on `offers`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hopstep_protocol::TaskId;
use hopstep_protocol::debug::{AttemptAt, Place, Relaunch, Survivor, Who};

use super::lines::Line;
use crate::Stop;

#[derive(Default)]
pub(super) struct Survivors {
    /// By the attempt that is or was paused, and the retried place: two of its ancestors can fail together.
    all: BTreeMap<(AttemptAt, Place), Surviving>,
}

struct Surviving {
    line: Line,
    /// The task whose retry is to adopt it.
    retried: TaskId,
    /// Whether the user saw it paused while it had no parent, and so cares what becomes of it.
    noticed: bool,
    /// Whether the user has heard of a second task.
    is_relaunched: bool,
}

impl Surviving {
    fn distance_to(&self, place: Place) -> Option<usize> {
        self.line.hops().position(|who| who.place == place)
    }
}

impl Survivors {
    pub fn add(&mut self, line: Line, retried: TaskId) {
        let Some(top) = line.hops().next().map(|who| who.place) else { return };
        self.all
            .insert((line.stop.at(), top), Surviving { line, retried, noticed: false, is_relaunched: false });
    }

    /// A new stop is waited for too, if it is at or below an attempt that a retry is to take over.
    pub fn add_below(&mut self, stop: &Arc<Stop>, is_to_be_adopted: impl Fn(AttemptAt) -> bool) {
        let above: BTreeSet<_> = stop.chain().map(|who| who.at).filter(|at| is_to_be_adopted(*at)).collect();
        let sharing = self.all.values().filter(|it| it.line.hops().any(|who| above.contains(&who.at)));
        for (retried, depth) in sharing.map(|it| (it.retried, it.line.depth)).collect::<BTreeSet<_>>() {
            self.add(Line { stop: stop.clone(), depth }, retried);
        }
    }

    pub fn lines(&self) -> impl Iterator<Item = &Line> {
        self.all.values().map(|it| &it.line)
    }

    /// The stops at or below a call that the launch repeats in all but its arguments, each only once.
    pub fn take_relaunched(&mut self, launch: &Relaunch) -> Vec<Arc<Stop>> {
        let is_repeated = |(parent, child): (&Who, &Who)| {
            (parent.place, child.turn, &child.function) == (launch.parent, launch.turn, &launch.function)
                && child.place != launch.place
        };
        let mut stops = Vec::new();
        for it in self.all.values_mut().filter(|it| it.noticed && !it.is_relaunched) {
            it.is_relaunched = it.line.hops().zip(it.line.hops().skip(1)).any(is_repeated);
            stops.extend(it.is_relaunched.then(|| it.line.stop.clone()));
        }
        stops.dedup_by_key(|stop| stop.at());
        stops
    }

    pub fn retain(&mut self, test: impl Fn(&Stop) -> bool) {
        self.all.retain(|_, it| test(&it.line.stop));
    }

    /// `holding` are the attempts that are paused, or above a pause.
    pub fn list(&mut self, holding: &BTreeSet<AttemptAt>) -> Vec<Survivor> {
        let listed = self.all.values_mut().map(|it| {
            let paused = holding.contains(&it.line.stop.at());
            it.noticed |= paused;
            Survivor { path: it.line.hops().map(|who| (who.place, who.at)).collect(), paused }
        });
        listed.collect()
    }

    /// Ends these waits, and gives the stops of which the user is to hear.
    fn settle(&mut self, test: impl Fn(&Surviving) -> bool) -> Vec<Arc<Stop>> {
        let settled = self.all.extract_if(.., |_, it| test(it)).filter(|(_, it)| it.noticed);
        let mut stops: Vec<_> = settled.map(|(_, it)| it.line.stop).collect();
        stops.dedup_by_key(|stop| stop.at());
        stops
    }

    pub fn settle_adopted(&mut self, at: AttemptAt) -> Vec<Arc<Stop>> {
        self.settle(|it| it.line.hops().any(|who| who.at == at))
    }

    pub fn settle_given_up(&mut self, task: TaskId) -> Vec<Arc<Stop>> {
        self.settle(|it| it.retried == task)
    }

    /// Gives the orphans, and the attempts from the place down that no retry is on its way to any more.
    pub fn settle_missed(&mut self, place: Place) -> (Vec<Arc<Stop>>, BTreeSet<AttemptAt>) {
        // If two ancestors are being retried, the nearer has spoken, and the other may yet launch the task.
        let nearest = self.all.values().filter_map(|it| it.distance_to(place)).min();
        let below = |it: &Surviving| {
            it.line.hops().skip_while(|who| who.place != place).map(|who| who.at).collect::<Vec<_>>()
        };
        let mut unwanted: BTreeSet<_> = self.all.values().flat_map(below).collect();
        let mut orphans = self.settle(|it| nearest.is_some() && it.distance_to(place) == nearest);
        self.all.values().flat_map(below).for_each(|at| _ = unwanted.remove(&at));
        orphans.retain(|stop| unwanted.contains(&stop.at()));
        (orphans, unwanted)
    }
}

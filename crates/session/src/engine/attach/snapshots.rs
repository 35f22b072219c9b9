//! What catches keep of the tasks that they do not stop. No job is attached for it.

use std::collections::VecDeque;
use std::sync::Arc;

use hopstep_protocol::debug::{AttemptAt, Catch, KeptStack, KeptVariables};
use hopstep_protocol::{JobId, TaskId};

use crate::engine::Engine;
use crate::limits::{MAX_SNAPSHOTS, REPRS_WITHIN};
use crate::{EventKind, Snapshot, Update};

#[derive(Default)]
pub(crate) struct Snapshots {
    kept: VecDeque<Arc<Snapshot>>,
    /// They count against their catches, and are listed once their reprs have come.
    unfinished: Vec<(AttemptAt, Snapshot)>,
}

impl Snapshots {
    pub fn reserved(&self, catch: u32) -> usize {
        self.unfinished.iter().filter(|(_, it)| it.catch == catch).count()
    }
}

impl Engine {
    pub fn snapshots(&self) -> Vec<Arc<Snapshot>> {
        self.snapshots.kept.iter().cloned().collect()
    }

    pub(crate) fn on_snapshot(&mut self, at: AttemptAt, job: JobId, task: TaskId, stack: KeptStack) {
        let KeptStack { catch, frames, variables, awaits_reprs } = stack;
        self.catches.note_seen(catch);
        let is_wanted = catch == Catch::OF_STEP || self.catch_has_room(catch);
        if !is_wanted || frames.is_empty() || frames.len() != variables.len() {
            return;
        }
        let node = self.peers.name(at.peer);
        self.snapshots
            .unfinished
            .push((at, Snapshot { number: 0, catch, task, job, node, frames, variables }));
        if awaits_reprs {
            self.after(REPRS_WITHIN, move |engine| engine.finish_snapshot(at, catch, None));
            self.push_catches_if_changed();
        } else {
            self.finish_snapshot(at, catch, None);
        }
    }

    pub(crate) fn finish_snapshot(&mut self, at: AttemptAt, catch: u32, reprs: Option<KeptVariables>) {
        let Snapshots { kept, unfinished } = &mut self.snapshots;
        let Some(index) = unfinished.iter().position(|(its, it)| (*its, it.catch) == (at, catch)) else {
            return;
        };
        let (_, mut snapshot) = unfinished.remove(index);
        snapshot.number = kept.back().map_or(1, |last| last.number + 1);
        if let Some(reprs) = reprs.filter(|it| it.len() == snapshot.frames.len()) {
            snapshot.variables = reprs;
        }
        let snapshot = Arc::new(snapshot);
        if kept.len() == MAX_SNAPSHOTS {
            kept.pop_front();
        }
        kept.push_back(snapshot.clone());
        let Snapshot { number, job, task, node, frames, .. } = &*snapshot;
        let (function, tally) = (&frames[0].function, self.count_against_catch(catch));
        let keeper = if catch == Catch::OF_STEP { "a step".into() } else { format!("catch {catch}") };
        let detail = format!("{keeper} kept snapshot {number}, in {function} of job {job}{tally}");
        self.event(EventKind::Snapshot, Some(*task), Some(node.clone()), detail);
        self.update(Update::Snapshot { snapshot, is_last: self.catches().is_empty() });
        self.push_catches_if_changed();
    }
}

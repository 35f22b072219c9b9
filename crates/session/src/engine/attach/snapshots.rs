//! What catches keep of the tasks that they do not stop. No job is attached for it.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use hopstep_protocol::debug::{
    AttemptAt, CallStack, Catch, Command, KeptStack, KeptVariables, Notice, RunningCall,
};
use hopstep_protocol::timing::{EXAMINE_WITHIN, REPRS_WITHIN};
use hopstep_protocol::{JobId, Labels, PeerId, TaskId};

use crate::engine::Engine;
use crate::engine::peer_waits::{Expect, Gathered, Heard};
use crate::limits::MAX_SNAPSHOTS;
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

    pub(crate) fn on_snapshot(
        &mut self,
        at: AttemptAt,
        job: JobId,
        task: TaskId,
        labels: Labels,
        stack: KeptStack,
    ) {
        let KeptStack { catch, frames, variables, awaits_reprs } = stack;
        self.catches.note_seen(catch);
        let stack = CallStack { frames, variables, own: 0 };
        if !(catch == Catch::OF_STEP || self.catch_has_room(catch)) || !stack.is_whole() {
            return;
        }
        let snapshot = self.snapshot_of(at.peer, catch, RunningCall { task, job, depth: 0, labels, stack });
        self.snapshots.unfinished.push((at, snapshot));
        if awaits_reprs {
            self.after(REPRS_WITHIN, move |engine| engine.finish_snapshot(at, catch, None));
            self.push_catches_if_changed();
        } else {
            self.finish_snapshot(at, catch, None);
        }
    }

    fn snapshot_of(&self, node: PeerId, catch: u32, call: RunningCall) -> Snapshot {
        let RunningCall { task, job, labels, stack: CallStack { frames, variables, own }, .. } = call;
        let (node, own, children) = (self.peers.name(node), own as usize, Vec::new());
        Snapshot {
            number: 0,
            catch,
            task,
            job,
            node,
            labels,
            frames,
            variables,
            own,
            children,
            missing: None,
        }
    }

    /// No row leads to a task whose parent has ended, so every node is asked for the call's descendants.
    pub(crate) fn on_slow(&mut self, at: AttemptAt, catch: u32, call: RunningCall) {
        self.catches.note_seen(catch);
        if !self.catch_has_room(catch) || !call.stack.is_whole() {
            return;
        }
        let (id, of) = (self.next_serial(), (call.job, call.task, call.depth));
        let snapshot = self.snapshot_of(at.peer, catch, call);
        self.snapshots.unfinished.push((at, snapshot));
        let nodes: Vec<_> = self.peers.live_nodes().collect();
        nodes.iter().for_each(|node| self.command(*node, Command::Descendants(id, of)));
        // The last part is for the answer's way here.
        self.gather(nodes, Expect::Tasks(id), EXAMINE_WITHIN * 2 + REPRS_WITHIN, move |engine, gathered| {
            engine.add_children(at, catch, gathered);
            engine.finish_snapshot(at, catch, None);
        });
        self.push_catches_if_changed();
    }

    fn add_children(&mut self, at: AttemptAt, catch: u32, gathered: Gathered) {
        let (mut calls, mut omitted) = (Vec::new(), 0);
        let mut silent = BTreeSet::from_iter(self.peers.live_nodes().chain(gathered.lost));
        for (node, heard) in gathered.answers {
            let Heard::Notice(Notice::Descendants(_, found)) = heard else { continue };
            calls.extend(found.calls.into_iter().filter(|it| it.stack.is_whole()).map(|it| (node, it)));
            omitted = found.omitted.saturating_add(omitted);
            silent.remove(&node);
        }
        // A task that is on its way, or that has a backup, is on two nodes.
        calls.sort_by_key(|(_, it)| (it.depth, it.task, it.stack.frames[0].line == 0));
        calls.dedup_by_key(|(_, it)| it.task);
        let children = calls.into_iter().map(|(node, call)| self.snapshot_of(node, catch, call)).collect();
        let silent = Vec::from_iter(silent.into_iter().map(|node| self.peers.name(node))).join(", ");
        let gaps = [
            (omitted > 0).then(|| format!("{omitted} more of its descendants did not fit")),
            (!silent.is_empty())
                .then(|| format!("its descendants on {silent} are not known, as there was no answer")),
        ];
        let missing = gaps.into_iter().flatten().reduce(|first, second| format!("{first}, and {second}"));
        if let Some((_, it)) =
            self.snapshots.unfinished.iter_mut().find(|(its, it)| (*its, it.catch) == (at, catch))
        {
            (it.children, it.missing) = (children, missing);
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
        let Snapshot { number, job, task, node, frames, own, .. } = &*snapshot;
        let (function, tally) = (&frames[*own].function, self.count_against_catch(catch));
        let keeper = if catch == Catch::OF_STEP { "a step".into() } else { format!("catch {catch}") };
        let detail = format!("{keeper} kept snapshot {number}, in {function} of job {job}{tally}");
        self.event(EventKind::Snapshot, Some(*task), Some(node.clone()), detail);
        self.update(Update::Snapshot { snapshot, is_last: self.catches().is_empty() });
        self.push_catches_if_changed();
    }
}

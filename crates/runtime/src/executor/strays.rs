//! How a cancel finds *strays*: the tasks that no trail may lead to. Every node is told, and knows them by their lineage.
//!
//! A task can have strays once it is late, has had another attempt, or has lost a node below it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hopstep_protocol::peer::{CancelMode, Message};
use hopstep_protocol::{JobId, PeerId, TaskDigest, TaskId};
use rustc_hash::FxHashMap;

use super::trails;
use crate::timers::Alarm;
use crate::{Host, Runtime, owner};

/// Each message has every node go through its tasks, so a burst of cancels shares a few.
const SEND_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Strays {
    unsent: BTreeMap<TaskId, CancelMode>,
    not_before: Duration,
}

pub fn cancel_everywhere(rt: &mut Runtime<impl Host>, task: TaskId, mode: CancelMode) {
    rt.executor.strays.unsent.insert(task, mode);
    rt.timers.set(Alarm::Strays, rt.executor.strays.not_before.max(rt.now));
}

pub fn send_cancels(rt: &mut Runtime<impl Host>) {
    let tasks = Vec::from_iter(std::mem::take(&mut rt.executor.strays.unsent));
    if !tasks.is_empty() {
        rt.executor.strays.not_before = rt.now + SEND_EVERY;
        let peers: BTreeSet<_> = rt.peers.live.keys().copied().collect();
        peers.into_iter().for_each(|peer| rt.send(peer, Message::CancelBelow(tasks.clone())));
    }
}

/// Cancels these tasks, and those below them whose parents have ended. The rest follow their parents.
pub fn cancel_below(rt: &mut Runtime<impl Host>, from: PeerId, tasks: Vec<(TaskId, CancelMode)>) {
    let modes: FxHashMap<TaskDigest, _> = tasks.iter().map(|(task, mode)| ((*task).into(), *mode)).collect();
    let may_cancel = |job: JobId| !from.is_guest() || job.client() == Some(from);
    let mode_below =
        |job, ancestor| modes.get(&ancestor).copied().filter(|it| !it.keeps_children && may_cancel(job));
    let parentless =
        rt.owner.iter().filter(|(_, it)| !it.launcher.is_some_and(|it| rt.executor.is_working(it)));
    let below = parentless.filter_map(|(task, owned)| {
        Some((*task, owned.spec.ancestors().find_map(|ancestor| mode_below(owned.spec.job, ancestor))?))
    });
    let named =
        tasks.into_iter().filter(|(task, _)| rt.owner.get(task).is_some_and(|it| may_cancel(it.spec.job)));
    for (task, mode) in BTreeMap::from_iter(named.chain(below)) {
        owner::cancel_task(rt, task, mode);
    }
    trails::cancel_where(rt, mode_below);
}

//! A task that names a node runs there while that node serves. Otherwise the pin lapses aloud, or the task is refused.

use std::time::Duration;

use hopstep_protocol::peer::Verdict;
use hopstep_protocol::{Affinity, Options, PeerId, TaskId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::choice::{Choice, JOIN_PATIENCE, in_words};
use super::{Owned, deadlines};
use crate::agent::DebugAttempt;
use crate::executor::AttemptState;
use crate::{Host, Runtime, executor, objects};

const MOST_TOLD: usize = 1024;

/// Each entry lasts until that node is back.
#[derive(Default)]
pub(super) struct Lapses {
    /// When a task first waited for each lost name.
    awaited: FxHashMap<Box<str>, Duration>,
    /// The clients that have been told, with the name.
    told: FxHashSet<(u64, Box<str>)>,
}

/// `None` if the task may go elsewhere.
pub(super) fn choose<H: Host>(rt: &Runtime<H>, owned: &Owned<H::Agent>, name: &str) -> Option<Choice> {
    let (options, is_saved) = (&owned.spec.call.options, owned.spec.is_for_saved_job());
    let is_hard = options.process().affinity == Some(Affinity::Hard);
    let Some(peer) = rt.peers.named(name).flatten() else {
        return match rt.peers.named(name) {
            // A saved job's earlier owner knew the name, which the cluster has since forgotten.
            None if owned.attempt > 1 && !is_hard => None,
            None => Some(Choice::Impossible(format!("the cluster has no node named {name:?}"))),
            // A saved job's refusal is stored for good.
            _ if is_hard && is_saved && rt.peers.may_return(name, rt.now) => Some(Choice::Later),
            _ if is_hard => {
                Some(Choice::Impossible(format!("node {name} is lost, and soft=False allows no other")))
            }
            // It may be back already, with the news on its way.
            _ => waits_for(rt, owned, name).then_some(Choice::Later),
        };
    };
    let node = &rt.peers.live[&peer];
    // It may be this node that is cut off. A saved job cannot end without the voters, so it awaits their word.
    if node.is_out_of_reach && (is_hard || is_saved && !rt.host.has_lease()) {
        Some(Choice::Later)
    } else if !node.keeps_pinned_tasks() && !is_hard {
        None
    } else if node.is_draining && options.life().is_some() && owned.attempt > 1 {
        // The drain would end it again. It may have the node's next life, unless that drain waits for its owner.
        let why = format!("node {name} is draining, and soft=False allows no other");
        let is_owned_there = peer == rt.me && options.life().is_some_and(|life| !life.is_detached);
        Some(if is_owned_there { Choice::Impossible(why) } else { Choice::Later })
    } else if !node.has(&options.process().resources) {
        Some(Choice::Impossible(format!("node {name} does not have {}", in_words(options))))
    } else if u64::from(node.slots) * 1000 >= options.milli_cpus.into() {
        Some(Choice::Node(peer))
    } else if node.is_draining {
        Some(Choice::Later)
    } else {
        let cpus = f64::from(options.milli_cpus) / 1000.0;
        Some(Choice::Impossible(format!("node {name} has fewer than {cpus} slots")))
    }
}

/// A retry was lost with that node. And a pin that may lapse is not worth a deadline.
fn waits_for<H: Host>(rt: &Runtime<H>, owned: &Owned<H::Agent>, name: &str) -> bool {
    owned.attempt == 1
        && rt.owner.lapses.awaited.get(name).is_none_or(|since| rt.now < *since + JOIN_PATIENCE)
        && deadlines::time_left(rt, owned.spec.call.task).is_none_or(|left| left > 5 * JOIN_PATIENCE)
}

/// For a task that has no node yet.
pub(super) fn note_unplaced(rt: &mut Runtime<impl Host>, task: TaskId) {
    let pin = rt.owner.tasks[&task].spec.call.options.node.clone();
    if let Some(name) = pin.filter(|name| rt.peers.named(name) == Some(None)) {
        rt.owner.lapses.awaited.entry(name).or_insert(rt.now);
    }
}

#[inline]
pub(super) fn holds(rt: &Runtime<impl Host>, options: &Options) -> bool {
    let node = options.node.as_ref().and_then(|name| rt.peers.named(name)?);
    node.is_some_and(|it| rt.peers.live[&it].keeps_pinned_tasks())
}

/// For a pinned task that is being sent to `node`.
#[cold]
pub(super) fn tell_of_lapse(rt: &mut Runtime<impl Host>, task: TaskId, node: PeerId) {
    let spec = &rt.owner.tasks[&task].spec;
    let (options, job) = (&spec.call.options, spec.job);
    let Some(name) = options.node.clone().filter(|name| **name != *rt.peers.name_of(node)) else { return };
    let told = &mut rt.owner.lapses.told;
    if told.len() == MOST_TOLD {
        told.clear();
    }
    if options.callee().is_some() || !told.insert((options.tenant.client, name.clone())) {
        return;
    }
    let state = match rt.peers.named(&name).flatten() {
        Some(peer) if rt.peers.live[&peer].is_draining => "draining",
        Some(_) => "out of reach",
        None => "lost",
    };
    let (function, other) = (rt.blobs.function_name(&spec.call), rt.peers.name_of(node));
    let text = format!(
        "hopstep: {name} is {state}, so tasks that name it run elsewhere until it is back, \
         as {function} (task {task}) does on {other}.\n"
    );
    objects::tell_client(rt, job, task, text);
}

/// The tasks that have come here in its place, and have yet to start, go back to their owners.
pub fn note_return_of(rt: &mut Runtime<impl Host>, name: &str) {
    rt.owner.lapses.awaited.remove(name);
    rt.owner.lapses.told.retain(|(_, lapsed)| **lapsed != *name);
    let strays = rt.executor.iter().filter(|(_, attempt)| {
        let options = &attempt.spec.call.options;
        options.node.as_deref() == Some(name)
            && options.actor().is_none()
            && attempt.debug.lane().is_none()
            && matches!(attempt.state, AttemptState::Queued { .. } | AttemptState::Deferred)
    });
    let mut strays = Vec::from_iter(strays.map(|(ticket, _)| *ticket));
    strays.sort_unstable();
    strays.into_iter().for_each(|ticket| executor::give_up(rt, ticket, Some(Verdict::Bounced(None))));
}

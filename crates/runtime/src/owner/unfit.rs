//! The nodes on which a function has lately lacked the client's version of a package. Its tasks try them last.

use std::time::Duration;

use hopstep_protocol::{BlobId, Call, Function, JobId, Outcome, PeerId, TaskId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{OwnedState, choice, deadlines};
use crate::agent::DebugTask;
use crate::timers::Alarm;
use crate::{Host, Runtime, objects, saved};

/// After this a node is tried again, as its packages may have been changed.
const KEPT_FOR: Duration = Duration::from_secs(60);
/// How often a saved job that fits no node is offered again.
const TRY_AGAIN: Duration = Duration::from_secs(10);
const MOST_FUNCTIONS: usize = 64;

#[derive(Default)]
pub struct Unfit {
    /// The oldest first.
    entries: Vec<Entry>,
    /// The saved jobs that are to begin again once there is another node than these.
    parked: FxHashMap<TaskId, FxHashSet<PeerId>>,
}

struct Entry {
    of: (BlobId, Function),
    nodes: Vec<PeerId>,
    until: Duration,
}

impl Unfit {
    #[inline]
    pub fn nodes(&self, call: &Call) -> &[PeerId] {
        self.entries.iter().find(|it| it.of == (call.code, call.function)).map_or(&[], |it| &it.nodes)
    }

    #[inline]
    pub fn expire(&mut self, now: Duration) {
        self.entries.retain(|it| now < it.until);
    }

    fn add(&mut self, call: &Call, node: PeerId, now: Duration) {
        let of = (call.code, call.function);
        match self.entries.iter_mut().find(|it| it.of == of) {
            Some(entry) if entry.nodes.contains(&node) => {}
            Some(entry) => entry.nodes.push(node),
            None => {
                if self.entries.len() == MOST_FUNCTIONS {
                    self.entries.remove(0);
                }
                self.entries.push(Entry { of, nodes: vec![node], until: now + KEPT_FOR });
            }
        }
    }
}

pub fn note_unfit(rt: &mut Runtime<impl Host>, node: PeerId, task: TaskId, was_called: bool) {
    if let Some(owned) = rt.owner.tasks.get_mut(&task).filter(|it| it.state == OwnedState::Sent(node)) {
        owned.avoided.get_or_insert_default().note_unfit(node);
        rt.owner.unfit.add(&owned.spec.call, node, rt.now);
        // The nodes may have been upgraded under such a job. Any other's submitter is told at once that it does not fit.
        let may_wait = !was_called && rt.saved.running(JobId(task)).is_some_and(|job| job.has_changed_owner);
        owned.excused = may_wait.then_some(node);
    }
}

/// For a saved job's top-level task, once the last node that was left to try has not fitted.
pub(super) fn wait_for_fit(rt: &mut Runtime<impl Host>, task: TaskId) {
    rt.owner.tasks.entry(task).and_modify(|owned| (owned.state, owned.avoided) = (OwnedState::Ready, None));
    rt.timers.set(Alarm::Unplaceable(task), rt.now + TRY_AGAIN);
    let text =
        format!("hopstep: job {task} waits for a node that can run it. `hopstep failures` says why.\n");
    objects::tell_client(rt, JobId(task), task, text);
}

/// Keeps a saved job from failing for an upgrade under it, if that shows only once it has begun. False for any other error.
pub(super) fn parks(rt: &mut Runtime<impl Host>, task: TaskId, error: &Outcome) -> bool {
    let may_wait = rt.saved.running(JobId(task)).is_some_and(|job| job.has_changed_owner)
        && saved::condition_behind(error).is_some_and(|it| it == "VersionMismatchError");
    let owned =
        rt.owner.tasks.get_mut(&task).filter(|it| may_wait && matches!(it.state, OwnedState::Sent(_)));
    let Some(owned) = owned.filter(|it| !it.cancelled && !it.debug.is_marked()) else { return false };
    owned.attempt = rt.owner.backups.last_attempt(task, owned.attempt).saturating_add(1);
    owned.has_strays |= !owned.trails.is_empty();
    if choice::has_untried_node(rt, &rt.owner[&task]) {
        rt.owner.tasks.entry(task).and_modify(|owned| owned.state = OwnedState::Ready);
        rt.owner.unblocked.push_back(task);
    } else {
        rt.owner.unfit.parked.insert(task, rt.peers.live.keys().copied().collect());
        wait_for_fit(rt, task);
    }
    deadlines::watch_deadline(rt, task);
    true
}

/// The same nodes would run its first lines again to no end.
pub(super) fn stays_parked(rt: &mut Runtime<impl Host>, task: TaskId) -> bool {
    let Some(tried) = rt.owner.unfit.parked.remove(&task) else { return false };
    let stays = rt.owner.tasks.contains_key(&task) && rt.peers.live.keys().all(|node| tried.contains(node));
    if stays {
        rt.owner.unfit.parked.insert(task, tried);
        rt.timers.set(Alarm::Unplaceable(task), rt.now + TRY_AGAIN);
    }
    stays
}

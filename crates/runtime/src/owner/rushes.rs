//! Rushes: while a client's tasks miss their deadlines, or it keeps cancelling them, its newest such tasks go first.
//!
//! A queue that is served oldest first starts each task just before it is given up, and so finishes none. Newest first
//! needs no guess of how long a task takes, and drops nothing by itself (journal/1050).

use std::time::Duration;

use hopstep_protocol::{Function, Spec, TaskId};
use rustc_hash::FxHashMap;

use super::Owned;
use crate::{Host, Runtime};

/// A rush lasts for as long as its last task was waited for, and this much more.
const LINGERS: Duration = Duration::from_secs(1);
/// So many cancels with launches between them are a stream of requests that time out, and not a change of mind.
const CANCELS: u32 = 8;

/// A client, and the function whose calls it cancels or else `None` for all its tasks with deadlines.
type Kind = (u64, Option<Function>);

#[derive(Default)]
pub struct Rushes(FxHashMap<Kind, Rush>);

#[derive(Default)]
struct Rush {
    until: Duration,
    cancels: u32,
    has_new_cancel: bool,
}

fn kind_of(spec: &Spec, has_deadline: bool) -> Kind {
    (spec.call.options.tenant.client, (!has_deadline).then_some(spec.call.function))
}

fn prolong(rt: &mut Runtime<impl Host>, kind: Kind, waited: Duration) -> &mut Rush {
    let (rushes, now) = (&mut rt.owner.rushes.0, rt.now);
    if rushes.len() == rushes.capacity() {
        rushes.retain(|_, rush| now < rush.until);
        rushes.reserve(rushes.len());
    }
    let rush = rushes.entry(kind).or_default();
    rush.until = rush.until.max(now.saturating_add(waited).saturating_add(LINGERS));
    rush
}

pub(super) fn note_miss(rt: &mut Runtime<impl Host>, task: TaskId) {
    let owned = &rt.owner.tasks[&task];
    prolong(rt, kind_of(&owned.spec, true), rt.now - owned.launched_at).cancels = CANCELS;
}

pub(super) fn note_cancel(rt: &mut Runtime<impl Host>, task: TaskId) {
    if let Some(owned) = rt.owner.tasks.get(&task).filter(|owned| !owned.cancelled) {
        let kind = kind_of(&owned.spec, owned.deadline.is_some_and(|it| it.is_own));
        prolong(rt, kind, rt.now - owned.launched_at).has_new_cancel = true;
    }
}

/// For a task that has just been launched.
#[inline]
pub(super) fn joins_rush<H: Host>(rt: &mut Runtime<H>, owned: &Owned<H::Agent>) -> bool {
    let rushes = &mut rt.owner.rushes.0;
    if rushes.is_empty() {
        return false;
    }
    let kind = kind_of(&owned.spec, owned.deadline.is_some_and(|it| it.is_own));
    let Some(rush) = rushes.get_mut(&kind) else { return false };
    if rt.now >= rush.until {
        rushes.remove(&kind);
        return false;
    }
    rush.cancels = CANCELS.min(rush.cancels + u32::from(std::mem::take(&mut rush.has_new_cancel)));
    rush.cancels == CANCELS
}

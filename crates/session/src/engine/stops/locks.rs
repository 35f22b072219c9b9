//! Telling the engineer what a stop keeps from others.

use std::collections::VecDeque;

use hopstep_protocol::debug::{AttemptAt, StopId};

use crate::engine::Engine;
use crate::limits::MAX_PAUSED;
use crate::{EventKind, Stop};

const NAMED: usize = 5;

/// The latest attempts that had any at a pause, newest first.
#[derive(Default)]
pub(crate) struct Locks(VecDeque<Holder>);

struct Holder {
    at: AttemptAt,
    stop: StopId,
    held: Vec<String>,
    /// What it had at its last stop that was shown.
    told: Vec<String>,
}

impl Locks {
    /// It comes just before that pause, which may never be shown.
    pub fn note(&mut self, at: AttemptAt, stop: StopId, held: Vec<String>) {
        let known = self.0.iter().position(|it| it.at == at).and_then(|index| self.0.remove(index));
        self.0.truncate(MAX_PAUSED - 1);
        self.0.push_front(Holder { at, stop, held, told: known.map(|it| it.told).unwrap_or_default() });
    }
}

impl Engine {
    /// A step says nothing more unless it has taken another.
    pub(crate) fn report_locks(&mut self, stop: &Stop) {
        let Some(holder) = self.stops.locks.0.iter_mut().find(|it| it.at == stop.at()) else { return };
        if holder.stop.serial < stop.id().serial {
            holder.held.clear();
        }
        let told = std::mem::replace(&mut holder.told, holder.held.clone());
        // A confined run's locks are on files of its own.
        if holder.held.iter().all(|it| told.contains(it)) || stop.copy.is_some() || stop.past.is_some() {
            return;
        }
        let mut held = holder.held.iter().rev().take(NAMED).cloned().collect::<Vec<_>>().join(", ");
        held.extend((holder.held.len() > NAMED).then(|| format!(" and {} more", holder.held.len() - NAMED)));
        let detail = format!(
            "{stop} is paused with {held}. If that is a lock or an open transaction that other work needs, \
             that work waits until you resume, and may fail"
        );
        self.event(EventKind::HoldsLock, Some(stop.task), Some(stop.node.clone()), detail);
    }
}

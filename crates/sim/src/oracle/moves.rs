//! A step or a resume that raised `MachineLost` moves nothing afterwards, and `machine_back` tells the truth.

use std::collections::BTreeMap;

use hopstep_protocol::PeerId;
use hopstep_protocol::debug::{StepId, StopId};
use hopstep_session::{Request, Stop, StopKey};

use super::{Oracle, RunId};

/// A stop that a session has shown.
pub struct Shown {
    key: (PeerId, StopKey),
    /// The last order from it raised `MachineLost`.
    is_barred: bool,
    /// It has come back with its machine, and has been given no order since.
    is_vouched_for: bool,
    has_left: bool,
}

pub type Moves = BTreeMap<(RunId, StopId), Shown>;

impl Oracle {
    pub(super) fn note_shown(&mut self, session: PeerId, run: RunId, stop: &Stop) {
        let key = (session, stop.key);
        let id = (run, stop.id());
        let Some(shown) = self.moves.get_mut(&id).filter(|shown| shown.key == key) else {
            let new = Shown { key, is_barred: false, is_vouched_for: false, has_left: false };
            self.moves.insert(id, new);
            return;
        };
        // A step can land on a stop that is being shown.
        if self.runs[run].shown == Some(key) {
            return;
        }
        shown.is_vouched_for = true;
        if shown.has_left {
            self.broken("a stop that comes back is still paused", self.name(run));
        }
        self.count("stops that came back");
    }

    pub(super) fn run_shown_as(&self, session: PeerId, key: StopKey) -> Option<RunId> {
        self.moves.iter().find(|(_, shown)| shown.key == (session, key)).map(|((run, _), _)| *run)
    }

    pub(super) fn note_order(&mut self, session: PeerId, request: &Request) {
        for ((run, _), shown) in self.moves.iter_mut().filter(|(_, shown)| shown.key.0 == session) {
            let is_meant = match request {
                Request::Resume(key) | Request::Step { from: key, .. } => *key == shown.key.1,
                Request::ResumeAll | Request::CancelStep(_) => self.runs[*run].shown == Some(shown.key),
                _ => false,
            };
            if is_meant {
                (shown.is_barred, shown.is_vouched_for) = (false, false);
            }
        }
    }

    pub fn note_lost_order(&mut self, session: PeerId, from: StopKey) {
        for shown in self.moves.values_mut().filter(|shown| shown.key == (session, from)) {
            shown.is_barred = true;
        }
    }

    /// A session lets go of a pause that it does not show. The end of a channel frees the node's threads anyway.
    pub fn note_release(&mut self, session: PeerId, node: PeerId, step: StepId) {
        if self.lost_touch(session, node).is_some() {
            self.releases.insert(step);
        }
    }

    /// The agent is passing an order on to a paused thread's tracer.
    pub fn check_order(&mut self, run: RunId, stop: StopId, step: Option<StepId>) {
        let is_release = step.is_some_and(|step| self.releases.contains(&step));
        if !is_release && self.moves.get(&(run, stop)).is_some_and(|shown| shown.is_barred) {
            self.broken("an order that raised MachineLost moves nothing later", self.name(run));
        }
    }

    /// An order has made a thread leave its stop.
    pub fn note_departure(&mut self, run: RunId, stop: StopId) {
        if self.moves.contains_key(&(run, stop)) {
            self.note_moved_by_engineer(run);
        }
        let Some(shown) = self.moves.get_mut(&(run, stop)) else { return };
        shown.has_left = true;
        if shown.is_vouched_for {
            self.broken("a stop that comes back is still paused", self.name(run));
        }
    }
}

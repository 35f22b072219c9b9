//! The owner's side of a marked task's failure, which the session hears of before the next attempt.

use hopstep_protocol::debug::{Fate, Hold, Notice, Pace, StepError};
use hopstep_protocol::{Outcome, PeerId, TaskId};

use super::launches::Inquiry;
use crate::owner::{Mishap, Owned, OwnedState};
use crate::{Host, Runtime};

impl<H: Host> Runtime<H> {
    /// An attempt outlives a lost channel or an earlier owner, and only the session knows if it is paused.
    /// So a retry that has a `cost` is paid for only once there is nothing to adopt.
    pub(crate) fn defers_retry(&mut self, task: TaskId, mishap: Mishap, cost: Option<&Outcome>) -> bool {
        let Some(owned) = self.owned.get_mut(&task) else { return false };
        let may_live = owned.is_inherited()
            || mishap == Mishap::MachineLost && owned.peer().is_some_and(|on| !self.peers.is_gone(on));
        let Some(state) = &mut owned.debug.state else { return false };
        state.owed = cost.filter(|_| may_live && state.marker.is_some()).cloned();
        state.owed.is_some()
    }

    /// For a task that is to run. It fails if it owes a retry and has none left.
    fn pays_for_retry(&mut self, task: TaskId) -> bool {
        let Some(owned) = self.owned.get_mut(&task) else { return false };
        let Some(error) = owned.debug.state.as_mut().and_then(|state| state.owed.take()) else {
            return true;
        };
        let max_retries = owned.spec.call.options.max_retries;
        if owned.retries_used < max_retries {
            owned.retries_used += u32::from(max_retries != u32::MAX);
            return true;
        }
        self.debugger_mishap(task, Mishap::MachineLost, &error, false);
        self.fail(task, error);
        false
    }

    pub(crate) fn debugger_mishap(&mut self, task: TaskId, mishap: Mishap, error: &Outcome, retry: bool) {
        let Some(owned) = self.owned.get_mut(&task).filter(|owned| owned.debug.state.is_some()) else {
            return;
        };
        let (failed, on, child_step) = (owned.attempt, owned.peer(), owned.debug.token());
        let fate = match (owned.state, mishap) {
            (OwnedState::Inherited(_), _) => Fate::Ownerless,
            (_, Mishap::MachineLost) if on.is_some_and(|on| !self.peers.is_gone(on)) => Fate::CutOff,
            (_, Mishap::MachineLost) => Fate::Lost,
            (_, Mishap::TimedOut) => Fate::TimedOut,
            (_, Mishap::Raised) => Fate::Raised,
            _ => Fate::Ended,
        };
        let loss = !matches!(mishap, Mishap::Raised | Mishap::TimedOut);
        let why = if let Outcome::Failed(_, why) = error {
            why.clone()
        } else {
            format!("task {task} raised an exception")
        };
        let was_evicted = mishap == Mishap::MachineLost && on.is_some_and(|on| self.peers.is_gone(on));
        if let Some(state) = &mut owned.debug.state {
            state.was_evicted = was_evicted;
        }
        self.time_failure(task, loss);
        let Some(marker) = self.owned.get_mut(&task).and_then(|it| it.debug.marker_mut()) else { return };
        marker.step = None;
        let session = marker.route.session;
        let follows = if loss { self.tokens_on_results(task) } else { Vec::new() };
        for token in child_step.into_iter().chain(follows) {
            self.fail_step(
                token,
                if loss { StepError::MachineLost } else { StepError::TaskFinished },
                why.clone(),
            );
        }
        if retry {
            self.ask_to_retry(task, failed, on, fate, why);
        } else if mishap != Mishap::Raised {
            self.notify(session, Notice::GaveUp { task, why });
        }
    }

    pub(super) fn ask_to_retry(
        &mut self,
        task: TaskId,
        failed: u32,
        on: Option<PeerId>,
        fate: Fate,
        why: String,
    ) {
        let Some(marker) = self.owned[&task].debug.marker() else { return };
        let (session, passive) = (marker.route.session, marker.passive);
        self.tell_evictions(session);
        self.notify(session, Notice::Retrying { task, failed, on, fate, why, passive });
        self.change_task(task, |state| {
            (state.asking, state.inquiry) = (true, Inquiry::Unasked);
            // A saved job's next owner has had no word, so the job may have been waiting for a pause.
            if on.is_none() && fate == Fate::Ownerless {
                state.reported = Hold { below: Pace::Stopped, result: Pace::Stopped };
            }
        });
    }

    pub(super) fn allow_retry(&mut self, session: PeerId, task: TaskId, last: u32) {
        let is_asking =
            |owned: &&mut Box<Owned>| owned.debug.session() == Some(session) && owned.peer().is_none();
        if let Some(owned) = self.owned.get_mut(&task).filter(is_asking) {
            owned.attempt = owned.attempt.max(last.saturating_add(1));
            // One that is ready asks in this turn, and the answer says whether its last hold still stands.
            let needs_arguments = owned.state != OwnedState::Ready;
            self.open_gates(task, |state| {
                state.asking = false;
                if needs_arguments {
                    state.reported = Hold::default();
                }
            });
        }
    }

    /// For a task whose arguments are ready.
    #[cold]
    pub(crate) fn is_cleared_for_dispatch(&mut self, task: TaskId) -> bool {
        let Some(state) = &self.owned[&task].debug.state else { return true };
        if state.is_gated() || self.waits_out_last_word(task) || self.asks_first(task) {
            return false;
        }
        if self.owned[&task].debug.session().is_none() {
            self.change_task(task, |state| state.reported = Hold::default());
        }
        self.pays_for_retry(task)
    }
}

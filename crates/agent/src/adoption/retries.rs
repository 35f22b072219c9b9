//! The owner's side of a marked task's failure, which the session hears of before the next attempt.

use hopstep_protocol::debug::{Fate, Hold, Notice, Pace, StepError, Stray};
use hopstep_protocol::{Outcome, PeerId, TaskId};
use hopstep_runtime::Runtime;
use hopstep_runtime::view::owner;
use hopstep_runtime::view::owner::{AttemptEnd, OwnedState};

use crate::adoption::launches::Inquiry;
use crate::adoption::{launches, strays};
use crate::credit;
use crate::runtime::{Host, Owned};
use crate::send::{fail_step, notify};
use crate::state::change_task;
use crate::steps::{fence, follow, halt};

/// An attempt outlives a lost channel or an earlier owner, and only the session knows if it is paused.
/// So a retry that has a `cost` is paid for only once there is nothing to adopt.
pub(crate) fn defers_retry(
    rt: &mut Runtime<impl Host>,
    task: TaskId,
    end: AttemptEnd,
    cost: Option<&Outcome>,
) -> bool {
    let owned = rt.owner.debug_mut(task).filter(|owned| owned.spec.call.options.actor().is_none());
    let Some(owned) = owned else { return false };
    let may_live = matches!(owned.state, OwnedState::Inherited(_))
        || end == AttemptEnd::MachineLost && owned.state.peer().is_some_and(|on| !rt.peers.is_gone(on));
    let Some(state) = &mut owned.debug.record else { return false };
    state.owed = cost.filter(|_| may_live && state.marker.is_some()).cloned();
    state.owed.is_some()
}

/// For a task that is to run. It fails if it owes a retry and has none left.
fn pays_for_retry(rt: &mut Runtime<impl Host>, task: TaskId) -> bool {
    let Some(owned) = rt.owner.debug_mut(task) else { return false };
    let Some(error) = owned.debug.record.as_mut().and_then(|state| state.owed.take()) else {
        return true;
    };
    if rt.owner.spend_retry(task) {
        return true;
    }
    on_attempt_failed(rt, task, AttemptEnd::MachineLost, &error, false);
    owner::fail(rt, task, error);
    false
}

pub(crate) fn on_attempt_failed(
    rt: &mut Runtime<impl Host>,
    task: TaskId,
    end: AttemptEnd,
    error: &Outcome,
    retry: bool,
) {
    let Some(owned) = rt.owner.debug_mut(task).filter(|owned| owned.debug.record.is_some()) else {
        return;
    };
    let (failed, on, child_step) = (owned.attempt, owned.state.peer(), owned.debug.token());
    let fate = match (owned.state, end) {
        (OwnedState::Inherited(_), _) => Fate::Ownerless,
        (_, AttemptEnd::MachineLost) if on.is_some_and(|on| !rt.peers.is_gone(on)) => Fate::CutOff,
        (_, AttemptEnd::MachineLost) => Fate::Lost,
        (_, AttemptEnd::TimedOut) => Fate::TimedOut,
        (_, AttemptEnd::Raised) => Fate::Raised,
        _ => Fate::Ended,
    };
    let loss = !matches!(end, AttemptEnd::Raised | AttemptEnd::TimedOut);
    let why = if let Outcome::Failed(_, why) = error {
        why.clone()
    } else {
        format!("task {task} raised an exception")
    };
    let was_evicted = end == AttemptEnd::MachineLost && on.is_some_and(|on| rt.peers.is_gone(on));
    if let Some(state) = &mut owned.debug.record {
        state.was_evicted = was_evicted;
        if owned.spec.call.options.actor().is_some() {
            state.reported = Hold::default();
        }
    }
    let is_call = owned.spec.call.options.callee().is_some();
    credit::time_failure(rt, task, end, retry);
    let Some(marker) = rt.owner.debug_mut(task).and_then(|it| it.debug.marker_mut()) else { return };
    marker.step = None;
    if let (Fate::CutOff, Some(node)) = (fate, on) {
        strays::note_cut_off(
            &mut marker.fingerprint.strays,
            Stray { owner: rt.me, node, task, attempt: failed },
        );
    }
    let session = marker.route.session;
    let follows = if loss { follow::tokens_on_results(rt, task) } else { Vec::new() };
    for token in child_step.into_iter().chain(follows) {
        fail_step(
            rt,
            token,
            if loss { StepError::MachineLost } else { StepError::TaskFinished },
            why.clone(),
        );
    }
    // Nothing is below a call, and its actor's loss is reported once.
    if is_call {
        return;
    }
    if retry {
        ask_to_retry(rt, task, failed, on, fate, why);
    } else if end != AttemptEnd::Raised {
        notify(rt, session, Notice::GaveUp { task, why });
    }
}

pub(crate) fn ask_to_retry(
    rt: &mut Runtime<impl Host>,
    task: TaskId,
    failed: u32,
    on: Option<PeerId>,
    fate: Fate,
    why: String,
) {
    let Some(marker) = rt.owner[&task].debug.marker() else { return };
    let (session, passive) = (marker.route.session, marker.passive);
    fence::tell_evictions(rt, session);
    notify(rt, session, Notice::Retrying { task, failed, on, fate, why, passive });
    change_task(rt, task, |state| {
        (state.asking, state.awaits_pause, state.inquiry) = (true, false, Inquiry::Unasked);
        // A saved job's next owner has had no word, so the job may have been waiting for a pause.
        if on.is_none() && fate == Fate::Ownerless {
            state.reported = Hold::new(Pace::Stopped, Pace::Stopped);
        }
    });
    crate::attach::waits::begin_wait(rt, task);
}

pub(crate) fn allow_retry(rt: &mut Runtime<impl Host>, session: PeerId, task: TaskId, last: u32) {
    let is_asking = |owned: &Owned| owned.debug.session() == Some(session) && owned.state.peer().is_none();
    if let Some(state) = rt.owner.get(&task).filter(|owned| is_asking(owned)).map(|owned| owned.state) {
        rt.owner.skip_attempts(task, last);
        // One that is ready asks in this turn, and the answer says whether its last hold still stands.
        let needs_arguments = state != OwnedState::Ready;
        halt::open_gates(rt, task, |state| {
            state.asking = false;
            if needs_arguments {
                state.reported = Hold::default();
            }
        });
    }
}

/// For a task whose arguments are ready.
#[cold]
pub(crate) fn is_cleared_for_dispatch(rt: &mut Runtime<impl Host>, task: TaskId) -> bool {
    let Some(state) = &rt.owner[&task].debug.record else { return true };
    if state.is_gated() || fence::waits_out_last_word(rt, task) || launches::asks_first(rt, task) {
        return false;
    }
    if crate::marking::turns::waits_for_turn(rt, task) {
        return false;
    }
    // A hold from a pause lasts until the retry is sent, which then begins where the lost attempt did.
    if rt.owner[&task].debug.session().is_none() {
        change_task(rt, task, |state| {
            if state.reported.result != Pace::Paused {
                state.reported = Hold::default();
            }
        });
    }
    pays_for_retry(rt, task)
}

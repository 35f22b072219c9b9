//! The clock of a retry that is on its way back to a paused descendant.
//!
//! Its timeout is stopped, as any ancestor's is. But it cannot be polling a task that it has yet to launch, so it is
//! charged for the work that it does again. That is no more than its earlier attempts took: the pause excuses the rest.

use hopstep_protocol::Ticket;
use hopstep_runtime::Runtime;

use super::{charge_wait, set_clock};
use crate::holds::pace::{LONG_AGO, Time, time};
use crate::runtime::Host;

/// Before anything reads the attempt's clock for good: a launch, the end of the replay, or the attempt's own end.
pub(crate) fn bound_replay(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let Some(attempt) = rt.executor.debug_mut(ticket) else { return };
    let arrived = time(attempt.arrived);
    let Some(it) = attempt.debug.record.as_mut().map(|state| &mut state.time) else { return };
    let Some(age) = it.replays_from else { return };
    let bound = arrived - it.inherited + age + it.timeline.redone;
    it.latest = it.latest.map(|latest| latest.min(bound));
    let to = it.clock.read(rt.now).min(bound);
    // Its threads have lived through that time. If they heard of this, their next sleep would be longer by as much.
    it.unmet_lag += it.clock.read(rt.now) - to;
    charge_wait(rt, ticket, LONG_AGO, None);
    set_clock(rt, ticket, to);
}

/// An adopted attempt is not done again, so the time that the retry has waited for its result is the program's own.
pub(super) fn charge_adopted(rt: &mut Runtime<impl Host>, ticket: Ticket, came: Time) {
    let Some(attempt) = rt.executor.debug_mut(ticket) else { return };
    let arrived = time(attempt.arrived);
    let Some(it) = attempt.debug.record.as_mut().map(|state| &mut state.time) else { return };
    it.replays_from = it.replays_from.map(|age| age.max(came - (arrived - it.inherited)));
}

/// Notes the start or the end of a replay.
pub(super) fn follow_replay(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let Some(state) = rt.executor.get(&ticket).and_then(|attempt| attempt.debug.record.as_ref()) else {
        return;
    };
    if state.replaying == state.time.replays_from.is_some() {
        return;
    }
    bound_replay(rt, ticket);
    let Some(attempt) = rt.executor.debug_mut(ticket) else { return };
    let arrived = time(attempt.arrived);
    let Some(state) = attempt.debug.record.as_mut() else { return };
    let it = &mut state.time;
    it.uncharged.settle(rt.now);
    it.replays_from = state.replaying.then(|| it.clock.read(rt.now) - (arrived - it.inherited));
}

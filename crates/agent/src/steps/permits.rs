//! An order to move a thread holds only for a time, so that one which raised `MachineLost` never takes effect.
//!
//! The time is on this node's clock, which the session is told with each pause. An order that is overdue waits in
//! the fence while the session is asked to renew it.

use std::time::Duration;

use hopstep_protocol::PeerId;
use hopstep_protocol::debug::{Motion, Notice, StepId, StopId};
use hopstep_protocol::timing::MOVE_WITHIN;
use hopstep_runtime::Runtime;
use rustc_hash::FxHashMap;

use crate::Alarm;
use crate::runtime::Host;
use crate::send::{notify, set_alarm};
use crate::steps::fence::Release;
use crate::steps::{fence, stepping};

/// Clocks drift apart, so a session that holds a thread here is told the time this often.
const TELL_TIME_EVERY: Duration = Duration::from_secs(60);

/// By step, until its thread has moved or the step has ended.
#[derive(Default)]
pub struct Permits(FxHashMap<StepId, Permit>);

struct Permit {
    stop: StopId,
    by: Duration,
    has_asked: bool,
}

impl Permits {
    /// A step with no permit is past the point where anything waits for it, or is one that nobody sees.
    pub fn is_overdue(&self, step: StepId, clock: Duration) -> bool {
        self.0.get(&step).is_some_and(|permit| permit.by <= clock)
    }

    pub fn has(&self, step: StepId) -> bool {
        self.0.contains_key(&step)
    }

    pub fn stop_of(&self, step: StepId) -> Option<StopId> {
        self.0.get(&step).map(|permit| permit.stop)
    }

    /// True if the session has yet to be asked.
    pub fn ask(&mut self, step: StepId) -> bool {
        self.0.get_mut(&step).is_some_and(|permit| !std::mem::replace(&mut permit.has_asked, true))
    }

    pub fn end(&mut self, step: StepId) {
        self.0.remove(&step);
    }

    pub fn end_those(&mut self, is_over: impl Fn(StopId) -> bool) {
        self.0.retain(|_, permit| !is_over(permit.stop));
    }
}

pub(crate) fn permits(rt: &mut Runtime<impl Host>, session: PeerId) -> Option<&mut Permits> {
    Some(&mut rt.agent.sessions.get_mut(&session)?.fence.permits)
}

pub(crate) fn take_move(
    rt: &mut Runtime<impl Host>,
    session: PeerId,
    stop: StopId,
    motion: Motion,
    step: StepId,
    by: Option<Duration>,
) {
    // If it is too far ahead, this clock has stood still since the session was told it.
    let latest = rt.host.clock().saturating_add(MOVE_WITHIN);
    let by = by.map(|by| if by > latest { Duration::ZERO } else { by });
    if let Some((permits, by)) = permits(rt, session).zip(by) {
        permits.0.insert(step, Permit { stop, by, has_asked: false });
    }
    fence::pass_fence(rt, session, Release::Move { stop, motion, step });
}

pub(crate) fn take_renewal(rt: &mut Runtime<impl Host>, session: PeerId, step: StepId, by: Duration) {
    if let Some(permit) = permits(rt, session).and_then(|permits| permits.0.get_mut(&step)) {
        (permit.by, permit.has_asked) = (by, false);
    }
    // With no permit, the thread has left meanwhile, and the order has to be refused.
    fence::open_fence(rt, session);
}

pub(crate) fn tell_time(rt: &mut Runtime<impl Host>, session: PeerId) {
    notify(rt, session, Notice::Clock(rt.host.clock()));
    set_alarm(rt, Alarm::Clock(session), TELL_TIME_EVERY);
}

pub(crate) fn tell_time_if_paused(rt: &mut Runtime<impl Host>, session: PeerId) {
    if !stepping::attempts_where(rt, |state| state.is_marked_by(session) && !state.pauses.is_empty())
        .is_empty()
    {
        tell_time(rt, session);
    }
}
